//! Fetches: deduplication, admission control, and the attachment of cursors by their answers.
//!
//! A link has a bounded number of fetches in flight. The others wait in its `FetchQueue`.

use std::sync::Arc;

use livejoin_cluster::Environment;
use livejoin_progress::Version;
use livejoin_protocol::view::{FetchKind, Handle, ResetReason, ResultChange, ViewRequest};

use super::cursor::{Answer, CursorRole, CursorState};
use super::queue::QueuedFetch;
use super::{CursorId, Engines, ViewKey, get_successor};

pub(super) struct PendingFetch {
    request_id: u64,
    /// The highest version of the connections that wait for the answer. `None` for first results.
    connection_version: Option<Version>,
    /// Set once the view has a link.
    is_queued: bool,
    resume: Option<(Handle, Version)>,
    minimum_version: Version,
    /// The answer is a reset of clients at this version, so the log has to move past it.
    advance_above: Option<Version>,
    is_sent: bool,
    cursors: Vec<CursorId>,
}

impl Engines {
    /// Requests a fetch for the cursor if it is suspended, or adds it to an equivalent fetch.
    pub fn resume_cursor(&mut self, id: CursorId) {
        let cursor = &self.cursors[id];
        if !matches!(cursor.state, CursorState::Suspended { .. }) {
            return;
        }
        let (view_key, start) = (cursor.view, cursor.start);
        let (resume, advance_above) = match start.forced_reset {
            // The log is past every version below the context's, so the resets of those clients share one fetch.
            Some(_) => {
                (None, start.resume.map(|(_, version)| version).filter(|&version| version >= self.context_version))
            }
            None => (start.resume, None),
        };
        let minimum_version = advance_above.map_or(start.minimum_version, get_successor).max(self.context_version);
        if start.resume.is_none() && self.attach_to_cached_result(id, minimum_version) {
            return;
        }
        let (request_id, connection_version) = (self.allocate_id(), start.is_active.then_some(start.minimum_version));
        let view = &mut self.views[view_key];
        let is_equivalent = |fetch: &&mut PendingFetch| {
            (fetch.resume, fetch.advance_above, fetch.connection_version.is_some())
                == (resume, advance_above, start.is_active)
                && (!fetch.is_sent || fetch.minimum_version >= minimum_version)
        };
        if let Some(fetch) = view.fetches.iter_mut().find(is_equivalent) {
            fetch.minimum_version = fetch.minimum_version.max(minimum_version);
            fetch.connection_version = fetch.connection_version.max(connection_version);
            fetch.cursors.push(id);
            self.cursors[id].state = CursorState::Fetching { request_id: fetch.request_id };
            return;
        }
        view.fetches.push(PendingFetch {
            request_id,
            connection_version,
            is_queued: false,
            resume,
            minimum_version,
            advance_above,
            is_sent: false,
            cursors: vec![id],
        });
        self.cursors[id].state = CursorState::Fetching { request_id };
        match &view.opening {
            Some(_) => self.queue_fetches(view_key),
            None => drop(self.unrouted_views.insert(view_key)),
        }
    }

    /// Adds the new fetches of an open view to its link's queue.
    pub(super) fn queue_fetches(&mut self, view_key: ViewKey) {
        let view = &mut self.views[view_key];
        let queue = &mut self.links[view.opening.as_ref().expect("the view has a link").link].fetches;
        for fetch in view.fetches.iter_mut().rev().take_while(|fetch| !fetch.is_queued) {
            fetch.is_queued = true;
            let (tenant, connection_version) = (view.tenant.clone(), fetch.connection_version);
            let is_resume = fetch.resume.is_some();
            queue.push_fetch(fetch.request_id, QueuedFetch { view: view_key, tenant, connection_version, is_resume });
        }
    }

    fn attach_to_cached_result(&mut self, id: CursorId, minimum_version: Version) -> bool {
        let view = &self.views[self.cursors[id].view];
        let Some(answer) = view.opening.as_ref().and_then(|opening| opening.cached_result.clone()) else {
            return false;
        };
        let Some(version) = self.get_view_frontier(view).filter(|version| *version >= minimum_version) else {
            return false;
        };
        self.attach_cursor(id, version, answer);
        self.woken_connections.push(self.cursors[id].connection);
        true
    }

    /// Removes the cursor from its fetch, and cancels a fetch that has no other cursor.
    pub(super) fn leave_fetch(&mut self, id: CursorId, request_id: u64) {
        let view_key = self.cursors[id].view;
        let mut fetches = self.views[view_key].fetches.iter_mut();
        let fetch = fetches.find(|fetch| fetch.request_id == request_id).expect("a cursor's fetch exists");
        fetch.cursors.retain(|&cursor| cursor != id);
        if fetch.cursors.is_empty()
            && self.remove_fetch(view_key, request_id).is_some_and(|fetch| fetch.is_sent)
            // A view gets deltas only after an answer, and a suspended guard needs those to notice a denial.
            && self.cursors[id].role == CursorRole::Result
            && let Some(opening) = &self.views[view_key].opening
        {
            self.links[opening.link].cancelled_fetches.push((opening.id, request_id));
        }
    }

    fn remove_fetch(&mut self, view_key: ViewKey, request_id: u64) -> Option<PendingFetch> {
        let view = &mut self.views[view_key];
        let fetch = view.fetches.remove(view.fetches.iter().position(|fetch| fetch.request_id == request_id)?);
        if view.fetches.is_empty() {
            view.fetches = Vec::new();
        }
        if let Some(opening) = &view.opening {
            self.links[opening.link].fetches.remove_fetch(request_id);
        }
        Some(fetch)
    }

    pub(super) fn send_fetches(&mut self, environment: &mut dyn Environment) {
        for link in self.links.values_mut().filter(|link| link.has_context()) {
            let mut fetches = Vec::new();
            while link.fetches.get_sent_count() < self.config.max_fetches_in_flight.into()
                && let Some((request_id, view_key)) = link.fetches.send_fetch(environment.get_time())
            {
                let view = &mut self.views[view_key];
                let fetch = view
                    .fetches
                    .iter_mut()
                    .find(|fetch| fetch.request_id == request_id)
                    .expect("a queued fetch exists");
                fetch.is_sent = true;
                link.request_log_advance(fetch.advance_above);
                let (minimum_version, resume) = (fetch.minimum_version, fetch.resume);
                let id = view.opening.as_ref().expect("a queued fetch's view has a link").id;
                fetches.push(view.create_fetch(request_id, id, minimum_version, resume));
            }
            if !fetches.is_empty() {
                self.metrics.fetches.inc_by(fetches.len() as u64);
                environment.send_message(link.id, ViewRequest::Fetch(fetches).into());
            }
        }
    }

    /// Attaches the cursors of a fetch at `version`. The answer to a cancelled fetch is dropped.
    pub(super) fn attach_cursors(
        &mut self,
        view_key: ViewKey,
        request_id: u64,
        version: Version,
        kind: FetchKind,
        change: ResultChange,
    ) {
        let Some(fetch) = self.remove_fetch(view_key, request_id) else { return };
        // A client accepts a changed result only at a higher version. The fetch is then repeated above that version.
        let is_at_resume_version = fetch.resume.is_some_and(|(_, resume_version)| version <= resume_version);
        let forced_reset = match kind {
            FetchKind::Reset(reason) if is_at_resume_version && reason != ResetReason::UnknownHistory => Some(reason),
            FetchKind::Resumed if is_at_resume_version && !change.body.get_members().is_empty() => {
                tracing::error!(%version, "an engine changed a result without a higher version");
                self.metrics.frontier_violations.inc();
                Some(ResetReason::FrontierViolation)
            }
            _ => None,
        };
        if let Some(opening) = &mut self.views[view_key].opening
            && self.config.cache_results
            && kind == FetchKind::Initial
            && self.cache_account.get_held_bytes() + change.body.get_size_bytes() <= self.config.max_buffer_bytes
        {
            let mut change = change.clone();
            change.body.wrap_buffer(|bytes| self.cache_account.charge_bytes(bytes));
            opening.cached_result = Some(Arc::new(Answer { kind, change, _charge: None }));
        }
        for id in fetch.cursors {
            let cursor = &mut self.cursors[id];
            self.woken_connections.push(cursor.connection);
            if forced_reset.is_some() {
                cursor.start.forced_reset = forced_reset;
                cursor.state = CursorState::Suspended { since: version };
                self.resume_cursor(id);
            } else if cursor.start.lower_resume_version(kind, &self.timelines) {
                cursor.state = CursorState::Suspended { since: version };
                self.resume_cursor(id);
            } else if kind == FetchKind::Reset(ResetReason::UnknownHistory) && cursor.start.is_active {
                cursor.state = CursorState::Diverged;
            } else {
                self.attach_cursor(id, version, self.create_answer(id, kind, change.clone()));
            }
        }
    }
}
