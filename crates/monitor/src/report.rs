//! What one node tells the collector.
//!
//! Every field has a default, so that nodes of different releases can be shown together during an upgrade.

use std::collections::BTreeMap;

use livejoin_progress::{ProtocolRange, ProtocolVersion, Version};
use serde::Deserialize;

use crate::metrics::Metrics;
use crate::{Cost, DelayCause, TenantCost};

/// One node of the member list, with its report or the reason for its absence.
pub struct Answer {
    pub name: String,
    pub role: String,
    pub machine: String,
    pub address: String,
    pub report: Result<NodeReport, String>,
}

/// The body of `/v1/node`, plus the node's metrics in the Prometheus text format.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct NodeReport {
    #[serde(rename = "version")]
    pub(crate) release: String,
    pub(crate) protocol_range: Option<ProtocolRange>,
    /// Only a log server reports it.
    pub(crate) cluster_version: Option<ProtocolVersion>,
    pub(crate) zone: String,
    /// The nodes for which this one has `NodeStarts::has_failed`.
    pub failed_nodes: Vec<String>,
    /// By name. `540a432` does not report them.
    pub failed_node_roles: BTreeMap<String, String>,
    pub(crate) is_ready: bool,
    pub(crate) is_draining: bool,
    pub(crate) status: RoleStatus,
    pub(crate) metrics: Metrics,
}

impl NodeReport {
    /// Returns `None` unless the node is a ready gateway that does not drain.
    pub fn get_ready_connection_count(&self) -> Option<u64> {
        self.status.connection_count.filter(|_| self.is_ready && !self.is_draining)
    }

    /// Returns how unreliably a gateway follows the upstream: 0 if it has not lagged recently, and at most 3.
    pub fn get_lag_level(&self) -> u8 {
        self.status.lag_level
    }

    /// Returns the partitions whose tabs a gateway does not take back, or `None` if it takes none.
    pub fn get_crowded_partitions(&self) -> Option<&[u32]> {
        self.get_ready_connection_count()?;
        self.status.takes_returning_tabs.then_some(&self.status.crowded_partitions)
    }

    /// Returns the tag of the log that the node holds or serves.
    pub fn get_log_tag(&self) -> Option<u32> {
        self.status.log_tag
    }

    /// Returns whether the node is a gateway that reaches an engine that follows the log.
    pub fn is_log_followed(&self) -> bool {
        self.status.is_log_followed
    }
}

/// The fields of all roles that the collector reads.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct RoleStatus {
    pub version: Option<Version>,
    /// A gateway's counterpart of `version`.
    pub frontier: Option<Version>,
    pub log_tag: Option<u32>,
    pub state: Option<String>,
    pub directory_error: Option<String>,
    /// The names of a writer's deployed queries that do not compile.
    pub refused_queries: Vec<String>,
    /// Those that compile only once the upgrade is finalized. They are not among `refused_queries`.
    pub unfinalized_queries: Vec<String>,
    /// For each routing that a writer is building, the name of its table.
    pub incomplete_routings: Vec<String>,
    /// Why queries wait for a PostgreSQL source, by the name of the table.
    pub waiting_tables: BTreeMap<String, String>,
    /// What a deploy to a PostgreSQL source waits for.
    pub pending_deploy: Option<String>,
    /// The inputs that an engine has yet to load for a pending deploy, or to reload with the columns of the newest one.
    pub stale_input_count: u64,
    /// The bytes that it has read for those since its start.
    pub replacement_bytes: u64,
    /// Why a PostgreSQL source's latest session ended.
    pub error: Option<String>,
    pub is_leader: bool,
    pub server_index: Option<usize>,
    pub shard_count: Option<u32>,
    pub shard_gap_count: u64,
    pub data_file_bytes: Option<u64>,
    pub connection_count: Option<u64>,
    /// Whether a gateway takes back the tabs whose home it is, except those of `crowded_partitions`.
    pub takes_returning_tabs: bool,
    pub crowded_partitions: Vec<u32>,
    pub lag_level: u8,
    pub view_count: Option<u64>,
    pub row_count: Option<u64>,
    pub queries: Vec<QueryStatus>,
    pub shard_lag_ms: BTreeMap<u32, u64>,
    pub stalled_streams: Vec<StalledStream>,
    pub is_memory_exhausted: bool,
    pub busy_tenants: Vec<BusyTenant>,
    pub tenant_costs: Vec<TenantCost>,
    /// Whether a gateway is cut off from the cluster.
    pub is_isolated: bool,
    pub is_log_followed: bool,
    pub staleness: Vec<Staleness>,
}

/// A tenant whose views have needed more than their share of an engine for `busy_ms`.
#[derive(Deserialize)]
pub(crate) struct BusyTenant {
    pub name: String,
    pub busy_ms: u64,
}

/// One cause for which a gateway's results are stale.
#[derive(Deserialize)]
pub(crate) struct Staleness {
    pub message: String,
    pub connection_count: u64,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct QueryStatus {
    pub name: String,
    pub cost: Cost,
    pub view_count: u64,
    pub processed_row_count: u64,
    pub delta_count: u64,
    pub fetch_count: u64,
    pub encoded_bytes: u64,
    pub backlog_ms: u64,
}

#[derive(Deserialize)]
pub(crate) struct StalledStream {
    /// `None` if a deploy has dropped the table.
    pub table: Option<String>,
    pub partition: u32,
    pub shard: u32,
    pub cause: DelayCause,
    pub delay_ms: u64,
    pub delayed_queries: Vec<String>,
}
