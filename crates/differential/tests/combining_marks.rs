//! Text for which ICU's comparison, which PostgreSQL's `<` uses, contradicts the sort keys.

use livejoin_differential::{Arguments, QueryCase, Scenario, run_scenario};
use livejoin_test_postgres::TestPostgres;

#[test]
#[should_panic(expected = "U10: a comparison follows ICU's sort keys")]
fn compare_a_contraction_around_a_combining_mark_as_postgres_does() {
    let sql = "SELECT a.id, b.id AS other_id FROM words a JOIN words b ON a.word < b.word".to_owned();
    let scenario = Scenario {
        schema_sql: "CREATE TABLE words (id integer PRIMARY KEY, word text COLLATE \"sv-x-icu\")".to_owned(),
        transactions: vec![vec![
            "INSERT INTO words VALUES (1, 'и\u{c3c}\u{306}'), (2, 'и😀\u{c3c}\u{306}')".to_owned(),
        ]],
        queries: vec![QueryCase { sql, views: vec![Arguments::new()], ..QueryCase::default() }],
        ..Scenario::default()
    };
    let report = run_scenario(&TestPostgres::start(), &scenario);
    assert!(report.failures.is_empty(), "U10: a comparison follows ICU's sort keys: {:?}", report.failures);
}

/// No sort key and no index can reproduce this order.
#[test]
fn find_a_cycle_in_the_comparison_of_postgres() {
    let sql = "SELECT a < b AND b < c AND c < a
        FROM (VALUES ('и\u{c3c}\u{306}' COLLATE \"sv-x-icu\", 'и😀' COLLATE \"sv-x-icu\", 'й')) words (a, b, c)";
    let server = TestPostgres::start();
    assert!(server.connect().query_one(sql, &[]).unwrap().get::<_, bool>(0));
}
