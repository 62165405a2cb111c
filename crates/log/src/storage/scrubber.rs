//! Verifies the checksums of all data files in the background, so that corruption is repaired while the other copies
//! still exist. Otherwise the first read of an idle stream would be the rebuild of a lost disk.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::block_index::BlockIndex;
use super::data_file::{Block, DataFile, format_data_file_name};
use crate::disk::JobHandle;
use crate::{Disk, FileSystem, Lane, LogConfig, LogError, LogMetrics};

/// A step reads about this much, and the next one waits for `STEP_INTERVAL`: 8 MiB/s at most, and less on a slow disk.
const STEP_BYTES_TARGET: u64 = 1 << 20;
const STEP_INTERVAL: Duration = Duration::from_millis(125);
/// The first pass leaves the disk to the repair that follows a start, for this long at most.
const FIRST_PASS_DELAY: Duration = Duration::from_secs(60);

/// The unverified rest of one file.
struct FileCursor {
    /// Keeps the file from being deleted.
    file_number: Arc<u64>,
    /// `None` until the file's list of blocks has been verified.
    blocks: Option<VecDeque<Block>>,
}

/// What one step has found in one file.
pub struct Damage {
    pub file_number: u64,
    pub error: LogError,
    /// Empty if the file's list of blocks is unreadable.
    pub blocks: Vec<Block>,
}

struct CompletedStep {
    cursor: Option<FileCursor>,
    verified_bytes: u64,
    damage: Option<Damage>,
}

#[derive(Default)]
pub struct Scrubber {
    /// The files that this pass has yet to start. Files that are written during a pass belong to the next one.
    remaining_file_numbers: VecDeque<u64>,
    cursor: Option<FileCursor>,
    step: Option<JobHandle<CompletedStep>>,
    next_step_at: Option<Instant>,
    next_pass_at: Option<Instant>,
    has_started_pass: bool,
}

impl Scrubber {
    /// Makes the first pass due. A restart often precedes the replacement of another disk, so it must not wait.
    pub fn end_initial_delay(&mut self, now: Instant) {
        if !self.has_started_pass {
            self.next_pass_at = Some(now);
        }
    }

    /// Takes the result of a completed step, and starts the next one if it is due.
    pub fn poll(
        &mut self,
        disk: &dyn Disk,
        blocks: &BlockIndex,
        config: &LogConfig,
        metrics: &LogMetrics,
        now: Instant,
    ) -> Option<Damage> {
        if let Some(CompletedStep { cursor, verified_bytes, damage }) = JobHandle::take_result(&mut self.step) {
            metrics.scrubbed_bytes.inc_by(verified_bytes);
            self.cursor = cursor;
            self.next_step_at = Some(now + STEP_INTERVAL.mul_f64(verified_bytes as f64 / STEP_BYTES_TARGET as f64));
            return damage;
        }
        if self.step.is_none()
            && self.next_step_at.is_none_or(|time| time <= now)
            && let Some(cursor) = self.cursor.take().or_else(|| self.open_next_file(blocks, config, now))
        {
            self.step = Some(JobHandle::submit(disk, Lane::Maintenance, |file_system| cursor.run_step(file_system)));
        }
        None
    }

    fn open_next_file(&mut self, blocks: &BlockIndex, config: &LogConfig, now: Instant) -> Option<FileCursor> {
        let next_pass_at = self.next_pass_at.get_or_insert(now + FIRST_PASS_DELAY.min(config.scrub_interval));
        if self.remaining_file_numbers.is_empty() && *next_pass_at <= now {
            *next_pass_at = now + config.scrub_interval;
            self.has_started_pass = true;
            self.remaining_file_numbers.extend(blocks.files.keys());
        }
        let mut numbers = std::iter::from_fn(|| self.remaining_file_numbers.pop_front());
        let usage = numbers.find_map(|number| blocks.files.get(&number))?;
        Some(FileCursor { file_number: usage.number.clone(), blocks: None })
    }
}

impl FileCursor {
    fn run_step(mut self, file_system: &dyn FileSystem) -> CompletedStep {
        let file_number = *self.file_number;
        match self.verify_next_blocks(file_system) {
            Ok((verified_bytes, blocks)) => {
                let file_name = format_data_file_name(file_number);
                let error = blocks.first().map(|block| LogError::Corrupt { file_name, offset: block.offset });
                let cursor = Some(self).filter(|cursor| cursor.blocks.as_ref().is_some_and(|rest| !rest.is_empty()));
                CompletedStep {
                    cursor,
                    verified_bytes,
                    damage: error.map(|error| Damage { file_number, error, blocks }),
                }
            }
            Err(error) => {
                let damage = Some(Damage { file_number, error, blocks: Vec::new() });
                CompletedStep { cursor: None, verified_bytes: 0, damage }
            }
        }
    }

    /// Returns the number of bytes that it has read, and the corrupt blocks among them.
    fn verify_next_blocks(&mut self, file_system: &dyn FileSystem) -> Result<(u64, Vec<Block>), LogError> {
        let name = format_data_file_name(*self.file_number);
        let blocks = match &mut self.blocks {
            Some(blocks) => blocks,
            slot => {
                file_system.evict_cached_file(&name).map_err(LogError::wrap_io("read", &name))?;
                let file = DataFile::read(file_system, *self.file_number)?;
                slot.insert(file.list_blocks(&self.file_number).collect())
            }
        };
        let start_offset = blocks.front().map_or(0, |block| block.offset);
        let block_count = blocks.partition_point(|block| block.offset < start_offset + STEP_BYTES_TARGET);
        let mut step_blocks: Vec<Block> = blocks.drain(..block_count).collect();
        let length = step_blocks.iter().map(|block| block.header.stored_bytes).sum();
        let bytes = file_system.read_file(&name, start_offset, length).map_err(LogError::wrap_io("read", &name))?;
        let mut remaining_bytes = bytes.as_slice();
        step_blocks.retain(|block| !block.header.take_intact_bytes(&mut remaining_bytes));
        Ok((length, step_blocks))
    }
}
