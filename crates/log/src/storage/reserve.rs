//! The disk space that commits leave free, so that a full disk can still be compacted.
//!
//! Each job of a merge kills at least the input of the rows that it writes. That may free no file, since a flushed file has
//! blocks of many streams. So the reserve holds the output of one job, and after that the live blocks of any file.
//! Relocations then return what the job has taken. Neither depends on the size of a stream or on its garbage.

use super::block_index::{BlockIndex, StreamBlocks};

/// The merges between two rounds of relocations can kill all data divided by this. A relocation so copies about this
/// multiple of what it frees, at most.
const SLACK_DIVISOR: u64 = 16;

#[derive(Clone, Copy, Default)]
pub struct CompactionReserve {
    /// What a compaction may have to write before it frees anything: the live blocks of a file, or the rows of a record.
    pub unit_bytes: u64,
    /// Excludes the output of one job.
    pub total_bytes: u64,
}

impl CompactionReserve {
    /// Takes time proportional to the number of streams. `whole_stream_bytes` is 0, or from `estimate_whole_merge_bytes`.
    pub fn measure(index: &BlockIndex, whole_stream_bytes: u64) -> Self {
        let file_sizes = index.files.values().map(|usage| usage.live_bytes);
        let record_sizes = index.streams.values().map(|blocks| blocks.record_bytes_max);
        let unit_bytes = file_sizes.chain(record_sizes).max().unwrap_or(0);
        let live_bytes = index.get_size_bytes() - index.get_dead_bytes();
        Self { unit_bytes, total_bytes: unit_bytes + live_bytes / SLACK_DIVISOR + whole_stream_bytes }
    }
}

/// Below cluster version 13 a merge writes no manifest, so it frees nothing before its end. Returns what the largest stream
/// of which an eighth is unexamined has yet to write: its examined rows, and half of the rest.
pub fn estimate_whole_merge_bytes(index: &BlockIndex) -> u64 {
    let estimate_rows = |blocks: &StreamBlocks| {
        let stored_bytes = blocks.get_stored_bytes();
        let unexamined_bytes = blocks.part_bytes.saturating_sub(blocks.examination.dense_bytes);
        (unexamined_bytes > stored_bytes / 8).then_some(stored_bytes - unexamined_bytes / 2)
    };
    index.streams.values().filter_map(estimate_rows).max().unwrap_or(0).saturating_sub(index.get_staged_bytes())
}
