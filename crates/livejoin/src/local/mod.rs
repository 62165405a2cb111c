//! A cluster on one machine: one supervised process per node, on loopback.

mod directory_lock;
mod layout;
mod manifest;
mod process;
mod secrets;

use std::fs::File;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use directory_lock::lock_data_directory;
pub use layout::{ClusterOptions, UpstreamOptions};
use livejoin_load::find_metric;
pub use manifest::{Manifest, ManifestNode};
use process::{Launcher, NodeEvent};
pub use secrets::{ADMIN_TOKEN_VARIABLE, JWT_SECRET_VARIABLE, SECRETS_FILE_NAME, read_secret};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use crate::logging::LoggingOptions;

pub const DEFAULT_DATA_DIRECTORY: &str = "state";

/// An empty file in the data directory of a cluster that has been ready, and whose log thus has an application.
pub const DEPLOY_MARKER_FILE_NAME: &str = "deployed";

const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(20);
const READINESS_REPORT_INTERVAL: Duration = Duration::from_secs(5);

/// The gauges that are 1 on a primary, or a source, that confirms commits.
const ACTIVE_WRITER_METRICS: [&str; 2] = ["livejoin_primary_is_active", "livejoin_postgres_is_streaming"];

pub struct LocalCluster {
    data_directory: PathBuf,
    manifest: Manifest,
    events: mpsc::Receiver<NodeEvent>,
    stop_request: watch::Sender<bool>,
    supervisors: JoinSet<()>,
    _lock: File,
}

impl LocalCluster {
    /// Locks the data directory and starts the nodes. They log to `log_file`, if given, and
    /// otherwise to this process's standard error.
    pub fn start(options: &ClusterOptions, logging: &LoggingOptions, log_file: Option<File>) -> anyhow::Result<Self> {
        let (data_directory, lock) = lock_data_directory(&options.data_directory)?;
        Manifest::remove(&data_directory)?;
        let mut environment = secrets::load_or_generate_secrets(&data_directory)?;
        environment.extend(logging.list_environment_variables());
        let nodes = layout::plan_nodes(options, &data_directory)?;
        let manifest = Manifest::new(&nodes);

        let (event_sender, events) = mpsc::channel(nodes.len());
        let (stop_request, stop_receiver) = watch::channel(false);
        let executable = std::env::current_exe().context("cannot find the path of this executable")?;
        let launcher = Rc::new(Launcher {
            executable,
            deploy_marker_path: data_directory.join(DEPLOY_MARKER_FILE_NAME),
            environment,
            log_file,
            events: event_sender,
            stop_request: stop_receiver,
        });
        let mut supervisors = JoinSet::new();
        for (node_index, node) in nodes.into_iter().enumerate() {
            supervisors.spawn_local(launcher.clone().supervise_node(node_index, node));
        }
        Ok(Self { data_directory, manifest, events, stop_request, supervisors, _lock: lock })
    }

    pub fn get_manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Waits for every node's `/readyz`, for an active writer and then for `final_step`, and writes the manifest. Fails if a
    /// node exits with an error before that, since a restart does not cure a wrong option or an unreadable data directory.
    pub async fn wait_until_ready(
        &mut self,
        final_step: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
        let nodes = self.manifest.nodes.clone();
        let primary_urls = self.manifest.primary_urls.clone();
        let readiness = async {
            let client = create_probe_client()?;
            wait_for_readiness(&client, &nodes).await;
            wait_for_active_writer(&client, &primary_urls).await;
            final_step.await
        };
        tokio::pin!(readiness);
        loop {
            tokio::select! {
                biased;
                Some(event) = self.events.recv() => match event {
                    NodeEvent::Started { node_index, pid } => self.manifest.nodes[node_index].pid = pid,
                    NodeEvent::Failed { node_index, cause } => bail!("{} failed to start: {cause}", nodes[node_index].name),
                },
                result = &mut readiness => {
                    result?;
                    File::create(self.data_directory.join(DEPLOY_MARKER_FILE_NAME))?;
                    return self.manifest.write(&self.data_directory);
                }
            }
        }
    }

    /// Rewrites the manifest after each restart of a node. Never completes.
    pub async fn track_restarts(&mut self) -> anyhow::Result<()> {
        while let Some(event) = self.events.recv().await {
            let NodeEvent::Started { node_index, pid } = event else { continue };
            self.manifest.nodes[node_index].pid = pid;
            if let Err(error) = self.manifest.write(&self.data_directory) {
                tracing::error!("{error:#}");
            }
        }
        bail!("all node supervisors have ended")
    }

    /// Returns once every node has exited.
    pub async fn stop(mut self) -> anyhow::Result<()> {
        self.stop_request.send_replace(true);
        self.events.close();
        self.supervisors.join_all().await;
        Manifest::remove(&self.data_directory)
    }
}

fn create_probe_client() -> reqwest::Result<reqwest::Client> {
    let builder = reqwest::Client::builder().tls_certs_only([]).no_proxy();
    builder.pool_max_idle_per_host(0).timeout(READINESS_REPORT_INTERVAL).build()
}

async fn wait_for_readiness(client: &reqwest::Client, nodes: &[manifest::ManifestNode]) {
    let mut report_time = Instant::now() + READINESS_REPORT_INTERVAL;
    for (ready_count, node) in nodes.iter().enumerate() {
        let url = format!("{}/readyz", node.http_url);
        while !client.get(&url).send().await.is_ok_and(|response| response.status().is_success()) {
            if Instant::now() >= report_time {
                tracing::info!(ready_count, node_count = nodes.len(), "waiting for {} to catch up", node.name);
                report_time = Instant::now() + READINESS_REPORT_INTERVAL;
            }
            tokio::time::sleep(READINESS_POLL_INTERVAL).await;
        }
    }
}

/// Every writer starts as a standby, and a standby is ready. So `/readyz` does not show that a commit would be confirmed.
async fn wait_for_active_writer(client: &reqwest::Client, primary_urls: &[String]) {
    let mut report_time = Instant::now() + READINESS_REPORT_INTERVAL;
    for url in primary_urls.iter().cycle() {
        if is_writer_active(client, url).await.unwrap_or(false) {
            return;
        }
        if Instant::now() >= report_time {
            tracing::info!("waiting for an active primary, or a source that follows PostgreSQL");
            report_time = Instant::now() + READINESS_REPORT_INTERVAL;
        }
        tokio::time::sleep(READINESS_POLL_INTERVAL).await;
    }
}

/// Reads `/metrics`, which needs no authentication: `--primary-arg` can give the writers another admin token.
async fn is_writer_active(client: &reqwest::Client, url: &str) -> reqwest::Result<bool> {
    let metrics = client.get(format!("{url}/metrics")).send().await?.text().await?;
    Ok(ACTIVE_WRITER_METRICS.iter().any(|name| find_metric(&metrics, name) == Some(1.0)))
}
