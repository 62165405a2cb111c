//! Decides which routings a deploy stores: it keeps, adds, completes, retires and removes them.
//!
//! A routing is deployed twice. The first deploy reserves its id, and makes every writer maintain it. The second, after
//! its backfill, lets queries read it.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_data::{Route, Routing, Schema, TableId};
use livejoin_progress::ProtocolVersion;
use livejoin_sql::RequiredRoutings;

use super::Router;
use crate::RowStore;

/// The first cluster version with `Routing::earlier_positions`.
const COLUMN_POSITIONS_VERSION: ProtocolVersion = 13;

/// The state from which a deploy starts.
pub struct RoutingDeploy<'a> {
    /// The routings that are up to date in the log, in the schema that they were deployed with.
    pub previous: &'a Schema,
    pub router: &'a Router,
    pub store: &'a RowStore,
    /// The position of the deploy.
    pub position: u64,
}

impl RoutingDeploy<'_> {
    /// Replaces the routings of `schema`. New ones take their ids from `schema.next_table_id`.
    pub fn plan_routings(&self, schema: &mut Schema, required: &RequiredRoutings) {
        let selection = &self.router.selection;
        schema.replicated_routes =
            selection.list_replicated_routes(required, self.previous, |id| self.store.get_row_count(id));
        let mut required = required.clone();
        schema.replicated_routes.iter().for_each(|replicated| _ = required.remove(&replicated.route));

        let is_computable = |routing: &&Routing| {
            schema.partition_count == self.previous.partition_count
                && !selection.is_routing_rejected(routing)
                && routing.route.list_tables().all(|table| schema.get_table(table).is_some())
        };
        let kept_routings = self.previous.routings.iter().filter(is_computable);
        let update_routing =
            |routing: &Routing| self.update_routing(routing, required.get(&routing.route).cloned().unwrap_or_default());
        schema.routings = kept_routings.filter_map(update_routing).collect();
        for (route, columns) in &required {
            if schema.find_routing(route).is_some() {
                continue;
            }
            let is_empty = self.is_ready_without_backfill(route);
            let is_new_table = route.table >= self.previous.next_table_id;
            schema.routings.push(Routing {
                id: schema.next_table_id,
                route: route.clone(),
                columns: columns.clone(),
                complete_columns: if is_empty { columns.clone() } else { BTreeSet::new() },
                complete_position: if is_empty && !is_new_table { self.position } else { 0 },
                earlier_positions: BTreeMap::new(),
            });
            schema.next_table_id = TableId(schema.next_table_id.0 + 1);
        }
    }

    /// Returns whether the table of `route` has no row, and the router can maintain the routing at once.
    fn is_ready_without_backfill(&self, route: &Route) -> bool {
        let is_empty = |table| self.store.get_row_count(table) == 0;
        let is_indexed = |(table, columns)| is_empty(table) || self.store.is_child_index_built(table, columns);
        is_empty(route.table) && route.list_child_indexes().all(is_indexed)
    }

    /// Returns `None` once an unused routing has no row left.
    fn update_routing(&self, old: &Routing, columns: BTreeSet<usize>) -> Option<Routing> {
        let is_finished = self.router.is_backfill_finished(old);
        if is_finished && old.is_retired() && columns.is_empty() {
            return None;
        }
        let complete_position = if is_finished { self.position } else { old.complete_position };
        let column_positions =
            (&old.complete_columns & &columns).into_iter().map(|it| (it, old.get_column_position(it)));
        let has_column_positions = self.previous.cluster_version >= COLUMN_POSITIONS_VERSION;
        Some(Routing {
            id: old.id,
            route: old.route.clone(),
            complete_columns: if is_finished { &old.columns } else { &old.complete_columns } & &columns,
            complete_position,
            earlier_positions: column_positions
                .filter(|(_, it)| has_column_positions && *it < complete_position)
                .collect(),
            columns,
        })
    }
}
