//! Disks that are replaced between the acknowledgement of a part and the commit of its record.

use livejoin_log::MemoryDisk;

use crate::cluster::Cluster;
use crate::faults::get_seeds;
use crate::scenarios::{restart_server, start_loaded_cluster};

fn pause_writers(cluster: &mut Cluster) {
    let writer_nodes = cluster.get_writer_node(0)..cluster.get_writer_node(2);
    cluster.paused_nodes.extend(writer_nodes);
}

/// Holds the writers' requests to the leader while every other disk is erased, one at a time, and then delivers them.
pub fn erase_disks_during_delayed_appends(cluster: &mut Cluster) {
    cluster.wait_until_ready();
    let Some(leader) = cluster.find_leader() else { return };
    let writer_nodes = cluster.get_writer_node(0)..cluster.get_writer_node(2);
    cluster.network.block_directions(writer_nodes.map(|node| (node, leader)));
    cluster.writers.iter_mut().for_each(|writer| writer.congested_server = Some(leader));
    cluster.run_for(80);
    pause_writers(cluster);
    for index in (0..cluster.hosts.len()).filter(|index| *index != leader) {
        restart_server(cluster, index, MemoryDisk::default());
        cluster.wait_until_ready();
    }
    cluster.network.heal_partitions();
    cluster.run_for(200);
    cluster.writers.iter_mut().for_each(|writer| writer.congested_server = None);
    cluster.paused_nodes.clear();
}

fn check_delayed_appends(server_count: usize) {
    for seed in get_seeds() {
        let mut cluster = start_loaded_cluster(seed, server_count);
        cluster.writers.iter_mut().for_each(|writer| writer.inline_probability = 0.0);
        erase_disks_during_delayed_appends(&mut cluster);
        cluster.verify_convergence();
    }
}

#[test]
fn refuse_a_delayed_append_whose_copies_were_erased_with_three_servers() {
    check_delayed_appends(3);
}

#[test]
fn refuse_a_delayed_append_whose_copies_were_erased_with_five_servers() {
    check_delayed_appends(5);
}

#[test]
fn keep_a_restarted_learner_unready_while_a_proposed_record_is_uncommitted() {
    let mut cluster = start_loaded_cluster(1, 5);
    cluster.stop_writers();
    let (leader, head) = (cluster.find_leader().unwrap(), cluster.model.get_head());
    (0..3).for_each(|index| cluster.hosts[index].is_disk_stalled = index != leader);
    // A fork has no parts, so the stalled disks do not keep the leader from proposing it.
    for writer in &mut cluster.writers {
        writer.is_generating = true;
        writer.requested_timeline = head.version.timeline;
    }
    cluster.run_for(300);
    pause_writers(&mut cluster);
    cluster.crash_server(3);
    cluster.start_server(3).unwrap();
    cluster.run_for(3000);
    assert_eq!(cluster.list_statuses()[3]["head_index"], head.index);
    assert!(!cluster.is_ready(3));
    cluster.hosts.iter_mut().for_each(|host| host.is_disk_stalled = false);
    cluster.paused_nodes.clear();
    cluster.verify_convergence();
}
