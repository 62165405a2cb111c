//! What requests may allocate. The pool of these tests counts only reservations, which stand for the measured allocations.

use livejoin_cluster::{MemoryPool, Node, Priority};
use livejoin_data::PartitionId;
use livejoin_gateway::Termination;
use livejoin_protocol::client::ClientMessage;
use livejoin_protocol::view::{Availability, AvailabilityReport, ViewResponse};
use serde_json::{Value, json};

use crate::harness::{Cluster, ENGINE_COUNT, LIST_COUNT, Table, sign_token};

const PADDING_BYTES: usize = 100_000;
const CLAIM_BYTES: usize = 12_000;

fn start_cluster(budget_bytes: usize) -> (Cluster, MemoryPool) {
    let (mut cluster, pool) = (Cluster::start(), MemoryPool::new(budget_bytes, || 0));
    cluster.gateway.set_memory_pool(pool.clone());
    (cluster, pool)
}

pub fn connect_subject(cluster: &mut Cluster, claims: Value) -> usize {
    let client = cluster.open_client();
    cluster.send_text(client, &json!({"type": "hello", "token": sign_token(claims)}).to_string());
    client
}

fn get_request_bytes(cluster: &Cluster) -> usize {
    cluster.gateway.get_status(&cluster.network)["request_bytes"].as_u64().unwrap() as usize
}

fn find_termination_code(cluster: &Cluster, client: usize) -> Option<&str> {
    match cluster.clients[client].termination.as_ref()? {
        Termination::Error(error) => Some(&error.code),
        termination => panic!("the connection ended with {termination:?}"),
    }
}

#[test]
fn refuse_only_the_subject_whose_requests_exceed_the_free_bytes() {
    let padding = " ".repeat(PADDING_BYTES);
    let future_handle = {
        let mut cluster = Cluster::start();
        let client = cluster.add_client(&[("items", 0)]);
        cluster.clients[client].subscriptions[&1].resume.clone().unwrap().handle
    };
    for members in [
        format!(r#""query": "items", "params": {{"list_id": 0{padding}}}"#),
        format!(
            r#""query": "items", "params": {{"list_id": 0}}, "resume": {{"handle": "{padding}", "version": [1, 0]}}"#
        ),
        // It stays unbound until the log reaches that version.
        format!(r#""query": "{padding}", "resume": {{"handle": "{future_handle}", "version": [1, 999999]}}"#),
    ] {
        let (mut cluster, pool) = start_cluster(4 << 20);
        cluster.engines.iter_mut().for_each(|engine| engine.is_cold = true);
        let client = connect_subject(&mut cluster, json!({"exp": 3600, "sub": "large"}));
        for id in 0..50 {
            cluster.send_text(
                client,
                &format!(r#"{{"type": "subscribe", "subscriptions": [{{"id": {id}, {members}}}]}}"#),
            );
        }
        let expected_errors = Vec::from_iter((21..50).map(|id| (Some(id), "unavailable".to_owned())));
        assert_eq!(cluster.clients[client].errors, expected_errors);
        assert!(get_request_bytes(&cluster) <= pool.get_free_bytes(Priority::Cache));

        let other = cluster.add_client(&[("items", 1)]);
        cluster.disconnect_client(client);
        cluster.engines.iter_mut().for_each(|engine| engine.is_cold = false);
        cluster.run_for_ms(10);
        cluster.assert_current(other);
        cluster.disconnect_client(other);
        assert_eq!(get_request_bytes(&cluster), 0);
    }
}

#[test]
fn admit_only_small_subjects_once_large_ones_have_filled_their_range() {
    let (mut cluster, pool) = start_cluster(128 << 20);
    let _large_subjects = pool.reserve_bytes(pool.get_free_bytes(Priority::Cache));
    let claims = json!({"exp": 3600, "sub": "large", "data": "x".repeat(CLAIM_BYTES)});
    let clients = [(); 4].map(|()| connect_subject(&mut cluster, claims.clone()));
    assert_eq!(clients.map(|client| find_termination_code(&cluster, client)), [None, None, None, Some("unavailable")]);
    let request = json!({"query": "items", "params": {"list_id": "0".repeat(PADDING_BYTES)}});
    assert_eq!(cluster.run_request(request).unwrap_err().code, "unavailable");
    let small = cluster.add_client(&[("items", 0), ("private_items", 1), ("items", 2)]);
    cluster.assert_current(small);
    cluster.run_query("items", 0).unwrap();
}

#[test]
fn keep_admitted_subscriptions_through_a_refresh_in_a_full_pool() {
    let (mut cluster, pool) = start_cluster(256 << 20);
    let client = cluster.add_client(&[("items", 0), ("my_items", 0)]);
    let _others = pool.reserve_bytes(pool.get_free_bytes(Priority::FirstResult));
    let token = sign_token(json!({"exp": 7200, "list_id": 0, "sub": "another subject"}));
    cluster.send_message(client, ClientMessage::Refresh { token });
    cluster.subscribe_views(client, &[("items", 1)]);
    cluster.commit_change(0);
    cluster.run_for_ms(10);
    assert_eq!(cluster.clients[client].errors, [(Some(3), "unavailable".to_owned())]);
    cluster.assert_current(client);
}

#[test]
fn refuse_unanswered_syncs_beyond_the_limit_of_their_subject() {
    let (mut cluster, pool) = start_cluster(32 << 20);
    let client = cluster.add_client(&[("items", 0)]);
    let _others = pool.reserve_bytes(pool.get_free_bytes(Priority::Cache));
    for position in 1_000_000..1_000_900 {
        cluster.send_text(client, &json!({"type": "sync", "version": [1, position]}).to_string());
    }
    assert_eq!(find_termination_code(&cluster, client), Some("unavailable"));
}

#[test]
fn refuse_a_message_whose_json_exceeds_the_free_bytes() {
    let (mut cluster, _pool) = start_cluster(2 << 20);
    cluster.commit_rows(Table::Items, 0, &Vec::from_iter((0..1000).map(|key| (key, [key.into(); 2]))));
    let [large, small] = [200, 2].map(|count| cluster.add_client(&vec![("items", 0); count]));
    assert_eq!(find_termination_code(&cluster, large), Some("rate_limited"));
    cluster.assert_current(small);
}

#[test]
fn close_only_the_blocked_connections_of_a_full_pool() {
    let (mut cluster, pool) = start_cluster(256 << 20);
    let [blocked, reader] = [(); 2].map(|()| cluster.add_client(&[("items", 0)]));
    cluster.set_blocked(blocked, true);
    cluster.commit_change(0);
    cluster.run_for_ms(2000);
    assert_eq!(find_termination_code(&cluster, blocked), None);
    let _others = pool.reserve_bytes(pool.get_capacity_bytes());
    cluster.commit_change(0);
    cluster.run_for_ms(2000);
    assert!(find_termination_code(&cluster, blocked).is_some());
    cluster.assert_current(reader);
}

#[test]
fn send_a_short_tenant_for_a_long_subject() {
    let mut cluster = Cluster::start();
    cluster.engines.iter_mut().for_each(|engine| engine.is_cold = true);
    let client = connect_subject(&mut cluster, json!({"exp": 3600, "sub": "x".repeat(CLAIM_BYTES)}));
    cluster.subscribe_views(client, &[("items", 0)]);
    cluster.run_for_ms(10);
    let fetches = cluster.network.links.values().flat_map(|link| &link.fetches);
    assert_eq!(Vec::from_iter(fetches.map(|fetch| fetch.tenant.len())), [37]);
}

#[test]
fn send_no_fetch_while_the_send_queue_is_full() {
    let mut cluster = Cluster::start();
    cluster.network.queued_bytes = 1 << 20;
    let client = cluster.add_client(&[("items", 0)]);
    assert_eq!(cluster.metrics.fetches.get(), 0);
    cluster.network.queued_bytes = 0;
    cluster.run_for_ms(110);
    cluster.assert_current(client);
}

#[test]
fn bound_the_unanswered_fetches_of_a_busy_engine_unless_they_wait_for_an_input() {
    for (is_busy, has_fetch_backlog, availability, is_bounded) in [
        (true, false, Availability::Current, true),
        (false, true, Availability::Current, true),
        (true, true, Availability::Delayed, false),
        (false, false, Availability::Current, false),
    ] {
        let mut cluster = Cluster::start();
        // Opens the link to every engine.
        cluster.add_client(&Vec::from_iter((0..LIST_COUNT).map(|list_id| ("items", list_id))));
        cluster.engines.iter_mut().for_each(|engine| engine.is_cold = true);
        let partitions = (0..1000).map(|index| (PartitionId(index), availability)).collect();
        let report = AvailabilityReport { partitions, is_busy, has_fetch_backlog, ..Default::default() };
        for link in Vec::from_iter(cluster.network.links.keys().copied()) {
            let message = ViewResponse::Availability(report.clone()).into();
            cluster.call_gateway(|gateway, network| gateway.handle_message(network, link, message));
        }
        for index in 0..15 {
            let client = connect_subject(&mut cluster, json!({"exp": 3600, "sub": index.to_string()}));
            cluster.subscribe_views(
                client,
                &Vec::from_iter((LIST_COUNT + 200 * index..).take(200).map(|list_id| ("items", list_id))),
            );
        }
        cluster.run_for_ms(3000);
        let fetch_counts = Vec::from_iter(
            cluster.network.links.values().map(|link| link.fetches.iter().filter(|it| !it.is_standby).count()),
        );
        match is_bounded {
            true => assert_eq!(fetch_counts, [512 + 128; ENGINE_COUNT]),
            false => assert_eq!(fetch_counts.iter().sum::<usize>(), 3000),
        }
    }
}

#[test]
fn count_the_capacity_of_a_doubled_table_only_as_it_is_used() {
    const ALLOCATED_BYTES: usize = 1 << 20;
    let (mut cluster, pool) = (Cluster::start(), MemoryPool::new(1 << 30, || ALLOCATED_BYTES));
    cluster.gateway.set_memory_pool(pool.clone());
    let clients = [127, 1, 64].map(|count| {
        let client = cluster.add_client(&vec![("items", 0); count]);
        (client, ALLOCATED_BYTES - pool.get_used_bytes())
    });
    let [full_bytes, doubled_bytes, half_used_bytes] = clients.map(|(_, untouched_bytes)| untouched_bytes);
    assert!(full_bytes < half_used_bytes && half_used_bytes < doubled_bytes, "{clients:?}");
    clients.into_iter().for_each(|(client, _)| cluster.disconnect_client(client));
    cluster.add_client(&[("items", 0)]);
    assert_eq!(ALLOCATED_BYTES - pool.get_used_bytes(), half_used_bytes);
}
