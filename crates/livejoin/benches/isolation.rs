//! The delivery latency of one tenant while another tenant on the same engine and gateway does something large.
//!
//! Usage: `cargo bench -p livejoin --bench isolation`. Prints a Markdown table. The small tenant commits one update,
//! waits for its delivery, and repeats. The large tenant runs on a thread of its own.

#[path = "../tests/support/mod.rs"]
mod support;

use std::time::{Duration, Instant};

use livejoin_progress::Version;
use livejoin_sql::ApplicationSource;
use serde_json::json;
use support::{Client, Cluster, build_insert, build_update};

const REPETITION_COUNT: usize = 3;
const LARGE_ROW_COUNT: usize = 100_000;
const IMPORT_ROW_COUNT: usize = 1_000_000;
/// Makes the encoded rows of an import 254 MiB.
const IMPORT_TITLE_BYTES: usize = 236;
const SCHEMA: &str = "
    CREATE TABLE items (id bigint PRIMARY KEY, tenant_id bigint NOT NULL, value bigint NOT NULL, title text)";
const QUERIES: &str = "
-- name: all_items
SELECT id, value, title FROM items WHERE tenant_id = :tenant_id ORDER BY value, id;
-- name: first_items
SELECT id, value, title FROM items WHERE tenant_id = :tenant_id ORDER BY value, id LIMIT 50;
-- name: pair_count
SELECT count(*) FROM items a JOIN items b USING (tenant_id) WHERE tenant_id = :tenant_id;";

#[derive(Clone, Copy)]
enum Action {
    Sleep,
    Subscribe(&'static str),
    /// Inserts `LARGE_ROW_COUNT` rows into an empty tenant that has a subscription to this query.
    Insert(&'static str),
    /// As `Insert`, with the largest transaction that the primary admits.
    Import(&'static str),
}

const CASES: [(&str, Action); 6] = [
    ("Nothing", Action::Sleep),
    ("First result of 100,000 rows", Action::Subscribe("all_items")),
    ("Join refused at 4,000,000 rows", Action::Subscribe("pair_count")),
    ("Transaction of 100,000 rows, under a `LIMIT`", Action::Insert("first_items")),
    ("Transaction of 100,000 rows, all in the result", Action::Insert("all_items")),
    ("Transaction of 1,000,000 rows and 254 MiB, under a `LIMIT`", Action::Import("first_items")),
];

fn encode_load(tenant_id: usize, row_count: usize, title_bytes: usize) -> String {
    let encode_row = |id: usize| format!(r#"[{id},{tenant_id},{},"{id:0title_bytes$}"]"#, id * 7919 % 100_003);
    let rows: Vec<String> = (tenant_id * IMPORT_ROW_COUNT..).take(row_count).map(encode_row).collect();
    format!(r#"{{"table": "items", "columns": ["id", "tenant_id", "value", "title"], "rows": [{}]}}"#, rows.join(","))
}

async fn subscribe_tenant(cluster: &Cluster, query: &str, tenant_id: usize, version: Version) -> Client {
    let mut client = cluster.connect_client(json!({}));
    client.subscribe(query, json!({"tenant_id": tenant_id}));
    client.receive_through(version).await;
    client
}

/// Calls `start` after its preparation.
async fn run_action(cluster: &Cluster, action: Action, tenant_id: usize, start: impl FnOnce()) {
    let load = match action {
        Action::Import(_) => encode_load(tenant_id, IMPORT_ROW_COUNT, IMPORT_TITLE_BYTES),
        _ => encode_load(tenant_id, LARGE_ROW_COUNT, 64),
    };
    match action {
        Action::Sleep => {
            start();
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        Action::Subscribe(query) => {
            let version = cluster.post_to_primary("/v1/load", load).await.unwrap();
            subscribe_tenant(cluster, "first_items", tenant_id, version).await;
            start();
            subscribe_tenant(cluster, query, tenant_id, version).await;
        }
        Action::Insert(query) | Action::Import(query) => {
            let mut client = subscribe_tenant(cluster, query, tenant_id, Version::INITIAL).await;
            start();
            client.receive_through(cluster.post_to_primary("/v1/load", load).await.unwrap()).await;
        }
    }
}

/// Returns the duration of the action, and the small tenant's longest times from sending a commit to its
/// acknowledgement and from there to its delivery.
async fn measure_action(cluster: &Cluster, client: &mut Client, has_finished: impl Fn() -> bool) -> [Duration; 3] {
    let (started_at, mut commit_time_max, mut delivery_time_max) = (Instant::now(), Duration::ZERO, Duration::ZERO);
    // The measurement continues after the action, while the engine drops the large view.
    let mut action_duration = None;
    for value in 0.. {
        let sent_at = Instant::now();
        let version = cluster.commit_operations([build_update("items", 0, json!({"value": value % 2 + 1}))]).await;
        let acknowledged_at = Instant::now();
        client.receive_through(version).await;
        commit_time_max = commit_time_max.max(acknowledged_at - sent_at);
        delivery_time_max = delivery_time_max.max(acknowledged_at.elapsed());
        action_duration = action_duration.or(has_finished().then(|| started_at.elapsed()));
        if value % 2 == 1 && action_duration.is_some_and(|it| started_at.elapsed() > it + Duration::from_millis(500)) {
            break;
        }
    }
    [action_duration.unwrap(), commit_time_max, delivery_time_max]
}

fn main() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let config_toml = Some("[partitioning]\ncolumn = \"tenant_id\"\ncount = 64".to_owned());
    let source = ApplicationSource { schema_sql: SCHEMA.to_owned(), queries_sql: QUERIES.to_owned(), config_toml };
    let cluster = &runtime.block_on(Cluster::start(tempfile::TempDir::new().unwrap(), &source, &[]));
    let insert = build_insert("items", json!({"id": 0, "tenant_id": 0, "value": 0}));
    let version = runtime.block_on(cluster.commit_operations([insert]));
    let mut client = runtime.block_on(subscribe_tenant(cluster, "all_items", 0, version));
    println!("| The other tenant | Its duration | Longest commit | Longest delivery |\n| --- | ---: | ---: | ---: |");
    for (case_index, (name, action)) in CASES.into_iter().enumerate() {
        let runs = std::array::from_fn::<_, REPETITION_COUNT, _>(|repetition| {
            let (tenant_id, (sender, receiver)) =
                (1 + case_index * REPETITION_COUNT + repetition, std::sync::mpsc::channel());
            let large_action =
                || runtime.block_on(run_action(cluster, action, tenant_id, move || sender.send(()).unwrap()));
            std::thread::scope(|scope| {
                let thread = scope.spawn(large_action);
                receiver.recv().unwrap();
                runtime.block_on(measure_action(cluster, &mut client, || thread.is_finished()))
            })
        });
        let cells = [0, 1, 2].map(|column| {
            let mut milliseconds = runs.map(|durations| durations[column].as_millis());
            milliseconds.sort();
            format!("{} ({}) ms", milliseconds[REPETITION_COUNT / 2], milliseconds[REPETITION_COUNT - 1])
        });
        println!("| {name} | {} |", cells.join(" | "));
    }
}
