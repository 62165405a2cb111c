//! Dates and timestamps: the proleptic Gregorian calendar, and ISO 8601 input and output.

use std::ops::RangeInclusive;

use chrono::{Datelike, NaiveDate};

use crate::datum::MICROSECONDS_PER_DAY;
use crate::error::{Result, abbreviate_input};
use crate::{Datum, EvaluationError, ZoneRules};

pub(crate) const MICROSECONDS_PER_SECOND: i64 = 1_000_000;
pub(crate) const MICROSECONDS_PER_MINUTE: i64 = 60 * MICROSECONDS_PER_SECOND;
pub(crate) const MICROSECONDS_PER_HOUR: i64 = 60 * MICROSECONDS_PER_MINUTE;
/// From 4714-11-24 BC, PostgreSQL's first day, to 200000-12-31.
const DAY_RANGE: RangeInclusive<i64> = -2_440_588..=72_329_337;

pub(crate) fn is_valid_date(days: i32) -> bool {
    matches!(days, i32::MIN | i32::MAX) || DAY_RANGE.contains(&days.into())
}

pub(crate) fn is_infinite(timestamp: i64) -> bool {
    matches!(timestamp, i64::MIN | i64::MAX)
}

/// Accepts a week beyond each end of `DAY_RANGE`, so that converting a local time to UTC for a comparison cannot fail.
pub(crate) fn is_valid_timestamp(timestamp: i64) -> bool {
    let day = timestamp.div_euclid(MICROSECONDS_PER_DAY);
    is_infinite(timestamp) || (DAY_RANGE.start() - 7..=DAY_RANGE.end() + 7).contains(&day)
}

/// Checks the result of a computation that must be a finite timestamp. `None` is an overflow.
pub(crate) fn check_timestamp(timestamp: Option<i64>) -> Result<i64> {
    timestamp
        .filter(|&timestamp| DAY_RANGE.contains(&timestamp.div_euclid(MICROSECONDS_PER_DAY)))
        .ok_or_else(|| EvaluationError::from_overflow("timestamp"))
}

pub(crate) fn convert_date_to_timestamp(days: i32) -> i64 {
    match days {
        i32::MIN => i64::MIN,
        i32::MAX => i64::MAX,
        _ => i64::from(days) * MICROSECONDS_PER_DAY,
    }
}

pub(crate) fn convert_timestamp_to_date(timestamp: i64) -> i32 {
    match timestamp {
        i64::MIN => i32::MIN,
        i64::MAX => i32::MAX,
        _ => timestamp.div_euclid(MICROSECONDS_PER_DAY) as i32,
    }
}

/// Splits a finite timestamp into its date and the microseconds since midnight.
pub(crate) fn split_timestamp(timestamp: i64) -> (NaiveDate, i64) {
    let date = NaiveDate::from_epoch_days(convert_timestamp_to_date(timestamp));
    (date.expect("timestamps are range-checked"), timestamp.rem_euclid(MICROSECONDS_PER_DAY))
}

pub(crate) fn join_timestamp(date: Option<NaiveDate>, time: i64) -> Result<i64> {
    check_timestamp(date.and_then(|date| convert_date_to_timestamp(date.to_epoch_days()).checked_add(time)))
}

/// Rounds to `digit_count` fractional digits. Ties round away from 2000-01-01, PostgreSQL's epoch.
pub(crate) fn round_timestamp(timestamp: i64, digit_count: u8) -> Result<i64> {
    const POSTGRES_EPOCH: i64 = 946_684_800 * MICROSECONDS_PER_SECOND;
    if is_infinite(timestamp) {
        return Ok(timestamp);
    }
    let (unit, offset) = (10_i64.pow(6_u32.saturating_sub(digit_count.into())), timestamp - POSTGRES_EPOCH);
    check_timestamp(Some((offset + offset.signum() * (unit / 2)) / unit * unit + POSTGRES_EPOCH))
}

/// The fields of a date or timestamp literal, not yet range-checked.
#[derive(Default)]
struct Fields {
    year: i32,
    month: u32,
    day: u32,
    time: i64,
    offset: Option<i64>,
}

/// Parses a literal of the date or timestamp type named by `type_name`, as (midnight, time of day, UTC offset).
fn parse_components(input: &str, type_name: &str) -> Result<(i64, i64, Option<i64>)> {
    let text = input.trim_ascii().to_ascii_lowercase();
    match text.as_str() {
        "infinity" => return Ok((i64::MAX, 0, None)),
        "-infinity" => return Ok((i64::MIN, 0, None)),
        "epoch" => return Ok((0, 0, Some(0))),
        "now" | "today" | "tomorrow" | "yesterday" => {
            let message = format!("\"{text}\" is not supported as a {type_name}: it depends on the current time");
            return Err(EvaluationError::InvalidInput(message.into()));
        }
        _ => {}
    }
    let fields = parse_fields(&text).ok_or_else(|| EvaluationError::from_syntax(type_name, input))?;
    let midnight = join_timestamp(NaiveDate::from_ymd_opt(fields.year, fields.month, fields.day), 0).map_err(|_| {
        EvaluationError::OutOfRange(
            format!("date/time field value out of range: \"{}\"", abbreviate_input(input)).into(),
        )
    })?;
    Ok((midnight, fields.time, fields.offset))
}

pub(crate) fn parse_date(input: &str) -> Result<Datum<'static>> {
    Ok(Datum::Date(convert_timestamp_to_date(parse_components(input, "date")?.0)))
}

/// A timestamp without time zone ignores an offset in the input.
pub(crate) fn parse_timestamp(input: &str) -> Result<i64> {
    match parse_components(input, "timestamp")? {
        (midnight, ..) if is_infinite(midnight) => Ok(midnight),
        (midnight, time, _) => check_timestamp(Some(midnight + time)),
    }
}

/// Parses a `timestamp with time zone`. Input without an offset is a local time of `zone`.
pub(crate) fn parse_instant(input: &str, zone: &ZoneRules) -> Result<i64> {
    match parse_components(input, "timestamp with time zone")? {
        (midnight, ..) if is_infinite(midnight) => Ok(midnight),
        (midnight, time, Some(offset)) => check_timestamp(Some(midnight + time - offset)),
        (midnight, time, None) => check_timestamp(Some(zone.convert_to_utc(midnight + time))),
    }
}

fn parse_fields(text: &str) -> Option<Fields> {
    let (mut text, is_before_christ) = text.strip_suffix("bc").map_or((text, false), |rest| (rest, true));
    let year = take_number(&mut text, 4..=9).filter(|&year| year > 0)? as i32;
    let mut fields = Fields { year: if is_before_christ { 1 - year } else { year }, ..Fields::default() };
    for field in [&mut fields.month, &mut fields.day] {
        text = text.strip_prefix(['-', '/'])?;
        *field = take_number(&mut text, 1..=2)? as u32;
    }
    if text.starts_with('-') {
        return None;
    }
    let has_time_marker = text.starts_with('t');
    text = text.strip_prefix('t').unwrap_or(text).trim_ascii();
    if has_time_marker || text.starts_with(|character: char| character.is_ascii_digit()) {
        fields.time = take_time(&mut text).filter(|&time| time <= MICROSECONDS_PER_DAY)?;
    }
    if !text.trim_ascii().is_empty() {
        fields.offset = Some(parse_offset(text.trim_ascii())?);
    }
    Some(fields)
}

fn take_number(text: &mut &str, digit_counts: RangeInclusive<usize>) -> Option<i64> {
    let (digits, rest) = text.split_at(text.bytes().take_while(u8::is_ascii_digit).count());
    *text = rest;
    digits.parse().ok().filter(|_| digit_counts.contains(&digits.len()))
}

/// Consumes `H:MM[:SS[.F]]` and returns microseconds.
pub(crate) fn take_time(text: &mut &str) -> Option<i64> {
    let hours = take_number(text, 1..=10)?;
    *text = text.strip_prefix(':')?;
    let mut time = take_number(text, 1..=2).filter(|&minutes| minutes < 60)? * MICROSECONDS_PER_MINUTE;
    if let Some(rest) = text.strip_prefix(':') {
        *text = rest;
        time += take_number(text, 1..=2).filter(|&seconds| seconds <= 60)? * MICROSECONDS_PER_SECOND;
        if let Some(rest) = text.strip_prefix('.') {
            let (fraction, rest) = text.split_at(1 + rest.bytes().take_while(u8::is_ascii_digit).count());
            time += (fraction.parse::<f64>().unwrap_or(0.0) * 1e6).round_ties_even() as i64;
            *text = rest;
        }
    }
    hours.checked_mul(MICROSECONDS_PER_HOUR)?.checked_add(time)
}

/// Parses a name of UTC, `±HH`, `±HHMM` or `±HH:MM[:SS]`, as microseconds east of UTC.
fn parse_offset(text: &str) -> Option<i64> {
    if matches!(text, "z" | "utc" | "gmt") {
        return Some(0);
    }
    let mut rest = text.strip_prefix(['+', '-'])?;
    let offset = if rest.contains(':') {
        take_time(&mut rest).filter(|_| !text.contains('.') && !text.contains(":60"))?
    } else if rest.len() > 2 {
        let digits = take_number(&mut rest, 3..=4).filter(|digits| digits % 100 < 60)?;
        digits / 100 * MICROSECONDS_PER_HOUR + digits % 100 * MICROSECONDS_PER_MINUTE
    } else {
        take_number(&mut rest, 1..=2)? * MICROSECONDS_PER_HOUR
    };
    let sign = if text.starts_with('-') { -1 } else { 1 };
    (rest.is_empty() && offset < 16 * MICROSECONDS_PER_HOUR).then_some(sign * offset)
}

/// Formats `±HH[:MM[:SS]]` without trailing fields of zero, except that `always_has_minutes` keeps the minutes.
pub(crate) fn format_offset(offset_seconds: i32, always_has_minutes: bool) -> String {
    let sign = if offset_seconds < 0 { '-' } else { '+' };
    let length = offset_seconds.unsigned_abs();
    match [length / 3600, length / 60 % 60, length % 60] {
        [hours, 0, 0] if !always_has_minutes => format!("{sign}{hours:02}"),
        [hours, minutes, 0] => format!("{sign}{hours:02}:{minutes:02}"),
        [hours, minutes, seconds] => format!("{sign}{hours:02}:{minutes:02}:{seconds:02}"),
    }
}

/// Appends the date; then, if `separator` is given, it and the time; then `suffix`.
pub(crate) fn append_timestamp(output: &mut Vec<u8>, timestamp: i64, separator: Option<u8>, suffix: &str) {
    if is_infinite(timestamp) {
        return output.extend_from_slice(if timestamp < 0 { b"-infinity" } else { b"infinity" });
    }
    let (date, time) = split_timestamp(timestamp);
    let (is_common_era, year) = date.year_ce();
    append_padded(output, year.into(), 4);
    for field in [date.month(), date.day()] {
        output.push(b'-');
        append_padded(output, field.into(), 2);
    }
    if let Some(separator) = separator {
        output.push(separator);
        append_time(output, time as u64);
    }
    output.extend_from_slice(suffix.as_bytes());
    output.extend_from_slice(if is_common_era { b"" } else { b" BC" });
}

/// Appends `HH:MM:SS`, and the fraction without trailing zeros.
pub(crate) fn append_time(output: &mut Vec<u8>, microseconds: u64) {
    let (seconds, fraction) = (microseconds / 1_000_000, microseconds % 1_000_000);
    append_padded(output, seconds / 3600, 2);
    for field in [seconds / 60 % 60, seconds % 60] {
        output.push(b':');
        append_padded(output, field, 2);
    }
    if fraction != 0 {
        output.push(b'.');
        append_padded(output, fraction, 6);
        while output.pop_if(|digit| *digit == b'0').is_some() {}
    }
}

#[inline]
fn append_padded(output: &mut Vec<u8>, value: u64, width: usize) {
    if width == 2 && value < 100 {
        return output.extend_from_slice(&[b'0' + value as u8 / 10, b'0' + value as u8 % 10]);
    }
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(value).as_bytes();
    output.resize(output.len() + width.saturating_sub(digits.len()), b'0');
    output.extend_from_slice(digits);
}
