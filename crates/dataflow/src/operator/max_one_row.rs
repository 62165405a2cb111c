//! Yields a binding's only row, and a row of error values while it has several. O(1) per change of a decided row.
//!
//! The output never holds two rows, even between the changes of one record, and its id is constant.

use std::collections::BTreeMap;

use livejoin_data::EvaluationError;

use super::errors::{ErrorColumns, RowErrors};
use super::row_table::RowTable;
use super::{Context, INSERT, Operator, RETRACT};
use crate::collections::{Slot, add_count};
use crate::tuple::{RowChange, SINGLE_ROW_ID, Tuple, copy_tuple};

#[derive(Clone)]
pub(crate) struct MaxOneRow {
    rows: RowTable,
    columns: ErrorColumns,
    row_errors: RowErrors,
    /// By binding, the number of undecided rows with each error. The lowest error is the output for several rows.
    error_counts: BTreeMap<Slot, BTreeMap<EvaluationError, i64>>,
    /// The output for several decided rows. `None` if those exist only between the changes of one record.
    cardinality_error: Option<EvaluationError>,
}

impl MaxOneRow {
    pub fn new(columns: ErrorColumns, row_errors: RowErrors, cardinality_error: Option<EvaluationError>) -> Self {
        let rows = RowTable::new(columns.width, false);
        Self { rows, columns, row_errors, error_counts: BTreeMap::new(), cardinality_error }
    }

    fn compute_output(&self, binding: Slot) -> Option<Tuple> {
        let mut slots = self.rows.iter_slots(binding);
        let first_slot = slots.next()?;
        if slots.next().is_none() {
            return Some(copy_tuple(self.rows.get_sources(first_slot)));
        }
        let row_error = self.error_counts.get(&binding).and_then(|counts| counts.keys().next());
        let error = row_error.or(self.cardinality_error.as_ref())?.clone();
        Some(self.columns.replace_values(self.rows.get_sources(first_slot), error))
    }
}

impl Operator for MaxOneRow {
    fn remove_binding(&mut self, binding: Slot) {
        self.rows.remove_binding(binding);
        self.error_counts.remove(&binding);
    }

    fn apply_change(&mut self, change: RowChange, context: &mut Context<'_>) {
        let old = self.compute_output(change.binding);
        self.rows.apply_change(&change);
        for (tuple, weight) in [(&change.old, RETRACT), (&change.new, INSERT)] {
            if let Some(error) = tuple.as_ref().and_then(|tuple| self.row_errors.find_error(tuple)) {
                add_count(self.error_counts.entry(change.binding).or_default(), error, weight);
            }
        }
        context.emit(change.binding, SINGLE_ROW_ID, old, self.compute_output(change.binding));
    }
}
