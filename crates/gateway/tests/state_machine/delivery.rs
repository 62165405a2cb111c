//! First results, updates, pacing, `sync` and slow readers.

use expect_test::expect;
use livejoin_cluster::Node;
use livejoin_gateway::GatewayConfig;
use livejoin_progress::Version;
use livejoin_protocol::client::ClientMessage;

use crate::harness::{Cluster, Table};

#[test]
fn paste_a_lone_change_and_merge_paced_ones() {
    let mut cluster =
        Cluster::start_with_config(GatewayConfig { min_update_interval_ms: 4, ..GatewayConfig::default() });
    cluster.commit_rows(Table::Items, 0, &[(1, [10, 11]), (2, [20, 21])]);
    let client = cluster.add_client(&[("items", 0)]);
    cluster.commit_rows(Table::Items, 0, &[(1, [10, 12]), (2, [20, 21])]);
    cluster.run_for_ms(1);
    cluster.commit_rows(Table::Items, 0, &[(3, [30, 31]), (2, [20, 21])]);
    cluster.run_for_ms(1);
    cluster.commit_rows(Table::Items, 0, &[(1, [10, 13]), (3, [32, 31])]);
    cluster.run_for_ms(3);
    expect![[r#"
        {"type":"subscribed","version":[1,10],"results":[{"id":1,"columns":[{"name":"ti\"tle","type":"text"},{"name":"rank","type":"integer"}],"ordered":true,"insert":{"k1":[10,11],"k2":[20,21]},"index":{"k1":0,"k2":1}}]}
        {"type":"update","version":[1,20],"results":[{"id":1,"update":{"k1":{"rank":12}}}]}
        {"type":"update","version":[1,40],"results":[{"id":1,"insert":{"k3":[32,31]},"update":{"k1":{"ti\"tle":10,"rank":13}},"delete":["k2"],"index":{"k1":0,"k3":1}}]}
    "#]].assert_eq(&cluster.take_transcript(client));
    assert_eq!(cluster.metrics.merges.get(), 1);
}

#[test]
fn share_one_view_and_one_fetch_among_equal_subscriptions() {
    let mut cluster = Cluster::start();
    let clients: Vec<usize> = (0..20).map(|_| cluster.add_client(&[])).collect();
    clients.iter().for_each(|&client| cluster.subscribe_views(client, &[("items", 0)]));
    cluster.run_for_ms(10);
    cluster.commit_change(0);
    cluster.run_for_ms(1);
    clients.iter().for_each(|&client| cluster.assert_current(client));
    assert_eq!((cluster.metrics.fetches.get(), cluster.metrics.deltas.get()), (1, 1));

    clients.iter().for_each(|&client| cluster.unsubscribe_view(client, 1));
    cluster.run_for_ms(2);
    assert_eq!(cluster.count_views(cluster.find_engine(0)), 0);
}

#[test]
fn await_the_frontier_of_a_second_engine_without_waiting_for_its_heartbeat() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 0), ("items", cluster.find_remote_list())]);
    cluster.commit_change(0);
    cluster.run_for_ms(2);
    cluster.assert_current(client);
}

#[test]
fn hold_a_connection_while_one_of_its_views_is_stalled() {
    let mut cluster = Cluster::start();
    let (stalled, healthy) = (cluster.add_client(&[("items", 0), ("items", 1)]), cluster.add_client(&[("items", 0)]));
    cluster.stall_list(1);
    cluster.commit_change(0);
    cluster.run_for_ms(60_000);
    cluster.assert_current(healthy);
    assert_eq!(cluster.clients[stalled].version, Some(Version::INITIAL));
    cluster.clear_stalls();
    cluster.run_for_ms(1);
    cluster.assert_current(stalled);
}

#[test]
fn update_active_subscriptions_while_a_first_result_is_stalled() {
    for commits_before_subscribe in [0, 1] {
        let mut cluster = Cluster::start();
        let client = cluster.add_client(&[("items", 0)]);
        cluster.stall_list(1);
        (0..commits_before_subscribe).for_each(|_| _ = cluster.commit_change(0));
        cluster.run_for_ms(5);
        cluster.subscribe_views(client, &[("items", 1)]);
        for _ in 0..20 {
            let version = cluster.commit_change(0);
            cluster.run_for_ms(110);
            assert_eq!(cluster.clients[client].version, Some(version));
        }
        cluster.clear_stalls();
        cluster.run_for_ms(5);
        cluster.assert_current(client);
    }
}

#[test]
fn answer_a_subscribe_whose_engine_is_always_behind_a_busy_connection() {
    let mut cluster = Cluster::start();
    let (client, remote_list) = (cluster.add_client(&[("items", 0)]), cluster.find_remote_list());
    let slow_engine = cluster.find_engine(remote_list);
    cluster.engines[slow_engine].is_cut_off = true;
    for step in 0..40 {
        cluster.commit_change(0);
        cluster.engines[slow_engine].record_index = cluster.log.records.len().saturating_sub(4);
        cluster.run_for_ms(5);
        if step == 10 {
            cluster.subscribe_views(client, &[("items", remote_list)]);
        }
    }
    assert!(cluster.clients[client].subscriptions[&2].is_active);
}

#[test]
fn send_an_idle_connection_only_periodic_updates_and_keepalives() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 0)]);
    cluster.take_transcript(client);
    for _ in 0..45 {
        cluster.commit_change(1);
        cluster.run_for_ms(1000);
    }
    assert_eq!(cluster.take_transcript(client).lines().count(), 2);
    cluster.run_for_ms(80_000);
    expect![[r#"
        {"type":"update","version":[1,450],"results":[]}
    "#]]
    .assert_eq(&cluster.take_transcript(client));
    assert_eq!(cluster.gateway.get_transport_mut().keepalive_count, 1);
}

#[test]
fn retry_a_periodic_update_that_was_due_during_a_short_stall() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 0)]);
    let take_message_types = |cluster: &mut Cluster| -> Vec<serde_json::Value> {
        let parse_type = |line| serde_json::from_str::<serde_json::Value>(line).unwrap()["type"].take();
        cluster.take_transcript(client).lines().map(parse_type).collect()
    };
    cluster.take_transcript(client);
    cluster.run_for_ms(17_000);
    cluster.stall_list(0);
    cluster.commit_change(1);
    cluster.run_for_ms(6000);
    assert_eq!(take_message_types(&mut cluster), ["stale"]);
    cluster.clear_stalls();
    cluster.run_for_ms(2000);
    assert_eq!(take_message_types(&mut cluster), ["current", "update"]);
}

#[test]
fn retry_a_periodic_update_that_was_due_while_no_engine_was_reachable() {
    // A longer outage closes the connection. Together these cover every time at which the update can be due.
    for outage_start_ms in (17_000..=21_000).step_by(1000) {
        let mut cluster = Cluster::start();
        let client = cluster.add_client(&[("items", 0)]);
        cluster.run_for_ms(outage_start_ms);
        cluster.engines.iter_mut().for_each(|engine| engine.is_down = true);
        cluster.run_for_ms(1200);
        cluster.engines.iter_mut().for_each(|engine| engine.is_down = false);
        cluster.run_for_ms(25_000 - 1200 - outage_start_ms);
        cluster.commit_change(1);
        cluster.run_for_ms(2000);
        cluster.assert_current(client);
    }
}

#[test]
fn answer_each_sync_when_its_version_is_reached() {
    for views in [&[("items", 0)][..], &[]] {
        let mut cluster = Cluster::start();
        let client = cluster.add_client(views);
        cluster.take_transcript(client);
        for version in [Version::new(u32::MAX, u64::MAX), Version::new(1, 15), Version::new(1, 10)] {
            cluster.send_message(client, ClientMessage::Sync { version });
        }
        for _ in 0..3 {
            cluster.commit_change(1);
            cluster.run_for_ms(5);
        }
        cluster.send_message(client, ClientMessage::Sync { version: Version::new(1, 20) });
        cluster.run_for_ms(5);
        let expected = [10, 20].map(|position| format!(r#"{{"type":"update","version":[1,{position}],"results":[]}}"#));
        assert_eq!(cluster.take_transcript(client).lines().collect::<Vec<_>>(), expected);
    }
}

#[test]
fn hold_nothing_for_a_slow_reader_and_send_it_one_difference() {
    let mut cluster = Cluster::start();
    let (slow, fast) = (cluster.add_client(&[("items", 0)]), cluster.add_client(&[("items", 0)]));
    cluster.set_blocked(slow, true);
    for _ in 0..400 {
        cluster.commit_change(0);
        cluster.run_for_ms(5);
        cluster.assert_current(fast);
    }
    assert_eq!(cluster.gateway.get_status(&cluster.network)["buffered_bytes"], 0);
    cluster.take_transcript(slow);
    cluster.set_blocked(slow, false);
    cluster.run_for_ms(2);
    expect![[r#"
        {"type":"update","version":[1,4000],"results":[{"id":1,"update":{"k1":{"rank":400}}}]}
    "#]]
    .assert_eq(&cluster.take_transcript(slow));
}

#[test]
fn bound_the_deltas_that_a_stalled_connection_holds() {
    let view_limit = GatewayConfig { max_view_buffer_bytes: 1000, ..GatewayConfig::default() };
    let total_limit = GatewayConfig { max_buffer_bytes: 1000, ..GatewayConfig::default() };
    for config in [view_limit, total_limit] {
        let mut cluster = Cluster::start_with_config(config);
        let client = cluster.add_client(&[("items", 0), ("items", 1)]);
        cluster.stall_list(1);
        for _ in 0..200 {
            cluster.commit_change(0);
            cluster.run_for_ms(2);
            assert!(cluster.gateway.get_status(&cluster.network)["buffered_bytes"].as_u64().unwrap() < 1200);
        }
        cluster.clear_stalls();
        cluster.run_for_ms(5);
        cluster.assert_current(client);
        assert_eq!(cluster.metrics.fetches.get(), 3);
    }
}

#[test]
fn hold_no_deltas_for_a_connection_whose_other_view_does_not_move() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 0), ("items", 1)]);
    cluster.stall_list(1);
    for _ in 0..100 {
        cluster.commit_change(0);
        cluster.run_for_ms(100);
    }
    assert_eq!(cluster.gateway.get_status(&cluster.network)["buffered_bytes"], 0);
    cluster.clear_stalls();
    cluster.run_for_ms(5);
    cluster.assert_current(client);
    assert_eq!(cluster.metrics.fetches.get(), 3);
}

#[test]
fn admit_a_bounded_number_of_fetches_and_time_out_stalled_ones() {
    let mut cluster =
        Cluster::start_with_config(GatewayConfig { max_fetches_in_flight: 1, ..GatewayConfig::default() });
    let client = cluster.add_client(&[("items", 0)]);
    cluster.disconnect_client(client);
    cluster.clients[client].subscriptions.get_mut(&1).unwrap().resume.as_mut().unwrap().version.position = 1000;
    cluster.connect_client(client);
    let other = cluster.add_client(&[("items", 0)]);
    assert_eq!((cluster.metrics.fetches.get(), cluster.clients[other].version), (2, None));
    cluster.run_for_ms(350);
    cluster.assert_current(other);
}

#[test]
fn answer_from_the_result_cache_until_the_view_changes() {
    let mut cluster = Cluster::start_with_config(GatewayConfig { cache_results: true, ..GatewayConfig::default() });
    for expected_fetch_count in [1, 2] {
        let clients = [(); 3].map(|()| cluster.add_client(&[("items", 0)]));
        assert_eq!(cluster.metrics.fetches.get(), expected_fetch_count);
        cluster.commit_change(0);
        cluster.run_for_ms(5);
        clients.into_iter().for_each(|client| cluster.assert_current(client));
    }
}

#[test]
fn merge_each_large_first_result_once_with_the_changes_that_followed_it() {
    let mut cluster = Cluster::start();
    let remote_list_id = cluster.find_remote_list();
    let mut rows = Vec::from_iter((0..3000).map(|key| (key, [1_000_000, 1_000_000])));
    cluster.commit_rows(Table::Items, 0, &rows);
    let remote_engine_index = cluster.find_engine(remote_list_id);
    cluster.engines[remote_engine_index].is_cold = true;
    let client = cluster.add_client(&[("items", 0), ("items", 0), ("my_items", 0), ("items", remote_list_id)]);
    rows.pop();
    cluster.commit_rows(Table::Items, 0, &rows);
    cluster.run_for_ms(5);
    cluster.engines[remote_engine_index].is_cold = false;
    cluster.run_for_ms(5);
    cluster.assert_current(client);
    assert_eq!(cluster.metrics.merges.get(), 2);
}

#[test]
fn merge_the_same_deltas_once_for_all_connections_of_a_view() {
    let mut cluster = Cluster::start();
    let clients = [(); 4].map(|()| cluster.add_client(&[("items", 0)]));
    for (index, client) in clients.into_iter().enumerate() {
        cluster.set_blocked(client, true);
        // The first client lacks one more delta than the others.
        if index == 0 {
            cluster.commit_change(0);
            cluster.run_for_ms(1);
        }
    }
    for _ in 0..4 {
        cluster.commit_change(0);
        cluster.run_for_ms(1);
    }
    clients.into_iter().for_each(|client| cluster.set_blocked(client, false));
    cluster.run_for_ms(1);
    clients.into_iter().for_each(|client| cluster.assert_current(client));
    assert_eq!(cluster.metrics.merges.get(), 2);
}
