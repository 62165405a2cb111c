//! Changes to a result, and whole results.

use std::ops::Range;

use livejoin_data::{Datum, EncodedValue, Row, append_datum};
use rustc_hash::FxHashMap;

use crate::Limits;

/// An opaque identifier of a result row. It is the same on every replica, and discloses no value. Two rows of the
/// largest result have the same key with a probability below 1e-19.
pub type RowKey = [u8; 12];

/// The difference between two results of one view. A whole result is its difference from the empty result, with the
/// inserted rows in result order. A key appears at most once among the inserted, updated and deleted rows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Delta {
    bytes: Vec<u8>,
    /// Each range of `bytes` is a row.
    inserted: Vec<(RowKey, Range<usize>)>,
    /// Each range of `bytes` is a row in which column indexes and values alternate.
    updated: Vec<(RowKey, Range<usize>)>,
    pub deleted_keys: Vec<RowKey>,
    /// For an ordered result, the final index of each inserted or moved row, ascending. Other rows keep their order.
    pub indexes: Vec<(RowKey, u32)>,
    /// For an ordered result, the index before the change of each deleted or moved row, ascending.
    pub removed_indexes: Vec<u32>,
    /// The number of rows after the change.
    pub row_count: u32,
    /// The keyed checksum of the query, the parameters, and the keys, values and order of the rows after the change.
    pub checksum: u64,
}

impl Delta {
    pub fn iter_inserted(&self) -> impl ExactSizeIterator<Item = (RowKey, Row<'_>)> {
        self.inserted.iter().map(|(key, range)| (*key, Row::new(&self.bytes[range.clone()])))
    }

    /// Returns the index and new value of each changed column of each updated row.
    pub fn iter_updated(&self) -> impl ExactSizeIterator<Item = (RowKey, impl Iterator<Item = (usize, Datum<'_>)>)> {
        self.updated.iter().map(|(key, range)| {
            let mut datums = Row::new(&self.bytes[range.clone()]).iter();
            (*key, std::iter::from_fn(move || Some((datums.next()?.as_integer()? as usize, datums.next()?))))
        })
    }

    pub fn is_empty(&self) -> bool {
        self.inserted.is_empty() && self.updated.is_empty() && self.deleted_keys.is_empty() && self.indexes.is_empty()
    }

    /// Returns the length of the longest among the lists of inserted rows, updated rows, deleted keys and indexes.
    #[inline]
    pub fn get_longest_list_length(&self) -> usize {
        self.inserted.len().max(self.updated.len()).max(self.deleted_keys.len()).max(self.indexes.len())
    }

    /// Returns the elements of each list that one slice has, if the delta is too long or too wide for one.
    #[inline]
    pub fn find_slice_length(&self, limits: &Limits) -> Option<usize> {
        let length = self.get_longest_list_length();
        let has_slices =
            length > limits.slice_rows_max || (length > 1 && self.bytes.len() > limits.get_slice_bytes_max());
        has_slices.then(|| {
            let slice_count = self.bytes.len().div_ceil(limits.get_slice_bytes_max()).max(1);
            length.div_ceil(slice_count).min(limits.slice_rows_max)
        })
    }

    /// Returns the elements at `range` of each list. The other fields have their defaults.
    pub fn copy_slice(&self, range: Range<usize>) -> Self {
        let clamp = |length: usize| range.start.min(length)..range.end.min(length);
        let mut bytes = Vec::new();
        let mut copy_rows = |rows: &[(RowKey, Range<usize>)]| {
            let copy_row = |(key, source): &(RowKey, Range<usize>)| {
                bytes.extend_from_slice(&self.bytes[source.clone()]);
                (*key, bytes.len() - source.len()..bytes.len())
            };
            rows[clamp(rows.len())].iter().map(copy_row).collect()
        };
        let (inserted, updated) = (copy_rows(&self.inserted), copy_rows(&self.updated));
        let deleted_keys = self.deleted_keys[clamp(self.deleted_keys.len())].to_vec();
        let indexes = self.indexes[clamp(self.indexes.len())].to_vec();
        Self { bytes, inserted, updated, deleted_keys, indexes, ..Self::default() }
    }

    /// Returns the size of the inserted and updated values.
    pub fn get_value_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Returns the difference between two whole results of one view, with as few moved rows as possible.
    pub fn between(old: &Self, new: &Self) -> Self {
        let mut delta = Self { row_count: new.row_count, checksum: new.checksum, ..Self::default() };
        let mut old_rows: FxHashMap<_, _> =
            old.iter_inserted().zip(0..).map(|((key, row), index)| (key, (index, row))).collect();
        let mut common_indexes: Vec<(u32, u32)> = Vec::new();
        for ((key, row), new_index) in new.iter_inserted().zip(0..) {
            let Some((old_index, old_row)) = old_rows.remove(&key) else {
                delta.add_inserted_row(key, row.iter_encoded());
                continue;
            };
            let columns = row.iter_encoded().zip(old_row.iter_encoded()).enumerate();
            let changed_columns = columns.filter(|(_, (new, old))| new != old).map(|(column, (new, _))| (column, new));
            delta.add_updated_row(|| key, changed_columns);
            common_indexes.push((old_index, new_index));
        }
        delta.deleted_keys = old.iter_inserted().map(|(key, _)| key).filter(|key| old_rows.contains_key(key)).collect();
        let unmoved = find_longest_increasing_subsequence(&common_indexes);
        let is_old_unmoved = |index: &u32| unmoved.binary_search_by_key(index, |indexes| indexes.0).is_ok();
        let is_new_unmoved = |index: &u32| unmoved.binary_search_by_key(index, |indexes| indexes.1).is_ok();
        delta.removed_indexes = old.indexes.iter().map(|row| row.1).filter(|index| !is_old_unmoved(index)).collect();
        delta.indexes = new.indexes.iter().copied().filter(|(_, index)| !is_new_unmoved(index)).collect();
        delta
    }

    pub(crate) fn clear(&mut self) {
        self.bytes.clear();
        self.inserted.clear();
        self.updated.clear();
        self.deleted_keys.clear();
        self.indexes.clear();
        self.removed_indexes.clear();
    }

    #[inline]
    pub(crate) fn add_inserted_row<'a>(&mut self, key: RowKey, values: impl Iterator<Item = EncodedValue<'a>>) {
        let start = self.bytes.len();
        values.for_each(|value| self.bytes.extend_from_slice(value.as_bytes()));
        self.inserted.push((key, start..self.bytes.len()));
    }

    /// Adds nothing if `changed_columns` is empty.
    #[inline]
    pub(crate) fn add_updated_row<'a>(
        &mut self,
        compute_key: impl FnOnce() -> RowKey,
        changed_columns: impl Iterator<Item = (usize, EncodedValue<'a>)>,
    ) {
        let start = self.bytes.len();
        for (column, value) in changed_columns {
            append_datum(&mut self.bytes, Datum::Integer(column as i64));
            self.bytes.extend_from_slice(value.as_bytes());
        }
        if self.bytes.len() > start {
            self.updated.push((compute_key(), start..self.bytes.len()));
        }
    }
}

/// Returns a longest subsequence of `pairs` whose first components increase.
fn find_longest_increasing_subsequence(pairs: &[(u32, u32)]) -> Vec<(u32, u32)> {
    let (mut tails, mut predecessors) = (Vec::<usize>::new(), Vec::new());
    for (index, pair) in pairs.iter().enumerate() {
        let length = tails.partition_point(|&tail| pairs[tail].0 < pair.0);
        predecessors.push(tails[..length].last().copied());
        match tails.get_mut(length) {
            Some(tail) => *tail = index,
            None => tails.push(index),
        }
    }
    let indexes = std::iter::successors(tails.last().copied(), |&index| predecessors[index]);
    let mut subsequence: Vec<_> = indexes.map(|index| pairs[index]).collect();
    subsequence.reverse();
    subsequence
}
