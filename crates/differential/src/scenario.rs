//! A schema, its transactions and its queries, and how they are run.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use livejoin_data::{CLOCK_KEY, CLOCK_STREAM, CollationDefinition, Schema, ZoneRules, encode_clock_row};
use livejoin_sql::{Application, ApplicationSource};
use livejoin_test_postgres::TestPostgres;

use crate::compare::{Expectation, compare_types, compare_view};
use crate::generate::generate_times;
use crate::oracle::{Oracle, Outcome, Record};
use crate::replay::replay_records;
use crate::routing::{add_routings, route_records};
use crate::{Random, Report};

/// The one collation that generated columns and queries name. With two, PostgreSQL would fail on some rows only.
const OTHER_COLLATION: &str = "sv-x-icu";
const CONSTANT_VIEW_PERCENT: usize = 8;

/// The text form of each parameter by name, with `None` for NULL.
pub type Arguments = BTreeMap<String, Option<String>>;

#[derive(Clone, Debug, Default)]
pub struct Scenario {
    /// Decides when views are created and when the dataflow runs.
    pub seed: u64,
    pub schema_sql: String,
    pub config_toml: Option<String>,
    /// The database's `TimeZone`. `None` is UTC.
    pub time_zone: Option<&'static str>,
    /// The name of the server's default collation, or `None` for `C`.
    pub default_collation: Option<&'static str>,
    /// The statements of each transaction. A statement that violates a primary key is skipped.
    pub transactions: Vec<Vec<String>>,
    pub queries: Vec<QueryCase>,
    /// Whether to discard most views whose result in PostgreSQL never changes.
    pub prefers_changing_views: bool,
}

#[derive(Clone, Debug, Default)]
pub struct QueryCase {
    pub sql: String,
    /// An equivalent query that PostgreSQL runs instead, if it answers `sql` wrongly.
    pub oracle_sql: Option<String>,
    /// One view per entry.
    pub views: Vec<Arguments>,
    /// Set if the order of evaluation, which SQL leaves open, decides whether `sql` fails. This query has a value in place
    /// of each such error, so it has the rows of every evaluation of `sql` that succeeds.
    pub infallible_sql: Option<String>,
    /// Whether to compare the order without `ORDER BY`, which is valid only if PostgreSQL's plan keeps that of its inputs.
    pub expects_inherited_order: bool,
}

impl Scenario {
    pub fn compile_schema(&self) -> Arc<Schema> {
        let (schema_sql, config_toml) = (self.schema_sql.clone(), self.config_toml.clone());
        let source = ApplicationSource { schema_sql, config_toml, queries_sql: String::new() };
        let application = Application::compile(&source, None).unwrap_or_else(|error| panic!("{error}"));
        let mut schema = Schema::clone(application.get_schema());
        let define_collation = |name| CollationDefinition::from_system_name(name).expect("initdb imports the name");
        schema.collations.default = self.default_collation.map(define_collation).unwrap_or_default();
        schema.collations.named.insert(OTHER_COLLATION.to_owned(), define_collation(OTHER_COLLATION));
        if let Some(name) = self.time_zone {
            Arc::make_mut(&mut schema.settings).time_zone = ZoneRules::from_library_zone(name).unwrap();
        }
        Arc::new(schema)
    }
}

/// A query that both systems accept.
struct AcceptedQuery<'a> {
    case: &'a QueryCase,
    application: Arc<Application>,
    statement_name: String,
    infallible_statement_name: Option<String>,
    /// Each view's arguments, and PostgreSQL's outcome at each version.
    views: Vec<(Arguments, Vec<Expectation>)>,
}

pub fn run_scenario(server: &TestPostgres, scenario: &Scenario) -> Report {
    let (schema, mut report) = (scenario.compile_schema(), Report::default());
    let mut oracle = Oracle::create(server, &scenario.schema_sql, schema.clone());
    oracle.set_time_zone(scenario.time_zone.unwrap_or("UTC"));
    let prepare_case = |case| prepare_query(case, &schema, &mut oracle, &mut report);
    let mut queries: Vec<_> = scenario.queries.iter().filter_map(prepare_case).collect();
    let mut records = Vec::new();
    for (statements, time_sql) in scenario.transactions.iter().zip(generate_times(scenario.seed)) {
        let mut record = oracle.commit_transaction(statements);
        record.insert((CLOCK_STREAM, CLOCK_KEY.to_vec()), Some(encode_clock_row(oracle.set_time(&time_sql))));
        records.push(record);
        for AcceptedQuery { application, statement_name, infallible_statement_name, views, .. } in &mut queries {
            for (arguments, outcomes) in views {
                let mut execute = |name: &String| oracle.execute_query(name, &application.list_queries()[0], arguments);
                let outcome = execute(statement_name);
                let has_failed = matches!(outcome, Outcome::Error(_));
                let infallible_outcome = infallible_statement_name.as_ref().filter(|_| has_failed).map(execute);
                outcomes.push(Expectation { outcome, infallible_outcome });
            }
        }
    }
    let random = &mut Random::new(scenario.seed);
    for mut query in queries {
        if scenario.prefers_changing_views {
            query.views.retain(|(_, outcomes)| has_changes(outcomes) || random.draw_percent(CONSTANT_VIEW_PERCENT));
        }
        if query.views.is_empty() {
            report.discarded_query_count += 1;
        } else {
            check_query(&query, &records, random, &mut report);
        }
    }
    report.failures.iter_mut().for_each(|failure| failure.insert_str(0, &format!("seed {}: ", scenario.seed)));
    report
}

/// Returns whether `message` is a documented refusal that the generator cannot avoid.
fn is_documented_limit(schema: &Schema, message: &str) -> bool {
    // It keeps a `LIMIT` out of the inputs of a `FULL JOIN`, but not out of their policies.
    let is_policy_limit =
        schema.definitions.subscriber.is_some() && message.contains("FULL JOIN is not supported with LIMIT");
    is_policy_limit
        || message.contains("exceeds")
        || message.contains("floating-point values from a subquery with ORDER BY")
}

fn has_changes(outcomes: &[Expectation]) -> bool {
    outcomes.windows(2).any(|pair| pair[0].outcome != pair[1].outcome)
}

fn prepare_query<'a>(
    case: &'a QueryCase,
    schema: &Arc<Schema>,
    oracle: &mut Oracle,
    report: &mut Report,
) -> Option<AcceptedQuery<'a>> {
    report.query_count += 1;
    let compile = || Application::compile_queries(schema.clone(), &format!("-- name: main\n{}", case.sql));
    let application = match catch_unwind(compile) {
        Ok(Ok(application)) => Arc::new(add_routings(&application)),
        Ok(Err(error)) if is_documented_limit(schema, &error.message) => {
            report.over_limit_query_count += 1;
            return None;
        }
        Ok(Err(error)) => {
            match oracle.describe_query(&case.sql, None) {
                Ok(_) => report.add_failure(case, format!("only livejoin refuses the query: {}", error.message)),
                Err(_) => report.invalid_query_count += 1,
            }
            return None;
        }
        Err(_) => {
            report.add_failure(case, "the planner panics");
            return None;
        }
    };
    let query = &application.list_queries()[0];
    let checked = oracle.describe_query(&case.sql, Some(query)).and_then(|statement| compare_types(query, &statement));
    let prepared = checked.and_then(|()| oracle.prepare_query(case.oracle_sql.as_ref().unwrap_or(&case.sql), query));
    let statement_name = prepared.inspect_err(|message| report.add_failure(case, message)).ok()?;
    let prepared = case.infallible_sql.as_ref().map(|sql| oracle.prepare_query(sql, query)).transpose();
    let infallible_statement_name = prepared.inspect_err(|message| report.add_failure(case, message)).ok()?;
    let views = case.views.iter().map(|arguments| (arguments.clone(), Vec::new())).collect();
    Some(AcceptedQuery { case, application, statement_name, infallible_statement_name, views })
}

fn check_query(query: &AcceptedQuery<'_>, records: &[Record], random: &mut Random, report: &mut Report) {
    let AcceptedQuery { case, application, views, .. } = query;
    let arguments = views.iter().map(|(arguments, _)| arguments);
    let replay = || replay_records(application, arguments, &route_records(application, records), random);
    let Ok(actual) = catch_unwind(AssertUnwindSafe(replay)) else {
        return report.add_failure(case, "the replay panics");
    };
    let previous_counts = (report.non_empty_result_count, report.changed_result_count);
    for ((arguments, expected), actual) in views.iter().zip(&actual) {
        if let Err(message) = compare_view(case, &application.list_queries()[0], expected, actual, report) {
            return report.add_failure(case, format!("with {arguments:?}, {message}"));
        }
    }
    report.compared_query_count += 1;
    let routings = &application.get_schema().routings;
    report.routed_query_count += usize::from(!routings.is_empty());
    let mut hops = routings.iter().flat_map(|routing| &routing.route.hops);
    report.parent_routed_query_count += usize::from(hops.clone().any(|hop| hop.fan_out.is_none()));
    report.fan_out_query_count += usize::from(hops.any(|hop| hop.fan_out.is_some()));
    report.non_empty_query_count += usize::from(report.non_empty_result_count > previous_counts.0);
    report.changed_query_count += usize::from(report.changed_result_count > previous_counts.1);
}
