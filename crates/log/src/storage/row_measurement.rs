//! Measures the rows of a stream at the log's head. Its merge writes those once commits have stopped and the horizon has followed.

use livejoin_data::{StreamId, append_change};
use livejoin_progress::Version;

use super::data_file::JobError;
use super::history::StreamHistory;
use super::scans::{RowScan, ScanContext};
use super::space::measure_free_bytes;
use crate::FileSystem;

/// The scratch files of one step take at most about this multiple of `ScanContext::step_bytes`.
const SCRATCH_BYTES_FACTOR: u64 = 8;

/// Stored sizes at the time of a measurement.
#[derive(Clone, Copy, Default)]
pub struct MeasuredRows {
    pub row_bytes: u64,
    pub stream_bytes: u64,
}

pub struct RowMeasurement {
    pub stream: StreamId,
    stream_bytes: u64,
    head: Version,
    context: ScanContext,
    /// Present until the first job starts `scan`.
    history: Option<StreamHistory>,
    scan: Option<RowScan>,
    uncompressed_row_bytes: usize,
}

impl RowMeasurement {
    /// Leaves out the parts in memory, for which the disk has a reserve of its own.
    pub fn new(mut history: StreamHistory, head: Version, context: ScanContext) -> Self {
        history.memory_parts.clear();
        let (stream, stream_bytes) = (history.stream, history.get_stored_bytes());
        Self { stream, stream_bytes, head, context, history: Some(history), scan: None, uncompressed_row_bytes: 0 }
    }

    /// Returns `None` if it needs another job. Gives up, and reports no rows, if its scratch files might leave less than `reserved_bytes` free.
    pub fn run_job(
        &mut self,
        file_system: &dyn FileSystem,
        reserved_bytes: u64,
    ) -> Result<Option<MeasuredRows>, JobError> {
        if measure_free_bytes(file_system)? < reserved_bytes + SCRATCH_BYTES_FACTOR * self.context.step_bytes as u64 {
            return Ok(Some(MeasuredRows { row_bytes: 0, stream_bytes: self.stream_bytes }));
        }
        let mut step = self.context.start_step(file_system);
        if let Some(history) = self.history.take() {
            self.scan = Some(RowScan::new(history, self.head, &step)?);
        }
        let (scan, mut encoded_row) = (self.scan.as_mut().expect("the scan has started"), Vec::new());
        scan.visit_rows(&mut step, |row| {
            append_change(&mut encoded_row, row);
            self.uncompressed_row_bytes += encoded_row.drain(..).len();
        })?;
        // The rows are assumed to compress as well as the whole stream.
        let row_share = self.uncompressed_row_bytes as f64 / scan.input_bytes.max(1) as f64;
        let row_bytes = (row_share.min(1.0) * self.stream_bytes as f64) as u64;
        Ok(scan.is_complete().then_some(MeasuredRows { row_bytes, stream_bytes: self.stream_bytes }))
    }
}
