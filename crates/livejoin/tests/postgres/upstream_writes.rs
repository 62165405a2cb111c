//! Following a database neither blocks its writes, weakens their durability, nor runs its functions.

use crate::cluster::create_application;
use crate::database::{Database, query_flush_lsn, query_integer, query_text};
use crate::script::Script;
use crate::setup::{check_refusal, run_check};

const SCHEMA_SQL: &str = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint)";
const SLOT_LSN_SQL: &str = "SELECT confirmed_flush_lsn - '0/0' FROM pg_replication_slots WHERE slot_name = 'livejoin'";
const WAITING_INSERTS_SQL: &str =
    "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query LIKE 'INSERT%'";

#[test]
fn never_stand_in_for_a_synchronous_standby() {
    let mut script = Script::start(SCHEMA_SQL, "SELECT id FROM items ORDER BY id", &[]);
    script.check_followed("INSERT INTO items VALUES (1, 1)");
    let Script { database, cluster, client, recorder, .. } = &mut script;
    let mut standby = database.server.create_base_backup(&["--write-recovery-conf"]);
    let standby_port = livejoin_runtime::ReservedPort::reserve(0).unwrap();
    database.execute("ALTER SYSTEM SET synchronous_standby_names = '*'");
    database.execute("SELECT pg_reload_conf()");
    let local_sql = "SET synchronous_commit = local; INSERT INTO items SELECT max(id) + 1, 1 FROM items";

    // Without a standby, a commit must keep waiting although the source has received it, and no client may see it.
    cluster.wait_until("the setting applies", || query_text(client, "SHOW synchronous_standby_names") == "*");
    let mut writer = database.server.connect();
    let insert = std::thread::spawn(move || writer.batch_execute("INSERT INTO items VALUES (0, 1)").unwrap());
    cluster.wait_until("the commit waits", || query_integer(client, WAITING_INSERTS_SQL) == 1);
    for _ in 0..30 {
        database.execute(&format!("{local_sql}; SELECT pg_sleep(0.1)"));
    }
    let sent_sql =
        format!("SELECT count(*) FROM pg_stat_replication WHERE sent_lsn - '0/0' >= {}", query_flush_lsn(client));
    cluster.wait_until("the source has received the commits", || query_integer(client, &sent_sql) == 1);
    recorder.check_rows(|rows| assert!(rows.len() <= 1, "{rows:?}"));
    assert_eq!(query_integer(client, WAITING_INSERTS_SQL), 1);

    // The standby connects after the source, so among equal priorities PostgreSQL would prefer the source.
    standby.resume_on_port(standby_port.get_address().port());
    cluster.wait_until("the standby releases the commit", || insert.is_finished());
    recorder.wait_for_rows(cluster, &(0..32).map(|id| vec![id.to_string()]).collect());
    let lsn = query_flush_lsn(client);
    let mut writer = database.server.connect();
    let inserts = std::thread::spawn(move || {
        (100..120).for_each(|id| writer.batch_execute(&format!("INSERT INTO items VALUES ({id}, 1)")).unwrap());
    });
    cluster.wait_until("later commits return", || inserts.is_finished());
    cluster.wait_until("the slot advances", || query_integer(client, SLOT_LSN_SQL) > lsn);
}

#[test]
fn run_no_check_of_a_domain_while_testing_overloads() {
    let database = Database::start(
        "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, tags text[]);
        CREATE FUNCTION check_value(text) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RAISE 'the check ran'; END $$;
        CREATE DOMAIN checked AS text CHECK (check_value(VALUE));
        CREATE FUNCTION contains(text[], checked[]) RETURNS boolean RETURN true;
        CREATE OPERATOR @> (FUNCTION = contains, LEFTARG = text[], RIGHTARG = checked[])",
    );
    check_refusal("SELECT id FROM items WHERE tags @> '{a}'", &database.server.get_url(), "uses the user-defined");
}

#[test]
fn never_wait_for_a_lock_to_publish_a_table() {
    let database = Database::start(SCHEMA_SQL);
    let mut client = database.server.connect();
    client.batch_execute("BEGIN; LOCK items IN SHARE UPDATE EXCLUSIVE MODE").unwrap();
    let (is_successful, output) =
        run_check(create_application("SELECT id FROM items").path(), &database.server.get_url());
    assert!(!is_successful && output.contains("another session has locked a table"), "{output}");
}

#[test]
fn publish_a_table_that_autovacuum_processes() {
    // The cost settings make the autovacuum last for minutes.
    let database = Database::start(&format!(
        "{SCHEMA_SQL} WITH (autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1);
        INSERT INTO items SELECT generate_series(1, 200000), 1"
    ));
    for sql in
        ["ALTER SYSTEM SET autovacuum = on", "ALTER SYSTEM SET autovacuum_naptime = 1", "SELECT pg_reload_conf()"]
    {
        database.execute(sql);
    }
    database.execute(
        "SET statement_timeout = '60s'; DO $$ BEGIN
            WHILE NOT EXISTS (SELECT FROM pg_locks WHERE relation = 'items'::regclass) LOOP PERFORM pg_sleep(0.05); END LOOP;
        END $$",
    );
    let (is_successful, output) =
        run_check(create_application("SELECT id FROM items").path(), &database.server.get_url());
    assert!(is_successful, "{output}");
}

#[test]
fn unpublish_a_table_that_loses_its_primary_key_or_its_last_query() {
    let schema_sql = format!(
        "{SCHEMA_SQL}; CREATE TABLE unread (id bigint PRIMARY KEY); CREATE PUBLICATION livejoin FOR TABLE items, unread"
    );
    let mut script = Script::start(&schema_sql, "SELECT id FROM items ORDER BY id", &[]);
    script.recorder.expect_refusal();
    script.check_followed("INSERT INTO items VALUES (1, 1)");
    let Script { cluster, client, .. } = &mut script;
    let published_sql = "SELECT string_agg(tablename, ' ') FROM pg_publication_tables";
    cluster.wait_until("the unread table is removed", || query_text(client, published_sql) == "items");
    for (break_sql, repair_sql) in [
        ("ALTER TABLE items DROP CONSTRAINT items_pkey", "ALTER TABLE items ADD PRIMARY KEY (id)"),
        ("ALTER TABLE items REPLICA IDENTITY NOTHING", "ALTER TABLE items REPLICA IDENTITY DEFAULT"),
    ] {
        let Script { cluster, client, .. } = &mut script;
        client.batch_execute(break_sql).unwrap();
        cluster.wait_until("an update succeeds", || client.batch_execute("UPDATE items SET id = id + 1").is_ok());
        script.check_copied(&[repair_sql]);
    }
    script.check_results();
}

#[test]
#[should_panic(expected = "K12: the slot keeps WAL without limit")]
fn limit_the_wal_of_the_slot_on_a_server_with_default_settings() {
    let mut script = Script::start(SCHEMA_SQL, "SELECT id FROM items ORDER BY id", &[]);
    let limit_count = query_integer(&mut script.client, "SELECT count(safe_wal_size) FROM pg_replication_slots");
    assert_eq!(limit_count, 1, "K12: the slot keeps WAL without limit while no source runs");
}
