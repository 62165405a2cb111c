//! Migrations in two transactions, between which a query does not compile.

use std::time::Duration;

use crate::cluster::{Cluster, SMALL_CLUSTER};
use crate::database::{Database, query_rows};
use crate::recorder::Recorder;
use crate::script::Script;

const SCHEMA: &str = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint);
    CREATE TABLE notes (id bigint PRIMARY KEY);
    CREATE TABLE authors (id bigint PRIMARY KEY, name text); INSERT INTO authors VALUES (1, 'old')";
const QUERY: &str = "SELECT id FROM items ORDER BY id";
const NOTES_QUERY: &str = "SELECT id, name FROM notes JOIN authors USING (id)";
const LONG_TIMEOUT: &str = "--primary-arg=--migration-timeout=1h";

/// Also returns a subscription of `NOTES_QUERY`.
fn start_script(arguments: &[&str]) -> (Script, Recorder) {
    let database = Database::start(SCHEMA);
    let queries_sql = format!("{QUERY};\n-- name: notes\n{NOTES_QUERY}");
    let cluster = Cluster::start(&database.server.get_url(), &queries_sql, &[SMALL_CLUSTER, arguments].concat());
    let notes = Recorder::start_for_query(&cluster, "notes");
    notes.expect_refusal();
    (Script::attach(database, cluster, QUERY), notes)
}

fn check_subscription_is_kept(drop_notes: impl FnOnce(&Script)) {
    let (mut script, notes) = start_script(&[LONG_TIMEOUT]);
    drop_notes(&script);
    let lsn = script.commit_transaction("INSERT INTO items VALUES (1, 1); UPDATE authors SET name = 'new'");
    script.recorder.wait_for_rows(&script.cluster, &script.expected_results[&lsn]);
    script.database.execute("CREATE TABLE notes (id bigint PRIMARY KEY); INSERT INTO notes VALUES (1)");
    script
        .cluster
        .wait_until("the row or an error arrives", || notes.get_refusal().is_some() || !notes.get_rows().is_empty());
    assert_eq!((notes.get_refusal(), notes.get_rows()), (None, query_rows(&mut script.client, NOTES_QUERY)));
    assert_eq!(script.recorder.get_reset_count(), 0);
}

fn drop_notes_during_restart(script: &Script) {
    script.cluster.kill_source(|| script.database.execute("DROP TABLE notes"));
}

#[test]
fn keep_a_subscription_through_a_migration_in_two_transactions() {
    check_subscription_is_kept(|script| script.database.execute("DROP TABLE notes"));
}

#[test]
fn keep_a_subscription_if_the_source_restarts_between_drop_and_create() {
    check_subscription_is_kept(drop_notes_during_restart);
}

#[test]
fn fail_a_query_whose_table_stays_dropped_after_a_restart() {
    let (mut script, notes) = start_script(&[]);
    drop_notes_during_restart(&script);
    assert!(script.cluster.wait_for("the query fails", || notes.get_refusal()).contains("notes"));
    script.check_followed("INSERT INTO items VALUES (1, 1)");
}

/// Calls `run_during_failure` while a join of `items` does not compile.
fn check_repair_without_reset(run_during_failure: fn(&mut Script)) {
    let database = Database::start(&format!("{SCHEMA}; ALTER TABLE items ADD author_id bigint"));
    let query_sql = "SELECT id FROM items WHERE id < 1000 ORDER BY id";
    let join_sql = "SELECT items.id, name FROM items JOIN authors ON authors.id = author_id ORDER BY items.id";
    let arguments =
        [SMALL_CLUSTER, &["--primary-arg=--migration-timeout=0s", "--primary-arg=--transaction-bytes-max=1024"]]
            .concat();
    let cluster =
        Cluster::start(&database.server.get_url(), &format!("{query_sql};\n-- name: joined\n{join_sql}"), &arguments);
    let joined = Recorder::start_for_query(&cluster, "joined");
    joined.expect_refusal();
    let mut script = Script::attach(database, cluster, query_sql);
    script.commit_transaction("ALTER TABLE authors RENAME name TO title");
    script.cluster.wait_for("the join fails", || joined.get_refusal());
    run_during_failure(&mut script);
    let lsn = script.commit_transaction("INSERT INTO items VALUES (1, 1, 1)");
    script.recorder.wait_for_rows(&script.cluster, &script.expected_results[&lsn]);
    script.commit_transaction("ALTER TABLE authors RENAME title TO name");
    let lsn = script.commit_transaction("INSERT INTO items VALUES (2, 1, 1)");
    joined.wait_for_rows(&script.cluster, &query_rows(&mut script.client, join_sql));
    script.recorder.wait_for_rows(&script.cluster, &script.expected_results[&lsn]);
    assert_eq!(script.recorder.get_reset_count(), 0);
}

#[test]
fn reset_no_query_of_another_table_when_a_failed_join_is_repaired() {
    check_repair_without_reset(|_| {});
}

#[test]
fn retain_the_columns_of_a_failed_join_during_a_large_transaction() {
    check_repair_without_reset(|script| {
        script.database.execute("INSERT INTO items SELECT generate_series(1000, 600000)");
        script.cluster.wait_for_log_message("a large transaction is being applied");
        // Causes a catalog read.
        script.database.execute("ALTER TABLE authors ADD note text");
    });
}

#[test]
fn refuse_row_level_security_while_another_query_fails() {
    let database = Database::start(SCHEMA);
    let arguments = [SMALL_CLUSTER, &["--primary-arg=--migration-timeout=0s"]].concat();
    let queries_sql = format!("{QUERY};\n-- name: names\nSELECT name FROM authors");
    let cluster = Cluster::start(&database.server.get_url(), &queries_sql, &arguments);
    let names = Recorder::start_for_query(&cluster, "names");
    names.expect_refusal();
    let mut script = Script::attach(database, cluster, QUERY);
    script.commit_transaction("ALTER TABLE authors DROP name");
    script.cluster.wait_for("the query fails", || names.get_refusal());
    let expected_rows = script.recorder.get_rows();
    script.commit_transaction("ALTER TABLE items ENABLE ROW LEVEL SECURITY; INSERT INTO items VALUES (1, 1)");
    script.cluster.wait_for_log_message("replaced_by_queries");
    assert_eq!(script.recorder.get_rows(), expected_rows);
}

#[test]
#[should_panic(expected = "N34: a migration that outlasts the timeout ends its subscriptions")]
fn keep_a_subscription_for_a_minute_between_drop_and_create() {
    let (script, notes) = start_script(&[]);
    script.database.execute("DROP TABLE notes");
    for _ in 0..600 {
        assert_eq!(notes.get_refusal(), None, "N34: a migration that outlasts the timeout ends its subscriptions");
        std::thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn keep_the_values_of_types_that_are_widened_while_a_refusal_is_delayed() {
    let database = Database::start(&format!(
        "{SCHEMA}; CREATE TYPE status AS ENUM ('open'); ALTER TABLE items ADD status status;
        CREATE TABLE prices (id bigint PRIMARY KEY, amount numeric(5, 1))"
    ));
    let query_sql = "SELECT status::text, amount::text FROM items JOIN prices USING (id)";
    let queries_sql = format!("{query_sql};\n-- name: notes\n{NOTES_QUERY}");
    let cluster = Cluster::start(&database.server.get_url(), &queries_sql, &[SMALL_CLUSTER, &[LONG_TIMEOUT]].concat());
    let mut script = Script::attach(database, cluster, query_sql);
    script.commit_transaction(
        "DROP TABLE notes; ALTER TYPE status ADD VALUE 'done'; ALTER TABLE prices ALTER amount TYPE numeric",
    );
    let lsn = script.commit_transaction("INSERT INTO items VALUES (1, 1, 'done'); INSERT INTO prices VALUES (1, 1.25)");
    script.cluster.wait_until("the source has the rows", || script.cluster.wait_for_status("").version.position >= lsn);
    let lsn = script.commit_transaction("CREATE TABLE notes (id bigint PRIMARY KEY)");
    script.recorder.wait_for_rows(&script.cluster, &script.expected_results[&lsn]);
}
