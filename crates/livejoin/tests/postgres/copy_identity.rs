//! A subscription continues across the copy of a table whose columns keep their types.

use crate::script::Script;

const SCHEMA_SQL: &str = "CREATE TYPE status AS ENUM ('open', 'done');
    CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, title text, status status);
    CREATE TABLE comments (id bigint PRIMARY KEY, item_id bigint);
    INSERT INTO items SELECT id, 1, 'title ' || id, 'open' FROM generate_series(1, 4) id;
    INSERT INTO comments SELECT id, id % 4 + 1 FROM generate_series(1, 8) id";
const QUERY: &str = "SELECT c.id, title, status FROM items i JOIN comments c ON item_id = i.id
    WHERE team_id = 1 ORDER BY status, title, c.id";

#[test]
fn send_the_difference_after_a_migration_that_changes_values_without_a_message() {
    let mut script = Script::start(SCHEMA_SQL, QUERY, &[]);
    for migration in [
        "ALTER TABLE items ALTER title TYPE text USING (9 - id)::text",
        "ALTER TABLE items ALTER team_id TYPE bigint USING id % 2",
        "ALTER TYPE status RENAME VALUE 'open' TO 'new'",
        "ALTER TABLE comments ALTER item_id TYPE bigint USING id % 3 + 1",
    ] {
        script.check_copied(&[migration, "UPDATE items SET title = title || '.'"]);
        assert_eq!(script.recorder.get_reset_count(), 0, "{migration}");
    }
    script.check_copied(&["ALTER TABLE items ALTER title TYPE integer USING id"]);
    assert_eq!(script.recorder.get_reset_count(), 1);
    script.check_results();
}

#[test]
fn reset_no_subscription_if_the_source_crashes_during_a_large_transaction_and_again_during_the_copy() {
    let query_sql = "SELECT count(*), max(id) FROM comments";
    let mut script = Script::start(SCHEMA_SQL, query_sql, &["--primary-arg=--transaction-bytes-max=1024"]);
    let mut writer = script.database.server.connect();
    script.check_copied_after(|script| {
        writer.batch_execute("BEGIN; INSERT INTO comments VALUES (-1, 1)").unwrap();
        let lsn = script.commit_transaction("INSERT INTO comments SELECT generate_series(100, 400000)");
        script.cluster.wait_until("the transaction is being applied", || {
            script.cluster.read_file("up.log").contains("a large transaction is being applied")
        });
        script.cluster.kill_source(|| {});
        script.cluster.wait_for_log_message("waits for a transaction that writes to it");
        script.cluster.kill_source(|| writer.batch_execute("ROLLBACK").unwrap());
        lsn
    });
    assert_eq!(script.recorder.get_reset_count(), 0);
    script.check_results();
}
