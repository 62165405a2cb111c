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
    fn find_preceding(&self, position: &[u8]) -> Option<PositionRange> {
        let (start, end) = self.0.range::<[u8], _>((Bound::Unbounded, Bound::Included(position))).next_back()?;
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

/// How much of a key memory holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Coverage {
    Empty,
    Partial,
    Whole,
}

/// The flags of a key, of which at least `FILLED` or `COUNTED` is set.
#[derive(Clone, Copy, PartialEq)]
struct KeyFlags(u8);

/// Some or all of the key is filled.
const FILLED: u8 = 1;
/// Only its ranges in `partial_keys` are.
const PARTIAL: u8 = 2;
/// Memory holds every row of the whole key at least as a narrow one.
const COUNTED: u8 = 4;
/// The filled part was read since eviction last considered it.
const FILLED_READ: u8 = 8;
/// The same for the narrow rows.
const COUNTED_READ: u8 = 16;

impl TableValue for KeyFlags {
    const VACANT: Self = Self(0);
}

impl KeyFlags {
    #[inline]
    fn has_any(self, flags: u8) -> bool {
        self.0 & flags != 0
    }

    #[inline]
    fn get_coverage(self) -> Coverage {
        match (self.has_any(FILLED), self.has_any(PARTIAL)) {
            (false, _) => Coverage::Empty,
            (true, true) => Coverage::Partial,
            (true, false) => Coverage::Whole,
        }
    }
}

/// Keys are identified by their keyed hashes, as rows are. One lookup gives the whole state of a key.
#[derive(Default)]
pub(super) struct FilledKeys {
    keys: KeyTable<KeyFlags>,
    partial_keys: FxHashMap<KeyHash, RangeSet>,
}

impl FilledKeys {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    #[inline]
    pub fn is_partial(&self, hash: KeyHash) -> bool {
        self.partial_keys.contains_key(&hash)
    }

    #[inline]
    pub fn is_whole(&self, hash: KeyHash) -> bool {
        self.get_coverage(hash).0 == Coverage::Whole
    }

    /// Also returns whether the key is counted.
    #[inline]
    pub fn get_coverage(&self, hash: KeyHash) -> (Coverage, bool) {
        let flags = self.keys.find_value(hash).copied().unwrap_or(KeyFlags::VACANT);
        (flags.get_coverage(), flags.has_any(COUNTED))
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.keys.get_allocated_bytes()
    }

    /// Yields each filled key with false, and each counted one with true.
    pub fn list_keys(&self) -> impl Iterator<Item = (KeyHash, bool)> {
        self.keys.iter_entries().flat_map(|(hash, flags)| {
            [FILLED, COUNTED].into_iter().filter(move |&flag| flags.has_any(flag)).map(move |it| (hash, it == COUNTED))
        })
    }

    #[inline]
    pub fn prefetch_key(&self, hash: KeyHash) {
        self.keys.prefetch_key(hash);
    }

    pub fn reserve_keys(&mut self, key_count: usize) {
        self.keys.reserve(key_count);
    }

    /// Notes a read of the key, or of its narrow rows if it `is_counted`, and returns how much of that memory holds.
    #[inline]
    pub fn record_read(&mut self, hash: KeyHash, is_counted: bool) -> Coverage {
        let Some(flags) = self.keys.find_value_mut(hash) else { return Coverage::Empty };
        if is_counted && (flags.has_any(COUNTED) || flags.get_coverage() == Coverage::Whole) {
            flags.0 |= COUNTED | COUNTED_READ;
            return Coverage::Whole;
        }
        // A count of a key that takes several responses keeps the ranges that it has so far.
        if flags.has_any(FILLED) {
            flags.0 |= FILLED_READ;
        }
        flags.get_coverage()
    }

    /// Returns whether the key, or its narrow rows if it `is_counted`, were read since the last call.
    pub fn take_recent_read(&mut self, hash: KeyHash, is_counted: bool) -> bool {
        let read_flag = if is_counted { COUNTED_READ } else { FILLED_READ };
        let Some(flags) = self.keys.find_value_mut(hash).filter(|flags| flags.has_any(read_flag)) else { return false };
        flags.0 &= !read_flag;
        true
    }

    /// Returns the filled range of a partial key that contains `position`.
    pub fn find_range(&self, hash: KeyHash, position: &[u8]) -> Option<PositionRange> {
        let range = self.partial_keys.get(&hash)?.find_preceding(position)?;
        range.end.as_ref().is_none_or(|end| position < &end[..]).then_some(range)
    }

    /// If it `is_counted`, only the narrow rows of the key are in memory.
    #[inline]
    pub fn insert_whole_key(&mut self, hash: KeyHash, is_counted: bool) {
        let added_flags = if is_counted { COUNTED | COUNTED_READ } else { FILLED | FILLED_READ };
        let flags = self.keys.ensure_value(hash, KeyFlags(added_flags));
        flags.0 |= added_flags;
        if !is_counted && flags.has_any(PARTIAL) {
            flags.0 &= !PARTIAL;
            self.partial_keys.remove(&hash);
        }
    }

    pub fn insert_range(&mut self, hash: KeyHash, range: PositionRange) {
        if range == PositionRange::WHOLE_KEY || self.is_whole(hash) {
            return self.insert_whole_key(hash, false);
        }
        self.keys.ensure_value(hash, KeyFlags(FILLED)).0 |= FILLED | PARTIAL | FILLED_READ;
        let ranges = self.partial_keys.entry(hash).or_default();
        ranges.insert(range);
        if ranges.iter().next() == Some(PositionRange::WHOLE_KEY) {
            self.insert_whole_key(hash, false);
        }
    }

    /// Keeps only the filled parts of a key that lie in one of `ranges`.
    pub fn retain_ranges(&mut self, hash: KeyHash, ranges: Vec<PositionRange>) {
        if !self.clear_flags(hash, FILLED | PARTIAL | FILLED_READ) {
            return;
        }
        let partial_ranges = self.partial_keys.remove(&hash);
        if ranges.is_empty() {
            return;
        }
        let filled = partial_ranges.map_or(vec![PositionRange::WHOLE_KEY], |it| it.iter().collect());
        for range in ranges {
            let first = filled.partition_point(|filled| filled.end.as_ref().is_some_and(|end| *end <= range.start));
            let parts = filled[first..].iter().map(|filled| filled.intersect(&range));
            parts.take_while(|part| !part.is_empty()).for_each(|part| self.insert_range(hash, part));
        }
    }

    pub fn remove_counted_key(&mut self, hash: KeyHash) {
        self.clear_flags(hash, COUNTED | COUNTED_READ);
    }

    pub fn shrink_if_sparse(&mut self) {
        self.keys.shrink_if_sparse();
    }

    /// Returns whether the key had any of `cleared_flags`.
    fn clear_flags(&mut self, hash: KeyHash, cleared_flags: u8) -> bool {
        let Some(flags) = self.keys.find_value_mut(hash).filter(|it| it.has_any(cleared_flags)) else { return false };
        match flags.0 & !cleared_flags {
            0 => _ = self.keys.remove_key(hash),
            remaining_flags => flags.0 = remaining_flags,
        }
        true
    }
}
