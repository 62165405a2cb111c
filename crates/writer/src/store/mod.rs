//! The current rows of every table, by primary key.
//!
//! An inserted row is compressed, and an updated one is not: it is likely to change again, and compression costs more
//! than the rest of an update. A lookup reads an index bucket, a page, a slab's header and the row. No
//! operation except `clear_stream` and `set_tables` takes time in proportion to the size of a table.
//!
//! A change identifies its row by stream and key, so streams can be loaded and updated in any order. While they are at
//! different versions, a row that moved between partitions may be present twice; lookups require one common version.

mod arena;
mod codec;
mod index;
mod prefetch;
mod table;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use livejoin_data::{Change, PartitionId, StreamId, TableId};

pub(crate) use self::arena::{Entry, SLAB_BYTES, SlabSource};
pub use self::codec::RowCodec;
pub use self::prefetch::prefetch_memory;
use self::table::{Prefetch, TableStore};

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

impl<'a> RowAccess<'a> {
    /// Describes a change to `key` in `stream`.
    pub fn new(stream: StreamId, key: &'a [u8]) -> Self {
        Self { table: stream.table, key, insert_partition: Some(stream.partition) }
    }
}

pub struct RowStore {
    seed: u64,
    tables: BTreeMap<TableId, TableStore>,
    codec: Arc<RowCodec>,
    slab_source: Option<SlabSource>,
}

impl RowStore {
    /// A good number of accesses for one call of `prefetch_rows`.
    pub const PREFETCH_ROW_COUNT: usize = 64;

    /// Creates a store without tables. `seed` keys the hashes of primary keys.
    pub fn new(seed: u64) -> Self {
        Self { seed, tables: BTreeMap::new(), codec: Arc::default(), slab_source: None }
    }

    /// Makes the tables that are created from now on take their memory from `source` while it has any.
    pub(crate) fn set_slab_source(&mut self, source: SlabSource) {
        self.slab_source = Some(source);
    }

    /// Creates the missing ones of `tables`, and drops all others with their rows.
    pub fn set_tables(&mut self, tables: &[TableId]) {
        self.tables.retain(|table, _| tables.contains(table));
        Arc::make_mut(&mut self.codec).compressors.retain(|table, _| tables.contains(table));
        for &table in tables {
            self.tables.entry(table).or_insert_with(|| TableStore::new(self.seed, self.slab_source.clone()));
        }
    }

    pub fn has_table(&self, table: TableId) -> bool {
        self.tables.contains_key(&table)
    }

    pub fn get_row(&self, table: TableId, key: &[u8]) -> Option<StoredRow<'_>> {
        let (partition, entry) = self.find_entry(table, key)?;
        Some(StoredRow { partition, row: self.codec.decompress_row(table, entry) })
    }

    /// Returns the partition of a row and the bytes that it occupies, without decompressing it.
    pub fn find_row(&self, table: TableId, key: &[u8]) -> Option<(PartitionId, usize)> {
        self.find_entry(table, key).map(|(partition, entry)| (partition, entry.row.len()))
    }

    #[inline]
    fn find_entry(&self, table: TableId, key: &[u8]) -> Option<(PartitionId, Entry<'_>)> {
        let table = self.tables.get(&table)?;
        Some(table.get_entry(table.find_location(table.hash_key(key), key, None)?))
    }

    /// Loads the memory that `accesses` will need into the cache. It has no other effect.
    ///
    /// An access is a chain of four dependent cache misses. Each pass here takes one step for all keys, so that the
    /// misses of different keys overlap.
    pub fn prefetch_rows<'a>(&self, accesses: impl Iterator<Item = RowAccess<'a>>) {
        let mut prefetches = Vec::with_capacity(Self::PREFETCH_ROW_COUNT);
        accesses.for_each(|RowAccess { table, key, insert_partition }| {
            prefetches.extend(self.tables.get(&table).map(|table| Prefetch::new(table, key, insert_partition)));
        });
        prefetches.iter_mut().for_each(Prefetch::request_bucket);
        prefetches.iter_mut().for_each(Prefetch::request_page);
        prefetches.iter_mut().for_each(Prefetch::request_slab);
        prefetches.iter_mut().for_each(Prefetch::request_entry);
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
        self.apply_observed_change(stream, change, compressed_row, |_| {});
    }

    /// Calls `observe_before` with the entry that `change` replaces, unless its table was dropped.
    #[inline]
    pub(crate) fn apply_observed_change(
        &mut self,
        stream: StreamId,
        Change { position, key, row }: Change<'_>,
        compressed_row: Option<&[u8]>,
        observe_before: impl FnOnce(Option<Entry<'_>>),
    ) {
        let Some(table) = self.tables.get_mut(&stream.table) else { return };
        let hash = table.hash_key(key);
        let location = table.find_location(hash, key, Some(stream.partition));
        observe_before(location.map(|location| table.get_entry(location).1));
        let new_row = row.filter(|_| location.is_none() && compressed_row.is_none());
        let computed = new_row.and_then(|row| self.codec.compress_row(stream.table, row));
        let entry = row.map(|row| create_entry(key, row, compressed_row.or(computed.as_deref())));
        table.write_entry(stream.partition, position, hash, location, entry);
        if let Some(row) = new_row.filter(|_| computed.is_none())
            && let Some(compressor) = table.sample.add_row(row)
        {
            Arc::make_mut(&mut self.codec).compressors.insert(stream.table, Arc::new(compressor));
        }
    }

    /// Stores a before-image as it is.
    pub(crate) fn restore_entry(&mut self, stream: StreamId, position: u64, key: &[u8], entry: Option<Entry<'_>>) {
        if let Some(table) = self.tables.get_mut(&stream.table) {
            let hash = table.hash_key(key);
            let location = table.find_location(hash, key, Some(stream.partition));
            table.write_entry(stream.partition, position, hash, location, entry);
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

    /// Returns the memory of rows and indexes. Visits every slab and index shard.
    pub fn count_allocated_bytes(&self) -> usize {
        self.tables.values().map(TableStore::count_allocated_bytes).sum()
    }
}

fn create_entry<'a>(key: &'a [u8], row: &'a [u8], compressed_row: Option<&'a [u8]>) -> Entry<'a> {
    let compressed_row = compressed_row.filter(|compressed| compressed.len() < row.len());
    Entry { key, row: compressed_row.unwrap_or(row), is_compressed: compressed_row.is_some() }
}
