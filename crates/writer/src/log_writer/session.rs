//! The state of one writer epoch: the open group, the records in flight, and epoch confirmations.

use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId};
use livejoin_data::{Change, StreamId};
use livejoin_progress::Version;
use livejoin_protocol::record::{LogState, Part, PartEntry, Record, RecordBody, RecordPoint};
use livejoin_protocol::writer::WriterRequest;

use super::group::{AddressedBatch, BATCH_BYTES_TARGET, Group};
use super::pipeline::Pipeline;
use super::servers::{Server, choose_leader};
use super::{WriterConfig, WriterMetrics};

/// A group of this size is sealed without waiting for `WriterConfig::commit_interval`.
const GROUP_BYTES_TARGET: usize = 2 << 20;

/// At this many records in flight, the open group grows instead of being sealed.
const PENDING_RECORD_COUNT_MAX: usize = 32;

/// The appends, or the confirmation, are repeated when no request of that kind has succeeded for this long.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(500);

/// The delay before requests that the leader refused are repeated.
const REFUSAL_BACKOFF: Duration = Duration::from_millis(20);

/// Confirmations are numbered from 1. One request is in flight at a time, and serves all callers that preceded it.
#[derive(Default)]
struct Confirmations {
    requested: u64,
    sent: u64,
    confirmed: u64,
}

/// Appends and confirmations have one each, because the success of one kind does not imply that the other was accepted.
#[derive(Default)]
struct RetransmissionTimer {
    deadline: Option<Instant>,
}

impl RetransmissionTimer {
    /// Sets the deadline, unless an earlier one is set.
    fn limit_deadline(&mut self, deadline: Instant) {
        self.deadline = Some(self.deadline.map_or(deadline, |earlier| earlier.min(deadline)));
    }

    /// Returns whether the deadline has passed, and clears it if so.
    fn poll_expiry(&mut self, now: Instant) -> bool {
        self.deadline.take_if(|deadline| now >= *deadline).is_some()
    }
}

pub(super) struct Session {
    pub epoch: u64,
    /// The newest version, committed or not.
    version: Version,
    /// The highest position that a server has reported as its oldest retained one.
    pub oldest_position: u64,
    pub is_later_version_awaited: bool,
    group: Group,
    /// Names the parts that have been taken from the open group.
    part_entries: Vec<PartEntry>,
    /// Whether more changes of the newest commit follow after the next poll.
    pub is_commit_incomplete: bool,
    /// Whether batches are compressed when they are encoded.
    pub is_compressing: bool,
    pub pipeline: Pipeline,
    confirmations: Confirmations,
    next_seal_at: Instant,
    leader_index: usize,
    /// The link on which the unanswered requests to the leader were sent.
    leader_link: Option<LinkId>,
    append_timer: RetransmissionTimer,
    confirmation_timer: RetransmissionTimer,
    /// Whether the leader has refused a request since the appends were last repeated.
    has_refusal: bool,
    /// When the current leader was first sent an append after its last refusal.
    append_awaited_since: Option<Instant>,
    /// Since when it has owed the answer to a confirmation.
    confirmation_awaited_since: Option<Instant>,
    /// The start of the current wait for a commit or a confirmation.
    pub waiting_since: Option<Instant>,
    /// The latest result of `find_quorum_contact_time`, or the start of the epoch.
    pub quorum_contacted_at: Instant,
}

impl Session {
    pub fn new(epoch: u64, state: &LogState, leader_index: usize, now: Instant, metrics: WriterMetrics) -> Self {
        Self {
            epoch,
            version: state.head.version,
            oldest_position: 0,
            is_later_version_awaited: false,
            group: Group::default(),
            part_entries: Vec::new(),
            is_commit_incomplete: false,
            is_compressing: !state.topology.is_fully_replicated(),
            pipeline: Pipeline::new(state.clone(), metrics),
            confirmations: Confirmations::default(),
            next_seal_at: now,
            leader_index,
            leader_link: None,
            append_timer: RetransmissionTimer::default(),
            confirmation_timer: RetransmissionTimer::default(),
            has_refusal: false,
            append_awaited_since: None,
            confirmation_awaited_since: None,
            waiting_since: None,
            quorum_contacted_at: now,
        }
    }

    pub fn get_version(&self) -> Version {
        self.version
    }

    pub fn get_leader_index(&self) -> usize {
        self.leader_index
    }

    /// Returns for how long the leader has neither completed nor refused a request that it was sent.
    pub fn get_request_delay(&self, now: Instant) -> Duration {
        let append_times = self.append_awaited_since.zip(self.pipeline.get_oldest_append_time());
        let append_time = append_times.map(|(awaited_since, appended_at)| awaited_since.max(appended_at));
        let times = append_time.into_iter().chain(self.confirmation_awaited_since);
        times.min().map_or(Duration::ZERO, |time| now - time)
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.group.get_byte_count() + self.pipeline.get_byte_count()
    }

    pub fn add_commit(&mut self, position: u64) -> Version {
        assert!(position > self.version.position, "position {position} is not above version {}", self.version);
        self.version.position = position;
        self.version
    }

    pub fn add_change(&mut self, stream: StreamId, change: Change<'_>) {
        assert!(self.has_open_group(), "change to stream {stream} belongs to no open commit");
        assert_eq!(change.position, self.version.position, "change to stream {stream} is not at the newest commit");
        self.group.add_change(stream, change);
    }

    /// Seals the open group, and then a record without parts that ends at `version`.
    pub fn add_control_record(&mut self, environment: &dyn Environment, version: Version, body: RecordBody) {
        self.seal_group(environment);
        self.version = version;
        self.pipeline.add_record(self.create_record(environment, body), Vec::new(), false, environment.get_time());
    }

    /// Discards the refused fork at `record_index` and all that follows it.
    pub fn discard_fork(&mut self, record_index: u64) {
        self.pipeline.truncate_records(record_index);
        self.group = Group::default();
        self.part_entries.clear();
        self.version = self.pipeline.get_sealed_point().version;
        self.has_refusal = false;
        (self.append_timer.deadline, self.waiting_since) = (None, None);
    }

    fn has_open_group(&self) -> bool {
        self.version > self.pipeline.get_sealed_point().version
    }

    fn seal_group(&mut self, environment: &dyn Environment) {
        assert!(!self.is_commit_incomplete, "the commit at {} is incomplete", self.version);
        if self.has_open_group() {
            let byte_count = self.group.get_byte_count();
            let is_inline = self.pipeline.can_inline_group(byte_count);
            let batches = self.take_batches(if is_inline { byte_count } else { BATCH_BYTES_TARGET });
            let mut entries = std::mem::take(&mut self.part_entries);
            entries.sort_by_key(|entry| entry.stream);
            let record = self.create_record(environment, RecordBody::Commits(entries));
            self.pipeline.add_record(record, batches, is_inline, environment.get_time());
        }
    }

    /// Empties the open group, and names its parts in `part_entries`.
    fn take_batches(&mut self, batch_bytes_target: usize) -> Vec<AddressedBatch> {
        let record_index = self.pipeline.get_sealed_point().index + 1;
        let mut batches =
            self.group.take_batches(record_index, &self.pipeline.get_committed_state().topology, batch_bytes_target);
        let create_entry = |part: Part| PartEntry { stream: part.stream, checksum: part.compute_id().checksum };
        for AddressedBatch { parts, .. } in &mut batches {
            self.part_entries.extend(parts.iterate_parts().map(create_entry));
            if self.is_compressing {
                parts.enable_compression();
            }
        }
        batches
    }

    /// The owner adds nothing after a fork that may be refused, so the open record's index is final.
    fn flush_incomplete_commit(&mut self) {
        if self.is_commit_incomplete
            && self.group.get_byte_count() >= GROUP_BYTES_TARGET
            && self.group.has_large_parts()
        {
            let batches = self.take_batches(BATCH_BYTES_TARGET);
            self.pipeline.add_batches(batches);
        }
    }

    fn create_record(&self, environment: &dyn Environment, body: RecordBody) -> Record {
        let (previous, unix_time_us) = (self.pipeline.get_sealed_point(), environment.get_unix_time_us());
        Record { writer_epoch: self.epoch, previous, version: self.version, unix_time_us, body }
    }

    pub fn request_confirmation(&mut self) -> u64 {
        self.confirmations.requested = self.confirmations.sent + 1;
        self.confirmations.requested
    }

    pub fn get_confirmed_id(&self) -> u64 {
        self.confirmations.confirmed
    }

    pub fn handle_confirmation(&mut self, request_id: u64) {
        if request_id > self.confirmations.confirmed {
            self.confirmations.confirmed = request_id;
            self.confirmation_awaited_since = None;
            self.confirmation_timer.deadline = None;
            // The voters confirm an epoch even if the replicas of a record's parts are unreachable.
            self.waiting_since.take_if(|_| self.pipeline.get_record_count() == 0);
        }
    }

    /// Returns false if the log's `head` contradicts this session's records.
    pub fn handle_commit(&mut self, head: RecordPoint, now: Instant) -> bool {
        if head.index <= self.pipeline.get_committed_state().head.index {
            return true;
        }
        let is_consistent = self.pipeline.commit_through(head, now);
        // The leader may have refused a later record than those that it has committed.
        self.has_refusal &= self.pipeline.has_unanswered_appends();
        self.append_timer.deadline.take_if(|_| !self.has_refusal);
        self.waiting_since = None;
        is_consistent
    }

    pub fn schedule_retransmission(&mut self, now: Instant) {
        self.has_refusal = true;
        self.restart_requests(now + REFUSAL_BACKOFF);
    }

    fn restart_requests(&mut self, deadline: Instant) {
        self.append_timer.limit_deadline(deadline);
        self.confirmation_timer.limit_deadline(deadline);
        self.append_awaited_since = None;
        self.confirmation_awaited_since = None;
    }

    /// Seals the group if it is due, sends what can be sent, and returns the session's next deadline.
    pub fn poll(
        &mut self,
        environment: &mut dyn Environment,
        config: &WriterConfig,
        servers: &mut [Server],
    ) -> Option<Instant> {
        let now = environment.get_time();
        if self.can_seal_group() && (now >= self.next_seal_at || self.group.get_byte_count() >= GROUP_BYTES_TARGET) {
            self.seal_group(environment);
            self.next_seal_at = now + config.commit_interval;
        }
        self.flush_incomplete_commit();
        for (server_index, server) in servers.iter_mut().enumerate() {
            self.pipeline.send_parts(environment, self.epoch, server_index, server);
        }
        self.leader_index = choose_leader(servers, self.leader_index, now);
        self.send_to_leader(environment, servers);
        if self.pipeline.get_record_count() > 0 || self.confirmations.requested > self.confirmations.confirmed {
            self.waiting_since.get_or_insert(now);
        }
        let seal_deadline = self.can_seal_group().then_some(self.next_seal_at);
        [seal_deadline, self.append_timer.deadline, self.confirmation_timer.deadline].into_iter().flatten().min()
    }

    fn can_seal_group(&self) -> bool {
        self.has_open_group()
            && !self.is_commit_incomplete
            && self.pipeline.get_record_count() < PENDING_RECORD_COUNT_MAX
    }

    fn send_to_leader(&mut self, environment: &mut dyn Environment, servers: &mut [Server]) {
        let now = environment.get_time();
        let leader_link = servers[self.leader_index].get_link();
        let is_new_link = std::mem::replace(&mut self.leader_link, leader_link) != leader_link;
        if is_new_link {
            self.restart_requests(now);
        }
        if self.append_timer.poll_expiry(now) {
            self.has_refusal = false;
            self.pipeline.restart_appends();
        }
        self.pipeline.send_appends(environment, servers, self.leader_index);
        let leader = &mut servers[self.leader_index];
        self.pipeline.announce_records(environment, leader);
        let Confirmations { requested, sent, confirmed } = self.confirmations;
        let is_confirming = requested > confirmed;
        let must_retransmit = self.confirmation_timer.poll_expiry(now);
        if is_confirming && (sent == confirmed || must_retransmit) {
            self.confirmations.sent = requested;
            leader.send_request(environment, WriterRequest::ConfirmEpoch { epoch: self.epoch, request_id: requested });
        }
        if is_confirming {
            self.confirmation_timer.limit_deadline(now + RETRANSMISSION_TIMEOUT);
            self.confirmation_awaited_since.get_or_insert(now);
        }
        if self.pipeline.has_unanswered_appends() {
            self.append_timer.limit_deadline(now + RETRANSMISSION_TIMEOUT);
            self.append_awaited_since.get_or_insert(now);
        }
    }
}
