//! PostgreSQL's text form of values.

use std::num::IntErrorKind;

use bumpalo::Bump;
use uuid::Uuid;

use crate::datum::decode_utf8;
use crate::error::{Result, abbreviate_input};
use crate::float_text::{Float, format_float};
use crate::{
    DataType, Datum, EvaluationError, Row, ZoneRules, append_datum, array_text, datetime, interval, jsonb, numeric,
};

/// The maximum size of one value that is parsed or computed.
pub const VALUE_BYTES_MAX: usize = 16 << 20;

pub(crate) fn check_value_size(byte_count: usize) -> Result<()> {
    if byte_count <= VALUE_BYTES_MAX {
        return Ok(());
    }
    let message = format!("a value of {byte_count} bytes exceeds the limit of {VALUE_BYTES_MAX} bytes");
    Err(EvaluationError::OutOfRange(message.into()))
}

/// Copies a computed value into `arena`, if it is within the size limit.
pub(crate) fn allocate_bytes(bytes: impl AsRef<[u8]>, arena: &Bump) -> Result<&[u8]> {
    check_value_size(bytes.as_ref().len())?;
    Ok(arena.alloc_slice_copy(bytes.as_ref()))
}

/// Builds an array in `arena`, if every element is valid and the total is within the size limit.
pub(crate) fn collect_array<'a, 'b>(
    elements: impl IntoIterator<Item = Result<Datum<'b>>>,
    arena: &'a Bump,
) -> Result<Datum<'a>> {
    let mut bytes = Vec::new();
    for element in elements {
        append_datum(&mut bytes, element?);
        check_value_size(bytes.len())?;
    }
    Ok(Datum::Array(Row::new(arena.alloc_slice_copy(&bytes))))
}

/// Joins the text forms of the values that are not NULL, if the result is within the size limit.
pub(crate) fn join_texts<'a, 'b>(
    datums: impl IntoIterator<Item = Datum<'b>>,
    separator: &[u8],
    arena: &'a Bump,
) -> Result<Datum<'a>> {
    let mut text = Vec::new();
    for (index, datum) in datums.into_iter().filter(|datum| !datum.is_null()).enumerate() {
        text.extend_from_slice(if index > 0 { separator } else { b"" });
        append_text(&mut text, datum);
        check_value_size(text.len())?;
    }
    Ok(Datum::Text(arena.alloc_slice_copy(&text)))
}

/// Parses the text form of a value, as storing it into a column of `data_type` does.
pub fn parse_text<'a>(text: &'a str, data_type: &DataType, arena: &'a Bump) -> Result<Datum<'a>> {
    check_value_size(text.len())?;
    if memchr::memchr(0, text.as_bytes()).is_some() {
        return Err(EvaluationError::InvalidInput("invalid byte sequence for encoding \"UTF8\": 0x00".into()));
    }
    let datum = match data_type {
        DataType::Unknown | DataType::Text | DataType::Varchar(_) | DataType::Enum(_) => Datum::from(text),
        DataType::Boolean => Datum::Boolean(parse_boolean(text)?),
        DataType::SmallInt | DataType::Integer | DataType::BigInt => return parse_integer(text, data_type),
        DataType::Numeric(_) => Datum::Numeric(allocate_bytes(numeric::canonicalize_numeric(text)?, arena)?),
        DataType::Real => Datum::Real(parse_float(text, data_type)?),
        DataType::Double => Datum::Double(parse_float(text, data_type)?),
        DataType::Uuid => Datum::Uuid(parse_uuid(text).ok_or_else(|| EvaluationError::from_syntax("uuid", text))?),
        DataType::Bytea => {
            let text =
                crate::bytea::canonicalize_bytea(text).ok_or_else(|| EvaluationError::from_syntax("bytea", text))?;
            Datum::Text(allocate_bytes(text.into_bytes(), arena)?)
        }
        DataType::Date => datetime::parse_date(text)?,
        DataType::Timestamp(_) => Datum::Timestamp(datetime::parse_timestamp(text)?),
        DataType::TimestampTz(_) => Datum::TimestampTz(datetime::parse_instant(text, &ZoneRules::UTC)?),
        DataType::Interval => Datum::Interval(interval::parse_interval(text)?),
        DataType::Json => jsonb::validate_json(text).map(|()| Datum::Json(text.as_bytes()))?,
        DataType::Jsonb => Datum::Jsonb(allocate_bytes(jsonb::canonicalize_jsonb(text)?, arena)?),
        DataType::Array(element_type) => return array_text::parse_array(text, element_type, true, arena),
    };
    apply_constraints(datum, data_type, arena)
}

/// Reads PostgreSQL's output of a string or JSON value above [`VALUE_BYTES_MAX`], as an input of an expression. The
/// result must not be stored. Returns `None` for any other type or size, and for JSON beyond its other limits.
pub fn parse_large_output<'a>(text: &'a str, data_type: &DataType) -> Option<Datum<'a>> {
    match data_type {
        _ if text.len() <= VALUE_BYTES_MAX => None,
        DataType::Text | DataType::Varchar(_) => Some(Datum::from(text)),
        DataType::Json => jsonb::validate_large_json(text).ok().map(|()| Datum::Json(text.as_bytes())),
        DataType::Jsonb => jsonb::validate_large_json(text).ok().map(|()| Datum::Jsonb(text.as_bytes())),
        _ => None,
    }
}

/// Rounds a scalar to the precision of `data_type`, and checks its range, length or label.
pub(crate) fn apply_constraints<'a>(datum: Datum<'a>, data_type: &DataType, arena: &'a Bump) -> Result<Datum<'a>> {
    match (datum, data_type) {
        (Datum::Integer(value), _) => check_integer(Some(value), data_type),
        (Datum::Numeric(text), &DataType::Numeric(Some((precision, scale)))) => {
            numeric::apply_precision(text, precision, scale, arena)
        }
        (Datum::Text(text), &DataType::Varchar(Some(length))) if text.len() > length as usize => {
            match split_characters(decode_utf8(text), length as usize) {
                (head, excess) if excess.bytes().all(|byte| byte == b' ') => Ok(head.into()),
                _ => Err(EvaluationError::OutOfRange(format!("value too long for type {data_type}").into())),
            }
        }
        (Datum::Text(label), DataType::Enum(enum_type)) if enum_type.find_label_index(label).is_none() => {
            let label = abbreviate_input(decode_utf8(label));
            Err(EvaluationError::InvalidInput(format!("invalid input value for enum {data_type}: \"{label}\"").into()))
        }
        (Datum::Timestamp(value), &DataType::Timestamp(Some(digit_count))) => {
            datetime::round_timestamp(value, digit_count).map(Datum::Timestamp)
        }
        (Datum::TimestampTz(value), &DataType::TimestampTz(Some(digit_count))) => {
            datetime::round_timestamp(value, digit_count).map(Datum::TimestampTz)
        }
        _ => Ok(datum),
    }
}

/// Splits after `character_count` characters, or at the end.
pub(crate) fn split_characters(text: &str, character_count: usize) -> (&str, &str) {
    text.split_at(text.char_indices().nth(character_count).map_or(text.len(), |(offset, _)| offset))
}

/// Checks the result of a computation against the range of the integer type `data_type`. `None` is an overflow.
#[inline]
pub(crate) fn check_integer(value: Option<i64>, data_type: &DataType) -> Result<Datum<'static>> {
    let fits = |value: &i64| match data_type {
        DataType::SmallInt => i16::try_from(*value).is_ok(),
        DataType::Integer => i32::try_from(*value).is_ok(),
        _ => true,
    };
    value.filter(fits).map(Datum::Integer).ok_or_else(|| EvaluationError::from_overflow(data_type))
}

fn create_range_error(text: &str, data_type: &DataType) -> EvaluationError {
    let message = format!("value \"{}\" is out of range for type {data_type}", abbreviate_input(text));
    EvaluationError::OutOfRange(message.into())
}

fn parse_integer(text: &str, data_type: &DataType) -> Result<Datum<'static>> {
    match text.trim_ascii().parse::<i64>() {
        Err(error) if !matches!(error.kind(), IntErrorKind::PosOverflow | IntErrorKind::NegOverflow) => {
            Err(EvaluationError::from_syntax(data_type, text))
        }
        result => check_integer(result.ok(), data_type).map_err(|_| create_range_error(text, data_type)),
    }
}

fn parse_boolean(text: &str) -> Result<bool> {
    match text.trim_ascii().to_ascii_lowercase().as_str() {
        "t" | "tr" | "tru" | "true" | "y" | "ye" | "yes" | "on" | "1" => Ok(true),
        "f" | "fa" | "fal" | "fals" | "false" | "n" | "no" | "of" | "off" | "0" => Ok(false),
        _ => Err(EvaluationError::from_syntax("boolean", text)),
    }
}

fn parse_float<F: Float>(text: &str, data_type: &DataType) -> Result<F> {
    let value: F = text.trim_ascii().parse().map_err(|_| EvaluationError::from_syntax(data_type, text))?;
    let mut mantissa = text.bytes().take_while(|byte| !matches!(byte, b'e' | b'E'));
    if (value.into().is_infinite() || value.into() == 0.0) && mantissa.any(|byte| matches!(byte, b'1'..=b'9')) {
        return Err(create_range_error(text, data_type));
    }
    Ok(value)
}

/// Accepts optional braces, and a hyphen after any group of four digits.
fn parse_uuid(text: &str) -> Option<[u8; 16]> {
    let text = text.strip_prefix('{').map_or(Some(text), |rest| rest.strip_suffix('}'))?;
    let has_valid_groups = text.split('-').all(|group| !group.is_empty() && group.len() % 4 == 0);
    let digits = Some(text.replace('-', "")).filter(|digits| has_valid_groups && digits.len() == 32)?;
    Uuid::try_parse(&digits).ok().map(Uuid::into_bytes)
}

/// Appends the text form of `datum`, or `NULL`.
pub fn append_text(output: &mut Vec<u8>, datum: Datum<'_>) {
    match datum {
        Datum::Null => output.extend_from_slice(b"NULL"),
        Datum::Boolean(value) => output.push(if value { b't' } else { b'f' }),
        Datum::Integer(value) => output.extend_from_slice(itoa::Buffer::new().format(value).as_bytes()),
        Datum::Real(value) => output.extend_from_slice(format_float(value).as_bytes()),
        Datum::Double(value) => output.extend_from_slice(format_float(value).as_bytes()),
        Datum::Numeric(text) | Datum::Text(text) | Datum::Json(text) | Datum::Jsonb(text) => {
            output.extend_from_slice(text);
        }
        Datum::Uuid(bytes) => {
            output.extend_from_slice(Uuid::from_bytes(bytes).hyphenated().encode_lower(&mut [0; 36]).as_bytes());
        }
        Datum::Date(days) => datetime::append_timestamp(output, datetime::convert_date_to_timestamp(days), None, ""),
        Datum::Timestamp(value) => datetime::append_timestamp(output, value, Some(b' '), ""),
        Datum::TimestampTz(value) => datetime::append_timestamp(output, value, Some(b' '), "+00"),
        Datum::Interval(value) => interval::append_interval(output, value),
        Datum::Array(elements) => array_text::append_array(output, elements),
    }
}
