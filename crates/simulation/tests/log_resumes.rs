//! Resumes from versions that no engine has in memory. The tabs check every result and every reset.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_data::{Datum, StreamId, TableId, get_partition};
use livejoin_log::MemoryDisk;
use livejoin_simulation::{Query, Simulation, SimulationConfig, View};

const TAB_COUNT: usize = 60;

/// Disconnects one tab per `interval` under load, restarts the engine with an empty disk, and resumes all tabs at once.
fn resume_after_engine_restart(retention: Duration, interval: Duration) -> Simulation {
    let config =
        SimulationConfig { engine_count: 1, team_count: 1, tab_count: TAB_COUNT, retention, ..Default::default() };
    let mut simulation = Simulation::new(SimulationConfig { bursts_per_second: 50.0, flush_bytes: 3000, ..config }, 1);
    simulation.tabs.iter_mut().for_each(|tab| tab.subscribe([View { query: Query::Board, team_id: 0, user_id: 0 }]));
    simulation.wait_until_ready();
    simulation.writers.is_generating = true;
    simulation.run_for(Duration::from_secs(2));
    for index in 0..TAB_COUNT {
        simulation.tabs[index].offline_until = Duration::MAX;
        simulation.tabs[index].disconnect(&mut simulation.cluster);
        simulation.run_for(interval);
    }
    let engine = simulation.cluster.choose_node(Role::Engine);
    simulation.cluster.crash_process(engine, false);
    simulation.cluster.hosts[engine].disk = MemoryDisk::default();
    simulation.cluster.start_process(engine).unwrap();
    simulation.run_for(Duration::from_secs(1));
    simulation.tabs.iter_mut().for_each(|tab| tab.offline_until = Duration::ZERO);
    simulation.verify_convergence();
    simulation
}

fn count_resets(simulation: &Simulation) -> u64 {
    simulation.tabs.iter().flat_map(|tab| tab.statistics.reset_counts.values()).sum()
}

#[test]
fn serve_many_versions_with_few_reads() {
    let simulation = resume_after_engine_restart(Duration::from_secs(360), Duration::from_millis(100));
    let metrics = &simulation.cluster.engine_metrics;
    let (resume_count, read_count) = (metrics.log_resumes.get(), metrics.log_reads.get());
    // Each input of the query is a read of its own.
    assert!(resume_count >= 40 && read_count <= 4 * 3, "{read_count} reads for {resume_count} resumes");
    assert_eq!(count_resets(&simulation), 0);
}

#[test]
fn read_no_history_again_for_the_resumes_that_follow() {
    let config = SimulationConfig { engine_count: 1, team_count: 1, tab_count: 3, ..Default::default() };
    let mut simulation = Simulation::new(SimulationConfig { in_memory_probability: 0.0, ..config }, 1);
    simulation.tabs.iter_mut().for_each(|tab| tab.subscribe([View { query: Query::Board, team_id: 0, user_id: 0 }]));
    simulation.wait_until_ready();
    simulation.writers.is_generating = true;
    simulation.run_for(Duration::from_secs(2));
    simulation.verify_convergence();
    for tab in &mut simulation.tabs {
        tab.offline_until = Duration::MAX;
        tab.disconnect(&mut simulation.cluster);
    }
    simulation.writers.is_generating = true;
    simulation.run_for(Duration::from_secs(3));
    let engine = simulation.cluster.choose_node(Role::Engine);
    simulation.cluster.crash_process(engine, false);
    simulation.cluster.hosts[engine].disk = MemoryDisk::default();
    simulation.cluster.start_process(engine).unwrap();
    let counts = [0, 1, 2].map(|index| {
        simulation.tabs[index].offline_until = Duration::ZERO;
        simulation.run_for(Duration::from_secs(2));
        let metrics = &simulation.cluster.engine_metrics;
        (metrics.log_resumes.get(), metrics.log_reads.get())
    });
    assert_eq!(counts, [1, 2, 3].map(|resume_count| (resume_count, counts[0].1)));
    simulation.verify_convergence();
    assert_eq!(count_resets(&simulation), 0);
}

#[test]
fn reset_only_the_expired_versions_of_a_read() {
    let simulation = resume_after_engine_restart(Duration::from_secs(6), Duration::from_millis(200));
    let reset_count = count_resets(&simulation);
    assert!((10..=45).contains(&reset_count), "{reset_count} of {TAB_COUNT} tabs were reset");
}

#[test]
fn resume_other_partitions_while_many_reads_wait_for_unavailable_streams() {
    const BLOCKED_COUNT: usize = 12;
    let config = SimulationConfig { engine_count: 1, partition_count: 16, team_count: 16, ..Default::default() };
    let mut simulation = Simulation::new(SimulationConfig { tab_count: 16, bursts_per_second: 300.0, ..config }, 1);
    for (team_id, tab) in (0..).zip(&mut simulation.tabs) {
        tab.subscribe([View { query: Query::IssueCounts, team_id, user_id: 0 }]);
    }
    simulation.wait_until_ready();
    simulation.writers.is_generating = true;
    simulation.run_for(Duration::from_secs(3));
    for tab in &mut simulation.tabs {
        tab.offline_until = Duration::MAX;
        tab.disconnect(&mut simulation.cluster);
    }
    simulation.run_for(Duration::from_secs(3));
    simulation.writers.is_generating = false;
    simulation.run_for(Duration::from_secs(1));
    let engine = simulation.cluster.choose_node(Role::Engine);
    simulation.cluster.crash_process(engine, false);
    simulation.cluster.hosts[engine].disk = MemoryDisk::default();
    simulation.cluster.start_process(engine).unwrap();
    simulation.run_for(Duration::from_secs(3));

    let get_issue_stream =
        |team_id| StreamId { table: TableId(5), partition: get_partition(Datum::Integer(team_id), 16) };
    simulation.set_withheld_streams(engine, &(0..BLOCKED_COUNT as i64).map(get_issue_stream).collect::<Vec<_>>());
    simulation.tabs[..BLOCKED_COUNT].iter_mut().for_each(|tab| tab.offline_until = Duration::ZERO);
    simulation.run_for(Duration::from_secs(3));
    simulation.tabs[BLOCKED_COUNT..].iter_mut().for_each(|tab| tab.offline_until = Duration::ZERO);
    simulation.run_for(Duration::from_secs(2));
    assert_eq!((BLOCKED_COUNT..16).find_map(|tab| simulation.find_staleness(tab)), None);
    assert!((0..BLOCKED_COUNT).filter(|&tab| simulation.find_staleness(tab).is_some()).count() > 8);

    simulation.set_withheld_streams(engine, &[]);
    simulation.verify_convergence();
}
