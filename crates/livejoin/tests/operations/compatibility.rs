//! Opens the files that a released binary wrote. `fixtures/write_fixtures.py` describes their contents.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use livejoin_test_postgres::TestPostgres;
use reqwest::Method;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::cluster::{Cluster, SCHEMA, wait_until};
use crate::run_test;

const RELEASE: &str = "76a3214";
const LOG_NAMES: [&str; 3] = ["log-0", "log-1", "log-2"];

fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name)
}

/// Returns what the released binary answered, for the writer `primary` or `postgres`.
fn read_expected(writer: &str) -> Value {
    let json = fs::read(get_fixture_path(RELEASE).join("expected.json")).unwrap();
    serde_json::from_slice::<Value>(&json).unwrap()[writer].take()
}

fn replace_application(cluster: &Cluster, fixture_name: &str) {
    fs::remove_file(cluster.get_path("schema.sql")).unwrap();
    for entry in fs::read_dir(get_fixture_path(fixture_name)).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), cluster.get_path(entry.file_name().to_str().unwrap())).unwrap();
    }
}

/// Returns a cluster of only log servers, which have opened the directories in the archive.
async fn start_stored_log(release: &str, archive_name: &str) -> Cluster {
    let mut cluster = Cluster::start_cluster(&[]).await;
    for name in LOG_NAMES {
        cluster.stop_node(name, Signal::KILL).await;
        fs::remove_dir_all(cluster.get_path(name)).unwrap();
    }
    let mut command = std::process::Command::new("tar");
    command.arg("-xf").arg(get_fixture_path(release).join(archive_name)).current_dir(cluster.get_path(""));
    assert!(command.status().unwrap().success());
    cluster.start_nodes(&LOG_NAMES).await;
    cluster
}

async fn run_query(cluster: &Cluster, body: Value) -> Value {
    let token = cluster.run_command("token").await.unwrap();
    let request = cluster.client.post(cluster.get_client_url("gateway-0") + "/v1/query").bearer_auth(token.trim());
    request.json(&body).send().await.unwrap().json().await.unwrap()
}

async fn assert_rows(cluster: &Cluster, expected: &Value) {
    for (query, expected_rows) in expected["rows"].as_object().unwrap() {
        let answer = run_query(cluster, json!({"query": query})).await;
        assert_eq!(&answer["rows"], expected_rows, "query {query}: {answer}");
    }
}

async fn assert_subscription_waits(cluster: &Cluster, query: &str, expected_reason: &str) {
    let token = cluster.run_command("token").await.unwrap();
    let url = cluster.get_client_url("gateway-0").replacen("http", "ws", 1) + "/v1/live";
    let (mut socket, _) = tokio_tungstenite::connect_async(url).await.unwrap();
    for message in [
        json!({"type": "hello", "token": token.trim(), "suspension": true}),
        json!({"type": "subscribe", "subscriptions": [{"id": 1, "query": query}]}),
    ] {
        socket.send(message.to_string().into()).await.unwrap();
    }
    let receive_reason = async {
        loop {
            let message = socket.next().await.unwrap().unwrap().to_string();
            assert!(!message.contains("subscribed"), "{message}");
            if message.contains(expected_reason) {
                return;
            }
        }
    };
    tokio::time::timeout(Duration::from_secs(60), receive_reason).await.unwrap();
}

async fn post_transaction(cluster: &Cluster, idempotency_key: &str, operations: Value) -> Value {
    let request = cluster.create_request(Method::POST, "primary-0", "/v1/transactions");
    let request = request.header("Idempotency-Key", idempotency_key).json(&json!({"operations": operations}));
    request.send().await.unwrap().json().await.unwrap()
}

/// Checks that the primary finds stored rows by their keys, and that engines apply its changes to them.
async fn assert_stored_rows_are_writable(cluster: &Cluster) {
    let operations = json!([
        {"op": "delete", "table": "labels", "key": {"team_id": 1, "name": "bug"}},
        {"op": "update", "table": "labels", "key": {"team_id": 2, "name": "idea"}, "set": {"team_id": 3}},
    ]);
    let answer = post_transaction(cluster, "new", operations).await;
    let result = run_query(cluster, json!({"query": "labels", "minimum_version": answer["version"]})).await;
    assert_eq!(result["rows"], json!([[3, "idea"]]), "{answer}");
}

#[test]
fn open_a_released_log_with_a_snapshot_a_deploy_and_a_rewind() {
    run_test(async {
        let mut cluster = start_stored_log(RELEASE, "primary_log.tar.xz").await;
        // The directory is unchanged since the first start, so the later deploy stays in use.
        replace_application(&cluster, "application");
        cluster.start_nodes(&["primary-0", "engine-0", "gateway-0"]).await;
        let expected = read_expected("primary");
        assert_rows(&cluster, &expected).await;
        // The released binary accepted this query, whose guard tests another parameter than the query reads.
        let request = json!({"query": "notes_of_author", "params": {"author": "Bob", "user_name": "alice"}});
        let answer = run_query(&cluster, request).await;
        assert!(answer["error"]["message"].as_str().unwrap().contains("has parameter \"user_name\""), "{answer}");
        assert_eq!(post_transaction(&cluster, "last", json!([])).await["version"], expected["version"]);
        assert_stored_rows_are_writable(&cluster).await;
    });
}

#[test]
fn open_a_log_of_format_version_3() {
    run_test(async {
        let mut cluster = start_stored_log("5d05f6e", "minimal_log.tar.xz").await;
        replace_application(&cluster, "application");
        cluster.start_nodes(&["primary-0", "engine-0", "gateway-0"]).await;
        assert_eq!(crate::backup::get_version(&cluster).await.position, 1);
        assert_eq!(run_query(&cluster, json!({"query": "users"})).await["rows"][0][0], "alice");
        assert!(!cluster.read_logs().contains("corrupt"));
    });
}

#[test]
fn restore_a_released_backup() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&[]).await;
        fs::copy(get_fixture_path(RELEASE).join("backup"), cluster.get_path("backup")).unwrap();
        cluster.run_command("restore --input=backup").await.unwrap();
        replace_application(&cluster, "application");
        cluster.start_nodes(&["primary-0", "engine-0", "gateway-0"]).await;
        assert_rows(&cluster, &read_expected("primary")).await;
        assert_stored_rows_are_writable(&cluster).await;
    });
}

#[test]
fn withhold_the_rows_and_read_the_checkpoint_of_a_released_postgres_source() {
    let database = TestPostgres::start_with_settings(&[("wal_level", "logical")]);
    let schema_sql =
        "CREATE TABLE notes (id bigint PRIMARY KEY, team_id bigint NOT NULL, body text, created_at timestamptz);
        INSERT INTO notes VALUES (9, 1)";
    database.connect().batch_execute(schema_sql).unwrap();
    run_test(async {
        let mut cluster = start_stored_log(RELEASE, "postgres_log.tar.xz").await;
        cluster.start_nodes(&["engine-0", "gateway-0"]).await;
        let expected = read_expected("postgres");
        assert_subscription_waits(&cluster, "notes", "no source has verified the rows").await;

        // The database is another one, which the source can tell only from the checkpoint.
        replace_application(&cluster, "postgres_application");
        let _source = spawn_source(&cluster, &database);
        let has_new_rows =
            async || run_query(&cluster, json!({"query": "notes"})).await["rows"] == json!([[9, 1, null, null]]);
        wait_until("the source has copied the new database", has_new_rows).await;
        let message = format!("the system identifier changed from {}", expected["system_id"].as_str().unwrap());
        assert!(cluster.read_logs().contains(&message));
    });
}

async fn assert_primary_refuses_log(cluster: &Cluster) {
    let mut command = cluster.create_command("primary --name=primary --app=.");
    let mut primary = command.stderr(fs::File::create(cluster.get_path("primary.log")).unwrap()).spawn().unwrap();
    let read_log = || fs::read_to_string(cluster.get_path("primary.log")).unwrap();
    let has_epoch = || read_log().contains("acquired the writer epoch");
    wait_until("the primary exits", async || primary.try_wait().unwrap().is_some() || has_epoch()).await;
    assert!(!has_epoch() && read_log().contains("error: the log is a copy of a PostgreSQL database"), "{}", read_log());
    assert!(!primary.wait().await.unwrap().success());
}

fn spawn_source(cluster: &Cluster, database: &TestPostgres) -> tokio::process::Child {
    let mut command = cluster.create_command("postgres-source --name=source --app=.");
    let log_file = fs::File::options().append(true).open(cluster.get_path("nodes.log")).unwrap();
    command.env(livejoin_postgres::URL_VARIABLE, database.get_url()).stderr(log_file).spawn().unwrap()
}

#[test]
fn refuse_a_simulated_primary_on_a_released_or_new_log_of_postgres() {
    let database = TestPostgres::start_with_settings(&[("wal_level", "logical")]);
    database.connect().batch_execute(&format!("{SCHEMA} INSERT INTO notes VALUES (9, 1)")).unwrap();
    run_test(async {
        let mut cluster = start_stored_log(RELEASE, "postgres_log.tar.xz").await;
        assert_primary_refuses_log(&cluster).await;

        cluster.replace_log().await;
        let mut source = spawn_source(&cluster, &database);
        cluster.start_nodes(&["engine-0", "gateway-0"]).await;
        let request = json!({"query": "totals", "params": {"owner_id": 1}});
        let has_rows = async || run_query(&cluster, request.clone()).await["rows"] == json!([[1, 9]]);
        wait_until("the source has copied the database", has_rows).await;
        source.kill().await.unwrap();
        assert_primary_refuses_log(&cluster).await;
    });
}

#[test]
fn keep_the_log_of_a_simulated_primary_when_a_postgres_source_starts() {
    let database = TestPostgres::start_with_settings(&[("wal_level", "logical")]);
    database.connect().batch_execute(SCHEMA).unwrap();
    run_test(async {
        let mut cluster = start_stored_log(RELEASE, "primary_log.tar.xz").await;
        let _source = spawn_source(&cluster, &database);
        let has_refused = async || cluster.read_logs().contains("the log holds data that is not from PostgreSQL");
        wait_until("the source refuses the log", has_refused).await;
        replace_application(&cluster, "application");
        cluster.start_nodes(&["primary-0", "engine-0", "gateway-0"]).await;
        let is_active = async || cluster.get_json("primary-0", "/v1/node").await["status"]["state"] == "active";
        wait_until("the primary is active", is_active).await;
        assert_rows(&cluster, &read_expected("primary")).await;
    });
}

#[test]
fn refuse_a_postgres_source_on_an_interrupted_restore() {
    let database = TestPostgres::start_with_settings(&[("wal_level", "logical")]);
    database.connect().batch_execute(SCHEMA).unwrap();
    run_test(async {
        let cluster = Cluster::start_cluster(&[]).await;
        cluster.run_command("restore --input=missing").await.unwrap_err();
        let _source = spawn_source(&cluster, &database);
        let has_refused = async || cluster.read_logs().contains("the log holds an incomplete restore");
        wait_until("the source refuses the log", has_refused).await;
    });
}

#[test]
fn serve_no_revoked_rows_from_a_restored_backup_of_postgres() {
    let database = TestPostgres::start_with_settings(&[("wal_level", "logical")]);
    database.connect().batch_execute(&format!("{SCHEMA} INSERT INTO notes VALUES (8, 1), (9, 1)")).unwrap();
    run_test(async {
        let mut cluster = Cluster::start_cluster(&[]).await;
        fs::write(
            cluster.get_path("queries.sql"),
            "-- name: notes\nSELECT id FROM notes WHERE owner_id = 1 ORDER BY id;",
        )
        .unwrap();
        let mut source = spawn_source(&cluster, &database);
        cluster.start_nodes(&["engine-0", "gateway-0"]).await;
        let wait_for_rows = async |cluster: &Cluster, expected_rows: Value| {
            let has_rows = async || run_query(cluster, json!({"query": "notes"})).await["rows"] == expected_rows;
            wait_until("the query has the rows of the database", has_rows).await;
        };
        wait_for_rows(&cluster, json!([[8], [9]])).await;
        cluster.run_command("backup --output=backup").await.unwrap();
        let revoke_access = || database.connect().batch_execute("UPDATE notes SET owner_id = 2 WHERE id = 9").unwrap();
        std::thread::scope(|scope| _ = scope.spawn(revoke_access));
        wait_for_rows(&cluster, json!([[8]])).await;

        source.kill().await.unwrap();
        for name in ["engine-0", "gateway-0"] {
            cluster.stop_node(name, Signal::KILL).await;
        }
        cluster.replace_log().await;
        cluster.run_command("restore --input=backup").await.unwrap();
        cluster.start_nodes(&["engine-0", "gateway-0"]).await;
        assert_subscription_waits(&cluster, "notes", "it is being reloaded").await;
        let _source = spawn_source(&cluster, &database);
        wait_for_rows(&cluster, json!([[8]])).await;
    });
}

#[test]
#[should_panic(expected = "T3802: the reload after a restore drops the id of a surviving commit")]
fn list_the_last_mutation_of_a_restored_backup_of_postgres() {
    const CLIENT_ID: &str = "00000000-0000-4000-8000-000000000001";
    let database = TestPostgres::start_with_settings(&[("wal_level", "logical")]);
    database.connect().batch_execute(SCHEMA).unwrap();
    let execute_sql =
        |sql: &str| std::thread::scope(|scope| _ = scope.spawn(|| database.connect().batch_execute(sql).unwrap()));
    run_test(async {
        let mut cluster = Cluster::start_cluster(&[]).await;
        fs::write(cluster.get_path("queries.sql"), "-- name: notes\nSELECT id FROM notes ORDER BY id;").unwrap();
        let mut source = spawn_source(&cluster, &database);
        cluster.start_nodes(&["engine-0", "gateway-0"]).await;
        let wait_for_rows = async |cluster: &Cluster, expected_rows: Value| {
            let has_rows = async || run_query(cluster, json!({"query": "notes"})).await["rows"] == expected_rows;
            wait_until("the query has the rows of the database", has_rows).await;
        };
        let request = json!({"query": "livejoin.mutations", "params": {"client_id": CLIENT_ID}});
        let count_mutations =
            async |cluster: &Cluster| run_query(cluster, request.clone()).await["rows"].as_array().unwrap().len();
        wait_for_rows(&cluster, json!([])).await;
        execute_sql(&format!(
            "SELECT pg_logical_emit_message(true, 'livejoin.mutation', '{CLIENT_ID}:1'); INSERT INTO notes VALUES (8, 1)"
        ));
        wait_for_rows(&cluster, json!([[8]])).await;
        assert_eq!(count_mutations(&cluster).await, 1);
        cluster.run_command("backup --output=backup").await.unwrap();
        execute_sql("INSERT INTO notes VALUES (9, 1)");
        wait_for_rows(&cluster, json!([[8], [9]])).await;

        source.kill().await.unwrap();
        for name in ["engine-0", "gateway-0"] {
            cluster.stop_node(name, Signal::KILL).await;
        }
        cluster.replace_log().await;
        cluster.run_command("restore --input=backup").await.unwrap();
        cluster.start_nodes(&["engine-0", "gateway-0"]).await;
        let _source = spawn_source(&cluster, &database);
        wait_for_rows(&cluster, json!([[8], [9]])).await;
        let mutation_count = count_mutations(&cluster).await;
        assert_eq!(mutation_count, 1, "T3802: the reload after a restore drops the id of a surviving commit");
    });
}

#[test]
fn restore_a_released_backup_from_a_pipe() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&[]).await;
        let (reader, mut writer) = std::io::pipe().unwrap();
        let mut backup = fs::File::open(get_fixture_path(RELEASE).join("backup")).unwrap();
        std::thread::spawn(move || std::io::copy(&mut backup, &mut writer));
        let output = cluster.create_command("restore --input=/dev/stdin").stdin(reader).output().await.unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        replace_application(&cluster, "application");
        cluster.start_nodes(&["primary-0", "engine-0", "gateway-0"]).await;
        assert_rows(&cluster, &read_expected("primary")).await;
    });
}
