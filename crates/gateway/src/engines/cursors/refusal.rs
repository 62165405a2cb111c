//! What follows when an engine ends a view for lack of memory.
//!
//! Every cursor fetches again, on the other replica if there is one. Only a cursor whose fetch is refused for the second time
//! fails, so a refused resume costs the other subscriptions of its view nothing but a fetch of their own.

use std::sync::Arc;

use super::ViewReaders;
use super::cursor::{CursorState, Failure};

impl ViewReaders<'_> {
    pub fn refuse_view(&mut self, failure: Failure) {
        let view = &self.context.views[self.key];
        let cursors = view.get_cursors().to_vec();
        let has_fetch = cursors.iter().any(|&id| matches!(self.table[id].state, CursorState::Fetching { .. }));
        // An engine that refuses one fetch of a view with a result keeps that view for the other cursors.
        let is_retained = has_fetch && view.get_head().is_some();
        let refusing_link = view.get_link().filter(|_| !is_retained);
        for id in cursors {
            let cursor = &mut self.table.cursors[id];
            if matches!(cursor.state, CursorState::Fetching { .. }) && std::mem::replace(&mut cursor.is_refused, true) {
                // The refusal does not depend on the rows, so it also holds at the versions that the engine has not reached.
                let version = failure.version.max(cursor.start.minimum_version);
                self.table.fail_cursor(
                    &mut self.context,
                    id,
                    Arc::new(Failure { version, error: failure.error.clone() }),
                );
            }
        }
        self.reopen_view(None);
        self.context.views.set_refusing_link(self.key, refusing_link);
    }
}
