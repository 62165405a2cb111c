//! Decides whether the columns of a result can hold a stored value or a condition.

use crate::plan::{Node, Operator, Plan, Variable};
use crate::scalar::ScalarExt;

/// Returns whether every selected column is an expression over literals.
pub(super) fn selects_only_constants(plan: &Plan) -> bool {
    plan.output.iter().all(|&variable| defines_constant(&plan.root, variable))
}

fn defines_constant(node: &Node, variable: Variable) -> bool {
    match &node.operator {
        Operator::Map { columns, .. } if let Some((_, scalar)) = columns.iter().find(|it| it.0 == variable) => {
            scalar.list_variables().is_empty()
        }
        Operator::UnionAll { branches, outputs } if let Some(index) = outputs.iter().position(|&it| it == variable) => {
            branches.iter().all(|(branch, columns)| defines_constant(branch, columns[index]))
        }
        _ => node.list_inputs().into_iter().any(|input| defines_constant(input, variable)),
    }
}
