//! The size of a snapshot's steps, and its slot.

use crate::cluster::{Cluster, SMALL_CLUSTER, create_application};
use crate::database::{Database, query_rows};
use crate::recorder::Recorder;
use crate::snapshot_races::OpenTransaction;

const TABLE_SQL: &str = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, body text)";

/// A paused former source can replace the slot, and a cleanup job can advance it.
#[test]
fn reload_after_the_slot_was_advanced_or_replaced_during_the_snapshot() {
    let query_sql = "SELECT id FROM items ORDER BY id";
    for slot_sql in [
        "SELECT pg_replication_slot_advance('livejoin', pg_current_wal_flush_lsn())",
        "SELECT pg_copy_logical_replication_slot('livejoin', 'other'); SELECT pg_drop_replication_slot('livejoin');
        SELECT pg_replication_slot_advance('other', pg_current_wal_flush_lsn());
        SELECT pg_copy_logical_replication_slot('other', 'livejoin')",
    ] {
        let database = Database::start(&format!("{TABLE_SQL}; CREATE TABLE tail (LIKE items INCLUDING ALL)"));
        let mut transaction = OpenTransaction::start(&database, "SELECT txid_current()");
        let application = create_application(&format!("SELECT id FROM tail UNION ALL {query_sql}"));
        let cluster = Cluster::spawn(application, &database.server.get_url(), SMALL_CLUSTER);
        // The slot's creation waits for two sets of transactions, and the copy then waits for the `REINDEX`.
        for sql in ["SELECT txid_current()", "REINDEX TABLE tail"] {
            transaction.wait_for_blocked_source(&cluster);
            std::mem::replace(&mut transaction, OpenTransaction::start(&database, sql)).commit();
        }
        transaction.wait_for_blocked_source(&cluster);
        database.execute("INSERT INTO items VALUES (1, 1)");
        database.execute(slot_sql);
        transaction.commit();
        cluster.wait_for_manifest();
        Recorder::start(&cluster).wait_for_rows(&cluster, &query_rows(&mut database.server.connect(), query_sql));
    }
}
