//! An engine with a small memory pool, which counts the heap that the simulation has gained since the engine's start.

use std::time::Duration;

use livejoin_cluster::MemoryPool;
use livejoin_simulation::{Simulation, SimulationConfig};
use serde_json::{Value, json};

use crate::SECOND;
use crate::client::{Client, UserView, insert_issues, restart_engine, start_single_engine};
use crate::heap::{get_heap_growth, reset_heap_growth};

const LARGE_VIEW: UserView = UserView { query: "pairs", team_id: 0, user_id: 0 };
const REFUSAL_DELAY_MAX: Duration = Duration::from_secs(5);

fn start_with_issues(issue_count: i64) -> Simulation {
    let mut simulation = start_single_engine(SimulationConfig { in_memory_probability: 0.0, ..Default::default() });
    insert_issues(&mut simulation, 1..=issue_count, 0);
    simulation
}

fn restart_with_budget(simulation: &mut Simulation, budget_bytes: usize) {
    simulation.cluster.config.engine_memory_pool = Some(MemoryPool::new(budget_bytes, get_heap_growth));
    reset_heap_growth();
    restart_engine(simulation, false);
    reset_heap_growth();
}

/// Each `salt` gives another view like `LARGE_VIEW`.
fn open_salted_view(simulation: &mut Simulation, user_id: i64, salt: i64) -> Client {
    let client = Client::connect_user(simulation, user_id);
    client.add_subscriptions(simulation, 0, &[(UserView { user_id: salt, ..LARGE_VIEW }, &Value::Null)]);
    client
}

/// Returns whether a resume of `LARGE_VIEW` is reset, if the budget is `budget_percent` of the view's own memory.
fn is_resume_reset(budget_percent: usize) -> bool {
    let simulation = &mut start_with_issues(200);
    reset_heap_growth();
    let client = Client::open_view(simulation, LARGE_VIEW);
    simulation.run_for(SECOND);
    let (view_bytes, tokens) = (get_heap_growth(), client.take_tokens(simulation));
    insert_issues(simulation, [1000], 0);
    client.send_message(simulation, json!({"type": "unsubscribe", "ids": [0]}));
    simulation.run_for(SECOND);
    client.take_messages(simulation);
    restart_with_budget(simulation, view_bytes / 100 * budget_percent);
    Client::open_view(simulation, LARGE_VIEW).wait_for_answer(simulation);
    let client = Client::resume_view(simulation, LARGE_VIEW, &tokens);
    simulation.run_for(REFUSAL_DELAY_MAX);
    let messages = client.take_messages_and_errors(simulation);
    messages.iter().any(|message| message["results"][0]["reset"] == "expired")
}

#[test]
#[should_panic(expected = "U19: a resume whose past result does not fit beside its view is reset")]
fn keep_the_token_of_a_resume_whose_past_result_fills_the_pool() {
    assert!(!is_resume_reset(600));
    assert!(!is_resume_reset(240), "U19: a resume whose past result does not fit beside its view is reset");
}

/// Opens 32 large views of `tenant_count` tenants, of which about 20 fit. Returns the time until the last refusal.
fn measure_last_refusal(tenant_count: i64, row_duration: Duration) -> Duration {
    let simulation = &mut start_with_issues(120);
    restart_with_budget(simulation, 24 << 20);
    simulation.cluster.config.engine_row_duration = row_duration;
    let mut clients = Vec::from_iter((0..32).map(|salt| open_salted_view(simulation, salt % tenant_count, salt)));
    let (mut delay, mut refusal_delay) = (Duration::ZERO, None);
    while !clients.is_empty() {
        assert!(delay < 60 * SECOND, "{} views have neither a result nor a refusal", clients.len());
        simulation.run_for(SECOND / 10);
        delay += SECOND / 10;
        clients.retain(|client| {
            let messages = client.take_messages_and_errors(simulation);
            let is_refused = messages.iter().any(is_refusal);
            refusal_delay = is_refused.then_some(delay).or(refusal_delay);
            !is_refused && messages.iter().all(|message| message["results"][0].is_null())
        });
    }
    refusal_delay.expect("the views exceed the pool")
}

fn is_refusal(message: &Value) -> bool {
    message.to_string().contains("memory budget")
}

#[test]
#[should_panic(expected = "T601: the refusals of a burst wait for its admitted views")]
fn refuse_within_5_s_the_views_of_a_burst_that_do_not_fit() {
    let [initial_delay, delay] = [Duration::ZERO, Duration::from_micros(20)].map(|it| measure_last_refusal(1, it));
    assert!(initial_delay <= REFUSAL_DELAY_MAX, "{initial_delay:?}");
    assert!(delay <= REFUSAL_DELAY_MAX, "T601: the refusals of a burst wait for its admitted views: {delay:?}");
}

#[test]
#[should_panic(expected = "T601: the large views of many tenants are refused one at a time")]
fn refuse_within_5_s_the_views_of_many_tenants_that_do_not_fit() {
    let delay = measure_last_refusal(32, Duration::ZERO);
    assert!(delay <= REFUSAL_DELAY_MAX, "T601: the large views of many tenants are refused one at a time: {delay:?}");
}
