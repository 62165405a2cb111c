//! Lets a follower see a commit without waiting for the leader to learn of it.
//!
//! With at most three voters, the leader and one follower are a quorum. The leader reports each entry that has become
//! durable on its disk, which is usually before the followers' writes end. A follower then knows that an entry is
//! committed at the end of its own write. It tells the writer one hop, and its readers two hops, sooner.
//!
//! That is Raft's own condition for a commit, observed by another server:
//!
//! 1. The entry has the leader's term, and is durable on the leader and on a follower that is still in that term. No later
//!    leader can lack it.
//! 2. A report is discarded when its sender restarts, since its disk may be old. That precedes this follower's answer to
//!    the sender's recovery. So if the follower has used the report, the sender copies the entry before it votes.
//! 3. The leader's commit index no longer covers all that a reader may have seen. A confirmation therefore waits for the
//!    leader's last entry, which does.

use livejoin_protocol::replication::EntryId;
use raft::{Raft, StateRole};

use super::raft_storage::RaftStorage;
use crate::LogConfig;

pub struct FollowerCommit {
    /// False with learners. They would still wait for the leader, and their readers trail the acknowledgement by more.
    is_enabled: bool,
    /// The newest entry that this server has reported as a leader.
    reported_id: EntryId,
    /// The newest report of a leader, with that server's index.
    report: Option<(usize, EntryId)>,
}

impl FollowerCommit {
    pub fn new(config: &LogConfig) -> Self {
        let is_enabled = config.has_peers() && config.topology.is_fully_replicated();
        Self { is_enabled, reported_id: EntryId::default(), report: None }
    }

    /// Returns the entry that a leader must report, if a newer one has become durable.
    pub fn take_report(&mut self, raft: &Raft<RaftStorage>) -> Option<EntryId> {
        let id = EntryId { term: raft.term, index: raft.raft_log.persisted };
        let is_due = self.is_enabled
            && raft.state == StateRole::Leader
            && id > self.reported_id
            && raft.raft_log.match_term(id.index, id.term);
        if is_due {
            self.reported_id = id;
        }
        is_due.then_some(id)
    }

    pub fn handle_report(&mut self, sender_index: usize, id: EntryId) {
        if self.is_enabled && self.report.is_none_or(|(_, previous)| previous < id) {
            self.report = Some((sender_index, id));
        }
    }

    pub fn handle_peer_restart(&mut self, server_index: usize) {
        self.report.take_if(|(sender_index, _)| *sender_index == server_index);
    }

    /// Commits the entries that are durable here and on the leader. Returns whether the commit index has grown.
    pub fn commit_entries(&self, raft: &mut Raft<RaftStorage>) -> bool {
        let Some((_, id)) = self.report.filter(|(_, id)| id.term == raft.term) else { return false };
        let index = id.index.min(raft.raft_log.persisted);
        raft.raft_log.maybe_commit(index, id.term)
    }
}
