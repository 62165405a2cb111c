//! Makes the comparisons with the time executable.
//!
//! Each view gets a *window* per bound: a low and a high value between which the bound stays for many minutes. A scan reads
//! the rows that match for some value in the window, so its ranges and pages work as with parameters. `CompareTime` then
//! decides each comparison exactly, and follows the bound within the window. Results do not depend on the window.

use livejoin_data::{Comparison, DataType, Datum, Function, Interval, resolve_cast, resolve_operator};

use super::lower::{build_join, build_node};
use super::prune::{prune_node, take_node};
use crate::binder::ClockUses;
use crate::plan::{JoinKind, Node, Operator, Scalar, Scan, Variable};
use crate::relation::{VariableSet, Variables};
use crate::scalar::{self, ScalarExt};
use crate::time_bounds::{TimeBound, TimeComparison};

/// Returns `root` with its time operators, if it compares anything with a bound.
pub(super) fn add_time_operators(
    root: Node,
    clock: &ClockUses,
    required: &VariableSet,
    variables: &mut Variables,
) -> Node {
    let Some(now) = clock.now else { return root };
    // Pushing limits down can leave unused comparisons.
    let mut root = prune_node(root, required);
    let mut planner = WindowPlanner { clock, now, variables, bounds: Vec::new() };
    planner.rewrite_node(&mut root);
    if planner.bounds.is_empty() {
        return root;
    }
    let window = build_node(Operator::TimeWindow { bounds: planner.bounds }, true);
    prune_node(build_join(JoinKind::Inner, window, root), required)
}

struct WindowPlanner<'a> {
    clock: &'a ClockUses,
    now: Variable,
    variables: &'a mut Variables,
    bounds: Vec<TimeBound>,
}

/// `operand comparison bound`, as the binder leaves it: an inequality.
struct BoundComparison<'a> {
    operand: &'a Scalar,
    comparison: Comparison,
    bound: &'a Scalar,
}

impl<'a> WindowPlanner<'a> {
    fn rewrite_node(&mut self, node: &mut Node) {
        // Above a join, the exact filter leaves the scan usable as a lookup, and as a page over several keys.
        let exact_filter = match &mut node.operator {
            Operator::Scan(scan) => self.relax_filter(scan),
            Operator::Join { kind: JoinKind::Inner, right, .. } => match &mut right.operator {
                Operator::Scan(scan) => self.relax_filter(scan),
                _ => None,
            },
            _ => None,
        };
        if let Some(predicate) = exact_filter {
            let has_at_most_one_row = node.has_at_most_one_row;
            *node = build_node(Operator::Filter { input: Box::new(take_node(node)), predicate }, has_at_most_one_row);
        }
        node.list_inputs_mut().into_iter().for_each(|input| self.rewrite_node(input));

        let binding_scalars: Vec<&mut Scalar> = match &mut node.operator {
            Operator::Filter { input, predicate } => return self.add_comparisons(input, [predicate]),
            Operator::Map { input, columns } => {
                return self.add_comparisons(input, columns.iter_mut().map(|(_, value)| value));
            }
            Operator::Reduce { input, aggregates, .. } => {
                let scalars = aggregates.iter_mut().flat_map(|it| it.argument.iter_mut().chain(&mut it.filter));
                return self.add_comparisons(input, scalars);
            }
            Operator::Scan(scan) => scan.key.iter_mut().map(|(_, value)| value).collect(),
            Operator::Elements { array, .. } => vec![array],
            Operator::TopK { limit, offset, .. } => limit.iter_mut().chain(offset).collect(),
            Operator::Window { window, .. } => window.limit.iter_mut().map(|limit| &mut limit.count).collect(),
            _ => return,
        };
        let mut left = build_node(Operator::SingleRow, true);
        self.add_comparisons(&mut left, binding_scalars);
        *node = build_join(JoinKind::Inner, left, take_node(node));
    }

    /// Replaces each comparison in `scalars` by a column that a `CompareTime` adds to `input`.
    fn add_comparisons<'s>(&mut self, input: &mut Node, scalars: impl IntoIterator<Item = &'s mut Scalar>) {
        let mut replacements: Vec<(Scalar, Scalar)> = Vec::new();
        for scalar in scalars {
            while let Some(comparison) = self.find_innermost_comparison(scalar).cloned() {
                if replacements.iter().all(|(other, _)| *other != comparison) {
                    replacements.push((comparison.clone(), self.add_comparison(input, &comparison)));
                }
                scalar.replace_subexpressions(&|expression| {
                    Some(replacements.iter().find(|(comparison, _)| comparison == expression)?.1.clone())
                });
            }
        }
    }

    /// Returns the expression that replaces `expression`.
    fn add_comparison(&mut self, input: &mut Node, expression: &Scalar) -> Scalar {
        let BoundComparison { operand, comparison, bound } = self.match_comparison(expression).expect("it has matched");
        let bound = self.ensure_bound(bound);
        let output = self.variables.create_variable("is_in_time", DataType::Boolean);
        let comparison = Box::new(TimeComparison { output, operand: operand.clone(), comparison, bound });
        let has_at_most_one_row = input.has_at_most_one_row;
        *input =
            build_node(Operator::CompareTime { input: Box::new(take_node(input)), comparison }, has_at_most_one_row);
        self.variables.build_reference(output)
    }

    /// Makes the filter of `scan` accept every row that it accepts at some time of the window. Returns the exact rest.
    fn relax_filter(&mut self, scan: &mut Scan) -> Option<Scalar> {
        let filter = scan.filter.take_if(|filter| self.find_innermost_comparison(filter).is_some())?;
        let (mut relaxed, mut exact) = (Vec::new(), Vec::new());
        for conjunct in scalar::split_conjunction(filter) {
            let conjunct = scalar::strip_is_true(&conjunct);
            if self.find_innermost_comparison(conjunct).is_some() {
                relaxed.push(self.relax_predicate(conjunct, true));
                exact.push(conjunct.clone());
            } else {
                relaxed.push(conjunct.clone());
            }
        }
        scan.filter = scalar::join_predicates(relaxed);
        scalar::join_predicates(exact)
    }

    /// Returns a predicate that is true if `predicate` equals `outcome` at some time of the window.
    fn relax_predicate(&mut self, predicate: &Scalar, outcome: bool) -> Scalar {
        if let Some(BoundComparison { operand, comparison, bound }) = self.match_comparison(predicate) {
            return self.relax_comparison(operand, if outcome { comparison } else { comparison.negate() }, bound);
        }
        match predicate.as_call() {
            Some((Function::Not, [operand])) => self.relax_predicate(operand, !outcome),
            Some((connective @ (Function::And | Function::Or), operands)) => {
                let operands = operands.iter().map(|operand| self.relax_predicate(operand, outcome)).collect();
                match (*connective == Function::And) == outcome {
                    true => Scalar::new_and(operands),
                    false => Scalar::new_or(operands),
                }
            }
            _ if !self.is_window_independent(predicate) => Scalar::new_boolean(true),
            _ if outcome => predicate.clone(),
            _ => Scalar::new_not(predicate.clone()),
        }
    }

    fn relax_comparison(&mut self, operand: &Scalar, comparison: Comparison, bound: &Scalar) -> Scalar {
        let is_lower_bound = matches!(comparison, Comparison::Greater | Comparison::GreaterOrEqual);
        let mut conditions = Vec::new();
        if self.is_window_independent(operand) {
            conditions.push(build_comparison(operand, comparison, self.get_window_end(bound, is_lower_bound)));
        }
        if let Some((column, bound)) = convert_bound_to_column(operand, bound, is_lower_bound) {
            let comparison = if is_lower_bound { Comparison::GreaterOrEqual } else { Comparison::LessOrEqual };
            conditions.push(build_comparison(column, comparison, self.get_window_end(&bound, is_lower_bound)));
        }
        Scalar::new_and(conditions)
    }

    fn is_window_independent(&self, expression: &Scalar) -> bool {
        self.find_innermost_comparison(expression).is_none()
    }

    fn get_window_end(&mut self, bound: &Scalar, is_low: bool) -> Scalar {
        let TimeBound { low, high, .. } = self.ensure_bound(bound);
        self.variables.build_reference(if is_low { low } else { high })
    }

    fn ensure_bound(&mut self, value: &Scalar) -> TimeBound {
        self.bounds.iter().find(|bound| bound.value == *value).cloned().unwrap_or_else(|| {
            let [low, high] = ["low", "high"].map(|name| self.variables.create_variable(name, value.data_type.clone()));
            let parameters = value.list_variables().into_iter().filter(|variable| *variable != self.now).collect();
            let bound = TimeBound { value: value.clone(), now: self.now, parameters, low, high };
            self.bounds.push(bound.clone());
            bound
        })
    }

    fn match_comparison<'s>(&self, expression: &'s Scalar) -> Option<BoundComparison<'s>>
    where
        'a: 's,
    {
        let (Function::Compare(comparison), [operand, bound]) = expression.as_call()? else { return None };
        let (_, bound) = self.clock.bounds.iter().find(|(variable, _)| bound.as_variable() == Some(*variable))?;
        Some(BoundComparison { operand, comparison: *comparison, bound })
    }

    fn find_innermost_comparison<'s>(&self, expression: &'s Scalar) -> Option<&'s Scalar>
    where
        'a: 's,
    {
        let (_, arguments) = expression.as_call()?;
        let inner = arguments.iter().find_map(|argument| self.find_innermost_comparison(argument));
        inner.or_else(|| self.match_comparison(expression).map(|_| expression))
    }
}

fn build_comparison(operand: &Scalar, comparison: Comparison, value: Scalar) -> Scalar {
    Scalar::new_call(Function::Compare(comparison), vec![operand.clone(), value], DataType::Boolean)
}

/// If `operand` casts a `date` or `timestamp` column to the type of `bound`, returns the column, with an inclusive bound of
/// its own type that admits at least the same rows. Only that form limits the read of an index.
fn convert_bound_to_column<'a>(operand: &'a Scalar, bound: &Scalar, is_low: bool) -> Option<(&'a Scalar, Scalar)> {
    let (cast, [column]) = operand.as_call().filter(|(function, _)| function.is_cast())? else { return None };
    if column.as_variable().is_none() || operand.is_fallible() {
        return None;
    }
    let is_utc_timestamp = match column.data_type {
        DataType::Timestamp(_) => *cast == Function::Cast,
        DataType::Date => false,
        _ => return None,
    };
    // These calls are not bound to the settings, so they evaluate in UTC. No zone is a whole day from that.
    let mut value = resolve_cast(bound.clone(), &DataType::Timestamp(None)).ok()?;
    if !is_utc_timestamp {
        let margin =
            Scalar::new_literal(Datum::Interval(Interval { days: 1, ..Interval::default() }), DataType::Interval);
        value = resolve_operator(if is_low { "-" } else { "+" }, vec![value, margin]).ok()?;
    }
    Some((column, resolve_cast(value, &column.data_type.strip_modifiers()).ok()?))
}
