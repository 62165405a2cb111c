//! What an engine holds in memory while it has no views, or while its disk is behind.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_simulation::{Query, Simulation, SimulationConfig, View};

const SECOND: Duration = Duration::from_secs(1);
const HISTORY_BYTES_MAX: usize = 2000;

fn start_simulation(history_bytes_max: usize) -> Simulation {
    let config = SimulationConfig {
        engine_count: 1,
        primary_count: 1,
        tab_count: 2,
        in_memory_probability: 0.0,
        history_bytes_max,
        ..SimulationConfig::default()
    };
    let mut simulation = Simulation::new(config, 1);
    simulation.wait_until_ready();
    simulation.writers.is_generating = true;
    simulation
}

fn subscribe_tabs(simulation: &mut Simulation) {
    for (team_id, tab) in (0..).zip(&mut simulation.tabs) {
        tab.subscribe([Query::Board, Query::Weights].map(|query| View { query, team_id, user_id: 0 }));
    }
}

#[test]
fn keep_no_history_of_rows_until_a_view_reads_their_input() {
    for history_bytes_max in [HISTORY_BYTES_MAX, 256 << 20] {
        let mut simulation = start_simulation(history_bytes_max);
        simulation.run_for(10 * SECOND);
        let metrics = simulation.cluster.engine_metrics.clone();
        assert!(metrics.history_bytes.get() == 0 && metrics.unmerged_bytes.get() > 0);

        let loaded_count = metrics.loaded_inputs.get();
        subscribe_tabs(&mut simulation);
        simulation.run_for(2 * SECOND);
        simulation.verify_convergence();
        assert!(metrics.history_bytes.get() > 0);
        assert_eq!(metrics.loaded_inputs.get(), loaded_count);
    }
}

#[test]
fn leave_changes_in_the_log_while_the_disk_is_full() {
    let mut simulation = start_simulation(HISTORY_BYTES_MAX);
    subscribe_tabs(&mut simulation);
    simulation.run_for(5 * SECOND);
    let disk = simulation.cluster.hosts[simulation.cluster.list_nodes(Role::Engine).start].disk.clone();
    let metrics = simulation.cluster.engine_metrics.clone();
    let loaded_count = metrics.loaded_inputs.get();
    disk.set_full(true);
    simulation.run_for(60 * SECOND);
    let unmerged_bytes = metrics.unmerged_bytes.get() as usize;
    assert!(metrics.paused_inputs.get() > 0 && unmerged_bytes < 5 * HISTORY_BYTES_MAX, "{unmerged_bytes}");

    disk.set_full(false);
    simulation.verify_convergence();
    assert_eq!(metrics.loaded_inputs.get(), loaded_count);
}
