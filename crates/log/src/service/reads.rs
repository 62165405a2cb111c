//! Schedules `ReadTask`s, and paces their results by each link's queue.
//!
//! A link has one queue per lane, so fetches never wait for loads. A queue runs one step at a time, starts it only
//! after the previous result is sent, and rotates among its tasks, so a large load does not block a small one.
//! The load queues of all links take turns within the budget of one `Pacer`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Instant;

use livejoin_cluster::{Environment, LinkId};
use livejoin_protocol::Message;
use livejoin_protocol::reader::ReaderResponse;
use livejoin_protocol::replication::CopyOutcome;

use super::pacing::Pacer;
use super::read_tasks::{JobOutput, ReadJob, ReadTask, Step};
use super::read_timeout::{ReadJobHandle, ReadTimeout};
use crate::disk::JobHandle;
use crate::replica::LogReplica;
use crate::{Lane, LogError};

/// Results wait while the link's queue exceeds this.
const LINK_QUEUE_BYTES_TARGET: usize = 2 << 20;
/// Bounds the streams and part ids of one queue. A link that exceeds it is closed.
const QUEUED_ITEM_COUNT_MAX: usize = 4_000_000;
/// The tasks that one queue examines in one poll.
const STEP_COUNT_MAX: usize = 64;
/// A load queue sends messages until they reach this size, and then yields to the other links.
const TURN_BYTES_TARGET: usize = 256 << 10;

/// A request between two of its jobs.
struct QueuedRead {
    /// The rest of the current step, with its failure message.
    continuation: Option<(ReadJob, Message)>,
    /// `None` during the last step.
    task: Option<ReadTask>,
}

impl QueuedRead {
    fn get_item_count(&self) -> usize {
        self.task.as_ref().map_or(1, ReadTask::get_item_count)
    }

    fn is_load(&self, request_id: u64) -> bool {
        match (&self.task, &self.continuation) {
            (Some(ReadTask::Load(load)), _) => load.get_request_id() == request_id,
            (_, Some((_, failure))) => is_end_of_load(failure, request_id),
            _ => false,
        }
    }

    /// Returns the next step, and the task unless that step is the last.
    fn plan_step(self, replica: &mut LogReplica, now: Instant) -> (Step, Option<ReadTask>) {
        if let Some((job, failure)) = self.continuation {
            return (Step::Run { job, failure }, self.task);
        }
        let mut task = self.task.expect("a queued read has work left");
        let (step, is_last) = task.plan_step(replica, now);
        (step, (!is_last).then_some(task))
    }
}

fn is_end_of_load(message: &Message, request_id: u64) -> bool {
    matches!(message, Message::ReaderResponse(ReaderResponse::LoadEnded { request_id: id, .. }) if *id == request_id)
}

#[derive(Default)]
struct ReadQueue {
    tasks: VecDeque<QueuedRead>,
    item_count: usize,
    job: Option<ReadJobHandle>,
    job_submitted_at: Option<Instant>,
    /// While set, a step that needs the disk fails.
    is_disk_unresponsive: bool,
    /// The running job's failure message, and its task unless this is the last step.
    running: Option<(Message, Option<ReadTask>)>,
    /// Whether the output of the running job and the rest of its task are discarded.
    is_job_cancelled: bool,
    results: VecDeque<Message>,
    sent_at: Option<Instant>,
    /// No message is started once `sent_bytes`, which counts the current poll, has reached this.
    turn_bytes: usize,
    sent_bytes: usize,
}

#[derive(Default)]
pub struct Reads {
    queues: BTreeMap<(LinkId, Lane), ReadQueue>,
    /// The links whose readers cannot take more rows.
    paused_links: BTreeSet<LinkId>,
    timeouts: BTreeMap<Lane, ReadTimeout>,
    pacer: Option<Pacer>,
    /// When the results that wait for the pacer can be sent.
    resume_at: Option<Instant>,
}

impl Reads {
    pub fn add_task(&mut self, replica: &mut LogReplica, link: LinkId, task: ReadTask) {
        let queue = self.queues.entry((link, task.get_lane())).or_default();
        queue.push_read(QueuedRead { continuation: None, task: Some(task) });
        if queue.item_count > QUEUED_ITEM_COUNT_MAX {
            replica.reject_link(link, "too many of its reads are queued");
        }
    }

    /// Returns false if the copy has timed out.
    pub fn resume_copy(&mut self, link: LinkId, request_id: u64) -> bool {
        let mut reads = self.queues.get_mut(&(link, Lane::Load)).into_iter().flat_map(|queue| &mut queue.tasks);
        let copy = reads.find_map(|read| match &mut read.task {
            Some(ReadTask::Copy(copy)) if copy.request_id == request_id => Some(copy),
            _ => None,
        });
        copy.map(|copy| copy.resume_copy()).is_some()
    }

    /// Discards the rest of a load. Its running job finishes first, since each queue runs only one at a time.
    pub fn cancel_load(&mut self, link: LinkId, request_id: u64) {
        let Some(queue) = self.queues.get_mut(&(link, Lane::Load)) else { return };
        queue.is_job_cancelled |=
            queue.running.as_ref().is_some_and(|(failure, _)| is_end_of_load(failure, request_id));
        if let Some(index) = queue.tasks.iter().position(|read| read.is_load(request_id)) {
            queue.item_count -= queue.tasks.remove(index).map_or(0, |read| read.get_item_count());
        }
    }

    pub fn set_loads_paused(&mut self, link: LinkId, is_paused: bool) {
        self.paused_links.remove(&link);
        self.paused_links.extend(is_paused.then_some(link));
    }

    pub fn handle_link_closed(&mut self, link: LinkId) {
        self.paused_links.remove(&link);
        self.queues.retain(|(other, _), _| *other != link);
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.resume_at
    }

    /// Fails the jobs of `lane` while its oldest one is overdue. Must follow `ReadQueue::finish_job`.
    fn enforce_timeout(&mut self, lane: Lane, now: Instant) {
        let timeout = self.timeouts.entry(lane).or_default();
        let queues = self.queues.iter_mut().filter(|((_, other), _)| *other == lane);
        let mut queues: Vec<_> = queues.map(|(_, queue)| queue).collect();
        let oldest = queues.iter_mut().filter(|queue| queue.job.is_some()).min_by_key(|queue| queue.job_submitted_at);
        if timeout.poll_expiry(oldest.as_ref().and_then(|queue| queue.job_submitted_at), now) {
            tracing::warn!(?lane, "the disk does not answer a read; readers must use other replicas");
            timeout.start_refusal(oldest.and_then(|queue| queue.job.take()), now);
        }
        for queue in queues {
            queue.is_disk_unresponsive = timeout.is_refusing_reads(now);
            if let Some((failure, _)) = queue.running.take_if(|_| queue.is_disk_unresponsive) {
                queue.job = None;
                queue.results.push_back(failure);
            }
        }
    }

    /// Returns whether a task can make more progress at once.
    pub fn poll(&mut self, environment: &mut dyn Environment, replica: &mut LogReplica) -> Result<bool, LogError> {
        let now = environment.get_time();
        self.queues.values_mut().try_for_each(|queue| queue.finish_job(replica))?;
        if replica.config.has_peers() {
            [Lane::Fetch, Lane::Load].into_iter().for_each(|lane| self.enforce_timeout(lane, now));
        }
        let pacer = self.pacer.get_or_insert_with(|| Pacer::new(now));
        pacer.update_budget(now, replica.storage.parts.get_newest_pending_index(), replica.get_state().head.index);
        let mut queues: Vec<_> = self.queues.iter_mut().collect();
        queues.sort_by_key(|(_, queue)| queue.sent_at);
        let (mut has_work, mut is_paced) = (false, false);
        for (&(link, lane), queue) in queues {
            if replica.storage.must_abort_reads(now) {
                queue.abort_started_reads();
            }
            if lane == Lane::Load && self.paused_links.contains(&link) {
                continue;
            }
            queue.turn_bytes = match lane {
                Lane::Load if pacer.has_budget() => TURN_BYTES_TARGET,
                Lane::Load => 0,
                _ => usize::MAX,
            };
            has_work |= queue.run_steps(environment, replica, link, lane);
            let sent_bytes = std::mem::take(&mut queue.sent_bytes);
            pacer.consume_budget(if lane == Lane::Load { sent_bytes } else { 0 });
            is_paced |= !queue.results.is_empty() && sent_bytes >= queue.turn_bytes;
        }
        self.resume_at = is_paced.then(|| pacer.get_refill_time());
        self.queues.retain(|_, queue| queue.job.is_some() || !queue.tasks.is_empty() || !queue.results.is_empty());
        Ok(has_work)
    }
}

impl ReadQueue {
    /// Drops `read` if it has no work left.
    fn push_read(&mut self, read: QueuedRead) {
        if read.continuation.is_some() || read.task.is_some() {
            self.item_count += read.get_item_count();
            self.tasks.push_back(read);
        }
    }

    fn finish_job(&mut self, replica: &mut LogReplica) -> Result<(), LogError> {
        let Some(result) = JobHandle::take_result(&mut self.job) else { return Ok(()) };
        let (failure_message, task) = self.running.take().expect("a job has a task");
        match result {
            Ok(_) if self.is_job_cancelled => {}
            Ok(JobOutput { messages, continuation }) => {
                self.results.extend(messages);
                self.push_read(QueuedRead { continuation: continuation.map(|job| (job, failure_message)), task });
            }
            Err(failure) => {
                self.results.push_back(failure_message);
                replica.handle_job_error(failure)?;
            }
        }
        Ok(())
    }

    /// Fails the reads that hold data files between their jobs. Their senders repeat them.
    fn abort_started_reads(&mut self) {
        self.item_count = 0;
        for read in std::mem::take(&mut self.tasks) {
            match read {
                QueuedRead { continuation: Some((_, failure)), .. } => self.results.push_back(failure),
                QueuedRead { task: Some(ReadTask::Copy(copy)), .. } if copy.is_started() => {
                    self.results.push_back(copy.build_end(CopyOutcome::Unavailable));
                }
                read => self.push_read(read),
            }
        }
    }

    fn send_results(&mut self, environment: &mut dyn Environment, link: LinkId) {
        while self.sent_bytes < self.turn_bytes
            && environment.get_queued_bytes(link) < LINK_QUEUE_BYTES_TARGET
            && let Some(message) = self.results.pop_front()
        {
            self.sent_bytes += postcard::serialized_size(&message).expect("a message can be encoded");
            self.sent_at = Some(environment.get_time());
            environment.send_message(link, message);
        }
    }

    /// Returns whether it stopped at `STEP_COUNT_MAX` while making progress.
    fn run_steps(
        &mut self,
        environment: &mut dyn Environment,
        replica: &mut LogReplica,
        link: LinkId,
        lane: Lane,
    ) -> bool {
        let (mut step_count, mut waiting_count) = (0, 0);
        loop {
            self.send_results(environment, link);
            if self.job.is_some() || !self.results.is_empty() || waiting_count >= self.tasks.len() {
                return false;
            }
            if step_count == STEP_COUNT_MAX {
                return waiting_count < step_count;
            }
            step_count += 1;
            let mut read = self.tasks.pop_front().expect("a task has not been examined");
            if let Some(ReadTask::Copy(copy)) = &mut read.task
                && environment.get_queued_bytes(link) > 0
            {
                copy.restart_timeout(environment.get_time());
            }
            self.item_count -= read.get_item_count();
            let (step, mut task) = read.plan_step(replica, environment.get_time());
            match step {
                Step::Wait => waiting_count += 1,
                Step::Send(message) => self.results.push_back(message),
                Step::Run { failure, .. } if self.is_disk_unresponsive => {
                    task = None;
                    self.results.push_back(failure);
                }
                Step::Run { job, failure } => {
                    self.job_submitted_at = Some(environment.get_time());
                    self.job = Some(replica.storage.submit_job(lane, job));
                    self.running = Some((failure, task.take()));
                    self.is_job_cancelled = false;
                }
            }
            self.push_read(QueuedRead { continuation: None, task });
        }
    }
}
