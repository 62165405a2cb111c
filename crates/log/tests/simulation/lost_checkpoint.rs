//! Servers whose checkpoint is corrupt or missing.

use livejoin_log::{FileSystem, LogError, MemoryDisk};
use rand::Rng;

use crate::cluster::{Cluster, Files};
use crate::faults::{damage_checkpoint, get_seeds};
use crate::scenarios::{restart_server, start_loaded_cluster};

/// Stops the server, and returns its damaged files.
fn lose_checkpoint(cluster: &mut Cluster, index: usize) -> Files {
    cluster.crash_server(index);
    damage_checkpoint(&cluster.hosts[index].disk, &mut cluster.network.random);
    cluster.read_files(index, "")
}

#[track_caller]
fn assert_quarantined(cluster: &Cluster, index: usize, expected_files: &Files) {
    let files = cluster.read_files(index, "quarantine-");
    for (expected_name, expected_bytes) in
        expected_files.iter().filter(|(name, _)| !["spare-journal", "identity", "watermark"].contains(&name.as_str()))
    {
        let is_retained = files.iter().any(|(name, bytes)| name.ends_with(expected_name) && bytes == expected_bytes);
        assert!(is_retained, "{expected_name} is not among {:?}", files.keys());
    }
}

fn has_new_checkpoint(cluster: &Cluster, index: usize) -> bool {
    ["quarantine-", "checkpoint"].iter().all(|prefix| !cluster.list_files(index, prefix).is_empty())
}

#[test]
fn rebuild_a_lost_checkpoint_while_the_other_servers_restart() {
    for (seed, server_count) in [(1, 2), (2, 3), (3, 5)] {
        let mut cluster = start_loaded_cluster(seed, server_count);
        for damaged_index in 0..server_count {
            cluster.wait_until_ready();
            (0..server_count).for_each(|index| cluster.crash_server(index));
            lose_checkpoint(&mut cluster, damaged_index);
            (0..server_count).for_each(|index| cluster.start_server(index).unwrap());
            cluster.verify_convergence();
            cluster.wait_for_quarantine_removal();
            assert_eq!(cluster.hosts[damaged_index].metrics.corruptions.get(), 1);
        }
    }
}

#[test]
fn finish_a_rebuild_that_crashes_interrupt() {
    for seed in get_seeds() {
        println!("seed {seed}");
        let mut cluster = start_loaded_cluster(seed, 3);
        for damaged_index in 0..3 {
            cluster.wait_until_ready();
            lose_checkpoint(&mut cluster, damaged_index);
            cluster.start_server(damaged_index).unwrap();
            // The first job renames the files.
            cluster.run_until(|cluster| cluster.hosts[damaged_index].disk.get_queued_job_count() > 0);
            for _ in 0..12 {
                let random = &mut cluster.network.random;
                let index = if random.random() { damaged_index } else { random.random_range(0..3) };
                let duration_ms = random.random_range(0..250);
                cluster.crash_server(index);
                cluster.start_server(index).unwrap();
                cluster.run_for(duration_ms);
            }
            cluster.verify_convergence();
            cluster.wait_for_quarantine_removal();
        }
    }
}

#[test]
fn change_no_file_and_create_no_log_when_several_voters_are_damaged() {
    for (server_count, damaged_count, erased_count) in
        [(2, 2, 0), (2, 1, 1), (3, 3, 0), (3, 2, 0), (3, 2, 1), (3, 1, 1), (3, 1, 2), (5, 5, 0)]
    {
        let mut cluster = start_loaded_cluster(1, server_count);
        let expected_files: Vec<_> = (0..damaged_count).map(|index| lose_checkpoint(&mut cluster, index)).collect();
        for index in damaged_count..damaged_count + erased_count {
            restart_server(&mut cluster, index, MemoryDisk::default());
        }
        cluster.run_for(500);
        let expected_head = cluster.model.get_head();
        (0..damaged_count).for_each(|index| cluster.start_server(index).unwrap());
        cluster.run_for(5000);
        assert_eq!((cluster.find_leader(), cluster.model.get_head()), (None, expected_head));
        assert!((0..server_count).all(|index| !cluster.is_ready(index)));
        assert!((0..damaged_count).map(|index| cluster.read_files(index, "")).eq(expected_files));
        assert_eq!(cluster.list_statuses()[0]["is_rebuilding"], true);
    }
}

#[test]
fn create_no_log_when_the_other_voters_are_erased_after_the_files_were_renamed() {
    let mut cluster = start_loaded_cluster(1, 3);
    let expected_files = lose_checkpoint(&mut cluster, 0);
    cluster.start_server(0).unwrap();
    cluster.run_until(|cluster| has_new_checkpoint(cluster, 0));
    cluster.crash_server(0);
    (1..3).for_each(|index| restart_server(&mut cluster, index, MemoryDisk::default()));
    cluster.start_server(0).unwrap();
    cluster.run_for(5000);
    assert_eq!(cluster.find_leader(), None);
    assert_quarantined(&cluster, 0, &expected_files);
}

#[test]
fn retain_the_quarantined_files_while_no_peer_has_their_rows() {
    let mut cluster = start_loaded_cluster(1, 3);
    (0..3).for_each(|index| cluster.crash_server(index));
    for index in 1..3 {
        cluster.list_files(index, "data-").iter().for_each(|name| cluster.hosts[index].disk.remove_file(name).unwrap());
        cluster.start_server(index).unwrap();
    }
    for _ in 0..2 {
        let expected_files = lose_checkpoint(&mut cluster, 0);
        cluster.start_server(0).unwrap();
        cluster.wait_for_commits(200);
        cluster.crash_server(0);
        cluster.start_server(0).unwrap();
        cluster.wait_for_commits(200);
        assert!(!cluster.is_ready(0));
        assert_quarantined(&cluster, 0, &expected_files);
    }
}

#[test]
fn refuse_a_lost_checkpoint_without_peers() {
    for seed in 0..8 {
        let mut cluster = start_loaded_cluster(seed, 1);
        let expected_files = lose_checkpoint(&mut cluster, 0);
        assert!(matches!(cluster.start_server(0), Err(LogError::Corrupt { .. } | LogError::MissingFile { .. })));
        assert!(cluster.read_files(0, "") == expected_files);
    }
}

#[test]
fn refuse_a_rebuild_without_space_for_a_second_copy() {
    let mut cluster = start_loaded_cluster(1, 3);
    let expected_files = lose_checkpoint(&mut cluster, 0);
    cluster.hosts[0].disk.set_full(true);
    assert!(matches!(cluster.start_server(0), Err(LogError::NoSpaceToRebuild { .. })));
    assert!(cluster.read_files(0, "") == expected_files);
}

#[test]
fn refuse_a_checkpoint_of_a_newer_format_version() {
    let mut cluster = start_loaded_cluster(1, 3);
    cluster.crash_server(0);
    let mut header = cluster.hosts[0].disk.read_file("checkpoint", 0, 24).unwrap();
    header[4] += 2;
    header.extend(xxhash_rust::xxh3::xxh3_64(&header).to_le_bytes());
    cluster.hosts[0].disk.write_range("checkpoint", 0, &header).unwrap();
    let expected_files = cluster.read_files(0, "");
    assert!(matches!(cluster.start_server(0), Err(LogError::UnsupportedFormat { .. })));
    assert!(cluster.read_files(0, "") == expected_files);
}

#[test]
fn refuse_to_quarantine_a_file_that_no_log_server_wrote() {
    let mut cluster = start_loaded_cluster(1, 3);
    cluster.crash_server(0);
    cluster.hosts[0].disk = MemoryDisk::default();
    cluster.hosts[0].disk.write_file("data-1", &[b"unrelated"]).unwrap();
    assert!(matches!(cluster.start_server(0), Err(LogError::MissingFile { .. })));
}

#[test]
fn refuse_the_directory_of_another_log_without_its_checkpoint() {
    for server_count in [1, 3] {
        let (mut cluster, mut other_cluster) = (start_loaded_cluster(1, 3), start_loaded_cluster(2, server_count));
        let expected_files = lose_checkpoint(&mut other_cluster, 0);
        cluster.crash_server(0);
        cluster.hosts[0].disk = other_cluster.hosts[0].disk.copy_files();
        match cluster.start_server(0) {
            Ok(()) => _ = cluster.run_until(|cluster| cluster.get_failure(0) == Some(LogError::ForeignLog.to_string())),
            Err(error) => assert!(server_count == 1 && matches!(error, LogError::LayoutMismatch { .. }), "{error}"),
        }
        assert!(cluster.read_files(0, "") == expected_files);
    }
}

#[test]
fn keep_the_files_of_a_directory_whose_log_is_unknown() {
    let mut cluster = start_loaded_cluster(1, 3);
    lose_checkpoint(&mut cluster, 0);
    cluster.hosts[0].disk.write_file("identity", &[]).unwrap();
    let expected_files = cluster.read_files(0, "data-");
    for _ in 0..2 {
        cluster.start_server(0).unwrap();
        cluster.verify_convergence();
        cluster.wait_for_quarantine_removal();
        cluster.crash_server(0);
    }
    let retained_files = Vec::from_iter(cluster.read_files(0, "retained-").into_values());
    assert!(!expected_files.is_empty() && expected_files.values().all(|bytes| retained_files.contains(bytes)));
}
