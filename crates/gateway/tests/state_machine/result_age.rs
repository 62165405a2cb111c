//! Event streams, and delays that are each below the threshold of staleness while their sum is not.

use std::time::Duration;

use livejoin_cluster::Node;
use livejoin_gateway::{GatewayConfig, Termination};
use livejoin_protocol::client::{ClientMessage, StaleCause};
use serde_json::json;

use crate::harness::{Client, Cluster, Table, sign_token};
use crate::staleness::commit_for_ms;

fn add_event_stream(cluster: &mut Cluster) -> usize {
    let token = sign_token(json!({"exp": 3600}));
    let request = serde_json::from_str(r#"{"query": "items", "params": {"list_id": 0}}"#).unwrap();
    let id = cluster.call_gateway(|gateway, network| gateway.start_event_stream(network, &token, request)).unwrap();
    cluster.clients.push(Client { connection: Some(id), ..Default::default() });
    cluster.run_for_ms(500);
    cluster.clients.len() - 1
}

fn set_fetch_duration_ms(cluster: &mut Cluster, duration_ms: u64) {
    let duration = Duration::from_millis(duration_ms);
    cluster.engines.iter_mut().for_each(|engine| _ = engine.fetch_durations.insert(0, duration));
}

/// Returns the type of each message since the last call.
fn take_event_names(cluster: &mut Cluster, client: usize) -> Vec<String> {
    let get_name = |text: String| {
        let message: serde_json::Value = serde_json::from_str(&text).unwrap();
        message["type"].as_str().unwrap_or("result").to_owned()
    };
    cluster.clients[client].messages.drain(..).map(get_name).collect()
}

#[test]
fn report_an_event_stream_as_stale_from_the_age_of_its_rows_until_the_next_result() {
    for (stall_ms, fetch_ms, expected_names) in [
        (0, 1400, &["result"][..]),
        (1400, 1400, &["stale", "result", "current"]),
        (3000, 1000, &["stale", "result", "current"]),
        (0, 3000, &["stale", "result", "current"]),
    ] {
        let mut cluster = Cluster::start();
        let client = add_event_stream(&mut cluster);
        commit_for_ms(&mut cluster, 1, 3000);
        assert_eq!(take_event_names(&mut cluster, client), ["result"]);
        set_fetch_duration_ms(&mut cluster, fetch_ms);
        cluster.stall_list(0);
        cluster.commit_change(0);
        commit_for_ms(&mut cluster, 1, stall_ms);
        cluster.clear_stalls();
        commit_for_ms(&mut cluster, 1, fetch_ms + 1000);
        assert_eq!(take_event_names(&mut cluster, client), expected_names, "{stall_ms} ms and {fetch_ms} ms");
    }
}

#[test]
fn drain_an_event_stream_that_awaits_its_first_result() {
    let mut cluster = Cluster::start();
    // The drain waits 2 s for a peer.
    set_fetch_duration_ms(&mut cluster, 3000);
    let client = add_event_stream(&mut cluster);
    cluster.call_gateway(|gateway, network| gateway.start_draining(network));
    cluster.run_for_ms(4000);
    assert!(matches!(cluster.clients[client].termination, Some(Termination::Reconnect(_))));
    assert!(cluster.gateway.is_drained());
}

#[test]
fn add_the_wait_for_a_reset_to_its_pacing() {
    let mut cluster = Cluster::start();
    let rows = Vec::from_iter((0..2000).map(|key| (key, [key.into(); 2])));
    let kept_version = cluster.commit_rows(Table::Items, 0, &rows);
    cluster.commit_change(0);
    let clients = Vec::from_iter((0..200).map(|_| cluster.add_client(&[("items", 0)])));
    cluster.run_for_ms(500);
    set_fetch_duration_ms(&mut cluster, 1700);
    cluster.log.rewind_to(kept_version.position);
    assert_eq!(GatewayConfig::default().max_reset_delay_ms, 700);
    commit_for_ms(&mut cluster, 1, 2200);
    let waiting_clients = Vec::from_iter(clients.iter().filter(|&&client| cluster.clients[client].resets.is_empty()));
    assert!(matches!(waiting_clients.len(), 1..200), "{} clients wait", waiting_clients.len());
    for &client in waiting_clients {
        assert_eq!(cluster.clients[client].staleness_changes, [Some(StaleCause::Query)]);
    }
    cluster.run_for_ms(1000);
    for client in clients {
        assert_eq!(cluster.clients[client].staleness_changes.last().copied().flatten(), None);
    }
}

#[test]
fn state_the_age_of_a_one_shot_answer() {
    let mut cluster = Cluster::start();
    cluster.run_for_ms(500);
    cluster.stall_list(0);
    cluster.commit_change(0);
    cluster.run_for_ms(1200);
    let answer = cluster.run_query("items", 0).unwrap();
    assert!(matches!(answer["age_ms"].as_u64(), Some(1200..1500)) && answer.get("stale").is_none(), "{answer}");
}

#[test]
fn report_staleness_before_the_answer_to_a_request_that_has_waited_through_a_pause() {
    let refresh = ClientMessage::Refresh { token: sign_token(json!({"exp": 3600})) };
    for (request, answer_name) in [(ClientMessage::Describe { previous: None }, "description"), (refresh, "refreshed")]
    {
        let mut cluster = Cluster::start();
        let client = cluster.add_client(&[("items", 0)]);
        cluster.run_for_ms(3000);
        take_event_names(&mut cluster, client);
        cluster.commit_change(0);
        cluster.network.elapsed += Duration::from_secs(4);
        cluster.send_message(client, request);
        cluster.run_for_ms(1000);
        let names = take_event_names(&mut cluster, client);
        assert_eq!(names[..2], ["stale", answer_name]);
        assert_eq!(names.last().unwrap(), "current");
    }
}
