//! Decides when a writer that cannot commit gives up its epoch.
//!
//! Its heartbeats to the leader renew its lease, although the parts of a record need further servers. Giving up discards
//! uncommitted work, so a writer does it only if another one may do better: the log has a leader, and this writer does
//! not reach every server.

use std::time::{Duration, Instant};

use super::servers::Server;

const BLOCKAGE_TIMEOUT: Duration = Duration::from_secs(5);

/// Multiplies the timeout after each release that let no writer commit, while only one server is unreachable. The writer
/// then reaches a quorum of every shard, so its record may merely be slow.
const BACKOFF_FACTOR: u32 = 4;

#[derive(Default)]
pub(super) struct BlockageDetector {
    /// Since when the oldest record has made no progress beside a responsive leader.
    blocked_since: Option<Instant>,
    /// The index of the newest committed record.
    head_index: u64,
    /// The releases with one unreachable server since that record was committed.
    release_count: u32,
}

impl BlockageDetector {
    pub fn start_epoch(&mut self, head_index: u64) {
        self.observe_head(head_index);
        self.blocked_since = None;
    }

    pub fn observe_head(&mut self, head_index: u64) {
        if head_index != self.head_index {
            *self = Self { head_index, ..Self::default() };
        }
    }

    /// Reports that a server has stored some parts of the oldest record.
    pub fn record_progress(&mut self) {
        self.blocked_since = None;
    }

    /// Returns whether to give up the epoch. `has_records` says whether any record waits for its commit.
    pub fn poll_timeout(&mut self, has_records: bool, servers: &[Server], leader_index: usize, now: Instant) -> bool {
        let leader = &servers[leader_index];
        if !has_records || !leader.is_reachable(now) || leader.reported_leader != Some(leader_index) {
            self.blocked_since = None;
            return false;
        }
        let unreachable_count = servers.iter().filter(|server| !server.is_reachable(now)).count();
        let backoff_count = if unreachable_count > 1 { 0 } else { self.release_count };
        let timeout = BLOCKAGE_TIMEOUT * BACKOFF_FACTOR.saturating_pow(backoff_count);
        let is_due = now >= *self.blocked_since.get_or_insert(now) + timeout && unreachable_count > 0;
        self.release_count += u32::from(is_due && unreachable_count == 1);
        is_due
    }
}
