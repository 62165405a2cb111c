//! Binds `now()` and its synonyms, and extracts the comparisons that make a query depend on the time.
//!
//! The side of a comparison that reads the time is its *bound*. A variable replaces it, so the optimizer plans the comparison
//! as one with a parameter. Any other use keeps the time's own variable, and is refused if the plan needs it.

use std::cell::RefCell;

use livejoin_data::{Comparison, DataType, Datum, ExprKind, Function, Interval, resolve_cast, resolve_operator};
use sqlparser::ast::FunctionArguments;
use sqlparser::tokenizer::Location;

use super::expression::ExpressionBinder;
use crate::error::{Result, SqlError};
use crate::plan::{Plan, Scalar, Variable};
use crate::relation::{Block, Variables};
use crate::scalar::ScalarExt;

/// What one statement reads of the time.
#[derive(Default)]
pub(crate) struct ClockUses {
    pub now: Option<Variable>,
    /// The distinct bounds, each an expression over `now` and the parameters.
    pub bounds: Vec<(Variable, Scalar)>,
    first_location: Option<Location>,
    /// The calls that are not known to be part of a bound.
    unresolved_locations: Vec<Location>,
}

/// Returns what to write instead of the function `name`, if it is an unsupported one that is common in time windows.
pub(super) fn find_time_rewrite(name: &str, arguments: &FunctionArguments) -> Option<&'static str> {
    Some(match name.strip_prefix("pg_catalog.").unwrap_or(name) {
        "clock_timestamp" => "write now(), which has one value per version",
        "current_timestamp" | "localtimestamp" if *arguments != FunctionArguments::None => "omit the precision",
        "make_interval" => "multiply a unit, as in :day_count::integer * interval '1 day', or pass :age::interval",
        "age" => "subtract the times, or compare one with a bound, as in born_on <= current_date - interval '18 years'",
        _ => return None,
    })
}

impl ExpressionBinder<'_, '_> {
    /// Returns `None` unless `name` is a function without arguments that returns the current time.
    pub(super) fn bind_time_function(&mut self, name: &str) -> Option<Result<Scalar>> {
        let data_type = match name.strip_prefix("pg_catalog.").unwrap_or(name) {
            "now" | "current_timestamp" | "transaction_timestamp" | "statement_timestamp" => {
                DataType::TimestampTz(None)
            }
            "localtimestamp" => DataType::Timestamp(None),
            "current_date" => DataType::Date,
            _ => return None,
        };
        let (clock, variables) = (&mut self.binder.clock, &mut self.binder.variables);
        let now = *clock.now.get_or_insert_with(|| variables.create_variable("now()", DataType::TimestampTz(None)));
        clock.first_location.get_or_insert(self.binder.location);
        clock.unresolved_locations.push(self.binder.location);
        let reference = variables.build_reference(now);
        Some(self.check_resolved(resolve_cast(reference, &data_type)))
    }
}

impl ClockUses {
    pub fn defines_variable(&self, variable: Variable) -> bool {
        self.now == Some(variable) || self.bounds.iter().any(|(other, _)| *other == variable)
    }

    pub(super) fn count_unresolved_calls(&self) -> usize {
        self.unresolved_locations.len()
    }

    /// Extracts the bounds of `expression`, before whose binding `count_unresolved_calls` returned `call_count`.
    pub(super) fn extract_bounds(&mut self, expression: &mut Scalar, call_count: usize, variables: &mut Variables) {
        if self.unresolved_locations.len() > call_count {
            self.replace_comparisons(expression, variables);
            if !self.reads_time(expression) {
                self.unresolved_locations.truncate(call_count);
            }
        }
    }

    /// Extracts the bounds of the comparisons that were built after their operands were bound, as by `IN (SELECT ...)`.
    pub(super) fn extract_block_bounds(&mut self, block: &mut Block, variables: &mut Variables) {
        if self.now.is_none() {
            return;
        }
        let state = RefCell::new((self, variables));
        let find_replacement = |expression: &Scalar| {
            let (clock, variables) = &mut *state.borrow_mut();
            let mut expression = expression.clone();
            clock.replace_comparisons(&mut expression, variables);
            Some(expression)
        };
        block.predicates.iter_mut().for_each(|predicate| predicate.replace_subexpressions(&find_replacement));
        block.items.iter_mut().for_each(|item| item.replace_subexpressions(&find_replacement));
    }

    /// Refuses a plan that reads the time other than through its time operators.
    pub fn check_plan(&self, plan: &Plan) -> Result<()> {
        if !plan.root.bindings.iter().any(|variable| self.defines_variable(*variable)) {
            return Ok(());
        }
        let location = self.unresolved_locations.first().copied().or(self.first_location);
        Err(SqlError::new(
            location.expect("a call has defined the variable"),
            "the current time is supported only directly in a comparison of times or numbers, on a side that reads no column, \
             since any other result would change at every tick; write created_at + ttl < now() instead of \
             now() - created_at > ttl, and compute an age for display in the client",
        ))
    }

    fn reads_time(&self, expression: &Scalar) -> bool {
        self.now.is_some_and(|now| expression.list_variables().contains(&now))
    }

    /// Returns whether `expression` has one value per view and time. Strings are excluded, since they need a collation.
    fn is_bound(&self, expression: &Scalar, variables: &Variables) -> bool {
        use DataType::{Date, Double, Numeric, Real, Timestamp, TimestampTz};
        let is_known =
            |variable: &Variable| variable.get_index() < variables.parameter_count || self.now == Some(*variable);
        let is_ordered = expression.data_type.is_integer()
            || matches!(
                expression.data_type,
                Date | Timestamp(_) | TimestampTz(_) | DataType::Interval | Numeric(_) | Real | Double
            );
        is_ordered && self.reads_time(expression) && expression.list_variables().iter().all(is_known)
    }

    fn replace_comparisons(&mut self, expression: &mut Scalar, variables: &mut Variables) {
        if let Some(comparisons) = self.expand_list(expression) {
            *expression = comparisons;
        }
        if let Some(comparison) = self.isolate_difference(expression, variables) {
            *expression = comparison;
        }
        let ExprKind::Call(function, arguments) = &mut expression.kind else { return };
        arguments.iter_mut().for_each(|argument| self.replace_comparisons(argument, variables));
        let (Function::Compare(comparison), [left, right]) = (&*function, arguments.as_slice()) else { return };
        let (operand, comparison, bound) = match (self.reads_time(left), self.reads_time(right)) {
            (false, true) => (left, *comparison, right),
            (true, false) => (right, comparison.swap_operands(), left),
            _ => return,
        };
        if !self.is_bound(bound, variables) {
            return;
        }
        let bound = self.define_bound(bound, variables);
        let compare = |comparison| {
            Scalar::new_call(Function::Compare(comparison), vec![operand.clone(), bound.clone()], DataType::Boolean)
        };
        // An equality would become the key of a lookup, which cannot move.
        *expression = match comparison {
            Comparison::Equal => {
                Scalar::new_and([Comparison::GreaterOrEqual, Comparison::LessOrEqual].map(compare).into())
            }
            Comparison::NotEqual => Scalar::new_or([Comparison::Less, Comparison::Greater].map(compare).into()),
            _ => compare(comparison),
        };
    }

    /// Turns `now() - x > distance` into `x < now() - distance`, and likewise for `x - now()`.
    fn isolate_difference(&self, expression: &Scalar, variables: &Variables) -> Option<Scalar> {
        let (Function::Compare(comparison), [left, right]) = expression.as_call()? else { return None };
        let (difference, comparison, distance) =
            if self.reads_time(left) { (left, *comparison, right) } else { (right, comparison.swap_operands(), left) };
        let (Function::Builtin(builtin), [first, second]) = difference.as_call()? else { return None };
        let (operand, comparison, operator, bound) = match self.reads_time(first) {
            true => (second, comparison.swap_operands(), "-", first),
            false => (first, comparison, "+", second),
        };
        let is_separable = builtin.get_name() == "-"
            && operand.data_type.strip_modifiers() == bound.data_type.strip_modifiers()
            && self.is_bound(bound, variables)
            && !variables.is_view_constant(operand);
        let distance = match (&bound.data_type, distance.as_literal()) {
            _ if !is_separable => return None,
            (DataType::Date, _) if variables.is_view_constant(distance) => distance.clone(),
            // A difference is compared by its length, whereas adding days or months follows the calendar.
            (DataType::Timestamp(_) | DataType::TimestampTz(_), Some(Datum::Interval(interval))) => {
                let length = Interval { microseconds: interval.get_span().try_into().ok()?, ..Interval::default() };
                Scalar::new_literal(Datum::Interval(length), DataType::Interval)
            }
            _ => return None,
        };
        let bound = resolve_operator(operator, vec![bound.clone(), distance]).ok()?;
        Some(Scalar::new_call(Function::Compare(comparison), vec![operand.clone(), bound], DataType::Boolean))
    }

    /// Returns one comparison per item of an `IN` list that reads the time.
    fn expand_list(&self, expression: &Scalar) -> Option<Scalar> {
        let (Function::Any(predicate), [operand, array]) = expression.as_call()? else { return None };
        let (Function::Compare(_), (Function::Array, items)) = (&**predicate, array.as_call()?) else { return None };
        let compare = |item: &Scalar| {
            Scalar::new_call((**predicate).clone(), vec![operand.clone(), item.clone()], DataType::Boolean)
        };
        self.reads_time(expression).then(|| Scalar::new_or(items.iter().map(compare).collect()))
    }

    fn define_bound(&mut self, value: &Scalar, variables: &mut Variables) -> Scalar {
        let existing = self.bounds.iter().find(|(_, other)| other == value).map(|(variable, _)| *variable);
        let variable = existing.unwrap_or_else(|| {
            let variable = variables.create_variable("bound", value.data_type.clone());
            self.bounds.push((variable, value.clone()));
            variable
        });
        variables.build_reference(variable)
    }
}
