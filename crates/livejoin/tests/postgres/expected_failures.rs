//! Open bugs of the PostgreSQL source. Each test asserts the correct behavior, and is expected to fail.

use serde_json::json;

use crate::cluster::{Cluster, SMALL_CLUSTER};
use crate::database::Database;
use crate::restores::{create_disk_copy, insert_row, promote_standby, query_rows_after_commit};
use crate::script::Script;

const SCHEMA: &str = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint);";
const QUERY: &str = "SELECT id::integer FROM items ORDER BY id";

#[test]
#[should_panic(expected = "A10: an LSN without server_start confirms a lost commit")]
fn report_the_lsn_of_a_lost_and_undelivered_commit_as_rewound() {
    let mut database = Database::start(SCHEMA);
    let mut cluster = Cluster::start(&database.server.get_url(), QUERY, SMALL_CLUSTER);
    let mut lost_parameters = String::new();
    cluster.restart(QUERY, || {
        let standby = create_disk_copy(&database);
        lost_parameters = insert_row(&database, 1, 4 << 20);
        promote_standby(&mut database, standby);
    });
    // The new snapshot is below the lost LSN, which the new primary then passes.
    assert_eq!(query_rows_after_commit(&cluster, &insert_row(&database, 2, 0)), Some(json!([[2]])));
    assert_eq!(query_rows_after_commit(&cluster, &insert_row(&database, 3, 8 << 20)), Some(json!([[2], [3]])));
    let rows = query_rows_after_commit(&cluster, lost_parameters.split_once('&').unwrap().0);
    assert_eq!(rows, None, "A10: an LSN without server_start confirms a lost commit");
}

/// Returns how many tables the source copies before it delivers a row that is inserted with `migration_sql`.
fn count_migration_copies(schema_sql: &str, migration_sql: &str) -> usize {
    let mut script = Script::start(schema_sql, QUERY, &[]);
    let initial_count = script.cluster.count_copies();
    let lsn = script.commit_transaction(&format!("{migration_sql}; INSERT INTO items VALUES (1, 1)"));
    script.recorder.wait_for_rows(&script.cluster, &script.expected_results[&lsn]);
    script.cluster.count_copies() - initial_count
}

#[test]
#[should_panic(expected = "N30: a wider primary key copies a partitioned table")]
fn follow_a_wider_primary_key_of_a_partitioned_table() {
    let schema_sql = "CREATE TABLE items (id varchar(10), team_id bigint, PRIMARY KEY (id, team_id))
            PARTITION BY LIST (team_id);
        CREATE TABLE rest PARTITION OF items DEFAULT";
    let copy_count = count_migration_copies(schema_sql, "ALTER TABLE items ALTER id TYPE varchar(80)");
    assert_eq!(copy_count, 0, "N30: a wider primary key copies a partitioned table");
}
