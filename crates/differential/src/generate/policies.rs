//! Row level security: policies with generated conditions, which read claims and other tables under their own policies.

use livejoin_data::{Schema, Table};
use livejoin_sql::Parameter;
use serde_json::json;

use super::query::list_operands;
use super::scope::{Generator, Scope};
use super::values::generate_arguments;
use super::{Random, generate_scenario};
use crate::Scenario;
use crate::oracle::{SUBSCRIBER_ROLE, TOKEN_ARGUMENT};

const CLAUSES: &[&str] = &["", "", "FOR SELECT", "FOR SELECT", "AS RESTRICTIVE", "FOR DELETE", "TO pg_monitor"];

/// Adds policies to the tables of a generated scenario, and a token to each view.
pub fn generate_policy_scenario(seed: u64, query_count: usize) -> Scenario {
    // The oracle creates the schema before it sets the time zone.
    let mut scenario = Scenario { time_zone: None, ..generate_scenario(seed, query_count) };
    let (schema, random, mut claims) = (scenario.compile_schema(), &mut Random::new(!seed), Vec::new());
    for (index, table) in schema.tables.iter().enumerate() {
        // A policy reads only earlier tables, since PostgreSQL refuses a cycle.
        let visible_schema = Schema { tables: schema.tables[..index.max(1)].to_vec(), ..Schema::clone(&schema) };
        scenario.schema_sql += &format!("ALTER TABLE {} ENABLE ROW LEVEL SECURITY;\n", table.name);
        for number in 0..2 + random.draw_index(3) {
            let clause = if number == 0 { "" } else { random.choose_item(CLAUSES) };
            let condition = generate_condition(random, &visible_schema, table, index.min(2), &mut claims);
            scenario.schema_sql +=
                &format!("CREATE POLICY rule{number} ON {} {clause} USING ({condition});\n", table.name);
        }
    }
    *scenario.config_toml.get_or_insert_default() += &format!("\n[row_level_security]\nrole = \"{SUBSCRIBER_ROLE}\"");
    for arguments in scenario.queries.iter_mut().flat_map(|query| &mut query.views) {
        let token = generate_arguments(random, &claims, 5);
        arguments.extend(
            token.iter().map(|(name, value)| (format!("jwt_{name} object"), Some(json!({name: value}).to_string()))),
        );
        arguments.insert(TOKEN_ARGUMENT.to_owned(), Some(json!(token).to_string()));
    }
    scenario
}

/// Each generated parameter becomes a claim, which is appended to `claims`.
fn generate_condition(
    random: &mut Random,
    schema: &Schema,
    table: &Table,
    subquery_budget: usize,
    claims: &mut Vec<Parameter>,
) -> String {
    let (parameters, common_tables) = Default::default();
    // The names are distinct, and none is a prefix of another.
    let name_count = 100_000 + 100 * claims.len();
    let mut generator =
        Generator { random, schema, parameters, common_tables, subquery_budget, allows_errors: false, name_count };
    let scope = Scope { local: list_operands(table, &table.name), outer: Vec::new() };
    // Both systems refuse a scalar subquery as the array of a quantifier, since it parses as a set.
    let mut conditions = std::iter::repeat_with(|| generator.generate_condition(&scope, 2));
    let mut sql = conditions.find(|sql| !sql.contains("ANY((SELECT") && !sql.contains("ALL((SELECT")).unwrap();
    for Parameter { name, data_type, .. } in &generator.parameters {
        let claim = format!("(current_setting('request.jwt.claims')::jsonb ->> '{name}')::{data_type}");
        sql = sql.replace(&format!(":{name}"), &claim);
    }
    claims.extend(generator.parameters);
    sql
}
