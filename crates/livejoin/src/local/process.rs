//! Keeps one node's process running.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::rc::Rc;
use std::time::Duration;

use livejoin_cluster::Role;
use rustix::process::{Pid, Signal, getpid, getppid, kill_process, set_parent_process_death_signal};
use tokio::process::{Child, Command};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until, timeout};

use super::layout::PlannedNode;

/// The shortest time between two starts of one node.
const RESTART_INTERVAL: Duration = Duration::from_millis(500);

/// When the whole cluster stops, there is no node to hand work to, and the log is safe against SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_millis(500);

pub enum NodeEvent {
    Started { node_index: usize, pid: u32 },
    Failed { node_index: usize, cause: String },
}

pub struct Launcher {
    pub executable: PathBuf,
    /// Once this file exists, an empty directory of a log server means that data is missing.
    pub deploy_marker_path: PathBuf,
    pub environment: Vec<(&'static str, String)>,
    pub log_file: Option<File>,
    pub events: mpsc::Sender<NodeEvent>,
    pub stop_request: watch::Receiver<bool>,
}

impl Launcher {
    /// Starts the node again whenever it exits. Returns after a stop request, once the process is gone.
    pub async fn supervise_node(self: Rc<Self>, node_index: usize, node: PlannedNode) {
        let mut child = None;
        let mut executable = self.executable.clone();
        let mut stop_request = self.stop_request.clone();
        let restart_forever = async {
            loop {
                let next_start_time = Instant::now() + RESTART_INTERVAL;
                let outcome = self.run_process(node_index, &node, &mut executable, &mut child).await;
                let cause = outcome.as_ref().map_or_else(io::Error::to_string, ExitStatus::to_string);
                if !outcome.is_ok_and(|status| status.success()) {
                    _ = self.events.send(NodeEvent::Failed { node_index, cause: cause.clone() }).await;
                }
                // Ctrl-C reaches the nodes too, so the stop request may be about to arrive.
                sleep_until(next_start_time.max(Instant::now() + RESTART_INTERVAL / 10)).await;
                tracing::warn!(cause, "restarting {}", node.name);
            }
        };
        tokio::select! {
            biased;
            _ = stop_request.wait_for(|&is_requested| is_requested) => {}
            () = restart_forever => {}
        }
        if let Some(child) = child {
            stop_process(child).await;
        }
    }

    async fn run_process(
        &self,
        node_index: usize,
        node: &PlannedNode,
        executable: &mut PathBuf,
        slot: &mut Option<Child>,
    ) -> io::Result<ExitStatus> {
        apply_pending_upgrade(node, executable)?;
        let child = slot.insert(self.spawn_process(node, executable)?);
        let pid = child.id().expect("the child has not been waited for");
        _ = self.events.send(NodeEvent::Started { node_index, pid }).await;
        child.wait().await
    }

    fn spawn_process(&self, node: &PlannedNode, executable: &Path) -> io::Result<Child> {
        let mut command = Command::new(executable);
        command
            .args(&node.arguments)
            .envs(self.environment.iter().chain(&node.environment).cloned())
            .env("LIVEJOIN_CREATE_LOG", (!self.deploy_marker_path.try_exists()?).to_string())
            .stdin(Stdio::null());
        if let Some(log_file) = &self.log_file {
            command.stdout(log_file.try_clone()?).stderr(log_file.try_clone()?);
        }
        let supervisor_pid = getpid();
        let bind_to_supervisor = move || {
            // The signal is tied to the spawning thread, which is the main thread.
            set_parent_process_death_signal(Some(Signal::KILL))?;
            if getppid() == Some(supervisor_pid) { Ok(()) } else { Err(io::ErrorKind::BrokenPipe.into()) }
        };
        // SAFETY: the closure makes two system calls, and neither allocates nor takes a lock.
        unsafe { command.pre_exec(bind_to_supervisor) };
        command.spawn()
    }
}

/// Consumes the node's link in `--upgrade-dir`, if it has one.
fn apply_pending_upgrade(node: &PlannedNode, executable: &mut PathBuf) -> io::Result<()> {
    let Some(link) = node.upgrade_link.as_ref().filter(|link| link.is_symlink()) else { return Ok(()) };
    *executable = link.canonicalize()?;
    let has_cache = node.role == Role::Engine && node.data_directory.exists();
    if has_cache {
        std::fs::remove_dir_all(&node.data_directory)?;
    }
    tracing::info!(is_disk_erased = has_cache, "replacing {} by {}", node.name, executable.display());
    std::fs::remove_file(link)
}

async fn stop_process(mut child: Child) {
    // `id` is `None` once the child has been waited for, so the signal cannot reach a reused process id.
    let Some(pid) = child.id().and_then(|pid| Pid::from_raw(pid.cast_signed())) else { return };
    _ = kill_process(pid, Signal::TERM);
    if timeout(STOP_TIMEOUT, child.wait()).await.is_err() {
        _ = child.kill().await;
    }
}
