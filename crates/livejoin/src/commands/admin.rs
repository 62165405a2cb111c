//! `livejoin deploy`, `rewind`, `failover` and `finalize-upgrade`: requests to the active primary.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use livejoin_progress::Version;
use livejoin_sql::ApplicationSource;
use serde_json::json;

use super::connection::ConnectionOptions;
use super::primary_client::{ActivePrimary, find_active_primary};

#[derive(Debug, clap::Args)]
pub struct DeployOptions {
    /// Application directory
    #[arg(long, env = "LIVEJOIN_APP", value_name = "DIR")]
    app: PathBuf,

    /// Discard this stored table or column, which schema.sql no longer has; repeatable
    #[arg(long = "drop", value_name = "TABLE[.COLUMN]")]
    allowed_drops: Vec<String>,

    /// Deploy changes that end subscriptions, such as a removed query or a new parameter without a default
    #[arg(long)]
    allow_breaking: bool,

    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(Debug, clap::Args)]
pub struct RewindOptions {
    /// Position of the newest commit to keep
    #[arg(long)]
    position: u64,

    /// Refuse the rewind unless this timeline is current [default: the current one, unless it starts at --position]
    #[arg(long)]
    timeline: Option<u32>,

    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(Debug, clap::Args)]
pub struct FailoverOptions {
    /// Number of positions by which the promoted replica is stale; their commits are discarded
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    lag: u64,

    /// Key of an earlier attempt whose outcome is unknown, so that no further commits are discarded [default: a new one]
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,

    #[command(flatten)]
    connection: ConnectionOptions,
}

pub async fn run_deploy(options: DeployOptions) -> anyhow::Result<()> {
    let describe_directory = || format!("invalid application directory {}", options.app.display());
    let mut source = ApplicationSource::read_with_optional_schema(&options.app).with_context(describe_directory)?;
    let primary = connect_primary(options.connection).await?;
    // PostgreSQL supplies the schema.
    if !primary.follows_postgres {
        source = ApplicationSource::read_directory(&options.app).with_context(describe_directory)?;
    }
    let version = deploy_files(&primary, &source, &options.allowed_drops, options.allow_breaking).await?;
    println!("Deployed at version {version} on {}.", primary.url);
    Ok(())
}

/// Deploys `source`, and waits for the gateways to serve it.
pub(super) async fn deploy_files(
    primary: &ActivePrimary,
    source: &ApplicationSource,
    allowed_drops: &[String],
    allow_breaking: bool,
) -> anyhow::Result<Version> {
    let body = json!({
        "schema": source.schema_sql,
        "queries": source.queries_sql,
        "configuration": source.config_toml,
        "drop": allowed_drops,
        "allow_breaking": allow_breaking,
    });
    let version = primary.post_request("admin/deploy", body).await?;
    if let Err(error) = primary.wait_for_gateways(version).await {
        eprintln!("warning: a gateway may still serve the previous queries: {error:#}");
    }
    Ok(version)
}

pub async fn run_rewind(options: RewindOptions) -> anyhow::Result<()> {
    let primary = connect_primary(options.connection).await?;
    let version = primary.version;
    let is_repeated = primary.forks.last().is_some_and(|fork| fork.position == options.position);
    ensure!(
        options.timeline.is_some() || !is_repeated,
        "the log was already rewound to position {}, and is now at version {version}; to rewind it again, add --timeline {}",
        options.position,
        version.timeline
    );
    let body = json!({"timeline": options.timeline.unwrap_or(version.timeline), "position": options.position});
    println!(
        "Rewound from version {version} to {} on {}.",
        primary.post_request("admin/rewind", body).await?,
        primary.url
    );
    Ok(())
}

pub async fn run_failover(options: FailoverOptions) -> anyhow::Result<()> {
    let primary = connect_primary(options.connection).await?;
    let key = options.idempotency_key.unwrap_or_else(|| format!("{:032x}", rand::random::<u128>()));
    let version = primary.post_idempotent_request("admin/failover", json!({"lag": options.lag}), &key).await?;
    println!("{} stepped down at version {version}.", primary.url);
    Ok(())
}

pub async fn finalize_upgrade(options: ConnectionOptions) -> anyhow::Result<()> {
    let cluster_version = connect_primary(options).await?.finalize_upgrade().await?;
    println!("The cluster version is {cluster_version}.");
    Ok(())
}

async fn connect_primary(options: ConnectionOptions) -> anyhow::Result<ActivePrimary> {
    find_active_primary(&options.resolve_connection(|manifest| manifest.primary_urls)?).await
}
