//! When engines load the partitions that they gain.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_simulation::{Query, Simulation, SimulationConfig, View};

#[test]
fn load_gained_partitions_only_after_the_failover() {
    let config = SimulationConfig { partition_count: 32, team_count: 24, tab_count: 24, ..SimulationConfig::default() };
    let mut simulation = Simulation::new(config, 1);
    for (team_id, tab) in (0..).zip(&mut simulation.tabs) {
        tab.subscribe([View { query: Query::Roster, team_id, user_id: 0 }]);
    }
    simulation.wait_until_ready();
    simulation.writers.is_generating = true;
    simulation.run_for(Duration::from_secs(3));
    simulation.verify_convergence();

    let mut engines = simulation.cluster.list_nodes(Role::Engine);
    simulation.cluster.crash_process(engines.next().unwrap(), false);
    let list_readiness = |simulation: &mut Simulation| -> Vec<bool> {
        engines.clone().map(|node| simulation.cluster.is_ready(node)).collect()
    };
    simulation.writers.is_generating = true;
    simulation.run_for(Duration::from_secs(2));
    simulation.writers.is_generating = false;
    simulation.run_for(Duration::from_secs(1));
    assert_eq!((0..simulation.tabs.len()).find_map(|tab| simulation.find_staleness(tab)), None);
    assert_eq!(list_readiness(&mut simulation), [false, false]);
    simulation.run_for(Duration::from_secs(4));
    assert_eq!(list_readiness(&mut simulation), [true, true]);
}
