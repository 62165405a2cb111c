//! The primary's state machine.
//!
//! [`WriterNode`] decides when the primary is active. An active primary executes its queued requests in order.

mod approval;
mod control;
mod failover;
mod mutation_rows;
mod position_gaps;
mod requests;
mod routings;
mod ticks;

use std::sync::Arc;
use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId, Node, UpgradeError};
use livejoin_data::Schema;
use livejoin_progress::ProtocolVersion;
use livejoin_protocol::{Address, Message};
use livejoin_reader::ReaderConfig;
use livejoin_sql::ApplicationSource;
use livejoin_writer::{
    ApprovalConfig, KeyBuckets, LogWriter, NodeEvent, ReplicaWorkers, UpstreamProgress, WriterConfig, WriterNode,
    WriterReplica,
};
use serde_json::json;

use self::control::Barrier;
use crate::directory::Directory;
use crate::executor::Executor;
use crate::queue::{Completion, RequestQueue};
use crate::{PrimaryMetrics, Request, Response};

/// No transaction starts while this many bytes wait for the log.
const UNCOMMITTED_BYTES_MAX: usize = 48 << 20;

const READER_PENDING_BYTES_MAX: usize = 512 << 20;

const NO_QUORUM: &str = "the log has no quorum; check that the log servers run, and that their disks are not full";
const NO_SPACE: &str = "a large transaction does not fit on the disks of the log servers";
const NOT_CURRENT: &str =
    "this primary is not current with the log; check that the log servers run, and that their disks are not full";

#[derive(Clone, Debug)]
pub struct PrimaryConfig {
    /// Unique among the primaries of a log, and stable across restarts.
    pub name: String,
    pub log_servers: Vec<Address>,
    /// The contents of the application directory.
    pub application: ApplicationSource,
    /// Why `application` could not be read. That matters only to an empty log.
    pub directory_error: Option<String>,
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
            directory_error: None,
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
    /// False until the routings of the log's application have been compared with its queries.
    are_routings_checked: bool,
    /// A lower bound on the cluster version of the next planned schema.
    requested_cluster_version: ProtocolVersion,
    /// The partition count of the postponed deploy, while it waits for the rows of `livejoin.mutations`.
    awaited_partition_count: Option<u32>,
    barrier: Option<Barrier>,
    is_advance_requested: bool,
    /// Whether the log has made no progress for `PrimaryConfig::quorum_timeout`.
    is_stalled: bool,
    next_drop_report_at: Instant,
}

/// `Caller` identifies a request in its response.
pub struct Primary<Caller = u64> {
    config: PrimaryConfig,
    node: WriterNode,
    directory: Directory,
    queue: RequestQueue<Caller>,
    active: Option<Active>,
    /// Without it, no deploy waits for an approval.
    approval_config: Option<ApprovalConfig>,
    needs_unused_queries: fn(&Caller) -> bool,
    is_ready: bool,
    metrics: PrimaryMetrics,
}

impl<Caller> Primary<Caller> {
    pub fn new(config: PrimaryConfig, metrics: PrimaryMetrics) -> Self {
        let PrimaryConfig { name, log_servers, application, seed, commit_interval, .. } = config.clone();
        let reader_config =
            ReaderConfig { log_servers: log_servers.clone(), seed, pending_bytes_max: READER_PENDING_BYTES_MAX };
        let writer_config =
            WriterConfig { name, log_servers, commit_interval, buffer_bytes_max: UNCOMMITTED_BYTES_MAX };
        let mut replica = WriterReplica::new(reader_config, metrics.reader.clone());
        replica.enable_undo(config.undo_bytes_max);
        let mut writer = LogWriter::new(writer_config);
        writer.set_metrics(metrics.writer.clone());
        let directory = Directory::new(application, config.directory_error.clone());
        Self {
            node: WriterNode::new(writer, replica, config.standby_delay),
            directory,
            config,
            queue: RequestQueue::new(metrics.unavailable_responses.clone()),
            active: None,
            approval_config: None,
            needs_unused_queries: |_| false,
            is_ready: false,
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
            (Ok(_), Request::GetStatus) => self.queue.add_status_request(&mut self.node.writer, caller),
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

    /// See [`WriterReplica::set_workers`].
    pub fn set_workers(&mut self, workers: ReplicaWorkers) {
        self.node.replica.set_workers(workers);
    }

    /// See [`LogWriter::enable_compression`].
    pub fn enable_compression(&mut self) {
        self.node.writer.enable_compression();
    }

    /// Returns the value for `Precondition::generation`, or why this primary accepts no request now.
    pub fn get_generation(&self) -> Result<u64, &'static str> {
        let replica = &self.node.replica;
        let is_loading = replica.get_followed_head().is_some() && !replica.is_loaded();
        match &self.active {
            _ if self.node.is_draining() => Err("this primary is shutting down"),
            None if is_loading => Err("this primary is loading its rows from the log"),
            None if !replica.is_current() => Err(NOT_CURRENT),
            None if self.node.writer.get_epoch().is_some() => Err("this primary is catching up with the log"),
            None => Err("this primary is a standby"),
            Some(active) if active.is_stalled => Err(NO_QUORUM),
            Some(_) => Ok(self.queue.generation),
        }
    }

    pub fn is_active(&self) -> bool {
        self.active.is_some()
    }

    /// Returns whether the log is a copy of a PostgreSQL database. The primary then stops, since it would attest that old
    /// rows are current, and acknowledge commits that the source discards.
    pub fn has_postgres_log(&self) -> bool {
        self.node.replica.get_application().is_some_and(|application| application.is_from_postgres())
    }

    /// Returns the schema for `Transaction::prepare_operations`.
    pub fn get_schema(&self) -> Option<&Arc<Schema>> {
        self.node.replica.get_application().map(|application| application.get_schema())
    }

    pub fn get_replica(&self) -> &WriterReplica {
        &self.node.replica
    }

    fn get_active(&self) -> &Active {
        self.active.as_ref().expect("the primary is active")
    }

    fn get_active_mut(&mut self) -> &mut Active {
        self.active.as_mut().expect("the primary is active")
    }

    fn handle_node_events(&mut self, environment: &dyn Environment) {
        while let Some(event) = self.node.poll_event() {
            match event {
                NodeEvent::Activated => {
                    self.metrics.activations.inc();
                    if let Some(application) = self.node.replica.get_application() {
                        self.directory.log_mismatch(application);
                    }
                    self.active = Some(Active {
                        executor: Executor::new(self.node.replica.get_store(), environment.get_time()),
                        are_routings_checked: false,
                        requested_cluster_version: 0,
                        awaited_partition_count: None,
                        barrier: None,
                        is_advance_requested: false,
                        is_stalled: false,
                        next_drop_report_at: environment.get_time(),
                    });
                }
                NodeEvent::Deactivated { cause } => {
                    self.active = None;
                    self.queue.fail_requests(cause);
                }
                NodeEvent::ForkRefused => self.handle_fork_refused(),
                NodeEvent::AdvanceRequested => {
                    if let Some(active) = &mut self.active {
                        active.is_advance_requested = true;
                    }
                }
            }
        }
    }

    fn compute_readiness(&self) -> bool {
        let is_serving =
            self.active.as_ref().map_or_else(|| self.node.replica.is_current(), |active| !active.is_stalled);
        is_serving && self.node.replica.get_application().is_some()
    }

    fn update_metrics(&self) {
        self.metrics.is_active.set(self.is_active().into());
        self.metrics.uncommitted_bytes.set(if self.is_active() {
            self.node.writer.get_buffered_bytes() as i64
        } else {
            0
        });
        if let Some(head) = self.node.get_committed_head() {
            self.metrics.committed_position.set(head.version.position as i64);
            self.metrics.committed_record_index.set(head.index as i64);
        }
    }
}

impl<Caller> Node for Primary<Caller> {
    fn handle_message(&mut self, environment: &mut dyn Environment, link: LinkId, message: Message) {
        self.node.handle_message(environment, link, message);
        self.handle_node_events(environment);
        // A committed deploy or rewind must reach the replica before a later message can end the epoch.
        self.apply_log_progress(environment);
    }

    fn handle_link_closed(&mut self, environment: &mut dyn Environment, link: LinkId) {
        self.node.handle_link_closed(environment, link);
    }

    fn poll(&mut self, environment: &mut dyn Environment) -> Instant {
        if self.is_active() && self.node.writer.has_oversized_record(environment.get_time()) {
            self.queue.fail_requests(NO_SPACE);
            self.node.release_epoch(environment, NO_SPACE);
        }
        if self.queue.is_empty() {
            self.node.poll_drain(environment);
        }
        let standby_deadline = self.node.poll_standby(environment);
        self.handle_node_events(environment);
        if self.has_postgres_log() {
            if self.node.writer.get_epoch().is_some() {
                self.node.step_down(environment, "the log is a copy of a PostgreSQL database");
                self.handle_node_events(environment);
            }
            self.is_ready = false;
            return environment.get_time() + self.config.quorum_timeout;
        }
        let has_more_work = self.is_active() && self.poll_active(environment);
        let now = environment.get_time();
        if self.is_active() {
            // The primary is its own upstream, in which a commit exists once the log has committed it.
            let version = self.node.writer.get_committed_state().head.version;
            self.node.writer.set_upstream_progress(UpstreamProgress::Reached { version, observed_at: now });
            self.report_dropped_tables(environment);
        }
        let writer_deadline = self.node.writer.poll(environment);
        self.is_ready = self.compute_readiness();
        self.update_metrics();
        let deadlines = [standby_deadline, has_more_work.then_some(now)];
        deadlines.into_iter().flatten().fold(writer_deadline, Instant::min)
    }

    fn is_ready(&self) -> bool {
        self.is_ready
    }

    fn start_draining(&mut self, _environment: &mut dyn Environment) {
        self.node.start_draining();
        self.queue.refuse_postponed_deploy("this primary is shutting down");
    }

    fn is_drained(&self) -> bool {
        self.queue.is_empty() && self.node.has_handed_over()
    }

    fn request_cluster_version(&mut self, version: ProtocolVersion) -> Result<(), UpgradeError> {
        self.get_generation().map_err(UpgradeError::Unavailable)?;
        let outcome = self.node.check_cluster_version(version);
        let active = self.get_active_mut();
        // A refusal also withdraws an earlier request, which a later deploy would otherwise complete.
        active.requested_cluster_version = if outcome.is_ok() { version } else { 0 };
        active.are_routings_checked &= outcome.is_err();
        outcome
    }

    fn get_status(&self, _environment: &dyn Environment) -> serde_json::Value {
        let mut status = self.node.get_status("active");
        status["pending_request_count"] = json!(self.queue.requests.len() + self.queue.get_held_count());
        status["idempotency_key_count"] = json!(KeyBuckets::count_keys(self.node.replica.get_store()));
        let directory_error = self.directory.find_error(self.node.replica.get_application().map(Arc::as_ref));
        status["directory_error"] = json!(directory_error.map(ToString::to_string));
        status
    }
}
