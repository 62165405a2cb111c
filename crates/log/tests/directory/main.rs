//! One log server on a real directory.

mod disk_use;
mod driver;
mod fetches;
mod loads;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use driver::Driver;
use livejoin_data::{Change, PartitionId, StreamId, TableId, append_change};
use livejoin_log::{DIRECTORY_CONFIG, DirectoryDisk, LogConfig, LogError, LogMetrics};
use livejoin_protocol::record::LogTopology;
use rand::prelude::*;

const STREAM: StreamId = StreamId { table: TableId(1), partition: PartitionId(0) };

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

fn start_driver(path: &Path, metrics: LogMetrics) -> Result<Driver, LogError> {
    let topology = LogTopology { servers: vec!["127.0.0.1:1".to_owned()], shard_count: 4 };
    let config = LogConfig { retention: Duration::ZERO, flush_bytes: 1 << 20, ..LogConfig::new(topology, 0) };
    Driver::start(path, config, metrics)
}

/// Overwrites one of 100 rows. Together they span several chunks and messages.
fn commit_row(driver: &mut Driver, expected: &mut Rows) {
    let position = driver.head.version.position + 1;
    let (key, row) = (vec![(position % 100) as u8], position.to_le_bytes().repeat(4000));
    let mut changes = Vec::new();
    append_change(&mut changes, Change { position, key: &key, row: Some(&row) });
    driver.commit_changes([(STREAM, changes)]);
    expected.insert(key, row);
}

fn load_rows(driver: &mut Driver) -> Rows {
    let mut rows = Rows::new();
    driver.load_streams(vec![STREAM], |key, row| assert_eq!(rows.insert(key.to_vec(), row.to_vec()), None));
    rows
}

/// Commits three rows, stops the server, and returns the rows and the journal's path.
fn write_short_journal(path: &Path) -> (Rows, PathBuf) {
    let (mut driver, mut expected) = (start_driver(path, LogMetrics::default()).unwrap(), Rows::new());
    (0..3).for_each(|_| commit_row(&mut driver, &mut expected));
    (expected, path.join("journal-0000000001"))
}

#[test]
fn keep_rows_through_compaction_and_restarts() {
    let (directory, mut expected) = (tempfile::tempdir().unwrap(), Rows::new());
    for _ in 0..3 {
        let metrics = LogMetrics::default();
        let mut driver = start_driver(directory.path(), metrics.clone()).unwrap();
        assert!(load_rows(&mut driver) == expected);
        let end_index = driver.head.index + 150;
        while driver.head.index < end_index || metrics.compacted_bytes.get() == 0 {
            commit_row(&mut driver, &mut expected);
        }
        assert!(load_rows(&mut driver) == expected);
    }
}

#[test]
fn rewrite_inserted_rows_only_once_they_are_deleted() {
    let (directory, metrics) = (tempfile::tempdir().unwrap(), LogMetrics::default());
    let mut driver = start_driver(directory.path(), metrics.clone()).unwrap();
    let mut commit_change = |stream, key: u64, row: Option<&[u8]>| {
        let (position, mut changes) = (driver.head.version.position + 1, Vec::new());
        append_change(&mut changes, Change { position, key: &key.to_le_bytes(), row });
        driver.commit_changes([(stream, changes)]);
    };
    let (mut random, mut row, mut row_count) = (StdRng::seed_from_u64(1), vec![0; 100_000], 0);
    while row_count < 60 || metrics.compaction_jobs.get() == 0 {
        random.fill(&mut row[..]);
        commit_change(STREAM, row_count, Some(&row));
        row_count += 1;
    }
    assert!(metrics.compacted_bytes.get() < 1000, "rewrote {} bytes", metrics.compacted_bytes.get());
    (0..row_count).for_each(|key| commit_change(STREAM, key, None));
    // Writes to another stream flush the deletes and move the horizon past them.
    let other_stream = StreamId { partition: PartitionId(1), ..STREAM };
    let is_reclaimed = (0..5000).any(|_| {
        commit_change(other_stream, 0, Some(&[0; 100_000]));
        metrics.live_bytes.get() < 1 << 20
    });
    assert!(is_reclaimed, "{} bytes are live", metrics.live_bytes.get());
}

#[test]
fn truncate_a_torn_journal_write() {
    let directory = tempfile::tempdir().unwrap();
    let (mut expected, journal_path) = write_short_journal(directory.path());
    let journal = fs::read(&journal_path).unwrap();
    fs::write(&journal_path, [&journal[..], &journal[..35]].concat()).unwrap();
    for _ in 0..2 {
        let mut driver = start_driver(directory.path(), LogMetrics::default()).unwrap();
        assert!(load_rows(&mut driver) == expected);
        commit_row(&mut driver, &mut expected);
    }
}

#[test]
fn refuse_a_corrupt_journal_without_peers() {
    let directory = tempfile::tempdir().unwrap();
    let (_, journal_path) = write_short_journal(directory.path());
    let mut journal = fs::read(&journal_path).unwrap();
    journal[10_000] ^= 1;
    fs::write(&journal_path, &journal).unwrap();
    let error = start_driver(directory.path(), LogMetrics::default()).err().unwrap();
    assert!(error.to_string().starts_with("journal-0000000001 is corrupt at offset "), "{error}");
    assert!(fs::read(&journal_path).unwrap() == journal, "a refused directory must stay unchanged");
}

#[test]
fn refuse_a_directory_that_is_in_use() {
    let directory = tempfile::tempdir().unwrap();
    let _disk = DirectoryDisk::open(directory.path(), DIRECTORY_CONFIG, || {}).unwrap();
    let error = DirectoryDisk::open(directory.path(), DIRECTORY_CONFIG, || {}).err().unwrap();
    assert_eq!(error.to_string(), "another log server uses this directory");
}

/// A restored file may exist only in the page cache. A file of procfs shows the sync, because it refuses it.
#[cfg(target_os = "linux")]
#[test]
fn sync_every_file_when_opening_a_directory() {
    let directory = tempfile::tempdir().unwrap();
    drop(DirectoryDisk::open(directory.path(), DIRECTORY_CONFIG, || {}).unwrap());
    std::os::unix::fs::symlink("/proc/version", directory.path().join("data-0000000001")).unwrap();
    let error_kind = DirectoryDisk::open(directory.path(), DIRECTORY_CONFIG, || {}).err().map(|error| error.kind());
    assert_eq!(error_kind, Some(std::io::ErrorKind::InvalidInput));
}
