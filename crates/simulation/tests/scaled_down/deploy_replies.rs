//! What a gateway knows when the primary replies to a deploy.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_primary::Request;
use livejoin_simulation::{Process, Simulation, SimulationConfig, Variant};
use livejoin_test_network::LinkLimits;

use crate::SECOND;
use crate::client::{Client, UserView};

/// Deploys a further query, and subscribes to it `delay` after the reply. Returns whether the gateway does not know it.
fn is_added_query_unknown(delay: Duration) -> bool {
    let config = SimulationConfig { primary_count: 1, gateway_count: 1, tab_count: 0, ..Default::default() };
    let simulation = &mut Simulation::new(config, 1);
    simulation.wait_until_ready();
    simulation.run_for(SECOND);
    let Simulation { cluster, writers, .. } = simulation;
    let [primary_node, gateway_node] = [Role::Primary, Role::Gateway].map(|role| cluster.list_nodes(role).start);
    cluster.network.limit_links(gateway_node, LinkLimits { bytes_per_second: u32::MAX, extra_delay: SECOND / 100 });
    let mut source = Variant::default().create_source(cluster.config.partition_count);
    source.queries_sql += "\n-- name: added\nSELECT count(*) FROM issues WHERE team_id = :team_id AND id <> :salt;";
    let create_deploy = || Request::Deploy { source: source.clone(), allowed_drops: Vec::new(), allow_breaking: true };
    writers.send_control_request(cluster, create_deploy);
    // `Simulation::run_for` would consume the reply.
    let deadline = cluster.network.now + 10 * SECOND;
    let reply = loop {
        let (time, node) = cluster.find_next_run().unwrap();
        assert!(time < deadline, "the deploy has no reply");
        cluster.network.now = cluster.network.now.max(time);
        cluster.run_host(node);
        if let Some(Process::Primary(primary)) = &mut cluster.hosts[primary_node].process
            && let Some((_, reply)) = primary.poll_response()
        {
            break reply;
        }
    };
    reply.unwrap();
    simulation.run_for(delay);
    let client = Client::open_view(simulation, UserView { query: "added", team_id: 0, user_id: 0 });
    simulation.run_for(SECOND);
    client.take_messages_and_errors(simulation).iter().any(|message| message["code"] == "unknown_query")
}

#[test]
#[should_panic(expected = "T1501: an added query is unknown after the reply to its deploy")]
fn subscribe_to_an_added_query_at_the_reply_to_its_deploy() {
    assert!(!is_added_query_unknown(SECOND / 5));
    assert!(!is_added_query_unknown(Duration::ZERO), "T1501: an added query is unknown after the reply to its deploy");
}
