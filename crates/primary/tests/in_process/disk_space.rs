//! The log's use of its disks, with a real writer.

use std::time::Duration;

use rand::distr::{Alphanumeric, SampleString};
use serde_json::json;

use crate::cluster::{Cluster, SERVER_COUNT, create_insert, create_update};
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
#[should_panic(expected = "N103: commits do not continue if a stream leaves no space for its merge")]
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
            "N103: commits do not continue if a stream leaves no space for its merge: {outcome:?}"
        );
    }
}
