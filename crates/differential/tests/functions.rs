//! The names, types and collations of inlined calls, in the forms that generated functions do not cover.

use livejoin_differential::{Arguments, QueryCase, Scenario, run_scenario};
use livejoin_sql::Application;
use livejoin_test_postgres::TestPostgres;

const SCHEMA: &str = r#"
    CREATE TABLE users (id integer PRIMARY KEY, team_id integer, name varchar(5) COLLATE "sv-x-icu", rate numeric(6, 2), tags jsonb);
    CREATE FUNCTION pg_temp.list_teams(user_id integer) RETURNS TABLE (id integer) LANGUAGE sql STABLE
        AS 'SELECT team_id FROM users WHERE id = user_id';
    CREATE FUNCTION pg_temp.get_name(user_id integer) RETURNS text LANGUAGE sql STABLE
        AS 'SELECT name FROM users WHERE id = user_id';
    CREATE FUNCTION pg_temp.is_before(text, text) RETURNS boolean LANGUAGE sql IMMUTABLE AS 'SELECT $2 < ''B''';
    CREATE FUNCTION pg_temp.is_parsed_before(text) RETURNS boolean LANGUAGE sql IMMUTABLE RETURN $1 < 'B';
    CREATE FUNCTION pg_temp.append_suffix(suffix text) RETURNS SETOF users LANGUAGE sql STABLE
        AS 'SELECT id, team_id, name COLLATE "C" || suffix, rate * 1.075, tags FROM users';
    CREATE FUNCTION pg_temp.list_pairs(OUT integer, OUT text) RETURNS SETOF record LANGUAGE sql STABLE
        AS 'SELECT id, name FROM users';
    CREATE FUNCTION pg_temp.list_numbers(number integer) RETURNS SETOF integer LANGUAGE sql STABLE
        AS 'SELECT number FROM generate_series(1, number) number (value)';"#;

const ROWS: &str =
    r#"INSERT INTO users VALUES (1, 10, 'alice', 9.99, '[{"sku": "a"}, 1]'), (2, 20, 'Bob', 1.05, '[null]')"#;

fn create_scenario(statements: &[&str]) -> Scenario {
    let create_case =
        |sql: &&str| QueryCase { sql: (*sql).to_owned(), views: vec![Arguments::new()], ..Default::default() };
    Scenario {
        schema_sql: SCHEMA.to_owned(),
        transactions: vec![vec![ROWS.to_owned()]],
        queries: statements.iter().map(create_case).collect(),
        ..Scenario::default()
    }
}

#[test]
fn take_the_properties_of_a_call_from_its_signature() {
    let statements = [
        "WITH teams AS (SELECT pg_temp.list_teams(1) AS team_id)
         SELECT id FROM users WHERE team_id IN (SELECT team_id FROM teams)",
        "SELECT pg_temp.list_teams(1)",
        "SELECT * FROM pg_temp.list_pairs()",
        "SELECT id FROM users ORDER BY pg_temp.get_name(id) LIMIT 1",
        "SELECT pg_temp.is_before(name, 'a'), pg_temp.is_parsed_before(name) FROM users",
        "SELECT name, rate FROM pg_temp.append_suffix('') ORDER BY name || ''",
        "SELECT name < 'B' FROM pg_temp.append_suffix('') ORDER BY name COLLATE \"C\"",
        "SELECT name FROM pg_temp.append_suffix('   ')",
        "SELECT name FROM pg_temp.append_suffix('!')",
        "SELECT item ->> 'sku', item IS NULL AS is_null, to_jsonb(item) FROM users, jsonb_array_elements(tags) item",
        "SELECT team, team.id, count(team) FROM pg_temp.list_teams(1) team GROUP BY team",
        "SELECT * FROM pg_temp.list_numbers(3)",
    ];
    let report = run_scenario(&TestPostgres::start(), &create_scenario(&statements));
    report.assert_no_failures();
    assert_eq!((report.compared_query_count, report.error_result_count), (statements.len(), 1));
}

#[test]
fn refuse_a_call_whose_value_is_a_row_or_whose_order_depends_on_the_plan() {
    let schema = create_scenario(&[]).compile_schema();
    for (statement, expected) in [
        ("SELECT pg_temp.append_suffix('')", "returns rows; call it in FROM"),
        ("SELECT pg_temp.list_pairs()", "returns rows; call it in FROM"),
        ("SELECT id FROM pg_temp.append_suffix('') ORDER BY name", "add COLLATE"),
        (
            "SELECT (SELECT rank() OVER (ORDER BY s.name) FROM (SELECT name) s) FROM pg_temp.append_suffix('')",
            "add COLLATE",
        ),
    ] {
        let error = Application::compile_queries(schema.clone(), &format!("-- name: main\n{statement}")).unwrap_err();
        assert!(error.message.contains(expected), "{error}");
    }
}
