//! Verification and application of an engine's batches.
//!
//! Nothing is applied before its chain is checked. A gap or a duplicate makes the affected cursors fetch again from
//! what their clients hold. A change below a promised frontier means that clients may hold a wrong result, so it also
//! resets them.

use std::sync::Arc;

use livejoin_cluster::{Environment, LinkId};
use livejoin_progress::Version;
use livejoin_protocol::view::{Batch, EndCause, ResetReason, ViewEvent};

use super::cursor::{CursorState, Failure};
use super::view::{Delta, Head};
use super::{LinkKey, Upstream, ViewKey};
use crate::ClientError;

impl Upstream {
    pub fn handle_batch(&mut self, environment: &mut dyn Environment, link_id: LinkId, batch: Batch) {
        let Some(&link_key) = self.links_by_id.get(&link_id) else { return };
        let link = &mut self.links[link_key];
        if !link.has_context() || batch.previous != link.frontier || Some(batch.frontier) < link.frontier {
            tracing::error!(
                engine = link.address, expected_previous = ?link.frontier, previous = ?batch.previous,
                frontier = %batch.frontier, "a batch does not continue its link"
            );
            self.metrics.broken_chains.inc();
            return self.abandon_link(environment, link_id);
        }
        link.heard_at = environment.get_time();
        if batch.is_following_log {
            link.followed_log_at = link.heard_at;
        }
        self.prefetch_deltas(link_key, &batch.events);
        for event in batch.events {
            self.apply_event(link_key, event);
        }
        self.links[link_key].advance_frontier(batch.frontier, &batch.exceptions, &mut self.woken_connections);
    }

    fn apply_event(&mut self, link_key: LinkKey, event: ViewEvent) {
        let (ViewEvent::Delta { view, .. } | ViewEvent::Fetched { view, .. } | ViewEvent::Ended { view, .. }) = &event;
        // The event of a view that is no longer listed crossed its `Close`.
        let Some(&key) = self.links[link_key].views.get(view) else { return };
        match event {
            ViewEvent::Delta { version, commit_unix_time_us, previous_checksum, change, .. } => {
                self.apply_delta(
                    key,
                    previous_checksum,
                    Delta { version, commit_unix_time_us, change, reader_count: 0 },
                );
            }
            ViewEvent::Fetched { request_id, version, kind, change, .. } => {
                let checksum = change.handle.checksum;
                if self.get_head(key).is_some_and(|head| head.checksum != checksum || version < head.version) {
                    return self.repair_broken_chain(key, version);
                }
                self.set_head(key, version, checksum);
                self.attach_cursors(key, request_id, version, kind, change);
            }
            ViewEvent::Ended { cause, .. } => match cause {
                EndCause::Invalidated | EndCause::QueryChanged => self.reopen_view(key, None),
                EndCause::FrontierViolation => self.reopen_view(key, Some(ResetReason::FrontierViolation)),
                EndCause::Failed { version, code, message } => {
                    self.fail_view(key, Failure { version, error: ClientError { code, message } });
                }
            },
        }
    }

    fn apply_delta(&mut self, key: ViewKey, previous_checksum: u64, delta: Delta) {
        let version = delta.version;
        self.metrics.deltas.inc();
        // No cursor is attached before the first answer.
        let Some(head) = self.get_head(key) else { return };
        if head.checksum != previous_checksum {
            return self.repair_broken_chain(key, version);
        }
        self.enforce_buffer_limits(key);
        let view = &self.views[key];
        let mut promised_version = self.get_view_frontier(view).unwrap_or(head.version);
        let mut reader_count = 0;
        for cursor in view.cursors.iter().map(|&id| &self.cursors[id]) {
            if let CursorState::Attached { version: consumed_version, .. } = cursor.state {
                promised_version = promised_version.max(consumed_version);
                reader_count += 1;
                self.woken_connections.push(cursor.connection);
            }
        }
        if version <= promised_version {
            tracing::error!(
                query_fingerprint = view.spec.query_fingerprint, partition = view.spec.partition.0, %version,
                frontier = %promised_version, "a delta is at or below its view's frontier"
            );
            self.metrics.frontier_violations.inc();
            return self.reopen_view(key, Some(ResetReason::FrontierViolation));
        }
        self.set_head(key, version, delta.change.handle.checksum);
        if reader_count > 0 {
            let (view, delta) = (&mut self.views[key], Delta { reader_count, ..delta });
            view.buffered_bytes += delta.get_size_bytes();
            self.buffered_bytes += delta.get_size_bytes();
            view.deltas.push_back(delta);
        }
    }

    /// Suspends the cursors that hold the view's oldest deltas. The limits may be exceeded by one delta per view, so
    /// that a delta of any size reaches the connections that keep up.
    fn enforce_buffer_limits(&mut self, key: ViewKey) {
        while let view = &self.views[key]
            && let Some(oldest_version) = view.deltas.front().map(|delta| delta.version)
            && (view.buffered_bytes > self.config.max_view_buffer_bytes
                || self.buffered_bytes > self.config.max_buffer_bytes)
        {
            for id in view.cursors.clone() {
                let cursor = &self.cursors[id];
                if matches!(cursor.state, CursorState::Attached { version, .. } if version < oldest_version) {
                    self.woken_connections.push(cursor.connection);
                    self.suspend_cursor(id);
                }
            }
        }
    }

    fn get_head(&self, key: ViewKey) -> Option<Head> {
        self.views[key].opening.as_ref()?.head
    }

    fn set_head(&mut self, key: ViewKey, version: Version, checksum: u64) {
        let opening = self.views[key].opening.as_mut().expect("a link lists only open views");
        let first_batch_index =
            opening.head.map_or(self.links[opening.link].batch_count, |head| head.first_batch_index);
        opening.cached_result.take_if(|answer| answer.change.handle.checksum != checksum);
        opening.head = Some(Head { version, checksum, first_batch_index });
    }

    fn repair_broken_chain(&mut self, key: ViewKey, version: Version) {
        let spec = &self.views[key].spec;
        tracing::error!(
            query_fingerprint = spec.query_fingerprint, partition = spec.partition.0, %version,
            "an event does not continue its view"
        );
        self.metrics.broken_chains.inc();
        self.reopen_view(key, None);
    }

    /// Closes the view on its link, and has its cursors fetch again wherever the view is routed next.
    pub(super) fn reopen_view(&mut self, key: ViewKey, forced_reset: Option<ResetReason>) {
        let mut detached_cursors = Vec::new();
        for id in self.views[key].cursors.clone() {
            if matches!(self.cursors[id].state, CursorState::Attached { .. } | CursorState::Fetching { .. }) {
                self.detach_cursor(id);
                detached_cursors.push(id);
            }
            let start = &mut self.cursors[id].start;
            if start.is_active && start.resume.is_some() {
                start.forced_reset = start.forced_reset.or(forced_reset);
            }
        }
        self.close_view(key);
        detached_cursors.into_iter().for_each(|id| self.resume_cursor(id));
    }

    fn fail_view(&mut self, key: ViewKey, failure: Failure) {
        let failure = Arc::new(failure);
        for id in self.views[key].cursors.clone() {
            self.detach_cursor(id);
            let cursor = &mut self.cursors[id];
            cursor.state = CursorState::Failed(failure.clone());
            self.woken_connections.push(cursor.connection);
        }
        self.close_view(key);
        for id in self.views[key].cursors.clone() {
            self.retry_failed_cursor(id, self.cursors[id].start.minimum_version);
        }
    }
}
