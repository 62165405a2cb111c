//! The log server's state machine: routes messages to the services and orders the work of a poll.

use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId, Node};
use livejoin_data::StreamId;
use livejoin_progress::Version;
use livejoin_protocol::Message;
use livejoin_protocol::reader::{ReaderRequest, ReaderResponse};
use livejoin_protocol::record::LogId;
use livejoin_protocol::replication::{CopyOutcome, ReplicationMessage};
use livejoin_protocol::timing::CONSENSUS_TICK_INTERVAL;
use livejoin_protocol::versioning::{ProtocolVersion, read_application_version};
use livejoin_protocol::writer::WriterResponse;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::consensus::{
    CleanStop, Command, Confirmations, Consensus, DurableHead, Peers, RecordLog, Recovery, Waiter,
    answer_report_request,
};
use crate::replica::LogReplica;
use crate::service::{
    Admission, CopyTask, Feeds, FetchTask, LoadTask, PartReport, ReadTask, Reads, Repair, Retention, Writers,
};
use crate::shared_disk::SharedDisk;
use crate::storage::{Event, Storage, open_for_rebuild, open_storage};
use crate::{Disk, LogConfig, LogError, LogMetrics};

pub struct LogServer {
    disk: SharedDisk,
    /// Whether this learner waits for its disk jobs, after which it starts over. It handles no input meanwhile.
    is_rebuild_due: bool,
    replica: LogReplica,
    /// Present until the restart rule is satisfied.
    recovery: Option<Recovery>,
    writers: Writers,
    feeds: Feeds,
    reads: Reads,
    repair: Repair,
    retention: Retention,
    /// The highest version of the `AdvanceLog` requests since the last poll.
    requested_version: Option<Version>,
    /// The commit index that the next round starts by applying. A server that is the first to see a commit lets its links take the
    /// notices before, since applying a record and encoding the readers' batches takes as long as a hop.
    deferred_committed_index: Option<u64>,
    next_tick_at: Option<Instant>,
    is_in_contact: bool,
    /// Whether a journal write has exceeded `JOURNAL_WRITE_TIMEOUT` and not ended.
    is_disk_unresponsive: bool,
    /// The ticks for which a draining server still tries to hand over its leadership.
    drain_tick_count: Option<u32>,
    /// Whether a draining voter has journaled its `CleanStop`. It then handles no input and sends nothing.
    is_stopped: bool,
    failure: Option<LogError>,
}

const DRAIN_TICK_COUNT: u32 = 20;
/// A server is not ready beyond this, since commits would stop without one of the others.
const JOURNAL_WRITE_TIMEOUT: Duration = Duration::from_secs(5);

impl LogServer {
    /// Reads `disk`, blocking until that is done. `random` must differ between starts, and outside a simulation must
    /// be cryptographically secure, because it yields the id of a new log.
    pub fn open(
        config: LogConfig,
        disk: impl Disk + Sync + 'static,
        metrics: LogMetrics,
        random: &mut impl Rng,
    ) -> Result<Self, LogError> {
        config.validate()?;
        let incarnation = random.random();
        let disk = SharedDisk::new(disk);
        let (storage, log) = open_storage(Box::new(disk.clone()), &config, &metrics, incarnation)?;
        Ok(Self::new(config, disk, metrics, storage, log, incarnation, LogId(random.random())))
    }

    fn new(
        config: LogConfig,
        disk: SharedDisk,
        metrics: LogMetrics,
        storage: Storage,
        log: RecordLog,
        incarnation: u64,
        new_log_id: LogId,
    ) -> Self {
        let durable_head = (!config.is_voter()).then(|| DurableHead::new(log.get_state().head.index));
        let (consensus, peers) = (Consensus::new(log, &config), Peers::new(&config, incarnation));
        let admission = Admission::new(&config);
        let recovery = Recovery::new(&storage, &config, consensus.get_log().get_last_id());
        let confirmations = Confirmations::new(incarnation);
        Self {
            disk,
            is_rebuild_due: false,
            replica: LogReplica {
                config,
                metrics,
                storage,
                consensus,
                peers,
                admission,
                confirmations,
                durable_head,
                is_registered: false,
                probes: Default::default(),
                writer_status: None,
                rejected_links: Vec::new(),
            },
            recovery: Some(recovery),
            writers: Writers::new(new_log_id),
            feeds: Feeds::default(),
            reads: Reads::default(),
            repair: Repair::default(),
            retention: Retention::default(),
            requested_version: None,
            deferred_committed_index: None,
            next_tick_at: None,
            is_in_contact: false,
            is_disk_unresponsive: false,
            drain_tick_count: None,
            is_stopped: false,
            failure: None,
        }
    }

    /// Replaces this learner by an empty one with another incarnation, as if it had restarted without its checkpoint.
    ///
    /// One that has joined first restarts with its files, and repeats the check: until the leader knows of a new incarnation, it may
    /// count parts that the old one has acknowledged.
    fn start_rebuild(&mut self, environment: &mut dyn Environment) -> Result<(), LogError> {
        let (config, disk, metrics) = (self.replica.config.clone(), self.disk.clone(), self.replica.metrics.clone());
        let mut random = StdRng::seed_from_u64(self.replica.peers.own_incarnation);
        let incarnation = random.random();
        let (storage, log) = if self.replica.consensus.is_started() {
            open_storage(Box::new(disk.clone()), &config, &metrics, incarnation)?
        } else {
            let (mut storage, log) =
                open_for_rebuild(Box::new(disk.clone()), &config, &metrics, incarnation, LogError::LostRecords)?;
            // The files of an unidentified directory are retained. They may be the last copy of the lost commits.
            storage.identity = None;
            (storage, log)
        };
        let links = self.replica.peers.list_links().chain(self.writers.list_links()).chain(self.feeds.list_links());
        links.for_each(|link| environment.close_link(link));
        // A learner never creates a log, so the id need not be secret.
        *self = Self::new(config, disk, metrics, storage, log, incarnation, LogId(random.random()));
        Ok(())
    }

    /// Returns the error that has stopped the server, such as a full disk. It then ignores all input, and its process
    /// should exit: after a failed write, only a restart can establish what is durable.
    pub fn get_failure(&self) -> Option<&LogError> {
        self.failure.as_ref()
    }

    pub fn is_leader(&self) -> bool {
        self.failure.is_none() && self.replica.consensus.is_leader()
    }

    /// Returns the file name and the offset of each live block of `stream`, for fault injection.
    pub fn list_block_locations(&self, stream: StreamId) -> Vec<(String, u64)> {
        self.replica.storage.list_block_locations(stream)
    }

    fn handle_reader_request(&mut self, environment: &mut dyn Environment, link: LinkId, request: ReaderRequest) {
        let Self { replica, feeds, reads, .. } = self;
        let key = feeds.register_reader(link);
        match request {
            ReaderRequest::OpenFeed { resume, streams } => {
                feeds.open_feed(replica, key, resume);
                feeds.follow_streams(key, streams);
            }
            ReaderRequest::Follow { request_id, streams } => {
                feeds.flush_progress(environment, replica, key);
                feeds.follow_streams(key, streams);
                feeds.acknowledge_follow(environment, key, request_id);
            }
            ReaderRequest::HoldRetention { index } => self.retention.hold_record(index, environment.get_time()),
            ReaderRequest::AwaitVersion { version } => feeds.await_version(key, version),
            ReaderRequest::Probe(probe) => feeds.add_probe(replica, key, probe),
            ReaderRequest::Unfollow { streams } => feeds.remove_streams(key, streams),
            ReaderRequest::PushParts { streams, after_index } => feeds.push_streams(key, streams, after_index),
            ReaderRequest::FetchParts { ids } => {
                reads.add_task(replica, link, ReadTask::Fetch(FetchTask::new(ids, false)))
            }
            ReaderRequest::LoadStreams { request_id, streams, as_of, changes_through, record_index } => {
                let task = LoadTask::new(request_id, streams, as_of, changes_through, record_index);
                reads.add_task(replica, link, ReadTask::Load(task));
            }
            ReaderRequest::LoadChanges { request_id, streams, as_of, record_index } => {
                let task = LoadTask::for_changes(request_id, streams, as_of, record_index);
                reads.add_task(replica, link, ReadTask::Load(task));
            }
            ReaderRequest::PauseLoads { is_paused } => reads.set_loads_paused(link, is_paused),
            ReaderRequest::CancelLoad { request_id } => reads.cancel_load(link, request_id),
            ReaderRequest::ConfirmHead { request_id } => {
                replica.request_confirmation(link, Waiter::Head { request_id })
            }
            ReaderRequest::AdvanceLog { version } => self.requested_version = self.requested_version.max(Some(version)),
            ReaderRequest::RequestFork { timeline } => feeds.lost_timeline = feeds.lost_timeline.max(Some(timeline)),
        }
        if feeds.is_over_limit(key) {
            replica.reject_link(link, "it follows too many streams");
        }
    }

    fn handle_hello(&mut self, environment: &mut dyn Environment, link: LinkId, server_index: usize, incarnation: u64) {
        let replica = &mut self.replica;
        if server_index >= replica.config.topology.servers.len() || server_index == replica.config.server_index {
            return replica.reject_link(link, &format!("its server index {server_index} is not that of a peer"));
        }
        if replica.peers.has_other_process(server_index, incarnation) {
            return replica
                .reject_link(link, &format!("another process answers at the address of server {server_index}"));
        }
        let (previous_link, has_restarted) = replica.peers.handle_hello(link, server_index, incarnation);
        replica.rejected_links.extend(previous_link.filter(|previous_link| *previous_link != link));
        if has_restarted {
            replica.consensus.handle_peer_restart(server_index);
        }
        replica.maintain_links(environment);
    }

    fn handle_peer_request(
        &mut self,
        environment: &mut dyn Environment,
        link: LinkId,
        sender: usize,
        request: ReplicationMessage,
    ) {
        let Self { replica, reads, .. } = self;
        let withholds_reports = replica.is_log_lost() && !replica.config.accepts_data_loss;
        match request {
            ReplicationMessage::Ping { log_id, registry } => {
                let is_same_log = log_id.zip(replica.get_log_id()).is_none_or(|(peer_id, own_id)| peer_id == own_id);
                if let Some(registry) = registry.filter(|_| is_same_log) {
                    replica.merge_registry(registry);
                }
                replica.send_pong(environment, link);
            }
            ReplicationMessage::Raft { .. } | ReplicationMessage::EntryDurable(_)
                if replica.peers.get_incarnation(sender).is_none() => {}
            ReplicationMessage::Raft { recipient_incarnation, payload } => {
                if recipient_incarnation == replica.peers.own_incarnation {
                    replica.consensus.skip_trimmed_entries(sender, &replica.peers);
                    let accepts_parts = !replica.storage.is_flush_behind() && !replica.storage.is_full();
                    replica.consensus.handle_message(sender, &payload, accepts_parts, environment.get_time());
                }
            }
            ReplicationMessage::EntryDurable(id) => replica.consensus.handle_durability_report(sender, id),
            ReplicationMessage::RequestReport { after: None } if withholds_reports => {}
            // The peer repeats a request for entries only on a new link.
            ReplicationMessage::RequestReport { .. } if withholds_reports => replica.rejected_links.push(link),
            ReplicationMessage::RequestReport { after } => {
                environment.send_message(link, answer_report_request(replica, after).into());
            }
            ReplicationMessage::FetchParts { ids } => {
                reads.add_task(replica, link, ReadTask::Fetch(FetchTask::new(ids, true)))
            }
            ReplicationMessage::CopyShard { request_id, gap, after_stream } => {
                reads.add_task(replica, link, ReadTask::Copy(CopyTask::new(request_id, gap, after_stream)));
            }
            ReplicationMessage::ContinueCopy { request_id } => {
                if !reads.resume_copy(link, request_id) {
                    let outcome = CopyOutcome::Unavailable;
                    environment.send_message(link, ReplicationMessage::CopyEnded { request_id, outcome }.into());
                }
            }
            ReplicationMessage::PartsStored { .. } if !replica.consensus.has_follower(sender) => {}
            ReplicationMessage::PartsStored { record_index, digest } => {
                self.writers.handle_part_report(PartReport {
                    server_index: sender,
                    link: Some(link),
                    record_index,
                    digest,
                });
            }
            _ => replica.reject_link(link, "it sent a response where a request is expected"),
        }
    }

    fn handle_peer_response(&mut self, link: LinkId, sender: usize, response: ReplicationMessage) {
        let Self { replica, recovery, repair, .. } = self;
        match response {
            ReplicationMessage::Pong { progress, incarnation, available_bytes, is_reclaiming_space } => {
                replica.admission.handle_report(sender, available_bytes, is_reclaiming_space);
                replica.peers.set_progress(sender, progress);
                replica.peers.set_answering_incarnation(sender, incarnation);
            }
            ReplicationMessage::Report { report, catch_up } => {
                if let Some(recovery) = recovery {
                    recovery.handle_report(replica, sender, *report, catch_up);
                }
            }
            ReplicationMessage::FetchedParts { parts, expired, is_last } => {
                repair.handle_parts(replica, link, parts, expired, is_last);
            }
            ReplicationMessage::CopyFragment { request_id, bytes } => repair.handle_fragment(request_id, &bytes),
            ReplicationMessage::CopyEnded { request_id, outcome } => {
                repair.handle_copy_ended(replica, request_id, outcome)
            }
            _ => replica.reject_link(link, "it sent a request where a response is expected"),
        }
    }

    fn close_rejected_links(&mut self, environment: &mut dyn Environment) {
        for link in std::mem::take(&mut self.replica.rejected_links) {
            environment.close_link(link);
            self.handle_link_closed(environment, link);
        }
    }

    /// Returns whether more work is possible at once.
    fn run_poll(&mut self, environment: &mut dyn Environment, is_tick: bool) -> Result<bool, LogError> {
        self.is_rebuild_due |= self.recovery.as_ref().is_some_and(|recovery| recovery.is_rebuild_due(&self.replica));
        if self.is_rebuild_due {
            if !self.disk.has_unfinished_jobs() && self.drain_tick_count.is_none() {
                self.start_rebuild(environment)?;
            }
            return Ok(false);
        }
        let (now, replica) = (environment.get_time(), &mut self.replica);
        if self.recovery.is_none() && replica.is_superseded() {
            return Err(LogError::Superseded { server_index: replica.config.server_index });
        }
        let is_maintenance_due = replica.storage.finish_jobs(replica.consensus.get_log_mut(), now)?;
        if self.is_stopped {
            replica.storage.start_final_write(now);
            return Ok(false);
        }
        replica.admission.update_estimates(&replica.storage, &replica.peers, &replica.config, now);
        if replica.consensus.needs_confirmation() {
            self.recovery.get_or_insert_default();
        }
        if is_tick {
            self.handle_tick(environment);
        }
        if let Some(recovery) = &mut self.recovery
            && recovery.poll(environment, &mut self.replica)?
        {
            tracing::info!(last_entry = ?self.replica.get_log().get_last_id(), "caught up with the other log servers");
            if !self.replica.consensus.is_started() {
                self.replica.consensus.start(&self.replica.config);
            }
            self.recovery = None;
        }
        self.writers.acknowledge_parts(environment, &self.replica);
        self.run_consensus(environment)?;
        self.writers.discard_abandoned_parts(&mut self.replica);
        if self.has_handed_over()
            && let Some(clean_stop) = self.plan_clean_stop()
        {
            self.replica.record_event(Event::Stopped(clean_stop));
            self.replica.storage.start_final_write(now);
            self.is_stopped = true;
            return Ok(false);
        }

        let Self { replica, feeds, reads, repair, .. } = self;
        let has_work = feeds.send_batches(environment, replica, is_tick) | reads.poll(environment, replica)?;
        if replica.consensus.is_started() {
            replica.limit_missing_parts();
            repair.poll(environment, replica)?;
            let is_complete = repair.is_complete(replica);
            if let Some(log_id) = replica.get_state().log_id.filter(|_| is_complete) {
                replica.storage.finish_rebuild(log_id);
            }
            replica.storage.scrub_files(replica.consensus.get_log_mut(), is_complete, now)?;
            if is_tick || is_maintenance_due {
                replica.storage.start_maintenance(replica.consensus.get_log(), repair.is_copying(), now);
            }
        }
        replica.storage.start_writes(replica.consensus.get_log(), now);
        self.is_in_contact = replica.consensus.is_in_contact(now);
        self.is_disk_unresponsive = replica.storage.journal.get_running_write_duration(now) >= JOURNAL_WRITE_TIMEOUT;
        self.relay_reader_requests(environment);
        self.close_rejected_links(environment);
        Ok(has_work || self.deferred_committed_index.is_some() || self.replica.consensus.has_work())
    }

    fn has_handed_over(&self) -> bool {
        self.drain_tick_count.is_some_and(|tick_count| tick_count == 0 || !self.is_leader())
    }

    /// Returns the other voters that count as answering, unless this server is no voter or has not joined.
    fn list_witness_candidates(&self) -> impl Iterator<Item = usize> {
        let LogReplica { config, peers, .. } = &self.replica;
        let has_joined = config.is_voter() && self.recovery.is_none();
        (0..config.get_voter_count()).filter(move |index| has_joined && peers.get_live_link(*index).is_some())
    }

    /// The witness must have responded during the drain, since a silent voter counts as answering until a ping is overdue.
    fn plan_clean_stop(&self) -> Option<CleanStop> {
        let LogReplica { config, storage, peers, .. } = &self.replica;
        let witness_index = self.list_witness_candidates().find(|index| peers.has_responded(*index))?;
        Some(CleanStop { process: storage.registry.processes[config.server_index], witness_index })
    }

    fn handle_tick(&mut self, environment: &mut dyn Environment) {
        let Self { replica, writers, .. } = self;
        replica.maintain_links(environment);
        self.recovery.iter_mut().for_each(|recovery| recovery.request_reports(environment, replica));
        replica.consensus.handle_tick();
        replica.persist_deferred_entries();
        replica.trim_entries();
        self.repair.handle_tick(replica);
        writers.is_later_version_awaited = self.feeds.is_later_version_awaited(replica.get_state().head.version);
        writers.request_dropped_parts(replica);
        writers.answer_partial_requests(environment, replica);
        writers.update_leadership(environment, replica);
        let (retention, now) = (replica.config.retention, environment.get_time());
        self.retention.ensure_started(&replica.storage.retention_progress, retention, now);
        let horizon = self.retention.find_horizon(replica.get_state(), retention, now);
        // A server that has not joined may yet refuse its directory, and must then leave it unchanged.
        if self.recovery.is_none()
            && let Some(progress) = self.retention.take_due_progress(retention, now)
        {
            replica.storage.save_retention_progress(progress);
        }
        horizon.into_iter().for_each(|horizon| writers.advance_horizon(replica, horizon));
        if let Some(tick_count) = &mut self.drain_tick_count {
            let is_transferring = replica.consensus.is_leader() && replica.consensus.transfer_leadership();
            *tick_count = if is_transferring { tick_count.saturating_sub(1) } else { 0 };
        }
        self.update_gauges();
    }

    fn run_consensus(&mut self, environment: &mut dyn Environment) -> Result<(), LogError> {
        let Self { replica, writers, .. } = self;
        replica.confirmations.start_round(&mut replica.consensus, environment.get_time());
        // Before entries of another leader are applied: they may grant the epoch number that a writer here awaits.
        writers.update_leadership(environment, replica);
        if let Some(committed_index) = self.deferred_committed_index.take() {
            self.apply_entries(environment, committed_index)?;
        }

        let Self { replica, writers, feeds, .. } = self;
        writers.append_stored_records(replica);
        let decisions = replica.consensus.run_round(environment, &mut replica.storage, &replica.peers)?;
        if decisions.is_snapshot_installed {
            feeds.handle_snapshot_installed();
        }
        writers.announce_records(environment, replica);
        if decisions.is_commit_early {
            writers.announce_early_commit(environment, replica);
        }
        if decisions.committed_index > 0 && (decisions.is_commit_early || writers.get_tail_epoch().is_some()) {
            self.deferred_committed_index = Some(decisions.committed_index);
        } else {
            self.apply_entries(environment, decisions.committed_index)?;
        }

        let Self { replica, writers, feeds, .. } = self;
        writers.update_leadership(environment, replica);
        let (head, current_epoch) = (replica.get_state().head, replica.get_state().writer_epoch);
        let (log, is_epoch_settled) = (replica.consensus.get_log(), writers.get_tail_epoch() == Some(current_epoch));
        for (link, waiter) in replica.confirmations.take_confirmed(decisions.read_states, log, is_epoch_settled) {
            match waiter {
                Waiter::Feed => feeds.handle_confirmation(link),
                Waiter::Head { request_id } => {
                    let key = feeds.register_reader(link);
                    feeds.await_version(key, head.version);
                    environment.send_message(link, ReaderResponse::HeadConfirmed { request_id, head }.into());
                }
                Waiter::Epoch { epoch, .. } if epoch != current_epoch => {
                    environment.send_message(link, WriterResponse::Fenced { epoch: current_epoch }.into());
                }
                Waiter::Epoch { request_id: Some(request_id), .. } => {
                    environment.send_message(link, WriterResponse::EpochConfirmed { request_id }.into());
                }
                Waiter::Epoch { request_id: None, .. } => {}
            }
        }
        Ok(())
    }

    fn apply_entries(&mut self, environment: &mut dyn Environment, committed_index: u64) -> Result<(), LogError> {
        let Self { replica, writers, feeds, .. } = self;
        let applied_index = replica.get_log().get_applied_id().index;
        for _ in applied_index..committed_index {
            let entry =
                replica.consensus.get_log_mut().apply_next_entry(&mut replica.storage.parts, &replica.config)?;
            let Some(command) = entry.command else { continue };
            if let Command::GrantEpoch { .. } | Command::GrantEpochAbove(_) = &command {
                writers.announce_epoch(environment, replica);
            } else if let Command::Append(record) = &command {
                replica.metrics.applied_records.inc();
                replica.metrics.orphan_parts.inc_by(entry.orphan_count as u64);
                feeds.add_record(environment, replica, record);
                replica.limit_missing_parts();
            }
        }
        if committed_index > applied_index {
            replica.storage.journal.note_applied_index(committed_index);
        }
        Ok(())
    }

    fn relay_reader_requests(&mut self, environment: &mut dyn Environment) {
        let version = self.requested_version.take().filter(|version| self.replica.get_state().head.version <= *version);
        let advance_request = version.map(|version| WriterResponse::AdvanceRequested { version });
        let fork_request = self.feeds.lost_timeline.take().map(|timeline| WriterResponse::ForkRequested { timeline });
        for request in advance_request.iter().chain(&fork_request) {
            self.writers.notify_active_writer(environment, &self.replica, request);
        }
    }

    fn update_gauges(&self) {
        let LogReplica { metrics, storage, consensus, .. } = &self.replica;
        let state = self.replica.get_state();
        metrics.is_leader.set(consensus.is_leader().into());
        metrics.term.set(consensus.get_term() as i64);
        metrics.writer_epoch.set(state.writer_epoch as i64);
        metrics.head_index.set(state.head.index as i64);
        metrics.horizon_index.set(state.horizon.index as i64);
        metrics.readers.set(self.feeds.get_reader_count() as i64);
        metrics.missing_parts.set(storage.parts.get_missing_count() as i64);
        metrics.shard_gaps.set(storage.parts.get_gaps().len() as i64);
        metrics.available_disk_bytes.set(storage.get_available_bytes().try_into().unwrap_or(i64::MAX));
        metrics.buffered_bytes.set(storage.get_buffered_bytes() as i64);
    }
}

impl Node for LogServer {
    fn handle_message(&mut self, environment: &mut dyn Environment, link: LinkId, message: Message) {
        match message {
            _ if self.failure.is_some() || self.is_stopped || self.is_rebuild_due => environment.close_link(link),
            Message::WriterRequest(request) => {
                self.writers.handle_request(environment, &mut self.replica, link, request)
            }
            Message::ReaderRequest(request) => self.handle_reader_request(environment, link, request),
            Message::Replication(ReplicationMessage::Hello { server_index, recipient_index, .. })
                if recipient_index != self.replica.config.server_index =>
            {
                let cause = format!("server {server_index} expects server {recipient_index} at this server's address");
                self.replica.reject_link(link, &cause);
                self.recovery.iter_mut().for_each(|recovery| recovery.report_conflict(cause.clone()));
            }
            Message::Replication(ReplicationMessage::Hello { server_index, incarnation, .. }) => {
                self.handle_hello(environment, link, server_index, incarnation);
            }
            Message::Replication(message) => {
                if let Some(sender) = self.replica.peers.find_requester(link) {
                    self.handle_peer_request(environment, link, sender, message);
                } else if let Some(sender) = self.replica.peers.note_response(link, environment.get_time()) {
                    self.handle_peer_response(link, sender, message);
                } else {
                    self.replica.reject_link(link, "it did not start with Hello");
                }
            }
            _ => self.replica.reject_link(link, "it sent a message for another role"),
        }
        self.close_rejected_links(environment);
    }

    fn handle_link_closed(&mut self, environment: &mut dyn Environment, link: LinkId) {
        self.replica.peers.handle_link_closed(link, environment.get_time());
        self.replica.confirmations.handle_link_closed(link);
        self.writers.handle_link_closed(&self.replica, link, environment.get_time());
        self.feeds.handle_link_closed(link);
        self.reads.handle_link_closed(link);
    }

    fn poll(&mut self, environment: &mut dyn Environment) -> Instant {
        let now = environment.get_time();
        // One tick at most, so that a pause of this process does not look like silence of the others.
        let is_tick = self.next_tick_at.is_none_or(|time| time <= now);
        self.next_tick_at.take_if(|_| is_tick);
        let next_tick_at = *self.next_tick_at.get_or_insert(now + CONSENSUS_TICK_INTERVAL);
        if self.failure.is_some() {
            return next_tick_at;
        }
        match self.run_poll(environment, is_tick) {
            Ok(true) => return now,
            Ok(false) => {}
            Err(error) => self.failure = Some(error),
        }
        [self.reads.get_deadline(), self.feeds.get_deadline()].into_iter().flatten().fold(next_tick_at, Instant::min)
    }

    fn is_ready(&self) -> bool {
        self.failure.is_none()
            && self.is_in_contact
            && !self.is_disk_unresponsive
            && self.repair.is_complete(&self.replica)
    }

    fn get_application_version(&self) -> Option<ProtocolVersion> {
        read_application_version(self.replica.get_state().application.as_ref()?)
    }

    fn start_draining(&mut self, _environment: &mut dyn Environment) {
        self.drain_tick_count = Some(DRAIN_TICK_COUNT);
        self.replica.peers.forget_responses();
    }

    fn is_drained(&self) -> bool {
        let journal = &self.replica.storage.journal;
        if self.is_stopped {
            return journal.durable_sequence == journal.queued_sequence;
        }
        self.has_handed_over() && self.list_witness_candidates().next().is_none()
    }

    fn get_status(&self, _environment: &dyn Environment) -> serde_json::Value {
        let LogReplica { config, metrics, storage, consensus, .. } = &self.replica;
        let state = self.replica.get_state();
        serde_json::json!({
            "server_index": config.server_index,
            "log_tag": state.log_id.map(LogId::compute_tag),
            "shard_count": config.topology.shard_count,
            "is_voter": config.is_voter(),
            "is_leader": self.is_leader(),
            "leader_index": consensus.get_leader_index(),
            "term": consensus.get_term(),
            "is_in_contact": self.is_in_contact,
            "is_disk_unresponsive": self.is_disk_unresponsive,
            "recovery": self.recovery.as_ref().map(|recovery| recovery.get_status(config)),
            "is_rebuilding": storage.quarantine.is_rebuilding(),
            "failure": self.failure.as_ref().map(LogError::to_string),
            "writer_epoch": state.writer_epoch,
            "writer_name": state.writer_name,
            "head_index": state.head.index,
            "version": state.head.version,
            "oldest_retained_version": state.horizon.version,
            "reader_count": self.feeds.get_reader_count(),
            "missing_part_count": storage.parts.get_missing_count(),
            "shard_gap_count": storage.parts.get_gaps().len(),
            "is_out_of_disk_space": self.replica.admission.is_refusing_commits() || self.writers.is_dropping_parts(),
            "data_file_bytes": metrics.data_file_bytes.get(),
        })
    }
}
