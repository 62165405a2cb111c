//! A writer that pipelines random records, repeats whatever is unacknowledged, and often omits one replica of a part.
//! Where the topology allows it, it sends some records with inline parts.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use livejoin_cluster::{Environment, LinkId};
use livejoin_data::{Change, append_change};
use livejoin_progress::Version;
use livejoin_protocol::Message;
use livejoin_protocol::attestation::{UpstreamState, WriterStatus};
use livejoin_protocol::part_batch::PartBatch;
use livejoin_protocol::record::{LogTopology, Part, REPLICA_COUNT, RecordBody, RecordPoint};
use livejoin_protocol::writer::{PartHolder, RefusalCause, WriterRequest, WriterResponse};
use rand::Rng;

use crate::model::{Model, Proposal, get_stream};
use livejoin_test_network::Endpoint;

const TAKEOVER_STEP_COUNT: u64 = 400;

pub struct InFlight {
    proposal: Rc<Proposal>,
    /// The servers that have acknowledged their parts, with their incarnations.
    pub stored_at: BTreeMap<usize, u64>,
    is_inline: bool,
    pub is_appended: bool,
}

impl InFlight {
    fn create_append_request(&self) -> WriterRequest {
        let Proposal { record, point, parts, .. } = &*self.proposal;
        if self.is_inline {
            WriterRequest::AppendWithParts { record: record.clone(), parts: PartBatch::from_parts(point.index, parts) }
        } else {
            let holders = self.stored_at.iter().map(|(&server_index, &incarnation)| PartHolder {
                server_index,
                incarnation,
                leadership_id: None,
            });
            WriterRequest::Append { record: record.clone(), holders: holders.collect() }
        }
    }
}

pub struct Writer {
    name: String,
    topology: LogTopology,
    links: BTreeMap<usize, LinkId>,
    leader_index: usize,
    reported_leaders: [Option<usize>; REPLICA_COUNT],
    /// The epoch and the end of the records built so far.
    pub active: Option<(u64, RecordPoint)>,
    pub in_flight: VecDeque<InFlight>,
    pub is_generating: bool,
    /// Whether it requests a takeover whenever commits have stopped, for whatever cause.
    pub is_replacing_leaders: bool,
    /// Whether it forks at random. It gives up its epoch if such a fork is refused.
    pub is_forking: bool,
    /// The probability that a record carries its parts, if every server stores every shard.
    pub inline_probability: f64,
    pub requested_timeline: u32,
    /// A server that gets no parts, as when a large transaction has filled its window.
    pub congested_server: Option<usize>,
    step_count: u64,
    /// The steps for which records have been in flight without a commit.
    waiting_step_count: u64,
}

impl Writer {
    pub fn new(name: &str, topology: LogTopology) -> Self {
        let (name, links, in_flight) = (name.to_owned(), BTreeMap::new(), VecDeque::new());
        Self {
            name,
            topology,
            links,
            leader_index: 0,
            reported_leaders: [None; REPLICA_COUNT],
            active: None,
            in_flight,
            is_generating: true,
            is_replacing_leaders: false,
            is_forking: true,
            inline_probability: 0.5,
            requested_timeline: 0,
            congested_server: None,
            step_count: 0,
            waiting_step_count: 0,
        }
    }

    fn send_request(&mut self, endpoint: &mut Endpoint, server: usize, request: WriterRequest) {
        let link = *self.links.entry(server).or_insert_with(|| endpoint.open_link(&self.topology.servers[server]));
        endpoint.send_message(link, request.into());
    }

    /// Asks a random voter other than the leader.
    pub fn request_takeover(&mut self, endpoint: &mut Endpoint) {
        self.waiting_step_count = 0;
        let voter_count = self.topology.servers.len().min(REPLICA_COUNT);
        let server = (self.leader_index + endpoint.network.random.random_range(1..REPLICA_COUNT)) % voter_count;
        let epoch = self.active.map(|(epoch, _)| epoch);
        self.send_request(endpoint, server, WriterRequest::ReplaceLeader { epoch, leader_index: self.leader_index });
    }

    /// Sends every server a part of the next record, and ends the epoch without that record.
    pub fn abandon_large_part(&mut self, endpoint: &mut Endpoint, row_bytes: usize) {
        let (epoch, tail) = self.active.unwrap();
        let (position, mut changes) = (tail.version.position + 1, Vec::new());
        append_change(&mut changes, Change { position, key: &[0], row: Some(&vec![0; row_bytes]) });
        let part = Part { record_index: tail.index + 1, stream: get_stream(0), changes: changes.into() };
        for server in 0..self.topology.servers.len() {
            let batches = vec![PartBatch::from_parts(part.record_index, [&part])];
            self.send_request(endpoint, server, WriterRequest::StoreParts { epoch, batch_id: 0, batches });
        }
        self.give_up_epoch();
    }

    pub fn has_unappended_parts(&self) -> bool {
        self.in_flight.iter().any(|record| !record.is_appended && !record.stored_at.is_empty())
    }

    pub fn give_up_epoch(&mut self) {
        self.active = None;
        self.in_flight.clear();
    }

    pub fn handle_message(&mut self, model: &mut Model, link: LinkId, message: Option<Message>) {
        let Some((&server, _)) = self.links.iter().find(|(_, other)| **other == link) else { return };
        let Some(Message::WriterResponse(response)) = message else {
            self.links.remove(&server);
            return self.in_flight.iter_mut().for_each(|record| _ = record.stored_at.remove(&server));
        };
        match response {
            WriterResponse::EpochGranted { epoch, state } if self.active.is_none_or(|(own, _)| own < epoch) => {
                model.note_committed(state.head);
                self.give_up_epoch();
                self.active = Some((epoch, state.head));
            }
            WriterResponse::Status { leader_index: Some(index), .. }
            | WriterResponse::LeaderChanged { leader_index: index }
            | WriterResponse::NotLeader { leader_index: Some(index) }
                if server < REPLICA_COUNT =>
            {
                // A voter that is slow or cut off reports an old leader, so the majority decides.
                self.reported_leaders[server] = Some(index);
                let report_count = self.reported_leaders.iter().filter(|leader| **leader == Some(index)).count();
                if report_count > self.topology.servers.len().min(REPLICA_COUNT) / 2 {
                    self.leader_index = index;
                }
            }
            WriterResponse::PartsStored { batch_id, incarnation } => {
                let records = self.in_flight.iter_mut().filter(|record| record.proposal.point.hash == batch_id);
                records.for_each(|record| _ = record.stored_at.insert(server, incarnation));
            }
            WriterResponse::Committed { head } => {
                model.note_committed(head);
                // The answer to a repeated append is no progress.
                while self.in_flight.pop_front_if(|record| record.proposal.point.index <= head.index).is_some() {
                    self.waiting_step_count = 0;
                }
            }
            WriterResponse::Refused { cause: RefusalCause::PositionNotRetained { .. }, .. } => self.give_up_epoch(),
            WriterResponse::Fenced { epoch } if self.active.is_some_and(|(own, _)| own != epoch) => {
                self.give_up_epoch()
            }
            WriterResponse::ForkRequested { timeline } => self.requested_timeline = timeline,
            _ => {}
        }
    }

    /// Called once per millisecond.
    pub fn run_step(&mut self, endpoint: &mut Endpoint, model: &mut Model) {
        self.step_count += 1;
        let is_retry = self.step_count.is_multiple_of(100);
        let Some((epoch, tail)) = self.active else {
            if is_retry {
                let server = endpoint.network.random.random_range(0..self.topology.servers.len());
                self.send_request(endpoint, server, WriterRequest::AcquireEpoch { writer_name: self.name.clone() });
            }
            return;
        };
        self.waiting_step_count += u64::from(!self.in_flight.is_empty());
        if self.is_replacing_leaders && self.waiting_step_count >= TAKEOVER_STEP_COUNT {
            self.request_takeover(endpoint);
        }
        let random = &mut endpoint.network.random;
        if self.is_generating && self.in_flight.len() < 4 && random.random_ratio(1, 15) {
            let fork = self.choose_fork(random, tail);
            let proposal = model.propose_record(random, epoch, tail, fork);
            self.active = Some((epoch, proposal.point));
            let omitted_server = random.random_range(0..2 * self.topology.servers.len());
            let is_inline = self.topology.is_fully_replicated()
                && !proposal.parts.is_empty()
                && random.random_bool(self.inline_probability);
            self.in_flight.push_back(InFlight { proposal, stored_at: BTreeMap::new(), is_inline, is_appended: false });
            let servers = (0..self.topology.servers.len()).filter(|server| *server != omitted_server);
            servers.for_each(|server| self.store_parts(endpoint, epoch, self.in_flight.len() - 1, server));
        }
        for server in (0..self.topology.servers.len()).filter(|_| is_retry) {
            let status = WriterStatus { epoch, upstream: UpstreamState::Loading };
            self.send_request(endpoint, server, WriterRequest::Heartbeat(status));
            (0..self.in_flight.len()).for_each(|index| self.store_parts(endpoint, epoch, index, server));
        }
        for index in 0..self.in_flight.len() {
            if !self.is_durable(&self.in_flight[index]) {
                break;
            }
            if !std::mem::replace(&mut self.in_flight[index].is_appended, true) || is_retry {
                self.send_request(endpoint, self.leader_index, self.in_flight[index].create_append_request());
            }
        }
    }

    fn choose_fork(&self, random: &mut impl Rng, tail: RecordPoint) -> Option<Version> {
        let Version { timeline, position } = tail.version;
        if self.requested_timeline >= timeline {
            return Some(Version::new(self.requested_timeline + 1, position));
        }
        let has_fork_in_flight = self.in_flight.iter().any(|record| record.proposal.record.body == RecordBody::Fork);
        let distance_max = if random.random_ratio(1, 5) { 1000 } else { 60 };
        (self.is_forking && tail.index > 0 && !has_fork_in_flight && random.random_ratio(1, 150))
            .then(|| Version::new(timeline + 1, position.saturating_sub(random.random_range(0..distance_max))))
    }

    fn list_replicas(&self, part: &Part) -> impl Iterator<Item = usize> + use<> {
        self.topology.get_replicas(self.topology.get_shard(part.stream))
    }

    fn is_durable(&self, record: &InFlight) -> bool {
        let count_copies =
            |part| self.list_replicas(part).filter(|server| record.stored_at.contains_key(server)).count();
        record.is_inline
            || record.proposal.parts.iter().all(|part| count_copies(part) >= self.topology.get_write_quorum())
    }

    fn store_parts(&mut self, endpoint: &mut Endpoint, epoch: u64, index: usize, server: usize) {
        let InFlight { proposal, stored_at, is_inline, .. } = &self.in_flight[index];
        if !is_inline && !stored_at.contains_key(&server) && self.congested_server != Some(server) {
            let parts = proposal.parts.iter().filter(|part| self.list_replicas(part).any(|replica| replica == server));
            let mut batch = PartBatch::from_parts(proposal.point.index, parts);
            batch.enable_compression();
            let request = WriterRequest::StoreParts { epoch, batch_id: proposal.point.hash, batches: vec![batch] };
            self.send_request(endpoint, server, request);
        }
    }
}
