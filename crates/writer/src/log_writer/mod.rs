//! The client of the writer protocol: acquires an epoch, groups commits into records, and replicates them.
//!
//! Guarantees: a version at or below the head of [`LogWriter::get_committed_state`] is durable, and a commit's changes are in one
//! record. After [`WriterEvent::Fenced`], the outcome of everything above the last committed point is unknown.
//!
//! Every epoch uses links of its own, so a response never reaches a later epoch than that of its request.

mod blockage;
mod group;
mod leader_monitor;
mod metrics;
mod pipeline;
mod servers;
mod session;
mod upstream_progress;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use livejoin_cluster::{Environment, Keepalive, LinkId};
use livejoin_data::{Change, StreamId, TableId};
use livejoin_progress::Version;
use livejoin_protocol::Address;
use livejoin_protocol::attestation::WriterStatus;
use livejoin_protocol::record::{LogId, LogIdentity, LogState, REPLICA_COUNT, RecordBody, is_log_corroborated};
use livejoin_protocol::timing::{WRITER_HEARTBEAT_INTERVAL, WRITER_LEASE};
use livejoin_protocol::writer::{RefusalCause, WriterRequest, WriterResponse, get_restart_number};
use xxhash_rust::xxh3::xxh3_64;

use self::blockage::BlockageDetector;
use self::leader_monitor::LeaderMonitor;
pub use self::metrics::WriterMetrics;
use self::servers::{Server, choose_leader, find_quorum_contact_time};
use self::session::Session;
pub use self::upstream_progress::UpstreamProgress;

/// How long a loaded replica may take to reach the head of its writer's epoch.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub struct WriterConfig {
    /// Unique among the writers of a log, and stable across restarts.
    pub name: String,
    /// Any log servers that include the voters. The log's topology replaces the list once an epoch is granted.
    pub log_servers: Vec<Address>,
    /// The minimum time between records. The first commit after a longer pause is sealed at once.
    pub commit_interval: Duration,
    /// `LogWriter::has_capacity` is false while this many bytes are uncommitted.
    pub buffer_bytes_max: usize,
}

#[derive(Clone, Debug, PartialEq)]
pub enum WriterEvent {
    /// This writer owns the log from `state.head` on.
    EpochGranted(LogState),
    /// The epoch has ended. The state is that of the newest record that is known to be committed.
    Fenced(LogState),
    /// The position of a fork is not retained. The fork, and anything that was added after it, is discarded.
    ForkRefused,
    /// A reader needs a version above the newest one. The owner adds a commit, which may be empty.
    AdvanceRequested,
    /// A reader has seen `timeline` in a state that the log has lost. The owner forks at its newest position.
    ForkRequested { timeline: u32 },
}

pub struct LogWriter {
    config: WriterConfig,
    servers: Vec<Server>,
    /// The log that requests are meant for. Without one, the first log that grants an epoch is accepted.
    log_id: Option<LogId>,
    blockage: BlockageDetector,
    leader_monitor: LeaderMonitor,
    is_candidate: bool,
    is_compression_enabled: bool,
    /// Set by `enforce_catch_up_timeout`, and cleared when the epoch or the candidacy ends.
    catch_up_deadline: Option<Instant>,
    session: Option<Session>,
    /// Of the newest epoch.
    upstream_progress: UpstreamProgress,
    /// Set by `release_epoch`, and cleared when a server reports a newer epoch.
    released_epoch: Option<u64>,
    events: VecDeque<WriterEvent>,
    metrics: WriterMetrics,
}

impl LogWriter {
    pub fn new(config: WriterConfig) -> Self {
        let servers = config.log_servers.iter().cloned().map(Server::new).collect();
        Self {
            config,
            servers,
            log_id: None,
            blockage: BlockageDetector::default(),
            leader_monitor: LeaderMonitor::default(),
            is_candidate: false,
            is_compression_enabled: false,
            catch_up_deadline: None,
            session: None,
            upstream_progress: UpstreamProgress::Loading,
            released_epoch: None,
            events: VecDeque::new(),
            metrics: WriterMetrics::default(),
        }
    }

    /// Replaces the metrics that later epochs update.
    pub fn set_metrics(&mut self, metrics: WriterMetrics) {
        self.metrics = metrics;
    }

    /// Makes later epochs compress their parts for a log of any size. By default they do so only for more than three
    /// servers, where each part is sent three times.
    pub fn enable_compression(&mut self) {
        self.is_compression_enabled = true;
    }

    /// Sets whether to keep requesting an epoch while this writer has none.
    pub fn set_candidate(&mut self, is_candidate: bool) {
        self.is_candidate = is_candidate;
        self.catch_up_deadline.take_if(|_| !is_candidate);
    }

    /// Restricts the writer to the log that a reader has chosen, and ends its epoch in any other. The log's `addresses` replace the
    /// configured ones, which may lack the leader.
    pub fn set_log_id(&mut self, environment: &mut dyn Environment, log_id: LogId, addresses: &[Address]) {
        if self.log_id.replace(log_id) != Some(log_id) {
            self.end_session(environment, "the log has been replaced");
            self.close_links(environment);
        }
        if self.session.is_none() && !self.servers.iter().map(Server::get_address).eq(addresses) {
            self.close_links(environment);
            self.servers = addresses.iter().cloned().map(Server::new).collect();
        }
    }

    /// Returns whether the owner should release the epoch, because this writer cannot commit and another one may.
    pub fn poll_blockage(&mut self, now: Instant) -> bool {
        self.session.as_ref().is_some_and(|session| {
            self.blockage.observe_head(session.pipeline.get_committed_state().head.index);
            let has_records = session.pipeline.get_record_count() > 0;
            self.blockage.poll_timeout(has_records, &self.servers, session.get_leader_index(), now)
        })
    }

    pub fn get_epoch(&self) -> Option<u64> {
        self.session.as_ref().map(|session| session.epoch)
    }

    /// Sets the observation from which the current epoch answers probes. An epoch starts with `UpstreamProgress::Loading`.
    pub fn set_upstream_progress(&mut self, progress: UpstreamProgress) {
        self.upstream_progress = progress;
    }

    /// Dequeues the next event. Call it until `None` after every message, before any method that requires an epoch.
    pub fn poll_event(&mut self) -> Option<WriterEvent> {
        self.events.pop_front()
    }

    fn find_server(&self, link: LinkId) -> Option<usize> {
        self.servers.iter().position(|server| server.get_link() == Some(link))
    }

    pub fn handle_link_closed(&mut self, link: LinkId) {
        if let Some(server_index) = self.find_server(link) {
            self.servers[server_index].reset_link();
        }
    }

    pub fn handle_response(&mut self, environment: &mut dyn Environment, link: LinkId, response: WriterResponse) {
        let Some(server_index) = self.find_server(link) else { return };
        if let WriterResponse::Identity(identity) = response {
            return self.handle_identity(environment, server_index, identity);
        }
        let server = &mut self.servers[server_index];
        server.record_response(environment.get_time());
        let Some(session) = &mut self.session else {
            server.record_probe_response(environment.get_time());
            match response {
                WriterResponse::NotLeader { leader_index } => server.reported_leader = leader_index,
                WriterResponse::EpochGranted { epoch, state } => {
                    self.start_session(environment, server_index, epoch, state);
                }
                WriterResponse::Fenced { epoch } => _ = self.released_epoch.take_if(|released| *released < epoch),
                _ => {}
            }
            return;
        };
        let oldest_index = session.pipeline.get_committed_state().head.index + 1;
        if let WriterResponse::PartsStored { batch_id, .. } = response
            && server.unacknowledged_batches.iter().any(|it| it.id == batch_id && it.record_index <= oldest_index)
        {
            self.blockage.record_progress();
            session.waiting_since = None;
        }
        match response {
            WriterResponse::Status {
                leader_index,
                disk_delay,
                oldest_position,
                leadership_id,
                is_later_version_awaited,
                probe,
            } => {
                if let Some(probe) = probe {
                    server.reader_probes.add_probe(probe, environment.get_time());
                }
                session.is_later_version_awaited |= is_later_version_awaited;
                session.oldest_position = session.oldest_position.max(oldest_position);
                server.record_leadership(leadership_id, environment.get_time());
                server.record_probe_response(environment.get_time());
                server.reported_leader = leader_index;
                server.disk_delay = disk_delay;
                if let Some(time) = find_quorum_contact_time(&self.servers) {
                    session.quorum_contacted_at = session.quorum_contacted_at.max(time);
                }
            }
            WriterResponse::LeaderChanged { leader_index } => server.reported_leader = Some(leader_index),
            WriterResponse::NotLeader { leader_index } => {
                server.reported_leader = leader_index;
                session.schedule_retransmission(environment.get_time());
            }
            WriterResponse::PartsStored { batch_id, incarnation } => {
                server.incarnation = Some(incarnation);
                server.unacknowledged_batches.retain(|batch| batch.id != batch_id);
            }
            WriterResponse::PartsDropped => server.is_dropping_parts = true,
            WriterResponse::Committed { head } => {
                if !session.handle_commit(head, environment.get_time()) {
                    self.end_session(environment, "the log committed a record of another writer");
                }
            }
            WriterResponse::Refused { record_index, cause } => self.handle_refusal(environment, record_index, cause),
            WriterResponse::EpochConfirmed { request_id } => session.handle_confirmation(request_id),
            WriterResponse::Fenced { .. } => self.end_session(environment, "the log has another writer epoch"),
            WriterResponse::AdvanceRequested { version } if version == session.get_version() => {
                self.events.push_back(WriterEvent::AdvanceRequested);
            }
            WriterResponse::ForkRequested { timeline } if timeline >= session.get_version().timeline => {
                self.events.push_back(WriterEvent::ForkRequested { timeline });
            }
            WriterResponse::AdvanceRequested { .. }
            | WriterResponse::ForkRequested { .. }
            | WriterResponse::EpochGranted { .. }
            | WriterResponse::Identity(_)
            | WriterResponse::EpochRefused => {}
        }
    }

    /// A server of another log answers nothing else, so it counts as unreachable.
    fn handle_identity(&mut self, environment: &mut dyn Environment, server_index: usize, identity: LogIdentity) {
        let (server, log_id) = (&mut self.servers[server_index], identity.log_id);
        if identity.is_address_of_peer(server.get_address()) {
            tracing::warn!(
                server = server.get_address(),
                reached_index = identity.server_index,
                "reached another log server"
            );
            return server.close_link(environment);
        }
        server.identity = Some(identity);
        let identities = self.servers.iter().filter_map(|server| server.identity.as_ref());
        let report_count = identities.filter(|identity| identity.log_id == log_id).count();
        if self.log_id != Some(log_id) && is_log_corroborated(report_count, self.servers.len()) {
            self.end_session(environment, "the log has been replaced");
        }
    }

    /// Adopts the leader's addresses, which change when it restarts after the replacement of a server. If the leader is that
    /// server, only its followers can name its address.
    fn follow_moved_server(&mut self, environment: &mut dyn Environment) {
        let now = environment.get_time();
        let leader_index =
            self.session.as_ref().map_or_else(|| choose_leader(&self.servers, 0, now), Session::get_leader_index);
        let find_other_address = |server: &Server, index: usize| {
            let identity = server.identity.as_ref().filter(|it| Some(it.log_id) == self.log_id)?;
            let address = identity.servers.get(index).filter(|it| *it != self.servers[index].get_address())?;
            Some((index, address.clone()))
        };
        let leader = &self.servers[leader_index];
        let moved_server = if leader.identity.is_none() && !leader.is_reachable(now) {
            let mut followers = self.servers.iter().filter(|server| server.reported_leader == Some(leader_index));
            followers.find_map(|follower| find_other_address(follower, leader_index))
        } else {
            self.session.as_ref().and_then(|_| (0..self.servers.len()).find_map(|it| find_other_address(leader, it)))
        };
        let Some((index, address)) = moved_server else { return };
        tracing::info!(index, address, "a log server has moved");
        std::mem::replace(&mut self.servers[index], Server::new(address)).close_link(environment);
        if self.session.is_some() {
            self.start_keepalive(environment);
        }
    }

    fn start_keepalive(&self, environment: &mut dyn Environment) {
        let addresses = self.servers.iter().take(REPLICA_COUNT).map(Server::get_address).cloned().collect();
        let request =
            WriterRequest::RenewLease { log_id: self.get_committed_state().log_id, epoch: self.get_session().epoch };
        environment.set_keepalive(Some(Keepalive { addresses, message: request.into() }));
    }

    fn handle_refusal(&mut self, environment: &mut dyn Environment, record_index: u64, cause: RefusalCause) {
        let session = self.get_session_mut();
        let Some(record) = session.pipeline.get_record(record_index) else { return };
        match cause {
            // The refusal of a retransmitted fork can arrive after another fork has taken its index.
            RefusalCause::PositionNotRetained { position }
                if record.body == RecordBody::Fork && record.version.position == position =>
            {
                session.discard_fork(record_index);
                self.events.push_back(WriterEvent::ForkRefused);
            }
            RefusalCause::ChainMismatch if record.previous == session.pipeline.get_committed_state().head => {
                self.end_session(environment, "the log does not end at the last committed record");
            }
            // The leader missed an earlier record, for example because it was elected between the two.
            _ => session.schedule_retransmission(environment.get_time()),
        }
    }

    fn start_session(&mut self, environment: &mut dyn Environment, server_index: usize, epoch: u64, state: LogState) {
        tracing::info!(epoch, version = %state.head.version, "acquired the writer epoch");
        let leader_address = self.servers[server_index].get_address();
        let leader_index = state.topology.servers.iter().position(|address| address == leader_address).unwrap_or(0);
        self.close_links(environment);
        self.servers = state.topology.servers.iter().cloned().map(Server::new).collect();
        let mut session = Session::new(epoch, &state, leader_index, environment.get_time(), self.metrics.clone());
        session.is_compressing |= self.is_compression_enabled;
        self.session = Some(session);
        self.upstream_progress = UpstreamProgress::Loading;
        self.released_epoch = None;
        self.log_id = Some(state.log_id);
        self.blockage.start_epoch(state.head.index);
        self.start_keepalive(environment);
        self.leader_monitor = LeaderMonitor::default();
        self.events.push_back(WriterEvent::EpochGranted(state));
    }

    /// Stops writing and sending heartbeats, so that the lease expires. Emits `WriterEvent::Fenced`.
    pub fn end_session(&mut self, environment: &mut dyn Environment, cause: &str) {
        if self.session.is_some() {
            self.close_links(environment);
            self.discard_session(environment, cause);
        }
    }

    /// As `end_session`, but also ends the lease, so that a standby need not wait for it. Requires an epoch.
    pub fn release_epoch(&mut self, environment: &mut dyn Environment, cause: &str) {
        let epoch = self.get_session().epoch;
        // The links stay open to deliver this and to report the successor. This writer's next epoch replaces them.
        for server in &mut self.servers {
            server.send_request(environment, WriterRequest::ReleaseEpoch { epoch });
        }
        self.released_epoch = Some(epoch);
        self.discard_session(environment, cause);
    }

    /// Returns whether this writer has released its epoch, and no server has reported a newer one since.
    pub fn is_awaiting_successor(&self) -> bool {
        self.released_epoch.is_some()
    }

    fn discard_session(&mut self, environment: &mut dyn Environment, cause: &str) {
        environment.set_keepalive(None);
        let session = self.session.take().expect("the writer holds an epoch");
        tracing::warn!(epoch = session.epoch, cause, "the writer epoch has ended");
        self.catch_up_deadline = None;
        self.events.push_back(WriterEvent::Fenced(session.pipeline.get_committed_state().clone()));
    }

    /// Ends the epoch of a candidate that has not reached the log's head within `CATCH_UP_TIMEOUT`. The owner calls it at
    /// each poll in which it holds an epoch and waits for that head.
    ///
    /// If the log has gone back, the head no longer exists. Only an append or a new epoch reveals that, and an owner
    /// that is catching up appends nothing.
    pub fn enforce_catch_up_timeout(&mut self, environment: &mut dyn Environment) {
        let now = environment.get_time();
        if self.is_candidate && now >= *self.catch_up_deadline.get_or_insert(now + CATCH_UP_TIMEOUT) {
            self.end_session(environment, "the replica did not reach the log's head");
        }
    }

    fn close_links(&mut self, environment: &mut dyn Environment) {
        self.servers.iter_mut().for_each(|server| server.close_link(environment));
    }

    /// Fires timers and sends output. Returns the next deadline.
    pub fn poll(&mut self, environment: &mut dyn Environment) -> Instant {
        let idle_deadline = environment.get_time() + WRITER_HEARTBEAT_INTERVAL;
        if self.session.is_none() && !self.is_candidate {
            return idle_deadline;
        }
        self.follow_moved_server(environment);
        self.send_attestations(environment);
        for server in &mut self.servers {
            if !server.poll_request_timer(environment) || (self.session.is_none() && server.is_awaiting_response()) {
                continue;
            }
            // It is repeated, because a server with an empty disk can answer it only later.
            if let Some(log_id) = self.log_id {
                server.send_request(environment, WriterRequest::ExpectLog(log_id));
            }
            if let Some(Session { epoch, .. }) = self.session {
                let upstream = self.upstream_progress.get_state(environment.get_time());
                server.send_probe(environment, WriterRequest::Heartbeat(WriterStatus { epoch, upstream }));
            } else {
                // Only the leader grants an epoch, so a candidate asks every server.
                server.send_probe(environment, WriterRequest::AcquireEpoch { writer_name: self.config.name.clone() });
            }
        }
        let session_deadline =
            self.session.as_mut().and_then(|session| session.poll(environment, &self.config, &mut self.servers));
        self.replace_slow_leader(environment);
        let monitor_deadline = self.leader_monitor.get_deadline(environment.get_time());
        let server_deadlines = self.servers.iter().filter_map(|server| server.next_request_at);
        server_deadlines.chain(session_deadline).chain(monitor_deadline).fold(idle_deadline, Instant::min)
    }

    /// Answers the probes that arrived before both the owner's observation and a heartbeat that a quorum has answered.
    /// Without that heartbeat, another writer may have newer commits, or follow a newer primary.
    fn send_attestations(&mut self, environment: &mut dyn Environment) {
        let Some(Session { epoch, quorum_contacted_at, .. }) = self.session else { return };
        let UpstreamProgress::Reached { version, observed_at } = self.upstream_progress else { return };
        let verified_at = observed_at.min(quorum_contacted_at);
        for server in &mut self.servers {
            if let Some((link, attestation)) =
                server.get_link().zip(server.reader_probes.take_attestation(version, verified_at))
            {
                environment.send_message(link, WriterRequest::Attestation { epoch, attestation }.into());
            }
        }
    }

    fn replace_slow_leader(&mut self, environment: &mut dyn Environment) {
        let Some(voters) = self.servers.first_chunk::<REPLICA_COUNT>() else { return };
        let now = environment.get_time();
        let mut voters = voters.each_ref().map(|server| server.get_health(now));
        let (leader_index, request_delay) = match &self.session {
            Some(session) => (session.get_leader_index(), session.get_request_delay(now)),
            None => {
                // A candidate's probe may wait for a commit, and it cannot compare that with the followers' disks.
                voters.iter_mut().for_each(|voter| voter.link_delay = voter.link_delay.saturating_sub(WRITER_LEASE));
                (choose_leader(&self.servers, 0, now), Duration::ZERO)
            }
        };
        if let Some(successor_index) = self.leader_monitor.poll_takeover(&voters, leader_index, request_delay, now) {
            tracing::info!(leader_index, successor_index, ?request_delay, ?voters, "the log's leader is slow");
            let request = WriterRequest::ReplaceLeader { epoch: self.get_epoch(), leader_index };
            self.servers[successor_index].send_request(environment, request);
        }
    }
}

/// These methods require an epoch, and panic without one.
impl LogWriter {
    fn get_session(&self) -> &Session {
        self.session.as_ref().expect("the writer holds an epoch")
    }

    fn get_session_mut(&mut self) -> &mut Session {
        self.session.as_mut().expect("the writer holds an epoch")
    }

    /// Returns the newest version, committed or not.
    pub fn get_version(&self) -> Version {
        self.get_session().get_version()
    }

    pub fn get_committed_state(&self) -> &LogState {
        self.get_session().pipeline.get_committed_state()
    }

    /// Returns a position below which the log would refuse a fork. Its actual limit may be higher by one heartbeat.
    pub fn get_oldest_position(&self) -> u64 {
        self.get_session().oldest_position.min(self.get_committed_state().head.version.position)
    }

    /// Returns whether a reader has waited for a version above the log's head during this epoch.
    pub fn is_later_version_awaited(&self) -> bool {
        self.get_session().is_later_version_awaited
    }

    /// Returns whether everything that was added is committed.
    pub fn is_flushed(&self) -> bool {
        self.get_session().pipeline.get_record_count() == 0
            && self.get_version() == self.get_committed_state().head.version
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.get_session().get_buffered_bytes()
    }

    /// Returns whether the owner may add another commit. The buffer exceeds its limit by at most one commit.
    pub fn has_capacity(&self) -> bool {
        self.get_buffered_bytes() < self.config.buffer_bytes_max
    }

    /// Returns whether a large record that does not fit on the log's disks blocks all later ones. Only the end of the epoch
    /// discards it.
    pub fn has_oversized_record(&self, now: Instant) -> bool {
        self.get_session().pipeline.has_oversized_record(&self.servers, now)
    }

    /// Returns since when a record or a confirmation has been waiting without progress.
    pub fn get_waiting_since(&self) -> Option<Instant> {
        self.get_session().waiting_since
    }

    /// Starts a commit at `position`, which must be above the newest. All its changes must follow before `poll`,
    /// unless `set_commit_incomplete` is called.
    pub fn add_commit(&mut self, position: u64) -> Version {
        self.get_session_mut().add_commit(position)
    }

    /// While `is_incomplete` holds, `poll` seals no record, so a large commit can be added across several polls.
    /// Its parts are replicated meanwhile.
    pub fn set_commit_incomplete(&mut self, is_incomplete: bool) {
        self.get_session_mut().is_commit_incomplete = is_incomplete;
    }

    /// Adds a change to the newest commit.
    pub fn add_change(&mut self, stream: StreamId, change: Change<'_>) {
        self.get_session_mut().add_change(stream, change);
    }

    /// Replaces the application at `position`, which is 0 in the first record and otherwise above the newest position.
    pub fn add_deploy(&mut self, environment: &dyn Environment, position: u64, application: Bytes) -> Version {
        let version = Version::new(self.get_version().timeline, position);
        self.get_session_mut().add_control_record(environment, version, RecordBody::Deploy(application));
        version
    }

    /// Returns the timeline of the next fork. A quorum that has restarted may have lost forks, whose timelines are all below
    /// the log's restart number.
    pub fn get_next_timeline(&self) -> u32 {
        let restart_timeline = u32::try_from(get_restart_number(self.get_session().epoch)).unwrap_or(0);
        restart_timeline.max(self.get_version().timeline + 1)
    }

    /// Starts the timeline `fork.timeline` from `fork.position`. If that is below the newest position, the log may
    /// refuse it: add nothing more until `is_flushed` holds.
    pub fn add_fork(&mut self, environment: &dyn Environment, fork: Version) {
        let version = self.get_version();
        assert!(fork.timeline > version.timeline && fork.position <= version.position, "fork {fork} of {version}");
        self.get_session_mut().add_control_record(environment, fork, RecordBody::Fork);
    }

    /// Sends [`WriterRequest::DropTables`] for the committed application. No later one may have any of `tables`.
    pub fn report_dropped_tables(&self, environment: &mut dyn Environment, tables: Vec<TableId>) {
        let application = self.get_committed_state().application.as_ref();
        let Some(application) = application.filter(|_| !tables.is_empty()) else { return };
        let request = WriterRequest::DropTables { application_checksum: xxh3_64(application), tables };
        for link in self.servers.iter().filter_map(|server| server.get_link()) {
            environment.send_message(link, request.clone().into());
        }
    }

    /// Returns an id for `is_confirmed`.
    pub fn request_confirmation(&mut self) -> u64 {
        self.get_session_mut().request_confirmation()
    }

    /// Returns whether a quorum has confirmed the epoch after the call that returned `confirmation_id`.
    pub fn is_confirmed(&self, confirmation_id: u64) -> bool {
        confirmation_id <= self.get_session().get_confirmed_id()
    }
}
