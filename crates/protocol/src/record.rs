//! The contents of the log: commit records, parts, and the state that the records define.

use bytes::Bytes;
use livejoin_data::StreamId;
use livejoin_progress::{TimelineHistory, Version};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::Address;

/// A writer closes a part once it holds this many bytes, and continues the stream in another part of the same record.
pub const PART_BYTES_TARGET: usize = 256 << 10;

/// The number of log servers that store each shard, and that vote on commit records.
pub const REPLICA_COUNT: usize = 3;

/// The random identity of a log. It keys the hashes in row keys and handles, so it is never sent to clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogId(pub [u8; 16]);

impl LogId {
    /// Returns the tag in every handle of this log. Its 32 bits are too few to reveal the 128-bit identity.
    pub fn compute_tag(self) -> u32 {
        xxhash_rust::xxh3::xxh3_64(&self.0) as u32
    }
}

/// Which log a server holds. It precedes the server's other answers about that log on a link.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogIdentity {
    pub log_id: LogId,
    /// The addresses that the server was started with.
    pub servers: Vec<Address>,
    /// The server's own index in `servers`.
    pub server_index: usize,
    /// The timeline of the head, or `None` while the log has no application. Readers are sent each change.
    pub timeline: Option<u32>,
    /// The position of the head when this was sent.
    pub position: u64,
}

impl LogIdentity {
    /// Returns whether the server knows `address` as that of another server. A link to it then rests on outdated name resolution.
    pub fn is_address_of_peer(&self, address: &Address) -> bool {
        self.servers.get(self.server_index) != Some(address) && self.servers.contains(address)
    }
}

/// Returns whether enough of a node's `server_count` log servers report one log for the node to switch to it. A single
/// server does not suffice, since it may have been started with a wrong list of servers.
pub fn is_log_corroborated(report_count: usize, server_count: usize) -> bool {
    report_count > server_count.min(REPLICA_COUNT) / 2
}

/// The end of a commit record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordPoint {
    /// Counts records from 1, without gaps and across timelines.
    pub index: u64,
    pub version: Version,
    /// Covers this record and, through `Record::previous`, all earlier ones.
    pub hash: u64,
}

impl RecordPoint {
    /// The head of a log without records.
    pub const ORIGIN: Self = Self { index: 0, version: Version::INITIAL, hash: 0 };
}

/// Closes one group commit. A committed record is the commit point of its transactions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub writer_epoch: u64,
    pub previous: RecordPoint,
    /// Above `previous.version`, except that the first record (a `Deploy`) stays at `Version::INITIAL`.
    pub version: Version,
    /// The writer's wall clock, for retention and lag metrics only.
    pub unix_time_us: u64,
    pub body: RecordBody,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RecordBody {
    /// Names every part of the commits in `(previous.version, version]`. A stream that is absent did not change. A
    /// stream with several parts lists them in order. An empty list only advances the version.
    Commits(Vec<PartEntry>),
    /// Starts the timeline `version.timeline` from the state at `version.position`. The application stays as it is.
    Fork,
    /// Replaces the application, which the log stores without decoding it.
    Deploy(Bytes),
}

impl RecordBody {
    /// Applies the record at `version` to the two fields of [`LogState`] that record bodies define.
    pub fn apply_to_state(&self, version: Version, timelines: &mut TimelineHistory, application: &mut Option<Bytes>) {
        match self {
            Self::Commits(_) => {}
            Self::Fork => timelines.add_fork(version),
            Self::Deploy(deployed) => *application = Some(deployed.clone()),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartEntry {
    pub stream: StreamId,
    pub checksum: u64,
}

impl Record {
    pub fn compute_point(&self) -> RecordPoint {
        let mut hasher = Xxh3::new();
        let mut add_words = |words: &[u64]| words.iter().for_each(|word| hasher.update(&word.to_le_bytes()));
        let Version { timeline, position } = self.version;
        add_words(&[self.previous.hash, self.writer_epoch, timeline.into(), position, self.unix_time_us]);
        match &self.body {
            RecordBody::Commits(entries) => {
                for PartEntry { stream, checksum } in entries {
                    add_words(&[u64::from(stream.table.0) << 32 | u64::from(stream.partition.0), *checksum]);
                }
            }
            RecordBody::Fork => {}
            RecordBody::Deploy(application) => add_words(&[xxh3_64(application)]),
        }
        RecordPoint { index: self.previous.index + 1, version: self.version, hash: hasher.digest() }
    }
}

/// Identifies a part by its content, so that a fenced writer's part can never stand in for a committed one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartId {
    pub record_index: u64,
    pub stream: StreamId,
    pub checksum: u64,
}

/// One group commit's changes to one stream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub record_index: u64,
    pub stream: StreamId,
    /// Encoded by `livejoin_data::append_change`, in position order. Never empty.
    pub changes: Bytes,
}

impl Part {
    pub fn compute_id(&self) -> PartId {
        PartId { record_index: self.record_index, stream: self.stream, checksum: xxh3_64(&self.changes) }
    }
}

/// Maps streams to shards and shards to log servers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogTopology {
    /// Indexed by server index. The first `REPLICA_COUNT` servers vote.
    pub servers: Vec<Address>,
    pub shard_count: u32,
}

/// Returns the indexes of the servers that store `shard`, in a log of `server_count` servers.
pub fn list_shard_replicas(shard: u32, server_count: usize) -> impl Iterator<Item = usize> + Clone {
    (0..server_count.min(REPLICA_COUNT)).map(move |offset| (shard as usize + offset) % server_count)
}

impl LogTopology {
    /// Adding the table id puts the streams of one partition on different shards.
    pub fn get_shard(&self, stream: StreamId) -> u32 {
        stream.partition.0.wrapping_add(stream.table.0) % self.shard_count
    }

    /// Returns the indexes of the servers that store `shard`.
    pub fn get_replicas(&self, shard: u32) -> impl Iterator<Item = usize> + Clone + use<> {
        list_shard_replicas(shard, self.servers.len())
    }

    /// Returns the lowest shard that has the same replicas as that of `stream`.
    pub fn get_replica_set(&self, stream: StreamId) -> u32 {
        if self.is_fully_replicated() { 0 } else { self.get_shard(stream) % self.servers.len() as u32 }
    }

    /// Returns whether every server votes and stores every shard.
    pub fn is_fully_replicated(&self) -> bool {
        self.servers.len() <= REPLICA_COUNT
    }

    /// Returns on how many replicas a part must be durable before its record is appended.
    pub fn get_write_quorum(&self) -> usize {
        self.servers.len().min(REPLICA_COUNT) / 2 + 1
    }
}

/// The state that the committed records up to `head` define.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogState {
    pub log_id: LogId,
    pub topology: LogTopology,
    pub head: RecordPoint,
    pub timelines: TimelineHistory,
    /// The newest `RecordBody::Deploy`, or `None` if the log has no records or a restore is incomplete.
    pub application: Option<Bytes>,
}

impl LogState {
    /// Advances the state by the record that ends at `point`.
    pub fn apply_record(&mut self, point: RecordPoint, body: &RecordBody) {
        self.head = point;
        body.apply_to_state(point.version, &mut self.timelines, &mut self.application);
    }
}
