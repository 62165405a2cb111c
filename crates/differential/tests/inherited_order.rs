//! Queries without `ORDER BY` whose order PostgreSQL takes from a subquery, a `WITH` query or the branches of a union.

use livejoin_differential::{Arguments, QueryCase, Scenario, run_scenario};
use livejoin_test_postgres::TestPostgres;

const SCHEMA: &str = "CREATE TABLE projects (id integer PRIMARY KEY, name text);
    CREATE TABLE issues (id integer PRIMARY KEY, project_id integer, title text, rank integer);";

const TRANSACTIONS: [&str; 3] = [
    "INSERT INTO projects VALUES (1, 'y'), (2, 'x');
     INSERT INTO issues VALUES (1, 1, 'c', 4), (2, 2, 'a', 3), (3, 1, 'd', 1), (4, 2, 'b', 2), (5, 1, 'f', NULL)",
    "INSERT INTO issues VALUES (6, 1, '0', 9), (7, 2, 'e', 0)",
    "UPDATE issues SET title = 'z' WHERE id = 2; DELETE FROM issues WHERE id = 6",
];

const QUERIES: &[&str] = &[
    "WITH s AS (SELECT title FROM issues ORDER BY title) SELECT * FROM s LIMIT 2",
    "WITH s AS MATERIALIZED (SELECT title FROM issues ORDER BY rank DESC) SELECT * FROM s OFFSET 1 LIMIT 3",
    "SELECT upper(title) FROM (SELECT * FROM issues ORDER BY rank LIMIT 4) s WHERE id <> 3",
    "SELECT id FROM (SELECT * FROM (SELECT id FROM issues ORDER BY title DESC) a WHERE id > 1 LIMIT 4) b LIMIT 3",
    "WITH a AS (SELECT * FROM issues ORDER BY rank), b AS (SELECT title FROM a) SELECT string_agg(title, ',') FROM b",
    "SELECT ARRAY(SELECT id FROM (SELECT id FROM issues ORDER BY title) s)",
    "SELECT (SELECT title FROM (SELECT title FROM issues ORDER BY rank) s LIMIT 1)",
    "SELECT id, (SELECT name FROM projects p WHERE p.id = project_id) FROM (SELECT * FROM issues ORDER BY title) s",
    "SELECT s.title, p.name FROM (SELECT * FROM issues ORDER BY title LIMIT 4) s LEFT JOIN projects p ON p.id = project_id",
    "SELECT s.title FROM projects p JOIN (SELECT * FROM issues ORDER BY title) s ON p.id = project_id WHERE p.id = 1",
    "SELECT p.name, s.title FROM (SELECT * FROM projects ORDER BY name) p,
         LATERAL (SELECT title FROM issues WHERE project_id = p.id ORDER BY rank LIMIT 2) s",
    "SELECT p.id, s.title FROM projects p
         LEFT JOIN LATERAL (SELECT title FROM issues WHERE project_id = p.id ORDER BY title DESC LIMIT 2) s ON true",
    "SELECT p.id, json_agg(s.title)::text FROM projects p,
         LATERAL (SELECT title FROM issues WHERE project_id = p.id ORDER BY rank LIMIT 3) s GROUP BY p.id",
    "SELECT p.id, array_agg(i.title ORDER BY p.name, i.title) FROM projects p JOIN issues i ON i.project_id = p.id
         GROUP BY p.id ORDER BY p.id",
    "SELECT p.id, array_agg(i.title ORDER BY p.name, i.title) FROM issues i JOIN projects p ON i.project_id = p.id
         WHERE i.id = 3 GROUP BY p.id ORDER BY p.id",
    "SELECT p.id, array_agg(s.title) FROM (SELECT * FROM projects ORDER BY name) p
         LEFT JOIN LATERAL (SELECT title FROM issues WHERE project_id = p.id ORDER BY rank) s ON true GROUP BY p.id ORDER BY 1",
    "SELECT DISTINCT project_id FROM (SELECT project_id FROM issues ORDER BY project_id) s LIMIT 1",
    "(SELECT title FROM issues ORDER BY rank LIMIT 2) UNION ALL (SELECT name FROM projects ORDER BY id DESC)",
    "SELECT title FROM issues WHERE id = 6 UNION ALL SELECT 'none' UNION ALL SELECT 'later' LIMIT 1",
    "SELECT 'issues' AS kind, count(*) FROM issues UNION ALL SELECT 'all projects', count(*) FROM projects",
    "SELECT string_agg(label, ',') FROM (VALUES ('z'), ('a'), ('m'), ('b')) v (label)",
    "SELECT label, (SELECT count(*) FROM issues WHERE title < label) FROM (VALUES ('z'), ('a'), ('m')) v (label)",
    "SELECT title, row_number() OVER (PARTITION BY project_id ORDER BY rank DESC) FROM issues LIMIT 4",
    "SELECT title, row_number() OVER (), lag(title) OVER (), count(*) OVER () FROM (SELECT * FROM issues ORDER BY title) s",
    "SELECT title, string_agg(title, ',') OVER () FROM (SELECT * FROM issues ORDER BY rank) s LIMIT 2",
    "SELECT json_agg(title)::text FROM (SELECT title, rank() OVER (ORDER BY rank) AS n FROM issues) s WHERE n <= 3",
    "SELECT DISTINCT ON (project_id) project_id FROM issues",
    "WITH RECURSIVE chain AS (SELECT * FROM issues WHERE id = 1 UNION SELECT i.* FROM chain JOIN issues i ON i.id = chain.rank)
         SELECT string_agg(title, '/') FROM chain",
    "WITH RECURSIVE days (day) AS (VALUES (date '2024-02-27') UNION ALL SELECT day + 1 FROM days WHERE day < '2024-03-02')
         SELECT * FROM days LIMIT 4",
];

#[test]
fn keep_the_order_that_postgres_keeps() {
    let create_case = |sql: &&str| QueryCase {
        sql: sql.to_string(),
        views: vec![Arguments::new()],
        expects_inherited_order: true,
        ..QueryCase::default()
    };
    let scenario = Scenario {
        schema_sql: SCHEMA.to_owned(),
        transactions: TRANSACTIONS.iter().map(|sql| vec![sql.to_string()]).collect(),
        queries: QUERIES.iter().map(create_case).collect(),
        ..Scenario::default()
    };
    let report = run_scenario(&TestPostgres::start(), &scenario);
    report.assert_no_failures();
    assert_eq!(report.compared_query_count, QUERIES.len());
}
