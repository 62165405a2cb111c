//! Kinds of change, and faults that other replication products have shipped. PostgreSQL computes each expected result.

use livejoin_progress::Version;
use serde_json::{Value, json};

use crate::cluster::{Cluster, SMALL_CLUSTER, create_application};
use crate::database::{Database, query_flush_lsn, query_integer, query_rows, read_commit_lsns};
use crate::own_writes::Mutation;
use crate::recorder::{create_subscribe_message, exchange_messages, sync_to_version};
use crate::script::Script;

const ITEMS_SCHEMA: &str = "
    CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint NOT NULL, amount integer, unused inet);
    CREATE TABLE other (value text);
    INSERT INTO items VALUES (1, 1, 10), (2, 1, 20), (3, 2, 30);";
const ITEMS_QUERY: &str = "SELECT id, amount FROM items WHERE team_id = 1 ORDER BY id";

#[test]
fn follow_key_changes_partition_moves_and_truncation() {
    let mut script = Script::start(ITEMS_SCHEMA, ITEMS_QUERY, &[]);
    for identity in ["DEFAULT", "FULL"] {
        script.check_followed(&format!("ALTER TABLE items REPLICA IDENTITY {identity}"));
        script.check_followed("UPDATE items SET id = 10 WHERE id = 1");
        script.check_followed("UPDATE items SET team_id = 3 - team_id WHERE id IN (2, 3)");
        script.check_followed("UPDATE items SET id = 11, team_id = 2 WHERE id = 10");
        script.check_followed("UPDATE items SET id = 9 WHERE id = 2; UPDATE items SET id = 2 WHERE id = 3");
        script.check_followed("INSERT INTO items VALUES (4, 1, 4); DELETE FROM items WHERE id IN (2, 4)");
        script.check_followed(
            "SAVEPOINT s; INSERT INTO items VALUES (5, 1); ROLLBACK TO s; INSERT INTO items VALUES (6, 1)",
        );
        script.check_followed("TRUNCATE items, other");
        script.check_followed("INSERT INTO items VALUES (1, 2, 0), (7, 1, 7)");
        script.check_followed(
            "INSERT INTO items VALUES (8, 1); TRUNCATE items; INSERT INTO items VALUES (1, 1, 10), (2, 1, 20), (3, 2, 30)",
        );
    }
    script.check_results();
}

#[test]
fn keep_toast_values_and_compute_generated_columns() {
    let schema_sql = "
        CREATE TABLE issues (
            id bigint PRIMARY KEY, team_id bigint, status text, description text, price numeric,
            summary text GENERATED ALWAYS AS (upper(status) || ':' || length(description)::text) STORED,
            cents integer GENERATED ALWAYS AS (price * 100) STORED);
        ALTER TABLE issues ALTER description SET STORAGE EXTERNAL;
        INSERT INTO issues VALUES (1, 1, 'open', repeat('a', 9000), 1.256);";
    let query_sql = "SELECT id, status, description, summary, cents FROM issues WHERE team_id = 1 ORDER BY id";
    let mut script = Script::start(schema_sql, query_sql, &[]);
    script.check_followed("UPDATE issues SET status = 'done'");
    script.check_followed("UPDATE issues SET id = 2, price = 7");
    script.check_followed("UPDATE issues SET team_id = 2");
    script.check_followed("UPDATE issues SET team_id = 1");
    script.check_followed("INSERT INTO issues VALUES (3, 1, 'new', repeat('b', 8000)); UPDATE issues SET status = 'x'");
    script.check_results();
}

#[test]
fn follow_virtual_columns_and_unvalidated_constraints() {
    let database = Database::start(ITEMS_SCHEMA);
    database.execute("INSERT INTO items VALUES (4, 1, NULL)");
    // Older versions have only these equivalents.
    let (storage, constraint) = match query_integer(&mut database.server.connect(), "SHOW server_version_num") {
        180_000.. => ("VIRTUAL", "NOT NULL amount"),
        _ => ("STORED", "CHECK (amount IS NOT NULL)"),
    };
    database.execute(&format!(
        "ALTER TABLE items ADD doubled integer GENERATED ALWAYS AS (amount * 2) {storage}, ADD {constraint} NOT VALID"
    ));
    let query_sql = "SELECT count(amount) AS amount_count, sum(doubled) AS total,
        count(*) FILTER (WHERE id NOT IN (SELECT amount FROM items)) AS unmatched_count FROM items";
    let cluster = Cluster::start(&database.server.get_url(), query_sql, SMALL_CLUSTER);
    let mut script = Script::attach(database, cluster, query_sql);
    script.check_followed("UPDATE items SET amount = 2 WHERE id = 1");
    script.check_followed("DELETE FROM items WHERE amount IS NULL");
    script.check_results();
}

#[test]
fn deliver_the_same_values_from_the_snapshot_and_the_stream() {
    let schema_sql = r#"
        CREATE TYPE status AS ENUM ('open', 'done');
        CREATE DOMAIN label AS varchar(10);
        CREATE TABLE "Values" (
            id bigint PRIMARY KEY, team_id bigint, instant timestamptz(6), day date, ratio float8, status status,
            labels label[], "the Token" uuid, document jsonb, is_open boolean, address inet);
        INSERT INTO "Values" VALUES (9007199254740993, 1, '2024-02-29 23:59:59.123456+05:30', '2024-02-03',
            0.1::float8 + 0.2, 'done', '{"a,b",NULL}', gen_random_uuid(), '{"b": [1], "a": "é"}', true, '::1');
        ALTER DATABASE postgres SET DateStyle = 'SQL, DMY';
        ALTER DATABASE postgres SET extra_float_digits = 0;"#;
    let query_sql = r#"
        SELECT id, instant, day, ratio, status, labels, "the Token", document, is_open FROM "Values" ORDER BY id"#;
    let database = Database::start(schema_sql);
    database.execute("CREATE ROLE source SUPERUSER LOGIN; ALTER ROLE postgres SET extra_float_digits = 1");
    let url = database.server.get_url().replacen("//postgres@", "//source@", 1);
    let mut script = Script::attach(database, Cluster::start(&url, query_sql, SMALL_CLUSTER), query_sql);
    script.check_followed(
        r#"INSERT INTO "Values" SELECT id + 2, team_id, instant, day, ratio, status, labels, "the Token", document, is_open
           FROM "Values""#,
    );
    script.check_followed("ALTER TYPE status ADD VALUE 'new' BEFORE 'open'");
    script.check_followed(r#"UPDATE "Values" SET status = 'new'"#);
    script.check_copied(&["ALTER TYPE status RENAME VALUE 'new' TO 'draft'"]);
    script.check_results();
}

#[test]
fn follow_partitioned_tables() {
    let schema_sql = "
        CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, amount integer) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF items FOR VALUES FROM (0) TO (100);
        CREATE TABLE high (amount integer, team_id bigint, id bigint NOT NULL);
        ALTER TABLE items ATTACH PARTITION high FOR VALUES FROM (100) TO (200);
        CREATE TABLE spare (LIKE items);
        INSERT INTO items VALUES (1, 1, 10), (2, 1, 20), (101, 1, 30);
        INSERT INTO spare VALUES (201, 1, 40);";
    let mut script = Script::start(schema_sql, ITEMS_QUERY, &[]);
    script.check_followed("UPDATE items SET id = 102, amount = 11 WHERE id = 1");
    script.check_followed("INSERT INTO high VALUES (50, 1, 103)");
    script.check_copied(&["TRUNCATE low"]);
    script.check_copied(&["ALTER TABLE items ATTACH PARTITION spare FOR VALUES FROM (200) TO (300)"]);
    script.check_copied(&["ALTER TABLE items DETACH PARTITION high"]);
    script.check_followed("TRUNCATE items");
    script.check_results();
}

#[test]
fn never_show_stale_rows_after_a_schema_change() {
    let mut script = Script::start(ITEMS_SCHEMA, ITEMS_QUERY, &[]);
    script.check_followed(
        "ALTER TABLE items ADD extra integer NOT NULL DEFAULT 7, DROP unused; UPDATE items SET amount = 1",
    );
    script
        .check_followed("CREATE INDEX ON items (amount); CLUSTER items USING items_pkey; UPDATE items SET amount = id");
    script.check_copied(&["ALTER TABLE items ALTER amount TYPE integer USING amount * 100"]);
    let log = script.cluster.read_file("up.log");
    let line = log.lines().rfind(|line| line.contains("copying a table")).unwrap();
    assert!(line.contains(r#""table":"items""#) && line.contains(r#"column \"amount\""#), "{line}");
    script.check_copied(&["ALTER TABLE items DROP amount, ADD amount integer DEFAULT 5"]);
    script.check_copied(&["ALTER TABLE items DROP CONSTRAINT items_pkey, ADD PRIMARY KEY (id)"]);
    script.recorder.expect_refusal();
    script.check_copied_after(|script| {
        script.commit_transaction("ALTER TABLE items DROP CONSTRAINT items_pkey");
        let refusal = script.cluster.wait_for("the query is refused", || script.recorder.get_refusal());
        assert!(refusal.contains("it needs a primary key"), "{refusal}");
        script.commit_transaction(
            "ALTER TABLE items ADD PRIMARY KEY (team_id, id); INSERT INTO items (id, team_id) VALUES (3, 1)",
        )
    });
    script.recorder.forbid_refusal();
    script.check_followed("UPDATE items SET amount = 6 WHERE id = 3 AND team_id = 2; DELETE FROM items WHERE id = 1");
    script.check_copied(&["ALTER PUBLICATION livejoin DROP TABLE items; UPDATE items SET amount = 8;
        ALTER PUBLICATION livejoin ADD TABLE items"]);
    script
        .check_copied(&["CREATE TABLE copy (LIKE items INCLUDING ALL); INSERT INTO copy (id, team_id) VALUES (4, 1);
        DROP TABLE items; ALTER TABLE copy RENAME TO items"]);
    script.check_followed("UPDATE items SET amount = 9");
    script.check_results();
}

#[test]
fn reset_a_query_of_all_columns_when_one_is_added() {
    let schema_sql = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint); INSERT INTO items VALUES (1, 1);";
    let mut script = Script::start(schema_sql, "SELECT * FROM items ORDER BY id", &[]);
    script.check_copied(&["ALTER TABLE items ADD status text DEFAULT 'open'"]);
    script.check_results();
}

#[test]
fn copy_a_table_again_after_an_unreadable_value_that_a_lookup_could_miss() {
    let schema_sql = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, tags numeric[])";
    let mut script = Script::start(schema_sql, "SELECT id FROM items WHERE tags = '{1}' ORDER BY id", &[]);
    script.commit_transaction("INSERT INTO items VALUES (1, 1, '{{1},{2}}')");
    script.cluster.wait_for_log_message(r#"cannot read a value of column \"tags\""#);
    script.check_copied(&["UPDATE items SET tags = '{1}'"]);
    script.check_results();
}

#[test]
fn copy_after_a_restart_only_if_stored_rows_are_insufficient() {
    const NARROW_QUERY: &str = "SELECT id FROM items WHERE team_id = 1 ORDER BY id";
    let (mut database, mut cluster) = Script::start(ITEMS_SCHEMA, ITEMS_QUERY, &[]).check_results();
    for (query_sql, sql, expected_copy_count) in [
        (NARROW_QUERY, "INSERT INTO items VALUES (4, 1, 40)", 1),
        (ITEMS_QUERY, "UPDATE items SET amount = 1", 2),
        (ITEMS_QUERY, "ALTER TABLE items ALTER amount TYPE integer USING amount + 1", 3),
    ] {
        cluster.restart(query_sql, || database.execute(sql));
        // The source is ready once it has deployed `query_sql`.
        cluster.wait_for_readiness();
        sync_to_version(&cluster, Version::new(1, query_flush_lsn(&mut database.server.connect())));
        cluster.wait_until("the expected copy has started", || cluster.count_copies() >= expected_copy_count);
        assert_eq!(cluster.count_copies(), expected_copy_count, "{sql}");
        let mut script = Script::attach(database, cluster, query_sql);
        script.check_followed("UPDATE items SET amount = id, id = id + 10");
        (database, cluster) = script.check_results();
    }
}

#[test]
fn deliver_each_row_once_with_open_transactions() {
    let database = Database::start(ITEMS_SCHEMA);
    let mut old_transaction = database.server.connect();
    old_transaction.batch_execute("BEGIN; INSERT INTO items VALUES (4, 1, 40)").unwrap();
    database.execute("INSERT INTO items VALUES (5, 1, 50)");
    let cluster = Cluster::spawn(create_application(ITEMS_QUERY), &database.server.get_url(), SMALL_CLUSTER);
    cluster.wait_for_log_message("waits for open write transactions");
    database.execute("INSERT INTO items VALUES (6, 1, 60)");
    old_transaction.batch_execute("COMMIT").unwrap();
    cluster.wait_for_manifest();

    // An uncommitted write delays neither a first result nor later commits.
    old_transaction.batch_execute("BEGIN; INSERT INTO items VALUES (7, 1, 70)").unwrap();
    let mut script = Script::attach(database, cluster, ITEMS_QUERY);
    script.check_followed("INSERT INTO items VALUES (8, 1, 80)");
    std::mem::swap(&mut script.client, &mut old_transaction);
    script.check_followed("DELETE FROM items WHERE id = 5");
    script.check_results();
}

#[test]
fn follow_a_transaction_id_wraparound() {
    const FIRST_XID: u32 = u32::MAX - 30;
    let database = Database::start(ITEMS_SCHEMA);
    let server = &database.server;
    server.run_program("vacuumdb", &["--all", "--freeze"]);
    server.stop("fast");
    server.run_program("pg_resetwal", &["-x", &FIRST_XID.to_string(), "-u", &(FIRST_XID - 1).to_string(), "data"]);
    server.write_file("pg_xact/0FFF", &[0; 256 << 10]);
    server.append_settings(&[("autovacuum", "off")]);
    server.resume();
    let cluster = Cluster::start(&server.get_url(), ITEMS_QUERY, SMALL_CLUSTER);
    let mut script = Script::attach(database, cluster, ITEMS_QUERY);
    assert!(query_integer(&mut script.client, "SELECT txid_current()") < 1 << 32);
    (0..40).for_each(|_| _ = script.commit_transaction("UPDATE items SET amount = amount + 1"));
    script.client.batch_execute("SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots").unwrap();
    script.check_followed("UPDATE items SET amount = amount + 1");
    assert!(query_integer(&mut script.client, "SELECT txid_current()") > 1 << 32);
    script.check_results();
}

#[test]
fn advance_the_frontier_and_the_slot_when_only_other_tables_or_databases_change() {
    let mut script = Script::start(ITEMS_SCHEMA, ITEMS_QUERY, &[]);
    script.check_followed("INSERT INTO other VALUES ('a')");
    for sql in ["INSERT INTO other SELECT generate_series(1, 20000)", "CREATE DATABASE second"] {
        let lsn = query_flush_lsn(&mut script.client);
        script.client.batch_execute(sql).unwrap();
        let slot_sql = "SELECT confirmed_flush_lsn - '0/0' FROM pg_replication_slots";
        script.cluster.wait_until("the slot advances", || query_integer(&mut script.client, slot_sql) > lsn + 100_000);
    }
    script.check_results();
}

#[test]
fn do_not_advance_past_a_commit_that_is_not_yet_flushed() {
    let mut script = Script::start(ITEMS_SCHEMA, ITEMS_QUERY, &[]);
    for _ in 0..5 {
        let start_lsn = query_flush_lsn(&mut script.client);
        let sql = "BEGIN; SET LOCAL synchronous_commit = off; UPDATE items SET amount = amount + 1";
        let mutation = Mutation::create();
        let xid = query_integer(
            &mut script.client,
            &format!("{sql}; {}; SELECT txid_current(); COMMIT", mutation.format_sql()),
        );
        let version = mutation.get_version(&script.cluster);
        sync_to_version(&script.cluster, version);
        let commit_lsn = read_commit_lsns(&mut script.client, start_lsn)[&(xid as u32)];
        assert_eq!(commit_lsn, version.position);
        script.expected_results.insert(commit_lsn, query_rows(&mut script.client, ITEMS_QUERY));
    }
    script.check_results();
}

#[test]
fn provide_a_higher_version_for_a_reset_on_a_silent_database() {
    let script = Script::start(ITEMS_SCHEMA, ITEMS_QUERY, &[]);
    let subscribe = |cluster: &Cluster, resume| {
        exchange_messages(cluster, &[create_subscribe_message(resume)], |response| response["type"] == "subscribed")
    };
    let handle = subscribe(&script.cluster, Value::Null)["results"][0]["handle"].clone();
    let (_database, mut cluster) = script.check_results();
    cluster.restart("SELECT id FROM items WHERE team_id = 1", || {});
    let version = cluster.wait_for_status("").version;
    let response = subscribe(&cluster, json!({"handle": handle, "version": version}));
    assert_eq!(response["results"][0]["reset"], "query_changed");
    assert!(serde_json::from_value::<Version>(response["version"].clone()).unwrap() > version);
}
