//! Writes the new snapshots of some streams, in jobs that each produce one file of bounded size. A job that leaves a stream
//! unfinished ends with a `Manifest`, which kills the input that has been read.

use std::collections::VecDeque;

use livejoin_data::{Change, StreamId, append_change};
use livejoin_protocol::record::RecordPoint;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::block_index::{Examination, RelocatedBlocks};
use super::data_file::{Block, BlockContent, ChangeCounts, DataFileBuilder, JobError, SnapshotHeader};
use super::garbage::{GarbageLimit, RowTotals, StreamUsage};
use super::history::StreamHistory;
use super::manifest::{Manifest, SegmentId};
use super::row_sizes::RowSizes;
use super::scans::{RowScan, ScanContext, ScanStep};
use crate::FileSystem;

/// Scan steps per job, which gives files of about the size of a flush.
const JOB_STEP_COUNT: usize = 4;

pub struct Merge {
    histories: VecDeque<StreamHistory>,
    current: Option<StreamMerge>,
    context: ScanContext,
    pub target: MergeTarget,
    garbage_limit: GarbageLimit,
}

#[derive(Clone, Copy)]
pub struct MergeTarget {
    pub horizon: RecordPoint,
    pub snapshot_id: u64,
    /// The uncompressed size at which a segment ends.
    pub segment_bytes: usize,
}

#[derive(Clone, Copy)]
pub struct MergeJobOptions {
    /// No step starts once the job has this much output.
    pub output_bytes_target: u64,
    pub may_write_manifest: bool,
}

#[derive(Default)]
pub struct MergeOutput {
    pub builder: DataFileBuilder,
    /// The streams that are done, whether or not they were worth merging.
    pub examinations: Vec<(StreamId, Examination)>,
}

struct StreamMerge {
    scan: RowScan,
    usage: StreamUsage,
    /// Present during a first pass, which decides whether to write the rows.
    first_pass: Option<RowTotals>,
    /// Of the written rows.
    row_sizes: RowSizes,
    /// Full segments wait here until the end of the step, when the scan's `last_change_position` can be read.
    segments: Vec<Segment>,
    written_segment_count: u32,
    /// At the last manifest, or at the start.
    committed_progress: Progress,
    manifest_count: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Progress {
    unread_segment_count: usize,
    /// All parts up to this record have been read. It is below the horizon, so the finished snapshot supersedes every manifest.
    record_index: u64,
}

impl Progress {
    fn measure(unread: &StreamHistory, horizon: RecordPoint) -> Self {
        let record_index = unread.get_index_before_parts().unwrap_or(u64::MAX).min(horizon.index - 1);
        Self {
            unread_segment_count: unread.snapshot.len(),
            record_index: record_index.max(unread.get_snapshot_index()),
        }
    }
}

#[derive(Default)]
struct Segment {
    rows: Vec<u8>,
    counts: ChangeCounts,
}

impl Merge {
    pub fn new(
        histories: Vec<StreamHistory>,
        context: ScanContext,
        target: MergeTarget,
        garbage_limit: GarbageLimit,
    ) -> Self {
        Self { histories: histories.into(), current: None, context, target, garbage_limit }
    }

    pub fn is_complete(&self) -> bool {
        self.current.is_none() && self.histories.is_empty()
    }

    /// Lists the input that remains to be read.
    pub fn list_histories(&mut self) -> impl Iterator<Item = &mut StreamHistory> {
        self.current.iter_mut().map(|merge| &mut merge.scan.history).chain(&mut self.histories)
    }

    pub fn list_blocks(&mut self) -> impl Iterator<Item = &mut Block> {
        self.list_histories().flat_map(StreamHistory::list_blocks)
    }

    /// Makes the merge read the copies, so that it keeps no replaced file.
    pub fn relocate_blocks(&mut self, copies: &RelocatedBlocks) {
        for block in self.list_blocks() {
            if let Some(copy) = copies.get(&block.get_location()) {
                block.clone_from(copy);
            }
        }
    }

    pub fn run_job(&mut self, file_system: &dyn FileSystem, options: MergeJobOptions) -> Result<MergeOutput, JobError> {
        let mut output = MergeOutput::default();
        for _ in 0..JOB_STEP_COUNT {
            if output.builder.get_block_bytes() >= options.output_bytes_target {
                break;
            }
            let mut step = self.context.start_step(file_system);
            while !step.is_exhausted() {
                let mut merge = match self.current.take() {
                    Some(merge) => merge,
                    None => match self.histories.pop_front() {
                        Some(history) => StreamMerge::new(history, self.target.horizon, self.garbage_limit, &step)?,
                        None => return Ok(output),
                    },
                };
                let is_complete = merge.run_step(&mut step, self.target, self.garbage_limit, &mut output)?;
                self.current = (!is_complete).then_some(merge);
            }
        }
        if let Some(merge) = self.current.as_mut().filter(|it| options.may_write_manifest && it.first_pass.is_none()) {
            merge.commit_progress(self.target, &mut output.builder);
        }
        Ok(output)
    }
}

impl StreamMerge {
    fn new(
        mut history: StreamHistory,
        horizon: RecordPoint,
        garbage_limit: GarbageLimit,
        step: &ScanStep<'_>,
    ) -> Result<Self, JobError> {
        let usage = StreamUsage::measure(&history.snapshot, &history.part_blocks, horizon.index);
        history.part_blocks.sort_by_key(|block| block.header.get_record_range());
        let scan = RowScan::new(history, horizon.version, step)?;
        Ok(Self {
            committed_progress: Progress::measure(&scan.history, horizon),
            scan,
            first_pass: usage.is_compact(garbage_limit).then(RowTotals::default),
            row_sizes: RowSizes::default(),
            usage,
            segments: vec![Segment::default()],
            written_segment_count: 0,
            manifest_count: 0,
        })
    }

    /// Returns whether the stream is done.
    fn run_step(
        &mut self,
        step: &mut ScanStep<'_>,
        target: MergeTarget,
        garbage_limit: GarbageLimit,
        output: &mut MergeOutput,
    ) -> Result<bool, JobError> {
        let stream = self.scan.history.stream;
        if let Some(totals) = &mut self.first_pass {
            totals.add_rows(&mut self.scan, step)?;
            if !self.scan.is_complete() {
                return Ok(false);
            }
            let input_bytes = self.usage.snapshot_bytes + self.usage.expired_bytes;
            let garbage_bytes = totals.count_garbage_bytes(&self.scan, input_bytes);
            if !garbage_limit.is_worth_rewriting(garbage_bytes, input_bytes) {
                let change_count_max =
                    self.usage.expired_change_count + count_tolerated_changes(&totals.uncompressed_sizes);
                let examination =
                    Examination { dense_bytes: self.usage.expired_bytes, garbage_bytes, change_count_max };
                output.examinations.push((stream, examination));
                return Ok(true);
            }
            self.first_pass = None;
            self.scan.restart_rows();
        }
        self.scan
            .visit_rows(step, |row| self.row_sizes.add_row(add_row(&mut self.segments, row, target.segment_bytes)))?;
        self.write_segments(target, &mut output.builder);
        if self.scan.is_complete() {
            let change_count_max = count_tolerated_changes(&self.row_sizes);
            output.examinations.push((stream, Examination { change_count_max, ..Examination::default() }));
        }
        Ok(self.scan.is_complete())
    }

    fn build_header(&self, target: MergeTarget) -> SnapshotHeader {
        SnapshotHeader {
            id: target.snapshot_id,
            record_index: target.horizon.index,
            version: target.horizon.version,
            last_change_position: self.scan.last_change_position,
            segment_index: 0,
            is_last_segment: false,
        }
    }

    /// Keeps the last segment open until the scan is complete.
    fn write_segments(&mut self, target: MergeTarget, builder: &mut DataFileBuilder) {
        let (first_header, last_index) = (self.build_header(target), self.segments.len() - 1);
        let closed_count = last_index + usize::from(self.scan.is_complete());
        for (index, Segment { rows, counts }) in self.segments.drain(..closed_count).enumerate() {
            let (segment_index, is_last_segment) = (self.written_segment_count, index == last_index);
            let header = SnapshotHeader { segment_index, is_last_segment, ..first_header };
            builder.add_block(self.scan.history.stream, BlockContent::SnapshotSegment(header), counts, &rows);
            self.written_segment_count += 1;
        }
    }

    /// Writes the open segment and a manifest, unless that would supersede no more than the last one.
    fn commit_progress(&mut self, target: MergeTarget, builder: &mut DataFileBuilder) {
        self.scan.release_emitted_sources();
        let progress = Progress::measure(&self.scan.history, target.horizon);
        if std::mem::replace(&mut self.committed_progress, progress) == progress {
            return;
        }
        // A snapshot has at least one segment.
        if self.written_segment_count == 0 || !self.segments[0].rows.is_empty() {
            self.segments.push(Segment::default());
            self.write_segments(target, builder);
        }
        self.manifest_count += 1;
        let id = xxh3_64_with_seed(&self.manifest_count.to_le_bytes(), target.snapshot_id);
        let header = SnapshotHeader { id, record_index: progress.record_index, ..self.build_header(target) };
        let first_id =
            SegmentId { record_index: target.horizon.index, snapshot_id: target.snapshot_id, segment_index: 0 };
        let written_ids = (0..self.written_segment_count).map(|offset| first_id.add_offset(offset));
        let unread = &self.scan.history;
        let manifest = Manifest::new(header, written_ids.chain(unread.snapshot.iter().map(Block::get_segment_id)));
        builder.add_block(unread.stream, BlockContent::Manifest(manifest.into()), ChangeCounts::default(), &[]);
    }
}

fn count_tolerated_changes(row_sizes: &RowSizes) -> u64 {
    row_sizes.count_largest_rows(row_sizes.get_total_bytes() / 3)
}

/// Returns the encoded size of `row`.
fn add_row(segments: &mut Vec<Segment>, row: Change<'_>, segment_bytes: usize) -> usize {
    if segments.last().is_none_or(|segment| segment.rows.len() >= segment_bytes) {
        segments.push(Segment::default());
    }
    let segment = segments.last_mut().expect("a segment is open");
    let previous_bytes = segment.rows.len();
    append_change(&mut segment.rows, row);
    segment.counts.add_change(row);
    segment.rows.len() - previous_bytes
}

/// Returns snapshots without rows, which supersede everything that `streams` hold up to the horizon.
pub fn build_empty_snapshots(streams: &[StreamId], target: MergeTarget) -> DataFileBuilder {
    let header = SnapshotHeader {
        id: target.snapshot_id,
        record_index: target.horizon.index,
        version: target.horizon.version,
        last_change_position: target.horizon.version.position,
        segment_index: 0,
        is_last_segment: true,
    };
    let mut builder = DataFileBuilder::default();
    for &stream in streams {
        builder.add_block(stream, BlockContent::SnapshotSegment(header), ChangeCounts::default(), &[]);
    }
    builder
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use livejoin_data::{PartitionId, TableId};
    use livejoin_progress::Version;
    use rand::prelude::*;

    use super::*;
    use crate::MemoryDisk;
    use crate::storage::StoredPart;
    use crate::storage::scratch::ScratchSpaces;

    fn run_merge_job(disk: &MemoryDisk, history: StreamHistory, horizon_position: u64) -> MergeOutput {
        let scratch = ScratchSpaces::default().create_space(0);
        let context = ScanContext { timelines: Default::default(), scratch, step_bytes: 1 << 20 };
        let horizon = RecordPoint { index: 1, version: Version::new(1, horizon_position), hash: 0 };
        let target = MergeTarget { horizon, snapshot_id: 1, segment_bytes: 1 << 20 };
        let options = MergeJobOptions { output_bytes_target: u64::MAX, may_write_manifest: true };
        Merge::new(vec![history], context, target, GarbageLimit::new(0, 1 << 30)).run_job(disk, options).ok().unwrap()
    }

    #[test]
    fn rewrite_a_stream_whose_blocks_a_repair_has_duplicated() {
        let stream = StreamId { table: TableId(1), partition: PartitionId(0) };
        let (mut row, mut changes) = (vec![0; 100_000], Vec::new());
        StdRng::seed_from_u64(1).fill(&mut row[..]);
        append_change(&mut changes, Change { position: 1, key: b"key", row: Some(&row) });
        let parts = [StoredPart { record_index: 1, ordinal: 0, timeline: 1, checksum: 0, changes: changes.into() }];
        for copy_count in [1, 2] {
            let (disk, mut builder) = (MemoryDisk::default(), DataFileBuilder::default());
            (0..copy_count).for_each(|_| builder.add_parts(stream, &parts));
            let part_blocks = builder.write_file(&disk, 1).unwrap().list_blocks(&Arc::new(1)).collect();
            let history = StreamHistory { part_blocks, ..StreamHistory::new(stream) };
            assert_eq!(run_merge_job(&disk, history, 1).builder.is_empty(), copy_count == 1);
        }
    }

    #[test]
    fn write_nothing_for_small_rows_whose_positions_take_an_eighth_of_their_parts() {
        const POSITION: u64 = 1 << 50;
        let stream = StreamId { table: TableId(1), partition: PartitionId(0) };
        let (mut random, mut changes) = (StdRng::seed_from_u64(1), Vec::new());
        for key_number in 0..10_000_u64 {
            let row: [u8; 20] = random.random();
            append_change(&mut changes, Change { position: POSITION, key: &key_number.to_be_bytes(), row: Some(&row) });
        }
        let (disk, mut builder) = (MemoryDisk::default(), DataFileBuilder::default());
        let part = StoredPart { record_index: 1, ordinal: 0, timeline: 1, checksum: 0, changes: changes.into() };
        builder.add_parts(stream, &[part]);
        let part_blocks = builder.write_file(&disk, 1).unwrap().list_blocks(&Arc::new(1)).collect();
        let history = StreamHistory { part_blocks, ..StreamHistory::new(stream) };
        assert!(run_merge_job(&disk, history, POSITION).builder.is_empty());
    }
}
