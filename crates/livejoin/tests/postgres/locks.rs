//! The source must neither wait for the application's locks, nor make the application wait for its own.

use crate::cluster::{Cluster, SMALL_CLUSTER, create_application, write_query};
use crate::database::{DROP_SLOT_SQL, Database, query_integer, query_rows};
use crate::recorder::Recorder;
use crate::script::Script;
use crate::snapshot_races::OpenTransaction;

const SCHEMA: &str = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint);
    CREATE TABLE prices (id bigint PRIMARY KEY, net bigint, other bigint,
        gross bigint GENERATED ALWAYS AS (net + 1) STORED, doubled bigint GENERATED ALWAYS AS (net * 2) STORED);";
const QUERY: &str = "SELECT id FROM items ORDER BY id";
const GROSS_QUERY: &str = "SELECT gross FROM prices ORDER BY id";

fn build_queries(prices_sql: &str) -> String {
    format!("{QUERY};\n-- name: prices\n{prices_sql}")
}

/// Calls `disturb_source` during the lock. Afterwards, the query `prices` must have the rows of `prices_sql`. Returns the
/// number of copies.
fn check_delivery_beside_lock(setup_sql: &str, prices_sql: &str, disturb_source: impl FnOnce(&mut Script)) -> usize {
    let database = Database::start(&format!("{SCHEMA} {setup_sql}"));
    let cluster = Cluster::start(&database.server.get_url(), &build_queries(GROSS_QUERY), SMALL_CLUSTER);
    let prices = Recorder::start_for_query(&cluster, "prices");
    let mut script = Script::attach(database, cluster, QUERY);
    let holder = OpenTransaction::start(&script.database, "LOCK prices; INSERT INTO prices VALUES (1, 10)");
    disturb_source(&mut script);
    let lsn = script.commit_transaction("INSERT INTO items VALUES (1, 1)");
    script.recorder.wait_for_rows(&script.cluster, &script.expected_results[&lsn]);
    holder.commit();
    prices.wait_for_rows(&script.cluster, &query_rows(&mut script.client, prices_sql));
    assert_eq!(script.recorder.get_reset_count(), 0);
    script.cluster.count_copies() - 1
}

#[test]
fn follow_a_migration_while_a_table_with_a_generated_column_is_locked() {
    let copy_count = check_delivery_beside_lock("", GROSS_QUERY, |script| {
        script.database.execute("ALTER TABLE items ADD note text")
    });
    assert_eq!(copy_count, 0);
}

#[test]
fn reconnect_while_a_table_with_a_read_generated_column_is_locked() {
    assert_eq!(check_delivery_beside_lock("", GROSS_QUERY, |script| script.cluster.kill_source(|| {})), 0);
}

fn check_pending_deploy(setup_sql: &str, prices_sql: &str) {
    let mut process = None;
    check_delivery_beside_lock(setup_sql, prices_sql, |Script { cluster, .. }| {
        write_query(&cluster.get_path(""), &build_queries(prices_sql));
        process =
            Some(crate::cluster::create_command(&cluster.get_path("")).args(["deploy", "--app=."]).spawn().unwrap());
        cluster.wait_for_log_message("a deploy is pending");
    });
    process.unwrap().wait().unwrap();
}

#[test]
fn deliver_beside_a_pending_deploy_while_a_table_is_locked_in_a_database_with_overloads() {
    check_pending_deploy(
        "CREATE FUNCTION reverse(varchar) RETURNS text RETURN ''",
        "SELECT -gross AS gross FROM prices",
    );
}

#[test]
fn deliver_beside_a_pending_deploy_that_reads_a_further_generated_column_of_a_locked_table() {
    check_pending_deploy("", "SELECT doubled FROM prices");
}

#[test]
fn copy_no_row_with_a_known_expression_whose_inputs_were_renamed() {
    let mut script = Script::start(&format!("{SCHEMA} INSERT INTO prices VALUES (1, 10, 20)"), GROSS_QUERY, &[]);
    let mut holder = None;
    script.cluster.kill_source(|| {
        script.database.execute(
            "ALTER TABLE prices RENAME net TO t; ALTER TABLE prices RENAME other TO net; ALTER TABLE prices RENAME t TO other",
        );
        holder = Some(OpenTransaction::start(&script.database, "LOCK prices"));
    });
    script.cluster.wait_for_log_message("no longer exact");
    holder.unwrap().commit();
    let lsn = script.commit_transaction("INSERT INTO items VALUES (1, 1)");
    script.wait_until_settled(lsn);
    script.check_results();
}

/// Calls `check_delivery` while an idle transaction has run `savepoint_sql` in a savepoint, and an older one is active.
fn check_beside_idle_savepoint(savepoint_sql: &str, check_delivery: impl FnOnce(&mut Script)) {
    let mut script = Script::start(SCHEMA, QUERY, &[]);
    let lock_holder = OpenTransaction::start(&script.database, "SELECT pg_advisory_xact_lock(1)");
    let mut older_client = script.database.server.connect();
    let older_thread = std::thread::spawn(move || {
        older_client.batch_execute("SELECT txid_current(); SELECT pg_advisory_xact_lock(1)")
    });
    script.cluster.wait_until("the older transaction waits for the lock", || {
        query_integer(&mut script.client, "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted")
            > 0
    });
    script.check_followed("INSERT INTO items VALUES (1, 1)");
    let _holder = OpenTransaction::start(&script.database, &format!("SAVEPOINT step; {savepoint_sql}; RELEASE step"));
    check_delivery(&mut script);
    lock_holder.commit();
    older_thread.join().unwrap().unwrap();
}

#[test]
fn pass_an_idle_savepoint_while_an_older_write_transaction_is_active() {
    check_beside_idle_savepoint("GRANT SELECT ON items TO PUBLIC", |script| {
        script.check_followed("INSERT INTO items VALUES (2, 1)")
    });
}

#[test]
#[should_panic(expected = "N25: a table waits for an idle savepoint that has renamed its schema")]
fn pass_an_idle_savepoint_that_renames_a_schema_while_an_older_write_transaction_is_active() {
    check_beside_idle_savepoint("ALTER SCHEMA public RENAME TO renamed", |script| {
        let lsn = script.commit_transaction("INSERT INTO items VALUES (2, 1)");
        assert!(
            script.is_delivered_without_waiting(lsn),
            "N25: a table waits for an idle savepoint that has renamed its schema"
        );
    });
}

/// `REINDEX` holds the copy back after it has locked the table, until a statement waits for that lock.
#[test]
fn abandon_a_copy_of_large_rows_for_a_waiting_statement() {
    let database = Database::start(
        "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, body text); CREATE INDEX by_team ON items (team_id);
        INSERT INTO items SELECT id, 1, repeat('x', 5 << 20) FROM generate_series(1, 3) id",
    );
    let mut transaction = OpenTransaction::start(&database, "SELECT txid_current()");
    let application = create_application("SELECT length(body) FROM items");
    let cluster = Cluster::spawn(application, &database.server.get_url(), SMALL_CLUSTER);
    for sql in ["SELECT txid_current()", "REINDEX INDEX by_team"] {
        transaction.wait_for_blocked_source(&cluster);
        std::mem::replace(&mut transaction, OpenTransaction::start(&database, sql)).commit();
    }
    transaction.wait_for_blocked_source(&cluster);
    let (mut waiter, mut client) = (database.server.connect(), database.server.connect());
    let thread = std::thread::spawn(move || waiter.batch_execute("BEGIN; LOCK items; COMMIT"));
    let waiter_count_sql = "SELECT count(*) FROM pg_locks WHERE NOT granted AND mode = 'AccessExclusiveLock'";
    cluster.wait_until("the statement waits", || query_integer(&mut client, waiter_count_sql) > 0);
    transaction.commit();
    thread.join().unwrap().unwrap();
    cluster.wait_for_log_message("the snapshot is complete");
    assert!(cluster.read_file("up.log").contains("the snapshot omits"), "the statement waited for the whole copy");
    cluster.wait_for_log_message("switching to the copy");
}

/// Locks `prices` so that the slot's creation, which waits for two sets of transactions, does not wait for the lock.
fn check_reload_beside_later_lock(prices_sql: &str) {
    let database = Database::start(SCHEMA);
    let cluster = Cluster::start(&database.server.get_url(), &build_queries(prices_sql), SMALL_CLUSTER);
    let prices = Recorder::start_for_query(&cluster, "prices");
    let mut script = Script::attach(database, cluster, QUERY);
    let mut transaction = OpenTransaction::start(&script.database, "SELECT txid_current()");
    script.cluster.kill_source(|| script.database.execute(DROP_SLOT_SQL));
    for sql in ["SELECT txid_current()", "LOCK prices; INSERT INTO prices VALUES (1, 10)"] {
        transaction.wait_for_blocked_source(&script.cluster);
        std::mem::replace(&mut transaction, OpenTransaction::start(&script.database, sql)).commit();
    }
    let lsn = script.commit_transaction("INSERT INTO items VALUES (1, 1)");
    script.recorder.wait_for_rows(&script.cluster, &script.expected_results[&lsn]);
    transaction.commit();
    prices.wait_for_rows(&script.cluster, &query_rows(&mut script.client, prices_sql));
}

#[test]
fn omit_a_locked_table_from_a_reload() {
    check_reload_beside_later_lock("SELECT net FROM prices");
}

#[test]
fn omit_a_locked_table_with_a_read_generated_column_from_a_reload() {
    check_reload_beside_later_lock(GROSS_QUERY);
}

/// Runs `cause_sql` and starts `holder_sql` while the source is down. Returns once a commit beside the latter is delivered.
fn start_reload_beside_lock(cause_sql: &str, holder_sql: &str) -> (Script, Recorder, OpenTransaction) {
    let database = Database::start(SCHEMA);
    let cluster = Cluster::start(&database.server.get_url(), &build_queries(GROSS_QUERY), SMALL_CLUSTER);
    let prices = Recorder::start_for_query(&cluster, "prices");
    let mut script = Script::attach(database, cluster, QUERY);
    let mut holder = None;
    script.cluster.kill_source(|| {
        script.database.execute(cause_sql);
        holder = Some(OpenTransaction::start(&script.database, holder_sql));
    });
    let lsn = script.commit_transaction("INSERT INTO items VALUES (1, 1)");
    let is_delivered = || script.recorder.get_rows() == script.expected_results[&lsn];
    let waiter_count_sql = "SELECT count(*) FROM pg_locks WHERE waitstart < now() - interval '2 seconds'";
    script.cluster.wait_until("the commit is delivered or the source waits for a lock", || {
        is_delivered() || query_integer(&mut script.client, waiter_count_sql) > 0
    });
    assert!(is_delivered(), "H24: a reload of all tables waits for the lock on one");
    (script, prices, holder.unwrap())
}

fn check_reload_beside_lock(cause_sql: &str) {
    let (mut script, prices, holder) =
        start_reload_beside_lock(cause_sql, "LOCK prices; INSERT INTO prices VALUES (1, 10)");
    holder.commit();
    script.commit_transaction("INSERT INTO prices VALUES (2, 20)");
    prices.wait_for_rows(&script.cluster, &query_rows(&mut script.client, GROSS_QUERY));
    let lsn = script.commit_transaction("INSERT INTO items VALUES (2, 1)");
    script.wait_until_settled(lsn);
    script.check_results();
}

#[test]
fn reload_the_other_tables_while_one_is_locked() {
    check_reload_beside_lock("DROP PUBLICATION livejoin; CREATE PUBLICATION livejoin FOR TABLE items, prices");
}

/// The lock's transaction writes while the publication is missing, so PostgreSQL before 18 cannot decode it.
#[test]
fn publish_and_reload_the_other_tables_while_one_is_locked() {
    check_reload_beside_lock("DROP PUBLICATION livejoin");
}

#[test]
fn reload_the_other_tables_after_the_slot_was_advanced_while_one_is_locked() {
    check_reload_beside_lock(
        "SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots;
        INSERT INTO items VALUES (9, 1); DELETE FROM items; COMMIT;
        SELECT pg_replication_slot_advance('livejoin', pg_current_wal_flush_lsn())",
    );
}

/// PostgreSQL creates no slot beside an open write transaction, and a lock for DDL has a transaction id.
#[test]
#[should_panic(expected = "H24: a reload of all tables waits for the lock on one")]
fn reload_the_other_tables_without_a_slot_while_one_is_locked() {
    start_reload_beside_lock(DROP_SLOT_SQL, "LOCK prices");
}
