//! Sends mutated messages to a gateway, while the simulation checks every result of its other clients.
//! Every well-formed subscription must be answered, whatever its resume token.

use std::collections::BTreeSet;
use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_gateway::ConnectionId;
use livejoin_simulation::{Fault, Injector, Process, Simulation, sign_token};
use rand::prelude::*;
use serde_json::{Value, json};

use crate::mutation::{choose_item, mutate_bytes};

const CONNECTION_COUNT: usize = 40;
const MESSAGE_COUNT: usize = 8;

const QUERY_NAMES: &[&str] = &["board", "roster", "private_comments", "ratios", "weights", "team_scores", "constant"];
const TOKENS: &[&str] =
    &["0", "9", "-", "A", "[", "{", "\"", "null", "é", "1e999", r#""$serde_json::private::RawValue":"1","#];

struct Client {
    node: usize,
    id: ConnectionId,
    /// The subscriptions that must still get a result or an error.
    unanswered_ids: BTreeSet<u64>,
}

pub fn fuzz_clients(random: &mut StdRng) -> usize {
    let mut simulation = crate::start_simulation(random);
    let mut resume_tokens = vec![json!({"handle": "", "version": [1, 0]})];
    let (mut clients, mut input_count) = (Vec::new(), 0);
    for _ in 0..CONNECTION_COUNT {
        if random.random_bool(0.05) {
            Injector::default().inject_fault(&mut simulation, Fault::Rewind);
        }
        let mut client = Client::connect(&mut simulation);
        for subscription_id in 0..MESSAGE_COUNT {
            if !client.read_messages(&mut simulation, &mut resume_tokens) {
                break;
            }
            let message = generate_message(random, subscription_id, &resume_tokens);
            client.send_message(random, &mut simulation, &message);
            input_count += 1;
            simulation.run_for(Duration::from_millis(*choose_item(random, &[0, 10, 10, 50])));
        }
        clients.push(client);
    }
    simulation.verify_convergence();
    simulation.run_until_satisfied(|simulation| {
        clients.retain_mut(|it| it.read_messages(simulation, &mut resume_tokens) && !it.unanswered_ids.is_empty());
        clients.first().map(|client| format!("subscriptions {:?} are not answered", client.unanswered_ids))
    });
    input_count
}

impl Client {
    fn connect(simulation: &mut Simulation) -> Self {
        let node = simulation.cluster.choose_node(Role::Gateway);
        let Some((Process::Gateway(gateway), endpoint)) = simulation.cluster.access_process(node) else {
            unreachable!("no gateway fails");
        };
        let id = gateway.open_connection(&endpoint).expect("the gateway is ready");
        gateway.handle_client_message(&endpoint, id, &json!({"type": "hello", "token": sign_token(1)}).to_string());
        Self { node, id, unanswered_ids: BTreeSet::new() }
    }

    /// Returns whether the connection is open.
    fn read_messages(&mut self, simulation: &mut Simulation, resume_tokens: &mut Vec<Value>) -> bool {
        let Some((Process::Gateway(gateway), _)) = simulation.cluster.access_process(self.node) else { return false };
        let socket = gateway.get_transport_mut().get_socket_mut(self.id);
        for message in socket.messages.drain(..) {
            let message: Value = serde_json::from_slice(&message).expect("a server message is JSON");
            self.unanswered_ids.retain(|id| message["id"] != *id);
            for result in message["results"].as_array().into_iter().flatten() {
                self.unanswered_ids.retain(|id| result["id"] != *id);
                resume_tokens.push(json!({"handle": result["handle"], "version": message["version"]}));
            }
        }
        socket.termination.is_none()
    }

    fn send_message(&mut self, random: &mut StdRng, simulation: &mut Simulation, message: &Value) {
        let mut text = message.to_string().into_bytes();
        let is_mutated = random.random_bool(0.2);
        if is_mutated {
            text = mutate_bytes(random, &text, std::slice::from_ref(&text), TOKENS);
        }
        if message["type"] == "unsubscribe" {
            self.unanswered_ids.clear();
        }
        self.unanswered_ids.extend(message["subscriptions"][0]["id"].as_u64().filter(|_| !is_mutated));
        if let Some((Process::Gateway(gateway), endpoint)) = simulation.cluster.access_process(self.node) {
            gateway.handle_client_message(&endpoint, self.id, &String::from_utf8_lossy(&text));
        }
    }
}

fn generate_message(random: &mut StdRng, id: usize, resume_tokens: &[Value]) -> Value {
    let mut resume = choose_item(random, resume_tokens).clone();
    let numbers = [0, 1, 2, random.random_range(0..300), u32::MAX.into(), i64::MAX as u64, u64::MAX - 1, u64::MAX];
    if random.random_bool(0.2) {
        resume["version"][0] = json!(*choose_item(random, &numbers[..5]));
    }
    if random.random_bool(0.5) {
        resume["version"][1] = json!(*choose_item(random, &numbers));
    }
    if let Some(handle) = resume["handle"].as_str().filter(|_| random.random_bool(0.2)) {
        let corpus = [handle.as_bytes().to_vec()];
        resume["handle"] = json!(String::from_utf8_lossy(&mutate_bytes(random, &corpus[0], &corpus, TOKENS)));
    }
    match random.random_range(0..10) {
        0 => json!({"type": "refresh", "token": sign_token(random.random_range(0..4))}),
        1 => json!({"type": "unsubscribe", "ids": [random.random_range(0..MESSAGE_COUNT)]}),
        2 => json!({"type": "sync", "version": resume["version"]}),
        _ => {
            let query = *choose_item(random, QUERY_NAMES);
            let team_ids = [json!(0), json!(1), json!("1"), json!(null), json!(i64::MIN)];
            let has_params = !["team_scores", "constant"].contains(&query);
            let params = has_params.then(|| json!({"team_id": choose_item(random, &team_ids)}));
            let resume = random.random_bool(0.7).then_some(resume);
            json!({"type": "subscribe", "subscriptions": [{"id": id, "query": query, "params": params, "resume": resume}]})
        }
    }
}
