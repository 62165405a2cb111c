//! Changes to a result, and whole results.

use std::ops::Range;

use livejoin_data::{Datum, EncodedValue, Row, append_datum};
use rustc_hash::FxHashMap;

use crate::Limits;

/// An opaque identifier of a result row. It is the same on every replica, and discloses no value. Two rows of the
/// largest result have the same key with a probability below 1e-19.
pub type RowKey = [u8; 12];

/// A row's key, and its index in one result. An unordered result has an order too, which is the same on every replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IndexedKey {
    pub key: RowKey,
    pub index: u32,
}

/// The difference between two results of one view. A whole result is its difference from the empty result, with the
/// inserted rows in result order. A key appears at most once among the inserted, updated and deleted rows.
///
/// Inserted rows have their index after the change, and all others their index before it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Delta {
    bytes: Vec<u8>,
    /// Each range of `bytes` is a row.
    inserted: Vec<(IndexedKey, Range<usize>)>,
    /// Each range of `bytes` is a row in which column indexes and values alternate.
    updated: Vec<(IndexedKey, Range<usize>)>,
    pub deleted: Vec<IndexedKey>,
    /// Each with its index after the change. The other rows keep their order.
    pub moved: Vec<(IndexedKey, u32)>,
    /// The number of rows after the change.
    pub row_count: u32,
    /// The keyed checksum of the query, the parameters, and the keys, values and order of the rows after the change.
    pub checksum: u64,
}

impl Delta {
    pub fn iter_inserted(&self) -> impl ExactSizeIterator<Item = (IndexedKey, Row<'_>)> {
        self.inserted.iter().map(|(key, range)| (*key, Row::new(&self.bytes[range.clone()])))
    }

    /// Returns the index and new value of each changed column of each updated row.
    pub fn iter_updated(
        &self,
    ) -> impl ExactSizeIterator<Item = (IndexedKey, impl Iterator<Item = (usize, Datum<'_>)>)> {
        self.updated.iter().map(|(key, range)| {
            let mut datums = Row::new(&self.bytes[range.clone()]).iter();
            (*key, std::iter::from_fn(move || Some((datums.next()?.as_integer()? as usize, datums.next()?))))
        })
    }

    pub fn is_empty(&self) -> bool {
        self.inserted.is_empty() && self.updated.is_empty() && self.deleted.is_empty() && self.moved.is_empty()
    }

    /// Returns the length of the longest among the lists of inserted, updated, deleted and moved rows.
    #[inline]
    pub fn get_longest_list_length(&self) -> usize {
        self.inserted.len().max(self.updated.len()).max(self.deleted.len()).max(self.moved.len())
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
        let mut copy_rows = |rows: &[(IndexedKey, Range<usize>)]| {
            let copy_row = |(key, source): &(IndexedKey, Range<usize>)| {
                bytes.extend_from_slice(&self.bytes[source.clone()]);
                (*key, bytes.len() - source.len()..bytes.len())
            };
            rows[clamp(rows.len())].iter().map(copy_row).collect()
        };
        let (inserted, updated) = (copy_rows(&self.inserted), copy_rows(&self.updated));
        let deleted = self.deleted[clamp(self.deleted.len())].to_vec();
        let moved = self.moved[clamp(self.moved.len())].to_vec();
        Self { bytes, inserted, updated, deleted, moved, ..Self::default() }
    }

    /// Returns the size of the inserted and updated values.
    pub fn get_value_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Returns the difference between two whole results of one view, with as few moved rows as possible.
    pub fn between(old: &Self, new: &Self) -> Self {
        let mut delta = Self { row_count: new.row_count, checksum: new.checksum, ..Self::default() };
        let mut old_rows: FxHashMap<_, _> = old.iter_inserted().map(|(key, row)| (key.key, (key, row))).collect();
        let mut common_indexes: Vec<(u32, u32)> = Vec::new();
        for (new_key, row) in new.iter_inserted() {
            let Some((old_key, old_row)) = old_rows.remove(&new_key.key) else {
                delta.add_inserted_row(new_key, row.iter_encoded());
                continue;
            };
            let columns = row.iter_encoded().zip(old_row.iter_encoded()).enumerate();
            let changed_columns = columns.filter(|(_, (new, old))| new != old).map(|(column, (new, _))| (column, new));
            delta.add_updated_row(|| old_key, changed_columns);
            common_indexes.push((old_key.index, new_key.index));
        }
        delta.deleted = old.iter_inserted().map(|(key, _)| key).filter(|key| old_rows.contains_key(&key.key)).collect();
        let unmoved = find_longest_increasing_subsequence(&common_indexes);
        let moved = common_indexes.iter().filter(|indexes| unmoved.binary_search(indexes).is_err());
        delta.moved = moved.map(|&(old_index, new_index)| (old.inserted[old_index as usize].0, new_index)).collect();
        delta
    }

    pub(crate) fn clear(&mut self) {
        self.bytes.clear();
        self.inserted.clear();
        self.updated.clear();
        self.deleted.clear();
        self.moved.clear();
    }

    /// Sets the index after the change of the moved or inserted row with the given ordinal in its list.
    pub(crate) fn set_final_index(&mut self, is_moved: bool, ordinal: usize, index: u32) {
        *if is_moved { &mut self.moved[ordinal].1 } else { &mut self.inserted[ordinal].0.index } = index;
    }

    #[inline]
    pub(crate) fn add_inserted_row<'a>(&mut self, key: IndexedKey, values: impl Iterator<Item = EncodedValue<'a>>) {
        let start = self.bytes.len();
        values.for_each(|value| self.bytes.extend_from_slice(value.as_bytes()));
        self.inserted.push((key, start..self.bytes.len()));
    }

    /// Adds nothing if `changed_columns` is empty.
    #[inline]
    pub(crate) fn add_updated_row<'a>(
        &mut self,
        compute_key: impl FnOnce() -> IndexedKey,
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
