//! Compaction frees what no version above the horizon contains.

use livejoin_data::{Change, StreamId, TableId, append_change};
use livejoin_log::LogMetrics;
use rand::prelude::*;

use crate::driver::Driver;
use crate::{STREAM, load_rows, start_driver};

/// Commits an incompressible row for each key and row size.
fn put_rows(driver: &mut Driver, stream: StreamId, rows: impl IntoIterator<Item = (u64, usize)>) {
    let (position, mut changes) = (driver.head.version.position + 1, Vec::new());
    let mut random = StdRng::seed_from_u64(position);
    for (key, row_bytes) in rows {
        let mut row = vec![0; row_bytes];
        random.fill(&mut row[..]);
        append_change(&mut changes, Change { position, key: &key.to_le_bytes(), row: Some(&row) });
    }
    driver.commit_changes([(stream, changes)]);
}

/// Commits to another stream, which flushes the journal and moves the horizon. Returns whether `condition` came to hold.
fn commit_until(driver: &mut Driver, condition: impl Fn(usize) -> bool) -> bool {
    (0..2000).any(|commit_count| {
        put_rows(driver, StreamId { table: TableId(2), ..STREAM }, [(0, 100_000)]);
        // Compaction has its own thread, which commits to a file system in memory can outrun.
        std::thread::sleep(std::time::Duration::from_millis(5));
        condition(commit_count)
    })
}

#[test]
fn free_a_few_large_values_that_updates_have_cleared() {
    let (directory, metrics) = (tempfile::tempdir().unwrap(), LogMetrics::default());
    let mut driver = start_driver(directory.path(), metrics.clone()).unwrap();
    let large_keys = (0..100).map(|index| index * 100);
    for large_key in large_keys.clone() {
        let small_rows = (1..100).map(|offset| (large_key + offset, 10));
        put_rows(&mut driver, STREAM, small_rows.chain([(large_key, 100_000)]));
    }
    assert!(commit_until(&mut driver, |commit_count| commit_count > 200 && metrics.compacted_bytes.get() > 0));
    put_rows(&mut driver, STREAM, large_keys.map(|key| (key, 10)));
    assert!(commit_until(&mut driver, |_| metrics.live_bytes.get() < 5 << 20), "{} bytes", metrics.live_bytes.get());
    assert_eq!(load_rows(&mut driver).len(), 10_000);
}
