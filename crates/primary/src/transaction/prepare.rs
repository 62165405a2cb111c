//! Checks a transaction's JSON against the schema, and encodes its keys and rows.

use std::ops::Range;

use livejoin_data::{
    Bump, Column, Datum, Row, Schema, Table, Value, append_datum, append_key, escape_reserved_keys, parse_json,
};
use livejoin_writer::MutationId;
use serde_json::value::RawValue;

use super::json::{Fields, LoadJson, OperationJson, OperationKind, Text, TransactionJson};
use super::{Action, OPERATION_COUNT_MAX, Operation, Operations, ROW_BYTES_MAX, TRANSACTION_BYTES_MAX, append_range};
use crate::ApiError;
use crate::error::check_limit;
use crate::idempotency::{IdempotencyKey, IdempotentRequest};

/// Completes `request` from `json`, also if an operation is invalid.
pub(super) fn prepare_operations(
    schema: &Schema,
    json: &[u8],
    request: &mut Option<IdempotentRequest>,
) -> Result<Operations, ApiError> {
    let json = escape_reserved_keys(decode_utf8(json)?);
    let transaction: TransactionJson<'_> = serde_json::from_str(&json)?;
    if let (None, Some(key)) = (*request, &transaction.idempotency_key) {
        *request = Some(IdempotentRequest::new(IdempotencyKey::new(key.0.as_bytes())?));
    }
    if let Some(request) = request {
        request.operations_hash = transaction.compute_operations_hash();
    }
    let mut encoder = Encoder::new(schema, transaction.operations.len(), json.len())?;
    for (index, operation) in transaction.operations.iter().enumerate() {
        encoder.add_operation(operation).map_err(|error| error.add_operation_index(index))?;
    }
    Ok(Operations { mutation_id: transaction.mutation_id.map(parse_mutation_id).transpose()?, ..encoder.operations })
}

fn parse_mutation_id(Text(text): Text<'_>) -> Result<MutationId, ApiError> {
    MutationId::new(text.as_bytes()).ok_or_else(|| {
        let (length, bytes_max) = (text.len(), MutationId::BYTES_MAX);
        ApiError::MalformedRequest(format!("mutation_id has {length} bytes, and must have 1 to {bytes_max}"))
    })
}

pub(super) fn prepare_load(
    schema: &Schema,
    json: &[u8],
    request: &mut Option<IdempotentRequest>,
) -> Result<Operations, ApiError> {
    let json = escape_reserved_keys(decode_utf8(json)?);
    let load: LoadJson<'_> = serde_json::from_str(&json)?;
    if let Some(request) = request {
        request.operations_hash = load.compute_operations_hash();
    }
    let (table_index, table) = find_table(schema, &load.table.0)?;
    let columns = load.columns.iter().map(|name| find_column(schema, table, &name.0)).collect::<Result<Vec<_>, _>>()?;
    let mut encoder = Encoder::new(schema, load.rows.len(), json.len())?;
    for (index, row) in load.rows.iter().enumerate() {
        encoder.add_loaded_row(table_index, &columns, row).map_err(|error| error.add_operation_index(index))?;
    }
    Ok(encoder.operations)
}

/// One pass over the whole input is faster than the parser's validation of each string.
fn decode_utf8(json: &[u8]) -> Result<&str, ApiError> {
    str::from_utf8(json).map_err(|error| ApiError::MalformedRequest(format!("the request is not UTF-8: {error}")))
}

fn find_table<'a>(schema: &'a Schema, name: &str) -> Result<(usize, &'a Table), ApiError> {
    let found = schema.tables.iter().enumerate().find(|(_, table)| table.name == name);
    found.ok_or_else(|| match schema.find_unsupported(name, None) {
        Some(object) => ApiError::Unsupported(object.to_string()),
        None => ApiError::UnknownTable { table: name.to_owned() },
    })
}

fn find_column(schema: &Schema, table: &Table, name: &str) -> Result<usize, ApiError> {
    let create_error = || match schema.find_unsupported(&table.name, Some(name)) {
        Some(object) => ApiError::Unsupported(object.to_string()),
        None => ApiError::UnknownColumn { table: table.name.clone(), column: name.to_owned() },
    };
    table.find_column(name).map(|(index, _)| index).ok_or_else(create_error)
}

struct Encoder<'a> {
    schema: &'a Schema,
    operations: Operations,
    /// The values of the object that is being encoded, by column index.
    values: Vec<Option<&'a RawValue>>,
    arena: Bump,
    key: Vec<u8>,
}

impl<'a> Encoder<'a> {
    fn new(schema: &'a Schema, operation_count: usize, json_bytes: usize) -> Result<Self, ApiError> {
        check_limit("the number of operations", operation_count, OPERATION_COUNT_MAX)?;
        let operations = Operations {
            mutation_id: None,
            // The rows, and their compressed forms.
            bytes: Vec::with_capacity(json_bytes * 7 / 4),
            list: Vec::with_capacity(operation_count),
            codec: None,
            has_distinct_keys: false,
        };
        Ok(Self { schema, operations, values: Vec::new(), arena: Bump::new(), key: Vec::new() })
    }

    fn add_operation(&mut self, operation: &OperationJson<'a>) -> Result<(), ApiError> {
        let (table_index, table) = find_table(self.schema, &operation.table.0)?;
        operation.check_members()?;
        let (key, action) = match operation.op {
            OperationKind::Insert => {
                self.set_fields(table, "row", &operation.row)?;
                return self.add_insert(table_index);
            }
            OperationKind::Update => {
                let key = self.encode_key(table, &operation.key)?;
                self.set_fields(table, "set", &operation.set)?;
                let mut identifying_columns = table.primary_key.iter().chain(&table.partition_column);
                let may_move_row = identifying_columns.any(|&index| self.values[index].is_some());
                (key, Action::Update { assignments: self.encode_assignments(table)?, may_move_row })
            }
            OperationKind::Delete => (self.encode_key(table, &operation.key)?, Action::Delete),
        };
        self.push_operation(Operation { table: table.id, table_index, key, action })
    }

    fn add_loaded_row(&mut self, table_index: usize, columns: &[usize], row: &[&'a RawValue]) -> Result<(), ApiError> {
        if row.len() != columns.len() {
            return Err(ApiError::MalformedRequest(format!("expected {} values, got {}", columns.len(), row.len())));
        }
        self.set_values(&self.schema.tables[table_index], columns.iter().zip(row).map(|(&i, &value)| Ok((i, value))))?;
        self.add_insert(table_index)
    }

    fn push_operation(&mut self, operation: Operation) -> Result<(), ApiError> {
        self.operations.list.push(operation);
        check_limit("the size of the transaction in bytes", self.operations.bytes.len(), TRANSACTION_BYTES_MAX)
    }

    fn set_fields(&mut self, table: &Table, member: &str, fields: &Option<Fields<'a>>) -> Result<(), ApiError> {
        let fields = fields.as_ref().ok_or_else(|| ApiError::MalformedRequest(format!("\"{member}\" is missing")))?;
        let schema = self.schema;
        self.set_values(table, fields.0.iter().map(|(name, value)| Ok((find_column(schema, table, &name.0)?, *value))))
    }

    fn set_values(
        &mut self,
        table: &Table,
        values: impl Iterator<Item = Result<(usize, &'a RawValue), ApiError>>,
    ) -> Result<(), ApiError> {
        self.arena.reset();
        self.values.clear();
        self.values.resize(table.columns.len(), None);
        for entry in values {
            let (index, value) = entry?;
            if self.values[index].replace(value).is_some() {
                let name = &table.columns[index].name;
                return Err(ApiError::MalformedRequest(format!("column \"{name}\" is given more than once")));
            }
        }
        Ok(())
    }

    fn add_insert(&mut self, table_index: usize) -> Result<(), ApiError> {
        let (table, bytes) = (&self.schema.tables[table_index], &mut self.operations.bytes);
        let start = bytes.len();
        for (column, json) in table.columns.iter().zip(&self.values) {
            let datum = if column.is_dropped { Datum::Null } else { parse_value(table, column, *json, &self.arena)? };
            append_datum(bytes, datum);
        }
        let row = start..bytes.len();
        check_limit("the size of a row in bytes", row.len(), ROW_BYTES_MAX)?;
        let partition = self.schema.get_stream(table, Row::new(&bytes[start..])).partition;
        self.key.clear();
        table.append_primary_key(&mut self.key, Row::new(&bytes[start..]));
        let key = append_range(bytes, |bytes| bytes.extend_from_slice(&self.key));
        self.push_operation(Operation {
            table: table.id,
            table_index,
            key,
            action: Action::Insert { partition, row, compressed_row: None },
        })
    }

    fn encode_key(&mut self, table: &Table, fields: &Option<Fields<'a>>) -> Result<Range<usize>, ApiError> {
        self.set_fields(table, "key", fields)?;
        if self.values.iter().enumerate().any(|(index, value)| value.is_some() != table.primary_key.contains(&index)) {
            let names: Vec<&String> = table.primary_key.iter().map(|&index| &table.columns[index].name).collect();
            return Err(ApiError::MalformedRequest(format!("\"key\" must have exactly the columns {names:?}")));
        }
        let start = self.operations.bytes.len();
        for &index in &table.primary_key {
            let datum = parse_value(table, &table.columns[index], self.values[index], &self.arena)?;
            append_key(&mut self.operations.bytes, datum);
        }
        Ok(start..self.operations.bytes.len())
    }

    fn encode_assignments(&mut self, table: &Table) -> Result<Range<usize>, ApiError> {
        let bytes = &mut self.operations.bytes;
        let start = bytes.len();
        for (index, json) in self.values.iter().enumerate().filter(|(_, json)| json.is_some()) {
            append_datum(bytes, Datum::Integer(index as i64));
            append_datum(bytes, parse_value(table, &table.columns[index], *json, &self.arena)?);
        }
        Ok(start..bytes.len())
    }
}

/// Returns the value of `json`, or the column's default if it is `None`.
fn parse_value<'a>(
    table: &Table,
    column: &'a Column,
    json: Option<&'a RawValue>,
    arena: &'a Bump,
) -> Result<Datum<'a>, ApiError> {
    let datum = match json {
        Some(json) => parse_json(json, &column.data_type, arena),
        None if column.has_computed_default && column.is_nullable => {
            return Err(ApiError::MissingValue { table: table.name.clone(), column: column.name.clone() });
        }
        None => Ok(column.default.as_ref().map_or(Datum::Null, Value::as_datum)),
    };
    match datum {
        Ok(Datum::Null) if !column.is_nullable => {
            Err(ApiError::NullValue { table: table.name.clone(), column: column.name.clone() })
        }
        Ok(datum) => Ok(datum),
        Err(cause) => Err(ApiError::InvalidValue { table: table.name.clone(), column: column.name.clone(), cause }),
    }
}
