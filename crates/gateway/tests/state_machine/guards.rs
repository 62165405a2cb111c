//! Guards. The clients of the harness fail on any guarded result at a version at which the guard has no row.

use std::time::Duration;

use livejoin_protocol::attestation::UpstreamState;
use livejoin_protocol::client::{ClientMessage, StaleCause};
use livejoin_protocol::view::EndCause;
use serde_json::json;

use crate::harness::{Cluster, QUERIES, Table, UpstreamScenario, sign_token};

fn start_with_member() -> Cluster {
    let mut cluster = Cluster::start();
    cluster.commit_rows(Table::Members, 0, &[(1, [0, 0])]);
    cluster.commit_change(0);
    cluster
}

#[track_caller]
fn assert_forbidden(cluster: &Cluster, client: usize, id: u64) {
    assert_eq!(cluster.clients[client].errors, [(Some(id), "forbidden".to_owned())]);
}

#[test]
fn refuse_only_the_guarded_entry_of_a_subscribe() {
    let mut cluster = start_with_member();
    let client = cluster.add_client(&[("private_items", 0), ("private_items", 1)]);
    assert_forbidden(&cluster, client, 2);
    cluster.assert_current(client);
}

#[test]
fn send_nothing_from_the_commit_that_revokes_access() {
    let mut cluster = start_with_member();
    let client = cluster.add_client(&[("private_items", 0), ("items", 1)]);
    cluster.log.append_record(|record| record.lists = [((Table::Items, 0), vec![(7, [777, 777])])].into());
    cluster.run_for_ms(5);
    assert_forbidden(&cluster, client, 1);
    assert!(!cluster.take_transcript(client).contains("777"));
    cluster.assert_current(client);
}

#[test]
fn ignore_an_unsent_denial_that_a_rewind_discarded() {
    let mut cluster = start_with_member();
    let client = cluster.add_client(&[("private_items", 0), ("items", 1)]);
    let kept_version = cluster.log.get_head().version;
    cluster.stall_list(1);
    cluster.commit_rows(Table::Members, 0, &[]);
    cluster.run_for_ms(5);
    cluster.log.rewind_to(kept_version.position);
    cluster.clear_stalls();
    cluster.commit_change(0);
    cluster.run_for_ms(5);
    assert_eq!(cluster.clients[client].errors, []);
    cluster.assert_current(client);
}

#[test]
fn end_a_subscription_whose_access_a_rewind_discarded() {
    let mut cluster = start_with_member();
    let client = cluster.add_client(&[("private_items", 0)]);
    cluster.enable_reset_differences(client);
    cluster.run_for_ms(5);
    cluster.log.rewind_to(0);
    cluster.run_for_ms(5);
    assert_forbidden(&cluster, client, 1);
}

#[test]
fn end_a_subscription_whose_access_returns_within_one_update() {
    let mut cluster = start_with_member();
    let client = cluster.add_client(&[("private_items", 0)]);
    cluster.commit_rows(Table::Members, 0, &[]);
    cluster.commit_rows(Table::Members, 0, &[(1, [0, 0])]);
    cluster.run_for_ms(5);
    assert_forbidden(&cluster, client, 1);
}

#[test]
fn check_the_guard_again_on_resume_and_failover() {
    let mut cluster = start_with_member();
    let [offline, online] = [(); 2].map(|()| cluster.add_client(&[("private_items", 0)]));
    cluster.disconnect_client(offline);
    let engine_index = cluster.find_engine(0);
    cluster.engines[engine_index].is_down = true;
    cluster.commit_rows(Table::Members, 0, &[]);
    cluster.commit_change(0);
    cluster.connect_client(offline);
    cluster.run_for_ms(10);
    assert_forbidden(&cluster, offline, 1);
    assert_forbidden(&cluster, online, 1);
}

#[test]
fn apply_a_guard_from_the_deploy_that_adds_it() {
    let mut cluster = start_with_member();
    let client = cluster.add_client(&[("items", 0), ("items", 1)]);
    cluster.log.deploy_queries(&QUERIES.replace("name: items\n", "name: items\n-- allow: is_member\n"));
    cluster.commit_change(1);
    cluster.commit_change(0);
    cluster.run_for_ms(10);
    assert_forbidden(&cluster, client, 2);
    cluster.assert_current(client);
}

#[test]
fn ignore_a_denial_before_the_deploy_that_adds_the_guard() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 0)]);
    cluster.stall_list(0);
    cluster.commit_rows(Table::Members, 0, &[(1, [0, 0])]);
    cluster.log.deploy_queries(&QUERIES.replace("name: items\n", "name: items\n-- allow: is_member\n"));
    cluster.run_for_ms(10);
    cluster.clear_stalls();
    cluster.run_for_ms(10);
    assert_eq!(cluster.clients[client].errors, []);
    cluster.assert_current(client);
}

#[test]
fn hide_a_query_failure_from_a_client_that_has_lost_access() {
    let mut cluster = start_with_member();
    let client = cluster.add_client(&[("private_items", 0)]);
    let version = cluster.commit_rows(Table::Members, 0, &[]);
    let cause = EndCause::Failed { version, code: "invalid_text".into(), message: "a secret value".into() };
    cluster.end_views("private_items", 0, cause);
    cluster.run_for_ms(5);
    assert_forbidden(&cluster, client, 1);
}

#[test]
fn grant_no_new_access_by_policies_while_replication_is_stopped() {
    let mut cluster = Cluster::start();
    cluster.log.add_subscriber_role();
    let connected = cluster.add_client(&[("items", 0)]);
    cluster.upstream = UpstreamScenario::State(UpstreamState::Disconnected);
    cluster.run_for_ms(25_000);
    assert!(cluster.run_query("items", 0).is_ok());
    cluster.run_for_ms(6000);
    let client = cluster.add_client(&[("items", 0)]);
    assert_eq!(cluster.run_query("items", 0).unwrap_err().code, "unavailable");
    assert_eq!(cluster.clients[client].version, None);
    cluster.upstream = UpstreamScenario::Reached;
    cluster.run_for_ms(1500);
    [connected, client].into_iter().for_each(|client| cluster.assert_current(client));
}

#[test]
fn grant_no_new_access_while_replication_is_stopped() {
    let mut cluster = start_with_member();
    cluster.commit_rows(Table::Members, 1, &[(1, [0, 0])]);
    let [connected, resuming] = [(); 2].map(|()| cluster.add_client(&[("private_items", 0)]));
    cluster.upstream = UpstreamScenario::State(UpstreamState::Disconnected);
    cluster.run_for_ms(25_000);
    assert!(cluster.run_query("private_items", 0).is_ok());
    cluster.run_for_ms(6000);

    cluster.disconnect_client(resuming);
    cluster.connect_client(resuming);
    let [revoked, member] = [0, 1].map(|list_id| cluster.add_client(&[("private_items", list_id)]));
    let suspending = cluster.add_suspending_client(&[("private_items", 1), ("items", 1)]);
    assert_eq!(cluster.run_query("private_items", 0).unwrap_err().code, "unavailable");
    assert!(cluster.run_query("items", 0).is_ok());
    assert_eq!([resuming, revoked, member].map(|client| cluster.clients[client].version), [None; 3]);
    assert_eq!(cluster.clients[revoked].staleness_changes, [Some(StaleCause::UpstreamDisconnected)]);
    assert_eq!(cluster.clients[suspending].suspensions, [(1, StaleCause::UpstreamDisconnected)]);
    assert!(cluster.clients[suspending].subscriptions[&2].is_active);
    cluster.assert_current(connected);

    cluster.commit_rows(Table::Members, 0, &[]);
    cluster.upstream = UpstreamScenario::Reached;
    cluster.run_for_ms(1500);
    assert_eq!([resuming, revoked].map(|client| cluster.clients[client].version), [None; 2]);
    [connected, resuming, revoked].into_iter().for_each(|client| assert_forbidden(&cluster, client, 1));
    [member, suspending].into_iter().for_each(|client| cluster.assert_current(client));
}

#[test]
fn grant_no_new_access_from_a_stalled_guard() {
    let mut cluster = start_with_member();
    cluster.run_for_ms(5);
    cluster.stall_list(0);
    cluster.commit_rows(Table::Members, 0, &[]);
    cluster.run_for_ms(31_000);
    assert_eq!(cluster.run_query("private_items", 0).unwrap_err().code, "unavailable");
}

#[test]
fn grant_no_access_to_new_claims_while_replication_is_stopped() {
    let mut cluster = start_with_member();
    cluster.commit_rows(Table::Members, 1, &[(1, [0, 0])]);
    let queries = QUERIES.replace("name: my_items\n", "name: my_items\n-- allow: is_member\n");
    cluster
        .log
        .deploy_queries(&queries.replace("members WHERE list_id = :list_id", "members WHERE list_id = :jwt_list_id"));
    cluster.run_for_ms(5);
    let client = cluster.add_client(&[("my_items", 0)]);
    cluster.upstream = UpstreamScenario::State(UpstreamState::Disconnected);
    cluster.run_for_ms(31_000);
    for (list_id, expected_errors) in [(0, vec![]), (1, vec![(None, "unavailable".to_owned())])] {
        let token = sign_token(json!({"exp": 100, "list_id": list_id}));
        cluster.send_message(client, ClientMessage::Refresh { token });
        assert_eq!(cluster.clients[client].errors, expected_errors);
    }
}

#[test]
fn end_a_subscription_whose_access_returns_within_one_record() {
    let mut cluster = start_with_member();
    let client = cluster.add_client(&[("private_items", 0), ("is_member", 0)]);
    let version = cluster.commit_change(1);
    cluster.network.links.values_mut().for_each(|link| link.report_empty_result("is_member", version));
    cluster.run_for_ms(5);
    assert_forbidden(&cluster, client, 1);
    cluster.assert_current(client);
}

/// Events that close the view of the guard `is_member`.
const GUARD_INTERRUPTIONS: [fn(&mut Cluster); 3] = [
    |cluster| cluster.end_views("is_member", 0, EndCause::Invalidated),
    |cluster| _ = cluster.log.deploy_queries(&QUERIES.replace("'member' AS role", "'user' AS role")),
    |cluster| {
        for is_down in [true, false] {
            cluster.engines.iter_mut().for_each(|engine| engine.is_down = is_down);
            cluster.run_for_ms(100);
        }
    },
];

#[test]
fn end_a_blocked_subscription_whose_access_returns_before_or_after_its_guard_is_reopened() {
    /// Exceeds the interval at which the cursors of a blocked connection are suspended.
    const FETCH_DURATION: Duration = Duration::from_millis(1200);
    let mut missed_cases = Vec::new();
    for (interruption_index, interrupt_guard) in GUARD_INTERRUPTIONS.into_iter().enumerate() {
        for (steps, is_denied) in [
            ("interrupt wait revoke wait", true),
            ("interrupt revoke wait", true),
            ("revoke wait grant interrupt", true),
            ("revoke wait interrupt wait rewind wait revoke wait", true),
            ("revoke wait interrupt wait rewind", false),
            ("interrupt", false),
        ] {
            let mut cluster = start_with_member();
            let client = cluster.add_client(&[("private_items", 0)]);
            cluster.engines.iter_mut().for_each(|engine| _ = engine.fetch_durations.insert(0, FETCH_DURATION));
            cluster.set_blocked(client, true);
            let kept_version = cluster.commit_change(0);
            for step in format!("wait {steps} grant wait").split(' ') {
                match step {
                    "interrupt" => interrupt_guard(&mut cluster),
                    "revoke" => _ = cluster.commit_rows(Table::Members, 0, &[]),
                    "rewind" => _ = cluster.log.rewind_to(kept_version.position),
                    "grant" => _ = cluster.commit_rows(Table::Members, 0, &[(1, [0, 0])]),
                    _ => cluster.run_for_ms(2500),
                }
            }
            cluster.set_blocked(client, false);
            cluster.commit_change(0);
            cluster.run_for_ms(3000);
            if !is_denied {
                cluster.assert_current(client);
                assert_eq!(cluster.clients[client].errors, []);
            } else if cluster.clients[client].errors != [(Some(1), "forbidden".to_owned())] {
                missed_cases.push((interruption_index, steps));
            }
        }
    }
    assert_eq!(missed_cases, []);
}

#[test]
fn end_a_subscription_whose_access_returns_while_its_client_does_not_read() {
    for (delay_ms, is_within_record) in [(10, false), (3000, false), (3000, true)] {
        let mut cluster = start_with_member();
        let client = cluster.add_client(&[("private_items", 0), ("items", 1)]);
        cluster.set_blocked(client, true);
        cluster.commit_change(0);
        cluster.run_for_ms(delay_ms);
        if is_within_record {
            let version = cluster.commit_change(1);
            cluster.network.links.values_mut().for_each(|link| link.report_empty_result("is_member", version));
        } else {
            cluster.commit_rows(Table::Members, 0, &[]);
            cluster.commit_rows(Table::Members, 0, &[(1, [0, 0])]);
        }
        cluster.run_for_ms(3000);
        cluster.set_blocked(client, false);
        cluster.run_for_ms(10);
        assert_forbidden(&cluster, client, 1);
        cluster.assert_current(client);
    }
}

#[test]
fn ignore_a_denial_that_a_rewind_discarded_while_the_client_did_not_read() {
    let mut cluster = start_with_member();
    let client = cluster.add_client(&[("private_items", 0)]);
    cluster.set_blocked(client, true);
    let kept_version = cluster.commit_change(0);
    cluster.run_for_ms(3000);
    cluster.commit_rows(Table::Members, 0, &[]);
    cluster.run_for_ms(10);
    cluster.log.rewind_to(kept_version.position);
    cluster.commit_change(0);
    cluster.run_for_ms(10);
    cluster.set_blocked(client, false);
    cluster.run_for_ms(10);
    assert_eq!(cluster.clients[client].errors, []);
    cluster.assert_current(client);
}

#[test]
fn end_a_subscription_whose_denial_is_repeated_after_a_rewind_while_its_client_does_not_read() {
    let mut cluster = start_with_member();
    let client = cluster.add_client(&[("private_items", 0)]);
    cluster.set_blocked(client, true);
    let kept_version = cluster.commit_change(0);
    cluster.run_for_ms(3000);
    cluster.commit_rows(Table::Members, 0, &[]);
    cluster.run_for_ms(10);
    cluster.log.rewind_to(kept_version.position);
    cluster.run_for_ms(10);
    cluster.commit_rows(Table::Members, 0, &[]);
    cluster.commit_rows(Table::Members, 0, &[(1, [0, 0])]);
    cluster.run_for_ms(10);
    cluster.set_blocked(client, false);
    cluster.run_for_ms(10);
    assert_forbidden(&cluster, client, 1);
}

#[test]
fn end_a_blocked_subscription_whose_grant_a_rewind_discards() {
    let mut missed_cases = Vec::new();
    for steps in ["rewind", "wait rewind", "wait revoke wait rewind", "wait rewind rewind"] {
        let mut cluster = Cluster::start();
        let kept_version = cluster.commit_change(0);
        cluster.commit_rows(Table::Members, 0, &[(1, [0, 0])]);
        let client = cluster.add_client(&[("private_items", 0), ("items", 1)]);
        cluster.set_blocked(client, true);
        cluster.commit_change(0);
        for step in format!("{steps} wait grant wait").split(' ') {
            match step {
                "revoke" => _ = cluster.commit_rows(Table::Members, 0, &[]),
                "rewind" => _ = cluster.log.rewind_to(kept_version.position),
                "grant" => _ = cluster.commit_rows(Table::Members, 0, &[(1, [0, 0])]),
                _ => cluster.run_for_ms(2500),
            }
        }
        cluster.set_blocked(client, false);
        cluster.commit_change(1);
        cluster.run_for_ms(100);
        cluster.assert_current(client);
        if cluster.clients[client].errors != [(Some(1), "forbidden".to_owned())] {
            missed_cases.push(steps);
        }
    }
    assert_eq!(missed_cases, [""; 0]);
}
