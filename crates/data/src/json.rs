//! The JSON form of values, in the client protocol and the primary's API.
//!
//! Output is that of PostgreSQL's `to_json`, except that numeric values and integers beyond ±(2^53 - 1) are strings,
//! so that JavaScript loses no digit.

use std::borrow::Cow;

use bumpalo::Bump;
use serde_json::value::RawValue;

use crate::error::{Result, abbreviate_input};
use crate::jsonb::JsonNode;
use crate::text::collect_array;
use crate::{DataType, Datum, EvaluationError, Row, append_text, datetime, parse_text, unescape_reserved_keys};

const SAFE_INTEGER_MAX: u64 = (1 << 53) - 1;

/// Parses a JSON value of `data_type`, or a JSON string that holds its text form. JSON `null` is NULL.
///
/// For json and jsonb the JSON value is the value itself: a string is a JSON string, and is not parsed again.
pub fn parse_json<'a>(json: &'a RawValue, data_type: &DataType, arena: &'a Bump) -> Result<Datum<'a>> {
    parse_json_text(json.get(), data_type, arena)
}

fn parse_json_text<'a>(json: &'a str, data_type: &DataType, arena: &'a Bump) -> Result<Datum<'a>> {
    use DataType::*;
    if matches!(data_type, Json | Jsonb) && json != "null" {
        return match unescape_reserved_keys(json) {
            Cow::Borrowed(text) => parse_text(text, data_type, arena),
            Cow::Owned(text) => parse_text(arena.alloc_str(&text), data_type, arena),
        };
    }
    match (JsonNode::parse(json)?, data_type) {
        (JsonNode::Null, _) => Ok(Datum::Null),
        (JsonNode::Boolean(value), Boolean) => Ok(Datum::Boolean(value)),
        (JsonNode::Number(number), SmallInt | Integer | BigInt | Numeric(_) | Real | Double) => {
            parse_text(number, data_type, arena)
        }
        (JsonNode::String(Cow::Borrowed(text)), _) => parse_text(text, data_type, arena),
        (JsonNode::String(text), _) => parse_text(arena.alloc_str(&text), data_type, arena),
        (JsonNode::Array(elements), Array(element_type)) => {
            collect_array(elements.into_iter().map(|element| parse_json_text(element, element_type, arena)), arena)
        }
        (node, _) => {
            let (json_type, json) = (node.get_type_name(), abbreviate_input(json));
            Err(EvaluationError::InvalidInput(format!("expected type {data_type}, got JSON {json_type} {json}").into()))
        }
    }
}

/// Appends the JSON form of `datum` for clients.
#[inline]
pub fn append_json(output: &mut Vec<u8>, datum: Datum<'_>) {
    match datum {
        Datum::Text(text) => append_json_string(output, text),
        Datum::Integer(value) if value.unsigned_abs() <= SAFE_INTEGER_MAX => {
            output.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
        }
        Datum::Integer(_) | Datum::Numeric(_) => append_quoted(output, |output| append_text(output, datum)),
        Datum::Array(elements) => append_json_row(output, elements),
        _ => append_postgres_json(output, datum),
    }
}

/// Appends all values of `row` as a JSON array.
pub fn append_json_row(output: &mut Vec<u8>, row: Row<'_>) {
    append_json_array(output, row.iter(), b",", append_json);
}

pub(crate) fn append_json_array<T>(
    output: &mut Vec<u8>,
    elements: impl IntoIterator<Item = T>,
    separator: &[u8],
    append_element: impl Fn(&mut Vec<u8>, T),
) {
    output.push(b'[');
    for (index, element) in elements.into_iter().enumerate() {
        if index > 0 {
            output.extend_from_slice(separator);
        }
        append_element(output, element);
    }
    output.push(b']');
}

/// Appends the result of PostgreSQL's `to_json`.
pub(crate) fn append_postgres_json(output: &mut Vec<u8>, datum: Datum<'_>) {
    match datum {
        Datum::Null => output.extend_from_slice(b"null"),
        Datum::Boolean(value) => output.extend_from_slice(if value { b"true" } else { b"false" }),
        Datum::Text(text) => append_json_string(output, text),
        Datum::Integer(_) | Datum::Json(_) | Datum::Jsonb(_) | Datum::Numeric([.., b'0'..=b'9']) => {
            append_text(output, datum);
        }
        Datum::Real(value) if value.is_finite() => append_text(output, datum),
        Datum::Double(value) if value.is_finite() => append_text(output, datum),
        Datum::Timestamp(value) => {
            append_quoted(output, |output| datetime::append_timestamp(output, value, Some(b'T'), ""));
        }
        Datum::TimestampTz(value) => {
            append_quoted(output, |output| datetime::append_timestamp(output, value, Some(b'T'), "+00:00"));
        }
        Datum::Array(elements) => append_json_array(output, elements.iter(), b",", append_postgres_json),
        _ => append_quoted(output, |output| append_text(output, datum)),
    }
}

fn append_quoted(output: &mut Vec<u8>, append_content: impl FnOnce(&mut Vec<u8>)) {
    output.push(b'"');
    append_content(output);
    output.push(b'"');
}

/// Appends UTF-8 `text` as a JSON string.
#[inline]
pub fn append_json_string(output: &mut Vec<u8>, text: &[u8]) {
    output.reserve(text.len() + 2);
    output.push(b'"');
    // A fold without an early exit is vectorized.
    if text.iter().fold(false, |found, &byte| found | (byte < 0x20) | (byte == b'"') | (byte == b'\\')) {
        text.iter().for_each(|&byte| append_escaped_byte(output, byte));
    } else {
        output.extend_from_slice(text);
    }
    output.push(b'"');
}

fn append_escaped_byte(output: &mut Vec<u8>, byte: u8) {
    let escape = match byte {
        b'"' | b'\\' => byte,
        0x08 => b'b',
        0x0c => b'f',
        b'\n' => b'n',
        b'\r' => b'r',
        b'\t' => b't',
        ..0x20 => return output.extend_from_slice(format!("\\u{byte:04x}").as_bytes()),
        _ => return output.push(byte),
    };
    output.extend_from_slice(&[b'\\', escape]);
}
