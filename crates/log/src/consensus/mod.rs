//! Drives raft-rs with asynchronous persistence.
//!
//! A leader sends entries while it writes them. A follower answers a heartbeat once its term is durable, so that a
//! leader whose followers have slow disks keeps its quorum. Every other message waits until the journal holds what
//! preceded it.
//!
//! A learner's entries count toward no quorum, so it neither waits for their write nor causes one. They share the next
//! write of parts, or that of the next tick.

mod accepted_loss;
mod acknowledgements;
mod clean_stop;
mod confirmations;
mod durable_head;
mod election_timer;
mod follower_commit;
mod followers;
mod inline_entry;
mod peers;
mod raft_storage;
mod record_log;
mod recovery;
mod snapshot;
mod state;

use std::collections::VecDeque;
use std::time::Instant;

use accepted_loss::has_skipped_terms;
pub use accepted_loss::{compute_lost_counter_max, is_fork_early};
use acknowledgements::AcknowledgementFilter;
pub use clean_stop::CleanStop;
use confirmations::raise_read_indexes;
pub use confirmations::{Confirmations, Waiter};
pub use durable_head::DurableHead;
use election_timer::ElectionTimer;
use follower_commit::FollowerCommit;
use followers::Followers;
pub use inline_entry::decode_inline_parts;
use inline_entry::{encode_inline_entry, get_command_bytes, has_inline_parts};
use livejoin_cluster::Environment;
use livejoin_protocol::part_batch::PartBatch;
use livejoin_protocol::replication::{EntryId, LogEntry, ReplicationMessage};
use livejoin_protocol::timing::{LEADER_LEASE, LEADER_LEASE_TICK_COUNT, get_election_tick_count};
pub use peers::Peers;
use protobuf::Message as _;
use raft::eraftpb::{ConfState, Message, MessageType};
use raft::{ProgressState, RawNode, ReadState, SnapshotStatus, StateRole};
use raft_storage::RaftStorage;
pub use record_log::{EntryRange, RecordLog, StateSnapshot, Vote};
pub use recovery::{Recovery, answer_report_request};
use snapshot::decode_snapshot;
pub use state::{Command, ReplicatedState};

use crate::storage::{Event, Sequence, Storage, encode_value};
use crate::{LogConfig, LogError};

const HEARTBEAT_TICK_COUNT: usize = 2;
const MESSAGE_BYTES_MAX: usize = 1 << 20;
const INFLIGHT_MESSAGE_COUNT_MAX: usize = 64;
/// At this bound the leader refuses proposals.
const UNCOMMITTED_BYTES_MAX: u64 = 64 << 20;
/// Beyond this, the answers to heartbeats wait for the journal too, since each makes the leader send more entries.
const UNPERSISTED_READY_COUNT_MAX: usize = 512;

pub struct Consensus {
    node: RawNode<RaftStorage>,
    /// False until the restart rule is satisfied. The node gets neither ticks nor messages before that.
    is_started: bool,
    unpersisted: VecDeque<UnpersistedReady>,
    /// The newest journal event that Raft caused.
    sequence: Sequence,
    /// The journal event of the newest term and vote, until it is durable.
    unpersisted_vote_sequence: Option<Sequence>,
    election_timer: ElectionTimer,
    /// The last entry of the newest snapshot that Raft has installed.
    snapshot_index: u64,
    /// When the leader last sent a message; on the leader, when another voter did.
    contacted_at: Option<Instant>,
    voter_count: usize,
    acknowledgement_filter: AcknowledgementFilter,
    follower_commit: FollowerCommit,
    followers: Followers,
    /// On a learner: the term of the leader that has confirmed its applied entries. Absent after an accepted loss.
    confirmed_term: Option<u64>,
}

struct UnpersistedReady {
    sequence: Sequence,
    number: u64,
    messages: Vec<(usize, ReplicationMessage)>,
}

/// What one round of Raft has decided.
#[derive(Default)]
pub struct Decisions {
    /// The entries up to this index are committed, and must be applied before the next round.
    pub committed_index: u64,
    /// Whether this follower has seen a commit that the leader may not know of yet.
    pub is_commit_early: bool,
    pub is_snapshot_installed: bool,
    pub read_states: Vec<ReadState>,
}

/// Raft reserves the id 0.
fn get_node_id(server_index: usize) -> u64 {
    server_index as u64 + 1
}

fn get_server_index(node_id: u64) -> Option<usize> {
    (node_id as usize).checked_sub(1)
}

fn create_node(log: RecordLog, config: &LogConfig) -> RawNode<RaftStorage> {
    let (voter_count, server_count) = (config.get_voter_count(), config.topology.servers.len());
    let members = ConfState::from(((0..voter_count).map(get_node_id), (voter_count..server_count).map(get_node_id)));
    let raft_config = raft::Config {
        id: get_node_id(config.server_index),
        applied: log.get_applied_id().index,
        heartbeat_tick: HEARTBEAT_TICK_COUNT,
        election_tick: LEADER_LEASE_TICK_COUNT,
        min_election_tick: get_election_tick_count(config.server_index),
        max_election_tick: get_election_tick_count(config.server_index) + 1,
        check_quorum: true,
        pre_vote: true,
        max_size_per_msg: MESSAGE_BYTES_MAX as u64,
        max_committed_size_per_ready: MESSAGE_BYTES_MAX as u64 / 4,
        max_uncommitted_size: UNCOMMITTED_BYTES_MAX,
        max_inflight_msgs: INFLIGHT_MESSAGE_COUNT_MAX,
        ..raft::Config::default()
    };
    let logger = slog::Logger::root(slog::Discard, slog::o!());
    RawNode::new(&raft_config, RaftStorage { log, members }, &logger).expect("the Raft configuration is valid")
}

impl Consensus {
    pub fn new(log: RecordLog, config: &LogConfig) -> Self {
        let (node, voter_count) = (create_node(log, config), config.get_voter_count());
        Self {
            node,
            is_started: false,
            unpersisted: VecDeque::new(),
            sequence: 0,
            unpersisted_vote_sequence: None,
            election_timer: ElectionTimer::default(),
            snapshot_index: 0,
            contacted_at: None,
            voter_count,
            acknowledgement_filter: AcknowledgementFilter::new(config.is_voter()),
            follower_commit: FollowerCommit::new(config),
            followers: Followers::default(),
            confirmed_term: None,
        }
    }

    /// Joins the Raft group with the log as recovery left it, which must be durable.
    pub fn start(&mut self, config: &LogConfig) {
        self.node = create_node(std::mem::take(self.get_log_mut()), config);
        self.is_started = true;
        // Campaign early. If a leader exists, pre-vote makes this harmless.
        self.node.raft.election_elapsed = get_election_tick_count(config.server_index) - 1 - 2 * config.server_index;
    }

    pub fn is_started(&self) -> bool {
        self.is_started
    }

    /// Returns whether this learner ignores Raft messages until `Recovery` has checked its applied entries again.
    pub fn needs_confirmation(&self) -> bool {
        self.node.raft.id > self.voter_count as u64 && self.confirmed_term.is_none()
    }

    pub fn get_log(&self) -> &RecordLog {
        &self.node.store().log
    }

    pub fn get_log_mut(&mut self) -> &mut RecordLog {
        &mut self.node.mut_store().log
    }

    pub fn get_term(&self) -> u64 {
        self.node.raft.term.max(self.get_log().vote.term)
    }

    pub fn get_leader_index(&self) -> Option<usize> {
        get_server_index(self.node.raft.leader_id)
    }

    pub fn is_leader(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    /// Returns whether this server leads and has applied every entry of earlier terms.
    pub fn is_established_leader(&self) -> bool {
        self.is_leader() && self.get_log().get_applied_id().term == self.node.raft.term
    }

    /// Returns whether the present incarnation of a peer has answered this leader in its term.
    pub fn has_follower(&self, server_index: usize) -> bool {
        self.followers.has_answered(server_index, self.node.raft.term)
    }

    pub fn is_in_contact(&self, now: Instant) -> bool {
        let is_contact_recent = self.contacted_at.is_some_and(|time| now < time + LEADER_LEASE);
        self.get_leader_index().is_some() && (self.voter_count == 1 || is_contact_recent)
    }

    pub fn has_work(&self) -> bool {
        self.is_started && self.node.has_ready()
    }

    pub fn handle_tick(&mut self) {
        self.acknowledgement_filter.handle_tick();
        if self.get_leader_index().is_some() {
            self.election_timer.reset_backoff();
        }
        let is_candidate = self.node.raft.state == StateRole::Candidate;
        // No peer can answer a request or a vote that still waits for the journal.
        if self.can_campaign()
            && self.unpersisted_vote_sequence.is_none()
            && (!is_candidate || self.election_timer.admit_candidate_tick(self.node.raft.term))
        {
            self.node.tick();
        }
    }

    /// raft-rs panics if it campaigns while an installed snapshot is not yet durable.
    fn can_campaign(&self) -> bool {
        self.is_started
            && self.node.raft.raft_log.applied >= self.snapshot_index.max(self.get_log().get_base_id().index)
    }

    /// Starts an election that the other voters do not ignore for their contact with the leader, as in a handover. The
    /// leader takes no part, since it may be slow or unreachable. Returns whether the election has started.
    pub fn start_takeover(&mut self) -> bool {
        let raft = &mut self.node.raft;
        let is_following = raft.state == StateRole::Follower && raft.promotable();
        let message = Message { msg_type: MessageType::MsgTimeoutNow, to: raft.id, term: raft.term, ..Message::new() };
        is_following && self.can_campaign() && self.node.raft.step(message).is_ok()
    }

    /// Returns whether `message` asks this follower for its vote in a takeover whose candidate has an older log. This
    /// server must then win instead, because the deposed leader's vote may never come.
    fn is_stale_takeover(&self, message: &Message) -> bool {
        let raft = &self.node.raft;
        message.get_msg_type() == MessageType::MsgRequestVote
            && message.context == raft::CAMPAIGN_TRANSFER
            && message.term > raft.term
            && raft.state == StateRole::Follower
            && self.get_leader_index().is_some()
            && !raft.raft_log.is_up_to_date(message.index, message.log_term)
    }

    /// Returns the newest entry that is known to be durable on a quorum, which need not include this server.
    pub fn get_committed_index(&self) -> u64 {
        self.node.raft.raft_log.committed
    }

    /// Returns whether the leader must add no record until a lagging shard has caught up.
    pub fn is_log_full(&self) -> bool {
        let proposed_entries = self.node.raft.raft_log.unstable_entries().iter();
        self.get_log().is_full(proposed_entries.map(|entry| get_command_bytes(&entry.data).len()))
    }

    /// Returns the newest entry, including those that the next round journals.
    pub fn get_last_index(&self) -> u64 {
        self.node.raft.raft_log.last_index()
    }

    /// After a rejection, raft-rs continues from the follower's last acknowledgement, with a snapshot if that entry is
    /// trimmed. But the follower may have later entries, and its shards may depend on it not skipping the retained ones.
    /// A probe continues from the rejection's hint instead.
    fn start_probe_at_rejection(&mut self, rejection: &Message) {
        let base_index = self.get_log().get_base_id().index;
        if self.is_leader()
            && rejection.term == self.node.raft.term
            && let Some(progress) = self.node.raft.mut_prs().get_mut(rejection.from)
            && progress.state == ProgressState::Replicate
            && progress.matched < base_index
            && base_index <= rejection.reject_hint
        {
            progress.become_probe();
            progress.next_idx = rejection.index + 1;
        }
    }

    /// Continues a probe at the oldest retained entry, and not with a snapshot, if the follower has reported that it has
    /// applied the trimmed records. Its answer to the previous probe may have been lost.
    pub fn skip_trimmed_entries(&mut self, server_index: usize, peers: &Peers) {
        let (base_index, oldest_point) = (self.get_log().get_base_id().index, self.get_log().get_oldest_point());
        if let Some(progress) = self.node.raft.mut_prs().get_mut(get_node_id(server_index))
            && progress.state == ProgressState::Probe
            && peers.get_progress(server_index).gapless_index >= oldest_point.index
        {
            progress.next_idx = progress.next_idx.max(base_index + 1);
        }
    }

    /// Unless `accepts_parts`, the entries from the first one with parts on are ignored. The leader repeats them.
    pub fn handle_message(&mut self, sender_index: usize, payload: &bytes::Bytes, accepts_parts: bool, now: Instant) {
        let Ok(mut message) = Message::parse_from_carllerche_bytes(payload) else { return };
        let term = message.term;
        if !self.is_started || message.from != get_node_id(sender_index) {
            return;
        }
        self.confirmed_term.take_if(|confirmed_term| has_skipped_terms(*confirmed_term, term));
        if self.needs_confirmation() {
            return;
        }
        if !accepts_parts && let Some(index) = message.entries.iter().position(|entry| has_inline_parts(&entry.data)) {
            if index == 0 {
                return;
            }
            message.entries.truncate(index);
        }
        if message.reject && message.get_msg_type() == MessageType::MsgAppendResponse {
            self.start_probe_at_rejection(&message);
        }
        self.followers.observe_message(sender_index, &message);
        let is_stale_takeover = self.is_stale_takeover(&message);
        if self.node.step(message).is_err() {
            return;
        }
        if is_stale_takeover {
            self.start_takeover();
        }
        let is_from_quorum = self.is_leader() && sender_index < self.voter_count;
        if term == self.node.raft.term && (is_from_quorum || self.get_leader_index() == Some(sender_index)) {
            self.contacted_at = Some(now);
        }
    }

    pub fn handle_durability_report(&mut self, sender_index: usize, id: EntryId) {
        self.follower_commit.handle_report(sender_index, id);
    }

    /// Forgets what a restarted peer had acknowledged: its disk may be old, and raft-rs never lowers a match index.
    pub fn handle_peer_restart(&mut self, server_index: usize) {
        let (node_id, last_index) = (get_node_id(server_index), self.node.raft.raft_log.last_index());
        self.follower_commit.handle_peer_restart(server_index);
        self.followers.handle_peer_restart(server_index);
        self.node.raft.msgs.retain(|message| message.to != node_id);
        if let Some(progress) = self.node.raft.mut_prs().get_mut(node_id) {
            progress.become_probe();
            (progress.matched, progress.next_idx) = (0, last_index + 1);
        }
    }

    /// Returns whether the command was appended. A leader refuses during a handover and at its uncommitted bound.
    pub fn propose_command(&mut self, command: &Command, parts: Option<&PartBatch>) -> bool {
        let entry = match parts {
            None => encode_value(command),
            Some(parts) => encode_inline_entry(encode_value(command).into(), parts),
        };
        self.is_leader() && self.node.propose(Vec::new(), entry).is_ok()
    }

    /// Asks the leader for a quorum-confirmed commit index. The request may be lost.
    pub fn request_read_index(&mut self, context: Vec<u8>) {
        self.node.read_index(context);
    }

    /// Hands leadership to the most advanced active voter. Returns false if there is none.
    pub fn transfer_leadership(&mut self) -> bool {
        let raft = &self.node.raft;
        let voters = (0..self.voter_count).map(get_node_id).filter(|id| *id != raft.id);
        let successor = voters.max_by_key(|id| raft.prs().get(*id).map(|peer| (peer.matched, peer.recent_active)));
        successor.inspect(|id| self.node.transfer_leader(*id)).is_some()
    }

    /// Releases the messages whose writes are durable, then journals and sends what Raft has produced.
    pub fn run_round(
        &mut self,
        environment: &mut dyn Environment,
        storage: &mut Storage,
        peers: &Peers,
    ) -> Result<Decisions, LogError> {
        self.release_persisted(environment, storage, peers);
        let is_commit_early = self.is_started && self.follower_commit.commit_entries(&mut self.node.raft);
        if !self.has_work() {
            return Ok(Decisions::default());
        }
        raise_read_indexes(&mut self.node.raft);
        let mut ready = self.node.ready();
        let mut snapshot_recipients = Vec::new();
        let mut messages = ready.take_messages();
        // Links are written in this order, and only the voters' answers commit an entry.
        messages.sort_by_key(|message| message.to);
        for message in messages {
            snapshot_recipients.extend((message.get_msg_type() == MessageType::MsgSnapshot).then_some(message.to));
            if let Some((server_index, message)) = address_message(&message, peers) {
                peers.send_message(environment, server_index, message);
            }
        }
        let decisions = Decisions {
            committed_index: ready.committed_entries().last().map_or(0, |entry| entry.index),
            is_commit_early,
            is_snapshot_installed: !ready.snapshot().is_empty(),
            read_states: ready.take_read_states(),
        };
        self.snapshot_index = self.snapshot_index.max(ready.snapshot().get_metadata().index);
        for event in self.list_events(&ready)? {
            if matches!(event, Event::Entries { .. }) && !self.node.raft.promotable() {
                storage.record_deferred_event(self.get_log_mut(), event);
                continue;
            }
            let is_vote = matches!(event, Event::Vote(_));
            storage.record_event(self.get_log_mut(), event);
            self.sequence = storage.journal.queued_sequence;
            if is_vote {
                self.unpersisted_vote_sequence = Some(self.sequence);
            }
        }
        let messages = self.send_heartbeat_responses(environment, ready.persisted_messages(), peers);
        self.unpersisted.push_back(UnpersistedReady { sequence: self.sequence, number: ready.number(), messages });
        self.node.advance_append_async(ready);
        // If a snapshot is lost, the recipient rejects the next entries and gets another.
        snapshot_recipients.into_iter().for_each(|id| self.node.report_snapshot(id, SnapshotStatus::Finish));
        self.release_persisted(environment, storage, peers);
        Ok(decisions)
    }

    /// Sends those of `messages` that need not wait for the journal, and returns the others.
    fn send_heartbeat_responses(
        &mut self,
        environment: &mut dyn Environment,
        messages: &[Message],
        peers: &Peers,
    ) -> Vec<(usize, ReplicationMessage)> {
        let can_respond =
            self.unpersisted_vote_sequence.is_none() && self.unpersisted.len() < UNPERSISTED_READY_COUNT_MAX;
        let mut waiting_messages = Vec::new();
        for message in messages.iter().filter(|message| self.acknowledgement_filter.admit_message(message)) {
            let Some((server_index, addressed_message)) = address_message(message, peers) else { continue };
            if can_respond && message.get_msg_type() == MessageType::MsgHeartbeatResponse {
                peers.send_message(environment, server_index, addressed_message);
            } else {
                waiting_messages.push((server_index, addressed_message));
            }
        }
        waiting_messages
    }

    fn list_events(&self, ready: &raft::Ready) -> Result<Vec<Event>, LogError> {
        let vote = ready.hs().map(|hard_state| Vote { term: hard_state.term, candidate_id: hard_state.vote });
        let mut events = Vec::from_iter(vote.filter(|vote| *vote != self.get_log().vote).map(Event::Vote));
        if !ready.snapshot().is_empty() {
            let error = LogError::MalformedEntry { entry_index: ready.snapshot().get_metadata().index };
            events.extend(decode_snapshot(&ready.snapshot().data).ok_or(error)?.1);
        }
        if let Some(first_entry) = ready.entries().first() {
            let entries =
                ready.entries().iter().map(|entry| LogEntry { term: entry.term, command: entry.data.clone() });
            events.push(Event::Entries { first_index: first_entry.index, entries: entries.collect() });
        }
        Ok(events)
    }

    fn release_persisted(&mut self, environment: &mut dyn Environment, storage: &Storage, peers: &Peers) {
        let durable_sequence = storage.journal.durable_sequence;
        self.unpersisted_vote_sequence.take_if(|sequence| *sequence <= durable_sequence);
        while let Some(ready) = self.unpersisted.pop_front_if(|ready| ready.sequence <= durable_sequence) {
            self.node.on_persist_ready(ready.number);
            for (server_index, message) in ready.messages {
                peers.send_message(environment, server_index, message);
            }
        }
        if let Some(id) = self.follower_commit.take_report(&self.node.raft) {
            for server_index in (0..self.voter_count).filter(|index| get_node_id(*index) != self.node.raft.id) {
                peers.send_message(environment, server_index, ReplicationMessage::EntryDurable(id));
            }
        }
        let raft_log = &self.node.raft.raft_log;
        let applied_index = self.get_log().get_applied_id().index;
        if self.is_started && raft_log.applied < applied_index && applied_index <= raft_log.persisted {
            self.node.advance_apply_to(applied_index);
        }
    }
}

/// Binds `message` to the recipient's present incarnation, or drops it if none is known.
fn address_message(message: &Message, peers: &Peers) -> Option<(usize, ReplicationMessage)> {
    let server_index = get_server_index(message.to)?;
    let recipient_incarnation = peers.get_incarnation(server_index)?;
    let payload = message.write_to_bytes().expect("encoding into memory cannot fail").into();
    Some((server_index, ReplicationMessage::Raft { recipient_incarnation, payload }))
}
