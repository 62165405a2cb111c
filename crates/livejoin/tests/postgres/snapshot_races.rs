//! Schema changes that are made and reverted during a snapshot. PostgreSQL plans each copy with the current catalog.

use livejoin_test_postgres::postgres::Client;

use crate::cluster::{Cluster, SMALL_CLUSTER, create_application, get_text};
use crate::database::{Database, query_integer, query_rows};
use crate::recorder::Recorder;
use crate::script::Script;

/// Tables are copied in the order of their names.
const QUERY: &str = "SELECT id FROM head UNION ALL SELECT id FROM items UNION ALL SELECT id FROM tail ORDER BY id";

pub struct OpenTransaction {
    client: Client,
    backend_pid: u64,
}

impl OpenTransaction {
    pub fn start(database: &Database, sql: &str) -> Self {
        let mut client = database.server.connect();
        Self { backend_pid: query_integer(&mut client, &format!("BEGIN; {sql}; SELECT pg_backend_pid()")), client }
    }

    pub fn wait_for_blocked_source(&mut self, cluster: &Cluster) {
        let sql = format!("SELECT count(*) FROM pg_locks WHERE {} = ANY(pg_blocking_pids(pid))", self.backend_pid);
        cluster.wait_until("the source awaits the transaction", || query_integer(&mut self.client, &sql) > 0);
    }

    pub fn roll_back(mut self) {
        self.client.batch_execute("ROLLBACK").unwrap();
    }

    pub fn commit(mut self) {
        self.client.batch_execute("COMMIT").unwrap();
    }
}

/// Commits `change_sql` between the slot's creation and the copy of `items`, and `revert_sql` as early after that copy
/// as its locks allow. The snapshot's rows of `items` must be discarded.
fn check_discarded_snapshot(schema_sql: &str, change_sql: &str, revert_sql: &'static str) {
    let database = Database::start(&format!(
        "CREATE SCHEMA postgres; CREATE TABLE head (id bigint PRIMARY KEY, team_id bigint);
        CREATE TABLE tail (LIKE head INCLUDING ALL); {schema_sql}"
    ));
    // The slot's creation waits for two sets of transactions, and not for those that start later. `REINDEX` blocks the
    // planning of a table's copy, and no catalog query.
    let mut transaction = OpenTransaction::start(&database, "SELECT txid_current()");
    let cluster = Cluster::spawn(create_application(QUERY), &database.server.get_url(), SMALL_CLUSTER);
    for (lock_sql, sql) in
        [("SELECT txid_current()", ""), ("REINDEX TABLE head", ""), ("REINDEX TABLE tail", change_sql)]
    {
        transaction.wait_for_blocked_source(&cluster);
        database.execute(sql);
        std::mem::replace(&mut transaction, OpenTransaction::start(&database, lock_sql)).commit();
    }
    transaction.wait_for_blocked_source(&cluster);

    // The `GRANT` makes the last catalog check of the snapshot wait until the revert has committed.
    let mut revert = OpenTransaction::start(&database, "GRANT SELECT ON head TO PUBLIC");
    let thread = std::thread::spawn(move || revert.client.batch_execute(&format!("{revert_sql}; COMMIT")));
    transaction.commit();
    thread.join().unwrap().unwrap();
    cluster.wait_for_log_message("the snapshot is complete");
    let log = cluster.read_file("up.log");
    let mut lines = log.split("the snapshot is complete").next().unwrap().lines();
    let is_omitted = lines.any(|line| line.contains("the snapshot omits") && line.contains(r#""table":"items""#));
    assert!(is_omitted, "the first copy of items was deployed");

    cluster.wait_for_manifest();
    let mut script = Script::attach(database, cluster, QUERY);
    assert_eq!(query_rows(&mut script.client, QUERY), [["1"]]);
    script.check_followed("INSERT INTO items VALUES (3)");
    script.check_results();
}

#[test]
fn discard_a_snapshot_that_read_a_table_of_a_temporary_schema() {
    check_discarded_snapshot(
        "CREATE TABLE public.items (LIKE head INCLUDING ALL); INSERT INTO items VALUES (1)",
        "ALTER SCHEMA public RENAME TO old; CREATE SCHEMA public CREATE TABLE items (LIKE head)",
        "DROP SCHEMA public CASCADE; ALTER SCHEMA old RENAME TO public",
    );
}

#[test]
fn discard_a_snapshot_that_read_a_temporary_partition() {
    check_discarded_snapshot(
        "CREATE TABLE items (LIKE head INCLUDING ALL) PARTITION BY LIST (id);
        CREATE TABLE odd PARTITION OF items FOR VALUES IN (1, 3); INSERT INTO items VALUES (1);
        CREATE TABLE childless PARTITION OF items FOR VALUES IN (4) PARTITION BY LIST (id);
        CREATE TABLE spare (LIKE head); INSERT INTO spare VALUES (2)",
        "ALTER TABLE items ATTACH PARTITION spare FOR VALUES IN (2)",
        "ALTER TABLE items DETACH PARTITION spare",
    );
}

#[test]
fn scan_a_snapshot_only_once_its_commits_are_visible() {
    let database = Database::start("CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint)");
    database.server.stop("fast");
    database.server.append_settings(&[("synchronous_standby_names", "absent"), ("synchronous_commit", "local")]);
    database.server.append_settings(&[("log_statement", "all")]);
    database.server.resume();
    let query_sql = "SELECT id FROM items ORDER BY id";
    let mut first = OpenTransaction::start(&database, "SELECT txid_current()");
    let cluster = Cluster::spawn(create_application(query_sql), &database.server.get_url(), SMALL_CLUSTER);
    first.wait_for_blocked_source(&cluster);
    let mut second = OpenTransaction::start(&database, "SELECT txid_current()");
    first.commit();
    second.wait_for_blocked_source(&cluster);

    let (mut writer, mut client) = (database.server.connect(), database.server.connect());
    let thread = std::thread::spawn(move || {
        writer.batch_execute("SET synchronous_commit = on; INSERT INTO items VALUES (1, 1)")
    });
    let waiters_sql = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
    cluster
        .wait_until("the commit waits", || query_integer(&mut client, &format!("SELECT count(*) {waiters_sql}")) > 0);
    second.commit();
    // From 15.20 on, the slot's creation waits for the commit itself.
    let slot_waiter_sql =
        format!("SELECT count(*) FROM pg_locks WHERE pg_blocking_pids(pid) && ARRAY(SELECT pid {waiters_sql})");
    cluster.wait_until("the source waits for the commit", || {
        let log = cluster.read_file("up.log");
        assert!(!log.contains("the snapshot is complete"), "a snapshot with an invisible commit was deployed");
        log.contains("waiting for a commit to become visible") || query_integer(&mut client, &slot_waiter_sql) > 0
    });
    let server_log = database.server.read_log();
    let (_, snapshot_log) = server_log.split_once("BEGIN READ ONLY").unwrap();
    assert!(!snapshot_log.contains("DECLARE snapshot"), "a table was scanned before the commit was visible");
    assert!(!snapshot_log.contains("pg_attribute"), "the catalog was scanned before the commit was visible");
    database.execute(&format!("SELECT pg_cancel_backend(pid) {waiters_sql}"));
    thread.join().unwrap().unwrap();
    cluster.wait_for_manifest();
    let mut script = Script::attach(database, cluster, query_sql);
    script.check_followed("INSERT INTO items VALUES (2, 1)");
    script.check_results();
}

#[test]
fn copy_a_large_table_by_ranges_of_one_snapshot() {
    // The table has grown beyond its statistics.
    let database = Database::start(
        "CREATE TABLE items (id integer PRIMARY KEY, team_id bigint, amount integer, padding text);
        INSERT INTO items SELECT id, id % 7, 1, repeat('x', 1000) FROM generate_series(1, 16000) id; ANALYZE items;
        INSERT INTO items SELECT id, id % 7, 1, repeat('x', 1000) FROM generate_series(16001, 18000) id;
        ALTER ROLE postgres SET log_statement = 'all'",
    );
    let query_sql = "SELECT count(*)::integer AS row_count, sum(amount)::integer AS amount FROM items";
    let mut transaction = OpenTransaction::start(&database, "SELECT txid_current()");
    let cluster = Cluster::spawn(create_application(query_sql), &database.server.get_url(), SMALL_CLUSTER);
    for lock_sql in ["SELECT txid_current()", "LOCK items"] {
        transaction.wait_for_blocked_source(&cluster);
        std::mem::replace(&mut transaction, OpenTransaction::start(&database, lock_sql)).commit();
    }
    transaction.wait_for_blocked_source(&cluster);
    // A connection that saw this commit would find the new row versions in the last range.
    transaction
        .client
        .batch_execute("UPDATE items SET amount = 2 WHERE id % 10 = 0; DELETE FROM items WHERE id < 9")
        .unwrap();
    transaction.commit();
    cluster.wait_for_manifest();
    assert_eq!(database.server.read_log().matches("SET TRANSACTION SNAPSHOT").count(), 3);
    let expected_rows = query_rows(&mut database.server.connect(), query_sql);
    Recorder::start(&cluster).wait_for_rows(&cluster, &expected_rows);
    assert_eq!(cluster.count_copies(), 1, "only the snapshot");
    let metrics = get_text(&format!("{}/metrics", cluster.wait_for_source("streaming")["http_url"].as_str().unwrap()));
    assert!(metrics.contains("livejoin_postgres_snapshot_rows_total 18000\n"), "{metrics}");
}

#[test]
fn copy_beside_the_stream_once_a_snapshot_retains_half_of_the_allowed_wal() {
    let database = Database::start(
        "CREATE TABLE items AS SELECT 1 AS id, 1::bigint AS team_id; ALTER TABLE items ADD PRIMARY KEY (id)",
    );
    database.execute("ALTER SYSTEM SET max_slot_wal_keep_size = '64MB'");
    database.execute("SELECT pg_reload_conf()");
    let mut transaction = OpenTransaction::start(&database, "SELECT txid_current()");
    let cluster = Cluster::spawn(create_application("SELECT id FROM items"), &database.server.get_url(), SMALL_CLUSTER);
    for lock_sql in ["SELECT txid_current()", "LOCK items"] {
        transaction.wait_for_blocked_source(&cluster);
        std::mem::replace(&mut transaction, OpenTransaction::start(&database, lock_sql)).commit();
    }
    transaction.wait_for_blocked_source(&cluster);
    database.execute("SELECT pg_logical_emit_message(true, 'test', repeat('x', 1 << 20)) FROM generate_series(1, 33)");
    transaction.commit();
    cluster.wait_for_log_message("the slot has retained 33554432 bytes of WAL");
    cluster.wait_for_manifest();
    Recorder::start(&cluster).wait_for_rows(&cluster, &vec![vec!["1".to_owned()]]);
    assert_eq!((cluster.count_copies(), cluster.get_timeline()), (2, 1));
}
