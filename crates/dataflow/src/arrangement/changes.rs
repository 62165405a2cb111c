//! Applies changes to arrangements in batches, so that their cache misses overlap.
//!
//! Finding an old row takes three dependent loads: its index entry, its slot and the row. A record has few changes per
//! input, so one batch spans several inputs, and each pass over it prefetches what the next pass reads. The passes are
//! short loops, since the address translations of prefetches overlap only if they are close together.

use std::ops::Range;

use livejoin_data::{Change, EncodedValue, Row};
use slab::Slab;
use smallvec::SmallVec;

use super::{Arrangement, RecordId, Update};
use crate::bytes::are_bytes_equal;
use crate::collections::{BATCH_LENGTH, Slot, get_or_grow, prefetch_element};
use crate::hash::KeyedHasher;
use crate::stored_row::StoredRow;

struct StagedChange {
    arrangement: usize,
    /// `None` during a load, which keeps no history.
    record: Option<RecordId>,
    position: u64,
    hash: u32,
    new: Option<StoredRow>,
    /// A range of [`ChangeBatch::deleted_keys`]. Empty if `new` holds the key.
    deleted_key: Range<usize>,
    /// A hint. An earlier change of the batch can invalidate it.
    likely_slot: Option<Slot>,
}

/// Changes that are not applied yet, in order.
#[derive(Default)]
pub(crate) struct ChangeBatch {
    changes: Vec<StagedChange>,
    deleted_keys: Vec<u8>,
    buffer: Vec<u8>,
}

impl ChangeBatch {
    #[inline]
    pub fn is_full(&self) -> bool {
        self.changes.len() >= 4 * BATCH_LENGTH
    }

    /// Builds the new row.
    #[inline]
    pub fn stage_change(
        &mut self,
        (arrangement, target): (usize, &Arrangement),
        record: Option<RecordId>,
        Change { position, key, row }: Change<'_>,
        hasher: &KeyedHasher,
    ) {
        let hash = hasher.hash_bytes(key) as u32;
        let new = row.map(|row| StoredRow::new(target.select_columns(Row::new(row), &mut self.buffer), key));
        let key_start = self.deleted_keys.len();
        if new.is_none() {
            self.deleted_keys.extend_from_slice(key);
        }
        let deleted_key = key_start..self.deleted_keys.len();
        self.changes.push(StagedChange { arrangement, record, position, hash, new, deleted_key, likely_slot: None });
    }

    /// Applies all staged changes, and returns the bytes that they add to the histories.
    pub fn apply_staged(&mut self, arrangements: &mut Slab<Arrangement>, hasher: &KeyedHasher) -> usize {
        self.prefetch_old_rows(arrangements, hasher);
        let mut history_bytes = 0;
        for StagedChange { arrangement, record, position, hash, new, deleted_key, likely_slot } in
            self.changes.drain(..)
        {
            let arrangement = &mut arrangements[arrangement];
            let key = new.as_ref().map_or(&self.deleted_keys[deleted_key], StoredRow::get_key);
            let has_key = |slot: Slot| {
                arrangement.rows[slot as usize].as_ref().is_some_and(|row| are_bytes_equal(row.get_key(), key))
            };
            let slot =
                likely_slot.filter(|&slot| has_key(slot)).or_else(|| arrangement.primary_index.find(hash, has_key));
            let is_unchanged = match (slot.map(|slot| arrangement.get_row(slot)), &new) {
                (Some(old), Some(new)) => are_bytes_equal(old.get_values().as_bytes(), new.get_values().as_bytes()),
                (old, new) => old.is_none() && new.is_none(),
            };
            if !is_unchanged {
                let old = arrangement.replace_row(slot, hash, new.as_ref(), hasher, &mut self.buffer);
                let update = Update { position, old, new };
                history_bytes += record.map_or(0, |record| arrangement.history.append_update(record, update));
            }
        }
        self.deleted_keys.clear();
        history_bytes
    }

    /// Also prefetches the secondary index entries of inserts and deletes. Most updates keep theirs.
    fn prefetch_old_rows(&mut self, arrangements: &Slab<Arrangement>, hasher: &KeyedHasher) {
        for changes in self.changes.chunk_by(|left, right| left.arrangement == right.arrangement) {
            let arrangement = &arrangements[changes[0].arrangement];
            arrangement.history.prefetch_end();
            arrangement.slots.prefetch_next();
            arrangement.prefetch_indexes();
            changes.iter().for_each(|change| arrangement.primary_index.prefetch(change.hash));
        }
        for change in &mut self.changes {
            let arrangement = &arrangements[change.arrangement];
            change.likely_slot = arrangement.primary_index.find(change.hash, |_| true);
            let slot = change.likely_slot.unwrap_or_else(|| arrangement.slots.peek_slot());
            prefetch_element(&arrangement.rows, slot);
            arrangement.iter_secondary_indexes().for_each(|(_, slots)| slots.get_links().prefetch(slot));
        }
        for change in &self.changes {
            let (arrangement, Some(slot)) = (&arrangements[change.arrangement], change.likely_slot) else { continue };
            arrangement.get_row(slot).prefetch();
            if change.new.is_none() {
                arrangement.iter_secondary_indexes().for_each(|(_, slots)| slots.get_links().prefetch_neighbors(slot));
            }
        }
        let mut lists = SmallVec::<[_; 8 * BATCH_LENGTH]>::new();
        for change in &self.changes {
            let arrangement = &arrangements[change.arrangement];
            let row = match (change.likely_slot, &change.new) {
                (Some(slot), None) => arrangement.get_row(slot),
                (None, Some(new)) => new,
                _ => continue,
            };
            for (key, slots) in arrangement.iter_secondary_indexes() {
                lists.push((slots, key.hash_row(row, hasher, &mut self.buffer)));
            }
        }
        lists.iter().for_each(|(slots, hash)| slots.prefetch_list(*hash));
        lists.iter().for_each(|(slots, hash)| slots.prefetch_first_link(*hash));
    }
}

impl Arrangement {
    /// Inserts, updates or deletes the row whose primary key has `hash`, and returns the old row.
    #[inline]
    fn replace_row(
        &mut self,
        existing_slot: Option<Slot>,
        hash: u32,
        new: Option<&StoredRow>,
        hasher: &KeyedHasher,
        buffer: &mut Vec<u8>,
    ) -> Option<StoredRow> {
        let slot = existing_slot.unwrap_or_else(|| self.slots.allocate_slot());
        let old = std::mem::replace(get_or_grow(&mut self.rows, slot), new.cloned());
        if old.is_none() {
            self.primary_index.insert(hash, slot);
        } else if new.is_none() {
            self.primary_index.remove(hash, slot);
            self.slots.free_slot(slot);
        }
        self.indexes.iter_mut().flatten().for_each(|index| index.replace_row(slot, old.as_ref(), new, hasher, buffer));
        self.row_bytes += new.map_or(0, StoredRow::get_allocated_bytes);
        self.row_bytes -= old.as_ref().map_or(0, StoredRow::get_allocated_bytes);
        old
    }

    /// Returns `row` with NULL for each unused column, and without those at its end.
    #[inline]
    fn select_columns<'a>(&self, row: Row<'a>, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        buffer.clear();
        let (mut run_start, mut offset) = (0, 0);
        for (value, &is_used) in row.iter_encoded().zip(&self.layout.is_column_used) {
            let end = offset + value.as_bytes().len();
            if !is_used {
                buffer.extend_from_slice(&row.as_bytes()[run_start..offset]);
                buffer.extend_from_slice(EncodedValue::NULL.as_bytes());
                run_start = end;
            }
            offset = end;
        }
        if run_start == 0 {
            return &row.as_bytes()[..offset];
        }
        buffer.extend_from_slice(&row.as_bytes()[run_start..offset]);
        buffer
    }
}
