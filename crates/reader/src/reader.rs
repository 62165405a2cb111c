//! The reader's public interface, and the dispatch of messages and timers to its components.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use livejoin_cluster::{Environment, LinkId};
use livejoin_data::{InputId, StreamId};
use livejoin_progress::{Frontier, Frontiers, Version, VersionInterval, VersionProof};
use livejoin_protocol::Address;
use livejoin_protocol::attestation::{ProbeRelay, WriterStatus};
use livejoin_protocol::reader::{LoadOutcome, ReaderRequest, ReaderResponse, SnapshotChunk};
use livejoin_protocol::record::{LogState, REPLICA_COUNT, RecordPoint};
use livejoin_protocol::timing::PROBE_INTERVAL;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::comparison::Comparison;
use crate::event::{InvalidationCause, ReaderEvent, SnapshotId, SnapshotOutcome, StalledInput};
use crate::feed::Feed;
use crate::held_rows::{HeldInputs, HeldRows, LoadStart};
use crate::inputs::{InputSource, Inputs, Phase, Priority};
use crate::loads::{LoadPoint, LoadResult, LoadTarget, Loads};
use crate::metrics::ReaderMetrics;
use crate::parts::Parts;
use crate::record_times::RecordTimes;
use crate::servers::Servers;
use crate::throttles::ResumedInputs;

const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub struct ReaderConfig {
    /// One or more log servers. The log's topology replaces this list.
    pub log_servers: Vec<Address>,
    /// Spreads readers over the servers.
    pub seed: u64,
    /// Bounds the parts that wait for an earlier part or for their input's rows. Above it, the input with the largest
    /// backlog is invalidated and loaded again at a later version.
    pub pending_bytes_max: usize,
}

/// Drive it with `handle_response`, `handle_link_closed` and `poll`, and drain `poll_event` before reading frontiers.
/// Inputs can be followed after the first [`ReaderEvent::Restarted`].
pub struct LogReader {
    pub(crate) config: ReaderConfig,
    pub(crate) is_undo_enabled: bool,
    pub(crate) prefers_throughput: bool,
    pub(crate) state: Option<LogState>,
    pub(crate) servers: Servers,
    pub(crate) comparison: Comparison,
    pub(crate) feed: Feed,
    pub(crate) inputs: Inputs,
    pub(crate) parts: Parts,
    pub(crate) loads: Loads,
    pub(crate) held_inputs: HeldInputs,
    pub(crate) resumed_inputs: ResumedInputs,
    pub(crate) record_times: RecordTimes,
    pub(crate) withheld_streams: FxHashSet<StreamId>,
    pub(crate) events: VecDeque<ReaderEvent>,
    pub(crate) metrics: ReaderMetrics,
    /// The consumer adds the probes of its links and takes their answers. The reader forwards them.
    pub probes: ProbeRelay,
    /// Present while the last probe is less than `PROBE_INTERVAL` old.
    next_probe_at: Option<Instant>,
    next_request_id: u64,
}

impl LogReader {
    pub fn new(config: ReaderConfig, metrics: ReaderMetrics) -> Self {
        Self {
            state: None,
            servers: Servers::new(&config.log_servers, config.seed as u16 as usize),
            comparison: Comparison::default(),
            feed: Feed::default(),
            inputs: Inputs::new(Version::INITIAL),
            parts: Parts::default(),
            loads: Loads::default(),
            held_inputs: HeldInputs::default(),
            resumed_inputs: ResumedInputs::default(),
            record_times: RecordTimes::default(),
            withheld_streams: FxHashSet::default(),
            events: VecDeque::new(),
            metrics,
            probes: ProbeRelay::default(),
            next_probe_at: None,
            next_request_id: 0,
            config,
            is_undo_enabled: false,
            prefers_throughput: false,
        }
    }

    /// Creates a reader that continues after `state.head`, for a consumer that already holds `inputs` as of that
    /// record. Each input comes with a position at or above that of its newest change.
    pub fn resume(
        config: ReaderConfig,
        metrics: ReaderMetrics,
        state: LogState,
        inputs: impl IntoIterator<Item = (InputSource, u64)>,
    ) -> Self {
        let mut reader = Self::new(ReaderConfig { log_servers: state.topology.servers.clone(), ..config }, metrics);
        let head = state.head;
        reader.reset_state(state);
        for (source, last_change_position) in inputs {
            reader.inputs.reset_input(source, Phase::Loading, head);
            reader.inputs.finish_load(source.input, last_change_position, &mut reader.events);
        }
        reader.events.clear();
        reader
    }

    /// Returns the log's state as of the newest record that the feed has delivered.
    pub fn get_log_state(&self) -> Option<&LogState> {
        self.state.as_ref()
    }

    /// Returns the frontier of every loaded input that is not stalled.
    pub fn get_committed_frontier(&self) -> Frontier {
        self.inputs.tracker.get_committed_frontier()
    }

    pub fn get_stalled_inputs(&self) -> impl Iterator<Item = StalledInput> {
        self.inputs.get_stalled_inputs()
    }

    pub fn get_record_times(&self) -> &RecordTimes {
        &self.record_times
    }

    /// Returns a stream whose rows the load or a snapshot of each input lacks, preferring one that no server could serve.
    pub fn map_loading_streams(&self) -> FxHashMap<InputId, StreamId> {
        self.loads.list_unfinished_streams().collect()
    }

    /// Returns the feed's server, if it is in contact with the leader and not behind the others.
    pub fn get_current_feed(&self) -> Option<&Address> {
        let server_index = self.feed.get_open_server().filter(|index| self.servers.is_current(*index))?;
        Some(self.servers.get_address(server_index))
    }

    /// Returns the status of the active writer, if a server has recently heard from it.
    pub fn get_writer_status(&self) -> Option<WriterStatus> {
        self.servers.get_writer_status()
    }

    /// Unlike the feed's own reports, those of the other servers do not wait behind unread records.
    pub fn get_newest_reported_index(&self) -> u64 {
        self.servers.get_newest_reported_index()
    }

    /// Returns how many records the feed's server has applied beyond those that it has delivered.
    pub fn get_undelivered_record_count(&self) -> Option<u64> {
        let applied_index = self.servers.get_applied_index(self.feed.get_open_server()?)?;
        Some(applied_index.saturating_sub(self.state.as_ref()?.head.index))
    }

    /// Returns whether the log has lost the reader's head, so that nothing can be read until a writer appends a fork.
    pub fn is_awaiting_fork(&self) -> bool {
        self.feed.is_awaiting_fork
    }

    pub fn is_input_loaded(&self, input: InputId) -> bool {
        self.inputs.get_input(input).is_some_and(|state| state.phase == Phase::Live)
    }

    /// Returns whether an input is queued or being read. Streams that no server can serve do not count.
    pub fn has_active_loads(&self) -> bool {
        self.feed.has_unstarted_inputs() || self.loads.get_active_stream_count() > 0
    }

    /// Starts to follow an input. For one that is followed and still queued, `Priority::Urgent` moves it ahead.
    pub fn follow_input(&mut self, source: InputSource, priority: Priority) {
        match self.inputs.get_input(source.input) {
            None => self.inputs.reset_input(source, Phase::Queued, RecordPoint::ORIGIN),
            Some(input) if input.phase == Phase::Queued && priority == Priority::Urgent => {}
            Some(_) => return,
        }
        match priority {
            Priority::Urgent => self.feed.urgent_queue.push_back(source.input),
            Priority::Background => self.feed.background_queue.push_back(source.input),
        }
    }

    /// Declares rows that the consumer has kept from an earlier process. If the log's history still contains their version,
    /// the next load of `input` reads only the changes since, and ends with [`ReaderEvent::CaughtUp`]. It falls back to
    /// reading all rows if the log has merged some of those changes, or if an input of several streams has too many.
    pub fn offer_held_rows(&mut self, input: InputId, rows: HeldRows) {
        self.held_inputs.inputs.insert(input, rows);
    }

    /// Declares all changes of `input` in `interval`, in order. If they continue its held rows, after the intervals that were
    /// offered before, its next load returns them without reading them from the log.
    pub fn offer_held_interval(&mut self, input: InputId, interval: VersionInterval, changes: Bytes) {
        self.held_inputs.intervals.entry(input).or_default().push((interval, changes));
    }

    /// Frees the intervals of the inputs that have not started to load.
    pub fn discard_held_intervals(&mut self) {
        self.held_inputs.intervals = FxHashMap::default();
    }

    /// Returns the `head` and the `proof` of any [`VersionInterval`] that ends between `oldest_version` and the feed's head.
    pub fn create_interval_proof(&self, oldest_version: Version) -> Option<(Version, VersionProof)> {
        let head = self.state.as_ref()?.head.version;
        let record_index_min = self.held_inputs.find_record_index_min(oldest_version);
        Some((head, VersionProof { epoch_id: self.held_inputs.epochs.find_epoch_id(head)?, record_index_min }))
    }

    /// Returns what a later process needs to offer the rows of `input` as of `version`, which the feed has passed.
    ///
    /// A discarded version has none. Its rows may carry the lowered positions of the rewind, which are wrong in a log
    /// that is restored to before that rewind.
    pub fn create_proof(&self, input: InputId, version: Version) -> Option<VersionProof> {
        let is_discarded = self.get_log_state().is_some_and(|state| state.timelines.is_discarded(version));
        let epoch_id = self.held_inputs.epochs.find_epoch_id(version).filter(|_| !is_discarded)?;
        // With the exact index, the log reads no block of an idle input.
        let record_index = self.inputs.get_input(input).and_then(|state| state.find_record_index(version));
        let record_index_min = record_index.unwrap_or_else(|| self.held_inputs.find_record_index_min(version));
        Some(VersionProof { epoch_id, record_index_min })
    }

    /// Makes the servers hold back the rows of all loads and snapshots. Those in transit still arrive.
    pub fn set_loads_paused(&mut self, environment: &mut dyn Environment, is_paused: bool) {
        self.servers.set_loads_paused(environment, is_paused);
    }

    /// Stops following `input`. Events for it that are already queued remain.
    pub fn unfollow_input(&mut self, input: InputId) {
        if let Some(removed) = self.inputs.remove_input(input) {
            self.loads.cancel_load(LoadTarget { input, snapshot: None });
            self.feed.released_streams.extend(removed.source.get_streams());
        }
    }

    /// Discards the progress of a loading or loaded input, and loads it again as of the newest record.
    pub fn reload_input(&mut self, input: InputId, cause: InvalidationCause) {
        let Some(state) = self.inputs.get_input(input).filter(|state| state.is_started()) else { return };
        match cause {
            InvalidationCause::Lag => _ = self.metrics.lag_reloads.inc(),
            InvalidationCause::Rewind => _ = self.metrics.rewind_reloads.inc(),
            InvalidationCause::FrontierViolation | InvalidationCause::Requested => {}
        }
        self.start_loading(state.source);
        self.events.push_back(ReaderEvent::Invalidated { input, cause });
    }

    /// Waits seconds instead of milliseconds for a server that is behind, and first fetches a part from one replica.
    /// Also loads more background streams at once.
    ///
    /// A consumer that is itself behind sees its links at different points. The default then multiplies its input, from
    /// which a reader of all streams does not recover (journal/write-path.md). Engines keep the default for its latency.
    pub fn prefer_throughput(&mut self) {
        self.prefers_throughput = true;
    }

    /// Leaves it to the consumer to undo discarded changes, instead of reloading their inputs after a fork.
    pub fn enable_undo(&mut self) {
        self.is_undo_enabled = true;
    }

    /// Reads `sources` once as of `as_of`, and their later changes up to the position `changes_through` of the same
    /// timeline. Neither may be above the committed frontier.
    pub fn read_snapshot(
        &mut self,
        sources: impl IntoIterator<Item = InputSource>,
        as_of: Version,
        changes_through: Option<u64>,
    ) -> SnapshotId {
        self.read_snapshot_from_held_rows(sources.into_iter().map(|source| (source, None)), as_of, changes_through)
    }

    /// As `read_snapshot`, but reads only the later changes of an input with held rows, if the log has them. Those rows
    /// must be valid at or below the position of `as_of`, and no fork may have discarded their version or the last one read.
    pub fn read_snapshot_from_held_rows(
        &mut self,
        sources: impl IntoIterator<Item = (InputSource, Option<HeldRows>)>,
        as_of: Version,
        changes_through: Option<u64>,
    ) -> SnapshotId {
        let snapshot = SnapshotId(self.create_request_id());
        let record_index = self.state.as_ref().map_or(0, |state| state.head.index);
        for (source, held) in sources {
            let held = held.map(LoadStart::from);
            if held.as_ref().is_some_and(|held| held.point.position >= changes_through.unwrap_or(as_of.position)) {
                let (input, outcome) = (source.input, SnapshotOutcome::CaughtUp);
                self.events.push_back(ReaderEvent::SnapshotEnded { snapshot, input, outcome });
            } else {
                self.loads.start_load(source, Some(snapshot), LoadPoint { as_of, changes_through, record_index }, held);
            }
        }
        snapshot
    }

    /// Returns the snapshots that a server is reading. One that lacks only streams that no server can serve is absent.
    pub fn list_active_snapshots(&self) -> FxHashSet<SnapshotId> {
        self.loads.list_active_snapshots().collect()
    }

    /// Stops reading `snapshot`. Events for it that are already queued remain.
    pub fn cancel_snapshot(&mut self, snapshot: SnapshotId) {
        self.loads.cancel_snapshot(snapshot);
    }

    /// Asks for [`ReaderEvent::HeadConfirmed`] with the returned id. The request is lost if the feed fails.
    pub fn confirm_head(&mut self, environment: &mut dyn Environment) -> u64 {
        let request_id = self.create_request_id();
        self.send_to_feed(environment, ReaderRequest::ConfirmHead { request_id });
        request_id
    }

    /// Declares that the consumer waits for its frontier to reach `version`. A server with many readers otherwise
    /// delays the progress of records that name no followed stream.
    pub fn await_version(&mut self, version: Version) {
        self.feed.awaited_version = self.feed.awaited_version.max(Some(version));
    }

    /// As `await_version`, for the record after the newest one. It sends its request without a `poll`.
    pub fn await_next_record(&mut self, environment: &mut dyn Environment) {
        if let Some(Version { timeline, position }) = self.state.as_ref().map(|state| state.head.version) {
            self.await_version(Version::new(timeline, position + 1));
            self.request_awaited_version(environment);
        }
    }

    /// Asks the writer for a version above `version`. The request may be lost.
    pub fn request_advance(&self, environment: &mut dyn Environment, version: Version) {
        self.send_to_feed(environment, ReaderRequest::AdvanceLog { version });
    }

    /// Asks the writer for a timeline above `timeline`, of which the log has lost a version. The request may be lost.
    pub fn request_fork(&self, environment: &mut dyn Environment, timeline: u32) {
        self.send_to_feed(environment, ReaderRequest::RequestFork { timeline });
    }

    /// Sends [`ReaderRequest::HoldRetention`] for the record at `index`. The request may be lost, and must be renewed.
    pub fn hold_retention(&self, environment: &mut dyn Environment, index: u64) {
        for server_index in 0..self.servers.get_count() {
            self.servers.send_request(environment, server_index, ReaderRequest::HoldRetention { index });
        }
    }

    /// Injects a fault: the parts and rows of `streams` are treated as lost, as if their shard were unreachable.
    pub fn set_withheld_streams(&mut self, streams: impl IntoIterator<Item = StreamId>) {
        self.withheld_streams = streams.into_iter().collect();
    }

    pub fn poll_event(&mut self) -> Option<ReaderEvent> {
        self.events.pop_front()
    }

    pub fn handle_response(&mut self, environment: &mut dyn Environment, link: LinkId, response: ReaderResponse) {
        let Some(server_index) = self.servers.find_server(link) else {
            return self.handle_sample_response(environment, link, response);
        };
        let now = environment.get_time();
        let batch = if let ReaderResponse::Batch(batch) = &response { Some(batch) } else { None };
        self.servers.record_message(server_index, link, batch, now);
        match response {
            ReaderResponse::FeedOpened(start) => self.handle_feed_opened(environment, start),
            ReaderResponse::Identity(identity) => {
                if !self.servers.record_identity(server_index, identity) {
                    self.abandon_server(environment, server_index);
                }
            }
            ReaderResponse::ProgressPaced => self.feed.is_paced = true,
            ReaderResponse::ForkAwaited => self.feed.is_awaiting_fork = true,
            ReaderResponse::Followed { request_id } => self.handle_followed(request_id),
            ReaderResponse::Batch(batch) => {
                // The version of another log is not comparable with the consumer's.
                if let Some(attestation) = batch.attestation
                    && self.servers.has_chosen_log(server_index)
                    && self.state.as_ref().map(|state| state.log_id) == self.servers.get_log_id()
                {
                    self.probes.record_attestation(attestation);
                }
                if self.feed.get_open_server() == Some(server_index) {
                    self.feed.is_idle = batch.records.as_ref().is_some_and(|range| range.previous == range.through)
                        && batch.parts.is_empty();
                }
                batch.parts.into_iter().for_each(|part| self.handle_pushed_part(part));
                if let Some(Err(error)) = batch.records.map(|range| self.handle_records(range, now)) {
                    tracing::error!(server = self.servers.get_address(server_index), error, "reopening the feed");
                    self.metrics.chain_breaks.inc();
                    self.abandon_server(environment, server_index);
                }
            }
            ReaderResponse::FetchedParts { parts, unavailable, expired } => {
                parts.into_iter().for_each(|part| self.handle_fetched_part(server_index, part, now));
                self.handle_unserved_parts(server_index, &unavailable, &expired, now);
            }
            ReaderResponse::Snapshots { request_id, chunks } => {
                chunks.into_iter().for_each(|chunk| self.handle_chunk(request_id, chunk));
            }
            ReaderResponse::SnapshotChanges { request_id, stream, changes } => {
                for target in self.loads.handle_chunk(request_id, stream, 0) {
                    self.handle_changes(target, changes.clone());
                }
            }
            ReaderResponse::ChangesMerged { request_id, stream } => {
                self.loads.handle_chunk(request_id, stream, 0).into_iter().for_each(|it| self.loads.load_all_rows(it));
            }
            ReaderResponse::Epochs(epochs) => self.held_inputs.epochs = epochs,
            ReaderResponse::LoadEnded { request_id, outcome } => self.handle_load_ended(request_id, outcome),
            ReaderResponse::HeadConfirmed { request_id, head } => {
                self.events.push_back(ReaderEvent::HeadConfirmed { request_id, head });
            }
        }
    }

    /// Sends a due probe to the feed's server and the voters, since the writer may reach only some of them.
    fn forward_probe(&mut self, environment: &mut dyn Environment) {
        let now = environment.get_time();
        self.next_probe_at.take_if(|time| *time <= now);
        if self.next_probe_at.is_none()
            && let Some(probe) = self.probes.take_due_probe()
        {
            self.next_probe_at = Some(now + PROBE_INTERVAL);
            let learner_index = self.feed.get_open_server().filter(|index| *index >= REPLICA_COUNT);
            for server_index in (0..self.servers.get_count().min(REPLICA_COUNT)).chain(learner_index) {
                self.servers.send_request(environment, server_index, ReaderRequest::Probe(probe));
            }
        }
    }

    /// Ignores links that are not the reader's.
    pub fn handle_link_closed(&mut self, environment: &mut dyn Environment, link: LinkId) {
        self.comparison.handle_link_closed(link);
        if let Some(server_index) = self.servers.find_server(link) {
            self.abandon_server(environment, server_index);
        }
    }

    /// Sends what is due and returns when to call again. Call it also after following inputs or reading a snapshot.
    pub fn poll(&mut self, environment: &mut dyn Environment) -> Instant {
        self.check_servers(environment);
        self.open_feed(environment);
        // The healthy servers hold a new log, whose rows must not reach the inputs of the previous one.
        if self.state.as_ref().is_some_and(|state| Some(state.log_id) != self.servers.get_log_id()) {
            return environment.get_time() + HEALTH_CHECK_INTERVAL;
        }
        self.follow_moved_server(environment);
        self.assign_shard_sources(environment);
        self.update_filter(environment);
        self.forward_probe(environment);
        self.request_awaited_version(environment);
        while self.inputs.pending_bytes > self.config.pending_bytes_max
            && let Some(input) = self.inputs.find_largest_backlog()
        {
            self.reload_input(input, InvalidationCause::Lag);
        }
        self.metrics.pending_bytes.set(self.inputs.pending_bytes as i64);
        self.forget_named_parts();
        self.advance_windows(environment.get_time());
        let deadlines = [
            self.fetch_missing_parts(environment),
            self.send_loads(environment),
            self.compare_servers(environment),
            self.next_probe_at,
        ];
        deadlines.into_iter().flatten().fold(environment.get_time() + HEALTH_CHECK_INTERVAL, Instant::min)
    }

    /// Closes every link. The next `poll` reconnects and continues where the reader stopped.
    pub fn close_links(&mut self, environment: &mut dyn Environment) {
        (0..self.servers.get_count()).for_each(|server_index| self.abandon_server(environment, server_index));
    }

    /// Abandons silent servers, and unhealthy ones that the reader depends on while another is healthy.
    fn check_servers(&mut self, environment: &mut dyn Environment) {
        self.servers
            .choose_log(self.state.as_ref().map(|state| state.head.version.timeline), environment.get_unix_time_us());
        self.servers.update_health(environment, self.prefers_throughput);
        for index in 0..self.servers.get_count() {
            let is_replaceable = self.servers.is_replaceable(index) && self.uses_server(index);
            if is_replaceable || self.servers.is_silent(index, environment.get_time()) {
                self.abandon_server(environment, index);
            }
        }
    }

    fn follow_moved_server(&mut self, environment: &mut dyn Environment) {
        if let Some(state) = &mut self.state
            && let Some((server_index, address)) = self.servers.find_moved_server()
        {
            state.topology.servers[server_index].clone_from(&address);
            self.abandon_server(environment, server_index);
            self.servers.set_address(server_index, address);
        }
    }

    fn uses_server(&self, index: usize) -> bool {
        self.feed.server_index == Some(index) || self.parts.uses_server(index) || self.loads.uses_server(index)
    }

    pub(crate) fn abandon_server(&mut self, environment: &mut dyn Environment, server_index: usize) {
        if self.uses_server(server_index) {
            tracing::info!(server = self.servers.get_address(server_index), "leaving a log server");
            self.metrics.source_changes.inc();
        }
        self.servers.disconnect(environment, server_index);
        self.comparison.handle_server_lost(environment, server_index);
        self.parts.handle_server_lost(server_index, environment.get_time());
        self.loads.handle_server_lost(server_index);
        if self.feed.server_index == Some(server_index) {
            self.handle_feed_lost();
        }
    }

    pub(crate) fn replace_servers(&mut self, environment: &mut dyn Environment, addresses: &[Address]) {
        self.close_links(environment);
        self.servers.replace_addresses(addresses);
    }

    pub(crate) fn reset_state(&mut self, state: LogState) {
        self.servers.set_log_id(state.log_id);
        self.inputs = Inputs::new(state.head.version);
        self.parts = Parts::new(&state.topology);
        self.loads = Loads::default();
        self.held_inputs = HeldInputs::default();
        self.record_times = RecordTimes::default();
        self.events.clear();
        self.state = Some(state);
    }

    pub(crate) fn create_request_id(&mut self) -> u64 {
        self.next_request_id += 1;
        self.next_request_id
    }

    fn send_to_feed(&self, environment: &mut dyn Environment, request: ReaderRequest) {
        if let Some(server_index) = self.feed.get_open_server() {
            self.servers.send_request(environment, server_index, request);
        }
    }

    fn send_loads(&mut self, environment: &mut dyn Environment) -> Option<Instant> {
        if self.loads.is_idle() && self.feed.background_queue.is_empty() {
            // Closing the links also cancels the requests whose jobs were cancelled.
            (0..self.servers.get_count()).for_each(|index| self.servers.close_load_link(environment, index));
            self.loads = Loads::default();
            return None;
        }
        let topology = &self.state.as_ref()?.topology;
        self.loads.send_requests(environment, &mut self.servers, topology, &self.withheld_streams)
    }

    fn handle_chunk(&mut self, request_id: u64, chunk: SnapshotChunk) {
        for LoadTarget { input, snapshot } in
            self.loads.handle_chunk(request_id, chunk.stream, chunk.last_change_position)
        {
            let rows = chunk.rows.clone();
            self.events.push_back(match snapshot {
                None => ReaderEvent::Rows { input, rows },
                Some(snapshot) => ReaderEvent::SnapshotRows { snapshot, input, rows },
            });
        }
    }

    fn handle_changes(&mut self, target: LoadTarget, changes: Bytes) {
        match target.snapshot {
            Some(snapshot) => {
                self.events.push_back(ReaderEvent::SnapshotChanges { snapshot, input: target.input, changes })
            }
            None => {
                let changes = self.loads.add_changes(target, changes, self.config.pending_bytes_max);
                self.events.extend(changes.map(|changes| ReaderEvent::HeldChanges { input: target.input, changes }));
            }
        }
    }

    fn handle_load_ended(&mut self, request_id: u64, outcome: LoadOutcome) {
        for (LoadTarget { input, snapshot }, result) in self.loads.handle_end(request_id, outcome) {
            match (snapshot, result) {
                (None, LoadResult::Complete { last_change_position }) => {
                    self.inputs.finish_load(input, last_change_position, &mut self.events);
                }
                (None, LoadResult::CaughtUp { last_change_position, changes }) => {
                    self.inputs.finish_catch_up(input, last_change_position, changes, &mut self.events);
                }
                (None, LoadResult::Expired) => self.reload_input(input, InvalidationCause::Lag),
                (Some(snapshot), result) => {
                    let outcome = match result {
                        LoadResult::Complete { last_change_position } => {
                            SnapshotOutcome::Complete { last_change_position }
                        }
                        LoadResult::Expired => SnapshotOutcome::Expired,
                        LoadResult::CaughtUp { .. } => SnapshotOutcome::CaughtUp,
                    };
                    self.events.push_back(ReaderEvent::SnapshotEnded { snapshot, input, outcome });
                }
            }
        }
    }
}

impl Frontiers<InputId> for LogReader {
    #[inline]
    fn get_frontier(&self, input: InputId) -> Frontier {
        self.inputs.tracker.get_frontier(input)
    }
}
