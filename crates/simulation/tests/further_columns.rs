//! Crosses the states of a deploy that reads a further column with faults. The tabs check every result and every reset.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_simulation::{
    Column, Fault, Injector, Operation, Process, Query, Simulation, SimulationConfig, Table, Upstream, Variant, View,
    heal_faults,
};
use livejoin_test_network::LinkLimits;
use rand::Rng;
use rayon::prelude::*;

const SECOND: Duration = Duration::from_secs(1);
const TEAM_COUNT: i64 = 3;

fn get_seed_count() -> u64 {
    std::env::var("LIVEJOIN_SEED_COUNT").map_or(4, |count| count.parse().expect("the seed count is a number"))
}

fn list_cases(seed_count: u64) -> Vec<(Upstream, u64)> {
    (0..seed_count).flat_map(|seed| [(Upstream::Primary, seed), (Upstream::Postgres, seed)]).collect()
}

/// Starts random transactions, and tabs whose query no deploy changes.
fn start_simulation(upstream: Upstream, seed: u64) -> Simulation {
    let config = SimulationConfig {
        upstream,
        log_server_count: [3, 5][seed as usize % 2],
        engine_count: 2,
        partition_count: 2,
        team_count: TEAM_COUNT,
        in_memory_probability: 0.3,
        slice_rows_max: Some(256),
        approval_interval: (seed % 4 >= 2).then_some(3 * SECOND),
        ..Default::default()
    };
    let mut simulation = Simulation::new(config, seed);
    simulation.wait_until_ready();
    let create_issue = |id: i64| {
        Operation::create_insert(Table::Issues, -id, &[(Column::TeamId, 7 + id % 4), (Column::Priority, id % 5)])
    };
    let operations = Vec::from_iter((1..=2000).map(create_issue));
    match upstream {
        Upstream::Primary => simulation.writers.add_transaction(&mut simulation.history, operations),
        Upstream::Postgres => simulation.cluster.postgres.commit_operations(&operations),
    }
    for (index, tab) in (0..).zip(&mut simulation.tabs) {
        let queries = [Query::IssueCounts, Query::RankedIssues, Query::TeamScores];
        tab.subscribe(queries.map(|query| View { query, team_id: index % TEAM_COUNT, user_id: 0 }));
    }
    simulation.verify_convergence();
    simulation.writers.is_generating = true;
    simulation.run_for(3 * SECOND);
    simulation
}

fn deploy_variant(simulation: &mut Simulation, variant: Variant) {
    let Simulation { cluster, writers, .. } = simulation;
    let partition_count = cluster.config.partition_count;
    if cluster.config.upstream == Upstream::Primary {
        return writers.send_control_request(cluster, || variant.create_deploy(partition_count));
    }
    for node in cluster.list_nodes(Role::Primary) {
        if let Some((Process::Source(process), endpoint)) = cluster.access_process(node) {
            process.source.request_deploy(&endpoint, variant.create_upstream_source(partition_count));
        }
    }
}

fn run_for_random_time(simulation: &mut Simulation, duration_max: Duration) {
    let duration = simulation.cluster.network.random.random_range(Duration::ZERO..duration_max);
    simulation.run_for(duration);
}

fn subscribe_to_further_column(simulation: &mut Simulation) {
    for (index, tab) in (0..).zip(&mut simulation.tabs) {
        tab.subscribe([View { query: Query::Board, team_id: index % TEAM_COUNT, user_id: 0 }]);
    }
}

/// Calls `inject_fault` twice, at random times during the deploy.
fn check_deploy_with_fault(inject_fault: impl Fn(&mut Simulation) + Sync) {
    list_cases(get_seed_count()).into_par_iter().for_each(|(upstream, seed)| {
        let simulation = &mut start_simulation(upstream, seed);
        // A load of the issues takes about 1 s.
        for node in simulation.cluster.list_nodes(Role::Engine) {
            simulation
                .cluster
                .network
                .limit_links(node, LinkLimits { bytes_per_second: 80_000, extra_delay: SECOND / 200 });
        }
        deploy_variant(simulation, Variant::ALL_CHANGES);
        for _ in 0..2 {
            run_for_random_time(simulation, 2 * SECOND);
            inject_fault(simulation);
        }
        subscribe_to_further_column(simulation);
        run_for_random_time(simulation, 4 * SECOND);
        heal_faults(simulation);
        simulation.verify_convergence();
        // The bases and the journal must be exact too.
        simulation.run_for(SECOND);
        restart_engines(simulation);
        simulation.verify_convergence();
    });
}

fn restart_engines(simulation: &mut Simulation) {
    for node in simulation.cluster.list_nodes(Role::Engine) {
        simulation.cluster.crash_process(node, false);
        simulation.cluster.start_process(node).unwrap();
    }
}

#[test]
fn keep_results_exact_across_rewinds() {
    check_deploy_with_fault(|simulation| Injector::default().inject_fault(simulation, Fault::Rewind));
}

#[test]
fn keep_results_exact_across_recurring_rewinds() {
    check_deploy_with_fault(|simulation| {
        for _ in 0..4 {
            Injector::default().inject_fault(simulation, Fault::Rewind);
            simulation.run_for(SECOND / 2);
        }
    });
}

#[test]
fn keep_results_exact_across_restarts_of_the_engines() {
    check_deploy_with_fault(restart_engines);
}

#[test]
fn keep_results_exact_across_further_deploys() {
    check_deploy_with_fault(|simulation| {
        deploy_variant(simulation, Variant::default());
        run_for_random_time(simulation, 2 * SECOND);
        deploy_variant(simulation, Variant::ALL_CHANGES);
    });
}

#[test]
fn keep_results_exact_across_faults_of_links_streams_and_disks() {
    check_deploy_with_fault(|simulation| {
        let faults = [Fault::BreakLinks, Fault::WithholdStreams, Fault::DegradeEngineDisk, Fault::DisconnectTab];
        let fault = faults[simulation.cluster.network.random.random_range(0..faults.len())];
        Injector::default().inject_fault(simulation, fault);
    });
}

#[test]
fn end_no_view_of_an_unchanged_query() {
    list_cases(2).into_par_iter().for_each(|(upstream, seed)| {
        let simulation = &mut start_simulation(upstream, seed);
        let metrics = simulation.cluster.engine_metrics.clone();
        let ended_count = metrics.invalidated_views.get();
        for variant in [Variant::ALL_CHANGES, Variant::default(), Variant::ALL_CHANGES] {
            deploy_variant(simulation, variant);
            simulation.run_until_satisfied(|it| {
                (it.history.get_head().deployment.variant != variant).then(|| "the deploy is pending".to_owned())
            });
            simulation.run_for(SECOND);
            simulation.run_until_satisfied(|Simulation { cluster, .. }| {
                let node =
                    cluster.list_nodes(Role::Engine).find(|it| cluster.get_status(*it)["stale_input_count"] != 0)?;
                Some(format!("engine {node} has stale inputs"))
            });
        }
        assert_eq!(metrics.invalidated_views.get(), ended_count, "{upstream:?}, seed {seed}");
        subscribe_to_further_column(simulation);
        simulation.verify_convergence();
    });
}

fn count_stale_inputs(Simulation { cluster, .. }: &mut Simulation) -> u64 {
    cluster.list_nodes(Role::Engine).map(|it| cluster.get_status(it)["stale_input_count"].as_u64().unwrap()).sum()
}

#[test]
fn load_the_columns_of_a_changed_query_before_its_deploy() {
    [Upstream::Primary, Upstream::Postgres].into_par_iter().for_each(|upstream| {
        let simulation = &mut start_simulation(upstream, 2);
        subscribe_to_further_column(simulation);
        simulation.cluster.config.approval_interval = Some(1000 * SECOND);
        deploy_variant(simulation, Variant::ALL_CHANGES);
        simulation.run_until_satisfied(|it| (count_stale_inputs(it) == 0).then(|| "no input is stale".to_owned()));
        simulation.run_for(20 * SECOND);
        assert_eq!(simulation.history.get_head().deployment.variant, Variant::default(), "{upstream:?}");
        simulation.cluster.config.approval_interval = Some(SECOND);
        for _ in 0..400 {
            assert_eq!(count_stale_inputs(simulation), 0, "{upstream:?}");
            simulation.run_for(SECOND / 100);
        }
        assert_eq!(simulation.history.get_head().deployment.variant, Variant::ALL_CHANGES, "{upstream:?}");
        simulation.verify_convergence();
    });
}
