//! Reads the entries of a few index keys from one run.
//!
//! Only inner blocks are cached. A leaf is read from the file, verified, and parsed in place, which costs about as much as a
//! lookup in a cache would. One system call reads the neighboring leaves that the next keys need.

use std::ops::Range;
use std::sync::Arc;

use livejoin_disk::FileReader;

use crate::block::{Block, Entry, EntrySpan, decompress_entries};
use crate::error::Result;
use crate::file::{BlockPointer, JobContext};
use crate::key_filter::KeyFilter;
use crate::layout::get_key_prefix;
use crate::run::{Child, Run};
use crate::symbol_table::{CompressedLeaf, ValueDecoder};

const WINDOW_BYTES_MAX: u64 = 64 << 10;
/// Copying this many bytes that no key needs costs about as much as a second system call.
const GAP_BYTES_MAX: u64 = 2 << 10;
const DECODED_BYTES_PER_FUEL: usize = 64;

/// Where the read of one index key starts.
#[derive(Clone, Copy)]
pub(crate) struct KeyStart<'a> {
    entry_key: &'a [u8],
    pub prefix: &'a [u8],
    filter: KeyFilter,
}

impl<'a> KeyStart<'a> {
    pub fn new(entry_key: &'a [u8]) -> Self {
        let prefix = get_key_prefix(entry_key);
        Self { entry_key, prefix, filter: KeyFilter::from_prefix(prefix) }
    }

    pub fn get_entry_key(&self) -> &'a [u8] {
        self.entry_key
    }
}

struct BlockPosition {
    block: Arc<Block>,
    index: usize,
}

/// The verified leaf that a cursor is in.
#[derive(Default)]
struct Leaf {
    /// Its offset in the file. 0, which no block has, before the first leaf.
    offset: u64,
    /// The range of its entries in `KeyCursor::window`.
    entries: Range<usize>,
    /// The start of the first entry that the cursor has not passed.
    position: usize,
    has_compressed_values: bool,
}

pub(crate) struct KeyCursor<'a> {
    run: Run,
    context: JobContext<'a>,
    /// The current start, and those that will follow, in ascending order.
    starts: &'a [KeyStart<'a>],
    /// The bytes that are expected to be read of each key.
    key_bytes: u64,
    /// The inner blocks from the root to the current child.
    path: Vec<BlockPosition>,
    reader: Option<Arc<dyn FileReader>>,
    /// Starts with the bytes of `window_range` in the file. The entries of a leaf in LZ4's format follow them.
    window: Vec<u8>,
    window_range: Range<u64>,
    leaf: Leaf,
    entry: Option<EntrySpan>,
    /// Has the value of `entry` if that is compressed.
    decoder: Option<Box<ValueDecoder>>,
}

impl<'a> KeyCursor<'a> {
    pub fn new(run: Run, key_bytes: u64, context: JobContext<'a>) -> Self {
        let (path, window, window_range, leaf) = Default::default();
        Self {
            run,
            context,
            starts: &[],
            key_bytes,
            path,
            reader: None,
            window,
            window_range,
            leaf,
            entry: None,
            decoder: None,
        }
    }

    /// Moves to the first entry of the key of `starts[0]` that is at or after `entry_key`. The keys of successive calls must
    /// not descend.
    pub fn seek(&mut self, starts: &'a [KeyStart<'a>], entry_key: &[u8]) -> Result<()> {
        if self.starts.first().is_some_and(|previous| previous.prefix == starts[0].prefix) {
            // The cursor may have passed a second start in the same key.
            self.leaf.position = self.leaf.entries.start;
        }
        self.starts = starts;
        self.entry = None;
        let Some(child) = self.find_leaf(entry_key)? else { return Ok(()) };
        if !self.enter_leaf(child)? {
            return Ok(());
        }
        while let Some(entry) = self.parse_entry()? {
            if entry.get_key(&self.window) >= entry_key {
                self.set_entry(entry);
                break;
            }
            self.leaf.position = entry.get_end();
        }
        Ok(())
    }

    /// Returns `None` after the last entry of the key.
    #[inline]
    pub fn get_entry(&self) -> Option<Entry<'_>> {
        let Entry { key, value } = self.entry?.get_entry(&self.window);
        let decoder = self.decoder.as_ref().filter(|_| self.leaf.has_compressed_values);
        Some(Entry { key, value: decoder.map_or(value, |decoder| decoder.get_value()) })
    }

    #[inline]
    pub fn advance(&mut self) -> Result<()> {
        self.leaf.position = self.entry.take().expect("a cursor advances from an entry").get_end();
        if self.leaf.position == self.leaf.entries.end {
            let Some(child) = self.find_next_leaf()? else { return Ok(()) };
            if !self.enter_leaf(child)? {
                return Ok(());
            }
        }
        self.parse_entry()?.into_iter().for_each(|entry| self.set_entry(entry));
        Ok(())
    }

    #[inline]
    fn set_entry(&mut self, entry: EntrySpan) {
        self.entry = entry.get_key(&self.window).starts_with(self.starts[0].prefix).then_some(entry);
        if let Some(decoder) = self.decoder.as_mut().filter(|_| self.entry.is_some() && self.leaf.has_compressed_values)
        {
            decoder.decode_value(entry.get_entry(&self.window).value);
        }
    }

    #[inline]
    fn parse_entry(&self) -> Result<Option<EntrySpan>> {
        let Leaf { offset, entries, position, .. } = &self.leaf;
        let parse = || EntrySpan::parse(&self.window[..entries.end], *position);
        (*position < entries.end)
            .then(|| parse().ok_or_else(|| self.run.file.create_corruption_error(*offset)))
            .transpose()
    }

    /// Returns the first leaf whose last entry is at or after `entry_key`.
    fn find_leaf(&mut self, entry_key: &[u8]) -> Result<Option<Child>> {
        let mut child = Child { pointer: self.run.root, filter: self.starts[0].filter };
        for level in 0..usize::from(self.run.height) {
            if level == self.path.len() {
                let block = self.run.file.read_cached_block(child.pointer, self.context)?;
                self.path.push(BlockPosition { block, index: 0 });
            }
            let position = &mut self.path[level];
            let index = position.block.find_index_near(entry_key, position.index);
            let Some(entry) = position.block.get_entry(index) else { return Ok(None) };
            child = self.run.decode_child(entry)?;
            if std::mem::replace(&mut position.index, index) != index {
                self.path.truncate(level + 1);
            }
        }
        Ok(Some(child))
    }

    fn find_next_leaf(&mut self) -> Result<Option<Child>> {
        let Some(level) = self.path.iter().rposition(|it| it.index + 1 < it.block.get_entry_count()) else {
            return Ok(None);
        };
        self.path.truncate(level + 1);
        self.path[level].index += 1;
        loop {
            let BlockPosition { block, index } = self.path.last().expect("the path has `level`");
            let entry = block.get_entry(*index).expect("an inner block is not empty");
            let child = self.run.decode_child(entry)?;
            if self.path.len() == usize::from(self.run.height) {
                return Ok(Some(child));
            }
            let block = self.run.file.read_cached_block(child.pointer, self.context)?;
            self.path.push(BlockPosition { block, index: 0 });
        }
    }

    /// Makes the child at the end of `path` the current leaf. Returns false instead if it lacks the current key.
    fn enter_leaf(&mut self, Child { pointer, filter }: Child) -> Result<bool> {
        if !filter.may_contain(self.starts[0].filter) {
            return Ok(false);
        }
        if pointer.offset == self.leaf.offset {
            return Ok(true);
        }
        if pointer.offset < self.window_range.start || pointer.get_end() > self.window_range.end {
            self.read_window(pointer)?;
        }
        let start = (pointer.offset - self.window_range.start) as usize;
        let end = start + pointer.length as usize;
        let bytes = self.run.file.verify_block(pointer, &self.window[start..])?;
        let compressed_leaf = CompressedLeaf::parse(bytes);
        let has_compressed_values = compressed_leaf.is_some();
        let entries = if let Some(CompressedLeaf { symbol_table, entries }) = compressed_leaf {
            self.context.consume_fuel(entries.len() / DECODED_BYTES_PER_FUEL)?;
            ValueDecoder::get_or_load(&mut self.decoder, &self.run.file, symbol_table, self.context)?;
            end - entries.len()..end
        } else if bytes.first() == Some(&0) {
            start + 1..end
        } else {
            let entries =
                decompress_entries(bytes).ok_or_else(|| self.run.file.create_corruption_error(pointer.offset))?;
            let window_length = (self.window_range.end - self.window_range.start) as usize;
            self.window.splice(window_length.., entries.into_owned());
            window_length..self.window.len()
        };
        self.leaf = Leaf { offset: pointer.offset, position: entries.start, entries, has_compressed_values };
        Ok(true)
    }

    fn read_window(&mut self, leaf: BlockPointer) -> Result<()> {
        let end = match self.path.last() {
            Some(parent) => self.find_window_end(&parent.block, parent.index, leaf)?,
            None => leaf.get_end(),
        };
        let reader = match &mut self.reader {
            Some(reader) => reader,
            reader => reader.insert(self.run.file.open_reader(self.context)?),
        };
        let length = (end - leaf.offset) as usize;
        if self.window.len() < length {
            self.window = vec![0; length.max(self.context.shared.config.block_bytes)];
        }
        self.window_range = leaf.offset..end;
        self.context.shared.config.metrics.block_reads.inc();
        self.run.file.read_range(&**reader, leaf.offset, &mut self.window[..length], self.context)
    }

    /// Returns the end of the last leaf that is worth reading together with `leaf`, the child of `parent` at `leaf_index`.
    fn find_window_end(&self, parent: &Block, leaf_index: usize, leaf: BlockPointer) -> Result<u64> {
        let mut starts = self.starts;
        let mut end = leaf.get_end();
        let mut key_offset = leaf.offset;
        let mut entries = (leaf_index..).map_while(|index| parent.get_entry(index));
        let mut previous_prefix = get_key_prefix(entries.next().expect("the path ends at the leaf").key);
        for entry in entries {
            starts = &starts[starts.iter().take_while(|start| start.prefix < previous_prefix).count()..];
            if starts.is_empty() {
                break;
            }
            let Child { pointer, filter } = self.run.decode_child(entry)?;
            if pointer.offset > end + GAP_BYTES_MAX || pointer.get_end() > leaf.offset + WINDOW_BYTES_MAX {
                break;
            }
            let last_prefix = get_key_prefix(entry.key);
            let mut candidates = starts.iter().take_while(|start| start.prefix <= last_prefix);
            match candidates.find(|start| filter.may_contain(start.filter)) {
                Some(start) if start.prefix == previous_prefix && end - key_offset >= self.key_bytes => break,
                Some(_) => end = end.max(pointer.get_end()),
                None => {}
            }
            if std::mem::replace(&mut previous_prefix, last_prefix) != last_prefix {
                key_offset = pointer.offset;
            }
        }
        Ok(end)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use livejoin_disk::{FileSystem, MemoryDisk};
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;
    use crate::StoreConfig;
    use crate::block::append_varint;
    use crate::file::{RunFile, SharedState, format_file_name};

    /// Appends a block as protocol version 12 wrote it.
    fn append_compressed_block(entries: &[(Vec<u8>, Vec<u8>)], file: &mut Vec<u8>) -> BlockPointer {
        let (mut block, mut bytes, offset) = (Block::default(), Vec::new(), file.len());
        entries.iter().for_each(|(key, value)| block.push_entry(Entry { key, value }));
        block.encode(&mut bytes);
        append_varint(file, bytes.len() - 1);
        file.extend(lz4_flex::block::compress(&bytes[1..]));
        BlockPointer { offset: offset as u64, length: (file.len() - offset) as u32, checksum: xxh3_64(&file[offset..]) }
    }

    #[test]
    fn read_lz4_leaves_without_filters() {
        let create_entry = |number: u8| (vec![1, number / 10 * 2, number], vec![number; 100]);
        let entries = Vec::from_iter((0..100).map(create_entry));
        let mut bytes = vec![0; 8];
        let children = Vec::from_iter(entries.chunks(7).map(|leaf| {
            let pointer = append_compressed_block(leaf, &mut bytes);
            (leaf[leaf.len() - 1].0.clone(), postcard::to_vec(&pointer).unwrap())
        }));
        let root = append_compressed_block(&children, &mut bytes);
        let (disk, shared) = (MemoryDisk::default(), SharedState::new(StoreConfig::default(), mpsc::channel().0));
        disk.write_range(&format_file_name(0), 0, &bytes).unwrap();
        let run = Run { file: Arc::new(RunFile::new(0, &shared)), root, height: 1, entry_count: 100 };

        let keys = Vec::from_iter((0..21).map(|key| [1, key]));
        let starts = Vec::from_iter(keys.iter().map(|key| KeyStart::new(key)));
        let context = JobContext { file_system: &disk, shared: &shared, immediate_fuel: None };
        let (mut cursor, mut read_entries) = (KeyCursor::new(run, u64::MAX, context), Vec::new());
        for (number, key) in keys.iter().enumerate() {
            cursor.seek(&starts[number..], key).unwrap();
            while let Some(entry) = cursor.get_entry() {
                assert!(entry.key.starts_with(key));
                read_entries.push((entry.key.to_vec(), entry.value.to_vec()));
                cursor.advance().unwrap();
            }
        }
        assert_eq!(read_entries, entries);
    }
}
