//! The source's I/O shell. The state machine has one thread, and the session with PostgreSQL has another.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use livejoin_cluster::{NodeOptions, NodeRuntime, RemoteHandle, Role, Secret, build_error_response};
use livejoin_sql::ApplicationSource;
use prometheus_client::registry::Registry;
use serde::Deserialize;
use serde_json::json;

use crate::connection::PostgresUrl;
use crate::metrics::SourceMetrics;
use crate::session::{SessionConfig, run_sessions};
use crate::setup::SlotName;
use crate::source::{Source, SourceConfig};

/// Passes the URL to a source without showing its password in the process list.
pub const URL_VARIABLE: &str = "LIVEJOIN_POSTGRES_URL";

/// A record is one unit in the memory of log servers and engines, and a log server buffers at most 1 GiB.
const TRANSACTION_BYTES_LIMIT: u64 = 256 << 20;

#[derive(Clone, Debug, clap::Args)]
pub struct SourceOptions {
    /// Application directory, with queries.sql; the active source deploys its own
    #[arg(long, env = "LIVEJOIN_APP", value_name = "DIR")]
    pub app: PathBuf,

    /// URL of the database; prefer the environment variable, since other users can read process arguments
    #[arg(long, env = URL_VARIABLE, value_name = "URL", hide_env_values = true)]
    pub postgres: PostgresUrl,

    /// Name of the replication slot and of the publication; each cluster needs its own
    #[arg(long, env = "LIVEJOIN_POSTGRES_SLOT", value_name = "NAME", default_value = SlotName::DEFAULT)]
    pub postgres_slot: SlotName,

    /// Minimum time between commit records, each of which also costs one catalog query in PostgreSQL
    #[arg(long, env = "LIVEJOIN_COMMIT_INTERVAL", value_name = "DURATION", default_value = "3ms")]
    pub commit_interval: humantime::Duration,

    /// Time to wait after start-up before competing for the writer epoch, so that another source is preferred
    #[arg(long, env = "LIVEJOIN_STANDBY_DELAY", value_name = "DURATION", default_value = "0s")]
    pub standby_delay: humantime::Duration,

    /// Memory for the net changes of one transaction; a larger one is followed by a reload
    #[arg(long, env = "LIVEJOIN_TRANSACTION_BYTES_MAX", value_name = "BYTES", default_value_t = 64 << 20)]
    #[arg(value_parser = clap::value_parser!(u64).range(1 << 10..=TRANSACTION_BYTES_LIMIT))]
    pub transaction_bytes_max: u64,

    #[command(flatten)]
    pub node: NodeOptions,
}

/// Runs a source until SIGTERM or SIGINT.
pub async fn run_source(options: SourceOptions) -> anyhow::Result<()> {
    let session_config = SessionConfig {
        url: options.postgres,
        slot_name: options.postgres_slot,
        source: ApplicationSource::read_with_optional_schema(&options.app).context("invalid application directory")?,
        commit_interval: options.commit_interval.into(),
    };
    let config = SourceConfig {
        name: options.node.name.clone(),
        log_servers: options.node.log_servers.clone(),
        seed: rand::random(),
        standby_delay: options.standby_delay.into(),
        transaction_bytes_max: options.transaction_bytes_max as usize,
    };
    let (metrics, mut registry) = (SourceMetrics::default(), Registry::default());
    metrics.register(&mut registry);
    let mut runtime = NodeRuntime::new(&options.node, Role::Primary, Source::new(config, metrics), registry)?;
    let service = Service { source: runtime.get_remote_handle(), admin_token: options.node.admin_token.clone() };
    runtime.add_routes(Router::new().route("/v1/status", get(serve_status)).with_state(Arc::new(service)));

    // On a multi-threaded runtime, `pg_walstream` reads its sockets in the calling task instead of in further threads.
    let session_runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).thread_name("postgres").enable_all().build()?;
    let sessions = session_runtime.spawn(run_sessions(runtime.get_remote_handle(), session_config));
    let result = tokio::select! {
        result = runtime.run() => result,
        Err(error) = sessions => Err(error).context("the session with PostgreSQL panicked"),
    };
    session_runtime.shutdown_background();
    result
}

struct Service {
    source: RemoteHandle<Source>,
    admin_token: Option<Secret>,
}

#[derive(Deserialize)]
struct StatusParameters {
    lsn: Option<String>,
}

/// Answers with the newest committed version, and with the version to `sync` to for the parameter `lsn`.
async fn serve_status(
    State(service): State<Arc<Service>>,
    headers: HeaderMap,
    Query(parameters): Query<StatusParameters>,
) -> Response {
    if !service.admin_token.as_ref().is_some_and(|token| token.is_bearer_token_in(&headers)) {
        return build_error_response(StatusCode::UNAUTHORIZED, "unauthorized", "the admin token is missing or wrong");
    }
    let Ok(lsn) = parameters.lsn.as_deref().map(pg_walstream::parse_lsn).transpose() else {
        return build_error_response(
            StatusCode::BAD_REQUEST,
            "invalid_lsn",
            "parameter lsn must have the form 16/B374D848",
        );
    };
    let status = service.source.call(move |source, _| {
        let (state, snapshot) = source.get_streaming_state()?;
        let (version, forks) = (state.head.version, state.timelines.get_forks());
        let position = lsn.map(|lsn| lsn.saturating_add(snapshot.lsn_offset).max(snapshot.position));
        let sync_version = position.map(|position| (version.timeline, position));
        Some(json!({"version": version, "forks": forks, "lsn_offset": snapshot.lsn_offset, "sync_version": sync_version}))
    });
    match status.await {
        Ok(Some(status)) => Json(status).into_response(),
        _ => {
            let message = "this source is a standby, is loading a snapshot, or is not connected to PostgreSQL";
            build_error_response(StatusCode::SERVICE_UNAVAILABLE, "unavailable", message)
        }
    }
}
