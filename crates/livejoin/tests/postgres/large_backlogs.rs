//! A backlog that has only large transactions.

use rustix::process::Signal;
use serde_json::Value;

use crate::cluster::{pause_process, send_signal};
use crate::script::Script;

const SCHEMA: &str = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint);";
const QUERY: &str = "SELECT count(*) AS row_count FROM items";

#[test]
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
fn show_only_whole_transactions_of_a_backlog_that_overwrite_each_other() {
    const QUERY: &str = "SELECT count(*) AS row_count, sum(id)::text AS total FROM items WHERE team_id = 1";
    let mut script = Script::start(SCHEMA, QUERY, &["--primary-arg=--transaction-bytes-max=1024"]);
    script.check_followed("INSERT INTO items SELECT id, id / 12000 FROM generate_series(0, 47999) id");
    let source = script.cluster.wait_for_source("streaming");
    pause_process(&source);
    // Team 1 changes in every fifth transaction, so it can be delivered in between.
    for index in 0..20 {
        let team_id = [1, 2, 0, 3, 2][index % 5];
        script.commit_transaction(&format!("UPDATE items SET id = id + 100000 WHERE team_id = {team_id}"));
    }
    send_signal(&source, Signal::CONT);
    let lsn = script.commit_transaction("INSERT INTO items VALUES (-1, 1)");
    script.wait_until_settled(lsn);
    assert_eq!(script.cluster.count_copies(), 1);
    script.check_results();
}
