//! Guards of array parameters.

use serde_json::{Value, json};

use crate::support::{Cluster, build_delete, build_insert, build_update};
use crate::{create_source, start_cluster};

const SCHEMA: &str = "
    CREATE TABLE members (user_id int, project_id int, is_admin boolean, PRIMARY KEY (user_id, project_id));
    CREATE TABLE issues (id int PRIMARY KEY, project_id int NOT NULL, title text);";

/// For the whole array, each returns a row if one element is the user's.
const GUARDS: [&str; 5] = [
    "FROM members WHERE user_id = :jwt_sub AND project_id = ANY(:ids)",
    "FROM members WHERE user_id = :jwt_sub AND project_id = ANY(:ids) HAVING bool_and(NOT is_admin)",
    "FROM members WHERE user_id = :jwt_sub AND project_id = (:ids::int[])[1]",
    "WHERE :ids::int[] = '{}' OR (SELECT max(project_id) FROM members WHERE user_id = :jwt_sub AND project_id = ANY(:ids)) > 0",
    "WHERE CASE WHEN array_position(:ids::int[], 1) IS NOT NULL THEN true
     ELSE :ids <@ ARRAY(SELECT project_id FROM members WHERE user_id = :jwt_sub) END",
];

fn create_claims() -> Value {
    json!({"sub": "1"})
}

/// The user is a member of projects 1 and 2, and not of 3. `issues_N` has the guard `GUARDS[N]`.
async fn start_projects() -> (Cluster, livejoin_progress::Version) {
    let guards = GUARDS.into_iter().chain(["WHERE 0 < ALL(:ids::int[])"]);
    let queries = guards.enumerate().map(|(index, guard)| {
        format!(
            "-- name: guard_{index}\nSELECT 1 AS found {guard};\n-- name: issues_{index}\n-- allow: guard_{index}
             SELECT title FROM issues WHERE project_id = ANY(:ids) ORDER BY id;\n"
        )
    });
    let cluster = start_cluster(&create_source(SCHEMA, &String::from_iter(queries))).await;
    let members = [1, 2].map(|id| build_insert("members", json!({"user_id": 1, "project_id": id, "is_admin": false})));
    let issues = [1, 2, 3].map(|id| build_insert("issues", json!({"id": id, "project_id": id, "title": "old"})));
    let version = cluster.commit_operations(members.into_iter().chain(issues)).await;
    (cluster, version)
}

#[tokio::test]
async fn require_the_guard_for_each_element_of_an_array() {
    let (cluster, version) = start_projects().await;
    let mut client = cluster.connect_client(create_claims());
    client.receive_through(version).await;
    let mut subscription_ids = Vec::new();
    for query in (0..GUARDS.len()).map(|index| format!("issues_{index}")) {
        for (ids, expected) in [
            (json!([1, 2, 1]), r#"[["old"],["old"]]"#),
            (json!([1, 3]), "forbidden"),
            (json!([3]), "forbidden"),
            (json!([1, null]), "forbidden"),
            (json!(null), "forbidden"),
            (json!(Vec::from_iter(1..=257)), "invalid_params"),
        ] {
            let request = json!({"query": query, "params": {"ids": ids}, "minimum_version": version});
            let answer = cluster.run_query(create_claims(), request).await;
            assert!(answer.contains(expected), "{query} with {ids}: {answer}");
        }
        subscription_ids.push([json!([1]), json!([1, 2])].map(|ids| client.subscribe(&query, json!({"ids": ids}))));
    }
    client.receive_through(version).await;

    let revocation = build_delete("members", json!({"user_id": 1, "project_id": 2}));
    let updates = [1, 2].map(|id| build_update("issues", id, json!({"title": "new"})));
    client.receive_through(cluster.commit_operations(updates.into_iter().chain([revocation])).await).await;
    for [permitted, revoked] in subscription_ids {
        assert_eq!(*client.histories[&permitted].get_rows(), json!([["new"]]));
        assert_eq!(client.histories[&revoked].get_error_code(), Some("forbidden"));
        assert_eq!(*client.histories[&revoked].get_rows(), json!([["old"], ["old"]]));
    }
}

#[tokio::test]
async fn limit_the_guarded_elements_of_a_connection() {
    let (cluster, version) = start_projects().await;
    let mut client = cluster.connect_client(create_claims());
    let ids = [(); 5].map(|()| client.subscribe("issues_5", json!({"ids": Vec::from_iter(1..=256)})));
    client.receive_through(version).await;
    let error_codes = ids.map(|id| client.histories[&id].get_error_code());
    assert_eq!(error_codes, [None, None, None, None, Some("too_many_subscriptions")]);
}

#[tokio::test]
async fn bind_claims_as_identity_providers_issue_them() {
    let query = r#"-- name: claims
        SELECT :jwt_sub::text AS sub, :"jwt_custom:tenant"::int AS tenant, :jwt_o::jsonb ->> 'id' AS organization,
            'admin' = ANY(:"jwt_https://example.com/roles") AS is_admin;"#;
    let cluster = start_cluster(&create_source("", query)).await;
    let claims =
        json!({"sub": "auth0|1", "custom:tenant": "7", "o": {"id": "org_1"}, "https://example.com/roles": ["admin"]});
    let answer: Value = serde_json::from_str(&cluster.run_query(claims, json!({"query": "claims"})).await).unwrap();
    assert_eq!(answer["rows"], json!([["auth0|1", 7, "org_1", true]]));
}
