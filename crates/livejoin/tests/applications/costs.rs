//! `livejoin top` and `livejoin explain --analyze`.

use std::time::Instant;

use serde_json::{Value, json};

use crate::support::{TIMEOUT, build_update};
use crate::{create_source, start_cluster};

const SCHEMA: &str = "CREATE TABLE items (id int PRIMARY KEY, team_id int NOT NULL, rank int NOT NULL);";
const QUERIES: &str = "-- name: all_items\nSELECT id, rank FROM items WHERE team_id = :jwt_team_id;
    -- name: pair_count\nSELECT count(*) FROM items a JOIN items b ON a.team_id = b.team_id AND a.rank < b.rank WHERE a.team_id = :jwt_team_id;";

#[tokio::test]
async fn name_the_tenant_and_the_query_with_the_highest_cost() {
    let mut source = create_source(SCHEMA, "");
    source.config_toml = Some("[partitioning]\ncolumn = \"team_id\"\ncount = 8".to_owned());
    let cluster = start_cluster(&source).await;
    let team_ids = [(1, 500), (2, 10), (3, 50_000)].into_iter().flat_map(|(team_id, count)| vec![team_id; count]);
    let rows = Vec::from_iter(team_ids.enumerate().map(|(id, team_id)| [id, team_id, id]));
    let body = json!({"table": "items", "columns": ["id", "team_id", "rank"], "rows": rows});
    let version = cluster.post_to_primary("/v1/load", body.to_string()).await.unwrap();
    // The engine then loads the rows onto its disk, instead of holding them as recent changes.
    source.queries_sql = QUERIES.to_owned();
    assert!(cluster.deploy_application(&source).await.status.success());
    let mut clients = Vec::new();
    for (team_id, query) in [(1, "pair_count"), (2, "pair_count"), (2, "all_items"), (3, "all_items")] {
        let mut client = cluster.connect_client(json!({"team_id": team_id}));
        client.subscribe(query, json!({}));
        client.receive_through(version).await;
        clients.push(client);
    }
    let find_highest = |order: &str| {
        let tenants: Value = serde_json::from_str(&cluster.run_command(&["top", "--json", "--sort", order])).unwrap();
        json!([tenants["tenants"][0]["tenant"], tenants["tenants"][0]["query"], tenants["queries"][0]["name"]])
    };
    let deadline = Instant::now() + TIMEOUT;
    while find_highest("disk") != json!(["team_id=3", "all_items", "all_items"]) {
        assert!(Instant::now() < deadline, "{}", cluster.run_command(&["top"]));
    }
    for rank in 1.. {
        let operations = (0..100).map(|id| build_update("items", id, json!({"rank": rank * id % 499})));
        cluster.commit_operations(operations).await;
        if find_highest("cpu") == json!(["team_id=1", "pair_count", "pair_count"]) {
            break;
        }
        assert!(Instant::now() < deadline, "{}", cluster.run_command(&["top"]));
    }

    let output = cluster.run_command(&["explain", "--analyze", "all_items", "--claim=team_id=1"]);
    let read_figure =
        |name| output.lines().find_map(|line| line.trim().strip_prefix(name)?.parse::<u64>().ok()).unwrap();
    assert_eq!(read_figure("rows returned: "), 500);
    assert!((500..5000).contains(&read_figure("rows processed: ")), "{output}");
}
