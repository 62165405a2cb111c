//! Rows that the consumer has kept from an earlier process, and the proofs that let a later process use them.

use std::collections::VecDeque;

use livejoin_data::InputId;
use livejoin_progress::{EpochHistory, Version, VersionProof};
use livejoin_protocol::reader::HeldPoint;
use livejoin_protocol::record::{LogState, RecordPoint};
use rustc_hash::FxHashMap;

/// The records between two samples, unless a load has started between them.
const SAMPLE_RECORD_COUNT: u64 = 64;
/// Covers over 10 minutes at the highest rate of records, which exceeds the age of any version that needs a proof.
const SAMPLE_COUNT_MAX: usize = 8192;

/// The consumer has all rows of an input as of `version`, which is the end of a record.
#[derive(Clone, Copy, Debug)]
pub struct HeldRows {
    pub version: Version,
    pub proof: VersionProof,
}

impl HeldRows {
    pub(crate) fn get_point(self) -> HeldPoint {
        HeldPoint { position: self.version.position, record_index_min: self.proof.record_index_min }
    }
}

#[derive(Default)]
pub(crate) struct HeldInputs {
    /// From the feed's server. It covers at least the records that the feed has delivered.
    pub epochs: EpochHistory,
    /// Until the input's next load.
    pub inputs: FxHashMap<InputId, HeldRows>,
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

    pub fn create_proof(&self, version: Version) -> Option<VersionProof> {
        let sample_count = self.samples.partition_point(|sample| sample.version <= version);
        let record_index_min = sample_count.checked_sub(1).map_or(0, |index| self.samples[index].index);
        Some(VersionProof { epoch_id: self.epochs.find_epoch_id(version)?, record_index_min })
    }

    /// Forgets the held rows of `input`. Returns their point if the history of the head contains their version.
    pub fn take_proven_point(&mut self, input: InputId, state: &LogState) -> Option<HeldPoint> {
        let rows @ HeldRows { version, proof } = self.inputs.remove(&input)?;
        let is_in_log = version <= state.head.version && self.epochs.find_epoch_id(version) == Some(proof.epoch_id);
        (is_in_log && !state.timelines.is_discarded(version)).then(|| rows.get_point())
    }
}
