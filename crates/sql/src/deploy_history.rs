//! Decides whether a writer deploys the application directory that it was started with.
//!
//! The log decides which application runs. A directory replaces it only if the log's history shows that the directory
//! is an edit, so that no start or takeover of a writer undoes a later deploy.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use crate::query_file::split_queries;
use crate::{Application, ApplicationSource};

const SUPERSEDED_CHECKSUM_COUNT_MAX: usize = 1000;

/// What the log stores about its deploys. The first release stored only `directory_checksum`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct DeployHistory {
    deploy_count: u64,
    /// Of the files in use.
    current_checksum: Option<u64>,
    /// Of the directory that a writer last deployed.
    directory_checksum: Option<u64>,
    /// The name of that writer, until a deploy through the API follows.
    directory_writer_name: Option<String>,
    /// Of the files that a later deploy has replaced, the oldest first.
    superseded_checksums: Vec<u64>,
}

impl Application {
    /// Returns whether a PostgreSQL source deployed this application. That of the first release stored no settings, and
    /// 0 as the checksum of its directory.
    pub fn is_from_postgres(&self) -> bool {
        self.get_schema().settings.is_from_database || self.writer_state.deploy_history.directory_checksum == Some(0)
    }
}

/// The files of `--app`, as a writer read them when it started.
#[derive(Clone, Debug)]
pub struct ApplicationDirectory {
    source: ApplicationSource,
    checksum: u64,
    writer_name: String,
    /// The log's history when the writer first read it.
    initial_history: Option<DeployHistory>,
}

impl ApplicationDirectory {
    pub fn new(source: ApplicationSource, writer_name: String) -> Self {
        Self { checksum: compute_checksum(&source), source, writer_name, initial_history: None }
    }

    pub fn get_source(&self) -> &ApplicationSource {
        &self.source
    }

    pub fn get_checksum(&self) -> u64 {
        self.checksum
    }

    /// Takes the log's application, from the writer's first contact with the log on. Only the first call has an effect.
    pub fn observe_application(&mut self, current: Option<&Application>) {
        let copy_history = || current.map(|it| it.writer_state.deploy_history.clone()).unwrap_or_default();
        self.initial_history.get_or_insert_with(copy_history);
    }

    /// Returns whether the directory is newer than the application of a log with `history`.
    pub fn is_edit(&self, history: &DeployHistory) -> bool {
        let has_later_deploy = self.initial_history.as_ref() != Some(history);
        let is_unchanged = history.directory_checksum == Some(self.checksum);
        // This writer's directory held the application in use, so other contents are later, even if they revert it.
        let has_held_current_files = history.directory_writer_name.as_ref() == Some(&self.writer_name);
        let is_outdated = history.superseded_checksums.contains(&self.checksum) && !has_held_current_files;
        !has_later_deploy && !is_unchanged && !is_outdated
    }

    /// Returns a message for the operator if the directory is neither in use nor going to be deployed.
    pub fn explain_mismatch(&self, history: &DeployHistory) -> Option<&'static str> {
        let is_in_use = history.current_checksum.or(history.directory_checksum) == Some(self.checksum);
        (!is_in_use && !self.is_edit(history))
            .then_some("a later deploy has superseded --app; to return to its files, run `livejoin deploy`")
    }

    /// Fails if the directory has a query without a guard that has one in `current`. Older files that no writer has
    /// reported look like an edit, so only a deploy through the API may remove a guard.
    pub fn check_guards(&self, current: &Application) -> Result<(), String> {
        // The compiler reports a file or query that is malformed.
        let [current_queries, queries] =
            [current.get_queries_sql(), &self.source.queries_sql].map(|sql| split_queries(sql).unwrap_or_default());
        let is_guarded = |name: &&str| current_queries.iter().any(|query| query.name == *name && query.guard.is_some());
        let unguarded_queries = queries.iter().filter(|query| query.guard.is_none() && query.error.is_none());
        let names: Vec<_> = unguarded_queries.map(|query| query.name.as_str()).filter(is_guarded).collect();
        if names.is_empty() {
            return Ok(());
        }
        Err(format!(
            "queries.sql lacks the deployed guard of \"{}\"; restore the line \"-- allow:\", or remove the guard with \
             `livejoin deploy`",
            names.join("\", \"")
        ))
    }

    /// Returns `history` after a deploy of this directory. See `record_deploy` for `reported_checksums`.
    pub fn record_directory_deploy(
        &self,
        history: &DeployHistory,
        reported_checksums: &BTreeSet<u64>,
    ) -> DeployHistory {
        DeployHistory {
            directory_checksum: Some(self.checksum),
            directory_writer_name: Some(self.writer_name.clone()),
            ..self.record_deploy(history, &self.source, reported_checksums)
        }
    }

    /// Returns `history` after a deploy of `source`. It also supersedes this directory, and those of the other writers in
    /// `reported_checksums`, even if they were never deployed.
    pub fn record_deploy(
        &self,
        history: &DeployHistory,
        source: &ApplicationSource,
        reported_checksums: &BTreeSet<u64>,
    ) -> DeployHistory {
        let checksum = compute_checksum(source);
        let mut superseded_checksums = history.superseded_checksums.clone();
        let own_checksums = [history.directory_checksum, history.current_checksum, Some(self.checksum)];
        for replaced in reported_checksums.iter().copied().chain(own_checksums.into_iter().flatten()) {
            superseded_checksums.retain(|other| *other != replaced);
            superseded_checksums.push(replaced);
        }
        superseded_checksums.retain(|other| *other != checksum);
        superseded_checksums.drain(..superseded_checksums.len().saturating_sub(SUPERSEDED_CHECKSUM_COUNT_MAX));
        DeployHistory {
            deploy_count: history.deploy_count + 1,
            current_checksum: Some(checksum),
            directory_checksum: history.directory_checksum,
            directory_writer_name: None,
            superseded_checksums,
        }
    }
}

fn compute_checksum(source: &ApplicationSource) -> u64 {
    let mut hasher = Xxh3::new();
    for text in [&source.schema_sql, &source.queries_sql, source.config_toml.as_deref().unwrap_or_default()] {
        hasher.update(&(text.len() as u64).to_le_bytes());
        hasher.update(text.as_bytes());
    }
    hasher.digest()
}
