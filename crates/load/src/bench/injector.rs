//! Injects the faults that concern the cluster. Workers inject those that concern tabs.
//!
//! Signals go only to the nodes of the cluster that this process started.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::try_join_all;
use livejoin_progress::Version;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tokio::time::{Instant, sleep, sleep_until};

use super::fault::{Fault, FaultAction};
use super::manifest::{Manifest, Node};
use super::resources::{fetch_metrics, find_metric};
use crate::session::PrimaryClient;

const RESTART_TIMEOUT: Duration = Duration::from_secs(300);
const RESTART_POLL_INTERVAL: Duration = Duration::from_millis(100);
const LOG_LEADER: &str = "log-leader";

pub struct Injector<'a> {
    pub manifest_path: &'a Path,
    pub primary: &'a PrimaryClient,
    pub http: &'a reqwest::Client,
    pub partition_count: u32,
    /// Converts the duration of a rewind into positions.
    pub commit_rate: f64,
    /// No rewind goes below this position, because the model cannot undo the bulk load.
    pub load_position: u64,
}

pub struct InjectedFault {
    pub time: Duration,
    pub description: String,
    /// Empty for a fault of the whole cluster.
    pub node_names: Vec<String>,
}

/// Sends SIGCONT when dropped, also if the run is interrupted.
struct PausedNode(Node);

impl Drop for PausedNode {
    fn drop(&mut self) {
        if let Err(error) = send_signal(&self.0, Signal::CONT) {
            tracing::warn!(%error, "cannot resume the node");
        }
    }
}

/// Rejects a fault that names no node, before the run spends time on loading.
pub fn validate_node_selectors(faults: &[Fault], manifest: &Manifest) -> anyhow::Result<()> {
    for (fault, selector) in faults.iter().filter_map(|fault| Some((fault, fault.action.get_node_selector()?))) {
        let is_known = selector == LOG_LEADER || manifest.nodes.iter().any(|node| node.is_selected_by(selector));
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
            let detail = self.inject_fault(&fault.action).await.with_context(|| format!("--fault {fault} failed"))?;
            let node_names = match &fault.action {
                FaultAction::External { node_names } => node_names.clone(),
                action if action.is_signal() => detail.iter().cloned().collect(),
                _ => Vec::new(),
            };
            let description = detail.map_or_else(|| fault.to_string(), |detail| format!("{fault} ({detail})"));
            Ok(InjectedFault { time: fault.time, description, node_names })
        }))
        .await
    }

    /// Returns what the action did. For a signal, that is the name of its node.
    async fn inject_fault(&self, action: &FaultAction) -> anyhow::Result<Option<String>> {
        let (path, body) = match action {
            FaultAction::Rewind { distance } => {
                let (version, lag) = self.count_recent_positions(*distance).await?;
                ("/v1/admin/rewind", json!({"timeline": version.timeline, "position": version.position - lag}))
            }
            FaultAction::Failover { lag } => {
                ("/v1/admin/failover", json!({"lag": self.count_recent_positions(*lag).await?.1}))
            }
            FaultAction::RollingRestart { role } => return self.restart_nodes(role.as_deref()).await.map(Some),
            FaultAction::Withhold { table, share, duration } => {
                let stream_count = (f64::from(self.partition_count) * share).ceil() as u32;
                self.withhold_streams(table, stream_count).await?;
                sleep(*duration).await;
                self.withhold_streams(table, 0).await?;
                return Ok(Some(format!("{stream_count} streams")));
            }
            _ => return self.signal_node(action).await,
        };
        Ok(Some(format!("continued at {}", self.primary.post_request(path, body.to_string().into()).await?)))
    }

    /// Makes every engine treat the streams of `table` in the first `stream_count` partitions as lost.
    async fn withhold_streams(&self, table: &str, stream_count: u32) -> anyhow::Result<()> {
        let streams: Vec<_> =
            (0..stream_count).map(|partition| json!({"table": table, "partition": partition})).collect();
        for node in Manifest::read_file(self.manifest_path)?.nodes.iter().filter(|node| node.role == "engine") {
            let request = self.http.put(format!("{}/v1/faults/withheld-streams", node.http_url));
            request.bearer_auth(&self.primary.endpoints.admin_token).json(&streams).send().await?.error_for_status()?;
        }
        Ok(())
    }

    /// Returns the newest version, and the approximate number of positions committed within `duration` before it.
    async fn count_recent_positions(&self, duration: Duration) -> anyhow::Result<(Version, u64)> {
        let version = self.primary.fetch_status().await?.version;
        let position_count = (duration.as_secs_f64() * self.commit_rate) as u64;
        Ok((version, position_count.min(version.position.saturating_sub(self.load_position))))
    }

    async fn signal_node(&self, action: &FaultAction) -> anyhow::Result<Option<String>> {
        let Some(selector) = action.get_node_selector() else { return Ok(None) };
        let node = self.find_node(selector).await?;
        match action {
            FaultAction::Terminate { .. } => send_signal(&node, Signal::TERM)?,
            FaultAction::Pause { duration, .. } => {
                let _paused_node = pause_node(&node)?;
                sleep(*duration).await;
            }
            FaultAction::Erase { .. } => {
                // A running node could recreate files during the deletion.
                send_signal(&node, Signal::STOP)?;
                sleep(Duration::from_millis(50)).await;
                let removal = node.data_dir.iter().filter(|path| path.exists()).try_for_each(std::fs::remove_dir_all);
                send_signal(&node, Signal::KILL)?;
                removal?;
            }
            _ => send_signal(&node, Signal::KILL)?,
        }
        Ok(Some(node.name))
    }

    async fn find_node(&self, selector: &str) -> anyhow::Result<Node> {
        for node in Manifest::read_file(self.manifest_path)?.nodes {
            let is_match = match (selector, node.role.as_str()) {
                (LOG_LEADER, "log") => {
                    let metrics = fetch_metrics(self.http, &node).await.unwrap_or_default();
                    find_metric(&metrics, "livejoin_log_is_leader") == Some(1.0)
                }
                ("primary", "primary") => {
                    self.primary.fetch_status().await?;
                    node.http_url == self.primary.get_active_url()
                }
                _ => node.is_selected_by(selector),
            };
            if is_match {
                return Ok(node);
            }
        }
        anyhow::bail!("no node is {selector:?} now")
    }

    async fn restart_nodes(&self, role: Option<&str>) -> anyhow::Result<String> {
        let start_time = Instant::now();
        let mut nodes = Manifest::read_file(self.manifest_path)?.nodes;
        nodes.retain(|node| role.is_none_or(|role| node.is_selected_by(role)));
        for node in &nodes {
            let node = self.find_node(&node.name).await?;
            send_signal(&node, Signal::TERM)?;
            let deadline = Instant::now() + RESTART_TIMEOUT;
            while self.find_node(&node.name).await?.pid == node.pid || !self.is_ready(&node).await {
                ensure!(Instant::now() < deadline, "{} was not ready within {RESTART_TIMEOUT:?}", node.name);
                sleep(RESTART_POLL_INTERVAL).await;
            }
        }
        Ok(format!("{} nodes in {:.1} s", nodes.len(), start_time.elapsed().as_secs_f64()))
    }

    async fn is_ready(&self, node: &Node) -> bool {
        let request = self.http.get(format!("{}/readyz", node.http_url)).timeout(Duration::from_secs(1));
        request.send().await.is_ok_and(|response| response.status().is_success())
    }
}

fn pause_node(node: &Node) -> anyhow::Result<PausedNode> {
    send_signal(node, Signal::STOP).map(|()| PausedNode(node.clone()))
}

fn send_signal(node: &Node, signal: Signal) -> anyhow::Result<()> {
    let pid = node.pid.filter(|pid| *pid > 1).and_then(Pid::from_raw);
    let pid = pid.with_context(|| format!("{} has no process id", node.name))?;
    kill_process(pid, signal).with_context(|| format!("cannot send {signal:?} to {}", node.name))
}
