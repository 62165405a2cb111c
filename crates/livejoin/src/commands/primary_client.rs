//! Requests to whichever primary is active.

use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail};
use futures_util::stream::{FuturesUnordered, StreamExt};
use livejoin_monitor::{NodeState, Snapshot};
use livejoin_progress::{ProtocolVersion, Version};
use livejoin_sql::FileChecksums;
use reqwest::{Client, RequestBuilder, StatusCode};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use super::connection::Connection;

const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(10);
const DISCOVERY_INTERVAL: Duration = Duration::from_millis(200);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const GATEWAY_TIMEOUT: Duration = Duration::from_secs(10);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

pub struct ActivePrimary {
    pub url: String,
    /// The newest committed version when the primary was found.
    pub version: Version,
    /// The first version of each timeline after the first.
    pub forks: Vec<Version>,
    /// Whether it is a PostgreSQL source instead of the simulated primary.
    pub follows_postgres: bool,
    client: Client,
    admin_token: String,
}

/// Returns the primary that answers `GET /v1/status`. It asks all at once, so a silent one delays nothing.
pub async fn find_active_primary(
    Connection { client, urls, admin_token }: &Connection,
) -> anyhow::Result<ActivePrimary> {
    let deadline = Instant::now() + DISCOVERY_TIMEOUT;
    loop {
        let mut failures = String::new();
        let mut responses = FuturesUnordered::from_iter(urls.iter().map(|url| async move {
            let request = client.get(format!("{url}/v1/status")).bearer_auth(admin_token).timeout(STATUS_TIMEOUT);
            (url, request.send().await)
        }));
        while let Some((url, outcome)) = responses.next().await {
            match outcome {
                Ok(response) if response.status() != StatusCode::SERVICE_UNAVAILABLE => {
                    let Answer { version, forks, lsn_offset } = read_answer(response).await?;
                    return Ok(ActivePrimary {
                        url: url.to_owned(),
                        version,
                        forks,
                        follows_postgres: lsn_offset.is_some(),
                        client: client.clone(),
                        admin_token: admin_token.clone(),
                    });
                }
                Ok(response) => failures += &format!("\n  {url}: {}", response.status()),
                Err(error) if error.is_builder() => return Err(error).context(format!("invalid URL {url}")),
                Err(error) => failures += &format!("\n  {url}: {}", anyhow!(error).root_cause()),
            }
        }
        if Instant::now() >= deadline {
            bail!("no primary was active within {DISCOVERY_TIMEOUT:?}:{failures}");
        }
        tokio::time::sleep(DISCOVERY_INTERVAL).await;
    }
}

impl ActivePrimary {
    /// Posts to `/v1/{path}` once.
    pub async fn post_request(&self, path: &str, body: Value) -> anyhow::Result<Version> {
        send_post(self.create_post(path, &body), path).await
    }

    /// As `post_request`. An error names `key` for a retry.
    pub async fn post_idempotent_request(&self, path: &str, body: Value, key: &str) -> anyhow::Result<Version> {
        let outcome = send_post(self.create_post(path, &body).header("Idempotency-Key", key), path).await;
        outcome.map_err(|error| anyhow!("{error:#}\nTo repeat this request safely, add --idempotency-key {key}"))
    }

    /// Returns the cluster version.
    pub async fn finalize_upgrade(&self) -> anyhow::Result<ProtocolVersion> {
        #[derive(Deserialize)]
        struct UpgradeAnswer {
            cluster_version: ProtocolVersion,
        }
        let request = self.create_post("admin/finalize-upgrade", &Value::Null);
        let response = request.send().await.context("the outcome is unknown; repeating the command is safe")?;
        Ok(read_answer::<UpgradeAnswer>(response).await?.cluster_version)
    }

    pub async fn fetch_file_checksums(&self) -> anyhow::Result<FileChecksums> {
        let request = self.client.get(format!("{}/v1/node", self.url)).bearer_auth(&self.admin_token);
        let mut node: Value = request.timeout(REQUEST_TIMEOUT).send().await?.error_for_status()?.json().await?;
        serde_json::from_value(node["status"]["file_checksums"].take()).context("the writer has no application")
    }

    /// Waits until every ready gateway has reached `version`.
    pub async fn wait_for_gateways(&self, version: Version) -> anyhow::Result<()> {
        let poll_gateways = async {
            loop {
                let request = self.client.get(format!("{}/v1/cluster", self.url)).bearer_auth(&self.admin_token);
                let Snapshot { nodes, .. } = request.send().await?.error_for_status()?.json().await?;
                let mut gateways = nodes.iter().filter(|node| node.role == "gateway" && node.state == NodeState::Ready);
                if gateways.all(|gateway| gateway.version >= Some(version)) {
                    return Ok(());
                }
                tokio::time::sleep(DISCOVERY_INTERVAL).await;
            }
        };
        let result = tokio::time::timeout(GATEWAY_TIMEOUT, poll_gateways).await;
        result.map_err(|_| anyhow!("it has not reached version {version} within {GATEWAY_TIMEOUT:?}"))?
    }

    fn create_post(&self, path: &str, body: &Value) -> RequestBuilder {
        let request = self.client.post(format!("{}/v1/{path}", self.url)).bearer_auth(&self.admin_token).json(body);
        // A deploy may have to copy tables or build routings of any size.
        if path == "admin/deploy" { request } else { request.timeout(REQUEST_TIMEOUT) }
    }
}

async fn send_post(request: RequestBuilder, path: &str) -> anyhow::Result<Version> {
    let response = request.send().await.with_context(|| format!("the outcome of POST /v1/{path} is unknown"))?;
    Ok(read_answer::<Answer>(response).await?.version)
}

#[derive(Deserialize)]
struct Answer {
    version: Version,
    #[serde(default)]
    forks: Vec<Version>,
    /// Only in the status of a PostgreSQL source.
    lsn_offset: Option<u64>,
}

/// The `error` of a writer's response.
#[derive(Debug, Deserialize)]
pub struct Refusal {
    pub code: String,
    pub message: String,
    #[serde(skip)]
    status: reqwest::StatusCode,
}

impl std::fmt::Display for Refusal {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} (status {})", self.message, self.status)
    }
}

async fn read_answer<T: DeserializeOwned>(response: reqwest::Response) -> anyhow::Result<T> {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Body<T> {
        Success(T),
        Failure { error: Refusal },
    }
    let (url, status) = (response.url().clone(), response.status());
    match response.json().await.with_context(|| format!("{url} is not a primary's API (status {status})"))? {
        Body::Success(answer) => Ok(answer),
        Body::Failure { error } => bail!(Refusal { status, ..error }),
    }
}
