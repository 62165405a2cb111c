//! The work and the delays that follow the crash, the restart or a short pause of an engine.

use std::ops::Range;
use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_log::DiskLimits;
use livejoin_simulation::{Query, Simulation, SimulationConfig, View, heal_faults, measure_delays};

use crate::{SECOND, start_simulation};

/// The limit for an engine's failover.
const DELIVERY_DELAY_MAX: Duration = Duration::from_secs(3);
/// Each engine draws its settings from the seed, and only some of them show a delay at this scale.
const SEEDS: Range<u64> = 1..49;
const TEAM_COUNT: i64 = 16;

/// Asserts that `apply_trigger` adds at most `DELIVERY_DELAY_MAX` to the slowest delivery.
#[track_caller]
fn check_added_delay(mut simulation: Simulation, description: &str, apply_trigger: impl FnOnce(&mut Simulation)) {
    let initial_delay = measure_delays(&mut simulation, 10 * SECOND).delivery;
    apply_trigger(&mut simulation);
    measure_delays(&mut simulation, 10 * SECOND);
    // A pending delivery counts only once it has arrived.
    heal_faults(&mut simulation);
    simulation.verify_convergence();
    let delay = simulation.tabs.iter().map(|tab| tab.statistics.delay_max).max().unwrap();
    assert!(delay <= initial_delay + DELIVERY_DELAY_MAX, "{description}: {delay:?}, up from {initial_delay:?}");
}

#[test]
#[should_panic(expected = "C5, K3: after the loss of an engine, deliveries wait for the other replica's disk")]
fn deliver_in_time_after_the_loss_of_an_engine_with_rows_on_disk() {
    for seed in SEEDS {
        let config = SimulationConfig {
            team_count: 16,
            in_memory_probability: 0.0,
            history_bytes_max: 2000,
            ..Default::default()
        };
        let simulation = start_simulation(config, seed, 8000);
        let engines = simulation.cluster.list_nodes(Role::Engine);
        for host in &simulation.cluster.hosts[engines.clone()] {
            host.disk
                .set_limits(Some(DiskLimits { bytes_per_second: u32::MAX, job_delay: Duration::from_millis(450) }));
        }
        let description = "C5, K3: after the loss of an engine, deliveries wait for the other replica's disk";
        check_added_delay(simulation, description, |simulation| simulation.cluster.crash_process(engines.start, false));
    }
}

/// Starts four engines under load, and one tab per team. Every view has its standby.
fn start_four_engines() -> Simulation {
    let config = SimulationConfig {
        engine_count: 4,
        partition_count: 32,
        team_count: TEAM_COUNT,
        tab_count: TEAM_COUNT as usize,
        in_memory_probability: 0.0,
        ..Default::default()
    };
    let mut simulation = Simulation::new(config, 1);
    simulation.wait_until_ready();
    // The engines release what they have loaded before they knew each other.
    simulation.run_for(35 * SECOND);
    for (team_id, tab) in (0..).zip(&mut simulation.tabs) {
        tab.subscribe([View { query: Query::IssueCounts, team_id, user_id: 0 }]);
    }
    measure_delays(&mut simulation, 5 * SECOND);
    simulation
}

#[test]
fn keep_the_other_engines_ready_while_a_crashed_one_restarts() {
    let mut simulation = start_four_engines();
    let mut engines = simulation.cluster.list_nodes(Role::Engine);
    let crashed_engine = engines.next().unwrap();
    assert!(engines.clone().all(|node| simulation.cluster.is_ready(node)));
    simulation.cluster.crash_process(crashed_engine, false);
    for tenth_count in 0..100 {
        if tenth_count == 10 {
            simulation.cluster.start_process(crashed_engine).unwrap();
        }
        simulation.run_for(SECOND / 10);
        let unready_count = engines.clone().filter(|node| !simulation.cluster.is_ready(*node)).count();
        assert_eq!(unready_count, 0, "TIME6: the other engines become unready");
    }
}

/// Restarts `restart_count` of four engines without a connection to the log. Returns the time until all tabs are current.
fn measure_takeover(restart_count: usize) -> Duration {
    let mut simulation = start_four_engines();
    let [engines, servers] = [Role::Engine, Role::Log].map(|role| simulation.cluster.list_nodes(role));
    for engine in engines.take(restart_count) {
        simulation.cluster.crash_process(engine, false);
        let directions = servers.clone().flat_map(|server| [(engine, server), (server, engine)]);
        simulation.cluster.network.block_directions(directions);
        simulation.cluster.start_process(engine).unwrap();
    }
    let restarted_at = simulation.get_time();
    measure_delays(&mut simulation, SECOND);
    while (0..simulation.tabs.len()).any(|tab| simulation.find_staleness(tab).is_some()) {
        assert!(simulation.get_time() - restarted_at < 90 * SECOND, "the tabs stay stale");
        simulation.run_for(SECOND);
    }
    simulation.get_time() - restarted_at
}

#[test]
fn take_over_within_10_s_from_a_majority_that_restarts_and_stays_unready() {
    let [initial_delay, delay] = [2, 3].map(measure_takeover);
    assert!(initial_delay <= 10 * SECOND, "{initial_delay:?}");
    assert!(
        delay <= 10 * SECOND,
        "T1201: the takeover from an unready majority waits for the restart timeout: {delay:?}"
    );
}

#[test]
fn load_no_partition_on_other_engines_during_a_rolling_restart() {
    let mut simulation = start_four_engines();
    let drained_engine = simulation.cluster.list_nodes(Role::Engine).start;
    let initial_load_count = simulation.cluster.engine_metrics.loaded_inputs.get();
    simulation.cluster.drain_process(drained_engine);
    simulation.run_until_satisfied(|it| {
        it.cluster.hosts[drained_engine].process.is_some().then(|| "the engine is draining".to_owned())
    });
    let load_count = simulation.cluster.engine_metrics.loaded_inputs.get() - initial_load_count;
    assert_eq!(load_count, 0, "U49: the other engines load the partitions of a restarting one");
}

fn wait_for_exit(simulation: &mut Simulation, engine: usize) -> Duration {
    let started_at = simulation.get_time();
    simulation
        .run_until_satisfied(|it| it.cluster.hosts[engine].process.is_some().then(|| "it is draining".to_owned()));
    simulation.get_time() - started_at
}

fn can_replace_peer(simulation: &mut Simulation, engine: usize) -> bool {
    simulation.cluster.access_process(engine).is_some_and(|(process, _)| process.get_node_mut().can_replace_peer())
}

/// Drains the first `count` engines at once, and returns the longest drain.
fn drain_engines(simulation: &mut Simulation, count: usize) -> Duration {
    let engines = simulation.cluster.list_nodes(Role::Engine).take(count);
    engines.clone().for_each(|engine| simulation.cluster.drain_process(engine));
    engines.map(|engine| wait_for_exit(simulation, engine)).sum()
}

#[test]
fn restart_each_engine_once_the_previous_one_has_its_standbys_without_a_load_or_a_fetch() {
    let mut simulation = start_four_engines();
    let (engine_metrics, gateway_metrics) =
        (simulation.cluster.engine_metrics.clone(), simulation.cluster.gateway_metrics.clone());
    let count_work = || (engine_metrics.loaded_inputs.get(), gateway_metrics.fetches.get());
    let (initial_work, engines) = (count_work(), simulation.cluster.list_nodes(Role::Engine));
    simulation.writers.is_generating = true;
    for engine in engines.clone() {
        simulation.cluster.drain_process(engine);
        assert!(wait_for_exit(&mut simulation, engine) < 2 * SECOND);
        // This exceeds the absence of a crashed engine.
        simulation.run_for(10 * SECOND);
        simulation.cluster.start_process(engine).unwrap();
        while !can_replace_peer(&mut simulation, engine) {
            assert!(engines.clone().all(|other| other == engine || can_replace_peer(&mut simulation, other)));
            simulation.run_for(SECOND / 10);
        }
        let count_standbys = |node| simulation.cluster.get_status(node)["standby_count"].as_i64().unwrap();
        assert_eq!(engines.clone().map(count_standbys).sum::<i64>(), TEAM_COUNT);
    }
    assert_eq!(count_work(), initial_work);
    simulation.verify_convergence();
    assert!(simulation.tabs.iter().all(|tab| tab.statistics.delay_max < SECOND / 2));
}

#[test]
fn remove_engines_at_once_or_in_turn_without_a_delay() {
    for (first_count, total_count) in [(1, 1), (1, 2), (2, 2), (3, 3), (1, 3)] {
        let mut simulation = start_four_engines();
        simulation.writers.is_generating = true;
        for count in first_count..=total_count {
            let duration = drain_engines(&mut simulation, count);
            assert!(duration < 3 * SECOND, "the drain of {count} engines has timed out");
        }
        simulation.run_for(40 * SECOND);
        let engines = simulation.cluster.list_nodes(Role::Engine).skip(total_count);
        let count_standbys = |node| simulation.cluster.get_status(node)["standby_count"].as_i64().unwrap();
        assert_eq!(engines.map(count_standbys).sum::<i64>(), if total_count < 3 { TEAM_COUNT } else { 0 });
        heal_faults(&mut simulation);
        simulation.verify_convergence();
        let delay = simulation.tabs.iter().map(|tab| tab.statistics.delay_max).max().unwrap();
        assert!(delay < SECOND / 2, "{first_count} of {total_count} at once: {delay:?}");
    }
}

#[test]
fn load_no_partition_on_engines_that_drain_together() {
    let mut simulation = start_four_engines();
    let engines = simulation.cluster.list_nodes(Role::Engine).take(3);
    let count_inputs = |simulation: &mut Simulation| {
        Vec::from_iter(engines.clone().map(|node| simulation.cluster.get_status(node)["input_count"].clone()))
    };
    let initial_counts = count_inputs(&mut simulation);
    engines.clone().for_each(|engine| simulation.cluster.drain_process(engine));
    simulation.run_for(SECOND * 9 / 20);
    assert_eq!(count_inputs(&mut simulation), initial_counts);
}

#[test]
fn exit_at_once_if_all_engines_are_terminated() {
    assert!(drain_engines(&mut start_four_engines(), 4) < SECOND);
}

#[test]
fn resume_from_the_disks_after_a_restart_of_all_engines() {
    check_restart_of_all_engines(start_four_engines());
}

#[test]
fn resume_from_the_disks_after_a_drain_and_restart_of_all_engines() {
    let mut simulation = start_four_engines();
    simulation.cluster.list_nodes(Role::Engine).for_each(|node| simulation.cluster.drain_process(node));
    simulation.run_for(SECOND);
    check_restart_of_all_engines(simulation);
}

fn check_restart_of_all_engines(mut simulation: Simulation) {
    let metrics = simulation.cluster.engine_metrics.clone();
    let count_loads_and_histories = || metrics.loaded_inputs.get() + metrics.log_reads.get();
    let initial_count = count_loads_and_histories();
    simulation.cluster.list_nodes(Role::Engine).for_each(|node| simulation.cluster.crash_process(node, false));
    // Engines with many bases become ready at different times.
    for node in simulation.cluster.list_nodes(Role::Engine) {
        simulation.run_for(SECOND);
        simulation.cluster.start_process(node).unwrap();
    }
    simulation.run_for(5 * SECOND);
    simulation.verify_convergence();
    assert!(metrics.adopted_bases.get() > 0);
    let read_count = count_loads_and_histories() - initial_count;
    assert_eq!(
        read_count, 0,
        "TIME7: after a restart of all engines, rows that their disks have are read from the log"
    );
}

/// Returns the number of views that move while the host of one engine takes `pause` out of every 3 s, ten times.
fn count_moves_during_pauses(pause: Duration) -> u64 {
    let mut simulation = start_four_engines();
    let engine = simulation.cluster.list_nodes(Role::Engine).start;
    let initial_move_count = simulation.cluster.gateway_metrics.moved_views.get();
    for _ in 0..10 {
        simulation.cluster.hosts[engine].is_paused = true;
        simulation.run_for(pause);
        simulation.cluster.hosts[engine].is_paused = false;
        simulation.run_for(3 * SECOND - pause);
    }
    simulation.cluster.gateway_metrics.moved_views.get() - initial_move_count
}

#[test]
fn move_the_views_of_an_engine_on_a_busy_host_at_most_twice() {
    assert_eq!(count_moves_during_pauses(SECOND / 10), 0);
    let move_count = count_moves_during_pauses(SECOND / 2);
    // The engine serves at most half of the views.
    assert!(
        move_count <= TEAM_COUNT as u64,
        "TIME9: views leave an engine and return to it with each short pause: {move_count} moves"
    );
}
