//! The leader's validation of commands against the state at the end of its log, committed or not.

use std::collections::VecDeque;

use livejoin_cluster::Environment;
use livejoin_progress::Version;
use livejoin_protocol::part_batch::PartBatch;
use livejoin_protocol::record::{LogId, Record, RecordBody, RecordPoint};
use livejoin_protocol::writer::{EPOCH_COUNTER_BITS, PartHolder, RefusalCause, WriterResponse, get_restart_number};

use super::early_records::EarlyRecords;
use crate::consensus::{Command, ReplicatedState, compute_lost_counter_max};
use crate::replica::LogReplica;

/// The answer when Raft refuses a proposal.
pub const RETRY_RESPONSE: WriterResponse = WriterResponse::NotLeader { leader_index: None };

/// Exists while this server is the established leader of `term`, so it has seen every entry of its log.
pub struct Leader {
    pub term: u64,
    pub tail: ReplicatedState,
    /// The proposed records that are not yet applied.
    proposals: VecDeque<Proposal>,
    /// The newest committed record. It is above the applied head while this server's disk is slower than the quorum.
    committed_head: RecordPoint,
    pub early_records: EarlyRecords,
}

#[derive(Clone, Copy)]
pub struct Proposal {
    entry_index: u64,
    pub writer_epoch: u64,
    pub point: RecordPoint,
}

/// Where the parts of a record to append are.
#[derive(Clone, Copy)]
pub enum PartSource<'a> {
    Inline(&'a PartBatch),
    /// These processes have acknowledged them to the writer, possibly long ago.
    Holders(&'a [PartHolder]),
    /// `EarlyRecords` has just found a write quorum.
    Reported,
}

fn has_write_quorum(replica: &LogReplica, record: &Record, holders: &[PartHolder]) -> bool {
    let RecordBody::Commits(entries) = &record.body else { return true };
    let topology = &replica.config.topology;
    let mut has_copy = vec![false; topology.servers.len()];
    for holder in holders.iter().filter(|holder| replica.is_holder_current(**holder)) {
        has_copy[holder.server_index] = true;
    }
    entries.iter().all(|entry| {
        let replicas = topology.get_replicas(topology.get_shard(entry.stream));
        replicas.filter(|index| has_copy[*index]).count() >= topology.get_write_quorum()
    })
}

impl Leader {
    /// Creates the log with `new_log_id` if no earlier leader has.
    pub fn new(replica: &mut LogReplica, new_log_id: LogId) -> Option<Self> {
        let (term, tail) = (replica.consensus.get_term(), replica.get_state().clone());
        let (committed_head, early_records) = (tail.head, EarlyRecords::default());
        let mut leader = Self { term, tail, proposals: VecDeque::new(), committed_head, early_records };
        (leader.tail.log_id.is_some() || leader.propose_command(replica, &Command::CreateLog(new_log_id)))
            .then_some(leader)
    }

    pub fn propose_command(&mut self, replica: &mut LogReplica, command: &Command) -> bool {
        self.propose_entry(replica, command, None)
    }

    fn propose_entry(&mut self, replica: &mut LogReplica, command: &Command, parts: Option<&PartBatch>) -> bool {
        let is_proposed = replica.consensus.propose_command(command, parts);
        if is_proposed {
            self.tail.apply_command(command).expect("a validated record follows the tail");
        }
        is_proposed
    }

    pub fn propose_horizon(&mut self, replica: &mut LogReplica, horizon: RecordPoint) {
        if horizon.index > self.tail.horizon.index && !self.tail.timelines.is_discarded(horizon.version) {
            self.propose_command(replica, &Command::AdvanceHorizon(horizon));
        }
    }

    /// Ends the writer's epoch and forks at the head, if an operator has accepted the loss of later commits.
    pub fn propose_due_fork(&mut self, replica: &mut LogReplica, environment: &dyn Environment) {
        let lost_timeline = replica.storage.registry.lost_timeline;
        // Nothing is served or acknowledged to a client without an application, and a restore must keep its epoch until then.
        if self.tail.application.is_some()
            && self.tail.head.version.timeline <= lost_timeline
            && self.propose_command(replica, &Command::GrantEpochAbove(compute_lost_counter_max(lost_timeline)))
        {
            let (writer_epoch, previous) = (self.tail.writer_epoch, self.tail.head);
            let version = Version::new(lost_timeline + 1, previous.version.position);
            tracing::warn!(%version, "forking the log, because an operator has accepted the loss of later commits");
            let record = Record {
                writer_epoch,
                previous,
                version,
                unix_time_us: environment.get_unix_time_us(),
                body: RecordBody::Fork,
            };
            self.propose_command(replica, &Command::Append(record));
        }
    }

    /// Ends an epoch from before the restart of a quorum. Lost records may have replaced its writer, and used its next positions.
    pub fn end_outdated_epoch(&mut self, replica: &mut LogReplica) {
        let restart_number = replica.storage.registry.restart_number;
        if get_restart_number(self.tail.writer_epoch) < restart_number {
            self.propose_command(replica, &Command::GrantEpochAbove(restart_number << EPOCH_COUNTER_BITS));
        }
    }

    /// Proposes the early records that are due. A refusal is reported when the writer's `Append` repeats the record.
    pub fn append_stored_records(&mut self, replica: &mut LogReplica) {
        while let Some(record) = self.early_records.take_stored_record(&replica.config.topology, self.tail.head) {
            if record.writer_epoch == self.tail.writer_epoch {
                self.append_record(replica, record, PartSource::Reported);
            }
        }
    }

    /// Returns the newest record that has been committed since the previous call.
    pub fn take_committed_proposal(&mut self, replica: &LogReplica) -> Option<Proposal> {
        let committed_index = replica.consensus.get_committed_index();
        let committed_count = self.proposals.partition_point(|proposal| proposal.entry_index <= committed_index);
        let proposal = self.proposals[committed_count.checked_sub(1)?];
        let is_new = std::mem::replace(&mut self.committed_head, proposal.point) != proposal.point;
        let applied_index = replica.get_state().head.index;
        while self.proposals.pop_front_if(|proposal| proposal.point.index <= applied_index).is_some() {}
        is_new.then_some(proposal)
    }

    /// Handles a record of the tail's epoch. Returns `None` if the answer follows once the record is committed.
    pub fn append_record(
        &mut self,
        replica: &mut LogReplica,
        record: Record,
        source: PartSource<'_>,
    ) -> Option<WriterResponse> {
        let head = self.committed_head;
        let Some(record_index) = record.previous.index.checked_add(1) else {
            return Some(WriterResponse::Refused { record_index: u64::MAX, cause: RefusalCause::ChainMismatch });
        };
        if record_index <= replica.get_state().head.index {
            // A record that is no longer retained is a repeat, since only its own writer has appended since.
            if replica.get_log().get_point(record_index).is_none_or(|point| point == record.compute_point()) {
                return Some(WriterResponse::Committed { head });
            }
        } else if record_index <= self.tail.head.index
            && let point = record.compute_point()
            && self.proposals.iter().any(|proposal| proposal.point == point)
        {
            return (record_index <= head.index).then_some(WriterResponse::Committed { head });
        }
        let parts = match source {
            PartSource::Inline(parts) => Some(parts),
            PartSource::Holders(holders) if !has_write_quorum(replica, &record, holders) => {
                return Some(RETRY_RESPONSE);
            }
            PartSource::Holders(_) | PartSource::Reported => None,
        };
        if let Err(cause) = self.tail.validate_record(&record) {
            return Some(WriterResponse::Refused { record_index, cause });
        }
        let is_full = replica.is_replication_behind() || (parts.is_some() && !replica.storage.can_lead_inline_parts());
        let lacks_space = replica.admission.is_refusing_commits() && record.body != RecordBody::Fork;
        if is_full || lacks_space || !self.propose_entry(replica, &Command::Append(record), parts) {
            return Some(RETRY_RESPONSE);
        }
        let entry_index = replica.consensus.get_last_index();
        self.proposals.push_back(Proposal { entry_index, writer_epoch: self.tail.writer_epoch, point: self.tail.head });
        None
    }
}
