//! A restore through `psql` drops the publication, and creates it at its end.

use crate::database::query_integer;
use crate::script::Script;

const SCHEMA: &str = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint);";
const QUERY: &str = "SELECT count(*) AS row_count FROM items";

#[test]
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

#[test]
fn wait_for_psql_only_while_it_writes() {
    let mut script = Script::start(SCHEMA, QUERY, &["--primary-arg=--migration-timeout=0s"]);
    let restore_sql = "SET application_name = psql; DROP PUBLICATION livejoin; COMMIT;
        INSERT INTO items SELECT 1, 1 FROM pg_sleep(5); COMMIT; CREATE PUBLICATION livejoin; COMMIT;
        INSERT INTO items SELECT 2, 1 FROM pg_sleep(1); COMMIT; ALTER PUBLICATION livejoin ADD TABLE items";
    script.client.batch_execute(restore_sql).unwrap();
    script.recorder.wait_for_rows(&script.cluster, &vec![vec!["2".to_owned()]]);
}
