//! The commands and reports with the role of the README, which owns neither the tables nor the publication.

use std::fs;

use crate::cluster::{Cluster, SMALL_CLUSTER, create_application, create_command, get_json};
use crate::database::{Database, query_integer};
use crate::recorder::Recorder;

const SCHEMA: &str = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint);";
const QUERY: &str = "SELECT count(*) AS row_count FROM items";

/// Prepares a database as the README does, and returns it with the URL of the role `livejoin`.
pub fn start_with_unprivileged_role(added_sql: &str) -> (Database, String) {
    let database = Database::start(&format!(
        "{SCHEMA} CREATE ROLE livejoin LOGIN REPLICATION; GRANT SELECT ON items TO livejoin;
        CREATE PUBLICATION livejoin FOR TABLE items; {added_sql}"
    ));
    let url = database.server.get_url().replacen("//postgres@", "//livejoin@", 1);
    (database, url)
}

#[test]
fn remove_the_slot_with_the_role_of_the_readme() {
    let (database, url) = start_with_unprivileged_role("");
    database.execute("SELECT pg_create_logical_replication_slot('livejoin', 'pgoutput')");
    let directory = create_application(QUERY);
    let output = create_command(directory.path()).args(["remove-slot", "--postgres", &url]).output().unwrap();
    assert_eq!(query_integer(&mut database.server.connect(), "SELECT count(*) FROM pg_replication_slots"), 0);
    assert!(output.status.success(), "TOOL20: remove-slot fails with the role of the README: {output:?}");
    assert!(String::from_utf8(output.stdout).unwrap().contains("DROP PUBLICATION \"livejoin\";"));
}

#[test]
fn report_no_copy_of_an_unpublished_table_that_a_policy_reads() {
    let (database, url) = start_with_unprivileged_role(
        "CREATE TABLE members (id bigint PRIMARY KEY); CREATE ROLE member;
        GRANT SELECT ON items, members TO member, livejoin; ALTER ROLE livejoin BYPASSRLS;
        ALTER TABLE items ENABLE ROW LEVEL SECURITY; CREATE POLICY read ON items USING (true)",
    );
    let directory = create_application(&format!("-- allow: public\n{QUERY}"));
    fs::write(directory.path().join("livejoin.toml"), "[row_level_security]\nrole = 'member'").unwrap();
    let cluster = Cluster::spawn(directory, &url, SMALL_CLUSTER);
    cluster.wait_for_manifest();
    drop(Recorder::start(&cluster));
    database.execute("ALTER POLICY read ON items USING (team_id IN (SELECT id FROM members))");
    let status_url = format!("{}/v1/node", cluster.wait_for_source("streaming")["http_url"].as_str().unwrap());
    let reason = cluster.wait_for("the source names the cause", || {
        let reason = get_json(&status_url)?["status"]["waiting_tables"]["members"].as_str()?.to_owned();
        reason.contains("publication").then_some(reason)
    });
    assert!(
        !reason.contains("being copied"),
        "TOOL20: an unpublished table of a policy is reported as being copied: {reason}"
    );
}
