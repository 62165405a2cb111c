//! Schema changes that a catalog check can miss: those that are decoded before they are visible, and those that are
//! reverted before the next check.

use livejoin_progress::Version;
use livejoin_test_postgres::query_text_rows;
use rustix::process::Signal;
use serde_json::Value;

use crate::cluster::{Cluster, SMALL_CLUSTER, has_process_state, send_signal};
use crate::database::{Database, query_flush_lsn, query_integer, query_rows, read_commit_lsns};
use crate::recorder::{check_sync, query_result_version, sync_to_version, wait_for_result_position};
use crate::script::Script;

const SCHEMA: &str = "
    CREATE TYPE status AS ENUM ('open', 'done');
    CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, status status) PARTITION BY RANGE (id);
    CREATE TABLE low PARTITION OF items FOR VALUES FROM (0) TO (100);
    CREATE TABLE high PARTITION OF items FOR VALUES FROM (100) TO (200);
    CREATE TABLE spare (LIKE items);
    INSERT INTO items VALUES (1, 1, 'open'), (101, 1, 'done');
    INSERT INTO spare VALUES (201, 1, 'open');";
const UNPARTITIONED_SCHEMA: &str = "
    CREATE SCHEMA other;
    CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, status text);
    CREATE TABLE other.items (LIKE items INCLUDING ALL);
    INSERT INTO items VALUES (1, 1, 'open');
    INSERT INTO other.items VALUES (2, 1, 'done');";
const QUERY: &str = "SELECT id, status FROM items WHERE team_id = 1 ORDER BY id";
const ATTACH_SQL: &str = "ALTER TABLE items ATTACH PARTITION spare FOR VALUES FROM (200) TO (300)";
const TEMPORARY_PARTITION_STATEMENTS: [&str; 3] = [
    "CREATE TABLE brief (LIKE items); INSERT INTO brief VALUES (301, 1, 'open')",
    "ALTER TABLE items ATTACH PARTITION brief FOR VALUES FROM (300) TO (400)",
    "DROP TABLE brief",
];
const CREATE_CHILD_SQL: &str = "CREATE TABLE child () INHERITS (items); INSERT INTO child VALUES (3, 1, 'open')";
/// Gives `pg_inherits` a row.
const UNRELATED_CHILD_SQL: &str = "CREATE TABLE unrelated () INHERITS (other.items)";
const SWAP_SCHEMAS_SQL: &str =
    "ALTER SCHEMA public RENAME TO t; ALTER SCHEMA other RENAME TO public; ALTER SCHEMA t RENAME TO other";
const DETACH_SQL: &str = "ALTER TABLE items DETACH PARTITION spare";
/// Omits the source's own barrier, which waits for the standby too.
const WAITING_SESSIONS_SQL: &str =
    "FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND application_name !~ 'barrier'";
const WAIT_MESSAGE: &str = "waiting for a transaction that changes";
const PAUSE_MESSAGE: &str = "waiting for a commit to become visible";

/// A session with `synchronous_commit = on` waits for a standby that does not exist, after its commit is flushed.
fn start_script(publication_sql: &str) -> Script {
    start_script_with_schema(&format!("{SCHEMA} {publication_sql}"))
}

fn start_script_with_schema(schema_sql: &str) -> Script {
    let database = Database::start(schema_sql);
    database.server.stop("fast");
    database.server.append_settings(&[("synchronous_standby_names", "absent"), ("synchronous_commit", "local")]);
    database.server.resume();
    let cluster = Cluster::start(&database.server.get_url(), QUERY, SMALL_CLUSTER);
    Script::attach(database, cluster, QUERY)
}

fn start_unpartitioned_script(publication_sql: &str) -> Script {
    Script::start(&format!("{UNPARTITIONED_SCHEMA} {publication_sql}"), QUERY, &[])
}

/// Keeps the first commit of `sql` invisible until the source has logged `message`, and returns its end LSN. No query may
/// pass that LSN, and the log only if the stream omits the commit.
fn commit_with_delayed_visibility(script: &mut Script, sql: &'static str, message: &str) -> u64 {
    let Script { cluster, client, database, .. } = script;
    let count_messages = |message| cluster.read_file("up.log").matches::<&str>(message).count();
    let (start_lsn, message_count) = (query_flush_lsn(client), count_messages(message));
    let pause_count = count_messages(PAUSE_MESSAGE);
    let is_paused = || count_messages(PAUSE_MESSAGE) > pause_count;
    let mut session = database.server.connect();
    session.batch_execute("SET synchronous_commit = on").unwrap();
    let thread = std::thread::spawn(move || session.batch_execute(sql));
    let xid: u32 = cluster.wait_for("the commit waits for the standby", || {
        let rows = query_text_rows(client, &format!("SELECT backend_xid {WAITING_SESSIONS_SQL}"));
        rows.unwrap().pop()?.remove(0)?.parse().ok()
    });
    let lsn = read_commit_lsns(client, start_lsn)[&xid];
    let get_log_position = || cluster.find_status("").map(|status| status.version.position);
    let check_positions = || {
        let log_position = get_log_position().filter(|_| message == PAUSE_MESSAGE || is_paused());
        let position = query_result_version(cluster).map(|version| version.position).max(log_position);
        assert!(position < Some(lsn), "position {position:?} was delivered without the effect of: {sql}");
    };
    cluster.wait_until(message, || {
        check_positions();
        count_messages(message) > message_count
    });
    cluster.wait_until("the stream has passed the commit", || {
        is_paused() || get_log_position().is_none_or(|position| position >= lsn)
    });
    check_positions();
    client.batch_execute(&format!("SELECT pg_terminate_backend(pid, 60000) {WAITING_SESSIONS_SQL}")).unwrap();
    thread.join().unwrap().unwrap_err();
    script.expected_results.insert(lsn, query_rows(client, QUERY));
    lsn
}

fn check_invisible_commit(publication_sql: &str, sql: &'static str) -> Script {
    let mut script = start_script(publication_sql);
    script.check_copied_after(|script| commit_with_delayed_visibility(script, sql, WAIT_MESSAGE));
    script
}

/// Hides that the script's session is idle, which would prove to the source that its transaction has not committed.
const UNTRACKED_BEGIN_SQL: &str = "SET track_activities = off; BEGIN";

/// Matches the id of the script's open transaction, since the source may have waited for an earlier one too.
fn wait_until_transaction_is_awaited(script: &mut Script) {
    let xids = format!(r#"\"{}\""#, query_integer(&mut script.client, "SELECT txid_current()"));
    script.cluster.wait_until("the source waits for the open transaction", || {
        script.cluster.read_file("up.log").lines().any(|line| line.contains(WAIT_MESSAGE) && line.contains(&xids))
    });
}

/// Returns the source once it is stopped and PostgreSQL has answered every catalog query that it had sent.
fn pause_source(Script { cluster, client, .. }: &mut Script) -> Value {
    let source = cluster.wait_for_source("streaming");
    cluster.pause_node(&source);
    let backends_sql = "FROM pg_stat_activity WHERE backend_type = 'client backend' AND application_name ^@ 'livejoin'
        AND application_name !~ 'barrier'";
    let rows = query_text_rows(client, &format!("SELECT pid {backends_sql}")).unwrap();
    assert!(!rows.is_empty(), "the source has no connection for queries");
    for pid in rows.iter().map(|row| row[0].as_ref().unwrap().parse().unwrap()) {
        let active_count_sql = format!("SELECT count(*) {backends_sql} AND pid = {pid} AND state = 'active'");
        // A backend that has yet to read its query is reported as idle, but its process is runnable.
        cluster.wait_until("the source's backend is idle", || {
            has_process_state(pid, "sleeping") && query_integer(client, &active_count_sql) == 0
        });
    }
    source
}

/// Commits `statements` as one transaction each between two catalog checks. Returns the end LSN of the last.
fn commit_between_checks(script: &mut Script, statements: &[&str]) -> u64 {
    let source = pause_source(script);
    let lsn = statements.iter().map(|sql| script.commit_transaction(sql)).max().unwrap();
    send_signal(&source, Signal::CONT);
    lsn
}

#[track_caller]
fn check_reverted_change(script: &mut Script, statements: &[&str]) {
    script.check_copied_after(|script| commit_between_checks(script, statements));
}

#[test]
fn copy_before_an_invisible_attach() {
    let mut script = start_script("");
    script.check_copied_after(|script| commit_with_delayed_visibility(script, ATTACH_SQL, PAUSE_MESSAGE));
    script.check_results();
}

#[test]
fn wait_for_invisible_changes_of_tables_and_columns() {
    let mut script = start_script("");
    for sql in [
        "ALTER TABLE items ALTER status TYPE status USING 'done'",
        "ALTER TABLE items DROP CONSTRAINT items_pkey, ADD PRIMARY KEY (id, team_id)",
        "ALTER TABLE items DETACH PARTITION high",
        "DROP TABLE low",
        "ALTER TABLE items RENAME TO old; ALTER TABLE high RENAME TO items",
        "CREATE SCHEMA new; CREATE TABLE new.items (LIKE items INCLUDING ALL); ALTER SCHEMA public RENAME TO old;
            ALTER SCHEMA new RENAME TO public",
    ] {
        script.check_copied_after(|script| commit_with_delayed_visibility(script, sql, WAIT_MESSAGE));
    }
    script.check_results();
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
fn wait_for_an_invisible_rewrite_in_a_subtransaction() {
    let sql = "BEGIN; SAVEPOINT s; ALTER TABLE items ALTER status TYPE text USING 'done'; RELEASE s; COMMIT";
    let mut script = start_script_with_schema(UNPARTITIONED_SCHEMA);
    script.check_copied_after(|script| commit_with_delayed_visibility(script, sql, WAIT_MESSAGE));
    script.check_results();
}

#[test]
fn wait_for_an_invisible_publication_change() {
    let sql = "ALTER PUBLICATION livejoin SET (publish = 'insert'); UPDATE items SET status = 'done';
        ALTER PUBLICATION livejoin SET (publish = 'insert, update, delete, truncate')";
    let mut script = check_invisible_commit("", sql);
    let sql = "ALTER PUBLICATION livejoin DROP TABLE items; UPDATE items SET status = 'open'";
    script.check_copied_after(|script| commit_with_delayed_visibility(script, sql, WAIT_MESSAGE));
    script.check_results();
}

#[test]
fn reload_before_an_invisible_row_filter_on_a_partition() {
    let mut script = start_script("");
    script.check_reloaded_after(|script| {
        let sql = "ALTER PUBLICATION livejoin ADD TABLE low WHERE (id < 0); UPDATE items SET status = 'done'";
        commit_with_delayed_visibility(script, sql, PAUSE_MESSAGE);
        script.cluster.wait_for_log_message("with no row filter");
        script.commit_transaction("DROP PUBLICATION livejoin")
    });
    script.check_results();
}

#[test]
fn copy_after_a_reverted_attach() {
    let mut script = start_script("");
    check_reverted_change(&mut script, &[ATTACH_SQL, DETACH_SQL]);
    check_reverted_change(&mut script, &[ATTACH_SQL, "DROP TABLE spare"]);
    let create_sql = "CREATE TABLE spare (LIKE items); INSERT INTO spare VALUES (202, 1, 'done')";
    check_reverted_change(&mut script, &[create_sql, ATTACH_SQL, DETACH_SQL]);
    script.check_results();
}

#[test]
fn copy_after_a_partition_that_left_no_catalog_row() {
    let mut script = start_script("CREATE PUBLICATION livejoin FOR TABLE low, high");
    check_reverted_change(&mut script, &TEMPORARY_PARTITION_STATEMENTS);
    let create_sql = "CREATE TABLE brief PARTITION OF items DEFAULT; INSERT INTO items VALUES (301, 1, 'open')";
    check_reverted_change(&mut script, &[create_sql, "DROP TABLE brief"]);
    let statements = [
        &["ALTER EVENT TRIGGER livejoin_report_ddl DISABLE"][..],
        &TEMPORARY_PARTITION_STATEMENTS,
        &["ALTER EVENT TRIGGER livejoin_report_ddl ENABLE ALWAYS"],
    ];
    check_reverted_change(&mut script, &statements.concat());

    let (database, mut cluster) = script.check_results();
    let copy_count = cluster.count_copies();
    cluster.restart(QUERY, || TEMPORARY_PARTITION_STATEMENTS.into_iter().for_each(|sql| database.execute(sql)));
    cluster.wait_until("the table is copied", || cluster.count_copies() > copy_count);
}

#[test]
fn copy_after_a_reverted_row_filter_on_a_partition() {
    let mut script = start_script("");
    for (sql, status) in [("ADD TABLE low WHERE (id < 0)", "done"), ("SET TABLE items, low WHERE (id < 0)", "open")] {
        let filter_sql = format!("ALTER PUBLICATION livejoin {sql}; UPDATE items SET status = '{status}'");
        check_reverted_change(&mut script, &[&filter_sql, "ALTER PUBLICATION livejoin DROP TABLE low"]);
    }
    script.check_results();
}

/// PostgreSQL ignores the row filter of a table whose schema is published.
#[test]
fn follow_a_reverted_row_filter_in_a_published_schema() {
    let mut script = start_unpartitioned_script("CREATE PUBLICATION livejoin FOR TABLES IN SCHEMA public");
    script.check_followed(
        "ALTER PUBLICATION livejoin ADD TABLE items WHERE (id < 0); UPDATE items SET status = 'done';
        ALTER PUBLICATION livejoin DROP TABLE items",
    );
    script.check_results();
}

#[test]
fn copy_after_a_table_was_temporarily_outside_its_published_schema() {
    let mut script = start_unpartitioned_script("CREATE PUBLICATION livejoin FOR TABLES IN SCHEMA public");
    script.check_copied(&["CREATE SCHEMA third; ALTER TABLE items SET SCHEMA third;
        UPDATE third.items SET status = 'done'; ALTER TABLE third.items SET SCHEMA public"]);
    script.check_results();
}

#[test]
fn copy_after_a_table_or_partition_was_temporarily_unlogged() {
    let unpartitioned_script = start_unpartitioned_script("CREATE PUBLICATION livejoin FOR ALL TABLES");
    for (mut script, name) in [(unpartitioned_script, "items"), (start_script(""), "low")] {
        let sql = format!("ALTER TABLE {name} SET UNLOGGED; UPDATE items SET status = 'done'");
        check_reverted_change(&mut script, &[&sql, &format!("ALTER TABLE {name} SET LOGGED")]);
        script.check_results();
    }
}

#[test]
fn follow_a_single_rewrite_or_change_of_owner_without_a_copy() {
    for sql in ["ALTER TABLE items OWNER TO pg_monitor", "TRUNCATE items", "CLUSTER items USING items_pkey"] {
        let mut script = start_unpartitioned_script("CREATE PUBLICATION livejoin FOR ALL TABLES");
        script.check_followed(&format!("{sql}; INSERT INTO items VALUES (5, 1, 'open')"));
        script.check_results();
    }
}

#[test]
fn copy_after_a_change_that_its_own_transaction_reverts() {
    for sql in [
        "ALTER TABLE items SET UNLOGGED; UPDATE items SET status = 'done'; ALTER TABLE items SET LOGGED",
        "CREATE SCHEMA third; ALTER TABLE items SET SCHEMA third; UPDATE third.items SET status = 'done';
            ALTER TABLE third.items SET SCHEMA public; ALTER TABLE items OWNER TO pg_monitor",
    ] {
        for vacuum_sql in ["VACUUM", "VACUUM FULL"].map(|command| format!("{command} pg_class, pg_type")) {
            let mut script = start_unpartitioned_script("CREATE PUBLICATION livejoin FOR TABLES IN SCHEMA public");
            script.check_copied_after(|script| {
                let source = pause_source(script);
                let lsn = script.commit_transaction(sql);
                script.database.execute(&vacuum_sql);
                send_signal(&source, Signal::CONT);
                lsn
            });
            script.check_results();
        }
    }
}

#[test]
fn copy_when_a_name_refers_to_another_table() {
    let mut script = start_unpartitioned_script("CREATE PUBLICATION livejoin FOR ALL TABLES");
    script.check_copied(&[SWAP_SCHEMAS_SQL]);
    script.client.batch_execute("SET search_path = public, other").unwrap();
    let replace_sql = "ALTER TABLE items RENAME TO old";
    check_reverted_change(&mut script, &[replace_sql, "ALTER TABLE old RENAME TO items"]);
    script.check_results();
}

#[test]
fn copy_without_a_refusal_after_a_primary_key_was_replaced_between_two_checks() {
    let mut script = start_unpartitioned_script("");
    let add_key_sql = "ALTER TABLE items ADD PRIMARY KEY (team_id, id); INSERT INTO items VALUES (1, 2, 'done')";
    check_reverted_change(&mut script, &["ALTER TABLE items DROP CONSTRAINT items_pkey", add_key_sql]);
    script.check_results();
}

#[test]
fn copy_after_a_temporary_inheritance_child() {
    let mut script = start_unpartitioned_script("");
    // Only the first child changes the parent's catalog row.
    (0..2).for_each(|_| check_reverted_change(&mut script, &[CREATE_CHILD_SQL, "DROP TABLE child"]));
    script.check_results();
}

#[test]
fn copy_after_a_temporary_inheritance_child_and_an_analyze() {
    let mut script = start_unpartitioned_script("");
    for sql in [
        "ANALYZE items; SELECT pg_stat_reset_single_table_counters('items'::regclass)",
        "ANALYZE items; SELECT pg_stat_reset()",
        "ANALYZE items",
        "ANALYZE items (id); GRANT SELECT ON items TO PUBLIC",
    ] {
        check_reverted_change(&mut script, &[CREATE_CHILD_SQL, "DROP TABLE child", sql]);
    }
    script.check_results();
}

#[test]
fn copy_after_an_inheritance_child_that_an_awaited_transaction_drops() {
    let mut script = start_unpartitioned_script("");
    script.check_copied_after(|script| {
        let source = pause_source(script);
        script.commit_transaction(CREATE_CHILD_SQL);
        script.client.batch_execute(&format!("{UNTRACKED_BEGIN_SQL}; GRANT SELECT ON items TO PUBLIC")).unwrap();
        send_signal(&source, Signal::CONT);
        wait_until_transaction_is_awaited(script);
        script.commit_transaction("DROP TABLE child; ANALYZE items")
    });
    script.check_results();
}

#[test]
fn copy_after_a_temporary_inheritance_child_without_statistics() {
    let mut script = start_unpartitioned_script("ALTER DATABASE postgres SET track_counts = off");
    check_reverted_change(&mut script, &[CREATE_CHILD_SQL, "DROP TABLE child; ANALYZE items"]);
    script.check_results();
}

#[test]
fn copy_after_a_temporary_inheritance_child_while_no_source_runs() {
    let (database, mut cluster) = start_unpartitioned_script("").check_results();
    // A crash discards the statistics, and with them the count of `ANALYZE` runs.
    for (vacuum_sql, stop_mode) in [("VACUUM pg_inherits", "immediate"), ("VACUUM FULL pg_inherits", "fast")] {
        let copy_count = cluster.count_copies();
        cluster.restart(QUERY, || {
            for sql in [CREATE_CHILD_SQL, "DROP TABLE child", "ANALYZE items", vacuum_sql] {
                database.execute(sql);
            }
            database.server.stop(stop_mode);
            database.server.resume();
        });
        wait_for_result_position(&cluster, query_flush_lsn(&mut database.server.connect()));
        assert_eq!(cluster.count_copies(), copy_count + 1, "{vacuum_sql}");
    }
}

#[test]
fn do_not_copy_for_maintenance_in_a_database_with_inheritance() {
    let mut script = start_unpartitioned_script(UNRELATED_CHILD_SQL);
    for sql in ["GRANT SELECT ON items TO PUBLIC", "GRANT USAGE ON SCHEMA public TO pg_monitor", "TRUNCATE items"] {
        script.check_followed("ANALYZE items; UPDATE items SET id = id + 1");
        script.check_followed(sql);
    }
    script.client.batch_execute(&format!("{UNTRACKED_BEGIN_SQL}; ALTER TABLE items ADD extra integer")).unwrap();
    wait_until_transaction_is_awaited(&mut script);
    script.check_followed("INSERT INTO items VALUES (1, 1, 'open'); ANALYZE items");

    let (database, mut cluster) = script.check_results();
    for statements in [&["VACUUM ANALYZE", "CREATE INDEX ON items (status)"][..], &["GRANT INSERT ON items TO PUBLIC"]]
    {
        cluster.restart(QUERY, || statements.iter().for_each(|sql| database.execute(sql)));
        sync_to_version(&cluster, Version::new(1, query_flush_lsn(&mut database.server.connect())));
        assert_eq!(cluster.count_copies(), 1, "{statements:?}");
    }
}

#[test]
fn do_not_copy_for_a_grant_with_an_analyze_if_a_child_is_ruled_out() {
    let trigger_sql = include_str!("../../../postgres/src/event_trigger.sql");
    for setup_sql in ["", &format!("{UNRELATED_CHILD_SQL}; {trigger_sql}")] {
        let (database, mut cluster) = start_unpartitioned_script(setup_sql).check_results();
        let statements = ["GRANT SELECT ON items TO PUBLIC", "VACUUM FULL ANALYZE"];
        cluster.restart(QUERY, || statements.iter().for_each(|sql| database.execute(sql)));
        sync_to_version(&cluster, Version::new(1, query_flush_lsn(&mut database.server.connect())));
        assert_eq!(cluster.count_copies(), 1, "{setup_sql}");
    }
}

#[test]
fn copy_after_a_reverted_swap_of_schemas() {
    let mut script = start_unpartitioned_script("");
    for sql in ["", "GRANT USAGE ON SCHEMA public, other TO pg_monitor", "DROP SCHEMA other CASCADE"] {
        check_reverted_change(&mut script, &[SWAP_SCHEMAS_SQL, &format!("{SWAP_SCHEMAS_SQL}; {sql}")]);
    }
    script.check_results();
}

#[test]
fn copy_after_an_inheritance_child_of_a_session_without_statistics() {
    let mut script = start_unpartitioned_script("ALTER ROLE postgres SET track_counts = off");
    script.client.batch_execute("SET track_counts = off").unwrap();
    check_reverted_change(&mut script, &[CREATE_CHILD_SQL, "DROP TABLE child", "ANALYZE items"]);
    script.check_results();
}

#[test]
fn copy_after_a_new_partition_was_loaded_while_it_was_detached() {
    let mut script = start_script("");
    script.check_copied(&["CREATE TABLE rest PARTITION OF items DEFAULT; ALTER TABLE items DETACH PARTITION rest;
        INSERT INTO rest VALUES (301, 1, 'open'); ALTER TABLE items ATTACH PARTITION rest DEFAULT"]);
    script.check_results();
}

#[test]
fn copy_after_a_new_enum_label_was_renamed_between_two_checks() {
    let mut script = start_script("");
    let add_sql = "ALTER TYPE status ADD VALUE 'closed'";
    let rename_sql = "ALTER TYPE status RENAME VALUE 'closed' TO 'archived'";
    check_reverted_change(&mut script, &[add_sql, "UPDATE items SET status = 'closed'", rename_sql, add_sql]);
    script.check_results();
}

#[test]
fn apply_a_not_null_constraint_to_no_earlier_version() {
    let query_sql = "SELECT count(status) AS status_count, sum(id)::bigint AS id_sum FROM items";
    let mut script = Script::start(&format!("{UNPARTITIONED_SCHEMA} UPDATE items SET status = NULL"), query_sql, &[]);
    let source = pause_source(&mut script);
    // Each of these fills a batch of the stream.
    for _ in 0..10 {
        script.commit_transaction(
            "UPDATE items SET id = id + 1; SELECT pg_logical_emit_message(true, 'test', repeat(' ', 1 << 21))",
        );
    }
    let lsn = script
        .commit_transaction("UPDATE items SET status = 'open', id = 0; ALTER TABLE items ALTER status SET NOT NULL");
    send_signal(&source, Signal::KILL);
    script.wait_until_settled(lsn);
    assert_eq!((script.cluster.count_copies(), script.recorder.get_reset_count()), (1, 0));
    script.check_results();
}

#[test]
fn apply_a_collation_to_no_earlier_version() {
    let schema_sql = format!("{UNPARTITIONED_SCHEMA} INSERT INTO items VALUES (100, 1, 'Zero')");
    let mut script = Script::start(&schema_sql, "SELECT id FROM items ORDER BY status LIMIT 1", &[]);
    let source = pause_source(&mut script);
    // Each of these fills a batch of the stream.
    for _ in 0..40 {
        script.commit_transaction(
            "UPDATE items SET id = id + 1; SELECT pg_logical_emit_message(true, 'test', repeat(' ', 1 << 21))",
        );
    }
    let lsn = script.commit_transaction(r#"ALTER TABLE items ALTER status TYPE text COLLATE "en-x-icu""#);
    send_signal(&source, Signal::KILL);
    script.wait_until_settled(lsn);
    assert_eq!(script.cluster.count_copies(), 1);
    script.check_results();
}

const WHOLE_ROW_QUERY: &str = "SELECT to_jsonb(i)::text AS item FROM items i";

/// Commits `first_sql`, many updates and `last_sql` while the source is paused, and compares every delivered version.
fn check_migration_under_lag(query_sql: &'static str, first_sql: &str, last_sql: &str) {
    let schema_sql = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, extra text, first text, second text);
        INSERT INTO items VALUES (1, 1, 'a', 'b', 'c')";
    let mut script = Script::start(schema_sql, query_sql, &[]);
    let source = pause_source(&mut script);
    script.commit_transaction(first_sql);
    // Each of these fills a batch of the stream.
    for _ in 0..20 {
        script.commit_transaction(
            "UPDATE items SET id = id + 1; SELECT pg_logical_emit_message(true, 'test', repeat(' ', 1 << 21))",
        );
    }
    let lsn = script.commit_transaction(last_sql);
    send_signal(&source, Signal::KILL);
    script.wait_until_settled(lsn);
    script.check_results();
}

#[test]
fn apply_a_dropped_column_to_no_earlier_version() {
    check_migration_under_lag(WHOLE_ROW_QUERY, "UPDATE items SET id = 2", "ALTER TABLE items DROP extra");
}

#[test]
fn apply_a_dropped_column_that_shifts_an_alias_to_no_earlier_version() {
    let query_sql = "SELECT a, d || (SELECT max(second) FROM items) AS text FROM (SELECT * FROM items) i (a, b, c, d)";
    check_migration_under_lag(query_sql, "UPDATE items SET id = 2", "ALTER TABLE items DROP extra");
}

#[test]
fn deliver_no_version_without_a_column_that_was_added_and_dropped_between_two_checks() {
    check_migration_under_lag(WHOLE_ROW_QUERY, "ALTER TABLE items ADD note text", "ALTER TABLE items DROP note");
}

#[test]
fn apply_a_time_zone_to_no_earlier_version() {
    let query_sql = "SELECT to_timestamp(id)::text AS time FROM items";
    let zone_sql =
        "ALTER ROLE postgres SET TimeZone = 'Asia/Tokyo'; SET TimeZone = 'Asia/Tokyo'; UPDATE items SET id = 0";
    check_migration_under_lag(query_sql, "UPDATE items SET id = 2", zone_sql);
}

#[test]
#[should_panic(expected = "N874: a dropped column beside many updates of another one copies the table")]
fn follow_a_dropped_column_beside_updates_that_fill_a_catalog_page() {
    let mut script = start_unpartitioned_script("ALTER TABLE items ADD unread text");
    let sql = format!("{} ALTER TABLE items DROP unread", "ALTER TABLE items ALTER id SET STATISTICS 7;".repeat(200));
    let copy_count = count_copies_after(&mut script, &[&sql]);
    assert_eq!(copy_count, 0, "N874: a dropped column beside many updates of another one copies the table");
}

#[test]
fn copy_after_a_reverted_change_of_a_column_with_writes_in_between() {
    let mut script =
        start_unpartitioned_script("ALTER TABLE items ALTER status SET NOT NULL, ADD note text DEFAULT ''");
    let swap_sql = "ALTER TABLE items RENAME status TO t; ALTER TABLE items RENAME note TO status;
        ALTER TABLE items RENAME t TO note";
    check_reverted_change(&mut script, &[&format!("{swap_sql}; UPDATE items SET status = 'swapped'; {swap_sql}")]);
    let statements = [
        "ALTER TABLE items ALTER status DROP NOT NULL; UPDATE items SET status = NULL",
        "UPDATE items SET status = 'done'; ALTER TABLE items ALTER status SET NOT NULL",
    ];
    check_reverted_change(&mut script, &statements);
    let statements = ["status || 'x'", "left(status, 4)"]
        .map(|value| format!("ALTER TABLE items ALTER status TYPE text USING {value}"));
    check_reverted_change(&mut script, &[&statements[0], &statements[1]]);
    script.check_results();
}

#[test]
fn copy_after_a_reverted_swap_of_column_names() {
    let mut script = start_unpartitioned_script("ALTER TABLE items ADD note text DEFAULT '', ADD other text");
    let build_swap_sql = |left: &str, right: &str| {
        let renames = [(left, "t"), (right, left), ("t", right)];
        renames.map(|(old, new)| format!("ALTER TABLE items RENAME {old} TO {new}")).join(";")
    };
    let unread_sql = build_swap_sql("note", "other");
    script.check_followed(&format!("{unread_sql}; {unread_sql}; ALTER TABLE items ALTER status SET DEFAULT 'open'"));
    let swap_sql = build_swap_sql("status", "note");
    check_reverted_change(&mut script, &[&swap_sql, &swap_sql]);
    let statements = [
        "ALTER TABLE items RENAME status TO t; ALTER TABLE items ADD status text",
        "ALTER TABLE items DROP status; ALTER TABLE items RENAME t TO status",
    ];
    check_reverted_change(&mut script, &statements);

    let (database, mut cluster) = script.check_results();
    let copy_count = cluster.count_copies();
    cluster.restart(QUERY, || [&swap_sql, &swap_sql, "VACUUM"].iter().for_each(|sql| database.execute(sql)));
    cluster.wait_until("the table is copied", || cluster.count_copies() > copy_count);
}

#[test]
fn follow_an_invisible_new_partition() {
    let mut script = start_script("");
    let sql = "CREATE TABLE rest PARTITION OF items DEFAULT; INSERT INTO items VALUES (301, 1, 'open')";
    let lsn = commit_with_delayed_visibility(&mut script, sql, PAUSE_MESSAGE);
    script.wait_until_settled(lsn);
    assert_eq!((script.cluster.count_copies(), script.recorder.get_reset_count()), (1, 0));
    script.check_results();
}

#[test]
fn copy_after_a_reverted_enum_rename() {
    let mut script = start_script("");
    let statements =
        ["ALTER TYPE status RENAME VALUE 'open' TO 'new'", "ALTER TYPE status RENAME VALUE 'new' TO 'open'"];
    check_reverted_change(&mut script, &statements);
    script.check_results();
}

#[test]
fn copy_after_a_partition_was_temporarily_unpublished() {
    let mut script = start_script("CREATE PUBLICATION livejoin FOR TABLE low, high");
    script.check_copied(&["ALTER PUBLICATION livejoin DROP TABLE low; UPDATE low SET status = 'done';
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

#[test]
fn do_not_wait_for_a_table_lock_or_for_a_change_that_awaits_it() {
    let mut script = start_unpartitioned_script("");
    let (mut holder, mut waiter) = (script.database.server.connect(), script.database.server.connect());
    holder.batch_execute("BEGIN; LOCK items").unwrap();
    let thread = std::thread::spawn(move || waiter.batch_execute("ALTER TABLE items ADD extra integer"));
    let waiter_count_sql = "SELECT count(*) FROM pg_locks WHERE NOT granted AND mode = 'AccessExclusiveLock'";
    script.cluster.wait_until("the change awaits the lock", || query_integer(&mut script.client, waiter_count_sql) > 0);
    script.database.execute("INSERT INTO other.items VALUES (3)");
    let version = Version::new(1, query_flush_lsn(&mut script.client));
    check_sync(&script.cluster, version);
    holder.batch_execute("COMMIT").unwrap();
    thread.join().unwrap().unwrap();
    script.check_results();
}

#[test]
fn make_progress_during_consecutive_changes_of_a_table() {
    let mut script = start_unpartitioned_script("");
    let mut session = script.database.server.connect();
    let sql =
        "DO $$ BEGIN LOOP ALTER TABLE items SET (fillfactor = 90); PERFORM pg_sleep(0.5); COMMIT; END LOOP; END $$";
    let thread = std::thread::spawn(move || session.batch_execute(sql));
    // While the source waits for a transaction, its query has that transaction's id.
    let waiter_count_sql = "SELECT count(*) FROM pg_stat_activity source, pg_stat_activity change
        WHERE source.application_name ^@ 'livejoin' AND change.query ^@ 'DO '
            AND source.query ~ ('[ '']' || change.backend_xid || '[ ''].*pg_xact_status')";
    for _ in 0..5 {
        let Script { cluster, client, .. } = &mut script;
        cluster.wait_until("the source waits for the open change", || query_integer(client, waiter_count_sql) > 0);
        script.check_followed("UPDATE items SET id = id + 1");
    }
    script.database.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE query LIKE 'DO %'");
    thread.join().unwrap().unwrap_err();
    script.check_results();
}

#[test]
fn do_not_copy_for_changes_of_other_tables_and_publications() {
    let mut script = start_script("CREATE PUBLICATION livejoin FOR ALL TABLES");
    for sql in [
        "CREATE TABLE similar_items (LIKE items) PARTITION BY RANGE (id)",
        "CREATE UNLOGGED TABLE part PARTITION OF similar_items DEFAULT; ALTER TABLE part SET LOGGED",
        "INSERT INTO similar_items VALUES (1); DROP TABLE similar_items",
        "CREATE PUBLICATION other; ALTER PUBLICATION other ADD TABLE low WHERE (id < 0)",
        "CREATE TEMPORARY TABLE scratch (LIKE items); ALTER TABLE items ADD extra integer",
    ] {
        script.check_followed(&format!("{sql}; UPDATE items SET id = id + 1"));
    }
    script.check_results();
}

/// Commits `statements` between two catalog checks, and returns the number of copies that follow.
fn count_copies_after(script: &mut Script, statements: &[&str]) -> usize {
    let initial_count = script.cluster.count_copies();
    let lsn = commit_between_checks(script, statements);
    script.wait_until_settled(lsn);
    script.cluster.count_copies() - initial_count
}

#[test]
fn follow_two_truncations_without_a_copy() {
    let mut script = start_unpartitioned_script("CREATE PUBLICATION livejoin FOR ALL TABLES");
    let statements = ["TRUNCATE items; INSERT INTO items VALUES (5, 1, 'open')"; 2];
    assert_eq!(count_copies_after(&mut script, &statements), 0);
    script.check_results();
}

#[test]
#[should_panic(expected = "K19: a second rewrite copies the table")]
fn follow_two_rewrites_without_a_copy() {
    let mut script = start_unpartitioned_script("CREATE PUBLICATION livejoin FOR ALL TABLES");
    let statements = ["CLUSTER items USING items_pkey"; 2];
    assert_eq!(count_copies_after(&mut script, &statements), 0, "K19: a second rewrite copies the table");
}

#[test]
fn deliver_no_version_under_a_collation_that_was_reverted_between_two_checks() {
    let schema_sql = format!("{UNPARTITIONED_SCHEMA} INSERT INTO items VALUES (100, 1, 'Zero')");
    let mut script = Script::start(&schema_sql, "SELECT id FROM items ORDER BY status LIMIT 1", &[]);
    let source = pause_source(&mut script);
    script.commit_transaction(r#"ALTER TABLE items ALTER status TYPE text COLLATE "en-x-icu""#);
    // Each of these fills a batch of the stream.
    for _ in 0..40 {
        script.commit_transaction(
            "UPDATE items SET id = id + 1; SELECT pg_logical_emit_message(true, 'test', repeat(' ', 1 << 21))",
        );
    }
    let lsn = script.commit_transaction(r#"ALTER TABLE items ALTER status TYPE text COLLATE "default""#);
    send_signal(&source, Signal::KILL);
    script.wait_until_settled(lsn);
    assert_eq!((script.cluster.count_copies(), script.recorder.get_reset_count()), (1, 0));
    script.check_results();
}

#[test]
fn copy_after_a_row_was_written_under_a_type_that_was_reverted_without_a_rewrite() {
    let schema_sql = format!("{UNPARTITIONED_SCHEMA} ALTER TABLE items ADD amount integer");
    let mut script = Script::start(&schema_sql, "SELECT id, amount::text FROM items ORDER BY id", &[]);
    let statements = [
        "ALTER TABLE items ALTER amount TYPE oid",
        "UPDATE items SET amount = -1",
        "ALTER TABLE items ALTER amount TYPE integer",
    ];
    check_reverted_change(&mut script, &statements);
    script.check_results();
}

#[test]
fn deliver_no_version_under_a_type_that_was_reverted_between_two_checks() {
    let schema_sql =
        format!("{UNPARTITIONED_SCHEMA} ALTER TABLE items ADD due timestamp; UPDATE items SET due = '2020-01-01'");
    let mut script = Script::start(&schema_sql, "SELECT o.id, i.due::text FROM items i, other.items o", &[]);
    let source = pause_source(&mut script);
    script.commit_transaction("ALTER TABLE items ALTER due TYPE timestamptz");
    // Each of these fills a batch of the stream.
    for _ in 0..20 {
        script.commit_transaction(
            "UPDATE other.items SET id = id + 1; SELECT pg_logical_emit_message(true, 'test', repeat(' ', 1 << 21))",
        );
    }
    let lsn = script.commit_transaction("ALTER TABLE items ALTER due TYPE timestamp");
    send_signal(&source, Signal::KILL);
    script.wait_until_settled(lsn);
    script.check_results();
}
