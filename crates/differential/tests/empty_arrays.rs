//! `x = ANY(array)` and `x <> ALL(array)` are not NULL for a NULL `x` if the array is empty. PostgreSQL's planner assumes
//! that they are, in two places that concern outer joins.
//!
//! Each query has a `{fence}`, or `{open}` and `{close}`, which change no meaning and keep PostgreSQL from that assumption.
//! livejoin must give the fenced query's result also without them.

use livejoin_differential::{Arguments, QueryCase, Scenario, run_scenario};
use livejoin_test_postgres::TestPostgres;

const SCHEMA: &str = "CREATE TABLE items (id integer PRIMARY KEY, parent_id integer, ids integer[])";

const TRANSACTIONS: [&str; 3] = [
    "INSERT INTO items VALUES (1, NULL, '{}'), (2, 1, '{}'), (3, 9, '{1}')",
    "INSERT INTO items VALUES (9, 8, '{}')",
    "DELETE FROM items WHERE id = 1",
];

const TESTS: [&str; 4] = ["# = ANY($)", "# <> ALL($)", "NOT (# <> ALL($))", "NOT (# = ANY($))"];
const ARRAYS: [&str; 2] = ["'{}'::integer[]", ":ids::integer[]"];
const SUBQUERY: &str =
    "items i LEFT JOIN (SELECT id, ({test})::integer AS flag FROM items p{fence}) p ON p.id = i.parent_id";
const QUERIES: [&str; 5] = [
    "SELECT i.id, p.flag FROM {subquery}",
    "SELECT i.id FROM {subquery} JOIN items o ON o.id = p.flag + 2",
    "SELECT i.id, count(p.flag) FROM {subquery} GROUP BY i.id",
    "SELECT i.id FROM items i LEFT JOIN items p ON p.id = i.parent_id WHERE {open}{test}{close}",
    "SELECT i.id FROM items i LEFT JOIN items p ON p.id = i.parent_id WHERE ({open}{test}{close})::integer = 0",
];

#[test]
fn give_a_row_of_nulls_the_result_that_postgres_gives_without_its_assumption() {
    let mut queries = Vec::new();
    for (test, array) in TESTS.iter().flat_map(|test| ARRAYS.map(|array| (test, array))) {
        for query in QUERIES {
            let test = test.replace('#', "p.id").replace('$', array);
            let template = query.replace("{subquery}", SUBQUERY).replace("{test}", &test);
            let fill_template = |[fence, open, close]: [&str; 3]| {
                template.replace("{fence}", fence).replace("{open}", open).replace("{close}", close)
            };
            queries.push(QueryCase {
                sql: fill_template(["", "", ""]),
                oracle_sql: Some(fill_template([" OFFSET 0", "coalesce(", ", NULL)"])),
                views: vec![Arguments::from([("ids".to_owned(), Some("{}".to_owned()))])],
                ..QueryCase::default()
            });
        }
    }
    let transactions = TRANSACTIONS.iter().map(|sql| vec![sql.to_string()]).collect();
    let scenario = Scenario { schema_sql: SCHEMA.to_owned(), transactions, queries, ..Scenario::default() };
    let report = run_scenario(&TestPostgres::start(), &scenario);
    report.assert_no_failures();
    assert_eq!(report.compared_query_count, scenario.queries.len());
}
