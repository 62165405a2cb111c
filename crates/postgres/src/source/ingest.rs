//! The active source: gives the replication stream's commits their positions, and decides what the slot may discard.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use livejoin_cluster::Environment;
use livejoin_data::{Schema, WaitingStreams};
use livejoin_progress::Version;
use livejoin_sql::Application;
use livejoin_writer::{
    INCOMPLETE_RESTORE_MESSAGE, LogWriter, MutationId, MutationIds, UpstreamProgress, WritePressure, WriterReplica,
    prefetch_memory,
};
use pg_walstream::format_lsn;
use xxhash_rust::xxh3::xxh3_64;

use super::SourceConfig;
use super::check_gaps::CheckGaps;
use super::checkpoint::{Cursor, Origin, ServerIdentity, Snapshot, SystemRow, WalPosition};
use super::cleanup::Cleanup;
use super::deployment::Deployment;
use super::history::{History, PastAnchors};
use super::migration::CompiledSources;
use super::observations::{Observation, Observations};
use super::origin_rows::OriginRows;
use super::step_size::StepSize;
use super::ticks::TickTimer;
use crate::decoder::{Change, Commit, CommitKind, Decoder, Event, Proof, TransactionId};
use crate::error::{Reload, Result, SourceError};
use crate::event_reader::EventReader;
use crate::metrics::SourceMetrics;
use crate::revision::TableRevision;
use crate::session::TableStates;
use crate::tables::{CatalogCheck, PackedChange, RowConverters, Tables, WaitReasons};

/// The slot cannot pass the anchor, so a marker is requested once this much WAL of other tables has followed it.
const ANCHOR_LAG_BYTES_MAX: u64 = 256 << 10;

/// Staged rows and the deletes of replaced ones are added only while fewer bytes wait for the log, which bounds the
/// delay that they cause to other commits.
const BACKGROUND_BUFFER_BYTES_MAX: usize = 4 << 20;
const RECORD_STAGED_BYTES_TARGET: usize = 1 << 20;

/// A full batch then carries more staged rows than its own messages can add.
const LAGGING_STAGE_FACTOR: usize = 4;

/// A batch is split between two commits once it has added this much to the log. A message of a few bytes can update a row
/// of any size, whose TOAST values it omits.
const BATCH_OUTPUT_BYTES_MAX: usize = 8 << 20;

const FETCH_ROW_COUNT_MAX: usize = 20_000;

/// The rows of more events would leave the core's cache before their turn.
const PREFETCH_EVENT_COUNT_MAX: usize = 1024;

/// A slice of a large transaction has as many rows as this number of prefetches.
const SLICE_PREFETCH_COUNT: usize = 4;

/// Another thread has written the rows of the events, so each is requested this far ahead.
const PREFETCH_DISTANCE_EVENT_COUNT: usize = 4;

/// The rows that a commit writes or moves between two looks at the clock.
const SLICE_ROW_COUNT: usize = 64;

/// A deploy takes the positions of a checkpoint and of itself. They follow the newest position and precede the next
/// commit's: no commit can end there, since its WAL record is longer.
const DEPLOY_POSITION_COUNT: u64 = 2;

/// PostgreSQL gives it to no transaction.
const INVALID_XID: u32 = 0;

pub(super) struct Active {
    pub origin: Origin,
    pub is_origin_changed: bool,
    /// The newest commit in the log, durable or not.
    pub anchor: Option<Commit>,
    pub past_anchors: PastAnchors,
    pub check_gaps: CheckGaps,
    pub(super) mutation_ids: MutationIds,
    /// Whether the log has forked for the current reload.
    pub has_forked: bool,
    pub last_error: Option<String>,
    pub deployment: Deployment,
    /// Whether the last session has ended, and no later one has connected to a primary.
    pub is_disconnected: bool,
    /// The `Origin::history` that applies once the session's server is adopted.
    pub session_history: History,
    origin_rows: OriginRows,
    pub(super) log_refusal: Option<String>,
    pub stream: Option<Stream>,
    is_marker_requested: bool,
    pub tick_timer: TickTimer,
    /// The rows that the session fetches for one step of a copy.
    pub fetch_size: StepSize,
    /// When a copy may fetch rows again although the stream lags.
    pub next_lagging_fetch_at: Instant,
    /// The bytes of staged or routed rows that one record gets.
    staging_size: StepSize,
    /// The events whose rows are read at once.
    prefetch_size: StepSize,
}

/// The state of one replication session.
pub(super) struct Stream {
    /// Until the session takes it.
    proof: Option<Proof>,
    pub tables: Tables,
    /// Set until the first commit, which proves that the server has the log's history.
    pending_server: Option<ServerIdentity>,
    /// The anchors that are not yet durable, as positions and start LSNs. At most one per batch.
    pending_anchors: VecDeque<(u64, u64)>,
    /// The start of the newest durable anchor of this session.
    confirmed_lsn: Option<u64>,
    pub observations: Observations,
    /// Set while new connections are refused, so that the server may be a former primary.
    login_refusal: Option<String>,
    /// Whether the next commit carries a slice of the large transactions, as the first of each batch does.
    is_slice_due: bool,
    /// Set between the steps of a batch that takes longer than `SourceConfig::step_duration`.
    suspended_batch: Option<EventBatch>,
}

/// The server whose rows the log has.
#[derive(Clone, Copy)]
pub(crate) struct FollowedServer {
    pub identity: ServerIdentity,
    /// The LSN of the newest position that came from it.
    pub head_lsn: u64,
}

/// The events that one record covers at least.
struct EventBatch {
    events: std::vec::IntoIter<Result<Event>>,
    /// The number of `events` whose rows have been prefetched.
    cached_event_count: usize,
    old_version: Version,
    old_anchor: Option<Commit>,
    progress_lsn: u64,
    /// The bytes that the writer has got since `old_version`.
    output_bytes: usize,
    /// Whether it was suspended after a checkpoint, so that the writer can send everything.
    is_split: bool,
}

impl Stream {
    pub fn is_adopted(&self) -> bool {
        self.pending_server.is_none()
    }
}

/// Where a session continues, if the server still has that history.
pub(crate) struct ResumePoint {
    pub snapshot: Snapshot,
    pub anchor: Commit,
}

/// What a session reports to PostgreSQL.
#[derive(Clone, Copy, Default)]
pub(crate) struct Feedback {
    pub confirmed_lsn: Option<u64>,
    /// Whether to commit a transaction without changes, which provides a new position and a new anchor.
    pub needs_marker: bool,
    /// Whether to pass the result of `take_sources` to `set_sources`.
    pub has_new_sources: bool,
    /// If present, the session reads the server's flush position, and passes it to `add_observation` with this time.
    pub observation_time: Option<Instant>,
}

/// Returns why a source cannot continue the log at `head`. Its own first commit has `origin`, and it deploys before it
/// records a snapshot there. A restore writes the application last.
fn find_log_refusal(origin: Option<&Origin>, has_application: bool, head: Version) -> Option<&'static str> {
    if has_application {
        origin.is_none().then_some("the log holds data that is not from PostgreSQL; use an empty data directory")
    } else {
        (head.position > 0 && origin.is_none_or(|origin| origin.snapshot.is_some()))
            .then_some(INCOMPLETE_RESTORE_MESSAGE)
    }
}

impl Active {
    /// Reads the checkpoint from `replica`, which is at `head`.
    pub fn restore(replica: &WriterReplica, head: Version, deployment: Deployment, now: Instant) -> Self {
        let store = replica.get_store();
        let origin_rows = OriginRows::read(store);
        let origin = origin_rows.decode_origin();
        let log_refusal =
            find_log_refusal(origin.as_ref(), replica.get_application().is_some(), head).map(str::to_owned);
        let mut origin = origin.unwrap_or_default();
        if let Some(application) = replica.get_application() {
            origin.next_table_id = origin.next_table_id.max(application.get_schema().next_table_id);
        }
        let cursor = Cursor::read_row(store).filter(|cursor| cursor.get_anchor(head).is_some());
        Self {
            log_refusal,
            origin,
            is_origin_changed: false,
            anchor: cursor.and_then(|cursor| cursor.anchor),
            check_gaps: CheckGaps::new(cursor.and_then(|cursor| cursor.check_time_us)),
            past_anchors: PastAnchors::read_rows(store),
            mutation_ids: MutationIds::new(store, now),
            has_forked: false,
            last_error: None,
            deployment,
            is_disconnected: false,
            session_history: History::default(),
            origin_rows,
            stream: None,
            is_marker_requested: false,
            tick_timer: TickTimer::default(),
            fetch_size: StepSize::new(FETCH_ROW_COUNT_MAX),
            next_lagging_fetch_at: now,
            staging_size: StepSize::new(RECORD_STAGED_BYTES_TARGET),
            prefetch_size: StepSize::new(PREFETCH_EVENT_COUNT_MAX),
        }
    }

    /// Returns why queries wait, by the name of the table.
    pub fn list_waiting_tables(&self) -> BTreeMap<String, String> {
        self.stream.as_ref().map(|stream| stream.tables.list_waiting_tables()).unwrap_or_default()
    }

    /// Returns why queries wait whose tables may be exact, by the name of the query.
    pub fn list_waiting_queries(&self) -> WaitReasons {
        self.stream.as_ref().map(|stream| stream.tables.list_waiting_queries()).unwrap_or_default()
    }

    /// Returns what the pending deploy waits for, if there is one.
    pub fn describe_pending_deploy(&self) -> Option<String> {
        self.deployment.get_pending_id()?;
        let Some(Stream { tables, .. }) = &self.stream else { return Some("the replication stream".to_owned()) };
        let waits = tables.list_deploy_waits().into_iter().map(|(name, reason)| format!("{name} ({reason})"));
        Some(match Vec::from_iter(waits).join(", ") {
            _ if !tables.has_target() => "the catalog, or a lock on a table that it reads".to_owned(),
            waits if waits.is_empty() => "its routings, the engines, or the replication stream".to_owned(),
            waits => format!("tables: {waits}"),
        })
    }

    /// Copies the revisions of the session's tables and definitions to the checkpoint.
    pub fn update_revisions(&mut self) {
        let revisions = self.get_stream_mut().tables.list_revisions();
        self.is_origin_changed |= revisions != self.origin.revisions;
        self.origin.revisions = revisions;
        if let Some(history) = self.get_stream_mut().tables.take_history_update() {
            self.get_snapshot_mut().definition_history = history;
            self.is_origin_changed = true;
        }
    }

    /// Returns whether the writer's newest commit is incomplete.
    pub fn has_suspended_batch(&self) -> bool {
        self.stream.as_ref().is_some_and(|stream| stream.suspended_batch.is_some())
    }

    pub fn request_marker(&mut self) {
        self.is_marker_requested = true;
    }

    pub fn apply_log_progress(&mut self, writer: &LogWriter, now: Instant) {
        self.mutation_ids.observe_commits(writer.get_committed_state().head.version, now);
        let Some(stream) = &mut self.stream else { return };
        let committed_position = writer.get_committed_state().head.version.position;
        while let Some((_, lsn)) = stream.pending_anchors.pop_front_if(|(position, _)| *position <= committed_position)
        {
            stream.confirmed_lsn = Some(lsn);
            self.last_error = None;
        }
    }

    /// Returns the snapshot once a commit of the current session is durable.
    pub fn get_streaming_snapshot(&self) -> Option<&Snapshot> {
        self.stream.as_ref()?.confirmed_lsn.and(self.origin.snapshot.as_ref())
    }

    pub fn get_upstream_progress(&self) -> UpstreamProgress {
        match (&self.stream, &self.origin.snapshot) {
            (Some(Stream { login_refusal: Some(_), .. }), _) => UpstreamProgress::Disconnected,
            (Some(stream), _) => stream.observations.get_progress(),
            (None, None) => UpstreamProgress::Loading,
            (None, Some(_)) => UpstreamProgress::Disconnected,
        }
    }

    pub fn find_error(&self) -> Option<&String> {
        self.stream.as_ref().and_then(|stream| stream.login_refusal.as_ref()).or(self.last_error.as_ref())
    }

    pub fn get_state_name(&self) -> &'static str {
        match (&self.origin.snapshot, self.get_streaming_snapshot()) {
            (None, _) => "loading",
            (_, None) => "connecting",
            (_, Some(_)) => "streaming",
        }
    }

    pub fn get_snapshot_mut(&mut self) -> &mut Snapshot {
        self.origin.snapshot.as_mut().expect("a stream follows a snapshot")
    }

    pub fn get_stream_mut(&mut self) -> &mut Stream {
        self.stream.as_mut().expect("the session has started its stream")
    }
}

/// The access of the session to the active source.
pub(crate) struct Ingest<'a> {
    pub(super) environment: &'a dyn Environment,
    pub(super) config: &'a SourceConfig,
    pub(super) writer: &'a mut LogWriter,
    pub(super) replica: &'a mut WriterReplica,
    pub(super) active: &'a mut Active,
    pub(super) cleanup: Option<&'a mut Cleanup>,
    pub(super) metrics: &'a SourceMetrics,
}

impl Ingest<'_> {
    pub fn check_log(&self) -> Result<()> {
        self.active.log_refusal.clone().map_or(Ok(()), |message| Err(SourceError::Setup(message)))
    }

    /// Records that the session has opened both of its connections to a primary.
    pub fn mark_connected(&mut self, server_start_us: i64, host: Option<String>) {
        self.active.session_history = History { server_start_us: Some(server_start_us), host };
        self.active.is_disconnected = false;
    }

    /// Returns the `application_name` by which the sources of one log recognize each other's connections.
    pub fn get_application_name(&self) -> String {
        format!("livejoin-{:08x}", xxh3_64(&self.writer.get_committed_state().log_id.0) as u32)
    }

    /// Returns the newest version, committed or not.
    pub fn get_version(&self) -> Version {
        self.writer.get_version()
    }

    pub fn has_capacity(&self) -> bool {
        self.writer.has_capacity() && self.has_disk_capacity()
    }

    pub(super) fn has_disk_capacity(&self) -> bool {
        self.replica.get_store().get_write_pressure() == WritePressure::None
    }

    /// Returns how many rows a copy may pass on at once.
    pub fn get_fetch_row_count(&self) -> usize {
        self.active.fetch_size.get_size()
    }

    pub fn is_flushed(&self) -> bool {
        self.writer.is_flushed()
    }

    pub fn request_confirmation(&mut self) -> u64 {
        self.writer.request_confirmation()
    }

    pub fn is_confirmed(&self, confirmation_id: u64) -> bool {
        self.writer.is_confirmed(confirmation_id)
    }

    /// Returns the deployed tables, with the first id that has never held rows and the requested cluster version.
    pub fn get_deployed_schema(&self) -> Schema {
        let schema = self.replica.get_application().map(|it| Schema::clone(it.get_schema())).unwrap_or_default();
        let cluster_version = schema.cluster_version.max(self.active.deployment.get_requested_cluster_version());
        Schema { cluster_version, next_table_id: schema.next_table_id.max(self.active.origin.next_table_id), ..schema }
    }

    pub fn get_resume_point(&self) -> Option<ResumePoint> {
        Some(ResumePoint { snapshot: self.active.origin.snapshot.clone()?, anchor: self.active.anchor? })
    }

    /// Returns `None` before the first snapshot, and during a reload.
    pub fn get_followed_server(&self) -> Option<FollowedServer> {
        let snapshot = self.active.origin.snapshot.as_ref()?;
        Some(FollowedServer {
            identity: snapshot.server,
            head_lsn: self.writer.get_version().position - snapshot.lsn_offset,
        })
    }

    /// Returns the server that the log follows, or is being reloaded from.
    pub fn get_newest_server(&self) -> Option<ServerIdentity> {
        let origin = &self.active.origin;
        origin.snapshot.as_ref().map(|snapshot| snapshot.server).or(origin.reload_server)
    }

    /// Requires `Snapshot::check_publication` for the current mapping of `sources`.
    pub fn start_stream(&mut self, sources: CompiledSources, server: ServerIdentity, proof: Option<Proof>) {
        self.active.get_snapshot_mut().catalog_position = Some(WalPosition { timeline: server.timeline, lsn: 0 });
        let (mappings, evidence) = self.accept_sources(sources);
        let snapshot = self.active.get_snapshot_mut();
        if snapshot.publication_id.is_none() {
            snapshot.publication_id = mappings.current.publication.as_ref().map(|publication| publication.id);
            snapshot.column_checksums.clear();
            let schema = self.get_deployed_schema();
            let revisions = mappings.current.list_upgradable_tables().map(|it| {
                (it.table.id, Arc::new(TableRevision::new(it).keep_nullable_columns(schema.get_table(it.table.id))))
            });
            self.active.origin.revisions = revisions.collect();
        }
        let history = self.active.get_snapshot_mut().definition_history.clone();
        let (revisions, bytes_max) = (&self.active.origin.revisions, self.config.transaction_bytes_max);
        let mut tables = Tables::new(self.replica, mappings.clone(), revisions, history, bytes_max);
        tables.observe_catalog(self.replica, mappings, evidence);
        self.active.stream = Some(Stream {
            proof,
            tables,
            pending_server: Some(server),
            pending_anchors: VecDeque::new(),
            confirmed_lsn: None,
            observations: Observations::new(self.environment.get_time()),
            login_refusal: None,
            is_slice_due: false,
            suspended_batch: None,
        });
    }

    /// Discards the open transactions and the unfinished copies. Returns whether the session had made a commit durable.
    pub fn end_session(&mut self, error: String) -> bool {
        self.metrics.session_errors.inc();
        self.active.last_error = Some(error);
        self.active.is_disconnected = true;
        if let Some(batch) = self.active.stream.as_mut().and_then(|stream| stream.suspended_batch.take()) {
            while !self.continue_event() && !self.has_router_overflowed() {}
            self.writer.set_commit_incomplete(false);
            self.finish_batch(&batch);
        }
        if self.active.stream.is_some() {
            self.active.update_revisions();
        }
        let Some(stream) = self.active.stream.take() else { return false };
        for id in stream.tables.discard_unlogged_copies(self.replica) {
            self.active.is_origin_changed |= self.active.origin.revisions.remove(&id).is_some();
        }
        stream.confirmed_lsn.is_some()
    }

    /// The next record stores `states`, which were read before `lsn`. Older ones stay valid, and can only cause a needless copy.
    pub fn set_table_states(&mut self, states: TableStates, lsn: u64) {
        self.active.get_snapshot_mut().advance_catalog_position(lsn);
        self.active.get_snapshot_mut().table_states = states;
        self.active.is_origin_changed = true;
    }

    pub fn take_feedback(&mut self) -> Feedback {
        let head_lsn = self.writer.get_version().position - self.active.get_snapshot_mut().lsn_offset;
        let is_anchor_behind =
            self.active.anchor.is_some_and(|anchor| head_lsn - anchor.end_lsn >= ANCHOR_LAG_BYTES_MAX);
        let is_requested = std::mem::take(&mut self.active.is_marker_requested) | self.take_tick_request();
        let needs_commit = self.needs_commit();
        let has_new_sources = self.active.deployment.has_new_sources;
        let (stream, now) = (self.active.get_stream_mut(), self.environment.get_time());
        Feedback {
            has_new_sources,
            confirmed_lsn: stream.confirmed_lsn,
            observation_time: stream.observations.is_observation_due(now).then_some(now),
            needs_marker: stream.observations.take_marker_request(now)
                || is_requested
                || is_anchor_behind
                || needs_commit,
        }
    }

    /// Returns whether a deploy, staged rows or deletes wait for a position.
    pub fn needs_commit(&mut self) -> bool {
        let has_routing_work = self.has_routing_work();
        let tables = &self.active.get_stream_mut().tables;
        let has_work =
            has_routing_work || tables.needs_commit() || self.cleanup.as_deref().is_some_and(Cleanup::needs_commit);
        tables.is_deploy_due() || has_work && self.has_background_capacity()
    }

    fn has_background_capacity(&self) -> bool {
        self.writer.get_buffered_bytes() < BACKGROUND_BUFFER_BYTES_MAX
    }

    pub fn set_login_refusal(&mut self, message: Option<String>) {
        self.active.get_stream_mut().login_refusal = message;
    }

    pub fn add_observation(&mut self, observation: Observation) {
        self.active.get_stream_mut().observations.add_observation(observation);
        self.update_observations();
    }

    /// Until the session's first commit, the log's position may belong to a history that the server does not have.
    fn update_observations(&mut self) {
        let version = self.writer.get_version();
        let applied_lsn = version.position - self.active.get_snapshot_mut().lsn_offset;
        let stream = self.active.get_stream_mut();
        if stream.pending_server.is_none() {
            stream.observations.handle_applied_lsn(applied_lsn, version);
        }
    }

    /// Must be called once, after `start_stream`.
    pub fn create_event_reader(&mut self) -> EventReader {
        EventReader::new(Decoder::new(self.active.get_stream_mut().proof.take()))
    }

    pub fn list_converters(&mut self) -> RowConverters {
        self.active.get_stream_mut().tables.list_converters()
    }

    /// Adds the commits that `events` complete to the log, together with the checkpoint. `check` and the newest
    /// sources must have been read from PostgreSQL after their messages.
    ///
    /// While `has_suspended_batch` holds, the caller then calls `continue_batch`, and changes no live table otherwise.
    pub fn apply_events(&mut self, events: Vec<Result<Event>>, check: CatalogCheck) -> Result<()> {
        let (old_version, old_anchor) = (self.writer.get_version(), self.active.anchor);
        self.active.check_gaps.record_check(check.unix_time_us);
        let stream = self.active.get_stream_mut();
        stream.is_slice_due = true;
        stream.tables.apply_check(self.replica, check);
        self.apply_batch(EventBatch {
            events: events.into_iter(),
            cached_event_count: 0,
            old_version,
            old_anchor,
            progress_lsn: 0,
            output_bytes: 0,
            is_split: false,
        })
    }

    pub fn has_suspended_batch(&self) -> bool {
        self.active.has_suspended_batch()
    }

    pub fn can_continue_batch(&mut self) -> bool {
        self.active.get_stream_mut().suspended_batch.as_ref().is_some_and(|batch| !batch.is_split)
            || self.has_capacity()
    }

    pub fn continue_batch(&mut self) -> Result<()> {
        let batch = self.active.get_stream_mut().suspended_batch.take().expect("a batch is suspended");
        self.writer.set_commit_incomplete(false);
        self.apply_batch(EventBatch { is_split: false, ..batch })
    }

    fn apply_batch(&mut self, mut batch: EventBatch) -> Result<()> {
        let deadline = self.environment.get_time() + self.config.step_duration;
        let mut result = Ok(());
        loop {
            let buffered_bytes = self.writer.get_buffered_bytes();
            let is_event_complete = self.continue_event();
            batch.output_bytes += self.writer.get_buffered_bytes().saturating_sub(buffered_bytes);
            if is_event_complete {
                if batch.output_bytes >= BATCH_OUTPUT_BYTES_MAX && !self.has_router_overflowed() {
                    self.split_batch(batch);
                    return Ok(());
                }
                if !self.add_slice_before(batch.events.as_slice().first()) {
                    let Some(event) = self.take_event(&mut batch) else { break };
                    result = event.and_then(|event| self.apply_event(event, &mut batch.progress_lsn));
                    if result.is_err() {
                        break;
                    }
                }
            }
            if self.environment.get_time() >= deadline || self.has_router_overflowed() {
                self.writer.set_commit_incomplete(true);
                self.active.get_stream_mut().suspended_batch = Some(batch);
                return Ok(());
            }
        }
        self.finish_batch(&batch);
        result
    }

    /// Completes the applied part of `batch`, and suspends the rest.
    fn split_batch(&mut self, batch: EventBatch) {
        self.finish_batch(&batch);
        let (old_version, old_anchor) = (self.writer.get_version(), self.active.anchor);
        self.active.get_stream_mut().suspended_batch =
            Some(EventBatch { old_version, old_anchor, output_bytes: 0, is_split: true, ..batch });
    }

    /// Applies a slice of the writes that the last event has released, or else of the routed rows that they move. Returns
    /// whether none is left.
    fn continue_event(&mut self) -> bool {
        match self.active.get_stream_mut().tables.continue_writes(self.replica, self.writer, SLICE_ROW_COUNT) {
            Some(change_count) => {
                self.metrics.changes.inc_by(change_count);
                false
            }
            None => self.replica.resolve_routes(self.writer, SLICE_ROW_COUNT),
        }
    }

    fn take_event(&mut self, batch: &mut EventBatch) -> Option<Result<Event>> {
        if batch.cached_event_count == 0 {
            let started_at = self.environment.get_time();
            batch.cached_event_count = self.active.prefetch_size.get_size();
            let events = batch.events.as_slice().iter().take(batch.cached_event_count);
            let row_changes = events.filter_map(|event| match event {
                Ok(Event::Change(_, Change::Row(change))) => Some(change),
                _ => None,
            });
            self.active.get_stream_mut().tables.prefetch_rows(self.replica, row_changes);
            self.active.prefetch_size.record_step(self.environment.get_time() - started_at);
        }
        batch.cached_event_count -= 1;
        let distant_events = batch.events.as_slice().get(2 * PREFETCH_DISTANCE_EVENT_COUNT..).unwrap_or_default();
        prefetch_memory(&distant_events[..distant_events.len().min(1)]);
        if let Some(Ok(Event::Change(_, Change::Row(change)))) =
            batch.events.as_slice().get(PREFETCH_DISTANCE_EVENT_COUNT)
        {
            change.converted.iter().for_each(PackedChange::prefetch_bytes);
        }
        batch.events.next()
    }

    fn apply_event(&mut self, event: Event, progress_lsn: &mut u64) -> Result<()> {
        let tables = &mut self.active.get_stream_mut().tables;
        match event {
            Event::Relation { relation_id, columns } => tables.describe_relation(relation_id, columns),
            Event::Change(writer, change) => tables.apply_change(self.replica, writer, change),
            Event::Abort(aborted) => tables.abort_transaction(self.replica, aborted),
            Event::Commit { commit, kind, mutation_ids } => self.add_commit(commit, kind, &mutation_ids)?,
            Event::Progress(lsn) => *progress_lsn = lsn.max(*progress_lsn),
        }
        Ok(())
    }

    fn finish_batch(&mut self, &EventBatch { old_version, old_anchor, progress_lsn, .. }: &EventBatch) {
        let progress_position = progress_lsn + self.active.get_snapshot_mut().lsn_offset;
        let has_background_capacity = self.has_background_capacity();
        let has_anchor = self.active.anchor.is_some();
        let stream = self.active.get_stream_mut();
        // Until a due deploy, the log's queries may read rows that are no longer exact.
        let can_advance = has_anchor && stream.is_adopted() && !stream.tables.is_deploy_due();
        if can_advance && progress_position > self.writer.get_version().position {
            self.writer.add_commit(progress_position);
        }
        self.active.past_anchors.finish_batch();
        let version = self.writer.get_version();
        if version > old_version {
            // A stream that stays behind keeps the log's buffer full, and may itself write to a staged table.
            let is_lagging = self.is_stream_lagging();
            if has_background_capacity || is_lagging {
                self.add_staged_rows(if is_lagging { LAGGING_STAGE_FACTOR } else { 1 });
            }
            if has_background_capacity {
                self.write_tombstones();
            }
            self.active.update_revisions();
            self.active.deployment.finish_deploy(version);
            self.write_checkpoint(false);
        }
        if let Some(anchor) = self.active.anchor.filter(|anchor| Some(*anchor) != old_anchor) {
            self.active.get_stream_mut().pending_anchors.push_back((version.position, anchor.start_lsn));
        }
        self.update_observations();
    }

    fn add_staged_rows(&mut self, stage_factor: usize) {
        let (started_at, bytes_target) = (self.environment.get_time(), self.active.staging_size.get_size());
        let has_work = self.has_routing_work() || self.active.get_stream_mut().tables.needs_commit();
        self.continue_routings(bytes_target);
        if let Some(partition_count) = self.active.get_stream_mut().tables.get_target_partition_count() {
            self.active.mutation_ids.copy_rows(self.replica, self.writer, partition_count, 1);
        }
        self.active.get_stream_mut().tables.flush_stages(self.replica, self.writer, stage_factor * bytes_target);
        if has_work {
            self.active.staging_size.record_step(self.environment.get_time() - started_at);
        }
    }

    /// Adds an empty commit with a slice of the large transactions, if `next_event` commits one that would lengthen their
    /// queue. A backlog may have no other commits. Returns whether it has added one.
    fn add_slice_before(&mut self, next_event: Option<&Result<Event>>) -> bool {
        let Some(&Ok(Event::Commit { commit, kind, .. })) = next_event else { return false };
        if !self.active.get_stream_mut().tables.needs_slices_before(commit.transaction_id) {
            return false;
        }
        let lsn_offset = self.active.get_snapshot_mut().lsn_offset;
        // The database is the same at every LSN between two commits.
        let end_lsn = self.writer.get_version().position - lsn_offset + DEPLOY_POSITION_COUNT + 1;
        if end_lsn > commit.start_lsn {
            return false;
        }
        let empty_commit = Commit { start_lsn: end_lsn, end_lsn, transaction_id: INVALID_XID, time_us: i64::MIN };
        self.prepare_position(&empty_commit, kind, true);
        self.active.get_stream_mut().tables.start_commit(&empty_commit);
        true
    }

    /// Adds the position of `commit` to the log, after the deploy that it needs.
    fn prepare_position(&mut self, commit: &Commit, kind: CommitKind, has_slice: bool) {
        let slice_row_count = if has_slice { SLICE_PREFETCH_COUNT * self.active.prefetch_size.get_size() } else { 0 };
        let lsn_offset = self.active.get_snapshot_mut().lsn_offset;
        let head_lsn = self.writer.get_version().position - lsn_offset;
        let tables = &mut self.active.get_stream_mut().tables;
        tables.prepare_commit(self.replica, commit, head_lsn, slice_row_count);
        if tables.is_deploy_due() || self.is_routing_deploy_due() {
            self.deploy_tables(self.get_clock_unix_time_us(commit, kind));
        }
        self.writer.add_commit(commit.end_lsn + lsn_offset);
    }

    fn add_commit(&mut self, commit: Commit, mut kind: CommitKind, mutation_ids: &[MutationId]) -> Result<(), Reload> {
        let tables = &self.active.get_stream_mut().tables;
        kind.has_rows &= !tables.is_ineffective(commit.transaction_id);
        let mutation_ids = if tables.may_have_unreported_rollback(commit.transaction_id) { &[] } else { mutation_ids };
        // An id is a row of the log, so the anchor has to prove its commit too.
        kind.has_rows |= !mutation_ids.is_empty();
        let position = commit.end_lsn + self.active.get_snapshot_mut().lsn_offset;
        let head_position = self.writer.get_version().position;
        if !kind.has_rows && position <= head_position {
            // It was streamed in an earlier session, and so did not become the anchor.
            return Ok(());
        }
        if position <= head_position + DEPLOY_POSITION_COUNT {
            let message = format!("a commit starts at {}, which the log has passed", format_lsn(commit.start_lsn));
            return Err(Reload::after_possible_loss(message));
        }
        if kind.is_streamed && !kind.has_rows && !self.active.get_stream_mut().is_adopted() {
            // It cannot become the session's first anchor, and has no writes to apply. The next commit covers its LSN.
            let xid = commit.transaction_id;
            let tables = &mut self.active.get_stream_mut().tables;
            tables.abort_transaction(self.replica, TransactionId { xid, subtransaction_xid: xid });
            self.active.request_marker();
            return Ok(());
        }
        if let Some(server) = self.active.get_stream_mut().pending_server.take() {
            self.active.get_snapshot_mut().server = server;
            self.active.origin.history = self.active.session_history.clone();
            self.active.is_origin_changed = true;
        }
        let stream = self.active.get_stream_mut();
        // Otherwise a source that is behind would receive large transactions faster than it applies them.
        let is_slice_due = std::mem::take(&mut stream.is_slice_due) || stream.tables.has_queued_large_transactions();
        let can_change_results = kind.has_rows || self.replica.has_clock_readers();
        if let Some(lsn) = self.active.check_gaps.take_gap_lsn(commit.end_lsn, can_change_results) {
            self.active.get_stream_mut().tables.observe_gap(lsn);
        }
        self.prepare_position(&commit, kind, is_slice_due && self.has_background_capacity());
        self.write_commit_time(&commit, kind);
        let (version, now) = (self.writer.get_version(), self.environment.get_time());
        self.active.mutation_ids.add_commit(self.replica, version, mutation_ids, now, |stream, change| {
            self.writer.add_change(stream, change);
        });
        self.active.get_stream_mut().tables.start_commit(&commit);
        self.metrics.transactions.inc();
        if (kind.has_rows || !kind.is_streamed)
            && let Some(anchor) = self.active.anchor.replace(commit)
        {
            self.active.past_anchors.write_anchor(self.writer, anchor, Version::new(version.timeline, head_position));
        }
        // Every new session replays the anchor, which should be small.
        self.active.is_marker_requested |= kind.is_streamed;
        Ok(())
    }

    /// Switches to the complete copies, deploys the application if it has changed, and retires the replaced tables.
    ///
    /// The checkpoint before the deploy is valid with and without it: it describes the old and the new tables alike.
    fn deploy_tables(&mut self, clock_unix_time_us: i64) {
        self.active.update_revisions();
        if let Some(error) = self.active.get_stream_mut().tables.find_unreadable_target_value() {
            self.active.deployment.fail_deploy(error);
            self.clear_target();
        }
        self.active.get_stream_mut().tables.switch_awaited_copies(self.replica);
        self.preload_copies();
        let is_postponed = self.is_target_awaiting_routings();
        let deployed = self.replica.get_application().expect("a stream follows a snapshot").clone();
        let is_held = !is_postponed && self.is_approval_missing(&deployed);
        let Active { stream, origin, deployment, .. } = &mut *self.active;
        let tables = &mut stream.as_mut().expect("the session has started its stream").tables;
        if !is_postponed && !is_held && tables.switch_copies(self.replica) {
            deployment.promote_pending();
        }
        let deploy_position = self.writer.get_version().position + DEPLOY_POSITION_COUNT;
        let changed = tables.take_application(&deployed, origin, deploy_position);
        let application = changed.as_ref().unwrap_or(&deployed);
        let mut schema = self.plan_routings(application, deploy_position);
        schema.waiting_streams = self.active.get_stream_mut().tables.list_waiting_streams(&schema);
        self.set_upcoming_inputs(application, &mut schema);
        let has_new_files = deployed.writer_state != self.active.deployment.build_writer_state();
        if changed.is_some() || has_new_files || schema != **deployed.get_schema() {
            let application = application.replace_schema_reusing(schema, Some(&deployed));
            let checkpoint_position = self.writer.add_commit(self.writer.get_version().position + 1).position;
            if application.reads_clock() {
                self.replica.advance_clock(self.writer, clock_unix_time_us);
            }
            let partition_count = application.get_schema().partition_count;
            self.active.mutation_ids.copy_rows(self.replica, self.writer, partition_count, usize::MAX);
            self.active.get_snapshot_mut().deploy_position = checkpoint_position + 1;
            self.active.is_origin_changed = true;
            self.write_checkpoint(true);
            self.deploy_application(application, checkpoint_position + 1);
        }
        let schema = self.replica.get_application().expect("a stream follows a snapshot").get_schema().clone();
        let Active { stream, origin, is_origin_changed, .. } = &mut *self.active;
        let tables = &stream.as_ref().expect("the session has started its stream").tables;
        *is_origin_changed |= origin.retire_tables(|id| !tables.has_copy(id) && schema.get_routing(id).is_none());
        self.replica.retain_tables(|id| tables.has_copy(id) || schema.get_table(id).is_some());
        if is_held {
            self.request_approval();
        }
        if is_postponed && !self.is_target_awaiting_routings() {
            self.active.get_stream_mut().tables.request_deploy();
        }
    }

    pub(super) fn deploy_application(&mut self, mut application: Application, position: u64) {
        application.writer_state = self.active.deployment.build_writer_state();
        self.replica.set_initial_time(&mut application, self.environment.get_unix_time_us());
        let version = self.writer.add_deploy(self.environment, position, application.encode().into());
        let schema = application.get_schema();
        let waiting_tables = Vec::from_iter(schema.list_waiting_tables().map(|(table, reason)| (&table.name, reason)));
        let count_streams =
            |it: &WaitingStreams| it.partitions.as_ref().map_or(schema.partition_count as usize, Vec::len);
        let waiting_stream_count: usize = schema.waiting_streams.iter().map(count_streams).sum();
        let waiting_queries = &schema.waiting_queries;
        tracing::info!(%version, ?waiting_tables, ?waiting_queries, waiting_stream_count, "deploying an application");
        self.metrics.waiting_queries.set(waiting_queries.len() as i64);
        self.metrics.waiting_tables.set(waiting_tables.len() as i64);
        application.list_refused_queries().iter().for_each(|refused| tracing::error!("{refused}"));
        self.replica.extend_application(Arc::new(application));
    }

    pub(super) fn write_tombstones(&mut self) {
        if let Some(cleanup) = &mut self.cleanup {
            self.active.is_origin_changed |=
                cleanup.write_tombstones(self.writer, &mut self.active.origin.stored_tables);
        }
    }

    /// Completes the writer's newest commit. Every record with changes ends with it.
    pub(super) fn write_checkpoint(&mut self, precedes_deploy: bool) {
        if std::mem::take(&mut self.active.is_origin_changed) {
            self.active.origin_rows.write_origin(&self.active.origin, self.writer);
        }
        let (version, anchor) = (self.writer.get_version(), self.active.anchor);
        let check_time_us = self.active.check_gaps.get_continuous_check_time_us();
        Cursor { version, anchor, precedes_deploy, check_time_us }.write_row(self.writer);
    }
}
