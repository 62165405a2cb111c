//! Rewinds to before a routing was complete. The tabs check every result and every reset. Times are simulated.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_primary::Request;
use livejoin_progress::Version;
use livejoin_simulation::{Column, Operation, Query, Simulation, SimulationConfig, Table, Variant, View};

const SECOND: Duration = Duration::from_secs(1);
const TEAM_COUNT: i64 = 3;

/// Unlike `verify_convergence`, this commits no random transaction, which could affect any tab.
fn sync_tabs(simulation: &mut Simulation) {
    let version = simulation.history.get_head().point.version;
    simulation.tabs.iter_mut().for_each(|tab| tab.request_sync(version));
    simulation.run_until_satisfied(|simulation| {
        (0..simulation.tabs.len()).find_map(|index| simulation.find_staleness(index))
    });
}

fn commit_operations(simulation: &mut Simulation, operations: impl IntoIterator<Item = Operation>) {
    simulation.writers.add_transaction(&mut simulation.history, operations.into_iter().collect());
    simulation.run_until_satisfied(|simulation| {
        (simulation.writers.get_pending_count() > 0).then(|| "the transaction is pending".to_owned())
    });
    sync_tabs(simulation);
}

fn deploy_variant(simulation: &mut Simulation, variant: Variant) {
    let partition_count = simulation.cluster.config.partition_count;
    simulation.writers.send_control_request(&mut simulation.cluster, || variant.create_deploy(partition_count));
    simulation.run_for(60 * SECOND);
}

fn create_comment(id: i64, issue_id: i64) -> Operation {
    let values = [(Column::TeamId, 0), (Column::IssueId, issue_id), (Column::Score, 1)];
    Operation::create_insert(Table::Comments, id, &values)
}

/// Deploys `Query::Inbox` with its routings, and subscribes one tab per team, whose result has one row.
/// Also returns the version before that deploy.
fn start_simulation(unread_comment_count: i64, resume_bytes_max: Option<usize>) -> (Simulation, Version) {
    let config = SimulationConfig {
        engine_count: 1,
        team_count: TEAM_COUNT,
        tab_count: TEAM_COUNT as usize,
        in_memory_probability: 0.0,
        resume_bytes_max,
        ..Default::default()
    };
    let mut simulation = Simulation::new(config, 1);
    simulation.wait_until_ready();
    deploy_variant(&mut simulation, Variant::ALL_CHANGES);
    let create_team_rows = |id| {
        let issue_values = [(Column::TeamId, id), (Column::AssigneeId, id), (Column::Priority, 1)];
        [
            Operation::create_insert(Table::Users, id, &[(Column::TeamId, id), (Column::Name, 1)]),
            Operation::create_insert(Table::Issues, id, &issue_values),
            create_comment(id, id),
        ]
    };
    // No tab reads the team `TEAM_COUNT`.
    commit_operations(&mut simulation, (0..=TEAM_COUNT).flat_map(create_team_rows));
    commit_operations(&mut simulation, (1..=unread_comment_count).map(|id| create_comment(-id, TEAM_COUNT)));
    let version = simulation.history.get_head().point.version;
    deploy_variant(&mut simulation, Variant::default());
    for (team_id, tab) in (0..).zip(&mut simulation.tabs) {
        tab.subscribe([View { query: Query::Inbox, team_id, user_id: 0 }]);
    }
    sync_tabs(&mut simulation);
    (simulation, version)
}

fn request_rewind(simulation: &mut Simulation, Version { timeline, position }: Version) {
    simulation.writers.send_control_request(&mut simulation.cluster, || Request::Rewind { timeline, position });
    simulation.run_until_satisfied(|simulation| {
        (simulation.history.get_head().point.version.timeline == timeline).then(|| "the rewind is pending".to_owned())
    });
}

/// Resumes all tabs after the routings have been rebuilt, and returns the number of resets per tab.
///
/// The rewind does not affect tab 0. It discards an insert for tab 1, and a delete for tab 2, whose empty result equals
/// that of the incomplete routing at the fork.
fn count_resets_after_rewind(resume_bytes_max: Option<usize>, has_bases: bool) -> Vec<u64> {
    let (mut simulation, fork) = start_simulation(200, resume_bytes_max);
    commit_operations(&mut simulation, [create_comment(100, 1), Operation::create_delete(Table::Comments, 2)]);
    for tab in &mut simulation.tabs {
        tab.offline_until = Duration::MAX;
        tab.disconnect(&mut simulation.cluster);
    }
    request_rewind(&mut simulation, fork);
    if !has_bases {
        // A base that is loaded after this change does not serve the fork.
        simulation.writers.add_transaction(&mut simulation.history, vec![create_comment(101, TEAM_COUNT)]);
        let engine = simulation.cluster.choose_node(Role::Engine);
        simulation.cluster.crash_process(engine, false);
        simulation.cluster.hosts[engine].disk = Default::default();
        simulation.run_for(5 * SECOND);
        simulation.cluster.start_process(engine).unwrap();
    }
    simulation.run_for(10 * SECOND);
    let view = View { query: Query::Inbox, team_id: 0, user_id: 0 };
    assert!(view.get_routing_position(simulation.history.get_head().deployment) > fork.position);
    simulation.tabs.iter_mut().for_each(|tab| tab.offline_until = Duration::ZERO);
    sync_tabs(&mut simulation);
    simulation.tabs.iter().map(|tab| tab.statistics.reset_counts.values().sum()).collect()
}

#[test]
fn reset_only_the_discarded_results_of_a_rebuilt_routing() {
    assert_eq!(count_resets_after_rewind(None, false), [0, 1, 1]);
    assert_eq!(count_resets_after_rewind(Some(1000), true), [0, 1, 1]);
}

#[test]
fn keep_a_surviving_result_of_a_rebuilt_routing_above_resume_bytes_max() {
    let reset_counts = count_resets_after_rewind(Some(1000), false);
    assert_eq!(reset_counts[1..], [1, 1]);
    assert_eq!(
        reset_counts[0], 0,
        "N761: a surviving result is reset if its rows from the log exceed resume_bytes_max"
    );
}

/// Returns the bytes that the engine loads until tab 0 has passed a rewind that discards none of its tables' rows.
fn measure_rewind_bytes(unread_comment_count: i64) -> u64 {
    let (mut simulation, fork) = start_simulation(unread_comment_count, None);
    commit_operations(&mut simulation, [Operation::create_insert(Table::Priorities, -1, &[(Column::Weight, 1)])]);
    let initial_byte_count = simulation.get_traffic(Role::Log, Role::Engine).byte_count;
    request_rewind(&mut simulation, fork);
    commit_operations(&mut simulation, [create_comment(100, 0)]);
    simulation.get_traffic(Role::Log, Role::Engine).byte_count - initial_byte_count
}

#[test]
#[should_panic(expected = "N761: a rewind to before a routing loads an unchanged table again")]
fn bound_the_rows_that_a_rewind_to_before_a_routing_loads() {
    let byte_counts = [100, 8000].map(measure_rewind_bytes);
    assert!(
        byte_counts[1] <= 2 * byte_counts[0],
        "N761: a rewind to before a routing loads an unchanged table again: {byte_counts:?} bytes"
    );
}

#[test]
fn keep_the_earlier_columns_of_a_routing_at_a_rewind_to_before_a_further_one() {
    let (mut simulation, _) = start_simulation(200, None);
    let view = View { query: Query::Inbox, team_id: 0, user_id: 0 };
    let Simulation { history, writers, cluster, .. } = &mut simulation;
    let (fork, routing_position) =
        (history.get_head().point.version, view.get_routing_position(history.get_head().deployment));
    writers.send_control_request(cluster, || {
        let mut source = Variant::default().create_source(4);
        let inbox = source.queries_sql.split("-- name: inbox").nth(1).unwrap().split(';').next().unwrap();
        source.queries_sql += &format!("\n-- name: teams{};", inbox.replacen("SELECT ", "SELECT c.team_id, ", 1));
        Request::Deploy { source, allowed_drops: Vec::new(), allow_breaking: true }
    });
    simulation.run_for(10 * SECOND);
    assert!(view.get_routing_position(simulation.history.get_head().deployment) > fork.position);

    request_rewind(&mut simulation, fork);
    let fork_record = simulation.history.records.iter().rfind(|record| record.is_fork).unwrap();
    let position = view.get_routing_position(fork_record.deployment);
    assert_eq!(position, routing_position, "N761: the unchanged query has lost its routing");
    commit_operations(&mut simulation, [create_comment(100, 0)]);
    simulation.verify_convergence();
}
