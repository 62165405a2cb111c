//! What resumes cost each other. Each poll of a node takes 25 ms on average, which replaces millions of rows.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_simulation::{Operation, Simulation, SimulationConfig, Table};
use livejoin_test_network::LinkLimits;
use serde_json::Value;

use crate::SECOND;
use crate::client::{
    Client, UserView, commit_operations, create_issue, insert_issues, restart_engine, start_single_engine,
};
use crate::heap::measure_peak_growth;

/// The time that the resumes of expensive views may add to those of cheap ones.
const ADDED_DELAY_MAX: Duration = Duration::from_secs(2);
const RESUME_DELAY_MAX: Duration = Duration::from_secs(10);
const EXPENSIVE_TOKEN_COUNT: usize = 16;
const RESUME_BYTES_MAX: usize = 8 << 20;

/// Views that other clients keep open, each with tokens of different versions.
struct Scenario {
    simulation: Simulation,
    expensive_views: Vec<(UserView, Vec<Value>)>,
    cheap_view: UserView,
    cheap_tokens: Vec<Value>,
}

impl Scenario {
    /// The users from 0 on have an expensive view each.
    fn start(expensive_view_count: i64, cheap_user_id: i64, cheap_token_count: i64) -> Self {
        let config = SimulationConfig {
            in_memory_probability: 1.0,
            resume_bytes_max: Some(RESUME_BYTES_MAX),
            ..Default::default()
        };
        let mut simulation = start_single_engine(config);
        insert_issues(&mut simulation, 1..=200, 0);
        let views = (0..expensive_view_count).map(|user_id| UserView { query: "pairs", team_id: 0, user_id });
        let clients = Vec::from_iter(views.map(|view| (view, Client::open_view(&mut simulation, view))));
        simulation.run_for(SECOND);
        (1000..).take(EXPENSIVE_TOKEN_COUNT).for_each(|id| insert_issues(&mut simulation, [id], 0));
        let cheap_view = UserView { query: "issue_count", team_id: 1, user_id: cheap_user_id };
        let cheap_client = Client::open_view(&mut simulation, cheap_view);
        simulation.run_for(SECOND);
        (2000..2000 + cheap_token_count).for_each(|id| insert_issues(&mut simulation, [id], 1));
        simulation.run_for(SECOND);
        let mut take_old_tokens =
            |client: &Client| client.take_tokens(&mut simulation).split_last().unwrap().1.to_vec();
        let expensive_views = clients.iter().map(|(view, client)| (*view, take_old_tokens(client))).collect();
        let cheap_tokens = take_old_tokens(&cheap_client);
        Self { simulation, expensive_views, cheap_view, cheap_tokens }
    }

    fn measure_cheap_resumes(&mut self) -> Duration {
        let client = Client::resume_view(&mut self.simulation, self.cheap_view, &self.cheap_tokens);
        let answer = client.wait_for_answer(&mut self.simulation);
        assert_eq!(answer.reset_count, 0);
        answer.delay
    }

    /// Resumes the cheap view alone, and then after all tokens of each expensive view.
    #[track_caller]
    fn check_added_delay(mut self, description: &str) {
        self.simulation.cluster.config.busy_duration_max = SECOND / 20;
        let initial_delay = self.measure_cheap_resumes();
        for (view, tokens) in &self.expensive_views {
            Client::resume_view(&mut self.simulation, *view, tokens);
            self.simulation.run_for(SECOND / 5);
        }
        let delay = self.measure_cheap_resumes();
        assert!(delay <= initial_delay + ADDED_DELAY_MAX, "{description}: {delay:?}, up from {initial_delay:?}");
    }
}

#[test]
fn resume_a_cheap_view_beside_the_expensive_resumes_of_another_tenant() {
    Scenario::start(1, 1, 1).check_added_delay("a resume waits for the evaluations of another tenant");
}

#[test]
fn resume_a_cheap_view_beside_the_expensive_resumes_of_six_tenants() {
    Scenario::start(6, 6, 1).check_added_delay("N1000: a resume waits for the evaluations of many other tenants");
}

#[test]
fn resume_a_cheap_view_beside_the_expensive_resumes_of_its_tenant() {
    Scenario::start(1, 0, 1).check_added_delay("N1001: a resume waits for the evaluations of its tenant");
}

#[test]
fn resume_many_cheap_views_beside_the_expensive_resumes_of_four_tenants() {
    Scenario::start(4, 4, 160).check_added_delay("N1020: a tenant resumes one view at a time");
}

#[test]
fn resume_a_cheap_view_from_before_the_history_beside_another_tenant() {
    let mut scenario = Scenario::start(1, 1, 1);
    restart_engine(&mut scenario.simulation, false);
    scenario.check_added_delay("N742: an old token waits for those of another tenant");
}

/// A real engine aborts beyond its budget, which all its clients see as a failover.
#[test]
fn resume_many_expensive_views_within_resume_bytes_max() {
    let Scenario { mut simulation, expensive_views, .. } = Scenario::start(1, 1, 1);
    let (view, tokens) = &expensive_views[0];
    let [single_bytes, total_bytes] = [&tokens[..1], tokens].map(|tokens| {
        measure_peak_growth(|| {
            let answer = Client::resume_view(&mut simulation, *view, tokens).wait_for_answer(&mut simulation);
            assert_eq!(answer.reset_count, 0);
        })
    });
    assert!(single_bytes <= RESUME_BYTES_MAX, "one resume takes {single_bytes} bytes");
    assert!(
        total_bytes <= 2 * RESUME_BYTES_MAX,
        "N961: concurrent resumes exceed their share of the memory budget: {total_bytes} bytes, {single_bytes} for one"
    );
}

/// Resumes 64 tokens with 200 changes between neighbors, while the engine's links have a delay of 0.2 s.
fn measure_resumes_across_many_changes(resume_bytes_max: usize) -> Duration {
    let config =
        SimulationConfig { in_memory_probability: 1.0, resume_bytes_max: Some(resume_bytes_max), ..Default::default() };
    let mut simulation = start_single_engine(config);
    let view = UserView { query: "issue_count", team_id: 0, user_id: 0 };
    let client = Client::open_view(&mut simulation, view);
    simulation.run_for(SECOND);
    for id in 1000..1064 {
        insert_issues(&mut simulation, 1..=100, 1);
        let deletes = (1..=100).map(|id| Operation::create_delete(Table::Issues, -id));
        commit_operations(&mut simulation, deletes.chain([create_issue(id, 0, 1)]));
    }
    let tokens = client.take_tokens(&mut simulation);
    restart_engine(&mut simulation, false);
    let engine = simulation.cluster.list_nodes(Role::Engine).start;
    let limits = LinkLimits { bytes_per_second: u32::MAX, extra_delay: Duration::from_millis(200) };
    simulation.cluster.network.limit_links(engine, limits);
    let answer = Client::resume_view(&mut simulation, view, &tokens).wait_for_answer(&mut simulation);
    assert_eq!(answer.reset_count, 0);
    answer.delay
}

#[test]
fn resume_within_10_s_across_more_changes_than_resume_bytes_max() {
    assert!(measure_resumes_across_many_changes(1 << 20) <= RESUME_DELAY_MAX);
    let delay = measure_resumes_across_many_changes(4000);
    assert!(
        delay <= RESUME_DELAY_MAX,
        "N744: resumes across more changes than resume_bytes_max take over 10 s: {delay:?}"
    );
}
