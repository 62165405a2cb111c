use std::time::Instant;

use bytes::Bytes;
use livejoin_data::{InputId, StreamId};
use livejoin_progress::{Frontier, Version};
use livejoin_protocol::record::RecordPoint;
use smallvec::SmallVec;

/// The output of a reader. Frontiers and the log state hold once all queued events have been applied.
#[derive(Debug, PartialEq)]
pub enum ReaderEvent {
    /// The reader starts from `LogReader::get_log_state`. It follows no input and reads no snapshot any more.
    Restarted(RestartCause),
    /// Encoded puts for an input that is loading. A retried load repeats rows.
    Rows {
        input: InputId,
        rows: Bytes,
    },
    /// The rows of `input` are complete, and valid at every position from `last_change_position` to `version`.
    Loaded {
        input: InputId,
        version: Version,
        last_change_position: u64,
    },
    /// The next of many changes since the held rows of an input with one stream, in order. `CaughtUp` has the rest, unless
    /// `Rows` or `Loaded` follow after all. A retried load starts again with the first change.
    HeldChanges {
        input: InputId,
        changes: Vec<Bytes>,
    },
    /// Replaces `Rows` and `Loaded` for an input whose held rows are in the log's history: `changes` bring them to
    /// `version`. Those of an `InputId::Stream` are in order, and none is repeated. Order those of a table with
    /// `livejoin_data::merge_changes`; a retried load repeats them.
    CaughtUp {
        input: InputId,
        version: Version,
        changes: Vec<Bytes>,
    },
    /// All parts of one record for a loaded input. Order several with `livejoin_data::merge_changes`.
    /// `previous` is the end of the log's preceding record.
    Changes {
        input: InputId,
        previous: Version,
        version: Version,
        parts: SmallVec<[Bytes; 1]>,
    },
    /// Discard the rows of `input`. It is still followed: `Rows` and `Loaded` come again.
    Invalidated {
        input: InputId,
        cause: InvalidationCause,
    },
    /// A fork record. Each input that had discarded changes is in `rewound_inputs`, or an `Invalidated` precedes this.
    /// It waits for no part, so `Changes` of earlier timelines may follow, discarded ones included.
    Forked {
        version: Version,
        /// Inputs whose changes above the fork's position the consumer must undo, or else reload. It can do that at
        /// each input's `Rewound`, or at once if it then skips the discarded changes that follow. Empty unless
        /// [`LogReader::enable_undo`](crate::LogReader::enable_undo) was called.
        rewound_inputs: Vec<InputId>,
    },
    /// One of the `rewound_inputs` of the fork at `version` has reached it: all its `Changes` below the fork precede
    /// this, and all others follow. `previous` is the end of the log's preceding record.
    Rewound {
        input: InputId,
        previous: Version,
        version: Version,
    },
    Deployed {
        version: Version,
        application: Bytes,
    },
    /// Encoded puts for `LogReader::read_snapshot`. A retried load repeats rows.
    SnapshotRows {
        snapshot: SnapshotId,
        input: InputId,
        rows: Bytes,
    },
    /// Changes above a snapshot's version, if it asked for them. Order them with `livejoin_data::merge_changes`. A
    /// retried load repeats changes. Those after held rows may precede the version, also if `SnapshotRows` follow after all.
    SnapshotChanges {
        snapshot: SnapshotId,
        input: InputId,
        changes: Bytes,
    },
    SnapshotEnded {
        snapshot: SnapshotId,
        input: InputId,
        outcome: SnapshotOutcome,
    },
    HeadConfirmed {
        request_id: u64,
        head: RecordPoint,
    },
}

/// How one input of a snapshot has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SnapshotOutcome {
    /// The rows are valid at every position from `last_change_position` to that of the snapshot's version.
    Complete { last_change_position: u64 },
    /// No rows were read. The changes follow the consumer's held rows, and may precede the snapshot's version.
    CaughtUp,
    /// The snapshot's version is below the retention window.
    Expired,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestartCause {
    /// The first contact, or the servers now hold a log with another identity.
    NewLog,
    /// The reader's position left the retention window.
    Expired,
    /// The log went back without a fork record. Its timeline is now above every one that the reader has seen.
    Diverged,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InvalidationCause {
    Rewind,
    /// A part arrived below the input's frontier and was not a proven duplicate.
    FrontierViolation,
    /// The input fell behind by more than the byte budget or the retention window.
    Lag,
    /// The consumer called `LogReader::reload_input` for its own reasons.
    Requested,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SnapshotId(pub u64);

/// A loaded input whose frontier is behind the committed one.
#[derive(Clone, Copy, Debug)]
pub struct StalledInput {
    pub input: InputId,
    pub frontier: Frontier,
    /// A stream whose part is missing.
    pub stream: StreamId,
    /// When the record that names the missing part arrived.
    pub since: Instant,
}
