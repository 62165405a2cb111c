//! Applies changes to arrangements in batches, so that their cache misses overlap.
//!
//! Finding an old row takes three dependent loads: its index entry, its slot and the row. A record has few changes per
//! input, so one batch spans several inputs, and each pass over it prefetches what the next pass reads. The passes are
//! short loops, since the address translations of prefetches overlap only if they are close together.

use std::ops::Range;

use livejoin_data::{Change, Row};
use slab::Slab;
use smallvec::SmallVec;

use super::changed_keys::ChangedKey;
use super::index::SlotChange;
use super::{Arrangement, ChangedColumns, RecordId, Update};
use crate::bytes::are_bytes_equal;
use crate::collections::{BATCH_LENGTH, Slot, get_or_grow, prefetch_element, prefetch_value};
use crate::hash::{KeyHash, KeyedHasher};
use crate::stored_row::StoredRow;

struct StagedChange {
    arrangement: usize,
    /// `None` during a load, which keeps no history.
    record: Option<RecordId>,
    position: u64,
    /// Of the primary key.
    hash: KeyHash,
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
        let hash = hasher.hash_bytes(key);
        let new = row.map(|row| target.layout.create_row(key, Row::new(row), &mut self.buffer));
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
            let slot = likely_slot
                .filter(|&slot| has_key(slot))
                .or_else(|| arrangement.primary_index.find(hash as u32, has_key));
            let old = slot.map(|slot| arrangement.get_row(slot));
            let is_unknown = || arrangement.residency.as_ref().is_some_and(|it| it.is_row_unknown(hash));
            let is_unresolved = old.map_or_else(is_unknown, StoredRow::is_narrow);
            let changed_columns = ChangedColumns::compare_rows(old, new.as_ref());
            let is_unchanged = changed_columns.is_empty() || (old.is_none() && new.is_none());
            // During a widening, the old row may only appear to have NULL in a further column.
            if is_unchanged && !is_unresolved && (arrangement.widening.is_none() || new.is_none()) {
                continue;
            }
            if let Some((widening, record)) = arrangement.widening.as_mut().zip(record) {
                widening.record_update(hash, arrangement.history.get_end(), record.version);
            }
            let has_row = slot.is_some() || new.is_some();
            let overhead_bytes = arrangement.estimate_row_overhead_bytes();
            if let Some(residency) = &mut arrangement.residency {
                residency.charge_change(overhead_bytes, new.as_ref().map_or(0, StoredRow::get_allocated_bytes));
                let cursor = arrangement.history.get_end();
                residency.changed_keys.ensure_value(hash, ChangedKey::new(cursor, is_unresolved)).last_update = cursor;
                if !has_row {
                    residency.record_unresolved_delete(cursor, key);
                }
            }
            let change = (new.as_ref(), changed_columns);
            let old = has_row.then(|| arrangement.change_row(slot, hash as u32, change, hasher, &mut self.buffer));
            let update = Update { position, old: old.flatten(), new, changed_columns };
            let is_stored = arrangement.residency.is_some();
            history_bytes += record.map_or(0, |record| arrangement.history.append_update(record, update, is_stored));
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
            arrangement.residency.as_deref().into_iter().for_each(prefetch_value);
            changes.iter().for_each(|change| arrangement.primary_index.prefetch(change.hash as u32));
        }
        for change in &mut self.changes {
            let arrangement = &arrangements[change.arrangement];
            change.likely_slot = arrangement.primary_index.find(change.hash as u32, |_| true);
            let slot = change.likely_slot.unwrap_or_else(|| arrangement.slots.peek_slot());
            prefetch_element(&arrangement.rows, slot);
            arrangement.residency.iter().for_each(|residency| residency.changed_keys.prefetch_key(change.hash));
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
    pub(super) fn replace_row(
        &mut self,
        existing_slot: Option<Slot>,
        hash: u32,
        new: Option<&StoredRow>,
        hasher: &KeyedHasher,
        buffer: &mut Vec<u8>,
    ) -> Option<StoredRow> {
        self.change_row(existing_slot, hash, (new, ChangedColumns::ALL), hasher, buffer)
    }

    /// As `replace_row`, but visits only the indexes that `changed_columns` may affect.
    #[inline]
    fn change_row(
        &mut self,
        existing_slot: Option<Slot>,
        hash: u32,
        (new, changed_columns): (Option<&StoredRow>, ChangedColumns),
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
        let change = SlotChange { slot, old: old.as_ref(), rows: &self.rows };
        let indexes = self.indexes.iter_mut().flatten();
        for index in indexes.filter(|index| changed_columns.may_affect(index.definition.get_column_mask())) {
            index.replace_row(change, hasher, buffer);
        }
        let [old_bytes, new_bytes] = [old.as_ref(), new].map(|row| row.map_or(0, StoredRow::get_allocated_bytes));
        self.set_row_bytes(self.row_bytes - old_bytes + new_bytes);
        old
    }
}
