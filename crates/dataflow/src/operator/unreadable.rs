//! Decides whether a scan or lookup reads an unreadable value: one that the source could not parse or hold.
//!
//! Operators treat such a value as NULL, so it costs them no test. After each record, every binding whose output might
//! depend on one fails instead, unless a key, a join, a condition on other columns or a page's limit excludes its row.
//! A key needs no such care: the source stores an unreadable value there only if it equals no readable one.

use bumpalo::Bump;
use livejoin_data::{EncodedValue, Row, Table, append_text};

use crate::ViewError;
use crate::stored_row::StoredRow;
use crate::tuple::{Environment, Location, RowId, Scalar, Tuple};

/// The longest text of one key column in an error.
const KEY_CHARACTER_COUNT_MAX: usize = 80;

/// A row that a step outputs for one binding, unless an unreadable value in it fails a condition.
pub(crate) struct OutputRow {
    pub id: RowId,
    pub tuple: Tuple,
}

/// What a step does with an [`OutputRow`], whatever its unreadable values are.
pub(crate) enum RowOutcome {
    Excluded,
    /// It yields at most this row.
    Passed(OutputRow),
    Unknown,
}

pub(crate) fn is_any_unreadable(locations: &[Location], environment: Environment<'_>) -> bool {
    locations.iter().any(|&location| environment.read(location).is_unreadable())
}

pub(crate) fn reads_unreadable_value(scalar: &Scalar, environment: Environment<'_>) -> bool {
    let mut is_unreadable = false;
    scalar.visit_columns(&mut |&location: &Location, _| is_unreadable |= environment.read(location).is_unreadable());
    is_unreadable
}

/// Returns whether `filter` rejects the tuple of `environment`, whatever its unreadable values are.
pub(crate) fn is_rejected(filter: Option<&Scalar>, environment: Environment<'_>) -> bool {
    filter.into_iter().cloned().flat_map(Scalar::into_conjuncts).any(|condition| {
        !reads_unreadable_value(&condition, environment)
            && environment.evaluate_predicate(&condition, &Bump::new()) == Ok(false)
    })
}

/// Returns whether the outcome of `filter` may depend on an unreadable value.
///
/// Such a row may pass, so that it reaches the joins that can exclude it. If none does, its view fails, so no result
/// contains it.
#[cold]
pub(crate) fn is_undecided(filter: &Scalar, environment: Environment<'_>) -> bool {
    reads_unreadable_value(filter, environment) && !is_rejected(Some(filter), environment)
}

pub(crate) fn create_redacted_error(table: &Table, column: u32) -> ViewError {
    let message = format!(
        "column \"{}\" of table \"{}\" cannot be read in a row, which is not named because the query's conditions may \
         exclude it",
        table.columns[column as usize].name, table.name
    );
    ViewError::UnreadableValue(message.into())
}

pub(crate) fn create_error(table: &Table, row: &StoredRow, column: u32) -> ViewError {
    let format_value = |value: EncodedValue<'_>| {
        if value.is_unreadable() {
            return "?".to_owned();
        }
        let mut text = Vec::new();
        append_text(&mut text, value.decode());
        String::from_utf8_lossy(&text).chars().take(KEY_CHARACTER_COUNT_MAX).collect()
    };
    let names: Vec<_> = table.primary_key.iter().map(|&index| table.columns[index].name.as_str()).collect();
    let values: Vec<_> = Row::new(row.get_key()).iter_encoded().map(format_value).collect();
    let message = format!(
        "column \"{}\" of table \"{}\" cannot be read in the row with key ({})=({}): {}",
        table.columns[column as usize].name,
        table.name,
        names.join(", "),
        values.join(", "),
        row.get_column(column).get_unreadable_cause().unwrap_or_default()
    );
    ViewError::UnreadableValue(message.into())
}
