//! The stored copies of PostgreSQL's tables during one replication session. No I/O.
//!
//! A table that queries read has a *live* copy, unless its rows have become inexact. Then the copy is discarded, and
//! the table waits. A table that lacks a live copy, or whose copy lacks a column for a pending deploy, gets a *staged*
//! one, which is backfilled under a new id while the stream continues. One deploy switches to it.
//!
//! Whatever changes the application sets `is_deploy_due`. The owner then adds nothing to the log before the next commit,
//! and precedes that commit by the deploy.

mod backfill;
mod contention;
mod converter;
mod copy;
mod equal_copies;
mod large_writes;
mod layout;
mod membership;
mod preloading;
mod query_waits;
mod switch;
mod unreadable_lookups;
mod writes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use livejoin_data::{Bump, Schema, TableId, WaitingStreams};
use livejoin_sql::Application;
use livejoin_writer::{LogWriter, UpcomingChange, WriterReplica};
use pg_walstream::ColumnInfo;
use rustc_hash::{FxHashMap, FxHashSet};

pub(crate) use self::backfill::CopySnapshot;
pub(crate) use self::converter::{PackedChange, RowConverters};
pub(crate) use self::copy::CopiedRow;
use self::copy::{TableCopy, prefetch_changes};
use self::query_waits::QueryWaits;
pub(crate) use self::query_waits::{CatalogEvidence, DefinitionHistory, UNPROVEN_REASON, WaitReasons, add_query_waits};
pub(crate) use self::switch::TableIds;
pub(crate) use self::unreadable_lookups::list_lookup_waits;
use crate::decoder::{Change, Commit, TransactionId};
use crate::dependencies::{DependencyId, DependencyStates};
use crate::event_trigger::parse_reports;
use crate::mapping::{Mapping, TableMapping};
use crate::revision::TableRevision;
use crate::row_change::RowChange;
use crate::visibility::XidSnapshot;

/// The applications of a session, compiled against one state of the catalog.
#[derive(Clone)]
pub(crate) struct Mappings {
    /// Its queries are deployed.
    pub current: Arc<Mapping>,
    /// Replaces `current` once all its tables are stored.
    pub target: Option<Arc<Mapping>>,
}

/// What the session found in the catalog after it had received a batch of messages.
#[derive(Clone, Debug, Default)]
pub(crate) struct CatalogCheck {
    pub snapshot: XidSnapshot,
    /// Precedes `snapshot`, by PostgreSQL's clock.
    pub unix_time_us: Option<i64>,
    /// PostgreSQL's ids of the tables that a transaction has altered which may have committed without being visible.
    pub altered_table_ids: BTreeSet<u32>,
    /// The same for the dependencies of the queries.
    pub altered_dependency_ids: BTreeSet<DependencyId>,
    /// The transactions that commit in the batch, and whose delivered changes include rolled-back ones.
    pub unreported_rollback_xids: BTreeSet<u32>,
    /// Those, and the transactions that may have such changes at another commit of the batch.
    pub rollback_xids: BTreeSet<u32>,
    /// The ended transactions of the batch whose row changes were all rolled back.
    pub ineffective_xids: BTreeSet<u32>,
    /// The transactions that commit in the batch, and may have emitted a mutation id in a rolled-back subtransaction that
    /// changed no published row.
    pub unproven_mutation_xids: BTreeSet<u32>,
}

pub(crate) struct Tables {
    mappings: Mappings,
    /// The newest result of `take_application`, whose queries the next one may share. The deployed ones read routings.
    unrouted_application: Option<Application>,
    copies: Vec<TableCopy>,
    /// The indexes in `copies`, by the id of a table or partition.
    routes: FxHashMap<u32, Vec<usize>>,
    relation_columns: FxHashMap<u32, Vec<ColumnInfo>>,
    check: CatalogCheck,
    query_waits: QueryWaits,
    transactions: DeliveredTransactions,
    /// Why a table has no live copy, by its name.
    discard_causes: BTreeMap<String, String>,
    /// The tables without a live copy whose newest copy has failed. A pending deploy may be the remedy.
    uncopyable_names: BTreeSet<String>,
    /// The tables whose copies wait for an open transaction.
    pub blocked_copy_names: BTreeSet<String>,
    /// The live copies that keep the columns of the pending deploy.
    preloaded_ids: BTreeSet<TableId>,
    is_deploy_due: bool,
    /// Whether a deployed query that the current mapping refuses waits instead of failing. One with a locked definition always does.
    pub is_refusal_delayed: bool,
    transaction_bytes_max: usize,
    arena: Bump,
}

/// The transactions that the stream has delivered, and that a new snapshot might not see.
#[derive(Default)]
struct DeliveredTransactions {
    /// The relations that each open transaction has changed.
    open_relation_ids: BTreeMap<u32, FxHashSet<u32>>,
    committed_xids: Vec<u32>,
}

impl Mappings {
    /// Returns the mapping of the pending deploy, or else the current one.
    fn get_newest(&self) -> &Arc<Mapping> {
        self.target.as_ref().unwrap_or(&self.current)
    }
}

impl Tables {
    /// `revisions` describes the tables of the deployed application whose rows are exact. `observe_catalog` must follow.
    pub fn new(
        replica: &WriterReplica,
        mappings: Mappings,
        revisions: &BTreeMap<TableId, Arc<TableRevision>>,
        history: DefinitionHistory,
        transaction_bytes_max: usize,
    ) -> Self {
        let deployed = replica.get_application().expect("a stream follows a snapshot");
        let create_copy = |mapping: &Arc<TableMapping>| {
            let table = deployed.get_schema().find_table(&mapping.table.name)?;
            let mut copy = TableCopy::new(table.id, mapping.clone(), TableRevision::clone(revisions.get(&table.id)?));
            copy.original_id = table.original_id;
            Some(copy)
        };
        Self {
            copies: mappings.current.tables.iter().filter_map(create_copy).collect(),
            mappings: mappings.clone(),
            unrouted_application: None,
            routes: FxHashMap::default(),
            relation_columns: FxHashMap::default(),
            check: CatalogCheck::default(),
            query_waits: QueryWaits::new(history, deployed, mappings.current.catalog_lsn),
            transactions: DeliveredTransactions::default(),
            discard_causes: BTreeMap::new(),
            uncopyable_names: BTreeSet::new(),
            blocked_copy_names: BTreeSet::new(),
            preloaded_ids: BTreeSet::new(),
            is_deploy_due: true,
            is_refusal_delayed: !mappings.current.list_refused_names().is_empty(),
            transaction_bytes_max,
            arena: Bump::new(),
        }
    }

    /// Frees the copies whose rows in the replica differ from those in the log, and returns their ids.
    pub fn discard_unlogged_copies(self, replica: &mut WriterReplica) -> Vec<TableId> {
        let unlogged_copies = self.copies.iter().filter(|copy| !copy.is_live || !copy.is_logged());
        unlogged_copies.map(|copy| copy.id).inspect(|&id| replica.drop_table(id)).collect()
    }

    pub fn is_deploy_due(&self) -> bool {
        self.is_deploy_due
    }

    pub fn needs_commit(&self) -> bool {
        let is_behind_catalog =
            |copy: &TableCopy| copy.has_unreported_partition() || copy.revision.collation_change_lsn.is_some();
        self.is_deploy_due
            || self.query_waits.needs_commit()
            || self.copies.iter().any(|copy| copy.needs_commit() || is_behind_catalog(copy))
    }

    pub fn is_ineffective(&self, xid: u32) -> bool {
        self.check.ineffective_xids.contains(&xid)
    }

    /// Returns whether the transaction `xid`, which commits in the batch, may have a rollback without a Stream Abort.
    pub fn may_have_unreported_rollback(&self, xid: u32) -> bool {
        self.is_ineffective(xid)
            || self.check.unreported_rollback_xids.contains(&xid)
            || self.check.unproven_mutation_xids.contains(&xid)
    }

    pub fn has_target(&self) -> bool {
        self.mappings.target.is_some()
    }

    pub fn has_copy(&self, id: TableId) -> bool {
        self.copies.iter().any(|copy| copy.id == id)
    }

    /// Returns whether routings through the table `id` can be deployed and maintained.
    pub fn is_routable(&self, id: TableId) -> bool {
        self.copies.iter().any(|copy| copy.id == id && copy.is_routable())
    }

    /// Returns the revisions of the copies whose rows in the log are exact.
    pub fn list_revisions(&self) -> BTreeMap<TableId, Arc<TableRevision>> {
        let exact_copies = self.copies.iter().filter(|copy| copy.find_wait_reason().is_none());
        exact_copies.map(|copy| (copy.id, copy.revision.clone())).collect()
    }

    /// Unlike `list_revisions`, includes the live copies that have a wait reason.
    pub fn list_live_revisions(&self) -> impl Iterator<Item = (TableId, Arc<TableRevision>)> {
        self.copies.iter().filter(|copy| copy.is_live).map(|copy| (copy.id, copy.revision.clone()))
    }

    fn find_copy(&self, name: &str, is_live: bool) -> Option<&TableCopy> {
        self.copies.iter().find(|copy| copy.is_live == is_live && copy.get_name() == name)
    }

    /// Calls `update` with every copy, and discards those for which it fails.
    fn update_copies(
        &mut self,
        replica: &mut WriterReplica,
        mut update: impl FnMut(&mut TableCopy, &mut WriterReplica) -> Result<(), String>,
    ) {
        for index in (0..self.copies.len()).rev() {
            if let Err(cause) = update(&mut self.copies[index], replica) {
                self.discard_copy(replica, index, cause);
            }
        }
    }

    fn discard_copy(&mut self, replica: &mut WriterReplica, index: usize, cause: String) {
        let copy = self.remove_copy(replica, index);
        if copy.is_live {
            tracing::warn!(table = copy.get_name(), cause, "the stored rows of a table are no longer exact");
            self.discard_causes.insert(copy.get_name().to_owned(), cause);
        } else {
            tracing::warn!(table = copy.get_name(), cause, "the copy of a table is discarded");
        }
    }

    fn remove_copy(&mut self, replica: &mut WriterReplica, index: usize) -> TableCopy {
        let copy = self.copies.remove(index);
        replica.drop_table(copy.id);
        self.is_deploy_due = true;
        self.rebuild_routes();
        copy
    }

    fn remove_copies(&mut self, replica: &mut WriterReplica, is_unused: impl Fn(&Self, &TableCopy) -> bool) {
        while let Some(index) = self.copies.iter().position(|copy| is_unused(self, copy)) {
            self.remove_copy(replica, index);
        }
    }

    fn rebuild_routes(&mut self) {
        self.routes.clear();
        for (index, copy) in self.copies.iter().enumerate() {
            copy.list_relation_ids().for_each(|id| self.routes.entry(id).or_default().push(index));
        }
    }

    /// Continues with a newer catalog or other applications.
    pub fn observe_catalog(&mut self, replica: &mut WriterReplica, mappings: Mappings, evidence: CatalogEvidence) {
        self.query_waits.observe_catalog(&mappings, evidence);
        self.set_mappings(replica, mappings);
    }

    pub fn observe_hidden_rows(&mut self, hidden_rows: DependencyStates, lsn: u64) {
        self.is_deploy_due |= self.query_waits.observe_hidden_rows(&self.mappings, hidden_rows, lsn);
    }

    pub fn observe_changed_dependencies(&mut self, ids: BTreeSet<DependencyId>) {
        self.is_deploy_due |= self.query_waits.observe_changed_dependencies(ids);
    }

    pub fn observe_gap(&mut self, lsn: u64) {
        self.is_deploy_due |= self.query_waits.observe_gap(&self.mappings, lsn);
    }

    pub fn take_history_update(&mut self) -> Option<DefinitionHistory> {
        self.query_waits.take_update()
    }

    /// Keeps the copies that are exact under `mappings`.
    fn set_mappings(&mut self, replica: &mut WriterReplica, mappings: Mappings) {
        self.mappings = mappings;
        if !self.has_target() {
            self.preloaded_ids.clear();
        }
        // The mapping of a staged copy depends on whether the live one is kept.
        for is_live in [true, false] {
            let find_mapping = |copy: &TableCopy| match is_live {
                true => self.find_live_mapping(copy),
                false => self.find_staging_mapping(copy.get_name()).cloned(),
            };
            let copies = self.copies.iter().filter(|copy| copy.is_live == is_live);
            let by_id = BTreeMap::from_iter(copies.filter_map(|copy| Some((copy.id, find_mapping(copy)?))));
            self.remove_copies(replica, |_, copy| copy.is_live == is_live && !by_id.contains_key(&copy.id));
            self.update_copies(replica, |copy, _| by_id.get(&copy.id).map_or(Ok(()), |it| copy.set_mapping(it)));
        }
        self.remove_copies(replica, |tables, copy| !copy.is_live && tables.find_copy_cause(&copy.mapping).is_none());
        self.is_deploy_due = true;
        self.rebuild_routes();
    }

    /// Abandons the pending deploy.
    pub fn clear_target(&mut self, replica: &mut WriterReplica) {
        self.set_mappings(replica, Mappings { current: self.mappings.current.clone(), target: None });
    }

    /// Discards the copies of the table that has `relation_id` in PostgreSQL.
    pub fn discard_table(&mut self, replica: &mut WriterReplica, relation_id: u32, cause: &str) {
        self.update_copies(replica, |copy, _| {
            if copy.mapping.upstream.id == relation_id { Err(cause.to_owned()) } else { Ok(()) }
        });
    }

    pub fn apply_check(&mut self, replica: &mut WriterReplica, check: CatalogCheck) {
        self.is_deploy_due |= check.altered_table_ids != self.check.altered_table_ids
            || check.altered_dependency_ids != self.check.altered_dependency_ids;
        self.transactions.committed_xids.retain(|&xid| !check.snapshot.has_ended(xid));
        for &xid in &check.ineffective_xids {
            self.abort_transaction(replica, TransactionId { xid, subtransaction_xid: xid });
        }
        self.check = check;
        self.copies.iter_mut().filter(|copy| copy.is_live).for_each(|copy| copy.check_witnesses(replica.get_store()));
        self.confirm_partitions(replica);
    }

    fn confirm_partitions(&mut self, replica: &mut WriterReplica) {
        let (snapshot, mut has_changed) = (self.check.snapshot.clone(), false);
        self.update_copies(replica, |copy, _| {
            let old_reason = copy.find_wait_reason();
            copy.confirm_partitions(&snapshot)?;
            has_changed |= copy.find_wait_reason() != old_reason;
            Ok(())
        });
        self.is_deploy_due |= has_changed;
    }

    pub fn describe_relation(&mut self, relation_id: u32, columns: Vec<ColumnInfo>) {
        self.copies.iter_mut().for_each(|copy| _ = copy.converters.remove(&relation_id));
        self.relation_columns.insert(relation_id, columns);
    }

    /// Returns for each relation the converter of one of its copies.
    pub fn list_converters(&self) -> RowConverters {
        let converters = self.copies.iter().rev().flat_map(|copy| &copy.converters);
        converters.map(|(relation_id, converter)| (*relation_id, converter.clone())).collect()
    }

    /// Prefetches the rows that applying and routing `changes` will read. It has no other effect, so a key may be outdated.
    pub fn prefetch_rows<'a>(&mut self, replica: &WriterReplica, changes: impl Iterator<Item = &'a RowChange>) {
        self.arena.reset();
        let mut upcoming = Vec::new();
        for change in changes {
            for copy in self.routes.get(&change.relation_id).into_iter().flatten().map(|&index| &self.copies[index]) {
                let mut add_key =
                    |key, inserted_row| upcoming.push(UpcomingChange { table: copy.id, key, inserted_row });
                if let Some(packed) = &change.converted {
                    packed.get_removed_key().into_iter().for_each(|key| add_key(key, None));
                    packed
                        .get_new_row()
                        .into_iter()
                        .for_each(|(key, row)| add_key(key, change.is_insert.then_some(row)));
                } else if let Some(converter) = copy.converters.get(&change.relation_id)
                    && let Ok(key) = converter.encode_old_key(change, &self.arena)
                {
                    add_key(self.arena.alloc_slice_copy(&key), None);
                }
            }
        }
        prefetch_changes(replica, upcoming.iter().copied());
        for copy in &self.copies {
            let keys = upcoming.iter().filter(|change| change.table == copy.id).map(|change| change.key);
            copy.list_spilled_writes().for_each(|writes| writes.prefetch_keys(keys.clone()));
        }
    }

    /// `continue_writes` must follow until it returns `None`.
    pub fn apply_change(&mut self, replica: &mut WriterReplica, writer: TransactionId, change: Change) {
        if self.is_ineffective(writer.xid) && !matches!(change, Change::Report(_)) {
            return;
        }
        let changed_ids = self.transactions.open_relation_ids.entry(writer.xid).or_default();
        match change {
            Change::Row(mut change) => {
                changed_ids.insert(change.relation_id);
                self.arena.reset();
                let columns = self.relation_columns.get(&change.relation_id).map_or(&[][..], Vec::as_slice);
                let mut failures = Vec::new();
                for &index in self.routes.get(&change.relation_id).into_iter().flatten() {
                    let result =
                        self.copies[index].apply_row_change(replica, writer, &mut change, columns, &self.arena);
                    failures.extend(result.err().map(|cause| (index, cause)));
                }
                failures.into_iter().rev().for_each(|(index, cause)| self.discard_copy(replica, index, cause));
            }
            Change::Truncate { relation_ids } => {
                changed_ids.extend(&relation_ids);
                let bytes_max = self.transaction_bytes_max;
                self.update_copies(replica, |copy, replica| {
                    copy.apply_truncation(replica, writer, &relation_ids, bytes_max)
                });
            }
            Change::Report(content) => {
                let reports = parse_reports(&content);
                changed_ids.extend(reports.iter().flatten().flat_map(|report| &report.parent_ids));
                let publication =
                    self.mappings.current.publication.as_ref().map(|it| it.name.clone()).unwrap_or_default();
                let mut has_new_partition = false;
                self.update_copies(replica, |copy, _| {
                    has_new_partition |= copy.apply_reports(writer.xid, reports.as_ref()?, &publication)?;
                    Ok(())
                });
                if has_new_partition {
                    self.is_deploy_due = true;
                    self.rebuild_routes();
                    self.confirm_partitions(replica);
                }
            }
        }
        self.enforce_memory_limit(replica);
    }

    pub fn abort_transaction(&mut self, replica: &mut WriterReplica, aborted: TransactionId) {
        if aborted.subtransaction_xid == aborted.xid {
            self.transactions.open_relation_ids.remove(&aborted.xid);
        }
        self.update_copies(replica, |copy, _| copy.abort_transaction(aborted));
    }

    /// Spills the largest buffers until the writes of all open transactions fit `transaction_bytes_max`.
    fn enforce_memory_limit(&mut self, replica: &mut WriterReplica) {
        while self.copies.iter().flat_map(TableCopy::list_buffers).map(|(_, bytes)| bytes).sum::<usize>()
            > self.transaction_bytes_max
        {
            let buffers =
                self.copies.iter().enumerate().flat_map(|(index, copy)| {
                    copy.list_buffers().map(move |(xid, byte_count)| (byte_count, index, xid))
                });
            let (_, index, xid) = buffers.max().expect("the sum is positive");
            self.copies[index].spill_transaction(replica, xid);
        }
    }

    /// Must precede the deploy before `commit`, which also gets up to `slice_row_count` unapplied writes of each table.
    /// The log is at `head_lsn`.
    pub fn prepare_commit(
        &mut self,
        replica: &mut WriterReplica,
        commit: &Commit,
        head_lsn: u64,
        slice_row_count: usize,
    ) {
        self.is_deploy_due |= self.query_waits.end_waits(head_lsn);
        let has_passed_catalog = commit.end_lsn >= self.mappings.current.catalog_lsn;
        let (xid, mut has_changed) = (commit.transaction_id, false);
        if self.check.unreported_rollback_xids.contains(&xid) {
            let changed_ids = self.transactions.open_relation_ids.get(&xid).cloned().unwrap_or_default();
            self.update_copies(replica, |copy, _| {
                let is_changed = copy.list_relation_ids().any(|id| changed_ids.contains(&id));
                if is_changed {
                    Err("PostgreSQL did not report the rollback of a savepoint".to_owned())
                } else {
                    Ok(())
                }
            });
        }
        for copy in &mut self.copies {
            has_changed |= copy.prepare_commit(replica, xid, &self.check.snapshot);
        }
        self.is_deploy_due |= has_changed;
        let rollback_xids = self.check.rollback_xids.clone();
        self.update_copies(replica, |copy, _| {
            copy.check_stage(&rollback_xids)?;
            let is_missed = has_passed_catalog && copy.has_unreported_partition();
            if is_missed { Err("the event trigger did not report a new partition".to_owned()) } else { Ok(()) }
        });
        if self.copies.iter().any(TableCopy::has_footprint) {
            self.prepare_large_writes(replica, xid, slice_row_count);
        }
    }

    /// Returns whether a table has the unapplied writes of more than one transaction.
    pub fn has_queued_large_transactions(&self) -> bool {
        self.copies.iter().any(TableCopy::has_queued_transactions)
    }

    pub fn needs_slices_before(&self, xid: u32) -> bool {
        self.copies.iter().any(|copy| copy.needs_slices_before(xid))
    }

    fn prepare_large_writes(&mut self, replica: &WriterReplica, xid: u32, slice_row_count: usize) {
        for copy in &mut self.copies {
            self.is_deploy_due |= copy.prepare_large_writes(replica, xid, slice_row_count);
        }
        let writes = self.copies.iter().flat_map(|copy| copy.list_buffered_writes(xid));
        let moves = replica.get_router().list_moves(replica.get_store(), writes);
        for copy in &mut self.copies {
            self.is_deploy_due |= copy.follow_moves(replica, &moves);
        }
    }

    /// Returns the streams of `schema` that unapplied writes may change.
    pub fn list_waiting_streams(&self, schema: &Schema) -> Vec<WaitingStreams> {
        let deployed_copies = self.copies.iter().filter(|copy| schema.get_table(copy.id).is_some());
        let footprints = deployed_copies.flat_map(TableCopy::list_unapplied_footprints);
        footprints.flat_map(|footprint| footprint.list_streams(schema)).collect()
    }

    /// `continue_writes` must follow until it returns `None`.
    pub fn start_commit(&mut self, commit: &Commit) {
        let xid = commit.transaction_id;
        self.transactions.committed_xids.extend(self.transactions.open_relation_ids.remove(&xid).map(|_| xid));
        for copy in &mut self.copies {
            self.is_deploy_due |= copy.start_commit(commit);
            self.is_deploy_due |= copy.finish_collation_change(commit);
        }
    }

    /// Applies up to `row_count_max` writes of the newest commit or of a spilled transaction. Returns the number of changes
    /// that it added to `writer`, or `None` if no write is left.
    pub fn continue_writes(
        &mut self,
        replica: &mut WriterReplica,
        writer: &mut LogWriter,
        row_count_max: usize,
    ) -> Option<u64> {
        let copy = self.copies.iter_mut().find(|copy| copy.has_pending_writes())?;
        Some(copy.continue_writes(replica, writer, row_count_max))
    }

    /// Adds about `bytes_target` of staged changes to the newest commit of `writer`, in equal shares per copy.
    pub fn flush_stages(&mut self, replica: &mut WriterReplica, writer: &mut LogWriter, bytes_target: usize) {
        let copy_count = self.copies.iter().filter(|copy| copy.needs_commit()).count();
        for copy in self.copies.iter_mut().filter(|copy| copy.needs_commit()) {
            copy.flush_stage(replica, writer, bytes_target.div_ceil(copy_count));
            self.is_deploy_due |= copy.is_logged();
        }
    }
}
