//! Delays and work at large sizes, scaled down: slow disks replace millions of rows. Times are simulated.
//! A test with `should_panic` is the expected failure of an open bug.

mod client;
mod engine_faults;
mod filter_shapes;
mod further_inputs;
mod heap;
mod large_inputs;
mod large_results;
mod lost_commits;
mod memory_pool;
mod resume_delays;
mod resume_resets;
mod saturation;
mod slow_replica;

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_simulation::{
    Column, Operation, Query, Simulation, SimulationConfig, Table, Variant, View, heal_faults, measure_delays,
};
use livejoin_test_network::LinkLimits;

const SECOND: Duration = Duration::from_secs(1);

/// Inserts `issue_count` issues, and subscribes one tab to the issue counts of each team.
fn start_simulation(config: SimulationConfig, seed: u64, issue_count: i64) -> Simulation {
    let team_count = config.team_count;
    let config = SimulationConfig { tab_count: team_count as usize, engine_count: 2, bursts_per_second: 3.0, ..config };
    let mut simulation = Simulation::new(config, seed);
    simulation.wait_until_ready();
    let create_issue = |id: i64| {
        Operation::create_insert(Table::Issues, -id, &[(Column::TeamId, id % team_count), (Column::Priority, 1)])
    };
    simulation.writers.add_transaction(&mut simulation.history, (1..=issue_count).map(create_issue).collect());
    simulation.run_for(10 * SECOND);
    for (team_id, tab) in (0..).zip(&mut simulation.tabs) {
        tab.subscribe([View { query: Query::IssueCounts, team_id, user_id: 0 }]);
    }
    simulation.verify_convergence();
    simulation
}

#[test]
fn keep_unchanged_views_open_while_a_further_column_is_loaded() {
    let mut simulation = start_simulation(SimulationConfig::default(), 1, 100);
    let partition_count = simulation.cluster.config.partition_count;
    let ended_count = simulation.cluster.engine_metrics.invalidated_views.get();
    let create_deploy = || Variant::ALL_CHANGES.create_deploy(partition_count);
    simulation.writers.send_control_request(&mut simulation.cluster, create_deploy);
    simulation.run_for(5 * SECOND);
    assert_eq!(
        simulation.cluster.engine_metrics.invalidated_views.get(),
        ended_count,
        "O1: a deploy that reads a further column ends the views of unchanged queries"
    );
}

/// Restarts all primaries, and returns the bytes that they load before one is ready.
fn measure_cold_start_bytes(issue_count: i64) -> u64 {
    let mut simulation = start_simulation(SimulationConfig::default(), 1, issue_count);
    let initial_byte_count = simulation.get_traffic(Role::Log, Role::Primary).byte_count;
    simulation.cluster.list_nodes(Role::Primary).for_each(|node| simulation.cluster.crash_process(node, false));
    heal_faults(&mut simulation);
    simulation.run_until_satisfied(|Simulation { cluster, .. }| {
        cluster.list_nodes(Role::Primary).all(|node| !cluster.is_ready(node)).then(|| "no primary is ready".to_owned())
    });
    simulation.get_traffic(Role::Log, Role::Primary).byte_count - initial_byte_count
}

#[test]
#[should_panic(expected = "K7: the work before the first commit of a cold start grows with the rows")]
fn bound_the_rows_that_a_cold_start_loads_before_its_first_commit() {
    let byte_counts = [100, 8000].map(measure_cold_start_bytes);
    assert!(
        byte_counts[1] <= 2 * byte_counts[0],
        "K7: the work before the first commit of a cold start grows with the rows: {byte_counts:?} bytes"
    );
}

#[test]
#[should_panic(expected = "S12: engines load every empty input before they are ready")]
fn bound_the_loads_of_an_empty_database_with_many_partitions() {
    let input_counts = [100, 4000].map(|partition_count| {
        let config = SimulationConfig { partition_count, tab_count: 0, ..Default::default() };
        let mut simulation = Simulation::new(config, 1);
        simulation.wait_until_ready();
        simulation.cluster.engine_metrics.loaded_inputs.get()
    });
    assert!(
        input_counts[1] <= 4 * input_counts[0],
        "S12: engines load every empty input before they are ready: {input_counts:?} inputs"
    );
}

/// Commits 20 transactions per second, which alternately insert and delete 500 issues.
fn run_steady_load(simulation: &mut Simulation, duration: Duration) {
    let create_insert = |id| Operation::create_insert(Table::Issues, id, &[(Column::TeamId, 0), (Column::Priority, 1)]);
    let create_delete = |id| Operation::create_delete(Table::Issues, id);
    for _ in 0..duration.as_millis() / 100 {
        for create_operation in [create_insert, create_delete] {
            simulation.writers.add_transaction(&mut simulation.history, (-600..-100).map(create_operation).collect());
            simulation.run_for(SECOND / 20);
        }
    }
}

#[test]
#[should_panic(expected = "N762: engines on a busy link still lag 10 s after a partition")]
fn catch_up_within_10_s_of_a_partition_on_a_slow_busy_link() {
    /// Gives about 2 Mbit/s, whose unused share transfers the backlog of 3 s in 9.5 s.
    const LINK_UTILIZATION_PERCENT: u64 = 76;
    let config = SimulationConfig {
        team_count: 1,
        in_memory_probability: 1.0,
        slice_rows_max: Some(1024),
        ..Default::default()
    };
    let mut simulation = start_simulation(config, 1, 1);
    let [engines, servers] = [Role::Engine, Role::Log].map(|role| simulation.cluster.list_nodes(role));
    let initial_byte_count = simulation.get_traffic(Role::Log, Role::Engine).byte_count;
    run_steady_load(&mut simulation, 2 * SECOND);
    let byte_count = simulation.get_traffic(Role::Log, Role::Engine).byte_count - initial_byte_count;
    let bytes_per_second = (byte_count / 2 / engines.len() as u64 * 100 / LINK_UTILIZATION_PERCENT) as u32;
    for engine in engines {
        let network = &mut simulation.cluster.network;
        network.limit_links(engine, LinkLimits { bytes_per_second, extra_delay: Duration::ZERO });
        network.block_directions(servers.clone().flat_map(|server| [(engine, server), (server, engine)]));
    }
    run_steady_load(&mut simulation, 3 * SECOND);
    simulation.cluster.network.heal_partitions();
    run_steady_load(&mut simulation, 10 * SECOND);
    let lag = measure_delays(&mut simulation, SECOND / 50).engine;
    assert!(lag <= SECOND / 10, "N762: engines on a busy link still lag 10 s after a partition: by {lag:?}");
}
