//! SQL functions with generated bodies, and queries that show the name, the type and the collation of each form of call.

use livejoin_data::{DataType, Schema};
use livejoin_sql::Parameter;

use super::query::list_operands;
use super::scope::{Family, Generator, Operand, Origin, Scope};
use super::values::generate_literal;
use super::{Random, generate_scenario};
use crate::{Arguments, QueryCase, Scenario};

/// Only the type of its rows is used. No text exceeds `c3`, since the plan would decide whether that fails.
const ROW_TABLE_SQL: &str = "CREATE TABLE result_rows (
    c1 bigint PRIMARY KEY, c2 numeric(30, 1), c3 varchar(900), c4 text COLLATE \"sv-x-icu\", c5 timestamptz(0));\n";
const ROW_FAMILIES: [Family; 5] = [Family::Integer, Family::Numeric, Family::Text, Family::Text, Family::Timestamp];

#[rustfmt::skip]
const FAMILIES: &[Family] = &[
    Family::Text, Family::Text, Family::Text, Family::Integer, Family::Numeric, Family::Boolean, Family::Timestamp,
    Family::TextArray, Family::Jsonb,
];

/// Each query calls a function of its own.
pub fn generate_function_scenario(seed: u64, query_count: usize) -> Scenario {
    // The oracle creates the schema before it sets the time zone.
    let mut scenario = Scenario { time_zone: None, prefers_changing_views: false, ..generate_scenario(seed, 0) };
    let (schema, random) = (scenario.compile_schema(), &mut Random::new(!seed));
    scenario.schema_sql += ROW_TABLE_SQL;
    for index in 0..query_count {
        let (parameters, common_tables) = Default::default();
        // No name is a prefix of another.
        let mut generator = Generator {
            random,
            schema: &schema,
            parameters,
            common_tables,
            subquery_budget: 1,
            allows_errors: false,
            name_count: 100_000,
        };
        // The oracle's objects are temporary, and PostgreSQL finds a temporary function only by its qualified name.
        let name = format!("pg_temp.function{index}");
        // Both systems refuse a scalar subquery as the array of a quantifier, since it parses as a set.
        let is_valid = |sql: &str| !sql.contains("ANY((SELECT") && !sql.contains("ALL((SELECT");
        let (definition, query) =
            std::iter::repeat_with(|| generator.generate_function(&name)).find(|it| is_valid(&it.0)).unwrap();
        let [definition, sql] = [definition, query].map(|sql| generator.replace_parameters(sql));
        scenario.schema_sql += &definition;
        scenario.queries.push(QueryCase { sql, views: vec![Arguments::new()], ..QueryCase::default() });
    }
    scenario
}

/// Every value of `family` converts to the result implicitly.
fn get_widest_type(family: Family, schema: &Schema) -> DataType {
    if family == Family::Integer { DataType::BigInt } else { family.get_type(schema) }
}

/// Returns `value`, and for text a comparison whose outcome depends on its collation.
fn format_observation(value: &str, family: Family) -> String {
    match family {
        Family::Text => format!("{value}, ({value} || 'b' < 'C') AS \"order of {}\"", value.len()),
        Family::TextArray => format!("{value}, (({value})[1] || 'b' < 'C') AS \"order of {}\"", value.len()),
        _ => value.to_owned(),
    }
}

impl Generator<'_> {
    fn replace_parameters(&mut self, mut sql: String) -> String {
        for Parameter { name, data_type, .. } in &self.parameters {
            let is_limit = ["LIMIT", "OFFSET"].iter().any(|clause| sql.contains(&format!("{clause} :{name}")));
            let literal = if is_limit { "2".to_owned() } else { generate_literal(self.random, data_type) };
            sql = sql.replace(&format!(":{name}"), &format!("({literal}::{data_type})"));
        }
        sql
    }

    /// Returns the definition of the function `name`, and a query that calls it for each row of a table.
    fn generate_function(&mut self, name: &str) -> (String, String) {
        let table = self.random.choose_item(&self.schema.tables);
        let caller_scope = Scope { local: list_operands(table, "caller"), outer: Vec::new() };
        let (mut types, mut arguments, mut body_scope) = (Vec::new(), Vec::new(), Scope::default());
        for number in 1..=self.random.draw_index(4) {
            let family = *self.random.choose_item(FAMILIES);
            types.push(get_widest_type(family, self.schema).to_string());
            arguments.push(self.generate_argument(&caller_scope, family));
            body_scope.local.push(Operand { sql: format!("${number}"), family, origin: Origin::DerivedColumn });
        }
        let call = format!("{name}({})", arguments.join(", "));
        let family = *self.random.choose_item(FAMILIES);
        let (return_type, body, query) = match self.random.draw_index(10) {
            0..4 => {
                let body = format!("SELECT {}", self.generate_value_body(&body_scope, family));
                let query = format!("SELECT {} FROM {} caller", format_observation(&call, family), table.name);
                (self.choose_result_type(family), body, query)
            }
            4..8 => {
                let (body, _) = self.generate_subquery(&body_scope.create_child(), Some(&[family]));
                let data_type = self.choose_result_type(family);
                let (return_type, column) = match self.random.draw_percent(50) {
                    true => (format!("SETOF {data_type}"), "result"),
                    false => (format!("TABLE (declared {data_type})"), "declared"),
                };
                let (source, value) = match self.random.draw_index(5) {
                    0 => (format!("{call} result"), column),
                    1 => (format!("{call} result"), "result"),
                    2 => (format!("{call} result (renamed)"), "renamed"),
                    3 => (format!("LATERAL (SELECT {call} AS number) result"), "result.number"),
                    _ => (format!("LATERAL (SELECT {call}) result"), name.trim_start_matches("pg_temp.")),
                };
                let query =
                    format!("SELECT {} FROM {} caller, {source}", format_observation(value, family), table.name);
                (return_type, body, query)
            }
            _ => {
                let (body, _) = self.generate_subquery(&body_scope.create_child(), Some(&ROW_FAMILIES));
                let return_type = self.choose_text(&[
                    "SETOF result_rows",
                    "TABLE (c1 bigint, c2 numeric(30, 1), c3 varchar(3), c4 text, c5 timestamptz(0))",
                ]);
                let columns = "c1, c2, c3, c4, c5, c3 || 'b' < 'C' AS c6, c4 || 'b' < 'C' AS c7";
                (return_type.to_owned(), body, format!("SELECT {columns} FROM {} caller, {call}", table.name))
            }
        };
        let body = match self.random.draw_percent(65) {
            true => format!("AS $body$ {body} $body$"),
            false => format!("BEGIN ATOMIC {body}; END"),
        };
        let (types, strictness) = (types.join(", "), self.choose_text(&["", "", "STRICT"]));
        (
            format!("CREATE FUNCTION {name}({types}) RETURNS {return_type} LANGUAGE sql STABLE {strictness} {body};\n"),
            query,
        )
    }

    fn generate_argument(&mut self, scope: &Scope, family: Family) -> String {
        let sql = self.generate_expression(scope, family, 0);
        if family == Family::Text && self.random.draw_percent(40) { format!("{sql} COLLATE \"sv-x-icu\"") } else { sql }
    }

    fn generate_value_body(&mut self, scope: &Scope, family: Family) -> String {
        match self.choose_operand(&scope.local, |it| it.family == Family::Text) {
            Some(operand) if family == Family::Boolean => format!("{} || 'b' < 'C'", operand.sql),
            _ if self.random.draw_percent(40) => self.generate_scalar_subquery(scope, family),
            _ => self.generate_expression(scope, family, 2),
        }
    }

    /// PostgreSQL ignores the modifiers of these types.
    fn choose_result_type(&mut self, family: Family) -> String {
        match family {
            Family::Text => self.choose_text(&["text", "varchar", "varchar(1)"]).to_owned(),
            Family::Integer => self.choose_text(&["bigint", "numeric"]).to_owned(),
            Family::Numeric => self.choose_text(&["numeric", "numeric(20, 0)"]).to_owned(),
            _ => family.get_type(self.schema).to_string(),
        }
    }
}
