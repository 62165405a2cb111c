//! The state of an unfinished merge, as a snapshot. It lets the merge free its input as it proceeds.
//!
//! A merge at the horizon `H` reads the old segments, and then the blocks of parts by their first record. It writes each
//! change that is the newest of its key at `H`. Let `r` precede the first record of every unread source. The new segments
//! and the unread old ones are then a snapshot of record `r` for every version at or above `H`:
//!
//! - If a key has a change in `(r, H]`, the blocks with it are still live, and it supersedes whatever the snapshot holds.
//! - Otherwise all its changes up to `H` were read, or are in an unread segment, and the snapshot has their result.
//! - No key occurs twice, since no row of a part is written before all old segments are read.
//!
//! No part is altered, so fetches and the changes since a version need no special case.

use serde::{Deserialize, Serialize};

use super::data_file::SnapshotHeader;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId {
    pub record_index: u64,
    pub snapshot_id: u64,
    pub segment_index: u32,
}

impl SegmentId {
    pub const MIN: Self = Self { record_index: 0, snapshot_id: 0, segment_index: 0 };
    pub const MAX: Self = Self { record_index: u64::MAX, snapshot_id: u64::MAX, segment_index: u32::MAX };

    pub fn add_offset(self, offset: u32) -> Self {
        Self { segment_index: self.segment_index + offset, ..self }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// As that of the first segment of an ordinary snapshot. No segment has its id.
    pub header: SnapshotHeader,
    /// The first id and the length of each run of consecutive segments. An interrupted merge adds one run.
    runs: Vec<(SegmentId, u32)>,
}

impl Manifest {
    pub fn new(header: SnapshotHeader, segments: impl IntoIterator<Item = SegmentId>) -> Self {
        let mut runs: Vec<(SegmentId, u32)> = Vec::new();
        for id in segments {
            match runs.last_mut() {
                Some((first_id, length)) if first_id.add_offset(*length) == id => *length += 1,
                _ => runs.push((id, 1)),
            }
        }
        Self { header, runs }
    }

    pub fn list_segments(&self) -> impl Iterator<Item = SegmentId> {
        self.runs.iter().flat_map(|&(first_id, length)| (0..length).map(move |offset| first_id.add_offset(offset)))
    }
}
