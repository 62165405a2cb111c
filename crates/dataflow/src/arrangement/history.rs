//! The recent updates of one input, in order. They serve as the pending updates of lagging plans and as the undo log
//! for reads of older versions.

use std::collections::VecDeque;
use std::ops::Range;

use livejoin_progress::Version;

use super::{ChangedColumns, ColumnMask};
use crate::collections::prefetch_address;
use crate::stored_row::StoredRow;

/// The number of updates that an input received before some point. It identifies the input's state at that point.
pub(crate) type Cursor = u64;

pub(crate) struct Update {
    pub position: u64,
    pub old: Option<StoredRow>,
    pub new: Option<StoredRow>,
    pub changed_columns: ChangedColumns,
}

impl Update {
    /// Visits (either row, old row, new row) once if `is_same_key`, and otherwise as a delete and an insert.
    #[inline]
    pub fn visit_changes<'a>(
        &'a self,
        is_same_key: impl FnOnce(&StoredRow, &StoredRow) -> bool,
        mut visit: impl FnMut(&'a StoredRow, Option<&'a StoredRow>, Option<&'a StoredRow>),
    ) {
        let (mut old, new) = (self.old.as_ref(), self.new.as_ref());
        if let Some(old) = old.take_if(|old| !new.is_some_and(|new| is_same_key(old, new))) {
            visit(old, Some(old), None);
        }
        if let Some(new) = new {
            visit(new, old, Some(new));
        }
    }

    /// Returns `None` for a delete of a row that is not in memory.
    pub fn get_primary_key(&self) -> Option<&[u8]> {
        self.new.as_ref().or(self.old.as_ref()).map(StoredRow::get_key)
    }

    /// A new row is counted by the arrangement, and then by the update that replaces it. In a stored input, only the
    /// history keeps an inserted row from being merged and evicted, so the insert counts it too.
    fn get_retained_bytes(&self, is_stored: bool) -> usize {
        let row = self.old.as_ref().or(self.new.as_ref().filter(|_| is_stored));
        size_of::<Self>() + row.map_or(0, StoredRow::get_allocated_bytes)
    }
}

/// A commit record, with the end of the record before it in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RecordId {
    pub version: Version,
    pub previous: Version,
}

struct Record {
    id: RecordId,
    start: Cursor,
    /// The value of `History::appended_bytes` before this record.
    start_bytes: usize,
}

pub(crate) struct History {
    updates: VecDeque<Update>,
    /// Only records that have updates.
    records: VecDeque<Record>,
    start: Cursor,
    appended_bytes: usize,
    /// The version of the state at `start`.
    compacted_version: Version,
    /// The records up to this version may each combine several of the log, so no plan can start below it.
    combined_version: Version,
    /// The oldest position whose state can be read.
    oldest_position: u64,
    /// Below these, rows lack the columns that a [widening](super::widening) has added.
    widened_version: Version,
    widened_position: u64,
}

impl History {
    pub fn new(version: Version, oldest_position: u64) -> Self {
        let (updates, records) = Default::default();
        Self {
            updates,
            records,
            start: 0,
            appended_bytes: 0,
            compacted_version: version,
            combined_version: version,
            oldest_position,
            widened_version: Version::INITIAL,
            widened_position: 0,
        }
    }

    pub fn get_start(&self) -> Cursor {
        self.start
    }

    #[inline]
    pub fn get_end(&self) -> Cursor {
        self.start + self.updates.len() as u64
    }

    /// Returns the oldest version from which later records can be replayed.
    pub fn get_oldest_version(&self) -> Version {
        self.compacted_version.max(self.combined_version)
    }

    /// Returns the oldest version at which a hydration can read.
    pub fn get_oldest_readable_version(&self) -> Version {
        self.get_oldest_version().max(self.widened_version)
    }

    /// Leaves the states below `version` and `position` only to the plans that are already running.
    pub fn restrict_reads(&mut self, version: Version, position: u64) {
        self.widened_version = version;
        self.widened_position = position;
    }

    pub fn get_compacted_version(&self) -> Version {
        self.compacted_version
    }

    pub fn set_combined_version(&mut self, version: Version) {
        self.combined_version = version;
    }

    pub fn get_first_record_version(&self) -> Option<Version> {
        self.records.front().map(|record| record.id.version)
    }

    /// Returns the version of the record that contains the first `update_count` updates or the last of fewer.
    pub fn find_version_of_prefix(&self, update_count: usize) -> Option<Version> {
        let last_index = update_count.min(self.updates.len()).checked_sub(1)?;
        Some(self.get_record_of(self.start + last_index as Cursor).version)
    }

    pub fn get_oldest_position(&self) -> u64 {
        self.oldest_position
    }

    /// Resolves an update. The row does not count toward the retained bytes.
    pub fn set_old_row(&mut self, cursor: Cursor, row: StoredRow) {
        self.updates[(cursor - self.start) as usize].old = Some(row);
    }

    /// Replaces the new row of an update by one with further columns.
    pub fn set_new_row(&mut self, cursor: Cursor, row: StoredRow) {
        self.updates[(cursor - self.start) as usize].new = Some(row);
    }

    #[inline]
    pub fn get_update(&self, cursor: Cursor) -> &Update {
        &self.updates[(cursor - self.start) as usize]
    }

    /// Yields those of `updates` that may concern a reader of `columns`.
    #[inline]
    pub fn iter_relevant_updates(&self, updates: Range<Cursor>, columns: ColumnMask) -> impl Iterator<Item = &Update> {
        updates.map(|cursor| self.get_update(cursor)).filter(move |update| update.changed_columns.may_affect(columns))
    }

    /// Starts loading the newest updates, and what `append_update` writes.
    #[inline]
    pub fn prefetch_end(&self) {
        self.records.back().into_iter().for_each(prefetch_neighborhood);
        self.updates.back().into_iter().for_each(prefetch_neighborhood);
    }

    /// Starts loading what `compact` reads first.
    #[inline]
    pub fn prefetch_start(&self) {
        self.records.front().into_iter().for_each(prefetch_neighborhood);
        self.updates.front().into_iter().for_each(prefetch_neighborhood);
    }

    /// Starts loading the old and new rows of `updates`.
    #[inline]
    pub fn prefetch_rows(&self, updates: Range<Cursor>) {
        for update in updates.map(|cursor| self.get_update(cursor)) {
            [&update.old, &update.new].into_iter().flatten().for_each(StoredRow::prefetch);
        }
    }

    /// Returns the increase of the retained bytes.
    #[inline]
    pub fn append_update(&mut self, id: RecordId, update: Update, is_stored: bool) -> usize {
        let previous_bytes = self.appended_bytes;
        if self.records.back().is_none_or(|record| record.id.version != id.version) {
            self.records.push_back(Record { id, start: self.get_end(), start_bytes: self.appended_bytes });
            self.appended_bytes += size_of::<Record>();
        }
        self.appended_bytes += update.get_retained_bytes(is_stored);
        self.updates.push_back(update);
        self.appended_bytes - previous_bytes
    }

    /// Returns the updates of the record at `version`. The range ends at the state of `version`, and may be empty.
    #[inline]
    pub fn find_updates(&self, version: Version) -> Range<Cursor> {
        let record_count = self.count_records_through(version);
        let end = self.records.get(record_count).map_or(self.get_end(), |record| record.start);
        let record = self.records.get(record_count.wrapping_sub(1)).filter(|record| record.id.version == version);
        record.map_or(end, |record| record.start)..end
    }

    #[inline]
    pub fn find_record_after(&self, version: Version) -> Option<RecordId> {
        self.records.get(self.count_records_through(version)).map(|record| record.id)
    }

    /// Returns the record that contains the update at `cursor`.
    pub fn get_record_of(&self, cursor: Cursor) -> RecordId {
        self.records[self.records.partition_point(|record| record.start <= cursor) - 1].id
    }

    /// Returns the cursor after the commit at `position`, unless that state was compacted.
    pub fn find_position(&self, position: u64) -> Option<Cursor> {
        let update_count = self.updates.partition_point(|update| update.position <= position);
        (position >= self.oldest_position.max(self.widened_position)).then_some(self.start + update_count as u64)
    }

    /// Returns the end of those of `updates` that are at or below `position`.
    pub fn find_commit_end(&self, updates: Range<Cursor>, position: u64) -> Cursor {
        if updates.is_empty() || self.get_update(updates.end - 1).position <= position {
            return updates.end;
        }
        updates.start.max(self.start + self.updates.partition_point(|update| update.position <= position) as Cursor)
    }

    pub fn get_retained_bytes(&self) -> usize {
        self.get_bytes_from(0)
    }

    /// Returns the updates that `compact` would discard.
    pub fn find_compacted_updates(&self, version: Version) -> Range<Cursor> {
        let first_kept = self.records.iter().find(|record| record.id.version > version);
        self.start..first_kept.map_or(self.get_end(), |record| record.start)
    }

    /// Discards the records at or below `version`, and passes their updates to `release_update`.
    pub fn compact(&mut self, version: Version, mut release_update: impl FnMut(Update)) {
        while let Some(record) = self.records.pop_front_if(|record| record.id.version <= version) {
            self.compacted_version = self.compacted_version.max(record.id.version);
        }
        let start = self.records.front().map_or(self.get_end(), |record| record.start);
        for update in self.updates.drain(..(start - self.start) as usize) {
            self.oldest_position = update.position;
            release_update(update);
        }
        self.start = start;
        shrink_if_sparse(&mut self.updates);
        shrink_if_sparse(&mut self.records);
    }

    /// Lowers the positions above `position` to it and returns those updates, unless that state was compacted. The
    /// caller appends their inverse at `position` too, so that no position names a state between the two.
    pub fn discard_positions_above(&mut self, position: u64) -> Option<Range<Cursor>> {
        let index = (self.find_position(position)? - self.start) as usize;
        self.updates.range_mut(index..).for_each(|update| update.position = position);
        Some(self.start + index as Cursor..self.get_end())
    }

    fn get_bytes_from(&self, record_index: usize) -> usize {
        self.records.get(record_index).map_or(0, |record| self.appended_bytes - record.start_bytes)
    }

    #[inline]
    fn count_records_through(&self, version: Version) -> usize {
        let is_included = |record: &Record| record.id.version <= version;
        // Plans that keep up ask about the newest records.
        match self.records.iter().rev().take(4).position(is_included) {
            Some(later_count) => self.records.len() - later_count,
            None => self.records.partition_point(is_included),
        }
    }
}

/// Starts loading `element` and the adjacent cache lines, which hold its neighbors in a queue.
#[inline]
fn prefetch_neighborhood<T>(element: &T) {
    for offset in [-64, 0, 64, 128] {
        prefetch_address(std::ptr::from_ref(element).wrapping_byte_offset(offset));
    }
}

fn shrink_if_sparse<T>(queue: &mut VecDeque<T>) {
    if queue.capacity() > 4 * queue.len() + 8 {
        queue.shrink_to(2 * queue.len());
    }
}
