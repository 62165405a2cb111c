//! The data flow between the columns of a bound statement.

use livejoin_data::Function;

use crate::plan::{Scalar, Variable};
use crate::relation::{Block, Item, VariableSet};
use crate::scalar::ScalarExt;

impl Item {
    /// Returns the columns that the item itself computes, each with the variables that supply its value.
    pub fn list_definitions(&self) -> Vec<(Variable, VariableSet)> {
        match self {
            Self::Map(column, expression) => vec![(*column, expression.list_variables())],
            Self::Unnest(unnest) => {
                unnest.list_outputs().into_iter().map(|output| (output, self.list_free_variables())).collect()
            }
            Self::Reduce(reduce) => (reduce.aggregates.iter())
                .map(|it| (it.output, it.list_scalars().flat_map(Scalar::list_variables).collect()))
                .collect(),
            Self::UnionAll { branches, outputs } => (outputs.iter().enumerate())
                .map(|(index, output)| (*output, branches.iter().map(|(_, columns)| columns[index]).collect()))
                .collect(),
            Self::Windows { windows, .. } => (windows.iter().flat_map(|window| &window.calls))
                .map(|call| (call.output, VariableSet::from_iter(call.function.list_operands())))
                .collect(),
            Self::Recursion(recursion) => (recursion.columns.iter())
                .flat_map(|it| [(it.previous, [it.base].into()), (it.output, [it.base, it.step].into())])
                .collect(),
            // Their outputs are stored, or computed by their inputs or by the enclosing recursion.
            Self::Table(_)
            | Self::Left { .. }
            | Self::Semi(_)
            | Self::TopK(_)
            | Self::MaxOneRow(_)
            | Self::PreviousRows(_) => Vec::new(),
        }
    }

    /// Returns whether the item is a subquery of an expression, which has exactly one row.
    pub fn is_scalar_subquery(&self) -> bool {
        let has_one_row = |item: &Self| match item {
            Self::Reduce(reduce) => reduce.group_key.is_empty(),
            _ => matches!(item, Self::MaxOneRow(_) | Self::Map(..)),
        };
        matches!(self, Self::Left { input, .. } if input.items.iter().all(has_one_row))
    }
}

/// Returns the items of `block` at any depth, each after those of its inputs.
pub(super) fn list_nested_items(block: &Block) -> Vec<&Item> {
    let list_items = |item| Item::list_inputs(item).into_iter().flat_map(list_nested_items).chain([item]);
    block.items.iter().flat_map(list_items).collect()
}

/// Returns the conditions of `block` and the expressions of its items, at any depth.
pub(super) fn list_expressions(block: &Block) -> Vec<&Scalar> {
    let items = list_nested_items(block);
    let predicates = items.iter().flat_map(|item| item.list_inputs()).chain([block]).flat_map(|it| &it.predicates);
    predicates.chain(items.iter().flat_map(|item| item.list_scalars())).collect()
}

/// Returns `variables`, and the columns of `definitions` that have one of the result among their operands.
pub(super) fn add_derived_columns(mut variables: VariableSet, definitions: &[(Variable, VariableSet)]) -> VariableSet {
    loop {
        let variable_count = variables.len();
        for (column, operands) in definitions {
            if !operands.is_disjoint(&variables) {
                variables.insert(*column);
            }
        }
        if variables.len() == variable_count {
            return variables;
        }
    }
}

/// If `expression` is the bound form of `IN`, `ANY` or `ALL` of a subquery, returns its test for a deciding row and its
/// test for a NULL result.
pub(super) fn split_quantified_subquery(expression: &Scalar) -> Option<(&Scalar, &Scalar)> {
    let (Function::Case, [has_match, matched, has_unknown, unknown, unmatched]) = expression.as_call()? else {
        return None;
    };
    let has_outcomes = [matched, unmatched] == [&Scalar::new_boolean(true), &Scalar::new_boolean(false)]
        && unknown.as_literal().is_some_and(|datum| datum.is_null());
    has_outcomes.then_some((has_match, has_unknown))
}
