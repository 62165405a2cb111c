use serde_json::{Value, json};

use super::{ClientState, ProtocolError};

/// Returns a client whose subscription 1 holds the ordered rows a, b and c at version [1, 5].
fn create_subscribed_client() -> ClientState<Value> {
    let mut client = ClientState::default();
    client.add_subscription("board".into(), serde_json::value::to_raw_value(&json!({})).unwrap(), ());
    client.take_requests(|_| {});
    let result = json!({
        "id": 1, "handle": "h1", "columns": [{"name": "id", "type": "bigint"}], "ordered": true,
        "insert": {"a": [1], "b": [2], "c": [3]}, "index": {"a": 0, "b": 1, "c": 2},
    });
    apply_message(&mut client, "subscribed", 5, result).unwrap();
    client
}

fn apply_message(
    client: &mut ClientState<Value>,
    kind: &str,
    position: u64,
    result: Value,
) -> Result<(), ProtocolError> {
    let message = json!({"type": kind, "version": [1, position], "results": [result]});
    client.handle_message(message.to_string().as_bytes()).map(drop)
}

#[test]
fn apply_inserts_updates_deletes_and_moves() {
    let mut client = create_subscribed_client();
    let change =
        json!({"id": 1, "delete": ["b"], "insert": {"d": [4]}, "update": {"a": {"id": 9}}, "index": {"a": 2, "d": 0}});
    apply_message(&mut client, "update", 6, change).unwrap();
    assert_eq!(client.list_subscriptions()[0].result.get_cells(), [4, 3, 9]);
}

#[test]
fn reject_each_protocol_violation() {
    let cases = [
        ("update", 5, json!({"id": 1}), "follows [1, 5]"),
        ("update", 6, json!({"id": 2}), "never requested"),
        ("update", 6, json!({"id": 1, "insert": {"a": [1]}, "index": {"a": 0}}), "already held"),
        ("update", 6, json!({"id": 1, "delete": ["x"]}), "not held"),
        ("update", 6, json!({"id": 1, "delete": ["a"], "update": {"a": {"id": 1}}}), "appears twice"),
        ("update", 6, json!({"id": 1, "insert": {"d": [4]}}), "has no index"),
        ("update", 6, json!({"id": 1, "insert": {"d": [4, 5]}, "index": {"d": 0}}), "2 values for 1 columns"),
        ("update", 6, json!({"id": 1, "index": {"a": 3}}), "index 3"),
        ("update", 6, json!({"id": 1, "index": {"a": 1, "b": 1}}), "index 1"),
        ("update", 6, json!({"id": 1, "update": {"a": {"name": 1}}}), "does not exist"),
        ("subscribed", 6, json!({"id": 1, "handle": "h"}), "on a connection at [1, 5]"),
        ("subscribed", 5, json!({"id": 1, "handle": "h"}), "second `subscribed`"),
    ];
    for (kind, position, result, expected_text) in cases {
        let error = apply_message(&mut create_subscribed_client(), kind, position, result).unwrap_err().to_string();
        assert!(error.contains(expected_text), "expected {expected_text:?} in {error:?}");
    }
}

#[test]
fn resume_with_the_newest_handle_and_version() {
    let mut client = create_subscribed_client();
    apply_message(&mut client, "update", 8, json!({"id": 1, "handle": "h2", "delete": ["a"]})).unwrap();
    client.handle_disconnect();
    let mut requests = Vec::new();
    client.take_requests(|text| requests.push(serde_json::from_str::<Value>(text).unwrap()));
    assert_eq!(requests[0]["subscriptions"][0]["resume"], json!({"handle": "h2", "version": [1, 8]}));
    let stale_answer = json!({"id": 1, "handle": "h1", "resumed": true});
    let error = apply_message(&mut client, "subscribed", 7, stale_answer).unwrap_err();
    assert!(matches!(error, ProtocolError::ResumeNotIncreasing { .. }));
}
