//! A cursor: the position of one subscription, or of its guard, in a view.

use std::sync::Arc;

use livejoin_progress::{TimelineHistory, Version};
use livejoin_protocol::client::error_code;
use livejoin_protocol::view::{FetchKind, Handle, ResetReason, ResultChange};

use super::{CursorId, Engines, LinkKey, ViewKey};
use crate::account::Charge;
use crate::catalog::ViewSpec;
use crate::{ClientError, ConnectionId};

pub(crate) const VERSION_MAX: Version = Version::new(u32::MAX, u64::MAX);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CursorRole {
    /// The client holds the result.
    Result,
    /// Only the row count is read, so every fetch asks for the whole result.
    Guard,
}

/// What a cursor's fetch starts from.
#[derive(Clone, Copy)]
pub(crate) struct CursorStart {
    /// The result that the client holds, and a version at which that result is right.
    pub resume: Option<(Handle, Version)>,
    /// If present, the whole result is fetched and sent as a reset for this reason.
    pub forced_reset: Option<ResetReason>,
    /// The connection's version, below which an answer is of no use.
    pub minimum_version: Version,
    /// Whether the connection waits for this cursor, because `subscribed` has been sent.
    pub is_active: bool,
}

impl CursorStart {
    /// Returns to the client's own version, if `detach_cursor` has raised `resume` above it and an answer of `kind` may not
    /// hold for the client's version.
    pub(super) fn lower_resume_version(&mut self, kind: FetchKind, timelines: &TimelineHistory) -> bool {
        let Some((_, version)) = self.resume.as_mut().filter(|_| self.is_active) else { return false };
        let is_inconclusive = match kind {
            // A result can be equal at both versions and differ at a fork between them, which must not reset this client.
            FetchKind::Reset(ResetReason::Rewind) => !timelines.is_discarded(self.minimum_version),
            // On a lost timeline, the raised position can be below the position that survives of the client's version.
            FetchKind::Resumed => timelines.is_timeline_lost(version.timeline),
            _ => false,
        };
        is_inconclusive && std::mem::replace(version, self.minimum_version) > self.minimum_version
    }
}

pub(super) struct Cursor {
    pub connection: ConnectionId,
    pub view: ViewKey,
    pub index_in_view: u32,
    pub role: CursorRole,
    /// Whether this view has been read for the subscription at `CursorStart::minimum_version`. If not,
    /// `CursorStart::is_active` is inherited from another view, and this one may not apply at that version.
    pub is_bound_at_minimum_version: bool,
    pub start: CursorStart,
    pub state: CursorState,
    /// The view's link, while the cursor is *idle*: attached, with nothing to consume, and covered by the link's batches.
    /// Most cursors of an update are idle, and are then served without reading their views, which are rarely cached.
    pub idle_link: Option<LinkKey>,
}

pub(super) enum CursorState {
    Fetching {
        request_id: u64,
    },
    /// Detached without a fetch, since its connection could not consume the view's changes through `since`.
    Suspended {
        since: Version,
    },
    /// The result at `version` is what the client holds, after `answer` if there is one. Later deltas are unconsumed.
    Attached {
        version: Version,
        answer: Option<Arc<Answer>>,
    },
    Failed(Arc<Failure>),
    /// The log does not contain the version that the connection is at.
    Diverged,
}

pub(super) struct Answer {
    pub kind: FetchKind,
    pub change: ResultChange,
    /// Toward the subject of its cursor. The cursors of a cached result share an answer without one.
    pub _charge: Option<Charge>,
}

/// The evaluation of a view failed at `version`.
pub(crate) struct Failure {
    pub version: Version,
    pub error: ClientError,
}

pub(crate) enum CursorStatus {
    Fetching,
    Suspended {
        since: Version,
    },
    /// The cursor can be read at any record's version in `lower..=upper` that is in no gap of its view. The connection
    /// has to act on reaching `next_change`.
    Readable {
        lower: Version,
        upper: Version,
        next_change: Option<Version>,
        /// The size of the unconsumed reset, or 0.
        reset_bytes: usize,
    },
    Diverged,
}

impl Failure {
    /// Returns the failure of a guard that has no row at `version`.
    pub(super) fn create_denial(version: Version) -> Arc<Self> {
        Arc::new(Self { version, error: ClientError::new(error_code::FORBIDDEN, "returns no row") })
    }
}

impl Cursor {
    /// Returns whether a version without a row ends the subscription, also while its connection does not advance.
    pub fn is_active_guard(&self) -> bool {
        self.role == CursorRole::Guard && self.start.is_active
    }

    pub fn get_kind(&self, answer: &Answer) -> FetchKind {
        self.start.forced_reset.map_or(answer.kind, FetchKind::Reset)
    }

    /// Returns whether the connection may leave `answer` unconsumed until it advances for another reason.
    fn is_answer_redundant(&self, answer: &Answer) -> bool {
        match self.role {
            CursorRole::Guard => answer.change.row_count > 0,
            CursorRole::Result => {
                answer.kind == FetchKind::Resumed
                    && answer.change.body.get_members().is_empty()
                    && self.start.resume.is_some_and(|(handle, _)| handle == answer.change.handle)
            }
        }
    }
}

impl Engines {
    pub fn open_cursor(
        &mut self,
        connection: ConnectionId,
        spec: ViewSpec,
        tenant: &Arc<str>,
        role: CursorRole,
        start: CursorStart,
    ) -> CursorId {
        let view = self.get_or_create_view(spec, tenant);
        let index_in_view = self.views[view].cursors.len() as u32;
        let state = CursorState::Suspended { since: Version::INITIAL };
        let id = self.cursors.insert(Cursor {
            connection,
            view,
            index_in_view,
            role,
            is_bound_at_minimum_version: false,
            start,
            state,
            idle_link: None,
        });
        self.views[view].cursors.push(id);
        self.resume_cursor(id);
        id
    }

    /// Returns the start from which another cursor can continue.
    pub fn close_cursor(&mut self, id: CursorId) -> CursorStart {
        self.detach_cursor(id);
        let cursor = self.cursors.remove(id).expect("a subscription's cursor exists");
        let cursors = &mut self.views[cursor.view].cursors;
        cursors.swap_remove(cursor.index_in_view as usize);
        if let Some(&moved) = cursors.get(cursor.index_in_view as usize) {
            self.cursors[moved].index_in_view = cursor.index_in_view;
        } else if cursors.is_empty() {
            self.remove_view(cursor.view);
        }
        cursor.start
    }

    /// Closes `old_guard`, and lets its unsent denial end the subscription of `new_guard`.
    pub fn close_replaced_guard(&mut self, old_guard: CursorId, new_guard: Option<CursorId>) {
        if let (CursorState::Failed(failure), Some(new_guard)) = (&self.cursors[old_guard].state, new_guard)
            && failure.error.code == error_code::FORBIDDEN
        {
            let failure = failure.clone();
            self.fail_cursor(new_guard, failure);
        }
        self.close_cursor(old_guard);
    }

    /// Even a small answer is charged: a connection that waits for one view holds an answer for each of its others.
    pub(super) fn create_answer(&self, id: CursorId, kind: FetchKind, change: ResultChange) -> Arc<Answer> {
        let charge = self.subjects.charge_shared_change(self.cursors[id].connection, &change.body);
        Arc::new(Answer { kind, change, _charge: charge })
    }

    pub(super) fn attach_cursor(&mut self, id: CursorId, version: Version, answer: Arc<Answer>) {
        let is_denial = self.cursors[id].is_active_guard() && answer.change.row_count == 0;
        self.cursors[id].state = match is_denial {
            true => CursorState::Failed(Failure::create_denial(version)),
            false => CursorState::Attached { version, answer: Some(answer) },
        };
    }

    pub(super) fn fail_cursor(&mut self, id: CursorId, failure: Arc<Failure>) {
        self.detach_cursor(id);
        self.cursors[id].state = CursorState::Failed(failure);
        self.woken_connections.push(self.cursors[id].connection);
    }

    pub fn get_view_spec(&self, id: CursorId) -> &ViewSpec {
        &self.views[self.cursors[id].view].spec
    }

    /// Returns the handle of the result that the client holds.
    pub fn get_client_handle(&self, id: CursorId) -> Option<Handle> {
        self.cursors[id].start.resume.map(|(handle, _)| handle)
    }

    pub fn get_cursor_status(&self, id: CursorId) -> CursorStatus {
        let cursor = &self.cursors[id];
        match &cursor.state {
            CursorState::Fetching { .. } => CursorStatus::Fetching,
            CursorState::Suspended { since } => CursorStatus::Suspended { since: *since },
            CursorState::Diverged => CursorStatus::Diverged,
            CursorState::Failed(failure) => CursorStatus::Readable {
                lower: failure.version,
                upper: VERSION_MAX,
                next_change: Some(failure.version),
                reset_bytes: 0,
            },
            CursorState::Attached { version, answer } => {
                if let Some(frontier) = cursor.idle_link.and_then(|link| self.links[link].get_common_frontier()) {
                    let upper = frontier.max(*version);
                    return CursorStatus::Readable { lower: *version, upper, next_change: None, reset_bytes: 0 };
                }
                let view = &self.views[cursor.view];
                let next_change = match answer {
                    Some(answer) if !cursor.is_answer_redundant(answer) => Some(*version),
                    _ => view.deltas.get(view.find_deltas(*version, *version).start).map(|delta| delta.version),
                };
                let upper = self.get_view_frontier(view).map_or(*version, |frontier| frontier.max(*version));
                let reset = answer.as_ref().filter(|answer| matches!(cursor.get_kind(answer), FetchKind::Reset(_)));
                let reset_bytes = reset.map_or(0, |answer| answer.change.body.get_members().len());
                CursorStatus::Readable { lower: *version, upper, next_change, reset_bytes }
            }
        }
    }

    /// Returns the version from which the cursor would resume if its view moved now.
    pub(super) fn find_resume_version(&self, id: CursorId) -> Option<Version> {
        let start = &self.cursors[id].start;
        let (_, version) = start.resume.filter(|_| start.forced_reset.is_none())?;
        match self.get_cursor_status(id) {
            CursorStatus::Readable { upper, next_change: None, .. } if start.is_active => Some(upper),
            _ => Some(version),
        }
    }

    pub fn is_cursor_idle(&self, id: CursorId) -> bool {
        self.cursors[id].idle_link.is_some()
    }

    pub fn get_failure(&self, id: CursorId) -> Option<&Failure> {
        match &self.cursors[id].state {
            CursorState::Failed(failure) => Some(failure),
            _ => None,
        }
    }

    /// Fetches again if the view failed below `minimum_version`, which says nothing about the versions from there on.
    pub fn retry_failed_cursor(&mut self, id: CursorId, minimum_version: Version) {
        if self.get_failure(id).is_some_and(|failure| failure.version < minimum_version) {
            let cursor = &mut self.cursors[id];
            cursor.start.minimum_version = minimum_version;
            cursor.state = CursorState::Suspended { since: Version::INITIAL };
            self.resume_cursor(id);
        }
    }

    /// Returns the unconsumed changes through `through`, and the kind of the first one if it is a fetch answer.
    pub fn read_changes(
        &self,
        id: CursorId,
        through: Version,
    ) -> (Option<FetchKind>, impl Iterator<Item = &ResultChange> + Clone) {
        let cursor = &self.cursors[id];
        let view = &self.views[cursor.view];
        let (answer, indexes) = match &cursor.state {
            CursorState::Attached { version, answer } => (answer.as_deref(), view.find_deltas(*version, through)),
            _ => (None, 0..0),
        };
        let answer = answer.filter(|answer| !(cursor.start.is_active && cursor.is_answer_redundant(answer)));
        let kind = answer.map(|answer| cursor.get_kind(answer));
        let deltas = view.deltas.range(indexes).map(|delta| &delta.change);
        (kind, answer.map(|answer| &answer.change).into_iter().chain(deltas))
    }

    /// Returns the commit time of the oldest delta that an attached cursor has not consumed.
    pub fn get_oldest_commit_time_us(&self, id: CursorId, through: Version) -> Option<u64> {
        let cursor = &self.cursors[id];
        let CursorState::Attached { version, .. } = cursor.state else { return None };
        let view = &self.views[cursor.view];
        view.find_deltas(version, through).next().map(|index| view.deltas[index].commit_unix_time_us)
    }

    /// Records that the client has the cursor's result at `through`, which is in the cursor's readable range.
    pub fn consume_changes(&mut self, id: CursorId, through: Version) {
        let cursor = &mut self.cursors[id];
        let CursorState::Attached { version, answer } = &mut cursor.state else { return };
        let previous_version = std::mem::replace(version, through);
        let mut handle = answer.take().map(|answer| answer.change.handle);
        if cursor.idle_link.is_none() {
            let view = &mut self.views[cursor.view];
            let indexes = view.find_deltas(previous_version, through);
            handle = indexes.clone().next_back().map(|index| view.deltas[index].change.handle).or(handle);
            if indexes.end == view.deltas.len() {
                let opening = view.opening.as_ref().filter(|opening| opening.is_covered_by(&self.links[opening.link]));
                cursor.idle_link = opening.map(|opening| opening.link);
            }
            self.buffered_bytes -= view.release_deltas(id, indexes);
        }
        let handle = handle.or(cursor.start.resume.map(|(handle, _)| handle));
        let resume = handle.filter(|_| cursor.role == CursorRole::Result).map(|handle| (handle, through));
        cursor.is_bound_at_minimum_version = true;
        cursor.start = CursorStart { resume, forced_reset: None, minimum_version: through, is_active: true };
    }

    /// Drops the answer and the deltas that are held for the cursor, until `resume_cursor` is called.
    pub fn suspend_cursor(&mut self, id: CursorId) {
        let is_suspensible = match self.cursors[id].state {
            CursorState::Attached { .. } => true,
            // Only an answered fetch makes the engine send the view's denials.
            CursorState::Fetching { .. } => !self.cursors[id].is_active_guard(),
            _ => false,
        };
        if is_suspensible {
            self.metrics.suspensions.inc();
            self.detach_cursor(id);
        }
    }

    /// Leaves the cursor suspended, unless it has failed or diverged, which is final.
    pub(super) fn detach_cursor(&mut self, id: CursorId) {
        self.cursors[id].idle_link = None;
        let cursor = &self.cursors[id];
        let since = match (&cursor.state, self.get_cursor_status(id)) {
            (&CursorState::Fetching { request_id }, _) => {
                self.leave_fetch(id, request_id);
                Version::INITIAL
            }
            (CursorState::Attached { .. }, CursorStatus::Readable { lower, upper, next_change, .. }) => {
                let upper = self.lower_below_gaps([id].into_iter(), upper).max(lower);
                let cursor = &mut self.cursors[id];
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
                let view = &mut self.views[cursor.view];
                self.buffered_bytes -= view.release_deltas(id, view.find_deltas(lower, VERSION_MAX));
                upper
            }
            _ => return,
        };
        self.cursors[id].state = CursorState::Suspended { since };
    }
}
