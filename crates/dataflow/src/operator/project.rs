//! Computes columns. Stateless.
//!
//! Selecting or renaming columns needs no operator, since the compiler resolves them to locations.

use std::rc::Rc;

use super::errors::append_result;
use super::{Context, INSERT, Operator, RETRACT};
use crate::collections::Slot;
use crate::hash::combine_hashes;
use crate::stored_row::StoredRow;
use crate::tuple::{RowChange, Scalar, Tuple};

/// Appends one source with the values of `columns` to each tuple.
#[derive(Clone)]
pub(crate) struct Project {
    pub columns: Rc<[Scalar]>,
    /// Set for a branch of `UNION ALL`. The new source then replaces the tuple, which gives all branches one layout,
    /// and the branch number enters the row id.
    pub union_branch: Option<u64>,
}

impl Project {
    fn project_row(&self, binding: Slot, mut tuple: Tuple, weight: i64, context: &mut Context<'_>) -> Tuple {
        let environment = context.bindings.get_environment(context.scope, binding, &tuple);
        let buffers = &mut *context.buffers;
        buffers.arena.reset();
        buffers.bytes.clear();
        for column in self.columns.iter() {
            append_result(&mut buffers.bytes, environment.evaluate(column, &buffers.arena));
        }
        buffers.computed_bytes += buffers.bytes.len();
        let row = StoredRow::new(&buffers.bytes, &[]);
        context.count_bytes(binding, row.get_values().as_bytes().len(), weight);
        if self.union_branch.is_some() {
            tuple = Tuple::EMPTY;
        }
        tuple.push(Some(row));
        tuple
    }
}

impl Operator for Project {
    fn has_state(&self) -> bool {
        false
    }

    fn apply_change(&mut self, RowChange { binding, id, old, new, .. }: RowChange, context: &mut Context<'_>) {
        let old = old.map(|tuple| self.project_row(binding, tuple, RETRACT, context));
        let new = new.map(|tuple| self.project_row(binding, tuple, INSERT, context));
        context.emit(binding, self.union_branch.map_or(id, |branch| combine_hashes(id, branch.into())), old, new);
    }
}
