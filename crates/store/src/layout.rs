//! How rows become the entries of runs.
//!
//! The key of an entry is `varint(length of the index key)`, the clustered index key, and the row's position, which ends
//! with its id. The value is `varint(length of the primary key)`, the primary key, and the row.

use std::collections::BTreeMap;
use std::sync::Arc;

use livejoin_data::{Datum, InputId, Row, TableId};
use livejoin_dataflow::{IndexEntry, RowId, StoredIndex, StoredLayout};
use serde::{Deserialize, Serialize};

use crate::block::{Block, Entry, append_varint, take_varint};

/// What the rows of a base hold.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RowFormat {
    columns: Vec<usize>,
    /// Differs if the secret behind the row ids does.
    empty_key_id: RowId,
}

impl RowFormat {
    pub fn is_superset(&self, other: &Self) -> bool {
        self.empty_key_id == other.empty_key_id && self.has_columns(&other.columns)
    }

    pub fn has_columns(&self, columns: &[usize]) -> bool {
        columns.iter().all(|column| self.columns.contains(column))
    }
}

pub(crate) struct Layout {
    pub source: StoredLayout,
    pub format: RowFormat,
    /// Those with all rows come first. There is at least one, so that any other index can be built from it. Of those,
    /// the ordered ones come first, since the others can share their runs without computing sort keys.
    pub indexes: Vec<StoredIndex>,
}

impl Layout {
    fn new(source: &StoredLayout) -> Self {
        let mut indexes = source.list_indexes();
        if !indexes.iter().any(StoredIndex::has_all_rows) {
            indexes.push(source.get_primary_index());
        }
        indexes.sort_by_key(|index| (!index.has_all_rows(), !index.is_ordered()));
        let format = RowFormat { columns: source.list_columns(), empty_key_id: source.compute_row_id(&[]) };
        Self { source: source.clone(), format, indexes }
    }
}

/// Lets the streams of a table share one `Layout`.
#[derive(Default)]
pub(crate) struct LayoutCache(BTreeMap<TableId, Arc<Layout>>);

impl LayoutCache {
    pub fn get_layout(&mut self, input: InputId, source: &StoredLayout) -> Arc<Layout> {
        let create_layout = || Arc::new(Layout::new(source));
        let InputId::Stream(stream) = input else { return create_layout() };
        let layout = self.0.entry(stream.table).or_insert_with(create_layout);
        if !layout.source.is_same(source) {
            *layout = create_layout();
        }
        layout.clone()
    }
}

/// The value of an entry.
#[derive(Clone, Copy)]
pub(crate) struct KeyedRow<'a> {
    pub primary_key: &'a [u8],
    pub row: &'a [u8],
}

impl<'a> KeyedRow<'a> {
    pub fn decode(mut value: &'a [u8]) -> Self {
        let key_length = take_varint(&mut value).expect("a verified entry is well formed");
        let (primary_key, row) = value.split_at(key_length);
        Self { primary_key, row }
    }
}

/// Reuses its buffers for many rows.
#[derive(Default)]
pub(crate) struct EntryEncoder {
    index_entry: IndexEntry,
    key: Vec<u8>,
    value: Vec<u8>,
}

impl EntryEncoder {
    /// Appends the entry of a row to `entries`, unless `index` omits the row.
    pub fn push_row(&mut self, index: &StoredIndex, row: KeyedRow<'_>, entries: &mut Block) {
        if let Some(entry) = self.encode_row(index, row) {
            entries.push_entry(entry);
        }
    }

    /// As `push_row`, for an entry of another index with the same key.
    #[inline]
    pub fn push_shared_entry(&mut self, index: &StoredIndex, entry: Entry<'_>, entries: &mut Block) {
        if index.is_ordered() || !index.has_all_rows() {
            return self.push_row(index, KeyedRow::decode(entry.value), entries);
        }
        self.key.clear();
        self.key.extend_from_slice(get_key_prefix(entry.key));
        self.key.extend_from_slice(&get_row_id(entry.key).to_be_bytes());
        entries.push_entry(Entry { key: &self.key, value: entry.value });
    }

    /// Returns `None` if `index` omits the row.
    #[inline]
    pub fn encode_row(
        &mut self,
        index: &StoredIndex,
        KeyedRow { primary_key, row }: KeyedRow<'_>,
    ) -> Option<Entry<'_>> {
        if !index.compute_entry(primary_key, row, &mut self.index_entry) {
            return None;
        }
        self.key.clear();
        append_key_prefix(&mut self.key, &self.index_entry.key);
        self.key.extend_from_slice(&self.index_entry.position);
        self.value.clear();
        append_varint(&mut self.value, primary_key.len());
        self.value.extend_from_slice(primary_key);
        self.value.extend_from_slice(row);
        Some(Entry { key: &self.key, value: &self.value })
    }
}

/// Appends the bytes with which the entries of `index_key`, and no others, start.
///
/// Rows encode numbers as little-endian. Reversing them makes consecutive ids and times neighbors on disk.
pub(crate) fn append_key_prefix(output: &mut Vec<u8>, index_key: &[u8]) {
    append_varint(output, index_key.len());
    for value in Row::new(index_key).iter_encoded() {
        let payload_start = output.len() + 1;
        output.extend_from_slice(value.as_bytes());
        if matches!(value.decode(), Datum::Integer(_) | Datum::Date(_) | Datum::Timestamp(_) | Datum::TimestampTz(_)) {
            output[payload_start..].reverse();
        }
    }
}

/// Returns the part of an entry's key that `append_key_prefix` has written.
#[inline]
pub(crate) fn get_key_prefix(entry_key: &[u8]) -> &[u8] {
    let mut remainder = entry_key;
    let length = take_varint(&mut remainder).expect("a verified entry is well formed");
    &entry_key[..entry_key.len() - remainder.len() + length]
}

#[inline]
pub(crate) fn get_row_id(entry_key: &[u8]) -> RowId {
    RowId::from_be_bytes(*entry_key.last_chunk().expect("a position ends with the row id"))
}
