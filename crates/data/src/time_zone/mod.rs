//! Time zones as tables of UTC offsets, and PostgreSQL's conversions between local time and UTC.
//!
//! The tables are part of the stored schema, so every node converts alike, whatever its build and its machine's tzdata.

mod library;
mod names;

use std::ops::Range;

use chrono::{Datelike, NaiveDate};
pub use library::{list_library_transitions, list_library_zone_names};
pub use names::NamedZones;
use serde::{Deserialize, Serialize};

use crate::datetime::{MICROSECONDS_PER_SECOND, is_infinite};

const SECONDS_PER_DAY: i64 = 86_400;
/// This many consecutive years contain all 14 calendars, unless they include a century year that is no leap year.
const CALENDAR_CYCLE_YEARS: i32 = 28;
/// No zone has a transition that is specific to a year before `START_YEAR + CALENDAR_CYCLE_YEARS`.
const START_YEAR: i32 = 1801;
/// The candidates for [`ZoneRules::end_year`]. tzdata lists irregular transitions up to 2087.
const END_YEARS: [i32; 3] = [2040, 2070, 2129];

/// The instant from which a zone has a new offset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "(i64, i32)", into = "(i64, i32)")]
pub struct Transition {
    pub epoch_seconds: i64,
    /// East of UTC.
    pub offset_seconds: i32,
}

impl From<(i64, i32)> for Transition {
    fn from((epoch_seconds, offset_seconds): (i64, i32)) -> Self {
        Self { epoch_seconds, offset_seconds }
    }
}

impl From<Transition> for (i64, i32) {
    fn from(transition: Transition) -> Self {
        (transition.epoch_seconds, transition.offset_seconds)
    }
}

/// The UTC offset of one zone at every instant.
///
/// A year before `START_YEAR`, or from `end_year` on, has the transitions of the listed year with the same calendar among
/// the first or last `CALENDAR_CYCLE_YEARS`. That is exact for the annual rules by which tzdata continues a zone.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ZoneRules {
    initial_offset_seconds: i32,
    /// Ascending, through the end of `end_year`. Each changes the offset.
    transitions: Vec<Transition>,
    end_year: i32,
}

impl ZoneRules {
    pub const UTC: Self = Self::from_offset(0);

    pub const fn from_offset(offset_seconds: i32) -> Self {
        Self { initial_offset_seconds: offset_seconds, transitions: Vec::new(), end_year: END_YEARS[0] }
    }

    /// Returns the epoch seconds whose transitions [`Self::from_transitions`] needs.
    pub fn get_listed_range() -> Range<i64> {
        get_year_start(START_YEAR - 1)..get_year_start(END_YEARS[2] + 1)
    }

    /// Takes the offset at the start of [`Self::get_listed_range`], and all transitions in it, ascending. Keeps only as
    /// many years as are needed to reproduce the rest.
    pub fn from_transitions(initial_offset_seconds: i32, transitions: Vec<Transition>) -> Self {
        let complete = Self { initial_offset_seconds, transitions, end_year: END_YEARS[2] };
        let mut candidates = END_YEARS[..2].iter().map(|&end_year| complete.truncate_years(end_year));
        candidates.find(|candidate| candidate.repeats_like(&complete)).unwrap_or(complete)
    }

    fn truncate_years(&self, end_year: i32) -> Self {
        let count = self.count_transitions(get_year_start(end_year + 1) - 1);
        Self { transitions: self.transitions[..count].to_vec(), end_year, ..*self }
    }

    /// Returns whether `self` gives the offsets of `complete` in each year that only `complete` lists.
    fn repeats_like(&self, complete: &Self) -> bool {
        let describe_year = |rules: &Self, year: i32| {
            let start = rules.shift_into_listed_years(get_year_start(year));
            let end = start + get_year_start(year + 1) - get_year_start(year);
            let transitions = &rules.transitions[rules.count_transitions(start)..rules.count_transitions(end - 1)];
            let changes = transitions.iter().map(|it| (it.epoch_seconds - start, it.offset_seconds));
            (rules.get_offset_after(rules.count_transitions(start)), Vec::from_iter(changes))
        };
        (self.end_year..complete.end_year).all(|year| describe_year(self, year) == describe_year(complete, year))
    }

    pub fn is_utc(&self) -> bool {
        self.initial_offset_seconds == 0 && self.transitions.is_empty()
    }

    /// Returns the offset, in seconds east of UTC, at a finite `timestamp with time zone`.
    pub(crate) fn get_offset(&self, instant: i64) -> i32 {
        let seconds = self.shift_into_listed_years(instant.div_euclid(MICROSECONDS_PER_SECOND));
        self.get_offset_after(self.count_transitions(seconds))
    }

    /// The result is not range-checked.
    pub(crate) fn convert_to_local(&self, instant: i64) -> i64 {
        if is_infinite(instant) {
            instant
        } else {
            instant + i64::from(self.get_offset(instant)) * MICROSECONDS_PER_SECOND
        }
    }

    /// As in PostgreSQL, a skipped local time has the offset before its transition, and a repeated one the offset after
    /// it. The result is not range-checked.
    pub(crate) fn convert_to_utc(&self, local_time: i64) -> i64 {
        if is_infinite(local_time) {
            return local_time;
        }
        let seconds = self.shift_into_listed_years(local_time.div_euclid(MICROSECONDS_PER_SECOND));
        let count = self.count_transitions(seconds - SECONDS_PER_DAY);
        let offset_seconds = match self.transitions.get(count) {
            Some(next) if seconds - i64::from(next.offset_seconds) >= next.epoch_seconds => next.offset_seconds,
            _ => self.get_offset_after(count),
        };
        local_time - i64::from(offset_seconds) * MICROSECONDS_PER_SECOND
    }

    /// Returns the number of transitions at or before `epoch_seconds`.
    fn count_transitions(&self, epoch_seconds: i64) -> usize {
        self.transitions.partition_point(|transition| transition.epoch_seconds <= epoch_seconds)
    }

    fn get_offset_after(&self, transition_count: usize) -> i32 {
        self.transitions[..transition_count].last().map_or(self.initial_offset_seconds, |it| it.offset_seconds)
    }

    /// Returns the same day and time in a listed year with the same calendar.
    fn shift_into_listed_years(&self, epoch_seconds: i64) -> i64 {
        const ALWAYS_LISTED: Range<i64> = get_year_start(START_YEAR)..get_year_start(END_YEARS[0]);
        if self.transitions.is_empty() || ALWAYS_LISTED.contains(&epoch_seconds) {
            return epoch_seconds;
        }
        let date = NaiveDate::from_epoch_days(epoch_seconds.div_euclid(SECONDS_PER_DAY) as i32);
        let year = date.expect("timestamps are range-checked").year();
        let first_candidate = match year {
            ..START_YEAR => START_YEAR,
            _ if year >= self.end_year => self.end_year - CALENDAR_CYCLE_YEARS,
            _ => return epoch_seconds,
        };
        let get_calendar = |year| (get_new_year(year).weekday(), get_new_year(year).leap_year());
        let listed_year = (first_candidate..).find(|&candidate| get_calendar(candidate) == get_calendar(year));
        epoch_seconds - get_year_start(year) + get_year_start(listed_year.expect("a cycle has every calendar"))
    }
}

const fn get_new_year(year: i32) -> NaiveDate {
    NaiveDate::from_yo_opt(year, 1).expect("timestamps are range-checked")
}

/// Returns epoch seconds.
const fn get_year_start(year: i32) -> i64 {
    get_new_year(year).to_epoch_days() as i64 * SECONDS_PER_DAY
}
