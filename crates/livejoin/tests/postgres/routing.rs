//! Routings of a database that has no tenant column, and of an application that has no `livejoin.toml`.

use livejoin_data::{InputId, PartitionId};
use livejoin_sql::Application;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::cluster::{Cluster, SMALL_CLUSTER, create_command, write_query};
use crate::database::{Database, query_flush_lsn};
use crate::recorder::{create_subscribe_message, exchange_messages, wait_for_result_position};
use crate::script::Script;
use crate::stored_rows::read_application;

const SCHEMA: &str = "
    CREATE TABLE projects (id uuid PRIMARY KEY, team_id bigint);
    CREATE TABLE issues (id bigint PRIMARY KEY, project_id uuid, title text, points integer);
    CREATE TABLE comments (id bigint PRIMARY KEY, issue_id bigint);
    INSERT INTO projects VALUES (md5('1')::uuid, 1), (md5('2')::uuid, 2);
    INSERT INTO issues SELECT id, md5((1 + id % 2)::text)::uuid, 'title', 1 FROM generate_series(1, 200000) id;
    INSERT INTO comments SELECT id, id * 4 + id % 2 FROM generate_series(1, 50000) id;
    CREATE INDEX ON comments (issue_id);
    ANALYZE;";
const QUERY: &str = "SELECT count(*) AS row_count, count(c.id) AS comment_count, sum(i.id)::text AS checksum
    FROM projects p JOIN issues i ON i.project_id = p.id LEFT JOIN comments c ON c.issue_id = i.id WHERE p.team_id = 1";

fn start_script() -> Script {
    let database = Database::start(SCHEMA);
    let cluster = Cluster::start(&database.server.get_url(), QUERY, SMALL_CLUSTER);
    Script::attach(database, cluster, QUERY)
}

/// Waits until every query reads only streams of its partition, and returns the application.
fn wait_until_routed(cluster: &Cluster) -> Application {
    cluster.wait_for("every scan is confined", || {
        let application = read_application(&cluster.get_client_options())?;
        let inputs = application.list_queries().iter().flat_map(|query| query.get_inputs(PartitionId(0)));
        let is_routed = inputs.collect::<Vec<_>>().iter().all(|input| matches!(input, InputId::Stream(_)));
        is_routed.then_some(application)
    })
}

fn list_routing_ids(cluster: &Cluster) -> Vec<u32> {
    wait_until_routed(cluster).get_schema().routings.iter().map(|routing| routing.id.0).collect()
}

#[test]
fn route_the_quickstart_without_configuration() {
    let database = Database::start(
        "CREATE TABLE issues (id bigint PRIMARY KEY, team_id bigint, title text);
         CREATE TABLE comments (id bigint PRIMARY KEY, issue_id bigint);
         INSERT INTO comments SELECT id, 1 FROM generate_series(1, 30) id;
         INSERT INTO issues VALUES (1, 1, 'first');
         ANALYZE;",
    );
    let page = include_str!("../../../../README.md");
    let query_sql = page.split("-- name: board\n").nth(1).unwrap().split(';').next().unwrap();
    let directory = TempDir::new().unwrap();
    write_query(directory.path(), query_sql);
    let output = create_command(directory.path()).args(["check", "--postgres", &database.server.get_url()]).output();
    assert_eq!(
        String::from_utf8(output.unwrap().stdout).unwrap(),
        "routings, each one more copy of the listed columns in the log:\n  \
         comments (id, issue_id) by issue_id -> issues.team_id, for result; about 30 rows\n  \
         issues (id, team_id, title) by team_id, for result; about 1 rows\n\
         ok: 2 tables, 1 queries\n"
    );
    let cluster = Cluster::spawn(directory, &database.server.get_url(), SMALL_CLUSTER);
    cluster.wait_for_manifest();
    let application = wait_until_routed(&cluster);
    assert_eq!((application.get_schema().partition_count, application.get_schema().routings.len()), (1024, 2));
}

#[test]
fn move_a_project_with_all_its_descendants_in_one_version() {
    let mut script = start_script();
    let routing_ids = list_routing_ids(&script.cluster);
    assert_eq!(routing_ids.len(), 2);
    script.check_followed_move("UPDATE projects SET team_id = 3 - team_id");
    script.check_followed("UPDATE issues SET project_id = NULL WHERE id = 5; INSERT INTO comments VALUES (0, 0)");
    script.check_followed("INSERT INTO issues VALUES (0, md5('2')::uuid)");
    script.check_followed_move("DELETE FROM projects WHERE team_id = 1");
    script.check_followed_move("INSERT INTO projects VALUES (md5('2')::uuid, 1)");
    assert_eq!(list_routing_ids(&script.cluster), routing_ids);
    script.check_results();
}

#[test]
fn keep_routings_through_a_large_transaction_and_rebuild_them_after_a_truncation() {
    let mut script = start_script();
    let routing_ids = list_routing_ids(&script.cluster);
    let lsn = script.commit_transaction("UPDATE issues SET project_id = md5('1')::uuid WHERE id < 150000");
    script.wait_until_settled(lsn);
    script.cluster.wait_for_log_message("a large transaction is staged");
    assert_eq!(list_routing_ids(&script.cluster), routing_ids);

    let lsn = script.commit_transaction("TRUNCATE issues; INSERT INTO issues VALUES (5, md5('1')::uuid)");
    script.wait_until_settled(lsn);
    assert!(list_routing_ids(&script.cluster).iter().all(|id| !routing_ids.contains(id)));
    let lsn = script.commit_transaction("INSERT INTO issues VALUES (8, md5('1')::uuid)");
    script.wait_until_settled(lsn);
    script.check_results();
}

#[test]
fn keep_routings_when_a_deploy_copies_their_table_for_another_column() {
    let mut script = start_script();
    let routing_ids = list_routing_ids(&script.cluster);
    let added_sql =
        "SELECT sum(i.points)::text AS points FROM projects p JOIN issues i ON i.project_id = p.id WHERE p.team_id = 2";
    write_query(&script.cluster.get_path(""), &format!("{QUERY};\n-- name: added\n{added_sql}"));
    assert!(create_command(&script.cluster.get_path("")).args(["deploy", "--app=."]).status().unwrap().success());
    assert_eq!(list_routing_ids(&script.cluster), routing_ids);
    script.check_followed_move("UPDATE projects SET team_id = 3 - team_id");
    let expected = crate::database::query_rows(&mut script.client, added_sql);
    crate::recorder::Recorder::start_for_query(&script.cluster, "added").wait_for_rows(&script.cluster, &expected);
    assert_eq!(script.recorder.get_reset_count(), 0);
    script.check_results();
}

#[test]
fn route_the_far_side_of_a_many_to_many_join() {
    const WATCHED_QUERY: &str = "SELECT w.id, i.title, c.id AS comment_id FROM watchers w
        LEFT JOIN issues i ON i.id = w.issue_id LEFT JOIN comments c ON c.issue_id = i.id
        WHERE w.team_id = 1 ORDER BY w.id, c.id";
    let watchers_sql = "CREATE TABLE watchers (id bigint PRIMARY KEY, team_id bigint, issue_id bigint);
        INSERT INTO watchers SELECT id, id % 3, id / 2 FROM generate_series(1, 100) id;";
    let database = Database::start(&format!("{SCHEMA} {watchers_sql}"));
    let cluster = Cluster::start(&database.server.get_url(), WATCHED_QUERY, SMALL_CLUSTER);
    let mut script = Script::attach(database, cluster, WATCHED_QUERY);
    let routing_ids = list_routing_ids(&script.cluster);
    assert_eq!(routing_ids.len(), 2);
    script.check_followed("UPDATE watchers SET team_id = (team_id + 1) % 3");
    script.check_followed("UPDATE issues SET title = 'other' WHERE id < 40; DELETE FROM watchers WHERE id % 5 = 0");
    script.check_followed("UPDATE comments SET issue_id = issue_id + 1 WHERE id < 20; DELETE FROM issues WHERE id = 9");
    assert_eq!(list_routing_ids(&script.cluster), routing_ids);
    script.check_results();
}

#[test]
fn deploy_a_query_only_once_its_routings_are_complete() {
    let mut script = start_script();
    let routing_ids = list_routing_ids(&script.cluster);
    let added_sql = "SELECT c.id FROM issues i JOIN comments c ON c.issue_id = i.id WHERE i.project_id = :project_id";
    write_query(&script.cluster.get_path(""), &format!("{QUERY};\n-- name: added\n{added_sql}"));
    assert!(create_command(&script.cluster.get_path("")).args(["deploy", "--app=."]).status().unwrap().success());
    let application = read_application(&script.cluster.get_client_options()).unwrap();
    let inputs = application.get_query("added").unwrap().get_inputs(PartitionId(0));
    assert!(matches!(inputs[..], [InputId::Stream(_), InputId::Stream(_)]), "{inputs:?}");
    assert_eq!(application.get_schema().routings.len(), routing_ids.len() + 2);
    script.check_followed_move("UPDATE projects SET team_id = 3 - team_id");
    script.check_results();
}

#[test]
fn resume_across_the_completion_of_a_routing_and_the_copy_of_an_unrelated_table() {
    const COUNT_QUERY: &str =
        "SELECT count(*) AS row_count FROM watchers w JOIN comments c USING (issue_id) WHERE w.user_id = :jwt_sub";
    let build_insert = |ids: &str| format!("INSERT INTO comments SELECT id, id % 2000 FROM generate_series({ids}) id");
    let database = Database::start(&format!(
        "CREATE TABLE comments (id integer PRIMARY KEY, issue_id integer);
         CREATE TABLE labels (id integer PRIMARY KEY);
         CREATE TABLE watchers (id integer PRIMARY KEY, issue_id integer, user_id integer);
         INSERT INTO watchers SELECT id, id, id FROM generate_series(1, 2000) id; {}",
        build_insert("1, 49000")
    ));
    let directory = TempDir::new().unwrap();
    write_query(directory.path(), COUNT_QUERY);
    std::fs::write(directory.path().join("livejoin.toml"), "[partitioning]\ncount = 4\n").unwrap();
    let cluster = Cluster::spawn(directory, &database.server.get_url(), SMALL_CLUSTER);
    cluster.wait_for_manifest();
    let subscribe = |resume| {
        exchange_messages(&cluster, &[create_subscribe_message(resume)], |response| response["type"] == "subscribed")
    };
    wait_for_result_position(&cluster, 0);
    let first_response = subscribe(Value::Null);
    let application = cluster.wait_for("the application is read", || read_application(&cluster.get_client_options()));
    let inputs = application.get_query("result").unwrap().get_inputs(PartitionId(0));
    assert!(inputs.iter().any(|input| matches!(input, InputId::Table(_))), "{inputs:?}");
    database.execute(&build_insert("49001, 53000"));
    wait_until_routed(&cluster);
    write_query(&cluster.get_path(""), &format!("{COUNT_QUERY};\n-- name: added\nSELECT id FROM labels"));
    assert!(create_command(&cluster.get_path("")).args(["deploy", "--app=."]).status().unwrap().success());
    let deploy_lsn = query_flush_lsn(&mut database.server.connect());
    database.execute("INSERT INTO labels VALUES (1)");
    wait_for_result_position(&cluster, deploy_lsn + 1);
    let response =
        subscribe(json!({"handle": first_response["results"][0]["handle"], "version": first_response["version"]}));
    assert_eq!(response["results"][0]["resumed"], true, "{response}");
}
