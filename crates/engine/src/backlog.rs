//! Holds the records of an input that cannot be applied at once, so that they do not delay other inputs: one with many
//! changes, which is applied in slices, those that it has kept while it was passive, and a rewind that waits for the disk.
//!
//! Until such a record is applied, the input's frontier stays below it, exactly as if a part were missing. Later records
//! of that input wait behind it. Beyond the byte bound, the oldest records are applied at once.
//!
//! The [deferred records](crate::deferred_records) of an input follow those that are queued here.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use livejoin_data::{InputId, PartitionId, StreamId};
use livejoin_dataflow::{Dataflow, DataflowError};
use livejoin_progress::{Frontier, Frontiers, Version};
use livejoin_reader::LogReader;

use crate::deferred_records::{DeferredRecord, DeferredRecords, DeferredStream};
use crate::lagging::scale_budget;
use crate::record_parts::PartReader;

/// A record is sliced if it has more than this many bytes per row of a slice.
const BYTES_PER_ROW: usize = 64;
/// See [`Backlog::is_filling`].
const FILLING_DIVISOR: usize = 2;

/// A record's version, and that of the log's preceding record.
#[derive(Clone, Copy)]
pub(crate) struct VersionRange {
    pub previous: Version,
    pub version: Version,
}

enum RecordBody {
    /// The changes that are not applied yet.
    Changes {
        changes: PartReader,
        is_started: bool,
    },
    Rewind,
}

struct QueuedRecord {
    range: VersionRange,
    body: RecordBody,
}

impl QueuedRecord {
    fn get_bytes(&self) -> usize {
        size_of::<Self>() + if let RecordBody::Changes { changes, .. } = &self.body { changes.byte_count } else { 0 }
    }
}

pub(crate) struct Backlog {
    pub deferred: DeferredRecords,
    /// The last input whose deferred record had to be queued.
    pub deferred_input: Option<InputId>,
    /// No queue is empty.
    queues: BTreeMap<InputId, VecDeque<QueuedRecord>>,
    /// The inputs with a queue in round-robin order, except those that wait for the disk.
    ready_inputs: VecDeque<InputId>,
    /// Some of `ready_inputs` at the last `count_overdue_inputs`.
    sampled_inputs: Vec<InputId>,
    queued_bytes: usize,
    queued_bytes_max: usize,
    slice_rows_max: usize,
}

impl Backlog {
    pub fn new(slice_rows_max: usize, queued_bytes_max: usize) -> Self {
        Self {
            deferred: DeferredRecords::default(),
            deferred_input: None,
            queues: BTreeMap::new(),
            ready_inputs: VecDeque::new(),
            sampled_inputs: Vec::new(),
            queued_bytes: 0,
            queued_bytes_max,
            slice_rows_max,
        }
    }

    pub fn has_work(&self) -> bool {
        !self.ready_inputs.is_empty()
    }

    /// Returns how many inputs could apply a record at the previous call, and still have one at or below `version`. The records
    /// of an input that has just been activated are old, but have not waited. The count may end at `count_max`.
    pub fn count_overdue_inputs(&mut self, version: Version, count_max: usize) -> usize {
        let overdue_count = self.sampled_inputs.iter().filter(|input| self.is_record_queued(**input, version)).count();
        self.sampled_inputs = self.ready_inputs.iter().rev().take(2 * count_max).copied().collect();
        overdue_count
    }

    pub fn is_full(&self) -> bool {
        self.queued_bytes > self.queued_bytes_max
    }

    /// Returns whether the inputs with large records should pause, so that the records in flight do not fill the backlog.
    pub fn is_filling(&self) -> bool {
        self.queued_bytes > self.queued_bytes_max / FILLING_DIVISOR
    }

    #[inline]
    pub fn can_defer(&self, record_bytes: usize) -> bool {
        self.deferred.get_bytes() + record_bytes <= self.get_deferred_bytes_max()
    }

    /// Returns whether `input` has a queued record, and it is no rewind, which may wait for the disk.
    pub fn is_input_ready(&self, input: InputId) -> bool {
        self.queues.get(&input).is_some_and(|records| matches!(records[0].body, RecordBody::Changes { .. }))
    }

    /// Queued records have the priority of served ones, so only one input at a time passes deferred records to its queue.
    pub fn is_applying_deferred_record(&self) -> bool {
        self.deferred_input
            .is_some_and(|input| self.is_input_ready(input) && self.deferred.find_frontier(input).is_some())
    }

    /// Returns whether deferred records should be applied early or expire, so that further records can be deferred.
    pub fn is_deferral_filling(&self) -> bool {
        self.deferred.get_bytes() > self.get_deferred_bytes_max() / FILLING_DIVISOR
    }

    /// The deferred records of all partitions must fit the queues, since a failover serves them all.
    fn get_deferred_bytes_max(&self) -> usize {
        self.queued_bytes_max / FILLING_DIVISOR
    }

    pub fn is_record_large(&self, record_bytes: usize) -> bool {
        record_bytes / BYTES_PER_ROW >= self.slice_rows_max
    }

    /// Includes deferred records.
    pub fn has_records(&self, input: InputId) -> bool {
        self.queues.contains_key(&input) || self.deferred.find_frontier(input).is_some()
    }

    /// Returns whether the dataflow lacks some of the changes of `input` in the record at `version`.
    pub fn is_record_queued(&self, input: InputId, version: Version) -> bool {
        self.queues.get(&input).is_some_and(|records| records[0].range.version <= version)
    }

    /// Queues a record if it is large, or if an earlier one of `input` is queued. Returns whether it did.
    #[inline]
    pub fn try_queue(&mut self, input: InputId, range: VersionRange, parts: &[Bytes]) -> bool {
        let is_large = self.is_record_large(parts.iter().map(Bytes::len).sum());
        let is_queued = is_large || self.queues.contains_key(&input);
        if is_queued {
            self.queue_changes(input, range, parts);
        }
        is_queued
    }

    pub fn queue_changes(&mut self, input: InputId, range: VersionRange, parts: &[Bytes]) {
        let changes = PartReader::new(input, parts);
        self.queue_record(input, QueuedRecord { range, body: RecordBody::Changes { changes, is_started: false } });
    }

    pub fn queue_rewind(&mut self, input: InputId, range: VersionRange) {
        self.queue_record(input, QueuedRecord { range, body: RecordBody::Rewind });
    }

    /// Queues the deferred records of `partition`, and returns the highest of their versions.
    pub fn queue_deferred_records(&mut self, partition: PartitionId) -> Option<Version> {
        let mut newest_version = None;
        for DeferredStream { table, records, .. } in self.deferred.take_partition(partition) {
            newest_version = newest_version.max(records.back().map(|record| record.range.version));
            let input = InputId::Stream(StreamId { table, partition });
            records.into_iter().for_each(|record| self.queue_deferred_record(input, record));
        }
        newest_version
    }

    pub fn queue_deferred_record(&mut self, input: InputId, DeferredRecord { range, changes }: DeferredRecord) {
        match changes {
            Some(changes) => self.queue_changes(input, range, &[changes]),
            None => self.queue_rewind(input, range),
        }
    }

    /// Lets a rewind of `input` try again.
    pub fn handle_rows_read(&mut self, input: InputId) {
        if self.queues.contains_key(&input) && !self.ready_inputs.contains(&input) {
            self.ready_inputs.push_back(input);
        }
    }

    /// Applies about one slice, or several if many inputs wait. After an error, that input's records are discarded.
    pub fn apply_slice(&mut self, dataflow: &mut Dataflow) -> Result<(), (InputId, DataflowError)> {
        let mut fuel = scale_budget(self.slice_rows_max, self.ready_inputs.len());
        while fuel > 0
            && let Some(input) = self.ready_inputs.pop_front()
        {
            let records = self.queues.get_mut(&input).expect("a ready input has a queue");
            let record = records.front_mut().expect("no queue is empty");
            match apply_record(dataflow, input, record, &mut fuel) {
                Ok(true) => self.queued_bytes -= records.pop_front().as_ref().map_or(0, QueuedRecord::get_bytes),
                Ok(false) => {}
                Err(DataflowError::AwaitingRows { .. }) => continue,
                Err(error) => {
                    self.remove_input(input);
                    return Err((input, error));
                }
            }
            if records.is_empty() {
                self.queues.remove(&input);
            } else if fuel > 0 {
                // The plans can then apply these records as one.
                self.ready_inputs.push_front(input);
            } else {
                self.ready_inputs.push_back(input);
            }
        }
        Ok(())
    }

    /// Returns the input with the most queued bytes.
    pub fn find_largest_queue(&self) -> Option<InputId> {
        let count_bytes = |records: &VecDeque<QueuedRecord>| records.iter().map(QueuedRecord::get_bytes).sum::<usize>();
        self.queues.iter().max_by_key(|(_, records)| count_bytes(records)).map(|(input, _)| *input)
    }

    pub fn remove_input(&mut self, input: InputId) {
        self.deferred.remove_input(input);
        let Some(records) = self.queues.remove(&input) else { return };
        self.queued_bytes -= records.iter().map(QueuedRecord::get_bytes).sum::<usize>();
        self.ready_inputs.retain(|ready_input| *ready_input != input);
    }

    /// Returns the inputs with queued records, and the frontier of what is applied to each.
    pub fn iter_frontiers(&self) -> impl Iterator<Item = (InputId, Frontier)> {
        self.queues.iter().map(|(input, records)| (*input, Frontier::after(records[0].range.previous)))
    }

    /// Returns the frontiers of the changes that the dataflow has received.
    pub fn get_applied_frontiers<'a>(&'a self, reader: &'a LogReader) -> impl Frontiers<InputId> + 'a {
        move |input: InputId| {
            let frontier = self.get_available_frontier(reader, input);
            self.deferred.find_frontier(input).map_or(frontier, |deferred_frontier| deferred_frontier.min(frontier))
        }
    }

    /// Like `get_applied_frontiers`, but passes deferred records, since they wait for a served view to be created.
    pub fn get_available_frontier(&self, reader: &LogReader, input: InputId) -> Frontier {
        let records = self.queues.get(&input);
        records.map_or_else(|| reader.get_frontier(input), |records| Frontier::after(records[0].range.previous))
    }

    fn queue_record(&mut self, input: InputId, record: QueuedRecord) {
        let version = record.range.version;
        debug_assert!(
            !self.deferred.has_record_below(input, version),
            "the record at {version:?} overtakes a deferred record of {input:?}"
        );
        self.queued_bytes += record.get_bytes();
        let records = self.queues.entry(input).or_default();
        self.ready_inputs.extend(records.is_empty().then_some(input));
        records.push_back(record);
    }
}

/// Applies up to `fuel` changes of `record`, and subtracts them. Returns whether it has applied the last one.
fn apply_record(
    dataflow: &mut Dataflow,
    input: InputId,
    QueuedRecord { range: VersionRange { previous, version }, body }: &mut QueuedRecord,
    fuel: &mut usize,
) -> Result<bool, DataflowError> {
    let RecordBody::Changes { changes, is_started } = body else {
        *fuel -= 1;
        return dataflow.rewind_input(input, *previous, *version).map(|()| true);
    };
    changes.read_changes(fuel, |slice| match std::mem::replace(is_started, true) {
        false => dataflow.apply_changes(input, *previous, *version, slice),
        true => dataflow.extend_changes(input, *previous, *version, slice),
    })?;
    Ok(changes.is_finished())
}
