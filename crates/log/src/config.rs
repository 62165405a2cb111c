//! The settings of one log server.

use std::time::Duration;

use livejoin_data::StreamId;
use livejoin_protocol::record::{LogTopology, REPLICA_COUNT};
use livejoin_protocol::replication::ServerLayout;

use crate::LogError;

const SHARD_COUNT_MAX: u32 = 4096;

#[derive(Clone, Debug)]
pub struct LogConfig {
    pub topology: LogTopology,
    pub server_index: usize,
    /// How long a version stays loadable after the log has moved past it.
    pub retention: Duration,
    /// The journal size at which its parts move to a data file. Also scales the files that compaction and repair write.
    pub flush_bytes: usize,
    /// Bounds the applied records in memory. A feed or a peer that is further behind starts again from a snapshot.
    pub record_bytes_max: usize,
    /// Beyond this, the missing parts of the records that all other replicas hold completely are replaced by gaps.
    pub missing_part_count_target: usize,
    /// The shortest time between the starts of two passes of the scrubber.
    pub scrub_interval: Duration,
    /// Bounds the parts in memory that are not yet in a data file. At the bound, writers' links are closed and repair waits.
    pub buffered_bytes_max: usize,
    /// Whether to continue on a new timeline, instead of waiting, if acknowledged commits may be lost.
    pub accepts_data_loss: bool,
    /// Whether to create a log, instead of waiting, if no server has one.
    pub may_create_log: bool,
}

impl LogConfig {
    /// Returns the settings for the first start of a new log.
    pub fn new(topology: LogTopology, server_index: usize) -> Self {
        let retention = Duration::from_secs(360);
        Self {
            topology,
            server_index,
            retention,
            flush_bytes: 32 << 20,
            record_bytes_max: 64 << 20,
            missing_part_count_target: 500_000,
            scrub_interval: Duration::from_secs(3600),
            buffered_bytes_max: 1 << 30,
            accepts_data_loss: false,
            may_create_log: true,
        }
    }

    pub(crate) fn validate(&self) -> Result<(), LogError> {
        let ServerLayout { server_index, server_count, shard_count } = self.get_layout();
        let message = if server_index >= server_count {
            format!("server index {server_index} is not below the number of log servers, {server_count}")
        } else if !(1..=SHARD_COUNT_MAX).contains(&shard_count) {
            format!("shard count {shard_count} is not between 1 and {SHARD_COUNT_MAX}")
        } else {
            return Ok(());
        };
        Err(LogError::InvalidConfig(message))
    }

    pub(crate) fn get_layout(&self) -> ServerLayout {
        let LogTopology { servers, shard_count } = &self.topology;
        ServerLayout { server_index: self.server_index, server_count: servers.len(), shard_count: *shard_count }
    }

    pub(crate) fn get_voter_count(&self) -> usize {
        self.topology.servers.len().min(REPLICA_COUNT)
    }

    pub(crate) fn is_voter(&self) -> bool {
        self.server_index < self.get_voter_count()
    }

    pub(crate) fn has_peers(&self) -> bool {
        self.topology.servers.len() > 1
    }

    pub(crate) fn stores_shard(&self, shard: u32) -> bool {
        self.topology.get_replicas(shard).any(|index| index == self.server_index)
    }

    pub(crate) fn stores_stream(&self, stream: StreamId) -> bool {
        self.stores_shard(self.topology.get_shard(stream))
    }

    pub(crate) fn list_stored_shards(&self) -> impl Iterator<Item = u32> {
        (0..self.topology.shard_count).filter(|shard| self.stores_shard(*shard))
    }

    /// Returns the journal size at which the first flush after a start is due. It differs between the replicas of a
    /// shard, whose journals grow alike, so that a quorum can leave out the one that is flushing.
    pub(crate) fn get_first_flush_bytes(&self) -> usize {
        self.flush_bytes * (2 * (self.server_index % REPLICA_COUNT) + 1) / (2 * REPLICA_COUNT)
    }

    /// Returns how many bytes one step of a load, merge or copy reads.
    pub(crate) fn get_job_bytes(&self) -> u64 {
        self.flush_bytes as u64 / 4
    }

    /// Returns the free disk space that commits leave for the journal's other events and for compaction.
    pub(crate) fn get_reserved_disk_bytes(&self) -> u64 {
        self.flush_bytes as u64 * 3 / 2
    }

    /// Returns the uncompressed size at which a block ends. A block is always read whole.
    pub(crate) fn get_block_bytes(&self) -> usize {
        self.flush_bytes / 16
    }
}
