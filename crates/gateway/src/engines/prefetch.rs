//! Prefetches the cursors and views that the next deliveries read.
//!
//! A delivery follows a chain of ids through memory that is rarely cached. Each pass here takes one step of that chain
//! for several deliveries, so that their cache misses overlap.

use livejoin_data::{prefetch_address, prefetch_value};
use livejoin_protocol::view::ViewEvent;
use smallvec::SmallVec;

use super::CursorId;
use super::cursors::CursorTable;
use super::links::EngineLink;
use super::views::ViewTable;

/// Bounds the prefetched data, which must stay in the cache until it is read.
const EVENT_COUNT_MAX: usize = 64;
const CURSORS_PER_VIEW_MAX: usize = 8;

/// Prefetches what applying the first deltas among `events` reads.
pub(super) fn prefetch_deltas(cursors: &CursorTable, views: &ViewTable, link: &EngineLink, events: &[ViewEvent]) {
    let find_key = |event: &ViewEvent| match event {
        ViewEvent::Delta { view, .. } => link.views.find_key(*view),
        _ => None,
    };
    let keys: SmallVec<[_; EVENT_COUNT_MAX]> = events.iter().take(EVENT_COUNT_MAX).filter_map(find_key).collect();
    let changed_views = keys.iter().map(|&key| &views[key]);
    changed_views.clone().for_each(prefetch_value);
    for view in changed_views.clone() {
        prefetch_address(view.get_cursors().as_ptr());
        view.get_deltas().prefetch_deltas();
    }
    for &id in changed_views.flat_map(|view| view.get_cursors().iter().take(CURSORS_PER_VIEW_MAX)) {
        prefetch_value(&cursors[id]);
    }
}

pub(super) fn prefetch_cursors(cursors: &CursorTable, views: &ViewTable, ids: &[CursorId]) {
    ids.iter().for_each(|&id| prefetch_value(&cursors[id]));
    let busy_cursors = ids.iter().map(|&id| &cursors[id]).filter(|cursor| !cursor.is_idle());
    busy_cursors.for_each(|cursor| prefetch_value(&views[cursor.get_view()]));
}
