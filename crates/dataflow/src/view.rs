//! Identifiers, events and limits of views.

use livejoin_data::PartitionId;
use livejoin_progress::Version;

use crate::{Delta, ViewError};

/// Identifies a plan: one query in one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PlanId {
    pub fingerprint: u64,
    pub partition: PartitionId,
}

/// Distinguishes the instances of one plan, each of which has its own frontier. A hydrated view never changes its lane.
pub type Lane = u32;

/// Identifies a view until it ends. Ids are dense, and are reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ViewId(pub u32);

/// The events of one view are in version order, and every version is the end of a commit record.
#[derive(Clone, Debug)]
pub enum ViewEvent<'a> {
    /// The first result is complete. Precedes every `Changed`.
    Hydrated { version: Version },
    /// Consecutive elements of each list of a delta that [has several slices](Delta::find_slice_length). All slices
    /// precede its `Changed`, over several steps, so that the consumer can encode the delta without a long pause.
    DeltaSlice(&'a Delta),
    /// The view has no result at the versions above `previous` and below `version`. If the results at those two differ,
    /// `Changed` follows.
    Skipped { previous: Version, version: Version },
    /// The view is a guard's, and had no row after some commit of the record at `version`. Precedes any `Changed`, which
    /// alone tells the result at the end of the record.
    Emptied { version: Version },
    /// The record at `version` changed the result visibly.
    Changed { version: Version, previous_checksum: u64, delta: &'a Delta },
    /// The view has no result at `version`, and has ended.
    Failed { version: Version, error: ViewError },
    /// Compaction discarded updates that the view's plan had not processed, or the view's updates delayed other
    /// tenants, and it gets another lane when it is created again. The view has ended.
    Invalidated,
}

/// Bounds on one view. A view that exceeds one fails with a [`ViewError`], and no other view is affected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    pub result_rows_max: usize,
    /// Bounds the encoded values of the result.
    pub result_bytes_max: usize,
    /// Bounds the rows that all scans and joins of a view yield, and thereby its operator state. Every full 256 bytes
    /// of a computed row, a group's key or an aggregate's stored input count as a further row. It is checked
    /// periodically, so a view may exceed it by a quarter before it fails.
    pub intermediate_rows_max: usize,
    /// The rows that are read, processed or encoded between two opportunities to yield. At least 1. It affects
    /// only scheduling, so tests lower it.
    pub slice_rows_max: usize,
    /// The work, in rows, after which an instance that has not caught up moves its most expensive tenant to another
    /// lane, and from which it may skip records. At least 1. It affects only scheduling, so tests lower it.
    pub shared_work_max: usize,
    /// An instance skips records only if it expects them to cost this many times as much as the skip. With 0, which tests
    /// use, it skips whenever several records are complete.
    pub skip_gain_min: usize,
    /// The work, in rows, after which a page no longer keeps the rows that its filter rejects in memory.
    pub dense_read_work_max: usize,
    /// The rows that a merge of several keys keeps of their first responses, per 100 matches that it needs. Tests lower it, so
    /// that it needs the dropped rows.
    pub merged_row_percent: usize,
    /// The views of one partition beyond which gateways spread them over more engines. At least 1.
    pub partition_views_max: usize,
}

/// Encoding and sending this many bytes counts as one row of work.
pub(crate) const BYTES_PER_WORK: usize = 256;

impl Limits {
    /// Returns the bytes that are encoded between two opportunities to yield, unless one row or delta has more.
    pub fn get_slice_bytes_max(&self) -> usize {
        self.slice_rows_max.saturating_mul(BYTES_PER_WORK)
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            result_rows_max: 100_000,
            result_bytes_max: 16 << 20,
            intermediate_rows_max: 4_000_000,
            slice_rows_max: if cfg!(test) { 2 } else { 1024 },
            shared_work_max: 16_384,
            skip_gain_min: 2,
            dense_read_work_max: if cfg!(test) { 1 } else { 1 << 18 },
            merged_row_percent: if cfg!(test) { 50 } else { 150 },
            partition_views_max: 4096,
        }
    }
}
