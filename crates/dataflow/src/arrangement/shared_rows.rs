//! Lets a fill reference the rows of another arrangement instead of copying them from the base.

use super::{Arrangement, Layout};
use crate::hash::HashedKey;
use crate::stored_row::StoredRow;

/// The default shares no row.
#[derive(Default)]
pub(crate) struct SharedRows<'a> {
    /// It may hold another table, since rows are compared by value.
    pub arrangement: Option<&'a Arrangement>,
    /// Covers every plan that reads the filled arrangement, now or later.
    pub layout: Layout,
    /// The size of the values of the rows that `deduplicate_row` has replaced.
    pub shared_bytes: usize,
}

impl SharedRows<'_> {
    /// Returns a row of `arrangements` that no plan can distinguish from `row`, or else `row`.
    #[inline]
    pub(super) fn deduplicate_row(&mut self, row: StoredRow, primary_key: HashedKey<'_>) -> StoredRow {
        let candidate = self.arrangement.and_then(|arrangement| arrangement.find_row(primary_key));
        let is_equivalent = |candidate: &&StoredRow| self.layout.are_rows_equivalent(&row, candidate);
        let Some(shared_row) = candidate.filter(is_equivalent) else { return row };
        self.shared_bytes += row.get_values().as_bytes().len();
        shared_row.clone()
    }
}
