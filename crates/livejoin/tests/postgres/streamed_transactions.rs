//! Transactions that PostgreSQL sends while they are still open.

use rustix::process::Signal;
use serde_json::json;

use crate::cluster::{pause_process, send_signal};
use crate::database::{query_flush_lsn, query_integer};
use crate::recorder::{Recorder, wait_for_result_position};
use crate::script::Script;
use crate::snapshot_races::OpenTransaction;

/// PostgreSQL spills the savepoint to disk, since it reaches its memory limit within a TOAST value. It then omits the abort.
/// Returns the number of copies.
fn check_spilled_rollback(kept_sql: &str) -> usize {
    let schema_sql = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, body text);
        ALTER TABLE items ALTER body SET STORAGE EXTERNAL; INSERT INTO items VALUES (-1, 1)";
    let mut script = Script::start(schema_sql, "SELECT count(*) AS row_count, min(id) AS first_id FROM items", &[]);
    let sql = "SAVEPOINT import; DELETE FROM items;
        INSERT INTO items SELECT id, 1, repeat('x', 64000) FROM generate_series(1, 350) id";
    script.client.batch_execute(&format!("BEGIN; {kept_sql}; {sql}")).unwrap();
    let mut observer = script.database.server.connect();
    observer.batch_execute("SELECT pg_logical_emit_message(true, 'test', '')").unwrap();
    let flush_lsn = query_flush_lsn(&mut observer);
    let sent_sql = format!("SELECT count(*) FROM pg_stat_replication WHERE sent_lsn - '0/0' >= {flush_lsn}");
    script.cluster.wait_until("the savepoint is streamed", || query_integer(&mut observer, &sent_sql) > 0);
    let lsn = script.commit_transaction("ROLLBACK TO import");
    script.wait_until_settled(lsn);
    script.check_results().1.count_copies() - 1
}

#[test]
fn omit_the_changes_of_a_rolled_back_savepoint_that_was_spilled_to_disk() {
    check_spilled_rollback("INSERT INTO items VALUES (0, 1)");
}

#[test]
fn treat_a_commit_whose_changes_were_all_rolled_back_as_empty() {
    assert_eq!(check_spilled_rollback(""), 0);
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

/// A transaction inserts `row_count` rows, and is streamed while it waits to insert a key that another one has deleted.
fn commit_insert_behind_open_delete(script: &mut Script, row_count: u32) {
    let mut deleter = script.database.server.connect();
    deleter.batch_execute("BEGIN; DELETE FROM items").unwrap();
    let build_padding_sql =
        |byte_count: u32| format!("SELECT pg_logical_emit_message(true, 'test', repeat(' ', {byte_count}))");
    let import_sql = format!(
        "{}; INSERT INTO items SELECT id, 1 FROM generate_series({row_count}, 0, -1) id",
        build_padding_sql(12_000_000 - 150 * row_count)
    );
    let mut importer = script.database.server.connect();
    let thread = std::thread::spawn(move || importer.batch_execute(&import_sql));
    let waiter_count_sql = "SELECT count(*) FROM pg_locks WHERE NOT granted AND locktype = 'transactionid'";
    script.cluster.wait_until("the insert waits", || query_integer(&mut script.client, waiter_count_sql) > 0);
    deleter.batch_execute(&format!("{}; COMMIT", build_padding_sql(8_000_000))).unwrap();
    thread.join().unwrap().unwrap();
}

fn check_insert_behind_open_delete(row_count: u32) {
    let schema_sql = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint); INSERT INTO items VALUES (0, 1)";
    let mut script = Script::start(schema_sql, "SELECT count(*) AS row_count FROM items", &[]);
    commit_insert_behind_open_delete(&mut script, row_count);
    wait_for_result_position(&script.cluster, query_flush_lsn(&mut script.client));
    assert_eq!(Recorder::start(&script.cluster).get_rows(), [[(row_count + 1).to_string()]]);
}

#[test]
fn keep_a_buffered_insert_that_waits_for_the_delete_of_an_equal_row() {
    check_insert_behind_open_delete(0);
}

#[test]
fn keep_a_staged_insert_that_waits_for_the_delete_of_its_key() {
    check_insert_behind_open_delete(60_000);
}

/// Starts a copy of `items` by renaming a label of the enum `status`, and returns its paused backend.
fn pause_copy(script: &mut Script) -> serde_json::Value {
    // `REINDEX` blocks the copy after it has taken its snapshot, and before it has read a row.
    let mut lock_holder = OpenTransaction::start(&script.database, "REINDEX TABLE items");
    script.database.execute("ALTER TYPE status RENAME VALUE 'open' TO 'new'");
    lock_holder.wait_for_blocked_source(&script.cluster);
    let pid_sql = "SELECT pid FROM pg_stat_activity WHERE application_name = 'livejoin-copy'";
    let copy_backend = json!({"pid": query_integer(&mut script.client, pid_sql)});
    pause_process(&copy_backend);
    drop(lock_holder);
    copy_backend
}

#[test]
fn keep_an_insert_that_waits_for_the_delete_of_a_row_that_a_backfill_lacks() {
    let schema_sql = "CREATE TYPE status AS ENUM ('open');
        CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, status status); INSERT INTO items VALUES (0, 2)";
    let mut script = Script::start(schema_sql, "SELECT id, team_id FROM items WHERE status IS NULL", &[]);
    let copy_backend = pause_copy(&mut script);
    commit_insert_behind_open_delete(&mut script, 0);
    let lsn = query_flush_lsn(&mut script.client);
    script
        .cluster
        .wait_until("the source has both commits", || script.cluster.wait_for_status("").version.position >= lsn);
    send_signal(&copy_backend, Signal::CONT);
    wait_for_result_position(&script.cluster, lsn);
    assert_eq!(Recorder::start(&script.cluster).get_rows(), [["0", "1"]]);
    assert!(script.cluster.read_file("up.log").contains("have written the same key"));
}

#[test]
fn apply_no_commit_against_the_staged_rows_of_a_rolled_back_savepoint() {
    let schema_sql = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, body text);
        ALTER TABLE items ALTER body SET STORAGE EXTERNAL; INSERT INTO items VALUES (-1, 1), (0, 1)";
    let query_sql = "SELECT id, team_id FROM items WHERE id <= 0 ORDER BY id";
    let mut script = Script::start(schema_sql, query_sql, &["--primary-arg=--transaction-bytes-max=1024"]);
    let mut importer = script.database.server.connect();
    let sql = "BEGIN; SAVEPOINT import; UPDATE items SET team_id = 2 WHERE id = 0;
        INSERT INTO items SELECT id, 1, repeat('x', 64000) FROM generate_series(1, 350) id";
    importer.batch_execute(sql).unwrap();
    let lsn = script.commit_transaction("SELECT pg_logical_emit_message(true, 'test', '')");
    wait_for_result_position(&script.cluster, lsn);
    importer.batch_execute("ROLLBACK TO import").unwrap();
    let lsn = script.commit_transaction("UPDATE items SET team_id = 2");
    script.cluster.wait_until("the log has the update", || script.cluster.wait_for_status("").version.position >= lsn);
    script.cluster.kill_source(|| importer.batch_execute("COMMIT").unwrap());
    script.wait_until_settled(lsn);
    script.check_results();
}

/// The prepared transaction keeps PostgreSQL from reporting the abort.
#[test]
fn ignore_the_streamed_changes_of_a_transaction_that_a_crash_has_ended() {
    let schema_sql = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, body text)";
    let mut script = Script::start(schema_sql, "SELECT count(*) AS row_count FROM items", &[]);
    let server = &script.database.server;
    server.stop("fast");
    server.append_settings(&[("max_prepared_transactions", "1")]);
    server.resume();
    script.database.execute("BEGIN; SELECT txid_current(); PREPARE TRANSACTION 'older'");
    let insert_sql = "INSERT INTO items SELECT id, 1, repeat('x', 100) FROM generate_series(100, 100000) id";
    let _importer = OpenTransaction::start(&script.database, insert_sql);
    script.database.execute("INSERT INTO items VALUES (0)");
    wait_for_result_position(&script.cluster, query_flush_lsn(&mut server.connect()));
    server.stop("immediate");
    server.resume();
    script.client = server.connect();
    for sql in ["INSERT INTO items VALUES (1)", "CREATE TEMPORARY TABLE scratch ()", "INSERT INTO items VALUES (2)"] {
        let lsn = script.commit_transaction(sql);
        script.wait_until_settled(lsn);
    }
}

#[test]
fn deliver_a_commit_beside_an_open_transaction_whose_staged_savepoint_was_rolled_back() {
    let schema_sql = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, body text);
        ALTER TABLE items ALTER body SET STORAGE EXTERNAL";
    let query_sql = "SELECT id FROM items WHERE id <= 0 ORDER BY id";
    let mut script = Script::start(schema_sql, query_sql, &["--primary-arg=--transaction-bytes-max=1024"]);
    let mut importer = script.database.server.connect();
    let sql = "BEGIN; SAVEPOINT import;
        INSERT INTO items SELECT id, 1, repeat('x', 64000) FROM generate_series(1, 350) id";
    importer.batch_execute(sql).unwrap();
    let lsn = script.commit_transaction("SELECT pg_logical_emit_message(true, 'test', '')");
    wait_for_result_position(&script.cluster, lsn);
    importer.batch_execute("ROLLBACK TO import").unwrap();
    let lsn = script.commit_transaction("INSERT INTO items VALUES (0, 1)");
    assert!(
        script.is_delivered_without_waiting(lsn),
        "N220: a table waits for an open transaction that has rolled back a large savepoint"
    );
}

#[test]
fn keep_the_values_that_an_open_transaction_writes_to_columns_that_it_has_widened() {
    let schema_sql =
        "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, title varchar(2), amount numeric(5, 1),
        due timestamp(0), padding text)";
    let query_sql = "SELECT title, amount::text, due::text FROM items WHERE id = 1";
    let mut script = Script::start(schema_sql, query_sql, &[]);
    let transaction = OpenTransaction::start(
        &script.database,
        "ALTER TABLE items ALTER title TYPE varchar(9), ALTER amount TYPE numeric, ALTER due TYPE timestamp;
        INSERT INTO items SELECT id, 1, 'abc', 0.75, '2020-01-01 23:59:59.75', repeat('x', 1500)
        FROM generate_series(1, 15000) id",
    );
    script.database.execute("SELECT pg_logical_emit_message(true, 'test', '')");
    let lsn = query_flush_lsn(&mut script.client);
    script.cluster.wait_until("the source has the rows", || script.cluster.wait_for_status("").version.position >= lsn);
    transaction.commit();
    let lsn = script.commit_transaction("DELETE FROM items WHERE id = 2");
    script.wait_until_settled(lsn);
}

#[test]
fn apply_the_large_transactions_of_a_backlog_as_they_arrive() {
    let schema_sql = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, body text)";
    let arguments = ["--primary-arg=--transaction-bytes-max=1024"];
    let mut script = Script::start(schema_sql, "SELECT count(*) AS row_count FROM items", &arguments);
    let source = script.cluster.wait_for_source("streaming");
    pause_process(&source);
    for index in 0..10 {
        script.commit_transaction(&format!("INSERT INTO items SELECT {index} * 30 + generate_series(1, 30)"));
        (0..4).for_each(|_| _ = script.commit_transaction("UPDATE items SET team_id = 1 WHERE id = 1"));
    }
    send_signal(&source, Signal::CONT);
    let lsn = script.commit_transaction("INSERT INTO items VALUES (0)");
    script.wait_until_settled(lsn);
    let log = script.check_results().1.read_file("up.log");
    let entries = log.lines().filter_map(|line| serde_json::from_str::<serde_json::Value>(line).ok());
    // The table has one stream, so this is the number of unapplied transactions.
    let count_max = entries.filter_map(|entry| entry["waiting_stream_count"].as_u64()).max();
    assert!(matches!(count_max, Some(1..=3)), "{count_max:?}");
}

#[test]
#[should_panic(expected = "PG12: the rollback of a large transaction restarts a running copy")]
fn continue_a_copy_after_the_rollback_of_a_large_transaction() {
    let schema_sql = "CREATE TYPE status AS ENUM ('open');
        CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, status status); INSERT INTO items VALUES (0, 2)";
    let mut script = Script::start(schema_sql, "SELECT id, team_id FROM items WHERE status IS NULL ORDER BY id", &[]);
    let copy_backend = pause_copy(&mut script);
    let transaction = OpenTransaction::start(
        &script.database,
        "INSERT INTO items VALUES (1, 1); SELECT pg_logical_emit_message(true, 'test', repeat(' ', 20000000))",
    );
    let commit_and_wait = |script: &mut Script, id| {
        let lsn = script.commit_transaction(&format!("INSERT INTO items VALUES ({id}, 1)"));
        let cluster = &script.cluster;
        cluster.wait_until("the source has the commit", || cluster.wait_for_status("").version.position >= lsn);
        lsn
    };
    commit_and_wait(&mut script, 2);
    transaction.roll_back();
    let lsn = commit_and_wait(&mut script, 3);
    send_signal(&copy_backend, Signal::CONT);
    script.recorder.wait_for_rows(&script.cluster, &script.expected_results[&lsn]);
    assert_eq!(script.cluster.count_copies(), 2, "PG12: the rollback of a large transaction restarts a running copy");
}
