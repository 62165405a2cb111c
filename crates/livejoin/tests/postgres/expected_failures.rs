//! Open bugs of the PostgreSQL source. Each test asserts the correct behavior, and is expected to fail.

use rustix::process::Signal;
use serde_json::json;

use crate::cluster::{Cluster, SMALL_CLUSTER, send_signal};
use crate::database::{Database, query_integer, query_text};
use crate::restores::{
    create_disk_copy, insert_row, promote_standby, query_commit_kept_without_slot, query_rows_after_commit,
};
use crate::script::Script;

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

#[test]
#[should_panic(expected = "N400: a commit whose WAL the restored database has removed is reported as rewound")]
fn confirm_a_restored_commit_whose_wal_is_removed() {
    let rows = query_commit_kept_without_slot(&[
        "ALTER SYSTEM SET wal_keep_size = 0",
        "SELECT pg_reload_conf()",
        "SELECT pg_switch_wal()",
        "CHECKPOINT",
        "SELECT pg_switch_wal()",
        "CHECKPOINT",
    ]);
    assert!(rows.is_some(), "N400: a commit whose WAL the restored database has removed is reported as rewound");
}

#[test]
#[should_panic(expected = "N562: DROP NOT NULL resets a query whose plan depends on it")]
fn keep_a_window_query_when_its_partition_column_becomes_nullable() {
    const WINDOW_QUERY: &str =
        "SELECT id, rank, total FROM (SELECT id, row_number() OVER (PARTITION BY status ORDER BY id) AS rank,
        count(*) OVER (PARTITION BY status) AS total FROM items WHERE team_id = 1) ranked WHERE rank <= 3 ORDER BY id";
    let schema_sql = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, status text NOT NULL);
        INSERT INTO items VALUES (1, 1, 'open');";
    let mut script = Script::start(schema_sql, WINDOW_QUERY, &[]);
    script.recorder.wait_for_rows(&script.cluster, &script.expected_results[&0]);
    script.commit_transaction("ALTER TABLE items ALTER status DROP NOT NULL");
    let lsn = script.commit_transaction("INSERT INTO items VALUES (2, 1, NULL)");
    script.recorder.wait_for_rows(&script.cluster, &script.expected_results[&lsn]);
    assert_eq!(script.recorder.get_reset_count(), 0, "N562: DROP NOT NULL resets a query whose plan depends on it");
}
