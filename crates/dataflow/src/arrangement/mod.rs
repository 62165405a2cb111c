//! An indexed, multi-version copy of one input, shared by all plans.
//!
//! The indexes hold only the newest rows, so history never slows down a current read. A read at an older [`Cursor`]
//! undoes the later updates of its key. A row costs its used columns, a header of 7 bytes plus 1 per column, an 8-byte
//! slot, about 14 bytes in the primary index, and 8 bytes per secondary index plus about 14 per distinct key. A
//! row of a large key costs about 64 more in that index.

mod changed_columns;
mod changed_keys;
mod changes;
mod filled_keys;
mod fills;
mod history;
mod index;
mod index_definition;
mod index_key;
mod layout;
mod narrow_rows;
mod probes;
mod range_read;
mod release;
mod requests;
mod residency;
mod shared_rows;
mod sparse_read;
mod truncation;
mod update_index;
mod watchers;
mod widening;

use std::collections::HashSet;
use std::sync::Arc;

use livejoin_data::{Change, append_change};
use livejoin_progress::Version;
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

pub(crate) use self::changed_columns::ChangedColumns;
pub(crate) use self::changes::ChangeBatch;
pub(crate) use self::filled_keys::PositionRange;
pub(crate) use self::history::{Cursor, History, RecordId, Update};
use self::index::Index;
pub(crate) use self::index_definition::{IndexDefinition, SortPosition};
pub(crate) use self::index_key::{ColumnSet, IndexKey};
pub(crate) use self::layout::Layout;
pub(crate) use self::narrow_rows::ColumnMask;
pub(crate) use self::probes::KeyProbes;
pub(crate) use self::range_read::{RangeRead, ReadOutcome};
pub(crate) use self::requests::{KeyDemand, Miss};
pub(crate) use self::residency::{Residency, SharedResidency};
pub(crate) use self::shared_rows::SharedRows;
pub(crate) use self::sparse_read::LoadedRange;
pub(crate) use self::truncation::{MergeDemand, MergedStarts};
use self::watchers::Watchers;
use self::widening::Widening;
pub use self::widening::WideningOutcome;
use crate::collections::{BATCH_LENGTH, HashIndex, MultiIndex, Slot, SlotAllocator, prefetch_front};
use crate::hash::KeyedHasher;
use crate::stored_row::StoredRow;

/// A row's slot, its entry in the primary index, and that among the changed keys.
const ROW_OVERHEAD_BYTES: usize = 64;
/// The entry of a row of a large key in one index.
const INDEX_ENTRY_BYTES: usize = 96;

pub(crate) struct Arrangement {
    /// Has the columns of new rows. A deploy can only remove some, and a widening adds others.
    layout: Arc<Layout>,
    widening: Option<Box<Widening>>,
    /// Those of a narrow row. `None` if there are no such rows.
    narrow_columns: Option<ColumnMask>,
    rows: Vec<Option<StoredRow>>,
    slots: SlotAllocator,
    primary_index: HashIndex,
    /// Scans refer to an index by its number, so a removed index leaves `None`.
    indexes: Vec<Option<Index>>,
    row_bytes: usize,
    pub history: History,
    /// The version of the load or of the newest record. `None` while loading.
    pub newest_version: Option<Version>,
    /// The version of its entry in the compaction queue, if it has one.
    pub queued_version: Option<Version>,
    /// The plan instances that every update activates.
    pub readers: SmallVec<[Slot; 6]>,
    /// The other instances, with the keys that they read.
    watchers: Watchers,
    /// `None` unless the input is stored, in which case `rows` may be any subset that it allows.
    pub residency: Option<Box<Residency>>,
}

impl Arrangement {
    pub fn new(layout: Arc<Layout>) -> Self {
        Self {
            narrow_columns: layout.find_narrow_columns(),
            rows: Vec::new(),
            slots: SlotAllocator::default(),
            primary_index: HashIndex::default(),
            indexes: layout.iter_indexes().map(|definition| Some(Index::new(definition.clone(), false))).collect(),
            row_bytes: 0,
            history: History::new(Version::INITIAL, 0),
            newest_version: None,
            queued_version: None,
            readers: SmallVec::new(),
            watchers: Watchers::default(),
            residency: None,
            widening: None,
            layout,
        }
    }

    /// Returns an arrangement that is loading, with the same columns and indexes.
    pub fn create_empty_copy(&self) -> Self {
        let copy_index = |index: &Option<Index>| Some(Index::new(index.as_ref()?.definition.clone(), false));
        Self { indexes: self.indexes.iter().map(copy_index).collect(), ..Self::new(self.layout.clone()) }
    }

    pub fn finish_load(&mut self, version: Version, oldest_position: u64) {
        self.newest_version = Some(version);
        self.history = History::new(version, oldest_position);
    }

    /// Makes this a stored input, with no row that differs from its base.
    pub fn attach_base(&mut self, residency: Residency) {
        residency.shared.row_bytes.update(|bytes| bytes + self.row_bytes);
        self.residency = Some(Box::new(residency));
    }

    pub fn into_rows(mut self) -> Vec<Option<StoredRow>> {
        self.set_row_bytes(0);
        if let Some(residency) = &mut self.residency {
            residency.take_unmerged_parts();
            residency.set_change_overhead_bytes(0);
        }
        self.rows
    }

    pub fn get_row_count(&self) -> usize {
        self.slots.get_used_count()
    }

    /// Returns the most memory that a changed row typically occupies besides its values.
    #[inline]
    pub fn estimate_row_overhead_bytes(&self) -> usize {
        ROW_OVERHEAD_BYTES + INDEX_ENTRY_BYTES * self.indexes.len()
    }

    /// As `get_allocated_bytes`, in constant time, and without unused capacity.
    pub fn estimate_used_bytes(&self) -> usize {
        self.row_bytes + self.get_row_count() * self.estimate_row_overhead_bytes()
    }

    /// Returns the bytes of the newest rows and their indexes.
    pub fn get_allocated_bytes(&self) -> usize {
        self.row_bytes
            + self.residency.as_ref().map_or(0, |residency| residency.get_allocated_bytes())
            + self.rows.capacity() * size_of::<Option<StoredRow>>()
            + self.primary_index.get_allocated_bytes()
            + self.indexes.iter().flatten().map(Index::get_allocated_bytes).sum::<usize>()
    }

    /// Returns the number of an index. If it is missing, reads and `build_indexes` build it from the stored rows.
    pub fn ensure_index(&mut self, definition: &Arc<IndexDefinition>) -> usize {
        let is_match = |index: &Option<Index>| index.as_ref().is_some_and(|index| index.definition == *definition);
        self.indexes.iter().position(is_match).unwrap_or_else(|| {
            self.indexes.push(Some(Index::new(definition.clone(), !self.rows.is_empty())));
            self.indexes.len() - 1
        })
    }

    /// Removes the indexes that `layout` does not list, and adds its other ones. It must have only readable columns.
    pub fn replace_indexes(&mut self, layout: &Layout) {
        let mut missing_definitions: FxHashSet<&IndexDefinition> = layout.iter_indexes().map(Arc::as_ref).collect();
        for index in &mut self.indexes {
            index.take_if(|index| !missing_definitions.remove(&*index.definition));
        }
        let definitions = layout.iter_indexes().filter(|definition| missing_definitions.contains(&***definition));
        self.indexes.extend(definitions.map(|definition| Some(Index::new(definition.clone(), !self.rows.is_empty()))));
    }

    /// Indexes further rows of a new index, and subtracts the work from `fuel`. Returns whether the index is built.
    pub fn build_index(&mut self, index_number: usize, hasher: &KeyedHasher, fuel: &mut usize) -> bool {
        self.indexes[index_number].as_mut().is_none_or(|index| index.build(&self.rows, hasher, fuel))
    }

    /// As `build_index`, for all indexes.
    pub fn build_indexes(&mut self, hasher: &KeyedHasher, fuel: &mut usize) -> bool {
        (0..self.indexes.len()).all(|index_number| self.build_index(index_number, hasher, fuel))
    }

    /// Returns whether every key of an index is small.
    #[inline]
    pub fn has_only_small_keys(&self, index_number: usize) -> bool {
        let index = self.get_index(index_number);
        index.first_unindexed_slot.is_none() && index.large_keys.is_empty()
    }

    /// Returns whether `visit_rows` can read a key that is filled. Any other key needs `read_range`.
    #[inline]
    pub fn is_key_small(&self, index_number: usize, hash: u32) -> bool {
        let index = self.get_index(index_number);
        index.first_unindexed_slot.is_none() && !index.large_keys.contains_key(&hash)
    }

    /// Visits a superset of the rows at `cursor` whose key has `hash`, in one step. The index must be built.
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
        match &self.get_index(index_number).slots {
            Some(slots) => self.visit_slots(slots.iter(hash), visit),
            None => {
                self.primary_index.find(hash, |slot| {
                    visit(self.get_row(slot));
                    false
                });
            }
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
    pub fn compact(
        &mut self,
        version: Version,
        released_rows: &mut Vec<[Option<StoredRow>; 2]>,
        buffer: &mut Vec<u8>,
    ) -> usize {
        let previous_bytes = self.history.get_retained_bytes();
        if let Some(residency) = &mut self.residency {
            residency.append_unmerged(&self.history, self.history.find_compacted_updates(version), buffer);
        }
        self.history.compact(version, |update| released_rows.push([update.old, update.new]));
        self.indexes.iter_mut().flatten().for_each(|index| index.compact(self.history.get_start()));
        previous_bytes - self.history.get_retained_bytes()
    }

    /// Returns the encoded changes that restore the rows at `position`, which the caller must apply next. Returns
    /// `None` without any change if the history does not reach back that far. Must follow `require_old_rows`.
    pub fn start_rewind(&mut self, position: u64) -> Option<Vec<u8>> {
        let (mut changes, mut restored_keys) = (Vec::new(), HashSet::new());
        for cursor in self.history.discard_positions_above(position)? {
            let (key, old) = (self.get_primary_key(cursor), &self.history.get_update(cursor).old);
            if restored_keys.insert(key) {
                let row = old.as_ref().map(|row| row.get_values().as_bytes());
                append_change(&mut changes, Change { position, key, row });
            }
        }
        Some(changes)
    }

    #[inline]
    fn iter_secondary_indexes(&self) -> impl Iterator<Item = (&IndexKey, &MultiIndex)> {
        self.indexes.iter().flatten().filter_map(|index| Some((&index.definition.key, index.slots.as_ref()?)))
    }

    #[inline]
    fn set_row_bytes(&mut self, row_bytes: usize) {
        if let Some(residency) = &self.residency {
            residency.shared.row_bytes.update(|total| total - self.row_bytes + row_bytes);
        }
        self.row_bytes = row_bytes;
    }

    #[inline]
    fn get_index(&self, index_number: usize) -> &Index {
        self.indexes[index_number].as_ref().expect("an index outlives its scans")
    }

    #[inline]
    fn get_index_mut(&mut self, index_number: usize) -> &mut Index {
        self.indexes[index_number].as_mut().expect("an index outlives its scans")
    }

    #[inline]
    fn get_row(&self, slot: Slot) -> &StoredRow {
        self.rows[slot as usize].as_ref().expect("an indexed slot holds a row")
    }
}
