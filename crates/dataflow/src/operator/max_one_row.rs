//! Yields a binding's only row, and an error while it has several. O(1) per change.
//!
//! The output never holds two rows, even between the changes of one record, and its id is constant.

use super::row_table::RowTable;
use super::{Context, Operator};
use crate::ViewError;
use crate::collections::Slot;
use crate::tuple::{RowChange, SINGLE_ROW_ID, Tuple, copy_tuple};

#[derive(Clone)]
pub(crate) struct MaxOneRow {
    rows: RowTable,
}

impl MaxOneRow {
    pub fn new(width: usize) -> Self {
        Self { rows: RowTable::new(width, false) }
    }

    fn get_only_row(&self, binding: Slot) -> Result<Option<Tuple>, ViewError> {
        let mut slots = self.rows.iter_slots(binding);
        match (slots.next(), slots.next()) {
            (slot, None) => Ok(slot.map(|slot| copy_tuple(self.rows.get_sources(slot)))),
            _ => Err(ViewError::MultipleRows),
        }
    }
}

impl Operator for MaxOneRow {
    fn remove_binding(&mut self, binding: Slot) {
        self.rows.remove_binding(binding);
    }

    fn apply_change(&mut self, change: RowChange, context: &mut Context<'_>) {
        let old = self.get_only_row(change.binding);
        self.rows.apply_change(&change);
        let new = self.get_only_row(change.binding);
        if old.is_err() != new.is_err() {
            context.add_error(change.binding, ViewError::MultipleRows, change.get_row_count_change().into());
        }
        context.emit(change.binding, SINGLE_ROW_ID, old.unwrap_or_default(), new.unwrap_or_default());
    }
}
