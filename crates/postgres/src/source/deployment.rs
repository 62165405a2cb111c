//! Which application files are deployed, and which are to replace them.
//!
//! The log's application holds the files, so a deploy survives restarts, failovers and forks. A source deploys its
//! directory only into a log without an application.

use std::collections::BTreeMap;
use std::sync::Arc;

use livejoin_data::TableId;
use livejoin_progress::{ProtocolVersion, Version};
use livejoin_sql::{Application, ApplicationSource, BreakingChanges, WriterState};
use livejoin_writer::Approval;

use super::approval::DeployApproval;
use crate::generated::KnownExpressions;
use crate::mapping::Mapping;
use crate::revision::TableRevision;

/// Identifies a deploy within one activation of the source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct DeployId(u64);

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
    /// An earlier compilation of `current`, for `Mapping::rebuild_partial`.
    pub known_mapping: Option<Arc<Mapping>>,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum DeployError {
    InvalidApplication(String),
    BreakingChanges(BreakingChanges),
}

struct PendingDeploy {
    id: DeployId,
    files: ApplicationSource,
    allow_breaking: bool,
    approval: Option<DeployApproval>,
}

pub(super) struct Deployment {
    deployed: ApplicationSource,
    /// Oldest first. Only the last one proceeds, and it replaces the others only if it succeeds.
    pending: Vec<PendingDeploy>,
    /// The deploy that has replaced `deployed` since the last commit.
    promoted_id: Option<DeployId>,
    /// The ends of the deploys that were requested through the API, until they are fetched.
    outcomes: BTreeMap<DeployId, Result<Version, DeployError>>,
    last_id: DeployId,
    /// A lower bound on the cluster version at which the session compiles the files.
    requested_cluster_version: ProtocolVersion,
    /// Whether the session has to compile the files again.
    pub has_new_sources: bool,
}

impl Deployment {
    /// `current` is the log's application.
    pub fn restore(current: Option<&Application>, directory: &ApplicationSource) -> Self {
        if let Some(message) = current.and_then(|current| current.explain_mismatch(directory)) {
            tracing::warn!(message);
        }
        Self {
            deployed: current.map_or_else(|| directory.clone(), |current| get_deployed_files(current, directory)),
            pending: Vec::new(),
            promoted_id: None,
            outcomes: BTreeMap::new(),
            last_id: DeployId(0),
            has_new_sources: false,
            requested_cluster_version: 0,
        }
    }

    pub fn get_sources(&self, is_first_deploy: bool) -> Sources {
        let target = self.pending.last().map(|deploy| (deploy.id, deploy.files.clone()));
        Sources {
            current: self.deployed.clone(),
            target,
            is_first_deploy,
            is_target_accepted: false,
            known_expressions: None,
            known_mapping: None,
            revisions: BTreeMap::new(),
        }
    }

    pub fn get_pending_id(&self) -> Option<DeployId> {
        self.pending.last().map(|deploy| deploy.id)
    }

    pub fn has_unfinished_deploy(&self) -> bool {
        !self.pending.is_empty() || self.promoted_id.is_some()
    }

    /// Suspends the pending deploy until this one has ended.
    pub fn request_deploy(&mut self, files: ApplicationSource, allow_breaking: bool) -> DeployId {
        tracing::info!("a deploy is pending");
        self.last_id.0 += 1;
        self.get_approval_mut().into_iter().for_each(|approval| approval.state = Approval::NotRequested);
        self.pending.push(PendingDeploy { id: self.last_id, files, allow_breaking, approval: None });
        self.has_new_sources = true;
        self.last_id
    }

    pub fn set_approval(&mut self, approval: DeployApproval) {
        self.pending.last_mut().expect("a deploy is pending").approval = Some(approval);
    }

    /// Returns that of the pending deploy.
    pub fn get_approval(&self) -> Option<&DeployApproval> {
        self.pending.last()?.approval.as_ref()
    }

    pub fn get_approval_mut(&mut self) -> Option<&mut DeployApproval> {
        self.pending.last_mut()?.approval.as_mut()
    }

    pub fn get_requested_cluster_version(&self) -> ProtocolVersion {
        self.requested_cluster_version
    }

    pub fn request_cluster_version(&mut self, version: ProtocolVersion) {
        self.requested_cluster_version = version;
        self.has_new_sources = true;
    }

    /// Returns whether the pending deploy, which compiles to `target`, may replace `current`. Otherwise it has failed.
    pub fn admit_target(&mut self, target: &Application, current: Option<&Arc<Application>>) -> bool {
        let is_checked = self.pending.last().is_some_and(|deploy| !deploy.allow_breaking);
        let result = current.filter(|_| is_checked).map_or(Ok(()), |current| target.check_compatibility(current));
        result.map_err(|changes| self.refuse_breaking_deploy(changes)).is_ok()
    }

    pub fn refuse_breaking_deploy(&mut self, changes: BreakingChanges) {
        self.end_pending_deploy(DeployError::BreakingChanges(changes));
    }

    pub fn fail_deploy(&mut self, message: String) {
        self.end_pending_deploy(DeployError::InvalidApplication(message));
    }

    fn end_pending_deploy(&mut self, error: DeployError) {
        if let Some(PendingDeploy { id, .. }) = self.pending.pop() {
            self.outcomes.insert(id, Err(error));
            self.has_new_sources = true;
        }
    }

    /// Makes the pending files the deployed ones.
    pub fn promote_pending(&mut self) {
        let PendingDeploy { id, files, .. } = self.pending.pop().expect("a deploy is pending");
        for replaced in self.pending.drain(..) {
            let message = "a later deploy has replaced this one".to_owned();
            self.outcomes.insert(replaced.id, Err(DeployError::InvalidApplication(message)));
        }
        self.deployed = files;
        self.promoted_id = Some(id);
    }

    /// Returns what the next deployed application has to store.
    pub fn build_writer_state(&self) -> WriterState {
        WriterState { source: Some(self.deployed.clone()), ..WriterState::default() }
    }

    /// Ends the promoted deploy, if there is one, with the commit at `version`. Its application must precede that.
    pub fn finish_deploy(&mut self, version: Version) {
        if let Some(id) = self.promoted_id.take() {
            self.outcomes.insert(id, Ok(version));
        }
    }

    /// Returns the outcome of the deploy `id` once it has failed, or is durable at `committed_version`.
    pub fn take_outcome(&mut self, id: DeployId, committed_version: Version) -> Option<Result<Version, DeployError>> {
        let is_final = !self.outcomes.get(&id)?.as_ref().is_ok_and(|version| *version > committed_version);
        is_final.then(|| self.outcomes.remove(&id))?
    }
}

/// Returns the files of `application`. The first release stored only the queries, so `directory` supplies its other files.
pub(super) fn get_deployed_files(application: &Application, directory: &ApplicationSource) -> ApplicationSource {
    let build_files =
        || ApplicationSource { queries_sql: application.get_queries_sql().to_owned(), ..directory.clone() };
    application.writer_state.source.clone().unwrap_or_else(build_files)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_release(release: u32) -> ApplicationSource {
        ApplicationSource { queries_sql: format!("-- name: release\nSELECT {release}"), ..ApplicationSource::default() }
    }

    #[test]
    fn keep_the_stored_queries_whatever_the_directory_has() {
        let mut current = Application::compile(&create_release(2), None).unwrap();
        for stored_source in [None, Some(create_release(2))] {
            current.writer_state.source = stored_source;
            let sources = Deployment::restore(Some(&current), &create_release(1)).get_sources(false);
            assert_eq!((sources.current, sources.target), (create_release(2), None));
        }
    }

    #[test]
    fn continue_the_earlier_deploys_after_a_refused_one() {
        let mut deployment = Deployment::restore(None, &create_release(1));
        let first_id = deployment.request_deploy(create_release(2), false);
        deployment.request_deploy(create_release(3), false);
        deployment.fail_deploy("invalid".to_owned());
        assert_eq!(deployment.get_pending_id(), Some(first_id));
        assert_eq!(deployment.take_outcome(first_id, Version::INITIAL), None);
    }

    #[test]
    fn replace_the_earlier_deploys_by_a_successful_one() {
        let mut deployment = Deployment::restore(None, &create_release(1));
        let first_id = deployment.request_deploy(create_release(2), false);
        deployment.request_deploy(create_release(3), false);
        deployment.promote_pending();
        assert_eq!(deployment.get_pending_id(), None);
        assert!(deployment.take_outcome(first_id, Version::INITIAL).unwrap().is_err());
    }
}
