//! The source's state machine.
//!
//! [`WriterNode`] decides when the source is active. The session with PostgreSQL drives an active source through
//! [`Ingest`].

mod approval;
mod check_gaps;
mod checkpoint;
mod cleanup;
mod deployment;
mod handover;
mod history;
mod ingest;
mod migration;
mod observations;
mod origin_rows;
mod reload;
mod routings;
mod staged_rows;
mod step_size;
mod ticks;

use std::sync::Arc;
use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId, Node, UpgradeError};
use livejoin_data::{Schema, SessionSettings};
use livejoin_progress::{ProtocolVersion, Version};
use livejoin_protocol::record::LogState;
use livejoin_protocol::{Address, Message};
use livejoin_reader::{LogReader, ReaderConfig};
use livejoin_sql::ApplicationSource;
use livejoin_writer::{
    LogWriter, NodeEvent, ReplicaWorkers, RowFile, WritePressure, WriterConfig, WriterNode, WriterReplica,
};
use serde_json::json;

pub(crate) use self::check_gaps::CHECK_INTERVAL_MAX;
pub(crate) use self::checkpoint::{ServerIdentity, Snapshot, WalPosition};
use self::cleanup::Cleanup;
use self::deployment::Deployment;
pub(crate) use self::deployment::{DeployError, DeployId, Sources};
use self::handover::Handover;
pub(crate) use self::history::{PastAnchor, WalProof};
use self::ingest::Active;
pub(crate) use self::ingest::{FollowedServer, Ingest, ResumePoint};
pub(crate) use self::migration::{BackfillStart, CompiledSources, CopyState};
pub(crate) use self::observations::Observation;
pub(crate) use self::staged_rows::StagedRows;
use crate::metrics::SourceMetrics;

/// The session stops reading from PostgreSQL while this many bytes wait for the log.
const UNCOMMITTED_BYTES_MAX: usize = 48 << 20;

const READER_PENDING_BYTES_MAX: usize = 1 << 30;

/// A source forks only to reload its rows, so it keeps before-images only for its uncommitted changes.
const UNDO_BYTES_MAX: usize = 0;

pub(crate) struct SourceConfig {
    /// Unique among the sources of a log, and stable across restarts.
    pub name: String,
    pub log_servers: Vec<Address>,
    pub seed: u64,
    /// The time between loading the rows and the first request for the epoch.
    pub standby_delay: Duration,
    pub transaction_bytes_max: usize,
    /// A batch is suspended after this time, so that heartbeats are sent.
    pub step_duration: Duration,
    /// Without it, the rows are in memory.
    pub row_file: Option<RowFile>,
    /// The files of `--app`.
    pub directory: ApplicationSource,
    /// Why `directory` could not be read. That matters only to a log that has no application files.
    pub directory_error: Option<String>,
}

pub(crate) struct Source {
    config: SourceConfig,
    node: WriterNode,
    active: Option<Active>,
    cleanup: Option<Cleanup>,
    /// Counts activations, so that the session of an earlier one is refused.
    generation: u64,
    /// The newest result of `StandbyCheck`, or `None` before the first.
    standby_check: Option<Result<(), String>>,
    /// Whether this source has offered the epoch to another one since its check began to fail.
    has_offered_epoch: bool,
    handover: Handover,
    metrics: SourceMetrics,
}

impl Source {
    pub fn new(config: SourceConfig, metrics: SourceMetrics) -> Self {
        let writer = LogWriter::new(WriterConfig {
            name: config.name.clone(),
            log_servers: config.log_servers.clone(),
            // The session groups commits.
            commit_interval: Duration::ZERO,
            buffer_bytes_max: UNCOMMITTED_BYTES_MAX,
        });
        let mut replica = WriterReplica::new(create_reader_config(&config), metrics.reader.clone());
        replica.enable_undo(UNDO_BYTES_MAX);
        config.row_file.iter().for_each(|file| replica.set_row_file(file.clone()));
        let node = WriterNode::new(writer, replica, config.standby_delay);
        Self {
            config,
            node,
            active: None,
            cleanup: None,
            generation: 0,
            standby_check: None,
            has_offered_epoch: false,
            handover: Handover::default(),
            metrics,
        }
    }

    /// See [`WriterReplica::set_workers`].
    pub fn set_workers(&mut self, workers: ReplicaWorkers) {
        self.node.replica.set_workers(workers);
    }

    /// Returns whether this is a standby of a log that has an application, and so a slot.
    pub fn needs_standby_check(&self) -> bool {
        self.active.is_none() && self.node.replica.get_application().is_some()
    }

    /// Returns the files that this source would run after a takeover, with their deployed schema, unless they also fail on
    /// the active source.
    pub fn find_files_to_check(&self) -> Option<(ApplicationSource, Arc<Schema>)> {
        let application = self.node.replica.get_application()?;
        let has_waiting_table = application.get_schema().list_waiting_tables().next().is_some();
        (application.list_refused_queries().is_empty() && !has_waiting_table).then(|| {
            (deployment::get_deployed_files(application, &self.config.directory), application.get_schema().clone())
        })
    }

    /// A standby is ready only while its newest `result` is `Ok`.
    pub fn set_standby_check(&mut self, result: Result<(), String>) {
        match &result {
            Ok(()) => self.has_offered_epoch = false,
            Err(cause) if self.get_standby_error() != Some(cause) => {
                tracing::warn!("this standby could not take over: {cause}");
            }
            Err(_) => {}
        }
        self.standby_check = Some(result);
    }

    fn find_disk_error(&self) -> Option<&'static str> {
        let is_failing = self.node.replica.get_store().get_write_pressure() == WritePressure::Failing;
        is_failing.then_some("this source cannot write its rows; is the disk of its data directory full?")
    }

    fn get_standby_error(&self) -> Option<&String> {
        self.standby_check.as_ref()?.as_ref().err()
    }

    /// Returns the value for `get_ingest` while the source is active.
    pub fn get_generation(&self) -> Option<u64> {
        (self.active.is_some() && !self.node.is_draining()).then_some(self.generation)
    }

    /// Returns `None` once the activation `generation` has ended.
    pub fn get_ingest<'a>(&'a mut self, environment: &'a dyn Environment, generation: u64) -> Option<Ingest<'a>> {
        let is_current = self.get_generation() == Some(generation);
        let Self { config, node: WriterNode { writer, replica, .. }, active, cleanup, metrics, .. } = self;
        let active = active.as_mut().filter(|_| is_current)?;
        Some(Ingest { environment, config, writer, replica, active, cleanup: cleanup.as_mut(), metrics })
    }

    /// Returns the log's committed state and its snapshot, while the source follows the replication stream.
    pub fn get_streaming_state(&self) -> Option<(&LogState, &Snapshot)> {
        let snapshot = self.active.as_ref()?.get_streaming_snapshot()?;
        Some((self.node.writer.get_committed_state(), snapshot))
    }

    pub fn get_deployed_settings(&self) -> Arc<SessionSettings> {
        self.node.replica.get_application().map(|it| it.get_schema().settings.clone()).unwrap_or_default()
    }

    pub fn request_marker(&mut self) {
        self.active.iter_mut().for_each(Active::request_marker);
    }

    fn handle_node_events(&mut self, environment: &mut dyn Environment) {
        while let Some(event) = self.node.poll_event() {
            match event {
                // A standby whose check succeeds takes over within the handover timeout. Otherwise this one returns.
                NodeEvent::Activated if self.get_standby_error().is_some() && !self.has_offered_epoch => {
                    self.has_offered_epoch = true;
                    self.node.step_down(environment, "the standby check of this source fails");
                }
                NodeEvent::Activated => {
                    self.generation += 1;
                    let application = self.node.replica.get_application().map(AsRef::as_ref);
                    let deployment = Deployment::restore(application, &self.config.directory);
                    let (head, now) = (self.node.writer.get_version(), environment.get_time());
                    let active = self.active.insert(Active::restore(&self.node.replica, head, deployment, now));
                    if active.log_refusal.is_none() && application.is_none_or(|it| it.writer_state.source.is_none()) {
                        active.log_refusal.clone_from(&self.config.directory_error);
                    }
                }
                NodeEvent::Deactivated { .. } => {
                    self.active = None;
                    self.node.replica.reload_system_table();
                }
                NodeEvent::AdvanceRequested => self.request_marker(),
                NodeEvent::ForkRefused => {
                    tracing::warn!("the log no longer retains the last surviving commit; forking at its head");
                    let fork =
                        Version::new(self.node.writer.get_next_timeline(), self.node.writer.get_version().position);
                    self.node.writer.add_fork(environment, fork);
                }
            }
        }
    }

    fn poll_active(&mut self, now: Instant) {
        let Some(active) = &mut self.active else { return };
        active.apply_log_progress(&self.node.writer, now);
        let state = self.node.writer.get_committed_state();
        self.node.replica.trim_undo_log(state.head.version.position);
        // A fork in flight may be refused, which discards all later records.
        let is_forking = self.node.writer.get_version().timeline != state.head.version.timeline;
        if self.node.get_requested_fork().is_some() && !is_forking && !active.has_suspended_batch() {
            self.node.deactivate(state.clone(), "a log server has requested a fork");
        }
    }

    /// Returns why an active source adds no commits, if the cause may be its own.
    fn find_impairment(&self) -> Option<&'static str> {
        if self.active.as_ref()?.is_disconnected {
            return Some("this source cannot connect to PostgreSQL");
        }
        // A successor would have to start a snapshot again, which a slow disk delays less.
        let is_slow = self.node.replica.get_store().get_write_pressure() == WritePressure::Behind
            && self.get_streaming_state().is_some();
        self.find_disk_error().or(is_slow.then_some("the disk of this source is too slow"))
    }

    fn poll_handover(&mut self, environment: &mut dyn Environment) {
        let impairment = self.find_impairment();
        if impairment.is_none() && self.get_streaming_state().is_some() {
            self.handover.reset_delay();
        }
        if self.handover.poll_offer(impairment.is_some(), environment.get_time())
            && let Some(cause) = impairment
        {
            self.has_offered_epoch = true;
            self.node.step_down(environment, cause);
            self.handle_node_events(environment);
        }
    }

    /// Must precede `poll_standby`, so that a cleanup ends with its activation. Returns the next deadline.
    fn poll_cleanup(&mut self, environment: &mut dyn Environment) -> Option<Instant> {
        if let Some(mut cleanup) =
            self.cleanup.take_if(|it| self.active.is_none() || !it.is_in_progress(&self.node.writer))
        {
            cleanup.reader.close_links(environment);
        }
        let tables = &self.active.as_ref()?.origin.stored_tables;
        if self.cleanup.is_none() {
            let create_reader = || LogReader::new(create_reader_config(&self.config), self.metrics.reader.clone());
            self.cleanup = Cleanup::start(tables, self.node.writer.get_version(), create_reader);
        }
        Some(self.cleanup.as_mut()?.poll(environment))
    }
}

fn create_reader_config(config: &SourceConfig) -> ReaderConfig {
    ReaderConfig {
        log_servers: config.log_servers.clone(),
        seed: config.seed,
        pending_bytes_max: READER_PENDING_BYTES_MAX,
    }
}

impl Node for Source {
    fn handle_message(&mut self, environment: &mut dyn Environment, link: LinkId, message: Message) {
        match (message, self.cleanup.as_mut().filter(|_| self.active.is_some())) {
            (Message::ReaderResponse(response), Some(cleanup)) => {
                cleanup.reader.handle_response(environment, link, response);
            }
            (message, _) => self.node.handle_message(environment, link, message),
        }
        self.handle_node_events(environment);
    }

    fn handle_link_closed(&mut self, environment: &mut dyn Environment, link: LinkId) {
        self.node.handle_link_closed(environment, link);
        if let Some(cleanup) = &mut self.cleanup {
            cleanup.reader.handle_link_closed(environment, link);
        }
    }

    fn poll(&mut self, environment: &mut dyn Environment) -> Instant {
        let file_deadline = self.config.row_file.as_ref().and_then(|file| file.poll(environment.get_time()));
        self.poll_active(environment.get_time());
        // The successor reads the uncommitted transactions from PostgreSQL again.
        self.node.poll_drain(environment);
        self.handle_node_events(environment);
        self.poll_handover(environment);
        let deadlines = [
            file_deadline,
            self.handover.get_deadline(),
            self.poll_cleanup(environment),
            self.node.poll_standby(environment),
        ];
        self.handle_node_events(environment);
        if let Some(active) = &self.active {
            self.node.writer.set_upstream_progress(active.get_upstream_progress());
        }
        let writer_deadline = self.node.writer.poll(environment);
        self.metrics.is_active.set(self.active.is_some().into());
        self.metrics.is_streaming.set(self.get_streaming_state().is_some().into());
        let application = self.node.replica.get_application();
        self.metrics.failed_queries.set(application.map_or(0, |it| it.list_refused_queries().len() as i64));
        if let Some(head) = self.node.get_committed_head() {
            self.metrics.committed_position.set(head.version.position as i64);
        }
        deadlines.into_iter().flatten().fold(writer_deadline, Instant::min)
    }

    fn is_ready(&self) -> bool {
        let is_standing_by = self.node.replica.is_current() && self.needs_standby_check();
        self.get_streaming_state().is_some() || (is_standing_by && self.standby_check == Some(Ok(())))
    }

    fn start_draining(&mut self, _environment: &mut dyn Environment) {
        self.node.start_draining();
    }

    fn is_drained(&self) -> bool {
        self.node.has_handed_over()
    }

    fn request_cluster_version(&mut self, version: ProtocolVersion) -> Result<(), UpgradeError> {
        let active = self.active.as_mut().ok_or(UpgradeError::Unavailable("this source is a standby"))?;
        if version <= active.deployment.get_requested_cluster_version() {
            return Ok(());
        }
        // Its queries were compiled at the present cluster version, and could replace the checked ones.
        if active.deployment.has_unfinished_deploy() {
            return Err(UpgradeError::Unavailable("a deploy is in progress; repeat the request once it has ended"));
        }
        self.node.check_cluster_version(version)?;
        active.deployment.request_cluster_version(version);
        Ok(())
    }

    fn get_status(&self, _environment: &dyn Environment) -> serde_json::Value {
        let mut status = self.node.get_status(self.active.as_ref().map_or("", Active::get_state_name));
        status["error"] = match &self.active {
            Some(active) => json!(active.find_error()),
            None => json!(self.get_standby_error().map(|cause| format!("this standby could not take over: {cause}"))),
        };
        if let Some(error) = self.find_disk_error() {
            status["error"] = json!(error);
        }
        status["waiting_tables"] = json!(self.active.as_ref().map(Active::list_waiting_tables).unwrap_or_default());
        status["waiting_queries"] = json!(self.active.as_ref().map(Active::list_waiting_queries).unwrap_or_default());
        status["pending_deploy"] = json!(self.active.as_ref().and_then(Active::describe_pending_deploy));
        status
    }
}
