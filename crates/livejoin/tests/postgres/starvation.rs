//! Every start, copy and truncation ends, whatever else the database does.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rustix::process::Signal;

use crate::cluster::{Cluster, SMALL_CLUSTER, create_application, get_text, send_signal};
use crate::database::{Database, query_integer};
use crate::script::Script;
use crate::snapshot_races::OpenTransaction;
use crate::url_target::start_rewriting_forwarder;

const SCHEMA: &str = "CREATE TYPE state AS ENUM ('open');
    CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, state state, body text);";
const QUERY: &str = "SELECT count(*) AS row_count, sum(id) AS id_sum, count(state) AS state_count FROM items";

fn build_insert_sql(first_id: u32, last_id: u32) -> String {
    format!(
        "INSERT INTO items SELECT id, id % 7, 'open', repeat('x', 200) FROM generate_series({first_id}, {last_id}) id"
    )
}

#[test]
fn load_the_tables_beside_a_transaction_with_more_savepoints_than_a_slot_snapshot_holds() {
    let database = Database::start(&format!("{SCHEMA} {}", build_insert_sql(1, 10)));
    let mut transaction = OpenTransaction::start(&database, "SELECT txid_current()");
    let cluster = Cluster::spawn(create_application(QUERY), &database.server.get_url(), SMALL_CLUSTER);
    // The slot's creation waits for two sets of transactions, and its snapshot then lists the ids of the later ones.
    transaction.wait_for_blocked_source(&cluster);
    std::mem::replace(&mut transaction, OpenTransaction::start(&database, "SELECT txid_current()")).commit();
    transaction.wait_for_blocked_source(&cluster);
    let savepoints =
        (100..600).map(|id| format!("SAVEPOINT one_row; INSERT INTO items VALUES ({id}, 1); RELEASE one_row"));
    let import = OpenTransaction::start(&database, &Vec::from_iter(savepoints).join("; "));
    database.execute(&build_insert_sql(11, 20));
    transaction.commit();
    cluster.wait_for_log_message("initial slot snapshot too large");
    import.commit();
    cluster.wait_for_manifest();
    assert_eq!(cluster.read_file("up.log").matches("creating the replication slot").count(), 1);
    let mut script = Script::attach(database, cluster, QUERY);
    let lsn = script.commit_transaction("DELETE FROM items WHERE id = 1");
    script.wait_until_settled(lsn);
}

#[test]
fn start_on_a_server_that_streams_every_transaction() {
    let database = Database::start(SCHEMA);
    let sql = "SELECT count(*) FROM pg_settings WHERE name = 'debug_logical_replication_streaming'";
    // From PostgreSQL 16 on.
    if query_integer(&mut database.server.connect(), sql) > 0 {
        database.execute("ALTER DATABASE postgres SET debug_logical_replication_streaming = immediate");
    }
    let cluster = Cluster::start(&database.server.get_url(), QUERY, SMALL_CLUSTER);
    Script::attach(database, cluster, QUERY).check_followed(&build_insert_sql(1, 2));
}

/// The source connects through a proxy that calls `hold_stream` with the bytes of each read.
fn start_with_held_stream(setup_sql: &str, hold_stream: fn(&mut [u8])) -> Script {
    let database = Database::start(&format!("{SCHEMA} {setup_sql}"));
    let address = start_rewriting_forwarder(Arc::new(Mutex::new(database.port.get_address())), hold_stream);
    let cluster = Cluster::start(&format!("postgresql://postgres@{address}/postgres"), QUERY, SMALL_CLUSTER);
    Script::attach(database, cluster, QUERY)
}

#[test]
fn copy_the_rows_of_a_table_while_the_stream_stays_far_behind() {
    static HOLDS_STREAM: AtomicBool = AtomicBool::new(false);
    let mut script = start_with_held_stream(&build_insert_sql(1, 1000), |bytes| {
        while matches!(bytes, [b'd', _, _, _, _, b'w' | b'k', ..]) && HOLDS_STREAM.load(Ordering::SeqCst) {
            std::thread::sleep(Duration::from_millis(1));
        }
    });
    let url = format!("{}/metrics", script.cluster.wait_for_source("streaming")["http_url"].as_str().unwrap());
    // The copy takes its snapshot, and then waits for the lock.
    let mut holder = OpenTransaction::start(&script.database, "REINDEX TABLE items");
    HOLDS_STREAM.store(true, Ordering::SeqCst);
    script.database.execute("SELECT pg_logical_emit_message(false, 'test', repeat(' ', 70 << 20))");
    script.database.execute("ALTER TYPE state RENAME VALUE 'open' TO 'active'");
    holder.wait_for_blocked_source(&script.cluster);
    let sql =
        "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query_start < now() - interval '1 s'";
    script.cluster.wait_until("the source has observed the lag", || query_integer(&mut script.client, sql) > 0);
    drop(holder);
    script.cluster.wait_until("the copy has every row", || get_text(&url).contains("snapshot_rows_total 2000\n"));
    HOLDS_STREAM.store(false, Ordering::SeqCst);
    let lsn = script.commit_transaction("DELETE FROM items WHERE id = 1");
    script.wait_until_settled(lsn);
}

/// Returns once a truncation is committed, and `next_sql` has followed it, before the source has seen either.
fn start_behind_truncation(next_sql: &str) -> (Script, OpenTransaction, u64) {
    let mut script = Script::start(&format!("{SCHEMA} {}", build_insert_sql(1, 200_000)), QUERY, &[]);
    let source = script.cluster.wait_for_source("streaming");
    script.cluster.pause_node(&source);
    let lsn = script.commit_transaction("TRUNCATE items");
    let transaction = OpenTransaction::start(&script.database, next_sql);
    send_signal(&source, Signal::CONT);
    (script, transaction, lsn)
}

#[test]
fn deliver_a_large_truncation_while_the_next_large_transaction_is_open() {
    let (mut script, transaction, lsn) = start_behind_truncation(&build_insert_sql(1, 120_000));
    script.cluster.wait_for_log_message("a large transaction is staged");
    script.wait_until_settled(lsn);
    drop(transaction);
    script.check_followed(&build_insert_sql(1, 2));
    assert_eq!((script.cluster.count_copies(), script.recorder.get_reset_count()), (1, 0));
    script.check_results();
}

#[test]
fn follow_loads_and_truncations_that_arrive_during_the_deletes_of_a_truncation() {
    let arguments = ["--primary-arg=--transaction-bytes-max=100000"];
    let mut script = Script::start(&format!("{SCHEMA} {}", build_insert_sql(1, 200_000)), QUERY, &arguments);
    let source = script.cluster.wait_for_source("streaming");
    script.cluster.pause_node(&source);
    for sql in ["TRUNCATE items", &build_insert_sql(1, 5000), "TRUNCATE items", &build_insert_sql(3000, 9000)] {
        script.commit_transaction(sql);
    }
    let lsn = script.commit_transaction("UPDATE items SET team_id = 9, state = NULL WHERE id % 100 = 0");
    send_signal(&source, Signal::CONT);
    script.wait_until_settled(lsn);
    assert_eq!((script.cluster.count_copies(), script.recorder.get_reset_count()), (1, 0));
    script.check_results();
}
