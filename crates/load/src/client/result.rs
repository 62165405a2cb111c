//! A subscription's rows, and the strict application of one result change.
//!
//! Rows are two flat arrays in result order, so a change costs one linear scan per changed row. Row keys are kept as
//! 64-bit hashes.

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::Arc;

use bumpalo::Bump;
use livejoin_data::escape_reserved_keys;
use livejoin_protocol::change::{Operation, OperationReader, Value, encode_row_key};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_64;

use super::error::ProtocolError;
use super::message::{ResultChange, Text};

/// The stored form of one column value.
pub trait Cell: Sized {
    fn parse_cell(json: &str) -> Result<Self, serde_json::Error>;
}

impl Cell for serde_json::Value {
    fn parse_cell(json: &str) -> Result<Self, serde_json::Error> {
        serde_json::from_str(json)
    }
}

impl Cell for Box<RawValue> {
    fn parse_cell(json: &str) -> Result<Self, serde_json::Error> {
        RawValue::from_string(json.to_owned())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    #[serde(rename = "type")]
    pub type_name: String,
}

/// The current result of one subscription.
pub struct ResultSet<C> {
    columns: Arc<[Column]>,
    is_ordered: bool,
    key_hashes: Vec<u64>,
    /// Row-major. Invariant: `cells.len() == key_hashes.len() * columns.len()`.
    cells: Vec<C>,
}

/// An inserted or moved row with its final index.
struct IndexedRow<C> {
    index: usize,
    key_hash: u64,
    cells: Vec<C>,
}

impl<C> Default for ResultSet<C> {
    fn default() -> Self {
        Self { columns: Arc::default(), is_ordered: false, key_hashes: Vec::new(), cells: Vec::new() }
    }
}

impl<C: Cell> ResultSet<C> {
    pub fn get_columns(&self) -> &[Column] {
        &self.columns
    }

    pub fn is_ordered(&self) -> bool {
        self.is_ordered
    }

    pub fn get_row_count(&self) -> usize {
        self.key_hashes.len()
    }

    /// Returns the rows in result order.
    pub fn iterate_rows(&self) -> impl Iterator<Item = &[C]> {
        self.cells.chunks_exact(self.columns.len().max(1))
    }

    /// Returns the values of all rows, row-major.
    pub fn get_cells(&self) -> &[C] {
        &self.cells
    }

    /// Applies `change`. After an error the rows are unspecified.
    pub(super) fn apply_change(&mut self, change: &ResultChange<'_>) -> Result<(), ProtocolError> {
        if change.reset.is_some() && !change.difference {
            self.key_hashes.clear();
            self.cells.clear();
        }
        if let Some(compact) = &change.compact {
            if let Some(description) = compact.description.as_ref().filter(|_| self.key_hashes.is_empty()) {
                (self.columns, self.is_ordered) = (description.columns.clone(), description.is_ordered);
            }
            return self.apply_operations(compact.operations);
        }
        if let Some(json) = change.columns.filter(|_| self.key_hashes.is_empty()) {
            self.columns = intern_columns(json)?;
        }
        self.is_ordered = change.ordered.unwrap_or(self.is_ordered);
        if !self.is_ordered && !change.index.0.is_empty() {
            return Err(ProtocolError::IndexInUnorderedResult);
        }
        check_unique_keys(change)?;
        for key in &change.delete {
            self.remove_row(key)?;
        }
        for (key, values) in &change.update.0 {
            self.update_row(key, &values.0)?;
        }
        let indexed_rows = self.collect_indexed_rows(change)?;
        self.insert_rows(indexed_rows)
    }

    fn apply_operations(&mut self, operations: &[u8]) -> Result<(), ProtocolError> {
        let (arena, json) = (Bump::new(), &mut Vec::new());
        let mut reader = OperationReader::new(operations, &arena);
        // Each removed index has the row's new index, if it moves.
        let (mut indexed_rows, mut removals) = (Vec::new(), Vec::new());
        while let Some(operation) = reader.read_operation()? {
            match operation {
                Operation::Insert { key, new_index, values } => {
                    let key = encode_row_key(key);
                    let key_hash = xxh3_64(&key);
                    if self.key_hashes.contains(&key_hash) {
                        return Err(ProtocolError::KeyAlreadyHeld(String::from_utf8_lossy(&key).into()));
                    }
                    self.check_value_count(values.len())?;
                    let cells = values.iter().map(|&value| parse_value(value, json)).collect::<Result<_, _>>()?;
                    indexed_rows.push(IndexedRow { index: new_index as usize, key_hash, cells });
                }
                Operation::Update { old_index, column_indexes, values } => {
                    let row_offset = self.check_index(old_index, self.key_hashes.len())? * self.columns.len();
                    let row = &mut self.cells[row_offset..][..self.columns.len()];
                    for (&index, &value) in column_indexes.iter().zip(values) {
                        let cell = row.get_mut(index).ok_or_else(|| ProtocolError::UnknownColumn(index.to_string()))?;
                        *cell = parse_value(value, json)?;
                    }
                }
                Operation::Delete { old_index } => removals.push((old_index, None)),
                Operation::Move { old_index, new_index } => removals.push((old_index, Some(new_index as usize))),
            }
        }
        removals.sort_unstable();
        let mut end_index = self.key_hashes.len();
        for (old_index, new_index) in removals.into_iter().rev() {
            end_index = self.check_index(old_index, end_index)?;
            let key_hash = self.key_hashes[end_index];
            let cells = self.remove_row_at(end_index);
            indexed_rows.extend(new_index.map(|index| IndexedRow { index, key_hash, cells: cells.collect() }));
        }
        self.insert_rows(indexed_rows)
    }

    fn check_index(&self, index: u32, end_index: usize) -> Result<usize, ProtocolError> {
        let (index, row_count) = (index as usize, self.key_hashes.len());
        if index < end_index { Ok(index) } else { Err(ProtocolError::InvalidIndex { index, row_count }) }
    }

    fn check_value_count(&self, value_count: usize) -> Result<(), ProtocolError> {
        let column_count = self.columns.len();
        if value_count == column_count {
            Ok(())
        } else {
            Err(ProtocolError::WrongValueCount { value_count, column_count })
        }
    }

    fn find_row(&self, key: &Text<'_>) -> Result<usize, ProtocolError> {
        let key_hash = hash_key(key);
        let index = self.key_hashes.iter().position(|held_hash| *held_hash == key_hash);
        index.ok_or_else(|| ProtocolError::KeyNotHeld(key.0.to_string()))
    }

    fn remove_row(&mut self, key: &Text<'_>) -> Result<std::vec::Drain<'_, C>, ProtocolError> {
        Ok(self.remove_row_at(self.find_row(key)?))
    }

    fn remove_row_at(&mut self, index: usize) -> std::vec::Drain<'_, C> {
        self.key_hashes.remove(index);
        self.cells.drain(index * self.columns.len()..(index + 1) * self.columns.len())
    }

    fn update_row(&mut self, key: &Text<'_>, values: &[(Text<'_>, &RawValue)]) -> Result<(), ProtocolError> {
        let row_offset = self.find_row(key)? * self.columns.len();
        for (name, value) in values {
            let column_index = self.columns.iter().position(|column| column.name == name.0);
            let column_index = column_index.ok_or_else(|| ProtocolError::UnknownColumn(name.0.to_string()))?;
            self.cells[row_offset + column_index] = C::parse_cell(value.get())?;
        }
        Ok(())
    }

    /// Parses the inserted rows and removes the moved rows.
    fn collect_indexed_rows(&mut self, change: &ResultChange<'_>) -> Result<Vec<IndexedRow<C>>, ProtocolError> {
        let mut indexes: Vec<_> =
            change.index.0.iter().map(|(key, index)| (hash_key(key), key, Some(*index))).collect();
        indexes.sort_unstable_by_key(|entry| entry.0);
        let mut rows = Vec::with_capacity(change.insert.0.len());
        for (key, values) in &change.insert.0 {
            let key_hash = hash_key(key);
            if self.key_hashes.contains(&key_hash) {
                return Err(ProtocolError::KeyAlreadyHeld(key.0.to_string()));
            }
            let index = if self.is_ordered {
                let entry_index = indexes.binary_search_by_key(&key_hash, |entry| entry.0).ok();
                let index = entry_index.and_then(|entry_index| indexes[entry_index].2.take());
                index.ok_or_else(|| ProtocolError::MissingIndex(key.0.to_string()))?
            } else {
                self.key_hashes.len() + rows.len()
            };
            rows.push(IndexedRow { index, key_hash, cells: self.parse_row(values)? });
        }
        for (key_hash, key, index) in indexes {
            if let Some(index) = index {
                rows.push(IndexedRow { index, key_hash, cells: self.remove_row(key)?.collect() });
            }
        }
        Ok(rows)
    }

    fn parse_row(&self, values: &[&RawValue]) -> Result<Vec<C>, ProtocolError> {
        self.check_value_count(values.len())?;
        let mut cells = Vec::with_capacity(values.len());
        for value in values {
            cells.push(C::parse_cell(value.get())?);
        }
        Ok(cells)
    }

    /// Inserts in ascending index order, so that no later insertion shifts an earlier one.
    fn insert_rows(&mut self, mut rows: Vec<IndexedRow<C>>) -> Result<(), ProtocolError> {
        rows.sort_unstable_by_key(|row| row.index);
        self.key_hashes.reserve_exact(rows.len());
        self.cells.reserve_exact(rows.len() * self.columns.len());
        let mut previous_index = None;
        for IndexedRow { index, key_hash, cells } in rows {
            if index > self.key_hashes.len() || previous_index.replace(index) == Some(index) {
                return Err(ProtocolError::InvalidIndex { index, row_count: self.key_hashes.len() });
            }
            self.key_hashes.insert(index, key_hash);
            let row_offset = index * self.columns.len();
            self.cells.splice(row_offset..row_offset, cells);
        }
        Ok(())
    }
}

fn parse_value<C: Cell>(value: Value<'_>, json: &mut Vec<u8>) -> Result<C, ProtocolError> {
    json.clear();
    value.append_json(json);
    let json = str::from_utf8(json)?;
    Ok(if let Value::Json(_) = value { C::parse_cell(&escape_reserved_keys(json)) } else { C::parse_cell(json) }?)
}

fn hash_key(key: &Text<'_>) -> u64 {
    xxh3_64(key.0.as_bytes())
}

fn check_unique_keys(change: &ResultChange<'_>) -> Result<(), ProtocolError> {
    if change.insert.0.len() + change.update.0.len() + change.delete.len() < 2 {
        return Ok(());
    }
    let keys = change.insert.0.iter().map(|member| &member.0).chain(change.update.0.iter().map(|member| &member.0));
    let mut key_hashes: Vec<u64> = keys.chain(&change.delete).map(hash_key).collect();
    key_hashes.sort_unstable();
    if key_hashes.windows(2).any(|pair| pair[0] == pair[1]) { Err(ProtocolError::DuplicateKey) } else { Ok(()) }
}

/// Shares one column list among all subscriptions of a query. The cache has one entry per distinct list.
pub(super) fn intern_columns(json: &RawValue) -> Result<Arc<[Column]>, serde_json::Error> {
    thread_local! {
        static COLUMN_LISTS: RefCell<HashMap<Box<str>, Arc<[Column]>>> = RefCell::default();
    }
    COLUMN_LISTS.with_borrow_mut(|column_lists| {
        if let Some(columns) = column_lists.get(json.get()) {
            return Ok(columns.clone());
        }
        let columns: Arc<[Column]> = serde_json::from_str(json.get())?;
        column_lists.insert(json.get().into(), columns.clone());
        Ok(columns)
    })
}
