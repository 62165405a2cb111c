//! A lock, migration, value or fault elsewhere must not stop a query of `items`.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, mpsc};

use rustix::process::Signal;

use crate::cluster::{Cluster, SMALL_CLUSTER, create_application, create_command, get_json, send_signal, write_query};
use crate::database::{Database, query_flush_lsn, query_integer, query_rows};
use crate::recorder::Recorder;
use crate::restores::{create_disk_copy, insert_row, promote_standby};
use crate::script::Script;
use crate::setup::check_refusal;
use crate::snapshot_races::OpenTransaction;
use crate::url_target::{start_forwarder, start_rewriting_forwarder};

const SCHEMA: &str = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint);
    CREATE TABLE notes (id bigint PRIMARY KEY, name varchar);";
const ROLE_SQL: &str = "CREATE ROLE source LOGIN REPLICATION; GRANT SELECT ON items, notes TO source;
    CREATE PUBLICATION livejoin FOR TABLE items, notes;";
const QUERY: &str = "SELECT id FROM items ORDER BY id";
const QUERIES: &str = "SELECT id FROM items ORDER BY id;\n-- name: notes\nSELECT *, md5(name) FROM notes";

struct Fixture {
    recorder: Recorder,
    cluster: Cluster,
    database: Database,
}

fn build_url(database: &Database, role: &str) -> String {
    format!("postgresql://{role}@{}/postgres", database.port.get_address())
}

impl Fixture {
    fn start(setup_sql: &str, role: &str) -> Self {
        let database = Database::start(&format!("{SCHEMA} {setup_sql}"));
        let cluster = Cluster::start(&build_url(&database, role), QUERIES, SMALL_CLUSTER);
        Self { recorder: Recorder::start(&cluster), cluster, database }
    }

    fn check_items_are_live(&self) {
        self.database.execute("INSERT INTO items SELECT count(*), 1 FROM items");
        self.recorder.wait_for_rows(&self.cluster, &query_rows(&mut self.database.server.connect(), QUERY));
    }
}

#[test]
fn reload_the_other_tables_while_one_cannot_be_published() {
    let mut fixture = Fixture::start(ROLE_SQL, "source");
    fixture.database.execute("ALTER PUBLICATION livejoin DROP TABLE notes; INSERT INTO notes VALUES (1, 'a')");
    let standby = create_disk_copy(&fixture.database);
    let lost_mutation = insert_row(&fixture.database.server, 7, 0);
    assert!(lost_mutation.query_rows(&fixture.cluster).is_array());
    promote_standby(&mut fixture.database, standby);
    fixture.check_items_are_live();
    assert_eq!(lost_mutation.query_rows(&fixture.cluster), "rewound");

    fixture.database.execute("UPDATE notes SET name = 'b'");
    fixture.database.execute("ALTER PUBLICATION livejoin ADD TABLE notes");
    let expected_rows = query_rows(&mut fixture.database.server.connect(), "SELECT *, md5(name) FROM notes");
    Recorder::start_for_query(&fixture.cluster, "notes").wait_for_rows(&fixture.cluster, &expected_rows);
}

#[test]
fn test_the_overloads_with_a_read_only_role() {
    let overload_sql = "CREATE FUNCTION md5(point) RETURNS text RETURN ''";
    let setup_sql = format!("{ROLE_SQL} ALTER ROLE source SET default_transaction_read_only = on; {overload_sql}");
    Fixture::start(&setup_sql, "source").check_items_are_live();
}

#[test]
fn refuse_only_the_query_that_a_new_overload_affects() {
    let fixture = Fixture::start("", "postgres");
    let notes = Recorder::start_for_query(&fixture.cluster, "notes");
    notes.expect_refusal();
    fixture.database.execute("CREATE FUNCTION md5(varchar) RETURNS text LANGUAGE sql RETURN ''");
    assert!(fixture.cluster.wait_for("the query fails", || notes.get_refusal()).contains("user-defined"));
    fixture.check_items_are_live();
}

#[test]
fn reconnect_while_a_table_is_locked_in_a_database_with_overloads() {
    check_reconnect_beside_lock("CREATE FUNCTION reverse(varchar) RETURNS text RETURN ''", "LOCK notes");
}

#[test]
fn reconnect_while_a_table_with_an_unread_generated_column_is_locked() {
    let sql = "CREATE TABLE archive (id bigint, doubled bigint GENERATED ALWAYS AS (id * 2) STORED)";
    check_reconnect_beside_lock(sql, "LOCK archive");
}

fn check_reconnect_beside_lock(setup_sql: &str, lock_sql: &str) {
    let fixture = Fixture::start(setup_sql, "postgres");
    fixture.check_items_are_live();
    let _holder = OpenTransaction::start(&fixture.database, lock_sql);
    let source = fixture.cluster.wait_for_source("streaming");
    fixture.cluster.pause_node(&source);
    send_signal(&source, Signal::KILL);
    fixture.check_items_are_live();
}

#[test]
fn pass_an_idle_transaction_that_altered_the_table_in_a_savepoint() {
    let fixture = Fixture::start("", "postgres");
    let sql = "SAVEPOINT step; GRANT SELECT ON items TO PUBLIC; RELEASE step";
    let _holder = OpenTransaction::start(&fixture.database, sql);
    fixture.check_items_are_live();
}

#[test]
fn pass_a_running_truncation_in_an_earlier_schema() {
    let sql = "CREATE SCHEMA app; ALTER TABLE notes SET SCHEMA app; ALTER ROLE postgres SET search_path = app, public";
    let fixture = Fixture::start(sql, "postgres");
    let _holder = OpenTransaction::start(&fixture.database, "SET track_activities = off; TRUNCATE notes");
    fixture.check_items_are_live();
}

#[test]
fn ignore_an_unread_collation_in_an_inaccessible_schema() {
    let sql = "CREATE SCHEMA billing; CREATE COLLATION billing.root (provider = icu, locale = 'und');
        CREATE TABLE billing.customers (email text COLLATE billing.root)";
    Fixture::start(&format!("{ROLE_SQL} {sql}"), "source").check_items_are_live();
}

#[test]
fn stop_only_the_table_of_a_row_above_the_frame_limit() {
    let columns = Vec::from_iter((0..9).map(|index| format!("ADD body_{index} text"))).join(", ");
    let database = Database::start(&format!("{SCHEMA} ALTER TABLE notes {columns}"));
    let other_notes_sql = "SELECT *, md5(name) FROM notes WHERE id > 1 ORDER BY id";
    let queries_sql = format!("{QUERIES};\n-- name: other_notes\n{other_notes_sql}");
    let cluster = Cluster::start(&database.server.get_url(), &queries_sql, SMALL_CLUSTER);
    let fixture = Fixture { recorder: Recorder::start(&cluster), cluster, database };
    let [notes, other_notes] = ["notes", "other_notes"].map(|query| Recorder::start_for_query(&fixture.cluster, query));
    notes.expect_error("its row exceeds the limit");
    let mut client = fixture.database.server.connect();
    fixture.database.execute(&format!("INSERT INTO notes VALUES (1, ''{})", ", repeat('x', 15000000)".repeat(9)));
    fixture.check_items_are_live();
    fixture.database.execute("INSERT INTO notes VALUES (3, '')");
    other_notes.wait_for_rows(&fixture.cluster, &query_rows(&mut client, other_notes_sql));
    fixture.cluster.wait_for("the query of the large row fails", || notes.get_refusal());
    fixture.database.execute("DELETE FROM notes; INSERT INTO notes VALUES (2, '')");
    let expected_rows = query_rows(&mut client, "SELECT *, md5(name) FROM notes");
    notes.wait_for_rows(&fixture.cluster, &expected_rows);
    other_notes.wait_for_rows(&fixture.cluster, &expected_rows);
}

#[test]
fn omit_only_the_table_of_a_row_above_the_frame_limit_from_a_snapshot() {
    let columns = Vec::from_iter((0..9).map(|index| format!("ADD body_{index} text"))).join(", ");
    let values = ", repeat('x', 15000000)".repeat(9);
    let sql = format!("ALTER TABLE notes {columns}; INSERT INTO notes VALUES (1, ''{values})");
    Fixture::start(&sql, "postgres").check_items_are_live();
}

/// The updates are one batch of the stream, and more than a log server buffers for one record.
#[test]
fn follow_many_small_updates_of_a_row_with_a_large_unchanged_value() {
    let schema_sql = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, revision integer, body text);
        INSERT INTO items VALUES (1, 1, 0, repeat('x', 4 << 20))";
    let database = Database::start(schema_sql);
    let query_sql = "SELECT revision FROM items";
    let queries_sql = format!("{query_sql};\n-- name: bodies\nSELECT body FROM items");
    let cluster = Cluster::start(&database.server.get_url(), &queries_sql, SMALL_CLUSTER);
    cluster.kill_source(|| {
        database.execute("DO $$ BEGIN FOR n IN 1..300 LOOP UPDATE items SET revision = n; COMMIT; END LOOP; END $$");
    });
    let lsn = query_flush_lsn(&mut database.server.connect());
    cluster
        .wait_until("the log has the updates", || cluster.find_status("").is_some_and(|it| it.version.position >= lsn));
    Recorder::start(&cluster).wait_for_rows(&cluster, &query_rows(&mut database.server.connect(), query_sql));
}

#[test]
fn reconnect_after_a_proxy_loses_the_server_side_of_its_connections() {
    let database = Database::start(SCHEMA);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("postgresql://postgres@{}/postgres", listener.local_addr().unwrap());
    let (address, (sender, servers)) = (database.port.get_address(), mpsc::channel());
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(address) else { continue };
            _ = sender.send(server.try_clone().unwrap());
            let clones = (server.try_clone().unwrap(), client.try_clone().unwrap());
            for (mut reader, mut writer) in [(client, server), clones] {
                std::thread::spawn(move || {
                    _ = std::io::copy(&mut reader, &mut writer);
                    _ = std::io::copy(&mut reader, &mut std::io::sink());
                });
            }
        }
    });
    let cluster = Cluster::start(&url, QUERY, SMALL_CLUSTER);
    let fixture = Fixture { recorder: Recorder::start(&cluster), cluster, database };
    fixture.check_items_are_live();
    servers.try_iter().for_each(|server| _ = server.shutdown(Shutdown::Both));
    fixture.check_items_are_live();
}

#[test]
fn reconnect_after_a_proxy_blocks_the_control_connection_and_that_of_a_copy() {
    let database = Database::start(SCHEMA);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("postgresql://postgres@{}/postgres", listener.local_addr().unwrap());
    let (address, blocked_statements) = (database.port.get_address(), Arc::new(Mutex::new(Vec::<&str>::new())));
    let statements = blocked_statements.clone();
    std::thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let Ok(mut server) = TcpStream::connect(address) else { continue };
            let (mut reader, mut writer) = (server.try_clone().unwrap(), client.try_clone().unwrap());
            std::thread::spawn(move || std::io::copy(&mut reader, &mut writer));
            let statements = statements.clone();
            std::thread::spawn(move || {
                let mut buffer = [0; 1 << 16];
                while let Ok(byte_count @ 1..) = client.read(&mut buffer) {
                    let request = String::from_utf8_lossy(&buffer[..byte_count]);
                    if statements.lock().unwrap().pop_if(|sql| request.contains(*sql)).is_some() {
                        _ = std::io::copy(&mut client, &mut std::io::sink());
                        break;
                    }
                    _ = server.write_all(&buffer[..byte_count]);
                }
                _ = server.shutdown(Shutdown::Both);
            });
        }
    });
    let cluster = Cluster::start(&url, QUERY, SMALL_CLUSTER);
    let fixture = Fixture { recorder: Recorder::start(&cluster), cluster, database };
    blocked_statements.lock().unwrap().extend(["DECLARE snapshot", "EXECUTE read_fingerprint"]);
    fixture.database.execute("ALTER TABLE items ALTER id TYPE integer");
    fixture.check_items_are_live();
    assert!(blocked_statements.lock().unwrap().is_empty());
}

#[test]
fn hold_no_lock_on_a_copied_table_while_the_snapshot_waits_for_another() {
    let database = Database::start(SCHEMA);
    let mut transaction = OpenTransaction::start(&database, "SELECT txid_current()");
    let cluster = Cluster::spawn(create_application(QUERIES), &database.server.get_url(), SMALL_CLUSTER);
    // The slot's creation waits for two sets of transactions, and the copy then waits for the `REINDEX`.
    for sql in ["SELECT txid_current()", "REINDEX TABLE notes"] {
        transaction.wait_for_blocked_source(&cluster);
        std::mem::replace(&mut transaction, OpenTransaction::start(&database, sql)).commit();
    }
    transaction.wait_for_blocked_source(&cluster);
    database.execute("BEGIN; LOCK items NOWAIT; COMMIT");
    transaction.commit();
    cluster.wait_for_manifest();
}

#[test]
fn name_a_revoked_function_privilege() {
    let sql = "REVOKE EXECUTE ON FUNCTION pg_drop_replication_slot FROM PUBLIC";
    let database = Database::start(&format!("{SCHEMA} {ROLE_SQL} {sql}"));
    check_refusal(QUERY, &build_url(&database, "source"), "GRANT EXECUTE ON FUNCTION pg_drop_replication_slot(name)");
}

#[test]
fn refuse_a_role_that_cannot_turn_statistics_on() {
    let database = Database::start(&format!("{SCHEMA} {ROLE_SQL} ALTER ROLE source SET track_counts = off"));
    check_refusal(QUERY, &build_url(&database, "source"), "SET track_counts = on");
}

#[test]
fn copy_a_table_whose_index_calls_an_unqualified_function() {
    let sql = "CREATE FUNCTION negate(bigint) RETURNS bigint IMMUTABLE RETURN -$1;
        CREATE FUNCTION compute_rank(bigint) RETURNS bigint IMMUTABLE LANGUAGE sql AS 'SELECT public.negate($1)';
        CREATE INDEX ON items (compute_rank(id))";
    // From PostgreSQL 17 on, the index can only be created with a qualified name.
    let replace_sql = "CREATE OR REPLACE FUNCTION compute_rank(bigint) RETURNS bigint IMMUTABLE LANGUAGE sql
        AS 'SELECT negate($1)'";
    Fixture::start(&format!("{sql}; {replace_sql}"), "postgres").check_items_are_live();
}

#[test]
fn follow_a_wider_primary_key() {
    let schema_sql = "CREATE TABLE items (id varchar(2) PRIMARY KEY, team_id bigint)";
    let mut script = Script::start(schema_sql, QUERY, &[]);
    script.check_followed("REINDEX TABLE items; INSERT INTO items VALUES ('a')");
    script.check_followed("ALTER TABLE items ALTER id TYPE varchar(9); INSERT INTO items VALUES ('longer')");
    script.check_results();
}

#[test]
fn follow_a_wider_primary_key_of_a_partitioned_table() {
    let schema_sql = "CREATE TABLE items (id varchar(2), team_id bigint, PRIMARY KEY (id, team_id))
            PARTITION BY LIST (team_id);
        CREATE TABLE rest PARTITION OF items DEFAULT; ALTER TABLE rest REPLICA IDENTITY FULL";
    let mut script = Script::start(schema_sql, QUERY, &[]);
    script.check_followed("ALTER TABLE items ALTER id TYPE varchar(9); INSERT INTO items VALUES ('longer', 1)");
    script.check_copied(&["ALTER TABLE items DROP CONSTRAINT items_pkey, ALTER id TYPE varchar(20);
        INSERT INTO items TABLE items; DELETE FROM rest WHERE ctid = '(0,1)';
        ALTER TABLE items ADD PRIMARY KEY (id, team_id)"]);
    script.check_results();
}

#[test]
fn copy_fewer_tables_at_once_after_the_copies_took_every_connection() {
    let names = Vec::from_iter((0..8).map(|index| format!("items_{index}")));
    let create_table = |name| format!("CREATE TABLE {name} (id bigint PRIMARY KEY, team_id bigint, state state);");
    let database = Database::start(&format!(
        "CREATE TYPE state AS ENUM ('open'); {} CREATE ROLE source LOGIN REPLICATION CONNECTION LIMIT 8;
        GRANT SELECT ON ALL TABLES IN SCHEMA public TO source; CREATE PUBLICATION livejoin FOR ALL TABLES",
        String::from_iter(names.iter().map(create_table))
    ));
    let query_sql = Vec::from_iter(names.iter().map(|name| format!("SELECT state FROM {name}"))).join(" UNION ALL ");
    let cluster = Cluster::start(&build_url(&database, "source"), &query_sql, SMALL_CLUSTER);
    let _writer = OpenTransaction::start(&database, &format!("LOCK {} IN ROW EXCLUSIVE MODE", names.join(", ")));
    database.execute("ALTER TYPE state RENAME VALUE 'open' TO 'active'");
    let mut client = database.server.connect();
    let sql = "SELECT count(*) FROM pg_stat_activity
        WHERE application_name = 'livejoin-copy' AND backend_start < now() - interval '13 s'";
    cluster.wait_until("a copy outlasts two probes of the URL", || query_integer(&mut client, sql) > 0);
}

#[test]
fn take_the_slot_from_a_backend_whose_socket_is_full_at_the_first_attempt() {
    let database = Database::start(SCHEMA);
    let cluster =
        Cluster::start(&database.server.get_url(), QUERIES, &["--log-servers=1", "--primaries=2", "--engines=1"]);
    let (active, standby) = (cluster.wait_for_source("streaming"), cluster.wait_for_source("standby"));
    let fixture = Fixture { recorder: Recorder::start(&cluster), cluster, database };
    fixture.cluster.pause_node(&standby);
    fixture.cluster.pause_node(&active);
    let mut client = fixture.database.server.connect();
    let sql = "INSERT INTO notes SELECT count(*), repeat('x', 1000000) FROM notes;
        SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'WalSenderWriteData'";
    fixture.cluster.wait_until("the socket is full", || query_integer(&mut client, sql) > 0);
    send_signal(&standby, Signal::CONT);
    fixture.check_items_are_live();
    let log = fixture.cluster.read_file("up.log");
    send_signal(&active, Signal::CONT);
    assert!(!log.contains("is active for PID"));
}

#[test]
fn follow_the_url_to_another_server_during_a_snapshot() {
    let (former, database) = (Database::start(SCHEMA), Database::start(SCHEMA));
    let target = Arc::new(Mutex::new(former.port.get_address()));
    let url = format!("postgresql://postgres@{}/postgres", start_forwarder(target.clone()));
    let mut transaction = OpenTransaction::start(&former, "SELECT txid_current()");
    let cluster = Cluster::spawn(create_application(QUERY), &url, SMALL_CLUSTER);
    transaction.wait_for_blocked_source(&cluster);
    *target.lock().unwrap() = database.port.get_address();
    cluster.wait_for_manifest();
    Fixture { recorder: Recorder::start(&cluster), cluster, database }.check_items_are_live();
}

#[test]
fn keep_the_snapshot_of_the_other_tables_when_a_routed_parent_is_truncated() {
    let query_sql = "SELECT c.id FROM items i JOIN comments c ON c.item_id = i.id WHERE i.team_id = 1 ORDER BY c.id";
    let database = Database::start(&format!(
        "{SCHEMA} CREATE TABLE comments (id bigint PRIMARY KEY, item_id bigint);
        INSERT INTO items VALUES (1, 1), (2, 2); INSERT INTO comments VALUES (1, 1), (2, 2)"
    ));
    let queries_sql = format!("{query_sql};\n-- name: routed\n{}", query_sql.replace("= 1", "= :team_id"));
    let mut transaction = OpenTransaction::start(&database, "SELECT txid_current()");
    let cluster = Cluster::spawn(create_application(&queries_sql), &database.server.get_url(), SMALL_CLUSTER);
    for sql in ["SELECT txid_current()", "TRUNCATE items; INSERT INTO items VALUES (2, 1)"] {
        transaction.wait_for_blocked_source(&cluster);
        std::mem::replace(&mut transaction, OpenTransaction::start(&database, sql)).commit();
    }
    transaction.wait_for_blocked_source(&cluster);
    transaction.commit();
    cluster.wait_for_manifest();
    assert_eq!(cluster.read_file("up.log").matches("creating the replication slot").count(), 1);
    let recorder = Recorder::start(&cluster);
    for sql in ["", "INSERT INTO items VALUES (1, 1)", "UPDATE items SET team_id = 2 WHERE id = 2"] {
        database.execute(sql);
        recorder.wait_for_rows(&cluster, &query_rows(&mut database.server.connect(), query_sql));
    }
    recorder.check_rows(|rows| assert!(!rows.is_empty()));
}

#[test]
fn copy_a_migrated_table_while_a_deploy_waits_for_another() {
    let fixture = Fixture::start("CREATE TABLE audit (id bigint PRIMARY KEY)", "postgres");
    let writer = OpenTransaction::start(&fixture.database, "INSERT INTO audit VALUES (1)");
    let application =
        create_application(&format!("{QUERIES};\n-- name: added\nSELECT * FROM items JOIN audit USING (id)"));
    let mut command = create_command(&fixture.cluster.get_path(""));
    let mut deploy = command.args(["deploy", "--app"]).arg(application.path()).spawn().unwrap();
    fixture.cluster.wait_for_log_message("waits for a transaction that writes to it");
    fixture.database.execute("ALTER TABLE items ALTER id TYPE integer");
    fixture.check_items_are_live();
    writer.commit();
    assert!(deploy.wait().unwrap().success());
    fixture.check_items_are_live();
}

#[test]
#[should_panic(expected = "N91: an update of no input copies the table after a restart")]
fn follow_an_update_of_no_input_of_a_generated_column_after_a_restart() {
    let schema_sql = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, title text, body text,
            size integer GENERATED ALWAYS AS (length(title) + length(body)) STORED);
        INSERT INTO items SELECT 1, 1, 'first', string_agg(md5(n::text), '') FROM generate_series(1, 500) n";
    let mut script = Script::start(schema_sql, "SELECT team_id, size FROM items", &[]);
    let source = script.cluster.wait_for_source("streaming");
    script.cluster.pause_node(&source);
    send_signal(&source, Signal::KILL);
    let lsn = script.commit_transaction("UPDATE items SET team_id = 2");
    script.recorder.wait_for_rows(&script.cluster, &script.expected_results[&lsn]);
    assert_eq!(script.recorder.get_reset_count(), 0);
    assert!(script.cluster.count_copies() == 1, "N91: an update of no input copies the table after a restart");
}

#[test]
fn check_a_standby_with_the_deployed_queries() {
    let mut fixture = Fixture::start("", "postgres");
    let application = create_application(QUERY);
    let mut command = create_command(&fixture.cluster.get_path(""));
    assert!(command.args(["deploy", "--allow-breaking", "--app"]).arg(application.path()).status().unwrap().success());
    fixture.database.execute("ALTER TABLE notes DROP name");
    let standby = fixture.cluster.spawn_source(&fixture.database.server.get_url());
    let url = format!("{}/v1/cluster", fixture.cluster.list_nodes()[0]["http_url"].as_str().unwrap());
    fixture.cluster.wait_until("the standby is ready", || {
        let has_failed = fixture.cluster.read_file("up.log").contains("this standby could not take over");
        assert!(!has_failed, "a standby checks queries that a deploy has replaced");
        let nodes = get_json(&url).and_then(|report| report["nodes"].as_array().cloned()).unwrap_or_default();
        nodes.iter().any(|node| node["name"] == "further-source" && node["state"] == "ready")
    });
    drop((standby, fixture.recorder));
    fixture.cluster.restart(QUERIES, || {});
}

#[test]
fn ignore_a_row_filter_until_a_deploy_reads_its_table() {
    let mut script = Script::start(SCHEMA, QUERY, &[]);
    let source = script.cluster.wait_for_source("streaming");
    script.cluster.pause_node(&source);
    let lsn = script
        .commit_transaction("ALTER PUBLICATION livejoin ADD TABLE notes WHERE (id < 0); INSERT INTO items VALUES (1)");
    // The lock keeps the source from removing the unread table from the publication.
    let _holder = OpenTransaction::start(&script.database, "LOCK notes IN SHARE MODE");
    send_signal(&source, Signal::KILL);
    script.wait_until_settled(lsn);
    let application = create_application(QUERIES);
    let mut command = create_command(&script.cluster.get_path(""));
    let output = command.args(["deploy", "--app"]).arg(application.path()).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("no row filter"), "{output:?}");
    assert_eq!((script.cluster.count_copies(), script.recorder.get_reset_count()), (1, 0));
}

/// Returns PostgreSQL's log.
fn shut_down_postgres_beside_paused_source() -> String {
    let mut script = Script::start(&format!("{SCHEMA} ALTER ROLE postgres SET wal_sender_timeout = 0"), QUERY, &[]);
    script.check_followed("INSERT INTO items VALUES (1, 1)");
    let source = script.cluster.wait_for_source("streaming");
    script.cluster.pause_node(&source);
    script.commit_transaction("INSERT INTO items VALUES (2, 1)");
    let count_shutdowns = || script.database.server.read_log().matches("database system is shut down").count();
    let initial_count = count_shutdowns();
    script.database.server.run_program("pg_ctl", &["stop", "--mode=fast", "--no-wait"]);
    script.cluster.wait_until("PostgreSQL shuts down", || count_shutdowns() > initial_count);
    send_signal(&source, Signal::KILL);
    script.database.server.read_log()
}

#[test]
fn shut_down_postgres_while_the_source_is_paused() {
    assert!(shut_down_postgres_beside_paused_source().contains("database system is shut down"));
}

#[test]
#[should_panic(expected = "K17: a fast shutdown waits for the timeout of a paused source")]
fn shut_down_postgres_before_a_paused_source_times_out() {
    let has_timed_out = shut_down_postgres_beside_paused_source().contains("due to replication timeout");
    assert!(!has_timed_out, "K17: a fast shutdown waits for the timeout of a paused source");
}

#[test]
fn deliver_a_commit_to_a_query_that_excludes_a_row_above_the_frame_limit() {
    let columns = Vec::from_iter((0..9).map(|index| format!("ADD body_{index} text"))).join(", ");
    let schema_sql = format!("{SCHEMA} ALTER TABLE items {columns}");
    let mut script = Script::start(
        &schema_sql,
        "SELECT * FROM items WHERE team_id = 1 ORDER BY id",
        &["--primary-arg=--transaction-bytes-max=268435456"],
    );
    let values = ", repeat('x', 15000000)".repeat(9);
    let lsn =
        script.commit_transaction(&format!("INSERT INTO items VALUES (1, 2{values}); INSERT INTO items VALUES (2, 1)"));
    assert!(script.is_delivered_without_waiting(lsn));
}

#[test]
fn answer_a_deploy_while_a_deployed_table_is_unpublished() {
    let database = Database::start(
        "CREATE ROLE source LOGIN REPLICATION; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO source;
        CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint); INSERT INTO items VALUES (1, 7);
        CREATE TABLE notes (id bigint PRIMARY KEY); CREATE PUBLICATION livejoin FOR TABLE items, notes",
    );
    let build_queries = |items_sql| format!("{items_sql};\n-- name: notes\nSELECT id FROM notes");
    let url = format!("postgresql://source@{}/postgres", database.port.get_address());
    let cluster = Cluster::start(&url, &build_queries("SELECT id FROM items"), SMALL_CLUSTER);
    database.execute("DROP TABLE notes; CREATE TABLE notes (id bigint PRIMARY KEY); INSERT INTO notes VALUES (3)");
    cluster.wait_for_log_message("ALTER PUBLICATION");
    let deploy_query = |items_sql| {
        write_query(&cluster.get_path(""), &build_queries(items_sql));
        let mut command = create_command(&cluster.get_path(""));
        let mut process = command.args(["deploy", "--app=."]).stderr(Stdio::piped()).spawn().unwrap();
        cluster.wait_until("the deploy has a result", || process.try_wait().unwrap().is_some());
        let output = process.wait_with_output().unwrap();
        (output.status.success(), String::from_utf8(output.stderr).unwrap())
    };
    let (is_successful, output) = deploy_query("SELECT id FROM items WHERE id IN (SELECT id FROM notes)");
    assert!(!is_successful && output.contains("ALTER PUBLICATION"), "{output}");
    let (is_successful, output) = deploy_query("SELECT team_id FROM items");
    assert!(is_successful, "{output}");
    Recorder::start(&cluster).wait_for_rows(&cluster, &vec![vec!["7".to_owned()]]);
    database.execute("ALTER PUBLICATION livejoin ADD TABLE notes");
    Recorder::start_for_query(&cluster, "notes").wait_for_rows(&cluster, &vec![vec!["3".to_owned()]]);
}

#[test]
fn delay_no_query_at_a_catalog_read_after_a_deploy_that_reads_a_further_column() {
    let database = Database::start("CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, points integer)");
    let cluster = Cluster::start(&database.server.get_url(), "SELECT id FROM items", SMALL_CLUSTER);
    write_query(&cluster.get_path(""), "SELECT points FROM items");
    assert!(create_command(&cluster.get_path("")).args(["deploy", "--app=."]).output().unwrap().status.success());
    database.execute("ALTER TABLE items ADD note text; INSERT INTO items VALUES (1, 1, 7)");
    Recorder::start(&cluster).wait_for_rows(&cluster, &vec![vec!["7".to_owned()]]);
    assert!(!cluster.read_file("up.log").contains("the definition of a column may have changed"));
}

#[test]
fn finish_a_deploy_once_a_replaced_table_is_unlocked() {
    let database = Database::start(SCHEMA);
    let cluster = Cluster::start(&database.server.get_url(), "SELECT id FROM notes", SMALL_CLUSTER);
    let source = cluster.wait_for_source("streaming");
    cluster.pause_node(&source);
    database.execute("DROP TABLE notes; CREATE TABLE notes (id bigint PRIMARY KEY)");
    let holder = OpenTransaction::start(&database, "LOCK notes IN SHARE UPDATE EXCLUSIVE MODE");
    send_signal(&source, Signal::CONT);
    cluster.wait_for_log_message("has locked a table");
    write_query(&cluster.get_path(""), "SELECT id + 1 AS next FROM notes");
    let mut process = create_command(&cluster.get_path("")).args(["deploy", "--app=."]).spawn().unwrap();
    let count_failures = || cluster.read_file("up.log").matches("has locked a table").count();
    let initial_count = count_failures();
    cluster.wait_until("two further attempts have failed", || count_failures() >= initial_count + 2);
    holder.commit();
    assert!(process.wait().unwrap().success());
}

#[test]
fn apply_a_dropped_column_to_no_earlier_version_of_a_staged_copy() {
    const ALIAS_QUERY: &str = "SELECT a, d FROM items i (a, b, c, d)";
    static HOLDS_STREAM: AtomicBool = AtomicBool::new(false);
    let hold_stream = |bytes: &mut [u8]| {
        while matches!(bytes, [b'd', _, _, _, _, b'w' | b'k', ..]) && HOLDS_STREAM.load(Ordering::SeqCst) {
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
    };
    let database = Database::start(
        "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, unread bigint, price bigint, amount bigint, note text);
        INSERT INTO items VALUES (1, 1, 0, 10, 20)",
    );
    let address = start_rewriting_forwarder(Arc::new(Mutex::new(database.port.get_address())), hold_stream);
    let queries_sql = format!("{ALIAS_QUERY};\n-- name: amounts\nSELECT price, amount FROM items");
    let cluster = Cluster::start(&format!("postgresql://postgres@{address}/postgres"), &queries_sql, SMALL_CLUSTER);
    let mut script = Script::attach(database, cluster, ALIAS_QUERY);
    HOLDS_STREAM.store(true, Ordering::SeqCst);
    write_query(&script.cluster.get_path(""), &format!("{queries_sql};\n-- name: notes\nSELECT note FROM items"));
    let mut process = create_command(&script.cluster.get_path("")).args(["deploy", "--app=."]).spawn().unwrap();
    script.cluster.wait_for_log_message("copying a table");
    // Each of these fills a batch of the stream.
    for _ in 0..20 {
        script.commit_transaction(
            "UPDATE items SET id = id + 1; SELECT pg_logical_emit_message(true, 'test', repeat(' ', 1 << 21))",
        );
    }
    let lsn = script.commit_transaction("ALTER TABLE items DROP unread");
    HOLDS_STREAM.store(false, Ordering::SeqCst);
    assert!(process.wait().unwrap().success());
    script.wait_until_settled(lsn);
    script.check_results();
}
