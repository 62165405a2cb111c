//! A standby source reports whether it could take over, and does so when the active one cannot work.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;

use crate::cluster::{Cluster, SMALL_CLUSTER, block_on, create_http_client, get_json, send_signal};
use crate::database::{Database, query_rows};
use crate::recorder::Recorder;

const SCHEMA: &str = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint); INSERT INTO items VALUES (1, 1);";
const QUERY: &str = "SELECT id FROM items ORDER BY id";
const TWO_SOURCES: &[&str] = &["--log-servers=1", "--primaries=2", "--engines=1"];

fn get_url(node: &Value, path: &str) -> String {
    format!("{}{path}", node["http_url"].as_str().unwrap())
}

fn wait_for_unreadiness(cluster: &Cluster, node: &Value, expected_cause: &str) {
    cluster.wait_until(&format!("the standby reports {expected_cause:?}"), || {
        get_json(&get_url(node, "/v1/node")).is_some_and(|status| status.to_string().contains(expected_cause))
    });
    let response = block_on(async { create_http_client().get(get_url(node, "/readyz")).send().await });
    assert_eq!(response.unwrap().status(), 503);
}

#[test]
fn take_over_with_a_directory_whose_queries_do_not_compile() {
    let database = Database::start(SCHEMA);
    let cluster = Cluster::start(&database.server.get_url(), QUERY, TWO_SOURCES);
    let recorder = Recorder::start(&cluster);
    let standby = cluster.wait_for_source("standby");
    fs::write(cluster.get_path("queries.sql"), "-- name: result\nSELECT absent_column FROM items;").unwrap();
    send_signal(&standby, Signal::KILL);
    cluster.wait_until("the standby has restarted", || cluster.wait_for_source("standby")["pid"] != standby["pid"]);
    cluster.wait_for_readiness();

    // Whichever source takes over now has the broken directory.
    let active = cluster.wait_for_source("streaming");
    send_signal(&active, Signal::KILL);
    database.execute("INSERT INTO items VALUES (2, 1)");
    recorder.wait_for_rows(&cluster, &query_rows(&mut database.server.connect(), QUERY));
    assert_eq!(recorder.get_reset_count(), 0);
}

#[test]
fn report_a_standby_that_cannot_connect_until_it_can() {
    let database = Database::start(&format!("{SCHEMA} CREATE ROLE source LOGIN SUPERUSER"));
    let url = format!("postgresql://source@{}/postgres", database.port.get_address());
    let cluster = Cluster::start(&url, QUERY, TWO_SOURCES);
    let standby = cluster.wait_for_source("standby");
    database.execute("ALTER ROLE source NOLOGIN");
    wait_for_unreadiness(&cluster, &standby, "not permitted to log in");
    database.execute("ALTER ROLE source LOGIN");
    cluster.wait_for_readiness();
}

#[test]
fn hand_over_to_a_standby_when_only_the_active_source_cannot_connect() {
    let database = Database::start(&format!("{SCHEMA} CREATE ROLE source LOGIN SUPERUSER"));
    let url = format!("postgresql://source@{}/postgres", database.port.get_address());
    let cluster = Cluster::start(&url, QUERY, SMALL_CLUSTER);
    let recorder = Recorder::start(&cluster);
    let _standby = cluster.spawn_source(&database.server.get_url());
    database.execute("ALTER ROLE source NOLOGIN");
    database.execute("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'source'");
    database.execute("INSERT INTO items VALUES (2, 1)");
    recorder.wait_for_rows(&cluster, &query_rows(&mut database.server.connect(), QUERY));
    assert_eq!((recorder.get_reset_count(), cluster.count_copies()), (0, 1));
}

#[cfg(debug_assertions)]
#[test]
fn become_ready_before_the_upgrade_is_finalized_with_a_query_that_only_the_next_cluster_version_refuses() {
    use crate::cluster::{Release, create_application};

    let database = Database::start(SCHEMA);
    let directory = create_application("SELECT avg(x) FROM (SELECT id::float8 AS x FROM items ORDER BY id LIMIT 9) s");
    let mut cluster = Cluster::spawn_release(directory, &database.server.get_url(), TWO_SOURCES, Release::Previous);
    cluster.wait_for_manifest();
    cluster.wait_for_source("streaming");
    cluster.release = Release::Current;
    cluster.restart_with_files(|| {});
    cluster.wait_for_source("streaming");
    cluster.wait_for_readiness();
}

#[cfg(debug_assertions)]
#[test]
fn pass_each_gate_of_an_upgrade_with_a_query_that_needs_its_finalization() {
    use crate::cluster::{Release, create_application, create_command};

    let database = Database::start(&format!(
        "{SCHEMA} CREATE ROLE member; CREATE SCHEMA AUTHORIZATION member;
        CREATE TABLE member.items (LIKE items INCLUDING ALL); GRANT SELECT ON items, member.items TO member;
        CREATE FUNCTION list_own() RETURNS SETOF bigint LANGUAGE sql SET search_path = public AS 'SELECT id FROM items'"
    ));
    let directory = create_application("SELECT * FROM public.list_own()");
    std::fs::write(directory.path().join("livejoin.toml"), "[row_level_security]\nrole = 'member'").unwrap();
    let url = database.server.get_url();
    let mut cluster = Cluster::spawn_release(directory, &url, TWO_SOURCES, Release::Previous);
    cluster.wait_for_manifest();
    let run_command = |cluster: &Cluster, arguments: &[&str]| {
        let output = create_command(&cluster.get_path("")).args(arguments).output().unwrap();
        output.status.success().then(|| String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    };
    cluster.release = Release::Current;
    cluster.restart_with_files(|| {
        database.execute("ALTER FUNCTION list_own SET search_path = \"$user\", public");
    });
    cluster.wait_until("status --check has only a notice", || {
        run_command(&cluster, &["status", "--check"]).is_some_and(|text| text.contains("unavailable until"))
    });
    let output = run_command(&cluster, &["check", "--app=.", "--postgres", &url]).unwrap();
    assert!(output.contains("is unavailable"), "{output}");
    cluster.wait_until("the upgrade is finalized", || run_command(&cluster, &["finalize-upgrade"]).is_some());
    drop(Recorder::start(&cluster));
}
