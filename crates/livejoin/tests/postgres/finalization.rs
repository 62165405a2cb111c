//! `finalize-upgrade` ends no subscription of a deployed query, with either upstream.

#![cfg(debug_assertions)]

use std::fs;

use crate::cluster::{Cluster, Release, SMALL_CLUSTER, create_application, create_command, get_json};
use crate::database::Database;

const SCHEMA: &str = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint);
    CREATE VIEW all_items AS SELECT * FROM items; ALTER TABLE items ADD secret text";

/// Cluster version 13 refuses `pairs` and `average`.
const QUERIES: &str = "-- name: is_admin
    SELECT 1 WHERE :jwt_roles::jsonb ->> :a::bigint::text = 'admin' AND :jwt_roles::jsonb ->> :b::bigint::text = 'admin';
-- name: pairs
-- allow: is_admin
    SELECT x.id, y.id AS other_id FROM items x, items y WHERE x.team_id = :a AND y.team_id = :b;
-- name: average
    SELECT avg(x) FROM (SELECT id::float8 AS x FROM items ORDER BY id LIMIT 9) s;
-- name: result
    SELECT id FROM all_items;
";

/// Returns the standard error of a failed command.
fn run_command(cluster: &Cluster, command_line: &str) -> Result<(), String> {
    let output = create_command(&cluster.get_path("")).args(command_line.split(' ')).output().unwrap();
    if output.status.success() { Ok(()) } else { Err(String::from_utf8(output.stderr).unwrap()) }
}

fn get_cluster_version(cluster: &Cluster) -> u64 {
    let log_server = cluster.list_nodes().into_iter().find(|node| node["role"] == "log").unwrap();
    let url = format!("{}/v1/node", log_server["http_url"].as_str().unwrap());
    cluster.wait_for("the log server has an application", || get_json(&url)?["cluster_version"].as_u64())
}

/// Repeats `finalize-upgrade` until every node has reported its release.
fn finalize_upgrade(cluster: &Cluster) -> Result<(), String> {
    cluster.wait_for("finalize-upgrade has the reports of all nodes", || {
        let result = run_command(cluster, "finalize-upgrade");
        (!result.as_ref().is_err_and(|error| error.contains("have not reported"))).then_some(result)
    })
}

fn check_finalization(postgres_url: Option<&str>) {
    let directory = create_application("");
    fs::write(directory.path().join("queries.sql"), QUERIES).unwrap();
    if postgres_url.is_none() {
        fs::write(directory.path().join("schema.sql"), SCHEMA).unwrap();
    }
    let upstream_arguments = Vec::from_iter(postgres_url.into_iter().flat_map(|url| ["--postgres", url]));
    let arguments = [SMALL_CLUSTER, &upstream_arguments].concat();
    let mut cluster = Cluster::spawn_with_arguments(directory, &arguments, Release::Previous);
    cluster.wait_for_manifest();
    cluster.wait_for_readiness();
    cluster.release = Release::Current;
    cluster.restart_with_files(|| {});
    cluster.wait_for_readiness();

    let error = finalize_upgrade(&cluster).unwrap_err();
    for expected_part in ["query \"pairs\": ", "without testing", "query \"average\": ", "Deploy corrected queries"] {
        assert!(error.contains(expected_part), "{error}");
    }
    assert!(!error.contains("\"result\""), "{error}");

    let queries_sql = QUERIES.replace("allow: is_admin", "allow: is_admin with :a, :b").replace("float8", "numeric");
    fs::write(cluster.get_path("queries.sql"), queries_sql).unwrap();
    run_command(&cluster, "deploy --app=.").unwrap();
    assert_eq!(get_cluster_version(&cluster), 12);
    finalize_upgrade(&cluster).unwrap();
    assert_eq!(get_cluster_version(&cluster), 13);
    run_command(&cluster, "deploy --app=.").unwrap();
}

#[test]
fn finalize_only_after_the_refused_queries_of_the_simulated_primary_are_corrected() {
    check_finalization(None);
}

#[test]
fn finalize_only_after_the_refused_queries_of_a_postgres_source_are_corrected() {
    let database = Database::start(SCHEMA);
    check_finalization(Some(&database.server.get_url()));
}

#[test]
fn finalize_only_after_the_policies_of_the_simulated_primary_are_deployed_again() {
    let directory = create_application("SELECT id FROM items");
    let schema_sql = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint); GRANT SELECT ON items TO member";
    fs::write(directory.path().join("schema.sql"), schema_sql).unwrap();
    fs::write(directory.path().join("livejoin.toml"), "[row_level_security]\nrole = 'member'").unwrap();
    let mut cluster = Cluster::spawn_with_arguments(directory, SMALL_CLUSTER, Release::Previous);
    cluster.wait_for_manifest();
    cluster.wait_for_readiness();
    cluster.release = Release::Current;
    cluster.restart_with_files(|| {});
    cluster.wait_for_readiness();

    let error = finalize_upgrade(&cluster).unwrap_err();
    assert!(error.contains("even if the files are unchanged"), "{error}");
    run_command(&cluster, "deploy --app=.").unwrap();
    assert_eq!(get_cluster_version(&cluster), 12);
    finalize_upgrade(&cluster).unwrap();
    assert_eq!(get_cluster_version(&cluster), 13);
}
