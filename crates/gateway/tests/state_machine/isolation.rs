//! What one subject's connections cost the gateway and the other subjects.

use livejoin_cluster::Node;
use livejoin_gateway::GatewayConfig;
use livejoin_protocol::client::ClientMessage;
use serde_json::json;

use crate::harness::{Cluster, Table, sign_token};

#[test]
fn fetch_a_result_once_for_all_subscriptions_of_a_connection_and_hold_each_delta_once_while_it_does_not_read() {
    let mut cluster = Cluster::start_with_config(GatewayConfig { max_request_rate: 1000, ..GatewayConfig::default() });
    let create_rows = |rank| Vec::from_iter((0..100).map(|key| (key, [rank, 0])));
    cluster.commit_rows(Table::Items, 0, &create_rows(0));
    let stalled = cluster.add_client(&[("items", 0); 256]);
    assert_eq!(cluster.metrics.fetches.get(), 1);

    let other = cluster.add_client(&[("items", 1)]);
    cluster.set_blocked(stalled, true);
    for rank in 1..20 {
        cluster.commit_rows(Table::Items, 0, &create_rows(rank));
        cluster.commit_change(1);
        cluster.run_for_ms(5);
        cluster.assert_current(other);
    }
    let status = cluster.gateway.get_status(&cluster.network);
    assert!(status["buffered_bytes"].as_u64().unwrap() < 100_000, "each delta is held at most once: {status}");
}

#[test]
fn serve_another_subject_while_one_keeps_opening_connections() {
    let mut cluster = Cluster::start_with_config(GatewayConfig { max_connections: 32, ..GatewayConfig::default() });
    let token = sign_token(json!({"exp": 3600, "sub": "flood"}));
    for _ in 0..200 {
        let client = cluster.open_client();
        let hello = ClientMessage::Hello { token: token.clone(), reset_differences: false, suspension: false };
        cluster.send_message(client, hello);
        cluster.run_for_ms(1);
    }
    assert_eq!(cluster.gateway.get_status(&cluster.network)["connection_count"], 16);
    let other = cluster.add_client(&[("items", 0)]);
    cluster.assert_current(other);
}
