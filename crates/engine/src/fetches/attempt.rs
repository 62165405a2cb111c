//! One attempt to answer a fetch. It checks the preconditions in order, and ends with an answer or a transition.

use livejoin_cluster::Priority;
use livejoin_dataflow::{DataflowError, Delta, PlanId, ViewId};
use livejoin_progress::Version;
use livejoin_protocol::change::Compression;
use livejoin_protocol::client::error_code;
use livejoin_protocol::view::{EndCause, FetchKind, Handle, ResetReason, ResultChange, ViewEvent};

use super::answer::{Answer, SlicedAnswer, send_answer};
use super::confirmation::HeadConfirmation;
use super::memory_gate::{MemoryGate, WaitDecision};
use super::resume::{MissingResult, Resume};
use super::state::{Blocker, FetchId};
use super::table::FetchTable;
use super::{FetchContext, refuse_fetch};
use crate::past_results::PastRequest;
use crate::recent_events::DeltaMerge;
use crate::views::{SubscriberState, end_subscription};

/// From this many unanswered fetches on, which is more than a few tabs have, the engine's thread is what they wait for.
const FAST_COMPRESSION_FETCH_COUNT_MIN: usize = 16;

/// The resource for which a fetch has just had its turn.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Turn {
    Admission,
    SendWindow,
    Encoder,
}

/// Why a fetch has no view with a usable result.
enum MissingView {
    Blocked(Blocker),
    BelowVersion(Blocker, Version),
    /// Its shape has no plan.
    Unplanned,
    Ended(EndCause),
    /// For lack of memory.
    Refused,
    Cancelled,
}

/// A view whose result is exact at `version`.
#[derive(Clone, Copy)]
struct CurrentView {
    plan: PlanId,
    view: ViewId,
    version: Version,
}

pub(super) struct Attempt<'a, 'context> {
    table: &'a mut FetchTable,
    memory_gate: &'a mut MemoryGate,
    context: &'a mut FetchContext<'context>,
    id: FetchId,
    turn: Turn,
    /// `None` for a resume point of another history.
    resume_point: Option<(Handle, Version)>,
    required_version: Version,
}

impl<'a, 'context> Attempt<'a, 'context> {
    /// The fetch must be running.
    pub fn new(
        table: &'a mut FetchTable,
        memory_gate: &'a mut MemoryGate,
        confirmation: &HeadConfirmation,
        context: &'a mut FetchContext<'context>,
        id: FetchId,
        turn: Turn,
    ) -> Self {
        let fetch = table.get_fetch(id);
        let resume_point = fetch.request.resume.filter(|(handle, version)| {
            *version >= Version::INITIAL
                && handle.log_tag == context.replica.log_tag
                && !confirmation.is_version_unknown(*version, fetch.received_at)
        });
        let resume_version = resume_point.map_or(Version::INITIAL, |(_, version)| version);
        // Below a fork, a view's state may be one that no position names any more.
        let required_version = resume_version.max(fetch.request.minimum_version).max(context.replica.newest_fork);
        Self { table, memory_gate, context, id, turn, resume_point, required_version }
    }

    /// Returns whether the engine has reached the fetch's version, without which the attempt does no work.
    pub fn can_start(&self) -> bool {
        self.context.reader.get_committed_frontier().is_version_complete(self.required_version)
    }

    pub fn advance_fetch(mut self) {
        match self.find_current_view() {
            Ok(CurrentView { view, version, .. }) if self.table.get_fetch(self.id).request.is_standby => {
                let subscriber = self.table.get_fetch(self.id).subscriber;
                self.context.replica.open_standby(self.context.gateways, subscriber, view, version);
                self.table.remove_fetch(self.id);
            }
            Ok(view) => self.answer_fetch(view),
            Err(MissingView::Blocked(blocker)) => self.table.become_blocked(self.id, blocker, Version::INITIAL),
            Err(MissingView::BelowVersion(blocker, version)) => self.table.become_blocked(self.id, blocker, version),
            Err(MissingView::Unplanned) => self.table.become_awaiting_planner(self.id),
            Err(MissingView::Ended(cause)) => {
                end_subscription(self.context.gateways, self.table.get_fetch(self.id).subscriber, cause);
                self.table.remove_fetch(self.id);
            }
            Err(MissingView::Refused) => self.refuse_fetch(),
            Err(MissingView::Cancelled) => self.table.remove_fetch(self.id),
        }
    }

    fn refuse_fetch(&mut self) {
        let fetch = self.table.get_fetch(self.id);
        let version = self.context.reader.get_committed_frontier().get_complete_version();
        refuse_fetch(self.context.gateways, fetch.subscriber.link, &fetch.request, version);
        self.table.remove_fetch(self.id);
    }

    /// After `QueryChanged`, a gateway of the previous release would repeat the fetch of a disputed query without end.
    /// The fingerprint of such a query is unknown here. If a deploy is the cause instead, the client retries.
    fn explain_unknown_query(&self) -> EndCause {
        if !self.context.replica.application.has_disputed_queries() {
            return EndCause::QueryChanged;
        }
        EndCause::Failed {
            version: self.context.reader.get_committed_frontier().get_complete_version(),
            code: error_code::UNAVAILABLE.to_owned(),
            message: "the engine's release refuses this query; see `livejoin status`".to_owned(),
        }
    }

    fn find_current_view(&mut self) -> Result<CurrentView, MissingView> {
        let subscriber = self.table.get_fetch(self.id).subscriber;
        let view = self.context.gateways.find_fetch_view(subscriber, self.id).ok_or(MissingView::Cancelled)?.view;
        if !self.can_start() {
            return Err(MissingView::BelowVersion(Blocker::LogFrontier, self.required_version));
        }
        self.table.record_start(self.id, self.context.environment.get_time());
        let request = &self.table.get_fetch(self.id).request;
        let query = self.context.replica.application.get_query_by_fingerprint(request.query_fingerprint);
        let query = query.ok_or_else(|| MissingView::Ended(self.explain_unknown_query()))?;
        let plan = PlanId { fingerprint: query.fingerprint, partition: query.get_partition(&request.parameters) };
        let view = view.map_or_else(|| self.create_view(plan), Ok)?;
        let FetchContext { environment, reader, replica, gateways, .. } = &*self.context;
        if !replica.views.is_view_hydrated(view) {
            self.table.get_fetch_mut(self.id).hydration_awaited_at = Some(environment.get_time());
            return Err(MissingView::Blocked(Blocker::Hydration(view)));
        }
        if !gateways.has_room(*environment, subscriber.link, false) {
            return Err(MissingView::Blocked(Blocker::LinkBacklog { link: subscriber.link, is_result_large: false }));
        }
        let Some(version) = replica.get_view_version(reader, view).filter(|it| *it >= self.required_version) else {
            let blocker = Blocker::LaneFrontier(plan, replica.dataflow.get_view_lane(view));
            return Err(MissingView::BelowVersion(blocker, self.required_version));
        };
        Ok(CurrentView { plan, view, version })
    }

    /// Creates the fetch's view in the dataflow, once its inputs are loaded.
    fn create_view(&mut self, plan: PlanId) -> Result<ViewId, MissingView> {
        let FetchContext { environment, reader, replica, gateways, memory_pool, .. } = self.context;
        let now = environment.get_time();
        let fetch = self.table.get_fetch(self.id);
        let priority = self.memory_gate.get_priority(fetch, now);
        if !memory_pool.has_room(priority) && replica.dataflow.find_view(plan, &fetch.request.parameters).is_none() {
            let decision = self.memory_gate.request_wait(fetch, now);
            if decision == WaitDecision::Wait {
                return Err(MissingView::Blocked(Blocker::Memory(priority)));
            }
            if decision == WaitDecision::RefuseAll {
                self.table.wake_tenant_waiters(Blocker::Memory(priority), &fetch.tenant.clone(), now);
            }
            return Err(MissingView::Refused);
        }
        if !replica.can_load() {
            return Err(MissingView::Blocked(Blocker::Store));
        }
        let inputs = replica.views.queries[&plan.fingerprint].query.get_inputs(plan.partition);
        // All loads start at once.
        let missing_inputs = Vec::from_iter(inputs.iter().filter(|input| !replica.require_input(reader, **input, now)));
        if let Some(input) = missing_inputs.first() {
            return Err(MissingView::Blocked(Blocker::InputLoad(**input)));
        }
        // A view that hydrates at an earlier version could fail there, and the gateway would ask again at once.
        let minimum_version = fetch.request.minimum_version;
        let is_behind =
            |input| !replica.backlog.get_available_frontier(reader, input).is_version_complete(minimum_version);
        if let Some(input) = inputs.into_iter().find(|input| is_behind(*input)) {
            return Err(MissingView::BelowVersion(Blocker::InputFrontier(input), minimum_version));
        }
        if !replica.dataflow.is_shape_planned(plan.fingerprint, &fetch.request.parameters) {
            return Err(MissingView::Unplanned);
        }
        let view = match replica.dataflow.find_or_create_view(
            plan,
            &fetch.request.parameters,
            &fetch.tenant,
            fetch.request.is_standby,
        ) {
            Err(DataflowError::StaleInput { input }) => {
                replica.inputs.expedite_reload(input);
                return Err(MissingView::Blocked(Blocker::InputLoad(input)));
            }
            Err(DataflowError::Failed(error)) => {
                let version = reader.get_committed_frontier().get_complete_version();
                let cause = replica.views.get_query(plan.fingerprint).report_failure(version, &error, now);
                return Err(MissingView::Ended(cause));
            }
            result => result.expect("the query exists and its inputs are loaded"),
        };
        replica.views.add_subscriber(view, plan, fetch.subscriber, priority == Priority::Resume);
        let state = if fetch.request.is_standby { SubscriberState::Standby } else { SubscriberState::Waiting };
        replica.set_subscriber_state(view, fetch.subscriber, state);
        gateways.get_view(fetch.subscriber).expect("the fetch is not cancelled").view = Some(view);
        Ok(view)
    }

    fn create_resume(&self, current: CurrentView) -> Option<Resume> {
        let FetchContext { reader, replica, .. } = &*self.context;
        let (handle, resume_version) = self.resume_point?;
        let timelines = &reader.get_log_state().expect("a replica follows a log").timelines;
        let issued_version = replica.application.writer_state.position_gaps.get_surviving_version(resume_version);
        let CurrentView { plan, view, version } = current;
        let position = timelines.get_surviving_position(issued_version, version.timeline);
        Some(Resume { plan, view, version, handle, resume_version, position })
    }

    fn answer_fetch(&mut self, current: CurrentView) {
        let resume = self.create_resume(current);
        if resume.as_ref().is_some_and(|resume| resume.is_unchanged(self.context.replica)) {
            let delta = self.context.replica.dataflow.get_empty_delta(current.view);
            return self.send_delta(current, FetchKind::Resumed, &delta);
        }
        // A fetch that has had a later turn has already tried this.
        let mergeable_resume = resume.as_ref().filter(|_| self.turn == Turn::Admission);
        match mergeable_resume.map(|resume| resume.merge_recent_deltas(self.context.replica)) {
            Some(DeltaMerge::Complete { change, .. }) => {
                self.context.metrics.buffered_resumes.inc();
                return self.send_change(current, FetchKind::Resumed, change);
            }
            Some(DeltaMerge::Unfinished) => {
                return self.table.become_queued(self.id, self.context.environment.get_time());
            }
            Some(DeltaMerge::Unavailable) | None => {}
        }
        if self.table.get_fetch(self.id).resume_progress.is_refused() {
            return self.refuse_fetch();
        }
        // Computing an answer consumes the past result, so any answer that may have rows waits for its turns first.
        let Some(slice_count) = self.take_turns(current) else { return };
        let fetch = self.table.get_fetch_mut(self.id);
        let (kind, difference) = match (fetch.request.resume, resume) {
            (None, _) => (FetchKind::Initial, None),
            (Some(_), None) => (FetchKind::Reset(ResetReason::UnknownHistory), None),
            (Some(_), Some(mut resume)) => match resume.compute_answer(self.context.replica, fetch) {
                Ok(answer) => answer,
                Err(MissingResult) => return self.await_past_result(&resume),
            },
        };
        let dataflow = &mut self.context.replica.dataflow;
        let row_count = dataflow.get_empty_delta(current.view).row_count as usize;
        let slice_row_count = match &difference {
            _ if self.turn != Turn::Encoder => None,
            Some(difference) => difference.find_slice_length(dataflow.get_limits()),
            None => (slice_count > 1).then(|| row_count.div_ceil(slice_count)),
        };
        let Some(slice_row_count) = slice_row_count else {
            let delta = difference.unwrap_or_else(|| dataflow.get_result(current.view));
            return self.send_delta(current, kind, &delta);
        };
        dataflow.set_paused_view(Some(current.view));
        let answer = SlicedAnswer::new(current.plan, current.view, kind, difference, slice_row_count);
        self.table.become_encoding(self.id, Box::new(answer));
    }

    /// Returns the number of slices of the whole result if it may be sent now. Otherwise the fetch starts to wait.
    fn take_turns(&mut self, CurrentView { plan, view, .. }: CurrentView) -> Option<usize> {
        let FetchContext { environment, replica, gateways, .. } = &*self.context;
        let link = self.table.get_fetch(self.id).subscriber.link;
        let limits = replica.dataflow.get_limits();
        let row_count = replica.dataflow.get_empty_delta(view).row_count as usize;
        let result_bytes = replica.dataflow.get_result_bytes(view);
        let slice_count =
            row_count.div_ceil(limits.slice_rows_max).max(result_bytes.div_ceil(limits.get_slice_bytes_max()));
        let encoder = &replica.views.queries[&plan.fingerprint].encoder;
        let needs_window = if slice_count <= 1 {
            self.turn == Turn::Admission
        } else if gateways.has_room(*environment, link, true) {
            if self.turn == Turn::Encoder {
                return Some(slice_count);
            }
            self.table.become_awaiting_encoder(self.id, slice_count);
            return None;
        } else if encoder.estimate_bytes(row_count, result_bytes) > limits.get_slice_bytes_max() {
            self.table.become_blocked(self.id, Blocker::LinkBacklog { link, is_result_large: true }, Version::INITIAL);
            return None;
        } else {
            // Only its row count is large, so it takes turns with the small results instead of waiting for the large ones.
            self.turn != Turn::SendWindow
        };
        if needs_window && (gateways.is_window_full(link) || self.table.has_window_queue(link)) {
            self.table.become_awaiting_send_window(self.id, size_of::<ViewEvent>() + result_bytes);
            return None;
        }
        Some(1)
    }

    fn await_past_result(&mut self, resume: &Resume) {
        let replica = &mut *self.context.replica;
        let fetch = self.table.get_fetch(self.id);
        let request = PastRequest {
            fetch: self.id,
            tenant: fetch.tenant.clone(),
            plan: resume.plan,
            parameters: fetch.request.parameters.clone(),
            as_of: Version::new(resume.resume_version.timeline, resume.position),
            tables: fetch.resume_progress.get_tables(),
        };
        replica.past_results.add_request(request, &replica.application, &replica.dataflow);
        self.table.become_reading_past_result(self.id);
    }

    fn send_delta(&mut self, current: CurrentView, kind: FetchKind, delta: &Delta) {
        // The result of any other turn has waited for its link, or is large, so its bytes matter more.
        let is_time_scarce =
            self.turn == Turn::Admission && self.table.get_served_count() >= FAST_COMPRESSION_FETCH_COUNT_MIN;
        let compression = if is_time_scarce { Compression::Fast } else { Compression::Default };
        let change = self.context.replica.views.get_query(current.plan.fingerprint).encode_change(delta, compression);
        self.send_change(current, kind, change);
    }

    fn send_change(&mut self, CurrentView { view, version, .. }: CurrentView, kind: FetchKind, change: ResultChange) {
        send_answer(self.context, self.table.get_fetch(self.id), Answer { view, version, kind, change });
        self.table.remove_fetch(self.id);
    }
}
