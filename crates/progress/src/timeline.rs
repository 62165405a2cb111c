use serde::{Deserialize, Serialize};

use crate::Version;

/// The first version of every timeline after the initial one.
///
/// A fork `[t, p]` starts timeline `t` from the state at position `p`, and discards the positions above `p`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineHistory {
    /// Invariant: timelines strictly increase.
    forks: Vec<Version>,
}

impl TimelineHistory {
    pub fn get_current_timeline(&self) -> u32 {
        self.forks.last().unwrap_or(&Version::INITIAL).timeline
    }

    pub fn get_forks(&self) -> &[Version] {
        &self.forks
    }

    /// Appends `fork`, whose timeline must be above the current one.
    pub fn add_fork(&mut self, fork: Version) {
        assert!(fork.timeline > self.get_current_timeline(), "fork {fork} does not start a new timeline");
        self.forks.push(fork);
    }

    /// Returns the highest position at or below `version` that the history of `target_timeline` still contains.
    pub fn get_surviving_position(&self, version: Version, target_timeline: u32) -> u64 {
        let later_forks =
            self.forks.iter().filter(|fork| version.timeline < fork.timeline && fork.timeline <= target_timeline);
        later_forks.map(|fork| fork.position).fold(version.position, u64::min)
    }

    /// Returns the version of the commit at `position` in the history of `timeline`.
    pub fn get_commit_version(&self, position: u64, timeline: u32) -> Version {
        let fork = self.forks.iter().rfind(|fork| fork.timeline <= timeline && fork.position < position);
        Version::new(fork.unwrap_or(&Version::INITIAL).timeline, position)
    }

    /// Returns whether a later fork discarded `version`.
    pub fn is_discarded(&self, version: Version) -> bool {
        self.find_discarding_fork(version).is_some()
    }

    /// Returns the fork that holds the surviving part of `version`, or `None` if all of it survives.
    pub fn find_discarding_fork(&self, version: Version) -> Option<Version> {
        let later_forks = &self.forks[self.forks.partition_point(|fork| fork.timeline <= version.timeline)..];
        later_forks.iter().copied().min_by_key(|fork| fork.position).filter(|fork| fork.position < version.position)
    }

    /// Returns whether a fork has skipped `timeline`, because the log was restored to a point before its start.
    pub fn is_timeline_lost(&self, timeline: u32) -> bool {
        (Version::INITIAL.timeline + 1..self.get_current_timeline()).contains(&timeline)
            && self.forks.binary_search_by_key(&timeline, |fork| fork.timeline).is_err()
    }

    /// Returns whether the database at `as_of` contains the commit at `commit`.
    pub fn is_visible(&self, commit: Version, as_of: Version) -> bool {
        commit.timeline <= as_of.timeline
            && commit.position <= as_of.position
            && self.get_surviving_position(commit, as_of.timeline) == commit.position
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn apply_every_later_fork_to_a_version() {
        let mut history = TimelineHistory::default();
        history.add_fork(Version::new(2, 30));
        history.add_fork(Version::new(3, 20));
        assert_eq!(history.get_surviving_position(Version::new(1, 50), 2), 30);
        assert_eq!(history.get_surviving_position(Version::new(1, 50), 3), 20);
        assert!(!history.is_discarded(Version::new(1, 20)));
        assert!(history.is_discarded(Version::new(2, 21)));
        assert!(history.is_visible(Version::new(1, 25), Version::new(2, 40)));
        assert!(!history.is_visible(Version::new(1, 25), Version::new(3, 40)));
        assert!(!history.is_visible(Version::new(2, 31), Version::new(1, 40)));
    }
}
