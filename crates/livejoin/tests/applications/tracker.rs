//! `examples/tracker`: its queries and its guards.

use std::path::Path;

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

/// Users 1 and 2 are members of project 1, which has issues 1 and 2.
async fn start_tracker() -> (Cluster, Version) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/tracker");
    let cluster = start_cluster(&ApplicationSource::read_directory(&directory).unwrap()).await;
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
                          "modified_at": TUESDAY})),
    ];
    let version = cluster.commit_operations(rows.map(|(table, row)| build_workspace_insert(table, row))).await;
    (cluster, version)
}

fn connect_user(cluster: &Cluster, user_id: u32) -> Client {
    cluster.connect_client(json!({"sub": user_id.to_string(), "workspace_id": 1}))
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
        ("issue_comments", issue,
         json!([]), json!([[1, "A segfault", FRIDAY, "Bo", [{"emoji": "👍", "user_id": 1}]]])),
        ("recent_issues_with_comments", project.clone(),
         json!([[2, "Export", null, null], [1, "Crash", null, null]]),
         json!([[1, "Crash", 1, "A segfault"], [2, "Export", null, null]])),
        ("board", json!({"project_id": 1, "column_size": 5}),
         json!([["backlog", 2, "Export", null], ["todo", 1, "Crash", null]]),
         json!([["backlog", 2, "Export", null], ["done", 1, "Crash", 2]])),
        ("project_participants", project.clone(), json!([[1, "Ada", null]]), json!([[1, "Ada", null], [2, "Bo", null]])),
        ("my_projects_issues", json!({}),
         json!([[2, 1, "Export", "backlog"], [1, 1, "Crash", "todo"]]),
         json!([[1, 1, "Crash", "done"], [2, 1, "Export", "backlog"]])),
        ("project_totals", project, json!([[1, 3]]), json!([[0, 0]])),
    ];
    let mut client = connect_user(&cluster, 1);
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
async fn send_nothing_of_the_commit_that_revokes_access() {
    let (cluster, version) = start_tracker().await;
    let mut clients = [1, 2].map(|user_id| connect_user(&cluster, user_id));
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
