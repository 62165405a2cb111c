//! Aggregate functions: their types, retractable accumulators, and the results of those that depend on order.

mod accumulator;
mod exact_sum;

use std::fmt;

pub use accumulator::Accumulator;
use bumpalo::Bump;

use crate::error::Result;
use crate::expr::create_undefined_error;
use crate::functions::finish_json;
use crate::json::append_postgres_json;
use crate::text::{check_value_size, collect_array, join_texts};
use crate::{DataType, Datum, Expr, TypeError, Value, coerce_implicitly};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum AggregateFunction {
    Count,
    Sum,
    Avg,
    Min,
    Max,
    BoolAnd,
    BoolOr,
    ArrayAgg,
    /// `has_rows` tells whether each input is a whole row, converted to JSON. It affects only whitespace.
    JsonAgg {
        has_rows: bool,
    },
    JsonbAgg,
    /// Each input of these two is `json_build_object(key, value)`.
    JsonObjectAgg,
    JsonbObjectAgg,
    /// Holds the separator, which is text or NULL.
    StringAgg(Value),
}

/// A type-checked call of an aggregate function.
#[derive(Clone, Debug, PartialEq)]
pub struct AggregateCall<C> {
    pub function: AggregateFunction,
    /// `None` for `count(*)`.
    pub argument: Option<Expr<C>>,
    pub data_type: DataType,
}

/// Returns whether the lowercase `name` is a supported aggregate function.
pub fn is_aggregate(name: &str) -> bool {
    AggregateFunction::from_name(name).is_some()
}

/// Resolves a call of the aggregate function with the lowercase `name`. `count(*)` has no arguments.
pub fn resolve_aggregate<C>(name: &str, arguments: Vec<Expr<C>>) -> Result<AggregateCall<C>, TypeError> {
    let types: Vec<DataType> = arguments.iter().map(|argument| argument.data_type.clone()).collect();
    let create_error = || create_undefined_error(name, &types, false);
    let mut function = AggregateFunction::from_name(name).ok_or_else(create_error)?;
    let mut arguments = arguments.into_iter();
    let argument = match (&mut function, arguments.next(), arguments.next(), arguments.next()) {
        (AggregateFunction::Count, None, ..) => {
            return Ok(AggregateCall { function, argument: None, data_type: DataType::BigInt });
        }
        (AggregateFunction::StringAgg(constant), Some(argument), Some(separator), None) => {
            let separator = coerce_implicitly(separator, &DataType::Text).map_err(|_| create_error())?;
            let message = || TypeError::Mismatch("the separator of string_agg must be a constant".into());
            *constant = Value::new(separator.as_literal().ok_or_else(message)?);
            argument
        }
        (function, Some(argument), None, _) if !matches!(function, AggregateFunction::StringAgg(_)) => argument,
        _ => return Err(create_error()),
    };
    let argument = match (&argument.data_type, &function) {
        (DataType::Unknown, AggregateFunction::BoolAnd | AggregateFunction::BoolOr) => {
            coerce_implicitly(argument, &DataType::Boolean)?
        }
        (DataType::Unknown, _) => coerce_implicitly(argument, &DataType::Text)?,
        _ => argument,
    };
    let data_type = function.get_result_type(&argument.data_type).ok_or_else(create_error)?;
    if function == AggregateFunction::Sum && data_type == DataType::Real {
        return Err(TypeError::Mismatch(
            "sum(real) is not supported, because PostgreSQL rounds it to 24 bits after each row, so that the order of \
             rows can change its leading digits; cast the argument to double precision or numeric"
                .into(),
        ));
    }
    Ok(AggregateCall { function, argument: Some(argument), data_type })
}

impl AggregateFunction {
    fn from_name(name: &str) -> Option<Self> {
        use AggregateFunction::*;
        let name = name.strip_prefix("pg_catalog.").unwrap_or(name);
        let (json_agg, string_agg) = (JsonAgg { has_rows: false }, StringAgg(Value::new(Datum::Null)));
        [
            Count,
            Sum,
            Avg,
            Min,
            Max,
            BoolAnd,
            BoolOr,
            ArrayAgg,
            json_agg,
            JsonbAgg,
            JsonObjectAgg,
            JsonbObjectAgg,
            string_agg,
        ]
        .into_iter()
        .find(|function| function.get_name() == name)
        .or((name == "every").then_some(BoolAnd))
    }

    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Count => "count",
            Self::Sum => "sum",
            Self::Avg => "avg",
            Self::Min => "min",
            Self::Max => "max",
            Self::BoolAnd => "bool_and",
            Self::BoolOr => "bool_or",
            Self::ArrayAgg => "array_agg",
            Self::JsonAgg { .. } => "json_agg",
            Self::JsonbAgg => "jsonb_agg",
            Self::JsonObjectAgg => "json_object_agg",
            Self::JsonbObjectAgg => "jsonb_object_agg",
            Self::StringAgg(_) => "string_agg",
        }
    }

    /// Returns `None` if the function is not defined for `argument_type`.
    pub fn get_result_type(&self, argument_type: &DataType) -> Option<DataType> {
        use DataType::*;
        Some(match (self, argument_type.strip_modifiers()) {
            (Self::Count, _) | (Self::Sum, SmallInt | Integer) => BigInt,
            (Self::Sum | Self::Avg, SmallInt | Integer | BigInt | Numeric(_)) => Numeric(None),
            (Self::Avg, Real) => Double,
            (Self::Sum | Self::Avg, data_type @ (Real | Double | Interval)) => data_type,
            (Self::Min | Self::Max | Self::StringAgg(_), Text | Varchar(_)) => Text,
            (Self::Min | Self::Max, Boolean | Uuid | Jsonb | Bytea) | (Self::ArrayAgg, Array(_)) => return None,
            (Self::Min | Self::Max, data_type) if data_type.is_comparable() => data_type,
            (Self::BoolAnd | Self::BoolOr, Boolean) => Boolean,
            (Self::ArrayAgg, data_type) => data_type.into_array(),
            (Self::JsonAgg { .. }, _) | (Self::JsonObjectAgg, Json) => Json,
            (Self::JsonbAgg, _) | (Self::JsonbObjectAgg, Json) => Jsonb,
            _ => return None,
        })
    }

    /// Returns whether the result depends on the order of the inputs.
    pub fn depends_on_order(&self) -> bool {
        matches!(
            self,
            Self::ArrayAgg
                | Self::JsonAgg { .. }
                | Self::JsonbAgg
                | Self::JsonObjectAgg
                | Self::JsonbObjectAgg
                | Self::StringAgg(_)
        )
    }

    /// Computes the result of a function that [depends on order](Self::depends_on_order) from all its inputs, NULLs
    /// included. For `min` and `max`, returns the first or last input that is not NULL, in ascending order.
    pub fn finish_ordered<'a, 'b: 'a>(
        &self,
        inputs: impl IntoIterator<Item = Datum<'b>>,
        arena: &'a Bump,
    ) -> Result<Datum<'a>> {
        let skips_nulls = matches!(self, Self::Min | Self::Max | Self::StringAgg(_));
        let mut inputs = inputs.into_iter().filter(|input| !(skips_nulls && input.is_null())).peekable();
        match self {
            _ if inputs.peek().is_none() => Ok(Datum::Null),
            Self::Min => Ok(inputs.next().into()),
            Self::Max => Ok(inputs.last().into()),
            Self::ArrayAgg => collect_array(inputs.map(Ok), arena),
            Self::JsonAgg { has_rows } => finish_json(&write_json_array(inputs, *has_rows)?, false, arena),
            Self::JsonbAgg => finish_json(&write_json_array(inputs, false)?, true, arena),
            Self::JsonObjectAgg | Self::JsonbObjectAgg => {
                finish_json(&merge_json_objects(inputs)?, *self == Self::JsonbObjectAgg, arena)
            }
            Self::StringAgg(separator) => {
                join_texts(inputs, separator.as_datum().as_str().unwrap_or("").as_bytes(), arena)
            }
            _ => panic!("{self} is computed by an accumulator"),
        }
    }
}

/// Formats as `json_agg` does, with a line break before each element that is an SQL array or a row, except the first.
fn write_json_array<'a>(elements: impl Iterator<Item = Datum<'a>>, has_rows: bool) -> Result<Vec<u8>> {
    let mut text = Vec::new();
    for element in elements {
        text.extend_from_slice(match element {
            _ if text.is_empty() => b"[",
            Datum::Array(_) => b", \n ",
            Datum::Json(_) if has_rows => b", \n ",
            _ => b", ",
        });
        append_postgres_json(&mut text, element);
        check_value_size(text.len())?;
    }
    text.push(b']');
    Ok(text)
}

/// Formats the members of `objects`, each of which has one, as `json_object_agg` does.
fn merge_json_objects<'a>(objects: impl Iterator<Item = Datum<'a>>) -> Result<Vec<u8>> {
    let mut text = Vec::new();
    for object in objects {
        let Datum::Json([b'{', member @ .., b'}']) = object else { panic!("{object:?} is not a json object") };
        text.extend_from_slice(if text.is_empty() { b"{ " } else { b", " });
        text.extend_from_slice(member);
        check_value_size(text.len())?;
    }
    text.extend_from_slice(b" }");
    Ok(text)
}

impl fmt::Display for AggregateFunction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.get_name())
    }
}
