//! Arithmetic operators and mathematical functions.

use bigdecimal::{BigDecimal, RoundingMode};

use super::{Call, Catalog};
use crate::error::Result;
use crate::expr::cast_datum;
use crate::numeric::{Number, divide_truncating, get_leading_digit};
use crate::text::check_integer;
use crate::{DataType, Datum, EvaluationError};

pub(super) fn register_functions(catalog: &mut Catalog) {
    for type_name in ["int2", "int4", "int8", "numeric", "float4", "float8"] {
        catalog.add(&format!("+({type_name}) -> {type_name}"), |call| Ok(call.arguments[0])).mark_infallible();
    }
    ["int2", "int4", "int8"].into_iter().for_each(|type_name| register_integer_functions(catalog, type_name));
    ["float4", "float8"].into_iter().for_each(|type_name| register_float_operators(catalog, type_name));
    register_double_functions(catalog);
    register_numeric_functions(catalog);
}

fn register_integer_functions(catalog: &mut Catalog, type_name: &str) {
    let unary = |name| format!("{name}({type_name}) -> {type_name}");
    let binary = |name| format!("{name}({type_name}, {type_name}) -> {type_name}");
    catalog.add(&unary("-"), |call| check_integer(call.get_integer(0).checked_neg(), call.result_type));
    catalog.add(&unary("abs"), |call| check_integer(call.get_integer(0).checked_abs(), call.result_type));
    catalog.add(&unary("~"), |call| Ok(Datum::Integer(!call.get_integer(0)))).mark_infallible();
    catalog.add(&binary("+"), |call| compute_integer(call, i64::checked_add));
    catalog.add(&binary("-"), |call| compute_integer(call, i64::checked_sub));
    catalog.add(&binary("*"), |call| compute_integer(call, i64::checked_mul));
    catalog.add(&binary("/"), |call| divide_integers(call, i64::checked_div));
    for name in ["%", "mod"] {
        catalog.add(&binary(name), |call| divide_integers(call, |left, right| Some(left.wrapping_rem(right))));
    }
    catalog.add(&binary("&"), |call| compute_integer(call, |left, right| Some(left & right))).mark_infallible();
    catalog.add(&binary("|"), |call| compute_integer(call, |left, right| Some(left | right))).mark_infallible();
    catalog.add(&binary("#"), |call| compute_integer(call, |left, right| Some(left ^ right))).mark_infallible();
    catalog.add(&format!("<<({type_name}, int4) -> {type_name}"), |call| shift_bits(call, i64::wrapping_shl));
    catalog.add(&format!(">>({type_name}, int4) -> {type_name}"), |call| shift_bits(call, i64::wrapping_shr));
}

fn compute_integer(call: &Call<'_, '_>, operation: impl Fn(i64, i64) -> Option<i64>) -> Result<Datum<'static>> {
    check_integer(operation(call.get_integer(0), call.get_integer(1)), call.result_type)
}

fn divide_integers(call: &Call<'_, '_>, operation: impl Fn(i64, i64) -> Option<i64>) -> Result<Datum<'static>> {
    if call.get_integer(1) == 0 { Err(EvaluationError::DivisionByZero) } else { compute_integer(call, operation) }
}

/// The shift count wraps at 32 or 64 bits, and the result wraps to its type.
fn shift_bits(call: &Call<'_, '_>, shift: fn(i64, u32) -> i64) -> Result<Datum<'static>> {
    let (value, count) = (call.get_integer(0), call.get_integer(1) as u32);
    Ok(Datum::Integer(match call.result_type {
        DataType::SmallInt => (shift(value, count % 32) as i16).into(),
        DataType::Integer => (shift(value, count % 32) as i32).into(),
        _ => shift(value, count),
    }))
}

/// Operations on real are computed in double precision and rounded, which gives the same result for `+ - * /`.
fn register_float_operators(catalog: &mut Catalog, type_name: &str) {
    let unary = |name| format!("{name}({type_name}) -> {type_name}");
    let binary = |name| format!("{name}({type_name}, {type_name}) -> {type_name}");
    catalog.add(&unary("-"), |call| check_float(call, -call.get_float(0), true)).mark_infallible();
    catalog.add(&unary("abs"), |call| check_float(call, call.get_float(0).abs(), true)).mark_infallible();
    catalog.add(&binary("+"), |call| check_float(call, call.get_float(0) + call.get_float(1), true));
    catalog.add(&binary("-"), |call| check_float(call, call.get_float(0) - call.get_float(1), true));
    catalog.add(&binary("*"), |call| {
        let (left, right) = (call.get_float(0), call.get_float(1));
        check_float(call, left * right, left == 0.0 || right == 0.0)
    });
    catalog.add(&binary("/"), |call| match (call.get_float(0), call.get_float(1)) {
        (left, 0.0) if !left.is_nan() => Err(EvaluationError::DivisionByZero),
        (left, right) => check_float(call, left / right, left == 0.0 || right.is_infinite()),
    });
}

/// Fails if finite arguments gave an infinity, or if the result is zero and not `may_be_zero`.
fn check_float<'a>(call: &Call<'a, '_>, result: f64, may_be_zero: bool) -> Result<Datum<'a>> {
    if result.is_infinite() && (0..call.arguments.len()).all(|index| call.get_float(index).is_finite()) {
        return Err(EvaluationError::from_float_range("overflow"));
    }
    if result == 0.0 && !may_be_zero {
        return Err(EvaluationError::from_float_range("underflow"));
    }
    cast_datum(Datum::Double(result), call.result_type, call.arena)
}

fn register_double_functions(catalog: &mut Catalog) {
    for name in ["ceil", "ceiling"] {
        catalog.add(&format!("{name}(float8) -> float8"), |call| Ok(Datum::Double(call.get_float(0).ceil())));
    }
    catalog.add("floor(float8) -> float8", |call| Ok(Datum::Double(call.get_float(0).floor())));
    catalog.add("round(float8) -> float8", |call| Ok(Datum::Double(call.get_float(0).round_ties_even())));
    catalog.add("trunc(float8) -> float8", |call| Ok(Datum::Double(call.get_float(0).trunc())));
    catalog.add("sign(float8) -> float8", |call| {
        Ok(Datum::Double(f64::from(call.get_float(0) > 0.0) - f64::from(call.get_float(0) < 0.0)))
    });
    catalog.add("pi() -> float8", |_| Ok(Datum::Double(std::f64::consts::PI)));
    catalog.add("sqrt(float8) -> float8", |call| {
        check_radicand(call.get_float(0)).map(|value| Datum::Double(value.sqrt()))
    });
    catalog.add("exp(float8) -> float8", |call| {
        check_float(call, call.get_float(0).exp(), call.get_float(0).is_infinite())
    });
    catalog.add("ln(float8) -> float8", |call| compute_logarithm(call.get_float(0), f64::ln));
    let hint = "cast the arguments to double precision";
    for name in ["log", "log10"] {
        catalog.add(&format!("{name}(float8) -> float8"), |call| compute_logarithm(call.get_float(0), f64::log10));
    }
    for name in ["exp", "ln", "log", "log10"] {
        catalog.add_unsupported(&format!("{name}(numeric) -> numeric"), hint);
    }
    for name in ["^", "power", "pow"] {
        catalog.add(&format!("{name}(float8, float8) -> float8"), compute_power);
        catalog.add_unsupported(&format!("{name}(numeric, numeric) -> numeric"), hint);
    }
}

fn check_radicand(value: f64) -> Result<f64> {
    if value < 0.0 {
        Err(EvaluationError::from_argument("cannot take square root of a negative number"))
    } else {
        Ok(value)
    }
}

fn compute_logarithm(value: f64, logarithm: fn(f64) -> f64) -> Result<Datum<'static>> {
    match value {
        0.0 => Err(EvaluationError::from_argument("cannot take logarithm of zero")),
        ..0.0 => Err(EvaluationError::from_argument("cannot take logarithm of a negative number")),
        _ => Ok(Datum::Double(logarithm(value))),
    }
}

fn compute_power<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    let (base, exponent) = (call.get_float(0), call.get_float(1));
    if base == 0.0 && exponent < 0.0 {
        return Err(EvaluationError::from_argument("zero raised to a negative power is undefined"));
    }
    if base < 0.0 && exponent.floor() < exponent {
        return Err(EvaluationError::from_argument(
            "a negative number raised to a non-integer power yields a complex result",
        ));
    }
    check_float(call, base.powf(exponent), base == 0.0 || base.is_infinite() || exponent.is_infinite())
}

fn register_numeric_functions(catalog: &mut Catalog) {
    let unary = |name| format!("{name}(numeric) -> numeric");
    let binary = |name| format!("{name}(numeric, numeric) -> numeric");
    catalog.add(&unary("-"), |call| map_numeric(call, |value| -value, |value| -value));
    catalog.add(&unary("abs"), |call| map_numeric(call, |value| value.abs(), f64::abs));
    catalog.add(&unary("sign"), |call| match call.get_number(0).to_sign_or_special() {
        sign if sign.is_nan() => Ok(call.arguments[0]),
        sign => Number::Finite((sign.clamp(-1.0, 1.0) as i32).into()).into_datum(call.arena),
    });
    catalog.add(&unary("sqrt"), |call| {
        check_radicand(call.get_number(0).to_sign_or_special())?;
        map_numeric(call, compute_square_root, f64::sqrt)
    });
    catalog.add(&binary("+"), |call| combine_numerics(call, add_decimals, |left, right| left + right));
    catalog.add(&binary("-"), |call| {
        combine_numerics(call, |left, right| add_decimals(left, -right), |left, right| left - right)
    });
    catalog.add(&binary("*"), |call| combine_numerics(call, multiply_decimals, |left, right| left * right));
    catalog.add(&binary("/"), |call| call.get_number(0).divide(call.get_number(1))?.into_datum(call.arena));
    catalog.add(&binary("div"), |call| {
        call.get_number(0).check_divisor(&call.get_number(1))?;
        combine_numerics(call, |left, right| divide_truncating(&left, &right, 0), |left, right| left / right)
    });
    for name in ["%", "mod"] {
        catalog.add(&binary(name), compute_numeric_remainder);
    }
    for name in ["ceil", "ceiling"] {
        catalog.add(&unary(name), |call| round_numeric(call, RoundingMode::Ceiling));
    }
    catalog.add(&unary("floor"), |call| round_numeric(call, RoundingMode::Floor));
    for parameters in ["numeric", "numeric, int4"] {
        catalog.add(&format!("round({parameters}) -> numeric"), |call| round_numeric(call, RoundingMode::HalfUp));
        catalog.add(&format!("trunc({parameters}) -> numeric"), |call| round_numeric(call, RoundingMode::Down));
    }
}

/// The result has the greater scale. `BigDecimal`'s own operators do not preserve scales for every operand.
fn add_decimals(left: BigDecimal, right: BigDecimal) -> BigDecimal {
    let scale = left.fractional_digit_count().max(right.fractional_digit_count());
    (left + right).with_scale(scale)
}

/// The result has the sum of the scales.
fn multiply_decimals(left: BigDecimal, right: BigDecimal) -> BigDecimal {
    let scale = left.fractional_digit_count() + right.fractional_digit_count();
    (left * right).with_scale(scale)
}

fn map_numeric<'a>(
    call: &Call<'a, '_>,
    finite: fn(BigDecimal) -> BigDecimal,
    special: fn(f64) -> f64,
) -> Result<Datum<'a>> {
    match call.get_number(0) {
        Number::Finite(value) => Number::Finite(finite(value)),
        Number::NonFinite(value) => Number::NonFinite(special(value)),
    }
    .into_datum(call.arena)
}

fn combine_numerics<'a>(
    call: &Call<'a, '_>,
    finite: fn(BigDecimal, BigDecimal) -> BigDecimal,
    special: fn(f64, f64) -> f64,
) -> Result<Datum<'a>> {
    match (call.get_number(0), call.get_number(1)) {
        (Number::Finite(left), Number::Finite(right)) => Number::Finite(finite(left, right)),
        (left, right) => Number::NonFinite(special(left.to_sign_or_special(), right.to_sign_or_special())),
    }
    .into_datum(call.arena)
}

fn compute_numeric_remainder<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    let (dividend, divisor) = (call.get_number(0), call.get_number(1));
    dividend.check_divisor(&divisor)?;
    if matches!(dividend, Number::Finite(_)) && divisor.to_sign_or_special().is_infinite() {
        return Ok(call.arguments[0]);
    }
    let compute_remainder = |left, right| {
        let quotient = divide_truncating(&left, &right, 0);
        add_decimals(left, -multiply_decimals(quotient, right))
    };
    combine_numerics(call, compute_remainder, |_, _| f64::NAN)
}

fn round_numeric<'a>(call: &Call<'a, '_>, mode: RoundingMode) -> Result<Datum<'a>> {
    let scale = if call.has_argument(1) { call.get_integer(1) } else { 0 };
    call.get_number(0).round(scale, mode).into_datum(call.arena)
}

/// The result has at least 16 significant digits, and at least the scale of `value`.
fn compute_square_root(value: BigDecimal) -> BigDecimal {
    let (weight, _) = get_leading_digit(&value);
    let scale = (15 - 2 * weight).max(value.fractional_digit_count()).clamp(0, 1000);
    let root = value.with_scale(2 * (scale + 1)).into_bigint_and_scale().0.sqrt();
    BigDecimal::new(root, scale + 1).with_scale_round(scale, RoundingMode::HalfUp)
}
