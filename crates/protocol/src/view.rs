//! Messages between a gateway and an engine.
//!
//! A gateway opens each view once per link and receives its deltas. A subscription attaches to a view with a fetch,
//! which yields the whole result or the difference from a resume point. First results, client resumes and slow readers
//! all attach this way, so gateways hold no result rows.
//!
//! A gateway also opens each view on a second engine, as a *standby*. That engine maintains the view and sends none of its
//! changes until a [`Promotion`], which continues the view's events without a fetch.

use std::collections::BTreeMap;

use crate::versioning::Since;
use bytes::Bytes;
use livejoin_data::PartitionId;
use livejoin_progress::{Frontier, TimelineHistory, Version};
use serde::{Deserialize, Serialize};

use crate::attestation::{Attestation, WriterStatus};
use crate::change::ChangeBody;
pub use crate::change::ResultChange;

/// See [`AvailabilityReport::partition_loads`].
pub const PARTITION_LOAD_MAX: usize = 8;

/// Chosen by the gateway, and never reused on a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ViewId(pub u64);

/// The views of one query and partition advance independently if their lanes differ. A view keeps its lane while it is
/// open on a link.
pub type Lane = u32;

/// Identifies the result that a client holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Handle {
    /// A one-way hash of the log's identity.
    pub log_tag: u32,
    /// The low bits of the query's fingerprint.
    pub query_tag: u32,
    /// A keyed checksum of the query, its parameters, and the rows with their keys and order.
    pub checksum: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ViewRequest {
    /// The first message of a link. Answered by `Context` once the engine follows the log.
    Hello,
    /// Attaches subscriptions. The fetches of one message are answered at one version where possible.
    Fetch(Vec<Fetch>),
    /// Closes views and cancels their unanswered fetches.
    Close(Vec<ViewId>),
    /// Asks for a batch as soon as the link's frontier has passed the version. Replaces no earlier request.
    AwaitFrontier(Version),
    /// Asks for a version above this one on a silent log, which a reset needs. May be lost; repeat it.
    AdvanceLog(Version),
    /// Asks the engine to load a partition that it does not own, and to keep it for a while. May be ignored; repeat it.
    LeasePartition(PartitionId),
    /// Names a version that another engine has reported, and which the log may have lost since. If the log does not
    /// reach it, the engine asks for a fork. Answered by `Context` once the engine is at or above `version`.
    VerifyVersion {
        log_tag: u32,
        version: Version,
    },
    /// Names the timeline of a log that the gateway has served. An engine of a restored log asks for a fork above it,
    /// and so does one of a log that the gateway has left.
    AnnounceTimeline {
        log_tag: u32,
        timeline: u32,
        superseded_log_tags: Vec<u32>,
    },
    /// Answers one `Ping`, and thereby acknowledges every message before it.
    Pong,
    /// Cancels fetches by their view and request id. The views stay open, and an answer may already be in transit.
    Cancel(Vec<(ViewId, u64)>),
    /// Answered by `Attestation`, unless a later probe is answered first. See [`crate::attestation`].
    Probe(u64),
    Promote(Vec<Promotion>),
    /// Makes views standbys, and cancels their fetches, promotions and withheld events. Other events may be in transit.
    Demote(Vec<ViewId>),
}

/// Asks a standby for the view's events above `version`. Answered by `Promoted` once the view has reached `version`, or by
/// `Ended` if its checksum there is not `checksum`, or the engine no longer has those events.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Promotion {
    pub request_id: u64,
    pub view: ViewId,
    pub version: Version,
    pub checksum: u64,
}

/// Opens `view` on this link unless it is open. Answered by one `Fetched`, or by `Ended` for the view.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fetch {
    pub request_id: u64,
    pub view: ViewId,
    /// Identifies the query by its name and definition.
    pub query_fingerprint: u64,
    /// The parameter values as an encoded row.
    pub parameters: Bytes,
    /// The answer's version is at least this, and at least the version in `resume` (except for `UnknownHistory`).
    pub minimum_version: Version,
    pub resume: Option<(Handle, Version)>,
    /// Names those who pay for the view's work, as a claim and its value. It affects only scheduling.
    pub tenant: String,
    /// Opens a standby, and is answered by `StandbyOpened` instead of `Fetched`. The engine may end a standby at any time.
    pub is_standby: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ViewResponse {
    /// Sent first, and again before the first batch that follows a fork or a deploy.
    Context(LogContext),
    /// The first events of a batch that is too large for one message. They are applied at once.
    BatchPart(BatchPart),
    Batch(ViewBatch),
    /// Sent before `Context`, and again after a change. It only guides routing: an engine accepts any fetch.
    Availability(AvailabilityReport),
    /// Follows results and chunks. Further ones may wait for its `Pong`.
    Ping,
    /// Its version may be above the link's frontier.
    Attestation(Attestation),
}

/// Whether an engine can serve an input without waiting for the log, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Availability {
    Current,
    /// A part has been missing briefly. When a shard fails, all engines pass through this state, so no view moves.
    Delayed,
    /// The input is not loaded, or has lacked a part for so long that another engine should serve it.
    Unavailable,
}

/// A view has the worse availability of its partition, if it reads a stream, and of its query.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AvailabilityReport {
    /// The worst availability among the streams of each partition. An absent partition is unavailable.
    pub partitions: BTreeMap<PartitionId, Availability>,
    /// By fingerprint, the worst availability among the whole tables that a query reads. An absent query is current.
    pub queries: BTreeMap<u64, Availability>,
    /// The number of the engine's views that read a stream of each partition, in units of which `PARTITION_LOAD_MAX` are
    /// as many as one engine should serve. A partition with less than one unit is absent.
    pub partition_loads: BTreeMap<PartitionId, usize>,
    /// Asks gateways to open no further standbys, because the engine has no capacity for them.
    pub refuses_standbys: bool,
    /// The engine cannot keep up, or recently could not. It is no better choice than an engine that lags.
    pub is_busy: bool,
    /// Many fetches wait for their start, so a further one would only wait there instead of in its gateway.
    #[serde(with = "Since::<13>")]
    pub has_fetch_backlog: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogContext {
    pub log_tag: u32,
    /// The engine's committed version when it sent this. Of two contexts of one log, the higher one is newer.
    pub version: Version,
    pub timelines: TimelineHistory,
    pub application: Bytes,
    /// At most one deploy is above this version and at or below `version`.
    pub previous_deploy_version: Version,
    /// Whether the engine was in contact with the log's quorum when it sent this.
    pub is_following_log: bool,
    /// Whether it also had a recent status of the log's writer.
    pub has_writer: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BatchPart {
    /// As in the batch.
    pub previous: Option<Frontier>,
    /// The number of the batch's earlier parts.
    pub index: u32,
    pub events: Vec<ViewEvent>,
}

/// Applied as a whole: `frontier` and `exceptions` hold for the views that are open after `events`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ViewBatch {
    /// The `frontier` of the link's previous batch, or `None` in the first.
    pub previous: Option<Frontier>,
    /// The number of `BatchPart` messages since the previous batch.
    pub part_count: u32,
    pub events: Vec<ViewEvent>,
    /// Every delta at or below this frontier has been sent, except for withheld views and those that `exceptions` match.
    /// Deltas above it may have been sent too. A view is also complete through the version of its newest event.
    pub frontier: Frontier,
    /// Replaces the previous list. If several entries match a view, the lowest frontier holds.
    pub exceptions: Vec<FrontierException>,
    /// Promises a batch at the next advance of the frontier, so that `AwaitFrontier` is not needed until then.
    pub is_streaming: bool,
    /// False while the engine has no feed that is in contact with the log's leader; the other replica may be ahead.
    pub is_following_log: bool,
    /// As the engine's log servers report it.
    pub writer_status: Option<WriterStatus>,
    /// First results and resumes have recently kept the engine's thread busy without a pause.
    #[serde(with = "Since::<13>")]
    pub lacks_idle_time: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrontierException {
    pub query_fingerprint: u64,
    /// `None` matches every partition.
    pub partition: Option<PartitionId>,
    /// `None` matches every lane. It is present only together with `partition`.
    pub lane: Option<Lane>,
    pub frontier: Frontier,
}

/// The events of one view are in version order. Every version is the end of a commit record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ViewEvent {
    /// The change that one record made to the result. `previous_checksum` chains it to the view's previous event.
    /// The delta of a fork undoes the discarded changes, and the gateway decides which subscriptions that resets.
    /// `commit_unix_time_us` is the writer's wall clock at that record, for latency metrics only.
    Delta { view: ViewId, version: Version, commit_unix_time_us: u64, previous_checksum: u64, change: ResultChange },
    /// The view has no result above `previous` and below `version`, which are on one timeline. It precedes the `Delta`
    /// at `version`, if there is one, which then holds the difference from `previous`.
    Skipped { view: ViewId, previous: Version, version: Version },
    /// Brings one subscription to `version`. The view's deltas above `version` follow.
    Fetched { view: ViewId, request_id: u64, lane: Lane, version: Version, kind: FetchKind, change: ResultChange },
    /// The view is closed and its unanswered fetches are cancelled. Earlier batches' frontiers still hold for it.
    Ended { view: ViewId, cause: EndCause },
    /// The view's next events wait behind a large one. No later frontier holds for the view until `Released`.
    Withheld { view: ViewId },
    /// The part at `offset` of the body of the view's next `Delta` or `Fetched`, which itself holds the last part. The chunks
    /// of different views alternate. With `body_bytes` 0, it discards the view's earlier parts, whose fetch was cancelled.
    Chunk { view: ViewId, offset: u32, body_bytes: u32, bytes: Bytes },
    /// Every withheld event of the view has been sent.
    Released { view: ViewId },
    /// The view is a guard's, and had no row after some commit of the record at `version`. It precedes any `Delta` there.
    Emptied { view: ViewId, version: Version },
    /// The standby has a result, and can be promoted at `version` or above. Only `Ended` follows until a promotion.
    StandbyOpened { view: ViewId, lane: Lane, version: Version },
    /// The view's events above the version of the promotion follow.
    Promoted { view: ViewId, request_id: u64 },
    /// The part at `offset` of the body of a `DetachedResult`.
    DetachedChunk { view: ViewId, request_id: u64, offset: u32, bytes: Bytes },
    /// A whole result for a fetch without `resume`, whose body holds the last part, at `offset`. It is outside the order of the
    /// view's events. The `Fetched` of that fetch is then the answer to a resume from this result.
    DetachedResult { view: ViewId, request_id: u64, offset: u32, change: ResultChange },
}

impl ViewEvent {
    pub fn get_view(&self) -> ViewId {
        let (Self::Delta { view, .. }
        | Self::Skipped { view, .. }
        | Self::Emptied { view, .. }
        | Self::Fetched { view, .. }
        | Self::StandbyOpened { view, .. }
        | Self::Promoted { view, .. }
        | Self::Ended { view, .. }
        | Self::Withheld { view }
        | Self::Chunk { view, .. }
        | Self::DetachedChunk { view, .. }
        | Self::DetachedResult { view, .. }
        | Self::Released { view }) = self;
        *view
    }

    pub fn get_body_mut(&mut self) -> Option<&mut ChangeBody> {
        match self {
            Self::Delta { change, .. } | Self::Fetched { change, .. } => Some(&mut change.body),
            _ => None,
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        let payload_bytes = match self {
            Self::Delta { change, .. } | Self::Fetched { change, .. } | Self::DetachedResult { change, .. } => {
                change.body.get_size_bytes()
            }
            Self::Chunk { bytes, .. } | Self::DetachedChunk { bytes, .. } => bytes.len(),
            _ => 0,
        };
        size_of::<Self>() + payload_bytes
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FetchKind {
    /// The whole result, for a fetch without `resume`.
    Initial,
    /// The exact difference from the resume point.
    Resumed,
    /// The whole result, because the resume point cannot be honored.
    Reset(ResetReason),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ResetReason {
    Rewind,
    FrontierViolation,
    Expired,
    QueryChanged,
    UnknownHistory,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum EndCause {
    /// The engine dropped the view's state. Each subscription fetches again with its own resume point.
    Invalidated,
    /// An input broke its frontier. Each subscription fetches the whole result and is reset with this reason.
    FrontierViolation,
    /// The engine's application has no query with this fingerprint. `Context` precedes this event. If the gateway's
    /// context is the newer one, `Fetch::minimum_version` must be at least its version, so that the engine waits.
    QueryChanged,
    /// Evaluation failed at `version`, for example by division by zero or a limit. The subscriptions end.
    Failed { version: Version, code: String, message: String },
    /// The engine has dropped a standby for lack of time or memory.
    Overloaded,
}
