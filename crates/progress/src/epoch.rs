//! Proves that a version which a node saw long ago is still part of the log's history.
//!
//! A version alone proves nothing: if all log servers go back to a backup and every other node restarts, later commits
//! pass the lost positions without a fork. But they belong to a new writer epoch. One epoch is one chain of records, so
//! the hash of its first record and a version within it identify the whole history up to that version.

use serde::{Deserialize, Serialize};

use crate::Version;

/// Versions of older epochs can no longer be proven.
const EPOCH_COUNT_MAX: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochStart {
    pub writer_epoch: u64,
    /// The end of the record before the epoch's first one.
    pub previous_version: Version,
    /// The hash of the epoch's first record, which covers all earlier records.
    pub epoch_id: u64,
}

/// The newest writer epochs that have records, the oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochHistory(Vec<EpochStart>);

/// Stored with rows that are valid at some version, so that a later process can continue from them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionProof {
    pub epoch_id: u64,
    /// At or below the index of the record that ends at the version. The log need not read the records up to it.
    pub record_index_min: u64,
}

/// The versions above `previous` through `version`, with the evidence that a log has them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VersionInterval {
    pub previous: Version,
    pub version: Version,
    /// The end of the same or a later record of that log.
    pub head: Version,
    /// Has the epoch of `head`, and a record index that holds for `version`.
    pub proof: VersionProof,
}

impl EpochHistory {
    /// Takes every record in order, described as if it started its epoch.
    pub fn add_record(&mut self, start: EpochStart) {
        if self.0.last().is_none_or(|last| last.writer_epoch != start.writer_epoch) {
            self.0.drain(..(self.0.len() + 1).saturating_sub(EPOCH_COUNT_MAX));
            self.0.push(start);
        }
    }

    /// Returns whether an epoch after `writer_epoch` starts below `version`, which was the head during `writer_epoch`.
    pub fn is_head_lost(&self, writer_epoch: u64, version: Version) -> bool {
        self.0.iter().any(|start| start.writer_epoch > writer_epoch && start.previous_version < version)
    }

    /// Returns whether this history has another epoch at `version` than `prefix`, whose head is `version`. Epoch numbers do not
    /// show that, since a restored log can repeat them. The oldest entry of a history may start inside its epoch, so it proves nothing.
    pub fn has_diverged_from(&self, prefix: &Self, version: Version) -> bool {
        let started_count = self.0.partition_point(|start| start.previous_version < version);
        started_count > 1 && prefix.0.len() > 1 && self.find_epoch_id(version) != prefix.get_newest_id()
    }

    pub fn get_newest_id(&self) -> Option<u64> {
        self.0.last().map(|start| start.epoch_id)
    }

    /// Returns the epoch of the record that ends at `version`, which must be at or below the log's head.
    pub fn find_epoch_id(&self, version: Version) -> Option<u64> {
        // The log's first record ends at the initial version.
        let is_initial = version == Version::INITIAL && self.0.first()?.previous_version == version;
        let started_count =
            if is_initial { 1 } else { self.0.partition_point(|start| start.previous_version < version) };
        Some(self.0[started_count.checked_sub(1)?].epoch_id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each record is its epoch, the position before it, and its hash.
    fn create_history(records: impl IntoIterator<Item = (u64, u64, u64)>) -> EpochHistory {
        let mut history = EpochHistory::default();
        for (writer_epoch, position, epoch_id) in records {
            history.add_record(EpochStart { writer_epoch, previous_version: Version::new(1, position), epoch_id });
        }
        history
    }

    #[test]
    fn give_the_positions_that_a_restore_has_lost_to_the_next_epoch() {
        let original = create_history([(1, 0, 100), (1, 10, 101), (1, 20, 102)]);
        let restored = create_history([(1, 0, 100), (2, 10, 200)]);
        let find_ids =
            |position| [&original, &restored].map(|history| history.find_epoch_id(Version::new(1, position)));
        assert_eq!(find_ids(10), [Some(100), Some(100)]);
        assert_eq!(find_ids(11), [Some(100), Some(200)]);
    }

    #[test]
    fn detect_lost_records_whose_epoch_number_is_repeated() {
        let prefix = create_history([(1, 0, 100), (5, 10, 101)]);
        let continued = create_history([(1, 0, 100), (5, 10, 101), (6, 20, 102)]);
        let restored = create_history([(1, 0, 100), (5, 10, 200), (6, 30, 201)]);
        let has_diverged = |history: EpochHistory| history.has_diverged_from(&prefix, Version::new(1, 20));
        assert_eq!([continued, restored].map(has_diverged), [false, true]);
    }

    #[test]
    fn drop_the_oldest_epochs() {
        let history = create_history((0..=EPOCH_COUNT_MAX as u64).map(|index| (index, 10 * index, index)));
        assert_eq!([10, 11].map(|position| history.find_epoch_id(Version::new(1, position))), [None, Some(1)]);
    }
}
