//! Decides whether a writer deploys the application directory that it was started with.
//!
//! The log decides which application runs. A directory replaces it only if the log's history shows that the directory
//! is an edit, so that no start or takeover of a writer undoes a later deploy.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use crate::query_file::split_queries;
use crate::{Application, ApplicationSource};

const SUPERSEDED_CHECKSUM_COUNT_MAX: usize = 1000;

/// A stored time that is further in the future comes from a wrong clock, and must not block all later edits.
const CLOCK_OFFSET_MAX_US: u64 = 5_000_000;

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
    /// The Unix time at which the files in use were sent to the API, or read from a directory.
    files_time_us: u64,
    /// For a directory, the time from its writer's start to the deploy, by that writer's monotonic clock. Otherwise 0.
    directory_age_us: u64,
    /// For a directory, the first checksums that were reported to its writer. These directories are not newer.
    earlier_checksums: BTreeSet<u64>,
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
    /// The newest history whose deploys are all older than this directory, unless `is_outdated`.
    preceding_history: Option<DeployHistory>,
    /// Whether other files were deployed between the writer's start and its first contact with the log.
    pub is_outdated: bool,
    /// The first checksums that were reported to this writer.
    earlier_checksums: BTreeSet<u64>,
    started_at: Option<Instant>,
    /// The time since `started_at` and the Unix time, as of the last `set_time`.
    age: Duration,
    unix_time_us: u64,
}

impl ApplicationDirectory {
    pub fn new(source: ApplicationSource, writer_name: String) -> Self {
        Self {
            checksum: compute_checksum(&source),
            source,
            writer_name,
            initial_history: None,
            preceding_history: None,
            is_outdated: false,
            earlier_checksums: BTreeSet::new(),
            started_at: None,
            age: Duration::ZERO,
            unix_time_us: 0,
        }
    }

    pub fn get_source(&self) -> &ApplicationSource {
        &self.source
    }

    pub fn get_checksum(&self) -> u64 {
        self.checksum
    }

    /// The first call marks the writer's start.
    pub fn set_time(&mut self, now: Instant, unix_time_us: u64) {
        self.age = now - *self.started_at.get_or_insert(now);
        self.unix_time_us = unix_time_us;
    }

    fn get_age_us(&self) -> u64 {
        self.age.as_micros() as u64
    }

    fn get_start_time_us(&self) -> u64 {
        self.unix_time_us.saturating_sub(self.get_age_us())
    }

    /// Takes the log's application after each message, from the writer's first contact with the log on. Must follow `set_time`.
    pub fn observe_application(&mut self, current: Option<&Application>, reported_checksums: &BTreeSet<u64>) {
        if self.earlier_checksums.is_empty() {
            self.earlier_checksums.clone_from(reported_checksums);
        }
        let empty_history = DeployHistory::default();
        let history = current.map_or(&empty_history, |current| &current.writer_state.deploy_history);
        let Some(preceding_history) = &self.preceding_history else {
            self.initial_history = Some(history.clone());
            self.preceding_history = Some(history.clone());
            // Only the clocks show a deploy between the start and the first contact.
            let unobserved_times = self.get_start_time_us() + 1..self.unix_time_us + CLOCK_OFFSET_MAX_US;
            self.is_outdated |=
                unobserved_times.contains(&history.files_time_us) && history.current_checksum != Some(self.checksum);
            return;
        };
        if preceding_history.deploy_count + 1 == history.deploy_count
            && preceding_history.current_checksum != Some(self.checksum)
            && self.is_newer_than_deployed_directory(history)
        {
            self.preceding_history = Some(history.clone());
        }
    }

    /// A writer that is younger now than the other one was at its deploy has read its files later. It may have read the same
    /// ones before a restart, in which case they were reported to the other writer.
    fn is_newer_than_deployed_directory(&self, history: &DeployHistory) -> bool {
        self.get_age_us() < history.directory_age_us && !history.earlier_checksums.contains(&self.checksum)
    }

    /// Returns whether the directory is newer than the application of a log with `history`.
    pub fn is_edit(&self, history: &DeployHistory) -> bool {
        let has_later_deploy = self.is_outdated || self.preceding_history.as_ref() != Some(history);
        !has_later_deploy
            && history.directory_checksum != Some(self.checksum)
            && self.initial_history.as_ref().is_some_and(|initial_history| self.has_new_files(initial_history))
    }

    fn has_new_files(&self, history: &DeployHistory) -> bool {
        let is_unchanged = history.directory_checksum == Some(self.checksum);
        // This writer's directory held the application in use, so other contents are later, even if they revert it.
        let has_held_current_files = history.directory_writer_name.as_ref() == Some(&self.writer_name);
        let is_superseded = history.superseded_checksums.contains(&self.checksum) && !has_held_current_files;
        !is_unchanged && !is_superseded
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
            files_time_us: self.get_start_time_us(),
            directory_age_us: self.get_age_us(),
            earlier_checksums: self.earlier_checksums.clone(),
            ..self.record_deploy(history, &self.source, reported_checksums)
        }
    }

    /// Updates a `history` from `record_directory_deploy` whose deploy has waited until now.
    pub fn update_deploy_age(&self, history: &mut DeployHistory) {
        history.directory_age_us = self.get_age_us();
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
            files_time_us: self.unix_time_us,
            directory_age_us: 0,
            earlier_checksums: BTreeSet::new(),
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
