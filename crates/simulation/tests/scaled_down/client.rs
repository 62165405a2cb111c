//! A client of queries that the model lacks. It observes only its messages and their times.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_gateway::ConnectionId;
use livejoin_primary::Request;
use livejoin_simulation::{
    Column, Operation, Process, Simulation, SimulationConfig, Table, Variant, heal_faults, sign_token,
};
use serde_json::{Value, json};

/// The work and the operator state of `pairs` are quadratic in the issues of a team. A row of `padded` has `priority` bytes.
pub const QUERIES_SQL: &str = "
-- name: issue_count
SELECT count(*) FROM issues WHERE team_id = :team_id AND id <> :salt;
-- name: comment_count
SELECT count(*) FROM comments WHERE team_id = :team_id AND id <> :salt;
-- name: pairs
SELECT count(DISTINCT a.id * 100000 + b.id + :salt) FROM issues a JOIN issues b ON b.team_id = a.team_id
WHERE a.team_id = :team_id;
-- name: padded
SELECT id, repeat('x', priority) FROM issues WHERE team_id = :team_id AND id <> :salt;";

/// Starts one engine and one gateway, with one partition.
pub fn start_single_engine(config: SimulationConfig) -> Simulation {
    let config = SimulationConfig {
        engine_count: 1,
        gateway_count: 1,
        partition_count: 1,
        tab_count: 0,
        slice_rows_max: Some(1024),
        ..config
    };
    let mut simulation = Simulation::new(config, 2);
    simulation.wait_until_ready();
    deploy_queries(&mut simulation, "");
    simulation
}

/// Deploys the default variant with `QUERIES_SQL` and `added_sql`.
pub fn deploy_queries(simulation: &mut Simulation, added_sql: &str) {
    let partition_count = simulation.cluster.config.partition_count;
    simulation.writers.send_control_request(&mut simulation.cluster, || {
        let mut source = Variant::default().create_source(partition_count);
        source.queries_sql += &format!("{QUERIES_SQL}\n{added_sql}");
        Request::Deploy { source, allowed_drops: Vec::new(), allow_breaking: true }
    });
    simulation.run_for(Duration::from_secs(1));
}

pub fn create_issue(id: i64, team_id: i64, priority: i64) -> Operation {
    Operation::create_insert(Table::Issues, -id, &[(Column::TeamId, team_id), (Column::Priority, priority)])
}

pub fn commit_operations(simulation: &mut Simulation, operations: impl IntoIterator<Item = Operation>) {
    simulation.writers.add_transaction(&mut simulation.history, operations.into_iter().collect());
    simulation.run_until_satisfied(|it| (it.writers.get_pending_count() > 0).then(|| "a commit is pending".to_owned()));
}

pub fn insert_issues(simulation: &mut Simulation, ids: impl IntoIterator<Item = i64>, team_id: i64) {
    commit_operations(simulation, ids.into_iter().map(|id| create_issue(id, team_id, 1)));
}

/// The engine loses its history in memory, and with `is_disk_lost` its bases too.
pub fn restart_engine(simulation: &mut Simulation, is_disk_lost: bool) {
    let node = simulation.cluster.list_nodes(Role::Engine).start;
    simulation.cluster.crash_process(node, false);
    if is_disk_lost {
        simulation.cluster.hosts[node].disk = Default::default();
    }
    heal_faults(simulation);
    simulation.run_for(Duration::from_secs(10));
}

/// A view that only `user_id` opens. Each user is a tenant.
#[derive(Clone, Copy)]
pub struct UserView {
    pub query: &'static str,
    pub team_id: i64,
    pub user_id: i64,
}

pub struct Client {
    connection: ConnectionId,
    opened_at: Duration,
}

pub struct Answer {
    /// The time since the client connected.
    pub delay: Duration,
    pub reset_count: usize,
}

impl Client {
    pub fn connect_user(simulation: &mut Simulation, user_id: i64) -> Self {
        let node = simulation.cluster.list_nodes(Role::Gateway).start;
        let Some((Process::Gateway(gateway), endpoint)) = simulation.cluster.access_process(node) else {
            panic!("the gateway is down")
        };
        let connection = gateway.open_connection(&endpoint).unwrap();
        let client = Self { connection, opened_at: simulation.get_time() };
        client.send_message(simulation, json!({"type": "hello", "token": sign_token(user_id)}));
        client
    }

    /// Connects with one subscription per entry of `subscriptions`. A null token asks for a first result.
    pub fn connect(simulation: &mut Simulation, subscriptions: &[(UserView, &Value)]) -> Self {
        let client = Self::connect_user(simulation, subscriptions[0].0.user_id);
        client.add_subscriptions(simulation, 0, subscriptions);
        client
    }

    pub fn open_view(simulation: &mut Simulation, view: UserView) -> Self {
        Self::connect(simulation, &[(view, &Value::Null)])
    }

    pub fn resume_view(simulation: &mut Simulation, view: UserView, tokens: &[Value]) -> Self {
        Self::connect(simulation, &Vec::from_iter(tokens.iter().map(|token| (view, token))))
    }

    pub fn add_subscriptions(&self, simulation: &mut Simulation, first_id: u64, subscriptions: &[(UserView, &Value)]) {
        let requests = Vec::from_iter((first_id..).zip(subscriptions).map(|(id, (view, token))| {
            let parameters = json!({"team_id": view.team_id, "salt": view.user_id});
            json!({"id": id, "query": view.query, "params": parameters, "resume": token})
        }));
        self.send_message(simulation, json!({"type": "subscribe", "subscriptions": requests}));
    }

    pub fn send_message(&self, simulation: &mut Simulation, message: Value) {
        let node = simulation.cluster.list_nodes(Role::Gateway).start;
        let Some((Process::Gateway(gateway), endpoint)) = simulation.cluster.access_process(node) else {
            panic!("the gateway is down")
        };
        gateway.handle_client_message(&endpoint, self.connection, &message.to_string());
    }

    /// Returns the unread messages, none of which may be an error.
    pub fn take_messages(&self, simulation: &mut Simulation) -> Vec<Value> {
        let messages = self.take_messages_and_errors(simulation);
        messages.iter().for_each(|message| assert_ne!(message["type"], "error", "{message}"));
        messages
    }

    pub fn take_messages_and_errors(&self, simulation: &mut Simulation) -> Vec<Value> {
        let node = simulation.cluster.list_nodes(Role::Gateway).start;
        let Some(Process::Gateway(gateway)) = &mut simulation.cluster.hosts[node].process else {
            panic!("the gateway is down")
        };
        let texts = std::mem::take(&mut gateway.get_transport_mut().get_socket_mut(self.connection).messages);
        texts.iter().map(|text| serde_json::from_slice(text).unwrap()).collect()
    }

    /// Returns the unread messages that have results.
    pub fn take_results(&self, simulation: &mut Simulation) -> Vec<Value> {
        self.take_messages(simulation).into_iter().filter(|message| !message["results"][0].is_null()).collect()
    }

    /// Returns the resume token of each unread message.
    pub fn take_tokens(&self, simulation: &mut Simulation) -> Vec<Value> {
        let create_token =
            |message: &Value| json!({"handle": message["results"][0]["handle"], "version": message["version"]});
        self.take_results(simulation).iter().map(create_token).collect()
    }

    pub fn wait_for_answer(&self, simulation: &mut Simulation) -> Answer {
        loop {
            let delay = simulation.get_time() - self.opened_at;
            if let Some(message) = self.take_results(simulation).first() {
                let results = message["results"].as_array().unwrap();
                return Answer { delay, reset_count: results.iter().filter(|it| !it["reset"].is_null()).count() };
            }
            assert!(delay < Duration::from_secs(120), "no answer has arrived");
            simulation.run_for(Duration::from_millis(50));
        }
    }
}
