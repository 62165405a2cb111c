//! A connection makes progress although its views are never ready at the same time.

use std::time::Duration;

use livejoin_gateway::GatewayConfig;
use livejoin_progress::Version;
use livejoin_protocol::client::{ClientMessage, LogVersion, StaleCause};
use livejoin_protocol::view::EndCause;

use crate::harness::{Cluster, Table};

const COMMIT_INTERVAL_MS: u64 = 50;

#[test]
fn recover_a_connection_whose_busy_views_resume_slowly() {
    for max_view_buffer_bytes in [1 << 20, 1000] {
        let mut cluster = Cluster::start_with_config(GatewayConfig { max_view_buffer_bytes, ..Default::default() });
        let client = cluster.add_client(&[("items", 0), ("items", 1), ("items", 2)]);
        for (list_id, duration_s) in [(0, 4), (1, 6), (2, 8)] {
            for engine in &mut cluster.engines {
                engine.fetch_durations.insert(list_id, Duration::from_secs(duration_s));
            }
            cluster.end_views("items", list_id, EndCause::Invalidated);
        }
        for index in 0..9000 / COMMIT_INTERVAL_MS {
            cluster.commit_change(index as i64 % 3);
            cluster.run_for_ms(COMMIT_INTERVAL_MS);
        }
        cluster.assert_current(client);
    }
}

#[test]
fn recover_a_connection_whose_busy_guards_resume_slowly() {
    let mut cluster = Cluster::start_with_config(GatewayConfig { max_view_buffer_bytes: 1000, ..Default::default() });
    (0..2).for_each(|list_id| _ = cluster.commit_rows(Table::Members, list_id, &[(1, [0, 0])]));
    let client = cluster.add_client(&[("private_items", 0), ("private_items", 1)]);
    for (list_id, duration_s) in [(0, 2), (1, 4)] {
        for engine in &mut cluster.engines {
            engine.fetch_durations.insert(list_id, Duration::from_secs(duration_s));
        }
        cluster.end_views("is_member", list_id, EndCause::Invalidated);
    }
    for index in 0..20_000 / COMMIT_INTERVAL_MS as i64 {
        cluster.commit_rows(Table::Members, index % 2, &[(1, [0, index])]);
        cluster.commit_change(0);
        cluster.run_for_ms(COMMIT_INTERVAL_MS);
    }
    assert_eq!(cluster.clients[client].errors, []);
    cluster.assert_current(client);
}

/// Changes list 0 continuously, while the input of list 1 is `lag_ms` behind.
fn commit_with_lag(cluster: &mut Cluster, lag_ms: u64, duration_ms: u64) {
    for _ in 0..duration_ms / COMMIT_INTERVAL_MS {
        cluster.commit_change(0);
        let record_index = cluster.log.records.len().saturating_sub(1 + (lag_ms / COMMIT_INTERVAL_MS) as usize);
        cluster.engines.iter_mut().for_each(|engine| _ = engine.stalled_lists.insert(1, record_index));
        cluster.run_for_ms(COMMIT_INTERVAL_MS);
    }
}

#[test]
fn answer_a_subscribe_whose_view_has_a_constant_lag() {
    for lag_ms in [200, 700, 1200, 3000] {
        let mut cluster = Cluster::start();
        let clients = [cluster.add_client(&[("items", 0)]), cluster.add_suspending_client(&[("items", 0)])];
        commit_with_lag(&mut cluster, lag_ms, lag_ms);
        clients.into_iter().for_each(|client| cluster.subscribe_views(client, &[("items", 1)]));
        commit_with_lag(&mut cluster, lag_ms, 8000 + lag_ms * 3 / 2);
        let is_active = clients.map(|client| cluster.clients[client].subscriptions[&2].is_active);
        assert_eq!(is_active, [true, lag_ms < 1500], "lag of {lag_ms} ms");
        if lag_ms >= 1500 {
            assert_eq!(cluster.clients[clients[1]].suspensions, [(2, StaleCause::Query)]);
            assert_eq!(cluster.clients[clients[1]].version, Some(cluster.log.get_head().version));
        }
    }
}

#[test]
fn report_staleness_while_a_connection_waits_for_a_new_subscription() {
    const LAG_MS: u64 = 5000;
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 0)]);
    commit_with_lag(&mut cluster, LAG_MS, LAG_MS);
    cluster.subscribe_views(client, &[("items", 1)]);
    let mut delay_max_ms = 0;
    for _ in 0..4 * LAG_MS / COMMIT_INTERVAL_MS {
        commit_with_lag(&mut cluster, LAG_MS, COMMIT_INTERVAL_MS);
        let client = &cluster.clients[client];
        let missing_records = cluster.log.records.iter().filter(|record| Some(record.version) > client.version);
        let delay_ms = missing_records.count() as u64 * COMMIT_INTERVAL_MS;
        let is_stale = client.staleness_changes.last().is_some_and(Option::is_some);
        assert!(is_stale || delay_ms < 2500, "the connection is {delay_ms} ms behind, and not stale");
        delay_max_ms = delay_ms.max(delay_max_ms);
    }
    assert!(delay_max_ms >= 2500, "the longest delay is {delay_max_ms} ms");
    cluster.clear_stalls();
    cluster.run_for_ms(1000);
    assert_eq!(cluster.clients[client].staleness_changes.last(), Some(&None));
}

#[test]
fn answer_above_a_previous_version_while_a_large_result_keeps_changing() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[]);
    let previous = Some(LogVersion { log_tag: cluster.log.tag, version: Version::new(1, 100) });
    cluster.send_message(client, ClientMessage::Describe { previous });
    cluster.subscribe_views(client, &[("items", 0)]);
    cluster.polls_once_per_ms = true;
    let mut rows = Vec::from_iter((0..3000).map(|key| (key, [1_000_000, 1_000_000])));
    for value in 0..20 {
        rows[0].1[0] = value;
        cluster.commit_rows(Table::Items, 0, &rows);
        cluster.run_for_ms(1);
    }
    cluster.assert_current(client);
}

#[test]
fn answer_a_subscribe_while_every_update_blocks_the_socket() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 0)]);
    cluster.engines.iter_mut().for_each(|engine| _ = engine.fetch_durations.insert(1, Duration::from_millis(200)));
    for round_index in 0..3 {
        cluster.set_blocked(client, false);
        cluster.set_blocked(client, true);
        cluster.commit_change(0);
        cluster.run_for_ms(3000);
        if round_index == 0 {
            cluster.subscribe_views(client, &[("items", 1)]);
        }
    }
    assert!(cluster.clients[client].subscriptions[&2].is_active);
}

/// Returns the number of merges that 100 commits cause, while 10 separately fetched first results of their list are unsent.
fn count_merges_of_unsent_results(is_blocked: bool) -> u64 {
    let mut cluster = Cluster::start_with_config(GatewayConfig { max_view_buffer_bytes: 5000, ..Default::default() });
    cluster.engines.iter_mut().for_each(|engine| _ = engine.fetch_durations.insert(2, Duration::from_secs(5)));
    let clients = [(); 10].map(|()| cluster.add_client(&[("items", 1)]));
    for client in clients {
        cluster.set_blocked(client, is_blocked);
        cluster.commit_change(1);
        cluster.run_for_ms(5);
        cluster.subscribe_views(client, &[("items", 0), ("items", 2)]);
        cluster.run_for_ms(5);
    }
    cluster.run_for_ms(2000);
    let initial_count = cluster.metrics.merges.get();
    for _ in 0..100 {
        cluster.commit_change(0);
        cluster.run_for_ms(1);
    }
    let merge_count = cluster.metrics.merges.get() - initial_count;
    clients.into_iter().for_each(|client| cluster.set_blocked(client, false));
    cluster.run_for_ms(6000);
    clients.into_iter().for_each(|client| cluster.assert_current(client));
    merge_count
}

#[test]
fn merge_no_first_result_of_a_client_that_does_not_read() {
    assert_eq!(count_merges_of_unsent_results(true), 0);
}

#[test]
fn merge_the_unsent_first_results_of_one_view_together() {
    let merge_count = count_merges_of_unsent_results(false);
    assert!((1..10).contains(&merge_count), "{merge_count} merges");
}
