//! Messages between log servers.
//!
//! Every server opens a link to every other one. Raft messages and requests travel on the sender's link, and responses
//! return on the link of their request, so bulk responses never delay Raft.

use bytes::Bytes;
use livejoin_data::StreamId;
use serde::{Deserialize, Serialize};

use crate::record::{LogId, LogTopology, Part, PartId, REPLICA_COUNT};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ReplicationMessage {
    /// The first message of a link. `incarnation` is random and changes with every start of the sender.
    Hello {
        server_index: usize,
        incarnation: u64,
        /// Another server closes the link, so that the sender resolves the address again.
        recipient_index: usize,
    },
    /// Answered by `Pong`. `registry` is present once the sender, a voter, has durably registered its process in it.
    Ping {
        log_id: Option<LogId>,
        registry: Option<VoterRegistry>,
    },
    Pong {
        progress: RepairProgress,
        incarnation: u64,
        /// The disk space that further commits may use.
        available_bytes: u64,
        /// Whether a compaction is about to increase that.
        is_reclaiming_space: bool,
    },
    /// An encoded message of the Raft library. It is dropped unless the recipient still is `recipient_incarnation`,
    /// because it may rely on what an earlier incarnation had acknowledged.
    Raft {
        recipient_incarnation: u64,
        payload: Bytes,
    },
    /// Sent after a start. Answered by `Report`, with a `CatchUp` if `after` is present.
    RequestReport {
        after: Option<EntryId>,
    },
    Report {
        report: Box<ServerReport>,
        catch_up: Option<CatchUp>,
    },
    /// Answered by one or more `FetchedParts`, which omit the parts that the server lacks.
    FetchParts {
        ids: Vec<PartId>,
    },
    FetchedParts {
        parts: Vec<Part>,
        expired: Vec<PartId>,
        is_last: bool,
    },
    /// Asks for the data that fills `gap`, for some of its streams above `after_stream` in ascending order.
    /// An empty `gap` asks for the snapshots that cover later records, which an incomplete replica can send too.
    /// Answered by any number of `CopyFragment`, which concatenate to one data file, and one `CopyEnded`.
    CopyShard {
        request_id: u64,
        gap: Gap,
        after_stream: Option<StreamId>,
    },
    CopyFragment {
        request_id: u64,
        bytes: Bytes,
    },
    CopyEnded {
        request_id: u64,
        outcome: CopyOutcome,
    },
    /// Sent to the leader with each `WriterResponse::PartsStored`. `digest` identifies the parts by their content.
    PartsStored {
        record_index: u64,
        digest: u64,
    },
    /// Asks for the next data file of a copy that ended with `CopyOutcome::Paused`. Answered as `CopyShard` is.
    ContinueCopy {
        request_id: u64,
    },
    /// The leader of the entry's term reports that its log is durable up to that entry. May be lost; not answered.
    EntryDurable(EntryId),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairProgress {
    /// The server has applied every record up to this index, and none of them is in a `Gap` over a whole shard. A gap
    /// of one stream is filled from blocks, so no record is retained for it.
    pub gapless_index: u64,
    /// It also holds every part of the records up to this index.
    pub complete_index: u64,
    /// It misses so many parts that no record may be added.
    pub is_missing_list_full: bool,
}

/// Identifies a Raft entry. Of two logs, the one whose last entry has the greater id is the newer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryId {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogEntry {
    pub term: u64,
    /// Empty in the first entry of a term.
    pub command: Bytes,
}

/// The settings that decide which shards a server stores. They never change for a data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerLayout {
    pub server_index: usize,
    pub server_count: usize,
    pub shard_count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerReport {
    pub layout: ServerLayout,
    /// `None` until the server has applied the log's creation.
    pub log_id: Option<LogId>,
    pub term: u64,
    pub last_entry: EntryId,
    pub is_leader: bool,
    /// Of the newest applied record.
    pub timeline: u32,
    /// An upper bound of the index of the last record, committed or not.
    pub record_index_max: u64,
    /// Absent while a change of it is not yet durable.
    pub registry: Option<VoterRegistry>,
    /// By server index: the process that the registered one has replaced on this server. Absent during its recovery.
    pub predecessors: Option<[VoterProcess; REPLICA_COUNT]>,
}

/// One start of a voter. Of two processes with one server index, the greater supersedes the other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct VoterProcess {
    /// Above all that the voters knew for this server index when the process started.
    pub generation: u64,
    pub incarnation: u64,
}

/// What each voter stores about the starts of all voters. It only grows, so it needs no leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterRegistry {
    /// The greatest known process of each server index.
    pub processes: [VoterProcess; REPLICA_COUNT],
    /// An operator has accepted the loss of commits on timelines up to this one, so the log must fork above it.
    pub lost_timeline: u32,
    /// Increases whenever a quorum of the voters restarts together, since all their disks may then be old. The leader ends any
    /// writer epoch with a lower restart number.
    pub restart_number: u64,
}

impl VoterRegistry {
    /// Returns the greater value of each field.
    pub fn merge_registry(self, other: Self) -> Self {
        let processes = std::array::from_fn(|index| self.processes[index].max(other.processes[index]));
        Self {
            processes,
            lost_timeline: self.lost_timeline.max(other.lost_timeline),
            restart_number: self.restart_number.max(other.restart_number),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CatchUp {
    /// Some of the entries that follow `after`.
    Entries { after: EntryId, entries: Vec<LogEntry> },
    /// The encoded applied state, because the entries that follow `after` are no longer retained.
    Snapshot(Bytes),
    /// The server's log does not contain `after`.
    Mismatch { after: EntryId },
}

/// The records `(after_index, through_index]`, of which a replica of `shard` does not know which parts it lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    pub shard: u32,
    /// The only stream that lacks data, if the cause is a corrupt block.
    pub stream: Option<StreamId>,
    pub after_index: u64,
    pub through_index: u64,
}

impl Gap {
    /// Returns a gap over all streams of `shard`.
    pub fn for_shard(shard: u32, after_index: u64, through_index: u64) -> Self {
        Self { shard, stream: None, after_index, through_index }
    }

    pub fn contains_stream(self, stream: StreamId, topology: &LogTopology) -> bool {
        self.stream.map_or_else(|| topology.get_shard(stream) == self.shard, |own_stream| own_stream == stream)
    }

    /// Returns whether the two ranges have a record in common, whatever their streams.
    pub fn overlaps_records(self, other: Self) -> bool {
        self.after_index.max(other.after_index) < self.through_index.min(other.through_index)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyOutcome {
    /// The fragments cover the streams up to `last_stream`, and more follow.
    Partial {
        last_stream: StreamId,
    },
    /// The fragments end inside a stream. Only `ContinueCopy` on the same link gets the rest of it.
    Paused,
    Complete,
    /// The server lacks some of the gap's data too, in the next stream or in all.
    Unavailable,
}
