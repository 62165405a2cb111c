//! Fetches from peers what this replica lacks: missing parts by id, and gaps as copies of a shard's blocks.
//!
//! Fetching by id needs no complete replica, so it works when every replica lacks a different part. A request is either
//! answered or its link is replaced, so requests have no timeouts of their own.
//!
//! A copied snapshot replaces the old one only once it is complete. If both do not fit on the disk, the replica frees the
//! old data first and copies all of it, provided that both other replicas have it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use livejoin_cluster::{Environment, LinkId};
use livejoin_data::StreamId;
use livejoin_protocol::record::{Part, PartId};
use livejoin_protocol::replication::{CopyOutcome, Gap, ReplicationMessage};

use crate::disk::JobHandle;
use crate::replica::LogReplica;
use crate::storage::{DataFile, Event, Sequence, get_first_id_after, is_image_intact, remove_duplicate_parts};
use crate::{Lane, LogError};

const FETCHED_ID_COUNT_MAX: usize = 4096;
const CONCURRENT_COPY_COUNT_MAX: usize = 2;
/// A part that has been missing for this many ticks makes the server unready.
const OVERDUE_TICK_COUNT: usize = 20;
/// How long a received file waits for a compaction to make space for it.
const SPACE_WAIT_TICK_COUNT: usize = 20;

#[derive(Default)]
pub struct Repair {
    /// The head's index at the latest ticks, the newest first.
    recent_head_indexes: VecDeque<u64>,
    /// Where the current pass over the missing parts continues.
    next_id: Option<PartId>,
    /// Selects the peer to ask, so that passes and retries alternate between replicas.
    pass_count: usize,
    fetch_links: Vec<LinkId>,
    /// By the shard and the stream of their gap.
    copies: BTreeMap<(u32, Option<StreamId>), ShardCopy>,
    /// The keys of `copies` whose old data has been freed. A second time would only discard what was just copied.
    discarded_keys: BTreeSet<(u32, Option<StreamId>)>,
    request_count: u64,
    /// The journal's end when nothing was first found lacking after the start.
    repaired_sequence: Option<Sequence>,
}

struct ShardCopy {
    gap: Gap,
    /// If `gap` is empty: the link to the peer whose snapshots are copied, until that copy has ended.
    snapshot_link: Option<LinkId>,
    after_stream: Option<StreamId>,
    refusal_count: usize,
    phase: CopyPhase,
}

enum CopyPhase {
    Ready,
    /// Waits for the next tick, and leaves its turn to other shards.
    Refused,
    Receiving {
        request: CopyRequest,
        image: Vec<u8>,
    },
    /// The job is `remove_duplicate_parts`.
    Deduplicating {
        job: Option<JobHandle<Option<Vec<u8>>>>,
        request: CopyRequest,
        outcome: CopyOutcome,
    },
    AwaitingSpace {
        request: CopyRequest,
        image: Vec<u8>,
        outcome: CopyOutcome,
        tick_count: usize,
    },
    /// The job yields `None` if the image is not intact.
    Writing {
        job: Option<JobHandle<Result<Option<DataFile>, LogError>>>,
        request: CopyRequest,
        outcome: CopyOutcome,
    },
}

#[derive(Clone, Copy)]
struct CopyRequest {
    link: LinkId,
    id: u64,
}

fn choose_peer_link(replica: &LogReplica, shard: u32, rotation: usize) -> Option<LinkId> {
    let mut links = replica.config.topology.get_replicas(shard).filter_map(|index| replica.peers.get_live_link(index));
    links.nth((rotation + shard as usize).checked_rem(links.clone().count())?)
}

impl Repair {
    /// Returns whether all data committed before the start is durable here, and nothing has been lacking for long.
    pub fn is_complete(&self, replica: &LogReplica) -> bool {
        let overdue_index = self.recent_head_indexes.back().copied().unwrap_or(0);
        self.repaired_sequence.is_some_and(|sequence| sequence <= replica.storage.journal.durable_sequence)
            && replica.storage.parts.get_gaps().is_empty()
            && replica.storage.parts.is_complete_through(overdue_index)
    }

    pub fn is_copying(&self) -> bool {
        self.copies.values().any(ShardCopy::is_active)
    }

    pub fn handle_tick(&mut self, replica: &LogReplica) {
        self.recent_head_indexes.push_front(replica.get_state().head.index);
        self.recent_head_indexes.truncate(OVERDUE_TICK_COUNT);
        if self.next_id.is_none() && self.fetch_links.is_empty() {
            (self.next_id, self.pass_count) = (Some(get_first_id_after(0)), self.pass_count + 1);
        }
        for copy in self.copies.values_mut() {
            match &mut copy.phase {
                CopyPhase::Refused => copy.phase = CopyPhase::Ready,
                CopyPhase::AwaitingSpace { tick_count, .. } => *tick_count += 1,
                CopyPhase::Ready
                | CopyPhase::Receiving { .. }
                | CopyPhase::Deduplicating { .. }
                | CopyPhase::Writing { .. } => {}
            }
        }
    }

    pub fn poll(&mut self, environment: &mut dyn Environment, replica: &mut LogReplica) -> Result<(), LogError> {
        self.fetch_missing_parts(environment, replica);
        self.finish_copies(environment, replica)?;
        self.discard_replaced_data(replica);
        self.write_images(replica);
        self.start_copies(environment, replica);
        if self.repaired_sequence.is_none()
            && let Some(head_index) = replica.confirmations.get_first_confirmed_head_index()
            && replica.storage.parts.is_complete_through(head_index)
        {
            self.repaired_sequence = Some(replica.storage.journal.queued_sequence);
        }
        Ok(())
    }

    fn fetch_missing_parts(&mut self, environment: &mut dyn Environment, replica: &LogReplica) {
        self.fetch_links.retain(|link| replica.peers.is_link_open(*link));
        if !self.fetch_links.is_empty()
            || replica.storage.is_flush_behind()
            || !replica.storage.has_memtable_capacity(0)
        {
            return;
        }
        let Some(first_id) = self.next_id.take() else { return };
        // The writer's own copy of a part is usually just behind its record, so it gets one tick.
        let due_index = self.recent_head_indexes.get(1).copied().unwrap_or(0);
        let is_due = |id: &PartId| {
            id.record_index <= due_index
                && replica.storage.may_store_missing_parts(0, id.record_index, replica.get_state())
        };
        let mut ids = replica.storage.parts.list_missing_parts(first_id).take_while(is_due);
        let mut requests: BTreeMap<LinkId, Vec<PartId>> = BTreeMap::new();
        for id in ids.by_ref().take(FETCHED_ID_COUNT_MAX) {
            if let Some(link) = choose_peer_link(replica, replica.config.topology.get_shard(id.stream), self.pass_count)
            {
                requests.entry(link).or_default().push(id);
            }
        }
        self.next_id = ids.next();
        for (link, ids) in requests {
            environment.send_message(link, ReplicationMessage::FetchParts { ids }.into());
            self.fetch_links.push(link);
        }
    }

    pub fn handle_parts(
        &mut self,
        replica: &mut LogReplica,
        link: LinkId,
        parts: Vec<Part>,
        expired: Vec<PartId>,
        is_last: bool,
    ) {
        self.fetch_links.retain(|other| *other != link || !is_last);
        let parts = parts.into_iter().map(|part| (part.compute_id(), part.changes));
        let mut parts: Vec<_> = parts.filter(|(id, _)| replica.storage.parts.is_part_missing(*id)).collect();
        let mut byte_count = 0;
        parts.retain(|(id, changes)| {
            let has_capacity = replica.storage.has_memtable_capacity(byte_count);
            byte_count += changes.len();
            has_capacity && replica.storage.may_store_missing_parts(byte_count, id.record_index, replica.get_state())
        });
        if !parts.is_empty() && !replica.storage.is_full() {
            replica.metrics.repaired_parts.inc_by(parts.len() as u64);
            replica.record_event(Event::Parts(parts));
        }
        // The peer has merged these parts into snapshots, so those are copied. No gap is opened, since only a complete
        // replica could fill it, and after the loss of a disk there may be none.
        for id in expired {
            replica.storage.remove_merged_missing_part(id);
            let (parts, shard) = (&replica.storage.parts, replica.config.topology.get_shard(id.stream));
            if parts.is_part_missing(id) && parts.list_shard_gaps().all(|gap| gap.shard != shard) {
                let after_index = parts.get_first_missing_index().map_or(0, |index| index - 1);
                let gap = Gap::for_shard(shard, after_index, after_index);
                self.copies.entry((shard, None)).or_insert(ShardCopy::new(gap, Some(link)));
            }
        }
    }

    fn start_copies(&mut self, environment: &mut dyn Environment, replica: &mut LogReplica) {
        let mut active_count = self.copies.values().filter(|copy| copy.is_active()).count();
        for &gap in replica.storage.parts.get_gaps() {
            self.copies.entry((gap.shard, gap.stream)).or_insert(ShardCopy::new(gap, None));
        }
        if self.copies.is_empty() {
            self.discarded_keys.clear();
        } else if active_count == 0 {
            replica.storage.remove_staged_segments();
        }
        for (&(shard, _), copy) in &mut self.copies {
            if active_count < CONCURRENT_COPY_COUNT_MAX
                && matches!(copy.phase, CopyPhase::Ready)
                && let Some(link) = copy.snapshot_link.or_else(|| choose_peer_link(replica, shard, copy.refusal_count))
            {
                (self.request_count, active_count) = (self.request_count + 1, active_count + 1);
                let (request_id, gap, after_stream) = (self.request_count, copy.gap, copy.after_stream);
                environment.send_message(link, ReplicationMessage::CopyShard { request_id, gap, after_stream }.into());
                copy.phase = CopyPhase::Receiving { request: CopyRequest { link, id: request_id }, image: Vec::new() };
            }
        }
    }

    fn find_receiving_copy(&mut self, id: u64) -> Option<&mut ShardCopy> {
        self.copies
            .values_mut()
            .find(|copy| matches!(copy.phase, CopyPhase::Receiving { request, .. } if request.id == id))
    }

    pub fn handle_fragment(&mut self, request_id: u64, bytes: &[u8]) {
        if let Some(ShardCopy { phase: CopyPhase::Receiving { image, .. }, .. }) = self.find_receiving_copy(request_id)
        {
            image.extend_from_slice(bytes);
        }
    }

    pub fn handle_copy_ended(&mut self, replica: &mut LogReplica, request_id: u64, outcome: CopyOutcome) {
        let Some(copy) = self.find_receiving_copy(request_id) else { return };
        let CopyPhase::Receiving { request, image } = std::mem::replace(&mut copy.phase, CopyPhase::Ready) else {
            return;
        };
        if image.is_empty() {
            return copy.advance_cursor(replica, outcome);
        }
        replica.metrics.copied_bytes.inc_by(image.len() as u64);
        let local_blocks = replica.storage.list_overlapping_blocks(&image);
        copy.phase = if local_blocks.is_empty() {
            CopyPhase::AwaitingSpace { request, image, outcome, tick_count: 0 }
        } else {
            let job = replica
                .storage
                .submit_job(Lane::Load, move |file_system| remove_duplicate_parts(file_system, &image, &local_blocks));
            CopyPhase::Deduplicating { job: Some(job), request, outcome }
        };
    }

    /// Frees the old data of a copy that still lacks space after its wait, and then starts all copies again.
    fn discard_replaced_data(&mut self, replica: &mut LogReplica) {
        let Some((&key, &ShardCopy { gap, .. })) = self.copies.iter().find(|(key, copy)| {
            matches!(&copy.phase, CopyPhase::AwaitingSpace { image, tick_count: SPACE_WAIT_TICK_COUNT.., .. }
                if !replica.storage.has_space_for_repair(image.len()))
                && !self.discarded_keys.contains(key)
        }) else {
            return;
        };
        let complete_index = replica.peers.find_complete_index(&replica.config).min(replica.get_state().head.index);
        if gap.through_index <= complete_index
            && !self.copies.values().any(|copy| matches!(copy.phase, CopyPhase::Writing { .. }))
            && self.discarded_keys.insert(key)
            && replica.storage.discard_streams_of_gap(replica.consensus.get_log_mut(), gap)
        {
            tracing::warn!(?gap, "the disk has no space for a peer's data beside the old; freeing that first");
            self.copies.clear();
        }
    }

    fn write_images(&mut self, replica: &mut LogReplica) {
        for copy in self.copies.values_mut() {
            let CopyPhase::AwaitingSpace { request, image, outcome, tick_count } = &mut copy.phase else { continue };
            let storage = &mut replica.storage;
            if storage.has_space_for_repair(image.len())
                || (*tick_count >= SPACE_WAIT_TICK_COUNT && storage.has_space_for_file(image.len()))
            {
                let (number, image) = (storage.allocate_file_number(), std::mem::take(image));
                let job = storage.submit_job(Lane::Maintenance, move |file_system| {
                    is_image_intact(&image).then(|| DataFile::write_image(file_system, number, &image)).transpose()
                });
                copy.phase = CopyPhase::Writing { job: Some(job), request: *request, outcome: *outcome };
            }
        }
    }

    fn finish_copies(&mut self, environment: &mut dyn Environment, replica: &mut LogReplica) -> Result<(), LogError> {
        // The lost block may be one that the copy has already written, so the copy starts again.
        replica.storage.new_damage.drain(..).for_each(|gap| _ = self.copies.remove(&(gap.shard, gap.stream)));
        for copy in self.copies.values_mut() {
            match &mut copy.phase {
                CopyPhase::Receiving { request, .. } if !replica.peers.is_link_open(request.link) => {
                    copy.phase = CopyPhase::Ready
                }
                CopyPhase::Deduplicating { job, request, outcome } => {
                    let Some(image) = JobHandle::take_result(job) else { continue };
                    let (request, outcome) = (*request, *outcome);
                    match image {
                        None => copy.advance_cursor(replica, CopyOutcome::Unavailable),
                        Some(image) if image.is_empty() => copy.finish_image(environment, replica, request, outcome),
                        Some(image) => copy.phase = CopyPhase::AwaitingSpace { request, image, outcome, tick_count: 0 },
                    }
                }
                CopyPhase::Writing { job, request, outcome } => {
                    let Some(file) = JobHandle::take_result(job).transpose()? else { continue };
                    let outcome = file.as_ref().map_or(CopyOutcome::Unavailable, |_| *outcome);
                    file.iter().for_each(|file| replica.storage.add_data_file(file));
                    let request = *request;
                    copy.finish_image(environment, replica, request, outcome);
                }
                _ => {}
            }
        }
        self.copies.retain(|_, copy| match copy.snapshot_link {
            Some(link) => replica.peers.is_link_open(link) || matches!(copy.phase, CopyPhase::Writing { .. }),
            None => replica.storage.parts.get_gaps().contains(&copy.gap),
        });
        Ok(())
    }
}

impl ShardCopy {
    fn new(gap: Gap, snapshot_link: Option<LinkId>) -> Self {
        Self { gap, snapshot_link, after_stream: None, refusal_count: 0, phase: CopyPhase::Ready }
    }

    fn is_active(&self) -> bool {
        !matches!(self.phase, CopyPhase::Ready | CopyPhase::Refused)
    }

    fn finish_image(
        &mut self,
        environment: &mut dyn Environment,
        replica: &mut LogReplica,
        request: CopyRequest,
        outcome: CopyOutcome,
    ) {
        if outcome == CopyOutcome::Paused {
            environment.send_message(request.link, ReplicationMessage::ContinueCopy { request_id: request.id }.into());
            self.phase = CopyPhase::Receiving { request, image: Vec::new() };
        } else {
            self.advance_cursor(replica, outcome);
        }
    }

    fn advance_cursor(&mut self, replica: &mut LogReplica, outcome: CopyOutcome) {
        self.phase = CopyPhase::Ready;
        match outcome {
            CopyOutcome::Partial { last_stream } => self.after_stream = Some(last_stream),
            _ if self.snapshot_link.is_some() => self.snapshot_link = None,
            CopyOutcome::Complete => _ = replica.record_event(Event::GapClosed(self.gap)),
            CopyOutcome::Unavailable | CopyOutcome::Paused => {
                (self.phase, self.refusal_count) = (CopyPhase::Refused, self.refusal_count + 1)
            }
        }
    }
}
