//! The order in which a link's waiting fetches are sent.
//!
//! Half of the turns go to the active subscriptions whose connection was updated last, since it is the most likely to
//! have a change pending. A quarter go to those whose connection is furthest behind, and a quarter to first results, so
//! that nothing starves under overload. First results are sent in rounds, in which each partition has the same quota, so
//! that one tenant's requests delay other tenants by at most one round.

use std::collections::BTreeMap;

use livejoin_data::PartitionId;
use livejoin_progress::Version;
use rustc_hash::FxHashMap;

use super::ViewKey;

/// Exceeds the subscriptions of a typical connection, which is answered only once all of them are.
const ROUND_FETCH_COUNT_MAX: u64 = 32;

#[derive(Clone, Copy)]
pub(super) enum QueueKey {
    Active { connection_version: Version, request_id: u64 },
    FirstResult { round: u64, request_id: u64 },
}

/// Needs no bound of its own, because it holds at most one entry per cursor.
#[derive(Default)]
pub(super) struct FetchQueue {
    active: BTreeMap<(Version, u64), ViewKey>,
    first_results: BTreeMap<(u64, u64), ViewKey>,
    turn_count: u64,
    current_round: u64,
    /// The quota that each partition has used since round 0.
    used_quotas: FxHashMap<PartitionId, u64>,
}

impl FetchQueue {
    pub fn get_length(&self) -> usize {
        self.active.len() + self.first_results.len()
    }

    /// `connection_version` is `None` for a first result.
    pub fn push_fetch(
        &mut self,
        request_id: u64,
        (view, partition): (ViewKey, PartitionId),
        connection_version: Option<Version>,
    ) -> QueueKey {
        if let Some(connection_version) = connection_version {
            self.active.insert((connection_version, request_id), view);
            return QueueKey::Active { connection_version, request_id };
        }
        if self.first_results.is_empty() {
            (self.current_round, self.used_quotas) = (0, FxHashMap::default());
        }
        let used_quota = self.used_quotas.entry(partition).or_default();
        let index = (*used_quota).max(self.current_round * ROUND_FETCH_COUNT_MAX);
        *used_quota = index + 1;
        let round = index / ROUND_FETCH_COUNT_MAX;
        self.first_results.insert((round, request_id), view);
        QueueKey::FirstResult { round, request_id }
    }

    pub fn remove_fetch(&mut self, key: QueueKey) {
        match key {
            QueueKey::Active { connection_version, request_id } => {
                self.active.remove(&(connection_version, request_id))
            }
            QueueKey::FirstResult { round, request_id } => self.first_results.remove(&(round, request_id)),
        };
    }

    /// Returns the request id and the view of the next fetch.
    pub fn pop_fetch(&mut self) -> Option<(u64, ViewKey)> {
        let turn = self.turn_count % 4;
        self.turn_count += u64::from(self.get_length() > 0);
        if (turn == 3 || self.active.is_empty())
            && let Some(((round, request_id), view)) = self.first_results.pop_first()
        {
            self.current_round = round;
            return Some((request_id, view));
        }
        let ((_, request_id), view) = if turn == 2 { self.active.pop_first() } else { self.active.pop_last() }?;
        Some((request_id, view))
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
    fn prefer_the_newest_connection_versions_and_starve_no_other_fetch() {
        let mut queue = FetchQueue::default();
        (1..=100).for_each(|position| push_fetch(&mut queue, position, 0, Some(position)));
        push_fetch(&mut queue, 200, 0, None);
        assert_eq!(pop_request_ids(&mut queue, 8), [100, 99, 1, 200, 98, 97, 2, 96]);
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
