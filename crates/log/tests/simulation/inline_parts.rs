//! Records whose parts travel in their Raft entry.

use livejoin_log::{LogMetrics, MemoryDisk};
use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;

use crate::cluster::Cluster;
use crate::scenarios::restart_server;

pub fn start_inline_cluster(seed: u64) -> Cluster {
    let mut cluster = Cluster::start(seed, 3);
    for writer in &mut cluster.writers {
        writer.inline_probability = 1.0;
        writer.is_forking = false;
    }
    cluster.wait_for_commits(100);
    cluster.wait_until_ready();
    cluster
}

/// Returns the leader and its two followers.
pub fn list_roles(cluster: &Cluster) -> [usize; 3] {
    let leader = cluster.find_leader().unwrap();
    [leader, (leader + 1) % 3, (leader + 2) % 3]
}

fn cut_off_server(cluster: &mut Cluster, server: usize) {
    cluster.network.block_directions((0..3).flat_map(|other| [(server, other), (other, server)]));
}

#[test]
fn keep_the_parts_when_the_leader_is_erased_right_after_a_commit() {
    for seed in 0..8 {
        let mut cluster = start_inline_cluster(seed);
        let [leader, follower, lagging] = list_roles(&cluster);
        cut_off_server(&mut cluster, lagging);
        cluster.wait_for_commits(20);
        // The follower's disk now has the only copy, and the follower may not know that the last record is committed.
        restart_server(&mut cluster, leader, MemoryDisk::default());
        cluster.crash_server(follower);
        cluster.start_server(follower).unwrap();
        cluster.network.heal_partitions();
        cluster.verify_convergence();
    }
}

#[test]
fn keep_the_parts_of_an_uncommitted_entry_that_recovery_copies() {
    for seed in 0..8 {
        let mut cluster = start_inline_cluster(seed);
        let [leader, follower, lagging] = list_roles(&cluster);
        cut_off_server(&mut cluster, leader);
        cluster.run_for(200);
        // Only the leader has the last entries, and the writer will not repeat them.
        cluster.paused_nodes.extend([cluster.get_writer_node(0), cluster.get_writer_node(1)]);
        assert!(cluster.writers.iter().any(|writer| !writer.in_flight.is_empty()));
        (0..3).for_each(|index| cluster.crash_server(index));
        cluster.network.heal_partitions();
        (0..3).for_each(|index| cluster.start_server(index).unwrap());
        let head_index = cluster.model.get_head().index;
        while [follower, lagging].iter().any(|index| !cluster.list_statuses()[*index]["recovery"].is_null()) {
            cluster.run_for(1);
        }
        restart_server(&mut cluster, leader, MemoryDisk::default());
        cluster.run_until(|cluster| cluster.model.get_head().index > head_index);
        cluster.paused_nodes.clear();
        cluster.verify_convergence();
    }
}

fn count_journal_writes(metrics: &LogMetrics) -> u64 {
    let (mut registry, mut text) = (Registry::default(), String::new());
    registry.register("writes", "", metrics.journal_write_seconds.clone());
    encode(&mut text, &registry).unwrap();
    text.lines().find_map(|line| line.strip_prefix("writes_count ")).unwrap().parse().unwrap()
}

#[test]
fn write_the_journal_once_per_record() {
    let mut cluster = start_inline_cluster(1);
    cluster.stop_writers();
    let count_writes = |cluster: &Cluster| -> Vec<u64> {
        cluster.hosts.iter().map(|host| count_journal_writes(&host.metrics)).collect()
    };
    let (first_counts, first_index) = (count_writes(&cluster), cluster.model.get_head().index);
    cluster.writers.iter_mut().for_each(|writer| writer.is_generating = true);
    cluster.wait_for_commits(200);
    cluster.stop_writers();
    let record_count = cluster.model.get_head().index - first_index;
    for (count, first_count) in count_writes(&cluster).into_iter().zip(first_counts) {
        // The horizon and compaction need a few writes of their own.
        assert!(
            count - first_count < record_count * 3 / 2,
            "{} writes for {record_count} records",
            count - first_count
        );
    }
}
