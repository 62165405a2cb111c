//! The recent updates of one input, in order. They serve as the pending updates of lagging plans and as the undo log
//! for reads of older versions.

use std::collections::VecDeque;
use std::ops::Range;

use livejoin_progress::Version;

use crate::collections::prefetch_address;
use crate::stored_row::StoredRow;

/// The number of updates that an input received before some point. It identifies the input's state at that point.
pub(crate) type Cursor = u64;

pub(crate) struct Update {
    pub position: u64,
    pub old: Option<StoredRow>,
    pub new: Option<StoredRow>,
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

    /// A new row is counted by the arrangement, and then by the update that replaces it.
    fn get_retained_bytes(&self) -> usize {
        size_of::<Self>() + self.old.as_ref().map_or(0, StoredRow::get_allocated_bytes)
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
    /// The oldest version from which later records can be replayed.
    oldest_version: Version,
    /// The oldest position whose state can be read.
    oldest_position: u64,
}

impl History {
    pub fn new(oldest_version: Version, oldest_position: u64) -> Self {
        let (updates, records) = Default::default();
        Self { updates, records, start: 0, appended_bytes: 0, oldest_version, oldest_position }
    }

    pub fn get_start(&self) -> Cursor {
        self.start
    }

    #[inline]
    pub fn get_end(&self) -> Cursor {
        self.start + self.updates.len() as u64
    }

    pub fn get_oldest_version(&self) -> Version {
        self.oldest_version
    }

    #[inline]
    pub fn get_update(&self, cursor: Cursor) -> &Update {
        &self.updates[(cursor - self.start) as usize]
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
    pub fn append_update(&mut self, id: RecordId, update: Update) -> usize {
        let previous_bytes = self.appended_bytes;
        if self.records.back().is_none_or(|record| record.id.version != id.version) {
            self.records.push_back(Record { id, start: self.get_end(), start_bytes: self.appended_bytes });
            self.appended_bytes += size_of::<Record>();
        }
        self.appended_bytes += update.get_retained_bytes();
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

    /// Returns the cursor after the commit at `position`, unless that state was compacted.
    pub fn find_position(&self, position: u64) -> Option<Cursor> {
        let update_count = self.updates.partition_point(|update| update.position <= position);
        (position >= self.oldest_position).then_some(self.start + update_count as u64)
    }

    pub fn get_retained_bytes(&self) -> usize {
        self.get_bytes_from(0)
    }

    /// Returns the bytes that the records above `version` retain.
    pub fn get_bytes_after(&self, version: Version) -> usize {
        self.get_bytes_from(self.count_records_through(version))
    }

    /// Discards the records at or below `version`, and appends their rows to `released_rows`.
    pub fn compact(&mut self, version: Version, released_rows: &mut Vec<[Option<StoredRow>; 2]>) {
        while let Some(record) = self.records.pop_front_if(|record| record.id.version <= version) {
            self.oldest_version = self.oldest_version.max(record.id.version);
        }
        let start = self.records.front().map_or(self.get_end(), |record| record.start);
        let updates = self.updates.drain(..(start - self.start) as usize);
        released_rows.extend(updates.map(|Update { position, old, new }| {
            self.oldest_position = position;
            [old, new]
        }));
        self.start = start;
        shrink_if_sparse(&mut self.updates);
        shrink_if_sparse(&mut self.records);
    }

    /// Lowers the positions above `position` to it and returns those updates, unless that state was compacted. The
    /// caller appends their inverse at `position` too, so that no position names a state between the two.
    pub fn discard_positions_above(&mut self, position: u64) -> Option<impl Iterator<Item = &Update>> {
        let index = (self.find_position(position)? - self.start) as usize;
        self.updates.range_mut(index..).for_each(|update| update.position = position);
        Some(self.updates.range(index..))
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
