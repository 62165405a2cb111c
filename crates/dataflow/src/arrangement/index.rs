//! One access path of an arrangement.
//!
//! The rows of a key are in an unordered list, which costs O(1) per change. A *large* key is also in a B-tree, so that a
//! read can start anywhere in it and be suspended. A small one is sorted by the reads that need its order.
//!
//! An index of a stored input need not have the rows that were read through other indexes (invariant 5 of [`super::residency`]).

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};

use super::filled_keys::FilledKeys;
use super::history::{Cursor, History};
use super::update_index::{IndexedHistory, UpdateIndex};
use super::{IndexDefinition, IndexKey, SortPosition};
use crate::collections::{MultiIndex, Slot};
use crate::hash::{KeyHash, KeyedHasher};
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
        }
    }

    /// Makes this a built index of no rows.
    pub fn clear_rows(&mut self) {
        self.slots.iter_mut().for_each(|slots| *slots = MultiIndex::default());
        self.large_keys.clear();
        self.first_unindexed_slot = None;
    }

    /// Makes room for the keys with `hashes` and for the slots below `slot_end`, and starts loading the entries of those keys.
    pub fn reserve_keys(&mut self, hashes: impl ExactSizeIterator<Item = KeyHash>, slot_end: usize) {
        self.filled_keys.reserve_keys(hashes.len());
        self.slots.iter_mut().for_each(|slots| slots.reserve(hashes.len(), slot_end));
        for hash in hashes {
            self.filled_keys.prefetch_key(hash);
            self.slots.iter().for_each(|slots| slots.prefetch_list(hash as u32));
        }
    }

    pub fn get_allocated_bytes(&self) -> usize {
        let sorted_row_count: usize = self.large_keys.values().map(BTreeMap::len).sum();
        self.slots.as_ref().map_or(0, MultiIndex::get_allocated_bytes)
            + sorted_row_count * SORTED_ROW_BYTES
            + self.filled_keys.get_allocated_bytes()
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
        // A narrow row may lack the columns of the entry, so a row that replaces it need not have the entry of its base row.
        if let Some((old, new)) = old.zip(new)
            && definition.is_entry_unchanged(old, new)
            && (!old.is_narrow() || slots.contains_slot(slot))
        {
            return;
        }
        let old = old.filter(|_| slots.contains_slot(slot));
        let new = new.filter(|row| definition.contains_row(row));
        let mut hash_row = |row| (definition.key.hash_row(row, hasher, buffer), row);
        let [old, new] = [old.map(&mut hash_row), new.map(&mut hash_row)];
        let [old_hash, new_hash] = [old, new].map(|entry| entry.map(|(hash, _)| hash));
        if old_hash != new_hash {
            old_hash.into_iter().for_each(|hash| _ = slots.remove(hash, slot));
            new_hash.into_iter().for_each(|hash| slots.insert(hash, slot));
        }
        if let Some((hash, row)) = old {
            self.remove_sorted_row(hash, row, hasher, buffer);
        }
        if let Some((hash, row)) = new {
            match self.large_keys.get_mut(&hash) {
                Some(sorted) => _ = sorted.insert(self.definition.compute_position(row, hasher, buffer), slot),
                None if old_hash != new_hash && is_sampled(row, &self.definition, hasher) => {
                    self.sort_key_if_large(hash, rows, hasher, buffer);
                }
                None => {}
            }
        }
    }

    /// Adds the row in `slot`, unless the index has it or omits it.
    pub fn link_row(&mut self, slot: Slot, rows: &[Option<StoredRow>], hasher: &KeyedHasher, buffer: &mut Vec<u8>) {
        if self.slots.as_ref().is_some_and(|slots| !slots.contains_slot(slot)) {
            self.replace_row(SlotChange { slot, old: None, rows }, hasher, buffer);
        }
    }

    /// As `link_row`, for rows that the index does not omit, and whose key has `hash`.
    #[inline]
    pub fn link_key_rows(
        &mut self,
        hash: u32,
        new_slots: &mut Vec<Slot>,
        rows: &[Option<StoredRow>],
        hasher: &KeyedHasher,
        buffer: &mut Vec<u8>,
    ) {
        let Some(slots) = &mut self.slots else { return };
        let indexed_end = self.first_unindexed_slot.unwrap_or(Slot::MAX);
        new_slots.retain(|&slot| slot < indexed_end && !slots.contains_slot(slot));
        let Some((&slot, further_slots)) = new_slots.split_first() else { return };
        let had_rows = slots.insert_all(hash, slot, further_slots);
        if let Some(sorted) = self.large_keys.get_mut(&hash) {
            let compute_position = |slot| self.definition.compute_position(get_row(rows, slot), hasher, buffer);
            sorted.extend(new_slots.iter().copied().map(compute_position).zip(new_slots.iter().copied()));
        } else if had_rows || new_slots.len() > self.definition.small_key_rows_max {
            self.sort_key_if_large(hash, rows, hasher, buffer);
        }
    }

    /// Indexes further rows of a new index, and subtracts the work from `fuel`. Returns whether the index is built.
    pub fn build(&mut self, rows: &[Option<StoredRow>], hasher: &KeyedHasher, fuel: &mut usize) -> bool {
        let mut buffer = Vec::new();
        while let Some(slot) = self.first_unindexed_slot.filter(|_| *fuel > 0) {
            self.first_unindexed_slot = Some(slot + 1).filter(|&next| (next as usize) < rows.len());
            self.link_row(slot, rows, hasher, &mut buffer);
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

    /// Walks the list of a small key.
    fn sort_key_if_large(&mut self, hash: u32, rows: &[Option<StoredRow>], hasher: &KeyedHasher, buffer: &mut Vec<u8>) {
        let rows_max = self.definition.small_key_rows_max;
        let Some(slots) = self.slots.as_ref().filter(|slots| slots.iter(hash).nth(rows_max).is_some()) else { return };
        let entries =
            slots.iter(hash).map(|slot| (self.definition.compute_position(get_row(rows, slot), hasher, buffer), slot));
        self.large_keys.insert(hash, entries.collect());
    }
}

/// Returns whether the insert of `row` into a small key counts its list.
#[inline]
fn is_sampled(row: &StoredRow, definition: &IndexDefinition, hasher: &KeyedHasher) -> bool {
    (hasher.hash_bytes(row.get_key()) >> 32) as usize % definition.small_key_rows_max < COUNTS_PER_LIMIT
}

#[inline]
fn get_row(rows: &[Option<StoredRow>], slot: Slot) -> &StoredRow {
    rows[slot as usize].as_ref().expect("an indexed slot holds a row")
}
