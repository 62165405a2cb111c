//! A run-time error ends a subscription only if its version is one that the subscription has to pass.

use livejoin_progress::Version;
use livejoin_protocol::client::{ClientMessage, LogVersion};
use livejoin_protocol::view::EndCause;

use crate::harness::Cluster;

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
