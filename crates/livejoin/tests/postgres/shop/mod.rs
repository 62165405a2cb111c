//! A shop's screens in a database with a libc collation and a time zone, compared with PostgreSQL after every commit.

use std::fs;

use livejoin_load::client::{ClientEvent, LiveClient};
use livejoin_test_postgres::postgres::Client;
use serde_json::{Map, Value, json};

use crate::cluster::{Cluster, SMALL_CLUSTER, create_application, create_token};
use crate::database::{Database, query_rows};
use crate::generated::create_database;
use crate::recorder::{Rows, convert_rows};

const QUERIES_SQL: &str = include_str!("queries.sql");
/// Its result shows when a commit has arrived, since all subscriptions of a connection are at one version.
const STEP_QUERY: &str = "-- name: step\nSELECT number FROM steps;";
const STEP_COUNT: u32 = 12;

struct View {
    query: &'static str,
    params: Map<String, Value>,
    /// The query's statement with literals in place of its parameters.
    sql: String,
}

fn list_views() -> Vec<View> {
    // The local times are repeated and skipped in the database's zone.
    let parameter_sets = [
        json!({"shop_id": 1, "id": 4, "text": "emile", "amount": 12.5, "day": "2024-03-10", "time": "2024-11-03 01:30"}),
        json!({"shop_id": 2, "id": 7, "text": "É", "amount": 30, "day": "2024-11-03", "time": "2024-03-10 02:30"}),
    ];
    let mut views = Vec::new();
    for (query, sql) in QUERIES_SQL.split("-- name: ").filter_map(|text| text.split_once('\n')) {
        for parameter_set in &parameter_sets {
            let mut params = parameter_set.as_object().unwrap().clone();
            // `::text` is a cast.
            let mut sql = sql.trim_end().trim_end_matches(';').replace("::", ":: ");
            params.retain(|name, _| sql.contains(&format!(":{name}")));
            for (name, value) in &params {
                sql = sql.replace(&format!(":{name}"), &value.to_string().replace('"', "'"));
            }
            views.push(View { query, params, sql });
        }
    }
    views
}

/// Returns PostgreSQL's result in the JSON forms of the protocol.
fn query_expected_rows(client: &mut Client, sql: &str) -> Rows {
    let statement = client.prepare(sql).unwrap();
    let columns = statement.columns().iter().map(|column| match (column.name(), column.type_().name()) {
        (name, "numeric") => format!("\"{name}\"::text"),
        (name, "timestamptz") => format!("(to_json(\"{name}\" AT TIME ZONE 'UTC') #>> '{{}}') || '+00:00'"),
        (name, _) => format!("\"{name}\""),
    });
    let columns: Vec<_> = columns.enumerate().map(|(index, column)| format!("{column} AS c{index}")).collect();
    query_rows(client, &format!("SELECT {} FROM ({sql}) page", columns.join(", ")))
}

#[test]
fn match_postgres_on_every_screen_under_writes() {
    let database = Database::start("");
    let (url, mut client) = create_database(&database, "shop", "LOCALE 'en_US.UTF-8'");
    let setup_sql = "ALTER DATABASE shop SET TimeZone = 'America/Los_Angeles'; SET TimeZone = 'America/Los_Angeles';
        CREATE TABLE steps (number integer PRIMARY KEY); INSERT INTO steps VALUES (0)";
    client.batch_execute(&format!("{setup_sql}; {}", include_str!("schema.sql"))).unwrap();
    let directory = create_application("");
    fs::write(directory.path().join("queries.sql"), format!("{QUERIES_SQL}{STEP_QUERY}")).unwrap();
    fs::write(directory.path().join("livejoin.toml"), "[partitioning]\ncolumn = \"shop_id\"\ncount = 4\n").unwrap();
    let cluster = Cluster::spawn(directory, &url, SMALL_CLUSTER);
    cluster.wait_for_manifest();

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (views, mut live_client) = (list_views(), LiveClient::new(vec![cluster.get_gateway_url()], create_token()));
    let ids: Vec<u32> = views.iter().map(|view| live_client.subscribe(view.query, &view.params)).collect();
    let step_id = live_client.subscribe("step", &json!({}));
    let get_rows =
        |live_client: &LiveClient, id| convert_rows(live_client.get_subscription(id).unwrap().result.iterate_rows());
    for step in 1..=STEP_COUNT {
        client.batch_execute(&format!("CALL change_rows({step}); UPDATE steps SET number = {step}")).unwrap();
        while get_rows(&live_client, step_id) != [[step.to_string()]] {
            let event = runtime.block_on(live_client.receive_update()).unwrap();
            assert!(matches!(event, ClientEvent::Advanced(_)), "{event:?}");
        }
        for (view, &id) in views.iter().zip(&ids) {
            assert_eq!(get_rows(&live_client, id), query_expected_rows(&mut client, &view.sql), "{}", view.sql);
        }
    }
}
