//! Open bugs of the gateway. Each test asserts the correct behavior, and is expected to fail.

use crate::harness::{Cluster, Table, UpstreamScenario};

#[test]
#[should_panic(expected = "O17: a resume misses a revocation that was undone while the client was offline")]
fn end_a_subscription_whose_access_was_revoked_and_granted_while_offline() {
    let mut cluster = Cluster::start();
    cluster.commit_rows(Table::Members, 0, &[(1, [0, 0])]);
    let client = cluster.add_client(&[("private_items", 0)]);
    cluster.assert_current(client);
    cluster.disconnect_client(client);
    cluster.commit_rows(Table::Members, 0, &[]);
    cluster.commit_rows(Table::Members, 0, &[(1, [0, 0])]);
    cluster.connect_client(client);
    cluster.run_for_ms(1000);
    assert_eq!(
        cluster.clients[client].errors,
        [(Some(1), "forbidden".to_owned())],
        "O17: a resume misses a revocation that was undone while the client was offline"
    );
}

#[test]
#[should_panic(expected = "T3103: the periodic check marks old rows after more than 2 s")]
fn report_staleness_within_2_s_of_a_stall_at_any_time_between_two_checks() {
    for offset_ms in (0..200).step_by(10) {
        let mut cluster = Cluster::start();
        let client = cluster.add_client(&[("items", 0)]);
        cluster.run_for_ms(offset_ms);
        cluster.upstream = UpstreamScenario::NoWriter;
        cluster.run_for_ms(2010);
        let is_marked = !cluster.clients[client].staleness_changes.is_empty();
        assert!(is_marked, "T3103: the periodic check marks old rows after more than 2 s, at offset_ms {offset_ms}");
    }
}

#[test]
#[should_panic(expected = "K4: whole resets exceed what the link carries in 2 s")]
fn fit_the_resets_for_one_rewound_row_into_the_delivery_limit() {
    const LINK_BYTES_PER_SECOND: usize = 1_000_000;
    let mut cluster = Cluster::start();
    let rows = Vec::from_iter((0..2000).map(|key| (key, [key.into(); 2])));
    let kept_version = cluster.commit_rows(Table::Items, 0, &rows);
    cluster.commit_rows(Table::Items, 0, &rows[1..]);
    let clients = [0; 50].map(|_| cluster.add_client(&[("items", 0)]));
    clients.iter().for_each(|&client| drop(cluster.take_transcript(client)));
    cluster.log.rewind_to(kept_version.position);
    cluster.run_for_ms(2000);
    clients.iter().for_each(|&client| cluster.assert_current(client));
    let sent_bytes: usize = clients.iter().map(|&client| cluster.take_transcript(client).len()).sum();
    assert!(sent_bytes <= 2 * LINK_BYTES_PER_SECOND, "K4: whole resets exceed what the link carries in 2 s");
}

#[test]
#[should_panic(expected = "K14: without suspension, one lagging view delays its whole connection")]
fn update_a_current_view_beside_a_lagging_one_without_suspension() {
    let mut cluster = Cluster::start();
    cluster.commit_rows(Table::Members, 0, &[(1, [0, 0])]);
    let client = cluster.add_client(&[("items", 0), ("is_member", 0)]);
    cluster.assert_current(client);
    cluster.take_transcript(client);
    cluster.log.set_waiting_table(Some(Table::Members));
    cluster.commit_rows(Table::Items, 0, &[(1, [1, 1])]);
    cluster.run_for_ms(2000);
    let is_updated = cluster.take_transcript(client).contains(r#""type":"update""#);
    assert!(is_updated, "K14: without suspension, one lagging view delays its whole connection");
}

#[test]
#[should_panic(expected = "N302: with suspension, the third slow failure follows a later update")]
fn report_a_slowly_repeated_failure_before_a_later_update() {
    let is_error_late = crate::failures::is_error_after_recovery(true, "query_failed", 3000, 6500);
    assert!(!is_error_late, "N302: with suspension, the third slow failure follows a later update");
}

#[test]
#[should_panic(expected = "N654: without suspension, the retry of a slow failure delays its whole connection")]
fn update_a_view_during_the_retry_of_a_slow_failure_without_suspension() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 1)]);
    crate::failures::configure_fetches(&mut cluster, 0, 4000, Some("result_too_large"));
    cluster.subscribe_views(client, &[("items", 0)]);
    crate::staleness::commit_for_ms(&mut cluster, 1, 5000);
    let version = cluster.commit_change(1);
    cluster.run_for_ms(2000);
    assert!(
        cluster.clients[client].version >= Some(version),
        "N654: without suspension, the retry of a slow failure delays its whole connection"
    );
}

#[test]
#[should_panic(expected = "K5: the resumes of all tabs exceed what the link carries in 10 s")]
fn fit_the_resumes_of_unchanged_results_into_the_recovery_limit() {
    const CLIENT_COUNT: usize = 50;
    /// The same share per client as 3 Mbit/s for 5,000.
    const LINK_BYTES_PER_SECOND: usize = 75 * CLIENT_COUNT;
    let mut cluster = Cluster::start();
    let views = Vec::from_iter((0..5).map(|list_id| ("items", list_id)));
    let clients = [0; CLIENT_COUNT].map(|_| cluster.add_client(&views));
    for client in clients {
        cluster.take_transcript(client);
        cluster.disconnect_client(client);
        cluster.connect_client(client);
    }
    cluster.run_for_ms(100);
    clients.iter().for_each(|&client| cluster.assert_current(client));
    let sent_bytes: usize = cluster.clients.iter().flat_map(|client| &client.messages).map(String::len).sum();
    assert!(
        sent_bytes <= 10 * LINK_BYTES_PER_SECOND,
        "K5: the resumes of all tabs exceed what the link carries in 10 s"
    );
}
