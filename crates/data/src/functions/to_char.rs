//! `to_char` of timestamps. A PostgreSQL template pattern that is not implemented is an error, never literal text.

use chrono::Datelike;

use super::{Call, Catalog};
use crate::datetime::{is_infinite, split_timestamp};
use crate::error::Result;
use crate::text::check_value_size;
use crate::{Datum, EvaluationError};

/// Every template pattern of PostgreSQL, each before those that are a prefix of it. Lowercase forms are patterns too.
const PATTERNS: &str = "A.D. A.M. AD AM B.C. BC CC DAY Day DDD DD DY Dy D FF1 FF2 FF3 FF4 FF5 FF6 FX HH24 HH12 HH IDDD \
    ID IW IYYY IYY IY I J MI MM MONTH Month MON Mon MS OF P.M. PM Q RM SSSSS SSSS SS TZH TZM TZ US WW W Y,YYY YYYY YYY \
    YY Y";
const MONTH_NAMES: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
const ROMAN_MONTHS: [&str; 12] = ["I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII"];
const JULIAN_DAY_OF_EPOCH: i64 = 2_440_588;
const DAY_NAMES: [&str; 7] = ["Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"];

pub(super) fn register_functions(catalog: &mut Catalog) {
    for source in ["timestamp", "timestamptz"] {
        catalog.add(&format!("to_char({source}, text) -> text"), format_timestamp);
    }
    for source in ["int4", "int8", "numeric", "float4", "float8", "interval"] {
        catalog.add_unsupported(&format!("to_char({source}, text) -> text"), "format the value in the client");
    }
}

/// A field, with the width that it is padded to unless the pattern has the prefix `FM`.
enum Field {
    Number(i64, usize),
    Name(&'static str, usize),
    /// Digits that are the same with `FM`.
    Digits(String),
    /// Text that takes no prefix or suffix.
    Verbatim(String),
    /// A UTC offset in seconds.
    Offset(i32),
}

fn format_timestamp<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    let (timestamp, mut template) = (call.get_timestamp(0), call.get_text(1));
    if is_infinite(timestamp) || template.is_empty() {
        return Ok(Datum::Null);
    }
    let zone = call.get_source_zone(0);
    let local_time = zone.convert_to_local(timestamp);
    let offset_seconds = zone.get_offset(timestamp);
    let mut output = String::new();
    while !template.is_empty() {
        let prefix = take_keyword(&mut template, "FM TM");
        let Some(pattern) = take_keyword(&mut template, PATTERNS) else {
            copy_literal(&mut template, &mut output);
            continue;
        };
        let suffix = take_keyword(&mut template, "TH SP");
        let is_translated = prefix.is_some_and(|prefix| prefix.eq_ignore_ascii_case("TM"));
        let field = get_field(local_time, offset_seconds, &pattern.to_ascii_uppercase()).filter(|_| !is_translated);
        let field = field.ok_or_else(|| {
            let rewrite = if is_translated { "remove TM, which depends on lc_time" } else { "use OF for the offset" };
            let prefix = prefix.unwrap_or_default();
            EvaluationError::from_argument(format_args!(
                "to_char pattern {prefix}{pattern} is not supported; {rewrite}, or quote literal text"
            ))
        })?;
        output.push_str(&format_field(field, pattern, prefix.is_none(), suffix));
        check_value_size(output.len())?;
    }
    call.create_text(output)
}

/// Consumes the first of the space-separated `keywords` that starts `template`, as written or in lowercase.
fn take_keyword<'a>(template: &mut &'a str, keywords: &str) -> Option<&'a str> {
    let keyword = keywords.split_ascii_whitespace().find(|keyword| {
        template.starts_with(keyword)
            || template.bytes().take(keyword.len()).eq(keyword.bytes().map(|byte| byte.to_ascii_lowercase()))
    })?;
    let (taken, rest) = template.split_at(keyword.len());
    *template = rest;
    Some(taken)
}

/// Copies one character, or the content of double quotes.
fn copy_literal(template: &mut &str, output: &mut String) {
    let mut characters = template.chars();
    match characters.next() {
        Some('"') => {
            while let Some(character) = characters.next().filter(|&character| character != '"') {
                output.push(if character == '\\' { characters.next().unwrap_or(character) } else { character });
            }
        }
        Some('\\') if characters.as_str().starts_with('"') => output.extend(characters.next()),
        character => output.extend(character),
    }
    *template = characters.as_str();
}

fn get_field(timestamp: i64, offset_seconds: i32, uppercase_pattern: &str) -> Option<Field> {
    let (date, time) = split_timestamp(timestamp);
    let ((is_common_era, year), seconds) = (date.year_ce(), time / 1_000_000);
    let month_name = MONTH_NAMES[date.month0() as usize];
    let day_name = DAY_NAMES[date.weekday().num_days_from_monday() as usize];
    let iso_year = i64::from(date.iso_week().year());
    let iso_year = if iso_year > 0 { iso_year } else { 1 - iso_year };
    let century = i64::from(year.div_ceil(100)) * if is_common_era { 1 } else { -1 };
    let format_fraction =
        |digit_count: usize| Field::Digits(format!("{:06}", time % 1_000_000)[..digit_count].to_owned());
    Some(match uppercase_pattern {
        "YYYY" => Field::Number(year.into(), 4),
        "Y,YYY" => Field::Digits(format!("{},{:03}", year / 1000, year % 1000)),
        "YYY" => Field::Number((year % 1000).into(), 3),
        "YY" => Field::Number((year % 100).into(), 2),
        "Y" => Field::Number((year % 10).into(), 1),
        "IYYY" => Field::Number(iso_year, 4),
        "IYY" => Field::Number(iso_year % 1000, 3),
        "IY" => Field::Number(iso_year % 100, 2),
        "I" => Field::Number(iso_year % 10, 1),
        "CC" => Field::Number(century, if is_common_era { 2 } else { 3 }),
        "AD" | "BC" => Field::Name(if is_common_era { "AD" } else { "BC" }, 0),
        "A.D." | "B.C." => Field::Name(if is_common_era { "A.D." } else { "B.C." }, 0),
        "J" => Field::Number(i64::from(date.to_epoch_days()) + JULIAN_DAY_OF_EPOCH, 1),
        "RM" => Field::Name(ROMAN_MONTHS[date.month0() as usize], 4),
        "W" => Field::Number((date.day0() / 7 + 1).into(), 1),
        "IDDD" => Field::Number((date.iso_week().week0() * 7 + date.weekday().number_from_monday()).into(), 3),
        "Q" => Field::Number(date.quarter().into(), 1),
        "MM" => Field::Number(date.month().into(), 2),
        "IW" => Field::Number(date.iso_week().week().into(), 2),
        "WW" => Field::Number((date.ordinal0() / 7 + 1).into(), 2),
        "DDD" => Field::Number(date.ordinal().into(), 3),
        "DD" => Field::Number(date.day().into(), 2),
        "D" => Field::Number(date.weekday().number_from_sunday().into(), 1),
        "ID" => Field::Number(date.weekday().number_from_monday().into(), 1),
        "HH24" => Field::Number(seconds / 3600, 2),
        "HH12" | "HH" => Field::Number((seconds / 3600 + 11) % 12 + 1, 2),
        "MI" => Field::Number(seconds / 60 % 60, 2),
        "SS" => Field::Number(seconds % 60, 2),
        "SSSS" | "SSSSS" => Field::Number(seconds, 1),
        "FF1" => format_fraction(1),
        "FF2" => format_fraction(2),
        "FF3" | "MS" => format_fraction(3),
        "FF4" => format_fraction(4),
        "FF5" => format_fraction(5),
        "FF6" | "US" => format_fraction(6),
        "OF" => Field::Offset(offset_seconds),
        "TZH" => Field::Verbatim(format!("{}{:02}", get_sign(offset_seconds), offset_seconds.abs() / 3600)),
        "TZM" => Field::Verbatim(format!("{:02}", offset_seconds.abs() / 60 % 60)),
        "FX" => Field::Verbatim(String::new()),
        "A.M." | "P.M." => Field::Name(if seconds < 12 * 3600 { "A.M." } else { "P.M." }, 0),
        "MONTH" => Field::Name(month_name, 9),
        "MON" => Field::Name(&month_name[..3], 0),
        "DAY" => Field::Name(day_name, 9),
        "DY" => Field::Name(&day_name[..3], 0),
        "AM" | "PM" => Field::Name(if seconds < 12 * 3600 { "AM" } else { "PM" }, 0),
        _ => return None,
    })
}

fn get_sign(offset_seconds: i32) -> char {
    if offset_seconds < 0 { '-' } else { '+' }
}

/// Appends the English ordinal ending, in the letter case of `suffix`, if that is `TH`.
fn append_ordinal_ending(digits: String, suffix: Option<&str>) -> String {
    let ending = match digits.as_bytes() {
        [.., b'1', _] => "th",
        [.., b'1'] => "st",
        [.., b'2'] => "nd",
        [.., b'3'] => "rd",
        _ => "th",
    };
    match suffix {
        Some("th") => digits + ending,
        Some("TH") => digits + &ending.to_ascii_uppercase(),
        _ => digits,
    }
}

/// A name takes the letter case of `pattern`.
fn format_field(field: Field, pattern: &str, is_padded: bool, suffix: Option<&str>) -> String {
    let get_width = |width| if is_padded { width } else { 0 };
    match field {
        Field::Number(value, width) => {
            append_ordinal_ending(format!("{value:0width$}", width = get_width(width)), suffix)
        }
        Field::Digits(digits) => append_ordinal_ending(digits, suffix),
        Field::Verbatim(text) => text,
        Field::Offset(seconds) => {
            let hours = format!("{}{:0width$}", get_sign(seconds), seconds.abs() / 3600, width = get_width(2));
            if seconds % 3600 == 0 { hours } else { format!("{hours}:{:02}", seconds.abs() / 60 % 60) }
        }
        Field::Name(name, width) => {
            let name = format!("{name:width$}", width = get_width(width));
            match pattern.as_bytes() {
                [b'a'..=b'z', ..] => name.to_ascii_lowercase(),
                [_, b'A'..=b'Z', ..] => name.to_ascii_uppercase(),
                _ => name,
            }
        }
    }
}
