//! Disks of equal size that hold the rows, but not one retention period of changes.

use std::time::Duration;

use livejoin_log::{FileSystem, MemoryDisk};
use rand::Rng;

use crate::cluster::Cluster;
use crate::faults::get_seeds;
use crate::model::get_stream;
use crate::scenarios::restart_server;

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

fn start_with_capacity(seed: u64, server_count: usize, capacity_bytes: usize) -> Cluster {
    let cluster = Cluster::start_with_config(seed, server_count, |config| {
        config.flush_bytes = 40_000;
        config.record_bytes_max = 10_000;
        config.retention = Duration::from_secs(10);
    });
    cluster.hosts.iter().for_each(|host| host.disk.set_capacity(Some(capacity_bytes)));
    cluster
}

/// Runs for three retention periods, and returns whether a record was committed. Asserts that no server has exited.
fn check_commit_progress(cluster: &mut Cluster) -> bool {
    let head = cluster.model.get_head();
    cluster.run_for(30_000);
    (0..cluster.list_statuses().len()).for_each(|index| assert_eq!(cluster.get_failure(index), None));
    cluster.model.get_head() != head
}

#[test]
fn continue_when_the_live_rows_on_full_disks_exceed_the_reserve() {
    for seed in get_seeds().step_by(4) {
        // The live rows take about 230 kB.
        let mut cluster = start_with_capacity(seed, [1, 3, 5][seed as usize % 3], 800_000);
        cluster.model.row_bytes_min = 600;
        println!("seed {seed}");
        cluster.wait_for_commits(100);
        assert!((0..3).all(|_| check_commit_progress(&mut cluster)), "seed {seed}");
        // The restart also drops the loads that the readers have requested faster than the servers answer them.
        for index in 0..cluster.hosts.len() {
            cluster.crash_server(index);
            cluster.hosts[index].disk.set_capacity(None);
            cluster.start_server(index).unwrap();
        }
        cluster.verify_convergence();
    }
}

#[test]
fn continue_or_report_when_one_record_does_not_fit() {
    let mut cluster = start_with_capacity(1, 3, 200_000);
    cluster.wait_for_commits(5);
    cluster.writers.iter_mut().for_each(|writer| writer.inline_probability = 0.0);
    cluster.model.row_bytes_min = 200_000;
    cluster.run_for(100);
    cluster.model.row_bytes_min = 0;
    cluster.run_for(1000);
    let has_progress = check_commit_progress(&mut cluster);
    let is_reported = cluster.list_statuses().iter().any(|status| status["is_out_of_disk_space"] == true);
    assert!(has_progress || is_reported);
}

/// Pauses a replica of the only busy stream until its peers have newer snapshots, and leaves it free space for less than
/// its rows. Returns its index.
fn start_with_outdated_server(seed: u64, server_count: usize) -> (Cluster, usize) {
    println!("seed {seed}");
    let mut cluster = Cluster::start_with_config(seed, server_count, |config| {
        config.flush_bytes = 4000;
        config.record_bytes_max = 2000;
        config.retention = Duration::from_millis(500);
    });
    cluster.model.row_bytes_min = 4000;
    cluster.model.busy_stream_count = Some(1);
    cluster.readers.iter_mut().for_each(|reader| reader.has_load_limit = true);
    let topology = &cluster.hosts[0].config.topology;
    let server = topology.get_replicas(topology.get_shard(get_stream(0))).next().unwrap();
    for _ in 0..2 {
        cluster.writers.iter_mut().for_each(|writer| writer.is_generating = true);
        cluster.wait_for_commits(150);
        cluster.stop_writers();
        cluster.run_for(2000);
        cluster.paused_nodes.insert(server);
        cluster.network.disconnect_node(server, false);
    }
    let disk = &cluster.hosts[server].disk;
    _ = disk.remove_file("spare-journal");
    disk.set_capacity(Some(disk.get_used_bytes() + 25_000));
    cluster.paused_nodes.clear();
    (cluster, server)
}

fn verify_catch_up(cluster: &mut Cluster, server: usize) {
    cluster.wait_until_ready();
    cluster.hosts[server].disk.set_capacity(None);
    cluster.writers.iter_mut().for_each(|writer| writer.is_generating = true);
    cluster.verify_convergence();
}

#[test]
fn replace_old_snapshots_that_leave_no_space_for_their_copies() {
    for seed in get_seeds() {
        let (mut cluster, server) = start_with_outdated_server(seed, [3, 5][seed as usize % 2]);
        for _ in 0..=seed % 3 {
            cluster.crash_server(server);
            cluster.start_server(server).unwrap();
            let duration_ms = cluster.network.random.random_range(500..2500);
            cluster.run_for(duration_ms);
            assert_eq!(cluster.get_failure(server), None);
        }
        verify_catch_up(&mut cluster, server);
    }
}

#[test]
fn keep_old_snapshots_while_the_third_replica_may_lack_their_rows() {
    let (mut cluster, server) = start_with_outdated_server(0, 3);
    let third_server =
        (1..3).map(|offset| (server + offset) % 3).find(|it| Some(*it) != cluster.find_leader()).unwrap();
    cluster.paused_nodes.insert(third_server);
    let list_blocks =
        |cluster: &Cluster| cluster.hosts[server].server.as_ref().unwrap().list_block_locations(get_stream(0));
    let block_count = list_blocks(&cluster).len();
    cluster.network.connect_node(server);
    cluster.run_for(10_000);
    assert_ne!(cluster.list_statuses()[server]["shard_gap_count"], 0);
    assert_eq!((list_blocks(&cluster).len(), cluster.get_failure(server)), (block_count, None));
    cluster.paused_nodes.clear();
    verify_catch_up(&mut cluster, server);
}

#[test]
fn fetch_all_parts_to_an_empty_disk_that_they_fill_to_two_thirds() {
    const FLUSH_BYTES: usize = 60_000;
    for seed in get_seeds().step_by(4) {
        println!("seed {seed}");
        let mut cluster = Cluster::start_with_config(seed, 3, |config| {
            (config.flush_bytes, config.record_bytes_max) = (FLUSH_BYTES, 10_000_000);
            config.retention = Duration::from_secs(3600);
        });
        cluster.model.row_bytes_min = 2000;
        cluster.readers.iter_mut().for_each(|reader| reader.is_generating = false);
        cluster.wait_for_commits(100);
        cluster.stop_writers();
        let disk = MemoryDisk::default();
        disk.set_capacity(Some(cluster.hosts[2].disk.get_used_bytes() * 3 / 2));
        restart_server(&mut cluster, 2, disk);
        cluster.wait_until_ready();
        let file_bytes_max = cluster.read_files(2, "data-").values().map(Vec::len).max().unwrap();
        assert!(file_bytes_max < 2 * FLUSH_BYTES, "file_bytes_max={file_bytes_max}");
        verify_catch_up(&mut cluster, 2);
    }
}

/// Replaces a server's disk by an empty one that holds over 32 flushes, and `capacity_percent` of its former contents.
fn is_large_disk_rebuilt(capacity_percent: usize) -> bool {
    let mut cluster = Cluster::start_with_config(1, 3, |config| {
        (config.flush_bytes, config.record_bytes_max) = (20_000, 10_000_000);
        config.retention = Duration::from_secs(3600);
    });
    cluster.model.row_bytes_min = 2000;
    cluster.readers.iter_mut().for_each(|reader| reader.is_generating = false);
    cluster.wait_for_commits(200);
    cluster.stop_writers();
    let disk = MemoryDisk::default();
    disk.set_capacity(Some(cluster.hosts[2].disk.get_used_bytes() * capacity_percent / 100));
    restart_server(&mut cluster, 2, disk);
    cluster.run_for(30_000);
    cluster.is_ready(2)
}

#[test]
#[should_panic(expected = "T2102: a large file of a rebuild takes the space for its remaining parts")]
fn fetch_all_parts_to_a_large_empty_disk_that_they_nearly_fill() {
    assert!(is_large_disk_rebuilt(250));
    assert!(is_large_disk_rebuilt(125), "T2102: a large file of a rebuild takes the space for its remaining parts");
}

/// Overwrites the rows of one stream, about 190 kB, on disks that have no space for a second copy of them.
fn overwrite_large_stream(cluster_version: u8) {
    let mut cluster = Cluster::start_with_config(1, 3, |config| {
        config.flush_bytes = 40_000;
        config.record_bytes_max = 10_000;
        config.retention = Duration::from_secs(2);
    });
    cluster.model.cluster_version = Some(cluster_version);
    cluster.model.row_bytes_min = 1000;
    cluster.model.key_count = Some(u8::MAX);
    cluster.model.busy_stream_count = Some(1);
    cluster.readers.iter_mut().for_each(|reader| reader.is_generating = false);
    cluster.hosts.iter().for_each(|host| host.disk.set_capacity(Some(400_000)));
    assert!((0..4).all(|_| check_commit_progress(&mut cluster)), "N103: commits stop, since no merge fits");
}

#[test]
fn continue_without_space_for_a_second_copy_of_a_stream() {
    overwrite_large_stream(13);
}

#[test]
#[should_panic(expected = "N103: commits stop")]
fn continue_without_space_for_a_second_copy_of_a_stream_before_the_upgrade_is_finalized() {
    overwrite_large_stream(12);
}
