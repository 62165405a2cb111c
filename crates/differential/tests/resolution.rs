//! Types of parameters and operands, names and literals that generated queries do not cover.

use std::sync::LazyLock;

use livejoin_differential::{Arguments, QueryCase, Scenario, run_scenario};
use livejoin_test_postgres::TestPostgres;

static SERVER: LazyLock<TestPostgres> = LazyLock::new(TestPostgres::start);

const SCHEMA: &str = r#"
    CREATE TYPE "Level" AS ENUM ('low');
    CREATE TABLE issues (
        id integer PRIMARY KEY, created_at timestamptz, due_on date, weight real, cost numeric, level "Level",
        u integer, a integer
    );"#;

const ROWS: &str = "INSERT INTO issues VALUES (3, '2024-05-01 12:00Z', '2024-06-01', 0.1, 10, 'low', 1, 6)";

/// `value` is that of the parameter `:value`.
fn check_statements(schema_sql: &str, value: &str, statements: &[impl ToString]) {
    let views = vec![Arguments::from([("value".to_owned(), Some(value.to_owned()))])];
    let queries =
        statements.iter().map(|sql| QueryCase { sql: sql.to_string(), views: views.clone(), ..QueryCase::default() });
    let scenario = Scenario {
        schema_sql: schema_sql.to_owned(),
        transactions: vec![vec![ROWS.to_owned()]],
        queries: queries.collect(),
        ..Scenario::default()
    };
    let report = run_scenario(&SERVER, &scenario);
    report.assert_no_failures();
    assert_eq!(report.compared_query_count, statements.len());
}

fn check_expressions(expressions: &[&str]) {
    check_statements(SCHEMA, "", &Vec::from_iter(expressions.iter().map(|it| format!("SELECT {it} FROM issues"))));
}

#[test]
fn infer_parameter_types_in_the_clause_order_of_postgres() {
    let statements = [
        "SELECT created_at >= :value::timestamptz FROM issues WHERE due_on >= :value::date",
        "SELECT :value - created_at FROM issues WHERE created_at::date <= :value",
        "SELECT count(*) FILTER (WHERE created_at >= :value) FROM issues WHERE due_on >= :value",
        "SELECT bool_or(created_at >= :value::timestamptz) FILTER (WHERE due_on >= :value::date) FROM issues",
        "SELECT bool_or(created_at >= :value) FILTER (WHERE due_on >= :value) OVER () FROM issues",
        "SELECT array_agg(id ORDER BY due_on >= :value) FILTER (WHERE created_at >= :value) FROM issues",
        "SELECT a.created_at >= :value FROM issues a JOIN issues b ON b.due_on >= :value",
        "SELECT id FROM issues GROUP BY id HAVING created_at >= :value ORDER BY due_on >= :value",
        "SELECT DISTINCT ON (due_on >= :value) id FROM issues GROUP BY id, created_at >= :value",
        "SELECT count(*) OVER (PARTITION BY due_on >= :value) FROM issues WHERE created_at >= :value",
        "SELECT count(*) OVER (ORDER BY due_on >= :value), created_at >= :value FROM issues",
        "WITH recent AS (SELECT id FROM issues WHERE created_at >= :value)
         SELECT due_on >= :value FROM issues WHERE id IN (SELECT id FROM recent)",
        "SELECT id FROM issues WHERE (due_on >= :value) IN (SELECT created_at >= :value FROM issues)",
        "SELECT (due_on >= :value) = ALL (SELECT created_at >= :value FROM issues) FROM issues",
    ];
    check_statements(SCHEMA, "2024-05-01T18:00:00Z", &statements);
    let statements = [
        "SELECT cost * :value AS total, id / :value AS share FROM issues WHERE id > :value",
        "SELECT id FROM issues LIMIT :value OFFSET :value::smallint - 2",
        "SELECT to_json(:value)::text FROM issues WHERE id > :value",
    ];
    check_statements(SCHEMA, "2", &statements);
}

#[test]
fn compare_each_column_of_an_in_list_separately() {
    check_expressions(&[
        "'2024-06-01 09:00' IN (due_on, created_at)",
        "'2024-06-01 09:00' NOT IN (due_on, created_at)",
        "id NOT IN (a, 1, NULL)",
        "id IN (a::bigint, 3, 3000000000)",
        "cost IN (id, 10.0, 2)",
        "weight IN (0.1, 0.2, weight + 1::real)",
        "created_at IN (due_on, '2024-05-01 12:00Z', '2024-05-02')",
        "level IN ('low', NULL, level)",
        "weight IN (0.1, cost)",
        "weight IN (0.1, 0.2, cost)",
        "weight IN (0.1, (SELECT max(cost) FROM issues))",
        "weight IN (0.1, (SELECT cost))",
        "(SELECT other.weight IN (0.1, issues.cost) FROM issues other)",
        "max(weight) IN (0.1, max(cost))",
        "max(weight) IN (0.1, count(*))",
        "weight IN (0.1, max(cost) OVER ())",
    ]);
}

#[test]
fn name_unaliased_columns_as_postgres_does() {
    check_expressions(&[
        "1::dec",
        "1::float(10)",
        "1::float(30)",
        "'a'::char varying(3)",
        "CAST('{1}' AS integer ARRAY)",
        "'2024-01-01'::timestamp(3) without time zone",
        "'low'::\"Level\"",
        "(SELECT * FROM (SELECT 1 AS one) s)",
        "(SELECT s.* FROM (SELECT 1 AS one) s)::text",
    ]);
}

#[test]
fn apply_the_length_of_an_array_element_type() {
    check_expressions(&["'{abcdefg}'::varchar(5)[]", "ARRAY[created_at::text]::varchar(5)[]"]);
    check_statements(SCHEMA, "{abcdefg}", &["SELECT :value::varchar(5)[]"]);
}

#[test]
fn read_unicode_escapes_in_identifiers() {
    check_expressions(&[r#"u&"a""#, r#"U&"\0061""#, r#"u & "a""#, r#"id AS U&"d\0061t'\+000061""#]);
}

#[test]
fn truncate_names_to_63_bytes() {
    let name = "n".repeat(62);
    let schema_sql = format!("{SCHEMA} CREATE TABLE notes ({name}_column integer PRIMARY KEY);");
    let statements = [
        format!("SELECT id AS {name}abc FROM issues"),
        format!("SELECT id AS \"{name}é\" FROM issues"),
        format!("SELECT {name}_first.id FROM issues {name}_second"),
        format!("SELECT {name}_other FROM notes"),
        "SELECT * FROM notes".to_owned(),
    ];
    check_statements(&schema_sql, "", &statements);
}

#[test]
fn discard_fractional_days_after_the_time_of_an_interval() {
    check_expressions(&[
        "'01:00:00 1.5 days'::interval",
        "'1.5 days 01:00:00'::interval",
        "'1.5 weeks -01:00 1.25 days 1.55 mons'::interval",
    ]);
}

#[test]
fn fail_on_a_trailing_escape_after_wildcards() {
    check_expressions(&[
        r"id::text LIKE '%_\'",
        r"cost::text LIKE '%_\'",
        r"id::text LIKE '%__\'",
        r"id::text LIKE '_%\'",
    ]);
}

#[test]
fn treat_the_private_key_of_the_json_library_as_any_other() {
    let key = "$serde_json::private::RawValue";
    check_expressions(&[
        &format!(r#"'{{"x": {{"{key}_longer": 1, "{key}": "[2]"}}}}'::jsonb -> 'x'"#),
        &format!(r#"' [ 1 , {{ "{key}" : "," }} ] '::json -> 1 ->> '{key}'"#),
        &format!("json_build_array(json_build_object('{key}', id)) ->> 0"),
    ]);
}

#[test]
fn treat_consecutive_subscripts_of_an_array_as_dimensions() {
    check_expressions(&["(ARRAY['[5]'::jsonb])[1][0]", "((ARRAY['[5]'::jsonb])[1])[0]", "(ARRAY[id])[1][1]"]);
}

#[test]
fn accept_names_and_operators_that_the_parser_reads_as_other_dialects_do() {
    let statements = [
        "SELECT top - 1 FROM (SELECT id top FROM issues) s",
        "SELECT semi.id FROM issues semi JOIN issues anti ON anti.id <>-3",
    ];
    check_statements(SCHEMA, "", &statements);
}
