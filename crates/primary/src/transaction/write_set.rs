//! Executes a transaction's operations without changing the row store, so that a failed one needs no rollback.
//!
//! Keys and inserted rows stay in the prepared transaction, and a stored row is read only if an operation needs its
//! values. A large transaction computes each updated row twice, to validate it and to apply it, since keeping the rows
//! in between takes new memory, which costs several times as much.

use std::ops::Range;
use std::sync::Arc;

use hashbrown::HashTable;
use livejoin_data::{EncodedValue, PartitionId, Row, Schema, Table, TableId, append_json_row};
use livejoin_writer::{KeyLookup, PartitionedRow, RowAccess, RowReplacement, RowStore, prefetch_memory};

use super::{Action, Operation, Operations, ROW_BYTES_MAX, TRANSACTION_BYTES_MAX, append_range};
use crate::ApiError;
use crate::error::check_limit;

/// Bounds the rows that a transaction reads and its intermediate rows, and with them its share of the undo log.
const TOUCHED_BYTES_MAX: usize = 1 << 30;

/// Buffers that a larger transaction has grown are freed, since clearing the index costs time by capacity.
const RETAINED_ENTRY_COUNT_MAX: usize = 1024;

/// From this many operations on, a transaction with distinct keys computes each updated row twice.
const RECOMPUTED_OPERATION_COUNT_MIN: usize = 16_384;

/// A range of `Operations::bytes` or of `WriteSet::bytes`. The limits of a transaction keep both below 4 GiB.
#[derive(Clone, Copy)]
struct Span {
    is_operand: bool,
    start: u32,
    end: u32,
}

impl Span {
    fn from_operands(range: &Range<usize>) -> Self {
        Self { is_operand: true, start: range.start as u32, end: range.end as u32 }
    }

    fn get_length(self) -> usize {
        (self.end - self.start) as usize
    }

    #[inline]
    fn get_bytes<'a>(self, own_bytes: &'a [u8], operations: &'a Operations) -> &'a [u8] {
        &(if self.is_operand { &operations.bytes } else { own_bytes })[self.start as usize..self.end as usize]
    }
}

#[derive(Clone, Copy)]
struct NewRow {
    partition: PartitionId,
    row: Span,
    compressed_row: Option<Span>,
    /// Whether it equals the stored row, in the same partition.
    is_stored: bool,
}

#[derive(Clone, Copy)]
enum State {
    /// The stored row is current.
    Stored,
    Absent,
    Written(NewRow),
    /// Updated, but the row is not kept. `restore_updated_rows` computes it again.
    Validated {
        row_bytes: u32,
    },
}

struct Entry {
    table: TableId,
    key: Span,
    lookup: KeyLookup,
    state: State,
}

impl Entry {
    fn get_hash(&self) -> u64 {
        compute_hash(self.table, self.lookup)
    }
}

fn compute_hash(table: TableId, lookup: KeyLookup) -> u64 {
    lookup.get_hash() ^ u64::from(table.0)
}

fn are_updates_recomputed(operations: &Operations) -> bool {
    operations.has_distinct_keys && operations.get_count() >= RECOMPUTED_OPERATION_COUNT_MIN
}

/// The state before and after one transaction of every key that it touches, in order of first use.
#[derive(Default)]
pub(crate) struct WriteSet {
    bytes: Vec<u8>,
    entries: Vec<Entry>,
    index: HashTable<u32>,
    /// The size of the stored rows that `entries` refer to.
    stored_bytes: usize,
    is_codec_current: bool,
    old_row: Vec<u8>,
    new_key: Vec<u8>,
}

/// What the operations of one transaction read.
#[derive(Clone, Copy)]
struct Inputs<'a> {
    schema: &'a Schema,
    store: &'a RowStore,
    operations: &'a Operations,
}

impl WriteSet {
    /// Executes the operations with the indexes `slice`, which were prepared for `schema`. A slice that starts at 0
    /// replaces the contents, and any other continues the previous one.
    pub fn execute_operations(
        &mut self,
        schema: &Schema,
        store: &RowStore,
        operations: &Operations,
        slice: Range<usize>,
    ) -> Result<(), ApiError> {
        if slice.start == 0 {
            self.reset_buffers(operations);
            self.is_codec_current =
                operations.codec.as_ref().is_some_and(|codec| Arc::ptr_eq(codec, store.get_codec()));
        }
        for (index, operation) in slice.clone().zip(&operations.list[slice.clone()]) {
            // The caller prefetches the first operations of several transactions together.
            if index > 0 && index % RowStore::PREFETCH_ROW_COUNT == 0 {
                operations.prefetch_operands(index + RowStore::PREFETCH_ROW_COUNT);
                store.prefetch_rows(operations.iterate_accesses(index));
            }
            self.execute_operation(Inputs { schema, store, operations }, operation)
                .map_err(|error| error.add_operation_index(index))?;
            if are_updates_recomputed(operations) && matches!(operation.action, Action::Update { .. }) {
                self.discard_updated_row(index);
            }
            let touched_bytes = self.stored_bytes + self.bytes.len() + operations.bytes.len();
            check_limit("the size of the touched rows in bytes", touched_bytes, TOUCHED_BYTES_MAX)?;
        }
        if slice.end < operations.get_count() {
            return Ok(());
        }
        let count_bytes = |entry: &Entry| match entry.state {
            State::Written(NewRow { row, .. }) => 2 * entry.key.get_length() + row.get_length(),
            State::Validated { row_bytes } => 2 * entry.key.get_length() + row_bytes as usize,
            State::Stored | State::Absent => 2 * entry.key.get_length(),
        };
        let written_bytes = self.entries.iter().map(count_bytes).sum();
        check_limit("the size of the transaction in bytes", written_bytes, TRANSACTION_BYTES_MAX)
    }

    /// With distinct keys, each operation has the entry of its own index, and only updates use `bytes`.
    fn discard_updated_row(&mut self, index: usize) {
        let entry = &mut self.entries[index];
        let State::Written(NewRow { row, .. }) = entry.state else { unreachable!("an update writes its row") };
        entry.state = State::Validated { row_bytes: row.get_length() as u32 };
        self.bytes.clear();
    }

    /// Must precede `visit_changes` for `keys`, and follow it for all earlier keys. Their stored rows must be unchanged.
    pub fn restore_updated_rows(
        &mut self,
        schema: &Schema,
        store: &RowStore,
        operations: &Operations,
        keys: Range<usize>,
    ) {
        if !are_updates_recomputed(operations) {
            return;
        }
        self.bytes.clear();
        for index in keys {
            let Operation { table_index, action, .. } = &operations.list[index];
            if let Action::Update { assignments, .. } = action {
                let (inputs, assignments) =
                    (Inputs { schema, store, operations }, &operations.bytes[assignments.clone()]);
                self.update_row(inputs, &schema.tables[*table_index], index, assignments, false)
                    .expect("the update was validated");
            }
        }
    }

    /// Starts to load what `restore_updated_rows` and applying the changes of `keys` will read.
    pub fn prefetch_changes(&self, store: &RowStore, operations: &Operations, keys: Range<usize>) {
        let get_bytes = |span: Span| span.get_bytes(&self.bytes, operations);
        let mut accesses = Vec::with_capacity(keys.len());
        for entry in &self.entries[keys] {
            let mut insert_partition = None;
            if let State::Written(NewRow { partition, row, compressed_row, .. }) = entry.state {
                [row].into_iter().chain(compressed_row).for_each(|span| prefetch_memory(get_bytes(span)));
                insert_partition = Some(partition);
            }
            accesses.push(RowAccess { table: entry.table, key: get_bytes(entry.key), insert_partition });
        }
        store.prefetch_rows(accesses.into_iter());
    }

    fn reset_buffers(&mut self, operations: &Operations) {
        if self.entries.len() > RETAINED_ENTRY_COUNT_MAX && operations.list.len() <= RETAINED_ENTRY_COUNT_MAX {
            *self = Self::default();
        }
        self.stored_bytes = 0;
        self.bytes.clear();
        self.entries.clear();
        self.index.clear();
        self.entries.reserve(operations.list.len());
        if !operations.has_distinct_keys {
            self.index.reserve(operations.list.len(), |&index| self.entries[index as usize].get_hash());
        }
    }

    pub fn get_key_count(&self) -> usize {
        self.entries.len()
    }

    /// Calls `visit` for each of the keys with the indexes `keys` whose row changes.
    #[inline]
    pub fn visit_changes<'a>(
        &'a self,
        operations: &'a Operations,
        keys: Range<usize>,
        mut visit: impl FnMut(RowReplacement<'a>),
    ) {
        let get_bytes = |span: Span| span.get_bytes(&self.bytes, operations);
        for &Entry { table, key, lookup, state } in &self.entries[keys] {
            let (new_row, compressed_row) = match state {
                State::Stored | State::Written(NewRow { is_stored: true, .. }) => continue,
                State::Validated { .. } => unreachable!("the updated rows were restored"),
                State::Absent => (None, None),
                State::Written(NewRow { partition, row, compressed_row, .. }) => (
                    Some(PartitionedRow { partition, row: get_bytes(row) }),
                    compressed_row.filter(|_| self.is_codec_current).map(get_bytes),
                ),
            };
            visit(RowReplacement { table, key: get_bytes(key), lookup, new_row, compressed_row });
        }
    }

    fn execute_operation(&mut self, inputs: Inputs<'_>, operation: &Operation) -> Result<(), ApiError> {
        let table = &inputs.schema.tables[operation.table_index];
        let index = self.load_entry(inputs, table.id, Span::from_operands(&operation.key));
        match (&operation.action, self.entries[index].state) {
            (Action::Insert { partition, row, compressed_row }, _) => {
                let (row, compressed_row) =
                    (Span::from_operands(row), compressed_row.as_ref().map(Span::from_operands));
                let is_stored = self.is_stored_row(inputs, index, *partition, row);
                self.insert_row(inputs, table, index, NewRow { partition: *partition, row, compressed_row, is_stored })
            }
            (_, State::Absent) => {
                Err(ApiError::MissingKey { table: table.name.clone(), key: self.format_key(inputs, index) })
            }
            (Action::Delete, _) => {
                self.entries[index].state = State::Absent;
                Ok(())
            }
            (Action::Update { assignments, may_move_row }, _) => {
                self.update_row(inputs, table, index, &inputs.operations.bytes[assignments.clone()], *may_move_row)
            }
        }
    }

    /// The entry at `index` must have a row.
    fn update_row(
        &mut self,
        inputs: Inputs<'_>,
        table: &Table,
        mut index: usize,
        assignments: &[u8],
        may_move_row: bool,
    ) -> Result<(), ApiError> {
        let (start, entry) = (self.bytes.len(), &mut self.entries[index]);
        let (mut partition, is_stored) = match std::mem::replace(&mut entry.state, State::Absent) {
            State::Written(NewRow { partition, row, .. }) => {
                self.old_row.clear();
                self.old_row.extend_from_slice(row.get_bytes(&self.bytes, inputs.operations));
                append_updated_row(&mut self.bytes, table, &self.old_row, assignments);
                (partition, None)
            }
            _ => {
                let is_stored = inputs.store.read_located_row(table.id, entry.lookup, |stored_row| {
                    append_updated_row(&mut self.bytes, table, stored_row, assignments);
                    self.bytes[start..] == *stored_row
                });
                (entry.lookup.get_partition().expect("the entry has a stored row"), is_stored)
            }
        };
        check_limit("the size of a row in bytes", self.bytes.len() - start, ROW_BYTES_MAX)?;
        let row = Span { is_operand: false, start: start as u32, end: self.bytes.len() as u32 };
        if may_move_row {
            partition = inputs.schema.get_stream(table, Row::new(&self.bytes[start..])).partition;
            self.new_key.clear();
            table.append_primary_key(&mut self.new_key, Row::new(&self.bytes[start..]));
            let key = copy_bytes(&mut self.bytes, &self.new_key);
            index = self.load_entry(inputs, table.id, key);
        }
        let is_stored =
            is_stored.filter(|_| !may_move_row).unwrap_or_else(|| self.is_stored_row(inputs, index, partition, row));
        self.insert_row(inputs, table, index, NewRow { partition, row, compressed_row: None, is_stored })
    }

    fn insert_row(&mut self, inputs: Inputs<'_>, table: &Table, index: usize, row: NewRow) -> Result<(), ApiError> {
        if !matches!(self.entries[index].state, State::Absent) {
            return Err(ApiError::DuplicateKey { table: table.name.clone(), key: self.format_key(inputs, index) });
        }
        self.entries[index].state = State::Written(row);
        Ok(())
    }

    /// Returns whether the store has `row` in `partition`, for the key of the entry at `index`.
    #[inline]
    fn is_stored_row(&self, inputs: Inputs<'_>, index: usize, partition: PartitionId, row: Span) -> bool {
        let Entry { table, lookup, .. } = self.entries[index];
        let is_equal = |stored_row: &[u8]| stored_row == row.get_bytes(&self.bytes, inputs.operations);
        lookup.get_partition() == Some(partition)
            && inputs.store.read_located_row(table, lookup, is_equal) == Some(true)
    }

    /// Returns the index of the entry for `key`, which is added on first use.
    fn load_entry(&mut self, inputs: Inputs<'_>, table: TableId, key: Span) -> usize {
        let get_bytes = |span: Span| span.get_bytes(&self.bytes, inputs.operations);
        let (lookup, new_index) = (inputs.store.look_up_key(table, get_bytes(key)), self.entries.len());
        if !inputs.operations.has_distinct_keys {
            let hash = compute_hash(table, lookup);
            let is_match = |entry: &Entry| entry.table == table && get_bytes(entry.key) == get_bytes(key);
            if let Some(&index) = self.index.find(hash, |&index| is_match(&self.entries[index as usize])) {
                return index as usize;
            }
            self.index.insert_unique(hash, new_index as u32, |&index| self.entries[index as usize].get_hash());
        }
        self.stored_bytes += lookup.get_stored_bytes();
        let state = if lookup.get_partition().is_some() { State::Stored } else { State::Absent };
        self.entries.push(Entry { table, key, lookup, state });
        new_index
    }

    fn format_key(&self, inputs: Inputs<'_>, index: usize) -> String {
        let mut json = Vec::new();
        append_json_row(&mut json, Row::new(self.entries[index].key.get_bytes(&self.bytes, inputs.operations)));
        String::from_utf8_lossy(&json).into_owned()
    }
}

fn copy_bytes(own_bytes: &mut Vec<u8>, source: &[u8]) -> Span {
    let range = append_range(own_bytes, |bytes| bytes.extend_from_slice(source));
    Span { is_operand: false, start: range.start as u32, end: range.end as u32 }
}

/// A row that predates a column holds NULL there, and the value of a dropped column is replaced by NULL.
fn append_updated_row(output: &mut Vec<u8>, table: &Table, old_row: &[u8], assignments: &[u8]) {
    let mut old_values = Row::new(old_row).iter_encoded();
    // The preceding old values that are kept, which are copied at once.
    let mut kept_range = 0..0;
    let mut assignments = Row::new(assignments).iter_encoded();
    let read_index = |value: EncodedValue<'_>| value.decode().as_integer();
    let mut assigned_index = assignments.next().and_then(read_index);
    for (index, column) in table.columns.iter().enumerate() {
        let old_value = old_values.next();
        let end = kept_range.end + old_value.map_or(0, |value| value.as_bytes().len());
        let mut new_value = (old_value.is_none() || column.is_dropped).then_some(EncodedValue::NULL);
        if assigned_index == Some(index as i64) {
            new_value = assignments.next();
            assigned_index = assignments.next().and_then(read_index);
        }
        if let Some(new_value) = new_value {
            output.extend_from_slice(&old_row[kept_range]);
            output.extend_from_slice(new_value.as_bytes());
            kept_range = end..end;
        }
        kept_range.end = end;
    }
    output.extend_from_slice(&old_row[kept_range]);
}
