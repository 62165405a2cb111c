//! Transactions and queries on the application in `application/`.
//!
//! Updates are blind writes to rows that always exist, so a writer needs no knowledge of what a rewind discarded.

use std::ops::Range;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use crate::event::Claims;

pub const TEAM_IDS: Range<i64> = 0..48;
/// Teams from this id upward are idle for seconds to minutes.
const FIRST_IDLE_TEAM_ID: i64 = 24;
const ACCOUNTS_PER_TEAM: i64 = 4;
const TASKS_PER_TEAM: i64 = 10;
const MEMBERS_PER_TEAM: i64 = 2;
const LABEL_COUNT: i64 = 4;
const NOTES_PER_WRITER: usize = 24;
const STATES: [&str; 3] = ["open", "active", "done"];
const QUERIES: [&str; 6] =
    ["task_list", "state_counts", "recent_notes", "recent_receipts", "team_balances", "total_balance"];

/// The busiest team receives about 45% of the transactions.
fn choose_team(rng: &mut StdRng) -> i64 {
    if rng.random_bool(0.004) {
        return rng.random_range(FIRST_IDLE_TEAM_ID..TEAM_IDS.end);
    }
    (rng.random::<f64>().powi(4) * FIRST_IDLE_TEAM_ID as f64) as i64
}

/// Returns the id of a row that initially belongs to `team_id`.
fn choose_row(rng: &mut StdRng, team_id: i64, rows_per_team: i64) -> i64 {
    team_id * rows_per_team + rng.random_range(0..rows_per_team)
}

pub fn choose_claims(rng: &mut StdRng) -> Claims {
    let team_id = if rng.random_bool(0.5) { choose_team(rng) } else { rng.random_range(TEAM_IDS) };
    Claims { team_id, user_id: rng.random_range(0..MEMBERS_PER_TEAM) }
}

/// Returns an object with `query` and `params`.
pub fn choose_query(rng: &mut StdRng) -> Value {
    let query = *QUERIES.choose(rng).unwrap();
    let params = if query == "task_list" { json!({"hidden_state": STATES[1..].choose(rng)}) } else { json!({}) };
    json!({"query": query, "params": params})
}

fn build_insert(table: &str, row: Value) -> Value {
    json!({"op": "insert", "table": table, "row": row})
}

fn build_update(table: &str, id: i64, set: Value) -> Value {
    json!({"op": "update", "table": table, "key": {"id": id}, "set": set})
}

pub fn build_initial_operations() -> Vec<Value> {
    let list_rows = |rows_per_team: i64| (0..TEAM_IDS.end * rows_per_team).map(move |id| (id, id / rows_per_team));
    let labels = (0..LABEL_COUNT).map(|id| build_insert("labels", json!({"id": id, "name": "new"})));
    let accounts = list_rows(ACCOUNTS_PER_TEAM).map(|(id, team_id)| {
        build_insert("accounts", json!({"id": id, "team_id": team_id, "name": "new", "balance": 0}))
    });
    let tasks = list_rows(TASKS_PER_TEAM).map(|(id, team_id)| {
        build_insert("tasks", json!({"id": id, "team_id": team_id, "state": "open", "priority": 0}))
    });
    let members = list_rows(MEMBERS_PER_TEAM).map(|(id, team_id)| {
        build_insert("members", json!({"id": id, "team_id": team_id, "user_id": id % MEMBERS_PER_TEAM}))
    });
    labels.chain(accounts).chain(tasks).chain(members).collect()
}

pub struct TransactionGenerator {
    first_note_id: i64,
    /// Per note, the number of operations sent. They cycle through insert, primary key change and delete. After a
    /// rewind some of them are rejected with 409, which tests that a rejected transaction has no effect.
    note_operation_counts: [u32; NOTES_PER_WRITER],
}

impl TransactionGenerator {
    pub fn new(writer: usize) -> Self {
        Self { first_note_id: (writer * NOTES_PER_WRITER * 2) as i64, note_operation_counts: [0; NOTES_PER_WRITER] }
    }

    pub fn generate_transaction(&mut self, rng: &mut StdRng, key: i64) -> Vec<Value> {
        let team_id = choose_team(rng);
        let mut operations = vec![build_insert("receipts", json!({"id": key, "team_id": team_id}))];
        let task_id = choose_row(rng, team_id, TASKS_PER_TEAM);
        let account_id = choose_row(rng, team_id, ACCOUNTS_PER_TEAM);
        if rng.random_bool(0.6) {
            // One in 20 moves the task to another partition; the next update moves it back.
            let task_team_id = if rng.random_bool(0.05) { choose_team(rng) } else { team_id };
            let set = json!({"team_id": task_team_id, "account_id": rng.random_bool(0.8).then_some(account_id),
                             "state": STATES.choose(rng), "priority": rng.random_range(0..20)});
            operations.push(build_update("tasks", task_id, set));
        }
        if rng.random_bool(0.3) {
            // Accounts are paired across teams, and the balances of a pair sum to 0.
            let balance = rng.random_range(1..1_000_000);
            operations.push(build_update(
                "accounts",
                account_id,
                json!({"balance": balance, "name": format!("é{key}")}),
            ));
            operations.push(build_update("accounts", account_id ^ ACCOUNTS_PER_TEAM, json!({"balance": -balance})));
        }
        if rng.random_bool(0.02) {
            let id = choose_row(rng, team_id, MEMBERS_PER_TEAM);
            let user_id = if rng.random_bool(0.7) { id % MEMBERS_PER_TEAM } else { -1 };
            operations.push(build_update("members", id, json!({"user_id": user_id})));
        }
        if rng.random_bool(0.0005) {
            operations.push(build_update("labels", rng.random_range(0..LABEL_COUNT), json!({"name": key.to_string()})));
        }
        if rng.random_bool(0.4) {
            operations.push(self.generate_note_operation(rng, team_id, task_id));
        }
        operations
    }

    fn generate_note_operation(&mut self, rng: &mut StdRng, team_id: i64, task_id: i64) -> Value {
        let index = rng.random_range(0..NOTES_PER_WRITER);
        let id = self.first_note_id + 2 * index as i64;
        self.note_operation_counts[index] += 1;
        match self.note_operation_counts[index] % 3 {
            1 => {
                let row = json!({"id": id, "team_id": team_id, "task_id": task_id,
                                 "label_id": rng.random_range(0..LABEL_COUNT), "body": rng.random::<u32>().to_string()});
                build_insert("notes", row)
            }
            2 => build_update("notes", id, json!({"id": id + 1, "team_id": team_id, "task_id": task_id})),
            _ => json!({"op": "delete", "table": "notes", "key": {"id": id + 1}}),
        }
    }
}
