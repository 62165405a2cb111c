//! Whatever a source holds in PostgreSQL expires without its help. Each case is a cluster with a database of its own,
//! which suffers a fault directly after one kind of statement. The cases of a test share a server, and run concurrently.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use livejoin_test_postgres::TestPostgres;
use livejoin_test_postgres::postgres::Client;
use rustix::process::Signal;
use serde_json::Value;

use crate::cluster::{
    Cluster, SMALL_CLUSTER, create_application, create_command, get_text, pause_process, send_signal,
};
use crate::database::{DROP_SLOT_SQL, Database, query_integer, try_connect};
use crate::snapshot_races::OpenTransaction;

const RELEASE_TIMEOUT: Duration = Duration::from_secs(15);

/// Printing the view, and testing the query for the overload, lock the table.
const SCHEMA: &str = "CREATE TYPE state AS ENUM ('open');
    CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, state state, body text);
    CREATE VIEW item_bodies AS SELECT id, state, body FROM items;
    CREATE FUNCTION reverse(varchar) RETURNS text RETURN '';";
const QUERY: &str = "SELECT state, length(body) FROM item_bodies WHERE id = 1";

const SMALL_ROWS_SQL: &str = "INSERT INTO items VALUES (1, 1, 'open', '')";
/// The first `FETCH` exceeds the buffers of its sockets.
const LARGE_ROWS_SQL: &str =
    "INSERT INTO items SELECT id, 1, 'open', repeat('x', 2 << 20) FROM generate_series(1, 16) id";
/// More than a source buffers for the log, also when compressed.
const MANY_ROWS_SQL: &str = "INSERT INTO items SELECT id, 1, 'open', (
        SELECT string_agg(encode(sha512(int8send(id * 100 + part)), 'base64'), '') FROM generate_series(1, 16) part)
    FROM generate_series(1::bigint, 80000) id";

const COPY_SQL: &str = "ALTER TYPE state RENAME VALUE 'open' TO 'active'";
const CATALOG_READ_SQL: &str = "ALTER TABLE items ADD note text";
const RECONNECT_SQL: &str =
    "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE database = current_database()";

#[derive(Clone, Copy, Debug)]
enum Fault {
    PauseSource,
    /// The proxy neither reads nor closes its sockets.
    DropTraffic,
    /// The log accepts nothing, as with full disks.
    PauseLog,
}

#[derive(Clone, Copy, Debug)]
struct Case {
    rows_sql: &'static str,
    /// Makes the source send `statements`.
    trigger_sql: &'static str,
    /// Parts of statements, in the order in which they are sent. The fault follows the last.
    statements: &'static [&'static str],
    fault: Fault,
}

/// Returns each kind of statement after which a backend has a transaction, a lock or a stream.
fn list_source_cases(fault: Fault) -> Vec<Case> {
    let cases: [(&str, &str, &[&str]); 14] = [
        (SMALL_ROWS_SQL, CATALOG_READ_SQL, &["BEGIN ISOLATION", "DECLARE catalog"]),
        (SMALL_ROWS_SQL, CATALOG_READ_SQL, &["BEGIN ISOLATION", "pg_get_viewdef"]),
        (SMALL_ROWS_SQL, RECONNECT_SQL, &["CREATE TEMPORARY VIEW"]),
        (SMALL_ROWS_SQL, DROP_SLOT_SQL, &["CREATE_REPLICATION_SLOT"]),
        (SMALL_ROWS_SQL, DROP_SLOT_SQL, &["pg_export_snapshot", "pg_get_viewdef"]),
        (SMALL_ROWS_SQL, DROP_SLOT_SQL, &["DECLARE snapshot"]),
        (LARGE_ROWS_SQL, DROP_SLOT_SQL, &["FROM snapshot"]),
        (SMALL_ROWS_SQL, DROP_SLOT_SQL, &["CLOSE snapshot"]),
        (SMALL_ROWS_SQL, COPY_SQL, &["DECLARE snapshot"]),
        (SMALL_ROWS_SQL, COPY_SQL, &["FROM snapshot"]),
        (SMALL_ROWS_SQL, COPY_SQL, &["FROM snapshot", "pg_blocking_pids"]),
        (LARGE_ROWS_SQL, COPY_SQL, &["FROM snapshot"]),
        (SMALL_ROWS_SQL, RECONNECT_SQL, &["START_REPLICATION"]),
        (SMALL_ROWS_SQL, "INSERT INTO items VALUES (0)", &["EXECUTE read_fingerprint"]),
    ];
    cases.map(|(rows_sql, trigger_sql, statements)| Case { rows_sql, trigger_sql, statements, fault }).to_vec()
}

#[derive(Default)]
pub struct ProxyState {
    /// The parts of statements that have yet to be sent, in reverse order.
    pub expected_statements: Mutex<Vec<&'static str>>,
    process_to_pause: Mutex<Option<Value>>,
    has_fault: AtomicBool,
    pub drops_traffic: AtomicBool,
}

impl ProxyState {
    fn inspect_request(&self, request: &[u8]) -> bool {
        let (mut statements, request) = (self.expected_statements.lock().unwrap(), String::from_utf8_lossy(request));
        if statements.pop_if(|part| request.contains(*part)).is_none() || !statements.is_empty() {
            return false;
        }
        match &*self.process_to_pause.lock().unwrap() {
            Some(process) => pause_process(process),
            None => self.drops_traffic.store(true, Ordering::SeqCst),
        }
        true
    }

    fn wait_for_network(&self) {
        while self.drops_traffic.load(Ordering::SeqCst) {
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    fn forward_bytes(&self, mut reader: TcpStream, mut writer: TcpStream, is_request: bool) {
        let mut buffer = vec![0; 1 << 16];
        loop {
            let byte_count = reader.read(&mut buffer).unwrap_or(0);
            self.wait_for_network();
            let is_last_statement = is_request && self.inspect_request(&buffer[..byte_count]);
            if byte_count == 0 || writer.write_all(&buffer[..byte_count]).is_err() {
                break;
            }
            self.has_fault.fetch_or(is_last_statement, Ordering::SeqCst);
        }
        _ = writer.shutdown(Shutdown::Both);
    }
}

pub fn start_proxy(server_address: SocketAddr, state: Arc<ProxyState>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            state.wait_for_network();
            let Ok(server) = TcpStream::connect(server_address) else { continue };
            let responses = (server.try_clone().unwrap(), client.try_clone().unwrap(), false);
            for (reader, writer, is_request) in [(client, server, true), responses] {
                let state = state.clone();
                writer.set_nodelay(true).unwrap();
                std::thread::spawn(move || state.forward_bytes(reader, writer, is_request));
            }
        }
    });
    address
}

struct Fixture {
    case: Case,
    slot_name: String,
    proxy: Arc<ProxyState>,
    cluster: Cluster,
    client: Client,
}

impl Fixture {
    fn start(case: Case, name: &str, server_address: SocketAddr, server: &TestPostgres) -> Self {
        server.connect().batch_execute(&format!("CREATE DATABASE {name}")).unwrap();
        let build_url = |address| format!("postgresql://postgres@{address}/{name}");
        let mut client = try_connect(&build_url(server_address)).unwrap();
        client.batch_execute(&format!("{SCHEMA} {}", case.rows_sql)).unwrap();
        let proxy = Arc::<ProxyState>::default();
        let url = build_url(start_proxy(server_address, proxy.clone()));
        let cluster = Cluster::start(&url, QUERY, &[SMALL_CLUSTER, &["--postgres-slot", name]].concat());
        Self { case, slot_name: name.to_owned(), proxy, cluster, client }
    }

    fn inject_fault(&mut self) {
        let source = self.cluster.wait_for_source("streaming");
        *self.proxy.process_to_pause.lock().unwrap() = match self.case.fault {
            Fault::PauseSource => Some(source),
            Fault::DropTraffic => None,
            Fault::PauseLog => self.cluster.list_nodes().into_iter().find(|node| node["role"] == "log"),
        };
        self.proxy.expected_statements.lock().unwrap().extend(self.case.statements.iter().rev());
        self.client.batch_execute(&self.case.trigger_sql.replace("livejoin", &self.slot_name)).unwrap();
        let description = format!("the source has sent the statements of {:?}", self.case);
        self.cluster.wait_until(&description, || self.proxy.has_fault.load(Ordering::SeqCst));
    }

    /// Returns once the backends of the source have fetched no rows for a second.
    fn wait_for_full_log(&mut self) {
        let (mut previous_count, mut changed_at) = (0, Instant::now());
        let source = self.cluster.list_nodes().into_iter().find(|node| node["role"] == "primary").unwrap();
        self.cluster.wait_until("the source stops reading rows", || {
            let metrics = get_text(&format!("{}/metrics", source["http_url"].as_str().unwrap()));
            let line = metrics.lines().find(|line| line.starts_with("livejoin_postgres_snapshot_rows_total"));
            let row_count = line.unwrap().rsplit_once(' ').unwrap().1.parse().unwrap();
            if std::mem::replace(&mut previous_count, row_count) != row_count {
                changed_at = Instant::now();
            }
            changed_at.elapsed() > Duration::from_secs(1)
        });
    }

    /// The concurrent index waits for every older snapshot.
    fn check_migration(&mut self, waits_for_snapshots: bool) {
        let (started_at, timeout_ms) = (Instant::now(), RELEASE_TIMEOUT.as_millis());
        self.client.batch_execute(&format!("SET lock_timeout = {timeout_ms}")).unwrap();
        let statements = ["ALTER TABLE items ADD extra text", "CREATE INDEX CONCURRENTLY ON items (team_id)"];
        for sql in &statements[..1 + usize::from(waits_for_snapshots)] {
            self.client.batch_execute(sql).unwrap_or_else(|error| panic!("{sql} after {:?}: {error:?}", self.case));
        }
        assert!(started_at.elapsed() < RELEASE_TIMEOUT, "{:?} after {:?}", started_at.elapsed(), self.case);
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        self.proxy.drops_traffic.store(false, Ordering::SeqCst);
        self.proxy.process_to_pause.lock().unwrap().iter().for_each(|process| send_signal(process, Signal::KILL));
    }
}

fn map_concurrently<T: Send, U: Send>(items: impl IntoIterator<Item = T>, function: impl Fn(T) -> U + Sync) -> Vec<U> {
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(items.into_iter().map(|item| scope.spawn(|| function(item))));
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

/// Lets one test at a time run its cases. Together they would be 73 clusters, which starve the tests that start beside them.
fn lock_case_runs() -> MutexGuard<'static, ()> {
    static LOCK: Mutex<()> = Mutex::new(());
    LOCK.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Returns once each of `cases` has its fault.
fn start_cases(cases: Vec<Case>) -> (Vec<Fixture>, TestPostgres) {
    let settings = [
        ("wal_level", "logical"),
        ("max_wal_senders", "60"),
        ("max_replication_slots", "20"),
        ("max_connections", "200"),
        ("wal_sender_timeout", "0"),
    ];
    let server = TestPostgres::start_with_settings(&settings);
    let address = SocketAddr::from(([127, 0, 0, 1], query_integer(&mut server.connect(), "SHOW port") as u16));
    let start_fixture =
        |&(index, case): &(usize, Case)| Fixture::start(case, &format!("case_{index}"), address, &server);
    // Starting all clusters at once can starve PostgreSQL beyond the connection timeout of `livejoin up`.
    let cases = Vec::from_iter(cases.into_iter().enumerate());
    let mut fixtures = Vec::from_iter(cases.chunks(4).flat_map(|chunk| map_concurrently(chunk, start_fixture)));
    // A slot's creation would wait until the write transactions of the other cases have expired.
    let (reloads, others): (Vec<_>, Vec<_>) = fixtures.iter_mut().partition(|it| it.case.trigger_sql == DROP_SLOT_SQL);
    for group in [reloads, others] {
        map_concurrently(group, Fixture::inject_fault);
    }
    (fixtures, server)
}

fn check_fast_shutdown(server: &TestPostgres) {
    // The checkpoint of the shutdown is then short.
    server.connect().batch_execute("CHECKPOINT").unwrap();
    server.run_program("pg_ctl", &["stop", "--mode=fast", "--no-wait"]);
    let started_at = Instant::now();
    while server.get_data_directory().join("postmaster.pid").exists() {
        assert!(started_at.elapsed() < RELEASE_TIMEOUT, "PostgreSQL has not shut down:\n{}", server.read_log());
        std::thread::sleep(Duration::from_millis(10));
    }
}

fn check_migrations(fault: Fault) {
    let _guard = lock_case_runs();
    let (mut fixtures, _server) = start_cases(list_source_cases(fault));
    map_concurrently(&mut fixtures, |fixture| fixture.check_migration(true));
}

#[test]
fn alter_a_table_beside_a_paused_source() {
    check_migrations(Fault::PauseSource);
}

#[test]
fn alter_a_table_beside_a_lost_source() {
    check_migrations(Fault::DropTraffic);
}

/// Returns an address whose connections continue to the Unix socket `path`.
fn start_unix_forwarder(path: PathBuf) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let Ok(mut server) = UnixStream::connect(&path) else { continue };
            let (mut request_reader, mut request_writer) = (client.try_clone().unwrap(), server.try_clone().unwrap());
            client.set_nodelay(true).unwrap();
            std::thread::spawn(move || {
                _ = std::io::copy(&mut request_reader, &mut request_writer);
                _ = request_writer.shutdown(Shutdown::Both);
            });
            std::thread::spawn(move || {
                _ = std::io::copy(&mut server, &mut client);
                _ = client.shutdown(Shutdown::Both);
            });
        }
    });
    address
}

#[test]
#[should_panic(expected = "PG1: a backend that is blocked on a Unix socket keeps its locks")]
fn alter_a_table_beside_a_paused_source_on_a_unix_socket() {
    // The server may run as another user.
    let directory = tempfile::tempdir().unwrap();
    std::fs::set_permissions(directory.path(), PermissionsExt::from_mode(0o777)).unwrap();
    let settings = [("wal_level", "logical"), ("unix_socket_directories", directory.path().to_str().unwrap())];
    let server = TestPostgres::start_with_settings(&settings);
    let port = query_integer(&mut server.connect(), "SHOW port");
    let address = start_unix_forwarder(directory.path().join(format!(".s.PGSQL.{port}")));
    let (rows_sql, statements) = (LARGE_ROWS_SQL, &["FROM snapshot"]);
    let case = Case { rows_sql, trigger_sql: DROP_SLOT_SQL, statements, fault: Fault::PauseSource };
    let mut fixture = Fixture::start(case, "unix", address, &server);
    fixture.inject_fault();
    // A backend that blocks within its lease keeps its locks for any time, so the timeout below is no race.
    let blocked_count_sql = "SELECT count(*) FROM pg_stat_activity
        WHERE datname = 'unix' AND wait_event = 'ClientWrite' AND query LIKE '%FROM snapshot%'";
    fixture.cluster.wait_until("the backend is blocked", || query_integer(&mut fixture.client, blocked_count_sql) > 0);
    let sql = format!("SET lock_timeout = {}; ALTER TABLE items ADD extra text", RELEASE_TIMEOUT.as_millis());
    let result = fixture.client.batch_execute(&sql);
    assert!(result.is_ok(), "PG1: a backend that is blocked on a Unix socket keeps its locks: {result:?}");
}

#[test]
fn shut_down_postgres_beside_a_paused_source() {
    let _guard = lock_case_runs();
    let (_fixtures, server) = start_cases(list_source_cases(Fault::PauseSource));
    check_fast_shutdown(&server);
}

#[test]
fn shut_down_postgres_beside_a_lost_source() {
    let _guard = lock_case_runs();
    let (_fixtures, server) = start_cases(list_source_cases(Fault::DropTraffic));
    check_fast_shutdown(&server);
}

/// The sources keep running, so the migrations end none of the waits of the shutdown.
#[test]
fn alter_a_table_and_shut_down_postgres_beside_a_log_that_stops_after_each_statement() {
    let _guard = lock_case_runs();
    let (mut fixtures, server) = start_cases(list_source_cases(Fault::PauseLog));
    map_concurrently(&mut fixtures, |fixture| fixture.check_migration(false));
    check_fast_shutdown(&server);
}

#[test]
fn alter_a_table_and_shut_down_postgres_beside_a_full_log() {
    let create_case =
        |rows_sql, trigger_sql, statements| Case { rows_sql, trigger_sql, statements, fault: Fault::PauseLog };
    let _guard = lock_case_runs();
    let (mut fixtures, server) = start_cases(vec![
        create_case(MANY_ROWS_SQL, DROP_SLOT_SQL, &["DECLARE snapshot"]),
        create_case(MANY_ROWS_SQL, COPY_SQL, &["DECLARE snapshot"]),
        create_case(SMALL_ROWS_SQL, "TRUNCATE items", &["EXECUTE read_fingerprint"]),
    ]);
    for index in 0..8 {
        let sql = MANY_ROWS_SQL.replace("1::bigint, 80000", &format!("{index}0000::bigint, {index}9999"));
        fixtures[2].client.batch_execute(&sql).unwrap();
    }
    map_concurrently(&mut fixtures, |fixture| {
        fixture.wait_for_full_log();
        fixture.check_migration(false);
    });
    let sql = "SELECT count(*) FROM pg_stat_activity WHERE datname = 'case_2' AND wait_event = 'WalSenderWriteData'";
    let Fixture { cluster, client, .. } = &mut fixtures[2];
    cluster.wait_until("the source stops reading the stream", || query_integer(client, sql) > 0);
    check_fast_shutdown(&server);
}

/// Returns a cluster whose source waits in its first snapshot for the returned transaction.
fn start_blocked_snapshot(database: &Database, query_sql: &str) -> (Cluster, OpenTransaction) {
    let mut transaction = OpenTransaction::start(database, "SELECT txid_current()");
    let application = create_application(query_sql);
    let cluster = Cluster::spawn(application, &database.server.get_url(), SMALL_CLUSTER);
    // The slot's creation waits for two sets of transactions, and the copy then waits for the `REINDEX`.
    for sql in ["SELECT txid_current()", "REINDEX TABLE items"] {
        transaction.wait_for_blocked_source(&cluster);
        std::mem::replace(&mut transaction, OpenTransaction::start(database, sql)).commit();
    }
    transaction.wait_for_blocked_source(&cluster);
    (cluster, transaction)
}

#[test]
fn refuse_to_remove_the_slot_of_a_source_that_copies_a_snapshot() {
    let database = Database::start(SCHEMA);
    let (cluster, transaction) = start_blocked_snapshot(&database, "SELECT id FROM items");
    let mut command = create_command(&cluster.get_path(""));
    let output = command.args(["remove-slot", "--postgres", &database.server.get_url()]).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("stop all sources first"), "{output:?}");
    transaction.commit();
    cluster.wait_for_manifest();
    assert_eq!(cluster.read_file("up.log").matches("creating the replication slot").count(), 1);
}

/// A backend that waits for a lock is not idle, so only a successor ends it.
#[test]
fn terminate_the_backends_of_a_paused_predecessor() {
    let database = Database::start(SCHEMA);
    let arguments = ["--log-servers=1", "--primaries=2", "--engines=1"];
    let cluster = Cluster::start(&database.server.get_url(), "SELECT state FROM items", &arguments);
    let (source, _) = (cluster.wait_for_source("streaming"), cluster.wait_for_source("standby"));
    let mut holder = OpenTransaction::start(&database, "REINDEX TABLE items");
    database.execute(COPY_SQL);
    holder.wait_for_blocked_source(&cluster);
    let mut client = database.server.connect();
    let pid = query_integer(&mut client, "SELECT pid FROM pg_stat_activity WHERE application_name = 'livejoin-copy'");
    cluster.pause_node(&source);
    let sql = format!("SELECT count(*) FROM pg_stat_activity WHERE pid = {pid}");
    cluster.wait_until("the backend of the copy has ended", || query_integer(&mut client, &sql) == 0);
    send_signal(&source, Signal::CONT);
}

/// The connections that have copied `head` are idle in the snapshot's transaction meanwhile.
#[test]
fn renew_the_leases_of_a_snapshot_that_waits_for_a_lock() {
    let database = Database::start(&format!(
        "{SCHEMA} CREATE TABLE head AS SELECT id::bigint, 1::bigint AS team_id FROM generate_series(1, 1100) id;
        ALTER TABLE head ADD PRIMARY KEY (id); UPDATE pg_class SET relpages = 2048 WHERE relname = 'head'"
    ));
    let (cluster, transaction) =
        start_blocked_snapshot(&database, "SELECT id FROM head UNION ALL SELECT id FROM items");
    let mut client = database.server.connect();
    let sql = "SELECT count(*) FROM pg_stat_activity
        WHERE application_name = 'livejoin-copy' AND xact_start < now() - interval '12 s'";
    cluster.wait_until("the transactions outlast one lease", || query_integer(&mut client, sql) == 3);
    transaction.commit();
    cluster.wait_for_manifest();
    assert_eq!(cluster.read_file("up.log").matches("creating the replication slot").count(), 1);
}
