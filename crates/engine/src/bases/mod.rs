//! Keeps the rows of the inputs in a store on the local disk, so that memory holds only what views need.
//!
//! This connects the dataflow to the store, and decides when changes are merged and rows are evicted. The store is only a
//! cache of the log: an input whose base fails is loaded again.
//!
//! Each base carries a proof of its version. After a restart the reader checks that proof against the log, and then
//! fetches only the changes since that the store's journal lacks. All these enter the history, so the positions between stay
//! readable, unless the log sends so many that they go straight to the store.
//!
//! An input is *active* while plans read it, and the dataflow then receives its changes. Any other input is *passive*.

mod change_window;
mod eviction_pacer;
mod merge_schedule;
mod passive_changes;
mod running_merges;
mod surviving_base;

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use livejoin_cluster::{MemoryPool, Priority};
use livejoin_data::InputId;
use livejoin_dataflow::{Dataflow, ReadRequest, ReadResponse, StoredLayout, UnmergedChanges};
use livejoin_progress::Version;
use livejoin_protocol::record::LogId;
use livejoin_reader::{HeldRows, InputSource, LogReader};
use livejoin_store::{BaseVersion, JournalInterval, JournalRecord, ReplacementBase, Store, StoreEvent};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_128;

use self::change_window::ChangeWindow;
use self::eviction_pacer::EvictionPacer;
pub(crate) use self::eviction_pacer::FULL_EVICTION_SWEEP_COUNT;
use self::merge_schedule::MergeSchedule;
use self::passive_changes::{PassiveChanges, Segment, is_bulk_record};
use self::running_merges::RunningMerges;
pub(crate) use self::surviving_base::find_surviving_version;
use crate::backlog::{Backlog, VersionRange};
use crate::record_parts::{merge_parts, order_parts};
use crate::replica::STORED_HISTORY_DURATION;

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(20);
/// The build of an index transfers no bytes while it sorts one chunk of `StoreConfig::sorted_bytes_max`.
const SORT_DURATION_MAX: Duration = Duration::from_secs(2);
/// Bounds the time that one poll spends starting merges.
const STARTED_MERGE_COUNT_MAX: usize = 32;
const ACTIVITY_CHECK_COUNT_MAX: usize = 256;
/// Bounds the parts that the inputs of one interval fetch.
const RESUMED_INPUT_COUNT_MAX: usize = 16;
/// The records of a bulk write have at least this size, and those of most transactions do not.
const LARGE_RECORD_BYTES_MIN: usize = 4 << 10;
/// One exchange adds the rows of one large response, and about these bytes of the others.
const APPLIED_RESPONSE_BYTES_TARGET: usize = 128 << 10;
const LARGE_RESPONSE_BYTES_MIN: usize = 32 << 10;
/// The updates that one attempt to merge a passive input discards of the history from its active time.
const COMPACTED_UPDATE_COUNT_MAX: usize = 1024;
/// A merge that is meant to free memory leaves a passive input one part in this many of its changes.
const KEPT_CHANGES_DIVISOR: usize = 4;
/// The changes since an adopted base enter the history in records of one part in this many of a slice.
const SEGMENTS_PER_SLICE: usize = 16;
/// A passive input collects the records of a bulk write for this time. Its first view would keep all their rows in memory.
const BULK_MERGE_DELAY: Duration = Duration::from_secs(1);
/// The history may take this many times the share of the pool that other buffers have, and index entries shorten it by at most
/// this factor, since plans need whole records.
const HISTORY_SHARE_FACTOR: usize = 3;

/// Each size also falls with the free bytes of the memory pool.
#[derive(Clone, Copy, Debug)]
pub struct StorageConfig {
    /// The memory for rows that no view needs.
    pub cache_bytes: usize,
    /// An input becomes passive once no plan has read it for this time.
    pub passive_delay: Duration,
    /// Changes that have left the history, or that a passive input no longer has to keep, are merged after this time.
    pub merge_delay: Duration,
    /// Changes are merged earlier while those that have left the history and those of passive inputs exceed this.
    pub unmerged_bytes_max: usize,
    /// While all changes that wait for the disk exceed this, an input pauses at its next large record. From twice as much
    /// on, it pauses at any record. Must not be below `unmerged_bytes_max`.
    pub unwritten_bytes_max: usize,
    /// Loads pause while more of their rows than this wait for the disk.
    pub queued_bytes_max: usize,
    /// The memory of the concurrent evaluations of resumes, besides one of any size.
    pub resume_bytes_max: usize,
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            cache_bytes: 128 << 20,
            passive_delay: Duration::from_secs(30),
            merge_delay: Duration::from_secs(45),
            unmerged_bytes_max: 128 << 20,
            unwritten_bytes_max: 1 << 30,
            queued_bytes_max: 192 << 20,
            resume_bytes_max: 128 << 20,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum BaseState {
    /// The log is sending its rows.
    Receiving {
        has_rows: bool,
    },
    /// The log is sending the changes since the base of an earlier process, and the store is merging them.
    CatchingUp,
    /// The store is sorting the rows. The dataflow already follows the input, and its reads wait.
    Sorting,
    Ready,
    Merging {
        /// False if the merge has changes that the dataflow has skipped, so that the base on disk is too old for it.
        is_readable: bool,
    },
    /// The store has returned to an earlier base, which outlasts the removal of the input that follows.
    Reverted,
}

enum InputMode {
    /// With the time of its entry in `Bases::activity_checks`.
    Active {
        check_at: Instant,
        has_been_read: bool,
    },
    Passive(Option<Box<PassiveChanges>>),
}

struct InputState {
    base: BaseState,
    mode: InputMode,
    is_paused: bool,
    has_replacement: bool,
    /// The version above which the input has no change before its next record, if it is known.
    journal_version: Option<Version>,
}

impl InputState {
    /// A request of an unreadable input is dropped, since the end of its merge makes the dataflow repeat it.
    fn is_readable(&self) -> bool {
        !matches!(self.base, BaseState::Merging { is_readable: false, .. })
    }

    fn new(base: BaseState) -> Self {
        Self { base, mode: InputMode::Passive(None), is_paused: false, has_replacement: false, journal_version: None }
    }

    fn get_passive_bytes(&self) -> usize {
        if let InputMode::Passive(Some(changes)) = &self.mode { changes.get_bytes() } else { 0 }
    }
}

/// The unanswered reads of one input.
struct PendingReads {
    count: usize,
    /// When the first was requested, or the last answer arrived.
    since: Instant,
}

/// What the engine has to do for the store.
pub(crate) enum BaseEvent {
    /// Lists the bases that an earlier process has left, and the changes that may continue them.
    Opened(Vec<(InputId, BaseVersion)>, Vec<JournalInterval>),
    /// A read of the input has been answered, or has to be requested again.
    RowsRead(InputId),
    Failed(InputId),
    /// An event for `PastResults`.
    History(Box<StoreEvent>),
}

pub(crate) struct Bases {
    store: Store,
    config: StorageConfig,
    is_open: bool,
    states: FxHashMap<InputId, InputState>,
    sorting_count: usize,
    pending_reads: BTreeMap<InputId, PendingReads>,
    /// The answers that the dataflow has yet to receive.
    small_responses: VecDeque<(ReadRequest, ReadResponse)>,
    large_responses: VecDeque<(ReadRequest, ReadResponse)>,
    /// The bytes of their rows.
    response_bytes: usize,
    /// `StorageConfig::unwritten_bytes_max`, as the memory pool has limited it at the last maintenance.
    unwritten_bytes_max: usize,
    /// When to check whether plans still read each active input, in time order.
    activity_checks: VecDeque<(Instant, InputId)>,
    /// The changes of all passive inputs.
    passive_bytes: usize,
    running_merges: RunningMerges,
    /// In the order of their pauses. May list inputs that have been removed since.
    paused_inputs: VecDeque<InputId>,
    row_buffer: Vec<u8>,
    merge_schedule: MergeSchedule,
    eviction_pacer: EvictionPacer,
    change_window: ChangeWindow,
    memory_pool: MemoryPool,
    maintenance_due_at: Option<Instant>,
}

impl Bases {
    /// Discards what `store` holds for another log.
    pub fn open(mut store: Store, config: StorageConfig, memory_pool: MemoryPool, log_id: LogId) -> Self {
        // The id is a secret, and the store writes its identity to disk.
        store.open(xxh3_128(&log_id.0).to_le_bytes());
        Self {
            store,
            config,
            is_open: false,
            states: FxHashMap::default(),
            sorting_count: 0,
            pending_reads: BTreeMap::new(),
            small_responses: VecDeque::new(),
            large_responses: VecDeque::new(),
            response_bytes: 0,
            unwritten_bytes_max: memory_pool.limit_buffer_bytes(config.unwritten_bytes_max),
            activity_checks: VecDeque::new(),
            passive_bytes: 0,
            running_merges: RunningMerges::default(),
            paused_inputs: VecDeque::new(),
            row_buffer: Vec::new(),
            merge_schedule: MergeSchedule::default(),
            eviction_pacer: EvictionPacer::default(),
            change_window: ChangeWindow::default(),
            memory_pool,
            maintenance_due_at: None,
        }
    }

    pub fn into_store(self) -> Store {
        self.store
    }

    /// No input may be loaded before this holds.
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    pub fn is_load_queue_full(&self) -> bool {
        self.store.get_queued_bytes() + self.running_merges.get_catch_up_bytes()
            > self.memory_pool.limit_buffer_bytes(self.config.queued_bytes_max)
    }

    /// Returns the bytes of the changes that are neither in a history nor on disk.
    pub fn get_unmerged_bytes(&self, dataflow: &Dataflow) -> usize {
        dataflow.get_total_unmerged_bytes() + self.passive_bytes + self.running_merges.get_bytes()
    }

    pub fn is_sorting(&self, input: InputId) -> bool {
        self.states.get(&input).is_some_and(|state| state.base == BaseState::Sorting)
    }

    /// Lowers `bytes_max` if the changes in the history occupy several times the bytes that it counts.
    pub fn limit_history_bytes(&self, dataflow: &Dataflow, bytes_max: usize) -> usize {
        (HISTORY_SHARE_FACTOR * self.get_change_bytes_max(dataflow)).clamp(bytes_max / HISTORY_SHARE_FACTOR, bytes_max)
    }

    /// Returns whether large records have to wait until eviction has freed the rows of the earlier ones.
    pub fn is_awaiting_sweep(&self, dataflow: &Dataflow) -> bool {
        self.change_window.is_full(dataflow, &self.memory_pool)
    }

    /// Returns the number of sweeps that eviction has completed.
    pub fn get_sweep_count(&self) -> u64 {
        self.eviction_pacer.get_sweep_count()
    }

    /// Evicts at full speed until `get_sweep_count` is `sweep_count`.
    pub fn expedite_sweeps(&mut self, sweep_count: u64) {
        self.eviction_pacer.expedite_sweeps(sweep_count);
    }

    /// Pauses `input`, which has just received a record of `record_bytes`, if the disk or the dataflow is too far behind.
    #[inline]
    pub fn limit_changes(
        &mut self,
        dataflow: &Dataflow,
        backlog: &Backlog,
        reader: &mut LogReader,
        input: InputId,
        record_bytes: usize,
    ) {
        let unmerged_bytes = self.get_unmerged_bytes(dataflow);
        let is_large = record_bytes >= LARGE_RECORD_BYTES_MIN;
        let factor = if is_large { 1 } else { 2 };
        let is_memory_short = match is_large {
            true => !self.has_room_for_large_records(dataflow, backlog, input),
            false => unmerged_bytes / factor > self.unwritten_bytes_max || self.is_awaiting_sweep(dataflow),
        };
        let should_pause = unmerged_bytes / factor > self.config.unwritten_bytes_max
            || (is_memory_short && self.has_large_share(dataflow, backlog, input, record_bytes));
        if should_pause && let Some(state) = self.states.get_mut(&input).filter(|state| !state.is_paused) {
            state.is_paused = true;
            self.paused_inputs.push_back(input);
            reader.pause_input(input);
        }
    }

    pub fn postpone_eviction(&mut self, end: Instant) {
        self.eviction_pacer.postpone_eviction(end);
    }

    pub fn get_disk_bytes(&self, input: InputId) -> u64 {
        self.store.get_disk_bytes(input)
    }

    pub fn is_paused(&self, input: InputId) -> bool {
        self.states.get(&input).is_some_and(|state| state.is_paused)
    }

    pub fn get_paused_count(&self) -> usize {
        self.paused_inputs.len()
    }

    pub fn get_sorting_count(&self) -> usize {
        self.sorting_count
    }

    /// Returns the inputs with unanswered reads, each with the time from which it counts as stalled.
    ///
    /// The build of an index is no stall while it makes progress, since any other replica would have to build it too.
    pub fn list_awaited_inputs(&self) -> impl Iterator<Item = (InputId, Instant)> {
        self.pending_reads.iter().map(|(input, reads)| {
            let progress_time = self.store.get_index_progress_time(*input);
            (*input, progress_time.map_or(reads.since, |time| time.max(reads.since) + SORT_DURATION_MAX))
        })
    }

    pub fn add_rows(&mut self, dataflow: &mut Dataflow, input: InputId, rows: Bytes) {
        let has_rows = self.ensure_receiving(dataflow, input) || !rows.is_empty();
        self.states.insert(input, InputState::new(BaseState::Receiving { has_rows }));
        self.store.add_rows(input, rows);
    }

    pub fn finish_load(&mut self, dataflow: &mut Dataflow, input: InputId, base: BaseVersion) {
        let has_rows = self.ensure_receiving(dataflow, input);
        self.store.finish_load(input, base);
        dataflow.finish_load(input, base.version, base.last_change_position);
        dataflow.attach_base(input, !has_rows);
        // A deploy during the load may have removed columns.
        self.store.set_layout(input, &dataflow.get_readable_layout(input));
        self.states.insert(input, InputState::new(BaseState::Sorting));
        self.restart_journal(input, base.version);
        self.sorting_count += 1;
    }

    /// For histories, and for the rows of a replacement.
    pub fn get_store_mut(&mut self) -> &mut Store {
        &mut self.store
    }

    /// Starts to write a second base of `input`, which the caller must activate. Until `end_replacement`, it stays active and no
    /// merge of it starts. Returns false, and changes nothing, while its first base is being written.
    pub fn start_replacement(&mut self, input: InputId, layout: &StoredLayout) -> bool {
        let state = self.states.get_mut(&input).expect("only a loaded input is replaced");
        state.has_replacement = state.base != BaseState::Sorting && self.store.start_replacement(input, layout);
        state.has_replacement
    }

    pub fn is_merging(&self, input: InputId) -> bool {
        self.states.get(&input).is_some_and(|state| matches!(state.base, BaseState::Merging { .. }))
    }

    /// Makes `replacement` the base of `input`, which must not be merging.
    pub fn apply_replacement(
        &mut self,
        dataflow: &mut Dataflow,
        input: InputId,
        replacement: ReplacementBase,
        now: Instant,
    ) {
        self.store.apply_replacement(input, replacement, now);
        self.pending_reads.remove(&input);
        dataflow.replace_base(input);
    }

    /// Must follow the end of the dataflow's widening. If that was cancelled, the base loses the further columns.
    pub fn end_replacement(&mut self, dataflow: &Dataflow, input: InputId) {
        self.store.cancel_replacement(input);
        // Only a base that has failed is missing.
        self.store.set_layout(input, &dataflow.get_readable_layout(input));
        self.states.entry(input).and_modify(|state| state.has_replacement = false);
        self.merge_schedule.resume_request(input);
    }

    /// Passes some of the changes since the base of an earlier process to the store. Returns false, and changes nothing,
    /// if that base is gone or lacks a column.
    pub fn merge_held_changes(&mut self, dataflow: &Dataflow, input: InputId, changes: Vec<Bytes>) -> bool {
        let Some(base) = self.store.set_layout(input, &dataflow.get_stored_layout(input)) else { return false };
        self.states.insert(input, InputState::new(BaseState::CatchingUp));
        self.running_merges.start_merge(input, &changes, true);
        // The result holds the rows of no version, so neither a resume nor a later process may use it.
        self.store.merge(input, changes, BaseVersion { last_change_position: u64::MAX, proof: None, ..base });
        true
    }

    /// Continues from the base of an earlier process, which `changes` bring to `version`. Returns false, and changes
    /// nothing, if that base is gone or lacks a column.
    pub fn adopt_base(
        &mut self,
        dataflow: &mut Dataflow,
        reader: &LogReader,
        input: InputId,
        version: Version,
        changes: Vec<Bytes>,
        now: Instant,
    ) -> bool {
        let Some(base) = self.store.set_layout(input, &dataflow.get_stored_layout(input)) else { return false };
        if let Some(state) = self.states.get_mut(&input).filter(|state| state.base == BaseState::CatchingUp) {
            state.base = BaseState::Merging { is_readable: false };
            dataflow.finish_load(input, version, version.position);
            dataflow.attach_base(input, false);
            self.running_merges.start_merge(input, &changes, true);
            let proof = reader.create_proof(input, version);
            self.store.merge(input, changes, BaseVersion { version, last_change_position: version.position, proof });
            self.restart_journal(input, version);
            return true;
        }
        let has_changes = changes.iter().any(|changes| !changes.is_empty());
        dataflow.finish_load(input, if has_changes { base.version } else { version }, base.last_change_position);
        dataflow.attach_base(input, false);
        self.states.insert(input, InputState::new(BaseState::Ready));
        self.restart_journal(input, version);
        if has_changes {
            let timelines = &reader.get_log_state().expect("a replica follows a log").timelines;
            let range = VersionRange { previous: base.version, version };
            let segment_bytes = dataflow.get_limits().get_slice_bytes_max().div_ceil(SEGMENTS_PER_SLICE);
            let changes = order_parts(input, &changes);
            self.update_passive_changes(dataflow, input, now, |passive_changes, row_buffer| {
                passive_changes.append_records(range, &changes, timelines, segment_bytes, now, row_buffer)
            });
        }
        true
    }

    /// Declares that the next record of `input` is its first change above `version`, at which it was loaded or rewound.
    pub fn restart_journal(&mut self, input: InputId, version: Version) {
        self.states.entry(input).and_modify(|state| state.journal_version = Some(version));
    }

    /// Must get every record of a loaded input.
    #[inline]
    pub fn add_journal_record(&mut self, input: InputId, range: VersionRange, parts: &[Bytes], now: Instant) {
        let Some(state) = self.states.get_mut(&input) else { return };
        let previous = state.journal_version.replace(range.version).unwrap_or(range.previous);
        let changes = merge_parts(parts);
        self.store.add_journal_record(JournalRecord { input, previous, version: range.version, changes }, now);
    }

    /// Keeps a record if `input` is passive, and returns whether it is.
    #[inline]
    pub fn try_keep_record(
        &mut self,
        dataflow: &Dataflow,
        input: InputId,
        range: VersionRange,
        parts: &[Bytes],
        now: Instant,
    ) -> bool {
        let is_passive = self.update_passive_changes(dataflow, input, now, |changes, row_buffer| {
            changes.append_record(range, order_parts(input, parts), now, row_buffer)
        });
        if is_passive && is_bulk_record(parts) {
            self.merge_schedule.request_merge(input, now + BULK_MERGE_DELAY);
        }
        is_passive
    }

    /// Calls `append_changes` if `input` is passive, and returns whether it is.
    #[inline]
    fn update_passive_changes(
        &mut self,
        dataflow: &Dataflow,
        input: InputId,
        now: Instant,
        append_changes: impl FnOnce(&mut PassiveChanges, &mut Vec<u8>),
    ) -> bool {
        let Some(InputState { mode: InputMode::Passive(changes), .. }) = self.states.get_mut(&input) else {
            return false;
        };
        let changes = changes.get_or_insert_with(|| {
            self.merge_schedule.request_merge(input, now + STORED_HISTORY_DURATION + self.config.merge_delay);
            Box::new(PassiveChanges::new(dataflow.get_readable_layout(input)))
        });
        self.passive_bytes -= changes.get_bytes();
        append_changes(changes, &mut self.row_buffer);
        self.passive_bytes += changes.get_bytes();
        true
    }

    /// Must precede each new plan on a loaded `input`, and each rewind of it. Returns the changes that it has kept, which the
    /// caller must apply before its next record.
    pub fn activate_input(&mut self, dataflow: &mut Dataflow, input: InputId, now: Instant) -> VecDeque<Segment> {
        let Some(state) = self.states.get_mut(&input) else { return VecDeque::new() };
        if let InputMode::Active { has_been_read, .. } = &mut state.mode {
            *has_been_read = true;
            return VecDeque::new();
        }
        let check_at = now + self.config.passive_delay;
        self.activity_checks.push_back((check_at, input));
        self.passive_bytes -= state.get_passive_bytes();
        let mode = std::mem::replace(&mut state.mode, InputMode::Active { check_at, has_been_read: true });
        let InputMode::Passive(Some(changes)) = mode else { return VecDeque::new() };
        let segments = changes.into_segments();
        segments.back().into_iter().for_each(|segment| dataflow.allow_combined_records(input, segment.range.version));
        segments
    }

    /// Makes `input` passive unless a plan reads it, or it has queued records or a replacement. Returns whether it is passive.
    pub fn try_deactivate_input(&mut self, dataflow: &Dataflow, backlog: &Backlog, input: InputId) -> bool {
        let Some(state) = self.states.get_mut(&input) else { return false };
        let is_unread =
            !state.has_replacement && !backlog.has_records(input) && dataflow.list_readers(input).is_empty();
        if is_unread && matches!(state.mode, InputMode::Active { .. }) {
            state.mode = InputMode::Passive(None);
        }
        is_unread
    }

    /// Returns to the newest base of the input of `source` that has no discarded change, if there is one. `remove_input` must
    /// follow, and the next load can then continue from the returned rows, as after a restart.
    pub fn revert_base(&mut self, reader: &LogReader, source: InputSource) -> Option<HeldRows> {
        let is_loaded = |state: &&mut InputState| matches!(state.base, BaseState::Ready | BaseState::Merging { .. });
        let state = self.states.get_mut(&source.input).filter(is_loaded)?;
        let base = self.store.revert_base(source.input, |base| find_surviving_version(reader, source, base))?;
        state.base = BaseState::Reverted;
        Some(HeldRows { version: base.version, proof: base.proof? })
    }

    pub fn remove_input(&mut self, input: InputId) {
        let state = self.states.remove(&input);
        if state.as_ref().is_none_or(|state| state.base != BaseState::Reverted) {
            self.store.remove(input);
        }
        let Some(state) = state else { return };
        self.sorting_count -= usize::from(state.base == BaseState::Sorting);
        self.passive_bytes -= state.get_passive_bytes();
        self.running_merges.remove_input(input);
        self.pending_reads.remove(&input);
        self.merge_schedule.remove_request(input);
    }

    /// Passes the layouts after a deploy to the store. Returns the inputs whose base lacks a readable column, which must be
    /// reloaded at once.
    pub fn update_layouts(&mut self, dataflow: &Dataflow) -> Vec<InputId> {
        let states = self.states.iter().filter(|(_, state)| {
            !matches!(state.base, BaseState::Receiving { .. } | BaseState::CatchingUp) && !state.has_replacement
        });
        let mut inputs: Vec<_> = states.map(|(input, _)| *input).collect();
        inputs.sort_unstable();
        inputs.retain(|&input| self.store.set_layout(input, &dataflow.get_readable_layout(input)).is_none());
        inputs
    }

    /// Returns a request of a running step with its answer, or else leaves it to `exchange_reads`.
    pub fn start_read(&mut self, request: ReadRequest, now: Instant) -> Option<(ReadRequest, ReadResponse)> {
        let input = request.input;
        let is_readable = self.states.get(&input)?.is_readable();
        let answer = is_readable.then(|| self.store.try_read_cached(request)).flatten();
        if answer.is_none() {
            self.count_pending_read(input, now);
        }
        answer
    }

    fn count_pending_read(&mut self, input: InputId, now: Instant) {
        self.pending_reads.entry(input).or_insert(PendingReads { count: 0, since: now }).count += 1;
    }

    /// Passes the dataflow's requests to the store, and some of the store's answers to the dataflow. Must be repeated
    /// until it returns no event.
    pub fn exchange_reads(&mut self, dataflow: &mut Dataflow, now: Instant) -> Vec<BaseEvent> {
        for request in dataflow.take_read_requests() {
            let Some(is_readable) = self.states.get(&request.input).map(InputState::is_readable) else { continue };
            self.count_pending_read(request.input, now);
            if is_readable {
                self.store.read(request);
            }
        }
        let response_bytes_max = self.memory_pool.limit_buffer_bytes(usize::MAX);
        self.store.limit_response_bytes(response_bytes_max.saturating_sub(self.response_bytes));
        let events = self.store.poll(now).into_iter();
        let mut events: Vec<_> = events.filter_map(|event| self.handle_event(dataflow, event, now)).collect();
        let mut applied_bytes = 0;
        while applied_bytes < APPLIED_RESPONSE_BYTES_TARGET
            && let Some((request, response)) = self.small_responses.pop_front()
        {
            applied_bytes += response.rows.len();
            dataflow.complete_read(&request, &response);
            events.push(BaseEvent::RowsRead(request.input));
        }
        if let Some((request, response)) = self.large_responses.pop_front() {
            applied_bytes += response.rows.len();
            dataflow.complete_read(&request, &response);
            events.push(BaseEvent::RowsRead(request.input));
        }
        self.response_bytes -= applied_bytes;
        events
    }

    /// Starts the merges and does the eviction that are due. Returns when to call this and `exchange_reads` again.
    pub fn run_maintenance(
        &mut self,
        dataflow: &mut Dataflow,
        backlog: &Backlog,
        reader: &mut LogReader,
        now: Instant,
    ) -> Option<Instant> {
        self.store.write_journal(now, |oldest_version| reader.create_interval_proof(oldest_version));
        if self.maintenance_due_at.is_none_or(|time| time <= now) {
            self.maintenance_due_at = Some(now + MAINTENANCE_INTERVAL);
            self.unwritten_bytes_max = self.config.unwritten_bytes_max.min(self.get_change_bytes_max(dataflow));
            self.change_window.advance(dataflow, &self.memory_pool, self.get_sweep_count());
            if (backlog.has_work() || !self.paused_inputs.is_empty()) && self.is_awaiting_sweep(dataflow) {
                self.expedite_sweeps(self.get_sweep_count() + 1);
            }
            self.deactivate_unread_inputs(dataflow, backlog, now);
            self.start_merges(dataflow, backlog, reader, now);
            self.resume_inputs(dataflow, backlog, reader);
            self.eviction_pacer.start_interval(
                dataflow,
                self.memory_pool.limit_buffer_bytes(self.config.cache_bytes),
                &self.memory_pool,
                now,
            );
        }
        self.eviction_pacer.evict_slice(dataflow);
        if self.eviction_pacer.has_backlog() {
            return Some(now);
        }
        let is_urgent = !self.memory_pool.has_room(Priority::Cache)
            || !self.paused_inputs.is_empty()
            || self.eviction_pacer.has_due_sweeps();
        self.store.get_next_deadline().into_iter().chain(self.maintenance_due_at.filter(|_| is_urgent)).min()
    }

    /// Returns whether the input has received rows.
    fn ensure_receiving(&mut self, dataflow: &mut Dataflow, input: InputId) -> bool {
        if let Some(BaseState::Receiving { has_rows }) = self.states.get(&input).map(|state| state.base) {
            return has_rows;
        }
        // The arrangement and the base take their columns from the same application.
        dataflow.load_rows(input, []);
        self.running_merges.remove_input(input);
        self.store.start_load(input, &dataflow.get_stored_layout(input));
        false
    }

    fn handle_event(&mut self, dataflow: &mut Dataflow, event: StoreEvent, now: Instant) -> Option<BaseEvent> {
        match event {
            StoreEvent::Opened { bases, intervals } => {
                self.is_open = true;
                Some(BaseEvent::Opened(bases, intervals))
            }
            StoreEvent::Loaded { input } => {
                self.states.get_mut(&input).filter(|state| state.base == BaseState::Sorting)?.base = BaseState::Ready;
                self.merge_schedule.resume_request(input);
                self.sorting_count -= 1;
                None
            }
            StoreEvent::Read { request, response } => {
                if let Some(PendingReads { count: count @ 2.., .. }) = self.pending_reads.remove(&request.input) {
                    self.pending_reads.insert(request.input, PendingReads { count: count - 1, since: now });
                }
                let is_small = response.iter_ranges().all(|range| range.rows.len() < LARGE_RESPONSE_BYTES_MIN);
                self.response_bytes += response.rows.len();
                match is_small {
                    true if request.is_urgent => self.small_responses.push_front((request, response)),
                    true => self.small_responses.push_back((request, response)),
                    false if request.is_urgent => self.large_responses.push_front((request, response)),
                    false => self.large_responses.push_back((request, response)),
                }
                None
            }
            StoreEvent::Merged { input } => {
                let state = self.states.get_mut(&input)?;
                let is_last = self.running_merges.finish_merge(input);
                let (BaseState::Merging { is_readable }, true) = (state.base, is_last) else { return None };
                state.base = BaseState::Ready;
                if !is_readable {
                    self.pending_reads.remove(&input);
                }
                self.merge_schedule.resume_request(input);
                dataflow.finish_merge(input);
                Some(BaseEvent::RowsRead(input))
            }
            StoreEvent::HistoryLoaded { .. } | StoreEvent::BaseRead { .. } => Some(BaseEvent::History(event.into())),
            StoreEvent::Failed { input, cause } => {
                tracing::error!(?input, %cause, "the rows on disk are unusable: reloading the input");
                Some(BaseEvent::Failed(input))
            }
        }
    }

    /// Returns the share of the pool for one buffer of changes, in the bytes that it counts: those of their rows. The index
    /// entries of a small row take many times as much.
    fn get_change_bytes_max(&self, dataflow: &Dataflow) -> usize {
        let counted_bytes = (1 + dataflow.get_history_bytes() + self.get_unmerged_bytes(dataflow)) as f64;
        let counted_share = counted_bytes / (counted_bytes + dataflow.get_change_overhead_bytes() as f64);
        (self.memory_pool.limit_buffer_bytes(usize::MAX) as f64 * counted_share) as usize
    }

    /// Returns whether `input`, with a record of `record_bytes`, has at least the average of the inputs with unmerged changes. The
    /// others are not the cause of a shortage.
    fn has_large_share(&self, dataflow: &Dataflow, backlog: &Backlog, input: InputId, record_bytes: usize) -> bool {
        let input_bytes = record_bytes
            + dataflow.get_unmerged_bytes(input)
            + self.states.get(&input).map_or(0, InputState::get_passive_bytes)
            + self.running_merges.get_input_bytes(input);
        let input_count = self.merge_schedule.get_request_count() + self.running_merges.get_input_count();
        backlog.has_records(input) || input_bytes * input_count.max(1) >= self.get_unmerged_bytes(dataflow)
    }

    fn has_room_for_large_records(&self, dataflow: &Dataflow, backlog: &Backlog, input: InputId) -> bool {
        self.get_unmerged_bytes(dataflow) <= self.unwritten_bytes_max
            && !self.is_awaiting_sweep(dataflow)
            && !(backlog.is_filling() && backlog.has_records(input))
    }

    fn resume_inputs(&mut self, dataflow: &Dataflow, backlog: &Backlog, reader: &mut LogReader) {
        for _ in 0..self.paused_inputs.len().min(RESUMED_INPUT_COUNT_MAX) {
            let input = self.paused_inputs.pop_front().expect("the loop has counted it");
            if self.has_room_for_large_records(dataflow, backlog, input) {
                self.states.entry(input).and_modify(|state| state.is_paused = false);
                reader.resume_input(input);
            } else {
                self.paused_inputs.push_back(input);
            }
        }
    }

    fn deactivate_unread_inputs(&mut self, dataflow: &Dataflow, backlog: &Backlog, now: Instant) {
        for _ in 0..ACTIVITY_CHECK_COUNT_MAX {
            let Some((time, input)) = self.activity_checks.pop_front_if(|(time, _)| *time <= now) else { return };
            let Some(state) = self.states.get_mut(&input) else { continue };
            let InputMode::Active { check_at, has_been_read } = &mut state.mode else { continue };
            if *check_at != time {
                continue;
            }
            let is_read =
                state.has_replacement || backlog.has_records(input) || !dataflow.list_readers(input).is_empty();
            if std::mem::replace(has_been_read, is_read) || is_read {
                *check_at = now + self.config.passive_delay;
                self.activity_checks.push_back((*check_at, input));
            } else {
                state.mode = InputMode::Passive(None);
            }
        }
    }

    fn start_merges(&mut self, dataflow: &mut Dataflow, backlog: &Backlog, reader: &LogReader, now: Instant) {
        for input in dataflow.take_newly_unmerged_inputs().into_iter().filter(|input| self.states.contains_key(input)) {
            self.merge_schedule.request_merge(input, now + self.config.merge_delay);
        }
        let unmerged_bytes_max = self.config.unmerged_bytes_max.min(self.get_change_bytes_max(dataflow) / 2);
        self.merge_schedule.select_largest_inputs(
            dataflow.get_total_unmerged_bytes() + self.passive_bytes,
            unmerged_bytes_max,
            |input| dataflow.get_unmerged_bytes(input) + self.states[&input].get_passive_bytes(),
            now,
        );
        for _ in 0..STARTED_MERGE_COUNT_MAX {
            let Some((input, request)) = self.merge_schedule.take_due_input(now) else { return };
            let state = &self.states[&input];
            if state.base != BaseState::Ready || state.has_replacement {
                continue;
            }
            // The history from the input's active time precedes the changes that it has kept since.
            if state.get_passive_bytes() > 0 && !dataflow.compact_input(input, COMPACTED_UPDATE_COUNT_MAX) {
                self.merge_schedule.resume_request(input);
                continue;
            }
            self.merge_schedule.remove_request(input);
            let segments = self.take_old_segments(input, request.is_urgent, now);
            if segments.is_empty() && dataflow.get_unmerged_bytes(input) == 0 {
                continue;
            }
            let UnmergedChanges { parts, mut version, mut last_change_position, is_record_partial } =
                dataflow.start_merge(input).expect("an input with a base is stored");
            let mut parts: Vec<Bytes> = parts.into_iter().map(Bytes::from).collect();
            let is_readable = segments.is_empty();
            if let Some(last_segment) = segments.last() {
                version = last_segment.range.version;
                last_change_position = version.position;
                dataflow.skip_changes(input, version, last_change_position);
                parts.extend(segments.into_iter().flat_map(|segment| segment.changes));
            }
            let is_whole_record = !is_record_partial && !backlog.is_record_queued(input, version);
            let proof = reader.create_proof(input, version).filter(|_| is_whole_record);
            self.running_merges.start_merge(input, &parts, false);
            self.states.get_mut(&input).expect("found above").base = BaseState::Merging { is_readable };
            self.store.merge(input, parts, BaseVersion { version, last_change_position, proof });
        }
    }

    /// Returns the changes of a passive input that are due, and schedules the merge of the others.
    fn take_old_segments(&mut self, input: InputId, is_urgent: bool, now: Instant) -> Vec<Segment> {
        let Some(InputState { mode: InputMode::Passive(slot), .. }) = self.states.get_mut(&input) else {
            return Vec::new();
        };
        let Some(changes) = slot else { return Vec::new() };
        let previous_bytes = changes.get_bytes();
        let kept_bytes_max = if is_urgent { previous_bytes / KEPT_CHANGES_DIVISOR } else { previous_bytes };
        let segments = changes.take_old_segments(now, kept_bytes_max);
        self.passive_bytes -= previous_bytes - changes.get_bytes();
        match changes.get_start_time() {
            Some(time) => {
                self.merge_schedule.request_merge(input, time + STORED_HISTORY_DURATION + self.config.merge_delay)
            }
            None => *slot = None,
        }
        segments
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use livejoin_data::{Change, PartitionId, append_change, encode_key, encode_row};
    use livejoin_dataflow::Limits;
    use livejoin_disk::MemoryDisk;
    use livejoin_sql::{Application, ApplicationSource};
    use livejoin_store::StoreConfig;

    use super::*;

    #[test]
    fn shorten_the_load_queue_while_memory_is_low() {
        let source = ApplicationSource {
            schema_sql: "CREATE TABLE items (id int PRIMARY KEY)".to_owned(),
            queries_sql: "-- name: items\nSELECT id FROM items;".to_owned(),
            config_toml: None,
        };
        let application = Arc::new(Application::compile(&source, None).unwrap());
        let input = application.list_queries()[0].get_inputs(PartitionId(0))[0];
        let mut dataflow = Dataflow::new(application, [0; 16], Limits::default());
        let mut rows = Vec::new();
        for id in 0..1000_i64 {
            let (key, row) = (encode_key([id.into()]), encode_row([id.into()]));
            append_change(&mut rows, Change { position: 0, key: &key, row: Some(&row) });
        }

        let disk = MemoryDisk::default();
        let store = Store::new(Box::new(disk.clone()), StoreConfig { sorted_bytes_max: 1, ..StoreConfig::default() });
        let memory_pool = MemoryPool::new(20 * rows.len(), || 0);
        let mut bases = Bases::open(store, StorageConfig::default(), memory_pool.clone(), LogId([0; 16]));
        while disk.get_queued_job_count() > 0 {
            disk.run_job(0);
            bases.exchange_reads(&mut dataflow, Instant::now());
        }
        bases.add_rows(&mut dataflow, input, rows.into());
        assert!(!bases.is_load_queue_full());
        let _views = memory_pool.reserve_bytes(memory_pool.get_free_bytes(Priority::Cache));
        assert!(bases.is_load_queue_full());
    }
}
