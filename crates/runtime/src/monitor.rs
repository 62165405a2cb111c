//! Collects the reports of all members for the operator's view. Any node can do so.
//!
//! It runs on a thread of its own, and only from a request for a snapshot until `IDLE_TIMEOUT` after the last one. All
//! viewers share its rounds, so a node answers one report per round however many dashboards are open.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use futures_util::future::join_all;
use livejoin_monitor::{Answer, Collector, NodeState, NodeSummary, Round, Snapshot};
use livejoin_progress::Version;
use livejoin_protocol::Address;
use tokio::sync::{mpsc, oneshot, watch};

use crate::membership::{Identity, MemberList};
use crate::process::get_unix_time_us;
use crate::report::request_report;
use crate::transport::{Authenticator, Connection, Purpose};
use crate::{NodeStoppedError, block_on_local};

/// Longer than the one minute to which browsers throttle the timers of a background tab.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const ROUND_INTERVAL_MIN: Duration = Duration::from_secs(1);
/// Bounds a collector to 200 reports per second.
const ROUND_INTERVAL_PER_NODE: Duration = Duration::from_millis(5);
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
/// Covers the time in which an engine sorts the last rows of a large input.
const COLUMN_PROGRESS_TIMEOUT: Duration = Duration::from_secs(20);
const GATEWAY_TIMEOUT: Duration = Duration::from_secs(5);

/// Asks the node's thread for the live members.
#[derive(Clone)]
pub(crate) struct MemberSource(pub mpsc::Sender<oneshot::Sender<MemberList>>);

impl MemberSource {
    pub async fn list_members(&self) -> Result<MemberList, NodeStoppedError> {
        let (reply, receiver) = oneshot::channel();
        self.0.send(reply).await.map_err(|_| NodeStoppedError)?;
        receiver.await.map_err(|_| NodeStoppedError)
    }
}

/// Dropping it ends the thread.
pub struct Monitor {
    requests: mpsc::Sender<()>,
    /// `None` while idle and until the second round.
    snapshots: watch::Receiver<Option<Arc<Snapshot>>>,
}

impl Monitor {
    pub(crate) fn start(
        members: MemberSource,
        authenticator: Authenticator,
        log_servers: Vec<Address>,
    ) -> std::io::Result<Self> {
        let ((requests, request_receiver), (snapshot_sender, snapshots)) = (mpsc::channel(1), watch::channel(None));
        let mut worker =
            Worker { members, authenticator, log_servers, requests: request_receiver, snapshots: snapshot_sender };
        std::thread::Builder::new().name("monitor".to_owned()).spawn(move || {
            while worker.requests.blocking_recv().is_some() {
                if let Err(error) = block_on_local(worker.collect_until_idle()) {
                    return tracing::warn!("the collector of the operator's view has stopped: {error:#}");
                }
                worker.snapshots.send_replace(None);
            }
        })?;
        Ok(Self { requests, snapshots })
    }

    pub async fn get_snapshot(&self) -> Result<Arc<Snapshot>, NodeStoppedError> {
        // A full queue already holds an equal request.
        _ = self.requests.try_send(());
        let mut snapshots = self.snapshots.clone();
        let snapshot = snapshots.wait_for(Option::is_some).await.ok().and_then(|snapshot| snapshot.clone());
        snapshot.ok_or(NodeStoppedError)
    }

    pub async fn wait_for_next_snapshot(&self) -> Result<Arc<Snapshot>, NodeStoppedError> {
        let mut snapshots = self.snapshots.clone();
        snapshots.mark_unchanged();
        _ = self.requests.try_send(());
        snapshots.changed().await.map_err(|_| NodeStoppedError)?;
        self.get_snapshot().await
    }

    /// Returns a snapshot whose reports were all requested after this call. Those of the next one may be older.
    pub async fn collect_snapshot(&self) -> Result<Arc<Snapshot>, NodeStoppedError> {
        self.wait_for_next_snapshot().await?;
        self.wait_for_next_snapshot().await
    }

    /// Waits for the engines to load the upcoming inputs at `preloaded_version`. Returns whether `broken_queries` are unused then.
    pub async fn approve_deploy(&self, preloaded_version: Option<Version>, broken_queries: &[String]) -> bool {
        if let Some(version) = preloaded_version {
            tracing::info!("the deploy waits until the engines have loaded its columns");
            self.wait_for_loaded_columns(version).await;
        }
        broken_queries.is_empty() || self.are_queries_unused(broken_queries).await
    }

    /// Waits until the ready engines have reached `version` and loaded its columns, or until the others make no progress.
    async fn wait_for_loaded_columns(&self, version: Version) {
        let (mut progress, mut progress_at) = (Vec::new(), tokio::time::Instant::now());
        while let Ok(snapshot) = self.wait_for_next_snapshot().await {
            let engines = snapshot.nodes.iter().filter(|it| it.role == "engine" && it.state == NodeState::Ready);
            let loading_engines = engines.filter(|it| it.version < Some(version) || it.stale_input_count > 0);
            let counters = Vec::from_iter(loading_engines.map(|it| (it.stale_input_count, it.replacement_bytes)));
            if counters.is_empty() {
                return;
            } else if counters != progress {
                (progress, progress_at) = (counters, tokio::time::Instant::now());
            } else if progress_at.elapsed() >= COLUMN_PROGRESS_TIMEOUT {
                return tracing::warn!("the deploy continues, although an engine has not loaded its columns");
            }
        }
    }

    /// Waits until the ready gateways have reached `version`, for at most `GATEWAY_TIMEOUT`.
    pub async fn wait_for_gateways(&self, version: Version) {
        let poll_gateways = async {
            let is_behind =
                |it: &NodeSummary| it.role == "gateway" && it.state == NodeState::Ready && it.version < Some(version);
            while self.wait_for_next_snapshot().await.is_ok_and(|snapshot| snapshot.nodes.iter().any(is_behind)) {}
        };
        if tokio::time::timeout(GATEWAY_TIMEOUT, poll_gateways).await.is_err() {
            tracing::warn!(%version, "a gateway has not reached a deploy within {GATEWAY_TIMEOUT:?}");
        }
    }

    /// Returns whether a writer reports that it could take over.
    pub async fn has_ready_standby(&self) -> bool {
        let Ok(snapshot) = self.get_snapshot().await else { return false };
        let mut standbys = snapshot.nodes.iter().filter(|node| node.mode.as_deref() == Some("standby"));
        standbys.any(|node| node.role == "primary" && node.state == NodeState::Ready)
    }

    /// Returns true only if every engine is ready, and none has a view of a query in `query_names`.
    pub async fn are_queries_unused(&self, query_names: &[String]) -> bool {
        let Ok(snapshot) = self.collect_snapshot().await else { return false };
        let mut engines = snapshot.nodes.iter().filter(|node| node.role == "engine").peekable();
        engines.peek().is_some()
            && engines.all(|engine| engine.state == NodeState::Ready)
            && snapshot.queries.iter().all(|query| query.view_count == 0 || !query_names.contains(&query.name))
    }
}

struct Worker {
    members: MemberSource,
    authenticator: Authenticator,
    log_servers: Vec<Address>,
    requests: mpsc::Receiver<()>,
    snapshots: watch::Sender<Option<Arc<Snapshot>>>,
}

impl Worker {
    async fn collect_until_idle(&mut self) -> anyhow::Result<()> {
        let mut collector = Collector::new(self.log_servers.clone());
        let mut connections = HashMap::<SocketAddr, Connection>::new();
        let mut requested_at = Instant::now();
        while requested_at.elapsed() < IDLE_TIMEOUT {
            let MemberList { live_nodes: members, starts, .. } = self.members.list_members().await?;
            let started_at = Instant::now();
            let interval = ROUND_INTERVAL_MIN.max(ROUND_INTERVAL_PER_NODE * members.len() as u32);
            let requests =
                members.into_iter().map(|member| self.ask_member(connections.remove(&member.address), member));
            let (answers, open_connections): (_, Vec<_>) = join_all(requests).await.into_iter().unzip();
            connections = open_connections.into_iter().flatten().collect();
            let round = Round {
                started_at,
                finished_at: Instant::now(),
                unix_time_ms: get_unix_time_us() / 1000,
                answers,
                starts,
            };
            if let Some(snapshot) = collector.add_round(round) {
                self.snapshots.send_replace(Some(Arc::new(snapshot)));
            }
            tokio::time::sleep_until((started_at + interval).into()).await;
            if self.requests.try_recv().is_ok() {
                requested_at = Instant::now();
            }
        }
        Ok(())
    }

    /// Returns the member's answer, and the connection for the next round.
    async fn ask_member(
        &self,
        connection: Option<Connection>,
        member: Identity,
    ) -> (Answer, Option<(SocketAddr, Connection)>) {
        let Identity { name, role, machine, address, .. } = member;
        let fetch_report = async {
            // An old connection fails if the member has restarted.
            if let Some(mut connection) = connection
                && let Ok(report) = request_report(&mut connection).await
            {
                return Ok((report, connection));
            }
            let mut connection = self.authenticator.connect_to(&address.to_string(), Purpose::Reports).await?;
            anyhow::Ok((request_report(&mut connection).await?, connection))
        };
        let outcome = tokio::time::timeout(REPORT_TIMEOUT, fetch_report).await;
        let (report, connection) = match outcome.unwrap_or_else(|_| Err(anyhow!("no report within {REPORT_TIMEOUT:?}")))
        {
            Ok((report, connection)) => (Ok(report), Some((address, connection))),
            Err(error) => (Err(format!("{error:#}")), None),
        };
        (Answer { name, role: role.get_name().to_owned(), machine, address: address.to_string(), report }, connection)
    }
}

#[cfg(test)]
mod tests;
