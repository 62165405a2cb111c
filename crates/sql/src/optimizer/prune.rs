//! Removes the columns and operators that no ancestor needs, and computes each node's columns and bindings.
//!
//! Like PostgreSQL, a plan does not evaluate an unused expression or subquery, and so raises none of its errors.

use super::recursions::prune_recursion;
use crate::plan::{Aggregate, JoinKind, Node, Operator, Scalar, Variable};
use crate::relation::VariableSet;
use crate::scalar::ScalarExt;

/// `required` may also contain variables that `node` does not define.
pub(super) fn prune_node(mut node: Node, required: &VariableSet) -> Node {
    remove_unused_definitions(&mut node.operator, required);
    let references = list_references(&node.operator);
    let required_below = required | &references;
    let prune_input = |input: &mut Node, required: &VariableSet| *input = prune_node(take_node(input), required);
    match &mut node.operator {
        Operator::Scan(scan) => scan.columns.retain(|(_, variable)| required_below.contains(variable)),
        Operator::SingleRow
        | Operator::Elements { .. }
        | Operator::Unnest(_)
        | Operator::PreviousRows { .. }
        | Operator::TimeWindow { .. } => {}
        Operator::Recursion(recursion) => prune_recursion(recursion, required),
        Operator::Window { input, window } if window.calls.is_empty() && window.limit.is_none() => {
            return prune_node(take_node(input), required);
        }
        Operator::Map { input, columns } if columns.is_empty() => return prune_node(take_node(input), required),
        Operator::Reduce { group_key, aggregates, .. } if group_key.is_empty() && aggregates.is_empty() => {
            node.operator = Operator::SingleRow;
        }
        Operator::Filter { input, .. }
        | Operator::Window { input, .. }
        | Operator::Map { input, .. }
        | Operator::CompareTime { input, .. }
        | Operator::Reduce { input, .. }
        | Operator::TopK { input, .. }
        | Operator::MaxOneRow { input } => prune_input(input, &required_below),
        Operator::Join { kind, left, right } => {
            prune_input(right, required);
            let is_right_never_empty = right.is_never_empty();
            if right.columns.is_empty()
                && right.has_at_most_one_row
                && (*kind == JoinKind::Left || is_right_never_empty)
            {
                return prune_node(take_node(left), required);
            }
            prune_input(left, &required.iter().chain(&right.bindings).copied().collect());
            if is_right_never_empty {
                *kind = JoinKind::Inner;
            }
            if *kind == JoinKind::Inner && left.operator == Operator::SingleRow {
                return take_node(right);
            }
        }
        Operator::UnionAll { branches, .. } => {
            branches.iter_mut().for_each(|(branch, columns)| prune_input(branch, &columns.iter().copied().collect()));
        }
    }
    let inputs = node.list_inputs();
    let mut defined: VariableSet = inputs.iter().flat_map(|input| &input.columns).copied().collect();
    defined.extend(list_definitions(&node.operator));
    let mut read = references;
    read.extend(inputs.iter().flat_map(|input| &input.bindings));
    node.bindings = read.difference(&defined).copied().collect();
    node.columns = defined.intersection(required).copied().collect();
    node
}

pub(super) fn take_node(node: &mut Node) -> Node {
    std::mem::replace(node, super::lower::build_node(Operator::SingleRow, true))
}

fn remove_unused_definitions(operator: &mut Operator, required: &VariableSet) {
    match operator {
        Operator::Map { columns, .. } => columns.retain(|(variable, _)| required.contains(variable)),
        Operator::Reduce { aggregates, .. } => aggregates.retain(|aggregate| required.contains(&aggregate.output)),
        Operator::Window { window, .. } => window.calls.retain(|call| required.contains(&call.output)),
        Operator::UnionAll { branches, outputs } => {
            for (_, columns) in branches {
                let mut outputs = outputs.iter();
                columns.retain(|_| outputs.next().is_some_and(|output| required.contains(output)));
            }
            outputs.retain(|output| required.contains(output));
        }
        _ => {}
    }
}

/// Returns the variables that the operator itself reads.
fn list_references(operator: &Operator) -> VariableSet {
    let (scalars, columns): (Vec<&Scalar>, Vec<Variable>) = match operator {
        Operator::Scan(scan) => (scan.key.iter().map(|(_, value)| value).chain(&scan.filter).collect(), Vec::new()),
        Operator::TimeWindow { bounds } => (Vec::new(), bounds.iter().flat_map(|it| it.parameters.clone()).collect()),
        Operator::CompareTime { comparison, .. } => (Vec::new(), comparison.list_references()),
        Operator::Unnest(unnest) => (unnest.list_arrays(), Vec::new()),
        Operator::Elements { array, .. } => (vec![array], Vec::new()),
        Operator::Filter { predicate, .. } => (vec![predicate], Vec::new()),
        Operator::Map { columns, .. } => (columns.iter().map(|(_, expression)| expression).collect(), Vec::new()),
        Operator::Reduce { group_key, aggregates, .. } => {
            let sort_columns = aggregates.iter().flat_map(|aggregate| &aggregate.order).map(|key| key.column);
            (
                aggregates.iter().flat_map(Aggregate::list_scalars).collect(),
                sort_columns.chain(group_key.clone()).collect(),
            )
        }
        Operator::TopK { order, limit, offset, .. } => {
            (limit.iter().chain(offset).collect(), order.iter().map(|key| key.column).collect())
        }
        Operator::Window { window, .. } => {
            (window.limit.iter().map(|limit| &limit.count).collect(), Vec::from_iter(window.list_operands()))
        }
        Operator::Recursion(_)
        | Operator::PreviousRows { .. }
        | Operator::SingleRow
        | Operator::Join { .. }
        | Operator::UnionAll { .. }
        | Operator::MaxOneRow { .. } => {
            return VariableSet::new();
        }
    };
    scalars.into_iter().flat_map(Scalar::list_variables).chain(columns).collect()
}

/// Returns the variables that the operator itself defines.
fn list_definitions(operator: &Operator) -> Vec<Variable> {
    match operator {
        Operator::Scan(scan) => scan.columns.iter().map(|(_, variable)| *variable).collect(),
        Operator::Unnest(unnest) => unnest.list_outputs(),
        Operator::Elements { output, .. } => vec![*output],
        Operator::TimeWindow { bounds } => bounds.iter().flat_map(|bound| [bound.low, bound.high]).collect(),
        Operator::CompareTime { comparison, .. } => vec![comparison.output],
        Operator::Map { columns, .. } => columns.iter().map(|(variable, _)| *variable).collect(),
        Operator::Reduce { aggregates, .. } => aggregates.iter().map(|aggregate| aggregate.output).collect(),
        Operator::UnionAll { outputs, .. } => outputs.clone(),
        Operator::Window { window, .. } => window.list_outputs().collect(),
        Operator::Recursion(recursion) => {
            recursion.columns.iter().map(|it| it.output).chain([recursion.depth]).collect()
        }
        Operator::PreviousRows { columns } => columns.clone(),
        _ => Vec::new(),
    }
}
