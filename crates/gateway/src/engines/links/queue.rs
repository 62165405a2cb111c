//! The order in which a link's waiting fetches are sent, and which of them count as in flight.
//!
//! Each tenant has a bounded number of fetches *admitted*: in the link's queue or in flight. Its others wait in a queue
//! of its own, so one tenant's requests delay other tenants by at most that number.
//!
//! In either queue, half of the turns go to the active subscriptions whose connection was updated last, since it is the
//! most likely to have a change pending. A quarter go to those whose connection is furthest behind, and a quarter to new
//! subscriptions, so that nothing starves under overload. Among those, resumes and whole results alternate.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId};
use livejoin_progress::Version;
use livejoin_protocol::view::{Fetch, ViewRequest};
use rustc_hash::FxHashMap;

use crate::engines::ViewKey;

/// Exceeds the subscriptions of a typical connection, which is answered only once all of them are.
const TENANT_FETCH_COUNT_MAX: usize = 32;

/// A fetch stops counting as in flight after this time, so that fetches which wait for a lagging input or for a
/// future version cannot block the others.
const ADMISSION_TIMEOUT: Duration = Duration::from_millis(200);

/// Once this many expired fetches are unanswered, those that wait only for their turn on a saturated engine stay in flight.
const EXPIRED_COUNT_MAX: usize = 512;

/// No further fetch joins a link's send queue of this size, so large parameters cannot make it overflow.
const SEND_QUEUE_BYTES_MAX: usize = 1 << 20;

/// Sends the `fetches` that fit the send queue of `link`, and takes no others. Returns their number.
pub fn send_fitting_fetches(
    environment: &mut dyn Environment,
    link: LinkId,
    mut fetches: impl Iterator<Item = Fetch>,
) -> usize {
    let (mut batch, mut queued_bytes) = (Vec::new(), environment.get_queued_bytes(link));
    while queued_bytes < SEND_QUEUE_BYTES_MAX
        && let Some(fetch) = fetches.next()
    {
        queued_bytes += fetch.parameters.len();
        batch.push(fetch);
    }
    let fetch_count = batch.len();
    if fetch_count > 0 {
        environment.send_message(link, ViewRequest::Fetch(batch).into());
    }
    fetch_count
}

pub struct QueuedFetch {
    pub view: ViewKey,
    pub tenant: Arc<str>,
    /// `None` for a first result.
    pub connection_version: Option<Version>,
    pub is_resume: bool,
}

/// Holds request ids.
#[derive(Default)]
struct PriorityQueue {
    active: BTreeSet<(Version, u64)>,
    /// Without and with a resume point.
    first_results: [BTreeSet<u64>; 2],
    was_resume_last: bool,
    turn_count: u64,
}

impl PriorityQueue {
    fn push_request(&mut self, request_id: u64, fetch: &QueuedFetch) {
        match fetch.connection_version {
            Some(version) => self.active.insert((version, request_id)),
            None => self.first_results[usize::from(fetch.is_resume)].insert(request_id),
        };
    }

    /// Returns whether the request was present.
    fn remove_request(&mut self, request_id: u64, fetch: &QueuedFetch) -> bool {
        match fetch.connection_version {
            Some(version) => self.active.remove(&(version, request_id)),
            None => self.first_results[usize::from(fetch.is_resume)].remove(&request_id),
        }
    }

    fn pop_request(&mut self) -> Option<u64> {
        let turn = self.turn_count % 4;
        let [has_whole_result, has_resume] = self.first_results.each_ref().map(|ids| !ids.is_empty());
        let request_id = if (has_whole_result || has_resume) && (turn == 3 || self.active.is_empty()) {
            self.was_resume_last = has_resume && !(has_whole_result && self.was_resume_last);
            self.first_results[usize::from(self.was_resume_last)].pop_first()?
        } else {
            if turn == 2 { self.active.pop_first() } else { self.active.pop_last() }?.1
        };
        self.turn_count += 1;
        Some(request_id)
    }
}

#[derive(Default)]
struct TenantFetches {
    admitted_count: usize,
    /// Empty unless `admitted_count` is at its limit.
    waiting: PriorityQueue,
}

/// Needs no bound of its own, because it holds at most one entry per cursor.
#[derive(Default)]
pub struct FetchQueue {
    /// The waiting and the admitted fetches, by request id.
    fetches: FxHashMap<u64, QueuedFetch>,
    /// Randomly seeded, because clients may choose their subject. Never iterated.
    tenants: HashMap<Arc<str>, TenantFetches>,
    admitted: PriorityQueue,
    /// Those of `fetches` that are not sent.
    queued_ids: BTreeSet<u64>,
    /// The time at which each fetch in flight was sent.
    sent_times: BTreeMap<u64, Instant>,
    /// The unanswered fetches that no longer count as in flight.
    expired_ids: BTreeMap<u64, ViewKey>,
    /// The request id at which `list_next_sent` continues.
    next_listed_id: u64,
}

impl FetchQueue {
    pub fn get_queued_count(&self) -> usize {
        self.queued_ids.len()
    }

    pub fn get_sent_count(&self) -> usize {
        self.sent_times.len()
    }

    pub fn get_expired_count(&self) -> usize {
        self.expired_ids.len()
    }

    pub fn get_unanswered_count(&self) -> usize {
        self.fetches.len() + self.expired_ids.len()
    }

    /// Returns up to `count_max` sent fetches with request ids through `id_max`. Successive calls cycle through all of them.
    pub fn list_next_sent(&mut self, id_max: u64, count_max: usize) -> Vec<(u64, ViewKey)> {
        let ids = self.next_listed_id.min(id_max)..=id_max;
        let in_flight = self.sent_times.range(ids.clone()).map(|(id, _)| (*id, self.fetches[id].view));
        let expired = self.expired_ids.range(ids).map(|(id, view)| (*id, *view));
        let mut fetches = Vec::from_iter(in_flight.take(count_max + 1).chain(expired.take(count_max + 1)));
        fetches.sort_unstable();
        self.next_listed_id = fetches.get(count_max).map_or(0, |(id, _)| *id);
        fetches.truncate(count_max);
        fetches
    }

    /// Yields the views of the fetches that are not sent, the newest first.
    pub fn iter_newest_views(&self) -> impl Iterator<Item = ViewKey> {
        self.queued_ids.iter().rev().map(|request_id| self.fetches[request_id].view)
    }

    pub fn push_fetch(&mut self, request_id: u64, fetch: QueuedFetch) {
        let tenant = self.tenants.entry(fetch.tenant.clone()).or_default();
        if tenant.admitted_count < TENANT_FETCH_COUNT_MAX {
            tenant.admitted_count += 1;
            self.admitted.push_request(request_id, &fetch);
        } else {
            tenant.waiting.push_request(request_id, &fetch);
        }
        self.fetches.insert(request_id, fetch);
        self.queued_ids.insert(request_id);
    }

    /// Forgets an answered or cancelled fetch, and admits the next one of its tenant.
    pub fn remove_fetch(&mut self, request_id: u64) {
        self.expired_ids.remove(&request_id);
        let Some(fetch) = self.fetches.remove(&request_id) else { return };
        self.queued_ids.remove(&request_id);
        let tenant = self.tenants.get_mut(&fetch.tenant).expect("a fetch's tenant is listed");
        if tenant.waiting.remove_request(request_id, &fetch) {
            return;
        }
        self.admitted.remove_request(request_id, &fetch);
        self.sent_times.remove(&request_id);
        match tenant.waiting.pop_request() {
            Some(next_id) => self.admitted.push_request(next_id, &self.fetches[&next_id]),
            None if tenant.admitted_count == 1 => _ = self.tenants.remove(&fetch.tenant),
            None => tenant.admitted_count -= 1,
        }
    }

    /// Returns the request id and the view of the next fetch, which is then in flight.
    pub fn send_fetch(&mut self, now: Instant) -> Option<(u64, ViewKey)> {
        let request_id = self.admitted.pop_request()?;
        self.queued_ids.remove(&request_id);
        self.sent_times.insert(request_id, now);
        Some((request_id, self.fetches[&request_id].view))
    }

    /// `is_awaiting_turn` gets the request id and the view of a fetch. It returns whether only the engine's load delays it.
    pub fn expire_fetches(&mut self, now: Instant, is_awaiting_turn: impl Fn(u64, ViewKey) -> bool) {
        let expired = self.sent_times.iter().filter(|(_, sent_at)| **sent_at + ADMISSION_TIMEOUT <= now);
        let request_ids: Vec<u64> = expired.map(|(request_id, _)| *request_id).collect();
        for request_id in request_ids {
            let view = self.fetches[&request_id].view;
            if self.expired_ids.len() < EXPIRED_COUNT_MAX || !is_awaiting_turn(request_id, view) {
                self.remove_fetch(request_id);
                self.expired_ids.insert(request_id, view);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn push_fetch(queue: &mut FetchQueue, request_id: u64, tenant: &str, connection_position: Option<u64>) {
        let connection_version = connection_position.map(|position| Version::new(1, position));
        queue.push_fetch(
            request_id,
            QueuedFetch { view: ViewKey::default(), tenant: tenant.into(), connection_version, is_resume: false },
        );
    }

    fn send_fetches(queue: &mut FetchQueue, now: Instant, count: usize) -> Vec<u64> {
        std::iter::from_fn(|| queue.send_fetch(now)).take(count).map(|(request_id, _)| request_id).collect()
    }

    #[test]
    fn prefer_the_newest_connection_versions_and_starve_no_other_fetch() {
        let mut queue = FetchQueue::default();
        (1..=100).for_each(|position| push_fetch(&mut queue, position, &position.to_string(), Some(position)));
        push_fetch(&mut queue, 200, "a", None);
        assert_eq!(send_fetches(&mut queue, Instant::now(), 8), [100, 99, 1, 200, 98, 97, 2, 96]);
    }

    #[test]
    fn send_a_fetch_at_once_behind_a_burst_of_another_tenant() {
        let (mut queue, start) = (FetchQueue::default(), Instant::now());
        (0..10_000).for_each(|request_id| push_fetch(&mut queue, request_id, "a", None));
        assert_eq!(send_fetches(&mut queue, start, 128), Vec::from_iter(0..32));
        push_fetch(&mut queue, 10_000, "b", None);
        assert_eq!(send_fetches(&mut queue, start, 128), [10_000]);

        [5, 33, 6].into_iter().for_each(|request_id| queue.remove_fetch(request_id));
        assert_eq!(send_fetches(&mut queue, start, 128), [32, 34]);
        queue.expire_fetches(start + ADMISSION_TIMEOUT, |_, _| true);
        assert_eq!(send_fetches(&mut queue, start, 128), Vec::from_iter(35..67));
        (0..=10_000).for_each(|request_id| queue.remove_fetch(request_id));
        assert!(queue.tenants.is_empty() && queue.fetches.is_empty() && queue.sent_times.is_empty());
        assert!(queue.expired_ids.is_empty() && queue.queued_ids.is_empty());
    }
}
