//! Decides whether the application directory that a primary was started with must be deployed.
//!
//! The log's application carries the checksum of the directory that a primary last deployed, and a deploy through the
//! API keeps that checksum. A primary deploys its directory only if the checksum differs, and has not changed since the
//! primary first read the log. So an edit applies, a restart does not undo a deploy, and a long-running standby does
//! not undo another primary's newer directory.

use livejoin_data::Schema;
use livejoin_sql::{Application, ApplicationSource};
use xxhash_rust::xxh3::Xxh3;

use crate::ApiError;

pub(crate) struct Directory {
    source: ApplicationSource,
    checksum: u64,
    /// The log's checksum when it was first seen.
    initial_checksum: Option<u64>,
    /// Why the directory could not be deployed. It is not tried again.
    error: Option<ApiError>,
}

impl Directory {
    pub fn new(source: ApplicationSource) -> Self {
        let mut hasher = Xxh3::new();
        for text in [&source.schema_sql, &source.queries_sql, source.config_toml.as_deref().unwrap_or_default()] {
            hasher.update(&(text.len() as u64).to_le_bytes());
            hasher.update(text.as_bytes());
        }
        Self { source, checksum: hasher.digest(), initial_checksum: None, error: None }
    }

    pub fn get_error(&self) -> Option<&ApiError> {
        self.error.as_ref()
    }

    pub fn observe_application(&mut self, current: &Application) {
        self.initial_checksum.get_or_insert(current.directory_checksum);
    }

    pub fn needs_deploy(&self, current: Option<&Application>) -> bool {
        let is_edited = |current: &Application| {
            current.directory_checksum != self.checksum && self.initial_checksum == Some(current.directory_checksum)
        };
        self.error.is_none() && current.is_none_or(is_edited)
    }

    /// A restore writes the application last. Deploying the directory over its rows would serve a part of the backup.
    pub fn refuse_incomplete_restore(&mut self) {
        let message = "the log holds an incomplete restore; empty it and restore again";
        tracing::error!(message);
        self.error = Some(ApiError::InvalidApplication(message.to_owned()));
    }

    /// Returns the successor of `current`, or logs why the directory is not a valid one.
    pub fn compile_application(&mut self, current: Option<&Application>) -> Option<Application> {
        match compile_source(&self.source, &[], current) {
            Ok(mut application) => {
                application.directory_checksum = self.checksum;
                Some(application)
            }
            Err(error) => {
                tracing::error!(%error, "cannot deploy the application directory; the log's application stays in use");
                self.error = Some(error);
                None
            }
        }
    }
}

/// Compiles the successor of `current`, which keeps its directory checksum. Fails if it lacks a stored table or column
/// that `allowed_drops` does not name.
pub(crate) fn compile_source(
    source: &ApplicationSource,
    allowed_drops: &[String],
    current: Option<&Application>,
) -> Result<Application, ApiError> {
    let mut application =
        Application::compile(source, current).map_err(|error| ApiError::InvalidApplication(error.to_string()))?;
    application.directory_checksum = current.map_or(0, |current| current.directory_checksum);
    if let Some(current) = current {
        let mut names = list_dropped_objects(current.get_schema(), application.get_schema());
        names.retain(|name| !allowed_drops.contains(name));
        if !names.is_empty() {
            return Err(ApiError::InvalidApplication(format!(
                "schema.sql lacks {}, whose stored values would be lost; restore the definitions, or run \
                 `livejoin deploy` with --drop={}",
                names.join(", "),
                names.join(" --drop=")
            )));
        }
    }
    for warning in application.list_warnings() {
        tracing::warn!("schema.sql:{}: {}", warning.line, warning.message);
    }
    Ok(application)
}

/// Returns the tables and columns of `previous` that `next` lacks, as `TABLE` or `TABLE.COLUMN`.
pub fn list_dropped_objects(previous: &Schema, next: &Schema) -> Vec<String> {
    let mut names = Vec::new();
    for table in &previous.tables {
        let Some(next_table) = next.get_table(table.id) else {
            names.push(table.name.clone());
            continue;
        };
        let columns = table.list_columns().filter(|(index, _)| next_table.columns[*index].is_dropped);
        names.extend(columns.map(|(_, column)| format!("{}.{}", table.name, column.name)));
    }
    names
}
