//! Converts the row changes of one relation to keys and rows. It needs no stored row unless an update omits a TOAST value, so
//! the session's thread does it while the state machine applies earlier changes.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::{Bytes, BytesMut};
use livejoin_data::{Bump, Row};
use livejoin_writer::prefetch_memory;
use pg_walstream::ColumnInfo;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::layout::TupleLayout;
use crate::error::Reload;
use crate::mapping::TableMapping;
use crate::row_change::{RowChange, Tuple};
use crate::rows::Cell;

/// Ids are only compared for equality, so they do not make a simulation depend on other threads.
static NEXT_CONVERTER_ID: AtomicU64 = AtomicU64::new(0);

const PACKED_CHUNK_BYTES: usize = 64 << 10;

/// By the id of the relation.
pub(crate) type RowConverters = FxHashMap<u32, Arc<RowConverter>>;

/// A new mapping or Relation message replaces it, which makes its results unusable.
pub(crate) struct RowConverter {
    id: u64,
    mapping: Arc<TableMapping>,
    layout: TupleLayout,
}

pub(super) struct ConvertedChange {
    /// The key of a delete, or the old key of an update that changes it.
    pub removed_key: Option<Vec<u8>>,
    pub new_row: Option<ConvertedRow>,
}

#[derive(Default)]
pub(super) struct ConvertedRow {
    pub key: Vec<u8>,
    pub row: Vec<u8>,
    /// The indexes of the columns for which PostgreSQL has sent NULL.
    pub null_columns: SmallVec<[u16; 8]>,
}

/// A `ConvertedChange` on its way to the other thread, which reads adjacent changes without cache misses, and frees none.
pub(crate) struct PackedChange {
    converter_id: u64,
    /// The removed key, the new key and the new row. An absent one is empty.
    bytes: Bytes,
    key_start: usize,
    row_start: usize,
    null_columns: SmallVec<[u16; 8]>,
}

impl PackedChange {
    pub fn prefetch_bytes(&self) {
        prefetch_memory(&self.bytes);
    }

    pub(super) fn get_removed_key(&self) -> Option<&[u8]> {
        (self.key_start > 0).then(|| &self.bytes[..self.key_start])
    }

    /// Returns the key and the row.
    pub(super) fn get_new_row(&self) -> Option<(&[u8], &[u8])> {
        (self.row_start > self.key_start)
            .then(|| (&self.bytes[self.key_start..self.row_start], &self.bytes[self.row_start..]))
    }

    pub(super) fn unpack(mut self) -> ConvertedChange {
        let null_columns = std::mem::take(&mut self.null_columns);
        let new_row =
            self.get_new_row().map(|(key, row)| ConvertedRow { key: key.to_vec(), row: row.to_vec(), null_columns });
        ConvertedChange { removed_key: self.get_removed_key().map(<[u8]>::to_vec), new_row }
    }
}

impl RowConverter {
    pub(super) fn build(mapping: &Arc<TableMapping>, relation_id: u32, columns: &[ColumnInfo]) -> Result<Self, String> {
        let layout = TupleLayout::build(mapping, relation_id, columns)?;
        Ok(Self { id: NEXT_CONVERTER_ID.fetch_add(1, Ordering::Relaxed), mapping: mapping.clone(), layout })
    }

    pub(super) fn has_converted(&self, change: &PackedChange) -> bool {
        change.converter_id == self.id
    }

    /// Returns the copied cells of `tuple`, which belongs to `change`.
    pub(super) fn list_cells<'a>(&self, change: &'a RowChange, tuple: Tuple<'a>, arena: &'a Bump) -> &'a [Cell<'a>] {
        arena.alloc_slice_fill_iter(self.layout.list_cells(tuple, change.get_old_tuple()))
    }

    pub(super) fn encode_key(&self, cells: &[Cell<'_>], arena: &Bump) -> Result<Vec<u8>, Reload> {
        self.mapping.encode_key(|index| cells[index], arena)
    }

    /// Returns the key of the row that `change` replaces or deletes, or of the one that it inserts.
    pub(super) fn encode_old_key(&self, change: &RowChange, arena: &Bump) -> Result<Vec<u8>, Reload> {
        let tuple = change.get_old_tuple().or(change.get_new_tuple()).expect("a change has a tuple");
        self.encode_key(self.list_cells(change, tuple, arena), arena)
    }

    /// Returns `None` if that needs the old row or fails. The state machine then converts the change in its turn.
    pub fn convert_ahead(&self, change: &RowChange, arena: &Bump, output: &mut BytesMut) -> Option<PackedChange> {
        let cells = change.get_new_tuple().map(|tuple| self.list_cells(change, tuple, arena));
        if cells.is_some_and(has_unchanged_cell) {
            return None;
        }
        let ConvertedChange { removed_key, new_row } = self.convert_change(change, cells, None, arena).ok()?;
        let (removed_key, ConvertedRow { key, row, null_columns }) =
            (removed_key.unwrap_or_default(), new_row.unwrap_or_default());
        let (key_start, row_start) = (removed_key.len(), removed_key.len() + key.len());
        if output.capacity() < row_start + row.len() {
            *output = BytesMut::with_capacity(PACKED_CHUNK_BYTES.max(row_start + row.len()));
        }
        [removed_key, key, row].iter().for_each(|bytes| output.extend_from_slice(bytes));
        Some(PackedChange { converter_id: self.id, bytes: output.split().freeze(), key_start, row_start, null_columns })
    }

    /// `cells` are those of the new tuple, and `old_row` supplies the unchanged ones.
    pub(super) fn convert_change(
        &self,
        change: &RowChange,
        cells: Option<&[Cell<'_>]>,
        old_row: Option<Row<'_>>,
        arena: &Bump,
    ) -> Result<ConvertedChange, Reload> {
        let old_key = change.get_old_tuple().map(|_| self.encode_old_key(change, arena)).transpose()?;
        let new_row = cells.map(|cells| self.convert_row(cells, old_row, arena)).transpose()?;
        let removed_key = old_key.filter(|old_key| new_row.as_ref().is_none_or(|row| row.key != *old_key));
        Ok(ConvertedChange { removed_key, new_row })
    }

    fn convert_row(&self, cells: &[Cell<'_>], old_row: Option<Row<'_>>, arena: &Bump) -> Result<ConvertedRow, Reload> {
        let row = self.mapping.encode_row(|index| cells[index], old_row, arena)?;
        let null_columns = self.mapping.copied_columns.iter().zip(cells).filter(|(_, cell)| matches!(cell, Cell::Null));
        let null_columns = null_columns.map(|(&index, _)| index as u16).collect();
        Ok(ConvertedRow { key: self.mapping.extract_key(&row), row, null_columns })
    }
}

pub(super) fn has_unchanged_cell(cells: &[Cell<'_>]) -> bool {
    cells.iter().any(|cell| matches!(cell, Cell::Unchanged))
}
