//! `livejoin deploy` while transactions commit.

use std::cell::Cell;
use std::collections::BTreeMap;

use futures_util::{SinkExt, StreamExt};
use livejoin_load::client::{Outcome, ResetReason};
use livejoin_progress::Version;
use serde_json::{Value, json};

use crate::support::{Cluster, History, build_insert, build_update, create_token};
use crate::{create_source, start_cluster};

const OLD_SCHEMA: &str = "
    CREATE TABLE counters (id bigint PRIMARY KEY, value bigint NOT NULL, name text, obsolete text);
    CREATE TABLE drafts (id bigint PRIMARY KEY);";
const OLD_QUERIES: &str = "
-- name: unchanged
SELECT value FROM counters;
-- name: changed
SELECT value FROM counters;
-- name: removed
SELECT obsolete FROM counters UNION ALL SELECT id::text FROM drafts;";
const NEW_SCHEMA: &str = "
    CREATE TABLE tags (id bigint PRIMARY KEY, counter_id bigint);
    CREATE TABLE counters (id bigint PRIMARY KEY, color text, value bigint NOT NULL, name text);";
/// No old query reads `name`, so engines have not stored it.
const NEW_QUERIES: &str = "
-- name: added
SELECT c.color, t.id FROM counters c JOIN tags t ON t.counter_id = c.id;
-- name: changed
SELECT value, name FROM counters;
-- name: unchanged
select VALUE /* Formatting is no change. */ from counters;";

/// Increments the counter before, during and after `action`. Returns the counter's value by version.
async fn run_under_traffic(cluster: &Cluster, action: impl Future<Output = ()>) -> BTreeMap<Version, usize> {
    let is_finished = Cell::new(false);
    let commit_increments = async {
        let (mut values, mut remaining_count) = (BTreeMap::new(), 20);
        while remaining_count > 0 {
            let value = values.len() + 1;
            values
                .insert(cluster.commit_operations([build_update("counters", 1, json!({"value": value}))]).await, value);
            remaining_count -= usize::from(is_finished.get());
        }
        values
    };
    let run_action = async {
        action.await;
        is_finished.set(true);
    };
    tokio::join!(commit_increments, run_action).0
}

/// Checks the counter at every version, and returns the resets.
fn check_history(history: &History, values: &BTreeMap<Version, usize>) -> Vec<ResetReason> {
    assert_eq!(history.error, None);
    for (version, _, rows) in &history.results {
        assert_eq!(rows[0][0], values.range(..=version).next_back().map_or(0, |(_, value)| *value), "at {version}");
    }
    let list_reset = |(_, outcome, _): &(Version, Outcome, _)| match outcome {
        Outcome::Reset(reason) => Some(*reason),
        Outcome::Resumed => panic!("the connection was closed"),
        _ => None,
    };
    history.results.iter().filter_map(list_reset).collect()
}

async fn start_counter() -> (Cluster, Version) {
    let cluster = start_cluster(&create_source(OLD_SCHEMA, OLD_QUERIES)).await;
    let row = json!({"id": 1, "value": 0, "name": "visits", "obsolete": "x"});
    let version = cluster.commit_operations([build_insert("counters", row)]).await;
    // Otherwise a first result may precede the row.
    let answer = cluster.run_query(json!({}), json!({"query": "unchanged", "minimum_version": version})).await;
    assert!(answer.ends_with(r#""rows":[[0]]}"#), "{answer}");
    (cluster, version)
}

#[tokio::test]
async fn add_change_and_remove_queries_tables_and_columns() {
    let (cluster, version) = start_counter().await;
    let mut client = cluster.connect_client(json!({}));
    let [unchanged, changed, removed] =
        ["unchanged", "changed", "removed"].map(|name| client.subscribe(name, json!({})));
    client.receive_through(version).await;
    let deploy = async {
        let output = cluster
            .deploy_with_options(
                &create_source(NEW_SCHEMA, NEW_QUERIES),
                &["--drop=counters.obsolete", "--drop=drafts", "--allow-breaking"],
            )
            .await;
        assert!(output.status.success(), "{output:?}");
    };
    let values = run_under_traffic(&cluster, deploy).await;
    client.receive_through(*values.last_key_value().unwrap().0).await;
    assert_eq!(check_history(&client.histories[&unchanged], &values), []);
    assert_eq!(check_history(&client.histories[&changed], &values), [ResetReason::QueryChanged]);
    assert_eq!(client.histories[&changed].get_rows(), &json!([[values.len(), "visits"]]));
    assert_eq!(client.histories[&removed].get_error_code(), Some("unknown_query"));

    let added = client.subscribe("added", json!({}));
    let tag = build_insert("tags", json!({"id": 5, "counter_id": 1}));
    let version = cluster.commit_operations([tag, build_update("counters", 1, json!({"color": "red"}))]).await;
    client.receive_through(version).await;
    assert_eq!(client.histories[&added].get_rows(), &json!([["red", 5]]));
    for (operation, expected_code) in [
        (build_insert("drafts", json!({"id": 1})), "unknown_table"),
        (build_update("counters", 1, json!({"obsolete": "y"})), "unknown_column"),
    ] {
        assert_eq!(cluster.submit_operations([operation]).await.unwrap_err()["code"], expected_code);
    }
}

#[tokio::test]
async fn change_nothing_on_a_bad_deploy() {
    let (cluster, version) = start_counter().await;
    let mut client = cluster.connect_client(json!({}));
    let [changed, removed] = ["changed", "removed"].map(|name| client.subscribe(name, json!({})));
    client.receive_through(version).await;
    let deploy_all = async {
        for (schema_sql, queries_sql, expected_message) in [
            (
                NEW_SCHEMA.to_owned(),
                NEW_QUERIES.replace("value, name", "value, nam"),
                "queries.sql:5:15: column \"nam\"",
            ),
            (NEW_SCHEMA.replace("color text", "color text NOT NULL"), NEW_QUERIES.to_owned(), "cannot be NOT NULL"),
            (NEW_SCHEMA.replace("name text", "name integer"), NEW_QUERIES.to_owned(), "cannot change from text"),
        ] {
            let output = cluster.deploy_application(&create_source(&schema_sql, &queries_sql)).await;
            let message = String::from_utf8_lossy(&output.stderr);
            assert!(!output.status.success() && message.contains(expected_message), "{message}");
        }
    };
    let values = run_under_traffic(&cluster, deploy_all).await;
    client.receive_through(cluster.commit_operations([build_insert("drafts", json!({"id": 7}))]).await).await;
    assert_eq!(check_history(&client.histories[&changed], &values), []);
    assert_eq!(client.histories[&changed].get_rows(), &json!([[values.len()]]));
    assert_eq!(client.histories[&removed].get_rows().as_array().unwrap().len(), 2);
}

#[tokio::test]
async fn keep_subscriptions_resumes_and_one_shot_queries_when_a_parameter_has_a_default() {
    let (cluster, version) = start_counter().await;
    let mut client = cluster.connect_client(json!({}));
    let id = client.subscribe("unchanged", json!({}));
    client.receive_through(version).await;
    let first_answer = subscribe_once(&cluster, json!({"id": 1, "query": "unchanged"})).await;
    let add_filter = |annotation: &str| {
        let statement = format!("{annotation}\nSELECT value FROM counters WHERE id = :id OR :id IS NULL");
        create_source(OLD_SCHEMA, &OLD_QUERIES.replacen("SELECT value FROM counters", &statement, 1))
    };
    let message = String::from_utf8(cluster.deploy_application(&add_filter("")).await.stderr).unwrap();
    assert!(message.contains(r#"query "unchanged" has the new parameter "id""#), "{message}");
    let output = cluster.deploy_application(&add_filter("-- default: :id = NULL")).await;
    assert!(output.status.success(), "{output:?}");

    let version = cluster.commit_operations([build_update("counters", 1, json!({"value": 1}))]).await;
    client.receive_through(version).await;
    assert_eq!((client.histories[&id].get_error_code(), client.histories[&id].get_rows()), (None, &json!([[1]])));
    let answer = cluster.run_query(json!({}), json!({"query": "unchanged", "minimum_version": version})).await;
    assert!(answer.ends_with(r#""rows":[[1]]}"#), "{answer}");
    let token = json!({"handle": first_answer["results"][0]["handle"], "version": first_answer["version"]});
    let answer = subscribe_once(&cluster, json!({"id": 1, "query": "unchanged", "resume": token})).await;
    assert_eq!(answer["results"][0]["reset"], "query_changed", "{answer}");
    assert_eq!(Vec::from_iter(answer["results"][0]["insert"].as_object().unwrap().values()), [&json!([1])]);
}

/// Returns the answer to a `subscribe` with `entry` on a new connection.
async fn subscribe_once(cluster: &Cluster, entry: Value) -> Value {
    let url = cluster.get_gateway_url().replace("http", "ws") + "/v1/live";
    let (mut socket, _) = tokio_tungstenite::connect_async(url).await.unwrap();
    let hello = json!({"type": "hello", "token": create_token(json!({}))});
    for message in [hello, json!({"type": "subscribe", "subscriptions": [entry]})] {
        socket.send(message.to_string().into()).await.unwrap();
    }
    loop {
        let message: Value = serde_json::from_slice(&socket.next().await.unwrap().unwrap().into_data()).unwrap();
        if message["type"] == "subscribed" || message["type"] == "error" {
            return message;
        }
    }
}

#[tokio::test]
async fn refuse_a_request_without_allow_breaking_only_if_it_ends_a_subscription() {
    let (cluster, version) = start_counter().await;
    let mut client = cluster.connect_client(json!({}));
    client.subscribe("changed", json!({}));
    client.receive_through(version).await;
    let rename_query = async |name: &str| {
        let body =
            json!({"schema": OLD_SCHEMA, "queries": OLD_QUERIES.replace(&format!("name: {name}"), "name: other")});
        cluster.post_to_primary("/v1/admin/deploy", body.to_string()).await
    };
    assert_eq!(rename_query("changed").await.unwrap_err()["code"], "breaking_change");
    rename_query("removed").await.unwrap();
}
