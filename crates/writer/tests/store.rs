//! Compares the row store and the undo log with a map.

use std::collections::BTreeMap;

use livejoin_data::{Change, PartitionId, StreamId, TableId};
use livejoin_writer::{RowStore, UndoLog};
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
    for seed in 0..4 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut store, mut undo_log) = (create_store(), UndoLog::new(0));
        let mut history = vec![Reference::new()];
        for _ in 0..60 {
            let (position, mut reference) = (history.len() as u64, history[history.len() - 1].clone());
            for _ in 0..random.random_range(0..2000) {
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
        store.clear_stream(get_stream(2));
        reference.retain(|key, _| get_stream(*key) != get_stream(2));
        assert_equal(&store, &reference);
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
