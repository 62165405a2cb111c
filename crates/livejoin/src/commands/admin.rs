//! `livejoin deploy`, `livejoin rewind` and `livejoin failover`: requests to the active primary.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail};
use livejoin_progress::Version;
use livejoin_sql::ApplicationSource;
use reqwest::{Client, StatusCode};
use serde::Deserialize;
use serde_json::{Value, json};

use super::connection::{Connection, ConnectionOptions};

const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(10);
const DISCOVERY_INTERVAL: Duration = Duration::from_millis(200);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, clap::Args)]
pub struct DeployOptions {
    /// Application directory
    #[arg(long, env = "LIVEJOIN_APP", value_name = "DIR")]
    app: PathBuf,

    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(Debug, clap::Args)]
pub struct RewindOptions {
    /// Position of the newest commit to keep
    #[arg(long)]
    position: u64,

    /// Refuse the rewind unless this timeline is current [default: the current one]
    #[arg(long)]
    timeline: Option<u32>,

    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(Debug, clap::Args)]
pub struct FailoverOptions {
    /// Number of positions by which the promoted replica is stale; their commits are discarded
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    lag: u64,

    #[command(flatten)]
    connection: ConnectionOptions,
}

pub async fn run_deploy(options: DeployOptions) -> anyhow::Result<()> {
    let source = ApplicationSource::read_directory(&options.app)
        .with_context(|| format!("invalid application directory {}", options.app.display()))?;
    let body = json!({"schema": source.schema_sql, "queries": source.queries_sql, "configuration": source.config_toml});
    let (primary, _) = find_active_primary(options.connection).await?;
    println!("Deployed at version {}.", primary.post_request("deploy", body).await?);
    Ok(())
}

pub async fn run_rewind(options: RewindOptions) -> anyhow::Result<()> {
    let (primary, version) = find_active_primary(options.connection).await?;
    let body = json!({"timeline": options.timeline.unwrap_or(version.timeline), "position": options.position});
    println!("Rewound from version {version} to {}.", primary.post_request("rewind", body).await?);
    Ok(())
}

pub async fn run_failover(options: FailoverOptions) -> anyhow::Result<()> {
    let (primary, _) = find_active_primary(options.connection).await?;
    let version = primary.post_request("failover", json!({"lag": options.lag})).await?;
    println!("{} stepped down at version {version}.", primary.url);
    Ok(())
}

struct PrimaryClient {
    client: Client,
    url: String,
    admin_token: String,
}

/// Returns the primary that answers `GET /v1/status`, and its version.
async fn find_active_primary(options: ConnectionOptions) -> anyhow::Result<(PrimaryClient, Version)> {
    let Connection { client, urls, admin_token } = options.resolve_connection(|manifest| manifest.primary_urls)?;
    let deadline = Instant::now() + DISCOVERY_TIMEOUT;
    loop {
        let mut failures = String::new();
        for url in &urls {
            let request = client.get(format!("{url}/v1/status")).bearer_auth(&admin_token).timeout(STATUS_TIMEOUT);
            match request.send().await {
                Ok(response) if response.status() != StatusCode::SERVICE_UNAVAILABLE => {
                    let version = read_version(response).await?;
                    return Ok((PrimaryClient { client, url: url.to_owned(), admin_token }, version));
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

impl PrimaryClient {
    /// Sends the request once, since repeating a failover would discard further commits.
    async fn post_request(&self, command: &str, body: Value) -> anyhow::Result<Version> {
        let request = self.client.post(format!("{}/v1/admin/{command}", self.url)).bearer_auth(&self.admin_token);
        let response = request.json(&body).timeout(REQUEST_TIMEOUT).send().await;
        read_version(response.with_context(|| format!("the outcome of the {command} is unknown"))?).await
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
