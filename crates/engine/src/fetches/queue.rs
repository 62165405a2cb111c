//! The order in which an engine runs the fetches that wait for nothing else.
//!
//! A fetch that has started and is woken does not wait behind the new ones.
//!
//! When an engine takes over the views of another, most belong to partitions that have not changed since their resume
//! points. Their clients miss nothing yet, so they wait for the others, and move up with their partition's next change.
//! They start one partition at a time, whose rows share blocks on disk. All other fetches start in turns of their tenants.
//!
//! A takeover has thousands of tenants, so it yields as a whole to the resumes of the engine's other clients. First results
//! delay no delivery, so they get only a share of the turns of any backlog. Standbys start only if nothing else waits.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Instant;

use livejoin_data::PartitionId;
use livejoin_dataflow::{FairQueue, Tenant};
use livejoin_progress::Version;
use rustc_hash::FxHashMap;

use super::state::{FetchId, PendingFetch};

/// The fetches of one turn. A typical connection has fewer, and is answered only once all of them are.
const TURN_FETCH_COUNT_MAX: usize = 16;

/// A takeover gets a turn after at most this many other fetches.
const OVERTAKING_COUNT_MAX: usize = 4 * TURN_FETCH_COUNT_MAX;

/// This many waiting fetches mean a takeover or a reconnect of many tabs, to which background work yields.
pub(super) const FETCH_BACKLOG_COUNT_MIN: usize = 512;

/// First results get one in this many turns of a takeover.
const FIRST_RESULT_TURN_PERIOD: u64 = 4;

/// The unchanged partitions get at least one in this many turns of a takeover.
const UNCHANGED_TURN_PERIOD: u64 = 8;

#[derive(Default)]
pub(super) struct FetchQueue {
    /// The woken fetches that are in progress, and those that started too long ago for that.
    in_progress_fetches: Vec<FetchId>,
    overdue_fetches: FairQueue<FetchId>,
    ordinary_fetches: FairQueue<FetchId>,
    /// The first results that arrived during a backlog.
    deferred_first_results: FairQueue<FetchId>,
    standbys: FairQueue<FetchId>,
    /// The resumes of a takeover, except for `unchanged_resumes`.
    changed_resumes: FairQueue<FetchId>,
    /// The resumes of a takeover in partitions without a later change. No list is empty.
    unchanged_resumes: BTreeMap<PartitionId, Vec<(Tenant, FetchId)>>,
    unchanged_count: usize,
    last_started_partition: Option<PartitionId>,
    last_changes: FxHashMap<PartitionId, Version>,
    turn_count: u64,
    /// The ordinary fetches that have started since the last turn of a takeover.
    overtaking_count: usize,
}

impl FetchQueue {
    /// Returns the number of fetches that have not started, except for standbys.
    pub fn get_new_count(&self) -> usize {
        self.ordinary_fetches.get_length() + self.deferred_first_results.get_length() + self.get_takeover_count()
    }

    pub fn get_takeover_count(&self) -> usize {
        self.changed_resumes.get_length() + self.unchanged_count
    }

    pub fn has_new_standbys(&self) -> bool {
        !self.standbys.is_empty()
    }

    /// Returns whether so many fetches wait that further first results yield to them.
    fn has_backlog(&self) -> bool {
        self.ordinary_fetches.get_length() + self.get_takeover_count() >= FETCH_BACKLOG_COUNT_MIN
    }

    pub fn has_started_fetches(&self) -> bool {
        !self.in_progress_fetches.is_empty() || !self.overdue_fetches.is_empty()
    }

    #[inline]
    pub fn handle_change(&mut self, partition: PartitionId, version: Version) {
        self.last_changes.insert(partition, version);
        for (tenant, id) in self.unchanged_resumes.remove(&partition).into_iter().flatten() {
            self.unchanged_count -= 1;
            self.changed_resumes.push_back(tenant, id);
        }
    }

    pub fn push_fetch(&mut self, fetch: &PendingFetch, now: Instant) {
        let resume_version = fetch.request.resume.map(|(_, version)| version);
        match fetch.takeover_partition {
            _ if fetch.is_in_progress(now) => self.in_progress_fetches.push(fetch.id),
            _ if fetch.started_at.is_some() => self.overdue_fetches.push_back(fetch.tenant.clone(), fetch.id),
            _ if fetch.request.is_standby => self.standbys.push_back(fetch.tenant.clone(), fetch.id),
            Some(partition) if self.last_changes.get(&partition).copied() <= resume_version => {
                self.unchanged_count += 1;
                self.unchanged_resumes.entry(partition).or_default().push((fetch.tenant.clone(), fetch.id));
            }
            Some(_) => self.changed_resumes.push_back(fetch.tenant.clone(), fetch.id),
            None if resume_version.is_none() && self.has_backlog() => {
                self.deferred_first_results.push_back(fetch.tenant.clone(), fetch.id);
            }
            None => self.ordinary_fetches.push_back(fetch.tenant.clone(), fetch.id),
        }
    }

    /// Returns the woken fetches that are in progress, and about `overdue_count_max` of the other woken ones.
    pub fn pop_started_fetches(&mut self, overdue_count_max: usize) -> Vec<FetchId> {
        let mut fetches = std::mem::take(&mut self.in_progress_fetches);
        let count_max = fetches.len() + overdue_count_max;
        while fetches.len() < count_max && !self.overdue_fetches.is_empty() {
            fetches.append(&mut pop_turn(&mut self.overdue_fetches));
        }
        fetches
    }

    /// Returns a few fetches of one tenant or partition that have not started, if any.
    pub fn pop_new_fetches(&mut self) -> Vec<FetchId> {
        if self.get_new_count() == 0 {
            return pop_turn(&mut self.standbys);
        }
        let has_takeover = self.get_new_count() > self.ordinary_fetches.get_length();
        if !self.ordinary_fetches.is_empty() && (self.overtaking_count < OVERTAKING_COUNT_MAX || !has_takeover) {
            let fetches = pop_turn(&mut self.ordinary_fetches);
            self.overtaking_count += fetches.len();
            return fetches;
        }
        self.overtaking_count = 0;
        self.turn_count += 1;
        let is_first_result_turn = self.turn_count % FIRST_RESULT_TURN_PERIOD == 1 || self.get_takeover_count() == 0;
        if is_first_result_turn && !self.deferred_first_results.is_empty() {
            return pop_turn(&mut self.deferred_first_results);
        }
        let is_unchanged_turn =
            self.changed_resumes.is_empty() || self.turn_count.is_multiple_of(UNCHANGED_TURN_PERIOD);
        let fetches = is_unchanged_turn.then(|| self.pop_unchanged_resumes()).flatten();
        fetches.unwrap_or_else(|| pop_turn(&mut self.changed_resumes))
    }

    fn pop_unchanged_resumes(&mut self) -> Option<Vec<FetchId>> {
        let start = self.last_started_partition.map_or(Bound::Unbounded, Bound::Excluded);
        let next_entry = self.unchanged_resumes.range((start, Bound::Unbounded)).next();
        let partition = *next_entry.or(self.unchanged_resumes.first_key_value())?.0;
        self.last_started_partition = Some(partition);
        let waiting_fetches = self.unchanged_resumes.get_mut(&partition).expect("found above");
        let count = waiting_fetches.len().min(2 * TURN_FETCH_COUNT_MAX);
        let fetches: Vec<_> = waiting_fetches.drain(..count).map(|(_, id)| id).collect();
        if waiting_fetches.is_empty() {
            self.unchanged_resumes.remove(&partition);
        }
        self.unchanged_count -= fetches.len();
        Some(fetches)
    }
}

/// Returns a few fetches of the tenant whose turn it is.
fn pop_turn(queue: &mut FairQueue<FetchId>) -> Vec<FetchId> {
    let Some(turn) = queue.start_turn() else { return Vec::new() };
    let fetches: Vec<_> = std::iter::from_fn(|| queue.pop_item(&turn)).take(TURN_FETCH_COUNT_MAX).collect();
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
        assert_eq!(kinds[2000..], [0; 1000]);
    }

    #[test]
    fn start_other_fetches_ahead_of_a_takeover_without_starving_it() {
        let mut queue = FetchQueue::default();
        queue.handle_change(PartitionId(0), Version::new(1, 1));
        for request_id in 0..2000 {
            let mut fetch = PendingFetch::create_resume(request_id);
            fetch.takeover_partition = (request_id < 1000).then_some(PartitionId(0));
            queue.push_fetch(&fetch, fetch.received_at);
        }
        let fetches = (0..3 * (OVERTAKING_COUNT_MAX + 1)).flat_map(|_| queue.pop_new_fetches());
        assert_eq!(fetches.filter(|id| id.0 < 1000).count(), 3);
    }

    #[test]
    fn give_first_results_a_share_of_the_turns_of_a_takeover() {
        let mut queue = FetchQueue::default();
        queue.handle_change(PartitionId(0), Version::new(1, 1));
        for request_id in 0..2000 {
            let mut fetch = PendingFetch::create_resume(request_id);
            fetch.takeover_partition = (request_id < 1000).then_some(PartitionId(0));
            fetch.request.resume.take_if(|_| request_id >= 1000);
            queue.push_fetch(&fetch, fetch.received_at);
        }
        let fetches = Vec::from_iter((0..2000).flat_map(|_| queue.pop_new_fetches()));
        assert_eq!(fetches[..100].iter().filter(|id| id.0 >= 1000).count(), 25);
        assert_eq!((fetches.len(), queue.get_new_count()), (2000, 0));
    }
}
