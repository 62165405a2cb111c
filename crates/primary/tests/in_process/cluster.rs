//! Three log servers and two primaries, and a client for them.

use std::collections::BTreeMap;
use std::time::Duration;

use livejoin_cluster::Node;
use livejoin_data::{Row, append_json_row};
use livejoin_log::{FileSystem, LogConfig, LogMetrics, LogServer, MemoryDisk};
use livejoin_primary::{
    Format, Outcome, Precondition, Primary, PrimaryConfig, PrimaryMetrics, Reply, Request, Response, Transaction,
};
use livejoin_progress::Version;
use livejoin_protocol::Message;
use livejoin_protocol::reader::ReaderResponse;
use livejoin_protocol::record::LogTopology;
use livejoin_sql::ApplicationSource;
use prometheus_client::registry::Registry;
use rand::prelude::*;
use serde_json::{Value, json};

use livejoin_test_network::{Conditions, Network, get_address};

pub const SERVER_COUNT: usize = 3;
pub const PRIMARY_COUNT: usize = 2;
/// The node to which `Cluster::move_server` moves a log server.
const SPARE_NODE_INDEX: usize = SERVER_COUNT + PRIMARY_COUNT;
const WAIT_TIMEOUT: Duration = Duration::from_secs(30);

pub const SCHEMA_SQL: &str = "
    CREATE TABLE issues (id bigint PRIMARY KEY, team_id bigint NOT NULL, title text, priority integer NOT NULL DEFAULT 2);
    CREATE TABLE labels (name text, issue_id bigint, PRIMARY KEY (issue_id, name));";

pub fn create_application(schema_sql: &str, query_name: &str) -> ApplicationSource {
    ApplicationSource {
        schema_sql: schema_sql.to_owned(),
        queries_sql: format!("-- name: {query_name}\nSELECT id FROM issues;"),
        config_toml: Some("[partitioning]\ncolumn = \"team_id\"\ncount = 16\n".to_owned()),
    }
}

pub fn create_insert(id: u64, team_id: u64) -> Value {
    json!({"op": "insert", "table": "issues", "row": {"id": id, "team_id": team_id}})
}

pub fn create_update(id: u64, assignments: Value) -> Value {
    json!({"op": "update", "table": "issues", "key": {"id": id}, "set": assignments})
}

pub fn create_delete(id: u64) -> Value {
    json!({"op": "delete", "table": "issues", "key": {"id": id}})
}

pub fn create_commit(transaction: &Value, precondition: Precondition) -> Request {
    let transactions = vec![Transaction::from_json(Format::Operations, transaction.to_string().into())];
    Request::Commit { transactions, precondition }
}

pub fn get_error_code(error: livejoin_primary::ApiError) -> &'static str {
    error.get_code().to_owned().leak()
}

pub fn get_outcome(response: Response) -> Outcome {
    match response? {
        Reply::Transactions(mut outcomes) => outcomes.swap_remove(0),
        Reply::Status { version, .. } | Reply::Version(version) => Ok(version),
    }
}

pub struct Cluster {
    pub network: Network,
    pub random: StdRng,
    /// Used, with a name and a seed, by primaries that start from now on.
    pub config: PrimaryConfig,
    pub disks: Vec<MemoryDisk>,
    /// Overrides `LogConfig::flush_bytes` for servers that start from now on.
    pub flush_bytes: Option<usize>,
    /// Overrides `LogConfig::retention` for servers that start from now on.
    pub retention: Option<Duration>,
    /// Applies to servers that start from now on.
    pub accepts_data_loss: bool,
    servers: Vec<LogServer>,
    server_node_indexes: [usize; SERVER_COUNT],
    pub primaries: Vec<Primary>,
    pub metrics: Vec<PrimaryMetrics>,
    pub is_server_paused: [bool; SERVER_COUNT],
    pub is_primary_paused: [bool; PRIMARY_COUNT],
    /// While set, the end of every load is dropped. `close_primary_links` makes a primary repeat those loads.
    pub are_loads_withheld: bool,
    /// While set, the parts that a standby is pushed or has fetched are dropped.
    pub are_parts_withheld: bool,
    pub responses: BTreeMap<u64, Response>,
    next_request_id: u64,
}

fn run_node(network: &mut Network, node_index: usize, node: &mut dyn Node) {
    network.deliver_messages(node_index, node);
    node.poll(&mut network.get_endpoint(node_index));
}

/// Drops the responses to a reader for which `filter_response`, which may edit them, returns false.
fn deliver_filtered_messages(
    network: &mut Network,
    node_index: usize,
    node: &mut dyn Node,
    filter_response: fn(&mut ReaderResponse) -> bool,
) {
    while let Some((link, mut message)) = network.receive_message(node_index) {
        if let Some(Message::ReaderResponse(response)) = &mut message
            && !filter_response(response)
        {
            continue;
        }
        match message {
            Some(message) => node.handle_message(&mut network.get_endpoint(node_index), link, message),
            None => node.handle_link_closed(&mut network.get_endpoint(node_index), link),
        }
    }
}

fn filter_load_ends(response: &mut ReaderResponse) -> bool {
    !matches!(response, ReaderResponse::LoadEnded { .. })
}

fn filter_parts(response: &mut ReaderResponse) -> bool {
    if let ReaderResponse::Batch(batch) = response {
        batch.parts.clear();
    }
    !matches!(response, ReaderResponse::FetchedParts { .. })
}

impl Cluster {
    pub fn start(seed: u64) -> Self {
        Self::start_with(seed, |_| {})
    }

    pub fn start_with(seed: u64, configure: impl FnOnce(&mut PrimaryConfig)) -> Self {
        let addresses = (0..SERVER_COUNT).map(get_address).collect();
        let mut config = PrimaryConfig::new(String::new(), addresses, create_application(SCHEMA_SQL, "original"), 0);
        configure(&mut config);
        let mut cluster = Self {
            network: Network::new(
                0,
                SPARE_NODE_INDEX + 1,
                Conditions { delay_max: Duration::ZERO, ..Conditions::default() },
            ),
            random: StdRng::seed_from_u64(seed),
            config,
            disks: (0..SERVER_COUNT).map(|_| MemoryDisk::default()).collect(),
            servers: Vec::new(),
            server_node_indexes: std::array::from_fn(|index| index),
            primaries: Vec::new(),
            metrics: (0..PRIMARY_COUNT).map(|_| PrimaryMetrics::default()).collect(),
            is_server_paused: [false; SERVER_COUNT],
            is_primary_paused: [false; PRIMARY_COUNT],
            flush_bytes: None,
            retention: None,
            accepts_data_loss: false,
            are_loads_withheld: false,
            are_parts_withheld: false,
            responses: BTreeMap::new(),
            next_request_id: 0,
        };
        cluster.servers = (0..SERVER_COUNT).map(|index| cluster.create_server(index)).collect();
        cluster.primaries = (0..PRIMARY_COUNT).map(|index| cluster.create_primary(index)).collect();
        cluster.wait_until_ready();
        cluster
    }

    fn create_server(&mut self, index: usize) -> LogServer {
        let mut config =
            LogConfig::new(LogTopology { servers: self.config.log_servers.clone(), shard_count: 4 }, index);
        config.flush_bytes = self.flush_bytes.unwrap_or(config.flush_bytes);
        config.retention = self.retention.unwrap_or(config.retention);
        config.accepts_data_loss = self.accepts_data_loss;
        let metrics = LogMetrics::register(&mut Registry::default());
        LogServer::open(config, self.disks[index].clone(), metrics, &mut self.random).unwrap()
    }

    fn create_primary(&mut self, index: usize) -> Primary {
        let config =
            PrimaryConfig { name: format!("primary-{index}"), seed: self.random.random(), ..self.config.clone() };
        Primary::new(config, self.metrics[index].clone())
    }

    fn close_links(&mut self, node_index: usize) {
        self.network.disconnect_node(node_index, false);
        self.network.connect_node(node_index);
    }

    pub fn restart_server(&mut self, index: usize) {
        self.close_links(self.server_node_indexes[index]);
        self.disks[index].crash(&mut self.random);
        self.servers[index] = self.create_server(index);
    }

    pub fn replace_server(&mut self, index: usize) {
        self.disks[index] = MemoryDisk::default();
        self.restart_server(index);
    }

    /// Replaces a server by one at a new address, which only the nodes that start from now on know.
    pub fn move_server(&mut self, index: usize) {
        self.network.disconnect_node(self.server_node_indexes[index], false);
        self.server_node_indexes[index] = SPARE_NODE_INDEX;
        self.config.log_servers[index] = get_address(SPARE_NODE_INDEX);
        self.replace_server(index);
    }

    pub fn count_disks_with_large_data_file(&self) -> usize {
        let is_large = |disk: &&MemoryDisk| {
            let mut names = disk.list_files().unwrap().into_iter().filter(|name| name.starts_with("data-"));
            names.any(|name| disk.read_file(&name, 0, u64::MAX).unwrap().len() > 1_000_000)
        };
        self.disks.iter().filter(is_large).count()
    }

    pub fn find_leader(&self) -> Option<usize> {
        self.servers.iter().position(LogServer::is_leader)
    }

    pub fn close_primary_links(&mut self, index: usize) {
        self.close_links(SERVER_COUNT + index);
    }

    pub fn restart_primary(&mut self, index: usize) {
        self.close_primary_links(index);
        self.primaries[index] = self.create_primary(index);
    }

    pub fn restart_primaries(&mut self) {
        (0..PRIMARY_COUNT).for_each(|index| self.restart_primary(index));
        self.wait_until_ready();
    }

    pub fn has_server_failed(&self, index: usize) -> bool {
        self.servers[index].get_failure().is_some()
    }

    pub fn is_server_ready(&self, index: usize) -> bool {
        self.servers[index].is_ready()
    }

    /// Advances the clock by `step`, and runs every node that is not paused once, in random order.
    pub fn run_step(&mut self, step: Duration) {
        self.network.now += step;
        let mut node_indexes: [usize; SERVER_COUNT + PRIMARY_COUNT] = std::array::from_fn(|index| index);
        node_indexes.shuffle(&mut self.random);
        for node_index in node_indexes {
            match node_index.checked_sub(SERVER_COUNT) {
                None if !self.is_server_paused[node_index] => {
                    while self.disks[node_index].get_queued_job_count() > 0 {
                        self.disks[node_index].run_job(0);
                    }
                    run_node(&mut self.network, self.server_node_indexes[node_index], &mut self.servers[node_index]);
                }
                Some(index) if !self.is_primary_paused[index] => {
                    if self.are_loads_withheld {
                        deliver_filtered_messages(
                            &mut self.network,
                            node_index,
                            &mut self.primaries[index],
                            filter_load_ends,
                        );
                    } else if self.are_parts_withheld {
                        deliver_filtered_messages(
                            &mut self.network,
                            node_index,
                            &mut self.primaries[index],
                            filter_parts,
                        );
                    }
                    run_node(&mut self.network, node_index, &mut self.primaries[index]);
                    while let Some((request_id, response)) = self.primaries[index].poll_response() {
                        self.responses.insert(request_id, response);
                    }
                }
                _ => {}
            }
        }
    }

    /// Takes longer steps for longer durations, so that minutes pass quickly.
    pub fn run_for(&mut self, duration: Duration) {
        let step = (duration / 1000).clamp(Duration::from_millis(1), Duration::from_millis(20));
        (0..duration.as_micros() / step.as_micros()).for_each(|_| self.run_step(step));
    }

    /// Returns the simulated time that it took.
    #[track_caller]
    pub fn wait_until(&mut self, is_done: impl Fn(&Self) -> bool) -> Duration {
        self.run_steps_until(Duration::from_millis(1), is_done)
    }

    /// Like `wait_until`. Each `step` runs one job of a compaction, so a longer one makes compactions slower.
    #[track_caller]
    pub fn run_steps_until(&mut self, step: Duration, is_done: impl Fn(&Self) -> bool) -> Duration {
        let start = self.network.now;
        while !is_done(self) {
            assert!(self.network.now < start + WAIT_TIMEOUT, "condition not met within {WAIT_TIMEOUT:?}");
            self.run_step(step);
        }
        self.network.now - start
    }

    #[track_caller]
    pub fn wait_until_ready(&mut self) {
        self.wait_until(|cluster| cluster.find_active().is_some() && cluster.primaries.iter().all(Node::is_ready));
    }

    pub fn find_active(&self) -> Option<usize> {
        (0..PRIMARY_COUNT).find(|&index| self.primaries[index].is_active() && !self.is_primary_paused[index])
    }

    #[track_caller]
    pub fn wait_for_active(&mut self) -> usize {
        self.wait_until(|cluster| cluster.find_active().is_some());
        self.find_active().unwrap()
    }

    pub fn submit_request(&mut self, primary_index: usize, request: Request) -> u64 {
        self.next_request_id += 1;
        self.primaries[primary_index].submit_request(self.next_request_id, request);
        self.next_request_id
    }

    #[track_caller]
    pub fn wait_for_response(&mut self, request_id: u64) -> Response {
        self.wait_until(|cluster| cluster.responses.contains_key(&request_id));
        self.responses.remove(&request_id).unwrap()
    }

    #[track_caller]
    pub fn execute_request(&mut self, request: Request) -> Outcome {
        let primary_index = self.wait_for_active();
        let request_id = self.submit_request(primary_index, request);
        get_outcome(self.wait_for_response(request_id))
    }

    #[track_caller]
    pub fn commit_operations(&mut self, operations: &[Value]) -> Outcome {
        self.execute_request(create_commit(&json!({"operations": operations}), Precondition::default()))
    }

    #[track_caller]
    pub fn commit_with_key(&mut self, operations: &[Value], key: &str) -> Outcome {
        let transaction = json!({"operations": operations, "idempotency_key": key});
        self.execute_request(create_commit(&transaction, Precondition::default()))
    }

    #[track_caller]
    pub fn rewind_log(&mut self, timeline: u32, position: u64) -> Result<Version, &'static str> {
        self.execute_request(Request::Rewind { timeline, position }).map_err(get_error_code)
    }

    /// Returns the rows of a table, ordered by their JSON text. Asserts that the standby, which has only the log, has
    /// the same rows, and that each row is in the stream of its partition column.
    #[track_caller]
    pub fn read_rows(&mut self, table_name: &str) -> Value {
        self.run_for(Duration::from_millis(300));
        self.wait_until_ready();
        // A ready standby may still wait for the retry of a fetch, which follows after 1 s.
        for _ in 0..20 {
            let [first, second] = [0, 1].map(|index| list_rows(&self.primaries[index], table_name));
            if first == second {
                return first;
            }
            self.run_for(Duration::from_millis(100));
        }
        panic!("the primaries disagree on table {table_name} for 2 s");
    }
}

fn list_rows(primary: &Primary, table_name: &str) -> Value {
    let (schema, store) = (primary.get_schema().unwrap(), primary.get_replica().get_store());
    let table = schema.find_table(table_name).unwrap();
    let mut rows = Vec::new();
    for stream in schema.list_streams(table) {
        for key in store.iterate_keys(stream) {
            let (stored, mut json) = (store.get_row(table.id, &key).unwrap(), Vec::new());
            assert_eq!(schema.get_stream(table, Row::new(&stored.row)), stream);
            append_json_row(&mut json, Row::new(&stored.row));
            rows.push(json);
        }
    }
    rows.sort();
    rows.iter().map(|json| serde_json::from_slice::<Value>(json).unwrap()).collect()
}
