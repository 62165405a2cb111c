//! Owns every unanswered fetch and its state.
//!
//! Each state has an index of ids. A `become_*` method moves a running fetch into a state, and a `run_*` or `wake_*` method
//! moves it out. The queues may keep the id of a removed fetch, which is skipped in its turn.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Instant;

use livejoin_cluster::LinkId;
use livejoin_dataflow::{FairQueue, Tenant};
use livejoin_progress::Version;
use rustc_hash::FxHashMap;

use super::answer::SlicedAnswer;
use super::queue::FetchQueue;
use super::state::{Blocker, FetchId, FetchState, IN_PROGRESS_DURATION_MAX, PendingFetch};
use crate::past_results::PastResponse;

/// A tenant counts only with a few fetches, since they may be long.
const TENANT_IN_PROGRESS_COUNT_MAX: usize = 16;

const VERSION_MAX: Version = Version::new(u32::MAX, u64::MAX);

/// Ordered so that the waiters of one blocker are adjacent: the lowest version first, and then the oldest fetch.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Waiter {
    pub blocker: Blocker,
    pub version: Version,
    pub fetch: FetchId,
}

impl Waiter {
    fn create_lower_bound(blocker: Blocker) -> Self {
        Self { blocker, version: Version::new(0, 0), fetch: FetchId(0) }
    }

    fn create_upper_bound(blocker: Blocker, version: Version) -> Self {
        Self { blocker, version, fetch: FetchId(u64::MAX) }
    }
}

/// A fetch that waits for its turn, with what that turn costs its tenant.
struct QueuedFetch {
    fetch: FetchId,
    cost: usize,
}

struct Entry {
    fetch: PendingFetch,
    state: FetchState,
}

#[derive(Default)]
pub(super) struct FetchTable {
    /// Boxed, since the map keeps the capacity of the largest backlog.
    entries: FxHashMap<FetchId, Box<Entry>>,
    /// The sum over `entries`.
    parameter_bytes: usize,
    /// The entries that are no standbys.
    served_count: usize,
    queue: FetchQueue,
    waiters: BTreeSet<Waiter>,
    /// The resumes among the waiters of `Blocker::LogFrontier`, by their time of arrival.
    unconfirmed_resumes: BTreeSet<(Instant, FetchId)>,
    /// Each shape costs one unit.
    planner_queue: FairQueue<QueuedFetch>,
    /// The cost is in bytes. No queue is empty.
    window_queues: BTreeMap<LinkId, FairQueue<QueuedFetch>>,
    /// The cost is in slices.
    encoder_queue: FairQueue<QueuedFetch>,
    encoding: Option<FetchId>,
    /// Includes the fetches that are in progress, in the order of their start.
    recently_started: Vec<FetchId>,
}

impl FetchTable {
    pub fn get_count(&self) -> usize {
        self.entries.len()
    }

    /// Returns the number of first results and resumes.
    pub fn get_served_count(&self) -> usize {
        self.served_count
    }

    pub fn get_parameter_bytes(&self) -> usize {
        self.parameter_bytes
    }

    pub fn get_fetch(&self, id: FetchId) -> &PendingFetch {
        &self.entries[&id].fetch
    }

    pub fn get_fetch_mut(&mut self, id: FetchId) -> &mut PendingFetch {
        &mut self.get_entry_mut(id).fetch
    }

    pub fn get_queue(&self) -> &FetchQueue {
        &self.queue
    }

    pub fn insert_fetch(&mut self, fetch: PendingFetch) {
        self.parameter_bytes += fetch.request.parameters.len();
        self.served_count += usize::from(!fetch.request.is_standby);
        self.queue.push_fetch(&fetch, fetch.received_at);
        self.entries.insert(fetch.id, Box::new(Entry { fetch, state: FetchState::Queued }));
    }

    /// Removes a fetch in any state, if it exists.
    pub fn remove_fetch(&mut self, id: FetchId) {
        self.become_running(id);
        if let Some(entry) = self.entries.remove(&id) {
            self.parameter_bytes -= entry.fetch.request.parameters.len();
            self.served_count -= usize::from(!entry.fetch.request.is_standby);
        }
    }

    fn get_entry_mut(&mut self, id: FetchId) -> &mut Entry {
        self.entries.get_mut(&id).expect("the fetch is pending")
    }

    /// Returns the previous state, or `None` if the fetch has been removed.
    fn become_running(&mut self, id: FetchId) -> Option<FetchState> {
        let entry = self.entries.get_mut(&id)?;
        let state = std::mem::replace(&mut entry.state, FetchState::Running);
        match state {
            FetchState::Blocked { blocker, version } => {
                self.waiters.remove(&Waiter { blocker, version, fetch: id });
                self.unconfirmed_resumes.remove(&(entry.fetch.received_at, id));
            }
            FetchState::Encoding(_) => self.encoding = None,
            _ => {}
        }
        Some(state)
    }

    fn set_state(&mut self, id: FetchId, state: FetchState) -> &PendingFetch {
        let entry = self.get_entry_mut(id);
        assert!(matches!(entry.state, FetchState::Running), "{id:?} would be in the indexes of two states");
        entry.state = state;
        &entry.fetch
    }

    pub fn become_queued(&mut self, id: FetchId, now: Instant) {
        self.set_state(id, FetchState::Queued);
        self.queue.push_fetch(&self.entries[&id].fetch, now);
    }

    pub fn become_blocked(&mut self, id: FetchId, blocker: Blocker, version: Version) {
        let fetch = self.set_state(id, FetchState::Blocked { blocker, version });
        if blocker == Blocker::LogFrontier && fetch.request.resume.is_some() {
            let received_at = fetch.received_at;
            self.unconfirmed_resumes.insert((received_at, id));
        }
        self.waiters.insert(Waiter { blocker, version, fetch: id });
    }

    pub fn become_awaiting_planner(&mut self, id: FetchId) {
        let tenant = self.set_state(id, FetchState::AwaitingPlanner).tenant.clone();
        self.planner_queue.push_back(tenant, QueuedFetch { fetch: id, cost: 1 });
    }

    pub fn become_reading_past_result(&mut self, id: FetchId) {
        self.set_state(id, FetchState::ReadingPastResult);
    }

    pub fn become_awaiting_send_window(&mut self, id: FetchId, event_bytes: usize) {
        let fetch = self.set_state(id, FetchState::AwaitingSendWindow);
        let link = fetch.subscriber.link;
        let tenant = fetch.tenant.clone();
        self.window_queues.entry(link).or_default().push_back(tenant, QueuedFetch { fetch: id, cost: event_bytes });
    }

    pub fn become_awaiting_encoder(&mut self, id: FetchId, slice_count: usize) {
        let tenant = self.set_state(id, FetchState::AwaitingEncoder).tenant.clone();
        self.encoder_queue.push_back(tenant, QueuedFetch { fetch: id, cost: slice_count });
    }

    pub fn become_encoding(&mut self, id: FetchId, answer: Box<SlicedAnswer>) {
        self.set_state(id, FetchState::Encoding(answer));
        assert!(self.encoding.replace(id).is_none(), "the dataflow can pause only one view");
    }

    /// Runs the fetches that `pop_fetches` takes from the queue.
    pub fn run_queued_fetches(&mut self, pop_fetches: impl FnOnce(&mut FetchQueue) -> Vec<FetchId>) -> Vec<FetchId> {
        let mut ids = pop_fetches(&mut self.queue);
        ids.retain(|id| self.become_running(*id).is_some());
        ids
    }

    /// Runs the next fetch that waits for the planner.
    pub fn run_next_unplanned_fetch(&mut self) -> Option<FetchId> {
        let id = std::iter::from_fn(|| pop_fetch(&mut self.planner_queue)).find(|id| self.entries.contains_key(id));
        self.become_running(id?).and(id)
    }

    /// Runs the next fetch that waits for the send window of `link`.
    pub fn run_next_in_window(&mut self, link: LinkId) -> Option<FetchId> {
        let queue = self.window_queues.get_mut(&link)?;
        let id = std::iter::from_fn(|| pop_fetch(queue)).find(|id| self.entries.contains_key(id));
        if queue.is_empty() {
            self.window_queues.remove(&link);
        }
        self.become_running(id?).and(id)
    }

    /// Runs the next fetch that waits for the encoder.
    pub fn run_next_large_result(&mut self) -> Option<FetchId> {
        let id = std::iter::from_fn(|| pop_fetch(&mut self.encoder_queue)).find(|id| self.entries.contains_key(id));
        self.become_running(id?).and(id)
    }

    pub fn run_encoding_fetch(&mut self) -> Option<(FetchId, Box<SlicedAnswer>)> {
        let id = self.encoding?;
        let Some(FetchState::Encoding(answer)) = self.become_running(id) else { unreachable!("{id:?} is encoding") };
        Some((id, answer))
    }

    pub fn wake_fetches(&mut self, ids: Vec<FetchId>, now: Instant) {
        for id in ids {
            self.become_running(id);
            self.become_queued(id, now);
        }
    }

    pub fn wake_waiters(&mut self, blocker: Blocker, now: Instant) {
        self.wake_fetches(self.iter_waiters(blocker).map(|waiter| waiter.fetch).collect(), now);
    }

    pub fn wake_tenant_waiters(&mut self, blocker: Blocker, tenant: &Tenant, now: Instant) {
        let ids = self.iter_waiters(blocker).map(|waiter| waiter.fetch);
        self.wake_fetches(ids.filter(|id| self.get_fetch(*id).tenant == *tenant).collect(), now);
    }

    pub fn wake_waiters_above(&mut self, blocker: Blocker, version: Version, now: Instant) {
        let range = Waiter::create_upper_bound(blocker, version)..Waiter::create_upper_bound(blocker, VERSION_MAX);
        self.wake_fetches(self.waiters.range(range).map(|waiter| waiter.fetch).collect(), now);
    }

    pub fn wake_all_waiters(&mut self, now: Instant) {
        self.wake_fetches(self.waiters.iter().map(|waiter| waiter.fetch).collect(), now);
    }

    pub fn wake_reading_fetch(&mut self, response: PastResponse, now: Instant) {
        if self.become_running(response.fetch).is_some() {
            self.get_fetch_mut(response.fetch).resume_progress.set_past_result(response.position, response.result);
            self.become_queued(response.fetch, now);
        }
    }

    pub fn iter_waiters(&self, blocker: Blocker) -> impl Iterator<Item = &Waiter> {
        self.waiters.range(Waiter::create_lower_bound(blocker)..Waiter::create_upper_bound(blocker, VERSION_MAX))
    }

    /// Yields the waiters whose threshold is reached. Of the others, it visits only the first of each blocker.
    pub fn iter_unblocked_fetches(&self, is_reached: impl Fn(&Waiter) -> bool) -> impl Iterator<Item = FetchId> {
        let mut start = Bound::Unbounded;
        std::iter::from_fn(move || {
            loop {
                let waiter = self.waiters.range((start, Bound::Unbounded)).next();
                let waiter = waiter.filter(|waiter| waiter.blocker.is_threshold())?;
                if is_reached(waiter) {
                    start = Bound::Excluded(*waiter);
                    return Some(waiter.fetch);
                }
                start = Bound::Excluded(Waiter::create_upper_bound(waiter.blocker, VERSION_MAX));
            }
        })
    }

    pub fn iter_blocked_fetches(&self) -> impl Iterator<Item = &PendingFetch> {
        let waiters = self.waiters.iter().rev().filter(|waiter| !matches!(waiter.blocker, Blocker::Hydration(_)));
        waiters.map(|waiter| self.get_fetch(waiter.fetch))
    }

    /// Returns the first time of arrival, from `start` on, of a resume that waits for `Blocker::LogFrontier`.
    pub fn find_unconfirmed_resume(&self, start: Option<Instant>) -> Option<Instant> {
        let start = start.map_or(Bound::Unbounded, |time| Bound::Included((time, FetchId(0))));
        self.unconfirmed_resumes.range((start, Bound::Unbounded)).next().map(|(received_at, _)| *received_at)
    }

    pub fn iter_window_links(&self) -> impl Iterator<Item = LinkId> {
        self.window_queues.keys().copied()
    }

    pub fn has_window_queue(&self, link: LinkId) -> bool {
        self.window_queues.contains_key(&link)
    }

    pub fn has_unplanned_fetches(&self) -> bool {
        !self.planner_queue.is_empty()
    }

    pub fn has_large_results(&self) -> bool {
        self.encoding.is_some() || !self.encoder_queue.is_empty()
    }

    pub fn record_start(&mut self, id: FetchId, now: Instant) {
        let started_at = &mut self.get_fetch_mut(id).started_at;
        if started_at.is_none() {
            *started_at = Some(now);
            self.recently_started.push(id);
        }
    }

    /// Returns how many more fetches may be in progress, of `slot_count` in all.
    pub fn count_free_slots(&mut self, slot_count: usize, now: Instant) -> usize {
        let mut counts = FxHashMap::<&str, usize>::default();
        self.recently_started.retain(|id| {
            let Some(entry) = self.entries.get(id).filter(|entry| entry.fetch.is_in_progress(now)) else {
                return false;
            };
            let has_slot =
                matches!(entry.state, FetchState::Queued | FetchState::Blocked { .. } | FetchState::ReadingPastResult);
            *counts.entry(&entry.fetch.tenant).or_default() += usize::from(has_slot);
            true
        });
        let used_count = counts.values().map(|count| TENANT_IN_PROGRESS_COUNT_MAX.min(*count)).sum();
        slot_count.saturating_sub(used_count)
    }

    /// Returns the latest time at which a slot is free.
    pub fn get_free_slot_time(&mut self, slot_count: usize, now: Instant) -> Instant {
        if self.count_free_slots(slot_count, now) > 0 {
            return now;
        }
        self.get_fetch(self.recently_started[0]).started_at.expect("it has started") + IN_PROGRESS_DURATION_MAX
    }
}

/// Returns the fetch whose turn it is, and charges its tenant.
fn pop_fetch(queue: &mut FairQueue<QueuedFetch>) -> Option<FetchId> {
    let turn = queue.start_turn()?;
    let QueuedFetch { fetch, cost } = queue.pop_item(&turn).expect("a turn has an item");
    queue.finish_turn(turn, cost);
    Some(fetch)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use livejoin_dataflow::ViewId;

    use super::*;

    fn insert_running_fetch(table: &mut FetchTable, request_id: u64, tenant: u64) -> FetchId {
        let mut fetch = PendingFetch::create_resume(request_id);
        fetch.tenant = tenant.to_string().into();
        table.insert_fetch(fetch);
        table.run_queued_fetches(FetchQueue::pop_new_fetches)[0]
    }

    #[test]
    fn check_each_threshold_once_whatever_the_number_of_its_waiters() {
        let mut table = FetchTable::default();
        let blockers = [Blocker::LogFrontier, Blocker::Store, Blocker::Hydration(ViewId(0))];
        for (request_id, blocker) in (0..3000).zip(blockers.into_iter().cycle()) {
            let id = insert_running_fetch(&mut table, request_id, 0);
            table.become_blocked(id, blocker, Version::new(1, request_id));
        }
        let check_count = Cell::new(0);
        let is_reached = |waiter: &Waiter| {
            check_count.set(check_count.get() + 1);
            waiter.blocker == Blocker::LogFrontier && waiter.version.position <= 3
        };
        assert_eq!(Vec::from_iter(table.iter_unblocked_fetches(is_reached)), [FetchId(0), FetchId(3)]);
        assert_eq!(check_count.get(), 4);
    }

    #[test]
    fn remove_a_cancelled_fetch_from_every_state() {
        let mut table = FetchTable::default();
        let ids = [0, 1, 2, 3].map(|request_id| insert_running_fetch(&mut table, request_id, 0));
        table.become_blocked(ids[0], Blocker::LogFrontier, VERSION_MAX);
        table.become_reading_past_result(ids[1]);
        table.become_awaiting_send_window(ids[2], 1);
        table.become_awaiting_encoder(ids[3], 2);
        ids.into_iter().for_each(|id| table.remove_fetch(id));
        table.wake_reading_fetch(PastResponse { fetch: ids[1], position: 0, result: None }, Instant::now());
        assert_eq!(table.run_next_in_window(LinkId(0)), None);
        assert_eq!(table.run_next_large_result(), None);
        assert_eq!(table.find_unconfirmed_resume(None), None);
        assert!(table.waiters.is_empty() && !table.has_large_results() && !table.has_window_queue(LinkId(0)));
    }
}
