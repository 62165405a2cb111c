//! Which application files are deployed, and which are to replace them.
//!
//! The log's application holds the files, so a deploy survives restarts, failovers and forks. [`ApplicationDirectory`]
//! decides whether a source deploys its directory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use livejoin_data::TableId;
use livejoin_progress::{ProtocolVersion, Version};
use livejoin_sql::{Application, ApplicationDirectory, ApplicationSource, DeployHistory, WriterState};

use crate::generated::KnownExpressions;
use crate::revision::TableRevision;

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
    /// Of the stored tables.
    pub revisions: BTreeMap<TableId, Arc<TableRevision>>,
    /// `None` if the catalog must be complete, even if that means waiting for a lock.
    pub known_expressions: Option<KnownExpressions>,
}

pub(super) struct Deployment {
    directory: ApplicationDirectory,
    deployed: DeployedFiles,
    /// Whether `deployed` is the directory, and the log does not have it yet.
    is_directory_unstored: bool,
    /// Oldest first. Only the last one proceeds, and it replaces the others only if it succeeds.
    pending: Vec<(DeployId, DeployedFiles)>,
    /// The deploy that has replaced `deployed` since the last commit.
    promoted_id: Option<DeployId>,
    /// The ends of the deploys that were requested through the API, until they are fetched.
    outcomes: BTreeMap<DeployId, Result<Version, String>>,
    last_id: DeployId,
    /// A lower bound on the cluster version at which the session compiles the files.
    requested_cluster_version: ProtocolVersion,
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
        let directory_files = DeployedFiles { history, source: directory.get_source().clone() };
        let is_edited = state.source.is_none() || directory.is_edit(&state.deploy_history);
        if let Some(message) = directory.explain_mismatch(&state.deploy_history).filter(|_| !is_edited) {
            tracing::warn!(message);
        }
        let directory_error = current.filter(|_| is_edited).and_then(|current| directory.check_guards(current).err());
        if let Some(error) = &directory_error {
            tracing::error!(error, "cannot deploy the application directory; the log's application stays in use");
        }
        let stored_source = state.source.or_else(|| {
            let queries_sql = current.filter(|_| directory_error.is_some())?.get_queries_sql().to_owned();
            Some(ApplicationSource { queries_sql, ..directory.get_source().clone() })
        });
        let stored = stored_source.map(|source| DeployedFiles { history: state.deploy_history, source });
        let is_pending = stored.is_some() && is_edited && directory_error.is_none();
        Self {
            directory: directory.clone(),
            is_directory_unstored: stored.is_none(),
            deployed: stored.unwrap_or_else(|| directory_files.clone()),
            pending: Vec::from_iter(is_pending.then_some((DIRECTORY_DEPLOY_ID, directory_files))),
            promoted_id: None,
            outcomes: BTreeMap::new(),
            last_id: DIRECTORY_DEPLOY_ID,
            requested_cluster_version: 0,
            has_new_sources: false,
            directory_error,
        }
    }

    /// See [`ApplicationDirectory::set_time`].
    pub fn set_time(&mut self, now: Instant, unix_time_us: u64) {
        self.directory.set_time(now, unix_time_us);
    }

    pub fn get_sources(&self, is_first_deploy: bool) -> Sources {
        let target = self.pending.last().map(|(id, files)| (*id, files.source.clone()));
        Sources {
            current: self.deployed.source.clone(),
            target,
            is_first_deploy,
            is_target_accepted: false,
            known_expressions: None,
            revisions: BTreeMap::new(),
        }
    }

    pub fn get_pending_id(&self) -> Option<DeployId> {
        self.pending.last().map(|(id, _)| *id)
    }

    /// Returns whether the directory compiles and is not yet deployed.
    pub fn is_deploying_directory(&self) -> bool {
        [self.get_pending_id(), self.promoted_id].contains(&Some(DIRECTORY_DEPLOY_ID)) && self.directory_error.is_none()
    }

    /// Suspends the pending deploy until this one has ended.
    pub fn request_deploy(&mut self, source: ApplicationSource, reported_checksums: &BTreeSet<u64>) -> DeployId {
        let history = self.directory.record_deploy(&self.deployed.history, &source, reported_checksums);
        self.last_id.0 += 1;
        self.pending.push((self.last_id, DeployedFiles { history, source }));
        self.has_new_sources = true;
        self.last_id
    }

    pub fn get_requested_cluster_version(&self) -> ProtocolVersion {
        self.requested_cluster_version
    }

    pub fn request_cluster_version(&mut self, version: ProtocolVersion) {
        if version > self.requested_cluster_version {
            self.requested_cluster_version = version;
            self.has_new_sources = true;
        }
    }

    /// Notes that the pending deploy compiles.
    pub fn accept_pending(&mut self) {
        if self.get_pending_id() == Some(DIRECTORY_DEPLOY_ID) {
            self.directory_error = None;
        }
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
                self.pending.pop();
                self.has_new_sources = true;
            }
        }
    }

    /// Makes the pending files the deployed ones.
    pub fn promote_pending(&mut self) {
        let (id, files) = self.pending.pop().expect("a deploy is pending");
        for (replaced_id, _) in self.pending.drain(..).filter(|(id, _)| *id != DIRECTORY_DEPLOY_ID) {
            self.outcomes.insert(replaced_id, Err("a later deploy has replaced this one".to_owned()));
        }
        self.deployed = files;
        self.is_directory_unstored = id == DIRECTORY_DEPLOY_ID;
        self.promoted_id = Some(id);
        self.directory_error = None;
    }

    /// Returns what the next deployed application has to store.
    pub fn build_writer_state(&self) -> WriterState {
        let DeployedFiles { history, source } = self.deployed.clone();
        WriterState { deploy_history: history, source: Some(source), ..WriterState::default() }
    }

    /// As `build_writer_state`, for an application that is added to the log now.
    pub fn finalize_writer_state(&mut self) -> WriterState {
        if std::mem::take(&mut self.is_directory_unstored) {
            self.directory.update_deploy_age(&mut self.deployed.history);
        }
        self.build_writer_state()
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const GUARDED_QUERIES: &str = "-- name: item\n-- allow: has_item\nSELECT id FROM items WHERE id = :id;\n\
        -- name: has_item\nSELECT 1 FROM items WHERE id = :id";

    fn create_source(queries_sql: &str) -> ApplicationSource {
        let schema_sql = "CREATE TABLE items (id bigint PRIMARY KEY)".to_owned();
        ApplicationSource { schema_sql, queries_sql: queries_sql.to_owned(), config_toml: None }
    }

    fn create_release(release: u32) -> ApplicationSource {
        create_source(&format!("-- name: items\nSELECT id, {release} AS release FROM items"))
    }

    fn start_writer(source: ApplicationSource, current: Option<&Application>, now: Instant) -> ApplicationDirectory {
        let mut directory = ApplicationDirectory::new(source, "source".to_owned());
        directory.set_time(now, 0);
        directory.observe_application(current, &BTreeSet::new());
        directory
    }

    fn activate_writer(source: ApplicationSource, current: Option<&Application>, now: Instant) -> Deployment {
        Deployment::restore(current, &start_writer(source, current, now), &BTreeSet::new())
    }

    fn store_application(deployment: &mut Deployment) -> Application {
        let mut application = Application::compile(&deployment.get_sources(false).current, None).unwrap();
        application.writer_state = deployment.finalize_writer_state();
        application
    }

    #[test]
    fn keep_a_guard_that_the_first_release_has_stored() {
        let now = Instant::now();
        let current = Application::compile(&create_source(GUARDED_QUERIES), None).unwrap();
        let unguarded_source = create_source(&GUARDED_QUERIES.replace("-- allow: has_item\n", ""));
        let mut deployment = activate_writer(unguarded_source, Some(&current), now);
        assert!(deployment.directory_error.is_some() && deployment.get_pending_id().is_none());
        let stored = store_application(&mut deployment);
        assert_eq!(stored.get_queries_sql(), GUARDED_QUERIES);

        let deployment = activate_writer(create_source(GUARDED_QUERIES), Some(&stored), now);
        assert!(deployment.is_deploying_directory());
    }

    #[test]
    fn continue_the_earlier_deploys_after_a_refused_one() {
        let now = Instant::now();
        let current = store_application(&mut activate_writer(create_release(1), None, now));
        let mut deployment = activate_writer(create_release(2), Some(&current), now);
        deployment.fail_deploy("a column is missing".to_owned());
        let first_id = deployment.request_deploy(create_release(3), &BTreeSet::new());
        deployment.accept_pending();
        deployment.request_deploy(create_release(4), &BTreeSet::new());
        deployment.fail_deploy("invalid".to_owned());
        assert_eq!(deployment.get_pending_id(), Some(first_id));
        assert_eq!(deployment.take_outcome(first_id, Version::INITIAL), None);

        deployment.fail_deploy("permission denied".to_owned());
        assert_eq!(deployment.get_pending_id(), Some(DIRECTORY_DEPLOY_ID));
        assert_eq!(deployment.directory_error.as_deref(), Some("a column is missing"));
    }

    #[test]
    fn replace_the_earlier_deploys_by_a_successful_one() {
        let now = Instant::now();
        let current = store_application(&mut activate_writer(create_release(1), None, now));
        let mut deployment = activate_writer(create_release(2), Some(&current), now);
        let first_id = deployment.request_deploy(create_release(3), &BTreeSet::new());
        deployment.request_deploy(create_release(4), &BTreeSet::new());
        deployment.promote_pending();
        assert_eq!(deployment.get_pending_id(), None);
        assert!(deployment.take_outcome(first_id, Version::INITIAL).unwrap().is_err());
    }

    #[test]
    fn deploy_a_directory_that_was_read_while_an_older_one_waited() {
        let start_time = Instant::now();
        let [standby_start_time, deploy_time] = [5, 10].map(|seconds| start_time + Duration::from_secs(seconds));
        let first_application = store_application(&mut activate_writer(create_release(1), None, start_time));
        for current in [None, Some(&first_application)] {
            let mut deployment = activate_writer(create_release(2), current, start_time);
            let mut standby_directory = start_writer(create_release(3), current, standby_start_time);
            deployment.set_time(deploy_time, 0);
            if current.is_some() {
                deployment.promote_pending();
            }
            let stored = store_application(&mut deployment);
            standby_directory.set_time(deploy_time, 0);
            standby_directory.observe_application(Some(&stored), &BTreeSet::new());
            assert!(standby_directory.is_edit(&stored.writer_state.deploy_history));
        }
    }
}
