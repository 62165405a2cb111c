//! The restart rule: a server cannot know that its disk is old, so it joins Raft only after asking the others.
//!
//! Whatever a voter acknowledged or voted for before its restart is known to another voter: an entry to the leader
//! that sent it or to the follower that completed its quorum, a vote to its candidate. So the voter
//!
//! 1. waits for a report from every other voter, which they give while recovering too;
//! 2. registers its process above all that they know for its server index, and waits for reports that follow the durable
//!    registration. From then on both ignore its predecessors, which may still run on a machine that was replaced. Processes
//!    are totally ordered, so the two can never each count another one after both have reported to the greater;
//! 3. copies entries from the one with the newest log until its own is as new. No leader is needed for that, so all
//!    voters can restart at once. A newer log holds every committed entry of an older one, so none is overwritten;
//! 4. moves to the highest reported term and votes for itself in it, so that it cannot vote twice.
//!
//! Until step 4, a voter with an empty disk has the term 0, and so has one that has lost its checkpoint or some of its journal.
//! Two such voters may have been the only ones with some entry. They therefore wait for an operator, instead of continuing
//! from a third that may lag. A damaged voter also gives no report, so that empty ones create no new log. If the operator
//! accepts the loss, the registration demands a fork, which any leader knows before it counts that voter. Empty voters create
//! a log only with `may_create_log`. They ask the learners first, and wait for an operator if one holds a log.
//!
//! The argument needs a quorum of intact disks. If a voter gets a report from another recovering one, or is the only server, a whole
//! quorum may have returned to older copies, which looks like any restart. Its registration then raises the restart number, so
//! the leader ends the writer's epoch, and the next writer skips the positions that may be lost. Of two such voters, the first to
//! join has used a report of the other.
//!
//! After a `CleanStop`, the reports of one peer can suffice.
//!
//! A learner acknowledges nothing that counts. It only checks its applied entries against the leader, and does so again if
//! the voters accept a loss while it runs. If it has applied such lost records, it rebuilds itself, but only once the voters hold all
//! of its shards completely.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use livejoin_cluster::{Environment, LinkId};
use livejoin_protocol::replication::{CatchUp, EntryId, ReplicationMessage, ServerLayout, ServerReport, VoterProcess};

use super::accepted_loss::{
    ACCEPTED_LOSS_DELAY, compute_lost_counter_max, compute_lost_timeline, compute_restart_number,
    is_restart_number_early,
};
use super::snapshot::{decode_snapshot, encode_snapshot, is_head_lost};
use super::{CleanStop, MESSAGE_BYTES_MAX, Vote, get_node_id};
use crate::replica::LogReplica;
use crate::storage::{Event, Sequence, Storage};
use crate::{LogConfig, LogError};

/// While a log is created, a report of the term 0 can be outdated. So an empty peer is a conflict only after this many ticks.
const EMPTY_PEER_TICK_COUNT: u32 = 20;
/// Empty voters create a log after this many ticks even if some non-voter has not reported.
const NON_VOTER_TICK_COUNT: u32 = 20;
const NON_VOTER_REMEDY: &str = ": unless this server rebuilds itself, keep its files and start it with an older copy or \
    an empty data directory, as docs/reference/log.md describes";

#[derive(Default)]
pub struct Recovery {
    /// By server index. `last_entry` is the lowest one reported since the peer registered this process: each of
    /// those reports is a valid target, and a peer may lose an unsynced entry that it reported.
    reports: BTreeMap<usize, ServerReport>,
    /// The voters whose newest report has the term 0.
    empty_voters: BTreeSet<usize>,
    /// By server index: whether the newest report of that non-voter names a log.
    non_voter_has_log: BTreeMap<usize, bool>,
    tick_count: u32,
    /// The consecutive ticks at which `may_lose_commits` has held.
    blocked_tick_count: u32,
    /// Present from step 2 on.
    process: Option<VoterProcess>,
    /// Whether another voter has been in recovery together with this one, while either held entries.
    has_recovering_peer: bool,
    /// Whether the directory held entries at the start.
    had_entries: bool,
    /// The restart number that this process raises the registry to. It stays fixed while it is early, so voters that wait together share it.
    restart_number: Option<u64>,
    /// The entry after which to copy. `None` stands for this server's last entry.
    cursor: Option<EntryId>,
    /// The link of the unanswered request for entries.
    copy_link: Option<LinkId>,
    /// The newest journal event that recovery caused.
    sequence: Sequence,
    clean_stop: Option<CleanStop>,
    loss_accepted_at: Option<Instant>,
    /// On a learner with lost records: the end of the log of a leader that knows this process and has forked after the loss.
    required_record_index: Option<u64>,
    /// Why the server cannot proceed without an operator.
    conflict: Option<String>,
}

pub fn answer_report_request(replica: &LogReplica, after: Option<EntryId>) -> ReplicationMessage {
    let log = replica.get_log();
    let catch_up = after.map(|after| {
        if after.index < log.get_base_id().index {
            CatchUp::Snapshot(encode_snapshot(log).into())
        } else if log.get_entry_id(after.index) == Some(after) {
            CatchUp::Entries { after, entries: log.list_entries(after.index, MESSAGE_BYTES_MAX).cloned().collect() }
        } else {
            CatchUp::Mismatch { after }
        }
    });
    let report = ServerReport {
        layout: replica.config.get_layout(),
        log_id: replica.get_log_id(),
        term: replica.consensus.get_term(),
        last_entry: log.get_last_id(),
        is_leader: replica.consensus.is_leader(),
        timeline: log.get_state().head.version.timeline,
        record_index_max: log.get_state().head.index + (log.get_last_id().index - log.get_applied_id().index),
        registry: replica.storage.get_durable_registry(),
        predecessors: replica.consensus.is_started().then_some(replica.storage.predecessors),
    };
    ReplicationMessage::Report { report: report.into(), catch_up }
}

fn list_other_voters(config: &LogConfig) -> impl Iterator<Item = usize> {
    (0..config.get_voter_count()).filter(|index| *index != config.server_index)
}

fn list_non_voters(config: &LogConfig) -> impl Iterator<Item = usize> {
    config.get_voter_count()..config.topology.servers.len()
}

/// Starts the rebuild of a directory that has lost its checkpoint. Returns whether the directory is writable.
fn prepare_directory(replica: &mut LogReplica) -> bool {
    replica.storage.start_rebuild();
    replica.storage.quarantine.is_directory_writable()
}

impl Recovery {
    pub fn new(storage: &Storage, config: &LogConfig, last_entry: EntryId) -> Self {
        let needs_all_voters = config.accepts_data_loss || storage.quarantine.is_rebuilding();
        Self {
            clean_stop: storage.clean_stop.filter(|_| !needs_all_voters),
            had_entries: last_entry.index > 0,
            ..Self::default()
        }
    }

    /// Called at each tick.
    pub fn request_reports(&mut self, environment: &mut dyn Environment, replica: &LogReplica) {
        self.blocked_tick_count = if self.may_lose_commits(replica) { self.blocked_tick_count + 1 } else { 0 };
        let (log_id, registry) = (replica.get_log_id(), replica.get_announced_registry());
        for server_index in self.list_awaited_voters(&replica.config).filter(|_| registry.is_some()) {
            replica.peers.send_message(environment, server_index, ReplicationMessage::Ping { log_id, registry });
        }
        self.tick_count = self.tick_count.saturating_add(1);
        let may_create_log = replica.config.is_voter() && !self.has_voter_with_log(replica);
        let non_voters = list_non_voters(&replica.config).filter(|_| may_create_log);
        for server_index in list_other_voters(&replica.config).chain(non_voters) {
            replica.peers.send_message(environment, server_index, ReplicationMessage::RequestReport { after: None });
        }
    }

    pub fn handle_report(
        &mut self,
        replica: &mut LogReplica,
        server_index: usize,
        mut report: ServerReport,
        catch_up: Option<CatchUp>,
    ) {
        if server_index >= replica.config.get_voter_count() {
            self.non_voter_has_log.insert(server_index, report.log_id.is_some());
            return;
        }
        self.copy_link.take_if(|_| catch_up.is_some());
        let expected_layout = ServerLayout { server_index, ..replica.config.get_layout() };
        if report.layout != expected_layout {
            self.reports.remove(&server_index);
            return self.report_conflict(format!("expected {expected_layout:?}, but reached {:?}", report.layout));
        }
        self.has_recovering_peer |= report.predecessors.is_none() && (self.had_entries || report.last_entry.index > 0);
        self.empty_voters.remove(&server_index);
        self.empty_voters.extend((report.term == 0).then_some(server_index));
        if let Some(catch_up) = catch_up
            && replica.get_log_id().zip(report.log_id).is_none_or(|(own_id, peer_id)| own_id == peer_id)
        {
            self.apply_catch_up(replica, server_index, &report, catch_up);
        }
        if let Some(previous) = self.reports.get(&server_index) {
            report.term = report.term.max(previous.term);
            if self.has_registered_process(previous, &replica.config) {
                report.last_entry = report.last_entry.min(previous.last_entry);
                report.registry = report.registry.or(previous.registry);
            }
        }
        self.reports.insert(server_index, report);
    }

    fn apply_catch_up(
        &mut self,
        replica: &mut LogReplica,
        server_index: usize,
        report: &ServerReport,
        catch_up: CatchUp,
    ) {
        let (log, is_voter) = (replica.get_log(), replica.config.is_voter());
        let applied_id = log.get_applied_id();
        let lost_timelines = log.get_state().head.version.timeline..report.timeline;
        let is_loss_accepted = report.registry.is_some_and(|registry| lost_timelines.contains(&registry.lost_timeline));
        let required_record_index =
            (!is_voter && report.is_leader && is_loss_accepted).then_some(report.record_index_max);
        match catch_up {
            CatchUp::Mismatch { after }
                if after == applied_id && (!is_voter || report.last_entry > log.get_last_id()) =>
            {
                self.required_record_index = self.required_record_index.into_iter().chain(required_record_index).min();
                let remedy = if is_voter { "" } else { NON_VOTER_REMEDY };
                self.report_conflict(format!("server {server_index} lacks the committed entry {applied_id:?}{remedy}"));
            }
            CatchUp::Mismatch { .. } => self.cursor = Some(applied_id),
            CatchUp::Snapshot(bytes) if !is_voter && is_head_lost(log.get_state(), &bytes) => {
                self.required_record_index = self.required_record_index.into_iter().chain(required_record_index).min();
                self.report_conflict(format!(
                    "server {server_index} lacks this server's newest record{NON_VOTER_REMEDY}"
                ));
            }
            _ if !is_voter => replica.consensus.confirmed_term = report.is_leader.then_some(report.term),
            _ if report.last_entry <= log.get_last_id() => {}
            CatchUp::Entries { after, mut entries } => {
                let ids = (after.index + 1..).zip(&entries).map(|(index, entry)| EntryId { term: entry.term, index });
                self.cursor = ids.clone().last().or(self.cursor);
                let held_count = ids.take_while(|id| log.get_entry_id(id.index) == Some(*id)).count();
                if held_count < entries.len() {
                    let first_index = after.index + 1 + held_count as u64;
                    self.sequence =
                        replica.record_event(Event::Entries { first_index, entries: entries.split_off(held_count) });
                }
            }
            CatchUp::Snapshot(bytes) => {
                if let Some((last_id, events)) = decode_snapshot(&bytes) {
                    self.cursor = Some(last_id);
                    if log.get_entry_id(last_id.index) != self.cursor {
                        events.into_iter().for_each(|event| self.sequence = replica.record_event(event));
                    }
                }
            }
        }
    }

    /// Returns whether this learner has lost records, and no surviving part that the voters lack.
    pub fn is_rebuild_due(&self, replica: &LogReplica) -> bool {
        let config = &replica.config;
        self.required_record_index.is_some_and(|head_index| {
            let is_complete_voter = |index: usize| {
                index < config.get_voter_count() && replica.peers.get_progress(index).complete_index >= head_index
            };
            config.list_stored_shards().all(|shard| config.topology.get_replicas(shard).any(is_complete_voter))
        })
    }

    /// Returns whether the server may now join Raft.
    pub fn poll(&mut self, environment: &mut dyn Environment, replica: &mut LogReplica) -> Result<bool, LogError> {
        if !self.check_log_ids(replica)? {
            return Ok(false);
        }
        if !replica.config.is_voter() {
            let leaders = self.reports.iter().filter(|(_, report)| report.is_leader);
            let leader_index = leaders.max_by_key(|(_, report)| report.term).map(|(index, _)| *index);
            if let Some(server_index) = leader_index.filter(|_| replica.consensus.needs_confirmation()) {
                self.reports.remove(&server_index);
                self.request_entries(environment, replica, server_index, replica.get_log().get_applied_id());
            }
            return Ok(!replica.consensus.needs_confirmation() && prepare_directory(replica));
        }
        let has_all_reports = self.process.is_some() || self.list_awaited_voters(&replica.config).next().is_none();
        if !(has_all_reports
            && !self.is_awaiting_non_voters(replica)
            && self.check_data_loss(replica)
            && self.check_log_creation(replica)
            && prepare_directory(replica)
            && self.register_process(environment, replica))
        {
            return Ok(false);
        }
        let log = replica.get_log();
        let newest = self.reports.iter().max_by_key(|(_, report)| report.last_entry);
        if let Some((&server_index, _)) = newest.filter(|(_, report)| report.last_entry > log.get_last_id()) {
            self.request_entries(environment, replica, server_index, self.cursor.unwrap_or(log.get_last_id()));
            return Ok(false);
        }
        let term =
            self.reports.values().map(|report| report.term).fold(log.vote.term.max(log.get_last_id().term), u64::max);
        let term = term.max(compute_lost_counter_max(replica.storage.registry.lost_timeline));
        if term > log.vote.term || (term > 0 && log.vote.candidate_id == 0) {
            self.sequence = replica
                .record_event(Event::Vote(Vote { term, candidate_id: get_node_id(replica.config.server_index) }));
        }
        let is_delayed = self.loss_accepted_at.is_some_and(|time| environment.get_time() < time + ACCEPTED_LOSS_DELAY);
        Ok(!is_delayed && self.sequence <= replica.storage.journal.durable_sequence)
    }

    fn has_voter_with_log(&self, replica: &LogReplica) -> bool {
        let last_entries = self.reports.values().map(|report| report.last_entry);
        replica.is_log_lost() || last_entries.chain([replica.get_log().get_last_id()]).any(|id| id.index > 0)
    }

    fn is_awaiting_non_voters(&self, replica: &LogReplica) -> bool {
        self.tick_count < NON_VOTER_TICK_COUNT
            && !self.has_voter_with_log(replica)
            && list_non_voters(&replica.config).any(|index| !self.non_voter_has_log.contains_key(&index))
    }

    /// Returns whether this voter has lost its copy of an existing log, and so has the rest of some quorum.
    fn may_lose_commits(&self, replica: &LogReplica) -> bool {
        let has_log = self.has_voter_with_log(replica) || self.non_voter_has_log.values().any(|has_log| *has_log);
        let is_peer_empty = !self.empty_voters.is_empty() || !replica.config.has_peers();
        replica.consensus.get_term() == 0 && is_peer_empty && has_log
    }

    /// Returns whether the voter may continue.
    fn check_data_loss(&mut self, replica: &LogReplica) -> bool {
        if replica.config.accepts_data_loss || !self.may_lose_commits(replica) {
            return true;
        }
        if self.blocked_tick_count >= EMPTY_PEER_TICK_COUNT {
            let servers = BTreeSet::from_iter(self.empty_voters.iter().chain([&replica.config.server_index]));
            self.report_conflict(format!(
                "the data directories of servers {servers:?} are empty or damaged, so acknowledged commits may be lost: \
                 start them with their intact directories, or once with --accept-data-loss"
            ));
        }
        false
    }

    /// Returns whether the voter may continue. Voters that start without their volumes look like those of a new cluster.
    fn check_log_creation(&mut self, replica: &LogReplica) -> bool {
        let may_continue = replica.config.may_create_log || self.has_voter_with_log(replica);
        if !may_continue {
            self.report_conflict(
                "the data directories of all voters are empty: start them with their directories, \
                 or once with --create-log to create a new, empty log"
                    .to_owned(),
            );
        }
        may_continue
    }

    /// Performs step 2, again if another process has superseded this one. Returns whether it is complete.
    fn register_process(&mut self, environment: &dyn Environment, replica: &mut LogReplica) -> bool {
        let (server_index, incarnation) = (replica.config.server_index, replica.peers.own_incarnation);
        self.reports
            .values()
            .filter_map(|report| report.registry)
            .for_each(|registry| replica.merge_registry(registry));
        let mut registry = replica.storage.registry;
        let unix_time_us = environment.get_unix_time_us();
        if self.process.is_none() && replica.config.accepts_data_loss {
            let own_timeline = replica.get_state().head.version.timeline;
            let timeline = self.reports.values().map(|report| report.timeline).fold(own_timeline, u32::max);
            registry.lost_timeline = compute_lost_timeline(timeline, unix_time_us);
            self.loss_accepted_at = Some(environment.get_time());
        }
        let may_have_old_quorum = self.has_recovering_peer
            || replica.config.accepts_data_loss
            || (self.had_entries && !replica.config.has_peers());
        if may_have_old_quorum && self.restart_number.is_none() {
            self.restart_number = Some(compute_restart_number(registry, unix_time_us));
        }
        let is_early = self.restart_number.is_some_and(|number| is_restart_number_early(number, unix_time_us));
        if !is_early && let Some(restart_number) = self.restart_number {
            registry.restart_number = registry.restart_number.max(restart_number);
        }
        if replica.is_superseded() {
            let generation = registry.processes[server_index].generation + 1;
            registry.processes[server_index] = *self.process.insert(VoterProcess { generation, incarnation });
        }
        if registry != replica.storage.registry {
            replica.is_registered = false;
            replica.merge_registry(registry);
        }
        replica.is_registered |= replica.storage.get_durable_registry().is_some();
        !is_early && replica.is_registered && self.list_awaited_voters(&replica.config).next().is_none()
    }

    fn has_registered_process(&self, report: &ServerReport, config: &LogConfig) -> bool {
        self.process.zip(report.registry).is_some_and(|(process, registry)| {
            registry.processes[config.server_index] == process && Some(registry.restart_number) >= self.restart_number
        })
    }

    /// Returns whether all known log ids agree. Fails if the other voters agree on one that is not this server's.
    fn check_log_ids(&mut self, replica: &LogReplica) -> Result<bool, LogError> {
        let own_id = replica.get_log_id();
        let peer_ids: Vec<_> = self.reports.values().filter_map(|report| report.log_id).collect();
        let Some(&first_id) = peer_ids.first() else { return Ok(true) };
        let do_peers_agree = peer_ids.iter().all(|id| *id == first_id);
        if do_peers_agree && own_id.is_none_or(|id| id == first_id) {
            return Ok(true);
        }
        if do_peers_agree && peer_ids.len() > 1 {
            return Err(LogError::ForeignLog);
        }
        self.report_conflict("the data directories of the log servers belong to different logs".to_owned());
        Ok(false)
    }

    fn request_entries(
        &mut self,
        environment: &mut dyn Environment,
        replica: &LogReplica,
        server_index: usize,
        after: EntryId,
    ) {
        // Pending parts do not count: only these entries can release them. The peer bounds the inline parts that they add.
        let has_capacity = replica.storage.journal.queued_bytes < replica.config.buffered_bytes_max;
        if self.copy_link.is_none_or(|link| !replica.peers.is_link_open(link)) && has_capacity {
            self.copy_link = replica.peers.get_live_link(server_index).inspect(|link| {
                environment.send_message(*link, ReplicationMessage::RequestReport { after: Some(after) }.into());
            });
        }
    }

    pub fn report_conflict(&mut self, conflict: String) {
        if self.conflict.as_ref() != Some(&conflict) {
            tracing::error!(conflict, "cannot join the other log servers");
            self.conflict = Some(conflict);
        }
    }

    fn list_awaited_voters(&self, config: &LogConfig) -> impl Iterator<Item = usize> {
        let is_valid = move |report| self.process.is_none() || self.has_registered_process(report, config);
        let is_directory_current = self.clean_stop.is_some_and(|stop| {
            let report = self.reports.get(&stop.witness_index);
            report.is_some_and(|report| stop.is_confirmed(report, config.server_index, self.process))
        });
        list_other_voters(config)
            .filter(move |index| !is_directory_current && !self.reports.get(index).is_some_and(is_valid))
    }

    pub fn get_status(&self, config: &LogConfig) -> serde_json::Value {
        let awaited_servers: Vec<_> = self.list_awaited_voters(config).collect();
        serde_json::json!({"awaited_servers": awaited_servers, "conflict": self.conflict})
    }
}
