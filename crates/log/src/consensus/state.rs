//! The commands that Raft replicates, and the state that they define.
//!
//! The leader validates a command against the state at the end of its log before proposing it, so applying never refuses.

use bytes::Bytes;
use livejoin_progress::{EpochHistory, EpochStart, TimelineHistory, Version};
use livejoin_protocol::record::{LogId, LogIdentity, LogState, LogTopology, Record, RecordBody, RecordPoint};
use livejoin_protocol::writer::RefusalCause;
use serde::{Deserialize, Serialize};

use crate::{LogConfig, LogError};

#[derive(Debug, Serialize, Deserialize)]
pub enum Command {
    /// Proposed by the first leader whose log lacks it.
    CreateLog(LogId),
    GrantEpoch {
        writer_name: String,
    },
    Append(Record),
    /// Expires the versions whose history does not contain this point, which no fork has discarded.
    AdvanceHorizon(RecordPoint),
    /// As `GrantEpoch` to the same name, with an epoch above this one, which lost records may have granted.
    GrantEpochAbove(u64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicatedState {
    pub log_id: Option<LogId>,
    pub writer_epoch: u64,
    pub writer_name: String,
    pub head: RecordPoint,
    pub timelines: TimelineHistory,
    pub application: Option<Bytes>,
    /// Invariant: no fork discards it, so every later version's history contains it.
    pub horizon: RecordPoint,
    /// Checkpoints and snapshots store it beside the state, whose encoding is thereby that of format version 2.
    #[serde(skip)]
    pub epochs: EpochHistory,
}

impl Default for ReplicatedState {
    fn default() -> Self {
        Self {
            log_id: None,
            writer_epoch: 0,
            writer_name: String::new(),
            head: RecordPoint::ORIGIN,
            timelines: TimelineHistory::default(),
            application: None,
            horizon: RecordPoint::ORIGIN,
            epochs: EpochHistory::default(),
        }
    }
}

impl ReplicatedState {
    /// Checks that `record` may follow the head. The caller checks its epoch.
    pub fn validate_record(&self, record: &Record) -> Result<(), RefusalCause> {
        let (previous, version) = (self.head.version, record.version);
        let is_version_valid = match &record.body {
            RecordBody::Fork => version.timeline > previous.timeline,
            RecordBody::Deploy(_) if self.head.index == 0 && version == Version::INITIAL => true,
            _ => version.timeline == previous.timeline && version.position > previous.position,
        };
        let retained_positions = self.horizon.version.position..=previous.position;
        if record.previous != self.head || !is_version_valid {
            Err(RefusalCause::ChainMismatch)
        } else if record.body == RecordBody::Fork && !retained_positions.contains(&version.position) {
            Err(RefusalCause::PositionNotRetained { position: version.position })
        } else {
            Ok(())
        }
    }

    /// Fails only on a server whose applied records are not a prefix of the leader's.
    pub fn apply_command(&mut self, command: &Command) -> Result<(), LogError> {
        match command {
            Command::CreateLog(log_id) => self.log_id = Some(*log_id),
            Command::GrantEpoch { writer_name } => {
                self.writer_epoch += 1;
                self.writer_name.clone_from(writer_name);
            }
            Command::GrantEpochAbove(epoch) => self.writer_epoch = self.writer_epoch.max(*epoch) + 1,
            Command::Append(record) if record.previous != self.head => {
                return Err(LogError::BrokenChain { previous: record.previous, head: self.head });
            }
            Command::Append(record) => {
                self.head = record.compute_point();
                self.epochs.add_record(EpochStart {
                    writer_epoch: record.writer_epoch,
                    previous_version: record.previous.version,
                    epoch_id: self.head.hash,
                });
                let had_application = self.application.is_some();
                record.body.apply_to_state(record.version, &mut self.timelines, &mut self.application);
                // A first deploy after commits completes a restore. Earlier versions lack some of its rows.
                if !had_application && self.application.is_some() && record.previous.index > 0 {
                    self.horizon = self.head;
                }
            }
            Command::AdvanceHorizon(horizon) => self.horizon = *horizon,
        }
        Ok(())
    }

    /// Returns `None` until the log has been created.
    pub fn build_log_identity(&self, config: &LogConfig) -> Option<LogIdentity> {
        Some(LogIdentity {
            log_id: self.log_id?,
            servers: config.topology.servers.clone(),
            server_index: config.server_index,
            timeline: self.get_served_timeline(),
            position: self.head.version.position,
        })
    }

    /// Returns `LogIdentity::timeline`.
    pub fn get_served_timeline(&self) -> Option<u32> {
        self.application.is_some().then_some(self.head.version.timeline)
    }

    /// Returns `None` until the log has been created.
    pub fn build_log_state(&self, topology: &LogTopology) -> Option<LogState> {
        Some(LogState {
            log_id: self.log_id?,
            topology: topology.clone(),
            head: self.head,
            timelines: self.timelines.clone(),
            application: self.application.clone(),
        })
    }
}

#[cfg(test)]
mod tests {
    use livejoin_test_goldens::{check_golden_file, trace_layouts};

    use super::*;

    /// Log servers exchange both types as byte strings, and store them.
    #[test]
    fn match_the_golden_command_layouts() {
        check_golden_file("log_commands", |_| trace_layouts![Command, RecordBody, ReplicatedState]);
    }
}
