//! Drives a real `Gateway` with model engines, strict clients and a virtual clock.

mod client;
mod engine;
mod log;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use bytes::Bytes;
use jsonwebtoken::{EncodingKey, Header};
use livejoin_cluster::{Environment, LinkId, Member, MemberState, Node, Placement};
use livejoin_gateway::{
    Authenticator, ClientError, ClientTransport, ConnectionId, Gateway, GatewayConfig, GatewayMetrics, MessageBuffer,
    MessagePart, Termination, Writability,
};
use livejoin_progress::Version;
use livejoin_protocol::attestation::{UpstreamState, WriterStatus};
use livejoin_protocol::client::ClientMessage;
use livejoin_protocol::view::{EndCause, ViewBatch, ViewResponse};
use livejoin_protocol::{Address, Message};
use serde_json::json;

pub use self::client::{Client, Subscription};
use self::engine::{Engine, MockLink};
pub use self::log::{LIST_COUNT, Log, QUERIES, Row, Table};

const SECRET: &[u8] = b"a secret of at least thirty-two bytes";
pub const ENGINE_COUNT: usize = 3;

pub struct Network {
    started_at: Instant,
    pub elapsed: Duration,
    pub suspended_duration: Duration,
    pub links: BTreeMap<LinkId, MockLink>,
    link_count: u64,
    /// Whether bytes of an incomplete message keep arriving on every link.
    pub is_receiving: bool,
    /// A new link is accepted after one round trip, and served after five.
    pub handshake_round_trip: Duration,
    /// The size of every link's send queue.
    pub queued_bytes: usize,
}

impl Environment for Network {
    fn get_time(&self) -> Instant {
        self.started_at + self.elapsed
    }

    fn get_unix_time_us(&self) -> u64 {
        self.elapsed.as_micros() as u64
    }

    fn get_suspended_duration(&self) -> Duration {
        self.suspended_duration
    }

    fn open_link(&mut self, address: &Address) -> LinkId {
        self.link_count += 1;
        self.links.insert(LinkId(self.link_count), MockLink::new(address.parse().unwrap(), self.elapsed));
        LinkId(self.link_count)
    }

    fn send_message(&mut self, link: LinkId, message: Message) {
        let Message::ViewRequest(request) = message else { panic!("unexpected message {message:?}") };
        self.links.get_mut(&link).expect("the gateway sends only on open links").requests.push(request);
    }

    fn close_link(&mut self, link: LinkId) {
        self.links.remove(&link);
    }

    fn is_link_accepted(&self, link: LinkId) -> bool {
        self.links.get(&link).is_some_and(|link| self.elapsed >= link.opened_at + self.handshake_round_trip)
    }

    fn get_partial_receive_time(&self, _link: LinkId) -> Option<Instant> {
        self.is_receiving.then(|| self.get_time())
    }

    fn get_queued_bytes(&self, _link: LinkId) -> usize {
        self.queued_bytes
    }
}

#[derive(Default)]
pub struct Transport {
    messages: Vec<(ConnectionId, String)>,
    pub terminations: BTreeMap<ConnectionId, Termination>,
    blocked_connections: BTreeSet<ConnectionId>,
    /// The shared buffers that the sockets of `blocked_connections` keep.
    unwritten_parts: Vec<(ConnectionId, Bytes)>,
    pub write_count: usize,
    pub keepalive_count: usize,
}

impl ClientTransport for Transport {
    fn send_messages(&mut self, connection: ConnectionId, messages: &MessageBuffer) -> Writability {
        self.write_count += 1;
        self.messages.extend(messages.iter().map(|bytes| (connection, String::from_utf8(bytes.to_vec()).unwrap())));
        if !self.blocked_connections.contains(&connection) {
            return Writability::Writable;
        }
        for message in messages.iter() {
            message.visit_parts(|part| {
                if let MessagePart::Shared(bytes) = part {
                    self.unwritten_parts.push((connection, bytes.clone()));
                }
            });
        }
        Writability::Blocked
    }

    fn send_keepalive(&mut self, _connection: ConnectionId) {
        self.keepalive_count += 1;
    }

    fn close_connection(&mut self, connection: ConnectionId, termination: Termination) {
        assert_eq!(self.terminations.insert(connection, termination), None);
    }
}

/// What the writer attests.
#[derive(Clone, Copy)]
pub enum UpstreamScenario {
    Reached,
    BehindByMs(u32),
    /// The writer has a commit that the log has not committed.
    Uncommitted,
    State(UpstreamState),
    NoWriter,
}

impl UpstreamScenario {
    fn get_writer_status(self) -> Option<WriterStatus> {
        let upstream = match self {
            Self::Reached | Self::Uncommitted => UpstreamState::Reached,
            Self::BehindByMs(_) => UpstreamState::Behind,
            Self::State(state) => state,
            Self::NoWriter => return None,
        };
        Some(WriterStatus { epoch: 1, upstream })
    }

    /// Returns the version that the writer has observed last, and the age of that observation.
    fn get_observation(self, log: &Log) -> Option<(Version, Duration)> {
        let version = log.get_head().version;
        match self {
            Self::Reached => Some((version, Duration::ZERO)),
            Self::BehindByMs(age_ms) => Some((version, Duration::from_millis(age_ms.into()))),
            Self::Uncommitted => Some((Version::new(version.timeline, version.position + 1), Duration::ZERO)),
            Self::State(_) | Self::NoWriter => None,
        }
    }
}

type BatchEditor = Box<dyn FnMut(&mut ViewBatch) -> bool>;

pub struct Cluster {
    pub gateway: Gateway<Transport>,
    pub metrics: GatewayMetrics,
    pub network: Network,
    pub log: Log,
    pub upstream: UpstreamScenario,
    pub engines: Vec<Engine>,
    pub clients: Vec<Client>,
    pub members: Vec<Member>,
    /// Edits batches until it returns true.
    pub batch_editor: Option<BatchEditor>,
    /// Whether input arrives between any two polls, as it does if they are slow.
    pub polls_once_per_ms: bool,
    /// The gateway is polled only at its deadline or after input, so that a lost wake-up is noticed.
    poll_deadline: Instant,
}

pub fn sign_token(claims: impl serde::Serialize) -> String {
    jsonwebtoken::encode(&Header::default(), &claims, &EncodingKey::from_secret(SECRET).unwrap()).unwrap()
}

impl Cluster {
    pub fn start() -> Self {
        Self::start_with_config(GatewayConfig::default())
    }

    pub fn start_with_config(config: GatewayConfig) -> Self {
        let (now, mut authenticator) = (Instant::now(), Authenticator::default());
        authenticator.add_secret(SECRET).unwrap();
        let metrics = GatewayMetrics::register(&mut Default::default());
        let create_member = |index: usize| Member {
            name: format!("engine-{index}"),
            zone: String::new(),
            machine: format!("machine-{index}"),
            address: index.to_string(),
            state: MemberState::Ready,
        };
        let mut cluster = Self {
            gateway: Gateway::new(config, authenticator, metrics.clone(), Transport::default(), 0, now),
            metrics,
            network: Network {
                started_at: now,
                elapsed: Duration::ZERO,
                suspended_duration: Duration::ZERO,
                links: BTreeMap::new(),
                link_count: 0,
                is_receiving: false,
                handshake_round_trip: Duration::ZERO,
                queued_bytes: 0,
            },
            log: Log::new(1),
            upstream: UpstreamScenario::Reached,
            engines: (0..ENGINE_COUNT).map(|_| Engine::default()).collect(),
            clients: Vec::new(),
            members: (0..ENGINE_COUNT).map(create_member).collect(),
            batch_editor: None,
            polls_once_per_ms: false,
            poll_deadline: now,
        };
        assert!(cluster.gateway.check_admission().is_err());
        cluster.announce_members();
        cluster.run_for_ms(5);
        assert!(cluster.gateway.is_ready());
        cluster
    }

    /// Calls the gateway, and then delivers its output and schedules a poll, as the runtime does.
    pub fn call_gateway<T>(&mut self, function: impl FnOnce(&mut Gateway<Transport>, &mut Network) -> T) -> T {
        let result = function(&mut self.gateway, &mut self.network);
        self.poll_deadline = self.network.get_time();
        let transport = self.gateway.get_transport_mut();
        for (connection, text) in transport.messages.drain(..) {
            let client = self.clients.iter_mut().find(|client| client.connection == Some(connection)).unwrap();
            client.handle_message(&self.log, text);
        }
        for client in &mut self.clients {
            if let Some(termination) = client.connection.and_then(|id| transport.terminations.remove(&id)) {
                client.termination = Some(termination);
                client.handle_disconnect();
            }
        }
        result
    }

    pub fn announce_members(&mut self) {
        let members = self.members.clone();
        self.call_gateway(|gateway, network| gateway.handle_members(network, &members));
    }

    /// Each millisecond is one round trip between the gateway and the engines.
    pub fn run_for_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.network.elapsed += Duration::from_millis(1);
            for engine in self.engines.iter_mut().filter(|engine| !engine.is_paused && !engine.is_cut_off) {
                let head_index = self.log.records.len() - 1;
                engine.record_index =
                    engine.record_index.clamp(head_index.saturating_sub(engine.record_lag), head_index);
            }
            self.network.links.keys().copied().collect::<Vec<_>>().into_iter().for_each(|id| self.serve_link(id));
            while self.poll_deadline <= self.network.get_time() {
                self.poll_deadline = self.call_gateway(|gateway, network| gateway.poll(network));
                if self.polls_once_per_ms {
                    break;
                }
            }
        }
    }

    fn serve_link(&mut self, id: LinkId) {
        let now = self.network.get_time();
        let Some(link) = self.network.links.get_mut(&id) else { return };
        let engine = &self.engines[link.engine_index];
        if engine.is_down {
            self.network.links.remove(&id);
            self.call_gateway(|gateway, network| gateway.handle_link_closed(network, id));
        } else if !engine.is_paused && self.network.elapsed >= link.opened_at + 5 * self.network.handshake_round_trip {
            for mut response in link.serve_requests(engine, &mut self.log, self.upstream, now) {
                if let ViewResponse::Batch(batch) = &mut response {
                    self.batch_editor.take_if(|edit_batch| edit_batch(batch));
                }
                if self.network.links.contains_key(&id) {
                    self.call_gateway(|gateway, network| gateway.handle_message(network, id, response.into()));
                }
            }
        }
    }

    pub fn find_partition(&self, list_id: i64) -> livejoin_data::PartitionId {
        let query = self.log.get_head().application.get_query("items").unwrap();
        query.get_partition(&log::encode_parameters(query, list_id))
    }

    /// Returns the engine that serves a list while all are healthy.
    pub fn find_engine(&self, list_id: i64) -> usize {
        let partition = self.find_partition(list_id);
        Placement::new(&self.members).get_replicas(partition).next().unwrap().address.parse().unwrap()
    }

    /// Returns an engine on which a view of the list is open.
    pub fn find_serving_engine(&self, list_id: i64) -> usize {
        self.network.links.values().find(|link| link.has_list(list_id)).unwrap().engine_index
    }

    /// Returns a list on another engine than list 0.
    pub fn find_remote_list(&self) -> i64 {
        (1..LIST_COUNT).find(|&list_id| self.find_engine(list_id) != self.find_engine(0)).unwrap()
    }

    pub fn count_views(&self, engine_index: usize) -> usize {
        self.network.links.values().filter(|link| link.engine_index == engine_index).map(MockLink::get_view_count).sum()
    }

    pub fn count_all_views(&self) -> usize {
        self.network.links.values().map(MockLink::get_view_count).sum()
    }

    /// Runs until a one-shot query has its outcome.
    pub fn run_query(&mut self, query_name: &str, list_id: i64) -> Result<serde_json::Value, ClientError> {
        self.run_request(json!({"query": query_name, "params": {"list_id": list_id}}))
    }

    pub fn run_request(&mut self, request: serde_json::Value) -> Result<serde_json::Value, ClientError> {
        let token = sign_token(json!({"exp": 3600}));
        let request = serde_json::from_str(&request.to_string()).unwrap();
        let id = self.call_gateway(|gateway, network| gateway.start_query(network, &token, request))?;
        loop {
            match self.gateway.get_transport_mut().terminations.remove(&id) {
                Some(Termination::Answered(body)) => return Ok(serde_json::from_slice(&body).unwrap()),
                Some(Termination::Error(error)) => return Err(error),
                Some(termination) => panic!("the query ended with {termination:?}"),
                None => self.run_for_ms(1),
            }
        }
    }

    pub fn stall_list(&mut self, list_id: i64) {
        for engine in &mut self.engines {
            engine.stalled_lists.entry(list_id).or_insert(engine.record_index);
        }
    }

    pub fn clear_stalls(&mut self) {
        self.engines.iter_mut().for_each(|engine| engine.stalled_lists.clear());
    }

    pub fn end_views(&mut self, query_name: &str, list_id: i64, cause: EndCause) {
        self.network.links.values_mut().for_each(|link| link.end_views(query_name, list_id, &cause));
    }

    pub fn commit_rows(&mut self, table: Table, list_id: i64, rows: &[Row]) -> Version {
        self.log.append_record(|record| drop(record.lists.insert((table, list_id), rows.to_vec())))
    }

    /// Commits a change of the list's only row.
    pub fn commit_change(&mut self, list_id: i64) -> Version {
        self.commit_rows(Table::Items, list_id, &[(1, [0, self.log.records.len() as i64])])
    }

    pub fn open_client(&mut self) -> usize {
        let connection = self.call_gateway(|gateway, network| gateway.open_connection(network)).ok();
        self.clients.push(Client { connection, ..Client::default() });
        self.clients.len() - 1
    }

    /// Connects a client with the claim `list_id` 0, and runs until it has its first results.
    pub fn add_client(&mut self, views: &[(&'static str, i64)]) -> usize {
        self.start_client(Client::default(), views)
    }

    /// As `add_client`, for a client that accepts suspension.
    pub fn add_suspending_client(&mut self, views: &[(&'static str, i64)]) -> usize {
        self.start_client(Client { accepts_suspension: true, ..Client::default() }, views)
    }

    fn start_client(&mut self, client: Client, views: &[(&'static str, i64)]) -> usize {
        self.clients.push(client);
        let index = self.clients.len() - 1;
        self.connect_client(index);
        self.subscribe_views(index, views);
        self.run_for_ms(10);
        index
    }

    /// Resumes the client's subscriptions.
    pub fn connect_client(&mut self, index: usize) {
        self.clients[index].connection = self.call_gateway(|gateway, network| gateway.open_connection(network)).ok();
        let token = sign_token(json!({"exp": 3600, "list_id": 0}));
        let reset_differences = self.clients[index].accepts_reset_differences;
        let suspension = self.clients[index].accepts_suspension;
        self.send_message(
            index,
            ClientMessage::Hello {
                token,
                reset_differences,
                suspension,
                outcome_unknown: true,
                move_count: None,
                compact: false,
            },
        );
        let subscriptions = self.clients[index].subscriptions.iter();
        let subscriptions = subscriptions.map(|(&id, subscription)| subscription.create_request(id)).collect();
        self.send_message(index, ClientMessage::Subscribe { subscriptions });
    }

    pub fn enable_reset_differences(&mut self, index: usize) {
        self.disconnect_client(index);
        self.clients[index].accepts_reset_differences = true;
        self.connect_client(index);
    }

    pub fn disconnect_client(&mut self, index: usize) {
        if let Some(id) = self.clients[index].connection {
            self.call_gateway(|gateway, _| gateway.handle_client_closed(id));
            self.clients[index].handle_disconnect();
        }
    }

    /// A blocked connection takes one more write, which reports the block.
    pub fn set_blocked(&mut self, index: usize, is_blocked: bool) {
        let Some(id) = self.clients[index].connection else { return };
        let blocked_connections = &mut self.gateway.get_transport_mut().blocked_connections;
        if is_blocked {
            blocked_connections.insert(id);
        } else if blocked_connections.remove(&id) {
            self.gateway.get_transport_mut().unwritten_parts.retain(|(connection, _)| *connection != id);
            self.call_gateway(|gateway, _| gateway.handle_client_writable(id));
        }
    }

    pub fn subscribe_views(&mut self, index: usize, views: &[(&'static str, i64)]) {
        let (client, mut subscriptions) = (&mut self.clients[index], Vec::new());
        for &(query_name, list_id) in views {
            client.next_id += 1;
            let subscription =
                client.subscriptions.entry(client.next_id).or_insert(Subscription::new(query_name, list_id));
            subscriptions.push(subscription.create_request(client.next_id));
        }
        self.send_message(index, ClientMessage::Subscribe { subscriptions });
    }

    pub fn unsubscribe_view(&mut self, index: usize, id: u64) {
        self.clients[index].subscriptions.remove(&id);
        self.send_message(index, ClientMessage::Unsubscribe { ids: vec![id] });
    }

    pub fn send_message(&mut self, index: usize, message: ClientMessage) {
        self.send_text(index, &serde_json::to_string(&message).unwrap());
    }

    pub fn send_text(&mut self, index: usize, text: &str) {
        if let Some(id) = self.clients[index].connection {
            self.call_gateway(|gateway, network| gateway.handle_client_message(network, id, text));
        }
    }

    /// Returns the messages that the client received since the last call, without their handles.
    pub fn take_transcript(&mut self, index: usize) -> String {
        let remove_handles = |text: String| {
            let mut sections = text.split(r#","handle":""#);
            let first = sections.next().unwrap().to_owned();
            sections.fold(first, |line, section| line + section.split_once('"').unwrap().1) + "\n"
        };
        self.clients[index].messages.drain(..).map(remove_handles).collect()
    }

    /// Asserts that the client has its results at the head of the log.
    #[track_caller]
    pub fn assert_current(&self, index: usize) {
        let (client, version) = (&self.clients[index], self.log.get_head().version);
        assert!(client.has_reached(version), "client {index} is at {:?}, expected {version}", client.version);
    }
}
