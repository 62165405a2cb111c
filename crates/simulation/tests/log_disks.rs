//! Checks that are stricter than those of the random schedules: full disks stay full, and a version names one record.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_simulation::{Fault, Injector, Query, Simulation, SimulationConfig, View, heal_faults, measure_delays};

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

#[test]
#[should_panic(expected = "A16: a version names two records after an unannounced restore of all disks")]
fn reuse_no_version_after_an_unannounced_restore() {
    let mut simulation = Simulation::new(SimulationConfig { tab_count: 1, ..SimulationConfig::default() }, 1);
    let mut injector = Injector::default();
    simulation.wait_until_ready();
    injector.take_backup(&mut simulation);
    simulation.verify_convergence();
    let lost_version = simulation.history.get_head().point.version;
    (0..simulation.cluster.hosts.len()).for_each(|node| simulation.cluster.crash_process(node, false));
    injector.inject_fault(&mut simulation, Fault::RestoreBackup);
    heal_faults(&mut simulation);
    simulation.verify_convergence();
    let record_count = simulation.history.find_records(lost_version).len();
    assert_eq!(record_count, 1, "A16: a version names two records after an unannounced restore of all disks");
}
