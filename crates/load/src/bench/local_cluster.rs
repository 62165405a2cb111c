//! A cluster that runs as a `livejoin up` child process for the duration of one benchmark.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Child;
use tokio::time::Instant;

use super::fault::FaultAction;
use super::manifest::ClusterAccess;
use super::options::BenchOptions;
use super::restarts::get_upgrade_directory;
use crate::postgres::Database;
use crate::workload::write_application;

const START_TIMEOUT: Duration = Duration::from_secs(120);
const STOP_TIMEOUT: Duration = Duration::from_secs(30);
const STATE_DIRECTORY_NAME: &str = "state";
const LOG_FILE_NAME: &str = "up.log";

pub struct LocalCluster {
    pub access: ClusterAccess,
    supervisor: Child,
    directory: PathBuf,
    is_temporary: bool,
}

impl LocalCluster {
    pub fn start(options: &BenchOptions, database: Option<&Database>) -> anyhow::Result<Self> {
        let directory = match &options.data_directory {
            Some(directory) => std::path::absolute(directory)?,
            None => tempfile::Builder::new().prefix("livejoin-bench-").tempdir()?.keep(),
        };
        let (app_directory, state_directory) = (directory.join("app"), directory.join(STATE_DIRECTORY_NAME));
        ensure!(
            !state_directory.exists(),
            "{} exists, but the benchmark needs an empty cluster",
            state_directory.display()
        );
        write_application(&app_directory, &options.workload, options.get_partition_count())
            .with_context(|| format!("cannot write {}", app_directory.display()))?;
        let [admin_token, jwt_secret] =
            [(); 2].map(|()| format!("{:032x}{:032x}", rand::random::<u128>(), rand::random::<u128>()));
        let access = ClusterAccess { manifest_path: state_directory.join("cluster.json"), admin_token, jwt_secret };
        let log_file = std::fs::File::create(directory.join(LOG_FILE_NAME))?;
        let mut command = access.create_command(options.binary.as_deref())?;
        command.arg("up").arg("--app").arg(app_directory).arg("--data-dir").arg(state_directory).arg("--port=0");
        command.arg(format!("--log-servers={}", options.log_servers));
        command.arg(format!("--engines={}", options.get_engine_count()));
        command.arg(format!("--gateways={}", options.get_gateway_count()));
        if options.faults.iter().any(|fault| matches!(fault.action, FaultAction::Withhold { .. })) {
            command.arg("--engine-arg=--fault-injection");
        }
        if options.faults.iter().any(|fault| matches!(fault.action, FaultAction::Upgrade { .. })) {
            command.arg("--upgrade-dir").arg(get_upgrade_directory(&access.manifest_path));
        }
        command.args(options.no_affinity.then_some("--gateway-arg=--no-affinity"));
        command.args(options.zones.map(|zone_count| format!("--zones={zone_count}")));
        if let Some(database) = database {
            database.address.add_arguments(&mut command);
            command.arg(format!("--postgres-slot={}", database.get_slot_name()));
        }
        let supervisor =
            command.stdout(log_file.try_clone()?).stderr(log_file).spawn().context("cannot run `livejoin up`")?;
        Ok(Self { access, supervisor, directory, is_temporary: options.data_directory.is_none() })
    }

    pub async fn wait_until_ready(&mut self) -> anyhow::Result<()> {
        let deadline = Instant::now() + START_TIMEOUT;
        while !self.access.manifest_path.exists() {
            if let Some(status) = self.supervisor.try_wait()? {
                bail!("`livejoin up` ended with {status}");
            }
            ensure!(Instant::now() < deadline, "the cluster was not ready within {START_TIMEOUT:?}");
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        Ok(())
    }

    /// Stops the cluster and deletes temporary data. The log of a failed run is kept.
    pub async fn stop(mut self, is_success: bool) -> anyhow::Result<()> {
        if let Some(pid) = self.supervisor.id().and_then(|id| Pid::from_raw(id as i32)) {
            kill_process(pid, Signal::TERM)?;
            if tokio::time::timeout(STOP_TIMEOUT, self.supervisor.wait()).await.is_err() {
                self.supervisor.kill().await?;
            }
        }
        if !is_success {
            eprintln!("The cluster's log is in {}", self.directory.join(LOG_FILE_NAME).display());
        }
        let removed_directory = if is_success { self.directory } else { self.directory.join(STATE_DIRECTORY_NAME) };
        if self.is_temporary && removed_directory.exists() {
            std::fs::remove_dir_all(removed_directory)?;
        }
        Ok(())
    }
}
