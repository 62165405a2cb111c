use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::fs::Access;

use super::deploy::list_changed_queries;
use super::fault::{Fault, FaultAction, SurgeKind};
use super::manifest::ZONE_SELECTOR;
use crate::postgres::DatabaseAddress;
use crate::session::Timing;
use crate::workload::{Schema, WorkloadOptions, specified, write_application};

/// Keeps a worker's thread mostly idle, so that its queueing adds little to the measured latencies.
const DEFAULT_CONNECTIONS_PER_WORKER: usize = 10_000;
/// A process may have 20,000 descriptors.
const CONNECTIONS_PER_PROCESS_MAX: usize = 16_000;
const ENGINES_AT_SCALE_1: f64 = 16.0;

/// Keeps a backend mostly idle.
const COMMITS_PER_S_PER_POSTGRES_CONNECTION: f64 = 300.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Upstream {
    Simulated,
    Postgres,
}

/// The options of `livejoin bench`.
#[derive(Clone, Debug, clap::Args)]
#[command(args_override_self = true)]
pub struct BenchOptions {
    /// The length of the measured window. SIGUSR1 ends it early, though after the last --fault
    #[arg(long, value_name = "SECONDS", default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..))]
    pub duration: u32,
    /// The length of the unmeasured load before the window
    #[arg(long, value_name = "SECONDS", default_value_t = 3)]
    pub warmup: u32,
    /// Write the JSON report to this file
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Write one JSON line per second to this file during the run, with latencies and the counts of failed checks
    #[arg(long, value_name = "FILE")]
    pub series: Option<PathBuf>,
    /// Inject a fault, such as 20s:kill:engine. Repeatable
    #[arg(long = "fault", value_name = "TIME:ACTION", long_help = super::fault::SYNTAX_HELP)]
    pub faults: Vec<Fault>,
    /// How long the last deliveries may take before they count as missing [default: 10, or 90 with --fault or a variant's tenant]
    #[arg(long, value_name = "SECONDS")]
    pub drain_timeout: Option<u32>,

    /// Write the application that the other options need to this directory, and exit
    #[arg(long = "write-app", value_name = "DIR")]
    pub application_directory: Option<PathBuf>,

    #[command(flatten)]
    pub workload: WorkloadOptions,

    /// Use the running, empty cluster that this cluster.json describes, instead of starting one.
    /// Needs LIVEJOIN_ADMIN_TOKEN and LIVEJOIN_JWT_SECRET
    #[arg(long, value_name = "FILE", help_heading = "Cluster")]
    pub cluster: Option<PathBuf>,
    /// Start the local cluster with this `livejoin` executable [default: the running one]
    #[arg(long, value_name = "FILE", help_heading = "Cluster")]
    pub binary: Option<PathBuf>,
    /// Keep the local cluster's data and log in this new directory [default: a temporary directory]
    #[arg(long = "data-dir", value_name = "DIR", help_heading = "Cluster")]
    pub data_directory: Option<PathBuf>,
    /// Log servers of the local cluster
    #[arg(long, value_name = "N", default_value_t = 3, help_heading = "Cluster")]
    pub log_servers: usize,
    /// Engines of the local cluster [default: 16 x scale, at least 3]
    #[arg(long, value_name = "N", help_heading = "Cluster")]
    pub engines: Option<usize>,
    /// Gateways of the local cluster [default: one per 16,000 connections, plus one]
    #[arg(long, value_name = "N", help_heading = "Cluster")]
    pub gateways: Option<usize>,
    /// Spread each role of the local cluster over this many zones
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..), help_heading = "Cluster")]
    pub zones: Option<u16>,

    /// Start the local cluster's gateways with --no-affinity, so that each tab stays on a random one
    #[arg(long, help_heading = "Cluster")]
    pub no_affinity: bool,

    /// The database that receives the commits
    #[arg(long, default_value = "simulated", help_heading = "Upstream")]
    pub upstream: Upstream,
    /// Create a temporary database on this PostgreSQL server, as a superuser [default: start a server]
    #[arg(long, value_name = "URL", help_heading = "Upstream")]
    pub postgres: Option<DatabaseAddress>,
    /// Connections that commit to PostgreSQL; at least one per worker [default: one per 300 commits/s]
    #[arg(long, value_name = "N", help_heading = "Upstream")]
    pub postgres_connections: Option<u16>,
    /// Pause the sources until PostgreSQL has every commit, then measure how fast they catch up
    #[arg(long, help_heading = "Upstream")]
    pub backlog: bool,

    /// The number of load processes [default: one per 10,000 connections]
    #[arg(long, value_name = "N", help_heading = "Workers")]
    pub worker_count: Option<usize>,
    /// Start no workers, and wait on this address for workers that you start
    #[arg(long, value_name = "ADDRESS", requires = "cluster", help_heading = "Workers")]
    pub listen: Option<SocketAddr>,
    /// Run as a worker of the coordinator at this address. Pass the coordinator's other options too
    #[arg(long, value_name = "HOST:PORT", requires_all = ["cluster", "worker_index"], help_heading = "Workers")]
    pub coordinator: Option<String>,
    /// The zero-based index of this worker
    #[arg(long, value_name = "N", requires = "coordinator", help_heading = "Workers")]
    pub worker_index: Option<usize>,
}

impl BenchOptions {
    /// Sorts the faults, and rejects options that contradict each other.
    pub(super) fn validate(&mut self) -> anyhow::Result<()> {
        self.faults.sort_by_key(|fault| fault.time);
        let (worker_count, connection_count) = (self.get_worker_count(), self.get_connection_count());
        let worker_count_min = connection_count.div_ceil(CONNECTIONS_PER_PROCESS_MAX);
        ensure!(
            worker_count >= worker_count_min,
            "{connection_count} connections need --worker-count {worker_count_min} or more"
        );
        ensure!(
            self.worker_index.is_none_or(|index| index < self.get_total_worker_count()),
            "--worker-index must be below {}",
            self.get_total_worker_count()
        );
        self.validate_upstream()?;
        let is_normalized = self.workload.schema == Schema::Normalized;
        ensure!(
            !is_normalized || self.workload.get_tenant().is_none(),
            "--schema normalized cannot be used with --giant-team or --antagonist, whose queries need `team_id`"
        );
        for (index, fault) in self.faults.iter().enumerate() {
            validate_fault_arguments(fault, &self.faults[..index])?;
            ensure!(
                fault.action.get_node_selector() != Some(ZONE_SELECTOR) || self.zones.is_some(),
                "--fault {fault} needs --zones"
            );
            ensure!(
                !is_normalized || !matches!(fault.action, FaultAction::Withhold { .. }),
                "--fault {fault} selects partitions by `team_id`, so it cannot be used with --schema normalized"
            );
            ensure!(
                fault.get_end_time() < self.get_timing().duration,
                "--fault {fault} does not end within --duration {}",
                self.duration
            );
            ensure!(
                !fault.action.is_process_fault() || self.cluster.is_none() || self.coordinator.is_some(),
                "--fault {fault} signals local processes, so it cannot be used with --cluster; use TIME:external"
            );
            ensure!(
                !matches!(fault.action, FaultAction::Rewind { .. } | FaultAction::Failover { .. })
                    || self.workload.hot_view_tabs == 0,
                "--fault {fault} cannot be used with --hot-view-tabs, whose workers could disagree on the surviving commits"
            );
            ensure!(
                !matches!(fault.action, FaultAction::Rewind { .. } | FaultAction::Failover { .. })
                    || self.workload.get_tenant().is_none(),
                "--fault {fault} cannot be used with --giant-team or --antagonist, whose workers share a partition with others"
            );
        }
        self.find_changed_queries()
    }

    fn validate_upstream(&self) -> anyhow::Result<()> {
        if self.upstream == Upstream::Simulated {
            let has_postgres_option = self.postgres.is_some() || self.postgres_connections.is_some() || self.backlog;
            ensure!(!has_postgres_option, "--postgres, --postgres-connections and --backlog need --upstream postgres");
            return Ok(());
        }
        ensure!(
            self.cluster.is_none() || self.coordinator.is_some(),
            "--upstream postgres cannot be used with --cluster"
        );
        ensure!(self.workload.hot_view_tabs == 0, "--hot-view-tabs needs the idempotency keys of --upstream simulated");
        ensure!(!self.backlog || self.faults.is_empty(), "--backlog cannot be used with --fault");
        for fault in &self.faults {
            let is_lossy = matches!(fault.action, FaultAction::Rewind { .. })
                || matches!(fault.action, FaultAction::Failover { lag } if !lag.is_zero());
            ensure!(!is_lossy, "--fault {fault} needs --upstream simulated; PostgreSQL takes only TIME:failover:0s");
        }
        ensure!(self.count_failovers() <= 1, "PostgreSQL has one standby, so a run can have only one failover");
        ensure!(
            self.count_failovers() == 0 || self.postgres.is_none() || self.coordinator.is_some(),
            "a failover stops PostgreSQL, so it cannot be used with --postgres"
        );
        Ok(())
    }

    pub(super) fn count_failovers(&self) -> usize {
        self.faults.iter().filter(|fault| matches!(fault.action, FaultAction::Failover { .. })).count()
    }

    /// Counts the shards of the default workload. Each has one connection to the upstream.
    pub(super) fn get_shard_count(&self) -> usize {
        if self.upstream == Upstream::Simulated {
            return self.get_worker_count();
        }
        let factors = self.faults.iter().map(|fault| match fault.action {
            FaultAction::Surge { kind: SurgeKind::Commits, factor, .. } => factor,
            _ => 1.0,
        });
        let peak_rate =
            self.workload.get_commit_rate() * self.workload.commit_rate_factor * factors.fold(1.0, f64::max);
        let default_count = (peak_rate / COMMITS_PER_S_PER_POSTGRES_CONNECTION).ceil() as usize;
        self.postgres_connections.map_or(default_count, usize::from).max(self.get_worker_count())
    }

    /// Compares the queries of each deploy with those that precede it.
    fn find_changed_queries(&mut self) -> anyhow::Result<()> {
        let read_queries = |directory: &Path| {
            let path = directory.join("queries.sql");
            std::fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))
        };
        let initial_directory = tempfile::tempdir()?;
        write_application(initial_directory.path(), &self.workload, specified::PARTITION_COUNT)?;
        let mut previous_text = read_queries(initial_directory.path())?;
        for fault in &mut self.faults {
            let FaultAction::Deploy { directory, changed_queries } = &mut fault.action else { continue };
            let text = read_queries(directory)?;
            *changed_queries = list_changed_queries(&previous_text, &text);
            previous_text = text;
        }
        Ok(())
    }

    pub(super) fn get_timing(&self) -> Timing<'_> {
        let [warmup, duration] = [if self.backlog { 0 } else { self.warmup }, self.duration]
            .map(|seconds| Duration::from_secs(seconds.into()));
        Timing { warmup, duration, faults: &self.faults }
    }

    pub(super) fn get_drain_timeout(&self) -> Duration {
        let is_undisturbed = self.faults.is_empty() && self.workload.get_tenant().is_none();
        Duration::from_secs(self.drain_timeout.unwrap_or(if is_undisturbed { 10 } else { 90 }).into())
    }

    pub(super) fn get_connection_count(&self) -> usize {
        self.workload.scale_count(specified::CONNECTION_COUNT * self.workload.tab_share)
            + self.workload.hot_view_tabs as usize
    }

    /// Includes the workers of a variant's tenant, which have the highest indexes.
    pub(super) fn get_total_worker_count(&self) -> usize {
        self.get_worker_count() + self.workload.count_tenant_workers()
    }

    /// Counts the workers of the default workload.
    pub(super) fn get_worker_count(&self) -> usize {
        self.worker_count.unwrap_or(self.get_connection_count().div_ceil(DEFAULT_CONNECTIONS_PER_WORKER))
    }

    pub(super) fn get_engine_count(&self) -> usize {
        self.engines.unwrap_or(self.workload.scale_count(ENGINES_AT_SCALE_1).max(3))
    }

    pub(super) fn get_gateway_count(&self) -> usize {
        let giant_team_tab_count = self.workload.count_giant_team_tabs() as f64 * self.workload.tab_share;
        let connection_count = self.get_connection_count() + giant_team_tab_count as usize;
        self.gateways.unwrap_or(connection_count.div_ceil(CONNECTIONS_PER_PROCESS_MAX) + 1)
    }

    pub(super) fn get_partition_count(&self) -> u32 {
        let scaled_count = self.workload.scale_count(specified::PARTITION_COUNT.into()) as u32;
        self.workload.partition_count.unwrap_or(if self.cluster.is_some() {
            specified::PARTITION_COUNT
        } else {
            scaled_count
        })
    }

    /// Describes the options on which the coordinator and all workers must agree.
    pub(super) fn describe_shared_options(&self) -> String {
        let workload = WorkloadOptions { partition_count: Some(self.get_partition_count()), ..self.workload.clone() };
        let (faults, worker_count) =
            (self.faults.iter().map(Fault::to_string).collect::<Vec<_>>(), self.get_worker_count());
        format!(
            "{workload:?}, warmup: {}, duration: {}, faults: {faults:?}, worker_count: {worker_count}",
            self.warmup, self.duration
        )
    }
}

fn validate_fault_arguments(fault: &Fault, earlier_faults: &[Fault]) -> anyhow::Result<()> {
    match &fault.action {
        FaultAction::Upgrade { executable, .. } => ensure!(
            executable.is_file() && rustix::fs::access(executable, Access::EXEC_OK).is_ok(),
            "--fault {fault}: {} is not an executable file",
            executable.display()
        ),
        FaultAction::Surge { kind, .. } => {
            for earlier in earlier_faults.iter().filter(|earlier| earlier.get_end_time() > fault.time) {
                ensure!(
                    !matches!(earlier.action, FaultAction::Surge { kind: earlier_kind, .. } if earlier_kind == *kind),
                    "--fault {fault} overlaps --fault {earlier}"
                );
            }
        }
        _ => {}
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};

    use super::*;

    #[test]
    fn open_postgres_connections_for_the_highest_commit_rate() {
        let arguments = "bench --upstream=postgres --scale=0.01 --commit-rate-factor=3 --fault=1s:surge:commits:2:1s";
        let matches = BenchOptions::augment_args(Command::new("bench")).get_matches_from(arguments.split(' '));
        assert_eq!(BenchOptions::from_arg_matches(&matches).unwrap().get_shard_count(), 12);
    }
}
