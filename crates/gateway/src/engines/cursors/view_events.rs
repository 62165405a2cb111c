//! The transitions that an event of a view causes for all its cursors.

use std::sync::Arc;
use std::time::Instant;

use livejoin_progress::Version;
use livejoin_protocol::view::{FetchKind, ResetReason, ResultChange};

use super::compaction::Compactions;
use super::cursor::{CursorState, Failure};
use super::{CursorContext, CursorTable, create_fetch_request};
use crate::engines::views::Delta;
use crate::engines::{CursorId, LinkKey, ViewKey};
use crate::subjects::CHARGED_BYTES_MIN;

/// The cursors of the view `key`.
pub struct ViewReaders<'a> {
    pub table: &'a mut CursorTable,
    pub context: CursorContext<'a>,
    pub key: ViewKey,
}

impl ViewReaders<'_> {
    fn list_cursors(&self) -> Vec<CursorId> {
        self.context.views[self.key].get_cursors().to_vec()
    }

    /// Attaches the cursors of a fetch at `version`. The answer to a cancelled fetch is dropped.
    pub fn attach_cursors(&mut self, request_id: u64, version: Version, kind: FetchKind, change: ResultChange) {
        let Self { table, context, key } = self;
        let Some(fetch) = context.views.remove_fetch(context.links, *key, request_id) else { return };
        // A client accepts a changed result only at a higher version. The fetch is then repeated above that version.
        let is_at_resume_version = fetch.request.resume.is_some_and(|(_, resume_version)| version <= resume_version);
        let forced_reset = match kind {
            FetchKind::Reset(reason) if is_at_resume_version && reason != ResetReason::UnknownHistory => Some(reason),
            FetchKind::Resumed if is_at_resume_version && !change.body.is_empty() => {
                tracing::error!(%version, "an engine changed a result without a higher version");
                context.metrics.frontier_violations.inc();
                Some(ResetReason::FrontierViolation)
            }
            _ => None,
        };
        if context.config.cache_results && kind == FetchKind::Initial {
            let bytes_max = context.subjects.memory_pool.limit_buffer_bytes(context.config.max_buffer_bytes);
            context.views.cache_result(*key, &change, bytes_max);
        }
        for id in fetch.cursors {
            let cursor = &mut table.cursors[id];
            context.woken_connections.push(cursor.connection);
            if forced_reset.is_some() {
                cursor.start.forced_reset = forced_reset;
                table.start_fetch(context, id);
            } else if cursor.start.lower_resume_version(kind, &context.log.timelines)
                || cursor.is_active_guard() && change.row_count == 0 && version < context.log.known_deploys_start
            {
                table.start_fetch(context, id);
            } else if kind == FetchKind::Reset(ResetReason::UnknownHistory) && cursor.start.is_active {
                cursor.state = CursorState::Diverged;
            } else {
                cursor.become_attached(version, cursor.create_answer(context.subjects, kind, change.clone()));
            }
        }
    }

    /// Makes the attached cursors readers of `delta`, and wakes their connections. Returns the highest of their versions.
    pub fn add_readers(&mut self, delta: &mut Delta) -> Option<Version> {
        let CursorContext { views, subjects, woken_connections, .. } = &mut self.context;
        let is_charged = delta.change.body.get_size_bytes() >= CHARGED_BYTES_MIN;
        let mut highest_version = None;
        for &id in views[self.key].get_cursors() {
            let cursor = &mut self.table.cursors[id];
            cursor.idle_link = None;
            if let CursorState::Attached { version, .. } = cursor.state {
                highest_version = highest_version.max(Some(version));
                delta.reader_count += 1;
                if is_charged && let Some(charge) = subjects.charge_shared_change(cursor.connection, &delta.change.body)
                {
                    delta.charges.get_or_insert_default().insert(id, charge);
                }
                woken_connections.push(cursor.connection);
            }
        }
        highest_version
    }

    /// Compacts or suspends the cursors that hold the view's oldest deltas. The limits may be exceeded by one delta per
    /// view, so that a delta of any size reaches the connections that keep up.
    pub fn enforce_buffer_limits(&mut self) {
        let config = self.context.config;
        let buffer_bytes_max = self.context.subjects.memory_pool.limit_buffer_bytes(config.max_buffer_bytes);
        while let deltas = self.context.views[self.key].get_deltas()
            && let Some(oldest_version) = deltas.get_oldest_delta().map(|delta| delta.version)
            && let is_view_full = deltas.get_size_bytes() > config.max_view_buffer_bytes
            && (is_view_full || self.context.views.get_buffered_bytes() > buffer_bytes_max)
        {
            let mut compactions = Compactions::default();
            for id in self.list_cursors() {
                let cursor = &mut self.table.cursors[id];
                if cursor.get_attached_version().is_some_and(|version| version < oldest_version) {
                    self.context.woken_connections.push(cursor.connection);
                    // Beyond the total limit, every delta would cause a merge.
                    if !(is_view_full && compactions.compact_answer(&mut self.context, id, cursor)) {
                        self.table.suspend_cursor(&mut self.context, id);
                    }
                }
            }
        }
    }

    /// Promotes the view's standby on `target`, and returns whether that was possible. The cursors stay attached.
    pub fn promote_standby(&mut self, target: LinkKey, now: Instant) -> bool {
        let CursorContext { views, links, woken_connections, metrics, .. } = &mut self.context;
        let view = &views[self.key];
        let Some(frontier) = view.get_frontier(links) else { return false };
        let frontier = views.lower_below_gaps(std::iter::once(self.key), frontier);
        let cursor_versions = view.get_cursors().iter().filter_map(|&id| self.table[id].get_attached_version());
        let version = cursor_versions.fold(frontier, Version::max);
        if !views.promote_standby(links, self.key, target, version, now) {
            return false;
        }
        metrics.promotions.inc();
        // An idle cursor and the wait of a connection both refer to the previous link.
        for &id in views[self.key].get_cursors() {
            let cursor = &mut self.table.cursors[id];
            cursor.idle_link = None;
            woken_connections.push(cursor.connection);
        }
        true
    }

    /// Closes the view on its link, and has its cursors fetch again wherever the view is routed next.
    pub fn reopen_view(&mut self, forced_reset: Option<ResetReason>) {
        let detached_cursors = self.detach_cursors(None);
        for id in self.list_cursors() {
            let start = &mut self.table.cursors[id].start;
            if start.is_active && start.resume.is_some() {
                start.forced_reset = start.forced_reset.or(forced_reset);
            }
        }
        self.context.views.close_view(self.context.links, self.key);
        detached_cursors.into_iter().for_each(|id| self.table.resume_cursor(&mut self.context, id));
    }

    /// Closes the view on its link, and continues it on that of its hedge. The cursors of other fetches fetch again there.
    pub fn continue_on_hedge(&mut self) {
        let request_id = self.context.views.find_hedge(self.key).map(|hedge| hedge.request_id);
        let detached_cursors = self.detach_cursors(request_id);
        self.context.views.replace_opening_with_hedge(self.context.links, self.key);
        detached_cursors.into_iter().for_each(|id| self.table.resume_cursor(&mut self.context, id));
    }

    pub fn has_attached_cursor(&self) -> bool {
        self.list_cursors().into_iter().any(|id| matches!(self.table[id].state, CursorState::Attached { .. }))
    }

    /// Detaches and returns the cursors that depend on the view's opening, except those of the fetch `kept_request_id`.
    fn detach_cursors(&mut self, kept_request_id: Option<u64>) -> Vec<CursorId> {
        let mut detached_cursors = Vec::new();
        for id in self.list_cursors() {
            let cursor = &self.table[id];
            // A suspended guard needs an open view to notice a denial.
            if matches!(cursor.state, CursorState::Attached { .. } | CursorState::Fetching { .. })
                || cursor.is_active_guard()
            {
                self.context.woken_connections.push(cursor.connection);
                if !matches!(cursor.state, CursorState::Fetching { request_id } if Some(request_id) == kept_request_id)
                {
                    self.table.detach_cursor(&mut self.context, id);
                    detached_cursors.push(id);
                }
            }
        }
        detached_cursors
    }

    /// Ends at `version` the active subscriptions that the view guards.
    pub fn deny_access(&mut self, version: Version) {
        let failure = Failure::create_denial(version);
        for id in self.list_cursors() {
            let cursor = &self.table[id];
            let is_below = match &cursor.state {
                // A blocked connection has not fetched again since the rewind.
                CursorState::Failed(failure) => self.context.log.is_discarded(failure.version),
                CursorState::Diverged => false,
                _ if cursor.is_bound_at_minimum_version => cursor.start.minimum_version < version,
                CursorState::Attached { version: answer_version, .. } => *answer_version < version,
                CursorState::Fetching { .. } | CursorState::Suspended { .. } => false,
            };
            if !(cursor.is_active_guard() && is_below) {
                continue;
            }
            if version >= self.context.log.known_deploys_start {
                self.table.fail_cursor(&mut self.context, id, failure.clone());
            } else if cursor.get_attached_version().is_some() {
                self.table.detach_cursor(&mut self.context, id);
                self.table.resume_cursor(&mut self.context, id);
            }
        }
    }

    /// A failure is a result at a version, so it ends only the cursors that could have delivered rows at that version.
    /// The others fetch again.
    pub fn fail_view(&mut self, failure: Failure) {
        let failure = Arc::new(failure);
        let mut retried_cursors = Vec::new();
        for id in self.list_cursors() {
            if self.table[id].get_failure().is_none() {
                retried_cursors.extend((failure.version < self.get_lowest_version(id)).then_some(id));
                self.table.fail_cursor(&mut self.context, id, failure.clone());
            }
        }
        self.context.views.close_view(self.context.links, self.key);
        retried_cursors.into_iter().for_each(|id| self.table.start_fetch(&mut self.context, id));
    }

    /// Returns the lowest version at which the view's result applies to the cursor.
    fn get_lowest_version(&mut self, id: CursorId) -> Version {
        let (cursor, CursorContext { views, log, .. }) = (&self.table[id], &mut self.context);
        let version = match cursor.state {
            CursorState::Attached { version, .. } => version,
            CursorState::Fetching { request_id } => {
                views
                    .find_fetch_mut(self.key, request_id)
                    .expect("the cursor's fetch is pending")
                    .request
                    .minimum_version
            }
            _ => create_fetch_request(&cursor.start, log.context_version).minimum_version,
        };
        version.max(log.known_history_start)
    }
}
