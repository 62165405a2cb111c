//! Holds the report of `livejoin bench` to the deadlines of the history.
//!
//! The report times an event only to the second, and that uncertainty counts against the service: a latency is measured
//! back from the start of its second, and the end of that second must meet the deadline.

use std::ops::Range;

use anyhow::Result;
use serde::Deserialize;

use super::deadlines::{DELIVERY_LIMIT, Deadlines, RECOVERY_LIMIT};
use super::faults::{Fault, list_benchmark_tab_intervals, list_writer_intervals};
use super::parse_gateway_host;
use super::report::{Guarantee, LateSecond, Report};

/// The series rounds a latency up by at most this factor. A start time is computed without it, since the rounding of a
/// 40 s latency alone could move its start more than `DELIVERY_LIMIT` before the fault that caused it.
const ROUNDING_FACTOR_MAX: f64 = 1.0625;

/// The fields of the report in `docs/bench.md` that the check reads.
#[derive(Deserialize)]
pub struct BenchmarkReport {
    start_unix_time: f64,
    failures: Vec<String>,
    verified_result_count: u64,
    wrong_result_count: u64,
    lost_commit_count: u64,
    missing_delivery_count: u64,
    unnecessary_reset_count: u64,
    gateway_urls: Vec<String>,
    series: Vec<Second>,
    drain_series: Vec<Second>,
}

#[derive(Deserialize)]
struct Second {
    time_s: f64,
    latency_ms: Latencies,
    ack_latency_ms: Latencies,
    disconnect_count: u64,
    /// In the order of `gateway_urls`.
    gateways: Vec<GatewaySecond>,
}

/// The events of one gateway's connections. They omit the deliveries of resumes.
#[derive(Deserialize)]
struct GatewaySecond {
    latency_max_ms: f64,
    disconnect_count: u64,
}

struct BenchmarkDeadlines<'a> {
    writers: Deadlines,
    /// Of the totals of a second.
    tabs: Deadlines,
    /// In the strict check, each of `gateway_urls` with the deadlines of its tabs.
    gateways: Vec<(&'a str, Deadlines)>,
}

#[derive(Deserialize)]
struct Latencies {
    /// Null without samples. `deserialize_with` makes an absent field an error.
    #[serde(deserialize_with = "Option::deserialize")]
    max: Option<f64>,
}

impl Latencies {
    /// Returns the start time and the latency, in seconds, of the slowest sample of the second that begins at `time`.
    fn get_slowest_sample(&self, time: f64) -> Option<(f64, f64)> {
        let latency = self.max? / 1000.0;
        Some((time - latency / ROUNDING_FACTOR_MAX, latency))
    }
}

/// Adds the violations of `benchmark` to `report`. `recording_period` is that of the history, in Unix seconds.
pub fn check_benchmark(
    benchmark: &BenchmarkReport,
    recording_period: Range<f64>,
    faults: &[Fault],
    report: &mut Report,
) {
    let tab_intervals: Vec<_> = faults.iter().map(Fault::get_benchmark_tab_interval).collect();
    let writer_intervals: Vec<_> = faults.iter().map(Fault::get_interval).collect();
    let deadlines = BenchmarkDeadlines {
        writers: Deadlines::new(recording_period.start, &writer_intervals),
        tabs: Deadlines::new(recording_period.start, &tab_intervals),
        gateways: Vec::new(),
    };
    check_run(benchmark, recording_period, faults, &deadlines, report);
}

/// As `check_benchmark`, but a tab is excused only while its gateway is unhealthy or the redundancy is exceeded, and
/// the writers only while a log server or a primary is unhealthy. A tab that resumes may have tried any gateway.
pub fn check_benchmark_strictly(
    benchmark: &BenchmarkReport,
    recording_period: Range<f64>,
    faults: &[Fault],
    report: &mut Report,
) -> Result<()> {
    let origin = recording_period.start;
    let build_tab_deadlines = |host: Option<&str>| Deadlines::new(origin, &list_benchmark_tab_intervals(faults, host));
    let mut deadlines = BenchmarkDeadlines {
        writers: Deadlines::new(origin, &list_writer_intervals(faults)),
        tabs: build_tab_deadlines(None),
        gateways: Vec::new(),
    };
    for url in &benchmark.gateway_urls {
        deadlines.gateways.push((url, build_tab_deadlines(Some(&parse_gateway_host(url)?))));
    }
    check_run(benchmark, recording_period, faults, &deadlines, report);
    Ok(())
}

fn check_run(
    benchmark: &BenchmarkReport,
    recording_period: Range<f64>,
    faults: &[Fault],
    deadlines: &BenchmarkDeadlines,
    report: &mut Report,
) {
    let origin = recording_period.start;
    let window_start = benchmark.start_unix_time - origin;
    let window_end = window_start + benchmark.series.len() as f64;
    let recovery_ends = faults.iter().map(|fault| fault.get_benchmark_tab_interval().1 + RECOVERY_LIMIT);
    let required_end = recovery_ends.fold(recording_period.end, f64::max) - origin;
    if window_start > 0.0 || window_end < required_end {
        let description =
            format!("the window is {window_start:.1} to {window_end:.1} s; expected at least 0 to {required_end:.1} s");
        report.add_violation(Guarantee::BenchmarkRun, window_end, description);
    }
    check_totals(benchmark, window_end, report);

    for second in benchmark.series.iter().chain(&benchmark.drain_series) {
        check_second(second, window_start + second.time_s, deadlines, report);
    }
}

fn check_totals(benchmark: &BenchmarkReport, time: f64, report: &mut Report) {
    report.counts.insert("benchmark_verified_results", benchmark.verified_result_count);
    if benchmark.verified_result_count == 0 {
        report.add_violation(Guarantee::BenchmarkRun, time, "the benchmark verified no result".to_owned());
    }
    for failure in &benchmark.failures {
        report.add_violation(Guarantee::BenchmarkRun, time, format!("the benchmark failed: {failure}"));
    }
    for (count, guarantee, name) in [
        (benchmark.wrong_result_count, Guarantee::ExactResult, "wrong results"),
        (benchmark.lost_commit_count, Guarantee::Durability, "lost commits"),
        (benchmark.missing_delivery_count, Guarantee::DeliveryDeadline, "missing deliveries"),
        (benchmark.unnecessary_reset_count, Guarantee::ForbiddenReset, "unnecessary resets"),
    ] {
        if count > 0 {
            report.add_violation(guarantee, time, format!("the benchmark counted {count} {name}"));
        }
    }
}

/// Checks the second that begins at `time` on the history's clock.
fn check_second(second: &Second, time: f64, deadlines: &BenchmarkDeadlines, report: &mut Report) {
    report.increment_count("benchmark_seconds");
    if let Some((start_time, latency)) = second.latency_ms.get_slowest_sample(time)
        && deadlines.tabs.get_deadline(start_time, DELIVERY_LIMIT) == start_time + DELIVERY_LIMIT
    {
        report.increment_count("benchmark_healthy_seconds");
        report.record_duration("benchmark_healthy_delivery", latency);
    }
    let mut violations = list_tab_violations(&second.latency_ms, second.disconnect_count, time, &deadlines.tabs);
    if violations.is_empty() {
        for (gateway, (url, deadlines)) in second.gateways.iter().zip(&deadlines.gateways) {
            let latencies = Latencies { max: Some(gateway.latency_max_ms) };
            for (guarantee, description) in list_tab_violations(&latencies, gateway.disconnect_count, time, deadlines) {
                violations.push((guarantee, format!("{description} on {url}")));
            }
        }
    }
    if let Some((start_time, latency)) = second.ack_latency_ms.get_slowest_sample(time)
        && latency > RECOVERY_LIMIT
        && time + 1.0 > deadlines.writers.get_deadline(start_time, RECOVERY_LIMIT)
    {
        violations.push((Guarantee::Availability, format!("an acknowledgement took {latency:.2} s")));
    }
    let mut descriptions = Vec::new();
    for (guarantee, description) in violations {
        report.add_violation(guarantee, time, format!("benchmark: {description}"));
        descriptions.push(description);
    }
    if !descriptions.is_empty() {
        report.late_benchmark_seconds.push(LateSecond { time, description: descriptions.join(", ") });
    }
}

/// Checks the deliveries and the disconnects of some tabs in the second that begins at `time`.
fn list_tab_violations(
    latencies: &Latencies,
    disconnect_count: u64,
    time: f64,
    deadlines: &Deadlines,
) -> Vec<(Guarantee, String)> {
    let end_time = time + 1.0;
    let mut violations = Vec::new();
    if let Some((start_time, latency)) = latencies.get_slowest_sample(time)
        && latency > DELIVERY_LIMIT
        && end_time > deadlines.get_deadline(start_time, DELIVERY_LIMIT)
    {
        violations.push((Guarantee::DeliveryDeadline, format!("a delivery took {latency:.2} s")));
    }
    if disconnect_count > 0 && deadlines.get_deadline(end_time, 0.0) == end_time {
        violations.push((Guarantee::Availability, format!("{disconnect_count} tabs disconnected")));
    }
    violations
}
