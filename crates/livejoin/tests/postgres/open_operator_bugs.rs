//! Open bugs of a source beside PostgreSQL's tools and roles. Each test asserts the correct behavior, and is expected to fail.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;

use crate::cluster::{
    Cluster, SMALL_CLUSTER, create_application, create_command, get_json, pause_process, send_signal,
};
use crate::database::{Database, query_integer};
use crate::recorder::Recorder;
use crate::script::Script;

const SCHEMA: &str = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint);";
const QUERY: &str = "SELECT count(*) AS row_count FROM items";

#[test]
#[should_panic(expected = "U43: large transactions accumulate in a backlog without other commits")]
fn apply_a_backlog_of_only_large_transactions_as_they_arrive() {
    let mut script = Script::start(SCHEMA, QUERY, &["--primary-arg=--transaction-bytes-max=1024"]);
    let source = script.cluster.wait_for_source("streaming");
    pause_process(&source);
    // Each has three slices.
    let statements =
        (0..24).map(|index| format!("INSERT INTO items SELECT {index} * 12000 + generate_series(1, 12000)"));
    statements.for_each(|sql| script.client.batch_execute(&sql).unwrap());
    send_signal(&source, Signal::CONT);
    let lsn = script.commit_transaction("INSERT INTO items VALUES (0)");
    script.wait_until_settled(lsn);
    let log = script.cluster.read_file("up.log");
    let entries = log.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    // The table has one stream, so this is the number of unapplied transactions.
    let count_max = entries.filter_map(|entry| entry["waiting_stream_count"].as_u64()).max().unwrap();
    assert!(count_max <= 3, "U43: large transactions accumulate in a backlog without other commits: {count_max}");
}

#[test]
#[should_panic(expected = "D2: a source creates the publication that a restore through psql has dropped")]
fn leave_a_dropped_publication_to_a_slow_restore_through_psql() {
    let mut script = Script::start(SCHEMA, QUERY, &["--primary-arg=--migration-timeout=0s"]);
    script.client.batch_execute("SET application_name = psql; DROP PUBLICATION livejoin").unwrap();
    script.cluster.wait_until("the source waits, or has created the publication", || {
        query_integer(&mut script.client, "SELECT count(*) FROM pg_publication") > 0
            || script.cluster.read_file("up.log").contains("waiting for a restore")
    });
    let result = script.client.batch_execute("CREATE PUBLICATION livejoin");
    assert!(result.is_ok(), "D2: a source creates the publication that a restore through psql has dropped: {result:?}");
}

/// `pg_upgrade` from PostgreSQL 17 or later requires that a slot has nothing left to decode after a clean shutdown.
#[test]
#[should_panic(expected = "D4: the slot has unconsumed changes after a clean shutdown")]
fn confirm_every_commit_before_a_clean_shutdown_of_postgres() {
    let mut script = Script::start(SCHEMA, QUERY, &[]);
    script.check_followed("INSERT INTO items VALUES (1, 1)");
    let Script { recorder, cluster, database, .. } = script;
    database.server.stop("fast");
    drop((recorder, cluster));
    database.server.resume();
    let count_sql = "SELECT count(*) FROM pg_logical_slot_peek_binary_changes('livejoin', NULL, NULL,
        'proto_version', '1', 'publication_names', 'livejoin', 'messages', 'true')";
    let message_count = query_integer(&mut database.server.connect(), count_sql);
    assert_eq!(message_count, 0, "D4: the slot has unconsumed changes after a clean shutdown");
}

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
#[should_panic(expected = "TOOL20: remove-slot fails with the role of the README")]
fn remove_the_slot_with_the_role_of_the_readme() {
    let (database, url) = start_with_unprivileged_role("");
    database.execute("SELECT pg_create_logical_replication_slot('livejoin', 'pgoutput')");
    let directory = create_application(QUERY);
    let output = create_command(directory.path()).args(["remove-slot", "--postgres", &url]).output().unwrap();
    assert_eq!(query_integer(&mut database.server.connect(), "SELECT count(*) FROM pg_replication_slots"), 0);
    assert!(output.status.success(), "TOOL20: remove-slot fails with the role of the README: {output:?}");
}

#[test]
#[should_panic(expected = "TOOL20: an unpublished table of a policy is reported as being copied")]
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
