//! Changes of the types that queries name.

use crate::script::Script;

#[test]
fn refuse_a_query_once_its_enum_is_renamed() {
    let schema_sql =
        "CREATE TYPE status AS ENUM ('open'); CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, state status)";
    let script = Script::start(schema_sql, "SELECT id FROM items WHERE state = 'open'::status", &[]);
    script.recorder.expect_refusal();
    script.database.execute("ALTER TYPE status RENAME TO phase; INSERT INTO items VALUES (1, 1, 'open')");
    script.cluster.wait_until("the query is refused", || {
        assert!(script.recorder.get_rows().is_empty());
        script.recorder.get_refusal().is_some()
    });
}
