//! The followed inputs: their life cycle, their outstanding parts and their frontiers.
//!
//! An input is queued, then requested from the feed, then loaded as of exactly the record after which the feed
//! acknowledged it, and then live. Records name its parts from that acknowledgement on, so none can slip in between.
//!
//! A fork that discards changes of an input queues behind its outstanding parts, as a record without parts. So each
//! input passes through every version of the log in order, and none waits for another.

use std::collections::VecDeque;
use std::time::Instant;

use bytes::Bytes;
use livejoin_data::{InputId, PartitionId, StreamId, TableCopy, TableId};
use livejoin_progress::{FrontierTracker, ProgressError, Version};
use livejoin_protocol::record::{PartId, RecordPoint};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::event::{ReaderEvent, StalledInput};

/// The memory that one outstanding part takes besides its changes, and that one outstanding fork takes.
const SLOT_BYTES: usize = 160;

/// An input with the number of partitions of its table, which is 1 for an unpartitioned table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InputSource {
    pub input: InputId,
    pub partition_count: u32,
    /// The table that has its rows in the log. `None` for that of `input`.
    pub copy: Option<TableCopy>,
}

impl InputSource {
    pub fn from_stream(stream: StreamId) -> Self {
        Self { input: InputId::Stream(stream), partition_count: 1, copy: None }
    }

    /// Returns the lowest position at which the consumer's rows can be continued by the changes of this source.
    pub fn get_start_position(self) -> u64 {
        self.copy.map_or(0, |copy| copy.start_position)
    }

    fn get_log_table(self) -> TableId {
        self.copy.map_or(self.input.get_table(), |copy| copy.id)
    }

    pub(crate) fn get_streams(self) -> impl ExactSizeIterator<Item = StreamId> {
        let partitions = match self.input {
            InputId::Stream(stream) => stream.partition.0..stream.partition.0 + 1,
            InputId::Table(_) => 0..self.partition_count,
        };
        partitions.map(move |partition| StreamId { table: self.get_log_table(), partition: PartitionId(partition) })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Loaded at once, for a subscription that waits.
    Urgent,
    /// Loaded a few at a time.
    Background,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    Queued,
    Requested { request_id: u64 },
    Loading,
    Live,
}

pub(crate) struct Input {
    pub source: InputSource,
    pub phase: Phase,
    /// The record as of which the rows are loaded. Meaningful from `Phase::Loading` on.
    pub start: RecordPoint,
    /// The index of the last deploy at which a live input has switched to another copy, or 0. Earlier records name earlier copies.
    switch_index: u64,
    /// The version and the index of the newest record after `start` that named or rewound the input.
    newest_record: Option<(Version, u64)>,
    /// At or above the position of the newest change in the loaded rows.
    last_loaded_position: u64,
    pending_bytes: usize,
    /// The index of the last record whose parts are accepted, if the input is [throttled](crate::throttles).
    window_end: Option<u64>,
}

impl Input {
    pub fn is_started(&self) -> bool {
        matches!(self.phase, Phase::Loading | Phase::Live)
    }

    /// Returns whether the input may hold or expect a change above `position`.
    pub fn has_change_above(&self, position: u64) -> bool {
        self.is_started()
            && self.newest_record.map_or(self.last_loaded_position, |(version, _)| version.position) > position
    }

    /// Returns the index of the record at `version`, if that is the input's newest.
    pub fn find_record_index(&self, version: Version) -> Option<u64> {
        self.newest_record.filter(|record| record.0 == version).map(|(_, index)| index)
    }

    /// Returns whether the input is being loaded as of a version that a fork at `position` discards.
    pub fn is_loading_above(&self, position: u64) -> bool {
        self.phase == Phase::Loading && self.start.version.position > position
    }
}

/// The parts of one record for one input. Only a fork has none.
#[derive(Default)]
pub(crate) struct RecordParts {
    record_index: u64,
    announced_at: Option<Instant>,
    slots: SmallVec<[(PartId, Option<Bytes>); 1]>,
    missing_count: usize,
    /// Of the parts that arrived beyond the window.
    discarded_bytes: usize,
}

pub(crate) struct Inputs {
    inputs: FxHashMap<InputId, Input>,
    /// The table of the inputs that follow or have followed each `InputSource::copy`.
    input_tables: FxHashMap<TableId, TableId>,
    pub tracker: FrontierTracker<InputId, RecordParts>,
    pub pending_bytes: usize,
}

impl Inputs {
    pub fn new(committed: Version) -> Self {
        Self {
            inputs: FxHashMap::default(),
            input_tables: FxHashMap::default(),
            tracker: FrontierTracker::new(committed),
            pending_bytes: 0,
        }
    }

    pub fn get_input(&self, input: InputId) -> Option<&Input> {
        self.inputs.get(&input)
    }

    pub fn get_inputs(&self) -> impl Iterator<Item = &Input> {
        self.inputs.values()
    }

    /// Returns the inputs that contain `stream` and for which `predicate` holds.
    pub fn find_inputs(&self, stream: StreamId, predicate: impl Fn(&Input) -> bool) -> SmallVec<[InputId; 2]> {
        self.find_table_inputs(stream, |input| input.source.get_log_table() == stream.table && predicate(input))
    }

    /// As `find_inputs`, for those that contained the stream of `id` at its record.
    pub fn find_part_inputs(&self, id: PartId, predicate: impl Fn(&Input) -> bool) -> SmallVec<[InputId; 2]> {
        self.find_table_inputs(id.stream, |input| {
            (input.source.get_log_table() == id.stream.table || id.record_index <= input.switch_index)
                && predicate(input)
        })
    }

    /// As `find_inputs`, for those that contain the partition of `stream` in any copy of its table.
    fn find_table_inputs(&self, stream: StreamId, predicate: impl Fn(&Input) -> bool) -> SmallVec<[InputId; 2]> {
        let table = self.input_tables.get(&stream.table).copied().unwrap_or(stream.table);
        let candidates = [InputId::Stream(StreamId { table, ..stream }), InputId::Table(table)].into_iter();
        candidates.filter(|input| self.inputs.get(input).is_some_and(&predicate)).collect()
    }

    /// Continues a live input from `source` after the record at `switch_index`.
    pub fn switch_source(&mut self, source: InputSource, switch_index: u64) {
        self.input_tables.extend(source.copy.map(|copy| (copy.id, source.input.get_table())));
        let input = self.inputs.get_mut(&source.input).expect("only a followed input is switched");
        input.source = source;
        input.switch_index = switch_index;
    }

    /// Adds the input, or discards its progress, and enters `phase` at the record `start`.
    pub fn reset_input(&mut self, source: InputSource, phase: Phase, start: RecordPoint) {
        self.remove_input(source.input);
        self.input_tables.extend(source.copy.map(|copy| (copy.id, source.input.get_table())));
        let last_loaded_position = start.version.position;
        let input = Input {
            source,
            phase,
            start,
            switch_index: 0,
            newest_record: None,
            last_loaded_position,
            pending_bytes: 0,
            window_end: None,
        };
        self.inputs.insert(source.input, input);
    }

    pub fn remove_input(&mut self, input: InputId) -> Option<Input> {
        let removed = self.inputs.remove(&input)?;
        self.tracker.remove_input(input);
        self.pending_bytes -= removed.pending_bytes;
        Some(removed)
    }

    /// Records that the fork at `version` discards changes of `input`. Call `release_changes` afterwards.
    pub fn announce_fork(&mut self, input: InputId, version: Version, record_index: u64) -> Result<(), ProgressError> {
        self.tracker.announce_update(input, version)?.record_index = record_index;
        self.add_pending_bytes(input, SLOT_BYTES).newest_record = Some((version, record_index));
        Ok(())
    }

    /// Records that the record ending at `version` names the part `id`, which holds `input` back until it arrives.
    pub fn announce_part(
        &mut self,
        input: InputId,
        version: Version,
        id: PartId,
        now: Instant,
    ) -> Result<(), ProgressError> {
        let record = self.tracker.announce_update(input, version)?;
        (record.record_index, record.announced_at) = (id.record_index, Some(now));
        record.slots.push((id, None));
        record.missing_count += 1;
        self.add_pending_bytes(input, SLOT_BYTES).newest_record = Some((version, id.record_index));
        Ok(())
    }

    pub fn is_part_missing(&mut self, input: InputId, id: PartId) -> bool {
        self.find_empty_slot(input, id).is_some()
    }

    /// Returns whether `input` lacks the part and accepts it now.
    pub fn is_part_awaited(&mut self, input: InputId, id: PartId) -> bool {
        self.is_in_window(input, id) && self.is_part_missing(input, id)
    }

    pub fn is_throttled(&self, input: InputId) -> bool {
        self.inputs[&input].window_end.is_some()
    }

    /// Returns whether `input` lacks the part. It is then stored, unless it lies beyond the window.
    pub fn store_part(&mut self, input: InputId, id: PartId, changes: &Bytes) -> bool {
        let is_in_window = self.is_in_window(input, id);
        let Some((record, slot_index)) = self.find_empty_slot(input, id) else { return false };
        if is_in_window {
            record.slots[slot_index].1 = Some(changes.clone());
            record.missing_count -= 1;
            self.add_pending_bytes(input, changes.len());
        } else {
            record.discarded_bytes += changes.len();
        }
        true
    }

    /// Ends the window of a live `input` after its outstanding records, unless it has one.
    pub fn start_throttle(&mut self, input: InputId) {
        if let Some(state) = self.inputs.get_mut(&input).filter(|it| it.phase == Phase::Live && it.window_end.is_none())
        {
            state.window_end = Some(self.tracker.iter_updates(input).last().map_or(0, |record| record.record_index));
        }
    }

    /// Extends the window of `input` to its first outstanding records, at least one, and passes the parts that enter it
    /// to `await_part`. Returns whether the input remains throttled.
    pub fn advance_window(
        &mut self,
        input: InputId,
        record_count_max: usize,
        bytes_max: usize,
        mut await_part: impl FnMut(PartId),
    ) -> bool {
        let Some(state) = self.inputs.get_mut(&input) else { return false };
        let Some(window_end) = &mut state.window_end else { return false };
        let mut window_bytes = 0;
        for (record_count, record) in self.tracker.iter_updates(input).enumerate() {
            if record_count >= record_count_max || window_bytes > bytes_max {
                return true;
            }
            window_bytes += record.discarded_bytes;
            if record.record_index > *window_end {
                *window_end = record.record_index;
                record.slots.iter().for_each(|(id, _)| await_part(*id));
            }
        }
        state.window_end = None;
        false
    }

    fn is_in_window(&self, input: InputId, id: PartId) -> bool {
        self.inputs.get(&input).and_then(|state| state.window_end).is_none_or(|end| id.record_index <= end)
    }

    fn find_empty_slot(&mut self, input: InputId, id: PartId) -> Option<(&mut RecordParts, usize)> {
        let record = self.tracker.find_update(input, id.record_index, |record| record.record_index)?;
        let slot_index = record.slots.iter().rposition(|(slot_id, changes)| *slot_id == id && changes.is_none())?;
        Some((record, slot_index))
    }

    fn add_pending_bytes(&mut self, input: InputId, byte_count: usize) -> &mut Input {
        let state = self.inputs.get_mut(&input).expect("an input with outstanding parts is followed");
        state.pending_bytes += byte_count;
        self.pending_bytes += byte_count;
        state
    }

    pub fn finish_load(&mut self, input: InputId, last_change_position: u64, events: &mut VecDeque<ReaderEvent>) {
        let version = self.start_live_phase(input, last_change_position);
        events.push_back(ReaderEvent::Loaded { input, version, last_change_position });
        self.release_changes(input, events);
    }

    /// Ends the load of an input whose earlier rows the consumer holds.
    pub fn finish_catch_up(
        &mut self,
        input: InputId,
        last_change_position: u64,
        changes: Vec<Bytes>,
        events: &mut VecDeque<ReaderEvent>,
    ) {
        let version = self.start_live_phase(input, last_change_position);
        events.push_back(ReaderEvent::CaughtUp { input, version, changes });
        self.release_changes(input, events);
    }

    /// Returns the version of the load.
    fn start_live_phase(&mut self, input: InputId, last_change_position: u64) -> Version {
        let state = self.inputs.get_mut(&input).expect("the load of a removed input is cancelled");
        state.phase = Phase::Live;
        state.last_loaded_position = last_change_position;
        state.start.version
    }

    /// Emits the oldest records of a live input for as long as all their parts have arrived.
    pub fn release_changes(&mut self, input: InputId, events: &mut VecDeque<ReaderEvent>) {
        let Some(state) = self.inputs.get_mut(&input).filter(|state| state.phase == Phase::Live) else { return };
        while let Some(record) = self.tracker.take_update(input, |record| record.missing_count == 0) {
            let parts: SmallVec<[Bytes; 1]> = record.update.slots.into_iter().filter_map(|slot| slot.1).collect();
            let byte_count = parts.iter().map(Bytes::len).sum::<usize>() + parts.len().max(1) * SLOT_BYTES;
            state.pending_bytes -= byte_count;
            self.pending_bytes -= byte_count;
            let (previous, version) = (record.frontier.get_complete_version(), record.version);
            events.push_back(match parts.is_empty() {
                true => ReaderEvent::Rewound { input, previous, version },
                false => ReaderEvent::Changes { input, previous, version, parts },
            });
        }
    }

    pub fn find_largest_backlog(&self) -> Option<InputId> {
        let stalled_inputs = self.tracker.get_stalled_inputs().map(|(input, ..)| input);
        stalled_inputs.max_by_key(|input| self.inputs[input].pending_bytes)
    }

    pub fn get_stalled_inputs(&self) -> impl Iterator<Item = StalledInput> {
        let live_inputs =
            self.tracker.get_stalled_inputs().filter(|(input, ..)| self.inputs[input].phase == Phase::Live);
        live_inputs.map(|(input, frontier, record)| {
            let missing_slot = record.slots.iter().find(|slot| slot.1.is_none());
            let stream = missing_slot.expect("a complete record of a live input is released").0.stream;
            StalledInput { input, frontier, stream, since: record.announced_at.expect("set with the first slot") }
        })
    }
}
