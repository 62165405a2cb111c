//! Savepoints that are rolled back after PostgreSQL has streamed their changes.

use crate::database::{query_flush_lsn, query_integer};
use crate::script::Script;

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
