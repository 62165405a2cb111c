//! Shows that a large stream has little garbage, so that it needs neither a `RowMeasurement` nor space for a merge.
//!
//! The jobs run beside the compaction, and read only the blocks that were added since the stream's last sampling. So they
//! keep up with a bulk load of any size. The result decides only whether commits wait for disk space.

use std::collections::BTreeMap;

use livejoin_data::StreamId;
use livejoin_progress::{TimelineHistory, Version};

use super::Storage;
use super::data_file::JobError;
use super::history::StreamHistory;
use super::key_sample::KeySample;
use super::row_measurement::{MeasuredRows, SamplingOutcome};
use crate::consensus::{RecordLog, ReplicatedState};
use crate::disk::JobHandle;
use crate::{FileSystem, Lane, LogError};

/// A sampling is inconclusive once the garbage may exceed the stream's size divided by this.
const GARBAGE_DIVISOR: u64 = 16;

#[derive(Default)]
pub struct Sampler {
    /// Only of streams with at least `BlockIndex::get_large_stream_bytes`.
    samples: BTreeMap<StreamId, StreamSample>,
    job: Option<JobHandle<Result<Box<Sampling>, JobError>>>,
}

/// A `KeySample` and the blocks that it covers.
#[derive(Default)]
struct StreamSample {
    keys: KeySample,
    timeline: u32,
    snapshot_index: u64,
    through_index: u64,
    stream_bytes: u64,
}

struct Sampling {
    sample: StreamSample,
    /// Its `part_blocks` are the unread ones, the oldest last.
    history: StreamHistory,
    unread_segment_count: usize,
    timelines: TimelineHistory,
    head: Version,
}

impl Sampling {
    /// Continues `previous` unless a merge, a repair or a fork has changed what it covers.
    fn new(mut history: StreamHistory, previous: Option<StreamSample>, state: &ReplicatedState) -> Self {
        history.memory_parts.clear();
        history.part_blocks.sort_by_key(|block| std::cmp::Reverse(block.header.get_record_range().1));
        let (head, snapshot_index) = (state.head.version, history.get_snapshot_index());
        let through_index = history.part_blocks.first().map_or(0, |block| block.header.get_record_range().1);
        let stream_bytes = history.get_stored_bytes();
        let mut sample = StreamSample {
            keys: KeySample::default(),
            timeline: head.timeline,
            snapshot_index,
            through_index,
            stream_bytes,
        };
        let mut unread_segment_count = history.snapshot.len();
        if let Some(previous) =
            previous.filter(|it| it.timeline == head.timeline && it.snapshot_index == snapshot_index)
        {
            let blocks = &mut history.part_blocks;
            let new_count = blocks.partition_point(|block| block.header.get_record_range().1 > previous.through_index);
            let new_bytes: u64 = blocks[..new_count].iter().map(|block| block.header.stored_bytes).sum();
            if previous.stream_bytes + new_bytes == stream_bytes {
                blocks.truncate(new_count);
                unread_segment_count = 0;
                sample.keys = previous.keys;
            }
        }
        Self { sample, history, unread_segment_count, timelines: state.timelines.clone(), head }
    }

    /// Compression can only shrink the garbage, so its uncompressed size also bounds its share of the stored bytes.
    fn is_inconclusive(&self) -> bool {
        self.sample.keys.get_garbage_bytes_max() > self.sample.stream_bytes / GARBAGE_DIVISOR
    }

    fn is_complete(&self) -> bool {
        self.is_inconclusive() || (self.unread_segment_count == 0 && self.history.part_blocks.is_empty())
    }

    /// Reads about `job_bytes` of uncompressed changes.
    fn run_job(&mut self, file_system: &dyn FileSystem, job_bytes: u64) -> Result<(), JobError> {
        let end_bytes = self.sample.keys.get_input_bytes() + job_bytes;
        while !self.is_complete() && self.sample.keys.get_input_bytes() < end_bytes {
            if self.unread_segment_count > 0 {
                self.unread_segment_count -= 1;
                let rows = self.history.snapshot[self.unread_segment_count].read_content(file_system)?;
                self.sample.keys.add_snapshot_rows(&rows);
            } else if let Some(block) = self.history.part_blocks.pop() {
                for part in block.read_parts(file_system)? {
                    self.sample.keys.add_part(&self.history, &part, &self.timelines, self.head);
                }
            }
        }
        Ok(())
    }
}

impl Storage {
    /// Starts the sampling that the reserve asks for, unless one is running.
    pub(super) fn start_sampling(&mut self, state: &ReplicatedState) {
        let Some(stream) = self.reserve.unsampled_stream.take_if(|_| self.sampler.job.is_none()) else { return };
        let large_stream_bytes = self.blocks.get_large_stream_bytes(&self.config);
        self.sampler.samples.retain(|stream, _| self.blocks.streams[stream].get_stored_bytes() >= large_stream_bytes);
        let previous = self.sampler.samples.remove(&stream);
        self.submit_sampling(Sampling::new(self.get_history(stream, 0, u64::MAX), previous, state).into());
    }

    fn submit_sampling(&mut self, mut sampling: Box<Sampling>) {
        let job_bytes = self.config.flush_bytes as u64;
        let job = move |file_system: &dyn FileSystem| sampling.run_job(file_system, job_bytes).map(|()| sampling);
        self.sampler.job = Some(self.submit_job(Lane::Maintenance, job));
    }

    pub(super) fn finish_sampling_job(&mut self, log: &mut RecordLog) -> Result<(), LogError> {
        match JobHandle::take_result(&mut self.sampler.job) {
            Some(Ok(sampling)) if sampling.is_complete() => self.apply_sampling(*sampling),
            Some(Ok(sampling)) => self.submit_sampling(sampling),
            Some(Err(failure)) => {
                self.is_reserve_outdated = true;
                self.handle_job_error(log, failure)?;
            }
            None => {}
        }
        Ok(())
    }

    fn apply_sampling(&mut self, sampling: Sampling) {
        self.is_reserve_outdated = true;
        let (stream, is_inconclusive) = (sampling.history.stream, sampling.is_inconclusive());
        let StreamSample { snapshot_index, stream_bytes, .. } = sampling.sample;
        let blocks = self.blocks.streams.get_mut(&stream);
        let Some(blocks) = blocks.filter(|blocks| blocks.get_snapshot_index() == snapshot_index) else { return };
        if is_inconclusive {
            blocks.measured_rows.mark_sampling_inconclusive();
        } else {
            blocks.measured_rows = MeasuredRows {
                row_bytes: stream_bytes - sampling.sample.keys.get_garbage_bytes_max(),
                stream_bytes,
                has_garbage: false,
                sampling_outcome: SamplingOutcome::LittleGarbage,
                is_since_start: true,
            };
            self.sampler.samples.insert(stream, sampling.sample);
        }
        self.note_statistics_change(stream);
    }
}
