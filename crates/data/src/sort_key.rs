//! The sort encoding: comparing the bytes gives PostgreSQL's `ORDER BY` order.
//!
//! Encodings are prefix-free, so the keys of several columns can be concatenated. Equal values have equal bytes.
//! Sort keys cannot be decoded. A stored key is valid only under the same [`Collation::get_fingerprint`].

use std::cmp::Ordering;

use crate::datum::decode_utf8;
use crate::jsonb::JsonNode;
use crate::key::normalize_float;
use crate::numeric::{self, NumericParts};
use crate::row::count_integer_bytes;
use crate::{Collation, DataType, Datum};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SortOrder {
    pub descending: bool,
    pub nulls_first: bool,
    /// Orders strings, also inside arrays and `jsonb`.
    pub collation: Collation,
}

impl SortOrder {
    pub const ASCENDING: Self = Self { descending: false, nulls_first: false, collation: Collation::C };
    pub const DESCENDING: Self = Self { descending: true, nulls_first: true, collation: Collation::C };

    /// Without an explicit `nulls_first`, NULL sorts as the greatest value.
    pub fn new(descending: bool, nulls_first: Option<bool>) -> Self {
        Self { descending, nulls_first: nulls_first.unwrap_or(descending), collation: Collation::C }
    }
}

/// Appends the sort key of `datum`. `data_type` supplies the order of enum labels.
#[inline]
pub fn append_sort_key(output: &mut Vec<u8>, datum: Datum<'_>, data_type: &DataType, order: SortOrder) {
    if datum.is_null() {
        return output.push(if order.nulls_first { 0 } else { u8::MAX });
    }
    let start = output.len();
    append_ascending(output, datum, data_type, order.collation);
    if order.descending {
        invert_bytes(&mut output[start..]);
    }
}

/// The first byte is never 0 or 255, which leaves those for NULL and for the end of an array.
fn append_ascending(output: &mut Vec<u8>, datum: Datum<'_>, data_type: &DataType, collation: Collation) {
    match datum {
        Datum::Null => output.push(u8::MAX),
        Datum::Boolean(value) => output.push(1 + u8::from(value)),
        Datum::Integer(value) | Datum::Timestamp(value) | Datum::TimestampTz(value) => append_integer(output, value),
        Datum::Date(days) => append_integer(output, days.into()),
        Datum::Real(value) => append_float(output, value.into()),
        Datum::Double(value) => append_float(output, value),
        Datum::Numeric(text) => append_numeric(output, text),
        Datum::Text(text) | Datum::Json(text) => match data_type {
            DataType::Enum(enum_type) => {
                append_integer(output, enum_type.find_label_index(text).map_or(-1, |index| index as i64));
            }
            _ => append_string(output, text, collation),
        },
        Datum::Uuid(bytes) => {
            output.push(1);
            output.extend_from_slice(&bytes);
        }
        Datum::Interval(interval) => {
            output.push(1);
            output.extend_from_slice(&(interval.get_span() ^ i128::MIN).to_be_bytes());
        }
        Datum::Jsonb(text) => append_jsonb(output, text, collation),
        Datum::Array(elements) => {
            let element_type = data_type.get_element_type().unwrap_or(data_type);
            output.push(1);
            elements.iter().for_each(|element| append_ascending(output, element, element_type, collation));
            output.push(0);
        }
    }
}

fn invert_bytes(bytes: &mut [u8]) {
    bytes.iter_mut().for_each(|byte| *byte = !*byte);
}

/// A byte that orders by sign and length, then the shortest big-endian form.
#[inline]
fn append_integer(output: &mut Vec<u8>, value: i64) {
    let length = count_integer_bytes(value);
    output.push(if value < 0 { 128 - length as u8 } else { 128 + length as u8 });
    output.extend_from_slice(&(value << (64 - 8 * length)).to_be_bytes());
    output.truncate(output.len() - (8 - length));
}

fn append_float(output: &mut Vec<u8>, value: f64) {
    let bits = normalize_float(value).to_bits() as i64;
    append_integer(output, if bits < 0 { bits ^ i64::MAX } else { bits });
}

#[inline]
fn append_string(output: &mut Vec<u8>, text: &[u8], collation: Collation) {
    output.push(1);
    collation.append_text_key(output, text);
}

fn append_numeric(output: &mut Vec<u8>, text: &[u8]) {
    let NumericParts { rank, integer_length, digits } = numeric::split_numeric(text);
    output.push((128 + i16::from(rank)) as u8);
    let start = output.len();
    append_integer(output, integer_length as i64);
    append_string(output, digits, Collation::C);
    if rank < 0 {
        invert_bytes(&mut output[start..]);
    }
}

fn append_jsonb(output: &mut Vec<u8>, text: &[u8], collation: Collation) {
    // PostgreSQL sorts an empty top-level array before every scalar.
    if text == b"[]" { output.push(1) } else { append_jsonb_node(output, decode_utf8(text), collation) }
}

fn append_jsonb_node(output: &mut Vec<u8>, text: &str, collation: Collation) {
    match JsonNode::from_valid(text) {
        JsonNode::Null => output.push(2),
        JsonNode::String(string) => {
            output.push(3);
            append_string(output, string.as_bytes(), collation);
        }
        JsonNode::Number(number) => {
            output.push(4);
            append_numeric(output, number.as_bytes());
        }
        JsonNode::Boolean(value) => output.push(5 + u8::from(value)),
        JsonNode::Array(elements) => {
            output.push(7);
            append_integer(output, elements.len() as i64);
            elements.into_iter().for_each(|element| append_jsonb_node(output, element, collation));
        }
        JsonNode::Object(members) => {
            output.push(8);
            append_integer(output, members.len() as i64);
            for (key, value) in members {
                append_string(output, key.as_bytes(), collation);
                append_jsonb_node(output, value, collation);
            }
        }
    }
}

pub(crate) fn compare_sort_keys(
    left: Datum<'_>,
    right: Datum<'_>,
    data_type: &DataType,
    collation: Collation,
) -> Ordering {
    let (mut left_key, mut right_key) = (Vec::new(), Vec::new());
    append_ascending(&mut left_key, left, data_type, collation);
    append_ascending(&mut right_key, right, data_type, collation);
    left_key.cmp(&right_key)
}
