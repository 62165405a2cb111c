//! Bugs that a seed found, each reduced to a scenario. A seed itself selects another run after any change to a message.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_primary::Request;
use livejoin_progress::Version;
use livejoin_simulation::{
    Column, Fault, Injector, Operation, Query, Simulation, SimulationConfig, Table, Variant, View, heal_faults,
    send_late_part,
};
use livejoin_test_network::Conditions;

const SECOND: Duration = Duration::from_secs(1);

/// Tab 0 shows issues, tab 1 users and tab 2 a board.
fn start_simulation(config: SimulationConfig) -> Simulation {
    let mut simulation = Simulation::new(SimulationConfig { tab_count: 3, ..config }, 1);
    for (tab, query) in simulation.tabs.iter_mut().zip([Query::IssueCounts, Query::Roster, Query::Board]) {
        tab.subscribe([View { query, team_id: 0, user_id: 0 }]);
    }
    simulation.wait_until_ready();
    run_load(&mut simulation, 2 * SECOND);
    simulation
}

fn run_load(simulation: &mut Simulation, duration: Duration) {
    simulation.writers.is_generating = true;
    simulation.run_for(duration);
    simulation.verify_convergence();
}

fn rewind_log(simulation: &mut Simulation, lag: u64) {
    let Version { timeline, position } = simulation.history.get_head().point.version;
    let position = position - lag;
    simulation.writers.send_control_request(&mut simulation.cluster, || Request::Rewind { timeline, position });
}

/// Restores the log while every node that has read it is down, so that only gateways and tabs know what it lost.
fn restore_backup_without_readers(simulation: &mut Simulation, injector: &mut Injector) {
    for node in simulation.cluster.list_nodes(Role::Primary).chain(simulation.cluster.list_nodes(Role::Engine)) {
        simulation.cluster.crash_process(node, false);
    }
    injector.inject_fault(simulation, Fault::RestoreBackup);
    heal_faults(simulation);
}

#[test]
fn repair_a_shard_whose_replicas_were_all_cut_off_from_the_leader() {
    let config = SimulationConfig { log_server_count: 5, retention: SECOND, ..SimulationConfig::default() };
    let mut simulation = start_simulation(config);
    // Servers 1 and 2 commit records whose parts the writer stores on the others, which hold all replicas of shard 3.
    for (voter, other) in [1, 2].into_iter().flat_map(|voter| [0, 3, 4].map(|other| (voter, other))) {
        simulation.cluster.network.block_directions([(voter, other), (other, voter)]);
    }
    let record_count = simulation.history.records.len();
    simulation.writers.is_generating = true;
    simulation.run_for(8 * SECOND);
    assert!(simulation.history.records.len() > record_count + 50);
    heal_faults(&mut simulation);
    simulation.verify_convergence();
}

#[test]
fn fork_a_restored_log_while_the_only_primary_is_loading() {
    let conditions = Conditions { delay_max: Duration::from_millis(40), ..Conditions::default() };
    let config = SimulationConfig { primary_count: 1, undo_bytes_max: 0, conditions, ..SimulationConfig::default() };
    let (mut simulation, mut injector) = (start_simulation(config), Injector::default());
    injector.take_backup(&mut simulation);
    rewind_log(&mut simulation, 20);
    let primary = simulation.cluster.list_nodes(Role::Primary).start;
    simulation.run_until_satisfied(|simulation| {
        (simulation.cluster.get_status(primary)["unloaded_stream_count"] == 0).then(|| "no reload".to_owned())
    });
    injector.inject_fault(&mut simulation, Fault::RestoreBackup);
    simulation.verify_convergence();
}

#[test]
fn fork_a_restored_log_whose_lost_timeline_only_the_writer_knows() {
    let config = SimulationConfig { undo_bytes_max: 0, ..SimulationConfig::default() };
    let (mut simulation, mut injector) = (start_simulation(config), Injector::default());
    injector.take_backup(&mut simulation);
    run_load(&mut simulation, SECOND);
    // No reader sees the fork: the others are down, and the restore precedes the feed of the writer's replica.
    let primaries = simulation.cluster.list_nodes(Role::Primary);
    let writer = primaries.clone().find(|&node| simulation.cluster.get_status(node)["state"] == "active").unwrap();
    for node in primaries.chain(simulation.cluster.list_nodes(Role::Engine)).filter(|&node| node != writer) {
        simulation.cluster.crash_process(node, false);
    }
    simulation.cluster.network.conditions.delay_max = Duration::from_millis(40);
    rewind_log(&mut simulation, 5);
    while simulation.cluster.get_status(writer)["state"] == "active" {
        assert!(simulation.get_time() < 30 * SECOND, "the primary did not start to reload its rows");
        simulation.run_for(Duration::from_millis(1));
    }
    injector.inject_fault(&mut simulation, Fault::RestoreBackup);
    heal_faults(&mut simulation);
    simulation.verify_convergence();
}

#[test]
fn fork_a_restored_log_whose_lost_timeline_only_gateways_know() {
    let (mut simulation, mut injector) = (start_simulation(SimulationConfig::default()), Injector::default());
    injector.take_backup(&mut simulation);
    rewind_log(&mut simulation, 5);
    run_load(&mut simulation, SECOND);
    restore_backup_without_readers(&mut simulation, &mut injector);
    simulation.verify_convergence();
    let records = simulation.history.list_record_ancestors(simulation.history.get_head_id());
    let timelines = Vec::from_iter(records.filter(|record| record.is_fork).map(|fork| fork.point.version.timeline));
    assert!(matches!(timelines[..], [(3..)]), "{timelines:?}");
}

#[test]
fn replace_an_application_that_a_restored_log_has_lost() {
    let (mut simulation, mut injector) = (start_simulation(SimulationConfig::default()), Injector::default());
    injector.take_backup(&mut simulation);
    let partition_count = simulation.cluster.config.partition_count;
    simulation
        .writers
        .send_control_request(&mut simulation.cluster, || Variant::ALL_CHANGES.create_deploy(partition_count));
    simulation.run_for(SECOND);
    restore_backup_without_readers(&mut simulation, &mut injector);
    run_load(&mut simulation, 5 * SECOND);
}

/// Commits one record that inserts and deletes an issue, and rewinds between the two.
fn rewind_inside_record_without_net_change(simulation: &mut Simulation) {
    let (record_count, version) = (simulation.history.records.len(), simulation.tabs[0].get_version());
    let insert = Operation::create_insert(Table::Issues, -1, &[(Column::TeamId, 0), (Column::Priority, 9)]);
    for operation in [insert, Operation::create_delete(Table::Issues, -1)] {
        simulation.writers.add_transaction(&mut simulation.history, vec![operation]);
    }
    simulation.run_for(SECOND);
    assert_eq!((simulation.history.records.len(), simulation.tabs[0].get_version()), (record_count + 1, version));
    rewind_log(simulation, 1);
    simulation.run_for(SECOND);
    heal_faults(simulation);
    simulation.verify_convergence();
    assert_eq!(simulation.history.get_head().point.version.timeline, 2);
    assert!(simulation.tabs.iter().all(|tab| tab.statistics.reset_counts.is_empty()));
}

#[test]
fn keep_a_result_whose_version_survives_a_rewind() {
    rewind_inside_record_without_net_change(&mut start_simulation(SimulationConfig::default()));
}

#[test]
fn resume_a_pending_subscription_whose_version_survives_a_rewind() {
    let mut simulation = start_simulation(SimulationConfig::default());
    simulation.tabs[0].subscribe([View { query: Query::Board, team_id: 0, user_id: 0 }]);
    simulation.verify_convergence();
    // The board stalls, so the `subscribe` of the next connection stays unanswered.
    let streams = [Table::Comments.get_stream(0, simulation.cluster.config.partition_count)];
    simulation.cluster.list_nodes(Role::Engine).for_each(|node| simulation.set_withheld_streams(node, &streams));
    let values = [(Column::TeamId, 0), (Column::IssueId, 0), (Column::Score, 1)];
    let insert = Operation::create_insert(Table::Comments, -1, &values);
    simulation.writers.add_transaction(&mut simulation.history, vec![insert]);
    simulation.run_for(SECOND);
    simulation.tabs[0].disconnect(&mut simulation.cluster);
    simulation.run_for(SECOND);
    assert_eq!(simulation.tabs[0].get_version(), None);
    rewind_inside_record_without_net_change(&mut simulation);
}

#[test]
fn reset_exactly_the_readers_of_a_stream_with_a_late_message() {
    let mut simulation = start_simulation(SimulationConfig::default());
    let stream = Table::Issues.get_stream(0, simulation.cluster.config.partition_count);
    simulation.cluster.list_nodes(Role::Engine).for_each(|node| send_late_part(&mut simulation, node, stream));
    simulation.run_for(SECOND);
    let reset_counts = simulation.tabs.iter().map(|tab| tab.statistics.reset_counts.get("FrontierViolation").copied());
    assert_eq!(reset_counts.collect::<Vec<_>>(), [Some(1), None, Some(1)]);
    simulation.verify_convergence();
}

#[test]
fn ignore_a_failure_of_a_view_below_the_version_of_the_connection() {
    let mut simulation = start_simulation(SimulationConfig::default());
    let (team_id, partition_count) = (100, simulation.cluster.config.partition_count);
    let engines = simulation.cluster.list_nodes(Role::Engine);
    let values = [(Column::TeamId, team_id), (Column::IssueId, 0), (Column::Score, 0)];
    simulation
        .writers
        .add_transaction(&mut simulation.history, vec![Operation::create_insert(Table::Comments, -1, &values)]);
    simulation.run_for(SECOND);
    // The engines stay at the division by zero, while tab 1 moves past its removal.
    let streams = [Table::Comments.get_stream(team_id, partition_count)];
    engines.clone().for_each(|node| simulation.set_withheld_streams(node, &streams));
    simulation.writers.add_transaction(&mut simulation.history, vec![Operation::create_delete(Table::Comments, -1)]);
    simulation.run_for(SECOND);
    simulation.tabs[1].request_sync(simulation.history.get_head().point.version);
    simulation.run_for(SECOND);
    simulation.tabs[1].subscribe([View { query: Query::Ratios, team_id, user_id: 0 }]);
    simulation.run_for(SECOND);
    engines.for_each(|node| simulation.set_withheld_streams(node, &[]));
    simulation.run_for(SECOND);
    assert_eq!((simulation.find_staleness(1), simulation.tabs[1].statistics.error_counts.len()), (None, 0));
}
