//! Evaluation of expressions. Predicates on columns and literals allocate nothing and build no intermediate values.

use std::cmp::Ordering;

use bumpalo::Bump;
use smallvec::SmallVec;

use super::{Comparison, Expr, ExprKind, Function, cast_datum};
use crate::error::Result;
use crate::functions::Call;
use crate::settings::DEFAULT_SETTINGS;
use crate::text::collect_array;
use crate::{DataType, Datum, EncodedValue, EvaluationError, Row, build_array};

/// A value of three-valued logic: `None` is NULL.
type Truth = Option<bool>;

/// What an expression reads from a column. Reading an error value fails like the expression that computed it.
pub trait ColumnValue<'a> {
    fn into_datum(self) -> Result<Datum<'a>>;
}

impl<'a> ColumnValue<'a> for Datum<'a> {
    #[inline(always)]
    fn into_datum(self) -> Result<Datum<'a>> {
        Ok(self)
    }
}

impl<'a> ColumnValue<'a> for EncodedValue<'a> {
    #[inline(always)]
    fn into_datum(self) -> Result<Datum<'a>> {
        self.try_decode()
    }
}

impl<C> Expr<C> {
    /// Evaluates the expression. `get_column` returns values of the columns' types; computed values live in `arena`.
    #[inline(always)]
    pub fn evaluate<'a, V: ColumnValue<'a>>(
        &'a self,
        get_column: &impl Fn(&C) -> V,
        arena: &'a Bump,
    ) -> Result<Datum<'a>> {
        match &self.kind {
            ExprKind::Column(column) => get_column(column).into_datum(),
            ExprKind::Literal(value) => Ok(value.as_datum()),
            ExprKind::Call(function, arguments) => self.evaluate_call(function, arguments, get_column, arena),
        }
    }

    /// Evaluates the array of `ANY` or `ALL`. An `IN` list is never stored, so it has no size limit.
    pub fn evaluate_list<'a, V: ColumnValue<'a>>(
        &'a self,
        get_column: &impl Fn(&C) -> V,
        arena: &'a Bump,
    ) -> Result<Datum<'a>> {
        let Some((Function::Array, elements)) = self.as_call() else { return self.evaluate(get_column, arena) };
        let elements = elements.iter().map(|element| element.evaluate(get_column, arena));
        Ok(build_array(elements.collect::<Result<SmallVec<[_; 4]>>>()?, arena))
    }

    /// Returns whether a boolean expression is true, as `WHERE` does.
    #[inline]
    pub fn evaluate_predicate<'a, V: ColumnValue<'a>>(
        &'a self,
        get_column: &impl Fn(&C) -> V,
        arena: &'a Bump,
    ) -> Result<bool> {
        self.has_outcome(true, get_column, arena)
    }

    /// Returns whether the value is `outcome`. An operand that is NULL can decide that, and so discard another's error.
    fn has_outcome<'a, V: ColumnValue<'a>>(
        &'a self,
        outcome: bool,
        get_column: &impl Fn(&C) -> V,
        arena: &'a Bump,
    ) -> Result<bool> {
        match self.as_call() {
            Some((connective @ (Function::And | Function::Or), operands)) => {
                let matches = operands.iter().map(|operand| operand.has_outcome(outcome, get_column, arena).map(Some));
                Ok(combine_operands(matches, matches!(connective, Function::Or) == outcome)? == Some(true))
            }
            Some((Function::Not, [operand])) => operand.has_outcome(!outcome, get_column, arena),
            // This is the form of `IS TRUE`.
            Some((Function::Coalesce, [operand, default])) if default.as_literal() == Some(false.into()) => {
                Ok(operand.has_outcome(true, get_column, arena)? == outcome)
            }
            Some((Function::Case, [branches @ .., otherwise])) => Self::select_branch(branches, get_column, arena)?
                .unwrap_or(otherwise)
                .has_outcome(outcome, get_column, arena),
            Some((Function::Compare(Comparison::Equal), [operand, constant]))
                if operand.data_type == DataType::Boolean
                    && let Some(Datum::Boolean(value)) = constant.as_literal() =>
            {
                operand.has_outcome(value == outcome, get_column, arena)
            }
            _ => match self.evaluate_truth(get_column, arena) {
                Ok(truth) => Ok(truth == Some(outcome)),
                Err(_) if self.is_comparison_with_null(get_column, arena) => Ok(false),
                Err(error) => Err(error),
            },
        }
    }

    /// Returns the result of the first of `branches`, which are pairs, whose condition is true.
    #[inline]
    fn select_branch<'a, V: ColumnValue<'a>>(
        branches: &'a [Self],
        get_column: &impl Fn(&C) -> V,
        arena: &'a Bump,
    ) -> Result<Option<&'a Self>> {
        for branch in branches.chunks_exact(2) {
            if branch[0].evaluate_predicate(get_column, arena)? {
                return Ok(Some(&branch[1]));
            }
        }
        Ok(None)
    }

    #[cold]
    fn is_comparison_with_null<'a, V: ColumnValue<'a>>(
        &'a self,
        get_column: &impl Fn(&C) -> V,
        arena: &'a Bump,
    ) -> bool {
        matches!(self.as_call(), Some((Function::Compare(_), operands))
            if operands.iter().any(|operand| operand.evaluate(get_column, arena) == Ok(Datum::Null)))
    }

    fn evaluate_truth<'a, V: ColumnValue<'a>>(
        &'a self,
        get_column: &impl Fn(&C) -> V,
        arena: &'a Bump,
    ) -> Result<Truth> {
        match self.as_call() {
            Some((Function::Compare(comparison), [left, right])) => {
                let values = (left.evaluate(get_column, arena)?, right.evaluate(get_column, arena)?);
                Ok(comparison.apply(values.0, values.1, &left.data_type))
            }
            Some((connective @ (Function::And | Function::Or), operands)) => {
                let truths = operands.iter().map(|operand| operand.evaluate_truth(get_column, arena));
                combine_operands(truths, matches!(connective, Function::Or))
            }
            Some((Function::Not, [operand])) => Ok(operand.evaluate_truth(get_column, arena)?.map(|value| !value)),
            Some((Function::IsError, [operand])) => Ok(Some(operand.evaluate(get_column, arena).is_err())),
            Some((Function::IsNull, [operand])) => Ok(Some(operand.evaluate(get_column, arena)?.is_null())),
            _ => self.evaluate(get_column, arena).map(convert_to_truth),
        }
    }

    fn evaluate_call<'a, V: ColumnValue<'a>>(
        &'a self,
        function: &Function,
        arguments: &'a [Self],
        get_column: &impl Fn(&C) -> V,
        arena: &'a Bump,
    ) -> Result<Datum<'a>> {
        let mut values = arguments.iter().map(|argument| argument.evaluate(get_column, arena));
        match (function, arguments) {
            (Function::And | Function::Or, _)
            | (Function::Not | Function::IsError | Function::IsNull, [_])
            | (Function::Compare(_), [_, _]) => self.evaluate_truth(get_column, arena).map(Datum::from),
            (Function::Case, [branches @ .., otherwise]) => {
                Self::select_branch(branches, get_column, arena)?.unwrap_or(otherwise).evaluate(get_column, arena)
            }
            (Function::Coalesce, _) => {
                values.find(|value| !matches!(value, Ok(Datum::Null))).unwrap_or(Ok(Datum::Null))
            }
            (Function::Array, _) => collect_array(values, arena),
            _ => {
                let mut datums = SmallVec::<[Datum<'a>; 4]>::new();
                if let (Function::Any(_) | Function::All(_), [left, list]) = (function, arguments) {
                    datums.push(left.evaluate(get_column, arena)?);
                    datums.push(list.evaluate_list(get_column, arena)?);
                } else {
                    for value in values {
                        datums.push(value?);
                    }
                }
                let argument_type = arguments.first().map_or(&DataType::Unknown, |argument| &argument.data_type);
                apply_function(
                    function,
                    argument_type,
                    &Call { arguments: &datums, result_type: &self.data_type, arena, settings: &DEFAULT_SETTINGS },
                )
            }
        }
    }
}

/// Applies a function that needs the values of all its arguments. `argument_type` is the type of the first.
fn apply_function<'a>(function: &Function, argument_type: &DataType, call: &Call<'a, '_>) -> Result<Datum<'a>> {
    match (function, call.arguments) {
        (Function::Builtin(builtin), arguments)
            if builtin.is_strict && arguments.iter().any(|datum| datum.is_null()) =>
        {
            Ok(Datum::Null)
        }
        (Function::Builtin(builtin), _) => (builtin.implementation)(call),
        (Function::Configured(function), _) => function.apply_function(call),
        (Function::Collated(function, collation), _) => function.apply(*collation, argument_type, call),
        (Function::Collate(_), &[operand]) => Ok(operand),
        (Function::Cast, &[source]) => cast_datum(source, call.result_type, call.arena),
        (Function::Compare(comparison), &[left, right]) => Ok(comparison.apply(left, right, argument_type).into()),
        (Function::IsDistinctFrom, &[left, right]) => Ok(left.compare(right).is_ne().into()),
        (Function::NullIf, &[left, right]) => Ok(if left.compare(right).is_eq() { Datum::Null } else { left }),
        (Function::Greatest | Function::Least, arguments) => {
            let replacing_order = if *function == Function::Greatest { Ordering::Greater } else { Ordering::Less };
            let values = arguments.iter().copied().filter(|datum| !datum.is_null());
            let is_better = |next: Datum<'_>, best| next.compare_as(best, call.result_type) == replacing_order;
            Ok(values.reduce(|best, next| if is_better(next, best) { next } else { best }).into())
        }
        (Function::Any(_) | Function::All(_), [_, Datum::Null]) => Ok(Datum::Null),
        (Function::Any(predicate) | Function::All(predicate), &[left, Datum::Array(elements)]) => {
            if predicate.is_fallible() {
                check_quantified_work(left, elements)?;
            }
            let truths = elements.iter().map(|element| match **predicate {
                Function::Compare(comparison) => Ok(comparison.apply(left, element, argument_type)),
                _ => apply_function(predicate, argument_type, &Call { arguments: &[left, element], ..*call })
                    .map(convert_to_truth),
            });
            combine_truths(truths, matches!(function, Function::Any(_))).map(Datum::from)
        }
        (_, arguments) => panic!("{function:?} is not defined for the arguments {arguments:?}"),
    }
}

/// Bounds `LIKE ANY` and its relatives, which read all of `left` for each of the `patterns`.
fn check_quantified_work(left: Datum<'_>, patterns: Row<'_>) -> Result<()> {
    const COMPARED_BYTES_MAX: usize = 64 << 20;
    let Datum::Text(text) = left else { return Ok(()) };
    let (text_bytes, pattern_count) = (text.len(), patterns.count_values());
    if text_bytes * pattern_count <= COMPARED_BYTES_MAX {
        return Ok(());
    }
    let message = format!(
        "matching {pattern_count} patterns against a value of {text_bytes} bytes exceeds the limit of \
         {COMPARED_BYTES_MAX} compared bytes"
    );
    Err(EvaluationError::OutOfRange(message.into()))
}

#[inline]
fn convert_to_truth(datum: Datum<'_>) -> Truth {
    (!datum.is_null()).then(|| datum.is_true())
}

/// Computes the disjunction if `decisive_value` is true, and the conjunction otherwise. Stops at that value.
#[inline]
fn combine_truths(truths: impl Iterator<Item = Result<Truth>>, decisive_value: bool) -> Result<Truth> {
    let mut result = Some(!decisive_value);
    for truth in truths {
        match truth? {
            Some(value) if value == decisive_value => return Ok(Some(value)),
            Some(_) => {}
            None => result = None,
        }
    }
    Ok(result)
}

/// As [`combine_truths`], but fails only if no operand has `decisive_value`.
#[inline]
fn combine_operands(mut truths: impl Iterator<Item = Result<Truth>>, decisive_value: bool) -> Result<Truth> {
    let error = match combine_truths(&mut truths, decisive_value) {
        Ok(truth) => return Ok(truth),
        Err(error) => error,
    };
    truths.find(|truth| *truth == Ok(Some(decisive_value))).unwrap_or(Err(error))
}

impl Comparison {
    #[inline(always)]
    fn apply(self, left: Datum<'_>, right: Datum<'_>, data_type: &DataType) -> Truth {
        let ordering = match (left, right) {
            (Datum::Integer(left), Datum::Integer(right)) => left.cmp(&right),
            (Datum::Null, _) | (_, Datum::Null) => return None,
            (Datum::Text(left), Datum::Text(right)) if matches!(self, Self::Equal | Self::NotEqual) => {
                return Some((left == right) == (self == Self::Equal));
            }
            _ => left.compare_as(right, data_type),
        };
        Some(self.is_satisfied_by(ordering))
    }

    #[inline(always)]
    pub(super) fn is_satisfied_by(self, ordering: Ordering) -> bool {
        match self {
            Self::Equal => ordering.is_eq(),
            Self::NotEqual => ordering.is_ne(),
            Self::Less => ordering.is_lt(),
            Self::LessOrEqual => ordering.is_le(),
            Self::Greater => ordering.is_gt(),
            Self::GreaterOrEqual => ordering.is_ge(),
        }
    }
}
