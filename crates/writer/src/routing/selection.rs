//! Chooses between routings and replication for each table with fan-out routes, from row counts and budgets.
//!
//! A table starts replicated. It gets its routings once it is large and has few referrers, and keeps them until one
//! exceeds its budget. The next attempt waits until the table has doubled, which bounds the wasted work. The new routes of a
//! table share one choice, since one replicated reference makes every engine hold all its rows. A routing that queries read
//! stays, since they would wait for the load of the table.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use livejoin_data::{ReplicatedRoute, Route, Routing, Schema, TableId};
use livejoin_sql::RequiredRoutings;

use super::budget::FanOutLimits;
use super::suspension::Suspension;
use crate::RowStore;

/// Keeps its rejections for the life of the process, since the deploy that records one can be lost with the epoch.
#[derive(Default)]
pub(super) struct FanOutSelection {
    pub limits: FanOutLimits,
    /// The id from a lost deploy can be used again. A fan-out routing that gets it is only built once more.
    rejected_routings: BTreeSet<TableId>,
    /// See `ReplicatedRoute::retry_row_count`.
    retry_row_counts: BTreeMap<Route, usize>,
    pub suspension: Suspension,
    /// Whether the current schema has a routing for which `is_routing_rejected` holds.
    has_rejected_routing: bool,
}

impl FanOutSelection {
    /// Rejects the routings of `schema` that include `route`, which has exceeded its budget.
    pub fn reject_route(&mut self, route: &Route, schema: &Schema, store: &RowStore) {
        for routing in schema.routings.iter().filter(|routing| routing.route.includes_route(route)) {
            if !self.is_routing_rejected(routing) {
                let table = schema.get_table(routing.id).map(|table| &table.name);
                tracing::warn!(table, "the rows of a routing are too widely referenced; replicating its table instead");
                self.reject_routing(routing);
                self.retry_row_counts.insert(routing.route.clone(), 2 * store.get_row_count(routing.route.table) + 1);
            }
        }
    }

    /// Rejects the fan-out `routing`, but not its route.
    pub fn reject_routing(&mut self, routing: &Routing) {
        self.rejected_routings.insert(routing.id);
        self.has_rejected_routing = true;
    }

    /// Rejects `routing`, and keeps its route replicated for a while.
    pub fn suspend_routing(&mut self, routing: &Routing) {
        self.suspension.add_routing(routing);
        self.has_rejected_routing = true;
    }

    /// A routing that the router has abandoned stays rejected until a deploy removes it.
    pub fn poll_suspension(&mut self, now: Instant) {
        if !self.has_rejected_routing {
            self.suspension.poll_expiry(now);
        }
    }

    /// A rejected routing may lack changes, so the next deploy must remove it.
    pub fn is_routing_rejected(&self, routing: &Routing) -> bool {
        (self.rejected_routings.contains(&routing.id) && routing.route.has_fan_out())
            || self.suspension.has_routing(routing)
    }

    pub fn apply_schema(&mut self, schema: &Schema) {
        self.has_rejected_routing = schema.routings.iter().any(|routing| self.is_routing_rejected(routing));
    }

    /// Returns whether a deploy would change the choice for a table of `schema`.
    pub fn is_change_due(&self, schema: &Schema, store: &RowStore) -> bool {
        // The routes of one table are adjacent.
        let mut tables = schema.replicated_routes.chunk_by(|left, right| left.route.table == right.route.table);
        let is_resumed = |it: &ReplicatedRoute| !it.route.has_fan_out() && !self.suspension.has_route(&it.route);
        self.has_rejected_routing
            || schema.replicated_routes.iter().any(is_resumed)
            || tables.any(|routes| routes.iter().all(|it| self.is_worth_routing(it, |id| store.get_row_count(id))))
    }

    /// Returns the `required` routes that are to have no routing after a deploy that follows `previous`, in order.
    pub fn list_replicated_routes(
        &self,
        required: &RequiredRoutings,
        previous: &Schema,
        count_rows: impl Fn(TableId) -> usize,
    ) -> Vec<ReplicatedRoute> {
        let describe_route = |route: &Route| {
            let stored = previous.replicated_routes.iter().find(|it| it.route == *route);
            let retry_row_count = stored.map(|it| it.retry_row_count).max(self.retry_row_counts.get(route).copied());
            ReplicatedRoute { route: route.clone(), retry_row_count: retry_row_count.unwrap_or(0) }
        };
        let is_routed = |candidate: &ReplicatedRoute| {
            let routing = previous.find_routing(&candidate.route);
            routing.is_some_and(|it| !it.is_retired() && !self.is_routing_rejected(it))
                || self.is_worth_routing(candidate, &count_rows)
        };
        let candidates: Vec<_> = required.keys().filter(|route| route.has_fan_out()).map(describe_route).collect();
        let tables = candidates.chunk_by(|left, right| left.route.table == right.route.table);
        let mut routes: Vec<_> = tables.filter(|routes| !routes.iter().all(is_routed)).flatten().cloned().collect();
        routes.retain(|it| {
            !previous.find_routing(&it.route).is_some_and(|it| it.is_readable() && !self.is_routing_rejected(it))
        });
        let is_suspended = |route: &&Route| !route.has_fan_out() && self.suspension.has_route(route);
        routes.extend(required.keys().filter(is_suspended).map(describe_route));
        routes.sort_by(|left, right| left.route.cmp(&right.route));
        routes
    }

    fn is_worth_routing(
        &self,
        ReplicatedRoute { route, retry_row_count }: &ReplicatedRoute,
        count_rows: impl Fn(TableId) -> usize,
    ) -> bool {
        let mut fan_out_hops = route.list_tables().zip(&route.hops).filter(|(_, hop)| hop.fan_out.is_some());
        count_rows(route.table) >= self.limits.row_count_min.max(*retry_row_count)
            && !self.suspension.has_route(route)
            && fan_out_hops.all(|(table, hop)| {
                let referrer_count_max = count_rows(table).max(1).saturating_mul(self.limits.referrers_per_row_max);
                count_rows(hop.table) <= referrer_count_max
            })
    }
}
