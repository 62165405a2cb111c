//! The engine's command-line options and I/O shell.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::put;
use axum::{Json, Router};
use bytesize::ByteSize;
use livejoin_cluster::Role;
use livejoin_data::{PartitionId, StreamId};
use livejoin_dataflow::Limits;
use livejoin_runtime::{MemoryOptions, NodeOptions, NodeRuntime, RemoteHandle, Secret, build_error_response};
use livejoin_store::{Store, StoreConfig};
use prometheus_client::registry::Registry;
use serde::Deserialize;
use tokio::sync::Notify;
use xxhash_rust::xxh3::xxh3_64;

use crate::standby_schedule::STANDBY_INTERVAL;
use crate::{Engine, EngineConfig, EngineMetrics, StorageConfig};

/// A subdirectory, so that a log server whose environment names the same directory keeps its files.
const STORE_DIRECTORY_NAME: &str = "rows";

/// With its index entries. It converts a share of the pool into the rejected rows that a search keeps in memory.
const TYPICAL_ROW_BYTES: usize = 512;

/// Up to 8 threads of the store each take about 4 times the bytes that they sort.
const SORT_MEMORY_FACTOR: usize = 8 * 4;

/// While a deploy reloads inputs, resident memory exceeds the live bytes by about this much, even with a small budget: each
/// thread has its own pages, and freed memory returns late (journal/bugs/N780-reload-beside-large-views.md).
const MEMORY_OVERHEAD_BYTES: usize = 384 << 20;

/// Below this budget, `MEMORY_OVERHEAD_BYTES` exceed the share that the pool leaves anyway.
const SMALL_BUDGET_BYTES_MAX: usize = 1280 << 20;

#[derive(Clone, Debug, clap::Args)]
pub struct EngineOptions {
    /// Directory for the engine's copy of the rows, which is only a cache; by default in the temporary directory
    #[arg(long, env = "LIVEJOIN_DATA_DIR", value_name = "DIR")]
    pub data_dir: Option<PathBuf>,

    /// Memory for rows that no view needs any more, which spares later views their disk reads
    #[arg(long, env = "LIVEJOIN_CACHE_BYTES", value_name = "SIZE", default_value = "128MiB")]
    pub cache_bytes: ByteSize,

    /// Keep all rows in memory, and use no disk
    // No first result waits for a disk read, but memory then follows the stored rows, so it is off by default. Turn it on
    // for a machine without a local disk. See journal/partial-state.md.
    #[arg(long, env = "LIVEJOIN_IN_MEMORY")]
    pub in_memory: bool,

    /// Memory for old row versions, which serve resumes and plans that wait for a lagging input
    #[arg(long, env = "LIVEJOIN_HISTORY_BYTES_MAX", value_name = "SIZE", default_value = "128MiB")]
    pub history_bytes_max: ByteSize,

    /// Memory for parts that wait for an earlier part of their stream
    #[arg(long, env = "LIVEJOIN_PENDING_BYTES_MAX", value_name = "SIZE", default_value = "256MiB")]
    pub pending_bytes_max: ByteSize,

    /// Serve PUT /v1/faults/withheld-streams, for demonstrations and fault tests
    // Off by default because it lets the admin token stall views. See journal/progress-tracking.md.
    #[arg(long, env = "LIVEJOIN_FAULT_INJECTION")]
    pub fault_injection: bool,

    #[command(flatten)]
    pub memory: MemoryOptions,

    #[command(flatten)]
    pub node: NodeOptions,
}

impl EngineOptions {
    /// Returns whether the allocator should favor resident memory over speed. `run_engine` reports an unreadable budget.
    pub fn has_small_budget(&self) -> bool {
        self.memory.read_budget_bytes().is_ok_and(|bytes| bytes < SMALL_BUDGET_BYTES_MAX)
    }
}

pub async fn run_engine(options: EngineOptions) -> anyhow::Result<()> {
    let (mut registry, metrics) = (Registry::default(), EngineMetrics::default());
    metrics.register(&mut registry);
    let memory_pool = options.memory.create_pool(MEMORY_OVERHEAD_BYTES)?;
    let buffer_bytes_max = memory_pool.limit_buffer_bytes(usize::MAX);
    let limit_bytes = |size: ByteSize| buffer_bytes_max.min(size.as_u64() as usize);
    let dense_read_work_max = Limits::default().dense_read_work_max.min(buffer_bytes_max / TYPICAL_ROW_BYTES);
    let config = EngineConfig {
        name: options.node.name.clone(),
        log_servers: options.node.log_servers.clone(),
        seed: xxh3_64(options.node.name.as_bytes()),
        history_bytes_max: limit_bytes(options.history_bytes_max),
        standby_interval: STANDBY_INTERVAL,
        pending_bytes_max: limit_bytes(options.pending_bytes_max),
        limits: Limits { dense_read_work_max, ..Limits::default() },
        memory_pool,
        storage: StorageConfig { cache_bytes: options.cache_bytes.as_u64() as usize, ..StorageConfig::default() },
    };
    let temporary_directory;
    let directory = match &options.data_dir {
        _ if options.in_memory => None,
        Some(directory) => Some(directory.join(STORE_DIRECTORY_NAME)),
        None => {
            temporary_directory = tempfile::TempDir::with_prefix("livejoin-engine-")?;
            Some(temporary_directory.path().to_owned())
        }
    };
    let job_completed = Arc::new(Notify::new());
    let default_store = StoreConfig::default();
    let store_config = StoreConfig {
        cache_bytes: default_store.cache_bytes.min(buffer_bytes_max / 2),
        sorted_bytes_max: default_store.sorted_bytes_max.min(buffer_bytes_max / SORT_MEMORY_FACTOR),
        journal_bytes_max: default_store.journal_bytes_max.min(buffer_bytes_max),
        ..default_store
    };
    let store = directory.map(|directory| open_store(&directory, store_config, job_completed.clone(), &mut registry));
    let store = store.transpose()?;
    let mut runtime = NodeRuntime::new(&options.node, Role::Engine, Engine::new(config, store, metrics), registry)?;
    if options.fault_injection {
        let state = (runtime.get_remote_handle(), options.node.admin_token.clone());
        runtime.add_routes(Router::new().route("/v1/faults/withheld-streams", put(withhold_streams)).with_state(state));
    }
    let handle = runtime.get_local_handle();
    let poll_after_jobs = async {
        loop {
            job_completed.notified().await;
            handle.request_poll();
        }
    };
    let (failure_sender, mut failure_receiver) = tokio::sync::mpsc::channel(1);
    runtime.set_poll_hook(move |engine, _| {
        if let Some(failure) = engine.get_failure() {
            _ = failure_sender.try_send(anyhow::anyhow!("cannot run the log's application: {failure}"));
        }
    });
    tokio::select! {
        result = runtime.run() => result,
        Some(failure) = failure_receiver.recv() => Err(failure),
        result = poll_after_jobs => result,
    }
}

fn open_store(
    directory: &Path,
    config: StoreConfig,
    job_completed: Arc<Notify>,
    registry: &mut Registry,
) -> anyhow::Result<Store> {
    let disk = livejoin_store::open_directory(directory, move || {
        job_completed.notify_one();
        livejoin_allocator::release_empty_pages();
    });
    let disk = disk.with_context(|| format!("cannot use the data directory {}", directory.display()))?;
    config.metrics.register(registry);
    Ok(Store::new(Box::new(disk), config))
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
            let id = schema.and_then(|schema| schema.find_table(&table)).map(|table| table.get_log_id());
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
