//! What large results and commits delay on a slow link.

use std::collections::VecDeque;
use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_simulation::{Operation, Simulation, SimulationConfig, Table};
use livejoin_test_network::LinkLimits;
use rand::distr::{Alphanumeric, SampleString};
use serde_json::Value;

use crate::SECOND;
use crate::client::{
    Client, UserView, commit_operations, create_issue, deploy_queries, insert_issues, start_single_engine,
};

const MEGABYTE: i64 = 1_000_000;
const LARGE_VIEW: UserView = UserView { query: "padded", team_id: 0, user_id: 0 };
const SMALL_VIEW: UserView = UserView { query: "issue_count", team_id: 0, user_id: 0 };

fn limit_links(simulation: &mut Simulation, role: Role, bytes_per_second: u32) {
    let node = simulation.cluster.list_nodes(role).start;
    simulation.cluster.network.limit_links(node, LinkLimits { bytes_per_second, extra_delay: Duration::ZERO });
}

/// `LARGE_VIEW` takes 5 s on the gateway's link, and the same query of team 1 takes 1 s.
fn start_with_large_results() -> Simulation {
    let mut simulation = start_single_engine(SimulationConfig { in_memory_probability: 1.0, ..Default::default() });
    commit_operations(&mut simulation, (1..=6).map(|id| create_issue(id, i64::from(id == 1), MEGABYTE)));
    limit_links(&mut simulation, Role::Gateway, MEGABYTE as u32);
    simulation
}

/// Gives `LARGE_VIEW` a delta of 1 MB, and `SMALL_VIEW` a small one. `index` must count the calls.
fn rewrite_large_row(simulation: &mut Simulation, index: i64) {
    let delete = Operation::create_delete(Table::Issues, -6 - index);
    commit_operations(simulation, [delete, create_issue(7 + index, 0, MEGABYTE), create_issue(1000 + index, 0, 1)]);
}

#[test]
fn deliver_in_time_while_another_tab_opens_the_same_large_view() {
    let simulation = &mut start_with_large_results();
    let client = Client::open_view(simulation, LARGE_VIEW);
    client.wait_for_answer(simulation);
    let next_client = Client::open_view(simulation, LARGE_VIEW);
    simulation.run_for(SECOND / 2);
    insert_issues(simulation, [1000], 0);
    simulation.run_for(2 * SECOND);
    let updates = client.take_results(simulation);
    assert!(!updates.is_empty(), "N541: the deltas of a view wait for the first result of its next tab");
    simulation.run_for(5 * SECOND);
    let result = &next_client.take_results(simulation)[0]["results"][0];
    assert_eq!(result["handle"], updates[0]["results"][0]["handle"]);
    assert_eq!(result["insert"].as_object().map(|rows| rows.len()), Some(6));
}

#[test]
#[should_panic(expected = "T2601: the deltas of a view wait for the answer to another tab's resume")]
fn deliver_in_time_while_another_tab_resumes_the_same_large_view() {
    let simulation = &mut start_with_large_results();
    let client = Client::open_view(simulation, LARGE_VIEW);
    simulation.run_for(10 * SECOND);
    let tokens = client.take_tokens(simulation);
    (0..5).for_each(|index| replace_large_row(simulation, 2 + index));
    simulation.run_for(10 * SECOND);
    client.take_results(simulation);
    let resuming_client = Client::resume_view(simulation, LARGE_VIEW, &tokens);
    simulation.run_for(SECOND / 2);
    insert_issues(simulation, [1000], 0);
    simulation.run_for(2 * SECOND);
    let updates = client.take_results(simulation);
    assert_eq!(resuming_client.wait_for_answer(simulation).reset_count, 0);
    assert!(!updates.is_empty(), "T2601: the deltas of a view wait for the answer to another tab's resume");
}

fn replace_large_row(simulation: &mut Simulation, id: i64) {
    commit_operations(simulation, [Operation::create_delete(Table::Issues, -id), create_issue(100 + id, 0, MEGABYTE)]);
}

#[test]
fn answer_a_large_view_whose_deltas_exceed_the_link() {
    let simulation = &mut start_with_large_results();
    let client = Client::open_view(simulation, SMALL_VIEW);
    client.wait_for_answer(simulation);
    client.add_subscriptions(simulation, 1, &[(LARGE_VIEW, &Value::Null)]);
    // The result and one merged difference take 6 s of these 30.
    let is_answered = (0..120).any(|index| {
        rewrite_large_row(simulation, index);
        simulation.run_for(SECOND / 5);
        client.take_results(simulation).iter().any(|message| message["type"] == "subscribed")
    });
    assert!(is_answered, "N651: a first result does not arrive while its deltas exceed the link");
}

#[test]
fn answer_another_tenant_after_a_first_result_with_a_burst_of_deltas() {
    let simulation = &mut start_with_large_results();
    Client::open_view(simulation, LARGE_VIEW);
    simulation.run_for(SECOND / 2);
    (0..30).for_each(|index| rewrite_large_row(simulation, index));
    let other_view = UserView { team_id: 1, user_id: 1, ..LARGE_VIEW };
    let delay = Client::open_view(simulation, other_view).wait_for_answer(simulation).delay;
    // Both results and one merged difference take 7 s.
    assert!(delay <= 10 * SECOND, "N655: the deltas behind a sent answer delay other large results: {delay:?}");
}

/// Returns the delivery time of a commit that takes `transfer_duration` on the engine's link.
fn measure_large_commit(transfer_duration: Duration) -> Duration {
    let simulation = &mut start_single_engine(SimulationConfig { in_memory_probability: 1.0, ..Default::default() });
    let initial_byte_count = simulation.get_traffic(Role::Log, Role::Engine).byte_count;
    insert_issues(simulation, 1..3000, 0);
    let client = Client::open_view(simulation, SMALL_VIEW);
    client.wait_for_answer(simulation);
    let byte_count = simulation.get_traffic(Role::Log, Role::Engine).byte_count - initial_byte_count;
    limit_links(simulation, Role::Engine, (byte_count as f64 / transfer_duration.as_secs_f64()) as u32);
    insert_issues(simulation, 3001..6000, 0);
    let committed_at = simulation.get_time();
    client.wait_for_answer(simulation);
    simulation.get_time() - committed_at
}

#[test]
fn deliver_within_2_s_a_commit_that_takes_1700_ms_on_the_link_of_the_engine() {
    assert!(measure_large_commit(SECOND) <= Duration::from_millis(1300));
    let delay = measure_large_commit(Duration::from_millis(1700));
    assert!(delay <= 2 * SECOND, "N831: a transfer of over 1.2 s is repeated: {delay:?}");
}

/// Returns the slowest delivery to a connection with a small view and `own_view_count` of three large ones.
/// Each large view belongs to another tenant, and together their deltas of `delta_bytes` exceed the gateway's link.
fn measure_small_view_beside_deltas(delta_bytes: usize, own_view_count: i64) -> Duration {
    measure_small_view_beside_views(delta_bytes, own_view_count, 1)
}

/// As `measure_small_view_beside_deltas`, but each of the other tenants has `tenant_view_count` views with such deltas.
fn measure_small_view_beside_views(delta_bytes: usize, own_view_count: i64, tenant_view_count: i64) -> Duration {
    let simulation = &mut start_single_engine(SimulationConfig { in_memory_probability: 1.0, ..Default::default() });
    // Random text, since a delta of up to 256 KiB is compressed.
    let text = Alphanumeric.sample_string(&mut simulation.cluster.network.random, delta_bytes);
    let query_sql = format!("SELECT id, '{text}' AS body FROM issues WHERE team_id = :team_id AND id <> :salt");
    deploy_queries(simulation, &format!("-- name: random_text\n{query_sql};"));
    let list_large_views =
        |count| (0..count).map(|team_id| UserView { query: "random_text", team_id, user_id: team_id + 1 });
    let other_clients = Vec::from_iter(list_large_views(3).map(|view| {
        let views = (0..tenant_view_count).map(|index| UserView { user_id: view.user_id + 10 * index, ..view });
        Client::connect(simulation, &Vec::from_iter(views.map(|view| (view, &Value::Null))))
    }));
    let views = [UserView { team_id: 3, ..SMALL_VIEW }].into_iter().chain(list_large_views(own_view_count));
    let client = Client::connect(simulation, &Vec::from_iter(views.map(|view| (view, &Value::Null))));
    client.wait_for_answer(simulation);
    limit_links(simulation, Role::Gateway, 2 * MEGABYTE as u32);
    let (mut pending_commits, mut delay_max) = (VecDeque::new(), Duration::ZERO);
    for index in 0..240 {
        let delete = (index >= 3).then(|| Operation::create_delete(Table::Issues, -(index - 2)));
        let inserts = [create_issue(index + 1, index % 3, 1), create_issue(10_000 + index, 3, 1)];
        commit_operations(simulation, delete.into_iter().chain(inserts));
        pending_commits.push_back((simulation.history.get_head().point.version, simulation.get_time()));
        other_clients.iter().for_each(|client| drop(client.take_results(simulation)));
        for message in client.take_results(simulation) {
            let version = serde_json::from_value(message["version"].clone()).unwrap();
            pending_commits.retain(|(commit_version, _)| *commit_version > version);
        }
        let oldest_age = pending_commits.front().map(|(_, committed_at)| simulation.get_time() - *committed_at);
        delay_max = delay_max.max(oldest_age.unwrap_or_default());
    }
    delay_max
}

#[test]
fn deliver_in_time_to_a_connection_with_several_busy_large_views() {
    let [single_view_delay, delay] = [1, 3].map(|view_count| measure_small_view_beside_deltas(300_000, view_count));
    assert!(single_view_delay <= 2 * SECOND, "{single_view_delay:?}");
    assert!(
        delay <= 2 * SECOND,
        "T2: the gaps of several large views leave their connection no common version: {delay:?}"
    );
}

#[test]
fn deliver_in_time_beside_medium_deltas_that_exceed_the_link() {
    let [large_delta_delay, delay] =
        [300_000, 220_000].map(|delta_bytes| measure_small_view_beside_deltas(delta_bytes, 0));
    assert!(large_delta_delay <= 2 * SECOND, "{large_delta_delay:?}");
    assert!(delay <= 2 * SECOND, "T4: deltas below 256 KiB bypass the send window, and delay other tenants: {delay:?}");
}

#[test]
fn deliver_in_time_to_a_connection_with_several_busy_views_of_medium_deltas() {
    for delta_bytes in [150_000, 200_000] {
        let delay = measure_small_view_beside_deltas(delta_bytes, 3);
        assert!(delay <= 2 * SECOND, "{delay:?} with deltas of {delta_bytes} bytes");
    }
}

#[test]
#[should_panic(expected = "T2: the wait for a common version overflows the buffer of a view")]
fn deliver_in_time_to_a_connection_whose_busy_views_fill_their_buffers() {
    let delay = measure_small_view_beside_deltas(220_000, 3);
    assert!(delay <= 2 * SECOND, "T2: the wait for a common version overflows the buffer of a view: {delay:?}");
}

#[test]
#[should_panic(expected = "T4: deltas below 2 KiB bypass the send window, and delay other tenants")]
fn deliver_in_time_beside_small_deltas_that_exceed_the_link() {
    // In both cases a commit causes 225 kB of deltas.
    let [medium_delta_delay, delay] = [(3000, 75), (1500, 150)]
        .map(|(delta_bytes, view_count)| measure_small_view_beside_views(delta_bytes, 0, view_count));
    assert!(medium_delta_delay <= 2 * SECOND, "{medium_delta_delay:?}");
    assert!(delay <= 2 * SECOND, "T4: deltas below 2 KiB bypass the send window, and delay other tenants: {delay:?}");
}
