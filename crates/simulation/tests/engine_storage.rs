//! What an engine holds in memory and reports to gateways while it has no views, or while its disk is behind.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_log::DiskLimits;
use livejoin_primary::Request;
use livejoin_simulation::{
    Column, Operation, Query, Simulation, SimulationConfig, Table, Variant, View, heal_faults, measure_delays,
};

const SECOND: Duration = Duration::from_secs(1);
const HISTORY_BYTES_MAX: usize = 2000;

fn start_simulation(history_bytes_max: usize) -> Simulation {
    let config = SimulationConfig {
        engine_count: 1,
        primary_count: 1,
        tab_count: 2,
        in_memory_probability: 0.0,
        history_bytes_max,
        ..SimulationConfig::default()
    };
    let mut simulation = Simulation::new(config, 1);
    simulation.wait_until_ready();
    simulation.writers.is_generating = true;
    simulation
}

fn subscribe_tabs(simulation: &mut Simulation) {
    for (team_id, tab) in (0..).zip(&mut simulation.tabs) {
        tab.subscribe([Query::Board, Query::Weights].map(|query| View { query, team_id, user_id: 0 }));
    }
}

#[test]
fn keep_no_history_of_rows_until_a_view_reads_their_input() {
    for history_bytes_max in [HISTORY_BYTES_MAX, 256 << 20] {
        let mut simulation = start_simulation(history_bytes_max);
        simulation.run_for(10 * SECOND);
        let metrics = simulation.cluster.engine_metrics.clone();
        assert!(metrics.history_bytes.get() == 0 && metrics.unmerged_bytes.get() > 0);

        let loaded_count = metrics.loaded_inputs.get();
        subscribe_tabs(&mut simulation);
        simulation.run_for(2 * SECOND);
        simulation.verify_convergence();
        assert!(metrics.history_bytes.get() > 0);
        assert_eq!(metrics.loaded_inputs.get(), loaded_count);
    }
}

#[test]
fn leave_changes_in_the_log_while_the_disk_is_full() {
    let mut simulation = start_simulation(HISTORY_BYTES_MAX);
    subscribe_tabs(&mut simulation);
    simulation.run_for(5 * SECOND);
    let disk = simulation.cluster.hosts[simulation.cluster.list_nodes(Role::Engine).start].disk.clone();
    let metrics = simulation.cluster.engine_metrics.clone();
    let loaded_count = metrics.loaded_inputs.get();
    disk.set_full(true);
    simulation.run_for(60 * SECOND);
    let unmerged_bytes = metrics.unmerged_bytes.get() as usize;
    assert!(metrics.paused_inputs.get() > 0 && unmerged_bytes < 5 * HISTORY_BYTES_MAX, "{unmerged_bytes}");

    disk.set_full(false);
    simulation.verify_convergence();
    assert_eq!(metrics.loaded_inputs.get(), loaded_count);
}

/// Subscribes to a query that needs a new index, while the disks of both engines run no job for `build_duration`.
/// Returns the number of views that have moved.
fn count_moves_during_index_build(build_duration: Duration) -> u64 {
    let config = SimulationConfig {
        engine_count: 2,
        partition_count: 1,
        team_count: 1,
        tab_count: 2,
        in_memory_probability: 0.0,
        ..SimulationConfig::default()
    };
    let mut simulation = Simulation::new(config, 1);
    simulation.wait_until_ready();
    let create_issue = |id| Operation::create_insert(Table::Issues, id, &[(Column::TeamId, 0), (Column::Priority, 1)]);
    simulation.writers.add_transaction(&mut simulation.history, (-200..-1).map(create_issue).collect());
    simulation.verify_convergence();
    // The engines load the rows into their bases.
    let engines = simulation.cluster.list_nodes(Role::Engine);
    for node in engines.clone() {
        simulation.cluster.crash_process(node, false);
        simulation.cluster.hosts[node].disk = Default::default();
    }
    heal_faults(&mut simulation);
    simulation.tabs[0].subscribe([View { query: Query::Board, team_id: 0, user_id: 0 }]);
    simulation.run_for(10 * SECOND);
    // The build starts with the deploy, and must not end before the first read.
    engines.clone().for_each(|node| simulation.cluster.hosts[node].is_disk_stalled = true);
    simulation.writers.send_control_request(&mut simulation.cluster, || {
        let mut source = Variant::default().create_source(1);
        let page =
            "(SELECT * FROM issues WHERE team_id = :team_id ORDER BY assignee_id DESC, id LIMIT 1000) i GROUP BY";
        source.queries_sql = source.queries_sql.replace("issues WHERE team_id = :team_id GROUP BY", page);
        Request::Deploy { source, allowed_drops: Vec::new(), allow_breaking: true }
    });
    simulation.run_for(20 * SECOND);

    let previous_move_count = simulation.cluster.gateway_metrics.moved_views.get();
    simulation.tabs[1].subscribe([View { query: Query::IssueCounts, team_id: 0, user_id: 0 }]);
    simulation.run_for(build_duration);
    assert!(engines.clone().any(|node| simulation.cluster.hosts[node].disk.get_queued_job_count() > 0));
    heal_faults(&mut simulation);
    simulation.verify_convergence();
    simulation.cluster.gateway_metrics.moved_views.get() - previous_move_count
}

#[test]
fn move_no_view_while_an_index_is_sorted() {
    assert_eq!(count_moves_during_index_build(2 * SECOND), 0);
}

#[test]
fn move_views_when_the_build_of_an_index_makes_no_progress() {
    assert!(count_moves_during_index_build(4 * SECOND) > 0);
}

/// The disks are too slow to merge the changes as they arrive, so the engines get room for all changes of the test.
#[test]
fn deliver_in_time_after_the_loss_of_an_engine_with_rows_on_disk() {
    const TEAM_COUNT: i64 = 16;
    for seed in 1..9 {
        let config = SimulationConfig {
            engine_count: 2,
            team_count: TEAM_COUNT,
            tab_count: TEAM_COUNT as usize,
            bursts_per_second: 3.0,
            in_memory_probability: 0.0,
            history_bytes_max: HISTORY_BYTES_MAX,
            unwritten_bytes_max: Some(1 << 30),
            ..SimulationConfig::default()
        };
        let mut simulation = Simulation::new(config, seed);
        simulation.wait_until_ready();
        let create_issue = |id: i64| {
            Operation::create_insert(Table::Issues, -id, &[(Column::TeamId, id % TEAM_COUNT), (Column::Priority, 1)])
        };
        simulation.writers.add_transaction(&mut simulation.history, (1..=8000).map(create_issue).collect());
        simulation.run_for(10 * SECOND);
        for (team_id, tab) in (0..).zip(&mut simulation.tabs) {
            tab.subscribe([View { query: Query::IssueCounts, team_id, user_id: 0 }]);
        }
        simulation.verify_convergence();
        // The standbys open at the next ticks.
        simulation.run_for(SECOND);
        let engines = simulation.cluster.list_nodes(Role::Engine);
        let disk_limits = DiskLimits { bytes_per_second: u32::MAX, job_delay: Duration::from_millis(450) };
        simulation.cluster.hosts[engines.clone()].iter().for_each(|host| host.disk.set_limits(Some(disk_limits)));
        measure_delays(&mut simulation, 10 * SECOND);

        simulation.cluster.crash_process(engines.start, false);
        measure_delays(&mut simulation, 10 * SECOND);
        // A pending delivery counts only once it has arrived.
        heal_faults(&mut simulation);
        simulation.verify_convergence();
        let delay = simulation.tabs.iter().map(|tab| tab.statistics.delay_max).max().unwrap();
        assert!(delay < disk_limits.job_delay, "seed {seed}: a delivery took {delay:?}");
    }
}
