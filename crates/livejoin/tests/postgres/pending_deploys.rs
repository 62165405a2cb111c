//! Deploys that wait for an open transaction.

use std::time::{Duration, Instant};

use serde_json::json;

use crate::cluster::{ADMIN_TOKEN, block_on, create_command, create_http_client, write_query};
use crate::recorder::Recorder;
use crate::script::Script;

const SCHEMA: &str = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, title text);
    INSERT INTO items VALUES (1, 1);";
const QUERY: &str = "SELECT count(*) AS row_count FROM items";

/// Opens a write transaction, for which a copy waits. Then posts a deploy that replaces all queries except `result` by one
/// that reads a further column. Calls `while_pending` once its copy has started, and returns the deploy's HTTP status.
fn deploy_beside_open_transaction<T>(script: &Script, while_pending: impl FnOnce() -> T) -> (u16, T) {
    let mut client = script.database.server.connect();
    client.batch_execute("BEGIN; INSERT INTO items VALUES (2, 1)").unwrap();
    let source = script.cluster.wait_for_source("streaming");
    let body = json!({
        "queries": format!("-- name: result\n{QUERY};\n-- name: titles\nSELECT title FROM items;"),
        "configuration": script.cluster.read_file("livejoin.toml"),
    });
    let url = format!("{}/v1/admin/deploy", source["http_url"].as_str().unwrap());
    let deploy = std::thread::spawn(move || {
        let request = create_http_client().post(url).bearer_auth(ADMIN_TOKEN).json(&body);
        block_on(async { request.timeout(Duration::from_secs(120)).send().await.unwrap().status().as_u16() })
    });
    script.cluster.wait_for_log_message("the copy of a table waits for a transaction");
    let result = while_pending();
    assert!(!deploy.is_finished(), "the deploy has not waited");
    client.batch_execute("COMMIT").unwrap();
    (deploy.join().unwrap(), result)
}

#[test]
fn report_a_deploy_that_waits_for_an_open_transaction() {
    let script = Script::start(SCHEMA, QUERY, &[]);
    let has_notice =
        || {
            let output = create_command(&script.cluster.get_path("")).args(["status", "--json"]).output().unwrap();
            let status: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
            status["problems"].as_array().unwrap().iter().any(|problem| {
                problem["severity"] == "notice" && problem["message"].as_str().unwrap().contains("items")
            })
        };
    let (status, is_reported) = deploy_beside_open_transaction(&script, || {
        let deadline = Instant::now() + Duration::from_secs(3);
        std::iter::repeat_with(has_notice)
            .take_while(|is_found| *is_found || Instant::now() < deadline)
            .any(|is_found| is_found)
    });
    assert_eq!(status, 200);
    assert!(is_reported, "TOOL19: status has no notice of a deploy that waits for an open transaction");
}

#[test]
fn keep_a_query_that_gets_a_subscription_while_its_removal_is_pending() {
    let script = Script::start(SCHEMA, QUERY, &[]);
    let directory = script.cluster.get_path("");
    write_query(&directory, &format!("{QUERY};\n-- name: removed\nSELECT id FROM items"));
    assert!(create_command(&directory).args(["deploy", "--app=."]).status().unwrap().success());
    let (status, _recorder) = deploy_beside_open_transaction(&script, || {
        let recorder = Recorder::start_for_query(&script.cluster, "removed");
        recorder.expect_refusal();
        recorder
    });
    assert_ne!(
        status, 200,
        "T203: a deploy without allow_breaking removes a query that was subscribed during its copy"
    );
}
