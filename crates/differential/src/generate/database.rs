//! Schemas and transactions.

use livejoin_data::{Schema, Table};
use livejoin_test_postgres::quote_literal;

use super::Random;
use super::values::{generate_literal, generate_tenant_value};

pub const TENANT_COLUMN: &str = "tenant";

const INTEGER_TYPES: &[&str] = &["smallint", "integer", "bigint"];
#[rustfmt::skip]
const KEY_TYPES: &[&str] = &[
    "integer", "integer", "bigint", "bigint", "smallint", "text", "varchar(8)", "uuid", "numeric", "date",
    "timestamptz", "priority", "double precision",
];
#[rustfmt::skip]
const OTHER_TYPES: &[&str] = &[
    "boolean", "boolean", "text", "real", "numeric(6, 2)", "timestamp", "timestamp(1)", "interval", "json", "jsonb",
    "integer[]", "text[]", r#"text COLLATE "sv-x-icu""#,
];

/// Returns `schema.sql` and `livejoin.toml`.
pub fn generate_schema(random: &mut Random) -> (String, Option<String>) {
    let tenant_types = *random.choose_item(&[INTEGER_TYPES, INTEGER_TYPES, &["text", "varchar(8)"], &["uuid"]]);
    let mut sql = "CREATE TYPE priority AS ENUM ('urgent', 'high', 'normal', 'low');\n".to_owned();
    for table_index in 0..2 + random.draw_index(3) {
        let mut columns = vec![format!("id {}", random.choose_item(KEY_TYPES))];
        let mut key = vec!["id"];
        if table_index == 0 || random.draw_percent(80) {
            columns.push(format!("{TENANT_COLUMN} {}", random.choose_item(tenant_types)));
            key.extend(random.draw_percent(30).then_some(TENANT_COLUMN));
        }
        columns.push(format!("number {}", random.choose_item(INTEGER_TYPES)));
        if random.draw_percent(35) {
            key.insert(random.draw_index(key.len() + 1), "number");
        }
        for column_index in 0..2 + random.draw_index(4) {
            let types = *random.choose_item(&[KEY_TYPES, OTHER_TYPES]);
            let constraint = if random.draw_percent(30) { " NOT NULL" } else { "" };
            columns.push(format!("value{column_index} {}{constraint}", random.choose_item(types)));
        }
        if table_index == 0 {
            columns.push("level priority".to_owned());
        }
        sql +=
            &format!("CREATE TABLE table{table_index} ({}, PRIMARY KEY ({}));\n", columns.join(", "), key.join(", "));
    }
    let config =
        format!("[partitioning]\ncolumn = \"{TENANT_COLUMN}\"\ncount = {}", random.choose_item(&[1, 2, 7, 100]));
    (sql, random.draw_percent(75).then_some(config))
}

/// The first transaction attempts `initial_row_count` inserts per table.
pub fn generate_transactions(
    random: &mut Random,
    schema: &Schema,
    initial_row_count: usize,
    transaction_count: usize,
) -> Vec<Vec<String>> {
    let tables = schema.tables.iter().flat_map(|table| std::iter::repeat_n(table, initial_row_count));
    let mut transactions = vec![tables.map(|table| generate_insert(random, table)).collect()];
    for _ in 1..transaction_count {
        let statement_count = random.choose_item(&[1, 3, 5, 8]) * schema.tables.len();
        transactions.push((0..statement_count).map(|_| generate_statement(random, schema)).collect());
    }
    transactions
}

fn generate_column_value(random: &mut Random, table: &Table, index: usize) -> String {
    let column = &table.columns[index];
    if table.partition_column == Some(index) || column.name == TENANT_COLUMN {
        let is_null = column.is_nullable && random.draw_percent(5);
        return if is_null { "NULL".into() } else { quote_literal(&generate_tenant_value(random, &column.data_type)) };
    }
    if column.is_nullable && random.draw_percent(18) {
        "NULL".into()
    } else {
        generate_literal(random, &column.data_type)
    }
}

fn generate_insert(random: &mut Random, table: &Table) -> String {
    let values: Vec<_> = (0..table.columns.len()).map(|index| generate_column_value(random, table, index)).collect();
    format!("INSERT INTO {} VALUES ({})", table.name, values.join(", "))
}

/// An update may assign any column, including those of the primary key and the partition column.
fn generate_statement(random: &mut Random, schema: &Schema) -> String {
    let table = random.choose_item(&schema.tables);
    let (name, salt) = (&table.name, random.draw_index(1_000_000));
    let row_count = if random.draw_percent(4) { 100 } else { *random.choose_item(&[1, 1, 1, 2]) };
    let condition = format!("ctid IN (SELECT ctid FROM {name} r ORDER BY md5(r::text || {salt}) LIMIT {row_count})");
    match random.draw_index(100) {
        0..42 => generate_insert(random, table),
        42..54 => format!("DELETE FROM {name} WHERE {condition}"),
        _ => {
            let index = random.draw_index(table.columns.len());
            let value = generate_column_value(random, table, index);
            format!("UPDATE {name} SET {} = {value} WHERE {condition}", table.columns[index].name)
        }
    }
}
