//! Keeps the rows that satisfy a predicate. Stateless.

use std::rc::Rc;

use livejoin_data::EvaluationError;

use super::unreadable::is_undecided;
use super::{Context, INSERT, Operator, RETRACT};
use crate::collections::Slot;
use crate::tuple::{RowChange, Scalar, Source};

#[derive(Clone)]
pub(crate) struct Filter {
    pub predicate: Rc<Scalar>,
    /// Whether `test_row` passes a row that only an unreadable value can reject. See [`is_undecided`].
    pub keeps_undecided_rows: bool,
}

impl Filter {
    #[inline]
    pub fn test_row(&self, binding: Slot, tuple: &[Source], weight: i64, context: &mut Context<'_>) -> bool {
        let is_true = context.try_compute(binding, tuple, weight, |environment, buffers| {
            Ok(environment.evaluate_predicate(&self.predicate, &buffers.arena)?
                || self.keeps_undecided_rows && is_undecided(&self.predicate, environment))
        });
        is_true == Some(true)
    }

    /// Counts no error.
    #[inline]
    pub fn evaluate_row(
        &self,
        binding: Slot,
        tuple: &[Source],
        context: &mut Context<'_>,
    ) -> Result<bool, EvaluationError> {
        context.buffers.arena.reset();
        let environment = context.bindings.get_environment(context.scope, binding, tuple);
        environment.evaluate_predicate(&self.predicate, &context.buffers.arena)
    }
}

impl Operator for Filter {
    fn has_state(&self) -> bool {
        false
    }

    fn get_predicate(&self) -> Option<&Scalar> {
        Some(&self.predicate)
    }

    fn apply_change(&mut self, RowChange { binding, id, old, new, .. }: RowChange, context: &mut Context<'_>) {
        let old = old.filter(|tuple| self.test_row(binding, tuple, RETRACT, context));
        let new = new.filter(|tuple| self.test_row(binding, tuple, INSERT, context));
        context.emit(binding, id, old, new);
    }
}
