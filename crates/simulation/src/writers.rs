//! The application's writers and its operator: they send requests to the primaries, retry, and check every answer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_primary::{ApiError, Format, Outcome, Precondition, Reply, Request, Response, Transaction};
use livejoin_progress::Version;
use rand::Rng;
use serde_json::json;

use crate::cluster::{Cluster, Process};
use crate::config::choose_value;
use crate::model::{History, Operation, RecordId, Table, generate_transaction};
use crate::simulation::TICK_INTERVAL;

const REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);
const PENDING_COUNT_MAX: usize = 24;

/// The probability that a writer loses an answer, and so retries a committed transaction.
const ANSWER_LOSS_PROBABILITY: f64 = 0.03;

/// One request for a transaction.
struct Attempt {
    transaction_id: usize,
    primary_index: usize,
    sent_at: Duration,
    /// The log's head, and the numbers of records and commits, at that time.
    head: RecordId,
    record_count: usize,
    commit_count: usize,
}

#[derive(Default)]
pub struct Writers {
    pub is_generating: bool,
    pub acknowledged_count: u64,
    pub rejected_count: u64,
    /// The transactions to send, with the time from which each is due.
    queue: BTreeSet<(Duration, usize)>,
    /// By request id.
    attempts: BTreeMap<u64, Attempt>,
    /// When each transaction that has no answer yet was first sent.
    first_sent_times: BTreeMap<usize, Duration>,
    request_count: u64,
    /// An index into the primaries. It moves on when that primary does not answer.
    preferred_primary: usize,
}

impl Writers {
    pub fn get_pending_count(&self) -> usize {
        self.queue.len() + self.attempts.len()
    }

    pub fn get_oldest_transaction_age(&self, now: Duration) -> Duration {
        self.first_sent_times.values().min().map_or(Duration::ZERO, |time| now - *time)
    }

    pub fn run_tick(&mut self, cluster: &mut Cluster, history: &mut History) {
        let now = cluster.network.now;
        for node in cluster.list_nodes(Role::Primary) {
            let host = &mut cluster.hosts[node];
            let (Some(Process::Primary(primary)), false) = (&mut host.process, host.is_paused) else { continue };
            while let Some((request_id, response)) = primary.poll_response() {
                let is_lost = cluster.network.random.random_bool(ANSWER_LOSS_PROBABILITY);
                self.handle_response(history, request_id, response, is_lost, now);
            }
        }
        let expired = self.attempts.extract_if(.., |_, attempt| attempt.sent_at + REQUEST_TIMEOUT <= now);
        for (_, attempt) in expired.collect::<Vec<_>>() {
            self.retry_transaction(&attempt, now);
        }
        let burst_probability = (cluster.config.bursts_per_second * TICK_INTERVAL.as_secs_f64()).min(1.0);
        if self.is_generating && cluster.network.random.random_bool(burst_probability) {
            for _ in 0..choose_value(&mut cluster.network.random, &[1, 1, 2, 4]) {
                self.generate_transaction(cluster, history);
            }
        }
        for (_, transaction_id) in self.queue.extract_if(..=(now, usize::MAX), |_| true).collect::<Vec<_>>() {
            self.send_transaction(cluster, history, transaction_id);
        }
    }

    pub fn generate_transaction(&mut self, cluster: &mut Cluster, history: &mut History) {
        if self.get_pending_count() < PENDING_COUNT_MAX {
            let (head, random) = (history.get_head(), &mut cluster.network.random);
            let operations =
                generate_transaction(history.get_database(head), head.deployment, cluster.config.team_count, random);
            self.add_transaction(history, operations);
        }
    }

    pub fn add_transaction(&mut self, history: &mut History, operations: Vec<Operation>) {
        self.queue.insert((Duration::ZERO, history.transactions.len()));
        history.transactions.push(operations);
    }

    /// Sends a deploy, a rewind or a failover to every primary, since any of them may consider itself active.
    pub fn send_control_request(&mut self, cluster: &mut Cluster, create_request: impl Fn() -> Request) {
        for node in cluster.list_nodes(Role::Primary) {
            self.submit_request(cluster, node, create_request());
        }
    }

    /// A paused primary queues the request, as its socket would.
    fn submit_request(&mut self, cluster: &mut Cluster, node: usize, request: Request) -> Option<u64> {
        cluster.access_process(node);
        let Some(Process::Primary(primary)) = &mut cluster.hosts[node].process else { return None };
        self.request_count += 1;
        primary.submit_request(self.request_count, request);
        Some(self.request_count)
    }

    fn send_transaction(&mut self, cluster: &mut Cluster, history: &History, transaction_id: usize) {
        let receipt = Operation::create_insert(Table::Receipts, transaction_id as i64, &[]);
        let operations = history.transactions[transaction_id].iter().chain([&receipt]).map(Operation::encode_json);
        let body = json!({"operations": operations.collect::<Vec<_>>(), "idempotency_key": transaction_id.to_string()});
        let transactions = vec![Transaction::from_json(Format::Operations, body.to_string().into())];
        let request = Request::Commit { transactions, precondition: Precondition::default() };
        let (record_count, commit_count) = (history.records.len(), history.commits.len());
        let (sent_at, head) = (cluster.network.now, history.get_head_id());
        self.first_sent_times.entry(transaction_id).or_insert(sent_at);
        let primaries = cluster.list_nodes(Role::Primary);
        let primary_index = self.preferred_primary % primaries.len();
        let attempt = Attempt { transaction_id, primary_index, sent_at, head, record_count, commit_count };
        match self.submit_request(cluster, primaries.start + primary_index, request) {
            Some(request_id) => _ = self.attempts.insert(request_id, attempt),
            None => self.retry_transaction(&attempt, sent_at),
        }
    }

    fn retry_transaction(&mut self, attempt: &Attempt, now: Duration) {
        self.preferred_primary = attempt.primary_index + 1;
        self.queue.insert((now + 10 * TICK_INTERVAL, attempt.transaction_id));
    }

    fn handle_response(
        &mut self,
        history: &mut History,
        request_id: u64,
        response: Response,
        is_lost: bool,
        now: Duration,
    ) {
        match (self.attempts.remove(&request_id), response) {
            (Some(attempt), Err(ApiError::Unavailable(_))) => self.retry_transaction(&attempt, now),
            (Some(attempt), Ok(Reply::Transactions(outcomes))) => {
                check_outcome(history, &attempt, &outcomes[0]);
                if let Ok(version) = outcomes[0] {
                    history.observe_acknowledgement(version, now);
                }
                self.first_sent_times.remove(&attempt.transaction_id);
                *if outcomes[0].is_ok() { &mut self.acknowledged_count } else { &mut self.rejected_count } += 1;
                if is_lost {
                    self.queue.insert((now, attempt.transaction_id));
                }
            }
            (Some(_), response) => panic!("unexpected response to a transaction: {response:?}"),
            (None, Ok(Reply::Version(version))) => {
                assert!(!history.find_records(version).is_empty(), "acknowledged version {version} is not committed");
            }
            (None, Err(error @ ApiError::InvalidApplication(_))) => panic!("valid deploy refused: {error}"),
            (None, _) => {}
        }
    }
}

/// Checks that `outcome` follows from the log's state at some time between the request and now.
fn check_outcome(history: &History, attempt: &Attempt, outcome: &Outcome) {
    let Attempt { transaction_id, head, record_count, commit_count, .. } = *attempt;
    let records = || [&history.records[head]].into_iter().chain(&history.records[record_count..]);
    match outcome {
        Ok(version) => {
            let get_key = |id: usize| (history.commits[id].version, history.commits[id].transaction_id);
            let is_match = |id: &usize| get_key(*id) == (*version, Some(transaction_id));
            let commit_id = (0..history.commits.len()).rfind(is_match);
            let commit_id = commit_id.unwrap_or_else(|| {
                panic!("acknowledged commit lost: transaction {transaction_id} is not committed at {version}")
            });
            let Version { position, .. } = *version;
            let was_discarded =
                commit_id < commit_count && history.find_commit_at(history.records[head].commit, position) != commit_id;
            assert!(!was_discarded || history.has_lost_records, "discarded commit {version} was acknowledged");
        }
        Err(error) => {
            let operations = &history.transactions[transaction_id];
            let is_invalid = |commit_id: usize, deployment| {
                let mut ancestors = history.list_commit_ancestors(commit_id);
                history.commits[commit_id].database.apply_transaction(operations, deployment).is_none()
                    && ancestors.all(|(_, commit)| commit.transaction_id != Some(transaction_id))
            };
            let is_justified = records().any(|record| {
                let new_commit_ids = commit_count..history.commits.len();
                new_commit_ids.chain([record.commit]).any(|commit_id| is_invalid(commit_id, record.deployment))
            });
            assert!(is_justified || history.has_lost_records, "valid transaction rejected: {operations:?}: {error}");
        }
    }
}
