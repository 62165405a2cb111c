//! The cursors, and the transitions that a connection causes for one of its own.
//!
//! A cursor is detached, and then holds only the handle and version that its client has, or it is attached at the version
//! of a fetch answer. Recovery from a fault detaches cursors and fetches again.

mod compaction;
mod cursor;
mod refusal;
mod rewind;
mod view_events;

use std::ops::Index;
use std::sync::Arc;

use livejoin_progress::Version;
use livejoin_protocol::client::error_code;
use livejoin_protocol::view::ResetReason;
use slotmap::SlotMap;

use self::cursor::{Cursor, CursorState};
pub use self::cursor::{CursorRole, CursorStart, CursorStatus, Failure};
use self::rewind::has_denial_before_newest_fork;
pub use self::rewind::is_result_discarded;
pub use self::view_events::ViewReaders;
use super::known_log::KnownLog;
use super::links::LinkSet;
use super::slot_usage::SlotUsage;
use super::views::{FetchRequest, ViewTable};
use super::{CursorId, VERSION_MAX, ViewKey};
use crate::subjects::Subjects;
use crate::{ConnectionId, GatewayConfig, GatewayMetrics};

#[derive(Default)]
pub struct CursorTable {
    cursors: SlotMap<CursorId, Cursor>,
    slot_usage: SlotUsage,
}

/// What the transition of a cursor reads and changes, besides the cursor.
pub struct CursorContext<'a> {
    pub views: &'a mut ViewTable,
    pub links: &'a mut LinkSet,
    pub woken_connections: &'a mut Vec<ConnectionId>,
    pub log: &'a KnownLog,
    pub subjects: &'a Subjects,
    pub config: &'a GatewayConfig,
    pub metrics: &'a GatewayMetrics,
}

impl Index<CursorId> for CursorTable {
    type Output = Cursor;

    fn index(&self, id: CursorId) -> &Cursor {
        &self.cursors[id]
    }
}

impl CursorTable {
    pub fn get_count(&self) -> usize {
        self.cursors.len()
    }

    pub fn count_untouched_bytes(&mut self) -> usize {
        self.slot_usage.count_untouched_bytes(&self.cursors)
    }

    pub fn open_cursor(
        &mut self,
        context: &mut CursorContext<'_>,
        connection: ConnectionId,
        view: ViewKey,
        role: CursorRole,
        start: CursorStart,
    ) -> CursorId {
        let id = self.cursors.insert(Cursor {
            connection,
            view,
            index_in_view: context.views[view].get_cursors().len() as u32,
            role,
            is_bound_at_minimum_version: false,
            is_refused: false,
            start,
            state: CursorState::Suspended { since: Version::INITIAL },
            idle_link: None,
        });
        context.views.add_cursor(view, id);
        self.resume_cursor(context, id);
        id
    }

    /// Returns the start from which another cursor can continue.
    pub fn close_cursor(&mut self, context: &mut CursorContext<'_>, id: CursorId) -> CursorStart {
        self.detach_cursor(context, id);
        let cursor = self.cursors.remove(id).expect("a subscription's cursor exists");
        if let Some(moved) = context.views.remove_cursor(context.links, cursor.view, cursor.index_in_view as usize) {
            self.cursors[moved].index_in_view = cursor.index_in_view;
        }
        cursor.start
    }

    /// Closes `old_guard`, and lets its unsent denial end the subscription of `new_guard`.
    pub fn close_replaced_guard(
        &mut self,
        context: &mut CursorContext<'_>,
        old_guard: CursorId,
        new_guard: Option<CursorId>,
    ) {
        if let (CursorState::Failed(failure), Some(new_guard)) = (&self.cursors[old_guard].state, new_guard)
            && failure.error.code == error_code::FORBIDDEN
        {
            self.fail_cursor(context, new_guard, failure.clone());
        }
        self.close_cursor(context, old_guard);
    }

    /// Records that the client has the cursor's result at `through`, which is in the cursor's readable range.
    pub fn consume_changes(&mut self, views: &mut ViewTable, links: &LinkSet, id: CursorId, through: Version) {
        self.cursors[id].consume_changes(views, links, id, through);
    }

    /// Fetches for the cursor if it is suspended.
    pub fn resume_cursor(&mut self, context: &mut CursorContext<'_>, id: CursorId) {
        if matches!(self.cursors[id].state, CursorState::Suspended { .. }) {
            self.start_fetch(context, id);
        }
    }

    /// The cursor must hold no fetch and no delta. It attaches at once if its view has a suitable cached result.
    fn start_fetch(&mut self, context: &mut CursorContext<'_>, id: CursorId) {
        let cursor = &mut self.cursors[id];
        let request = create_fetch_request(&cursor.start, context.log.context_version);
        let view = &context.views[cursor.view];
        if cursor.start.resume.is_none()
            && let Some(answer) = view.get_opening().and_then(|opening| opening.get_cached_result())
            && let Some(version) = view.get_frontier(context.links).filter(|it| *it >= request.minimum_version)
        {
            cursor.become_attached(version, answer.clone());
            context.woken_connections.push(cursor.connection);
        } else {
            let request_id = context.views.join_fetch(context.links, cursor.view, id, request);
            cursor.state = CursorState::Fetching { request_id };
        }
    }

    /// Fetches again if the view failed below `minimum_version`, which says nothing about the versions from there on.
    pub fn retry_failed_cursor(&mut self, context: &mut CursorContext<'_>, id: CursorId, minimum_version: Version) {
        if self.cursors[id].get_failure().is_some_and(|failure| failure.version < minimum_version) {
            self.cursors[id].start.minimum_version = minimum_version;
            self.start_fetch(context, id);
        }
    }

    /// Fetches again if the cursor's changes cannot take it across a fork: a client needs the whole result of its reset,
    /// a guard's denial may be a discarded one, or the view failed at a discarded version.
    pub fn refetch_rewound_cursor(&mut self, context: &mut CursorContext<'_>, id: CursorId, accepts_difference: bool) {
        let cursor = &self.cursors[id];
        if cursor.get_failure().is_some_and(|failure| context.log.is_discarded(failure.version)) {
            return self.start_fetch(context, id);
        }
        let needs_fetch = match cursor.role {
            CursorRole::Result => !accepts_difference && is_result_discarded(cursor, context.views, context.log),
            CursorRole::Guard => has_denial_before_newest_fork(cursor, context.views, context.log),
        };
        if needs_fetch {
            self.detach_cursor(context, id);
            // From the fork on, the decision is final. A fetch without a resume point serves clients at any version.
            let cursor = &mut self.cursors[id];
            if let (CursorRole::Result, CursorState::Suspended { since }) = (cursor.role, &cursor.state)
                && Some(*since) >= context.log.get_newest_fork()
            {
                cursor.start.forced_reset = Some(ResetReason::Rewind);
            }
            self.resume_cursor(context, id);
        }
    }

    fn fail_cursor(&mut self, context: &mut CursorContext<'_>, id: CursorId, failure: Arc<Failure>) {
        self.detach_cursor(context, id);
        self.cursors[id].state = CursorState::Failed(failure);
        context.woken_connections.push(self.cursors[id].connection);
    }

    /// Drops the answer and the deltas that are held for the cursor, until `resume_cursor` is called.
    pub fn suspend_cursor(&mut self, context: &mut CursorContext<'_>, id: CursorId) {
        let is_suspensible = match self.cursors[id].state {
            CursorState::Attached { .. } => true,
            // Only an answered fetch makes the engine send the view's denials.
            CursorState::Fetching { .. } => !self.cursors[id].is_active_guard(),
            _ => false,
        };
        if is_suspensible {
            context.metrics.suspensions.inc();
            self.detach_cursor(context, id);
        }
    }

    /// Leaves the cursor suspended, unless it has failed or diverged, which is final.
    fn detach_cursor(&mut self, CursorContext { views, links, .. }: &mut CursorContext<'_>, id: CursorId) {
        let cursor = &mut self.cursors[id];
        cursor.idle_link = None;
        let since = match (&cursor.state, cursor.get_status(views, links)) {
            (&CursorState::Fetching { request_id }, _) => {
                if views.leave_fetch(links, cursor.view, id, request_id).is_some_and(|fetch| fetch.is_sent())
                    // A view gets deltas only after an answer, and a suspended guard needs those to notice a denial.
                    && cursor.role == CursorRole::Result
                    && let Some(opening) = views[cursor.view].get_opening()
                {
                    links[opening.get_link()].views.cancel_fetch(opening.get_id(), request_id);
                }
                Version::INITIAL
            }
            (CursorState::Attached { .. }, CursorStatus::Readable { lower, upper, next_change, .. }) => {
                let upper = views.lower_below_gaps(std::iter::once(cursor.view), upper).max(lower);
                if let (Some((_, version)), None) = (&mut cursor.start.resume, next_change)
                    && cursor.start.is_active
                {
                    // The client's result is still right at the view's frontier. All current cursors of the view
                    // then have the same resume point, and share one fetch.
                    *version = upper;
                }
                if cursor.is_active_guard() && !std::mem::replace(&mut cursor.is_bound_at_minimum_version, true) {
                    cursor.start.minimum_version = lower;
                }
                views.release_deltas(cursor.view, id, lower, VERSION_MAX);
                upper
            }
            _ => return,
        };
        cursor.state = CursorState::Suspended { since };
    }
}

fn create_fetch_request(start: &CursorStart, context_version: Version) -> FetchRequest {
    // The log is past every version below the context's, so the resets of those clients share one fetch.
    let reset_version = start.forced_reset.and(start.resume).map(|(_, version)| version);
    let advance_above = reset_version.filter(|version| *version >= context_version);
    FetchRequest {
        resume: start.resume.filter(|_| start.forced_reset.is_none()),
        minimum_version: advance_above.map_or(start.minimum_version, get_successor).max(context_version),
        connection_version: start.is_active.then_some(start.minimum_version),
        advance_above,
    }
}

/// Returns the lowest version above `version`. It need not be the end of a record.
fn get_successor(version: Version) -> Version {
    Version::new(version.timeline, version.position.saturating_add(1))
}
