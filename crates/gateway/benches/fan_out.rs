//! Measures the state machine alone, at one process's share of the peak: `cargo bench -p livejoin-gateway`.
//!
//! The engine is synthetic and its time is excluded. The transport only counts, so write(2) is excluded too.

use std::time::{Duration, Instant};

use jsonwebtoken::{EncodingKey, Header};
use livejoin_cluster::{Environment, LinkId, Member, MemberState, Node};
use livejoin_gateway::{
    Authenticator, ClientTransport, ConnectionId, Gateway, GatewayConfig, GatewayMetrics, MessageBuffer, Termination,
    Writability,
};
use livejoin_progress::{Frontier, Version};
use livejoin_protocol::change::{ChangeWriter, Value};
use livejoin_protocol::view::{
    Fetch, FetchKind, Handle, LogContext, ResultChange, ViewBatch, ViewEvent, ViewId, ViewRequest, ViewResponse,
};
use livejoin_protocol::{Address, Message};
use livejoin_sql::{Application, ApplicationSource};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde_json::json;

const CONNECTION_COUNT: usize = 16_000;
const SUBSCRIPTIONS_PER_CONNECTION: usize = 5;
const VIEW_COUNT: usize = 40_000;
const BATCH_COUNT: u32 = 20_000;
const SECRET: &[u8] = b"a secret of at least thirty-two bytes";

struct Network {
    now: Instant,
    fetches: Vec<Fetch>,
}

impl Environment for Network {
    fn get_time(&self) -> Instant {
        self.now
    }

    fn get_unix_time_us(&self) -> u64 {
        0
    }

    fn open_link(&mut self, _address: &Address) -> LinkId {
        LinkId(0)
    }

    fn send_message(&mut self, _link: LinkId, message: Message) {
        if let Message::ViewRequest(ViewRequest::Fetch(fetches)) = message {
            self.fetches.extend(fetches);
        }
    }

    fn close_link(&mut self, _link: LinkId) {
        panic!("the gateway rejected a batch");
    }

    fn get_queued_bytes(&self, _link: LinkId) -> usize {
        0
    }
}

struct NullTransport;

impl ClientTransport for NullTransport {
    fn send_messages(&mut self, _connection: ConnectionId, messages: &MessageBuffer) -> Writability {
        std::hint::black_box(messages);
        Writability::Writable
    }

    fn send_keepalive(&mut self, _connection: ConnectionId) {}

    fn close_connection(&mut self, _connection: ConnectionId, termination: Termination) {
        panic!("a connection ended: {termination:?}");
    }
}

struct Driver {
    gateway: Gateway<NullTransport>,
    network: Network,
    version: Version,
    frontier: Option<Frontier>,
}

impl Driver {
    /// Returns the time that the gateway took.
    fn send_batch(&mut self, events: Vec<ViewEvent>) -> Duration {
        let frontier = Frontier::after(self.version);
        let previous = self.frontier.replace(frontier);
        self.send_response(ViewResponse::Batch(ViewBatch {
            part_count: 0,
            previous,
            events,
            frontier,
            exceptions: vec![],
            is_streaming: false,
            lacks_idle_time: false,
            is_following_log: true,
            writer_status: None,
        }))
    }

    fn send_response(&mut self, response: ViewResponse) -> Duration {
        self.network.now += Duration::from_millis(1);
        let started_at = Instant::now();
        self.gateway.handle_message(&mut self.network, LinkId(0), response.into());
        while self.gateway.poll(&mut self.network) <= self.network.now {}
        started_at.elapsed()
    }
}

/// The checksum never changes, so every delta continues its view's chain.
fn create_change(append_entry: impl FnOnce(&mut ChangeWriter)) -> ResultChange {
    let mut writer = ChangeWriter::default();
    append_entry(&mut writer);
    let handle = Handle { log_tag: 0, query_tag: 0, checksum: 0 };
    ResultChange { handle, row_count: 1, body: writer.finish_body() }
}

fn append_insert(writer: &mut ChangeWriter) {
    let values = [Value::String(b"Crash on save"), Value::Integer(1)];
    writer.append_insert(b"0123456789ab", 0, values.len(), values.into_iter());
}

fn append_update(writer: &mut ChangeWriter) {
    let values = [Value::String(b"Crash on export"), Value::Integer(2)];
    writer.append_update(b"0123456789ab", 0, values.into_iter().enumerate());
}

fn start_driver(metrics: &GatewayMetrics) -> Driver {
    let source = ApplicationSource {
        schema_sql: "CREATE TABLE issues (id bigint PRIMARY KEY, project_id bigint, title text, priority integer);"
            .into(),
        queries_sql: "-- name: board\nSELECT title, priority FROM issues WHERE project_id = :project_id;".into(),
        config_toml: None,
    };
    let application = Application::compile(&source, None).unwrap().encode().into();
    let (now, mut authenticator) = (Instant::now(), Authenticator::default());
    authenticator.add_secret(SECRET).unwrap();
    let config = GatewayConfig { min_update_interval_ms: 0, ..GatewayConfig::default() };
    let gateway = Gateway::new(config, authenticator, metrics.clone(), NullTransport, 0, now);
    let mut driver =
        Driver { gateway, network: Network { now, fetches: vec![] }, version: Version::INITIAL, frontier: None };
    let member = Member {
        name: "e".into(),
        zone: String::new(),
        machine: "m".into(),
        address: "a".into(),
        state: MemberState::Ready,
    };
    driver.gateway.handle_members(&mut driver.network, &[member]);
    driver.gateway.poll(&mut driver.network);
    let context = LogContext {
        log_tag: 0,
        version: driver.version,
        timelines: Default::default(),
        application,
        previous_deploy_version: driver.version,
        is_following_log: true,
        has_writer: true,
    };
    driver.send_response(ViewResponse::Context(context));
    driver
}

/// Returns the open views.
fn connect_clients(driver: &mut Driver) -> Vec<ViewId> {
    let claims = json!({"exp": 3600, "sub": "123456", "team_id": 1234});
    let token = jsonwebtoken::encode(&Header::default(), &claims, &EncodingKey::from_secret(SECRET).unwrap()).unwrap();
    let (mut elapsed, mut views) = (Duration::ZERO, Vec::new());
    for index in 0..CONNECTION_COUNT {
        let project_ids =
            (0..SUBSCRIPTIONS_PER_CONNECTION).map(|id| (id, (id * CONNECTION_COUNT + index) % VIEW_COUNT));
        let entries = project_ids
            .map(|(id, project_id)| json!({"id": id, "query": "board", "params": {"project_id": project_id}}));
        let messages = [
            json!({"type": "hello", "token": token}),
            json!({"type": "subscribe", "subscriptions": entries.collect::<Vec<_>>()}),
        ];
        let (messages, started_at) = (messages.map(|message| message.to_string()), Instant::now());
        let id = driver.gateway.open_connection(&driver.network).unwrap();
        messages.iter().for_each(|text| driver.gateway.handle_client_message(&driver.network, id, text));
        driver.gateway.poll(&mut driver.network);
        elapsed += started_at.elapsed();
        views.extend(driver.network.fetches.iter().map(|fetch| fetch.view));
        let answer_fetch = |Fetch { view, request_id, .. }| {
            let change = create_change(append_insert);
            ViewEvent::Fetched {
                lane: 0,
                view,
                request_id,
                version: Version::INITIAL,
                kind: FetchKind::Initial,
                change,
            }
        };
        let events = driver.network.fetches.drain(..).map(answer_fetch).collect();
        elapsed += driver.send_batch(events);
    }
    println!("connect, verify a token and answer 5 subscriptions: {:.1?}", elapsed / CONNECTION_COUNT as u32);
    views.sort_unstable();
    views.dedup();
    views
}

fn main() {
    let metrics = GatewayMetrics::register(&mut Default::default());
    let mut driver = start_driver(&metrics);
    let views = connect_clients(&mut driver);
    let mut random = StdRng::seed_from_u64(1);
    for (changed_view_count, deltas_per_view) in [(0, 0), (10, 1), (10, 2), (10, 8)] {
        let (mut elapsed, delivery_count) = (Duration::ZERO, metrics.deliveries.get());
        for _ in 0..BATCH_COUNT {
            let mut events = Vec::new();
            for &view in views.choose_multiple(&mut random, changed_view_count) {
                for _ in 0..deltas_per_view {
                    driver.version.position += 1;
                    let change = create_change(append_update);
                    events.push(ViewEvent::Delta {
                        view,
                        version: driver.version,
                        commit_unix_time_us: 0,
                        previous_checksum: 0,
                        change,
                    });
                }
            }
            elapsed += driver.send_batch(events);
        }
        match (metrics.deliveries.get() - delivery_count) as u32 {
            0 => println!("one millisecond with an empty batch: {:.1?}", elapsed / BATCH_COUNT),
            count => println!("delivery of {deltas_per_view} deltas: {:.1?}", elapsed / count),
        }
    }
}
