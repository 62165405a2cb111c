//! The deltas of one view that some cursor has not consumed.

use std::collections::VecDeque;
use std::ops::Range;

use livejoin_data::prefetch_address;
use livejoin_progress::Version;
use livejoin_protocol::view::ResultChange;
use rustc_hash::FxHashMap;

use crate::account::Charge;
use crate::engines::CursorId;

/// The capacity that an empty buffer keeps, so that the common case of one delta does not allocate.
const RETAINED_DELTA_COUNT: usize = 4;

pub struct Delta {
    pub version: Version,
    pub commit_unix_time_us: u64,
    pub change: ResultChange,
    /// Invariant: counts the attached cursors below `version`.
    pub reader_count: u32,
    /// Of each reader, if the delta is large.
    pub charges: Option<Box<FxHashMap<CursorId, Charge>>>,
}

impl Delta {
    pub(super) fn get_size_bytes(&self) -> usize {
        size_of::<Self>() + self.change.body.get_size_bytes()
    }
}

#[derive(Default)]
pub struct DeltaBuffer {
    /// In version order.
    deltas: VecDeque<Delta>,
    size_bytes: usize,
}

impl DeltaBuffer {
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn get_oldest_delta(&self) -> Option<&Delta> {
        self.deltas.front()
    }

    pub fn get_newest_delta(&self) -> Option<&Delta> {
        self.deltas.back()
    }

    pub fn find_delta_after(&self, version: Version) -> Option<&Delta> {
        self.deltas.get(self.deltas.partition_point(|delta| delta.version <= version))
    }

    /// Yields the deltas in `(after, through]`.
    pub fn iter_deltas(&self, after: Version, through: Version) -> impl DoubleEndedIterator<Item = &Delta> + Clone {
        self.deltas.range(self.find_indexes(after, through))
    }

    fn find_indexes(&self, after: Version, through: Version) -> Range<usize> {
        let start = self.deltas.partition_point(|delta| delta.version <= after);
        start..self.deltas.partition_point(|delta| delta.version <= through).max(start)
    }

    pub fn prefetch_deltas(&self) {
        prefetch_address(self.deltas.as_slices().0.as_ptr());
    }

    pub(super) fn push_delta(&mut self, delta: Delta) {
        self.size_bytes += delta.get_size_bytes();
        self.deltas.push_back(delta);
    }

    /// Records that `cursor` no longer needs the deltas in `(after, through]`, and returns the number of bytes freed.
    pub(super) fn release_deltas(&mut self, cursor: CursorId, after: Version, through: Version) -> usize {
        let indexes = self.find_indexes(after, through);
        if indexes.is_empty() {
            return 0;
        }
        for delta in self.deltas.range_mut(indexes) {
            delta.reader_count -= 1;
            if let Some(charges) = &mut delta.charges {
                charges.remove(&cursor);
            }
        }
        let mut freed_bytes = 0;
        while let Some(delta) = self.deltas.pop_front_if(|delta| delta.reader_count == 0) {
            freed_bytes += delta.get_size_bytes();
        }
        if self.deltas.is_empty() {
            self.deltas.shrink_to(RETAINED_DELTA_COUNT);
        }
        self.size_bytes -= freed_bytes;
        freed_bytes
    }
}
