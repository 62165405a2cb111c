//! Rows that the consumer has kept from an earlier process, and the proofs that let a later process use them.

use std::collections::VecDeque;

use bytes::Bytes;
use livejoin_data::{ChangeReader, InputId};
use livejoin_progress::{EpochHistory, TimelineHistory, Version, VersionInterval, VersionProof};
use livejoin_protocol::reader::HeldPoint;
use livejoin_protocol::record::RecordPoint;
use rustc_hash::FxHashMap;

use crate::inputs::InputSource;

/// The records between two samples, unless a load has started between them.
const SAMPLE_RECORD_COUNT: u64 = 64;
/// Covers over 10 minutes at the highest rate of records, which exceeds the age of any version that needs a proof.
const SAMPLE_COUNT_MAX: usize = 8192;

/// The consumer has all rows of an input as of `version`, which is that of a commit or a fork.
#[derive(Clone, Copy, Debug)]
pub struct HeldRows {
    pub version: Version,
    pub proof: VersionProof,
}

/// Where a load of changes starts.
pub(crate) struct LoadStart {
    pub point: HeldPoint,
    /// The changes from the consumer's rows up to `point`, in order.
    pub changes: Vec<Bytes>,
}

impl From<HeldRows> for LoadStart {
    fn from(rows: HeldRows) -> Self {
        let point = HeldPoint { position: rows.version.position, record_index_min: rows.proof.record_index_min };
        Self { point, changes: Vec::new() }
    }
}

#[derive(Default)]
pub(crate) struct HeldInputs {
    /// From the feed's server. It covers at least the records that the feed has delivered.
    pub epochs: EpochHistory,
    /// Until the input's next load.
    pub inputs: FxHashMap<InputId, HeldRows>,
    /// Changes that may continue the rows of `inputs`, oldest first.
    pub intervals: FxHashMap<InputId, Vec<(VersionInterval, Bytes)>>,
    /// Some earlier heads of the feed, the oldest first.
    samples: VecDeque<RecordPoint>,
}

impl HeldInputs {
    /// A load needs an exact sample, so that the log skips all the rows that it has sent.
    pub fn sample_head(&mut self, head: RecordPoint, is_load_point: bool) {
        let record_count_min = if is_load_point { 1 } else { SAMPLE_RECORD_COUNT };
        if self.samples.back().is_none_or(|last| last.index + record_count_min <= head.index) {
            self.samples.drain(..(self.samples.len() + 1).saturating_sub(SAMPLE_COUNT_MAX));
            self.samples.push_back(head);
        }
    }

    pub fn find_record_index_min(&self, version: Version) -> u64 {
        let sample_count = self.samples.partition_point(|sample| sample.version <= version);
        sample_count.checked_sub(1).map_or(0, |index| self.samples[index].index)
    }

    /// Forgets the held rows of `source`. If the history of `log_head` contains their version, returns how far they and the held
    /// intervals reach without a gap.
    pub fn take_load_start(
        &mut self,
        source: InputSource,
        log_head: Version,
        timelines: &TimelineHistory,
    ) -> Option<LoadStart> {
        let intervals = self.intervals.remove(&source.input).unwrap_or_default();
        let is_in_log = |version, proof: VersionProof| {
            version <= log_head && self.epochs.find_epoch_id(version) == Some(proof.epoch_id)
        };
        let rows =
            self.inputs.remove(&source.input).filter(|rows| rows.version.position >= source.get_start_position())?;
        if !is_in_log(rows.version, rows.proof) || timelines.is_discarded(rows.version) {
            return None;
        }
        let mut start = LoadStart::from(rows);
        let get_position = |version| timelines.get_surviving_position(version, log_head.timeline);
        for (VersionInterval { previous, version, head, proof }, changes) in intervals {
            let (position, end_position) = (start.point.position, get_position(version));
            if (get_position(previous)..end_position).contains(&position) && is_in_log(head, proof) {
                let offsets = find_offset_above(&changes, position)..find_offset_above(&changes, end_position);
                start.changes.push(changes.slice(offsets));
                let record_index_min = start.point.record_index_min.max(proof.record_index_min);
                start.point = HeldPoint { position: end_position, record_index_min };
            }
        }
        Some(start)
    }
}

/// Returns the offset of the first of the ordered `changes` that is above `position`, or their length.
fn find_offset_above(changes: &[u8], position: u64) -> usize {
    let mut reader = ChangeReader::new(changes);
    loop {
        let offset = changes.len() - reader.get_remaining_bytes();
        if reader.next().is_none_or(|change| change.position > position) {
            return offset;
        }
    }
}

#[cfg(test)]
mod tests {
    use livejoin_data::{Change, TableId, append_change};
    use livejoin_progress::EpochStart;

    use super::*;

    const EPOCH_ID: u64 = 7;

    /// Takes rows at `[1, 12]`, and intervals with a change at each position, as timeline, first and last position, and epoch.
    /// Returns the positions of the changes that continue the rows, in a log with a fork at `[2, 25]`.
    fn list_continued_positions(intervals: &[(u32, u64, u64, u64)]) -> Vec<u64> {
        let (input, mut held, mut timelines) =
            (InputId::Table(TableId(0)), HeldInputs::default(), TimelineHistory::default());
        timelines.add_fork(Version::new(2, 25));
        held.epochs.add_record(EpochStart { writer_epoch: 1, previous_version: Version::INITIAL, epoch_id: EPOCH_ID });
        let create_proof = |epoch_id| VersionProof { epoch_id, record_index_min: 0 };
        held.inputs.insert(input, HeldRows { version: Version::new(1, 12), proof: create_proof(EPOCH_ID) });
        for &(timeline, first_position, last_position, epoch_id) in intervals {
            let mut changes = Vec::new();
            for position in first_position..=last_position {
                append_change(&mut changes, Change { position, key: &[], row: None });
            }
            let [previous, version] = [first_position - 1, last_position].map(|it| Version::new(timeline, it));
            let interval = VersionInterval { previous, version, head: version, proof: create_proof(epoch_id) };
            held.intervals.entry(input).or_default().push((interval, changes.into()));
        }
        let start = held
            .take_load_start(InputSource { input, partition_count: 1, copy: None }, Version::new(2, 40), &timelines)
            .unwrap();
        let positions = Vec::from_iter(start.changes.iter().flat_map(|it| ChangeReader::new(it)).map(|it| it.position));
        assert_eq!(start.point.position, positions.last().copied().unwrap_or(12));
        positions
    }

    #[test]
    fn continue_held_rows_up_to_the_first_gap_in_the_history_of_the_log() {
        let first = (1, 11, 20, EPOCH_ID);
        for (intervals, expected_end) in [
            (&[(1, 14, 20, EPOCH_ID)][..], 12),
            (&[first, first], 20),
            (&[first, (1, 22, 24, EPOCH_ID)], 20),
            (&[first, (1, 21, 24, EPOCH_ID + 1)], 20),
            (&[first, (1, 21, 30, EPOCH_ID), (1, 31, 35, EPOCH_ID)], 25),
            (&[first, (1, 21, 30, EPOCH_ID), (2, 26, 28, EPOCH_ID), (2, 29, 41, EPOCH_ID)], 28),
        ] {
            assert_eq!(list_continued_positions(intervals), Vec::from_iter(13..=expected_end), "{intervals:?}");
        }
    }
}
