//! Linearizable reads: requests that wait until this server has applied everything committed before they arrived.
//!
//! All requests of one poll share one Raft read-index round. A lost round is covered by a later one.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use livejoin_cluster::LinkId;
use raft::eraftpb::MessageType;
use raft::{Raft, ReadState};

use super::raft_storage::RaftStorage;
use super::{Consensus, RecordLog};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A request's context is the server's incarnation and the round.
const READ_CONTEXT_BYTES: usize = 16;
const WAITER_COUNT_MAX: usize = 65_536;

#[derive(Clone, Copy)]
pub enum Waiter {
    Head {
        request_id: u64,
    },
    Feed,
    /// `request_id` is `None` for a writer whose epoch this server does not know.
    Epoch {
        epoch: u64,
        request_id: Option<u64>,
    },
}

pub struct Confirmations {
    /// Keeps the rounds of different servers and starts apart.
    incarnation: u64,
    /// Each with the first round that starts after it arrived.
    waiters: VecDeque<(u64, LinkId, Waiter)>,
    started_round: u64,
    retry_at: Option<Instant>,
    /// Answered rounds, with the entry that must be applied first.
    answers: Vec<(u64, u64)>,
    confirmed_round: u64,
    first_confirmed_head_index: Option<u64>,
}

/// Raises the index of the pending answers to read-index requests to the leader's last entry. Must precede each
/// `RawNode::ready`. `FollowerCommit` and `Followers` rely on it.
///
/// A follower commits the index of the leader's answer, so the last entry travels after the request's context.
pub(super) fn raise_read_indexes(raft: &mut Raft<RaftStorage>) {
    let last_index = raft.raft_log.last_index();
    for answer in raft.msgs.iter_mut().filter(|message| message.msg_type == MessageType::MsgReadIndexResp) {
        for entry in answer.entries.iter_mut() {
            entry.data = [&entry.data[..], &last_index.to_le_bytes()].concat().into();
        }
    }
    for state in &mut raft.read_states {
        let suffix = state.request_ctx.get(READ_CONTEXT_BYTES..).and_then(<[u8]>::first_chunk);
        state.index = state.index.max(suffix.map_or(last_index, |bytes| u64::from_le_bytes(*bytes)));
    }
}

impl Confirmations {
    pub fn new(incarnation: u64) -> Self {
        let (waiters, answers) = Default::default();
        Self {
            incarnation,
            waiters,
            started_round: 0,
            retry_at: None,
            answers,
            confirmed_round: 0,
            first_confirmed_head_index: None,
        }
    }

    /// Returns whether this server has applied everything that was committed before it started.
    pub fn is_caught_up(&self) -> bool {
        self.first_confirmed_head_index.is_some()
    }

    /// Returns a record at or above all that were committed before this server started, once it is applied.
    pub fn get_first_confirmed_head_index(&self) -> Option<u64> {
        self.first_confirmed_head_index
    }

    /// Returns false if too many requests wait.
    pub fn add_waiter(&mut self, link: LinkId, waiter: Waiter) -> bool {
        let has_capacity = self.waiters.len() < WAITER_COUNT_MAX;
        if has_capacity {
            self.waiters.push_back((self.started_round + 1, link, waiter));
            self.retry_at = None;
        }
        has_capacity
    }

    pub fn handle_link_closed(&mut self, link: LinkId) {
        self.waiters.retain(|(_, waiting_link, _)| *waiting_link != link);
    }

    pub fn start_round(&mut self, consensus: &mut Consensus, now: Instant) {
        let is_needed = !self.waiters.is_empty() || !self.is_caught_up();
        let can_succeed = consensus.get_leader_index().is_some() && consensus.get_log().get_state().log_id.is_some();
        if is_needed && can_succeed && self.retry_at.is_none_or(|time| time <= now) {
            self.started_round += 1;
            self.retry_at = Some(now + RETRY_INTERVAL);
            consensus.request_read_index([self.incarnation, self.started_round].map(u64::to_le_bytes).concat());
        }
    }

    /// Returns the waiters that are confirmed by the entries that `log` has applied. `is_epoch_settled` says that no
    /// unapplied entry grants an epoch. A writer then needs only the quorum's answer, and does not wait for this disk.
    pub fn take_confirmed(
        &mut self,
        read_states: Vec<ReadState>,
        log: &RecordLog,
        is_epoch_settled: bool,
    ) -> Vec<(LinkId, Waiter)> {
        for ReadState { index, request_ctx } in read_states {
            let round = request_ctx.strip_prefix(&self.incarnation.to_le_bytes()).and_then(<[u8]>::first_chunk);
            self.answers.extend(round.map(|round| (u64::from_le_bytes(*round), index)));
        }
        let applied_index = log.get_applied_id().index;
        let applied_answers = self.answers.extract_if(.., |(_, index)| *index <= applied_index);
        self.confirmed_round = applied_answers.map(|(round, _)| round).fold(self.confirmed_round, u64::max);
        if self.confirmed_round > 0 {
            self.first_confirmed_head_index.get_or_insert(log.get_state().head.index);
        }
        let confirmed_count = self.waiters.partition_point(|(round, ..)| *round <= self.confirmed_round);
        let mut confirmed: Vec<_> =
            self.waiters.drain(..confirmed_count).map(|(_, link, waiter)| (link, waiter)).collect();
        if is_epoch_settled && let Some(answered_round) = self.answers.iter().map(|(round, _)| *round).max() {
            self.waiters.retain(|&(round, link, waiter)| {
                let is_confirmed = round <= answered_round && matches!(waiter, Waiter::Epoch { .. });
                confirmed.extend(is_confirmed.then_some((link, waiter)));
                !is_confirmed
            });
        }
        confirmed
    }
}
