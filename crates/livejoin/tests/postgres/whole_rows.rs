//! Whole rows as JSON, whose fields follow the catalog and `schema.sql`.

use crate::cluster::{Cluster, SMALL_CLUSTER, create_application};
use crate::database::{Database, query_rows};
use crate::recorder::Recorder;
use crate::setup::check_refusal;

const SCHEMA: &str =
    "CREATE TABLE items (id integer PRIMARY KEY, unused text, team_id integer, secret text, name text);
    ALTER TABLE items DROP unused; INSERT INTO items VALUES (1, 1, 'hidden', 'a'), (2, 1, NULL, NULL)";
const QUERY: &str = "SELECT json_agg(i ORDER BY id)::text FROM items i";

#[test]
fn follow_added_and_renamed_columns() {
    let database = Database::start(SCHEMA);
    let cluster = Cluster::start(&database.server.get_url(), QUERY, SMALL_CLUSTER);
    let recorder = Recorder::start(&cluster);
    for sql in ["SELECT", "ALTER TABLE items RENAME name TO title", "ALTER TABLE items ADD points integer DEFAULT 3"] {
        database.execute(sql);
        recorder.wait_for_rows(&cluster, &query_rows(&mut database.server.connect(), QUERY));
    }
}

#[test]
fn omit_the_columns_that_the_application_does_not_declare() {
    let database = Database::start(&format!("{SCHEMA}; ALTER TABLE items ADD image macaddr"));
    check_refusal(QUERY, &database.server.get_url(), r#"column "image" of table "items" cannot be used"#);

    let directory = create_application(QUERY);
    let declared_sql = "CREATE TABLE items (id integer PRIMARY KEY, team_id integer, name text)";
    std::fs::write(directory.path().join("schema.sql"), declared_sql).unwrap();
    let cluster = Cluster::spawn(directory, &database.server.get_url(), SMALL_CLUSTER);
    cluster.wait_for_manifest();
    let expected_sql = QUERY.replace("items i", "(SELECT id, team_id, name FROM items) i");
    Recorder::start(&cluster).wait_for_rows(&cluster, &query_rows(&mut database.server.connect(), &expected_sql));
}
