//! Keeps the rows that satisfy a predicate that cannot fail. Stateless.

use std::rc::Rc;

use super::{Context, Operator};
use crate::tuple::{RowChange, Scalar, Tuple};

#[derive(Clone)]
pub(crate) struct Filter {
    pub predicate: Rc<Scalar>,
}

impl Operator for Filter {
    fn has_state(&self) -> bool {
        false
    }

    fn apply_change(&mut self, RowChange { binding, id, old, new, .. }: RowChange, context: &mut Context<'_>) {
        let mut test_row = |tuple: &Tuple| {
            context.evaluate_predicate(&self.predicate, binding, tuple).expect("the predicate cannot fail")
        };
        let old = old.filter(&mut test_row);
        let new = new.filter(&mut test_row);
        context.emit(binding, id, old, new);
    }
}
