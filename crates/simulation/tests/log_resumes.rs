//! Resumes from versions that no engine has in memory. The tabs check every result and every reset.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_simulation::{Query, Simulation, SimulationConfig, View};

const TAB_COUNT: usize = 60;

/// Disconnects one tab per `interval` under load, restarts the engine, and resumes all tabs at once.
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
    assert!(resume_count >= 40 && read_count <= 4, "{read_count} reads for {resume_count} resumes");
    assert_eq!(count_resets(&simulation), 0);
}

#[test]
fn reset_only_the_expired_versions_of_a_read() {
    let simulation = resume_after_engine_restart(Duration::from_secs(6), Duration::from_millis(200));
    let reset_count = count_resets(&simulation);
    assert!((10..=45).contains(&reset_count), "{reset_count} of {TAB_COUNT} tabs were reset");
}
