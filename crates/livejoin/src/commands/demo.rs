//! `livejoin demo`.

use std::fs::{self, File};
use std::io::{IsTerminal, stdout};
use std::path::Path;

use anyhow::Context;
use clap::Parser;
use livejoin_cluster::wait_for_termination;
use livejoin_load::client::LiveClient;
use livejoin_load::{Endpoints, FeaturedBoard, Traffic, write_boards_application};
use serde_json::json;

use super::subscribe::{TOKEN_LIFETIME, print_results, show_results};
use super::token::sign_development_token;
use crate::local::{ADMIN_TOKEN_VARIABLE, ClusterOptions, JWT_SECRET_VARIABLE, LocalCluster, Manifest, read_secret};
use crate::logging::LoggingOptions;
use crate::terminal::LiveTable;

/// The fraction of the benchmark's peak workload: 40 teams and 60 commits per second.
const WORKLOAD_SCALE: f64 = 0.001;
const WORKLOAD_SEED: u64 = 1;
const PARTITION_COUNT: u32 = 10_000;

#[derive(Debug, clap::Args)]
pub struct DemoOptions {
    /// Port of the gateway; the primaries take the next ones. 0 picks free ports
    #[arg(long, default_value_t = 0)]
    port: u16,

    /// Print this many results of the board as lines of JSON, and exit
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    count: Option<u64>,
}

pub async fn run_demo(options: &DemoOptions, logging: &LoggingOptions) -> anyhow::Result<()> {
    let termination = wait_for_termination()?;
    let directory = tempfile::Builder::new().prefix("livejoin-demo-").tempdir()?;
    let (app_directory, log_path) = (directory.path().join("app"), directory.path().join("nodes.log"));
    write_boards_application(&app_directory, PARTITION_COUNT)?;
    let cluster_options = ClusterOptions {
        app_directory,
        data_directory: directory.path().to_owned(),
        port: options.port,
        ..ClusterOptions::parse_from(["up", "--app=."])
    };

    eprintln!("Starting 3 log servers, 2 primaries, 2 engines and a gateway...");
    let mut cluster = LocalCluster::start(&cluster_options, logging, Some(File::create(&log_path)?))?;
    let run_cluster = async {
        let readiness = cluster.wait_until_ready().await;
        readiness
            .with_context(|| format!("the nodes logged:\n{}", fs::read_to_string(&log_path).unwrap_or_default()))?;
        let manifest = cluster.get_manifest().clone();
        tokio::select! {
            result = cluster.track_restarts() => result,
            result = run_workload(options, directory.path(), manifest) => result,
        }
    };
    let result = tokio::select! {
        biased;
        () = termination => Ok(()),
        result = run_cluster => result,
    };
    result.and(cluster.stop().await)
}

async fn run_workload(options: &DemoOptions, data_directory: &Path, manifest: Manifest) -> anyhow::Result<()> {
    eprintln!("Loading teams, issues and comments...");
    let endpoints = Endpoints {
        primary_urls: manifest.primary_urls,
        gateway_urls: manifest.gateway_urls.clone(),
        admin_token: read_secret(data_directory, ADMIN_TOKEN_VARIABLE)?,
        jwt_secret: read_secret(data_directory, JWT_SECRET_VARIABLE)?,
    };
    let traffic = Traffic::load(endpoints, WORKLOAD_SCALE, WORKLOAD_SEED).await?;
    tokio::select! {
        result = traffic.run() => result,
        result = show_board(options, data_directory, manifest.gateway_urls, traffic.get_featured_board()) => result,
    }
}

async fn show_board(
    options: &DemoOptions,
    data_directory: &Path,
    gateway_urls: Vec<String>,
    board: FeaturedBoard,
) -> anyhow::Result<()> {
    let FeaturedBoard { team_id, project_id, user_id } = board;
    let claims = vec![("team_id".to_owned(), team_id.into()), ("sub".to_owned(), user_id.to_string().into())];
    let mut client = LiveClient::new(gateway_urls, sign_development_token(data_directory, claims, TOKEN_LIFETIME)?);
    let parameters = json!({"project_id": project_id});
    let board_id = client.subscribe("board", &parameters);
    if options.count.is_some() || !stdout().is_terminal() {
        return print_results(client, board_id, options.count.unwrap_or(u64::MAX)).await;
    }
    let tables = vec![
        LiveTable::new(client.subscribe("status_counts", &parameters), "status_counts".to_owned()),
        LiveTable::new(board_id, "board (issues, joined with users and comment counts)".to_owned()),
    ];
    show_results(client, tables, || format_header(data_directory, board)).await
}

/// Reads the manifest each time, so that the process id follows restarts.
fn format_header(data_directory: &Path, FeaturedBoard { team_id, project_id, user_id }: FeaturedBoard) -> String {
    let nodes = Manifest::read(data_directory).map(|manifest| manifest.nodes).unwrap_or_default();
    let processes: Vec<_> = nodes.iter().map(|node| format!("{} {}", node.name, node.pid)).collect();
    format!(
        "Wuxi Boards, project {project_id} of team {team_id}, under simulated traffic. Ctrl-C exits.\n\
         In another terminal, `kill -9` a node or run another query:\n  \
         {}\n  \
         export LIVEJOIN_DATA_DIR={}\n  \
         livejoin subscribe inbox --claim team_id={team_id} --claim sub={user_id}\n\n",
        processes.chunks(5).map(|line| line.join(", ")).collect::<Vec<_>>().join("\n  "),
        data_directory.display(),
    )
}
