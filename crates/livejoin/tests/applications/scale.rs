//! Applications with many streams.

use livejoin_sql::ApplicationSource;
use serde_json::{Value, json};

use crate::start_cluster;
use crate::support::build_insert;

#[tokio::test]
async fn start_with_a_million_empty_streams() {
    let declare_table = |index| format!("CREATE TABLE t{index} (id bigint PRIMARY KEY, team_id bigint NOT NULL);\n");
    let declare_query = |index| format!("-- name: q{index}\nSELECT id FROM t{index} WHERE team_id = :team_id;\n");
    let source = ApplicationSource {
        schema_sql: (0..100).map(declare_table).collect(),
        queries_sql: (0..100).map(declare_query).collect(),
        config_toml: Some("[partitioning]\ncolumn = \"team_id\"\ncount = 10000".to_owned()),
    };
    let cluster = start_cluster(&source).await;
    let version = cluster.commit_operations([build_insert("t99", json!({"id": 1, "team_id": 7}))]).await;
    let request = json!({"query": "q99", "params": {"team_id": 7}, "minimum_version": version});
    let answer: Value = serde_json::from_str(&cluster.run_query(json!({}), request).await).unwrap();
    assert_eq!(answer["rows"], json!([[1]]));
}
