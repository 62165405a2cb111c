//! Conversion of values between types. `coercion` decides which conversions an expression may use.

use bigdecimal::{RoundingMode, ToPrimitive};
use bumpalo::Bump;

use crate::datetime::{convert_date_to_timestamp, convert_timestamp_to_date};
use crate::datum::decode_utf8;
use crate::error::Result;
use crate::jsonb::JsonNode;
use crate::numeric::{self, Number};
use crate::text::{allocate_bytes, apply_constraints, check_integer, collect_array, split_characters};
use crate::{DataType, Datum, EvaluationError, append_text, parse_text};

/// Applies an explicit cast, which truncates a string that is too long for `varchar(n)`.
pub(crate) fn cast_datum<'a>(datum: Datum<'a>, target: &DataType, arena: &'a Bump) -> Result<Datum<'a>> {
    use DataType as Type;
    let converted = match (datum, target) {
        (Datum::Null, _) | (Datum::Text(_), Type::Text) => return Ok(datum),
        (_, Type::Text | Type::Varchar(None)) => Datum::Text(convert_to_text(datum, arena)?),
        (_, &Type::Varchar(Some(length))) => {
            split_characters(decode_utf8(convert_to_text(datum, arena)?), length as usize).0.into()
        }
        (Datum::Text(text), Type::Array(element_type)) if element_type.is_string() => {
            return cast_datum(parse_text(decode_utf8(text), &target.strip_modifiers(), arena)?, target, arena);
        }
        (Datum::Text(text), _)
        | (Datum::Json(text), Type::Jsonb)
        | (Datum::Numeric(text), Type::Real | Type::Double) => {
            return parse_text(decode_utf8(text), target, arena);
        }
        (Datum::Array(elements), Type::Array(element_type)) => {
            return collect_array(elements.iter().map(|element| cast_datum(element, element_type, arena)), arena);
        }
        (Datum::Boolean(value), Type::Integer) => Datum::Integer(value.into()),
        (Datum::Integer(value), Type::Boolean) => Datum::Boolean(value != 0),
        (Datum::Integer(value), Type::Real) => Datum::Real(value as f32),
        (Datum::Integer(value), Type::Double) => Datum::Double(value as f64),
        (Datum::Integer(_), Type::Numeric(_)) => Datum::Numeric(convert_to_text(datum, arena)?),
        (Datum::Numeric(text), _) if target.is_integer() => return convert_numeric_to_integer(text, target),
        (Datum::Real(value), _) => convert_float(value.into(), f32::DIGITS, target, arena)?,
        (Datum::Double(value), _) => convert_float(value, f64::DIGITS, target, arena)?,
        (Datum::Date(days), Type::Timestamp(_)) => Datum::Timestamp(convert_date_to_timestamp(days)),
        (Datum::Date(days), Type::TimestampTz(_)) => Datum::TimestampTz(convert_date_to_timestamp(days)),
        (Datum::Timestamp(value) | Datum::TimestampTz(value), Type::Date) => {
            Datum::Date(convert_timestamp_to_date(value))
        }
        (Datum::Timestamp(value), Type::TimestampTz(_)) => Datum::TimestampTz(value),
        (Datum::TimestampTz(value), Type::Timestamp(_)) => Datum::Timestamp(value),
        (Datum::Jsonb(text), Type::Json) => Datum::Json(text),
        (Datum::Jsonb(text), _) if *target != Type::Jsonb => return convert_jsonb_scalar(text, target, arena),
        _ => datum,
    };
    apply_constraints(converted, target, arena)
}

fn convert_to_text<'a>(datum: Datum<'a>, arena: &'a Bump) -> Result<&'a [u8]> {
    match datum {
        Datum::Text(text) | Datum::Numeric(text) | Datum::Json(text) | Datum::Jsonb(text) => Ok(text),
        Datum::Boolean(value) => Ok(if value { b"true" } else { b"false" }),
        _ => {
            let mut text = Vec::new();
            append_text(&mut text, datum);
            allocate_bytes(text, arena)
        }
    }
}

fn convert_numeric_to_integer(text: &[u8], target: &DataType) -> Result<Datum<'static>> {
    match Number::from_text(text).round(0, RoundingMode::HalfUp) {
        Number::Finite(value) => check_integer(value.to_i64(), target),
        Number::NonFinite(_) => {
            Err(EvaluationError::from_argument(format_args!("cannot convert {} to {target}", decode_utf8(text))))
        }
    }
}

/// A conversion to numeric keeps `digit_count` significant digits.
fn convert_float<'a>(value: f64, digit_count: u32, target: &DataType, arena: &'a Bump) -> Result<Datum<'a>> {
    match target {
        DataType::Double => Ok(Datum::Double(value)),
        DataType::Real => match value as f32 {
            narrow if narrow.is_infinite() && value.is_finite() => Err(EvaluationError::from_float_range("overflow")),
            0.0 if value != 0.0 => Err(EvaluationError::from_float_range("underflow")),
            narrow => Ok(Datum::Real(narrow)),
        },
        DataType::Numeric(_) => {
            let text = numeric::canonicalize_numeric(&format!("{value:.*e}", digit_count as usize - 1))?;
            allocate_bytes(numeric::trim_scale(text.as_bytes()), arena).map(Datum::Numeric)
        }
        _ => check_integer(value.round_ties_even().to_i64(), target),
    }
}

fn convert_jsonb_scalar<'a>(text: &'a [u8], target: &DataType, arena: &'a Bump) -> Result<Datum<'a>> {
    match (JsonNode::from_valid(decode_utf8(text)), target) {
        (JsonNode::Boolean(value), DataType::Boolean) => Ok(value.into()),
        (JsonNode::Number(_), _) if *target != DataType::Boolean => cast_datum(Datum::Numeric(text), target, arena),
        (node, _) => Err(EvaluationError::from_argument(format_args!(
            "cannot cast jsonb {} to type {target}",
            node.get_type_name()
        ))),
    }
}
