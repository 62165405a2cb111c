//! Faults of a single log machine, and the delays of commits and deliveries while one lasts.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_log::DiskLimits;
use livejoin_progress::Version;
use livejoin_test_network::LinkLimits;
use livejoin_writer::FanOutLimits;
use rand::Rng;

use crate::config::choose_value;
use crate::faults::heal_faults_until_all_run;
use crate::{Simulation, SimulationConfig};

/// Bounds the delay of a commit, and that of its delivery, under any one `LogFault`.
const DELAY_MAX: Duration = Duration::from_secs(2);
/// After this time a writer no longer counts its earlier requests for a takeover.
const TAKEOVER_BACKOFF_WINDOW: Duration = Duration::from_secs(20);
/// A fraction of the simulation's traffic, so that queues grow for as long as the fault lasts.
const SLOW_BYTES_PER_SECOND: u32 = 1500;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogFault {
    Crash,
    PowerLoss,
    Pause,
    StalledDisk,
    LowDiskThroughput,
    HighDiskLatency,
    LowLinkThroughput,
    HighLinkLatency,
    /// Blocks the frames between the server and all nodes of a role, or of every role.
    Partition(Option<Role>, Direction),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Inbound,
    Outbound,
    Both,
}

impl LogFault {
    pub fn list_all() -> Vec<Self> {
        let mut faults = vec![Self::Crash, Self::PowerLoss, Self::Pause, Self::StalledDisk];
        faults.extend([Self::LowDiskThroughput, Self::HighDiskLatency, Self::LowLinkThroughput, Self::HighLinkLatency]);
        for role in [None, Some(Role::Primary), Some(Role::Log), Some(Role::Engine)] {
            let directions = [Direction::Inbound, Direction::Outbound, Direction::Both];
            faults.extend(directions.map(|direction| Self::Partition(role, direction)));
        }
        faults
    }

    /// Applies the fault to log server `node`, until `heal_faults`.
    pub fn inject_into(self, simulation: &mut Simulation, node: usize) {
        let cluster = &mut simulation.cluster;
        let limit_disk = |bytes_per_second, delay_ms| {
            let job_delay = Duration::from_millis(delay_ms);
            cluster.hosts[node].disk.set_limits(Some(DiskLimits { bytes_per_second, job_delay }));
        };
        let build_link_limits =
            |bytes_per_second, delay_ms| LinkLimits { bytes_per_second, extra_delay: Duration::from_millis(delay_ms) };
        match self {
            Self::Crash => cluster.crash_process(node, false),
            Self::PowerLoss => cluster.crash_process(node, true),
            Self::Pause => cluster.hosts[node].is_paused = true,
            Self::StalledDisk => cluster.hosts[node].is_disk_stalled = true,
            Self::LowDiskThroughput => limit_disk(SLOW_BYTES_PER_SECOND, 0),
            Self::HighDiskLatency => limit_disk(u32::MAX, 450),
            Self::LowLinkThroughput => cluster.network.limit_links(node, build_link_limits(SLOW_BYTES_PER_SECOND, 0)),
            Self::HighLinkLatency => cluster.network.limit_links(node, build_link_limits(u32::MAX, 300)),
            Self::Partition(role, direction) => {
                for peer in role.map_or(0..cluster.hosts.len(), |role| cluster.list_nodes(role)) {
                    cluster.network.block_directions((direction != Direction::Outbound).then_some((peer, node)));
                    cluster.network.block_directions((direction != Direction::Inbound).then_some((node, peer)));
                }
            }
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct WorstDelays {
    /// From a transaction's first request to its answer.
    pub commit: Duration,
    /// From a record's commit until every engine has it.
    pub engine: Duration,
    /// From a record's commit until every primary has it.
    pub standby: Duration,
    /// From a record's commit to its arrival at a tab whose result it changes.
    pub delivery: Duration,
}

/// Runs the load for `duration`. What is still waiting at the end counts with its delay so far.
pub fn measure_delays(simulation: &mut Simulation, duration: Duration) -> WorstDelays {
    simulation.writers.is_generating = true;
    simulation.tabs.iter_mut().for_each(|tab| tab.statistics.delay_max = Duration::ZERO);
    let (end_time, mut delays) = (simulation.get_time() + duration, WorstDelays::default());
    while simulation.get_time() < end_time {
        simulation.run_for(Duration::from_millis(20));
        delays.commit = delays.commit.max(simulation.writers.get_oldest_transaction_age(simulation.get_time()));
        delays.engine = delays.engine.max(measure_reader_lag(simulation, Role::Engine));
        delays.standby = delays.standby.max(measure_reader_lag(simulation, Role::Primary));
    }
    delays.delivery = simulation.tabs.iter().map(|tab| tab.statistics.delay_max).max().unwrap_or_default();
    delays
}

/// Returns the age of the oldest committed record that some node of `role` lacks.
fn measure_reader_lag(simulation: &mut Simulation, role: Role) -> Duration {
    let (nodes, cluster) = (simulation.cluster.list_nodes(role), &mut simulation.cluster);
    let get_version = |node| serde_json::from_value::<Version>(cluster.get_status(node)["version"].take()).ok();
    let oldest_version = nodes.map(get_version).min().flatten();
    let history = &simulation.history;
    let records = history.list_record_ancestors(history.get_head_id());
    let oldest_lacking = records.take_while(|record| Some(record.point.version) > oldest_version).last();
    oldest_lacking.map_or(Duration::ZERO, |record| simulation.get_time() - record.committed_at)
}

/// Lets the cluster recover from whatever preceded, and then checks the delays under one random fault. Links and disks
/// are otherwise fast meanwhile, since a server is slow only relative to the others.
pub(crate) fn check_random_log_fault(simulation: &mut Simulation) {
    let (config, conditions) = (simulation.cluster.config.clone(), simulation.cluster.network.conditions);
    let SimulationConfig { conditions: fast_conditions, disk_delay_max, busy_duration_max, .. } = Default::default();
    heal_faults_until_all_run(simulation);
    simulation.cluster.network.conditions = fast_conditions;
    simulation.cluster.config = SimulationConfig { disk_delay_max, busy_duration_max, ..config.clone() };
    // An overflow of a low budget ends the writer's epoch, which would be a second fault.
    simulation.cluster.config.fan_out_limits = FanOutLimits { row_count_min: usize::MAX, ..FanOutLimits::UNLIMITED };
    simulation.cluster.set_fan_out_limits(simulation.cluster.config.fan_out_limits);
    simulation.verify_convergence();
    simulation.run_for(TAKEOVER_BACKOFF_WINDOW);
    measure_delays(simulation, Duration::from_millis(500));

    let cluster = &mut simulation.cluster;
    let leader = cluster.find_log_leader().filter(|_| cluster.network.random.random());
    let node = leader.unwrap_or_else(|| cluster.choose_node(Role::Log));
    let fault = choose_value(&mut cluster.network.random, &LogFault::list_all());
    tracing::warn!(now = ?simulation.get_time(), ?fault, node, "checking the log's liveness");
    fault.inject_into(simulation, node);
    let delays = measure_delays(simulation, 2 * DELAY_MAX);
    assert!(delays.commit.max(delays.engine) <= DELAY_MAX, "no liveness under {fault:?} of log-{node}: {delays:?}");
    simulation.log_liveness_check_count += 1;
    simulation.cluster.set_fan_out_limits(config.fan_out_limits);
    simulation.cluster.config = config;
    simulation.cluster.network.conditions = conditions;
}
