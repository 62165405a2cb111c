//! Finds the uses of a parameter through which one value selects many keys.

use std::cell::Cell;

use livejoin_data::{Bump, Datum, Function};

use crate::plan::{Node, Operator, Scalar, Variable};
use crate::relation::VariableSet;
use crate::scalar::{self, ScalarExt};

/// Returns whether the plan tests `parameter` for NULL, or has a condition on it that NULL satisfies for every row.
pub(crate) fn is_optional(node: &Node, parameter: Variable) -> bool {
    // The gate of a subquery only decides whether it is evaluated.
    let is_gate = matches!(&node.operator, Operator::Filter { input, .. } if input.operator == Operator::SingleRow);
    let is_null_test = |function: &Function, arguments: &[Scalar]| matches!((function, arguments), (Function::IsNull | Function::Coalesce, [tested, ..]) if reads_only(tested, parameter));
    let is_optional_in =
        |scalar| has_call(scalar, &is_null_test) || !is_gate && is_decided_by_null(scalar, parameter, true);
    list_scalars(node).into_iter().any(is_optional_in)
        || node.list_inputs().into_iter().any(|input| is_optional(input, parameter))
}

/// Returns whether the plan splits the text `parameter`, or searches the elements of the jsonb `parameter`.
pub(crate) fn is_list(node: &Node, parameter: Variable) -> bool {
    let reads_elements = |function: &Function, arguments: &[Scalar]| {
        find_list_argument(function).is_some_and(|index| {
            reads_only(&arguments[index], parameter) && arguments[index].data_type.get_element_type().is_none()
        })
    };
    list_scalars(node).into_iter().any(|scalar| has_call(scalar, &reads_elements))
        || node.list_inputs().into_iter().any(|input| is_list(input, parameter))
}

/// Returns the index of the argument of `function` that is a list.
fn find_list_argument(function: &Function) -> Option<usize> {
    match function.get_name() {
        "string_to_array" | "@>" | "?" | "?|" | "?&" => Some(0),
        "<@" => Some(1),
        _ => None,
    }
}

fn list_scalars(node: &Node) -> Vec<&Scalar> {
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
