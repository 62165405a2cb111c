//! The disk of one engine hangs, and that engine still reports its partition as current.

use livejoin_cluster::Role;
use livejoin_protocol::timing::DELIVERY_LIMIT;
use livejoin_simulation::{Simulation, SimulationConfig, heal_faults};

use crate::SECOND;
use crate::client::{Client, UserView, deploy_queries, insert_issues};

const VIEW: UserView = UserView { query: "issue_count", team_id: 0, user_id: 0 };

#[test]
fn resume_from_the_other_replica_while_past_rows_cannot_be_written() {
    for stalled_index in 0..2 {
        let config = SimulationConfig {
            engine_count: 2,
            gateway_count: 1,
            partition_count: 1,
            tab_count: 0,
            in_memory_probability: 0.0,
            ..Default::default()
        };
        let simulation = &mut Simulation::new(config, 2);
        simulation.wait_until_ready();
        deploy_queries(simulation, "");
        insert_issues(simulation, 1..=200, 0);
        let client = Client::open_view(simulation, VIEW);
        simulation.run_for(SECOND);
        let tokens = client.take_tokens(simulation);
        insert_issues(simulation, [1000], 0);

        // The token now precedes the history of both engines, and the open view keeps its rows in memory.
        let engines = simulation.cluster.list_nodes(Role::Engine);
        for node in engines.clone() {
            simulation.cluster.crash_process(node, false);
            simulation.cluster.hosts[node].disk = Default::default();
        }
        heal_faults(simulation);
        simulation.run_for(40 * SECOND);
        simulation.cluster.hosts[engines.start + stalled_index].is_disk_stalled = true;
        let answer = Client::resume_view(simulation, VIEW, &tokens).wait_for_answer(simulation);
        assert!(answer.delay <= DELIVERY_LIMIT, "stalled_index {stalled_index}: {:?}", answer.delay);
        assert_eq!(answer.reset_count, 0);
    }
}
