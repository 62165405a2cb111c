//! Open bugs of the PostgreSQL source. Each test asserts the correct behavior, and is expected to fail.

use crate::script::Script;

#[test]
#[should_panic(expected = "N562: DROP NOT NULL resets a query whose plan depends on it")]
fn keep_a_window_query_when_its_partition_column_becomes_nullable() {
    const WINDOW_QUERY: &str =
        "SELECT id, rank, total FROM (SELECT id, row_number() OVER (PARTITION BY status ORDER BY id) AS rank,
        count(*) OVER (PARTITION BY status) AS total FROM items WHERE team_id = 1) ranked WHERE rank <= 3 ORDER BY id";
    let schema_sql = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, status text NOT NULL);
        INSERT INTO items VALUES (1, 1, 'open');";
    let mut script = Script::start(schema_sql, WINDOW_QUERY, &[]);
    script.recorder.wait_for_rows(&script.cluster, &script.expected_results[&0]);
    script.commit_transaction("ALTER TABLE items ALTER status DROP NOT NULL");
    let lsn = script.commit_transaction("INSERT INTO items VALUES (2, 1, NULL)");
    script.recorder.wait_for_rows(&script.cluster, &script.expected_results[&lsn]);
    assert_eq!(script.recorder.get_reset_count(), 0, "N562: DROP NOT NULL resets a query whose plan depends on it");
}
