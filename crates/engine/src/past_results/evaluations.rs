//! Admits evaluations by their memory, which is known only once they run.
//!
//! An evaluation starts with a small reservation, and doubles it whenever it outgrows it. A reservation is granted only if as
//! many bytes stay free, so large evaluations never take the room of small ones. One that cannot grow is cancelled, and waits
//! for the larger reservation; by the doubling, that wastes at most twice its work. One evaluation at a time needs no
//! reservation, so that a view of any size resumes.

use std::collections::BTreeMap;
use std::time::Instant;

use livejoin_cluster::{MemoryPool, Priority, Reservation};
use livejoin_dataflow::{Dataflow, Evaluation, FairQueue, Tenant};

use super::PastResult;
use crate::fetches::FetchId;
use crate::memory::MEMORY_WAIT_TIMEOUT;

/// The first reservation is one part in this many of `Evaluations::bytes_max`.
const RUNNING_COUNT_MAX: usize = 128;
/// An evaluation with one part in this many of a full pool may never fit beside its view, so its resume is reset. A smaller one
/// is refused, and its client tries again with its token.
const RESET_BYTES_DIVISOR: usize = 4;

/// The right to run one evaluation.
pub(super) struct Grant {
    tenant: Tenant,
    /// `None` if it may grow until the memory pool is full.
    bytes_max: Option<usize>,
}

struct RunningEvaluation {
    evaluation: Evaluation,
    grant: Grant,
    /// The part of the grant that is not allocated yet.
    reservation: Reservation,
}

pub(super) struct Evaluations {
    memory_pool: MemoryPool,
    bytes_max: usize,
    /// By the reservation that they need. No queue is empty, but it may have cancelled fetches.
    queues: BTreeMap<usize, FairQueue<FetchId>>,
    running: BTreeMap<FetchId, RunningEvaluation>,
    /// The queues take turns to run without a reservation. This is the key of the last one.
    last_unlimited_bytes: usize,
    /// Since when the queues have waited for room in the pool.
    blocked_since: Option<Instant>,
}

impl Evaluations {
    pub fn new(memory_pool: MemoryPool, bytes_max: usize) -> Self {
        let bytes_max = memory_pool.limit_buffer_bytes(bytes_max);
        Self {
            memory_pool,
            bytes_max,
            queues: BTreeMap::new(),
            running: BTreeMap::new(),
            last_unlimited_bytes: 0,
            blocked_since: None,
        }
    }

    pub fn queue_evaluation(&mut self, fetch: FetchId, tenant: Tenant) {
        self.queues.entry(self.get_initial_bytes()).or_default().push_back(tenant, fetch);
    }

    /// `grant` must be that of the last `pop_admitted`.
    pub fn add_evaluation(&mut self, fetch: FetchId, grant: Grant, evaluation: Evaluation) {
        let reservation = self.memory_pool.reserve_bytes(grant.bytes_max.unwrap_or(0));
        self.running.insert(fetch, RunningEvaluation { evaluation, grant, reservation });
    }

    pub fn remove_evaluation(&mut self, fetch: FetchId) {
        self.running.remove(&fetch);
    }

    pub fn iter_running(&mut self) -> impl Iterator<Item = (FetchId, &mut Evaluation)> {
        self.running.iter_mut().map(|(fetch, running)| (*fetch, &mut running.evaluation))
    }

    pub fn has_work(&self) -> bool {
        self.running.values().any(|running| running.evaluation.has_output()) || self.choose_queue().is_some()
    }

    /// Returns the next fetch that may start its evaluation.
    pub fn pop_admitted(&mut self) -> Option<(FetchId, Grant)> {
        let (byte_count, is_limited) = self.choose_queue()?;
        if !is_limited {
            self.last_unlimited_bytes = byte_count;
        }
        let queue = self.queues.get_mut(&byte_count)?;
        let turn = queue.start_turn()?;
        let grant = Grant { tenant: turn.get_tenant().clone(), bytes_max: is_limited.then_some(byte_count) };
        let fetch = queue.pop_item(&turn).expect("a turn has an item");
        queue.finish_turn(turn, 1);
        self.queues.retain(|_, queue| !queue.is_empty());
        Some((fetch, grant))
    }

    /// Removes and returns the queued fetches once the memory pool has had no room for them for `MEMORY_WAIT_TIMEOUT`.
    pub fn take_overdue_fetches(&mut self, now: Instant) -> Vec<FetchId> {
        let is_blocked = !self.queues.is_empty() && !self.memory_pool.has_room(Priority::Resume);
        self.blocked_since = is_blocked.then(|| self.blocked_since.unwrap_or(now));
        if self.blocked_since.take_if(|time| *time + MEMORY_WAIT_TIMEOUT <= now).is_none() {
            return Vec::new();
        }
        std::mem::take(&mut self.queues).values().flat_map(|queue| queue.iter_items().copied()).collect()
    }

    /// Extends or cancels the evaluations that have outgrown their grant. Returns the one without a limit if it has filled
    /// the memory pool, with its outcome.
    pub fn update_reservations(&mut self, dataflow: &Dataflow) -> Option<(FetchId, PastResult)> {
        let initial_bytes = self.get_initial_bytes();
        let mut oversized_fetch = None;
        let has_outgrown_grant = |fetch: &FetchId, running: &mut RunningEvaluation| {
            let used_bytes = dataflow.estimate_evaluation_bytes(&running.evaluation);
            let Some(bytes_max) = running.grant.bytes_max else {
                let is_oversized = used_bytes > initial_bytes && !self.memory_pool.has_room(Priority::Update);
                let is_large = used_bytes > self.memory_pool.get_capacity_bytes() / RESET_BYTES_DIVISOR;
                let result = if is_large { PastResult::Expired } else { PastResult::Refused };
                oversized_fetch = is_oversized.then_some((*fetch, result));
                return false;
            };
            running.reservation.set_byte_count(bytes_max.saturating_sub(used_bytes));
            used_bytes > bytes_max
        };
        for (fetch, mut running) in Vec::from_iter(self.running.extract_if(.., has_outgrown_grant)) {
            let byte_count = (dataflow.estimate_evaluation_bytes(&running.evaluation) + 1).next_power_of_two();
            if self.can_reserve(byte_count) {
                running.grant.bytes_max = Some(byte_count);
            } else if self.can_run_unlimited() && self.queues.is_empty() {
                running.grant.bytes_max = None;
            } else {
                self.queues.entry(byte_count).or_default().push_back(running.grant.tenant, fetch);
                continue;
            }
            self.running.insert(fetch, running);
        }
        oversized_fetch
    }

    fn get_initial_bytes(&self) -> usize {
        (self.bytes_max / RUNNING_COUNT_MAX).next_power_of_two()
    }

    /// Returns the key of a queue whose next evaluation may start, and whether it gets a reservation.
    fn choose_queue(&self) -> Option<(usize, bool)> {
        let smallest = *self.queues.keys().next()?;
        let mut too_large = self.queues.keys().copied().filter(|byte_count| !self.can_reserve(*byte_count));
        let unlimited = too_large.clone().find(|it| *it > self.last_unlimited_bytes).or_else(|| too_large.next());
        match unlimited.filter(|_| self.can_run_unlimited()) {
            Some(byte_count) => Some((byte_count, false)),
            None => self.can_reserve(smallest).then_some((smallest, true)),
        }
    }

    fn can_reserve(&self, byte_count: usize) -> bool {
        let granted_bytes: usize = self.running.values().filter_map(|running| running.grant.bytes_max).sum();
        let free_bytes =
            self.bytes_max.saturating_sub(granted_bytes).min(self.memory_pool.get_free_bytes(Priority::Resume));
        byte_count <= free_bytes / 2
    }

    fn can_run_unlimited(&self) -> bool {
        self.memory_pool.has_room(Priority::Resume) && self.running.values().all(|it| it.grant.bytes_max.is_some())
    }
}
