//! Lets a deploy that is ready wait for the rest of the cluster.
//!
//! A writer's state machine knows nothing of engines and views. So it holds such a deploy, with the old queries in use, until its I/O
//! shell has asked the other nodes: whether the engines have loaded the further columns, and whether a removed query has gained a view.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_data::{Schema, TableId};
use livejoin_progress::{ProtocolVersion, Version};
use livejoin_sql::{Application, BreakingChanges};

use crate::RowStore;

/// The first cluster version with `Schema::upcoming_columns`.
const UPCOMING_COLUMNS_VERSION: ProtocolVersion = 13;

/// The settings of a writer whose shell approves deploys.
#[derive(Clone, Copy, Debug)]
pub struct ApprovalConfig {
    /// Engines load the columns of a smaller table faster than the shell could ask them.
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
    /// Whether the application at `version` has `Schema::upcoming_columns`.
    pub has_upcoming_columns: bool,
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
    /// Returns the version whose upcoming columns the engines have to load, if there are any.
    pub fn find_preloaded_version(&self) -> Option<Version> {
        self.has_upcoming_columns.then_some(self.version)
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
    /// Returns whether engines should load further columns of `table` before a deploy that replaces `deployed` reads them.
    pub fn is_worth_preloading(self, deployed: &Schema, store: &RowStore, table: TableId) -> bool {
        deployed.cluster_version >= UPCOMING_COLUMNS_VERSION
            && store.get_row_count(table) >= self.preloaded_row_count_min
    }

    /// Returns the `Schema::upcoming_columns` of `schema`, which is to be deployed with the queries of `current`. `find_id` returns
    /// the id in `schema` of a table of `target`, if the log has the columns that `target` reads of it.
    pub fn list_upcoming_columns(
        self,
        current: &Application,
        schema: &Schema,
        target: &Application,
        store: &RowStore,
        find_id: impl Fn(TableId) -> Option<TableId>,
    ) -> BTreeMap<TableId, BTreeSet<usize>> {
        let current_columns = list_scanned_columns(current, schema, Some);
        let mut upcoming_columns = list_scanned_columns(target, schema, find_id);
        upcoming_columns.retain(|id, columns| {
            let Some((table, read_columns)) = schema.get_table(*id).zip(current_columns.get(id)) else { return false };
            columns.retain(|column| !read_columns.contains(column));
            !columns.is_empty() && self.is_worth_preloading(schema, store, table.id)
        });
        upcoming_columns
    }
}

/// Returns the columns that the queries of `application` would read of each table and routing of `schema`.
fn list_scanned_columns(
    application: &Application,
    schema: &Schema,
    find_id: impl Fn(TableId) -> Option<TableId>,
) -> BTreeMap<TableId, BTreeSet<usize>> {
    let mut columns = BTreeMap::<TableId, BTreeSet<usize>>::new();
    for scan in application.list_queries().iter().flat_map(|query| query.list_scans()) {
        let Some(table) = find_id(scan.get_source_table()) else { continue };
        let route = scan.route.as_ref().and_then(|route| route.replace_tables(&find_id));
        let id = route.and_then(|route| schema.find_routing(&route)).map_or(table, |routing| routing.id);
        columns.entry(id).or_default().extend(scan.list_used_columns());
    }
    columns
}
