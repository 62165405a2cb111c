//! The columns and indexes that the plans of an application need from one table.

use std::sync::Arc;

use livejoin_data::{EncodedValue, Row};

use super::IndexDefinition;
use crate::collections::get_or_grow;
use crate::stored_row::StoredRow;

#[derive(Clone, Default)]
pub(crate) struct Layout {
    /// Whether each column is stored. Other columns keep their index and hold NULL.
    is_column_used: Vec<bool>,
    indexes: Vec<Arc<IndexDefinition>>,
}

impl Layout {
    pub fn add_scan(&mut self, columns: impl Iterator<Item = usize>, index: &Arc<IndexDefinition>) {
        columns.for_each(|column| *get_or_grow(&mut self.is_column_used, column as u32) = true);
        index.key.list_columns().into_iter().for_each(|column| *get_or_grow(&mut self.is_column_used, column) = true);
        if !self.indexes.contains(index) {
            self.indexes.push(index.clone());
        }
    }

    pub fn merge(&mut self, other: &Self) {
        other.indexes.iter().for_each(|index| self.add_scan(other.iter_used_columns(), index));
    }

    pub fn iter_used_columns(&self) -> impl Iterator<Item = usize> {
        (0..self.is_column_used.len()).filter(|&column| self.is_column_used[column])
    }

    pub fn iter_indexes(&self) -> impl Iterator<Item = &Arc<IndexDefinition>> {
        self.indexes.iter()
    }

    pub fn has_columns_of(&self, other: &Self) -> bool {
        other.iter_used_columns().all(|column| self.is_column_used.get(column) == Some(&true))
    }

    /// Returns true only if two rows with one primary key have the same used columns and index entries.
    pub fn are_rows_equivalent(&self, left: &StoredRow, right: &StoredRow) -> bool {
        let is_equal = |column: u32| left.get_column(column).as_bytes() == right.get_column(column).as_bytes();
        self.iter_used_columns().all(|column| is_equal(column as u32))
            && self.indexes.iter().all(|index| index.is_entry_unchanged(left, right))
    }

    /// Returns `row` with NULL for each unused column, and without those at its end.
    #[inline]
    pub fn select_columns<'a>(&self, row: Row<'a>, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        buffer.clear();
        let (mut run_start, mut offset) = (0, 0);
        for (value, &is_used) in row.iter_encoded().zip(&self.is_column_used) {
            let end = offset + value.as_bytes().len();
            if !is_used {
                buffer.extend_from_slice(&row.as_bytes()[run_start..offset]);
                buffer.extend_from_slice(EncodedValue::NULL.as_bytes());
                run_start = end;
            }
            offset = end;
        }
        if run_start == 0 {
            return &row.as_bytes()[..offset];
        }
        buffer.extend_from_slice(&row.as_bytes()[run_start..offset]);
        buffer
    }
}
