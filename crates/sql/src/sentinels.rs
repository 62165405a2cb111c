//! Finds the values of a parameter that disable a condition, as 0 does in `:id = 0 OR project_id = :id`.
//!
//! Only a provable leak counts. The guard looks for one row that matches the parameter, and the sentinel makes every row
//! match, so a client with one permitted key passes. The query then returns the rows that the guard denies by their key.

use livejoin_data::{Comparison, DataType, Datum, ExprKind, Function};

use crate::parameter_uses::list_scalars;
use crate::plan::{JoinKind, Node, Operator, Plan, Scalar, Variable};
use crate::scalar::{self, ScalarExt};

/// Each candidate costs one analysis of a query and its guard.
const CANDIDATE_COUNT_MAX: usize = 32;

/// Each argument is a plan with its variable of the shared parameter. Returns a literal.
pub(crate) fn find_common_sentinel(guarded: (&Plan, Variable), guard: (&Plan, Variable)) -> Option<Scalar> {
    let is_disabled = |(plan, parameter): (&Plan, Variable), value: &Scalar| {
        let mut conjuncts = Vec::new();
        add_conjuncts(&plan.root, parameter, &mut conjuncts)
            && conjuncts.iter().any(|conjunct| compares_with_column(conjunct, parameter, plan))
            && conjuncts.iter().all(|conjunct| is_true_for_value(conjunct, parameter, value))
    };
    let candidates = list_sentinel_candidates(guarded.0, guarded.1).into_iter();
    candidates.filter(|_| is_single_scan(&guard.0.root)).find(|it| is_disabled(guard, it) && is_disabled(guarded, it))
}

fn is_single_scan(node: &Node) -> bool {
    match &node.operator {
        Operator::Map { input, .. } | Operator::TopK { input, offset: None, .. } => is_single_scan(input),
        operator => matches!(operator, Operator::Scan(_)),
    }
}

/// Adds the conjuncts of the expressions that read `parameter`. Returns false unless `node` only joins and filters rows.
fn add_conjuncts(node: &Node, parameter: Variable, conjuncts: &mut Vec<Scalar>) -> bool {
    let scalars = list_scalars(node).into_iter().cloned().flat_map(Scalar::into_conjuncts);
    conjuncts.extend(scalars.filter(|scalar| scalar.list_variables().contains(&parameter)));
    let is_supported = match &node.operator {
        Operator::Scan(_) | Operator::Filter { .. } | Operator::TopK { .. } => true,
        Operator::Map { columns, .. } => columns.iter().all(|(_, it)| !it.list_variables().contains(&parameter)),
        // A condition on the right side of an outer join can be negated above it.
        Operator::Join { kind, right, .. } => *kind == JoinKind::Inner || !right.bindings.contains(&parameter),
        _ => false,
    };
    is_supported && node.list_inputs().into_iter().all(|input| add_conjuncts(input, parameter, conjuncts))
}

/// Returns whether `condition` has an equality or a `LIKE` between a column and an expression of `parameter`.
fn compares_with_column(condition: &Scalar, parameter: Variable, plan: &Plan) -> bool {
    let Some((function, arguments)) = condition.as_call() else { return false };
    let is_match = matches!(function, Function::Compare(Comparison::Equal | Comparison::NotEqual))
        || matches!(function.get_name(), "~~" | "~~*");
    let variables = condition.list_variables();
    is_match && variables.contains(&parameter) && variables.iter().any(|it| !plan.parameters.contains(it))
        || arguments.iter().any(|argument| compares_with_column(argument, parameter, plan))
}

/// Returns literals of the type of `parameter`: the constants that `plan` compares it with, and their neighbors.
fn list_sentinel_candidates(plan: &Plan, parameter: Variable) -> Vec<Scalar> {
    let data_type = plan.get_type(parameter);
    let mut literals = Vec::new();
    add_compared_literals(&plan.root, parameter, &mut literals);
    let mut values: Vec<Datum<'_>> = match data_type {
        DataType::Boolean => return Vec::new(),
        _ if data_type.is_string() => vec!["".into(), "%".into()],
        _ if data_type.is_integer() => vec![Datum::Integer(0)],
        _ => Vec::new(),
    };
    for literal in literals {
        let (literal_type, datums) = match (literal.data_type.get_element_type(), literal.as_literal()) {
            (Some(element_type), Some(Datum::Array(elements))) => (element_type, elements.iter().collect()),
            (_, datum) => (&literal.data_type, Vec::from_iter(datum)),
        };
        if literal_type.is_integer() && data_type.is_integer() {
            let integers = datums.into_iter().filter_map(Datum::as_integer);
            values.extend(integers.flat_map(|it| [it, it.saturating_sub(1), it.saturating_add(1)]).map(Datum::Integer));
        } else if literal_type == data_type || literal_type.is_string() && data_type.is_string() {
            values.extend(datums.into_iter().filter(|datum| !datum.is_null()));
        }
    }
    let mut candidates = Vec::new();
    for candidate in values.into_iter().map(|value| Scalar::new_literal(value, data_type.clone())) {
        if candidates.len() < CANDIDATE_COUNT_MAX && !candidates.contains(&candidate) {
            candidates.push(candidate);
        }
    }
    candidates
}

fn add_compared_literals<'a>(node: &'a Node, parameter: Variable, literals: &mut Vec<&'a Scalar>) {
    let mut pending = list_scalars(node);
    while let Some(scalar) = pending.pop() {
        let Some((_, arguments)) = scalar.as_call() else { continue };
        if arguments.iter().any(|argument| argument.list_variables().into_iter().eq([parameter])) {
            literals.extend(arguments.iter().filter(|argument| argument.as_literal().is_some()));
        }
        pending.extend(arguments);
    }
    node.list_inputs().into_iter().for_each(|input| add_compared_literals(input, parameter, literals));
}

/// Returns whether `condition` reads `parameter`, and with the literal `value` for it is true for every row without NULL.
fn is_true_for_value(condition: &Scalar, parameter: Variable, value: &Scalar) -> bool {
    condition.data_type == DataType::Boolean
        && condition.list_variables().contains(&parameter)
        && simplify_scalar(condition, parameter, value) == Scalar::new_boolean(true)
}

fn simplify_scalar(scalar: &Scalar, parameter: Variable, value: &Scalar) -> Scalar {
    let Some((function, arguments)) = scalar.as_call() else {
        return if scalar.as_variable() == Some(parameter) { value.clone() } else { scalar.clone() };
    };
    let arguments: Vec<Scalar> = arguments.iter().map(|it| simplify_scalar(it, parameter, value)).collect();
    simplify_call(function, &arguments).unwrap_or_else(|| {
        let mut call =
            Scalar { kind: ExprKind::Call(function.clone(), arguments), data_type: scalar.data_type.clone() };
        _ = call.fold_constant();
        call
    })
}

/// Returns the value of a call that its literal arguments decide, or that compares an expression with itself.
fn simplify_call(function: &Function, arguments: &[Scalar]) -> Option<Scalar> {
    let is_null = |argument: &&Scalar| argument.as_literal().is_some_and(Datum::is_null);
    match (function, arguments) {
        (Function::And | Function::Or, _) => {
            let decisive_value = Scalar::new_boolean(*function == Function::Or);
            arguments.contains(&decisive_value).then_some(decisive_value)
        }
        (Function::Case, [branches @ .., otherwise]) => {
            for branch in branches.chunks_exact(2) {
                if branch[0].as_literal()?.is_true() {
                    return Some(branch[1].clone());
                }
            }
            Some(otherwise.clone())
        }
        (Function::Coalesce, _) => {
            let mut operands = arguments.iter().skip_while(is_null);
            let first = operands.next()?;
            (first.as_literal().is_some() || operands.next().is_none()).then(|| first.clone())
        }
        (Function::Compare(comparison), [left, right])
            if left.as_literal().is_none() && scalar::strip_widening(left) == scalar::strip_widening(right) =>
        {
            use Comparison::{Equal, GreaterOrEqual, LessOrEqual};
            Some(Scalar::new_boolean(matches!(comparison, Equal | LessOrEqual | GreaterOrEqual)))
        }
        (_, [_, pattern]) if matches!(function.get_name(), "~~" | "~~*") => {
            let pattern = pattern.as_literal()?.as_str()?;
            (!pattern.is_empty() && pattern.chars().all(|it| it == '%')).then(|| Scalar::new_boolean(true))
        }
        (Function::Compare(_), _) if arguments.iter().any(|argument| is_null(&argument)) => {
            Some(Scalar::new_literal(Datum::Null, DataType::Boolean))
        }
        _ => None,
    }
}
