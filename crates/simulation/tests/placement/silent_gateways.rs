//! An engine frees what it holds for a gateway that has stopped.

use livejoin_cluster::Role;
use livejoin_protocol::timing::SILENT_PEER_TIMEOUT;
use livejoin_simulation::{Query, Simulation, SimulationConfig, View};

use crate::list_view_counts;

#[test]
fn close_the_link_of_a_paused_gateway_and_keep_that_of_an_idle_one() {
    let config = SimulationConfig { engine_count: 2, gateway_count: 1, tab_count: 1, ..Default::default() };
    let mut simulation = Simulation::new(config, 1);
    simulation.tabs[0].subscribe([View { query: Query::IssueCounts, team_id: 0, user_id: 0 }]);
    simulation.wait_until_ready();
    simulation.verify_convergence();
    let fetch_count = simulation.cluster.gateway_metrics.fetches.get();
    simulation.run_for(2 * SILENT_PEER_TIMEOUT);
    assert_eq!(simulation.cluster.gateway_metrics.fetches.get(), fetch_count);
    assert_eq!(simulation.cluster.gateway_metrics.engine_failures.get(), 0);
    assert_ne!(list_view_counts(&mut simulation), [0, 0]);

    let gateway = simulation.cluster.choose_node(Role::Gateway);
    simulation.cluster.hosts[gateway].is_paused = true;
    simulation.run_for(SILENT_PEER_TIMEOUT * 11 / 10);
    for engine in simulation.cluster.list_nodes(Role::Engine) {
        assert_eq!(simulation.cluster.get_status(engine)["gateway_count"], 0);
    }
    // The views of a closed link are retained for resumes.
    simulation.run_until_satisfied(|it| (list_view_counts(it) != [0, 0]).then(|| "an engine has a view".to_owned()));
    simulation.cluster.hosts[gateway].is_paused = false;
    simulation.verify_convergence();
}
