//! Delays `rewound` while no engine confirms the gateway's history of the log.
//!
//! A log whose disks have returned to older copies may have lost a fork that the gateway knows. It then commits versions that
//! this fork had discarded, and they survive. A connection that names such a version gets nothing until an engine confirms
//! the fork or replaces the history, since a higher version without `rewound` would confirm the commit.

use super::{Connection, Services};
use crate::Termination;

impl Connection {
    /// `check_timeouts` advances such a connection again.
    pub(super) fn is_awaiting_history(&self, services: &Services) -> bool {
        let query_version = self.unbound_query.as_ref().and_then(|request| request.minimum_version);
        let group_versions = self.pending_groups.iter().filter_map(|group| group.minimum_version);
        let mut versions = self.sync_versions.iter().copied().chain(query_version).chain(group_versions);
        versions.any(|version| services.engines.log.is_discarded(version))
            && !services.engines.is_history_confirmed(services.now)
    }

    /// Fails if a `sync` would count as answered by the connection's version, although that is from a lost history,
    /// which may lack the commit.
    pub(super) fn check_sync_history(&self, services: &Services) -> Result<(), Termination> {
        let Some(version) = self.version else { return Ok(()) };
        let has_passed_commit = self.sync_versions.range(..=version).any(|&commit| !services.is_commit_lost(commit));
        if has_passed_commit && services.timelines.is_timeline_lost(version.timeline) {
            return Err(Termination::Reconnect("the log lacks the connection's version"));
        }
        Ok(())
    }
}
