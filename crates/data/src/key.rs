//! The key encoding, for primary, join and group keys.

use crate::datum::MICROSECONDS_PER_DAY;
use crate::{Datum, Interval, Row, append_datum, jsonb, numeric};

/// Appends the row encoding of the canonical value among those equal to `datum`.
///
/// Two keys of the same types have equal bytes exactly if their values are not distinct, whatever the integer widths.
/// NULL equals NULL here, so a join must exclude it. A key is a valid [`Row`], and decodes to the original values if
/// [`DataType::is_key_lossless`](crate::DataType::is_key_lossless).
#[inline]
pub fn append_key(output: &mut Vec<u8>, datum: Datum<'_>) {
    match datum {
        Datum::Real(value) if value.is_nan() => append_datum(output, Datum::Real(f32::NAN)),
        Datum::Real(value) => append_datum(output, Datum::Real(value + 0.0)),
        Datum::Double(value) => append_datum(output, Datum::Double(normalize_float(value))),
        Datum::Numeric(text) => append_datum(output, Datum::Numeric(numeric::trim_scale(text))),
        Datum::Interval(interval) => append_datum(output, Datum::Interval(normalize_interval(interval))),
        Datum::Jsonb(text) => append_datum(output, Datum::Jsonb(&jsonb::trim_number_scales(text))),
        Datum::Array(elements) => append_datum(output, Datum::Array(Row::new(&encode_key(elements.iter())))),
        _ => append_datum(output, datum),
    }
}

pub fn encode_key<'a>(datums: impl IntoIterator<Item = Datum<'a>>) -> Vec<u8> {
    let mut bytes = Vec::new();
    datums.into_iter().for_each(|datum| append_key(&mut bytes, datum));
    bytes
}

/// Maps -0 to 0 and every NaN to one NaN.
pub(crate) fn normalize_float(value: f64) -> f64 {
    if value.is_nan() { f64::NAN } else { value + 0.0 }
}

/// Moves as much of the span as fits into months, and then into days.
fn normalize_interval(interval: Interval) -> Interval {
    let mut remainder = interval.get_span();
    let mut take_units = |unit: i64| {
        let count = (remainder / i128::from(unit)).clamp(i32::MIN.into(), i32::MAX.into());
        remainder -= count * i128::from(unit);
        count as i32
    };
    let (months, days) = (take_units(30 * MICROSECONDS_PER_DAY), take_units(MICROSECONDS_PER_DAY));
    Interval { months, days, microseconds: remainder as i64 }
}
