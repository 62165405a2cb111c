//! Values on the wire, run-time errors, and columns that are not stored.

use serde_json::{Value, json};

use crate::support::{build_insert, build_update};
use crate::{create_source, start_cluster};

#[tokio::test]
async fn send_every_digit_and_one_timestamp_form_in_first_results_updates_and_queries() {
    let schema_sql = "CREATE TABLE events (id bigint PRIMARY KEY, parent_id bigint, amount numeric, at timestamptz)";
    let queries_sql = "-- name: event
        SELECT id, amount, at, ARRAY[parent_id] AS ids, jsonb_build_array(parent_id, parent_id::text) AS nested
        FROM events WHERE id = :id";
    let cluster = start_cluster(&create_source(schema_sql, queries_sql)).await;
    let (id, amount) = ("9007199254740993", "12345678901234567890.10");
    let expected_rows = json!([[id, amount, "2024-02-29T21:30:00.25+00:00", [id], [9007199254740993_i64, id]]]);
    let mut clients = [(); 2].map(|()| cluster.connect_client(json!({})));
    let ids = clients.each_mut().map(|client| client.subscribe("event", json!({"id": id})));
    clients[0].receive_through(cluster.commit_operations([build_insert("events", json!({"id": id}))]).await).await;
    let set = json!({"parent_id": id, "amount": amount, "at": "2024-02-29 23:30:00.250+02"});
    let update = json!({"op": "update", "table": "events", "key": {"id": id}, "set": set});
    let version = cluster.commit_operations([update]).await;
    for (client, id) in clients.iter_mut().zip(ids) {
        client.receive_through(version).await;
        assert_eq!(client.histories[&id].get_rows(), &expected_rows);
    }
    let answer = cluster.run_query(json!({}), json!({"query": "event", "params": {"id": id}})).await;
    assert_eq!(serde_json::from_str::<Value>(&answer).unwrap()["rows"], expected_rows);
}

#[tokio::test]
async fn end_only_the_subscriptions_of_the_view_that_divides_by_zero() {
    let schema_sql = "CREATE TABLE teams (id bigint PRIMARY KEY, size integer NOT NULL)";
    let queries_sql = "-- name: share\nSELECT 60 / (size - :absent_count) AS share FROM teams";
    let cluster = start_cluster(&create_source(schema_sql, queries_sql)).await;
    let version = cluster.commit_operations([build_insert("teams", json!({"id": 1, "size": 3}))]).await;
    let mut client = cluster.connect_client(json!({}));
    let [first, second, other] = [1, 1, 0].map(|count| client.subscribe("share", json!({"absent_count": count})));
    client.receive_through(version).await;
    let resize_team =
        async |size: u32| cluster.commit_operations([build_update("teams", 1, json!({"size": size}))]).await;
    client.receive_through(resize_team(1).await).await;
    for id in [first, second] {
        assert_eq!(client.histories[&id].error, Some(("query_failed".to_owned(), "division by zero".to_owned())));
    }
    assert_eq!(client.histories[&other].get_rows(), &json!([[60]]));
    client.receive_through(resize_team(2).await).await;
    let renewed = client.subscribe("share", json!({"absent_count": 1}));
    client.receive_through(resize_team(4).await).await;
    assert_eq!([other, renewed].map(|id| client.histories[&id].get_rows()), [&json!([[15]]), &json!([[20]])]);
}

#[tokio::test]
async fn refuse_only_the_writes_that_name_an_unsupported_table_or_column() {
    let schema_sql = "CREATE TABLE files (id bigint PRIMARY KEY, content bytea NOT NULL); CREATE TABLE audit (at date)";
    let cluster = start_cluster(&create_source(schema_sql, "")).await;
    cluster.commit_operations([build_insert("files", json!({"id": 1}))]).await;
    for (operation, expected_cause) in [
        (build_update("files", 1, json!({"content": "\\x00"})), "type \"bytea\""),
        (build_insert("audit", json!({})), "it has no primary key"),
    ] {
        let error = cluster.submit_operations([operation]).await.unwrap_err();
        assert!(
            error["code"] == "unsupported" && error["message"].as_str().unwrap().contains(expected_cause),
            "{error}"
        );
    }
}
