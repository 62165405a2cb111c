//! Compiles the successor of the log's application, from a request or from the primary's application directory.
//!
//! [`ApplicationDirectory`] decides whether the directory is deployed.

use std::collections::BTreeSet;

use livejoin_data::Schema;
use livejoin_sql::{Application, ApplicationDirectory, ApplicationSource};

use crate::ApiError;

pub(crate) struct Directory {
    files: ApplicationDirectory,
    /// Why the directory could not be deployed. It is not tried again.
    error: Option<ApiError>,
}

impl Directory {
    pub fn new(source: ApplicationSource, writer_name: String) -> Self {
        Self { files: ApplicationDirectory::new(source, writer_name), error: None }
    }

    pub fn get_checksum(&self) -> u64 {
        self.files.get_checksum()
    }

    /// Returns why the directory could not be deployed, until a later deploy supersedes it.
    pub fn find_error(&self, current: Option<&Application>) -> Option<&ApiError> {
        self.error.as_ref().filter(|_| self.is_edit(current))
    }

    fn is_edit(&self, current: Option<&Application>) -> bool {
        current.is_none_or(|current| self.files.is_edit(&current.writer_state.deploy_history))
    }

    pub fn get_files_mut(&mut self) -> &mut ApplicationDirectory {
        &mut self.files
    }

    pub fn log_mismatch(&self, current: &Application) {
        if let Some(message) = self.files.explain_mismatch(&current.writer_state.deploy_history) {
            tracing::warn!(message);
        }
    }

    pub fn needs_deploy(&self, current: Option<&Application>) -> bool {
        self.error.is_none() && self.is_edit(current)
    }

    /// A restore writes the application last. Deploying the directory over its rows would serve a part of the backup.
    pub fn refuse_incomplete_restore(&mut self) {
        let message = "the log holds an incomplete restore; empty it and restore again";
        tracing::error!(message);
        self.error = Some(ApiError::InvalidApplication(message.to_owned()));
    }

    /// Returns the successor of `current`, or logs why the directory is not a valid one.
    pub fn compile_application(
        &mut self,
        current: Option<&Application>,
        reported_checksums: &BTreeSet<u64>,
    ) -> Option<Application> {
        let guard_check = current.map_or(Ok(()), |current| self.files.check_guards(current));
        let compile_files = |()| compile_source(self.files.get_source(), &[], current);
        match guard_check.map_err(ApiError::InvalidApplication).and_then(compile_files) {
            Ok(mut application) => {
                let history = &mut application.writer_state.deploy_history;
                *history = self.files.record_directory_deploy(history, reported_checksums);
                Some(application)
            }
            Err(error) => {
                tracing::error!(%error, "cannot deploy the application directory; the log's application stays in use");
                self.error = Some(error);
                None
            }
        }
    }

    /// Returns the successor of `current` for a deploy through the API.
    pub fn compile_request(
        &self,
        source: &ApplicationSource,
        allowed_drops: &[String],
        current: Option<&Application>,
        reported_checksums: &BTreeSet<u64>,
    ) -> Result<Application, ApiError> {
        let mut application = compile_source(source, allowed_drops, current)?;
        let history = &mut application.writer_state.deploy_history;
        *history = self.files.record_deploy(history, source, reported_checksums);
        Ok(application)
    }
}

/// Compiles the successor of `current`, which keeps its writer state. Fails if it lacks a stored table or column
/// that `allowed_drops` does not name.
fn compile_source(
    source: &ApplicationSource,
    allowed_drops: &[String],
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
