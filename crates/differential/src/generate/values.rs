//! The values of each type, in PostgreSQL's text form.

use livejoin_data::DataType;
use livejoin_sql::Parameter;
use livejoin_test_postgres::quote_literal;

use super::Random;
use crate::Arguments;

/// A `bigint` is never negative, because it may be the value of `LIMIT`.
#[rustfmt::skip]
fn list_scalar_values(data_type: &DataType) -> &'static [&'static str] {
    match data_type {
        DataType::Boolean => &["true", "false"],
        DataType::SmallInt | DataType::Integer => &["1", "2", "3", "0", "4", "5", "-1", "6", "7"],
        DataType::BigInt => &["1", "2", "3", "4", "0", "5", "6", "7", "9007199254740993"],
        DataType::Numeric(_) => &["1", "2.5", "1.0", "3", "2.50", "0", "-0.75", "1.00", "12.25"],
        DataType::Real | DataType::Double => &["1", "2.5", "0", "3", "-0.5", "0.25", "-0", "8", "NaN"],
        DataType::Text | DataType::Varchar(_) => &[
            "a", "B", "ä", "ab", "", "b", "É", "a%'", "ΣΣ", "z", "Яё", "İı", "ß", "1 a", "-1a", "中", "｡", "😀",
        ],
        DataType::Bytea => &["", "a", "ab"],
        DataType::Uuid => &[
            "00000000-0000-0000-0000-000000000001", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11",
            "ffffffff-ffff-ffff-ffff-ffffffffffff", "7fffffff-0000-0000-0000-000000000000",
            "80000000-0000-0000-0000-000000000000", "00000000-0000-0000-0000-000000000100",
        ],
        DataType::Date => &[
            "2024-02-29", "2024-03-10", "2018-11-04", "2024-03-01", "2024-11-03", "2024-01-31", "1999-12-31",
        ],
        DataType::Timestamp(_) | DataType::TimestampTz(_) => &[
            "2024-02-29 00:00:00", "2024-03-10 02:30:00", "2018-11-04 00:00:00", "2024-11-03 01:30:00-07",
            "2024-04-07 01:45:00", "2024-02-29 23:30:00.25", "2024-03-01 02:00:00+02", "2024-03-09 23:00:00",
            "1999-12-31 23:59:59.999", "2024-01-31 12:00:00",
        ],
        // Equal intervals such as 1 mon and 30 days would give different sums with a timestamp.
        DataType::Interval => &["1 day", "01:30:00", "24 hours", "0", "-2 days", "3 days 00:00:00.5"],
        DataType::Json | DataType::Jsonb => &[
            r#"{"a": 1}"#, r#"{"b": "a", "a": 2}"#, "[1, 2]", r#""a""#, "null", "{}", r#"{"a": {"b": true}}"#, "3",
            r#""B""#, r#"{"B": "é"}"#,
        ],
        DataType::Enum(_) | DataType::Array(_) | DataType::Unknown => unreachable!("{data_type} is not a scalar type"),
    }
}

/// Prefers the first values of the type.
pub fn generate_value(random: &mut Random, data_type: &DataType) -> String {
    match data_type {
        DataType::Enum(enum_type) => random.choose_item(&enum_type.labels).clone(),
        DataType::Array(element_type) => {
            let elements = (0..random.draw_index(5)).map(|_| match random.draw_percent(8) {
                true => "NULL".to_owned(),
                false => format!("\"{}\"", generate_value(random, element_type)),
            });
            format!("{{{}}}", elements.collect::<Vec<_>>().join(","))
        }
        _ => {
            let values = list_scalar_values(data_type);
            values[random.draw_index(values.len()).min(random.draw_index(values.len() + 3))].to_owned()
        }
    }
}

/// Returns the type's first value in most cases, so that most rows and views belong to one tenant.
pub fn generate_tenant_value(random: &mut Random, data_type: &DataType) -> String {
    if random.draw_percent(75) {
        list_scalar_values(data_type)[0].to_owned()
    } else {
        generate_value(random, data_type)
    }
}

pub fn generate_literal(random: &mut Random, data_type: &DataType) -> String {
    quote_literal(&generate_value(random, data_type))
}

/// A parameter that is bound from a claim gets a tenant value.
pub fn generate_arguments(random: &mut Random, parameters: &[Parameter], null_percent: usize) -> Arguments {
    let generate_argument = |Parameter { name, data_type, claim }: &Parameter| {
        let value = match claim {
            Some(_) => Some(generate_tenant_value(random, data_type)),
            None => (!random.draw_percent(null_percent)).then(|| generate_value(random, data_type)),
        };
        (name.clone(), value)
    };
    parameters.iter().map(generate_argument).collect()
}
