//! A query that is accepted beside an operator of `schema.sql` does not use that operator in PostgreSQL.

use livejoin_sql::{Application, ApplicationSource};

use crate::database::Database;

const SCHEMA: &str = "CREATE TYPE state AS ENUM ('open'); CREATE TABLE items (id int PRIMARY KEY);";

#[rustfmt::skip]
const TYPE_NAMES: [&str; 16] = [
    "text", "varchar", "bpchar", "uuid", "boolean", "smallint", "integer", "bigint", "numeric", "real", "double precision",
    "date", "timestamp", "timestamp with time zone", "state", "text[]",
];

fn is_accepted(statements: &str, query: &str) -> bool {
    let source = ApplicationSource {
        schema_sql: format!("{SCHEMA} {statements}"),
        queries_sql: format!("-- name: result\n{query}"),
        config_toml: None,
    };
    Application::compile(&source, None).is_ok()
}

/// Returns the comparisons with `symbol` that the binder accepts, among all pairs of typed and untyped operands.
fn list_comparisons(symbol: &str) -> Vec<String> {
    let typed_operands = TYPE_NAMES.iter().map(|name| format!("NULL::{name}"));
    let operands = Vec::from_iter(typed_operands.chain(["NULL".to_owned()]));
    let comparisons =
        operands.iter().flat_map(|left| operands.iter().map(move |right| format!("{left} {symbol} {right}")));
    comparisons.filter(|comparison| is_accepted("", &format!("SELECT {comparison} AS value"))).collect()
}

#[test]
fn accept_a_comparison_only_beside_an_operator_that_postgres_does_not_select() {
    let database = Database::start(SCHEMA);
    let mut client = database.server.connect();
    for symbol in ["=", "<"] {
        let all_comparisons_sql = format!("SELECT ARRAY[{}]", list_comparisons(symbol).join(", "));
        let mut accepted_pairs = Vec::new();
        for (left, right) in TYPE_NAMES.into_iter().flat_map(|left| TYPE_NAMES.map(|right| (left, right))) {
            let statements = format!(
                "CREATE FUNCTION fail({left}, {right}) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RAISE ''selected''; END';
                CREATE OPERATOR {symbol} (LEFTARG = {left}, RIGHTARG = {right}, FUNCTION = fail)"
            );
            if is_accepted(&statements, &format!("SELECT id FROM items WHERE id {symbol} :id")) {
                let result = client.batch_execute(&format!("BEGIN; {statements}; {all_comparisons_sql}; ROLLBACK"));
                assert!(result.is_ok(), "{left} {symbol} {right}: {result:?}");
                accepted_pairs.push((left, right));
            }
        }
        assert!(accepted_pairs.contains(&("uuid", "text")), "T1104: the types of the operands are not compared");
    }
}
