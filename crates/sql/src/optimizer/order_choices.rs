//! Gives an index to each order that parameters can select, as in `ORDER BY CASE WHEN :order = 'due' THEN due_at END`.
//!
//! The scan becomes a union with one branch per order, whose filter holds only for the parameter values that select it.

use std::collections::BTreeMap;

use livejoin_data::{DataType, Datum, ExprKind, Function};

use super::limits::LimitPushdown;
use super::lower::build_node;
use super::pipeline::{Pipeline, Step};
use crate::plan::{Operator, Scalar, SortKey, Variable};
use crate::relation::VariableSet;
use crate::scalar::{self, ScalarExt};

/// Eight selected orders and the one for any other value. Each costs an index. With more, the view reads its whole key.
const ORDER_COUNT_MAX: usize = 9;
const ASSIGNMENT_COUNT_MAX: usize = 256;

/// What the sort keys can tell about the value of a parameter.
#[derive(Clone, Copy)]
enum Choice<'a> {
    Null,
    Literal(&'a Scalar),
    /// Unequal to all the literals that they compare it with.
    Other,
}

/// One order, and the conditions on the parameters of which any selects it.
struct OrderChoice {
    keys: Vec<Scalar>,
    conditions: Vec<Scalar>,
}

impl LimitPushdown<'_> {
    /// Returns whether it has changed `input`, which is then not pruned.
    pub(super) fn split_order_choices(&mut self, order: &[SortKey], input: &mut Pipeline) -> bool {
        let Operator::Scan(scan) = &input.source.operator else { return false };
        let columns: VariableSet = scan.columns.iter().map(|(_, variable)| *variable).collect();
        let is_parameter = |variable: &Variable| variable.get_index() < self.variables.parameter_count;
        let is_moved = |(variable, value): &(Variable, Scalar)| {
            order.iter().any(|key| key.column == *variable)
                && value.list_variables().iter().all(|it| columns.contains(it) || is_parameter(it))
                && !value.can_fail()
        };
        let maps = input.steps.iter().filter_map(|step| if let Step::Map(it) = step { Some(it) } else { None });
        let (variables, values): (Vec<_>, Vec<_>) = maps.flatten().filter(|it| is_moved(it)).cloned().unzip();
        let choices = self.list_order_choices(&values);
        if input.source.has_at_most_one_row || !(2..=ORDER_COUNT_MAX).contains(&choices.len()) {
            return false;
        }
        let mut branches = Vec::new();
        for OrderChoice { keys, conditions } in choices {
            let (mut copy, find_copy) = self.copy_scan(scan);
            copy.filter =
                scalar::join_predicates([Scalar::new_or(conditions)].into_iter().chain(copy.filter).collect());
            let mut columns: Vec<_> = variables.iter().map(|it| self.variables.copy_variable(*it)).zip(keys).collect();
            columns.iter_mut().for_each(|(_, value)| value.substitute_variables(&find_copy));
            let outputs = copy.columns.iter().map(|it| it.1).chain(columns.iter().map(|it| it.0)).collect();
            let input = Box::new(build_node(Operator::Scan(copy), false));
            branches.push((build_node(Operator::Map { input, columns }, false), outputs));
        }
        let outputs: Vec<_> = scan.columns.iter().map(|(_, variable)| *variable).chain(variables.clone()).collect();
        input.source.columns.clone_from(&outputs);
        input.source.operator = Operator::UnionAll { branches, outputs };
        for step in &mut input.steps {
            if let Step::Map(columns) = step {
                columns.retain(|(variable, _)| !variables.contains(variable));
            }
        }
        true
    }

    /// Returns none if there are too many combinations of parameter values.
    fn list_order_choices(&self, keys: &[Scalar]) -> Vec<OrderChoice> {
        let mut literals = BTreeMap::new();
        keys.iter().for_each(|key| self.collect_literals(key, &mut literals));
        let mut assignments = vec![(keys.to_vec(), Vec::new())];
        for (&parameter, literals) in &literals {
            if assignments.len() * (literals.len() + 2) > ASSIGNMENT_COUNT_MAX {
                return Vec::new();
            }
            let reference = self.variables.build_reference(parameter);
            let choices = literals.iter().map(Choice::Literal).chain([Choice::Null, Choice::Other]);
            let pairs = assignments.iter().flat_map(|assignment| choices.clone().map(move |it| (assignment, it)));
            let extended = pairs.map(|((keys, conditions), choice): (&(Vec<Scalar>, Vec<Scalar>), _)| {
                let keys = keys.iter().map(|key| self.apply_choice(key.clone(), parameter, choice)).collect();
                (keys, [conditions.clone(), vec![build_condition(&reference, literals, choice)]].concat())
            });
            assignments = extended.collect();
        }
        let mut orders: Vec<OrderChoice> = Vec::new();
        for (keys, conditions) in assignments {
            match orders.iter_mut().find(|order| order.keys == keys) {
                Some(order) => order.conditions.push(Scalar::new_and(conditions)),
                None => orders.push(OrderChoice { keys, conditions: vec![Scalar::new_and(conditions)] }),
            }
        }
        orders
    }

    /// Matches `parameter = literal`, or a boolean parameter as its comparison with `true`.
    fn match_selector(&self, expression: &Scalar) -> Option<(Variable, Scalar)> {
        let is_comparison = matches!(expression.as_call(), Some((Function::Compare(_), _)));
        let (parameter, literal) = match expression.as_equality().filter(|_| is_comparison) {
            Some((left, right)) if left.as_literal().is_some() => (right, left.clone()),
            Some((left, right)) => (left, right.clone()),
            None if expression.data_type == DataType::Boolean => (expression, Scalar::new_boolean(true)),
            None => return None,
        };
        let parameter = parameter.as_variable().filter(|_| self.variables.is_view_constant(parameter))?;
        literal.as_literal().is_some_and(|datum| !datum.is_null()).then_some((parameter, literal))
    }

    fn collect_literals(&self, expression: &Scalar, literals: &mut BTreeMap<Variable, Vec<Scalar>>) {
        if let Some((parameter, literal)) = self.match_selector(expression) {
            let literals = literals.entry(parameter).or_default();
            literals.extend((!literals.iter().any(|other| are_equal(other, &literal))).then_some(literal));
        } else if let Some((_, arguments)) = expression.as_call() {
            arguments.iter().for_each(|argument| self.collect_literals(argument, literals));
        }
    }

    fn apply_choice(&self, mut key: Scalar, parameter: Variable, choice: Choice<'_>) -> Scalar {
        key.replace_subexpressions(&|expression| {
            let (other, literal) = self.match_selector(expression)?;
            Some(match choice {
                _ if other != parameter => expression.clone(),
                Choice::Null => Scalar::new_literal(Datum::Null, DataType::Boolean),
                Choice::Literal(value) => Scalar::new_boolean(are_equal(value, &literal)),
                Choice::Other => Scalar::new_boolean(false),
            })
        });
        fold_constants(&mut key);
        key
    }
}

fn are_equal(left: &Scalar, right: &Scalar) -> bool {
    left.as_literal().zip(right.as_literal()).is_some_and(|(left, right)| left.compare(right).is_eq())
}

fn build_condition(parameter: &Scalar, literals: &[Scalar], choice: Choice<'_>) -> Scalar {
    match choice {
        Choice::Null => Scalar::new_is_null(parameter.clone()),
        Choice::Literal(literal) => scalar::build_equality(parameter, literal),
        Choice::Other => {
            Scalar::new_not(Scalar::new_or(literals.iter().map(|it| scalar::build_equality(parameter, it)).collect()))
        }
    }
}

/// Evaluates the calls on literals, and removes the branches of `CASE` that a literal condition decides.
fn fold_constants(expression: &mut Scalar) {
    let ExprKind::Call(function, arguments) = &mut expression.kind else { return };
    arguments.iter_mut().for_each(fold_constants);
    while *function == Function::Case
        && let [condition, value, _, ..] = &arguments[..]
        && let Some(condition) = condition.as_literal()
    {
        *arguments = if condition.is_true() { vec![value.clone()] } else { arguments[2..].to_vec() };
    }
    match &arguments[..] {
        [result] if *function == Function::Case => *expression = result.clone(),
        _ => _ = expression.fold_constant(),
    }
}
