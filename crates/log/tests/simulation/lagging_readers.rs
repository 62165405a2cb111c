//! Readers and peers that lag while servers restart.

use std::time::Duration;

use livejoin_log::FileSystem;
use livejoin_protocol::reader::FeedStart;
use rand::Rng;

use livejoin_log::DiskLimits;
use livejoin_protocol::reader::LoadOutcome;

use crate::cluster::Cluster;
use crate::faults::get_seeds;

/// Starts servers that retain all records of a test, which are many times those in a checkpoint.
fn start_cluster(seed: u64, server_count: usize) -> Cluster {
    let mut cluster = Cluster::start_with_config(seed, server_count, |config| {
        (config.retention, config.record_bytes_max) = (Duration::from_secs(360), 1 << 20);
    });
    cluster.verify_convergence();
    cluster
}

fn pause_readers(cluster: &mut Cluster) {
    for (node, reader) in (cluster.hosts.len()..).zip(&mut cluster.readers) {
        // An open link would buffer the records.
        reader.close_link(&mut cluster.network.get_endpoint(node));
        cluster.paused_nodes.insert(node);
    }
}

/// Leaves the files of a flush that has written its record file, but has not replaced the checkpoint.
fn crash_during_flush(cluster: &mut Cluster, index: usize) {
    let (last_name, mut old_files) = (cluster.list_files(index, "records-").pop(), Vec::new());
    while cluster.list_files(index, "records-").pop() == last_name {
        old_files = ["checkpoint", "journal-"].iter().flat_map(|prefix| cluster.read_files(index, prefix)).collect();
        cluster.run_for(1);
    }
    cluster.crash_server(index);
    let journal_names = cluster.list_files(index, "journal-");
    for (name, bytes) in old_files.iter().filter(|(name, _)| !journal_names.contains(name)) {
        cluster.hosts[index].disk.write_file(name, &[bytes]).unwrap();
    }
}

fn restart_and_wait(cluster: &mut Cluster, index: usize) {
    cluster.crash_server(index);
    cluster.start_server(index).unwrap();
    cluster.run_until(|cluster| cluster.is_ready(index));
}

/// Returns whether each reader has continued its feed without a reload.
fn resume_readers(cluster: &mut Cluster) -> Vec<bool> {
    cluster.readers.iter_mut().for_each(|reader| reader.feed_starts.clear());
    cluster.paused_nodes.clear();
    cluster.verify_convergence();
    cluster.readers.iter().map(|reader| reader.feed_starts == [FeedStart::Resumed]).collect()
}

#[test]
fn resume_a_lagging_feed_after_rolling_restarts() {
    for seed in get_seeds() {
        let server_count = [1, 3, 5][seed as usize % 3];
        let mut cluster = start_cluster(seed, server_count);
        pause_readers(&mut cluster);
        for index in (0..server_count).cycle().take(10) {
            let record_count = cluster.network.random.random_range(0..100);
            cluster.wait_for_commits(record_count);
            if cluster.network.random.random() {
                crash_during_flush(&mut cluster, index);
            }
            restart_and_wait(&mut cluster, index);
        }
        assert_eq!(resume_readers(&mut cluster), vec![true; server_count], "seed {seed}");
    }
}

#[test]
fn send_records_instead_of_shards_to_a_lagging_peer_after_restarts() {
    let mut cluster = start_cluster(1, 5);
    cluster.crash_server(4);
    cluster.wait_for_commits(300);
    (0..3).for_each(|index| restart_and_wait(&mut cluster, index));
    cluster.start_server(4).unwrap();
    cluster.verify_convergence();
    assert_eq!(cluster.hosts[4].metrics.copied_bytes.get(), 0);
}

#[test]
fn restore_only_the_records_after_a_corrupt_or_missing_record_file() {
    for (is_missing, is_reader_before_file) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = start_cluster(1, 1);
        if is_reader_before_file {
            pause_readers(&mut cluster);
        }
        cluster.wait_for_commits(200);
        let name = cluster.list_files(0, "records-").pop().unwrap();
        cluster.wait_for_commits(50);
        pause_readers(&mut cluster);
        cluster.wait_for_commits(200);
        let disk = &cluster.hosts[0].disk;
        if is_missing { disk.remove_file(&name) } else { disk.truncate_file(&name, 40) }.unwrap();
        restart_and_wait(&mut cluster, 0);
        assert!(cluster.list_files(0, "records-")[0] > name);
        assert_eq!(cluster.hosts[0].metrics.corruptions.get(), u64::from(!is_missing));
        assert_eq!(resume_readers(&mut cluster), [!is_reader_before_file]);
    }
}

#[test]
fn open_a_directory_without_record_files() {
    let mut cluster = start_cluster(1, 1);
    cluster.wait_for_commits(200);
    cluster.crash_server(0);
    cluster.list_files(0, "records-").iter().for_each(|name| cluster.hosts[0].disk.remove_file(name).unwrap());
    cluster.start_server(0).unwrap();
    cluster.verify_convergence();
    pause_readers(&mut cluster);
    cluster.wait_for_commits(200);
    restart_and_wait(&mut cluster, 0);
    assert_eq!(resume_readers(&mut cluster), [true]);
}

fn start_quiet_cluster() -> (Cluster, usize) {
    let mut cluster = Cluster::start_with_config(1, 3, |config| {
        config.flush_bytes = 40_000;
        config.retention = Duration::from_secs(3600);
    });
    cluster.wait_for_commits(400);
    cluster.stop_writers();
    let follower = (cluster.find_leader().unwrap() + 1) % 3;
    (cluster, follower)
}

#[test]
fn release_the_readers_of_a_disk_that_stops_answering_while_nothing_commits() {
    let (mut cluster, follower) = start_quiet_cluster();
    cluster.hosts[follower].is_disk_stalled = true;
    cluster.run_for(2000);
    cluster.readers[follower].is_generating = false;
    assert!(!cluster.readers[follower].is_idle());
    assert!(cluster.run_until(|cluster| cluster.readers[follower].is_idle()) < 5000);
}

#[test]
fn finish_a_load_on_a_disk_whose_every_read_exceeds_the_initial_timeout() {
    let (mut cluster, follower) = start_quiet_cluster();
    cluster.readers[follower].is_generating = false;
    cluster.run_until(|cluster| cluster.readers[follower].is_idle());
    let limits = DiskLimits { bytes_per_second: u32::MAX, job_delay: Duration::from_secs(6) };
    cluster.hosts[follower].disk.set_limits(Some(limits));
    cluster.readers[follower].load_outcomes.clear();
    for _ in 0..2 {
        let head = cluster.model.get_head();
        let mut endpoint = cluster.network.get_endpoint(3 + follower);
        cluster.readers[follower].load_streams(&mut endpoint, &cluster.model, head.index, head.version.position);
        cluster.run_for(200_000);
    }
    assert_eq!(cluster.readers[follower].load_outcomes.last(), Some(&LoadOutcome::Complete));
}
