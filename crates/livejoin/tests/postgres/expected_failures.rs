//! Open bugs of the PostgreSQL source. Each test asserts the correct behavior, and is expected to fail.

use rustix::process::Signal;
use serde_json::json;

use crate::cluster::{Cluster, SMALL_CLUSTER, send_signal};
use crate::database::{Database, query_integer, query_text};
use crate::restores::{create_disk_copy, insert_row, promote_standby, query_rows_after_commit};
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
#[should_panic(expected = "N400: a commit that the restored database has is reported as rewound")]
fn confirm_a_restored_commit_above_the_position_of_the_slot() {
    let mut database = Database::start(SCHEMA);
    let mut cluster = Cluster::start(&database.server.get_url(), QUERY, SMALL_CLUSTER);
    let kept_parameters = insert_row(&database, 1, 0);
    assert_eq!(query_rows_after_commit(&cluster, &kept_parameters), Some(json!([[1]])));
    let copy = create_disk_copy(&database);
    cluster.restart(QUERY, || {
        database.server.stop("fast");
        database.server = copy;
        database.server.resume_on_port(database.port.get_address().port());
        // A base backup has no slot.
        let sql = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots";
        database.server.connect().batch_execute(sql).unwrap();
    });
    let expected_rows = query_rows_after_commit(&cluster, &insert_row(&database, 2, 0));
    assert_eq!(expected_rows, Some(json!([[1], [2]])));
    let rows = query_rows_after_commit(&cluster, &kept_parameters);
    assert_eq!(rows, expected_rows, "N400: a commit that the restored database has is reported as rewound");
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
