//! Messages between a reader (an engine or a standby writer) and a log server.
//!
//! A reader takes records from one server (its feed), and parts and snapshots from any replica of their shard. Records
//! are chained and never skipped. Parts are pushed without any guarantee: the records say which parts exist, and the
//! reader fetches those that did not arrive. A server sends only committed records and parts that they name.

use std::time::Duration;

use bytes::Bytes;
use livejoin_data::StreamId;
use livejoin_progress::{EpochHistory, Version};
use serde::{Deserialize, Serialize};

use crate::attestation::{Attestation, WriterStatus};
use crate::record::{LogId, LogIdentity, LogState, Part, PartId, RecordBody, RecordPoint};

pub const RETENTION_HOLD_DURATION: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ReaderRequest {
    /// Makes this link a feed that follows `streams`. Answered by `FeedOpened` once the server has caught up.
    OpenFeed { resume: Option<(LogId, RecordPoint)>, streams: Vec<StreamId> },
    /// Adds streams to the feed's filter. Answered by `Followed`.
    Follow { request_id: u64, streams: Vec<StreamId> },
    /// Removes streams from the feed's filter and stops pushing their parts on this link.
    Unfollow { streams: Vec<StreamId> },
    /// Asks for the parts of `streams` in the records above `after_index` that the server applies from now on. The
    /// server skips parts that it lacks, and parts for a link whose queue is full.
    PushParts { streams: Vec<StreamId>, after_index: u64 },
    /// Answered by one or more `FetchedParts`, which together cover every id.
    FetchParts { ids: Vec<PartId> },
    /// Asks for the rows of `streams` at `as_of`, once the server has applied record `record_index`. Answered by any
    /// number of `Snapshots` and one `LoadEnded`. The server paces them by the link's queue.
    /// With `changes_through`, `SnapshotChanges` also carry the later changes up to that position of the same timeline.
    LoadStreams {
        request_id: u64,
        streams: Vec<StreamId>,
        as_of: Version,
        changes_through: Option<u64>,
        record_index: u64,
    },
    /// Answered by `HeadConfirmed` with a head that covers every record committed before this request was sent.
    ConfirmHead { request_id: u64 },
    /// Asks the writer for an empty record, unless the log is already above `version`. May be lost; not answered.
    AdvanceLog { version: Version },
    /// Reports that the log has lost a version of `timeline`. The writer forks to a higher timeline, unless it is
    /// already on one. May be lost; not answered.
    RequestFork { timeline: u32 },
    /// As `LoadStreams`, for a reader that holds each stream at an earlier version in the history of `as_of`. Answered
    /// by `SnapshotChanges` with the changes since, or else by `ChangesMerged`, and then by one `LoadEnded`. A stream
    /// that has not changed needs no message, however old that version is.
    LoadChanges { request_id: u64, streams: Vec<(StreamId, HeldPoint)>, as_of: Version, record_index: u64 },
    /// While `is_paused` holds, the server sends nothing for this link's loads.
    PauseLoads { is_paused: bool },
    /// The reader no longer needs this load, and ignores whatever still arrives for it.
    CancelLoad { request_id: u64 },
    /// Asks for the feed's progress without pacing, until it has reached `version`.
    AwaitVersion { version: Version },
    /// Keeps the version of the record at `index` from expiring for `RETENTION_HOLD_DURATION`. Only the leader expires
    /// versions, so it is sent to every server. Not answered.
    HoldRetention { index: u64 },
    /// Answered by `FeedBatch::attestation`, unless a later probe is answered first. See [`crate::attestation`].
    Probe(u64),
}

/// The version at which a reader holds a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldPoint {
    pub position: u64,
    /// At or below the index of the record that ends at that version.
    pub record_index_min: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ReaderResponse {
    FeedOpened(FeedStart),
    /// Repeated while `FeedStart::Diverged` waits for its fork, which needs a writer.
    ForkAwaited,
    /// Every later batch of this feed is filtered to include the streams of the request; no earlier batch was.
    Followed {
        request_id: u64,
    },
    Batch(FeedBatch),
    FetchedParts {
        parts: Vec<Part>,
        unavailable: Vec<PartId>,
        expired: Vec<PartId>,
    },
    /// A stream may span several chunks, some of them empty. A stream that never had a change may have none.
    Snapshots {
        request_id: u64,
        chunks: Vec<SnapshotChunk>,
    },
    LoadEnded {
        request_id: u64,
        outcome: LoadOutcome,
    },
    HeadConfirmed {
        request_id: u64,
        head: RecordPoint,
    },
    /// Changes encoded by `livejoin_data::append_change`, in commit order. A stream may span several messages.
    SnapshotChanges {
        request_id: u64,
        stream: StreamId,
        changes: Bytes,
    },
    /// Some of the changes that `LoadChanges` asked for exist only as part of the stream's snapshot.
    ChangesMerged {
        request_id: u64,
        stream: StreamId,
    },
    /// Follows `FeedOpened`, and precedes every batch with the first record of a writer epoch.
    Epochs(EpochHistory),
    /// The server has so many readers that it delays this feed's progress, unless a record names a followed stream or
    /// `AwaitVersion` asks for it. Sent once per feed.
    ProgressPaced,
    /// Sent once per link, as soon as the server has a log.
    Identity(LogIdentity),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FeedStart {
    /// The feed continues after the point in `resume`.
    Resumed,
    /// The feed continues after `state.head`: `resume` was `None`, belongs to another log, or is no longer retained.
    Restarted { state: LogState },
    /// The quorum-confirmed log does not contain the point in `resume`: it went back without a fork record. The
    /// server has asked the writer for a fork, and answers once the timeline of `state.head` is above that of `resume`.
    Diverged { state: LogState },
}

/// At most one message per link and round of applied records.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FeedBatch {
    /// Present on a feed.
    pub records: Option<RecordRange>,
    pub parts: Vec<Part>,
    /// The newest record that the server has applied.
    pub applied_index: u64,
    /// Whether the server leads with a quorum or has recently heard from the leader.
    pub is_in_contact: bool,
    /// Readers prefer the other servers, since the leader has the most traffic.
    pub is_leader: bool,
    /// Of the active writer, if it was heard recently. Absent without `is_in_contact`, since that writer may be deposed.
    pub writer_status: Option<WriterStatus>,
    /// Answers a `ReaderRequest::Probe` of this link.
    pub attestation: Option<Attestation>,
}

/// All records in `(previous, through]`, filtered to the followed streams. Empty in a heartbeat.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecordRange {
    pub previous: RecordPoint,
    /// Omits `Commits` records that name no followed stream.
    pub records: Vec<FilteredRecord>,
    pub through: RecordPoint,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FilteredRecord {
    pub index: u64,
    pub previous_version: Version,
    pub version: Version,
    /// The writer's wall clock, for latency metrics only.
    pub unix_time_us: u64,
    pub body: RecordBody,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SnapshotChunk {
    pub stream: StreamId,
    /// The maximum over a stream's chunks is at or above the position of its newest change that is visible at `as_of`,
    /// deletes included, and at or below `as_of.position`. The rows are valid at every position from there to `as_of`.
    pub last_change_position: u64,
    /// Puts encoded by `livejoin_data::append_change`; their positions carry no meaning. A key occurs once per stream.
    pub rows: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LoadOutcome {
    Complete,
    /// This server cannot serve one of the streams now; another replica may.
    Unavailable,
    /// `as_of` is below the retention window.
    Expired,
}
