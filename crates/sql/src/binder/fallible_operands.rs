//! Orders the operands of a nested `AND` or `OR` whose subqueries can fail. Each runs only if no earlier one decides.

use crate::plan::Scalar;
use crate::relation::{Item, Variables};
use crate::scalar::{self, ScalarExt};

pub(super) struct FallibleOperand {
    /// The operand's subqueries.
    pub items: Vec<Item>,
    /// True unless the operand decides the connective. It cannot fail.
    pub guard: Scalar,
}

impl FallibleOperand {
    /// Evaluates the subqueries that can fail only if `condition` is true.
    pub fn add_gate(&mut self, condition: &Scalar) {
        for item in self.items.iter_mut().filter(|item| item.can_fail()) {
            if let Item::Left { gate, .. } = item {
                *gate = scalar::join_predicates(gate.take().into_iter().chain([condition.clone()]).collect());
            }
        }
    }

    fn tests_claim(&self, variables: &Variables) -> bool {
        let mut inputs = self.items.iter().flat_map(Item::list_free_variables).chain(self.guard.list_variables());
        inputs.any(|variable| variables.is_claim(variable))
    }

    fn can_fail_on_values(&self, variables: &Variables) -> bool {
        self.items.iter().any(|item| item.has_scalar(&|scalar| variables.can_fail_on_rows(scalar)))
    }
}

/// Returns the gated subqueries of `operands`. They keep their written order, unless one tests a claim and so probably
/// excludes the rows of other tenants.
pub(super) fn order_operands(mut operands: Vec<FallibleOperand>, variables: &Variables) -> Vec<Item> {
    if operands.iter().any(|operand| operand.tests_claim(variables)) {
        operands.sort_by_cached_key(|operand| (operand.can_fail_on_values(variables), !operand.tests_claim(variables)));
    }
    let mut items = Vec::new();
    let mut guards = Vec::new();
    for mut operand in operands {
        guards.iter().for_each(|guard| operand.add_gate(guard));
        items.extend(operand.items);
        guards.push(operand.guard);
    }
    items
}
