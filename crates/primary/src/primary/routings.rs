//! Builds the routings that queries need, beside the transactions.
//!
//! A deploy that needs a new routing is postponed: the current application gets the routing first, and the deploy
//! follows its backfill. So the new queries never read a whole table instead.

use livejoin_cluster::Environment;
use livejoin_data::{Route, Routing, Schema};
use livejoin_sql::{Application, RequiredRoutings};
use livejoin_writer::{FanOutLimits, RoutingDeploy};

use super::Primary;
use super::mutation_rows::withdraw_derived_rows;
use crate::Request;

/// A backfill adds rows only while fewer bytes wait for the log, which bounds the delay of transactions.
const BACKFILL_BUFFER_BYTES_MAX: usize = 4 << 20;

/// The size of one commit of a backfill: a few hundred microseconds of work.
const BACKFILL_COMMIT_BYTES_TARGET: usize = 64 << 10;

/// Compiles the queries of `target` again only if `schema` has changed, since no transaction runs meanwhile.
fn add_routings(target: &Application, schema: Schema) -> Application {
    if schema == **target.get_schema() { target.clone() } else { target.replace_schema(schema) }
}

impl<Caller> Primary<Caller> {
    pub fn set_fan_out_limits(&mut self, limits: FanOutLimits) {
        self.node.replica.set_fan_out_limits(limits);
    }

    /// Returns the schema of `application` with the routings for `required`, for a deploy at the next position.
    fn plan_schema(&self, application: &Application, required: &RequiredRoutings) -> Schema {
        let previous = self.get_schema().cloned().unwrap_or_default();
        let deploy = RoutingDeploy {
            previous: &previous,
            router: self.node.replica.get_router(),
            store: self.node.replica.get_store(),
            position: self.get_deploy_position(),
        };
        let mut schema = Schema { upcoming_inputs: Default::default(), ..Schema::clone(application.get_schema()) };
        // `application` may belong to a deploy that is concurrent with the request.
        let requested_version = self.get_active().requested_cluster_version;
        if application.check_cluster_version(requested_version).is_ok() {
            schema.cluster_version = schema.cluster_version.max(requested_version);
        }
        deploy.plan_routings(&mut schema, required);
        schema
    }

    /// Returns `target` with its routings. If some of them must be built first, or it needs an approval, starts that and returns `None`.
    pub(super) fn prepare_deploy(
        &mut self,
        environment: &dyn Environment,
        target: &Application,
        needs_unused_queries: bool,
    ) -> Option<Application> {
        let required = target.list_routings_after(self.get_schema().unwrap_or(target.get_schema()));
        let schema = self.plan_schema(target, &required);
        let Some(current) = self.node.replica.get_application().cloned() else {
            return Some(add_routings(target, schema));
        };
        if self.await_mutation_rows(schema.partition_count) {
            return None;
        }
        let can_build = |route: &Route| {
            schema.partition_count == current.get_schema().partition_count
                && route.list_tables().all(|table| current.get_schema().get_table(table).is_some())
        };
        let mut combined = current.list_routings_after(current.get_schema());
        for (route, columns) in required.into_iter().filter(|(route, _)| can_build(route)) {
            combined.entry(route).or_default().extend(columns);
        }
        // A route of the current queries can keep a table replicated. Its routings are then built after the deploy.
        let interim_schema = self.plan_schema(&current, &combined);
        let is_unbuilt = |routing: &Routing| !routing.is_retired() && routing.needs_backfill();
        let is_awaited = |routing: &Routing| {
            is_unbuilt(routing)
                && can_build(&routing.route)
                && interim_schema.find_routing(&routing.route).is_some_and(is_unbuilt)
        };
        if schema.routings.iter().any(is_awaited) {
            tracing::info!("the deploy waits for its routings");
            self.deploy_schema(environment, &current, interim_schema);
            return None;
        }
        (!self.await_approval(environment, &current, interim_schema, target, needs_unused_queries))
            .then(|| add_routings(target, schema))
    }

    /// Deploys the queries of `current` with `schema`, if that differs from theirs.
    pub(super) fn deploy_schema(&mut self, environment: &dyn Environment, current: &Application, schema: Schema) {
        if schema == **current.get_schema() {
            return;
        }
        if self.needs_position_gap() {
            self.get_active_mut().are_routings_checked = false;
            self.start_position_gap(environment);
        } else {
            self.start_deploy(environment, current.replace_schema(schema));
        }
    }

    /// Returns whether `update_routings` is due.
    pub(super) fn needs_routing_update(&self) -> bool {
        let (active, router) = (self.get_active(), self.node.replica.get_router());
        let has_postponed_deploy = self.queue.postponed_deploy.is_some() && !self.queue.approval.is_pending();
        let is_backfill_over = !router.has_unfinished_backfill() && active.awaited_partition_count.is_none();
        !active.are_routings_checked
            || router.is_fan_out_change_due(self.node.replica.get_store())
            || is_backfill_over && (has_postponed_deploy || router.has_finished_backfill())
    }

    /// Resumes a postponed deploy, or gives the current application the routings that its queries need.
    pub(super) fn update_routings(&mut self, environment: &dyn Environment) {
        self.get_active_mut().are_routings_checked = true;
        if let Some(request) = self.queue.postponed_deploy.take() {
            self.queue.requests.push_front(request);
            self.start_control_request(environment);
        } else if let Some(current) = self.node.replica.get_application().cloned() {
            let schema = self.plan_schema(&current, &current.list_routings_after(current.get_schema()));
            self.deploy_schema(environment, &current, schema);
        }
    }

    /// Starts the deploy that must precede a fork at `position`, if there is one. Returns whether it did.
    pub(super) fn start_withdrawal(&mut self, environment: &dyn Environment, position: u64) -> bool {
        let current = self.node.replica.get_application().expect("an application is deployed").clone();
        let Some(application) = withdraw_derived_rows(&current, position) else { return false };
        self.start_deploy(environment, application);
        true
    }

    /// Adds one commit of backfilled rows, unless a barrier is near. Returns whether more could be added at once.
    pub(super) fn continue_backfills(&mut self, environment: &dyn Environment) -> bool {
        let (active, router) = (self.get_active(), self.node.replica.get_router());
        let has_work = router.has_unfinished_backfill() || active.awaited_partition_count.is_some();
        if !has_work || active.barrier.is_some() || self.has_internal_control_work() {
            return false;
        }
        let next_request = self.queue.requests.front().map(|queued| &queued.request);
        let is_barrier_next = !matches!(next_request, None | Some(Request::Commit { .. }));
        if is_barrier_next || self.node.writer.get_buffered_bytes() >= BACKFILL_BUFFER_BYTES_MAX {
            return false;
        }
        if let Some(partition_count) = self.get_active().awaited_partition_count {
            self.copy_mutation_rows(environment, partition_count, 1);
            self.await_mutation_rows(partition_count);
        } else if !self.node.replica.build_child_indexes() {
            self.node.writer.add_commit(self.node.writer.get_version().position + 1);
            self.node.replica.continue_routings(&mut self.node.writer, BACKFILL_COMMIT_BYTES_TARGET);
        }
        true
    }
}
