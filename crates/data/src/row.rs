//! The row encoding: a concatenation of self-describing values, each a tag byte and a payload.
//!
//! The tag gives the type and, except for long strings and containers, the length, so skipping a value is one table
//! lookup. Concatenating rows gives a row, and a value is copied between rows as bytes. Reading never allocates.
//! The log stores these bytes, so the encoding is part of its format version.

use std::fmt;

use bumpalo::Bump;
use integer_encoding::VarInt;

use crate::{Datum, EvaluationError, Interval, datetime, jsonb, numeric};

const NULL: u8 = 0;
const FALSE: u8 = 1;
pub(crate) const TRUE: u8 = 2;
/// Followed by the shortest little-endian two's complement form, of 1 to 8 bytes.
const INTEGER_FIRST: u8 = 3;
const INTEGER_LAST: u8 = 10;
const UUID: u8 = 11;
const DATE: u8 = 12;
const TIMESTAMP: u8 = 13;
const TIMESTAMP_TZ: u8 = 14;
/// This tag and those from `NUMERIC` to `UNREADABLE` are followed by a varint length.
const LONG_TEXT: u8 = 15;
const REAL: u8 = 16;
const DOUBLE: u8 = 17;
const INTERVAL: u8 = 18;
const NUMERIC: u8 = 19;
const JSON: u8 = 20;
const JSONB: u8 = 21;
const ARRAY: u8 = 22;
/// An error value. It stands for an upstream value that could not be parsed or held, or for the result of a failed
/// expression. The payload is a hash of the upstream value, then the cause.
const UNREADABLE: u8 = 23;
const UNREADABLE_HASH_BYTES: usize = size_of::<u128>();
/// The tag holds an integer from 0 to 63.
const SMALL_INTEGER_FIRST: u8 = 32;
const SMALL_INTEGER_LAST: u8 = 95;
/// The tag holds a length from 0 to 159.
const SHORT_TEXT_FIRST: u8 = 96;

/// The encoded length of a value by its tag, or 0 if the tag does not determine it.
static ENCODED_LENGTHS: [u8; 256] = {
    let mut lengths = [0; 256];
    let mut index = 0;
    while index < 256 {
        lengths[index] = match index as u8 {
            NULL | FALSE | TRUE | SMALL_INTEGER_FIRST..=SMALL_INTEGER_LAST => 1,
            tag @ INTEGER_FIRST..=INTEGER_LAST => tag - INTEGER_FIRST + 2,
            DATE | REAL => 5,
            TIMESTAMP | TIMESTAMP_TZ | DOUBLE => 9,
            UUID | INTERVAL => 17,
            tag @ SHORT_TEXT_FIRST.. => tag - SHORT_TEXT_FIRST + 1,
            _ => 0,
        };
        index += 1;
    }
    lengths
};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MalformedRow {
    #[error("the encoded value at index {index} is malformed")]
    Value { index: usize },
    #[error("the row has {value_count} values, expected {expected_count}")]
    ValueCount { value_count: usize, expected_count: usize },
}

/// A borrowed sequence of encoded values: a table row, a key, or the elements of an array.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Row<'a>(&'a [u8]);

impl<'a> Row<'a> {
    /// Wraps bytes that this module encoded. Reading malformed bytes may panic: use [`Row::validate`] for input.
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    /// Checks untrusted bytes. Accepts only what [`append_datum`] produces for valid values.
    pub fn validate(bytes: &'a [u8]) -> Result<Self, MalformedRow> {
        validate_values(bytes, true).map(|()| Self(bytes))
    }

    #[inline]
    pub fn as_bytes(self) -> &'a [u8] {
        self.0
    }

    /// Returns the value at `index`, or NULL if the row is shorter. Costs O(`index`).
    #[inline]
    pub fn get(self, index: usize) -> Datum<'a> {
        self.get_encoded(index).decode()
    }

    /// As [`Row::get`], without decoding.
    #[inline]
    pub fn get_encoded(self, index: usize) -> EncodedValue<'a> {
        self.split_at(index).1.iter_encoded().next().unwrap_or(EncodedValue::NULL)
    }

    /// Splits the row before the value at `index`, or at its end if it is shorter.
    #[inline]
    pub fn split_at(self, index: usize) -> (Row<'a>, Row<'a>) {
        let mut offset = 0;
        for _ in 0..index {
            if offset >= self.0.len() {
                break;
            }
            offset += get_encoded_length(&self.0[offset..]);
        }
        let (head, tail) = self.0.split_at(offset);
        (Self(head), Self(tail))
    }

    #[inline]
    pub fn iter(self) -> impl Iterator<Item = Datum<'a>> + Clone {
        self.iter_encoded().map(EncodedValue::decode)
    }

    #[inline]
    pub fn iter_encoded(self) -> EncodedValues<'a> {
        EncodedValues(self.0)
    }

    pub fn count_values(self) -> usize {
        self.iter_encoded().count()
    }
}

impl fmt::Debug for Row<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}

#[derive(Clone, Debug)]
pub struct EncodedValues<'a>(&'a [u8]);

impl<'a> Iterator for EncodedValues<'a> {
    type Item = EncodedValue<'a>;

    #[inline]
    fn next(&mut self) -> Option<EncodedValue<'a>> {
        if self.0.is_empty() {
            return None;
        }
        let (value, rest) = self.0.split_at(get_encoded_length(self.0));
        self.0 = rest;
        Some(EncodedValue(value))
    }
}

#[inline]
fn get_encoded_length(bytes: &[u8]) -> usize {
    match ENCODED_LENGTHS[usize::from(bytes[0])] {
        0 => read_variable_length(bytes).expect("verified rows are well formed"),
        length => length.into(),
    }
}

fn read_variable_length(bytes: &[u8]) -> Option<usize> {
    let (payload_length, prefix_length) = u32::decode_var(&bytes[1..])?;
    matches!(bytes[0], LONG_TEXT | NUMERIC..=UNREADABLE).then_some(1 + prefix_length + payload_length as usize)
}

/// The bytes of exactly one value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct EncodedValue<'a>(pub(crate) &'a [u8]);

impl<'a> EncodedValue<'a> {
    pub const NULL: Self = Self(&[NULL]);

    /// Wraps the bytes of one value of a [`Row`].
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    #[inline]
    pub fn as_bytes(self) -> &'a [u8] {
        self.0
    }

    /// Also true for an unreadable value, which decodes as NULL.
    #[inline]
    pub fn is_null(self) -> bool {
        matches!(self.0[0], NULL | UNREADABLE)
    }

    /// Returns whether this is an error value: a result of [`build_unreadable`] or [`EvaluationError::encode`].
    #[inline]
    pub fn is_unreadable(self) -> bool {
        self.0[0] == UNREADABLE
    }

    /// Returns `None` for a readable value.
    pub fn get_unreadable_cause(self) -> Option<&'a str> {
        let (_, prefix_length) = u32::decode_var(&self.0[1..]).filter(|_| self.is_unreadable())?;
        str::from_utf8(self.0.get(1 + prefix_length + UNREADABLE_HASH_BYTES..)?).ok()
    }

    /// Appends the key encoding, which is a copy of the bytes for most types. See [`append_key`](crate::append_key).
    #[inline]
    pub fn append_key(self, output: &mut Vec<u8>) {
        match self.0[0] {
            REAL..=ARRAY => crate::append_key(output, self.decode()),
            _ => output.extend_from_slice(self.0),
        }
    }

    /// Fails for an error value.
    #[inline(always)]
    pub fn try_decode(self) -> Result<Datum<'a>, EvaluationError> {
        if self.is_unreadable() { Err(EvaluationError::decode(self)) } else { Ok(self.decode()) }
    }

    #[inline(always)]
    pub fn decode(self) -> Datum<'a> {
        let payload = &self.0[1..];
        match self.0[0] {
            SHORT_TEXT_FIRST.. => Datum::Text(payload),
            tag @ SMALL_INTEGER_FIRST.. => Datum::Integer((tag - SMALL_INTEGER_FIRST).into()),
            INTEGER_FIRST..=INTEGER_LAST => Datum::Integer(decode_integer(payload)),
            NULL => Datum::Null,
            tag @ (FALSE | TRUE) => Datum::Boolean(tag == TRUE),
            tag => decode_other_types(tag, payload),
        }
    }
}

/// Reads 1 to 8 bytes with overlapping loads instead of a loop.
#[inline]
fn decode_integer(payload: &[u8]) -> i64 {
    let length = payload.len();
    let bits = if let (Some(low), Some(high)) = (payload.first_chunk(), payload.last_chunk()) {
        u64::from(u32::from_le_bytes(*low)) | u64::from(u32::from_le_bytes(*high)) << (8 * (length - 4))
    } else {
        let read_byte = |index: usize| u64::from(payload[index]) << (8 * index);
        read_byte(0) | read_byte(length / 2) | read_byte(length - 1)
    };
    let unused_bit_count = 64 - 8 * length;
    (bits << unused_bit_count) as i64 >> unused_bit_count
}

fn decode_other_types(tag: u8, payload: &[u8]) -> Datum<'_> {
    fn read_array<const N: usize>(bytes: &[u8]) -> [u8; N] {
        *bytes.first_chunk().expect("the tag determines the payload length")
    }
    let skip_length = || &payload[u32::decode_var(payload).expect("verified rows are well formed").1..];
    match tag {
        UUID => Datum::Uuid(read_array(payload)),
        DATE => Datum::Date(i32::from_le_bytes(read_array(payload))),
        TIMESTAMP => Datum::Timestamp(i64::from_le_bytes(read_array(payload))),
        TIMESTAMP_TZ => Datum::TimestampTz(i64::from_le_bytes(read_array(payload))),
        REAL => Datum::Real(f32::from_le_bytes(read_array(payload))),
        DOUBLE => Datum::Double(f64::from_le_bytes(read_array(payload))),
        INTERVAL => Datum::Interval(Interval {
            months: i32::from_le_bytes(read_array(payload)),
            days: i32::from_le_bytes(read_array(&payload[4..])),
            microseconds: i64::from_le_bytes(read_array(&payload[8..])),
        }),
        LONG_TEXT => Datum::Text(skip_length()),
        NUMERIC => Datum::Numeric(skip_length()),
        JSON => Datum::Json(skip_length()),
        JSONB => Datum::Jsonb(skip_length()),
        ARRAY => Datum::Array(Row(skip_length())),
        UNREADABLE => Datum::Null,
        _ => panic!("tag {tag} is not defined"),
    }
}

/// Appends one value to a row.
#[inline]
pub fn append_datum(output: &mut Vec<u8>, datum: Datum<'_>) {
    match datum {
        Datum::Null => output.push(NULL),
        Datum::Boolean(value) => output.push(if value { TRUE } else { FALSE }),
        Datum::Integer(value @ 0..64) => output.push(SMALL_INTEGER_FIRST + value as u8),
        Datum::Integer(value) => {
            let length = count_integer_bytes(value);
            append_tagged(output, INTEGER_FIRST + length as u8 - 1, &value.to_le_bytes());
            output.truncate(output.len() - (8 - length));
        }
        Datum::Text(text) if text.len() <= usize::from(u8::MAX - SHORT_TEXT_FIRST) => {
            append_tagged(output, SHORT_TEXT_FIRST + text.len() as u8, text);
        }
        Datum::Text(text) => append_with_length(output, LONG_TEXT, text),
        Datum::Real(value) => append_tagged(output, REAL, &value.to_le_bytes()),
        Datum::Double(value) => append_tagged(output, DOUBLE, &value.to_le_bytes()),
        Datum::Numeric(text) => append_with_length(output, NUMERIC, text),
        Datum::Uuid(bytes) => append_tagged(output, UUID, &bytes),
        Datum::Date(days) => append_tagged(output, DATE, &days.to_le_bytes()),
        Datum::Timestamp(microseconds) => append_tagged(output, TIMESTAMP, &microseconds.to_le_bytes()),
        Datum::TimestampTz(microseconds) => append_tagged(output, TIMESTAMP_TZ, &microseconds.to_le_bytes()),
        Datum::Interval(interval) => {
            append_tagged(output, INTERVAL, &interval.months.to_le_bytes());
            output.extend_from_slice(&interval.days.to_le_bytes());
            output.extend_from_slice(&interval.microseconds.to_le_bytes());
        }
        Datum::Json(text) => append_with_length(output, JSON, text),
        Datum::Jsonb(text) => append_with_length(output, JSONB, text),
        Datum::Array(elements) => append_with_length(output, ARRAY, elements.0),
    }
}

/// Returns the length of the shortest two's complement form of `value`.
#[inline]
pub(crate) fn count_integer_bytes(value: i64) -> usize {
    (72 - (value ^ (value >> 63)).leading_zeros() as usize) / 8
}

#[inline]
fn append_tagged(output: &mut Vec<u8>, tag: u8, payload: &[u8]) {
    output.push(tag);
    output.extend_from_slice(payload);
}

fn append_with_length(output: &mut Vec<u8>, tag: u8, payload: &[u8]) {
    let mut prefix = [0; 5];
    let prefix_length = u32::try_from(payload.len()).expect("a value is below 4 GiB").encode_var(&mut prefix);
    append_tagged(output, tag, &prefix[..prefix_length]);
    output.extend_from_slice(payload);
}

pub fn encode_row<'a>(datums: impl IntoIterator<Item = Datum<'a>>) -> Vec<u8> {
    let mut bytes = Vec::new();
    datums.into_iter().for_each(|datum| append_datum(&mut bytes, datum));
    bytes
}

/// Builds an array value in `arena`.
pub fn build_array<'a, 'b>(elements: impl IntoIterator<Item = Datum<'b>>, arena: &'a Bump) -> Datum<'a> {
    Datum::Array(Row(arena.alloc_slice_copy(&encode_row(elements))))
}

/// Builds the stand-in for an upstream value in `arena`. `hash` keeps different values apart in a primary key.
pub fn build_unreadable<'a>(cause: &str, hash: u128, arena: &'a Bump) -> EncodedValue<'a> {
    let mut bytes = Vec::new();
    append_with_length(&mut bytes, UNREADABLE, &[&hash.to_le_bytes(), cause.as_bytes()].concat());
    EncodedValue(arena.alloc_slice_copy(&bytes))
}

fn validate_values(mut bytes: &[u8], allows_arrays: bool) -> Result<(), MalformedRow> {
    let mut index = 0;
    while let Some(&tag) = bytes.first() {
        let length = match ENCODED_LENGTHS[usize::from(tag)] {
            0 => read_variable_length(bytes),
            length => Some(length.into()),
        };
        match length.and_then(|length| bytes.split_off(..length)) {
            Some(value) if is_valid_value(EncodedValue(value), allows_arrays) => index += 1,
            _ => return Err(MalformedRow::Value { index }),
        }
    }
    Ok(())
}

fn is_valid_value(value: EncodedValue<'_>, allows_arrays: bool) -> bool {
    // Only a source writes one, and only into a table's row.
    if value.is_unreadable() {
        return false;
    }
    let datum = value.decode();
    let is_valid = match datum {
        Datum::Text(text) => str::from_utf8(text).is_ok() && !text.contains(&0),
        Datum::Numeric(text) => str::from_utf8(text).is_ok_and(numeric::is_canonical),
        Datum::Json(text) => str::from_utf8(text).is_ok_and(|text| jsonb::validate_json(text).is_ok()),
        Datum::Jsonb(text) => str::from_utf8(text).is_ok_and(jsonb::is_canonical),
        Datum::Date(days) => datetime::is_valid_date(days),
        Datum::Timestamp(value) | Datum::TimestampTz(value) => datetime::is_valid_timestamp(value),
        Datum::Array(elements) => allows_arrays && validate_values(elements.0, false).is_ok(),
        _ => true,
    };
    // Keys are compared as bytes, so a longer encoding of the same value is malformed.
    let is_shortest = match (value.0[0], datum) {
        (INTEGER_FIRST..=INTEGER_LAST, Datum::Integer(integer)) => {
            !(0..64).contains(&integer) && value.0.len() == 1 + count_integer_bytes(integer)
        }
        (LONG_TEXT | NUMERIC..=ARRAY, _) => encode_row([datum]) == value.0,
        _ => true,
    };
    is_valid && is_shortest
}
