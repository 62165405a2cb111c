//! The rows before and after the newest commit, of the keys that it changed in routed tables.

use std::ops::Range;

use hashbrown::HashTable;
use livejoin_data::TableId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::RowStore;

/// Buffers that a larger commit has grown are freed, since clearing the index costs time by capacity.
const RETAINED_ENTRY_COUNT_MAX: usize = 1024;

/// A state of the database.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum State {
    BeforeCommit,
    AfterCommit,
}

struct Entry {
    table: TableId,
    hash: u64,
    key: Range<usize>,
    old_row: Option<Range<usize>>,
    new_row: Option<Range<usize>>,
}

pub(super) struct RowImages<'a> {
    pub table: TableId,
    pub key: &'a [u8],
    pub old_row: Option<&'a [u8]>,
    pub new_row: Option<&'a [u8]>,
}

#[derive(Default)]
pub(super) struct CommitImages {
    seed: u64,
    bytes: Vec<u8>,
    entries: Vec<Entry>,
    index: HashTable<usize>,
}

impl CommitImages {
    pub fn new(seed: u64) -> Self {
        Self { seed, ..Self::default() }
    }

    pub fn clear_entries(&mut self) {
        if self.entries.len() > RETAINED_ENTRY_COUNT_MAX {
            *self = Self::new(self.seed);
        }
        self.bytes.clear();
        self.entries.clear();
        self.index.clear();
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    fn hash_key(&self, table: TableId, key: &[u8]) -> u64 {
        xxh3_64_with_seed(key, self.seed ^ u64::from(table.0))
    }

    fn find_entry(&self, hash: u64, table: TableId, key: &[u8]) -> Option<usize> {
        let is_match = |entry: &Entry| entry.table == table && self.bytes[entry.key.clone()] == *key;
        self.index.find(hash, |&index| is_match(&self.entries[index])).copied()
    }

    pub fn contains_key(&self, table: TableId, key: &[u8]) -> bool {
        self.find_entry(self.hash_key(table, key), table, key).is_some()
    }

    /// A second change of a key keeps the old row of the first.
    pub fn add_change(&mut self, RowImages { table, key, old_row, new_row }: RowImages<'_>) {
        let hash = self.hash_key(table, key);
        let new_row = new_row.map(|row| self.copy_bytes(row));
        if let Some(index) = self.find_entry(hash, table, key) {
            self.entries[index].new_row = new_row;
            return;
        }
        let key = self.copy_bytes(key);
        let old_row = old_row.map(|row| self.copy_bytes(row));
        self.entries.push(Entry { table, hash, key, old_row, new_row });
        self.index.insert_unique(hash, self.entries.len() - 1, |&index| self.entries[index].hash);
    }

    fn copy_bytes(&mut self, source: &[u8]) -> Range<usize> {
        self.bytes.extend_from_slice(source);
        self.bytes.len() - source.len()..self.bytes.len()
    }

    /// Returns the entries in order of their first change.
    pub fn get_images(&self, index: usize) -> Option<RowImages<'_>> {
        let entry = self.entries.get(index)?;
        let get_row = |row: &Option<Range<usize>>| row.clone().map(|range| &self.bytes[range]);
        let key = &self.bytes[entry.key.clone()];
        Some(RowImages { table: entry.table, key, old_row: get_row(&entry.old_row), new_row: get_row(&entry.new_row) })
    }

    /// Passes the row of `key` in `state` to `convert`. `store` must have all changes of the commit.
    pub fn read_row<T>(
        &self,
        store: &RowStore,
        table: TableId,
        key: &[u8],
        state: State,
        convert: impl FnOnce(&[u8]) -> T,
    ) -> Option<T> {
        match self.find_entry(self.hash_key(table, key), table, key).and_then(|index| self.get_images(index)) {
            Some(images) if state == State::BeforeCommit => images.old_row.map(convert),
            Some(images) => images.new_row.map(convert),
            None => store.read_row(table, key, convert),
        }
    }
}
