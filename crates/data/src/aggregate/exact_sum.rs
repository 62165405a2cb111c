//! Sums of floats and numeric values without rounding, so that a retraction restores the previous state exactly.

use std::collections::BTreeMap;

use bigdecimal::num_bigint::{BigInt, Sign};
use bigdecimal::num_traits::float::FloatCore;
use bigdecimal::{BigDecimal, ToPrimitive};

use crate::EvaluationError;
use crate::error::Result;
use crate::numeric::Number;

/// The multiplicities of NaN and the infinities, which cannot be subtracted from a sum.
#[derive(Clone, Debug, Default, PartialEq)]
struct NonFiniteCounts([i64; 3]);

impl NonFiniteCounts {
    const VALUES: [f64; 3] = [f64::NAN, f64::INFINITY, f64::NEG_INFINITY];

    fn update(&mut self, value: f64, weight: i64) {
        self.0[if value.is_nan() { 0 } else { 1 + usize::from(value < 0.0) }] += weight;
    }

    fn get_total(&self) -> Option<f64> {
        let present_values = Self::VALUES.into_iter().zip(self.0).filter(|(_, count)| *count != 0);
        present_values.map(|(value, _)| value).reduce(|_, _| f64::NAN)
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct NumericSum {
    sum: BigDecimal,
    /// The number of inputs of each scale. The result has the greatest scale that is present.
    scale_counts: BTreeMap<i64, i64>,
    non_finite_counts: NonFiniteCounts,
}

impl NumericSum {
    pub fn update(&mut self, input: Number, weight: i64) {
        let value = match input {
            Number::Finite(value) => value,
            Number::NonFinite(value) => return self.non_finite_counts.update(value, weight),
        };
        let scale = value.fractional_digit_count();
        let count = self.scale_counts.entry(scale).or_default();
        *count += weight;
        if *count == 0 {
            self.scale_counts.remove(&scale);
        }
        self.sum += value * weight;
    }

    pub fn get_total(&self) -> Number {
        let scale = self.scale_counts.last_key_value().map_or(0, |(scale, _)| *scale);
        self.non_finite_counts.get_total().map_or_else(|| Number::Finite(self.sum.with_scale(scale)), Number::NonFinite)
    }
}

/// The sum is `mantissa` × 2^`exponent`. The exponent is the least one seen, so the mantissa has at most 2,200 bits.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct FloatSum {
    mantissa: BigInt,
    exponent: i32,
    /// The number of finite inputs other than -0. Without any, the sum is -0.
    ordinary_count: i64,
    non_finite_counts: NonFiniteCounts,
}

impl FloatSum {
    pub fn update(&mut self, value: f64, weight: i64) {
        if !value.is_finite() {
            return self.non_finite_counts.update(value, weight);
        }
        self.ordinary_count += if value == 0.0 && value.is_sign_negative() { 0 } else { weight };
        if value == 0.0 {
            return;
        }
        let (mantissa, exponent, sign) = value.integer_decode();
        let exponent = i32::from(exponent);
        if exponent < self.exponent {
            self.mantissa <<= self.exponent - exponent;
            self.exponent = exponent;
        }
        let term = i128::from(mantissa) * i128::from(sign) * i128::from(weight);
        self.mantissa += BigInt::from(term) << (exponent - self.exponent);
    }

    /// Returns the double nearest to the exact sum.
    pub fn get_total(&self) -> Result<f64> {
        if let Some(total) = self.non_finite_counts.get_total() {
            return Ok(total);
        }
        // Keep 64 bits, and set the lowest if any dropped bit is set, so that the one rounding below is correct.
        let dropped_bit_count = self.mantissa.bits().saturating_sub(64);
        let is_inexact = self.mantissa.trailing_zeros().is_some_and(|zero_count| zero_count < dropped_bit_count);
        let top_bits = (self.mantissa.magnitude() >> dropped_bit_count).to_u64().expect("at most 64 bits remain");
        // Two steps, because the whole power of two may not be a normal double.
        let exponent = self.exponent + dropped_bit_count as i32;
        let power_of_two = |exponent: i32| f64::from_bits(((exponent + 1023) as u64) << 52);
        let magnitude = (top_bits | u64::from(is_inexact)) as f64
            * power_of_two(exponent / 2)
            * power_of_two(exponent - exponent / 2);
        match self.mantissa.sign() {
            _ if magnitude.is_infinite() => Err(EvaluationError::from_float_range("overflow")),
            Sign::Minus => Ok(-magnitude),
            _ if self.ordinary_count == 0 => Ok(-0.0),
            _ => Ok(magnitude),
        }
    }
}
