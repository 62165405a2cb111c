//! `livejoin up`.

use std::path::Path;

use livejoin_runtime::wait_for_termination;

use crate::local::{ClusterOptions, DEPLOY_MARKER_FILE_NAME, LocalCluster, Manifest, SECRETS_FILE_NAME};
use crate::logging::{LogFormat, LoggingOptions};

pub async fn run_up(options: &ClusterOptions, logging: &LoggingOptions) -> anyhow::Result<()> {
    let has_deployed_files = options.data_directory.join(DEPLOY_MARKER_FILE_NAME).exists();
    options.upstream.check_before_start(&options.app_directory, has_deployed_files).await?;
    let termination = wait_for_termination()?;
    let mut cluster = LocalCluster::start(options, logging, None)?;
    let supervise_cluster = async {
        cluster.wait_until_ready().await?;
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

fn format_summary(manifest: &Manifest, data_directory: &Path) -> String {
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
