//! Rewinds, deploys and resumes whose work follows the rows of a whole input, although they change few.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_log::DiskLimits;
use livejoin_primary::Request;
use livejoin_progress::Version;
use livejoin_simulation::{Column, Operation, Query, Simulation, SimulationConfig, Table, Variant, View, heal_faults};
use livejoin_test_network::LinkLimits;
use livejoin_writer::FanOutLimits;
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde_json::json;

use crate::SECOND;
use crate::client::{
    Client, QUERIES_SQL, UserView, commit_operations, create_issue, deploy_queries, insert_issues, restart_engine,
    start_single_engine,
};

const DELIVERY_DELAY_MAX: Duration = Duration::from_secs(2);
const ROW_COUNT: i64 = 8000;

fn create_comment(id: i64, team_id: i64) -> Operation {
    Operation::create_insert(
        Table::Comments,
        id,
        &[(Column::TeamId, team_id), (Column::IssueId, 1), (Column::Score, 1)],
    )
}

/// Opens a view of the comments of team 0. The engine's base also has `comment_count` of team 1, which no view reads.
fn start_beside_stored_comments(comment_count: i64, seed: u64) -> (Simulation, Client) {
    let mut simulation = start_single_engine(SimulationConfig { in_memory_probability: 0.0, ..Default::default() });
    commit_operations(&mut simulation, (1..=comment_count).map(|id| create_comment(id, 1)));
    // The restarted engine draws its settings from this.
    simulation.cluster.network.random = StdRng::seed_from_u64(seed);
    restart_engine(&mut simulation, true);
    let client = Client::open_view(&mut simulation, UserView { query: "comment_count", team_id: 0, user_id: 0 });
    client.wait_for_answer(&mut simulation);
    (simulation, client)
}

/// Deletes a comment of team 1, and discards that commit after `commit_age`. Returns the delivery time of the next commit.
fn measure_rewind(simulation: &mut Simulation, client: &Client, commit_age: Duration) -> Duration {
    let Version { timeline, position } = simulation.history.get_head().point.version;
    commit_operations(simulation, [Operation::create_delete(Table::Comments, 1)]);
    simulation.run_for(commit_age);
    simulation.writers.send_control_request(&mut simulation.cluster, || Request::Rewind { timeline, position });
    simulation.run_until_satisfied(|it| {
        (it.history.get_head().point.version.timeline == timeline).then(|| "the rewind is pending".to_owned())
    });
    commit_operations(simulation, [create_comment(-1, 0)]);
    let committed_at = simulation.get_time();
    client.wait_for_answer(simulation);
    simulation.get_time() - committed_at
}

#[test]
fn load_no_input_for_a_rewind_within_the_retention() {
    let [recent_load_count, old_load_count] = [5, 95].map(|commit_age_s| {
        let (mut simulation, client) = start_beside_stored_comments(100, 1);
        let initial_load_count = simulation.cluster.engine_metrics.loaded_inputs.get();
        measure_rewind(&mut simulation, &client, commit_age_s * SECOND);
        simulation.cluster.engine_metrics.loaded_inputs.get() - initial_load_count
    });
    assert_eq!(recent_load_count, 0);
    assert_eq!(old_load_count, 0, "TIME3: a rewind past a commit of over 90 s ago loads its input again");
}

#[test]
fn load_no_input_for_a_rewind_of_changes_that_its_base_contains() {
    for (inserted_count, commit_age_s) in [(0, 200), (0, 320), (2000, 200)] {
        let (mut simulation, client) = start_beside_stored_comments(100, 1);
        // The base that precedes the rewind lacks this comment, or is not the first.
        commit_operations(&mut simulation, [create_comment(-2, 0)]);
        client.wait_for_answer(&mut simulation);
        simulation.run_for(commit_age_s * SECOND / 2);
        let metrics = simulation.cluster.engine_metrics.clone();
        let (loaded_count, adopted_count) = (metrics.loaded_inputs.get(), metrics.adopted_bases.get());
        let Version { timeline, position } = simulation.history.get_head().point.version;
        commit_operations(&mut simulation, (1000..=1000 + inserted_count).map(|id| create_comment(id, 0)));
        simulation.run_for(commit_age_s * SECOND);
        simulation.writers.send_control_request(&mut simulation.cluster, || Request::Rewind { timeline, position });
        simulation.run_for(5 * SECOND);
        assert_eq!(simulation.history.get_head().point.version.timeline, timeline + 1);
        // The queries read the comments both partitioned and replicated, which makes two inputs.
        assert_eq!((metrics.loaded_inputs.get(), metrics.adopted_bases.get()), (loaded_count, adopted_count + 2));
        simulation.verify_convergence();
        restart_engine(&mut simulation, false);
        simulation.verify_convergence();
    }
}

#[test]
#[should_panic(expected = "T2401: a rewind to shortly after an import reads the import again")]
fn deliver_in_time_after_a_rewind_to_shortly_after_an_import() {
    let [control_delay, delay] = [20, 5].map(|gap_s| {
        let (mut simulation, _) = start_beside_stored_comments(100, 1);
        commit_operations(&mut simulation, (101..=2 * ROW_COUNT).map(|id| create_comment(id, 1)));
        simulation.run_for(gap_s * SECOND);
        let client = Client::open_view(&mut simulation, UserView { query: "comment_count", team_id: 0, user_id: 1 });
        client.wait_for_answer(&mut simulation);
        let engine = simulation.cluster.list_nodes(Role::Engine).start;
        limit_engine_links(&mut simulation, engine);
        measure_rewind(&mut simulation, &client, 100 * SECOND)
    });
    assert!(control_delay <= DELIVERY_DELAY_MAX, "{control_delay:?}");
    assert!(
        delay <= DELIVERY_DELAY_MAX,
        "T2401: a rewind to shortly after an import reads the import again: {delay:?}"
    );
}

#[test]
fn load_a_further_input_before_its_deploy() {
    let [control_count, load_count] = ["estimate", "estimate, (SELECT max(id) FROM notes)"].map(|expression| {
        let simulation =
            &mut start_single_engine(SimulationConfig { approval_interval: Some(SECOND), ..Default::default() });
        insert_issues(simulation, 1..=100, 0);
        let request_deploy = |Simulation { cluster, writers, .. }: &mut Simulation, selected: &str| {
            let mut source = Variant::default().create_source(1);
            source.schema_sql +=
                "ALTER TABLE issues ADD COLUMN estimate int; CREATE TABLE notes (id bigint PRIMARY KEY);";
            source.queries_sql +=
                &format!("\n-- name: changed\nSELECT {selected} FROM issues WHERE team_id = :team_id AND id <> :salt;");
            let create_deploy =
                || Request::Deploy { source: source.clone(), allowed_drops: Vec::new(), allow_breaking: true };
            writers.send_control_request(cluster, create_deploy);
        };
        request_deploy(simulation, "id");
        simulation.run_for(10 * SECOND);
        simulation.cluster.config.approval_interval = Some(1000 * SECOND);
        request_deploy(simulation, expression);
        simulation.run_for(10 * SECOND);
        let initial_load_count = simulation.cluster.engine_metrics.loaded_inputs.get();
        simulation.cluster.config.approval_interval = Some(SECOND);
        simulation.run_for(5 * SECOND);
        Client::open_view(simulation, UserView { query: "changed", team_id: 0, user_id: 0 })
            .wait_for_answer(simulation);
        simulation.cluster.engine_metrics.loaded_inputs.get() - initial_load_count
    });
    assert_eq!(control_count, 0);
    assert_eq!(load_count, 0, "T2402: a deploy switches before the engines have loaded a further input");
}

#[test]
#[should_panic(expected = "T2002: a rewind to before a further column loads its input again")]
fn load_no_input_for_a_rewind_to_before_a_further_column() {
    let [control_count, load_count] = ["id", "estimate"].map(|column| {
        let simulation =
            &mut start_single_engine(SimulationConfig { in_memory_probability: 0.0, ..Default::default() });
        insert_issues(simulation, 1..=100, 0);
        let Version { timeline, position } = simulation.history.get_head().point.version;
        insert_issues(simulation, [101], 0);
        let mut source = Variant::default().create_source(1);
        source.schema_sql += "ALTER TABLE issues ADD COLUMN estimate int;";
        source.queries_sql += &format!("\n-- name: added\nSELECT {column} FROM issues WHERE team_id = :team_id;");
        let create_deploy =
            || Request::Deploy { source: source.clone(), allowed_drops: Vec::new(), allow_breaking: true };
        simulation.writers.send_control_request(&mut simulation.cluster, create_deploy);
        simulation.run_for(10 * SECOND);
        let initial_load_count = simulation.cluster.engine_metrics.loaded_inputs.get();
        simulation.writers.send_control_request(&mut simulation.cluster, || Request::Rewind { timeline, position });
        simulation.run_for(5 * SECOND);
        simulation.cluster.engine_metrics.loaded_inputs.get() - initial_load_count
    });
    assert_eq!(control_count, 0);
    assert_eq!(load_count, 0, "T2002: a rewind to before a further column loads its input again");
}

/// Returns the time for a resume from before a deploy that adds a query of `column`, on a slow link to the log.
/// If `is_restarted`, the engine restarts with its disk between the deploy and the resume.
fn measure_resume_from_before_a_deploy(column: &str, is_restarted: bool) -> Duration {
    let simulation = &mut start_single_engine(SimulationConfig { in_memory_probability: 0.0, ..Default::default() });
    insert_issues(simulation, 1..=5 * ROW_COUNT, 1);
    restart_engine(simulation, true);
    let view = UserView { query: "issue_count", team_id: 0, user_id: 0 };
    let client = Client::open_view(simulation, view);
    simulation.run_for(SECOND);
    let tokens = client.take_tokens(simulation);
    client.send_message(simulation, json!({"type": "unsubscribe", "ids": [0]}));
    simulation.run_for(60 * SECOND);
    insert_issues(simulation, [100_000], 0);
    let mut source = Variant::default().create_source(1);
    source.schema_sql += "ALTER TABLE issues ADD COLUMN estimate int;";
    source.queries_sql +=
        &format!("{QUERIES_SQL}\n-- name: added\nSELECT {column} FROM issues WHERE team_id = :team_id;");
    let create_deploy = || Request::Deploy { source: source.clone(), allowed_drops: Vec::new(), allow_breaking: true };
    simulation.writers.send_control_request(&mut simulation.cluster, create_deploy);
    simulation.run_for(10 * SECOND);
    assert_eq!(count_stale_inputs(simulation), 0);
    if is_restarted {
        restart_engine(simulation, false);
    }
    limit_engine_links(simulation, simulation.cluster.list_nodes(Role::Engine).start);
    let answer = Client::resume_view(simulation, view, &tokens).wait_for_answer(simulation);
    let log_resume_count = simulation.cluster.engine_metrics.log_resumes.get();
    assert_eq!((answer.reset_count, log_resume_count), (0, u64::from(column == "estimate")));
    answer.delay
}

#[test]
fn read_only_the_changes_for_a_resume_from_before_a_further_column() {
    let delay = measure_resume_from_before_a_deploy("estimate", false);
    assert!(delay <= DELIVERY_DELAY_MAX, "T2603: a resume loads the whole input: {delay:?}");
}

#[test]
#[should_panic(expected = "T2603: after a restart, a resume loads the whole input")]
fn read_only_the_changes_for_a_resume_from_before_a_further_column_after_a_restart() {
    let [control_delay, delay] = ["id", "estimate"].map(|column| measure_resume_from_before_a_deploy(column, true));
    assert!(control_delay <= DELIVERY_DELAY_MAX, "{control_delay:?}");
    assert!(delay <= DELIVERY_DELAY_MAX, "T2603: after a restart, a resume loads the whole input: {delay:?}");
}

/// Returns a simulation whose engine has started to load a further column of many issues, with a client of an unchanged query.
fn start_load_of_further_column(limit_engine: impl FnOnce(&mut Simulation, usize)) -> (Simulation, Client) {
    let config =
        SimulationConfig { in_memory_probability: 0.0, approval_interval: Some(1000 * SECOND), ..Default::default() };
    let mut simulation = start_single_engine(config);
    insert_issues(&mut simulation, 1..=5 * ROW_COUNT, 1);
    (simulation.cluster.config.history_bytes_max, simulation.cluster.config.unwritten_bytes_max) = (500, Some(5000));
    restart_engine(&mut simulation, true);
    let client = Client::open_view(&mut simulation, UserView { query: "issue_count", team_id: 0, user_id: 0 });
    client.wait_for_answer(&mut simulation);
    simulation.run_for(10 * SECOND);
    let engine = simulation.cluster.list_nodes(Role::Engine).start;
    limit_engine(&mut simulation, engine);
    simulation.writers.send_control_request(&mut simulation.cluster, || {
        // The board reads the column from the stream, and this query from the whole table.
        let mut source = Variant::ALL_CHANGES.create_source(1);
        source.queries_sql += "\n-- name: highest_estimate\nSELECT max(estimate) FROM issues;";
        Request::Deploy { source, allowed_drops: Vec::new(), allow_breaking: true }
    });
    (simulation, client)
}

fn count_stale_inputs(Simulation { cluster, .. }: &mut Simulation) -> u64 {
    cluster.get_status(cluster.list_nodes(Role::Engine).start)["stale_input_count"].as_u64().unwrap()
}

fn limit_engine_links(Simulation { cluster, .. }: &mut Simulation, engine: usize) {
    cluster.network.limit_links(engine, LinkLimits { bytes_per_second: 50_000, extra_delay: Duration::ZERO });
}

/// Asserts that a slow load of a further column finishes despite `rewind_count` rewinds. Returns how many views have ended.
fn count_views_ended_by_rewinds(rewind_count: i64) -> u64 {
    let (simulation, _) = &mut start_load_of_further_column(limit_engine_links);
    simulation.run_until_satisfied(|it| (count_stale_inputs(it) == 0).then(|| "no input is stale".to_owned()));
    let metrics = simulation.cluster.engine_metrics.clone();
    let (loaded_count, ended_count) = (metrics.loaded_inputs.get(), metrics.invalidated_views.get());
    for index in 0..30 {
        simulation.run_for(2 * SECOND);
        if index < rewind_count {
            let Version { timeline, position } = simulation.history.get_head().point.version;
            insert_issues(simulation, [100_000 + index], 0);
            simulation.run_for(SECOND / 2);
            simulation.writers.send_control_request(&mut simulation.cluster, || Request::Rewind { timeline, position });
        }
    }
    assert_eq!(count_stale_inputs(simulation), 0, "T2403: each rewind starts the load of a further column again");
    assert_eq!(metrics.loaded_inputs.get() - loaded_count, 2, "both inputs of the issues are loaded once");
    metrics.invalidated_views.get() - ended_count
}

#[test]
fn finish_the_load_of_a_further_column_while_rewinds_recur() {
    assert_eq!(count_views_ended_by_rewinds(2), 0);
    count_views_ended_by_rewinds(30);
}

#[test]
#[should_panic(expected = "T2403: three rewinds during the load of a further column end unchanged views")]
fn keep_unchanged_views_open_while_rewinds_recur() {
    let ended_count = count_views_ended_by_rewinds(30);
    assert_eq!(ended_count, 0, "T2403: three rewinds during the load of a further column end unchanged views");
}

/// Imports `batch_count` batches during a slow load of a further column. Returns whether the commit after each is delivered in time.
fn is_import_delivered_in_time(batch_count: i64) -> bool {
    let (simulation, client) = &mut start_load_of_further_column(limit_engine_links);
    simulation.run_until_satisfied(|it| (count_stale_inputs(it) == 0).then(|| "no input is stale".to_owned()));
    let is_in_time = (1..=batch_count).map(|index| index * 100_000).all(|first_id| {
        insert_issues(simulation, first_id..first_id + 500, 1);
        simulation.run_for(SECOND / 10);
        insert_issues(simulation, [first_id + 500], 0);
        simulation.run_for(DELIVERY_DELAY_MAX);
        !client.take_results(simulation).is_empty()
    });
    heal_faults(simulation);
    simulation.run_until_satisfied(|it| (count_stale_inputs(it) > 0).then(|| "an input is stale".to_owned()));
    is_in_time
}

#[test]
fn deliver_in_time_after_an_import_during_the_load_of_a_further_column() {
    assert!(is_import_delivered_in_time(3), "T2004: an import waits for the load of a further column");
}

#[test]
#[should_panic(expected = "T2004: a long import waits for the load of a further column")]
fn deliver_in_time_after_a_long_import_during_the_load_of_a_further_column() {
    assert!(is_import_delivered_in_time(15), "T2004: a long import waits for the load of a further column");
}

#[test]
#[should_panic(expected = "O1: without room for a second base, a further column ends unchanged views")]
fn keep_unchanged_views_open_without_room_for_a_second_base() {
    let (simulation, _) = &mut start_load_of_further_column(|Simulation { cluster, .. }, engine| {
        let disk = &cluster.hosts[engine].disk;
        disk.set_capacity(Some(disk.get_used_bytes() * 3 / 2));
    });
    simulation.run_for(10 * SECOND);
    let ended_count = simulation.cluster.engine_metrics.invalidated_views.get();
    assert_eq!(ended_count, 0, "O1: without room for a second base, a further column ends unchanged views");
}

/// Returns the delivery time after a rewind of one row beside `comment_count` others, on a disk of 200 kB/s.
fn measure_rewind_on_slow_disk(comment_count: i64, seed: u64) -> Duration {
    let (mut simulation, client) = start_beside_stored_comments(comment_count, seed);
    let engine = simulation.cluster.list_nodes(Role::Engine).start;
    let limits = DiskLimits { bytes_per_second: 200_000, job_delay: Duration::ZERO };
    simulation.cluster.hosts[engine].disk.set_limits(Some(limits));
    let initial_load_count = simulation.cluster.engine_metrics.loaded_inputs.get();
    let delay = measure_rewind(&mut simulation, &client, 2 * SECOND);
    assert_eq!(simulation.cluster.engine_metrics.loaded_inputs.get(), initial_load_count);
    delay
}

#[test]
fn deliver_in_time_after_a_rewind_of_one_row_of_a_large_input() {
    assert!(measure_rewind_on_slow_disk(100, 1) <= DELIVERY_DELAY_MAX);
    // About a quarter of the settings that an engine draws show the delay.
    for seed in 1..33 {
        let delay = measure_rewind_on_slow_disk(ROW_COUNT, seed);
        assert!(
            delay <= DELIVERY_DELAY_MAX,
            "TIME5: the first rewind of a stored row sorts its whole input: {delay:?}"
        );
    }
}

/// Returns how often a join of a routed table is over 2 s behind, during a deploy that adds a query of it with `condition`.
fn count_stale_reports(condition: &str) -> u64 {
    let config = SimulationConfig {
        engine_count: 2,
        team_count: 1,
        tab_count: 1,
        fan_out_limits: FanOutLimits::UNLIMITED,
        in_memory_probability: 1.0,
        slice_rows_max: Some(1024),
        ..Default::default()
    };
    let mut simulation = Simulation::new(config, 1);
    simulation.wait_until_ready();
    deploy_queries(&mut simulation, "");
    let create_priority = |id| Operation::create_insert(Table::Priorities, id, &[(Column::Weight, 1)]);
    commit_operations(&mut simulation, (1..=ROW_COUNT).map(create_priority));
    simulation.tabs[0].subscribe([View { query: Query::Weights, team_id: 0, user_id: 0 }]);
    simulation.run_for(40 * SECOND);
    assert!(simulation.history.get_head().deployment.has_fan_out_routing);
    for engine in simulation.cluster.list_nodes(Role::Engine) {
        let limits = LinkLimits { bytes_per_second: 40_000, extra_delay: Duration::ZERO };
        simulation.cluster.network.limit_links(engine, limits);
    }
    deploy_queries(
        &mut simulation,
        &format!("-- name: priorities\nSELECT id, weight FROM priorities WHERE {condition};"),
    );
    for id in 1..=20 {
        commit_operations(&mut simulation, [create_issue(id, 0, 1)]);
        simulation.run_for(SECOND / 2);
    }
    simulation.run_until_satisfied(|it| it.find_staleness(0));
    simulation.tabs[0].statistics.stale_count
}

#[test]
fn deliver_to_a_routed_join_while_a_query_is_added() {
    assert_eq!(count_stale_reports("id = :id"), 0);
    let stale_count = count_stale_reports("id = ANY(:ids)");
    assert_eq!(stale_count, 0, "TIME4: a join waits for a whole table, since an added query retires its routing");
}

#[test]
fn share_the_work_of_many_resumes_of_an_open_view() {
    const TOKEN_COUNT: i64 = 60;
    let mut simulation = start_single_engine(SimulationConfig { in_memory_probability: 1.0, ..Default::default() });
    let view = UserView { query: "pairs", team_id: 0, user_id: 0 };
    insert_issues(&mut simulation, 1..=150, 0);
    let client = Client::open_view(&mut simulation, view);
    client.wait_for_answer(&mut simulation);
    (1000..1000 + TOKEN_COUNT).for_each(|id| insert_issues(&mut simulation, [id], 0));
    let tokens = client.take_tokens(&mut simulation);
    // The deltas of 2,400 commits exceed what an engine merges for one resume.
    let [recent_delay, old_delay] = [0, 2400].map(|commit_count| {
        simulation.cluster.config.busy_duration_max = SimulationConfig::default().busy_duration_max;
        for _ in 0..commit_count / 2 {
            insert_issues(&mut simulation, [2000], 0);
            commit_operations(&mut simulation, [Operation::create_delete(Table::Issues, -2000)]);
        }
        // Each poll takes 25 ms on average, which replaces millions of rows.
        simulation.cluster.config.busy_duration_max = SECOND / 20;
        let answer = Client::resume_view(&mut simulation, view, &tokens).wait_for_answer(&mut simulation);
        assert_eq!(answer.reset_count, 0);
        answer.delay
    });
    assert!(recent_delay <= DELIVERY_DELAY_MAX, "{recent_delay:?}");
    assert!(
        old_delay <= 10 * SECOND,
        "TIME1: each resume token of an open view gets its own evaluation: {old_delay:?}"
    );
}

/// Returns the time for the resumes of 60 tokens of one view, which has stayed open if `is_view_open`.
fn measure_resumes_of_one_view(is_view_open: bool) -> Duration {
    let mut simulation = start_single_engine(SimulationConfig { in_memory_probability: 1.0, ..Default::default() });
    let view = UserView { query: "pairs", team_id: 0, user_id: 0 };
    insert_issues(&mut simulation, 1..=150, 0);
    let client = Client::open_view(&mut simulation, view);
    client.wait_for_answer(&mut simulation);
    (1000..1060).for_each(|id| insert_issues(&mut simulation, [id], 0));
    let tokens = client.take_tokens(&mut simulation);
    if !is_view_open {
        client.send_message(&mut simulation, json!({"type": "unsubscribe", "ids": [0]}));
    }
    simulation.run_for(60 * SECOND);
    // Each poll takes 25 ms on average, which replaces millions of rows.
    simulation.cluster.config.busy_duration_max = SECOND / 20;
    let answer = Client::resume_view(&mut simulation, view, &tokens).wait_for_answer(&mut simulation);
    assert_eq!(answer.reset_count, 0);
    answer.delay
}

#[test]
#[should_panic(expected = "TIME1: each resume token of a closed view gets its own evaluation")]
fn share_the_work_of_many_resumes_of_a_closed_view() {
    let [open_view_delay, delay] = [true, false].map(measure_resumes_of_one_view);
    assert!(open_view_delay <= DELIVERY_DELAY_MAX, "{open_view_delay:?}");
    assert!(delay <= 10 * SECOND, "TIME1: each resume token of a closed view gets its own evaluation: {delay:?}");
}
