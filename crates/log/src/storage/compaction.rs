//! Chooses and runs the rewrites that bound disk use.
//!
//! A merge replaces a stream's snapshot and its parts below the horizon by a new snapshot. It waits until those parts
//! amount to half of what the stream must keep (its snapshot and its newer parts), delete a third of its rows, or have
//! enough changes to replace a third of its bytes. It so rewrites a busy stream about twice per retention period, and
//! never touches an idle one. A merge that finds little garbage in few blocks, as after a bulk load, writes nothing.
//! The streams of a dropped table get empty snapshots once the horizon has passed the drop.
//! A relocation copies the live blocks of the emptiest files once a fifth of all bytes is dead.
//! As the disk fills, both start earlier (`GarbageLimit`), and merges leave the space that a relocation needs
//! (`CompactionReserve`). One job runs at a time, and any other may run between two jobs of a merge.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use livejoin_data::{StreamId, TableId};
use livejoin_protocol::versioning::{ProtocolVersion, read_application_version};

use super::block_index::{Examination, FileUsage};
use super::data_file::{Block, BlockLocation, DataFile, DataFileBuilder, JobError};
use super::garbage::{GarbageLimit, is_merge_due};
use super::merge::{Merge, MergeJobOptions, MergeOutput, MergeTarget, build_empty_snapshots};
use super::merge_queue::{SuspendedMerge, get_size_class};
use super::space::{measure_free_bytes, tolerate_full_disk};
use super::{MERGE_RETRY_INTERVAL, Storage};
use crate::FileSystem;
use crate::consensus::ReplicatedState;

/// Bounds the time for which planning occupies the event loop.
const EXAMINED_STREAM_COUNT_MAX: usize = 512;
const RELOCATED_FILE_COUNT_MAX: usize = 4;
const MANIFEST_CLUSTER_VERSION: ProtocolVersion = 13;

pub enum Compaction {
    Merge(SuspendedMerge, MergeJobOptions),
    Clear { streams: Vec<StreamId>, target: MergeTarget },
    Relocate(Vec<Block>),
}

#[derive(Default)]
pub struct CompactionOutput {
    file: Option<DataFile>,
    /// If `file` is that of a relocation: the locations of the blocks that it repeats.
    originals: Option<Vec<BlockLocation>>,
    /// They hold once `file` has been added.
    examinations: Vec<(StreamId, Examination)>,
    /// The rest of a merge that needs another job.
    continuation: Option<SuspendedMerge>,
    /// Whether the compaction was abandoned because its next file did not fit.
    is_out_of_space: bool,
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
            Self::Merge(mut suspended, options) => {
                let MergeOutput { builder, examinations } = suspended.merge.run_job(file_system, options)?;
                let continuation = (!suspended.merge.is_complete()).then_some(suspended);
                (builder, CompactionOutput { examinations, continuation, ..CompactionOutput::default() })
            }
            Self::Clear { streams, target } => (build_empty_snapshots(&streams, target), CompactionOutput::default()),
            Self::Relocate(blocks) => {
                let mut builder = DataFileBuilder::default();
                blocks.iter().try_for_each(|block| builder.copy_block(file_system, block))?;
                let originals = Some(blocks.iter().map(Block::get_location).collect());
                (builder, CompactionOutput { originals, ..CompactionOutput::default() })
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
        Ok(CompactionOutput { is_out_of_space: true, ..CompactionOutput::default() })
    }
}

pub fn may_write_manifests(state: &ReplicatedState) -> bool {
    state.application.as_deref().and_then(read_application_version) >= Some(MANIFEST_CLUSTER_VERSION)
}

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
    /// Merges go first, since they kill blocks that a relocation would copy, unless the dead bytes are far above their limit.
    pub(super) fn plan_compaction(&mut self, state: &ReplicatedState) -> Option<Compaction> {
        self.merges.abandon_outdated_merges(&self.blocks);
        if let Some(clearing) = self.plan_clearing(state) {
            return Some(clearing);
        }
        let is_space_low = self.is_space_low();
        if is_space_low && !self.space.is_measured() {
            return None;
        }
        // After another job of a merge, a relocation might no longer fit.
        if self.space.free_bytes < self.get_compaction_bytes_min() {
            // A load may still read the dead files, and then also those that a relocation would replace.
            if !self.dead_files.is_empty() {
                return None;
            }
            return self
                .plan_relocation(|usage| usage.live_bytes < usage.block_bytes)
                .or_else(|| self.plan_merge(state));
        }
        let (dead_bytes, size_bytes) = (self.blocks.get_dead_bytes(), self.blocks.get_size_bytes());
        let (limit, job_bytes) = (self.get_garbage_limit(), self.config.get_job_bytes());
        let is_urgent = dead_bytes > limit.get_share(2 * size_bytes, 6) + job_bytes;
        let is_due = is_space_low || dead_bytes > limit.get_share(size_bytes, 5) + job_bytes;
        let is_sparse =
            |usage: &FileUsage| usage.block_bytes - usage.live_bytes > limit.get_share(usage.block_bytes, 5);
        if is_urgent && let Some(relocation) = self.plan_relocation(is_sparse) {
            return Some(relocation);
        }
        self.plan_merge(state).or_else(|| {
            let should_reclaim_space = is_due && !self.can_merge(state);
            self.plan_relocation(|usage| should_reclaim_space && is_sparse(usage))
        })
    }

    /// Returns the free space that one job of a merge and then a relocation need.
    pub(super) fn get_compaction_bytes_min(&self) -> u64 {
        self.config.get_job_bytes() + self.reserve.unit_bytes + self.get_flush_reserve_bytes()
    }

    fn get_garbage_limit(&self) -> GarbageLimit {
        GarbageLimit::new(self.blocks.get_size_bytes(), self.get_available_bytes())
    }

    /// Returns whether a stream remains to be examined.
    fn can_merge(&self, state: &ReplicatedState) -> bool {
        !self.merges.candidates.is_empty() && self.parts.are_shards_complete_through(state.horizon.index)
    }

    fn plan_clearing(&mut self, state: &ReplicatedState) -> Option<Compaction> {
        let dropped_tables = &mut self.dropped_tables;
        if dropped_tables.unexamined_indexes.extract_if(..=state.horizon.index, |_| true).count() > 0 {
            let streams = self.blocks.streams.keys();
            self.merges.candidates.extend(streams.filter(|stream| dropped_tables.is_expired(stream.table, state)));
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

    /// Returns the next job of a suspended merge, or the first one of a new merge.
    fn plan_merge(&mut self, state: &ReplicatedState) -> Option<Compaction> {
        let new_merge = if self.merges.take_turn_of_new_merge() { self.plan_new_merge(state) } else { None };
        let merge = new_merge.or_else(|| self.merges.resume_merge())?;
        // The reserve holds the largest file, so a nearly full disk gets small ones.
        let output_bytes_target = if self.is_space_low() { self.config.get_job_bytes() / 4 } else { u64::MAX };
        let options = MergeJobOptions { output_bytes_target, may_write_manifest: may_write_manifests(state) };
        Some(Compaction::Merge(merge, options))
    }

    fn plan_new_merge(&mut self, state: &ReplicatedState) -> Option<SuspendedMerge> {
        let horizon = state.horizon;
        for usage in self.blocks.files.values_mut() {
            if usage.unexamined_index.take_if(|index| *index <= horizon.index).is_some() {
                self.merges.candidates.extend(&usage.streams);
            }
        }
        if !self.can_merge(state) {
            return None;
        }
        let limit = self.get_garbage_limit();
        let is_stalled = self.get_available_bytes() == 0 && horizon.version == state.head.version;
        let (mut histories, mut input_bytes, mut size_class_max) = (Vec::new(), 0, 0);
        for _ in 0..EXAMINED_STREAM_COUNT_MAX {
            let Some(stream) = self.merges.candidates.pop_first() else { break };
            // A merge would drop the rows of a lost block for good.
            let is_intact = self.parts.get_gaps().iter().all(|gap| gap.stream != Some(stream));
            let blocks = &self.blocks.streams[&stream];
            // A snapshot that was copied from a peer may be ahead of this server's horizon.
            let is_readable = blocks.get_snapshot_header().is_none_or(|header| header.version <= horizon.version);
            let size_class = get_size_class(blocks.get_stored_bytes(), &self.config);
            if self.dropped_tables.is_expired(stream.table, state) {
                if blocks.get_snapshot_index() >= horizon.index {
                    // Only a newer snapshot supersedes this one.
                    self.dropped_tables.unexamined_indexes.extend(blocks.has_changes().then_some(horizon.index + 1));
                } else if blocks.has_changes() {
                    self.dropped_tables.due_streams.insert(stream);
                }
            } else if is_intact
                && is_readable
                && !self.merges.defer_conflicting_stream(stream, size_class)
                && is_merge_due(blocks, horizon.index, limit, is_stalled)
            {
                size_class_max = size_class.max(size_class_max);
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
        let merge = Merge::new(histories, self.create_scan_context(state), target, limit).into();
        Some(SuspendedMerge { merge, size_class: size_class_max })
    }

    /// Plans the relocation of damaged files, and also of the emptiest ones for which `is_wasteful` holds.
    fn plan_relocation(&self, is_wasteful: impl Fn(&FileUsage) -> bool) -> Option<Compaction> {
        let is_eligible = |usage: &FileUsage| usage.is_damaged || is_wasteful(usage);
        let mut files: Vec<_> = self.blocks.files.iter().filter(|(_, usage)| is_eligible(usage)).collect();
        files.sort_by_key(|(_, usage)| (!usage.is_damaged, usage.live_bytes * 1024 / usage.block_bytes));
        let (mut blocks, mut file_count, mut input_bytes) = (Vec::new(), 0, 0);
        for (&number, usage) in files {
            if input_bytes + usage.live_bytes + self.get_flush_reserve_bytes() > self.space.free_bytes {
                continue;
            }
            blocks.extend(self.blocks.list_live_blocks(number).cloned());
            file_count += 1;
            input_bytes += usage.live_bytes;
            if input_bytes >= self.config.get_job_bytes() || file_count == RELOCATED_FILE_COUNT_MAX {
                break;
            }
        }
        (file_count > 0).then_some(Compaction::Relocate(blocks))
    }

    pub(super) fn apply_compaction(&mut self, output: CompactionOutput, now: Instant) {
        let CompactionOutput { file, originals, examinations, continuation, is_out_of_space } = output;
        if is_out_of_space {
            tracing::warn!(
                free_bytes = self.space.free_bytes,
                "postponing a compaction whose output does not fit on the disk"
            );
            self.merge_retry_at = Some(now + MERGE_RETRY_INTERVAL);
            self.has_exceeded_disk = true;
        }
        self.is_reserve_outdated = true;
        self.metrics.compaction_jobs.inc();
        self.merges.finish_job(continuation);
        if let Some(file) = file {
            self.space.mark_changed();
            self.metrics.compacted_bytes.inc_by(file.get_size_bytes());
            match originals {
                Some(originals) => self.merges.relocate_blocks(&self.blocks.add_relocated_file(&file, originals)),
                None => self.blocks.add_files([&file]),
            }
            self.update_file_list(Some(file.number));
        }
        for (stream, examination) in examinations {
            self.blocks.streams.entry(stream).and_modify(|blocks| blocks.examination = examination);
        }
    }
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
