//! Corrupt blocks in the data files of running servers.

use std::time::Duration;

use livejoin_data::StreamId;
use livejoin_log::{FileSystem, MemoryDisk};
use livejoin_protocol::reader::LoadOutcome;

use crate::cluster::Cluster;
use crate::faults::get_seeds;
use crate::model::get_stream;
use crate::scenarios::{propose_large_records, restart_server};

const NEVER: Duration = Duration::from_secs(86_400);

/// Returns a cluster without reads or writes, in which the busy streams have snapshots.
fn start_idle_cluster(seed: u64, server_count: usize, scrub_interval: Duration) -> Cluster {
    let mut cluster = Cluster::start_with_config(seed, server_count, |config| config.scrub_interval = scrub_interval);
    cluster.wait_for_commits(1000);
    cluster.stop_writers();
    cluster.readers.iter_mut().for_each(|reader| reader.is_generating = false);
    cluster.run_for(5000);
    cluster.wait_until_ready();
    cluster
}

fn flip_bit(disk: &MemoryDisk, file_name: &str, offset: u64) {
    let byte = disk.read_file(file_name, offset, 1).unwrap()[0];
    disk.write_range(file_name, offset, &[byte ^ 1]).unwrap();
}

/// Corrupts the first live block of `stream`, which belongs to its snapshot if it has one.
fn corrupt_stream(cluster: &Cluster, server: usize, stream: StreamId) {
    let host = &cluster.hosts[server];
    let (file_name, offset) = host.server.as_ref().unwrap().list_block_locations(stream).remove(0);
    flip_bit(&host.disk, &file_name, offset);
}

fn resume_writers(cluster: &mut Cluster) {
    cluster.writers.iter_mut().for_each(|writer| writer.is_generating = true);
}

#[test]
fn replace_a_disk_while_the_other_replicas_have_corrupt_blocks_in_one_shard() {
    for seed in get_seeds() {
        let mut cluster = start_idle_cluster(seed, 3, NEVER);
        let topology = &cluster.hosts[0].config.topology;
        assert_eq!(topology.get_shard(get_stream(1)), topology.get_shard(get_stream(2)));
        corrupt_stream(&cluster, 0, get_stream(1));
        corrupt_stream(&cluster, 1, get_stream(2));
        restart_server(&mut cluster, 2, MemoryDisk::default());
        cluster.wait_until_ready();
        resume_writers(&mut cluster);
        cluster.verify_convergence();
    }
}

#[test]
fn keep_committing_and_serving_other_streams_while_every_copy_of_one_is_corrupt() {
    let mut cluster = start_idle_cluster(1, 3, NEVER);
    let head_index = cluster.model.get_head().index;
    (0..3).for_each(|server| corrupt_stream(&cluster, server, get_stream(1)));
    for server in 0..3 {
        assert_eq!(cluster.load_streams(server, head_index), LoadOutcome::Unavailable);
    }
    resume_writers(&mut cluster);
    propose_large_records(&mut cluster);
    cluster.wait_for_commits(500);
    cluster.stop_writers();
    for server in 0..3 {
        assert_eq!(cluster.list_statuses()[server]["shard_gap_count"], 1);
        cluster.readers[server].excluded_stream = Some(get_stream(1));
        assert_eq!(cluster.load_streams(server, cluster.model.get_head().index), LoadOutcome::Complete);
    }
}

#[test]
fn repair_an_unread_block_before_the_other_copies_are_lost() {
    for seed in get_seeds() {
        let mut cluster = start_idle_cluster(seed, 3, Duration::from_secs(2));
        for server in 0..3 {
            corrupt_stream(&cluster, server, get_stream(1));
            cluster.run_until(|cluster| cluster.hosts[server].metrics.corruptions.get() > 0);
            cluster.wait_until_ready();
        }
        resume_writers(&mut cluster);
        cluster.verify_convergence();
    }
}

/// Returns a cluster of three in which no part has expired, after server 2 has stopped and lost its second data file.
fn start_with_lost_file(seed: u64) -> Cluster {
    println!("seed {seed}");
    let mut cluster = Cluster::start_with_config(seed, 3, |config| {
        (config.flush_bytes, config.record_bytes_max) = (20_000, 10_000_000);
        (config.retention, config.scrub_interval) = (NEVER, NEVER);
    });
    cluster.model.row_bytes_min = 600;
    cluster.readers.iter_mut().for_each(|reader| reader.is_generating = false);
    cluster.wait_for_commits(300);
    cluster.stop_writers();
    cluster.wait_until_ready();
    cluster.hosts[2].disk.remove_file(&cluster.list_files(2, "data-")[1]).unwrap();
    cluster
}

#[test]
fn repair_a_lost_file_without_duplicating_the_intact_parts() {
    for seed in get_seeds().step_by(4) {
        let mut cluster = start_with_lost_file(seed);
        cluster.crash_server(2);
        let disk = cluster.hosts[2].disk.clone();
        let used_bytes = disk.get_used_bytes();
        disk.set_capacity((seed % 8 < 4).then_some(used_bytes * 3 / 2));
        cluster.start_server(2).unwrap();
        cluster.wait_until_ready();
        let repaired_bytes = disk.get_used_bytes();
        assert!(repaired_bytes < used_bytes * 5 / 4, "the repair grew {used_bytes} bytes to {repaired_bytes}");
        disk.set_capacity(None);
        cluster.crash_server(2);
        cluster.start_server(2).unwrap();
        resume_writers(&mut cluster);
        cluster.verify_convergence();
    }
}

#[test]
fn repair_a_lost_file_while_an_overlapping_block_is_corrupt() {
    let mut cluster = start_with_lost_file(1);
    corrupt_stream(&cluster, 2, get_stream(1));
    cluster.crash_server(2);
    cluster.start_server(2).unwrap();
    cluster.wait_until_ready();
    resume_writers(&mut cluster);
    cluster.verify_convergence();
}

#[test]
fn rewrite_a_file_whose_list_of_blocks_is_corrupt() {
    let mut cluster = start_idle_cluster(1, 1, Duration::from_secs(2));
    let file_name = cluster.list_files(0, "data-").remove(0);
    flip_bit(&cluster.hosts[0].disk, &file_name, 40);
    cluster.run_until(|cluster| !cluster.list_files(0, "data-").contains(&file_name));
    cluster.crash_server(0);
    cluster.start_server(0).unwrap();
    resume_writers(&mut cluster);
    cluster.verify_convergence();
}

#[test]
fn report_an_unread_corrupt_block_of_a_single_server_and_keep_serving() {
    let mut cluster = start_idle_cluster(1, 1, Duration::from_secs(2));
    corrupt_stream(&cluster, 0, get_stream(1));
    cluster.run_until(|cluster| cluster.hosts[0].metrics.corruptions.get() > 1);
    assert!(cluster.is_ready(0));
}

#[test]
fn verify_the_blocks_as_soon_as_a_restarted_server_is_ready() {
    let mut cluster = start_idle_cluster(1, 3, NEVER);
    for server in 0..2 {
        corrupt_stream(&cluster, server, get_stream(1));
        cluster.crash_server(server);
        cluster.start_server(server).unwrap();
        let previous_bytes = cluster.hosts[server].metrics.scrubbed_bytes.get();
        cluster.run_for(3000);
        assert!(cluster.hosts[server].metrics.scrubbed_bytes.get() > previous_bytes);
    }
    restart_server(&mut cluster, 2, MemoryDisk::default());
    resume_writers(&mut cluster);
    cluster.verify_convergence();
}
