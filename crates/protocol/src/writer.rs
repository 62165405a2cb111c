//! Messages between a writer and a log server.
//!
//! A writer stores each part on the replicas of its shard, waits for a write quorum of each, and then appends the
//! record at the leader. It may have several records in flight. All requests are idempotent, so after a leader change
//! or a closed link the writer repeats those that were not acknowledged.

use std::time::Duration;

use livejoin_progress::Version;
use serde::{Deserialize, Serialize};

use crate::record::{LogState, Part, Record, RecordPoint};

/// The active writer sends `Heartbeat` to every log server this often.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);

/// The leader refuses a new epoch while it has heard from the active writer within this time, or within a shorter one
/// if its link has closed. It affects only liveness.
pub const WRITER_LEASE: Duration = Duration::from_millis(1000);

/// Below every granted epoch.
pub const NO_EPOCH: u64 = 0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum WriterRequest {
    /// Sent to the leader. Answered by `EpochGranted`, `EpochRefused` or `NotLeader`. A writer whose `writer_name`
    /// holds the current epoch is not refused.
    AcquireEpoch { writer_name: String },
    /// Answered by `Status` or `Fenced`. `NO_EPOCH`, on a link of the current epoch, ends that epoch's lease at once.
    Heartbeat { epoch: u64 },
    /// Some or all parts of one record for this server. Answered by `PartsStored` with the same `batch_id` after fsync.
    StoreParts { epoch: u64, batch_id: u64, parts: Vec<Part> },
    /// Sent to the leader. Answered by `Committed`, `Refused`, `Fenced` or `NotLeader`.
    Append(Record),
    /// Sent to the leader. Answered by `EpochConfirmed` once a quorum has confirmed, after this request was sent, that
    /// `epoch` is current; otherwise by `Fenced` or `NotLeader`. It makes reads of the writer's state linearizable.
    ConfirmEpoch { epoch: u64, request_id: u64 },
    /// Sent to the leader with a record's parts. The leader may append the record as soon as their replicas have sent it
    /// `ReplicationMessage::PartsStored`. Only that success is answered, so `Append` must follow as usual.
    AppendWhenStored(Record),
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
    },
    PartsStored {
        batch_id: u64,
    },
    /// Every record up to `head` is committed.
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
    /// Relays `ReaderRequest::AdvanceLog`.
    AdvanceRequested {
        version: Version,
    },
    /// A reader has seen `timeline` in a state that the log no longer has. The writer appends a `Fork` at its head,
    /// to a timeline above `timeline`, unless it is already above.
    ForkRequested {
        timeline: u32,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RefusalCause {
    /// `Record::previous` is not the end of the leader's log, and the record is not a repeat of one in it.
    ChainMismatch,
    /// The position of a `Fork` is below the retention window.
    PositionNotRetained,
}
