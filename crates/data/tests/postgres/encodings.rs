//! Keys, sort keys and JSON forms of every type.

use livejoin_data::*;
use serde_json::value::RawValue;

use crate::oracle::Oracle;
use crate::values::{Operand, generate_operand, list_types};

fn generate_operands(oracle: &mut Oracle, data_type: &DataType) -> Vec<Operand> {
    (0..150 * oracle.scale).map(|_| generate_operand(&mut oracle.random, data_type)).collect()
}

fn format_values(operands: &[Operand]) -> String {
    let rows: Vec<String> =
        operands.iter().enumerate().map(|(index, operand)| format!("({index}, {})", operand.sql)).collect();
    format!("(VALUES {}) t (i, v)", rows.join(", "))
}

/// Returns the dense rank of each value by the bytes that `encode` gives it.
fn rank_by_encoding(operands: &[Operand], encode: impl Fn(Datum<'_>) -> Vec<u8>) -> Vec<String> {
    let keys: Vec<Vec<u8>> = operands.iter().map(|operand| encode(operand.value.as_datum())).collect();
    let distinct_keys: std::collections::BTreeSet<_> = keys.iter().collect();
    keys.iter().map(|key| distinct_keys.range::<&Vec<u8>, _>(..=key).count().to_string()).collect()
}

#[test]
fn order_sort_keys_as_postgres_does() {
    let mut oracle = Oracle::connect();
    for data_type in list_types().into_iter().filter(DataType::is_comparable) {
        for (descending, nulls_first) in [(false, false), (false, true), (true, false), (true, true)] {
            let operands = generate_operands(&mut oracle, &data_type);
            let order = format!(
                "{} NULLS {}",
                if descending { "DESC" } else { "ASC" },
                if nulls_first { "FIRST" } else { "LAST" }
            );
            let sql =
                format!("SELECT dense_rank() OVER (ORDER BY v {order}) FROM {} ORDER BY i", format_values(&operands));
            // A key that is a prefix of another would be misordered by one of the two suffixes.
            for suffix in [0, u8::MAX] {
                let actual = rank_by_encoding(&operands, |datum| {
                    let mut key = Vec::new();
                    append_sort_key(&mut key, datum, &data_type, SortOrder::new(descending, Some(nulls_first)));
                    [key, vec![suffix; 4]].concat()
                });
                let expected = oracle.query_column(&sql);
                oracle.compare_results(&data_type.to_string(), &order, actual, expected);
            }
        }
    }
    oracle.assert_no_differences();
}

#[test]
fn group_keys_as_postgres_does() {
    let mut oracle = Oracle::connect();
    for data_type in list_types().into_iter().filter(DataType::is_comparable) {
        let operands = generate_operands(&mut oracle, &data_type);
        let keys: Vec<Vec<u8>> = operands.iter().map(|operand| encode_key([operand.value.as_datum()])).collect();
        let sql = format!("SELECT min(i) OVER (PARTITION BY v) FROM {} ORDER BY i", format_values(&operands));
        for ((operand, key), expected) in operands.iter().zip(&keys).zip(oracle.query_column(&sql)) {
            let mut copied_key = Vec::new();
            Row::new(operand.value.as_bytes()).get_encoded(0).append_key(&mut copied_key);
            assert_eq!(copied_key, *key);
            assert!(Row::validate(key).unwrap().get(0).compare(operand.value.as_datum()).is_eq());
            assert!(!data_type.is_key_lossless() || key == operand.value.as_bytes());
            let first_equal_index = keys.iter().position(|other| other == key).unwrap();
            oracle.compare_results(&data_type.to_string(), &operand.sql, first_equal_index.to_string(), expected);
        }
    }
    oracle.assert_no_differences();
}

/// Both the client form and PostgreSQL's `to_json` parse back to the value.
#[test]
fn parse_json_forms_back_to_the_value() {
    let mut oracle = Oracle::connect();
    for data_type in list_types().into_iter().filter(|data_type| *data_type != DataType::Json) {
        let operands = generate_operands(&mut oracle, &data_type);
        let sql = format!("SELECT to_json(v) FROM {} ORDER BY i", format_values(&operands));
        for (operand, postgres_json) in operands.iter().zip(oracle.query_column(&sql)) {
            let mut client_json = Vec::new();
            append_json(&mut client_json, operand.value.as_datum());
            for json in [String::from_utf8(client_json).unwrap(), postgres_json] {
                let (arena, raw_value) = (Bump::new(), RawValue::from_string(json.clone()).unwrap());
                let expected = if json == "null" { Value::new(Datum::Null) } else { operand.value.clone() };
                let actual = parse_json(&raw_value, &data_type, &arena).map(Value::new);
                oracle.compare_results(&data_type.to_string(), &json, actual, Ok(expected));
            }
        }
    }
    oracle.assert_no_differences();
}
