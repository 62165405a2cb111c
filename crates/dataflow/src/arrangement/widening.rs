//! Adds columns to the rows of an arrangement while its plans keep running.
//!
//! A *widening* has a version `V`. Every later change keeps the further columns, and every row without such a change is
//! replaced by its row in a snapshot at `V`. Both have the same readable columns, so no plan or index notices that. Operators keep
//! the rows that they hold, as they do across an update of a column that they do not read.
//!
//! A stored input then continues from that snapshot as its base, as after a merge. The rows that fills have taken from the
//! previous base in the meantime are read again.
//!
//! The old rows in the history stay as they are. So the states before the end of a widening remain readable only for the running
//! plans: no hydration, evaluation or rewind may start at one of them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use livejoin_data::{Change, ChangeReader};
use livejoin_progress::Version;
use rustc_hash::FxHashMap;

use super::fills::BaseRow;
use super::requests::REQUEST_START_COUNT_MAX;
use super::{Arrangement, Cursor, IndexDefinition, IndexKey, Layout};
use crate::Limits;
use crate::collections::Slot;
use crate::hash::{KeyHash, KeyedHasher};
use crate::storage::{IndexEntry, ReadRequest, ReadResponse, StoredIndex};

/// The `ReadRequest::index_number` of the requests for outdated rows, which fill no index.
pub(super) const WIDENING_INDEX_NUMBER: usize = usize::MAX;

#[derive(Clone, Copy, PartialEq, Eq)]
enum BaseState {
    /// Fills lack the further columns. An input that is not stored has no fills.
    Previous,
    Replaced,
    /// The base is replaced, and a request for outdated rows is unanswered.
    AwaitingResponse,
}

pub(super) struct Widening {
    /// The columns that all rows have. `Arrangement::layout` has those of new rows.
    readable_layout: Arc<Layout>,
    version: Version,
    /// The first update above `version`, once there is one.
    first_later_update: Option<Cursor>,
    /// The newest update of each row, by the hash of its primary key, except for `unlisted_updates`.
    last_updates: FxHashMap<KeyHash, Cursor>,
    unlisted_updates: Range<Cursor>,
    /// The slots that a fill from the previous base has visited, since the snapshot's row for them was passed.
    outdated_slots: BTreeSet<Slot>,
    base_state: BaseState,
    /// Whether a row of the snapshot has differed from the one in memory in a readable column.
    has_mismatch: bool,
}

/// What [`Dataflow::try_finish_widening`](crate::Dataflow::try_finish_widening) has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WideningOutcome {
    Finished,
    /// A read is pending, after which the call must be repeated.
    AwaitingRows,
    /// The snapshot contradicts the rows in memory, so the input must be dropped.
    Mismatch,
}

impl Widening {
    /// Notes the update at `cursor`, which belongs to the record at `version`.
    pub fn record_update(&mut self, primary_hash: KeyHash, cursor: Cursor, version: Version) {
        self.last_updates.insert(primary_hash, cursor);
        if version > self.version {
            self.first_later_update.get_or_insert(cursor);
        }
    }

    pub fn record_fill(&mut self, slots: &[Slot]) {
        if self.base_state == BaseState::Previous {
            self.outdated_slots.extend(slots);
        }
    }

    fn has_later_update(&self, primary_hash: KeyHash) -> bool {
        self.last_updates.get(&primary_hash).zip(self.first_later_update).is_some_and(|(last, first)| *last >= first)
    }
}

impl Arrangement {
    /// Returns the columns that all rows have, in memory and in the base.
    pub fn get_readable_layout(&self) -> &Arc<Layout> {
        self.widening.as_ref().map_or(&self.layout, |widening| &widening.readable_layout)
    }

    /// Replaces the readable layout by one without further columns.
    pub fn narrow_layout(&mut self, layout: Arc<Layout>) {
        let readable_layout = self.widening.as_mut().map_or(&mut self.layout, |it| &mut it.readable_layout);
        let dropped_columns = readable_layout.get_column_mask().remove_columns(layout.get_column_mask());
        *readable_layout = layout;
        self.narrow_columns = self.narrow_columns.map(|columns| columns.remove_columns(dropped_columns));
    }

    /// `layout` must have all readable columns, and the arrangement no record above `version`.
    pub fn start_widening(&mut self, layout: Arc<Layout>, version: Version) {
        assert!(self.widening.is_none() && self.newest_version <= Some(version), "cannot widen at {version}");
        let readable_layout = std::mem::replace(&mut self.layout, layout);
        // An index of an earlier application may have one of the further columns.
        self.replace_indexes(&readable_layout);
        self.widening = Some(Box::new(Widening {
            readable_layout,
            version,
            first_later_update: None,
            last_updates: FxHashMap::default(),
            unlisted_updates: self.history.get_start()..self.history.get_end(),
            outdated_slots: BTreeSet::new(),
            base_state: BaseState::Previous,
            has_mismatch: false,
        }));
    }

    pub fn cancel_widening(&mut self) {
        if let Some(widening) = self.widening.take() {
            self.layout = widening.readable_layout;
        }
    }

    /// Visits updates from before the widening, and subtracts them from `fuel`. Returns whether none is left.
    pub fn list_earlier_updates(&mut self, fuel: &mut usize, hasher: &KeyedHasher) -> bool {
        let widening = self.widening.as_mut().expect("the input has a widening");
        let updates = &mut widening.unlisted_updates;
        updates.start = updates.start.max(self.history.get_start());
        for cursor in updates.by_ref().take(*fuel) {
            *fuel -= 1;
            if let Some(row) = &self.history.get_update(cursor).new {
                let last_update = widening.last_updates.entry(hasher.hash_bytes(row.get_key())).or_insert(cursor);
                *last_update = cursor.max(*last_update);
            }
        }
        updates.is_empty()
    }

    /// Takes rows of the snapshot, and replaces those that are in memory and have no later update.
    pub fn widen_rows<'a>(&mut self, rows: impl Iterator<Item = Change<'a>>, hasher: &KeyedHasher) {
        let mut widening = self.widening.take().expect("the input has a widening");
        let mut buffer = Vec::new();
        for BaseRow { key, values } in rows.map(|change| BaseRow::from_change(change, hasher)) {
            let Some(slot) = self.find_slot(key) else { continue };
            widening.outdated_slots.remove(&slot);
            let old = self.get_row(slot);
            if old.is_narrow() || widening.has_later_update(key.hash) {
                continue;
            }
            let new = self.layout.create_row(key.bytes, values, &mut buffer);
            if !widening.readable_layout.has_equal_columns(old, &new) {
                widening.has_mismatch = true;
                continue;
            }
            self.set_row_bytes(self.row_bytes - old.get_allocated_bytes() + new.get_allocated_bytes());
            // A read at an older cursor recognizes the new row of an update by its address.
            if let Some(&cursor) = widening.last_updates.get(&key.hash).filter(|it| **it >= self.history.get_start()) {
                self.history.set_new_row(cursor, new.clone());
            }
            self.rows[slot as usize] = Some(new);
        }
        self.widening = Some(widening);
    }

    /// Returns the newest record at or below the version of the widening that is still in the history.
    pub fn find_last_earlier_record(&self) -> Option<Version> {
        let end = self.history.find_updates(self.widening.as_ref()?.version).end;
        (end > self.history.get_start()).then(|| self.history.get_record_of(end - 1).version)
    }

    /// Makes the snapshot the base. The history must have no record at or below its version, and no merge may be running.
    pub fn replace_base(&mut self) {
        assert!(self.find_last_earlier_record().is_none(), "the base must not be newer than the history");
        let widening = self.widening.as_mut().expect("the input has a widening");
        widening.base_state = BaseState::Replaced;
        let base_end = widening.first_later_update.unwrap_or(self.history.get_end());
        self.residency.as_mut().expect("only a stored input has a base").discard_unmerged_updates(base_end);
        self.finish_merge();
    }

    /// Must follow all rows of the snapshot, which are unchanged since `last_change_position`, and any `replace_base`.
    pub fn try_finish_widening(
        &mut self,
        last_change_position: u64,
        limits: &Limits,
        hasher: &KeyedHasher,
    ) -> WideningOutcome {
        self.request_outdated_rows(limits, hasher);
        let widening = self.widening.as_ref().expect("the input has a widening");
        if widening.has_mismatch {
            return WideningOutcome::Mismatch;
        }
        if widening.base_state == BaseState::AwaitingResponse {
            return WideningOutcome::AwaitingRows;
        }
        match self.newest_version.filter(|version| *version > widening.version) {
            Some(version) => self.history.restrict_reads(version, version.position),
            None => self.history.restrict_reads(widening.version, last_change_position),
        }
        self.widening = None;
        WideningOutcome::Finished
    }

    fn request_outdated_rows(&mut self, limits: &Limits, hasher: &KeyedHasher) {
        let widening = self.widening.as_mut().filter(|widening| widening.base_state == BaseState::Replaced);
        let Some((widening, residency)) = widening.zip(self.residency.as_ref()) else { return };
        let mut starts = Vec::new();
        while starts.len() < REQUEST_START_COUNT_MAX
            && let Some(slot) = widening.outdated_slots.pop_first()
        {
            let row = self.rows[slot as usize].as_ref().filter(|row| !row.is_narrow());
            let key = row.map(|row| row.get_key()).filter(|key| !widening.has_later_update(hasher.hash_bytes(key)));
            starts.extend(key.map(|key| IndexEntry { key: key.to_vec(), position: Vec::new() }));
        }
        if starts.is_empty() {
            return;
        }
        widening.base_state = BaseState::AwaitingResponse;
        let definition = Arc::new(IndexDefinition::from_key(IndexKey::Primary, limits));
        let index = StoredIndex { definition, hasher: *hasher };
        residency.shared.requests.borrow_mut().push_back(ReadRequest {
            starts,
            index_number: WIDENING_INDEX_NUMBER,
            generation: residency.generation,
            ..ReadRequest::new(residency.input, index, IndexEntry::default(), 1)
        });
    }

    /// Takes the answer to a request of `request_outdated_rows`, unless that widening was cancelled.
    pub(super) fn accept_outdated_rows(
        &mut self,
        request: &ReadRequest,
        response: &ReadResponse,
        hasher: &KeyedHasher,
    ) {
        if self.residency.as_ref().is_none_or(|residency| residency.generation != request.generation)
            || self.widening.as_ref().is_none_or(|widening| widening.base_state != BaseState::AwaitingResponse)
        {
            return;
        }
        self.widen_rows(ChangeReader::new(&response.rows), hasher);
        let mut unanswered_starts = Vec::from_iter(request.starts.iter().map(Some));
        response.iter_ranges().for_each(|range| unanswered_starts[range.start_index] = None);
        let find_slot = |start: &IndexEntry| self.find_slot(hasher.hash_key(&start.key));
        let slots = Vec::from_iter(unanswered_starts.into_iter().flatten().filter_map(find_slot));
        let widening = self.widening.as_mut().expect("checked above");
        widening.outdated_slots.extend(slots);
        widening.base_state = BaseState::Replaced;
    }
}
