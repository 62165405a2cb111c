//! The keys and ranges of one index for which memory holds every row of a stored input.

use std::cmp::Ordering;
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

    #[inline]
    pub fn is_before_end(&self, position: &[u8]) -> bool {
        self.end.as_ref().is_none_or(|end| position < &end[..])
    }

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

/// The first bytes of a position, or a lower bound on them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct PositionPrefix([u8; POSITION_PREFIX_BYTES]);

const POSITION_PREFIX_BYTES: usize = 7;

impl PositionPrefix {
    /// Returns a bound that is at most every position with `sort_key`. Appends to that.
    #[inline]
    pub fn from_sort_key(sort_key: &mut Vec<u8>) -> Self {
        sort_key.extend_from_slice(&[0; POSITION_PREFIX_BYTES]);
        Self(*sort_key.first_chunk().expect("the key is padded"))
    }

    /// Returns the positions below it.
    #[inline]
    pub fn to_range(self) -> PositionRange {
        PositionRange { start: SortPosition::new(), end: Some(SortPosition::from_slice(&self.0)) }
    }
}

impl Ord for PositionPrefix {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let to_number = |&Self([a, b, c, d, e, f, g]): &Self| u64::from_be_bytes([0, a, b, c, d, e, f, g]);
        to_number(self).cmp(&to_number(other))
    }
}

impl PartialOrd for PositionPrefix {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// How much of a key memory holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Coverage {
    Empty,
    /// The positions below this one. See [`super::truncation`].
    Truncated(PositionPrefix),
    Partial,
    Whole,
}

#[derive(Clone, Copy, PartialEq)]
struct KeyState {
    /// At least `FILLED` or `COUNTED` is set.
    flags: u8,
    /// Meaningless unless the key is `TRUNCATED`.
    truncated_end: PositionPrefix,
}

/// Some or all of the key is filled.
const FILLED: u8 = 1;
/// Only its ranges in `partial_keys` are.
const PARTIAL: u8 = 2;
/// Only its positions below `truncated_end` are. It excludes `PARTIAL`, which takes about 40 times the memory.
const TRUNCATED: u8 = 4;
/// Memory holds every row of the whole key at least as a narrow one.
const COUNTED: u8 = 8;
/// The filled part was read since eviction last considered it.
const FILLED_READ: u8 = 16;
/// The same for the narrow rows.
const COUNTED_READ: u8 = 32;

impl TableValue for KeyState {
    const VACANT: Self = Self::from_flags(0);
}

impl KeyState {
    const fn from_flags(flags: u8) -> Self {
        Self { flags, truncated_end: PositionPrefix([0; POSITION_PREFIX_BYTES]) }
    }

    #[inline]
    fn has_any(self, flags: u8) -> bool {
        self.flags & flags != 0
    }

    #[inline]
    fn get_coverage(self) -> Coverage {
        match self.flags & (FILLED | PARTIAL | TRUNCATED) {
            0 => Coverage::Empty,
            FILLED => Coverage::Whole,
            _ if self.has_any(TRUNCATED) => Coverage::Truncated(self.truncated_end),
            _ => Coverage::Partial,
        }
    }
}

/// Keys are identified by their keyed hashes, as rows are. One lookup gives the whole state of a key.
#[derive(Default)]
pub(super) struct FilledKeys {
    keys: KeyTable<KeyState>,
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
        let state = self.keys.find_value(hash).copied().unwrap_or(KeyState::VACANT);
        (state.get_coverage(), state.has_any(COUNTED))
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.keys.get_allocated_bytes()
    }

    /// Yields each filled key with false, and each counted one with true.
    pub fn list_keys(&self) -> impl Iterator<Item = (KeyHash, bool)> {
        self.keys.iter_entries().flat_map(|(hash, state)| {
            [FILLED, COUNTED].into_iter().filter(move |&flag| state.has_any(flag)).map(move |it| (hash, it == COUNTED))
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
        let Some(state) = self.keys.find_value_mut(hash) else { return Coverage::Empty };
        if is_counted && (state.has_any(COUNTED) || state.get_coverage() == Coverage::Whole) {
            state.flags |= COUNTED | COUNTED_READ;
            return Coverage::Whole;
        }
        // A count of a key that takes several responses keeps the ranges that it has so far.
        if state.has_any(FILLED) {
            state.flags |= FILLED_READ;
        }
        state.get_coverage()
    }

    /// Returns whether the key, or its narrow rows if it `is_counted`, were read since the last call.
    pub fn take_recent_read(&mut self, hash: KeyHash, is_counted: bool) -> bool {
        let read_flag = if is_counted { COUNTED_READ } else { FILLED_READ };
        let Some(state) = self.keys.find_value_mut(hash).filter(|state| state.has_any(read_flag)) else { return false };
        state.flags &= !read_flag;
        true
    }

    /// Returns the filled range of a partial key that contains `position`.
    pub fn find_range(&self, hash: KeyHash, position: &[u8]) -> Option<PositionRange> {
        let range = self.partial_keys.get(&hash)?.find_preceding(position)?;
        range.is_before_end(position).then_some(range)
    }

    /// If it `is_counted`, only the narrow rows of the key are in memory.
    #[inline]
    pub fn insert_whole_key(&mut self, hash: KeyHash, is_counted: bool) {
        let added_flags = if is_counted { COUNTED | COUNTED_READ } else { FILLED | FILLED_READ };
        let state = self.keys.ensure_value(hash, KeyState::from_flags(added_flags));
        state.flags |= added_flags;
        if !is_counted && state.has_any(PARTIAL | TRUNCATED) {
            state.flags &= !(PARTIAL | TRUNCATED);
            self.partial_keys.remove(&hash);
        }
    }

    /// Fills the positions below `end`.
    #[inline]
    pub fn insert_truncated_key(&mut self, hash: KeyHash, end: PositionPrefix) {
        let new_state = KeyState { flags: FILLED | TRUNCATED | FILLED_READ, truncated_end: end };
        let state = self.keys.ensure_value(hash, new_state);
        match state.get_coverage() {
            Coverage::Empty => *state = KeyState { flags: state.flags | new_state.flags, ..new_state },
            Coverage::Truncated(previous_end) if previous_end == end => state.flags |= FILLED_READ,
            _ => self.insert_range(hash, end.to_range()),
        }
    }

    pub fn insert_range(&mut self, hash: KeyHash, range: PositionRange) {
        let (coverage, _) = self.get_coverage(hash);
        if range == PositionRange::WHOLE_KEY || coverage == Coverage::Whole {
            return self.insert_whole_key(hash, false);
        }
        let state = self.keys.ensure_value(hash, KeyState::from_flags(FILLED));
        state.flags = state.flags & !TRUNCATED | FILLED | PARTIAL | FILLED_READ;
        let ranges = self.partial_keys.entry(hash).or_default();
        if let Coverage::Truncated(end) = coverage {
            ranges.insert(end.to_range());
        }
        ranges.insert(range);
        if ranges.iter().next() == Some(PositionRange::WHOLE_KEY) {
            self.insert_whole_key(hash, false);
        }
    }

    /// Keeps only the filled parts of a key that lie in one of `ranges`.
    pub fn retain_ranges(&mut self, hash: KeyHash, ranges: Vec<PositionRange>) {
        let (coverage, _) = self.get_coverage(hash);
        self.clear_flags(hash, FILLED | PARTIAL | TRUNCATED | FILLED_READ);
        let filled = match coverage {
            Coverage::Partial => self.partial_keys.remove(&hash).expect("a partial key has ranges").iter().collect(),
            _ if ranges.is_empty() => return,
            Coverage::Empty => return,
            Coverage::Truncated(end) => vec![end.to_range()],
            Coverage::Whole => vec![PositionRange::WHOLE_KEY],
        };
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

    fn clear_flags(&mut self, hash: KeyHash, cleared_flags: u8) {
        let Some(state) = self.keys.find_value_mut(hash) else { return };
        match state.flags & !cleared_flags {
            0 => _ = self.keys.remove_key(hash),
            remaining_flags => state.flags = remaining_flags,
        }
    }
}
