//! Loads many index entries or rows into the caches at once.
//!
//! One lookup is a chain of about ten cache misses, and a read of the file. Here several threads take slices of the lookups,
//! and each takes one step of the chain for its whole slice, so that the misses and the reads overlap.

use super::block_file::BlockFile;
use super::cache::{Caches, EntryCache};
use super::row_set::FirstRows;
use super::{DiskRows, RowFile, RowSet};
use crate::store::{Entry, RowCodec, RowId, prefetch_memory};

/// The first rows with `hash` in `set`, which is an index of `rows`.
#[derive(Clone, Copy)]
pub(in crate::store) struct IndexLookup<'a> {
    pub rows: &'a DiskRows,
    pub set: &'a RowSet,
    pub hash: u32,
}

impl<'a> IndexLookup<'a> {
    fn get_cached_rows(&self, caches: &Caches) -> Option<FirstRows> {
        let first_rows = caches.first_rows.get_value(self.set.get_cache_key(self.hash));
        first_rows.copied().filter(|_| !self.set.has_recent_change(self.hash))
    }

    fn list_rows(self, first_rows: &FirstRows) -> impl Iterator<Item = (&'a DiskRows, RowId)> {
        first_rows.get_ids().iter().map(move |id| (self.rows, *id))
    }
}

/// The uncompressed entries that a thread has read.
struct EntryBatch<'a> {
    rows: Vec<(&'a DiskRows, RowId)>,
    bytes: Vec<u8>,
}

impl<'a> EntryBatch<'a> {
    fn read(file: &RowFile, blocks: &BlockFile, codec: &RowCodec, mut rows: Vec<(&'a DiskRows, RowId)>) -> Self {
        rows.iter().for_each(|(table, id)| table.entries.prefetch_address(*id));
        rows.iter().for_each(|(table, id)| table.entries.prefetch_segment(*id));
        rows.iter().for_each(|(table, id)| table.entries.prefetch_block(blocks, *id));
        let mut bytes = Vec::with_capacity(file.get_config().block_bytes);
        // A batch of large rows would not fit the cache. They are read in their turn.
        let is_small = |row: &[u8]| row.len() <= file.get_config().block_bytes;
        rows.retain(|(table, id)| {
            table.entries.read_entry(blocks, *id, |entry| {
                let append_row = |row: &[u8]| Entry { key: entry.key, row, is_compressed: false }.append_to(&mut bytes);
                is_small(entry.row).then(|| codec.read_row(table.table, entry, append_row)).is_some()
            })
        });
        Self { rows, bytes }
    }

    /// Also prefetches the addresses, which a write of a row changes.
    fn prefetch_slots(&self, cache: &EntryCache) {
        prefetch_memory(&self.bytes);
        for (table, id) in &self.rows {
            cache.ranges.prefetch_slot(table.get_cache_key(*id));
            table.entries.prefetch_address(*id);
        }
    }

    fn insert_entries(&self, cache: &mut EntryCache) {
        let mut bytes = &self.bytes[..];
        for (table, id) in &self.rows {
            let entry = Entry::decode_from(bytes);
            cache.insert_entry(table.get_cache_key(*id), entry);
            table.entries.prefetch_segment(*id);
            bytes = &bytes[entry.count_encoded_bytes()..];
        }
    }
}

/// Prefetches for each batch while it inserts the previous one.
fn insert_batches<'a>(cache: &mut EntryCache, batches: impl Iterator<Item = &'a EntryBatch<'a>>) {
    let mut batches = batches.peekable();
    while let Some(batch) = batches.next() {
        batches.peek().into_iter().for_each(|next_batch| next_batch.prefetch_slots(cache));
        batch.insert_entries(cache);
    }
}

/// Returns whether `cache` has the row, and then prefetches it.
fn prefetch_cached_entry(cache: &EntryCache, (table, id): (&DiskRows, RowId)) -> bool {
    cache.get_bytes(table.get_cache_key(id)).map(prefetch_memory).is_some()
}

impl RowFile {
    /// Loads the results of `lookups`, and their entries.
    pub(in crate::store) fn load_lookups(&self, mut lookups: Vec<IndexLookup<'_>>, codec: &RowCodec) {
        let mut caches = self.lock_caches();
        lookups.iter().for_each(|it| caches.first_rows.prefetch_slot(it.set.get_cache_key(it.hash)));
        for lookup in &lookups {
            for (table, id) in lookup.list_rows(&lookup.get_cached_rows(&caches).unwrap_or_default()) {
                caches.entries.ranges.prefetch_slot(table.get_cache_key(id));
            }
        }
        lookups.retain(|lookup| {
            let has_entries = |it| lookup.list_rows(&it).all(|row| prefetch_cached_entry(&caches.entries, row));
            !lookup.get_cached_rows(&caches).is_some_and(has_entries)
        });
        let blocks = self.get_blocks();
        let slices = self.0.readers.map_slices(&lookups, |lookups| {
            let prefetches = Vec::from_iter(lookups.iter().map(|it| it.set.start_lookup(it.hash)));
            prefetches.iter().for_each(|prefetch| prefetch.request_leaf_contents(&blocks));
            prefetches.iter().for_each(|prefetch| prefetch.request_chunks(&blocks));
            let results = Vec::from_iter(lookups.iter().map(|it| it.set.read_rows(&blocks, it.hash, RowId(0))));
            let rows = lookups.iter().zip(&results).flat_map(|(lookup, first_rows)| lookup.list_rows(first_rows));
            (EntryBatch::read(self, &blocks, codec, rows.collect()), results)
        });
        slices.iter().for_each(|(_, results)| prefetch_memory(results));
        for (lookup, first_rows) in lookups.iter().zip(slices.iter().flat_map(|(_, results)| results)) {
            caches.first_rows.insert_value(lookup.set.get_cache_key(lookup.hash), *first_rows);
        }
        insert_batches(&mut caches.entries, slices.iter().map(|(batch, _)| batch));
    }

    /// Caches the compressed forms of `rows`, each as an entry whose key is the row.
    pub(in crate::store) fn compress_rows(&self, rows: &[(&DiskRows, &[u8])], codec: &RowCodec) {
        let slices = self.0.readers.map_slices(rows, |rows| {
            let compress_row = |&(table, row): &(&DiskRows, &[u8])| {
                Some((table.get_compression_key(row), codec.compress_row(table.table, row)?))
            };
            let (mut keys, mut bytes) = (Vec::with_capacity(rows.len()), Vec::new());
            for row in rows {
                keys.push(compress_row(row).map(|(key, compressed_row)| {
                    bytes.extend_from_slice(&compressed_row);
                    (key, compressed_row.len())
                }));
            }
            (keys, bytes)
        });
        let mut caches = self.lock_caches();
        for (keys, bytes) in &slices {
            prefetch_memory(bytes);
            keys.iter().flatten().for_each(|(key, _)| caches.entries.ranges.prefetch_slot(*key));
        }
        let mut rows = rows.iter();
        for (keys, bytes) in &slices {
            let mut bytes = &bytes[..];
            for ((key, length), (_, row)) in keys.iter().zip(rows.by_ref()).filter_map(|(it, row)| it.zip(Some(row))) {
                let compressed_row = bytes.split_off(..length).expect("the slice has the row");
                caches.entries.insert_entry(key, Entry { key: row, row: compressed_row, is_compressed: true });
            }
        }
    }

    /// Requires that the rows exist.
    pub(in crate::store) fn load_entries(&self, mut rows: Vec<(&DiskRows, RowId)>, codec: &RowCodec) {
        let (mut caches, blocks) = (self.lock_caches(), self.get_blocks());
        rows.iter().for_each(|(table, id)| caches.entries.ranges.prefetch_slot(table.get_cache_key(*id)));
        rows.retain(|row| !prefetch_cached_entry(&caches.entries, *row));
        let batches = self.0.readers.map_slices(&rows, |rows| EntryBatch::read(self, &blocks, codec, rows.to_vec()));
        insert_batches(&mut caches.entries, batches.iter());
    }
}
