//! The `describe` message.

use livejoin_progress::Version;
use livejoin_protocol::client::{ClientMessage, LogVersion};

use crate::harness::Cluster;

fn subscribe_after_version(cluster: &mut Cluster, log_tag: u32, version: Version) -> usize {
    let client = cluster.add_client(&[]);
    cluster.send_message(client, ClientMessage::Describe { previous: Some(LogVersion { log_tag, version }) });
    assert!(cluster.take_transcript(client).contains(r#""max_message_bytes":262144,"max_subscriptions":256"#));
    cluster.subscribe_views(client, &[("items", 0)]);
    cluster.run_for_ms(200);
    client
}

#[test]
fn send_no_first_result_below_the_version_of_the_previous_connection() {
    let mut cluster = Cluster::start();
    cluster.add_client(&[("items", 0)]);
    cluster.stall_list(0);
    let (version, log_tag) = (cluster.commit_change(0), cluster.log.tag);
    let client = subscribe_after_version(&mut cluster, log_tag, version);
    assert!(!cluster.take_transcript(client).contains("subscribed"));
    let client_of_other_log = subscribe_after_version(&mut cluster, log_tag + 1, version);
    assert!(cluster.take_transcript(client_of_other_log).contains("subscribed"));
    cluster.clear_stalls();
    cluster.run_for_ms(200);
    cluster.assert_current(client);
}

#[test]
fn answer_a_client_whose_previous_version_was_discarded() {
    let mut cluster = Cluster::start();
    let (version, log_tag) = (cluster.commit_change(0), cluster.log.tag);
    cluster.log.rewind_to(version.position - 1);
    cluster.run_for_ms(200);
    let client = subscribe_after_version(&mut cluster, log_tag, version);
    cluster.assert_current(client);
}
