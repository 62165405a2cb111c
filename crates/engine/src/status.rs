//! The engine's gauges, and its part of the operator's view.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use livejoin_cluster::Priority;
use livejoin_data::StreamId;
use livejoin_dataflow::Tenant;
use livejoin_monitor::{Cost, TenantCost};
use serde_json::{Value, json};

use crate::costs::select_highest_costs;
use crate::delays::{DelayedInput, REPORTED_DELAY_MIN};
use crate::engine::Engine;
use crate::replica::EngineReplica;
use crate::views::QueryState;

const REPORTED_INPUT_COUNT_MAX: usize = 100;
const REPORTED_TENANT_COUNT_MAX: usize = 20;

impl Engine {
    pub(crate) fn update_gauges(&mut self, now: Instant) {
        let (Some(replica), metrics) = (&self.replica, &self.metrics) else { return };
        let oldest_stall = self.list_delayed_inputs(replica, now).first().map(|input| input.since);
        let oldest_delay = self.list_backlogs(replica).map(|(_, since)| since).chain(oldest_stall).min();
        metrics.frontier_lag_seconds.set(oldest_delay.map_or(0.0, |since| (now - since).as_secs_f64()));
        metrics.position.set(self.reader.get_committed_frontier().get_complete_version().position as i64);
        metrics.views.set(replica.views.get_view_count() as i64);
        metrics.waiting_fetches.set(self.fetches.get_waiting_count() as i64);
        metrics.loading_inputs.set(replica.get_loading_count() as i64);
        metrics.delayed_plans.set(self.published.exceptions.len() as i64);
        metrics.history_bytes.set(replica.dataflow.get_history_bytes() as i64);
        let unmerged_bytes = replica.bases.as_ref().map_or(0, |bases| bases.get_unmerged_bytes(&replica.dataflow));
        metrics.unmerged_bytes.set(unmerged_bytes as i64);
        metrics.paused_inputs.set(replica.bases.as_ref().map_or(0, |bases| bases.get_paused_count()) as i64);
        let busy_tenants = replica.dataflow.list_busy_tenants().into_iter();
        self.busy_tenants = busy_tenants.map(|it| (it.clone(), *self.busy_tenants.get(&it).unwrap_or(&now))).collect();
        self.export_query_work();
    }

    fn export_query_work(&mut self) {
        let Some(EngineReplica { views, dataflow, .. }) = &mut self.replica else { return };
        for (fingerprint, state) in views.queries.iter_mut().filter(|(_, state)| is_reported(state)) {
            let row_count = dataflow.get_processed_row_count(*fingerprint) + state.encoded_row_count;
            let increase = row_count - std::mem::replace(&mut state.exported_row_count, row_count);
            self.metrics.query_processed_rows.get_or_create(&[("query", state.query.name.clone())]).inc_by(increase);
        }
    }

    pub(crate) fn describe_status(&self, now: Instant) -> Value {
        let Some(replica) = &self.replica else { return json!({}) };
        let delayed_inputs = self.list_delayed_inputs(replica, now);
        let mut shard_lag_ms = BTreeMap::new();
        for input in &delayed_inputs {
            shard_lag_ms.entry(self.get_shard(input.stream)).or_insert(get_age_ms(input.since, now));
        }
        let mut backlog_ms = BTreeMap::new();
        for (plan, since) in self.list_backlogs(replica).filter(|(_, since)| *since + REPORTED_DELAY_MIN <= now) {
            let longest_ms = backlog_ms.entry(plan.fingerprint).or_default();
            *longest_ms = get_age_ms(since, now).max(*longest_ms);
        }
        let costs = replica.compute_costs();
        let mut query_costs = BTreeMap::<u64, Cost>::new();
        costs.iter().for_each(|((fingerprint, _), cost)| query_costs.entry(*fingerprint).or_default().add_cost(cost));
        let tenant_costs = select_highest_costs(&costs, REPORTED_TENANT_COUNT_MAX).into_iter().filter_map(|payer| {
            let (query, tenant) =
                (replica.views.queries.get(&payer.0)?.query.name.clone(), payer.1.as_deref()?.to_owned());
            Some(TenantCost { tenant, query, cost: costs[payer] })
        });
        let describe_query = |state: &QueryState| {
            json!({
                "name": state.query.name,
                "view_count": state.view_count,
                "cost": query_costs.get(&state.query.fingerprint).copied().unwrap_or_default(),
                "processed_row_count": replica.dataflow.get_processed_row_count(state.query.fingerprint) + state.encoded_row_count,
                "delta_count": state.delta_count,
                "fetch_count": state.fetch_count,
                "encoded_bytes": state.encoded_bytes,
                "backlog_ms": backlog_ms.get(&state.query.fingerprint).unwrap_or(&0),
            })
        };
        let reported_inputs = delayed_inputs.iter().take(REPORTED_INPUT_COUNT_MAX);
        let mut busy_tenants = Vec::from_iter(&self.busy_tenants);
        busy_tenants.sort_by_key(|(_, since)| **since);
        let busy_tenants = busy_tenants.into_iter().take(REPORTED_TENANT_COUNT_MAX);
        let describe_tenant =
            |(name, since): (&Tenant, &Instant)| json!({"name": **name, "busy_ms": get_age_ms(*since, now)});
        let statistics = replica.dataflow.get_statistics();
        json!({
            "version": self.reader.get_committed_frontier().get_complete_version(),
            "log_tag": replica.log_tag,
            "feed": self.reader.get_current_feed(),
            "input_count": statistics.input_count,
            "loading_input_count": replica.get_loading_count(),
            "stale_input_count": replica.inputs.get_stale_count() + replica.preloads.get_unfinished_count(),
            "replacement_bytes": replica.replacements.loaded_bytes + replica.preloads.loaded_bytes,
            "row_count": statistics.row_count,
            "arrangement_bytes": statistics.arrangement_bytes,
            "view_count": replica.views.get_view_count(),
            "standby_count": self.gateways.count_standbys(),
            "gateway_count": self.gateways.links.len(),
            "queries": replica.views.queries.values().filter(|state| is_reported(state)).map(describe_query).collect::<Vec<_>>(),
            "tenant_costs": tenant_costs.collect::<Vec<_>>(),
            "busy_tenants": busy_tenants.map(describe_tenant).collect::<Vec<_>>(),
            "pool_used_bytes": self.config.memory_pool.get_used_bytes(),
            "is_memory_exhausted": !self.config.memory_pool.has_room(Priority::FirstResult),
            "shard_lag_ms": shard_lag_ms,
            "stalled_streams": reported_inputs.map(|input| self.describe_delay(replica, input, now)).collect::<Vec<_>>(),
        })
    }

    fn get_shard(&self, stream: StreamId) -> u32 {
        self.reader.get_log_state().expect("a replica follows a log").topology.get_shard(stream)
    }

    /// Names the stream and shard that a delayed input waits on, and the queries that it delays.
    fn describe_delay(&self, replica: &EngineReplica, delayed: &DelayedInput, now: Instant) -> Value {
        let readers = replica.dataflow.list_readers(delayed.input).into_iter().map(|plan| plan.fingerprint);
        let fingerprints = readers.chain(delayed.waiting_fingerprints.iter().copied());
        let query_names: BTreeSet<_> = fingerprints.map(|it| &replica.views.queries[&it].query.name).collect();
        json!({
            "table": replica.application.get_schema().get_table(delayed.input.get_table()).map(|table| &table.name),
            "partition": delayed.stream.partition,
            "shard": self.get_shard(delayed.stream),
            "cause": delayed.cause,
            "complete_version": delayed.complete_version,
            "delay_ms": get_age_ms(delayed.since, now),
            "delayed_queries": query_names,
        })
    }
}

/// The built-in query is omitted until a client uses it.
fn is_reported(state: &QueryState) -> bool {
    state.fetch_count > 0 || state.query.name != livejoin_sql::MUTATION_QUERY_NAME
}

fn get_age_ms(since: Instant, now: Instant) -> u64 {
    (now - since).as_millis() as u64
}
