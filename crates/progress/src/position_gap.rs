//! The positions that a writer skips whenever its log may have lost its newest records.
//!
//! A log that has returned to an older copy of its files cannot detect that. It can only avoid the lost versions. A gap ends at
//! the Unix time in microseconds, which exceeds every position of every history: each has continued from an earlier gap, or from 0,
//! with less than one commit per microsecond. So a lost version of the same timeline is inside the gap. If nothing was lost, no
//! client has a version in the gap, and it has no effect.

use serde::{Deserialize, Serialize};

use crate::{TimelineHistory, Version};

/// Older gaps are dropped.
const GAP_COUNT_MAX: usize = 1024;
/// The year 2112. A later time is ignored, so that positions stay exact as JSON numbers, which end at 2^53.
const UNIX_TIME_US_MAX: u64 = 1 << 52;
/// The minimum length of a gap if the clock is unusable. It leaves room for half a million such gaps.
const FALLBACK_GAP_LENGTH_MIN: u64 = 1 << 32;

/// The versions of `timeline` with a position in `start_position..end_position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PositionGap {
    pub timeline: u32,
    pub start_position: u64,
    pub end_position: u64,
}

impl PositionGap {
    /// Returns the gap between `head` and the next record.
    ///
    /// If `unix_time_us` is unusable, its low bits still make two continuations of one copy differ.
    pub fn create_after(head: Version, unix_time_us: u64) -> Self {
        let start_position = head.position + 1;
        let end_position = if (start_position + 1..UNIX_TIME_US_MAX).contains(&unix_time_us) {
            unix_time_us
        } else {
            start_position + FALLBACK_GAP_LENGTH_MIN + unix_time_us % FALLBACK_GAP_LENGTH_MIN
        };
        Self { timeline: head.timeline, start_position, end_position }
    }

    pub fn get_end_version(self) -> Version {
        Version::new(self.timeline, self.end_position)
    }

    pub fn contains_version(self, version: Version) -> bool {
        version.timeline == self.timeline && (self.start_position..self.end_position).contains(&version.position)
    }
}

/// A log's gaps, the oldest first. The record that stores a gap is at its `end_position`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PositionGaps(Vec<PositionGap>);

impl PositionGaps {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add_gap(&mut self, gap: PositionGap) {
        self.0.push(gap);
        self.0.drain(..self.0.len().saturating_sub(GAP_COUNT_MAX));
    }

    /// Returns the versions that only a lost history can have issued: the gaps, and on the timelines from the first gap on, the
    /// positions below the fork. A lost history may have used the numbers of those timelines too. The ranges are disjoint and sorted.
    pub fn list_unissued_ranges(&self, timelines: &TimelineHistory) -> Vec<PositionGap> {
        let Some(first_gap) = self.0.first() else { return Vec::new() };
        let forks = timelines.get_forks().iter().filter(|fork| fork.timeline >= first_gap.timeline);
        let create_range =
            |fork: &Version| PositionGap { timeline: fork.timeline, start_position: 1, end_position: fork.position };
        let mut ranges =
            Vec::from_iter(self.0.iter().copied().chain(forks.rev().take(GAP_COUNT_MAX).map(create_range)));
        ranges.sort_by_key(|range| range.get_end_version());
        ranges
    }

    /// Returns the version of the newest record through `head` that does not store a gap.
    pub fn skip_trailing_gaps(&self, head: Version) -> Version {
        self.0.iter().rev().fold(head, |version, gap| {
            if gap.get_end_version() == version { Version::new(gap.timeline, gap.start_position - 1) } else { version }
        })
    }

    /// Returns the version before the gap that contains `version`, or `version` if no gap does.
    pub fn get_surviving_version(&self, version: Version) -> Version {
        let gap = self.0.iter().find(|gap| gap.contains_version(version));
        gap.map_or(version, |gap| Version::new(gap.timeline, gap.start_position - 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_gaps() -> PositionGaps {
        let mut gaps = PositionGaps::default();
        gaps.add_gap(PositionGap::create_after(Version::new(1, 10), 1000));
        gaps.add_gap(PositionGap::create_after(Version::new(1, 1002), 2000));
        gaps
    }

    #[test]
    fn skip_different_positions_with_an_unusable_clock() {
        let head = Version::new(1, 1 << 50);
        let [first, second, third] = [7, 9000, u64::MAX].map(|time| PositionGap::create_after(head, time).end_position);
        assert!(head.position + FALLBACK_GAP_LENGTH_MIN < first && first < second && third < 1 << 51);
    }

    #[test]
    fn list_the_positions_below_a_later_fork_as_unissued() {
        let mut timelines = TimelineHistory::default();
        timelines.add_fork(Version::new(2, 2005));
        assert_eq!(PositionGaps::default().list_unissued_ranges(&timelines), []);
        let ranges = create_gaps().list_unissued_ranges(&timelines);
        let is_unissued = |version: (u32, u64)| ranges.iter().any(|range| range.contains_version(version.into()));
        assert!([(1, 11), (1, 999), (1, 1003), (2, 8), (2, 2004)].into_iter().all(is_unissued));
        assert!(![(1, 10), (1, 1000), (1, 1002), (2, 0), (2, 2005)].into_iter().any(is_unissued));
    }
}
