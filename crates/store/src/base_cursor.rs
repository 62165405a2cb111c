//! Reads a few keys of one index from all layers of a base.

use std::ops::Range;
use std::sync::Arc;

use livejoin_dataflow::StoredIndex;

use crate::block::{Block, Entry};
use crate::error::Result;
use crate::file::JobContext;
use crate::key_cursor::{KeyCursor, KeyStart};
use crate::layer::{IdSet, IndexRun, RunKind};
use crate::layout::{EntryEncoder, get_row_id};
use crate::merged_cursor::MergedEntry;

enum Source<'a> {
    Run(KeyCursor<'a>),
    /// Each key is copied to `LayerCursor::entries`, in the order of the index that is read.
    SharedRun(KeyCursor<'a>, EntryEncoder),
    /// `LayerCursor::entries` has all keys.
    Entries,
}

struct LayerCursor<'a> {
    source: Source<'a>,
    entries: Block,
    /// The indexes of those `entries` of the current key that the cursor has not passed.
    range: Range<usize>,
    /// The number of `BaseCursor::replaced_ids` that belong to this or to a lower layer.
    lower_id_set_count: usize,
}

impl<'a> LayerCursor<'a> {
    fn seek(&mut self, starts: &'a [KeyStart<'a>], index: &StoredIndex) -> Result<()> {
        let Self { source, entries, range, .. } = self;
        let (entry_key, prefix) = (starts[0].get_entry_key(), starts[0].prefix);
        match source {
            Source::Run(cursor) => cursor.seek(starts, entry_key)?,
            Source::SharedRun(cursor, encoder) => {
                entries.clear();
                cursor.seek(starts, prefix)?;
                while let Some(entry) = cursor.get_entry() {
                    encoder.push_shared_entry(index, entry, entries);
                    cursor.advance()?;
                }
                entries.sort_entries();
                *range = if entry_key == prefix { 0 } else { entries.find_index(entry_key) }..entries.get_entry_count();
            }
            Source::Entries => {
                let start = entries.find_index(entry_key);
                let key_entries = entries.iter_entries().skip(start).take_while(|entry| entry.key.starts_with(prefix));
                *range = start..start + key_entries.count();
            }
        }
        Ok(())
    }

    #[inline]
    fn get_entry(&self) -> Option<Entry<'_>> {
        match &self.source {
            Source::Run(cursor) => cursor.get_entry(),
            _ => self.entries.get_entry(self.range.clone().next()?),
        }
    }

    #[inline]
    fn advance(&mut self) -> Result<()> {
        match &mut self.source {
            Source::Run(cursor) => cursor.advance()?,
            _ => self.range.start += 1,
        }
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
    pub fn push_run(
        &mut self,
        IndexRun { run, kind, .. }: IndexRun,
        replaced_ids: Option<Arc<IdSet>>,
        key_bytes: u64,
        context: JobContext<'a>,
    ) {
        let source = match kind {
            RunKind::Shared => Source::SharedRun(KeyCursor::new(run, u64::MAX, context), EntryEncoder::default()),
            RunKind::AllRows | RunKind::FilteredRows => Source::Run(KeyCursor::new(run, key_bytes, context)),
        };
        self.push_source(source, Block::default(), replaced_ids);
    }

    /// Adds a layer whose sorted `entries` include those of all starts.
    pub fn push_entries(&mut self, entries: Block, replaced_ids: Option<Arc<IdSet>>) {
        self.push_source(Source::Entries, entries, replaced_ids);
    }

    fn push_source(&mut self, source: Source<'a>, entries: Block, replaced_ids: Option<Arc<IdSet>>) {
        self.replaced_ids.extend(replaced_ids);
        self.layers.push(LayerCursor { source, entries, range: 0..0, lower_id_set_count: self.replaced_ids.len() });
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
