//! Changes that only a new connection sees: the server behind the URL, and the settings of the role.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

use livejoin_runtime::ReservedPort;
use livejoin_test_postgres::TestPostgres;

use crate::cluster::{Cluster, SMALL_CLUSTER, create_application};
use crate::database::{Database, query_integer, query_rows, query_text, try_connect};
use crate::recorder::Recorder;

const SCHEMA: &str = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, content bytea);
    INSERT INTO items VALUES (1, 1, 'a');";
const QUERY: &str = "SELECT id FROM items ORDER BY id";

/// Forwards each new connection to the current `target`, and leaves open ones alone, as a changed DNS record does.
pub fn start_forwarder(target: Arc<Mutex<SocketAddr>>) -> SocketAddr {
    start_rewriting_forwarder(target, |_| {})
}

/// As `start_forwarder`, and calls `rewrite_bytes` with the bytes of each read, in both directions.
pub fn start_rewriting_forwarder(target: Arc<Mutex<SocketAddr>>, rewrite_bytes: fn(&mut [u8])) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(*target.lock().unwrap()) else { continue };
            let clones = (server.try_clone().unwrap(), client.try_clone().unwrap());
            for (mut reader, mut writer) in [(client, server), clones] {
                std::thread::spawn(move || {
                    let mut buffer = [0; 8192];
                    while let Ok(byte_count @ 1..) = reader.read(&mut buffer) {
                        rewrite_bytes(&mut buffer[..byte_count]);
                        if writer.write_all(&buffer[..byte_count]).is_err() {
                            break;
                        }
                    }
                    _ = writer.shutdown(Shutdown::Both);
                });
            }
        }
    });
    address
}

#[test]
fn follow_the_url_to_a_promoted_standby_while_the_old_primary_runs() {
    let database = Database::start(SCHEMA);
    let target = Arc::new(Mutex::new(database.port.get_address()));
    let url = format!("postgresql://postgres@{}/postgres", start_forwarder(target.clone()));
    let cluster = Cluster::start(&url, QUERY, SMALL_CLUSTER);
    let recorder = Recorder::start(&cluster);

    let mut standby = database.server.create_base_backup(&["--write-recovery-conf"]);
    let port = ReservedPort::reserve(0).unwrap();
    standby.resume_on_port(port.get_address().port());
    standby.run_program("pg_ctl", &["promote"]);
    standby.connect().batch_execute("INSERT INTO items VALUES (2, 1)").unwrap();
    *target.lock().unwrap() = port.get_address();
    recorder.wait_for_rows(&cluster, &query_rows(&mut standby.connect(), QUERY));
    assert!(recorder.get_reset_count() > 0);
}

#[test]
fn reload_after_the_search_path_of_the_role_has_changed() {
    let database =
        Database::start(&format!("{SCHEMA} CREATE SCHEMA other CREATE TABLE items (LIKE public.items INCLUDING ALL)"));
    let cluster = Cluster::start(&database.server.get_url(), QUERY, SMALL_CLUSTER);
    let recorder = Recorder::start(&cluster);
    database.execute("INSERT INTO other.items VALUES (2, 1); ALTER ROLE postgres SET search_path = other");
    recorder.wait_for_rows(&cluster, &query_rows(&mut database.server.connect(), QUERY));
    assert_eq!((cluster.count_copies(), recorder.get_reset_count()), (2, 0));
}

#[test]
fn never_mix_two_text_forms_of_one_value() {
    let database = Database::start(SCHEMA);
    let query_sql =
        "SELECT count(DISTINCT content::text) AS form_count, min(content::text) AS form, count(*) FROM items";
    let directory = create_application(query_sql);
    let schema_sql = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, content text);";
    std::fs::write(directory.path().join("schema.sql"), schema_sql).unwrap();
    let cluster = Cluster::spawn(directory, &database.server.get_url(), SMALL_CLUSTER);
    cluster.wait_for_manifest();
    let recorder = Recorder::start(&cluster);
    for sql in ["ALTER SYSTEM SET bytea_output = escape", "SELECT pg_reload_conf()"] {
        database.execute(sql);
    }
    let mut client = database.server.connect();
    cluster.wait_until("the setting applies", || query_text(&mut client, "SHOW bytea_output") == "escape");
    database.execute("INSERT INTO items VALUES (2, 1, 'a')");
    cluster.wait_until("both rows have the new text form", || {
        let rows = recorder.get_rows();
        assert_eq!(rows[0][0], "1", "{rows:?}");
        rows == [["1", "a", "2"]]
    });
}

#[test]
fn pause_the_stream_while_a_new_connection_hangs() {
    let database = Database::start(SCHEMA);
    let target = Arc::new(Mutex::new(database.port.get_address()));
    let url = format!("postgresql://postgres@{}/postgres?connect_timeout=0", start_forwarder(target.clone()));
    let cluster = Cluster::start(&url, QUERY, SMALL_CLUSTER);
    let recorder = Recorder::start(&cluster);

    // The forwarder serves no new connection while its target is locked.
    let target_guard = target.lock().unwrap();
    let count_pauses = || cluster.read_file("up.log").matches("pausing the stream").count();
    let pause_count = count_pauses();
    cluster.wait_until("the stream is paused", || count_pauses() > pause_count);
    assert!(!cluster.read_file("up.log").contains("timed out"), "the stream continued until the probe timed out");
    database.execute("INSERT INTO items VALUES (2, 1)");
    let mut client = database.server.connect();
    let commit_lsn = query_text(&mut client, "SELECT pg_current_wal_flush_lsn()::text");
    let sent_sql = format!("SELECT coalesce(bool_or(sent_lsn >= '{commit_lsn}'), true)::text FROM pg_stat_replication");
    cluster.wait_until("PostgreSQL has sent the commit", || query_text(&mut client, &sent_sql) == "true");
    assert_eq!(recorder.get_rows(), [["1"]]);
    drop(target_guard);
    recorder.wait_for_rows(&cluster, &query_rows(&mut client, QUERY));
}

#[test]
fn stop_following_a_server_while_new_connections_fail() {
    let database = Database::start(SCHEMA);
    let target = Arc::new(Mutex::new(database.port.get_address()));
    let url = format!("postgresql://postgres@{}/postgres", start_forwarder(target.clone()));
    let cluster = Cluster::start(&url, QUERY, SMALL_CLUSTER);
    let recorder = Recorder::start(&cluster);

    let closed_port = ReservedPort::reserve(0).unwrap();
    *target.lock().unwrap() = closed_port.get_address();
    cluster.wait_for_log_message("a new connection to PostgreSQL failed");
    database.execute("INSERT INTO items VALUES (2, 1)");
    cluster.wait_until("the source has disconnected", || {
        assert_eq!(recorder.get_rows(), [["1"]]);
        cluster.find_status("").is_none()
    });
    *target.lock().unwrap() = database.port.get_address();
    recorder.wait_for_rows(&cluster, &query_rows(&mut database.server.connect(), QUERY));
}

#[test]
fn deliver_no_commit_under_the_former_search_path_of_the_role() {
    let database =
        Database::start(&format!("{SCHEMA} CREATE SCHEMA other CREATE TABLE items (LIKE public.items INCLUDING ALL)"));
    let cluster = Cluster::start(&database.server.get_url(), QUERY, SMALL_CLUSTER);
    let recorder = Recorder::start(&cluster);
    database.execute("ALTER ROLE postgres SET search_path = other; INSERT INTO public.items VALUES (2, 1)");
    recorder.wait_for_rows(&cluster, &Vec::new());
    recorder.check_rows(|rows| assert!(rows.len() <= 1, "{rows:?}"));
}

#[test]
fn keep_streaming_while_the_first_host_is_silent() {
    let database = Database::start(SCHEMA);
    let silent_listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let hosts = format!("{},{}", silent_listener.local_addr().unwrap(), database.port.get_address());
    let cluster =
        Cluster::start(&format!("postgresql://postgres@{hosts}/postgres?connect_timeout=3"), QUERY, SMALL_CLUSTER);
    cluster.wait_for_source("streaming");
    assert!(!is_stream_paused_by_probes(&cluster, &silent_listener));
}

fn is_stream_paused_by_probes(cluster: &Cluster, silent_listener: &TcpListener) -> bool {
    let is_paused = || cluster.read_file("up.log").contains("pausing the stream");
    silent_listener.set_nonblocking(true).unwrap();
    let mut sockets = Vec::from_iter(silent_listener.incoming().map_while(Result::ok));
    // Two rounds of the periodic probes.
    let expected_count = sockets.len() + 7;
    cluster.wait_until("the probes have tried the first host", || {
        sockets.extend(silent_listener.incoming().map_while(Result::ok));
        sockets.len() >= expected_count || is_paused()
    });
    is_paused()
}

#[test]
fn keep_streaming_when_the_first_host_falls_silent() {
    let database = Database::start(SCHEMA);
    let first_port = ReservedPort::reserve(0).unwrap();
    let hosts = format!("{},{}", first_port.get_address(), database.port.get_address());
    let cluster = Cluster::start(&format!("postgresql://postgres@{hosts}/postgres"), QUERY, SMALL_CLUSTER);
    cluster.wait_for_source("streaming");
    assert!(!is_stream_paused_by_probes(&cluster, &TcpListener::bind(first_port.get_address()).unwrap()));
}

#[test]
fn stay_with_a_promoted_standby_that_refuses_logins_while_the_old_primary_runs() {
    let database = Database::start(&format!(
        "{SCHEMA} CREATE ROLE source LOGIN REPLICATION; GRANT SELECT ON items TO source;
        CREATE PUBLICATION livejoin FOR TABLE items"
    ));
    let mut standby = database.server.create_base_backup(&["--write-recovery-conf"]);
    let port = ReservedPort::reserve(0).unwrap();
    standby.resume_on_port(port.get_address().port());
    standby.run_program("pg_ctl", &["promote"]);
    let mut client = standby.connect();
    client.batch_execute("INSERT INTO items VALUES (2, 1)").unwrap();
    let hosts = format!("{},{}", port.get_address(), database.port.get_address());
    let url = format!("postgresql://source@{hosts}/postgres?target_session_attrs=read-write");
    let cluster = Cluster::start(&url, QUERY, SMALL_CLUSTER);
    let recorder = Recorder::start(&cluster);

    let count_refusals = || standby.read_log().matches("remaining connection slots").count();
    let mut clients = Vec::from_iter(std::iter::from_fn(|| try_connect(&standby.get_url())));
    let clock_sql = "SELECT extract(epoch FROM clock_timestamp())::bigint";
    let (refusal_count, end_s) = (count_refusals(), query_integer(&mut client, clock_sql) + 12);
    // Leaves only slots that are reserved for superusers, during two periodic probes.
    drop(clients.pop());
    cluster.wait_until("the probes are refused", || {
        query_integer(&mut client, clock_sql) >= end_s && count_refusals() > refusal_count
    });
    client.batch_execute("INSERT INTO items VALUES (3, 1)").unwrap();
    recorder.wait_for_rows(&cluster, &query_rows(&mut client, QUERY));
    assert!(!cluster.read_file("up.log").contains("reconnecting to PostgreSQL"));

    drop(clients);
    client.batch_execute("ALTER ROLE source NOLOGIN; INSERT INTO items VALUES (4, 1)").unwrap();
    cluster.wait_for_log_message("so it is a former primary");
    client.batch_execute("ALTER ROLE source LOGIN; INSERT INTO items VALUES (5, 1)").unwrap();
    recorder.wait_for_rows(&cluster, &query_rows(&mut client, QUERY));
    assert_eq!(recorder.get_reset_count(), 0);
}

/// Returns the running primary, its promoted standby with one further row, and the port of that.
fn start_two_primaries() -> (Database, TestPostgres, ReservedPort) {
    let database = Database::start(SCHEMA);
    let mut standby = database.server.create_base_backup(&["--write-recovery-conf"]);
    let port = ReservedPort::reserve(0).unwrap();
    standby.resume_on_port(port.get_address().port());
    standby.run_program("pg_ctl", &["promote"]);
    standby.connect().batch_execute("INSERT INTO items VALUES (2, 1); CREATE ROLE source LOGIN SUPERUSER").unwrap();
    database.execute("CREATE ROLE source LOGIN SUPERUSER");
    (database, standby, port)
}

fn build_source_url(first_port: &ReservedPort, second_port: &ReservedPort) -> String {
    let hosts = format!("{},{}", first_port.get_address(), second_port.get_address());
    format!("postgresql://source@{hosts}/postgres?target_session_attrs=read-write")
}

#[test]
fn stay_with_a_promoted_standby_whose_login_refusal_is_slow() {
    let (database, standby, port) = start_two_primaries();
    let cluster = Cluster::start(&build_source_url(&port, &database.port), QUERY, SMALL_CLUSTER);
    let recorder = Recorder::start(&cluster);
    let mut client = standby.connect();
    for sql in ["ALTER SYSTEM SET pre_auth_delay = 1", "SELECT pg_reload_conf()", "ALTER ROLE source NOLOGIN"] {
        client.batch_execute(sql).unwrap();
    }
    cluster.wait_for_log_message("so it is a former primary");
    for sql in ["ALTER SYSTEM RESET pre_auth_delay", "SELECT pg_reload_conf()", "ALTER ROLE source LOGIN"] {
        client.batch_execute(sql).unwrap();
    }
    client.batch_execute("INSERT INTO items VALUES (3, 1)").unwrap();
    recorder.wait_for_rows(&cluster, &query_rows(&mut client, QUERY));
    assert_eq!(recorder.get_reset_count(), 0);
}

#[test]
fn refuse_a_former_primary_that_returns_as_the_first_host() {
    let (database, standby, port) = start_two_primaries();
    let mut former_client = database.server.connect();
    former_client.batch_execute("ALTER ROLE source NOLOGIN").unwrap();
    let cluster = Cluster::start(&build_source_url(&database.port, &port), QUERY, SMALL_CLUSTER);
    let recorder = Recorder::start(&cluster);
    former_client.batch_execute("ALTER ROLE source LOGIN").unwrap();
    cluster.wait_for_log_message("so it is a former primary");
    database.server.stop("fast");
    let mut client = standby.connect();
    client.batch_execute("INSERT INTO items VALUES (3, 1)").unwrap();
    recorder.wait_for_rows(&cluster, &query_rows(&mut client, QUERY));
    assert_eq!(recorder.get_reset_count(), 0);
}

#[test]
fn refuse_a_former_primary_while_its_successor_is_down_during_a_reload() {
    let (database, mut standby, port) = start_two_primaries();
    let mut client = standby.connect();
    client.batch_execute("ALTER ROLE source NOLOGIN").unwrap();
    let cluster = Cluster::start(&build_source_url(&port, &database.port), QUERY, SMALL_CLUSTER);
    let recorder = Recorder::start(&cluster);
    // The reload waits for the open transaction.
    client.batch_execute("ALTER ROLE source LOGIN; COMMIT; BEGIN; INSERT INTO items VALUES (3, 1)").unwrap();
    let slot_sql = "SELECT count(*) FROM pg_replication_slots WHERE slot_type = 'logical'";
    let mut observer = standby.connect();
    cluster.wait_until("the reload creates its slot", || query_integer(&mut observer, slot_sql) > 0);
    standby.stop("immediate");
    cluster.wait_for_log_message("so it is a former primary");
    standby.resume_on_port(port.get_address().port());
    recorder.wait_for_rows(&cluster, &query_rows(&mut standby.connect(), QUERY));
}
