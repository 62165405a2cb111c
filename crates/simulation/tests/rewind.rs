//! What a rewind costs the views that it does not change.

use std::time::Duration;

use livejoin_cluster::Role;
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

/// The gateway does not receive the `Ended` event of a rewind, so it fetches with the same view id: once while the
/// engine retains the detached subscriber, and once after that retention.
#[test]
fn keep_a_view_that_is_fetched_again_before_its_end_arrives() {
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
