//! The keys and ranges of one index for which memory holds every row of a stored input.

use std::collections::BTreeMap;
use std::ops::Bound;

use rustc_hash::FxHashMap;

use super::SortPosition;
use crate::collections::{KeyTable, TableValue};
use crate::hash::KeyHash;

/// From an inclusive start to an exclusive end, or to the end of the key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct PositionRange {
    pub start: SortPosition,
    pub end: Option<SortPosition>,
}

impl PositionRange {
    pub const WHOLE_KEY: Self = Self { start: SortPosition::new_const(), end: None };

    fn is_empty(&self) -> bool {
        self.end.as_ref().is_some_and(|end| *end <= self.start)
    }

    fn intersect(&self, other: &Self) -> Self {
        let end = self.end.iter().chain(&other.end).min().cloned();
        Self { start: (&self.start).max(&other.start).clone(), end }
    }
}

/// The end of each range by its start. Invariant: the ranges neither overlap nor touch, and none is empty.
#[derive(Default)]
struct RangeSet(BTreeMap<SortPosition, Option<SortPosition>>);

impl RangeSet {
    /// Returns the last range that starts at or before `position`.
    fn find_preceding(&self, position: &SortPosition) -> Option<PositionRange> {
        let (start, end) =
            self.0.range::<SortPosition, _>((Bound::Unbounded, Bound::Included(position))).next_back()?;
        Some(PositionRange { start: start.clone(), end: end.clone() })
    }

    fn insert(&mut self, mut range: PositionRange) {
        if range.is_empty() {
            return;
        }
        let preceding = self.find_preceding(&range.start);
        if let Some(preceding) = preceding.filter(|it| it.end.as_ref().is_none_or(|end| *end >= range.start)) {
            range.start = preceding.start;
        }
        let bounds =
            (Bound::Included(range.start.clone()), range.end.clone().map_or(Bound::Unbounded, Bound::Included));
        for (_, end) in self.0.extract_if(bounds, |_, _| true) {
            range.end = range.end.zip(end).map(|(left, right)| left.max(right));
        }
        self.0.insert(range.start, range.end);
    }

    fn iter(&self) -> impl Iterator<Item = PositionRange> {
        self.0.iter().map(|(start, end)| PositionRange { start: start.clone(), end: end.clone() })
    }
}

/// Whether a key was read since eviction last considered it.
#[derive(Clone, Copy, PartialEq)]
enum Recency {
    Vacant,
    Unread,
    Read,
}

impl TableValue for Recency {
    const VACANT: Self = Self::Vacant;
}

/// Keys are identified by their keyed hashes, as rows are.
#[derive(Default)]
pub(super) struct FilledKeys {
    /// Every key that is filled wholly or partly.
    keys: KeyTable<Recency>,
    partial_keys: FxHashMap<KeyHash, RangeSet>,
}

impl FilledKeys {
    #[inline]
    pub fn is_partial(&self, hash: KeyHash) -> bool {
        self.partial_keys.contains_key(&hash)
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    pub fn is_whole(&self, hash: KeyHash) -> bool {
        self.keys.find_value(hash).is_some() && !self.is_partial(hash)
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.keys.get_allocated_bytes()
    }

    pub fn list_keys(&self) -> impl Iterator<Item = KeyHash> {
        self.keys.iter_hashes()
    }

    #[inline]
    pub fn prefetch_key(&self, hash: KeyHash) {
        self.keys.prefetch_key(hash);
    }

    /// Notes a read of the key. Returns false if no part of it is filled.
    #[inline]
    pub fn record_read(&mut self, hash: KeyHash) -> bool {
        self.keys.find_value_mut(hash).map(|recency| *recency = Recency::Read).is_some()
    }

    /// Returns whether the key was read since the last call.
    pub fn take_recent_read(&mut self, hash: KeyHash) -> bool {
        self.keys.find_value_mut(hash).is_some_and(|it| std::mem::replace(it, Recency::Unread) == Recency::Read)
    }

    /// Returns the filled range that contains a position. Computes that only for a partial key.
    #[inline]
    pub fn find_range(&self, hash: KeyHash, get_position: impl FnOnce() -> SortPosition) -> Option<PositionRange> {
        let Some(ranges) = self.partial_keys.get(&hash) else {
            return self.keys.find_value(hash).is_some().then_some(PositionRange::WHOLE_KEY);
        };
        let position = get_position();
        ranges.find_preceding(&position).filter(|range| range.end.as_ref().is_none_or(|end| position < *end))
    }

    pub fn insert_range(&mut self, hash: KeyHash, range: PositionRange) {
        let was_filled = self.record_read(hash);
        self.keys.ensure_value(hash, Recency::Read);
        let ranges = self.partial_keys.remove(&hash);
        if range == PositionRange::WHOLE_KEY || (was_filled && ranges.is_none()) {
            return;
        }
        let mut ranges = ranges.unwrap_or_default();
        ranges.insert(range);
        if ranges.iter().next() != Some(PositionRange::WHOLE_KEY) {
            self.partial_keys.insert(hash, ranges);
        }
    }

    /// Keeps only the parts of a key that lie in one of `ranges`.
    pub fn retain_ranges(&mut self, hash: KeyHash, ranges: Vec<PositionRange>) {
        if !self.keys.remove_key(hash) {
            return;
        }
        let filled = self.partial_keys.remove(&hash).map_or(vec![PositionRange::WHOLE_KEY], |it| it.iter().collect());
        for range in ranges {
            let first = filled.partition_point(|filled| filled.end.as_ref().is_some_and(|end| *end <= range.start));
            let parts = filled[first..].iter().map(|filled| filled.intersect(&range));
            parts.take_while(|part| !part.is_empty()).for_each(|part| self.insert_range(hash, part));
        }
    }

    pub fn shrink_if_sparse(&mut self) {
        self.keys.shrink_if_sparse();
    }
}
