//! Identifiers, events and limits of views.

use livejoin_data::PartitionId;
use livejoin_progress::Version;

use crate::{Delta, ViewError};

/// Identifies a plan instance: one query in one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PlanId {
    pub fingerprint: u64,
    pub partition: PartitionId,
}

/// Identifies a view until it ends. Ids are dense, and are reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ViewId(pub u32);

/// The events of one view are in version order, and every version is the end of a commit record.
#[derive(Clone, Debug)]
pub enum ViewEvent<'a> {
    /// The first result is complete. Precedes every `Changed`.
    Hydrated { version: Version },
    /// Consecutive elements of each list of a delta with more than [`Limits::slice_rows_max`] in one list. All slices
    /// precede its `Changed`, over several steps, so that the consumer can encode the delta without a long pause.
    DeltaSlice(&'a Delta),
    /// The record at `version` changed the result visibly.
    Changed { version: Version, previous_checksum: u64, delta: &'a Delta },
    /// The view has no result at `version`, and has ended.
    Failed { version: Version, error: ViewError },
    /// Compaction discarded updates that the view's plan had not processed. The view has ended.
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
    /// The rows of a result that are updated or encoded between two opportunities to yield. At least 1. It affects
    /// only scheduling, so tests lower it.
    pub slice_rows_max: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            result_rows_max: 100_000,
            result_bytes_max: 16 << 20,
            intermediate_rows_max: 4_000_000,
            slice_rows_max: if cfg!(test) { 2 } else { 1024 },
        }
    }
}
