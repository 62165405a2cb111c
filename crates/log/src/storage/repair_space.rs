//! The disk space for what a replica fetches from its peers. Commits do not wait for a single full disk, so a repair could
//! otherwise take the space that compaction needs.

use livejoin_protocol::replication::Gap;

use super::{Event, Storage};
use crate::consensus::{RecordLog, ReplicatedState};

/// With free space for this many flushes, the size of the largest file does not limit a repair.
const AMPLE_FLUSH_COUNT: u64 = 32;

impl Storage {
    /// Returns whether a fetched part may follow `preceding_bytes` of others into the memtable. The reserve holds the largest
    /// file, so a repair that outran the flushes of a small disk would take the space that it needs itself.
    pub fn has_memtable_capacity(&self, preceding_bytes: usize) -> bool {
        // Only a further journal write may start the flush.
        let is_idle = self.flush.is_none() && self.prepared_flush.is_none() && !self.journal.has_urgent_events();
        self.space.free_bytes >= AMPLE_FLUSH_COUNT * self.config.flush_bytes as u64
            || self.parts.get_memtable_bytes() + preceding_bytes < self.config.flush_bytes
            || (is_idle && (preceding_bytes as u64) < self.config.get_job_bytes())
    }

    /// Returns whether `byte_count` further bytes leave the space that compaction needs.
    pub fn has_space_for_repair(&self, byte_count: usize) -> bool {
        self.space.free_bytes >= self.get_compaction_bytes_min() + 2 * byte_count as u64
    }

    /// Returns whether a data file of `byte_count` bytes leaves the space that the next flush needs.
    pub fn has_space_for_file(&self, byte_count: usize) -> bool {
        self.space.free_bytes >= self.get_flush_reserve_bytes() + byte_count as u64
    }

    /// Returns whether `byte_count` bytes of missing parts, up to one of record `record_index`, may be stored now. No merge
    /// starts while a part below the horizon is missing, so such a part waits only for a compaction that is running.
    pub fn may_store_missing_parts(&self, byte_count: usize, record_index: u64, state: &ReplicatedState) -> bool {
        self.has_space_for_repair(byte_count) || (record_index <= state.horizon.index && !self.is_reclaiming_space())
    }

    /// Frees what the streams of `gap` hold up to its end, and extends it to the first record. Returns whether they held
    /// anything. Requires that all other replicas are complete up to there.
    pub fn discard_streams_of_gap(&mut self, log: &mut RecordLog, gap: Gap) -> bool {
        let streams = self.list_streams(gap).into_iter();
        if streams.filter(|stream| self.blocks.remove_blocks_through(*stream, gap.through_index)).count() == 0 {
            return false;
        }
        self.journal.note_applied_index(log.get_applied_id().index);
        // The gap precedes the removal of the files in the journal.
        self.record_event(log, Event::GapOpened(Gap { after_index: 0, ..gap }));
        self.update_file_list(None);
        true
    }

    /// Frees the segments of interrupted copies and merges. Requires that no copy is in progress.
    pub fn remove_staged_segments(&mut self) {
        let running_id = self.running_snapshot_id.filter(|_| self.compaction.is_some());
        if self.blocks.remove_staged_segments(|id| Some(id) == running_id || self.merges.is_writing_snapshot(id)) {
            self.update_file_list(None);
        }
    }
}
