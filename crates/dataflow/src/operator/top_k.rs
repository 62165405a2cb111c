//! `ORDER BY` with `LIMIT` and `OFFSET`, per binding.
//!
//! All input rows are kept in order, so a change costs O(log n), including the refill after a delete.

use std::ops::Range;
use std::rc::Rc;

use super::sorted_rows::{RowOrder, SortedRow, SortedRows};
use super::{Context, INSERT, Operator};
use crate::ViewError;
use crate::collections::{Slot, get_or_grow};
use crate::tuple::{RowChange, RowId, Scalar, Tuple, copy_tuple};

pub(crate) struct TopKDefinition {
    pub order: RowOrder,
    pub limit: Option<Scalar>,
    pub offset: Option<Scalar>,
}

#[derive(Clone, Default)]
struct Window {
    rows: SortedRows,
    /// The indexes of the emitted rows. Empty until the first flush, so that loading emits no evicted rows.
    range: Range<usize>,
}

#[derive(Clone)]
pub(crate) struct TopK {
    definition: Rc<TopKDefinition>,
    /// By binding.
    windows: Vec<Window>,
    /// The range of each binding that has not been flushed yet.
    new_ranges: Vec<(Slot, Range<usize>)>,
}

impl TopK {
    pub fn new(definition: TopKDefinition) -> Self {
        Self { definition: Rc::new(definition), windows: Vec::new(), new_ranges: Vec::new() }
    }
}

impl Window {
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

impl Operator for TopK {
    fn add_binding(&mut self, binding: Slot, context: &mut Context<'_>) {
        get_or_grow(&mut self.windows, binding);
        let range = context.try_compute(binding, &[], INSERT, |environment, buffers| {
            let evaluate_bound = |scalar: &Option<Scalar>, clause| -> Result<_, ViewError> {
                let Some(scalar) = scalar else { return Ok(None) };
                let value = environment.evaluate(scalar, &buffers.arena)?.as_integer();
                value
                    .map(|value| usize::try_from(value).or(Err(ViewError::NegativeWindow { clause, value })))
                    .transpose()
            };
            let offset = evaluate_bound(&self.definition.offset, "OFFSET")?.unwrap_or(0);
            let limit = evaluate_bound(&self.definition.limit, "LIMIT")?.unwrap_or(usize::MAX);
            Ok(offset..offset.saturating_add(limit))
        });
        self.new_ranges.extend(range.map(|range| (binding, range)));
    }

    fn remove_binding(&mut self, binding: Slot) {
        *get_or_grow(&mut self.windows, binding) = Window::default();
        self.new_ranges.retain(|(new_binding, _)| *new_binding != binding);
    }

    fn apply_change(&mut self, RowChange { binding, id, old, new, .. }: RowChange, context: &mut Context<'_>) {
        let (order, window) = (&self.definition.order, &mut self.windows[binding as usize]);
        let mut new = new;
        if let Some(old) = old {
            let (index, _) = order.find_index(&window.rows, id, &old, context.buffers);
            match new.take_if(|new| order.is_unchanged(&old, new)) {
                Some(new) => window.replace_row(binding, index, id, new, context),
                None => window.remove_row(binding, index, context),
            }
        }
        if let Some(tuple) = new {
            let (index, sort_prefix) = order.find_index(&window.rows, id, &tuple, context.buffers);
            window.insert_row(binding, index, SortedRow { sort_prefix, id, tuple }, context);
        }
    }

    fn flush(&mut self, context: &mut Context<'_>) -> bool {
        let Some((binding, range)) = self.new_ranges.pop() else { return false };
        let window = &mut self.windows[binding as usize];
        (range.start..range.end.min(window.rows.len())).for_each(|index| window.emit_insert(binding, index, context));
        window.range = range;
        true
    }
}
