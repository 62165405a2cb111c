//! The views that are open on one link, by the id that the engine knows, and the transfers of their large events.

use std::time::{Duration, Instant};

use livejoin_progress::Version;
use livejoin_protocol::view::{ViewId, ViewRequest};
use rustc_hash::{FxHashMap, FxHashSet};

use super::chunks::{ChunkBuffers, TransferProgress};
use crate::engines::ViewKey;

/// The time for which the rate of a transfer is measured before it is judged.
const MEASUREMENT_DURATION_MIN: Duration = Duration::from_secs(1);

/// A transfer is slow if its remainder needs this long at the measured rate.
const REMAINING_DURATION_MIN: Duration = Duration::from_secs(2);

pub struct WithheldView {
    /// The frontier that the view had at `ViewEvent::Withheld`. It replaces the link's.
    pub frontier: Option<Version>,
    pub withheld_at: Instant,
}

#[derive(Clone, Copy)]
pub struct SlowTransfer {
    pub view: ViewKey,
    pub started_at: Instant,
}

#[derive(Default)]
pub struct OpenViews {
    keys: FxHashMap<ViewId, ViewKey>,
    withheld_views: FxHashMap<ViewId, WithheldView>,
    chunks: ChunkBuffers,
    /// The views that were closed since the last requests.
    closed_views: Vec<ViewId>,
    /// The views that were abandoned since the last requests.
    abandoned_views: FxHashSet<ViewId>,
    /// The view and the request id of each sent fetch that has lost its cursors since the last requests.
    cancelled_fetches: Vec<(ViewId, u64)>,
}

impl OpenViews {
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

    pub fn insert_view(&mut self, id: ViewId, key: ViewKey) {
        self.keys.insert(id, key);
    }

    pub(super) fn remove_view(&mut self, id: ViewId, needs_request: bool) {
        self.keys.remove(&id);
        self.withheld_views.remove(&id);
        self.chunks.remove_view(id);
        self.closed_views.extend(needs_request.then_some(id));
    }

    /// Ignores the view's further events, but leaves it open on the engine.
    pub fn abandon_view(&mut self, id: ViewId) {
        self.remove_view(id, false);
        self.abandoned_views.insert(id);
    }

    pub fn cancel_fetch(&mut self, id: ViewId, request_id: u64) {
        self.cancelled_fetches.push((id, request_id));
    }

    pub fn withhold_view(&mut self, id: ViewId, view: WithheldView) {
        self.withheld_views.insert(id, view);
    }

    pub fn release_view(&mut self, id: ViewId) {
        self.withheld_views.remove(&id);
    }

    pub fn find_withheld_view(&self, id: ViewId) -> Option<&WithheldView> {
        self.withheld_views.get(&id)
    }

    pub fn has_transfer(&self, id: ViewId) -> bool {
        self.withheld_views.contains_key(&id) || self.chunks.has_view(id)
    }

    pub(super) fn has_withheld_views(&self) -> bool {
        !self.withheld_views.is_empty()
    }

    pub(super) fn get_withheld_count(&self) -> usize {
        self.withheld_views.len()
    }

    pub fn iter_withheld_keys(&self) -> impl Iterator<Item = ViewKey> {
        self.withheld_views.keys().map(|id| self.keys[id])
    }

    pub fn get_chunks_mut(&mut self) -> &mut ChunkBuffers {
        &mut self.chunks
    }

    pub(super) fn iter_slow_transfers(&self, now: Instant) -> impl Iterator<Item = SlowTransfer> {
        let is_slow = move |progress: &TransferProgress| {
            let duration = now - progress.started_at;
            let remaining_ratio = progress.remaining_bytes as f64 / progress.received_bytes as f64;
            duration >= MEASUREMENT_DURATION_MIN
                && duration.as_secs_f64() * remaining_ratio >= REMAINING_DURATION_MIN.as_secs_f64()
        };
        self.chunks.list_progress().filter(move |(_, progress)| is_slow(progress)).map(|(id, progress)| {
            // The events of a withheld view count as one transfer: a move discards an answer that awaits its deltas.
            let started_at = self.withheld_views.get(&id).map_or(progress.started_at, |view| view.withheld_at);
            SlowTransfer { view: self.keys[&id], started_at }
        })
    }

    pub(super) fn send_requests(&mut self, mut send_request: impl FnMut(ViewRequest)) {
        if !self.closed_views.is_empty() {
            send_request(ViewRequest::Close(std::mem::take(&mut self.closed_views)));
        }
        let abandoned_views = std::mem::take(&mut self.abandoned_views);
        self.cancelled_fetches.retain(|(view, _)| self.keys.contains_key(view) || abandoned_views.contains(view));
        if !self.cancelled_fetches.is_empty() {
            send_request(ViewRequest::Cancel(std::mem::take(&mut self.cancelled_fetches)));
        }
    }
}
