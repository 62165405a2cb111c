//! The state that all services of a log server share.

use livejoin_cluster::LinkId;

use crate::consensus::{Confirmations, Consensus, Peers, RecordLog, ReplicatedState, Waiter};
use crate::storage::{Event, JobError, Sequence, Storage};
use crate::{LogConfig, LogError, LogMetrics};

pub struct Replica {
    pub config: LogConfig,
    pub metrics: LogMetrics,
    pub storage: Storage,
    pub consensus: Consensus,
    pub peers: Peers,
    pub confirmations: Confirmations,
    /// Links that the server closes before it handles further input.
    pub rejected_links: Vec<LinkId>,
}

impl Replica {
    pub fn get_log(&self) -> &RecordLog {
        self.consensus.get_log()
    }

    /// Returns the state that the applied entries define.
    pub fn get_state(&self) -> &ReplicatedState {
        self.get_log().get_state()
    }

    /// Returns whether this server has lost its checkpoint, and recovery has not yet given it a term again.
    pub fn is_log_lost(&self) -> bool {
        self.storage.quarantine.is_rebuilding() && self.consensus.get_term() == 0
    }

    /// Returns the value for `ReplicationMessage::Pong`.
    pub fn get_gapless_index(&self) -> u64 {
        self.storage.parts.get_gaps().iter().map(|gap| gap.after_index).fold(self.get_state().head.index, u64::min)
    }

    /// Trims the entries that no shard needs any longer.
    pub fn trim_entries(&mut self) {
        self.peers.set_gapless_index(self.config.server_index, self.get_gapless_index());
        self.consensus
            .get_log_mut()
            .advance_trimmable_index(self.peers.find_trimmable_index(&self.config), &self.config);
    }

    /// Applies `event`, and returns the sequence at which it is durable.
    pub fn record_event(&mut self, event: Event) -> Sequence {
        self.storage.record_event(self.consensus.get_log_mut(), event);
        self.storage.journal.queued_sequence
    }

    pub fn handle_job_error(&mut self, failure: JobError) -> Result<(), LogError> {
        self.storage.handle_job_error(self.consensus.get_log_mut(), failure)
    }

    pub fn request_confirmation(&mut self, link: LinkId, waiter: Waiter) {
        if !self.confirmations.add_waiter(link, waiter) {
            self.reject_link(link, "too many requests wait for a quorum");
        }
    }

    pub fn reject_link(&mut self, link: LinkId, cause: &str) {
        tracing::warn!(link = link.0, cause, "closing a link");
        self.metrics.rejected_links.inc();
        self.rejected_links.push(link);
    }
}
