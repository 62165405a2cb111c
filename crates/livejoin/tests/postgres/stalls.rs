//! A lock, migration, value or fault elsewhere must not stop a query of `items`.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc;

use rustix::process::Signal;

use crate::cluster::{Cluster, SMALL_CLUSTER, create_application, send_signal};
use crate::database::{Database, query_rows};
use crate::recorder::Recorder;
use crate::setup::check_refusal;
use crate::snapshot_races::OpenTransaction;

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
    let fixture = Fixture::start(&format!("ALTER TABLE notes {columns}"), "postgres");
    let notes = Recorder::start_for_query(&fixture.cluster, "notes");
    fixture.database.execute(&format!("INSERT INTO notes VALUES (1, ''{})", ", repeat('x', 15000000)".repeat(9)));
    fixture.check_items_are_live();
    fixture.database.execute("DELETE FROM notes; INSERT INTO notes VALUES (2, '')");
    let expected_rows = query_rows(&mut fixture.database.server.connect(), "SELECT *, md5(name) FROM notes");
    notes.wait_for_rows(&fixture.cluster, &expected_rows);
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
