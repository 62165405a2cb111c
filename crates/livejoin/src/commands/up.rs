//! `livejoin up`.

use std::fs;
use std::path::Path;

use anyhow::Context;
use livejoin_runtime::wait_for_termination;
use livejoin_sql::{ApplicationSource, BreakingChanges};

use super::admin::deploy_files;
use super::connection::Connection;
use super::primary_client::{Refusal, find_active_primary};
use crate::local::{ClusterOptions, DEPLOY_MARKER_FILE_NAME, LocalCluster, Manifest, SECRETS_FILE_NAME};
use crate::logging::{LogFormat, LoggingOptions};

/// In the data directory: the files that `--app` had when `up` last deployed it. Only other files are an edit, so a
/// restart does not undo a `livejoin deploy`.
const APPLICATION_FILE_NAME: &str = "application.json";

pub async fn run_up(options: &ClusterOptions, logging: &LoggingOptions) -> anyhow::Result<()> {
    let has_deployed_files = options.data_directory.join(DEPLOY_MARKER_FILE_NAME).exists();
    let source = ApplicationSource::read_with_optional_schema(&options.app_directory);
    let is_edit = source.as_ref().map_or(true, |source| differs_from_record(&options.data_directory, source));
    // A stored query that this release refuses must not keep the cluster from starting.
    if !has_deployed_files || is_edit || options.upstream.postgres.is_some() {
        options.upstream.check_before_start(&options.app_directory, has_deployed_files).await?;
    }
    let source = source?;
    let termination = wait_for_termination()?;
    let mut cluster = LocalCluster::start(options, logging, None)?;
    let supervise_cluster = async {
        let has_record = options.data_directory.join(APPLICATION_FILE_NAME).exists();
        // A new log gets its first application from a writer, even if this start is interrupted.
        if !has_record && !has_deployed_files {
            record_files(&options.data_directory, &source)?;
        }
        let primary_urls = cluster.get_manifest().primary_urls.clone();
        let deploy = async {
            if is_edit || (!has_record && has_deployed_files) {
                deploy_edit(&options.data_directory, primary_urls, &source, has_record).await?;
            }
            Ok(())
        };
        cluster.wait_until_ready(deploy).await?;
        match logging.log_format {
            LogFormat::Text => eprintln!("{}", format_summary(cluster.get_manifest(), &options.data_directory)),
            LogFormat::Json => tracing::info!(gateway_urls = ?cluster.get_manifest().gateway_urls, "cluster is ready"),
        }
        cluster.track_restarts().await
    };
    let result = tokio::select! {
        biased;
        () = termination => Ok(()),
        result = supervise_cluster => result,
    };
    result.and(cluster.stop().await)
}

fn differs_from_record(data_directory: &Path, source: &ApplicationSource) -> bool {
    let record = fs::read(data_directory.join(APPLICATION_FILE_NAME));
    record.is_ok_and(|json| serde_json::from_slice(&json).ok().as_ref() != Some(source))
}

/// After a refusal, the cluster keeps running. A breaking change is deployed and logged, since a developer who restarts the
/// cluster with an edit expects to run that edit. `0a24ba4` has kept no record, so without `has_record` the log decides whether
/// `source` is an edit.
async fn deploy_edit(
    data_directory: &Path,
    primary_urls: Vec<String>,
    source: &ApplicationSource,
    has_record: bool,
) -> anyhow::Result<()> {
    let connection = Connection::open_local(data_directory, primary_urls)?;
    let deploy = async {
        let primary = find_active_primary(&connection).await?;
        if !has_record && source.matches_checksums(primary.fetch_file_checksums().await?) {
            return Ok(primary.version);
        }
        let result = deploy_files(&primary, source, &[], false).await;
        let refusal = result.as_ref().err().and_then(|error| error.downcast_ref::<Refusal>());
        let Some(refusal) = refusal.filter(|it| it.code == BreakingChanges::ERROR_CODE) else { return result };
        for change in refusal.message.lines().skip(1) {
            tracing::warn!("the edit ends the subscriptions of tabs that are still open: {}", change.trim());
        }
        deploy_files(&primary, source, &[], true).await
    };
    match deploy.await {
        Ok(_) => record_files(data_directory, source),
        Err(error) => {
            tracing::error!("cannot deploy the application directory; the log's application stays in use: {error:#}");
            Ok(())
        }
    }
}

fn record_files(data_directory: &Path, source: &ApplicationSource) -> anyhow::Result<()> {
    let path = data_directory.join(APPLICATION_FILE_NAME);
    fs::write(&path, serde_json::to_vec(source)?).with_context(|| format!("cannot write {}", path.display()))
}

pub(super) fn format_summary(manifest: &Manifest, data_directory: &Path) -> String {
    let secrets_path = data_directory.join(SECRETS_FILE_NAME);
    format!(
        "\nlivejoin is ready with {} nodes. Ctrl-C stops it.\n\n  \
         gateways   {}\n  \
         primaries  {}\n  \
         dashboard  {}/dashboard/ (asks for LIVEJOIN_ADMIN_TOKEN)\n  \
         secrets    {} (those not set in the environment)\n\n\
         Watch a query:  livejoin subscribe --data-dir {} QUERY NAME=VALUE... --claim NAME=VALUE\n",
        manifest.nodes.len(),
        manifest.gateway_urls.join(" "),
        manifest.primary_urls.join(" "),
        manifest.primary_urls[0],
        secrets_path.display(),
        data_directory.display(),
    )
}
