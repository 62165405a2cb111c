//! A replica's durable state: a journal for recent events, and data files that group parts and snapshots by stream.
//!
//! Every change is an `Event` that takes effect in memory at once and is durable later; whoever acknowledges it waits
//! for its sequence. The cost of a commit is proportional to its parts. No event loop iteration touches the disk.

mod block_index;
mod checkpoint;
mod compaction;
mod data_file;
mod duplicate_parts;
mod format_2;
mod format_3;
mod frame;
mod garbage;
mod history;
mod identity;
mod journal;
mod key_index;
mod manifest;
mod merge;
#[cfg(test)]
mod merge_model_tests;
mod merge_queue;
mod parts;
mod quarantine;
mod record_file;
mod repair_space;
mod replay;
mod reserve;
mod row_sizes;
mod scans;
mod scratch;
mod scrubber;
mod space;
mod watermark;

use std::sync::Arc;
use std::time::{Duration, Instant};

use block_index::BlockIndex;
use checkpoint::{Checkpoint, Flush};
use compaction::{Compaction, CompactionOutput, DroppedTables, may_write_manifests};
use data_file::format_data_file_name;
pub use data_file::{Block, DataFile, DataFileBuilder, JobError, StoredPart, is_image_intact, split_parts};
pub use duplicate_parts::remove_duplicate_parts;
pub use frame::encode_value;
pub use history::StreamHistory;
use identity::Identity;
use journal::Journal;
pub use journal::{Event, RetentionProgress, Sequence};
use livejoin_data::StreamId;
use livejoin_protocol::record::{LogId, PartId, REPLICA_COUNT};
use livejoin_protocol::replication::{Gap, VoterProcess, VoterRegistry};
use merge_queue::MergeQueue;
pub use parts::{PartStore, get_first_id_after};
use quarantine::{Quarantine, release_quarantined_files};
pub use replay::{open_for_rebuild, open_storage};
use reserve::{CompactionReserve, estimate_whole_merge_bytes};
pub use scans::{ChangeScan, RowScan, ScanContext, ScanStep};
use scratch::ScratchSpaces;
use scrubber::{Damage, Scrubber};
use space::{DiskSpace, measure_free_bytes};

use crate::consensus::{CleanStop, RecordLog, ReplicatedState, decode_inline_parts};
use crate::disk::JobHandle;
use crate::{Disk, FileSystem, Lane, LogConfig, LogError, LogMetrics};

/// With this many gaps, as after the loss of a whole file, a lost block opens one over its shard instead of its stream.
const GAP_COUNT_MAX: usize = 1024;
/// How long reads may keep the dead files of a full disk.
const DEAD_FILE_TIMEOUT: Duration = Duration::from_secs(1);
const MERGE_RETRY_INTERVAL: Duration = Duration::from_secs(10);

pub struct Storage {
    disk: Box<dyn Disk>,
    config: LogConfig,
    metrics: LogMetrics,
    pub journal: Journal,
    pub parts: PartStore,
    pub quarantine: Quarantine,
    pub identity: Option<Identity>,
    /// The newest in the journal at the start.
    pub clean_stop: Option<CleanStop>,
    pub registry: VoterRegistry,
    /// The processes that those of `registry` have replaced since the start.
    pub predecessors: [VoterProcess; REPLICA_COUNT],
    /// The journal event of the newest change of `registry`.
    registry_sequence: Sequence,
    /// The newest in the journal.
    pub retention_progress: RetentionProgress,
    blocks: BlockIndex,
    next_file_number: u64,
    /// Random for each start, so that no two snapshots of a stream get the same id.
    incarnation: u64,
    scratch_spaces: ScratchSpaces,
    /// The last entry in a record file, including that of a flush in progress.
    flushed_entry_index: u64,
    /// The journal size at which the next flush is due.
    next_flush_bytes: usize,
    /// A flush that waits for the last write to the journal files that it recycles.
    prepared_flush: Option<(Sequence, Flush)>,
    flush: Option<JobHandle<Result<DataFile, LogError>>>,
    /// Present while `is_flush_behind` holds.
    flush_behind_since: Option<Instant>,
    compaction: Option<JobHandle<Result<CompactionOutput, JobError>>>,
    /// The id of the snapshots that the last job of `compaction` writes, if it belongs to a merge.
    running_snapshot_id: Option<u64>,
    merges: MergeQueue,
    pub dropped_tables: DroppedTables,
    /// When to examine all streams again, because space is low or a merge ran out of it.
    merge_retry_at: Option<Instant>,
    space: DiskSpace,
    reserve: CompactionReserve,
    /// Whether `blocks` has changed since `reserve` was measured.
    is_reserve_outdated: bool,
    /// Whether a compaction has not fitted. Commits then no longer wait for the space of a whole stream, which may never come.
    has_exceeded_disk: bool,
    /// The head when the memtable was first seen with parts after the last flush.
    first_unflushed_index: Option<u64>,
    /// The size of the parts of a flush in progress.
    flushing_bytes: usize,
    /// Files to delete once their removal is durable and no job reads them.
    dead_files: Vec<(Sequence, Arc<u64>)>,
    /// Since when reads have kept all dead files of a full disk.
    dead_files_held_since: Option<Instant>,
    scrubber: Scrubber,
    /// The gaps that lost blocks have opened since repair last asked.
    pub new_damage: Vec<Gap>,
}

/// Applies the events that are the same for a running server and for a replay.
fn apply_event(log: &mut RecordLog, parts: &mut PartStore, config: &LogConfig, event: Event) {
    let head_index = log.get_state().head.index;
    match event {
        Event::Vote(vote) => log.vote = vote,
        Event::Entries { first_index, entries } => {
            for batch in entries.iter().filter_map(|entry| decode_inline_parts(&entry.command)) {
                parts.add_batch(&batch, head_index);
            }
            log.replace_entries(first_index, entries);
        }
        Event::PartBatch(batch) => parts.add_batch(&batch, head_index),
        Event::Snapshot(snapshot) => {
            parts.skip_records(head_index, snapshot.state.head.index, config);
            log.install_snapshot(*snapshot);
        }
        Event::PendingPartsAbandoned => _ = parts.take_pending_parts(u64::MAX - 1),
        Event::Epochs(epochs) => log.restore_epochs(epochs),
        Event::SkippedEntries(range) => _ = log.prepend_entries(range, usize::MAX),
        Event::Parts(list) => list.into_iter().for_each(|(id, changes)| parts.add_part(id, changes, head_index)),
        Event::GapOpened(gap) => {
            parts.open_gap(gap);
            parts.remove_missing_parts_in_gaps(config);
        }
        Event::GapClosed(gap) => parts.close_gap(gap, config),
        Event::ShardGapOpened(gap) => apply_event(log, parts, config, Event::GapOpened(gap.into())),
        Event::ShardGapClosed(gap) => apply_event(log, parts, config, Event::GapClosed(gap.into())),
        Event::Applied(_)
        | Event::FilesChanged { .. }
        | Event::FileEnded
        | Event::Registry(_)
        | Event::Format3Registry(_)
        | Event::RetentionProgress(_)
        | Event::Stopped(_) => {}
    }
}

/// Returns `error`, unless it reports lost data that peers can replace.
fn tolerate_data_loss(error: LogError, config: &LogConfig, metrics: &LogMetrics) -> Result<(), LogError> {
    if !error.is_data_loss() || !config.has_peers() {
        return Err(error);
    }
    tracing::error!(%error, "repairing lost data from the other log servers");
    metrics.corruptions.inc();
    Ok(())
}

impl Storage {
    fn new(
        disk: Box<dyn Disk>,
        config: &LogConfig,
        metrics: &LogMetrics,
        journal: Journal,
        parts: PartStore,
        blocks: BlockIndex,
        next_file_number: u64,
    ) -> Result<Self, LogError> {
        let reserve = CompactionReserve::measure(&blocks, 0);
        let mut space = DiskSpace::default();
        space.free_bytes = measure_free_bytes(disk.get_file_system())?;
        Ok(Self {
            disk,
            config: config.clone(),
            metrics: metrics.clone(),
            journal,
            parts,
            quarantine: Quarantine::Absent,
            identity: None,
            registry: VoterRegistry::default(),
            registry_sequence: 0,
            retention_progress: RetentionProgress::default(),
            clean_stop: None,
            predecessors: Default::default(),
            blocks,
            next_file_number,
            incarnation: 0,
            scratch_spaces: ScratchSpaces::default(),
            flushed_entry_index: 0,
            next_flush_bytes: config.get_first_flush_bytes(),
            prepared_flush: None,
            flush: None,
            flush_behind_since: None,
            compaction: None,
            running_snapshot_id: None,
            merges: MergeQueue::default(),
            dropped_tables: Default::default(),
            merge_retry_at: None,
            space,
            reserve,
            is_reserve_outdated: true,
            has_exceeded_disk: false,
            first_unflushed_index: None,
            flushing_bytes: 0,
            dead_files: Vec::new(),
            dead_files_held_since: None,
            scrubber: Scrubber::default(),
            new_damage: Vec::new(),
        })
    }

    /// Applies `event` and queues it for the journal.
    pub fn record_event(&mut self, log: &mut RecordLog, event: Event) {
        self.journal.append_event(event.clone());
        apply_event(log, &mut self.parts, &self.config, event);
    }

    /// As `record_event`, but the event waits for the write of a later one, or for `Journal::request_write`.
    pub fn record_deferred_event(&mut self, log: &mut RecordLog, event: Event) {
        self.journal.append_deferred_event(event.clone());
        apply_event(log, &mut self.parts, &self.config, event);
    }

    pub fn merge_registry(&mut self, other: VoterRegistry) {
        let registry = self.registry.merge_registry(other);
        for index in (0..REPLICA_COUNT).filter(|index| registry.processes[*index] != self.registry.processes[*index]) {
            self.predecessors[index] = self.registry.processes[index];
        }
        if std::mem::replace(&mut self.registry, registry) != registry {
            self.journal.append_event(Event::Registry(registry));
            self.registry_sequence = self.journal.queued_sequence;
        }
    }

    pub fn get_durable_registry(&self) -> Option<VoterRegistry> {
        (self.registry_sequence <= self.journal.durable_sequence).then_some(self.registry)
    }

    pub fn submit_job<T: Send + 'static>(
        &self,
        lane: Lane,
        job: impl FnOnce(&dyn FileSystem) -> T + Send + 'static,
    ) -> JobHandle<T> {
        JobHandle::submit(&*self.disk, lane, job)
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.parts.get_pending_bytes() + self.parts.get_memtable_bytes() + self.journal.queued_bytes
    }

    pub fn is_full(&self) -> bool {
        self.get_buffered_bytes() >= self.config.buffered_bytes_max
    }

    /// Returns the disk space that compaction must leave free, so that the buffered parts can be flushed.
    fn get_flush_reserve_bytes(&self) -> u64 {
        (self.get_buffered_bytes() + self.flushing_bytes) as u64 + self.config.get_job_bytes()
    }

    /// Returns the disk space that further commits may use.
    pub fn get_available_bytes(&self) -> u64 {
        self.get_signed_available_bytes().try_into().unwrap_or(0)
    }

    /// Like `get_available_bytes`, but negative if the free space is below the reserve.
    pub fn get_signed_available_bytes(&self) -> i128 {
        let unflushed_bytes = (self.get_buffered_bytes() + self.flushing_bytes) as u64;
        let compaction_bytes = self.reserve.total_bytes + self.config.flush_bytes as u64;
        let reserved_bytes = unflushed_bytes + compaction_bytes.max(self.config.get_reserved_disk_bytes());
        i128::from(self.space.free_bytes) - i128::from(reserved_bytes)
    }

    /// Skips the measurement while the free space exceeds any possible reserve.
    fn update_reserve(&mut self, state: &ReplicatedState) {
        if self.space.free_bytes / 2 > self.blocks.get_size_bytes() + self.config.buffered_bytes_max as u64 {
            self.reserve = CompactionReserve::default();
            self.is_reserve_outdated = true;
        } else if std::mem::take(&mut self.is_reserve_outdated) {
            let needs_whole_stream = !may_write_manifests(state) && !self.has_exceeded_disk;
            let whole_stream_bytes = if needs_whole_stream { estimate_whole_merge_bytes(&self.blocks) } else { 0 };
            self.reserve = CompactionReserve::measure(&self.blocks, whole_stream_bytes);
        }
    }

    /// Returns whether `byte_count` bytes of parts fit into the journal and a data file. Some space must remain available,
    /// since only a later record can release them.
    pub fn has_space_for_parts(&self, byte_count: usize) -> bool {
        self.get_available_bytes() >= 2 * byte_count as u64 + self.config.get_job_bytes()
    }

    /// Returns whether a compaction or the removal of a file is in progress, which may increase `get_available_bytes`.
    pub fn is_reclaiming_space(&self) -> bool {
        self.compaction.is_some()
            || self.merges.has_suspended_merge()
            || !self.dead_files.is_empty()
            || !self.space.is_measured()
    }

    /// Returns whether the reads that hold data files must be aborted, since compaction frees no space until they end.
    pub fn must_abort_reads(&self, now: Instant) -> bool {
        self.dead_files_held_since.is_some_and(|time| now >= time + DEAD_FILE_TIMEOUT)
    }

    fn is_space_low(&self) -> bool {
        !self.has_space_for_parts(self.config.flush_bytes / 2)
    }

    /// Returns whether parts arrive faster than they are flushed, so that acknowledgements should wait.
    pub fn is_flush_behind(&self) -> bool {
        self.flush.is_some() && self.parts.get_memtable_bytes() >= 4 * self.config.flush_bytes
    }

    /// Returns whether a leader can take further inline parts. It cannot skip any, as a follower does, so its bound is
    /// twice that of `is_flush_behind`, and the writer usually replaces it before.
    pub fn can_lead_inline_parts(&self) -> bool {
        !self.is_full() && (self.flush.is_none() || self.parts.get_memtable_bytes() < 8 * self.config.flush_bytes)
    }

    /// Returns the longer of the journal's write delay and the time for which the flush has been behind.
    pub fn get_disk_delay(&self, now: Instant) -> Duration {
        self.flush_behind_since.map_or(Duration::ZERO, |time| now - time).max(self.journal.get_write_delay(now))
    }

    /// Returns what is stored of the records `(after_index, through_index]` of `stream`, and possibly of others.
    pub fn get_history(&self, stream: StreamId, after_index: u64, through_index: u64) -> StreamHistory {
        let mut history = StreamHistory::new(stream);
        if let Some(blocks) = self.blocks.streams.get(&stream) {
            if blocks.get_snapshot_index() > after_index {
                history.snapshot_header = blocks.get_snapshot_header();
                history.snapshot.clone_from(&blocks.snapshot);
            }
            let overlapping_blocks = blocks.part_blocks.iter().filter(|block| {
                let (block_after_index, block_through_index) = block.header.get_record_range();
                block_after_index < through_index && after_index < block_through_index
            });
            history.part_blocks.extend(overlapping_blocks.cloned());
        }
        let parts = self.parts.list_unflushed_tables().filter_map(|table| table.get(&stream)).flatten();
        let parts = parts.filter(|part| after_index < part.record_index && part.record_index <= through_index);
        history.memory_parts.extend(parts.cloned());
        history.memory_parts.sort_by_key(|part| part.get_sort_key());
        history
    }

    pub fn create_scan_context(&mut self, state: &ReplicatedState) -> ScanContext {
        let (timelines, step_bytes) = (state.timelines.clone(), self.config.get_job_bytes() as usize);
        let reserved_bytes = self.config.get_reserved_disk_bytes().max(self.get_flush_reserve_bytes());
        ScanContext { timelines, scratch: self.scratch_spaces.create_space(reserved_bytes), step_bytes }
    }

    /// Stops listing `id` as missing if its stream's snapshot covers it. No event is needed: a start repeats this.
    pub fn remove_merged_missing_part(&mut self, id: PartId) {
        if self.blocks.streams.get(&id.stream).is_some_and(|blocks| id.record_index <= blocks.get_snapshot_index()) {
            self.parts.remove_missing_part(id);
        }
    }

    /// Returns the streams of `gap` that have data, in ascending order.
    pub fn list_streams(&self, gap: Gap) -> Vec<StreamId> {
        let streams =
            self.blocks.streams.keys().chain(self.parts.list_unflushed_tables().flat_map(|table| table.keys()));
        let mut streams: Vec<_> =
            streams.copied().filter(|stream| gap.contains_stream(*stream, &self.config.topology)).collect();
        streams.sort_unstable();
        streams.dedup();
        streams
    }

    pub fn allocate_file_number(&mut self) -> u64 {
        self.next_file_number += 1;
        self.next_file_number - 1
    }

    pub fn add_data_file(&mut self, file: &DataFile) {
        self.blocks.add_files([file]);
        self.update_file_list(Some(file.number));
    }

    fn update_file_list(&mut self, added: Option<u64>) {
        self.is_reserve_outdated = true;
        let dead_files = self.blocks.take_dead_files();
        self.merges.has_new_dead_file |= !dead_files.is_empty();
        if added.is_some() || !dead_files.is_empty() {
            let removed = dead_files.iter().map(|number| **number).collect();
            self.journal.append_event(Event::FilesChanged { added, removed });
            self.dead_files.extend(dead_files.into_iter().map(|number| (self.journal.queued_sequence, number)));
        }
        let size_bytes = self.blocks.get_size_bytes();
        self.metrics.data_file_bytes.set(size_bytes as i64);
        self.metrics.live_bytes.set((size_bytes - self.blocks.get_dead_bytes()) as i64);
    }

    /// Discards the corrupt block that failed a job, and opens a gap in its place. Returns any other error.
    pub fn handle_job_error(&mut self, log: &mut RecordLog, failure: JobError) -> Result<(), LogError> {
        let Some(block) = failure.block else { return Err(failure.error) };
        tolerate_data_loss(failure.error, &self.config, &self.metrics)?;
        self.discard_block(log, &block);
        Ok(())
    }

    fn discard_block(&mut self, log: &mut RecordLog, block: &Block) {
        let (stream, location) = (block.header.stream, block.get_location());
        self.blocks.files.entry(location.0).and_modify(|usage| usage.is_damaged = true);
        if let Some((after_index, through_index)) = self.blocks.remove_lost_block(stream, location) {
            let shard = self.config.topology.get_shard(stream);
            let stream = Some(stream).filter(|_| self.parts.get_gaps().len() < GAP_COUNT_MAX);
            let gap = Gap { shard, stream, after_index, through_index };
            self.record_event(log, Event::GapOpened(gap));
            self.new_damage.push(gap);
            self.update_file_list(None);
        }
    }

    /// Continues the background verification, and starts the repair of what it finds. A single server cannot repair
    /// a block, so it only reports the damage, and keeps serving the other streams.
    pub fn scrub_files(&mut self, log: &mut RecordLog, is_repair_complete: bool, now: Instant) -> Result<(), LogError> {
        if is_repair_complete {
            self.scrubber.end_initial_delay(now);
        }
        let damage = self.scrubber.poll(&*self.disk, &self.blocks, &self.config, &self.metrics, now);
        let Some(Damage { file_number, error, blocks }) = damage else { return Ok(()) };
        if !error.is_data_loss() {
            return Err(error);
        }
        tracing::error!(%error, "the scrubber has found a damaged file");
        self.metrics.corruptions.inc();
        if blocks.is_empty() {
            // The index in memory still lists the blocks, so a relocation saves those that are intact.
            self.blocks.files.entry(file_number).and_modify(|usage| usage.is_damaged = true);
        } else if self.config.has_peers() {
            blocks.iter().for_each(|block| self.discard_block(log, block));
        }
        Ok(())
    }

    /// Returns the file name and the offset of each live block of `stream`, the snapshot's first.
    pub fn list_block_locations(&self, stream: StreamId) -> Vec<(String, u64)> {
        let StreamHistory { snapshot, part_blocks, .. } = self.get_history(stream, 0, u64::MAX);
        let blocks = snapshot.iter().chain(&part_blocks);
        blocks.map(|block| (format_data_file_name(*block.file_number), block.offset)).collect()
    }

    /// Quarantines the files of a directory that has lost its checkpoint. Requires that the other voters are intact.
    pub fn start_rebuild(&mut self) {
        self.quarantine.start_renaming(&*self.disk);
    }

    /// Releases any quarantined files, and then marks the directory as that of `log_id`. Requires that all data committed
    /// before the start is durable without them.
    pub fn finish_rebuild(&mut self, log_id: LogId) {
        let identity = Identity { layout: self.config.get_layout(), log_id };
        let is_identified = self.identity.replace(identity) == Some(identity);
        if !std::mem::take(&mut self.quarantine).is_rebuilding() && is_identified {
            return;
        }
        let retention_id = (!is_identified || self.config.accepts_data_loss).then_some(self.incarnation);
        self.submit_job(Lane::Maintenance, move |file_system| {
            let result =
                release_quarantined_files(file_system, retention_id).and_then(|()| identity.write_file(file_system));
            if let Err(error) = result {
                tracing::warn!(%error, "cannot mark the data directory as complete; the next start tries again");
            }
        });
    }

    pub fn save_retention_progress(&mut self, progress: RetentionProgress) {
        if progress != self.retention_progress {
            self.journal.append_event(Event::RetentionProgress(progress.clone()));
            self.retention_progress = progress;
        }
    }

    /// Takes the results of completed jobs. Returns whether `start_maintenance` may have been waiting for one of them.
    pub fn finish_jobs(&mut self, log: &mut RecordLog, now: Instant) -> Result<bool, LogError> {
        self.quarantine.finish_renaming()?;
        let has_measured_space = self.space.finish_probe()?;
        let free_bytes = self.journal.finish_write(now, &self.metrics)?;
        self.space.free_bytes = free_bytes.unwrap_or(self.space.free_bytes);
        let may_remove_file = free_bytes.is_some() && !self.dead_files.is_empty() && self.is_space_low();
        if let Some(file) = JobHandle::take_result(&mut self.flush).transpose()? {
            self.metrics.flushed_bytes.inc_by(file.get_size_bytes());
            self.parts.mark_frozen_flushed();
            self.flushing_bytes = 0;
            self.blocks.add_files([&file]);
            self.update_file_list(None);
        }
        if self.merge_retry_at.take_if(|time| *time <= now).is_some() {
            self.merges.candidates.extend(self.blocks.streams.keys());
        } else if self.is_space_low() {
            self.merge_retry_at.get_or_insert(now + MERGE_RETRY_INTERVAL);
        }
        self.flush_behind_since = self.is_flush_behind().then(|| self.flush_behind_since.unwrap_or(now));
        match JobHandle::take_result(&mut self.compaction) {
            Some(Ok(output)) => self.apply_compaction(output, now),
            Some(Err(failure)) => self.handle_job_error(log, failure)?,
            None => return Ok(has_measured_space || may_remove_file),
        }
        Ok(true)
    }

    /// Starts the journal write and the flush that are due.
    pub fn start_writes(&mut self, log: &RecordLog, now: Instant) {
        if !self.quarantine.is_directory_writable() {
            return;
        }
        let durable_sequence = self.journal.durable_sequence;
        if let Some((_, flush)) =
            self.prepared_flush.take_if(|(sequence, _)| *sequence <= durable_sequence && !self.space.is_probing())
        {
            self.flush = Some(self.submit_job(Lane::Maintenance, |file_system| flush.run(file_system)));
        }
        // A checkpoint repeats the pending parts, so they do not count toward the next one.
        let journal_bytes = self.journal.written_bytes.saturating_sub(self.parts.get_pending_bytes());
        let can_flush = self.prepared_flush.is_none()
            && self.flush.is_none()
            && self.space.free_bytes >= self.get_flush_reserve_bytes();
        let mut is_flush_due = journal_bytes >= self.next_flush_bytes;
        let is_space_low = self.is_space_low();
        if is_space_low {
            // A flush removes record files too, so only one of the two may at a time.
            let is_flushing = self.prepared_flush.is_some() || self.flush.is_some();
            self.space.start_probe(&*self.disk, if is_flushing { 0 } else { log.get_base_id().index }, now);
        }
        // Only flushed parts can be merged or leave memory, and no commit may come to cause the write that starts a flush.
        let is_flush_urgent = self.parts.get_memtable_bytes() >= 4 * self.config.flush_bytes
            || (is_space_low && journal_bytes >= self.config.flush_bytes / 8);
        let state = log.get_state();
        let has_expired_parts = self.parts.get_memtable_bytes() > 0
            && *self.first_unflushed_index.get_or_insert(state.head.index) <= state.horizon.index;
        let is_flush_due_by_size = is_flush_due || is_flush_urgent;
        if (is_flush_urgent || has_expired_parts) && can_flush {
            is_flush_due = true;
            if self.journal.queued_sequence == durable_sequence {
                self.journal.append_event(Event::FilesChanged { added: None, removed: Vec::new() });
            }
        }
        if self.journal.is_write_due() && is_flush_due && can_flush {
            // The horizon makes all replicas flush together, so they must take turns again.
            self.next_flush_bytes =
                if is_flush_due_by_size { self.config.flush_bytes } else { self.config.get_first_flush_bytes() };
            self.first_unflushed_index = None;
            let journal_number = self.journal.start_last_write(&*self.disk, now);
            // The checkpoint omits it, so the flush waits until the new journal file has it.
            if !self.retention_progress.ages.is_empty() {
                self.journal.append_event(Event::RetentionProgress(self.retention_progress.clone()));
            }
            self.prepared_flush = Some((self.journal.queued_sequence, self.prepare_flush(log, journal_number)));
        } else if self.journal.is_write_due() {
            self.journal.start_write(&*self.disk, now);
        }
    }

    /// Writes the queued events of a stopping server. It starts no flush, whose checkpoint would omit `Event::Stopped`.
    pub fn start_final_write(&mut self, now: Instant) {
        if self.journal.is_write_due() {
            self.journal.start_write(&*self.disk, now);
        }
    }

    fn prepare_flush(&mut self, log: &RecordLog, journal_number: u64) -> Flush {
        let data_file_number = self.allocate_file_number();
        let checkpoint = Checkpoint {
            layout: self.config.get_layout(),
            journal_number,
            journal_salt: self.journal.salt,
            log: log.copy_tail(self.config.flush_bytes / 16),
            inventory: self.parts.get_inventory().clone(),
            data_file_numbers: self.blocks.files.keys().copied().chain([data_file_number]).collect(),
            epochs: log.get_state().epochs.clone(),
            registry: self.registry,
            is_converted: false,
        };
        self.flushing_bytes = self.parts.get_memtable_bytes();
        let (memtable, evicted_memtable) = self.parts.freeze_memtable();
        let applied_entries = log.copy_applied_entries(self.flushed_entry_index);
        self.flushed_entry_index = log.get_applied_id().index;
        let trimmed_entry_index = log.get_base_id().index;
        let block_bytes = self.config.get_block_bytes();
        Flush {
            checkpoint,
            data_file_number,
            block_bytes,
            memtable,
            evicted_memtable,
            applied_entries,
            trimmed_entry_index,
        }
    }

    /// Starts the deletions and the compaction that are due. Its cost is proportional to the number of files.
    /// `is_copying` says whether a peer is sending blocks, which may complete a staged snapshot.
    pub fn start_maintenance(&mut self, log: &RecordLog, is_copying: bool, now: Instant) {
        self.scratch_spaces.remove_unused_spaces(&*self.disk);
        if !is_copying {
            self.remove_staged_segments();
        }
        let durable_sequence = self.journal.durable_sequence;
        let is_unused = |(sequence, number): &mut (Sequence, Arc<u64>)| {
            *sequence <= durable_sequence && Arc::strong_count(number) == 1
        };
        for (_, number) in self.dead_files.extract_if(.., is_unused) {
            self.space.mark_changed();
            self.dead_files_held_since = None;
            let file_name = format_data_file_name(*number);
            JobHandle::submit(&*self.disk, Lane::Maintenance, move |file_system| {
                if let Err(error) = file_system.remove_file(&file_name) {
                    tracing::warn!(file_name, %error, "cannot remove a dead file; the next start tries again");
                }
            });
        }
        self.update_reserve(log.get_state());
        let is_held =
            self.get_available_bytes() == 0 && self.dead_files.iter().any(|(_, it)| Arc::strong_count(it) > 1);
        self.dead_files_held_since = is_held.then(|| self.dead_files_held_since.unwrap_or(now));
        if self.compaction.is_none()
            && let Some(compaction) = self.plan_compaction(log.get_state())
        {
            self.start_compaction(compaction);
        }
    }

    fn start_compaction(&mut self, compaction: Compaction) {
        self.running_snapshot_id = match &compaction {
            Compaction::Merge(suspended, _) => Some(suspended.merge.target.snapshot_id),
            Compaction::Clear { .. } | Compaction::Relocate(_) => None,
        };
        let file_number = self.allocate_file_number();
        let reserved_bytes = self.get_flush_reserve_bytes();
        let job = move |file_system: &dyn FileSystem| compaction.run(file_system, file_number, reserved_bytes);
        self.compaction = Some(self.submit_job(Lane::Maintenance, job));
    }
}
