//! Injects the faults that concern the cluster. Workers inject those that concern tabs.
//!
//! Signals go only to the nodes of the cluster that this process started.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::try_join_all;
use livejoin_progress::Version;
use rustix::process::Signal;
use serde_json::json;
use tokio::time::{Instant, sleep, sleep_until};

use super::deploy::deploy_directory;
use super::fault::{Fault, FaultAction};
use super::manifest::{ClusterAccess, Manifest, Node, ZONE_SELECTOR};
use super::options::BenchOptions;
use super::resources::{fetch_metrics, find_metric};
use super::restarts::Restarter;
use crate::postgres::Database;
use crate::session::PrimaryClient;

const LOG_LEADER: &str = "log-leader";

pub struct Injector<'a> {
    pub options: &'a BenchOptions,
    pub access: &'a ClusterAccess,
    pub primary: &'a PrimaryClient,
    pub http: &'a reqwest::Client,
    pub restarter: Restarter<'a>,
    /// No rewind goes below this position, because the model cannot undo the bulk load.
    pub load_position: u64,
    pub database: Option<&'a Database>,
}

pub struct InjectedFault {
    pub fault: Fault,
    /// How long the injection took.
    pub duration: Duration,
    pub description: String,
    /// Empty for a fault of the whole cluster.
    pub node_names: Vec<String>,
}

/// Rejects a fault that names no node, before the run spends time on loading.
pub fn validate_node_selectors(faults: &[Fault], manifest: &Manifest) -> anyhow::Result<()> {
    for (fault, selector) in faults.iter().filter_map(|fault| Some((fault, fault.action.get_node_selector()?))) {
        let is_known = selector == LOG_LEADER || !manifest.select_nodes(selector).is_empty();
        let names: Vec<_> = manifest.nodes.iter().map(|node| &node.name).collect();
        ensure!(is_known, "--fault {fault}: {selector:?} is not a role, {LOG_LEADER:?}, or one of {names:?}");
    }
    for fault in faults {
        let FaultAction::External { node_names } = &fault.action else { continue };
        for name in node_names {
            ensure!(manifest.nodes.iter().any(|node| node.name == *name), "--fault {fault}: no node is named {name:?}");
        }
    }
    Ok(())
}

impl Injector<'_> {
    /// Injects each fault at its time after `start_time`.
    pub async fn inject_faults(&self, faults: &[Fault], start_time: Instant) -> anyhow::Result<Vec<InjectedFault>> {
        try_join_all(faults.iter().map(async |fault| {
            sleep_until(start_time + fault.time).await;
            self.inject_fault(fault).await.with_context(|| format!("--fault {fault} failed"))
        }))
        .await
    }

    async fn inject_fault(&self, fault: &Fault) -> anyhow::Result<InjectedFault> {
        let start_time = Instant::now();
        let (node_names, detail) = match (&fault.action, fault.action.get_node_selector()) {
            (FaultAction::External { node_names }, _) => (node_names.clone(), None),
            (action, Some(selector)) if action.is_signal() => {
                let nodes = self.find_nodes(selector).await?;
                try_join_all(nodes.iter().map(|node| self.signal_node(node, action))).await?;
                let names: Vec<_> = nodes.into_iter().map(|node| node.name).collect();
                let detail = names.join(", ");
                (names, Some(detail))
            }
            (action, _) => (Vec::new(), self.apply_cluster_action(action).await?),
        };
        let description = detail.map_or_else(|| fault.to_string(), |detail| format!("{fault} ({detail})"));
        Ok(InjectedFault { fault: fault.clone(), duration: start_time.elapsed(), description, node_names })
    }

    /// Returns what the action did.
    async fn apply_cluster_action(&self, action: &FaultAction) -> anyhow::Result<Option<String>> {
        let start_time = Instant::now();
        let describe_restarts = |count| Some(format!("{count} nodes in {:.1} s", start_time.elapsed().as_secs_f64()));
        let (path, body) = match action {
            FaultAction::Rewind { distance } => {
                let (version, lag) = self.count_recent_positions(*distance).await?;
                ("/v1/admin/rewind", json!({"timeline": version.timeline, "position": version.position - lag}))
            }
            FaultAction::Failover { lag } => {
                if let Some(database) = self.database {
                    database.promote_standby().await?;
                    return Ok(Some(format!("promoted in {:.1} s", start_time.elapsed().as_secs_f64())));
                }
                ("/v1/admin/failover", json!({"lag": self.count_recent_positions(*lag).await?.1}))
            }
            FaultAction::RollingRestart { role } => {
                return self.restarter.restart_nodes(role.as_deref()).await.map(describe_restarts);
            }
            FaultAction::Upgrade { executable, role } => {
                return self.restarter.upgrade_nodes(executable, role.as_deref()).await.map(describe_restarts);
            }
            FaultAction::FinalizeUpgrade => {
                self.restarter.wait_for_upgrades().await;
                let binary = self.options.binary.as_deref();
                return self.access.run_admin_command(binary, &["finalize-upgrade".as_ref()]).await.map(Some);
            }
            FaultAction::Deploy { directory, .. } => {
                return deploy_directory(directory, self.options, self.access).await.map(|()| None);
            }
            FaultAction::Withhold { table, share, duration } => {
                let stream_count = (f64::from(self.options.get_partition_count()) * share).ceil() as u32;
                self.withhold_streams(table, stream_count).await?;
                sleep(*duration).await;
                self.withhold_streams(table, 0).await?;
                return Ok(Some(format!("{stream_count} streams")));
            }
            _ => return Ok(None),
        };
        Ok(Some(format!("continued at {}", self.primary.post_request(path, body.to_string().into()).await?)))
    }

    /// Makes every engine treat the streams of `table` in the first `stream_count` partitions as lost.
    async fn withhold_streams(&self, table: &str, stream_count: u32) -> anyhow::Result<()> {
        let streams: Vec<_> =
            (0..stream_count).map(|partition| json!({"table": table, "partition": partition})).collect();
        for node in Manifest::read_file(&self.access.manifest_path)?.select_nodes("engine") {
            let request = self.http.put(format!("{}/v1/faults/withheld-streams", node.http_url));
            request.bearer_auth(&self.primary.endpoints.admin_token).json(&streams).send().await?.error_for_status()?;
        }
        Ok(())
    }

    /// Returns the newest version, and the approximate number of positions committed within `duration` before it.
    async fn count_recent_positions(&self, duration: Duration) -> anyhow::Result<(Version, u64)> {
        let version = self.primary.fetch_status().await?.version;
        let position_count = (duration.as_secs_f64() * self.options.workload.get_commit_rate()) as u64;
        Ok((version, position_count.min(version.position.saturating_sub(self.load_position))))
    }

    async fn signal_node(&self, node: &Node, action: &FaultAction) -> anyhow::Result<()> {
        match action {
            FaultAction::Terminate { .. } => node.send_signal(Signal::TERM),
            FaultAction::Pause { duration, .. } => {
                let _paused_node = node.pause_process()?;
                sleep(*duration).await;
                Ok(())
            }
            FaultAction::Erase { .. } => {
                // A running node could recreate files during the deletion.
                node.send_signal(Signal::STOP)?;
                sleep(Duration::from_millis(50)).await;
                let removal = node.data_dir.iter().filter(|path| path.exists()).try_for_each(std::fs::remove_dir_all);
                node.send_signal(Signal::KILL)?;
                Ok(removal?)
            }
            _ => node.send_signal(Signal::KILL),
        }
    }

    /// Returns one node, except for `ZONE_SELECTOR`.
    async fn find_nodes(&self, selector: &str) -> anyhow::Result<Vec<Node>> {
        let manifest = Manifest::read_file(&self.access.manifest_path)?;
        let nodes = manifest.select_nodes(if selector == LOG_LEADER { "log" } else { selector });
        if selector == ZONE_SELECTOR {
            return Ok(nodes);
        }
        for node in nodes {
            let is_match = match selector {
                LOG_LEADER => {
                    let metrics = fetch_metrics(self.http, &node).await.unwrap_or_default();
                    find_metric(&metrics, "livejoin_log_is_leader") == Some(1.0)
                }
                "primary" => {
                    self.primary.fetch_status().await?;
                    node.http_url == self.primary.get_active_url()
                }
                _ => true,
            };
            if is_match {
                return Ok(vec![node]);
            }
        }
        anyhow::bail!("no node is {selector:?} now")
    }
}
