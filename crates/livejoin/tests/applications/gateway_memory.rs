//! A gateway whose clients request several times its memory budget.

use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use rand::prelude::*;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;

use crate::create_source;
use crate::memory::read_status_mib;
use crate::support::{Cluster, TIMEOUT, build_insert, create_token};

const BUDGET_MIB: usize = 192;
const STEP_COUNT: usize = 720;
const SUBJECT_COUNT: u32 = 40;
const PADDING_BYTES: usize = 240_000;
const CLAIM_BYTES: usize = 12_000;

const SCHEMA: &str = "CREATE TABLE notes (id bigint PRIMARY KEY, body text NOT NULL, amount numeric)";
const QUERIES: &str = "
-- name: notes
SELECT id FROM notes WHERE body = :body ORDER BY id;
-- name: own_notes
SELECT id FROM notes WHERE body = :jwt_name AND id > :id;
-- name: amounts
SELECT id FROM notes WHERE amount = ANY(:amounts);
-- name: is_allowed
SELECT 1 WHERE 0 <> ALL(:ids::bigint[]);
-- name: guarded_notes
-- allow: is_allowed
SELECT id FROM notes WHERE id = ANY(:ids);";

/// Opens connections, none of which is an error of the test if the gateway ends it.
struct LoadGenerator<'a> {
    address: &'a str,
    random: StdRng,
    websockets: Vec<WebSocketStream<TcpStream>>,
    http_streams: Vec<TcpStream>,
}

impl LoadGenerator<'_> {
    async fn open_connection(&mut self, step_index: usize) {
        let subject = self.random.random_range(0..SUBJECT_COUNT).to_string();
        let token = create_token(json!({"sub": subject}));
        let create_text = |id: usize, byte_count| format!("{step_index} {id} {}", "x".repeat(byte_count));
        let create_request = |id| json!({"query": "notes", "params": {"body": create_text(id, PADDING_BYTES)}});
        match self.random.random_range(0..10) {
            0 => self.subscribe_entries(&token, (0..3).map(create_request)).await,
            1 => {
                let token = create_token(json!({"sub": subject, "name": create_text(0, CLAIM_BYTES)}));
                self.subscribe_entries(&token, (0..60).map(|id| json!({"query": "own_notes", "params": {"id": id}})))
                    .await;
            }
            2 => {
                let list_amounts = |id| Vec::from_iter((0..200).map(|index| format!("{step_index}{id}{index}e1900")));
                let entries = (0..3).map(|id| json!({"query": "amounts", "params": {"amounts": list_amounts(id)}}));
                self.subscribe_entries(&token, entries).await;
            }
            3 => {
                let ids = Vec::from_iter((100 * step_index + 1..).take(100));
                self.subscribe_entries(&token, [json!({"query": "guarded_notes", "params": {"ids": ids}})]).await;
            }
            4 => {
                let resume = json!({"handle": create_text(0, PADDING_BYTES), "version": [1, 0]});
                self.subscribe_entries(&token, [json!({"query": "notes", "params": {"body": ""}, "resume": resume})])
                    .await;
            }
            5 => {
                // The header of a masked text frame, and all but one byte of its payload.
                let header = [&[0x81, 0xff], &(PADDING_BYTES as u64 + 1).to_be_bytes()[..], &[0; 4]].concat();
                if let Some(socket) = self.open_websocket().await {
                    _ = socket.get_mut().write_all(&[header, vec![b' '; PADDING_BYTES]].concat()).await;
                }
            }
            6 => self.post_query(&token, "application/json", &create_request(0), 1).await,
            7 => self.post_query(&token, "text/event-stream", &create_request(0), 0).await,
            8 => {
                let mut request = create_request(0);
                request["minimum_version"] = json!([1, 1_u64 << 40]);
                self.post_query(&token, "application/json", &request, 0).await;
            }
            _ => {
                let padding = json!({"type": "unknown", "padding": create_text(0, PADDING_BYTES)});
                let syncs = (0..900).map(|index| json!({"type": "sync", "version": [1, (1_u64 << 40) + index]}));
                self.send_messages(&token, syncs.chain([padding])).await;
            }
        }
    }

    async fn open_websocket(&mut self) -> Option<&mut WebSocketStream<TcpStream>> {
        let stream = TcpStream::connect(self.address).await.unwrap();
        self.websockets.push(tokio_tungstenite::client_async("ws://localhost/v1/live", stream).await.ok()?.0);
        self.websockets.last_mut()
    }

    async fn subscribe_entries(&mut self, token: &str, entries: impl IntoIterator<Item = Value>) {
        let create_message = |(id, mut entry): (usize, Value)| {
            entry["id"] = json!(id);
            json!({"type": "subscribe", "subscriptions": [entry]})
        };
        self.send_messages(token, entries.into_iter().enumerate().map(create_message)).await;
    }

    /// Returns once the gateway has handled `messages`, or has ended the connection.
    async fn send_messages(&mut self, token: &str, messages: impl Iterator<Item = Value>) {
        let Some(socket) = self.open_websocket().await else { return };
        for message in std::iter::once(json!({"type": "hello", "token": token})).chain(messages) {
            _ = socket.feed(Message::text(message.to_string())).await;
        }
        _ = socket.send(Message::Ping("end".into())).await;
        while socket.next().await.is_some_and(|message| message.is_ok_and(|message| !message.is_pong())) {}
    }

    async fn post_query(&mut self, token: &str, media_type: &str, request: &Value, missing_bytes: usize) {
        let body = request.to_string();
        let headers = format!(
            "Authorization: Bearer {token}\r\nAccept: {media_type}\r\nContent-Length: {}",
            body.len() + missing_bytes
        );
        let mut stream = TcpStream::connect(self.address).await.unwrap();
        _ = stream
            .write_all(format!("POST /v1/query HTTP/1.1\r\nHost: localhost\r\n{headers}\r\n\r\n{body}").as_bytes())
            .await;
        self.http_streams.push(stream);
    }
}

#[tokio::test]
async fn stay_within_the_budget_and_serve_small_subjects_under_a_mix_of_large_requests() {
    let arguments = [format!("--memory-bytes-max={BUDGET_MIB}MiB")];
    let cluster = Cluster::start(TempDir::new().unwrap(), &create_source(SCHEMA, QUERIES), &arguments).await;
    let gateway = cluster.manifest["nodes"].as_array().unwrap().iter().find(|node| node["role"] == "gateway").unwrap();
    let address = cluster.get_gateway_url().split_once("://").unwrap().1;
    let (random, websockets, http_streams) = (StdRng::seed_from_u64(1), Vec::new(), Vec::new());
    let mut generator = LoadGenerator { address, random, websockets, http_streams };
    let mut client = cluster.connect_client(json!({"sub": "small"}));
    let view = client.subscribe("notes", json!({"body": "small"}));
    client.receive_through(cluster.commit_operations([]).await).await;

    let mut expected_rows = Vec::new();
    for step_index in 0..STEP_COUNT {
        tokio::time::timeout(TIMEOUT, generator.open_connection(step_index)).await.unwrap();
        if step_index % 60 != 59 {
            continue;
        }
        let peak_mib = read_status_mib(gateway["pid"].as_u64().unwrap(), "VmHWM:");
        assert!(peak_mib < BUDGET_MIB, "the gateway peaked at {peak_mib} MiB by step {step_index}");
        let version =
            cluster.commit_operations([build_insert("notes", json!({"id": step_index, "body": "small"}))]).await;
        expected_rows.push([step_index]);
        client.receive_through(version).await;
        assert_eq!(client.histories[&view].get_rows(), &json!(expected_rows));
        let request = json!({"query": "notes", "params": {"body": "small"}, "minimum_version": version});
        let answer = cluster.run_query(json!({"sub": format!("new {step_index}")}), request).await;
        assert_eq!(serde_json::from_str::<Value>(&answer).unwrap()["rows"], json!(expected_rows), "{answer}");
    }

    let read_resident_mib = || read_status_mib(gateway["pid"].as_u64().unwrap(), "VmRSS:");
    let loaded_mib = read_resident_mib();
    drop(generator);
    let request = json!({"query": "notes", "params": {"body": "x".repeat(PADDING_BYTES)}});
    let wait_for_release = async {
        while read_resident_mib() > loaded_mib * 3 / 4
            || !cluster.run_query(json!({"sub": "0"}), request.clone()).await.contains(r#""rows":[]"#)
        {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, wait_for_release).await.unwrap();
}
