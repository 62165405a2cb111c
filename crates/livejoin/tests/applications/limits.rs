//! The documented limits at their default values. A refusal names the limit and affects nothing else.

use futures_util::{SinkExt, StreamExt};
use livejoin_progress::Version;
use serde_json::{Value, json};
use tokio_tungstenite::tungstenite::Message;

use crate::support::{Cluster, TIMEOUT, build_insert, create_token};
use crate::{create_source, start_cluster};

const SCHEMA: &str = "CREATE TABLE items (id bigint PRIMARY KEY, body text)";
const QUERIES: &str = "
-- name: item_count
SELECT count(*) FROM items;
-- name: padded_items
SELECT id, repeat('x', :length) AS padding FROM items WHERE id <= :id_max;
-- name: pair_count
SELECT count(*) FROM items a, items b;";

async fn load_items(cluster: &Cluster, ids: std::ops::RangeInclusive<u32>) -> Result<Version, Value> {
    let rows: Vec<_> = ids.map(|id| [id]).collect();
    cluster.post_to_primary("/v1/load", json!({"table": "items", "columns": ["id"], "rows": rows}).to_string()).await
}

/// Loads 1,000,000 rows in one transaction.
async fn load_wide_items(cluster: &Cluster, text_bytes: usize) -> Result<Version, Value> {
    let padding = "x".repeat(text_bytes - 7);
    let rows: Vec<String> = (0..1_000_000).map(|id| format!(r#"[{id},"{id:07}{padding}"]"#)).collect();
    let body = format!(r#"{{"table": "items", "columns": ["id", "body"], "rows": [{}]}}"#, rows.join(","));
    cluster.post_to_primary("/v1/load", body).await
}

#[tokio::test]
async fn send_results_up_to_the_limits_and_refuse_larger_ones() {
    let cluster = start_cluster(&create_source(SCHEMA, QUERIES)).await;
    let version = load_items(&cluster, 1..=100_000).await.unwrap();
    let mut client = cluster.connect_client(json!({}));
    let [largest, too_wide, enormous] = [(100, 200_000), (200, 100_000), (1_000_000, 100_000)]
        .map(|(length, id_max)| client.subscribe("padded_items", json!({"length": length, "id_max": id_max})));
    let [item_count, pair_count] = ["item_count", "pair_count"].map(|query| client.subscribe(query, json!({})));
    client.receive_through(version).await;
    assert_eq!(client.histories[&largest].get_rows().as_array().unwrap().len(), 100_000);
    client.receive_through(load_items(&cluster, 0..=0).await.unwrap()).await;
    for (id, expected_limit) in [
        (largest, "100000 rows"),
        (too_wide, "16777216 bytes"),
        (enormous, "4000000 rows"),
        (pair_count, "4000000 rows"),
    ] {
        let (code, message) = client.histories[&id].error.as_ref().unwrap();
        assert!(code == "result_too_large" && message.contains(expected_limit), "{code}: {message}");
    }
    assert_eq!(client.histories[&item_count].get_rows(), &json!([[100_001]]));
}

#[tokio::test]
async fn commit_transactions_up_to_the_limits_and_refuse_larger_ones() {
    let cluster = start_cluster(&create_source(SCHEMA, QUERIES)).await;
    let large_row = build_insert("items", json!({"id": 1, "body": "x".repeat(1 << 20)}));
    for (result, expected_limit) in [
        (load_items(&cluster, 0..=1_000_000).await, "1000000"),
        (cluster.submit_operations([large_row]).await, "1048576"),
        (cluster.post_to_primary("/v1/transactions", " ".repeat((512 << 20) + 1)).await, "536870912"),
        (load_wide_items(&cluster, 260).await, "268435456"),
    ] {
        let error = result.unwrap_err();
        assert!(error["code"] == "too_large" && error["message"].as_str().unwrap().contains(expected_limit), "{error}");
    }
    let version = load_wide_items(&cluster, 245).await.unwrap();
    let answer = cluster.run_query(json!({}), json!({"query": "item_count", "minimum_version": version})).await;
    assert_eq!(serde_json::from_str::<Value>(&answer).unwrap()["rows"], json!([[1_000_000]]));
}

#[tokio::test]
async fn refuse_excess_subscriptions_and_requests() {
    let cluster = start_cluster(&create_source(SCHEMA, QUERIES)).await;
    let mut client = cluster.connect_client(json!({}));
    let ids = [(); 257].map(|()| client.subscribe("item_count", json!({})));
    client.receive_through(Version::INITIAL).await;
    let errors = client.histories.iter().filter_map(|(id, history)| Some((*id, history.get_error_code()?)));
    assert_eq!(Vec::from_iter(errors), [(ids[256], "too_many_subscriptions")]);

    let url = format!("{}/v1/live", cluster.get_gateway_url().replace("http", "ws"));
    let (mut socket, _) = tokio_tungstenite::connect_async(url).await.unwrap();
    let hello = json!({"type": "hello", "token": create_token(json!({}))});
    for message in [hello].into_iter().chain(std::iter::repeat_n(json!({"type": "unsubscribe", "ids": []}), 1500)) {
        socket.feed(Message::text(message.to_string())).await.unwrap();
    }
    socket.flush().await.unwrap();
    let answer = tokio::time::timeout(TIMEOUT, socket.next()).await.unwrap().unwrap().unwrap();
    assert!(answer.to_text().unwrap().contains(r#""code":"rate_limited""#), "{answer}");
}

#[tokio::test]
async fn refuse_a_deploy_of_sql_beyond_the_limits() {
    let cluster = start_cluster(&create_source(SCHEMA, QUERIES)).await;
    for (sql, expected_limit) in [
        (format!("SELECT {}1{}", "(SELECT ".repeat(1000), ")".repeat(1000)), "limit of 50 "),
        (format!("SELECT 1{}", " + 1".repeat(1000)), "limit of 50 "),
        (format!("SELECT 1{}", " UNION ALL SELECT 1".repeat(100)), "limit of 100 "),
        (format!("SELECT 1 IN (1{})", ", 1".repeat(1_000_000)), "limit of 10000 "),
    ] {
        let body = json!({"schema": SCHEMA, "queries": format!("-- name: large\n{sql}")}).to_string();
        let error = cluster.post_to_primary("/v1/admin/deploy", body).await.unwrap_err();
        assert!(error["message"].as_str().unwrap().contains(expected_limit), "{error}");
    }
}
