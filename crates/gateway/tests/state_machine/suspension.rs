//! Waiting tables, and subscriptions that leave and rejoin their connection's version.
//!
//! The model client fails on any result at a version at which a table of its query or guard is waiting.

use expect_test::expect;
use livejoin_cluster::Node;
use livejoin_protocol::client::{ClientMessage, LogVersion, StaleCause};
use livejoin_protocol::view::ResetReason;

use crate::harness::{Cluster, QUERIES, Table};

fn start_with_member() -> Cluster {
    let mut cluster = Cluster::start();
    cluster.commit_rows(Table::Members, 0, &[(1, [0, 0])]);
    cluster
}

#[test]
fn advance_the_other_subscriptions_while_a_table_waits_and_rejoin_by_a_difference() {
    let mut cluster = start_with_member();
    let client = cluster.add_suspending_client(&[("items", 0), ("is_member", 0)]);
    cluster.take_transcript(client);
    cluster.log.set_waiting_table(Some(Table::Members));
    cluster.commit_rows(Table::Members, 0, &[]);
    cluster.commit_change(0);
    cluster.run_for_ms(3000);
    assert_eq!(cluster.count_all_views(), 1);
    cluster.commit_rows(Table::Members, 0, &[(1, [0, 5])]);
    cluster.log.set_waiting_table(None);
    cluster.run_for_ms(300);
    expect![[r#"
        {"type":"suspended","id":2,"cause":"table","message":"table \"members\" is unavailable: it is being copied again"}
        {"type":"update","version":[1,40],"results":[{"id":1,"insert":{"k1":[0,4]},"index":{"k1":0}}]}
        {"type":"update","version":[1,60],"results":[]}
        {"type":"subscribed","version":[1,60],"results":[{"id":2,"columns":[{"name":"role","type":"text"},{"name":"rank","type":"integer"}],"ordered":false,"resumed":true,"update":{"k1":{"rank":5}}}]}
    "#]].assert_eq(&cluster.take_transcript(client));
}

#[test]
fn suspend_a_guarded_subscription_and_ignore_the_inexact_rows_of_its_guard() {
    let mut cluster = start_with_member();
    let client = cluster.add_suspending_client(&[("items", 0), ("private_items", 0)]);
    cluster.log.set_waiting_table(Some(Table::Members));
    cluster.commit_rows(Table::Members, 0, &[]);
    cluster.commit_change(0);
    cluster.run_for_ms(10);
    assert_eq!(cluster.clients[client].suspensions, [(2, StaleCause::Table)]);
    cluster.commit_rows(Table::Members, 0, &[(1, [0, 0])]);
    cluster.log.set_waiting_table(None);
    cluster.run_for_ms(300);
    cluster.assert_current(client);
    assert_eq!(cluster.clients[client].errors, []);

    cluster.log.set_waiting_table(Some(Table::Members));
    cluster.run_for_ms(300);
    cluster.commit_rows(Table::Members, 0, &[]);
    cluster.log.set_waiting_table(None);
    cluster.run_for_ms(300);
    assert_eq!(cluster.clients[client].errors, [(Some(2), "forbidden".to_owned())]);
}

#[test]
fn hold_the_whole_connection_of_a_client_without_suspension() {
    let mut cluster = start_with_member();
    let client = cluster.add_client(&[("items", 0), ("is_member", 0)]);
    cluster.take_transcript(client);
    cluster.log.set_waiting_table(Some(Table::Members));
    let version = cluster.commit_change(0);
    cluster.send_message(client, ClientMessage::Sync { version });
    cluster.run_for_ms(3000);
    cluster.log.set_waiting_table(None);
    cluster.run_for_ms(600);
    expect![[r#"
        {"type":"stale","cause":"table","message":"table \"members\" is unavailable: it is being copied again"}
        {"type":"update","version":[1,40],"results":[{"id":1,"insert":{"k1":[0,3]},"index":{"k1":0}}]}
        {"type":"current"}
    "#]]
    .assert_eq(&cluster.take_transcript(client));
}

#[test]
fn answer_no_first_result_resume_or_one_shot_query_of_a_waiting_table() {
    let mut cluster = start_with_member();
    let resuming_client = cluster.add_suspending_client(&[("items", 0), ("is_member", 0)]);
    cluster.disconnect_client(resuming_client);
    cluster.log.set_waiting_table(Some(Table::Members));
    cluster.run_for_ms(5);
    cluster.connect_client(resuming_client);
    let new_client = cluster.add_suspending_client(&[("items", 0), ("is_member", 0)]);
    let waiting_client = cluster.add_client(&[("items", 0), ("is_member", 0)]);
    for client in [resuming_client, new_client] {
        assert_eq!(cluster.clients[client].suspensions, [(2, StaleCause::Table)]);
        assert!(cluster.clients[client].subscriptions[&1].is_active);
    }
    assert_eq!(cluster.take_transcript(waiting_client), "");
    expect![[r#"unavailable: the result was not available within 30s, because table "members" is unavailable: it is being copied again"#]].assert_eq(&cluster.run_query("private_items", 0).unwrap_err().to_string());
    expect![[r#"[{"cause":"table","connection_count":3,"message":"table \"members\" is unavailable: it is being copied again"}]"#]].assert_eq(&cluster.gateway.get_status(&cluster.network)["staleness"].to_string());

    cluster.log.set_waiting_table(None);
    cluster.run_for_ms(300);
    [resuming_client, new_client, waiting_client].into_iter().for_each(|client| cluster.assert_current(client));
}

#[test]
fn rejoin_by_a_reset_after_a_deploy_or_a_rewind() {
    for reason in [ResetReason::QueryChanged, ResetReason::Rewind] {
        let mut cluster = start_with_member();
        let kept_version = cluster.log.get_head().version;
        cluster.commit_change(0);
        let client = cluster.add_suspending_client(&[("items", 0), ("is_member", 0)]);
        cluster.log.set_waiting_table(Some(Table::Items));
        cluster.run_for_ms(300);
        match reason {
            ResetReason::Rewind => cluster.log.rewind_to(kept_version.position),
            _ => cluster.log.deploy_queries(&QUERIES.replace("ORDER BY rank", "ORDER BY rank DESC")),
        };
        cluster.run_for_ms(300);
        cluster.log.set_waiting_table(None);
        cluster.run_for_ms(300);
        cluster.assert_current(client);
        assert_eq!(cluster.clients[client].resets, [reason]);
    }
}

#[test]
fn suspend_a_stalled_view_before_the_others_are_stale_and_without_a_fetch() {
    let mut cluster = Cluster::start();
    let client = cluster.add_suspending_client(&[("items", 0), ("items", 1)]);
    let fetch_count = cluster.metrics.fetches.get();
    cluster.take_transcript(client);
    cluster.stall_list(0);
    cluster.commit_change(0);
    let version = cluster.commit_change(1);
    cluster.run_for_ms(1800);
    assert_eq!(cluster.clients[client].version, Some(version));
    cluster.run_for_ms(5000);
    cluster.clear_stalls();
    cluster.run_for_ms(10);
    expect![[r#"
        {"type":"suspended","id":1,"cause":"query","message":"the engine of a query, or one of its inputs, is behind"}
        {"type":"update","version":[1,20],"results":[{"id":2,"insert":{"k1":[0,2]},"index":{"k1":0}}]}
        {"type":"subscribed","version":[1,20],"results":[{"id":1,"columns":[{"name":"ti\"tle","type":"text"},{"name":"rank","type":"integer"}],"ordered":true,"resumed":true,"insert":{"k1":[0,1]},"index":{"k1":0}}]}
    "#]].assert_eq(&cluster.take_transcript(client));
    assert_eq!(cluster.metrics.fetches.get(), fetch_count);
}

#[test]
fn suspend_a_stalled_view_only_when_it_delays_another() {
    let mut cluster = Cluster::start();
    let client = cluster.add_suspending_client(&[("items", 0)]);
    cluster.stall_list(0);
    cluster.commit_change(0);
    cluster.run_for_ms(3000);
    assert_eq!(cluster.clients[client].suspensions, []);

    cluster.subscribe_views(client, &[("items", 1)]);
    cluster.run_for_ms(300);
    assert_eq!(cluster.clients[client].suspensions, [(1, StaleCause::Query)]);
    assert!(cluster.clients[client].subscriptions[&2].is_active);
    assert_eq!(cluster.clients[client].staleness_changes, [Some(StaleCause::Query), None]);
}

#[test]
fn split_a_subscribe_whose_stalled_view_delays_the_others() {
    let mut cluster = Cluster::start();
    cluster.stall_list(0);
    cluster.commit_change(0);
    let client = cluster.add_suspending_client(&[("items", 0), ("items", 1)]);
    cluster.run_for_ms(1800);
    assert_eq!(cluster.clients[client].suspensions, [(1, StaleCause::Query)]);
    assert!(cluster.clients[client].subscriptions[&2].is_active);
    cluster.clear_stalls();
    cluster.run_for_ms(300);
    cluster.assert_current(client);
}

#[test]
fn suspend_a_resume_whose_only_view_is_stalled() {
    let mut cluster = Cluster::start();
    let client = cluster.add_suspending_client(&[("items", 0)]);
    cluster.disconnect_client(client);
    cluster.stall_list(0);
    let previous = Some(LogVersion { log_tag: cluster.log.tag, version: cluster.commit_change(0) });
    cluster.connect_client(client);
    cluster.send_message(client, ClientMessage::Describe { previous });
    cluster.run_for_ms(1800);
    assert_eq!(cluster.clients[client].suspensions, [(1, StaleCause::Query)]);
    cluster.clear_stalls();
    cluster.run_for_ms(300);
    cluster.assert_current(client);
}
