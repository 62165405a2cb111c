//! Lets a deploy that is ready wait for the rest of the cluster.
//!
//! A writer's state machine knows nothing of engines and views. So it holds such a deploy, with the old queries in use, until its I/O
//! shell has asked the other nodes: whether the engines have loaded the further inputs and columns, and whether a removed query has gained a view.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_data::{PartitionId, Schema, TableId, UpcomingInput};
use livejoin_progress::{ProtocolVersion, Version};
use livejoin_sql::{Application, BreakingChanges, Scan};

use crate::RowStore;

/// The first cluster version with `Schema::upcoming_inputs`.
const UPCOMING_INPUTS_VERSION: ProtocolVersion = 13;

/// The settings of a writer whose shell approves deploys.
#[derive(Clone, Copy, Debug)]
pub struct ApprovalConfig {
    /// Engines load a smaller table faster than the shell could ask them.
    pub preloaded_row_count_min: usize,
}

impl Default for ApprovalConfig {
    fn default() -> Self {
        Self { preloaded_row_count_min: 50_000 }
    }
}

/// A deploy that waits only for its approval.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PreparedDeploy {
    /// The head of the log when it became ready, which identifies it.
    pub version: Version,
    /// Whether the application at `version` has `Schema::upcoming_inputs`.
    pub has_upcoming_inputs: bool,
    /// `None` also if the request allows them for queries with views.
    pub breaking_changes: Option<BreakingChanges>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Approval {
    #[default]
    NotRequested,
    /// The shell has yet to take the request.
    Requested(PreparedDeploy),
    Awaited(Version),
    Granted,
}

impl PreparedDeploy {
    /// Returns the version whose upcoming inputs the engines have to load, if there are any.
    pub fn find_preloaded_version(&self) -> Option<Version> {
        self.has_upcoming_inputs.then_some(self.version)
    }

    /// Returns the queries that must have no view.
    pub fn list_broken_queries(&self) -> Vec<String> {
        self.breaking_changes.iter().flat_map(BreakingChanges::list_query_names).collect()
    }

    /// Returns the answer to this request, given whether the queries of `list_broken_queries` are unused.
    pub fn into_answer(self, are_queries_unused: bool) -> Result<(), BreakingChanges> {
        self.breaking_changes.filter(|_| !are_queries_unused).map_or(Ok(()), Err)
    }
}

impl Approval {
    pub fn is_pending(&self) -> bool {
        matches!(self, Self::Requested(_) | Self::Awaited(_))
    }

    /// Returns each request once.
    pub fn take_request(&mut self) -> Option<PreparedDeploy> {
        let Self::Requested(deploy) = self else { return None };
        let deploy = deploy.clone();
        *self = Self::Awaited(deploy.version);
        Some(deploy)
    }
}

impl ApprovalConfig {
    /// Returns whether engines should load `table`, or further columns of it, before a deploy that replaces `deployed`.
    pub fn is_worth_preloading(self, deployed: &Schema, store: &RowStore, table: TableId) -> bool {
        deployed.cluster_version >= UPCOMING_INPUTS_VERSION
            && store.get_row_count(table) >= self.preloaded_row_count_min
    }

    /// Returns the `Schema::upcoming_inputs` of `schema`, which is to be deployed with the queries of `current`. `find_id` returns
    /// the id under which the log has a table of `target`, with the columns that `target` reads of it.
    pub fn list_upcoming_inputs(
        self,
        current: &Application,
        schema: &Schema,
        target: &Application,
        store: &RowStore,
        find_id: impl Fn(TableId) -> Option<TableId>,
    ) -> Vec<UpcomingInput> {
        if schema.partition_count != target.get_schema().partition_count {
            return Vec::new();
        }
        let current_inputs = list_scanned_inputs(current, schema, Some);
        let mut upcoming_inputs = list_scanned_inputs(target, schema, find_id);
        upcoming_inputs.retain_mut(|input| {
            let mut is_loaded = false;
            for other in
                current_inputs.iter().filter(|it| (it.table, it.is_confined) == (input.table, input.is_confined))
            {
                is_loaded |= other.view_partition.is_none() || other.view_partition == input.view_partition;
                input.columns.retain(|column| !other.columns.contains(column));
            }
            let source_table = schema.get_table(input.table).map_or(input.table, |table| table.id);
            !(is_loaded && input.columns.is_empty()) && self.is_worth_preloading(schema, store, source_table)
        });
        upcoming_inputs
    }
}

/// Returns the inputs that the queries of `application` would read with the routings of `schema`, each with all read columns.
fn list_scanned_inputs(
    application: &Application,
    schema: &Schema,
    find_id: impl Fn(TableId) -> Option<TableId>,
) -> Vec<UpcomingInput> {
    let mut inputs = BTreeMap::<(TableId, bool, Option<PartitionId>), UpcomingInput>::new();
    for query in application.list_queries() {
        for scan in query.list_scans() {
            let Some((table, is_confined)) = find_scanned_input(scan, schema, &find_id) else { continue };
            let source_table = application.get_schema().get_table(scan.get_source_table());
            let is_partitioned = is_confined || source_table.is_some_and(|it| it.partition_column.is_some());
            let view_partition = query.find_only_partition();
            let input = UpcomingInput { table, is_partitioned, is_confined, view_partition, columns: BTreeSet::new() };
            inputs
                .entry((table, is_confined, view_partition))
                .or_insert(input)
                .columns
                .extend(scan.list_used_columns());
        }
    }
    inputs.into_values().collect()
}

/// Returns the table or routing that `scan` would read, and whether it is confined to one stream. Returns `None` if a table of
/// its route has no id yet: it may then get a routing, and the whole table would be loaded for nothing.
fn find_scanned_input(
    scan: &Scan,
    schema: &Schema,
    find_id: impl Fn(TableId) -> Option<TableId>,
) -> Option<(TableId, bool)> {
    let Some(route) = &scan.route else { return Some((find_id(scan.table)?, scan.is_confined)) };
    let route = route.replace_tables(find_id)?;
    let routing = schema.find_routing(&route).filter(|routing| scan.can_read_routing(routing));
    Some(routing.map_or((route.table, false), |routing| (routing.id, true)))
}
