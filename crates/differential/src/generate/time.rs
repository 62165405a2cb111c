//! Comparisons with the current time, and the times of a scenario's transactions.

use livejoin_data::DataType;

use super::query::generate_query;
use super::scope::{Family, Generator, Operand};
use super::values::generate_literal;
use super::{Random, TIME_ZONES, generate_transactions};
use crate::Scenario;

const TRANSACTION_COUNT: usize = 20;

/// `{v}` is an interval parameter, and `{i}` an integer one. Months and local times do not always move with the time.
#[rustfmt::skip]
const BOUNDS: &[&str] = &[
    "now()", "now()", "current_timestamp", "localtimestamp", "current_date", "current_date - 1", "current_date + {i}",
    "now() - interval '1 day'", "now() - interval '1 month'", "now() + interval '90 minutes'", "now() - {v}",
    "now() - {i} * interval '1 day'", "date_trunc('day', now())", "date_trunc('month', now())",
    "current_date - interval '1 day'", "now() AT TIME ZONE 'Europe/Berlin'", "least(now(), '2024-03-10 02:30:00')",
];

/// `{x}` is a column, `{b}` a bound and `{o}` a comparison.
#[rustfmt::skip]
const CONDITIONS: &[&str] = &[
    "{x} {o} {b}", "{x} {o} {b}", "{x} {o} {b}", "{b} {o} {x}", "{x} BETWEEN {b} AND {b}", "{b} NOT BETWEEN {x} AND {x}",
    "{x} IS NULL OR {x} {o} {b}", "NOT ({x} {o} {b} AND {x} {o} {b})", "{x} IN ({b}, {b})", "{x} + {v} {o} {b}",
    "({x})::date {o} current_date", "extract(day FROM {x}) {o} extract(day FROM now())", "({x}, {x}) > ({b}, {b})",
    "{b} {o} '2024-02-29'", "now() - {x} {o} interval '1 month'", "interval '-1 day' {o} {x} - now()",
    "current_date - ({x})::date {o} {i}", "({x})::date - current_date {o} 0",
    "CASE WHEN {x} {o} {b} THEN {x} END {o} {b}",
];

const SCHEMA: &str = "CREATE TYPE priority AS ENUM ('urgent', 'high', 'normal', 'low');
    CREATE TABLE table0 (id integer PRIMARY KEY, tenant integer, number integer, value0 timestamptz, value1 date, level priority);
    CREATE TABLE table1 (id integer PRIMARY KEY, tenant integer, number integer, value0 timestamptz NOT NULL, value1 timestamp);";

/// Returns a scenario in which every query reads the time, and most transactions change nothing else.
pub fn generate_time_scenario(seed: u64, query_count: usize) -> Scenario {
    let random = &mut Random::new(seed);
    let mut scenario =
        Scenario { seed, schema_sql: SCHEMA.to_owned(), prefers_changing_views: true, ..Scenario::default() };
    scenario.time_zone = Some(TIME_ZONES[random.draw_index(TIME_ZONES.len())]);
    let schema = scenario.compile_schema();
    scenario.transactions = generate_transactions(random, &schema, 20, TRANSACTION_COUNT);
    scenario.transactions.iter_mut().skip(1).filter(|_| random.draw_percent(70)).for_each(Vec::clear);
    let queries = std::iter::repeat_with(|| generate_query(random, &schema));
    let reads_time = |sql: &str| ["now()", "current_", "localtimestamp"].iter().any(|name| sql.contains(name));
    scenario.queries = queries.filter(|query| reads_time(&query.sql)).take(query_count).collect();
    scenario
}

/// Returns SQL for the time of each transaction. The times jump, and then move a bound across a value in small steps.
pub fn generate_times(seed: u64) -> impl Iterator<Item = String> {
    let mut random = Random::new(seed);
    let generate_steps = move || {
        let value = generate_literal(&mut random, &DataType::TimestampTz(None));
        let offset = *random.choose_item(&["0", "0", "0", "1 day", "1 month", "-90 minutes"]);
        let mut steps = vec!["-10 minutes", "-1 microsecond", "0", "1 microsecond", "10 minutes", "1 hour"];
        steps.retain(|_| random.draw_percent(70));
        // A rewind moves the time backward.
        steps.extend(random.draw_percent(30).then_some("-1 second"));
        let format_time = move |step| format!("{value}::timestamptz + interval '{offset}' + interval '{step}'");
        steps.into_iter().map(format_time)
    };
    std::iter::repeat_with(generate_steps).flatten()
}

impl Generator<'_> {
    /// Returns `None` in most cases, and always if `operands` has no date or timestamp.
    pub fn generate_time_condition(&mut self, operands: &[Operand]) -> Option<String> {
        let is_time = |operand: &&Operand| matches!(operand.family, Family::Date | Family::Timestamp);
        let columns: Vec<_> = operands.iter().filter(is_time).collect();
        if columns.is_empty() || !self.random.draw_percent(100 * columns.len() / operands.len()) {
            return None;
        }
        let template = self.choose_text(CONDITIONS);
        Some(format!("({})", self.expand_time_template(template, &columns)))
    }

    fn expand_time_template(&mut self, template: &str, columns: &[&Operand]) -> String {
        let mut pieces = template.split('{');
        let mut sql = pieces.next().unwrap_or_default().to_owned();
        for (code, text) in pieces.filter_map(|piece| piece.split_once('}')) {
            sql += &match code {
                "x" => self.random.choose_item(columns).sql.clone(),
                "o" => self.choose_text(&["<", "<=", ">", ">=", "<", ">", "=", "<>"]).to_owned(),
                "v" => format!("{}::interval", self.create_parameter(DataType::Interval)),
                "i" => format!("{}::integer", self.create_parameter(DataType::Integer)),
                _ => {
                    let bound = self.choose_text(BOUNDS);
                    format!("({})", self.expand_time_template(bound, columns))
                }
            };
            sql += text;
        }
        sql
    }
}
