//! The faults, and the operator's actions that may coincide with them.

use std::time::Duration;

use livejoin_cluster::{Node, Role};
use livejoin_data::{Change, append_change};
use livejoin_log::{DiskLimits, MemoryDisk};
use livejoin_primary::Request;
use livejoin_progress::Version;
use livejoin_protocol::reader::ReaderResponse;
use livejoin_protocol::record::Part;
use livejoin_test_network::LinkLimits;
use livejoin_writer::FanOutLimits;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IteratorRandom, SliceRandom};

use crate::cluster::Process;
use crate::config::choose_value;
use crate::log_liveness::check_random_log_fault;
use crate::membership::generate_members;
use crate::model::{RecordId, Table, Variant};
use crate::simulation::Simulation;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    /// Frames are lost, duplicated and reordered.
    UnreliableLinks,
    BreakLinks,
    /// Some directions between one node and others are blocked.
    PartitionOneWay,
    /// The nodes are split into two sides.
    Partition,
    /// The primaries reach only some log servers, so a transaction is durable on only some of its shards.
    PartitionWriter,
    Pause,
    Crash,
    /// Every node of one role, or every node, loses power.
    PowerLoss,
    Restart,
    Drain,
    StallDisk,
    SlowDisk,
    /// All links of one node get a low rate or a long delay.
    SlowLinks,
    /// Ends all other faults, applies one `LogFault`, and checks that commits and deliveries continue in time.
    CheckLogLiveness,
    /// The disks of all replicas of one shard stall for a moment, and then those servers lose power.
    LoseUnsyncedShard,
    FillDisk,
    /// One log server gets an empty, old or corrupt disk.
    LoseDisk,
    /// Two voters commit without the third. Then one of them loses its disk, and the other pauses.
    LoseDiskOfQuorum,
    /// All disks go back to a backup, and the log does not announce it.
    RestoreBackup,
    /// As `RestoreBackup`, while the primaries restart and the engines stay down.
    RestoreBackupWithoutReaders,
    /// As `RestoreBackup`, while every node is stopped, so that no process knows of the lost records.
    RestoreBackupWhileStopped,
    /// An engine restarts with an empty, old or corrupt disk, or with that of another engine.
    ReplaceEngineDisk,
    /// The disk of a running engine becomes corrupt, full, stalled or slow.
    DegradeEngineDisk,
    JumpClock,
    /// An engine or a gateway gets a wrong member list.
    FalsifyMembers,
    WithholdStreams,
    /// An engine receives a part that is below its frontier and that no record names.
    SendLatePart,
    StallTab,
    DisconnectTab,
    Rewind,
    /// A standby takes over, possibly as a stale replica.
    Failover,
    Deploy,
    /// The next commit that changes a fan-out routing overflows its budget.
    ExhaustFanOutBudget,
}

/// A copy of all disks at one instant, and the records that were committed then.
struct Backup {
    disks: Vec<MemoryDisk>,
    chain: Vec<RecordId>,
}

/// Injects faults within the fault model: a disk is lost only while every log server reports ready.
#[derive(Default)]
pub struct Injector {
    backup: Option<Backup>,
    /// Copies of the engines' disks from the times of earlier backups.
    engine_disks: Vec<MemoryDisk>,
}

fn get_random(simulation: &mut Simulation) -> &mut StdRng {
    &mut simulation.cluster.network.random
}

/// Each role is equally likely, however many nodes it has.
fn choose_any_node(simulation: &mut Simulation) -> usize {
    let role = choose_value(get_random(simulation), &[Role::Log, Role::Primary, Role::Engine, Role::Gateway]);
    simulation.cluster.choose_node(role)
}

fn is_log_ready(simulation: &mut Simulation) -> bool {
    simulation.cluster.list_nodes(Role::Log).all(|node| simulation.cluster.is_ready(node))
}

impl Injector {
    pub fn take_backup(&mut self, simulation: &mut Simulation) {
        let cluster = &simulation.cluster;
        self.engine_disks.extend(cluster.list_nodes(Role::Engine).map(|node| cluster.hosts[node].disk.copy_files()));
        if is_log_ready(simulation) {
            let disks =
                simulation.cluster.list_nodes(Role::Log).map(|node| simulation.cluster.hosts[node].disk.copy_files());
            self.backup = Some(Backup { disks: disks.collect(), chain: simulation.history.chain.clone() });
        }
    }

    pub fn inject_fault(&mut self, simulation: &mut Simulation, fault: Fault) {
        let (node, log_node) = (choose_any_node(simulation), simulation.cluster.choose_node(Role::Log));
        let (now, cluster) = (simulation.get_time(), &mut simulation.cluster);
        let (network, tab_count) = (&mut cluster.network, simulation.tabs.len());
        let (is_power_loss, tab_index) = (network.random.random(), network.random.random_range(0..tab_count));
        let end_time = now + Duration::from_millis(network.random.random_range(0..6000));
        tracing::warn!(?now, ?fault, node = cluster.hosts[node].name, log_node, tab_index, "injecting");
        match fault {
            Fault::UnreliableLinks => {
                network.conditions.frame_fault_probability = choose_value(&mut network.random, &[0.002, 0.02, 0.1]);
            }
            Fault::BreakLinks => (0..8).for_each(|_| network.break_random_link()),
            Fault::PartitionOneWay => partition_one_way(simulation, node),
            Fault::Partition => partition_nodes(simulation),
            Fault::PartitionWriter => partition_writer(simulation),
            Fault::Pause => cluster.hosts[node].is_paused = cluster.hosts[node].process.is_some(),
            Fault::Crash => cluster.crash_process(node, is_power_loss),
            Fault::PowerLoss => {
                let is_total = network.random.random_ratio(1, 4);
                let nodes =
                    if is_total { 0..cluster.hosts.len() } else { cluster.list_nodes(cluster.hosts[node].role) };
                nodes.for_each(|node| cluster.crash_process(node, true));
            }
            Fault::Restart => {
                cluster.crash_process(node, is_power_loss);
                restart_process(simulation, node);
            }
            Fault::ExhaustFanOutBudget => {
                cluster.set_fan_out_limits(FanOutLimits {
                    row_count_min: usize::MAX,
                    burst_work_max: 0,
                    ..FanOutLimits::UNLIMITED
                });
            }
            Fault::Drain => cluster.drain_process(node),
            Fault::StallDisk => cluster.hosts[log_node].is_disk_stalled = true,
            Fault::SlowDisk => {
                let bytes_per_second = choose_value(&mut network.random, &[2000, 20_000, u32::MAX]);
                let job_delay = Duration::from_millis(choose_value(&mut network.random, &[0, 100, 450]));
                cluster.hosts[log_node].disk.set_limits(Some(DiskLimits { bytes_per_second, job_delay }));
            }
            Fault::SlowLinks => {
                let bytes_per_second = choose_value(&mut network.random, &[1000, 10_000, u32::MAX]);
                let extra_delay = Duration::from_millis(choose_value(&mut network.random, &[0, 50, 300]));
                network.limit_links(node, LinkLimits { bytes_per_second, extra_delay });
            }
            Fault::CheckLogLiveness => check_random_log_fault(simulation),
            Fault::LoseUnsyncedShard => lose_unsynced_shard(simulation),
            Fault::FillDisk => cluster.hosts[log_node].disk.set_full(true),
            Fault::LoseDisk => self.lose_disk(simulation, log_node),
            Fault::LoseDiskOfQuorum => self.lose_disk_of_quorum(simulation),
            Fault::RestoreBackup => self.restore_backup(simulation),
            Fault::RestoreBackupWithoutReaders => self.restore_backup_without_readers(simulation),
            Fault::RestoreBackupWhileStopped => {
                (0..cluster.hosts.len()).for_each(|node| cluster.crash_process(node, false));
                self.restore_backup(simulation);
                heal_faults(simulation);
            }
            Fault::ReplaceEngineDisk => self.replace_engine_disk(simulation),
            Fault::DegradeEngineDisk => degrade_engine_disk(simulation),
            Fault::JumpClock => jump_clock(simulation, node),
            Fault::FalsifyMembers => {
                let role = choose_value(&mut network.random, &[Role::Engine, Role::Gateway]);
                simulation.membership.wrong_lists.insert(cluster.choose_node(role), generate_members(cluster));
            }
            Fault::WithholdStreams => withhold_stream(simulation),
            Fault::SendLatePart => send_random_late_part(simulation),
            Fault::StallTab => simulation.tabs[tab_index].stalled_until = end_time,
            Fault::DisconnectTab => {
                simulation.tabs[tab_index].disconnect(cluster);
                simulation.tabs[tab_index].offline_until = end_time;
            }
            Fault::Rewind | Fault::Failover | Fault::Deploy if simulation.history.is_postgres => {
                crate::postgres::inject_fault(cluster, fault, now);
            }
            Fault::Rewind | Fault::Failover | Fault::Deploy => send_operator_request(simulation, fault),
        }
    }

    fn lose_disk(&mut self, simulation: &mut Simulation, node: usize) {
        if !is_log_ready(simulation) {
            return;
        }
        let cluster = &mut simulation.cluster;
        cluster.crash_process(node, true);
        let (disk, random) = (&mut cluster.hosts[node].disk, &mut cluster.network.random);
        match (random.random_range(0..3), &self.backup) {
            (0, Some(backup)) => *disk = backup.disks[node].copy_files(),
            (1, _) => _ = disk.corrupt_random_file(random),
            _ => *disk = MemoryDisk::default(),
        }
        restart_process(simulation, node);
    }

    fn lose_disk_of_quorum(&mut self, simulation: &mut Simulation) {
        let mut voters = [0, 1, 2];
        voters.shuffle(get_random(simulation));
        let [lagging, erased, paused] = voters;
        simulation.cluster.network.block_directions([(erased, lagging), (paused, lagging)]);
        simulation.run_for(Duration::from_millis(150));
        self.lose_disk(simulation, erased);
        simulation.cluster.hosts[paused].is_paused = simulation.cluster.hosts[paused].process.is_some();
        simulation.cluster.network.heal_partitions();
        simulation.cluster.network.block_directions([(paused, lagging), (paused, erased)]);
    }

    fn replace_engine_disk(&mut self, simulation: &mut Simulation) {
        let (node, cluster) = (simulation.cluster.choose_node(Role::Engine), &mut simulation.cluster);
        cluster.crash_process(node, true);
        let (disk, random) = (&mut cluster.hosts[node].disk, &mut cluster.network.random);
        match (random.random_range(0..4), self.engine_disks.iter().choose(random)) {
            (0 | 1, Some(old_disk)) => *disk = old_disk.copy_files(),
            (2, _) => *disk = MemoryDisk::default(),
            _ => (0..3).for_each(|_| _ = disk.corrupt_random_file(random)),
        }
        restart_process(simulation, node);
    }

    fn restore_backup_without_readers(&mut self, simulation: &mut Simulation) {
        let cluster = &mut simulation.cluster;
        let primaries = cluster.list_nodes(Role::Primary);
        primaries.clone().chain(cluster.list_nodes(Role::Engine)).for_each(|node| cluster.crash_process(node, false));
        self.restore_backup(simulation);
        primaries.for_each(|node| restart_process(simulation, node));
        let duration_ms = get_random(simulation).random_range(0..6000);
        simulation.run_for(Duration::from_millis(duration_ms));
    }

    fn restore_backup(&mut self, simulation: &mut Simulation) {
        let Some(Backup { disks, chain }) = &self.backup else { return };
        for (node, disk) in disks.iter().enumerate() {
            simulation.cluster.crash_process(node, false);
            simulation.cluster.hosts[node].disk = disk.copy_files();
            restart_process(simulation, node);
        }
        simulation.history.restore_chain(chain.clone());
        simulation.tabs.iter_mut().for_each(|tab| tab.forget_syncs());
    }
}

/// Starts a process that is down, as a supervisor does.
fn restart_process(simulation: &mut Simulation, node: usize) {
    let cluster = &mut simulation.cluster;
    cluster.hosts[node].disk.set_full(false);
    if let Err(error) = cluster.start_process(node) {
        panic!("{} does not start: {error}", cluster.hosts[node].name);
    }
}

/// Ends every fault, except that tabs stay stalled or offline for their own durations.
pub fn heal_faults(simulation: &mut Simulation) {
    tracing::warn!(now = ?simulation.get_time(), "healing");
    simulation.cluster.network.heal_partitions();
    simulation.cluster.network.remove_link_limits();
    simulation.cluster.network.conditions.frame_fault_probability = 0.0;
    simulation.cluster.postgres.is_down = false;
    simulation.cluster.set_fan_out_limits(simulation.cluster.config.fan_out_limits);
    simulation.membership.wrong_lists.clear();
    for node in 0..simulation.cluster.hosts.len() {
        simulation.cluster.remove_disk_limits(node);
        let host = &mut simulation.cluster.hosts[node];
        (host.is_paused, host.is_disk_stalled) = (false, false);
        host.disk.set_full(false);
        if host.process.is_none() {
            restart_process(simulation, node);
        }
        simulation.set_withheld_streams(node, &[]);
    }
}

/// As `heal_faults`, and restarts the processes that exit later because they were draining or their disk was full.
pub fn heal_faults_until_all_run(simulation: &mut Simulation) {
    heal_faults(simulation);
    while simulation.cluster.hosts.iter().any(|host| host.drain_deadline.is_some() || host.process.is_none()) {
        heal_faults(simulation);
        simulation.run_tick();
    }
}

/// Also degrades the disk of a PostgreSQL source.
fn degrade_engine_disk(simulation: &mut Simulation) {
    let is_source = simulation.history.is_postgres && simulation.cluster.network.random.random();
    let node = simulation.cluster.choose_node(if is_source { Role::Primary } else { Role::Engine });
    let (host, random) = (&mut simulation.cluster.hosts[node], &mut simulation.cluster.network.random);
    // A source answers a corrupt block with a crash, which is another fault.
    match random.random_range(i32::from(is_source)..4) {
        0 => (0..3).for_each(|_| _ = host.disk.corrupt_random_file(random)),
        1 => host.disk.set_full(true),
        2 => host.is_disk_stalled = true,
        _ => host.disk.set_limits(Some(DiskLimits { bytes_per_second: 5000, job_delay: Duration::from_millis(50) })),
    }
}

fn partition_one_way(simulation: &mut Simulation, node: usize) {
    let (node_count, network) = (simulation.cluster.hosts.len(), &mut simulation.cluster.network);
    let (is_outgoing, probability) = (network.random.random(), choose_value(&mut network.random, &[0.3, 1.0]));
    for other in 0..node_count {
        if network.random.random_bool(probability) {
            network.block_directions([if is_outgoing { (node, other) } else { (other, node) }]);
        }
    }
}

fn partition_nodes(simulation: &mut Simulation) {
    let (node_count, network) = (simulation.cluster.hosts.len(), &mut simulation.cluster.network);
    let (left, right): (Vec<_>, Vec<_>) = (0..node_count).partition(|_| network.random.random_ratio(1, 3));
    for (&first, &second) in left.iter().flat_map(|first| right.iter().map(move |second| (first, second))) {
        network.block_directions([(first, second), (second, first)]);
    }
}

fn choose_shard_replicas(simulation: &mut Simulation) -> Vec<usize> {
    let topology = simulation.cluster.get_topology();
    topology.get_replicas(get_random(simulation).random_range(0..topology.shard_count)).collect()
}

fn lose_unsynced_shard(simulation: &mut Simulation) {
    let nodes = choose_shard_replicas(simulation);
    nodes.iter().for_each(|&node| simulation.cluster.hosts[node].is_disk_stalled = true);
    simulation.run_for(Duration::from_millis(300));
    nodes.iter().for_each(|&node| simulation.cluster.crash_process(node, true));
}

fn partition_writer(simulation: &mut Simulation) {
    let (replicas, cluster) = (choose_shard_replicas(simulation), &mut simulation.cluster);
    let count = choose_value(&mut cluster.network.random, &[1, 2, 3, 3]);
    for log_node in replicas.into_iter().choose_multiple(&mut cluster.network.random, count) {
        let directions = cluster.list_nodes(Role::Primary).map(|node| (node, log_node));
        cluster.network.block_directions(directions);
    }
}

/// The wall clock jumps by up to a day either way. The monotonic clock jumps forward, as after a suspended machine.
fn jump_clock(simulation: &mut Simulation, node: usize) {
    const DAY_US: i64 = 86_400_000_000;
    let random = get_random(simulation);
    let wall_us = random.random_range(-DAY_US..DAY_US);
    let jump = Duration::from_millis(choose_value(random, &[0, 300, 2000, 12_000, 35_000]));
    let offsets = simulation.cluster.network.get_clock_offsets_mut(node);
    // Idempotency keys last 5 minutes, and a writer retries without a limit.
    let jump = if offsets.monotonic < Duration::from_secs(120) { jump } else { Duration::ZERO };
    (offsets.wall_us, offsets.monotonic) = (wall_us, offsets.monotonic + jump);
    simulation.cluster.access_process(node);
    if simulation.cluster.hosts[node].role == Role::Log {
        simulation.skipped_retention += jump;
    }
}

fn choose_stream(simulation: &mut Simulation) -> livejoin_data::StreamId {
    let (config, random) = (&simulation.cluster.config, &mut simulation.cluster.network.random);
    let table =
        choose_value(random, &[Table::Priorities, Table::Users, Table::Members, Table::Issues, Table::Comments]);
    table.get_stream(random.random_range(0..config.team_count), config.partition_count)
}

fn withhold_stream(simulation: &mut Simulation) {
    let streams = [choose_stream(simulation), choose_stream(simulation)];
    for node in simulation.cluster.list_nodes(Role::Engine) {
        if get_random(simulation).random_ratio(3, 4) {
            simulation.set_withheld_streams(node, &streams);
        }
    }
}

fn send_random_late_part(simulation: &mut Simulation) {
    let (stream, node) = (choose_stream(simulation), simulation.cluster.choose_node(Role::Engine));
    send_late_part(simulation, node, stream);
}

/// Gives engine `node` a part of its newest record that this record does not name, and checks that it is counted.
pub fn send_late_part(simulation: &mut Simulation, node: usize, stream: livejoin_data::StreamId) {
    let (cluster, history) = (&mut simulation.cluster, &simulation.history);
    let log_nodes = cluster.list_nodes(Role::Log);
    let Some((link, _)) = cluster.network.list_links(node).find(|(_, peer)| log_nodes.contains(peer)) else { return };
    let metrics = cluster.engine_metrics.reader.clone();
    let Some((Process::Engine(engine), mut endpoint)) = cluster.access_process(node) else { return };
    let Ok(version) = serde_json::from_value::<Version>(engine.get_status(&endpoint)["version"].take()) else { return };
    let Some(record_index) = history.find_records(version).iter().map(|&id| history.records[id].point.index).min()
    else {
        return;
    };
    let mut changes = Vec::new();
    append_change(&mut changes, Change { position: version.position, key: &[], row: None });
    let parts = vec![Part { record_index, stream, changes: changes.into() }];
    let count_parts = || metrics.frontier_violations.get() + metrics.unused_parts.get();
    let previous_count = count_parts();
    let response = ReaderResponse::FetchedParts { parts, unavailable: Vec::new(), expired: Vec::new() };
    engine.handle_message(&mut endpoint, link, response.into());
    assert!(
        count_parts() > previous_count,
        "late message dropped: a part of stream {stream} at {version} was not counted"
    );
    simulation.has_late_message = true;
}

fn send_operator_request(simulation: &mut Simulation, fault: Fault) {
    let (Version { timeline, position }, random) =
        (simulation.history.get_head().point.version, get_random(simulation));
    let lag_max = choose_value(random, &[1, 4, 20, 100]);
    let (lag, variant) = (random.random_range(0..=lag_max), Variant::generate(random));
    let partition_count = simulation.cluster.config.partition_count;
    simulation.writers.send_control_request(&mut simulation.cluster, || match fault {
        Fault::Rewind => Request::Rewind { timeline, position: position.saturating_sub(lag) },
        Fault::Failover => Request::create_failover(lag, format!("{timeline}-{position}-{lag}")),
        _ => variant.create_deploy(partition_count),
    });
}
