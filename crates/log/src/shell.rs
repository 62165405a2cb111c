//! Runs a `LogServer` as a process, on a real directory.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use livejoin_cluster::Role;
use livejoin_protocol::record::LogTopology;
use livejoin_runtime::{NodeOptions, NodeRuntime};
use prometheus_client::registry::Registry;
use tokio::sync::Notify;

use crate::disk::{DirectoryConfig, LaneConfig};
use crate::{DirectoryDisk, LogConfig, LogError, LogMetrics, LogServer};

/// The jobs of the last two lanes run for hundreds of milliseconds, and must not keep the event loop or the journal from
/// a core.
pub const DIRECTORY_CONFIG: DirectoryConfig = DirectoryConfig {
    owner_name: "log server",
    is_durable: true,
    reads_ahead: true,
    lanes: [
        LaneConfig { thread_name: "log-journal", thread_count: 1, nice_increment: 0 },
        LaneConfig { thread_name: "log-fetch", thread_count: 2, nice_increment: 0 },
        LaneConfig { thread_name: "log-load", thread_count: 4, nice_increment: 5 },
        LaneConfig { thread_name: "log-maintain", thread_count: 3, nice_increment: 5 },
    ],
};

#[derive(Clone, Debug, clap::Args)]
pub struct LogOptions {
    /// Directory for this server's files; created if absent
    #[arg(long, env = "LIVEJOIN_DATA_DIR", value_name = "DIR")]
    pub data_dir: PathBuf,

    /// Index of this server in --log-servers, from 0; the first three vote
    #[arg(long, env = "LIVEJOIN_SERVER_INDEX", value_name = "INDEX")]
    pub server_index: usize,

    /// Number of shards; the same on all log servers, and fixed for the lifetime of the log
    #[arg(long, env = "LIVEJOIN_SHARDS", value_name = "COUNT", default_value_t = 64)]
    pub shards: u32,

    /// How long a version can be resumed from or rewound to after the log has moved past it
    #[arg(long, env = "LIVEJOIN_RETENTION", value_name = "DURATION", default_value = "6m")]
    #[arg(value_parser = humantime::parse_duration)]
    pub retention: Duration,

    /// Create a new, empty log if the data directories of all log servers are empty. Pass it for the first start only
    #[arg(long, env = "LIVEJOIN_CREATE_LOG")]
    pub create_log: bool,

    /// Continue on a new timeline although acknowledged commits may be lost, as when two voters have lost their data.
    /// Pass it for one start only
    #[arg(long, env = "LIVEJOIN_ACCEPT_DATA_LOSS")]
    pub accept_data_loss: bool,

    #[command(flatten)]
    pub node: NodeOptions,
}

/// Serves until SIGTERM, or until the server fails.
pub async fn run_log_server(options: LogOptions) -> anyhow::Result<()> {
    let topology = LogTopology { servers: options.node.log_servers.clone(), shard_count: options.shards };
    let config = LogConfig {
        retention: options.retention,
        accepts_data_loss: options.accept_data_loss,
        may_create_log: options.create_log,
        ..LogConfig::new(topology, options.server_index)
    };
    config.validate()?;
    let describe_directory = || format!("cannot use the data directory {}", options.data_dir.display());
    let job_completed = Arc::new(Notify::new());
    let notifier = job_completed.clone();
    let disk = DirectoryDisk::open(&options.data_dir, DIRECTORY_CONFIG, move || notifier.notify_one())
        .with_context(describe_directory)?;
    let mut registry = Registry::default();
    let server = LogServer::open(config, disk, LogMetrics::register(&mut registry), &mut rand::rng());
    let mut runtime = NodeRuntime::new(&options.node, Role::Log, server.with_context(describe_directory)?, registry)?;

    let (failure_sender, mut failure_receiver) = tokio::sync::mpsc::channel(1);
    runtime.set_poll_hook(move |server: &mut LogServer, _| {
        server
            .get_failure()
            .map(LogError::to_string)
            .into_iter()
            .for_each(|failure| _ = failure_sender.try_send(failure));
    });
    let handle = runtime.get_local_handle();
    let poll_after_jobs = async {
        loop {
            job_completed.notified().await;
            handle.request_poll();
        }
    };
    tokio::select! {
        result = runtime.run() => result,
        Some(failure) = failure_receiver.recv() => Err(anyhow!(failure)).with_context(describe_directory),
        result = poll_after_jobs => result,
    }
}
