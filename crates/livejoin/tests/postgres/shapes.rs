//! Generated filters and orders, on tables with policies, against PostgreSQL under `SET ROLE`.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::database::{Database, try_connect};
use crate::definitions::{SCHEMA_SQL, commit_mutation, query_postgres, query_with_params, start_cluster};

const FIELDS: [(&str, &str); 6] = [
    ("room", "p.room_id"),
    ("author", "p.person_id"),
    ("body", "p.body"),
    ("is_draft", "p.is_draft"),
    ("topic", "r.topic"),
    ("reply_count", "(SELECT count(*) FROM posts other WHERE other.room_id = p.room_id AND other.id > p.id)"),
];
const PREDICATE: &str = "EXISTS (SELECT FROM seats s WHERE s.team_id = r.team_id AND s.person_id = :value)";
const REPLY_PREDICATE: &str =
    "EXISTS (SELECT FROM posts reply WHERE reply.room_id = r.id AND reply.person_id = :value)";
const STATEMENT: &str = "SELECT p.id, r.topic FROM posts p JOIN rooms r ON r.id = p.room_id
    WHERE r.team_id = :team_id AND :filter ORDER BY :order, p.id LIMIT 5";

fn generate_value(random: &mut StdRng, field: &str) -> (Value, String) {
    let number = random.random_range(0..8);
    match field {
        _ if number == 7 => (Value::Null, "NULL".to_owned()),
        "is_draft" => (json!(number < 2), (number < 2).to_string()),
        "body" => (json!(format!("body {number}%")), format!("'body {number}%'")),
        "topic" => (json!(number.to_string()), format!("'{number}'")),
        _ => (json!(number), number.to_string()),
    }
}

/// Returns a filter, and the same condition in SQL.
fn generate_filter(random: &mut StdRng, depth: u32) -> (Value, String) {
    let (field, operand) = *FIELDS.choose(random).unwrap();
    let (value, literal) = generate_value(random, field);
    match random.random_range(0..if depth == 0 { 7 } else { 14 }) {
        0 if depth > 1 => (json!({"replier": 1}), REPLY_PREDICATE.replace(":value", "1")),
        0 => (json!({"member": 2}), PREDICATE.replace(":value", "2")),
        1 => (json!({field: {"is_null": depth == 1}}), format!("({operand} IS NULL) = {}", depth == 1)),
        2 => {
            let (other_value, other_literal) = generate_value(random, field);
            (json!({field: {"in": [value, other_value]}}), format!("{operand} IN ({literal}, {other_literal})"))
        }
        3 => (json!({"body": {"ilike": "BODY _1%"}}), "p.body ILIKE 'BODY _1%'".to_owned()),
        4..7 => {
            let operations =
                [("eq", "="), ("eq", "="), ("ne", "<>"), ("lt", "<"), ("lte", "<="), ("gt", ">"), ("gte", ">=")];
            let (name, operator) = *operations.choose(random).unwrap();
            (json!({field: {name: value}}), format!("{operand} {operator} {literal}"))
        }
        7 | 8 => {
            let (filter, sql) = generate_filter(random, depth - 1);
            (json!({"not": filter}), format!("NOT ({sql})"))
        }
        choice => {
            let (connective, identity) = if choice < 12 { ("or", "false") } else { ("and", "true") };
            let operands = Vec::from_iter((0..random.random_range(0..4)).map(|_| generate_filter(random, depth - 1)));
            let sql =
                operands.iter().fold(identity.to_owned(), |sql, (_, other)| format!("{sql} {connective} ({other})"));
            (json!({connective: Vec::from_iter(operands.into_iter().map(|(filter, _)| filter))}), sql)
        }
    }
}

#[test]
fn equal_postgres_under_generated_filters_and_orders() {
    let declarations = FIELDS.map(|(name, sql)| format!("-- filter: {name} = {sql}\n-- order: {name} = {sql}\n"));
    let query = format!(
        "{}-- filter: member = {PREDICATE}\n-- filter: replier = {REPLY_PREDICATE}\n{STATEMENT}",
        declarations.concat()
    );
    let database = Database::start(SCHEMA_SQL);
    let cluster = start_cluster(&database, &[&query]);
    let (mut client, random) = (try_connect(&database.server.get_url()).unwrap(), &mut StdRng::seed_from_u64(1));
    let (claims, mut nonempty_count) = (json!({"sub": "1"}), 0);
    for round in 0..4 {
        let write = format!(
            "UPDATE posts SET room_id = (id + {round}) % 9 + 1, person_id = nullif(id % 5, 4) WHERE id % 4 = {round}"
        );
        let version = commit_mutation(&database, &cluster, round, &write);
        for _ in 0..50 {
            let (filter, condition) = generate_filter(random, 3);
            let keys = Vec::from_iter(
                (0..random.random_range(0..3))
                    .map(|_| (FIELDS.choose(random).unwrap(), ["asc", "desc"].choose(random).unwrap())),
            );
            let order = Vec::from_iter(keys.iter().map(|((name, _), direction)| json!({*name: direction})));
            let order_sql = String::from_iter(keys.iter().map(|((_, sql), direction)| format!("{sql} {direction}, ")));
            let team_id = random.random_range(1..3);
            let sql = STATEMENT.replace(":filter", &format!("({condition})")).replace(":order, ", &order_sql);
            let expected = query_postgres(&mut client, &sql.replace(":team_id", &team_id.to_string()), &claims);
            let params = json!({"team_id": team_id, "filter": filter, "order": order});
            let response = query_with_params(&cluster, 0, &params, &claims, &version);
            assert_eq!(response["rows"], expected, "{params}: {response}");
            nonempty_count += usize::from(expected != json!([]));
        }
    }
    assert!(nonempty_count > 80, "{nonempty_count}");

    let deep_filter = (0..8).fold(json!({}), |filter, _| json!({"not": filter}));
    for (mut params, expected_message) in [
        (json!({"filter": {"secret": {"eq": "a"}}}), "is not declared"),
        (json!({"filter": {"room": 1}}), "expected an object with eq"),
        (json!({"filter": {"room": {"ilike": "1"}}}), "does not take"),
        (json!({"filter": {"room": {"eq": "1 OR true"}}}), "filter.room"),
        (json!({"filter": deep_filter}), "exceeds the limit"),
        (json!({"filter": {"or": vec![json!({"member": 1}); 45]}}), "exceeds the limit"),
        (json!({"order": [{"member": "asc"}]}), "is not declared"),
        (json!({"order": [{"room": "up"}]}), "expected an array"),
    ] {
        params["team_id"] = json!(1);
        let error = &query_with_params(&cluster, 0, &params, &claims, &Value::Null)["error"];
        assert!(
            error["code"] == "invalid_params" && error["message"].as_str().unwrap().contains(expected_message),
            "{error}"
        );
    }
}
