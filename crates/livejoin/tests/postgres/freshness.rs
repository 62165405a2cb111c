//! What clients and operators are told about the distance from PostgreSQL.

use std::time::Duration;

use serde_json::{Value, json};

use crate::cluster::{Cluster, block_on, create_http_client, create_token};
use crate::database::Database;

const SCHEMA_SQL: &str =
    "CREATE TABLE items (id integer PRIMARY KEY, team_id integer); CREATE TABLE others (content text)";
const QUERY_SQL: &str = "SELECT id FROM items";

/// Longer than the time after which missing attestations make a result stale.
const QUIET_PERIOD: Duration = Duration::from_secs(3);

/// Waits for a one-shot answer with this cause of staleness, or with none.
fn wait_for_stale_cause(cluster: &Cluster, expected_cause: Option<&str>) {
    let url = format!("{}/v1/query", cluster.get_gateway_url());
    cluster.wait_until(&format!("the cause of staleness is {expected_cause:?}"), || {
        let request = create_http_client().post(&url).bearer_auth(create_token()).json(&json!({"query": "result"}));
        let answer: Value = block_on(async { request.send().await.unwrap().json().await.unwrap() });
        answer["rows"].is_array() && answer["stale"]["cause"].as_str() == expected_cause
    });
}

#[test]
fn report_staleness_while_postgres_is_unreachable_and_not_while_it_is_quiet() {
    let database = Database::start(SCHEMA_SQL);
    let cluster = Cluster::start(&database.server.get_url(), QUERY_SQL, &[]);
    // The server flushes whole pages of an open transaction, so its flush position ends inside a record.
    let mut client = database.server.connect();
    client.batch_execute("BEGIN; INSERT INTO others SELECT repeat('x', 1000) FROM generate_series(1, 5000)").unwrap();
    std::thread::sleep(QUIET_PERIOD);
    wait_for_stale_cause(&cluster, None);

    database.server.stop("immediate");
    wait_for_stale_cause(&cluster, Some("upstream_disconnected"));
    database.server.resume();
    wait_for_stale_cause(&cluster, None);
}
