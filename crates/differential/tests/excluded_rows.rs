//! A row that one condition excludes never fails a view, whatever the join order and the order of the conditions.

use livejoin_differential::{Arguments, QueryCase, Scenario, run_scenario};
use livejoin_test_postgres::TestPostgres;

const SCHEMA: &str = "
    CREATE TABLE projects (id bigint PRIMARY KEY, team_id bigint NOT NULL, readers text[]);
    CREATE TABLE fields (id bigint PRIMARY KEY, team_id bigint NOT NULL, project_id bigint, name text, value text);
    CREATE TABLE members (user_id text, team_id bigint, PRIMARY KEY (user_id, team_id));
    CREATE TABLE sizes (id integer PRIMARY KEY);";

const ROWS: &str = "
    INSERT INTO projects VALUES (1, 1, '{ann}'), (2, 2, '{bob}');
    INSERT INTO members VALUES ('ann', 1), ('bob', 2);
    INSERT INTO sizes VALUES (5), (6);
    INSERT INTO fields VALUES (1, 1, 1, 'size', '5'), (2, 2, 2, 'size', '5'), (3, 1, 1, 'size', '2')";

/// Further tables, and a condition that restricts `f` to team 1.
const TENANT_CONDITIONS: &[(&str, &str)] = &[
    ("", "f.team_id = :jwt_team"),
    ("", "f.team_id::text = :jwt_team"),
    ("", "f.team_id IN (SELECT team_id FROM members WHERE user_id = :jwt_sub)"),
    ("", "f.team_id IN (SELECT team_id FROM members WHERE lower(user_id) = :jwt_sub)"),
    ("", "f.team_id = (SELECT team_id FROM members WHERE user_id = :jwt_sub)"),
    ("", "f.team_id = ANY(ARRAY(SELECT team_id FROM members WHERE user_id = :jwt_sub))"),
    ("", "EXISTS (SELECT FROM members m WHERE m.team_id = f.team_id AND m.user_id = :jwt_sub)"),
    (", projects p", "p.id = f.project_id AND p.team_id = :jwt_team"),
    (", projects p", "p.id = f.project_id AND p.team_id = :team"),
    (", projects p", "p.id = f.project_id AND :jwt_sub = ANY(p.readers)"),
    (", projects p, members m", "p.id = f.project_id AND m.team_id = p.team_id AND m.user_id = :jwt_sub"),
];

/// The same, through subqueries that can be evaluated only once `f` has a row.
const CORRELATED_CONDITIONS: &[(&str, &str)] = &[
    ("", "(f.team_id = 0 OR EXISTS (SELECT FROM members m WHERE m.team_id = f.team_id AND m.user_id = :jwt_sub))"),
    ("", "(SELECT user_id FROM members m WHERE m.team_id = f.team_id) = :jwt_sub"),
];

const SELECTORS: &[&str] = &["true", "f.id = :id", "f.name = :name"];

/// Each fails on a `value` that is not a number.
const STATEMENTS: &[&str] = &[
    "SELECT f.id FROM $fields f $tables WHERE f.value::int > 3 AND $conditions",
    "SELECT f.id FROM $fields f $tables WHERE $conditions AND f.value::int = 5",
    "SELECT f.id FROM $fields f $tables WHERE $conditions AND f.value::int > 3 ORDER BY f.id LIMIT 2",
    "SELECT f.id FROM $fields f $tables WHERE $conditions ORDER BY f.value::int LIMIT 2",
    "SELECT f.id FROM $fields f $tables WHERE $conditions AND f.value NOT LIKE :pattern",
    "SELECT f.id FROM $fields f $tables WHERE $conditions AND to_timestamp(f.value::int) < now()",
    "SELECT count(*) FROM $fields f $tables WHERE $conditions AND f.value::int > 3",
    "SELECT f.name, sum(f.id) FROM $fields f $tables WHERE $conditions AND f.value::int > 3 GROUP BY f.name",
    "SELECT f.id, sum(f.value::int) FROM $fields f $tables WHERE $conditions GROUP BY f.id",
    "SELECT f.project_id, count(*) FROM $fields f $tables WHERE $conditions AND f.value::int > 3 GROUP BY 1",
    "SELECT DISTINCT f.value::int FROM $fields f $tables WHERE $conditions",
    "SELECT DISTINCT ON (f.name) f.id FROM $fields f $tables WHERE $conditions AND f.value::int > 3 ORDER BY f.name, 1",
    "SELECT f.id, count(*) OVER () FROM $fields f $tables WHERE $conditions AND f.value::int > 3 ORDER BY 1 LIMIT 2",
    "SELECT f.id FROM sizes s, $fields f $tables WHERE s.id = f.value::int AND $conditions",
    "SELECT f.id FROM sizes s, $fields f $tables WHERE s.id > f.value::int AND $conditions",
    "SELECT f.id, s.id AS size FROM $fields f LEFT JOIN sizes s ON s.id = f.value::int $tables WHERE $conditions",
    "SELECT f.id FROM $fields f $tables WHERE f.value::int IN (SELECT id FROM sizes) AND $conditions",
    "SELECT f.id FROM $fields f $tables WHERE f.value::int NOT IN (SELECT id FROM sizes) AND $conditions",
    "SELECT f.id FROM $fields f $tables WHERE f.value::int < (SELECT max(id) FROM sizes) AND $conditions",
    "SELECT f.id FROM $fields f $tables WHERE f.id IN (SELECT id FROM $fields g WHERE value::int > 3) AND $conditions",
    "SELECT f.id FROM $fields f $tables
     WHERE EXISTS (SELECT FROM $fields g WHERE g.id = f.id AND g.name = :name AND g.value::int > 3) AND $conditions",
    "SELECT s.id FROM sizes s WHERE EXISTS (SELECT FROM $fields f $tables WHERE f.value::int = s.id AND $conditions)",
    "SELECT s.id FROM sizes s WHERE s.id IN (SELECT f.value::int FROM $fields f $tables WHERE $conditions)",
    "WITH own AS MATERIALIZED (SELECT f.* FROM $fields f $tables WHERE $conditions)
     SELECT id FROM own WHERE value::int > 3",
    "SELECT f.id FROM (SELECT *, value::int AS number FROM $fields g) f $tables WHERE number > 3 AND $conditions",
];

fn create_arguments(id: &str) -> Arguments {
    [("id", id), ("name", "size"), ("pattern", "sec\\"), ("jwt_sub", "ann"), ("jwt_team", "1"), ("team", "1")]
        .map(|(name, value)| (name.to_owned(), Some(value.to_owned())))
        .into()
}

/// PostgreSQL reads only the fields of team 1, so that its result does not depend on its plan.
fn check_statements(statements: &[&str], tenant_conditions: &[(&str, &str)], transactions: &[&str]) {
    let mut queries = Vec::new();
    for statement in statements {
        for (tables, condition) in tenant_conditions {
            for selector in SELECTORS {
                let conditions = format!("{selector} AND {condition}");
                let sql = statement.replace("$tables", tables).replace("$conditions", &conditions);
                queries.push(QueryCase {
                    sql: sql.replace("$fields", "fields"),
                    oracle_sql: Some(sql.replace("$fields", "(SELECT * FROM fields WHERE team_id = 1 OFFSET 0)")),
                    views: vec![create_arguments("1"), create_arguments("2")],
                    ..QueryCase::default()
                });
            }
        }
    }
    let transactions = transactions.iter().map(|statement| vec![statement.to_string()]).collect();
    let scenario = Scenario { schema_sql: SCHEMA.to_owned(), transactions, queries, ..Scenario::default() };
    let report = run_scenario(&TestPostgres::start(), &scenario);
    report.assert_no_failures();
    assert_eq!(report.compared_query_count, scenario.queries.len());
}

#[test]
fn ignore_an_invalid_value_of_another_tenant() {
    let transactions = [
        ROWS,
        "UPDATE fields SET value = 'secret' WHERE id = 2",
        "UPDATE fields SET value = '6' WHERE id = 3",
        "UPDATE fields SET value = '1' WHERE id = 1",
        "UPDATE fields SET value = 'secret', team_id = 2, project_id = 2 WHERE id = 3",
    ];
    check_statements(STATEMENTS, &[TENANT_CONDITIONS, CORRELATED_CONDITIONS].concat(), &transactions);
    let union = "SELECT f.id
        FROM (SELECT * FROM $fields g WHERE value::int > 3 UNION ALL SELECT * FROM $fields g WHERE value = '2') f $tables
        WHERE $conditions";
    check_statements(&[union], &[TENANT_CONDITIONS, CORRELATED_CONDITIONS].concat(), &transactions);
    let union = "SELECT f.id, f.number, f.half FROM (
          SELECT id, team_id, project_id, name, value::int AS number, id AS half FROM $fields g
          UNION ALL SELECT id, team_id, project_id, name, id, value::int / 2 FROM $fields g
          UNION ALL SELECT 9, 1, 1, 'size', 7, 8
        ) f $tables WHERE $conditions";
    check_statements(&[union], &[TENANT_CONDITIONS, CORRELATED_CONDITIONS].concat(), &transactions);
}

#[test]
fn ignore_an_invalid_value_that_a_nested_condition_excludes() {
    let transactions =
        [ROWS, "UPDATE fields SET value = 'secret' WHERE id = 2", "UPDATE fields SET project_id = NULL WHERE id = 2"];
    let statements = [
        "SELECT f.id FROM $fields f $tables WHERE (f.value::int > 3 AND $conditions) OR f.name = 'public'",
        "SELECT f.id FROM $fields f $tables WHERE f.value::int > 3 AND $conditions OR f.value::int < 0 AND $conditions",
        "SELECT f.id FROM $fields f $tables WHERE NOT (f.value::int <= 3 OR NOT ($conditions))",
        "SELECT count(*) FILTER (WHERE f.value::int > 3 AND $conditions) FROM $fields f $tables",
        "SELECT f.id FROM $fields f $tables WHERE CASE WHEN f.value::int > 3 AND $conditions THEN true END",
    ];
    check_statements(&statements, &[TENANT_CONDITIONS, CORRELATED_CONDITIONS].concat(), &transactions);
    let statements = [
        "SELECT f.id FROM $fields f $tables WHERE (f.value::int > 3 AND $conditions) IS TRUE",
        "SELECT f.id FROM $fields f $tables WHERE f.value::int IN (SELECT id FROM sizes) AND $conditions OR f.id = 0",
    ];
    check_statements(&statements, &TENANT_CONDITIONS[..3], &transactions);
}

#[test]
fn fail_on_an_invalid_value_that_no_condition_excludes() {
    check_statements(&STATEMENTS[..2], TENANT_CONDITIONS, &[ROWS, "UPDATE fields SET value = 'large' WHERE id = 1"]);
}

#[test]
fn ignore_an_invalid_value_that_a_later_fallible_subquery_excludes() {
    let statements = [
        "SELECT f.id FROM $fields f WHERE f.value::int IN (SELECT id FROM sizes) AND $conditions OR f.id = 0",
        "SELECT f.id FROM $fields f WHERE (SELECT id FROM sizes WHERE id = f.value::int) = 5 AND $conditions OR f.id = 0",
        "SELECT f.id FROM $fields f WHERE NOT (f.value::int NOT IN (SELECT id FROM sizes) OR NOT ($conditions))",
    ];
    let conditions = [
        ("", "f.team_id = (SELECT team_id FROM members WHERE user_id = :jwt_sub)"),
        ("", "(SELECT user_id FROM members m WHERE m.team_id = f.team_id) = :jwt_sub"),
        ("", "EXISTS (SELECT FROM members m WHERE m.team_id + 0 = f.team_id AND m.user_id = :jwt_sub)"),
    ];
    check_statements(&statements, &conditions, &[ROWS, "UPDATE fields SET value = 'secret' WHERE id = 2"]);
}

#[test]
fn fail_in_a_nested_subquery_that_no_operand_excludes() {
    let statement =
        "SELECT f.id FROM $fields f WHERE 1 / (f.id - 1) IN (SELECT id FROM sizes) AND $conditions OR f.id = 0";
    let condition = ("", "f.team_id = (SELECT team_id FROM members WHERE user_id = :jwt_sub)");
    check_statements(&[statement], &[condition], &[ROWS]);
}

#[test]
fn ignore_an_invalid_value_between_two_fallible_subqueries_with_claims() {
    let statement = "SELECT f.id FROM $fields f
        WHERE f.value::int IN (SELECT team_id FROM members WHERE user_id = :jwt_sub) AND $conditions OR f.id = 0";
    let condition = ("", "EXISTS (SELECT FROM members m WHERE m.team_id + 0 = f.team_id AND m.user_id = :jwt_sub)");
    let transactions = [ROWS, "UPDATE fields SET value = 'secret' WHERE id = 2"];
    check_statements(&[statement], &[condition], &transactions);
}

#[test]
fn ignore_an_error_in_a_row_beyond_the_limit() {
    let template = "SELECT id FROM fields WHERE id = 1 UNION ALL SELECT 10 / $divisor FROM fields LIMIT 1";
    let query = QueryCase {
        sql: template.replace("$divisor", "(id - 3)"),
        infallible_sql: Some(template.replace("$divisor", "nullif(id - 3, 0)")),
        views: vec![Arguments::new()],
        ..QueryCase::default()
    };
    let transactions = vec![vec![ROWS.to_owned()]];
    let scenario =
        Scenario { schema_sql: SCHEMA.to_owned(), transactions, queries: vec![query], ..Scenario::default() };
    let report = run_scenario(&TestPostgres::start(), &scenario);
    report.assert_no_failures();
    assert_eq!(report.compared_query_count, 1);
}

/// No condition can exclude field 2 before it fails, so these queries have no result that a view could show.
#[test]
fn find_no_postgres_plan_that_ignores_a_failed_tenant_condition() {
    let statements = [
        "SELECT f.id FROM fields f JOIN projects p ON p.id = f.value::int WHERE p.team_id = :team",
        "SELECT id FROM (SELECT * FROM fields ORDER BY value::int, id LIMIT 2) f WHERE team_id = :team",
        "SELECT n FROM (SELECT team_id, rank() OVER (ORDER BY value::int) AS n FROM fields) f WHERE team_id = :team",
    ];
    let rows_sql = format!("{ROWS}; UPDATE fields SET value = 'secret' WHERE id = 2");
    let postgres = TestPostgres::start();
    let mut client = postgres.connect();
    client.batch_execute(&format!("{SCHEMA}; {rows_sql}")).unwrap();
    let settings = ["hashjoin", "mergejoin", "nestloop", "seqscan", "indexscan", "sort"];
    for mask in 0..1 << settings.len() {
        for (index, setting) in settings.iter().enumerate() {
            client.batch_execute(&format!("SET enable_{setting} = {}", mask >> index & 1)).unwrap();
        }
        for statement in statements {
            let error = client.batch_execute(&statement.replace(":team", "1")).unwrap_err();
            assert_eq!(error.code().unwrap().code(), "22P02", "{statement}");
        }
    }
}
