//! Schemas of parents and children without foreign keys, and queries that join them in many shapes.
//!
//! Most references can be routed through a parent or through referrers. Others only seem to, such as one whose parent may be missing.

use livejoin_data::DataType;

use super::values::generate_value;
use super::{Random, generate_transactions};
use crate::{Arguments, QueryCase, Scenario};

const TABLE_COUNT: usize = 3;
const TRANSACTION_COUNT: usize = 12;
const VIEW_COUNT: usize = 4;
const COLUMNS: &str = "id, part, parent_id, parent_part, owner, number";

pub fn generate_hierarchy_scenario(seed: u64, query_count: usize) -> Scenario {
    let random = &mut Random::new(seed);
    let key_types = [DataType::Integer, DataType::BigInt, DataType::Text, DataType::Uuid, DataType::Numeric(None)];
    let key_type = random.choose_item(&key_types).clone();
    let has_composite_key: [bool; TABLE_COUNT] = std::array::from_fn(|_| random.draw_percent(35));
    let create_table = |(index, is_composite): (usize, &bool)| {
        let tenant = if index == 0 { format!("tenant {key_type}, ") } else { String::new() };
        let key = if *is_composite { "part, id" } else { "id" };
        format!(
            "CREATE TABLE table{index} (id {key_type}, part boolean, parent_id {key_type}, parent_part boolean, \
             owner {key_type}, {tenant}number smallint, PRIMARY KEY ({key}));\n"
        )
    };
    let column = if random.draw_percent(40) { "column = \"tenant\"\n" } else { "" };
    let mut scenario = Scenario {
        seed,
        schema_sql: has_composite_key.iter().enumerate().map(create_table).collect(),
        config_toml: Some(format!("[partitioning]\n{column}count = {}", random.choose_item(&[2, 7, 100]))),
        prefers_changing_views: true,
        ..Scenario::default()
    };
    scenario.transactions = generate_transactions(random, &scenario.compile_schema(), 14, TRANSACTION_COUNT);
    for _ in 0..query_count {
        let sql = QueryBuilder { random, has_composite_key, references: Vec::new(), key_type: &key_type }.build_query();
        let generate_arguments = |_| {
            Arguments::from(["first", "second"].map(|name| (name.to_owned(), Some(generate_value(random, &key_type)))))
        };
        let views = (0..VIEW_COUNT).map(generate_arguments).collect();
        scenario.queries.push(QueryCase { sql, views, ..QueryCase::default() });
    }
    scenario
}

struct QueryBuilder<'a> {
    random: &'a mut Random,
    has_composite_key: [bool; TABLE_COUNT],
    key_type: &'a DataType,
    /// The table of each alias in `FROM`, by the alias's number.
    references: Vec<usize>,
}

impl QueryBuilder<'_> {
    fn build_query(mut self) -> String {
        let table = self.random.draw_index(TABLE_COUNT);
        let mut conditions = Vec::new();
        let mut from = format!("{} t0", self.build_root(table, &mut conditions));
        self.references.push(table);
        let mut outputs = vec!["t0.id AS id0".to_owned(), "t0.number".to_owned()];
        for step in 1..2 + self.random.draw_index(3) {
            let table = self.random.draw_index(TABLE_COUNT);
            let alias = format!("t{}", self.references.len());
            let condition = self.build_join_condition(&alias);
            let filtered = format!("FROM table{table} {alias} WHERE {condition}");
            let join = match self.random.draw_index(10) {
                0..3 => format!("JOIN table{table} {alias} ON {condition}"),
                3..6 => format!("LEFT JOIN table{table} {alias} ON {condition}"),
                6 => format!("LEFT JOIN LATERAL (SELECT * {filtered} ORDER BY id, part LIMIT 2) {alias} ON true"),
                7 => {
                    let negation = self.random.choose_item(&["", "NOT "]);
                    conditions.push(format!("{negation}EXISTS (SELECT 1 {filtered})"));
                    continue;
                }
                _ => {
                    outputs.push(format!("(SELECT sum({alias}.number) {filtered}) AS sum{step}"));
                    continue;
                }
            };
            from += &format!(" {join}");
            outputs.push(format!("{alias}.id AS id{step}, {alias}.number AS number{step}"));
            self.references.push(table);
        }
        conditions.push("true".to_owned());
        format!("SELECT {} FROM {from} WHERE {}", outputs.join(", "), conditions.join(" AND "))
    }

    fn build_parameter(&mut self) -> String {
        format!(":{}::{}", self.random.choose_item(&["first", "first", "second"]), self.key_type)
    }

    fn build_anchor(&mut self, table: usize, prefix: &str) -> String {
        let column = *self.random.choose_item(&["owner", "parent_id", if table == 0 { "tenant" } else { "owner" }]);
        let mut anchor = format!("{prefix}{column} = {}", self.build_parameter());
        match self.random.draw_index(10) {
            0..3 => anchor += &format!(" AND {prefix}id = :second::{}", self.key_type),
            3 => anchor += &format!(" AND ({prefix}parent_id = {0} OR {prefix}id = {0})", self.build_parameter()),
            _ => {}
        }
        anchor
    }

    /// Returns the first item of `FROM`, which has `COLUMNS`.
    fn build_root(&mut self, table: usize, conditions: &mut Vec<String>) -> String {
        let source = format!("FROM table{table} WHERE {}", self.build_anchor(table, ""));
        match self.random.draw_index(12) {
            0 => format!("(SELECT {COLUMNS} {source} ORDER BY id, part LIMIT 3)"),
            1 => format!("(SELECT DISTINCT {COLUMNS} {source})"),
            2 => {
                let other = if self.random.draw_percent(60) { table } else { self.random.draw_index(TABLE_COUNT) };
                let anchor = self.build_anchor(other, "");
                format!("(SELECT {COLUMNS} {source} UNION ALL SELECT {COLUMNS} FROM table{other} WHERE {anchor})")
            }
            3 => format!("(SELECT s.* FROM (SELECT 1) one LEFT JOIN (SELECT {COLUMNS} {source}) s ON true)"),
            4 => format!(
                "(SELECT id, bool_or(part) AS part, parent_id, true AS parent_part, owner, count(*) AS number \
                 {source} GROUP BY id, parent_id, owner)"
            ),
            _ => {
                conditions.push(self.build_anchor(table, "t0."));
                format!("table{table}")
            }
        }
    }

    fn build_join_condition(&mut self, alias: &str) -> String {
        let parent = self.random.draw_index(self.references.len());
        let mut condition = match self.random.draw_index(13) {
            0 => format!("{alias}.parent_id = :second::{}", self.key_type),
            1 | 3 => format!("{alias}.id = t{parent}.parent_id"),
            4 => format!("{alias}.owner = t{parent}.parent_id"),
            5 => {
                let other = self.random.draw_index(self.references.len());
                format!("{alias}.parent_id = t{parent}.parent_id AND {alias}.owner = t{other}.owner")
            }
            2 => format!("{alias}.id = t{parent}.id"),
            _ => format!("{alias}.parent_id = t{parent}.id"),
        };
        if self.has_composite_key[self.references[parent]] && self.random.draw_percent(85) {
            // The rest of the key sometimes comes from another row.
            let other =
                if self.random.draw_percent(80) { parent } else { self.random.draw_index(self.references.len()) };
            condition += &format!(" AND {alias}.parent_part = t{other}.part");
        }
        condition
    }
}
