//! Decides when a writer that cannot commit gives up its epoch.
//!
//! Its heartbeats to the leader renew its lease, although the parts of a record need further servers. Giving up discards
//! uncommitted work, so a writer does it only if another one may do better: the log has a leader, and this writer does
//! not reach every server.

use std::time::{Duration, Instant};

use livejoin_protocol::writer::WRITER_LEASE;

use super::servers::Server;

const BLOCKAGE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct BlockageDetector {
    /// Since when the oldest record has made no progress beside a responsive leader.
    blocked_since: Option<Instant>,
}

impl BlockageDetector {
    /// Reports that the oldest record was committed, or that a server has stored some of its parts.
    pub fn record_progress(&mut self) {
        self.blocked_since = None;
    }

    /// Returns whether to give up the epoch. `has_records` says whether any record waits for its commit.
    pub fn poll_timeout(&mut self, has_records: bool, servers: &[Server], leader_index: usize, now: Instant) -> bool {
        let is_reachable = |server: &Server| server.get_health(now).link_delay < WRITER_LEASE;
        let leader = &servers[leader_index];
        if !has_records || !is_reachable(leader) || leader.reported_leader != Some(leader_index) {
            self.blocked_since = None;
            return false;
        }
        now >= *self.blocked_since.get_or_insert(now) + BLOCKAGE_TIMEOUT && !servers.iter().all(is_reachable)
    }
}
