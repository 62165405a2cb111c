//! Two processes with the server index 2: one on a machine that was replaced, and its replacement.

use livejoin_cluster::Node;
use livejoin_log::LogError;
use livejoin_test_network::get_address;
use rand::Rng;

use crate::cluster::Cluster;
use crate::faults::get_seeds;

/// The writers send parts only to the leader, because they do not know the replacement's address.
fn start_cluster(seed: u64) -> Cluster {
    let mut cluster = Cluster::start(seed, 3);
    cluster.writers.iter_mut().for_each(|writer| writer.inline_probability = 1.0);
    cluster.wait_for_commits(30);
    cluster.wait_until_ready();
    cluster
}

/// Restarts voter `index` with the address of `node` as that of server 2.
fn restart_with_address(cluster: &mut Cluster, index: usize, node: usize) {
    cluster.crash_server(index);
    cluster.hosts[index].config.topology.servers[2] = get_address(node);
    cluster.start_server(index).unwrap();
}

/// Gives each process of server 2 one other voter and one writer.
fn split_cluster(cluster: &mut Cluster, voter_of_original: usize) {
    for left in [voter_of_original, 2, cluster.get_writer_node(0)] {
        for right in [1 - voter_of_original, cluster.get_replacement_node(), cluster.get_writer_node(1)] {
            cluster.network.block_directions([(left, right), (right, left)]);
        }
    }
}

fn wait_for_replacement(cluster: &mut Cluster) {
    cluster.run_until(|cluster| cluster.replacement.as_ref().unwrap().server.as_ref().unwrap().is_ready());
}

fn verify_without_replacement(cluster: &mut Cluster) {
    cluster.replacement = None;
    cluster.network.disconnect_node(cluster.get_replacement_node(), false);
    cluster.network.heal_partitions();
    cluster.paused_nodes.clear();
    for index in 0..3 {
        let expected_failure = LogError::Superseded { server_index: 2 }.to_string();
        cluster.get_failure(index).inspect(|failure| assert_eq!(*failure, expected_failure));
        restart_with_address(cluster, index, 2);
    }
    cluster.verify_convergence();
}

#[test]
fn commit_on_one_side_only_when_a_replaced_voter_restarts_during_its_replacement() {
    let mut cluster = start_cluster(1);
    let node = cluster.get_replacement_node();
    cluster.crash_server(2);
    cluster.start_replacement(2);
    restart_with_address(&mut cluster, 1, node);
    cluster.run_for(3000);
    cluster.start_server(2).unwrap();
    cluster.run_for(3000);
    split_cluster(&mut cluster, 0);
    cluster.run_for(10_000);
    verify_without_replacement(&mut cluster);
}

#[test]
fn stop_a_paused_voter_that_was_replaced_although_both_other_voters_have_restarted() {
    let mut cluster = start_cluster(1);
    let node = cluster.get_replacement_node();
    cluster.paused_nodes.insert(2);
    cluster.start_replacement(2);
    (0..2).for_each(|index| restart_with_address(&mut cluster, index, node));
    wait_for_replacement(&mut cluster);
    (0..2).for_each(|index| restart_with_address(&mut cluster, index, 2));
    cluster.paused_nodes = [node].into();
    cluster.run_until(|cluster| cluster.get_failure(2).is_some());
    verify_without_replacement(&mut cluster);
}

#[test]
fn keep_the_replacement_in_the_quorum_when_the_replaced_voter_returns() {
    let mut cluster = start_cluster(1);
    let node = cluster.get_replacement_node();
    cluster.crash_server(2);
    cluster.start_replacement(2);
    (0..2).for_each(|index| restart_with_address(&mut cluster, index, node));
    wait_for_replacement(&mut cluster);
    cluster.start_server(2).unwrap();
    cluster.run_for(3000);
    assert_eq!(cluster.list_statuses()[2]["recovery"]["awaited_servers"], serde_json::json!([0, 1]));
    wait_for_replacement(&mut cluster);
}

#[test]
fn survive_random_faults_with_two_processes_of_one_voter() {
    for seed in get_seeds() {
        println!("seed {seed}");
        let mut cluster = start_cluster(seed);
        let nodes = [2, cluster.get_replacement_node()];
        for _ in 0..16 {
            let random = &mut cluster.network.random;
            let (voter, node) = (random.random_range(0..2), nodes[random.random_range(0..2)]);
            let duration_ms_max = if random.random() { 200 } else { 3000 };
            let duration_ms = random.random_range(0..duration_ms_max);
            match random.random_range(0..8) {
                0 | 1 => restart_with_address(&mut cluster, voter, node),
                2 => cluster.start_replacement(2),
                3 => restart_with_address(&mut cluster, 2, 2),
                4 => cluster.paused_nodes = [node].into(),
                5 => split_cluster(&mut cluster, voter),
                _ => {
                    cluster.network.heal_partitions();
                    cluster.paused_nodes.clear();
                }
            }
            cluster.run_for(duration_ms);
        }
        verify_without_replacement(&mut cluster);
    }
}
