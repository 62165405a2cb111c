//! Decides which cursors a rewind resets.
//!
//! A view's deltas continue across a fork, whose own delta undoes the discarded changes. So the handle of the last change
//! through the fork identifies the surviving result, and a client must be reset exactly if it holds another one. An
//! engine applies the same rule to a fetch, for the forks up to the version of its answer.

use livejoin_protocol::view::FetchKind;

use super::cursor::{Cursor, CursorState};
use crate::engines::known_log::KnownLog;
use crate::engines::views::ViewTable;

/// Returns whether the client holds a result that a rewind discarded, and no fetch answer resets it. This is final
/// once the view's frontier has reached the fork, before which the connection cannot advance.
pub fn is_result_discarded(cursor: &Cursor, views: &ViewTable, log: &KnownLog) -> bool {
    let CursorState::Attached { version, answer } = &cursor.state else { return false };
    let Some((handle, resume_version)) = cursor.start.resume else { return false };
    let client_version = if cursor.start.is_active { cursor.start.minimum_version } else { resume_version };
    let Some(fork) = log.timelines.find_discarding_fork(client_version).filter(|fork| version < fork) else {
        return false;
    };
    let last_delta = views[cursor.view].get_deltas().iter_deltas(*version, fork).next_back();
    let last_change = last_delta.map(|delta| &delta.change).or(answer.as_ref().map(|answer| &answer.change));
    last_change.is_some_and(|change| change.handle != handle)
        && answer.as_ref().is_none_or(|answer| cursor.get_kind(answer) == FetchKind::Resumed)
}

pub(super) fn has_denial_before_newest_fork(cursor: &Cursor, views: &ViewTable, log: &KnownLog) -> bool {
    let Some(version) = cursor.get_attached_version() else { return false };
    let fork = log.get_newest_fork().filter(|fork| version < *fork);
    fork.is_some_and(|fork| cursor.read_changes(views, fork).1.any(|change| change.row_count == 0))
}
