//! The engine's command-line options and I/O shell.

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::put;
use axum::{Json, Router};
use bytesize::ByteSize;
use livejoin_cluster::{NodeOptions, NodeRuntime, RemoteHandle, Role, Secret, build_error_response};
use livejoin_data::{PartitionId, StreamId};
use livejoin_dataflow::Limits;
use prometheus_client::registry::Registry;
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Engine, EngineConfig, EngineMetrics};

#[derive(Clone, Debug, clap::Args)]
pub struct EngineOptions {
    /// Memory for old row versions, which serve resumes and plans that wait for a lagging input
    #[arg(long, env = "LIVEJOIN_HISTORY_BYTES_MAX", value_name = "SIZE", default_value = "256MiB")]
    pub history_bytes_max: ByteSize,

    /// Memory for parts that wait for an earlier part of their stream
    #[arg(long, env = "LIVEJOIN_PENDING_BYTES_MAX", value_name = "SIZE", default_value = "256MiB")]
    pub pending_bytes_max: ByteSize,

    /// Serve PUT /v1/faults/withheld-streams, for demonstrations and fault tests
    // Off by default because it lets the admin token stall views. See journal/progress-tracking.md.
    #[arg(long, env = "LIVEJOIN_FAULT_INJECTION")]
    pub fault_injection: bool,

    #[command(flatten)]
    pub node: NodeOptions,
}

pub async fn run_engine(options: EngineOptions) -> anyhow::Result<()> {
    let (mut registry, metrics) = (Registry::default(), EngineMetrics::default());
    metrics.register(&mut registry);
    let config = EngineConfig {
        name: options.node.name.clone(),
        log_servers: options.node.log_servers.clone(),
        seed: xxh3_64(options.node.name.as_bytes()),
        history_bytes_max: usize::try_from(options.history_bytes_max.as_u64())?,
        pending_bytes_max: usize::try_from(options.pending_bytes_max.as_u64())?,
        limits: Limits::default(),
    };
    let mut runtime = NodeRuntime::new(&options.node, Role::Engine, Engine::new(config, metrics), registry)?;
    if options.fault_injection {
        let state = (runtime.get_remote_handle(), options.node.admin_token.clone());
        runtime.add_routes(Router::new().route("/v1/faults/withheld-streams", put(withhold_streams)).with_state(state));
    }
    runtime.run().await
}

#[derive(Deserialize)]
struct NamedStream {
    table: String,
    partition: PartitionId,
}

/// Replaces the set of withheld streams.
async fn withhold_streams(
    State((handle, admin_token)): State<(RemoteHandle<Engine>, Option<Secret>)>,
    headers: HeaderMap,
    Json(streams): Json<Vec<NamedStream>>,
) -> Response {
    if !admin_token.is_some_and(|token| token.is_bearer_token_in(&headers)) {
        return build_error_response(StatusCode::UNAUTHORIZED, "unauthorized", "expected the admin token");
    }
    let withhold = move |engine: &mut Engine, _: &mut dyn livejoin_cluster::Environment| {
        let resolve_stream = |NamedStream { table, partition }| {
            let schema = engine.get_application().map(|application| application.get_schema());
            let id = schema.and_then(|schema| schema.find_table(&table)).map(|table| table.id);
            id.map(|table| StreamId { table, partition }).ok_or(format!("table {table:?} is not defined"))
        };
        let streams = streams.into_iter().map(resolve_stream).collect::<Result<Vec<_>, _>>()?;
        engine.set_withheld_streams(streams);
        Ok::<_, String>(())
    };
    match handle.call(withhold).await {
        Ok(Ok(())) => StatusCode::NO_CONTENT.into_response(),
        Ok(Err(message)) => build_error_response(StatusCode::BAD_REQUEST, "unknown_table", &message),
        Err(error) => error.into_response(),
    }
}
