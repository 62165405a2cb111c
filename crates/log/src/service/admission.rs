//! Refuses commits before the disks of a write quorum are full.
//!
//! Replicas of equal size fill together, and a full one can neither advance the horizon nor compact. So the leader stops
//! while they still can. One full disk alone delays nothing: that server exits, as after any failed write.
//!
//! The replicas that finish compacting first would then let commits use up the reserve of the last one. So for one
//! retention period after a refusal, commits also wait for a single full disk that is still being compacted.

use std::time::Instant;

use crate::LogConfig;
use crate::consensus::Peers;
use crate::storage::Storage;

pub struct Admission {
    /// By server index: an estimate of `Storage::get_available_bytes`.
    available_bytes: Vec<u64>,
    /// `Storage::get_signed_available_bytes` at the last update. It keeps decreasing once this server has no space available.
    signed_own_bytes: i128,
    /// By server index: `Storage::is_reclaiming_space`.
    is_reclaiming: Vec<bool>,
    /// When some shard last had no write quorum with space.
    lacked_quorum_at: Option<Instant>,
    is_refusing: bool,
}

impl Admission {
    pub fn new(config: &LogConfig) -> Self {
        let mut available_bytes = vec![u64::MAX; config.topology.servers.len()];
        available_bytes[config.server_index] = 0;
        Self {
            is_reclaiming: vec![false; available_bytes.len()],
            available_bytes,
            signed_own_bytes: 0,
            lacked_quorum_at: None,
            is_refusing: false,
        }
    }

    pub fn handle_report(&mut self, server_index: usize, available_bytes: u64, is_reclaiming: bool) {
        self.is_reclaiming[server_index] = is_reclaiming;
        self.available_bytes[server_index] = available_bytes;
    }

    /// Between their reports, the peers are assumed to use as much space as this server.
    pub fn update_estimates(&mut self, storage: &Storage, peers: &Peers, config: &LogConfig, now: Instant) {
        let previous_bytes = std::mem::replace(&mut self.signed_own_bytes, storage.get_signed_available_bytes());
        let used_bytes = u64::try_from(previous_bytes - self.signed_own_bytes).unwrap_or(0);
        self.available_bytes.iter_mut().for_each(|bytes| *bytes = bytes.saturating_sub(used_bytes));
        self.handle_report(config.server_index, storage.get_available_bytes(), storage.is_reclaiming_space());
        let is_live = |index: &usize| *index == config.server_index || peers.get_live_link(*index).is_some();
        let lacks_quorum = |shard| {
            let mut sizes =
                config.topology.get_replicas(shard).filter(is_live).map(|index| self.available_bytes[index]);
            sizes.clone().filter(|bytes| *bytes > 0).count() < config.topology.get_write_quorum()
                && sizes.any(|bytes| bytes == 0)
        };
        let is_quorum_full = self.available_bytes.contains(&0) && (0..config.topology.shard_count).any(lacks_quorum);
        if is_quorum_full {
            self.lacked_quorum_at = Some(now);
        }
        let is_awaited = |index| self.available_bytes[index] == 0 && self.is_reclaiming[index] && is_live(&index);
        let has_recent_refusal = self.lacked_quorum_at.is_some_and(|time| now < time + config.retention);
        let is_refusing = is_quorum_full || (has_recent_refusal && (0..self.available_bytes.len()).any(is_awaited));
        if is_refusing && !self.is_refusing {
            tracing::warn!(available_bytes = ?self.available_bytes, "commits wait for disk space on the log servers");
        }
        self.is_refusing = is_refusing;
    }

    pub fn is_refusing_commits(&self) -> bool {
        self.is_refusing
    }
}
