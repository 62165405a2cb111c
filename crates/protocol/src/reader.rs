//! Messages between a reader (an engine or a standby writer) and a log server.
//!
//! A reader takes records from one server (its feed), and parts and snapshots from any replica of their shard. Records
//! are chained and never skipped. Parts are pushed without any guarantee: the records say which parts exist, and the
//! reader fetches those that did not arrive. A server sends only committed records and parts that they name.

use std::time::Duration;

use bytes::Bytes;
use livejoin_data::StreamId;
use livejoin_progress::Version;
use serde::{Deserialize, Serialize};

use crate::record::{LogId, LogState, Part, PartId, RecordBody, RecordPoint};

/// A server sends a `ReaderResponse::Batch` at least this often on every link on which it has received a request.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);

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
    Batch(Batch),
    FetchedParts {
        parts: Vec<Part>,
        unavailable: Vec<PartId>,
        expired: Vec<PartId>,
    },
    /// A stream may span several chunks. A stream that never had a change may have none.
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

/// One message per link and round of applied records.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    /// Present on a feed.
    pub records: Option<RecordRange>,
    pub parts: Vec<Part>,
    /// The newest record that the server has applied.
    pub applied_index: u64,
    /// Whether the server leads with a quorum or has recently heard from the leader.
    pub is_in_contact: bool,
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
    /// At or above the position of the stream's newest change that is visible at `as_of`, deletes included, and at
    /// or below `as_of.position`. The rows are valid at every position from here to `as_of`.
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
