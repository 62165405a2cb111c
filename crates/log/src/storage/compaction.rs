//! Chooses and runs the rewrites that bound disk use.
//!
//! A merge replaces a stream's snapshot and its parts below the horizon by a new snapshot. It waits until those parts
//! amount to half of what the stream must keep (its snapshot and its newer parts), so it writes at most three times what
//! it absorbs, rewrites a busy stream about twice per retention period, and never touches an idle stream.
//! A relocation copies the live blocks of the emptiest files once a fifth of all bytes is dead.

use std::collections::BTreeSet;

use livejoin_data::{StreamId, append_change};
use livejoin_progress::TimelineHistory;
use livejoin_protocol::record::RecordPoint;

use super::Storage;
use super::block_index::{FileUsage, StreamBlocks};
use super::data_file::{Block, BlockContent, DataFile, DataFileBuilder, JobError};
use super::history::StreamHistory;
use crate::FileSystem;
use crate::consensus::ReplicatedState;

/// What a block costs in index memory and reads, expressed in stored bytes.
const BLOCK_COST_BYTES: u64 = 1024;
/// Bounds the time for which planning occupies the event loop.
const EXAMINED_STREAM_COUNT_MAX: usize = 512;
const RELOCATED_FILE_COUNT_MAX: usize = 4;

pub enum Compaction {
    Merge { histories: Vec<StreamHistory>, horizon: RecordPoint, timelines: TimelineHistory },
    Relocate { blocks: Vec<Block>, file_numbers: Vec<u64> },
}

pub struct CompactedFile {
    pub file: DataFile,
    /// The files whose live blocks it holds.
    pub replaced_numbers: Vec<u64>,
}

impl Compaction {
    pub fn run(self, file_system: &dyn FileSystem, file_number: u64) -> Result<CompactedFile, JobError> {
        let mut builder = DataFileBuilder::default();
        let mut replaced_numbers = Vec::new();
        match self {
            Self::Merge { histories, horizon: RecordPoint { index: record_index, version, .. }, timelines } => {
                for history in histories {
                    let mut rows = Vec::new();
                    let last_change_position =
                        history.visit_rows(file_system, &timelines, version, |row| append_change(&mut rows, row))?;
                    let content = BlockContent::Snapshot { record_index, version, last_change_position };
                    builder.add_block(history.stream, content, &rows);
                }
            }
            Self::Relocate { blocks, file_numbers } => {
                blocks.iter().try_for_each(|block| builder.copy_block(file_system, block))?;
                replaced_numbers = file_numbers;
            }
        }
        Ok(CompactedFile { file: builder.write_file(file_system, file_number)?, replaced_numbers })
    }
}

/// The streams with parts in a file that the horizon has passed.
pub type MergeCandidates = BTreeSet<StreamId>;

impl Storage {
    /// Merges go first, since they kill blocks that a relocation would copy, unless a third of all bytes is dead.
    pub(super) fn plan_compaction(&mut self, state: &ReplicatedState) -> Option<Compaction> {
        let (dead_bytes, size_bytes) = (self.blocks.get_dead_bytes(), self.blocks.get_size_bytes());
        let is_wasteful = |divisor| dead_bytes > size_bytes / divisor + self.config.get_job_bytes();
        let (is_urgent, is_due) = (is_wasteful(3), is_wasteful(5));
        if !is_urgent && let Some(merge) = self.plan_merge(state) {
            return Some(merge);
        }
        self.plan_relocation(is_urgent || (is_due && !self.can_merge(state)))
    }

    /// Returns whether a stream remains to be examined.
    pub(super) fn can_merge(&self, state: &ReplicatedState) -> bool {
        !self.merge_candidates.is_empty() && self.parts.is_complete_through(state.horizon.index)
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
            if is_merge_due(&self.blocks.streams[&stream], horizon.index) {
                let history = self.get_history(stream, 0, horizon.index);
                input_bytes += history.get_stored_bytes();
                histories.push(history);
            }
            if input_bytes >= self.config.get_job_bytes() {
                break;
            }
        }
        (!histories.is_empty()).then(|| Compaction::Merge { histories, horizon, timelines: state.timelines.clone() })
    }

    /// Plans the relocation of damaged files, and also of the emptiest ones if `should_reclaim_space` holds.
    fn plan_relocation(&self, should_reclaim_space: bool) -> Option<Compaction> {
        let is_sparse = |usage: &FileUsage| usage.live_bytes * 5 < usage.block_bytes * 4;
        let is_eligible = |usage: &FileUsage| usage.is_damaged || (should_reclaim_space && is_sparse(usage));
        let mut files: Vec<_> = self.blocks.files.iter().filter(|(_, usage)| is_eligible(usage)).collect();
        files.sort_by_key(|(_, usage)| (!usage.is_damaged, usage.live_bytes * 1024 / usage.block_bytes));
        let (mut blocks, mut file_numbers, mut input_bytes) = (Vec::new(), Vec::new(), 0);
        for (&number, usage) in files.into_iter().take(RELOCATED_FILE_COUNT_MAX) {
            blocks.extend(self.blocks.list_live_blocks(number).cloned());
            file_numbers.push(number);
            input_bytes += usage.live_bytes;
            if input_bytes >= self.config.get_job_bytes() {
                break;
            }
        }
        (!file_numbers.is_empty()).then_some(Compaction::Relocate { blocks, file_numbers })
    }
}

fn is_merge_due(blocks: &StreamBlocks, horizon_index: u64) -> bool {
    let (mut expired_bytes, mut kept_bytes) = (0, blocks.snapshot.as_ref().map_or(0, |it| it.header.stored_bytes));
    for Block { header, .. } in &blocks.part_blocks {
        if header.get_record_range().1 <= horizon_index {
            expired_bytes += header.stored_bytes + BLOCK_COST_BYTES;
        } else {
            kept_bytes += header.stored_bytes;
        }
    }
    expired_bytes > kept_bytes / 2
}
