//! Immutable B-trees. An entry of an inner block has the last key of a child, the pointer to it, and its [`KeyFilter`].
//!
//! A leaf ends with an index key where it can, so that the read of a small key needs one leaf with few other rows.

use std::sync::Arc;

use crate::block::{Block, Entry};
use crate::error::Result;
use crate::file::{BlockPointer, FileWriter, JobContext, ReadAheadBuffer, RunFile};
use crate::key_filter::KeyFilter;

/// The lengths of an entry that fits a block take no more. A larger block would take the allocator's next size.
const ENTRY_HEADER_BYTES: usize = 4;
/// A leaf ends before a new index key once it has one part in this many of `StoreConfig::block_bytes`.
const LEAF_FILL_DIVISOR: usize = 3;

#[derive(Clone)]
pub(crate) struct Run {
    pub file: Arc<RunFile>,
    pub root: BlockPointer,
    /// The number of inner blocks on the path to a leaf.
    pub height: u8,
    pub entry_count: u64,
}

/// The value of an entry of an inner block.
#[derive(Clone, Copy)]
pub(crate) struct Child {
    pub pointer: BlockPointer,
    pub filter: KeyFilter,
}

impl Run {
    #[inline]
    pub fn decode_child(&self, entry: Entry<'_>) -> Result<Child> {
        let decoded = postcard::take_from_bytes(entry.value);
        let (pointer, filter) = decoded.map_err(|_| self.file.create_corruption_error(self.root.offset))?;
        Ok(Child { pointer, filter: KeyFilter::decode(filter) })
    }
}

/// Holds one unfinished block per level of the tree, so its memory does not depend on the size of the run.
pub(crate) struct RunWriter<'a, 'b> {
    file: &'a mut FileWriter<'b>,
    levels: Vec<Block>,
    /// That of the current index key.
    key_filter: KeyFilter,
    /// That of the unfinished leaf.
    leaf_filter: KeyFilter,
    entry_count: u64,
}

impl<'a, 'b> RunWriter<'a, 'b> {
    pub fn new(file: &'a mut FileWriter<'b>) -> Self {
        let (key_filter, leaf_filter) = Default::default();
        Self { file, levels: vec![Block::default()], key_filter, leaf_filter, entry_count: 0 }
    }

    /// Must precede the first entry of each index key, unless the run is only scanned.
    pub fn start_key(&mut self, key_prefix: &[u8]) -> Result<()> {
        self.key_filter = KeyFilter::from_prefix(key_prefix);
        if self.levels[0].get_entry_bytes() > self.file.context.shared.config.block_bytes / LEAF_FILL_DIVISOR {
            self.flush_level(0)?;
        }
        Ok(())
    }

    /// Keys must ascend.
    pub fn append_entry(&mut self, entry: Entry<'_>) -> Result<()> {
        self.entry_count += 1;
        self.append_to_level(0, entry)?;
        self.leaf_filter.insert_all(self.key_filter);
        Ok(())
    }

    pub fn finish_run(mut self) -> Result<Run> {
        let mut level = 0;
        while level + 1 < self.levels.len() {
            self.flush_level(level)?;
            level += 1;
        }
        let root = self.file.append_block(&self.levels[level])?;
        Ok(Run { file: self.file.file.clone(), root, height: level as u8, entry_count: self.entry_count })
    }

    fn append_to_level(&mut self, level: usize, entry: Entry<'_>) -> Result<()> {
        if level == self.levels.len() {
            self.levels.push(Block::default());
        }
        let block = &self.levels[level];
        // With two entries per block, the tree narrows even if each key is larger than a block.
        let entry_bytes = block.get_entry_bytes() + ENTRY_HEADER_BYTES + entry.key.len() + entry.value.len();
        if entry_bytes > self.file.context.shared.config.block_bytes && block.get_entry_count() >= 2 {
            self.flush_level(level)?;
        }
        self.levels[level].push_entry(entry);
        Ok(())
    }

    fn flush_level(&mut self, level: usize) -> Result<()> {
        let mut block = std::mem::take(&mut self.levels[level]);
        let pointer = if level == 0 { self.file.append_leaf(&block)? } else { self.file.append_block(&block)? };
        let mut child = postcard::to_vec(&pointer).expect("a pointer is serializable");
        if level == 0 {
            std::mem::take(&mut self.leaf_filter).encode(&mut child);
        }
        let last_entry = block.get_entry(block.get_entry_count() - 1).expect("a flush is followed by an entry");
        self.append_to_level(level + 1, Entry { key: last_entry.key, value: &child })?;
        block.clear();
        self.levels[level] = block;
        Ok(())
    }
}

/// A block on the path of a cursor.
#[derive(Default)]
struct Level {
    block: Block,
    index: usize,
    /// Where `block` is in the file. Its children precede it.
    offset: u64,
}

/// Reads all entries in ascending order, past the cache. After an error it must be dropped.
#[derive(Default)]
pub(crate) struct RunCursor {
    /// `None` if `leaf` has all entries.
    run: Option<Run>,
    /// The path from the root to `leaf`.
    parents: Vec<Level>,
    leaf: Level,
    read_ahead: ReadAheadBuffer,
}

impl RunCursor {
    /// Sorts `entries`.
    pub fn from_entries(mut entries: Block) -> Self {
        entries.sort_entries();
        Self { leaf: Level { block: entries, ..Level::default() }, ..Self::default() }
    }

    pub fn scan(run: Run, context: JobContext<'_>) -> Result<Self> {
        let parents = (0..run.height).map(|_| Level::default()).collect();
        let mut cursor = Self { run: Some(run), parents, ..Self::default() };
        cursor.descend(0, context)?;
        Ok(cursor)
    }

    #[inline]
    pub fn get_entry(&self) -> Option<Entry<'_>> {
        self.leaf.block.get_entry(self.leaf.index)
    }

    #[inline]
    pub fn advance(&mut self, context: JobContext<'_>) -> Result<()> {
        self.leaf.index += 1;
        if self.leaf.index >= self.leaf.block.get_entry_count()
            && let Some(depth) = self.parents.iter().rposition(|level| level.index + 1 < level.block.get_entry_count())
        {
            self.parents[depth].index += 1;
            self.descend(depth + 1, context)?;
        }
        Ok(())
    }

    /// Reads the blocks of the path from `first_depth` on, and moves to the first entry of each.
    fn descend(&mut self, first_depth: usize, context: JobContext<'_>) -> Result<()> {
        let run = self.run.as_ref().expect("only a run has blocks");
        for depth in first_depth..=self.parents.len() {
            let (pointer, useful_end) = match self.parents[..depth].last() {
                Some(Level { block, index, offset }) => {
                    let child = run.decode_child(block.get_entry(*index).expect("an inner block is not empty"))?;
                    (child.pointer, if depth == self.parents.len() { *offset } else { 0 })
                }
                None => (run.root, 0),
            };
            let level = self.parents.get_mut(depth).unwrap_or(&mut self.leaf);
            self.read_ahead.read_block(&run.file, pointer, useful_end, &mut level.block, context)?;
            level.index = 0;
            level.offset = pointer.offset;
        }
        Ok(())
    }
}
