//! The gateway's sockets on a real local cluster: HTTP statuses, frame limits, slow readers, TLS and key sets.

mod support;

use std::sync::Arc;
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use livejoin_sql::ApplicationSource;
use rustix::process::Signal;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;

use self::support::{Cluster, SECRET, TIMEOUT, create_http_client};

async fn start_cluster(directory: TempDir, gateway_arguments: &[String]) -> Cluster {
    let source = ApplicationSource {
        schema_sql: "CREATE TABLE notes (id bigint PRIMARY KEY, body text NOT NULL);".to_owned(),
        queries_sql: "-- name: notes\nSELECT id, body FROM notes ORDER BY id DESC;".to_owned(),
        config_toml: None,
    };
    Cluster::start(directory, &source, gateway_arguments).await
}

impl Cluster {
    fn get_gateway_address(&self) -> &str {
        self.get_gateway_url().split_once("://").unwrap().1
    }

    async fn connect_gateway(&self) -> TcpStream {
        TcpStream::connect(self.get_gateway_address()).await.unwrap()
    }

    async fn wait_for_gateway_status(&self, is_expected: impl Fn(&Value) -> bool) {
        let node = self.manifest["nodes"].as_array().unwrap().iter().find(|node| node["role"] == "gateway").unwrap();
        let (client, url) = (create_http_client(), format!("{}/v1/node", node["http_url"].as_str().unwrap()));
        let get_report = async || client.get(&url).bearer_auth(SECRET).send().await?.json::<Value>().await;
        let poll_status = async {
            while !is_expected(&get_report().await.unwrap()["status"]) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(TIMEOUT, poll_status).await.unwrap();
    }

    /// Returns the commit's version.
    async fn commit_operation(&self, operation: Value) -> Value {
        json!(self.commit_operations([operation]).await)
    }

    async fn insert_note(&self, id: u32) -> Value {
        self.commit_operation(json!({"op": "insert", "table": "notes", "row": {"id": id, "body": ""}})).await
    }
}

fn sign_token(header: &Header, key: &EncodingKey) -> String {
    jsonwebtoken::encode(header, &json!({"exp": jsonwebtoken::get_current_timestamp() + 3600}), key).unwrap()
}

fn sign_with_secret() -> String {
    sign_token(&Header::default(), &EncodingKey::from_secret(SECRET.as_bytes()).unwrap())
}

struct Client<Stream>(WebSocketStream<Stream>);

impl<Stream: AsyncRead + AsyncWrite + Unpin> Client<Stream> {
    async fn subscribe_notes(stream: Stream, token: String) -> Self {
        let mut client = Self(tokio_tungstenite::client_async("ws://localhost/v1/live", stream).await.unwrap().0);
        let subscribe = json!({"type": "subscribe", "subscriptions": [{"id": 1, "query": "notes"}]});
        for message in [json!({"type": "hello", "token": token}), subscribe] {
            client.0.send(Message::text(message.to_string())).await.unwrap();
        }
        assert_eq!(client.receive_json().await["type"], "subscribed");
        client
    }

    async fn receive_message(&mut self) -> Message {
        tokio::time::timeout(TIMEOUT, self.0.next()).await.unwrap().unwrap().unwrap()
    }

    async fn receive_json(&mut self) -> Value {
        serde_json::from_str(self.receive_message().await.to_text().unwrap()).unwrap()
    }

    /// Skips the messages of other types.
    async fn receive_type(&mut self, message_type: &str) -> Value {
        loop {
            let message = self.receive_json().await;
            if message["type"] == message_type {
                return message;
            }
        }
    }

    async fn receive_close_code(&mut self) -> u16 {
        let Message::Close(Some(frame)) = self.receive_message().await else { panic!("expected a close frame") };
        frame.code.into()
    }

    /// Commits far more than the socket's buffers hold without reading, then reads until the last commit.
    async fn check_slow_reading(&mut self, cluster: &Cluster) {
        const COMMIT_COUNT: usize = 150;
        let create_body = |index: usize| format!("{index:08}").repeat(25_000);
        let mut version = cluster.insert_note(1).await;
        for index in 1..=COMMIT_COUNT {
            let set = json!({"body": create_body(index)});
            version =
                cluster.commit_operation(json!({"op": "update", "table": "notes", "key": {"id": 1}, "set": set})).await;
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        let (mut update, mut update_count) = (Value::Null, 0);
        while update["version"] != version {
            (update, update_count) = (self.receive_json().await, update_count + 1);
        }
        assert!(update.to_string().contains(&create_body(COMMIT_COUNT)));
        assert!(update_count < COMMIT_COUNT / 2, "{update_count} updates were buffered");
    }
}

#[tokio::test]
async fn answer_http_requests_with_statuses_and_cors_headers() {
    let cluster = start_cluster(TempDir::new().unwrap(), &["--max-message-bytes=1000".into()]).await;
    cluster.insert_note(1).await;
    let version = cluster.insert_note(2).await;
    let (client, url) = (create_http_client(), format!("http://{}/v1/query", cluster.get_gateway_address()));
    let create_query = |body: Value| client.post(&url).bearer_auth(sign_with_secret()).json(&body);
    let response = create_query(json!({"query": "notes", "minimum_version": version})).send().await.unwrap();
    assert_eq!(response.json::<Value>().await.unwrap()["rows"], json!([[2, ""], [1, ""]]));
    for (request, expected_status) in [
        (client.request(reqwest::Method::OPTIONS, &url), 204),
        (client.post(&url).json(&json!({"query": "notes"})), 401),
        (create_query(json!({"query": "notes", "params": {"id": 1}})), 400),
        (create_query(json!([])), 400),
        (create_query(json!({"query": "note"})), 404),
        (create_query(json!({"query": "x".repeat(1000)})), 413),
        (client.get(&url), 405),
        (client.get(url.replace("query", "live")), 400),
        (client.get(url.replace("v1/query", "metrics")), 404),
    ] {
        let response = request.send().await.unwrap();
        assert_eq!(response.status(), expected_status, "{}", response.url());
        assert_eq!(response.headers()["access-control-allow-origin"], "*");
    }
}

#[tokio::test]
async fn answer_a_plain_get_with_the_status_of_a_refused_handshake() {
    let cluster = start_cluster(TempDir::new().unwrap(), &["--max-connections=1".into()]).await;
    let _client = Client::subscribe_notes(cluster.connect_gateway().await, sign_with_secret()).await;
    let url = format!("http://{}/v1/live", cluster.get_gateway_address());
    assert_eq!(create_http_client().get(url).send().await.unwrap().status(), 503);
}

#[tokio::test]
async fn close_with_a_code_after_bad_frames_and_on_shutdown() {
    let cluster = start_cluster(TempDir::new().unwrap(), &[]).await;
    for (message, expected_code) in
        [(Message::text(" ".repeat(300_000)), "message_too_large"), (Message::binary(vec![1]), "invalid_message")]
    {
        let mut client = Client::subscribe_notes(cluster.connect_gateway().await, sign_with_secret()).await;
        client.0.send(message).await.unwrap();
        assert_eq!(client.receive_json().await["code"], expected_code);
        assert_eq!(client.receive_close_code().await, 1008);
    }
    let mut client = Client::subscribe_notes(cluster.connect_gateway().await, sign_with_secret()).await;
    client.0.send(Message::Ping("payload".into())).await.unwrap();
    assert_eq!(client.receive_message().await, Message::Pong("payload".into()));
    cluster.supervisor.send_signal(&["gateway-0"], Signal::TERM);
    assert_eq!(client.receive_close_code().await, 1012);
}

#[tokio::test]
async fn keep_an_idle_http_connection_for_longer_than_one_without_a_request() {
    let cluster = start_cluster(TempDir::new().unwrap(), &[]).await;
    let mut used_stream = cluster.connect_gateway().await;
    used_stream.write_all(b"OPTIONS /v1/query HTTP/1.1\r\n\r\n").await.unwrap();
    used_stream.readable().await.unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    let mut silent_stream = cluster.connect_gateway().await;
    let silent_result = tokio::time::timeout(Duration::from_secs(60), silent_stream.read(&mut [0])).await;
    assert_eq!(silent_result.unwrap().unwrap(), 0);

    used_stream.write_all(b"OPTIONS /v1/query HTTP/1.1\r\nConnection: close\r\n\r\n").await.unwrap();
    let mut responses = String::new();
    used_stream.read_to_string(&mut responses).await.unwrap();
    assert_eq!(responses.matches("HTTP/1.1 204").count(), 2, "{responses}");
}

#[tokio::test]
async fn read_a_frame_that_arrives_with_the_handshake() {
    let cluster = start_cluster(TempDir::new().unwrap(), &[]).await;
    let mut stream = cluster.connect_gateway().await;
    let handshake = "GET /v1/live HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
        Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n";
    let masked_ping = b"\x89\x82\0\0\0\0hi";
    stream.write_all(&[handshake.as_bytes(), masked_ping].concat()).await.unwrap();
    let mut response = Vec::new();
    while !response.ends_with(b"\r\n\r\n\x8a\x02hi") {
        response.push(tokio::time::timeout(TIMEOUT, stream.read_u8()).await.unwrap().unwrap());
    }
}

#[tokio::test]
async fn send_a_slow_reader_the_net_difference() {
    let cluster = start_cluster(TempDir::new().unwrap(), &[]).await;
    let mut client = Client::subscribe_notes(cluster.connect_gateway().await, sign_with_secret()).await;
    client.check_slow_reading(&cluster).await;
}

#[test]
fn read_tls_files_that_start_with_a_byte_order_mark() {
    let (directory, identity) = (TempDir::new().unwrap(), rcgen::generate_simple_self_signed([]).unwrap());
    let [certificate_path, key_path] = ["certificate", "key"].map(|name| directory.path().join(name));
    std::fs::write(&certificate_path, format!("\u{feff}{}", identity.cert.pem())).unwrap();
    std::fs::write(&key_path, format!("\u{feff}{}", identity.signing_key.serialize_pem())).unwrap();
    assert!(livejoin_runtime::ServerTls::read_files(Some(&certificate_path), Some(&key_path)).unwrap().is_some());
}

#[tokio::test]
async fn serve_the_subscribe_command_and_a_slow_reader_over_tls() {
    let (directory, identity) =
        (TempDir::new().unwrap(), rcgen::generate_simple_self_signed(["localhost".into()]).unwrap());
    let files = [("tls-certificate", identity.cert.pem()), ("tls-key", identity.signing_key.serialize_pem())];
    let arguments = files.map(|(option, pem)| {
        std::fs::write(directory.path().join(option), pem).unwrap();
        format!("--{option}={}", directory.path().join(option).display())
    });
    let cluster = start_cluster(directory, &arguments).await;
    let url = format!("--url=https://{}", cluster.get_gateway_address()).replace("127.0.0.1", "localhost");
    let subscribe = ["subscribe", "notes", "--count=1", "--claim=sub=reader", &url];
    let output = cluster.run_command(&[&subscribe[..], &["--ca-certificate=tls-certificate"]].concat());
    assert!(output.contains(r#""rows":["#), "{output}");
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_livejoin"));
    let output = command.args(["subscribe", "notes", "--token=unused", &url]).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("invalid peer certificate"), "{output:?}");

    let mut roots = RootCertStore::empty();
    roots.add(identity.cert.der().clone()).unwrap();
    let builder = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()));
    let config =
        builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots).with_no_client_auth();
    let connector = TlsConnector::from(Arc::new(config));
    let stream = connector.connect("localhost".try_into().unwrap(), cluster.connect_gateway().await).await.unwrap();
    Client::subscribe_notes(stream, sign_with_secret()).await.check_slow_reading(&cluster).await;
}

#[tokio::test]
async fn fetch_the_key_set_again_for_an_unknown_key_and_close_the_connections_of_a_removed_one() {
    let key_set = Arc::new(std::sync::Mutex::new(json!({"keys": []})));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let argument = format!("--jwks-url=http://{}/", listener.local_addr().unwrap());
    let served_set = key_set.clone();
    let router = axum::Router::new().fallback(async move || served_set.lock().unwrap().to_string());
    tokio::spawn(axum::serve(listener, router).into_future());
    let rotate_key = |key_id: &str| {
        let pair = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
        let key = EncodingKey::from_ec_pem(pair.serialize_pem().as_bytes()).unwrap();
        let (mut jwk, mut header) =
            (Jwk::from_encoding_key(&key, Algorithm::ES256).unwrap(), Header::new(Algorithm::ES256));
        (jwk.common.key_id, header.kid) = (Some(key_id.to_owned()), Some(key_id.to_owned()));
        *key_set.lock().unwrap() = json!({"keys": [jwk]});
        sign_token(&header, &key)
    };
    let old_token = rotate_key("old");
    let cluster = start_cluster(TempDir::new().unwrap(), &[argument]).await;
    let is_accepted = async |token: &str| {
        let request = create_http_client().post(format!("http://{}/v1/query", cluster.get_gateway_address()));
        request.bearer_auth(token).json(&json!({"query": "notes"})).send().await.unwrap().status().is_success()
    };
    let wait_until_accepted = async |token: &str| {
        while !is_accepted(token).await {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, wait_until_accepted(&old_token)).await.unwrap();
    let mut client = Client::subscribe_notes(cluster.connect_gateway().await, old_token.clone()).await;
    tokio::time::timeout(TIMEOUT, wait_until_accepted(&rotate_key("new"))).await.unwrap();
    assert!(!is_accepted(&old_token).await);
    assert_eq!(client.receive_json().await["message"], "the key that signed the token was removed from the key set");
}

#[tokio::test]
async fn read_requests_while_a_write_is_blocked() {
    let cluster = start_cluster(TempDir::new().unwrap(), &[]).await;
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(64 << 10).unwrap();
    let stream = socket.connect(cluster.get_gateway_address().parse().unwrap()).await.unwrap();
    let mut client = Client::subscribe_notes(stream, sign_with_secret()).await;
    let rows = (0..15).map(|id| support::build_insert("notes", json!({"id": id, "body": "x".repeat(1_000_000)})));
    cluster.commit_operations(rows).await;
    cluster.wait_for_gateway_status(|status| status["unsent_bytes"] != 0 && status["buffered_bytes"] == 0).await;

    for message in [json!({"type": "refresh", "token": sign_with_secret()}), json!({"type": "unsubscribe", "ids": [1]})]
    {
        client.0.send(Message::text(message.to_string())).await.unwrap();
    }
    cluster.wait_for_gateway_status(|status| status["subscription_count"] == 0).await;
    client.receive_type("refreshed").await;
}

#[tokio::test]
async fn reset_a_token_that_does_not_match_its_version_as_expired() {
    let cluster = start_cluster(TempDir::new().unwrap(), &[]).await;
    let mut client = Client::subscribe_notes(cluster.connect_gateway().await, sign_with_secret()).await;
    cluster.insert_note(1).await;
    let handle = client.receive_type("update").await["results"][0]["handle"].take();
    let resume = json!({"handle": handle, "version": cluster.insert_note(2).await});
    let subscribe = json!({"type": "subscribe", "subscriptions": [{"id": 2, "query": "notes", "resume": resume}]});
    client.0.send(Message::text(subscribe.to_string())).await.unwrap();
    assert_eq!(client.receive_type("subscribed").await["results"][0]["reset"], "expired");
}

#[tokio::test]
async fn accept_an_issuer_and_an_audience_with_commas_only_as_a_whole() {
    let name = "CN=login,O=example";
    let arguments = [format!("--jwt-issuer={name}"), format!("--jwt-audience={name}")];
    let cluster = start_cluster(TempDir::new().unwrap(), &arguments).await;
    for (issuer, audience, expected_status) in [(name, name, 200), ("CN=login", name, 401), (name, "O=example", 401)] {
        let request = create_http_client().post(format!("{}/v1/query", cluster.get_gateway_url()));
        let token = support::create_token(json!({"iss": issuer, "aud": audience}));
        let response = request.bearer_auth(token).json(&json!({"query": "notes"})).send().await.unwrap();
        assert_eq!(response.status(), expected_status, "issuer {issuer}, audience {audience}");
    }
}

#[tokio::test]
async fn give_a_retrying_proxy_another_status_for_a_query_that_times_out() {
    let cluster = start_cluster(TempDir::new().unwrap(), &[]).await;
    let timeline = cluster.insert_note(1).await[0].clone();
    let run_query = async |header_name| {
        let request = create_http_client().post(format!("{}/v1/query", cluster.get_gateway_url()));
        let request = request.bearer_auth(sign_with_secret()).header(header_name, "504").timeout(TIMEOUT);
        let body = json!({"query": "notes", "minimum_version": [timeline, 1_u64 << 40]});
        let response = request.json(&body).send().await.unwrap();
        (response.status().as_u16(), response.json::<Value>().await.unwrap()["error"]["code"].take())
    };
    let outcomes = tokio::join!(run_query("livejoin-timeout-status"), run_query("another-header"));
    assert_eq!(outcomes, ((504, json!("unavailable")), (503, json!("unavailable"))));
}
