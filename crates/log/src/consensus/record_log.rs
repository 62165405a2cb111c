//! The Raft entries in memory and the state that the applied ones define.
//!
//! Entries stay encoded. Applied entries are trimmed at the horizon and at `LogConfig::record_bytes_max`.

use std::collections::VecDeque;

use livejoin_protocol::record::{Record, RecordPoint};
use livejoin_protocol::replication::{EntryId, LogEntry};
use serde::{Deserialize, Serialize};

use super::state::{Command, ReplicatedState};
use crate::storage::PartStore;
use crate::{LogConfig, LogError};

/// The estimated memory of an entry beyond its command.
const ENTRY_OVERHEAD_BYTES: usize = 128;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub term: u64,
    /// A Raft node id, or 0.
    pub candidate_id: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct StateSnapshot {
    pub applied_id: EntryId,
    pub state: ReplicatedState,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct AppliedRecord {
    previous: RecordPoint,
    entry_index: u64,
}

pub struct AppliedEntry {
    pub command: Option<Command>,
    pub orphan_count: usize,
}

#[derive(Default, Serialize, Deserialize)]
pub struct RecordLog {
    pub vote: Vote,
    /// The entry before the first of `entries`. It is applied.
    base_id: EntryId,
    entries: VecDeque<LogEntry>,
    applied_index: u64,
    applied_bytes: usize,
    /// The records among the applied `entries`.
    records: VecDeque<AppliedRecord>,
    state: ReplicatedState,
}

fn count_entry_bytes(entry: &LogEntry) -> usize {
    entry.command.len() + ENTRY_OVERHEAD_BYTES
}

impl RecordLog {
    pub fn get_state(&self) -> &ReplicatedState {
        &self.state
    }

    pub fn get_base_id(&self) -> EntryId {
        self.base_id
    }

    pub fn get_applied_id(&self) -> EntryId {
        self.get_entry_id(self.applied_index).expect("the applied entry is retained or is the base")
    }

    pub fn get_last_id(&self) -> EntryId {
        let index = self.base_id.index + self.entries.len() as u64;
        EntryId { term: self.entries.back().map_or(self.base_id.term, |entry| entry.term), index }
    }

    pub fn get_entry_id(&self, index: u64) -> Option<EntryId> {
        match index.checked_sub(self.base_id.index)? {
            0 => Some(self.base_id),
            offset => self.entries.get(offset as usize - 1).map(|entry| EntryId { term: entry.term, index }),
        }
    }

    /// Returns the entries above the retained `after_index`: at least one if any exists, and about `bytes_max` at most.
    pub fn list_entries(&self, after_index: u64, bytes_max: usize) -> impl Iterator<Item = &LogEntry> {
        let mut byte_count = 0;
        self.entries.range((after_index - self.base_id.index) as usize..).take_while(move |entry| {
            let is_within_limit = byte_count <= bytes_max;
            byte_count += count_entry_bytes(entry);
            is_within_limit
        })
    }

    pub fn replace_entries(&mut self, first_index: u64, entries: Vec<LogEntry>) {
        let replaceable_indexes = self.applied_index + 1..=self.get_last_id().index + 1;
        assert!(replaceable_indexes.contains(&first_index), "entry {first_index} is outside {replaceable_indexes:?}");
        self.entries.truncate((first_index - self.base_id.index - 1) as usize);
        self.entries.extend(entries);
    }

    pub fn build_snapshot(&self) -> StateSnapshot {
        StateSnapshot { applied_id: self.get_applied_id(), state: self.state.clone() }
    }

    pub fn install_snapshot(&mut self, StateSnapshot { applied_id, state }: StateSnapshot) {
        *self =
            Self { vote: self.vote, base_id: applied_id, applied_index: applied_id.index, state, ..Self::default() };
    }

    /// Applies the entry after the applied one, which must be committed.
    pub fn apply_next_entry(&mut self, parts: &mut PartStore, config: &LogConfig) -> Result<AppliedEntry, LogError> {
        let entry_index = self.applied_index + 1;
        let command = self.decode_command(entry_index)?;
        let mut orphan_count = 0;
        if let Some(command) = &command {
            self.state.apply_command(command)?;
        }
        if let Some(Command::Append(record)) = &command {
            orphan_count = parts.apply_record(record, config);
            self.records.push_back(AppliedRecord { previous: record.previous, entry_index });
        }
        self.applied_bytes += count_entry_bytes(self.get_entry(entry_index));
        self.applied_index = entry_index;
        while self.applied_bytes > config.record_bytes_max || self.get_oldest_point().index < self.state.horizon.index {
            self.trim_first_entry();
        }
        Ok(AppliedEntry { command, orphan_count })
    }

    fn get_entry(&self, index: u64) -> &LogEntry {
        &self.entries[(index - self.base_id.index - 1) as usize]
    }

    fn decode_command(&self, entry_index: u64) -> Result<Option<Command>, LogError> {
        let bytes = &self.get_entry(entry_index).command;
        let command = (!bytes.is_empty()).then(|| postcard::from_bytes(bytes));
        command.transpose().map_err(|_| LogError::MalformedEntry { entry_index })
    }

    fn trim_first_entry(&mut self) {
        let entry = self.entries.pop_front().expect("only applied entries are trimmed");
        self.applied_bytes -= count_entry_bytes(&entry);
        self.base_id = EntryId { term: entry.term, index: self.base_id.index + 1 };
        self.records.pop_front_if(|record| record.entry_index == self.base_id.index);
    }

    /// Returns a copy with about `applied_bytes_max` of the applied entries, for a checkpoint.
    pub fn copy_tail(&self, applied_bytes_max: usize) -> Self {
        let (mut base_index, mut applied_bytes) = (self.applied_index, 0);
        while base_index > self.base_id.index && applied_bytes < applied_bytes_max {
            applied_bytes += count_entry_bytes(self.get_entry(base_index));
            base_index -= 1;
        }
        let first_record = self.records.partition_point(|record| record.entry_index <= base_index);
        Self {
            vote: self.vote,
            base_id: self.get_entry_id(base_index).expect("base_index is retained"),
            entries: self.list_entries(base_index, usize::MAX).cloned().collect(),
            applied_index: self.applied_index,
            applied_bytes,
            records: self.records.range(first_record..).copied().collect(),
            state: self.state.clone(),
        }
    }

    /// Returns the oldest point from which the records can be followed.
    pub fn get_oldest_point(&self) -> RecordPoint {
        self.records.front().map_or(self.state.head, |record| record.previous)
    }

    /// Returns the point of record `index`, if it is applied and retained.
    pub fn get_point(&self, index: u64) -> Option<RecordPoint> {
        let head = self.state.head;
        if index == head.index { Some(head) } else { self.find_record_after(index).map(|record| record.previous) }
    }

    pub fn read_record_after(&self, index: u64) -> Option<Record> {
        match self.decode_command(self.find_record_after(index)?.entry_index) {
            Ok(Some(Command::Append(record))) => Some(record),
            _ => unreachable!("an applied record decodes"),
        }
    }

    fn find_record_after(&self, index: u64) -> Option<&AppliedRecord> {
        self.records.get(index.checked_sub(self.get_oldest_point().index)? as usize)
    }
}
