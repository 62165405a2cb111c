//! The current rows of every table, by primary key: in memory, or in a [`RowFile`].
//!
//! An inserted row is compressed, and an updated one is not: it is likely to change again, and compression costs more
//! than the rest of an update. No operation except `clear_stream` and `set_tables` takes time in proportion to the
//! size of a table.
//!
//! A change identifies its row by stream and key, so streams can be loaded and updated in any order. While they are at
//! different versions, a row that moved between partitions may be present twice; lookups require one common version.

mod child_index;
mod children;
mod codec;
mod disk;
mod entry;
mod memory;
mod prefetch;
mod slots;
mod table;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use livejoin_data::{Change, PartitionId, StreamId, TableId};

pub(crate) use self::child_index::write_parent_key;
pub(crate) use self::children::{ChildAccess, KeyedRow};
pub use self::codec::RowCodec;
use self::disk::IndexLookup;
pub use self::disk::{RowFile, RowFileConfig, RowFileMetrics, WritePressure};
pub(crate) use self::entry::Entry;
use self::memory::Prefetch;
pub(crate) use self::memory::{SLAB_BYTES, SlabSource};
pub use self::prefetch::prefetch_memory;
pub(crate) use self::slots::RowId;
use self::slots::{KeyHash, Location};
use self::table::{Medium, RowWrite, TableStore};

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

/// Where the row of a key is stored, if it has one. It is valid until that row changes, or its table is replaced.
#[derive(Clone, Copy)]
pub struct KeyLookup {
    hash: KeyHash,
    row: Option<FoundRow>,
}

#[derive(Clone, Copy)]
struct FoundRow {
    id: RowId,
    partition: PartitionId,
    stored_bytes: u32,
}

impl KeyLookup {
    /// Returns a seeded hash of the key.
    pub fn get_hash(self) -> u64 {
        self.hash.0
    }

    pub fn get_partition(self) -> Option<PartitionId> {
        self.row.map(|row| row.partition)
    }

    /// Returns the bytes that the row occupies, or 0.
    pub fn get_stored_bytes(self) -> usize {
        self.row.map_or(0, |row| row.stored_bytes as usize)
    }

    /// Returns the lookup that follows a delete of the row.
    pub(crate) fn remove_row(self) -> Self {
        Self { row: None, ..self }
    }

    fn get_location(self) -> Option<Location> {
        self.row.map(|row| row.id.get_location())
    }
}

pub struct RowStore {
    seed: u64,
    tables: BTreeMap<TableId, TableStore>,
    codec: Arc<RowCodec>,
    medium: Medium,
}

impl RowStore {
    /// A good number of accesses for one call of `prefetch_rows`.
    pub const PREFETCH_ROW_COUNT: usize = 64;

    /// The same for a store on disk, whose reads run on several threads. That many rows fit the default cache.
    const DISK_PREFETCH_ROW_COUNT: usize = 1024;

    /// Creates a store without tables. `seed` keys the hashes of primary keys.
    pub fn new(seed: u64) -> Self {
        Self { seed, tables: BTreeMap::new(), codec: Arc::default(), medium: Medium::Memory(None) }
    }

    /// Creates a store without tables in the same medium.
    pub(crate) fn create_sibling(&self) -> Self {
        Self { medium: self.medium.clone(), ..Self::new(self.seed) }
    }

    /// Makes the tables that are created from now on take their memory from `source` while it has any.
    pub(crate) fn set_slab_source(&mut self, source: SlabSource) {
        if let Medium::Memory(slab_source) = &mut self.medium {
            *slab_source = Some(source);
        }
    }

    /// Makes the tables that are created from now on keep their rows and indexes in `file`.
    pub fn set_file(&mut self, file: RowFile) {
        self.medium = Medium::Disk(file);
    }

    pub fn get_file(&self) -> Option<&RowFile> {
        if let Medium::Disk(file) = &self.medium { Some(file) } else { None }
    }

    pub fn get_write_pressure(&self) -> WritePressure {
        self.get_file().map(RowFile::get_write_pressure).unwrap_or_default()
    }

    /// Creates the missing ones of `tables`, and drops all others with their rows.
    pub fn set_tables(&mut self, tables: &[TableId]) {
        self.tables.retain(|table, _| tables.contains(table));
        Arc::make_mut(&mut self.codec).compressors.retain(|table, _| tables.contains(table));
        tables.iter().for_each(|&table| self.create_table(table));
    }

    /// Creates `table`, unless it exists.
    pub(crate) fn create_table(&mut self, table: TableId) {
        self.tables.entry(table).or_insert_with(|| TableStore::new(table, self.seed, self.medium.clone()));
    }

    pub(crate) fn drop_table(&mut self, table: TableId) {
        self.tables.remove(&table);
        Arc::make_mut(&mut self.codec).compressors.remove(&table);
    }

    /// Empties `table` in constant time, and returns a store that has only its former rows.
    pub(crate) fn split_table(&mut self, table: TableId) -> Self {
        let tables = BTreeMap::from_iter(self.tables.remove_entry(&table));
        let rows = Self { seed: self.seed, tables, codec: self.codec.clone(), medium: self.medium.clone() };
        self.drop_table(table);
        self.create_table(table);
        rows.list_child_indexes(table).iter().for_each(|columns| self.add_child_index(table, columns));
        rows
    }

    pub(crate) fn list_tables(&self) -> impl Iterator<Item = TableId> {
        self.tables.keys().copied()
    }

    pub fn has_table(&self, table: TableId) -> bool {
        self.tables.contains_key(&table)
    }

    pub fn get_row(&self, table: TableId, key: &[u8]) -> Option<StoredRow<'_>> {
        let FoundRow { id, partition, .. } = self.look_up_key(table, key).row?;
        Some(StoredRow { partition, row: self.tables[&table].get_row(&self.codec, id.get_location()) })
    }

    /// Passes the row of `key` to `convert`, which must not access the store. Unlike `get_row`, it allocates no copy.
    #[inline]
    pub fn read_row<T>(&self, table: TableId, key: &[u8], convert: impl FnOnce(&[u8]) -> T) -> Option<T> {
        let rows = self.tables.get(&table)?;
        rows.find_entry(rows.hash_key(key), key, None, |_, entry| self.codec.read_row(table, entry, convert))
    }

    /// As `read_row`, for the key of `lookup`.
    #[inline]
    pub fn read_located_row<T>(
        &self,
        table: TableId,
        lookup: KeyLookup,
        convert: impl FnOnce(&[u8]) -> T,
    ) -> Option<T> {
        lookup.row.map(|row| self.read_row_by_id(table, row.id, convert))
    }

    /// Returns the partition of a row and the bytes that it occupies, without decompressing it.
    pub fn find_row(&self, table: TableId, key: &[u8]) -> Option<(PartitionId, usize)> {
        self.look_up_key(table, key).row.map(|row| (row.partition, row.stored_bytes as usize))
    }

    pub fn look_up_key(&self, table: TableId, key: &[u8]) -> KeyLookup {
        self.look_up_key_in(table, key, None)
    }

    /// Finds `key` in `partition`, or in any partition.
    #[inline]
    pub(crate) fn look_up_key_in(&self, table: TableId, key: &[u8], partition: Option<PartitionId>) -> KeyLookup {
        let hash = KeyHash::compute(key, self.seed);
        let row = self.tables.get(&table).and_then(|table| {
            table.find_entry(hash, key, partition, |location, entry| FoundRow {
                id: RowId::from_location(location),
                partition: table.slots.get_partition(location.page_id),
                stored_bytes: entry.row.len() as u32,
            })
        });
        KeyLookup { hash, row }
    }

    /// Loads the memory or the rows that `accesses` will need into a cache. It has no other effect.
    ///
    /// An access is a chain of four dependent cache misses. Each pass here takes one step for all keys, so that the
    /// misses of different keys overlap.
    pub fn prefetch_rows<'a>(&self, accesses: impl Iterator<Item = RowAccess<'a>>) {
        if let Some(file) = self.get_file() {
            return file.load_lookups(accesses.filter_map(|it| self.find_key_lookup(it)).collect(), &self.codec);
        }
        let mut prefetches = Vec::with_capacity(Self::PREFETCH_ROW_COUNT);
        accesses.for_each(|RowAccess { table, key, insert_partition }| {
            prefetches.extend(self.tables.get(&table).and_then(|table| table.start_prefetch(key, insert_partition)));
        });
        prefetches.iter_mut().for_each(Prefetch::request_bucket);
        prefetches.iter_mut().for_each(Prefetch::request_page);
        prefetches.iter_mut().for_each(Prefetch::request_slab);
        prefetches.iter_mut().for_each(Prefetch::request_entry);
    }

    /// Compresses `rows` on several threads, if they are about to be inserted on disk. It has no other effect.
    pub fn prepare_inserts<'a>(&self, rows: impl Iterator<Item = (TableId, &'a [u8])>) {
        let Some(file) = self.get_file() else { return };
        let rows = rows.filter(|(_, row)| row.len() <= file.get_config().block_bytes);
        let rows = rows.filter_map(|(table, row)| Some((self.tables.get(&table)?.get_disk_rows()?, row)));
        file.compress_rows(&Vec::from_iter(rows), &self.codec);
    }

    /// Returns a good number of accesses for one call of `prefetch_rows`. It is a multiple of `PREFETCH_ROW_COUNT`.
    pub fn get_prefetch_row_count(&self) -> usize {
        if self.get_file().is_some() { Self::DISK_PREFETCH_ROW_COUNT } else { Self::PREFETCH_ROW_COUNT }
    }

    /// Returns `None` unless the table is on disk.
    fn find_key_lookup(&self, access: RowAccess<'_>) -> Option<IndexLookup<'_>> {
        let table = self.tables.get(&access.table)?;
        let rows = table.get_disk_rows()?;
        Some(IndexLookup { rows, set: rows.get_index(), hash: table.hash_key(access.key).get_short_hash() })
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
        let lookup = self.look_up_key_in(stream.table, change.key, Some(stream.partition));
        self.apply_observed_change(stream, change, lookup, compressed_row, |_| {});
    }

    /// Calls `observe_before` with the entry that `change` replaces, unless its table was dropped. `lookup` is that of its key
    /// in `stream`.
    #[inline]
    pub(crate) fn apply_observed_change(
        &mut self,
        stream: StreamId,
        change: Change<'_>,
        lookup: KeyLookup,
        compressed_row: Option<&[u8]>,
        observe_before: impl FnOnce(Option<Entry<'_>>),
    ) {
        let Some(table) = self.tables.get_mut(&stream.table) else { return };
        let (hash, location) = (lookup.hash, lookup.get_location());
        match location {
            Some(location) => table.read_entry(location, |entry| {
                debug_assert_eq!(entry.key, change.key, "the lookup of a key in {stream} is outdated");
                observe_before(Some(entry));
            }),
            None => observe_before(None),
        }
        write_change(table, &mut self.codec, stream, change, hash, location, compressed_row);
    }

    /// As `apply_compressed_change`, for a key that the table does not have. That saves its lookup.
    pub(crate) fn insert_row(&mut self, stream: StreamId, change: Change<'_>, compressed_row: Option<&[u8]>) {
        let Some(table) = self.tables.get_mut(&stream.table) else { return };
        let hash = table.hash_key(change.key);
        write_change(table, &mut self.codec, stream, change, hash, None, compressed_row);
    }

    /// Stores a before-image as it is.
    pub(crate) fn restore_entry(&mut self, stream: StreamId, position: u64, key: &[u8], entry: Option<Entry<'_>>) {
        if let Some(table) = self.tables.get_mut(&stream.table) {
            let hash = table.hash_key(key);
            let location = table.find_entry(hash, key, Some(stream.partition), |location, _| location);
            let indexed_entry = entry.filter(|_| !table.child_indexes.is_empty());
            let row = indexed_entry.map(|entry| self.codec.decompress_row(stream.table, entry));
            let write = RowWrite { partition: stream.partition, position, hash, location, entry, row: row.as_deref() };
            table.write_row(&self.codec, write);
        }
    }

    pub fn clear_stream(&mut self, stream: StreamId) {
        if let Some(table) = self.tables.get_mut(&stream.table) {
            table.clear_partition(&self.codec, stream.partition);
        }
    }

    /// Iterates over the keys of `stream`, in an order that depends only on the sequence of applied changes.
    pub fn iterate_keys(&self, stream: StreamId) -> impl Iterator<Item = Cow<'_, [u8]>> {
        let table = self.tables.get(&stream.table).into_iter();
        table.flat_map(move |table| table.slots.iterate_pages(stream.partition).flat_map(|id| table.iterate_keys(id)))
    }

    /// Returns a few keys of `stream` with the id of their page, which is the lowest from `page_id_min` on.
    pub(crate) fn find_page(
        &self,
        stream: StreamId,
        page_id_min: usize,
    ) -> Option<(usize, impl Iterator<Item = Cow<'_, [u8]>>)> {
        let table = self.tables.get(&stream.table)?;
        let page_id = table.slots.find_page(stream.partition, page_id_min)?;
        Some((page_id, table.iterate_keys(page_id)))
    }

    /// Returns the position of the change that was applied to `stream` last, or 0.
    pub fn get_last_change_position(&self, stream: StreamId) -> u64 {
        self.tables.get(&stream.table).map_or(0, |table| table.slots.get_last_change_position(stream.partition))
    }

    pub fn set_last_change_position(&mut self, stream: StreamId, position: u64) {
        if let Some(table) = self.tables.get_mut(&stream.table) {
            table.slots.set_last_change_position(stream.partition, position);
        }
    }

    pub fn get_row_count(&self, table: TableId) -> usize {
        self.tables.get(&table).map_or(0, |table| table.slots.get_row_count())
    }

    /// Returns the memory of rows and indexes. Visits every slab and index shard.
    pub fn count_allocated_bytes(&self) -> usize {
        let table_bytes: usize = self.tables.values().map(TableStore::count_allocated_bytes).sum();
        table_bytes + self.get_file().map_or(0, RowFile::count_allocated_bytes)
    }
}

/// `location` is that of the key of the change, whose hash is `hash`.
#[inline]
fn write_change(
    table: &mut TableStore,
    codec: &mut Arc<RowCodec>,
    stream: StreamId,
    Change { position, key, row }: Change<'_>,
    hash: KeyHash,
    location: Option<Location>,
    compressed_row: Option<&[u8]>,
) {
    let new_row = row.filter(|_| location.is_none() && compressed_row.is_none());
    let computed = new_row.and_then(|row| {
        let prepared_row = table.get_disk_rows().and_then(|rows| rows.find_compressed_row(row));
        prepared_row.or_else(|| codec.compress_row(stream.table, row))
    });
    let entry = row.map(|row| create_entry(key, row, compressed_row.or(computed.as_deref())));
    table.write_row(codec, RowWrite { partition: stream.partition, position, hash, location, entry, row });
    if let Some(row) = new_row.filter(|_| computed.is_none())
        && let Some(compressor) = table.sample.add_row(row)
    {
        Arc::make_mut(codec).compressors.insert(stream.table, Arc::new(compressor));
    }
}

fn create_entry<'a>(key: &'a [u8], row: &'a [u8], compressed_row: Option<&'a [u8]>) -> Entry<'a> {
    let compressed_row = compressed_row.filter(|compressed| compressed.len() < row.len());
    Entry { key, row: compressed_row.unwrap_or(row), is_compressed: compressed_row.is_some() }
}
