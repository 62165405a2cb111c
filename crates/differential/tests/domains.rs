//! The type modifier of a domain, which PostgreSQL applies to the input of an array of that domain.

use livejoin_differential::{QueryCase, Scenario, run_scenario};
use livejoin_test_postgres::TestPostgres;

fn check_conditions(server: &TestPostgres, conditions: &[&str]) {
    let create_case = |condition: &&str| QueryCase {
        sql: format!("SELECT id FROM (SELECT *, prices::numeric[] AS base FROM items) i WHERE {condition}"),
        views: vec![Default::default()],
        ..QueryCase::default()
    };
    let scenario = Scenario {
        schema_sql: "CREATE DOMAIN price AS numeric(4, 1); CREATE DOMAIN price_list AS numeric(4, 1)[];
            CREATE TABLE items (id integer PRIMARY KEY, prices price[], costs numeric(4, 1)[], list price_list);"
            .to_owned(),
        transactions: vec![vec!["INSERT INTO items VALUES (1, '{1.3}', '{1.3}', '{1.3}')".to_owned()]],
        queries: conditions.iter().map(create_case).collect(),
        ..Scenario::default()
    };
    let report = run_scenario(server, &scenario);
    report.assert_no_failures();
    assert_eq!(report.compared_query_count, conditions.len());
}

#[test]
fn round_a_value_that_is_compared_with_an_array_of_a_domain() {
    let conditions = [
        "prices = '{1.25}'",
        "'{1.25}' <> i.prices OR id = 2",
        "prices @> '{1.25}'",
        "prices && '{1.25, 2}'",
        "prices IS NOT DISTINCT FROM '{1.25}'",
        "prices IN ('{1.25}', '{2}')",
        "prices BETWEEN '{1.34}' AND '{2}'",
        "prices = NULL",
        "coalesce(prices, '{}') = '{1.3}'",
        "coalesce(prices, prices)::numeric[] = '{1.25}'::numeric[]",
        "id IN (SELECT id FROM (SELECT id, prices::numeric(4, 1)[] AS a FROM items) s WHERE a = '{1.25}'::numeric[])",
        "prices::numeric[] = '{1.25}'::numeric[]",
        "base = '{1.25}'::numeric[]",
        "1.25 = ANY(prices)",
        "costs = '{1.25}'::numeric[]",
        "list = '{1.25}'::numeric[]",
    ];
    check_conditions(&TestPostgres::start(), &conditions);
}
