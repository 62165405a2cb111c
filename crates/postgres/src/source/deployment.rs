//! Which application files are deployed, and which are to replace them.
//!
//! The log's application holds the files, so a deploy survives restarts, failovers and forks. [`ApplicationDirectory`]
//! decides whether a source deploys its directory.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use livejoin_progress::Version;
use livejoin_sql::{Application, ApplicationDirectory, ApplicationSource, DeployHistory, WriterState};

use crate::generated::KnownExpressions;

#[derive(Clone, Debug)]
struct DeployedFiles {
    history: DeployHistory,
    source: ApplicationSource,
}

/// Identifies a deploy within one activation of the source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct DeployId(u64);

const DIRECTORY_DEPLOY_ID: DeployId = DeployId(0);

/// The files that a session compiles.
pub(crate) struct Sources {
    pub current: ApplicationSource,
    pub target: Option<(DeployId, ApplicationSource)>,
    /// Whether the log has no application, in which case every query of `current` has to compile.
    pub is_first_deploy: bool,
    /// Whether the stream already works on `target`, whose queries have thus passed the test for overloads.
    pub is_target_accepted: bool,
    /// `None` if the catalog must be complete, even if that means waiting for a lock.
    pub known_expressions: Option<KnownExpressions>,
}

pub(super) struct Deployment {
    directory: ApplicationDirectory,
    deployed: DeployedFiles,
    pending: Option<(DeployId, DeployedFiles)>,
    /// The deploy that has replaced `deployed` since the last commit.
    promoted_id: Option<DeployId>,
    /// The ends of the deploys that were requested through the API, until they are fetched.
    outcomes: BTreeMap<DeployId, Result<Version, String>>,
    last_id: DeployId,
    /// Whether the session has to compile the files again.
    pub has_new_sources: bool,
    /// Why the directory cannot be deployed. The session keeps trying, unless the directory lacks a deployed guard.
    pub directory_error: Option<String>,
}

impl Deployment {
    /// `current` is the log's application, which lacks the files if the first release stored it.
    pub fn restore(
        current: Option<&Application>,
        directory: &ApplicationDirectory,
        reported_checksums: &BTreeSet<u64>,
    ) -> Self {
        let state = current.map(|current| current.writer_state.clone()).unwrap_or_default();
        let history = directory.record_directory_deploy(&state.deploy_history, reported_checksums);
        let stored = state.source.map(|source| DeployedFiles { history: state.deploy_history, source });
        let directory_files = DeployedFiles { history, source: directory.get_source().clone() };
        let is_edited = stored.as_ref().is_some_and(|stored| directory.is_edit(&stored.history));
        if let Some(message) = stored.as_ref().and_then(|stored| directory.explain_mismatch(&stored.history)) {
            tracing::warn!(message);
        }
        let directory_error = current.filter(|_| is_edited).and_then(|current| directory.check_guards(current).err());
        if let Some(error) = &directory_error {
            tracing::error!(error, "cannot deploy the application directory; the log's application stays in use");
        }
        Self {
            directory: directory.clone(),
            deployed: stored.unwrap_or_else(|| directory_files.clone()),
            pending: (is_edited && directory_error.is_none()).then_some((DIRECTORY_DEPLOY_ID, directory_files)),
            promoted_id: None,
            outcomes: BTreeMap::new(),
            last_id: DIRECTORY_DEPLOY_ID,
            has_new_sources: false,
            directory_error,
        }
    }

    /// See [`ApplicationDirectory::set_time`].
    pub fn set_time(&mut self, now: Instant, unix_time_us: u64) {
        self.directory.set_time(now, unix_time_us);
    }

    pub fn get_sources(&self, is_first_deploy: bool) -> Sources {
        let target = self.pending.as_ref().map(|(id, files)| (*id, files.source.clone()));
        Sources {
            current: self.deployed.source.clone(),
            target,
            is_first_deploy,
            is_target_accepted: false,
            known_expressions: None,
        }
    }

    pub fn get_pending_id(&self) -> Option<DeployId> {
        self.pending.as_ref().map(|(id, _)| *id)
    }

    /// Returns whether the directory compiles and is not yet deployed.
    pub fn is_deploying_directory(&self) -> bool {
        [self.get_pending_id(), self.promoted_id].contains(&Some(DIRECTORY_DEPLOY_ID)) && self.directory_error.is_none()
    }

    /// Replaces the pending deploy.
    pub fn request_deploy(&mut self, source: ApplicationSource, reported_checksums: &BTreeSet<u64>) -> DeployId {
        let replaced = self.pending.take();
        let history = self.directory.record_deploy(&self.deployed.history, &source, reported_checksums);
        if let Some((id, _)) = replaced.filter(|(id, _)| *id != DIRECTORY_DEPLOY_ID) {
            self.outcomes.insert(id, Err("a later deploy has replaced this one".to_owned()));
        }
        self.last_id.0 += 1;
        self.pending = Some((self.last_id, DeployedFiles { history, source }));
        self.directory_error = None;
        self.has_new_sources = true;
        self.last_id
    }

    pub fn fail_deploy(&mut self, error: String) {
        match self.get_pending_id() {
            Some(DIRECTORY_DEPLOY_ID) if self.directory_error.as_ref() != Some(&error) => {
                tracing::error!(error, "cannot deploy the application directory; the log's application stays in use");
                self.directory_error = Some(error);
            }
            Some(DIRECTORY_DEPLOY_ID) | None => {}
            Some(id) => {
                self.outcomes.insert(id, Err(error));
                self.pending = None;
                self.has_new_sources = true;
            }
        }
    }

    /// Makes the pending files the deployed ones.
    pub fn promote_pending(&mut self) {
        let (id, files) = self.pending.take().expect("a deploy is pending");
        self.deployed = files;
        self.promoted_id = Some(id);
        self.directory_error = None;
    }

    /// Returns what the next deployed application has to store.
    pub fn build_writer_state(&self) -> WriterState {
        let DeployedFiles { history, source } = self.deployed.clone();
        WriterState { deploy_history: history, source: Some(source), ..WriterState::default() }
    }

    /// Ends the promoted deploy, if there is one, with the commit at `version`. Its application must precede that.
    pub fn finish_deploy(&mut self, version: Version) {
        if let Some(id) = self.promoted_id.take().filter(|id| *id != DIRECTORY_DEPLOY_ID) {
            self.outcomes.insert(id, Ok(version));
        }
    }

    /// Returns the outcome of the deploy `id` once it has failed, or is durable at `committed_version`.
    pub fn take_outcome(&mut self, id: DeployId, committed_version: Version) -> Option<Result<Version, String>> {
        let is_final = !self.outcomes.get(&id)?.as_ref().is_ok_and(|version| *version > committed_version);
        is_final.then(|| self.outcomes.remove(&id))?
    }
}
