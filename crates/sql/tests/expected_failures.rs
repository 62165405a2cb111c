//! Open bugs of guards, of `schema.sql` and of deploys. Each test asserts the correct behavior, and is expected to fail.

use std::sync::Arc;

use livejoin_data::Schema;
use livejoin_sql::{Application, ApplicationSource};

const SCHEMA: &str = "CREATE TABLE projects (id int PRIMARY KEY, owner_id text);
    CREATE TABLE issues (id int PRIMARY KEY, project_id int REFERENCES projects, title varchar);";
const GUARD: &str = "-- name: is_owner\nSELECT 1 FROM projects WHERE id = :id AND owner_id = :jwt_sub;";
const ROLE_CONFIG: &str = "[row_level_security]\nrole = 'authenticated'";

/// Returns false if the application is refused with a message that has `expected_cause`.
fn is_accepted(statements: &str, query: &str, config_toml: &str, expected_cause: &str) -> bool {
    let source = ApplicationSource {
        schema_sql: format!("{SCHEMA} {statements}"),
        queries_sql: format!("-- name: result\n{query}"),
        config_toml: Some(config_toml.to_owned()),
    };
    let Err(error) = Application::compile(&source, None) else { return true };
    assert!(error.message.contains(expected_cause), "{error}");
    false
}

#[test]
#[should_panic(expected = "U28: ")]
fn refuse_a_guarded_query_that_joins_a_column_of_another_meaning() {
    let query = "-- allow: is_owner\nSELECT title FROM projects p JOIN issues i ON i.id = p.id WHERE p.id = :id";
    assert!(!is_accepted("", &format!("{query};\n{GUARD}"), "", "join"), "U28: any column joins a table");
}

#[test]
#[should_panic(expected = "E11: ")]
fn refuse_to_finalize_with_a_stored_query_that_has_no_claim() {
    let source = ApplicationSource {
        schema_sql: format!("{SCHEMA} ALTER TABLE issues ENABLE ROW LEVEL SECURITY"),
        queries_sql: String::new(),
        config_toml: Some("[row_level_security]\nreplaced_by_queries = ['issues']".to_owned()),
    };
    let schema =
        Schema { cluster_version: 12, ..Schema::clone(Application::compile(&source, None).unwrap().get_schema()) };
    // `0a24ba4` deploys this query.
    let stored = Application::compile_queries(schema, "-- name: result\nSELECT title FROM issues").unwrap();
    assert!(stored.check_cluster_version(13).is_err(), "E11: the stored application lacks replaced_by_queries");
}

#[test]
#[should_panic(expected = "U29: ")]
fn refuse_a_view_without_a_grant_to_a_role_that_has_a_name_of_supabase() {
    let statements = "CREATE VIEW titles AS SELECT title FROM issues";
    let is_readable = is_accepted(statements, "SELECT title FROM titles", ROLE_CONFIG, "permission denied");
    assert!(!is_readable, "U29: the default privileges of Supabase are assumed");
}

#[test]
#[should_panic(expected = "T901: ")]
fn accept_a_grant_on_a_function_that_was_declared_with_the_type_of_a_column() {
    let statements = "CREATE FUNCTION f(id issues.id%TYPE) RETURNS int RETURN 1;
        GRANT EXECUTE ON FUNCTION f(integer) TO authenticated";
    assert!(is_accepted(statements, "SELECT 1 AS one", ROLE_CONFIG, "spell them"), "T901: %TYPE is not resolved");
}

#[test]
#[should_panic(expected = "T902: ")]
fn accept_a_percentage_of_counts_with_an_optional_claim() {
    let query = "-- default: :jwt_sub = NULL
        SELECT 100 * count(*) FILTER (WHERE owner_id = :jwt_sub) / count(*) AS percentage FROM projects";
    assert!(is_accepted("", query, "", "a token without claim"), "T902: a division counts as a redaction");
}

/// Returns whether a query of the projects `:a` and `:b` is accepted with a guard that applies `condition` to each, as `$`.
fn is_guard_of_two_keys_accepted(condition: &str) -> bool {
    let [first, second] = [":a::int", ":b::int"].map(|key| condition.replace('$', key));
    let query = format!(
        "-- allow: guard
        SELECT x.id, y.id AS other FROM issues x, issues y WHERE x.project_id = :a AND y.project_id = :b;
        -- name: guard
        SELECT 1 WHERE {first} AND {second}"
    );
    is_accepted("", &query, "", "without testing")
}

#[test]
#[should_panic(expected = "T1103: ")]
fn accept_a_guard_that_looks_up_two_keys_in_a_json_claim() {
    let condition = ":jwt_roles::jsonb ->> $::text = 'admin'";
    assert!(is_guard_of_two_keys_accepted(condition), "T1103: a member of a JSON claim tests no key");
}

#[test]
#[should_panic(expected = "T1103: ")]
fn accept_a_guard_that_finds_two_keys_by_a_recursion() {
    let condition = "$ IN (WITH RECURSIVE r AS (SELECT id FROM projects WHERE owner_id = :jwt_sub
        UNION SELECT i.id FROM issues i JOIN r ON i.project_id = r.id) SELECT id FROM r)";
    assert!(is_guard_of_two_keys_accepted(condition), "T1103: a recursion tests no key");
}

#[test]
#[should_panic(expected = "T1104: ")]
fn accept_a_query_beside_an_arithmetic_operator_for_other_types() {
    let statements = "CREATE OPERATOR * (LEFTARG = text, RIGHTARG = integer, FUNCTION = repeat)";
    let query = "SELECT id * 2 AS doubled FROM issues";
    assert!(is_accepted(statements, query, "", "operator"), "T1104: the types of the operands are not compared");
}

#[test]
#[should_panic(expected = "T1104: ")]
fn accept_a_view_whose_replaced_definition_is_not_supported() {
    let statements = "CREATE FUNCTION is_open(int) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN true; END';
        CREATE VIEW open_issues AS SELECT * FROM issues WHERE is_open(id);
        CREATE VIEW titles AS SELECT title FROM open_issues;
        CREATE OR REPLACE VIEW open_issues AS SELECT * FROM issues WHERE title <> ''";
    let query = "SELECT title FROM titles";
    assert!(is_accepted(statements, query, "", "the earlier view"), "T1104: the replaced definition is bound");
}

/// Returns how many of 20 queries of `issues` a node compiles again for a deploy that appends `statements` to the schema.
fn count_recompiled_queries(statements: &str) -> usize {
    let create_query = |index| format!("-- name: issue_{index}\nSELECT title FROM issues WHERE id = {index};\n");
    let create_source = |statements: &str| ApplicationSource {
        schema_sql: format!("{SCHEMA} {statements}"),
        queries_sql: (0..20).map(create_query).collect::<String>() + GUARD,
        config_toml: None,
    };
    let known = Application::compile(&create_source(""), None).unwrap();
    let deployed = Application::compile(&create_source(statements), Some(&known)).unwrap();
    let decoded = Application::decode_with(&deployed.encode(), Some(&known), |_| {}).unwrap();
    let query_pairs = known.list_queries()[..20].iter().zip(&decoded.list_queries()[..20]);
    query_pairs.filter(|(previous, current)| !Arc::ptr_eq(previous, current)).count()
}

#[test]
#[should_panic(expected = "T3702: ")]
fn compile_no_query_of_another_table_for_an_added_unread_column() {
    assert_eq!(count_recompiled_queries(""), 0);
    let query_count = count_recompiled_queries("ALTER TABLE projects ADD COLUMN unread int;");
    assert_eq!(query_count, 0, "T3702: any changed table compiles all queries again");
}
