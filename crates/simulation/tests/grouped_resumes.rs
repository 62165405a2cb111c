//! Tabs that resume together from before an engine's history in memory. Times are simulated.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_simulation::{Column, Operation, Query, Simulation, SimulationConfig, Table, View, heal_faults};

const SECOND: Duration = Duration::from_secs(1);

fn insert_issues(simulation: &mut Simulation, ids: std::ops::Range<i64>, team_id: i64) {
    let create_issue =
        |id: i64| Operation::create_insert(Table::Issues, -id, &[(Column::TeamId, team_id), (Column::Priority, 1)]);
    simulation.writers.add_transaction(&mut simulation.history, ids.map(create_issue).collect());
    simulation.run_for(SECOND);
}

fn disconnect_tab(simulation: &mut Simulation, tab_index: usize) {
    simulation.tabs[tab_index].offline_until = Duration::MAX;
    simulation.tabs[tab_index].disconnect(&mut simulation.cluster);
}

#[test]
fn resume_beside_a_token_without_a_base() {
    let config = SimulationConfig {
        engine_count: 1,
        gateway_count: 1,
        in_memory_probability: 0.0,
        partition_count: 1,
        team_count: 1,
        tab_count: 2,
        resume_bytes_max: Some(1000),
        ..Default::default()
    };
    let mut simulation = Simulation::new(config, 2);
    simulation.wait_until_ready();
    insert_issues(&mut simulation, 1..200, 7);
    for tab in &mut simulation.tabs {
        tab.subscribe([View { query: Query::IssueCounts, team_id: 0, user_id: 0 }]);
    }
    simulation.verify_convergence();
    disconnect_tab(&mut simulation, 0);
    insert_issues(&mut simulation, 1000..1001, 0);

    // The engine's oldest base is above the first tab's version.
    let engine = simulation.cluster.list_nodes(Role::Engine).start;
    simulation.cluster.crash_process(engine, false);
    simulation.cluster.hosts[engine].disk = Default::default();
    heal_faults(&mut simulation);
    disconnect_tab(&mut simulation, 0);
    simulation.run_for(10 * SECOND);
    disconnect_tab(&mut simulation, 1);
    insert_issues(&mut simulation, 1001..1002, 0);
    simulation.run_for(150 * SECOND);

    // The engine receives both fetches in one poll.
    simulation.cluster.hosts[engine].is_paused = true;
    simulation.tabs.iter_mut().for_each(|tab| tab.offline_until = Duration::ZERO);
    simulation.run_for(SECOND / 4);
    simulation.cluster.hosts[engine].is_paused = false;
    simulation.verify_convergence();
    assert_eq!(simulation.cluster.engine_metrics.log_resumes.get(), 2);
    let is_reset = [0, 1].map(|tab_index| !simulation.tabs[tab_index].statistics.reset_counts.is_empty());
    assert_eq!(is_reset, [false, false]);
}
