//! `livejoin subscribe`.

use std::io::{ErrorKind, IsTerminal, Write, stdout};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::bail;
use livejoin_data::unescape_reserved_keys;
use livejoin_load::client::{ClientEvent, Column, Outcome, Staleness};
use livejoin_progress::Version;
use livejoin_runtime::{build_system_tls_config, wait_for_termination};
use livejoin_sql::JsonObject;
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};

use super::connection::read_ca_certificate;
use super::token::{Assignment, parse_assignment, sign_development_token};
use crate::local::{DEFAULT_DATA_DIRECTORY, Manifest};
use crate::terminal::{LiveClient, LiveTable, REDRAW_INTERVAL, Screen};

pub const TOKEN_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);

#[derive(Debug, clap::Args)]
pub struct SubscribeOptions {
    /// Name of a query in queries.sql
    query: String,

    /// Parameters such as project_id=7; a value is JSON, or else a string
    #[arg(value_name = "NAME=VALUE", value_parser = parse_assignment)]
    parameters: Vec<Assignment>,

    /// Claim of the token that is signed when --token is absent; repeatable
    #[arg(long = "claim", value_name = "NAME=VALUE", value_parser = parse_assignment, conflicts_with = "token")]
    claims: Vec<Assignment>,

    /// JWT with which to authenticate
    #[arg(long, env = "LIVEJOIN_TOKEN", hide_env_values = true, value_name = "JWT")]
    token: Option<String>,

    /// Gateway to connect to, as an http or https URL; repeatable [default: those of the local cluster]
    #[arg(long = "url", value_name = "URL")]
    gateway_urls: Vec<String>,

    /// PEM file with the certificate authorities to trust [default: those of the system]
    #[arg(long, env = "LIVEJOIN_CA_CERTIFICATE", value_name = "FILE")]
    ca_certificate: Option<PathBuf>,

    /// Data directory of `livejoin up`
    #[arg(long = "data-dir", env = "LIVEJOIN_DATA_DIR", value_name = "DIR", default_value = DEFAULT_DATA_DIRECTORY)]
    data_directory: PathBuf,

    /// Print each result as a line of JSON, which is the default when the output is not a terminal
    #[arg(long)]
    json: bool,

    /// Exit after this many results
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    count: Option<u64>,
}

pub async fn run_subscribe(options: SubscribeOptions) -> anyhow::Result<()> {
    let gateway_urls = match options.gateway_urls {
        urls if urls.is_empty() => Manifest::read(&options.data_directory)?.gateway_urls,
        urls => urls,
    };
    let token = match options.token {
        Some(token) => token,
        None => sign_development_token(&options.data_directory, options.claims, TOKEN_LIFETIME)?,
    };
    let parameters = to_raw_value(&JsonObject::from_iter(options.parameters))?;
    let mut client = LiveClient::with_cell_type(gateway_urls, token);
    let tls_config = options.ca_certificate.as_deref().map_or_else(build_system_tls_config, read_ca_certificate)?;
    client.tls = Some(Arc::new(tls_config).into());
    let id = client.subscribe(&options.query, &parameters);
    if options.json || options.count.is_some() || !stdout().is_terminal() {
        return print_results(client, id, options.count.unwrap_or(u64::MAX)).await;
    }
    tokio::select! {
        () = wait_for_termination()? => Ok(()),
        result = show_results(client, vec![LiveTable::new(id, format!("{} {parameters}", options.query))], String::new) => result,
    }
}

/// Returns false if only the staleness has changed.
async fn receive_update(client: &mut LiveClient) -> anyhow::Result<bool> {
    match client.receive_change().await? {
        ClientEvent::Error { code, message, .. } => bail!("{message} ({code})"),
        ClientEvent::Advanced(_) => Ok(true),
        ClientEvent::Ignored => Ok(false),
    }
}

#[derive(Serialize)]
struct PrintedResult<'a> {
    columns: &'a [Column],
    rows: Vec<&'a [Box<RawValue>]>,
    version: Option<Version>,
    #[serde(skip_serializing_if = "Option::is_none")]
    stale: Option<Staleness>,
}

/// Prints `result_count` results of subscription `id`, as JSON lines in the format of `POST /v1/query`. A change of
/// the staleness alone is no result, and is logged.
pub async fn print_results(mut client: LiveClient, id: u32, mut result_count: u64) -> anyhow::Result<()> {
    while result_count > 0 {
        let previous_staleness = client.find_staleness();
        let is_update = receive_update(&mut client).await?;
        let subscription = client.get_subscription(id).expect("only an error removes a subscription");
        let stale = client.find_staleness();
        match &stale {
            _ if stale == previous_staleness => {}
            Some(Staleness { cause, message }) => tracing::warn!(cause, "the result is stale: {message}"),
            None => tracing::info!("the result is current"),
        }
        if !is_update || matches!(subscription.outcome, Outcome::Skipped | Outcome::Unchanged) {
            continue;
        }
        let result = &subscription.result;
        let rows = result.iterate_rows().collect();
        let printed = PrintedResult { columns: result.get_columns(), rows, version: subscription.version, stale };
        // A `json` value keeps its line breaks, which JSON allows only between tokens.
        match writeln!(
            stdout(),
            "{}",
            unescape_reserved_keys(&serde_json::to_string(&printed)?).replace(['\n', '\r'], " ")
        ) {
            Err(error) if error.kind() == ErrorKind::BrokenPipe => break,
            result => result?,
        }
        result_count -= 1;
    }
    Ok(())
}

/// Draws `tables` below the text of `format_header` until an error occurs.
pub async fn show_results(
    mut client: LiveClient,
    mut tables: Vec<LiveTable>,
    format_header: impl Fn() -> String,
) -> anyhow::Result<()> {
    let mut screen: Option<Screen> = None;
    let mut redraws = tokio::time::interval(REDRAW_INTERVAL);
    redraws.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        let is_update = {
            // Dropping this future would abandon a handshake.
            let mut update = std::pin::pin!(receive_update(&mut client));
            loop {
                tokio::select! {
                    result = &mut update => break result?,
                    _ = redraws.tick(), if screen.is_some() => {
                        screen.iter_mut().try_for_each(|screen| screen.draw_tables(&format_header(), &tables))?;
                    }
                }
            }
        };
        if is_update {
            tables.iter_mut().for_each(|table| table.update_rows(&client));
            // The screen opens after the first result, so that an immediate error leaves the terminal untouched.
            screen.get_or_insert_with(Screen::open);
        }
        tables.iter_mut().for_each(|table| table.staleness = client.find_staleness());
    }
}
