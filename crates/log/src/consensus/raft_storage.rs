//! Presents the `RecordLog` to raft-rs.

use livejoin_protocol::replication::EntryId;
use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

use super::RecordLog;
use super::snapshot::encode_snapshot;

pub struct RaftStorage {
    pub log: RecordLog,
    /// Membership never changes: a replacement takes over the index of the server that it replaces.
    pub members: ConfState,
}

impl raft::Storage for RaftStorage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let (vote, commit) = (self.log.vote, self.log.get_applied_id().index);
        let hard_state = HardState { term: vote.term, vote: vote.candidate_id, commit, ..HardState::default() };
        Ok(RaftState::new(hard_state, self.members.clone()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.log.get_base_id().index {
            return Err(StorageError::Compacted.into());
        }
        let entries = self.log.list_entries(low - 1, max_size.into().unwrap_or(u64::MAX) as usize);
        let entries = (low..high).zip(entries).map(|(index, entry)| Entry {
            index,
            term: entry.term,
            data: entry.command.clone(),
            ..Entry::default()
        });
        Ok(entries.collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let is_trimmed = index < self.log.get_base_id().index;
        let error = if is_trimmed { StorageError::Compacted } else { StorageError::Unavailable };
        Ok(self.log.get_entry_id(index).ok_or(error)?.term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.log.get_base_id().index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.log.get_last_id().index)
    }

    fn snapshot(&self, _request_index: u64, _recipient_id: u64) -> raft::Result<Snapshot> {
        let mut snapshot = Snapshot { data: encode_snapshot(&self.log).into(), ..Snapshot::default() };
        let (metadata, EntryId { term, index }) = (snapshot.mut_metadata(), self.log.get_applied_id());
        (metadata.term, metadata.index) = (term, index);
        metadata.set_conf_state(self.members.clone());
        Ok(snapshot)
    }
}
