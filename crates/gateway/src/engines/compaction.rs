//! Frees a view's deltas without discarding the fetch answers that precede them.
//!
//! A connection advances only once all its fetches are answered. If the buffer limit of a busy view discarded its answer
//! while a slow one is awaited, and then the reverse, the connection would never advance. So such a cursor merges the
//! deltas into its answer, which the size of the result bounds.

use livejoin_protocol::change::ChangeBody;
use livejoin_protocol::view::{FetchKind, ResultChange};

use super::cursor::CursorState;
use super::{CursorId, Engines, VERSION_MAX};
use crate::merge::{MergeCache, merge_changes};

/// The merges for the cursors of one view, up to its newest delta.
#[derive(Default)]
pub(super) struct Compactions {
    differences: MergeCache,
    /// All whole results are equal there, whichever fetch they started from.
    whole_result: Option<ChangeBody>,
}

impl Engines {
    pub fn has_unconsumed_answer(&self, id: CursorId) -> bool {
        matches!(self.cursors[id].state, CursorState::Attached { answer: Some(_), .. })
    }

    /// Merges all deltas of the cursor into its unconsumed answer. Returns false if it cannot, and then changes nothing.
    pub(super) fn compact_answer(&mut self, id: CursorId, compactions: &mut Compactions) -> bool {
        let cursor = &self.cursors[id];
        let view = &self.views[cursor.view];
        let (CursorState::Attached { version, answer: Some(answer) }, Some(last_delta), Some(query)) =
            (&cursor.state, view.deltas.back(), self.queries_by_fingerprint.get(&view.spec.query_fingerprint))
        else {
            return false;
        };
        // The denial of an active subscription and the reset at a fork are decided from single changes.
        let has_denial = || self.read_changes(id, VERSION_MAX).1.any(|change| change.row_count == 0);
        if (cursor.is_active_guard() && has_denial())
            || version.timeline != self.timelines.get_current_timeline()
            || self.subjects.check_held_bytes(cursor.connection, &self.config).is_err()
        {
            return false;
        }
        let indexes = view.find_deltas(*version, VERSION_MAX);
        let changes = std::iter::once(&answer.change).chain(view.deltas.range(indexes.clone()).map(|it| &it.change));
        let merge = || {
            self.metrics.merges.inc();
            merge_changes(changes.clone(), &query.column_names)
        };
        let body = match (answer.kind, &compactions.whole_result) {
            (FetchKind::Resumed, _) => compactions.differences.get_or_merge(changes.clone(), merge),
            (_, Some(body)) => Ok(body.clone()),
            (_, None) => merge().inspect(|body| compactions.whole_result = Some(body.clone())),
        };
        let Ok(body) = body else { return false };
        let answer = self.create_answer(id, answer.kind, ResultChange { body, ..last_delta.change });
        let cursor = &mut self.cursors[id];
        cursor.state = CursorState::Attached { version: last_delta.version, answer: Some(answer) };
        self.buffered_bytes -= self.views[cursor.view].release_deltas(id, indexes);
        true
    }
}
