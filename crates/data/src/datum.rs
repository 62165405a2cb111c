//! Borrowed and owned values.

use std::cmp::Ordering;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::row::{EncodedValue, MalformedRow, Row, append_datum};
use crate::{Collation, DataType, EvaluationError, append_text, numeric, sort_key};

/// A borrowed SQL value.
///
/// Strings are UTF-8 held as bytes, so that decoding a row needs neither validation nor `unsafe`. `==` compares
/// representations; [`Datum::compare`] is the SQL order.
#[derive(Clone, Copy, PartialEq)]
pub enum Datum<'a> {
    Null,
    Boolean(bool),
    /// smallint, integer or bigint.
    Integer(i64),
    Real(f32),
    Double(f64),
    /// PostgreSQL's output form: `-12.340`, `NaN`, `Infinity` or `-Infinity`.
    Numeric(&'a [u8]),
    /// text, varchar or an enum label. Contains no NUL.
    Text(&'a [u8]),
    Uuid([u8; 16]),
    /// Days since 1970-01-01. `MIN` and `MAX` are the infinities.
    Date(i32),
    /// Microseconds since 1970-01-01 00:00. `MIN` and `MAX` are the infinities.
    Timestamp(i64),
    /// As `Timestamp`, in UTC.
    TimestampTz(i64),
    Interval(Interval),
    /// The input text, unchanged.
    Json(&'a [u8]),
    /// PostgreSQL's output form, with sorted and unique keys.
    Jsonb(&'a [u8]),
    Array(Row<'a>),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub microseconds: i64,
}

pub(crate) const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;

impl Interval {
    /// Returns months, days and microseconds, widened so that arithmetic on them cannot overflow.
    pub(crate) fn to_fields(self) -> [i128; 3] {
        [self.months.into(), self.days.into(), self.microseconds.into()]
    }

    pub(crate) fn from_fields([months, days, microseconds]: [i128; 3]) -> Result<Self, EvaluationError> {
        match (months.try_into(), days.try_into(), microseconds.try_into()) {
            (Ok(months), Ok(days), Ok(microseconds)) => Ok(Self { months, days, microseconds }),
            _ => Err(EvaluationError::from_overflow("interval")),
        }
    }

    /// Returns the length in microseconds by which intervals compare: a month is 30 days.
    pub fn get_span(self) -> i128 {
        (i128::from(self.months) * 30 + i128::from(self.days)) * i128::from(MICROSECONDS_PER_DAY)
            + i128::from(self.microseconds)
    }
}

pub(crate) fn decode_utf8(bytes: &[u8]) -> &str {
    str::from_utf8(bytes).expect("strings are validated on input")
}

impl<'a> Datum<'a> {
    #[inline]
    pub fn is_null(self) -> bool {
        matches!(self, Self::Null)
    }

    #[inline]
    pub fn is_true(self) -> bool {
        matches!(self, Self::Boolean(true))
    }

    #[inline]
    pub fn as_integer(self) -> Option<i64> {
        if let Self::Integer(value) = self { Some(value) } else { None }
    }

    /// Returns the text of a text, numeric, json or jsonb value. Costs one pass over its bytes.
    pub fn as_str(self) -> Option<&'a str> {
        match self {
            Self::Text(bytes) | Self::Numeric(bytes) | Self::Json(bytes) | Self::Jsonb(bytes) => {
                Some(decode_utf8(bytes))
            }
            _ => None,
        }
    }

    pub fn as_array(self) -> Option<Row<'a>> {
        if let Self::Array(elements) = self { Some(elements) } else { None }
    }

    /// Compares two values of one type under collation C. NULL equals NULL and sorts last.
    ///
    /// Enum labels compare as text here; see [`Datum::compare_as`].
    #[inline]
    pub fn compare(self, other: Datum<'_>) -> Ordering {
        match (self, other) {
            (Self::Integer(left), Datum::Integer(right)) => left.cmp(&right),
            (Self::Text(left), Datum::Text(right)) => left.cmp(right),
            _ => self.compare_other_types(other),
        }
    }

    /// As [`Datum::compare`], with enum labels in their declared order.
    #[inline]
    pub fn compare_as(self, other: Datum<'_>, data_type: &DataType) -> Ordering {
        match data_type.get_element_type().unwrap_or(data_type) {
            DataType::Enum(_) => sort_key::compare_sort_keys(self, other, data_type, Collation::C),
            _ => self.compare(other),
        }
    }

    /// As [`Datum::compare_as`], with strings in the order of `collation`, also inside arrays and `jsonb`.
    pub fn compare_collated(self, other: Datum<'_>, data_type: &DataType, collation: Collation) -> Ordering {
        match (self, other) {
            _ if collation.is_c() => self.compare_as(other, data_type),
            (Self::Text(left), Datum::Text(right)) if data_type.is_string() => collation.compare_text(left, right),
            _ => sort_key::compare_sort_keys(self, other, data_type, collation),
        }
    }

    fn compare_other_types(self, other: Datum<'_>) -> Ordering {
        use Datum::*;
        match (self, other) {
            (Null, _) | (_, Null) => self.is_null().cmp(&other.is_null()),
            (Boolean(left), Boolean(right)) => left.cmp(&right),
            (Real(left), Real(right)) => compare_floats(left.into(), right.into()),
            (Double(left), Double(right)) => compare_floats(left, right),
            (Numeric(left), Numeric(right)) => numeric::compare_numerics(left, right),
            (Uuid(left), Uuid(right)) => left.cmp(&right),
            (Date(left), Date(right)) => left.cmp(&right),
            (Timestamp(left), Timestamp(right)) | (TimestampTz(left), TimestampTz(right)) => left.cmp(&right),
            (Interval(left), Interval(right)) => left.get_span().cmp(&right.get_span()),
            (Json(left), Json(right)) => left.cmp(right),
            (Jsonb(_), Jsonb(_)) => sort_key::compare_sort_keys(self, other, &DataType::Jsonb, Collation::C),
            (Array(left), Array(right)) => {
                let orderings = left.iter().zip(right.iter()).map(|(left, right)| left.compare(right));
                orderings.fold(Ordering::Equal, Ordering::then).then(left.count_values().cmp(&right.count_values()))
            }
            _ => panic!("cannot compare values of different types: {self:?} and {other:?}"),
        }
    }
}

/// NaN equals NaN and is greater than every other value.
fn compare_floats(left: f64, right: f64) -> Ordering {
    left.partial_cmp(&right).unwrap_or_else(|| left.is_nan().cmp(&right.is_nan()))
}

impl From<bool> for Datum<'_> {
    fn from(value: bool) -> Self {
        Self::Boolean(value)
    }
}

impl From<i64> for Datum<'_> {
    fn from(value: i64) -> Self {
        Self::Integer(value)
    }
}

impl<'a> From<&'a str> for Datum<'a> {
    fn from(value: &'a str) -> Self {
        Self::Text(value.as_bytes())
    }
}

impl<'a, T: Into<Datum<'a>>> From<Option<T>> for Datum<'a> {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Null, Into::into)
    }
}

/// Formats PostgreSQL's text form, and NULL as `NULL`.
impl fmt::Display for Datum<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut text = Vec::new();
        append_text(&mut text, *self);
        formatter.pad(&String::from_utf8_lossy(&text))
    }
}

/// Formats an SQL literal.
impl fmt::Debug for Datum<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Boolean(value) => write!(formatter, "{value}"),
            Self::Null | Self::Integer(_) | Self::Numeric(_) => write!(formatter, "{self}"),
            _ => write!(formatter, "'{}'", self.to_string().replace('\'', "''")),
        }
    }
}

/// An owned SQL value, in the row encoding. Equality and order are those of the bytes.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "Box<[u8]>")]
pub struct Value(Box<[u8]>);

impl Value {
    pub fn new<'a>(datum: impl Into<Datum<'a>>) -> Self {
        let mut bytes = Vec::new();
        append_datum(&mut bytes, datum.into());
        Self(bytes.into())
    }

    #[inline]
    pub fn as_datum(&self) -> Datum<'_> {
        EncodedValue(&self.0).decode()
    }

    #[inline]
    pub fn as_encoded(&self) -> EncodedValue<'_> {
        EncodedValue(&self.0)
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl From<EncodedValue<'_>> for Value {
    fn from(value: EncodedValue<'_>) -> Self {
        Self(value.as_bytes().into())
    }
}

impl From<EvaluationError> for Value {
    fn from(error: EvaluationError) -> Self {
        error.encode(&bumpalo::Bump::new()).into()
    }
}

impl TryFrom<Box<[u8]>> for Value {
    type Error = MalformedRow;

    fn try_from(bytes: Box<[u8]>) -> Result<Self, MalformedRow> {
        match Row::validate(&bytes)?.count_values() {
            1 => Ok(Self(bytes)),
            value_count => Err(MalformedRow::ValueCount { value_count, expected_count: 1 }),
        }
    }
}

impl fmt::Debug for Value {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_datum().fmt(formatter)
    }
}
