//! Replaces all rows by a snapshot, in bounded memory and atomically for clients, when the stream cannot continue the log.
//!
//! 1. The log forks. A commit that the old timeline missed or lost can then never be reported as visible.
//! 2. The snapshot is staged at the next positions, under table ids that no application names. Queries keep reading the
//!    old tables, which is the database at the fork. An interruption leaves only rows that nothing reads.
//! 3. One deploy, at the snapshot's LSN, switches every query to the new tables, and so resets every subscription.
//! 4. Later records delete the old tables' rows from the log: see `cleanup`.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use livejoin_data::{Change, Schema, StreamId, TableId};
use livejoin_progress::Version;
use livejoin_sql::Application;
use livejoin_writer::BUILT_IN_TABLES;
use pg_walstream::format_lsn;

use super::checkpoint::{ServerIdentity, Snapshot, StoredTable, TableState};
use super::deployment::DeployId;
use super::history::{PendingReload, SampledCommit};
use super::ingest::Ingest;
use crate::decoder::Commit;
use crate::error::Reload;
use crate::mapping::{Mapping, TableMapping};
use crate::revision::TableRevision;
use crate::session::TableStates;
use crate::session::wal_proof::WalProof;
use crate::setup::SlotName;
use crate::tables::CopiedRow;

impl Ingest<'_> {
    /// Forks the log. The caller waits for `is_flushed` before and after.
    pub fn start_reload(&mut self, reload: &Reload, proof: WalProof) {
        self.metrics.reloads.inc();
        let (head, snapshot) = (self.writer.get_version(), self.active.origin.snapshot.take());
        let pending = &mut self.active.origin.history.reload;
        *pending = snapshot.as_ref().map(|snapshot| PendingReload::new(snapshot, head.position)).or(*pending);
        let fork_lsn = self.active.origin.history.compare_run(self.active.server_start_us, reload.surviving_lsn, proof);
        self.active.anchor = None;
        self.active.origin.revisions.clear();
        self.active.is_origin_changed = true;
        if std::mem::replace(&mut self.active.has_forked, true) || self.replica.get_application().is_none() {
            return;
        }
        let position = snapshot.as_ref().map_or(head.position, |snapshot| {
            fork_lsn.saturating_add(snapshot.lsn_offset).max(snapshot.position).min(head.position)
        });
        // A fork keeps the application, whose tables may have been staged or waiting at that position.
        if snapshot.is_some_and(|snapshot| position < snapshot.deploy_position) {
            self.mark_all_tables_waiting(head.position + 1);
        }
        let fork = Version::new(self.writer.get_next_timeline(), position);
        tracing::warn!(cause = reload.message, from = %head, to = %fork, "forking the log for a reload");
        self.writer.add_fork(self.environment, fork);
        self.replica.discard_rows();
        for table in self.active.origin.stored_tables.iter_mut().filter(|table| table.state == TableState::Deleted) {
            table.state = TableState::Obsolete;
        }
    }

    /// Returns the commits by which to recognize the log's history in the WAL of the run `server_start_us`, up to
    /// `end_lsn` and the newest first. Returns none if no proof is needed.
    pub fn list_commits_to_prove(&self, server_start_us: i64, end_lsn: u64) -> Vec<SampledCommit> {
        if !self.active.origin.history.needs_wal_proof(server_start_us) {
            return Vec::new();
        }
        let samples = &self.active.origin.history.sampled_commits;
        let is_unsampled = |anchor: &Commit| samples.iter().all(|it| it.commit != *anchor);
        let anchor = self.active.anchor.filter(is_unsampled).map(SampledCommit::new);
        let mut commits = Vec::from_iter(samples.iter().copied().chain(anchor));
        commits.retain(|it| it.commit.end_lsn <= end_lsn);
        commits.sort_by_key(|it| Reverse(it.commit.end_lsn));
        commits
    }

    /// Returns false if the log may have followed the WAL from `commit` into a later run.
    pub fn is_commit_of_current_run(&self, commit: &Commit) -> bool {
        self.active.origin.history.is_commit_of_current_run(commit)
    }

    /// Returns false for a checkpoint of format 2.
    pub fn is_run_known(&self) -> bool {
        self.active.origin.history.is_run_known()
    }

    fn mark_all_tables_waiting(&mut self, position: u64) {
        let deployed = self.replica.get_application().expect("the log has a snapshot");
        let mut schema = Schema::clone(deployed.get_schema());
        schema.tables.iter_mut().for_each(|table| table.wait_reason = Some("it is being copied".to_owned()));
        let application = Application::compile_each_query(Arc::new(schema), deployed.get_queries_sql());
        self.deploy_application(application.expect("the queries were split before"), position);
    }

    /// Makes a reload copy the tables of the pending deploy `id`. Returns false if it is no longer pending, or if
    /// its application `target` is not admitted.
    pub fn adopt_deploy(&mut self, id: DeployId, target: &Application) -> bool {
        let is_pending = self.active.deployment.get_pending_id() == Some(id)
            && self.active.deployment.admit_target(target, self.replica.get_application());
        if is_pending {
            self.active.deployment.promote_pending();
        }
        is_pending
    }

    pub fn get_snapshot_lsn(&mut self) -> u64 {
        let snapshot = self.active.get_snapshot_mut();
        snapshot.position - snapshot.lsn_offset
    }

    pub fn owns_slot(&self, name: &SlotName) -> bool {
        self.active.origin.slot_name.as_deref() == Some(name.as_str())
    }

    /// The caller waits for `is_flushed` before it creates the slot.
    pub fn claim_slot(&mut self, name: &SlotName) {
        self.active.origin.slot_name = Some(name.as_str().to_owned());
        self.active.is_origin_changed = true;
        self.write_origin();
    }

    fn write_origin(&mut self) {
        self.writer.add_commit(self.writer.get_version().position + 1);
        self.write_checkpoint(false);
    }

    /// Frees the previous rows, and reserves the table ids of `mapping`, which must all be new.
    pub fn start_staging(&mut self, mapping: &Mapping) {
        let schema = mapping.application.get_schema();
        let table_ids: Vec<_> = schema.tables.iter().map(|table| table.id).chain(BUILT_IN_TABLES).collect();
        self.replica.set_tables(&table_ids);
        let (origin, deployed) = (&mut self.active.origin, self.replica.get_application());
        // The tables of interrupted copies.
        origin.retire_tables(|id| deployed.is_none_or(|application| application.get_schema().get_table(id).is_none()));
        origin.stored_tables.extend(mapping.list_replicable_tables().map(|mapping| StoredTable {
            id: mapping.table.id,
            stream_count: mapping.stream_count,
            state: TableState::Live,
        }));
        let tables = mapping.list_replicable_tables();
        origin.revisions = tables.map(|it| (it.table.id, Arc::new(TableRevision::new(it)))).collect();
        origin.next_table_id = schema.next_table_id;
        self.active.is_origin_changed = true;
        self.stage_routings(mapping);
        self.write_origin();
    }

    pub fn stage_rows(&mut self, mapping: &TableMapping, rows: &[CopiedRow]) {
        let started_at = self.environment.get_time();
        let position = self.writer.add_commit(self.writer.get_version().position + 1).position;
        let revision = self.active.origin.revisions.get_mut(&mapping.table.id).expect("the table is staged");
        for (index, CopiedRow { key, row, has_stale_value }) in rows.iter().enumerate() {
            CopiedRow::prefetch_batch(self.replica, mapping.table.id, rows, index);
            revision.record_unreadable_values(mapping, row).expect("the same mapping has encoded the row");
            if *has_stale_value {
                Arc::make_mut(revision).has_stale_values = true;
            }
            let stream = StreamId { table: mapping.table.id, partition: mapping.get_partition(row) };
            let change = Change { position, key, row: Some(row) };
            self.replica.apply_change(stream, change);
            self.writer.add_change(stream, Change { row: Some(&mapping.remove_private_values(row)), ..change });
        }
        self.replica.resolve_routes(self.writer, usize::MAX);
        self.active.fetch_size.record_step(self.environment.get_time() - started_at);
        self.metrics.snapshot_rows.inc_by(rows.len() as u64);
        self.write_tombstones();
        self.write_checkpoint(false);
    }

    /// Marks the staged rows of the table `id` as inexact. Its queries wait until it is copied beside the stream.
    pub fn omit_staged_table(&mut self, id: TableId) {
        self.active.origin.revisions.remove(&id);
    }

    /// Gives the snapshot its time, if a query of `mapping` reads it. Must follow `start_staging`.
    pub fn stage_time(&mut self, mapping: &Mapping, unix_time_us: i64) {
        if mapping.application.reads_clock() {
            self.writer.add_commit(self.writer.get_version().position + 1);
            self.replica.advance_clock(self.writer, unix_time_us);
            self.write_checkpoint(false);
        }
    }

    /// Returns the `Schema::upstream_forks` of the snapshot at `lsn`.
    fn record_lost_commits(&mut self, lsn: u64) -> BTreeMap<u32, u64> {
        let mut upstream_forks = self.get_deployed_schema().upstream_forks;
        let (server_start_us, unix_time_us) = (self.active.server_start_us, self.environment.get_unix_time_us());
        let Some(surviving_position) = self.active.origin.history.finish_reload(server_start_us, lsn, unix_time_us)
        else {
            return upstream_forks;
        };
        // The versions since such a fork show lost commits too, so the snapshot cannot share their timeline.
        let last_fork = self.writer.get_committed_state().timelines.get_forks().last();
        if last_fork.is_some_and(|fork| fork.position > surviving_position) {
            let fork = Version::new(self.writer.get_next_timeline(), self.writer.get_version().position);
            self.writer.add_fork(self.environment, fork);
        }
        upstream_forks.insert(self.writer.get_version().timeline, surviving_position);
        upstream_forks
    }

    /// Makes the staged rows, which are the database at `lsn`, visible.
    pub fn finish_reload(&mut self, mapping: &Mapping, server: ServerIdentity, lsn: u64, table_states: TableStates) {
        let upstream_forks = self.record_lost_commits(lsn);
        let Version { timeline, position: staged_position } = self.writer.get_version();
        let position = lsn.max(staged_position + 1);
        let lsn_offset = position - lsn;
        tracing::info!(timeline, position, lsn_offset, lsn = format_lsn(lsn), "the snapshot is complete");
        let staged_schema = self.replica.get_router().get_schema().clone();
        let mut schema = Schema { complete_position: position, upstream_forks, ..Schema::clone(&staged_schema) };
        for table in &mut schema.tables {
            let revision = self.active.origin.revisions.get(&table.id);
            let unreplicated = mapping.find_table(&table.name).filter(|_| revision.is_none());
            table.set_unreadable_columns(revision.map(|it| it.list_unreadable_columns()).unwrap_or_default());
            table.wait_reason = unreplicated.map(|it| it.describe_missing_rows().to_owned());
        }
        self.deploy_application(mapping.compile_application(schema), position);
        let origin = &mut self.active.origin;
        origin.snapshot = Some(Snapshot {
            server,
            position,
            lsn_offset,
            deploy_position: position,
            publication_id: mapping.publication.as_ref().map(|publication| publication.id),
            column_checksums: Default::default(),
            table_states,
        });
        // No fork goes below a snapshot, so none restores the rows of a deleted table.
        origin.stored_tables.retain(|table| table.state != TableState::Deleted);
        origin.retire_tables(|id| staged_schema.get_table(id).is_none());
        self.active.is_origin_changed = true;
        self.active.has_forked = false;
        self.active.deployment.has_new_sources = self.active.deployment.get_pending_id().is_some();
    }
}
