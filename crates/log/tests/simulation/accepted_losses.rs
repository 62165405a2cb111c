//! Voters that start from old copies with `accepts_data_loss` reuse no timeline, epoch or term of the lost records.

use livejoin_log::{FileSystem, MemoryDisk};
use livejoin_protocol::writer::get_restart_number;

use crate::cluster::{Cluster, Files};
use crate::faults::get_seeds;
use crate::scenarios::{allow_leader_forks, start_loaded_cluster};

/// Returns a cluster with paused readers and writers, and copies of its voters that lack the newest commits.
fn commit_after_copying_voters(seed: u64, server_count: usize) -> (Cluster, Vec<Files>) {
    let mut cluster = start_loaded_cluster(seed, server_count);
    cluster.verify_convergence();
    let voters = 0..server_count.min(3);
    voters.clone().for_each(|index| cluster.crash_server(index));
    let copies = voters.clone().map(|index| cluster.read_files(index, "")).collect();
    voters.for_each(|index| cluster.start_server(index).unwrap());
    cluster.verify_convergence();
    cluster.paused_nodes.extend(server_count..cluster.get_replacement_node());
    (cluster, copies)
}

/// Returns the status of server 0 once the voters are ready.
fn restore_voters(cluster: &mut Cluster, copies: &[Files]) -> serde_json::Value {
    (0..copies.len()).for_each(|index| cluster.crash_server(index));
    for (host, files) in cluster.hosts.iter_mut().zip(copies) {
        host.disk = MemoryDisk::default();
        files.iter().for_each(|(name, bytes)| host.disk.write_file(name, &[bytes]).unwrap());
    }
    for index in 0..copies.len() {
        cluster.hosts[index].config.accepts_data_loss = true;
        cluster.start_server(index).unwrap();
    }
    cluster.run_until(|cluster| (0..copies.len()).all(|index| cluster.is_ready(index)));
    cluster.run_for(500);
    cluster.list_statuses().remove(0)
}

#[test]
fn reuse_no_timeline_when_the_same_copies_are_restored_twice() {
    for server_count in [1, 3] {
        for seed in get_seeds() {
            let (mut cluster, copies) = commit_after_copying_voters(seed, server_count);
            let timelines = [(); 3].map(|()| restore_voters(&mut cluster, &copies)["version"][0].as_u64().unwrap());
            assert!(timelines.is_sorted_by(|earlier, later| earlier < later), "seed {seed}: {timelines:?}");
        }
    }
}

#[test]
fn reuse_no_timeline_when_copies_of_a_recent_timeline_are_restored_twice() {
    for server_count in [1, 3] {
        let (mut cluster, mut copies) = commit_after_copying_voters(1, server_count);
        let mut timelines = Vec::new();
        for round in 0..4 {
            timelines.push(restore_voters(&mut cluster, &copies)["version"][0].as_u64().unwrap());
            if round == 0 {
                (0..server_count).for_each(|index| cluster.crash_server(index));
                copies = (0..server_count).map(|index| cluster.read_files(index, "")).collect();
            }
        }
        assert!(timelines.is_sorted_by(|earlier, later| earlier < later), "{timelines:?}");
    }
}

/// Restarts the voters 20 times, each time after `run_voters`.
fn restart_voters_repeatedly(cluster: &mut Cluster, voter_count: usize, run_voters: fn(&mut Cluster)) {
    for _ in 0..20 {
        (0..voter_count).for_each(|index| cluster.crash_server(index));
        (0..voter_count).for_each(|index| cluster.start_server(index).unwrap());
        run_voters(cluster);
    }
}

/// A fork that a reader requests takes the restart number of the writer's epoch as its timeline.
#[test]
fn fork_above_the_restart_number_after_quick_restarts() {
    /// The longest time for which the leader delays a requested fork.
    const FORK_DELAY_MAX_MS: u64 = 3000;
    for voter_count in [1, 3] {
        for run_voters in [Cluster::wait_until_ready, |cluster: &mut Cluster| cluster.run_for(300)] {
            let mut cluster = start_loaded_cluster(1, voter_count);
            cluster.verify_convergence();
            (0..voter_count).for_each(|index| cluster.crash_server(index));
            let copies = Vec::from_iter((0..voter_count).map(|index| cluster.read_files(index, "")));
            restart_voters_repeatedly(&mut cluster, voter_count, run_voters);
            cluster.wait_until_ready();
            cluster.run_for(FORK_DELAY_MAX_MS);
            let restart_number = get_restart_number(cluster.hosts[0].metrics.writer_epoch.get() as u64);
            cluster.paused_nodes.extend(voter_count..cluster.get_replacement_node());
            let timeline = restore_voters(&mut cluster, &copies)["version"][0].as_u64().unwrap();
            assert!(
                (1..timeline).contains(&restart_number),
                "{voter_count} voters: timeline {timeline}, restart number {restart_number}"
            );
        }
    }
}

#[test]
fn reuse_no_epoch_that_the_lost_records_granted() {
    let (mut cluster, copies) = commit_after_copying_voters(1, 3);
    let get_epoch = |cluster: &Cluster| cluster.hosts[0].metrics.writer_epoch.get();
    let standby_index = usize::from(cluster.list_statuses()[0]["writer_name"] == "first");
    cluster.paused_nodes.remove(&cluster.get_writer_node(standby_index));
    let previous_epoch = get_epoch(&cluster);
    cluster.run_until(|cluster| get_epoch(cluster) > previous_epoch);
    cluster.paused_nodes.insert(cluster.get_writer_node(standby_index));
    let lost_epoch = get_epoch(&cluster);
    let status = restore_voters(&mut cluster, &copies);
    assert!(status["writer_epoch"].as_i64() > Some(lost_epoch), "epoch {lost_epoch} is lost: {status}");
}

#[track_caller]
fn assert_conflict(cluster: &mut Cluster, index: usize) {
    let status = cluster.list_statuses().remove(index);
    assert!(status["recovery"]["conflict"].to_string().contains("empty data directory"), "{status}");
    assert!(!cluster.is_ready(index), "{status}");
}

#[test]
fn rejoin_with_non_voters_that_have_lost_records() {
    for seed in get_seeds() {
        let (mut cluster, copies) = commit_after_copying_voters(seed, 5);
        let lost_term = cluster.list_statuses()[0]["term"].as_u64();
        // Server 3 keeps running.
        cluster.crash_server(4);
        cluster.start_server(4).unwrap();
        let status = restore_voters(&mut cluster, &copies);
        assert!(status["term"].as_u64() > lost_term, "term {lost_term:?} is lost: {status}");
        cluster.wait_until_ready();
        assert!(cluster.list_statuses().iter().all(|other| other["version"] == status["version"]));
        cluster.run_until(|cluster| (3..5).all(|index| !cluster.list_files(index, "retained-").is_empty()));
    }
}

#[test]
fn keep_the_files_of_non_voters_with_lost_records_if_no_voter_has_their_shard() {
    let (mut cluster, copies) = commit_after_copying_voters(1, 6);
    // Server 3 keeps running.
    cluster.crash_server(4);
    cluster.start_server(4).unwrap();
    restore_voters(&mut cluster, &copies);
    cluster.run_for(5000);
    for index in 3..6 {
        assert_conflict(&mut cluster, index);
        assert!(cluster.list_files(index, "quarantine-").is_empty());
    }
}

#[test]
fn keep_running_non_voters_that_have_no_lost_record() {
    for seed in get_seeds() {
        let mut cluster = start_loaded_cluster(seed, 5);
        cluster.verify_convergence();
        cluster.paused_nodes.extend(5..cluster.get_replacement_node());
        (0..3).for_each(|index| cluster.crash_server(index));
        let copies = [0, 1, 2].map(|index| cluster.read_files(index, ""));
        restore_voters(&mut cluster, &copies);
        let fork_index = cluster.model.get_head().index as i64 + 1;
        cluster.run_until(|cluster| cluster.hosts.iter().all(|host| host.metrics.head_index.get() >= fork_index));
        cluster.wait_until_ready();
    }
}

#[test]
fn rebuild_a_non_voter_with_lost_records_after_the_leader_has_trimmed_their_indexes() {
    let mut cluster = Cluster::start_with_config(1, 4, |config| config.record_bytes_max = 2_000);
    cluster.verify_convergence();
    cluster.paused_nodes.extend(4..8);
    (0..3).for_each(|index| cluster.crash_server(index));
    let (copies, copied_count) = ([0, 1, 2].map(|index| cluster.read_files(index, "")), cluster.model.committed.len());
    (0..3).for_each(|index| cluster.start_server(index).unwrap());
    cluster.wait_for_commits(20);
    cluster.stop_writers();
    cluster.crash_server(3);
    cluster.model.committed.truncate(copied_count);
    allow_leader_forks(&mut cluster);
    restore_voters(&mut cluster, &copies);
    cluster.writers.iter_mut().for_each(|writer| writer.is_generating = true);
    cluster.wait_for_commits(500);
    cluster.start_server(3).unwrap();
    cluster.run_until(|cluster| !cluster.list_files(3, "retained-").is_empty());
    cluster.wait_for_commits(20);
    cluster.wait_until_ready();
}

#[test]
#[should_panic(expected = "N102: with six servers, non-voters with lost records do not rejoin")]
fn rejoin_with_non_voters_whose_shard_no_voter_has() {
    let (mut cluster, copies) = commit_after_copying_voters(1, 6);
    let status = restore_voters(&mut cluster, &copies);
    cluster.run_for(10_000);
    let have_rejoined = cluster.list_statuses().iter().all(|other| other["version"] == status["version"]);
    assert!(have_rejoined, "N102: with six servers, non-voters with lost records do not rejoin");
}
