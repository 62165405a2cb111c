//! Open bugs of a source beside PostgreSQL's tools and roles. Each test asserts the correct behavior, and is expected to fail.

use crate::database::query_integer;
use crate::script::Script;

const SCHEMA: &str = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint);";
const QUERY: &str = "SELECT count(*) AS row_count FROM items";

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
