//! Decides what needs an operator's attention. The number of problems does not grow with the number of nodes.

use std::collections::{BTreeMap, BTreeSet};

use crate::summary::Reports;
use crate::zones::find_zone_problems;
use crate::{NodeStarts, NodeState, NodeSummary, Problem, RESTART_WINDOW, Severity, Snapshot};

/// A node, a stream or a query that lags by this much is reported.
pub const LAG_WARNING_MS: u64 = 1000;
/// More than an upgrade and its rollback take.
const CRASH_LOOP_RESTART_COUNT: usize = 3;
const LISTED_NAME_COUNT_MAX: usize = 5;

#[derive(Default)]
struct Problems(Vec<Problem>);

impl Problems {
    fn add_problem(&mut self, severity: Severity, message: impl Into<String>) {
        self.0.push(Problem { severity, message: message.into() });
    }

    /// Adds one warning that lists `names`, unless there are none.
    fn add_list(&mut self, description: &str, names: impl Iterator<Item = impl AsRef<str>>) {
        self.add_list_with_severity(Severity::Warning, description, names);
    }

    fn add_list_with_severity(
        &mut self,
        severity: Severity,
        description: &str,
        names: impl Iterator<Item = impl AsRef<str>>,
    ) {
        let names: Vec<_> = names.map(|name| name.as_ref().to_owned()).collect();
        let (listed, omitted) = names.split_at(names.len().min(LISTED_NAME_COUNT_MAX));
        let suffix = if omitted.is_empty() { String::new() } else { format!(" and {} more", omitted.len()) };
        if !listed.is_empty() {
            self.add_problem(severity, format!("{description}: {}{suffix}", listed.join(", ")));
        }
    }

    fn check_roles(&mut self, nodes: &[NodeSummary]) {
        for (role, modes, message) in [
            ("log", &[Some("leader")][..], "The log has no leader, so nothing commits"),
            ("primary", &[Some("active"), Some("streaming")], "No primary is active, so nothing commits"),
            ("engine", &[None], "No engine is ready, so no result is delivered"),
            ("gateway", &[None], "No gateway is ready, so no client can connect"),
        ] {
            // An engine serves its views while it loads further inputs.
            let has_views = |node: &NodeSummary| node.role == "engine" && node.view_count > Some(0);
            let is_serving = |node: &NodeSummary| {
                has_views(node) || node.state == NodeState::Ready && modes.contains(&node.mode.as_deref())
            };
            if !nodes.iter().any(|node| node.role == role && is_serving(node)) {
                let source_problem = nodes.iter().filter(|node| node.role == role).find_map(describe_active_source);
                self.add_problem(Severity::Critical, source_problem.as_deref().unwrap_or(message));
            }
        }
    }

    fn check_nodes(&mut self, nodes: &[NodeSummary], reports: &Reports<'_>) {
        for (state, description) in [(NodeState::Unreachable, "Unreachable"), (NodeState::CatchingUp, "Catching up")] {
            self.add_list(description, nodes.iter().filter(|node| node.state == state).map(|node| &node.name));
        }
        let samples = reports.list_samples("engine").chain(reports.list_samples("gateway"));
        let full_nodes = samples.filter(|sample| sample.report.status.is_memory_exhausted);
        self.add_list("At the memory budget, and admitting nothing new", full_nodes.map(|sample| sample.name));
        let lagging_nodes = nodes.iter().filter(|node| node.lag_ms >= Some(LAG_WARNING_MS));
        self.add_list(&format!("Frontier lag of {LAG_WARNING_MS} ms or more"), lagging_nodes.map(|node| &node.name));
        for sample in reports.list_samples("primary") {
            let status = &sample.report.status;
            if let Some(error) = status.directory_error.as_ref().or(status.error.as_ref()) {
                self.add_problem(Severity::Warning, format!("{}: {error}", sample.name));
            }
        }
    }

    fn check_restarts(&mut self, starts: &BTreeMap<String, NodeStarts>) {
        let looping_nodes = starts.iter().filter(|(_, starts)| starts.restart_count >= CRASH_LOOP_RESTART_COUNT);
        let descriptions = looping_nodes.map(|(name, starts)| format!("{name} ({} times)", starts.restart_count));
        self.add_list(&format!("Restarted repeatedly within {} minutes", RESTART_WINDOW.as_secs() / 60), descriptions);
    }

    fn check_log(&mut self, reports: &Reports<'_>, absent_servers: &[String]) {
        self.add_list("Log servers without a report", absent_servers.iter());
        let copying_servers = reports.list_samples("log").filter(|sample| sample.report.status.shard_gap_count > 0);
        self.add_list("Copying shards from peers", copying_servers.map(|sample| sample.name));
    }

    fn check_log_tags(&mut self, reports: &Reports<'_>) {
        let tags: Vec<u32> = reports.list_samples("log").filter_map(|sample| sample.report.status.log_tag).collect();
        let count_servers = |tag: &u32| tags.iter().filter(|other| *other == tag).count();
        let Some(expected_tag) = tags.iter().copied().max_by_key(count_servers) else { return };
        let samples = ["log", "engine", "gateway"].into_iter().flat_map(|role| reports.list_samples(role));
        let mismatches = samples.filter(|sample| sample.report.status.log_tag.is_some_and(|tag| tag != expected_tag));
        self.add_list(
            "On another log than most log servers (check --log-servers)",
            mismatches.map(|sample| sample.name),
        );
    }

    /// Merges the gateways that report the same cause.
    fn check_staleness(&mut self, reports: &Reports<'_>) {
        let mut connection_counts = BTreeMap::<&str, u64>::new();
        for staleness in reports.list_samples("gateway").flat_map(|sample| &sample.report.status.staleness) {
            *connection_counts.entry(&staleness.message).or_default() += staleness.connection_count;
        }
        for (cause, count) in connection_counts {
            self.add_problem(Severity::Critical, format!("Results are stale, because {cause} (connections: {count})"));
        }
        let isolated_gateways = reports.list_samples("gateway").filter(|sample| sample.report.status.is_isolated);
        self.add_list("Cut off from the engines or the log", isolated_gateways.map(|sample| sample.name));
    }

    fn check_queries(&mut self, reports: &Reports<'_>) {
        let names = reports.list_samples("primary").flat_map(|sample| &sample.report.status.refused_queries);
        self.add_list("Deployed queries that do not compile", BTreeSet::from_iter(names).into_iter());
        let names = reports.list_samples("primary").flat_map(|sample| &sample.report.status.unfinalized_queries);
        let title = "Queries that are unavailable until `livejoin finalize-upgrade`";
        self.add_list_with_severity(Severity::Notice, title, BTreeSet::from_iter(names).into_iter());
    }

    /// Shows the work that remains after a deploy, in the order in which it is done.
    fn check_builds(&mut self, reports: &Reports<'_>) {
        let list_writers = || reports.list_samples("primary").map(|sample| &sample.report.status);
        for cause in list_writers().flat_map(|status| &status.pending_deploy) {
            self.add_problem(Severity::Notice, format!("A deploy waits for {cause}"));
        }
        let tables = list_writers().flat_map(|status| &status.waiting_tables);
        let tables = tables.map(|(name, reason)| format!("{name} ({reason})"));
        self.add_list_with_severity(Severity::Notice, "Queries wait for tables", tables);
        let names = BTreeSet::from_iter(list_writers().flat_map(|status| &status.incomplete_routings));
        self.add_list_with_severity(Severity::Notice, "Building routings of tables", names.into_iter());
        let engines = reports.list_samples("engine").filter(|sample| sample.report.status.stale_input_count > 0);
        let engines = engines.map(|it| format!("{} ({} inputs remain)", it.name, it.report.status.stale_input_count));
        self.add_list_with_severity(Severity::Notice, "Loading the columns of a deploy", engines);
    }

    fn check_tenants(&mut self, reports: &Reports<'_>) {
        let tenants = reports.list_samples("engine").flat_map(|sample| &sample.report.status.busy_tenants);
        let names: BTreeSet<_> = tenants.filter(|it| it.busy_ms >= LAG_WARNING_MS).map(|it| &it.name).collect();
        self.add_list("Tenants above their share of an engine, whose own results wait", names.into_iter());
    }

    fn check_frontiers(&mut self, snapshot: &Snapshot) {
        if snapshot.history.iter().any(|figures| figures.frontier_violations_per_s > 0.0) {
            self.add_problem(Severity::Critical, "A frontier was violated recently; the nodes' logs name the stream");
        }
        let streams = snapshot.delayed_streams.iter().filter(|stream| stream.delay_ms >= LAG_WARNING_MS);
        let streams = streams.map(|it| format!("{} partition {} (shard {})", it.table, it.partition, it.shard));
        self.add_list("Engines wait for streams", streams);
        let queries = snapshot.queries.iter().filter(|query| query.backlog_ms >= LAG_WARNING_MS);
        self.add_list("Engines cannot keep up with queries", queries.map(|query| &query.name));
    }
}

pub(crate) fn find_problems(
    snapshot: &Snapshot,
    reports: &Reports<'_>,
    starts: &BTreeMap<String, NodeStarts>,
    log_server_count: usize,
) -> Vec<Problem> {
    let mut problems = Problems::default();
    problems.check_roles(&snapshot.nodes);
    problems.check_staleness(reports);
    problems.check_log(reports, &snapshot.absent_log_servers);
    problems.check_log_tags(reports);
    problems.check_frontiers(snapshot);
    problems.check_queries(reports);
    problems.check_builds(reports);
    problems.check_tenants(reports);
    problems.check_nodes(&snapshot.nodes, reports);
    problems.add_list("Failed, and neither restarted nor replaced", snapshot.failed_nodes.iter());
    problems.0.extend(find_zone_problems(reports, log_server_count));
    problems.check_restarts(starts);
    problems.0.sort_by_key(|problem| problem.severity);
    problems.0
}

/// `starts` is the history of the collecting node. The member that started first also knows the failures before that.
pub(crate) fn list_failed_nodes(
    nodes: &[NodeSummary],
    reports: &Reports<'_>,
    starts: &BTreeMap<String, NodeStarts>,
) -> Vec<String> {
    let get_start_time = |name| starts.get(name).map_or(u64::MAX, |starts| starts.start_unix_time_ms);
    let oldest_sample = reports.0.iter().min_by_key(|sample| get_start_time(sample.name));
    let mut names = BTreeSet::from_iter(oldest_sample.into_iter().flat_map(|sample| &sample.report.failed_nodes));
    names.extend(starts.iter().filter(|(_, starts)| starts.has_failed).map(|(name, _)| name));
    for node in nodes.iter().filter(|node| node.state != NodeState::Stopped) {
        names.remove(&node.name);
    }
    names.into_iter().cloned().collect()
}

/// Returns why `node` adds no commits, if it is an active source of PostgreSQL.
fn describe_active_source(node: &NodeSummary) -> Option<String> {
    let activity = match node.mode.as_deref().filter(|_| node.state != NodeState::Unreachable)? {
        "connecting" => "is not streaming from PostgreSQL",
        "loading" => "has not loaded its snapshot of PostgreSQL",
        _ => return None,
    };
    Some(format!("The active source {} {activity}, so nothing commits", node.name))
}
