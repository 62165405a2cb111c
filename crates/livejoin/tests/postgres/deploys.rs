//! Which queries a source uses after it has started, and resumes across its deploys.

use std::process::Stdio;

use livejoin_runtime::ReservedPort;
use serde_json::{Value, json};

use crate::cluster::{
    ADMIN_TOKEN, Cluster, SMALL_CLUSTER, block_on, create_application, create_command, create_http_client,
    create_token, write_query,
};
use crate::database::{Database, query_rows};
use crate::recorder::{Recorder, create_subscribe_message, exchange_messages, wait_for_result_position};
use crate::script::Script;
use crate::snapshot_races::OpenTransaction;

const SCHEMA: &str = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint); INSERT INTO items VALUES (1, 1);";

fn create_query(release: u32) -> String {
    format!("SELECT id, {release} AS release FROM items ORDER BY id")
}

fn deploy_release(cluster: &Cluster, release: u32) {
    write_query(&cluster.get_path(""), &create_query(release));
    let output = create_command(&cluster.get_path("")).args(["deploy", "--app=."]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

/// Inserts a row, so that only a result from after the source's start can match.
fn check_release(cluster: &Cluster, database: &Database, release: u32) {
    database.execute("INSERT INTO items SELECT max(id) + 1, 1 FROM items");
    let expected_rows = query_rows(&mut database.server.connect(), &create_query(release));
    Recorder::start(cluster).wait_for_rows(cluster, &expected_rows);
}

#[test]
fn deploy_an_edit_at_a_restart_of_up_and_not_of_a_source() {
    let database = Database::start(SCHEMA);
    let mut cluster = Cluster::start(&database.server.get_url(), &create_query(1), SMALL_CLUSTER);
    deploy_release(&cluster, 3);
    cluster.kill_source(|| write_query(&cluster.get_path(""), &create_query(2)));
    check_release(&cluster, &database, 3);
    cluster.wait_for_log_message("--app has other queries than the log");
    cluster.restart(&create_query(2), || {});
    check_release(&cluster, &database, 2);
}

#[test]
fn keep_a_deploy_whose_position_a_failover_of_postgres_discards() {
    let mut database = Database::start(SCHEMA);
    let mut cluster = Cluster::start(&database.server.get_url(), &create_query(1), SMALL_CLUSTER);
    check_release(&cluster, &database, 1);
    let mut standby = database.server.create_base_backup(&["--write-recovery-conf"]);
    deploy_release(&cluster, 2);

    database.server.stop("immediate");
    let side_port = ReservedPort::reserve(0).unwrap();
    standby.resume_on_port(side_port.get_address().port());
    standby.run_program("pg_ctl", &["promote"]);
    standby.stop("fast");
    standby.resume_on_port(database.port.get_address().port());
    database.server = standby;
    cluster.wait_for_timeline_above(1);
    check_release(&cluster, &database, 2);

    cluster.restart(&create_query(1), || {});
    check_release(&cluster, &database, 2);
}

#[test]
fn report_no_deploy_as_served_before_the_gateway_has_it() {
    let database = Database::start("CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint)");
    let cluster = Cluster::start(&database.server.get_url(), "SELECT id FROM items", SMALL_CLUSTER);
    for index in 0..5 {
        // Many queries make the engine and the gateway take longer than the command needs to exit.
        let queries =
            (0..300).map(|id| format!(";\n-- name: query_{index}_{id}\nSELECT id FROM items WHERE id > {id}"));
        let application = create_application(&format!("SELECT id FROM items{}", String::from_iter(queries)));
        let request = create_http_client().post(format!("{}/v1/query", cluster.get_gateway_url()));
        let request =
            request.bearer_auth(create_token()).json(&serde_json::json!({"query": format!("query_{index}_0")}));
        let output = create_command(&cluster.get_path(""))
            .args(["deploy", "--allow-breaking", "--app"])
            .arg(application.path())
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
        let response = block_on(async { request.timeout(std::time::Duration::from_secs(90)).send().await }).unwrap();
        assert_ne!(response.status(), 404, "{output:?}");
    }
}

#[test]
fn answer_an_added_query_at_the_reply_to_its_deploy() {
    let database = Database::start("CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint)");
    let cluster = Cluster::start(&database.server.get_url(), "SELECT id FROM items", SMALL_CLUSTER);
    let deploy_url = format!("{}/v1/admin/deploy", cluster.wait_for_source("streaming")["http_url"].as_str().unwrap());
    for index in 0..5 {
        // Many queries make the gateway take longer than the next request.
        let queries =
            (0..300).map(|id| format!("-- name: query_{index}_{id}\nSELECT id FROM items WHERE id > {id};\n"));
        let configuration = cluster.read_file("livejoin.toml");
        let body =
            json!({"queries": String::from_iter(queries), "configuration": configuration, "allow_breaking": true});
        let (client, timeout) = (create_http_client(), std::time::Duration::from_secs(90));
        let deploy = client.post(&deploy_url).bearer_auth(ADMIN_TOKEN).json(&body).timeout(timeout);
        let query = client.post(format!("{}/v1/query", cluster.get_gateway_url())).bearer_auth(create_token());
        let query = query.json(&json!({"query": format!("query_{index}_0")})).timeout(timeout);
        block_on(async {
            assert_eq!(deploy.send().await.unwrap().status(), 200);
            let status = query.send().await.unwrap().status();
            assert_ne!(status, 404, "T1501: an added query is unknown after the reply to its deploy");
        });
    }
}

/// Returns the result of a resume whose token precedes `missed_statements` and a deploy that copies the table.
fn resume_across_copy(missed_statements: &[&str], has_restart: bool) -> Value {
    resume_query_across_copy(SCHEMA, "SELECT count(*) AS row_count FROM items", missed_statements, has_restart)
}

fn resume_query_across_copy(schema: &str, query: &'static str, missed_statements: &[&str], has_restart: bool) -> Value {
    let mut script = Script::start(&format!("{schema} ALTER TABLE items ADD title text;"), query, &[]);
    let subscribe = |cluster: &Cluster, resume| {
        exchange_messages(cluster, &[create_subscribe_message(resume)], |response| response["type"] == "subscribed")
    };
    let first_response = subscribe(&script.cluster, Value::Null);
    missed_statements.iter().for_each(|sql| script.check_followed(sql));
    let (directory, copy_count) = (script.cluster.get_path(""), script.cluster.count_copies());
    let queries = format!("{query};\n-- name: titles\nSELECT title FROM items");
    write_query(&directory, &queries);
    assert!(create_command(&directory).args(["deploy", "--app=."]).status().unwrap().success());
    let lsn = script.commit_transaction("INSERT INTO items VALUES (2, 1)");
    wait_for_result_position(&script.cluster, lsn);
    assert!(script.cluster.count_copies() > copy_count);
    if has_restart {
        script.cluster.restart(&queries, || {});
    }

    let resume = json!({"handle": first_response["results"][0]["handle"], "version": first_response["version"]});
    subscribe(&script.cluster, resume)["results"][0].take()
}

#[test]
fn resume_an_unchanged_query_across_a_deploy_that_copies_its_table() {
    let result = resume_across_copy(&[], false);
    assert_eq!(result["resumed"], true, "{result}");
}

#[test]
fn resume_an_unchanged_query_that_missed_a_change_before_the_copy_of_its_table() {
    let result = resume_across_copy(&["INSERT INTO items VALUES (3, 1)"], false);
    assert_eq!(result["resumed"], true, "{result}");
    assert_eq!(Vec::from_iter(result["update"].as_object().unwrap().values()), [&json!({"row_count": 3})]);
}

#[test]
fn resume_across_a_missed_change_a_copy_and_a_restart() {
    let result = resume_across_copy(&["INSERT INTO items VALUES (3, 1)"], true);
    let message = "N151: a restarted engine resets a resume that has missed a change before the copy";
    assert_eq!(result["resumed"], true, "{message}: {result}");
}

#[test]
fn resume_across_the_copy_of_a_partition_that_has_become_empty() {
    let schema = format!("{SCHEMA} INSERT INTO items VALUES (9, 5);");
    let query = "SELECT count(*) AS row_count FROM items WHERE team_id = 5";
    let result = resume_query_across_copy(&schema, query, &["DELETE FROM items WHERE id = 9"], true);
    assert_eq!(result["resumed"], true, "T2001: a resume across an empty copy is reset: {result}");
}

#[test]
#[should_panic(expected = "N522: a stale generated value makes a copy unequal")]
fn continue_an_input_with_a_stale_generated_value_across_its_copy() {
    let schema = format!(
        "{SCHEMA} ALTER TABLE items ADD value numeric(10, 2) GENERATED ALWAYS AS (id * 0.001) STORED;
        ALTER TABLE items ALTER value TYPE numeric;"
    );
    let query = "SELECT count(value) AS row_count FROM items";
    let result = resume_query_across_copy(&schema, query, &["INSERT INTO items VALUES (3, 1)"], true);
    assert_eq!(result["resumed"], true, "N522: a stale generated value makes a copy unequal: {result}");
}

#[test]
fn continue_an_input_with_an_unreadable_value_across_its_copy() {
    let schema =
        format!("{SCHEMA} ALTER TABLE items ADD tags integer[]; INSERT INTO items VALUES (9, 1, '{{{{1}}}}');");
    let query = "SELECT count(*) AS row_count FROM items WHERE id < 9 AND tags IS NULL";
    // A restarted engine finds the rows from before the copy only if the copy is equal.
    let result = resume_query_across_copy(&schema, query, &["INSERT INTO items VALUES (3, 1)"], true);
    assert_eq!(result["resumed"], true, "T2003: an unreadable value makes a copy unequal: {result}");
}

#[test]
fn refuse_a_breaking_change_in_check_and_deploy_but_not_at_a_restart_of_up() {
    let database = Database::start(SCHEMA);
    let mut cluster = Cluster::start(&database.server.get_url(), &create_query(1), SMALL_CLUSTER);
    let application = create_application("SELECT id FROM items WHERE team_id = :team_id");
    let database_option = format!("--postgres={}", database.server.get_url());
    for arguments in [&["check", "--previous-app=.", &database_option][..], &["deploy"]] {
        let mut command = create_command(&cluster.get_path(""));
        let output = command.args(arguments).arg("--app").arg(application.path()).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(r#"has the new parameter "team_id""#), "{message}");
        check_release(&cluster, &database, 1);
        let output = command.arg("--allow-breaking").output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    cluster.restart(&create_query(2), || {});
    check_release(&cluster, &database, 2);
    cluster.wait_for_log_message("the edit ends the subscriptions");
}

#[test]
fn fail_a_deploy_whose_copy_fails_although_a_reload_starts_while_it_is_pending() {
    let database = Database::start(&format!("{SCHEMA} ALTER TABLE items ADD sizes numeric[] DEFAULT '[0:0]={{0}}'"));
    let cluster = Cluster::start(&database.server.get_url(), &create_query(1), SMALL_CLUSTER);
    check_release(&cluster, &database, 1);
    let writer = OpenTransaction::start(&database, "INSERT INTO items VALUES (-1, 1)");
    let queries_sql = format!("{};\n-- name: added\nSELECT id FROM items WHERE sizes = '{{0}}'", create_query(1));
    write_query(&cluster.get_path(""), &queries_sql);
    let deploy =
        create_command(&cluster.get_path("")).args(["deploy", "--app=."]).stderr(Stdio::piped()).spawn().unwrap();
    cluster.wait_for_log_message("waits for a transaction that writes to it");
    database.execute("DROP PUBLICATION livejoin; CREATE PUBLICATION livejoin FOR TABLE items");
    cluster.wait_for_log_message("forking the log for a reload");
    writer.commit();
    let message = String::from_utf8(deploy.wait_with_output().unwrap().stderr).unwrap();
    assert!(message.contains("cannot read a value of column \"sizes\""), "{message}");
    check_release(&cluster, &database, 1);
}

#[test]
fn deploy_beside_a_table_that_cannot_be_replicated_unless_a_changed_query_reads_it() {
    let database = Database::start(&format!("{SCHEMA} CREATE TABLE audits (id bigint PRIMARY KEY)"));
    let format_queries =
        |release, limit| format!("{};\n-- name: audits\nSELECT id FROM audits LIMIT {limit}", create_query(release));
    let cluster = Cluster::start(&database.server.get_url(), &format_queries(1, 1), SMALL_CLUSTER);
    check_release(&cluster, &database, 1);
    database.execute("ALTER TABLE audits REPLICA IDENTITY NOTHING");
    for (limit, is_accepted) in [(2, false), (1, true)] {
        write_query(&cluster.get_path(""), &format_queries(2, limit));
        let output = create_command(&cluster.get_path("")).args(["deploy", "--app=."]).output().unwrap();
        assert_eq!(output.status.success(), is_accepted, "{output:?}");
    }
    check_release(&cluster, &database, 2);
}

#[test]
fn deploy_an_edit_at_the_second_start_of_up_after_an_upgrade() {
    const QUERY: &str = "SELECT count(*) AS row_count FROM items";
    const EDITED_QUERY: &str = "SELECT count(*) + 1 AS row_count FROM items";
    let database = Database::start("CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint)");
    let mut cluster = Cluster::start(&database.server.get_url(), QUERY, SMALL_CLUSTER);
    // `0a24ba4` has kept no record of the deployed files.
    let record_path = cluster.get_path("state/application.json");
    cluster.restart(EDITED_QUERY, || std::fs::remove_file(record_path).unwrap());
    cluster.restart_with_files(|| {});
    assert_eq!(
        Recorder::start(&cluster).get_rows(),
        query_rows(&mut database.server.connect(), EDITED_QUERY),
        "TOOL14: up never deploys an edit from before its first start after an upgrade"
    );
}
