//! Engines whose rows exceed their memory budget.

use livejoin_sql::ApplicationSource;
use rand::distr::{Alphanumeric, SampleString};
use rand::prelude::*;
use serde_json::json;
use tempfile::TempDir;

use crate::support::Cluster;
use crate::{create_source, start_cluster};

const BUDGET_MIB: usize = 384;
/// An engine peaks at about 330 MiB. It samples its memory, so the margin covers a machine that delays the samples.
const PEAK_MIB_MAX: usize = 480;
const BATCH_COUNT: usize = 288;
const BATCH_ROW_COUNT: usize = 1024;
const BODY_BYTES: usize = 2048;
/// The bodies are slices of one random text.
const TEXT_BYTES: usize = 1 << 20;

const SCHEMA: &str = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint NOT NULL, body text NOT NULL)";
const QUERIES: &str = "
-- name: newest_item
SELECT id, length(body) FROM items WHERE team_id = :team_id ORDER BY id DESC LIMIT 1;";

pub(crate) fn read_status_mib(process_id: u64, field_name: &str) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{process_id}/status")).unwrap();
    let line = status.lines().find(|line| line.starts_with(field_name)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap() >> 10
}

/// Team 0 has a view during the write, and team 1 has none.
#[tokio::test]
async fn bound_the_memory_during_a_bulk_write_beyond_the_budget() {
    let config_toml = Some("[partitioning]\ncolumn = \"team_id\"\ncount = 64".to_owned());
    let source = ApplicationSource { config_toml, ..create_source(SCHEMA, QUERIES) };
    let arguments = [format!("--engine-arg=--memory-bytes-max={BUDGET_MIB}MiB")];
    let cluster = Cluster::start_with_arguments(TempDir::new().unwrap(), &source, &arguments).await;
    let mut client = cluster.connect_client(json!({}));
    let first_view = client.subscribe("newest_item", json!({"team_id": 0}));
    let text = Alphanumeric.sample_string(&mut StdRng::seed_from_u64(1), TEXT_BYTES + BODY_BYTES);
    let mut version = cluster.commit_operations([]).await;
    client.receive_through(version).await;
    for batch in 0..BATCH_COUNT {
        let ids = (batch * BATCH_ROW_COUNT..).take(BATCH_ROW_COUNT);
        let rows = ids
            .map(|id| format!(r#"[{id},{},"{}"]"#, id % 2, &text[id * 7919 % TEXT_BYTES..][..BODY_BYTES]))
            .collect::<Vec<_>>()
            .join(",");
        let request = format!(r#"{{"table": "items", "columns": ["id", "team_id", "body"], "rows": [{rows}]}}"#);
        version = cluster.post_to_primary("/v1/load", request).await.unwrap();
    }
    client.receive_through(version).await;
    // An engine opens no view while its memory is still growing near the budget.
    let second_view = loop {
        let view = client.subscribe("newest_item", json!({"team_id": 1}));
        client.receive_through(version).await;
        if client.histories[&view].get_error_code() != Some("unavailable") {
            break view;
        }
    };

    let row_count = BATCH_COUNT * BATCH_ROW_COUNT;
    assert_eq!(client.histories[&first_view].get_rows(), &json!([[row_count - 2, BODY_BYTES]]));
    assert_eq!(client.histories[&second_view].get_rows(), &json!([[row_count - 1, BODY_BYTES]]));
    for engine in cluster.manifest["nodes"].as_array().unwrap().iter().filter(|node| node["role"] == "engine") {
        let peak_mib = read_status_mib(engine["pid"].as_u64().unwrap(), "VmHWM:");
        assert!(peak_mib < PEAK_MIB_MAX, "{} peaked at {peak_mib} MiB", engine["name"]);
    }
}

/// `RLIMIT_DATA` limits `VmData`, which includes mapped memory that is never used.
#[tokio::test]
async fn leave_room_below_a_data_segment_limit_of_one_gibibyte() {
    let cluster = start_cluster(&create_source(SCHEMA, QUERIES)).await;
    let engine = cluster.manifest["nodes"].as_array().unwrap().iter().find(|node| node["role"] == "engine").unwrap();
    let data_mib = read_status_mib(engine["pid"].as_u64().unwrap(), "VmData:");
    assert!(data_mib < 512, "an empty engine has a data segment of {data_mib} MiB");
}
