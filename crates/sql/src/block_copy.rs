//! Copies a block with new variables, so that a plan can evaluate it a second time.

use std::collections::BTreeMap;

use crate::plan::{Scalar, Variable};
use crate::relation::{Block, Item, Reduce, Variables};

/// The new variable for each one that the original defines.
#[derive(Default)]
pub(crate) struct Renaming(BTreeMap<Variable, Variable>);

impl Renaming {
    /// A free variable of the block keeps its number.
    pub fn get_copy(&self, variable: Variable) -> Variable {
        self.0.get(&variable).copied().unwrap_or(variable)
    }

    fn add_definitions(&mut self, block: &Block, variables: &mut Variables) {
        for item in &block.items {
            item.list_inputs().into_iter().for_each(|input| self.add_definitions(input, variables));
            for output in item.list_outputs() {
                self.0.entry(output).or_insert_with(|| variables.copy_variable(output));
            }
        }
    }

    fn rename_block(&self, block: &mut Block) {
        let rename_variable = |variable: &mut Variable| *variable = self.get_copy(*variable);
        let rename_scalar = |scalar: &mut Scalar| *scalar = scalar.map_columns(&mut |it| self.get_copy(*it));
        block.predicates.iter_mut().for_each(rename_scalar);
        for item in &mut block.items {
            match item {
                Item::Table(reference) => reference.columns.iter_mut().for_each(|(_, it)| rename_variable(it)),
                Item::Map(variable, value) => {
                    rename_variable(variable);
                    rename_scalar(value);
                }
                Item::Unnest(unnest) => {
                    rename_variable(&mut unnest.ordinal);
                    for (output, array) in &mut unnest.columns {
                        rename_variable(output);
                        rename_scalar(array);
                    }
                }
                Item::Left { gate, .. } => gate.iter_mut().for_each(rename_scalar),
                Item::Reduce(reduce) => {
                    reduce.group_key.iter_mut().for_each(rename_variable);
                    for aggregate in &mut reduce.aggregates {
                        rename_variable(&mut aggregate.output);
                        aggregate.rename_operands(&|variable| self.get_copy(variable));
                    }
                }
                Item::TopK(top_k) => {
                    top_k.order.iter_mut().for_each(|key| rename_variable(&mut key.column));
                    top_k.limit.iter_mut().chain(&mut top_k.offset).for_each(rename_scalar);
                }
                Item::UnionAll { branches, outputs } => {
                    branches.iter_mut().flat_map(|(_, columns)| columns).chain(outputs).for_each(rename_variable);
                }
                Item::Semi(_) | Item::MaxOneRow(_) => {}
                Item::Windows { .. } | Item::Recursion(_) | Item::PreviousRows(_) => {
                    unreachable!("a repeatable block has no such item")
                }
            }
            item.list_inputs_mut().into_iter().for_each(|input| self.rename_block(input));
        }
    }
}

/// Returns whether a copy of `block` is certain to have the same rows. A limit or a window function need not break
/// ties in the same way in both. Excluding windows and recursions also keeps nested copies from doubling the plan.
pub(crate) fn is_repeatable(block: &Block) -> bool {
    block.items.iter().all(|item| match item {
        Item::Reduce(reduce) if let Some(input) = match_row_test(reduce) => is_repeatable(input),
        Item::TopK(_) | Item::Windows { .. } | Item::Recursion(_) | Item::PreviousRows(_) => false,
        _ => item.list_inputs().into_iter().all(is_repeatable),
    })
}

/// Matches the count of the rows below a limit, as in `EXISTS`, and returns the input of that limit.
fn match_row_test(reduce: &Reduce) -> Option<&Block> {
    let [Item::TopK(top_k)] = &reduce.input.items[..] else { return None };
    let reads_no_column = reduce.group_key.is_empty()
        && reduce.input.predicates.is_empty()
        && reduce.aggregates.iter().all(|aggregate| aggregate.list_scalars().next().is_none());
    reads_no_column.then_some(&top_k.input)
}

/// `block` must be repeatable.
pub(crate) fn copy_block(block: &Block, variables: &mut Variables) -> (Block, Renaming) {
    let mut renaming = Renaming::default();
    renaming.add_definitions(block, variables);
    let mut copy = block.clone();
    renaming.rename_block(&mut copy);
    (copy, renaming)
}
