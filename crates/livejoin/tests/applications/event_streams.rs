//! Server-sent events.

use serde_json::{Value, json};

use crate::support::{Cluster, build_delete, build_insert, create_http_client, create_token};
use crate::{create_source, start_cluster};

const SCHEMA: &str = "CREATE TABLE members (id int PRIMARY KEY); CREATE TABLE items (id int PRIMARY KEY, body json);";
const QUERIES: &str = "-- name: member\nSELECT 1 AS found FROM members WHERE id = :jwt_sub;
    -- name: items\n-- allow: member\nSELECT id FROM items ORDER BY id;
    -- name: lines\nSELECT E'[1,\\n2]'::json AS body;";

struct EventStream {
    response: reqwest::Response,
    unread_text: String,
}

impl EventStream {
    async fn open(cluster: &Cluster, request: Value) -> Self {
        let builder = create_http_client().post(format!("{}/v1/query", cluster.get_gateway_url())).json(&request);
        let builder = builder.bearer_auth(create_token(json!({"sub": "1"}))).header("accept", "text/event-stream");
        Self { response: builder.send().await.unwrap(), unread_text: String::new() }
    }

    /// Returns the data of the next result or error, or `None` at the end of the stream.
    async fn read_event(&mut self) -> Option<Value> {
        loop {
            let Some((event, remainder)) = self.unread_text.split_once("\n\n") else {
                self.unread_text += str::from_utf8(&self.response.chunk().await.unwrap()?).unwrap();
                continue;
            };
            let data = event.strip_prefix("event: error\n").unwrap_or(event).strip_prefix("data: ");
            let data = data.map(|text| serde_json::from_str(text).unwrap());
            self.unread_text = remainder.to_owned();
            if data.is_some() {
                return data;
            }
        }
    }
}

#[tokio::test]
async fn send_each_changed_result_until_the_guard_denies_it() {
    let cluster = start_cluster(&create_source(SCHEMA, QUERIES)).await;
    assert_eq!(EventStream::open(&cluster, json!({"query": "items"})).await.response.status(), 403);
    let version = cluster.commit_operations([build_insert("members", json!({"id": 1}))]).await;
    let mut stream = EventStream::open(&cluster, json!({"query": "items", "minimum_version": version})).await;
    assert_eq!(stream.response.headers()["content-type"], "text/event-stream");
    let first_event = stream.read_event().await.unwrap();
    assert_eq!(first_event["columns"], json!([{"name": "id", "type": "integer"}]));
    assert_eq!(first_event["rows"], json!([]));

    cluster.commit_operations([build_insert("members", json!({"id": 2}))]).await;
    let mut versions = Vec::new();
    for id in 0..50 {
        versions.push(cluster.commit_operations([build_insert("items", json!({"id": id}))]).await);
    }
    let mut row_count = 0;
    while row_count < versions.len() {
        let event = stream.read_event().await.unwrap();
        let version = serde_json::from_value(event["version"].clone()).unwrap();
        let previous_count = std::mem::replace(&mut row_count, versions.partition_point(|it| *it <= version));
        assert!(row_count > previous_count);
        assert_eq!(event["rows"], json!(Vec::from_iter((0..row_count).map(|id| [id]))));
    }

    let body = json!({"timeline": 1, "position": versions[0].position}).to_string();
    cluster.post_to_primary("/v1/admin/rewind", body).await.unwrap();
    assert_eq!(stream.read_event().await.unwrap()["rows"], json!([[0]]));
    cluster
        .commit_operations([build_delete("members", json!({"id": 1})), build_insert("items", json!({"id": 1}))])
        .await;
    assert_eq!(stream.read_event().await.unwrap()["code"], "forbidden");
    assert_eq!(stream.read_event().await, None);
}

#[tokio::test]
async fn follow_deploys_and_keep_each_result_on_one_line() {
    let cluster = start_cluster(&create_source(SCHEMA, QUERIES)).await;
    let mut stream = EventStream::open(&cluster, json!({"query": "lines"})).await;
    assert_eq!(stream.read_event().await.unwrap()["rows"], json!([[[1, 2]]]));
    assert!(cluster.deploy_application(&create_source(SCHEMA, &QUERIES.replace("2]", "3]"))).await.status.success());
    assert_eq!(stream.read_event().await.unwrap()["rows"], json!([[[1, 3]]]));
    let source = create_source(SCHEMA, &QUERIES.replace("lines", "other"));
    assert!(cluster.deploy_with_options(&source, &["--allow-breaking"]).await.status.success());
    assert_eq!(stream.read_event().await.unwrap()["code"], "unknown_query");
    assert_eq!(stream.read_event().await, None);
}
