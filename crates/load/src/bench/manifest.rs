//! The contents of `cluster.json`.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;

use crate::session::Endpoints;

pub const ADMIN_TOKEN_VARIABLE: &str = "LIVEJOIN_ADMIN_TOKEN";
pub const JWT_SECRET_VARIABLE: &str = "LIVEJOIN_JWT_SECRET";
/// Selects every node of the first zone.
pub const ZONE_SELECTOR: &str = "zone";

#[derive(Deserialize)]
pub struct Manifest {
    pub primary_urls: Vec<String>,
    pub gateway_urls: Vec<String>,
    pub nodes: Vec<Node>,
}

/// A node. `pid` and `data_dir` are used only for a cluster that the benchmark started.
#[derive(Clone, Default, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub zone: Option<String>,
    pub http_url: String,
    pub pid: Option<i32>,
    pub data_dir: Option<PathBuf>,
}

impl Node {
    pub fn send_signal(&self, signal: Signal) -> anyhow::Result<()> {
        let pid = self.pid.filter(|pid| *pid > 1).and_then(Pid::from_raw);
        let pid = pid.with_context(|| format!("{} has no process id", self.name))?;
        kill_process(pid, signal).with_context(|| format!("cannot send {signal:?} to {}", self.name))
    }

    pub fn pause_process(&self) -> anyhow::Result<PausedNode> {
        self.send_signal(Signal::STOP).map(|()| PausedNode(self.clone()))
    }

    pub fn is_running(&self, executable: &Path) -> bool {
        self.pid.is_some_and(|pid| std::fs::read_link(format!("/proc/{pid}/exe")).is_ok_and(|path| path == executable))
    }
}

/// Sends SIGCONT when dropped, also if the run is interrupted.
pub struct PausedNode(Node);

impl Drop for PausedNode {
    fn drop(&mut self) {
        if let Err(error) = self.0.send_signal(Signal::CONT) {
            tracing::warn!(%error, "cannot resume the node");
        }
    }
}

impl Manifest {
    /// Returns the nodes that have the name or role `selector`, or those of `ZONE_SELECTOR`.
    pub fn select_nodes(&self, selector: &str) -> Vec<Node> {
        let is_selected = |node: &&Node| match selector {
            ZONE_SELECTOR => node.zone.is_some() && node.zone == self.nodes[0].zone,
            _ => node.name == selector || node.role == selector,
        };
        self.nodes.iter().filter(is_selected).cloned().collect()
    }

    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        serde_json::from_str(&text).with_context(|| format!("{} is not a cluster manifest", path.display()))
    }
}

/// How to reach a running cluster.
#[derive(Clone)]
pub struct ClusterAccess {
    pub manifest_path: PathBuf,
    pub admin_token: String,
    pub jwt_secret: String,
}

impl ClusterAccess {
    pub fn from_environment(manifest_path: &Path) -> anyhow::Result<Self> {
        let read_variable = |name| std::env::var(name).with_context(|| format!("--cluster needs the variable {name}"));
        let (admin_token, jwt_secret) = (read_variable(ADMIN_TOKEN_VARIABLE)?, read_variable(JWT_SECRET_VARIABLE)?);
        Ok(Self { manifest_path: manifest_path.to_owned(), admin_token, jwt_secret })
    }

    pub fn read_endpoints(&self) -> anyhow::Result<Endpoints> {
        let Manifest { primary_urls, gateway_urls, nodes } = Manifest::read_file(&self.manifest_path)?;
        Ok(Endpoints {
            primary_urls,
            gateway_urls,
            engine_names: nodes.into_iter().filter(|node| node.role == "engine").map(|node| node.name).collect(),
            admin_token: self.admin_token.clone(),
            jwt_secret: self.jwt_secret.clone(),
        })
    }

    /// Runs the `livejoin` command `arguments` against the primaries, and returns its output.
    pub async fn run_admin_command(&self, binary: Option<&Path>, arguments: &[&OsStr]) -> anyhow::Result<String> {
        let mut command = self.create_command(binary)?;
        command.args(arguments).arg("--url").arg(self.read_endpoints()?.primary_urls.join(","));
        let output = command.kill_on_drop(true).output().await.context("cannot run `livejoin`")?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
        Ok(String::from_utf8_lossy(&output.stdout).trim().to_owned())
    }

    /// Returns a command that runs `binary`, or else the current executable, with this cluster's secrets.
    pub fn create_command(&self, binary: Option<&Path>) -> anyhow::Result<tokio::process::Command> {
        let mut command = tokio::process::Command::new(binary.map_or_else(std::env::current_exe, std::path::absolute)?);
        command.env(ADMIN_TOKEN_VARIABLE, &self.admin_token).env(JWT_SECRET_VARIABLE, &self.jwt_secret);
        command.stdin(std::process::Stdio::null());
        #[cfg(target_os = "linux")]
        // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
        unsafe {
            command.pre_exec(|| Ok(rustix::process::set_parent_process_death_signal(Some(Signal::TERM))?));
        }
        Ok(command)
    }
}
