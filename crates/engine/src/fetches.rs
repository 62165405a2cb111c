//! Answers fetches with a whole result, the exact difference from a resume point, or a reset.
//!
//! A resume point is a handle and a version. The engine recomputes the view at the part of that version that survives
//! all rewinds, and honors the resume only if the checksum equals the handle's. So a difference is never applied to
//! other rows than it was computed from, whatever happened to the log, and a subscription is reset after a rewind
//! exactly when it showed a discarded change.
//!
//! Only a bounded number of fetches is in progress, so that a takeover or a reconnect storm finishes its views one after
//! the other, and leaves short queues for the updates and reads of live views.
//!
//! Large results are answered one at a time, with the same bytes for each waiting tenant. Each
//! is encoded one slice per poll while its instance is paused. The others wait for the send window of their link, where the
//! tenants also get the same bytes.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId, MemoryPressure};
use livejoin_data::PartitionId;
use livejoin_dataflow::{DataflowError, Delta, FairQueue, Limits, PlanId, Tenant, ViewId};
use livejoin_progress::{Frontiers, Version};
use livejoin_protocol::view::{EndCause, Fetch, FetchKind, Handle, ResetReason, ResultChange, ViewEvent};
use livejoin_reader::LogReader;
use rustc_hash::FxHashMap;

use crate::encoding::PartialChange;
use crate::fetch_queue::{FetchQueue, pop_turn};
use crate::gateways::{Gateways, LinkView, Subscriber};
use crate::memory::{MEMORY_WAIT_TIMEOUT, create_memory_failure};
use crate::metrics::EngineMetrics;
use crate::past_results::PastResult;
use crate::replica::{Replica, STEP_ROW_COUNT};
use crate::views::end_subscription;

/// The fetches that one poll starts, and those of the long blocked ones that it tries again.
const ADMITTED_COUNT_MAX: usize = 32;
/// Enough to keep the disk busy. A fetch counts only for a while after its start, since its input may be stalled, and a
/// tenant only with a few, since they may be long.
const IN_PROGRESS_COUNT_MAX: usize = 128;
const IN_PROGRESS_DURATION_MAX: Duration = Duration::from_millis(250);
const TENANT_IN_PROGRESS_COUNT_MAX: usize = 16;
/// The past results that the dataflow computes at a time. Each has the operator state of a whole view.
/// A tenant gets half of those that the other tenants leave.
const EVALUATION_COUNT_MAX: usize = ADMITTED_COUNT_MAX;
const LOW_MEMORY_EVALUATION_COUNT_MAX: usize = 4;
/// A blocked fetch is tried after every input while it is in progress or younger than this, and then at this interval.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// The interval grows by this much per blocked fetch, so that retries take a small share of the thread.
const RETRY_INTERVAL_PER_FETCH: Duration = Duration::from_micros(10);
/// A fetch that has waited this long for its resume version asks the log whether that version exists. Until the answer
/// it occupies one of its gateway's fetch slots, and any client can send such a version.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(20);
/// An unanswered request for the log's head is repeated after this time.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(250);
/// A resume version above the head waits this long for a writer, whose gap may show that the log has lost it.
const POSITION_GAP_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct PendingFetch {
    pub request: Fetch,
    pub tenant: Tenant,
    subscriber: Subscriber,
    generation: u64,
    /// The partition whose streams its view reads, if any.
    pub partition: Option<PartitionId>,
    /// Whether it resumes in a partition that another engine has served.
    pub is_takeover: bool,
    pub received_at: Instant,
    /// When the engine began to work on it, which it does only once it has reached the fetch's version.
    started_at: Option<Instant>,
    /// The result at the position that the fetch resumes from.
    pub past_result: Option<Box<(u64, PastResult)>>,
    /// Whether that result is computed again, without the routings that were completed after its position.
    pub avoids_later_routings: bool,
    /// The reset at the resume point, while the handle is compared with the result after a later copy of a table.
    reset_before_copy: Option<ResetReason>,
    /// Whether the past result is computed from the tables that such a copy has replaced, and whether that has ended.
    pub reads_replaced_tables: bool,
    has_read_replaced_tables: bool,
}

impl PendingFetch {
    /// Returns a resume of an open view.
    #[cfg(test)]
    pub fn create_resume(gateways: &mut Gateways, request_id: u64) -> Self {
        let request = Fetch {
            request_id,
            view: livejoin_protocol::view::ViewId(request_id),
            query_fingerprint: 0,
            parameters: Default::default(),
            minimum_version: Version::INITIAL,
            resume: Some((Handle { log_tag: 0, query_tag: 0, checksum: 0 }, Version::INITIAL)),
            tenant: request_id.to_string(),
        };
        let link_view = LinkView { view: Some(ViewId(0)), ..LinkView::default() };
        gateways.get_or_insert_link(LinkId(0)).views.insert(request.view, link_view);
        let mut fetches = Fetches::default();
        fetches.add_fetch(gateways, None, LinkId(0), request, Instant::now());
        fetches.queue.pop_fetches().remove(0)
    }

    fn is_in_progress(&self, now: Instant) -> bool {
        self.started_at.is_some_and(|time| now < time + IN_PROGRESS_DURATION_MAX)
    }

    fn is_evaluating(&self) -> bool {
        matches!(self.past_result.as_deref(), Some((_, PastResult::Pending(evaluation))) if !evaluation.has_result())
    }

    /// Returns `None` if the fetch was cancelled, or its view has ended or does not exist yet.
    pub fn find_view(&self, gateways: &mut Gateways) -> Option<ViewId> {
        gateways.get_view(self.subscriber).filter(|view| view.generation == self.generation)?.view
    }
}

enum Progress<Value> {
    Ready(Value),
    Blocked,
    /// The fetch was cancelled, or its view has ended.
    Ended,
}

/// The queue in which a fetch has just had its turn.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Admission,
    SendWindow,
    LargeResult,
}

/// The answer to a fetch whose result has several slices.
struct SlicedAnswer {
    fetch: PendingFetch,
    plan: PlanId,
    view: ViewId,
    kind: FetchKind,
    /// `None` for a whole result.
    difference: Option<Delta>,
    slice_row_count: usize,
    partial: PartialChange,
    encoded_row_count: usize,
}

/// A confirmed head covers every record committed before it was requested.
#[derive(Default)]
struct HeadConfirmation {
    request: Option<(u64, Instant)>,
    confirmed: Option<(Version, Instant)>,
    /// Whether the next record after `confirmed` may store a `PositionGap`.
    may_precede_gap: bool,
}

impl HeadConfirmation {
    fn get_next_request_time(&self, fetch: &PendingFetch) -> Instant {
        let Some((_, requested_at)) = self.request else { return fetch.received_at + CONFIRMATION_DELAY };
        let is_answered = self.confirmed.is_some_and(|(_, time)| time == requested_at);
        // An answer that covers the fetch has shown that its version exists, so the engine is only behind.
        let is_useful = is_answered && requested_at <= fetch.received_at;
        if is_useful { fetch.received_at + CONFIRMATION_DELAY } else { requested_at + CONFIRMATION_TIMEOUT }
    }
}

#[derive(Default)]
pub(crate) struct Fetches {
    /// The fetches that have not started.
    pub queue: FetchQueue,
    /// The started fetches that are to be tried again. They must not wait behind `queue`.
    retries: FairQueue<PendingFetch>,
    /// Blocked fetches that are tried in every poll, and after `RETRY_INTERVAL`.
    recently_blocked: Vec<PendingFetch>,
    long_blocked: Vec<PendingFetch>,
    /// The resumes whose past result the dataflow is computing.
    evaluating: Vec<PendingFetch>,
    /// When the first fetch since the last retry was blocked.
    blocked_at: Option<Instant>,
    confirmation: HeadConfirmation,
    next_generation: u64,
    limits: Limits,
    sliced_answer: Option<SlicedAnswer>,
    /// The fetches of large results that wait for their turn, each with the work of its answer.
    large_fetches: FairQueue<(PendingFetch, usize)>,
    /// The other fetches that wait for the send window of each link, with the bytes of their result. No queue is empty.
    window_queues: BTreeMap<LinkId, FairQueue<(PendingFetch, usize)>>,
}

/// The parts of the engine that answering a fetch uses.
pub(crate) struct FetchContext<'a> {
    pub environment: &'a mut dyn Environment,
    pub reader: &'a mut LogReader,
    pub replica: &'a mut Replica,
    pub gateways: &'a mut Gateways,
    pub metrics: &'a EngineMetrics,
    pub memory_pressure: MemoryPressure,
}

impl Fetches {
    pub fn new(limits: Limits) -> Self {
        Self { limits, ..Self::default() }
    }

    pub fn add_fetch(
        &mut self,
        gateways: &mut Gateways,
        replica: Option<&mut Replica>,
        link: LinkId,
        mut request: Fetch,
        now: Instant,
    ) {
        let Some(views) = gateways.links.get_mut(&link).map(|link| &mut link.views) else { return };
        self.next_generation += 1;
        let create_view = || LinkView { generation: self.next_generation, ..LinkView::default() };
        let link_view = views.entry(request.view).or_insert_with(create_view);
        link_view.awaited_requests.push(request.request_id);
        let generation = link_view.generation;
        let subscriber = Subscriber { link, view: request.view };
        let tenant = Tenant::from(std::mem::take(&mut request.tenant));
        let partition = replica.as_ref().and_then(|replica| replica.views.find_partition(&request));
        let is_takeover = request.resume.is_some()
            && replica.zip(partition).is_some_and(|(replica, partition)| replica.register_resume(partition, now));
        let fetch = PendingFetch {
            request,
            tenant,
            subscriber,
            generation,
            partition,
            is_takeover,
            received_at: now,
            started_at: None,
            past_result: None,
            avoids_later_routings: false,
            reset_before_copy: None,
            reads_replaced_tables: false,
            has_read_replaced_tables: false,
        };
        self.queue.push_fetch(fetch);
    }

    pub fn get_waiting_count(&self) -> usize {
        self.queue.get_length()
            + self.retries.get_length()
            + self.recently_blocked.len()
            + self.long_blocked.len()
            + self.evaluating.len()
            + self.large_fetches.get_length()
            + self.window_queues.values().map(FairQueue::get_length).sum::<usize>()
    }

    pub fn list_waiting_fetches(&self) -> impl Iterator<Item = &PendingFetch> {
        let answer_queues = self.window_queues.values().chain([&self.large_fetches]);
        let answerable_fetches = answer_queues.flat_map(FairQueue::iter_items).map(|(fetch, _)| fetch);
        let blocked_fetches = self.long_blocked.iter().chain(&self.recently_blocked).chain(self.retries.iter_items());
        blocked_fetches.chain(answerable_fetches).chain(self.queue.iter_fetches())
    }

    pub fn handle_head_confirmed(&mut self, request_id: u64, head: Version, may_precede_gap: bool) {
        if let Some((_, requested_at)) = self.confirmation.request.filter(|(id, _)| *id == request_id) {
            self.confirmation.confirmed = Some((head, requested_at));
            self.confirmation.may_precede_gap = may_precede_gap;
        }
    }

    /// Answers a bounded number of fetches, and returns when to call again.
    pub fn poll(&mut self, context: &mut FetchContext<'_>) -> Option<Instant> {
        let now = context.environment.get_time();
        let mut candidates = Vec::new();
        if self.get_retry_time().is_some_and(|time| time <= now) {
            self.blocked_at = None;
            candidates.append(&mut self.long_blocked);
        }
        self.evaluating.retain(|fetch| fetch.find_view(context.gateways).is_some());
        candidates.extend(self.evaluating.extract_if(.., |fetch| !fetch.is_evaluating()));
        candidates.append(&mut context.replica.past_results.evaluate_results());
        for fetch in candidates {
            match fetch.started_at {
                Some(_) => self.retries.push_back(fetch.tenant.clone(), fetch),
                None => self.queue.push_fetch(fetch),
            }
        }
        let evaluation_count = self.evaluating.len();
        match self.sliced_answer.take() {
            Some(answer) => self.sliced_answer = self.encode_slice(context, answer),
            None => self.start_large_answer(context),
        }
        context.replica.dataflow.set_paused_view(self.sliced_answer.as_ref().map(|answer| answer.view));
        self.serve_window_queues(context);

        let mut start_count = self.count_free_slots(now).min(ADMITTED_COUNT_MAX);
        let mut fetches = std::mem::take(&mut self.recently_blocked);
        let retried_count_max = fetches.len() + ADMITTED_COUNT_MAX;
        while fetches.len() < retried_count_max && !self.retries.is_empty() {
            fetches.append(&mut pop_turn(&mut self.retries));
        }
        let mut admitted = Vec::new();
        self.open_views(context, fetches, &mut admitted);
        while start_count > 0 && self.queue.get_length() > 0 {
            let fetches = self.queue.pop_fetches();
            start_count = start_count.saturating_sub(self.open_views(context, fetches, &mut admitted));
        }
        let has_work = !admitted.is_empty() && context.replica.step(context.reader, context.gateways, STEP_ROW_COUNT);
        for (plan, fetch) in admitted {
            if let Some(blocked) = self.answer_fetch(context, plan, fetch, Stage::Admission) {
                self.block_fetch(blocked, now);
            }
        }
        let FetchContext { reader, replica, gateways, metrics, .. } = context;
        let started_count =
            replica.past_results.start_reads(reader, &replica.application, replica.bases.as_ref(), gateways);
        metrics.log_reads.inc_by(started_count as u64);
        let has_evaluation_work =
            self.evaluating.len() > evaluation_count || self.evaluating.iter().any(|it| !it.is_evaluating());
        // A read that needs nothing from the log is runnable once the reader's events have been applied.
        let has_work = has_work || has_evaluation_work || started_count > 0 || replica.past_results.has_runnable_read();
        let can_start = self.queue.get_length() > 0 && self.count_free_slots(now) > 0;
        let has_large_results = self.sliced_answer.is_some() || !self.large_fetches.is_empty();
        let can_send = self.window_queues.keys().any(|link| !gateways.is_window_full(*link));
        if has_work || has_large_results || can_start || can_send || !self.retries.is_empty() {
            Some(now)
        } else {
            self.get_retry_time()
        }
    }

    /// Returns how many more fetches may be in progress.
    fn count_free_slots(&self, now: Instant) -> usize {
        let mut counts = FxHashMap::<&str, usize>::default();
        for fetch in self.recently_blocked.iter().chain(&self.evaluating).filter(|fetch| fetch.is_in_progress(now)) {
            *counts.entry(&fetch.tenant).or_default() += 1;
        }
        IN_PROGRESS_COUNT_MAX
            .saturating_sub(counts.values().map(|count| TENANT_IN_PROGRESS_COUNT_MAX.min(*count)).sum())
    }

    fn can_start_evaluation(&self, tenant: &Tenant, memory_pressure: MemoryPressure) -> bool {
        let is_memory_low = memory_pressure != MemoryPressure::Normal;
        let count_max = if is_memory_low { LOW_MEMORY_EVALUATION_COUNT_MAX } else { EVALUATION_COUNT_MAX };
        let tenant_count = self.evaluating.iter().filter(|fetch| fetch.tenant == *tenant).count();
        tenant_count < count_max.saturating_sub(self.evaluating.len())
    }

    /// Adds those of `fetches` that have a view to `admitted`, and blocks the others. Returns how many have started.
    fn open_views(
        &mut self,
        context: &mut FetchContext<'_>,
        fetches: Vec<PendingFetch>,
        admitted: &mut Vec<(PlanId, PendingFetch)>,
    ) -> usize {
        let (now, mut started_count) = (context.environment.get_time(), 0);
        for mut fetch in fetches {
            let required_version = self.get_required_version(&fetch, context.replica);
            if fetch.started_at.is_none()
                && context.reader.get_committed_frontier().is_version_complete(required_version)
            {
                fetch.started_at = Some(now);
                started_count += 1;
            }
            match self.open_view(context, &fetch) {
                Progress::Ready(plan) => admitted.push((plan, fetch)),
                Progress::Blocked => self.block_fetch(fetch, now),
                Progress::Ended => {}
            }
        }
        started_count
    }

    /// Answers the large fetch whose turn it is, or starts to.
    fn start_large_answer(&mut self, context: &mut FetchContext<'_>) {
        if let Some(fetch) = pop_fetch(&mut self.large_fetches) {
            self.answer_queued_fetch(context, fetch, Stage::LargeResult);
        }
    }

    /// Answers a bounded number of the fetches whose link's window has room, in rounds of one per link.
    fn serve_window_queues(&mut self, context: &mut FetchContext<'_>) {
        let mut served_count = 0;
        while served_count < ADMITTED_COUNT_MAX {
            let queues = self.window_queues.iter_mut().filter(|(link, _)| !context.gateways.is_window_full(**link));
            let fetches: Vec<_> = queues.filter_map(|(_, queue)| pop_fetch(queue)).collect();
            if fetches.is_empty() {
                return;
            }
            self.window_queues.retain(|_, queue| !queue.is_empty());
            served_count += fetches.len();
            fetches.into_iter().for_each(|fetch| self.answer_queued_fetch(context, fetch, Stage::SendWindow));
        }
    }

    fn answer_queued_fetch(&mut self, context: &mut FetchContext<'_>, fetch: PendingFetch, stage: Stage) {
        let blocked_fetch = match self.open_view(context, &fetch) {
            Progress::Ready(plan) => self.answer_fetch(context, plan, fetch, stage),
            Progress::Blocked => Some(fetch),
            Progress::Ended => None,
        };
        blocked_fetch.into_iter().for_each(|fetch| self.block_fetch(fetch, context.environment.get_time()));
    }

    fn get_retry_time(&self) -> Option<Instant> {
        Some(self.blocked_at? + RETRY_INTERVAL.max(RETRY_INTERVAL_PER_FETCH * self.long_blocked.len() as u32))
    }

    fn block_fetch(&mut self, fetch: PendingFetch, now: Instant) {
        self.blocked_at.get_or_insert(now);
        let is_recent = now < fetch.received_at + RETRY_INTERVAL || fetch.is_in_progress(now);
        if is_recent { &mut self.recently_blocked } else { &mut self.long_blocked }.push(fetch);
    }

    /// Returns the resume point, unless it belongs to another history.
    fn get_known_resume(&self, fetch: &PendingFetch, log_tag: u32) -> Option<(Handle, Version)> {
        let (handle, version) = fetch.request.resume.filter(|(_, version)| *version >= Version::INITIAL)?;
        let is_beyond = |(head, requested_at): (Version, Instant)| {
            let may_be_in_gap = self.confirmation.may_precede_gap && head.timeline == version.timeline;
            let delay = if may_be_in_gap { POSITION_GAP_TIMEOUT } else { Duration::ZERO };
            fetch.received_at + delay < requested_at && head < version
        };
        (handle.log_tag == log_tag && !self.confirmation.confirmed.is_some_and(is_beyond)).then_some((handle, version))
    }

    /// Below a fork, a view's state may be one that no position names any more.
    fn get_required_version(&self, fetch: &PendingFetch, replica: &Replica) -> Version {
        let resume_version = self.get_known_resume(fetch, replica.log_tag).map(|(_, version)| version);
        resume_version.unwrap_or(Version::INITIAL).max(fetch.request.minimum_version).max(replica.newest_fork)
    }

    /// Creates the fetch's view in the dataflow, once the engine has reached its version and loaded its inputs.
    fn open_view(&mut self, context: &mut FetchContext<'_>, fetch: &PendingFetch) -> Progress<PlanId> {
        let FetchContext { environment, reader, replica, gateways, memory_pressure, .. } = context;
        let now = environment.get_time();
        let link_view = gateways.get_view(fetch.subscriber).filter(|view| view.generation == fetch.generation);
        let Some(link_view) = link_view.filter(|view| view.awaited_requests.contains(&fetch.request.request_id)) else {
            return Progress::Ended;
        };
        if !reader.get_committed_frontier().is_version_complete(self.get_required_version(fetch, replica)) {
            if fetch.request.resume.is_some() && self.confirmation.get_next_request_time(fetch) <= now {
                reader.await_next_record(*environment);
                self.confirmation.request = Some((reader.confirm_head(*environment), now));
            }
            return Progress::Blocked;
        }
        let Fetch { query_fingerprint: fingerprint, parameters, .. } = &fetch.request;
        let Some(query) = replica.application.get_query_by_fingerprint(*fingerprint) else {
            end_subscription(gateways, fetch.subscriber, EndCause::QueryChanged);
            return Progress::Ended;
        };
        let plan = PlanId { fingerprint: *fingerprint, partition: query.get_partition(parameters) };
        if link_view.view.is_none() {
            if *memory_pressure == MemoryPressure::Exhausted {
                if fetch.request.resume.is_some() || now < fetch.received_at + MEMORY_WAIT_TIMEOUT {
                    return Progress::Blocked;
                }
                let version = reader.get_committed_frontier().get_complete_version();
                end_subscription(gateways, fetch.subscriber, create_memory_failure(version, "opens no view"));
                return Progress::Ended;
            }
            if !replica.can_load() {
                return Progress::Blocked;
            }
            let inputs = query.get_inputs(plan.partition);
            if inputs.iter().filter(|input| !replica.require_input(reader, **input, now)).count() > 0 {
                return Progress::Blocked;
            }
            // A view that hydrates at an earlier version could fail there, and the gateway would ask again at once.
            let is_behind = |input| {
                let frontier = replica.backlog.get_applied_frontiers(reader).get_frontier(input);
                !frontier.is_version_complete(fetch.request.minimum_version)
            };
            if inputs.into_iter().any(is_behind) {
                return Progress::Blocked;
            }
            let view = match replica.dataflow.create_view(plan, parameters, &fetch.tenant) {
                Err(DataflowError::StaleInput { input }) => {
                    replica.inputs.expedite_reload(input);
                    return Progress::Blocked;
                }
                result => result.expect("the query exists and its inputs are loaded"),
            };
            replica.views.add_subscriber(view, plan, fetch.subscriber);
            link_view.view = Some(view);
        }
        let has_room = gateways.has_room(*environment, fetch.subscriber.link, false);
        if has_room { Progress::Ready(plan) } else { Progress::Blocked }
    }

    /// Returns the fetch if it has to wait.
    fn answer_fetch(
        &mut self,
        context: &mut FetchContext<'_>,
        plan: PlanId,
        mut fetch: PendingFetch,
        stage: Stage,
    ) -> Option<PendingFetch> {
        let may_be_large = stage == Stage::LargeResult;
        let FetchContext { environment, reader, replica, gateways, metrics, memory_pressure } = context;
        let view = fetch.find_view(gateways)?;
        let required_version = self.get_required_version(&fetch, replica);
        let Some(version) = replica.get_view_version(reader, view).filter(|version| *version >= required_version)
        else {
            return Some(fetch);
        };
        let row_count = replica.dataflow.get_empty_delta(view).row_count;
        let result_bytes = replica.dataflow.get_result_bytes(view);
        let mut slice_count = (row_count as usize)
            .div_ceil(self.limits.slice_rows_max)
            .max(result_bytes.div_ceil(self.limits.get_slice_bytes_max()));
        let resume = self.get_known_resume(&fetch, replica.log_tag).map(|(handle, resume_version)| {
            let timelines = &reader.get_log_state().expect("a replica follows a log").timelines;
            let issued_version = replica.application.writer_state.position_gaps.get_surviving_version(resume_version);
            let position = timelines.get_surviving_position(issued_version, version.timeline);
            let can_start_evaluation = self.can_start_evaluation(&fetch.tenant, *memory_pressure);
            Resume { plan, view, version, handle, resume_version, position, can_start_evaluation }
        });
        // Computing an answer consumes `fetch.past_result`, so any answer that may have rows waits for its turns first.
        let is_unchanged = resume.as_ref().is_some_and(|resume| resume.is_unchanged(replica));
        let mut needs_window = stage == Stage::Admission && !is_unchanged;
        if slice_count > 1 && !is_unchanged {
            if !gateways.has_room(*environment, fetch.subscriber.link, true) {
                let encoder = &replica.views.get_query(plan.fingerprint).encoder;
                if encoder.estimate_bytes(row_count as usize, result_bytes) > self.limits.get_slice_bytes_max() {
                    return Some(fetch);
                }
                // Only its row count is large, so it takes turns with the small results instead of waiting for the large ones.
                slice_count = 1;
                needs_window = stage != Stage::SendWindow;
            } else if !may_be_large {
                self.large_fetches.push_back(fetch.tenant.clone(), (fetch, slice_count));
                return None;
            }
        }
        let link = fetch.subscriber.link;
        let is_link_busy = gateways.is_window_full(link) || self.window_queues.contains_key(&link);
        if needs_window && is_link_busy {
            let event_bytes = size_of::<ViewEvent>() + result_bytes;
            self.window_queues.entry(link).or_default().push_back(fetch.tenant.clone(), (fetch, event_bytes));
            return None;
        }
        let (kind, difference) = match (fetch.request.resume, resume) {
            (None, _) => (FetchKind::Initial, None),
            (Some(_), None) => (FetchKind::Reset(ResetReason::UnknownHistory), None),
            (Some(_), Some(_)) if is_unchanged => (FetchKind::Resumed, Some(replica.dataflow.get_empty_delta(view))),
            (Some(_), Some(mut resume)) => match resume.compute_answer(replica, &mut fetch) {
                Ok(answer) => answer,
                Err(MissingResult::Evaluating) => {
                    self.evaluating.push(fetch);
                    return None;
                }
                Err(MissingResult::EvaluationLimit) => return Some(fetch),
                Err(MissingResult::NotRetained) => {
                    metrics.log_resumes.inc();
                    let as_of = Version::new(resume.resume_version.timeline, resume.position);
                    replica.past_results.add_fetch(fetch, plan, &replica.application, as_of);
                    return None;
                }
            },
        };
        let slice_row_count = match &difference {
            Some(difference) => difference.find_slice_length(&self.limits).filter(|_| may_be_large),
            None => (slice_count > 1).then(|| (row_count as usize).div_ceil(slice_count)),
        };
        let Some(slice_row_count) = slice_row_count else {
            let delta = difference.unwrap_or_else(|| replica.dataflow.get_result(view));
            let change = replica.views.get_query(plan.fingerprint).encode_change(&delta);
            send_answer(context, &fetch, view, (version, kind, change));
            return None;
        };
        assert!(may_be_large, "only the answer of an unchanged result bypasses `large_fetches`, and it has no rows");
        replica.dataflow.set_paused_view(Some(view));
        let partial = PartialChange::default();
        self.sliced_answer =
            Some(SlicedAnswer { fetch, plan, view, kind, difference, slice_row_count, partial, encoded_row_count: 0 });
        None
    }

    /// Returns the answer unless it is sent or cancelled.
    fn encode_slice(&self, context: &mut FetchContext<'_>, mut answer: SlicedAnswer) -> Option<SlicedAnswer> {
        let FetchContext { reader, replica, gateways, .. } = context;
        let (view, start) = (answer.fetch.find_view(gateways)?, answer.encoded_row_count);
        answer.encoded_row_count += answer.slice_row_count;
        let indexes = start..answer.encoded_row_count;
        let slice = match &answer.difference {
            Some(difference) => difference.copy_slice(indexes),
            None => replica.dataflow.get_result_slice(view, indexes),
        };
        let length = answer.difference.as_ref().map_or(slice.row_count as usize, Delta::get_longest_list_length);
        let query = replica.views.get_query(answer.plan.fingerprint);
        query.append_slice(&mut answer.partial, &slice);
        if answer.encoded_row_count < length {
            return Some(answer);
        }
        let change = query.finish_change(answer.partial, answer.difference.as_ref().unwrap_or(&slice));
        // The version may have advanced over records that do not affect the plan.
        let version = replica.get_view_version(reader, view).expect("a paused view keeps its result");
        send_answer(context, &answer.fetch, view, (version, answer.kind, change));
        None
    }
}

/// Returns the fetch whose turn it is, and charges its tenant.
fn pop_fetch(queue: &mut FairQueue<(PendingFetch, usize)>) -> Option<PendingFetch> {
    let turn = queue.start_turn()?;
    let (fetch, work) = queue.pop_item(&turn).expect("a turn has an item");
    queue.finish_turn(turn, work);
    Some(fetch)
}

fn send_answer(
    FetchContext { replica, gateways, metrics, .. }: &mut FetchContext<'_>,
    fetch: &PendingFetch,
    view: ViewId,
    (version, kind, change): (Version, FetchKind, ResultChange),
) {
    match kind {
        FetchKind::Initial => metrics.first_results.inc(),
        FetchKind::Resumed => metrics.resumes.inc(),
        FetchKind::Reset(_) => metrics.resets.inc(),
    };
    replica.views.get_query(fetch.request.query_fingerprint).fetch_count += 1;
    replica.views.set_receives_deltas(view, fetch.subscriber, true);
    let lane = replica.dataflow.get_view_lane(view);
    let Fetch { view, request_id, .. } = fetch.request;
    gateways.add_change(fetch.subscriber, ViewEvent::Fetched { view, request_id, lane, version, kind, change });
}

/// A resume point of this log, for a view that is at `version`.
struct Resume {
    plan: PlanId,
    view: ViewId,
    version: Version,
    handle: Handle,
    resume_version: Version,
    /// The newest position of `resume_version` that `version` still contains, or that of a later copy of a table.
    position: u64,
    can_start_evaluation: bool,
}

/// Why the result at a resume point is not known yet.
enum MissingResult {
    Evaluating,
    /// Its evaluation has to wait for the end of another.
    EvaluationLimit,
    /// It has to be read from the log.
    NotRetained,
}

impl Resume {
    fn get_current_handle(&self, replica: &mut Replica) -> Handle {
        let checksum = replica.dataflow.get_checksum(self.view);
        replica.views.get_query(self.plan.fingerprint).encoder.create_handle(checksum)
    }

    /// Returns whether the client has the current result, from a version that has survived. That needs no past result.
    fn is_unchanged(&self, replica: &mut Replica) -> bool {
        self.resume_version == Version::new(self.version.timeline, self.position)
            && self.handle == self.get_current_handle(replica)
    }

    /// A reset has no difference.
    ///
    /// The copy of a table has no history, so the replaced table is read if the engine knows it. Otherwise a difference
    /// is exact from any result with the handle's checksum, and that is often the one at which the copy became complete.
    fn compute_answer(
        &mut self,
        replica: &mut Replica,
        fetch: &mut PendingFetch,
    ) -> Result<(FetchKind, Option<Delta>), MissingResult> {
        let copy_position = replica.application.get_schema().complete_position;
        let spans_copy = self.resume_version.timeline == self.version.timeline
            && (self.position + 1..=self.version.position).contains(&copy_position);
        if !spans_copy {
            return self.compare_past_result(replica, fetch);
        }
        if !fetch.has_read_replaced_tables && self.needs_replaced_tables(replica) {
            fetch.reads_replaced_tables = true;
            fetch.avoids_later_routings = true;
            let past_result = self.compute_past_result(replica, fetch)?;
            fetch.avoids_later_routings = false;
            fetch.has_read_replaced_tables = true;
            if let PastResult::Rows(rows) = past_result
                && rows.checksum == self.handle.checksum
            {
                return Ok(self.compute_difference(replica, &rows));
            }
        }
        fetch.reads_replaced_tables = false;
        if fetch.reset_before_copy.is_none() {
            match self.compare_past_result(replica, fetch)? {
                (FetchKind::Reset(reason), _) => fetch.reset_before_copy = Some(reason),
                answer => return Ok(answer),
            }
            fetch.avoids_later_routings = false;
        }
        self.position = copy_position;
        Ok(match (self.compare_past_result(replica, fetch)?, fetch.reset_before_copy) {
            ((FetchKind::Reset(_), _), Some(reason)) => (FetchKind::Reset(reason), None),
            (answer, _) => answer,
        })
    }

    /// Returns whether the result has changed since a surviving version at which its query read a table that is now replaced.
    fn needs_replaced_tables(&self, replica: &mut Replica) -> bool {
        let current_handle = self.get_current_handle(replica);
        self.position == self.resume_version.position
            && self.handle.query_tag == current_handle.query_tag
            && self.handle != current_handle
            && replica.past_results.find_copy_position(&replica.application, self.plan, self.position).is_some()
    }

    fn compute_difference(&self, replica: &Replica, past_rows: &Delta) -> (FetchKind, Option<Delta>) {
        (FetchKind::Resumed, Some(Delta::between(past_rows, &replica.dataflow.get_result(self.view))))
    }

    fn compare_past_result(
        &self,
        replica: &mut Replica,
        fetch: &mut PendingFetch,
    ) -> Result<(FetchKind, Option<Delta>), MissingResult> {
        let current_handle = self.get_current_handle(replica);
        if self.handle.query_tag != current_handle.query_tag {
            return Ok((FetchKind::Reset(ResetReason::QueryChanged), None));
        }
        let is_rewound = self.position < self.resume_version.position;
        let is_before_copy = self.position < replica.application.get_complete_position(self.plan.fingerprint);
        let is_rewound_before_copy = is_rewound && is_before_copy;
        // Incomplete tables can equal the discarded result by chance, which would not prove that it has survived.
        if is_rewound_before_copy {
            if self.position < replica.application.get_schema().complete_position {
                return Ok((FetchKind::Reset(ResetReason::Rewind), None));
            }
            // Only routings are incomplete, so the past result must come from their tables.
            if !fetch.avoids_later_routings {
                fetch.avoids_later_routings = true;
                fetch.past_result = None;
            }
        }
        let past_version = Version::new(self.version.timeline, self.position);
        let known_checksum = replica.views.get_past_checksum_mut(self.view).filter(|past| past.0 == past_version);
        // `known_checksum` may come from an incomplete routing.
        let is_proven = !is_rewound_before_copy && known_checksum.is_some_and(|past| past.1 == current_handle.checksum);
        if self.handle == current_handle && (self.position == self.resume_version.position || is_proven) {
            return Ok((FetchKind::Resumed, Some(replica.dataflow.get_empty_delta(self.view))));
        }
        // Unless a fork has discarded the client's version, its rows are not this view's: it sent another view's handle
        // or other claims, or a table was copied since.
        let reset = FetchKind::Reset(match (is_rewound, is_before_copy) {
            (true, _) => ResetReason::Rewind,
            (false, true) => ResetReason::QueryChanged,
            (false, false) => ResetReason::Expired,
        });
        // A routing may have lacked rows at the position, or only a column that another query reads.
        let may_lack_routed_rows = is_before_copy && !fetch.avoids_later_routings && self.has_later_routing(replica);
        if known_checksum.is_some_and(|past| past.1 != self.handle.checksum) {
            return Ok((reset, None));
        }
        let past_result = self.compute_past_result(replica, fetch)?;
        if may_lack_routed_rows
            && !matches!(&past_result, PastResult::Rows(rows) if rows.checksum == self.handle.checksum)
        {
            fetch.avoids_later_routings = true;
            return Err(MissingResult::NotRetained);
        }
        let rows = match past_result {
            PastResult::Rows(rows) => rows,
            PastResult::Pending(_) => unreachable!("a pending result is missing"),
            PastResult::Failed => return Ok((reset, None)),
            PastResult::Expired if is_rewound_before_copy => return Ok((reset, None)),
            PastResult::Expired => return Ok((FetchKind::Reset(ResetReason::Expired), None)),
        };
        *replica.views.get_past_checksum_mut(self.view) = Some((past_version, rows.checksum));
        if rows.checksum != self.handle.checksum {
            return Ok((reset, None));
        }
        Ok(self.compute_difference(replica, &rows))
    }

    /// Returns whether the view reads a routing that was completed after `position`.
    fn has_later_routing(&self, replica: &Replica) -> bool {
        let schema = replica.application.get_schema();
        let inputs = replica.views.queries[&self.plan.fingerprint].query.get_inputs(self.plan.partition);
        let mut routings = inputs.into_iter().filter_map(|input| schema.get_routing(input.get_table()));
        routings.any(|routing| routing.complete_position > self.position)
    }

    fn compute_past_result(
        &self,
        replica: &mut Replica,
        fetch: &mut PendingFetch,
    ) -> Result<PastResult, MissingResult> {
        let past_result = fetch.past_result.take().filter(|past| past.0 == self.position).map(|past| past.1);
        let evaluation = match past_result {
            Some(PastResult::Pending(evaluation)) => evaluation,
            Some(result) => return Ok(result),
            None if fetch.avoids_later_routings => return Err(MissingResult::NotRetained),
            None if !self.can_start_evaluation => return Err(MissingResult::EvaluationLimit),
            None => match replica.dataflow.start_evaluation(
                self.plan,
                &fetch.request.parameters,
                self.position,
                &fetch.tenant,
            ) {
                Ok(evaluation) => evaluation,
                Err(DataflowError::NotRetained { .. }) => return Err(MissingResult::NotRetained),
                Err(_) => return Ok(PastResult::Failed),
            },
        };
        match evaluation.take_result() {
            Some(Ok(rows)) => Ok(PastResult::Rows(rows)),
            Some(Err(DataflowError::Interrupted { .. })) => self.compute_past_result(replica, fetch),
            Some(Err(_)) => Ok(PastResult::Failed),
            None => {
                fetch.past_result = Some(Box::new((self.position, PastResult::Pending(evaluation))));
                Err(MissingResult::Evaluating)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_the_concurrent_evaluations_of_all_tenants_and_of_each() {
        let count_evaluations = |tenant_count: u64, memory_pressure| {
            let (mut fetches, mut gateways) = (Fetches::default(), Gateways::new(1));
            for request_id in 0..100 {
                let mut fetch = PendingFetch::create_resume(&mut gateways, request_id);
                fetch.tenant = (request_id % tenant_count).to_string().into();
                if fetches.can_start_evaluation(&fetch.tenant, memory_pressure) {
                    fetches.evaluating.push(fetch);
                }
            }
            fetches.evaluating.len()
        };
        assert_eq!([100, 1].map(|tenant_count| count_evaluations(tenant_count, MemoryPressure::Normal)), [32, 16]);
        assert_eq!([100, 1].map(|tenant_count| count_evaluations(tenant_count, MemoryPressure::High)), [4, 2]);
    }

    /// Returns how many evaluations a further tenant starts after `tenant_count` others have started all that they can.
    fn count_evaluations_after_other_tenants(tenant_count: u64, memory_pressure: MemoryPressure) -> usize {
        let (mut fetches, mut gateways) = (Fetches::default(), Gateways::new(1));
        for request_id in 0..(tenant_count + 1) * 40 {
            let mut fetch = PendingFetch::create_resume(&mut gateways, request_id);
            fetch.tenant = (request_id / 40).to_string().into();
            if fetches.can_start_evaluation(&fetch.tenant, memory_pressure) {
                fetches.evaluating.push(fetch);
            }
        }
        fetches.evaluating.iter().filter(|fetch| *fetch.tenant == tenant_count.to_string()).count()
    }

    #[test]
    fn leave_evaluations_to_further_tenants() {
        let counts = [1, 2, 3, 4, 5].map(|count| count_evaluations_after_other_tenants(count, MemoryPressure::Normal));
        assert_eq!(counts, [8, 4, 2, 1, 1]);
        assert_eq!(count_evaluations_after_other_tenants(2, MemoryPressure::High), 1);
    }

    #[test]
    #[should_panic(expected = "N1020: a tenant resumes one view at a time")]
    fn start_several_evaluations_beside_those_of_four_tenants() {
        let evaluation_count = count_evaluations_after_other_tenants(4, MemoryPressure::Normal);
        assert!(evaluation_count > 1, "N1020: a tenant resumes one view at a time");
    }

    #[test]
    #[should_panic(expected = "N1000: a resume waits for the evaluations of many other tenants")]
    fn start_an_evaluation_beside_those_of_many_tenants() {
        let can_start = count_evaluations_after_other_tenants(6, MemoryPressure::Normal) > 0;
        assert!(can_start, "N1000: a resume waits for the evaluations of many other tenants");
    }

    #[test]
    #[should_panic(expected = "N1001: a resume waits for the evaluations of its tenant")]
    fn start_an_evaluation_beside_those_of_the_same_tenant() {
        let (mut fetches, mut gateways) = (Fetches::default(), Gateways::new(1));
        fetches.evaluating.extend((0..16).map(|request_id| PendingFetch::create_resume(&mut gateways, request_id)));
        fetches.evaluating.iter_mut().for_each(|fetch| fetch.tenant = "tenant".to_owned().into());
        let can_start = fetches.can_start_evaluation(&fetches.evaluating[0].tenant, MemoryPressure::Normal);
        assert!(can_start, "N1001: a resume waits for the evaluations of its tenant");
    }

    #[test]
    #[should_panic(expected = "N961: the limit of evaluations ignores their operator state")]
    fn start_one_evaluation_at_a_time_without_knowing_its_size() {
        let (mut fetches, mut gateways) = (Fetches::default(), Gateways::new(1));
        fetches.evaluating.push(PendingFetch::create_resume(&mut gateways, 0));
        fetches.evaluating.iter_mut().for_each(|fetch| fetch.tenant = "tenant".to_owned().into());
        let can_start = fetches.can_start_evaluation(&fetches.evaluating[0].tenant, MemoryPressure::Normal);
        assert!(!can_start, "N961: the limit of evaluations ignores their operator state");
    }
}
