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
        "prices::numeric[] = '{1.25}'",
        "base = '{1.25}'",
        "1.25 = ANY(prices)",
        "costs = '{1.25}'",
        "list = '{1.25}'",
    ];
    check_conditions(&TestPostgres::start(), &conditions);
}

#[test]
#[should_panic(expected = "N915: a value that is compared with an expression of a domain array is not rounded")]
fn round_a_value_that_is_compared_with_an_expression_of_a_domain_array() {
    check_conditions(&TestPostgres::start(), &["coalesce(prices, prices) = '{1.3}'"]);
    let conditions = ["coalesce(prices, prices) = '{1.25}'"];
    let outcome = std::panic::catch_unwind(|| check_conditions(&TestPostgres::start(), &conditions));
    assert!(outcome.is_ok(), "N915: a value that is compared with an expression of a domain array is not rounded");
}

#[test]
#[should_panic(expected = "N1013: a value that is compared with a cast of a domain array is rounded")]
fn round_no_value_that_is_compared_with_a_cast_to_the_base_type() {
    let build_condition = |value| {
        format!("id IN (SELECT id FROM (SELECT id, prices::numeric(4, 1)[] AS a FROM items) s WHERE a = '{{{value}}}')")
    };
    check_conditions(&TestPostgres::start(), &[&build_condition("1.3")]);
    let outcome = std::panic::catch_unwind(|| check_conditions(&TestPostgres::start(), &[&build_condition("1.25")]));
    assert!(outcome.is_ok(), "N1013: a value that is compared with a cast of a domain array is rounded");
}
