//! Open bugs of the PostgreSQL source. Each test asserts the correct behavior, and is expected to fail.

use serde_json::json;

use crate::cluster::{Cluster, SMALL_CLUSTER};
use crate::database::Database;
use crate::restores::{create_disk_copy, insert_row, promote_standby, query_rows_after_commit};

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
