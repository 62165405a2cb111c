//! The numeric type. Values are stored as their output text: comparison, keys and output work on that text without
//! allocation, and only arithmetic converts to big integers.

use std::cmp::Ordering;
use std::iter::repeat_n;

use bigdecimal::num_bigint::{BigInt, Sign};
use bigdecimal::{BigDecimal, RoundingMode, Zero};
use bumpalo::Bump;

use crate::datum::decode_utf8;
use crate::error::Result;
use crate::{Datum, EvaluationError};

/// The maximum number of digits on each side of the decimal point. Bounds the cost of one operation.
pub const NUMERIC_DIGITS_MAX: usize = 2000;

/// The components of a value, which compare lexicographically for values that are not negative.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct NumericParts<'a> {
    /// -2 for -Infinity, the sign of a finite value, 2 for Infinity and 3 for NaN.
    pub rank: i8,
    pub integer_length: usize,
    /// The text without sign and trailing fractional zeros.
    pub digits: &'a [u8],
}

pub(crate) fn split_numeric(text: &[u8]) -> NumericParts<'_> {
    let digits = trim_scale(text.strip_prefix(b"-").unwrap_or(text));
    let magnitude = match digits {
        b"0" => 0,
        b"Infinity" => 2,
        b"NaN" => 3,
        _ => 1,
    };
    let integer_length = digits.iter().position(|&byte| byte == b'.').unwrap_or(digits.len());
    NumericParts { rank: if text[0] == b'-' { -magnitude } else { magnitude }, integer_length, digits }
}

pub(crate) fn compare_numerics(left: &[u8], right: &[u8]) -> Ordering {
    let (left, right) = (split_numeric(left), split_numeric(right));
    if left.rank < 0 && left.rank == right.rank { right.cmp(&left) } else { left.cmp(&right) }
}

/// Removes trailing fractional zeros.
pub(crate) fn trim_scale(mut text: &[u8]) -> &[u8] {
    if text.contains(&b'.') {
        while let Some(rest) = text.strip_suffix(b"0") {
            text = rest;
        }
    }
    text.strip_suffix(b".").unwrap_or(text)
}

pub(crate) fn is_canonical(text: &str) -> bool {
    canonicalize_numeric(text).is_ok_and(|canonical| canonical == text)
}

fn create_overflow_error() -> EvaluationError {
    let limit = format!("at most {NUMERIC_DIGITS_MAX} digits on each side of the decimal point");
    EvaluationError::OutOfRange(format!("value overflows numeric format: {limit}").into())
}

/// Converts the input form to the output form.
pub(crate) fn canonicalize_numeric(input: &str) -> Result<String> {
    let text = input.trim_ascii().to_ascii_lowercase();
    let unsigned = text.strip_prefix(['+', '-']).unwrap_or(&text);
    let is_negative = text.starts_with('-');
    match unsigned {
        "nan" if text == "nan" => return Ok("NaN".into()),
        "inf" | "infinity" => return Ok(if is_negative { "-Infinity" } else { "Infinity" }.into()),
        _ => {}
    }
    let (mantissa, exponent) = unsigned.split_once('e').unwrap_or((unsigned, "0"));
    let (integer, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = [integer, fraction].concat();
    match exponent.parse::<i32>() {
        Ok(exponent) if !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit()) => {
            format_digits(is_negative, &digits, fraction.len() as i64 - i64::from(exponent))
        }
        _ => Err(EvaluationError::from_syntax("numeric", input)),
    }
}

/// Formats `digits` × 10^-`scale`.
fn format_digits(is_negative: bool, digits: &str, scale: i64) -> Result<String> {
    let digits = digits.trim_start_matches('0');
    let integer_length = if digits.is_empty() { 0 } else { digits.len() as i64 - scale };
    if integer_length.max(scale) > NUMERIC_DIGITS_MAX as i64 {
        return Err(create_overflow_error());
    }
    let (integer, fraction) = digits.split_at(integer_length.clamp(0, digits.len() as i64) as usize);
    let mut text = String::from(if is_negative && !digits.is_empty() { "-" } else { "" });
    text.push_str(if integer.is_empty() { "0" } else { integer });
    text.extend(repeat_n('0', integer_length.max(0) as usize - integer.len()));
    if scale > 0 {
        text.push('.');
        text.extend(repeat_n('0', scale as usize - fraction.len()));
        text.push_str(fraction);
    }
    Ok(text)
}

/// A numeric value in a form for arithmetic.
#[derive(Clone, Debug)]
pub(crate) enum Number {
    /// Its scale is the display scale.
    Finite(BigDecimal),
    /// NaN or an infinity. Operations on these follow IEEE 754.
    NonFinite(f64),
}

impl Number {
    pub fn from_text(text: &[u8]) -> Self {
        let text = decode_utf8(text);
        match text {
            "NaN" | "Infinity" | "-Infinity" => Self::NonFinite(text.parse().expect("Rust accepts these spellings")),
            _ => Self::Finite(text.parse().expect("numeric values are validated on input")),
        }
    }

    pub fn into_datum(self, arena: &Bump) -> Result<Datum<'_>> {
        Ok(Datum::Numeric(match self {
            Self::Finite(value) => {
                let (digits, scale) = value.into_bigint_and_scale();
                let text = format_digits(digits.sign() == Sign::Minus, &digits.magnitude().to_string(), scale)?;
                arena.alloc_slice_copy(text.as_bytes())
            }
            Self::NonFinite(f64::INFINITY) => b"Infinity",
            Self::NonFinite(f64::NEG_INFINITY) => b"-Infinity",
            Self::NonFinite(value) if value.is_nan() => b"NaN",
            Self::NonFinite(_) => b"0",
        }))
    }

    /// Returns the sign of a finite value, which is all that an operation with a non-finite operand depends on.
    pub fn to_sign_or_special(&self) -> f64 {
        match self {
            Self::Finite(value) if value.is_zero() => 0.0,
            Self::Finite(value) if value.sign() == Sign::Minus => -1.0,
            Self::Finite(_) => 1.0,
            Self::NonFinite(value) => *value,
        }
    }

    /// Rounds to `scale` fractional digits, or to a multiple of a power of ten if `scale` is negative.
    pub fn round(self, scale: i64, mode: RoundingMode) -> Self {
        // Beyond these bounds the result is zero or exceeds the limit.
        let limit = NUMERIC_DIGITS_MAX as i64 + 1;
        match self {
            Self::Finite(value) => Self::Finite(value.with_scale_round(scale.clamp(-limit, limit), mode)),
            special => special,
        }
    }

    pub fn check_divisor(&self, divisor: &Self) -> Result<()> {
        let is_error = divisor.to_sign_or_special() == 0.0 && !self.to_sign_or_special().is_nan();
        if is_error { Err(EvaluationError::DivisionByZero) } else { Ok(()) }
    }

    /// Divides with PostgreSQL's result scale: at least 16 significant digits, and at least each operand's scale.
    pub fn divide(self, divisor: Self) -> Result<Self> {
        self.check_divisor(&divisor)?;
        let (Self::Finite(left), Self::Finite(right)) = (&self, &divisor) else {
            return Ok(Self::NonFinite(self.to_sign_or_special() / divisor.to_sign_or_special()));
        };
        let ((left_weight, left_digit), (right_weight, right_digit)) =
            (get_leading_digit(left), get_leading_digit(right));
        let weight = left_weight - right_weight - i64::from(left_digit <= right_digit);
        let scale = (16 - weight * 4).max(left.fractional_digit_count()).max(right.fractional_digit_count());
        let scale = scale.clamp(0, 1000);
        Ok(Self::Finite(divide_truncating(left, right, scale + 1)).round(scale, RoundingMode::HalfUp))
    }
}

/// Returns the quotient truncated to `scale` fractional digits. `divisor` is not zero.
pub(crate) fn divide_truncating(dividend: &BigDecimal, divisor: &BigDecimal, scale: i64) -> BigDecimal {
    let (divisor_digits, divisor_scale) = divisor.as_bigint_and_exponent();
    let (dividend_digits, _) = dividend.with_scale(scale + divisor_scale).into_bigint_and_scale();
    BigDecimal::new(dividend_digits / divisor_digits, scale)
}

/// Returns the exponent and value of the first nonzero digit in base 10,000, or zeros for zero.
pub(crate) fn get_leading_digit(value: &BigDecimal) -> (i64, BigInt) {
    if value.is_zero() {
        return (0, BigInt::ZERO);
    }
    let weight = (value.digits() as i64 - value.fractional_digit_count() - 1).div_euclid(4);
    (weight, value.abs().with_scale(-4 * weight).into_bigint_and_scale().0)
}

/// Rounds to `scale` and checks `precision`, as storing into `numeric(precision, scale)` does.
pub(crate) fn apply_precision<'a>(text: &[u8], precision: u16, scale: i16, arena: &'a Bump) -> Result<Datum<'a>> {
    let number = Number::from_text(text).round(scale.into(), RoundingMode::HalfUp);
    let fits = match &number {
        Number::Finite(value) => value.digits() <= precision.into(),
        Number::NonFinite(value) => value.is_nan(),
    };
    if !fits {
        let message = format!("numeric field overflow: the value does not fit numeric({precision},{scale})");
        return Err(EvaluationError::OutOfRange(message.into()));
    }
    number.into_datum(arena)
}
