//! `percentile_cont` and `percentile_disc`, as functions of the fraction and of the group's ordered values in an array.

use super::datetime::{combine_intervals, scale_interval};
use super::{Call, Catalog};
use crate::error::Result;
use crate::{DataType, Datum, EvaluationError, Expr, TypeError, resolve_cast, resolve_function};

pub(super) fn register_functions(catalog: &mut Catalog) {
    catalog.add("percentile_disc of(float8, anyarray) -> anyelement", select_value).accept_nulls();
    catalog.add("percentile_cont of(float8, float8[]) -> float8", interpolate_values).accept_nulls();
    catalog.add("percentile_cont of(float8, interval[]) -> interval", interpolate_values).accept_nulls();
}

/// Resolves `name(fraction) WITHIN GROUP (ORDER BY x)`, given `array_agg(x ORDER BY x)` as `values`.
pub fn resolve_percentile<C: Clone>(name: &str, fraction: Expr<C>, mut values: Expr<C>) -> Result<Expr<C>, TypeError> {
    let is_number = |it: &DataType| it.is_integer() || matches!(it, DataType::Numeric(_) | DataType::Real);
    if name == "percentile_cont" && values.data_type.get_element_type().is_some_and(is_number) {
        values = resolve_cast(values, &DataType::Double.into_array())?;
    }
    resolve_function(&format!("{name} of"), vec![fraction, values])
}

/// Returns the fraction and the values that are not NULL, or `None` if the result is NULL.
fn read_arguments<'a>(call: &Call<'a, '_>) -> Result<Option<(f64, Vec<Datum<'a>>)>> {
    let Datum::Double(fraction) = call.arguments[0] else { return Ok(None) };
    if !(0.0..=1.0).contains(&fraction) {
        return Err(EvaluationError::from_argument(format!("percentile value {fraction} is not between 0 and 1")));
    }
    let values = Vec::from_iter(call.get_array(1).iter().filter(|value| !value.is_null()));
    Ok((!values.is_empty()).then_some((fraction, values)))
}

fn select_value<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    let Some((fraction, values)) = read_arguments(call)? else { return Ok(Datum::Null) };
    Ok(values[((fraction * values.len() as f64).ceil() as usize).saturating_sub(1)])
}

fn interpolate_values<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    let Some((fraction, values)) = read_arguments(call)? else { return Ok(Datum::Null) };
    let index = fraction * (values.len() - 1) as f64;
    let weight = index - index.floor();
    match (values[index.floor() as usize], values[index.ceil() as usize]) {
        (first, _) if weight == 0.0 => Ok(first),
        (Datum::Double(first), Datum::Double(second)) => Ok(Datum::Double(first + weight * (second - first))),
        (Datum::Interval(first), Datum::Interval(second)) => {
            let distance = scale_interval(combine_intervals(second, first, -1)?, |field| field * weight)?;
            let Datum::Interval(distance) = distance else { unreachable!("a scaled interval is an interval") };
            combine_intervals(distance, first, 1).map(Datum::Interval)
        }
        values => panic!("cannot interpolate {values:?}"),
    }
}
