//! Tuples in `ORDER BY` order, with ties broken by row id.
//!
//! Each element holds the first 16 bytes of its sort key, so a search rarely reads a stored row.

use livejoin_data::{DataType, SortOrder, append_sort_key};

use super::Buffers;
use crate::collections::Sequence;
use crate::tuple::{Location, RowId, Source, Tuple};

const PREFIX_BYTES: usize = 16;

pub(crate) type SortedRows = Sequence<SortedRow>;

#[derive(Clone)]
pub(crate) struct SortedRow {
    pub sort_prefix: SortPrefix,
    pub id: RowId,
    pub tuple: Tuple,
}

/// Two words instead of `u128`, whose alignment would pad every element.
pub(crate) type SortPrefix = (u64, u64);

pub(crate) struct SortColumn {
    pub location: Location,
    pub data_type: DataType,
    pub order: SortOrder,
}

#[derive(Default)]
pub(crate) struct RowOrder(pub Vec<SortColumn>);

impl RowOrder {
    #[inline]
    pub fn append_sort_key(&self, output: &mut Vec<u8>, tuple: &[Source]) {
        for column in &self.0 {
            append_sort_key(output, column.location.read(tuple).decode(), &column.data_type, column.order);
        }
    }

    #[inline]
    pub fn is_unchanged(&self, old: &[Source], new: &[Source]) -> bool {
        self.0.iter().all(|column| column.location.is_unchanged(old, new))
    }

    /// Returns the index that a row has or would have in `rows`, and its sort prefix.
    pub fn find_index(
        &self,
        rows: &SortedRows,
        id: RowId,
        tuple: &[Source],
        Buffers { bytes: key, other_bytes: other_key, .. }: &mut Buffers,
    ) -> (usize, SortPrefix) {
        rows.prefetch_root();
        let (key_length, prefix) = self.encode_padded_key(tuple, key);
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

    /// Costs one sort, which is several times cheaper than one insertion per row.
    pub fn sort_rows(
        &self,
        rows: impl Iterator<Item = (RowId, Tuple)>,
        Buffers { bytes: key, other_bytes: other_key, .. }: &mut Buffers,
    ) -> SortedRows {
        let create_row =
            |(id, tuple): (RowId, Tuple)| SortedRow { sort_prefix: self.encode_padded_key(&tuple, key).1, id, tuple };
        let mut rows: Vec<_> = rows.map(create_row).collect();
        rows.sort_unstable_by(|left, right| {
            left.sort_prefix.cmp(&right.sort_prefix).then_with(|| {
                self.encode_padded_key(&left.tuple, key);
                self.encode_padded_key(&right.tuple, other_key);
                (&*key, left.id).cmp(&(&*other_key, right.id))
            })
        });
        rows.into()
    }

    /// Replaces `key` by the sort key followed by zeros. Returns the length without them, and the prefix.
    #[inline]
    fn encode_padded_key(&self, tuple: &[Source], key: &mut Vec<u8>) -> (usize, SortPrefix) {
        key.clear();
        self.append_sort_key(key, tuple);
        let key_length = key.len();
        key.extend_from_slice(&[0; PREFIX_BYTES]);
        let read_word = |offset: usize| u64::from_be_bytes(*key[offset..].first_chunk().expect("the key is padded"));
        (key_length, (read_word(0), read_word(8)))
    }
}
