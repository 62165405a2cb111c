//! A client that runs one-shot queries, one at a time, and checks their answers.

use livejoin_cluster::Role;
use livejoin_gateway::{ClientError, Termination};
use livejoin_progress::Version;
use livejoin_protocol::client::{QueryRequest, error_code};
use rand::Rng;
use serde_json::{Value, from_value};

use super::Rules;
use super::sockets::{SocketAddress, sign_token};
use crate::cluster::{Cluster, Process};
use crate::model::{ResultRow, View};
use crate::simulation::TICK_INTERVAL;

struct PendingQuery {
    socket: SocketAddress,
    view: View,
    minimum_version: Version,
}

#[derive(Default)]
pub struct OneShotClient {
    pub answer_count: u64,
    pending_query: Option<PendingQuery>,
}

impl OneShotClient {
    pub fn run_tick(&mut self, cluster: &mut Cluster, rules: &Rules<'_>, queries_per_second: f64) {
        let Some(query) = self.pending_query.take() else {
            if cluster.network.random.random_bool(queries_per_second * TICK_INTERVAL.as_secs_f64()) {
                self.start_query(cluster, rules);
            }
            return;
        };
        let Some(gateway) = query.socket.get_gateway(cluster) else { return };
        match gateway.get_transport_mut().get_socket_mut(query.socket.id).termination.take() {
            None => self.pending_query = Some(query),
            Some(Termination::Answered(body)) => {
                cluster.network.add_to_trace(&body);
                check_answer(rules, &query, serde_json::from_slice(&body).expect("an answer is JSON"));
                self.answer_count += 1;
            }
            Some(Termination::Error(error)) => check_error(rules, query.view, query.minimum_version, &error),
            Some(Termination::Reconnect(_)) => {}
        }
    }

    /// The minimum version is that of the newest commit, as for a client that reads its own write.
    fn start_query(&mut self, cluster: &mut Cluster, rules: &Rules<'_>) {
        let (node, random) = (cluster.choose_node(Role::Gateway), &mut cluster.network.random);
        let view = View::generate(View::generate_user_id(random), &cluster.config, random);
        let commit_id = rules.history.get_head().commit.saturating_sub(random.random_range(0..3));
        let minimum_version = rules.history.commits[commit_id].version;
        let (query, params) = (view.query.get_name().to_owned(), view.encode_parameters().into());
        let request = QueryRequest { query, params, minimum_version: Some(minimum_version), previous: None };
        let start_count = cluster.hosts[node].start_count;
        let Some((Process::Gateway(gateway), endpoint)) = cluster.access_process(node) else { return };
        match gateway.start_query(&endpoint, &sign_token(view.user_id), request) {
            Ok(id) => {
                let socket = SocketAddress { node, start_count, id };
                self.pending_query = Some(PendingQuery { socket, view, minimum_version });
            }
            Err(error) => check_error(rules, view, minimum_version, &error),
        }
    }
}

fn check_answer(rules: &Rules<'_>, query: &PendingQuery, mut answer: Value) {
    let version: Version = from_value(answer["version"].take()).expect("an answer has a version");
    let mut rows: Vec<ResultRow> = from_value(answer["rows"].take()).expect("an answer has rows");
    query.view.sort_unordered_rows(&mut rows);
    rules.check_answer(query.view, version, query.minimum_version, &rows);
    if answer.get("stale").is_none() {
        rules.check_current_version(version, rules.now - TICK_INTERVAL);
    }
}

fn check_error(rules: &Rules<'_>, view: View, minimum_version: Version, error: &ClientError) {
    match error.code.as_str() {
        error_code::UNAVAILABLE => {}
        error_code::OUTCOME_UNKNOWN => rules.check_unknown_outcome(minimum_version),
        error_code::REWOUND => rules.check_rewound(minimum_version),
        // The gateway resolves the name at once, in the application that it has.
        error_code::UNKNOWN_QUERY => rules.check_error(view, Version::INITIAL, &error.code),
        code => rules.check_error(view, minimum_version, code),
    }
}
