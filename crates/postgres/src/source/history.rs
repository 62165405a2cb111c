//! Decides which of the log's versions PostgreSQL still has, before a reload.
//!
//! A server that has lost WAL writes other commits at the same LSNs, so an LSN proves no commit. A commit record with the same
//! LSNs, transaction id and time proves itself and all WAL before it. So a version
//!
//! - *survives* if the server has a past anchor that includes all its commits;
//! - is *lost* if the server's WAL has left the log's history below it;
//! - and otherwise has an unknown outcome.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use livejoin_data::Change;
use livejoin_progress::Version;
use livejoin_writer::{LogWriter, MutationId, RowStore, SYSTEM_TABLE, WriterReplica};
use serde::{Deserialize, Serialize};

use super::Source;
use super::checkpoint::STREAM;
use crate::decoder::Commit;

/// Precedes a slot's index.
const KEY_PREFIX: &[u8] = b"postgres-anchor-1-";
const SLOTS_PER_LEVEL: u64 = 8;
const LEVEL_MAX: u32 = 15;
/// The further anchors of a batch are not recorded, which bounds the cost at high commit rates.
const BATCH_ANCHOR_COUNT_MAX: usize = 4;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct History {
    /// The start time of the server that is known to have every version that the log confirms. `None` if none is.
    pub server_start_us: Option<i64>,
    /// The host of the URL through which that server was last reached. Release 12 omits it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub host: Option<String>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct PastAnchor {
    sequence_number: u64,
    pub commit: Commit,
    /// The last version before the next anchor.
    version: Version,
}

/// Up to 128 past anchors, each in a row of the checkpoint.
///
/// Level `n` has the newest anchors whose sequence number is an odd multiple of 2^n. So the newest 16 are all kept, and the
/// distance between two older ones is at most an eighth of their age.
#[derive(Default)]
pub(super) struct PastAnchors {
    slots: BTreeMap<u8, PastAnchor>,
    last_sequence_number: u64,
    batch_anchor_count: usize,
}

impl PastAnchors {
    pub fn read_rows(store: &RowStore) -> Self {
        let mut anchors = Self::default();
        let keys = store.iterate_keys(STREAM).filter(|key| key.starts_with(KEY_PREFIX));
        for anchor in keys.filter_map(|key| serde_json::from_slice(&store.get_row(SYSTEM_TABLE, &key)?.row).ok()) {
            anchors.insert_anchor(anchor);
        }
        anchors
    }

    fn create_anchor(&self, commit: Commit, version: Version) -> PastAnchor {
        PastAnchor { sequence_number: self.last_sequence_number + 1, commit, version }
    }

    /// Returns the index of the slot.
    fn insert_anchor(&mut self, anchor: PastAnchor) -> u8 {
        let level = anchor.sequence_number.trailing_zeros().min(LEVEL_MAX);
        let slot_index = u64::from(level) * SLOTS_PER_LEVEL
            + (anchor.sequence_number >> (level + 1).min(LEVEL_MAX)) % SLOTS_PER_LEVEL;
        self.last_sequence_number = self.last_sequence_number.max(anchor.sequence_number);
        self.slots.insert(slot_index as u8, anchor);
        slot_index as u8
    }

    pub fn finish_batch(&mut self) {
        self.batch_anchor_count = 0;
    }

    /// Records in the writer's newest commit that `commit` was the anchor through `version`.
    pub fn write_anchor(&mut self, writer: &mut LogWriter, commit: Commit, version: Version) {
        self.batch_anchor_count += 1;
        if self.batch_anchor_count > BATCH_ANCHOR_COUNT_MAX {
            return;
        }
        let slot_index = self.add_anchor(commit, version);
        self.write_row(writer, slot_index);
    }

    /// As `write_anchor`, in memory only. Returns the index of the slot.
    pub fn add_anchor(&mut self, commit: Commit, version: Version) -> u8 {
        self.insert_anchor(self.create_anchor(commit, version))
    }

    /// A fork discards the row of the newest surviving anchor, which a later commit has written.
    pub fn rewrite_rows(&self, writer: &mut LogWriter) {
        self.slots.keys().for_each(|&slot_index| self.write_row(writer, slot_index));
    }

    fn write_row(&self, writer: &mut LogWriter, slot_index: u8) {
        let key = [KEY_PREFIX, &[slot_index]].concat();
        let row = serde_json::to_vec(&self.slots[&slot_index]).expect("an anchor has only integers");
        writer.add_change(STREAM, Change { position: writer.get_version().position, key: &key, row: Some(&row) });
    }

    /// Returns `current_anchor` and the past anchors of the versions that the log confirms, the newest first.
    pub fn list_anchors(
        &self,
        writer: &LogWriter,
        replica: &WriterReplica,
        current_anchor: Option<Commit>,
    ) -> Vec<PastAnchor> {
        let current_anchor = current_anchor.map(|commit| self.create_anchor(commit, writer.get_version()));
        let mut anchors = Vec::from_iter(self.slots.values().copied().chain(current_anchor));
        anchors.retain(|anchor| has_survived(writer, replica, anchor.version));
        anchors.sort_by_key(|anchor| Reverse(anchor.version));
        anchors
    }
}

/// What a server's WAL shows of the log's history.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct WalProof {
    /// Where the server's timeline left that of the checkpoint. `None` if it is the same, or no descendant.
    pub switch_lsn: Option<u64>,
    /// The server has every commit of the log through this position.
    pub surviving_position: u64,
    /// The server has none of the log's WAL above this LSN. `None` if nothing shows that.
    pub divergence_lsn: Option<u64>,
}

impl WalProof {
    /// Requires a server with the checkpoint's system id, whose WAL ends at `flush_lsn`.
    pub fn new(switch_lsn: Option<u64>, flush_lsn: u64) -> Self {
        Self { switch_lsn, surviving_position: 0, divergence_lsn: switch_lsn.or(Some(flush_lsn)) }
    }

    /// Returns whether looking for `anchor` in the WAL can extend the proof.
    pub fn is_undecided(&self, anchor: &PastAnchor) -> bool {
        anchor.version.position > self.surviving_position && Some(anchor.commit.end_lsn) <= self.divergence_lsn
    }

    /// Requires `is_undecided`.
    pub fn add_result(&mut self, anchor: &PastAnchor, is_in_wal: bool) {
        if is_in_wal {
            self.surviving_position = anchor.version.position;
        } else {
            self.divergence_lsn = Some(anchor.commit.start_lsn);
        }
    }
}

fn has_survived(writer: &LogWriter, replica: &WriterReplica, version: Version) -> bool {
    let schema = replica.get_application().map(|application| application.get_schema());
    !writer.get_committed_state().timelines.is_discarded(version)
        && schema.is_some_and(|schema| !schema.is_lost_upstream(version.timeline, version.position))
}

impl Source {
    /// Returns the version of the commit with `id`, if it is durable and has provably survived every reload.
    pub fn find_mutation(&self, id: MutationId) -> Option<Version> {
        let (writer, replica) = (&self.node.writer, &self.node.replica);
        let version = id.find_version(replica.get_store())?;
        (version <= writer.get_committed_state().head.version && has_survived(writer, replica, version))
            .then_some(version)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_an_anchor_close_below_every_recent_position() {
        let mut anchors = PastAnchors::default();
        let head_position = 300_000;
        for position in 1..=head_position {
            let commit = Commit { start_lsn: position, end_lsn: position, transaction_id: 7, time_us: 0 };
            anchors.insert_anchor(anchors.create_anchor(commit, Version::new(1, position)));
        }
        assert!(anchors.slots.len() <= 128);
        for age in (0..100).chain((100..200_000).step_by(997)) {
            let ages = anchors.slots.values().map(|anchor| head_position - anchor.version.position);
            let kept_age = ages.filter(|&kept_age| kept_age >= age).min().unwrap();
            assert!(kept_age <= age + age / 8, "age {age}: {kept_age}");
        }
    }
}
