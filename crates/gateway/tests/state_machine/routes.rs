//! Which gateway a tab is sent to.

use livejoin_cluster::{Environment, GatewayMember, Member, Node};
use serde_json::json;

use crate::harness::{Cluster, UpstreamScenario, sign_token};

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

/// Returns the level that the gateway reports, and asserts that it is ready and takes returning tabs exactly at level 0.
fn get_lag_level(cluster: &Cluster) -> u64 {
    let status = cluster.gateway.get_status(&cluster.network);
    assert!(cluster.gateway.is_ready());
    assert_eq!(status["takes_returning_tabs"], status["lag_level"] == 0, "{status}");
    status["lag_level"].as_u64().unwrap()
}

#[test]
fn take_no_returning_tabs_until_a_minute_after_a_lag() {
    for (is_disconnected, duration_ms, expected_level) in [(false, 1700, 2), (true, 1200, 3)] {
        let mut cluster = Cluster::start();
        cluster.run_for_ms(1000);
        assert_eq!(get_lag_level(&cluster), 0);
        cluster.upstream = UpstreamScenario::BehindByMs(3000);
        cluster.engines.iter_mut().for_each(|engine| engine.is_paused = is_disconnected);
        cluster.run_for_ms(duration_ms);
        assert_eq!(get_lag_level(&cluster), expected_level);
        cluster.upstream = UpstreamScenario::Reached;
        cluster.engines.iter_mut().for_each(|engine| engine.is_paused = false);
        cluster.run_for_ms(59_000);
        assert_eq!(get_lag_level(&cluster), 1);
        cluster.run_for_ms(2000);
        assert_eq!(get_lag_level(&cluster), 0);
    }
}

#[test]
fn take_returning_tabs_despite_a_slow_query_or_one_paused_engine() {
    let mut cluster = Cluster::start();
    cluster.add_client(&[("items", 0)]);
    cluster.stall_list(0);
    cluster.commit_change(0);
    cluster.run_for_ms(3000);
    assert_eq!(get_lag_level(&cluster), 0);
    cluster.engines[0].is_paused = true;
    cluster.run_for_ms(3000);
    assert_eq!(get_lag_level(&cluster), 0);
}
