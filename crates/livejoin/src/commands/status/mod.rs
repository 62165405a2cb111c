//! `livejoin status`: the operator's view, from the same snapshot as the dashboard.

mod text;
pub mod top;

use std::io::Write;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use livejoin_monitor::Snapshot;
use reqwest::StatusCode;

use super::connection::{Connection, ConnectionOptions};
use crate::local::Manifest;

/// A first snapshot takes two rounds of reports.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Debug, clap::Args)]
pub struct StatusOptions {
    /// Print the snapshot as JSON
    #[arg(long)]
    json: bool,

    /// List every node and query, instead of the first 20 per table with the unhealthy nodes first
    #[arg(long)]
    all: bool,

    /// Exit with status 1 if the cluster has a problem
    #[arg(long)]
    check: bool,

    #[command(flatten)]
    connection: ConnectionOptions,
}

pub async fn run_status(options: StatusOptions) -> anyhow::Result<()> {
    let connection = options.connection.resolve_connection(list_node_urls)?;
    let snapshot = fetch_snapshot(&connection).await?;
    let output = if options.json {
        serde_json::to_string_pretty(&snapshot)? + "\n"
    } else {
        text::format_snapshot(&snapshot, if options.all { usize::MAX } else { text::ROW_COUNT_DEFAULT })
    };
    std::io::stdout().write_all(output.as_bytes())?;
    ensure!(!options.check || snapshot.is_healthy(), "the cluster is not healthy");
    Ok(())
}

fn list_node_urls(manifest: Manifest) -> Vec<String> {
    let other_urls = manifest.nodes.into_iter().map(|node| node.http_url);
    manifest.primary_urls.into_iter().chain(other_urls).collect()
}

/// Asks the nodes in turn, until one answers.
async fn fetch_snapshot(Connection { client, urls, admin_token }: &Connection) -> anyhow::Result<Snapshot> {
    let mut failures = String::new();
    for url in urls {
        let request = client.get(format!("{url}/v1/cluster")).bearer_auth(admin_token).timeout(REQUEST_TIMEOUT);
        match request.send().await {
            Ok(response) if response.status().is_success() => {
                return response.json().await.with_context(|| format!("{url} did not answer with a snapshot"));
            }
            Ok(response) if response.status() == StatusCode::UNAUTHORIZED => {
                bail!("{url} refused LIVEJOIN_ADMIN_TOKEN")
            }
            Ok(response) => failures += &format!("\n  {url}: {}", response.status()),
            Err(error) => failures += &format!("\n  {url}: {}", anyhow!(error).root_cause()),
        }
    }
    bail!("no node answered:{failures}")
}
