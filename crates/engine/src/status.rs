//! The engine's gauges, and its part of the operator's view.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use livejoin_reader::StalledInput;
use serde_json::{Value, json};

use crate::engine::Engine;
use crate::replica::Replica;

/// Parts routinely trail their record by less than this.
const REPORTED_DELAY_MIN: Duration = Duration::from_millis(50);
const REPORTED_INPUT_COUNT_MAX: usize = 100;

impl Engine {
    pub(crate) fn update_gauges(&self, now: Instant) {
        let (Some(replica), metrics) = (&self.replica, &self.metrics) else { return };
        let oldest_stall = self.reader.get_stalled_inputs().map(|stalled| stalled.since).min();
        metrics.frontier_lag_seconds.set(oldest_stall.map_or(0.0, |since| (now - since).as_secs_f64()));
        metrics.position.set(self.reader.get_committed_frontier().get_complete_version().position as i64);
        metrics.views.set(replica.views.get_view_count() as i64);
        metrics.waiting_fetches.set(self.fetches.get_waiting_count() as i64);
        metrics.loading_inputs.set(replica.supply.get_loading_count() as i64);
        metrics.delayed_plans.set(self.published.exceptions.len() as i64);
        metrics.history_bytes.set(replica.dataflow.get_history_bytes() as i64);
    }

    pub(crate) fn describe_status(&self, now: Instant) -> Value {
        let Some(replica) = &self.replica else { return json!({}) };
        let mut stalled_inputs: Vec<_> =
            self.reader.get_stalled_inputs().filter(|stalled| stalled.since + REPORTED_DELAY_MIN <= now).collect();
        stalled_inputs.sort_by_key(|stalled| stalled.since);
        stalled_inputs.truncate(REPORTED_INPUT_COUNT_MAX);
        let mut queries: Vec<_> = replica.views.queries.values().collect();
        queries.sort_by_key(|state| Reverse(state.encoded_bytes));
        let queries = queries.into_iter().map(|state| {
            json!({
                "name": state.query.name,
                "view_count": state.view_count,
                "delta_count": state.delta_count,
                "encoded_bytes": state.encoded_bytes,
            })
        });
        json!({
            "version": self.reader.get_committed_frontier().get_complete_version(),
            "feed": self.reader.get_current_feed(),
            "input_count": replica.supply.get_followed_count(),
            "loading_input_count": replica.supply.get_loading_count(),
            "view_count": replica.views.get_view_count(),
            "gateway_count": self.gateways.links.len(),
            "queries": queries.collect::<Vec<_>>(),
            "stalled_streams": stalled_inputs.iter().map(|stalled| self.describe_stall(replica, stalled, now)).collect::<Vec<_>>(),
        })
    }

    /// Names the stream and shard that a stalled input waits on, and the queries that it delays.
    fn describe_stall(&self, replica: &Replica, stalled: &StalledInput, now: Instant) -> Value {
        let plans = replica.dataflow.list_readers(stalled.input).into_iter();
        let mut query_names: Vec<_> = plans.map(|plan| &replica.views.queries[&plan.fingerprint].query.name).collect();
        query_names.sort();
        query_names.dedup();
        json!({
            "table": replica.application.get_schema().get_table(stalled.stream.table).map(|table| &table.name),
            "partition": stalled.stream.partition,
            "shard": self.reader.get_log_state().map(|state| state.topology.get_shard(stalled.stream)),
            "complete_version": stalled.frontier.get_complete_version(),
            "delay_ms": (now - stalled.since).as_millis() as u64,
            "delayed_queries": query_names,
        })
    }
}
