//! A run-time error ends a subscription only if its version is one that the subscription has to pass.

use std::time::Duration;

use livejoin_progress::Version;
use livejoin_protocol::client::{ClientMessage, LogVersion, StaleCause};
use livejoin_protocol::view::EndCause;

use crate::harness::{Cluster, Table};
use crate::staleness::commit_for_ms;

fn fail_view(cluster: &mut Cluster, version: Version) {
    cluster.end_views("items", 0, EndCause::Failed { version, code: "query_failed".into(), message: String::new() });
    cluster.run_for_ms(5);
}

#[test]
fn ignore_a_failure_below_the_version_of_a_connection_or_resume_token() {
    let mut cluster = Cluster::start();
    let failed_version = cluster.commit_change(1);
    cluster.commit_change(1);
    let [resuming, connected] = [0, 1].map(|list_id| cluster.add_client(&[("items", list_id)]));
    cluster.disconnect_client(resuming);
    cluster.engines.iter_mut().for_each(|engine| _ = engine.stalled_lists.insert(0, 0));
    let earlier = cluster.add_client(&[("items", 0)]);
    cluster.connect_client(resuming);
    cluster.subscribe_views(connected, &[("items", 0)]);
    cluster.run_for_ms(5);
    fail_view(&mut cluster, failed_version);
    cluster.clear_stalls();
    cluster.run_for_ms(5);
    assert_eq!([earlier, resuming, connected].map(|client| cluster.clients[client].errors.len()), [1, 0, 0]);
    [resuming, connected].into_iter().for_each(|client| cluster.assert_current(client));
}

/// Has the gateway adopt two deploys, between which `table` waits, or only their last context. Returns a version between them.
fn pass_table_wait(cluster: &mut Cluster, table: Table, is_context_merged: bool) -> Version {
    cluster.log.set_waiting_table(Some(table));
    let inexact_version = cluster.commit_change(1);
    cluster.run_for_ms(if is_context_merged { 0 } else { 5 });
    cluster.stall_list(0);
    cluster.log.set_waiting_table(None);
    cluster.run_for_ms(5);
    inexact_version
}

#[test]
fn ignore_a_failure_at_a_version_at_which_its_table_waits() {
    for is_context_merged in [false, true] {
        let mut cluster = Cluster::start();
        let client = cluster.add_client(&[("items", 0)]);
        let inexact_version = pass_table_wait(&mut cluster, Table::Items, is_context_merged);
        fail_view(&mut cluster, inexact_version);
        cluster.clear_stalls();
        cluster.commit_change(0);
        cluster.run_for_ms(100);
        assert_eq!(cluster.clients[client].errors, [], "merged: {is_context_merged}");
        cluster.assert_current(client);
    }
}

#[test]
fn ignore_a_denial_at_a_version_at_which_the_table_of_the_guard_waits() {
    for keeps_access in [true, false] {
        let mut cluster = Cluster::start();
        cluster.commit_rows(Table::Members, 0, &[(1, [0, 0])]);
        let client = cluster.add_client(&[("private_items", 0)]);
        cluster.log.set_waiting_table(Some(Table::Members));
        cluster.commit_rows(Table::Members, 0, &[]);
        cluster.commit_rows(Table::Members, 0, if keeps_access { &[(1, [0, 0])] } else { &[] });
        cluster.log.set_waiting_table(None);
        cluster.commit_change(0);
        cluster.run_for_ms(100);
        assert_eq!(cluster.clients[client].errors.is_empty(), keeps_access);
        cluster.assert_current(client);
    }
}

#[test]
fn ignore_an_unsent_failure_that_a_rewind_discarded() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 0)]);
    cluster.set_blocked(client, true);
    let kept_version = cluster.commit_change(0);
    cluster.run_for_ms(5);
    let failed_version = cluster.commit_change(0);
    fail_view(&mut cluster, failed_version);
    cluster.log.rewind_to(kept_version.position);
    cluster.commit_change(0);
    cluster.run_for_ms(5);
    cluster.set_blocked(client, false);
    cluster.run_for_ms(5);
    assert_eq!(cluster.clients[client].errors, []);
    cluster.assert_current(client);
}

#[test]
fn report_a_failure_at_its_version_after_a_late_describe() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 0)]);
    let previous = Some(LogVersion { log_tag: cluster.log.tag, version: Version::new(1, 1_000_000_000) });
    cluster.send_message(client, ClientMessage::Describe { previous });
    let failed_version = cluster.commit_change(0);
    fail_view(&mut cluster, failed_version);
    assert_eq!(cluster.clients[client].errors.len(), 1);
    assert!(cluster.clients[client].version <= Some(failed_version));
}

#[test]
fn ignore_a_failure_below_the_token_of_a_suspended_resume() {
    let mut cluster = Cluster::start();
    let failed_version = cluster.commit_change(1);
    cluster.commit_change(1);
    let client = cluster.add_suspending_client(&[("items", 0)]);
    cluster.disconnect_client(client);
    cluster.engines.iter_mut().for_each(|engine| _ = engine.stalled_lists.insert(0, 0));
    cluster.add_client(&[("items", 0)]);
    cluster.connect_client(client);
    cluster.run_for_ms(2500);
    assert_eq!(cluster.clients[client].suspensions.len(), 1);
    fail_view(&mut cluster, failed_version);
    cluster.clear_stalls();
    cluster.run_for_ms(500);
    assert_eq!(cluster.clients[client].errors, []);
    cluster.assert_current(client);
}

/// Subscribes to list 0 beside the active list 1, and returns the client and the version at which the engine starts it.
fn subscribe_to_stalled_list(cluster: &mut Cluster) -> (usize, Version) {
    let client = cluster.add_client(&[("items", 1)]);
    cluster.engines.iter_mut().for_each(|engine| _ = engine.stalled_lists.insert(0, 0));
    // Only a view that has been answered can be ended in the model engine.
    cluster.add_client(&[("items", 0)]);
    let version = cluster.commit_change(1);
    cluster.run_for_ms(100);
    cluster.subscribe_views(client, &[("items", 0)]);
    cluster.run_for_ms(5);
    (client, version)
}

#[test]
fn ignore_the_failure_of_a_first_result_that_the_connection_has_passed() {
    let mut cluster = Cluster::start();
    let (client, failed_version) = subscribe_to_stalled_list(&mut cluster);
    cluster.commit_change(1);
    cluster.run_for_ms(100);
    fail_view(&mut cluster, failed_version);
    cluster.clear_stalls();
    cluster.run_for_ms(100);
    assert_eq!(cluster.clients[client].errors, []);
    cluster.assert_current(client);
}

#[test]
fn ignore_a_failure_below_the_other_first_results_of_its_subscribe() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 1)]);
    cluster.engines.iter_mut().for_each(|engine| _ = engine.fetch_durations.insert(2, Duration::from_millis(300)));
    let failed_version = cluster.commit_change(3);
    cluster.subscribe_views(client, &[("items", 0), ("items", 2)]);
    cluster.run_for_ms(5);
    fail_view(&mut cluster, failed_version);
    cluster.commit_rows(Table::Items, 0, &[]);
    cluster.run_for_ms(400);
    assert_eq!(cluster.clients[client].errors, []);
    cluster.assert_current(client);
}

/// Returns the version of a failure that arrives `delay_ms` after its refetch, and the connection's version at its error.
fn fail_first_result_twice(delay_ms: u64) -> (Version, Version) {
    let mut cluster = Cluster::start();
    let (client, failed_version) = subscribe_to_stalled_list(&mut cluster);
    let refetch_version = cluster.commit_change(1);
    cluster.run_for_ms(100);
    fail_view(&mut cluster, failed_version);
    cluster.commit_change(1);
    cluster.run_for_ms(delay_ms);
    cluster.network.links.values_mut().for_each(|link| link.fail_fetches(refetch_version));
    cluster.run_for_ms(5);
    assert_eq!(cluster.clients[client].errors, [(Some(2), "query_failed".to_owned())]);
    let transcript = cluster.take_transcript(client);
    let messages = transcript.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
    let earlier_messages = messages.take_while(|message| message["type"] != "error");
    let versions = earlier_messages.filter_map(|message| serde_json::from_value(message["version"].clone()).ok());
    cluster.run_for_ms(100);
    cluster.assert_current(client);
    (refetch_version, versions.last().unwrap())
}

#[test]
fn report_a_repeated_failure_before_a_later_update() {
    let (failed_version, connection_version) = fail_first_result_twice(300);
    assert_eq!(connection_version, failed_version);
}

/// Makes the fetches of `list_id` take `duration_ms`, and fail with `code` if there is one.
pub fn configure_fetches(cluster: &mut Cluster, list_id: i64, duration_ms: u64, code: Option<&'static str>) {
    for engine in &mut cluster.engines {
        engine.fetch_durations.insert(list_id, Duration::from_millis(duration_ms));
        engine.failure_codes.remove(&list_id);
        engine.failure_codes.extend(code.map(|code| (list_id, code)));
    }
}

/// Subscribes on a busy connection to a list whose fetches take `duration_ms`, and fail if they start within `failure_ms`.
/// Returns whether an error has followed an update from after that time.
pub fn is_error_after_recovery(
    accepts_suspension: bool,
    code: &'static str,
    duration_ms: u64,
    failure_ms: u64,
) -> bool {
    let mut cluster = Cluster::start();
    let add_client = if accepts_suspension { Cluster::add_suspending_client } else { Cluster::add_client };
    let client = add_client(&mut cluster, &[("items", 1)]);
    configure_fetches(&mut cluster, 0, duration_ms, Some(code));
    cluster.subscribe_views(client, &[("items", 0)]);
    commit_for_ms(&mut cluster, 1, failure_ms);
    let last_failing_version = cluster.log.get_head().version;
    configure_fetches(&mut cluster, 0, duration_ms, None);
    cluster.commit_change(1);
    let mut version_before_error = None;
    for _ in 0..2 * duration_ms / 100 + 2 {
        if cluster.clients[client].errors.is_empty() {
            version_before_error = cluster.clients[client].version;
        }
        commit_for_ms(&mut cluster, 1, 100);
    }
    cluster.assert_current(client);
    !cluster.clients[client].errors.is_empty() && version_before_error > Some(last_failing_version)
}

#[test]
fn report_no_slow_failure_after_an_update_at_which_the_query_succeeds() {
    for (accepts_suspension, duration_ms) in [(false, 300), (false, 1000), (false, 4000), (true, 300), (true, 1400)] {
        for code in ["query_failed", "result_too_large"] {
            for failure_ms in [0, 1, 2, 3].map(|attempt_count| attempt_count * duration_ms + 100) {
                assert!(
                    !is_error_after_recovery(accepts_suspension, code, duration_ms, failure_ms),
                    "{code} for {failure_ms} ms, fetches of {duration_ms} ms, suspension: {accepts_suspension}"
                );
            }
        }
    }
}

#[test]
fn report_several_queries_that_always_fail_slowly_on_a_busy_connection() {
    let mut cluster = Cluster::start();
    let clients = [cluster.add_client(&[("items", 1)]), cluster.add_suspending_client(&[("items", 1)])];
    configure_fetches(&mut cluster, 0, 3000, Some("query_failed"));
    configure_fetches(&mut cluster, 2, 2200, Some("result_too_large"));
    clients.into_iter().for_each(|client| cluster.subscribe_views(client, &[("items", 0), ("items", 2)]));
    for _ in 0..12 {
        commit_for_ms(&mut cluster, 1, 1000);
        clients.into_iter().for_each(|client| cluster.subscribe_views(client, &[("items", 3)]));
    }
    commit_for_ms(&mut cluster, 1, 1000);
    assert_eq!(clients.map(|client| cluster.clients[client].errors.len()), [2, 2]);
    clients.into_iter().for_each(|client| cluster.assert_current(client));
    assert_eq!(cluster.clients[clients[0]].staleness_changes, [Some(StaleCause::Query), None]);
    assert_eq!(cluster.clients[clients[1]].staleness_changes, []);
}

#[test]
fn evaluate_a_failing_query_once_on_a_quiet_connection() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 1)]);
    configure_fetches(&mut cluster, 0, 1000, Some("result_too_large"));
    cluster.subscribe_views(client, &[("items", 0)]);
    cluster.run_for_ms(1100);
    assert_eq!(cluster.clients[client].errors, [(Some(2), "result_too_large".to_owned())]);
}
