//! The JSON report, and the conditions under which a run fails.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;

use super::comparison::{Comparison, compare_workload, divide_counts};
use super::fault_report::{FaultReport, summarize_faults};
use super::injector::InjectedFault;
use super::manifest::Node;
use super::options::BenchOptions;
use super::postgres::PostgresReport;
use super::resources::{ResourceSamples, Usage};
use super::series::{SecondEvents, summarize_second};
use super::tenant_report::TenantReport;
use crate::statistics::{CheckCounts, DISRUPTION_THRESHOLD_US, Percentiles, SecondStatistics, Statistics};
use crate::workload::Schema;

const FORMAT_VERSION: u32 = 1;
/// The promised bound on a delivery while the cluster is healthy.
pub(super) const HEALTHY_LATENCY_MS_MAX: f64 = 2_000.0;
/// The share of the scheduled commits that must be acknowledged in time.
const ACKNOWLEDGED_SHARE_MIN: f64 = 0.99;

pub struct Measurements {
    pub postgres: Option<PostgresReport>,
    pub statistics: Statistics,
    pub tenant_statistics: Statistics,
    pub resources: ResourceSamples,
    /// In the order of `BenchOptions::faults`.
    pub injected_faults: Vec<InjectedFault>,
    pub load_time: Duration,
    pub open_time: Duration,
    pub open_engine_cpu_us_per_view: Option<f64>,
    pub start_unix_time: Duration,
    pub gateway_urls: Vec<String>,
    /// Below `BenchOptions::duration` if the window ended early.
    pub duration_s: u32,
}

/// `docs/bench.md` describes each field.
#[derive(Serialize)]
pub struct Report {
    pub format_version: u32,
    pub failures: Vec<String>,
    pub schema: Schema,
    pub scale: f64,
    pub history_scale: f64,
    pub tab_share: f64,
    pub commit_rate_factor: f64,
    pub seed: u64,
    pub start_unix_time: f64,
    pub duration_s: u32,
    pub hot_team_share: f64,
    pub hot_view_tabs: u32,
    pub subscription_count: u64,
    pub connection_count: u64,
    pub commits_per_s: f64,
    pub deliveries_per_s: f64,
    pub messages_per_s: f64,
    pub message_bytes_per_s: f64,
    pub cross_zone_bytes_per_s: f64,
    pub standby_view_share: Option<f64>,
    #[serde(flatten)]
    pub checks: CheckCounts,
    pub cancelled_commit_count: u64,
    pub service_cores: f64,
    pub service_memory_bytes: u64,
    pub latency_ms: Percentiles,
    pub read_latency_ms: Percentiles,
    pub popular_view_latency_ms: Percentiles,
    pub ordinary_view_latency_ms: Percentiles,
    pub idle_stream_latency_ms: Percentiles,
    pub ack_latency_ms: Percentiles,
    pub ack_read_latency_ms: Percentiles,
    pub first_result_ms: Percentiles,
    pub end_to_end_latency_ms: Percentiles,
    pub end_to_end_socket_latency_ms: Percentiles,
    pub generator_lag_ms: Percentiles,
    pub early_delivery_share: f64,
    pub reverted_delivery_share: f64,
    pub load_s: f64,
    pub open_tabs_s: f64,
    pub open_engine_cpu_us_per_view: Option<f64>,
    pub postgres: Option<PostgresReport>,
    pub roles: BTreeMap<String, RoleReport>,
    pub nodes: BTreeMap<String, Usage>,
    pub failed_scrape_counts: BTreeMap<String, u32>,
    pub workload: Vec<Comparison>,
    pub faults: Vec<FaultReport>,
    pub incidents: Vec<Incident>,
    pub error_messages: Vec<String>,
    pub refusal_counts: BTreeMap<String, u64>,
    /// No other field covers the tabs and commits of this tenant.
    pub tenant: Option<TenantReport>,
    pub gateway_urls: Vec<String>,
    pub series: Vec<SecondReport>,
    pub drain_series: Vec<SecondEvents>,
}

#[derive(Serialize)]
pub struct RoleReport {
    pub process_count: usize,
    #[serde(flatten)]
    pub usage: Usage,
}

/// A maximal period with disconnects, resets, or slow deliveries or acknowledgements, whatever its cause.
#[derive(Serialize)]
pub struct Incident {
    pub start_s: usize,
    pub end_s: usize,
    pub latency_max_ms: f64,
    pub ack_latency_max_ms: f64,
    pub disconnect_count: u64,
    pub reset_count: u64,
}

#[derive(Serialize)]
pub struct SecondReport {
    #[serde(flatten)]
    pub events: SecondEvents,
    pub service_cores: f64,
    pub service_memory_bytes: u64,
    pub buffered_bytes: u64,
    pub primary_memory_bytes: u64,
    pub disk_bytes: u64,
    pub cross_zone_bytes_per_s: f64,
    pub standby_view_share: Option<f64>,
}

fn is_service_node(node: &Node) -> bool {
    node.role != "primary"
}

impl Report {
    pub fn new(options: &BenchOptions, measurements: Measurements) -> Self {
        let Measurements {
            mut postgres,
            statistics,
            tenant_statistics,
            resources,
            injected_faults,
            load_time,
            open_time,
            open_engine_cpu_us_per_view,
            start_unix_time,
            gateway_urls,
            duration_s,
        } = measurements;
        let options = &BenchOptions { duration: duration_s, ..options.clone() };
        let (counts, service_usage) = (&statistics.workload, resources.summarize_usage(is_service_node));
        let per_second = |count: u64| count as f64 / f64::from(options.duration);
        let summarize_node =
            |node: &Node| (node.name.clone(), resources.summarize_usage(|other| other.name == node.name));
        let mut failures = list_failed_checks(&statistics.checks);
        match postgres.as_mut().and_then(|postgres| postgres.backlog.as_mut()) {
            Some(backlog) => {
                backlog.commits_per_s =
                    Some(statistics.ack_latency.compute_percentiles().count as f64 / backlog.drain_s);
            }
            None => failures.extend(list_missed_deadlines(&statistics)),
        }
        let faults = summarize_faults(options, &statistics, &resources.nodes, &injected_faults);
        failures.extend(faults.iter().filter_map(FaultReport::find_failure));
        let roles = summarize_roles(options, [&statistics, &tenant_statistics], &resources);
        let tenant = options.workload.get_tenant().map(|_| TenantReport::new(options, tenant_statistics));
        failures.extend(tenant.iter().flat_map(|tenant| tenant.list_failures(options, &statistics)));
        Self {
            format_version: FORMAT_VERSION,
            failures,
            tenant,
            schema: options.workload.schema,
            scale: options.workload.scale,
            history_scale: options.workload.history_scale,
            tab_share: options.workload.tab_share,
            commit_rate_factor: options.workload.commit_rate_factor,
            seed: options.workload.seed,
            start_unix_time: start_unix_time.as_secs_f64(),
            duration_s: options.duration,
            hot_team_share: options.workload.hot_team_share,
            hot_view_tabs: options.workload.hot_view_tabs,
            subscription_count: statistics.final_counts.subscription_counts.iter().sum(),
            connection_count: statistics.final_counts.connection_count,
            commits_per_s: per_second(counts.commit_count),
            deliveries_per_s: per_second(counts.delivery_count),
            messages_per_s: per_second(counts.message_count),
            message_bytes_per_s: per_second(counts.message_bytes),
            cross_zone_bytes_per_s: resources.summarize_usage(|_| true).cross_zone_bytes_per_s,
            standby_view_share: resources
                .find_standby_view_share(options.faults.first().map_or(Duration::MAX, |fault| fault.time)),
            cancelled_commit_count: counts.cancelled_commit_count,
            service_cores: service_usage.cores,
            service_memory_bytes: service_usage.memory_bytes,
            latency_ms: statistics.latency.compute_percentiles(),
            read_latency_ms: statistics.read_latency.compute_percentiles(),
            popular_view_latency_ms: statistics.popular_view_latency.compute_percentiles(),
            ordinary_view_latency_ms: statistics.ordinary_view_latency.compute_percentiles(),
            idle_stream_latency_ms: statistics.idle_stream_latency.compute_percentiles(),
            ack_latency_ms: statistics.ack_latency.compute_percentiles(),
            ack_read_latency_ms: statistics.ack_read_latency.compute_percentiles(),
            first_result_ms: statistics.first_result_latency.compute_percentiles(),
            end_to_end_latency_ms: statistics.end_to_end_latency.compute_percentiles(),
            end_to_end_socket_latency_ms: statistics.end_to_end_socket_latency.compute_percentiles(),
            generator_lag_ms: statistics.generator_lag.compute_percentiles(),
            early_delivery_share: divide_counts(counts.early_delivery_count, counts.delivery_count),
            reverted_delivery_share: divide_counts(counts.reverted_delivery_count, counts.delivery_count),
            load_s: load_time.as_secs_f64(),
            open_tabs_s: open_time.as_secs_f64(),
            open_engine_cpu_us_per_view,
            postgres,
            roles,
            nodes: resources.nodes.iter().map(summarize_node).collect(),
            workload: compare_workload(options, &statistics),
            faults,
            incidents: find_incidents(&statistics.seconds),
            gateway_urls,
            series: create_series(&statistics.seconds, &resources),
            drain_series: (options.duration as usize..statistics.seconds.len())
                .map(|time_s| summarize_second(&statistics.seconds, time_s))
                .collect(),
            failed_scrape_counts: resources.failed_scrape_counts,
            checks: statistics.checks,
            refusal_counts: statistics.refusal_counts,
            error_messages: statistics.error_messages.0,
        }
    }
}

pub(super) fn list_failed_checks(checks: &CheckCounts) -> Vec<String> {
    let counts = [
        (checks.wrong_result_count, "wrong results"),
        (checks.missing_delivery_count, "missing deliveries"),
        (checks.lost_commit_count, "lost commits"),
        (checks.unnecessary_reset_count, "unnecessary resets"),
        (checks.subscription_error_count, "subscription errors"),
        (checks.refused_subscription_count, "refused subscriptions"),
        (checks.aborted_worker_count, "aborted workers"),
    ];
    counts.iter().filter(|entry| entry.0 > 0).map(|(count, name)| format!("{count} {name}")).collect()
}

fn list_missed_deadlines(Statistics { workload, phases, .. }: &Statistics) -> Vec<String> {
    let mut failures = Vec::new();
    let (commit_count, scheduled_count) =
        (workload.commit_count, workload.scheduled_commit_count - workload.cancelled_commit_count);
    if (commit_count as f64) < scheduled_count as f64 * ACKNOWLEDGED_SHARE_MIN {
        failures.push(format!("only {commit_count} of {scheduled_count} commits were acknowledged in time"));
    }
    let healthy_latency_ms = phases.first().and_then(|phase| phase.latency.compute_percentiles().max);
    if let Some(latency_ms) = healthy_latency_ms.filter(|latency_ms| *latency_ms > HEALTHY_LATENCY_MS_MAX) {
        failures.push(format!("a delivery took {latency_ms:.0} ms before any scheduled fault"));
    }
    failures
}

fn summarize_roles(
    options: &BenchOptions,
    statistics: [&Statistics; 2],
    resources: &ResourceSamples,
) -> BTreeMap<String, RoleReport> {
    let cpu_us: u64 = statistics.iter().map(|it| it.final_counts.generator_cpu_us).sum();
    let usage = Usage {
        cores: cpu_us as f64 / 1e6 / f64::from(options.duration),
        memory_bytes: statistics.iter().map(|it| it.final_counts.generator_memory_bytes).sum(),
        ..Usage::default()
    };
    let mut roles = BTreeMap::from([(
        "generator".to_owned(),
        RoleReport { process_count: options.get_total_worker_count(), usage },
    )]);
    for Node { role, .. } in &resources.nodes {
        let create_report =
            || RoleReport { process_count: 0, usage: resources.summarize_usage(|node| node.role == *role) };
        roles.entry(role.clone()).or_insert_with(create_report).process_count += 1;
    }
    roles
}

fn find_incidents(seconds: &[SecondStatistics]) -> Vec<Incident> {
    let mut incidents: Vec<Incident> = Vec::new();
    for (time_s, second) in seconds.iter().enumerate() {
        let [latency_max_ms, ack_latency_max_ms] =
            [&second.latency, &second.ack_latency].map(|histogram| histogram.compute_percentiles().max.unwrap_or(0.0));
        let (delay_ms, &SecondStatistics { disconnect_count, reset_count, .. }) =
            (latency_max_ms.max(ack_latency_max_ms), second);
        if delay_ms * 1e3 <= DISRUPTION_THRESHOLD_US as f64 && disconnect_count + reset_count == 0 {
            continue;
        }
        let start_s = time_s.saturating_sub((delay_ms / 1e3) as usize);
        let mut incident =
            Incident { start_s, end_s: time_s + 1, latency_max_ms, ack_latency_max_ms, disconnect_count, reset_count };
        while let Some(previous) = incidents.pop_if(|previous| previous.end_s >= incident.start_s) {
            incident.start_s = incident.start_s.min(previous.start_s);
            incident.latency_max_ms = incident.latency_max_ms.max(previous.latency_max_ms);
            incident.ack_latency_max_ms = incident.ack_latency_max_ms.max(previous.ack_latency_max_ms);
            incident.disconnect_count += previous.disconnect_count;
            incident.reset_count += previous.reset_count;
        }
        incidents.push(incident);
    }
    incidents
}

fn create_series(seconds: &[SecondStatistics], resources: &ResourceSamples) -> Vec<SecondReport> {
    let primary_usages = resources.sum_by_second(|node| !is_service_node(node));
    let usages = resources.sum_by_second(is_service_node).into_iter().enumerate();
    let reports = usages.map(|(time_s, usage)| SecondReport {
        events: summarize_second(seconds, time_s),
        service_cores: usage.cores,
        service_memory_bytes: usage.memory_bytes,
        buffered_bytes: usage.buffered_bytes,
        primary_memory_bytes: primary_usages[time_s].memory_bytes,
        disk_bytes: usage.disk_bytes,
        cross_zone_bytes_per_s: usage.cross_zone_bytes_per_s + primary_usages[time_s].cross_zone_bytes_per_s,
        standby_view_share: usage.get_standby_view_share(),
    });
    reports.collect()
}
