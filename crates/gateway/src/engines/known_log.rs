//! What the gateway has adopted from the engines' contexts.

use livejoin_progress::{TimelineHistory, Version};

pub struct KnownLog {
    /// The version of the newest context. No fetch is answered below it.
    pub context_version: Version,
    /// From this version on, the log has no fork or gap, and every deploy has been adopted. No result is sent below it.
    pub known_history_start: Version,
    /// Below this version, the log may have deploys that were not adopted. A guard may not have applied there, or may
    /// have read a waiting table, so its denial proves nothing.
    pub known_deploys_start: Version,
    pub(super) timelines: TimelineHistory,
}

impl KnownLog {
    pub(super) fn new() -> Self {
        Self {
            context_version: Version::INITIAL,
            known_history_start: Version::INITIAL,
            known_deploys_start: Version::INITIAL,
            timelines: TimelineHistory::default(),
        }
    }

    /// Returns whether the log's history lacks `version`. That includes a timeline that a restore has lost: an engine
    /// that never read it passes its versions without their changes.
    pub fn is_discarded(&self, version: Version) -> bool {
        self.timelines.is_discarded(version) || self.timelines.is_timeline_lost(version.timeline)
    }

    /// Returns whether a fork below `position` has discarded `version`.
    pub fn is_discarded_below(&self, version: Version, position: u64) -> bool {
        self.timelines.find_discarding_fork(version).is_some_and(|fork| fork.position < position)
    }

    pub(super) fn get_newest_fork(&self) -> Option<Version> {
        self.timelines.get_forks().last().copied()
    }
}
