//! The `describe` message.

use livejoin_gateway::Termination;
use livejoin_progress::Version;
use livejoin_protocol::client::{ClientMessage, LogVersion, SubscriptionRequest};

use crate::harness::{Cluster, QUERIES, sign_token};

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

#[test]
fn keep_the_previous_version_beside_an_unusable_token() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 0)]);
    cluster.disconnect_client(client);
    cluster.stall_list(0);
    let (version, log_tag) = (cluster.commit_change(0), cluster.log.tag);
    let token = cluster.clients[client].subscriptions.get_mut(&1).unwrap().resume.as_mut().unwrap();
    (token.handle, token.version) = ("malformed".into(), version);
    cluster.take_transcript(client);
    cluster.connect_client(client);
    cluster.send_message(client, ClientMessage::Describe { previous: Some(LogVersion { log_tag, version }) });
    cluster.run_for_ms(200);
    assert!(!cluster.take_transcript(client).contains("subscribed"));
}

#[test]
fn keep_the_previous_version_after_the_entry_with_its_token_is_removed() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 0)]);
    let mut resumed = cluster.clients[client].subscriptions[&1].create_request(1);
    cluster.stall_list(0);
    let (version, log_tag) = (cluster.commit_change(0), cluster.log.tag);
    resumed.resume.as_mut().unwrap().version = version;
    let fresh = SubscriptionRequest { id: 2, resume: None, ..resumed.clone() };

    let client = cluster.add_client(&[]);
    cluster.send_message(client, ClientMessage::Describe { previous: Some(LogVersion { log_tag, version }) });
    cluster.send_message(client, ClientMessage::Subscribe { subscriptions: vec![resumed, fresh] });
    cluster.send_message(client, ClientMessage::Unsubscribe { ids: vec![1] });
    cluster.run_for_ms(200);
    assert!(!cluster.take_transcript(client).contains("subscribed"));
}

#[test]
fn answer_no_sync_below_the_version_of_the_previous_connection() {
    let mut cluster = Cluster::start();
    let (version, log_tag) = (cluster.commit_change(0), cluster.log.tag);
    let previous = LogVersion { log_tag, version: Version::new(version.timeline + 1, version.position - 1) };
    let client = cluster.add_client(&[]);
    cluster.send_message(client, ClientMessage::Describe { previous: Some(previous) });
    cluster.send_message(client, ClientMessage::Sync { version });
    cluster.run_for_ms(200);
    assert!(!cluster.take_transcript(client).contains("update"));
    cluster.log.rewind_to(previous.version.position);
    cluster.run_for_ms(200);
    assert!(cluster.take_transcript(client).contains("rewound"));
}

#[test]
fn answer_no_one_shot_query_below_its_previous_version() {
    let mut cluster = Cluster::start();
    cluster.stall_list(0);
    let previous = LogVersion { log_tag: cluster.log.tag, version: cluster.commit_change(0) };
    let request = serde_json::json!({"query": "items", "params": {"list_id": 0}, "previous": previous});
    assert_eq!(cluster.run_request(request.clone()).unwrap_err().code, "unavailable");
    cluster.clear_stalls();
    cluster.log.rewind_to(previous.version.position - 1);
    assert_eq!(cluster.run_request(request).unwrap()["version"][0], previous.version.timeline + 1);
}

#[test]
fn answer_a_one_shot_query_at_the_higher_of_its_minimum_and_previous_versions() {
    for is_previous_higher in [true, false] {
        let mut cluster = Cluster::start();
        let lower = cluster.commit_change(0);
        cluster.run_for_ms(200);
        cluster.stall_list(0);
        let higher = cluster.commit_change(0);
        let (version, minimum_version) = if is_previous_higher { (higher, lower) } else { (lower, higher) };
        let previous = LogVersion { log_tag: cluster.log.tag, version };
        let request = serde_json::json!({
            "query": "items", "params": {"list_id": 0}, "previous": previous, "minimum_version": minimum_version
        });
        assert_eq!(cluster.run_request(request.clone()).unwrap_err().code, "unavailable");
        cluster.clear_stalls();
        assert_eq!(cluster.run_request(request).unwrap()["version"][1], higher.position);
    }
}

#[test]
fn bind_a_one_shot_query_to_the_application_of_its_version() {
    let renamed_queries = QUERIES.replace("name: items\n", "name: new_items\n");
    let cases = [("new_items", vec![&*renamed_queries]), ("items", vec![&*renamed_queries, QUERIES])];
    for (query_name, deploys) in cases {
        for is_previous in [true, false] {
            let mut cluster = Cluster::start();
            let version = Version::new(1, cluster.log.get_head().version.position + 10 * deploys.len() as u64);
            let mut request = serde_json::json!({"query": query_name, "params": {"list_id": 0}});
            if is_previous {
                request["previous"] = serde_json::json!(LogVersion { log_tag: cluster.log.tag, version });
            } else {
                request["minimum_version"] = serde_json::json!(version);
            }
            let request = serde_json::from_str(&request.to_string()).unwrap();
            let token = sign_token(serde_json::json!({"exp": 3600}));
            let id = cluster.call_gateway(|gateway, network| gateway.start_query(network, &token, request)).unwrap();
            for queries in &deploys {
                cluster.run_for_ms(200);
                cluster.log.deploy_queries(queries);
            }
            cluster.run_for_ms(200);
            let outcome = cluster.gateway.get_transport_mut().terminations.remove(&id);
            assert!(matches!(outcome, Some(Termination::Answered(_))), "{query_name}: {outcome:?}");
        }
    }
}

#[test]
fn announce_a_deploy_before_the_errors_that_it_causes() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("my_items", 0)]);
    cluster.send_message(client, ClientMessage::Describe { previous: None });
    cluster.take_transcript(client);
    cluster.log.deploy_queries(&QUERIES.replace("my_items", "own_items"));
    cluster.run_for_ms(5);
    let transcript = cluster.take_transcript(client);
    assert!(transcript.starts_with("{\"type\":\"deployed\"}\n{\"type\":\"error\""), "{transcript}");
    cluster.log.deploy_queries(QUERIES);
    cluster.run_for_ms(5);
    assert_eq!(cluster.take_transcript(client), "{\"type\":\"deployed\"}\n");
}
