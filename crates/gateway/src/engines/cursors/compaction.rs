//! Frees a view's deltas without discarding the fetch answers that precede them.
//!
//! A connection advances only once all its fetches are answered. If the buffer limit of a busy view discarded its answer
//! while a slow one is awaited, and then the reverse, the connection would never advance. So such a cursor merges the
//! deltas into its answer, which the size of the result bounds.

use livejoin_protocol::change::{ChangeBody, merge_changes};
use livejoin_protocol::view::{FetchKind, ResultChange};

use super::CursorContext;
use super::cursor::{Cursor, CursorState};
use crate::engines::{CursorId, VERSION_MAX};
use crate::merge::MergeCache;

/// The merges for the cursors of one view, up to its newest delta.
#[derive(Default)]
pub(super) struct Compactions {
    differences: MergeCache,
    /// All whole results are equal there, whichever fetch they started from.
    whole_result: Option<ChangeBody>,
}

impl Compactions {
    /// Merges all deltas of `cursor` into its unconsumed answer. Returns false if it cannot, and then changes nothing.
    pub fn compact_answer(&mut self, context: &mut CursorContext<'_>, id: CursorId, cursor: &mut Cursor) -> bool {
        let CursorContext { views, log, subjects, config, metrics, .. } = context;
        let view = &views[cursor.view];
        let CursorState::Attached { version, answer: Some(ref answer) } = cursor.state else { return false };
        let Some(last_delta) = view.get_deltas().get_newest_delta() else { return false };
        // The denial of an active subscription and the reset at a fork are decided from single changes.
        let has_denial = || cursor.read_changes(views, VERSION_MAX).1.any(|change| change.row_count == 0);
        if (cursor.is_active_guard() && has_denial())
            || version.timeline != log.timelines.get_current_timeline()
            || subjects.check_held_bytes(cursor.connection, config).is_err()
        {
            return false;
        }
        let deltas = view.get_deltas().iter_deltas(version, VERSION_MAX);
        let changes = std::iter::once(&answer.change).chain(deltas.map(|delta| &delta.change));
        let merge = || {
            metrics.merges.inc();
            merge_changes(changes.clone())
        };
        let body = match (answer.kind, &self.whole_result) {
            (FetchKind::Resumed, _) => self.differences.get_or_merge(changes.clone(), merge),
            (_, Some(body)) => Ok(body.clone()),
            (_, None) => merge().inspect(|body| self.whole_result = Some(body.clone())),
        };
        drop(changes);
        let Ok(body) = body else { return false };
        let answer = cursor.create_answer(subjects, answer.kind, ResultChange { body, ..last_delta.change });
        cursor.state = CursorState::Attached { version: last_delta.version, answer: Some(answer) };
        views.release_deltas(cursor.view, id, version, VERSION_MAX);
        true
    }
}
