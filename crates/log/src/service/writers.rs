//! Serves `WriterRequest`: parts on every server, epochs and records on the leader.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId};
use livejoin_data::ChangeReader;
use livejoin_protocol::record::{LogId, Part, Record, RecordPoint};
use livejoin_protocol::replication::ReplicationMessage;
use livejoin_protocol::writer::{HEARTBEAT_INTERVAL, NO_EPOCH, WRITER_LEASE, WriterRequest, WriterResponse};

use super::early_records::{PartReport, add_to_digest};
use super::leader::{Leader, RETRY_RESPONSE};
use crate::consensus::{Command, Waiter};
use crate::replica::Replica;
use crate::storage::{Event, Sequence};

/// Further requests to a new leader that is not yet established are answered by `NotLeader`.
const DEFERRED_REQUEST_COUNT_MAX: usize = 256;
const UNSENT_ACKNOWLEDGEMENT_COUNT_MAX: usize = 65_536;

/// What remains of the lease once the active writer's link has closed. A live writer reconnects at its next heartbeat.
const RECONNECT_TIMEOUT: Duration = HEARTBEAT_INTERVAL.saturating_mul(3);

#[derive(Default)]
struct WriterLink {
    /// The epoch of its latest request, until that epoch is fenced.
    epoch: Option<u64>,
    /// Whether it has sent records to this leader.
    is_appending: bool,
    /// The proposed epoch that it waits for.
    awaited_epoch: Option<u64>,
}

struct StoredBatch {
    id: u64,
    /// Its record's index and the digest of its parts, unless they belong to no record or to several.
    content: Option<(u64, u64)>,
}

pub struct Writers {
    new_log_id: LogId,
    links: BTreeMap<LinkId, WriterLink>,
    leader: Option<Leader>,
    deferred_requests: Vec<(LinkId, WriterRequest)>,
    /// Each batch with the sequence at which its parts are durable.
    unsent_acknowledgements: VecDeque<(Sequence, LinkId, StoredBatch)>,
    /// The newest applied record that its writer has not been told of, with its epoch.
    unannounced_record: Option<(u64, RecordPoint)>,
    /// Renewed when the active writer is heard, and when this server starts.
    lease_expires_at: Option<Instant>,
}

impl Writers {
    pub fn new(new_log_id: LogId) -> Self {
        Self {
            new_log_id,
            links: BTreeMap::new(),
            leader: None,
            deferred_requests: Vec::new(),
            unsent_acknowledgements: VecDeque::new(),
            unannounced_record: None,
            lease_expires_at: None,
        }
    }

    pub fn handle_link_closed(&mut self, replica: &Replica, link: LinkId, now: Instant) {
        self.leader.iter_mut().for_each(|leader| leader.early_records.handle_link_closed(link));
        let Some(writer) = self.links.remove(&link) else { return };
        self.deferred_requests.retain(|(other, _)| *other != link);
        self.unsent_acknowledgements.retain(|(_, other, _)| *other != link);
        if writer.epoch == Some(replica.get_state().writer_epoch) {
            self.lease_expires_at = self.lease_expires_at.map(|time| time.min(now + RECONNECT_TIMEOUT));
        }
    }

    pub fn handle_request(
        &mut self,
        environment: &mut dyn Environment,
        replica: &mut Replica,
        link: LinkId,
        request: WriterRequest,
    ) {
        self.update_leadership(environment, replica);
        let (now, current_epoch) = (environment.get_time(), replica.get_state().writer_epoch);
        let epoch = match &request {
            WriterRequest::AcquireEpoch { .. } => None,
            WriterRequest::Append(record) | WriterRequest::AppendWhenStored(record) => Some(record.writer_epoch),
            WriterRequest::Heartbeat { epoch }
            | WriterRequest::StoreParts { epoch, .. }
            | WriterRequest::ConfirmEpoch { epoch, .. } => Some(*epoch),
        };
        if epoch.is_some_and(|epoch| epoch < current_epoch) {
            if epoch == Some(NO_EPOCH)
                && self.links.get(&link).is_some_and(|writer| writer.epoch == Some(current_epoch))
            {
                self.lease_expires_at = Some(now);
            }
            return environment.send_message(link, WriterResponse::Fenced { epoch: current_epoch }.into());
        }
        self.links.entry(link).or_default().epoch = epoch;
        if epoch == Some(current_epoch) {
            self.lease_expires_at = Some(now + WRITER_LEASE);
        }
        let leader_index = replica.consensus.get_leader_index();
        let response = match request {
            WriterRequest::Heartbeat { epoch } => {
                self.check_unknown_epoch(replica, link, epoch);
                Some(WriterResponse::Status { leader_index })
            }
            WriterRequest::StoreParts { batch_id, parts, .. } => {
                return self.store_parts(replica, link, batch_id, parts);
            }
            WriterRequest::AppendWhenStored(record) => return self.add_early_record(replica, link, record),
            request if self.leader.is_none() => {
                if replica.consensus.is_leader() && self.deferred_requests.len() < DEFERRED_REQUEST_COUNT_MAX {
                    return self.deferred_requests.push((link, request));
                }
                Some(WriterResponse::NotLeader { leader_index })
            }
            WriterRequest::AcquireEpoch { writer_name } => self.acquire_epoch(replica, link, writer_name, now),
            WriterRequest::Append(record) => self.append_record(replica, link, record),
            WriterRequest::ConfirmEpoch { epoch, request_id } => {
                return replica.request_confirmation(link, Waiter::Epoch { epoch, request_id: Some(request_id) });
            }
        };
        response.into_iter().for_each(|response| environment.send_message(link, response.into()));
    }

    /// An epoch above the leader's means that the leader is deposed or that the log went back. A quorum decides.
    fn check_unknown_epoch(&self, replica: &mut Replica, link: LinkId, epoch: u64) {
        if self.leader.as_ref().is_some_and(|leader| epoch > leader.tail.writer_epoch) {
            replica.request_confirmation(link, Waiter::Epoch { epoch, request_id: None });
        }
    }

    fn store_parts(&mut self, replica: &mut Replica, link: LinkId, batch_id: u64, parts: Vec<Part>) {
        let is_valid = |part: &Part| {
            replica.config.stores_stream(part.stream) && ChangeReader::new(&part.changes).validate().is_ok()
        };
        if !parts.iter().all(is_valid) {
            return replica.reject_link(link, "a part is malformed or belongs to a shard of other servers");
        }
        if replica.storage.is_full() || self.unsent_acknowledgements.len() >= UNSENT_ACKNOWLEDGEMENT_COUNT_MAX {
            return replica.reject_link(link, "the buffer for parts is full");
        }
        replica.metrics.received_part_bytes.inc_by(parts.iter().map(|part| part.changes.len() as u64).sum());
        let parts: Vec<_> = parts.into_iter().map(|part| (part.compute_id(), part.changes)).collect();
        let record_index = parts.first().map(|(id, _)| id.record_index);
        let record_index = record_index.filter(|index| parts.iter().all(|(id, _)| id.record_index == *index));
        let digest = parts.iter().fold(0, |digest, (id, _)| add_to_digest(digest, id.stream, id.checksum));
        let batch = StoredBatch { id: batch_id, content: record_index.map(|index| (index, digest)) };
        self.unsent_acknowledgements.push_back((replica.record_event(Event::Parts(parts)), link, batch));
    }

    fn add_early_record(&mut self, replica: &Replica, link: LinkId, record: Record) {
        if let Some(leader) = self.leader.as_mut().filter(|leader| leader.tail.writer_epoch == record.writer_epoch) {
            self.links.entry(link).or_default().is_appending = true;
            leader.early_records.add_record(record, &replica.config.topology, leader.tail.head.index);
        }
    }

    pub fn handle_part_report(&mut self, report: PartReport) {
        self.leader.iter_mut().for_each(|leader| leader.early_records.add_report(report, leader.tail.head.index));
    }

    /// Must follow `update_leadership`.
    pub fn append_stored_records(&mut self, replica: &mut Replica) {
        self.leader.iter_mut().for_each(|leader| leader.append_stored_records(replica));
    }

    fn acquire_epoch(
        &mut self,
        replica: &mut Replica,
        link: LinkId,
        name: String,
        now: Instant,
    ) -> Option<WriterResponse> {
        let (leader, writer) = (self.leader.as_mut()?, self.links.get_mut(&link)?);
        let is_lease_held = leader.tail.writer_epoch > replica.get_state().writer_epoch
            || (leader.tail.writer_epoch > 0 && self.lease_expires_at.is_none_or(|time| now < time));
        if writer.awaited_epoch.is_some() {
            return None;
        }
        if is_lease_held && leader.tail.writer_name != name {
            return Some(WriterResponse::EpochRefused);
        }
        if !leader.propose_command(replica, &Command::GrantEpoch { writer_name: name }) {
            return Some(RETRY_RESPONSE);
        }
        writer.awaited_epoch = Some(leader.tail.writer_epoch);
        None
    }

    fn append_record(&mut self, replica: &mut Replica, link: LinkId, record: Record) -> Option<WriterResponse> {
        self.links.get_mut(&link)?.is_appending = true;
        self.check_unknown_epoch(replica, link, record.writer_epoch);
        // The writer of an older epoch is answered by `Fenced` once the newer one is applied.
        let leader = self.leader.as_mut().filter(|leader| leader.tail.writer_epoch == record.writer_epoch)?;
        leader.append_record(replica, record)
    }

    /// Follows Raft's view of who leads. Must be called before a command is proposed.
    pub fn update_leadership(&mut self, environment: &mut dyn Environment, replica: &mut Replica) {
        let consensus = &replica.consensus;
        if self.leader.take_if(|leader| !consensus.is_leader() || leader.term != consensus.get_term()).is_some() {
            tracing::info!(term = consensus.get_term(), "no longer the leader");
            let response = WriterResponse::NotLeader { leader_index: consensus.get_leader_index() };
            for (link, writer) in &mut self.links {
                if std::mem::take(&mut writer.is_appending) | writer.awaited_epoch.take().is_some() {
                    environment.send_message(*link, response.clone().into());
                }
            }
        }
        if self.leader.is_none() && consensus.is_established_leader() {
            tracing::info!(term = consensus.get_term(), "elected leader");
            self.leader = Leader::new(replica, self.new_log_id);
        }
        if self.leader.is_some() || !replica.consensus.is_leader() {
            for (link, request) in std::mem::take(&mut self.deferred_requests) {
                self.handle_request(environment, replica, link, request);
            }
        }
    }

    pub fn handle_applied_command(&mut self, environment: &mut dyn Environment, replica: &Replica, command: &Command) {
        match command {
            Command::Append(record) => self.unannounced_record = Some((record.writer_epoch, replica.get_state().head)),
            Command::GrantEpoch { .. } => self.announce_epoch(environment, replica),
            Command::CreateLog(_) | Command::AdvanceHorizon(_) => {}
        }
    }

    fn announce_epoch(&mut self, environment: &mut dyn Environment, replica: &Replica) {
        self.announce_records(environment);
        let (applied, epoch) = (replica.get_state(), replica.get_state().writer_epoch);
        tracing::info!(epoch, writer_name = applied.writer_name, "new writer epoch");
        self.lease_expires_at = Some(environment.get_time() + WRITER_LEASE);
        for (link, writer) in &mut self.links {
            if writer.awaited_epoch.take_if(|awaited| *awaited == epoch).is_some() {
                let state = applied.build_log_state(&replica.config.topology).expect("the log precedes its epochs");
                writer.epoch = Some(epoch);
                environment.send_message(*link, WriterResponse::EpochGranted { epoch, state }.into());
            } else if writer.epoch.take_if(|old_epoch| *old_epoch < epoch).is_some() {
                environment.send_message(*link, WriterResponse::Fenced { epoch }.into());
            }
        }
    }

    pub fn announce_records(&mut self, environment: &mut dyn Environment) {
        let Some((epoch, head)) = self.unannounced_record.take() else { return };
        for (link, _) in self.links.iter().filter(|(_, writer)| writer.is_appending && writer.epoch == Some(epoch)) {
            environment.send_message(*link, WriterResponse::Committed { head }.into());
        }
    }

    pub fn acknowledge_parts(&mut self, environment: &mut dyn Environment, replica: &Replica) {
        self.lease_expires_at.get_or_insert(environment.get_time() + WRITER_LEASE);
        if !replica.consensus.is_started() || replica.storage.is_flush_behind() {
            return;
        }
        let is_durable =
            |(sequence, ..): &mut (Sequence, LinkId, _)| *sequence <= replica.storage.journal.durable_sequence;
        while let Some((_, link, batch)) = self.unsent_acknowledgements.pop_front_if(is_durable) {
            if let (Some((record_index, digest)), Some(leader_index)) =
                (batch.content, replica.consensus.get_leader_index())
            {
                let server_index = replica.config.server_index;
                if leader_index == server_index {
                    self.handle_part_report(PartReport { server_index, link: None, record_index, digest });
                } else {
                    let report = ReplicationMessage::PartsStored { record_index, digest };
                    replica.peers.send_message(environment, leader_index, report);
                }
            }
            environment.send_message(link, WriterResponse::PartsStored { batch_id: batch.id }.into());
        }
    }

    pub fn advance_horizon(&mut self, replica: &mut Replica, horizon: RecordPoint) {
        self.leader.iter_mut().for_each(|leader| leader.propose_horizon(replica, horizon));
    }

    /// Sends `response` to the active writer, whose heartbeats reach every server.
    pub fn notify_active_writer(
        &self,
        environment: &mut dyn Environment,
        replica: &Replica,
        response: &WriterResponse,
    ) {
        let epoch = Some(replica.get_state().writer_epoch);
        for (link, _) in self.links.iter().filter(|(_, writer)| writer.epoch == epoch) {
            environment.send_message(*link, response.clone().into());
        }
    }
}
