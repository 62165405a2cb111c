//! The primary's I/O shell. The state machine has one thread to itself; HTTP, JSON and the compression of
//! parts run on other threads.

mod body;
mod capacity;
mod http;
mod stream;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use livejoin_cluster::{Role, create_latency_histogram};
use livejoin_data::Schema;
use livejoin_protocol::record::REPLICA_COUNT;
use livejoin_runtime::{Monitor, NodeOptions, NodeRuntime, RemoteHandle, Secret};
use livejoin_sql::ApplicationSource;
use livejoin_writer::{ApprovalConfig, PreparedDeploy, ReplicaWorkers, RowCodec};
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;
use tokio::sync::{Notify, OwnedSemaphorePermit, oneshot, watch};

use self::capacity::Capacity;
use crate::transaction::TRANSACTION_BYTES_MAX;
use crate::{ApiError, Completion, Primary, PrimaryConfig, PrimaryMetrics, Reply, Request, Response, Transaction};

/// The limit on an HTTP body and on a WebSocket message. The JSON of a transaction is larger than its encoded rows.
const REQUEST_BYTES_MAX: usize = 2 * TRANSACTION_BYTES_MAX;

/// Larger requests are prepared on a blocking thread, so that they do not delay other connections.
const INLINE_PREPARE_BYTES_MAX: usize = 128 << 10;

/// One per replica of a part, so that the copies are sent in parallel.
const LINK_THREAD_COUNT: NonZeroUsize = NonZeroUsize::new(REPLICA_COUNT).unwrap();

/// How long the last responses may take to reach their sockets after the state machine has stopped.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, clap::Args)]
pub struct PrimaryOptions {
    /// Application directory; deployed only if the log has no application
    #[arg(long, env = "LIVEJOIN_APP", value_name = "DIR")]
    pub app: PathBuf,

    /// Minimum time between commit records; a longer one adds latency and saves work on every node
    #[arg(long, env = "LIVEJOIN_COMMIT_INTERVAL", value_name = "DURATION")]
    #[arg(default_value_t = PrimaryConfig::DEFAULT_COMMIT_INTERVAL.into())]
    pub commit_interval: humantime::Duration,

    /// Time without progress of the log after which requests get status 503
    #[arg(long, env = "LIVEJOIN_QUORUM_TIMEOUT", value_name = "DURATION")]
    #[arg(default_value_t = PrimaryConfig::DEFAULT_QUORUM_TIMEOUT.into())]
    pub quorum_timeout: humantime::Duration,

    /// Time to wait after start-up before competing for the writer epoch, so that another primary is preferred
    #[arg(long, env = "LIVEJOIN_STANDBY_DELAY", value_name = "DURATION", default_value = "0s")]
    pub standby_delay: humantime::Duration,

    /// Memory for undoing recent commits; a rewind beyond it reloads the affected streams from the log
    #[arg(long, env = "LIVEJOIN_UNDO_BYTES", value_name = "BYTES")]
    #[arg(default_value_t = PrimaryConfig::DEFAULT_UNDO_BYTES_MAX)]
    pub undo_bytes: usize,

    /// Threads that serve HTTP and parse transactions; large requests use up to 8 more
    #[arg(long, env = "LIVEJOIN_HTTP_THREADS", value_name = "COUNT", default_value = "4")]
    pub http_threads: NonZeroUsize,

    /// Compress parts also for a log of up to three servers; for a network that is slow or is billed by the byte
    // It saves about 40% of the bytes. It is off because it adds latency where the network keeps
    // up (journal/commit-rounds.md).
    #[arg(long, env = "LIVEJOIN_COMPRESS_PARTS")]
    pub compress_parts: bool,

    #[command(flatten)]
    pub node: NodeOptions,
}

/// Runs a primary until SIGTERM or SIGINT.
pub async fn run_primary(options: PrimaryOptions) -> anyhow::Result<()> {
    let (metrics, mut registry) = (PrimaryMetrics::default(), Registry::default());
    metrics.register(&mut registry);
    let commit_latency = create_latency_histogram();
    let help = "Time from queuing a request's transactions to their acknowledgement";
    registry.register("livejoin_primary_commit_latency_seconds", help, commit_latency.clone());
    let mut primary = Primary::<Caller>::new(create_config(&options), metrics);
    let bulk_thread_count = ReplicaWorkers::choose_thread_count()?;
    primary.set_workers(ReplicaWorkers::start(bulk_thread_count)?);
    primary.enable_approvals(ApprovalConfig::default(), |caller| caller.needs_unused_queries);
    if options.compress_parts {
        primary.enable_compression();
    }
    let mut runtime = NodeRuntime::new(&options.node, Role::Primary, primary, registry)?;
    // Otherwise most parts are sent once and uncompressed, which costs less than the two wake-ups of a link thread.
    if options.compress_parts || options.node.log_servers.len() > REPLICA_COUNT {
        runtime.start_link_threads(LINK_THREAD_COUNT)?;
    }
    let (encoding_sender, encoding) = watch::channel(None);
    let service = Arc::new(Service {
        primary: runtime.get_remote_handle(),
        monitor: runtime.get_monitor(),
        encoding,
        capacity: Capacity::new(),
        admin_token: options.node.admin_token.clone(),
    });
    runtime.add_routes(http::build_router(service.clone()));

    let http_runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(options.http_threads.get())
        .max_blocking_threads(bulk_thread_count)
        .thread_name("primary-http")
        .enable_all()
        .build()?;
    let http_handle = http_runtime.handle().clone();
    let postgres_log_found = Arc::new(Notify::new());
    let notifier = postgres_log_found.clone();
    runtime.set_poll_hook(move |primary, _| {
        if primary.has_postgres_log() {
            notifier.notify_one();
        }
        publish_encoding(primary, &encoding_sender);
        if let Some(deploy) = primary.take_prepared_deploy() {
            http_handle.spawn(service.clone().approve_deploy(deploy));
        }
        deliver_completions(primary, &http_handle, &commit_latency);
    });
    let server = http_runtime.spawn(runtime.take_http_server().serve_requests());
    let result = tokio::select! {
        result = runtime.run() => result,
        () = postgres_log_found.notified() => Err(anyhow::anyhow!(
            "the log is a copy of a PostgreSQL database; run `livejoin up` with --postgres, run `livejoin postgres-source`, \
             or use an empty data directory"
        )),
        result = server => Err(anyhow::anyhow!("the HTTP server stopped: {result:?}")),
    };
    tokio::time::sleep(SHUTDOWN_TIMEOUT).await;
    http_runtime.shutdown_background();
    result
}

fn create_config(options: &PrimaryOptions) -> PrimaryConfig {
    let source = ApplicationSource::read_directory(&options.app);
    let directory_error = source.as_ref().err().map(|error| format!("invalid application directory: {error}"));
    directory_error.iter().for_each(|error| tracing::warn!(error, "this primary cannot start an empty log"));
    let source = source.unwrap_or_default();
    PrimaryConfig {
        directory_error,
        commit_interval: options.commit_interval.into(),
        quorum_timeout: options.quorum_timeout.into(),
        standby_delay: options.standby_delay.into(),
        undo_bytes_max: options.undo_bytes,
        ..PrimaryConfig::new(options.node.name.clone(), options.node.log_servers.clone(), source, rand::random())
    }
}

/// What other threads need to prepare transactions.
#[derive(Clone)]
struct Encoding {
    schema: Arc<Schema>,
    codec: Arc<RowCodec>,
}

fn publish_encoding(primary: &Primary<Caller>, encoding_sender: &watch::Sender<Option<Encoding>>) {
    if let Some(schema) = primary.get_schema() {
        let codec = primary.get_replica().get_store().get_codec();
        let is_current = |sent: &Encoding| Arc::ptr_eq(&sent.schema, schema) && Arc::ptr_eq(&sent.codec, codec);
        if !encoding_sender.borrow().as_ref().is_some_and(is_current) {
            encoding_sender.send_replace(Some(Encoding { schema: schema.clone(), codec: codec.clone() }));
        }
    }
}

/// Waking the connections and freeing their requests is one task, so that the state machine wakes one thread per record.
fn deliver_completions(
    primary: &mut Primary<Caller>,
    http_handle: &tokio::runtime::Handle,
    commit_latency: &Histogram,
) {
    let completions: Vec<_> = std::iter::from_fn(|| primary.poll_completion()).collect();
    if completions.is_empty() {
        return;
    }
    let commit_latency = commit_latency.clone();
    http_handle.spawn(async move {
        let send_response =
            |Completion { caller: Caller { sender, submitted_at, capacity, .. }, response, transactions }| {
                if let Ok(Reply::Transactions(_)) = response {
                    commit_latency.observe(submitted_at.elapsed().as_secs_f64());
                }
                // A client that has disconnected needs no response.
                _ = sender.send(response);
                (transactions, capacity)
            };
        // A connection waits for its oldest response, so in this order it wakes once and writes all of them together.
        let requests: Vec<_> = completions.into_iter().rev().map(send_response).collect();
        // The connections write first.
        tokio::task::yield_now().await;
        drop(requests);
    });
}

struct Caller {
    sender: oneshot::Sender<Response>,
    submitted_at: Instant,
    capacity: OwnedSemaphorePermit,
    /// Whether the request is a deploy that may break only queries without views.
    needs_unused_queries: bool,
}

/// The access of HTTP handlers to the state machine.
struct Service {
    primary: RemoteHandle<Primary<Caller>>,
    monitor: Arc<Monitor>,
    encoding: watch::Receiver<Option<Encoding>>,
    capacity: Capacity,
    admin_token: Option<Secret>,
}

const STOPPED: ApiError = ApiError::Unavailable("this primary has stopped");

impl Service {
    async fn prepare_transactions(&self, mut transactions: Vec<Transaction>, json_bytes: usize) -> Vec<Transaction> {
        let encoding = self.encoding.clone();
        let prepare_all = move || {
            let get_encoding = || encoding.borrow().clone();
            // After a deploy the state machine would prepare them again, which can take longer than its lease.
            while let Some(Encoding { schema, codec }) = get_encoding() {
                for transaction in &mut transactions {
                    transaction.prepare_operations(&schema);
                    transaction.compress_rows(&codec);
                }
                if encoding.borrow().as_ref().is_some_and(|current| Arc::ptr_eq(&current.schema, &schema)) {
                    break;
                }
            }
            transactions
        };
        if json_bytes <= INLINE_PREPARE_BYTES_MAX {
            return prepare_all();
        }
        tokio::task::spawn_blocking(prepare_all).await.expect("preparing a transaction does not panic")
    }

    async fn approve_deploy(self: Arc<Self>, deploy: PreparedDeploy) {
        let is_approved =
            self.monitor.approve_deploy(deploy.find_preloaded_version(), &deploy.list_broken_queries()).await;
        let (version, answer) = (deploy.version, deploy.into_answer(is_approved));
        _ = self.primary.send(move |primary, _| primary.answer_prepared_deploy(version, answer)).await;
    }

    /// Queues `request` behind this task's earlier ones, and returns the future of its response.
    async fn submit_request(
        &self,
        request: Request,
        capacity: OwnedSemaphorePermit,
    ) -> impl Future<Output = Response> + use<> {
        self.submit_checked_request(request, capacity, false).await
    }

    /// As `submit_request`, with `Caller::needs_unused_queries`.
    async fn submit_checked_request(
        &self,
        request: Request,
        capacity: OwnedSemaphorePermit,
        needs_unused_queries: bool,
    ) -> impl Future<Output = Response> + use<> {
        let (sender, receiver) = oneshot::channel();
        let caller = Caller { sender, submitted_at: Instant::now(), capacity, needs_unused_queries };
        // If the node has stopped, dropping the closure drops `sender`, which `receiver` reports.
        _ = self.primary.send(move |primary, _| primary.submit_request(caller, request)).await;
        async { receiver.await.unwrap_or(Err(STOPPED)) }
    }
}
