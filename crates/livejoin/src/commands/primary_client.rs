//! Requests to whichever primary is active.

use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail};
use livejoin_progress::Version;
use reqwest::{Client, StatusCode};
use serde::Deserialize;
use serde_json::Value;

use super::connection::Connection;

const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(10);
const DISCOVERY_INTERVAL: Duration = Duration::from_millis(200);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

pub struct ActivePrimary {
    pub url: String,
    /// The newest committed version when the primary was found.
    pub version: Version,
    client: Client,
    admin_token: String,
}

/// Returns the primary that answers `GET /v1/status`.
pub async fn find_active_primary(
    Connection { client, urls, admin_token }: &Connection,
) -> anyhow::Result<ActivePrimary> {
    let deadline = Instant::now() + DISCOVERY_TIMEOUT;
    loop {
        let mut failures = String::new();
        for url in urls {
            let request = client.get(format!("{url}/v1/status")).bearer_auth(admin_token).timeout(STATUS_TIMEOUT);
            match request.send().await {
                Ok(response) if response.status() != StatusCode::SERVICE_UNAVAILABLE => {
                    let version = read_version(response).await?;
                    return Ok(ActivePrimary {
                        url: url.to_owned(),
                        version,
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
    /// Posts to `/v1/{path}` once, since repeating a failover would discard further commits.
    pub async fn post_request(&self, path: &str, body: Value) -> anyhow::Result<Version> {
        let request = self.client.post(format!("{}/v1/{path}", self.url)).bearer_auth(&self.admin_token);
        let response = request.json(&body).timeout(REQUEST_TIMEOUT).send().await;
        read_version(response.with_context(|| format!("the outcome of POST /v1/{path} is unknown"))?).await
    }
}

async fn read_version(response: reqwest::Response) -> anyhow::Result<Version> {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Body {
        Success { version: Version },
        Failure { error: Failure },
    }
    #[derive(Deserialize)]
    struct Failure {
        message: String,
    }
    let (url, status) = (response.url().clone(), response.status());
    match response.json().await.with_context(|| format!("{url} is not a primary's API (status {status})"))? {
        Body::Success { version } => Ok(version),
        Body::Failure { error } => bail!("{} (status {status})", error.message),
    }
}
