//! HTTP requests to the active primary, retried across all primaries.
//!
//! While an answer is late, the client asks the other primaries for their status, and changes to one that is active.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use futures_util::future::select_all;
use livejoin_cluster::{Member, MemberState, Placement};
use livejoin_data::PartitionId;
use livejoin_progress::Version;
use reqwest::{RequestBuilder, StatusCode};
use serde::Deserialize;

/// How long the cluster may refuse writes before the run is aborted. A cold start at scale 1 takes over 120 s.
pub const UNAVAILABILITY_TIMEOUT: Duration = Duration::from_secs(600);
pub const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const POSITION_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The other primaries are asked for their status once the active one has been silent for this long.
pub const SUCCESSOR_SEARCH_DELAY: Duration = Duration::from_millis(250);
const GET_TIMEOUT: Duration = Duration::from_secs(2);
const POST_TIMEOUT: Duration = Duration::from_secs(60);

/// The public addresses and the secrets of a cluster.
#[derive(Clone)]
pub struct Endpoints {
    pub primary_urls: Vec<String>,
    pub gateway_urls: Vec<String>,
    pub engine_names: Vec<String>,
    pub admin_token: String,
    pub jwt_secret: String,
}

impl Endpoints {
    /// Returns the index of the engine that serves each of `partitions` while all are healthy, or 0 without engines.
    pub fn find_first_engines(&self, partitions: impl Iterator<Item = u32>) -> Vec<usize> {
        // The first choice depends only on the names.
        let create_member = |name: &String| Member {
            name: name.clone(),
            zone: String::new(),
            machine: String::new(),
            address: Default::default(),
            state: MemberState::Ready,
        };
        let placement = Placement::new(&self.engine_names.iter().map(create_member).collect::<Vec<_>>());
        let find_index = |partition| {
            let engine = placement.get_replicas(PartitionId(partition)).next()?;
            self.engine_names.iter().position(|name| *name == engine.name)
        };
        partitions.map(|partition| find_index(partition).unwrap_or(0)).collect()
    }
}

#[derive(Deserialize)]
pub struct Status {
    pub version: Version,
    /// The first version of each timeline after the initial one. Only `/v1/status` lists them.
    #[serde(default)]
    pub forks: Vec<Version>,
}

/// An answer that a retry would not change.
#[derive(Debug, thiserror::Error)]
#[error("{url} answered {status}: {body}")]
pub struct Refusal {
    url: String,
    pub status: StatusCode,
    body: String,
}

pub struct PrimaryClient {
    pub endpoints: Endpoints,
    http: reqwest::Client,
    url_index: Cell<usize>,
}

impl PrimaryClient {
    pub fn new(endpoints: Endpoints) -> anyhow::Result<Self> {
        ensure!(!endpoints.primary_urls.is_empty(), "`primary_urls` is empty");
        ensure!(!endpoints.gateway_urls.is_empty(), "`gateway_urls` is empty");
        Ok(Self { endpoints, http: create_http_client()?, url_index: Cell::new(0) })
    }

    /// Returns the primary that answered the last successful request.
    pub fn get_active_url(&self) -> &str {
        &self.endpoints.primary_urls[self.url_index.get()]
    }

    pub async fn fetch_status(&self) -> anyhow::Result<Status> {
        self.send_request("/v1/status", |url| self.http.get(url).timeout(GET_TIMEOUT)).await
    }

    /// Returns once another primary is active, which then is that of `get_active_url`. Asks only while `is_answer_late` holds.
    pub async fn wait_for_successor(&self, is_answer_late: impl Fn() -> bool) {
        let silent_index = self.url_index.get();
        let wait_until_active = async |(index, url): (usize, &String)| loop {
            tokio::time::sleep(RETRY_INTERVAL).await;
            if index != silent_index && is_answer_late() {
                let request = self.http.get(format!("{}/v1/status", url.trim_end_matches('/'))).timeout(GET_TIMEOUT);
                let response = request.bearer_auth(&self.endpoints.admin_token).send().await;
                if response.is_ok_and(|response| response.status() == StatusCode::OK) {
                    return index;
                }
            }
        };
        let searches = self.endpoints.primary_urls.iter().enumerate().map(|it| Box::pin(wait_until_active(it)));
        self.url_index.set(select_all(searches).await.0);
    }

    /// Returns the log's version once it reaches `position`, or has not changed for `UNAVAILABILITY_TIMEOUT`.
    pub async fn wait_for_position(&self, position: u64) -> anyhow::Result<Version> {
        let mut version = self.fetch_status().await?.version;
        let mut change_time = Instant::now();
        while version.position < position && change_time.elapsed() < UNAVAILABILITY_TIMEOUT {
            tokio::time::sleep(POSITION_POLL_INTERVAL).await;
            let previous_version = std::mem::replace(&mut version, self.fetch_status().await?.version);
            if version != previous_version {
                change_time = Instant::now();
            }
        }
        Ok(version)
    }

    /// Posts `body` with a new idempotency key, and returns the resulting version.
    pub async fn post_request(&self, path: &str, body: Vec<u8>) -> anyhow::Result<Version> {
        let (key, body) = (format!("{:032x}", rand::random::<u128>()), bytes::Bytes::from(body));
        let build_request =
            |url| self.http.post(url).timeout(POST_TIMEOUT).header("idempotency-key", &key).body(body.clone());
        Ok(self.send_request(path, build_request).await?.version)
    }

    async fn send_request(
        &self,
        path: &str,
        build_request: impl Fn(String) -> RequestBuilder,
    ) -> anyhow::Result<Status> {
        let deadline = Instant::now() + UNAVAILABILITY_TIMEOUT;
        loop {
            let url_index = self.url_index.get();
            let url = format!("{}{path}", self.get_active_url().trim_end_matches('/'));
            let request = build_request(url.clone()).bearer_auth(&self.endpoints.admin_token);
            let read_response = async {
                let response = request.send().await?;
                reqwest::Result::Ok((response.status(), response.text().await?))
            };
            let start_time = Instant::now();
            let outcome = tokio::select! {
                outcome = read_response => outcome,
                () = self.wait_for_successor(|| start_time.elapsed() > SUCCESSOR_SEARCH_DELAY) => continue,
            };
            let cause = match outcome {
                Ok((StatusCode::OK, body)) => {
                    return serde_json::from_str(&body).with_context(|| format!("{url}: {body}"));
                }
                Ok((StatusCode::SERVICE_UNAVAILABLE, body)) => body,
                Ok((status, body)) => bail!(Refusal { url, status, body }),
                Err(error) => error.to_string(),
            };
            ensure!(Instant::now() < deadline, "no primary served {path} within {UNAVAILABILITY_TIMEOUT:?}: {cause}");
            self.url_index.set((url_index + 1) % self.endpoints.primary_urls.len());
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}

/// Returns a client that connects directly, whatever proxy the environment names.
pub fn create_http_client() -> anyhow::Result<reqwest::Client> {
    Ok(reqwest::Client::builder().tls_certs_only([]).no_proxy().connect_timeout(GET_TIMEOUT).build()?)
}
