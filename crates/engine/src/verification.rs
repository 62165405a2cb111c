//! Verifies the versions that gateways have seen from other engines.
//!
//! A reader notices a log that went back when it resumes its feed. If every engine and writer that read the lost records
//! has restarted, only a gateway remembers them, and it would wait for their versions and keep their application.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId};
use livejoin_progress::Version;
use livejoin_reader::LogReader;

use crate::gateways::Gateways;

/// How long the engine may be behind a gateway's version before it asks the log, and how often it asks again.
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Verification {
    /// By link: the version of its `VerifyVersion`, until the engine reaches it.
    versions: BTreeMap<LinkId, Version>,
    confirm_at: Option<Instant>,
    /// The id of the newest request for the log's head, and the highest version that was known before it.
    request: Option<(u64, Version)>,
}

impl Verification {
    pub fn add_version(&mut self, link: LinkId, version: Version) {
        self.versions.insert(link, version);
    }

    /// Sends the context again on the links whose version is reached, so that it replaces one of a lost history.
    pub fn poll(&mut self, environment: &mut dyn Environment, reader: &mut LogReader, gateways: &mut Gateways) {
        let (now, committed) = (environment.get_time(), reader.get_committed_frontier());
        self.versions.retain(|link, version| {
            let Some(gateway) = gateways.links.get_mut(link) else { return false };
            if committed.is_version_complete(*version) {
                gateway.invalidate_context();
            }
            !committed.is_version_complete(*version)
        });
        let Some(&version) = self.versions.values().max() else { return self.confirm_at = None };
        if *self.confirm_at.get_or_insert(now + CONFIRMATION_INTERVAL) <= now {
            self.confirm_at = None;
            self.request = Some((reader.confirm_head(environment), version));
        }
    }

    pub fn handle_head_confirmed(
        &self,
        environment: &mut dyn Environment,
        reader: &LogReader,
        request_id: u64,
        head: Version,
    ) {
        if let Some((_, version)) = self.request.filter(|&(id, version)| id == request_id && head < version) {
            tracing::error!(%version, %head, "the log went back without a fork record: a gateway is ahead of it");
            reader.request_fork(environment, version.timeline);
        }
    }
}
