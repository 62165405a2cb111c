//! Verification and application of an engine's batches.
//!
//! Nothing is applied before its chain is checked. A gap or a duplicate makes the affected cursors fetch again from
//! what their clients hold. A change below a promised frontier means that clients may hold a wrong result, so it also
//! resets them.

use std::sync::Arc;

use livejoin_cluster::{Environment, LinkId};
use livejoin_progress::{Frontier, Version};
use livejoin_protocol::view::{Batch, BatchPart, EndCause, ResetReason, ViewEvent};

use super::compaction::Compactions;
use super::cursor::{CursorState, Failure};
use super::gaps::Gap;
use super::link::WithheldView;
use super::view::{Delta, Head};
use super::{Engines, LinkKey, ViewKey};
use crate::ClientError;
use crate::subjects::CHARGED_BYTES_MIN;

impl Engines {
    pub fn handle_batch(&mut self, environment: &mut dyn Environment, link_id: LinkId, batch: Batch) {
        let last_part = BatchPart { previous: batch.previous, index: batch.part_count, events: batch.events };
        let Some(link_key) = self.apply_part(environment, link_id, last_part, Some(batch.frontier)) else { return };
        let link = &mut self.links[link_key];
        link.is_streaming = batch.is_streaming;
        link.is_following_log = batch.is_following_log;
        if batch.is_following_log {
            link.followed_log_at = link.heard_at;
            link.has_followed_log = true;
        }
        link.advance_frontier(batch.frontier, &batch.exceptions, &mut self.woken_connections);
    }

    pub fn handle_batch_part(&mut self, environment: &mut dyn Environment, link_id: LinkId, part: BatchPart) {
        if let Some(link_key) = self.apply_part(environment, link_id, part, None) {
            self.links[link_key].part_count += 1;
            self.links[link_key].record_partial_receive(environment.get_time());
        }
    }

    /// Applies the events and returns the link, unless they do not continue it. `frontier` is that of a last part.
    fn apply_part(
        &mut self,
        environment: &mut dyn Environment,
        link_id: LinkId,
        BatchPart { previous, index, events }: BatchPart,
        frontier: Option<Frontier>,
    ) -> Option<LinkKey> {
        let link_key = *self.links_by_id.get(&link_id)?;
        let link = &mut self.links[link_key];
        let is_next = previous == link.frontier && index == link.part_count;
        if !link.has_context() || !is_next || (frontier.is_some() && frontier < link.frontier) {
            tracing::error!(
                engine = link.address, expected_previous = ?link.frontier, ?previous, expected_index = link.part_count,
                index, ?frontier, "a batch does not continue its link"
            );
            self.metrics.broken_chains.inc();
            self.abandon_link(environment, link_id);
            return None;
        }
        link.heard_at = environment.get_time();
        self.prefetch_deltas(link_key, &events);
        events.into_iter().for_each(|event| self.apply_event(link_key, event));
        Some(link_key)
    }

    fn apply_event(&mut self, link_key: LinkKey, mut event: ViewEvent) {
        let (view, link) = (event.get_view(), &mut self.links[link_key]);
        // The event of a view that is not listed belongs to a warm-up, or crossed its `Close`.
        let Some(&key) = link.views.get(&view) else { return self.moves.handle_event(view) };
        if event.get_body_mut().is_some_and(|body| link.chunks.complete_body(view, body).is_err()) {
            return self.repair_broken_body(key);
        }
        match event {
            ViewEvent::Delta { version, commit_unix_time_us, previous_checksum, change, .. } => {
                self.apply_delta(
                    key,
                    previous_checksum,
                    Delta { version, commit_unix_time_us, change, reader_count: 0, charges: None },
                );
            }
            ViewEvent::Skipped { previous, version, .. } => self.apply_skip(key, Gap { previous, version }),
            ViewEvent::Fetched { request_id, lane, version, kind, change, .. } => {
                let checksum = change.handle.checksum;
                if self.get_head(key).is_some_and(|head| head.checksum != checksum || version < head.version) {
                    return self.repair_broken_chain(key, version);
                }
                self.set_head(key, version, checksum);
                self.views[key].opening.as_mut().expect("a link lists only open views").lane = lane;
                self.attach_cursors(key, request_id, version, kind, change);
            }
            ViewEvent::Emptied { version, .. } => self.deny_access(key, version),
            ViewEvent::Withheld { .. } => {
                let withheld_at = link.heard_at;
                let frontier = self.get_view_frontier(&self.views[key]);
                self.links[link_key].withheld_views.insert(view, WithheldView { frontier, withheld_at });
            }
            ViewEvent::Chunk { offset, body_bytes, bytes, .. } => {
                if link.chunks.append_chunk(view, offset as usize, body_bytes as usize, &bytes, link.heard_at).is_err()
                {
                    self.repair_broken_body(key);
                }
            }
            // A connection that waits for the view is woken by the end of this batch.
            ViewEvent::Released { .. } => _ = link.withheld_views.remove(&view),
            ViewEvent::Ended { cause, .. } => match cause {
                EndCause::Invalidated | EndCause::QueryChanged => self.reopen_view(key, None),
                EndCause::FrontierViolation => self.reopen_view(key, Some(ResetReason::FrontierViolation)),
                EndCause::Failed { version, code, message } => {
                    self.fail_view(key, Failure { version, error: ClientError { code, message } });
                }
            },
        }
    }

    fn apply_delta(&mut self, key: ViewKey, previous_checksum: u64, mut delta: Delta) {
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
        let is_charged = delta.change.body.get_size_bytes() >= CHARGED_BYTES_MIN;
        for &id in &view.cursors {
            let cursor = &mut self.cursors[id];
            cursor.idle_link = None;
            if let CursorState::Attached { version: consumed_version, .. } = cursor.state {
                promised_version = promised_version.max(consumed_version);
                reader_count += 1;
                if is_charged
                    && let Some(charge) = self.subjects.charge_shared_change(cursor.connection, &delta.change.body)
                {
                    delta.charges.get_or_insert_default().insert(id, charge);
                }
                self.woken_connections.push(cursor.connection);
            }
        }
        if version <= promised_version {
            return self.repair_violated_frontier(key, version, promised_version);
        }
        self.set_head(key, version, delta.change.handle.checksum);
        // A denial is recorded at once, since a cursor may drop this delta unread.
        let is_denial = delta.change.row_count == 0;
        if reader_count > 0 {
            let (view, delta) = (&mut self.views[key], Delta { reader_count, ..delta });
            view.buffered_bytes += delta.get_size_bytes();
            self.buffered_bytes += delta.get_size_bytes();
            view.deltas.push_back(delta);
        }
        if is_denial {
            self.deny_access(key, version);
        }
    }

    fn apply_skip(&mut self, key: ViewKey, gap: Gap) {
        let (Some(head), view) = (self.get_head(key), &self.views[key]) else { return };
        let consumed_versions = view.cursors.iter().filter_map(|&id| match self.cursors[id].state {
            CursorState::Attached { version, .. } => Some(version),
            _ => None,
        });
        let frontier = self.get_view_frontier(view).unwrap_or(head.version);
        let promised_version = consumed_versions.clone().fold(frontier, Version::max);
        if gap.previous < promised_version {
            return self.repair_violated_frontier(key, gap.previous, promised_version);
        }
        let lowest_cursor_version = consumed_versions.fold(gap.previous, Version::min);
        self.set_head(key, gap.previous, head.checksum);
        let opening = self.views[key].opening.as_mut().expect("a link lists only open views");
        opening.gaps.get_or_insert_default().add_gap(gap, lowest_cursor_version);
        self.highest_gap_end = self.highest_gap_end.max(gap.version);
    }

    /// Compacts or suspends the cursors that hold the view's oldest deltas. The limits may be exceeded by one delta per
    /// view, so that a delta of any size reaches the connections that keep up.
    fn enforce_buffer_limits(&mut self, key: ViewKey) {
        while let view = &self.views[key]
            && let Some(oldest_version) = view.deltas.front().map(|delta| delta.version)
            && (view.buffered_bytes > self.config.max_view_buffer_bytes
                || self.buffered_bytes > self.config.max_buffer_bytes)
        {
            // Beyond the total limit, every delta would cause a merge.
            let is_view_full = view.buffered_bytes > self.config.max_view_buffer_bytes;
            let mut compactions = Compactions::default();
            for id in view.cursors.clone() {
                let cursor = &self.cursors[id];
                if matches!(cursor.state, CursorState::Attached { version, .. } if version < oldest_version) {
                    self.woken_connections.push(cursor.connection);
                    if !(is_view_full && self.compact_answer(id, &mut compactions)) {
                        self.suspend_cursor(id);
                    }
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

    fn repair_violated_frontier(&mut self, key: ViewKey, version: Version, frontier: Version) {
        let spec = &self.views[key].spec;
        tracing::error!(
            query_fingerprint = spec.query_fingerprint, partition = spec.partition.0, %version, %frontier,
            "an event contradicts its view's frontier"
        );
        self.metrics.frontier_violations.inc();
        self.reopen_view(key, Some(ResetReason::FrontierViolation));
    }

    fn repair_broken_body(&mut self, key: ViewKey) {
        self.repair_broken_chain(key, self.get_head(key).map_or(Version::INITIAL, |head| head.version));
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
            // A suspended guard needs an open view to notice a denial.
            if matches!(self.cursors[id].state, CursorState::Attached { .. } | CursorState::Fetching { .. })
                || self.cursors[id].is_active_guard()
            {
                self.detach_cursor(id);
                detached_cursors.push(id);
                self.woken_connections.push(self.cursors[id].connection);
            }
            let start = &mut self.cursors[id].start;
            if start.is_active && start.resume.is_some() {
                start.forced_reset = start.forced_reset.or(forced_reset);
            }
        }
        self.close_view(key);
        detached_cursors.into_iter().for_each(|id| self.resume_cursor(id));
    }

    /// Ends at `version` the active subscriptions that the view guards.
    fn deny_access(&mut self, key: ViewKey, version: Version) {
        let failure = Failure::create_denial(version);
        for id in self.views[key].cursors.clone() {
            let cursor = &self.cursors[id];
            let is_below = match &cursor.state {
                // A blocked connection has not fetched again since the rewind.
                CursorState::Failed(failure) => self.is_discarded(failure.version),
                CursorState::Diverged => false,
                _ if cursor.is_bound_at_minimum_version => cursor.start.minimum_version < version,
                CursorState::Attached { version: answer_version, .. } => *answer_version < version,
                CursorState::Fetching { .. } | CursorState::Suspended { .. } => false,
            };
            if cursor.is_active_guard() && is_below {
                self.fail_cursor(id, failure.clone());
            }
        }
    }

    fn fail_view(&mut self, key: ViewKey, failure: Failure) {
        let failure = Arc::new(failure);
        for id in self.views[key].cursors.clone() {
            self.fail_cursor(id, failure.clone());
        }
        self.close_view(key);
        for id in self.views[key].cursors.clone() {
            self.retry_failed_cursor(id, self.cursors[id].start.minimum_version);
        }
    }
}
