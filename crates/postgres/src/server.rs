//! The source's I/O shell. The state machine has one thread, and the session with PostgreSQL has another.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use bytesize::ByteSize;
use livejoin_cluster::Role;
use livejoin_progress::Version;
use livejoin_runtime::{Monitor, NodeOptions, NodeRuntime, RemoteHandle, Secret, build_error_response};
use livejoin_sql::{ApplicationSource, BreakingChanges};
use livejoin_writer::{ApprovalConfig, PreparedDeploy, ReplicaWorkers, RowFile, RowFileConfig};
use prometheus_client::registry::Registry;
use serde::Deserialize;
use serde_json::json;
use tokio::sync::{Mutex, Notify, oneshot, watch};

use crate::connection::PostgresUrl;
use crate::metrics::SourceMetrics;
use crate::session::{SessionConfig, run_sessions};
use crate::settings::prefetch_zones;
use crate::setup::SlotName;
use crate::source::{DeployError, DeployId, Source, SourceConfig};
use crate::standby_check::StandbyCheck;
use crate::status::{StatusParameters, StatusService};

/// Passes the URL to a source without showing its password in the process list.
pub const URL_VARIABLE: &str = "LIVEJOIN_POSTGRES_URL";

/// A record is one unit in the memory of log servers and engines, and a log server buffers at most 1 GiB.
const TRANSACTION_BYTES_LIMIT: u64 = 256 << 20;

const STEP_DURATION: Duration = Duration::from_millis(20);

const ROW_DIRECTORY_NAME: &str = "source-rows";

const DEPLOY_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, clap::Args)]
pub struct SourceOptions {
    /// Application directory, with queries.sql; deployed only if the log has no application
    #[arg(long, env = "LIVEJOIN_APP", value_name = "DIR")]
    pub app: PathBuf,

    /// URL of the database; prefer the environment variable, since other users can read process arguments
    #[arg(long, env = URL_VARIABLE, value_name = "URL", hide_env_values = true)]
    pub postgres: PostgresUrl,

    /// Name of the replication slot and of the publication; each cluster needs its own
    #[arg(long, env = "LIVEJOIN_POSTGRES_SLOT", value_name = "NAME", default_value = SlotName::DEFAULT)]
    pub postgres_slot: SlotName,

    /// Directory for the source's copy of the rows, which is only a cache; by default in the temporary directory
    #[arg(long, env = "LIVEJOIN_DATA_DIR", value_name = "DIR")]
    pub data_dir: Option<PathBuf>,

    /// Memory for the rows that were recently read or changed
    #[arg(long, env = "LIVEJOIN_CACHE_BYTES", value_name = "SIZE", default_value = "128MiB")]
    pub cache_bytes: ByteSize,

    /// Keep all rows in memory, and use no disk
    // No commit waits for a disk read, but memory then follows the stored rows, so it is off by default. Turn it on for a
    // machine without a local disk. See journal/source-store.md.
    #[arg(long, env = "LIVEJOIN_IN_MEMORY")]
    pub in_memory: bool,

    /// Minimum time between commit records; longer while their catalog checks would exceed their budget
    #[arg(long, env = "LIVEJOIN_COMMIT_INTERVAL", value_name = "DURATION", default_value = "3ms")]
    pub commit_interval: humantime::Duration,

    /// Time for which a query that a migration has broken waits for a further transaction, before it fails
    #[arg(long, env = "LIVEJOIN_MIGRATION_TIMEOUT", value_name = "DURATION", default_value = "5s")]
    pub migration_timeout: humantime::Duration,

    /// Time to wait after start-up before competing for the writer epoch, so that another source is preferred
    #[arg(long, env = "LIVEJOIN_STANDBY_DELAY", value_name = "DURATION", default_value = "0s")]
    pub standby_delay: humantime::Duration,

    /// Memory for the net changes of open transactions; the tables of a larger one wait while it is applied
    #[arg(long, env = "LIVEJOIN_TRANSACTION_BYTES_MAX", value_name = "BYTES", default_value_t = 64 << 20)]
    #[arg(value_parser = clap::value_parser!(u64).range(1 << 10..=TRANSACTION_BYTES_LIMIT))]
    pub transaction_bytes_max: u64,

    /// File with the bearer token that allows backends only GET /v1/status; the variable holds the token itself
    #[arg(long = "status-token-file", env = "LIVEJOIN_STATUS_TOKEN", value_name = "FILE", hide_env_values = true)]
    pub status_token: Option<Secret>,

    #[command(flatten)]
    pub node: NodeOptions,
}

/// Runs a source until SIGTERM or SIGINT.
pub async fn run_source(options: SourceOptions) -> anyhow::Result<()> {
    let directory = ApplicationSource::read_with_optional_schema(&options.app);
    let directory_error = directory.as_ref().err().map(|error| format!("invalid application directory: {error}"));
    directory_error.iter().for_each(|error| tracing::warn!(error, "this source cannot start an empty log"));
    let session_config = SessionConfig {
        url: options.postgres,
        slot_name: options.postgres_slot,
        commit_interval: options.commit_interval.into(),
        migration_timeout: options.migration_timeout.into(),
    };
    let standby_check = StandbyCheck {
        url: session_config.url.clone(),
        slot_name: session_config.slot_name.clone(),
        known_mapping: None,
    };
    let temporary_directory;
    let row_directory = match &options.data_dir {
        _ if options.in_memory => None,
        Some(directory) => Some(directory.join(ROW_DIRECTORY_NAME)),
        None => {
            temporary_directory = tempfile::TempDir::with_prefix("livejoin-source-")?;
            Some(temporary_directory.path().to_owned())
        }
    };
    let (metrics, mut registry) = (SourceMetrics::default(), Registry::default());
    metrics.register(&mut registry);
    let file_config = RowFileConfig { cache_bytes: options.cache_bytes.0 as usize, ..RowFileConfig::default() };
    file_config.metrics.register(&mut registry);
    let job_completed = Arc::new(Notify::new());
    let row_file = row_directory.map(|path| create_row_file(&path, file_config, job_completed.clone())).transpose()?;
    let config = SourceConfig {
        name: options.node.name.clone(),
        log_servers: options.node.log_servers.clone(),
        seed: rand::random(),
        standby_delay: options.standby_delay.into(),
        transaction_bytes_max: options.transaction_bytes_max as usize,
        step_duration: STEP_DURATION,
        row_file,
        directory: directory.unwrap_or_default(),
        directory_error,
    };
    let mut source = Source::new(config, metrics);
    source.set_workers(ReplicaWorkers::start(ReplicaWorkers::choose_thread_count()?)?);
    let mut runtime = NodeRuntime::new(&options.node, Role::Primary, source, registry)?;
    let (version_sender, streaming_version) = watch::channel(None);
    runtime.set_poll_hook(move |source, _| {
        let version = source.get_streaming_state().map(|(state, _)| state.head.version);
        version_sender.send_if_modified(|current| std::mem::replace(current, version) != version);
    });
    let status = StatusService { source: runtime.get_remote_handle(), streaming_version };
    // The sessions have their own thread, so that reading PostgreSQL overlaps with the state machine.
    let session_runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).thread_name("postgres").enable_all().build()?;
    let service = Service {
        status,
        url: session_config.url.clone(),
        session_runtime: session_runtime.handle().clone(),
        deploy_order: Mutex::new(()),
        monitor: runtime.get_monitor(),
        source: runtime.get_remote_handle(),
        admin_token: options.node.admin_token.clone(),
        status_token: options.status_token,
    };
    let routes = Router::new().route("/v1/status", get(serve_status)).route("/v1/admin/deploy", post(serve_deploy));
    runtime.add_routes(routes.with_state(Arc::new(service)));

    let sessions =
        session_runtime.spawn(run_sessions(runtime.get_remote_handle(), runtime.get_monitor(), session_config));
    let checks = session_runtime.spawn(standby_check.repeat_checks(runtime.get_remote_handle()));
    let handle = runtime.get_local_handle();
    let poll_after_jobs = async {
        loop {
            job_completed.notified().await;
            handle.request_poll();
        }
    };
    let result = tokio::select! {
        result = poll_after_jobs => result,
        result = runtime.run() => result,
        Err(error) = sessions => Err(error).context("the session with PostgreSQL panicked"),
        Err(error) = checks => Err(error).context("the standby check panicked"),
    };
    session_runtime.shutdown_background();
    result
}

fn create_row_file(directory: &Path, config: RowFileConfig, job_completed: Arc<Notify>) -> anyhow::Result<RowFile> {
    RowFile::create_in_directory(directory, config, move || job_completed.notify_one())
        .with_context(|| format!("cannot use the data directory {}", directory.display()))
}

struct Service {
    source: RemoteHandle<Source>,
    status: StatusService,
    url: PostgresUrl,
    session_runtime: tokio::runtime::Handle,
    /// Keeps deploys in the order of their arrival while one measures time zones.
    deploy_order: Mutex<()>,
    monitor: Arc<Monitor>,
    admin_token: Option<Secret>,
    status_token: Option<Secret>,
}

impl Service {
    fn refuse_unauthorized(&self, headers: &HeaderMap) -> Option<Response> {
        let is_authorized = self.admin_token.as_ref().is_some_and(|token| token.is_bearer_token_in(headers));
        let message = "the admin token is missing or wrong";
        (!is_authorized).then(|| build_error_response(StatusCode::UNAUTHORIZED, "unauthorized", message))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DeployRequest {
    schema: Option<String>,
    queries: String,
    configuration: Option<String>,
    /// Ignored, since PostgreSQL keeps whatever the log drops.
    #[serde(default, rename = "drop")]
    _drop: Vec<String>,
    /// `None` allows breaking changes only to queries without subscriptions.
    allow_breaking: Option<bool>,
}

/// Answers once the files are deployed, which includes the copy of every table that lacks a column for them.
async fn serve_deploy(State(service): State<Arc<Service>>, headers: HeaderMap, body: bytes::Bytes) -> Response {
    if let Some(refusal) = service.refuse_unauthorized(&headers) {
        return refusal;
    }
    let DeployRequest { schema, queries, configuration, allow_breaking, .. } = match serde_json::from_slice(&body) {
        Ok(request) => request,
        Err(error) => return build_error_response(StatusCode::BAD_REQUEST, "invalid_request", &error.to_string()),
    };
    let files =
        ApplicationSource { schema_sql: schema.unwrap_or_default(), queries_sql: queries, config_toml: configuration };
    let mut outcome = deploy_files(&service, files.clone(), allow_breaking == Some(true), false).await;
    if let (Ok(Err(DeployError::BreakingChanges(changes))), None) = (&outcome, allow_breaking)
        && service.monitor.are_queries_unused(&changes.list_query_names()).await
    {
        outcome = deploy_files(&service, files, true, true).await;
    }
    match outcome {
        Ok(Ok(version)) => {
            service.monitor.wait_for_gateways(version).await;
            Json(json!({"version": version})).into_response()
        }
        Ok(Err(DeployError::InvalidApplication(message))) => {
            build_error_response(StatusCode::BAD_REQUEST, "invalid_application", &message)
        }
        Ok(Err(DeployError::BreakingChanges(changes))) => {
            build_error_response(StatusCode::BAD_REQUEST, BreakingChanges::ERROR_CODE, &changes.to_string())
        }
        Err(message) => build_error_response(StatusCode::SERVICE_UNAVAILABLE, "unavailable", message),
    }
}

/// With `needs_unused_queries`, the deploy may break only queries without views. The outer error says that this source is not active.
async fn deploy_files(
    service: &Arc<Service>,
    files: ApplicationSource,
    allow_breaking: bool,
    needs_unused_queries: bool,
) -> Result<Result<Version, DeployError>, &'static str> {
    let order_guard = service.deploy_order.lock().await;
    let settings = service.source.call(|source, _| source.get_deployed_settings()).await.unwrap_or_default();
    _ = service.session_runtime.spawn(prefetch_zones(service.url.clone(), files.queries_sql.clone(), settings)).await;
    // The deploy needs its approval also if the client disconnects, which drops this future.
    let (service, (queued_sender, queued)) = (service.clone(), oneshot::channel());
    let outcome = tokio::spawn(async move {
        let request = service.source.call(move |source, environment| {
            let generation = source.get_generation()?;
            let mut ingest = source.get_ingest(environment, generation)?;
            let id = ingest.request_deploy(files, allow_breaking);
            ingest.require_approval(ApprovalConfig::default(), needs_unused_queries);
            Some((generation, id))
        });
        let (generation, id) = request.await.ok().flatten().ok_or("this source is a standby")?;
        _ = queued_sender.send(());
        wait_for_deploy(service, generation, id).await
    });
    _ = queued.await;
    drop(order_guard);
    outcome.await.unwrap_or(Err("this source has stopped"))
}

async fn wait_for_deploy(
    service: Arc<Service>,
    generation: u64,
    id: DeployId,
) -> Result<Result<Version, DeployError>, &'static str> {
    loop {
        tokio::time::sleep(DEPLOY_POLL_INTERVAL).await;
        let poll = service.source.call(move |source, environment| {
            let mut ingest = source.get_ingest(environment, generation)?;
            Some((ingest.take_deploy_outcome(id), ingest.take_prepared_deploy(id)))
        });
        let message = "this source became a standby, and the deploy may not have happened; repeat it";
        match poll.await.ok().flatten().ok_or(message)? {
            (Some(outcome), _) => return Ok(outcome),
            (None, Some(deploy)) => _ = tokio::spawn(approve_deploy(service.clone(), generation, id, deploy)),
            (None, None) => {}
        }
    }
}

async fn approve_deploy(service: Arc<Service>, generation: u64, id: DeployId, deploy: PreparedDeploy) {
    let is_approved =
        service.monitor.approve_deploy(deploy.find_preloaded_version(), &deploy.list_broken_queries()).await;
    let (version, answer) = (deploy.version, deploy.into_answer(is_approved));
    let call = service.source.call(move |source, environment| {
        source.get_ingest(environment, generation).map(|mut ingest| ingest.answer_prepared_deploy(id, version, answer))
    });
    _ = call.await;
}

async fn serve_status(
    State(service): State<Arc<Service>>,
    headers: HeaderMap,
    Query(parameters): Query<StatusParameters>,
) -> Response {
    let has_status_token = service.status_token.as_ref().is_some_and(|token| token.is_bearer_token_in(&headers));
    if !has_status_token && let Some(refusal) = service.refuse_unauthorized(&headers) {
        return refusal;
    }
    service.status.read_status(parameters).await.into_response()
}
