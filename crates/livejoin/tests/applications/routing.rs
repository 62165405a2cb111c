//! Applications without a tenant column or `livejoin.toml`.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use livejoin_load::client::Outcome;
use livejoin_progress::Version;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::{Cluster, build_delete, build_insert, build_update, create_http_client};
use crate::{create_source, start_cluster};

const PARTITION_COUNT: i64 = 1024;
const SCHEMA: &str = "
    CREATE TABLE projects (id bigint PRIMARY KEY, team text);
    CREATE TABLE issues (id bigint PRIMARY KEY, project_id bigint, assignee_id bigint);
    CREATE TABLE comments (id bigint PRIMARY KEY, issue_id bigint, score bigint);
    CREATE TABLE watchers (user_id bigint, issue_id bigint, PRIMARY KEY (user_id, issue_id));";
const BOARD: &str = "
-- name: board
SELECT count(*) AS comment_count FROM issues i JOIN comments c ON c.issue_id = i.id WHERE i.project_id = :id;";
const INBOX: &str = "
-- name: inbox
SELECT sum(c.score)::int AS score FROM issues i JOIN comments c ON c.issue_id = i.id WHERE i.assignee_id = :id;";
const TEAM: &str = "
-- name: team
SELECT count(*) AS comment_count
FROM projects p JOIN issues i ON i.project_id = p.id JOIN comments c ON c.issue_id = i.id WHERE p.team = :team;";
const WATCHED: &str = "
-- name: watched
SELECT count(*) AS comment_count
FROM watchers w JOIN issues i ON i.id = w.issue_id JOIN comments c ON c.issue_id = i.id WHERE w.user_id = :id;";
const SEARCH: &str = "
-- name: search
SELECT count(*) AS project_count FROM projects WHERE id < :id;";

async fn load_rows(cluster: &Cluster, table: &str, columns: &[&str], rows: impl Iterator<Item = Value>) -> Version {
    let body = json!({"table": table, "columns": columns, "rows": Vec::from_iter(rows)});
    cluster.post_to_primary("/v1/load", body.to_string()).await.unwrap()
}

/// Gives each of `issue_count` issues one comment, which is loaded first. Project and assignee are the id modulo
/// `key_count`.
async fn load_issues(cluster: &Cluster, issue_count: i64, key_count: i64) -> Version {
    load_rows(cluster, "comments", &["id", "issue_id", "score"], (0..issue_count).map(|id| json!([id, id, 1]))).await;
    let issues = (0..issue_count).map(|id| json!([id, id % key_count, id % key_count]));
    load_rows(cluster, "issues", &["id", "project_id", "assignee_id"], issues).await
}

async fn list_engine_statuses(cluster: &Cluster) -> Vec<Value> {
    let mut statuses = Vec::new();
    for node in cluster.manifest["nodes"].as_array().unwrap().iter().filter(|node| node["role"] == "engine") {
        let request = create_http_client().get(format!("{}/v1/node", node["http_url"].as_str().unwrap()));
        let mut answer: Value = request.bearer_auth(crate::support::SECRET).send().await.unwrap().json().await.unwrap();
        statuses.push(answer["status"].take());
    }
    statuses
}

async fn wait_for_engine_statuses(cluster: &Cluster, is_expected: impl Fn(&[Value]) -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        let statuses = list_engine_statuses(cluster).await;
        if is_expected(&statuses) {
            return;
        }
        assert!(Instant::now() < deadline, "{statuses:?}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Waits until the engines follow two replicas of each stream of `routing_count` routings.
async fn wait_for_routings(cluster: &Cluster, routing_count: i64) {
    let count_inputs = |statuses: &[Value]| statuses.iter().filter_map(|it| it["input_count"].as_i64()).sum::<i64>();
    wait_for_engine_statuses(cluster, |statuses| count_inputs(statuses) >= 2 * routing_count * PARTITION_COUNT).await;
}

async fn query_rows(cluster: &Cluster, query: &str, params: Value, version: Version) -> Value {
    let request = json!({"query": query, "params": params, "minimum_version": version});
    let mut answer: Value = serde_json::from_str(&cluster.run_query(json!({}), request).await).unwrap();
    assert!(answer["rows"].is_array(), "query {query} at {version} answered {answer}");
    answer["rows"].take()
}

#[tokio::test]
async fn divide_rows_and_views_among_engines() {
    const ISSUE_COUNT: i64 = 6000;
    const KEY_COUNT: i64 = 300;
    let source = create_source(SCHEMA, &[BOARD, INBOX, SEARCH].concat());
    let cluster = Cluster::start_with_arguments(TempDir::new().unwrap(), &source, &["--engines=6".to_owned()]).await;
    let version = load_issues(&cluster, ISSUE_COUNT, KEY_COUNT).await;
    let mut clients = Vec::new();
    for (query, expected) in [("board", ISSUE_COUNT / KEY_COUNT), ("inbox", ISSUE_COUNT / KEY_COUNT), ("search", 0)] {
        for first_id in (0..KEY_COUNT).step_by(50) {
            let mut client = cluster.connect_client(json!({}));
            (first_id..first_id + 50).for_each(|id| _ = client.subscribe(query, json!({"id": id})));
            client.receive_through(version).await;
            assert!(client.histories.values().all(|history| *history.get_rows() == json!([[expected]])), "{query}");
            clients.push(client);
        }
    }

    // Two engines have each partition, so the mean share is a third of the rows of the four routings.
    let has_own_share = |status: &Value| {
        assert!(status["row_count"].as_i64().unwrap() < 4 * ISSUE_COUNT / 2, "{status}");
        let mut queries = status["queries"].as_array().unwrap().iter();
        queries.all(|query| (1..KEY_COUNT / 2).contains(&query["view_count"].as_i64().unwrap()))
    };
    // A view opens on another engine while its first has not reported its inputs, and moves afterwards.
    let count_balanced = |statuses: &[Value]| statuses.iter().filter(|status| has_own_share(status)).count();
    wait_for_engine_statuses(&cluster, |statuses| count_balanced(statuses) == statuses.len()).await;
    let report = cluster.run_command(&["check"]);
    assert!(
        report.contains("  comments (id, issue_id, score) by issue_id -> issues.assignee_id, for inbox\n"),
        "{report}"
    );
    assert!(report.contains("all their changes:\n  projects, for search\n"), "{report}");
}

#[tokio::test]
async fn route_the_far_side_of_a_many_to_many_join_until_it_is_widely_referenced() {
    const ISSUE_COUNT: i64 = 60_000;
    const USER_COUNT: i64 = 2000;
    const HOT_COMMENT_COUNT: i64 = 3000;
    let source = create_source(SCHEMA, WATCHED);
    let cluster = Cluster::start_with_arguments(TempDir::new().unwrap(), &source, &["--engines=4".to_owned()]).await;
    let load_watchers = async |rows: Vec<Value>| {
        let body = json!({"table": "watchers", "columns": ["user_id", "issue_id"], "rows": rows});
        cluster.post_to_primary("/v1/load", body.to_string()).await
    };
    let mut client = cluster.connect_client(json!({}));
    let watched = client.subscribe("watched", json!({"id": 1}));
    load_issues(&cluster, ISSUE_COUNT, 1).await;
    load_watchers((0..USER_COUNT).map(|id| json!([id, id])).collect()).await.unwrap();
    let hot_comments = (0..HOT_COMMENT_COUNT).map(|index| json!([ISSUE_COUNT + index, 0]));
    let version = load_rows(&cluster, "comments", &["id", "issue_id"], hot_comments).await;
    client.receive_through(version).await;
    wait_for_routings(&cluster, 3).await;

    // This commit would copy the comments of issue 0 to every partition. The primary discards it, and accepts a retry.
    let hot_watchers: Vec<_> = (1..USER_COUNT).map(|id| json!([id, 0])).collect();
    assert_eq!(load_watchers(hot_watchers.clone()).await.unwrap_err()["code"], "unavailable");
    let deadline = Instant::now() + Duration::from_secs(120);
    let hot_version = loop {
        match load_watchers(hot_watchers.clone()).await {
            Ok(version) => break version,
            Err(error) => assert!(error["code"] == "unavailable" && Instant::now() < deadline, "{error}"),
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    };
    client.receive_through(hot_version).await;
    for (at, _, rows) in client.histories[&watched].results.iter().filter(|result| result.0 >= version) {
        assert_eq!(rows[0][0], if *at < hot_version { 1 } else { HOT_COMMENT_COUNT + 2 }, "at {at}");
    }
    assert_eq!(*client.histories[&watched].get_rows(), json!([[HOT_COMMENT_COUNT + 2]]));
}

#[tokio::test]
async fn move_a_project_with_all_its_descendants_in_one_version() {
    const ISSUE_COUNT: i64 = 100_000;
    let cluster = start_cluster(&create_source(SCHEMA, TEAM)).await;
    load_issues(&cluster, ISSUE_COUNT, 1).await;
    let version = cluster.commit_operations([build_insert("projects", json!({"id": 0, "team": "red"}))]).await;
    let mut client = cluster.connect_client(json!({}));
    let ids = ["red", "blue"].map(|team| client.subscribe("team", json!({"team": team})));
    client.receive_through(version).await;

    let mut expected = BTreeMap::from([(Version::INITIAL, [0, 0]), (version, [ISSUE_COUNT, 0])]);
    for (operation, counts) in [
        (build_update("projects", 0, json!({"team": "blue"})), [0, ISSUE_COUNT]),
        (build_update("issues", 7, json!({"project_id": null})), [0, ISSUE_COUNT - 1]),
        (build_delete("projects", json!({"id": 0})), [0, 0]),
        (build_insert("projects", json!({"id": 0, "team": "red"})), [ISSUE_COUNT - 1, 0]),
    ] {
        let version = cluster.commit_operations([operation]).await;
        expected.insert(version, counts);
        client.receive_through(version).await;
    }
    for (index, id) in ids.iter().enumerate() {
        for (version, _, rows) in &client.histories[id].results {
            assert_eq!(rows[0][0], expected.range(..=version).next_back().unwrap().1[index], "at {version}");
        }
    }
}

#[tokio::test]
async fn add_a_routing_under_load_and_rewind_to_before_it() {
    const ISSUE_COUNT: i64 = 50_000;
    const KEY_COUNT: i64 = 100;
    let cluster = start_cluster(&create_source(SCHEMA, BOARD)).await;
    let loaded_version = load_issues(&cluster, ISSUE_COUNT, KEY_COUNT).await;
    let mut client = cluster.connect_client(json!({}));
    let board = client.subscribe("board", json!({"id": 0}));
    client.receive_through(loaded_version).await;

    // Each commit moves one more issue from key 1 or above to key 0.
    let is_deployed = Cell::new(false);
    let move_issues = async {
        let mut versions = Vec::new();
        for id in (0..ISSUE_COUNT).rev().filter(|id| id % KEY_COUNT != 0) {
            let is_after_deploy = is_deployed.get();
            let assignments = json!({"project_id": 0, "assignee_id": 0});
            versions.push(cluster.commit_operations([build_update("issues", id, assignments)]).await);
            if is_after_deploy {
                break;
            }
        }
        versions
    };
    let deploy = async {
        let output = cluster.deploy_application(&create_source(SCHEMA, &[BOARD, INBOX].concat())).await;
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        is_deployed.set(true);
    };
    let (versions, ()) = tokio::join!(move_issues, deploy);
    let count_issues =
        |version: Version| ISSUE_COUNT / KEY_COUNT + versions.partition_point(|it| *it <= version) as i64;
    let last_version = *versions.last().unwrap();
    assert_eq!(
        query_rows(&cluster, "inbox", json!({"id": 0}), last_version).await,
        json!([[count_issues(last_version)]])
    );
    client.receive_through(last_version).await;
    for (version, outcome, rows) in client.histories[&board].results.iter().filter(|result| result.0 >= loaded_version)
    {
        assert!(!matches!(outcome, Outcome::Reset(_)), "at {version}");
        assert_eq!(rows[0][0], count_issues(*version), "at {version}");
    }

    let rewind = json!({"timeline": loaded_version.timeline, "position": loaded_version.position});
    let fork = cluster.post_to_primary("/v1/admin/rewind", rewind.to_string()).await.unwrap();
    // The answers span the backfill that the rewind makes necessary, and the switch after it.
    for moved_count in 0..50 {
        let version =
            cluster.commit_operations([build_update("issues", moved_count + 1, json!({"assignee_id": 0}))]).await;
        assert!(version > fork);
        let expected = json!([[ISSUE_COUNT / KEY_COUNT + moved_count + 1]]);
        assert_eq!(query_rows(&cluster, "inbox", json!({"id": 0}), version).await, expected, "at {version}");
    }
}
