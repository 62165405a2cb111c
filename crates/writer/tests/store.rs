//! Compares the row store and the undo log with a map, in memory and on a disk with faults.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use livejoin_data::{Change, PartitionId, StreamId, TableId};
use livejoin_disk::MemoryDisk;
use livejoin_writer::{RowFile, RowFileConfig, RowStore, UndoLog, WritePressure};
use rand::prelude::*;

const TABLE: TableId = TableId(1);
const KEY_COUNT: u32 = 3000;
const PARTITION_COUNT: u32 = 5;

type Reference = BTreeMap<u32, Vec<u8>>;

fn get_stream(key: u32) -> StreamId {
    StreamId { table: TABLE, partition: PartitionId(key % PARTITION_COUNT) }
}

fn create_store() -> RowStore {
    let mut store = RowStore::new(7);
    store.set_tables(&[TABLE]);
    store
}

const CACHE_BYTES: usize = 64 << 10;

/// The file of a store, with the clock and the jobs that its owner provides.
struct TestFile {
    file: RowFile,
    disk: MemoryDisk,
    now: Instant,
}

impl TestFile {
    fn create_with_store() -> (Self, RowStore) {
        let (disk, mut store) = (MemoryDisk::default(), RowStore::new(7));
        let config = RowFileConfig { cache_bytes: CACHE_BYTES, ..RowFileConfig::default() };
        let file = RowFile::create(Box::new(disk.clone()), config).unwrap();
        store.set_file(file.clone());
        store.set_tables(&[TABLE]);
        (Self { file, disk, now: Instant::now() }, store)
    }

    /// Runs the job of the previous call, which has been pending during the changes since.
    fn advance_writes(&mut self) {
        if self.disk.get_queued_job_count() > 0 {
            self.disk.run_job(0);
        }
        self.now += Duration::from_millis(300);
        self.file.poll(self.now);
    }

    fn insert_rows(&mut self, store: &mut RowStore, keys: std::ops::Range<u32>) {
        for key in keys {
            store.apply_change(get_stream(key), Change { position: 1, key: &key.to_be_bytes(), row: Some(&[7; 40]) });
            self.advance_writes();
        }
    }
}

fn generate_row(random: &mut StdRng) -> Vec<u8> {
    let words = ["crash ", "on ", "save ", "when ", "the ", "export ", "dialog ", "opens "];
    match random.random_range(0..100) {
        0 => (0..random.random_range(0..20_000)).map(|_| random.random()).collect(),
        _ => (0..random.random_range(0..60)).flat_map(|_| words.choose(random).unwrap().bytes()).collect(),
    }
}

fn assert_equal(store: &RowStore, reference: &Reference) {
    assert_eq!(store.get_row_count(TABLE), reference.len());
    for key in 0..KEY_COUNT {
        let actual = store.get_row(TABLE, &key.to_be_bytes()).map(|stored| (stored.partition, stored.row.into_owned()));
        assert_eq!(actual, reference.get(&key).map(|row| (get_stream(key).partition, row.clone())), "key {key}");
    }
    let key_count: usize = (0..PARTITION_COUNT).map(|key| store.iterate_keys(get_stream(key)).count()).sum();
    assert_eq!(key_count, reference.len());
}

#[test]
fn match_a_map_through_changes_undo_and_cleared_streams() {
    for seed in 0..6 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut file, disk_store) = TestFile::create_with_store();
        let (mut store, mut undo_log) = (if seed < 3 { create_store() } else { disk_store }, UndoLog::new(0));
        let mut history = vec![Reference::new()];
        for _ in 0..60 {
            let (position, mut reference) = (history.len() as u64, history[history.len() - 1].clone());
            file.disk.set_full(random.random_bool(0.2));
            let job_probability = [0.0, 0.1, 1.0][random.random_range(0..3)];
            for _ in 0..random.random_range(0..2000) {
                if random.random_bool(job_probability) {
                    file.advance_writes();
                }
                let key = random.random_range(0..KEY_COUNT);
                let row = random.random_bool(0.7).then(|| generate_row(&mut random));
                let change = Change { position, key: &key.to_be_bytes(), row: row.as_deref() };
                undo_log.apply_change(&mut store, get_stream(key), change, None);
                reference.remove(&key);
                reference.extend(row.map(|row| (key, row)));
            }
            history.push(reference);
            undo_log.trim_history(position - 1, 768 << 10);
            assert!(undo_log.can_restore(position - 1), "uncommitted before-images were trimmed");
            let target = random.random_range(position.saturating_sub(8)..=position);
            if random.random_bool(0.3) && undo_log.can_restore(target) {
                undo_log.restore_position(&mut store, target);
                history.truncate(target as usize + 1);
                assert!(store.get_last_change_position(get_stream(0)) <= target);
            }
            assert_equal(&store, &history[history.len() - 1]);
        }
        assert!(!undo_log.can_restore(0), "the undo log was never trimmed");
        let mut reference = history.pop().unwrap();
        for stream in (0..PARTITION_COUNT).map(get_stream) {
            store.clear_stream(stream);
            reference.retain(|key, _| get_stream(*key) != stream);
            assert_equal(&store, &reference);
        }
    }
}

#[test]
fn apply_a_partition_move_in_either_order() {
    let mut store = create_store();
    store.apply_change(get_stream(0), Change { position: 1, key: b"key", row: Some(b"old") });
    store.apply_change(get_stream(1), Change { position: 2, key: b"key", row: Some(b"new") });
    store.apply_change(get_stream(0), Change { position: 2, key: b"key", row: None });
    let stored = store.get_row(TABLE, b"key").unwrap();
    assert_eq!((stored.partition, &*stored.row, store.get_row_count(TABLE)), (PartitionId(1), &b"new"[..], 1));
}

#[test]
fn bound_memory_under_repeated_updates() {
    let mut random = StdRng::seed_from_u64(1);
    let mut store = create_store();
    for position in 0..100_000 {
        let key = random.random_range(0..KEY_COUNT);
        let row: [u8; 200] = random.random();
        store.apply_change(get_stream(key), Change { position, key: &key.to_be_bytes(), row: Some(&row) });
    }
    assert!(store.count_allocated_bytes() < KEY_COUNT as usize * 200 * 2, "{}", store.count_allocated_bytes());
}

#[test]
fn keep_a_few_bytes_of_each_row_in_memory_and_read_two_blocks_for_it() {
    const ROW_COUNT: u32 = 200_000;
    let (mut file, mut store) = TestFile::create_with_store();
    file.insert_rows(&mut store, 0..ROW_COUNT);
    let byte_count = store.count_allocated_bytes();
    assert!(byte_count < CACHE_BYTES + 11 * ROW_COUNT as usize, "{byte_count}");
    assert!(file.file.get_read_count() < u64::from(ROW_COUNT) / 8, "{}", file.file.get_read_count());

    let read_count = file.file.get_read_count();
    assert!((0..ROW_COUNT).step_by(200).all(|key| store.get_row(TABLE, &key.to_be_bytes()).is_some()));
    assert!(file.file.get_read_count() - read_count <= 2000);
}

#[test]
fn reuse_the_disk_space_of_a_dropped_table() {
    let (mut file, mut store) = TestFile::create_with_store();
    file.insert_rows(&mut store, 0..20_000);
    let used_bytes = file.disk.get_used_bytes();
    for _ in 0..3 {
        store.set_tables(&[]);
        store.set_tables(&[TABLE]);
        file.insert_rows(&mut store, 0..20_000);
    }
    assert!((20_000 * 40..used_bytes * 11 / 10).contains(&file.disk.get_used_bytes()));
}

#[test]
fn report_a_full_disk_until_its_writes_succeed() {
    let (mut file, mut store) = TestFile::create_with_store();
    file.disk.set_full(true);
    file.insert_rows(&mut store, 0..KEY_COUNT);
    assert_eq!(store.get_write_pressure(), WritePressure::Failing);
    file.disk.set_full(false);
    (0..100).for_each(|_| file.advance_writes());
    assert_eq!(store.get_write_pressure(), WritePressure::None);
    assert_equal(&store, &(0..KEY_COUNT).map(|key| (key, vec![7; 40])).collect());
}

#[test]
#[should_panic(expected = "the checksum differs")]
fn never_return_a_row_of_a_corrupt_block() {
    let (mut file, mut store) = TestFile::create_with_store();
    file.insert_rows(&mut store, 0..KEY_COUNT);
    let mut random = StdRng::seed_from_u64(1);
    (0..20).for_each(|_| _ = file.disk.corrupt_random_file(&mut random));
    assert_equal(&store, &(0..KEY_COUNT).map(|key| (key, vec![7; 40])).collect());
}
