//! The rows of one binding under `ORDER BY` with `LIMIT` and `OFFSET`.

use std::ops::Range;

use super::Context;
use super::sorted_rows::{RowOrder, SortedRow, SortedRows};
use crate::collections::Slot;
use crate::tuple::{RowChange, RowId, Tuple, copy_tuple};

/// Keeps its rows in order, so a change costs O(log n), including the refill after a delete.
#[derive(Clone, Default)]
pub(crate) struct Window {
    rows: SortedRows,
    /// The indexes of the emitted rows. Empty until `emit_range`, so that loading emits no evicted rows.
    range: Range<usize>,
}

impl Window {
    pub fn new(range: Range<usize>) -> Self {
        Self { rows: SortedRows::default(), range }
    }

    pub fn get_rows(&self) -> &SortedRows {
        &self.rows
    }

    pub fn get_range(&self) -> &Range<usize> {
        &self.range
    }

    pub fn emit_range(&mut self, binding: Slot, range: Range<usize>, context: &mut Context<'_>) {
        self.range = range.start..range.start;
        self.set_range_end(binding, range.end, context);
    }

    /// Emits or retracts the rows between the old and the new end.
    pub fn set_range_end(&mut self, binding: Slot, end: usize, context: &mut Context<'_>) {
        let previous_end = std::mem::replace(&mut self.range.end, end);
        (previous_end..end.min(self.rows.len())).for_each(|index| self.emit_insert(binding, index, context));
        (end..previous_end.min(self.rows.len())).for_each(|index| self.emit_delete(binding, index, context));
    }

    /// Adds a row that sorts after all others.
    pub fn append_row(&mut self, binding: Slot, row: SortedRow, context: &mut Context<'_>) {
        self.insert_row(binding, self.rows.len(), row, context);
    }

    /// Removes the rows from index `length` on.
    pub fn truncate(&mut self, binding: Slot, length: usize, context: &mut Context<'_>) {
        (length..self.rows.len()).rev().for_each(|index| self.remove_row(binding, index, context));
    }

    pub fn apply_change(&mut self, order: &RowOrder, change: RowChange, context: &mut Context<'_>) {
        let RowChange { binding, id, old, mut new, .. } = change;
        if let Some(old) = old {
            let (index, _) = order.find_index(&self.rows, id, &old, context.buffers);
            if let Some(new) = new.take_if(|new| order.is_unchanged(&old, new)) {
                self.replace_row(binding, index, id, new, context);
            } else if let Some(new) = new.take_if(|_| self.range.contains(&index)) {
                self.move_row(order, binding, index, new, context);
            } else {
                self.remove_row(binding, index, context);
            }
        }
        if let Some(tuple) = new {
            let (index, sort_prefix) = order.find_index(&self.rows, id, &tuple, context.buffers);
            self.insert_row(binding, index, SortedRow { sort_prefix, id, tuple }, context);
        }
    }

    /// A row that stays in the range is updated, so that later joins keep their state for it.
    fn move_row(&mut self, order: &RowOrder, binding: Slot, index: usize, tuple: Tuple, context: &mut Context<'_>) {
        let old = self.rows.remove(index);
        let (new_index, sort_prefix) = order.find_index(&self.rows, old.id, &tuple, context.buffers);
        let new = SortedRow { sort_prefix, id: old.id, tuple };
        if self.range.contains(&new_index) {
            context.emit(binding, old.id, Some(old.tuple), Some(copy_tuple(&new.tuple)));
            return self.rows.insert(new_index, new);
        }
        self.rows.insert(index, old);
        self.remove_row(binding, index, context);
        self.insert_row(binding, new_index, new, context);
    }

    /// Returns the index at which the window gains or loses a row when one is inserted or removed at `index`.
    fn get_affected_index(&self, index: usize) -> Option<usize> {
        Some(index.max(self.range.start)).filter(|index| self.range.contains(index))
    }

    fn emit_insert(&self, binding: Slot, index: usize, context: &mut Context<'_>) {
        if let Some(row) = self.rows.get(index) {
            context.emit(binding, row.id, None, Some(copy_tuple(&row.tuple)));
        }
    }

    fn emit_delete(&self, binding: Slot, index: usize, context: &mut Context<'_>) {
        if let Some(row) = self.rows.get(index) {
            context.emit(binding, row.id, Some(copy_tuple(&row.tuple)), None);
        }
    }

    fn insert_row(&mut self, binding: Slot, index: usize, row: SortedRow, context: &mut Context<'_>) {
        let Some(affected_index) = self.get_affected_index(index) else { return self.rows.insert(index, row) };
        self.emit_delete(binding, self.range.end - 1, context);
        self.rows.insert(index, row);
        self.emit_insert(binding, affected_index, context);
    }

    fn remove_row(&mut self, binding: Slot, index: usize, context: &mut Context<'_>) {
        let Some(affected_index) = self.get_affected_index(index) else { return drop(self.rows.remove(index)) };
        self.emit_delete(binding, affected_index, context);
        self.rows.remove(index);
        self.emit_insert(binding, self.range.end - 1, context);
    }

    fn replace_row(&mut self, binding: Slot, index: usize, id: RowId, new: Tuple, context: &mut Context<'_>) {
        let row = self.rows.get_mut(index).expect("an updated row was inserted before");
        let old = std::mem::replace(&mut row.tuple, new);
        if self.range.contains(&index) {
            context.emit(binding, id, Some(old), Some(copy_tuple(&row.tuple)));
        }
    }
}
