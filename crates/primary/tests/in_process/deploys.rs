use std::time::Duration;

use livejoin_primary::{Format, Precondition, Request, Transaction};
use livejoin_progress::Version;
use livejoin_sql::ApplicationSource;
use livejoin_writer::{ApprovalConfig, FanOutLimits};
use rand::distr::{Alphanumeric, SampleString};
use serde_json::json;

use crate::cluster::{Cluster, SCHEMA_SQL, create_application, create_insert, create_update, get_error_code};

fn create_deploy(schema_sql: &str, allowed_drops: &[&str]) -> Request {
    let allowed_drops = allowed_drops.iter().map(|name| name.to_string()).collect();
    Request::Deploy { source: create_application(schema_sql, "deployed"), allowed_drops, allow_breaking: true }
}

fn get_query_name(cluster: &mut Cluster) -> String {
    cluster.execute_request(Request::GetStatus).unwrap();
    let primary_index = cluster.wait_for_active();
    cluster.primaries[primary_index].get_replica().get_application().unwrap().list_queries()[0].name.clone()
}

#[test]
fn add_a_column_and_drop_a_table() {
    let mut cluster = Cluster::start(1);
    let insert_label = json!({"op": "insert", "table": "labels", "row": {"name": "bug", "issue_id": 1}});
    cluster.commit_operations(&[create_insert(1, 1), insert_label.clone()]).unwrap();
    let json = json!({"operations": [create_update(1, json!({"points": 3}))]}).to_string();
    let mut transaction = Transaction::from_json(Format::Operations, json.into());
    let primary_index = cluster.wait_for_active();
    transaction.prepare_operations(cluster.primaries[primary_index].get_schema().unwrap());

    let issues_sql = SCHEMA_SQL.split_inclusive(';').next().unwrap().replace("DEFAULT 2", "DEFAULT 2, points integer");
    let deploy = |schema_sql: &str| create_deploy(schema_sql, &["labels", "issues.points"]);
    assert_eq!(cluster.execute_request(deploy(&issues_sql)), Ok(Version::new(1, 2)));
    // The transaction was prepared for the former schema, in which it was invalid.
    let request = Request::Commit { transactions: vec![transaction], precondition: Precondition::default() };
    assert_eq!(cluster.execute_request(request), Ok(Version::new(1, 3)));
    assert_eq!(cluster.read_rows("issues"), json!([[1, 1, null, 2, 3]]));
    assert_eq!(cluster.commit_operations(&[insert_label]).unwrap_err().get_code(), "unknown_table");

    cluster.execute_request(deploy(SCHEMA_SQL)).unwrap();
    cluster.restart_primaries();
    assert_eq!(cluster.read_rows("labels"), json!([]));
}

#[test]
fn refuse_an_insert_that_omits_a_column_with_a_computed_default() {
    let mut cluster = Cluster::start(1);
    let notes_sql = "CREATE DOMAIN code AS text DEFAULT 'none'; CREATE DOMAIN short_code AS code;
        CREATE TABLE notes (id integer PRIMARY KEY, created_at timestamptz DEFAULT now(), code short_code,
            doubled integer GENERATED ALWAYS AS (id * 2) STORED, codes code[], other_code code DEFAULT NULL);";
    cluster.execute_request(create_deploy(&format!("{SCHEMA_SQL}{notes_sql}"), &[])).unwrap();
    let insert =
        json!({"op": "insert", "table": "notes", "row": {"id": 1, "created_at": null, "code": "a", "doubled": 2}});
    for name in ["created_at", "code", "doubled"] {
        let mut incomplete_insert = insert.clone();
        incomplete_insert["row"].as_object_mut().unwrap().remove(name);
        let error = cluster.commit_operations(&[incomplete_insert]).unwrap_err();
        assert!(error.get_status() == 400 && error.to_string().contains(name), "{error}");
    }
    cluster.commit_operations(&[insert]).unwrap();
    assert_eq!(cluster.read_rows("notes"), json!([[1, null, "a", 2, null, null]]));
}

#[test]
fn change_nothing_after_an_invalid_deploy() {
    let mut cluster = Cluster::start(2);
    let error = cluster.execute_request(create_deploy("CREATE TABLE", &[])).unwrap_err();
    assert_eq!((error.get_status(), error.get_code()), (400, "invalid_application"));
    assert_eq!(cluster.execute_request(Request::GetStatus), Ok(Version::INITIAL));
    assert_eq!(get_query_name(&mut cluster), "original");
}

#[test]
fn deploy_the_directory_only_into_an_empty_log() {
    let mut cluster = Cluster::start(12);
    cluster.execute_request(create_deploy(SCHEMA_SQL, &[])).unwrap();
    cluster.config.application = create_application(SCHEMA_SQL, "older");
    let standby_index = 1 - cluster.wait_for_active();
    cluster.restart_primary(standby_index);
    cluster.wait_until_ready();
    cluster.execute_request(Request::StepDown).unwrap();
    assert_eq!(cluster.wait_for_active(), standby_index);
    assert_eq!(get_query_name(&mut cluster), "deployed");
    cluster.restart_primaries();
    assert_eq!(get_query_name(&mut cluster), "deployed");
}

#[test]
fn keep_stored_tables_and_columns_unless_the_request_names_them() {
    let mut cluster = Cluster::start(5);
    let newer_sql =
        SCHEMA_SQL.replace("DEFAULT 2", "DEFAULT 2, points integer") + "; CREATE TABLE tags (id int PRIMARY KEY)";
    cluster.execute_request(create_deploy(&newer_sql, &[])).unwrap();
    let insert_tag = json!({"op": "insert", "table": "tags", "row": {"id": 7}});
    cluster.commit_operations(&[create_insert(1, 1), create_update(1, json!({"points": 3})), insert_tag]).unwrap();

    for (allowed_drops, expected_options) in
        [(&[][..], "--drop=issues.points --drop=tags"), (&["tags", "issues"], "--drop=issues.points")]
    {
        let error = cluster.execute_request(create_deploy(SCHEMA_SQL, allowed_drops)).unwrap_err();
        assert!(error.to_string().ends_with(expected_options), "{error}");
    }
    cluster.config.application = create_application(SCHEMA_SQL, "older");
    cluster.restart_primaries();
    assert_eq!(get_query_name(&mut cluster), "deployed");
    assert_eq!(cluster.read_rows("issues"), json!([[1, 1, null, 2, 3]]));
    assert_eq!(cluster.read_rows("tags"), json!([[7]]));
}

#[test]
fn deploy_a_fan_out_route_to_a_table_that_the_current_queries_replicate() {
    let create_source = |table_name: &str| ApplicationSource {
        schema_sql: "CREATE TABLE users (id bigint PRIMARY KEY, name text);
            CREATE TABLE issues (id bigint PRIMARY KEY, team_id bigint NOT NULL, user_id bigint);
            CREATE TABLE owners (id bigint PRIMARY KEY, team_id bigint NOT NULL, user_id bigint);"
            .to_owned(),
        queries_sql: format!(
            "-- name: {table_name}\nSELECT u.name FROM {table_name} t JOIN users u ON u.id = t.user_id \
             WHERE t.team_id = :team_id;"
        ),
        ..create_application("", "")
    };
    let mut cluster = Cluster::start_with(9, |config| config.application = create_source("issues"));
    let mut operations: Vec<_> = (0..10).map(|id| create_insert(id, 1)).collect();
    operations.push(json!({"op": "insert", "table": "users", "row": {"id": 1}}));
    cluster.commit_operations(&operations).unwrap();
    for primary in &mut cluster.primaries {
        primary.set_fan_out_limits(FanOutLimits { row_count_min: 1, ..FanOutLimits::default() });
    }
    cluster
        .execute_request(Request::Deploy {
            source: create_source("owners"),
            allowed_drops: Vec::new(),
            allow_breaking: true,
        })
        .unwrap();
    assert_eq!(get_query_name(&mut cluster), "owners");
    cluster.wait_until(|cluster| {
        cluster.primaries[0].get_schema().unwrap().routings.iter().any(|routing| !routing.needs_backfill())
    });
}

#[test]
fn free_the_rows_of_a_dropped_table_after_the_retention() {
    let mut cluster = Cluster::start(8);
    let schema_sql = format!("{SCHEMA_SQL} CREATE TABLE imports (id bigint PRIMARY KEY, body text);");
    cluster.execute_request(create_deploy(&schema_sql, &[])).unwrap();
    cluster.commit_operations(&[create_insert(1, 1)]).unwrap();
    let body = Alphanumeric.sample_string(&mut cluster.random, 1_000_000);
    for id in 0..40 {
        cluster
            .commit_operations(&[json!({"op": "insert", "table": "imports", "row": {"id": id, "body": body}})])
            .unwrap();
    }
    cluster.execute_request(create_deploy(SCHEMA_SQL, &["imports"])).unwrap();
    cluster.run_for(Duration::from_secs(60));
    assert_eq!(cluster.count_disks_with_large_data_file(), 3);
    cluster.restart_server(0);
    cluster.run_for(Duration::from_secs(400));
    assert_eq!(cluster.count_disks_with_large_data_file(), 0);
    cluster.restart_primaries();
    assert_eq!(cluster.read_rows("issues"), json!([[1, 1, null, 2]]));
}

#[test]
fn hold_a_deploy_that_removes_a_query_until_its_approval() {
    let mut cluster = Cluster::start(1);
    let index = cluster.wait_for_active();
    cluster.primaries[index].enable_approvals(ApprovalConfig::default(), |_| true);
    for (is_query_unused, expected_code, expected_name) in
        [(false, Some("breaking_change"), "original"), (true, None, "deployed")]
    {
        let request_id = cluster.submit_request(index, create_deploy(SCHEMA_SQL, &[]));
        cluster.commit_operations(&[create_insert(request_id, 1)]).unwrap();
        assert_eq!(get_query_name(&mut cluster), "original");
        let deploy = cluster.primaries[index].take_prepared_deploy().unwrap();
        assert_eq!(deploy.list_broken_queries(), ["original"]);
        cluster.primaries[index].answer_prepared_deploy(deploy.version, deploy.into_answer(is_query_unused));
        assert_eq!(cluster.wait_for_response(request_id).err().map(get_error_code), expected_code);
        assert_eq!(get_query_name(&mut cluster), expected_name);
    }
}
