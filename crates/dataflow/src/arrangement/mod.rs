//! An indexed, multi-version copy of one input, shared by all plans.
//!
//! The indexes hold only the newest rows, so history never slows down a current read. A read at an older [`Cursor`]
//! undoes the later updates of its key. A row costs its used columns, a header of 7 bytes plus 1 per column, an 8-byte
//! slot, about 14 bytes in the primary index, and 8 bytes per secondary index plus about 14 per distinct key.

mod changes;
mod history;
mod index;
mod probes;

use std::collections::{BTreeMap, HashSet};
use std::rc::Rc;

use livejoin_data::{Change, append_change};
use livejoin_progress::Version;
use smallvec::SmallVec;

pub(crate) use self::changes::ChangeBatch;
pub(crate) use self::history::{Cursor, History, RecordId, Update};
use self::index::Index;
pub(crate) use self::index::{ColumnSet, IndexKey};
pub(crate) use self::probes::KeyProbes;
use crate::collections::{
    BATCH_LENGTH, HashIndex, MultiIndex, Slot, SlotAllocator, add_count, get_or_grow, prefetch_front,
};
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
        key.list_columns().into_iter().for_each(|column| *get_or_grow(&mut self.is_column_used, column) = true);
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
    pub readers: SmallVec<[Slot; 6]>,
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
            readers: SmallVec::new(),
            watchers: BTreeMap::new(),
            layout,
        }
    }

    pub fn get_layout(&self) -> &Layout {
        &self.layout
    }

    pub fn into_rows(self) -> Vec<Option<StoredRow>> {
        self.rows
    }

    pub fn get_row_count(&self) -> usize {
        self.slots.get_used_count()
    }

    /// Returns the bytes of the newest rows and their indexes.
    pub fn get_allocated_bytes(&self) -> usize {
        self.row_bytes
            + self.rows.capacity() * size_of::<Option<StoredRow>>()
            + self.primary_index.get_allocated_bytes()
            + self.iter_secondary_indexes().map(|(_, slots)| slots.get_allocated_bytes()).sum::<usize>()
    }

    /// Returns the number of the index on `key`, which is built from the stored rows if it is missing.
    pub fn ensure_index(&mut self, key: &IndexKey, hasher: &KeyedHasher) -> usize {
        if let Some(number) = self.indexes.iter().position(|index| index.as_ref().is_some_and(|it| it.key == *key)) {
            return number;
        }
        let (mut index, mut buffer) = (Index::new(key.clone()), Vec::new());
        if let Some(slots) = &mut index.slots {
            for (slot, row) in self.rows.iter().enumerate() {
                if let Some(hash) = row.as_ref().map(|row| key.hash_row(row, hasher, &mut buffer)) {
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
            (Some(slots), _) => self.visit_slots(slots.iter(hash), visit),
            (None, IndexKey::Primary) => {
                self.primary_index.find(hash, |slot| {
                    visit(self.get_row(slot));
                    false
                });
            }
            (None, _) => self.rows.iter().flatten().for_each(visit),
        }
    }

    /// Prefetches the rows of each batch of `slots` before it visits them.
    #[inline]
    fn visit_slots(&self, mut slots: impl Iterator<Item = Slot>, mut visit: impl FnMut(&StoredRow)) {
        loop {
            let (mut batch, mut length) = ([None; BATCH_LENGTH], 0);
            for (element, slot) in batch.iter_mut().zip(&mut slots) {
                let row = self.get_row(slot);
                row.prefetch();
                (*element, length) = (Some(row), length + 1);
            }
            batch[..length].iter().flatten().for_each(|row| visit(row));
            if length < BATCH_LENGTH {
                return;
            }
        }
    }

    /// Starts loading the descriptors of the indexes.
    #[inline]
    pub fn prefetch_indexes(&self) {
        prefetch_front(&self.indexes);
    }

    /// Discards the records at or below `version`, and returns the bytes that they retained.
    pub fn compact(&mut self, version: Version, released_rows: &mut Vec<[Option<StoredRow>; 2]>) -> usize {
        let previous_bytes = self.history.get_retained_bytes();
        self.history.compact(version, released_rows);
        self.indexes.iter_mut().flatten().for_each(|index| index.compact(self.history.get_start()));
        previous_bytes - self.history.get_retained_bytes()
    }

    /// Returns the encoded changes that restore the rows at `position`, which the caller must apply next. Returns
    /// `None` without any change if the history does not reach back that far.
    pub fn start_rewind(&mut self, position: u64) -> Option<Vec<u8>> {
        let (mut changes, mut restored_keys) = (Vec::new(), HashSet::new());
        for Update { old, new, .. } in self.history.discard_positions_above(position)? {
            let key = old.as_ref().or(new.as_ref()).expect("an update has a row").get_key();
            if restored_keys.insert(key) {
                let row = old.as_ref().map(|row| row.get_values().as_bytes());
                append_change(&mut changes, Change { position, key, row });
            }
        }
        Some(changes)
    }

    /// Adds `weight` to the number of keys with `hash` that the instance `watcher` reads, if it is not a reader.
    #[inline]
    pub fn update_watcher(&mut self, hash: u32, watcher: Option<Slot>, weight: i64) {
        if let Some(instance) = watcher {
            add_count(&mut self.watchers, (hash, instance), weight);
        }
    }

    pub fn has_watchers(&self) -> bool {
        !self.watchers.is_empty()
    }

    /// Visits the watchers that the updates from `cursor` on may affect, some of them several times.
    pub fn visit_watchers(&self, cursor: Cursor, hasher: &KeyedHasher, mut visit: impl FnMut(Slot)) {
        let (mut hashes, mut buffer) = (Vec::new(), Vec::new());
        for update in (cursor..self.history.get_end()).map(|cursor| self.history.get_update(cursor)) {
            for row in update.old.iter().chain(&update.new) {
                let indexes = self.indexes.iter().flatten();
                hashes.extend(indexes.map(|index| index.key.hash_row(row, hasher, &mut buffer)));
            }
        }
        hashes.sort_unstable();
        hashes.dedup();
        for hash in hashes {
            self.watchers.range((hash, 0)..=(hash, Slot::MAX)).for_each(|(&(_, instance), _)| visit(instance));
        }
    }

    #[inline]
    fn iter_secondary_indexes(&self) -> impl Iterator<Item = (&IndexKey, &MultiIndex)> {
        self.indexes.iter().flatten().filter_map(|index| Some((&index.key, index.slots.as_ref()?)))
    }

    #[inline]
    fn get_row(&self, slot: Slot) -> &StoredRow {
        self.rows[slot as usize].as_ref().expect("an indexed slot holds a row")
    }
}
