//! The state that all services of a log server share.

use std::time::Instant;

use livejoin_cluster::{Environment, LinkId};
use livejoin_protocol::attestation::{ProbeRelay, WriterStatus};
use livejoin_protocol::record::LogId;
use livejoin_protocol::replication::{Gap, RepairProgress, ReplicationMessage, VoterRegistry};
use livejoin_protocol::writer::PartHolder;

use crate::consensus::{Confirmations, Consensus, DurableHead, Peers, RecordLog, ReplicatedState, Waiter};
use crate::service::Admission;
use crate::storage::{Event, JobError, Sequence, Storage};
use crate::{LogConfig, LogError, LogMetrics};

/// Commits wait while a server misses more parts than this multiple of `LogConfig::missing_part_count_target`.
const FULL_MISSING_LIST_FACTOR: usize = 8;

pub struct LogReplica {
    pub config: LogConfig,
    pub metrics: LogMetrics,
    pub storage: Storage,
    pub consensus: Consensus,
    pub peers: Peers,
    pub admission: Admission,
    pub confirmations: Confirmations,
    /// Present on a learner.
    pub durable_head: Option<DurableHead>,
    /// Whether this voter's process is durably in its own `VoterRegistry`, which it then sends to its peers.
    pub is_registered: bool,
    pub probes: ProbeRelay,
    /// From the active writer's newest heartbeat, with its arrival time.
    pub writer_status: Option<(WriterStatus, Instant)>,
    /// Links that the server closes before it handles further input.
    pub rejected_links: Vec<LinkId>,
}

impl LogReplica {
    pub fn get_log(&self) -> &RecordLog {
        self.consensus.get_log()
    }

    /// Returns the state that the applied entries define.
    pub fn get_state(&self) -> &ReplicatedState {
        self.get_log().get_state()
    }

    /// Returns whether this server has lost its checkpoint or journal, and recovery has not yet given it a term again.
    pub fn is_log_lost(&self) -> bool {
        self.storage.quarantine.is_rebuilding() && self.consensus.get_term() == 0
    }

    /// Returns the id of the directory's log, also if the checkpoint is lost.
    pub fn get_log_id(&self) -> Option<LogId> {
        self.get_state().log_id.or(self.storage.identity.map(|identity| identity.log_id))
    }

    pub fn get_announced_registry(&self) -> Option<VoterRegistry> {
        self.is_registered.then_some(self.storage.registry)
    }

    pub fn maintain_links(&mut self, environment: &mut dyn Environment) {
        let (log_id, registry) = (self.get_log_id(), self.get_announced_registry());
        for link in self.peers.maintain_links(environment, &self.config, log_id, registry) {
            self.send_pong(environment, link);
        }
    }

    pub fn send_pong(&self, environment: &mut dyn Environment, link: LinkId) {
        let pong = ReplicationMessage::Pong {
            progress: self.get_repair_progress(),
            incarnation: self.peers.own_incarnation,
            available_bytes: self.storage.get_available_bytes(),
            is_reclaiming_space: self.storage.is_reclaiming_space(),
        };
        environment.send_message(link, pong.into());
    }

    /// Adds `registry` to that of this voter, and excludes the processes that it supersedes from Raft.
    pub fn merge_registry(&mut self, registry: VoterRegistry) {
        if !self.config.is_voter() {
            return;
        }
        self.storage.merge_registry(registry);
        for server_index in (0..self.config.get_voter_count()).filter(|index| *index != self.config.server_index) {
            let incarnation = self.storage.registry.processes[server_index].incarnation;
            if self.peers.set_registered_incarnation(server_index, incarnation) {
                self.consensus.handle_peer_restart(server_index);
            }
        }
    }

    /// Returns whether the registry of this voter has another process under its server index.
    pub fn is_superseded(&self) -> bool {
        self.config.is_voter()
            && self.storage.registry.processes[self.config.server_index].incarnation != self.peers.own_incarnation
    }

    pub fn get_leadership_id(&self) -> Option<u64> {
        self.consensus.is_leader().then(|| self.peers.own_incarnation.wrapping_add(self.consensus.get_term()))
    }

    /// Returns whether this leader may count the parts that a process has acknowledged: see `Followers`.
    pub fn is_holder_current(&self, PartHolder { server_index, incarnation, leadership_id }: PartHolder) -> bool {
        if server_index == self.config.server_index {
            return incarnation == self.peers.own_incarnation;
        }
        self.peers.may_be_running(server_index, incarnation)
            && (self.consensus.has_follower(server_index) || leadership_id == self.get_leadership_id())
    }

    pub fn get_repair_progress(&self) -> RepairProgress {
        let (parts, head_index) = (&self.storage.parts, self.get_state().head.index);
        let head_index = self.durable_head.as_ref().map_or(head_index, |head| head.get_index().min(head_index));
        let shard_gaps = parts.get_gaps().iter().filter(|gap| gap.stream.is_none());
        let gapless_index = shard_gaps.map(|gap| gap.after_index).fold(head_index, u64::min);
        let complete_index = parts.get_first_missing_index().map_or(head_index, |index| head_index.min(index - 1));
        let complete_index = parts.get_gaps().iter().map(|gap| gap.after_index).fold(complete_index, u64::min);
        let missing_count_max = FULL_MISSING_LIST_FACTOR * self.config.missing_part_count_target;
        let is_missing_list_full = parts.get_missing_count() > missing_count_max;
        RepairProgress { gapless_index, complete_index, is_missing_list_full }
    }

    /// Replaces a long list of missing parts by gaps, but only for records of which all other replicas hold every part.
    ///
    /// A gap can be filled only by a complete replica. If two replicas had one over the same record, the loss of the
    /// third disk would leave no replica that can tell which parts the record has.
    pub fn limit_missing_parts(&mut self) {
        if self.storage.parts.get_missing_count() > self.config.missing_part_count_target
            && let Some(first_index) = self.storage.parts.get_first_missing_index()
            && let through_index = self.peers.find_complete_index(&self.config).min(self.get_state().head.index)
            && first_index <= through_index
        {
            self.storage.journal.note_applied_index(self.get_log().get_applied_id().index);
            for shard in self.config.list_stored_shards() {
                let gap = Gap::for_shard(shard, first_index - 1, through_index);
                self.storage.record_event(self.consensus.get_log_mut(), Event::GapOpened(gap));
            }
        }
    }

    /// Returns whether the leader must add no record until some replica has caught up.
    pub fn is_replication_behind(&self) -> bool {
        self.consensus.is_log_full() || self.peers.has_full_missing_list(&self.config)
    }

    /// Writes the entries that a learner has deferred.
    pub fn persist_deferred_entries(&mut self) {
        let (head_index, journal) = (self.consensus.get_log().get_state().head.index, &mut self.storage.journal);
        if let Some(durable_head) = &mut self.durable_head {
            journal.request_write();
            durable_head.observe_head(head_index, journal.queued_sequence, journal.durable_sequence);
        }
    }

    /// Trims the entries that no shard needs any longer.
    pub fn trim_entries(&mut self) {
        self.peers.set_progress(self.config.server_index, self.get_repair_progress());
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
