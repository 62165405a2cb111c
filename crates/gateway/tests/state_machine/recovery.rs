//! Resumes, engine failures, rewinds, deploys and broken chains.

use std::cell::Cell;
use std::rc::Rc;

use expect_test::expect;
use livejoin_cluster::{MemberState, Node};
use livejoin_gateway::{GatewayConfig, Termination};
use livejoin_progress::{PositionGap, Version};
use livejoin_protocol::client::ClientMessage;
use livejoin_protocol::view::{EndCause, ResetReason, ViewBatch, ViewEvent};

use crate::harness::{Cluster, Log, QUERIES, Table};

#[test]
fn resume_with_the_difference_or_an_empty_acknowledgement() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("my_items", 0)]);
    cluster.take_transcript(client);
    for commit_count in [0, 2] {
        cluster.disconnect_client(client);
        (0..commit_count).for_each(|_| _ = cluster.commit_change(0));
        cluster.connect_client(client);
        cluster.run_for_ms(5);
    }
    expect![[r#"
        {"type":"subscribed","version":[1,0],"results":[{"id":1,"columns":[{"name":"title","type":"text"},{"name":"rank","type":"integer"}],"ordered":false,"resumed":true}]}
        {"type":"subscribed","version":[1,20],"results":[{"id":1,"columns":[{"name":"title","type":"text"},{"name":"rank","type":"integer"}],"ordered":false,"resumed":true,"insert":{"k1":[0,2]}}]}
    "#]].assert_eq(&cluster.take_transcript(client));
}

#[test]
fn reset_a_token_that_cannot_be_honored() {
    let mut cluster = Cluster::start();
    cluster.commit_change(1);
    let client = cluster.add_client(&[("items", 0), ("items", 1)]);
    cluster.disconnect_client(client);
    let subscriptions = &mut cluster.clients[client].subscriptions;
    subscriptions.get_mut(&1).unwrap().resume = subscriptions[&2].resume.clone();
    subscriptions.get_mut(&2).unwrap().resume.as_mut().unwrap().handle = "not a handle".to_owned();
    cluster.connect_client(client);
    cluster.run_for_ms(10);
    assert_eq!(cluster.clients[client].resets, [ResetReason::Expired, ResetReason::UnknownHistory]);
    assert_eq!(cluster.clients[client].version, Some(Version::new(1, 20)), "the silent log is advanced once");
}

#[test]
fn fail_over_without_a_reset_and_return_after_recovery() {
    for (fault, recovery_ms) in [("down", 5), ("paused", 1200), ("cut off", 1500)] {
        let mut cluster = Cluster::start();
        let clients = [(); 3].map(|()| cluster.add_client(&[("items", 0)]));
        let (engine_index, fetch_count) = (cluster.find_engine(0), cluster.metrics.fetches.get());
        let set_fault = |cluster: &mut Cluster, is_set: bool| {
            let engine = &mut cluster.engines[engine_index];
            [engine.is_down, engine.is_paused, engine.is_cut_off] =
                ["down", "paused", "cut off"].map(|name| is_set && name == fault);
        };
        set_fault(&mut cluster, true);
        cluster.commit_change(0);
        cluster.run_for_ms(recovery_ms);
        clients.iter().for_each(|&client| cluster.assert_current(client));
        assert_eq!(cluster.metrics.fetches.get(), fetch_count + 1, "equal resume points share a fetch");

        set_fault(&mut cluster, false);
        cluster.run_for_ms(3000);
        assert_eq!(cluster.count_views(engine_index), 1, "{fault}");
        assert!(cluster.clients.iter().all(|client| client.resets.is_empty() && client.termination.is_none()));
    }
}

#[test]
fn keep_a_view_on_its_substitute_until_the_recovered_engine_can_answer() {
    let mut cluster = Cluster::start();
    let (client, engine_index) = (cluster.add_client(&[("items", 0)]), cluster.find_engine(0));
    cluster.engines[engine_index].is_down = true;
    cluster.run_for_ms(10);
    cluster.engines[engine_index].is_down = false;
    cluster.engines[engine_index].is_cold = true;
    for _ in 0..600 {
        cluster.commit_change(0);
        cluster.run_for_ms(10);
        cluster.assert_current(client);
    }
    cluster.engines[engine_index].is_cold = false;
    for _ in 0..3 {
        cluster.commit_change(0);
        cluster.run_for_ms(10);
        cluster.assert_current(client);
    }
    assert_eq!((cluster.count_views(engine_index), cluster.count_all_views()), (1, 1));
    assert_eq!(cluster.clients[client].resets, []);
}

#[test]
fn keep_a_view_on_a_lagging_engine_until_the_other_replica_can_answer() {
    let mut cluster = Cluster::start();
    let (client, engine_index) = (cluster.add_client(&[("items", 0)]), cluster.find_engine(0));
    cluster.engines.iter_mut().for_each(|engine| engine.is_cold = true);
    cluster.engines[engine_index].is_cut_off = true;
    let mut versions = Vec::new();
    for _ in 0..50 {
        versions.extend([cluster.commit_change(0), cluster.commit_change(0)]);
        cluster.engines[engine_index].record_index += 1;
        cluster.run_for_ms(100);
    }
    assert!(cluster.clients[client].has_reached(versions[49]));
    cluster.engines.iter_mut().for_each(|engine| engine.is_cold = false);
    cluster.run_for_ms(20);
    cluster.assert_current(client);
    assert_eq!((cluster.count_views(engine_index), cluster.clients[client].resets.len()), (0, 0));
}

#[test]
fn keep_views_in_place_when_no_replica_is_better() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 0)]);
    cluster.engines.iter_mut().for_each(|engine| engine.is_cut_off = true);
    cluster.run_for_ms(10_000);
    // The gateway itself is paused.
    cluster.network.elapsed += std::time::Duration::from_secs(10);
    cluster.call_gateway(|gateway, network| gateway.poll(network));
    cluster.engines.iter_mut().for_each(|engine| engine.is_cut_off = false);
    cluster.commit_change(0);
    cluster.run_for_ms(1);
    cluster.assert_current(client);
    assert_eq!((cluster.metrics.fetches.get(), cluster.metrics.engine_failures.get()), (1, 0));
}

#[test]
fn move_views_off_a_draining_engine_unnoticed() {
    let mut cluster = Cluster::start();
    let (client, engine_index) = (cluster.add_client(&[("items", 0), ("my_items", 0)]), cluster.find_engine(0));
    cluster.take_transcript(client);
    cluster.members[engine_index].state = MemberState::Draining;
    cluster.announce_members();
    cluster.run_for_ms(20);
    assert_eq!((cluster.count_views(engine_index), cluster.count_views(cluster.find_engine(0))), (0, 2));
    assert_eq!(cluster.take_transcript(client), "");
}

#[test]
fn reset_only_the_subscriptions_that_showed_a_discarded_commit() {
    let mut cluster = Cluster::start();
    let kept_version = cluster.commit_change(1);
    let discarded_version = cluster.commit_change(0);
    let affected = cluster.add_client(&[("my_items", 0), ("items", 1)]);
    let untouched = cluster.add_client(&[("items", 1)]);
    cluster.send_message(untouched, ClientMessage::Sync { version: Version::new(1, 500) });
    [affected, untouched].into_iter().for_each(|client| _ = cluster.take_transcript(client));
    cluster.log.rewind_to(kept_version.position);
    cluster.run_for_ms(5);
    cluster.send_message(affected, ClientMessage::Sync { version: discarded_version });
    cluster.run_for_ms(1);
    expect![[r#"
        {"type":"update","version":[2,10],"results":[{"id":1,"columns":[{"name":"title","type":"text"},{"name":"rank","type":"integer"}],"ordered":false,"reset":"rewind"}]}
        {"type":"rewound","version":[1,20]}
    "#]].assert_eq(&cluster.take_transcript(affected));
    expect![[r#"
        {"type":"rewound","version":[1,500]}
        {"type":"update","version":[2,10],"results":[]}
    "#]]
    .assert_eq(&cluster.take_transcript(untouched));
}

#[test]
fn send_a_reset_as_a_difference_without_a_fetch() {
    let mut cluster = Cluster::start();
    let kept_version = cluster.commit_rows(Table::Items, 0, &[(1, [1, 1]), (2, [2, 2])]);
    let [current, lagging] = [0; 2].map(|_| cluster.add_client(&[("items", 0), ("items", 1)]));
    [current, lagging].into_iter().for_each(|client| cluster.enable_reset_differences(client));
    cluster.run_for_ms(5);
    cluster.set_blocked(lagging, true);
    cluster.commit_change(1);
    cluster.run_for_ms(5);
    cluster.commit_rows(Table::Items, 0, &[(1, [1, 1]), (2, [2, 2]), (3, [3, 3])]);
    cluster.run_for_ms(5);
    [current, lagging].into_iter().for_each(|client| _ = cluster.take_transcript(client));

    let fetch_count = cluster.metrics.fetches.get();
    cluster.log.rewind_to(kept_version.position);
    cluster.run_for_ms(5);
    cluster.set_blocked(lagging, false);
    cluster.run_for_ms(5);
    expect![[r#"
        {"type":"update","version":[2,10],"results":[{"id":1,"reset":"rewind","difference":true,"delete":["k3"]},{"id":2,"reset":"rewind","difference":true,"delete":["k1"]}]}
    "#]].assert_eq(&cluster.take_transcript(current));
    expect![[r#"
        {"type":"update","version":[2,10],"results":[{"id":1},{"id":2,"reset":"rewind","difference":true,"delete":["k1"]}]}
    "#]].assert_eq(&cluster.take_transcript(lagging));
    assert_eq!(cluster.metrics.fetches.get(), fetch_count);
}

#[test]
fn announce_a_gap_and_move_a_connection_out_of_it() {
    let mut cluster = Cluster::start();
    let kept_version = cluster.commit_change(0);
    let client = cluster.add_client(&[("items", 0)]);
    cluster.send_message(client, ClientMessage::Describe { previous: None });
    let lost_version = cluster.log.append_record(|_| {});
    cluster.send_message(client, ClientMessage::Sync { version: lost_version });
    cluster.run_for_ms(5);
    cluster.take_transcript(client);

    let (gap, context_index) = (PositionGap::create_after(kept_version, 1000), cluster.log.records.len());
    cluster.log.append_record(|record| {
        (record.version, record.context_index) = (gap.get_end_version(), context_index);
        Rc::make_mut(&mut record.application).writer_state.position_gaps.add_gap(gap);
    });
    cluster.run_for_ms(500);
    expect![[r#"
        {"type":"deployed"}
        {"type":"gaps","gaps":[{"timeline":1,"start_position":11,"end_position":1000}]}
        {"type":"update","version":[1,1000],"results":[]}
    "#]]
    .assert_eq(&cluster.take_transcript(client));
}

/// Appends `fork` to a log that has lost all earlier forks.
fn fork_restored_log(cluster: &mut Cluster, fork: Version) {
    let context_index = cluster.log.records.len();
    cluster.log.append_record(|record| {
        (record.version, record.context_index) = (fork, context_index);
        record.timelines = Default::default();
        record.timelines.add_fork(record.version);
    });
}

/// Only one engine reads a fork before a restore of all log servers loses it.
#[test]
fn send_nothing_on_a_timeline_that_the_log_has_lost() {
    let mut cluster = Cluster::start();
    let remote_list = cluster.find_remote_list();
    let [kept_version, head] = [0; 2].map(|list_id| cluster.commit_change(list_id));
    let client = cluster.add_client(&[("items", 0), ("items", remote_list)]);
    cluster.take_transcript(client);
    let [unaware_engine, aware_engine] = [0, remote_list].map(|list_id| cluster.find_engine(list_id));
    cluster.engines[unaware_engine].is_cut_off = true;
    let lists = cluster.log.get_head().lists.clone();
    cluster.log.rewind_to(kept_version.position);
    cluster.run_for_ms(5);

    cluster.engines[aware_engine].is_cut_off = true;
    cluster.engines[unaware_engine].is_cut_off = false;
    cluster.log.records.last_mut().unwrap().lists = lists;
    fork_restored_log(&mut cluster, Version::new(3, head.position));
    cluster.send_message(client, ClientMessage::Sync { version: Version::new(2, 0) });
    cluster.send_message(client, ClientMessage::Sync { version: Version::new(3, 0) });
    cluster.run_for_ms(5);
    assert_eq!(cluster.take_transcript(client), "{\"type\":\"rewound\",\"version\":[2,0]}\n");
    cluster.engines[aware_engine].is_cut_off = false;
    cluster.run_for_ms(5);
    cluster.assert_current(client);
}

#[test]
fn report_a_commit_of_a_lost_timeline_as_rewound() {
    let mut cluster = Cluster::start();
    let kept_version = cluster.commit_change(0);
    let client = cluster.add_client(&[("items", 0)]);
    cluster.send_message(client, ClientMessage::Sync { version: Version::new(2, 5) });
    fork_restored_log(&mut cluster, Version::new(9, kept_version.position));
    cluster.run_for_ms(5);
    cluster.send_message(client, ClientMessage::Sync { version: Version::new(3, 10) });
    cluster.send_message(client, ClientMessage::Sync { version: kept_version });
    cluster.run_for_ms(5);
    assert_eq!(cluster.take_transcript(client).matches("rewound").count(), 2);
    let mut run_query = |version: Version| {
        cluster.run_request(serde_json::json!({"query": "items", "params": {"list_id": 0}, "minimum_version": version}))
    };
    assert_eq!(run_query(Version::new(2, 5)).unwrap_err().code, "rewound");
    assert!(run_query(kept_version).is_ok());
}

/// Returns a cluster whose engines have lost the log after a rewind, a client of it, and a version that the rewind discarded.
fn cut_off_engines_after_rewind() -> (Cluster, usize, Version) {
    let mut cluster = Cluster::start();
    let [kept_version, discarded_version] = [0; 2].map(|list_id| cluster.commit_change(list_id));
    cluster.log.rewind_to(kept_version.position);
    let client = cluster.add_client(&[("items", 0)]);
    cluster.assert_current(client);
    cluster.engines.iter_mut().for_each(|engine| engine.is_cut_off = true);
    cluster.run_for_ms(300);
    cluster.take_transcript(client);
    (cluster, client, discarded_version)
}

#[test]
fn report_a_discarded_commit_once_an_engine_confirms_the_rewind() {
    let (mut cluster, client, version) = cut_off_engines_after_rewind();
    cluster.send_message(client, ClientMessage::Sync { version });
    cluster.run_for_ms(1500);
    assert!(!cluster.take_transcript(client).contains("rewound"));
    cluster.engines.iter_mut().for_each(|engine| engine.is_cut_off = false);
    cluster.commit_change(0);
    cluster.run_for_ms(5);
    assert!(cluster.take_transcript(client).starts_with(r#"{"type":"rewound""#));
    cluster.assert_current(client);
}

#[test]
fn neither_refuse_nor_confirm_a_commit_by_a_lost_rewind() {
    let (mut cluster, client, version) = cut_off_engines_after_rewind();
    cluster.send_message(client, ClientMessage::Sync { version });
    let token = crate::harness::sign_token(serde_json::json!({"exp": 3600}));
    let request = serde_json::json!({"query": "items", "params": {"list_id": 0}, "minimum_version": version});
    let request = serde_json::from_str(&request.to_string()).unwrap();
    let query = cluster.call_gateway(|gateway, network| gateway.start_query(network, &token, request)).unwrap();
    cluster.run_for_ms(1500);
    cluster.engines.iter_mut().for_each(|engine| engine.is_cut_off = false);
    fork_restored_log(&mut cluster, Version::new(9, version.position));
    cluster.run_for_ms(1500);
    assert!(!cluster.take_transcript(client).contains("rewound"));
    let expected = Termination::Reconnect("the log lacks the connection's version");
    assert_eq!(cluster.clients[client].termination, Some(expected));
    let outcome = cluster.gateway.get_transport_mut().terminations.remove(&query);
    assert!(matches!(outcome, Some(Termination::Answered(_))), "{outcome:?}");
}

#[test]
fn share_one_fetch_among_the_whole_resets_of_a_view() {
    let mut cluster = Cluster::start();
    let kept_version = cluster.commit_change(0);
    cluster.commit_change(0);
    // Each client is at another version.
    let clients = [0; 20].map(|_| {
        cluster.commit_change(1);
        cluster.add_client(&[("items", 0)])
    });
    let fetch_count = cluster.metrics.fetches.get();
    cluster.log.rewind_to(kept_version.position);
    cluster.run_for_ms(10);
    for client in clients {
        cluster.assert_current(client);
        assert_eq!(cluster.clients[client].resets, [ResetReason::Rewind]);
    }
    assert_eq!(cluster.metrics.fetches.get() - fetch_count, 1);
}

/// The result is equal at the client's version and at a fork that a restore then loses, but differs at the restored position.
#[test]
fn reset_a_client_whose_resume_point_was_raised_to_a_lost_timeline() {
    let mut cluster = Cluster::start();
    cluster.engines.iter_mut().for_each(|engine| engine.reloads_at_fork = true);
    let remote_list = cluster.find_remote_list();
    let kept_version = cluster.commit_rows(Table::Items, 0, &[(1, [1, 1])]);
    let restored_version = cluster.commit_rows(Table::Items, 0, &[(1, [2, 2])]);
    let restored_lists = cluster.log.get_head().lists.clone();
    cluster.commit_rows(Table::Items, 0, &[(1, [1, 1])]);
    let client = cluster.add_client(&[("items", 0), ("items", remote_list)]);
    cluster.take_transcript(client);
    let remote_engine = cluster.find_engine(remote_list);
    cluster.engines[remote_engine].is_cut_off = true;
    cluster.log.rewind_to(kept_version.position);
    cluster.run_for_ms(5);

    fork_restored_log(&mut cluster, Version::new(3, restored_version.position));
    cluster.log.records.last_mut().unwrap().lists = restored_lists;
    cluster.run_for_ms(5);
    assert_eq!(cluster.take_transcript(client), "");
    cluster.engines[remote_engine].is_cut_off = false;
    cluster.run_for_ms(5);
    cluster.assert_current(client);
    assert_eq!(cluster.clients[client].resets, [ResetReason::Rewind]);
}

#[test]
fn spread_a_burst_of_resets_and_delay_no_other_connection() {
    let mut cluster = Cluster::start();
    let rows = Vec::from_iter((0..2000).map(|key| (key, [key.into(); 2])));
    let kept_version = cluster.commit_rows(Table::Items, 0, &rows);
    cluster.commit_change(0);
    let affected = Vec::from_iter((0..200).map(|_| cluster.add_client(&[("items", 0)])));
    let [untouched, syncing] = [1, 0].map(|list_id| cluster.add_client(&[("items", list_id)]));
    cluster.log.rewind_to(kept_version.position);
    let version = cluster.commit_change(1);
    cluster.send_message(syncing, ClientMessage::Sync { version });
    cluster.run_for_ms(10);
    [untouched, syncing].into_iter().for_each(|client| cluster.assert_current(client));

    let half_delay_ms = u64::from(GatewayConfig::default().max_reset_delay_ms / 2);
    let reset_counts = [0, half_delay_ms, half_delay_ms].map(|duration_ms| {
        cluster.run_for_ms(duration_ms);
        affected.iter().filter(|&&client| cluster.clients[client].has_reached(version)).count()
    });
    assert!(matches!(reset_counts, [1..10, 80..130, 200]), "{reset_counts:?}");
}

#[test]
fn reset_changed_queries_and_end_removed_ones_after_a_deploy() {
    let mut cluster = Cluster::start();
    cluster.commit_rows(Table::Members, 0, &[(1, [0, 0])]);
    let client = cluster.add_client(&[("items", 0), ("my_items", 0), ("private_items", 0)]);
    cluster.take_transcript(client);
    cluster.log.deploy_queries(&QUERIES.replace(r#""ti""tle""#, "name").replace("my_items", "own_rows"));
    cluster.run_for_ms(5);
    expect![[r#"
        {"type":"error","id":2,"code":"unknown_query","message":"query \"my_items\" is not defined"}
        {"type":"update","version":[1,20],"results":[{"id":1,"columns":[{"name":"name","type":"text"},{"name":"rank","type":"integer"}],"ordered":true,"reset":"query_changed"}]}
    "#]].assert_eq(&cluster.take_transcript(client));
}

#[test]
fn send_nothing_between_two_deploys_that_arrive_in_one_context() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 0)]);
    cluster.take_transcript(client);
    cluster.log.deploy_queries(&QUERIES.replace(r#""ti""tle""#, "name"));
    cluster.commit_change(0);
    let record_index = cluster.log.records.len() - 1;
    cluster.engines.iter_mut().for_each(|engine| _ = engine.stalled_lists.insert(0, record_index));
    cluster.log.deploy_queries(QUERIES);
    cluster.run_for_ms(5);
    assert_eq!(cluster.take_transcript(client), "");
    cluster.clear_stalls();
    cluster.run_for_ms(5);
    cluster.assert_current(client);
}

#[test]
fn fetch_again_after_a_gap_or_a_duplicate() {
    let editors: [fn(&mut ViewBatch); 3] = [
        |batch| drop(batch.events.remove(0)),
        |batch| batch.events.insert(0, batch.events[0].clone()),
        |batch| batch.previous = None,
    ];
    for edit_batch in editors {
        let mut cluster = Cluster::start();
        let client = cluster.add_client(&[("items", 0)]);
        cluster.batch_editor =
            Some(Box::new(move |batch| (!batch.events.is_empty()).then(|| edit_batch(batch)).is_some()));
        cluster.commit_change(0);
        cluster.commit_change(0);
        cluster.run_for_ms(5);
        cluster.assert_current(client);
        assert_eq!((cluster.metrics.broken_chains.get(), cluster.clients[client].resets.len()), (1, 0));
    }
}

#[test]
fn hold_a_withheld_view_until_its_chunks_have_arrived_and_fetch_again_if_one_is_lost() {
    for is_chunk_lost in [false, true] {
        let mut cluster = Cluster::start();
        let client = cluster.add_client(&[("items", 0)]);
        // Only the view's engine may send the batches that the editors see.
        let engine_index = cluster.find_engine(0);
        cluster.engines.iter_mut().enumerate().for_each(|(index, engine)| engine.is_paused = index != engine_index);
        let withheld_delta = Rc::new(Cell::new(None));
        let delta_slot = withheld_delta.clone();
        cluster.batch_editor = Some(Box::new(move |batch| {
            let Some(mut delta) = batch.events.pop() else { return false };
            let (view, body) = (delta.get_view(), delta.get_body_mut().unwrap());
            let body_bytes = body.get_size_bytes() as u32;
            let chunks = [0, 5].map(|offset| ViewEvent::Chunk { view, offset, body_bytes, bytes: body.split_chunk(5) });
            batch.events.push(ViewEvent::Withheld { view });
            batch.events.extend(chunks.into_iter().take(if is_chunk_lost { 1 } else { 2 }));
            delta_slot.set(Some(delta));
            true
        }));
        let previous_version = cluster.clients[client].version;
        let version = cluster.commit_change(0);
        cluster.send_message(client, ClientMessage::Sync { version });
        cluster.run_for_ms(600);
        assert_eq!(cluster.clients[client].version, previous_version);

        cluster.batch_editor = Some(Box::new(move |batch| {
            let delta: ViewEvent = withheld_delta.take().unwrap();
            let view = delta.get_view();
            batch.events.extend([delta, ViewEvent::Released { view }]);
            true
        }));
        cluster.run_for_ms(600);
        cluster.assert_current(client);
        assert_eq!(cluster.metrics.broken_chains.get(), u64::from(is_chunk_lost));
    }
}

#[test]
fn reset_after_a_delta_below_the_promised_frontier() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 0)]);
    let promised_version = cluster.commit_change(1);
    cluster.run_for_ms(300);
    cluster.batch_editor = Some(Box::new(move |batch| match batch.events.first_mut() {
        Some(ViewEvent::Delta { version, .. }) => std::mem::replace(version, promised_version) > promised_version,
        _ => false,
    }));
    cluster.commit_change(0);
    cluster.run_for_ms(5);
    cluster.assert_current(client);
    assert_eq!(cluster.metrics.frontier_violations.get(), 1);
    assert_eq!(cluster.clients[client].resets, [ResetReason::FrontierViolation]);
}

#[test]
fn advance_a_silent_log_for_a_reset() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 0)]);
    cluster.end_views("items", 0, EndCause::FrontierViolation);
    cluster.run_for_ms(5);
    assert_eq!(cluster.clients[client].resets, [ResetReason::FrontierViolation]);
    assert_eq!(cluster.clients[client].version, Some(Version::new(1, 10)));
}

#[test]
fn end_only_the_subscriptions_of_a_failed_view() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 0), ("items", 1)]);
    let version = cluster.commit_change(1);
    cluster.end_views("items", 0, EndCause::Failed { version, code: "division_by_zero".into(), message: "m".into() });
    cluster.run_for_ms(5);
    assert_eq!(cluster.clients[client].errors, [(Some(1), "division_by_zero".to_owned())]);
    cluster.assert_current(client);
}

#[test]
fn close_connections_when_the_log_is_replaced() {
    let mut cluster = Cluster::start();
    cluster.commit_change(0);
    let client = cluster.add_client(&[("items", 0)]);
    cluster.engines.iter_mut().for_each(|engine| engine.is_down = true);
    cluster.run_for_ms(10);
    cluster.log = Log::new(2);
    cluster.engines.iter_mut().for_each(|engine| engine.is_down = false);
    cluster.run_for_ms(500);
    assert_eq!(cluster.clients[client].termination, Some(Termination::Reconnect("the log has been replaced")));
    cluster.connect_client(client);
    cluster.run_for_ms(5);
    assert_eq!(cluster.clients[client].resets, [ResetReason::UnknownHistory]);
    assert_eq!(cluster.clients[client].version, Some(Version::INITIAL));
}

#[test]
fn drain_connections_gradually() {
    let mut cluster = Cluster::start();
    (0..120).for_each(|_| _ = cluster.open_client());
    cluster.call_gateway(|gateway, network| gateway.start_draining(network));
    assert!(cluster.gateway.check_admission().is_err());
    // It waits for a peer first.
    cluster.run_for_ms(2000);
    for expected_count in [70, 20, 0, 0] {
        assert!(!cluster.gateway.is_drained());
        cluster.run_for_ms(100);
        assert_eq!(cluster.clients.iter().filter(|client| client.connection.is_some()).count(), expected_count);
    }
    assert!(cluster.gateway.is_drained());
}

#[test]
fn apply_no_earlier_frontier_to_a_view_that_has_just_opened() {
    let mut cluster = Cluster::start();
    cluster.stall_list(0);
    cluster.commit_change(0);
    // An engine reports no exception before the view opens, and then sends its answer and a delta in one batch.
    let mut answers = Vec::new();
    cluster.batch_editor = Some(Box::new(move |batch| {
        batch.exceptions.clear();
        answers.append(&mut batch.events);
        if answers.len() == 2 {
            batch.events = std::mem::take(&mut answers);
        }
        !batch.events.is_empty()
    }));
    let client = cluster.add_client(&[("items", 0)]);
    cluster.clear_stalls();
    cluster.run_for_ms(5);
    cluster.assert_current(client);
    assert_eq!((cluster.metrics.frontier_violations.get(), cluster.metrics.fetches.get()), (0, 1));
}

#[test]
fn keep_a_link_for_as_long_as_a_message_is_arriving() {
    let mut cluster = Cluster::start();
    cluster.add_client(&[("items", 0)]);
    let link_ids: Vec<_> = cluster.network.links.keys().copied().collect();
    cluster.engines.iter_mut().for_each(|engine| engine.is_paused = true);
    for is_receiving in [true, false] {
        cluster.network.is_receiving = is_receiving;
        cluster.run_for_ms(6000);
        assert!(link_ids.iter().all(|id| cluster.network.links.contains_key(id) == is_receiving));
    }
}

#[test]
fn switch_to_a_routing_and_back_without_a_reset() {
    let mut cluster = Cluster::start();
    let queries = QUERIES.replace("list_id = :list_id ORDER BY rank", "rank = :list_id ORDER BY rank");
    cluster.log.deploy_queries(&queries);
    cluster.run_for_ms(5);
    let client = cluster.add_client(&[("items", 0)]);
    for is_routed in [true, false] {
        _ = if is_routed { cluster.log.complete_routings() } else { cluster.log.deploy_queries(&queries) };
        cluster.commit_change(0);
        cluster.run_for_ms(50);
        cluster.assert_current(client);
        assert!(cluster.clients[client].resets.is_empty(), "{:?}", cluster.clients[client].resets);
    }
}

#[test]
fn keep_a_view_on_an_engine_whose_message_is_arriving() {
    let mut cluster = Cluster::start();
    cluster.add_client(&[("items", 0)]);
    let (engine_index, fetch_count) = (cluster.find_engine(0), cluster.metrics.fetches.get());
    cluster.engines[engine_index].is_paused = true;
    cluster.network.is_receiving = true;
    cluster.run_for_ms(3000);
    assert_eq!(cluster.metrics.fetches.get(), fetch_count);
}
