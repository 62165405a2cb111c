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
}

fn format_timestamp<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    let (timestamp, mut template) = (call.get_timestamp(0), call.get_text(1));
    if is_infinite(timestamp) || template.is_empty() {
        return Ok(Datum::Null);
    }
    let mut output = String::new();
    while !template.is_empty() {
        let prefix = take_keyword(&mut template, "FM TM");
        let Some(pattern) = take_keyword(&mut template, PATTERNS) else {
            copy_literal(&mut template, &mut output);
            continue;
        };
        let suffix = take_keyword(&mut template, "TH SP");
        let field = get_field(timestamp, &pattern.to_ascii_uppercase());
        let field = field.filter(|_| suffix.is_none() && prefix.is_none_or(|prefix| prefix.eq_ignore_ascii_case("FM")));
        let field = field.ok_or_else(|| {
            let pattern = [prefix.unwrap_or(""), pattern, suffix.unwrap_or("")].concat();
            EvaluationError::from_argument(format_args!(
                "to_char pattern {pattern} is not supported; quote literal text"
            ))
        })?;
        // Fractions of a second are padded even with `FM`.
        let is_padded = prefix.is_none() || ["MS", "US"].contains(&pattern.to_ascii_uppercase().as_str());
        output.push_str(&format_field(field, pattern, is_padded));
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

fn get_field(timestamp: i64, uppercase_pattern: &str) -> Option<Field> {
    let (date, time) = split_timestamp(timestamp);
    let ((is_common_era, year), seconds) = (date.year_ce(), time / 1_000_000);
    let month_name = MONTH_NAMES[date.month0() as usize];
    let day_name = DAY_NAMES[date.weekday().num_days_from_monday() as usize];
    Some(match uppercase_pattern {
        "YYYY" => Field::Number(year.into(), 4),
        "YY" => Field::Number((year % 100).into(), 2),
        "IYYY" if is_common_era && year > 1 => Field::Number(date.iso_week().year().into(), 4),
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
        "MS" => Field::Number(time / 1000 % 1000, 3),
        "US" => Field::Number(time % 1_000_000, 6),
        "MONTH" => Field::Name(month_name, 9),
        "MON" => Field::Name(&month_name[..3], 0),
        "DAY" => Field::Name(day_name, 9),
        "DY" => Field::Name(&day_name[..3], 0),
        "AM" | "PM" => Field::Name(if seconds < 12 * 3600 { "AM" } else { "PM" }, 0),
        _ => return None,
    })
}

/// A name takes the letter case of `pattern`.
fn format_field(field: Field, pattern: &str, is_padded: bool) -> String {
    let get_width = |width| if is_padded { width } else { 0 };
    match field {
        Field::Number(value, width) => format!("{value:0width$}", width = get_width(width)),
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
