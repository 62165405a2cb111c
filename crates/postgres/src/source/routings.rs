//! Keeps the deployed routings in step with the tables that a source copies, replaces and discards.
//!
//! A routing lasts while the router sees every change of its tables. Otherwise the next deploy removes it, and queries
//! read the table itself until another one is complete. The rows of a removed routing are deleted like those of a table.

use std::sync::Arc;

use livejoin_data::{Routing, Schema, TableId};
use livejoin_sql::{Application, RequiredRoutings};
use livejoin_writer::{FanOutLimits, LoadRouter, RoutingDeploy};

use super::Source;
use super::checkpoint::{StoredTable, TableState};
use super::ingest::Ingest;
use crate::mapping::Mapping;
use crate::tables::Tables;

impl Source {
    pub fn set_fan_out_limits(&mut self, limits: FanOutLimits) {
        self.node.replica.set_fan_out_limits(limits);
    }
}

impl Ingest<'_> {
    pub(super) fn get_tables(&self) -> &Tables {
        &self.active.stream.as_ref().expect("the session has started its stream").tables
    }

    /// Returns whether the source's next poll ends this activation. A suspended batch then never finishes.
    pub fn has_router_overflowed(&self) -> bool {
        self.replica.get_router().has_overflowed()
    }

    /// Returns whether a deployed routing has a table from which it cannot be computed now.
    fn has_stale_routing(&self) -> bool {
        let routings = self.replica.get_router().get_schema().routings.iter();
        !routings.flat_map(|routing| routing.route.list_tables()).all(|id| self.get_tables().is_routable(id))
    }

    /// Returns whether the next commit must follow a deploy that completes or removes routings.
    pub(super) fn is_routing_deploy_due(&self) -> bool {
        let router = self.replica.get_router();
        self.has_stale_routing()
            || router.is_fan_out_change_due(self.replica.get_store())
            || router.has_finished_backfill() && !router.can_continue_backfill()
    }

    pub(super) fn has_routing_work(&self) -> bool {
        let router = self.replica.get_router();
        router.has_finished_backfill()
            || router.can_continue_backfill()
            || router.has_any_deferred_rows()
            || router.is_fan_out_change_due(self.replica.get_store())
    }

    /// Adds about `bytes_target` of backfilled and deferred rows to the newest commit.
    pub(super) fn continue_routings(&mut self, bytes_target: usize) {
        if !self.get_tables().is_deploy_due() && !self.has_stale_routing() {
            self.replica.build_child_indexes();
            self.replica.continue_routings(self.writer, bytes_target);
        }
    }

    /// Returns whether the pending deploy would read a whole table that it could read through a routing later.
    pub(super) fn is_target_awaiting_routings(&self) -> bool {
        let router = self.replica.get_router();
        !self.get_tables().list_target_routings().iter().all(|(route, columns)| router.is_route_settled(route, columns))
    }

    /// Returns the schema of `application` with its routings and those of the pending deploy, for a deploy at `position`.
    pub(super) fn plan_routings(&mut self, application: &Application, position: u64) -> Schema {
        let mut schema = Schema::clone(application.get_schema());
        let mut previous = Schema::clone(self.replica.get_router().get_schema());
        previous.routings =
            previous.routings.iter().filter_map(|routing| self.carry_routing(routing, &schema)).collect();
        let mut required = application.list_routings_after(&previous);
        for (route, columns) in self.get_tables().list_target_routings() {
            required.entry(route).or_default().extend(columns);
        }
        required.retain(|route, _| route.list_tables().all(|id| self.get_tables().is_routable(id)));
        previous.routings.retain(|routing| required.contains_key(&routing.route));
        self.add_routings(&mut schema, &required, &previous, position);
        schema
    }

    /// Returns `routing` with the table ids of `schema`, if those tables have the same rows as its own.
    fn carry_routing(&self, routing: &Routing, schema: &Schema) -> Option<Routing> {
        let find_successor = |id: TableId| {
            if schema.tables.iter().any(|table| table.id == id) {
                return Some(id);
            }
            let successor = self.get_tables().find_successor_id(id).filter(|&id| schema.get_table(id).is_some())?;
            let is_staged = [id, successor].into_iter().any(|id| self.replica.get_router().is_table_deferred(id));
            (!is_staged).then_some(successor)
        };
        let route = routing.route.replace_tables(find_successor)?;
        let is_indexed = route == routing.route || self.replica.get_store().can_find_children(&route);
        is_indexed.then(|| Routing { route, ..routing.clone() })
    }

    /// Plans the routings that a snapshot writes together with its tables, which must be empty. The stream's first deploy adds
    /// the others.
    pub(super) fn stage_routings(&mut self, mapping: &Mapping) -> LoadRouter {
        let mut schema = Schema::clone(mapping.application.get_schema());
        let is_replicable = |id| mapping.list_replicable_tables().any(|mapping| mapping.table.id == id);
        let mut required = mapping.application.list_required_routings();
        required.retain(|route, _| route.list_tables().all(is_replicable));
        let estimate_row_count = |id| {
            let table = mapping.tables.iter().find(|it| it.table.id == id);
            table.map_or(0, |it| it.upstream.estimated_row_count as usize)
        };
        let first_new_id = schema.next_table_id;
        let router = self.replica.get_router().plan_load(&mut schema, &required, estimate_row_count);
        self.reserve_routing_ids(&schema, first_new_id);
        self.replica.set_routings(&Arc::new(schema));
        router
    }

    /// Removes the routings of the snapshot that lack rows. Must follow `omit_staged_table`.
    pub fn omit_incomplete_routings(&mut self, router: &LoadRouter) {
        let mut schema = Schema::clone(self.replica.get_router().get_schema());
        let is_copied = |id| self.active.origin.revisions.contains_key(&id);
        schema.routings.retain(|it| router.is_routing_complete(it.id) && it.route.list_tables().all(is_copied));
        self.replica.set_routings(&Arc::new(schema));
    }

    /// Gives `schema` the routings for `required`, and reserves the ids of the new ones in the checkpoint.
    fn add_routings(&mut self, schema: &mut Schema, required: &RequiredRoutings, previous: &Schema, position: u64) {
        if required.keys().any(|route| previous.find_routing(route).is_none())
            || previous.partition_count != schema.partition_count
        {
            schema.next_table_id = schema.next_table_id.max(self.active.origin.next_table_id);
        }
        let first_new_id = schema.next_table_id;
        let (router, store) = (self.replica.get_router(), self.replica.get_store());
        RoutingDeploy { previous, router, store, position }.plan_routings(schema, required);
        self.reserve_routing_ids(schema, first_new_id);
    }

    fn reserve_routing_ids(&mut self, schema: &Schema, first_new_id: TableId) {
        let origin = &mut self.active.origin;
        for &Routing { id, .. } in schema.routings.iter().filter(|routing| routing.id >= first_new_id) {
            origin.stored_tables.push(StoredTable {
                id,
                stream_count: schema.partition_count,
                state: TableState::Live,
            });
            origin.next_table_id = schema.next_table_id;
            self.active.is_origin_changed = true;
        }
    }
}
