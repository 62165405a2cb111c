//! The order in which a link's waiting fetches are sent.
//!
//! Active subscriptions come first, because their connections are stopped. Among them, the connection that was updated
//! last is the most likely to have a change pending. First results are sent in rounds, in which each partition has the
//! same quota, so that one tenant's requests delay other tenants by at most one round.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use livejoin_data::PartitionId;
use livejoin_progress::Version;
use rustc_hash::FxHashMap;

use super::ViewKey;

/// Exceeds the subscriptions of a typical connection, which is answered only once all of them are.
const ROUND_FETCH_COUNT_MAX: u64 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    Active { connection_version: Reverse<Version> },
    FirstResult { round: u64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct QueueKey {
    priority: Priority,
    request_id: u64,
}

/// Needs no bound of its own, because it holds at most one entry per cursor.
#[derive(Default)]
pub(super) struct FetchQueue {
    entries: BTreeMap<QueueKey, ViewKey>,
    current_round: u64,
    /// The quota that each partition has used since round 0.
    used_quotas: FxHashMap<PartitionId, u64>,
}

impl FetchQueue {
    pub fn get_length(&self) -> usize {
        self.entries.len()
    }

    /// `connection_version` is `None` for a first result.
    pub fn push_fetch(
        &mut self,
        request_id: u64,
        (view, partition): (ViewKey, PartitionId),
        connection_version: Option<Version>,
    ) -> QueueKey {
        if self.entries.is_empty() {
            (self.current_round, self.used_quotas) = (0, FxHashMap::default());
        }
        let priority = match connection_version {
            Some(version) => Priority::Active { connection_version: Reverse(version) },
            None => {
                let used_quota = self.used_quotas.entry(partition).or_default();
                let index = (*used_quota).max(self.current_round * ROUND_FETCH_COUNT_MAX);
                *used_quota = index + 1;
                Priority::FirstResult { round: index / ROUND_FETCH_COUNT_MAX }
            }
        };
        let key = QueueKey { priority, request_id };
        self.entries.insert(key, view);
        key
    }

    pub fn remove_fetch(&mut self, key: QueueKey) {
        self.entries.remove(&key);
    }

    /// Returns the request id and the view of the next fetch.
    pub fn pop_fetch(&mut self) -> Option<(u64, ViewKey)> {
        let (key, view) = self.entries.pop_first()?;
        if let Priority::FirstResult { round } = key.priority {
            self.current_round = round;
        }
        Some((key.request_id, view))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn push_fetch(queue: &mut FetchQueue, request_id: u64, partition: u32, connection_position: Option<u64>) {
        let connection_version = connection_position.map(|position| Version::new(1, position));
        queue.push_fetch(request_id, (ViewKey::default(), PartitionId(partition)), connection_version);
    }

    fn pop_request_ids(queue: &mut FetchQueue, count: usize) -> Vec<u64> {
        std::iter::from_fn(|| queue.pop_fetch()).take(count).map(|(request_id, _)| request_id).collect()
    }

    #[test]
    fn send_active_subscriptions_first_and_the_newest_connection_version_first() {
        let mut queue = FetchQueue::default();
        for (request_id, position) in [(1, None), (2, Some(10)), (3, Some(30)), (4, Some(10))] {
            push_fetch(&mut queue, request_id, 0, position);
        }
        assert_eq!(pop_request_ids(&mut queue, usize::MAX), [3, 2, 4, 1]);
    }

    #[test]
    fn delay_a_first_result_by_at_most_one_round_of_another_partition() {
        let mut queue = FetchQueue::default();
        (0..10_000).for_each(|request_id| push_fetch(&mut queue, request_id, 0, None));
        assert_eq!(pop_request_ids(&mut queue, 100), Vec::from_iter(0..100));
        push_fetch(&mut queue, 10_000, 1, None);
        assert_eq!(pop_request_ids(&mut queue, 30), Vec::from_iter((100..128).chain([10_000, 128])));
    }
}
