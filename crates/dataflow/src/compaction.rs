//! Discards the oldest records of all histories.
//!
//! A record has few updates per input, so a compaction takes several records of one input at a time. Its cache misses are
//! then those of the rows alone.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use livejoin_progress::Version;
use slab::Slab;
use smallvec::SmallVec;

use crate::arrangement::Arrangement;
use crate::collections::{BATCH_LENGTH, prefetch_value};
use crate::stored_row::StoredRow;

const RELEASED_ROWS_PER_BATCH: usize = 4 * BATCH_LENGTH;
const RETAINED_RELEASED_ROWS_MAX: usize = 1 << 14;

/// Above the byte limit, an input loses at most one part in this many of the positions that the histories span, and about
/// `EXCESS_UPDATES_MAX` updates.
const EXCESS_SPAN_DIVISOR: u64 = 32;
const EXCESS_UPDATES_MAX: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct QueueEntry {
    /// At or below that of the first record. The entry is outdated unless this is the arrangement's `queued_version`.
    version: Version,
    arrangement: usize,
}

#[derive(Default)]
pub(crate) struct Compactor {
    /// Has an entry for each arrangement with a record.
    queue: BinaryHeap<Reverse<QueueEntry>>,
    newest_position: u64,
    /// The old and new row of each discarded update. Empty between compactions.
    released_rows: Vec<[Option<StoredRow>; 2]>,
    buffer: Vec<u8>,
}

impl Compactor {
    #[inline]
    pub fn add_record(&mut self, number: usize, arrangement: &mut Arrangement, version: Version) {
        self.newest_position = version.position;
        if arrangement.queued_version.is_none() {
            arrangement.queued_version = Some(version);
            self.queue.push(Reverse(QueueEntry { version, arrangement: number }));
        }
    }

    /// Returns a lower bound on the version of every record in a history.
    pub fn get_oldest_version(&self) -> Option<Version> {
        self.queue.peek().map(|Reverse(entry)| entry.version)
    }

    /// Discards the records at or below `through`, and more until `history_bytes` fit `history_bytes_max`.
    pub fn compact_histories(
        &mut self,
        arrangements: &mut Slab<Arrangement>,
        through: Version,
        history_bytes: &mut usize,
        history_bytes_max: usize,
    ) {
        while self.queue.peek().is_some_and(|Reverse(entry)| entry.version <= through) {
            let mut pop_due_entry = || self.queue.peek_mut().filter(|it| it.0.version <= through).map(PeekMut::pop);
            let entries: SmallVec<[_; 2 * BATCH_LENGTH]> =
                (0..2 * BATCH_LENGTH).map_while(|_| pop_due_entry()).collect();
            let due_arrangements = entries.iter().filter_map(|Reverse(entry)| arrangements.get(entry.arrangement));
            due_arrangements.clone().for_each(prefetch_value);
            due_arrangements.for_each(|arrangement| {
                arrangement.history.prefetch_start();
                arrangement.prefetch_indexes();
            });
            for Reverse(entry) in entries {
                *history_bytes -= self.compact_entry(entry, arrangements, |_| through);
            }
            self.drop_released_rows();
        }
        while *history_bytes > history_bytes_max
            && let Some(Reverse(entry)) = self.queue.pop()
        {
            let span = self.newest_position.saturating_sub(entry.version.position);
            let span_end = Version::new(entry.version.timeline, entry.version.position + span / EXCESS_SPAN_DIVISOR);
            *history_bytes -= self.compact_entry(entry, arrangements, |arrangement| {
                arrangement.history.find_version_of_prefix(EXCESS_UPDATES_MAX).map_or(span_end, |it| it.min(span_end))
            });
            self.drop_released_rows();
        }
    }

    /// Discards the records of `arrangement` at or below `version`, and returns the bytes that they retained.
    pub fn compact_arrangement(&mut self, arrangement: &mut Arrangement, version: Version) -> usize {
        let released_bytes = arrangement.compact(version, &mut self.released_rows, &mut self.buffer);
        self.drop_released_rows();
        released_bytes
    }

    /// Compacts the arrangement of `entry` through the version that `choose_version` returns, and queues it again.
    fn compact_entry(
        &mut self,
        entry: QueueEntry,
        arrangements: &mut Slab<Arrangement>,
        choose_version: impl FnOnce(&Arrangement) -> Version,
    ) -> usize {
        let arrangement = arrangements.get_mut(entry.arrangement).filter(|it| it.queued_version == Some(entry.version));
        let Some(arrangement) = arrangement else { return 0 };
        let released_bytes =
            arrangement.compact(choose_version(arrangement), &mut self.released_rows, &mut self.buffer);
        arrangement.queued_version = arrangement.history.get_first_record_version();
        self.queue.extend(arrangement.queued_version.map(|version| Reverse(QueueEntry { version, ..entry })));
        released_bytes
    }

    /// Dropping a row reads its reference count.
    fn drop_released_rows(&mut self) {
        while !self.released_rows.is_empty() {
            let start = self.released_rows.len().saturating_sub(RELEASED_ROWS_PER_BATCH);
            self.released_rows[start..].as_flattened().iter().flatten().for_each(StoredRow::prefetch);
            self.released_rows.truncate(start);
        }
        self.released_rows.shrink_to(RETAINED_RELEASED_ROWS_MAX);
    }
}
