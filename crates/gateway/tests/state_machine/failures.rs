//! A run-time error ends a subscription only if its version is one that the subscription has to pass.

use std::time::Duration;

use livejoin_progress::Version;
use livejoin_protocol::client::{ClientMessage, LogVersion};
use livejoin_protocol::view::EndCause;

use crate::harness::{Cluster, Table};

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
pub fn fail_first_result_twice(delay_ms: u64) -> (Version, Version) {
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
