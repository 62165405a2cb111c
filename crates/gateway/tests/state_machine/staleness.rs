//! Staleness, heartbeats, and a gateway that is cut off.

use std::time::Duration;

use livejoin_cluster::{Environment, Node};
use livejoin_gateway::{GatewayConfig, Termination};
use livejoin_protocol::attestation::UpstreamState;
use livejoin_protocol::client::{ClientMessage, StaleCause};
use livejoin_protocol::view::{EndCause, ViewEvent};
use serde_json::json;

use crate::harness::{Cluster, Table, UpstreamScenario};

pub fn commit_for_ms(cluster: &mut Cluster, list_id: i64, duration_ms: u64) {
    for _ in 0..duration_ms / 100 {
        cluster.commit_change(list_id);
        cluster.run_for_ms(100);
    }
}

#[test]
fn report_no_staleness_on_a_quiet_or_busy_database() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 0)]);
    cluster.run_for_ms(10_000);
    commit_for_ms(&mut cluster, 1, 5000);
    let engine_index = cluster.find_engine(0);
    cluster.engines[engine_index].is_paused = true;
    commit_for_ms(&mut cluster, 0, 5000);
    assert_eq!(cluster.clients[client].staleness_changes, []);
    assert_eq!(cluster.gateway.get_status(&cluster.network)["staleness"], json!([]));
}

#[test]
fn report_each_stall_of_the_writer_once_with_its_cause() {
    for (upstream, cause) in [
        (UpstreamScenario::NoWriter, StaleCause::NoWriter),
        (UpstreamScenario::State(UpstreamState::Disconnected), StaleCause::UpstreamDisconnected),
        (UpstreamScenario::State(UpstreamState::Loading), StaleCause::UpstreamLoading),
        (UpstreamScenario::BehindByMs(3000), StaleCause::UpstreamBehind),
        (UpstreamScenario::Uncommitted, StaleCause::Log),
    ] {
        let mut cluster = Cluster::start();
        let client = cluster.add_client(&[("items", 0)]);
        cluster.upstream = upstream;
        cluster.run_for_ms(1700);
        assert_eq!(cluster.clients[client].staleness_changes, []);
        cluster.run_for_ms(500);
        assert_eq!(cluster.clients[client].staleness_changes, [Some(cause)]);
        let expected = json!([{"cause": cause, "message": cause.get_description(), "connection_count": 1}]);
        assert_eq!(cluster.gateway.get_status(&cluster.network)["staleness"], expected);
        assert_eq!(cluster.run_query("items", 0).unwrap()["stale"]["cause"], json!(cause));

        let late_client = cluster.add_client(&[("items", 0)]);
        assert!(cluster.take_transcript(late_client).starts_with(r#"{"type":"stale""#));
        cluster.run_for_ms(5000);
        cluster.upstream = UpstreamScenario::Reached;
        cluster.run_for_ms(500);
        assert_eq!(cluster.clients[client].staleness_changes, [Some(cause), None]);
        assert_eq!(cluster.run_query("items", 0).unwrap().get("stale"), None);
        assert!(cluster.gateway.is_ready());
    }
}

#[test]
fn report_a_stalled_input_only_to_its_readers() {
    let mut cluster = Cluster::start();
    let [reader, bystander] = [0, 1].map(|list_id| cluster.add_client(&[("items", list_id)]));
    cluster.stall_list(0);
    cluster.commit_change(0);
    cluster.run_for_ms(2300);
    assert_eq!(cluster.clients[reader].staleness_changes, [Some(StaleCause::Query)]);
    assert_eq!(cluster.run_query("items", 0).unwrap()["stale"]["cause"], "query");
    cluster.take_transcript(reader);

    cluster.clear_stalls();
    cluster.run_for_ms(300);
    let transcript = cluster.take_transcript(reader);
    assert!(transcript.starts_with(r#"{"type":"update""#) && transcript.ends_with("{\"type\":\"current\"}\n"));
    assert_eq!(cluster.clients[bystander].staleness_changes, []);
}

#[test]
fn send_clients_elsewhere_while_cut_off_from_the_cluster() {
    for has_local_engine in [false, true] {
        let mut cluster = Cluster::start();
        let client = cluster.add_client(&[("items", 0), ("items", cluster.find_remote_list())]);
        cluster.engines.iter_mut().for_each(|engine| engine.is_paused = true);
        let local_index = cluster.find_engine(0);
        cluster.engines[local_index].is_paused = !has_local_engine;
        cluster.engines[local_index].is_cut_off = true;
        cluster.run_for_ms(2700);
        let cause = if has_local_engine { StaleCause::Log } else { StaleCause::NoEngine };
        assert_eq!(cluster.clients[client].staleness_changes, [Some(cause)]);
        let termination = Termination::Reconnect("the gateway is cut off from the cluster");
        assert_eq!(cluster.clients[client].termination, Some(termination));

        cluster.members = vec![cluster.members[local_index].clone()];
        cluster.announce_members();
        for _ in 0..400 {
            assert!(!cluster.gateway.is_ready() && cluster.gateway.check_admission().is_err());
            cluster.run_for_ms(100);
        }
        cluster.engines.iter_mut().for_each(|engine| *engine = Default::default());
        cluster.run_for_ms(500);
        cluster.connect_client(client);
        cluster.run_for_ms(10);
        cluster.assert_current(client);
        assert_eq!(cluster.clients[client].resets, []);
    }
}

#[test]
fn keep_clients_while_only_the_log_is_down() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 0)]);
    cluster.engines.iter_mut().for_each(|engine| engine.is_cut_off = true);
    cluster.run_for_ms(20_000);
    assert_eq!(cluster.clients[client].staleness_changes, [Some(StaleCause::Log)]);
    assert_eq!(cluster.clients[client].termination, None);
    assert!(cluster.gateway.is_ready());
    assert_eq!(cluster.run_query("items", 1).unwrap()["stale"]["cause"], "log");
}

#[test]
fn close_no_connection_during_a_shared_outage_of_the_engines() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 0)]);
    cluster.engines.iter_mut().for_each(|engine| engine.is_down = true);
    for _ in 0..10 {
        cluster.run_for_ms(2400);
        assert!(cluster.gateway.is_ready());
        assert_eq!(cluster.clients[client].termination, None);
        cluster.call_gateway(|gateway, network| gateway.handle_shared_outage(network.get_time()));
    }
    assert_eq!(cluster.clients[client].staleness_changes, [Some(StaleCause::NoEngine)]);
    cluster.run_for_ms(2700);
    let termination = Termination::Reconnect("the gateway is cut off from the cluster");
    assert_eq!(cluster.clients[client].termination, Some(termination));
}

#[test]
fn send_heartbeats_only_on_request_and_only_while_quiet() {
    let mut cluster = Cluster::start();
    let [client, other] = [0, 1].map(|_| cluster.add_client(&[("items", 0)]));
    let count_heartbeats = |cluster: &mut Cluster, index| cluster.take_transcript(index).matches("heartbeat").count();
    cluster.send_message(client, ClientMessage::Heartbeat { interval_ms: 5000 });
    cluster.run_for_ms(20_500);
    assert_eq!([client, other].map(|index| count_heartbeats(&mut cluster, index)), [4, 0]);
    commit_for_ms(&mut cluster, 0, 10_000);
    assert_eq!(count_heartbeats(&mut cluster, client), 0);

    cluster.commit_rows(Table::Items, 0, &Vec::from_iter((0..2000).map(|key| (key, [0, 0]))));
    cluster.run_for_ms(5);
    assert!(cluster.take_transcript(client).starts_with(r#"{"type":"heartbeat","next_bytes":"#));
    cluster.send_message(client, ClientMessage::Heartbeat { interval_ms: 0 });
    cluster.run_for_ms(10_000);
    assert_eq!([client, other].map(|index| count_heartbeats(&mut cluster, index)), [0, 0]);
}

#[test]
fn send_an_empty_update_instead_of_a_heartbeat() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 0)]);
    cluster.send_message(client, ClientMessage::Heartbeat { interval_ms: 5000 });
    cluster.take_transcript(client);
    commit_for_ms(&mut cluster, 1, 60_500);
    let transcript = cluster.take_transcript(client);
    assert_eq!(transcript.lines().count(), 12, "{transcript}");
    assert!(transcript.matches("update").count() >= 3, "{transcript}");
}

#[test]
fn keep_heartbeats_spread_when_a_quiet_log_moves_again() {
    let mut cluster = Cluster::start();
    let clients = [(); 5].map(|()| {
        let client = cluster.add_client(&[("items", 0)]);
        cluster.send_message(client, ClientMessage::Heartbeat { interval_ms: 5000 });
        cluster.run_for_ms(1000);
        client
    });
    cluster.run_for_ms(25_000);
    clients.iter().for_each(|&client| _ = cluster.take_transcript(client));
    let transcripts = [(); 10].map(|()| {
        commit_for_ms(&mut cluster, 1, 1000);
        clients.map(|client| cluster.take_transcript(client)).concat()
    });
    assert!(transcripts.iter().all(|transcript| transcript.lines().count() <= 2), "{transcripts:?}");
    assert_eq!(transcripts.concat().matches("update").count(), clients.len(), "{transcripts:?}");
}

#[test]
fn stay_stale_until_a_refetched_view_is_answered() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 0)]);
    cluster.stall_list(0);
    commit_for_ms(&mut cluster, 0, 5000);
    cluster.engines.iter_mut().for_each(|engine| _ = engine.fetch_durations.insert(0, Duration::from_secs(1)));
    cluster.end_views("items", 0, EndCause::Invalidated);
    cluster.clear_stalls();
    cluster.run_for_ms(900);
    assert_eq!(cluster.clients[client].staleness_changes, [Some(StaleCause::Query)]);
    cluster.run_for_ms(600);
    cluster.assert_current(client);
    assert_eq!(cluster.clients[client].staleness_changes, [Some(StaleCause::Query), None]);
}

#[test]
fn report_a_view_that_is_withheld_from_its_first_result_on() {
    let mut cluster = Cluster::start();
    let bystander = cluster.add_client(&[("items", 1)]);
    // The engine sends the first result, and the later deltas remain in its queue.
    cluster.batch_editor = Some(Box::new(|batch| {
        batch.events.retain(|event| !matches!(event, ViewEvent::Delta { .. }));
        if let Some(view) = batch.events.first().map(ViewEvent::get_view) {
            batch.events.insert(0, ViewEvent::Withheld { view });
        }
        false
    }));
    let reader = cluster.add_client(&[("items", 0)]);
    cluster.assert_current(reader);
    commit_for_ms(&mut cluster, 0, 1500);
    assert_eq!(cluster.clients[reader].staleness_changes, []);
    commit_for_ms(&mut cluster, 0, 800);
    assert_eq!(cluster.clients[reader].staleness_changes, [Some(StaleCause::Query)]);
    assert_eq!(cluster.clients[bystander].staleness_changes, []);
}

#[test]
fn report_staleness_before_the_first_update_after_a_pause() {
    for tick_offset_ms in [0, 100] {
        let mut cluster = Cluster::start();
        let client = cluster.add_client(&[("items", 0)]);
        cluster.run_for_ms(3000 + tick_offset_ms);
        cluster.take_transcript(client);
        cluster.commit_change(0);
        cluster.network.elapsed += Duration::from_secs(4);
        cluster.upstream = UpstreamScenario::BehindByMs(4000);
        cluster.run_for_ms(500);
        let transcript = cluster.take_transcript(client);
        let [stale_index, update_index] =
            ["stale", "update"].map(|name| transcript.find(&format!(r#""type":"{name}""#)).expect(&transcript));
        assert!(stale_index < update_index, "an old update precedes stale after a pause");
    }
}

#[test]
fn count_a_suspension_of_the_machine_as_lag() {
    let mut cluster = Cluster::start();
    cluster.commit_rows(Table::Members, 0, &[(1, [0, 0])]);
    let client = cluster.add_client(&[("items", 0)]);
    assert!(cluster.run_query("private_items", 0).is_ok());
    cluster.upstream = UpstreamScenario::NoWriter;
    cluster.network.suspended_duration = Duration::from_secs(45);
    assert_eq!(cluster.run_query("private_items", 0).unwrap_err().code, "unavailable");
    cluster.upstream = UpstreamScenario::Reached;
    cluster.run_for_ms(300);
    assert!(matches!(cluster.clients[client].staleness_changes[..], [Some(_), .., None]));
    assert!(cluster.run_query("private_items", 0).is_ok());
}

#[test]
fn report_a_resume_or_first_result_that_waits() {
    let mut cluster = Cluster::start();
    let [resuming, active] = [0, 1].map(|list_id| cluster.add_client(&[("items", list_id)]));
    let active_suspending = cluster.add_suspending_client(&[("items", 1)]);
    cluster.disconnect_client(resuming);
    cluster.engines.iter_mut().for_each(|engine| _ = engine.fetch_durations.insert(0, Duration::from_secs(5)));
    cluster.commit_change(0);
    cluster.connect_client(resuming);
    let stale_clients =
        [resuming, active, cluster.add_client(&[("items", 0)]), cluster.add_suspending_client(&[("items", 0)])];
    for client in [active, active_suspending] {
        cluster.subscribe_views(client, &[("items", 0)]);
    }
    cluster.run_for_ms(2300);
    for client in stale_clients {
        assert_eq!(cluster.clients[client].staleness_changes, [Some(StaleCause::Query)], "client {client}");
    }
    assert_eq!(cluster.clients[active_suspending].suspensions, [(2, StaleCause::Query)]);
    assert_eq!(cluster.gateway.get_status(&cluster.network)["staleness"][0]["connection_count"], 5);

    while cluster.clients[resuming].version.is_none() {
        assert_eq!(cluster.clients[resuming].staleness_changes, [Some(StaleCause::Query)]);
        cluster.run_for_ms(1);
    }
    assert_eq!(cluster.clients[resuming].staleness_changes, [Some(StaleCause::Query), None]);
    cluster.run_for_ms(5500);
    stale_clients.into_iter().chain([active_suspending]).for_each(|client| cluster.assert_current(client));
    assert_eq!(cluster.clients[active_suspending].staleness_changes, []);
    assert_eq!(cluster.gateway.get_status(&cluster.network)["staleness"], json!([]));
}

/// The group's other result has waited since its fetch was answered.
#[test]
fn answer_at_a_recent_version_once_the_slow_subscription_of_a_group_is_removed() {
    let mut cluster = Cluster::start();
    cluster.engines.iter_mut().for_each(|engine| _ = engine.fetch_durations.insert(0, Duration::from_secs(5)));
    let client = cluster.add_client(&[("items", 0), ("items", 1)]);
    let version = cluster.commit_change(1);
    commit_for_ms(&mut cluster, 1, 1500);
    cluster.take_transcript(client);
    cluster.unsubscribe_view(client, 1);
    cluster.run_for_ms(10);
    cluster.assert_current(client);
    let transcript = cluster.take_transcript(client);
    assert!(cluster.clients[client].version > Some(version));
    assert!(
        transcript.contains(r#""type":"subscribed""#) && !transcript.contains(r#""type":"update""#),
        "{transcript}"
    );
}

#[test]
fn count_the_lag_from_before_a_failover() {
    // The failover coincides with a check of the lags in one of the two runs.
    for start_delay_ms in [0, 100] {
        let mut cluster = Cluster::start();
        let client = cluster.add_client(&[("items", 0)]);
        // The standby is not open yet at the failover.
        cluster.engines.iter_mut().for_each(|engine| _ = engine.fetch_durations.insert(0, Duration::from_secs(3)));
        cluster.run_for_ms(1000 + start_delay_ms);
        let engine_index = cluster.find_engine(0);
        cluster.engines[engine_index].is_paused = true;
        commit_for_ms(&mut cluster, 0, 2300);
        assert_eq!(cluster.clients[client].staleness_changes, [Some(StaleCause::Query)], "{start_delay_ms} ms");
        cluster.run_for_ms(3000);
        assert_eq!(cluster.clients[client].staleness_changes, [Some(StaleCause::Query), None]);
        cluster.assert_current(client);
    }
}

#[test]
fn report_a_change_that_the_update_interval_delays() {
    for (min_update_interval_ms, expected_changes) in [(1000, vec![]), (5000, vec![Some(StaleCause::Query)])] {
        let mut cluster = Cluster::start_with_config(GatewayConfig { min_update_interval_ms, ..Default::default() });
        let client = cluster.add_client(&[("items", 0)]);
        commit_for_ms(&mut cluster, 0, 2400);
        assert_eq!(cluster.clients[client].staleness_changes, expected_changes, "{min_update_interval_ms} ms");
        cluster.run_for_ms(3500);
        assert_eq!(cluster.clients[client].staleness_changes.len(), 2 * expected_changes.len());
        cluster.assert_current(client);
    }
}
