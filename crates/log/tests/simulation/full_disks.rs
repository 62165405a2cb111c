//! Disks of equal size that hold the rows, but not one retention period of changes.

use std::time::Duration;

use rand::Rng;

use crate::cluster::Cluster;
use crate::faults::get_seeds;

const CAPACITY_BYTES: usize = 130_000;

#[test]
fn wait_for_space_and_continue_when_all_disks_fill_together() {
    for seed in get_seeds() {
        println!("seed {seed}");
        let server_count = [1, 3, 5][seed as usize % 3];
        let mut cluster = Cluster::start_with_config(seed, server_count, |config| {
            config.flush_bytes = 40_000;
            config.record_bytes_max = 10_000;
            config.retention = Duration::from_secs(10);
        });
        cluster.hosts.iter().for_each(|host| host.disk.set_capacity(Some(CAPACITY_BYTES)));
        let mut longest_wait_ms = 0;
        for _ in 0..30 {
            longest_wait_ms = longest_wait_ms.max(cluster.wait_for_commits(30));
            (0..server_count).for_each(|index| assert_eq!(cluster.get_failure(index), None));
            if cluster.network.random.random_ratio(1, 10) {
                let index = cluster.network.random.random_range(0..server_count);
                cluster.crash_server(index);
                cluster.start_server(index).unwrap();
            }
        }
        assert!(longest_wait_ms > 2500, "the disks never filled");
        cluster.hosts.iter().for_each(|host| host.disk.set_capacity(None));
        cluster.verify_convergence();
    }
}

#[test]
fn keep_committing_while_only_the_disk_of_the_leader_is_nearly_full() {
    let mut cluster = Cluster::start_with_config(1, 3, |config| config.flush_bytes = 1 << 20);
    cluster.wait_for_commits(30);
    let disk = &cluster.hosts[cluster.find_leader().unwrap()].disk;
    disk.set_capacity(Some(disk.get_used_bytes() + (1 << 20)));
    cluster.verify_convergence();
}
