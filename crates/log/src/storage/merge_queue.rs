//! The streams that await a merge, and the merges between two of their jobs.
//!
//! The merge of a large stream takes long, and busy small streams must not fill the disk meanwhile. So merges take turns,
//! and at most one runs per size class, which bounds their memory.

use std::collections::{BTreeSet, VecDeque};

use livejoin_data::StreamId;

use super::block_index::{BlockIndex, RelocatedBlocks};
use super::merge::Merge;
use crate::LogConfig;

const SIZE_CLASS_FACTOR: u64 = 4;

pub fn get_size_class(stored_bytes: u64, config: &LogConfig) -> u32 {
    (stored_bytes / config.flush_bytes as u64).max(1).ilog(SIZE_CLASS_FACTOR)
}

pub struct SuspendedMerge {
    pub merge: Box<Merge>,
    /// That of its largest stream.
    pub size_class: u32,
}

#[derive(Default)]
pub struct MergeQueue {
    /// The streams with parts in a file that the horizon has passed.
    pub candidates: BTreeSet<StreamId>,
    /// Candidates again once a merge ends.
    deferred_streams: BTreeSet<StreamId>,
    suspended: VecDeque<SuspendedMerge>,
    /// The jobs of suspended merges that precede the next chance of a new one.
    remaining_turn_count: usize,
    /// The number of merges at the last `take_turn_of_new_merge`.
    blocking_merge_count: usize,
    /// Whether a file has died since `abandon_outdated_merges`.
    pub has_new_dead_file: bool,
}

impl MergeQueue {
    pub fn has_suspended_merge(&self) -> bool {
        !self.suspended.is_empty()
    }

    pub fn is_writing_snapshot(&self, snapshot_id: u64) -> bool {
        self.suspended.iter().any(|suspended| suspended.merge.target.snapshot_id == snapshot_id)
    }

    /// Returns whether a new merge may start now. Requires that no job is running.
    pub fn take_turn_of_new_merge(&mut self) -> bool {
        if self.suspended.len() < self.blocking_merge_count {
            self.candidates.append(&mut self.deferred_streams);
        }
        self.blocking_merge_count = self.suspended.len();
        let is_turn = self.remaining_turn_count == 0 || self.suspended.is_empty();
        if is_turn {
            self.remaining_turn_count = self.suspended.len();
        }
        is_turn
    }

    pub fn resume_merge(&mut self) -> Option<SuspendedMerge> {
        self.remaining_turn_count = self.remaining_turn_count.saturating_sub(1);
        self.suspended.pop_front()
    }

    pub fn finish_job(&mut self, continuation: Option<SuspendedMerge>) {
        self.suspended.extend(continuation);
    }

    /// Returns whether `stream` must wait for a suspended merge.
    pub fn defer_conflicting_stream(&mut self, stream: StreamId, size_class: u32) -> bool {
        let has_conflict = self.suspended.iter_mut().any(|suspended| {
            suspended.size_class == size_class || suspended.merge.list_histories().any(|it| it.stream == stream)
        });
        self.deferred_streams.extend(has_conflict.then_some(stream));
        has_conflict
    }

    pub fn relocate_blocks(&mut self, copies: &RelocatedBlocks) {
        self.suspended.iter_mut().for_each(|suspended| suspended.merge.relocate_blocks(copies));
    }

    /// Drops the merges that would keep a dead file. Some of their input was corrupt, or another snapshot has superseded it.
    pub fn abandon_outdated_merges(&mut self, index: &BlockIndex) {
        if !std::mem::take(&mut self.has_new_dead_file) {
            return;
        }
        self.suspended.retain_mut(|SuspendedMerge { merge, .. }| {
            let is_current = merge.list_blocks().all(|block| index.files.contains_key(&block.file_number));
            if !is_current {
                self.candidates.extend(merge.list_histories().map(|history| history.stream));
            }
            is_current
        });
    }
}
