//! A writer that pipelines random records, repeats whatever is unacknowledged, and often omits one replica of a part.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;

use livejoin_cluster::{Environment, LinkId};
use livejoin_progress::Version;
use livejoin_protocol::Message;
use livejoin_protocol::record::{LogTopology, Part, RecordBody, RecordPoint};
use livejoin_protocol::writer::{RefusalCause, WriterRequest, WriterResponse};
use rand::Rng;

use crate::model::{Model, Proposal};
use livejoin_test_network::Endpoint;

pub struct InFlight {
    proposal: Rc<Proposal>,
    /// The servers that have acknowledged their parts.
    pub stored_at: BTreeSet<usize>,
    is_appended: bool,
}

pub struct Writer {
    name: String,
    topology: LogTopology,
    links: BTreeMap<usize, LinkId>,
    leader_index: usize,
    /// The epoch and the end of the records built so far.
    pub active: Option<(u64, RecordPoint)>,
    pub in_flight: VecDeque<InFlight>,
    pub is_generating: bool,
    pub requested_timeline: u32,
    step_count: u64,
}

impl Writer {
    pub fn new(name: &str, topology: LogTopology) -> Self {
        let (name, links, in_flight) = (name.to_owned(), BTreeMap::new(), VecDeque::new());
        Self {
            name,
            topology,
            links,
            leader_index: 0,
            active: None,
            in_flight,
            is_generating: true,
            requested_timeline: 0,
            step_count: 0,
        }
    }

    fn send_request(&mut self, endpoint: &mut Endpoint, server: usize, request: WriterRequest) {
        let link = *self.links.entry(server).or_insert_with(|| endpoint.open_link(&self.topology.servers[server]));
        endpoint.send_message(link, request.into());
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
            WriterResponse::Status { leader_index: Some(index) }
            | WriterResponse::NotLeader { leader_index: Some(index) } => {
                self.leader_index = index;
            }
            WriterResponse::PartsStored { batch_id } => {
                let records = self.in_flight.iter_mut().filter(|record| record.proposal.point.hash == batch_id);
                records.for_each(|record| _ = record.stored_at.insert(server));
            }
            WriterResponse::Committed { head } => {
                model.note_committed(head);
                self.in_flight.retain(|record| record.proposal.point.index > head.index);
            }
            WriterResponse::Refused { cause: RefusalCause::PositionNotRetained, .. } => self.give_up_epoch(),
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
        let random = &mut endpoint.network.random;
        if self.is_generating && self.in_flight.len() < 4 && random.random_ratio(1, 15) {
            let fork = self.choose_fork(random, tail);
            let proposal = model.propose_record(random, epoch, tail, fork);
            self.active = Some((epoch, proposal.point));
            let omitted_server = random.random_range(0..2 * self.topology.servers.len());
            self.in_flight.push_back(InFlight { proposal, stored_at: BTreeSet::new(), is_appended: false });
            let servers = (0..self.topology.servers.len()).filter(|server| *server != omitted_server);
            servers.for_each(|server| self.store_parts(endpoint, epoch, self.in_flight.len() - 1, server));
        }
        for server in (0..self.topology.servers.len()).filter(|_| is_retry) {
            self.send_request(endpoint, server, WriterRequest::Heartbeat { epoch });
            (0..self.in_flight.len()).for_each(|index| self.store_parts(endpoint, epoch, index, server));
        }
        for index in 0..self.in_flight.len() {
            if !self.is_durable(&self.in_flight[index]) {
                break;
            }
            if !std::mem::replace(&mut self.in_flight[index].is_appended, true) || is_retry {
                let record = self.in_flight[index].proposal.record.clone();
                self.send_request(endpoint, self.leader_index, WriterRequest::Append(record));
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
        (tail.index > 0 && !has_fork_in_flight && random.random_ratio(1, 150))
            .then(|| Version::new(timeline + 1, position.saturating_sub(random.random_range(0..distance_max))))
    }

    fn list_replicas(&self, part: &Part) -> impl Iterator<Item = usize> + use<> {
        self.topology.get_replicas(self.topology.get_shard(part.stream))
    }

    fn is_durable(&self, record: &InFlight) -> bool {
        let count_copies = |part| self.list_replicas(part).filter(|server| record.stored_at.contains(server)).count();
        record.proposal.parts.iter().all(|part| count_copies(part) >= self.topology.get_write_quorum())
    }

    fn store_parts(&mut self, endpoint: &mut Endpoint, epoch: u64, index: usize, server: usize) {
        let InFlight { proposal, stored_at, .. } = &self.in_flight[index];
        if !stored_at.contains(&server) {
            let parts = proposal.parts.iter().filter(|part| self.list_replicas(part).any(|replica| replica == server));
            let request =
                WriterRequest::StoreParts { epoch, batch_id: proposal.point.hash, parts: parts.cloned().collect() };
            self.send_request(endpoint, server, request);
        }
    }
}
