//! Messages between a writer and a log server.
//!
//! A writer stores each part on the replicas of its shard, waits for a write quorum of each, and then appends the
//! record at the leader. If every server stores every shard, it may instead send the leader a record with its parts.
//! It may have several records in flight. All requests are idempotent, so after a leader change or a closed link the
//! writer repeats those that were not acknowledged.

use std::time::Duration;

use livejoin_data::TableId;
use livejoin_progress::Version;
use serde::{Deserialize, Serialize};

use crate::attestation::{Attestation, WriterStatus};
use crate::part_batch::PartBatch;
use crate::record::{LogId, LogIdentity, LogState, Record, RecordPoint};

/// The bits of a writer epoch below its restart number.
pub const EPOCH_COUNTER_BITS: u32 = 20;

/// Returns a number that differs between two epochs if the log may have lost committed records between their grants. See
/// `VoterRegistry::restart_number`.
pub fn get_restart_number(epoch: u64) -> u64 {
    epoch >> EPOCH_COUNTER_BITS
}

/// A log server's process that has answered `PartsStored`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartHolder {
    pub server_index: usize,
    /// Changes with every start of the server, after which its disk may be empty or old.
    pub incarnation: u64,
    /// Present if the process has answered a request that the writer sent after a `Status` with this `leadership_id`.
    pub leadership_id: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum WriterRequest {
    /// Sent to the leader. Answered by `EpochGranted`, `EpochRefused` or `NotLeader`. A writer whose `writer_name`
    /// holds the current epoch is not refused.
    AcquireEpoch { writer_name: String },
    /// Answered by `Status` or `Fenced`.
    Heartbeat(WriterStatus),
    /// Answers the probe of a `Status` of this link. It has no answer.
    Attestation { epoch: u64, attestation: Attestation },
    /// Some or all parts of one record for this server. Answered by `PartsStored` with the same `batch_id` after fsync.
    StoreParts { epoch: u64, batch_id: u64, batches: Vec<PartBatch> },
    /// Sent to the leader. Answered by `Committed`, `Refused`, `Fenced` or `NotLeader`. `holders` have acknowledged
    /// their share of the parts. The leader counts only those that have not restarted since, and answers `NotLeader`
    /// unless they are a write quorum of every shard that the record touches.
    Append { record: Record, holders: Vec<PartHolder> },
    /// Sent to the leader. Answered by `EpochConfirmed` once a quorum has confirmed, after this request was sent, that
    /// `epoch` is current; otherwise by `Fenced` or `NotLeader`. It makes reads of the writer's state linearizable.
    ConfirmEpoch { epoch: u64, request_id: u64 },
    /// Sent to the leader with a record's parts. The leader may append the record as soon as their replicas have sent it
    /// `ReplicationMessage::PartsStored`. Only that success is answered, so `Append` must follow as usual.
    AppendWhenStored(Record),
    /// Ends the lease of `epoch` at once, if that is the current epoch. Answered by `Fenced`.
    ReleaseEpoch { epoch: u64 },
    /// Asks a voter that follows `leader_index` to replace that leader, which is slow or unreachable for the sender.
    /// A candidate has no `epoch`, and is ignored while the voter hears the active writer. Answered by `NotLeader`.
    ReplaceLeader { epoch: Option<u64>, leader_index: usize },
    /// As `Append`, for a record whose parts have not been stored. `parts` are all of them, in the order of its entries.
    /// Requires `LogTopology::is_fully_replicated`.
    AppendWithParts { record: Record, parts: PartBatch },
    /// Renews the lease of `epoch` while its writer is busy with one long step. It has a link of its own, and no answer.
    RenewLease { log_id: LogId, epoch: u64 },
    /// Names the log of this link's later requests, because epoch numbers recur in other logs. A server of another log
    /// ignores those requests. Answered by `Identity`, once per link.
    ExpectLog(LogId),
    /// Lets the server free the rows of `tables` once its present head has expired. Neither the application whose
    /// encoding has the XXH3 hash `application_checksum` nor any later one has them. A server with another application
    /// ignores it, and a restart forgets it, so the writer repeats it. It has no answer.
    DropTables { application_checksum: u64, tables: Vec<TableId> },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum WriterResponse {
    /// The epoch is committed, so no record of an older epoch can follow `state.head`.
    EpochGranted {
        epoch: u64,
        state: LogState,
    },
    EpochRefused,
    NotLeader {
        leader_index: Option<usize>,
    },
    Status {
        leader_index: Option<usize>,
        /// The duration of the server's last journal write, or that of the write in flight once it is longer, or the
        /// time since parts started to wait for a flush.
        disk_delay: Duration,
        /// No fork can reach a lower position any more.
        oldest_position: u64,
        /// Present if the server leads. Identifies its process and its term.
        leadership_id: Option<u64>,
        /// Whether a reader waits for a version above the server's head.
        is_later_version_awaited: bool,
        /// Present if a reader has sent a probe since the previous `Status`. See [`crate::attestation`].
        probe: Option<u64>,
    },
    PartsStored {
        batch_id: u64,
        /// See [`PartHolder::incarnation`].
        incarnation: u64,
    },
    /// Every record up to `head` is committed. A follower may send it before the leader does.
    Committed {
        head: RecordPoint,
    },
    Refused {
        record_index: u64,
        cause: RefusalCause,
    },
    EpochConfirmed {
        request_id: u64,
    },
    /// A newer epoch exists. The outcome of records in flight is unknown.
    Fenced {
        epoch: u64,
    },
    /// Relays `ReaderRequest::AdvanceLog`, or asks for a record that frees the parts of abandoned ones.
    AdvanceRequested {
        version: Version,
    },
    /// A reader has seen `timeline` in a state that the log no longer has. The writer appends a `Fork` at its head,
    /// to a timeline above `timeline`, unless it is already above.
    ForkRequested {
        timeline: u32,
    },
    /// Sent to the active writer unrequested, so that it need not wait for its next `Status`.
    LeaderChanged {
        leader_index: usize,
    },
    Identity(LogIdentity),
    /// The disk lacks the space for some `StoreParts`. The server drops those and all later ones of this link, and closes the
    /// link once they would fit.
    PartsDropped,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RefusalCause {
    /// `Record::previous` is not the end of the leader's log, and the record is not a repeat of one in it.
    ChainMismatch,
    /// The position of a `Fork` is below the retention window.
    PositionNotRetained { position: u64 },
}
