//! Keeps only a few columns of the stored rows that are merely counted.
//!
//! A count needs its rows in memory only because a change does not name its old row. So a *counted* key holds *narrow*
//! rows: the columns of the indexes and of the counts' filters, with NULL for the others. A narrow row always equals its
//! base row in those columns, and is never the new row of an update.
//!
//! To every reader but such a count, a narrow row is not in memory:
//!
//! - A fill replaces it, in its slot or as the old row of an update, which stays unresolved until then. So a filled range
//!   has none, and a reader of a whole key needs no test. If a later deploy adds a key column that a narrow row lacks,
//!   the NULL in its key matches no lookup.
//! - Reads of ranges skip it, and a scan takes its update as an insert. Otherwise a sparse read could select it by a
//!   column that only appears NULL, and a later index could sort it into a filled range.

use livejoin_data::Row;

use super::Arrangement;
use super::layout::select_columns;
use crate::stored_row::StoredRow;

/// The bit that stands for all columns from its index on.
const HIGH_COLUMNS_BIT: usize = u64::BITS as usize - 1;

/// A set of columns, one bit each.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct ColumnMask(u64);

impl FromIterator<usize> for ColumnMask {
    fn from_iter<Columns: IntoIterator<Item = usize>>(columns: Columns) -> Self {
        Self(columns.into_iter().fold(0, |bits, column| bits | 1 << column.min(HIGH_COLUMNS_BIT)))
    }
}

impl ColumnMask {
    pub fn get_bits(self) -> u64 {
        self.0
    }

    pub fn unite_with(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn remove_columns(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    /// Removes the columns that have no bit of their own. A count that reads one needs whole rows.
    pub fn remove_high_columns(self) -> Self {
        Self(self.0 & !(1 << HIGH_COLUMNS_BIT))
    }

    #[inline]
    pub fn contains_all(self, other: Self) -> bool {
        other.0 & !self.0 == 0
    }

    /// Returns whether there are narrow rows, and they have all `counted_columns`.
    #[inline]
    pub fn covers_count(narrow_columns: Option<Self>, counted_columns: Option<Self>) -> bool {
        narrow_columns.zip(counted_columns).is_some_and(|(narrow, counted)| narrow.contains_all(counted))
    }
}

impl Arrangement {
    pub fn get_narrow_columns(&self) -> Option<ColumnMask> {
        self.narrow_columns
    }

    #[inline]
    pub fn are_narrow_rows_sufficient(&self, counted_columns: Option<ColumnMask>) -> bool {
        ColumnMask::covers_count(self.narrow_columns, counted_columns)
    }

    #[inline]
    pub(super) fn create_narrow_row(&self, key: &[u8], values: Row<'_>, buffer: &mut Vec<u8>) -> StoredRow {
        let ColumnMask(bits) = self.narrow_columns.expect("only an arrangement with narrow rows has counted keys");
        let selection = (0..u64::BITS - bits.leading_zeros()).map(|column| bits >> column & 1 == 1);
        let row = StoredRow::try_new_short(values.as_bytes(), key, bits);
        row.unwrap_or_else(|| StoredRow::new(select_columns(values, selection, buffer), key)).into_narrow()
    }
}
