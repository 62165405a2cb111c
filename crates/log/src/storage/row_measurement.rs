//! Measures the rows of a stream at the log's head. Its merge writes those once commits have stopped and the horizon has followed.

use livejoin_data::{StreamId, append_change};
use livejoin_progress::Version;
use serde::{Deserialize, Serialize};

use super::data_file::{JobError, compress_block};
use super::history::StreamHistory;
use super::row_sizes::RowSizes;
use super::scans::{RowScan, ScanContext, ScanStep};
use super::space::measure_free_bytes;
use crate::FileSystem;

/// The scratch files of one step take at most about this multiple of `ScanContext::step_bytes`.
const SCRATCH_BYTES_FACTOR: u64 = 8;

/// Stored sizes at the time of a measurement.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct MeasuredRows {
    pub row_bytes: u64,
    /// Excludes the bytes that later merges have freed.
    pub stream_bytes: u64,
    /// See `RowTotals::has_garbage`.
    pub has_garbage: bool,
    pub sampling_outcome: SamplingOutcome,
    /// Whether this process has measured the sizes.
    #[serde(skip)]
    pub is_since_start: bool,
}

/// The result of the newest sampling since the last `RowMeasurement`.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SamplingOutcome {
    #[default]
    Absent,
    /// The sizes are those of the sampling.
    LittleGarbage,
    /// The sizes are those of the `RowMeasurement`, if there was one.
    Inconclusive,
    /// The sizes are those of an earlier sampling.
    InconclusiveAfterLittleGarbage,
}

impl SamplingOutcome {
    pub fn is_inconclusive(self) -> bool {
        matches!(self, Self::Inconclusive | Self::InconclusiveAfterLittleGarbage)
    }
}

impl MeasuredRows {
    /// Returns the least that a merge is expected to write. A sampling counts the rows as their parts store them, with headers.
    pub fn get_row_bytes_min(&self) -> u64 {
        match self.sampling_outcome {
            SamplingOutcome::Absent | SamplingOutcome::Inconclusive => self.row_bytes,
            SamplingOutcome::LittleGarbage | SamplingOutcome::InconclusiveAfterLittleGarbage => self.row_bytes / 3 * 2,
        }
    }

    pub fn mark_sampling_inconclusive(&mut self) {
        self.sampling_outcome = match self.sampling_outcome {
            SamplingOutcome::Absent | SamplingOutcome::Inconclusive => SamplingOutcome::Inconclusive,
            _ => SamplingOutcome::InconclusiveAfterLittleGarbage,
        };
    }

    /// Keeps the measurement valid after a merge, which changes no row at the head.
    pub fn subtract_freed_bytes(&mut self, freed_bytes: u64) {
        self.stream_bytes = self.stream_bytes.saturating_sub(freed_bytes);
        self.row_bytes = self.row_bytes.min(self.stream_bytes);
    }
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

    /// Returns whether a merge would free an eighth of the input of the complete `scan`, either uncompressed or of its `stored_bytes`.
    pub fn has_garbage(&self, scan: &RowScan, stored_bytes: u64) -> bool {
        let garbage_bytes = (scan.input_bytes as u64).saturating_sub(self.uncompressed_sizes.get_total_bytes());
        // The headers of small parts are no reason for a merge.
        let stored_garbage_bytes = stored_bytes.saturating_sub(self.compressed_bytes).min(garbage_bytes);
        garbage_bytes * 8 >= scan.input_bytes as u64 || stored_garbage_bytes * 8 > stored_bytes
    }
}

pub struct RowMeasurement {
    pub stream: StreamId,
    stream_bytes: u64,
    head: Version,
    context: ScanContext,
    /// Present until the first job starts `scan`.
    history: Option<StreamHistory>,
    scan: Option<RowScan>,
    totals: RowTotals,
}

impl RowMeasurement {
    /// Leaves out the parts in memory, for which the disk has a reserve of its own.
    pub fn new(mut history: StreamHistory, head: Version, context: ScanContext) -> Self {
        history.memory_parts.clear();
        let (stream, stream_bytes) = (history.stream, history.get_stored_bytes());
        Self { stream, stream_bytes, head, context, history: Some(history), scan: None, totals: RowTotals::default() }
    }

    /// Returns `None` if it needs another job. Gives up, and reports no rows, if its scratch files might leave less than `reserved_bytes` free.
    pub fn run_job(
        &mut self,
        file_system: &dyn FileSystem,
        reserved_bytes: u64,
    ) -> Result<Option<MeasuredRows>, JobError> {
        if measure_free_bytes(file_system)? < reserved_bytes + SCRATCH_BYTES_FACTOR * self.context.step_bytes as u64 {
            let stream_bytes = self.stream_bytes;
            return Ok(Some(MeasuredRows { stream_bytes, is_since_start: true, ..MeasuredRows::default() }));
        }
        let mut step = self.context.start_step(file_system);
        if let Some(history) = self.history.take() {
            self.scan = Some(RowScan::new(history, self.head, &step)?);
        }
        let scan = self.scan.as_mut().expect("the scan has started");
        self.totals.add_rows(scan, &mut step)?;
        Ok(scan.is_complete().then(|| MeasuredRows {
            row_bytes: self.totals.compressed_bytes.min(self.stream_bytes),
            stream_bytes: self.stream_bytes,
            has_garbage: self.totals.has_garbage(scan, self.stream_bytes),
            sampling_outcome: SamplingOutcome::Absent,
            is_since_start: true,
        }))
    }
}
