//! Tuples in `ORDER BY` order, with ties broken by row id.
//!
//! Each element holds the first 16 bytes of its sort key, so a search rarely reads a stored row.

use bumpalo::Bump;
use livejoin_data::{EncodedValue, Row, SortOrder, append_sort_key};
use livejoin_sql::plan::SortKey;

use super::Buffers;
use crate::arrangement::SortPosition;
use crate::collections::Sequence;
use crate::tuple::{Environment, Location, RowId, Scalar, Source, Tuple};

const PREFIX_BYTES: usize = 16;

/// An error value takes the earliest position that any value has, so a limit drops its row only if no value would keep it.
const ERROR_SORT_KEY: u8 = 0;

pub(crate) type SortedRows = Sequence<SortedRow>;

#[derive(Clone)]
pub(crate) struct SortedRow {
    pub sort_prefix: SortPrefix,
    pub id: RowId,
    pub tuple: Tuple,
}

pub(crate) type SortPrefix = (u64, u64);

impl SortedRow {
    pub fn new(sort_key: &[u8], id: RowId, tuple: Tuple) -> Self {
        let mut bytes = [0; PREFIX_BYTES];
        let length = sort_key.len().min(PREFIX_BYTES);
        bytes[..length].copy_from_slice(&sort_key[..length]);
        Self { sort_prefix: read_prefix(&bytes), id, tuple }
    }
}

/// The sorted input of an operator that needs only its first rows. The pages below that operator read accordingly.
#[derive(Clone, Copy)]
pub(crate) struct LimitedRows<'a> {
    pub order: &'a RowOrder,
    pub rows: &'a SortedRows,
    /// Only this many first rows are in `order`, and count toward `required_count`.
    pub sorted_count: usize,
    /// May exceed the length of `rows`.
    pub required_count: usize,
}

impl LimitedRows<'_> {
    pub fn find_position(&self, index: usize) -> Option<SortPosition> {
        self.rows.get(index).filter(|_| index < self.sorted_count).map(|row| self.order.compute_position(row))
    }
}

#[inline]
fn read_prefix(padded_key: &[u8]) -> SortPrefix {
    let read_word = |offset: usize| u64::from_be_bytes(*padded_key[offset..].first_chunk().expect("the key is padded"));
    (read_word(0), read_word(8))
}

#[derive(Clone, PartialEq)]
pub(crate) struct SortColumn {
    /// Reads only the tuple.
    pub value: Scalar,
    pub order: SortOrder,
}

impl SortColumn {
    pub fn new(value: Scalar, key: &SortKey) -> Self {
        Self {
            value,
            order: SortOrder {
                descending: key.is_descending,
                nulls_first: key.is_nulls_first,
                collation: key.collation,
            },
        }
    }

    #[inline]
    fn append_value_key(&self, output: &mut Vec<u8>, value: EncodedValue<'_>) {
        match value.is_unreadable() {
            true => output.push(ERROR_SORT_KEY),
            false => append_sort_key(output, value.decode(), &self.value.data_type, self.order),
        }
    }

    #[cold]
    fn append_computed_key(&self, output: &mut Vec<u8>, tuple: &[Source]) {
        let arena = Bump::new();
        match (Environment { binding: &None, tuple }).evaluate(&self.value, &arena) {
            Ok(value) => append_sort_key(output, value, &self.value.data_type, self.order),
            Err(_) => output.push(ERROR_SORT_KEY),
        }
    }
}

#[derive(Clone, Default, PartialEq)]
pub(crate) struct RowOrder(pub Vec<SortColumn>);

impl RowOrder {
    #[inline]
    pub fn append_sort_key(&self, output: &mut Vec<u8>, tuple: &[Source]) {
        for column in &self.0 {
            match column.value.as_column() {
                Some(location) => column.append_value_key(output, location.read(tuple)),
                None => column.append_computed_key(output, tuple),
            }
        }
    }

    /// Returns whether it sorts only by columns, and by no collation that takes long.
    pub fn is_plain(&self) -> bool {
        self.0.iter().all(|column| column.value.as_column().is_some() && column.order.collation.is_c())
    }

    /// As `append_sort_key`, for the tuple of only `row`. The order must be plain.
    #[inline]
    pub fn append_plain_sort_key(&self, output: &mut Vec<u8>, row: Row<'_>) {
        for column in &self.0 {
            let location = column.value.as_column().expect("the order is plain");
            column.append_value_key(output, row.get_encoded(location.column as usize));
        }
    }

    /// Returns true only if the sort keys are equal.
    #[inline]
    pub fn is_unchanged(&self, old: &[Source], new: &[Source]) -> bool {
        self.0.iter().all(|column| column.value.as_column().is_some_and(|location| location.is_unchanged(old, new)))
    }

    /// Returns the size of the sorted columns, without encoding them.
    #[inline]
    pub fn estimate_key_bytes(&self, tuple: &[Source]) -> usize {
        let locations = self.0.iter().filter_map(|column| column.value.as_column());
        locations.map(|location| location.read(tuple).as_bytes().len()).sum()
    }

    pub fn list_locations(&self) -> Vec<Location> {
        let mut locations = Vec::new();
        self.0.iter().for_each(|column| column.value.visit_columns(&mut |location, _| locations.push(*location)));
        locations
    }

    pub fn compute_position(&self, row: &SortedRow) -> SortPosition {
        let mut bytes = Vec::new();
        self.append_sort_key(&mut bytes, &row.tuple);
        bytes.extend_from_slice(&row.id.to_be_bytes());
        SortPosition::from_vec(bytes)
    }

    /// Returns the index that a row has or would have in `rows`, and its sort prefix.
    pub fn find_index(
        &self,
        rows: &SortedRows,
        id: RowId,
        tuple: &[Source],
        Buffers { bytes: key, other_bytes: other_key, computed_bytes, .. }: &mut Buffers,
    ) -> (usize, SortPrefix) {
        rows.prefetch_root();
        let (key_length, prefix) = self.encode_padded_key(tuple, key);
        *computed_bytes += key_length;
        let index = rows.find_partition_point(|row| {
            // Sort keys are prefix-free, so a key that fits the prefix equals every key with the same prefix.
            if key_length <= PREFIX_BYTES || row.sort_prefix != prefix || row.id == id {
                return (row.sort_prefix, row.id) < (prefix, id);
            }
            other_key.clear();
            self.append_sort_key(other_key, &row.tuple);
            (other_key.as_slice(), row.id) < (&key[..key_length], id)
        });
        (index, prefix)
    }

    /// Returns the index that a row with the encoded `sort_key` has or would have in `rows`.
    pub fn find_encoded_index(&self, rows: &SortedRows, id: RowId, sort_key: &[u8], buffer: &mut Vec<u8>) -> usize {
        let prefix = SortedRow::new(sort_key, id, Tuple::EMPTY).sort_prefix;
        rows.find_partition_point(|row| {
            if sort_key.len() <= PREFIX_BYTES || row.sort_prefix != prefix {
                return (row.sort_prefix, row.id) < (prefix, id);
            }
            buffer.clear();
            self.append_sort_key(buffer, &row.tuple);
            (buffer.as_slice(), row.id) < (sort_key, id)
        })
    }

    /// Replaces `key` by the sort key followed by zeros. Returns the length without them, and the prefix.
    #[inline]
    fn encode_padded_key(&self, tuple: &[Source], key: &mut Vec<u8>) -> (usize, SortPrefix) {
        key.clear();
        self.append_sort_key(key, tuple);
        let key_length = key.len();
        key.extend_from_slice(&[0; PREFIX_BYTES]);
        (key_length, read_prefix(key))
    }
}
