//! Reads a few keys of one index from all layers of a base.

use std::sync::Arc;

use livejoin_dataflow::StoredIndex;

use crate::block::{Block, Entry};
use crate::error::Result;
use crate::file::JobContext;
use crate::key_cursor::{KeyCursor, KeyStart};
use crate::layer::{IdSet, IndexRun, RunKind};
use crate::layout::{EntryEncoder, get_row_id};
use crate::merged_cursor::MergedEntry;

/// The entries of one key of a shared run, in the order of the index that is read.
#[derive(Default)]
struct SortedKey {
    encoder: EntryEncoder,
    entries: Block,
    index: usize,
}

struct LayerCursor<'a> {
    cursor: KeyCursor<'a>,
    /// Present if the run is shared.
    sorted_key: Option<SortedKey>,
    /// The number of `BaseCursor::replaced_ids` that belong to this or to a lower layer.
    lower_id_set_count: usize,
}

impl<'a> LayerCursor<'a> {
    fn seek(&mut self, starts: &'a [KeyStart<'a>], stored_index: &StoredIndex) -> Result<()> {
        let entry_key = starts[0].get_entry_key();
        let Some(SortedKey { encoder, entries, index }) = &mut self.sorted_key else {
            return self.cursor.seek(starts, entry_key);
        };
        entries.clear();
        self.cursor.seek(starts, starts[0].prefix)?;
        while let Some(entry) = self.cursor.get_entry() {
            encoder.push_shared_entry(stored_index, entry, entries);
            self.cursor.advance()?;
        }
        entries.sort_entries();
        *index = entries.find_index(entry_key);
        Ok(())
    }

    #[inline]
    fn get_entry(&self) -> Option<Entry<'_>> {
        match &self.sorted_key {
            Some(key) => key.entries.get_entry(key.index),
            None => self.cursor.get_entry(),
        }
    }

    #[inline]
    fn advance(&mut self) -> Result<()> {
        let Some(key) = &mut self.sorted_key else { return self.cursor.advance() };
        key.index += 1;
        Ok(())
    }
}

/// After an error it must be dropped.
pub(crate) struct BaseCursor<'a> {
    index: &'a StoredIndex,
    layers: Vec<LayerCursor<'a>>,
    replaced_ids: Vec<Arc<IdSet>>,
    /// The indexes of the layers that have an entry, in descending order of its key.
    pending_layers: Vec<usize>,
}

impl<'a> BaseCursor<'a> {
    pub fn new(index: &'a StoredIndex, layer_count: usize) -> Self {
        Self { index, layers: Vec::with_capacity(layer_count), replaced_ids: Vec::new(), pending_layers: Vec::new() }
    }

    /// Adds a layer above the others. `key_bytes` are expected to be read of each key.
    pub fn push_layer(
        &mut self,
        IndexRun { run, kind, .. }: IndexRun,
        replaced_ids: Option<Arc<IdSet>>,
        key_bytes: u64,
        context: JobContext<'a>,
    ) {
        self.replaced_ids.extend(replaced_ids);
        let is_shared = kind == RunKind::Shared;
        self.layers.push(LayerCursor {
            cursor: KeyCursor::new(run, if is_shared { u64::MAX } else { key_bytes }, context),
            sorted_key: is_shared.then(SortedKey::default),
            lower_id_set_count: self.replaced_ids.len(),
        });
    }

    /// Moves to `starts[0]`. The other starts ascend, and are those of the next calls.
    pub fn seek(&mut self, starts: &'a [KeyStart<'a>]) -> Result<()> {
        self.pending_layers.clear();
        for layer_index in 0..self.layers.len() {
            self.layers[layer_index].seek(starts, self.index)?;
            self.insert_pending_layer(layer_index);
        }
        Ok(())
    }

    /// Returns `None` after the last entry of the key.
    #[inline]
    pub fn get_entry(&self) -> Option<MergedEntry<'_>> {
        let layer_index = *self.pending_layers.last()?;
        let layer = &self.layers[layer_index];
        let entry = layer.get_entry()?;
        let id = get_row_id(entry.key);
        let is_replaced = self.replaced_ids[layer.lower_id_set_count..].iter().any(|ids| ids.contains(id));
        Some(MergedEntry { entry, layer_index, is_replaced })
    }

    #[inline]
    pub fn advance(&mut self) -> Result<()> {
        let layer_index = self.pending_layers.pop().expect("a cursor advances from an entry");
        self.layers[layer_index].advance()?;
        self.insert_pending_layer(layer_index);
        Ok(())
    }

    #[inline]
    fn insert_pending_layer(&mut self, layer_index: usize) {
        let get_key = |index: usize| self.layers[index].get_entry().map(|entry| entry.key);
        if let key @ Some(_) = get_key(layer_index) {
            let index = self.pending_layers.partition_point(|&other| get_key(other) > key);
            self.pending_layers.insert(index, layer_index);
        }
    }
}
