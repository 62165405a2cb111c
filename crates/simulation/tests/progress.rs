//! Progress tracking in a cluster without other faults: what it costs, and that it never relies on a timeout.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_simulation::{Column, Operation, Query, Simulation, SimulationConfig, Table, Traffic, View};

fn create_view(query: Query, team_id: i64) -> View {
    View { query, team_id, user_id: 0 }
}

const STREAM_COUNTS: [u32; 2] = [300, 30_000];
const TEAM_COUNT: usize = 12;

fn count_partitions(stream_count: u32) -> u32 {
    stream_count / Table::PARTITIONED.len() as u32
}

/// Returns teams whose partition is the same for all `STREAM_COUNTS`, so that every run places them on the same engines.
fn list_team_ids() -> Vec<i64> {
    let has_one_partition = |team_id: &i64| {
        let [few, many] = STREAM_COUNTS.map(|count| Table::Issues.get_stream(*team_id, count_partitions(count)));
        few == many
    };
    (0..).filter(has_one_partition).take(TEAM_COUNT).collect()
}

/// Returns the records and the traffic from the log to engines and from engines to gateways, in 20 s of load.
fn measure_traffic(stream_count: u32, (engine_count, gateway_count): (usize, usize)) -> (u64, [Traffic; 2]) {
    let (partition_count, team_ids) = (count_partitions(stream_count), list_team_ids());
    let config = SimulationConfig {
        partition_count,
        engine_count,
        gateway_count,
        tab_count: TEAM_COUNT,
        ..SimulationConfig::default()
    };
    let mut simulation = Simulation::new(config, 1);
    // The assignment decides how often a link is idle for long enough to get a heartbeat, so all runs use the same one.
    for (tab, node) in simulation.tabs.iter_mut().zip(simulation.cluster.list_nodes(Role::Gateway).cycle()) {
        tab.gateway_node = Some(node);
    }
    simulation.wait_until_ready();
    for (&team_id, tab) in team_ids.iter().zip(&mut simulation.tabs) {
        tab.subscribe([create_view(Query::Board, team_id), create_view(Query::IssueCounts, team_id)]);
    }
    // An engine that started before it knew the others follows their streams for 30 s more.
    simulation.run_for(Duration::from_secs(40));
    let read_counters = |simulation: &Simulation| {
        let hops = [(Role::Log, Role::Engine), (Role::Engine, Role::Gateway)];
        (
            simulation.history.get_head().point.index,
            hops.map(|(sender, recipient)| simulation.get_traffic(sender, recipient)),
        )
    };
    let (start_index, start_traffic) = read_counters(&simulation);
    for (id, &team_id) in (0..400).zip(team_ids.iter().cycle()) {
        let insert = Operation::create_insert(Table::Issues, id, &[(Column::TeamId, team_id), (Column::Priority, id)]);
        simulation.writers.add_transaction(&mut simulation.history, vec![insert]);
        simulation.run_for(Duration::from_millis(50));
    }
    let (end_index, end_traffic) = read_counters(&simulation);
    simulation.verify_convergence();
    let subtract_start = |hop: usize| Traffic {
        message_count: end_traffic[hop].message_count - start_traffic[hop].message_count,
        byte_count: end_traffic[hop].byte_count - start_traffic[hop].byte_count,
    };
    (end_index - start_index, [0, 1].map(subtract_start))
}

#[test]
fn send_no_more_progress_messages_for_more_streams() {
    for node_counts in [(1, 2), (3, 1)] {
        let [(few_records, few), (many_records, many)] = STREAM_COUNTS.map(|count| measure_traffic(count, node_counts));
        println!(
            "{node_counts:?} engines and gateways, 300 streams: {few:?}\n{node_counts:?} engines and gateways, 30,000 streams: {many:?}"
        );
        assert_eq!((few_records, many_records), (400, 400));
        // The runs differ in timing, which accounts for a few messages.
        for (few, many) in few.into_iter().zip(many) {
            assert!(many.message_count * 100 <= few.message_count * 105, "{few:?} grew to {many:?}");
            assert!(many.byte_count * 100 <= few.byte_count * 110, "{few:?} grew to {many:?}");
        }
    }
}

#[test]
fn emit_nothing_while_an_input_is_withheld_and_keep_other_views_current() {
    let partition_count = 16;
    let config = SimulationConfig { partition_count, tab_count: 3, bursts_per_second: 5.0, ..Default::default() };
    let mut simulation = Simulation::new(config, 2);
    let withheld_stream = Table::Comments.get_stream(0, partition_count);
    assert_ne!(withheld_stream, Table::Comments.get_stream(1, partition_count));
    // Tab 0 needs the stream, tab 1 reads only its join partner, and tab 2 runs the same query for another team.
    let views = [create_view(Query::Board, 0), create_view(Query::IssueCounts, 0), create_view(Query::Board, 1)];
    simulation.tabs.iter_mut().zip(views).for_each(|(tab, view)| tab.subscribe([view]));
    simulation.writers.is_generating = true;
    simulation.run_for(Duration::from_secs(10));

    let set_withheld_streams = |simulation: &mut Simulation, streams: &[_]| {
        simulation.cluster.list_nodes(Role::Engine).for_each(|node| simulation.set_withheld_streams(node, streams));
    };
    // A part can reach an engine before its record is committed, and is then not withheld.
    simulation.writers.is_generating = false;
    simulation.verify_convergence();
    set_withheld_streams(&mut simulation, &[withheld_stream]);
    simulation.writers.is_generating = true;
    let commit_count = simulation.history.commits.len();
    simulation.run_for(Duration::from_secs(5));
    let mut new_commits = simulation.history.commits[commit_count..].iter();
    let withheld_version = new_commits.find(|commit| commit.changes.contains(&(Table::Comments, 0))).unwrap().version;
    let result_count = simulation.tabs[0].statistics.received_result_count;
    for _ in 0..30 {
        simulation.writers.is_generating = true;
        simulation.run_for(Duration::from_secs(18));
        simulation.writers.is_generating = false;
        simulation.run_for(Duration::from_secs(2));
        assert_eq!([simulation.find_staleness(1), simulation.find_staleness(2)], [None, None]);
        assert!(simulation.tabs[0].get_version().unwrap() < withheld_version);
        assert_eq!(simulation.tabs[0].statistics.received_result_count, result_count);
    }
    assert!(simulation.find_staleness(0).is_some());
    for tab in &simulation.tabs[1..] {
        assert!(tab.statistics.received_result_count > 300, "{:?}", tab.statistics);
        assert!(tab.statistics.delay_max < Duration::from_millis(100), "{:?}", tab.statistics);
    }

    set_withheld_streams(&mut simulation, &[]);
    simulation.verify_convergence();
}

/// Busy engines receive several records at once. Each view then skips to a version of its own choice.
#[test]
fn keep_a_tab_current_whose_views_skip_on_different_engines() {
    let config = SimulationConfig {
        engine_count: 4,
        partition_count: 16,
        tab_count: 2,
        bursts_per_second: 300.0,
        busy_duration_max: Duration::from_millis(40),
        skip_gain_min: 0,
        slice_rows_max: Some(1024),
        ..SimulationConfig::default()
    };
    let mut simulation = Simulation::new(config, 3);
    let views = [Query::Board, Query::IssueCounts].map(|query| [0, 1, 2, 3].map(|team_id| create_view(query, team_id)));
    simulation.tabs.iter_mut().for_each(|tab| tab.subscribe(views.concat()));
    simulation.wait_until_ready();
    simulation.writers.is_generating = true;
    simulation.run_for(Duration::from_secs(10));
    simulation.verify_convergence();
    let skip_count = simulation.cluster.engine_metrics.skips.get();
    assert!(skip_count > 100, "{skip_count}");
    for tab in &simulation.tabs {
        assert!(tab.statistics.delay_max < Duration::from_secs(2), "{:?}", tab.statistics);
    }
}
