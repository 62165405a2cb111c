//! Input and output of intervals, in PostgreSQL's default style. Input may also be an ISO 8601 duration.

use std::io::Write;

use crate::datetime::{self, MICROSECONDS_PER_HOUR, MICROSECONDS_PER_MINUTE, MICROSECONDS_PER_SECOND};
use crate::datum::MICROSECONDS_PER_DAY;
use crate::error::Result;
use crate::{EvaluationError, Interval};

/// A unit of interval input, `date_trunc` or `extract`, in ascending order of length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum TimeUnit {
    Microsecond,
    Millisecond,
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
    Decade,
    Century,
    Millennium,
}

impl TimeUnit {
    pub fn from_name(lowercase_name: &str) -> Option<Self> {
        Some(match lowercase_name {
            "microsecond" | "microseconds" | "us" | "usec" | "usecs" => Self::Microsecond,
            "millisecond" | "milliseconds" | "ms" | "msec" | "msecs" => Self::Millisecond,
            "second" | "seconds" | "s" | "sec" | "secs" => Self::Second,
            "minute" | "minutes" | "m" | "min" | "mins" => Self::Minute,
            "hour" | "hours" | "h" | "hr" | "hrs" => Self::Hour,
            "day" | "days" | "d" => Self::Day,
            "week" | "weeks" | "w" => Self::Week,
            "month" | "months" | "mon" | "mons" => Self::Month,
            "quarter" | "qtr" => Self::Quarter,
            "year" | "years" | "y" | "yr" | "yrs" => Self::Year,
            "decade" | "decades" | "dec" | "decs" => Self::Decade,
            "century" | "centuries" | "c" | "cent" => Self::Century,
            "millennium" | "millennia" | "mil" | "mils" => Self::Millennium,
            _ => return None,
        })
    }

    /// Returns the length in the field that stores the unit: microseconds, days or months.
    pub fn get_length(self) -> i64 {
        match self {
            Self::Microsecond | Self::Day | Self::Month => 1,
            Self::Millisecond => 1000,
            Self::Second => MICROSECONDS_PER_SECOND,
            Self::Minute => MICROSECONDS_PER_MINUTE,
            Self::Hour => MICROSECONDS_PER_HOUR,
            Self::Week => 7,
            Self::Quarter => 3,
            Self::Year => 12,
            Self::Decade => 120,
            Self::Century => 1200,
            Self::Millennium => 12_000,
        }
    }
}

/// The fields of an interval, wide enough that parsing cannot overflow them.
#[derive(Default)]
struct Builder {
    months: i128,
    days: i128,
    microseconds: i128,
    /// A bit per unit, since each may appear only once.
    used_units: u32,
    /// PostgreSQL reads a whole ISO 8601 number as a double, which rounds its fraction differently.
    is_iso: bool,
    /// The value of `microseconds` after a field `HH:MM:SS`. PostgreSQL reads fields from right to left, and that field
    /// overwrites the fraction of a day that it has read so far.
    final_microseconds: Option<i128>,
}

impl Builder {
    fn mark_unit(&mut self, unit: TimeUnit) -> Option<()> {
        let bit = 1 << unit as u32;
        (self.used_units & bit == 0 && unit != TimeUnit::Quarter).then(|| self.used_units |= bit)
    }

    /// Adds a signed decimal number of `unit`. A fraction spills into smaller fields.
    fn add_quantity(&mut self, number: &str, unit: TimeUnit) -> Option<()> {
        self.mark_unit(unit)?;
        let unsigned = number.strip_prefix(['+', '-']).unwrap_or(number);
        let (whole, fraction) = unsigned.split_at(unsigned.find('.').unwrap_or(unsigned.len()));
        let sign = if number.starts_with('-') { -1 } else { 1 };
        let whole =
            if number.starts_with('.') { 0 } else { whole.parse::<u64>().ok().filter(|_| !whole.starts_with('+'))? };
        let fraction = match fraction {
            "" => 0.0,
            _ if self.is_iso => unsigned.parse::<f64>().ok()?.fract(),
            _ => fraction.parse::<f64>().ok()?,
        };
        let whole = i128::from(whole) * i128::from(sign * unit.get_length());
        let fraction = fraction * (sign * unit.get_length()) as f64;
        if unit >= TimeUnit::Year {
            self.months += whole + fraction.round_ties_even() as i128;
        } else if unit == TimeUnit::Month {
            self.months += whole;
            self.add_days(0, fraction * 30.0);
        } else if unit >= TimeUnit::Day {
            self.add_days(whole, fraction);
        } else {
            self.add_microseconds(whole, fraction);
        }
        Some(())
    }

    fn add_days(&mut self, whole: i128, fraction: f64) {
        self.days += whole + fraction as i128;
        self.add_microseconds(0, fraction.fract() * MICROSECONDS_PER_DAY as f64);
    }

    fn add_microseconds(&mut self, whole: i128, fraction: f64) {
        self.microseconds += whole + fraction as i128 + fraction.fract().round_ties_even() as i128;
    }

    fn add_time(&mut self, field: &str) -> Option<()> {
        use TimeUnit::*;
        [Hour, Minute, Second, Millisecond, Microsecond].into_iter().try_for_each(|unit| self.mark_unit(unit))?;
        let mut rest = field.strip_prefix(['+', '-']).unwrap_or(field);
        let time = datetime::take_time(&mut rest).filter(|_| rest.is_empty())?;
        self.microseconds += i128::from(if field.starts_with('-') { -time } else { time });
        self.final_microseconds = Some(self.microseconds);
        Some(())
    }

    /// Adds `[±]YEARS-MONTHS`, the form of standard SQL. PostgreSQL counts it as a number of months.
    fn add_years_and_months(&mut self, field: &str) -> Option<()> {
        self.mark_unit(TimeUnit::Month)?;
        let (years, months) = field.strip_prefix(['+', '-']).unwrap_or(field).split_once('-')?;
        let [years, months] =
            [years, months].map(|digits| digits.parse::<u32>().ok().filter(|_| !digits.contains('+')));
        let total = i128::from(years?) * 12 + i128::from(months.filter(|&months| months < 12)?);
        self.months += if field.starts_with('-') { -total } else { total };
        Some(())
    }

    fn add_postgres_fields(&mut self, text: &str) -> Option<()> {
        let mut text = text.trim_ascii();
        while !text.is_empty() {
            let number = take_prefix(&mut text, |byte| byte.is_ascii_digit() || b"+-.:".contains(&byte));
            // Only a unit of one letter may be followed directly by the next number, as in `1h30m`.
            let is_word = text.bytes().take_while(u8::is_ascii_alphabetic).count() > 1;
            let unit_name =
                take_prefix(&mut text, |byte| byte.is_ascii_alphabetic() || (is_word && byte.is_ascii_graphic()));
            let precedes_time = text.split(' ').next().is_some_and(|field| field.contains(':'));
            match unit_name {
                "" if number.contains(':') => self.add_time(number)?,
                "" if number.trim_start_matches('-').contains('-') => self.add_years_and_months(number)?,
                "" if precedes_time => self.add_quantity(number, TimeUnit::Day)?,
                "" if text.is_empty() => self.add_quantity(number, TimeUnit::Second)?,
                _ => self.add_quantity(number, TimeUnit::from_name(unit_name)?)?,
            }
        }
        Some(())
    }

    fn add_iso_fields(&mut self, text: &str) -> Option<()> {
        use TimeUnit::*;
        let (date, time) = text.split_once('t').unwrap_or((text, ""));
        let date_units = [("y", Year), ("m", Month), ("w", Week), ("d", Day)];
        for (mut text, units) in [(date, &date_units[..]), (time, &[("h", Hour), ("m", Minute), ("s", Second)])] {
            while !text.is_empty() {
                let number = take_prefix(&mut text, |byte| byte.is_ascii_digit() || b"-.".contains(&byte));
                let unit_name = take_prefix(&mut text, |byte| byte.is_ascii_alphabetic());
                self.add_quantity(number, units.iter().find(|(name, _)| *name == unit_name)?.1)?;
            }
        }
        Some(())
    }
}

/// Consumes the longest prefix of ASCII bytes that satisfy `predicate`, and the whitespace after it.
fn take_prefix<'a>(text: &mut &'a str, predicate: impl Fn(u8) -> bool) -> &'a str {
    let (prefix, rest) = text.split_at(text.bytes().take_while(|&byte| predicate(byte)).count());
    *text = rest.trim_ascii_start();
    prefix
}

/// PostgreSQL skips the punctuation that no field of an interval can contain.
fn is_separator(character: char) -> bool {
    character.is_ascii_whitespace() || character.is_ascii_punctuation() && !"+-.:/".contains(character)
}

pub(crate) fn parse_interval(input: &str) -> Result<Interval> {
    let text = input.replace(is_separator, " ").trim_ascii().to_ascii_lowercase();
    let (text, sign) = text.strip_suffix(" ago").map_or((text.as_str(), 1), |rest| (rest, -1));
    let mut builder = Builder { is_iso: text.starts_with('p'), ..Builder::default() };
    let parsed = match text.strip_prefix('p') {
        Some(fields) => builder.add_iso_fields(fields).filter(|()| !input.contains(is_separator)),
        None => builder.add_postgres_fields(text),
    };
    if parsed.is_none() || builder.used_units == 0 {
        return Err(EvaluationError::from_syntax("interval", input));
    }
    let microseconds = builder.final_microseconds.unwrap_or(builder.microseconds);
    Interval::from_fields([builder.months, builder.days, microseconds].map(|field| sign * field))
}

pub(crate) fn append_interval(output: &mut Vec<u8>, interval: Interval) {
    let start = output.len();
    // A positive field after a negative one has an explicit sign.
    let mut positive_prefix = "";
    for (value, unit) in [(interval.months / 12, "year"), (interval.months % 12, "mon"), (interval.days, "day")] {
        if value != 0 {
            let (prefix, plural) = (if value > 0 { positive_prefix } else { "" }, if value == 1 { "" } else { "s" });
            write!(output, "{prefix}{value} {unit}{plural} ").expect("writing to memory cannot fail");
            positive_prefix = if value < 0 { "+" } else { "" };
        }
    }
    if interval.microseconds == 0 && output.len() > start {
        output.pop();
    } else {
        output.extend_from_slice(if interval.microseconds < 0 { "-" } else { positive_prefix }.as_bytes());
        datetime::append_time(output, interval.microseconds.unsigned_abs());
    }
}
