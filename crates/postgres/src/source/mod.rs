//! The source's state machine.
//!
//! A source starts as a standby, whose replica follows the log and which has no connection to PostgreSQL. With the
//! writer epoch it catches up to exactly the log's head and becomes active; its session then drives it through
//! [`Ingest`]. When the epoch ends, it discards its rows and loads them again. It keeps no local state.

mod checkpoint;
mod cleanup;
mod ingest;
mod reload;

use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId, Node};
use livejoin_progress::Version;
use livejoin_protocol::record::LogState;
use livejoin_protocol::{Address, Message};
use livejoin_reader::{LogReader, ReaderConfig};
use livejoin_writer::{LogWriter, Replica, WriterConfig, WriterEvent};
use serde_json::json;

pub(crate) use self::checkpoint::{ServerIdentity, Snapshot};
use self::cleanup::Cleanup;
use self::ingest::Active;
pub(crate) use self::ingest::{Ingest, ResumePoint};
pub(crate) use self::reload::SnapshotRow;
use crate::metrics::SourceMetrics;

/// The session stops reading from PostgreSQL while this many bytes wait for the log.
const UNCOMMITTED_BYTES_MAX: usize = 48 << 20;

const READER_PENDING_BYTES_MAX: usize = 1 << 30;

pub(crate) struct SourceConfig {
    /// Unique among the sources of a log, and stable across restarts.
    pub name: String,
    pub log_servers: Vec<Address>,
    pub seed: u64,
    /// The time between loading the rows and the first request for the epoch.
    pub standby_delay: Duration,
    pub transaction_bytes_max: usize,
}

pub(crate) struct Source {
    config: SourceConfig,
    writer: LogWriter,
    replica: Replica,
    active: Option<Active>,
    cleanup: Option<Cleanup>,
    /// Counts activations, so that the session of an earlier one is refused.
    generation: u64,
    /// When to start requesting the epoch. `None` until the replica has been loaded once.
    candidacy_at: Option<Instant>,
    is_draining: bool,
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
        let replica = create_replica(&config, &metrics);
        Self {
            config,
            writer,
            replica,
            active: None,
            cleanup: None,
            generation: 0,
            candidacy_at: None,
            is_draining: false,
            metrics,
        }
    }

    /// Returns the value for `get_ingest` while the source is active.
    pub fn get_generation(&self) -> Option<u64> {
        (self.active.is_some() && !self.is_draining).then_some(self.generation)
    }

    /// Returns `None` once the activation `generation` has ended.
    pub fn get_ingest<'a>(&'a mut self, environment: &'a dyn Environment, generation: u64) -> Option<Ingest<'a>> {
        let is_current = self.get_generation() == Some(generation);
        let Self { config, writer, replica, active, cleanup, metrics, .. } = self;
        let active = active.as_mut().filter(|_| is_current)?;
        Some(Ingest { environment, config, writer, replica, active, cleanup: cleanup.as_mut(), metrics })
    }

    /// Returns the log's committed state and its snapshot, while the source follows the replication stream.
    pub fn get_streaming_state(&self) -> Option<(&LogState, &Snapshot)> {
        let snapshot = self.active.as_ref()?.get_streaming_snapshot()?;
        Some((self.writer.get_committed_state(), snapshot))
    }

    fn get_committed_version(&self) -> Option<Version> {
        let written_head = self.writer.get_epoch().map(|_| self.writer.get_committed_state().head);
        written_head.or(self.replica.get_followed_head()).map(|head| head.version)
    }

    fn handle_writer_events(&mut self, environment: &dyn Environment) {
        while let Some(event) = self.writer.poll_event() {
            match event {
                WriterEvent::EpochGranted(_) => {}
                WriterEvent::Fenced(_) => self.deactivate(),
                WriterEvent::AdvanceRequested => self.active.iter_mut().for_each(Active::request_marker),
                WriterEvent::ForkRefused => {
                    tracing::warn!("the log no longer retains the last surviving commit; forking at its head");
                    self.fork_at_head(environment, self.writer.get_version().timeline);
                }
                WriterEvent::ForkRequested { timeline } => {
                    // A fork in flight may be refused, which discards all later records. The request is repeated.
                    if self.writer.get_version().timeline == self.writer.get_committed_state().head.version.timeline {
                        self.deactivate();
                        self.fork_at_head(environment, timeline);
                    }
                }
            }
        }
    }

    fn fork_at_head(&mut self, environment: &dyn Environment, old_timeline: u32) {
        self.writer.add_fork(environment, Version::new(old_timeline + 1, self.writer.get_version().position));
    }

    fn deactivate(&mut self) {
        if self.active.take().is_some() {
            self.replica = create_replica(&self.config, &self.metrics);
        }
    }

    /// Must precede `poll_standby`, so that a cleanup ends with its activation. Returns the next deadline.
    fn poll_cleanup(&mut self, environment: &mut dyn Environment) -> Option<Instant> {
        if let Some(mut cleanup) = self.cleanup.take_if(|it| self.active.is_none() || !it.is_in_progress(&self.writer))
        {
            cleanup.reader.close_links(environment);
        }
        let tables = &self.active.as_ref()?.origin.stored_tables;
        if self.cleanup.is_none() {
            let create_reader = || LogReader::new(create_reader_config(&self.config), self.metrics.reader.clone());
            self.cleanup = Cleanup::start(tables, self.writer.get_version(), create_reader);
        }
        Some(self.cleanup.as_mut()?.poll(environment))
    }

    fn poll_standby(&mut self, environment: &mut dyn Environment) {
        let now = environment.get_time();
        let is_candidate = self.replica.is_eligible_for_epoch()
            && now >= *self.candidacy_at.get_or_insert(now + self.config.standby_delay)
            && !self.is_draining;
        self.writer.set_candidate(is_candidate);
        if self.writer.get_epoch().is_none() || !self.writer.is_flushed() {
            return;
        }
        let head = self.writer.get_committed_state().head;
        if self.replica.detach_at(environment, head) {
            tracing::info!(version = %head.version, "active");
            self.generation += 1;
            self.active = Some(Active::restore(&self.replica, head.version));
            self.writer.set_candidate(false);
        } else {
            self.writer.enforce_catch_up_timeout(environment);
            self.handle_writer_events(environment);
        }
    }
}

fn create_reader_config(config: &SourceConfig) -> ReaderConfig {
    ReaderConfig {
        log_servers: config.log_servers.clone(),
        seed: config.seed,
        pending_bytes_max: READER_PENDING_BYTES_MAX,
    }
}

fn create_replica(config: &SourceConfig, metrics: &SourceMetrics) -> Replica {
    Replica::new(create_reader_config(config), metrics.reader.clone())
}

impl Node for Source {
    fn handle_message(&mut self, environment: &mut dyn Environment, link: LinkId, message: Message) {
        match message {
            Message::ReaderResponse(response) => match self.cleanup.as_mut().filter(|_| self.active.is_some()) {
                Some(cleanup) => cleanup.reader.handle_response(environment, link, response),
                None => self.replica.handle_response(environment, link, response),
            },
            Message::WriterResponse(response) => {
                self.writer.handle_response(environment, link, response);
                self.handle_writer_events(environment);
            }
            _ => environment.close_link(link),
        }
    }

    fn handle_link_closed(&mut self, environment: &mut dyn Environment, link: LinkId) {
        self.writer.handle_link_closed(link);
        self.replica.handle_link_closed(environment, link);
        if let Some(cleanup) = &mut self.cleanup {
            cleanup.reader.handle_link_closed(environment, link);
        }
    }

    fn poll(&mut self, environment: &mut dyn Environment) -> Instant {
        let reader_deadlines = [self.replica.poll(environment), self.poll_cleanup(environment)];
        match &mut self.active {
            Some(active) => active.apply_log_progress(&self.writer),
            None => self.poll_standby(environment),
        }
        let writer_deadline = self.writer.poll(environment);
        self.metrics.is_active.set(self.active.is_some().into());
        self.metrics.is_streaming.set(self.get_streaming_state().is_some().into());
        if let Some(version) = self.get_committed_version() {
            self.metrics.committed_position.set(version.position as i64);
        }
        reader_deadlines.into_iter().flatten().fold(writer_deadline, Instant::min)
    }

    fn is_ready(&self) -> bool {
        self.get_streaming_state().is_some() || (self.replica.is_current() && self.replica.get_application().is_some())
    }

    fn start_draining(&mut self, _environment: &mut dyn Environment) {
        self.is_draining = true;
    }

    fn get_status(&self, _environment: &dyn Environment) -> serde_json::Value {
        let store = self.replica.get_store();
        let tables = self.replica.get_application().into_iter().flat_map(|it| &it.get_schema().tables);
        let row_counts: serde_json::Map<_, _> =
            tables.map(|table| (table.name.clone(), store.get_row_count(table.id).into())).collect();
        json!({
            "state": match (&self.active, self.writer.get_epoch()) {
                (Some(active), _) => active.get_state_name(),
                (None, Some(_)) => "catching_up",
                (None, None) => "standby",
            },
            "epoch": self.writer.get_epoch(),
            "version": self.get_committed_version(),
            "unloaded_stream_count": self.replica.get_unloaded_stream_count(),
            "row_counts": row_counts,
            "row_store_bytes": store.count_allocated_bytes(),
            "error": self.active.as_ref().and_then(|active| active.last_error.as_ref()),
        })
    }
}
