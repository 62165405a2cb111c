//! `livejoin dev`: a small cluster that follows the edits of an application directory.

use std::fs::{self, File};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use clap::Parser;
use livejoin_postgres::{PostgresUrl, SlotName, compile_against_catalog, drop_inactive_slot};
use livejoin_runtime::wait_for_termination;
use livejoin_sql::{Application, ApplicationSource};

use super::admin::deploy_files;
use super::application::compile_directory;
use super::codegen::generate_module;
use super::connection::Connection;
use super::primary_client::find_active_primary;
use super::up::format_summary;
use crate::local::{ClusterOptions, DEFAULT_DATA_DIRECTORY, DEPLOY_MARKER_FILE_NAME, LocalCluster, UpstreamOptions};
use crate::logging::LoggingOptions;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Unchanged files are compiled again this often, since a migration can change their types or cure their errors.
const RECOMPILE_INTERVAL: Duration = Duration::from_secs(2);

const LOG_FILE_NAME: &str = "nodes.log";

#[derive(Debug, clap::Args)]
pub struct DevOptions {
    /// The application directory to watch
    #[arg(long = "app", value_name = "DIR", default_value = ".")]
    app_directory: PathBuf,

    /// The TypeScript file in which to keep the queries' types
    #[arg(long = "output", short = 'o', value_name = "FILE")]
    output_path: Option<PathBuf>,

    /// Follow this PostgreSQL database, which makes schema.sql optional; the password may be in PGPASSWORD
    #[arg(long, value_name = "URL")]
    postgres: Option<PostgresUrl>,

    /// Name of the replication slot and of the publication. A new --data-dir replaces an unused slot whose name starts with
    /// livejoin_dev
    #[arg(long, value_name = "NAME", default_value = SlotName::DEVELOPMENT_PREFIX, requires = "postgres")]
    postgres_slot: SlotName,

    /// Directory for the log, the generated secrets and the nodes' messages; delete it to start anew
    #[arg(long = "data-dir", env = "LIVEJOIN_DATA_DIR", value_name = "DIR", default_value = DEFAULT_DATA_DIRECTORY)]
    data_directory: PathBuf,

    /// Port of the gateway; the primary or source takes the next one. 0 picks free ports
    #[arg(long, default_value_t = 7400)]
    port: u16,
}

pub async fn run_dev(options: DevOptions, logging: &LoggingOptions) -> anyhow::Result<()> {
    let DevOptions { app_directory, output_path, postgres, postgres_slot, data_directory, port } = options;
    let options = ClusterOptions {
        app_directory,
        upstream: UpstreamOptions { postgres, postgres_slot },
        data_directory,
        port,
        ..ClusterOptions::parse_from(["up", "--app=.", "--log-servers=1", "--primaries=1", "--engines=1"])
    };
    let mut termination = std::pin::pin!(wait_for_termination()?);
    let mut watcher = Watcher { options: &options, output_path, files: None, error: None };
    tokio::select! {
        () = &mut termination => return Ok(()),
        () = watcher.wait_until_valid() => {}
    }
    drop_abandoned_slot(&options).await?;
    let log_path = options.data_directory.join(LOG_FILE_NAME);
    let open_log = || {
        fs::create_dir_all(&options.data_directory)
            .and_then(|()| File::options().append(true).create(true).open(&log_path))
    };
    let log_file = open_log().with_context(|| format!("cannot write {}", log_path.display()))?;
    let mut cluster = LocalCluster::start(&options, logging, Some(log_file))?;
    let supervise_cluster = async {
        let connection = Connection::open_local(&options.data_directory, cluster.get_manifest().primary_urls.clone())?;
        let mut deployed_files = None;
        let first_deploy = async {
            watcher.deploy_files(&connection, &mut deployed_files).await;
            Ok(())
        };
        eprintln!("Starting a cluster, whose nodes log to {}...", log_path.display());
        cluster.wait_until_ready(first_deploy).await.with_context(|| format!("see {}", log_path.display()))?;
        eprintln!("{}", format_summary(cluster.get_manifest(), &options.data_directory));
        let follow_edits = async {
            loop {
                watcher.wait_for_change().await;
                watcher.deploy_files(&connection, &mut deployed_files).await;
            }
        };
        tokio::select! {
            result = cluster.track_restarts() => result,
            result = follow_edits => result,
        }
    };
    let result = tokio::select! {
        biased;
        () = termination => Ok(()),
        result = supervise_cluster => result,
    };
    result.and(cluster.stop().await)
}

/// A new log refuses the slot of a deleted one.
async fn drop_abandoned_slot(ClusterOptions { upstream, data_directory, .. }: &ClusterOptions) -> anyhow::Result<()> {
    if let UpstreamOptions { postgres: Some(url), postgres_slot } = upstream
        && postgres_slot.is_for_development()
        && !data_directory.join(DEPLOY_MARKER_FILE_NAME).exists()
    {
        drop_inactive_slot(url, postgres_slot).await?;
    }
    Ok(())
}

struct Watcher<'a> {
    options: &'a ClusterOptions,
    output_path: Option<PathBuf>,
    /// As they were read last, if they could be read.
    files: Option<ApplicationSource>,
    /// The error that was printed last, until a success.
    error: Option<String>,
}

impl Watcher<'_> {
    fn read_files(&self) -> std::io::Result<ApplicationSource> {
        ApplicationSource::read_with_optional_schema(&self.options.app_directory)
    }

    /// Returns after `RECOMPILE_INTERVAL`, or once changed files are the same in two reads: an editor saves in several steps.
    async fn wait_for_change(&mut self) {
        let deadline = Instant::now() + RECOMPILE_INTERVAL;
        let mut has_changed = false;
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let files = self.read_files().ok();
            if files != self.files {
                self.files = files;
                has_changed = true;
            } else if has_changed || Instant::now() >= deadline {
                return;
            }
        }
    }

    async fn wait_until_valid(&mut self) {
        while let Err(error) = self.options.upstream.compile_application(&self.options.app_directory).await {
            self.report_error(format!("{error:#}\nThe cluster starts once this is corrected."));
            self.wait_for_change().await;
        }
        self.error = None;
    }

    /// Deploys the files unless they equal `deployed_files`, and writes their types.
    async fn deploy_files(&mut self, connection: &Connection, deployed_files: &mut Option<ApplicationSource>) {
        let deploy = async {
            let files = self.read_files()?;
            let application = self.compile_files(&files).await?;
            let module = self.output_path.as_ref().map(|_| generate_module(&application)).transpose()?;
            let is_edit = deployed_files.as_ref() != Some(&files);
            if is_edit {
                deploy_files(&find_active_primary(connection).await?, &files, &[], true).await?;
                *deployed_files = Some(files);
            }
            if let Some((path, module)) = self.output_path.as_ref().zip(module)
                && fs::read_to_string(path).ok().as_ref() != Some(&module)
            {
                let create_directory = path.parent().map_or(Ok(()), fs::create_dir_all);
                create_directory
                    .and_then(|()| fs::write(path, module))
                    .with_context(|| format!("cannot write {}", path.display()))?;
            }
            if is_edit || self.error.is_some() {
                application.list_warnings().iter().for_each(|warning| eprintln!("warning: {warning}"));
                eprintln!("Deployed {} queries.", application.list_queries().len());
            }
            anyhow::Ok(())
        };
        match deploy.await {
            Ok(()) => self.error = None,
            Err(error) => self.report_error(format!("{error:#}\nThe last deployed queries keep running.")),
        }
    }

    async fn compile_files(&self, files: &ApplicationSource) -> anyhow::Result<Application> {
        let ClusterOptions { app_directory, upstream, .. } = self.options;
        let Some(url) = &upstream.postgres else { return compile_directory(app_directory, None) };
        let application = compile_against_catalog(url, &upstream.postgres_slot, files).await?;
        let prefix = app_directory.join("").display().to_string();
        let errors = application.list_refused_queries().iter().map(|query| query.cause.format_with_prefix(&prefix));
        match Vec::from_iter(errors) {
            errors if errors.is_empty() => Ok(application),
            errors => bail!(errors.join("\n")),
        }
    }

    fn report_error(&mut self, message: String) {
        if self.error.as_ref() != Some(&message) {
            eprintln!("error: {}", self.error.insert(message));
        }
    }
}
