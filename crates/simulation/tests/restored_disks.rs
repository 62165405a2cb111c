//! All nodes stop, and the log's disks return to older copies without an announcement.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_primary::Request;
use livejoin_simulation::{
    Column, Fault, Injector, Operation, Query, Simulation, SimulationConfig, Table, Variant, View, heal_faults,
};

fn crash_all_nodes(simulation: &mut Simulation) {
    (0..simulation.cluster.hosts.len()).for_each(|node| simulation.cluster.crash_process(node, false));
}

fn restore_disks(simulation: &mut Simulation, injector: &mut Injector) {
    crash_all_nodes(simulation);
    injector.inject_fault(simulation, Fault::RestoreBackup);
    heal_faults(simulation);
}

fn start_simulation() -> (Simulation, Injector) {
    let mut simulation = Simulation::new(SimulationConfig { tab_count: 1, ..SimulationConfig::default() }, 1);
    let mut injector = Injector::default();
    simulation.wait_until_ready();
    injector.take_backup(&mut simulation);
    (simulation, injector)
}

fn insert_issue(simulation: &mut Simulation, id: i64) {
    let insert = Operation::create_insert(Table::Issues, id, &[(Column::TeamId, 0), (Column::Priority, 1)]);
    simulation.writers.add_transaction(&mut simulation.history, vec![insert]);
    simulation.run_for(Duration::from_secs(5));
}

#[test]
fn reuse_no_version_after_an_unannounced_restore() {
    let (mut simulation, mut injector) = start_simulation();
    for _ in 0..3 {
        simulation.verify_convergence();
        let lost_version = simulation.history.get_head().point.version;
        restore_disks(&mut simulation, &mut injector);
        simulation.verify_convergence();
        assert_eq!(simulation.history.find_records(lost_version).len(), 1);
        assert!(simulation.history.get_head().point.version > lost_version);
    }
}

/// The running readers request a fork after each restore, and the second restore follows the first fork at once.
#[test]
fn reuse_no_timeline_after_two_restores_in_quick_succession() {
    let (mut simulation, mut injector) = start_simulation();
    insert_issue(&mut simulation, -1);
    let timelines = [(); 3].map(|()| {
        injector.inject_fault(&mut simulation, Fault::RestoreBackup);
        let deadline = simulation.get_time() + Duration::from_secs(10);
        while simulation.history.get_head().point.version.timeline == 1 {
            assert!(simulation.get_time() < deadline, "the log does not fork");
            simulation.run_for(Duration::from_millis(10));
        }
        simulation.history.get_head().point.version.timeline
    });
    assert!(timelines.is_sorted_by(|earlier, later| earlier < later), "{timelines:?}");
    simulation.verify_convergence();
}

#[test]
fn reset_a_tab_only_if_it_shows_a_lost_commit() {
    for is_restored in [false, true] {
        let (mut simulation, mut injector) = start_simulation();
        simulation.tabs[0].subscribe([View { query: Query::IssueCounts, team_id: 0, user_id: 0 }]);
        insert_issue(&mut simulation, -1);
        simulation.tabs[0].offline_until = Duration::MAX;
        if is_restored {
            restore_disks(&mut simulation, &mut injector);
        } else {
            crash_all_nodes(&mut simulation);
            heal_faults(&mut simulation);
        }
        insert_issue(&mut simulation, -2);
        simulation.tabs[0].offline_until = Duration::ZERO;
        simulation.verify_convergence();
        assert_eq!(simulation.history.get_head().point.version.timeline, 1);
        let reasons = Vec::from_iter(simulation.tabs[0].statistics.reset_counts.keys());
        assert_eq!(reasons, Vec::from_iter(is_restored.then_some("Rewind")));
    }
}

#[test]
fn answer_a_resume_whose_timeline_and_query_are_lost() {
    let (mut simulation, mut injector) = start_simulation();
    let partition_count = simulation.cluster.config.partition_count;
    let create_requests: [&dyn Fn() -> Request; 2] =
        [&|| Request::Rewind { timeline: 1, position: 0 }, &|| Variant::ALL_CHANGES.create_deploy(partition_count)];
    for create_request in create_requests {
        simulation.writers.send_control_request(&mut simulation.cluster, create_request);
        simulation.run_for(Duration::from_secs(2));
    }
    simulation.tabs[0].subscribe([Query::IssueCounts, Query::Overdue].map(|query| View {
        query,
        team_id: 0,
        user_id: 0,
    }));
    simulation.run_for(Duration::from_secs(2));
    assert_eq!(simulation.tabs[0].get_version().unwrap().timeline, 2);
    restore_disks(&mut simulation, &mut injector);
    simulation.verify_convergence();
    assert_eq!(simulation.tabs[0].statistics.error_counts["unknown_query"], 1);
}

#[test]
fn reset_a_tab_at_a_higher_version_before_the_first_commit_after_a_restore() {
    let (mut simulation, mut injector) = start_simulation();
    simulation.tabs[0].subscribe([View { query: Query::IssueCounts, team_id: 0, user_id: 0 }]);
    insert_issue(&mut simulation, -1);
    let lost_version = simulation.tabs[0].get_version();
    restore_disks(&mut simulation, &mut injector);
    simulation.run_for(Duration::from_secs(5));
    assert!(simulation.tabs[0].get_version() > lost_version);
    assert_eq!(Vec::from_iter(simulation.tabs[0].statistics.reset_counts.keys()), ["Rewind"]);
}

#[test]
fn lower_no_version_after_a_restore_while_no_primary_runs() {
    let (mut simulation, mut injector) = start_simulation();
    simulation.tabs[0].subscribe([View { query: Query::IssueCounts, team_id: 0, user_id: 0 }]);
    insert_issue(&mut simulation, -1);
    let lost_version = simulation.tabs[0].get_version();
    restore_disks(&mut simulation, &mut injector);
    simulation.cluster.list_nodes(Role::Primary).for_each(|node| simulation.cluster.crash_process(node, false));
    simulation.run_for(Duration::from_secs(20));
    assert!(simulation.tabs[0].statistics.reset_counts.is_empty());
    simulation.cluster.list_nodes(Role::Primary).for_each(|node| simulation.cluster.start_process(node).unwrap());
    simulation.run_for(Duration::from_secs(5));
    assert!(simulation.tabs[0].get_version() > lost_version);
    assert_eq!(Vec::from_iter(simulation.tabs[0].statistics.reset_counts.keys()), ["Rewind"]);
}

#[test]
fn reset_a_large_unchanged_result_whose_lost_version_has_expired() {
    let retention = Duration::from_secs(1);
    let config = SimulationConfig { tab_count: 1, retention, slice_rows_max: Some(4), ..SimulationConfig::default() };
    let (mut simulation, mut injector) = (Simulation::new(config, 1), Injector::default());
    simulation.wait_until_ready();
    let create_issue = |id| Operation::create_insert(Table::Issues, id, &[(Column::TeamId, 0), (Column::Priority, 1)]);
    simulation.writers.add_transaction(&mut simulation.history, (-30..-10).map(create_issue).collect());
    simulation.tabs[0].subscribe([View { query: Query::Triage, team_id: 1, user_id: 0 }]);
    simulation.verify_convergence();
    injector.take_backup(&mut simulation);
    // A comment without an issue advances the version, and leaves the result unchanged.
    let insert_comment = |simulation: &mut Simulation, id| {
        let insert = Operation::create_insert(
            Table::Comments,
            id,
            &[(Column::TeamId, 0), (Column::IssueId, -1), (Column::Score, 1)],
        );
        simulation.writers.add_transaction(&mut simulation.history, vec![insert]);
        simulation.run_for(Duration::from_secs(5));
    };
    insert_comment(&mut simulation, -1);
    let lost_version = simulation.history.get_head().point.version;
    simulation.tabs[0].request_sync(lost_version);
    simulation.run_until_satisfied(|it| it.find_staleness(0));
    simulation.tabs[0].offline_until = Duration::MAX;
    restore_disks(&mut simulation, &mut injector);
    insert_comment(&mut simulation, -2);
    // The result changes and returns, so that the engines' current rows do not prove the past result.
    insert_issue(&mut simulation, -2);
    simulation.writers.add_transaction(&mut simulation.history, vec![Operation::create_delete(Table::Issues, -2)]);
    simulation.run_for(Duration::from_secs(5));
    for node in simulation.cluster.list_nodes(Role::Engine) {
        simulation.cluster.crash_process(node, false);
        simulation.cluster.hosts[node].disk = Default::default();
    }
    heal_faults(&mut simulation);
    simulation.tabs[0].offline_until = Duration::ZERO;
    simulation.run_until_satisfied(|it| it.find_staleness(0));
    assert_eq!(Vec::from_iter(simulation.tabs[0].statistics.reset_counts.keys()), ["Expired"]);
}

/// The engine merges both inserts into its base after the first rewind, and before it merges their inverse.
#[test]
fn rewind_exactly_after_a_restore_has_undone_a_deeper_rewind() {
    let config = SimulationConfig { tab_count: 1, engine_count: 1, in_memory_probability: 0.0, ..Default::default() };
    let (mut simulation, mut injector) = (Simulation::new(config, 1), Injector::default());
    simulation.wait_until_ready();
    simulation.tabs[0].subscribe([View { query: Query::IssueCounts, team_id: 0, user_id: 0 }]);
    let positions = [-1, -2, -3].map(|id| {
        insert_issue(&mut simulation, id);
        simulation.history.get_head().point.version.position
    });
    injector.take_backup(&mut simulation);
    let rewind_to = |simulation: &mut Simulation, position| {
        simulation.writers.send_control_request(&mut simulation.cluster, || Request::Rewind { timeline: 1, position });
    };
    simulation.run_for(Duration::from_secs(40));
    rewind_to(&mut simulation, positions[0]);
    simulation.run_for(Duration::from_secs(70));
    restore_disks(&mut simulation, &mut injector);
    simulation.run_for(Duration::from_secs(5));
    rewind_to(&mut simulation, positions[1]);
    simulation.run_for(Duration::from_secs(5));
    assert!(simulation.history.get_head().point.version.timeline > 2);
    simulation.verify_convergence();
}
