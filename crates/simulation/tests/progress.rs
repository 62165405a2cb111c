//! Progress tracking in a cluster without other faults: what it costs, and that it never relies on a timeout.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_simulation::{Column, Operation, Query, Simulation, SimulationConfig, Table, Traffic, View};

fn create_view(query: Query, team_id: i64) -> View {
    View { query, team_id, user_id: 0 }
}

/// Returns the records and the traffic from the log to engines and from engines to gateways, in 20 s of load.
fn measure_traffic(stream_count: u32) -> (u64, [Traffic; 2]) {
    let partition_count = stream_count / Table::PARTITIONED.len() as u32;
    let config = SimulationConfig { partition_count, engine_count: 1, tab_count: 12, ..SimulationConfig::default() };
    let mut simulation = Simulation::new(config, 1);
    simulation.wait_until_ready();
    for (team_id, tab) in (0..).zip(&mut simulation.tabs) {
        tab.subscribe([create_view(Query::Board, team_id), create_view(Query::IssueCounts, team_id)]);
    }
    simulation.run_for(Duration::from_secs(2));
    let read_counters = |simulation: &Simulation| {
        let hops = [(Role::Log, Role::Engine), (Role::Engine, Role::Gateway)];
        (
            simulation.history.get_head().point.index,
            hops.map(|(sender, recipient)| simulation.get_traffic(sender, recipient)),
        )
    };
    let (start_index, start_traffic) = read_counters(&simulation);
    for id in 0..400 {
        let insert = Operation::create_insert(Table::Issues, id, &[(Column::TeamId, id % 12), (Column::Priority, id)]);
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
    let [(few_records, few), (many_records, many)] = [300, 30_000].map(measure_traffic);
    println!("300 streams: {few_records} records, {few:?}\n30,000 streams: {many_records} records, {many:?}");
    assert_eq!((few_records, many_records), (400, 400));
    // One engine follows every stream. The runs differ in timing, and a higher partition number takes one more byte.
    for (few, many) in few.into_iter().zip(many) {
        assert!(many.message_count * 100 <= few.message_count * 105, "{few:?} grew to {many:?}");
        assert!(many.byte_count * 100 <= few.byte_count * 110, "{few:?} grew to {many:?}");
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
    set_withheld_streams(&mut simulation, &[withheld_stream]);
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
