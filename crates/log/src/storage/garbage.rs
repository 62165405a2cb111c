//! Decides how much garbage a rewrite is worth. All thresholds fall with the available disk space.

use livejoin_data::append_change;

use super::block_index::{Examination, StreamBlocks};
use super::data_file::{Block, BlockContent, JobError, compress_block};
use super::row_sizes::RowSizes;
use super::scans::{RowScan, ScanStep};

/// What a block costs in index memory and reads, expressed in stored bytes.
const BLOCK_COST_BYTES: u64 = 1024;
const DIVISOR_MIN: u64 = 2;
/// Bounds what a rewrite copies for each byte that it frees.
const DIVISOR_MAX: u64 = 32;

/// The share of garbage at which a merge is due. If all streams have it, they take half of the available space once more,
/// so commits can continue during the merges.
#[derive(Clone, Copy)]
pub struct GarbageLimit {
    divisor: u64,
}

impl GarbageLimit {
    pub fn new(stored_bytes: u64, available_bytes: u64) -> Self {
        Self { divisor: (2 * stored_bytes / available_bytes.max(1)).clamp(DIVISOR_MIN, DIVISOR_MAX) }
    }

    /// Returns the share of `amount`, but at most `amount / divisor_min`.
    pub fn get_share(self, amount: u64, divisor_min: u64) -> u64 {
        amount / self.divisor.max(divisor_min)
    }

    /// Holds from half of the limit on, so that a merge that writes nothing is not due again at once.
    pub fn is_worth_rewriting(self, garbage_bytes: u64, stored_bytes: u64) -> bool {
        garbage_bytes >= self.get_share(stored_bytes, 4) / 2
    }
}

/// Sums over the blocks of one stream. A block of parts is expired if it ends at or below the horizon.
#[derive(Default)]
pub struct StreamUsage {
    total_bytes: u64,
    put_count: u64,
    pub snapshot_bytes: u64,
    pub expired_bytes: u64,
    expired_block_count: u64,
    expired_delete_count: u64,
    pub expired_change_count: u64,
}

impl StreamUsage {
    pub fn measure(snapshot: &[Block], part_blocks: &[Block], horizon_index: u64) -> Self {
        let snapshot_bytes = snapshot.iter().map(|block| block.header.stored_bytes).sum();
        let mut usage = Self { snapshot_bytes, ..Self::default() };
        for Block { header, .. } in snapshot.iter().chain(part_blocks) {
            usage.total_bytes += header.stored_bytes;
            usage.put_count += u64::from(header.counts.put_count);
            if matches!(header.content, BlockContent::Parts { last_index, .. } if last_index <= horizon_index) {
                usage.expired_bytes += header.stored_bytes;
                usage.expired_block_count += 1;
                usage.expired_change_count +=
                    u64::from(header.counts.put_count) + u64::from(header.counts.delete_count);
                usage.expired_delete_count += u64::from(header.counts.delete_count);
            }
        }
        usage
    }

    /// A delete is small, but frees a whole row.
    fn has_many_deletes(&self, limit: GarbageLimit) -> bool {
        self.expired_delete_count > limit.get_share(self.put_count, 3)
    }

    /// Returns whether only garbage can justify a rewrite.
    pub fn is_compact(&self, limit: GarbageLimit) -> bool {
        !limit.is_worth_rewriting(self.expired_block_count * BLOCK_COST_BYTES, self.total_bytes)
            && !self.has_many_deletes(limit)
    }
}

/// `is_stalled` says that the disk is full and nothing more will expire. Any unexamined change then makes a merge due.
pub fn is_merge_due(blocks: &StreamBlocks, horizon_index: u64, limit: GarbageLimit, is_stalled: bool) -> bool {
    let usage = StreamUsage::measure(&blocks.snapshot, &blocks.part_blocks, horizon_index);
    let Examination { dense_bytes, garbage_bytes, change_count_max } = blocks.examination;
    let unexamined_bytes = usage.expired_bytes.saturating_sub(dense_bytes);
    let absorbed_bytes = unexamined_bytes + garbage_bytes + usage.expired_block_count * BLOCK_COST_BYTES;
    let examined_bytes = dense_bytes + usage.snapshot_bytes;
    // A small change can replace a large row. That matters only if the examined rows are most of the stream.
    let may_have_shrunk = usage.expired_change_count > change_count_max && examined_bytes > usage.total_bytes / 2;
    absorbed_bytes > limit.get_share(usage.total_bytes - unexamined_bytes, DIVISOR_MIN)
        || usage.has_many_deletes(limit)
        || may_have_shrunk
        || (is_stalled && unexamined_bytes > 0)
}

/// The sizes of the rows that a scan has emitted. They may compress better or worse than the rest of their stream.
#[derive(Default)]
pub struct RowTotals {
    pub uncompressed_sizes: RowSizes,
    compressed_bytes: u64,
}

impl RowTotals {
    /// Adds the rows of one step of `scan`.
    pub fn add_rows(&mut self, scan: &mut RowScan, step: &mut ScanStep<'_>) -> Result<(), JobError> {
        let mut encoded_rows = Vec::new();
        scan.visit_rows(step, |row| {
            let previous_bytes = encoded_rows.len();
            append_change(&mut encoded_rows, row);
            self.uncompressed_sizes.add_row(encoded_rows.len() - previous_bytes);
        })?;
        self.compressed_bytes += compress_block(&encoded_rows).len() as u64;
        Ok(())
    }

    /// Returns how much of the `stored_bytes` of the complete `scan` is garbage: by its uncompressed share or by the
    /// compressed rows, whichever gives more.
    pub fn count_garbage_bytes(&self, scan: &RowScan, stored_bytes: u64) -> u64 {
        let input_bytes = scan.input_bytes as u64;
        let uncompressed_bytes = input_bytes.saturating_sub(self.uncompressed_sizes.get_total_bytes());
        let scaled_bytes = u128::from(uncompressed_bytes) * u128::from(stored_bytes) / u128::from(input_bytes.max(1));
        // The headers of small parts are no reason for a merge.
        stored_bytes.saturating_sub(self.compressed_bytes).min(uncompressed_bytes).max(scaled_bytes as u64)
    }
}
