//! Transactions that PostgreSQL sends while they are still open.

use crate::database::{query_flush_lsn, query_integer};
use crate::recorder::{Recorder, wait_for_result_position};
use crate::script::Script;
use crate::snapshot_races::OpenTransaction;

/// PostgreSQL spills the savepoint to disk, since it reaches its memory limit within a TOAST value. It then omits the abort.
#[test]
fn omit_the_changes_of_a_rolled_back_savepoint_that_was_spilled_to_disk() {
    let schema_sql = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, body text);
        ALTER TABLE items ALTER body SET STORAGE EXTERNAL; INSERT INTO items VALUES (-1, 1)";
    let mut script = Script::start(schema_sql, "SELECT count(*) AS row_count, min(id) AS first_id FROM items", &[]);
    let sql = "BEGIN; INSERT INTO items VALUES (0, 1); SAVEPOINT import; DELETE FROM items;
        INSERT INTO items SELECT id, 1, repeat('x', 64000) FROM generate_series(1, 350) id";
    script.client.batch_execute(sql).unwrap();
    let mut observer = script.database.server.connect();
    observer.batch_execute("SELECT pg_logical_emit_message(true, 'test', '')").unwrap();
    let flush_lsn = query_flush_lsn(&mut observer);
    let sent_sql = format!("SELECT count(*) FROM pg_stat_replication WHERE sent_lsn - '0/0' >= {flush_lsn}");
    script.cluster.wait_until("the savepoint is streamed", || query_integer(&mut observer, &sent_sql) > 0);
    let lsn = script.commit_transaction("ROLLBACK TO import");
    script.wait_until_settled(lsn);
    script.check_results();
}

/// The anchor's change of the catalog makes PostgreSQL stream the open transaction before it replays the anchor.
#[test]
fn keep_the_segments_that_precede_the_replay_of_the_anchor() {
    let schema_sql = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, body text)";
    let mut script = Script::start(schema_sql, "SELECT count(*) AS row_count FROM items", &[]);
    let insert_sql = "INSERT INTO items SELECT id, 1, repeat('x', 1000) FROM generate_series(1, 20000) id";
    let transaction = OpenTransaction::start(&script.database, insert_sql);
    for sql in ["INSERT INTO items VALUES (-1)", "CREATE TEMPORARY TABLE scratch (); INSERT INTO items VALUES (-2)"] {
        let start_lsn = query_flush_lsn(&mut script.client);
        script.commit_transaction(sql);
        let slot_sql = "SELECT confirmed_flush_lsn - '0/0' FROM pg_replication_slots";
        script.cluster.wait_until("the slot advances", || query_integer(&mut script.client, slot_sql) > start_lsn);
    }
    script.database.execute("SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots");
    transaction.commit();
    wait_for_result_position(&script.cluster, query_flush_lsn(&mut script.client));
    let recorder = Recorder::start(&script.cluster);
    assert_eq!(recorder.get_rows(), [["20002"]]);
}
