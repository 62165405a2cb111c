//! The settings of the upstream database that query results depend on, and the conversions that follow them.

use std::collections::BTreeMap;
use std::fmt;

use bumpalo::Bump;
use serde::{Deserialize, Serialize};

use crate::array_text::parse_array;
use crate::datetime::{
    append_timestamp, check_timestamp, convert_date_to_timestamp, format_offset, is_infinite, parse_instant,
};
use crate::datum::decode_utf8;
use crate::error::{Result, abbreviate_input};
use crate::expr::cast_datum;
use crate::text::{allocate_bytes, collect_array};
use crate::{DataType, Datum, EvaluationError, NamedZones, ZoneRules};

/// A setting of which only some values can be reproduced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Setting {
    DateStyle,
    IntervalStyle,
    ExtraFloatDigits,
    ArrayNulls,
    StandardConformingStrings,
    TransformNullEquals,
}

impl Setting {
    pub const ALL: [Self; 6] = [
        Self::DateStyle,
        Self::IntervalStyle,
        Self::ExtraFloatDigits,
        Self::ArrayNulls,
        Self::StandardConformingStrings,
        Self::TransformNullEquals,
    ];

    /// Returns the name in `pg_settings`.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::DateStyle => "DateStyle",
            Self::IntervalStyle => "IntervalStyle",
            Self::ExtraFloatDigits => "extra_float_digits",
            Self::ArrayNulls => "array_nulls",
            Self::StandardConformingStrings => "standard_conforming_strings",
            Self::TransformNullEquals => "transform_null_equals",
        }
    }

    /// Takes the value as `pg_settings` shows it.
    pub fn is_supported(self, value: &str) -> bool {
        match self {
            Self::DateStyle => value.starts_with("ISO"),
            Self::IntervalStyle => value == "postgres",
            Self::ExtraFloatDigits => value.parse().is_ok_and(|digit_count: i32| digit_count > 0),
            Self::ArrayNulls | Self::StandardConformingStrings => value == "on",
            Self::TransformNullEquals => value == "off",
        }
    }

    fn describe_rewrite(self) -> &'static str {
        match self {
            Self::DateStyle => "use to_char, or set it to ISO",
            Self::IntervalStyle => "select the interval itself or extract(epoch FROM ...), or set it to postgres",
            Self::ExtraFloatDigits => "select the number itself or cast it to numeric, or set it to 1",
            Self::ArrayNulls => "use ARRAY[...], or set it to on",
            Self::StandardConformingStrings => "write E'...', or set it to on",
            Self::TransformNullEquals => "write IS NULL, or set it to off",
        }
    }
}

/// What a new session of the source's role starts with. The default is PostgreSQL's, in UTC.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct SessionSettings {
    /// The rules of `TimeZone`.
    pub time_zone: ZoneRules,
    pub named_zones: NamedZones,
    /// The values that [`Setting::is_supported`] rejects.
    pub unsupported_values: BTreeMap<Setting, String>,
    /// Whether the zones were read from the database. If not, the compiler adds those of the library.
    pub is_from_database: bool,
    /// Whether the server is PostgreSQL 18 or later, where an interval has a week and may have a negative quarter, and a
    /// cast of the jsonb `null` to a scalar is NULL.
    pub has_version_18_rules: bool,
}

pub(crate) static DEFAULT_SETTINGS: SessionSettings = SessionSettings {
    time_zone: ZoneRules::UTC,
    named_zones: NamedZones::EMPTY,
    unsupported_values: BTreeMap::new(),
    is_from_database: false,
    has_version_18_rules: false,
};

impl Default for SessionSettings {
    fn default() -> Self {
        DEFAULT_SETTINGS.clone()
    }
}

/// Returns `text[]` for an array type, and `text` for any other.
pub(crate) fn get_text_type(data_type: &DataType) -> DataType {
    if data_type.get_element_type().is_some() { DataType::Text.into_array() } else { DataType::Text }
}

/// Returns whether a cast of jsonb to `target` extracts a number or a boolean.
pub(crate) fn is_jsonb_scalar_type(target: &DataType) -> bool {
    target.is_integer()
        || matches!(target, DataType::Boolean | DataType::Numeric(_) | DataType::Real | DataType::Double)
}

/// Omits the tables of transitions.
impl fmt::Debug for SessionSettings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("SessionSettings");
        fields.field("is_utc", &self.time_zone.is_utc());
        fields.field("unsupported_values", &self.unsupported_values).finish_non_exhaustive()
    }
}

impl SessionSettings {
    /// Fails if `setting` has a value under which `construct` cannot be reproduced.
    pub fn check_setting(&self, setting: Setting, construct: impl fmt::Display) -> Result<()> {
        let Some(value) = self.unsupported_values.get(&setting) else { return Ok(()) };
        Err(EvaluationError::from_argument(format_args!(
            "{construct} is not supported with the database's {} \"{value}\"; {}",
            setting.get_name(),
            setting.describe_rewrite()
        )))
    }

    /// Returns whether the text form of `data_type` is read differently than under the default settings.
    pub(crate) fn affects_input(&self, data_type: &DataType) -> bool {
        match data_type.get_element_type().unwrap_or(data_type) {
            _ if data_type.get_element_type().is_some() && !self.reads_array_nulls() => true,
            DataType::TimestampTz(_) => !self.time_zone.is_utc(),
            DataType::Interval => self.has_sql_standard_intervals(),
            _ => false,
        }
    }

    /// Returns a parameter's value. `parse` reads the client's input as a given type, under the default settings.
    pub fn parse_parameter<'a>(
        &self,
        data_type: &DataType,
        parse: impl Fn(&DataType) -> Result<Datum<'a>>,
        arena: &'a Bump,
    ) -> Result<Datum<'a>> {
        let datum = parse(data_type)?;
        if !self.affects_input(data_type) {
            return Ok(datum);
        }
        // The input of an array is its text form, or a list of elements.
        match parse(&DataType::Text) {
            Ok(text) => self.cast_datum(text, data_type, arena),
            _ if !self.affects_input(data_type.get_element_type().unwrap_or(data_type)) => Ok(datum),
            _ => self.cast_datum(parse(&get_text_type(data_type))?, data_type, arena),
        }
    }

    fn reads_array_nulls(&self) -> bool {
        !self.unsupported_values.contains_key(&Setting::ArrayNulls)
    }

    fn has_sql_standard_intervals(&self) -> bool {
        self.unsupported_values.get(&Setting::IntervalStyle).is_some_and(|style| style == "sql_standard")
    }

    /// Applies an explicit cast under these settings.
    pub(crate) fn cast_datum<'a>(&self, datum: Datum<'a>, target: &DataType, arena: &'a Bump) -> Result<Datum<'a>> {
        let zone = &self.time_zone;
        let converted = match (datum, target) {
            (Datum::Array(elements), DataType::Array(element_type)) => {
                return collect_array(elements.iter().map(|it| self.cast_datum(it, element_type, arena)), arena);
            }
            (Datum::Array(_), _) => self.cast_datum(datum, &DataType::Text.into_array(), arena)?,
            (Datum::Text(text), DataType::Array(_)) => {
                let elements = parse_array(decode_utf8(text), &DataType::Text, self.reads_array_nulls(), arena)?;
                return self.cast_datum(elements, target, arena);
            }
            (Datum::Text(text), DataType::TimestampTz(_)) => {
                Datum::TimestampTz(parse_instant(decode_utf8(text), zone)?)
            }
            (Datum::Text(text), DataType::Interval) => self.check_interval_sign(decode_utf8(text)).map(|()| datum)?,
            (Datum::Jsonb(b"null"), _) if self.has_version_18_rules && is_jsonb_scalar_type(target) => Datum::Null,
            (Datum::Date(days), DataType::TimestampTz(_)) => {
                Datum::TimestampTz(zone.convert_to_utc(convert_date_to_timestamp(days)))
            }
            (Datum::Timestamp(value), DataType::TimestampTz(_)) => Datum::TimestampTz(zone.convert_to_utc(value)),
            (Datum::TimestampTz(value), DataType::Date | DataType::Timestamp(_)) if !is_infinite(value) => {
                Datum::Timestamp(check_timestamp(Some(zone.convert_to_local(value)))?)
            }
            (Datum::TimestampTz(value), _) if target.is_string() => self.format_instant(value, false, arena)?,
            _ => datum,
        };
        cast_datum(converted, target, arena)
    }

    /// Under `sql_standard`, a leading minus also applies to the later fields, unless one has a sign.
    fn check_interval_sign(&self, text: &str) -> Result<()> {
        let fields = text.split(|character: char| !character.is_ascii_digit() && !":.".contains(character));
        let has_leading_minus = text.trim_start_matches(|it: char| it == '@' || it.is_whitespace()).starts_with('-');
        if !self.has_sql_standard_intervals() || !has_leading_minus || fields.filter(|it| !it.is_empty()).count() < 2 {
            return Ok(());
        }
        Err(EvaluationError::from_argument(format_args!(
            "interval \"{}\" has a leading minus and several fields, which is not supported with the database's \
             IntervalStyle \"sql_standard\"; write an ISO 8601 duration such as P-1DT-2H",
            abbreviate_input(text)
        )))
    }

    /// Returns the string that `to_json` makes of a `timestamp with time zone`, or of each one in an array.
    pub(crate) fn format_json_instants<'a>(&self, datum: Datum<'a>, arena: &'a Bump) -> Result<Datum<'a>> {
        match datum {
            Datum::TimestampTz(value) => self.format_instant(value, true, arena),
            Datum::Array(elements) => {
                collect_array(elements.iter().map(|it| self.format_json_instants(it, arena)), arena)
            }
            _ => Ok(datum),
        }
    }

    /// Converts the bounds in the text form of ranges, or of an array of them, from UTC to `TimeZone`.
    pub(crate) fn format_ranges<'a>(&self, ranges: Datum<'a>, arena: &'a Bump) -> Result<Datum<'a>> {
        // A finite bound has a space, so it is quoted. An array escapes those quotes.
        const DELIMITERS: [char; 2] = ['"', '\\'];
        let mut text = Vec::new();
        for segment in ranges.as_str().unwrap_or_default().split_inclusive(DELIMITERS) {
            let (field, delimiter) = segment.split_at(segment.trim_end_matches(DELIMITERS).len());
            let field = if field.starts_with(|character: char| character.is_ascii_digit()) {
                self.format_instant(parse_instant(field, &self.time_zone)?, false, arena)?
            } else {
                Datum::from(field)
            };
            text.extend([field.as_str().unwrap_or_default(), delimiter].into_iter().flat_map(str::bytes));
        }
        allocate_bytes(text, arena).map(Datum::Text)
    }

    fn format_instant<'a>(&self, instant: i64, is_json: bool, arena: &'a Bump) -> Result<Datum<'a>> {
        let offset_seconds = if is_infinite(instant) { 0 } else { self.time_zone.get_offset(instant) };
        let separator = if is_json { b'T' } else { b' ' };
        let local_time = self.time_zone.convert_to_local(instant);
        let mut text = Vec::new();
        append_timestamp(&mut text, local_time, Some(separator), &format_offset(offset_seconds, is_json));
        allocate_bytes(text, arena).map(Datum::Text)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{append_json, parse_json};

    #[test]
    fn parse_an_array_parameter_without_array_nulls() {
        let unsupported_values = BTreeMap::from([(Setting::ArrayNulls, "off".to_owned())]);
        let (settings, arena) = (SessionSettings { unsupported_values, ..SessionSettings::default() }, Bump::new());
        for (element_type, input, expected_json) in [
            (DataType::Text, r#""{a,Null}""#, Some(r#"["a","Null"]"#)),
            (DataType::Text, r#"["a",null]"#, Some(r#"["a",null]"#)),
            (DataType::Text, "null", Some("null")),
            (DataType::Integer, "[1,null]", Some("[1,null]")),
            (DataType::Integer, r#""{1,NULL}""#, None),
        ] {
            let json = serde_json::from_str(input).unwrap();
            let parse = |data_type: &DataType| parse_json(json, data_type, &arena);
            let output = settings.parse_parameter(&element_type.into_array(), parse, &arena).ok().map(|datum| {
                let mut output = Vec::new();
                append_json(&mut output, datum);
                String::from_utf8(output).unwrap()
            });
            assert_eq!(output.as_deref(), expected_json, "{input}");
        }
    }
}
