//! Replaces all rows by a snapshot, in bounded memory and atomically for clients, when the stream cannot continue the log.
//!
//! 1. The log forks. A commit that the old timeline missed or lost can then never be reported as visible.
//! 2. The snapshot is staged at the next positions, under table ids that no application names. Queries keep reading the
//!    old tables, or wait if the fork has discarded commits. An interruption leaves only rows that nothing reads.
//! 3. One deploy, at the snapshot's LSN, switches every query to the new tables, and so resets every subscription.
//! 4. Later records delete the old tables' rows from the log: see `cleanup`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use livejoin_data::{ProvenLoss, Schema, TableId};
use livejoin_progress::Version;
use livejoin_sql::{Application, MUTATION_QUERY_NAME};
use livejoin_writer::{BUILT_IN_TABLES, LoadRouter, RowCodec, needs_mutation_rows};
use pg_walstream::format_lsn;

use super::checkpoint::{ServerIdentity, Snapshot, StoredTable, TableState, WalPosition};
use super::deployment::DeployId;
use super::history::{PastAnchor, WalProof};
use super::ingest::Ingest;
use super::staged_rows::StagedRows;
use crate::connection::HostChoice;
use crate::error::{Reload, Result, SourceError};
use crate::mapping::Mapping;
use crate::revision::TableRevision;
use crate::session::TableStates;
use crate::setup::SlotName;
use crate::tables::{CopiedRow, DefinitionHistory, UNPROVEN_REASON, add_query_waits, list_lookup_waits};

impl Ingest<'_> {
    /// Refuses a reload from `server` if another host of the URL had the log's server with the same timeline id, unless
    /// `server` has all its commits. Two promoted standbys of one primary get the same id, and either may be the current one.
    pub fn check_reload_host(&self, server: ServerIdentity, hosts: &HostChoice, proof: WalProof) -> Result<()> {
        let is_ambiguous = self.get_newest_server() == Some(server)
            && self.is_new_run()
            && proof.surviving_position < self.writer.get_version().position;
        match &self.active.origin.history.host {
            Some(host) if is_ambiguous && *host != hosts.connected_host && hosts.other_hosts.contains(host) => {
                Err(SourceError::Setup(format!(
                    "host {} has the same timeline {} as {host}, which the source has followed, but may lack its commits. \
                     To reload from it, give the source a URL without {host}",
                    hosts.connected_host, server.timeline
                )))
            }
            _ => Ok(()),
        }
    }

    /// Forks the log for a snapshot of `server`. The caller waits for `is_flushed` before and after.
    pub fn start_reload(&mut self, reload: &Reload, server: ServerIdentity, proof: WalProof) {
        self.metrics.reloads.inc();
        let (head, snapshot) = (self.writer.get_version(), self.active.origin.snapshot.take());
        let mut schema = self.get_deployed_schema();
        // The first attempt of an interrupted reload has stored what `reload` shows.
        let may_lack_commits = self.is_new_run() || snapshot.is_some() && reload.suggests_loss;
        if may_lack_commits {
            self.record_proof(&mut schema, snapshot.as_ref(), proof);
        }
        self.active.origin.history = self.active.session_history.clone();
        if let Some(anchor) = self.active.anchor.take() {
            self.active.past_anchors.add_anchor(anchor, head);
        }
        self.active.origin.reload_server = Some(server);
        self.active.origin.revisions.clear();
        self.active.is_origin_changed = true;
        let has_forked = std::mem::replace(&mut self.active.has_forked, true);
        let Some(deployed) = self.replica.get_application().cloned() else { return };
        // Discarding a commit that the database still has could restore access that it has revoked.
        let position = snapshot.as_ref().zip(proof.divergence_lsn).map_or(head.position, |(snapshot, lsn)| {
            (lsn + snapshot.lsn_offset).max(proof.surviving_position).max(snapshot.position).min(head.position)
        });
        // No query reads rewound rows. A server that lacks a commit's WAL may still have its effect, as a clone does that has
        // continued by logical replication, and any row may be one that grants access.
        let is_rewound = position < head.position;
        if is_rewound {
            schema.suspend_tables_for_reload();
        }
        // A fork keeps the application, whose tables may have been staged or waiting at that position.
        if snapshot.is_some_and(|snapshot| position < snapshot.deploy_position) {
            // That deploy may have changed the partition count, and the fork discards the rows in the new partitions.
            if schema.cluster_version >= 13 {
                schema.waiting_queries.insert(MUTATION_QUERY_NAME.to_owned(), "its rows are being copied".to_owned());
                self.active.mutation_ids.forget_copies();
            }
            let application = Application::compile_each_query(Arc::new(schema), deployed.get_queries_sql());
            self.deploy_application(application.expect("the queries were split before"), head.position + 1);
        } else if may_lack_commits || is_rewound {
            // Gateways need the proof as soon as they know the fork. The files of a pending deploy are not stored yet.
            let application = deployed.replace_schema(schema);
            self.writer.add_deploy(self.environment, head.position + 1, application.encode().into());
            self.replica.extend_application(Arc::new(application));
        }
        if has_forked {
            return;
        }
        let fork = Version::new(self.writer.get_next_timeline(), position);
        tracing::warn!(cause = reload.message, from = %head, to = %fork, "forking the log for a reload");
        self.writer.add_fork(self.environment, fork);
        self.replica.discard_rows();
        for table in self.active.origin.stored_tables.iter_mut().filter(|table| table.state == TableState::Deleted) {
            table.state = TableState::Obsolete;
        }
    }

    pub(super) fn is_new_run(&self) -> bool {
        self.active.origin.history.server_start_us != self.active.session_history.server_start_us
    }

    /// Returns the anchors to look for in the server's WAL before `reload`, the newest first. A server that has not restarted
    /// needs no proof, unless `reload` suggests a loss.
    pub fn list_anchors_to_prove(&self, reload: Option<&Reload>) -> Vec<PastAnchor> {
        if !self.is_new_run() && !reload.is_some_and(|reload| reload.suggests_loss) {
            return Vec::new();
        }
        self.active.past_anchors.list_anchors(self.writer, self.replica, self.active.anchor)
    }

    /// Marks the versions that `proof` does not show to have survived, and among them those that it shows to be lost.
    fn record_proof(&self, schema: &mut Schema, snapshot: Option<&Snapshot>, proof: WalProof) {
        let head = self.writer.get_version();
        schema.upstream_forks.retain(|_, position| *position < proof.surviving_position);
        schema.upstream_forks.entry(head.timeline + 1).or_insert(proof.surviving_position);
        // Only the positions that a stream has added to its snapshot are LSNs. An earlier loss becomes unknown, since this
        // server may be the one that had those commits.
        let snapshot = snapshot.filter(|_| self.active.anchor.is_some() && proof.surviving_position < head.position);
        schema.proven_loss = snapshot.zip(proof.divergence_lsn).map(|(snapshot, lsn)| ProvenLoss {
            timeline: head.timeline,
            position: (lsn + snapshot.lsn_offset).max(snapshot.position),
        });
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

    /// Omits the refused queries.
    pub fn list_deployed_query_names(&self) -> BTreeSet<String> {
        let queries = self.replica.get_application().into_iter().flat_map(|application| application.list_queries());
        queries.map(|query| query.name.clone()).collect()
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
        self.active.past_anchors.rewrite_rows(self.writer);
    }

    fn write_origin(&mut self) {
        self.writer.add_commit(self.writer.get_version().position + 1);
        self.write_checkpoint(false);
    }

    /// Frees the previous rows, and reserves the table ids of `mapping`, which must all be new. Returns the router of its rows.
    pub fn start_staging(&mut self, mapping: &Mapping) -> Arc<LoadRouter> {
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
        let router = self.stage_routings(mapping);
        self.write_origin();
        Arc::new(router)
    }

    pub fn get_row_codec(&self) -> Arc<RowCodec> {
        self.replica.get_store().get_codec().clone()
    }

    pub fn set_remaining_snapshot_time(&self, time: Option<Duration>) {
        self.metrics.snapshot_remaining_seconds.set(time.map_or(-1, |time| time.as_secs().cast_signed()));
    }

    pub fn stage_rows(&mut self, StagedRows { mapping, batch, irregular_rows }: &StagedRows) {
        let started_at = self.environment.get_time();
        let revision = self.active.origin.revisions.get_mut(&mapping.table.id).expect("the table is staged");
        for CopiedRow { row, has_stale_value, .. } in irregular_rows {
            revision.record_unreadable_values(mapping, row).expect("the same mapping has encoded the row");
            Arc::make_mut(revision).has_stale_values |= has_stale_value;
        }
        self.writer.add_commit(self.writer.get_version().position + 1);
        batch.write_rows(self.replica, self.writer);
        self.active.fetch_size.record_step(self.environment.get_time() - started_at);
        self.metrics.snapshot_rows.inc_by(batch.get_row_count() as u64);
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

    /// The versions since a fork above the proven position may show lost commits, so the snapshot cannot share their
    /// timeline. Returns its `Schema::upstream_forks`.
    fn end_unproven_timeline(&mut self) -> BTreeMap<u32, u64> {
        let Schema { mut upstream_forks, complete_position, .. } = self.get_deployed_schema();
        let forks = self.writer.get_committed_state().timelines.get_forks();
        // No fork goes below a snapshot, so this one started the timeline of the replaced snapshot.
        let snapshot_fork = forks.iter().rfind(|fork| fork.position < complete_position).unwrap_or(&Version::INITIAL);
        let proven_positions = upstream_forks.range(snapshot_fork.timeline + 1..).map(|(_, position)| *position);
        if let Some(surviving_position) = proven_positions.min()
            && forks.last().is_some_and(|fork| fork.position > surviving_position)
        {
            let fork = Version::new(self.writer.get_next_timeline(), self.writer.get_version().position);
            self.writer.add_fork(self.environment, fork);
            upstream_forks.insert(self.writer.get_version().timeline, surviving_position);
        }
        upstream_forks
    }

    /// Makes the staged rows, which are the database at `lsn`, visible.
    pub fn finish_reload(&mut self, mapping: &Mapping, server: ServerIdentity, lsn: u64, table_states: TableStates) {
        self.set_remaining_snapshot_time(Some(Duration::ZERO));
        let partition_count = mapping.application.get_schema().partition_count;
        if self.replica.get_application().is_some_and(|it| needs_mutation_rows(it.get_schema(), partition_count)) {
            self.writer.add_commit(self.writer.get_version().position + 1);
            self.active.mutation_ids.copy_rows(self.replica, self.writer, partition_count, usize::MAX);
            self.write_checkpoint(false);
        }
        let upstream_forks = self.end_unproven_timeline();
        let proven_loss = self.get_deployed_schema().proven_loss;
        let Version { timeline, position: staged_position } = self.writer.get_version();
        let position = lsn.max(staged_position + 1);
        let lsn_offset = position - lsn;
        tracing::info!(timeline, position, lsn_offset, lsn = format_lsn(lsn), "the snapshot is complete");
        let staged_schema = self.replica.get_router().get_schema().clone();
        let mut schema =
            Schema { complete_position: position, upstream_forks, proven_loss, ..Schema::clone(&staged_schema) };
        for table in &mut schema.tables {
            let revision = self.active.origin.revisions.get(&table.id);
            let unreplicated = mapping.find_table(&table.name).filter(|_| revision.is_none());
            table.set_unreadable_columns(revision.map(|it| it.list_unreadable_columns()).unwrap_or_default());
            table.wait_reason = unreplicated.map(|it| it.describe_missing_rows().to_owned());
        }
        // The stream's first observation has no predecessor.
        let queries = mapping.application.list_queries().iter().filter(|it| it.list_dependencies().next().is_some());
        let mut reasons = list_lookup_waits(mapping, |it| Some(&**self.active.origin.revisions.get(&it.table.id)?));
        reasons.extend(queries.map(|query| (query.name.clone(), UNPROVEN_REASON)));
        add_query_waits(&mut schema, &mapping.application, reasons);
        self.deploy_application(mapping.compile_application(schema), position);
        let origin = &mut self.active.origin;
        origin.reload_server = None;
        origin.snapshot = Some(Snapshot {
            server,
            position,
            lsn_offset,
            deploy_position: position,
            catalog_position: Some(WalPosition { timeline: server.timeline, lsn: mapping.catalog_lsn }),
            publication_id: mapping.publication.as_ref().map(|publication| publication.id),
            column_checksums: Default::default(),
            table_states,
            definition_history: DefinitionHistory::default(),
        });
        // No fork goes below a snapshot, so none restores the rows of a deleted table.
        origin.stored_tables.retain(|table| table.state != TableState::Deleted);
        origin.retire_tables(|id| staged_schema.get_table(id).is_none());
        self.active.is_origin_changed = true;
        self.active.has_forked = false;
        self.active.deployment.has_new_sources = self.active.deployment.get_pending_id().is_some();
    }
}
