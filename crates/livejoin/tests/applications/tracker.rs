//! `examples/tracker`: its queries and its guards.

use std::path::Path;
use std::time::UNIX_EPOCH;

use livejoin_progress::Version;
use livejoin_sql::ApplicationSource;
use serde_json::{Value, json};

use crate::start_cluster;
use crate::support::{Client, Cluster, build_delete, build_insert, build_update};

const MONDAY: &str = "2024-03-04T09:00:00+00:00";
const TUESDAY: &str = "2024-03-05T09:00:00+00:00";
const FRIDAY: &str = "2024-03-08T09:00:00+00:00";

fn build_workspace_insert(table: &str, mut row: Value) -> Value {
    row["workspace_id"] = json!(1);
    build_insert(table, row)
}

fn read_tracker() -> ApplicationSource {
    ApplicationSource::read_directory(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/tracker")).unwrap()
}

/// Users 1 and 2 are members of project 1, which has issue 1 and its sub-issue 2.
async fn start_tracker() -> (Cluster, Version) {
    let cluster = start_cluster(&read_tracker()).await;
    #[rustfmt::skip]
    let rows = [
        ("users", json!({"id": 1, "name": "Ada"})),
        ("users", json!({"id": 2, "name": "Bo"})),
        ("projects", json!({"id": 1, "name": "Editor"})),
        ("project_members", json!({"project_id": 1, "user_id": 1})),
        ("project_members", json!({"project_id": 1, "user_id": 2})),
        ("labels", json!({"id": 1, "name": "bug"})),
        ("issues", json!({"id": 1, "project_id": 1, "creator_id": 1, "title": "Crash", "status": "todo", "points": 3,
                          "rank": "a", "modified_at": MONDAY})),
        ("issues", json!({"id": 2, "project_id": 1, "creator_id": 1, "title": "Export", "rank": "b",
                          "modified_at": TUESDAY, "parent_id": 1})),
    ];
    let version = cluster.commit_operations(rows.map(|(table, row)| build_workspace_insert(table, row))).await;
    (cluster, version)
}

/// Returns a client without histories whose connection has reached `version`, which must have changed a listed issue. A
/// subscription could otherwise start at an earlier version, at which its guard fails.
async fn connect_user(cluster: &Cluster, user_id: u32, version: Version) -> Client {
    let mut client = cluster.connect_client(json!({"sub": user_id.to_string(), "workspace_id": 1}));
    client.subscribe("my_projects_issues", json!({}));
    client.receive_through(version).await;
    client.histories.clear();
    client
}

#[tokio::test]
async fn update_each_query_of_the_tracker_in_one_version() {
    let (cluster, version) = start_tracker().await;
    let (project, issue) = (json!({"project_id": 1}), json!({"issue_id": 1}));
    // The query, its parameters, and its rows before and after the commit.
    #[rustfmt::skip]
    let cases = [
        ("issue_search",
         json!({"project_id": 1, "statuses": ["todo", "done"], "creator_id": null, "assignee_id": null,
                "label_ids": [1], "search": "SEGFAULT", "page_size": 10}),
         json!([]), json!([[1, "Crash", "done", 2, FRIDAY]])),
        ("newest_issues_after_cursor",
         json!({"project_id": 1, "cursor_id": 2, "cursor_modified_at": TUESDAY, "page_size": 10}),
         json!([[1, "Crash", MONDAY, null]]), json!([])),
        ("oldest_issues_at_offset", json!({"project_id": 1, "page_size": 1, "page_start": 1}),
         json!([[2, "Export", TUESDAY, null]]), json!([[1, "Crash", FRIDAY, "Bo"]])),
        ("issues_with_labels", project.clone(),
         json!([[2, "Export", null, null], [1, "Crash", null, null]]),
         json!([[1, "Crash", FRIDAY, ["bug"]], [2, "Export", null, null]])),
        ("adjacent_issues", json!({"project_id": 1, "modified_at": TUESDAY, "issue_id": 2}),
         json!([["next", 1, "Crash"]]), json!([["previous", 1, "Crash"]])),
        ("issue_detail", issue.clone(),
         json!([["Crash", "", "todo", "Editor", "Ada", null, []]]),
         json!([["Crash", "", "done", "Editor", "Ada", "Bo", ["bug"]]])),
        ("issue_with_comments", issue.clone(), json!([["Crash", null, null]]),
         json!([["Crash", {"id": 2, "workspace_id": 1, "name": "Bo", "avatar_url": null}, [{"id": 1, "body": "A segfault"}]]])),
        ("issue_comments", issue.clone(),
         json!([]), json!([[1, "A segfault", FRIDAY, "Bo", [{"emoji": "👍", "user_id": 1}]]])),
        ("recent_issues_with_comments", project.clone(),
         json!([[2, "Export", null, null], [1, "Crash", null, null]]),
         json!([[1, "Crash", 1, "A segfault"], [2, "Export", null, null]])),
        ("board", json!({"project_id": 1, "column_size": 5}),
         json!([["backlog", 2, "Export", null], ["todo", 1, "Crash", null]]),
         json!([["backlog", 2, "Export", null], ["done", 1, "Crash", 2]])),
        ("board_with_totals", json!({"project_id": 1, "column_size": 5}),
         json!([["backlog", 1, 2, "Export", 1], ["todo", 1, 1, "Crash", 1]]),
         json!([["backlog", 1, 2, "Export", 1], ["done", 1, 1, "Crash", 1]])),
        ("largest_issues_per_assignee", project.clone(), json!([[null, 1, 3]]), json!([[2, 1, 3]])),
        ("latest_comment_per_issue", project.clone(), json!([]), json!([[1, "Crash", "A segfault"]])),
        ("burn_up", project.clone(), json!([]), json!([["2024-03-08", "3"]])),
        ("sub_issue_tree", issue,
         json!([[1, "Crash", "todo", 0], [2, "Export", "backlog", 1]]),
         json!([[1, "Crash", "done", 0], [2, "Export", "backlog", 1]])),
        ("project_participants", project.clone(), json!([[1, "Ada", null]]), json!([[1, "Ada", null], [2, "Bo", null]])),
        ("my_projects_issues", json!({}),
         json!([[2, 1, "Export", "backlog"], [1, 1, "Crash", "todo"]]),
         json!([[1, 1, "Crash", "done"], [2, 1, "Export", "backlog"]])),
        ("project_totals", project, json!([[1, 3]]), json!([[0, 0]])),
    ];
    let mut client = connect_user(&cluster, 1, version).await;
    let ids = cases.each_ref().map(|(query, params, ..)| client.subscribe(query, params.clone()));
    client.receive_through(version).await;
    let comment = json!({"id": 1, "issue_id": 1, "author_id": 2, "body": "A segfault", "created_at": FRIDAY});
    let operations = [
        build_update("issues", 1, json!({"status": "done", "assignee_id": 2, "modified_at": FRIDAY})),
        build_workspace_insert("issue_labels", json!({"issue_id": 1, "label_id": 1})),
        build_workspace_insert("issue_views", json!({"issue_id": 1, "user_id": 1, "viewed_at": FRIDAY})),
        build_workspace_insert("comments", comment),
        build_workspace_insert("reactions", json!({"comment_id": 1, "user_id": 1, "emoji": "👍"})),
    ];
    let commit_version = cluster.commit_operations(operations).await;
    client.receive_through(commit_version).await;
    for (id, (query, _, rows_before, rows_after)) in ids.iter().zip(&cases) {
        let history = &client.histories[id];
        assert_eq!((&history.error, history.results.len() > 1), (&None, true), "{query}");
        for (version, _, rows) in &history.results {
            assert_eq!(rows, if *version < commit_version { rows_before } else { rows_after }, "{query} at {version}");
        }
    }
}

#[tokio::test]
async fn follow_a_growing_tree_and_its_total_into_a_cycle() {
    let (cluster, version) = start_tracker().await;
    let mut client = connect_user(&cluster, 1, version).await;
    let ids = [
        client.subscribe("issue_page_with_total", json!({"project_id": 1, "page_size": 1, "page_start": 1})),
        client.subscribe("sub_issue_tree", json!({"issue_id": 2})),
        client.subscribe("issue_ancestors", json!({"issue_id": 2})),
    ];
    let list_results = |client: &Client| ids.each_ref().map(|id| client.histories[id].get_rows().clone());
    client.receive_through(version).await;
    assert_eq!(
        list_results(&client),
        [json!([[1, "Crash", 2]]), json!([[2, "Export", "backlog", 0]]), json!([[2, "Export"], [1, "Crash"]])]
    );
    let child = json!({"id": 3, "project_id": 1, "creator_id": 1, "title": "CSV", "rank": "c", "modified_at": FRIDAY,
                       "parent_id": 2});
    let operations = [build_workspace_insert("issues", child), build_update("issues", 1, json!({"parent_id": 3}))];
    let version = cluster.commit_operations(operations).await;
    client.receive_through(version).await;
    assert_eq!(
        list_results(&client),
        [
            json!([[2, "Export", 3]]),
            json!([[2, "Export", "backlog", 0], [3, "CSV", "backlog", 1], [1, "Crash", "todo", 2]]),
            json!([[2, "Export"], [1, "Crash"], [3, "CSV"]]),
        ]
    );
}

#[tokio::test]
async fn fail_only_the_subscription_whose_recursion_meets_a_cycle() {
    let (cluster, _) = start_tracker().await;
    let mut source = read_tracker();
    source.queries_sql = source.queries_sql.replace(" AND i.id <> ALL(tree.path)", "");
    assert!(cluster.deploy_application(&source).await.status.success());
    let version = cluster.commit_operations([build_update("issues", 1, json!({"title": "Hang"}))]).await;
    let mut client = connect_user(&cluster, 1, version).await;
    let [root, leaf] = [1, 2].map(|id| client.subscribe("sub_issue_tree", json!({"issue_id": id})));
    client.receive_through(version).await;
    let version = cluster.commit_operations([build_update("issues", 1, json!({"parent_id": 1}))]).await;
    client.receive_through(version).await;
    assert_eq!(client.histories[&root].get_error_code(), Some("query_failed"));
    let error = format!("{:?}", client.histories[&root].error);
    assert!(error.contains("its rows form a cycle"), "{error}");
    assert_eq!(client.histories[&leaf].get_error_code(), None);
    assert_eq!(client.histories[&leaf].get_rows(), &json!([[2, "Export", "backlog", 0]]));
}

/// The plan has a page per label.
#[tokio::test]
async fn show_the_column_of_a_status_that_a_deploy_adds() {
    let (cluster, version) = start_tracker().await;
    let mut client = connect_user(&cluster, 1, version).await;
    let id = client.subscribe("board_with_totals", json!({"project_id": 1, "column_size": 5}));
    client.receive_through(version).await;
    let mut source = read_tracker();
    source.schema_sql = source.schema_sql.replace("('backlog', ", "('triage', 'backlog', ");
    assert!(cluster.deploy_application(&source).await.status.success());
    let version = cluster.commit_operations([build_update("issues", 1, json!({"status": "triage"}))]).await;
    client.receive_through(version).await;
    assert_eq!(
        client.histories[&id].get_rows(),
        &json!([["triage", 1, 1, "Crash", 1], ["backlog", 1, 2, "Export", 1]])
    );
    assert!(client.histories[&id].results.iter().all(|(_, _, rows)| rows.as_array().unwrap().len() == 2));
}

#[tokio::test]
async fn send_nothing_of_the_commit_that_revokes_access() {
    let (cluster, version) = start_tracker().await;
    let mut clients = [connect_user(&cluster, 1, version).await, connect_user(&cluster, 2, version).await];
    for client in &mut clients {
        client.subscribe("issue_detail", json!({"issue_id": 1}));
        client.receive_through(version).await;
    }
    let membership = json!({"project_id": 1, "user_id": 2});
    let rename_issue = |title: &str| build_update("issues", 1, json!({"title": title}));
    cluster.commit_operations([rename_issue("Public")]).await;
    let revocation = [rename_issue("Confidential 1"), build_delete("project_members", membership.clone())];
    let revocation_version = cluster.commit_operations(revocation).await;
    let request = json!({"query": "issue_detail", "params": {"issue_id": 1}, "minimum_version": revocation_version});
    assert!(cluster.run_query(json!({"sub": "2", "workspace_id": 1}), request).await.contains(r#""forbidden""#));
    // Access that a later commit restores does not continue the subscription.
    let restoration = [rename_issue("Confidential 2"), build_workspace_insert("project_members", membership)];
    let version = cluster.commit_operations(restoration).await;
    for client in &mut clients {
        client.receive_through(version).await;
    }
    let [member, former_member] = clients.map(|mut client| client.histories.pop_first().unwrap().1);
    assert_eq!((member.get_error_code(), &member.get_rows()[0][0]), (None, &json!("Confidential 2")));
    assert_eq!(former_member.get_error_code(), Some("forbidden"));
    for (version, _, rows) in &former_member.results {
        assert!(*version < revocation_version && !rows.to_string().contains("Confidential"), "{rows} at {version}");
    }
}

#[tokio::test]
async fn expire_an_issue_without_any_commit() {
    const MONDAY_UNIX_SECONDS: u64 = 1_709_542_800;
    let (cluster, _) = start_tracker().await;
    let version = cluster.commit_operations([build_update("issues", 2, json!({"status": "in_progress"}))]).await;
    let get_monday_age = || UNIX_EPOCH.elapsed().unwrap().as_secs() - MONDAY_UNIX_SECONDS;
    let (mut client, age) = (connect_user(&cluster, 1, version).await, get_monday_age() + 2);
    let issues =
        client.subscribe("recently_modified_issues", json!({"project_id": 1, "age": format!("{age} seconds")}));
    let activity = client.subscribe("project_activity", json!({"project_id": 1}));
    client.receive_through(version).await;
    while *client.histories[&issues].get_rows() != json!([[2, "Export", TUESDAY]]) {
        client.receive_message().await;
    }
    assert!(get_monday_age() >= age, "the issue has expired early");
    assert_eq!(*client.histories[&activity].get_rows(), json!([[0, 1]]));
}
