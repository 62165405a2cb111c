//! Retractable state of `count`, `sum`, `avg`, `bool_and` and `bool_or`.

use bumpalo::Bump;

use super::AggregateFunction;
use super::exact_sum::{FloatSum, NumericSum};
use crate::error::Result;
use crate::expr::cast_datum;
use crate::functions::scale_interval;
use crate::numeric::Number;
use crate::{DataType, Datum, Interval};

/// The state of one aggregate of one group. An update costs O(1) in the size of the group.
///
/// All arithmetic is exact, so the result depends only on the current multiset of inputs, never on the order of
/// updates or on inputs that were retracted. An overflow is an error of the result, and ends when its cause does.
#[derive(Clone, Debug, PartialEq)]
pub struct Accumulator {
    /// The number of inputs that are not NULL.
    count: i64,
    state: State,
}

#[derive(Clone, Debug, PartialEq)]
enum State {
    Count,
    /// Counts the inputs equal to `decisive_value`: true for `bool_or`, and false for `bool_and`.
    Boolean {
        decisive_value: bool,
        decisive_count: i64,
    },
    /// The sum of smallint or integer values. It wraps, which is exact for fewer than 2^32 inputs.
    IntegerSum(i64),
    Wide {
        is_average: bool,
        sum: Box<WideSum>,
    },
}

/// Kept on the heap, so that the state of the most common aggregate, `count`, stays small.
#[derive(Clone, Debug, PartialEq)]
enum WideSum {
    Integer(i128),
    Numeric(NumericSum),
    Real(FloatSum),
    Double(FloatSum),
    Interval([i128; 3]),
}

impl Accumulator {
    /// Returns `None` for `min`, `max` and the functions that depend on order, which need all their inputs.
    pub fn new(function: &AggregateFunction, argument_type: &DataType) -> Option<Self> {
        use AggregateFunction::*;
        let state = match (function, argument_type) {
            (Count, _) => State::Count,
            (BoolAnd | BoolOr, _) => State::Boolean { decisive_value: *function == BoolOr, decisive_count: 0 },
            (Sum, DataType::SmallInt | DataType::Integer) => State::IntegerSum(0),
            (Sum | Avg, _) => {
                let sum = match argument_type {
                    DataType::Numeric(_) => WideSum::Numeric(NumericSum::default()),
                    DataType::Real if *function == Sum => WideSum::Real(FloatSum::default()),
                    DataType::Real | DataType::Double => WideSum::Double(FloatSum::default()),
                    DataType::Interval => WideSum::Interval([0; 3]),
                    _ => WideSum::Integer(0),
                };
                State::Wide { is_average: *function == Avg, sum: Box::new(sum) }
            }
            _ => return None,
        };
        Some(Self { count: 0, state })
    }

    /// Adds `weight` copies of `input`, or retracts them if it is negative. For `count(*)`, pass any value but NULL.
    #[inline]
    pub fn update(&mut self, input: Datum<'_>, weight: i64) {
        match (&mut self.state, input) {
            (_, Datum::Null) => return,
            (State::Count, _) => {}
            (State::Boolean { decisive_value, decisive_count }, _) => {
                *decisive_count += if input.is_true() == *decisive_value { weight } else { 0 };
            }
            (State::IntegerSum(sum), Datum::Integer(value)) => *sum = sum.wrapping_add(value.wrapping_mul(weight)),
            (State::IntegerSum(_), _) => panic!("cannot add {input:?} to a sum of integers"),
            (State::Wide { sum, .. }, _) => sum.update(input, weight),
        }
        self.count += weight;
    }

    /// Returns the result for the current inputs.
    pub fn finish<'a>(&self, arena: &'a Bump) -> Result<Datum<'a>> {
        match &self.state {
            State::Count => Ok(Datum::Integer(self.count)),
            _ if self.count == 0 => Ok(Datum::Null),
            State::Boolean { decisive_value, decisive_count } => {
                Ok(Datum::Boolean((*decisive_count > 0) == *decisive_value))
            }
            State::IntegerSum(sum) => Ok(Datum::Integer(*sum)),
            State::Wide { is_average, sum } => sum.finish(is_average.then_some(self.count), arena),
        }
    }
}

impl WideSum {
    fn update(&mut self, input: Datum<'_>, weight: i64) {
        match (self, input) {
            (Self::Integer(sum), Datum::Integer(value)) => *sum += i128::from(value) * i128::from(weight),
            (Self::Numeric(sum), Datum::Numeric(text)) => sum.update(Number::from_text(text), weight),
            (Self::Real(sum) | Self::Double(sum), Datum::Real(value)) => sum.update(value.into(), weight),
            (Self::Double(sum), Datum::Double(value)) => sum.update(value, weight),
            (Self::Interval(sums), Datum::Interval(interval)) => {
                sums.iter_mut().zip(interval.to_fields()).for_each(|(sum, field)| *sum += field * i128::from(weight));
            }
            (sum, _) => panic!("cannot add {input:?} to {sum:?}"),
        }
    }

    /// Returns the sum, or the average if `divisor` is given.
    fn finish<'a>(&self, divisor: Option<i64>, arena: &'a Bump) -> Result<Datum<'a>> {
        let finish_numeric = |sum: Number| match divisor {
            Some(divisor) => sum.divide(Number::Finite(divisor.into()))?.into_datum(arena),
            None => sum.into_datum(arena),
        };
        match (self, divisor) {
            (Self::Integer(sum), _) => finish_numeric(Number::Finite((*sum).into())),
            (Self::Numeric(sum), _) => finish_numeric(sum.get_total()),
            (Self::Real(sum), _) => cast_datum(Datum::Double(sum.get_total()?), &DataType::Real, arena),
            (Self::Double(sum), None) => sum.get_total().map(Datum::Double),
            // PostgreSQL's average starts from 0, which absorbs -0.
            (Self::Double(sum), Some(divisor)) => Ok(Datum::Double((0.0 + sum.get_total()?) / divisor as f64)),
            (Self::Interval(sums), None) => Interval::from_fields(*sums).map(Datum::Interval),
            (Self::Interval(sums), Some(divisor)) => {
                scale_interval(Interval::from_fields(*sums)?, |field| field / divisor as f64)
            }
        }
    }
}
