//! `livejoin demo`: a temporary cluster with data and traffic, shown in a web page and in the terminal.
//!
//! The page's source is in `clients/typescript/demo`.

mod controls;
mod data;
mod edits;
mod traffic;
mod web;

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{IsTerminal, stdout};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::Context;
use clap::Parser;
use livejoin_load::write_boards_application;
use livejoin_progress::Version;
use livejoin_runtime::{Secret, wait_for_termination};
use serde_json::value::to_raw_value;
use serde_json::{Value, json};
use tokio::net::TcpListener;

use self::data::{FEATURED_TEAM_ID, PROJECT_ID, VIEWER_ID};
use super::connection::Connection;
use super::primary_client::find_active_primary;
use super::subscribe::{TOKEN_LIFETIME, print_results, show_results};
use super::token::sign_development_token;
use crate::local::{ADMIN_TOKEN_VARIABLE, ClusterOptions, LocalCluster, Manifest, read_secret};
use crate::logging::LoggingOptions;
use crate::terminal::{LiveClient, LiveTable};

const PARTITION_COUNT: u32 = 10_000;
const PAGE_QUERIES: &str = include_str!("../../../../../clients/typescript/demo/queries.sql");

#[derive(Debug, clap::Args)]
pub struct DemoOptions {
    /// Port of the web page, on 127.0.0.1. 0 picks a free port
    #[arg(long, default_value_t = 0)]
    web_port: u16,

    /// Port of the gateway; the primaries take the next ones. 0 picks free ports
    #[arg(long, default_value_t = 0)]
    port: u16,

    /// Print this many results of the board as lines of JSON, and exit
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    count: Option<u64>,
}

/// What the web server and the traffic share.
struct Demo {
    /// Authenticates requests to the page's API.
    access_token: Secret,
    data_directory: PathBuf,
    gateway_urls: Vec<String>,
    primaries: Connection,
    state: Mutex<DemoState>,
    /// Held while the withheld streams are sent, so that an older list cannot overtake a newer one.
    withhold_lock: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct DemoState {
    /// The position of the initial data, below which the log is never rewound.
    initial_position: u64,
    withheld_tables: Vec<data::Table>,
    is_traffic_paused: bool,
    allocated_id_count: u64,
    /// The row that each key of the page has created. A real backend has a unique column for this.
    row_ids_by_creation_key: HashMap<String, u64>,
    /// The sequence number in the newest mutation id of each tab.
    last_sequences_by_client: HashMap<String, u64>,
}

impl DemoState {
    /// Returns an id for a new issue or comment. Ids are not reused after a rewind.
    fn allocate_id(&mut self) -> u64 {
        self.allocated_id_count += 1;
        data::INITIAL_ID_MAX + self.allocated_id_count
    }
}

impl Demo {
    fn lock_state(&self) -> MutexGuard<'_, DemoState> {
        self.state.lock().expect("no code panics while it holds the lock")
    }

    async fn commit_operations(&self, operations: Vec<Value>) -> anyhow::Result<Version> {
        find_active_primary(&self.primaries)
            .await?
            .post_request("transactions", json!({"operations": operations}))
            .await
    }

    fn sign_viewer_token(&self, lifetime: std::time::Duration) -> anyhow::Result<String> {
        let claims = vec![
            ("team_id".into(), to_raw_value(&FEATURED_TEAM_ID)?),
            ("sub".into(), to_raw_value(&VIEWER_ID.to_string())?),
        ];
        sign_development_token(&self.data_directory, claims, lifetime)
    }
}

pub async fn run_demo(options: &DemoOptions, logging: &LoggingOptions) -> anyhow::Result<()> {
    let termination = wait_for_termination()?;
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, options.web_port))
        .await
        .with_context(|| format!("--web-port {} is not available (choose another, or 0 for any)", options.web_port))?;
    let directory = tempfile::Builder::new().prefix("livejoin-demo-").tempdir()?;
    let (app_directory, log_path) = (directory.path().join("app"), directory.path().join("nodes.log"));
    write_application(&app_directory)?;
    let cluster_options = ClusterOptions {
        app_directory,
        data_directory: directory.path().to_owned(),
        port: options.port,
        ..ClusterOptions::parse_from(["up", "--app=.", "--engine-arg=--fault-injection"])
    };

    eprintln!("Starting 3 log servers, 2 primaries, 2 engines and a gateway...");
    let mut cluster = LocalCluster::start(&cluster_options, logging, Some(File::create(&log_path)?))?;
    let run_cluster = async {
        let readiness = cluster.wait_until_ready(async { Ok(()) }).await;
        readiness
            .with_context(|| format!("the nodes logged:\n{}", fs::read_to_string(&log_path).unwrap_or_default()))?;
        let manifest = cluster.get_manifest().clone();
        tokio::select! {
            result = cluster.track_restarts() => result,
            result = serve_boards(options, directory.path(), manifest, listener) => result,
        }
    };
    let result = tokio::select! {
        biased;
        () = termination => Ok(()),
        result = run_cluster => result,
    };
    result.and(cluster.stop().await)
}

fn write_application(directory: &Path) -> std::io::Result<()> {
    write_boards_application(directory, PARTITION_COUNT)?;
    let queries_path = directory.join("queries.sql");
    fs::write(&queries_path, fs::read_to_string(&queries_path)? + "\n" + PAGE_QUERIES)
}

async fn serve_boards(
    options: &DemoOptions,
    data_directory: &Path,
    manifest: Manifest,
    listener: TcpListener,
) -> anyhow::Result<()> {
    let dashboard_url = format!("{}/dashboard/", manifest.nodes[0].http_url);
    let primaries = Connection {
        client: reqwest::Client::builder().no_proxy().tls_certs_only([]).build()?,
        urls: manifest.primary_urls,
        admin_token: read_secret(data_directory, ADMIN_TOKEN_VARIABLE)?,
    };
    let demo = Arc::new(Demo {
        access_token: format!("{:032x}", rand::random::<u128>()).parse().map_err(anyhow::Error::msg)?,
        data_directory: data_directory.to_owned(),
        gateway_urls: manifest.gateway_urls,
        primaries,
        state: Mutex::default(),
        withhold_lock: tokio::sync::Mutex::default(),
    });
    let initial_version = demo.commit_operations(data::list_initial_operations()).await?;
    demo.lock_state().initial_position = initial_version.position;
    wait_for_board(&demo, initial_version).await.context("the gateway does not serve the initial data")?;

    let page_url = format!("http://{}/#{}", listener.local_addr()?, demo.access_token.expose_text());
    // Only a token that was generated for this temporary cluster is shown.
    let is_generated = std::env::var_os(ADMIN_TOKEN_VARIABLE).is_none();
    let token = if is_generated { demo.primaries.admin_token.clone() } else { format!("in {ADMIN_TOKEN_VARIABLE}") };
    let addresses =
        format!("Open {page_url} in a browser.\nThe dashboard is at {dashboard_url} with the token {token}");
    eprintln!("{addresses}");
    tokio::select! {
        result = axum::serve(listener, web::build_router(demo.clone())).into_future() => Ok(result?),
        never = traffic::generate_traffic(&demo) => match never {},
        never = controls::repeat_withheld_streams(&demo) => match never {},
        result = show_board(options, &demo, &addresses) => result,
    }
}

/// Returns once the board includes `version`. An earlier subscription could start with the empty board.
async fn wait_for_board(demo: &Demo, version: Version) -> anyhow::Result<()> {
    let body = json!({"query": "board", "params": {"project_id": PROJECT_ID}, "minimum_version": version});
    let request = demo.primaries.client.post(format!("{}/v1/query", demo.gateway_urls[0])).json(&body);
    request.bearer_auth(demo.sign_viewer_token(TOKEN_LIFETIME)?).send().await?.error_for_status()?;
    Ok(())
}

async fn show_board(options: &DemoOptions, demo: &Demo, addresses: &str) -> anyhow::Result<()> {
    let mut client = LiveClient::with_cell_type(demo.gateway_urls.clone(), demo.sign_viewer_token(TOKEN_LIFETIME)?);
    let parameters = json!({"project_id": PROJECT_ID});
    let board_id = client.subscribe("board", &parameters);
    if options.count.is_some() || !stdout().is_terminal() {
        return print_results(client, board_id, options.count.unwrap_or(u64::MAX)).await;
    }
    let tables = vec![
        LiveTable::new(client.subscribe("status_counts", &parameters), "status_counts".to_owned()),
        LiveTable::new(board_id, "board (issues, joined with users and comment counts)".to_owned()),
    ];
    show_results(client, tables, || format_header(&demo.data_directory, addresses)).await
}

/// Reads the manifest each time, so that the process id follows restarts.
fn format_header(data_directory: &Path, addresses: &str) -> String {
    let nodes = Manifest::read(data_directory).map(|manifest| manifest.nodes).unwrap_or_default();
    let processes: Vec<_> = nodes.iter().map(|node| format!("{} {}", node.name, node.pid)).collect();
    format!(
        "Wuxi Boards, under simulated traffic. Ctrl-C exits.\n{addresses}\n\
         In another terminal, `kill -9` a node or run another query:\n  \
         {}\n  \
         export LIVEJOIN_DATA_DIR={}\n  \
         livejoin subscribe inbox --claim team_id={FEATURED_TEAM_ID} --claim sub={VIEWER_ID}\n\n",
        processes.chunks(5).map(|line| line.join(", ")).collect::<Vec<_>>().join("\n  "),
        data_directory.display(),
    )
}

#[cfg(test)]
mod tests {
    use super::super::{application::compile_directory, codegen::generate_module};

    #[test]
    fn keep_query_types_of_page_current() {
        let directory = tempfile::tempdir().unwrap();
        super::write_application(directory.path()).unwrap();
        let module = generate_module(&compile_directory(directory.path(), None).unwrap()).unwrap();
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/typescript/demo/queries.ts");
        expect_test::expect_file![path].assert_eq(&module);
    }
}
