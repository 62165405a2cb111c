//! The columns and indexes that the plans of an application need from one table.

use std::sync::Arc;

use livejoin_data::{EncodedValue, Row};

use super::{ColumnMask, IndexDefinition};
use crate::collections::get_or_grow;
use crate::stored_row::StoredRow;

#[derive(Clone, Default)]
pub(crate) struct Layout {
    /// Whether each column is stored. Other columns keep their index and hold NULL.
    is_column_used: Vec<bool>,
    /// The same columns.
    column_mask: ColumnMask,
    /// Those and the columns of `indexes`.
    read_columns: ColumnMask,
    indexes: Vec<Arc<IndexDefinition>>,
    /// The columns that counts read. `None` if no plan has a count of this table.
    counted_columns: Option<ColumnMask>,
}

impl Layout {
    pub fn add_scan(&mut self, columns: impl Iterator<Item = usize>, index: &Arc<IndexDefinition>) {
        self.add_columns(columns.chain(index.key.list_columns().into_iter().map(|column| column as usize)));
        self.read_columns = self.read_columns.unite_with(index.get_column_mask());
        if !self.indexes.contains(index) {
            self.indexes.push(index.clone());
        }
    }

    pub fn add_columns(&mut self, columns: impl Iterator<Item = usize>) {
        columns.for_each(|column| *get_or_grow(&mut self.is_column_used, column as u32) = true);
        self.column_mask = self.iter_used_columns().collect();
        self.read_columns = self.read_columns.unite_with(self.column_mask);
    }

    /// An update that keeps these columns concerns no scan or lookup.
    #[inline]
    pub fn get_read_columns(&self) -> ColumnMask {
        self.read_columns
    }

    pub fn get_column_mask(&self) -> ColumnMask {
        self.column_mask
    }

    /// Returns the columns that `other` has too, and the indexes of this layout that need no others.
    pub fn intersect_columns(&self, other: &Self) -> Self {
        let is_shared = |column: usize| self.has_column(column) && other.has_column(column);
        let column_mask = self.iter_used_columns().filter(|column| is_shared(*column)).collect();
        let removed_columns = self.column_mask.remove_columns(column_mask);
        Self {
            is_column_used: (0..self.is_column_used.len()).map(is_shared).collect(),
            column_mask,
            read_columns: self.read_columns,
            indexes: self.indexes.iter().filter(|index| index.iter_columns().all(is_shared)).cloned().collect(),
            counted_columns: self.counted_columns.map(|columns| columns.remove_columns(removed_columns)),
        }
    }

    pub fn add_count(&mut self, columns: ColumnMask) {
        self.counted_columns = Some(self.counted_columns.map_or(columns, |other| other.unite_with(columns)));
    }

    /// Returns the columns of a narrow row, unless it would omit no used column or no plan could read it.
    pub fn find_narrow_columns(&self) -> Option<ColumnMask> {
        let index_columns = self.indexes.iter().map(|index| index.get_column_mask());
        let columns = index_columns.fold(self.counted_columns?, ColumnMask::unite_with).remove_high_columns();
        (!columns.contains_all(self.column_mask)).then_some(columns)
    }

    pub fn merge(&mut self, other: &Self) {
        other.counted_columns.into_iter().for_each(|columns| self.add_count(columns));
        other.indexes.iter().for_each(|index| self.add_scan(other.iter_used_columns(), index));
    }

    pub fn iter_used_columns(&self) -> impl Iterator<Item = usize> {
        (0..self.is_column_used.len()).filter(|&column| self.is_column_used[column])
    }

    pub fn iter_indexes(&self) -> impl Iterator<Item = &Arc<IndexDefinition>> {
        self.indexes.iter()
    }

    /// Returns whether this layout has all columns and indexes of `other`.
    pub fn contains(&self, other: &Self) -> bool {
        self.has_columns_of(other) && other.indexes.iter().all(|index| self.indexes.contains(index))
    }

    pub fn has_columns_of(&self, other: &Self) -> bool {
        other.iter_used_columns().all(|column| self.has_column(column))
    }

    fn has_column(&self, column: usize) -> bool {
        self.is_column_used.get(column) == Some(&true)
    }

    /// Returns whether two rows have the same representation of all used columns.
    pub fn has_equal_columns(&self, left: &StoredRow, right: &StoredRow) -> bool {
        let is_equal = |column: u32| left.get_column(column).as_bytes() == right.get_column(column).as_bytes();
        self.iter_used_columns().all(|column| is_equal(column as u32))
    }

    /// Returns true only if two rows with one primary key have the same used columns and index entries.
    pub fn are_rows_equivalent(&self, left: &StoredRow, right: &StoredRow) -> bool {
        self.has_equal_columns(left, right) && self.indexes.iter().all(|index| index.is_entry_unchanged(left, right))
    }

    /// Returns a stored row with the result of `select_columns`.
    #[inline]
    pub fn create_row(&self, primary_key: &[u8], values: Row<'_>, buffer: &mut Vec<u8>) -> StoredRow {
        StoredRow::try_new_short(values.as_bytes(), primary_key, self.column_mask.get_bits())
            .unwrap_or_else(|| StoredRow::new(self.select_columns(values, buffer), primary_key))
    }

    /// Returns `row` with NULL for each unused column, and without those at its end.
    #[inline]
    pub fn select_columns<'a>(&self, row: Row<'a>, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        select_columns(row, self.is_column_used.iter().copied(), buffer)
    }
}

/// Returns `row` with NULL for each column whose element of `selection` is false, and without those beyond `selection`.
#[inline]
pub(super) fn select_columns<'a>(
    row: Row<'a>,
    selection: impl Iterator<Item = bool>,
    buffer: &'a mut Vec<u8>,
) -> &'a [u8] {
    buffer.clear();
    let (mut run_start, mut offset) = (0, 0);
    for (value, is_used) in row.iter_encoded().zip(selection) {
        let end = offset + value.as_bytes().len();
        if !is_used && value.as_bytes()[0] != EncodedValue::NULL.as_bytes()[0] {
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
