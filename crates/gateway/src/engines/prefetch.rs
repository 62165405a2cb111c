//! Prefetches the cursors and views that the next deliveries read. No method changes state.
//!
//! A delivery follows a chain of ids through memory that is rarely cached. Each pass here takes one step of that chain
//! for several deliveries, so that their cache misses overlap.

use livejoin_data::{prefetch_address, prefetch_value};
use livejoin_protocol::view::ViewEvent;
use smallvec::SmallVec;

use super::{CursorId, Engines, LinkKey};

/// Bounds the prefetched data, which must stay in the cache until it is read.
const EVENT_COUNT_MAX: usize = 64;
const CURSORS_PER_VIEW_MAX: usize = 8;

impl Engines {
    /// Prefetches what applying the first deltas among `events` reads.
    pub(super) fn prefetch_deltas(&self, link: LinkKey, events: &[ViewEvent]) {
        let find_key = |event: &ViewEvent| match event {
            ViewEvent::Delta { view, .. } => self.links[link].views.get(view).copied(),
            _ => None,
        };
        let keys: SmallVec<[_; EVENT_COUNT_MAX]> = events.iter().take(EVENT_COUNT_MAX).filter_map(find_key).collect();
        let views = keys.iter().map(|&key| &self.views[key]);
        views.clone().for_each(prefetch_value);
        for view in views.clone() {
            prefetch_address(view.cursors.as_ptr());
            prefetch_address(view.deltas.as_slices().0.as_ptr());
        }
        for &id in views.flat_map(|view| view.cursors.iter().take(CURSORS_PER_VIEW_MAX)) {
            prefetch_value(&self.cursors[id]);
        }
    }

    pub fn prefetch_cursors(&self, ids: &[CursorId]) {
        ids.iter().for_each(|&id| prefetch_value(&self.cursors[id]));
        let busy_cursors = ids.iter().map(|&id| &self.cursors[id]).filter(|cursor| cursor.idle_link.is_none());
        busy_cursors.for_each(|cursor| prefetch_value(&self.views[cursor.view]));
    }
}
