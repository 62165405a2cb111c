//! The data flow between the columns of a bound statement.

use livejoin_data::Function;

use crate::plan::{Scalar, Variable};
use crate::relation::{Item, VariableSet};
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
            _ => Vec::new(),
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
