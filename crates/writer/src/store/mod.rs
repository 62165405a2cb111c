//! The current rows of every table, by primary key.
//!
//! Rows are packed into pages. An inserted row is compressed, and an updated one is not: it is likely to change again,
//! and compression costs more than the rest of an update. A lookup reads one index bucket and one page. No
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
use std::sync::Arc;

use livejoin_data::{Change, PartitionId, StreamId, TableId};

pub use self::codec::RowCodec;
use self::page::Entry;
use self::table::TableStore;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredRow<'a> {
    pub partition: PartitionId,
    pub row: Cow<'a, [u8]>,
}

/// A key that is about to be read or changed.
#[derive(Clone, Copy, Debug)]
pub struct RowAccess<'a> {
    pub table: TableId,
    pub key: &'a [u8],
    /// The partition that gets the row if the key is new.
    pub insert_partition: Option<PartitionId>,
}

pub struct RowStore {
    seed: u64,
    tables: BTreeMap<TableId, TableStore>,
    codec: Arc<RowCodec>,
}

impl RowStore {
    /// A good number of accesses for one call of `prefetch_rows`.
    pub const PREFETCH_ROW_COUNT: usize = 64;

    /// Creates a store without tables. `seed` keys the hashes of primary keys.
    pub fn new(seed: u64) -> Self {
        Self { seed, tables: BTreeMap::new(), codec: Arc::default() }
    }

    /// Creates the missing ones of `tables`, and drops all others with their rows.
    pub fn set_tables(&mut self, tables: &[TableId]) {
        self.tables.retain(|table, _| tables.contains(table));
        Arc::make_mut(&mut self.codec).compressors.retain(|table, _| tables.contains(table));
        for &table in tables {
            self.tables.entry(table).or_insert_with(|| TableStore::new(self.seed));
        }
    }

    pub fn has_table(&self, table: TableId) -> bool {
        self.tables.contains_key(&table)
    }

    pub fn get_row(&self, table: TableId, key: &[u8]) -> Option<StoredRow<'_>> {
        let (partition, entry) = self.tables.get(&table)?.get_entry(key)?;
        Some(StoredRow { partition, row: self.codec.decompress_row(table, entry) })
    }

    /// Loads the memory that `accesses` will need into the cache. It has no other effect.
    ///
    /// An access is a chain of three dependent cache misses: bucket, page header, row. Each pass here takes one step
    /// for all keys in a loop without dependencies, so that the processor overlaps the misses.
    pub fn prefetch_rows<'a>(&self, accesses: impl Iterator<Item = RowAccess<'a>>) {
        let hash_key = |access: RowAccess<'a>| {
            self.tables.get(&access.table).map(|table| (table, table.hash_key(access.key), access.insert_partition))
        };
        let keys: Vec<_> = accesses.filter_map(hash_key).collect();
        let keys: Vec<_> = keys
            .into_iter()
            .map(|(table, hash, partition)| (table, hash, table.prefetch_index(hash, partition)))
            .collect();
        let slots: Vec<_> =
            keys.into_iter().filter_map(|(table, hash, page_id)| table.predict_page(hash, page_id)).collect();
        let offsets: Vec<_> = slots.into_iter().map(|(page, slot)| (page, page.get_offset(slot))).collect();
        offsets.into_iter().for_each(|(page, offset)| page.prefetch_bytes(offset));
    }

    /// Returns the current symbol tables. While a clone is held, any change replaces the `Arc`.
    pub fn get_codec(&self) -> &Arc<RowCodec> {
        &self.codec
    }

    /// Applies `change`, or ignores it if its table was dropped.
    pub fn apply_change(&mut self, stream: StreamId, change: Change<'_>) {
        self.apply_compressed_change(stream, change, None);
    }

    /// As `apply_change`. `compressed_row` must be the result of the current codec for `change.row`.
    pub fn apply_compressed_change(&mut self, stream: StreamId, change: Change<'_>, compressed_row: Option<&[u8]>) {
        let Some(table) = self.tables.get_mut(&stream.table) else { return };
        let Change { position, key, row } = change;
        table.set_last_change_position(stream.partition, position);
        match (table.find_location(key, Some(stream.partition)), row) {
            (None, None) => {}
            (Some(location), None) => table.remove_entry(location),
            (Some(location), Some(row)) => table.replace_entry(location, create_entry(key, row, compressed_row)),
            (None, Some(row)) => {
                let computed = if compressed_row.is_none() { self.codec.compress_row(stream.table, row) } else { None };
                table.insert_entry(stream.partition, create_entry(key, row, compressed_row.or(computed.as_deref())));
                if !self.codec.compressors.contains_key(&stream.table)
                    && let Some(compressor) = table.sample.add_row(row)
                {
                    Arc::make_mut(&mut self.codec).compressors.insert(stream.table, Arc::new(compressor));
                }
            }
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

    pub fn set_last_change_position(&mut self, stream: StreamId, position: u64) {
        if let Some(table) = self.tables.get_mut(&stream.table) {
            table.set_last_change_position(stream.partition, position);
        }
    }

    pub fn get_row_count(&self, table: TableId) -> usize {
        self.tables.get(&table).map_or(0, TableStore::get_row_count)
    }

    /// Returns the memory of pages and indexes. Visits every index shard.
    pub fn count_allocated_bytes(&self) -> usize {
        self.tables.values().map(TableStore::count_allocated_bytes).sum()
    }
}

fn create_entry<'a>(key: &'a [u8], row: &'a [u8], compressed_row: Option<&'a [u8]>) -> Entry<'a> {
    let compressed_row = compressed_row.filter(|compressed| compressed.len() < row.len());
    Entry { key, row: compressed_row.unwrap_or(row), is_compressed: compressed_row.is_some() }
}
