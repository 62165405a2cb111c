//! The report as text for a terminal.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use indicatif::{BinaryBytes, DecimalBytes, HumanCount};

use super::fault_report::{FaultReport, SlowestDeliveries};
use super::postgres::PostgresReport;
use super::report::{Incident, Report};
use super::tenant_report::TenantReport;
use crate::statistics::Percentiles;

pub struct Summary<'a>(pub &'a Report);

impl Display for Summary<'_> {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let report = self.0;
        let Report { scale, history_scale, seed, duration_s, checks, .. } = report;
        writeln!(output, "\nScale {scale}, history scale {history_scale}, seed {seed}, {duration_s} s")?;
        let [subscription_count, connection_count] =
            [report.subscription_count, report.connection_count].map(HumanCount);
        writeln!(output, "{subscription_count} subscriptions on {connection_count} connections")?;
        let [message_bytes, cross_zone_bytes] =
            [report.message_bytes_per_s, report.cross_zone_bytes_per_s].map(|rate| DecimalBytes(rate as u64));
        writeln!(output, "{message_bytes}/s to tabs, {cross_zone_bytes}/s between zones")?;
        writeln!(output, "Share of the views with a standby: {}", format_number(report.standby_view_share))?;
        writeln!(output, "Engine CPU time per opened view: {} µs", format_number(report.open_engine_cpu_us_per_view))?;
        write_workload(output, report)?;
        write_latencies(output, report)?;
        write_refusals(output, &report.refusal_counts)?;
        report.tenant.iter().try_for_each(|tenant| write_tenant(output, tenant))?;
        write_resources(output, report)?;
        report.postgres.iter().try_for_each(|postgres| write_postgres(output, postgres))?;
        report.faults.iter().try_for_each(|fault| write_fault(output, fault))?;
        writeln!(output)?;
        report.incidents.iter().try_for_each(|incident| write_incident(output, incident))?;
        report.error_messages.iter().take(10).try_for_each(|message| writeln!(output, "Error: {message}"))?;
        writeln!(
            output,
            "{}: {} results verified, {} wrong, {} unverifiable, {} missing deliveries, {} lost commits, {} resets",
            if report.failures.is_empty() { "Passed" } else { "FAILED" },
            HumanCount(checks.verified_result_count),
            checks.wrong_result_count,
            checks.unverifiable_result_count,
            checks.missing_delivery_count,
            checks.lost_commit_count,
            checks.reset_count,
        )
    }
}

/// Formats `value` with about three significant digits, or as a whole number.
fn format_number(value: Option<f64>) -> String {
    match value {
        None => "-".to_owned(),
        Some(value @ 100.0..) => HumanCount(value.round() as u64).to_string(),
        Some(value @ 10.0..) => format!("{value:.1}"),
        Some(value) => format!("{value:.2}"),
    }
}

fn write_workload(output: &mut Formatter<'_>, report: &Report) -> fmt::Result {
    writeln!(output, "\n{:<30}{:>16}{:>16}", "Workload", "specified", "achieved")?;
    for row in &report.workload {
        writeln!(
            output,
            "  {:<28}{:>16}{:>16}",
            row.name,
            format_number(row.specified),
            format_number(Some(row.achieved))
        )?;
    }
    Ok(())
}

fn write_percentile_table(output: &mut Formatter<'_>, title: &str, rows: &[(&str, &Percentiles)]) -> fmt::Result {
    writeln!(output, "{title:<30}{:>9}{:>9}{:>9}{:>9}{:>14}", "p50", "p99", "p99.9", "max", "samples")?;
    for (name, row) in rows {
        let [p50, p99, p999, max] = [row.p50, row.p99, row.p999, row.max].map(format_number);
        writeln!(output, "  {name:<28}{p50:>9}{p99:>9}{p999:>9}{max:>9}{:>14}", HumanCount(row.count).to_string())?;
    }
    Ok(())
}

fn write_latencies(output: &mut Formatter<'_>, report: &Report) -> fmt::Result {
    let rows = [
        ("delivery", &report.latency_ms),
        ("delivery, until read", &report.read_latency_ms),
        ("delivery on popular views", &report.popular_view_latency_ms),
        ("delivery on other views", &report.ordinary_view_latency_ms),
        ("delivery on idle streams", &report.idle_stream_latency_ms),
        ("acknowledgement", &report.ack_latency_ms),
        ("acknowledgement, until read", &report.ack_read_latency_ms),
        ("first result", &report.first_result_ms),
        ("arrival to delivery", &report.end_to_end_latency_ms),
        ("arrival to socket", &report.end_to_end_socket_latency_ms),
        ("generator lag", &report.generator_lag_ms),
    ];
    writeln!(output)?;
    write_percentile_table(output, "Latency (ms)", &rows)?;
    writeln!(output, "  {:.1}% of deliveries preceded their acknowledgement", report.early_delivery_share * 100.0)
}

fn write_refusals(output: &mut Formatter<'_>, counts: &BTreeMap<String, u64>) -> fmt::Result {
    counts.iter().try_for_each(|(description, count)| writeln!(output, "  refused {count} x {description}"))
}

fn write_tenant(output: &mut Formatter<'_>, tenant: &TenantReport) -> fmt::Result {
    let rows = [
        ("delivery", &tenant.latency_ms),
        ("acknowledgement", &tenant.ack_latency_ms),
        ("first result", &tenant.first_result_ms),
        ("arrival to delivery", &tenant.end_to_end_latency_ms),
        ("generator lag", &tenant.generator_lag_ms),
    ];
    writeln!(output)?;
    write_percentile_table(output, &format!("Latency of {} (ms)", tenant.get_name()), &rows)?;
    let TenantReport { loaded_row_count, subscription_count, commits_per_s, checks, .. } = tenant;
    writeln!(
        output,
        "  {} rows, {subscription_count} subscriptions, {commits_per_s:.0} commits/s; {} results verified, {} wrong, {} \
         missing deliveries",
        HumanCount(*loaded_row_count),
        HumanCount(checks.verified_result_count),
        checks.wrong_result_count,
        checks.missing_delivery_count,
    )?;
    write_refusals(output, &tenant.refusal_counts)?;
    tenant.error_messages.iter().take(10).try_for_each(|message| writeln!(output, "  Error: {message}"))
}

fn write_resources(output: &mut Formatter<'_>, report: &Report) -> fmt::Result {
    writeln!(output, "\n{:<30}{:>9}{:>14}", "Resources", "cores", "peak memory")?;
    let mut write_row = |name: &str, cores: f64, memory_bytes| {
        writeln!(output, "  {name:<28}{cores:>9.2}{:>14}", BinaryBytes(memory_bytes).to_string())
    };
    write_row("log + engine + gateway", report.service_cores, report.service_memory_bytes)?;
    for (name, role) in &report.roles {
        write_row(&format!("{name} x {}", role.process_count), role.usage.cores, role.usage.memory_bytes)?;
    }
    if !report.failed_scrape_counts.is_empty() {
        writeln!(output, "  failed scrapes of /metrics: {:?}", report.failed_scrape_counts)?;
    }
    Ok(())
}

fn write_postgres(output: &mut Formatter<'_>, PostgresReport { usage, backlog, .. }: &PostgresReport) -> fmt::Result {
    let [cores, walsender_cores] = [usage.cores, usage.walsender_cores].map(format_number);
    let lag = BinaryBytes(usage.slot_lag_bytes.unwrap_or(0).unsigned_abs());
    writeln!(output, "\nPostgreSQL: {cores} cores, {walsender_cores} of them in the walsender; slot lag up to {lag}")?;
    let Some(backlog) = backlog else { return Ok(()) };
    writeln!(
        output,
        "Backlog: {} of WAL drained in {:.2} s ({:.2} s to reconnect), at {} commits/s",
        BinaryBytes(backlog.wal_bytes),
        backlog.drain_s,
        backlog.reconnect_s,
        format_number(backlog.commits_per_s)
    )
}

fn write_fault(output: &mut Formatter<'_>, fault: &FaultReport) -> fmt::Result {
    let FaultReport { description, disconnect_count, reset_count, recovery_ms, .. } = fault;
    let counts =
        format!("{} affected subscriptions, {disconnect_count} disconnects, {reset_count} resets", recovery_ms.count);
    writeln!(output, "\nFault {description}: {counts}")?;
    let rows = [
        ("recovery", recovery_ms),
        ("delivery", &fault.latency_ms),
        ("arrival to delivery", &fault.end_to_end_latency_ms),
        ("acknowledgement", &fault.ack_latency_ms),
        ("first result", &fault.first_result_ms),
    ];
    write_percentile_table(output, "", &rows)?;
    writeln!(
        output,
        "  it lasted {:.1} s, and all tabs were current {:.0} ms later{}",
        fault.duration_s,
        fault.current_again_ms,
        if fault.has_recovered_under_load { "" } else { ", but only after the load had ended" }
    )?;
    if let Some(latency_ms) = fault.unchanged_query_latency_max_ms {
        writeln!(output, "  slowest delivery of an unchanged query: {latency_ms:.0} ms")?;
    }
    if let Some(SlowestDeliveries { own, other }) = fault.latency_max_ms {
        writeln!(output, "  slowest delivery: {own:.0} ms through the failed nodes, {other:.0} ms through the others")?;
    }
    Ok(())
}

fn write_incident(output: &mut Formatter<'_>, incident: &Incident) -> fmt::Result {
    let Incident { start_s, end_s, latency_max_ms, ack_latency_max_ms, disconnect_count, reset_count } = incident;
    writeln!(
        output,
        "Incident from {start_s} s to {end_s} s: deliveries up to {latency_max_ms:.0} ms, acknowledgements up to \
         {ack_latency_max_ms:.0} ms, {disconnect_count} disconnects, {reset_count} resets"
    )
}
