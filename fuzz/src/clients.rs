//! Sends mutated messages to a gateway, while the simulation checks every result of its other clients.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_simulation::{Fault, Injector, Process, Simulation, sign_token};
use rand::prelude::*;
use serde_json::{Value, json};

use crate::mutation::{choose_item, mutate_bytes};

const CONNECTION_COUNT: usize = 40;
const MESSAGE_COUNT: usize = 8;

const QUERY_NAMES: &[&str] = &["board", "roster", "private_comments", "ratios", "weights", "team_scores", "constant"];
const TOKENS: &[&str] =
    &["0", "9", "-", "A", "[", "{", "\"", "null", "é", "1e999", r#""$serde_json::private::RawValue":"1","#];

pub fn fuzz_clients(random: &mut StdRng) -> usize {
    let mut simulation = crate::start_simulation(random);
    let mut resume_tokens = vec![json!({"handle": "", "version": [1, 0]})];
    let mut input_count = 0;
    for _ in 0..CONNECTION_COUNT {
        if random.random_bool(0.05) {
            Injector::default().inject_fault(&mut simulation, Fault::Rewind);
        }
        input_count += run_connection(random, &mut simulation, &mut resume_tokens).unwrap_or(0);
    }
    simulation.verify_convergence();
    input_count
}

/// Returns the number of messages sent, or `None` if the gateway refuses the connection.
fn run_connection(random: &mut StdRng, simulation: &mut Simulation, resume_tokens: &mut Vec<Value>) -> Option<usize> {
    let node = simulation.cluster.choose_node(Role::Gateway);
    let mut connection = None;
    for index in 0..MESSAGE_COUNT {
        let Some((Process::Gateway(gateway), endpoint)) = simulation.cluster.access_process(node) else { return None };
        let id = connection.or_else(|| gateway.open_connection(&endpoint).ok())?;
        if connection.replace(id).is_none() {
            gateway.handle_client_message(&endpoint, id, &json!({"type": "hello", "token": sign_token(1)}).to_string());
        }
        let socket = gateway.get_transport_mut().get_socket_mut(id);
        for message in socket.messages.drain(..) {
            let message: Value = serde_json::from_slice(&message).expect("a server message is JSON");
            let results = message["results"].as_array().into_iter().flatten();
            resume_tokens.extend(results.map(|it| json!({"handle": it["handle"], "version": message["version"]})));
        }
        if socket.termination.is_some() {
            return Some(index);
        }
        let mut text = generate_message(random, index, resume_tokens).to_string().into_bytes();
        if random.random_bool(0.2) {
            text = mutate_bytes(random, &text, std::slice::from_ref(&text), TOKENS);
        }
        gateway.handle_client_message(&endpoint, id, &String::from_utf8_lossy(&text));
        simulation.run_for(Duration::from_millis(*choose_item(random, &[0, 10, 10, 50])));
    }
    Some(MESSAGE_COUNT)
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
