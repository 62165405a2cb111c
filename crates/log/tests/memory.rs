//! Counts the heap of one log server while it stores, loads and merges a stream that is many times larger.
//!
//! The count covers the whole process, so this file has a single test.

#[path = "directory/driver.rs"]
mod driver;

use std::alloc::{GlobalAlloc, Layout, System};
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use driver::Driver;
use livejoin_data::{Change, PartitionId, StreamId, TableId, append_change};
use livejoin_log::{LogConfig, LogMetrics};
use livejoin_protocol::record::LogTopology;
use rand::prelude::*;

const STREAM: StreamId = StreamId { table: TableId(1), partition: PartitionId(0) };
const ROW_COUNT: u64 = 1_000_000;
const ROW_BYTES: usize = 64;
/// The server's buffers are multiples of this, which is 1/32 of the default.
const FLUSH_BYTES: usize = 1 << 20;
/// A quarter of the stream's size, and less than its keys alone would take in a hash table.
const HEAP_BYTES_MAX: usize = 18 << 20;

static HEAP_BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_HEAP_BYTES: AtomicUsize = AtomicUsize::new(0);

struct CountingAllocator;

// SAFETY: both methods pass their arguments to the system allocator unchanged.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let heap_bytes = HEAP_BYTES.fetch_add(layout.size(), Ordering::Relaxed) + layout.size();
        PEAK_HEAP_BYTES.fetch_max(heap_bytes, Ordering::Relaxed);
        // SAFETY: the caller upholds the contract of `GlobalAlloc::alloc`.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        HEAP_BYTES.fetch_sub(layout.size(), Ordering::Relaxed);
        // SAFETY: the caller upholds the contract of `GlobalAlloc::dealloc`.
        unsafe { System.dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

/// A server, and a model of its stream that takes one byte per row.
struct Fixture {
    driver: Driver,
    /// The first byte of each key's row, or 0 if it has none.
    expected_tags: Vec<u8>,
    random: StdRng,
}

impl Fixture {
    /// Deletes the rows of `keys` if `tag` is 0.
    fn write_rows(&mut self, keys: impl Iterator<Item = u64>, tag: u8) {
        let (mut keys, mut row) = (keys.peekable(), [tag; ROW_BYTES]);
        while keys.peek().is_some() {
            let (position, mut changes) = (self.driver.head.version.position + 1, Vec::new());
            for key in keys.by_ref().take(2000) {
                self.random.fill(&mut row[1..]);
                let row = (tag != 0).then_some(&row[..]);
                append_change(&mut changes, Change { position, key: &key.to_le_bytes(), row });
                self.expected_tags[key as usize] = tag;
            }
            self.driver.commit_changes([(STREAM, changes)]);
        }
    }

    #[track_caller]
    fn check_load_and_heap(&mut self) {
        let mut tags = vec![0; self.expected_tags.len()];
        self.driver.load_streams(vec![STREAM], |key, row| {
            let key = u64::from_le_bytes(key.try_into().unwrap());
            assert_eq!(std::mem::replace(&mut tags[key as usize], row[0]), 0, "key {key} was loaded twice");
        });
        assert!(tags == self.expected_tags, "the loaded rows differ");
        let peak_bytes = PEAK_HEAP_BYTES.load(Ordering::Relaxed);
        assert!(peak_bytes <= HEAP_BYTES_MAX, "the heap reached {peak_bytes} bytes");
    }

    /// Commits to another stream, which flushes the journal and moves the horizon, until `condition` holds.
    #[track_caller]
    fn commit_until(&mut self, condition: impl Fn() -> bool) {
        let is_satisfied = (0..100_000).any(|_| {
            let (position, mut changes) = (self.driver.head.version.position + 1, Vec::new());
            append_change(&mut changes, Change { position, key: b"key", row: Some(&[0; 10_000]) });
            self.driver.commit_changes([(StreamId { table: TableId(2), ..STREAM }, changes)]);
            condition()
        });
        assert!(is_satisfied);
    }
}

fn start_driver(path: &Path, retention: Duration, metrics: &LogMetrics) -> Driver {
    let topology = LogTopology { servers: vec!["127.0.0.1:1".to_owned()], shard_count: 4 };
    let config = LogConfig { retention, flush_bytes: FLUSH_BYTES, ..LogConfig::new(topology, 0) };
    Driver::start(path, config, metrics.clone()).unwrap()
}

#[test]
fn load_and_merge_a_stream_in_a_fraction_of_its_size() {
    let (directory, metrics) = (tempfile::tempdir().unwrap(), LogMetrics::default());
    let driver = start_driver(directory.path(), Duration::from_secs(3600), &metrics);
    let mut fixture = Fixture { driver, expected_tags: vec![0; ROW_COUNT as usize], random: StdRng::seed_from_u64(1) };
    fixture.write_rows(0..ROW_COUNT, 1);
    fixture.write_rows((0..ROW_COUNT).step_by(3), 2);
    fixture.write_rows((0..ROW_COUNT).step_by(5), 0);
    fixture.check_load_and_heap();

    // Without a retention, the parts are merged into a snapshot.
    let unmerged_bytes = metrics.live_bytes.get();
    drop(fixture.driver);
    fixture.driver = start_driver(directory.path(), Duration::ZERO, &metrics);
    fixture.commit_until(|| metrics.live_bytes.get() < unmerged_bytes * 3 / 4);
    assert!(metrics.compacted_bytes.get() as usize > 2 * HEAP_BYTES_MAX);

    // The keys of the first changes fit into memory, and those of the second do not.
    for (key_step, tag) in [(1001, 3), (7, 4)] {
        fixture.write_rows((0..ROW_COUNT).step_by(key_step), tag);
        fixture.check_load_and_heap();
    }
    let list_names = || std::fs::read_dir(directory.path()).unwrap().map(|entry| entry.unwrap().file_name());
    fixture.commit_until(|| list_names().all(|name| !name.to_string_lossy().starts_with("scratch-")));
}
