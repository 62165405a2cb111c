//! The writer's links to the log servers, and what they report about the leader.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkHealth, LinkId, LinkKind, LinkStatus};
use livejoin_protocol::Address;
use livejoin_protocol::attestation::PendingProbes;
use livejoin_protocol::part_batch::PartBatch;
use livejoin_protocol::record::{LogIdentity, REPLICA_COUNT};
use livejoin_protocol::timing::{STEP_DOWN_TIMEOUT, WRITER_HEARTBEAT_INTERVAL, WRITER_LEASE};
use livejoin_protocol::writer::WriterRequest;

use super::leader_monitor::VoterHealth;

pub(super) struct Server {
    address: Address,
    link: Option<LinkHealth>,
    /// What the server has reported on this link.
    pub identity: Option<LogIdentity>,
    /// When the next heartbeat, epoch request or reconnection is due.
    pub next_request_at: Option<Instant>,
    /// When the first and the latest response on this link arrived.
    first_response_at: Option<Instant>,
    last_response_at: Option<Instant>,
    pub reported_leader: Option<usize>,
    /// When each unanswered heartbeat or epoch request on this link was sent.
    probe_times: VecDeque<Instant>,
    /// When the oldest of them on earlier links was sent, until one is answered.
    lost_probe_time: Option<Instant>,
    /// When the newest answered one was sent.
    answered_probe_time: Option<Instant>,
    leadership: Option<Leadership>,
    /// Whether a leadership that was reported on this link has ended.
    has_led: bool,
    round_trip_time: Duration,
    pub disk_delay: Duration,
    /// The record index and the batch index before which all batches have been sent on this link, or skipped.
    pub next_batch: (u64, usize),
    last_batch_id: u64,
    pub unacknowledged_batches: Vec<StoreBatch>,
    /// Of the process that has acknowledged batches on this link.
    pub incarnation: Option<u64>,
    /// Whether the server has sent `PartsDropped` on this link.
    pub is_dropping_parts: bool,
    /// The readers' probes that the server has forwarded on this link.
    pub reader_probes: PendingProbes<Instant>,
}

/// A server's report that it leads.
#[derive(Clone, Copy)]
struct Leadership {
    id: u64,
    first_reported_at: Instant,
    last_reported_at: Instant,
    /// Since when the reports have been at most `WRITER_LEASE` apart.
    uninterrupted_since: Instant,
}

/// A `StoreParts` request.
pub(super) struct StoreBatch {
    pub id: u64,
    pub record_index: u64,
    pub byte_count: usize,
}

impl Server {
    pub fn new(address: Address) -> Self {
        Self {
            address,
            link: None,
            identity: None,
            next_request_at: None,
            first_response_at: None,
            last_response_at: None,
            reported_leader: None,
            probe_times: VecDeque::new(),
            lost_probe_time: None,
            answered_probe_time: None,
            leadership: None,
            has_led: false,
            round_trip_time: Duration::ZERO,
            disk_delay: Duration::ZERO,
            next_batch: (0, 0),
            last_batch_id: 0,
            unacknowledged_batches: Vec::new(),
            incarnation: None,
            is_dropping_parts: false,
            reader_probes: PendingProbes::default(),
        }
    }

    pub fn get_address(&self) -> &Address {
        &self.address
    }

    pub fn get_link(&self) -> Option<LinkId> {
        self.link.map(|link| link.get_id())
    }

    pub fn is_awaiting_response(&self) -> bool {
        self.link.is_some_and(|link| link.is_expecting_message())
    }

    pub fn get_unacknowledged_bytes(&self) -> usize {
        self.unacknowledged_batches.iter().map(|batch| batch.byte_count).sum()
    }

    pub fn record_response(&mut self, now: Instant) {
        self.link.iter_mut().for_each(|link| link.record_message(now));
        self.first_response_at.get_or_insert(now);
        self.last_response_at = Some(now);
    }

    /// Returns whether this server has responded since the first response on the link to `leader`. If not, this link may
    /// be half-open, and its acknowledgements may precede a restore of all disks.
    pub fn has_responded_since_connecting(&self, leader: &Server) -> bool {
        leader.first_response_at.is_some() && self.last_response_at >= leader.first_response_at
    }

    /// Sends `request`, or drops it if the link is closed.
    pub fn send_request(&mut self, environment: &mut dyn Environment, request: WriterRequest) {
        if let Some(link) = &mut self.link {
            link.record_request(environment.get_time());
            environment.send_message(link.get_id(), request.into());
        }
    }

    /// Sends a request whose response the owner reports by `record_probe_response`, and so measures the link.
    pub fn send_probe(&mut self, environment: &mut dyn Environment, request: WriterRequest) {
        self.probe_times.push_back(environment.get_time());
        self.send_request(environment, request);
    }

    pub fn record_probe_response(&mut self, now: Instant) {
        if let Some(sent_at) = self.probe_times.pop_front() {
            self.round_trip_time = now - sent_at;
            self.lost_probe_time = None;
            self.answered_probe_time = Some(sent_at);
        }
    }

    pub fn record_leadership(&mut self, leadership_id: Option<u64>, now: Instant) {
        if self.leadership.map(|leadership| leadership.id) != leadership_id {
            self.has_led = leadership_id.is_none();
            self.leadership = leadership_id.map(|id| Leadership {
                id,
                first_reported_at: now,
                last_reported_at: now,
                uninterrupted_since: now,
            });
        }
        if let Some(leadership) = &mut self.leadership
            && std::mem::replace(&mut leadership.last_reported_at, now) + WRITER_LEASE < now
        {
            leadership.uninterrupted_since = now;
        }
    }

    /// Returns the leadership of `leader`, if this server's process is known to have run after it began.
    pub fn find_witnessed_leadership(&self, leader: &Server) -> Option<u64> {
        let Leadership { id, first_reported_at, .. } = leader.leadership?;
        (self.answered_probe_time > Some(first_reported_at)).then_some(id)
    }

    fn get_oldest_probe_time(&self) -> Option<Instant> {
        self.lost_probe_time.or(self.probe_times.front().copied())
    }

    pub fn get_health(&self, now: Instant) -> VoterHealth {
        let probe_age = self.get_oldest_probe_time().map_or(Duration::ZERO, |time| now - time);
        let link_delay = probe_age.max(self.round_trip_time);
        let has_stepped_down = self.has_led && self.reported_leader.is_none();
        VoterHealth { reported_leader: self.reported_leader, has_stepped_down, link_delay, disk_delay: self.disk_delay }
    }

    pub fn is_reachable(&self, now: Instant) -> bool {
        self.get_health(now).link_delay < WRITER_LEASE
    }

    pub fn send_batch(
        &mut self,
        environment: &mut dyn Environment,
        epoch: u64,
        record_index: u64,
        batches: Vec<PartBatch>,
        byte_count: usize,
    ) {
        self.last_batch_id += 1;
        self.unacknowledged_batches.push(StoreBatch { id: self.last_batch_id, record_index, byte_count });
        self.send_request(environment, WriterRequest::StoreParts { epoch, batch_id: self.last_batch_id, batches });
    }

    /// Discards the state of the link, so that everything unacknowledged is repeated on the next one.
    pub fn reset_link(&mut self) {
        let (next_request_at, lost_probe_time) = (self.next_request_at, self.get_oldest_probe_time());
        *self = Self { next_request_at, lost_probe_time, ..Self::new(std::mem::take(&mut self.address)) };
    }

    pub fn close_link(&mut self, environment: &mut dyn Environment) {
        if let Some(link) = self.get_link() {
            environment.close_link(link);
        }
        self.reset_link();
    }

    /// Returns whether a periodic request is due. If so, first replaces a closed or silent link.
    pub fn poll_request_timer(&mut self, environment: &mut dyn Environment) -> bool {
        let now = environment.get_time();
        if self.next_request_at.is_some_and(|deadline| now < deadline) {
            return false;
        }
        self.next_request_at = Some(now + WRITER_HEARTBEAT_INTERVAL);
        self.link.iter_mut().for_each(|link| link.observe_transport(environment));
        if self.has_link_status(now, LinkStatus::Expired) {
            tracing::debug!(address = self.address, "log server is silent; reconnecting");
            self.close_link(environment);
        }
        self.link.get_or_insert_with(|| LinkHealth::new(environment.open_link(&self.address), LinkKind::Requests, now));
        true
    }

    fn has_link_status(&self, now: Instant, status: LinkStatus) -> bool {
        self.link.is_some_and(|link| link.get_status(now) == status)
    }
}

/// Returns the send time of the newest heartbeat that a majority of the voters has answered, or a leader with a quorum.
/// After a pause, a deposed leader still reports its leadership, so its answers count only after `STEP_DOWN_TIMEOUT`.
pub(super) fn find_quorum_contact_time(servers: &[Server]) -> Option<Instant> {
    let voters = servers.iter().take(REPLICA_COUNT);
    let mut probe_times: Vec<_> = voters.clone().map(|voter| voter.answered_probe_time).collect();
    probe_times.sort_unstable();
    let leader_times = voters.filter_map(|voter| {
        let step_down_deadline = voter.leadership?.uninterrupted_since + STEP_DOWN_TIMEOUT;
        voter.answered_probe_time.filter(|time| *time >= step_down_deadline)
    });
    leader_times.chain(probe_times[(probe_times.len() - 1) / 2]).max()
}

/// Returns the leader that most responsive voters report, since a deposed leader may still report itself, and so may
/// the learners that are cut off with it. Ties and the absence of reports keep `current_leader`.
pub(super) fn choose_leader(servers: &[Server], current_leader: usize, now: Instant) -> usize {
    let count_reports = |candidate: usize| {
        let is_reporting = |server: &&Server| {
            server.reported_leader == Some(candidate) && server.has_link_status(now, LinkStatus::Responsive)
        };
        servers.iter().take(REPLICA_COUNT).filter(is_reporting).count()
    };
    (0..servers.len())
        .max_by_key(|&candidate| (count_reports(candidate), candidate == current_leader))
        .unwrap_or(current_leader)
}
