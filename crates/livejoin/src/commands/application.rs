//! `livejoin check` and `livejoin explain`, which compile an application directory without a cluster.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::{Path, PathBuf};

use livejoin_postgres::{CheckReport, PostgresUrl, SlotName, check_database, compile_against_catalog};
use livejoin_primary::list_dropped_objects;
use livejoin_sql::{Application, ApplicationSource};

use super::analyze::{AnalyzeOptions, analyze_query};
use crate::local::UpstreamOptions;

#[derive(Debug, clap::Args)]
pub struct CheckOptions {
    /// The application directory, with schema.sql, queries.sql and optionally livejoin.toml
    #[arg(long = "app", value_name = "DIR", default_value = ".")]
    directory: PathBuf,
    /// Also check that the subscriptions and stored rows of this earlier application directory can follow the changes
    #[arg(long = "previous-app", value_name = "DIR")]
    previous_directory: Option<PathBuf>,
    /// Accept changes that end subscriptions of the earlier application
    #[arg(long, requires = "previous_directory")]
    allow_breaking: bool,
    #[command(flatten)]
    upstream: UpstreamOptions,
}

#[derive(Debug, clap::Args)]
pub struct ExplainOptions {
    /// The application directory, with schema.sql, queries.sql and optionally livejoin.toml
    #[arg(long = "app", value_name = "DIR", default_value = ".")]
    directory: PathBuf,
    /// The queries to explain [default: all]
    #[arg(value_name = "QUERY")]
    query_names: Vec<String>,
    #[command(flatten)]
    analysis: AnalyzeOptions,
    #[command(flatten)]
    upstream: UpstreamOptions,
}

pub fn compile_directory(directory: &Path, previous: Option<&Application>) -> anyhow::Result<Application> {
    let source = ApplicationSource::read_directory(directory)?;
    // The trailing separator makes the error's file name a path that editors can open.
    let prefix = directory.join("").display().to_string();
    Application::compile(&source, previous).map_err(|error| anyhow::anyhow!(error.format_with_prefix(&prefix)))
}

/// Compiles `directory` against the catalog of the database at `url`, and checks that a source can follow it.
async fn compile_with_database(
    directory: &Path,
    url: &PostgresUrl,
    slot_name: &SlotName,
) -> anyhow::Result<CheckReport> {
    let report = check_database(url, slot_name, &ApplicationSource::read_with_optional_schema(directory)?).await?;
    report.warnings.iter().for_each(|warning| tracing::warn!("{warning}"));
    tracing::info!(tables = report.replicated_table_names.join(", "), "PostgreSQL is ready for replication");
    Ok(report)
}

impl UpstreamOptions {
    /// Fails if a cluster could not start. With `has_deployed_files`, a source runs those unless `directory` compiles.
    pub async fn check_before_start(&self, directory: &Path, has_deployed_files: bool) -> anyhow::Result<()> {
        match (self.compile_application(directory).await, &self.postgres) {
            (Err(error), Some(url)) if has_deployed_files => {
                check_database(url, &self.postgres_slot, &ApplicationSource::default()).await?;
                tracing::warn!(
                    "the application directory cannot be deployed, so the log's queries stay in use: {error:#}"
                );
                Ok(())
            }
            (result, _) => result.map(drop),
        }
    }

    pub async fn compile_application(&self, directory: &Path) -> anyhow::Result<Application> {
        match &self.postgres {
            Some(url) => Ok(compile_with_database(directory, url, &self.postgres_slot).await?.application),
            None => compile_directory(directory, None),
        }
    }
}

pub async fn check_application(options: &CheckOptions) -> anyhow::Result<()> {
    let previous = match (&options.previous_directory, &options.upstream.postgres) {
        (None, _) => None,
        (Some(directory), None) => Some(compile_directory(directory, None)?),
        (Some(directory), Some(url)) => {
            let source = ApplicationSource::read_with_optional_schema(directory)?;
            Some(compile_against_catalog(url, &options.upstream.postgres_slot, &source).await?)
        }
    };
    let (application, row_counts) = match &options.upstream.postgres {
        Some(url) => {
            let report = compile_with_database(&options.directory, url, &options.upstream.postgres_slot).await?;
            (report.application, report.row_counts)
        }
        None => (compile_directory(&options.directory, previous.as_ref())?, BTreeMap::new()),
    };
    let (schema, queries) = (application.get_schema(), application.list_queries());
    // PostgreSQL keeps whatever the log drops.
    let stored_application = previous.iter().filter(|_| options.upstream.postgres.is_none());
    for name in stored_application.flat_map(|previous| list_dropped_objects(previous.get_schema(), schema)) {
        eprintln!("warning: the stored values of {name} would be lost, so the deploy needs --drop={name}");
    }
    for warning in application.list_warnings() {
        eprintln!("warning: {}{warning}", options.directory.join("").display());
    }
    for query in queries {
        for warning in [query.list_replicated_references(schema), query.list_unindexed_orders(schema)].concat() {
            eprintln!("warning: query \"{}\": {warning}", query.name);
        }
    }
    if let Some(previous) = previous.filter(|_| !options.allow_breaking) {
        application.check_compatibility(&previous)?;
    }
    write!(std::io::stdout(), "{}", application.describe_routings(&row_counts))?;
    Ok(writeln!(std::io::stdout(), "ok: {} tables, {} queries", schema.tables.len(), queries.len())?)
}

pub async fn explain_queries(options: &ExplainOptions) -> anyhow::Result<()> {
    let application = options.upstream.compile_application(&options.directory).await?;
    let queries: Vec<_> = match options.query_names.as_slice() {
        [] => application.list_queries().iter().collect(),
        names => names.iter().map(|name| application.get_query(name)).collect::<Result<_, _>>()?,
    };
    let mut explanations = Vec::new();
    for query in queries {
        let analysis =
            if options.analysis.analyze { analyze_query(&options.analysis, &query.name).await? } else { String::new() };
        explanations.push(query.explain(application.get_schema()) + &analysis);
    }
    Ok(std::io::stdout().write_all(explanations.join("\n").as_bytes())?)
}
