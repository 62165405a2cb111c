//! Keeps the two newest reports of each node, and the recent history of the cluster's figures.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use livejoin_progress::Version;

use crate::problems::{find_problems, list_failed_nodes};
use crate::summary::{Reports, Sample};
use crate::{Answer, Figures, NodeReport, NodeState, NodeSummary, Snapshot};

const HISTORY_COUNT_MAX: usize = 300;

/// A node stays listed for this long after it has left the member list.
const STOPPED_NODE_DURATION: Duration = Duration::from_secs(60);

/// The time for which a restart is counted.
pub const RESTART_WINDOW: Duration = Duration::from_secs(300);

const ROLE_ORDER: [&str; 4] = ["log", "primary", "engine", "gateway"];

/// The answers of all members to one request each.
pub struct Round {
    pub started_at: Instant,
    pub finished_at: Instant,
    pub unix_time_ms: u64,
    pub answers: Vec<Answer>,
    /// By name. It includes nodes that have left the member list.
    pub starts: BTreeMap<String, NodeStarts>,
}

pub struct NodeStarts {
    /// The start of the newest process, by the node's own clock.
    pub start_unix_time_ms: u64,
    /// Within `RESTART_WINDOW`.
    pub restart_count: usize,
    /// Whether it has left the member list without shutting down, and has not been replaced.
    pub has_failed: bool,
}

struct KnownNode {
    role: String,
    machine: String,
    address: String,
    listed_at: Instant,
    error: Option<String>,
    /// The newest report and the one before it, each with the start of its round.
    newest: Option<(Instant, NodeReport)>,
    previous: Option<(Instant, NodeReport)>,
}

impl KnownNode {
    /// Returns `None` unless the node answered in the round that started at `now`.
    fn get_sample<'a>(&'a self, name: &'a str, now: Instant) -> Option<Sample<'a>> {
        let (_, report) = self.newest.as_ref().filter(|(time, _)| *time == now)?;
        let previous = self.previous.as_ref().map(|(time, report)| (report, (now - *time).as_secs_f64()));
        Some(Sample { name, role: &self.role, report, previous })
    }
}

pub struct Collector {
    log_servers: Vec<String>,
    nodes: BTreeMap<String, KnownNode>,
    history: VecDeque<Figures>,
    /// Each new head of the log, with a time at which the log had reached it.
    heads: VecDeque<(Instant, Version)>,
    has_baseline: bool,
}

impl Collector {
    /// `log_servers` are the link addresses of all log servers, by server index.
    pub fn new(log_servers: Vec<String>) -> Self {
        let (nodes, history, heads) = Default::default();
        Self { log_servers, nodes, history, heads, has_baseline: false }
    }

    /// Returns `None` for the first round, since rates need two.
    pub fn add_round(&mut self, mut round: Round) -> Option<Snapshot> {
        let now = round.started_at;
        round.answers.drain(..).for_each(|answer| self.add_answer(answer, now));
        self.nodes.retain(|_, node| now < node.listed_at + STOPPED_NODE_DURATION);
        let reports = Reports(self.nodes.iter().filter_map(|(name, node)| node.get_sample(name, now)).collect());
        let mut nodes: Vec<_> = self.nodes.iter().map(|(name, node)| self.summarize_node(name, node, &round)).collect();
        // Comparing lengths first puts `engine-2` before `engine-10`.
        nodes.sort_by_key(|node| (ROLE_ORDER.iter().position(|role| *role == node.role), node.name.len()));

        let version = reports.list_samples("log").filter_map(|sample| sample.report.status.version).max();
        if let Some(version) = version.filter(|version| self.heads.back().is_none_or(|(_, head)| head != version)) {
            self.heads.retain(|(_, head)| *head < version);
            push_bounded(&mut self.heads, (round.finished_at, version));
        }
        if !std::mem::replace(&mut self.has_baseline, true) {
            return None;
        }
        push_bounded(&mut self.history, reports.compute_figures(round.unix_time_ms, &nodes));
        let is_absent = |index| reports.list_samples("log").all(|it| it.report.status.server_index != Some(index));
        let absent_servers = self.log_servers.iter().enumerate().filter(|(index, _)| is_absent(*index));
        let mut snapshot = Snapshot {
            version,
            cluster_version: reports.list_samples("log").filter_map(|sample| sample.report.cluster_version).max(),
            absent_log_servers: absent_servers.map(|(index, address)| format!("index {index} at {address}")).collect(),
            failed_nodes: list_failed_nodes(&nodes, &reports, &round.starts),
            problems: Vec::new(),
            history: self.history.iter().cloned().collect(),
            nodes,
            shard_lag_ms: reports.compute_shard_lags(),
            delayed_streams: reports.list_delayed_streams(),
            queries: reports.list_query_costs(),
            tenants: reports.list_tenant_costs(),
            reset_counts: reports.count_resets(),
            frontier_violation_count: reports.count_frontier_violations(),
        };
        snapshot.problems = find_problems(&snapshot, &reports, &round.starts, self.log_servers.len());
        Some(snapshot)
    }

    fn add_answer(&mut self, Answer { name, role, machine, address, report }: Answer, now: Instant) {
        let newest = self.nodes.remove(&name).and_then(|node| node.newest);
        let mut node = KnownNode { role, machine, address, listed_at: now, error: None, newest, previous: None };
        match report {
            Ok(report) => node.previous = node.newest.replace((now, report)),
            Err(error) => node.error = Some(error),
        }
        self.nodes.insert(name, node);
    }

    fn summarize_node(&self, name: &str, node: &KnownNode, round: &Round) -> NodeSummary {
        let now = round.started_at;
        let starts = round.starts.get(name);
        let sample = node.get_sample(name, now);
        let report = sample.as_ref().map(|sample| sample.report);
        let status = report.map(|report| &report.status);
        let version = status.and_then(|status| status.version.or(status.frontier));
        let compute_lag_ms = |report: &NodeReport| {
            let view_lag_ms = 1000.0 * report.metrics.get_value("livejoin_engine_frontier_lag_seconds");
            Some(self.compute_log_lag(version?, now).as_millis().max(view_lag_ms as u128) as u64)
        };
        NodeSummary {
            name: name.to_owned(),
            role: node.role.clone(),
            machine: node.machine.clone(),
            address: node.address.clone(),
            state: match report {
                None if node.listed_at < now => NodeState::Stopped,
                None => NodeState::Unreachable,
                Some(report) if report.is_draining => NodeState::Draining,
                Some(report) if report.is_ready => NodeState::Ready,
                Some(_) => NodeState::CatchingUp,
            },
            mode: status.and_then(|status| status.state.clone().or(status.is_leader.then(|| "leader".to_owned()))),
            error: node.error.clone(),
            release: report.map(|report| report.release.clone()),
            protocol_range: report.and_then(|report| report.protocol_range),
            uptime_ms: report.and(starts).map(|starts| round.unix_time_ms.saturating_sub(starts.start_unix_time_ms)),
            restart_count: starts.map_or(0, |starts| starts.restart_count),
            version,
            lag_ms: report.and_then(compute_lag_ms),
            cpu_cores: sample.as_ref().map(|sample| sample.compute_rate("process_cpu_seconds_total")),
            memory_bytes: report.map(|report| report.metrics.get_value("process_resident_memory_bytes") as u64),
            disk_bytes: status.and_then(|status| status.data_file_bytes),
            connection_count: status.and_then(|status| status.connection_count),
            view_count: status.and_then(|status| status.view_count),
            row_count: status.and_then(|status| status.row_count),
            stale_input_count: status.map_or(0, |status| status.stale_input_count),
            replacement_bytes: status.map_or(0, |status| status.replacement_bytes),
        }
    }

    /// Returns a lower bound on the time since the log passed `version`. It uses only the collector's clock.
    fn compute_log_lag(&self, version: Version, now: Instant) -> Duration {
        let passing_head = self.heads.iter().find(|(_, head)| *head > version);
        passing_head.map_or(Duration::ZERO, |(time, _)| now.saturating_duration_since(*time))
    }
}

fn push_bounded<T>(queue: &mut VecDeque<T>, entry: T) {
    if queue.len() == HISTORY_COUNT_MAX {
        queue.pop_front();
    }
    queue.push_back(entry);
}
