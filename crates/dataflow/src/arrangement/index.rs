//! One access path of an arrangement.
//!
//! The rows of a key are in an unordered list, which costs O(1) per change. A *large* key is also in a B-tree, so that a
//! read can start anywhere in it and be suspended. A small one is sorted by the reads that need its order.

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};

use super::filled_keys::FilledKeys;
use super::history::{Cursor, History};
use super::update_index::{IndexedHistory, UpdateIndex};
use super::{IndexDefinition, IndexKey, SortPosition};
use crate::collections::{MultiIndex, Slot};
use crate::hash::KeyedHasher;
use crate::stored_row::StoredRow;

/// A read scans up to this many later updates. Beyond it, the updates are indexed by key.
const SCANNED_UPDATES_MAX: u64 = if cfg!(test) { 1 } else { 8 };

/// Lists store no lengths, so an insert counts its list with this probability times the inverse of the limit.
const COUNTS_PER_LIMIT: usize = 2;

/// The memory of a row of a large key with a short position, including the unused part of its node.
const SORTED_ROW_BYTES: usize = 64;

pub(super) struct Index {
    pub definition: Arc<IndexDefinition>,
    /// `None` for the primary key, which uses the arrangement's own container.
    pub slots: Option<MultiIndex>,
    /// By the hash of the key.
    pub large_keys: FxHashMap<u32, BTreeMap<SortPosition, Slot>>,
    /// The slots from here on are not indexed yet. `None` once the index is built.
    pub first_unindexed_slot: Option<Slot>,
    pub updates: Option<Box<UpdateIndex>>,
    /// Empty unless the input is stored.
    pub filled_keys: FilledKeys,
    /// The whole keys for which memory holds every row at least as a narrow one.
    pub counted_keys: FilledKeys,
}

/// A change of the row in one slot, which the arrangement's rows already reflect.
#[derive(Clone, Copy)]
pub(super) struct SlotChange<'a> {
    pub slot: Slot,
    pub old: Option<&'a StoredRow>,
    pub rows: &'a [Option<StoredRow>],
}

impl Index {
    pub fn new(definition: Arc<IndexDefinition>, has_rows: bool) -> Self {
        let slots = (definition.key != IndexKey::Primary).then(MultiIndex::default);
        let first_unindexed_slot = (has_rows && slots.is_some()).then_some(0);
        Self {
            definition,
            slots,
            large_keys: FxHashMap::default(),
            first_unindexed_slot,
            updates: None,
            filled_keys: FilledKeys::default(),
            counted_keys: FilledKeys::default(),
        }
    }

    /// Makes this a built index of no rows.
    pub fn clear_rows(&mut self) {
        self.slots.iter_mut().for_each(|slots| *slots = MultiIndex::default());
        self.large_keys.clear();
        self.first_unindexed_slot = None;
    }

    #[inline]
    pub fn get_keys_mut(&mut self, is_counted: bool) -> &mut FilledKeys {
        if is_counted { &mut self.counted_keys } else { &mut self.filled_keys }
    }

    pub fn get_allocated_bytes(&self) -> usize {
        let sorted_row_count: usize = self.large_keys.values().map(BTreeMap::len).sum();
        self.slots.as_ref().map_or(0, MultiIndex::get_allocated_bytes)
            + sorted_row_count * SORTED_ROW_BYTES
            + self.filled_keys.get_allocated_bytes()
            + self.counted_keys.get_allocated_bytes()
    }

    #[inline]
    pub fn replace_row(
        &mut self,
        SlotChange { slot, old, rows }: SlotChange<'_>,
        hasher: &KeyedHasher,
        buffer: &mut Vec<u8>,
    ) {
        let (definition, new) = (&*self.definition, rows[slot as usize].as_ref());
        let Some(slots) = self.slots.as_mut().filter(|_| self.first_unindexed_slot.is_none_or(|first| slot < first))
        else {
            return;
        };
        if old.zip(new).is_some_and(|(old, new)| definition.is_entry_unchanged(old, new)) {
            return;
        }
        let [old, new] = [old, new].map(|row| {
            let row = row.filter(|row| definition.contains_row(row))?;
            Some((definition.key.hash_row(row, hasher, buffer), row))
        });
        let [old_hash, new_hash] = [old, new].map(|entry| entry.map(|(hash, _)| hash));
        if old_hash != new_hash {
            old_hash.into_iter().for_each(|hash| slots.remove(hash, slot));
            new_hash.into_iter().for_each(|hash| slots.insert(hash, slot));
        }
        if let Some((hash, row)) = old {
            self.remove_sorted_row(hash, row, hasher, buffer);
        }
        if let Some((hash, row)) = new {
            match self.large_keys.get_mut(&hash) {
                Some(sorted) => _ = sorted.insert(self.definition.compute_position(row, hasher, buffer), slot),
                None if old_hash != new_hash => self.sort_key_if_large(hash, row, rows, hasher, buffer),
                None => {}
            }
        }
    }

    /// Indexes further rows of a new index, and subtracts the work from `fuel`. Returns whether the index is built.
    pub fn build(&mut self, rows: &[Option<StoredRow>], hasher: &KeyedHasher, fuel: &mut usize) -> bool {
        let mut buffer = Vec::new();
        while let Some(slot) = self.first_unindexed_slot.filter(|_| *fuel > 0) {
            self.first_unindexed_slot = Some(slot + 1).filter(|&next| (next as usize) < rows.len());
            self.replace_row(SlotChange { slot, old: None, rows }, hasher, &mut buffer);
            *fuel -= 1;
        }
        self.first_unindexed_slot.is_none()
    }

    /// Turns `rows`, which holds the newest rows for `hash`, into the rows at `cursor`. It may add rows of other keys.
    ///
    /// A row enters an arrangement once and leaves it at most once. The rows at `cursor` are therefore those that are
    /// present or left after `cursor`, except those that entered after it.
    pub fn undo_updates(
        &mut self,
        history: &History,
        cursor: Cursor,
        hash: u32,
        hasher: &KeyedHasher,
        rows: &mut Vec<StoredRow>,
    ) {
        let mut later_rows = FxHashSet::default();
        let undo_update = |cursor: Cursor| {
            let update = history.get_update(cursor);
            rows.extend(update.old.clone());
            later_rows.extend(update.new.as_ref().map(StoredRow::get_address));
        };
        if history.get_end() - cursor <= SCANNED_UPDATES_MAX {
            (cursor..history.get_end()).for_each(undo_update);
        } else {
            self.list_updates(history, cursor, hash, hasher).iter().copied().for_each(undo_update);
        }
        if !later_rows.is_empty() {
            rows.retain(|row| !later_rows.contains(&row.get_address()));
        }
    }

    /// Returns the updates from `cursor` on whose old or new row has a key with `hash`, ascending.
    pub fn list_updates(&mut self, history: &History, cursor: Cursor, hash: u32, hasher: &KeyedHasher) -> &[Cursor] {
        let source = IndexedHistory { history, definition: &self.definition, hasher };
        self.updates.get_or_insert_default().list_updates(source, cursor, hash)
    }

    pub fn compact(&mut self, history_start: Cursor) {
        self.updates.take_if(|updates| updates.is_outdated(history_start));
    }

    #[inline]
    fn remove_sorted_row(&mut self, hash: u32, row: &StoredRow, hasher: &KeyedHasher, buffer: &mut Vec<u8>) {
        let Some(sorted) = self.large_keys.get_mut(&hash) else { return };
        sorted.remove(&self.definition.compute_position(row, hasher, buffer));
        if sorted.len() < self.definition.small_key_rows_max.div_ceil(4) {
            self.large_keys.remove(&hash);
        }
    }

    /// Must follow each insert of a `row` into a small key.
    #[inline]
    fn sort_key_if_large(
        &mut self,
        hash: u32,
        row: &StoredRow,
        rows: &[Option<StoredRow>],
        hasher: &KeyedHasher,
        buffer: &mut Vec<u8>,
    ) {
        let rows_max = self.definition.small_key_rows_max;
        let is_sampled = (hasher.hash_bytes(row.get_key()) >> 32) as usize % rows_max < COUNTS_PER_LIMIT;
        let Some(slots) = self.slots.as_ref().filter(|slots| is_sampled && slots.iter(hash).nth(rows_max).is_some())
        else {
            return;
        };
        let entries = slots.iter(hash).map(|slot| {
            let row = rows[slot as usize].as_ref().expect("an indexed slot holds a row");
            (self.definition.compute_position(row, hasher, buffer), slot)
        });
        self.large_keys.insert(hash, entries.collect());
    }
}
