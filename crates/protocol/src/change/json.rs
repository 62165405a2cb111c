//! Writes changes as JSON, for clients that do not use the compact protocol.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use bumpalo::Bump;
use livejoin_data::append_json_string;

use super::merge::{MergedChange, MergedRow};
use super::{ChangeBody, DecodeError, Operation, ResultChange, RowKey, Value};

/// The name of each column of a query, as a JSON string.
#[derive(Clone, Debug, Default)]
pub struct ColumnNames(Vec<String>);

impl ColumnNames {
    pub fn new<'a>(names: impl Iterator<Item = &'a str>) -> Self {
        Self(names.map(|name| serde_json::Value::from(name).to_string()).collect())
    }
}

/// Holds only buffers. In each of them, an entry is followed by a comma.
#[derive(Debug, Default)]
pub struct JsonWriter {
    inserts: Vec<u8>,
    updates: Vec<u8>,
    deletes: Vec<u8>,
    indexes: Vec<u8>,
    new_indexes: Vec<(u32, RowKey)>,
}

impl JsonWriter {
    /// Appends the non-empty members among `insert`, `update`, `delete` and `index`, each preceded by a comma.
    pub fn append_members(
        &mut self,
        output: &mut Vec<u8>,
        body: &ChangeBody,
        column_names: &ColumnNames,
        is_ordered: bool,
    ) -> Result<(), DecodeError> {
        [&mut self.inserts, &mut self.updates, &mut self.deletes, &mut self.indexes].into_iter().for_each(Vec::clear);
        self.new_indexes.clear();
        body.visit_operations(&Bump::new(), |key, operation| self.append_operation(key, operation, column_names))?;
        if is_ordered {
            self.new_indexes.sort_unstable();
            for (index, key) in &self.new_indexes {
                append_key(&mut self.indexes, key, b':');
                self.indexes.extend_from_slice(itoa::Buffer::new().format(*index).as_bytes());
                self.indexes.push(b',');
            }
        }
        for (opening, entries, closing) in [
            (r#","insert":{"#, &self.inserts, b'}'),
            (r#","update":{"#, &self.updates, b'}'),
            (r#","delete":["#, &self.deletes, b']'),
            (r#","index":{"#, &self.indexes, b'}'),
        ] {
            if !entries.is_empty() {
                output.extend_from_slice(opening.as_bytes());
                output.extend_from_slice(entries);
                close_list(output, closing);
            }
        }
        Ok(())
    }

    fn append_operation(
        &mut self,
        key: &RowKey,
        operation: Operation<'_, '_>,
        column_names: &ColumnNames,
    ) -> Result<(), DecodeError> {
        match operation {
            Operation::Insert { new_index, values, .. } => {
                append_key(&mut self.inserts, key, b':');
                append_row(&mut self.inserts, values);
                self.new_indexes.push((new_index, *key));
            }
            Operation::Update { column_indexes, values, .. } => {
                append_key(&mut self.updates, key, b':');
                self.updates.push(b'{');
                for (&column_index, value) in column_indexes.iter().zip(values) {
                    let name = column_names.0.get(column_index);
                    let name = name.ok_or_else(|| DecodeError::create_out_of_range("column index", column_index))?;
                    self.updates.extend_from_slice(name.as_bytes());
                    self.updates.push(b':');
                    value.append_json(&mut self.updates);
                    self.updates.push(b',');
                }
                close_list(&mut self.updates, b'}');
                self.updates.push(b',');
            }
            Operation::Delete { .. } => append_key(&mut self.deletes, key, b','),
            Operation::Move { new_index, .. } => self.new_indexes.push((new_index, *key)),
        }
        Ok(())
    }
}

impl Value<'_> {
    #[inline]
    pub fn append_json(self, output: &mut Vec<u8>) {
        match self {
            Self::Null => output.extend_from_slice(b"null"),
            Self::Integer(integer) => output.extend_from_slice(itoa::Buffer::new().format(integer).as_bytes()),
            Self::String(string) => append_json_string(output, string),
            Self::Json(json) => output.extend_from_slice(json),
        }
    }
}

/// Appends the JSON array of rows that `changes` produce from an empty result, in the query's order.
pub fn append_json_rows<'a>(
    output: &mut Vec<u8>,
    changes: impl Iterator<Item = &'a ResultChange>,
) -> Result<(), DecodeError> {
    let arena = Bump::new();
    let merged = MergedChange::compose(changes, &arena)?;
    output.push(b'[');
    for (_, key) in &merged.new_indexes {
        if let Some(MergedRow::Inserted(values)) = merged.rows.get(key) {
            append_row(output, values);
        }
    }
    close_list(output, b']');
    Ok(())
}

/// Returns `key` as JSON messages have it, without quotes.
pub fn encode_row_key(key: &RowKey) -> [u8; 16] {
    let mut text = [0; 16];
    URL_SAFE_NO_PAD.encode_slice(key, &mut text).expect("12 bytes take 16 characters");
    text
}

fn append_key(output: &mut Vec<u8>, key: &RowKey, separator: u8) {
    output.push(b'"');
    output.extend_from_slice(&encode_row_key(key));
    output.extend_from_slice(&[b'"', separator]);
}

/// Appends an array and a comma.
fn append_row(output: &mut Vec<u8>, values: &[Value<'_>]) {
    output.push(b'[');
    for value in values {
        value.append_json(output);
        output.push(b',');
    }
    close_list(output, b']');
    output.push(b',');
}

/// Replaces the comma after the last entry, if there is one.
fn close_list(output: &mut Vec<u8>, closing: u8) {
    output.pop_if(|byte| *byte == b',');
    output.push(closing);
}
