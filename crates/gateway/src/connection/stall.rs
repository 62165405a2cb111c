//! Frees the deltas that a connection holds while one of its views is stalled.
//!
//! A connection advances with its slowest view, so the changes of its other views wait in the gateway. If that view
//! does not move at all, they are dropped, and fetched later as one difference. A stalled input therefore costs a
//! gateway at most a few deltas per view. A view that is merely late keeps moving, and its connection keeps its deltas.
//!
//! A fetch answer is never dropped here: the slowest view may be another fetch, and two would displace each other for ever.

use std::time::{Duration, Instant};

use livejoin_progress::Version;
use livejoin_protocol::timing::{DELIVERY_LIMIT, scale_duration};

use super::subscription::Subscription;
use crate::engines::{CursorStatus, Engines};

/// Longer than an engine failover, whose answers should not be fetched twice.
const STALL_TIMEOUT: Duration = scale_duration(DELIVERY_LIMIT, 3, 2);

/// So few changes are cheaper to keep than to fetch again.
const HELD_CHANGE_COUNT_MAX: usize = 4;

#[derive(Default)]
pub(super) enum Stall {
    #[default]
    None,
    Waiting,
    /// The lowest frontier of the connection's views, and since when checks have found it unchanged.
    Observed(Version, Instant),
}

impl Stall {
    /// Records whether the connection has a change or a fetch that it cannot act on yet.
    pub fn set_waiting(&mut self, is_waiting: bool) {
        match self {
            _ if !is_waiting => *self = Self::None,
            Self::None => *self = Self::Waiting,
            _ => {}
        }
    }

    pub fn release_held_changes(&mut self, engines: &mut Engines, subscriptions: &[Subscription], now: Instant) {
        if matches!(self, Self::None) {
            return;
        }
        let list_cursors = || subscriptions.iter().flat_map(Subscription::list_cursors);
        let frontiers = list_cursors().filter_map(|cursor| match engines.get_cursor_status(cursor) {
            CursorStatus::Readable { upper, .. } => Some(upper),
            CursorStatus::Fetching => Some(Version::INITIAL),
            CursorStatus::Suspended { .. } | CursorStatus::Diverged => None,
        });
        let Some(lowest_frontier) = frontiers.min() else { return };
        match *self {
            Self::Observed(frontier, since) if frontier == lowest_frontier && now < since + STALL_TIMEOUT => {}
            Self::Observed(frontier, _) if frontier == lowest_frontier => {
                for cursor in list_cursors() {
                    if let CursorStatus::Readable { upper, .. } = engines.get_cursor_status(cursor)
                        && upper > lowest_frontier
                        && !engines.has_unconsumed_answer(cursor)
                        && engines.read_changes(cursor, upper).1.nth(HELD_CHANGE_COUNT_MAX).is_some()
                    {
                        engines.suspend_cursor(cursor);
                    }
                }
            }
            _ => *self = Self::Observed(lowest_frontier, now),
        }
    }
}
