//! Chooses and runs the rewrites that bound disk use.
//!
//! A merge replaces a stream's snapshot and its parts below the horizon by a new snapshot. It waits until those parts
//! amount to half of what the stream must keep (its snapshot and its newer parts), delete a third of its rows, or have
//! enough changes to replace a third of its bytes. It so rewrites a busy stream about twice per retention period, and
//! never touches an idle one. A merge that finds little garbage in few blocks, as after a bulk load, writes nothing.
//! The streams of a dropped table get empty snapshots once the horizon has passed the drop.
//! A relocation copies the live blocks of the emptiest files once a fifth of all bytes is dead.
//! At low space both start earlier, and merges leave the space that a relocation needs: see `CompactionReserve`.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_data::{StreamId, TableId};

use super::Storage;
use super::block_index::{Examination, FileUsage, StreamBlocks};
use super::data_file::{Block, BlockContent, DataFile, DataFileBuilder, JobError};
use super::merge::{Merge, MergeOutput, MergeTarget, build_empty_snapshots};
use super::reserve::is_merge_due_at_low_space;
use super::row_measurement::{MeasuredRows, RowMeasurement};
use super::space::{measure_free_bytes, tolerate_full_disk};
use crate::FileSystem;
use crate::consensus::ReplicatedState;

/// What a block costs in index memory and reads, expressed in stored bytes.
const BLOCK_COST_BYTES: u64 = 1024;
/// Bounds the time for which planning occupies the event loop.
const EXAMINED_STREAM_COUNT_MAX: usize = 512;
const RELOCATED_FILE_COUNT_MAX: usize = 4;

pub enum Compaction {
    Merge(Box<Merge>),
    Measure(Box<RowMeasurement>),
    Clear { streams: Vec<StreamId>, target: MergeTarget },
    Relocate { blocks: Vec<Block>, file_numbers: Vec<u64> },
}

#[derive(Default)]
pub struct CompactionOutput {
    pub file: Option<DataFile>,
    /// The files whose live blocks `file` holds.
    pub replaced_numbers: Vec<u64>,
    /// They hold once `file` has been added.
    pub examinations: Vec<(StreamId, Examination)>,
    pub measurement: Option<(StreamId, MeasuredRows)>,
    /// The rest of a merge or measurement that needs another job.
    pub continuation: Option<Compaction>,
    /// Whether the compaction was abandoned because its next file did not fit.
    pub is_out_of_space: bool,
    /// The streams that an abandoned merge was writing.
    pub abandoned_streams: Vec<StreamId>,
}

impl Compaction {
    /// Writes nothing that would leave less than `reserved_bytes` free.
    pub fn run(
        self,
        file_system: &dyn FileSystem,
        file_number: u64,
        reserved_bytes: u64,
    ) -> Result<CompactionOutput, JobError> {
        let (builder, output) = match self {
            Self::Merge(mut merge) => {
                let MergeOutput { builder, examinations } = merge.run_job(file_system)?;
                let continuation = (!merge.is_complete()).then_some(Self::Merge(merge));
                (builder, CompactionOutput { examinations, continuation, ..CompactionOutput::default() })
            }
            Self::Measure(mut measurement) => {
                let result = measurement.run_job(file_system, reserved_bytes)?.map(|rows| (measurement.stream, rows));
                let continuation = result.is_none().then_some(Self::Measure(measurement));
                return Ok(CompactionOutput { measurement: result, continuation, ..CompactionOutput::default() });
            }
            Self::Clear { streams, target } => (build_empty_snapshots(&streams, target), CompactionOutput::default()),
            Self::Relocate { blocks, file_numbers } => {
                let mut builder = DataFileBuilder::default();
                blocks.iter().try_for_each(|block| builder.copy_block(file_system, block))?;
                (builder, CompactionOutput { replaced_numbers: file_numbers, ..CompactionOutput::default() })
            }
        };
        if builder.is_empty() {
            return Ok(output);
        }
        if measure_free_bytes(file_system)? >= builder.get_block_bytes() + reserved_bytes
            && let Some(file) = tolerate_full_disk(file_system, builder.write_file(file_system, file_number))?
        {
            return Ok(CompactionOutput { file: Some(file), ..output });
        }
        let mut abandoned_streams: Vec<_> = output.examinations.iter().map(|(stream, _)| *stream).collect();
        if let Some(Self::Merge(merge)) = &output.continuation {
            abandoned_streams.extend(merge.get_current_stream());
        }
        Ok(CompactionOutput { is_out_of_space: true, abandoned_streams, ..CompactionOutput::default() })
    }
}

/// The streams with parts in a file that the horizon has passed.
pub type MergeCandidates = BTreeSet<StreamId>;

/// What `WriterRequest::DropTables` has reported since the start.
#[derive(Default)]
pub struct DroppedTables {
    /// By table: a record at or after the deploy that dropped it.
    record_indexes: BTreeMap<TableId, u64>,
    /// When the horizon reaches one of these, the streams of all dropped tables become merge candidates.
    unexamined_indexes: BTreeSet<u64>,
    /// The input of the next `Compaction::Clear`.
    due_streams: BTreeSet<StreamId>,
}

impl DroppedTables {
    /// Notes that no version from the record at `head_index` on has `table`, or ever will.
    pub fn add_table(&mut self, table: TableId, head_index: u64) {
        self.record_indexes.entry(table).or_insert_with(|| {
            self.unexamined_indexes.insert(head_index);
            head_index
        });
    }

    pub fn contains_table(&self, table: TableId) -> bool {
        self.record_indexes.contains_key(&table)
    }

    fn is_expired(&self, table: TableId, state: &ReplicatedState) -> bool {
        self.record_indexes.get(&table).is_some_and(|index| *index <= state.horizon.index)
    }
}

impl Storage {
    /// Measurements and rewrites alternate, since a stream can grow so fast that a measurement is always due.
    pub(super) fn plan_compaction(&mut self, state: &ReplicatedState) -> Option<Compaction> {
        if let Some(clearing) = self.plan_clearing(state) {
            return Some(clearing);
        }
        if self.reserve.unmeasured_stream.is_none() || self.rewrite_job_credit > 0 {
            let rewrite = self.plan_rewrite(state);
            let is_awaiting_space = self.is_space_low() && !(self.space.is_measured() && self.dead_files.is_empty());
            if rewrite.is_some() || is_awaiting_space || self.can_merge(state) {
                return rewrite;
            }
            self.rewrite_job_credit = 0;
        }
        let stream = self.reserve.unmeasured_stream.take()?;
        let history = self.get_history(stream, 0, state.head.index);
        let measurement = RowMeasurement::new(history, state.head.version, self.create_scan_context(state));
        Some(Compaction::Measure(measurement.into()))
    }

    /// Merges go first, since they kill blocks that a relocation would copy, unless a third of all bytes is dead.
    fn plan_rewrite(&mut self, state: &ReplicatedState) -> Option<Compaction> {
        let (dead_bytes, size_bytes) = (self.blocks.get_dead_bytes(), self.blocks.get_size_bytes());
        let is_wasteful = |divisor| dead_bytes > size_bytes / divisor + self.config.get_job_bytes();
        let (is_urgent, is_due) = (is_wasteful(3), is_wasteful(5));
        if self.is_space_low() {
            return self.plan_at_low_space(state);
        }
        if !is_urgent && let Some(merge) = self.plan_merge(state) {
            return Some(merge);
        }
        let should_reclaim_space = is_urgent || (is_due && !self.can_merge(state));
        self.plan_relocation(|usage| should_reclaim_space && is_sparse(usage, 5))
    }

    /// Merges while a relocation would still fit afterwards, and otherwise relocates any file with dead blocks.
    fn plan_at_low_space(&mut self, state: &ReplicatedState) -> Option<Compaction> {
        if !self.space.is_measured() {
            return None;
        }
        let merge_bytes = self.config.get_job_bytes() + self.reserve.stream_bytes;
        let needed_bytes = merge_bytes + self.reserve.file_bytes + self.get_flush_reserve_bytes();
        let lacks_merge_space = self.space.free_bytes < needed_bytes;
        // A load may still read the dead files, and then also those that a relocation would replace.
        if lacks_merge_space && !self.dead_files.is_empty() {
            return None;
        }
        if lacks_merge_space
            && let Some(relocation) = self.plan_relocation(|usage| usage.live_bytes < usage.block_bytes)
        {
            return Some(relocation);
        }
        let merge = self.plan_merge(state);
        let should_reclaim_space = !self.can_merge(state);
        merge.or_else(|| self.plan_relocation(|usage| should_reclaim_space && is_sparse(usage, 32)))
    }

    /// Returns whether a stream remains to be examined.
    pub(super) fn can_merge(&self, state: &ReplicatedState) -> bool {
        !self.merge_candidates.is_empty() && self.parts.are_shards_complete_through(state.horizon.index)
    }

    fn plan_clearing(&mut self, state: &ReplicatedState) -> Option<Compaction> {
        let dropped_tables = &mut self.dropped_tables;
        if dropped_tables.unexamined_indexes.extract_if(..=state.horizon.index, |_| true).count() > 0 {
            let streams = self.blocks.streams.keys();
            self.merge_candidates.extend(streams.filter(|stream| dropped_tables.is_expired(stream.table, state)));
        }
        if dropped_tables.due_streams.is_empty() || !self.parts.are_shards_complete_through(state.horizon.index) {
            return None;
        }
        let streams = std::mem::take(&mut dropped_tables.due_streams).into_iter().collect();
        Some(Compaction::Clear { streams, target: self.create_merge_target(state) })
    }

    fn create_merge_target(&self, state: &ReplicatedState) -> MergeTarget {
        let snapshot_id = self.incarnation.wrapping_add(self.next_file_number);
        MergeTarget { horizon: state.horizon, snapshot_id, segment_bytes: self.config.get_block_bytes() }
    }

    fn plan_merge(&mut self, state: &ReplicatedState) -> Option<Compaction> {
        let horizon = state.horizon;
        for usage in self.blocks.files.values_mut() {
            if usage.unexamined_index.take_if(|index| *index <= horizon.index).is_some() {
                self.merge_candidates.extend(&usage.streams);
            }
        }
        if !self.can_merge(state) {
            return None;
        }
        let (mut histories, mut input_bytes) = (Vec::new(), 0);
        for _ in 0..EXAMINED_STREAM_COUNT_MAX {
            let Some(stream) = self.merge_candidates.pop_first() else { break };
            // A merge would drop the rows of a lost block for good.
            let is_intact = self.parts.get_gaps().iter().all(|gap| gap.stream != Some(stream));
            let blocks = &self.blocks.streams[&stream];
            if self.dropped_tables.is_expired(stream.table, state) {
                if blocks.get_snapshot_index() >= horizon.index {
                    // Only a newer snapshot supersedes this one.
                    self.dropped_tables.unexamined_indexes.extend(blocks.has_changes().then_some(horizon.index + 1));
                } else if blocks.has_changes() {
                    self.dropped_tables.due_streams.insert(stream);
                }
            } else if is_intact && is_merge_due(blocks, horizon.index, self.is_space_low()) {
                let history = self.get_history(stream, 0, horizon.index);
                input_bytes += history.get_stored_bytes();
                histories.push(history);
            }
            if input_bytes >= self.config.get_job_bytes() {
                break;
            }
        }
        if histories.is_empty() {
            return None;
        }
        let target = self.create_merge_target(state);
        Some(Compaction::Merge(Merge::new(histories, self.create_scan_context(state), target).into()))
    }

    /// Plans the relocation of damaged files, and also of the emptiest ones for which `is_wasteful` holds.
    fn plan_relocation(&self, is_wasteful: impl Fn(&FileUsage) -> bool) -> Option<Compaction> {
        let is_eligible = |usage: &FileUsage| usage.is_damaged || is_wasteful(usage);
        let mut files: Vec<_> = self.blocks.files.iter().filter(|(_, usage)| is_eligible(usage)).collect();
        files.sort_by_key(|(_, usage)| (!usage.is_damaged, usage.live_bytes * 1024 / usage.block_bytes));
        let (mut blocks, mut file_numbers, mut input_bytes) = (Vec::new(), Vec::new(), 0);
        for (&number, usage) in files {
            if input_bytes + usage.live_bytes + self.get_flush_reserve_bytes() > self.space.free_bytes {
                continue;
            }
            blocks.extend(self.blocks.list_live_blocks(number).cloned());
            file_numbers.push(number);
            input_bytes += usage.live_bytes;
            if input_bytes >= self.config.get_job_bytes() || file_numbers.len() == RELOCATED_FILE_COUNT_MAX {
                break;
            }
        }
        (!file_numbers.is_empty()).then_some(Compaction::Relocate { blocks, file_numbers })
    }
}

/// Returns whether the file's dead bytes exceed its size divided by `divisor`.
fn is_sparse(usage: &FileUsage, divisor: u64) -> bool {
    (usage.block_bytes - usage.live_bytes) * divisor > usage.block_bytes
}

/// Sums over the blocks of one stream. A block of parts is expired if it ends at or below the horizon.
#[derive(Default)]
pub(super) struct StreamUsage {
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
    fn has_many_deletes(&self) -> bool {
        self.expired_delete_count > self.put_count / 3
    }

    pub fn is_compact(&self) -> bool {
        self.expired_block_count * BLOCK_COST_BYTES < self.total_bytes / 8 && !self.has_many_deletes()
    }
}

fn is_merge_due(blocks: &StreamBlocks, horizon_index: u64, is_space_low: bool) -> bool {
    let usage = StreamUsage::measure(&blocks.snapshot, &blocks.part_blocks, horizon_index);
    let Examination { dense_bytes, change_count_max, .. } = blocks.examination;
    let unexamined_bytes = usage.expired_bytes.saturating_sub(dense_bytes);
    let absorbed_bytes = unexamined_bytes + usage.expired_block_count * BLOCK_COST_BYTES;
    let examined_bytes = dense_bytes + usage.snapshot_bytes;
    // A small change can replace a large row. That matters only if the examined rows are most of the stream.
    let may_have_shrunk = usage.expired_change_count > change_count_max && examined_bytes > usage.total_bytes / 2;
    absorbed_bytes > (usage.total_bytes - unexamined_bytes) / 2
        || usage.has_many_deletes()
        || may_have_shrunk
        || (is_space_low && is_merge_due_at_low_space(blocks, usage.expired_bytes))
}

#[cfg(test)]
mod tests {
    use livejoin_data::PartitionId;
    use livejoin_progress::Version;
    use livejoin_protocol::record::RecordPoint;

    use super::*;
    use crate::MemoryDisk;

    #[test]
    fn postpone_a_compaction_whose_write_fails_after_the_check_of_the_free_space() {
        let disk = MemoryDisk::default();
        disk.set_capacity(Some(0));
        disk.set_unusable_bytes(1 << 30);
        let streams = vec![StreamId { table: TableId(1), partition: PartitionId(0) }];
        let horizon = RecordPoint { index: 1, version: Version::new(1, 1), hash: 0 };
        let target = MergeTarget { horizon, snapshot_id: 1, segment_bytes: 1 << 20 };
        let output = Compaction::Clear { streams, target }.run(&disk, 1, 0).map_err(|failure| failure.error).unwrap();
        assert!(output.is_out_of_space && output.file.is_none());
    }
}
