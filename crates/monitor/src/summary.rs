//! Aggregates the reports of one round. Counters are subtracted per node, so a restart or a departure causes no spike.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::metrics::estimate_percentiles;
use crate::report::QueryStatus;
use crate::{Cost, DelayedStream, Figures, NodeReport, NodeSummary, Percentiles, QueryCost, TenantCost};

const DELAYED_STREAM_COUNT_MAX: usize = 200;
const COMMIT_METRICS: [&str; 2] = ["livejoin_primary_transactions_total", "livejoin_postgres_transactions_total"];
const RESETS_METRIC: &str = "livejoin_gateway_resets_total";
const VIOLATION_METRICS: [&str; 2] =
    ["livejoin_reader_frontier_violations_total", "livejoin_gateway_frontier_violations_total"];

/// A node's report of the current round.
pub(crate) struct Sample<'a> {
    pub name: &'a str,
    pub role: &'a str,
    pub report: &'a NodeReport,
    /// The node's preceding report, and its age in seconds.
    pub previous: Option<(&'a NodeReport, f64)>,
}

impl Sample<'_> {
    pub fn compute_rate(&self, series: &str) -> f64 {
        let old_value = self.previous.map_or(0.0, |(report, _)| report.metrics.get_value(series));
        self.compute_change_rate(old_value, self.report.metrics.get_value(series))
    }

    /// Returns the counter's increase per second. A counter that decreased has restarted from 0.
    fn compute_change_rate(&self, old_value: f64, new_value: f64) -> f64 {
        let Some((_, age_s)) = self.previous else { return 0.0 };
        (if new_value < old_value { new_value } else { new_value - old_value }) / age_s
    }

    /// Returns the rate of each series of a metric whose only label is `label`.
    fn list_rates(&self, name: &str, label: &str) -> impl Iterator<Item = (&str, f64)> {
        let series = self.report.metrics.list_series(name);
        series.map(move |(value, _)| (value, self.compute_rate(&format!("{name}{{{label}=\"{value}\"}}"))))
    }
}

pub(crate) struct Reports<'a>(pub Vec<Sample<'a>>);

impl Reports<'_> {
    pub fn list_samples(&self, role: &str) -> impl Iterator<Item = &Sample<'_>> {
        self.0.iter().filter(move |sample| sample.role == role)
    }

    fn sum_values(&self, series: &str) -> u64 {
        self.0.iter().map(|sample| sample.report.metrics.get_value(series) as u64).sum()
    }

    fn sum_rates(&self, series: &str) -> f64 {
        self.0.iter().fold(0.0, |sum, sample| sum + sample.compute_rate(series))
    }

    fn estimate_latency(&self, bucket_metric: &str) -> Option<Percentiles> {
        let mut counts = BTreeMap::new();
        for (bound, rate) in self.0.iter().flat_map(|sample| sample.list_rates(bucket_metric, "le")) {
            *counts.entry(bound).or_default() += rate;
        }
        estimate_percentiles(&counts)
    }

    pub fn compute_figures(&self, unix_time_ms: u64, nodes: &[NodeSummary]) -> Figures {
        let mut memory_bytes = BTreeMap::new();
        for node in nodes {
            *memory_bytes.entry(node.role.clone()).or_default() += node.memory_bytes.unwrap_or(0);
        }
        let reset_rates = self.0.iter().flat_map(|sample| sample.list_rates(RESETS_METRIC, "reason"));
        let engine_lags = nodes.iter().filter(|node| node.role == "engine").filter_map(|node| node.lag_ms);
        Figures {
            unix_time_ms,
            commits_per_s: COMMIT_METRICS.iter().map(|metric| self.sum_rates(metric)).sum(),
            deliveries_per_s: self.sum_rates("livejoin_gateway_deliveries_total"),
            resets_per_s: reset_rates.fold(0.0, |sum, (_, rate)| sum + rate),
            frontier_violations_per_s: VIOLATION_METRICS.iter().map(|metric| self.sum_rates(metric)).sum(),
            commit_latency: self.estimate_latency("livejoin_primary_commit_latency_seconds_bucket"),
            delivery_latency: self.estimate_latency("livejoin_gateway_delivery_latency_seconds_bucket"),
            first_result_latency: self.estimate_latency("livejoin_gateway_first_result_seconds_bucket"),
            frontier_lag_ms: engine_lags.max().unwrap_or(0),
            connection_count: self.sum_values("livejoin_gateway_connections"),
            subscription_count: self.sum_values("livejoin_gateway_subscriptions"),
            cpu_cores: self.sum_rates("process_cpu_seconds_total"),
            memory_bytes,
        }
    }

    pub fn count_resets(&self) -> BTreeMap<String, u64> {
        let mut counts = BTreeMap::new();
        for (reason, count) in self.0.iter().flat_map(|sample| sample.report.metrics.list_series(RESETS_METRIC)) {
            *counts.entry(reason.to_owned()).or_default() += count as u64;
        }
        counts
    }

    pub fn count_frontier_violations(&self) -> u64 {
        VIOLATION_METRICS.iter().map(|metric| self.sum_values(metric)).sum()
    }

    pub fn compute_shard_lags(&self) -> Vec<u64> {
        let shard_count = self.0.iter().find_map(|sample| sample.report.status.shard_count).unwrap_or(0);
        let mut lags = vec![0; shard_count as usize];
        for (&shard, &lag_ms) in self.0.iter().flat_map(|sample| &sample.report.status.shard_lag_ms) {
            lags.resize(lags.len().max(shard as usize + 1), 0);
            lags[shard as usize] = lag_ms.max(lags[shard as usize]);
        }
        lags
    }

    /// Merges the engines that wait for the same stream.
    pub fn list_delayed_streams(&self) -> Vec<DelayedStream> {
        let mut streams = BTreeMap::new();
        for sample in &self.0 {
            for stalled in &sample.report.status.stalled_streams {
                let entry = streams.entry((&stalled.table, stalled.partition, stalled.cause));
                let stream = entry.or_insert_with(|| DelayedStream {
                    table: stalled.table.clone().unwrap_or_else(|| "(dropped)".to_owned()),
                    partition: stalled.partition,
                    shard: stalled.shard,
                    cause: stalled.cause,
                    delay_ms: 0,
                    engines: Vec::new(),
                    queries: Vec::new(),
                });
                stream.delay_ms = stream.delay_ms.max(stalled.delay_ms);
                stream.engines.push(sample.name.to_owned());
                stream.engines.dedup();
                stream.queries.extend_from_slice(&stalled.delayed_queries);
                stream.queries.sort();
                stream.queries.dedup();
            }
        }
        let mut streams: Vec<_> = streams.into_values().collect();
        streams.sort_by_key(|stream| (stream.queries.is_empty(), Reverse(stream.delay_ms)));
        streams.truncate(DELAYED_STREAM_COUNT_MAX);
        streams
    }

    pub fn list_query_costs(&self) -> Vec<QueryCost> {
        let mut costs = BTreeMap::<&str, QueryCost>::new();
        for sample in &self.0 {
            let previous_queries = sample.previous.iter().flat_map(|(report, _)| &report.status.queries);
            let previous_queries: BTreeMap<_, _> = previous_queries.map(|query| (&query.name, query)).collect();
            for query in &sample.report.status.queries {
                let compute_rate = |read_counter: fn(&QueryStatus) -> u64| {
                    let old_value = previous_queries.get(&query.name).map_or(0, |previous| read_counter(previous));
                    sample.compute_change_rate(old_value as f64, read_counter(query) as f64)
                };
                let cost = costs.entry(&query.name).or_default();
                cost.cost.add_cost(&query.cost);
                cost.view_count += query.view_count;
                cost.rows_per_s += compute_rate(|query| query.processed_row_count);
                cost.deltas_per_s += compute_rate(|query| query.delta_count);
                cost.fetches_per_s += compute_rate(|query| query.fetch_count);
                cost.bytes_per_s += compute_rate(|query| query.encoded_bytes);
                cost.backlog_ms = cost.backlog_ms.max(query.backlog_ms);
            }
        }
        let mut costs: Vec<_> = costs.into_iter().map(|(name, cost)| QueryCost { name: name.into(), ..cost }).collect();
        costs.sort_by(|left, right| {
            right.cost.cpu_cores.total_cmp(&left.cost.cpu_cores).then(right.rows_per_s.total_cmp(&left.rows_per_s))
        });
        costs
    }

    pub fn list_tenant_costs(&self) -> Vec<TenantCost> {
        let mut costs = BTreeMap::<(&str, &str), Cost>::new();
        for TenantCost { tenant, query, cost } in self.0.iter().flat_map(|sample| &sample.report.status.tenant_costs) {
            costs.entry((tenant, query)).or_default().add_cost(cost);
        }
        let costs = costs.into_iter().map(|((tenant, query), cost)| TenantCost {
            tenant: tenant.into(),
            query: query.into(),
            cost,
        });
        let mut costs = Vec::from_iter(costs);
        costs.sort_by(|left, right| right.cost.cpu_cores.total_cmp(&left.cost.cpu_cores));
        costs
    }
}
