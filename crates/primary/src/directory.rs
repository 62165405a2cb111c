//! Compiles the first application of a log from the primary's directory, and each later one from a request.
//!
//! Nothing tells an edited directory from an outdated one, so a directory never replaces an application.

use livejoin_data::Schema;
use livejoin_sql::{Application, ApplicationSource};
use livejoin_writer::INCOMPLETE_RESTORE_MESSAGE;

use crate::ApiError;

pub(crate) struct Directory {
    source: ApplicationSource,
    /// Why the directory could not be deployed. It is not tried again.
    error: Option<ApiError>,
}

impl Directory {
    pub fn new(source: ApplicationSource, error: Option<String>) -> Self {
        Self { source, error: error.map(ApiError::InvalidApplication) }
    }

    /// Returns why the directory could not be deployed, while the log has no application.
    pub fn find_error(&self, current: Option<&Application>) -> Option<&ApiError> {
        self.error.as_ref().filter(|_| current.is_none())
    }

    pub fn log_mismatch(&self, current: &Application) {
        if let Some(message) = current.explain_mismatch(&self.source).filter(|_| self.error.is_none()) {
            tracing::warn!(message);
        }
    }

    pub fn needs_deploy(&self, current: Option<&Application>) -> bool {
        self.error.is_none() && current.is_none()
    }

    /// A restore writes the application last. Deploying the directory over its rows would serve a part of the backup.
    pub fn refuse_incomplete_restore(&mut self) {
        tracing::error!(message = INCOMPLETE_RESTORE_MESSAGE);
        self.error = Some(ApiError::InvalidApplication(INCOMPLETE_RESTORE_MESSAGE.to_owned()));
    }

    /// Returns the log's first application, or logs why the directory is not a valid one.
    pub fn compile_application(&mut self) -> Option<Application> {
        let record_error = |error: ApiError| {
            tracing::error!(%error, "cannot deploy the application directory");
            self.error = Some(error);
        };
        compile_source(&self.source, &[], false, None).map_err(record_error).ok()
    }
}

/// Compiles the successor of `current`, which keeps its writer state. Fails if it lacks a stored table or column
/// that `allowed_drops` does not name, or if it could end subscriptions without `allow_breaking`.
pub(crate) fn compile_source(
    source: &ApplicationSource,
    allowed_drops: &[String],
    allow_breaking: bool,
    current: Option<&Application>,
) -> Result<Application, ApiError> {
    let mut application =
        Application::compile(source, current).map_err(|error| ApiError::InvalidApplication(error.to_string()))?;
    if let Some(current) = current {
        application.writer_state = current.writer_state.clone();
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
        if !allow_breaking {
            application.check_compatibility(current)?;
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
