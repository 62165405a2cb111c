//! Immutable B-trees. An entry of an inner block has the last key of a child, and the pointer to it.

use std::sync::Arc;

use crate::block::{Block, Entry};
use crate::error::Result;
use crate::file::{BlockPointer, FileWriter, JobContext, ReadAheadBuffer, RunFile};

/// The lengths of an entry that fits a block take no more. A larger block would take the allocator's next size.
const ENTRY_HEADER_BYTES: usize = 4;

#[derive(Clone)]
pub(crate) struct Run {
    pub file: Arc<RunFile>,
    pub root: BlockPointer,
    /// The number of inner blocks on the path to a leaf.
    pub height: u8,
    pub entry_count: u64,
}

/// Holds one unfinished block per level of the tree, so its memory does not depend on the size of the run.
pub(crate) struct RunWriter<'a, 'b> {
    file: &'a mut FileWriter<'b>,
    levels: Vec<Block>,
    entry_count: u64,
}

impl<'a, 'b> RunWriter<'a, 'b> {
    pub fn new(file: &'a mut FileWriter<'b>) -> Self {
        Self { file, levels: vec![Block::default()], entry_count: 0 }
    }

    /// Keys must ascend.
    pub fn append_entry(&mut self, entry: Entry<'_>) -> Result<()> {
        self.entry_count += 1;
        self.append_to_level(0, entry)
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
        let pointer = postcard::to_vec(&self.file.append_block(&block)?).expect("a pointer is serializable");
        let last_entry = block.get_entry(block.get_entry_count() - 1).expect("a flush is followed by an entry");
        self.append_to_level(level + 1, Entry { key: last_entry.key, value: &pointer })?;
        block.clear();
        self.levels[level] = block;
        Ok(())
    }
}

struct BlockPosition {
    block: Arc<Block>,
    index: usize,
}

/// Reads entries in ascending order.
pub(crate) struct RunCursor {
    /// `None` if `leaf` has all entries.
    run: Option<Run>,
    /// The path from the root to `leaf`.
    parents: Vec<BlockPosition>,
    leaf: BlockPosition,
    /// Present for a scan, which must not displace the cached blocks of reads.
    read_ahead: Option<ReadAheadBuffer>,
}

impl RunCursor {
    /// Sorts `entries`, and starts at the first one at or after `key`.
    pub fn from_entries(mut entries: Block, key: &[u8]) -> Self {
        entries.sort_entries();
        let leaf = BlockPosition { index: entries.find_index(key), block: Arc::new(entries) };
        Self { run: None, parents: Vec::new(), leaf, read_ahead: None }
    }

    /// Starts at the first entry at or after `key`.
    pub fn seek(run: Run, key: &[u8], context: JobContext<'_>) -> Result<Self> {
        let root = run.file.read_cached_block(run.root, context)?;
        Self::start_at_root(run, root, key, None, context)
    }

    pub fn scan(run: Run, context: JobContext<'_>) -> Result<Self> {
        let root = run.file.read_block(run.root, context)?;
        Self::start_at_root(run, root, &[], Some(ReadAheadBuffer::default()), context)
    }

    #[inline]
    pub fn get_entry(&self) -> Option<Entry<'_>> {
        self.leaf.block.get_entry(self.leaf.index)
    }

    #[inline]
    pub fn advance(&mut self, context: JobContext<'_>) -> Result<()> {
        self.leaf.index += 1;
        while self.leaf.index >= self.leaf.block.get_entry_count()
            && let Some(parent) = self.parents.pop()
        {
            self.leaf = BlockPosition { block: parent.block, index: parent.index + 1 };
            self.descend(&[], context)?;
        }
        Ok(())
    }

    /// Moves to the first entry at or after `key`, which must be above the current one.
    pub fn seek_forward(&mut self, key: &[u8], context: JobContext<'_>) -> Result<()> {
        loop {
            self.leaf.index = self.leaf.block.find_index(key);
            match self.parents.pop_if(|_| self.leaf.index >= self.leaf.block.get_entry_count()) {
                Some(parent) => self.leaf = parent,
                None => return self.descend(key, context),
            }
        }
    }

    fn start_at_root(
        run: Run,
        root: Arc<Block>,
        key: &[u8],
        read_ahead: Option<ReadAheadBuffer>,
        context: JobContext<'_>,
    ) -> Result<Self> {
        let leaf = BlockPosition { index: root.find_index(key), block: root };
        let mut cursor = Self { run: Some(run), parents: Vec::new(), leaf, read_ahead };
        cursor.descend(key, context)?;
        Ok(cursor)
    }

    /// Moves from the inner entry in `leaf` to the first leaf entry below it that is at or after `key`.
    fn descend(&mut self, key: &[u8], context: JobContext<'_>) -> Result<()> {
        let run = self.run.as_ref().expect("only a run has inner blocks");
        while self.parents.len() < run.height.into()
            && let Some(entry) = self.leaf.block.get_entry(self.leaf.index)
        {
            let pointer = postcard::from_bytes(entry.value).map_err(|_| run.file.create_corruption_error(run.root))?;
            let is_leaf = self.parents.len() + 1 == usize::from(run.height);
            let block = match &mut self.read_ahead {
                Some(buffer) if is_leaf => buffer.read_block(&run.file, pointer, context)?,
                Some(_) => run.file.read_block(pointer, context)?,
                None => run.file.read_cached_block(pointer, context)?,
            };
            let child = BlockPosition { index: block.find_index(key), block };
            self.parents.push(std::mem::replace(&mut self.leaf, child));
        }
        Ok(())
    }
}
