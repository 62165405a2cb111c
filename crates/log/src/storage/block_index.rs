//! The in-memory index from streams to their live blocks, and the liveness of data files.
//!
//! Liveness is not stored: a stream's newest snapshot supersedes its older snapshots and the blocks of parts that end
//! at or before it, in whatever order the files are added. A snapshot counts only once all of its segments are present.
//! Until then they are staged: a merge or a copy is adding the others, or they remain from one that was interrupted.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use livejoin_data::StreamId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::data_file::{Block, BlockContent, DataFile};
use super::row_measurement::MeasuredRows;
use crate::LogConfig;

/// Bounds the streams whose samples and statistics are kept.
const LARGE_STREAM_COUNT_MAX: u64 = 16;

#[derive(Default)]
pub struct StreamBlocks {
    /// All segments in order, or none.
    pub snapshot: Vec<Block>,
    pub part_blocks: Vec<Block>,
    /// The stored size of `part_blocks`.
    pub part_bytes: u64,
    pub examination: Examination,
    /// The newest measurement. A restart keeps only that of a large stream.
    pub measured_rows: MeasuredRows,
}

/// What the last merge of a stream has measured. Unless the stream is large, it is lost at a restart, after which the first
/// expired change repeats it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Examination {
    /// The stored size of the expired `part_blocks` in which it has found too little garbage.
    pub dense_bytes: u64,
    /// More changes than this in expired `part_blocks` may have replaced a third of the rows' bytes.
    pub change_count_max: u64,
    /// Whether a later merge did not fit on the disk.
    pub is_out_of_space: bool,
}

impl StreamBlocks {
    /// Returns whether the stream has a row in its snapshot, or a part.
    pub fn has_changes(&self) -> bool {
        !self.part_blocks.is_empty() || self.snapshot.iter().any(|block| block.header.counts.put_count > 0)
    }

    pub fn get_stored_bytes(&self) -> u64 {
        self.part_bytes + count_stored_bytes(&self.snapshot)
    }

    /// Returns the last record that the snapshot covers, or 0.
    pub fn get_snapshot_index(&self) -> u64 {
        self.snapshot.first().map_or(0, |block| block.header.get_record_range().1)
    }
}

pub struct FileUsage {
    pub number: Arc<u64>,
    pub block_bytes: u64,
    pub live_bytes: u64,
    size_bytes: u64,
    pub streams: Vec<StreamId>,
    /// The last record of its parts, until compaction has seen the horizon pass it.
    pub unexamined_index: Option<u64>,
    /// Some of its bytes are corrupt. A discarded block would be live again after a restart, so the file must be replaced.
    pub is_damaged: bool,
}

#[derive(Default)]
pub struct BlockIndex {
    pub streams: FxHashMap<StreamId, StreamBlocks>,
    pub files: BTreeMap<u64, FileUsage>,
    /// The segments of incomplete snapshots, by their index.
    staged_snapshots: BTreeMap<SnapshotKey, BTreeMap<u32, Block>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct SnapshotKey {
    stream: StreamId,
    record_index: u64,
    id: u64,
}

fn list_snapshot_keys(stream: StreamId) -> RangeInclusive<SnapshotKey> {
    SnapshotKey { stream, record_index: 0, id: 0 }..=SnapshotKey { stream, record_index: u64::MAX, id: u64::MAX }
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
        file.list_blocks(&number).for_each(|block| self.add_block(block));
    }

    fn add_block(&mut self, block: Block) {
        let (stream, (_, through_index)) = (block.header.stream, block.header.get_record_range());
        let blocks = self.streams.entry(stream).or_default();
        if through_index <= blocks.get_snapshot_index() {
            release_block(&mut self.files, &block);
        } else if matches!(block.header.content, BlockContent::Parts { .. }) {
            blocks.part_bytes += block.header.stored_bytes;
            blocks.part_blocks.push(block);
        } else if let Some(segments) = self.stage_segment(block) {
            let previous_bytes = self.streams[&stream].get_stored_bytes();
            self.remove_blocks(stream, |other| other.header.get_record_range().1 <= through_index);
            let blocks = self.streams.entry(stream).or_default();
            blocks.snapshot = segments;
            blocks.examination = Examination::default();
            let freed_bytes = previous_bytes.saturating_sub(blocks.get_stored_bytes());
            blocks.measured_rows.subtract_freed_bytes(freed_bytes);
        }
    }

    /// Returns all segments of the snapshot if `block` completes it.
    fn stage_segment(&mut self, block: Block) -> Option<Vec<Block>> {
        let header = block.header.get_snapshot_header().expect("the block belongs to a snapshot");
        if header.segment_index == 0 && header.is_last_segment {
            return Some(vec![block]);
        }
        let key = SnapshotKey { stream: block.header.stream, record_index: header.record_index, id: header.id };
        let segments = self.staged_snapshots.entry(key).or_default();
        if let Some(duplicate) = segments.insert(header.segment_index, block) {
            release_block(&mut self.files, &duplicate);
        }
        let last_header = segments.last_key_value()?.1.header.get_snapshot_header()?;
        let is_complete = last_header.is_last_segment && segments.len() == last_header.segment_index as usize + 1;
        if is_complete { Some(self.staged_snapshots.remove(&key)?.into_values().collect()) } else { None }
    }

    /// Removes the blocks of `stream` that match `predicate`, and returns whether there were any. If some segments of
    /// the snapshot remain, they are staged.
    pub fn remove_blocks(&mut self, stream: StreamId, predicate: impl Fn(&Block) -> bool) -> bool {
        let Some(StreamBlocks { snapshot, part_blocks, part_bytes, .. }) = self.streams.get_mut(&stream) else {
            return false;
        };
        let mut removed: Vec<Block> = snapshot.extract_if(.., |block| predicate(block)).collect();
        let remaining_segments = if removed.is_empty() { Vec::new() } else { std::mem::take(snapshot) };
        removed.extend(part_blocks.extract_if(.., |block| predicate(block)));
        *part_bytes = count_stored_bytes(&*part_blocks);
        for (_, segments) in self.staged_snapshots.range_mut(list_snapshot_keys(stream)) {
            removed.extend(segments.extract_if(.., |_, block| predicate(block)).map(|(_, block)| block));
        }
        removed.iter().for_each(|block| release_block(&mut self.files, block));
        remaining_segments.into_iter().for_each(|block| self.add_block(block));
        !removed.is_empty()
    }

    /// Returns whether there were any. Requires that no merge or copy is in progress.
    pub fn remove_staged_segments(&mut self) -> bool {
        let blocks = std::mem::take(&mut self.staged_snapshots).into_values().flat_map(BTreeMap::into_values);
        blocks.inspect(|block| release_block(&mut self.files, block)).count() > 0
    }

    pub fn list_live_blocks(&self, file_number: u64) -> impl Iterator<Item = &Block> {
        let streams = self.files[&file_number].streams.iter().map(|stream| &self.streams[stream]);
        let blocks = streams.flat_map(|blocks| blocks.snapshot.iter().chain(&blocks.part_blocks));
        let staged_blocks = self.staged_snapshots.values().flat_map(BTreeMap::values);
        blocks.chain(staged_blocks).filter(move |block| *block.file_number == file_number)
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

    /// Returns the stored size from which a stream is large.
    pub fn get_large_stream_bytes(&self, config: &LogConfig) -> u64 {
        (self.get_size_bytes() / LARGE_STREAM_COUNT_MAX).max(config.get_large_stream_bytes_min())
    }

    pub fn get_staged_bytes(&self) -> u64 {
        count_stored_bytes(self.staged_snapshots.values().flat_map(BTreeMap::values))
    }

    pub fn get_dead_bytes(&self) -> u64 {
        self.files.values().map(|usage| usage.block_bytes - usage.live_bytes).sum()
    }
}

fn count_stored_bytes<'a>(blocks: impl IntoIterator<Item = &'a Block>) -> u64 {
    blocks.into_iter().map(|block| block.header.stored_bytes).sum()
}

fn release_block(files: &mut BTreeMap<u64, FileUsage>, block: &Block) {
    files.get_mut(&block.file_number).expect("a live block's file is listed").live_bytes -= block.header.stored_bytes;
}
