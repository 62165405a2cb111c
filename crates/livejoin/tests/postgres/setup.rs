//! Settings, privileges, TLS and the password.

use std::fs;
use std::path::Path;

use livejoin_test_postgres::TestPostgres;
use reqwest::Method;
use rustix::process::Signal;

use crate::cluster::{
    Cluster, SMALL_CLUSTER, block_on, create_application, create_command, create_http_client, send_signal,
};
use crate::database::{Database, query_flush_lsn, query_integer};
use crate::recorder::Recorder;
use crate::script::Script;

const SCHEMA_SQL: &str = "
    CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, address inet, area box GENERATED ALWAYS AS (box '0,0,1,1') STORED,
        name text COLLATE \"und-x-icu\", folded text GENERATED ALWAYS AS (lower(name)) STORED);
    CREATE TABLE events (team_id bigint);
    INSERT INTO items VALUES (1, 1, '10.0.0.1');";

/// Returns whether `livejoin check` succeeded, and what it printed.
pub fn run_check(directory: &Path, url: &str) -> (bool, String) {
    let output = create_command(directory).args(["check", "--postgres", url]).output().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[track_caller]
pub fn check_refusal(query_sql: &str, url: &str, expected_message: &str) {
    let (is_successful, output) = run_check(create_application(query_sql).path(), url);
    assert!(!is_successful && output.contains(expected_message), "{output}");
}

#[test]
fn name_each_missing_setting_and_privilege() {
    let server = TestPostgres::start();
    let mut client = server.connect();
    client.batch_execute(&format!("{SCHEMA_SQL} CREATE ROLE reader LOGIN")).unwrap();
    let (query_sql, url) = ("SELECT id FROM items", server.get_url().replacen("//postgres@", "//reader@", 1));
    check_refusal(query_sql, &url, "ALTER SYSTEM SET wal_level = logical");
    server.append_settings(&[("wal_level", "logical")]);
    server.stop("fast");
    server.resume();

    let mut client = server.connect();
    for (expected_message, next_sql) in [
        ("ALTER ROLE ... REPLICATION", "ALTER ROLE reader REPLICATION"),
        (
            "GRANT SELECT ON public.items",
            "GRANT SELECT ON items TO reader; ALTER TABLE items ENABLE ROW LEVEL SECURITY",
        ),
        ("row level security", "ALTER TABLE items DISABLE ROW LEVEL SECURITY, REPLICA IDENTITY NOTHING"),
        ("REPLICA IDENTITY DEFAULT", "ALTER TABLE items REPLICA IDENTITY DEFAULT"),
        (
            "run: CREATE PUBLICATION \"livejoin\" FOR TABLE public.items;",
            "CREATE PUBLICATION livejoin FOR TABLE items WHERE (id > 0)",
        ),
        ("no row filter", "ALTER PUBLICATION livejoin SET TABLE items"),
    ] {
        check_refusal(query_sql, &url, expected_message);
        client.batch_execute(next_sql).unwrap();
    }
    let (is_successful, output) = run_check(create_application(query_sql).path(), &url);
    assert!(is_successful && output.contains("max_slot_wal_keep_size"), "{output}");

    check_refusal("SELECT address FROM items", &url, "declare it as text in schema.sql");
    check_refusal("SELECT * FROM items", &url, "type inet is not supported");
    check_refusal("SELECT team_id FROM events", &url, "needs a primary key");
    check_refusal("SELECT folded FROM items", &url, "may depend on a collation other than C");
    client.batch_execute("DROP PUBLICATION livejoin").unwrap();
    assert!(run_check(create_application(query_sql).path(), &server.get_url()).0);
    let sql = "SELECT (SELECT count(*) FROM pg_publication) + (SELECT count(*) FROM pg_replication_slots)";
    assert_eq!(query_integer(&mut client, sql), 0);
}

#[test]
fn print_the_event_trigger_that_a_partitioned_table_requires() {
    let database = Database::start(
        "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint) PARTITION BY RANGE (id);
        CREATE ROLE reader LOGIN REPLICATION; GRANT SELECT ON items TO reader; GRANT CREATE ON SCHEMA public TO reader;
        CREATE PUBLICATION livejoin FOR TABLE items",
    );
    let url = database.server.get_url().replacen("//postgres@", "//reader@", 1);
    let directory = create_application("SELECT id FROM items");
    let (is_successful, output) = run_check(directory.path(), &url);
    assert!(!is_successful, "{output}");
    database.execute(output.split_once("As a superuser, run:").expect(&output).1);
    let (is_successful, output) = run_check(directory.path(), &url);
    assert!(is_successful, "{output}");
    database.execute("SET ROLE reader; CREATE TABLE unprivileged (id bigint); ALTER TABLE unprivileged ADD name text");
    database.execute("ALTER EVENT TRIGGER livejoin_report_ddl DISABLE");
    check_refusal("SELECT id FROM items", &url, "requires an event trigger");
}

#[test]
fn never_publish_a_table_whose_updates_would_then_fail() {
    let database = Database::start(&format!("{SCHEMA_SQL} ALTER TABLE items REPLICA IDENTITY FULL"));
    let (is_successful, output) =
        run_check(create_application("SELECT id FROM items").path(), &database.server.get_url());
    database.execute("CREATE PUBLICATION livejoin FOR TABLE items");
    let update_result = database.server.connect().batch_execute("UPDATE items SET team_id = 2");
    assert_eq!(is_successful, update_result.is_ok(), "{output} {update_result:?}");
}

#[test]
fn refuse_a_text_form_that_ddl_can_change() {
    let database = Database::start(
        "CREATE TYPE pair AS (a int, b int); CREATE TYPE level AS ENUM ('low'); CREATE TYPE levels AS RANGE (subtype = level);
         CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, a pair, b pair[], c levels, d regclass, e int4range)",
    );
    let schema_sql =
        "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, a text, b text, c text, d text, e text);";
    for (column, is_accepted) in [("a", false), ("b", false), ("c", false), ("d", false), ("e", true)] {
        let directory = create_application(&format!("SELECT id, {column} FROM items"));
        fs::write(directory.path().join("schema.sql"), schema_sql).unwrap();
        let (is_successful, output) = run_check(directory.path(), &database.server.get_url());
        assert_eq!(is_successful, is_accepted, "column {column}: {output}");
        assert_eq!(output.contains("DDL can change its text form"), !is_accepted, "column {column}: {output}");
    }
}

#[test]
fn connect_with_tls_and_scram_and_never_reveal_the_password() {
    const PASSWORD: &str = "uncommon-passphrase";
    let Database { server, port } = &Database::start(&format!(
        "{SCHEMA_SQL} CREATE ROLE reader LOGIN REPLICATION PASSWORD '{PASSWORD}'; GRANT SELECT ON items TO reader;
         CREATE PUBLICATION livejoin FOR ALL TABLES"
    ));
    let create_certificate = || rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let certificate = create_certificate();
    server.write_file("server.crt", certificate.cert.pem().as_bytes());
    server.write_file("server.key", certificate.signing_key.serialize_pem().as_bytes());
    server.write_file(
        "pg_hba.conf",
        b"host all postgres 127.0.0.1/32 trust\nhostssl all reader 127.0.0.1/32 scram-sha-256\n",
    );
    server.append_settings(&[("ssl", "on")]);
    server.stop("fast");
    server.resume();

    let directory = create_application("SELECT id, address FROM items ORDER BY id");
    let schema_sql = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, address text);";
    fs::write(directory.path().join("schema.sql"), schema_sql).unwrap();
    fs::write(directory.path().join("trusted.crt"), certificate.cert.pem()).unwrap();
    fs::write(directory.path().join("other.crt"), create_certificate().cert.pem()).unwrap();
    let create_url = |password: &str, root: &str| {
        format!("postgresql://reader:{password}@{}/postgres?sslmode=verify-full&sslrootcert={root}", port.get_address())
    };
    for url in [create_url(&format!("{PASSWORD}2"), "trusted.crt"), create_url(PASSWORD, "other.crt")] {
        let (is_successful, output) = run_check(directory.path(), &url);
        assert!(!is_successful && !output.contains(PASSWORD), "{output}");
    }

    let arguments = [SMALL_CLUSTER, &["--log-filter=debug"]].concat();
    let cluster = Cluster::spawn(directory, &create_url(PASSWORD, "trusted.crt"), &arguments);
    cluster.wait_for_manifest();
    let recorder = Recorder::start(&cluster);
    server.connect().batch_execute("INSERT INTO events VALUES (1); INSERT INTO items VALUES (2, 1, '::1')").unwrap();
    let expected_rows = [["1", "10.0.0.1"], ["2", "::1"]].map(|row| row.map(str::to_owned).to_vec()).to_vec();
    recorder.wait_for_rows(&cluster, &expected_rows);
    let command_lines = cluster
        .list_nodes()
        .into_iter()
        .map(|node| fs::read_to_string(format!("/proc/{}/cmdline", node["pid"])).unwrap());
    let files = ["up.log", "state/cluster.json", "state/secrets.env"].map(|path| cluster.read_file(path));
    assert!(!command_lines.chain(files).any(|text| text.contains(PASSWORD)));
}

#[test]
fn never_confirm_a_commit_that_the_log_has_not_made_durable() {
    let database = Database::start(SCHEMA_SQL);
    let cluster = Cluster::start(&database.server.get_url(), "SELECT id FROM items", SMALL_CLUSTER);
    let (log_server, mut client) = (&cluster.list_nodes()[0], database.server.connect());
    cluster.pause_node(log_server);
    let lsn = query_flush_lsn(&mut client);
    let mut read_lsn = |column| {
        query_integer(&mut client, &format!("SELECT {column} - '0/0' FROM pg_stat_replication, pg_replication_slots"))
    };
    for id in 2..12 {
        database.execute(&format!("INSERT INTO items VALUES ({id}, 1); SELECT pg_sleep(0.1)"));
    }
    let (sent_lsn, confirmed_lsn) = (read_lsn("sent_lsn"), read_lsn("confirmed_flush_lsn"));
    send_signal(log_server, Signal::CONT);
    assert!(confirmed_lsn <= lsn && lsn < sent_lsn, "confirmed {confirmed_lsn}, paused at {lsn}, sent {sent_lsn}");
    cluster.wait_until("the slot advances", || read_lsn("confirmed_flush_lsn") > lsn);
}

#[test]
fn leave_the_slot_of_another_cluster_alone_even_while_it_is_unused() {
    let (database, query_sql) = (Database::start(SCHEMA_SQL), "SELECT id FROM items");
    let url = database.server.get_url();
    let (mut first, mut second) = (Cluster::start(&url, query_sql, SMALL_CLUSTER), None);
    first.restart(query_sql, || {
        let second = second.insert(Cluster::spawn(create_application(query_sql), &url, SMALL_CLUSTER));
        second.wait_for_log_message("each cluster needs its own --postgres-slot");
    });
    let third = Cluster::start(&url, query_sql, &[SMALL_CLUSTER, &["--postgres-slot=third"]].concat());
    assert_eq!((first.get_timeline(), third.get_timeline()), (1, 1));
    assert!(second.unwrap().list_snapshots().is_empty());
}

#[test]
fn report_every_problem_in_one_run() {
    let server = TestPostgres::start();
    let setup_sql = "CREATE TABLE teams (id bigint PRIMARY KEY); CREATE ROLE reader LOGIN; ALTER TABLE teams ENABLE ROW LEVEL SECURITY";
    server.connect().batch_execute(&format!("{SCHEMA_SQL} {setup_sql}")).unwrap();
    let queries_sql = "SELECT first FROM items;\n-- name: b\nSELECT second FROM teams;\n-- name: c\nSELECT items.id FROM items, teams";
    let url = server.get_url().replacen("//postgres@", "//reader@", 1);
    let (is_successful, output) = run_check(create_application(queries_sql).path(), &url);
    for expected_message in [
        "wal_level = logical",
        "ALTER ROLE ... REPLICATION",
        "\"first\" does not exist",
        "\"second\" does not exist",
        "GRANT SELECT ON public.items",
        "GRANT SELECT ON public.teams",
        "BYPASSRLS",
        "replaced_by_queries",
        "FOR TABLE public.items, public.teams",
    ] {
        assert!(!is_successful && output.contains(expected_message), "{expected_message}: {output}");
    }
}

#[test]
fn accept_the_status_token_only_for_the_status() {
    const STATUS_TOKEN: &str = "a-status-token-for-tests";
    let database = Database::start("CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint)");
    let token_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&token_file, STATUS_TOKEN).unwrap();
    let token_argument = format!("--primary-arg=--status-token-file={}", token_file.path().display());
    let arguments = [SMALL_CLUSTER, &[&token_argument]].concat();
    let cluster = Cluster::start(&database.server.get_url(), "SELECT id FROM items", &arguments);
    cluster.wait_for_status("");
    let url = cluster.read_manifest()["primary_urls"][0].as_str().unwrap().to_owned();
    let send_request = |method: Method, path: &str, token: &str| {
        let request = create_http_client().request(method, format!("{url}{path}")).bearer_auth(token);
        block_on(async { request.send().await.unwrap().status().as_u16() })
    };
    assert_eq!(send_request(Method::GET, "/v1/status", STATUS_TOKEN), 200);
    assert_eq!(send_request(Method::GET, "/v1/status", "another-token-for-tests"), 401);
    assert_eq!(send_request(Method::POST, "/v1/admin/deploy", STATUS_TOKEN), 401);
    assert_eq!(send_request(Method::GET, "/v1/cluster", STATUS_TOKEN), 401);
}

#[test]
fn call_no_function_or_operator_of_the_search_path() {
    let body = "LANGUAGE plpgsql AS $$ BEGIN RAISE 'a user-defined function ran'; END $$";
    let database = Database::start(&format!(
        "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint) PARTITION BY LIST (id);
        CREATE TABLE rest PARTITION OF items DEFAULT;
        CREATE FUNCTION format(text, name, name) RETURNS text {body};
        CREATE FUNCTION current_setting(text) RETURNS text {body};
        CREATE FUNCTION unnest(text[]) RETURNS SETOF text {body};
        CREATE FUNCTION compare_ids(oid, oid) RETURNS boolean {body};
        CREATE OPERATOR = (FUNCTION = compare_ids, LEFTARG = oid, RIGHTARG = oid);
        ALTER ROLE postgres SET search_path = public, pg_catalog"
    ));
    let (query_sql, url) = ("SELECT id FROM items", database.server.get_url());
    let (is_successful, output) = run_check(create_application(query_sql).path(), &url);
    assert!(is_successful, "{output}");
    let cluster = Cluster::start(&url, query_sql, SMALL_CLUSTER);
    let recorder = Recorder::start(&cluster);
    database.execute("INSERT INTO items VALUES (1, 1); ALTER TABLE items ALTER team_id TYPE integer");
    recorder.wait_for_rows(&cluster, &vec![vec!["1".to_owned()]]);
    assert!(!database.server.read_log().contains("a user-defined function ran"));
}

#[test]
fn refuse_a_primary_key_that_a_partition_lacks() {
    let database = Database::start(
        "CREATE TABLE items (id bigint NOT NULL, team_id bigint) PARTITION BY LIST (id);
        CREATE TABLE rest PARTITION OF items DEFAULT; ALTER TABLE rest REPLICA IDENTITY FULL;
        ALTER TABLE ONLY items ADD PRIMARY KEY (id)",
    );
    check_refusal("SELECT id FROM items", &database.server.get_url(), "is valid in every partition");
}

#[test]
fn remove_the_slot_only_while_no_source_uses_it() {
    let schema_sql = "CREATE TABLE items (id integer PRIMARY KEY, team_id bigint) PARTITION BY RANGE (id)";
    let (database, mut cluster) = Script::start(schema_sql, "SELECT id FROM items ORDER BY id", &[]).check_results();
    let (directory, mut client) = (cluster.get_path("."), database.server.connect());
    let run_removal = || {
        let arguments = ["remove-slot", "--postgres", &database.server.get_url()];
        let output = create_command(&directory).args(arguments).output().unwrap();
        (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    };
    let count_sql = "SELECT (SELECT count(*) FROM pg_replication_slots) + (SELECT count(*) FROM pg_publication)
        + (SELECT count(*) FROM pg_event_trigger) + (SELECT count(*) FROM pg_proc WHERE proname ^@ 'livejoin')";
    let (is_successful, output) = run_removal();
    assert!(!is_successful && output.contains("stop all sources first"), "{output}");
    assert_eq!(query_integer(&mut client, count_sql), 4);
    cluster.restart("SELECT id FROM items ORDER BY id", || {
        database.execute("SELECT pg_terminate_backend(active_pid, 10000) FROM pg_replication_slots");
        database.execute("SELECT pg_create_logical_replication_slot('other', 'pgoutput')");
        let (is_successful, output) = run_removal();
        assert!(is_successful && output.contains("kept event trigger"), "{output}");
        assert_eq!(query_integer(&mut client, count_sql), 3);
        database.execute("SELECT pg_drop_replication_slot('other')");
        assert!(run_removal().0);
        assert_eq!(query_integer(&mut client, count_sql), 0);
    });
}

#[test]
fn name_bytea_output_as_the_cause_of_a_refused_bytea() {
    let database = Database::start(
        "CREATE TABLE items (id integer PRIMARY KEY, team_id bigint, image bytea);
        ALTER DATABASE postgres SET bytea_output = escape",
    );
    check_refusal("SELECT image FROM items", &database.server.get_url(), "bytea_output = hex");
}

#[test]
fn cite_no_internal_query_for_a_refused_generated_column() {
    let database = Database::start(
        "CREATE TABLE items (id integer PRIMARY KEY, team_id bigint, body text,
            term_count integer GENERATED ALWAYS AS (length(to_tsvector('simple', body))) STORED)",
    );
    let directory = create_application("SELECT term_count FROM items");
    let (is_successful, output) = run_check(directory.path(), &database.server.get_url());
    assert!(!is_successful && output.contains("generated column \"term_count\""), "{output}");
    assert!(!output.contains("queries.sql:"), "{output}");
}
