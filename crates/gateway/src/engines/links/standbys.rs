//! The standby views of one link, and the requests that open, promote and demote them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use livejoin_data::PartitionId;
use livejoin_protocol::view::{Promotion, ViewId, ViewRequest};
use rustc_hash::FxHashMap;

use crate::engines::ViewKey;

/// After this time a fetch no longer counts as in flight, so that slow views do not block the others.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(1);

/// For this long after an engine has dropped a standby for lack of capacity, its partition gets none there, except for a view
/// that has to leave its engine.
const OVERLOAD_BACKOFF: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct LinkStandbys {
    /// The views whose first open standby is on this link.
    pub protected_view_count: usize,
    keys: FxHashMap<ViewId, ViewKey>,
    /// The standbys whose fetch is not sent yet.
    queued_ids: BTreeSet<ViewId>,
    /// The time at which each fetch in flight was sent.
    sent_times: BTreeMap<ViewId, Instant>,
    /// The end of each partition's `OVERLOAD_BACKOFF`.
    backoff_ends: FxHashMap<PartitionId, Instant>,
    /// The requests since the last `send_requests`. A view that is in both was demoted first.
    demotions: Vec<ViewId>,
    promotions: BTreeMap<ViewId, Promotion>,
    /// The standbys of the views that were closed since the last tick.
    unused_ids: Vec<ViewId>,
    /// By unanswered standby: the abandoned view whose state it will share.
    abandoned_ids: FxHashMap<ViewId, ViewId>,
}

impl LinkStandbys {
    pub fn get_count(&self) -> usize {
        self.keys.len()
    }

    pub fn find_key(&self, id: ViewId) -> Option<ViewKey> {
        self.keys.get(&id).copied()
    }

    pub fn list_sorted_keys(&self) -> Vec<ViewKey> {
        let mut keys = Vec::from_iter(self.keys.values().copied());
        keys.sort_unstable();
        keys
    }

    pub fn queue_standby(&mut self, id: ViewId, key: ViewKey) {
        self.keys.insert(id, key);
        self.queued_ids.insert(id);
    }

    /// Returns the next standby to fetch, unless `in_flight_count_max` fetches are in flight.
    pub fn send_fetch(&mut self, in_flight_count_max: usize, now: Instant) -> Option<(ViewId, ViewKey)> {
        if self.sent_times.len() >= in_flight_count_max {
            return None;
        }
        let id = self.queued_ids.pop_first()?;
        self.sent_times.insert(id, now);
        Some((id, self.keys[&id]))
    }

    /// Closes `abandoned_id` at the tick after the standby `id` has been opened or removed.
    pub fn close_with_answer(&mut self, id: ViewId, abandoned_id: ViewId) {
        self.abandoned_ids.insert(id, abandoned_id);
    }

    pub fn finish_fetch(&mut self, id: ViewId) {
        self.sent_times.remove(&id);
        self.unused_ids.extend(self.abandoned_ids.remove(&id));
    }

    pub(super) fn expire_fetches(&mut self, now: Instant) {
        self.sent_times.retain(|_, sent_at| now < *sent_at + ADMISSION_TIMEOUT);
    }

    pub fn record_overload(&mut self, partition: PartitionId, now: Instant) {
        self.backoff_ends.insert(partition, now + OVERLOAD_BACKOFF);
    }

    pub fn is_overloaded(&self, partition: PartitionId, now: Instant) -> bool {
        self.backoff_ends.get(&partition).is_some_and(|end| now < *end)
    }

    /// Returns whether the engine knows the view.
    pub(super) fn remove_standby(&mut self, id: ViewId) -> bool {
        self.keys.remove(&id);
        self.finish_fetch(id);
        !self.queued_ids.remove(&id)
    }

    /// The engine learns it at the next tick, with the fetches of new standbys. A request of its own would wake the engine.
    pub fn remove_unused_standby(&mut self, id: ViewId) {
        if self.remove_standby(id) {
            self.unused_ids.push(id);
        }
    }

    pub(super) fn take_unused_ids(&mut self) -> Vec<ViewId> {
        std::mem::take(&mut self.unused_ids)
    }

    pub fn promote_standby(&mut self, promotion: Promotion) {
        self.keys.remove(&promotion.view);
        self.promotions.insert(promotion.view, promotion);
    }

    pub(super) fn add_demoted_view(&mut self, id: ViewId, key: ViewKey) {
        self.keys.insert(id, key);
        self.promotions.remove(&id);
        self.demotions.push(id);
    }

    pub(super) fn send_requests(&mut self, mut send_request: impl FnMut(ViewRequest)) {
        if !self.demotions.is_empty() {
            send_request(ViewRequest::Demote(std::mem::take(&mut self.demotions)));
        }
        if !self.promotions.is_empty() {
            send_request(ViewRequest::Promote(std::mem::take(&mut self.promotions).into_values().collect()));
        }
    }
}
