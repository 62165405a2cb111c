//! Rolling restarts and upgrades of the local cluster.

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::process::Signal;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use super::manifest::{Manifest, Node};

const RESTART_TIMEOUT: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the `--upgrade-dir` of the cluster whose manifest is at `manifest_path`.
pub fn get_upgrade_directory(manifest_path: &Path) -> PathBuf {
    manifest_path.with_file_name("upgrades")
}

pub struct Restarter<'a> {
    manifest_path: &'a Path,
    http: &'a reqwest::Client,
    /// The number of upgrades that have started. An upgrade stops when a later one starts.
    upgrade_count: Cell<u32>,
    /// Held by the running upgrade, so that two never have a node down at once.
    upgrade_lock: Mutex<()>,
}

impl<'a> Restarter<'a> {
    pub fn new(manifest_path: &'a Path, http: &'a reqwest::Client) -> Self {
        Self { manifest_path, http, upgrade_count: Cell::new(0), upgrade_lock: Mutex::new(()) }
    }

    /// Returns the number of restarted nodes.
    pub async fn restart_nodes(&self, selector: Option<&str>) -> anyhow::Result<usize> {
        let nodes = self.list_nodes(selector)?;
        for node in &nodes {
            self.restart_node(&node.name).await?;
        }
        Ok(nodes.len())
    }

    /// Returns the number of replaced nodes. Those that run another file go first, so a rollback undoes them first.
    pub async fn upgrade_nodes(&self, executable: &Path, selector: Option<&str>) -> anyhow::Result<usize> {
        let upgrade_number = self.upgrade_count.get() + 1;
        self.upgrade_count.set(upgrade_number);
        let _guard = self.upgrade_lock.lock().await;
        let executable = executable.canonicalize()?;
        let directory = get_upgrade_directory(self.manifest_path);
        std::fs::create_dir_all(&directory)?;
        let mut nodes = self.list_nodes(selector)?;
        nodes.sort_by_cached_key(|node| node.is_running(&executable));
        let mut replaced_count = 0;
        for node in nodes.iter().take_while(|_| self.upgrade_count.get() == upgrade_number) {
            std::os::unix::fs::symlink(&executable, directory.join(&node.name))?;
            self.restart_node(&node.name).await?;
            replaced_count += 1;
        }
        Ok(replaced_count)
    }

    /// Returns once the upgrades that have started have ended.
    pub async fn wait_for_upgrades(&self) {
        drop(self.upgrade_lock.lock().await);
    }

    fn list_nodes(&self, selector: Option<&str>) -> anyhow::Result<Vec<Node>> {
        let manifest = Manifest::read_file(self.manifest_path)?;
        Ok(match selector {
            Some(selector) => manifest.select_nodes(selector),
            None => manifest.nodes,
        })
    }

    fn find_node(&self, name: &str) -> anyhow::Result<Node> {
        self.list_nodes(Some(name))?.pop().with_context(|| format!("no node is named {name:?}"))
    }

    async fn restart_node(&self, name: &str) -> anyhow::Result<()> {
        let node = self.find_node(name)?;
        node.send_signal(Signal::TERM)?;
        let deadline = Instant::now() + RESTART_TIMEOUT;
        while self.find_node(name)?.pid == node.pid || !self.is_ready(&node).await {
            ensure!(Instant::now() < deadline, "{name} was not ready within {RESTART_TIMEOUT:?}");
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn is_ready(&self, node: &Node) -> bool {
        let request = self.http.get(format!("{}/readyz", node.http_url)).timeout(Duration::from_secs(1));
        request.send().await.is_ok_and(|response| response.status().is_success())
    }
}
