//! Views for which an engine has no memory.

use std::time::Duration;

use livejoin_cluster::{Priority, Reservation, Role};
use livejoin_simulation::{Query, Simulation, SimulationConfig, View};

use crate::list_view_counts;

const SECOND: Duration = Duration::from_secs(1);
const VIEW_COUNT: u64 = 4;

fn create_view(team_id: u64) -> View {
    View { query: Query::IssueCounts, team_id: team_id as i64, user_id: 0 }
}

/// Returns a cluster with one partition, whose only tab has a view that two engines maintain, and the serving engine.
fn start_cluster(engine_count: usize) -> (Simulation, usize) {
    let config =
        SimulationConfig { engine_count, gateway_count: 1, partition_count: 1, tab_count: 1, ..Default::default() };
    let mut simulation = Simulation::new(config, 1);
    simulation.tabs[0].subscribe([create_view(0)]);
    simulation.wait_until_ready();
    simulation.run_for(5 * SECOND);
    let engine_index = list_view_counts(&mut simulation).iter().position(|count| *count == 1).unwrap();
    let engine = simulation.cluster.list_nodes(Role::Engine).start + engine_index;
    (simulation, engine)
}

/// Leaves only `engine` no memory for `priority`.
fn exhaust_memory(simulation: &mut Simulation, engine: usize, priority: Priority) -> Reservation {
    let engine_index = engine - simulation.cluster.list_nodes(Role::Engine).start;
    simulation.cluster.exhaust_engine_memory(priority).swap_remove(engine_index)
}

#[test]
fn open_a_refused_view_on_the_other_replica() {
    let (mut simulation, engine) = start_cluster(2);
    let _reservation = exhaust_memory(&mut simulation, engine, Priority::Resume);
    simulation.tabs[0].subscribe((1..VIEW_COUNT).map(create_view));
    simulation.run_for(3 * SECOND);
    assert_eq!(simulation.find_staleness(0), None);
    let mut view_counts = list_view_counts(&mut simulation);
    view_counts.sort_unstable();
    assert_eq!(view_counts, [1, VIEW_COUNT - 1]);
}

#[test]
fn drain_an_engine_whose_views_get_no_standby() {
    let (mut simulation, engine) = start_cluster(2);
    let _reservations = simulation.cluster.exhaust_engine_memory(Priority::Cache);
    simulation.run_for(2 * SECOND);
    simulation.cluster.drain_process(engine);
    simulation.run_for(5 * SECOND);
    assert!(simulation.cluster.hosts[engine].process.is_none(), "J3: the engine is still draining");
    assert_eq!(simulation.find_staleness(0), None);
}

#[test]
fn drain_an_engine_whose_standbys_get_no_replacement() {
    let (mut simulation, serving_engine) = start_cluster(3);
    let engines = simulation.cluster.list_nodes(Role::Engine);
    for engine in engines.clone().filter(|engine| *engine != serving_engine) {
        let _reservations = simulation.cluster.exhaust_engine_memory(Priority::Standby);
        simulation.run_for(2 * SECOND);
        let start_count = simulation.cluster.hosts[engine].start_count;
        simulation.cluster.drain_process(engine);
        simulation.run_for(5 * SECOND);
        let host = &simulation.cluster.hosts[engine];
        assert!(host.process.is_none() || host.start_count > start_count, "J3: the engine is still draining");
    }
    assert_eq!(simulation.find_staleness(0), None);
}
