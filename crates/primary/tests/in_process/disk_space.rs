//! The log's use of its disks, with a real writer.

use std::time::Duration;

use livejoin_primary::{Outcome, Precondition};
use rand::distr::{Alphanumeric, SampleString};
use serde_json::{Value, json};

use crate::cluster::{Cluster, SERVER_COUNT, create_commit, create_insert, create_update, get_outcome};
use crate::stalls::create_large_operations;

#[test]
fn abandon_a_transaction_that_does_not_fit_on_the_disks() {
    let mut cluster = Cluster::start(6);
    cluster.disks.iter().for_each(|disk| disk.set_capacity(Some(80 << 20)));
    cluster.commit_operations(&[]).unwrap();
    for id in 1..=3 {
        let error = cluster.commit_operations(&create_large_operations()).unwrap_err();
        assert!(error.to_string().contains("does not fit"), "{error}");
        cluster.commit_operations(&[create_insert(id, id)]).unwrap();
    }
    cluster.disks[1..].iter().for_each(|disk| disk.set_capacity(None));
    cluster.run_for(Duration::from_secs(1));
    cluster.commit_operations(&create_large_operations()).unwrap();
}

#[test]
fn free_cleared_values_although_no_commit_follows() {
    let mut cluster = Cluster::start(1);
    let title = Alphanumeric.sample_string(&mut cluster.random, 1_000_000);
    for id in 0..40 {
        cluster.commit_operations(&[create_insert(id, 1), create_update(id, json!({"title": title}))]).unwrap();
    }
    let updates: Vec<_> = (0..40).map(|id| create_update(id, json!({"title": null}))).collect();
    cluster.commit_operations(&updates).unwrap();
    assert_eq!(cluster.count_disks_with_large_data_file(), 3);
    cluster.run_for(Duration::from_secs(400));
    assert_eq!(cluster.count_disks_with_large_data_file(), 0);
}

#[test]
fn keep_committing_while_the_retained_changes_of_one_stream_take_half_of_the_disks() {
    let mut cluster = Cluster::start(2);
    cluster.disks.iter().for_each(|disk| disk.set_capacity(Some(240 << 20)));
    cluster.commit_operations(&[create_insert(1, 1)]).unwrap();
    let title = Alphanumeric.sample_string(&mut cluster.random, 1_000_000);
    for priority in 0..120 {
        cluster.commit_operations(&[create_update(1, json!({"title": title, "priority": priority}))]).unwrap();
        cluster.run_for(Duration::from_millis(20));
    }
}

#[derive(Clone, Copy, Debug)]
struct Overwrites {
    is_interleaved: bool,
    compression_ratio: usize,
    /// That of the rows which are not overwritten. Their compressed size is constant.
    row_compression_ratio: usize,
    commit_interval: Duration,
}

const SLOW_OVERWRITES: Overwrites = Overwrites {
    is_interleaved: false,
    compression_ratio: 1,
    row_compression_ratio: 1,
    commit_interval: Duration::from_millis(20),
};

/// Loads rows that take 38% of the disks, and overwrites one of them. Returns an error if commits stop for good.
fn overwrite_loaded_stream(overwrites: Overwrites) -> Result<(), String> {
    const ROW_COUNT: u64 = 100;
    const TITLE_BYTES: usize = 100_000;
    let Overwrites { is_interleaved, compression_ratio, row_compression_ratio, commit_interval } = overwrites;
    let mut cluster = Cluster::start(2);
    cluster.flush_bytes = Some(500_000);
    (0..SERVER_COUNT).for_each(|index| cluster.restart_server(index));
    cluster.run_for(Duration::from_secs(3));
    cluster.disks.iter().for_each(|disk| disk.set_capacity(Some(26_000_000)));
    let title = Alphanumeric.sample_string(&mut cluster.random, TITLE_BYTES);
    let first_title = title[..TITLE_BYTES / compression_ratio].repeat(compression_ratio);
    let title = title + &"x".repeat(TITLE_BYTES * (row_compression_ratio - 1));
    let create_row = |id| {
        vec![create_insert(id, 1), create_update(id, json!({"title": if id == 0 { &first_title } else { &title }}))]
    };
    let mut transactions: Vec<_> = (0..ROW_COUNT).map(create_row).collect();
    for priority in 1..=2 * ROW_COUNT as usize * compression_ratio {
        let index = if is_interleaved { (2 * priority - 1).min(transactions.len()) } else { transactions.len() };
        transactions.insert(index, vec![create_update(0, json!({"priority": priority}))]);
    }
    let mut wait_count = 0;
    for operations in transactions {
        if cluster.commit_operations(&operations).is_err() {
            wait_count += 1;
            // Exceeds the retention.
            cluster.run_for(Duration::from_secs(400));
            cluster.commit_operations(&[]).map_err(|error| format!("wait {wait_count}: {error}"))?;
        }
        cluster.run_for(commit_interval);
    }
    assert!(wait_count > 0, "the disks never filled");
    Ok(())
}

#[test]
fn continue_after_overwrites_of_a_stream_that_was_loaded_within_the_retention() {
    for is_interleaved in [false, true] {
        let overwrites = Overwrites { is_interleaved, ..SLOW_OVERWRITES };
        assert_eq!(overwrite_loaded_stream(overwrites), Ok(()), "{overwrites:?}");
    }
}

#[test]
fn continue_after_compressible_overwrites_of_incompressible_rows() {
    assert_eq!(overwrite_loaded_stream(Overwrites { compression_ratio: 4, ..SLOW_OVERWRITES }), Ok(()));
}

#[test]
fn continue_after_incompressible_overwrites_of_compressible_rows() {
    assert_eq!(overwrite_loaded_stream(Overwrites { row_compression_ratio: 8, ..SLOW_OVERWRITES }), Ok(()));
}

#[test]
fn continue_after_overwrites_that_are_faster_than_the_measurement_of_the_rows() {
    for is_interleaved in [false, true] {
        let overwrites = Overwrites { is_interleaved, commit_interval: Duration::ZERO, ..SLOW_OVERWRITES };
        assert_eq!(overwrite_loaded_stream(overwrites), Ok(()), "{overwrites:?}");
    }
}

#[test]
fn continue_after_overwrites_of_a_stream_that_takes_over_half_of_the_disks() {
    const ROW_COUNT: u64 = 62;
    let mut cluster = Cluster::start(2);
    cluster.disks.iter().for_each(|disk| disk.set_capacity(Some(120 << 20)));
    let title = Alphanumeric.sample_string(&mut cluster.random, 1_000_000);
    let mut commit_with_retry = |operations: &[_]| {
        cluster.commit_operations(operations).or_else(|_| {
            // Exceeds the retention.
            cluster.run_for(Duration::from_secs(400));
            cluster.commit_operations(&[])
        })
    };
    for id in 0..ROW_COUNT {
        commit_with_retry(&[create_insert(id, 1), create_update(id, json!({"title": title}))]).unwrap();
    }
    for priority in 1..120 {
        let outcome = commit_with_retry(&[create_update(0, json!({"priority": priority}))]);
        assert!(
            outcome.is_ok(),
            "N103, N265: commits do not continue if a stream leaves no space for its merge: {outcome:?}"
        );
    }
}

const SCAN_JOB_DURATION: Duration = Duration::from_millis(20);

/// Starts servers with disks of 26 MB and a small `flush_bytes`, so that a row scan takes hundreds of jobs.
fn start_cluster_with_slow_scans(retention: Option<Duration>) -> Cluster {
    let mut cluster = Cluster::start(2);
    cluster.retention = retention;
    cluster.flush_bytes = Some(100_000);
    (0..SERVER_COUNT).for_each(|index| cluster.restart_server(index));
    cluster.run_for(Duration::from_secs(3));
    cluster.disks.iter().for_each(|disk| disk.set_capacity(Some(26_000_000)));
    cluster
}

/// Inserts a row of 20 kB in steps of `SCAN_JOB_DURATION`.
fn insert_row_during_slow_scans(cluster: &mut Cluster, id: u64) -> Outcome {
    let title = Alphanumeric.sample_string(&mut cluster.random, 20_000);
    commit_during_slow_scans(cluster, &[create_insert(id, 1), create_update(id, json!({"title": title}))])
}

/// Replaces the 20 kB of a row in steps of `SCAN_JOB_DURATION`.
fn overwrite_row_during_slow_scans(cluster: &mut Cluster, id: u64) -> Outcome {
    let title = Alphanumeric.sample_string(&mut cluster.random, 20_000);
    commit_during_slow_scans(cluster, &[create_update(id, json!({"title": title}))])
}

fn commit_during_slow_scans(cluster: &mut Cluster, operations: &[Value]) -> Outcome {
    let transaction = json!({"operations": operations});
    let primary_index = cluster.wait_for_active();
    let request_id = cluster.submit_request(primary_index, create_commit(&transaction, Precondition::default()));
    cluster.run_steps_until(SCAN_JOB_DURATION, |cluster| cluster.responses.contains_key(&request_id));
    get_outcome(cluster.wait_for_response(request_id))
}

/// The rows of `insert_row_during_slow_scans` that take half of a disk.
const HALF_DISK_ROW_COUNT: u64 = 650;

#[test]
fn commit_after_each_step_of_a_rolling_restart_with_half_full_disks() {
    let mut cluster = start_cluster_with_slow_scans(None);
    cluster.disks.iter().for_each(|disk| disk.set_capacity(None));
    for id in 0..HALF_DISK_ROW_COUNT {
        insert_row_during_slow_scans(&mut cluster, id).unwrap();
    }
    cluster.disks.iter().for_each(|disk| disk.set_capacity(Some(26_000_000)));
    cluster.run_for(Duration::from_secs(100));
    let mut next_id = HALF_DISK_ROW_COUNT;
    for index in (0..SERVER_COUNT).chain(0..SERVER_COUNT) {
        cluster.restart_server(index);
        (0..50).for_each(|_| cluster.run_step(SCAN_JOB_DURATION));
        for should_await_readiness in [false, true] {
            cluster.run_steps_until(SCAN_JOB_DURATION, |cluster| {
                !should_await_readiness || cluster.is_server_ready(index)
            });
            next_id += 1;
            let outcome = insert_row_during_slow_scans(&mut cluster, next_id);
            assert!(outcome.is_ok(), "server {index}, should_await_readiness={should_await_readiness}: {outcome:?}");
        }
    }
}

#[test]
fn keep_committing_while_a_bulk_load_fills_half_of_the_disks() {
    // With the shorter retention, merges examine the stream during the load.
    for retention in [None, Some(Duration::from_secs(2))] {
        let mut cluster = start_cluster_with_slow_scans(retention);
        for id in 0..HALF_DISK_ROW_COUNT + 200 {
            let start_time = cluster.network.now;
            let outcome = insert_row_during_slow_scans(&mut cluster, id);
            let duration = cluster.network.now - start_time;
            assert!(outcome.is_ok() && duration < Duration::from_secs(1), "row {id}: {outcome:?} after {duration:?}");
        }
    }
}

/// The other servers have space, so commits do not wait for the scans of the first one.
#[test]
fn compact_a_stream_that_grows_faster_than_one_server_measures_it() {
    let mut cluster = start_cluster_with_slow_scans(Some(Duration::from_secs(25)));
    cluster.disks[1..].iter().for_each(|disk| disk.set_capacity(None));
    cluster.commit_operations(&[create_insert(1, 1)]).unwrap();
    // Together they exceed the disk.
    for commit_index in 0..2000 {
        overwrite_row_during_slow_scans(&mut cluster, 1).unwrap();
        let used_bytes = cluster.disks[0].get_used_bytes();
        assert!(used_bytes < 24_000_000, "commit {commit_index}: used_bytes={used_bytes}");
    }
}

#[test]
fn keep_committing_when_all_servers_restart_with_half_full_disks_and_overwrites() {
    const OVERWRITTEN_ID: u64 = HALF_DISK_ROW_COUNT;
    let mut cluster = start_cluster_with_slow_scans(Some(Duration::from_secs(2)));
    for id in 0..HALF_DISK_ROW_COUNT {
        insert_row_during_slow_scans(&mut cluster, id).unwrap();
    }
    cluster.run_for(Duration::from_secs(60));
    cluster.commit_operations(&[create_insert(OVERWRITTEN_ID, 2)]).unwrap();
    (0..SERVER_COUNT).for_each(|index| cluster.restart_server(index));
    cluster.run_steps_until(SCAN_JOB_DURATION, |cluster| cluster.find_leader().is_some());
    (0..75).for_each(|_| cluster.run_step(SCAN_JOB_DURATION));
    for commit_index in 0..300 {
        let start_time = cluster.network.now;
        let outcome = overwrite_row_during_slow_scans(&mut cluster, OVERWRITTEN_ID);
        let duration = cluster.network.now - start_time;
        assert!(
            outcome.is_ok() && duration < Duration::from_secs(1),
            "commit {commit_index}: {outcome:?} after {duration:?}"
        );
        // One retention period of overwrites takes under 1 MB.
        let used_bytes = cluster.disks[0].get_used_bytes();
        assert!(used_bytes < 16_000_000, "commit {commit_index}: used_bytes={used_bytes}");
    }
}

#[test]
fn keep_committing_while_two_servers_without_statistics_sample_a_stream() {
    let mut cluster = start_cluster_with_slow_scans(None);
    for id in 0..HALF_DISK_ROW_COUNT {
        insert_row_during_slow_scans(&mut cluster, id).unwrap();
    }
    (0..2).for_each(|index| cluster.restart_server(index));
    // Each step runs one job, so these make a scan outlast the timeout of a request.
    let slow_job_duration = 4 * SCAN_JOB_DURATION;
    (0..40).for_each(|_| cluster.run_step(slow_job_duration));
    let primary_index = cluster.wait_for_active();
    let request_id =
        cluster.submit_request(primary_index, create_commit(&json!({"operations": []}), Precondition::default()));
    cluster.run_steps_until(slow_job_duration, |cluster| cluster.responses.contains_key(&request_id));
    let outcome = get_outcome(cluster.wait_for_response(request_id));
    assert!(outcome.is_ok(), "N811: commits wait while two servers read a large stream: {outcome:?}");
}

#[test]
fn keep_committing_during_a_bulk_load_of_compressible_rows_with_few_overwrites() {
    const ROWS_PER_OVERWRITE: u64 = 25;
    let mut cluster = start_cluster_with_slow_scans(None);
    for id in 0..HALF_DISK_ROW_COUNT {
        let title = Alphanumeric.sample_string(&mut cluster.random, 20_000) + &"x".repeat(40_000);
        let mut transactions = vec![vec![create_insert(id, 1), create_update(id, json!({"title": title}))]];
        if id % ROWS_PER_OVERWRITE == 0 {
            transactions.push(vec![create_update(id, json!({"priority": 3}))]);
        }
        for operations in transactions {
            let outcome = commit_during_slow_scans(&mut cluster, &operations);
            assert!(
                outcome.is_ok(),
                "N942: commits wait for the scans of compressible rows with few overwrites: row {id}: {outcome:?}"
            );
        }
    }
}

/// A capacity that is lower for a while stands for the dead blocks that take the space of one server.
#[test]
fn keep_space_on_a_server_whose_merge_has_not_fitted_once() {
    const ROW_COUNT: u64 = 480;
    let mut cluster = start_cluster_with_slow_scans(Some(Duration::from_secs(2)));
    for id in 0..ROW_COUNT {
        insert_row_during_slow_scans(&mut cluster, id).unwrap();
    }
    cluster.disks[0].set_capacity(Some(19_000_000));
    for commit_index in 0..3 * ROW_COUNT {
        // Commits may wait for the merges of the other servers.
        _ = overwrite_row_during_slow_scans(&mut cluster, commit_index % ROW_COUNT);
        if commit_index == ROW_COUNT * 3 / 4 {
            cluster.disks[0].set_capacity(Some(26_000_000));
        }
        let used_bytes = [0, 1, 2].map(|index| cluster.disks[index].get_used_bytes());
        assert!(
            !cluster.has_server_failed(0),
            "N943: a server that has missed one merge fills its disk: commit {commit_index}, used_bytes={used_bytes:?}"
        );
    }
}

#[test]
fn catch_up_with_a_snapshot_that_does_not_fit_beside_the_old_one() {
    const ROW_COUNT: u64 = 800;
    let mut cluster = start_cluster_with_slow_scans(Some(Duration::from_secs(2)));
    for id in 0..ROW_COUNT {
        insert_row_during_slow_scans(&mut cluster, id).unwrap();
    }
    cluster.is_server_paused[0] = true;
    for id in 0..ROW_COUNT / 2 {
        // Commits may wait for an election or a merge.
        _ = overwrite_row_during_slow_scans(&mut cluster, id);
    }
    cluster.run_for(Duration::from_secs(60));
    cluster.is_server_paused[0] = false;
    cluster.restart_server(0);
    cluster.run_for(Duration::from_secs(100));
    assert!(!cluster.has_server_failed(0) && cluster.is_server_ready(0), "server 0 has not caught up");
}
