//! Writes the new snapshots of some streams, in steps that each produce one file of bounded size.

use std::collections::VecDeque;

use livejoin_data::{Change, StreamId, append_change};
use livejoin_protocol::record::RecordPoint;

use super::compaction::StreamUsage;
use super::data_file::{BlockContent, ChangeCounts, DataFileBuilder, JobError, SnapshotHeader};
use super::history::StreamHistory;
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
    /// The streams that were not worth merging, with their new `StreamBlocks::dense_bytes`.
    pub dense_streams: Vec<(StreamId, u64)>,
}

struct StreamMerge {
    stream: StreamId,
    scan: RowScan,
    usage: StreamUsage,
    /// The size of the rows so far, during a first pass that decides whether to write them.
    measured_bytes: Option<usize>,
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
            measured_bytes: usage.is_compact().then_some(0),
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
        if let Some(measured_bytes) = &mut self.measured_bytes {
            let mut encoded_row = Vec::new();
            self.scan.visit_rows(step, |row| {
                append_change(&mut encoded_row, row);
                *measured_bytes += encoded_row.drain(..).len();
            })?;
            if !self.scan.is_complete() {
                return Ok(false);
            }
            if *measured_bytes > self.scan.input_bytes / 8 * 7 {
                output.dense_streams.push((self.stream, self.usage.expired_bytes));
                return Ok(true);
            }
            self.measured_bytes = None;
            self.scan.restart_rows();
        }
        self.scan.visit_rows(step, |row| add_row(&mut self.segments, row, target.segment_bytes))?;
        self.write_segments(target, &mut output.builder);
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

fn add_row(segments: &mut Vec<Segment>, row: Change<'_>, segment_bytes: usize) {
    if segments.last().is_none_or(|segment| segment.rows.len() >= segment_bytes) {
        segments.push(Segment::default());
    }
    let segment = segments.last_mut().expect("a segment is open");
    append_change(&mut segment.rows, row);
    segment.counts.add_change(row);
}
