//! Schema changes that a catalog check can miss: those that are decoded before they are visible, and those that are
//! reverted before the next check.

use livejoin_test_postgres::query_text_rows;
use rustix::process::Signal;

use crate::cluster::{Cluster, SMALL_CLUSTER, send_signal};
use crate::database::{Database, query_flush_lsn, query_rows, read_commit_lsns};
use crate::script::Script;

const SCHEMA: &str = "
    CREATE TYPE status AS ENUM ('open', 'done');
    CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, status status) PARTITION BY RANGE (id);
    CREATE TABLE low PARTITION OF items FOR VALUES FROM (0) TO (100);
    CREATE TABLE high PARTITION OF items FOR VALUES FROM (100) TO (200);
    CREATE TABLE spare (LIKE items);
    INSERT INTO items VALUES (1, 1, 'open'), (101, 1, 'done');
    INSERT INTO spare VALUES (201, 1, 'open');";
const QUERY: &str = "SELECT id, status FROM items WHERE team_id = 1 ORDER BY id";
const ATTACH_SQL: &str = "ALTER TABLE items ATTACH PARTITION spare FOR VALUES FROM (200) TO (300)";
const DETACH_SQL: &str = "ALTER TABLE items DETACH PARTITION spare";
const WAIT_MESSAGE: &str = "waiting for a transaction that changes";

/// A session with `synchronous_commit = on` waits for a standby that does not exist, after its commit is flushed.
fn start_script(publication_sql: &str) -> Script {
    let database = Database::start(&format!("{SCHEMA} {publication_sql}"));
    database.server.stop("fast");
    database.server.append_settings(&[("synchronous_standby_names", "absent"), ("synchronous_commit", "local")]);
    database.server.resume();
    let cluster = Cluster::start(&database.server.get_url(), QUERY, SMALL_CLUSTER);
    Script::attach(database, cluster, QUERY)
}

/// Keeps the first commit of `sql` invisible until the source has reacted, and returns its end LSN.
fn commit_with_delayed_visibility(script: &mut Script, sql: &'static str) -> u64 {
    let Script { cluster, client, database, .. } = script;
    let count_waits = || cluster.read_file("up.log").matches(WAIT_MESSAGE).count();
    let (start_lsn, wait_count) = (query_flush_lsn(client), count_waits());
    let mut session = database.server.connect();
    session.batch_execute("SET synchronous_commit = on").unwrap();
    let thread = std::thread::spawn(move || session.batch_execute(sql));
    let xid: u32 = cluster.wait_for("the commit waits for the standby", || {
        let rows = query_text_rows(client, "SELECT backend_xid FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
        rows.unwrap().pop()?.remove(0)?.parse().ok()
    });
    let lsn = read_commit_lsns(client, start_lsn)[&xid];
    cluster.wait_until("the source waits", || {
        let version = cluster.wait_for_status("").version;
        assert!(version.position < lsn, "version {version} was delivered without the effect of: {sql}");
        count_waits() > wait_count
    });
    let terminate_sql = "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
    client.batch_execute(terminate_sql).unwrap();
    thread.join().unwrap().unwrap_err();
    script.expected_results.insert(lsn, query_rows(client, QUERY));
    lsn
}

fn check_invisible_commit(publication_sql: &str, sql: &'static str) -> Script {
    let mut script = start_script(publication_sql);
    script.check_reloaded_after(|script| commit_with_delayed_visibility(script, sql));
    script
}

/// Commits `statements` as one transaction each between two catalog checks, which must lead to a reset.
fn check_reverted_change(script: &mut Script, statements: &[&str]) {
    script.check_reloaded_after(|script| {
        let source = script.cluster.wait_for_source("streaming");
        send_signal(&source, Signal::STOP);
        let lsn = statements.iter().map(|sql| script.commit_transaction(sql)).max().unwrap();
        send_signal(&source, Signal::CONT);
        lsn
    });
}

#[test]
fn wait_for_an_invisible_attach() {
    check_invisible_commit("", ATTACH_SQL).check_results();
}

#[test]
fn wait_for_an_invisible_concurrent_detach() {
    let publication_sql = "CREATE PUBLICATION livejoin FOR ALL TABLES";
    let mut script = check_invisible_commit(publication_sql, "ALTER TABLE items DETACH PARTITION high CONCURRENTLY");
    // The detach was interrupted after its first transaction. The partition is still published, but queries omit it.
    script.check_followed("INSERT INTO high VALUES (102, 1, 'open'); INSERT INTO low VALUES (2, 1, 'open')");
    script.check_results();
}

#[test]
fn wait_for_an_invisible_enum_rename_in_a_subtransaction() {
    let sql = "BEGIN; SAVEPOINT s; ALTER TYPE status RENAME VALUE 'open' TO 'new'; RELEASE s; COMMIT";
    check_invisible_commit("", sql).check_results();
}

#[test]
fn wait_for_an_invisible_publication_change() {
    let sql = "ALTER PUBLICATION livejoin SET (publish = 'insert'); UPDATE items SET status = 'done';
        ALTER PUBLICATION livejoin SET (publish = 'insert, update, delete, truncate')";
    let mut script = check_invisible_commit("", sql);
    let sql = "ALTER PUBLICATION livejoin DROP TABLE items; UPDATE items SET status = 'open'";
    script.check_reloaded_after(|script| commit_with_delayed_visibility(script, sql));
    script.check_results();
}

#[test]
fn wait_for_an_invisible_row_filter_on_a_partition() {
    let mut script = start_script("");
    script.check_reloaded_after(|script| {
        let sql = "ALTER PUBLICATION livejoin ADD TABLE low WHERE (id < 0); UPDATE items SET status = 'done'";
        commit_with_delayed_visibility(script, sql);
        script.cluster.wait_for_log_message("with no row filter");
        script.commit_transaction("DROP PUBLICATION livejoin")
    });
    script.check_results();
}

#[test]
fn reload_after_a_reverted_attach() {
    let mut script = start_script("");
    check_reverted_change(&mut script, &[ATTACH_SQL, DETACH_SQL]);
    check_reverted_change(&mut script, &[ATTACH_SQL, "DROP TABLE spare"]);
    let create_sql = "CREATE TABLE spare (LIKE items); INSERT INTO spare VALUES (202, 1, 'done')";
    check_reverted_change(&mut script, &[create_sql, ATTACH_SQL, DETACH_SQL]);
    script.check_results();
}

#[test]
fn reload_after_a_reverted_enum_rename() {
    let mut script = start_script("");
    let statements =
        ["ALTER TYPE status RENAME VALUE 'open' TO 'new'", "ALTER TYPE status RENAME VALUE 'new' TO 'open'"];
    check_reverted_change(&mut script, &statements);
    script.check_results();
}

#[test]
fn reload_after_a_partition_was_temporarily_unpublished() {
    let mut script = start_script("CREATE PUBLICATION livejoin FOR TABLE low, high");
    script.check_reloaded(&["ALTER PUBLICATION livejoin DROP TABLE low; UPDATE low SET status = 'done';
        ALTER PUBLICATION livejoin ADD TABLE low"]);
    script.check_results();
}

#[test]
fn do_not_wait_for_writes_maintenance_or_aborted_changes() {
    let mut script = start_script("");
    let mut session = script.database.server.connect();
    let aborted_sql =
        "BEGIN; ALTER TYPE status RENAME VALUE 'open' TO 'new'; ALTER PUBLICATION livejoin DROP TABLE items";
    session.batch_execute(&format!("{aborted_sql}; ROLLBACK")).unwrap();
    session.batch_execute("BEGIN; INSERT INTO items VALUES (3, 1, 'open'); ANALYZE items").unwrap();
    script.check_followed("CREATE TABLE unrelated (id bigint); INSERT INTO items VALUES (4, 1, 'open')");
    script.check_results();
}
