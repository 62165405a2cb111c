//! The requests that read stored data, and the fetch of single parts. Each request is cut into steps of about
//! `LogConfig::get_job_bytes`, however large its streams are.

use std::collections::VecDeque;
use std::time::Instant;

use bytes::Bytes;
use livejoin_protocol::Message;
use livejoin_protocol::reader::ReaderResponse;
use livejoin_protocol::record::{PART_BYTES_TARGET, Part, PartId};
use livejoin_protocol::replication::ReplicationMessage;

use super::{CopyTask, LoadTask};
use crate::replica::LogReplica;
use crate::storage::{JobError, StreamHistory};
use crate::{FileSystem, Lane};

pub const MESSAGE_BYTES_TARGET: usize = 1 << 20;
/// Bounds the time for which a step occupies the event loop.
pub const STEP_ITEM_COUNT_MAX: usize = 4096;

pub type ReadJob = Box<dyn FnOnce(&dyn FileSystem) -> Result<JobOutput, JobError> + Send>;

pub struct JobOutput {
    pub messages: Vec<Message>,
    /// Runs once the messages are sent, before the task's next step.
    pub continuation: Option<ReadJob>,
}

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
            Self::Load(task) => task.get_stream_count(),
            Self::Fetch(task) => task.ids.len(),
            Self::Copy(_) => 0,
        }
    }

    /// Returns the next step, and whether it is the last.
    pub fn plan_step(&mut self, replica: &mut LogReplica, now: Instant) -> (Step, bool) {
        match self {
            Self::Load(task) => task.plan_step(replica, now),
            Self::Fetch(task) => (task.plan_step(replica), task.ids.is_empty()),
            Self::Copy(task) => task.plan_step(replica, now),
        }
    }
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

    fn plan_step(&mut self, replica: &LogReplica) -> Step {
        let (parts, head_index, is_for_peer) =
            (&replica.storage.parts, replica.get_state().head.index, self.is_for_peer);
        let (mut result, mut disk_ids, mut byte_count) = (FetchResult::default(), Vec::new(), 0);
        for _ in 0..STEP_ITEM_COUNT_MAX {
            let Some(id) = self.ids.pop_if(|_| byte_count < MESSAGE_BYTES_TARGET) else { break };
            let changes =
                parts.find_verified_part(id).or_else(|| parts.find_unverified_part(id).filter(|_| is_for_peer));
            let may_be_on_disk = (1..=head_index).contains(&id.record_index) && !parts.is_part_missing(id);
            if changes.is_none() && may_be_on_disk {
                // Its size is unknown. The estimate bounds the blocks of a step, and `FetchJob` bounds its messages.
                byte_count += PART_BYTES_TARGET / 64;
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
        let groups = disk_ids.chunk_by(|left, right| left.stream == right.stream).map(get_history).collect();
        let job = FetchJob { groups, read_parts: VecDeque::new(), is_for_peer, is_last };
        Step::Run { job: job.into_read_job(result), failure }
    }
}

/// Reads the parts of one step from disk, and yields one message per run.
struct FetchJob {
    /// By stream: the ids that have not been found yet, and the sources that have not been read.
    groups: VecDeque<(Vec<PartId>, StreamHistory)>,
    /// The unsent parts of the last source.
    read_parts: VecDeque<Part>,
    is_for_peer: bool,
    /// Whether its ids are the last ones of the request.
    is_last: bool,
}

impl FetchJob {
    /// `result` is the start of the next message.
    fn into_read_job(self, result: FetchResult) -> ReadJob {
        Box::new(move |file_system| self.fill_message(file_system, result))
    }

    fn fill_message(mut self, file_system: &dyn FileSystem, mut result: FetchResult) -> Result<JobOutput, JobError> {
        let mut byte_count: usize = result.parts.iter().map(|part| part.changes.len()).sum();
        while let Some((ids, history)) = self.groups.front_mut() {
            if let Some(part) = self.read_parts.pop_front_if(|_| byte_count < MESSAGE_BYTES_TARGET) {
                byte_count += part.changes.len();
                result.parts.push(part);
            } else if !self.read_parts.is_empty() {
                break;
            } else if let Some(parts) = history.take_next_parts(file_system, ids)? {
                self.read_parts = parts.into();
            } else {
                ids.iter()
                    .for_each(|id| result.add_outcome(*id, None, id.record_index <= history.get_snapshot_index()));
                self.groups.pop_front();
            }
        }
        let is_complete = self.groups.is_empty();
        let messages = vec![result.build_message(self.is_for_peer, self.is_last && is_complete)];
        Ok(JobOutput { messages, continuation: (!is_complete).then(|| self.into_read_job(FetchResult::default())) })
    }
}
