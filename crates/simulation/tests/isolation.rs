//! What one client's requests cost other clients.

use std::time::Duration;

use livejoin_cluster::{Priority, Role};
use livejoin_gateway::ConnectionId;
use livejoin_primary::Request;
use livejoin_simulation::{Column, Operation, Process, Simulation, SimulationConfig, Table, Variant, sign_token};
use livejoin_test_network::LinkLimits;
use serde_json::{Value, json};

/// Opens a connection with one `subscribe` message, which has an entry per element of `resume_tokens`.
fn subscribe_to_board(simulation: &mut Simulation, resume_tokens: impl Iterator<Item = Value>) -> ConnectionId {
    let create_request = |(id, resume)| json!({"id": id, "query": "board", "params": {"team_id": 0}, "resume": resume});
    open_subscriptions(simulation, 1, resume_tokens.enumerate().map(create_request).collect())
}

fn open_subscriptions(simulation: &mut Simulation, user_id: i64, subscriptions: Vec<Value>) -> ConnectionId {
    let node = simulation.cluster.choose_node(Role::Gateway);
    let Some((Process::Gateway(gateway), endpoint)) = simulation.cluster.access_process(node) else { unreachable!() };
    let id = gateway.open_connection(&endpoint).unwrap();
    let hello = json!({"type": "hello", "token": sign_token(user_id)});
    for message in [hello, json!({"type": "subscribe", "subscriptions": subscriptions})] {
        gateway.handle_client_message(&endpoint, id, &message.to_string());
    }
    id
}

/// Returns the newest message that is no report of staleness.
fn wait_for_message(simulation: &mut Simulation, id: ConnectionId) -> Value {
    let (node, mut message) = (simulation.cluster.choose_node(Role::Gateway), None);
    simulation.run_until_satisfied(|simulation| {
        let Some((Process::Gateway(gateway), _)) = simulation.cluster.access_process(node) else { unreachable!() };
        let messages = &mut gateway.get_transport_mut().get_socket_mut(id).messages;
        message = std::iter::from_fn(|| messages.pop())
            .map(|text| serde_json::from_slice::<Value>(&text).unwrap())
            .find(|message| message["type"] != "stale" && message["type"] != "current");
        message.is_none().then(|| "no message has arrived".to_owned())
    });
    message.unwrap()
}

#[test]
fn answer_a_first_result_soon_behind_resumes_from_versions_that_do_not_exist() {
    let mut simulation = Simulation::new(SimulationConfig { gateway_count: 1, ..SimulationConfig::default() }, 1);
    simulation.wait_until_ready();
    let first = subscribe_to_board(&mut simulation, [Value::Null].into_iter());
    let handle = wait_for_message(&mut simulation, first)["results"][0]["handle"].take();

    // Each of these fetches occupies the gateway's link until the log has confirmed that it lacks the version.
    let create_token = |index| json!({"handle": handle, "version": [1, 1_000_000 + index]});
    let resuming: Vec<_> =
        (0..10).map(|it| subscribe_to_board(&mut simulation, (100 * it..100 * (it + 1)).map(create_token))).collect();
    let (start, other) = (simulation.get_time(), subscribe_to_board(&mut simulation, [Value::Null].into_iter()));
    assert_eq!(wait_for_message(&mut simulation, other)["type"], "subscribed");
    let delay = simulation.get_time() - start;
    assert!(delay <= Duration::from_millis(400), "the first result took {delay:?}");
    for id in resuming {
        assert_eq!(wait_for_message(&mut simulation, id)["results"][99]["reset"], "unknown_history");
    }
}

#[test]
fn reset_a_resume_from_before_the_first_timeline() {
    let config = SimulationConfig { gateway_count: 1, history_bytes_max: 0, ..SimulationConfig::default() };
    let mut simulation = Simulation::new(config, 1);
    simulation.wait_until_ready();
    let first = subscribe_to_board(&mut simulation, [Value::Null].into_iter());
    let handle = wait_for_message(&mut simulation, first)["results"][0]["handle"].take();
    simulation.writers.is_generating = true;
    simulation.run_for(Duration::from_secs(3));
    simulation.verify_convergence();

    let resuming = subscribe_to_board(&mut simulation, [json!({"handle": handle, "version": [0, 1]})].into_iter());
    assert_eq!(wait_for_message(&mut simulation, resuming)["results"][0]["reset"], "unknown_history");
}

#[test]
fn answer_another_tenant_within_2_s_behind_a_backlog_of_results_on_a_slow_link() {
    const VIEW_COUNT: i64 = 100;
    let config = SimulationConfig {
        gateway_count: 1,
        engine_count: 1,
        tab_count: 0,
        slice_rows_max: Some(64),
        in_memory_probability: 1.0,
        ..SimulationConfig::default()
    };
    let mut simulation = Simulation::new(config, 1);
    simulation.wait_until_ready();
    let create_issue = |id: i64| {
        Operation::create_insert(Table::Issues, -id, &[(Column::TeamId, 1), (Column::Priority, id % VIEW_COUNT)])
    };
    simulation.writers.add_transaction(&mut simulation.history, (1..=30 * VIEW_COUNT).map(create_issue).collect());
    simulation.verify_convergence();
    let gateway = simulation.cluster.choose_node(Role::Gateway);
    let limits = LinkLimits { bytes_per_second: 10_000, extra_delay: Duration::ZERO };
    simulation.cluster.network.limit_links(gateway, limits);

    let create_request = |id| json!({"id": id, "query": "triage", "params": {"priority": id}});
    let backlogged = open_subscriptions(&mut simulation, 2, (0..VIEW_COUNT).map(create_request).collect());
    simulation.run_for(Duration::from_secs(1));
    let (start, other) = (simulation.get_time(), subscribe_to_board(&mut simulation, [Value::Null].into_iter()));
    assert_eq!(wait_for_message(&mut simulation, other)["type"], "subscribed");
    let delay = simulation.get_time() - start;
    assert!(delay <= Duration::from_secs(2), "the first result took {delay:?}");
    let message = wait_for_message(&mut simulation, backlogged);
    assert_eq!(message["results"].as_array().map(Vec::len), Some(VIEW_COUNT as usize), "{message}");
}

#[test]
fn answer_a_result_of_many_small_rows_while_large_results_are_unsent() {
    let config = SimulationConfig {
        gateway_count: 1,
        engine_count: 1,
        tab_count: 0,
        slice_rows_max: Some(64),
        ..SimulationConfig::default()
    };
    let mut simulation = Simulation::new(config, 1);
    simulation.wait_until_ready();
    simulation.writers.send_control_request(&mut simulation.cluster, || {
        let mut source = Variant::default().create_source(4);
        source.queries_sql += "\n-- name: padded\nSELECT id, repeat('x', :length) FROM issues WHERE team_id = 1;";
        Request::Deploy { source, allowed_drops: Vec::new(), allow_breaking: true }
    });
    let create_issue = |id| Operation::create_insert(Table::Issues, id, &[(Column::TeamId, 1), (Column::Priority, 1)]);
    simulation.writers.add_transaction(&mut simulation.history, (-20..0).map(create_issue).collect());
    simulation.verify_convergence();
    let gateway = simulation.cluster.choose_node(Role::Gateway);
    let limits = LinkLimits { bytes_per_second: 400_000, extra_delay: Duration::ZERO };
    simulation.cluster.network.limit_links(gateway, limits);

    let create_requests = |length| vec![json!({"id": 0, "query": "padded", "params": {"length": length}})];
    // Rows of this length are not compressed.
    open_subscriptions(&mut simulation, 2, create_requests(400_000));
    simulation.run_for(Duration::from_secs(1));
    let (start, other) = (simulation.get_time(), open_subscriptions(&mut simulation, 1, create_requests(1)));
    assert_eq!(wait_for_message(&mut simulation, other)["type"], "subscribed");
    let delay = simulation.get_time() - start;
    assert!(delay <= Duration::from_secs(2), "the first result took {delay:?}");
}

#[test]
fn refuse_a_resume_at_the_memory_budget_within_five_seconds() {
    let config = SimulationConfig { gateway_count: 1, tab_count: 0, ..SimulationConfig::default() };
    let mut simulation = Simulation::new(config, 1);
    simulation.wait_until_ready();
    let first = subscribe_to_board(&mut simulation, [Value::Null].into_iter());
    let answer = wait_for_message(&mut simulation, first);
    let _reservations = simulation.cluster.exhaust_engine_memory(Priority::Resume);
    let resume = json!({"handle": answer["results"][0]["handle"], "version": answer["version"]});
    let request = json!({"id": 0, "query": "board", "params": {"team_id": 1}, "resume": resume});
    let (start, client) = (simulation.get_time(), open_subscriptions(&mut simulation, 1, vec![request]));
    let error = wait_for_message(&mut simulation, client);
    assert_eq!((&error["id"], &error["code"]), (&json!(0), &json!("unavailable")), "{error}");
    assert!(simulation.get_time() - start <= Duration::from_secs(5));
}

#[test]
fn refuse_more_views_than_a_gateway_has_in_flight_within_five_seconds() {
    let config = SimulationConfig { gateway_count: 1, tab_count: 0, ..SimulationConfig::default() };
    let mut simulation = Simulation::new(config, 1);
    simulation.wait_until_ready();
    let _reservations = simulation.cluster.exhaust_engine_memory(Priority::FirstResult);
    let create_request = |id| json!({"id": id, "query": "board", "params": {"team_id": id}});
    let (start, client) =
        (simulation.get_time(), open_subscriptions(&mut simulation, 1, (0..250).map(create_request).collect()));
    assert_eq!(wait_for_message(&mut simulation, client)["code"], "unavailable");
    let delay = simulation.get_time() - start;
    assert!(delay <= Duration::from_secs(5), "the refusals took {delay:?}");
}

#[test]
fn queue_and_then_refuse_new_views_at_the_memory_budget() {
    let config = SimulationConfig { gateway_count: 1, tab_count: 0, ..SimulationConfig::default() };
    let mut simulation = Simulation::new(config, 1);
    simulation.wait_until_ready();
    let reservations = simulation.cluster.exhaust_engine_memory(Priority::FirstResult);
    let refused = subscribe_to_board(&mut simulation, [Value::Null].into_iter());
    let error = wait_for_message(&mut simulation, refused);
    assert_eq!((&error["id"], &error["code"]), (&json!(0), &json!("unavailable")), "{error}");

    let queued = subscribe_to_board(&mut simulation, [Value::Null].into_iter());
    simulation.run_for(Duration::from_secs(2));
    drop(reservations);
    assert_eq!(wait_for_message(&mut simulation, queued)["type"], "subscribed");
}
