//! Which engine serves a partition, and when engines load the partitions that they gain.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_data::{PartitionId, StreamId, TableId};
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

#[test]
fn serve_from_the_other_replica_while_one_lacks_a_stream() {
    for engine_index in 0..2 {
        let config = SimulationConfig { engine_count: 2, partition_count: 1, team_count: 1, ..Default::default() };
        let mut simulation = Simulation::new(config, 1);
        simulation.tabs[0].subscribe([View { query: Query::Board, team_id: 0, user_id: 0 }]);
        simulation.wait_until_ready();
        simulation.writers.is_generating = true;
        simulation.run_for(Duration::from_secs(2));

        let engine = simulation.cluster.list_nodes(Role::Engine).nth(engine_index).unwrap();
        let streams: Vec<_> = (0..8).map(|id| StreamId { table: TableId(id), partition: PartitionId(0) }).collect();
        simulation.set_withheld_streams(engine, &streams);
        simulation.run_for(Duration::from_millis(1500));
        simulation.writers.is_generating = false;
        simulation.run_for(Duration::from_millis(500));
        assert_eq!(simulation.find_staleness(0), None, "engine {engine_index}");
    }
}
