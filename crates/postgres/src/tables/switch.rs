//! Decides which tables are copied, and when the application switches to a staged copy.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use livejoin_data::{Schema, TableId};
use livejoin_sql::{Application, Query, RequiredRoutings};
use livejoin_writer::WriterReplica;

use super::copy::TableCopy;
use super::equal_copies::list_equal_copies;
use super::query_waits::has_query_waits;
use super::{CopiedRow, CopySnapshot, Mappings, Tables, WaitReasons, add_query_waits, list_lookup_waits};
use crate::mapping::TableMapping;
use crate::revision::TableRevision;

const ALTERED_REASON: &str = "an open transaction has altered it";
const BLOCKED_COPY_REASON: &str = "its copy waits for an open transaction that has written to it or locked it";

/// The table ids of a log.
pub(crate) trait TableIds {
    /// Returns whether the log may have rows under `id`.
    fn is_stored(&self, id: TableId) -> bool;

    /// Returns an id that was never used.
    fn allocate_id(&mut self) -> TableId;
}

/// A table whose rows were discarded keeps this id, and its queries their fingerprints unless a column that they read has
/// another type. The checksum of each resume then decides between a difference and a reset.
fn find_original_id(schema: &Schema, name: &str) -> Option<TableId> {
    schema.find_table(name).map(|table| table.original_id.unwrap_or(table.id))
}

impl Tables {
    /// Returns why the live copy of the table of `mapping` cannot serve it.
    pub(super) fn find_copy_cause(&self, mapping: &TableMapping) -> Option<String> {
        let name = &mapping.table.name;
        match self.find_copy(name, true) {
            Some(copy) if std::ptr::eq(&*copy.mapping, mapping) => copy.revision.find_missing_witness(mapping),
            Some(copy) => copy.revision.advance_to(mapping).map_or_else(Some, |it| it.find_missing_witness(mapping)),
            None => Some(self.discard_causes.get(name).map_or("it is not stored", String::as_str).to_owned()),
        }
    }

    /// Returns the live copy with the name of `mapping`, unless a deploy binds that name to another relation.
    pub(super) fn find_live_copy_of_relation(&self, mapping: &TableMapping) -> Option<&TableCopy> {
        self.find_copy(&mapping.table.name, true).filter(|live| live.mapping.upstream.id == mapping.upstream.id)
    }

    /// Returns the mapping for which the table `name` is copied. Deployed queries that wait precede a pending deploy.
    pub(super) fn find_staging_mapping(&self, name: &str) -> Option<&Arc<TableMapping>> {
        let is_awaited = self.find_copy(name, true).is_none() && !self.uncopyable_names.contains(name);
        let current = self.mappings.current.find_table(name).filter(|it| is_awaited && it.problem.is_none());
        current.or_else(|| self.mappings.get_newest().find_table(name))
    }

    /// Returns the tables for which the session is to call `start_backfill`. It first publishes those that are not.
    pub fn list_missing_tables(&self) -> Vec<Arc<TableMapping>> {
        let is_missing = |mapping: &&Arc<TableMapping>| {
            // `advance_to` validates a known expression only for stored rows.
            mapping.problem.is_none()
                && !mapping.upstream.has_locked_expression()
                && !self.check.altered_table_ids.contains(&mapping.upstream.id)
                && self.find_copy(&mapping.table.name, false).is_none()
                && self.find_copy_cause(mapping).is_some()
                && self.find_staging_mapping(&mapping.table.name).is_some_and(|it| Arc::ptr_eq(it, mapping))
        };
        let mappings = [&self.mappings.current].into_iter().chain(&self.mappings.target);
        mappings.flat_map(|mapping| &mapping.tables).filter(is_missing).cloned().collect()
    }

    /// Returns whether the pending deploy cannot succeed without the copy of `mapping`.
    pub fn is_needed_by_target(&self, mapping: &TableMapping) -> bool {
        let name = &mapping.table.name;
        let Some(newer) = self.mappings.target.as_ref().and_then(|target| target.find_table(name)) else {
            return false;
        };
        // A deploy that stores or looks up other columns may be the remedy, and gets a copy of its own.
        let has_same_rows = newer.list_stored_columns().eq(mapping.list_stored_columns())
            && newer.key_columns == mapping.key_columns
            && newer.upstream.id == mapping.upstream.id;
        !self.is_awaited(name) || has_same_rows && self.is_read_by_new_query(newer)
    }

    /// Returns whether the deployed queries wait for a copy of the table `name`.
    pub fn is_awaited(&self, name: &str) -> bool {
        self.mappings.current.find_table(name).is_some() && self.find_copy(name, true).is_none()
    }

    /// `mapping` is one of the pending deploy's.
    fn is_read_by_new_query(&self, mapping: &TableMapping) -> bool {
        self.mappings.get_newest().is_read_by_new_query(mapping, &self.mappings.current)
    }

    /// Returns whether the pending deploy leaves the table of `mapping` waiting: it cannot be copied, and only deployed
    /// queries read it, which wait already.
    fn is_left_waiting(&self, mapping: &TableMapping) -> bool {
        let name = &mapping.table.name;
        let is_uncopyable = self.uncopyable_names.contains(name) || mapping.problem.is_some();
        is_uncopyable && self.is_awaited(name) && !self.is_read_by_new_query(mapping)
    }

    /// Shows `error` as the reason for which the table of `mapping` waits.
    pub fn set_copy_error(&mut self, mapping: &TableMapping, error: String) {
        self.discard_causes.insert(mapping.table.name.clone(), error);
        self.uncopyable_names.insert(mapping.table.name.clone());
        self.is_deploy_due |= self.has_target();
    }

    /// Returns whether `snapshot` has every change of the table of `mapping` that the stream has delivered.
    pub fn is_snapshot_current(&self, mapping: &TableMapping, snapshot: &CopySnapshot) -> bool {
        let mut open_transactions = self.transactions.open_relation_ids.iter();
        self.transactions.committed_xids.iter().all(|&xid| snapshot.xids.has_ended(xid))
            && open_transactions.all(|(&xid, changed_ids)| {
                snapshot.xids.has_ended(xid)
                    || !mapping.upstream.relations.iter().any(|it| changed_ids.contains(&it.id))
            })
    }

    /// Stages the table of `requested` under a new id, unless it has changed or is no longer missing. Requires
    /// `is_snapshot_current`. Returns the mapping by which the session encodes the rows of `snapshot`.
    pub fn start_backfill(
        &mut self,
        replica: &mut WriterReplica,
        ids: &mut impl TableIds,
        requested: &TableMapping,
        snapshot: CopySnapshot,
    ) -> Option<(TableId, Arc<TableMapping>)> {
        let mapping = self.list_missing_tables().into_iter().find(|it| it.table.name == requested.table.name)?;
        // The session has waited for the writers of exactly the requested relations.
        let revision = TableRevision::new(requested).advance_to(&mapping).ok()?;
        if revision.relations.len() != mapping.upstream.relations.len() {
            return None;
        }
        let id = ids.allocate_id();
        tracing::info!(table = mapping.table.name, cause = self.find_copy_cause(&mapping), "copying a table");
        self.copies.push(TableCopy::start_backfill(replica, id, mapping.clone(), snapshot));
        if let Some(live) = self.find_live_copy_of_relation(&mapping) {
            replica.copy_child_indexes(live.id, id);
        }
        self.rebuild_routes();
        Some((id, mapping))
    }

    /// Returns the number of rows of the copy `id` that the log lacks, or `None` if the copy was discarded.
    pub fn get_pending_count(&self, id: TableId) -> Option<usize> {
        self.copies.iter().find(|copy| copy.id == id).map(TableCopy::get_pending_count)
    }

    pub fn add_copied_rows(&mut self, replica: &mut WriterReplica, id: TableId, rows: &[CopiedRow]) {
        self.update_copies(
            replica,
            |copy, replica| if copy.id == id { copy.add_copied_rows(replica, rows) } else { Ok(()) },
        );
    }

    /// `result` tells whether the session has read every row of the snapshot.
    pub fn finish_copy(&mut self, replica: &mut WriterReplica, id: TableId, result: Result<(), String>) {
        self.update_copies(replica, |copy, _| {
            if copy.id == id { result.clone().and_then(|()| copy.finish_copy()) } else { Ok(()) }
        });
    }

    /// Returns the routings of the pending deploy that can be built from the live copies, with the ids of those.
    pub fn list_target_routings(&self) -> RequiredRoutings {
        let Some(target) = &self.mappings.target else { return RequiredRoutings::new() };
        let schema = target.application.get_schema();
        if schema.partition_count != self.mappings.current.application.get_schema().partition_count {
            return RequiredRoutings::new();
        }
        let find_live_id = |id| {
            let mapping = target.find_table(&schema.get_table(id)?.name)?;
            let copy = self.find_copy(&mapping.table.name, true)?;
            (copy.is_routable() && self.find_copy_cause(mapping).is_none()).then_some(copy.id)
        };
        let routings = target.application.list_required_routings().into_iter();
        routings.filter_map(|(route, columns)| Some((route.replace_tables(find_live_id)?, columns))).collect()
    }

    pub fn get_target_partition_count(&self) -> Option<u32> {
        Some(self.mappings.target.as_ref()?.application.get_schema().partition_count)
    }

    /// Returns the live copy that has replaced the copy `id` while both had the same rows.
    pub fn find_successor_id(&self, id: TableId) -> Option<TableId> {
        self.copies.iter().find(|copy| copy.predecessor_id == Some(id)).map(|copy| copy.id)
    }

    pub fn request_deploy(&mut self) {
        self.is_deploy_due = true;
    }

    /// Lists the tables for which the pending deploy waits.
    fn list_unready_tables(&self) -> impl Iterator<Item = &Arc<TableMapping>> {
        let is_ready = |mapping: &TableMapping| match self.find_copy(&mapping.table.name, false) {
            Some(copy) => self.can_switch_to(copy),
            None => self.find_copy_cause(mapping).is_none() || self.is_left_waiting(mapping),
        };
        self.mappings.target.iter().flat_map(|target| &target.tables).filter(move |mapping| !is_ready(mapping))
    }

    /// Returns why the pending deploy waits, by the name of the table.
    pub fn list_deploy_waits(&self) -> BTreeMap<String, &'static str> {
        let find_reason = |mapping: &TableMapping| match self.blocked_copy_names.contains(&mapping.table.name) {
            true => BLOCKED_COPY_REASON,
            false if self.check.altered_table_ids.contains(&mapping.upstream.id) => ALTERED_REASON,
            false => mapping.describe_missing_rows(),
        };
        self.list_unready_tables().map(|mapping| (mapping.table.name.clone(), find_reason(mapping))).collect()
    }

    /// Returns whether there is a pending deploy, and it waits for no table or definition.
    pub fn is_target_ready(&self) -> bool {
        self.has_target() && !self.query_waits.is_target_unproven() && self.list_unready_tables().next().is_none()
    }

    /// Makes the complete staged copies live. While a deploy is pending, that happens for all its tables at once.
    /// Returns whether the target has become the current mapping.
    pub fn switch_copies(&mut self, replica: &mut WriterReplica) -> bool {
        if self.has_target() && !self.is_target_ready() {
            return false;
        }
        self.make_copies_live(replica, |_| true);
        let Some(target) = self.mappings.target.clone() else { return false };
        self.set_mappings(replica, Mappings { current: target, target: None });
        true
    }

    /// While a deploy is pending, makes the complete copies live for which the deployed queries wait.
    pub fn switch_awaited_copies(&mut self, replica: &mut WriterReplica) {
        if self.mappings.target.is_none() {
            return;
        }
        let has_mapping =
            |copy: &TableCopy, it: Option<&Arc<TableMapping>>| it.is_some_and(|it| Arc::ptr_eq(it, &copy.mapping));
        if self
            .copies
            .iter()
            .any(|copy| !copy.is_live && !has_mapping(copy, self.find_staging_mapping(copy.get_name())))
        {
            self.set_mappings(replica, self.mappings.clone());
        }
        let current = self.mappings.current.clone();
        self.make_copies_live(replica, |copy| has_mapping(copy, current.find_table(copy.get_name())));
    }

    /// The routings of the live copy pass to `staged`, so they must have all committed writes.
    fn can_switch_to(&self, staged: &TableCopy) -> bool {
        let live = self.find_copy(staged.get_name(), true);
        staged.find_wait_reason().is_none() && live.is_none_or(|live| live.list_unapplied_footprints().next().is_none())
    }

    pub(super) fn make_copies_live(&mut self, replica: &mut WriterReplica, is_selected: impl Fn(&TableCopy) -> bool) {
        while let Some(copy) =
            self.copies.iter().find(|copy| !copy.is_live && self.can_switch_to(copy) && is_selected(copy))
        {
            let (id, name) = (copy.id, copy.get_name().to_owned());
            tracing::info!(
                table = name,
                row_count = replica.get_store().get_row_count(id),
                "switching to the copy of a table"
            );
            // While the live copy is exact, the staged one differs from it only in the columns that it has.
            let exact_copy = self
                .find_live_copy_of_relation(&copy.mapping)
                .filter(|live| !live.revision.may_omit_value_of(&copy.revision));
            let is_equal = |live: &&TableCopy| [live, copy].iter().all(|it| it.revision.has_reproducible_values());
            let predecessor_id = exact_copy.filter(is_equal).map(|live| live.id);
            let original_id = match self.find_copy(&name, true) {
                Some(_) => exact_copy.map(|live| live.original_id.unwrap_or(live.id)),
                None => replica.get_application().and_then(|it| find_original_id(it.get_schema(), &name)),
            };
            // The staged copy's snapshot may precede the catalog for which the live one waits.
            let change_lsn = self.find_copy(&name, true).and_then(|live| live.revision.collation_change_lsn);
            self.remove_copies(replica, |_, copy| copy.is_live && copy.get_name() == name);
            self.discard_causes.remove(&name);
            self.uncopyable_names.remove(&name);
            let copy = self.copies.iter_mut().find(|copy| copy.id == id).expect("the staged copy is kept");
            copy.is_live = true;
            (copy.original_id, copy.predecessor_id) = (original_id, predecessor_id);
            if change_lsn > copy.revision.collation_change_lsn {
                Arc::make_mut(&mut copy.revision).collation_change_lsn = change_lsn;
            }
        }
    }

    /// Returns the application to deploy at `position`, if it differs from `deployed` in more than routings, waiting streams and upcoming inputs, and clears
    /// `is_deploy_due`.
    pub fn take_application(
        &mut self,
        deployed: &Application,
        ids: &mut impl TableIds,
        position: u64,
    ) -> Option<Application> {
        self.is_deploy_due = false;
        let (current, deployed_schema) = (&self.mappings.current, deployed.get_schema());
        let mut schema = Schema::clone(current.application.get_schema());
        for table in &mut schema.tables {
            let copy = self.find_copy(&table.name, true);
            // A table without a copy is empty, so that engines never read old rows under new types.
            let empty_id = deployed_schema.find_table(&table.name).map(|it| it.id).filter(|&id| !ids.is_stored(id));
            table.id = copy.map(|copy| copy.id).or(empty_id).unwrap_or_else(|| ids.allocate_id());
            let kept_id = find_original_id(deployed_schema, &table.name).filter(|&id| id != table.id);
            table.original_id = copy.map_or(kept_id, |copy| copy.original_id);
            table.set_unreadable_columns(copy.map(|it| it.revision.list_unreadable_columns()).unwrap_or_default());
            table.wait_reason = self.find_wait_reason(&table.name).map(str::to_owned);
            for (&index, column) in copy.iter().flat_map(|copy| &copy.revision.columns) {
                table.columns[index].is_nullable = column.is_nullable;
            }
        }
        for index in 0..schema.tables.len() {
            let table = &schema.tables[index];
            let predecessor_id = self.find_copy(&table.name, true).and_then(|copy| copy.predecessor_id);
            schema.tables[index].equal_copies = list_equal_copies(deployed, &schema, table, predecessor_id, position);
        }
        schema.tables.sort_by_key(|table| table.id);
        let last_id = schema.tables.last().map_or(0, |table| table.id.0);
        schema.next_table_id = deployed_schema.next_table_id.max(TableId(last_id + 1));
        let has_new_table = schema.tables.iter().any(|table| deployed_schema.get_table(table.id).is_none());
        schema.complete_position = if has_new_table { position } else { deployed_schema.complete_position };
        schema.upstream_forks.clone_from(&deployed_schema.upstream_forks);
        schema.proven_loss = deployed_schema.proven_loss;
        let old_schema = Schema {
            routings: Vec::new(),
            replicated_routes: Vec::new(),
            waiting_streams: Vec::new(),
            upcoming_inputs: Vec::new(),
            ..Schema::clone(deployed_schema)
        };
        let has_same_queries = current.application.get_queries_sql() == deployed.get_queries_sql();
        add_query_waits(&mut schema, &current.application, self.list_waiting_queries());
        let broken_names = if has_same_queries { self.list_broken_queries(deployed) } else { Vec::new() };
        if !broken_names.is_empty() && !has_query_waits(&schema) {
            let schema = self.suspend_changed_queries(deployed, &old_schema, &schema, &broken_names);
            return (schema != old_schema).then(|| self.compile_application(schema, deployed));
        }
        let reasons = broken_names.into_iter().map(|name| (name, "a migration has changed what it reads"));
        add_query_waits(&mut schema, &current.application, reasons.collect());
        let changed = (schema != old_schema || !has_same_queries).then(|| self.compile_application(schema, deployed));
        self.query_waits.set_deployed_application(changed.as_ref().unwrap_or(deployed));
        changed
    }

    fn compile_application(&mut self, schema: Schema, deployed: &Application) -> Application {
        let known_application = self.unrouted_application.as_ref().unwrap_or(deployed);
        let application = self.mappings.current.reuse_or_compile(schema, Some(known_application));
        self.unrouted_application.insert(application).clone()
    }

    /// Returns the queries that do not compile, and that wait for a further transaction of their migration, or for a lock.
    fn list_broken_queries(&self, deployed: &Application) -> Vec<String> {
        let is_served = |name: &String| {
            deployed.get_query(name).is_ok() || deployed.get_schema().waiting_queries.contains_key(name)
        };
        let refused_queries = self.mappings.current.application.list_refused_queries().iter();
        let refused_names = refused_queries.filter(|it| !it.is_awaiting_finalization()).map(|it| it.name.clone());
        let locked_names = self.mappings.current.list_locked_names();
        refused_names
            .filter(|name| (self.is_refusal_delayed || locked_names.contains(name)) && is_served(name))
            .collect()
    }

    /// Below cluster version 13, only a query that compiles can wait. Returns `old_schema`, in which the tables wait that differ
    /// in `schema`, or whose queries are refused, have changed or wait. A refused query that is not among `broken_names` fails.
    fn suspend_changed_queries(
        &self,
        deployed: &Application,
        old_schema: &Schema,
        schema: &Schema,
        broken_names: &[String],
    ) -> Schema {
        let (application, wait_reasons) = (&self.mappings.current.application, self.list_waiting_queries());
        let has_changed = |query: &&Arc<Query>| {
            let Some(newer) = application.get_query_by_fingerprint(query.fingerprint) else { return true };
            let mut guards = newer.guard.iter().zip(&query.guard);
            let has_same_plan = newer.has_same_plan(query) && guards.all(|(new, old)| new.has_same_plan(old));
            wait_reasons.contains_key(&query.name) || schema.definitions != old_schema.definitions && !has_same_plan
        };
        let queries = deployed.list_queries().iter().filter(has_changed);
        let read_ids: BTreeSet<TableId> = queries.flat_map(|query| query.list_used_columns().into_keys()).collect();
        let used_ids: BTreeSet<TableId> =
            deployed.list_queries().iter().flat_map(|query| query.list_used_columns().into_keys()).collect();
        let mut kept_schema = old_schema.clone();
        let failed_queries = (application.list_refused_queries().iter())
            .filter(|query| !broken_names.contains(&query.name) && deployed.get_query(&query.name).is_ok());
        kept_schema.query_refusals.extend(failed_queries.map(|it| (it.name.clone(), it.cause.message.clone())));
        for table in kept_schema.tables.iter_mut().filter(|table| used_ids.contains(&table.id)) {
            let newer = schema.get_table(table.id);
            table.wait_reason = newer.and_then(|newer| newer.wait_reason.clone());
            if read_ids.contains(&table.id) || newer != Some(table) {
                table.wait_reason = Some("a migration has changed it".to_owned());
            }
        }
        kept_schema
    }

    /// Clients see the reason, so it omits the details that `list_waiting_tables` has.
    fn find_wait_reason(&self, name: &str) -> Option<&'static str> {
        let mapping = self.mappings.current.find_table(name)?;
        let Some(copy) = self.find_copy(name, true) else { return Some(mapping.describe_missing_rows()) };
        let is_altered = self.check.altered_table_ids.contains(&mapping.upstream.id);
        let collation_reason =
            copy.revision.collation_change_lsn.map(|_| "the definition of a column may have changed");
        copy.find_table_wait_reason().or(collation_reason).or(is_altered.then_some(ALTERED_REASON))
    }

    pub fn list_waiting_queries(&self) -> WaitReasons {
        let current = &self.mappings.current;
        let mut reasons = self.query_waits.list_wait_reasons(&current.application, &self.check);
        reasons.extend(list_lookup_waits(current, |it| Some(&*self.find_copy(&it.table.name, true)?.revision)));
        reasons
    }

    /// Returns why queries wait, by the name of the table.
    pub fn list_waiting_tables(&self) -> BTreeMap<String, String> {
        let describe_table = |mapping: &Arc<TableMapping>| {
            let name = &mapping.table.name;
            let reason = self.find_wait_reason(name).or_else(|| self.find_copy(name, true)?.find_wait_reason())?;
            let reason = if self.blocked_copy_names.contains(name) { BLOCKED_COPY_REASON } else { reason };
            let cause = mapping.problem.clone().or_else(|| self.find_copy_cause(mapping));
            Some((mapping.table.name.clone(), cause.map_or(reason.to_owned(), |cause| format!("{reason}: {cause}"))))
        };
        self.mappings.current.tables.iter().filter_map(describe_table).collect()
    }
}
