//! What one subject's connections cost the gateway and the other subjects.

use std::time::Duration;

use livejoin_cluster::Node;
use livejoin_gateway::{GatewayConfig, Termination};
use livejoin_protocol::client::ClientMessage;
use livejoin_protocol::view::EndCause;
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
        let hello = ClientMessage::Hello {
            token: token.clone(),
            reset_differences: false,
            suspension: false,
            outcome_unknown: false,
            move_count: None,
            compact: false,
        };
        cluster.send_message(client, hello);
        cluster.run_for_ms(1);
    }
    assert_eq!(cluster.gateway.get_status(&cluster.network)["connection_count"], 16);
    let other = cluster.add_client(&[("items", 0)]);
    cluster.assert_current(other);
}

const UNSENT_BYTES_MAX: usize = 200_000;

fn commit_list(cluster: &mut Cluster, row_count: u32) {
    cluster.commit_rows(Table::Items, 0, &Vec::from_iter((0..row_count).map(|key| (key, [key.into(); 2]))));
}

fn delay_fetches(cluster: &mut Cluster, list_id: i64) {
    for engine in &mut cluster.engines {
        engine.fetch_durations.insert(list_id, Duration::from_secs(1));
    }
}

fn is_rate_limited(cluster: &Cluster, client: usize) -> bool {
    matches!(&cluster.clients[client].termination, Some(Termination::Error(error)) if error.code == "rate_limited")
}

#[test]
fn count_small_fetch_answers_that_wait_for_a_slow_view() {
    let mut cluster =
        Cluster::start_with_config(GatewayConfig { max_unsent_bytes: UNSENT_BYTES_MAX, ..Default::default() });
    commit_list(&mut cluster, 200);
    delay_fetches(&mut cluster, 1);
    let clients = [0; 50].map(|_| cluster.add_client(&[("items", 0), ("items", 1)]));
    assert!(is_rate_limited(&cluster, clients[49]));
    cluster.run_for_ms(2000);
    cluster.assert_current(clients[0]);
    assert_eq!(cluster.gateway.get_status(&cluster.network)["unsent_bytes"], 0);
}

#[test]
fn limit_the_fetch_answers_of_active_subscriptions() {
    for (row_count, is_above_limit) in [(200, false), (10_000, true)] {
        let mut cluster =
            Cluster::start_with_config(GatewayConfig { max_unsent_bytes: UNSENT_BYTES_MAX, ..Default::default() });
        let client = cluster.add_client(&[("items", 0), ("items", 1)]);
        delay_fetches(&mut cluster, 1);
        (0..2).for_each(|list_id| cluster.end_views("items", list_id, EndCause::Invalidated));
        commit_list(&mut cluster, row_count);
        cluster.run_for_ms(500);
        assert_eq!(is_rate_limited(&cluster, client), is_above_limit);
    }
}

#[test]
fn charge_a_shared_buffer_only_to_the_subjects_that_hold_it() {
    let mut wrong_cases = Vec::new();
    for (holder, reader_index) in ["socket", "delta", "answer"].into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let mut cluster =
            Cluster::start_with_config(GatewayConfig { max_unsent_bytes: UNSENT_BYTES_MAX, ..Default::default() });
        let clients = ["a", "b"].map(|subject| {
            let client = cluster.add_client(&[("items", 0), ("items", 1)]);
            let token = sign_token(json!({"exp": 3600, "sub": subject}));
            cluster.send_message(client, ClientMessage::Refresh { token });
            client
        });
        let (reader, blocked) = (clients[reader_index], clients[1 - reader_index]);
        cluster.set_blocked(blocked, true);
        if holder != "socket" {
            cluster.commit_change(1);
            cluster.run_for_ms(20);
        }
        if holder == "answer" {
            cluster.end_views("items", 0, EndCause::Invalidated);
        }
        commit_list(&mut cluster, 10_000);
        cluster.run_for_ms(20);
        cluster.assert_current(reader);
        clients.into_iter().for_each(|client| cluster.subscribe_views(client, &[("items", 2)]));
        cluster.run_for_ms(20);
        if [reader, blocked].map(|client| is_rate_limited(&cluster, client)) != [false, true] {
            wrong_cases.push((holder, reader_index));
        }
    }
    assert_eq!(wrong_cases, []);
}

#[test]
fn release_a_cached_answer_from_its_subject_once_it_is_sent() {
    for row_count in [200, 2000] {
        let mut cluster = Cluster::start_with_config(GatewayConfig { cache_results: true, ..Default::default() });
        commit_list(&mut cluster, row_count);
        cluster.add_client(&[("items", 0)]);
        assert_eq!(cluster.gateway.get_status(&cluster.network)["unsent_bytes"], 0);
    }
}

#[test]
fn cache_only_the_results_that_fit_the_buffer_limit() {
    let config = GatewayConfig { cache_results: true, max_buffer_bytes: 5000, ..Default::default() };
    let mut cluster = Cluster::start_with_config(config);
    let rows = Vec::from_iter((0..200).map(|key| (key, [key.into(); 2])));
    (0..2).for_each(|list_id| _ = cluster.commit_rows(Table::Items, list_id, &rows));
    let count_fetches = |cluster: &mut Cluster, list_id| {
        let previous_count = cluster.metrics.fetches.get();
        (0..3).for_each(|_| _ = cluster.add_client(&[("items", list_id)]));
        cluster.metrics.fetches.get() - previous_count
    };
    assert_eq!([0, 1].map(|list_id| count_fetches(&mut cluster, list_id)), [1, 3]);
    cluster.commit_change(0);
    cluster.run_for_ms(10);
    assert_eq!(count_fetches(&mut cluster, 1), 1);
}
