//! The tzdata that is compiled into the binary. It supplies the zones of an application without a PostgreSQL source.

use jiff::Timestamp;
use jiff::tz::TimeZoneDatabase;

use super::{Transition, ZoneRules};

/// PostgreSQL's default abbreviations that have one offset. Each line is an offset in seconds and its abbreviations.
const ABBREVIATIONS: &str = include_str!("abbreviations.txt");

fn list_abbreviations() -> impl Iterator<Item = (&'static str, i32)> {
    ABBREVIATIONS.lines().flat_map(|line| {
        let (offset, names) = line.split_once(' ').expect("a line has an offset and names");
        let offset_seconds: i32 = offset.parse().expect("the offset is an integer");
        names.split(' ').map(move |name| (name, offset_seconds))
    })
}

/// Returns the lowercase names that [`ZoneRules::from_library_name`] knows.
pub fn list_library_zone_names() -> Vec<String> {
    let database = TimeZoneDatabase::bundled();
    let zone_names = database.available().map(|name| name.as_str().to_ascii_lowercase());
    zone_names.chain(list_abbreviations().map(|(name, _)| name.to_owned())).collect()
}

impl ZoneRules {
    /// Resolves `name` as `AT TIME ZONE` does: an abbreviation, such as `CET`, hides a zone of the same name.
    pub fn from_library_name(name: &str) -> Option<Self> {
        match list_abbreviations().find(|(abbreviation, _)| abbreviation.eq_ignore_ascii_case(name)) {
            Some((_, offset_seconds)) => Some(Self::from_offset(offset_seconds)),
            None => Self::from_library_zone(name),
        }
    }

    pub fn from_library_zone(name: &str) -> Option<Self> {
        let (initial_offset_seconds, transitions) = list_library_transitions(name)?;
        Some(Self::from_transitions(initial_offset_seconds, transitions))
    }
}

/// Returns the initial offset of the zone `name`, and its transitions in [`ZoneRules::get_listed_range`].
pub fn list_library_transitions(name: &str) -> Option<(i32, Vec<Transition>)> {
    let zone = TimeZoneDatabase::bundled().get(name).ok().filter(|zone| !zone.is_unknown())?;
    let range = ZoneRules::get_listed_range();
    let start = Timestamp::from_second(range.start).expect("the library supports the listed years");
    let initial_offset_seconds = zone.to_offset(start).seconds();
    let mut transitions: Vec<Transition> = Vec::new();
    for change in zone.following(start).take_while(|change| change.timestamp().as_second() < range.end) {
        let offset_seconds = change.offset().seconds();
        if offset_seconds != transitions.last().map_or(initial_offset_seconds, |last| last.offset_seconds) {
            transitions.push(Transition { epoch_seconds: change.timestamp().as_second(), offset_seconds });
        }
    }
    Some((initial_offset_seconds, transitions))
}
