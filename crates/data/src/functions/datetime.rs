//! Arithmetic on dates, timestamps and intervals, and their constructors.

use std::borrow::Cow;

use bigdecimal::ToPrimitive;
use chrono::{Months, NaiveDate};

use super::{Call, Catalog};
use crate::datetime::{
    MICROSECONDS_PER_SECOND, check_timestamp, convert_timestamp_to_date, is_infinite, join_timestamp, split_timestamp,
};
use crate::datum::MICROSECONDS_PER_DAY;
use crate::error::Result;
use crate::{Datum, EvaluationError, Interval, ZoneRules};

impl Call<'_, '_> {
    /// Returns the zone in which the date or timestamp at `index` has its fields.
    pub(super) fn get_source_zone(&self, index: usize) -> &ZoneRules {
        static UTC: ZoneRules = ZoneRules::UTC;
        if matches!(self.arguments[index], Datum::TimestampTz(_)) { &self.settings.time_zone } else { &UTC }
    }
}

pub(super) fn register_functions(catalog: &mut Catalog) {
    catalog.add("+(date, int4) -> date", |call| add_days(call.get_timestamp(0), call.get_integer(1)));
    catalog.add("+(int4, date) -> date", |call| add_days(call.get_timestamp(1), call.get_integer(0)));
    catalog.add("-(date, int4) -> date", |call| add_days(call.get_timestamp(0), -call.get_integer(1)));
    catalog.add("-(date, date) -> int4", |call| Ok(Datum::Integer(subtract_timestamps(call)?.days.into())));
    for (source, result) in [("date", "timestamp"), ("timestamp", "timestamp"), ("timestamptz", "timestamptz")] {
        catalog.add(&format!("+({source}, interval) -> {result}"), add_interval);
        catalog.add(&format!("+(interval, {source}) -> {result}"), |call| call.swap_arguments(add_interval));
        catalog.add(&format!("-({source}, interval) -> {result}"), subtract_interval);
        catalog.add(&format!("isfinite({source}) -> bool"), |call| {
            Ok(Datum::Boolean(!is_infinite(call.get_timestamp(0))))
        });
    }
    for (source, other) in [("timestamp", "timestamptz"), ("timestamptz", "timestamp")] {
        catalog
            .add(&format!("-({source}, {source}) -> interval"), |call| subtract_timestamps(call).map(Datum::Interval));
        catalog.add(&format!("timezone(text, {source}) -> {other}"), convert_time_zone);
        catalog.add(&format!("timezone(interval, {source}) -> {other}"), convert_time_zone);
        catalog.add(&format!("date_bin(interval, {source}, {source}) -> {source}"), bin_timestamp);
    }
    catalog.add("to_timestamp(float8) -> timestamptz", |call| convert_epoch(call.get_float(0)).map(Datum::TimestampTz));
    catalog.add("make_date(int4, int4, int4) -> date", make_date);
    register_interval_operators(catalog);
}

fn register_interval_operators(catalog: &mut Catalog) {
    catalog.add("isfinite(interval) -> bool", |_| Ok(true.into()));
    catalog.add("-(interval) -> interval", |call| {
        combine_intervals(Interval::default(), call.get_interval(0), -1).map(Datum::Interval)
    });
    catalog.add("+(interval, interval) -> interval", |call| {
        combine_intervals(call.get_interval(0), call.get_interval(1), 1).map(Datum::Interval)
    });
    catalog.add("-(interval, interval) -> interval", |call| {
        combine_intervals(call.get_interval(0), call.get_interval(1), -1).map(Datum::Interval)
    });
    catalog.add("*(interval, float8) -> interval", multiply_interval);
    catalog.add("*(float8, interval) -> interval", |call| call.swap_arguments(multiply_interval));
    catalog.add("/(interval, float8) -> interval", |call| match call.get_float(1) {
        0.0 => Err(EvaluationError::DivisionByZero),
        divisor => scale_interval(call.get_interval(0), |field| field / divisor),
    });
}

fn add_days(midnight: i64, days: i64) -> Result<Datum<'static>> {
    let shifted =
        shift_timestamp(midnight, Interval { days: days.to_i32().unwrap_or(i32::MAX), ..Interval::default() });
    shifted.map(convert_timestamp_to_date).map(Datum::Date).map_err(|_| EvaluationError::from_overflow("date"))
}

/// Months and days are added to the local time of a `timestamp with time zone`, each with its own conversion to UTC.
pub(super) fn add_interval<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    let mut timestamp = call.get_timestamp(0);
    let interval = call.get_interval(1);
    let zone = call.get_source_zone(0);
    if zone.is_utc() || is_infinite(timestamp) {
        return call.create_timestamp(shift_timestamp(timestamp, interval)?);
    }
    let zero = Interval::default();
    for step in [Interval { months: interval.months, ..zero }, Interval { days: interval.days, ..zero }] {
        if step != zero {
            timestamp = zone.convert_to_utc(shift_timestamp(zone.convert_to_local(timestamp), step)?);
        }
    }
    call.create_timestamp(check_timestamp(timestamp.checked_add(interval.microseconds))?)
}

fn subtract_interval<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    let negated = combine_intervals(Interval::default(), call.get_interval(1), -1)?;
    add_interval(&Call { arguments: &[call.arguments[0], Datum::Interval(negated)], ..*call })
}

/// Adds months, clamping the day to the length of the month, then days, then time.
fn shift_timestamp(timestamp: i64, interval: Interval) -> Result<i64> {
    if is_infinite(timestamp) {
        return Ok(timestamp);
    }
    let ((date, time), months) = (split_timestamp(timestamp), Months::new(interval.months.unsigned_abs()));
    let date = if interval.months < 0 { date.checked_sub_months(months) } else { date.checked_add_months(months) };
    let timestamp = join_timestamp(date, time)?;
    let days = i64::from(interval.days).checked_mul(MICROSECONDS_PER_DAY);
    check_timestamp(
        check_timestamp(days.and_then(|days| timestamp.checked_add(days)))?.checked_add(interval.microseconds),
    )
}

fn subtract_timestamps(call: &Call<'_, '_>) -> Result<Interval> {
    let (left, right) = (call.get_timestamp(0), call.get_timestamp(1));
    if is_infinite(left) || is_infinite(right) {
        return Err(EvaluationError::from_argument("cannot subtract infinite dates or timestamps"));
    }
    let difference = left - right;
    Ok(Interval {
        months: 0,
        days: (difference / MICROSECONDS_PER_DAY) as i32,
        microseconds: difference % MICROSECONDS_PER_DAY,
    })
}

/// Returns `left + sign × right`.
pub(super) fn combine_intervals(left: Interval, right: Interval, sign: i128) -> Result<Interval> {
    let (left, right) = (left.to_fields(), right.to_fields());
    Interval::from_fields(std::array::from_fn(|index| left[index] + sign * right[index]))
}

fn multiply_interval<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    scale_interval(call.get_interval(0), |field| field * call.get_float(1))
}

/// Scales each field. Fractional months spill into days of 30 per month, and fractional days into time.
pub(crate) fn scale_interval(interval: Interval, scale: impl Fn(f64) -> f64) -> Result<Datum<'static>> {
    const SECONDS_PER_DAY: f64 = 86_400.0;
    let round_to_millionths = |value: f64| (value * 1e6).round_ties_even() / 1e6;
    let (months, days) = (scale(interval.months.into()), scale(interval.days.into()));
    let month_days = round_to_millionths(months.fract() * 30.0);
    let seconds = round_to_millionths((days.fract() + month_days - month_days.trunc()) * SECONDS_PER_DAY);
    let carried_days = (seconds / SECONDS_PER_DAY).trunc();
    let microseconds = scale(interval.microseconds as f64) + (seconds - carried_days * SECONDS_PER_DAY) * 1e6;
    let fields = [months, days.trunc() + carried_days + month_days.trunc(), microseconds.round_ties_even()];
    Interval::from_fields(fields.map(|field| field.to_i128().unwrap_or(i128::MAX))).map(Datum::Interval)
}

/// Implements `AT TIME ZONE`.
fn convert_time_zone<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    let source = call.get_timestamp(1);
    if is_infinite(source) {
        return call.create_timestamp(source);
    }
    let zone = match call.arguments[0] {
        Datum::Interval(Interval { months: 0, days: 0, microseconds }) => {
            let offset_seconds = (microseconds / MICROSECONDS_PER_SECOND).to_i32();
            Cow::Owned(ZoneRules::from_offset(
                offset_seconds.ok_or_else(|| EvaluationError::from_overflow("timestamp"))?,
            ))
        }
        interval @ Datum::Interval(_) => {
            let message = format_args!("interval time zone \"{interval}\" must not include months or days");
            return Err(EvaluationError::from_argument(message));
        }
        _ => call.settings.named_zones.find_zone(call.get_text(0))?,
    };
    let is_instant = matches!(call.arguments[1], Datum::TimestampTz(_));
    let converted = if is_instant { zone.convert_to_local(source) } else { zone.convert_to_utc(source) };
    call.create_timestamp(check_timestamp(Some(converted))?)
}

fn bin_timestamp<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    let (stride, source, origin) = (call.get_interval(0), call.get_timestamp(1), call.get_timestamp(2));
    if is_infinite(source) {
        return Ok(call.arguments[1]);
    }
    check_timestamp(Some(origin))?;
    let Some(stride) = stride.get_span().to_i64().filter(|&span| span > 0 && stride.months == 0) else {
        return Err(EvaluationError::from_argument("the stride of date_bin must be positive and contain no months"));
    };
    call.create_timestamp(check_timestamp(source.checked_sub((source - origin).rem_euclid(stride)))?)
}

/// Rounds relative to 2000-01-01, as PostgreSQL does, since the subtraction affects the last digit.
fn convert_epoch(seconds: f64) -> Result<i64> {
    const POSTGRES_EPOCH_SECONDS: i64 = 946_684_800;
    if seconds.is_infinite() {
        return Ok(if seconds < 0.0 { i64::MIN } else { i64::MAX });
    }
    let offset = ((seconds - POSTGRES_EPOCH_SECONDS as f64) * 1e6).round_ties_even().to_i64();
    check_timestamp(offset.and_then(|offset| offset.checked_add(POSTGRES_EPOCH_SECONDS * MICROSECONDS_PER_SECOND)))
}

/// A negative year is BC, and there is no year 0.
fn make_date<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    let [year, month, day] = [0, 1, 2].map(|index| call.get_integer(index) as i32);
    let date = NaiveDate::from_ymd_opt(year + i32::from(year < 0), month as u32, day as u32).filter(|_| year != 0);
    let midnight = join_timestamp(date, 0)
        .map_err(|_| EvaluationError::from_overflow(format_args!("date {year}-{month}-{day}")))?;
    Ok(Datum::Date(convert_timestamp_to_date(midnight)))
}
