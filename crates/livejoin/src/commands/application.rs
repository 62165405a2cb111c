//! `livejoin check` and `livejoin explain`, which compile an application directory without a cluster.

use std::io::Write;
use std::path::{Path, PathBuf};

use livejoin_sql::{Application, ApplicationSource};

#[derive(Debug, clap::Args)]
pub struct CheckOptions {
    /// The application directory, with schema.sql, queries.sql and optionally livejoin.toml
    #[arg(long = "app", value_name = "DIR", default_value = ".")]
    directory: PathBuf,
    /// Also check that the rows stored under this earlier application directory can follow the changes
    #[arg(long = "previous-app", value_name = "DIR")]
    previous_directory: Option<PathBuf>,
}

#[derive(Debug, clap::Args)]
pub struct ExplainOptions {
    /// The application directory, with schema.sql, queries.sql and optionally livejoin.toml
    #[arg(long = "app", value_name = "DIR", default_value = ".")]
    directory: PathBuf,
    /// The queries to explain [default: all]
    #[arg(value_name = "QUERY")]
    query_names: Vec<String>,
}

pub fn compile_directory(directory: &Path, previous: Option<&Application>) -> anyhow::Result<Application> {
    let source = ApplicationSource::read_directory(directory)?;
    // The trailing separator makes the error's file name a path that editors can open.
    Application::compile(&source, previous).map_err(|error| anyhow::anyhow!("{}{error}", directory.join("").display()))
}

pub fn check_application(options: &CheckOptions) -> anyhow::Result<()> {
    let previous = options.previous_directory.as_deref().map(|directory| compile_directory(directory, None));
    let application = compile_directory(&options.directory, previous.transpose()?.as_ref())?;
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

pub fn explain_queries(options: &ExplainOptions) -> anyhow::Result<()> {
    let application = compile_directory(&options.directory, None)?;
    let queries: Vec<_> = match options.query_names.as_slice() {
        [] => application.list_queries().iter().collect(),
        names => names.iter().map(|name| application.get_query(name)).collect::<Result<_, _>>()?,
    };
    let explanations: Vec<String> = queries.iter().map(|query| query.explain(application.get_schema())).collect();
    Ok(std::io::stdout().write_all(explanations.join("\n").as_bytes())?)
}
