//! The current rows of every table, by primary key.
//!
//! Rows are compressed one by one and packed into 8 KiB pages. A lookup reads one index bucket and one page. No
//! operation except `clear_stream` and `set_tables` takes time in proportion to the size of a table.
//!
//! A change identifies its row by stream and key, so streams can be loaded and updated in any order. While they are at
//! different versions, a row that moved between partitions may be present twice; lookups require one common version.

mod codec;
mod index;
mod page;
mod table;

use std::borrow::Cow;
use std::collections::BTreeMap;

use livejoin_data::{Change, PartitionId, StreamId, TableId};

use self::table::TableStore;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredRow<'a> {
    pub partition: PartitionId,
    pub row: Cow<'a, [u8]>,
}

pub struct RowStore {
    seed: u64,
    tables: BTreeMap<TableId, TableStore>,
}

impl RowStore {
    /// Creates a store without tables. `seed` keys the hashes of primary keys.
    pub fn new(seed: u64) -> Self {
        Self { seed, tables: BTreeMap::new() }
    }

    /// Creates the missing ones of `tables`, and drops all others with their rows.
    pub fn set_tables(&mut self, tables: &[TableId]) {
        self.tables.retain(|table, _| tables.contains(table));
        for &table in tables {
            self.tables.entry(table).or_insert_with(|| TableStore::new(self.seed));
        }
    }

    pub fn get_row(&self, table: TableId, key: &[u8]) -> Option<StoredRow<'_>> {
        self.tables.get(&table)?.get_row(key)
    }

    /// Applies `change`, or ignores it if its table was dropped.
    pub fn apply_change(&mut self, stream: StreamId, change: Change<'_>) {
        if let Some(table) = self.tables.get_mut(&stream.table) {
            table.apply_change(stream.partition, change);
        }
    }

    pub fn clear_stream(&mut self, stream: StreamId) {
        if let Some(table) = self.tables.get_mut(&stream.table) {
            table.clear_partition(stream.partition);
        }
    }

    /// Iterates over the keys of `stream`, in an order that depends only on the sequence of applied changes.
    pub fn iterate_keys(&self, stream: StreamId) -> impl Iterator<Item = &[u8]> {
        self.tables.get(&stream.table).into_iter().flat_map(move |table| table.iterate_keys(stream.partition))
    }

    /// Returns the position of the change that was applied to `stream` last, or 0.
    pub fn get_last_change_position(&self, stream: StreamId) -> u64 {
        self.tables.get(&stream.table).map_or(0, |table| table.get_last_change_position(stream.partition))
    }

    pub fn get_row_count(&self, table: TableId) -> usize {
        self.tables.get(&table).map_or(0, TableStore::get_row_count)
    }

    /// Returns the memory of pages and indexes. Visits every index shard.
    pub fn count_allocated_bytes(&self) -> usize {
        self.tables.values().map(TableStore::count_allocated_bytes).sum()
    }
}
