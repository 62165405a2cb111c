//! Follows the chain of commit records from one log server at a time.

use std::collections::{BTreeSet, VecDeque};
use std::time::Instant;

use livejoin_cluster::Environment;
use livejoin_data::{InputId, StreamId, TableCopy, TableId};
use livejoin_progress::{ProgressError, Version};
use livejoin_protocol::reader::{FeedStart, FilteredRecord, ReaderRequest, RecordRange};
use livejoin_protocol::record::{LogState, PartEntry, PartId, RecordBody, RecordPoint};
use smallvec::SmallVec;

use crate::event::{InvalidationCause, ReaderEvent, RestartCause};
use crate::inputs::{Input, InputSource, Phase, Priority};
use crate::loads::LoadPoint;
use crate::reader::LogReader;
use crate::record_times::RecordTime;

/// Background inputs start in groups of about this many streams, while fewer than `ACTIVE_STREAM_COUNT_MAX` load.
/// That bounds the parts that wait for their input's rows, and the time that an urgent load queues.
const GROUP_STREAM_COUNT: usize = 64;
const ACTIVE_STREAM_COUNT_MAX: usize = 128;
/// Replaces the above after `LogReader::prefer_throughput`, and while rows are held. A group takes two round trips however small its streams are.
const THROUGHPUT_ACTIVE_STREAM_COUNT_MAX: usize = 512;

#[derive(Default)]
pub(crate) struct Feed {
    pub server_index: Option<usize>,
    is_open: bool,
    /// Set from the switch of inputs to other streams until the server has reopened the feed. Its records lack those streams, and
    /// are ignored.
    is_outdated: bool,
    /// Those streams, until they are requested.
    switched_streams: Vec<StreamId>,
    pub is_awaiting_fork: bool,
    /// Whether the server has sent `ReaderResponse::ProgressPaced`.
    pub is_paced: bool,
    /// Whether the server's newest batch had no record. An awaited version may then be lost, which the writer has to learn.
    pub is_idle: bool,
    /// The highest version of `LogReader::await_version`, and the highest that the server has been sent.
    pub awaited_version: Option<Version>,
    requested_version: Option<Version>,
    /// The servers that no longer have the records after the reader's head.
    expired_servers: BTreeSet<usize>,
    /// Inputs to request. An entry whose input is no longer `Phase::Queued` is skipped.
    pub urgent_queue: VecDeque<InputId>,
    pub background_queue: VecDeque<InputId>,
    /// The unacknowledged `Follow` requests, oldest first.
    requests: VecDeque<(u64, Vec<InputId>)>,
    /// Streams of removed inputs, to take out of the filter unless another input contains them.
    pub released_streams: Vec<StreamId>,
}

impl Feed {
    pub fn get_open_server(&self) -> Option<usize> {
        self.server_index.filter(|_| self.is_open)
    }

    pub fn has_unstarted_inputs(&self) -> bool {
        !(self.urgent_queue.is_empty() && self.background_queue.is_empty() && self.requests.is_empty())
    }
}

impl LogReader {
    pub(crate) fn open_feed(&mut self, environment: &mut dyn Environment) {
        if self.feed.server_index.is_some() {
            return;
        }
        let choose_any_server = || self.servers.choose_follower(0..self.servers.get_count());
        let Some(server_index) = self.choose_unexpired_server().or_else(choose_any_server) else { return };
        self.servers.send_request(environment, server_index, self.create_feed_request());
        self.feed.server_index = Some(server_index);
    }

    pub(crate) fn create_feed_request(&self) -> ReaderRequest {
        let started_inputs = self.inputs.get_inputs().filter(|input| input.is_started());
        let streams = started_inputs.flat_map(|input| input.source.get_streams()).collect();
        let resume = self.state.as_ref().map(|state| (state.log_id, state.head));
        ReaderRequest::OpenFeed { resume, streams }
    }

    fn choose_unexpired_server(&self) -> Option<usize> {
        let candidates = (0..self.servers.get_count()).filter(|index| !self.feed.expired_servers.contains(index));
        self.servers.choose_follower(candidates)
    }

    pub(crate) fn handle_feed_lost(&mut self) {
        (self.feed.server_index, self.feed.is_open, self.feed.is_awaiting_fork) = (None, false, false);
        self.feed.is_paced = false;
        self.feed.is_outdated = false;
        self.feed.requested_version = None;
        while let Some((request_id, inputs)) = self.feed.requests.pop_front() {
            for source in self.get_requested_sources(request_id, &inputs) {
                self.inputs.reset_input(source, Phase::Queued, RecordPoint::ORIGIN);
                self.feed.urgent_queue.push_back(source.input);
            }
        }
    }

    pub(crate) fn handle_feed_opened(&mut self, environment: &mut dyn Environment, start: FeedStart) {
        let (state, cause) = match start {
            FeedStart::Resumed => {
                self.feed.is_open = self.state.is_some();
                self.feed.is_outdated = false;
                self.feed.expired_servers.clear();
                return;
            }
            FeedStart::Restarted { state } if self.state.as_ref().is_some_and(|old| old.log_id == state.log_id) => {
                // A server that was rebuilt from a snapshot lacks records that the others retain.
                self.feed.expired_servers.extend(self.feed.server_index);
                if let Some(server_index) = self.feed.server_index
                    && self.choose_unexpired_server().is_some()
                {
                    return self.abandon_server(environment, server_index);
                }
                (state, RestartCause::Expired)
            }
            FeedStart::Restarted { state } => (state, RestartCause::NewLog),
            FeedStart::Diverged { state } => {
                let frontier = self.inputs.tracker.get_committed_frontier();
                tracing::error!(%frontier, version = %state.head.version, "the log went back without a fork record");
                self.metrics.frontier_violations.inc();
                (state, RestartCause::Diverged)
            }
        };
        self.restart(environment, state, cause);
    }

    /// Continues from `state` with no inputs, on the same feed if no link carries anything of the previous state.
    fn restart(&mut self, environment: &mut dyn Environment, state: LogState, cause: RestartCause) {
        let keeps_links = self.state.is_none() && self.servers.has_addresses(&state.topology.servers);
        let server_index = self.feed.server_index.filter(|_| keeps_links);
        if !keeps_links {
            self.replace_servers(environment, &state.topology.servers);
        }
        self.feed = Feed { server_index, is_open: keeps_links, ..Feed::default() };
        self.reset_state(state);
        self.events.push_back(ReaderEvent::Restarted(cause));
    }

    pub(crate) fn request_awaited_version(&mut self, environment: &mut dyn Environment) {
        let head_version = self.state.as_ref().map(|state| state.head.version);
        if let Some(server_index) = self.feed.get_open_server().filter(|_| self.feed.is_paced || self.feed.is_idle)
            && let Some(version) = self.feed.awaited_version
            && Some(version) > head_version.max(self.feed.requested_version)
        {
            self.feed.requested_version = Some(version);
            self.servers.send_request(environment, server_index, ReaderRequest::AwaitVersion { version });
        }
    }

    /// Updates the feed's filter and the pushes: removes released streams, and adds queued inputs.
    pub(crate) fn update_filter(&mut self, environment: &mut dyn Environment) {
        let Some(feed_index) = self.feed.get_open_server() else { return };
        self.unfollow_released_streams(environment, feed_index);
        self.follow_switched_streams(environment, feed_index);
        while !self.feed.urgent_queue.is_empty() {
            self.follow_group(environment, feed_index, |feed| feed.urgent_queue.pop_front());
        }
        let has_small_loads = !self.held_inputs.inputs.is_empty();
        let active_stream_count_max = if self.prefers_throughput || has_small_loads {
            THROUGHPUT_ACTIVE_STREAM_COUNT_MAX
        } else {
            ACTIVE_STREAM_COUNT_MAX
        };
        while !self.feed.background_queue.is_empty()
            && self.feed.requests.len() * GROUP_STREAM_COUNT + self.loads.get_active_stream_count()
                < active_stream_count_max
        {
            self.follow_group(environment, feed_index, |feed| feed.background_queue.pop_front());
        }
    }

    /// Makes the followed inputs of `table` read `copy`, to which the deploy at `version` has switched. Must be called at that event.
    ///
    /// An input for which `is_equal` holds keeps its rows, if it is loaded and no later record has arrived. Others are invalidated.
    pub fn switch_table(
        &mut self,
        table: TableId,
        copy: TableCopy,
        version: Version,
        is_equal: impl Fn(InputId) -> bool,
    ) {
        let head = self.state.as_ref().expect("a deploy comes from a log").head;
        let inputs = self.inputs.get_inputs().filter(|input| input.source.input.get_table() == table);
        for (previous, phase) in Vec::from_iter(inputs.map(|input| (input.source, input.phase))) {
            let (input, source) = (previous.input, InputSource { copy: Some(copy), ..previous });
            if phase == Phase::Live && head.version == version && is_equal(input) {
                self.inputs.switch_source(source, head.index);
                self.feed.released_streams.extend(previous.get_streams());
                self.feed.switched_streams.extend(source.get_streams());
                self.feed.is_outdated = true;
            } else {
                self.unfollow_input(input);
                self.follow_input(source, Priority::Background);
                self.events.push_back(ReaderEvent::Invalidated { input, cause: InvalidationCause::Requested });
            }
        }
    }

    fn follow_switched_streams(&mut self, environment: &mut dyn Environment, feed_index: usize) {
        let streams = std::mem::take(&mut self.feed.switched_streams);
        let Some(state) = self.state.as_ref().filter(|_| !streams.is_empty()) else { return };
        self.request_pushes(environment, streams.iter().copied());
        // A feed that was opened since the switch has the streams.
        if self.feed.is_outdated {
            let resume = Some((state.log_id, state.head));
            self.servers.send_request(environment, feed_index, ReaderRequest::OpenFeed { resume, streams });
        }
    }

    fn unfollow_released_streams(&mut self, environment: &mut dyn Environment, feed_index: usize) {
        let mut streams = std::mem::take(&mut self.feed.released_streams);
        streams.retain(|stream| self.inputs.find_inputs(*stream, |input| input.phase != Phase::Queued).is_empty());
        let Some(state) = self.state.as_ref().filter(|_| !streams.is_empty()) else { return };
        let mut groups = self.parts.group_by_source(&state.topology, streams.iter().copied());
        groups.insert(feed_index, streams);
        for (server_index, streams) in groups {
            self.servers.send_request(environment, server_index, ReaderRequest::Unfollow { streams });
        }
    }

    fn follow_group(
        &mut self,
        environment: &mut dyn Environment,
        feed_index: usize,
        take_input: impl Fn(&mut Feed) -> Option<InputId>,
    ) {
        let request_id = self.create_request_id();
        let (mut inputs, mut streams) = (Vec::new(), Vec::new());
        while streams.len() < GROUP_STREAM_COUNT
            && let Some(input) = take_input(&mut self.feed)
        {
            if let Some(&Input { source, phase: Phase::Queued, .. }) = self.inputs.get_input(input) {
                self.inputs.reset_input(source, Phase::Requested { request_id }, RecordPoint::ORIGIN);
                inputs.push(input);
                streams.extend(source.get_streams());
            }
        }
        if !inputs.is_empty() {
            self.request_pushes(environment, streams.iter().copied());
            self.servers.send_request(environment, feed_index, ReaderRequest::Follow { request_id, streams });
            self.feed.requests.push_back((request_id, inputs));
        }
    }

    pub(crate) fn handle_followed(&mut self, request_id: u64) {
        let index = self.feed.requests.iter().position(|(id, _)| *id == request_id);
        let Some((_, inputs)) = index.and_then(|index| self.feed.requests.remove(index)) else { return };
        for source in self.get_requested_sources(request_id, &inputs) {
            self.start_loading(source);
        }
    }

    fn get_requested_sources(&self, request_id: u64, inputs: &[InputId]) -> Vec<InputSource> {
        let states = inputs.iter().filter_map(|input| self.inputs.get_input(*input));
        states.filter(|state| state.phase == Phase::Requested { request_id }).map(|state| state.source).collect()
    }

    /// Loads an input that the filter includes as of the head, which is exactly where its records continue.
    pub(crate) fn start_loading(&mut self, source: InputSource) {
        let state = self.state.as_ref().expect("the feed is open");
        let (head, held) = (state.head, self.held_inputs.take_load_start(source, state.head.version, &state.timelines));
        self.inputs.reset_input(source, Phase::Loading, head);
        self.held_inputs.sample_head(head, true);
        self.loads.start_load(source, None, LoadPoint::for_record(head), held);
    }

    /// Applies `range`, or returns an error if it does not continue the chain. The feed must then be reopened: the
    /// log either confirms the reader's head and resends what follows, or reports that it has diverged.
    pub(crate) fn handle_records(&mut self, range: RecordRange, now: Instant) -> Result<(), String> {
        let Some(state) = self.state.as_ref().filter(|_| self.feed.is_open && !self.feed.is_outdated) else {
            return Ok(());
        };
        validate_range(&range, state.head)?;
        if range.through.index > state.head.index {
            self.metrics.progress_messages.inc();
        }
        for record in range.records {
            self.apply_record(record, now).map_err(|error| error.to_string())?;
        }
        self.inputs.tracker.advance_to(range.through.version).map_err(|error| error.to_string())?;
        self.state.as_mut().expect("the feed is open").head = range.through;
        self.held_inputs.sample_head(range.through, false);
        self.match_unnamed_parts(range.through.index);
        Ok(())
    }

    fn apply_record(&mut self, record: FilteredRecord, now: Instant) -> Result<(), ProgressError> {
        let FilteredRecord { index, previous_version, version, unix_time_us, body } = record;
        self.inputs.tracker.advance_to(previous_version)?;
        self.record_times.add_record(RecordTime { version, previous_version, unix_time_us, received_at: now });
        let state = self.state.as_mut().expect("the feed is open");
        // The hash is known only at the end of the range; loads that start at this record do not use it.
        state.apply_record(RecordPoint { index, version, hash: 0 }, &body);
        match body {
            RecordBody::Commits(entries) => self.apply_commits(index, version, &entries, now)?,
            RecordBody::Fork => self.apply_fork(index, version)?,
            RecordBody::Deploy(application) => {
                self.events.push_back(ReaderEvent::Deployed { version, application });
            }
        }
        self.inputs.tracker.advance_to(version)
    }

    fn apply_commits(
        &mut self,
        record_index: u64,
        version: Version,
        entries: &[PartEntry],
        now: Instant,
    ) -> Result<(), ProgressError> {
        let mut complete_inputs: SmallVec<[InputId; 32]> = SmallVec::new();
        for &PartEntry { stream, checksum } in entries {
            let id = PartId { record_index, stream, checksum };
            let changes = self.parts.name_part(id, now);
            for input in self.inputs.find_inputs(stream, Input::is_started) {
                self.inputs.announce_part(input, version, id, now)?;
                if changes.as_ref().is_some_and(|changes| self.inputs.store_part(input, id, changes)) {
                    self.metrics.parts.inc();
                    complete_inputs.push(input);
                }
            }
        }
        // An input may have several parts in this record, so none is released before all are announced.
        for input in complete_inputs {
            self.inputs.release_changes(input, &mut self.events);
        }
        Ok(())
    }

    fn apply_fork(&mut self, record_index: u64, version: Version) -> Result<(), ProgressError> {
        let (mut rewound_inputs, mut reloaded_inputs) = (Vec::new(), Vec::new());
        for input in self.inputs.get_inputs().filter(|input| input.has_change_above(version.position)) {
            let can_undo = self.is_undo_enabled && !input.is_loading_above(version.position);
            if can_undo { &mut rewound_inputs } else { &mut reloaded_inputs }.push(input.source.input);
        }
        reloaded_inputs.into_iter().for_each(|input| self.reload_input(input, InvalidationCause::Rewind));
        self.events.push_back(ReaderEvent::Forked { version, rewound_inputs: rewound_inputs.clone() });
        for input in rewound_inputs {
            self.inputs.announce_fork(input, version, record_index)?;
            self.inputs.release_changes(input, &mut self.events);
        }
        Ok(())
    }
}

/// Checks that `range` continues at `head`, and that its indexes, versions and timelines are in order.
fn validate_range(range: &RecordRange, head: RecordPoint) -> Result<(), String> {
    if range.previous != head {
        return Err(format!("records continue after {:?}, expected after {head:?}", range.previous));
    }
    let (mut index, mut version) = (head.index, head.version);
    for record in &range.records {
        let starts_timeline = record.version.timeline > version.timeline;
        if record.index <= index
            || record.previous_version < version
            || (record.version <= record.previous_version && record.index > 1)
            || starts_timeline != (record.body == RecordBody::Fork)
        {
            return Err(format!(
                "record {} at {} does not follow record {index} at {version}",
                record.index, record.version
            ));
        }
        (index, version) = (record.index, record.version);
    }
    if range.through.index < index
        || range.through.version < version
        || range.through.version.timeline != version.timeline
    {
        return Err(format!("range ends at {:?}, which does not follow record {index} at {version}", range.through));
    }
    Ok(())
}
