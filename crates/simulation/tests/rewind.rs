//! What a rewind costs the views that it does not change.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_primary::Request;
use livejoin_progress::Version;
use livejoin_simulation::{
    Column, Fault, Injector, Operation, Query, Simulation, SimulationConfig, Table, Upstream, View,
};

#[test]
fn fetch_only_the_views_that_showed_a_discarded_change() {
    let config = SimulationConfig { partition_count: 1, team_count: 40, tab_count: 40, ..SimulationConfig::default() };
    let mut simulation = Simulation::new(config, 1);
    for (team_id, tab) in (0..).zip(&mut simulation.tabs) {
        tab.subscribe([View { query: Query::Board, team_id, user_id: 0 }]);
    }
    simulation.wait_until_ready();
    simulation.writers.is_generating = true;
    simulation.run_for(Duration::from_secs(15));
    simulation.verify_convergence();

    let fetch_count = simulation.cluster.gateway_metrics.fetches.get();
    let Version { timeline, position } = simulation.history.get_head().point.version;
    let position = position - 10;
    simulation.writers.send_control_request(&mut simulation.cluster, || Request::Rewind { timeline, position });
    simulation.run_for(Duration::from_secs(1));
    simulation.verify_convergence();
    let fetch_count = simulation.cluster.gateway_metrics.fetches.get() - fetch_count;
    let reset_count: u64 = simulation.tabs.iter().flat_map(|tab| tab.statistics.reset_counts.values()).sum();
    assert!(reset_count > 0 && fetch_count < 20, "{fetch_count} fetches for {reset_count} resets of 40 views");
}

#[test]
fn keep_a_view_that_is_fetched_again_before_the_gateway_learns_of_a_rewind() {
    let config = SimulationConfig { engine_count: 1, gateway_count: 1, team_count: 1, ..SimulationConfig::default() };
    let mut simulation = Simulation::new(config, 1);
    let view = View { query: Query::Board, team_id: 0, user_id: 0 };
    simulation.tabs[0].subscribe([view]);
    simulation.wait_until_ready();
    simulation.writers.is_generating = true;
    simulation.run_for(Duration::from_secs(5));
    simulation.verify_convergence();

    let [engine, gateway] = [Role::Engine, Role::Gateway].map(|role| simulation.cluster.choose_node(role));
    simulation.cluster.network.block_directions([(engine, gateway)]);
    let Version { timeline, position } = simulation.history.get_head().point.version;
    let position = position / 2;
    simulation.writers.send_control_request(&mut simulation.cluster, || Request::Rewind { timeline, position });
    simulation.run_for(Duration::from_millis(300));
    simulation.tabs[1].subscribe([view]);
    simulation.run_for(Duration::from_millis(300));
    simulation.cluster.hosts[gateway].is_paused = true;
    simulation.run_for(Duration::from_secs(11));
    simulation.cluster.hosts[gateway].is_paused = false;
    simulation.tabs[1].disconnect(&mut simulation.cluster);
    simulation.tabs[2].subscribe([view]);
    simulation.run_for(Duration::from_secs(1));
    simulation.cluster.network.heal_partitions();
    simulation.verify_convergence();
}

/// One engine. Tab 0 reads the comments of team 0, tab 1 only their join partner, and tab 2 another partition.
fn start_single_engine(seed: u64) -> Simulation {
    let config = SimulationConfig { engine_count: 1, partition_count: 16, tab_count: 3, ..SimulationConfig::default() };
    let mut simulation = Simulation::new(config, seed);
    let views = [(Query::Board, 0), (Query::IssueCounts, 0), (Query::Board, 1)];
    for (tab, (query, team_id)) in simulation.tabs.iter_mut().zip(views) {
        tab.subscribe([View { query, team_id, user_id: 0 }]);
    }
    simulation.wait_until_ready();
    simulation.writers.is_generating = true;
    simulation.run_for(Duration::from_secs(10));
    simulation
}

/// Commits for 2 s, and then discards `position_count` positions.
fn commit_and_rewind(simulation: &mut Simulation, position_count: u64) {
    simulation.run_for(Duration::from_secs(2));
    let Version { timeline, position } = simulation.history.get_head().point.version;
    let position = position - position_count;
    simulation.writers.send_control_request(&mut simulation.cluster, || Request::Rewind { timeline, position });
    simulation.run_for(Duration::from_millis(200));
    assert_eq!(simulation.history.get_head().point.version.timeline, timeline + 1);
}

fn verify_convergence_from_memory(simulation: &mut Simulation) {
    simulation.verify_convergence();
    let metrics = &simulation.cluster.engine_metrics;
    assert_eq!((metrics.reader.rewind_reloads.get(), metrics.log_resumes.get()), (0, 0));
}

#[test]
fn rewind_a_withheld_input_in_memory_without_delaying_other_inputs() {
    for seed in 0..10 {
        let mut simulation = start_single_engine(seed);
        let engine = simulation.cluster.choose_node(Role::Engine);
        let stream = Table::Comments.get_stream(0, simulation.cluster.config.partition_count);
        simulation.set_withheld_streams(engine, &[stream]);
        // The last fork is below the others, and below the first withheld part.
        let stall_position = simulation.history.get_head().point.version.position;
        [30, 5].into_iter().for_each(|position_count| commit_and_rewind(&mut simulation, position_count));
        let position_count = simulation.history.get_head().point.version.position - stall_position / 2;
        commit_and_rewind(&mut simulation, position_count);
        simulation.writers.is_generating = false;
        simulation.run_for(Duration::from_millis(200));
        assert_eq!([0, 1, 2].map(|index| simulation.find_staleness(index).is_some()), [true, false, false]);

        simulation.set_withheld_streams(engine, &[]);
        verify_convergence_from_memory(&mut simulation);
    }
}

#[test]
fn catch_up_over_several_forks_without_a_reload() {
    for seed in 0..10 {
        let mut simulation = start_single_engine(seed);
        let engine = simulation.cluster.choose_node(Role::Engine);
        let directions: Vec<_> = simulation.cluster.list_nodes(Role::Log).map(|log| (log, engine)).collect();
        simulation.cluster.network.block_directions(directions);
        [30, 5, 200].into_iter().for_each(|position_count| commit_and_rewind(&mut simulation, position_count));
        simulation.cluster.network.heal_partitions();
        simulation.run_for(Duration::from_secs(2));
        verify_convergence_from_memory(&mut simulation);
    }
}

/// The tables of a reload are empty at the fork before it, and so equal the result that the log has lost.
#[test]
fn reset_a_lost_result_if_a_restored_log_reuses_the_table_ids_of_a_reload() {
    let config = SimulationConfig { upstream: Upstream::Postgres, tab_count: 1, ..SimulationConfig::default() };
    let (mut simulation, mut injector) = (Simulation::new(config, 1), Injector::default());
    simulation.tabs[0].subscribe([View { query: Query::IssueCounts, team_id: 0, user_id: 0 }]);
    simulation.wait_until_ready();
    let insert = Operation::create_insert(Table::Issues, -1, &[(Column::TeamId, 0), (Column::Priority, 1)]);
    simulation.cluster.postgres.commit_operations(&[insert]);
    simulation.verify_convergence();
    injector.take_backup(&mut simulation);

    let server = &mut simulation.cluster.postgres;
    server.close_connections();
    server.slot = None;
    server.truncate_table(Table::Issues);
    simulation.verify_convergence();
    simulation.tabs[0].disconnect(&mut simulation.cluster);
    simulation.tabs[0].offline_until = simulation.get_time() + Duration::from_secs(20);
    injector.inject_fault(&mut simulation, Fault::RestoreBackup);
    simulation.run_for(Duration::from_secs(19));

    simulation.tabs[0].statistics.reset_counts.clear();
    simulation.run_for(Duration::from_secs(2));
    simulation.verify_convergence();
    assert_eq!(simulation.tabs[0].statistics.reset_counts.values().sum::<u64>(), 1);
}
