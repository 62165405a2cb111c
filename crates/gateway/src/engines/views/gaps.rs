//! The versions that a view has skipped, because its engine could not keep up with its records.
//!
//! A view is readable at every version up to its frontier, except in its gaps. A connection therefore moves only to a
//! version that is in no gap of its views and guards. Engines end their skips so that such versions recur.

use std::collections::VecDeque;

use livejoin_progress::Version;

/// Beyond this many gaps of one view, the oldest two count as one.
const GAP_COUNT_MAX: usize = 1024;

/// The view has no result above `previous` and below `version`.
#[derive(Clone, Copy)]
pub struct Gap {
    pub previous: Version,
    pub version: Version,
}

/// The gaps of one view, in version order.
#[derive(Default)]
pub(super) struct Gaps(VecDeque<Gap>);

impl Gaps {
    /// Appends `gap`, and forgets those that no cursor at or above `lowest_cursor_version` can reach.
    pub fn add_gap(&mut self, gap: Gap, lowest_cursor_version: Version) {
        while self.0.pop_front_if(|oldest| oldest.version <= lowest_cursor_version).is_some() {}
        if self.0.len() == GAP_COUNT_MAX {
            self.0[1].previous = self.0[0].previous;
            self.0.pop_front();
        }
        self.0.push_back(gap);
    }

    pub fn remove_gaps_above(&mut self, version: Version) {
        self.0.truncate(self.0.partition_point(|gap| gap.version <= version));
    }

    pub fn find_gap(&self, version: Version) -> Option<Gap> {
        let index = self.0.partition_point(|gap| gap.version <= version);
        self.0.get(index).copied().filter(|gap| gap.previous < version)
    }
}
