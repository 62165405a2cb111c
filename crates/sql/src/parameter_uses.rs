//! Finds the uses of a parameter through which one value selects many keys.

use std::cell::Cell;

use livejoin_data::{Bump, DataType, Datum, Function};

use crate::plan::{JoinKind, Node, Operator, Plan, Scalar, Variable};
use crate::relation::VariableSet;
use crate::scalar::{self, ScalarExt};

/// Returns whether `plan` tests `parameter` for NULL, or has a condition on it that NULL satisfies for every row.
pub(crate) fn is_optional(plan: &Plan, parameter: Variable) -> bool {
    let is_null_test = |function: &Function, arguments: &[Scalar]| {
        matches!(function, Function::IsNull | Function::Coalesce) && reads_only(&arguments[0], parameter)
    };
    let is_read = |column: &Variable| has_scalar(&plan.root, &|scalar| scalar.list_variables().contains(column));
    let output_only_columns = plan.output.iter().copied().filter(|column| !is_read(column)).collect();
    has_scalar(&plan.root, &|scalar| has_call(scalar, &is_null_test))
        || has_condition_satisfied_by_null(&plan.root, parameter, &output_only_columns, false)
}

/// `may_be_gated` is set below the right input of a left join.
fn has_condition_satisfied_by_null(
    node: &Node,
    parameter: Variable,
    output_only_columns: &VariableSet,
    may_be_gated: bool,
) -> bool {
    if is_empty_for_null(node, parameter) {
        return false;
    }
    let conditions = match &node.operator {
        // The gate of a subquery only decides whether it is evaluated.
        Operator::Filter { input, .. } if may_be_gated && input.operator == Operator::SingleRow => Vec::new(),
        Operator::Reduce { input, .. } if is_empty_for_null(input, parameter) => Vec::new(),
        Operator::Map { columns, .. } => {
            columns.iter().filter(|(column, _)| !output_only_columns.contains(column)).map(|(_, value)| value).collect()
        }
        _ => list_scalars(node),
    };
    let is_left_join = matches!(node.operator, Operator::Join { kind: JoinKind::Left, .. });
    conditions.into_iter().any(|condition| is_decided_by_null(condition, parameter, true))
        || node.list_inputs().into_iter().enumerate().any(|(index, input)| {
            has_condition_satisfied_by_null(
                input,
                parameter,
                output_only_columns,
                may_be_gated || is_left_join && index > 0,
            )
        })
}

/// Returns true only if `node` has no row if `parameter` is NULL.
pub(crate) fn is_empty_for_null(node: &Node, parameter: Variable) -> bool {
    let is_null = |value: &Scalar| value.is_null_propagating(&VariableSet::from([parameter]));
    let is_empty = |input: &Node| is_empty_for_null(input, parameter);
    match &node.operator {
        Operator::Scan(scan) => {
            scan.key.iter().any(|(_, value)| is_null(value))
                || scan.filter.as_ref().is_some_and(|filter| rejects_null(filter, parameter))
        }
        Operator::Elements { array, .. } => is_null(array),
        Operator::Filter { input, predicate } => rejects_null(predicate, parameter) || is_empty(input),
        Operator::Join { kind: JoinKind::Left, left, .. } => is_empty(left),
        Operator::Reduce { input, group_key, .. } => !group_key.is_empty() && is_empty(input),
        Operator::UnionAll { branches, .. } => branches.iter().all(|(branch, _)| is_empty(branch)),
        Operator::Recursion(recursion) => is_empty(&recursion.base),
        _ => node.list_inputs().into_iter().any(is_empty),
    }
}

fn rejects_null(predicate: &Scalar, parameter: Variable) -> bool {
    let predicate = scalar::strip_is_true(predicate);
    match predicate.as_call() {
        Some((Function::And, operands)) => operands.iter().any(|operand| rejects_null(operand, parameter)),
        _ => predicate.is_null_rejecting(&VariableSet::from([parameter])),
    }
}

/// Returns whether the plan splits the text `parameter`, or searches the elements of the jsonb `parameter`.
pub(crate) fn is_list(node: &Node, parameter: Variable) -> bool {
    has_scalar(node, &|scalar| has_call(scalar, &|function, arguments| is_list_call(function, arguments, parameter)))
}

/// Returns false only if each use compares the whole value, reads one element, counts them, or searches for a constant.
pub(crate) fn reads_all_elements(node: &Node, parameter: Variable) -> bool {
    has_scalar(node, &|scalar| matches_elements(scalar, parameter))
}

fn matches_elements(scalar: &Scalar, parameter: Variable) -> bool {
    let Some((function, arguments)) = scalar.as_call() else { return false };
    let is_parameter = |argument: &Scalar| argument.as_variable() == Some(parameter);
    let is_comparison = matches!(function, Function::Compare(_)) || find_list_argument(function).is_some();
    let is_transformed = !is_comparison && arguments.iter().any(is_parameter);
    if is_list_call(function, arguments, parameter) {
        return scalar.data_type != DataType::Boolean || arguments.iter().all(|it| it.as_literal().is_none());
    }
    !matches!(function.get_name(), "[]" | "cardinality" | "array_length")
        && (is_transformed || arguments.iter().any(|argument| matches_elements(argument, parameter)))
}

fn is_list_call(function: &Function, arguments: &[Scalar], parameter: Variable) -> bool {
    find_list_argument(function).is_some_and(|index| {
        reads_only(&arguments[index], parameter) && arguments[index].data_type.get_element_type().is_none()
    })
}

/// Returns the index of the argument of `function` that is a list.
fn find_list_argument(function: &Function) -> Option<usize> {
    match function.get_name() {
        "string_to_array" | "@>" | "?" | "?|" | "?&" => Some(0),
        "<@" => Some(1),
        _ => None,
    }
}

fn has_scalar(node: &Node, is_match: &impl Fn(&Scalar) -> bool) -> bool {
    list_scalars(node).into_iter().any(is_match)
        || node.list_inputs().into_iter().any(|input| has_scalar(input, is_match))
}

pub(crate) fn list_scalars(node: &Node) -> Vec<&Scalar> {
    match &node.operator {
        Operator::Scan(scan) => scan.key.iter().map(|(_, value)| value).chain(&scan.filter).collect(),
        Operator::Elements { array, .. } => vec![array],
        Operator::Filter { predicate, .. } => vec![predicate],
        Operator::CompareTime { comparison, .. } => vec![&comparison.operand, &comparison.bound.value],
        Operator::Map { columns, .. } => columns.iter().map(|(_, value)| value).collect(),
        Operator::Reduce { aggregates, .. } => aggregates.iter().flat_map(|aggregate| &aggregate.filter).collect(),
        _ => Vec::new(),
    }
}

fn reads_only(scalar: &Scalar, parameter: Variable) -> bool {
    let mut variables = Vec::new();
    scalar.visit_columns(&mut |&variable, _| variables.push(variable));
    variables == [parameter]
}

fn has_call(scalar: &Scalar, is_match: &impl Fn(&Function, &[Scalar]) -> bool) -> bool {
    scalar.as_call().is_some_and(|(function, arguments)| {
        is_match(function, arguments) || arguments.iter().any(|argument| has_call(argument, is_match))
    })
}

/// Returns whether an operand of the connectives of `condition` is `outcome` for every row if `parameter` is NULL.
fn is_decided_by_null(condition: &Scalar, parameter: Variable, outcome: bool) -> bool {
    match scalar::strip_is_true(condition).as_call() {
        Some((connective @ (Function::And | Function::Or | Function::IsTrueOrError | Function::Not), operands)) => {
            operands.iter().any(|it| is_decided_by_null(it, parameter, outcome != (*connective == Function::Not)))
        }
        _ => {
            condition.list_variables().contains(&parameter) && evaluate_with_null(condition, parameter) == Some(outcome)
        }
    }
}

/// Returns `None` unless the value is true or false, and depends on no other variable.
fn evaluate_with_null(condition: &Scalar, parameter: Variable) -> Option<bool> {
    let null_variables = VariableSet::from([parameter]);
    let mut condition = condition.clone();
    condition.replace_subexpressions(&|value| {
        value.is_null_propagating(&null_variables).then(|| Scalar::new_literal(Datum::Null, value.data_type.clone()))
    });
    let reads_variable = Cell::new(false);
    let read_variable = |_: &Variable| {
        reads_variable.set(true);
        Datum::Null
    };
    match condition.evaluate(&read_variable, &Bump::new()) {
        Ok(Datum::Boolean(value)) if !reads_variable.get() => Some(value),
        _ => None,
    }
}
