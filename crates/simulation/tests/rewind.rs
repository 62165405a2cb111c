//! What a rewind costs the views that it does not change.

use std::time::Duration;

use livejoin_primary::Request;
use livejoin_progress::Version;
use livejoin_simulation::{Query, Simulation, SimulationConfig, View};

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
