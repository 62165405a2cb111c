//! The body of `GET /v1/cluster`.

use std::collections::BTreeMap;

use livejoin_progress::{ProtocolRange, ProtocolVersion, Version};
use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub struct Snapshot {
    /// The newest version of any log server.
    pub version: Option<Version>,
    /// The protocol version that every node must support. `None` while no log server reports an application.
    pub cluster_version: Option<ProtocolVersion>,
    /// The index and the address of each log server without a report.
    #[serde(default)]
    pub absent_log_servers: Vec<String>,
    /// The nodes that have disappeared without a shutdown, and were neither restarted nor replaced.
    #[serde(default)]
    pub failed_nodes: Vec<String>,
    /// The most severe first.
    pub problems: Vec<Problem>,
    /// Oldest first, and never empty. The last entry is current.
    pub history: Vec<Figures>,
    pub nodes: Vec<NodeSummary>,
    /// By shard: the longest time for which any engine has waited for one of its streams.
    pub shard_lag_ms: Vec<u64>,
    /// The longest delays first.
    pub delayed_streams: Vec<DelayedStream>,
    /// The most time first, and then the most processed rows.
    pub queries: Vec<QueryCost>,
    /// The most time first. It has the highest of each engine by each measure.
    #[serde(default)]
    pub tenants: Vec<TenantCost>,
    /// By reason, since the start of each node that answers.
    pub reset_counts: BTreeMap<String, u64>,
    pub frontier_violation_count: u64,
}

impl Snapshot {
    pub fn is_healthy(&self) -> bool {
        self.problems.iter().all(|problem| problem.severity == Severity::Notice)
    }
}

/// The totals of all nodes. Rates and percentiles cover the time since the previous entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Figures {
    pub unix_time_ms: u64,
    pub commits_per_s: f64,
    pub deliveries_per_s: f64,
    pub resets_per_s: f64,
    pub frontier_violations_per_s: f64,
    pub commit_latency: Option<Percentiles>,
    pub delivery_latency: Option<Percentiles>,
    pub first_result_latency: Option<Percentiles>,
    /// The highest `NodeSummary::lag_ms` of any engine.
    pub frontier_lag_ms: u64,
    pub connection_count: u64,
    pub subscription_count: u64,
    pub cpu_cores: f64,
    /// By role.
    pub memory_bytes: BTreeMap<String, u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Percentiles {
    pub p50_ms: f64,
    pub p99_ms: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    Critical,
    Warning,
    /// The cluster still counts as healthy.
    Notice,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Problem {
    pub severity: Severity,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Ready,
    CatchingUp,
    Draining,
    /// In the member list, but without a report.
    Unreachable,
    /// Recently removed from the member list, after a shutdown or a failure.
    Stopped,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeSummary {
    pub name: String,
    pub role: String,
    pub machine: String,
    pub address: String,
    pub state: NodeState,
    /// `leader` for a log server; `active`, `standby` and so on for a writer.
    pub mode: Option<String>,
    pub error: Option<String>,
    pub release: Option<String>,
    pub protocol_range: Option<ProtocolRange>,
    /// It compares two machines' wall clocks.
    pub uptime_ms: Option<u64>,
    /// Within the last 5 minutes, as far as the collecting node has seen them.
    pub restart_count: usize,
    pub version: Option<Version>,
    /// The time by which the node trails the log. For an engine, also the delay of its most delayed view.
    pub lag_ms: Option<u64>,
    pub cpu_cores: Option<f64>,
    pub memory_bytes: Option<u64>,
    pub disk_bytes: Option<u64>,
    pub connection_count: Option<u64>,
    pub view_count: Option<u64>,
    pub row_count: Option<u64>,
    /// The inputs that an engine has yet to load with further columns, and the bytes that it has read for such loads.
    #[serde(default)]
    pub stale_input_count: u64,
    #[serde(default)]
    pub replacement_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DelayCause {
    MissingPart,
    Loading,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct DelayedStream {
    pub table: String,
    pub partition: u32,
    pub shard: u32,
    pub cause: DelayCause,
    pub delay_ms: u64,
    pub engines: Vec<String>,
    /// The queries whose views in `partition` wait.
    pub queries: Vec<String>,
}

/// The sums over all engines.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct QueryCost {
    pub name: String,
    #[serde(default)]
    pub cost: Cost,
    pub view_count: u64,
    /// The rows that its operators processed or that were encoded for its results.
    pub rows_per_s: f64,
    pub deltas_per_s: f64,
    pub fetches_per_s: f64,
    pub bytes_per_s: f64,
    /// The longest time for which a complete record has waited for its turn on an engine.
    pub backlog_ms: u64,
}

/// What the views of one tenant and query cost, on all engines that report it.
#[derive(Debug, Serialize, Deserialize)]
pub struct TenantCost {
    pub tenant: String,
    pub query: String,
    pub cost: Cost,
}

/// Estimates of the use of engines. The first three are of the last few seconds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Cost {
    pub cpu_cores: f64,
    /// To gateways.
    pub bytes_per_s: f64,
    pub first_result_ms_max: u64,
    pub memory_bytes: u64,
    pub disk_bytes: u64,
}

impl Cost {
    pub const MEASURE_COUNT: usize = 5;

    /// In the order of the fields.
    pub fn list_measures(&self) -> [f64; Self::MEASURE_COUNT] {
        [
            self.cpu_cores,
            self.bytes_per_s,
            self.first_result_ms_max as f64,
            self.memory_bytes as f64,
            self.disk_bytes as f64,
        ]
    }

    pub fn add_cost(&mut self, other: &Self) {
        self.cpu_cores += other.cpu_cores;
        self.bytes_per_s += other.bytes_per_s;
        self.first_result_ms_max = self.first_result_ms_max.max(other.first_result_ms_max);
        self.memory_bytes += other.memory_bytes;
        self.disk_bytes += other.disk_bytes;
    }
}
