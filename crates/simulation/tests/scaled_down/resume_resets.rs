//! Tokens that are reset within their 5 minutes. The input of their view exceeds `resume_bytes_max`.

use livejoin_cluster::Priority;
use livejoin_primary::Request;
use livejoin_progress::Version;
use livejoin_simulation::{Column, Operation, Simulation, SimulationConfig, Table};
use serde_json::Value;

use crate::SECOND;
use crate::client::{Client, UserView, commit_operations, insert_issues, restart_engine, start_single_engine};

const VIEW: UserView = UserView { query: "issue_count", team_id: 0, user_id: 0 };

struct Scenario {
    simulation: Simulation,
    /// Keeps `VIEW` open.
    client: Client,
    next_id: i64,
}

impl Scenario {
    /// Gives the engine a base of 200 issues.
    fn start() -> Self {
        let config = SimulationConfig {
            in_memory_probability: 0.0,
            resume_bytes_max: Some(1000),
            pending_bytes_max: 2000,
            ..Default::default()
        };
        let mut simulation = start_single_engine(config);
        insert_issues(&mut simulation, 1..=200, 0);
        restart_engine(&mut simulation, true);
        let client = Client::open_view(&mut simulation, VIEW);
        simulation.run_for(SECOND);
        Self { simulation, client, next_id: 1000 }
    }

    /// Returns the token of the changed result.
    fn insert_issues(&mut self, count: i64) -> Value {
        insert_issues(&mut self.simulation, self.next_id..self.next_id + count, 0);
        self.next_id += count;
        self.simulation.run_for(SECOND / 2);
        self.client.take_tokens(&mut self.simulation).pop().expect("the result has changed")
    }

    fn get_head_version(&self) -> Version {
        self.simulation.history.get_head().point.version
    }

    fn rewind_log(&mut self, Version { timeline, position }: Version) {
        let Simulation { writers, cluster, .. } = &mut self.simulation;
        writers.send_control_request(cluster, || Request::Rewind { timeline, position });
        self.simulation.run_for(8 * SECOND);
    }

    /// Returns a token that misses more changes than may follow a base, and survives a rewind of more than the history in memory.
    fn create_token_below_deep_rewind(&mut self) -> Value {
        let token = self.insert_issues(1);
        self.insert_issues(200);
        let version = self.get_head_version();
        self.insert_issues(1);
        self.simulation.run_for(100 * SECOND);
        self.rewind_log(version);
        token
    }

    /// Resumes all `tokens` in one poll of the engine, and returns whether the first is reset.
    fn is_first_token_reset(&mut self, tokens: &[Value]) -> bool {
        let simulation = &mut self.simulation;
        let clients = Vec::from_iter(tokens.chunks(1).map(|token| Client::resume_view(simulation, VIEW, token)));
        clients[0].wait_for_answer(simulation).reset_count > 0
    }
}

#[test]
fn resume_beside_later_tokens_of_the_same_base() {
    let mut scenario = Scenario::start();
    let tokens =
        Vec::from_iter((0..64).map(|index| scenario.insert_issues(if (1..8).contains(&index) { 200 } else { 1 })));
    scenario.insert_issues(1);
    restart_engine(&mut scenario.simulation, false);
    assert!(!scenario.is_first_token_reset(&tokens[..1]));
    assert!(!scenario.is_first_token_reset(&tokens), "N681: a token that resumes alone is reset beside later ones");
}

#[test]
fn resume_from_a_base_at_the_memory_budget() {
    let mut scenario = Scenario::start();
    let tokens = [scenario.insert_issues(1)];
    scenario.insert_issues(1);
    scenario.simulation.run_for(100 * SECOND);
    assert!(!scenario.is_first_token_reset(&tokens));
    let simulation = &mut scenario.simulation;
    let reservations = simulation.cluster.exhaust_engine_memory(Priority::Resume);
    let client = Client::resume_view(simulation, VIEW, &tokens);
    simulation.run_for(3 * SECOND);
    drop(reservations);
    assert!(client.wait_for_answer(simulation).reset_count == 0, "N682: a resume at the memory budget is reset");
}

#[test]
fn resume_from_between_two_rewinds_that_exceed_the_history() {
    let mut scenario = Scenario::start();
    let token = scenario.create_token_below_deep_rewind();
    assert!(!scenario.is_first_token_reset(&[token]));
    let token = scenario.create_token_below_deep_rewind();
    assert!(!scenario.is_first_token_reset(&[token]), "N743: a token from between two deep rewinds is reset");
}

/// The engine loads its inputs after a commit to `users`, which `has_rewind` then discards.
fn is_token_reset_after_restart(has_rewind: bool) -> bool {
    let mut scenario = Scenario::start();
    let version = scenario.get_head_version();
    let user = Operation::create_insert(Table::Users, -1, &[(Column::TeamId, 7), (Column::Name, 1)]);
    commit_operations(&mut scenario.simulation, [user]);
    restart_engine(&mut scenario.simulation, true);
    if has_rewind {
        scenario.rewind_log(version);
    }
    let token = scenario.insert_issues(1);
    scenario.insert_issues(1);
    restart_engine(&mut scenario.simulation, false);
    scenario.is_first_token_reset(&[token])
}

#[test]
fn resume_after_a_restart_from_a_base_whose_version_is_discarded() {
    assert!(!is_token_reset_after_restart(false));
    assert!(!is_token_reset_after_restart(true), "N992: after a rewind and a restart, a surviving token is reset");
}
