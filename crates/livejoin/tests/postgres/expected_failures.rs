//! Open bugs of the PostgreSQL source. Each test asserts the correct behavior, and is expected to fail.

use rustix::process::Signal;
use serde_json::json;

use crate::cluster::{Cluster, SMALL_CLUSTER, send_signal};
use crate::database::{Database, query_integer, query_text};
use crate::restores::{create_disk_copy, insert_row, promote_standby, query_rows_after_commit};

const SCHEMA: &str = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint);";
const QUERY: &str = "SELECT id::integer FROM items ORDER BY id";

/// Until its flush, an asynchronous commit is in shared memory only, as is the insert of this open transaction.
#[test]
#[should_panic(expected = "A10: an insert LSN from before the crash of a backend is confirmed")]
fn report_an_unflushed_lsn_from_before_the_crash_of_a_backend_as_rewound() {
    let database = Database::start(SCHEMA);
    let cluster = Cluster::start(&database.server.get_url(), QUERY, SMALL_CLUSTER);
    let mut lost_parameters = String::new();
    cluster.kill_source(|| {
        let mut client = database.server.connect();
        let sql = "BEGIN; INSERT INTO items VALUES (1, 1); SELECT concat(
            '?lsn=', pg_current_wal_insert_lsn(), '&server_start=', extract(epoch FROM pg_postmaster_start_time()))";
        lost_parameters = query_text(&mut client, sql);
        let count_starts = || database.server.read_log().matches("ready to accept connections").count();
        let start_count = count_starts();
        send_signal(&json!({"pid": query_integer(&mut client, "SELECT pg_backend_pid()")}), Signal::KILL);
        cluster.wait_until("PostgreSQL has recovered", || count_starts() > start_count);
    });
    assert_eq!(query_rows_after_commit(&cluster, &insert_row(&database, 2, 0)), Some(json!([[2]])));
    let rows = query_rows_after_commit(&cluster, &lost_parameters);
    assert_eq!(rows, None, "A10: an insert LSN from before the crash of a backend is confirmed");
}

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
