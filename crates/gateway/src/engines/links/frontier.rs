//! The frontiers of one link, the connections that wait for them, and the requests that advance them.

use std::collections::BTreeSet;

use livejoin_data::PartitionId;
use livejoin_progress::{Frontier, Version};
use livejoin_protocol::view::{BatchPart, Lane, ViewBatch, ViewRequest};
use rustc_hash::FxHashMap;

use crate::ConnectionId;
use crate::engines::VERSION_MAX;

/// An engine keeps each `AwaitFrontier` until it is reached, and a client can `sync` to any version. So a request is
/// at most this many positions ahead of the frontier.
const AWAITED_DISTANCE_MAX: u64 = 1 << 16;

/// The views that share a frontier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Scope {
    pub query_fingerprint: u64,
    pub partition: PartitionId,
    pub lane: Lane,
}

/// Ordered so that the waiters of one frontier are adjacent, the earliest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Waiter {
    /// `None` waits for the link's own frontier, and `Some` for the end of an exception.
    scope: Option<Scope>,
    version: Version,
    connection: ConnectionId,
}

#[derive(Default)]
pub struct LinkFrontier {
    /// `None` until the first batch.
    frontier: Option<Frontier>,
    exceptions: FxHashMap<(u64, Option<PartitionId>, Option<Lane>), Version>,
    /// The number of batches that have been applied as a whole.
    batch_count: u64,
    /// The number of parts of the next batch that have been applied.
    part_count: u32,
    /// As in the newest batch.
    is_streaming: bool,
    waiters: BTreeSet<Waiter>,
    /// The version of the `AwaitFrontier` that was sent last, until the frontier passes it.
    awaited_version: Option<Version>,
    /// The version of `AdvanceLog`, which is repeated until the frontier is above it.
    advance_above: Option<Version>,
    is_advance_due: bool,
}

impl LinkFrontier {
    pub fn has_batch(&self) -> bool {
        self.frontier.is_some()
    }

    pub fn get_batch_count(&self) -> u64 {
        self.batch_count
    }

    pub fn get_part_count(&self) -> u32 {
        self.part_count
    }

    pub fn get_exception_count(&self) -> usize {
        self.exceptions.len()
    }

    pub fn get_complete_version(&self) -> Option<Version> {
        self.frontier.map(Frontier::get_complete_version)
    }

    /// Returns a version that is complete in every scope.
    pub fn get_lowest_version(&self) -> Option<Version> {
        self.exceptions.values().copied().chain(self.get_complete_version()).min()
    }

    pub fn get_scope_frontier(&self, scope: Option<Scope>) -> Option<Version> {
        let version = self.get_complete_version()?;
        let Some(Scope { query_fingerprint, partition, lane }) = scope.filter(|_| !self.exceptions.is_empty()) else {
            return Some(version);
        };
        let exceptions = [(Some(partition), Some(lane)), (Some(partition), None), (None, None)]
            .map(|(partition, lane)| self.exceptions.get(&(query_fingerprint, partition, lane)));
        Some(exceptions.into_iter().flatten().copied().fold(version, Version::min))
    }

    /// `frontier` is present if `part` is the last of its batch.
    pub fn is_continued_by(&self, part: &BatchPart, frontier: Option<Frontier>) -> bool {
        part.previous == self.frontier
            && part.index == self.part_count
            && (frontier.is_none() || frontier >= self.frontier)
    }

    pub(super) fn finish_part(&mut self) {
        self.part_count += 1;
    }

    /// Adds the connections whose wait is over to `woken_connections`. Returns whether the frontier has changed.
    pub(super) fn finish_batch(&mut self, batch: &ViewBatch, woken_connections: &mut Vec<ConnectionId>) -> bool {
        let has_advanced = self.frontier.replace(batch.frontier) != Some(batch.frontier);
        self.is_streaming = batch.is_streaming;
        self.batch_count += 1;
        self.part_count = 0;
        self.exceptions.clear();
        for exception in &batch.exceptions {
            let version = exception.frontier.get_complete_version();
            let key = (exception.query_fingerprint, exception.partition, exception.lane);
            let entry = self.exceptions.entry(key).or_insert(version);
            *entry = version.min(*entry);
        }
        self.awaited_version.take_if(|version| batch.frontier.is_version_complete(*version));
        self.advance_above.take_if(|version| batch.frontier.get_complete_version() > *version);
        self.wake_waiters(woken_connections);
        has_advanced
    }

    /// Visits each scope once, and each waiter only to wake it.
    fn wake_waiters(&mut self, woken_connections: &mut Vec<ConnectionId>) {
        let mut next_waiter = self.waiters.first().copied();
        while let Some(waiter) = next_waiter {
            let mut lower_bound = waiter;
            if Some(waiter.version) <= self.get_scope_frontier(waiter.scope) {
                self.waiters.remove(&waiter);
                woken_connections.push(waiter.connection);
            } else {
                // The null key is the highest one, and no connection has it.
                lower_bound.version = VERSION_MAX;
                lower_bound.connection = ConnectionId::default();
            }
            next_waiter = self.waiters.range(lower_bound..).next().copied();
        }
    }

    /// A connection that waits for the link's frontier is woken by it, and then waits for any exception that remains.
    pub(super) fn add_waiter(&mut self, connection: ConnectionId, version: Version, scope: Option<Scope>) -> Waiter {
        let scope = scope.filter(|_| Some(version) <= self.get_complete_version());
        let waiter = Waiter { scope, version, connection };
        self.waiters.insert(waiter);
        waiter
    }

    pub(super) fn remove_waiter(&mut self, waiter: &Waiter) {
        self.waiters.remove(waiter);
    }

    pub(super) fn iter_waiting_connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.waiters.iter().map(|waiter| waiter.connection)
    }

    pub fn request_log_advance(&mut self, above: Option<Version>) {
        if above > self.advance_above && above >= self.get_complete_version() {
            self.advance_above = above;
            self.is_advance_due = true;
        }
    }

    pub(super) fn repeat_log_advance(&mut self) {
        self.is_advance_due = true;
    }

    fn get_version_to_await(&self) -> Option<Version> {
        let waiter = self.waiters.first().filter(|waiter| waiter.scope.is_none())?;
        let Version { timeline, position } = self.get_complete_version()?;
        Some(waiter.version.min(Version::new(timeline, position.saturating_add(AWAITED_DISTANCE_MAX))))
    }

    pub(super) fn send_requests(&mut self, mut send_request: impl FnMut(ViewRequest)) {
        if !self.is_streaming
            && let Some(version) = self.get_version_to_await()
            && self.awaited_version.is_none_or(|awaited_version| version < awaited_version)
        {
            self.awaited_version = Some(version);
            send_request(ViewRequest::AwaitFrontier(version));
        }
        if std::mem::take(&mut self.is_advance_due)
            && let Some(version) = self.advance_above
        {
            send_request(ViewRequest::AdvanceLog(version));
        }
    }
}
