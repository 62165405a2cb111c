//! Replaces each stored value that the source could not read by an error value that names its column and row. Stateless.

use std::rc::Rc;

use livejoin_data::{EncodedValue, EvaluationError, Row, Table, append_text, redact_operands};

use super::Context;
use super::errors::{RowMapper, append_result};
use crate::collections::Slot;
use crate::stored_row::StoredRow;
use crate::tuple::Tuple;

/// The longest text of one key column in an error.
const KEY_CHARACTER_COUNT_MAX: usize = 80;

/// The last source of each tuple is a row of `table`.
#[derive(Clone)]
pub(crate) struct DescribeUnreadable {
    pub table: Rc<Table>,
    /// The columns that the plan reads, and that may be unreadable.
    pub columns: Rc<[u32]>,
}

impl RowMapper for DescribeUnreadable {
    fn map_row(&self, _: Slot, mut tuple: Tuple, _: i64, _: &mut Context<'_>) -> Option<Tuple> {
        // The row that a failed key yields has no primary key, and already has its messages.
        if let Some(Some(row)) = tuple.last_mut()
            && !row.get_key().is_empty()
            && self.columns.iter().any(|&column| row.get_column(column).is_unreadable())
        {
            let mut bytes = Vec::new();
            for (value, column) in row.get_values().iter_encoded().zip(0..) {
                match value.is_unreadable() && self.columns.contains(&column) {
                    true => append_result(&mut bytes, Err(create_error(&self.table, row, column))),
                    false => bytes.extend_from_slice(value.as_bytes()),
                }
            }
            *row = StoredRow::new(&bytes, &[]);
        }
        Some(tuple)
    }
}

fn create_error(table: &Table, row: &StoredRow, column: u32) -> EvaluationError {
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
    let prefix =
        format!("column \"{}\" of table \"{}\" cannot be read", table.columns[column as usize].name, table.name);
    let cause = row.get_column(column).get_unreadable_cause().unwrap_or_default();
    let message = format!("{prefix} in the row with key ({})=({}): {cause}", names.join(", "), values.join(", "));
    let redacted_cause = redact_operands(cause).unwrap_or_else(|| cause.to_owned());
    EvaluationError::from_messages(&message, &format!("{prefix}: {redacted_cause}"))
}
