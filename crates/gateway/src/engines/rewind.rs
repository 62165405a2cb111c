//! Decides which cursors a rewind resets.
//!
//! A view's deltas continue across a fork, whose own delta undoes the discarded changes. So the handle of the last change
//! through the fork identifies the surviving result, and a client must be reset exactly if it holds another one. An
//! engine applies the same rule to a fetch, for the forks up to the version of its answer.

use livejoin_progress::Version;
use livejoin_protocol::view::{FetchKind, ResetReason};

use super::cursor::CursorState;
use super::{CursorId, CursorRole, Engines};

impl Engines {
    /// Returns whether the log's history lacks `version`. That includes a timeline that a restore has lost: an engine
    /// that never read it passes its versions without their changes.
    pub fn is_discarded(&self, version: Version) -> bool {
        self.timelines.is_discarded(version) || self.timelines.is_timeline_lost(version.timeline)
    }

    /// Returns whether the client holds a result that a rewind discarded, and no fetch answer resets it. This is final
    /// once the view's frontier has reached the fork, before which the connection cannot advance.
    pub fn is_result_discarded(&self, id: CursorId) -> bool {
        let cursor = &self.cursors[id];
        let (CursorState::Attached { version, answer }, Some((handle, resume_version))) =
            (&cursor.state, cursor.start.resume)
        else {
            return false;
        };
        let client_version = if cursor.start.is_active { cursor.start.minimum_version } else { resume_version };
        let Some(fork) = self.timelines.find_discarding_fork(client_version).filter(|fork| version < fork) else {
            return false;
        };
        let view = &self.views[cursor.view];
        let last_delta = view.find_deltas(*version, fork).next_back().map(|index| &view.deltas[index].change);
        let last_change = last_delta.or(answer.as_ref().map(|answer| &answer.change));
        last_change.is_some_and(|change| change.handle != handle)
            && answer.as_ref().is_none_or(|answer| cursor.get_kind(answer) == FetchKind::Resumed)
    }

    /// Fetches again if the cursor's changes cannot take it across a fork: a client needs the whole result of its reset,
    /// a guard's denial may be a discarded one, or the view failed at a discarded version.
    pub fn refetch_rewound_cursor(&mut self, id: CursorId, accepts_difference: bool) {
        if self.get_failure(id).is_some_and(|failure| self.is_discarded(failure.version)) {
            self.cursors[id].state = CursorState::Suspended { since: Version::INITIAL };
            return self.resume_cursor(id);
        }
        let needs_fetch = match self.cursors[id].role {
            CursorRole::Result => !accepts_difference && self.is_result_discarded(id),
            CursorRole::Guard => self.has_denial_before_newest_fork(id),
        };
        if needs_fetch {
            self.detach_cursor(id);
            // From the fork on, the decision is final. A fetch without a resume point serves clients at any version.
            let cursor = &mut self.cursors[id];
            if let (CursorRole::Result, CursorState::Suspended { since }) = (cursor.role, &cursor.state)
                && Some(since) >= self.timelines.get_forks().last()
            {
                cursor.start.forced_reset = Some(ResetReason::Rewind);
            }
            self.resume_cursor(id);
        }
    }

    fn has_denial_before_newest_fork(&self, id: CursorId) -> bool {
        let CursorState::Attached { version, .. } = self.cursors[id].state else { return false };
        let fork = self.timelines.get_forks().last().filter(|&&fork| version < fork);
        fork.is_some_and(|&fork| self.read_changes(id, fork).1.any(|change| change.row_count == 0))
    }
}
