//! Answers fetches with a whole result, the exact difference from a resume point, or a reset.
//!
//! `FetchTable` owns the fetches and their states, and an `Attempt` advances one of them. This module wakes fetches and
//! gives them their turns. No timer retries a fetch, so whatever ends a `Blocker` must reach `Fetches::apply_events`.
//!
//! Only a bounded number of fetches is in progress, so that a cold start or a reconnect storm finishes its views one after
//! the other, and leaves short queues for the updates and reads of live views.
//!
//! Large results are answered one at a time, with the same bytes for each waiting tenant. Each is encoded one slice per
//! poll while its instance is paused. The others wait for the send window of their link, where the tenants also get the
//! same bytes.

mod answer;
mod attempt;
mod confirmation;
mod memory_gate;
mod queue;
mod resume;
mod standby_gate;
mod state;
mod table;

use std::time::Instant;

use livejoin_cluster::{Environment, LinkId, MemoryPool, Priority};
use livejoin_data::InputId;
use livejoin_dataflow::Tenant;
use livejoin_progress::Version;
use livejoin_protocol::view::Fetch;
use livejoin_reader::LogReader;
use livejoin_sql::Application;
use rustc_hash::FxHashSet;

use self::answer::send_answer;
use self::attempt::{Attempt, Turn};
use self::confirmation::HeadConfirmation;
use self::memory_gate::MemoryGate;
use self::queue::{FETCH_BACKLOG_COUNT_MIN, FetchQueue};
use self::standby_gate::StandbyGate;
pub(crate) use self::state::FetchId;
use self::state::{Blocker, PendingFetch, get_fetch_priority};
use self::table::{FetchTable, Waiter};
use crate::bases::Bases;
use crate::gateways::{Gateways, Subscriber};
use crate::load::LoadLevel;
use crate::memory::create_refusal;
use crate::metrics::EngineMetrics;
use crate::past_results::PastContext;
use crate::replica::{EngineReplica, STEP_ROW_COUNT};

/// The fetches that one poll takes from each queue, besides those in progress.
const ATTEMPT_COUNT_MAX: usize = 32;

/// The fetches in progress: enough to keep the disk busy.
const SLOT_COUNT: usize = 128;

/// See [`Fetches::has_room`].
const LARGE_PARAMETER_BYTES_MIN: usize = 4 << 10;

#[derive(Default)]
pub(crate) struct Fetches {
    pub memory_gate: MemoryGate,
    table: FetchTable,
    confirmation: HeadConfirmation,
    standby_gate: StandbyGate,
}

/// The parts of the engine that answering a fetch uses.
pub(crate) struct FetchContext<'a> {
    pub environment: &'a mut dyn Environment,
    pub reader: &'a mut LogReader,
    pub replica: &'a mut EngineReplica,
    pub gateways: &'a mut Gateways,
    pub metrics: &'a EngineMetrics,
    pub memory_pool: &'a MemoryPool,
}

impl Fetches {
    pub fn add_fetch(&mut self, gateways: &mut Gateways, link: LinkId, request: Fetch, now: Instant) {
        let id = gateways.register_fetch(Subscriber { link, view: request.view }, request.request_id);
        self.table.insert_fetch(PendingFetch::new(id, link, request, now));
    }

    /// Returns whether `request` may wait with the other fetches. Large parameters share one buffer, so that they cannot take
    /// the room of other fetches.
    pub fn has_room(&self, request: &Fetch, memory_pool: &MemoryPool) -> bool {
        let is_buffer_full = || self.table.get_parameter_bytes() > memory_pool.limit_buffer_bytes(usize::MAX);
        (request.parameters.len() < LARGE_PARAMETER_BYTES_MIN || !is_buffer_full())
            && (self.table.get_count() < FETCH_BACKLOG_COUNT_MIN || memory_pool.has_room(Priority::Update))
    }

    pub fn get_waiting_count(&self) -> usize {
        self.table.get_count()
    }

    /// Returns whether so many first results and resumes wait for their start that background work should yield.
    pub fn has_backlog(&self) -> bool {
        self.table.get_queue().get_new_count() >= FETCH_BACKLOG_COUNT_MIN
    }

    /// Returns whether the fetch of a standby waits for its start.
    pub fn has_new_standbys(&self) -> bool {
        self.table.get_queue().has_new_standbys()
    }

    /// See `ViewBatch::lacks_idle_time`.
    pub fn lacks_idle_time(&self, now: Instant) -> bool {
        self.standby_gate.lacks_idle_time(now)
    }

    /// Yields the fetches that may need an input that is not loaded, starting with those that wait for one.
    pub fn iter_blocked_fetches(&self) -> impl Iterator<Item = &PendingFetch> {
        self.table.iter_blocked_fetches()
    }

    /// Returns every input of the fetches of `iter_blocked_fetches`, loaded or not.
    pub fn collect_awaited_inputs(&self, application: &Application) -> FxHashSet<InputId> {
        let list_inputs = |PendingFetch { request, .. }: &PendingFetch| {
            let query = application.get_query_by_fingerprint(request.query_fingerprint)?;
            Some(query.get_inputs(query.get_partition(&request.parameters)))
        };
        self.iter_blocked_fetches().filter_map(list_inputs).flatten().collect()
    }

    pub fn handle_head_confirmed(&mut self, request_id: u64, head: Version, may_precede_gap: bool, now: Instant) {
        if self.confirmation.record_head(request_id, head, may_precede_gap) {
            self.table.wake_waiters_above(Blocker::LogFrontier, head, now);
        }
    }

    /// Yields the tenant of each first result and resume that waits for memory.
    pub fn iter_memory_waiters(&self) -> impl Iterator<Item = &Tenant> {
        let waiters = [Priority::FirstResult, Priority::Resume].map(|it| self.table.iter_waiters(Blocker::Memory(it)));
        waiters.into_iter().flatten().map(|waiter| &self.table.get_fetch(waiter.fetch).tenant)
    }

    /// Must follow a deploy, which can end a fetch whatever it waits for.
    pub fn wake_blocked_fetches(&mut self, now: Instant) {
        self.table.wake_all_waiters(now);
    }

    /// Advances a bounded number of fetches. Returns whether that may have left work that `get_deadline` does not see.
    pub fn poll(&mut self, context: &mut FetchContext<'_>) -> bool {
        self.standby_gate.record_poll(context.environment.get_time());
        self.apply_events(context);
        let has_past_work = self.poll_past_results(context);
        let mut attempt_count = self.serve_encoder(context);
        attempt_count += self.serve_send_windows(context);
        self.plan_next_shape(context);
        attempt_count += self.serve_queue(context);
        // An attempt may have given the dataflow work.
        attempt_count > 0 || has_past_work
    }

    /// Returns when to poll again. Must be the last step of the engine's poll, since any other step can end a blocker.
    pub fn get_deadline(&mut self, context: &FetchContext<'_>) -> Option<Instant> {
        let FetchContext { environment, replica, gateways, .. } = context;
        let now = environment.get_time();
        if replica.past_results.has_work() {
            return Some(now);
        }
        if self.table.get_count() == 0 {
            return None;
        }
        let has_event = gateways.has_cancelled_fetches()
            || replica.inputs.has_changed_inputs()
            || replica.views.has_hydration_events()
            || self.iter_unblocked_fetches(context).next().is_some();
        let has_turn = self.table.get_queue().has_started_fetches()
            || self.table.has_large_results()
            || self.table.has_unplanned_fetches()
            || self.table.iter_window_links().any(|link| !gateways.is_window_full(link));
        if has_event || has_turn {
            return Some(now);
        }
        let memory_waiters = [Priority::Standby, Priority::Cache, Priority::FirstResult, Priority::Resume]
            .map(|priority| self.table.iter_waiters(Blocker::Memory(priority)).next());
        let memory_deadlines = memory_waiters.into_iter().flatten();
        let memory_deadline = memory_deadlines.map(|it| self.table.get_fetch(it.fetch).get_memory_deadline()).min();
        let start_time =
            self.get_slot_count(replica.load_level).map(|slot_count| self.table.get_free_slot_time(slot_count, now));
        [memory_deadline, start_time, self.confirmation.get_next_request_time(&self.table)].into_iter().flatten().min()
    }

    /// Queues the fetches whose past result is complete. Returns whether an evaluation may have started.
    fn poll_past_results(&mut self, context: &mut FetchContext<'_>) -> bool {
        let now = context.environment.get_time();
        let EngineReplica { past_results, application, dataflow, bases, metrics, .. } = context.replica;
        let has_work = past_results.has_work();
        let store = bases.as_mut().map(Bases::get_store_mut);
        let context = &mut PastContext { application, dataflow, reader: context.reader, store, metrics };
        past_results.poll(context, now).into_iter().for_each(|response| self.table.wake_reading_fetch(response, now));
        has_work
    }

    /// Removes the cancelled fetches, and queues those whose wait is over.
    fn apply_events(&mut self, context: &mut FetchContext<'_>) {
        let now = context.environment.get_time();
        for id in context.gateways.take_cancelled_fetches() {
            context.replica.past_results.remove_request(id);
            self.table.remove_fetch(id);
        }
        for input in context.replica.inputs.take_changed_inputs() {
            self.table.wake_waiters(Blocker::InputLoad(input), now);
        }
        for view in context.replica.views.drain_hydration_events() {
            self.table.wake_waiters(Blocker::Hydration(view), now);
        }
        self.table.wake_fetches(self.iter_unblocked_fetches(context).collect(), now);
        if self.confirmation.get_next_request_time(&self.table).is_some_and(|time| time <= now) {
            context.reader.await_next_record(context.environment);
            self.confirmation.record_request(context.reader.confirm_head(context.environment), now);
        }
    }

    fn iter_unblocked_fetches(&self, context: &FetchContext<'_>) -> impl Iterator<Item = FetchId> {
        self.table
            .iter_unblocked_fetches(|waiter| is_threshold_reached(context, waiter, self.table.get_fetch(waiter.fetch)))
    }

    /// Returns whether the engine has reached the fetch's version, without which the attempt does no work.
    fn advance_fetch(&mut self, context: &mut FetchContext<'_>, id: FetchId, turn: Turn) -> bool {
        let fetch = self.table.get_fetch_mut(id);
        if let Some(time) = fetch.hydration_awaited_at.take() {
            self.standby_gate.record_hydration(context.environment.get_time() - time);
        }
        if !fetch.request.is_standby {
            self.standby_gate.record_served_attempt();
        }
        let attempt = Attempt::new(&mut self.table, &mut self.memory_gate, &self.confirmation, context, id, turn);
        let can_start = attempt.can_start();
        attempt.advance_fetch();
        can_start
    }

    /// Encodes one slice of a large result, or starts the next one. Like each `serve_*`, returns the number of attempts.
    fn serve_encoder(&mut self, context: &mut FetchContext<'_>) -> usize {
        context.replica.dataflow.set_paused_view(None);
        if let Some((id, mut sliced_answer)) = self.table.run_encoding_fetch() {
            if let Some(answer) = sliced_answer.encode_slice(context) {
                send_answer(context, self.table.get_fetch(id), answer);
                self.table.remove_fetch(id);
            } else {
                context.replica.dataflow.set_paused_view(Some(sliced_answer.view));
                self.table.become_encoding(id, sliced_answer);
            }
        } else if let Some(id) = self.table.run_next_large_result() {
            self.advance_fetch(context, id, Turn::Encoder);
            return 1;
        }
        0
    }

    /// Serves the links whose window has room, in rounds of one fetch per link.
    fn serve_send_windows(&mut self, context: &mut FetchContext<'_>) -> usize {
        let mut attempt_count = 0;
        while attempt_count < ATTEMPT_COUNT_MAX {
            let links =
                Vec::from_iter(self.table.iter_window_links().filter(|it| !context.gateways.is_window_full(*it)));
            if links.is_empty() {
                break;
            }
            attempt_count += links.len();
            for link in links {
                if let Some(id) = self.table.run_next_in_window(link) {
                    self.advance_fetch(context, id, Turn::SendWindow);
                }
            }
        }
        attempt_count
    }

    /// Plans at most one shape, which takes as long as many attempts. Queues its fetch, and those before it whose shape has a plan.
    fn plan_next_shape(&mut self, context: &mut FetchContext<'_>) {
        let dataflow = &mut context.replica.dataflow;
        for _ in 0..ATTEMPT_COUNT_MAX {
            let Some(id) = self.table.run_next_unplanned_fetch() else { return };
            self.table.become_queued(id, context.environment.get_time());
            let request = &self.table.get_fetch(id).request;
            if !dataflow.is_shape_planned(request.query_fingerprint, &request.parameters) {
                return dataflow.plan_shape(request.query_fingerprint, &request.parameters);
            }
        }
    }

    /// Continues the woken fetches and starts new ones. Then runs one step, which completes most small views.
    fn serve_queue(&mut self, context: &mut FetchContext<'_>) -> usize {
        let attempt_count = self.continue_fetches(context) + self.start_fetches(context);
        if attempt_count > 0 {
            context.replica.step(context.reader, context.gateways, STEP_ROW_COUNT, context.environment.get_time());
            self.apply_events(context);
            self.continue_fetches(context);
        }
        attempt_count
    }

    fn continue_fetches(&mut self, context: &mut FetchContext<'_>) -> usize {
        let ids = self.table.run_queued_fetches(|queue| queue.pop_started_fetches(ATTEMPT_COUNT_MAX));
        ids.iter().for_each(|id| _ = self.advance_fetch(context, *id, Turn::Admission));
        ids.len()
    }

    /// Returns how many fetches may be in progress when the next one starts, or `None` if none may start.
    fn get_slot_count(&self, load_level: LoadLevel) -> Option<usize> {
        let queue = self.table.get_queue();
        if queue.get_new_count() > 0 {
            return Some(SLOT_COUNT);
        }
        (queue.has_new_standbys() && load_level == LoadLevel::Current).then(|| self.standby_gate.get_slot_count())
    }

    fn start_fetches(&mut self, context: &mut FetchContext<'_>) -> usize {
        let Some(slot_count) = self.get_slot_count(context.replica.load_level) else { return 0 };
        let is_standby_turn = self.table.get_queue().get_new_count() == 0;
        let attempt_count_max = match is_standby_turn {
            true => self.standby_gate.get_start_count_max(context.replica.dataflow.has_woken_instances()),
            false => {
                // A fetch that waits for a slot counts too.
                self.standby_gate.record_served_attempt();
                ATTEMPT_COUNT_MAX
            }
        };
        let free_slot_count = self.table.count_free_slots(slot_count, context.environment.get_time());
        let start_count_max = free_slot_count.min(attempt_count_max);
        let has_candidates =
            |queue: &FetchQueue| if is_standby_turn { queue.has_new_standbys() } else { queue.get_new_count() > 0 };
        let mut start_count = 0;
        while start_count < start_count_max && has_candidates(self.table.get_queue()) {
            let ids = self.table.run_queued_fetches(|queue| match is_standby_turn {
                true => queue.pop_new_standbys(start_count_max - start_count),
                false => queue.pop_new_fetches(),
            });
            for id in ids {
                start_count += usize::from(self.advance_fetch(context, id, Turn::Admission));
            }
        }
        start_count
    }
}

/// Refuses `request` for lack of memory. That ends its view on `link`, and the gateway fetches again for the other subscriptions.
pub(crate) fn refuse_fetch(gateways: &mut Gateways, link: LinkId, request: &Fetch, version: Version) {
    let cause = create_refusal(get_fetch_priority(request), version, "starts no further work");
    gateways.end_retained_view(Subscriber { link, view: request.view }, cause);
}

fn is_threshold_reached(context: &FetchContext<'_>, waiter: &Waiter, fetch: &PendingFetch) -> bool {
    let FetchContext { environment, reader, replica, gateways, memory_pool, .. } = context;
    match waiter.blocker {
        Blocker::LogFrontier => reader.get_committed_frontier().is_version_complete(waiter.version),
        Blocker::Memory(priority) => {
            memory_pool.has_room(priority) || fetch.get_memory_deadline() <= environment.get_time()
        }
        Blocker::Store => replica.can_load(),
        Blocker::InputFrontier(input) => {
            !reader.is_input_loaded(input)
                || replica.backlog.get_available_frontier(reader, input).is_version_complete(waiter.version)
        }
        Blocker::LaneFrontier(..) => {
            let view = gateways.find_fetch_view(fetch.subscriber, fetch.id).and_then(|link_view| link_view.view);
            view.is_none_or(|view| replica.get_view_version(reader, view) >= Some(waiter.version))
        }
        Blocker::LinkBacklog { link, is_result_large } => gateways.has_room(*environment, link, is_result_large),
        Blocker::InputLoad(_) | Blocker::Hydration(_) => unreachable!("{:?} ends with an event", waiter.blocker),
    }
}
