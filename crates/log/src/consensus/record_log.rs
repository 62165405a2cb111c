//! The Raft entries in memory and the state that the applied ones define.
//!
//! Entries stay encoded, and lose their inline parts when they are applied. Applied entries are trimmed at the horizon and at `LogConfig::record_bytes_max`, but not
//! before two replicas of every shard have applied them. A server that skips records cannot tell which of its parts they
//! name, so a shard whose replicas all skipped the same record could never be repaired.
//!
//! For the same reason a snapshot must hold all entries that a shard needs. The leader therefore appends a record only
//! after at most `NEEDED_BYTES_MAX` of them, and a snapshot holds that much before its newest record.

use std::collections::VecDeque;

use bytes::Bytes;
use livejoin_progress::EpochHistory;
use livejoin_protocol::record::{Record, RecordPoint};
use livejoin_protocol::replication::{EntryId, LogEntry};
use serde::{Deserialize, Serialize};

use super::inline_entry::get_command_bytes;
use super::state::{Command, ReplicatedState};
use crate::storage::PartStore;
use crate::{LogConfig, LogError};

/// The estimated memory of an entry beyond its command.
const ENTRY_OVERHEAD_BYTES: usize = 128;

/// A leader accepts no record while the entries that a shard needs exceed this. Keeps a snapshot within one message.
const NEEDED_BYTES_MAX: usize = 32 << 20;

/// Any server trims at this excess over `LogConfig::record_bytes_max`. The leader would have stopped long before, so only
/// reports can be missing.
const EXCESS_BYTES_MAX: usize = 192 << 20;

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

/// Consecutive applied entries.
#[derive(Clone, Serialize, Deserialize)]
pub struct EntryRange {
    /// The entry before the first of `entries`.
    pub base_id: EntryId,
    pub entries: Vec<LogEntry>,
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
    /// No shard needs the records up to this index: see `Peers::find_trimmable_index`.
    #[serde(skip)]
    trimmable_index: u64,
    /// The part of `applied_bytes` that follows record `trimmable_index`.
    #[serde(skip)]
    needed_bytes: usize,
}

/// Returns the size that `entry` has once it is applied.
fn count_entry_bytes(entry: &LogEntry) -> usize {
    get_command_bytes(&entry.command).len() + ENTRY_OVERHEAD_BYTES
}

fn decode_entry(entry: &LogEntry, entry_index: u64) -> Result<Option<Command>, LogError> {
    let command = (!entry.command.is_empty()).then(|| postcard::from_bytes(get_command_bytes(&entry.command)));
    command.transpose().map_err(|_| LogError::MalformedEntry { entry_index })
}

impl RecordLog {
    pub fn get_state(&self) -> &ReplicatedState {
        &self.state
    }

    /// Completes a state that was decoded.
    pub fn restore_epochs(&mut self, epochs: EpochHistory) {
        self.state.epochs = epochs;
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
            byte_count += entry.command.len() + ENTRY_OVERHEAD_BYTES;
            is_within_limit
        })
    }

    pub fn replace_entries(&mut self, first_index: u64, entries: Vec<LogEntry>) {
        let replaceable_indexes = self.applied_index + 1..=self.get_last_id().index + 1;
        assert!(replaceable_indexes.contains(&first_index), "entry {first_index} is outside {replaceable_indexes:?}");
        self.entries.truncate((first_index - self.base_id.index - 1) as usize);
        self.entries.extend(entries);
    }

    /// Restores trimmed entries from `range`, the newest first, until the applied ones amount to `bytes_max`.
    /// Returns false if they do not lead to the oldest retained entry, by their ids and by the records' hash chain.
    pub fn prepend_entries(&mut self, range: EntryRange, bytes_max: usize) -> bool {
        let EntryRange { base_id, mut entries } = range;
        entries.truncate(self.base_id.index.saturating_sub(base_id.index) as usize);
        while let Some(entry) = entries.pop().filter(|_| self.applied_bytes < bytes_max) {
            let entry_index = base_id.index + entries.len() as u64 + 1;
            if self.base_id != (EntryId { term: entry.term, index: entry_index }) {
                return false;
            }
            let Ok(command) = decode_entry(&entry, entry_index) else { return false };
            if let Some(Command::Append(record)) = command {
                if record.compute_point() != self.get_oldest_point() {
                    return false;
                }
                self.records.push_front(AppliedRecord { previous: record.previous, entry_index });
            }
            let term = entries.last().map_or(base_id.term, |previous| previous.term);
            self.base_id = EntryId { term, index: entry_index - 1 };
            self.add_applied_bytes(count_entry_bytes(&entry));
            self.entries.push_front(entry);
        }
        true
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
        self.remove_inline_parts(entry_index);
        self.add_applied_bytes(count_entry_bytes(self.get_entry(entry_index)));
        self.applied_index = entry_index;
        self.trim_entries(config);
        Ok(AppliedEntry { command, orphan_count })
    }

    fn remove_inline_parts(&mut self, entry_index: u64) {
        let command = &mut self.entries[(entry_index - self.base_id.index - 1) as usize].command;
        // Any entry may share the buffer of a message that had parts, so it is copied in either case.
        *command = Bytes::copy_from_slice(get_command_bytes(command));
    }

    fn add_applied_bytes(&mut self, byte_count: usize) {
        self.applied_bytes += byte_count;
        self.needed_bytes += byte_count;
    }

    /// Ignores a lower `record_index`: if one of the two replicas that had applied a record loses its disk, the other
    /// still has no use for that record, so commits need not wait for the rebuild.
    pub fn advance_trimmable_index(&mut self, record_index: u64, config: &LogConfig) {
        self.trimmable_index = self.trimmable_index.max(record_index);
        self.trim_entries(config);
        self.needed_bytes = self.count_bytes_after(self.get_trimmable_entry_index());
    }

    /// Returns whether so many entries wait for a lagging shard that no record may be added.
    /// `proposed_sizes` are those of the commands that the next round of Raft adds to this log.
    pub fn is_full(&self, proposed_sizes: impl IntoIterator<Item = usize>) -> bool {
        let proposed_bytes: usize = proposed_sizes.into_iter().map(|size| size + ENTRY_OVERHEAD_BYTES).sum();
        self.needed_bytes + self.count_bytes_after(self.applied_index) + proposed_bytes > NEEDED_BYTES_MAX
    }

    fn count_bytes_after(&self, entry_index: u64) -> usize {
        self.list_entries(entry_index, usize::MAX).map(count_entry_bytes).sum()
    }

    /// Returns the index of the newest entry that no shard needs.
    fn get_trimmable_entry_index(&self) -> u64 {
        let record_index = self.trimmable_index.min(self.state.head.index);
        let record = record_index.checked_sub(1).and_then(|index| self.find_record_after(index));
        record.map_or(self.base_id.index, |record| record.entry_index)
    }

    fn trim_entries(&mut self, config: &LogConfig) {
        let trimmable_entry_index = self.get_trimmable_entry_index();
        loop {
            let is_due = self.applied_bytes > config.record_bytes_max
                || self.get_oldest_point().index < self.state.horizon.index;
            let is_over_limit = self.applied_bytes > config.record_bytes_max + EXCESS_BYTES_MAX;
            if !(is_due && self.base_id.index < trimmable_entry_index || is_over_limit) {
                return;
            }
            self.trim_first_entry();
        }
    }

    fn get_entry(&self, index: u64) -> &LogEntry {
        &self.entries[(index - self.base_id.index - 1) as usize]
    }

    fn decode_command(&self, entry_index: u64) -> Result<Option<Command>, LogError> {
        decode_entry(self.get_entry(entry_index), entry_index)
    }

    fn trim_first_entry(&mut self) {
        let entry = self.entries.pop_front().expect("only applied entries are trimmed");
        self.applied_bytes -= count_entry_bytes(&entry);
        self.base_id = EntryId { term: entry.term, index: self.base_id.index + 1 };
        self.records.pop_front_if(|record| record.entry_index == self.base_id.index);
    }

    /// Copies the applied entries above `after_index` that are retained.
    pub fn copy_applied_entries(&self, after_index: u64) -> EntryRange {
        let base_id = self.get_entry_id(after_index).unwrap_or(self.base_id);
        let entries = (base_id.index + 1..=self.applied_index).map(|index| self.get_entry(index).clone());
        EntryRange { base_id, entries: entries.collect() }
    }

    /// Copies the applied entries that a shard needs. Even without reports, none is more than `NEEDED_BYTES_MAX` before
    /// the newest record, because a leader has accepted that record.
    pub fn copy_needed_entries(&self) -> EntryRange {
        let newest_record_entry_index = self.records.back().map_or(0, |record| record.entry_index);
        let (trimmable_entry_index, mut byte_count) = (self.get_trimmable_entry_index(), 0);
        let excluded_index = (trimmable_entry_index + 1..newest_record_entry_index).rfind(|index| {
            byte_count += count_entry_bytes(self.get_entry(*index));
            byte_count > NEEDED_BYTES_MAX
        });
        self.copy_applied_entries(excluded_index.unwrap_or(trimmable_entry_index))
    }

    /// Returns a copy with about `applied_bytes_max` of the applied entries and all that a shard needs, for a checkpoint.
    pub fn copy_tail(&self, applied_bytes_max: usize) -> Self {
        let (mut base_index, mut applied_bytes) = (self.applied_index, 0);
        let trimmable_entry_index = self.get_trimmable_entry_index();
        while base_index > self.base_id.index
            && (applied_bytes < applied_bytes_max || base_index > trimmable_entry_index)
        {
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
            ..Self::default()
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

    /// Returns the newest record among the unapplied entries up to `entry_index`.
    pub fn find_unapplied_record(&self, entry_index: u64) -> Option<Record> {
        let entry_indexes = self.applied_index + 1..=entry_index.min(self.get_last_id().index);
        entry_indexes.rev().find_map(|index| match self.decode_command(index) {
            Ok(Some(Command::Append(record))) => Some(record),
            _ => None,
        })
    }

    fn find_record_after(&self, index: u64) -> Option<&AppliedRecord> {
        self.records.get(index.checked_sub(self.get_oldest_point().index)? as usize)
    }
}

#[cfg(test)]
mod tests {
    use livejoin_progress::Version;
    use livejoin_protocol::record::{LogTopology, RecordBody};

    use super::*;
    use crate::storage::encode_value;

    const RECORD_BYTES: usize = 1 << 20;

    fn create_config() -> LogConfig {
        let topology = LogTopology { servers: (0..5).map(|index| index.to_string()).collect(), shard_count: 5 };
        LogConfig { record_bytes_max: 0, ..LogConfig::new(topology, 0) }
    }

    fn append_large_record(log: &mut RecordLog) {
        let previous = log.get_state().head;
        let (version, body) = (Version::new(1, previous.index + 1), RecordBody::Deploy(vec![0; RECORD_BYTES].into()));
        let command = Command::Append(Record { writer_epoch: 1, previous, version, unix_time_us: 0, body });
        let entry = LogEntry { term: 1, command: encode_value(&command).into() };
        log.replace_entries(previous.index + 1, vec![entry]);
    }

    fn apply_large_record(log: &mut RecordLog, config: &LogConfig) {
        append_large_record(log);
        log.apply_next_entry(&mut PartStore::new(Default::default()), config).unwrap();
    }

    #[test]
    fn keep_records_for_a_lagging_shard_within_the_limits() {
        let (mut log, config) = (RecordLog::default(), create_config());
        for _ in 0..NEEDED_BYTES_MAX / RECORD_BYTES {
            assert!(!log.is_full([]));
            apply_large_record(&mut log, &config);
        }
        assert!(log.is_full([]));
        assert_eq!(log.copy_needed_entries().base_id.index, 0);
        assert_eq!(log.get_oldest_point(), RecordPoint::ORIGIN);

        log.advance_trimmable_index(2, &config);
        assert!(!log.is_full([]));
        assert_eq!(log.get_oldest_point().index, 2);

        // A follower cannot refuse records, and may receive no reports.
        (0..EXCESS_BYTES_MAX / RECORD_BYTES).for_each(|_| apply_large_record(&mut log, &config));
        assert!((EXCESS_BYTES_MAX - 2 * RECORD_BYTES..=EXCESS_BYTES_MAX).contains(&log.applied_bytes));
        assert_eq!(log.copy_needed_entries().entries.len(), NEEDED_BYTES_MAX / RECORD_BYTES);
    }

    #[test]
    fn count_unapplied_records_toward_the_limit() {
        let (mut log, config) = (RecordLog::default(), create_config());
        (1..NEEDED_BYTES_MAX / RECORD_BYTES).for_each(|_| apply_large_record(&mut log, &config));
        assert!(!log.is_full([]));
        assert!(log.is_full([RECORD_BYTES]));
        append_large_record(&mut log);
        assert!(log.is_full([]));
    }

    #[test]
    fn accept_records_after_a_replica_reports_a_lower_index() {
        let (mut log, config) = (RecordLog::default(), LogConfig { record_bytes_max: 64 << 20, ..create_config() });
        (0..NEEDED_BYTES_MAX / RECORD_BYTES).for_each(|_| apply_large_record(&mut log, &config));
        log.advance_trimmable_index(2, &config);
        log.advance_trimmable_index(0, &config);
        assert!(!log.is_full([]));
    }
}
