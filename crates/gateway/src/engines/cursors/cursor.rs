//! A cursor: the position of one subscription, or of its guard, in a view.

use std::sync::Arc;

use livejoin_progress::{TimelineHistory, Version};
use livejoin_protocol::client::error_code;
use livejoin_protocol::view::{FetchKind, Handle, ResetReason, ResultChange};

use crate::engines::links::LinkSet;
use crate::engines::views::{Answer, ViewTable};
use crate::engines::{CursorId, LinkKey, VERSION_MAX, ViewKey};
use crate::subjects::Subjects;
use crate::{ClientError, ConnectionId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CursorRole {
    /// The client holds the result.
    Result,
    /// Only the row count is read, so every fetch asks for the whole result.
    Guard,
}

/// What a cursor's fetch starts from.
#[derive(Clone, Copy)]
pub struct CursorStart {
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

pub struct Cursor {
    pub(super) connection: ConnectionId,
    pub(super) view: ViewKey,
    pub(super) index_in_view: u32,
    pub(super) role: CursorRole,
    /// Whether this view has been read for the subscription at `CursorStart::minimum_version`. If not,
    /// `CursorStart::is_active` is inherited from another view, and this one may not apply at that version.
    pub(super) is_bound_at_minimum_version: bool,
    /// Whether an engine has refused its fetch for lack of memory since its last answer.
    pub(super) is_refused: bool,
    pub(super) start: CursorStart,
    pub(super) state: CursorState,
    /// The view's link, while the cursor is *idle*: attached, with nothing to consume, and covered by the link's batches.
    /// Most cursors of an update are idle, and are then served without reading their views, which are rarely cached.
    pub(super) idle_link: Option<LinkKey>,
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

/// The evaluation of a view failed at `version`.
pub struct Failure {
    pub version: Version,
    pub error: ClientError,
}

pub enum CursorStatus {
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
    pub(super) fn is_active_guard(&self) -> bool {
        self.role == CursorRole::Guard && self.start.is_active
    }

    pub(super) fn get_kind(&self, answer: &Answer) -> FetchKind {
        self.start.forced_reset.map_or(answer.kind, FetchKind::Reset)
    }

    /// Returns whether the connection may leave `answer` unconsumed until it advances for another reason.
    fn is_answer_redundant(&self, answer: &Answer) -> bool {
        match self.role {
            CursorRole::Guard => answer.change.row_count > 0,
            CursorRole::Result => {
                answer.kind == FetchKind::Resumed
                    && answer.change.body.is_empty()
                    && self.start.resume.is_some_and(|(handle, _)| handle == answer.change.handle)
            }
        }
    }

    pub fn has_unconsumed_answer(&self) -> bool {
        matches!(self.state, CursorState::Attached { answer: Some(_), .. })
    }

    /// Returns the version from which an attached cursor needs its view's deltas.
    pub fn get_attached_version(&self) -> Option<Version> {
        if let CursorState::Attached { version, .. } = self.state { Some(version) } else { None }
    }

    pub fn get_view(&self) -> ViewKey {
        self.view
    }

    pub fn get_connection(&self) -> ConnectionId {
        self.connection
    }

    pub fn is_idle(&self) -> bool {
        self.idle_link.is_some()
    }

    /// Returns the handle of the result that the client holds.
    pub fn get_client_handle(&self) -> Option<Handle> {
        self.start.resume.map(|(handle, _)| handle)
    }

    pub fn get_failure(&self) -> Option<&Failure> {
        if let CursorState::Failed(failure) = &self.state { Some(failure) } else { None }
    }

    pub fn get_status(&self, views: &ViewTable, links: &LinkSet) -> CursorStatus {
        match &self.state {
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
                if let Some(frontier) = self.idle_link.and_then(|link| links[link].get_common_frontier()) {
                    let upper = frontier.max(*version);
                    return CursorStatus::Readable { lower: *version, upper, next_change: None, reset_bytes: 0 };
                }
                let view = &views[self.view];
                let next_change = match answer {
                    Some(answer) if !self.is_answer_redundant(answer) => Some(*version),
                    _ => view.get_deltas().find_delta_after(*version).map(|delta| delta.version),
                };
                let upper = view.get_frontier(links).map_or(*version, |frontier| frontier.max(*version));
                let reset = answer.as_ref().filter(|answer| matches!(self.get_kind(answer), FetchKind::Reset(_)));
                let reset_bytes = reset.map_or(0, |answer| answer.change.body.get_expanded_bytes());
                CursorStatus::Readable { lower: *version, upper, next_change, reset_bytes }
            }
        }
    }

    /// Returns the unconsumed changes through `through`, and the kind of the first one if it is a fetch answer.
    pub fn read_changes<'a>(
        &'a self,
        views: &'a ViewTable,
        through: Version,
    ) -> (Option<FetchKind>, impl Iterator<Item = &'a ResultChange> + Clone) {
        let (answer, after) = match &self.state {
            CursorState::Attached { version, answer } => (answer.as_deref(), *version),
            _ => (None, VERSION_MAX),
        };
        let answer = answer.filter(|answer| !(self.start.is_active && self.is_answer_redundant(answer)));
        let kind = answer.map(|answer| self.get_kind(answer));
        let deltas = views[self.view].get_deltas().iter_deltas(after, through).map(|delta| &delta.change);
        (kind, answer.map(|answer| &answer.change).into_iter().chain(deltas))
    }

    /// Returns the commit time of the oldest delta that an attached cursor has not consumed.
    pub fn get_oldest_commit_time_us(&self, views: &ViewTable, through: Version) -> Option<u64> {
        let delta = views[self.view].get_deltas().find_delta_after(self.get_attached_version()?)?;
        (delta.version <= through).then_some(delta.commit_unix_time_us)
    }

    /// Records that the client has the cursor's result at `through`, which is in the cursor's readable range.
    pub(super) fn consume_changes(&mut self, views: &mut ViewTable, links: &LinkSet, id: CursorId, through: Version) {
        let CursorState::Attached { version, answer } = &mut self.state else { return };
        let previous_version = std::mem::replace(version, through);
        let mut handle = answer.take().map(|answer| answer.change.handle);
        if self.idle_link.is_none() {
            let view = &views[self.view];
            let last_delta = view.get_deltas().iter_deltas(previous_version, through).next_back();
            handle = last_delta.map(|delta| delta.change.handle).or(handle);
            if view.get_deltas().get_newest_delta().is_none_or(|delta| delta.version <= through) {
                self.idle_link = view.get_opening().filter(|it| it.is_covered(links)).map(|it| it.get_link());
            }
            views.release_deltas(self.view, id, previous_version, through);
        }
        let handle = handle.or(self.get_client_handle());
        let resume = handle.filter(|_| self.role == CursorRole::Result).map(|handle| (handle, through));
        self.is_bound_at_minimum_version = true;
        self.start = CursorStart { resume, forced_reset: None, minimum_version: through, is_active: true };
    }

    /// An active guard fails instead if `answer` has no row.
    pub(super) fn become_attached(&mut self, version: Version, answer: Arc<Answer>) {
        self.is_refused = false;
        self.state = match self.is_active_guard() && answer.change.row_count == 0 {
            true => CursorState::Failed(Failure::create_denial(version)),
            false => CursorState::Attached { version, answer: Some(answer) },
        };
    }

    /// Even a small answer is charged: a connection that waits for one view holds an answer for each of its others.
    pub(super) fn create_answer(&self, subjects: &Subjects, kind: FetchKind, change: ResultChange) -> Arc<Answer> {
        let charge = subjects.charge_shared_change(self.connection, &change.body);
        Arc::new(Answer { kind, change, _charge: charge })
    }
}
