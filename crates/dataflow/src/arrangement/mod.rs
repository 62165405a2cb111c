//! An indexed, multi-version copy of one input, shared by all plans.
//!
//! The indexes hold only the newest rows, so history never slows down a current read. A read at an older [`Cursor`]
//! undoes the later updates of its key. A row costs its used columns, its key, a 12-byte header, an 8-byte slot, about
//! 14 bytes in the primary index, and 8 bytes per secondary index plus about 14 per distinct key.

mod history;
mod index;

use std::collections::BTreeMap;
use std::rc::Rc;

use livejoin_data::{Change, EncodedValue, Row};
use livejoin_progress::Version;
use smallvec::SmallVec;

pub(crate) use self::history::{Cursor, History, RecordId, Update};
use self::index::Index;
pub(crate) use self::index::{ColumnSet, IndexKey};
use crate::collections::{HashIndex, Slot, SlotAllocator, add_count, get_or_grow, prefetch_value};
use crate::hash::KeyedHasher;
use crate::stored_row::StoredRow;

/// What the plans of an application need from one table.
#[derive(Clone, Default)]
pub(crate) struct Layout {
    /// Whether each column is stored. Other columns keep their index and hold NULL.
    is_column_used: Vec<bool>,
    index_keys: Vec<IndexKey>,
}

impl Layout {
    pub fn add_scan(&mut self, columns: impl Iterator<Item = usize>, key: &IndexKey) {
        columns.for_each(|column| *get_or_grow(&mut self.is_column_used, column as u32) = true);
        if let IndexKey::Columns(columns) = key {
            columns.iter_columns().for_each(|column| *get_or_grow(&mut self.is_column_used, column) = true);
        }
        if !self.index_keys.contains(key) {
            self.index_keys.push(key.clone());
        }
    }

    pub fn merge(&mut self, other: &Self) {
        other.index_keys.iter().for_each(|key| self.add_scan(other.iter_used_columns(), key));
    }

    fn iter_used_columns(&self) -> impl Iterator<Item = usize> {
        (0..self.is_column_used.len()).filter(|&column| self.is_column_used[column])
    }

    pub fn has_columns_of(&self, other: &Self) -> bool {
        other.iter_used_columns().all(|column| self.is_column_used.get(column) == Some(&true))
    }
}

/// The number of changes whose cache misses overlap.
const BATCH_LENGTH: usize = 16;

struct PreparedChange<'a> {
    position: u64,
    key: &'a [u8],
    hash: u32,
    new: Option<StoredRow>,
    /// A hint for prefetching. An earlier change of the batch can invalidate it.
    likely_slot: Option<Slot>,
}

pub(crate) struct Arrangement {
    /// The layout at the start of the load. Only its columns are fixed; indexes follow the application.
    layout: Rc<Layout>,
    rows: Vec<Option<StoredRow>>,
    slots: SlotAllocator,
    primary_index: HashIndex,
    /// Scans refer to an index by its number, so a removed index leaves `None`.
    indexes: Vec<Option<Index>>,
    row_bytes: usize,
    pub history: History,
    /// The version of the load or of the newest record. `None` while loading.
    pub newest_version: Option<Version>,
    /// The plan instances that every update activates.
    pub readers: Vec<Slot>,
    /// For the other instances: the number of their bindings by (key hash, instance).
    watchers: BTreeMap<(u32, Slot), i64>,
}

impl Arrangement {
    pub fn new(layout: Rc<Layout>) -> Self {
        Self {
            rows: Vec::new(),
            slots: SlotAllocator::default(),
            primary_index: HashIndex::default(),
            indexes: layout.index_keys.iter().map(|key| Some(Index::new(key.clone()))).collect(),
            row_bytes: 0,
            history: History::new(Version::INITIAL, 0),
            newest_version: None,
            readers: Vec::new(),
            watchers: BTreeMap::new(),
            layout,
        }
    }

    pub fn get_layout(&self) -> &Layout {
        &self.layout
    }

    pub fn get_row_count(&self) -> usize {
        self.slots.get_used_count()
    }

    /// Returns the bytes of the newest rows and their indexes.
    pub fn get_allocated_bytes(&self) -> usize {
        let secondary_indexes = self.indexes.iter().flatten().filter_map(|index| index.slots.as_ref());
        self.row_bytes
            + self.rows.capacity() * size_of::<Option<StoredRow>>()
            + self.primary_index.get_allocated_bytes()
            + secondary_indexes.map(|slots| slots.get_allocated_bytes()).sum::<usize>()
    }

    /// Applies `changes` to the newest rows in order, and visits each update of a stored column.
    #[inline]
    pub fn apply_changes<'a>(
        &mut self,
        mut changes: impl Iterator<Item = Change<'a>>,
        hasher: &KeyedHasher,
        buffer: &mut Vec<u8>,
        mut visit_update: impl FnMut(&mut History, Update),
    ) {
        let mut batch = SmallVec::<[PreparedChange<'a>; BATCH_LENGTH]>::new();
        loop {
            batch.extend(changes.by_ref().take(BATCH_LENGTH).map(|change| self.prepare_change(change, hasher, buffer)));
            let is_last_batch = batch.len() < BATCH_LENGTH;
            self.prefetch_old_rows(&mut batch);
            for change in batch.drain(..) {
                if let Some(update) = self.apply_change(change, hasher, buffer) {
                    visit_update(&mut self.history, update);
                }
            }
            if is_last_batch {
                return;
            }
        }
    }

    /// Returns the number of the index on `key`, which is built from the stored rows if it is missing.
    pub fn ensure_index(&mut self, key: &IndexKey, hasher: &KeyedHasher) -> usize {
        if let Some(number) = self.indexes.iter().position(|index| index.as_ref().is_some_and(|it| it.key == *key)) {
            return number;
        }
        let (mut index, mut buffer) = (Index::new(key.clone()), Vec::new());
        if let Some(slots) = &mut index.slots {
            for (slot, row) in self.rows.iter().enumerate() {
                if let Some(hash) = row.as_ref().and_then(|row| key.hash_row(row, hasher, &mut buffer)) {
                    slots.insert(hash, slot as Slot);
                }
            }
        }
        self.indexes.push(Some(index));
        self.indexes.len() - 1
    }

    /// Removes the indexes that `layout` does not list, and builds those that it adds unless columns are missing.
    pub fn replace_indexes(&mut self, layout: &Layout, hasher: &KeyedHasher) {
        for index in &mut self.indexes {
            index.take_if(|index| !layout.index_keys.contains(&index.key));
        }
        if self.layout.has_columns_of(layout) {
            layout.index_keys.iter().for_each(|key| _ = self.ensure_index(key, hasher));
        }
    }

    /// Visits a superset of the rows at `cursor` whose key has `hash`.
    #[inline]
    pub fn visit_rows(
        &mut self,
        index_number: usize,
        hash: u32,
        cursor: Cursor,
        hasher: &KeyedHasher,
        mut visit: impl FnMut(&StoredRow),
    ) {
        if cursor == self.history.get_end() {
            return self.visit_newest_rows(index_number, hash, visit);
        }
        let mut rows = Vec::new();
        self.visit_newest_rows(index_number, hash, |row| rows.push(row.clone()));
        let index = self.indexes[index_number].as_mut().expect("an index outlives its scans");
        index.undo_updates(&self.history, cursor, hash, hasher, &mut rows);
        rows.iter().for_each(&mut visit);
    }

    #[inline]
    fn visit_newest_rows(&self, index_number: usize, hash: u32, mut visit: impl FnMut(&StoredRow)) {
        let index = self.indexes[index_number].as_ref().expect("an index outlives its scans");
        match (&index.slots, &index.key) {
            (Some(slots), _) => slots.iter(hash).for_each(|slot| visit(self.get_row(slot))),
            (None, IndexKey::Primary) => {
                self.primary_index.find(hash, |slot| {
                    visit(self.get_row(slot));
                    false
                });
            }
            (None, IndexKey::Columns(_)) => self.rows.iter().flatten().for_each(visit),
        }
    }

    /// Discards the records at or below `version`, and returns the bytes that they retained.
    pub fn compact(&mut self, version: Version) -> usize {
        let previous_bytes = self.history.get_retained_bytes();
        self.history.compact(version);
        self.indexes.iter_mut().flatten().for_each(|index| index.compact(self.history.get_start()));
        previous_bytes - self.history.get_retained_bytes()
    }

    /// Undoes the updates above the position of `fork`. Returns the bytes that they retained, or `None` without any
    /// change if the history does not reach back that far.
    pub fn rewind(&mut self, fork: Version, hasher: &KeyedHasher, buffer: &mut Vec<u8>) -> Option<usize> {
        let previous_bytes = self.history.get_retained_bytes();
        for Update { position, old, new } in self.history.remove_discarded_updates(fork)?.into_iter().rev() {
            let key = old.as_ref().or(new.as_ref()).expect("an update has a row").get_key();
            let hash = hasher.hash_bytes(key) as u32;
            // Earlier updates identify a row by its address, so the old row itself is restored, not a copy.
            let change = PreparedChange { position, key, hash, new: old.clone(), likely_slot: None };
            self.apply_change(change, hasher, buffer);
        }
        self.indexes.iter_mut().flatten().for_each(Index::clear_update_index);
        self.newest_version = Some(fork);
        Some(previous_bytes - self.history.get_retained_bytes())
    }

    /// Adds `weight` to the number of keys with `hash` that the instance `watcher` reads, if it is not a reader.
    #[inline]
    pub fn update_watcher(&mut self, hash: u32, watcher: Option<Slot>, weight: i64) {
        if let Some(instance) = watcher {
            add_count(&mut self.watchers, (hash, instance), weight);
        }
    }

    /// Visits the instances that the updates from `cursor` on may affect, some of them several times.
    #[inline]
    pub fn visit_affected_instances(&self, cursor: Cursor, hasher: &KeyedHasher, mut visit: impl FnMut(Slot)) {
        self.readers.iter().copied().for_each(&mut visit);
        if self.watchers.is_empty() {
            return;
        }
        let (mut hashes, mut buffer) = (Vec::new(), Vec::new());
        for update in (cursor..self.history.get_end()).map(|cursor| self.history.get_update(cursor)) {
            for row in update.old.iter().chain(&update.new) {
                let indexes = self.indexes.iter().flatten();
                hashes.extend(indexes.filter_map(|index| index.key.hash_row(row, hasher, &mut buffer)));
            }
        }
        hashes.sort_unstable();
        hashes.dedup();
        for hash in hashes {
            self.watchers.range((hash, 0)..=(hash, Slot::MAX)).for_each(|(&(_, instance), _)| visit(instance));
        }
    }

    /// Builds the new row, and prefetches the index entries of its keys.
    #[inline]
    fn prepare_change<'a>(&self, change: Change<'a>, hasher: &KeyedHasher, buffer: &mut Vec<u8>) -> PreparedChange<'a> {
        let Change { position, key, row } = change;
        let hash = hasher.hash_bytes(key) as u32;
        self.primary_index.prefetch(hash);
        let new = row.map(|row| StoredRow::new(self.select_columns(Row::new(row), buffer), key));
        for index in self.indexes.iter().flatten() {
            if let (Some(slots), Some(row)) = (&index.slots, &new)
                && let Some(hash) = index.key.hash_row(row, hasher, buffer)
            {
                slots.prefetch_list(hash);
            }
        }
        PreparedChange { position, key, hash, new, likely_slot: None }
    }

    #[inline]
    fn prefetch_old_rows(&self, batch: &mut [PreparedChange<'_>]) {
        for change in batch.iter_mut() {
            change.likely_slot = self.primary_index.find(change.hash, |_| true);
            let Some(slot) = change.likely_slot else { continue };
            prefetch_value(&self.rows[slot as usize]);
            if change.new.is_none() {
                self.indexes.iter().flatten().flat_map(|index| &index.slots).for_each(|it| it.prefetch_slot(slot));
            }
        }
        batch.iter().filter_map(|change| change.likely_slot).for_each(|slot| self.get_row(slot).prefetch());
    }

    /// Returns `None` if no stored column changes.
    #[inline]
    fn apply_change(
        &mut self,
        change: PreparedChange<'_>,
        hasher: &KeyedHasher,
        buffer: &mut Vec<u8>,
    ) -> Option<Update> {
        let PreparedChange { position, key, hash, new, .. } = change;
        let existing_slot = self.primary_index.find(hash, |slot| self.get_row(slot).get_key() == key);
        if new.as_ref().map(StoredRow::get_values) == existing_slot.map(|slot| self.get_row(slot).get_values()) {
            return None;
        }
        let slot = existing_slot.unwrap_or_else(|| self.slots.allocate_slot());
        let old = std::mem::replace(get_or_grow(&mut self.rows, slot), new.clone());
        if old.is_none() {
            self.primary_index.insert(hash, slot);
        } else if new.is_none() {
            self.primary_index.remove(hash, slot);
            self.slots.free_slot(slot);
        }
        let update = Update { position, old, new };
        self.update_secondary_indexes(slot, &update, hasher, buffer);
        self.row_bytes += update.new.as_ref().map_or(0, StoredRow::get_allocated_bytes);
        self.row_bytes -= update.old.as_ref().map_or(0, StoredRow::get_allocated_bytes);
        Some(update)
    }

    #[inline]
    fn get_row(&self, slot: Slot) -> &StoredRow {
        self.rows[slot as usize].as_ref().expect("an indexed slot holds a row")
    }

    #[inline]
    fn select_columns<'a>(&self, row: Row<'_>, buffer: &'a mut Vec<u8>) -> &'a [u8] {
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
        buffer.extend_from_slice(&row.as_bytes()[run_start..offset]);
        buffer
    }

    #[inline]
    fn update_secondary_indexes(&mut self, slot: Slot, update: &Update, hasher: &KeyedHasher, buffer: &mut Vec<u8>) {
        for index in self.indexes.iter_mut().flatten() {
            let Some(slots) = &mut index.slots else { continue };
            if update.old.as_ref().zip(update.new.as_ref()).is_some_and(|(old, new)| index.key.is_unchanged(old, new)) {
                continue;
            }
            if let Some(hash) = update.old.as_ref().and_then(|row| index.key.hash_row(row, hasher, buffer)) {
                slots.remove(hash, slot);
            }
            if let Some(hash) = update.new.as_ref().and_then(|row| index.key.hash_row(row, hasher, buffer)) {
                slots.insert(hash, slot);
            }
        }
    }
}
