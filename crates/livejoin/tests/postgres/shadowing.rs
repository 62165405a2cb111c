//! Tables and overloads that are created under the names that a deployed query uses.

use rustix::process::Signal;

use crate::cluster::{Cluster, SMALL_CLUSTER, create_command, send_signal};
use crate::database::{Database, query_flush_lsn, query_integer, query_rows};
use crate::recorder::Recorder;
use crate::script::Script;
use crate::snapshot_races::OpenTransaction;

#[test]
fn keep_the_schema_of_a_table_name_until_the_next_deploy() {
    let database = Database::start("CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint)");
    let query_sql = "SELECT id FROM items ORDER BY id";
    let cluster = Cluster::start(&database.server.get_url(), query_sql, SMALL_CLUSTER);
    let mut script = Script::attach(database, cluster, "SELECT id FROM public.items ORDER BY id");
    // The default search path is `"$user", public`.
    script.check_followed(
        "CREATE SCHEMA postgres CREATE TABLE items (LIKE public.items INCLUDING ALL);
        INSERT INTO postgres.items VALUES (100, 1); INSERT INTO public.items VALUES (1, 1)",
    );
    // A migration, a restart and a reload each compile the query again.
    script.check_followed("ALTER TABLE public.items ADD note text; INSERT INTO public.items VALUES (2, 1)");
    script.cluster.kill_source(|| {});
    script.check_followed("INSERT INTO public.items VALUES (3, 1)");
    script.check_reloaded_after(|script| {
        script.commit_transaction("DROP PUBLICATION livejoin; INSERT INTO public.items VALUES (4, 1)")
    });
    let (database, cluster) = script.check_results();

    let recorder = Recorder::start(&cluster);
    let output = create_command(&cluster.get_path("")).args(["deploy", "--app=."]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    database.execute("INSERT INTO postgres.items VALUES (101, 1)");
    recorder.wait_for_rows(&cluster, &query_rows(&mut database.server.connect(), query_sql));
    assert_eq!(recorder.get_reset_count(), 1);
}

#[test]
fn return_to_the_deployed_schema_of_a_table_name_after_an_absence() {
    let database = Database::start(
        "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint); INSERT INTO items VALUES (1, 1);
        CREATE SCHEMA postgres CREATE TABLE items (LIKE public.items INCLUDING ALL); INSERT INTO items VALUES (100, 1)",
    );
    let cluster = Cluster::start(&database.server.get_url(), "SELECT id FROM items ORDER BY id", SMALL_CLUSTER);
    let recorder = Recorder::start(&cluster);
    for (sql, expected_id) in [
        ("ALTER TABLE postgres.items RENAME TO renamed", "1"),
        ("ALTER TABLE public.items ADD note text; UPDATE public.items SET id = 2", "2"),
        ("ALTER TABLE postgres.renamed RENAME TO items", "100"),
        ("DROP TABLE postgres.items", "2"),
        ("CREATE TABLE postgres.items (LIKE public.items INCLUDING ALL); INSERT INTO items VALUES (101, 1)", "101"),
    ] {
        database.execute(sql);
        recorder.wait_for_rows(&cluster, &vec![vec![expected_id.to_owned()]]);
    }
}

#[test]
fn keep_a_standby_ready_if_a_shadowing_table_does_not_fit_the_query() {
    let database = Database::start("CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint)");
    let arguments = ["--log-servers=1", "--primaries=2", "--engines=1"];
    let cluster = Cluster::start(&database.server.get_url(), "SELECT id FROM items", &arguments);
    let standby = cluster.wait_for_source("standby");
    database.execute("CREATE SCHEMA postgres CREATE TABLE items ()");
    // The restarted standby is ready only after a new check.
    cluster.pause_node(&standby);
    send_signal(&standby, Signal::KILL);
    cluster.wait_for_readiness();
}

const OVERLOAD_SCHEMA_SQL: &str = "CREATE TYPE level AS ENUM ('low');
    CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, name varchar DEFAULT 'Bug', level level DEFAULT 'low');
    CREATE TABLE notes (id bigint PRIMARY KEY, team_id bigint);
    CREATE FUNCTION is_similar(varchar, varchar) RETURNS boolean RETURN false;
    CREATE FUNCTION format_level(level) RETURNS json RETURN '0'::json";
const OVERLOAD_SQL: &str = "CREATE FUNCTION lower(varchar) RETURNS text RETURN 'overload'";

#[track_caller]
fn wait_for_refusal_without_rows(script: &Script) {
    script.cluster.wait_until("the query is refused", || {
        assert!(script.recorder.get_rows().is_empty(), "a commit after the change of the catalog was delivered");
        script.recorder.get_refusal().is_some()
    });
}

#[test]
fn deliver_no_commit_after_a_new_overload() {
    for (query_sql, overload_sql) in [
        ("SELECT lower(name) FROM items", OVERLOAD_SQL),
        (
            "SELECT name IN (name) AS is_equal FROM items",
            "CREATE OPERATOR = (function = is_similar, leftarg = varchar, rightarg = varchar)",
        ),
        ("SELECT to_json(level) FROM items", "CREATE CAST (level AS json) WITH FUNCTION format_level"),
    ] {
        let script = Script::start(OVERLOAD_SCHEMA_SQL, query_sql, &["--primary-arg=--migration-timeout=200ms"]);
        script.recorder.expect_refusal();
        script.database.execute(&format!("{overload_sql}; INSERT INTO items VALUES (1, 1)"));
        wait_for_refusal_without_rows(&script);
    }
}

#[test]
fn deliver_no_commit_after_a_new_overload_while_a_table_of_the_query_is_locked() {
    check_overload_beside_lock(|_, commit_overload| commit_overload());
}

#[test]
fn deliver_no_commit_after_an_overload_that_is_new_to_a_restarted_source_while_a_table_is_locked() {
    check_overload_beside_lock(|cluster, commit_overload| cluster.kill_source(commit_overload));
}

/// `run_commit` calls the function that it gets.
fn check_overload_beside_lock(run_commit: impl FnOnce(&Cluster, &dyn Fn())) {
    let query_sql = "SELECT lower(name) FROM items LEFT JOIN notes USING (team_id)";
    let script = Script::start(OVERLOAD_SCHEMA_SQL, query_sql, &["--primary-arg=--migration-timeout=0s"]);
    script.recorder.expect_refusal();
    let lock_holder = OpenTransaction::start(&script.database, "LOCK notes");
    run_commit(&script.cluster, &|| {
        script.database.execute(&format!("{OVERLOAD_SQL}; INSERT INTO items VALUES (1, 1)"))
    });
    let lsn = query_flush_lsn(&mut script.database.server.connect());
    script.cluster.wait_until("the log has the row", || script.cluster.wait_for_status("").version.position >= lsn);
    lock_holder.commit();
    wait_for_refusal_without_rows(&script);
}

#[test]
fn deliver_no_commit_that_creates_an_overload_and_is_decoded_before_it_is_visible() {
    let (database, query_sql) = (Database::start(OVERLOAD_SCHEMA_SQL), "SELECT lower(name) FROM items");
    database.server.stop("fast");
    database.server.append_settings(&[("synchronous_standby_names", "absent"), ("synchronous_commit", "local")]);
    database.server.resume();
    let arguments = [SMALL_CLUSTER, &["--primary-arg=--migration-timeout=0s"]].concat();
    let cluster = Cluster::start(&database.server.get_url(), query_sql, &arguments);
    let mut script = Script::attach(database, cluster, query_sql);
    script.recorder.expect_refusal();
    let mut writer = script.database.server.connect();
    let sql = format!("SET synchronous_commit = on; {OVERLOAD_SQL}; INSERT INTO items VALUES (1, 1)");
    let thread = std::thread::spawn(move || writer.batch_execute(&sql));
    script.cluster.wait_for_log_message("waiting for a commit to become visible");
    let cancel_sql = "SELECT count(pg_cancel_backend(pid)) FROM pg_stat_activity
        WHERE wait_event = 'SyncRep' AND application_name !~ 'barrier'";
    assert_eq!(query_integer(&mut script.client, cancel_sql), 1);
    thread.join().unwrap().unwrap();
    wait_for_refusal_without_rows(&script);
}

#[test]
fn keep_the_queries_of_other_tables_live_after_a_new_overload() {
    let (database, query_sql) = (Database::start(OVERLOAD_SCHEMA_SQL), "SELECT id FROM notes");
    let queries_sql = format!("{query_sql};\n-- name: overloaded\nSELECT lower(name) FROM items");
    let arguments = [SMALL_CLUSTER, &["--primary-arg=--migration-timeout=1h"]].concat();
    let cluster = Cluster::start(&database.server.get_url(), &queries_sql, &arguments);
    let mut script = Script::attach(database, cluster, query_sql);
    script.check_followed(&format!("{OVERLOAD_SQL}; INSERT INTO notes VALUES (1, 1)"));
    script.check_results();
}

#[test]
fn test_for_overloads_with_the_deployed_table_of_a_shadowed_name() {
    let query_sql = "WITH notes AS (SELECT name FROM items GROUP BY id) SELECT lower(name) FROM notes";
    for columns in ["", "id bigint PRIMARY KEY, name text"] {
        let script = Script::start(OVERLOAD_SCHEMA_SQL, query_sql, &["--primary-arg=--migration-timeout=0s"]);
        script.recorder.expect_refusal();
        script.database.execute(&format!(
            "{OVERLOAD_SQL}; CREATE SCHEMA postgres CREATE TABLE items ({columns}); INSERT INTO public.items VALUES (1, 1)"
        ));
        wait_for_refusal_without_rows(&script);
    }
}
