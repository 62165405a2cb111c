//! The part of the report that covers the tenant of a variant.

use std::collections::BTreeMap;

use serde::Serialize;

use super::options::BenchOptions;
use super::report::{HEALTHY_LATENCY_MS_MAX, list_failed_checks};
use crate::statistics::{CheckCounts, Percentiles, Statistics};
use crate::workload::Antagonist;

/// The fields mean the same as those of `Report`.
#[derive(Serialize)]
pub struct TenantReport {
    /// `None` for the giant team.
    pub antagonist: Option<Antagonist>,
    pub antagonist_scale: f64,
    pub loaded_row_count: u64,
    pub subscription_count: u64,
    pub connection_count: u64,
    pub commits_per_s: f64,
    pub deliveries_per_s: f64,
    #[serde(flatten)]
    pub checks: CheckCounts,
    pub refusal_counts: BTreeMap<String, u64>,
    pub latency_ms: Percentiles,
    pub ack_latency_ms: Percentiles,
    pub first_result_ms: Percentiles,
    pub end_to_end_latency_ms: Percentiles,
    pub generator_lag_ms: Percentiles,
    pub error_messages: Vec<String>,
}

impl TenantReport {
    pub fn new(options: &BenchOptions, statistics: Statistics) -> Self {
        let per_second = |count: u64| count as f64 / f64::from(options.duration);
        Self {
            antagonist: options.workload.tenant.antagonist,
            antagonist_scale: options.workload.tenant.antagonist_scale,
            loaded_row_count: statistics.workload.loaded_row_count,
            subscription_count: statistics.final_counts.subscription_counts.iter().sum(),
            connection_count: statistics.final_counts.connection_count,
            commits_per_s: per_second(statistics.workload.commit_count),
            deliveries_per_s: per_second(statistics.workload.delivery_count),
            checks: statistics.checks,
            refusal_counts: statistics.refusal_counts,
            latency_ms: statistics.latency.compute_percentiles(),
            ack_latency_ms: statistics.ack_latency.compute_percentiles(),
            first_result_ms: statistics.first_result_latency.compute_percentiles(),
            end_to_end_latency_ms: statistics.end_to_end_latency.compute_percentiles(),
            generator_lag_ms: statistics.generator_lag.compute_percentiles(),
            error_messages: statistics.error_messages.0,
        }
    }

    pub fn get_name(&self) -> &'static str {
        if self.antagonist.is_some() { "the antagonist" } else { "the giant team" }
    }

    /// The service may refuse or delay an antagonist, but must give it no wrong answer and leave no request unanswered.
    /// `others` covers the other tenants.
    pub fn list_failures(&self, options: &BenchOptions, others: &Statistics) -> Vec<String> {
        let mut checks = self.checks.clone();
        if self.antagonist.is_some() {
            checks.refused_subscription_count = 0;
        }
        let name = self.get_name();
        let mut failures =
            Vec::from_iter(list_failed_checks(&checks).iter().map(|failure| format!("{failure} of {name}")));
        let is_late = |latency_ms: &f64| *latency_ms > HEALTHY_LATENCY_MS_MAX && options.faults.is_empty();
        if let Some(latency_ms) = others.end_to_end_latency.compute_percentiles().max.filter(is_late) {
            failures.push(format!("another tenant's commit took {latency_ms:.0} ms from its arrival to a delivery"));
        }
        if let Some(latency_ms) = self.latency_ms.max.filter(is_late).filter(|_| self.antagonist.is_none()) {
            failures.push(format!("a delivery of {name} took {latency_ms:.0} ms"));
        }
        failures
    }
}
