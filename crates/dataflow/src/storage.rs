//! What a store needs to keep the rows of an input outside memory.
//!
//! A *stored* input has a *base*: its rows at one version, which the caller keeps. Memory holds only the rows that changed
//! since then, and the keys and ranges that were read from the base. The dataflow asks for those with [`ReadRequest`]s,
//! and hands over the changes that leave its history as [`UnmergedChanges`]. So the base is never newer than the history,
//! and every version in the history is readable for every key. See `arrangement::residency` for why that is exact.

use std::sync::Arc;

use livejoin_data::{InputId, Row};
use livejoin_progress::Version;

use crate::Limits;
use crate::arrangement::{IndexDefinition, IndexKey, Layout, MergedStarts};
use crate::collections::{NO_SLOT, Slot};
use crate::hash::KeyedHasher;
use crate::stored_row::StoredRow;
use crate::tuple::RowId;

/// The columns and indexes that an application needs of one input. Any thread can use it.
#[derive(Clone)]
pub struct StoredLayout {
    pub(crate) layout: Arc<Layout>,
    pub(crate) hasher: KeyedHasher,
}

impl StoredLayout {
    /// Returns the ascending indexes of the columns that a base must hold.
    pub fn list_columns(&self) -> Vec<usize> {
        self.layout.iter_used_columns().collect()
    }

    pub fn has_columns_of(&self, other: &Self) -> bool {
        self.layout.has_columns_of(&other.layout)
    }

    /// Returns `row` with NULL for every other column.
    pub fn select_columns<'a>(&self, row: &'a [u8], buffer: &'a mut Vec<u8>) -> &'a [u8] {
        self.layout.select_columns(Row::new(row), buffer)
    }

    /// Returns the indexes that views read. A rewind also reads by primary key, whether or not that is among them.
    pub fn list_indexes(&self) -> Vec<StoredIndex> {
        self.layout
            .iter_indexes()
            .map(|definition| StoredIndex { definition: definition.clone(), hasher: self.hasher })
            .collect()
    }

    pub fn get_primary_index(&self) -> StoredIndex {
        let definition = Arc::new(IndexDefinition::from_key(IndexKey::Primary, &Limits::default()));
        StoredIndex { definition, hasher: self.hasher }
    }

    /// Returns the id of a row. Its big-endian bytes end the row's position in every index.
    pub fn compute_row_id(&self, primary_key: &[u8]) -> RowId {
        self.hasher.hash_bytes(primary_key)
    }

    /// Returns true only if both come from one application. Takes constant time.
    pub fn is_same(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.layout, &other.layout)
    }
}

/// One order in which a base is read. Any thread can use it.
#[derive(Clone)]
pub struct StoredIndex {
    pub(crate) definition: Arc<IndexDefinition>,
    pub(crate) hasher: KeyedHasher,
}

/// Where a row is in an index. The rows of one key are ordered by the bytes of their positions, which are unique.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct IndexEntry {
    pub key: Vec<u8>,
    pub position: Vec<u8>,
}

impl PartialEq for StoredIndex {
    fn eq(&self, other: &Self) -> bool {
        self.definition == other.definition
    }
}

impl StoredIndex {
    /// Returns whether the key of an entry is the primary key of its row.
    pub fn is_primary(&self) -> bool {
        self.definition.key == IndexKey::Primary
    }

    /// Returns a hash of all that determines the entries, apart from the row ids. It is stable across processes.
    pub fn get_fingerprint(&self) -> u64 {
        self.definition.fingerprint
    }

    /// Returns true only if a row that is in both indexes has the same key in them.
    pub fn has_same_key(&self, other: &Self) -> bool {
        self.definition.key == other.definition.key
    }

    /// As [`StoredLayout::compute_row_id`].
    pub fn compute_row_id(&self, primary_key: &[u8]) -> RowId {
        self.hasher.hash_bytes(primary_key)
    }

    /// Returns false if the position of a row is just its id.
    pub fn is_ordered(&self) -> bool {
        !self.definition.get_order().0.is_empty()
    }

    /// Returns whether every row has an entry.
    pub fn has_all_rows(&self) -> bool {
        self.definition.has_all_rows()
    }

    /// Sets `entry` to that of the row with `primary_key`. Returns false if the index omits the row.
    pub fn compute_entry(&self, primary_key: &[u8], row: &[u8], entry: &mut IndexEntry) -> bool {
        StoredRow::visit_temporary(row, primary_key, |row| {
            if !self.definition.contains_row(row) {
                return false;
            }
            entry.key.clear();
            entry.key.extend_from_slice(self.definition.key.extract_key(row, &mut entry.position));
            self.definition.encode_position(row, &self.hasher, &mut entry.position);
            true
        })
    }
}

/// Asks for the first rows of some keys, in the base that was current when it was taken or in a later one.
#[derive(Clone)]
pub struct ReadRequest {
    pub input: InputId,
    pub index: StoredIndex,
    /// Each is a key, and the lowest position that is requested of it. Not empty.
    pub starts: Vec<IndexEntry>,
    /// How many rows of each key are expected to be useful. A response may have more or fewer, but at least one if there are any.
    pub row_count: usize,
    /// Whether a change of live views waits for the rows, instead of a first result or a resume.
    pub is_urgent: bool,
    pub(crate) index_number: usize,
    /// Whether narrow rows suffice.
    pub(crate) is_counted: bool,
    pub(crate) merges: Vec<MergedStarts>,
    /// Identifies the base.
    pub(crate) generation: u64,
    /// The instance that requested the first start, which is charged for the response.
    pub(crate) instance: Slot,
}

impl ReadRequest {
    /// Returns a request for a caller's own use. Every dataflow ignores the answer.
    pub fn new(input: InputId, index: StoredIndex, start: IndexEntry, row_count: usize) -> Self {
        Self {
            input,
            index,
            starts: vec![start],
            row_count,
            is_urgent: false,
            index_number: 0,
            is_counted: false,
            merges: Vec::new(),
            generation: 0,
            instance: NO_SLOT,
        }
    }
}

/// Answers at least one of the starts of a request, in any order. The dataflow requests the others again.
#[derive(Clone, Debug, Default)]
pub struct ReadResponse {
    /// Puts encoded by `livejoin_data::append_change`. Their positions carry no meaning.
    pub rows: Vec<u8>,
    ranges: Vec<RangeEnd>,
}

#[derive(Clone, Debug)]
struct RangeEnd {
    start_index: usize,
    /// An offset into `ReadResponse::rows`.
    rows_end: usize,
    next_position: Option<Vec<u8>>,
}

/// The answer to one start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RangeRows<'a> {
    /// An index into `ReadRequest::starts`.
    pub start_index: usize,
    pub rows: &'a [u8],
    /// The position of the key's first row after `rows`, or `None` if there is none.
    pub next_position: Option<&'a [u8]>,
}

impl ReadResponse {
    /// Returns the answer of a base without rows.
    pub fn create_empty(request: &ReadRequest) -> Self {
        let mut response = Self::default();
        (0..request.starts.len()).for_each(|start_index| response.finish_range(start_index, None));
        response
    }

    /// Makes the bytes that were appended to `rows` since the last call the answer to one start.
    pub fn finish_range(&mut self, start_index: usize, next_position: Option<Vec<u8>>) {
        self.ranges.push(RangeEnd { start_index, rows_end: self.rows.len(), next_position });
    }

    pub fn iter_ranges(&self) -> impl ExactSizeIterator<Item = RangeRows<'_>> {
        let mut rows_start = 0;
        self.ranges.iter().map(move |RangeEnd { start_index, rows_end, next_position }| RangeRows {
            start_index: *start_index,
            rows: &self.rows[std::mem::replace(&mut rows_start, *rows_end)..*rows_end],
            next_position: next_position.as_deref(),
        })
    }
}

/// The changes that bring a base to `version`.
#[derive(Clone, Debug)]
pub struct UnmergedChanges {
    /// Each is encoded by `livejoin_data::append_change`, and all are in order. A key may occur several times.
    pub parts: Vec<Vec<u8>>,
    /// The end of a record, which a later rewind may have discarded.
    pub version: Version,
    /// The rows at `version` have been the same since this position.
    pub last_change_position: u64,
    /// Whether later slices of the record at `version` are still in the history.
    pub is_record_partial: bool,
}
