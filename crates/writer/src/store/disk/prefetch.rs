//! Loads many index entries or rows into the caches at once.
//!
//! One lookup is a chain of about ten cache misses, and a read of the file. Here several threads take slices of the lookups,
//! and each takes one step of the chain for its whole slice, so that the misses and the reads overlap.

use super::cache::CacheKey;
use super::row_set::FirstRows;
use super::{DiskRows, RowFile, RowSet};
use crate::store::{RowId, prefetch_memory};

impl RowFile {
    /// Returns the first rows of each pair of a set and a hash.
    pub(in crate::store) fn load_first_rows(&self, lookups: &[(&RowSet, u32)]) -> Vec<FirstRows> {
        let caches = self.lock_caches();
        lookups.iter().for_each(|(set, hash)| caches.first_rows.prefetch_slot(set.get_cache_key(*hash)));
        let (mut results, mut missing_indexes) = (Vec::with_capacity(lookups.len()), Vec::new());
        for (index, (set, hash)) in lookups.iter().enumerate() {
            let rows = caches.first_rows.get_value(set.get_cache_key(*hash)).filter(|_| !set.has_recent_change(*hash));
            missing_indexes.extend(rows.is_none().then_some(index));
            results.push(rows.copied().unwrap_or_default());
        }
        drop(caches);
        let slices = self.0.readers.map_slices(&missing_indexes, |indexes| {
            let blocks = self.get_blocks();
            let start_lookup = |&index: &usize| lookups[index].0.start_lookup(lookups[index].1);
            let prefetches = Vec::from_iter(indexes.iter().map(start_lookup));
            prefetches.iter().for_each(|prefetch| prefetch.request_leaf_contents(&blocks));
            prefetches.iter().for_each(|prefetch| prefetch.request_chunks(&blocks));
            Vec::from_iter(indexes.iter().map(|&index| lookups[index].0.read_rows(&blocks, lookups[index].1, RowId(0))))
        });
        let mut caches = self.lock_caches();
        for (index, rows) in missing_indexes.into_iter().zip(slices.into_iter().flatten()) {
            caches.first_rows.insert_value(lookups[index].0.get_cache_key(lookups[index].1), rows);
            results[index] = rows;
        }
        results
    }

    /// Requires that the rows exist.
    pub(in crate::store) fn load_records(&self, mut rows: Vec<(&DiskRows, RowId)>) {
        let get_key = |(table, id): &(&DiskRows, RowId)| CacheKey(table.owner, id.0);
        let caches = self.lock_caches();
        for row in &rows {
            caches.records.ranges.prefetch_slot(get_key(row));
            row.0.entries.prefetch_address(row.1);
        }
        rows.retain(|row| caches.records.get_record(get_key(row)).map(prefetch_memory).is_none());
        drop(caches);
        let slices = self.0.readers.map_slices(&rows, |rows| {
            let blocks = self.get_blocks();
            rows.iter().for_each(|(table, id)| table.entries.prefetch_address(*id));
            rows.iter().for_each(|(table, id)| table.entries.prefetch_segment(*id));
            rows.iter().for_each(|(table, id)| table.entries.prefetch_block(&blocks, *id));
            let (mut bytes, mut lengths) = (Vec::new(), Vec::with_capacity(rows.len()));
            for (table, id) in rows {
                table.entries.read_record(&blocks, *id, |record| {
                    // A batch of large rows would not fit the cache. They are read in their turn.
                    let record = if record.len() <= self.0.config.block_bytes { record } else { &[] };
                    bytes.extend_from_slice(record);
                    lengths.push(record.len());
                });
            }
            (bytes, lengths)
        });
        let (mut caches, mut rows) = (self.lock_caches(), rows.iter());
        for (bytes, lengths) in &slices {
            let mut bytes = &bytes[..];
            for (&length, row) in lengths.iter().zip(rows.by_ref()).filter(|(length, _)| **length > 0) {
                caches
                    .records
                    .insert_record(get_key(row), bytes.split_off(..length).expect("the slice has the record"));
                row.0.entries.prefetch_segment(row.1);
            }
        }
    }
}
