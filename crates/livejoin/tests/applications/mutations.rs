//! The built-in query `livejoin.mutations`.

use livejoin_progress::Version;
use serde_json::{Value, json};

use crate::support::{Cluster, build_insert};
use crate::{create_source, start_cluster};

const CLIENT_IDS: [&str; 2] = ["00000000-0000-4000-8000-000000000001", "00000000-0000-4000-8000-000000000002"];

#[tokio::test]
async fn report_a_mutation_to_its_client_in_the_update_of_its_commit() {
    let mut source = create_source("CREATE TABLE items (id int PRIMARY KEY);", "-- name: items\nSELECT id FROM items;");
    let cluster = start_cluster(&source).await;
    let mut client = cluster.connect_client(json!({}));
    let items = client.subscribe("items", json!({}));
    let [own, other] = CLIENT_IDS.map(|id| client.subscribe("livejoin.mutations", json!({"client_id": id})));
    client.receive_message().await;
    let commit = async |id: i32, mutation_id: String| {
        let body = json!({"operations": [build_insert("items", json!({"id": id}))], "mutation_id": mutation_id});
        cluster.post_to_primary("/v1/transactions", body.to_string()).await
    };
    let first_version = commit(1, format!("{}:1", CLIENT_IDS[0])).await.unwrap();
    client.receive_through(first_version).await;
    let first_rows = json!([[1, first_version.timeline, first_version.position]]);
    assert_eq!(*client.histories[&own].get_rows(), first_rows);

    source.queries_sql += "\n-- name: count\nSELECT count(*) FROM items;";
    assert!(cluster.deploy_application(&source).await.status.success());
    assert_eq!(commit(1, format!("{}:2", CLIENT_IDS[0])).await.unwrap_err()["code"], "duplicate_key");
    assert_eq!(commit(2, String::new()).await.unwrap_err()["code"], "malformed_request");
    client.receive_through(commit(2, format!("{}:3", CLIENT_IDS[0])).await.unwrap()).await;
    let body = json!({"timeline": first_version.timeline, "position": first_version.position}).to_string();
    client.receive_through(cluster.post_to_primary("/v1/admin/rewind", body).await.unwrap()).await;

    let count_rows =
        |id: u32| Vec::from_iter(client.histories[&id].results.iter().map(|it| it.2.as_array().unwrap().len()));
    assert_eq!(count_rows(own), count_rows(items));
    assert!(count_rows(own).contains(&2) && count_rows(other).iter().all(|&row_count| row_count == 0));
    assert_eq!(*client.histories[&own].get_rows(), first_rows);
}

/// Returns the result of `livejoin.mutations` at or above `version`.
async fn query_mutations(cluster: &Cluster, client_id: &str, version: Version) -> Value {
    let mut client = cluster.connect_client(json!({}));
    let id = client.subscribe("livejoin.mutations", json!({"client_id": client_id}));
    client.receive_through(version).await;
    client.histories[&id].get_rows().clone()
}

#[tokio::test]
async fn keep_the_rows_of_mutations_when_the_partition_count_changes() {
    let mut source = create_source("CREATE TABLE items (id int PRIMARY KEY);", "-- name: items\nSELECT id FROM items;");
    let cluster = start_cluster(&source).await;
    let mut expected_rows = Vec::new();
    for (round_index, partition_count) in [7, 2000, 7].into_iter().enumerate() {
        for index in 0..4 {
            let client_id = format!("00000000-0000-4000-8000-0000000000{round_index}{index}");
            let body = json!({"operations": [], "mutation_id": format!("{client_id}:1")});
            let version = cluster.post_to_primary("/v1/transactions", body.to_string()).await.unwrap();
            expected_rows.push((client_id, json!([[1, version.timeline, version.position]])));
        }
        source.config_toml = Some(format!("[partitioning]\ncount = {partition_count}"));
        assert!(cluster.deploy_application(&source).await.status.success());
        let version = cluster.post_to_primary("/v1/transactions", r#"{"operations": []}"#.to_owned()).await.unwrap();
        for (client_id, rows) in &expected_rows {
            assert_eq!(query_mutations(&cluster, client_id, version).await, *rows, "{partition_count} partitions");
        }
    }

    // The fork keeps the last partition count, and discards all copies.
    let [_, timeline, position] = [0, 1, 2].map(|index| &expected_rows[3].1[0][index]);
    let body = json!({"timeline": timeline, "position": position}).to_string();
    let version = cluster.post_to_primary("/v1/admin/rewind", body).await.unwrap();
    for (client_id, rows) in &expected_rows[..4] {
        assert_eq!(query_mutations(&cluster, client_id, version).await, *rows, "after the rewind");
    }
}
