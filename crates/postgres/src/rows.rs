//! Encodes PostgreSQL's text values as rows and keys. The snapshot and the stream share it, so their rows are equal.
//!
//! A value that cannot be parsed or held is stored as *unreadable*, which fails only the views that read it.

use std::borrow::Cow;
use std::collections::BTreeMap;

use livejoin_data::{
    Bump, DataType, Datum, EncodedValue, Expr, Row, append_datum, append_key, append_text, build_unreadable,
    parse_large_output, parse_text,
};
use xxhash_rust::xxh3::xxh3_128;

use crate::error::Reload;
use crate::generated::has_length_limit;
use crate::large_rows::get_omitted_size;
use crate::mapping::TableMapping;

pub(crate) const STALE_VALUE_CAUSE: &str = "an update may have kept a generated value from before the column was widened; \
    to avoid further copies, run UPDATE ... SET input = input, with a column that the expression reads";

/// One value as PostgreSQL sent it.
#[derive(Clone, Copy)]
pub(crate) enum Cell<'a> {
    Null,
    Text(&'a [u8]),
    /// A TOAST value that an update left alone.
    Unchanged,
}

#[derive(Clone, Copy)]
enum StoredValue<'a> {
    Readable(Datum<'a>),
    Unreadable(EncodedValue<'a>),
}

impl<'a> StoredValue<'a> {
    fn get_datum(self) -> Datum<'a> {
        if let Self::Readable(datum) = self { datum } else { Datum::Null }
    }

    fn get_unreadable(self) -> Option<EncodedValue<'a>> {
        if let Self::Unreadable(value) = self { Some(value) } else { None }
    }

    fn has_encoding(self, encoded: EncodedValue<'_>) -> bool {
        let mut output = Vec::new();
        self.append_to(&mut output, append_datum);
        output == encoded.as_bytes()
    }

    /// `append` is `append_datum` or `append_key`.
    fn append_to(self, output: &mut Vec<u8>, append: impl Fn(&mut Vec<u8>, Datum<'_>)) {
        match self {
            Self::Readable(datum) => append(output, datum),
            Self::Unreadable(value) => output.extend_from_slice(value.as_bytes()),
        }
    }
}

/// Returns whether `expression` reads a column whose index satisfies `predicate`.
fn has_input(expression: &Expr<usize>, predicate: impl Fn(usize) -> bool) -> bool {
    let mut has_match = false;
    expression.visit_columns(&mut |&input, _| has_match |= predicate(input));
    has_match
}

/// Returns false if either value is NULL.
fn has_equal_text(left: Datum<'_>, right: Datum<'_>) -> bool {
    let format_datum = |datum| {
        let mut text = Vec::new();
        append_text(&mut text, datum);
        text
    };
    !left.is_null() && !right.is_null() && format_datum(left) == format_datum(right)
}

/// Returns whether `data_type` is an enum or an array of one, and `text` would be readable if it had the labels.
fn is_list_of_labels(text: &str, data_type: &DataType, arena: &Bump) -> bool {
    match data_type.get_element_type() {
        Some(DataType::Enum(_)) => parse_text(text, &DataType::Text.into_array(), arena).is_ok(),
        _ => matches!(data_type, DataType::Enum(_)),
    }
}

/// After an error, the table has to be copied again.
impl TableMapping {
    /// `get_cell` takes an index into `copied_columns`. `old_row` supplies the unchanged values.
    pub fn encode_row<'a>(
        &'a self,
        get_cell: impl Fn(usize) -> Cell<'a>,
        old_row: Option<Row<'a>>,
        arena: &'a Bump,
    ) -> Result<Vec<u8>, Reload> {
        let value_count = self.list_stored_columns().max().map_or(0, |index| index + 1);
        let values = arena.alloc_slice_fill_copy(value_count, StoredValue::Readable(Datum::Null));
        let mut capacity = value_count;
        for (cell_index, &index) in self.copied_columns.iter().enumerate() {
            let cell = get_cell(cell_index);
            values[index] = self.parse_cell(index, cell, old_row, arena)?;
            if let (Cell::Text(text), StoredValue::Readable(_)) = (cell, values[index]) {
                capacity += text.len() + 1;
            }
        }
        for (index, expression) in &self.generated_columns {
            let get_input_cell =
                |input| get_cell(self.copied_columns.binary_search(&input).expect("inputs are copied"));
            let is_omitted = |input| matches!(get_input_cell(input), Cell::Unchanged);
            let is_unknown = |input: usize| match values[input] {
                // A TOAST value is not NULL, so the old row is from the log, which lacks the private columns.
                StoredValue::Readable(datum) => datum.is_null() && is_omitted(input),
                // The old value was computed from an input that is too large to store.
                StoredValue::Unreadable(_) => {
                    is_omitted(input) && old_row.is_some_and(|row| !row.get_encoded(*index).is_unreadable())
                }
            };
            let may_differ = |input| !is_omitted(input) && !self.is_value_kept(input, values[input], old_row);
            values[*index] = if !has_input(expression, is_unknown) {
                self.compute_value(*index, expression, values, get_input_cell, arena)?
            } else if has_input(expression, may_differ) {
                return Err(self.create_error(*index, "an update omits a large input that this source has not stored"));
            } else {
                self.parse_cell(*index, Cell::Unchanged, old_row, arena)?
            };
        }
        let mut row = Vec::with_capacity(capacity);
        values.iter().for_each(|value| value.append_to(&mut row, append_datum));
        let omitted_bytes = values.iter().filter_map(|value| get_omitted_size(value.get_unreadable()?)).sum();
        self.limit_row_size(row, omitted_bytes, arena)
    }

    /// Returns whether `old_row` is known to have `value` in the column at `index`.
    fn is_value_kept(&self, index: usize, value: StoredValue<'_>, old_row: Option<Row<'_>>) -> bool {
        let may_be_unknown = self.private_columns.contains(&index) && matches!(value.get_datum(), Datum::Null);
        !may_be_unknown && old_row.is_some_and(|row| value.has_encoding(row.get_encoded(index)))
    }

    fn compute_value<'a>(
        &self,
        index: usize,
        expression: &'a Expr<usize>,
        values: &[StoredValue<'a>],
        get_input_cell: impl Fn(usize) -> Cell<'a>,
        arena: &'a Bump,
    ) -> Result<StoredValue<'a>, Reload> {
        let parse_large_input = |input: usize| match get_input_cell(input) {
            Cell::Text(text) => parse_large_output(str::from_utf8(text).ok()?, &self.table.columns[input].data_type),
            _ => None,
        };
        let mut large_inputs = BTreeMap::new();
        expression.visit_columns(&mut |&input, _| {
            if values[input].get_unreadable().is_some() {
                large_inputs.entry(input).or_insert_with(|| parse_large_input(input));
            }
        });
        if large_inputs.values().any(Option::is_none) {
            return Ok(mark_unreadable(b"", "it is generated from an unreadable value", arena));
        }
        let get_input =
            |input: &usize| large_inputs.get(input).copied().flatten().unwrap_or(values[*input].get_datum());
        let may_exceed_limit = !large_inputs.is_empty() || has_length_limit(&self.table.columns[index].data_type);
        match (expression.evaluate(&get_input, arena), self.interval_modifiers.get(&index)) {
            (Ok(Datum::Interval(interval)), Some(modifier)) => match modifier.adjust_interval(interval) {
                Some(interval) => Ok(StoredValue::Readable(Datum::Interval(interval))),
                None => Ok(mark_unreadable(b"", "interval out of range", arena)),
            },
            (Ok(datum), _) if may_exceed_limit && !datum.is_null() => {
                let mut text = Vec::new();
                append_text(&mut text, datum);
                match parse_text(
                    arena.alloc_str(&String::from_utf8_lossy(&text)),
                    &self.table.columns[index].data_type,
                    arena,
                ) {
                    Ok(datum) => Ok(StoredValue::Readable(datum)),
                    Err(error) => Ok(mark_unreadable(&text, &error.to_string(), arena)),
                }
            }
            (Ok(datum), _) => Ok(StoredValue::Readable(datum)),
            (Err(error), _) => Ok(mark_unreadable(b"", &error.to_string(), arena)),
        }
    }

    /// Returns `row` as the log stores it: with NULL in the private columns.
    pub fn remove_private_values<'a>(&self, row: &'a [u8]) -> Cow<'a, [u8]> {
        if self.private_columns.is_empty() {
            return Cow::Borrowed(row);
        }
        let mut output = Vec::new();
        for (index, value) in Row::new(row).iter_encoded().enumerate() {
            match self.private_columns.contains(&index) {
                true => append_datum(&mut output, Datum::Null),
                false => output.extend_from_slice(value.as_bytes()),
            }
        }
        Cow::Owned(output)
    }

    /// Returns the generated columns whose stored values a copy can read.
    pub fn list_verifiable_columns(&self) -> Vec<usize> {
        let is_verifiable = |index: &usize| {
            let column = self.upstream.get_column(*index);
            column.is_readable && column.generation.as_ref().is_some_and(|generation| generation.is_stored)
        };
        self.generated_columns.iter().map(|(index, _)| *index).filter(is_verifiable).collect()
    }

    /// Compares PostgreSQL's `cell` with the computed value of `row` at `index`. Returns `row` with the value of `cell` if
    /// that is *stale*: PostgreSQL computes no stored value again when the type of its column changes.
    pub fn verify_generated_value(
        &self,
        row: &[u8],
        index: usize,
        cell: Cell<'_>,
        arena: &Bump,
    ) -> Result<Option<Vec<u8>>, Reload> {
        let (computed, stored) = (Row::new(row).get_encoded(index), self.parse_cell(index, cell, None, arena)?);
        let StoredValue::Readable(stored_datum) = stored else { return Ok(None) };
        if computed.is_unreadable() || stored.has_encoding(computed) {
            return Ok(None);
        }
        // The encodings of NaN differ in their sign, which its text omits.
        if has_equal_text(computed.decode(), stored_datum) {
            return Ok(None);
        }
        let mut output = Vec::new();
        for (column_index, value) in Row::new(row).iter_encoded().enumerate() {
            match column_index == index {
                true => stored.append_to(&mut output, append_datum),
                false => output.extend_from_slice(value.as_bytes()),
            }
        }
        Ok(Some(output))
    }

    /// Fails if the update from `old_row` to `row` may have kept a stale value. PostgreSQL computes one again if the
    /// statement names an input, which no message shows unless that input has changed.
    pub fn check_stale_values(&self, old_row: Row<'_>, row: Row<'_>, has_unchanged_cell: bool) -> Result<(), Reload> {
        let is_equal = |index| old_row.get_encoded(index).as_bytes() == row.get_encoded(index).as_bytes();
        let is_unknown = |index| {
            self.private_columns.contains(&index)
                && StoredValue::Readable(Datum::Null).has_encoding(old_row.get_encoded(index))
        };
        for (index, expression) in &self.generated_columns {
            // `encode_row` keeps the old value if it lacks an omitted input.
            let is_missing = |input| is_unknown(input) || old_row.get_encoded(input).is_unreadable();
            let may_differ = !is_equal(*index) || has_unchanged_cell && has_input(expression, is_missing);
            if may_differ && !has_input(expression, |input| !is_equal(input) && !is_unknown(input)) {
                return Err(self.create_error(*index, STALE_VALUE_CAUSE));
            }
        }
        Ok(())
    }

    pub fn encode_key<'a>(&self, get_cell: impl Fn(usize) -> Cell<'a>, arena: &'a Bump) -> Result<Vec<u8>, Reload> {
        let mut key = Vec::new();
        for &index in &self.table.primary_key {
            let cell_index = self.copied_columns.binary_search(&index).expect("key columns are copied");
            self.parse_cell(index, get_cell(cell_index), None, arena)?.append_to(&mut key, append_key);
        }
        Ok(key)
    }

    pub fn extract_key(&self, row: &[u8]) -> Vec<u8> {
        let mut key = Vec::new();
        self.table.append_primary_key(&mut key, Row::new(row));
        key
    }

    fn parse_cell<'a>(
        &self,
        index: usize,
        cell: Cell<'a>,
        old_row: Option<Row<'a>>,
        arena: &'a Bump,
    ) -> Result<StoredValue<'a>, Reload> {
        match cell {
            Cell::Null => Ok(StoredValue::Readable(Datum::Null)),
            Cell::Text(bytes) => {
                let Ok(text) = str::from_utf8(bytes) else {
                    return Ok(mark_unreadable(bytes, "it does not convert to UTF-8", arena));
                };
                let data_type = &self.table.columns[index].data_type;
                // The value may be from a transaction that has widened the type, which the mapping does not have yet.
                match parse_text(text, &data_type.strip_modifiers(), arena) {
                    Ok(datum) => Ok(StoredValue::Readable(datum)),
                    Err(_) if is_list_of_labels(text, data_type, arena) => {
                        Err(self.create_error(index, "it has an enum label that is newer than the compiled queries"))
                    }
                    Err(error) => Ok(mark_unreadable(bytes, &error.to_string(), arena)),
                }
            }
            Cell::Unchanged => match old_row.map(|row| row.get_encoded(index)) {
                Some(value) if value.is_unreadable() => Ok(StoredValue::Unreadable(value)),
                Some(value) => Ok(StoredValue::Readable(value.decode())),
                None => Err(self.create_error(index, "it is marked as unchanged, and the previous row is unknown")),
            },
        }
    }

    /// Returns whether a query could miss a row that has an unreadable value in the column at `index`.
    pub fn requires_readable_values(&self, index: usize) -> bool {
        self.key_columns.contains(&index) && self.may_equal_readable_value(index)
    }

    /// A number with too many digits may only have trailing zeros, and a value that was not computed can be any.
    /// Every other unreadable value differs from all readable ones in its size, shape, range or characters.
    fn may_equal_readable_value(&self, index: usize) -> bool {
        let data_type = &self.table.columns[index].data_type;
        matches!(data_type.get_element_type().unwrap_or(data_type), DataType::Numeric(_) | DataType::Jsonb)
            || self.generated_columns.iter().any(|(generated_index, _)| *generated_index == index)
    }

    pub fn create_error(&self, index: usize, cause: &str) -> Reload {
        let (column_name, table_name) = (&self.table.columns[index].name, &self.table.name);
        Reload::new(format!("cannot read a value of column \"{column_name}\" of \"{table_name}\": {cause}"))
    }
}

fn mark_unreadable<'a>(text: &[u8], cause: &str, arena: &'a Bump) -> StoredValue<'a> {
    // Tabs see the cause, so it must not quote the value.
    let cause = cause.split(": \"").next().unwrap_or(cause);
    StoredValue::Unreadable(build_unreadable(cause, xxh3_128(text), arena))
}
