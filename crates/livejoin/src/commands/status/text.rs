//! Formats a snapshot for a terminal.

use std::collections::BTreeSet;

use bytesize::ByteSize;
use console::{Alignment, measure_text_width, pad_str, style};
use livejoin_monitor::{DelayCause, LAG_WARNING_MS, NodeState, NodeSummary, Percentiles, Severity, Snapshot};

use crate::terminal::escape_control_characters;

pub const ROW_COUNT_DEFAULT: usize = 20;

pub fn format_snapshot(snapshot: &Snapshot, row_count_max: usize) -> String {
    let tables = [
        list_figures(snapshot),
        list_delays(snapshot),
        list_shards(snapshot),
        list_nodes(snapshot),
        list_queries(snapshot),
    ];
    let tables = tables.into_iter().filter(|rows| rows.len() > 1).map(|rows| format_table(rows, row_count_max));
    std::iter::once(format_problems(snapshot)).chain(tables).collect::<Vec<_>>().join("\n")
}

/// A header, and then the rows.
pub(super) type Table = Vec<Vec<String>>;

pub(super) fn create_table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> Table {
    std::iter::once(header.map(str::to_owned)).chain(rows).map(Vec::from).collect()
}

fn format_problems(snapshot: &Snapshot) -> String {
    let machines: BTreeSet<_> = snapshot.nodes.iter().map(|node| &node.machine).collect();
    let mut text = format!(
        "{}  nodes: {}, machines: {}, version: {}, cluster version: {}\n",
        if snapshot.is_healthy() { style("Healthy").green() } else { style("Not healthy").red() }.bold(),
        snapshot.nodes.iter().filter(|node| node.state != NodeState::Stopped).count(),
        machines.len(),
        format_option(snapshot.version, |version| version.to_string()),
        format_option(snapshot.cluster_version, |version| version.to_string()),
    );
    for problem in &snapshot.problems {
        let severity = match problem.severity {
            Severity::Critical => style("critical").red(),
            Severity::Warning => style("warning ").yellow(),
            Severity::Notice => style("notice  "),
        };
        text += &format!("  {severity}  {}\n", escape_control_characters(&problem.message));
    }
    text
}

fn list_figures(snapshot: &Snapshot) -> Table {
    let Some(figures) = snapshot.history.last() else { return Vec::new() };
    let format_latency = |latency: Option<Percentiles>| {
        format_option(latency, |it| format!("p50 {}, p99 {}", format_duration(it.p50_ms), format_duration(it.p99_ms)))
    };
    let resets = snapshot.reset_counts.iter().filter(|(_, count)| **count > 0);
    let resets: Vec<_> = resets.map(|(reason, count)| format!("{count} {reason}")).collect();
    let memory = figures.memory_bytes.iter().map(|(role, bytes)| format!("{role} {}", ByteSize(*bytes)));
    let rows = [
        ("commits", format!("{:.0}/s", figures.commits_per_s)),
        ("deliveries", format!("{:.0}/s", figures.deliveries_per_s)),
        ("clients", format!("{} connections, {} subscriptions", figures.connection_count, figures.subscription_count)),
        ("commit latency", format_latency(figures.commit_latency)),
        ("delivery latency", format_latency(figures.delivery_latency)),
        ("first result latency", format_latency(figures.first_result_latency)),
        ("frontier lag", format_duration(figures.frontier_lag_ms as f64)),
        ("cpu", format!("{:.2} cores", figures.cpu_cores)),
        ("memory", memory.collect::<Vec<_>>().join(", ")),
        ("resets", if resets.is_empty() { "0".to_owned() } else { resets.join(", ") }),
        ("frontier violations", snapshot.frontier_violation_count.to_string()),
    ];
    create_table(["CLUSTER", ""], rows.map(|(name, value)| [name.to_owned(), value]))
}

fn list_delays(snapshot: &Snapshot) -> Table {
    let rows = snapshot.delayed_streams.iter().map(|stream| {
        let cause = match stream.cause {
            DelayCause::MissingPart => "missing part",
            DelayCause::Loading => "loading",
        };
        [
            format!("{} partition {}", stream.table, stream.partition),
            stream.shard.to_string(),
            format_duration(stream.delay_ms as f64),
            cause.to_owned(),
            stream.engines.join(","),
            stream.queries.join(","),
        ]
    });
    create_table(["AWAITED STREAM", "SHARD", "DELAY", "CAUSE", "ENGINES", "DELAYED QUERIES"], rows)
}

fn list_shards(snapshot: &Snapshot) -> Table {
    let mut shards: Vec<_> = snapshot.shard_lag_ms.iter().enumerate().filter(|(_, lag_ms)| **lag_ms > 0).collect();
    shards.sort_by_key(|(_, lag_ms)| std::cmp::Reverse(**lag_ms));
    let rows = shards.into_iter().map(|(shard, lag_ms)| [shard.to_string(), format_duration(*lag_ms as f64)]);
    create_table(["LAGGING SHARD", "LAG"], rows)
}

fn list_nodes(snapshot: &Snapshot) -> Table {
    let mut nodes: Vec<_> = snapshot.nodes.iter().collect();
    nodes.sort_by_key(|node| node.state == NodeState::Ready && node.lag_ms < Some(LAG_WARNING_MS));
    let rows = nodes.into_iter().map(|node| {
        [
            node.name.clone(),
            node.mode.as_ref().map_or(node.role.clone(), |mode| format!("{} ({mode})", node.role)),
            node.machine.clone(),
            format_state(node.state).to_owned(),
            format_option(node.uptime_ms, format_uptime),
            format_option(node.lag_ms, |lag_ms| format_duration(lag_ms as f64)),
            format_option(node.cpu_cores, |cores| format!("{cores:.2}")),
            format_option(node.memory_bytes, |bytes| ByteSize(bytes).to_string()),
            format_option(node.release.clone(), |release| release),
            format_option(node.protocol_range, |range| range.to_string()),
            format_details(node),
        ]
    });
    create_table(
        ["NODE", "ROLE", "MACHINE", "STATE", "UPTIME", "LAG", "CORES", "MEMORY", "RELEASE", "PROTOCOL", "DETAILS"],
        rows,
    )
}

fn format_state(state: NodeState) -> &'static str {
    match state {
        NodeState::Ready => "ready",
        NodeState::CatchingUp => "catching up",
        NodeState::Draining => "draining",
        NodeState::Unreachable => "unreachable",
        NodeState::Stopped => "stopped",
    }
}

/// Returns the largest unit only, such as `3h`.
fn format_uptime(uptime_ms: u64) -> String {
    let text = humantime::format_duration(std::time::Duration::from_secs(uptime_ms / 1000)).to_string();
    text.split(' ').take(1).collect()
}

fn format_details(node: &NodeSummary) -> String {
    let details = [
        node.error.clone(),
        (node.restart_count > 0).then(|| format!("recent restarts: {}", node.restart_count)),
        node.disk_bytes.map(|bytes| format!("{} in data files", ByteSize(bytes))),
        node.connection_count.map(|count| format!("{count} connections")),
        node.view_count.map(|count| format!("{count} views")),
        node.row_count.map(|count| format!("{count} rows")),
    ];
    details.into_iter().flatten().collect::<Vec<_>>().join(", ")
}

fn list_queries(snapshot: &Snapshot) -> Table {
    let rows = snapshot.queries.iter().map(|query| {
        [
            query.name.clone(),
            format!("{:.0}", query.rows_per_s),
            query.view_count.to_string(),
            format!("{:.0}", query.deltas_per_s),
            format!("{:.0}", query.fetches_per_s),
            format!("{}/s", ByteSize(query.bytes_per_s as u64)),
            format_duration(query.backlog_ms as f64),
        ]
    });
    create_table(["QUERY", "ROWS/S", "VIEWS", "DELTAS/S", "FETCHES/S", "OUTPUT", "BACKLOG"], rows)
}

pub(super) fn format_table(mut rows: Table, row_count_max: usize) -> String {
    let omitted_count = (rows.len() - 1).saturating_sub(row_count_max);
    rows.truncate(rows.len() - omitted_count);
    rows.iter_mut().flatten().for_each(|cell| *cell = escape_control_characters(cell));
    let get_width = |column: usize| rows.iter().map(|row| measure_text_width(&row[column])).max().unwrap_or(0);
    let widths: Vec<_> = (0..rows[0].len()).map(get_width).collect();
    let mut text = String::new();
    for (index, row) in rows.iter().enumerate() {
        let cells = row.iter().zip(&widths).map(|(cell, width)| pad_str(cell, *width, Alignment::Left, None));
        let line = cells.collect::<Vec<_>>().join("  ");
        let line = style(line.trim_end());
        text += &format!("{}\n", if index == 0 { line.bold() } else { line });
    }
    if omitted_count > 0 {
        text += &format!("and {omitted_count} more; --all lists them\n");
    }
    text
}

fn format_option<T>(value: Option<T>, format_value: impl FnOnce(T) -> String) -> String {
    value.map_or_else(|| "-".to_owned(), format_value)
}

pub(super) fn format_duration(milliseconds: f64) -> String {
    match milliseconds {
        0.0 => "0 ms".to_owned(),
        ..10.0 => format!("{milliseconds:.1} ms"),
        ..1000.0 => format!("{milliseconds:.0} ms"),
        _ => format!("{:.1} s", milliseconds / 1000.0),
    }
}
