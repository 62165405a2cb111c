//! Decides whether the two systems agree.

use livejoin_data::{Bump, DataType, encode_key};
use livejoin_sql::Query;
use livejoin_test_postgres::postgres::Statement;
use livejoin_test_postgres::postgres::types::{Kind, Type};

use crate::oracle::{Outcome, TextRow, list_statement_parameters, parse_datum};
use crate::replay::Outcomes;
use crate::{QueryCase, Report};

fn format_type(postgres_type: &Type) -> String {
    match postgres_type.kind() {
        Kind::Array(element_type) => format!("{}[]", format_type(element_type)),
        Kind::Enum(_) => postgres_type.name().to_owned(),
        _ => DataType::from_name(postgres_type.name(), &[]).map_or_else(|error| error.to_string(), |it| it.to_string()),
    }
}

/// Compares the types of the parameters, and the names and types of the columns.
pub fn compare_types(query: &Query, statement: &Statement) -> Result<(), String> {
    let parameters =
        list_statement_parameters(query).into_iter().map(|parameter| parameter.data_type.strip_modifiers().to_string());
    let columns = query.columns.iter().map(|column| format!("{} {}", column.name, column.data_type.strip_modifiers()));
    let actual: Vec<_> = parameters.chain(columns).collect();
    let columns = statement.columns().iter().map(|column| format!("{} {}", column.name(), format_type(column.type_())));
    let expected: Vec<_> = statement.params().iter().map(format_type).chain(columns).collect();
    if actual == expected { Ok(()) } else { Err(format!("expected types {expected:?}, got {actual:?}")) }
}

/// Returns whether `sql` has `ORDER BY` outside all parentheses.
fn has_outer_order_by(sql: &str) -> bool {
    sql.match_indices("ORDER BY")
        .any(|(index, _)| sql[..index].matches('(').count() == sql[..index].matches(')').count())
}

/// Compares after `convert_row`, and in order only if `is_ordered`.
fn are_rows_equal<T: Ord>(is_ordered: bool, results: [&[TextRow]; 2], convert_row: impl Fn(&TextRow) -> T) -> bool {
    let [left, right] = results.map(|rows| {
        let mut rows: Vec<T> = rows.iter().map(&convert_row).collect();
        if !is_ordered {
            rows.sort();
        }
        rows
    });
    left == right
}

/// Encodes `row` so that byte equality is SQL equality.
fn encode_row_key(query: &Query, row: &TextRow) -> Vec<u8> {
    let arena = Bump::new();
    encode_key(row.iter().zip(&query.columns).map(|(text, column)| parse_datum(text, &column.data_type, &arena)))
}

/// PostgreSQL's answer for one view at one version.
pub struct Expectation {
    pub outcome: Outcome,
    /// That of `QueryCase::infallible_sql`, if `outcome` is an error.
    pub infallible_outcome: Option<Outcome>,
}

/// Returns whether `message` is one of the errors that `QueryCase::infallible_sql` prevents.
fn is_order_dependent(case: &QueryCase, message: &str) -> bool {
    let messages =
        ["division by zero", "smallint out of range", "more than one row returned by a subquery used as an expression"];
    case.infallible_sql.is_some() && messages.contains(&message)
}

pub fn compare_view(
    case: &QueryCase,
    query: &Query,
    expected: &[Expectation],
    actual: &Outcomes,
    report: &mut Report,
) -> Result<(), String> {
    let is_ordered = case.expects_inherited_order || has_outer_order_by(&case.sql);
    for (&index, outcome) in actual {
        report.result_count += 1;
        let expected = match (&expected[index].infallible_outcome, outcome) {
            (Some(infallible_outcome), Outcome::Rows(_)) => {
                report.postgres_error_count += 1;
                infallible_outcome
            }
            _ => &expected[index].outcome,
        };
        match (expected, outcome) {
            (Outcome::Rows(expected_rows), Outcome::Rows(rows)) => {
                if !are_rows_equal(is_ordered, [expected_rows, rows], TextRow::clone) {
                    if !are_rows_equal(is_ordered, [expected_rows, rows], |row| encode_row_key(query, row)) {
                        let (expected_rows, rows) = (format!("{expected_rows:?}"), format!("{rows:?}"));
                        return Err(format!(
                            "after transaction {index}: expected {expected_rows:.500}, got {rows:.500}"
                        ));
                    }
                    report.equivalent_result_count += 1;
                }
                let previous = index.checked_sub(1).and_then(|index| actual.get(&index));
                report.non_empty_result_count += usize::from(!rows.is_empty());
                report.changed_result_count += usize::from(previous.is_some_and(|previous| previous != outcome));
            }
            (Outcome::Rows(_), Outcome::TooLarge) => {
                return Err(format!("after transaction {index}: only livejoin exceeds a size limit"));
            }
            (Outcome::Rows(_), Outcome::Error(message)) => {
                return Err(format!("after transaction {index}: only livejoin fails, with {message}"));
            }
            (Outcome::TooLarge, Outcome::TooLarge) => report.skipped_result_count += 1,
            (Outcome::Error(expected_message), Outcome::Error(message))
                if expected_message == message || is_order_dependent(case, message) =>
            {
                report.error_result_count += 1;
            }
            (expected, _) => {
                let (expected, outcome) = (format!("{expected:?}"), format!("{outcome:?}"));
                return Err(format!("after transaction {index}: expected {expected:.200}, got {outcome:.200}"));
            }
        }
    }
    Ok(())
}
