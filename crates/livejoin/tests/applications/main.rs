//! Applications on a real local cluster, through the binary and the public protocols.

mod costs;
mod deploys;
mod event_streams;
#[cfg(target_os = "linux")]
mod gateway_memory;
mod guards;
mod limits;
#[cfg(target_os = "linux")]
mod memory;
mod mutations;
#[cfg(target_os = "linux")]
mod overload;
mod routing;
mod scale;
#[path = "../support/mod.rs"]
mod support;
mod tracker;
mod values;

use livejoin_sql::ApplicationSource;
use tempfile::TempDir;

use self::support::Cluster;

fn create_source(schema_sql: &str, queries_sql: &str) -> ApplicationSource {
    ApplicationSource { schema_sql: schema_sql.to_owned(), queries_sql: queries_sql.to_owned(), config_toml: None }
}

async fn start_cluster(source: &ApplicationSource) -> Cluster {
    Cluster::start(TempDir::new().unwrap(), source, &[]).await
}
