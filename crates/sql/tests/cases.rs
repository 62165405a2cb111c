//! Data-driven tests. A file in `cases/` holds blocks of input, `----` and expected output, separated by blank lines.
//! `UPDATE_EXPECT=1 cargo test` rewrites the outputs.

use std::path::Path;

use expect_test::expect_file;
use livejoin_data::Table;
use livejoin_sql::{Application, ApplicationSource, CompileError, Node, Operator, Variable};

fn check_cases(file_name: &str, run_case: impl Fn(&str) -> String) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cases").join(file_name);
    let text = std::fs::read_to_string(&path).unwrap();
    let inputs = text.split("\n\n").map(|case| case.split("\n----").next().unwrap().trim_end());
    let cases: Vec<String> = inputs.map(|input| format!("{input}\n----\n{}\n", run_case(input).trim_end())).collect();
    expect_file![path].assert_eq(&cases.join("\n"));
}

fn compile_queries(queries_sql: String) -> Result<Application, CompileError> {
    let schema_sql = include_str!("cases/schema.sql").to_owned();
    let config_toml = Some("[partitioning]\ncolumn = \"team_id\"\ncount = 16".to_owned());
    Application::compile(&ApplicationSource { schema_sql, queries_sql, config_toml }, None)
}

/// Checks the invariants that an executor relies on. `defined` are the variables of the enclosing joins.
fn check_node(node: &Node, defined: &[Variable]) {
    assert!(node.bindings.iter().all(|variable| defined.contains(variable)), "unbound variable in {node:?}");
    assert!(node.columns.iter().all(|variable| !defined.contains(variable)), "redefined variable in {node:?}");
    match &node.operator {
        Operator::Join { left, right, .. } => {
            check_node(left, defined);
            check_node(right, &[defined, &left.columns].concat());
        }
        _ => node.list_inputs().into_iter().for_each(|input| check_node(input, defined)),
    }
}

/// Returns the given sections of the statement's explanation.
fn explain_statement(statement: &str, section_titles: &[&str]) -> String {
    let application = compile_queries(format!("-- name: q\n{statement}")).unwrap_or_else(|error| panic!("{error}"));
    let query = application.get_query("q").unwrap();
    check_node(&query.plan.root, &query.plan.parameters);
    assert!(query.plan.output.iter().all(|variable| query.plan.root.columns.contains(variable)));
    let (explanation, mut is_selected) = (query.explain(application.get_schema()), false);
    let lines = explanation.lines().filter_map(|line| {
        is_selected = line.strip_suffix(':').map_or(is_selected, |title| section_titles.contains(&title));
        line.strip_prefix("  ").filter(|_| is_selected)
    });
    lines.collect::<Vec<_>>().join("\n")
}

fn format_table(table: &Table) -> String {
    let columns = table.columns.iter().map(|column| {
        let constraint = if column.is_dropped {
            " DROPPED"
        } else if column.is_nullable {
            ""
        } else {
            " NOT NULL"
        };
        let default = column.default.as_ref().map(|value| format!(" DEFAULT {value:?}")).unwrap_or_default();
        format!("  {} {}{constraint}{default}\n", column.name, column.data_type)
    });
    format!("table {} {}, key {:?}\n{}", table.id.0, table.name, table.primary_key, columns.collect::<String>())
}

/// Deploys the schemas that `-- deploy` separates, in order. A line `-- toml: TEXT` is a line of the configuration.
fn deploy_schemas(input: &str) -> String {
    let deploy_schema = |previous: Option<Application>, schema_sql: &str| {
        let config_lines = schema_sql.lines().filter_map(|line| line.strip_prefix("-- toml: "));
        let config_toml = Some(config_lines.collect::<Vec<_>>().join("\n"));
        let source = ApplicationSource { schema_sql: schema_sql.to_owned(), queries_sql: String::new(), config_toml };
        Application::compile(&source, previous.as_ref()).map(Some)
    };
    match input.split("\n-- deploy\n").try_fold(None, deploy_schema).map(Option::unwrap) {
        Ok(application) => {
            let warnings = application.list_warnings().iter().map(|warning| format!("warning: {}\n", warning.message));
            application.get_schema().tables.iter().map(format_table).chain(warnings).collect()
        }
        Err(error) => error.to_string(),
    }
}

#[test]
fn plan_statements() {
    check_cases("plans.txt", |statement| explain_statement(statement, &["plan"]));
}

#[test]
fn confine_table_references() {
    check_cases("partitions.txt", |statement| explain_statement(statement, &["streams"]));
}

#[test]
fn report_orders_without_an_index() {
    check_cases("orders.txt", |statement| {
        let application = compile_queries(format!("-- name: q\n{statement}")).unwrap();
        let lines = application.get_query("q").unwrap().list_unindexed_orders(application.get_schema());
        if lines.is_empty() { "indexed".to_owned() } else { lines.join("\n") }
    });
}

#[test]
fn infer_parameters_and_columns() {
    check_cases("types.txt", |statement| explain_statement(statement, &["parameters", "columns"]));
}

#[test]
fn refuse_statements() {
    check_cases("errors.txt", |input| {
        compile_queries(format!("-- name: q\n{input}")).map(drop).expect_err(input).to_string()
    });
}

#[test]
fn read_and_change_schemas() {
    check_cases("schemas.txt", deploy_schemas);
}

#[test]
fn read_pg_dump_output_with_any_line_ending() {
    let dump = include_str!("cases/pg_dump.sql");
    let expected = expect_file!["expected/pg_dump.txt"];
    expected.assert_eq(&deploy_schemas(dump));
    assert_eq!(deploy_schemas(&format!("\u{feff}{}", dump.replace('\n', "\r\n"))), deploy_schemas(dump));
}
