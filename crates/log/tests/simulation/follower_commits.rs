//! Commits that a follower sees before the leader does.

use livejoin_log::MemoryDisk;

use crate::cluster::Cluster;
use crate::inline_parts::{list_roles, start_inline_cluster};
use crate::scenarios::restart_server;

fn block_answers_to_leader(cluster: &mut Cluster) {
    let [leader, first_follower, second_follower] = list_roles(cluster);
    cluster.network.block_directions([(first_follower, leader), (second_follower, leader)]);
}

#[test]
fn commit_and_serve_records_whose_acknowledgements_the_leader_does_not_get() {
    let mut cluster = start_inline_cluster(1);
    let [leader, follower, _] = list_roles(&cluster);
    block_answers_to_leader(&mut cluster);
    cluster.wait_for_commits(8);
    let statuses = cluster.list_statuses();
    assert_eq!(statuses[leader]["is_leader"], true);
    assert!(statuses[leader]["head_index"].as_u64().unwrap() + 4 < cluster.model.get_head().index);
    let head = cluster.model.get_head();
    cluster.run_until(|cluster| cluster.readers[follower].resume.is_some_and(|(_, point)| point.index >= head.index));
    cluster.network.heal_partitions();
    cluster.verify_convergence();
}

#[test]
fn commit_nothing_that_only_one_follower_has_stored() {
    let mut cluster = start_inline_cluster(1);
    cluster.stop_writers();
    let ([leader, follower, _], head) = (list_roles(&cluster), cluster.model.get_head());
    cluster.hosts[leader].is_disk_stalled = true;
    cluster.hosts[follower].is_disk_stalled = true;
    cluster.writers.iter_mut().for_each(|writer| writer.is_generating = true);
    cluster.run_for(1000);
    assert_eq!(cluster.model.get_head(), head);
}

#[test]
fn keep_those_commits_when_either_server_of_their_quorum_is_erased() {
    for seed in 0..12 {
        let mut cluster = start_inline_cluster(seed);
        let [leader, follower, lagging] = list_roles(&cluster);
        block_answers_to_leader(&mut cluster);
        cluster.network.block_directions([(leader, lagging)]);
        cluster.wait_for_commits(1 + seed / 2);
        restart_server(&mut cluster, if seed % 2 == 0 { leader } else { follower }, MemoryDisk::default());
        cluster.network.heal_partitions();
        cluster.verify_convergence();
    }
}

/// A reader checks that a confirmed head covers every commit that was reported before its request.
#[test]
fn confirm_no_head_below_a_commit_that_only_a_follower_has_seen() {
    for seed in 0..6 {
        let mut cluster = start_inline_cluster(seed);
        cluster.stop_writers();
        let [leader, follower, stalled] = list_roles(&cluster);
        // The stalled follower answers the leader's heartbeats, which confirm its term, but acknowledges no entry.
        cluster.network.block_directions([(follower, leader)]);
        cluster.hosts[stalled].is_disk_stalled = true;
        cluster.writers.iter_mut().for_each(|writer| writer.is_generating = true);
        cluster.wait_for_commits(5);
        cluster.run_for(1000);
        cluster.hosts[stalled].is_disk_stalled = false;
        cluster.network.heal_partitions();
        cluster.verify_convergence();
    }
}
