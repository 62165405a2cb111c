//! Transactions, in two steps. Preparing parses JSON, checks types and encodes rows; it needs only the schema, so it
//! runs on any thread. Executing checks keys against the rows and computes the net changes; it is serial.

mod json;
mod prepare;
mod write_set;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use livejoin_data::{PartitionId, Schema};
use livejoin_writer::{RowAccess, RowCodec, SYSTEM_TABLE};

use crate::ApiError;
use crate::idempotency::IdempotencyKey;
pub(crate) use write_set::{NetChange, WriteSet};

pub(crate) const OPERATION_COUNT_MAX: usize = 250_000;
pub(crate) const ROW_BYTES_MAX: usize = 1 << 20;
pub(crate) const TRANSACTION_BYTES_MAX: usize = 64 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// `{"operations": [...], "idempotency_key": "..."}`
    Operations,
    /// `{"table": "...", "columns": [...], "rows": [[...]]}`
    Load,
}

/// A transaction as the client sent it, possibly with its prepared form. It may be invalid: errors are reported when
/// it is executed, because they depend on the schema at that time, and because a retry is answered without them.
#[derive(Debug)]
pub struct Transaction {
    format: Format,
    json: Bytes,
    idempotency_key: Option<IdempotencyKey>,
    prepared: Option<(Arc<Schema>, Result<Operations, ApiError>)>,
}

impl Transaction {
    /// `idempotency_key` takes precedence over a key in `json`.
    pub fn new(format: Format, json: Bytes, idempotency_key: Option<&[u8]>) -> Result<Self, ApiError> {
        let idempotency_key = idempotency_key.map(IdempotencyKey::new).transpose()?;
        Ok(Self { idempotency_key, ..Self::from_json(format, json) })
    }

    pub fn from_json(format: Format, json: Bytes) -> Self {
        Self { format, json, idempotency_key: None, prepared: None }
    }

    /// Prepares the transaction for `schema`, unless it already is. Calling this ahead of time only saves the primary
    /// the work: after a deploy, the primary prepares it again.
    pub fn prepare_operations(&mut self, schema: &Arc<Schema>) {
        if self.prepared.as_ref().is_none_or(|(prepared_schema, _)| !Arc::ptr_eq(prepared_schema, schema)) {
            let operations = match self.format {
                Format::Operations => prepare::prepare_operations(schema, &self.json, &mut self.idempotency_key),
                Format::Load => prepare::prepare_load(schema, &self.json),
            };
            self.prepared = Some((schema.clone(), operations));
        }
    }

    /// Compresses the inserted rows of a prepared transaction, which also only saves the primary the work.
    pub fn compress_rows(&mut self, codec: &Arc<RowCodec>) {
        let Some((schema, Ok(Operations { bytes, list, codec: used_codec }))) = &mut self.prepared else { return };
        for operation in list {
            if let Action::Insert { row, compressed_row, .. } = &mut operation.action {
                let compressed = codec.compress_row(schema.tables[operation.table_index].id, &bytes[row.clone()]);
                *compressed_row = compressed.map(|compressed| append_range(bytes, |bytes| bytes.extend(compressed)));
            }
        }
        *used_codec = Some(codec.clone());
    }

    /// Lists the keys that executing the transaction will look up, as far as it is prepared.
    pub(crate) fn iterate_accesses(&self) -> impl Iterator<Item = RowAccess<'_>> {
        let idempotency_key = self.idempotency_key.as_ref().map(|key| RowAccess {
            table: SYSTEM_TABLE,
            key: &key.0,
            insert_partition: None,
        });
        let operations = self.prepared.iter().filter_map(|(schema, it)| Some((schema, it.as_ref().ok()?)));
        let accesses = operations.flat_map(|(schema, it)| it.list.iter().map(|op| op.get_access(schema, &it.bytes)));
        idempotency_key.into_iter().chain(accesses)
    }

    pub(crate) fn get_prepared(&mut self, schema: &Arc<Schema>) -> PreparedTransaction<'_> {
        self.prepare_operations(schema);
        let (_, operations) = self.prepared.as_ref().expect("the transaction was just prepared");
        PreparedTransaction { idempotency_key: self.idempotency_key, operations }
    }
}

pub(crate) struct PreparedTransaction<'a> {
    pub idempotency_key: Option<IdempotencyKey>,
    pub operations: &'a Result<Operations, ApiError>,
}

#[derive(Debug, Default)]
pub(crate) struct Operations {
    /// Holds everything that the ranges of `list` refer to.
    bytes: Vec<u8>,
    list: Vec<Operation>,
    /// The codec of the compressed rows.
    codec: Option<Arc<RowCodec>>,
}

impl Operations {
    pub fn get_count(&self) -> usize {
        self.list.len()
    }
}

#[derive(Debug)]
struct Operation {
    /// An index into `Schema::tables`.
    table_index: usize,
    key: Range<usize>,
    action: Action,
}

impl Operation {
    fn get_access<'a>(&self, schema: &Schema, bytes: &'a [u8]) -> RowAccess<'a> {
        let insert_partition = if let Action::Insert { partition, .. } = self.action { Some(partition) } else { None };
        RowAccess { table: schema.tables[self.table_index].id, key: &bytes[self.key.clone()], insert_partition }
    }
}

#[derive(Debug)]
enum Action {
    Insert {
        partition: PartitionId,
        row: Range<usize>,
        compressed_row: Option<Range<usize>>,
    },
    /// `assignments` is a row of alternating column indexes and values, in ascending order of index.
    Update {
        assignments: Range<usize>,
    },
    Delete,
}

/// Calls `append` and returns the range that it added to `bytes`.
fn append_range(bytes: &mut Vec<u8>, append: impl FnOnce(&mut Vec<u8>)) -> Range<usize> {
    let start = bytes.len();
    append(bytes);
    start..bytes.len()
}
