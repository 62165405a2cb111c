//! Engines load the inputs that a deploy is the first to read before it takes effect.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_log::DiskLimits;
use livejoin_primary::Request;
use livejoin_protocol::timing::INPUT_LEASE;
use livejoin_simulation::{Column, Operation, Process, Simulation, SimulationConfig, Table, Upstream, Variant};
use livejoin_test_network::LinkLimits;
use rayon::prelude::*;

use crate::SECOND;
use crate::client::{Client, UserView, commit_operations, create_issue, restart_engine};

const PARTITION_COUNT: u32 = 4;
const CONFINED_COUNT: &str = "(SELECT count(*) FROM members WHERE team_id = :team_id)";
const TOTAL_COUNT: &str = "(SELECT count(*) FROM members)";

/// Requests an application whose only query with an input is `changed`. It reads the issues of a team, and selects `expression`.
fn request_deploy(simulation: &mut Simulation, expression: &str, added_sql: &str) {
    let Simulation { cluster, writers, .. } = simulation;
    let is_primary = cluster.config.upstream == Upstream::Primary;
    let create_source = if is_primary { Variant::create_source } else { Variant::create_upstream_source };
    let mut source = create_source(Variant::default(), cluster.config.partition_count);
    source.queries_sql = format!(
        "-- name: variant_0\nSELECT 0 AS number;\n{added_sql}\n-- name: changed
         SELECT {expression} AS value FROM issues WHERE team_id = :team_id AND id = -1 AND id <> :salt;"
    );
    if is_primary {
        let create_deploy =
            || Request::Deploy { source: source.clone(), allowed_drops: Vec::new(), allow_breaking: true };
        return writers.send_control_request(cluster, create_deploy);
    }
    for node in cluster.list_nodes(Role::Primary) {
        if let Some((Process::Source(process), endpoint)) = cluster.access_process(node) {
            process.source.request_deploy(&endpoint, source.clone());
        }
    }
}

/// Inserts an issue and a member into each of 10 teams. `batch_index` must count the calls.
fn insert_rows(simulation: &mut Simulation, batch_index: i64) {
    let create_rows = |team_id: i64| {
        let id = 1 + 10 * batch_index + team_id;
        let member = Operation::create_insert(Table::Members, -id, &[(Column::TeamId, team_id), (Column::UserId, id)]);
        [create_issue(id, team_id, 3), member]
    };
    let operations = Vec::from_iter((0..10).flat_map(create_rows));
    match simulation.cluster.config.upstream {
        Upstream::Primary => commit_operations(simulation, operations),
        Upstream::Postgres => simulation.cluster.postgres.commit_operations(&operations),
    }
    simulation.run_for(SECOND);
}

fn create_config(upstream: Upstream) -> SimulationConfig {
    SimulationConfig {
        upstream,
        engine_count: 1,
        partition_count: PARTITION_COUNT,
        in_memory_probability: 0.0,
        ..Default::default()
    }
}

/// Returns a cluster whose engines follow only `issues`, and whose writer approves no further deploy.
fn start_cluster(config: SimulationConfig) -> Simulation {
    let config = SimulationConfig { gateway_count: 1, tab_count: 0, approval_interval: Some(SECOND), ..config };
    let mut simulation = Simulation::new(config, 2);
    simulation.wait_until_ready();
    request_deploy(&mut simulation, "0", "");
    simulation.run_for(INPUT_LEASE + 10 * SECOND);
    insert_rows(&mut simulation, 0);
    simulation.cluster.config.approval_interval = Some(1000 * SECOND);
    simulation
}

fn query_value(simulation: &mut Simulation) -> String {
    let client = Client::open_view(simulation, UserView { query: "changed", team_id: 0, user_id: 0 });
    simulation.run_for(SECOND);
    let results = client.take_results(simulation);
    let rows = results[0]["results"][0]["insert"].as_object().expect("a first result has rows");
    let row = rows.values().next().expect("the result has one row");
    row.get("value").unwrap_or(&row[0]).to_string()
}

fn sum_status_field(Simulation { cluster, .. }: &mut Simulation, name: &str) -> u64 {
    cluster.list_nodes(Role::Engine).map(|node| cluster.get_status(node)[name].as_u64().unwrap()).sum()
}

#[test]
fn load_no_input_after_the_approval_of_a_deploy() {
    let cases = [(CONFINED_COUNT, "2"), (TOTAL_COUNT, "20"), ("(SELECT sum(priority) FROM issues)", "60")];
    let upstreams = [(Upstream::Primary, 0.0), (Upstream::Primary, 1.0), (Upstream::Postgres, 0.0)];
    let cases = Vec::from_iter(upstreams.into_iter().flat_map(|upstream| cases.map(|case| (upstream, case))));
    cases.into_par_iter().for_each(|((upstream, in_memory_probability), (expression, expected_value))| {
        let simulation = &mut start_cluster(SimulationConfig { in_memory_probability, ..create_config(upstream) });
        let engine = simulation.cluster.list_nodes(Role::Engine).start;
        // Each load then spans several ticks of the simulation.
        simulation
            .cluster
            .network
            .limit_links(engine, LinkLimits { bytes_per_second: 1 << 20, extra_delay: SECOND / 50 });
        request_deploy(simulation, expression, "");
        let mut has_reported_load = false;
        for _ in 0..500 {
            simulation.run_for(SECOND / 100);
            has_reported_load |= sum_status_field(simulation, "stale_input_count") > 0;
            assert!(simulation.cluster.is_ready(engine), "{upstream:?}, {expression}");
        }
        assert!(has_reported_load, "{upstream:?}, {expression}");
        assert_eq!(sum_status_field(simulation, "stale_input_count"), 0, "{upstream:?}, {expression}");
        let load_count = simulation.cluster.engine_metrics.loaded_inputs.get();
        simulation.run_for(2 * INPUT_LEASE);
        insert_rows(simulation, 1);
        assert_eq!(query_value(simulation), "0", "{upstream:?}, {expression}");
        simulation.cluster.config.approval_interval = Some(SECOND);
        simulation.run_for(5 * SECOND);
        assert_eq!(query_value(simulation).trim_matches('"'), expected_value, "{upstream:?}, {expression}");
        assert_eq!(simulation.cluster.engine_metrics.loaded_inputs.get(), load_count, "{upstream:?}, {expression}");
    });
}

#[test]
fn release_the_inputs_of_a_superseded_deploy() {
    let simulation = &mut start_cluster(create_config(Upstream::Postgres));
    let input_count = sum_status_field(simulation, "input_count");
    request_deploy(simulation, CONFINED_COUNT, "");
    simulation.run_for(5 * SECOND);
    assert_eq!(sum_status_field(simulation, "input_count"), input_count + u64::from(PARTITION_COUNT));
    request_deploy(simulation, "1", "");
    simulation.run_for(INPUT_LEASE + 5 * SECOND);
    assert_eq!(sum_status_field(simulation, "input_count"), input_count);
}

#[test]
fn add_the_columns_of_a_superseding_deploy_to_a_preloaded_input() {
    let simulation = &mut start_cluster(create_config(Upstream::Postgres));
    for expression in ["(SELECT max(id) FROM issues)", "(SELECT max(id) + count(team_id) FROM issues)"] {
        request_deploy(simulation, expression, "");
        simulation.run_for(5 * SECOND);
    }
    insert_rows(simulation, 1);
    simulation.cluster.config.approval_interval = Some(SECOND);
    simulation.run_for(5 * SECOND);
    assert_eq!(query_value(simulation).trim_matches('"'), "19");
}

#[test]
fn preload_the_table_of_a_single_view_only_on_its_two_engines() {
    let simulation = &mut start_cluster(SimulationConfig { engine_count: 4, ..create_config(Upstream::Primary) });
    let input_count = sum_status_field(simulation, "input_count");
    request_deploy(simulation, "0", &format!("-- name: total\nSELECT {TOTAL_COUNT} AS total;"));
    simulation.run_for(5 * SECOND);
    assert_eq!(sum_status_field(simulation, "input_count"), input_count + 2);
}

#[test]
fn preload_many_small_streams_in_few_round_trips() {
    let simulation = &mut start_cluster(SimulationConfig { partition_count: 400, ..create_config(Upstream::Primary) });
    let input_count = sum_status_field(simulation, "input_count");
    let engine = simulation.cluster.list_nodes(Role::Engine).start;
    simulation.cluster.network.limit_links(engine, LinkLimits { bytes_per_second: 1 << 20, extra_delay: SECOND / 20 });
    request_deploy(simulation, CONFINED_COUNT, "");
    simulation.run_for(5 * SECOND);
    assert_eq!(sum_status_field(simulation, "input_count"), input_count + 400);
}

/// Returns how long the first result waits after the switch of a deploy that selects `expression`, on a disk of 200 kB/s.
fn measure_first_result(expression: &str) -> Duration {
    let simulation = &mut start_cluster(create_config(Upstream::Primary));
    commit_operations(simulation, (100..20_000).map(|id| create_issue(id, 0, 3)));
    restart_engine(simulation, true);
    request_deploy(simulation, expression, "");
    simulation.run_for(20 * SECOND);
    let engine = simulation.cluster.list_nodes(Role::Engine).start;
    let limits = DiskLimits { bytes_per_second: 200_000, job_delay: Duration::ZERO };
    simulation.cluster.hosts[engine].disk.set_limits(Some(limits));
    simulation.cluster.config.approval_interval = Some(SECOND / 2);
    simulation.run_for(SECOND);
    Client::open_view(simulation, UserView { query: "changed", team_id: 0, user_id: 0 })
        .wait_for_answer(simulation)
        .delay
}

#[test]
#[should_panic(expected = "T2402: a further index is built after the switch")]
fn build_a_further_index_before_its_deploy() {
    let [control_delay, delay] =
        ["(SELECT priority FROM issues WHERE id = -2)", "(SELECT count(*) FROM issues WHERE priority = 7)"]
            .map(measure_first_result);
    assert!(control_delay <= SECOND, "{control_delay:?}");
    assert!(delay <= SECOND, "T2402: a further index is built after the switch: {delay:?}");
}
