//! The zones that `AT TIME ZONE` and `date_trunc` can name.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::ZoneRules;
use crate::EvaluationError;
use crate::error::{Result, abbreviate_input};

/// The zones and abbreviations that an application's queries name, or all of them if a query computes a name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NamedZones {
    /// Whether every zone that the source knows is listed.
    pub is_complete: bool,
    /// Indexes of `rules`, by lowercase name.
    indexes: BTreeMap<String, usize>,
    /// Distinct.
    rules: Vec<ZoneRules>,
}

impl NamedZones {
    pub(crate) const EMPTY: Self = Self { is_complete: false, indexes: BTreeMap::new(), rules: Vec::new() };

    /// Keeps the rules that `name` already has.
    pub fn add_zone(&mut self, name: &str, rules: ZoneRules) {
        self.indexes.entry(name.to_ascii_lowercase()).or_insert_with(|| {
            self.rules.iter().position(|other| *other == rules).unwrap_or_else(|| {
                self.rules.push(rules);
                self.rules.len() - 1
            })
        });
    }

    /// Resolves a listed name in any letter case, a name of UTC, or a POSIX zone without daylight saving time.
    pub fn find_zone(&self, name: &str) -> Result<Cow<'_, ZoneRules>> {
        let lowercase_name = name.to_ascii_lowercase();
        if let Some(rules) = self.indexes.get(&lowercase_name).and_then(|&index| self.rules.get(index)) {
            return Ok(Cow::Borrowed(rules));
        }
        let is_utc = matches!(lowercase_name.as_str(), "utc" | "gmt" | "etc/utc" | "z");
        let offset_seconds = if is_utc { Some(0) } else { parse_posix_offset(name) };
        offset_seconds.map(ZoneRules::from_offset).map(Cow::Owned).ok_or_else(|| {
            EvaluationError::from_argument(format_args!(
                "time zone \"{}\" not recognized; use a name such as Europe/Berlin, an abbreviation that has always \
                 had one offset, or a POSIX offset such as UTC-2",
                abbreviate_input(name)
            ))
        })
    }
}

/// Parses `[NAME][±]H[:MM[:SS]]`, whose sign counts west, as seconds east of UTC.
fn parse_posix_offset(zone: &str) -> Option<i32> {
    const ZONE_BYTES_MAX: usize = 64;
    let offset = match zone.strip_prefix('<') {
        Some(rest) => rest.split_once('>')?.1,
        None => zone.trim_start_matches(|character: char| character.is_ascii_alphabetic()),
    };
    let unsigned = offset.strip_prefix(['+', '-']).unwrap_or(offset);
    if zone.len() > ZONE_BYTES_MAX || !unsigned.bytes().all(|byte| byte.is_ascii_digit() || byte == b':') {
        return None;
    }
    let mut fields = unsigned.split(':');
    let mut seconds = 0;
    for (value_max, unit_seconds) in [(167, 3600), (59, 60), (60, 1)] {
        let value: i32 = fields.next().unwrap_or("0").parse().ok().filter(|&value| value <= value_max)?;
        seconds += value * unit_seconds;
    }
    fields.next().is_none().then_some(if offset.starts_with('-') { seconds } else { -seconds })
}
