//! Refuses commits before the disks of a write quorum are full.
//!
//! Replicas of equal size fill together, and a full one can neither advance the horizon nor compact. So the leader stops
//! while they still can. One full disk alone delays nothing: that server exits, as after any failed write.

use crate::LogConfig;
use crate::consensus::Peers;

pub struct Admission {
    /// By server index: an estimate of `Storage::get_available_bytes`.
    available_bytes: Vec<u64>,
    is_refusing: bool,
}

impl Admission {
    pub fn new(config: &LogConfig) -> Self {
        let mut available_bytes = vec![u64::MAX; config.topology.servers.len()];
        available_bytes[config.server_index] = 0;
        Self { available_bytes, is_refusing: false }
    }

    pub fn handle_report(&mut self, server_index: usize, available_bytes: u64) {
        self.available_bytes[server_index] = available_bytes;
    }

    /// Between their reports, the peers are assumed to use as much space as this server, which has `own_bytes` available.
    pub fn update_estimates(&mut self, own_bytes: u64, peers: &Peers, config: &LogConfig) {
        let used_bytes = self.available_bytes[config.server_index].saturating_sub(own_bytes);
        self.available_bytes.iter_mut().for_each(|bytes| *bytes = bytes.saturating_sub(used_bytes));
        self.available_bytes[config.server_index] = own_bytes;
        let lacks_quorum = |shard| {
            let is_live = |index: &usize| *index == config.server_index || peers.get_live_link(*index).is_some();
            let mut sizes =
                config.topology.get_replicas(shard).filter(is_live).map(|index| self.available_bytes[index]);
            sizes.clone().filter(|bytes| *bytes > 0).count() < config.topology.get_write_quorum()
                && sizes.any(|bytes| bytes == 0)
        };
        let is_refusing = self.available_bytes.contains(&0) && (0..config.topology.shard_count).any(lacks_quorum);
        if is_refusing && !self.is_refusing {
            tracing::warn!(available_bytes = ?self.available_bytes, "commits wait for disk space on the log servers");
        }
        self.is_refusing = is_refusing;
    }

    pub fn is_refusing_commits(&self) -> bool {
        self.is_refusing
    }
}
