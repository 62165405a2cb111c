//! Executes a transaction's operations without changing the row store, so that a failed one needs no rollback.

use std::ops::Range;
use std::sync::Arc;

use hashbrown::HashTable;
use livejoin_data::{EncodedValue, PartitionId, Row, Schema, StreamId, Table, TableId, append_json_row};
use livejoin_writer::{RowAccess, RowStore};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Action, Operation, Operations, ROW_BYTES_MAX, TRANSACTION_BYTES_MAX, append_range};
use crate::ApiError;
use crate::error::check_limit;

/// Bounds the rows that a transaction reads and its intermediate rows, and with them its share of the undo log.
const TOUCHED_BYTES_MAX: usize = 256 << 20;

/// Buffers that a larger transaction has grown are freed, since clearing the index costs time by capacity.
const RETAINED_ENTRY_COUNT_MAX: usize = 1024;

#[derive(Clone)]
struct RowRange {
    partition: PartitionId,
    bytes: Range<usize>,
    /// A range of `Operations::bytes`.
    compressed: Option<Range<usize>>,
}

struct Entry {
    table: TableId,
    key: Range<usize>,
    hash: u64,
    before: Option<RowRange>,
    after: Option<RowRange>,
}

/// The net effect of a transaction on one key of one stream.
pub(crate) struct NetChange<'a> {
    pub stream: StreamId,
    pub key: &'a [u8],
    pub before: Option<&'a [u8]>,
    pub after: Option<&'a [u8]>,
    /// `after`, if it has been compressed with the store's codec.
    pub compressed_after: Option<&'a [u8]>,
}

impl<'a> NetChange<'a> {
    pub fn get_access(self) -> RowAccess<'a> {
        RowAccess { table: self.stream.table, key: self.key, insert_partition: Some(self.stream.partition) }
    }
}

/// The state before and after one transaction of every key that it touches, in order of first use.
#[derive(Default)]
pub(crate) struct WriteSet {
    seed: u64,
    bytes: Vec<u8>,
    entries: Vec<Entry>,
    index: HashTable<usize>,
    is_codec_current: bool,
    new_row: Vec<u8>,
    new_key: Vec<u8>,
}

impl WriteSet {
    pub fn new(seed: u64) -> Self {
        Self { seed, ..Self::default() }
    }

    /// Replaces the contents by the effects of `operations`, which were prepared for `schema`.
    pub fn execute_operations(
        &mut self,
        schema: &Schema,
        store: &RowStore,
        operations: &Operations,
    ) -> Result<(), ApiError> {
        self.reset_buffers(operations);
        self.is_codec_current = operations.codec.as_ref().is_some_and(|codec| Arc::ptr_eq(codec, store.get_codec()));
        for (index, operation) in operations.list.iter().enumerate() {
            // The caller prefetches small transactions together.
            if index > 0 && index % RowStore::PREFETCH_ROW_COUNT == 0 {
                let batch = operations.list[index..].iter().take(RowStore::PREFETCH_ROW_COUNT);
                store.prefetch_rows(batch.map(|operation| operation.get_access(schema, &operations.bytes)));
            }
            self.execute_operation(schema, store, operation, &operations.bytes)
                .map_err(|error| error.add_operation_index(index))?;
            check_limit("the size of the touched rows in bytes", self.bytes.len(), TOUCHED_BYTES_MAX)?;
        }
        let count_bytes = |entry: &Entry| 2 * entry.key.len() + entry.after.as_ref().map_or(0, |row| row.bytes.len());
        let written_bytes = self.entries.iter().map(count_bytes).sum();
        check_limit("the size of the transaction in bytes", written_bytes, TRANSACTION_BYTES_MAX)
    }

    fn reset_buffers(&mut self, operations: &Operations) {
        if self.entries.len() > RETAINED_ENTRY_COUNT_MAX && operations.list.len() <= RETAINED_ENTRY_COUNT_MAX {
            *self = Self::new(self.seed);
        }
        self.bytes.clear();
        self.entries.clear();
        self.index.clear();
        self.bytes.reserve(operations.bytes.len());
        self.entries.reserve(operations.list.len());
        self.index.reserve(operations.list.len(), |&index| self.entries[index].hash);
    }

    /// Lists the changes. A row that moves between partitions is a delete and then a put.
    pub fn iterate_changes<'a>(&'a self, operations: &'a Operations) -> impl Iterator<Item = NetChange<'a>> {
        let changes = self.entries.iter().flat_map(move |entry| {
            let [old_partition, new_partition] =
                [&entry.before, &entry.after].map(|row| row.as_ref().map(|row| row.partition));
            let partitions = [old_partition.filter(|_| old_partition != new_partition), new_partition];
            partitions.into_iter().flatten().map(move |partition| {
                let [before, after] = [&entry.before, &entry.after].map(|row| {
                    row.as_ref().filter(|row| row.partition == partition).map(|row| &self.bytes[row.bytes.clone()])
                });
                let (stream, key) = (StreamId { table: entry.table, partition }, &self.bytes[entry.key.clone()]);
                let compressed = after.and(entry.after.as_ref()).and_then(|row| row.compressed.clone());
                let compressed_after = compressed.filter(|_| self.is_codec_current).map(|it| &operations.bytes[it]);
                NetChange { stream, key, before, after, compressed_after }
            })
        });
        changes.filter(|change| change.before != change.after)
    }

    fn execute_operation(
        &mut self,
        schema: &Schema,
        store: &RowStore,
        operation: &Operation,
        operands: &[u8],
    ) -> Result<(), ApiError> {
        let (table, key) = (&schema.tables[operation.table_index], &operands[operation.key.clone()]);
        match &operation.action {
            Action::Insert { partition, row, compressed_row } => {
                let bytes = self.copy_bytes(&operands[row.clone()]);
                self.insert_row(
                    store,
                    table,
                    key,
                    RowRange { partition: *partition, bytes, compressed: compressed_row.clone() },
                )
            }
            Action::Delete => self.delete_row(store, table, key).map(drop),
            Action::Update { assignments } => {
                let old_row = self.delete_row(store, table, key)?;
                let (mut row, mut key) = (std::mem::take(&mut self.new_row), std::mem::take(&mut self.new_key));
                row.clear();
                append_updated_row(&mut row, table, &self.bytes[old_row.bytes], &operands[assignments.clone()]);
                check_limit("the size of a row in bytes", row.len(), ROW_BYTES_MAX)?;
                key.clear();
                table.append_primary_key(&mut key, Row::new(&row));
                let (partition, bytes) = (schema.get_stream(table, Row::new(&row)).partition, self.copy_bytes(&row));
                self.insert_row(store, table, &key, RowRange { partition, bytes, compressed: None })?;
                (self.new_row, self.new_key) = (row, key);
                Ok(())
            }
        }
    }

    fn insert_row(&mut self, store: &RowStore, table: &Table, key: &[u8], row: RowRange) -> Result<(), ApiError> {
        let index = self.load_entry(store, table.id, key);
        if self.entries[index].after.is_some() {
            return Err(ApiError::DuplicateKey { table: table.name.clone(), key: format_key(key) });
        }
        self.entries[index].after = Some(row);
        Ok(())
    }

    fn delete_row(&mut self, store: &RowStore, table: &Table, key: &[u8]) -> Result<RowRange, ApiError> {
        let index = self.load_entry(store, table.id, key);
        let create_error = || ApiError::MissingKey { table: table.name.clone(), key: format_key(key) };
        self.entries[index].after.take().ok_or_else(create_error)
    }

    /// Returns the index of the entry for `key`, which is read from `store` on first use.
    fn load_entry(&mut self, store: &RowStore, table: TableId, key: &[u8]) -> usize {
        let hash = xxh3_64_with_seed(key, self.seed ^ u64::from(table.0));
        let is_match = |entry: &Entry| entry.table == table && self.bytes[entry.key.clone()] == *key;
        if let Some(&index) = self.index.find(hash, |&index| is_match(&self.entries[index])) {
            return index;
        }
        let stored = store.get_row(table, key);
        let before = stored.map(|stored| RowRange {
            partition: stored.partition,
            bytes: self.copy_bytes(&stored.row),
            compressed: None,
        });
        let key = self.copy_bytes(key);
        self.entries.push(Entry { table, key, hash, after: before.clone(), before });
        *self.index.insert_unique(hash, self.entries.len() - 1, |&index| self.entries[index].hash).get()
    }

    fn copy_bytes(&mut self, source: &[u8]) -> Range<usize> {
        append_range(&mut self.bytes, |bytes| bytes.extend_from_slice(source))
    }
}

/// A row that predates a column holds NULL there, and the value of a dropped column is replaced by NULL.
fn append_updated_row(output: &mut Vec<u8>, table: &Table, old_row: &[u8], assignments: &[u8]) {
    let mut old_values = Row::new(old_row).iter_encoded();
    let mut assignments = Row::new(assignments).iter_encoded().peekable();
    for (index, column) in table.columns.iter().enumerate() {
        let old_value = old_values.next().filter(|_| !column.is_dropped);
        let is_assigned = assignments.next_if(|next| next.decode().as_integer() == Some(index as i64)).is_some();
        let value = if is_assigned { assignments.next() } else { old_value };
        output.extend_from_slice(value.unwrap_or(EncodedValue::NULL).as_bytes());
    }
}

fn format_key(key: &[u8]) -> String {
    let mut json = Vec::new();
    append_json_row(&mut json, Row::new(key));
    String::from_utf8_lossy(&json).into_owned()
}
