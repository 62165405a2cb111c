//! The primary's state machine.
//!
//! A primary starts as a standby, whose replica follows the log. Once loaded it requests the writer epoch. With an
//! epoch it catches up to exactly the log's head, detaches the replica and becomes active. When the epoch ends, it
//! undoes what is not known to be committed and follows the log again. It keeps no local state.

mod control;
mod requests;

use std::sync::Arc;
use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId, Node};
use livejoin_data::Schema;
use livejoin_protocol::record::{LogState, RecordPoint};
use livejoin_protocol::{Address, Message};
use livejoin_reader::ReaderConfig;
use livejoin_sql::ApplicationSource;
use livejoin_writer::{LogWriter, Replica, ReplicaWorkers, SYSTEM_TABLE, WriterConfig, WriterEvent};
use serde_json::json;

use self::control::Barrier;
use crate::directory::Directory;
use crate::executor::Executor;
use crate::queue::{Completion, RequestQueue};
use crate::{PrimaryMetrics, Request, Response};

/// Together with one transaction, this stays below the size limit of a message.
const UNCOMMITTED_BYTES_MAX: usize = 48 << 20;

const READER_PENDING_BYTES_MAX: usize = 512 << 20;

/// A standby with an edited directory reports ready only after this time, in which it usually becomes active and
/// deploys the directory. Otherwise another primary is active, and the standby is ready without the deploy.
const DIRECTORY_DEPLOY_TIMEOUT: Duration = Duration::from_secs(3);

const NO_QUORUM: &str = "the log has no quorum";

#[derive(Clone, Debug)]
pub struct PrimaryConfig {
    /// Unique among the primaries of a log, and stable across restarts.
    pub name: String,
    pub log_servers: Vec<Address>,
    /// The contents of the application directory.
    pub application: ApplicationSource,
    pub seed: u64,
    /// The minimum time between commit records.
    pub commit_interval: Duration,
    /// Requests get `ApiError::Unavailable` once the log has made no progress for this long.
    pub quorum_timeout: Duration,
    /// The time between loading the rows and the first request for the epoch.
    pub standby_delay: Duration,
    /// The committed changes that a rewind can undo in memory. A longer rewind reloads streams from the log.
    pub undo_bytes_max: usize,
}

impl PrimaryConfig {
    pub const DEFAULT_COMMIT_INTERVAL: Duration = Duration::from_millis(3);
    pub const DEFAULT_QUORUM_TIMEOUT: Duration = Duration::from_secs(5);
    pub const DEFAULT_UNDO_BYTES_MAX: usize = 128 << 20;

    pub fn new(name: String, log_servers: Vec<Address>, application: ApplicationSource, seed: u64) -> Self {
        Self {
            name,
            log_servers,
            application,
            seed,
            commit_interval: Self::DEFAULT_COMMIT_INTERVAL,
            quorum_timeout: Self::DEFAULT_QUORUM_TIMEOUT,
            standby_delay: Duration::ZERO,
            undo_bytes_max: Self::DEFAULT_UNDO_BYTES_MAX,
        }
    }
}

/// Exists while the writer holds an epoch and the replica is detached.
struct Active {
    executor: Executor,
    barrier: Option<Barrier>,
    is_advance_requested: bool,
    /// Whether the log has made no progress for `PrimaryConfig::quorum_timeout`.
    is_stalled: bool,
}

/// `Caller` identifies a request in its response.
pub struct Primary<Caller = u64> {
    config: PrimaryConfig,
    writer: LogWriter,
    replica: Replica,
    directory: Directory,
    queue: RequestQueue<Caller>,
    active: Option<Active>,
    /// The highest timeline for which a log server has requested a fork in this epoch, or 0.
    lost_timeline: u32,
    /// When to start requesting the epoch. `None` until the replica has been loaded once.
    candidacy_at: Option<Instant>,
    /// Set while this primary leaves the epoch to a standby after a failover.
    handover_deadline: Option<Instant>,
    is_ready: bool,
    is_draining: bool,
    metrics: PrimaryMetrics,
}

impl<Caller> Primary<Caller> {
    pub fn new(config: PrimaryConfig, metrics: PrimaryMetrics) -> Self {
        let PrimaryConfig { name, log_servers, application, seed, commit_interval, .. } = config.clone();
        let reader_config =
            ReaderConfig { log_servers: log_servers.clone(), seed, pending_bytes_max: READER_PENDING_BYTES_MAX };
        let writer_config =
            WriterConfig { name, log_servers, commit_interval, buffer_bytes_max: UNCOMMITTED_BYTES_MAX };
        let mut replica = Replica::new(reader_config, metrics.reader.clone());
        replica.enable_undo(config.undo_bytes_max);
        let mut writer = LogWriter::new(writer_config);
        writer.set_metrics(metrics.writer.clone());
        Self {
            config,
            writer,
            replica,
            directory: Directory::new(application),
            queue: RequestQueue::new(metrics.unavailable_responses.clone()),
            active: None,
            lost_timeline: 0,
            candidacy_at: None,
            handover_deadline: None,
            is_ready: false,
            is_draining: false,
            metrics,
        }
    }

    /// Queues `request`; `poll` executes it. Every request gets exactly one response. The caller bounds the bytes of
    /// its unanswered requests.
    pub fn submit_request(&mut self, caller: Caller, request: Request) {
        match (self.get_generation(), &request) {
            (Err(cause), _) => self.queue.refuse_request(caller, cause),
            (Ok(current), Request::Commit { precondition, .. })
                if precondition.generation.is_some_and(|generation| generation != current) =>
            {
                self.queue.refuse_request(caller, "this primary was unavailable since the connection was opened");
            }
            (Ok(_), _) => self.queue.add_request(caller, request),
        }
    }

    pub fn poll_response(&mut self) -> Option<(Caller, Response)> {
        self.poll_completion().map(|completion| (completion.caller, completion.response))
    }

    /// As `poll_response`, but leaves it to the caller to free the request's transactions.
    pub fn poll_completion(&mut self) -> Option<Completion<Caller>> {
        self.queue.responses.pop_front()
    }

    /// See [`Replica::set_workers`].
    pub fn set_workers(&mut self, workers: ReplicaWorkers) {
        self.replica.set_workers(workers);
    }

    /// Returns the value for `Precondition::generation`, or why this primary accepts no request now.
    pub fn get_generation(&self) -> Result<u64, &'static str> {
        match &self.active {
            _ if self.is_draining => Err("this primary is shutting down"),
            None => Err("this primary is a standby or is catching up"),
            Some(active) if active.is_stalled => Err(NO_QUORUM),
            Some(_) => Ok(self.queue.generation),
        }
    }

    pub fn is_active(&self) -> bool {
        self.active.is_some()
    }

    /// Returns the schema for `Transaction::prepare_operations`.
    pub fn get_schema(&self) -> Option<&Arc<Schema>> {
        self.replica.get_application().map(|application| application.get_schema())
    }

    pub fn get_replica(&self) -> &Replica {
        &self.replica
    }

    fn get_active_mut(&mut self) -> &mut Active {
        self.active.as_mut().expect("the primary is active")
    }

    fn get_committed_head(&self) -> Option<RecordPoint> {
        let written_head = self.writer.get_epoch().map(|_| self.writer.get_committed_state().head);
        written_head.or(self.replica.get_followed_head())
    }

    fn handle_writer_events(&mut self) {
        while let Some(event) = self.writer.poll_event() {
            match event {
                WriterEvent::EpochGranted(_) => self.lost_timeline = 0,
                WriterEvent::Fenced(state) => self.deactivate(state, "this primary lost the writer epoch"),
                WriterEvent::ForkRefused => self.handle_fork_refused(),
                WriterEvent::ForkRequested { timeline } => self.lost_timeline = self.lost_timeline.max(timeline),
                WriterEvent::AdvanceRequested => self.active.iter_mut().for_each(|it| it.is_advance_requested = true),
            }
        }
    }

    /// Takes the rows back to the committed `state`, and follows the log from there.
    fn deactivate(&mut self, state: LogState, cause: &'static str) {
        if self.active.take().is_some() {
            self.queue.fail_requests(cause);
            self.replica.restore_position(state.head.version.position);
            self.replica.resume_following(state);
        }
    }

    fn poll_standby(&mut self, environment: &mut dyn Environment) {
        let now = environment.get_time();
        if let Some(application) = self.replica.get_application() {
            self.directory.observe_application(application);
        }
        self.handover_deadline.take_if(|deadline| now >= *deadline || !self.writer.is_awaiting_successor());
        let is_candidate = self.replica.is_eligible_for_epoch()
            && now >= *self.candidacy_at.get_or_insert(now + self.config.standby_delay)
            && self.handover_deadline.is_none()
            && !self.is_draining;
        self.writer.set_candidate(is_candidate);
        if self.writer.get_epoch().is_none() {
            return;
        }
        // The replica's own feed may be the one that waits for this fork.
        if let Some(fork) = self.get_requested_fork() {
            self.writer.add_fork(environment, fork);
        }
        if !self.writer.is_flushed() {
            return;
        }
        let head = self.writer.get_committed_state().head;
        if self.replica.detach_at(environment, head) {
            tracing::info!(version = %head.version, "active");
            self.metrics.activations.inc();
            let executor = Executor::new(self.config.seed, now);
            self.active = Some(Active { executor, barrier: None, is_advance_requested: false, is_stalled: false });
            self.writer.set_candidate(false);
        } else if self.replica.is_eligible_for_epoch() {
            self.writer.enforce_catch_up_timeout(environment);
        } else {
            // Another primary may have the before-images that this one lacks, or finish its reload first.
            self.writer.release_epoch(environment, "the replica is reloading rows");
        }
        self.handle_writer_events();
    }

    fn compute_readiness(&self, now: Instant) -> bool {
        let application = self.replica.get_application().map(Arc::as_ref);
        let is_deployed = !self.directory.needs_deploy(application);
        let is_deploy_overdue = self.candidacy_at.is_some_and(|time| now >= time + DIRECTORY_DEPLOY_TIMEOUT);
        let is_serving = self.active.as_ref().map_or_else(|| self.replica.is_current(), |active| !active.is_stalled);
        is_serving && application.is_some() && (is_deployed || is_deploy_overdue)
    }

    fn update_metrics(&self) {
        self.metrics.is_active.set(self.is_active().into());
        self.metrics.uncommitted_bytes.set(if self.is_active() { self.writer.get_buffered_bytes() as i64 } else { 0 });
        if let Some(head) = self.get_committed_head() {
            self.metrics.committed_position.set(head.version.position as i64);
            self.metrics.committed_record_index.set(head.index as i64);
        }
    }
}

impl<Caller> Node for Primary<Caller> {
    fn handle_message(&mut self, environment: &mut dyn Environment, link: LinkId, message: Message) {
        match message {
            Message::ReaderResponse(response) => self.replica.handle_response(environment, link, response),
            Message::WriterResponse(response) => {
                self.writer.handle_response(environment, link, response);
                self.handle_writer_events();
                // A committed deploy or rewind must reach the replica before a later message can end the epoch.
                self.apply_log_progress(environment);
            }
            _ => environment.close_link(link),
        }
    }

    fn handle_link_closed(&mut self, environment: &mut dyn Environment, link: LinkId) {
        self.writer.handle_link_closed(link);
        self.replica.handle_link_closed(environment, link);
    }

    fn poll(&mut self, environment: &mut dyn Environment) -> Instant {
        let replica_deadline = self.replica.poll(environment);
        if !self.is_active() {
            self.poll_standby(environment);
        }
        let has_more_work = self.is_active() && self.poll_active(environment);
        let writer_deadline = self.writer.poll(environment);
        let now = environment.get_time();
        self.is_ready = self.compute_readiness(now);
        self.update_metrics();
        let deadlines = [replica_deadline, self.handover_deadline, has_more_work.then_some(now)];
        deadlines.into_iter().flatten().fold(writer_deadline, Instant::min)
    }

    fn is_ready(&self) -> bool {
        self.is_ready
    }

    fn start_draining(&mut self, _environment: &mut dyn Environment) {
        self.is_draining = true;
    }

    fn is_drained(&self) -> bool {
        self.queue.is_empty()
    }

    fn get_status(&self, _environment: &dyn Environment) -> serde_json::Value {
        let store = self.replica.get_store();
        let tables = self.get_schema().into_iter().flat_map(|schema| &schema.tables);
        let row_counts: serde_json::Map<_, _> =
            tables.map(|table| (table.name.clone(), store.get_row_count(table.id).into())).collect();
        json!({
            "state": match (self.is_active(), self.writer.get_epoch()) {
                (true, _) => "active",
                (false, Some(_)) => "catching_up",
                (false, None) => "standby",
            },
            "epoch": self.writer.get_epoch(),
            "version": self.get_committed_head().map(|head| head.version),
            "unloaded_stream_count": self.replica.get_unloaded_stream_count(),
            "pending_request_count": self.queue.requests.len() + self.queue.get_held_count(),
            "row_counts": row_counts,
            "idempotency_key_count": store.get_row_count(SYSTEM_TABLE),
            "row_store_bytes": store.count_allocated_bytes(),
            "directory_error": self.directory.get_error().map(ToString::to_string),
        })
    }
}
