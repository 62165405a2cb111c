//! The disk space that commits leave free, so that a full disk can still be compacted.
//!
//! A merge frees no file by itself, since each flushed file has blocks of many streams. So the reserve holds the output of
//! a merge, and after that the live blocks of any file. Relocations then return at least what the merge has taken.

use super::block_index::{BlockIndex, StreamBlocks};

/// At low space, a stream is merged once its unexamined parts exceed its size divided by this.
const LOW_SPACE_MERGE_DIVISOR: u64 = 8;
/// The merges between two rounds of relocations cover all due streams divided by this, which bounds the rounds.
const MERGE_ROUND_COUNT: u64 = 16;
/// A merge is expected to add a stream's unexamined parts divided by this to its rows. That is twice the parts that make it due.
const GROWTH_DIVISOR: u64 = LOW_SPACE_MERGE_DIVISOR / 2;

#[derive(Clone, Copy, Default)]
pub struct CompactionReserve {
    /// The largest expected output of the merge of one stream that can become due.
    pub stream_bytes: u64,
    /// The live bytes of the fullest file.
    pub file_bytes: u64,
    pub total_bytes: u64,
}

/// Returns whether a server that is low on space merges the stream once `expired_bytes` of its parts have expired.
pub fn is_merge_due_at_low_space(blocks: &StreamBlocks, expired_bytes: u64) -> bool {
    expired_bytes.saturating_sub(blocks.examination.dense_bytes) > blocks.get_stored_bytes() / LOW_SPACE_MERGE_DIVISOR
}

impl CompactionReserve {
    /// Takes time proportional to the number of streams. A stream counts only until it is next examined, so its share delays
    /// commits for about one retention period at most, also if its merge does not fit.
    pub fn measure(index: &BlockIndex) -> Self {
        let needs_space = |blocks: &&StreamBlocks| {
            !blocks.examination.is_out_of_space && is_merge_due_at_low_space(blocks, blocks.part_bytes)
        };
        let (mut stream_bytes, mut due_bytes) = (0, 0);
        for blocks in index.streams.values().filter(needs_space) {
            let stored_bytes = blocks.get_stored_bytes();
            let unexamined_bytes = blocks.part_bytes.saturating_sub(blocks.examination.dense_bytes);
            stream_bytes = stream_bytes.max(stored_bytes - unexamined_bytes + unexamined_bytes / GROWTH_DIVISOR);
            due_bytes += stored_bytes;
        }
        let file_bytes = index.files.values().map(|usage| usage.live_bytes).max().unwrap_or(0);
        let merge_bytes = (stream_bytes + due_bytes / MERGE_ROUND_COUNT).saturating_sub(index.get_staged_bytes());
        Self { stream_bytes, file_bytes, total_bytes: merge_bytes + file_bytes }
    }
}
