//! A query's identity follows every change of what its names resolve to.

use std::sync::Arc;

use livejoin_data::Schema;
use livejoin_progress::ProtocolVersion;
use livejoin_sql::{Application, ApplicationSource, Query};

const TABLES: &str = "
    CREATE TABLE issues (id bigint PRIMARY KEY, author text, title text);
    ALTER TABLE issues ENABLE ROW LEVEL SECURITY;
    CREATE POLICY visible ON issues USING (author = current_setting('app.user_id'));";
const CONFIG: &str = "[row_level_security]\nrole = \"authenticated\"\nsettings = { \"app.user_id\" = \"sub\" }";

/// Compiles `statement` as for a PostgreSQL source, whose fingerprints have no constraints.
fn compile_statement(schema_sql: &str, statement: &str, cluster_version: ProtocolVersion) -> Arc<Query> {
    let source = ApplicationSource {
        schema_sql: schema_sql.to_owned(),
        queries_sql: format!("-- name: result\n{statement}"),
        config_toml: Some(CONFIG.to_owned()),
    };
    let application = Application::compile(&source, None).unwrap_or_else(|error| panic!("{error}"));
    let mut schema = Schema { cluster_version, ..Schema::clone(application.get_schema()) };
    Arc::make_mut(&mut schema.settings).is_from_database = true;
    application.replace_schema(schema).get_query("result").unwrap().clone()
}

#[test]
fn change_the_identity_when_a_definition_applies_at_another_reference() {
    let cases = [
        (
            "CREATE VIEW titles AS SELECT id, title FROM issues;",
            "CREATE VIEW titles WITH (security_invoker) AS SELECT id, title FROM issues;",
            "SELECT t.title FROM issues i JOIN titles t ON t.id = i.id + 1",
        ),
        (
            "CREATE FUNCTION count_issues() RETURNS bigint LANGUAGE sql STABLE SECURITY DEFINER RETURN (SELECT count(*) FROM issues);",
            "CREATE FUNCTION count_issues() RETURNS bigint LANGUAGE sql STABLE RETURN (SELECT count(*) FROM issues);",
            "SELECT id, count_issues() FROM issues",
        ),
        (
            "CREATE VIEW first AS SELECT 1 AS number; CREATE VIEW second AS SELECT 2 AS number;",
            "CREATE VIEW first AS SELECT 2 AS number; CREATE VIEW second AS SELECT 1 AS number;",
            "SELECT first.number - second.number FROM first, second",
        ),
    ];
    for (old_sql, new_sql, statement) in cases {
        let compile_both =
            |version| [old_sql, new_sql].map(|sql| compile_statement(&format!("{TABLES}{sql}"), statement, version));
        let [old_query, new_query] = compile_both(12);
        assert_eq!(new_query.fingerprint, old_query.fingerprint, "version 12 is released: {statement}");
        assert!(!new_query.has_same_plan(&old_query), "{statement}");
        let [old_query, new_query] = compile_both(13);
        assert_ne!(new_query.fingerprint, old_query.fingerprint, "{statement}");
    }
}

#[test]
fn replace_the_plan_when_an_enum_that_only_a_definition_names_gets_a_label() {
    for definition in [
        "CREATE VIEW states AS SELECT title::status > 'todo' AS is_started FROM issues;",
        "CREATE FUNCTION has_started(status) RETURNS boolean LANGUAGE sql IMMUTABLE RETURN $1 > 'todo';
         CREATE VIEW states AS SELECT has_started('done') AS is_started;",
    ] {
        for version in [12, 13] {
            let [old_query, new_query] = ["'todo', 'done'", "'todo', 'review', 'done'"].map(|labels| {
                let types =
                    format!("CREATE TYPE status AS ENUM ({labels}); CREATE TABLE tasks (id status PRIMARY KEY);");
                compile_statement(&format!("{TABLES}{types}{definition}"), "SELECT * FROM states", version)
            });
            assert_eq!(new_query.fingerprint, old_query.fingerprint, "a label resets no client: {definition}");
            assert!(!new_query.has_same_plan(&old_query), "{definition}");
        }
    }
}

#[test]
fn keep_the_identity_when_an_unread_column_or_definition_is_added() {
    let schema_sql = format!("{TABLES} CREATE VIEW titles AS SELECT id, title FROM issues;");
    let extended_sql = schema_sql.replace("title text", "title text, rank integer") + "CREATE VIEW other AS SELECT 1;";
    let statement = "SELECT t.title FROM issues i JOIN titles t ON t.id = i.id + 1";
    let [old_query, new_query] = [&schema_sql, &extended_sql].map(|sql| compile_statement(sql, statement, 13));
    assert!(new_query.fingerprint == old_query.fingerprint && new_query.has_same_plan(&old_query));
}

#[test]
fn keep_the_column_names_of_version_12() {
    let schema_sql = format!(
        "{TABLES} CREATE FUNCTION list_ids() RETURNS TABLE (issue_id bigint) LANGUAGE sql STABLE AS 'SELECT id FROM issues';"
    );
    let get_name = |statement, version| compile_statement(&schema_sql, statement, version).columns[0].name.clone();
    for statement in ["SELECT list_ids() AS id", "SELECT * FROM (SELECT list_ids() AS id) s"] {
        assert_eq!([12, 13].map(|version| get_name(statement, version)), ["issue_id", "id"], "{statement}");
    }
}
