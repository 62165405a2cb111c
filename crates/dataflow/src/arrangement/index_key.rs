//! The columns by which an index groups rows.

use std::collections::BTreeSet;
use std::ops::Range;

use livejoin_data::Table;
use smallvec::SmallVec;

use crate::bytes::are_bytes_equal;
use crate::hash::KeyedHasher;
use crate::stored_row::StoredRow;

/// Ascending column indexes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ColumnSet(SmallVec<[u32; 4]>);

impl FromIterator<usize> for ColumnSet {
    fn from_iter<I: IntoIterator<Item = usize>>(columns: I) -> Self {
        Self(BTreeSet::from_iter(columns).into_iter().map(|column| column as u32).collect())
    }
}

impl ColumnSet {
    pub fn iter_columns(&self) -> impl Iterator<Item = u32> {
        self.0.iter().copied()
    }

    fn encode_key<'a>(&self, row: &StoredRow, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        buffer.clear();
        self.0.iter().for_each(|&column| row.get_column(column).append_key(buffer));
        buffer
    }

    /// Returns whether these columns have the same representation in two versions of a row.
    #[inline]
    pub fn is_unchanged(&self, old: &StoredRow, new: &StoredRow) -> bool {
        self.0
            .iter()
            .all(|&column| are_bytes_equal(old.get_column(column).as_bytes(), new.get_column(column).as_bytes()))
    }
}

/// The columns by which a scan selects rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum IndexKey {
    Primary,
    /// Empty for a full scan.
    Columns(ColumnSet),
    /// Adjacent columns whose row encoding is their key encoding, so that a key is a slice of its row.
    Slice(Range<u32>),
}

impl IndexKey {
    /// Returns the secondary key on `columns` of `table`.
    pub fn from_columns(columns: ColumnSet, table: &Table) -> Self {
        let is_verbatim = columns.0.iter().all(|&column| table.columns[column as usize].data_type.is_key_lossless());
        match columns.0[..] {
            [first, ..] if is_verbatim && columns.0.is_sorted_by(|left, right| left + 1 == *right) => {
                Self::Slice(first..first + columns.0.len() as u32)
            }
            _ => Self::Columns(columns),
        }
    }

    /// Returns the columns that a row must store for this key.
    pub fn list_columns(&self) -> Vec<u32> {
        match self {
            Self::Primary => Vec::new(),
            Self::Slice(columns) => columns.clone().collect(),
            Self::Columns(columns) => columns.0.to_vec(),
        }
    }

    /// Returns the key of `row`, encoded in `buffer` if necessary. It may contain NULL, which no lookup's key does.
    #[inline(always)]
    pub fn extract_key<'a>(&self, row: &'a StoredRow, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        match self {
            Self::Primary => row.get_key(),
            Self::Slice(columns) => row.get_columns(columns.clone()).as_bytes(),
            Self::Columns(columns) => columns.encode_key(row, buffer),
        }
    }

    #[inline]
    pub fn has_key(&self, row: &StoredRow, key: &[u8], buffer: &mut Vec<u8>) -> bool {
        are_bytes_equal(self.extract_key(row, buffer), key)
    }

    /// Returns whether two versions of a row have the same key. It may return false for equal keys.
    #[inline]
    pub fn is_unchanged(&self, old: &StoredRow, new: &StoredRow) -> bool {
        match self {
            Self::Primary => true,
            Self::Slice(columns) => are_bytes_equal(
                old.get_columns(columns.clone()).as_bytes(),
                new.get_columns(columns.clone()).as_bytes(),
            ),
            Self::Columns(columns) => columns.is_unchanged(old, new),
        }
    }

    #[inline]
    pub fn hash_row(&self, row: &StoredRow, hasher: &KeyedHasher, buffer: &mut Vec<u8>) -> u32 {
        hasher.hash_bytes(self.extract_key(row, buffer)) as u32
    }
}
