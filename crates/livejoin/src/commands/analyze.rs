//! `livejoin explain --analyze`: runs a query once on a local cluster, and reports what its first result cost.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, bail};
use livejoin_cluster::Role;
use livejoin_sql::JsonObject;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::{Value, json};

use super::connection::Connection;
use super::subscribe::TOKEN_LIFETIME;
use super::token::{Assignment, parse_assignment, sign_development_token};
use crate::local::{DEFAULT_DATA_DIRECTORY, Manifest};

#[derive(Debug, clap::Args)]
pub struct AnalyzeOptions {
    /// Also run each query on the local cluster, and show its time and work
    #[arg(long, requires = "query_names")]
    pub analyze: bool,

    /// Parameter for --analyze, such as project_id=7; a value is JSON, or else a string; repeatable
    #[arg(long = "param", value_name = "NAME=VALUE", value_parser = parse_assignment, requires = "analyze")]
    parameters: Vec<Assignment>,

    /// Claim for --analyze; repeatable
    #[arg(long = "claim", value_name = "NAME=VALUE", value_parser = parse_assignment, requires = "analyze")]
    claims: Vec<Assignment>,

    /// Data directory of `livejoin dev` or `up`
    #[arg(long = "data-dir", env = "LIVEJOIN_DATA_DIR", value_name = "DIR", default_value = DEFAULT_DATA_DIRECTORY)]
    data_directory: PathBuf,
}

pub async fn analyze_query(options: &AnalyzeOptions, query: &str) -> anyhow::Result<String> {
    #[derive(Deserialize)]
    struct Answer {
        rows: Vec<IgnoredAny>,
    }
    #[derive(serde::Serialize)]
    struct Request<'a> {
        query: &'a str,
        params: JsonObject,
    }
    let Manifest { nodes, gateway_urls, .. } = Manifest::read(&options.data_directory)?;
    let engine_urls = nodes.into_iter().filter(|node| node.role == Role::Engine).map(|node| node.http_url);
    let engines = Connection::open_local(&options.data_directory, engine_urls.collect())?;
    let token = sign_development_token(&options.data_directory, options.claims.clone(), TOKEN_LIFETIME)?;
    let request = Request { query, params: JsonObject::from_iter(options.parameters.clone()) };
    let request = engines.client.post(format!("{}/v1/query", gateway_urls[0])).bearer_auth(token).json(&request);

    let previous_counts = read_processed_row_counts(&engines, query).await?;
    let started_at = Instant::now();
    let response = request.send().await?;
    let (is_success, body) = (response.status().is_success(), response.bytes().await?);
    let duration = started_at.elapsed();
    if !is_success {
        let error = &serde_json::from_slice::<Value>(&body)?["error"];
        bail!("query \"{query}\" failed after {duration:.1?}: {}", error["message"].as_str().unwrap_or_default());
    }
    let counts = read_processed_row_counts(&engines, query).await?;
    // A standby repeats the work on another engine.
    let processed_count =
        counts.iter().zip(previous_counts).map(|(count, previous)| count.saturating_sub(previous)).max();
    Ok(format!(
        "first result:\n  time: {duration:.1?}\n  rows processed: {}\n  rows returned: {}\n  bytes as JSON: {}\n",
        processed_count.unwrap_or(0),
        serde_json::from_slice::<Answer>(&body)?.rows.len(),
        body.len(),
    ))
}

async fn read_processed_row_counts(engines: &Connection, query: &str) -> anyhow::Result<Vec<u64>> {
    let mut counts = Vec::new();
    for url in &engines.urls {
        let request = engines.client.get(format!("{url}/v1/node")).bearer_auth(&engines.admin_token);
        let read_report = async { request.send().await?.error_for_status()?.json::<Value>().await };
        let report = read_report.await.with_context(|| format!("cannot read the status of the engine at {url}"))?;
        let mut statuses = report["status"]["queries"].as_array().into_iter().flatten();
        let status = statuses.find(|status| status["name"] == json!(query));
        counts.push(status.and_then(|status| status["processed_row_count"].as_u64()).unwrap_or(0));
    }
    Ok(counts)
}
