//! Reads the runs of one index in several layers as one.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::sync::Arc;

use crate::block::{Block, Entry};
use crate::error::Result;
use crate::file::{FileWriter, JobContext};
use crate::layer::IdSet;
use crate::layout::{get_key_prefix, get_row_id};
use crate::run::{Run, RunCursor, RunWriter};
use crate::symbol_table::{LeafEncoder, SAMPLE_BYTES};

/// Invariant: `cursor` has an entry.
struct Source {
    cursor: RunCursor,
    layer_index: usize,
    /// The number of `MergedCursor::replaced_ids` that belong to this or to a lower layer.
    lower_id_set_count: usize,
}

impl Source {
    #[inline]
    fn get_entry(&self) -> Entry<'_> {
        self.cursor.get_entry().expect("an exhausted source leaves the heap")
    }
}

/// The greatest source has the lowest key. Of equal keys, all but one are replaced.
impl Ord for Source {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        other.get_entry().key.cmp(self.get_entry().key)
    }
}

impl PartialOrd for Source {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Source {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Source {}

pub(crate) struct MergedEntry<'a> {
    pub entry: Entry<'a>,
    pub layer_index: usize,
    /// Whether a higher layer replaces or deletes the row.
    pub is_replaced: bool,
}

pub(crate) struct WrittenRun {
    pub run: Run,
    /// The most bytes that the entries of one index key have.
    pub largest_key_bytes: usize,
}

#[derive(Default)]
pub(crate) struct MergedCursor {
    sources: BinaryHeap<Source>,
    layer_count: usize,
    replaced_ids: Vec<Arc<IdSet>>,
}

impl MergedCursor {
    /// Adds a layer above the others.
    pub fn push_layer(&mut self, cursor: RunCursor, replaced_ids: Option<Arc<IdSet>>) {
        self.replaced_ids.extend(replaced_ids);
        if cursor.get_entry().is_some() {
            let lower_id_set_count = self.replaced_ids.len();
            self.sources.push(Source { cursor, layer_index: self.layer_count, lower_id_set_count });
        }
        self.layer_count += 1;
    }

    #[inline]
    pub fn get_entry(&self) -> Option<MergedEntry<'_>> {
        let source = self.sources.peek()?;
        let entry = source.get_entry();
        let id = get_row_id(entry.key);
        let is_replaced = self.replaced_ids[source.lower_id_set_count..].iter().any(|ids| ids.contains(id));
        Some(MergedEntry { entry, layer_index: source.layer_index, is_replaced })
    }

    /// After an error the cursor must be dropped.
    #[inline]
    pub fn advance(&mut self, context: JobContext<'_>) -> Result<()> {
        let mut source = self.sources.peek_mut().expect("a cursor advances from an entry");
        let result = source.cursor.advance(context);
        if result.is_err() || source.cursor.get_entry().is_none() {
            PeekMut::pop(source);
        }
        result
    }

    /// Makes `file` compress its leaves, with a symbol table for the next entries of this cursor.
    pub fn start_compression(&mut self, file: &mut FileWriter<'_>) -> Result<()> {
        let mut sample = Block::default();
        while sample.get_entry_bytes() < SAMPLE_BYTES
            && let Some(MergedEntry { entry, is_replaced, .. }) = self.get_entry()
        {
            if !is_replaced {
                sample.push_entry(entry);
            }
            self.advance(file.context)?;
        }
        if sample.get_entry_count() > 0 {
            file.leaf_encoder = Some(LeafEncoder::train(&sample, file)?);
        }
        // No layer hides the rows of the top one.
        self.push_layer(RunCursor::from_entries(sample), None);
        Ok(())
    }

    /// Writes the entries that are not replaced.
    pub fn write_run(mut self, file: &mut FileWriter<'_>) -> Result<WrittenRun> {
        let context = file.context;
        let mut writer = RunWriter::new(file);
        let mut key_prefix = Vec::new();
        let mut key_bytes = 0;
        let mut largest_key_bytes = 0;
        while let Some(MergedEntry { entry, is_replaced, .. }) = self.get_entry() {
            if !is_replaced {
                if get_key_prefix(entry.key) != key_prefix {
                    get_key_prefix(entry.key).clone_into(&mut key_prefix);
                    key_bytes = 0;
                    writer.start_key(&key_prefix)?;
                }
                key_bytes += entry.key.len() + entry.value.len();
                largest_key_bytes = largest_key_bytes.max(key_bytes);
                writer.append_entry(entry)?;
            }
            self.advance(context)?;
        }
        Ok(WrittenRun { run: writer.finish_run()?, largest_key_bytes })
    }
}

impl FromIterator<RunCursor> for MergedCursor {
    fn from_iter<I: IntoIterator<Item = RunCursor>>(cursors: I) -> Self {
        let mut merged = Self::default();
        cursors.into_iter().for_each(|cursor| merged.push_layer(cursor, None));
        merged
    }
}
