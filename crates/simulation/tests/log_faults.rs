//! Commits and deliveries while log machines are dead, silent, cut off or slow.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_simulation::{
    Direction, LogFault, Query, Simulation, SimulationConfig, View, heal_faults, measure_delays,
};
use rayon::prelude::{IntoParallelIterator, ParallelIterator};

const SECOND: Duration = Duration::from_secs(1);
const COMMIT_DELAY_MAX: Duration = Duration::from_millis(500);
const DELIVERY_DELAY_MAX: Duration = Duration::from_secs(2);
/// A standby prefers throughput, and leaves a server that is 5 s behind.
const STANDBY_LAG_MAX: Duration = Duration::from_secs(7);

fn start_simulation(seed: u64, log_server_count: usize) -> Simulation {
    let config = SimulationConfig { log_server_count, bursts_per_second: 30.0, tab_count: 4, ..Default::default() };
    let mut simulation = Simulation::new(config, seed);
    for (team_id, tab) in (0..).zip(&mut simulation.tabs) {
        tab.subscribe([View { query: Query::Board, team_id, user_id: 0 }]);
    }
    simulation.wait_until_ready();
    measure_delays(&mut simulation, 2 * SECOND);
    simulation
}

fn get_term(simulation: &Simulation) -> i64 {
    simulation.cluster.hosts.iter().map(|host| host.log_metrics.term.get()).max().unwrap()
}

fn check_single_fault(fault: LogFault, log_server_count: usize, leader_offset: usize) {
    let mut simulation = start_simulation(leader_offset as u64, log_server_count);
    let node = (simulation.cluster.find_log_leader().unwrap() + leader_offset) % log_server_count;
    let first_term = get_term(&simulation);
    fault.inject_into(&mut simulation, node);
    let delays = measure_delays(&mut simulation, 8 * SECOND);
    let description = format!("{fault:?} at offset {leader_offset} from the leader of {log_server_count}: {delays:?}");
    assert!(delays.commit <= COMMIT_DELAY_MAX, "{description}");
    assert!(delays.engine.max(delays.delivery) <= DELIVERY_DELAY_MAX, "{description}");
    assert!(delays.standby <= STANDBY_LAG_MAX, "{description}");
    heal_faults(&mut simulation);
    simulation.verify_convergence();
    // A takeover needs a second term if its first candidate has the older log.
    let term_count_max = if leader_offset == 0 { 2 } else { 0 };
    assert!(get_term(&simulation) - first_term <= term_count_max, "{description}");
}

#[test]
fn commit_and_deliver_in_time_under_any_fault_of_the_leader() {
    LogFault::list_all().into_par_iter().for_each(|fault| {
        check_single_fault(fault, 3, 0);
        check_single_fault(fault, 5, 0);
    });
}

#[test]
fn commit_and_deliver_in_time_under_any_fault_of_a_follower() {
    LogFault::list_all().into_par_iter().for_each(|fault| {
        check_single_fault(fault, 3, 1);
        check_single_fault(fault, 5, 3);
    });
}

#[test]
fn replace_a_leader_with_a_slow_disk_without_delaying_a_commit() {
    let mut simulation = start_simulation(1, 3);
    let leader = simulation.cluster.find_log_leader().unwrap();
    LogFault::HighDiskLatency.inject_into(&mut simulation, leader);
    let delays = measure_delays(&mut simulation, 3 * SECOND);
    assert!(delays.commit <= Duration::from_millis(50), "{delays:?}");
    assert_ne!(simulation.cluster.find_log_leader(), Some(leader));
}

#[test]
fn keep_the_leader_while_all_servers_are_equally_slow() {
    for fault in [LogFault::HighDiskLatency, LogFault::LowDiskThroughput] {
        let mut simulation = start_simulation(1, 3);
        let (first_term, first_head_index) = (get_term(&simulation), simulation.history.get_head().point.index);
        simulation.cluster.list_nodes(Role::Log).for_each(|node| fault.inject_into(&mut simulation, node));
        simulation.run_for(20 * SECOND);
        assert!(simulation.history.get_head().point.index > first_head_index + 5, "{fault:?}");
        heal_faults(&mut simulation);
        simulation.verify_convergence();
        assert_eq!(get_term(&simulation), first_term, "{fault:?}");
    }
}

#[test]
fn elect_a_leader_while_all_disks_are_slow() {
    let mut simulation = start_simulation(1, 3);
    for node in simulation.cluster.list_nodes(Role::Log) {
        LogFault::HighDiskLatency.inject_into(&mut simulation, node);
    }
    simulation.run_for(2 * SECOND);
    let leader = simulation.cluster.find_log_leader().unwrap();
    LogFault::Crash.inject_into(&mut simulation, leader);
    simulation.run_for(SECOND);
    let head_index = simulation.history.get_head().point.index;
    simulation.run_for(8 * SECOND);
    assert!(simulation.history.get_head().point.index > head_index);
}

#[test]
fn replace_each_new_leader_that_is_cut_off_from_the_writers() {
    let mut simulation = start_simulation(1, 3);
    for _ in 0..5 {
        let leader = simulation.cluster.find_log_leader().unwrap();
        LogFault::Partition(Some(Role::Primary), Direction::Both).inject_into(&mut simulation, leader);
        let delays = measure_delays(&mut simulation, 3 * SECOND);
        assert!(delays.commit <= 2 * SECOND, "{delays:?}");
        heal_faults(&mut simulation);
        simulation.run_for(3 * SECOND);
    }
}

#[test]
fn grant_an_epoch_although_the_leader_is_slow_or_cut_off_from_the_standby() {
    for fault in [LogFault::Partition(Some(Role::Primary), Direction::Both), LogFault::StalledDisk] {
        let mut simulation = start_simulation(1, 3);
        let leader = simulation.cluster.find_log_leader().unwrap();
        let cluster = &mut simulation.cluster;
        let active = cluster.list_nodes(Role::Primary).find(|node| cluster.get_status(*node)["state"] == "active");
        cluster.crash_process(active.unwrap(), false);
        fault.inject_into(&mut simulation, leader);
        let first_count = simulation.writers.acknowledged_count;
        simulation.run_for(5 * SECOND);
        let is_committing = simulation.writers.acknowledged_count > first_count + 10;
        assert!(is_committing, "{fault:?}: {}", simulation.cluster.describe_hosts());
    }
}

#[test]
fn keep_a_leader_that_only_the_standby_cannot_reach() {
    let mut simulation = start_simulation(1, 3);
    let (first_term, cluster) = (get_term(&simulation), &mut simulation.cluster);
    let standby = cluster.list_nodes(Role::Primary).find(|node| cluster.get_status(*node)["state"] == "standby");
    cluster.network.block_directions([(standby.unwrap(), cluster.find_log_leader().unwrap())]);
    simulation.run_for(10 * SECOND);
    assert_eq!(get_term(&simulation), first_term);
}
