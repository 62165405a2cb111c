//! The leader's validation of commands against the state at the end of its log, committed or not.

use std::collections::VecDeque;

use livejoin_protocol::record::{LogId, Record, RecordPoint};
use livejoin_protocol::writer::{RefusalCause, WriterResponse};

use super::early_records::EarlyRecords;
use crate::consensus::{Command, ReplicatedState};
use crate::replica::Replica;

/// The answer when Raft refuses a proposal.
pub const RETRY_RESPONSE: WriterResponse = WriterResponse::NotLeader { leader_index: None };

/// Exists while this server is the established leader of `term`, so it has seen every entry of its log.
pub struct Leader {
    pub term: u64,
    pub tail: ReplicatedState,
    /// The points of the proposed records that are not yet applied.
    proposed_points: VecDeque<RecordPoint>,
    pub early_records: EarlyRecords,
}

impl Leader {
    /// Creates the log with `new_log_id` if no earlier leader has.
    pub fn new(replica: &mut Replica, new_log_id: LogId) -> Option<Self> {
        let (term, tail) = (replica.consensus.get_term(), replica.get_state().clone());
        let mut leader = Self { term, tail, proposed_points: VecDeque::new(), early_records: EarlyRecords::default() };
        (leader.tail.log_id.is_some() || leader.propose_command(replica, &Command::CreateLog(new_log_id)))
            .then_some(leader)
    }

    pub fn propose_command(&mut self, replica: &mut Replica, command: &Command) -> bool {
        let is_proposed = replica.consensus.propose_command(command);
        if is_proposed {
            self.tail.apply_command(command).expect("a validated record follows the tail");
        }
        is_proposed
    }

    pub fn propose_horizon(&mut self, replica: &mut Replica, horizon: RecordPoint) {
        if horizon.index > self.tail.horizon.index && !self.tail.timelines.is_discarded(horizon.version) {
            self.propose_command(replica, &Command::AdvanceHorizon(horizon));
        }
    }

    /// Proposes the early records that are due. A refusal is reported when the writer's `Append` repeats the record.
    pub fn append_stored_records(&mut self, replica: &mut Replica) {
        while let Some(record) = self.early_records.take_stored_record(&replica.config.topology, self.tail.head) {
            if record.writer_epoch == self.tail.writer_epoch {
                self.append_record(replica, record);
            }
        }
    }

    /// Handles a record of the tail's epoch. Returns `None` if the answer follows once the record is applied.
    pub fn append_record(&mut self, replica: &mut Replica, record: Record) -> Option<WriterResponse> {
        let head = replica.get_state().head;
        while self.proposed_points.pop_front_if(|point| point.index <= head.index).is_some() {}
        let Some(record_index) = record.previous.index.checked_add(1) else {
            return Some(WriterResponse::Refused { record_index: u64::MAX, cause: RefusalCause::ChainMismatch });
        };
        if record_index <= head.index {
            // A record that is no longer retained is a repeat, since only its own writer has appended since.
            if replica.get_log().get_point(record_index).is_none_or(|point| point == record.compute_point()) {
                return Some(WriterResponse::Committed { head });
            }
        } else if record_index <= self.tail.head.index && self.proposed_points.contains(&record.compute_point()) {
            return None;
        }
        if let Err(cause) = self.tail.validate_record(&record) {
            return Some(WriterResponse::Refused { record_index, cause });
        }
        if replica.is_replication_behind() || !self.propose_command(replica, &Command::Append(record)) {
            return Some(RETRY_RESPONSE);
        }
        self.proposed_points.push_back(self.tail.head);
        None
    }
}
