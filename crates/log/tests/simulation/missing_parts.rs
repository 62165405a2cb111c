//! Replicas that miss more parts than `LogConfig::missing_part_count_target`, or parts that a peer has merged.

use std::time::Duration;

use livejoin_log::MemoryDisk;

use crate::cluster::Cluster;
use crate::faults::get_seeds;
use crate::scenarios::restart_server;

const MISSING_PART_COUNT_TARGET: u64 = 2;

fn start_cluster(seed: u64, server_count: usize) -> Cluster {
    let mut cluster = Cluster::start_with_config(seed, server_count, |config| {
        config.missing_part_count_target = MISSING_PART_COUNT_TARGET as usize;
        // Excludes the other causes of gaps: expired parts and skipped records.
        (config.retention, config.record_bytes_max) = (Duration::from_secs(360), 64 << 20);
    });
    cluster.wait_until_ready();
    cluster
}

fn get_status_count(cluster: &mut Cluster, server: usize, field_name: &str) -> u64 {
    cluster.list_statuses()[server][field_name].as_u64().unwrap()
}

fn has_exceeded_target(cluster: &mut Cluster, server: usize) -> bool {
    get_status_count(cluster, server, "shard_gap_count") > 0
        || get_status_count(cluster, server, "missing_part_count") > MISSING_PART_COUNT_TARGET
}

#[test]
fn keep_a_shard_when_two_replicas_exceed_the_target_and_the_third_is_erased() {
    for (seed, server_count) in get_seeds().flat_map(|seed| [(seed, 3), (seed, 5)]) {
        println!("seed {seed}, {server_count} servers");
        let mut cluster = start_cluster(seed, server_count);
        // The writer often omits one replica of a record's parts.
        let is_exceeded = (0..60_000).any(|_| {
            cluster.run_for(1);
            (0..2).all(|server| has_exceeded_target(&mut cluster, server))
        });
        assert!(is_exceeded);
        restart_server(&mut cluster, 2, MemoryDisk::default());
        cluster.verify_convergence();
    }
}

fn check_erased_source_of_two_copies(seeds: impl IntoIterator<Item = u64>) {
    let mut interrupted_count = 0;
    for seed in seeds {
        println!("seed {seed}");
        let mut cluster = Cluster::start(seed, 5);
        cluster.wait_until_ready();
        // Shard 2 is on servers 2, 3 and 4. The last two find their missing parts only after server 2 has merged them.
        cluster.network.block_directions((0..3).flat_map(|voter| [(voter, 3), (voter, 4)]));
        cluster.wait_for_commits(600);
        cluster.network.heal_partitions();
        cluster.network.block_directions([(3, 4), (4, 3)]);
        // With some seeds, one of them needs no copy.
        let are_both_copying = (0..5000).any(|_| {
            cluster.run_for(1);
            (3..5).all(|server| cluster.hosts[server].metrics.copied_bytes.get() > 0)
        });
        interrupted_count += usize::from(are_both_copying);
        restart_server(&mut cluster, 2, MemoryDisk::default());
        cluster.network.heal_partitions();
        cluster.verify_convergence();
    }
    assert!(interrupted_count > 0);
}

#[test]
fn keep_a_shard_when_two_replicas_copy_expired_parts_and_the_third_is_erased() {
    check_erased_source_of_two_copies(get_seeds());
}

/// With seed 78, interrupted copies replaced parts that the other replica missed. With the others, the leader sent a
/// snapshot to a replica that had the trimmed entries, but had not acknowledged them.
#[test]
fn keep_a_shard_with_the_seeds_that_have_lost_it() {
    check_erased_source_of_two_copies([33, 70, 78, 159, 274, 4153]);
}

#[test]
fn copy_shards_when_only_one_replica_exceeds_the_target() {
    let mut cluster = start_cluster(1, 3);
    cluster.crash_server(0);
    cluster.wait_for_commits(100);
    cluster.stop_writers();
    let metrics = cluster.hosts[0].metrics.clone();
    let (copied_bytes, repaired_count) = (metrics.copied_bytes.get(), metrics.repaired_parts.get());
    cluster.start_server(0).unwrap();
    cluster.wait_until_ready();
    assert!(metrics.copied_bytes.get() > copied_bytes);
    assert!(metrics.repaired_parts.get() <= repaired_count + MISSING_PART_COUNT_TARGET);
    cluster.writers.iter_mut().for_each(|writer| writer.is_generating = true);
    cluster.verify_convergence();
}

#[test]
fn delay_commits_while_a_running_server_has_a_full_list_of_missing_parts() {
    let mut cluster = start_cluster(1, 5);
    // Shard 2 is on servers 2, 3 and 4, so server 4 can fetch none of its parts.
    while cluster.find_leader() == Some(2) {
        cluster.crash_server(2);
        cluster.start_server(2).unwrap();
        cluster.wait_until_ready();
    }
    for is_crashed in [false, true] {
        cluster.network.block_directions([(4, 2), (4, 3)]);
        cluster.run_for(30_000);
        let head = cluster.model.get_head();
        cluster.run_for(1000);
        assert_eq!(cluster.model.get_head(), head);
        if is_crashed {
            cluster.crash_server(4);
            cluster.wait_for_commits(20);
            cluster.start_server(4).unwrap();
        }
        cluster.network.heal_partitions();
        cluster.verify_convergence();
    }
}

/// No peer may be left to say that such a part has expired.
#[test]
fn miss_no_part_after_a_restart_that_a_copied_snapshot_covers() {
    for seed in get_seeds() {
        let mut cluster = Cluster::start(seed, 5);
        cluster.wait_until_ready();
        cluster.network.block_directions((0..3).flat_map(|voter| [(voter, 3), (voter, 4)]));
        cluster.wait_for_commits(600);
        cluster.stop_writers();
        cluster.network.heal_partitions();
        cluster.run_for(5000);
        cluster.wait_until_ready();
        cluster.crash_server(3);
        cluster.start_server(3).unwrap();
        assert_eq!(get_status_count(&mut cluster, 3, "missing_part_count"), 0, "seed {seed}");
    }
}
