//! Transactions, in two steps. Preparing parses JSON, checks types and encodes rows; it needs only the schema, so it
//! runs on any thread. Executing checks keys against the rows and computes the net changes; it is serial.

mod json;
mod prepare;
mod write_set;

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use livejoin_data::{PartitionId, Schema, TableId};
use livejoin_writer::{MutationId, RowAccess, RowCodec, RowStore, SYSTEM_TABLE, UpcomingChange, prefetch_memory};

use crate::ApiError;
use crate::idempotency::{IdempotencyKey, IdempotentRequest};
pub(crate) use write_set::WriteSet;

pub(crate) const OPERATION_COUNT_MAX: usize = 1_000_000;
pub(crate) const ROW_BYTES_MAX: usize = 1 << 20;
pub(crate) const TRANSACTION_BYTES_MAX: usize = 256 << 20;

/// The keys of up to this many operations are compared in pairs.
const PAIRWISE_KEY_COUNT_MAX: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// `{"operations": [...], "idempotency_key": "...", "mutation_id": "..."}`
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
    idempotency_key: Option<IdempotentRequest>,
    prepared: Option<(Arc<Schema>, Result<Operations, ApiError>)>,
}

impl Transaction {
    /// `idempotency_key` takes precedence over a key in `json`.
    pub fn new(format: Format, json: Bytes, idempotency_key: Option<&[u8]>) -> Result<Self, ApiError> {
        let idempotency_key = idempotency_key.map(IdempotencyKey::new).transpose()?.map(IdempotentRequest::new);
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
                Format::Load => prepare::prepare_load(schema, &self.json, &mut self.idempotency_key),
            };
            let operations = operations.map(|it| Operations { has_distinct_keys: it.check_distinct_keys(), ..it });
            self.prepared = Some((schema.clone(), operations));
        }
    }

    /// Compresses the inserted rows of a prepared transaction, which also only saves the primary the work.
    pub fn compress_rows(&mut self, codec: &Arc<RowCodec>) {
        let Some((_, Ok(Operations { bytes, list, codec: used_codec, .. }))) = &mut self.prepared else { return };
        for operation in list {
            if let Action::Insert { row, compressed_row, .. } = &mut operation.action {
                let compressed = codec.compress_row(operation.table, &bytes[row.clone()]);
                *compressed_row = compressed.map(|compressed| append_range(bytes, |bytes| bytes.extend(compressed)));
            }
        }
        *used_codec = Some(codec.clone());
    }

    fn get_operations(&self) -> Option<&Operations> {
        self.prepared.as_ref()?.1.as_ref().ok()
    }

    /// Starts to load the prepared form, which another core has written, into the cache.
    pub(crate) fn prefetch_operations(&self) {
        if let Some(Operations { bytes, list, .. }) = self.get_operations() {
            prefetch_memory(list);
            prefetch_memory(bytes);
        }
    }

    /// Lists the first keys that executing the transaction will look up, as far as it is prepared.
    pub(crate) fn iterate_accesses(&self) -> impl Iterator<Item = RowAccess<'_>> {
        let get_access = |key| RowAccess { table: SYSTEM_TABLE, key, insert_partition: None };
        let idempotency_key = self.idempotency_key.as_ref().map(|request| get_access(&request.key.0[..]));
        idempotency_key.into_iter().chain(self.get_operations().into_iter().flat_map(|it| it.iterate_accesses(0)))
    }

    /// Lists the changes of the first batch of operations.
    pub(crate) fn iterate_changes(&self) -> impl Iterator<Item = UpcomingChange<'_>> {
        self.get_operations().into_iter().flat_map(|operations| {
            operations.get_batch(0).iter().map(|Operation { table, key, action, .. }| UpcomingChange {
                table: *table,
                key: &operations.bytes[key.clone()],
                inserted_row: if let Action::Insert { row, .. } = action {
                    Some(&operations.bytes[row.clone()])
                } else {
                    None
                },
            })
        })
    }

    pub(crate) fn get_prepared(&mut self, schema: &Arc<Schema>) -> PreparedTransaction<'_> {
        self.prepare_operations(schema);
        let (_, operations) = self.prepared.as_ref().expect("the transaction was just prepared");
        PreparedTransaction { idempotency_key: self.idempotency_key, operations }
    }
}

pub(crate) struct PreparedTransaction<'a> {
    pub idempotency_key: Option<IdempotentRequest>,
    pub operations: &'a Result<Operations, ApiError>,
}

#[derive(Debug, Default)]
pub(crate) struct Operations {
    /// Holds everything that the ranges of `list` refer to.
    bytes: Vec<u8>,
    list: Vec<Operation>,
    /// The codec of the compressed rows.
    codec: Option<Arc<RowCodec>>,
    /// Whether it is known that no two operations touch one key, so that the executor need not index the keys.
    has_distinct_keys: bool,
    pub mutation_id: Option<MutationId>,
}

impl Operations {
    pub fn get_count(&self) -> usize {
        self.list.len()
    }

    fn check_distinct_keys(&self) -> bool {
        let mut keys = self.list.iter().map(|operation| (operation.table, &self.bytes[operation.key.clone()]));
        if self.list.iter().any(|operation| matches!(operation.action, Action::Update { may_move_row: true, .. })) {
            false
        } else if self.list.len() <= PAIRWISE_KEY_COUNT_MAX {
            keys.clone().enumerate().all(|(index, key)| keys.clone().take(index).all(|other| other != key))
        } else {
            let mut seen_keys = HashSet::with_capacity(self.list.len());
            keys.all(|key| seen_keys.insert(key))
        }
    }

    /// Returns the `RowStore::PREFETCH_ROW_COUNT` operations from `first_index` on, or fewer.
    fn get_batch(&self, first_index: usize) -> &[Operation] {
        let remainder = self.list.get(first_index..).unwrap_or_default();
        &remainder[..remainder.len().min(RowStore::PREFETCH_ROW_COUNT)]
    }

    /// Starts to load the keys of the batch at `first_index`, and the list of the next batch.
    fn prefetch_operands(&self, first_index: usize) {
        self.get_batch(first_index).iter().for_each(|operation| prefetch_memory(&self.bytes[operation.key.clone()]));
        self.get_batch(first_index + RowStore::PREFETCH_ROW_COUNT).chunks(8).for_each(prefetch_memory);
    }

    /// Lists the keys of the batch at `first_index`.
    fn iterate_accesses(&self, first_index: usize) -> impl Iterator<Item = RowAccess<'_>> {
        self.get_batch(first_index).iter().map(|Operation { table, key, action, .. }| RowAccess {
            table: *table,
            key: &self.bytes[key.clone()],
            insert_partition: if let Action::Insert { partition, .. } = action { Some(*partition) } else { None },
        })
    }
}

#[derive(Debug)]
struct Operation {
    table: TableId,
    /// An index into `Schema::tables`.
    table_index: usize,
    key: Range<usize>,
    action: Action,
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
        /// Whether it assigns a primary key column or the partition column.
        may_move_row: bool,
    },
    Delete,
}

/// Calls `append` and returns the range that it added to `bytes`.
fn append_range(bytes: &mut Vec<u8>, append: impl FnOnce(&mut Vec<u8>)) -> Range<usize> {
    let start = bytes.len();
    append(bytes);
    start..bytes.len()
}
