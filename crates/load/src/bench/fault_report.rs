//! What each scheduled fault did to the subscriptions of its nodes, and to the others.

use std::time::Duration;

use serde::Serialize;

use super::fault::FaultAction;
use super::injector::InjectedFault;
use super::manifest::Node;
use super::options::BenchOptions;
use super::report::HEALTHY_LATENCY_MS_MAX;
use crate::statistics::{Percentiles, PhaseStatistics, Statistics};
use crate::workload::Schema;

/// The period from the faults of one time to the next fault or the end of the run.
#[derive(Serialize)]
pub struct FaultReport {
    pub time_s: f64,
    pub description: String,
    /// From `time_s` until the last of the faults ended.
    pub duration_s: f64,
    /// From that end until the last delay ended.
    pub current_again_ms: f64,
    /// If false, the window ended first, and the figures are only lower bounds.
    pub has_recovered_under_load: bool,
    /// One sample per affected subscription.
    pub recovery_ms: Percentiles,
    pub latency_ms: Percentiles,
    pub end_to_end_latency_ms: Percentiles,
    pub ack_latency_ms: Percentiles,
    pub first_result_ms: Percentiles,
    /// Present for a deploy.
    pub unchanged_query_latency_max_ms: Option<f64>,
    /// Present if the faults hit only engines and gateways, and the subscriptions of those are known.
    pub latency_max_ms: Option<SlowestDeliveries>,
    pub disconnect_count: u64,
    pub reset_count: u64,
    pub unnecessary_reset_count: u64,
}

#[derive(Debug, Default, PartialEq, Serialize)]
pub struct SlowestDeliveries {
    /// To a subscription whose gateway or first engine failed.
    pub own: f64,
    pub other: f64,
}

impl FaultReport {
    pub fn find_failure(&self) -> Option<String> {
        let latency_ms = self.latency_max_ms.as_ref()?.other;
        let describe =
            || format!("a delivery through healthy nodes took {latency_ms:.0} ms after {}", self.description);
        (latency_ms > HEALTHY_LATENCY_MS_MAX).then(describe)
    }
}

pub fn summarize_faults(
    options: &BenchOptions,
    statistics: &Statistics,
    nodes: &[Node],
    faults: &[InjectedFault],
) -> Vec<FaultReport> {
    let simultaneous_faults = faults.chunk_by(|left, right| left.fault.time == right.fault.time).enumerate();
    let reports = simultaneous_faults.map(|(index, faults)| {
        let phase = statistics.phases.get(index + 1).cloned().unwrap_or_default();
        let time = faults[0].fault.time;
        let durations = faults.iter().map(|injected| injected.duration.max(injected.fault.get_end_time() - time));
        let duration = durations.max().unwrap_or_default();
        let recovery_time = Duration::from_micros(phase.last_delay_end_us.0).max(duration);
        let is_deploy = faults.iter().any(|injected| matches!(injected.fault.action, FaultAction::Deploy { .. }));
        FaultReport {
            time_s: time.as_secs_f64(),
            duration_s: duration.as_secs_f64(),
            current_again_ms: (recovery_time - duration).as_secs_f64() * 1e3,
            has_recovered_under_load: time + recovery_time < options.get_timing().duration,
            end_to_end_latency_ms: phase.end_to_end_latency.compute_percentiles(),
            first_result_ms: phase.first_result_latency.compute_percentiles(),
            unchanged_query_latency_max_ms: is_deploy.then_some(phase.unchanged_query_latency_max.0 as f64 / 1e3),
            unnecessary_reset_count: phase.unnecessary_reset_count,
            description: faults.iter().map(|fault| fault.description.as_str()).collect::<Vec<_>>().join(", "),
            recovery_ms: phase.recovery_time.compute_percentiles(),
            latency_ms: phase.latency.compute_percentiles(),
            ack_latency_ms: phase.ack_latency.compute_percentiles(),
            latency_max_ms: split_deliveries(&phase, options.workload.schema, nodes, faults),
            disconnect_count: phase.disconnect_count,
            reset_count: phase.reset_count,
        }
    });
    reports.collect()
}

/// A tab of the normalized schema has views on engines that the generator cannot name.
fn split_deliveries(
    phase: &PhaseStatistics,
    schema: Schema,
    nodes: &[Node],
    faults: &[InjectedFault],
) -> Option<SlowestDeliveries> {
    let has_failed = |node: &Node| faults.iter().any(|fault| fault.node_names.contains(&node.name));
    let is_separable = |node: &Node| node.role == "gateway" || node.role == "engine" && schema != Schema::Normalized;
    if faults.iter().any(|fault| fault.node_names.is_empty())
        || nodes.iter().any(|node| has_failed(node) && !is_separable(node))
    {
        return None;
    }
    let select_role = |role: &'static str| nodes.iter().filter(move |node| node.role == role);
    let mut slowest = SlowestDeliveries::default();
    for (engine, latencies) in select_role("engine").zip(&phase.latency_max_by_path) {
        for (gateway, latency_us) in select_role("gateway").zip(latencies) {
            let maximum = if has_failed(engine) || has_failed(gateway) { &mut slowest.own } else { &mut slowest.other };
            *maximum = maximum.max(latency_us.0 as f64 / 1e3);
        }
    }
    Some(slowest)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::statistics::Maximum;

    #[test]
    fn separate_the_deliveries_of_failed_nodes() {
        let create_node = |name: &str| Node {
            name: name.to_owned(),
            role: name.split('-').next().unwrap().to_owned(),
            ..Node::default()
        };
        let nodes = ["log-0", "engine-0", "gateway-0", "engine-1", "gateway-1"].map(create_node);
        let latency_max_by_path = [[1_000, 2_000], [3_000, 4_000]].map(|row| row.map(Maximum).to_vec()).to_vec();
        let phase = PhaseStatistics { latency_max_by_path, ..PhaseStatistics::default() };
        let split = |schema, names: &[&str]| {
            let node_names = names.iter().map(|&name| name.to_owned()).collect();
            let fault = InjectedFault {
                fault: "0s:external".parse().unwrap(),
                duration: Duration::ZERO,
                description: String::new(),
                node_names,
            };
            split_deliveries(&phase, schema, &nodes, &[fault]).map(|slowest| [slowest.own, slowest.other])
        };
        assert_eq!(split(Schema::Boards, &["engine-0"]), Some([2.0, 4.0]));
        assert_eq!(split(Schema::Boards, &["engine-1", "gateway-1"]), Some([4.0, 1.0]));
        assert_eq!(split(Schema::Normalized, &["gateway-1"]), Some([4.0, 3.0]));
        assert_eq!(split(Schema::Normalized, &["engine-0"]), None);
        assert_eq!(split(Schema::Boards, &["log-0"]), None);
        assert_eq!(split(Schema::Boards, &[]), None);
    }
}
