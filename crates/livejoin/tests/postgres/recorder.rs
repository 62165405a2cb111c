//! Records every result that one subscription gets, and the results of a stream of one-time queries.
//!
//! A subscription hears only of changes. The queries also observe the versions in between, at which stale rows or a
//! part of a snapshot would show.

use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use livejoin_load::client::{ClientEvent, LiveClient, Outcome, ResetReason};
use livejoin_progress::Version;
use serde_json::{Value, json};
use tokio::sync::oneshot;

use crate::cluster::{Cluster, block_on, create_http_client, create_token};

const RESUBSCRIBE_INTERVAL: Duration = Duration::from_millis(50);
const QUERY_INTERVAL: Duration = Duration::from_millis(5);

/// Values as text, since a large integer is a number in PostgreSQL's JSON and a string in ours.
pub type Rows = Vec<Vec<String>>;

pub fn convert_rows<'a>(rows: impl Iterator<Item = &'a [Value]>) -> Rows {
    let convert_value = |value: &Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    rows.map(|row| row.iter().map(convert_value).collect()).collect()
}

#[derive(Default)]
pub struct Recording {
    pub results: Vec<(Version, Rows)>,
    /// The newest result of the subscription.
    pub latest: Option<(Version, Rows)>,
    pub update_count: usize,
    /// Includes the first results that follow an error.
    pub reset_count: usize,
    reset_reasons: Vec<ResetReason>,
    /// The newest message with which the gateway refused the query because it did not compile, or with `expected_error`.
    pub refusal: Option<String>,
    /// Otherwise a refusal after the first result fails the test.
    is_refusal_expected: bool,
    /// A part of the message of an error after which the recorder subscribes again.
    expected_error: Option<&'static str>,
}

impl Recording {
    fn is_error_expected(&self, message: &str) -> bool {
        // A gateway learns of a deploy shortly after its source has answered.
        let is_refusal = message.contains("is refused by") || message.contains("is not defined");
        is_refusal && (self.latest.is_none() || self.is_refusal_expected)
            || self.expected_error.is_some_and(|message_part| message.contains(message_part))
    }
}

pub struct Recorder {
    recording: Arc<Mutex<Recording>>,
    stop_request: oneshot::Sender<()>,
    thread: JoinHandle<()>,
}

impl Recorder {
    pub fn start(cluster: &Cluster) -> Self {
        Self::start_for_query(cluster, "result")
    }

    pub fn start_for_query(cluster: &Cluster, query: &'static str) -> Self {
        let (recording, url) = (Arc::<Mutex<Recording>>::default(), cluster.get_gateway_url());
        let (shared, (stop_request, stopped)) = (recording.clone(), oneshot::channel());
        let thread = std::thread::spawn(move || {
            block_on(async {
                tokio::select! {
                    _ = stopped => {}
                    () = record_subscription(&url, query, &shared) => {}
                    () = record_queries(&url, query, &shared) => {}
                }
            })
        });
        cluster.wait_until("the first result arrives", || recording.lock().unwrap().latest.is_some());
        Self { recording, stop_request, thread }
    }

    pub fn get_version(&self) -> Version {
        self.recording.lock().unwrap().latest.as_ref().unwrap().0
    }

    pub fn get_rows(&self) -> Rows {
        self.recording.lock().unwrap().latest.as_ref().unwrap().1.clone()
    }

    pub fn get_reset_count(&self) -> usize {
        self.recording.lock().unwrap().reset_count
    }

    pub fn list_reset_reasons(&self) -> Vec<ResetReason> {
        self.recording.lock().unwrap().reset_reasons.clone()
    }

    pub fn expect_refusal(&self) {
        self.recording.lock().unwrap().is_refusal_expected = true;
    }

    pub fn expect_error(&self, message_part: &'static str) {
        self.recording.lock().unwrap().expected_error = Some(message_part);
    }

    pub fn forbid_refusal(&self) {
        self.recording.lock().unwrap().is_refusal_expected = false;
    }

    pub fn get_refusal(&self) -> Option<String> {
        self.recording.lock().unwrap().refusal.clone()
    }

    pub fn wait_for_rows(&self, cluster: &Cluster, expected: &Rows) {
        cluster.wait_until(&format!("the subscription has the rows {expected:?}"), || {
            assert!(!self.thread.is_finished(), "the recorder has failed");
            self.recording.lock().unwrap().latest.as_ref().is_some_and(|(_, rows)| rows == expected)
        });
    }

    pub fn wait_for_updates(&self, cluster: &Cluster, update_count: usize) {
        let expected_count = self.recording.lock().unwrap().update_count + update_count;
        cluster.wait_until("more updates arrive", || self.recording.lock().unwrap().update_count >= expected_count);
    }

    /// Calls `check` with every result so far.
    pub fn check_rows(&self, check: impl Fn(&Rows)) {
        self.recording.lock().unwrap().results.iter().for_each(|(_, rows)| check(rows));
    }

    /// Compares every result with `get_expected_rows(timeline, lsn)`, where `timeline` is that of a snapshot.
    pub fn check_results(self, cluster: &Cluster, get_expected_rows: impl Fn(u32, u64) -> Rows) {
        _ = self.stop_request.send(());
        self.thread.join().unwrap();
        let (forks, snapshots) = (cluster.wait_for_status("").forks, cluster.list_snapshots());
        let results = std::mem::take(&mut self.recording.lock().unwrap().results);
        for (version, rows) in &results {
            // Below its snapshot, a timeline holds the database at its fork.
            let mut origin = *version;
            while snapshots.get(&origin.timeline).is_none_or(|snapshot| origin.position < snapshot.position) {
                let fork = forks
                    .iter()
                    .find(|fork| fork.timeline == origin.timeline)
                    .expect("a snapshot is the oldest version");
                origin = Version::new(origin.timeline - 1, origin.position.min(fork.position));
            }
            let lsn = origin.position - snapshots[&origin.timeline].lsn_offset;
            assert_eq!(*rows, get_expected_rows(origin.timeline, lsn), "wrong result at version {version}");
        }
        println!("{} results are right at their version", results.len());
    }
}

/// `LiveClient` fails on a version that does not increase, and on a delta that does not fit its rows.
async fn record_subscription(url: &str, query: &str, recording: &Mutex<Recording>) {
    let mut client = LiveClient::new(vec![url.to_owned()], create_token());
    let mut id = client.subscribe(query, &json!({}));
    loop {
        let event = match client.receive_update().await {
            // Only the timeout of the first handshake is returned. The wait for the first result has its own.
            Err(error) if error.is::<tokio::time::error::Elapsed>() => continue,
            result => result.unwrap(),
        };
        if let ClientEvent::Error { id: Some(_), message, .. } = &event
            && recording.lock().is_ok_and(|recording| recording.is_error_expected(message))
        {
            recording.lock().unwrap().refusal = Some(message.clone());
            tokio::time::sleep(RESUBSCRIBE_INTERVAL).await;
            id = client.subscribe(query, &json!({}));
            continue;
        }
        let ClientEvent::Advanced(version) = event else { panic!("unexpected event {event:?}") };
        let subscription = client.get_subscription(id).unwrap();
        let result = (version, convert_rows(subscription.result.iterate_rows()));
        let mut recording = recording.lock().unwrap();
        let is_restarted = subscription.outcome == Outcome::FirstResult && recording.latest.is_some();
        recording.update_count += 1;
        recording.reset_count += usize::from(is_restarted || matches!(subscription.outcome, Outcome::Reset(_)));
        if let Outcome::Reset(reason) = subscription.outcome {
            recording.reset_reasons.push(reason);
        }
        recording.results.push(result.clone());
        recording.latest = Some(result);
    }
}

async fn record_queries(url: &str, query: &str, recording: &Mutex<Recording>) {
    #[derive(serde::Deserialize)]
    struct Response {
        version: Version,
        rows: Vec<Vec<Value>>,
    }
    let (client, token) = (create_http_client(), create_token());
    loop {
        let request =
            client.post(format!("{url}/v1/query")).bearer_auth(&token).json(&json!({"query": query, "params": {}}));
        if let Ok(Response { version, rows }) = async { request.send().await?.json().await }.await {
            recording.lock().unwrap().results.push((version, convert_rows(rows.iter().map(Vec::as_slice))));
        }
        tokio::time::sleep(QUERY_INTERVAL).await;
    }
}

/// Returns the version of a one-time result of the query `result`, or `None` if it has none within 2 s.
pub fn query_result_version(cluster: &Cluster) -> Option<Version> {
    let request = create_http_client().post(format!("{}/v1/query", cluster.get_gateway_url()));
    let request = request.bearer_auth(create_token()).json(&json!({"query": "result", "params": {}}));
    let mut response: Value = block_on(async { request.send().await?.json().await }).ok()?;
    serde_json::from_value(response["version"].take()).ok()
}

pub fn wait_for_result_position(cluster: &Cluster, position: u64) {
    cluster.wait_until("the query has a current result", || {
        query_result_version(cluster).is_some_and(|version| version.position >= position)
    });
}

/// Sends `messages` on a new connection, and returns the first response that satisfies `is_expected`.
pub fn exchange_messages(cluster: &Cluster, messages: &[Value], is_expected: impl Fn(&Value) -> bool) -> Value {
    let url = format!("{}/v1/live", cluster.get_gateway_url().replacen("http", "ws", 1));
    let exchange = async {
        let (mut socket, _) = tokio_tungstenite::connect_async(url).await.unwrap();
        for message in
            [&json!({"type": "hello", "token": create_token(), "outcome_unknown": true})].into_iter().chain(messages)
        {
            socket.send(message.to_string().into()).await.unwrap();
        }
        loop {
            let message = socket.next().await.unwrap().unwrap().into_data();
            if let Some(response) = serde_json::from_slice(&message).ok().filter(&is_expected) {
                return response;
            }
        }
    };
    // Below the 15 s after which an idle PostgreSQL writes WAL by itself.
    block_on(async { tokio::time::timeout(Duration::from_secs(10), exchange).await.unwrap() })
}

pub fn create_subscribe_message(resume: Value) -> Value {
    json!({"type": "subscribe", "subscriptions": [{"id": 1, "query": "result", "params": {}, "resume": resume}]})
}

/// Returns the gateway's answer to `sync`.
pub fn sync_to_version(cluster: &Cluster, version: Version) -> Value {
    let messages = [create_subscribe_message(Value::Null), json!({"type": "sync", "version": version})];
    let is_answer = |response: &Value| {
        let reached = serde_json::from_value::<Version>(response["version"].clone());
        response["type"] == "rewound"
            || response["type"] == "outcome_unknown"
            || reached.is_ok_and(|it| it.timeline == version.timeline && it >= version)
    };
    exchange_messages(cluster, &messages, is_answer)
}

/// Asserts that the gateway confirms `version`.
#[track_caller]
pub fn check_sync(cluster: &Cluster, version: Version) {
    let answer = sync_to_version(cluster, version);
    assert!(answer["type"] == "subscribed" || answer["type"] == "update", "{answer}");
}
