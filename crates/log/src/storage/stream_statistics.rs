//! The file that keeps the measurements and examinations of the large streams across restarts.
//!
//! Without it a start reads each of them twice, while commits wait for disk space or no other stream is compacted. The values
//! decide only when commits wait and when a merge starts, so the file may be outdated or lost.

use livejoin_data::StreamId;
use serde::{Deserialize, Serialize};

use super::Storage;
use super::block_index::{BlockIndex, Examination};
use super::optional_file::{read_optional_file, write_optional_file};
use super::row_measurement::MeasuredRows;
use crate::disk::JobHandle;
use crate::{FileSystem, Lane, LogError};

const STREAM_STATISTICS_FILE_NAME: &str = "stream-statistics";

#[derive(Serialize, Deserialize)]
struct StreamStatistics {
    stream: StreamId,
    /// The values hold while the stream has this snapshot, and at least `part_bytes`.
    snapshot_index: u64,
    part_bytes: u64,
    examination: Examination,
    measured_rows: MeasuredRows,
}

#[derive(Default)]
pub struct StatisticsFile {
    is_outdated: bool,
    write_job: Option<JobHandle<()>>,
}

impl StatisticsFile {
    /// Copies the stored values that still hold to `index`.
    pub fn restore_statistics(file_system: &dyn FileSystem, index: &mut BlockIndex) -> Result<Self, LogError> {
        let mut file = Self::default();
        for stored in read_optional_file::<Vec<StreamStatistics>>(file_system, STREAM_STATISTICS_FILE_NAME)? {
            if let Some(blocks) = index.streams.get_mut(&stored.stream)
                && blocks.get_snapshot_index() == stored.snapshot_index
                && blocks.part_bytes >= stored.part_bytes
            {
                // The disk may have been enlarged.
                blocks.examination = Examination { is_out_of_space: false, ..stored.examination };
                blocks.measured_rows = stored.measured_rows;
            } else {
                file.is_outdated = true;
            }
        }
        Ok(file)
    }
}

impl Storage {
    /// Must be called when the examination or the measured rows of `stream` have changed.
    pub(super) fn note_statistics_change(&mut self, stream: StreamId) {
        let stored_bytes = self.blocks.streams.get(&stream).map_or(0, |blocks| blocks.get_stored_bytes());
        self.statistics_file.is_outdated |= stored_bytes >= self.config.get_large_stream_bytes_min();
    }

    /// Starts at most one write at a time, so it must be called repeatedly. A write takes time proportional to the number of streams.
    pub(super) fn store_statistics(&mut self) {
        let file = &mut self.statistics_file;
        JobHandle::take_result(&mut file.write_job);
        if !file.is_outdated || file.write_job.is_some() || !self.quarantine.is_directory_writable() {
            return;
        }
        let large_stream_bytes = self.blocks.get_large_stream_bytes(&self.config);
        let large_streams = self.blocks.streams.iter().filter(|(_, it)| it.get_stored_bytes() >= large_stream_bytes);
        let statistics: Vec<_> = large_streams
            .map(|(&stream, blocks)| StreamStatistics {
                stream,
                snapshot_index: blocks.get_snapshot_index(),
                part_bytes: blocks.part_bytes,
                examination: blocks.examination,
                measured_rows: blocks.measured_rows,
            })
            .collect();
        let write_job = self.submit_job(Lane::Maintenance, move |file_system| {
            write_optional_file(file_system, STREAM_STATISTICS_FILE_NAME, &statistics);
        });
        self.statistics_file = StatisticsFile { is_outdated: false, write_job: Some(write_job) };
    }
}
