//! The order in which an engine runs the fetches that wait for nothing else.
//!
//! A fetch that has started and is woken does not wait behind the new ones.
//!
//! New fetches start in turns of their tenants. First results delay no delivery, so they get only a share of the turns of a
//! backlog. Standbys start only if nothing else waits.

use std::time::Instant;

use livejoin_dataflow::FairQueue;

use super::state::{FetchId, PendingFetch};

/// The fetches of one turn. A typical connection has fewer, and is answered only once all of them are.
const TURN_FETCH_COUNT_MAX: usize = 16;

/// The deferred first results get a turn after at most this many other fetches.
const OVERTAKING_COUNT_MAX: usize = 4 * TURN_FETCH_COUNT_MAX;

/// This many waiting fetches are a backlog, as after a reconnect of many tabs, to which background work yields.
pub(super) const FETCH_BACKLOG_COUNT_MIN: usize = 512;

#[derive(Default)]
pub(super) struct FetchQueue {
    /// The woken fetches that are in progress, and those that started too long ago for that.
    in_progress_fetches: Vec<FetchId>,
    overdue_fetches: FairQueue<FetchId>,
    ordinary_fetches: FairQueue<FetchId>,
    /// The first results that arrived during a backlog.
    deferred_first_results: FairQueue<FetchId>,
    standbys: FairQueue<FetchId>,
    /// The ordinary fetches that have started since the last turn of `deferred_first_results`.
    overtaking_count: usize,
}

impl FetchQueue {
    /// Returns the number of fetches that have not started, except for standbys.
    pub fn get_new_count(&self) -> usize {
        self.ordinary_fetches.get_length() + self.deferred_first_results.get_length()
    }

    pub fn has_new_standbys(&self) -> bool {
        !self.standbys.is_empty()
    }

    /// Returns whether so many fetches wait that further first results yield to them.
    fn has_backlog(&self) -> bool {
        self.ordinary_fetches.get_length() >= FETCH_BACKLOG_COUNT_MIN
    }

    pub fn has_started_fetches(&self) -> bool {
        !self.in_progress_fetches.is_empty() || !self.overdue_fetches.is_empty()
    }

    pub fn push_fetch(&mut self, fetch: &PendingFetch, now: Instant) {
        let queue = if fetch.is_in_progress(now) {
            return self.in_progress_fetches.push(fetch.id);
        } else if fetch.started_at.is_some() {
            &mut self.overdue_fetches
        } else if fetch.request.is_standby {
            &mut self.standbys
        } else if fetch.request.resume.is_none() && self.has_backlog() {
            &mut self.deferred_first_results
        } else {
            &mut self.ordinary_fetches
        };
        queue.push_back(fetch.tenant.clone(), fetch.id);
    }

    /// Returns the woken fetches that are in progress, and about `overdue_count_max` of the other woken ones.
    pub fn pop_started_fetches(&mut self, overdue_count_max: usize) -> Vec<FetchId> {
        let mut fetches = std::mem::take(&mut self.in_progress_fetches);
        let count_max = fetches.len() + overdue_count_max;
        while fetches.len() < count_max && !self.overdue_fetches.is_empty() {
            fetches.append(&mut pop_turn(&mut self.overdue_fetches, TURN_FETCH_COUNT_MAX));
        }
        fetches
    }

    /// Returns a few fetches of one tenant that have not started, if any, and no standby.
    pub fn pop_new_fetches(&mut self) -> Vec<FetchId> {
        let is_deferred_turn = self.overtaking_count >= OVERTAKING_COUNT_MAX || self.ordinary_fetches.is_empty();
        if is_deferred_turn && !self.deferred_first_results.is_empty() {
            self.overtaking_count = 0;
            return pop_turn(&mut self.deferred_first_results, TURN_FETCH_COUNT_MAX);
        }
        let fetches = pop_turn(&mut self.ordinary_fetches, TURN_FETCH_COUNT_MAX);
        self.overtaking_count += fetches.len();
        fetches
    }

    /// Returns up to `count_max` standbys of one tenant that have not started. `count_max` must be positive.
    pub fn pop_new_standbys(&mut self, count_max: usize) -> Vec<FetchId> {
        pop_turn(&mut self.standbys, count_max)
    }
}

/// Returns up to `count_max` fetches of the tenant whose turn it is.
fn pop_turn(queue: &mut FairQueue<FetchId>, count_max: usize) -> Vec<FetchId> {
    let Some(turn) = queue.start_turn() else { return Vec::new() };
    let fetches: Vec<_> = std::iter::from_fn(|| queue.pop_item(&turn)).take(count_max).collect();
    queue.finish_turn(turn, fetches.len());
    fetches
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn start_resumes_before_most_first_results_and_standbys_last() {
        let mut queue = FetchQueue::default();
        // Ids below 1000 are standbys, the next 1000 resumes, and the last 1000 first results.
        for request_id in 0..3000 {
            let mut fetch = PendingFetch::create_resume(request_id);
            fetch.request.is_standby = request_id < 1000;
            fetch.request.resume.take_if(|_| request_id / 1000 != 1);
            queue.push_fetch(&fetch, fetch.received_at);
        }
        let kinds = Vec::from_iter((0..3000).flat_map(|_| queue.pop_new_fetches()).map(|id| id.0 / 1000));
        let first_result_count = kinds[..1000].iter().filter(|kind| **kind == 2).count();
        assert_eq!(first_result_count, 1000 / (OVERTAKING_COUNT_MAX + 1));
        assert!(kinds.len() == 2000 && !kinds.contains(&0));
        assert_eq!((0..1000).flat_map(|_| queue.pop_new_standbys(1)).filter(|id| id.0 < 1000).count(), 1000);
    }
}
