//! The requests that read stored data. Each is cut into steps of about `LogConfig::get_job_bytes` stored bytes.
//!
//! A step captures the histories of its streams at one instant, so a concurrent compaction cannot tear them.

use std::time::{Duration, Instant};

use bytes::Bytes;
use livejoin_data::{Change, StreamId, append_change};
use livejoin_progress::{TimelineHistory, Version};
use livejoin_protocol::Message;
use livejoin_protocol::reader::{LoadOutcome, ReaderResponse, SnapshotChunk};
use livejoin_protocol::record::{PART_BYTES_TARGET, Part, PartId};
use livejoin_protocol::replication::{CopyOutcome, Gap, ReplicationMessage};

use crate::replica::Replica;
use crate::storage::{BlockContent, DataFileBuilder, JobError, ScanSummary, StreamHistory, find_part};
use crate::{FileSystem, Lane};

const MESSAGE_BYTES_TARGET: usize = 1 << 20;
/// How long a load waits for a missing part before the reader is sent to another replica.
const MISSING_PART_TIMEOUT: Duration = Duration::from_millis(100);
/// Bounds the time for which a step occupies the event loop.
const STEP_ITEM_COUNT_MAX: usize = 4096;

pub type ReadJob = Box<dyn FnOnce(&dyn FileSystem) -> Result<Vec<Message>, JobError> + Send>;

pub enum Step {
    Wait,
    Send(Message),
    /// If the job fails, the task's failure message is sent in place of its result.
    Run {
        job: ReadJob,
        failure: Message,
    },
}

pub enum ReadTask {
    Load(LoadTask),
    Fetch(FetchTask),
    Copy(CopyTask),
}

impl ReadTask {
    pub fn get_lane(&self) -> Lane {
        if matches!(self, Self::Fetch(_)) { Lane::Fetch } else { Lane::Load }
    }

    pub fn get_item_count(&self) -> usize {
        1 + match self {
            Self::Load(task) => task.streams.len(),
            Self::Fetch(task) => task.ids.len(),
            Self::Copy(_) => 0,
        }
    }

    /// Returns the next step, and whether it is the last.
    pub fn plan_step(&mut self, replica: &Replica, now: Instant) -> (Step, bool) {
        match self {
            Self::Load(task) => task.plan_step(replica, now),
            Self::Fetch(task) => (task.plan_step(replica), task.ids.is_empty()),
            Self::Copy(task) => (task.plan_step(replica), true),
        }
    }
}

pub struct LoadTask {
    request_id: u64,
    /// Taken from the end.
    streams: Vec<StreamId>,
    as_of: Version,
    /// Above `as_of` if the changes up to this version are requested too, and otherwise equal to it.
    through: Version,
    record_index: u64,
    missing_since: Option<Instant>,
}

impl LoadTask {
    pub fn new(
        request_id: u64,
        mut streams: Vec<StreamId>,
        as_of: Version,
        changes_through: Option<u64>,
        record_index: u64,
    ) -> Self {
        streams.reverse();
        let through = Version::new(as_of.timeline, changes_through.unwrap_or(0).max(as_of.position));
        Self { request_id, streams, as_of, through, record_index, missing_since: None }
    }

    fn plan_step(&mut self, replica: &Replica, now: Instant) -> (Step, bool) {
        let Self { request_id, as_of, through, .. } = *self;
        let build_end = move |outcome| Message::from(ReaderResponse::LoadEnded { request_id, outcome });
        if replica.confirmations.is_caught_up() && replica.get_state().head.index < self.record_index {
            return (Step::Wait, false);
        }
        let histories = match self.take_histories(replica, now) {
            Ok(histories) => histories,
            Err(outcome) => return (Step::Send(build_end(outcome)), true),
        };
        let is_last = self.streams.is_empty();
        if histories.is_empty() {
            return (if is_last { Step::Send(build_end(LoadOutcome::Complete)) } else { Step::Wait }, is_last);
        }
        let (timelines, loaded_bytes) = (replica.get_state().timelines.clone(), replica.metrics.loaded_bytes.clone());
        let job: ReadJob = Box::new(move |file_system| {
            let chunks = read_chunks(file_system, &histories, &timelines, as_of)?;
            loaded_bytes.inc_by(chunks.iter().map(|chunk| chunk.rows.len() as u64).sum());
            let groups = group_by_size(chunks, |chunk| chunk.rows.len()).into_iter();
            let mut messages: Vec<_> =
                groups.map(|chunks| ReaderResponse::Snapshots { request_id, chunks }.into()).collect();
            for history in histories.iter().filter(|_| through > as_of) {
                let (stream, parts, mut buffers) = (history.stream, history.read_parts(file_system)?, Vec::new());
                let changes = history.list_visible_changes(&parts, &timelines, through);
                changes
                    .filter(|change| change.position > as_of.position)
                    .for_each(|it| append_to_buffers(&mut buffers, it));
                for changes in buffers.into_iter().map(Bytes::from) {
                    loaded_bytes.inc_by(changes.len() as u64);
                    messages.push(ReaderResponse::SnapshotChanges { request_id, stream, changes }.into());
                }
            }
            messages.extend(is_last.then(|| build_end(LoadOutcome::Complete)));
            Ok(messages)
        });
        (Step::Run { job, failure: build_end(LoadOutcome::Unavailable) }, is_last)
    }

    /// Takes the next streams that have data. Stops early at a stream that misses a part.
    fn take_histories(&mut self, replica: &Replica, now: Instant) -> Result<Vec<StreamHistory>, LoadOutcome> {
        let Replica { config, storage, .. } = replica;
        let state = replica.get_state();
        if !replica.confirmations.is_caught_up() || self.through > state.head.version {
            return Err(LoadOutcome::Unavailable);
        }
        if !state.timelines.is_visible(state.horizon.version, self.as_of) {
            return Err(LoadOutcome::Expired);
        }
        let (mut histories, mut stored_bytes) = (Vec::new(), 0);
        while let Some(&stream) = self.streams.last()
            && stored_bytes < config.get_job_bytes()
            && histories.len() < STEP_ITEM_COUNT_MAX
        {
            let shard = config.topology.get_shard(stream);
            if !config.stores_shard(shard) || storage.parts.get_gaps().iter().any(|gap| gap.shard == shard) {
                return Err(LoadOutcome::Unavailable);
            }
            if storage.parts.has_missing_part(stream, self.through) {
                let is_overdue = *self.missing_since.get_or_insert(now) + MISSING_PART_TIMEOUT <= now;
                return if is_overdue { Err(LoadOutcome::Unavailable) } else { Ok(histories) };
            }
            let history = storage.get_history(stream, 0, state.head.index);
            // A snapshot copied from a peer may be ahead of this server's horizon.
            if let Some(BlockContent::Snapshot { version, .. }) =
                history.snapshot.as_ref().map(|block| block.header.content)
                && !state.timelines.is_visible(version, self.as_of)
            {
                return Err(LoadOutcome::Expired);
            }
            (self.missing_since, _) = (None, self.streams.pop());
            stored_bytes += history.get_stored_bytes();
            histories.extend(Some(history).filter(|history| !history.is_empty()));
        }
        Ok(histories)
    }
}

fn read_chunks(
    file_system: &dyn FileSystem,
    histories: &[StreamHistory],
    timelines: &TimelineHistory,
    as_of: Version,
) -> Result<Vec<SnapshotChunk>, JobError> {
    let mut chunks = Vec::new();
    for history in histories {
        // A stream without rows still reports its last change.
        let (stream, mut buffers) = (history.stream, vec![Vec::new()]);
        let ScanSummary { last_change_position, .. } =
            history.visit_rows(file_system, timelines, as_of, |row| append_to_buffers(&mut buffers, row))?;
        chunks.extend(buffers.into_iter().map(|rows| SnapshotChunk {
            stream,
            last_change_position,
            rows: rows.into(),
        }));
    }
    Ok(chunks)
}

/// Starts a new buffer once the last one holds `PART_BYTES_TARGET`.
fn append_to_buffers(buffers: &mut Vec<Vec<u8>>, change: Change<'_>) {
    if buffers.last().is_none_or(|buffer| buffer.len() >= PART_BYTES_TARGET) {
        buffers.push(Vec::new());
    }
    append_change(buffers.last_mut().expect("a buffer exists"), change);
}

/// Splits `items` into groups of about `MESSAGE_BYTES_TARGET`.
fn group_by_size<T>(items: Vec<T>, get_size_bytes: impl Fn(&T) -> usize) -> Vec<Vec<T>> {
    let (mut groups, mut group_bytes) = (Vec::<Vec<T>>::new(), 0);
    for item in items {
        let item_bytes = get_size_bytes(&item);
        match groups.last_mut().filter(|_| group_bytes < MESSAGE_BYTES_TARGET) {
            Some(group) => group.push(item),
            None => {
                groups.push(vec![item]);
                group_bytes = 0;
            }
        }
        group_bytes += item_bytes;
    }
    groups
}

pub struct FetchTask {
    /// Grouped by stream, so that a step reads each block once. Taken from the end.
    ids: Vec<PartId>,
    /// A peer also gets parts whose record this server has not applied: it verifies them against its own.
    is_for_peer: bool,
}

#[derive(Clone, Default)]
struct FetchResult {
    parts: Vec<Part>,
    unavailable: Vec<PartId>,
    expired: Vec<PartId>,
}

impl FetchResult {
    fn add_outcome(&mut self, id: PartId, changes: Option<&Bytes>, is_expired: bool) {
        let PartId { record_index, stream, .. } = id;
        match changes {
            Some(changes) => self.parts.push(Part { record_index, stream, changes: changes.clone() }),
            None if is_expired => self.expired.push(id),
            None => self.unavailable.push(id),
        }
    }

    fn build_message(self, is_for_peer: bool, is_last: bool) -> Message {
        let Self { parts, unavailable, expired } = self;
        if is_for_peer {
            ReplicationMessage::FetchedParts { parts, expired, is_last }.into()
        } else {
            ReaderResponse::FetchedParts { parts, unavailable, expired }.into()
        }
    }
}

impl FetchTask {
    pub fn new(mut ids: Vec<PartId>, is_for_peer: bool) -> Self {
        ids.sort_unstable_by_key(|id| std::cmp::Reverse((id.stream, id.record_index)));
        Self { ids, is_for_peer }
    }

    fn plan_step(&mut self, replica: &Replica) -> Step {
        let (parts, head_index, is_for_peer) =
            (&replica.storage.parts, replica.get_state().head.index, self.is_for_peer);
        let (mut result, mut disk_ids, mut byte_count) = (FetchResult::default(), Vec::new(), 0);
        for _ in 0..STEP_ITEM_COUNT_MAX {
            let Some(id) = self.ids.pop_if(|_| byte_count < 8 * MESSAGE_BYTES_TARGET) else { break };
            let changes =
                parts.find_verified_part(id).or_else(|| parts.find_unverified_part(id).filter(|_| is_for_peer));
            let may_be_on_disk = (1..=head_index).contains(&id.record_index) && !parts.is_part_missing(id);
            if changes.is_none() && may_be_on_disk {
                // Its size is unknown. An estimate of an eighth of the largest keeps both steps and messages few.
                byte_count += PART_BYTES_TARGET / 8;
                disk_ids.push(id);
            } else {
                byte_count += changes.map_or(0, Bytes::len);
                result.add_outcome(id, changes, false);
            }
        }
        let is_last = self.ids.is_empty();
        if disk_ids.is_empty() {
            return Step::Send(result.build_message(is_for_peer, is_last));
        }
        let unavailable = result.parts.iter().map(Part::compute_id).chain(result.unavailable.iter().copied());
        let unavailable = unavailable.chain(disk_ids.iter().chain(&self.ids).copied()).collect();
        let failure = FetchResult { unavailable, ..FetchResult::default() }.build_message(is_for_peer, true);
        let get_history = |ids: &[PartId]| {
            let (after_index, through_index) = (ids[0].record_index - 1, ids[ids.len() - 1].record_index);
            (ids.to_vec(), replica.storage.get_history(ids[0].stream, after_index, through_index))
        };
        let groups: Vec<_> = disk_ids.chunk_by(|left, right| left.stream == right.stream).map(get_history).collect();
        let job: ReadJob = Box::new(move |file_system| {
            for (ids, history) in groups {
                let snapshot_index = history.snapshot.as_ref().map_or(0, |block| block.header.get_record_range().1);
                let parts = history.read_parts(file_system)?;
                ids.into_iter()
                    .for_each(|id| result.add_outcome(id, find_part(&parts, id), id.record_index <= snapshot_index));
            }
            Ok(vec![result.build_message(is_for_peer, is_last)])
        });
        Step::Run { job, failure }
    }
}

pub struct CopyTask {
    pub request_id: u64,
    pub gap: Gap,
    pub after_stream: Option<StreamId>,
}

impl CopyTask {
    fn plan_step(&self, replica: &Replica) -> Step {
        let Self { request_id, gap, after_stream } = *self;
        let Replica { config, storage, .. } = replica;
        let build_end = move |outcome| Message::from(ReplicationMessage::CopyEnded { request_id, outcome });
        if replica.get_state().head.index < gap.through_index || !storage.parts.can_fill_gap(gap, config) {
            return Step::Send(build_end(CopyOutcome::Unavailable));
        }
        let (mut histories, mut stored_bytes, mut outcome) = (Vec::new(), 0, CopyOutcome::Complete);
        for stream in storage.list_streams(gap.shard).into_iter().filter(|stream| Some(*stream) > after_stream) {
            let history = storage.get_history(stream, gap.after_index, gap.through_index);
            stored_bytes += history.get_stored_bytes();
            histories.extend(Some(history).filter(|history| !history.is_empty()));
            if stored_bytes >= 2 * config.get_job_bytes() {
                outcome = CopyOutcome::Partial { last_stream: stream };
                break;
            }
        }
        if histories.is_empty() {
            return Step::Send(build_end(outcome));
        }
        let job: ReadJob = Box::new(move |file_system| {
            let mut builder = DataFileBuilder::default();
            histories.iter().try_for_each(|history| history.copy_blocks(file_system, &mut builder))?;
            let image = Bytes::from(builder.build_image());
            let fragments = image.chunks(MESSAGE_BYTES_TARGET).map(|fragment| image.slice_ref(fragment));
            let messages = fragments.map(|bytes| ReplicationMessage::CopyFragment { request_id, bytes }.into());
            Ok(messages.chain([build_end(outcome)]).collect())
        });
        Step::Run { job, failure: build_end(CopyOutcome::Unavailable) }
    }
}
