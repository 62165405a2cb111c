//! Answers fetches with a whole result, the exact difference from a resume point, or a reset.
//!
//! A resume point is a handle and a version. The engine recomputes the view at the part of that version that survives
//! all rewinds, and honors the resume only if the checksum equals the handle's. So a difference is never applied to
//! other rows than it was computed from, whatever happened to the log, and a subscription is reset after a rewind
//! exactly when it showed a discarded change.
//!
//! Each poll admits a bounded number of fetches, so that a reconnect storm cannot starve live updates. A large result
//! is encoded one slice per poll while its plan is paused, and other large results wait for it.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId};
use livejoin_dataflow::{DataflowError, Delta, PlanId, ViewId};
use livejoin_progress::{Frontiers, Version};
use livejoin_protocol::view::{EndCause, Fetch, FetchKind, Handle, ResetReason, ResultChange, ViewEvent};
use livejoin_reader::LogReader;

use crate::encoding::PartialChange;
use crate::gateways::{Gateways, LinkView, Subscriber};
use crate::metrics::EngineMetrics;
use crate::past_results::PastResult;
use crate::replica::Replica;
use crate::views::end_subscription;

const ADMITTED_COUNT_MAX: usize = 32;
/// No result is added to a link that has this many bytes queued, which leaves room for its deltas.
const LINK_QUEUE_BYTES_MAX: usize = 8 << 20;
/// A blocked fetch is tried after every input while it is younger than this, and then at this interval.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// The interval grows by this much per blocked fetch, so that retries take a small share of the thread.
const RETRY_INTERVAL_PER_FETCH: Duration = Duration::from_micros(10);
/// A fetch that has waited this long for its resume version asks the log whether that version exists. Until the answer
/// it occupies one of its gateway's fetch slots, and any client can send such a version.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(20);
/// An unanswered request for the log's head is repeated after this time.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(250);

pub(crate) struct PendingFetch {
    pub request: Fetch,
    subscriber: Subscriber,
    generation: u64,
    pub received_at: Instant,
    /// The result at a position, read from the log.
    pub past_result: Option<Box<(u64, PastResult)>>,
}

impl PendingFetch {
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

/// The answer to a fetch whose result has several slices.
struct SlicedAnswer {
    fetch: PendingFetch,
    plan: PlanId,
    kind: FetchKind,
    partial: PartialChange,
    encoded_row_count: usize,
}

/// A confirmed head covers every record committed before it was requested.
#[derive(Default)]
struct HeadConfirmation {
    request: Option<(u64, Instant)>,
    confirmed: Option<(Version, Instant)>,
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
    queue: VecDeque<PendingFetch>,
    /// Blocked fetches by age: below and above `RETRY_INTERVAL`.
    recently_blocked: Vec<PendingFetch>,
    long_blocked: Vec<PendingFetch>,
    /// When the first fetch since the last retry was blocked.
    blocked_at: Option<Instant>,
    confirmation: HeadConfirmation,
    next_generation: u64,
    slice_rows_max: usize,
    sliced_answer: Option<SlicedAnswer>,
    /// The fetches of large results that wait for `sliced_answer`.
    large_fetches: VecDeque<PendingFetch>,
}

/// The parts of the engine that answering a fetch uses.
pub(crate) struct FetchContext<'a> {
    pub environment: &'a mut dyn Environment,
    pub reader: &'a mut LogReader,
    pub replica: &'a mut Replica,
    pub gateways: &'a mut Gateways,
    pub metrics: &'a EngineMetrics,
}

impl Fetches {
    pub fn new(slice_rows_max: usize) -> Self {
        Self { slice_rows_max, ..Self::default() }
    }

    pub fn add_fetch(&mut self, gateways: &mut Gateways, link: LinkId, request: Fetch, now: Instant) {
        let Some(views) = gateways.links.get_mut(&link).map(|link| &mut link.views) else { return };
        self.next_generation += 1;
        let create_view = || LinkView { generation: self.next_generation, view: None };
        let generation = views.entry(request.view).or_insert_with(create_view).generation;
        let subscriber = Subscriber { link, view: request.view };
        self.queue.push_back(PendingFetch { request, subscriber, generation, received_at: now, past_result: None });
    }

    pub fn get_waiting_count(&self) -> usize {
        self.queue.len() + self.recently_blocked.len() + self.long_blocked.len() + self.large_fetches.len()
    }

    pub fn list_waiting_fetches(&self) -> impl Iterator<Item = &PendingFetch> {
        self.long_blocked.iter().chain(&self.large_fetches).chain(&self.queue)
    }

    pub fn handle_head_confirmed(&mut self, request_id: u64, head: Version) {
        if let Some((_, requested_at)) = self.confirmation.request.filter(|(id, _)| *id == request_id) {
            self.confirmation.confirmed = Some((head, requested_at));
        }
    }

    /// Answers a bounded number of fetches, and returns when to call again.
    pub fn poll(&mut self, context: &mut FetchContext<'_>) -> Option<Instant> {
        let now = context.environment.get_time();
        let mut candidates = std::mem::take(&mut self.recently_blocked);
        if self.get_retry_time().is_some_and(|time| time <= now) {
            self.blocked_at = None;
            candidates.append(&mut self.long_blocked);
        }
        candidates.append(&mut context.replica.past_results.evaluate_results());
        candidates.into_iter().rev().for_each(|fetch| self.queue.push_front(fetch));
        match self.sliced_answer.take() {
            Some(answer) => self.sliced_answer = self.encode_slice(context, answer),
            None => self.large_fetches.pop_front().into_iter().for_each(|fetch| self.queue.push_front(fetch)),
        }
        context.replica.dataflow.set_paused_plan(self.sliced_answer.as_ref().map(|answer| answer.plan));

        let mut admitted = Vec::new();
        while admitted.len() < ADMITTED_COUNT_MAX
            && let Some(fetch) = self.queue.pop_front()
        {
            match self.open_view(context, &fetch) {
                Progress::Ready(plan) => admitted.push((plan, fetch)),
                Progress::Blocked => self.block_fetch(fetch, now),
                Progress::Ended => {}
            }
        }
        let has_work = !admitted.is_empty() && context.replica.step(context.reader, context.gateways);
        for (plan, fetch) in admitted {
            if let Some(blocked) = self.answer_fetch(context, plan, fetch) {
                self.block_fetch(blocked, now);
            }
        }
        let FetchContext { reader, replica, gateways, metrics, .. } = context;
        metrics.log_reads.inc_by(replica.past_results.start_reads(reader, &replica.application, gateways) as u64);
        let has_work = has_work || replica.past_results.has_complete_read();
        let has_large_results = self.sliced_answer.is_some() || !self.large_fetches.is_empty();
        if has_work || has_large_results || !self.queue.is_empty() { Some(now) } else { self.get_retry_time() }
    }

    fn get_retry_time(&self) -> Option<Instant> {
        Some(self.blocked_at? + RETRY_INTERVAL.max(RETRY_INTERVAL_PER_FETCH * self.long_blocked.len() as u32))
    }

    fn block_fetch(&mut self, fetch: PendingFetch, now: Instant) {
        self.blocked_at.get_or_insert(now);
        let is_recent = now < fetch.received_at + RETRY_INTERVAL;
        if is_recent { &mut self.recently_blocked } else { &mut self.long_blocked }.push(fetch);
    }

    /// Returns the resume point, unless it belongs to another history.
    fn get_known_resume(&self, fetch: &PendingFetch, log_tag: u32) -> Option<(Handle, Version)> {
        let (handle, version) = fetch.request.resume.filter(|(_, version)| *version >= Version::INITIAL)?;
        let is_beyond = |(head, requested_at): (Version, Instant)| fetch.received_at < requested_at && head < version;
        (handle.log_tag == log_tag && !self.confirmation.confirmed.is_some_and(is_beyond)).then_some((handle, version))
    }

    /// Below a fork, a view's state may be one that no position names any more.
    fn get_required_version(&self, fetch: &PendingFetch, replica: &Replica) -> Version {
        let resume_version = self.get_known_resume(fetch, replica.log_tag).map(|(_, version)| version);
        resume_version.unwrap_or(Version::INITIAL).max(fetch.request.minimum_version).max(replica.newest_fork)
    }

    /// Creates the fetch's view in the dataflow, once the engine has reached its version and loaded its inputs.
    fn open_view(&mut self, context: &mut FetchContext<'_>, fetch: &PendingFetch) -> Progress<PlanId> {
        let FetchContext { environment, reader, replica, gateways, .. } = context;
        let now = environment.get_time();
        let Some(link_view) = gateways.get_view(fetch.subscriber).filter(|view| view.generation == fetch.generation)
        else {
            return Progress::Ended;
        };
        if !reader.get_committed_frontier().is_version_complete(self.get_required_version(fetch, replica)) {
            if fetch.request.resume.is_some() && self.confirmation.get_next_request_time(fetch) <= now {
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
            let schema = replica.application.get_schema();
            let inputs = query.get_inputs(plan.partition).into_iter();
            if inputs.filter(|input| !replica.supply.require_input(reader, schema, *input, now)).count() > 0 {
                return Progress::Blocked;
            }
            // A view that hydrates at an earlier version could fail there, and the gateway would ask again at once.
            let is_behind = |input| {
                let frontier = replica.backlog.get_applied_frontiers(reader).get_frontier(input);
                !frontier.is_version_complete(fetch.request.minimum_version)
            };
            if query.get_inputs(plan.partition).into_iter().any(is_behind) {
                return Progress::Blocked;
            }
            let view = match replica.dataflow.create_view(plan, parameters) {
                Err(DataflowError::StaleInput { input }) => {
                    replica.supply.expedite_reload(input);
                    return Progress::Blocked;
                }
                result => result.expect("the query exists and its inputs are loaded"),
            };
            replica.views.add_subscriber(view, plan, fetch.subscriber);
            link_view.view = Some(view);
        }
        let has_room = environment.get_queued_bytes(fetch.subscriber.link) < LINK_QUEUE_BYTES_MAX;
        if has_room { Progress::Ready(plan) } else { Progress::Blocked }
    }

    /// Returns the fetch if it has to wait.
    fn answer_fetch(
        &mut self,
        context: &mut FetchContext<'_>,
        plan: PlanId,
        mut fetch: PendingFetch,
    ) -> Option<PendingFetch> {
        let FetchContext { reader, replica, gateways, metrics, .. } = context;
        let view = fetch.find_view(gateways)?;
        let required_version = self.get_required_version(&fetch, replica);
        let Some(version) = replica.get_view_version(reader, plan, view).filter(|version| *version >= required_version)
        else {
            return Some(fetch);
        };
        let (kind, difference) = match (fetch.request.resume, self.get_known_resume(&fetch, replica.log_tag)) {
            (None, _) => (FetchKind::Initial, None),
            (Some(_), None) => (FetchKind::Reset(ResetReason::UnknownHistory), None),
            (Some(_), Some((handle, resume_version))) => {
                let timelines = &reader.get_log_state().expect("a replica follows a log").timelines;
                let position = timelines.get_surviving_position(resume_version, version.timeline);
                let resume = Resume { plan, view, version, handle, resume_version, position };
                let Some(answer) = resume.compute_answer(replica, &mut fetch) else {
                    metrics.log_resumes.inc();
                    let inputs = replica.views.get_query(plan.fingerprint).query.get_inputs(plan.partition);
                    replica.past_results.add_fetch(
                        fetch,
                        plan,
                        inputs,
                        Version::new(resume_version.timeline, position),
                    );
                    return None;
                };
                answer
            }
        };
        let row_count = || replica.dataflow.get_empty_delta(view).row_count as usize;
        if difference.is_some() || row_count() <= self.slice_rows_max {
            let delta = difference.unwrap_or_else(|| replica.dataflow.get_result(view));
            let change = replica.views.get_query(plan.fingerprint).encode_change(&delta);
            send_answer(context, &fetch, view, (version, kind, change));
        } else if self.sliced_answer.is_some() {
            self.large_fetches.push_back(fetch);
        } else {
            replica.dataflow.set_paused_plan(Some(plan));
            let partial = PartialChange::default();
            self.sliced_answer = Some(SlicedAnswer { fetch, plan, kind, partial, encoded_row_count: 0 });
        }
        None
    }

    /// Returns the answer unless it is sent or cancelled.
    fn encode_slice(&self, context: &mut FetchContext<'_>, mut answer: SlicedAnswer) -> Option<SlicedAnswer> {
        let FetchContext { reader, replica, gateways, .. } = context;
        let (view, start) = (answer.fetch.find_view(gateways)?, answer.encoded_row_count);
        answer.encoded_row_count += self.slice_rows_max;
        let slice = replica.dataflow.get_result_slice(view, start..answer.encoded_row_count);
        let query = replica.views.get_query(answer.plan.fingerprint);
        query.append_slice(&mut answer.partial, &slice);
        if answer.encoded_row_count < slice.row_count as usize {
            return Some(answer);
        }
        let change = query.finish_change(answer.partial, &slice);
        // The version may have advanced over records that do not affect the plan.
        let version = replica.get_view_version(reader, answer.plan, view).expect("a paused view keeps its result");
        send_answer(context, &answer.fetch, view, (version, answer.kind, change));
        None
    }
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
    let Fetch { view, request_id, .. } = fetch.request;
    gateways.add_event(fetch.subscriber.link, ViewEvent::Fetched { view, request_id, version, kind, change });
}

/// A resume point of this log, for a view that is at `version`.
struct Resume {
    plan: PlanId,
    view: ViewId,
    version: Version,
    handle: Handle,
    resume_version: Version,
    /// The newest position of `resume_version` that `version` still contains.
    position: u64,
}

impl Resume {
    /// Returns `None` if the result at `self.position` has to be read from the log first. A reset has no difference.
    fn compute_answer(&self, replica: &mut Replica, fetch: &mut PendingFetch) -> Option<(FetchKind, Option<Delta>)> {
        let checksum = replica.dataflow.get_checksum(self.view);
        let current_handle = replica.views.get_query(self.plan.fingerprint).encoder.create_handle(checksum);
        if self.handle.query_tag != current_handle.query_tag {
            return Some((FetchKind::Reset(ResetReason::QueryChanged), None));
        }
        let past_version = Version::new(self.version.timeline, self.position);
        let known_checksum = replica.views.get_past_checksum_mut(self.view).filter(|past| past.0 == past_version);
        let is_proven = known_checksum.is_some_and(|past| past.1 == checksum);
        if self.handle == current_handle && (self.position == self.resume_version.position || is_proven) {
            return Some((FetchKind::Resumed, Some(replica.dataflow.get_empty_delta(self.view))));
        }
        // Without a rewind, the client's rows are not this view's: it sent another view's handle, or other claims.
        let is_rewound = self.resume_version.timeline < self.version.timeline;
        let reset = FetchKind::Reset(if is_rewound { ResetReason::Rewind } else { ResetReason::QueryChanged });
        if known_checksum.is_some_and(|past| past.1 != self.handle.checksum) {
            return Some((reset, None));
        }
        let rows = match self.compute_past_result(replica, fetch)? {
            PastResult::Rows(rows) => rows,
            PastResult::Failed => return Some((reset, None)),
            PastResult::Expired => return Some((FetchKind::Reset(ResetReason::Expired), None)),
        };
        *replica.views.get_past_checksum_mut(self.view) = Some((past_version, rows.checksum));
        if rows.checksum != self.handle.checksum {
            return Some((reset, None));
        }
        Some((FetchKind::Resumed, Some(Delta::between(&rows, &replica.dataflow.get_result(self.view)))))
    }

    fn compute_past_result(&self, replica: &mut Replica, fetch: &mut PendingFetch) -> Option<PastResult> {
        if let Some(past) = fetch.past_result.take().filter(|past| past.0 == self.position) {
            return Some(past.1);
        }
        match replica.dataflow.evaluate_at(self.plan, &fetch.request.parameters, self.position) {
            Ok(rows) => Some(PastResult::Rows(rows)),
            Err(DataflowError::NotRetained { .. }) => None,
            Err(_) => Some(PastResult::Failed),
        }
    }
}
