//! The state of each partition on this engine, which follows from its views.
//!
//! | State | Views | Its records |
//! | --- | --- | --- |
//! | Served | At least one is no standby | Are applied at once |
//! | Standby | All are standbys | Are [deferred](crate::deferred_records), and applied in batches while the engine keeps up |
//! | Passive | None | Are only buffered for the store |
//!
//! So a standby partition takes no time that served views need. One that gets none for `STANDBY_LAG_MAX` becomes passive.

use std::time::Instant;

use livejoin_data::{InputId, PartitionId, StreamId};
use livejoin_progress::Version;
use livejoin_reader::LogReader;
use rustc_hash::FxHashSet;

use crate::deferred_records::DeferredStream;
use crate::load::LoadLevel;
use crate::replica::EngineReplica;

/// No deferred record is applied while this many plans of standbys wait for a step, so that they find its rows in the cache.
const READY_STANDBY_COUNT_MAX: usize = 64;

/// A poll applies deferred changes until it has applied one part in this many of a slice, served changes included.
const SLICE_DIVISOR: usize = 4;
/// The fuel of the standbys' plans for each of those changes.
const ROWS_PER_CHANGE: usize = 4;

/// Bounds the partitions that one call of `expire_standby_partitions` visits.
const EXPIRED_PARTITION_COUNT_MAX: usize = 64;

/// The views that read the streams of one partition.
pub(crate) struct PartitionViews {
    pub view_count: usize,
    /// Those that are no standbys.
    pub served_count: usize,
    /// The newest record that was deferred when it became served. An older result would be older than that of a new view.
    pub required_version: Version,
}

impl Default for PartitionViews {
    fn default() -> Self {
        Self { view_count: 0, served_count: 0, required_version: Version::INITIAL }
    }
}

impl EngineReplica {
    /// Must follow a view of `partition` becoming served, before the next step and the next frontier.
    pub fn serve_partition(&mut self, partition: PartitionId) {
        if let Some(version) = self.backlog.queue_deferred_records(partition) {
            self.views.partitions.get_mut(&partition).expect("the partition has a view").required_version = version;
        }
    }

    /// Returns the version through which deferred records are due, or `None` if the engine has no time for them.
    fn find_due_version(&self) -> Option<Version> {
        match self.load_level {
            LoadLevel::Overloaded => None,
            _ if self.backlog.is_deferral_filling() => Some(self.standby_schedule.get_newest_version()),
            LoadLevel::Behind => None,
            _ if self.backlog.is_applying_deferred_record() => None,
            _ if self.dataflow.count_ready_standbys() >= READY_STANDBY_COUNT_MAX => None,
            _ => Some(self.dataflow.get_standby_version()),
        }
    }

    /// Returns whether some deferred records have been due for a whole interval.
    pub fn has_overdue_standbys(&self) -> bool {
        self.backlog.deferred.iter_partitions_below(self.standby_schedule.get_overdue_version()).next().is_some()
    }

    pub fn can_apply_deferred_records(&self) -> bool {
        self.find_due_version().is_some_and(|it| self.backlog.deferred.find_due_partition(it).is_some())
    }

    /// Gives standbys what the served records of this poll have left of a part of a slice. A fixed share would lengthen the polls of
    /// a busy engine, since each has to process all that has arrived during the previous one.
    ///
    /// This may reload an input, so the reader's events must be applied before the dataflow runs again.
    pub fn apply_deferred_records(&mut self, reader: &mut LogReader) {
        let change_count_max = self.dataflow.get_limits().slice_rows_max.div_ceil(SLICE_DIVISOR);
        let mut fuel = change_count_max.saturating_sub(std::mem::take(&mut self.served_change_count));
        self.dataflow.standby_fuel_max = fuel * ROWS_PER_CHANGE;
        let Some(version) = self.find_due_version() else { return };
        while fuel > 0
            && let Some((input, record)) = self.backlog.deferred.pop_record_through(version)
        {
            fuel -= 1;
            match record.changes {
                Some(changes) => {
                    let change_count = self.apply_record(reader, input, record.range, &[changes]);
                    fuel = fuel.saturating_sub(change_count.saturating_sub(1));
                    if self.backlog.is_input_ready(input) {
                        return self.backlog.deferred_input = Some(input);
                    }
                }
                None => self.backlog.queue_rewind(input, record.range),
            }
        }
    }

    /// Returns the standby partitions that are too far behind, whose standbys the caller must drop. Makes those passive
    /// that have none left.
    pub fn expire_standby_partitions(&mut self, now: Instant) -> FxHashSet<PartitionId> {
        let expired_version = match self.load_level == LoadLevel::Overloaded && self.backlog.is_deferral_filling() {
            true => self.standby_schedule.get_target_version(),
            false => self.standby_schedule.get_expired_version(),
        };
        let partitions = self.backlog.deferred.iter_partitions_below(expired_version);
        let (standby_partitions, unused_partitions): (Vec<_>, Vec<_>) = partitions
            .take(EXPIRED_PARTITION_COUNT_MAX)
            .partition(|partition| self.views.partitions.contains_key(partition));
        unused_partitions.into_iter().for_each(|partition| self.make_partition_passive(partition, now));
        standby_partitions.into_iter().collect()
    }

    fn make_partition_passive(&mut self, partition: PartitionId, now: Instant) {
        for DeferredStream { table, records, .. } in self.backlog.deferred.take_partition(partition) {
            let input = InputId::Stream(StreamId { table, partition });
            let Self { bases, dataflow, backlog, .. } = self;
            let has_rewind = records.iter().any(|record| record.changes.is_none());
            let is_passive =
                !has_rewind && bases.as_mut().is_some_and(|it| it.try_deactivate_input(dataflow, backlog, input));
            for record in records {
                match (bases.as_mut().filter(|_| is_passive), &record.changes) {
                    (Some(bases), Some(changes)) => {
                        let is_kept =
                            bases.try_keep_record(dataflow, input, record.range, std::slice::from_ref(changes), now);
                        assert!(is_kept, "input {input:?} is passive");
                    }
                    _ => backlog.queue_deferred_record(input, record),
                }
            }
        }
    }
}
