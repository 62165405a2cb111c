//! Serves `WriterRequest`: parts on every server, epochs and records on the leader.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use livejoin_cluster::{Environment, LinkId};
use livejoin_data::{ChangeReader, TableId};
use livejoin_protocol::part_batch::PartBatch;
use livejoin_protocol::record::{LogId, Part, PartEntry, Record, RecordBody, RecordPoint};
use livejoin_protocol::replication::ReplicationMessage;
use livejoin_protocol::timing::{WRITER_HEARTBEAT_INTERVAL, WRITER_LEASE, WRITER_RECONNECT_TIMEOUT};
use livejoin_protocol::writer::{WriterRequest, WriterResponse};
use xxhash_rust::xxh3::xxh3_64;

use super::early_records::{PartReport, add_to_digest};
use super::leader::{Leader, PartSource, RETRY_RESPONSE};
use crate::consensus::{Command, Waiter, is_fork_early};
use crate::replica::LogReplica;
use crate::storage::{Event, Sequence};

/// Further requests to a new leader that is not yet established are answered by `NotLeader`.
const DEFERRED_REQUEST_COUNT_MAX: usize = 256;
const IDLE_PENDING_BYTES_MAX: usize = 16 << 20;
const UNSENT_ACKNOWLEDGEMENT_COUNT_MAX: usize = 65_536;

#[derive(Default)]
struct WriterLink {
    /// From `WriterRequest::ExpectLog`.
    expected_log_id: Option<LogId>,
    is_identity_sent: bool,
    /// When its latest whole request arrived.
    heard_at: Option<Instant>,
    /// The epoch of its latest request, until that epoch is fenced.
    epoch: Option<u64>,
    /// Whether it has sent records to this leader.
    is_appending: bool,
    /// The proposed epoch that it waits for.
    awaited_epoch: Option<u64>,
    /// The size of the first batch of parts that did not fit on the disk. It and all later ones were dropped.
    dropped_bytes: Option<usize>,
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
    /// The newest epoch whose parts this process has stored.
    stored_epoch: u64,
    /// The leader that the active writer was last told of.
    announced_leader_index: Option<usize>,
    /// Renewed when the active writer is heard, and when this server starts.
    lease_expires_at: Option<Instant>,
    /// For `WriterResponse::Status`.
    pub is_later_version_awaited: bool,
}

/// The parts of a record that its writer has abandoned stay in memory until another record takes its index. Several
/// attempts could so fill the buffer that a further one needs. A writer with records in flight ignores the request.
fn request_orphan_removal(environment: &mut dyn Environment, replica: &LogReplica, link: LinkId) {
    if replica.storage.parts.get_pending_bytes() > IDLE_PENDING_BYTES_MAX {
        let version = replica.get_state().head.version;
        environment.send_message(link, WriterResponse::AdvanceRequested { version }.into());
    }
}

fn drop_tables(replica: &mut LogReplica, application_checksum: u64, tables: &[TableId]) {
    let state = replica.get_state();
    if tables.iter().any(|table| !replica.storage.dropped_tables.contains_table(*table))
        && state.application.as_deref().map(xxh3_64) == Some(application_checksum)
    {
        let head_index = state.head.index;
        tables.iter().for_each(|table| replica.storage.dropped_tables.add_table(*table, head_index));
    }
}

fn is_well_formed(part: &Part) -> bool {
    ChangeReader::new(&part.changes).validate().is_ok()
}

/// Returns whether `batch` consists of well-formed parts, and `record` names exactly those.
fn has_parts_of_record(batch: &PartBatch, record: &Record) -> bool {
    let RecordBody::Commits(entries) = &record.body else { return false };
    let create_entry = |part: Part| {
        is_well_formed(&part).then(|| PartEntry { stream: part.stream, checksum: part.compute_id().checksum })
    };
    batch.get_record_index().checked_sub(1) == Some(record.previous.index)
        && batch.iterate_parts().map(create_entry).eq(entries.iter().copied().map(Some))
}

impl Writers {
    pub fn new(new_log_id: LogId) -> Self {
        Self {
            new_log_id,
            links: BTreeMap::new(),
            leader: None,
            deferred_requests: Vec::new(),
            unsent_acknowledgements: VecDeque::new(),
            stored_epoch: 0,
            announced_leader_index: None,
            lease_expires_at: None,
            is_later_version_awaited: false,
        }
    }

    pub fn handle_link_closed(&mut self, replica: &LogReplica, link: LinkId, now: Instant) {
        self.leader.iter_mut().for_each(|leader| leader.early_records.handle_link_closed(link));
        let Some(writer) = self.links.remove(&link) else { return };
        self.deferred_requests.retain(|(other, _)| *other != link);
        self.unsent_acknowledgements.retain(|(_, other, _)| *other != link);
        if writer.epoch == Some(replica.get_state().writer_epoch) {
            self.lease_expires_at = self.lease_expires_at.map(|time| time.min(now + WRITER_RECONNECT_TIMEOUT));
        }
    }

    pub fn handle_request(
        &mut self,
        environment: &mut dyn Environment,
        replica: &mut LogReplica,
        link: LinkId,
        request: WriterRequest,
    ) {
        self.update_leadership(environment, replica);
        let (now, current_epoch) = (environment.get_time(), replica.get_state().writer_epoch);
        let log_id = self.leader.as_ref().map_or(replica.get_state(), |leader| &leader.tail).log_id;
        let expected_log_id = self.links.get(&link).and_then(|writer| writer.expected_log_id);
        let epoch = match &request {
            WriterRequest::ExpectLog(log_id) => return self.bind_link(environment, replica, link, *log_id),
            _ if log_id.zip(expected_log_id).is_some_and(|(own_id, expected_id)| own_id != expected_id) => return,
            WriterRequest::RenewLease { log_id: writer_log_id, epoch } => {
                return self.renew_lease(log_id == Some(*writer_log_id) && *epoch == current_epoch, now);
            }
            WriterRequest::DropTables { application_checksum, tables } => {
                return drop_tables(replica, *application_checksum, tables);
            }
            WriterRequest::AcquireEpoch { .. } => None,
            WriterRequest::ReplaceLeader { epoch, .. } => *epoch,
            WriterRequest::Append { record, .. }
            | WriterRequest::AppendWhenStored(record)
            | WriterRequest::AppendWithParts { record, .. } => Some(record.writer_epoch),
            WriterRequest::Heartbeat(status) => Some(status.epoch),
            WriterRequest::ReleaseEpoch { epoch }
            | WriterRequest::Attestation { epoch, .. }
            | WriterRequest::StoreParts { epoch, .. }
            | WriterRequest::ConfirmEpoch { epoch, .. } => Some(*epoch),
        };
        if epoch.is_some_and(|epoch| epoch < current_epoch) {
            return environment.send_message(link, WriterResponse::Fenced { epoch: current_epoch }.into());
        }
        let writer = self.links.entry(link).or_default();
        writer.epoch = epoch;
        writer.heard_at = Some(now);
        if epoch == Some(current_epoch) {
            self.lease_expires_at = Some(now + WRITER_LEASE);
        }
        let leader_index = replica.consensus.get_leader_index();
        let response = match request {
            WriterRequest::Attestation { attestation, .. } => return replica.probes.record_attestation(attestation),
            WriterRequest::Heartbeat(status) => {
                let mut probe = None;
                if status.epoch == current_epoch {
                    replica.writer_status = Some((status, now));
                    probe = replica.probes.take_due_probe();
                    request_orphan_removal(environment, replica, link);
                }
                self.check_unknown_epoch(replica, link, status.epoch);
                let disk_delay = replica.storage.get_disk_delay(now);
                let oldest_position = replica.get_state().horizon.version.position;
                Some(WriterResponse::Status {
                    leader_index,
                    disk_delay,
                    oldest_position,
                    leadership_id: replica.get_leadership_id(),
                    is_later_version_awaited: self.is_later_version_awaited,
                    probe,
                })
            }
            WriterRequest::ReplaceLeader { epoch, leader_index: slow_leader_index } => {
                let is_authorized = epoch.is_some() || self.lease_expires_at.is_some_and(|time| time <= now);
                if is_authorized && leader_index == Some(slow_leader_index) && replica.consensus.start_takeover() {
                    tracing::warn!(slow_leader_index, "replacing a leader that is slow or unreachable for the writer");
                    replica.metrics.takeovers.inc();
                }
                Some(WriterResponse::NotLeader { leader_index: replica.consensus.get_leader_index() })
            }
            WriterRequest::ReleaseEpoch { epoch } => {
                if epoch == current_epoch {
                    self.lease_expires_at = Some(now);
                }
                Some(WriterResponse::Fenced { epoch: current_epoch })
            }
            WriterRequest::StoreParts { epoch, batch_id, batches } => {
                return self.store_parts(environment, replica, link, epoch, batch_id, batches);
            }
            WriterRequest::AppendWhenStored(record) => return self.add_early_record(replica, link, record),
            WriterRequest::RenewLease { .. } | WriterRequest::ExpectLog(_) | WriterRequest::DropTables { .. } => None,
            request if self.leader.is_none() => {
                if replica.consensus.is_leader() && self.deferred_requests.len() < DEFERRED_REQUEST_COUNT_MAX {
                    return self.deferred_requests.push((link, request));
                }
                Some(WriterResponse::NotLeader { leader_index })
            }
            WriterRequest::AcquireEpoch { writer_name } => self.acquire_epoch(replica, link, writer_name, now),
            WriterRequest::Append { record, .. } | WriterRequest::AppendWithParts { record, .. }
                if record.body == RecordBody::Fork
                    && is_fork_early(record.version.timeline, environment.get_unix_time_us()) =>
            {
                Some(RETRY_RESPONSE)
            }
            WriterRequest::Append { record, holders } => {
                self.append_record(replica, link, record, PartSource::Holders(&holders))
            }
            WriterRequest::AppendWithParts { record, parts } => {
                if !replica.config.topology.is_fully_replicated() || !has_parts_of_record(&parts, &record) {
                    return replica.reject_link(link, "its inline parts are malformed, or not all servers store them");
                }
                replica.metrics.received_part_bytes.inc_by(parts.get_byte_count() as u64);
                self.append_record(replica, link, record, PartSource::Inline(&parts))
            }
            WriterRequest::ConfirmEpoch { epoch, request_id } => {
                return replica.request_confirmation(link, Waiter::Epoch { epoch, request_id: Some(request_id) });
            }
        };
        response.into_iter().for_each(|response| environment.send_message(link, response.into()));
    }

    fn bind_link(&mut self, environment: &mut dyn Environment, replica: &LogReplica, link: LinkId, log_id: LogId) {
        let writer = self.links.entry(link).or_default();
        writer.expected_log_id = Some(log_id);
        if !writer.is_identity_sent
            && let Some(identity) = replica.get_state().build_log_identity(&replica.config)
        {
            writer.is_identity_sent = true;
            writer.epoch.take_if(|_| identity.log_id != log_id);
            environment.send_message(link, WriterResponse::Identity(identity).into());
        }
    }

    /// Treats the bytes of a request that is still arriving as a heartbeat, since the real ones are queued behind it.
    pub fn answer_partial_requests(&mut self, environment: &mut dyn Environment, replica: &LogReplica) {
        let Some(leader_index) = replica.consensus.get_leader_index() else { return };
        let epoch = Some(replica.get_state().writer_epoch);
        for (&link, writer) in &self.links {
            let is_request_partial = environment.get_partial_receive_time(link) > writer.heard_at;
            if writer.epoch == epoch && is_request_partial && environment.is_receiving(link, WRITER_HEARTBEAT_INTERVAL)
            {
                self.lease_expires_at = Some(environment.get_time() + WRITER_LEASE);
                environment.send_message(link, WriterResponse::LeaderChanged { leader_index }.into());
            }
        }
    }

    /// Does not register the link, whose closing must not shorten the lease.
    fn renew_lease(&mut self, is_current_epoch: bool, now: Instant) {
        if is_current_epoch {
            self.lease_expires_at = Some(now + WRITER_LEASE);
        }
    }

    /// An epoch above the leader's means that the leader is deposed or that the log went back. A quorum decides.
    fn check_unknown_epoch(&self, replica: &mut LogReplica, link: LinkId, epoch: u64) {
        if self.leader.as_ref().is_some_and(|leader| epoch > leader.tail.writer_epoch) {
            replica.request_confirmation(link, Waiter::Epoch { epoch, request_id: None });
        }
    }

    fn store_parts(
        &mut self,
        environment: &mut dyn Environment,
        replica: &mut LogReplica,
        link: LinkId,
        epoch: u64,
        batch_id: u64,
        batches: Vec<PartBatch>,
    ) {
        let mut digest = 0;
        for part in batches.iter().flat_map(PartBatch::iterate_parts) {
            if !replica.config.stores_stream(part.stream) || !is_well_formed(&part) {
                return replica.reject_link(link, "a part is malformed or belongs to a shard of other servers");
            }
            digest = add_to_digest(digest, part.stream, part.compute_id().checksum);
        }
        if replica.storage.is_full() || self.unsent_acknowledgements.len() >= UNSENT_ACKNOWLEDGEMENT_COUNT_MAX {
            return replica.reject_link(link, "the buffer for parts is full");
        }
        let byte_count = batches.iter().map(PartBatch::get_byte_count).sum();
        let dropped_bytes = &mut self.links.entry(link).or_default().dropped_bytes;
        if dropped_bytes.is_some() {
            return;
        }
        if !replica.storage.has_space_for_parts(byte_count) {
            let pending_bytes = replica.storage.parts.get_pending_bytes();
            tracing::warn!(byte_count, pending_bytes, "dropping parts that do not fit on the disk");
            *dropped_bytes = Some(byte_count);
            return environment.send_message(link, WriterResponse::PartsDropped.into());
        }
        let record_index = batches.first().map(PartBatch::get_record_index);
        let record_index = record_index.filter(|index| batches.iter().all(|batch| batch.get_record_index() == *index));
        self.stored_epoch = self.stored_epoch.max(epoch);
        for batch in batches {
            replica.metrics.received_part_bytes.inc_by(batch.get_byte_count() as u64);
            replica.record_event(Event::PartBatch(batch));
        }
        let batch = StoredBatch { id: batch_id, content: record_index.map(|index| (index, digest)) };
        self.unsent_acknowledgements.push_back((replica.storage.journal.queued_sequence, link, batch));
    }

    /// Deletes the pending parts if they are large and all belong to fenced epochs, whose records are all applied. The next
    /// record would delete them too, but they may leave no space for its parts.
    pub fn discard_abandoned_parts(&mut self, replica: &mut LogReplica) {
        // From then on, no proposal counts the parts that an earlier process has stored.
        if !replica.confirmations.is_caught_up() {
            return;
        }
        let (log, epoch) = (replica.get_log(), replica.get_state().writer_epoch);
        let is_fenced = self.stored_epoch < epoch;
        // The inline parts of an unapplied entry are pending too.
        if is_fenced
            && log.get_applied_id() == log.get_last_id()
            && replica.storage.parts.get_pending_bytes() >= replica.config.flush_bytes
        {
            replica.record_event(Event::PendingPartsAbandoned);
        }
    }

    /// Returns whether parts of the active writer do not fit on the disk.
    pub fn is_dropping_parts(&self) -> bool {
        self.links.values().any(|writer| writer.epoch.is_some() && writer.dropped_bytes.is_some())
    }

    /// Closes the links whose dropped parts would now fit, since a writer sends parts again only on a new link.
    pub fn request_dropped_parts(&self, replica: &mut LogReplica) {
        for (link, writer) in &self.links {
            if writer.dropped_bytes.is_some_and(|byte_count| replica.storage.has_space_for_parts(byte_count)) {
                replica.reject_link(*link, "its parts were dropped while the disk was full");
            }
        }
    }

    fn add_early_record(&mut self, replica: &LogReplica, link: LinkId, record: Record) {
        if let Some(leader) = self.leader.as_mut().filter(|leader| leader.tail.writer_epoch == record.writer_epoch) {
            self.links.entry(link).or_default().is_appending = true;
            leader.early_records.add_record(record, &replica.config.topology, leader.tail.head.index);
        }
    }

    /// Returns the epoch at the end of the log, if this server leads. Must follow `update_leadership`.
    pub fn get_tail_epoch(&self) -> Option<u64> {
        self.leader.as_ref().map(|leader| leader.tail.writer_epoch)
    }

    pub fn handle_part_report(&mut self, report: PartReport) {
        self.leader.iter_mut().for_each(|leader| leader.early_records.add_report(report, leader.tail.head.index));
    }

    /// Must follow `update_leadership`.
    pub fn append_stored_records(&mut self, replica: &mut LogReplica) {
        self.leader.iter_mut().for_each(|leader| leader.append_stored_records(replica));
    }

    fn acquire_epoch(
        &mut self,
        replica: &mut LogReplica,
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

    fn append_record(
        &mut self,
        replica: &mut LogReplica,
        link: LinkId,
        record: Record,
        source: PartSource<'_>,
    ) -> Option<WriterResponse> {
        self.links.get_mut(&link)?.is_appending = true;
        self.check_unknown_epoch(replica, link, record.writer_epoch);
        // The writer of an older epoch is answered by `Fenced` once the newer one is applied.
        let leader = self.leader.as_mut().filter(|leader| leader.tail.writer_epoch == record.writer_epoch)?;
        leader.append_record(replica, record, source)
    }

    /// Follows Raft's view of who leads. Must be called before a command is proposed.
    pub fn update_leadership(&mut self, environment: &mut dyn Environment, replica: &mut LogReplica) {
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
        if let Some(leader) = &mut self.leader {
            leader.propose_due_fork(replica, environment);
            leader.end_outdated_epoch(replica);
        }
        let leader_index = replica.consensus.get_leader_index();
        if std::mem::replace(&mut self.announced_leader_index, leader_index) != leader_index
            && let Some(leader_index) = leader_index
        {
            self.notify_active_writer(environment, replica, &WriterResponse::LeaderChanged { leader_index });
        }
        if self.leader.is_some() || !replica.consensus.is_leader() {
            for (link, request) in std::mem::take(&mut self.deferred_requests) {
                self.handle_request(environment, replica, link, request);
            }
        }
    }

    /// Must be called when a command that grants an epoch has been applied.
    pub fn announce_epoch(&mut self, environment: &mut dyn Environment, replica: &LogReplica) {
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

    /// Tells the writer of its committed records without waiting for this server's disk. Must follow `update_leadership`.
    pub fn announce_records(&mut self, environment: &mut dyn Environment, replica: &LogReplica) {
        let Some(proposal) = self.leader.as_mut().and_then(|leader| leader.take_committed_proposal(replica)) else {
            return;
        };
        let (epoch, head) = (proposal.writer_epoch, proposal.point);
        for (link, _) in self.links.iter().filter(|(_, writer)| writer.is_appending && writer.epoch == Some(epoch)) {
            environment.send_message(*link, WriterResponse::Committed { head }.into());
        }
    }

    /// Tells the writer of the records that this follower has seen committed before the leader, and not yet applied.
    pub fn announce_early_commit(&self, environment: &mut dyn Environment, replica: &LogReplica) {
        let Some(record) = replica.get_log().find_unapplied_record(replica.consensus.get_committed_index()) else {
            return;
        };
        let head = record.compute_point();
        for (link, _) in self.links.iter().filter(|(_, writer)| writer.epoch == Some(record.writer_epoch)) {
            environment.send_message(*link, WriterResponse::Committed { head }.into());
        }
    }

    pub fn acknowledge_parts(&mut self, environment: &mut dyn Environment, replica: &LogReplica) {
        self.lease_expires_at.get_or_insert(environment.get_time() + WRITER_LEASE);
        if !replica.consensus.is_started()
            || replica.consensus.needs_confirmation()
            || replica.storage.is_flush_behind()
        {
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
            let incarnation = replica.peers.own_incarnation;
            environment.send_message(link, WriterResponse::PartsStored { batch_id: batch.id, incarnation }.into());
        }
    }

    pub fn list_links(&self) -> impl Iterator<Item = LinkId> {
        self.links.keys().copied()
    }

    pub fn advance_horizon(&mut self, replica: &mut LogReplica, horizon: RecordPoint) {
        self.leader.iter_mut().for_each(|leader| leader.propose_horizon(replica, horizon));
    }

    /// Sends `response` to the active writer, whose heartbeats reach every server.
    pub fn notify_active_writer(
        &self,
        environment: &mut dyn Environment,
        replica: &LogReplica,
        response: &WriterResponse,
    ) {
        let epoch = Some(replica.get_state().writer_epoch);
        for (link, _) in self.links.iter().filter(|(_, writer)| writer.epoch == epoch) {
            environment.send_message(*link, response.clone().into());
        }
    }
}
