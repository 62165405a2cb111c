use std::time::Duration;

use livejoin_primary::{Format, Precondition, Request, Transaction};
use livejoin_progress::Version;
use livejoin_sql::ApplicationSource;
use livejoin_writer::FanOutLimits;
use rand::distr::{Alphanumeric, SampleString};
use serde_json::json;

use crate::cluster::{Cluster, SCHEMA_SQL, SERVER_COUNT, create_application, create_insert, create_update};

fn create_deploy(schema_sql: &str, allowed_drops: &[&str]) -> Request {
    let allowed_drops = allowed_drops.iter().map(|name| name.to_string()).collect();
    Request::Deploy { source: create_application(schema_sql, "deployed"), allowed_drops }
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
fn deploy_the_directory_only_if_it_was_edited() {
    let mut cluster = Cluster::start(3);
    cluster.execute_request(create_deploy(SCHEMA_SQL, &[])).unwrap();
    cluster.restart_primaries();
    assert_eq!(get_query_name(&mut cluster), "deployed");
    for query_name in ["edited", "original"] {
        cluster.config.application = create_application(SCHEMA_SQL, query_name);
        cluster.restart_primaries();
        assert_eq!(get_query_name(&mut cluster), query_name);
    }
}

#[test]
fn keep_an_edit_when_a_standby_with_the_former_directory_takes_over() {
    let mut cluster = Cluster::start(4);
    let primary_index = cluster.wait_for_active();
    cluster.config.application = create_application(SCHEMA_SQL, "edited");
    cluster.restart_primary(primary_index);
    assert_eq!(get_query_name(&mut cluster), "edited");
    cluster.execute_request(Request::StepDown).unwrap();
    assert_ne!(cluster.wait_for_active(), primary_index);
    assert_eq!(get_query_name(&mut cluster), "edited");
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

fn restart_standby(cluster: &mut Cluster, query_name: &str) {
    cluster.config.application = create_application(SCHEMA_SQL, query_name);
    let standby_index = 1 - cluster.wait_for_active();
    cluster.restart_primary(standby_index);
    cluster.wait_until_ready();
}

fn deploy_query(cluster: &mut Cluster, query_name: &str) {
    let source = create_application(SCHEMA_SQL, query_name);
    cluster.execute_request(Request::Deploy { source, allowed_drops: Vec::new() }).unwrap();
}

/// Returns the name of the query that is deployed afterwards.
fn promote_standby(cluster: &mut Cluster) -> String {
    cluster.execute_request(Request::StepDown).unwrap();
    get_query_name(cluster)
}

#[test]
fn keep_a_deploy_that_follows_the_start_of_a_standby() {
    for standby_query_name in ["second", "never_deployed"] {
        let mut cluster = Cluster::start(6);
        deploy_query(&mut cluster, "second");
        restart_standby(&mut cluster, standby_query_name);
        deploy_query(&mut cluster, "third");
        assert_eq!(promote_standby(&mut cluster), "third");
    }
}

#[test]
fn keep_a_deploy_when_a_primary_restarts_with_a_superseded_directory() {
    let mut cluster = Cluster::start(7);
    restart_standby(&mut cluster, "second");
    assert_eq!(promote_standby(&mut cluster), "second");
    restart_standby(&mut cluster, "original");
    assert_eq!(promote_standby(&mut cluster), "second");

    deploy_query(&mut cluster, "third");
    deploy_query(&mut cluster, "fourth");
    for query_name in ["original", "second", "third"] {
        restart_standby(&mut cluster, query_name);
        assert_eq!(promote_standby(&mut cluster), "fourth", "{query_name}");
    }
}

#[test]
fn keep_a_deploy_when_a_standby_restarts_with_its_never_deployed_directory() {
    for is_api_deploy in [true, false] {
        let mut cluster = Cluster::start(10);
        restart_standby(&mut cluster, "never_deployed");
        cluster.run_for(Duration::from_millis(200));
        if is_api_deploy {
            deploy_query(&mut cluster, "newest");
        } else {
            let primary_index = cluster.wait_for_active();
            cluster.config.application = create_application(SCHEMA_SQL, "newest");
            cluster.restart_primary(primary_index);
        }
        assert_eq!(get_query_name(&mut cluster), "newest");
        restart_standby(&mut cluster, "never_deployed");
        assert_eq!(promote_standby(&mut cluster), "newest");
    }
}

#[test]
#[should_panic(expected = "X4: older files that no writer has ever loaded are deployed")]
fn keep_a_deploy_when_a_primary_starts_with_older_files_that_no_writer_has_loaded() {
    let mut cluster = Cluster::start(12);
    deploy_query(&mut cluster, "newer");
    restart_standby(&mut cluster, "older");
    assert_eq!(promote_standby(&mut cluster), "newer", "X4: older files that no writer has ever loaded are deployed");
}

#[test]
fn deploy_the_newest_edit_although_the_standby_first_deploys_an_older_one() {
    let mut cluster = Cluster::start(13);
    restart_standby(&mut cluster, "second");
    let primary_index = cluster.wait_for_active();
    cluster.config.application = create_application(SCHEMA_SQL, "third");
    cluster.config.standby_delay = Duration::from_secs(2);
    cluster.restart_primary(primary_index);
    assert_eq!(get_query_name(&mut cluster), "second");
    cluster.run_for(Duration::from_secs(2));
    cluster.restart_primary(1 - primary_index);
    assert_eq!(get_query_name(&mut cluster), "third");
    assert_eq!(promote_standby(&mut cluster), "third");
}

#[test]
fn keep_an_edit_although_another_primary_has_restarted_with_the_files_in_use() {
    let mut cluster = Cluster::start(17);
    deploy_query(&mut cluster, "second");
    restart_standby(&mut cluster, "third");
    let primary_index = cluster.wait_for_active();
    cluster.config.application = create_application(SCHEMA_SQL, "second");
    cluster.config.standby_delay = Duration::from_secs(2);
    cluster.restart_primary(primary_index);
    assert_eq!(get_query_name(&mut cluster), "third");
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(promote_standby(&mut cluster), "third");
    assert_eq!(cluster.wait_for_active(), primary_index);
}

#[test]
fn keep_the_newest_edit_although_the_standby_restarts_later_with_its_earlier_one() {
    let mut cluster = Cluster::start(14);
    restart_standby(&mut cluster, "second");
    let primary_index = cluster.wait_for_active();
    for (index, query_name, delay_seconds) in [(primary_index, "third", 1), (1 - primary_index, "second", 3)] {
        cluster.is_primary_paused = [0, 1].map(|other_index| other_index != index);
        cluster.config.application = create_application(SCHEMA_SQL, query_name);
        cluster.config.standby_delay = Duration::from_secs(delay_seconds);
        cluster.restart_primary(index);
        cluster.run_for(Duration::from_millis(300));
    }
    cluster.is_primary_paused.fill(false);
    assert_eq!(get_query_name(&mut cluster), "third");
    cluster.run_for(Duration::from_secs(3));
    assert_eq!(promote_standby(&mut cluster), "third");
}

#[test]
fn keep_a_deploy_that_precedes_the_first_contact_of_a_running_standby() {
    for is_restarted in [false, true] {
        let mut cluster = Cluster::start(15);
        let standby_index = 1 - cluster.wait_for_active();
        cluster.config.application = create_application(SCHEMA_SQL, "never_deployed");
        cluster.restart_primary(standby_index);
        let standby_node = SERVER_COUNT + standby_index;
        cluster.network.block_directions((0..SERVER_COUNT).map(|server| (standby_node, server)));
        cluster.run_for(Duration::from_secs(2));
        deploy_query(&mut cluster, "newest");
        cluster.network.heal_partitions();
        cluster.wait_until_ready();
        if is_restarted {
            cluster.run_for(Duration::from_millis(300));
            restart_standby(&mut cluster, "never_deployed");
        }
        assert_eq!(promote_standby(&mut cluster), "newest", "is_restarted: {is_restarted}");
        assert_eq!(cluster.wait_for_active(), standby_index);
    }
}

#[test]
fn keep_a_deploy_that_follows_a_restart_of_all_other_nodes_while_the_standby_is_down() {
    let mut cluster = Cluster::start(16);
    let primary_index = cluster.wait_for_active();
    restart_standby(&mut cluster, "never_deployed");
    cluster.is_primary_paused[1 - primary_index] = true;
    cluster.run_for(Duration::from_millis(300));
    cluster.config.application = create_application(SCHEMA_SQL, "original");
    (0..SERVER_COUNT).for_each(|index| cluster.restart_server(index));
    cluster.restart_primary(primary_index);
    deploy_query(&mut cluster, "newest");
    cluster.is_primary_paused[1 - primary_index] = false;
    restart_standby(&mut cluster, "never_deployed");
    assert_eq!(promote_standby(&mut cluster), "newest");
}

#[test]
fn remove_a_guard_only_through_the_api() {
    let create_source = |annotation: &str| ApplicationSource {
        queries_sql: format!(
            "-- name: issues\n{annotation}SELECT id FROM issues WHERE id = :id;\n\
             -- name: label\nSELECT 1 FROM labels WHERE issue_id = :id;"
        ),
        ..create_application(SCHEMA_SQL, "")
    };
    let has_guard = |cluster: &mut Cluster| {
        cluster.execute_request(Request::GetStatus).unwrap();
        let primary_index = cluster.wait_for_active();
        cluster.primaries[primary_index].get_replica().get_application().unwrap().get_queries_sql().contains("allow")
    };
    let mut cluster = Cluster::start_with(11, |config| config.application = create_source("-- allow: label\n"));
    cluster.config.application = create_source("");
    cluster.restart_primaries();
    assert!(has_guard(&mut cluster));
    cluster.execute_request(Request::Deploy { source: create_source(""), allowed_drops: Vec::new() }).unwrap();
    assert!(!has_guard(&mut cluster));
}

#[test]
fn keep_a_deploy_that_makes_a_refused_directory_valid() {
    let mut cluster = Cluster::start(8);
    let issues_sql = SCHEMA_SQL.split_inclusive(';').next().unwrap();
    cluster.config.application = create_application(issues_sql, "refused");
    cluster.restart_primaries();
    cluster.execute_request(create_deploy(issues_sql, &["labels"])).unwrap();
    cluster.restart_primaries();
    assert_eq!(get_query_name(&mut cluster), "deployed");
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
    cluster.execute_request(Request::Deploy { source: create_source("owners"), allowed_drops: Vec::new() }).unwrap();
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
