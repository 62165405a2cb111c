//! A running `livejoin up`.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::TIMEOUT;

/// Stops the cluster when dropped.
pub struct Supervisor {
    process: Child,
    manifest_path: PathBuf,
}

impl Supervisor {
    /// Runs `command`, which ends with the arguments of `up`, and waits until the cluster is ready. The data directory
    /// and the nodes' log are created in `directory`.
    pub async fn start_cluster(command: &mut Command, directory: &Path) -> Self {
        let (data_directory, log_path) = (directory.join("state"), directory.join("up.log"));
        command.arg("--port=0").arg("--data-dir").arg(&data_directory).stderr(File::create(&log_path).unwrap());
        let mut supervisor =
            Self { process: command.spawn().unwrap(), manifest_path: data_directory.join("cluster.json") };
        let deadline = Instant::now() + TIMEOUT;
        while !supervisor.manifest_path.exists() {
            let is_starting = supervisor.process.try_wait().unwrap().is_none() && Instant::now() < deadline;
            assert!(is_starting, "the cluster did not start:\n{}", fs::read_to_string(&log_path).unwrap());
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        supervisor
    }

    pub fn read_manifest(&self) -> Value {
        serde_json::from_slice(&fs::read(&self.manifest_path).unwrap()).unwrap()
    }

    pub fn send_signal(&self, node_names: &[&str], signal: Signal) {
        let manifest = self.read_manifest();
        for name in node_names {
            let node = manifest["nodes"].as_array().unwrap().iter().find(|node| node["name"] == *name).unwrap();
            kill_process(Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap(), signal).unwrap();
        }
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        if let Ok(None) = self.process.try_wait() {
            _ = kill_process(Pid::from_child(&self.process), Signal::TERM);
            _ = self.process.wait();
        }
    }
}
