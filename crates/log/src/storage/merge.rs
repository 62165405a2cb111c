//! Writes the new snapshots of some streams, in steps that each produce one file of bounded size.

use std::collections::VecDeque;

use livejoin_data::{Change, StreamId, append_change};
use livejoin_protocol::record::RecordPoint;

use super::block_index::Examination;
use super::compaction::StreamUsage;
use super::data_file::{BlockContent, ChangeCounts, DataFileBuilder, JobError, SnapshotHeader};
use super::history::StreamHistory;
use super::row_measurement::RowTotals;
use super::row_sizes::RowSizes;
use super::scans::{RowScan, ScanContext, ScanStep};
use crate::FileSystem;

/// Scan steps per job, which gives files of about the size of a flush.
const JOB_STEP_COUNT: usize = 4;

pub struct Merge {
    histories: VecDeque<StreamHistory>,
    current: Option<StreamMerge>,
    context: ScanContext,
    target: MergeTarget,
}

#[derive(Clone, Copy)]
pub struct MergeTarget {
    pub horizon: RecordPoint,
    pub snapshot_id: u64,
    /// The uncompressed size at which a segment ends.
    pub segment_bytes: usize,
}

#[derive(Default)]
pub struct MergeOutput {
    pub builder: DataFileBuilder,
    /// The streams that are done, whether or not they were worth merging.
    pub examinations: Vec<(StreamId, Examination)>,
}

struct StreamMerge {
    stream: StreamId,
    scan: RowScan,
    usage: StreamUsage,
    /// Present during a first pass, which decides whether to write the rows.
    first_pass: Option<RowTotals>,
    /// Of the written rows.
    row_sizes: RowSizes,
    /// Full segments wait here until the end of the step, when the scan's `last_change_position` can be read.
    segments: Vec<Segment>,
    written_segment_count: u32,
}

#[derive(Default)]
struct Segment {
    rows: Vec<u8>,
    counts: ChangeCounts,
}

impl Merge {
    pub fn new(histories: Vec<StreamHistory>, context: ScanContext, target: MergeTarget) -> Self {
        Self { histories: histories.into(), current: None, context, target }
    }

    pub fn is_complete(&self) -> bool {
        self.current.is_none() && self.histories.is_empty()
    }

    /// Returns the stream that the last job has left unfinished.
    pub fn get_current_stream(&self) -> Option<StreamId> {
        self.current.as_ref().map(|merge| merge.stream)
    }

    pub fn run_job(&mut self, file_system: &dyn FileSystem) -> Result<MergeOutput, JobError> {
        let mut output = MergeOutput::default();
        for _ in 0..JOB_STEP_COUNT {
            let mut step = self.context.start_step(file_system);
            while !step.is_exhausted() {
                let mut merge = match self.current.take() {
                    Some(merge) => merge,
                    None => match self.histories.pop_front() {
                        Some(history) => StreamMerge::new(history, self.target.horizon, &step)?,
                        None => return Ok(output),
                    },
                };
                let is_complete = merge.run_step(&mut step, self.target, &mut output)?;
                self.current = (!is_complete).then_some(merge);
            }
        }
        Ok(output)
    }
}

impl StreamMerge {
    fn new(history: StreamHistory, horizon: RecordPoint, step: &ScanStep<'_>) -> Result<Self, JobError> {
        let usage = StreamUsage::measure(&history.snapshot, &history.part_blocks, horizon.index);
        Ok(Self {
            stream: history.stream,
            scan: RowScan::new(history, horizon.version, step)?,
            first_pass: usage.is_compact().then(RowTotals::default),
            row_sizes: RowSizes::default(),
            usage,
            segments: vec![Segment::default()],
            written_segment_count: 0,
        })
    }

    /// Returns whether the stream is done.
    fn run_step(
        &mut self,
        step: &mut ScanStep<'_>,
        target: MergeTarget,
        output: &mut MergeOutput,
    ) -> Result<bool, JobError> {
        if let Some(totals) = &mut self.first_pass {
            totals.add_rows(&mut self.scan, step)?;
            if !self.scan.is_complete() {
                return Ok(false);
            }
            if !totals.has_garbage(&self.scan, self.usage.snapshot_bytes + self.usage.expired_bytes) {
                let change_count_max =
                    self.usage.expired_change_count + count_tolerated_changes(&totals.uncompressed_sizes);
                let examination =
                    Examination { dense_bytes: self.usage.expired_bytes, change_count_max, is_out_of_space: false };
                output.examinations.push((self.stream, examination));
                return Ok(true);
            }
            self.first_pass = None;
            self.scan.restart_rows();
        }
        self.scan
            .visit_rows(step, |row| self.row_sizes.add_row(add_row(&mut self.segments, row, target.segment_bytes)))?;
        self.write_segments(target, &mut output.builder);
        if self.scan.is_complete() {
            let examination = Examination {
                dense_bytes: 0,
                change_count_max: count_tolerated_changes(&self.row_sizes),
                is_out_of_space: false,
            };
            output.examinations.push((self.stream, examination));
        }
        Ok(self.scan.is_complete())
    }

    /// Keeps the last segment open until the scan is complete.
    fn write_segments(&mut self, target: MergeTarget, builder: &mut DataFileBuilder) {
        let last_index = self.segments.len() - 1;
        let closed_count = last_index + usize::from(self.scan.is_complete());
        for (index, Segment { rows, counts }) in self.segments.drain(..closed_count).enumerate() {
            let header = SnapshotHeader {
                id: target.snapshot_id,
                record_index: target.horizon.index,
                version: target.horizon.version,
                last_change_position: self.scan.last_change_position,
                segment_index: self.written_segment_count,
                is_last_segment: index == last_index,
            };
            builder.add_block(self.stream, BlockContent::SnapshotSegment(header), counts, &rows);
            self.written_segment_count += 1;
        }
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
        Merge::new(vec![history], context, target).run_job(disk).ok().unwrap()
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
            let history = StreamHistory { stream, snapshot: Vec::new(), part_blocks, memory_parts: Vec::new() };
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
        let history = StreamHistory { stream, snapshot: Vec::new(), part_blocks, memory_parts: Vec::new() };
        assert!(run_merge_job(&disk, history, POSITION).builder.is_empty());
    }
}
