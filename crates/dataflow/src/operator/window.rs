//! The rows of one binding under `ORDER BY` with `LIMIT` and `OFFSET`.

use std::ops::Range;

use super::Context;
use super::sorted_rows::{RowOrder, SortedRow, SortedRows};
use crate::collections::Slot;
use crate::tuple::{RowChange, RowId, Tuple, copy_tuple};

/// Keeps all input rows in order, so a change costs O(log n), including the refill after a delete.
#[derive(Clone, Default)]
pub(super) struct Window {
    rows: SortedRows,
    /// The indexes of the emitted rows. Empty until `emit_range`, so that loading emits no evicted rows.
    range: Range<usize>,
}

impl Window {
    pub fn emit_range(&mut self, binding: Slot, range: Range<usize>, context: &mut Context<'_>) {
        (range.start..range.end.min(self.rows.len())).for_each(|index| self.emit_insert(binding, index, context));
        self.range = range;
    }

    /// As `emit_range(0..limit)`, for a consumer that already has all rows.
    pub fn retract_beyond(&mut self, binding: Slot, limit: usize, context: &mut Context<'_>) {
        (limit..self.rows.len()).for_each(|index| self.emit_delete(binding, index, context));
        self.range = 0..limit;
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

/// A constant `LIMIT` directly above a scan.
pub(crate) struct ScanLimit {
    pub order: RowOrder,
    pub row_count: usize,
}

/// The window of a [`ScanLimit`]. Most bindings never reach their limit, and need neither their rows nor their order:
/// the scan can read the rows again when the limit is first exceeded.
pub(super) enum LazyWindow {
    /// All rows were emitted, and this is their number.
    Counted(usize),
    Sorted(Box<Window>),
}

impl LazyWindow {
    #[inline]
    pub fn apply_change(&mut self, limit: &ScanLimit, change: RowChange, context: &mut Context<'_>) {
        match self {
            Self::Counted(row_count) => {
                *row_count = row_count.wrapping_add_signed(change.get_row_count_change() as isize);
                context.output.push_back(change);
            }
            Self::Sorted(window) => window.apply_change(&limit.order, change, context),
        }
    }

    #[inline]
    pub fn is_overfull(&self, limit: &ScanLimit) -> bool {
        matches!(self, Self::Counted(row_count) if *row_count > limit.row_count)
    }

    /// Takes back the inserts from index `start` of the output, and returns a window that holds their rows.
    pub fn sort_output(&mut self, limit: &ScanLimit, start: usize, context: &mut Context<'_>) -> &mut Window {
        let rows = context.output.drain(start..).map(|change| (change.id, change.new.expect("a scan emits inserts")));
        *self = Self::Sorted(Box::new(Window { rows: limit.order.sort_rows(rows, context.buffers), range: 0..0 }));
        let Self::Sorted(window) = self else { unreachable!("it was just assigned") };
        window
    }
}
