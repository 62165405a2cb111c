//! The text form of floats: the digits and the notation that PostgreSQL prints.

use std::fmt::LowerExp;
use std::str::FromStr;

use bigdecimal::BigDecimal;

use crate::numeric::canonicalize_numeric;

pub(crate) trait Float: Copy + PartialEq + FromStr + LowerExp + Into<f64> {
    /// The least decimal exponent that is printed in scientific notation.
    const EXPONENT_LIMIT: i32;
    /// The least magnitude at which a short decimal can lie exactly between two adjacent values.
    const MIDPOINT_MAGNITUDE_MIN: f64;

    fn get_neighbors(self) -> [Self; 2];
}

impl Float for f32 {
    const EXPONENT_LIMIT: i32 = Self::DIGITS as i32;
    const MIDPOINT_MAGNITUDE_MIN: f64 = (1_u64 << Self::MANTISSA_DIGITS) as f64;

    fn get_neighbors(self) -> [Self; 2] {
        [self.next_down(), self.next_up()]
    }
}

impl Float for f64 {
    const EXPONENT_LIMIT: i32 = Self::DIGITS as i32;
    const MIDPOINT_MAGNITUDE_MIN: f64 = (1_u64 << Self::MANTISSA_DIGITS) as f64;

    fn get_neighbors(self) -> [Self; 2] {
        [self.next_down(), self.next_up()]
    }
}

pub(crate) fn format_float<F: Float>(value: F) -> String {
    let wide_value: f64 = value.into();
    if wide_value == 0.0 || !wide_value.is_finite() {
        return wide_value.to_string().replace("inf", "Infinity");
    }
    let scientific = find_shortest_decimal(value);
    let (mantissa, exponent) = scientific.split_once('e').expect("scientific notation has an exponent");
    match exponent.parse().expect("an exponent is an integer") {
        exponent if (-4..F::EXPONENT_LIMIT).contains(&exponent) => {
            canonicalize_numeric(&scientific).expect("a finite float is a valid numeric")
        }
        exponent => format!("{mantissa}e{exponent:+03}"),
    }
}

/// Returns the shortest decimal that is strictly nearer to `value` than to any other float.
///
/// Rust's shortest form differs in two cases: it rounds a tie in the last digit up instead of to even, and it may be
/// exactly a midpoint between two floats.
fn find_shortest_decimal<F: Float>(value: F) -> String {
    let shortest = format!("{value:e}");
    let precision = shortest.bytes().take_while(|&byte| byte != b'e').filter(u8::is_ascii_digit).count() - 1;
    let round_to = |precision: usize| format!("{value:.precision$e}");
    let mut candidates = [round_to(precision), shortest].into_iter().chain((precision + 1..).map(round_to));
    candidates
        .find(|text| text.parse().is_ok_and(|parsed: F| parsed == value) && !is_midpoint(text, value))
        .expect("the exact expansion qualifies")
}

fn is_midpoint<F: Float>(text: &str, value: F) -> bool {
    let convert = |float: F| BigDecimal::try_from(float.into()).ok();
    value.into().abs() >= F::MIDPOINT_MAGNITUDE_MIN
        && value.get_neighbors().into_iter().any(|neighbor| {
            let sum = convert(neighbor).zip(convert(value)).map(|(neighbor, value)| neighbor + value);
            sum == text.parse::<BigDecimal>().ok().map(|decimal| decimal.double())
        })
}
