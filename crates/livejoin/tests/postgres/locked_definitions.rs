//! PostgreSQL locks the tables of a view, a policy or a parsed body to print it. Only their own queries may wait for that.

use serde_json::{Value, json};

use crate::cluster::{Cluster, Release, SMALL_CLUSTER, create_command};
use crate::database::Database;
use crate::definitions::{commit_mutation, create_directory, query_with_params, sort_rows, start_cluster_with};
use crate::snapshot_races::OpenTransaction;

const SCHEMA_SQL: &str = "CREATE ROLE member; CREATE ROLE auditor; CREATE TYPE level AS ENUM ('low', 'high');
    CREATE TABLE items (id integer PRIMARY KEY, team_id bigint);
    CREATE TABLE notes (id integer PRIMARY KEY, level level); INSERT INTO notes VALUES (1, 'low'), (2, 'high');
    ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON notes USING (level = 'low');
    CREATE POLICY audit ON notes TO auditor USING (true);
    CREATE VIEW note_ids WITH (security_invoker) AS SELECT id FROM notes;
    CREATE FUNCTION list_notes() RETURNS SETOF integer LANGUAGE sql BEGIN ATOMIC SELECT id FROM notes; END;
    GRANT SELECT ON items, notes, note_ids TO member";

const QUERIES: [&str; 4] =
    ["SELECT id FROM items", "SELECT id FROM notes", "SELECT id FROM note_ids", "SELECT * FROM list_notes()"];

fn query_rows(cluster: &Cluster, index: usize, version: &Value) -> Vec<String> {
    let response = query_with_params(cluster, index, &json!({}), &json!({"sub": "1"}), version);
    sort_rows(response.get("rows").unwrap_or_else(|| panic!("{}: {response}", QUERIES[index])))
}

/// Calls `disturb_source` while `notes` is locked. Its queries must then have `expected_rows`, already during the lock if
/// `are_definitions_known`.
fn check_queries_beside_lock(
    disturb_source: impl FnOnce(&Database, &Cluster),
    are_definitions_known: bool,
    expected_rows: &[&str],
) {
    let database = Database::start(SCHEMA_SQL);
    let cluster = start_cluster_with(&database, &QUERIES, &["--primary-arg=--migration-timeout=0s"]);
    commit_mutation(&database, &cluster, 0, "SELECT");
    let mut lock_holder = Some(OpenTransaction::start(&database, "LOCK notes"));
    disturb_source(&database, &cluster);
    let version = commit_mutation(&database, &cluster, 1, "INSERT INTO items VALUES (1, 1)");
    assert_eq!(query_rows(&cluster, 0, &version), ["[1]"]);
    if let Some(lock_holder) = lock_holder.take_if(|_| !are_definitions_known) {
        lock_holder.commit();
    }
    for (index, sql) in QUERIES.iter().enumerate().skip(1) {
        assert_eq!(query_rows(&cluster, index, &version), expected_rows, "{sql}");
    }
}

#[test]
fn serve_every_query_after_a_restart_beside_a_lock() {
    check_queries_beside_lock(|_, cluster| cluster.kill_source(|| {}), true, &["[1]"]);
}

#[test]
fn delay_only_the_queries_of_a_locked_policy_that_a_new_membership_applies() {
    check_queries_beside_lock(|database, _| database.execute("GRANT auditor TO member"), false, &["[1]", "[2]"]);
}

#[test]
fn use_no_stored_text_of_a_locked_policy_whose_label_was_renamed() {
    let rename_sql = "ALTER TYPE level RENAME VALUE 'low' TO 'lowest'; ALTER TYPE level RENAME VALUE 'high' TO 'low'";
    check_queries_beside_lock(
        |database, cluster| cluster.kill_source(|| database.execute(rename_sql)),
        false,
        &["[1]"],
    );
}

#[test]
fn deploy_a_query_of_another_table_beside_a_lock() {
    let deploy_query = |_: &Database, cluster: &Cluster| {
        let directory = create_directory(&[&QUERIES[..], &["SELECT -id AS id FROM items"]].concat());
        std::fs::copy(directory.path().join("queries.sql"), cluster.get_path("queries.sql")).unwrap();
        let output = create_command(&cluster.get_path("")).args(["deploy", "--app=."]).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    check_queries_beside_lock(deploy_query, true, &["[1]"]);
}

#[test]
fn serve_every_query_after_a_restart_beside_a_lock_on_the_row_type_of_a_function() {
    let database = Database::start(&format!(
        "{SCHEMA_SQL}; CREATE DOMAIN note AS notes;
        CREATE FUNCTION list_rows() RETURNS SETOF notes LANGUAGE sql STABLE AS 'SELECT * FROM notes';
        CREATE FUNCTION list_values() RETURNS SETOF note LANGUAGE sql STABLE AS 'SELECT notes::note FROM notes';
        CREATE VIEW team_id AS SELECT 1 AS one FROM list_values();
        CREATE VIEW row_ids AS SELECT id FROM list_rows(); GRANT SELECT ON row_ids TO member"
    ));
    // The source also prints the view `team_id`, since a query has that identifier.
    let cluster = start_cluster_with(&database, &["SELECT team_id FROM items", "SELECT id FROM row_ids"], &[]);
    commit_mutation(&database, &cluster, 0, "SELECT");
    let _lock_holder = OpenTransaction::start(&database, "LOCK notes");
    cluster.kill_source(|| {});
    let version = commit_mutation(&database, &cluster, 1, "INSERT INTO items VALUES (1, 1)");
    assert_eq!([0, 1].map(|index| query_rows(&cluster, index, &version)), [["[1]"], ["[1]"]]);
}

fn check_revocation_beside_locked_policy(release: Release) {
    let database = Database::start(SCHEMA_SQL);
    let arguments = [SMALL_CLUSTER, &["--primary-arg=--migration-timeout=0s"]].concat();
    let cluster = Cluster::spawn_release(create_directory(&QUERIES), &database.server.get_url(), &arguments, release);
    cluster.wait_for_manifest();
    commit_mutation(&database, &cluster, 0, "SELECT");
    let lock_holder = OpenTransaction::start(&database, "LOCK notes");
    let version = commit_mutation(&database, &cluster, 1, "GRANT auditor TO member");
    database.execute("REVOKE SELECT ON items FROM member");
    cluster.wait_until("the revoked query fails", || {
        let response = query_with_params(&cluster, 0, &json!({}), &json!({"sub": "1"}), &version);
        response.to_string().contains("permission denied")
    });
    lock_holder.commit();
    assert_eq!(query_rows(&cluster, 1, &version), ["[1]", "[2]"]);
}

#[test]
fn fail_a_revoked_query_while_a_lock_hides_the_policy_of_another() {
    check_revocation_beside_locked_policy(Release::Current);
}

#[cfg(debug_assertions)]
#[test]
fn fail_a_revoked_query_beside_a_locked_policy_before_the_upgrade_is_finalized() {
    check_revocation_beside_locked_policy(Release::Previous);
}
