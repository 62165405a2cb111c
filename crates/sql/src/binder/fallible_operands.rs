//! Orders the operands of a nested `AND` or `OR` whose subqueries can fail. Each runs only if no earlier one decides.
//!
//! For a row on which a subquery would fail, a copy of the later operands that test a claim runs before it. If that copy
//! decides the connective, the subquery is skipped. That changes no value of the connective, and so no result.

use livejoin_data::Schema;

use super::failure_tests::FailureTester;
use crate::optimizer::block_copy::{copy_block, is_repeatable};
use crate::plan::Scalar;
use crate::relation::{Block, Item, Variables};
use crate::scalar::{self, ScalarExt};

/// Bounds the copies, which would otherwise double with each operand and each level of nesting.
const COPIED_ITEM_COUNT_MAX: usize = 40;

#[derive(Clone)]
pub(super) struct FallibleOperand {
    /// The operand's subqueries.
    pub items: Vec<Item>,
    /// True unless the operand decides the connective. It cannot fail.
    pub guard: Scalar,
}

impl FallibleOperand {
    /// Evaluates the subqueries that can fail only if `condition` is true.
    pub fn add_gate(&mut self, condition: &Scalar) {
        add_gates(self.items.iter_mut().filter(|item| item.can_fail()), condition);
    }

    /// Skips each subquery that would fail, if one of `later_operands` that tests a claim decides the connective.
    fn add_claim_tests(&mut self, later_operands: &[Self], schema: &Schema, variables: &mut Variables) {
        let claim_tests =
            Vec::from_iter(later_operands.iter().filter(|operand| operand.tests_claim(variables)).cloned());
        let claim_test = chain_operands(claim_tests);
        let block = Block { items: claim_test.items, predicates: vec![claim_test.guard] };
        let mut item_count = count_items(&self.items);
        for mut item in std::mem::take(&mut self.items) {
            item_count += count_items(&block.items);
            if let Item::Left { input, gate } = &item
                && !block.items.is_empty()
                && item_count <= COPIED_ITEM_COUNT_MAX
                && is_repeatable(&block)
                && let Some(mut test) = (FailureTester { schema, variables }).build_test(input)
            {
                let (mut copy, _) = copy_block(&block, variables);
                gate.iter().for_each(|gate| add_gates(&mut test.items, gate));
                let would_fail = Scalar::new_and(gate.iter().cloned().chain([test.condition]).collect());
                add_gates(&mut copy.items, &would_fail);
                let is_undecided = Scalar::new_and(copy.predicates);
                add_gates([&mut item], &Scalar::new_or(vec![scalar::build_is_not_true(would_fail), is_undecided]));
                self.items.extend(test.items.into_iter().chain(copy.items));
            }
            self.items.push(item);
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
pub(super) fn order_operands(
    mut operands: Vec<FallibleOperand>,
    schema: &Schema,
    variables: &mut Variables,
) -> Vec<Item> {
    if operands.iter().any(|operand| operand.tests_claim(variables)) {
        operands.sort_by_cached_key(|operand| (operand.can_fail_on_values(variables), !operand.tests_claim(variables)));
    }
    for index in (0..operands.len()).rev() {
        let (operand, later_operands) = operands[index..].split_first_mut().expect("the index is in range");
        operand.add_claim_tests(later_operands, schema, variables);
    }
    chain_operands(operands).items
}

/// Returns one operand that evaluates each of `operands` only if no earlier one decides.
fn chain_operands(operands: Vec<FallibleOperand>) -> FallibleOperand {
    let mut items = Vec::new();
    let mut guards = Vec::new();
    for mut operand in operands {
        guards.iter().for_each(|guard| operand.add_gate(guard));
        items.extend(operand.items);
        guards.push(operand.guard);
    }
    FallibleOperand { items, guard: Scalar::new_and(guards) }
}

fn add_gates<'a>(items: impl IntoIterator<Item = &'a mut Item>, condition: &Scalar) {
    for item in items {
        if let Item::Left { gate, .. } = item {
            *gate = scalar::join_predicates(gate.take().into_iter().chain([condition.clone()]).collect());
        }
    }
}

fn count_items(items: &[Item]) -> usize {
    items.len() + items.iter().flat_map(Item::list_inputs).map(|input| count_items(&input.items)).sum::<usize>()
}
