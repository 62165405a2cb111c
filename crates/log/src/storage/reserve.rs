//! The disk space that commits leave free, so that a full disk can still be compacted.
//!
//! A merge frees no file by itself, since each flushed file has blocks of many streams. So the reserve holds the output of
//! a merge, and after that the live blocks of any file. Relocations then return at least what the merge has taken.
//!
//! The output is estimated from the rows that a merge has examined. Those lag by the retention, so a stream that may have
//! outgrown the free space is also measured at the head. Commits can be faster than that scan, so until it ends, all unmeasured
//! bytes count as rows. A large stream needs neither while a sample shows that it has little garbage, as in a bulk load.

use livejoin_data::StreamId;

use super::block_index::{BlockIndex, StreamBlocks};
use super::row_measurement::{MeasuredRows, SamplingOutcome};

/// At low space, a stream is merged once its unexamined parts exceed its size divided by this.
const LOW_SPACE_MERGE_DIVISOR: u64 = 8;
/// The merges between two rounds of relocations cover all due streams divided by this, which bounds the rounds.
const MERGE_ROUND_COUNT: u64 = 16;
/// A merge is expected to add a stream's unexamined parts divided by this to its rows. That is twice the parts that make it due.
const GROWTH_DIVISOR: u64 = LOW_SPACE_MERGE_DIVISOR / 2;
/// A stream is measured again once it has grown by its size divided by this.
const MEASUREMENT_GROWTH_DIVISOR: u64 = 16;
/// Likewise for a sampling, which should end before a measurement is due.
const SAMPLING_GROWTH_DIVISOR: u64 = 2 * MEASUREMENT_GROWTH_DIVISOR;

#[derive(Clone, Copy, Default)]
pub struct CompactionReserve {
    /// The largest expected output of the merge of one stream that can become due.
    pub stream_bytes: u64,
    /// The live bytes of the fullest file.
    pub file_bytes: u64,
    pub total_bytes: u64,
    /// The largest stream that needs a `RowMeasurement`.
    pub unmeasured_stream: Option<StreamId>,
    /// The largest stream that needs a sampling. Its `RowMeasurement` waits for the outcome.
    pub unsampled_stream: Option<StreamId>,
    /// Whether a stream that needs a `RowMeasurement` has had none since the start.
    pub needs_first_measurement: bool,
}

/// Returns whether a merge would write nothing, even if all bytes since the stream's sampling are garbage.
fn has_little_garbage(blocks: &StreamBlocks) -> bool {
    let stored_bytes = blocks.get_stored_bytes();
    blocks.measured_rows.sampling_outcome == SamplingOutcome::LittleGarbage
        && stored_bytes.saturating_sub(blocks.measured_rows.row_bytes) <= stored_bytes / LOW_SPACE_MERGE_DIVISOR
}

/// Like `needs_measurement`, but holds earlier, and only for a stream of `large_stream_bytes` without known garbage.
fn needs_sampling(blocks: &StreamBlocks, free_bytes: u64, large_stream_bytes: u64) -> bool {
    let MeasuredRows { stream_bytes, has_garbage, sampling_outcome, .. } = blocks.measured_rows;
    if has_garbage || sampling_outcome.is_inconclusive() {
        return false;
    }
    let stored_bytes = blocks.get_stored_bytes();
    stored_bytes >= large_stream_bytes
        && stored_bytes.saturating_sub(stream_bytes) > stored_bytes / SAMPLING_GROWTH_DIVISOR
        && free_bytes < 2 * stored_bytes
}

/// Returns whether the stream has grown since its last measurement, and a copy of all of it would soon not fit.
fn needs_measurement(blocks: &StreamBlocks, free_bytes: u64) -> bool {
    let stored_bytes = blocks.get_stored_bytes();
    stored_bytes.saturating_sub(blocks.measured_rows.stream_bytes) > stored_bytes / MEASUREMENT_GROWTH_DIVISOR
        && free_bytes < stored_bytes * 3 / 2
        && !has_little_garbage(blocks)
}

/// Returns the expected output of the stream's merge.
fn estimate_merge_bytes(blocks: &StreamBlocks, free_bytes: u64) -> u64 {
    let stored_bytes = blocks.get_stored_bytes();
    let unexamined_bytes = blocks.part_bytes.saturating_sub(blocks.examination.dense_bytes);
    if has_little_garbage(blocks) {
        return unexamined_bytes / GROWTH_DIVISOR;
    }
    let examined_estimate = stored_bytes - unexamined_bytes + unexamined_bytes / GROWTH_DIVISOR;
    let MeasuredRows { row_bytes, stream_bytes, has_garbage, .. } = blocks.measured_rows;
    let growth_bytes = stored_bytes.saturating_sub(stream_bytes);
    // If the measured rows already exceed `free_bytes`, waiting for the next measurement cannot make their merge fit.
    if needs_measurement(blocks, free_bytes) && blocks.measured_rows.get_row_bytes_min() < free_bytes {
        examined_estimate.max(row_bytes + growth_bytes)
    } else if has_garbage {
        examined_estimate.max(row_bytes + growth_bytes / GROWTH_DIVISOR)
    } else {
        // Without garbage, as in a bulk load, a merge writes nothing.
        examined_estimate
    }
}

/// Returns whether a server that is low on space merges the stream once `expired_bytes` of its parts have expired.
pub fn is_merge_due_at_low_space(blocks: &StreamBlocks, expired_bytes: u64) -> bool {
    expired_bytes.saturating_sub(blocks.examination.dense_bytes) > blocks.get_stored_bytes() / LOW_SPACE_MERGE_DIVISOR
}

impl CompactionReserve {
    /// Takes time proportional to the number of streams. A stream counts only until it is next examined, so its share delays
    /// commits for about one retention period at most, also if its merge does not fit.
    pub fn measure(index: &BlockIndex, free_bytes: u64, large_stream_bytes: u64) -> Self {
        let is_unsampled = |blocks: &StreamBlocks| needs_sampling(blocks, free_bytes, large_stream_bytes);
        let unsampled_streams = index.streams.iter().filter(|(_, blocks)| is_unsampled(blocks));
        let unsampled = unsampled_streams.map(|(stream, blocks)| (blocks.get_stored_bytes(), *stream)).max();
        let needs_space = |blocks: &StreamBlocks| {
            !blocks.examination.is_out_of_space && is_merge_due_at_low_space(blocks, blocks.part_bytes)
        };
        let (mut stream_bytes, mut due_bytes) = (0, 0);
        let mut unmeasured = None;
        let mut needs_first_measurement = false;
        for (stream, blocks) in index.streams.iter().filter(|(_, blocks)| needs_space(blocks)) {
            stream_bytes = stream_bytes.max(estimate_merge_bytes(blocks, free_bytes));
            due_bytes += blocks.get_stored_bytes();
            if needs_measurement(blocks, free_bytes) {
                unmeasured = unmeasured.max((!is_unsampled(blocks)).then(|| (blocks.get_stored_bytes(), *stream)));
                needs_first_measurement |= !blocks.measured_rows.is_since_start;
            }
        }
        let file_bytes = index.files.values().map(|usage| usage.live_bytes).max().unwrap_or(0);
        let merge_bytes = (stream_bytes + due_bytes / MERGE_ROUND_COUNT).saturating_sub(index.get_staged_bytes());
        let unmeasured_stream = unmeasured.map(|(_, stream)| stream);
        Self {
            stream_bytes,
            file_bytes,
            total_bytes: merge_bytes + file_bytes,
            unmeasured_stream,
            unsampled_stream: unsampled.map(|(_, stream)| stream),
            needs_first_measurement,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserve_the_unmeasured_bytes_while_the_measured_rows_fit() {
        let measured_rows = MeasuredRows { row_bytes: 260, stream_bytes: 280, ..MeasuredRows::default() };
        let blocks = StreamBlocks { part_bytes: 400, measured_rows, ..StreamBlocks::default() };
        assert_eq!(estimate_merge_bytes(&blocks, 390), 260 + (400 - 280));
        assert_eq!(estimate_merge_bytes(&blocks, 250), 400 / GROWTH_DIVISOR);
    }

    #[test]
    fn reserve_sampled_rows_that_may_fit_once_the_stream_has_garbage() {
        let sampling_outcome = SamplingOutcome::LittleGarbage;
        let measured_rows = MeasuredRows { row_bytes: 360, stream_bytes: 360, sampling_outcome, ..Default::default() };
        let mut blocks = StreamBlocks { part_bytes: 400, measured_rows, ..StreamBlocks::default() };
        assert_eq!(estimate_merge_bytes(&blocks, 350), 400 / GROWTH_DIVISOR);
        blocks.measured_rows.mark_sampling_inconclusive();
        assert_eq!(estimate_merge_bytes(&blocks, 350), 400);
        assert_eq!(estimate_merge_bytes(&blocks, 200), 400 / GROWTH_DIVISOR);
    }
}
