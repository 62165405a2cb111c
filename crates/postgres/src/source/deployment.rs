//! Which application files are deployed, and which are to replace them.
//!
//! The log holds the files, so a deploy through the API survives restarts and failovers. It also holds the checksum of
//! the directory that a source last deployed. A source deploys its directory only if that checksum differs, and has not
//! changed since the source first read the log. So an edit applies, a restart does not undo a deploy, and a long-running
//! standby does not undo another source's newer directory.

use std::collections::BTreeMap;

use livejoin_progress::Version;
use livejoin_sql::ApplicationSource;
use livejoin_writer::{LogWriter, RowStore};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::checkpoint::SystemRow;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct DeployedFiles {
    pub directory_checksum: u64,
    source: ApplicationSource,
}

impl SystemRow for DeployedFiles {
    const KEY: &[u8] = b"postgres-application-1";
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
}

pub(super) struct Deployment {
    deployed: DeployedFiles,
    is_logged: bool,
    pending: Option<(DeployId, DeployedFiles)>,
    /// The deploy that has replaced `deployed` since the last commit.
    promoted_id: Option<DeployId>,
    /// The ends of the deploys that were requested through the API, until they are fetched.
    outcomes: BTreeMap<DeployId, Result<Version, String>>,
    last_id: DeployId,
    /// Whether the session has to compile the files again.
    pub has_new_sources: bool,
    /// Why the directory cannot be deployed. The session keeps trying.
    pub directory_error: Option<String>,
}

impl Deployment {
    /// `initial_checksum` is the log's directory checksum when this source first read it.
    pub fn restore(store: &RowStore, directory: &ApplicationSource, initial_checksum: Option<u64>) -> Self {
        let directory_checksum = xxh3_64(&serde_json::to_vec(directory).expect("the files are strings"));
        let directory = DeployedFiles { directory_checksum, source: directory.clone() };
        let stored = DeployedFiles::read_row(store);
        let is_edited = stored.as_ref().is_some_and(|stored| {
            stored.directory_checksum != directory_checksum && initial_checksum == Some(stored.directory_checksum)
        });
        Self {
            is_logged: stored.is_some(),
            deployed: stored.unwrap_or_else(|| directory.clone()),
            pending: is_edited.then_some((DIRECTORY_DEPLOY_ID, directory)),
            promoted_id: None,
            outcomes: BTreeMap::new(),
            last_id: DIRECTORY_DEPLOY_ID,
            has_new_sources: false,
            directory_error: None,
        }
    }

    pub fn get_sources(&self, is_first_deploy: bool) -> Sources {
        let target = self.pending.as_ref().map(|(id, files)| (*id, files.source.clone()));
        Sources { current: self.deployed.source.clone(), target, is_first_deploy }
    }

    pub fn get_pending_id(&self) -> Option<DeployId> {
        self.pending.as_ref().map(|(id, _)| *id)
    }

    /// Returns whether the directory compiles and is not yet deployed.
    pub fn is_deploying_directory(&self) -> bool {
        [self.get_pending_id(), self.promoted_id].contains(&Some(DIRECTORY_DEPLOY_ID)) && self.directory_error.is_none()
    }

    /// Replaces the pending deploy.
    pub fn request_deploy(&mut self, source: ApplicationSource) -> DeployId {
        let replaced = self.pending.take();
        let directory_checksum = replaced.as_ref().map_or(&self.deployed, |(_, files)| files).directory_checksum;
        if let Some((id, _)) = replaced.filter(|(id, _)| *id != DIRECTORY_DEPLOY_ID) {
            self.outcomes.insert(id, Err("a later deploy has replaced this one".to_owned()));
        }
        self.last_id.0 += 1;
        self.pending = Some((self.last_id, DeployedFiles { directory_checksum, source }));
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
        self.is_logged = false;
        self.promoted_id = Some(id);
        self.directory_error = None;
    }

    /// Adds the deployed files to the writer's newest commit, if the log lacks them. Their application must precede it.
    pub fn write_files(&mut self, writer: &mut LogWriter) {
        if !std::mem::replace(&mut self.is_logged, true) {
            self.deployed.write_row(writer);
        }
        if let Some(id) = self.promoted_id.take().filter(|id| *id != DIRECTORY_DEPLOY_ID) {
            self.outcomes.insert(id, Ok(writer.get_version()));
        }
    }

    /// Returns the outcome of the deploy `id` once it has failed, or is durable at `committed_version`.
    pub fn take_outcome(&mut self, id: DeployId, committed_version: Version) -> Option<Result<Version, String>> {
        let is_final = !self.outcomes.get(&id)?.as_ref().is_ok_and(|version| *version > committed_version);
        is_final.then(|| self.outcomes.remove(&id))?
    }
}
