//! Engines and a standby primary that lag while log servers restart. They must continue without loading rows.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_log::MemoryDisk;
use livejoin_simulation::{Query, Simulation, SimulationConfig, View};

const SECOND: Duration = Duration::from_secs(1);

/// Commits until the log has trimmed its first records, so that an empty server receives a snapshot.
fn start_simulation() -> Simulation {
    let config = SimulationConfig { primary_count: 2, engine_count: 3, tab_count: 1, ..Default::default() };
    let config = SimulationConfig { bursts_per_second: 50.0, flush_bytes: 3000, retention: 20 * SECOND, ..config };
    let mut simulation = Simulation::new(config, 1);
    simulation.tabs[0].subscribe([View { query: Query::Board, team_id: 0, user_id: 0 }]);
    simulation.wait_until_ready();
    simulation.writers.is_generating = true;
    simulation.run_for(35 * SECOND);
    simulation
}

fn count_loaded_bytes(simulation: &Simulation) -> u64 {
    simulation.cluster.hosts.iter().map(|host| host.log_metrics.loaded_bytes.get()).sum()
}

/// Partitions the engines and the standby from the log while `log_nodes` restart in turn.
fn check_restarts_without_reload(simulation: &mut Simulation, log_nodes: &[usize], is_disk_erased: bool) {
    let cluster = &mut simulation.cluster;
    let standby = cluster.list_nodes(Role::Primary).find(|node| cluster.get_status(*node)["state"] == "standby");
    let (readers, servers) =
        (cluster.list_nodes(Role::Engine).chain([standby.unwrap()]), cluster.list_nodes(Role::Log));
    cluster.network.block_directions(readers.flat_map(|reader| servers.clone().map(move |server| (server, reader))));
    for &node in log_nodes {
        simulation.run_for(3 * SECOND);
        simulation.cluster.crash_process(node, false);
        if is_disk_erased {
            simulation.cluster.hosts[node].disk = MemoryDisk::default();
        }
        simulation.cluster.start_process(node).unwrap();
    }
    simulation.run_for(3 * SECOND);
    let expected_bytes = count_loaded_bytes(simulation);
    simulation.cluster.network.heal_partitions();
    simulation.run_for(3 * SECOND);
    simulation.verify_convergence();
    assert_eq!(count_loaded_bytes(simulation), expected_bytes);
}

#[test]
fn continue_lagging_feeds_after_a_rolling_restart() {
    check_restarts_without_reload(&mut start_simulation(), &[0, 1, 2], false);
}

#[test]
fn continue_lagging_feeds_on_another_server_than_a_rebuilt_one() {
    (0..3).for_each(|node| check_restarts_without_reload(&mut start_simulation(), &[node], true));
}
