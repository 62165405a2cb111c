//! `ONLY` excludes the partitions of a table.

use livejoin_differential::{Arguments, QueryCase, Scenario, run_scenario};
use livejoin_test_postgres::TestPostgres;

#[test]
fn read_no_row_from_only_a_partitioned_table() {
    let schema_sql = "CREATE TABLE events (id integer PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE all_events PARTITION OF events DEFAULT;
        CREATE TABLE users (id integer PRIMARY KEY);";
    let statements = [
        "SELECT id FROM ONLY events ORDER BY id LIMIT 5",
        "SELECT count(*) FROM ONLY (events) e",
        "SELECT id FROM events *",
        "SELECT id FROM ONLY users",
        "SELECT u.id, e.id AS event_id FROM users u LEFT JOIN ONLY events e ON e.id = u.id",
        "SELECT u.id, e.id AS event_id FROM ONLY events e RIGHT JOIN users u ON e.id = u.id",
        "SELECT id FROM users WHERE id NOT IN (SELECT id FROM ONLY events)",
        "WITH events AS (SELECT 1 AS id) SELECT id FROM ONLY events",
    ];
    let create_case =
        |sql: &str| QueryCase { sql: sql.to_owned(), views: vec![Arguments::new()], ..Default::default() };
    let scenario = Scenario {
        schema_sql: schema_sql.to_owned(),
        transactions: vec![vec!["INSERT INTO events VALUES (1), (2); INSERT INTO users VALUES (1), (3)".to_owned()]],
        queries: statements.map(create_case).into(),
        ..Scenario::default()
    };
    let report = run_scenario(&TestPostgres::start(), &scenario);
    report.assert_no_failures();
    assert_eq!(report.compared_query_count, statements.len());
}
