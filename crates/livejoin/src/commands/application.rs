//! `livejoin check` and `livejoin explain`, which compile an application directory without a cluster.

use std::io::Write;
use std::path::{Path, PathBuf};

use livejoin_postgres::{PostgresUrl, SlotName, check_database};
use livejoin_sql::{Application, ApplicationSource};

use crate::local::UpstreamOptions;

#[derive(Debug, clap::Args)]
pub struct CheckOptions {
    /// The application directory, with schema.sql, queries.sql and optionally livejoin.toml
    #[arg(long = "app", value_name = "DIR", default_value = ".")]
    directory: PathBuf,
    /// Also check that the rows stored under this earlier application directory can follow the changes
    #[arg(long = "previous-app", value_name = "DIR", conflicts_with = "postgres")]
    previous_directory: Option<PathBuf>,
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
    upstream: UpstreamOptions,
}

pub fn compile_directory(directory: &Path, previous: Option<&Application>) -> anyhow::Result<Application> {
    let source = ApplicationSource::read_directory(directory)?;
    // The trailing separator makes the error's file name a path that editors can open.
    Application::compile(&source, previous).map_err(|error| anyhow::anyhow!("{}{error}", directory.join("").display()))
}

/// Compiles `directory` against the catalog of the database at `url`, and checks that a source can follow it.
async fn compile_with_database(
    directory: &Path,
    url: &PostgresUrl,
    slot_name: &SlotName,
) -> anyhow::Result<Application> {
    let report = check_database(url, slot_name, &ApplicationSource::read_with_optional_schema(directory)?).await?;
    report.warnings.iter().for_each(|warning| tracing::warn!("{warning}"));
    tracing::info!(tables = report.replicated_table_names.join(", "), "PostgreSQL is ready for replication");
    Ok(report.application)
}

impl UpstreamOptions {
    pub async fn compile_application(
        &self,
        directory: &Path,
        previous: Option<&Application>,
    ) -> anyhow::Result<Application> {
        match &self.postgres {
            Some(url) => compile_with_database(directory, url, &self.postgres_slot).await,
            None => compile_directory(directory, previous),
        }
    }
}

pub async fn check_application(options: &CheckOptions) -> anyhow::Result<()> {
    let previous = options.previous_directory.as_deref().map(|directory| compile_directory(directory, None));
    let application = options.upstream.compile_application(&options.directory, previous.transpose()?.as_ref()).await?;
    let (schema, queries) = (application.get_schema(), application.list_queries());
    for warning in application.list_warnings() {
        eprintln!("warning: {}{warning}", options.directory.join("").display());
    }
    for query in queries {
        for reference in query.list_replicated_references(schema) {
            eprintln!("warning: query \"{}\": {reference}", query.name);
        }
    }
    Ok(writeln!(std::io::stdout(), "ok: {} tables, {} queries", schema.tables.len(), queries.len())?)
}

pub async fn explain_queries(options: &ExplainOptions) -> anyhow::Result<()> {
    let application = options.upstream.compile_application(&options.directory, None).await?;
    let queries: Vec<_> = match options.query_names.as_slice() {
        [] => application.list_queries().iter().collect(),
        names => names.iter().map(|name| application.get_query(name)).collect::<Result<_, _>>()?,
    };
    let explanations: Vec<String> = queries.iter().map(|query| query.explain(application.get_schema())).collect();
    Ok(std::io::stdout().write_all(explanations.join("\n").as_bytes())?)
}
