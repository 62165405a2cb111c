//! `date_trunc`, `extract` and `date_part`.

use bigdecimal::BigDecimal;
use chrono::{Datelike, Days, NaiveDate};

use super::{Call, Catalog};
use crate::datetime::{
    MICROSECONDS_PER_HOUR, MICROSECONDS_PER_MINUTE, MICROSECONDS_PER_SECOND, check_timestamp, is_infinite,
    join_timestamp, split_timestamp,
};
use crate::datum::MICROSECONDS_PER_DAY;
use crate::error::{Result, abbreviate_input};
use crate::expr::cast_datum;
use crate::interval::TimeUnit;
use crate::numeric::Number;
use crate::{DataType, Datum, EvaluationError, Interval};

/// The value of a field: digits and their scale.
type FieldValue = (i128, i64);

pub(super) fn register_functions(catalog: &mut Catalog) {
    for source in ["timestamp", "timestamptz"] {
        catalog.add(&format!("date_trunc(text, {source}) -> {source}"), truncate_timestamp);
    }
    catalog.add("date_trunc(text, timestamptz, text) -> timestamptz", truncate_timestamp);
    catalog.add("date_trunc(text, interval) -> interval", truncate_interval);
    for source in ["date", "timestamp", "timestamptz", "interval"] {
        catalog.add(&format!("extract(text, {source}) -> numeric"), extract_field);
        catalog.add(&format!("date_part(text, {source}) -> float8"), extract_field);
    }
}

fn create_unit_error(call: &Call<'_, '_>) -> EvaluationError {
    let unit = abbreviate_input(call.get_text(0));
    EvaluationError::from_argument(format_args!(
        "unit \"{unit}\" is not recognized or not supported for this type; use one such as hour, day, month or year"
    ))
}

fn get_unit(call: &Call<'_, '_>) -> Result<TimeUnit> {
    TimeUnit::from_name(&call.get_text(0).to_ascii_lowercase()).ok_or_else(|| create_unit_error(call))
}

fn truncate_timestamp<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    if is_infinite(call.get_timestamp(1)) {
        return Ok(call.arguments[1]);
    }
    let named_zone = call.has_argument(2).then(|| call.settings.named_zones.find_zone(call.get_text(2))).transpose()?;
    let zone = named_zone.as_deref().unwrap_or(call.get_source_zone(1));
    let unit = get_unit(call)?;
    let (date, time) = split_timestamp(zone.convert_to_local(call.get_timestamp(1)));
    let length = unit.get_length();
    if unit < TimeUnit::Day {
        // The source's offset stays, so a repeated hour is truncated to its own start.
        return call.create_timestamp(check_timestamp(Some(call.get_timestamp(1) - time % length))?);
    }
    let start_date = match unit {
        TimeUnit::Week => date.checked_sub_days(Days::new(date.weekday().num_days_from_monday().into())),
        _ if unit >= TimeUnit::Month => {
            // Centuries and millennia start in year 1, and decades in year 0.
            let month = i64::from(date.year()) * 12 + i64::from(date.month0());
            let month = month - (month - if unit >= TimeUnit::Century { 12 } else { 0 }).rem_euclid(length);
            NaiveDate::from_ymd_opt(month.div_euclid(12) as i32, month.rem_euclid(12) as u32 + 1, 1)
        }
        _ => Some(date),
    };
    call.create_timestamp(check_timestamp(Some(zone.convert_to_utc(join_timestamp(start_date, 0)?)))?)
}

fn truncate_interval<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    let (unit, interval) = (get_unit(call)?, call.get_interval(1));
    let length = unit.get_length();
    Ok(Datum::Interval(match unit {
        TimeUnit::Week => return Err(create_unit_error(call)),
        TimeUnit::Day => Interval { microseconds: 0, ..interval },
        _ if unit < TimeUnit::Day => Interval { microseconds: interval.microseconds / length * length, ..interval },
        _ => Interval { months: interval.months / length as i32 * length as i32, ..Interval::default() },
    }))
}

fn extract_field<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    let name = call.get_text(0).to_ascii_lowercase();
    let unit = TimeUnit::from_name(&name);
    // `extract` treats a date as having no time fields, whereas `date_part` converts it to a timestamp.
    let is_double = *call.result_type == DataType::Double;
    let is_pure_date = matches!(call.arguments[1], Datum::Date(_)) && !is_double;
    let value = match call.arguments[1] {
        Datum::Interval(Interval { months: months @ ..0, .. })
            if unit == Some(TimeUnit::Quarter) && call.settings.has_version_18_rules =>
        {
            Some(((months % 12 / 3 - 1).into(), 0))
        }
        Datum::Interval(interval) if unit == Some(TimeUnit::Week) && call.settings.has_version_18_rules => {
            Some(((interval.days / 7).into(), 0))
        }
        Datum::Interval(interval) => extract_interval_field(interval, &name, unit),
        _ if is_pure_date && unit.is_some_and(|unit| unit < TimeUnit::Day) => None,
        Datum::TimestampTz(instant) if let Some(get_field) = find_offset_field(&name) => {
            if is_infinite(instant) {
                return Ok(Datum::Null);
            }
            Some((get_field(call.settings.time_zone.get_offset(instant)).into(), 0))
        }
        _ if is_infinite(call.get_timestamp(1)) => return extract_infinite_field(call, &name, unit),
        _ if name == "epoch" => Some((call.get_timestamp(1).into(), 6)),
        _ => extract_timestamp_field(call.get_source_zone(1).convert_to_local(call.get_timestamp(1)), &name, unit),
    };
    let (digits, scale) = value.ok_or_else(|| create_unit_error(call))?;
    if is_double {
        return Ok(Datum::Double(convert_field_to_double(call.arguments[1], unit, (digits, scale))));
    }
    Number::Finite(BigDecimal::new(digits.into(), scale).with_scale(if is_pure_date { 0 } else { scale }))
        .into_datum(call.arena)
}

/// Returns the function that computes the field `name` from a UTC offset in seconds.
fn find_offset_field(name: &str) -> Option<fn(i32) -> i32> {
    match name {
        "timezone" => Some(|offset_seconds| offset_seconds),
        "timezone_hour" => Some(|offset_seconds| offset_seconds / 3600),
        "timezone_minute" => Some(|offset_seconds| offset_seconds / 60 % 60),
        _ => None,
    }
}

/// Rounds at the same steps as PostgreSQL. `unit` is `None` for the epoch.
fn convert_field_to_double(source: Datum<'_>, unit: Option<TimeUnit>, (digits, scale): FieldValue) -> f64 {
    let divisor = f64::from(10_i32.pow(scale as u32));
    match (source, unit) {
        (_, Some(_)) => {
            let fraction = digits % i128::from(MICROSECONDS_PER_SECOND);
            (digits - fraction) as f64 / divisor + fraction as f64 / divisor
        }
        (Datum::Interval(Interval { months, days, microseconds }), None) => {
            let day_counts = [f64::from(months / 12) * 365.25, f64::from(months % 12) * 30.0, days.into()];
            day_counts.into_iter().fold(microseconds as f64 / divisor, |sum, day_count| sum + day_count * 86_400.0)
        }
        _ => digits as f64 / divisor,
    }
}

/// Fields that increase monotonically are infinite, and the others are NULL.
fn extract_infinite_field<'a>(call: &Call<'a, '_>, name: &str, unit: Option<TimeUnit>) -> Result<Datum<'a>> {
    extract_timestamp_field(0, name, unit).ok_or_else(|| create_unit_error(call))?;
    if unit < Some(TimeUnit::Year) && !matches!(name, "epoch" | "isoyear") {
        return Ok(Datum::Null);
    }
    let infinity = Number::NonFinite(f64::INFINITY.copysign(call.get_timestamp(1) as f64));
    cast_datum(infinity.into_datum(call.arena)?, call.result_type, call.arena)
}

fn extract_time_field(time: i64, unit: TimeUnit) -> FieldValue {
    let microseconds = (time % MICROSECONDS_PER_MINUTE).into();
    match unit {
        TimeUnit::Microsecond => (microseconds, 0),
        TimeUnit::Millisecond => (microseconds, 3),
        TimeUnit::Second => (microseconds, 6),
        TimeUnit::Minute => ((time / MICROSECONDS_PER_MINUTE % 60).into(), 0),
        _ => ((time / MICROSECONDS_PER_HOUR).into(), 0),
    }
}

fn extract_timestamp_field(timestamp: i64, name: &str, unit: Option<TimeUnit>) -> Option<FieldValue> {
    let (date, time) = split_timestamp(timestamp);
    // Years, centuries and millennia are numbered without a zero.
    let skip_zero = |number: i32| if number > 0 { number } else { number - 1 };
    let value = match (unit, name) {
        (Some(unit), _) if unit < TimeUnit::Day => return Some(extract_time_field(time, unit)),
        (Some(TimeUnit::Day), _) => date.day() as i32,
        (Some(TimeUnit::Week), _) => date.iso_week().week() as i32,
        (Some(TimeUnit::Month), _) => date.month() as i32,
        (Some(TimeUnit::Quarter), _) => date.quarter() as i32,
        (Some(TimeUnit::Decade), _) => date.year().div_euclid(10),
        (Some(unit), _) => skip_zero((date.year() - 1).div_euclid(unit.get_length() as i32 / 12) + 1),
        (None, "epoch") => return Some((timestamp.into(), 6)),
        (None, "dow") => date.weekday().num_days_from_sunday() as i32,
        (None, "isodow") => date.weekday().number_from_monday() as i32,
        (None, "doy") => date.ordinal() as i32,
        (None, "isoyear") => skip_zero(date.iso_week().year()),
        (None, _) => return None,
    };
    Some((value.into(), 0))
}

fn extract_interval_field(interval: Interval, name: &str, unit: Option<TimeUnit>) -> Option<FieldValue> {
    let value = match unit {
        Some(unit) if unit < TimeUnit::Day => return Some(extract_time_field(interval.microseconds, unit)),
        Some(TimeUnit::Day) => interval.days,
        Some(TimeUnit::Month) => interval.months % 12,
        Some(TimeUnit::Quarter) => interval.months % 12 / 3 + 1,
        Some(unit) if unit >= TimeUnit::Year => interval.months / unit.get_length() as i32,
        None if name == "epoch" => {
            // A year is 365.25 days here, which is 5.25 days more than its 12 months.
            const EXTRA_MICROSECONDS_PER_YEAR: i64 = 5 * MICROSECONDS_PER_DAY + 6 * 3600 * MICROSECONDS_PER_SECOND;
            return Some((
                interval.get_span() + i128::from(interval.months / 12) * i128::from(EXTRA_MICROSECONDS_PER_YEAR),
                6,
            ));
        }
        _ => return None,
    };
    Some((value.into(), 0))
}
