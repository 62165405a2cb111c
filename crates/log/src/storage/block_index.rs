//! The in-memory index from streams to their live blocks, and the liveness of data files.
//!
//! Liveness is not stored: a stream's newest snapshot supersedes its older snapshots and the blocks of parts that end
//! at or before it, in whatever order the files are added.

use std::collections::BTreeMap;
use std::sync::Arc;

use livejoin_data::StreamId;
use rustc_hash::FxHashMap;

use super::data_file::{Block, BlockContent, DataFile};

#[derive(Default)]
pub struct StreamBlocks {
    pub snapshot: Option<Block>,
    pub part_blocks: Vec<Block>,
    /// The stored size of the expired `part_blocks` in which a merge has found too little garbage. Lost at a restart.
    pub dense_bytes: u64,
}

impl StreamBlocks {
    /// Returns the last record that the snapshot covers, or 0.
    pub fn get_snapshot_index(&self) -> u64 {
        self.snapshot.as_ref().map_or(0, |block| block.header.get_record_range().1)
    }
}

pub struct FileUsage {
    number: Arc<u64>,
    pub block_bytes: u64,
    pub live_bytes: u64,
    size_bytes: u64,
    pub streams: Vec<StreamId>,
    /// The last record of its parts, until compaction has seen the horizon pass it.
    pub unexamined_index: Option<u64>,
    /// A corrupt block was discarded. It would be live again after a restart, so the file must be replaced.
    pub is_damaged: bool,
}

#[derive(Default)]
pub struct BlockIndex {
    pub streams: FxHashMap<StreamId, StreamBlocks>,
    pub files: BTreeMap<u64, FileUsage>,
}

impl BlockIndex {
    pub fn add_file(&mut self, file: &DataFile) {
        let number = Arc::new(file.number);
        let size_bytes = file.get_size_bytes();
        let block_bytes = size_bytes - file.first_block_offset;
        let mut streams: Vec<_> = file.headers.iter().map(|header| header.stream).collect();
        streams.sort_unstable();
        streams.dedup();
        let part_headers = file.headers.iter().filter(|header| matches!(header.content, BlockContent::Parts { .. }));
        let unexamined_index = part_headers.map(|header| header.get_record_range().1).max();
        let usage = FileUsage {
            number: number.clone(),
            block_bytes,
            live_bytes: block_bytes,
            size_bytes,
            streams,
            unexamined_index,
            is_damaged: false,
        };
        self.files.insert(file.number, usage);
        let mut offset = file.first_block_offset;
        for &header in &file.headers {
            self.add_block(Block { file_number: number.clone(), offset, header });
            offset += header.stored_bytes;
        }
    }

    fn add_block(&mut self, block: Block) {
        let (stream, (_, through_index)) = (block.header.stream, block.header.get_record_range());
        let blocks = self.streams.entry(stream).or_default();
        if through_index <= blocks.get_snapshot_index() {
            release_block(&mut self.files, &block);
        } else if matches!(block.header.content, BlockContent::Parts { .. }) {
            blocks.part_blocks.push(block);
        } else {
            self.remove_blocks(stream, |other| other.header.get_record_range().1 <= through_index);
            let blocks = self.streams.entry(stream).or_default();
            (blocks.snapshot, blocks.dense_bytes) = (Some(block), 0);
        }
    }

    /// Removes the blocks of `stream` that match `predicate`, and returns whether there were any.
    pub fn remove_blocks(&mut self, stream: StreamId, predicate: impl Fn(&Block) -> bool) -> bool {
        let Some(StreamBlocks { snapshot, part_blocks, .. }) = self.streams.get_mut(&stream) else { return false };
        let snapshot = snapshot.take_if(|block| predicate(block));
        let removed = snapshot.into_iter().chain(part_blocks.extract_if(.., |block| predicate(block)));
        removed.inspect(|block| release_block(&mut self.files, block)).count() > 0
    }

    pub fn list_live_blocks(&self, file_number: u64) -> impl Iterator<Item = &Block> {
        let streams = self.files[&file_number].streams.iter().map(|stream| &self.streams[stream]);
        let blocks = streams.flat_map(|blocks| blocks.snapshot.iter().chain(&blocks.part_blocks));
        blocks.filter(move |block| *block.file_number == file_number)
    }

    pub fn remove_blocks_of_file(&mut self, file_number: u64) {
        let streams = self.files.get(&file_number).map(|usage| usage.streams.clone());
        for stream in streams.unwrap_or_default() {
            self.remove_blocks(stream, |block| *block.file_number == file_number);
        }
    }

    /// Forgets the files without live blocks, and returns their shared numbers.
    pub fn take_dead_files(&mut self) -> Vec<Arc<u64>> {
        self.files.extract_if(.., |_, usage| usage.live_bytes == 0).map(|(_, usage)| usage.number).collect()
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.files.values().map(|usage| usage.size_bytes).sum()
    }

    pub fn get_dead_bytes(&self) -> u64 {
        self.files.values().map(|usage| usage.block_bytes - usage.live_bytes).sum()
    }
}

fn release_block(files: &mut BTreeMap<u64, FileUsage>, block: &Block) {
    files.get_mut(&block.file_number).expect("a live block's file is listed").live_bytes -= block.header.stored_bytes;
}
