//! Which gateway a tab is sent to.

use livejoin_cluster::{Environment, GatewayMember, Member};
use serde_json::json;

use crate::harness::{Cluster, sign_token};

fn is_tab_moved(own_name: &str, is_resumed: bool, has_standbys: bool) -> bool {
    let mut cluster = Cluster::start();
    let serving_index = cluster.find_engine(0);
    for (index, engine) in cluster.engines.iter_mut().enumerate() {
        engine.is_cold = !has_standbys && index != serving_index;
    }
    let client = cluster.add_client(&[("items", 0)]);
    cluster.disconnect_client(client);
    let create_gateway = |name: &str| GatewayMember {
        node: Member { name: name.to_owned(), ..cluster.members[0].clone() },
        public_host: Some(name.to_owned()),
    };
    let gateways = vec![create_gateway("a"), create_gateway("b")];
    cluster.call_gateway(|gateway, network| gateway.set_gateways(own_name, gateways, network.get_time()));
    cluster.clients[client].connection = cluster.call_gateway(|gateway, network| gateway.open_connection(network)).ok();
    let hello = json!({"type": "hello", "token": sign_token(json!({"exp": 3600})), "move_count": 0});
    cluster.send_text(client, &hello.to_string());
    let subscription = cluster.clients[client].subscriptions.get_mut(&1).unwrap();
    subscription.resume.take_if(|_| !is_resumed);
    let request = subscription.create_request(1);
    cluster.send_text(client, &json!({"type": "subscribe", "subscriptions": [request]}).to_string());
    cluster.run_for_ms(if is_resumed { 120_000 } else { 10 });
    cluster.take_transcript(client).contains(r#""move":true"#)
}

fn find_foreign_gateway() -> &'static str {
    ["a", "b"].into_iter().find(|name| is_tab_moved(name, false, true)).expect("a new tab is sent to its home")
}

#[test]
fn move_a_resumed_tab_to_the_home_of_its_partition() {
    assert!(
        is_tab_moved(find_foreign_gateway(), true, true),
        "U44: a resumed tab never returns to the home of its partition"
    );
}

#[test]
fn keep_a_resumed_tab_whose_view_has_no_standby() {
    assert!(!is_tab_moved(find_foreign_gateway(), true, false));
}
