//! Exercises the API over real sockets, with one primary and one log server on loopback.

mod support;

use std::time::{Duration, Instant};

use futures_util::{SinkExt, StreamExt};
use livejoin_cluster::{Environment, LinkId, Node};
use reqwest::RequestBuilder;
use serde_json::{Value, json};
use support::{CONFIG_TOML, QUERIES_SQL, SCHEMA_SQL, SECRET, Socket, TestPrimary};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::Message;

async fn post_json(primary: &TestPrimary, path: &str, body: Value) -> (u16, Value) {
    send_request(primary.create_post(path).bearer_auth(SECRET).json(&body)).await
}

/// Returns the status, and the version or the error code.
async fn send_request(request: RequestBuilder) -> (u16, Value) {
    let response = request.send().await.unwrap();
    let (status, body) = (response.status().as_u16(), response.json::<Value>().await.unwrap());
    (status, if status == 200 { body["version"].clone() } else { body["error"]["code"].clone() })
}

async fn receive_json(socket: &mut Socket) -> Value {
    serde_json::from_str(socket.next().await.unwrap().unwrap().to_text().unwrap()).unwrap()
}

fn create_insert(id: u64) -> Value {
    json!({"operations": [{"op": "insert", "table": "notes", "row": {"id": id, "team_id": 1}}]})
}

#[tokio::test]
async fn answer_each_endpoint() {
    let primary = TestPrimary::start(1, "").await;
    for _ in 0..2 {
        let request = primary.create_post("transactions").bearer_auth(SECRET).header("Idempotency-Key", "a");
        assert_eq!(send_request(request.json(&create_insert(1))).await, (200, json!([1, 1])));
    }
    let create_deploy = |queries| json!({"schema": SCHEMA_SQL, "queries": queries, "configuration": CONFIG_TOML});
    let load = json!({"table": "notes", "columns": ["id"], "rows": [[2], [3]]});
    for (path, body, expected) in [
        ("transactions", create_insert(1), (409, json!("duplicate_key"))),
        ("transactions", json!("text"), (400, json!("malformed_request"))),
        ("load", load.clone(), (200, json!([1, 2]))),
        ("load", json!({"table": "notes", "columns": ["id"], "rows": [[4, 5]]}), (400, json!("malformed_request"))),
        ("admin/rewind", json!({"timeline": 1, "position": 1}), (200, json!([2, 1]))),
        ("admin/rewind", json!({"timeline": 1, "position": 1}), (409, json!("timeline_not_current"))),
        ("load", load, (200, json!([2, 2]))),
        ("admin/deploy", create_deploy("SELECT"), (400, json!("invalid_application"))),
        ("admin/deploy", create_deploy(QUERIES_SQL), (200, json!([2, 3]))),
        ("admin/failover", json!({"lagg": 1}), (400, json!("malformed_request"))),
    ] {
        assert_eq!(post_json(&primary, path, body).await, expected, "{path}");
    }
    let status = primary.client.get(format!("http://{}/v1/status", primary.address)).bearer_auth(SECRET).send().await;
    assert_eq!(status.unwrap().json::<Value>().await.unwrap(), json!({"version": [2, 3], "forks": [[2, 1]]}));
    assert_eq!(request_failover(&primary, "a", 1).await, (200, json!([3, 2])));
    assert_eq!(post_json(&primary, "transactions", create_insert(9)).await, (503, json!("unavailable")));
}

#[tokio::test]
async fn refuse_a_wrong_token_and_an_oversized_request() {
    let primary = TestPrimary::start(1, "").await;
    for path in ["transactions", "load", "admin/deploy", "admin/rewind", "admin/failover"] {
        for request in [primary.create_post(path), primary.create_post(path).bearer_auth("wrong")] {
            assert_eq!(send_request(request).await, (401, json!("unauthorized")), "{path}");
        }
    }
    // The declared length is refused before any of the body is sent.
    let mut stream = TcpStream::connect(&primary.address).await.unwrap();
    let head = format!("POST /v1/load HTTP/1.1\r\nAuthorization: Bearer {SECRET}\r\nContent-Length: 600000000\r\n\r\n");
    stream.write_all(head.as_bytes()).await.unwrap();
    let mut status_line = [0; 12];
    stream.read_exact(&mut status_line).await.unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 413");
}

#[tokio::test]
async fn refuse_an_oversized_message_with_status_413() {
    let primary = TestPrimary::start(1, "").await;
    let mut socket = primary.open_stream("").await;
    // The header of a masked text frame with a 64-bit length.
    let header = [&[0x81, 0xff][..], &600_000_000_u64.to_be_bytes(), &[0; 4]].concat();
    socket.get_mut().write_all(&header).await.unwrap();
    let result = &receive_json(&mut socket).await["results"][0];
    assert_eq!([&result["status"], &result["error"]["code"]], [&json!(413), &json!("too_large")]);
}

#[tokio::test]
async fn commit_a_large_body_without_a_declared_length() {
    let primary = TestPrimary::start(1, "").await;
    let body = format!("{}{}", " ".repeat(20 << 20), create_insert(1));
    let request = format!(
        "POST /v1/transactions HTTP/1.1\r\nAuthorization: Bearer {SECRET}\r\nTransfer-Encoding: chunked\r\n\r\n\
         {:x}\r\n{body}\r\n0\r\n\r\n",
        body.len()
    );
    let mut stream = TcpStream::connect(&primary.address).await.unwrap();
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut status_line = [0; 12];
    stream.read_exact(&mut status_line).await.unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 200");
}

#[tokio::test]
async fn answer_pipelined_transactions_in_order_until_a_rewind() {
    let primary = TestPrimary::start(1, "").await;
    let mut socket = primary.open_stream("?timeline=1").await;
    let first_message = format!("{}\n{}\n\nnot JSON\n", create_insert(1), create_insert(1));
    socket.send(Message::text(first_message)).await.unwrap();
    for id in 2..200 {
        socket.send(Message::text(create_insert(id).to_string())).await.unwrap();
    }
    let results = &receive_json(&mut socket).await["results"];
    assert_eq!([&results[0], &results[1]["status"], &results[2]["status"]], [&json!([1, 1]), &json!(409), &json!(400)]);
    for id in 2..200 {
        assert_eq!(receive_json(&mut socket).await, json!({"first_index": id + 1, "results": [[1, id]]}));
    }

    assert_eq!(post_json(&primary, "admin/rewind", json!({"timeline": 1, "position": 0})).await.0, 200);
    socket.send(Message::text(create_insert(1).to_string())).await.unwrap();
    assert_eq!(receive_json(&mut socket).await["results"][0]["error"]["code"], "timeline_not_current");
    assert!(socket.next().await.unwrap().unwrap().is_close());
}

/// Repeats the request while the primary is unavailable.
/// An empty `key` is omitted.
async fn request_failover(primary: &TestPrimary, key: &str, lag: u64) -> (u16, Value) {
    loop {
        let request = primary.create_post("admin/failover").bearer_auth(SECRET);
        let request = if key.is_empty() { request } else { request.header("Idempotency-Key", key) };
        match send_request(request.json(&json!({"lag": lag}))).await {
            (503, _) => tokio::time::sleep(Duration::from_millis(20)).await,
            answer => return answer,
        }
    }
}

#[tokio::test]
async fn discard_commits_once_for_a_repeated_failover() {
    let primary = TestPrimary::start(1, "").await;
    for id in 0..5 {
        assert_eq!(post_json(&primary, "transactions", create_insert(id)).await.0, 200);
    }
    assert_eq!(request_failover(&primary, "a", 2).await, (200, json!([2, 3])));
    assert_eq!(request_failover(&primary, "a", 2).await, (200, json!([2, 3])));
    assert_eq!(request_failover(&primary, "a", 1).await, (409, json!("idempotency_key_reused")));
    assert_eq!(request_failover(&primary, "b", 1).await, (200, json!([3, 2])));
    assert_eq!(request_failover(&primary, "a", 2).await, (200, json!([2, 3])));
}

#[tokio::test]
async fn require_an_idempotency_key_for_a_failover_with_a_lag() {
    let primary = TestPrimary::start(1, "").await;
    assert_eq!(post_json(&primary, "transactions", create_insert(1)).await, (200, json!([1, 1])));
    assert_eq!(request_failover(&primary, "", 1).await, (400, json!("malformed_request")));
    assert_eq!(request_failover(&primary, "", 0).await, (200, json!([1, 1])));
}

/// Returns once the primary reads the body, which never ends.
async fn start_upload(primary: &TestPrimary, length_header: &str) -> TcpStream {
    let mut stream = TcpStream::connect(&primary.address).await.unwrap();
    let head = format!(
        "POST /v1/load HTTP/1.1\r\nAuthorization: Bearer {SECRET}\r\n{length_header}\r\nExpect: 100-continue\r\n\r\n"
    );
    stream.write_all(head.as_bytes()).await.unwrap();
    let mut response = [0; 25];
    stream.read_exact(&mut response).await.unwrap();
    assert_eq!(&response, b"HTTP/1.1 100 Continue\r\n\r\n");
    stream
}

#[tokio::test]
async fn commit_beside_stalled_uploads_and_end_them() {
    let primary = TestPrimary::start(1, "").await;
    let check_uploads = async {
        let mut streams = Vec::new();
        for length_header in ["Transfer-Encoding: chunked", "Content-Length: 16000000"].repeat(40) {
            streams.push(start_upload(&primary, length_header).await);
        }
        assert_eq!(post_json(&primary, "transactions", create_insert(1)).await.0, 200);
        let mut status_line = [0; 12];
        streams[0].read_exact(&mut status_line).await.unwrap();
        assert_eq!(&status_line, b"HTTP/1.1 503");
    };
    tokio::time::timeout(Duration::from_secs(40), check_uploads).await.unwrap();
}

/// A ready gateway that never reads a deploy.
struct OutdatedGateway;

impl Node for OutdatedGateway {
    fn handle_message(&mut self, _: &mut dyn Environment, _: LinkId, _: livejoin_protocol::Message) {}

    fn handle_link_closed(&mut self, _: &mut dyn Environment, _: LinkId) {}

    fn poll(&mut self, environment: &mut dyn Environment) -> Instant {
        environment.get_time() + Duration::from_secs(3600)
    }

    fn is_ready(&self) -> bool {
        true
    }

    fn get_status(&self, _: &dyn Environment) -> Value {
        json!({"version": [1, 0]})
    }
}

async fn has_ready_gateway(primary: &TestPrimary) -> bool {
    let request = primary.client.get(format!("http://{}/v1/cluster", primary.address)).bearer_auth(SECRET);
    let snapshot: Value = request.send().await.unwrap().json().await.unwrap();
    snapshot["nodes"].as_array().unwrap().iter().any(|node| node["role"] == "gateway" && node["state"] == "ready")
}

#[tokio::test]
async fn delay_the_reply_to_a_deploy_while_a_ready_gateway_lacks_it() {
    let primary = TestPrimary::start(1, "").await;
    primary.start_gateway(OutdatedGateway);
    let deadline = Instant::now() + Duration::from_secs(60);
    while !has_ready_gateway(&primary).await {
        assert!(Instant::now() < deadline, "the primary reports no ready gateway");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let deploy = json!({"schema": SCHEMA_SQL, "queries": QUERIES_SQL, "configuration": CONFIG_TOML});
    let started_at = Instant::now();
    assert_eq!(post_json(&primary, "admin/deploy", deploy).await, (200, json!([1, 1])));
    let duration = started_at.elapsed();
    // On a host that stalls, the gateway can miss a report, which rightly ends the wait.
    assert!(
        duration >= Duration::from_secs(5) || !has_ready_gateway(&primary).await,
        "T1501: the primary replies after {duration:?}, although a ready gateway lacks the deploy"
    );
}
