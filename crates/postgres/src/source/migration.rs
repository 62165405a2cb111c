//! The calls by which a session reports catalog changes, copies single tables and deploys applications.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use livejoin_data::TableId;
use livejoin_progress::Version;
use livejoin_sql::ApplicationSource;

use super::check_gaps::GapEnd;
use super::checkpoint::{StoredTable, TableState};
use super::deployment::{DeployError, DeployId, Sources};
use super::ingest::Ingest;
use crate::dependencies::{DependencyId, DependencyStates};
use crate::error::Reload;
use crate::mapping::{Mapping, TableMapping};
use crate::setup::LOCKED_TABLE_MESSAGE;
use crate::tables::{CatalogEvidence, CopiedRow, CopySnapshot, Mappings};

/// The session pauses a copy while the log lacks this many of its rows.
const PENDING_ROW_COUNT_MAX: usize = 50_000;

/// While the stream is this far behind, all copies together fetch rows only once per `LAGGING_FETCH_INTERVAL`. So they
/// add little to the retained WAL, and still end.
const STREAM_LAG_BYTES_MAX: u64 = 64 << 20;
const LAGGING_FETCH_INTERVAL: Duration = Duration::from_millis(250);

/// `Sources`, compiled against one state of the catalog.
pub(crate) struct CompiledSources {
    pub current: Arc<Mapping>,
    pub target: Option<(DeployId, Result<Arc<Mapping>, String>)>,
    pub evidence: CatalogEvidence,
    /// Whether a lock hid a generation expression, or kept a query from being tested for overloads. `target` may then be
    /// missing.
    pub has_met_lock: bool,
}

impl CompiledSources {
    /// Returns whether a query does not compile, a table cannot be replicated, or a lock was met.
    pub fn has_error(&self) -> bool {
        self.has_met_lock
            || self.current.tables.iter().any(|mapping| mapping.upstream.has_locked_expression())
            || self.current.find_error().is_some()
            || self.target.as_ref().is_some_and(|(_, result)| result.is_err())
    }
}

pub(crate) enum BackfillStart {
    /// The session reads the rows of its snapshot with this mapping, and passes them on under this id.
    Started(TableId, Arc<TableMapping>),
    /// The stream has delivered a commit that the snapshot does not see yet.
    SnapshotTooOld,
    /// The table has changed, or needs no copy any more.
    Cancelled,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CopyState {
    /// With the number of rows that it accepts at once.
    AcceptsRows(usize),
    Full,
    Discarded,
}

impl Ingest<'_> {
    pub fn take_sources(&mut self) -> Sources {
        self.active.deployment.has_new_sources = false;
        let origin = &self.active.origin;
        // A checkpoint of format 2 has no revisions.
        let has_revisions = origin.snapshot.as_ref().is_some_and(|snapshot| snapshot.publication_id.is_some());
        let expressions = origin.revisions.values().flat_map(|revision| revision.list_expressions());
        let mut revisions = origin.revisions.clone();
        revisions.extend(self.active.stream.iter().flat_map(|stream| stream.tables.list_live_revisions()));
        Sources {
            is_target_accepted: self.active.stream.as_ref().is_some_and(|stream| stream.tables.has_target()),
            revisions,
            known_expressions: has_revisions.then(|| expressions.collect()),
            ..self.active.deployment.get_sources(self.replica.get_application().is_none())
        }
    }

    /// Keeps the target only if its deploy is still pending, and fails that deploy if it does not compile or is not admitted.
    pub(super) fn accept_sources(&mut self, sources: CompiledSources) -> (Mappings, CatalogEvidence) {
        self.active.get_snapshot_mut().advance_catalog_position(sources.current.catalog_lsn);
        let deployment = &mut self.active.deployment;
        let result =
            sources.target.filter(|(id, _)| deployment.get_pending_id() == Some(*id)).map(|(_, result)| result);
        let target = result.and_then(|result| result.map_err(|error| deployment.fail_deploy(error)).ok());
        let target = target.filter(|it| deployment.admit_target(&it.application, self.replica.get_application()));
        (Mappings { current: sources.current, target }, sources.evidence)
    }

    /// Continues the stream with a newer catalog or other files. Must precede the messages that the catalog covers.
    ///
    /// With `is_refusal_delayed`, a deployed query that no longer compiles waits instead of failing.
    pub fn set_sources(&mut self, sources: CompiledSources, is_refusal_delayed: bool) -> Result<(), Reload> {
        self.active.get_snapshot_mut().check_publication(&sources.current)?;
        let (mappings, evidence) = self.accept_sources(sources);
        let tables = &mut self.active.get_stream_mut().tables;
        tables.is_refusal_delayed = is_refusal_delayed;
        tables.observe_catalog(self.replica, mappings, evidence);
        Ok(())
    }

    /// Takes the result of `hidden_rows.sql`, which was read before `lsn`. Must precede the messages that it covers.
    pub fn observe_hidden_rows(&mut self, hidden_rows: DependencyStates, lsn: u64) {
        self.active.get_stream_mut().tables.observe_hidden_rows(hidden_rows, lsn);
    }

    /// Takes the dependencies that differ from those of the last `set_sources`. Must precede the messages that the check covers.
    pub fn observe_changed_dependencies(&mut self, ids: BTreeSet<DependencyId>) {
        self.active.get_stream_mut().tables.observe_changed_dependencies(ids);
    }

    /// Must precede the messages that were received before `end`. With `is_late`, the session has measured the gap itself.
    pub fn observe_gap(&mut self, end: GapEnd, is_late: bool) {
        let is_comparable = !is_late && !self.is_new_run();
        self.active.check_gaps.record_gap(end, is_comparable);
    }

    /// Discards the rows of the table that has `relation_id` in PostgreSQL.
    pub fn discard_table(&mut self, relation_id: u32, cause: &str) {
        self.active.get_stream_mut().tables.discard_table(self.replica, relation_id, cause);
        self.active.update_revisions();
    }

    pub fn request_deploy(&mut self, source: ApplicationSource, allow_breaking: bool) -> DeployId {
        self.clear_target();
        self.active.deployment.request_deploy(source, allow_breaking)
    }

    pub fn take_deploy_outcome(&mut self, id: DeployId) -> Option<Result<Version, DeployError>> {
        self.active.deployment.take_outcome(id, self.writer.get_committed_state().head.version)
    }

    pub(super) fn clear_target(&mut self) {
        if let Some(stream) = &mut self.active.stream {
            stream.tables.clear_target(self.replica);
        }
    }

    /// Reports that the table of `mapping` cannot be copied until an operator acts. That fails a deploy which needs it.
    pub fn report_copy_failure(&mut self, mapping: &TableMapping, error: String) {
        let tables = &mut self.active.get_stream_mut().tables;
        let is_awaited = tables.is_awaited(&mapping.table.name);
        // The deployed queries keep waiting for a lock, and so does the deploy.
        let is_needed = tables.is_needed_by_target(mapping) && !(is_awaited && error.starts_with(LOCKED_TABLE_MESSAGE));
        if !is_needed || is_awaited {
            tables.set_copy_error(mapping, error.clone());
        }
        if is_needed {
            self.active.deployment.fail_deploy(error);
            self.clear_target();
        }
    }

    /// Records whether the copy of the table `name` waits for an open transaction.
    pub fn set_copy_blocked(&mut self, name: String, is_blocked: bool) {
        let names = &mut self.active.get_stream_mut().tables.blocked_copy_names;
        _ = if is_blocked { names.insert(name) } else { names.remove(&name) };
    }

    pub fn list_missing_tables(&mut self) -> Vec<Arc<TableMapping>> {
        // Before the session's first commit, its history is not proven.
        let stream = self.active.get_stream_mut();
        if stream.is_adopted() { stream.tables.list_missing_tables() } else { Vec::new() }
    }

    /// No batch may be applied between taking `snapshot` and this call. Every transaction that changed the table before
    /// it was published, or before this session, must have ended before `snapshot`.
    pub fn start_backfill(&mut self, requested: &TableMapping, snapshot: CopySnapshot) -> BackfillStart {
        let (stream, origin) = (self.active.stream.as_mut(), &mut self.active.origin);
        let tables = &mut stream.expect("the session has started its stream").tables;
        if !tables.is_snapshot_current(requested, &snapshot) {
            return BackfillStart::SnapshotTooOld;
        }
        let Some((id, mapping)) = tables.start_backfill(self.replica, origin, requested, snapshot) else {
            return BackfillStart::Cancelled;
        };
        origin.stored_tables.push(StoredTable { id, stream_count: mapping.stream_count, state: TableState::Live });
        self.active.is_origin_changed = true;
        self.metrics.table_copies.inc();
        BackfillStart::Started(id, mapping)
    }

    pub(super) fn is_stream_lagging(&mut self) -> bool {
        let applied_lsn = self.writer.get_version().position - self.active.get_snapshot_mut().lsn_offset;
        self.active.get_stream_mut().observations.get_lag_bytes(applied_lsn) >= STREAM_LAG_BYTES_MAX
    }

    fn try_start_fetch(&mut self) -> bool {
        let now = self.environment.get_time();
        let is_due = now >= self.active.next_lagging_fetch_at;
        if is_due {
            self.active.next_lagging_fetch_at = now + LAGGING_FETCH_INTERVAL;
        }
        is_due || !self.is_stream_lagging()
    }

    pub fn get_copy_state(&mut self, id: TableId) -> CopyState {
        match self.active.get_stream_mut().tables.get_pending_count(id) {
            Some(..PENDING_ROW_COUNT_MAX) if self.has_disk_capacity() && self.try_start_fetch() => {
                CopyState::AcceptsRows(self.get_fetch_row_count())
            }
            Some(_) => CopyState::Full,
            None => CopyState::Discarded,
        }
    }

    pub fn add_copied_rows(&mut self, id: TableId, rows: &[CopiedRow]) {
        self.metrics.snapshot_rows.inc_by(rows.len() as u64);
        let started_at = self.environment.get_time();
        self.active.get_stream_mut().tables.add_copied_rows(self.replica, id, rows);
        self.active.fetch_size.record_step(self.environment.get_time() - started_at);
    }

    /// `result` tells whether the session has read every row of the snapshot.
    pub fn finish_copy(&mut self, id: TableId, result: Result<(), String>) {
        self.active.get_stream_mut().tables.finish_copy(self.replica, id, result);
    }
}
