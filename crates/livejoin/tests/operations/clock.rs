//! The time of `now()` at a deploy and after a restore.

use livejoin_progress::Version;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::cluster::{Cluster, wait_until};
use crate::run_test;

const QUERIES: &str = "-- name: has_time\nSELECT now() > '2020-01-01' AS has_time;\n";

/// Returns the version and the rows of the query's answer, if it has one.
async fn query_time(cluster: &Cluster) -> Option<(Version, Value)> {
    let token = cluster.run_command("token").await.unwrap();
    let request = cluster.client.post(cluster.get_client_url("gateway-0") + "/v1/query").bearer_auth(token.trim());
    let mut answer: Value = request.json(&json!({"query": "has_time"})).send().await.ok()?.json().await.ok()?;
    Some((serde_json::from_value(answer["version"].take()).ok()?, answer["rows"].take()))
}

async fn check_time(cluster: &Cluster, is_expected: impl Fn(Version) -> bool) {
    let has_answer = async || {
        let answer = query_time(cluster).await;
        answer
            .inspect(|(version, rows)| assert_eq!(*rows, json!([[true]]), "at {version}"))
            .is_some_and(|it| is_expected(it.0))
    };
    wait_until("the query has an answer", has_answer).await;
}

#[test]
fn have_a_time_from_the_deploy_on_and_in_a_restored_log_without_a_writer() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&["primary-0", "engine-0", "gateway-0"]).await;
        std::fs::write(cluster.get_path("queries.sql"), QUERIES).unwrap();
        cluster.run_command("deploy --app=. --allow-breaking").await.unwrap();
        check_time(&cluster, |_| true).await;

        cluster.run_command("backup --output=backup").await.unwrap();
        cluster.stop_node("primary-0", Signal::KILL).await;
        cluster.replace_log().await;
        cluster.run_command("restore --input=backup").await.unwrap();
        check_time(&cluster, |version| version.timeline > 1).await;
    });
}
