//! Bad requests, limits, token lifetime and one-shot queries.

use expect_test::expect;
use livejoin_gateway::{GatewayConfig, Termination};
use livejoin_progress::Version;
use livejoin_protocol::client::{ClientMessage, QueryRequest};
use livejoin_protocol::view::ResetReason;
use serde_json::json;

use crate::harness::{Cluster, QUERIES, Table, UpstreamScenario, sign_token};

#[track_caller]
fn assert_closed(cluster: &Cluster, client: usize, expected_code: &str) {
    assert_eq!(cluster.clients[client].errors.last(), Some(&(None, expected_code.to_owned())));
    assert!(matches!(cluster.clients[client].termination, Some(Termination::Error(_))));
}

#[test]
fn close_the_connection_after_an_invalid_message() {
    let mut cluster = Cluster::start();
    let oversized = format!(r#"{{"type":"future","padding":"{}"}}"#, "x".repeat(256 << 10));
    for (text, expected_code) in [
        ("", "invalid_message"),
        ("[]", "invalid_message"),
        (&"[".repeat(100_000), "invalid_message"),
        (r#"{"type":"sync","version":[1,-1]}"#, "invalid_message"),
        (r#"{"type":"subscribe","subscriptions":[{"id":1,"query":"my_items"}]}"#, "invalid_message"),
        (r#"{"type":"hello","token":""}"#, "invalid_message"),
        (r#"{"type":"refresh","token":"a.b.c"}"#, "unauthorized"),
        (&oversized, "message_too_large"),
    ] {
        let client = cluster.add_client(&[("items", 0)]);
        cluster.send_text(client, text);
        assert_closed(&cluster, client, expected_code);
    }
    cluster.run_for_ms(2);
    assert_eq!(cluster.count_views(cluster.find_engine(0)), 0);
}

#[test]
fn require_hello_first_and_in_time() {
    let mut cluster = Cluster::start();
    let (early, silent) = (cluster.open_client(), cluster.open_client());
    cluster.send_message(early, ClientMessage::Sync { version: Version::INITIAL });
    assert_closed(&cluster, early, "unauthorized");
    cluster.run_for_ms(11_100);
    assert_closed(&cluster, silent, "unavailable");
}

#[test]
fn end_only_the_invalid_entries_of_a_subscribe() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 0)]);
    let subscriptions = json!([
        {"id": 2, "query": "itmes"},
        {"id": 3, "query": "items"},
        {"id": 4, "query": "items", "params": [1]},
        {"id": 5, "query": "items", "params": {"list_id": "1 OR 1=1"}},
        {"id": 6, "query": "my_items", "params": {"jwt_list_id": 1}},
    ]);
    cluster.send_text(client, &json!({"type": "subscribe", "subscriptions": subscriptions}).to_string());
    let codes: Vec<&str> = cluster.clients[client].errors.iter().map(|(_, code)| code.as_str()).collect();
    assert_eq!(codes, ["unknown_query", "invalid_params", "invalid_params", "invalid_params", "invalid_params"]);
    cluster.commit_change(0);
    cluster.run_for_ms(1);
    cluster.assert_current(client);
}

#[test]
fn enforce_the_limits_on_subscriptions_requests_and_connections() {
    let config = GatewayConfig { max_connections: 1, max_subscriptions: 2, max_request_rate: 10, ..Default::default() };
    let mut cluster = Cluster::start_with_config(config);
    let client = cluster.add_client(&[("items", 0), ("items", 1), ("items", 2)]);
    assert_eq!(cluster.clients[client].errors, [(Some(3), "too_many_subscriptions".to_owned())]);
    assert_eq!(cluster.gateway.check_admission().unwrap_err().code, "unavailable");
    for _ in 0..100 {
        cluster.send_text(client, r#"{"type":"future"}"#);
        cluster.run_for_ms(110);
    }
    cluster.assert_current(client);
    (0..51).for_each(|_| cluster.send_text(client, r#"{"type":"future"}"#));
    assert_closed(&cluster, client, "rate_limited");
    assert_eq!(cluster.gateway.check_admission(), Ok(()));
}

#[test]
fn close_the_oldest_connection_without_hello_to_admit_a_new_one() {
    let mut cluster = Cluster::start_with_config(GatewayConfig { max_connections: 8, ..Default::default() });
    let first_client = cluster.add_client(&[("items", 0)]);
    let anonymous_clients: Vec<usize> = (0..20).map(|_| cluster.open_client()).collect();
    let second_client = cluster.add_client(&[("items", 0)]);
    cluster.commit_change(0);
    cluster.run_for_ms(10);
    [first_client, second_client].into_iter().for_each(|client| cluster.assert_current(client));
    let (closed_clients, open_clients) = anonymous_clients.split_at(14);
    closed_clients.iter().for_each(|&client| assert_closed(&cluster, client, "unavailable"));
    assert!(open_clients.iter().all(|&client| cluster.clients[client].termination.is_none()));
}

#[test]
fn disconnect_on_expiry_unless_the_token_is_refreshed() {
    let mut cluster = Cluster::start();
    let [busy, idle, refreshed] = [0, 1, 0].map(|list_id| cluster.add_client(&[("items", list_id)]));
    let refresh_token = |cluster: &mut Cluster, client: usize, expiry_s: u64| {
        cluster.send_message(client, ClientMessage::Refresh { token: sign_token(json!({"exp": expiry_s})) });
    };
    [busy, idle, refreshed].into_iter().for_each(|client| refresh_token(&mut cluster, client, 2));
    cluster.run_for_ms(1900);
    refresh_token(&mut cluster, refreshed, 100);
    cluster.run_for_ms(2000 - cluster.network.elapsed.as_millis() as u64);
    cluster.take_transcript(busy);
    cluster.commit_change(0);
    cluster.run_for_ms(1100);
    expect![[r#"
        {"type":"error","code":"unauthorized","message":"the token expired at Unix time 2"}
    "#]]
    .assert_eq(&cluster.take_transcript(busy));
    assert_closed(&cluster, idle, "unauthorized");
    cluster.assert_current(refreshed);
}

#[test]
fn bind_subscriptions_again_when_claims_change() {
    let mut cluster = Cluster::start();
    cluster.commit_change(1);
    let client = cluster.add_client(&[("my_items", 0), ("items", 0)]);
    cluster.clients[client].subscriptions.get_mut(&1).unwrap().list_id = 1;
    cluster.send_message(client, ClientMessage::Refresh { token: sign_token(json!({"exp": 100, "list_id": 1})) });
    cluster.run_for_ms(10);
    assert_eq!(cluster.clients[client].resets, [ResetReason::QueryChanged]);
    cluster.send_message(client, ClientMessage::Refresh { token: sign_token(json!({"exp": 100})) });
    assert_eq!(cluster.clients[client].errors, [(Some(1), "invalid_params".to_owned())]);
}

#[test]
fn answer_one_shot_queries() {
    let mut cluster = Cluster::start();
    cluster.commit_rows(Table::Items, 0, &[(2, [20, 21]), (1, [10, 11])]);
    let mut run_query = |query: &str, position: u64, act: &dyn Fn(&mut Cluster)| {
        let minimum_version = Some(Version::new(1, position));
        let request = QueryRequest {
            query: query.to_owned(),
            params: json!({"list_id": 0}).into(),
            minimum_version,
            previous: None,
        };
        let token = sign_token(json!({"exp": 100}));
        let id = cluster.call_gateway(|gateway, network| gateway.start_query(network, &token, request)).unwrap();
        cluster.run_for_ms(5);
        act(&mut cluster);
        cluster.run_for_ms(5);
        match cluster.gateway.get_transport_mut().terminations.remove(&id).unwrap() {
            Termination::Answered(body) => String::from_utf8(body.into()).unwrap(),
            Termination::Error(error) => error.to_string(),
            Termination::Reconnect(cause) => cause.to_owned(),
        }
    };
    let outcomes = [
        run_query("items", 0, &|_| {}),
        run_query("items", 15, &|cluster| _ = cluster.commit_rows(Table::Items, 0, &[(3, [30, 31]), (2, [20, 22])])),
        run_query("private_items", 0, &|_| {}),
        run_query("items", 1000, &|cluster| cluster.run_for_ms(31_000)),
        run_query("new_items", 30, &|cluster| {
            _ = cluster.log.deploy_queries(&QUERIES.replace("name: items\n", "name: new_items\n"))
        }),
        run_query("own_rows", 40, &|cluster| _ = cluster.commit_change(0)),
        run_query("new_items", 1000, &|cluster| _ = cluster.log.rewind_to(40)),
    ];
    expect![[r#"
        {"version":[1,10],"log_tag":1,"age_ms":5,"handle":"AAAAAZv_TQ2kjBV4vjiDxA","columns":[{"name":"ti\"tle","type":"text"},{"name":"rank","type":"integer"}],"rows":[[20,21],[10,11]]}
        {"version":[1,20],"log_tag":1,"age_ms":19,"handle":"AAAAAZv_TQ2x88W-UVeX7A","columns":[{"name":"ti\"tle","type":"text"},{"name":"rank","type":"integer"}],"rows":[[30,31],[20,22]]}
        forbidden: the guard of query "private_items" returns no row
        unavailable: the result was not available within 30s
        {"version":[1,30],"log_tag":1,"age_ms":51,"handle":"AAAAAdsws7tnk0tYFj4ImA","columns":[{"name":"ti\"tle","type":"text"},{"name":"rank","type":"integer"}],"rows":[[30,31],[20,22]]}
        unknown_query: query "own_rows" is not defined
        rewound: a rewind discarded version [1, 1000]
    "#]].assert_eq(&(outcomes.join("\n") + "\n"));
}

#[test]
fn end_or_reset_only_the_malformed_entries_of_a_subscribe() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 0)]);
    for (members, expected_code) in [
        (r#""params":{}"#, "unknown_query"),
        (r#""query":7"#, "unknown_query"),
        (r#""query":"items\ud83d""#, "unknown_query"),
        (r#""query":"items","params":{"list_id":"\ud83d"}"#, "invalid_params"),
        (r#""query":"items","params":{"\ude80":1}"#, "invalid_params"),
    ] {
        cluster.send_text(client, &format!(r#"{{"type":"subscribe","subscriptions":[{{"id":2,{members}}}]}}"#));
        assert_eq!(cluster.clients[client].errors.pop(), Some((Some(2), expected_code.to_owned())), "{members}");
    }
    let handle = cluster.clients[client].subscriptions[&1].resume.clone().unwrap().handle;
    for token in [
        json!("text").to_string(),
        json!({"handle": handle}).to_string(),
        json!({"handle": handle, "version": [1, -1]}).to_string(),
        r#"{"handle":"\ud83d","version":[1,0]}"#.to_owned(),
    ] {
        cluster.send_message(client, ClientMessage::Unsubscribe { ids: vec![1] });
        cluster.clients[client].subscriptions.get_mut(&1).unwrap().is_active = false;
        let entry = format!(r#"{{"id":1,"query":"items","params":{{"list_id":0}},"resume":{token}}}"#);
        cluster.send_text(client, &format!(r#"{{"type":"subscribe","subscriptions":[{entry}]}}"#));
        cluster.run_for_ms(5);
        assert_eq!(cluster.clients[client].resets.pop(), Some(ResetReason::UnknownHistory), "{token}");
    }
}

#[test]
fn bind_a_resume_to_the_application_of_its_version() {
    let [mut current, mut delayed] = [(); 2].map(|()| {
        let mut cluster = Cluster::start();
        cluster.log.deploy_queries(&QUERIES.replace("name: items\n", "name: old_items\n"));
        cluster.run_for_ms(5);
        cluster.log.deploy_queries(QUERIES);
        cluster
    });
    current.run_for_ms(5);
    let client = current.add_client(&[("items", 0), ("items", 1), ("my_items", 0), ("items", 2)]);
    delayed.engines.iter_mut().for_each(|engine| engine.is_cut_off = true);
    current.disconnect_client(client);
    delayed.clients = current.clients;
    delayed.clients[client].subscriptions.get_mut(&4).unwrap().query_name = "undefined";
    delayed.take_transcript(client);
    delayed.connect_client(client);
    delayed.run_for_ms(300);
    delayed.unsubscribe_view(client, 2);
    delayed.engines.iter_mut().for_each(|engine| engine.is_cut_off = false);
    delayed.run_for_ms(10);
    assert_eq!(delayed.clients[client].errors, [(Some(4), "unknown_query".to_owned())]);
    assert_eq!(delayed.clients[client].resets, []);
    assert_eq!(delayed.take_transcript(client).matches("subscribed").count(), 1);
    delayed.assert_current(client);
}

#[test]
fn keep_a_resume_through_the_deploys_below_its_version() {
    for is_suspended in [false, true] {
        let deploy_step = |cluster: &mut Cluster, step_index| match step_index {
            0 => cluster.log.set_waiting_table(is_suspended.then_some(Table::Items)),
            1 => cluster.log.deploy_queries(&QUERIES.replace("name: items\n", "name: old_items\n")),
            2 => cluster.log.deploy_queries(QUERIES),
            _ => cluster.log.set_waiting_table(None),
        };
        let [mut current, mut delayed] = [(); 2].map(|()| Cluster::start());
        (0..4).for_each(|step_index| _ = deploy_step(&mut current, step_index));
        current.run_for_ms(5);
        let client = current.add_suspending_client(&[("items", 0)]);
        current.disconnect_client(client);
        delayed.clients = current.clients;
        (0..4).for_each(|step_index| _ = deploy_step(&mut delayed, step_index));
        delayed.engines.iter_mut().for_each(|engine| engine.is_cut_off = true);
        delayed.connect_client(client);
        for _ in 0..4 {
            delayed.run_for_ms(50);
            delayed.engines.iter_mut().for_each(|engine| engine.record_index += 1);
        }
        delayed.engines.iter_mut().for_each(|engine| engine.is_cut_off = false);
        delayed.run_for_ms(1500);
        assert_eq!(delayed.clients[client].errors, [], "is_suspended = {is_suspended}");
        assert_eq!(delayed.clients[client].suspensions.len(), usize::from(is_suspended));
        assert_eq!(delayed.clients[client].resets, []);
        delayed.assert_current(client);
    }
}

#[test]
fn pace_the_one_shot_queries_and_connections_of_one_subject() {
    let mut cluster = Cluster::start_with_config(GatewayConfig { max_request_rate: 2, ..Default::default() });
    let token = sign_token(json!({"exp": 3600, "list_id": 0}));
    let start_query = |cluster: &mut Cluster| {
        let request = serde_json::from_str(r#"{"query":"my_items"}"#).unwrap();
        cluster.call_gateway(|gateway, network| gateway.start_query(network, &token, request))
    };
    (0..99).for_each(|_| _ = start_query(&mut cluster).unwrap());
    let client = cluster.add_client(&[("items", 0)]);
    assert_eq!(start_query(&mut cluster).unwrap_err().code, "rate_limited");
    assert_eq!(cluster.gateway.get_transport().terminations.len(), 50);
    assert!(cluster.run_query("items", 0).is_ok(), "another subject is not delayed");
    cluster.run_for_ms(2000);
    assert_eq!(cluster.gateway.get_transport().terminations.len(), 70);
    assert_eq!(cluster.clients[client].version, None);
    cluster.run_for_ms(3000);
    assert_eq!(cluster.gateway.get_transport().terminations.len(), 99);
    cluster.assert_current(client);
}

#[test]
fn send_no_fetch_for_a_token_above_the_log_while_no_writer_is_active() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 0)]);
    cluster.disconnect_client(client);
    cluster.clients[client].subscriptions.get_mut(&1).unwrap().resume.as_mut().unwrap().version.position += 10;
    cluster.upstream = UpstreamScenario::NoWriter;
    cluster.connect_client(client);
    cluster.run_for_ms(4000);
    assert!(cluster.network.links.values().all(|link| link.fetches.is_empty()));
    cluster.commit_change(1);
    cluster.run_for_ms(10);
    assert_eq!(cluster.clients[client].errors, []);
    cluster.assert_current(client);
}
