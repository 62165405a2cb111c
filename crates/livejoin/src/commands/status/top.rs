//! `livejoin top`: what each query and tenant costs.

use std::io::{IsTerminal, Write, stdout};
use std::time::Duration;

use bytesize::ByteSize;
use livejoin_monitor::{Cost, Snapshot};
use livejoin_runtime::wait_for_termination;
use serde_json::json;

use super::text::{Table, create_table, format_duration, format_table};
use super::{fetch_snapshot, list_node_urls};
use crate::commands::connection::{Connection, ConnectionOptions};
use crate::terminal::Screen;

const REFRESH_INTERVAL: Duration = Duration::from_secs(2);
const ROW_COUNT_DEFAULT: usize = 10;

#[derive(Debug, clap::Args)]
pub struct TopOptions {
    /// The measure whose highest values come first
    #[arg(long, value_name = "MEASURE", default_value = "cpu")]
    sort: Measure,

    /// List every query and reported tenant, instead of the first 10
    #[arg(long)]
    all: bool,

    /// Print once, as JSON
    #[arg(long)]
    json: bool,

    #[command(flatten)]
    connection: ConnectionOptions,
}

/// In the order of `Cost::list_measures`.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Measure {
    Cpu,
    Output,
    FirstResult,
    Memory,
    Disk,
}

pub async fn run_top(TopOptions { sort, all, json, connection }: TopOptions) -> anyhow::Result<()> {
    let connection = connection.resolve_connection(list_node_urls)?;
    let mut snapshot = fetch_sorted_snapshot(&connection, sort).await?;
    let row_count_max = if all { usize::MAX } else { ROW_COUNT_DEFAULT };
    if json {
        return Ok(writeln!(stdout(), "{:#}", json!({"queries": snapshot.queries, "tenants": snapshot.tenants}))?);
    } else if !stdout().is_terminal() {
        return Ok(stdout().write_all(format_costs(&snapshot, row_count_max).as_bytes())?);
    }
    let termination = wait_for_termination()?;
    let mut screen = Screen::open();
    let refresh_screen = async {
        loop {
            screen.draw_tables(&format_costs(&snapshot, row_count_max), &[])?;
            tokio::time::sleep(REFRESH_INTERVAL).await;
            snapshot = fetch_sorted_snapshot(&connection, sort).await?;
        }
    };
    tokio::select! {
        () = termination => Ok(()),
        result = refresh_screen => result,
    }
}

async fn fetch_sorted_snapshot(connection: &Connection, measure: Measure) -> anyhow::Result<Snapshot> {
    let mut snapshot = fetch_snapshot(connection).await?;
    let compare = |left: &Cost, right: &Cost| {
        right.list_measures()[measure as usize].total_cmp(&left.list_measures()[measure as usize])
    };
    snapshot.queries.sort_by(|left, right| compare(&left.cost, &right.cost));
    snapshot.tenants.sort_by(|left, right| compare(&left.cost, &right.cost));
    Ok(snapshot)
}

fn format_costs(snapshot: &Snapshot, row_count_max: usize) -> String {
    let queries = snapshot.queries.iter().map(|it| ([it.name.clone(), it.view_count.to_string()], &it.cost));
    let tenants = snapshot.tenants.iter().map(|it| ([it.tenant.clone(), it.query.clone()], &it.cost));
    let tables = [create_cost_table(["QUERY", "VIEWS"], queries), create_cost_table(["TENANT", "QUERY"], tenants)];
    tables.map(|table| format_table(table, row_count_max)).join("\n")
}

fn create_cost_table<'a>([first, second]: [&str; 2], rows: impl Iterator<Item = ([String; 2], &'a Cost)>) -> Table {
    let rows = rows.map(|([first, second], cost)| {
        [
            first,
            second,
            format!("{:.2}", cost.cpu_cores),
            ByteSize(cost.memory_bytes).to_string(),
            ByteSize(cost.disk_bytes).to_string(),
            format!("{}/s", ByteSize(cost.bytes_per_s as u64)),
            format_duration(cost.first_result_ms_max as f64),
        ]
    });
    create_table([first, second, "CORES", "MEMORY", "DISK", "OUTPUT", "SLOWEST RESULT"], rows)
}
