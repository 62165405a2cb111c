//! A schema, its transactions and its queries, and how they are run.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use livejoin_data::Schema;
use livejoin_sql::{Application, ApplicationSource};
use livejoin_test_postgres::TestPostgres;

use crate::compare::{compare_types, compare_view};
use crate::oracle::{Oracle, Outcome, Record};
use crate::replay::replay_records;
use crate::{Random, Report};

const CONSTANT_VIEW_PERCENT: usize = 8;

/// The text form of each parameter by name, with `None` for NULL.
pub type Arguments = BTreeMap<String, Option<String>>;

#[derive(Clone, Debug, Default)]
pub struct Scenario {
    /// Decides when views are created and when the dataflow runs.
    pub seed: u64,
    pub schema_sql: String,
    pub config_toml: Option<String>,
    /// The statements of each transaction. A statement that violates a primary key is skipped.
    pub transactions: Vec<Vec<String>>,
    pub queries: Vec<QueryCase>,
    /// Whether to discard most views whose result in PostgreSQL never changes.
    pub prefers_changing_views: bool,
}

#[derive(Clone, Debug, Default)]
pub struct QueryCase {
    pub sql: String,
    /// One view per entry.
    pub views: Vec<Arguments>,
    /// Whether the order of evaluation, which SQL leaves open, decides if a run-time error occurs.
    pub has_order_dependent_errors: bool,
}

impl Scenario {
    pub fn compile_schema(&self) -> Arc<Schema> {
        let (schema_sql, config_toml) = (self.schema_sql.clone(), self.config_toml.clone());
        let source = ApplicationSource { schema_sql, config_toml, queries_sql: String::new() };
        Application::compile(&source, None).unwrap_or_else(|error| panic!("{error}")).get_schema().clone()
    }
}

/// A query that both systems accept.
struct AcceptedQuery<'a> {
    case: &'a QueryCase,
    application: Arc<Application>,
    statement_name: String,
    /// Each view's arguments, and PostgreSQL's outcome at each version.
    views: Vec<(Arguments, Vec<Outcome>)>,
}

pub fn run_scenario(server: &TestPostgres, scenario: &Scenario) -> Report {
    let (schema, mut report) = (scenario.compile_schema(), Report::default());
    let mut oracle = Oracle::create(server, &scenario.schema_sql, schema.clone());
    let prepare_case = |case| prepare_query(case, &schema, &mut oracle, &mut report);
    let mut queries: Vec<_> = scenario.queries.iter().filter_map(prepare_case).collect();
    let mut records = Vec::new();
    for statements in &scenario.transactions {
        records.push(oracle.commit_transaction(statements));
        for AcceptedQuery { application, statement_name, views, .. } in &mut queries {
            for (arguments, outcomes) in views {
                outcomes.push(oracle.execute_query(statement_name, &application.list_queries()[0], arguments));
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

fn has_changes(outcomes: &[Outcome]) -> bool {
    outcomes.windows(2).any(|pair| pair[0] != pair[1])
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
        Ok(Ok(application)) => Arc::new(application),
        Ok(Err(error)) if error.message.contains("exceeds") => {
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
    let prepared = checked.and_then(|()| oracle.prepare_query(&case.sql, query));
    let statement_name = prepared.inspect_err(|message| report.add_failure(case, message)).ok()?;
    let views = case.views.iter().map(|arguments| (arguments.clone(), Vec::new())).collect();
    Some(AcceptedQuery { case, application, statement_name, views })
}

fn check_query(query: &AcceptedQuery<'_>, records: &[Record], random: &mut Random, report: &mut Report) {
    let AcceptedQuery { case, application, views, .. } = query;
    let replay = || replay_records(application, views.iter().map(|(arguments, _)| arguments), records, random);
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
    report.non_empty_query_count += usize::from(report.non_empty_result_count > previous_counts.0);
    report.changed_query_count += usize::from(report.changed_result_count > previous_counts.1);
}
