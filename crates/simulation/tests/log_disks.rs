//! Checks that are stricter than those of the random schedules: full disks stay full.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_simulation::{Query, Simulation, SimulationConfig, View, measure_delays};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn continue_without_an_operator_after_all_disks_have_filled() {
    for log_server_count in [3, 5] {
        let config = SimulationConfig { log_server_count, tab_count: 1, bursts_per_second: 50.0, ..Default::default() };
        let config =
            SimulationConfig { flush_bytes: 100_000, record_bytes_max: 20_000, retention: 10 * SECOND, ..config };
        let mut simulation = Simulation::new(config, 1);
        simulation.tabs[0].subscribe([View { query: Query::Board, team_id: 0, user_id: 0 }]);
        simulation.wait_until_ready();
        let log_nodes = simulation.cluster.list_nodes(Role::Log);
        simulation.cluster.hosts[log_nodes.clone()].iter().for_each(|host| host.disk.set_capacity(Some(260_000)));
        let delays = measure_delays(&mut simulation, 20 * SECOND);
        assert!(delays.commit > SECOND, "the disks of {log_server_count} servers never filled: {delays:?}");
        assert!(
            simulation.cluster.hosts[log_nodes].iter().all(|host| host.process.is_some()),
            "a log server has exited"
        );
        simulation.verify_convergence();
    }
}
