//! The delay of unchanged queries during deploys. Slow links replace millions of rows. Times are simulated.

use std::time::Duration;

use livejoin_cluster::{Node, Role};
use livejoin_primary::Request;
use livejoin_progress::Version;
use livejoin_protocol::client::StaleCause;
use livejoin_simulation::{
    Column, Fault, Injector, Operation, Process, Query, Simulation, SimulationConfig, Table, Upstream, Variant, View,
    heal_faults,
};
use livejoin_test_network::LinkLimits;

const SECOND: Duration = Duration::from_secs(1);
const DELIVERY_DELAY_MAX: Duration = Duration::from_secs(2);
/// Makes a load of the issues take several times `DELIVERY_DELAY_MAX`.
const LINK_LIMITS: LinkLimits = LinkLimits { bytes_per_second: 24_000, extra_delay: Duration::ZERO };

fn create_issue(id: i64, team_id: i64) -> Operation {
    Operation::create_insert(Table::Issues, -id, &[(Column::TeamId, team_id), (Column::Priority, 1)])
}

/// Commits an issue of the tab's team, and returns the time until the tab shows it.
fn measure_delivery(simulation: &mut Simulation, id: i64) -> Duration {
    simulation.writers.add_transaction(&mut simulation.history, vec![create_issue(id, 0)]);
    simulation
        .run_until_satisfied(|it| (it.writers.get_pending_count() > 0).then(|| "the insert is pending".to_owned()));
    let committed_at = simulation.get_time();
    simulation.run_until_satisfied(|it| it.find_staleness(0));
    simulation.get_time() - committed_at
}

/// Subscribes one tab to a query that no deploy changes, in a partition with many issues of another team.
fn start_simulation(engine_count: usize, in_memory_probability: f64, seed: u64) -> Simulation {
    let config = SimulationConfig {
        engine_count,
        in_memory_probability,
        partition_count: 1,
        team_count: 1,
        tab_count: 1,
        slice_rows_max: Some(1024),
        ..Default::default()
    };
    let mut simulation = Simulation::new(config, seed);
    simulation.wait_until_ready();
    simulation.writers.add_transaction(&mut simulation.history, (1..=8000).map(|id| create_issue(id, 7)).collect());
    simulation.tabs[0].subscribe([View { query: Query::IssueCounts, team_id: 0, user_id: 0 }]);
    simulation.run_for(5 * SECOND);
    simulation.verify_convergence();
    for node in simulation.cluster.list_nodes(Role::Engine) {
        simulation.cluster.network.limit_links(node, LINK_LIMITS);
    }
    simulation
}

#[test]
fn deliver_to_unchanged_queries_while_a_further_column_is_loaded() {
    for (seed, (engine_count, in_memory_probability)) in (1..).zip([(1, 0.0), (1, 1.0), (2, 0.0), (2, 1.0)]) {
        let mut simulation = start_simulation(engine_count, in_memory_probability, seed);
        simulation.writers.send_control_request(&mut simulation.cluster, || Variant::ALL_CHANGES.create_deploy(1));
        for id in 10_000..10_030 {
            let delay = measure_delivery(&mut simulation, id);
            assert!(delay <= DELIVERY_DELAY_MAX, "seed {seed}: a delivery to an unchanged query took {delay:?}");
            simulation.run_for(SECOND / 2);
        }

        // This query reads the further column, of the rows that were committed during the load too.
        simulation.tabs[0].subscribe([View { query: Query::Board, team_id: 0, user_id: 0 }]);
        simulation.verify_convergence();
    }
}

#[test]
fn keep_results_exact_after_a_fault_during_the_load_of_a_further_column() {
    let faults = [Fault::Rewind, Fault::Deploy, Fault::WithholdStreams, Fault::DegradeEngineDisk];
    for (seed, fault) in (0..).zip(faults.iter().flat_map(|fault| [*fault; 2])) {
        let mut simulation = start_simulation(1, (seed % 2) as f64, seed);
        simulation.writers.is_generating = true;
        simulation.run_for(SECOND / 2);
        simulation.writers.send_control_request(&mut simulation.cluster, || Variant::ALL_CHANGES.create_deploy(1));
        let mut injector = Injector::default();
        for _ in 0..2 {
            simulation.run_for(SECOND);
            injector.inject_fault(&mut simulation, fault);
        }
        simulation.tabs[0].subscribe([View { query: Query::Board, team_id: 0, user_id: 0 }]);
        simulation.run_for(SECOND);
        heal_faults(&mut simulation);
        simulation.verify_convergence();
    }
}

/// While the engine loads a further column, discards one commit and adds others. Returns once it has applied the replacement.
fn rewind_during_replacement(simulation: &mut Simulation) {
    let metrics = simulation.cluster.engine_metrics.clone();
    let loaded_count = metrics.loaded_inputs.get();
    deploy_further_column(simulation);
    simulation.run_for(SECOND / 2);
    let Version { timeline, position } = simulation.history.get_head().point.version;
    commit_operations(simulation, vec![create_issue(10_000, 0)]);
    simulation.run_for(SECOND / 5);
    simulation.writers.send_control_request(&mut simulation.cluster, || Request::Rewind { timeline, position });
    for id in 10_001..10_005 {
        simulation.run_for(SECOND / 5);
        commit_operations(simulation, vec![create_issue(id, 0)]);
    }
    simulation.run_for(SECOND / 5);
    assert_eq!(simulation.history.get_head().point.version.timeline, timeline + 1);
    assert_eq!(metrics.loaded_inputs.get(), loaded_count, "the load ended before the last commit");
    simulation.run_until_satisfied(|_| (metrics.loaded_inputs.get() == loaded_count).then(|| "no replacement".into()));
}

#[test]
fn apply_a_rewind_before_the_later_records_of_a_replacement() {
    for in_memory_probability in [0.0, 1.0] {
        let mut simulation = start_simulation(1, in_memory_probability, 1);
        rewind_during_replacement(&mut simulation);
        simulation.verify_convergence();
        assert_eq!(simulation.cluster.engine_metrics.reader.frontier_violations.get(), 0);
    }
}

#[test]
fn restart_with_the_records_that_followed_a_rewind_during_a_replacement() {
    let mut simulation = start_simulation(1, 0.0, 1);
    rewind_during_replacement(&mut simulation);
    commit_operations(&mut simulation, vec![create_issue(20_000, 0)]);
    // The engine writes this commit to its journal.
    simulation.run_for(2 * SECOND);
    simulation.cluster.crash_process(simulation.cluster.list_nodes(Role::Engine).start, false);
    heal_faults(&mut simulation);
    simulation.verify_convergence();
    assert!(simulation.cluster.engine_metrics.adopted_bases.get() > 0);
}

/// Deploys `batch_size` unrelated changes at once, more often than one engine's lag, and rewinds to the head if `has_forks`.
/// Returns the longest time for which a tab had no update while `is_counted` held for its stale cause.
fn measure_stall_under_frequent_deploys(
    batch_size: usize,
    has_forks: bool,
    is_counted: fn(Option<StaleCause>) -> bool,
) -> Duration {
    measure_stall_with_lagging_engines(1, batch_size, has_forks, is_counted)
}

fn measure_stall_with_lagging_engines(
    lagging_count: usize,
    batch_size: usize,
    has_forks: bool,
    is_counted: fn(Option<StaleCause>) -> bool,
) -> Duration {
    let config = SimulationConfig { engine_count: 2, gateway_count: 1, tab_count: 4, ..Default::default() };
    let mut simulation = Simulation::new(config, 1);
    for (team_id, tab) in (0..).zip(&mut simulation.tabs) {
        tab.subscribe([View { query: Query::IssueCounts, team_id, user_id: 0 }]);
    }
    simulation.wait_until_ready();
    simulation.writers.is_generating = true;
    simulation.run_for(3 * SECOND);
    let engine = simulation.cluster.list_nodes(Role::Engine).start;
    // Each step is too short for the gateway to give up a link.
    for delay_ms in (50..=250).step_by(50) {
        let limits = LinkLimits { bytes_per_second: u32::MAX, extra_delay: Duration::from_millis(delay_ms) };
        (engine..engine + lagging_count).for_each(|node| simulation.cluster.network.limit_links(node, limits));
        simulation.run_for(SECOND / 2);
    }
    let mut updates = vec![(None, Duration::ZERO); simulation.tabs.len()];
    let mut stall_max = Duration::ZERO;
    for batch_index in 0..50 {
        // The faster engine reads the whole batch in one poll, and reports it in one context.
        simulation.cluster.hosts[engine + 1].is_paused = batch_size > 1;
        if has_forks {
            let Version { timeline, position } = simulation.history.get_head().point.version;
            simulation.writers.send_control_request(&mut simulation.cluster, || Request::Rewind { timeline, position });
        }
        for deploy_number in batch_index * batch_size..(batch_index + 1) * batch_size {
            simulation.writers.send_control_request(&mut simulation.cluster, || {
                let mut source = Variant::default().create_source(4);
                source.queries_sql += &format!("\n-- name: added\nSELECT {deploy_number} AS number;");
                Request::Deploy { source, allowed_drops: Vec::new(), allow_breaking: true }
            });
        }
        simulation.run_for(SECOND / 12);
        simulation.cluster.hosts[engine + 1].is_paused = false;
        simulation.run_for(SECOND / 60);
        let now = simulation.get_time();
        for (tab, (version, updated_at)) in simulation.tabs.iter().zip(&mut updates) {
            if std::mem::replace(version, tab.get_version()) != *version {
                *updated_at = now;
            }
            if is_counted(tab.get_stale_cause()) {
                stall_max = stall_max.max(now - *updated_at);
            }
        }
    }
    stall_max
}

#[test]
fn report_a_tab_as_stale_while_frequent_deploys_stall_it() {
    let stall = measure_stall_under_frequent_deploys(2, true, |cause| cause.is_none());
    assert!(stall <= DELIVERY_DELAY_MAX + SECOND / 2, "a tab had no update for {stall:?}, and was not stale");
}

#[test]
fn deliver_while_deploys_are_more_frequent_than_the_lag_of_an_engine() {
    let stall = measure_stall_under_frequent_deploys(1, false, |_| true);
    assert!(stall <= DELIVERY_DELAY_MAX + SECOND / 2, "a tab had no update for {stall:?}");
}

#[test]
fn deliver_while_frequent_deploys_arrive_in_pairs() {
    let stall = measure_stall_under_frequent_deploys(2, false, |_| true);
    assert!(stall <= DELIVERY_DELAY_MAX + SECOND / 2, "a tab had no update for {stall:?}");
}

#[test]
#[should_panic(expected = "Q: frequent forks stall the tabs of two lagging engines")]
fn deliver_while_forks_are_more_frequent_than_the_lag_of_both_engines() {
    let stall = measure_stall_with_lagging_engines(2, 2, true, |_| true);
    assert!(
        stall <= DELIVERY_DELAY_MAX + SECOND / 2,
        "Q: frequent forks stall the tabs of two lagging engines: {stall:?}"
    );
}

#[test]
fn deliver_while_forks_are_more_frequent_than_the_lag_of_an_engine() {
    let stall = measure_stall_under_frequent_deploys(2, true, |_| true);
    assert!(
        stall <= DELIVERY_DELAY_MAX + SECOND / 2,
        "Q: frequent forks stall the tabs of a lagging engine: {stall:?}"
    );
}

/// Subscribes one tab to a query that no deploy changes, on an engine whose bases hold `issue_count` issues of another team.
fn start_with_stored_issues(upstream: Upstream, issue_count: i64) -> Simulation {
    let config = SimulationConfig {
        upstream,
        engine_count: 1,
        primary_count: 1,
        in_memory_probability: 0.0,
        partition_count: 1,
        team_count: 1,
        tab_count: 1,
        resume_bytes_max: Some(1000),
        ..Default::default()
    };
    let mut simulation = Simulation::new(config, 2);
    simulation.wait_until_ready();
    commit_operations(&mut simulation, (1..=issue_count).map(|id| create_issue(id, 7)).collect());
    simulation.verify_convergence();
    let node = simulation.cluster.list_nodes(Role::Engine).start;
    simulation.cluster.crash_process(node, false);
    simulation.cluster.hosts[node].disk = Default::default();
    heal_faults(&mut simulation);
    simulation.tabs[0].subscribe([View { query: Query::IssueCounts, team_id: 0, user_id: 0 }]);
    simulation.verify_convergence();
    simulation
}

fn commit_operations(simulation: &mut Simulation, operations: Vec<Operation>) {
    match simulation.cluster.config.upstream {
        Upstream::Primary => simulation.writers.add_transaction(&mut simulation.history, operations),
        Upstream::Postgres => simulation.cluster.postgres.commit_operations(&operations),
    }
}

/// A PostgreSQL source copies the issues for this deploy.
fn deploy_further_column(simulation: &mut Simulation) {
    let node = simulation.cluster.list_nodes(Role::Primary).start;
    match simulation.cluster.access_process(node) {
        Some((Process::Source(process), endpoint)) => {
            process.source.request_deploy(&endpoint, Variant::ALL_CHANGES.create_upstream_source(1));
        }
        _ => simulation.writers.send_control_request(&mut simulation.cluster, || Variant::ALL_CHANGES.create_deploy(1)),
    }
}

fn check_resume_across_further_column(upstream: Upstream, has_restart: bool) {
    let mut simulation = start_with_stored_issues(upstream, 200);
    simulation.tabs[0].offline_until = Duration::MAX;
    simulation.tabs[0].disconnect(&mut simulation.cluster);
    commit_operations(&mut simulation, vec![create_issue(10_000, 0)]);
    simulation.run_for(SECOND);
    deploy_further_column(&mut simulation);
    // This exceeds the lease of a replaced table.
    simulation.run_for(60 * SECOND);
    if has_restart {
        simulation.cluster.crash_process(simulation.cluster.list_nodes(Role::Engine).start, false);
        heal_faults(&mut simulation);
    }
    simulation.tabs[0].offline_until = Duration::ZERO;
    simulation.verify_convergence();
    assert_eq!(simulation.cluster.engine_metrics.log_resumes.get(), 1);
    let reset_counts = &simulation.tabs[0].statistics.reset_counts;
    assert!(reset_counts.is_empty(), "N524: a resume across a further column is reset: {reset_counts:?}");
}

#[test]
fn resume_above_resume_bytes_max_across_the_load_of_a_further_column() {
    check_resume_across_further_column(Upstream::Primary, false);
}

#[test]
fn resume_above_resume_bytes_max_across_a_further_column_and_a_restart() {
    check_resume_across_further_column(Upstream::Primary, true);
}

#[test]
fn resume_above_resume_bytes_max_across_the_copy_of_a_table() {
    check_resume_across_further_column(Upstream::Postgres, false);
}

/// Restarts the engine with a limit of 2,000 bytes on the changes after a base.
fn limit_changes_after_base(simulation: &mut Simulation) {
    simulation.cluster.config.pending_bytes_max = 2000;
    simulation.cluster.crash_process(simulation.cluster.list_nodes(Role::Engine).start, false);
    heal_faults(simulation);
    simulation.verify_convergence();
}

fn insert_many_issues(simulation: &mut Simulation) {
    for id in 1000..1200 {
        commit_operations(simulation, vec![create_issue(id, 7)]);
        simulation.run_for(SECOND / 100);
    }
    simulation.verify_convergence();
}

/// Returns whether a tab is reset that misses one change and `deploy_further_column`.
fn is_reset_across_further_column(simulation: &mut Simulation) -> bool {
    simulation.tabs[0].offline_until = Duration::MAX;
    simulation.tabs[0].disconnect(&mut simulation.cluster);
    simulation.tabs[0].statistics.reset_counts.clear();
    commit_operations(simulation, vec![create_issue(10_000, 0)]);
    simulation.run_for(SECOND);
    deploy_further_column(simulation);
    simulation.run_for(8 * SECOND);
    simulation.tabs[0].offline_until = Duration::ZERO;
    simulation.verify_convergence();
    !simulation.tabs[0].statistics.reset_counts.is_empty()
}

#[test]
fn resume_across_the_copy_of_a_table_with_many_unmerged_changes() {
    let mut simulation = start_with_stored_issues(Upstream::Postgres, 200);
    limit_changes_after_base(&mut simulation);
    insert_many_issues(&mut simulation);
    assert!(
        !is_reset_across_further_column(&mut simulation),
        "N683: a resume across the copy of a busy table is reset"
    );
}

#[test]
fn resume_from_below_a_rewind_that_exceeds_the_history() {
    let mut simulation = start_with_stored_issues(Upstream::Primary, 200);
    simulation.tabs[0].offline_until = Duration::MAX;
    simulation.tabs[0].disconnect(&mut simulation.cluster);
    commit_operations(&mut simulation, vec![create_issue(10_000, 0)]);
    simulation.run_for(SECOND);
    let version = simulation.history.get_head().point.version;
    commit_operations(&mut simulation, vec![create_issue(10_001, 0)]);
    simulation.run_for(100 * SECOND);
    let create_rewind = || Request::Rewind { timeline: version.timeline, position: version.position };
    simulation.writers.send_control_request(&mut simulation.cluster, create_rewind);
    simulation.run_for(8 * SECOND);
    simulation.tabs[0].offline_until = Duration::ZERO;
    simulation.verify_convergence();
    let reset_counts = &simulation.tabs[0].statistics.reset_counts;
    assert!(reset_counts.is_empty(), "a rewind below the history expires a surviving token: {reset_counts:?}");
}

#[test]
fn resume_from_a_base_whose_version_is_discarded_without_any_of_its_changes() {
    let mut simulation = start_with_stored_issues(Upstream::Primary, 200);
    let Version { timeline, position } = simulation.history.get_head().point.version;
    for id in 1..=4 {
        commit_operations(
            &mut simulation,
            vec![Operation::create_insert(Table::Users, -id, &[(Column::TeamId, 7), (Column::Name, 1)])],
        );
    }
    simulation.run_for(SECOND);
    let node = simulation.cluster.list_nodes(Role::Engine).start;
    simulation.cluster.crash_process(node, false);
    simulation.cluster.hosts[node].disk = Default::default();
    heal_faults(&mut simulation);
    simulation.run_for(10 * SECOND);
    simulation.writers.send_control_request(&mut simulation.cluster, || Request::Rewind { timeline, position });
    simulation.run_for(10 * SECOND);
    // This change reuses a position below the version of the base.
    commit_operations(&mut simulation, vec![create_issue(9000, 0)]);
    simulation.verify_convergence();
    assert!(!is_reset_across_further_column(&mut simulation));
}

#[test]
fn resume_from_the_newest_base_after_a_rollback_restores_a_column() {
    let mut simulation = start_with_stored_issues(Upstream::Primary, 200);
    limit_changes_after_base(&mut simulation);
    deploy_further_column(&mut simulation);
    simulation.run_for(10 * SECOND);
    simulation.writers.send_control_request(&mut simulation.cluster, || {
        let mut source = Variant::ALL_CHANGES.create_source(1);
        source.queries_sql = source.queries_sql.replace(", i.estimate", "");
        Request::Deploy { source, allowed_drops: Vec::new(), allow_breaking: true }
    });
    simulation.run_for(10 * SECOND);
    insert_many_issues(&mut simulation);
    // The engine merges the issues into a base without the column.
    simulation.run_for(150 * SECOND);
    assert!(!is_reset_across_further_column(&mut simulation));
}

#[test]
fn deliver_to_unchanged_queries_while_the_copy_of_their_table_is_loaded() {
    let mut simulation = start_with_stored_issues(Upstream::Postgres, 4000);
    let node = simulation.cluster.list_nodes(Role::Engine).start;
    simulation.cluster.network.limit_links(node, LINK_LIMITS);
    deploy_further_column(&mut simulation);
    for id in 10_000..10_030 {
        let committed_at = simulation.get_time();
        commit_operations(&mut simulation, vec![create_issue(id, 0)]);
        simulation.run_for(SECOND / 2);
        simulation.run_until_satisfied(|it| it.find_staleness(0));
        let delay = simulation.get_time() - committed_at;
        assert!(
            delay <= DELIVERY_DELAY_MAX,
            "N522: an unchanged query waits while the engine loads the copy of its table: {delay:?}"
        );
    }
}

#[test]
fn keep_an_engine_ready_after_a_deploy_adds_an_input() {
    let mut simulation = start_simulation(1, 0.0, 1);
    simulation.writers.send_control_request(&mut simulation.cluster, || {
        let mut source = Variant::default().create_source(1);
        source.queries_sql += "\n-- name: added\nSELECT count(*) FROM receipts;";
        Request::Deploy { source, allowed_drops: Vec::new(), allow_breaking: true }
    });
    simulation.run_for(2 * SECOND);
    let node = simulation.cluster.list_nodes(Role::Engine).start;
    assert_eq!(simulation.cluster.get_status(node)["loading_input_count"], 1);
    let Some((Process::Engine(engine), _)) = simulation.cluster.access_process(node) else { panic!("no engine runs") };
    assert!(engine.is_ready());
}

#[test]
fn resume_a_large_result_that_returns_to_its_handle_during_the_read_of_a_copy() {
    let mut simulation = start_with_stored_issues(Upstream::Postgres, 1);
    deploy_further_column(&mut simulation);
    simulation.run_for(10 * SECOND);
    let create_issue_with_priority = |id: i64| {
        Operation::create_insert(Table::Issues, -10_000 - id, &[(Column::TeamId, 0), (Column::Priority, id % 10)])
    };
    commit_operations(&mut simulation, (0..1000).map(create_issue_with_priority).collect());
    simulation.verify_convergence();
    simulation.tabs[0].offline_until = Duration::MAX;
    simulation.tabs[0].disconnect(&mut simulation.cluster);
    commit_operations(&mut simulation, vec![create_issue(20_000, 0)]);
    // Unlike that for a deploy, this copy does not continue its predecessor.
    simulation.cluster.postgres.rewrite_column(Table::Issues, Column::Estimate);
    simulation.run_for(20 * SECOND);
    commit_operations(&mut simulation, vec![create_issue(20_001, 0)]);
    simulation.run_for(SECOND);
    let node = simulation.cluster.list_nodes(Role::Engine).start;
    simulation.cluster.crash_process(node, false);
    simulation.cluster.hosts[node].disk = Default::default();
    simulation.cluster.config.resume_bytes_max = Some(1 << 20);
    simulation.cluster.config.slice_rows_max = Some(4);
    heal_faults(&mut simulation);
    simulation.wait_until_ready();
    // An evaluation takes hundreds of polls, and so outlasts a commit.
    simulation.cluster.config.busy_duration_max = SECOND / 100;

    // The first read, at the resume's position, has decided on a reset. The second is at the position of the copy.
    let metrics = simulation.cluster.engine_metrics.clone();
    let previous_count = metrics.log_resumes.get();
    simulation.tabs[0].offline_until = Duration::ZERO;
    simulation
        .run_until_satisfied(|_| (metrics.log_resumes.get() < previous_count + 2).then(|| "no second read".into()));
    commit_operations(&mut simulation, [-20_000, -20_001].map(|id| Operation::create_delete(Table::Issues, id)).into());
    // The random transaction of `verify_convergence` may change the result again, so the answer must precede it.
    simulation.run_until_satisfied(|it| it.find_staleness(0));
    simulation.verify_convergence();
    assert_eq!(simulation.tabs[0].statistics.reset_counts, Default::default());
}

/// Commits a backlog during the copy for a deploy. Returns whether the deploy precedes the end of that backlog.
fn is_deployed_within_backlog(has_large_transactions: bool) -> bool {
    let mut simulation = start_with_stored_issues(Upstream::Postgres, 200);
    simulation.cluster.config.transaction_bytes_max = Some(if has_large_transactions { 1000 } else { 64 << 20 });
    simulation.cluster.crash_process(simulation.cluster.list_nodes(Role::Primary).start, false);
    heal_faults(&mut simulation);
    simulation.verify_convergence();
    let is_deployed = |it: &Simulation| it.history.get_head().deployment.variant == Variant::ALL_CHANGES;
    deploy_further_column(&mut simulation);
    simulation.run_for(SECOND / 3);
    assert!(!is_deployed(&simulation), "the copy has ended before the backlog");
    let record_count = simulation.history.records.len();
    let inserts = Vec::from_iter((1000..1020).map(|id| create_issue(id, 7)));
    let deletes = Vec::from_iter((1000..1020).map(|id| Operation::create_delete(Table::Issues, -id)));
    for _ in 0..250 {
        simulation.cluster.postgres.commit_operations(&inserts);
        simulation.cluster.postgres.commit_operations(&deletes);
    }
    let backlog_end_lsn = simulation.cluster.postgres.get_wal().get_end_lsn();
    simulation.run_until_satisfied(|it| (!is_deployed(it)).then(|| "the deploy is pending".to_owned()));
    let history = &simulation.history;
    let has_waiting_table = history.records[record_count..].iter().any(|it| it.deployment.has_waiting_table);
    assert_eq!(has_waiting_table, has_large_transactions);
    let deployed_lsn = history.commits[history.get_head().commit].upstream_commit.as_ref().unwrap().end_lsn;
    simulation.verify_convergence();
    deployed_lsn < backlog_end_lsn
}

#[test]
fn deploy_within_a_backlog_of_buffered_transactions() {
    assert!(is_deployed_within_backlog(false));
}

#[test]
#[should_panic(expected = "T3104: a deploy waits for the end of a backlog of large transactions")]
fn deploy_within_a_backlog_of_large_transactions() {
    assert!(is_deployed_within_backlog(true), "T3104: a deploy waits for the end of a backlog of large transactions");
}
