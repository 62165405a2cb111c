//! Which columns an update changes. It is computed once, so that the indexes and plans that read none of them skip the update
//! without loading its rows.

use super::ColumnMask;
use crate::stored_row::StoredRow;

/// A superset of the changed columns, one bit each.
#[derive(Clone, Copy)]
pub(crate) struct ChangedColumns(u64);

impl ChangedColumns {
    /// Also affects a reader of no column, as an insert does.
    pub const ALL: Self = Self(u64::MAX);

    /// Returns `ALL` unless both rows exist and are whole.
    #[inline]
    pub fn compare_rows(old: Option<&StoredRow>, new: Option<&StoredRow>) -> Self {
        old.filter(|old| !old.is_narrow()).zip(new).map_or(Self::ALL, |(old, new)| Self(old.compare_columns(new)))
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Returns false only if the row exists before and after the update, and keeps its values in `columns`.
    #[inline]
    pub fn may_affect(self, columns: ColumnMask) -> bool {
        self.0 & columns.get_bits() != 0 || self.0 == Self::ALL.0
    }
}

#[cfg(test)]
mod tests {
    use livejoin_data::{Datum, encode_row};
    use rand::prelude::*;

    use super::*;

    #[test]
    fn include_every_changed_column_and_no_other_of_a_short_row() {
        let (rng, text) = (&mut StdRng::seed_from_u64(1), [b'x'; 300]);
        for _ in 0..20_000 {
            let [column_count, length_max] = *[[8, 10], [8, 300], [80, 3]].choose(rng).unwrap();
            let old_lengths = Vec::from_iter((0..column_count).map(|_| rng.random_range(0..length_max)));
            let mut new_lengths = old_lengths.clone();
            new_lengths[rng.random_range(0..column_count)] = rng.random_range(0..length_max);
            new_lengths.truncate(column_count - usize::from(rng.random_bool(0.1)));
            let [old, new] = [&old_lengths, &new_lengths]
                .map(|lengths| StoredRow::new(&encode_row(lengths.iter().map(|&it| Datum::Text(&text[..it]))), &[]));
            for column in 0..column_count {
                let is_changed = old_lengths.get(column) != new_lengths.get(column);
                let may_affect =
                    ChangedColumns::compare_rows(Some(&old), Some(&new)).may_affect([column].into_iter().collect());
                assert!(
                    may_affect == is_changed || may_affect && (column_count, length_max) != (8, 10),
                    "column {column}"
                );
            }
        }
    }

    #[test]
    fn affect_a_reader_of_no_column_unless_both_rows_are_whole() {
        let create_row = || StoredRow::new(&encode_row([1.into()]), &[]);
        let (whole, narrow) = (create_row(), create_row().into_narrow());
        let pairs =
            [(None, Some(&whole)), (Some(&whole), None), (Some(&narrow), Some(&whole)), (Some(&whole), Some(&whole))];
        let outcomes = pairs.map(|(old, new)| ChangedColumns::compare_rows(old, new).may_affect(ColumnMask::default()));
        assert_eq!(outcomes, [true, true, true, false]);
    }
}
