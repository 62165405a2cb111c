//! A link to one engine: its frontier, the connections that wait for it, and the requests that are not yet sent.

use std::collections::BTreeSet;
use std::time::Instant;

use livejoin_cluster::{Environment, LinkId};
use livejoin_data::PartitionId;
use livejoin_progress::{Frontier, Version};
use livejoin_protocol::Address;
use livejoin_protocol::view::{FrontierException, Lane, ViewId, ViewRequest};
use rustc_hash::FxHashMap;

use super::chunks::ChunkBuffers;
use super::moves::ReportedLoad;
use super::queue::FetchQueue;
use super::{VERSION_MAX, ViewKey};
use crate::ConnectionId;

/// An engine keeps each `AwaitFrontier` until it is reached, and a client can `sync` to any version. So a request is
/// at most this many positions ahead of the frontier.
const AWAITED_DISTANCE_MAX: u64 = 1 << 16;

/// The views that share a frontier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Scope {
    pub query_fingerprint: u64,
    pub partition: PartitionId,
    pub lane: Lane,
}

pub(super) struct WithheldView {
    /// The frontier that the view had at `ViewEvent::Withheld`. It replaces the link's.
    pub frontier: Option<Version>,
    pub withheld_at: Instant,
}

/// Ordered so that the waiters of one frontier are adjacent, the earliest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Waiter {
    /// `None` waits for the link's own frontier, and `Some` for the end of an exception.
    scope: Option<Scope>,
    version: Version,
    connection: ConnectionId,
}

pub(super) struct Link {
    pub id: LinkId,
    pub address: Address,
    /// The version of the engine's newest context, once the gateway has accepted one.
    pub context_version: Option<Version>,
    pub reported_load: Option<ReportedLoad>,
    pub frontier: Option<Frontier>,
    /// When `frontier` last changed, or else when the link was opened.
    pub advanced_at: Instant,
    /// As in the newest batch.
    pub is_streaming: bool,
    /// The number of batches that have been applied as a whole.
    pub batch_count: u64,
    /// The number of parts of the next batch that have been applied.
    pub part_count: u32,
    pub exceptions: FxHashMap<(u64, Option<PartitionId>, Option<Lane>), Version>,
    pub views: FxHashMap<ViewId, ViewKey>,
    pub withheld_views: FxHashMap<ViewId, WithheldView>,
    pub chunks: ChunkBuffers,
    pub fetches: FetchQueue,
    /// Since when every tick has found the link behind or silent.
    pub lagging_since: Option<Instant>,
    /// When a tick last found a slow transfer of chunks.
    pub slow_transfer_at: Option<Instant>,
    /// When bytes last arrived.
    pub heard_at: Instant,
    /// When bytes of an incomplete message or batch last arrived.
    pub partial_receive_time: Option<Instant>,
    /// As in the newest batch.
    pub is_following_log: bool,
    /// When the engine last reported that it follows the log. A report holds for as long as the next one is arriving.
    pub followed_log_at: Instant,
    /// Whether the engine has ever reported that. Until then, `followed_log_at` is when the link was opened.
    pub has_followed_log: bool,
    /// When the link last had views.
    pub used_at: Instant,
    closed_views: Vec<ViewId>,
    /// The view and the request id of each sent fetch that has lost its cursors since the last requests.
    pub cancelled_fetches: Vec<(ViewId, u64)>,
    waiters: BTreeSet<Waiter>,
    /// The version of the `AwaitFrontier` that was sent last, until the frontier passes it.
    awaited_version: Option<Version>,
    /// The version of `AdvanceLog`, which is repeated until the frontier is above it.
    advance_above: Option<Version>,
    is_advance_due: bool,
    /// The version of the last `VerifyVersion`.
    verified_version: Option<(u32, Version)>,
}

impl Link {
    pub fn open(
        environment: &mut dyn Environment,
        address: &Address,
        highest_version: Option<(u32, Version)>,
        superseded_log_tags: &[u32],
    ) -> Self {
        let (id, now) = (environment.open_link(address), environment.get_time());
        environment.send_message(id, ViewRequest::Hello.into());
        if let Some((log_tag, Version { timeline, .. })) = highest_version {
            let superseded_log_tags = superseded_log_tags.to_vec();
            environment
                .send_message(id, ViewRequest::AnnounceTimeline { log_tag, timeline, superseded_log_tags }.into());
        }
        Self {
            id,
            address: address.clone(),
            context_version: None,
            reported_load: None,
            frontier: None,
            advanced_at: now,
            is_streaming: false,
            batch_count: 0,
            part_count: 0,
            exceptions: FxHashMap::default(),
            views: FxHashMap::default(),
            withheld_views: FxHashMap::default(),
            chunks: ChunkBuffers::default(),
            fetches: FetchQueue::default(),
            lagging_since: None,
            slow_transfer_at: None,
            heard_at: now,
            partial_receive_time: None,
            is_following_log: false,
            followed_log_at: now,
            has_followed_log: false,
            used_at: now,
            closed_views: Vec::new(),
            cancelled_fetches: Vec::new(),
            waiters: BTreeSet::new(),
            awaited_version: None,
            advance_above: None,
            is_advance_due: false,
            verified_version: None,
        }
    }

    pub fn has_context(&self) -> bool {
        self.context_version.is_some()
    }

    /// Records that bytes of an incomplete message or batch arrived at `time`.
    pub fn record_partial_receive(&mut self, time: Instant) {
        self.partial_receive_time = self.partial_receive_time.max(Some(time));
        self.heard_at = self.heard_at.max(time);
        if self.is_following_log {
            self.followed_log_at = self.followed_log_at.max(time);
        }
    }

    pub fn get_complete_version(&self) -> Option<Version> {
        self.frontier.map(Frontier::get_complete_version)
    }

    /// Returns the link's frontier if it holds for all views.
    pub fn get_common_frontier(&self) -> Option<Version> {
        self.get_complete_version().filter(|_| self.exceptions.is_empty() && self.withheld_views.is_empty())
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

    /// Ends a batch, and adds the connections whose wait is over to `woken_connections`.
    pub fn advance_frontier(
        &mut self,
        frontier: Frontier,
        exceptions: &[FrontierException],
        woken_connections: &mut Vec<ConnectionId>,
    ) {
        if self.frontier.replace(frontier) != Some(frontier) {
            self.advanced_at = self.heard_at;
        }
        self.batch_count += 1;
        self.part_count = 0;
        self.exceptions.clear();
        for exception in exceptions {
            let version = exception.frontier.get_complete_version();
            let entry = self
                .exceptions
                .entry((exception.query_fingerprint, exception.partition, exception.lane))
                .or_insert(version);
            *entry = version.min(*entry);
        }
        self.awaited_version.take_if(|version| frontier.is_version_complete(*version));
        self.advance_above.take_if(|version| frontier.get_complete_version() > *version);
        self.wake_waiters(woken_connections);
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
    pub fn add_waiter(&mut self, connection: ConnectionId, version: Version, scope: Option<Scope>) -> Waiter {
        let scope = scope.filter(|_| Some(version) <= self.get_complete_version());
        let waiter = Waiter { scope, version, connection };
        self.waiters.insert(waiter);
        waiter
    }

    pub fn remove_waiter(&mut self, waiter: &Waiter) {
        self.waiters.remove(waiter);
    }

    pub fn list_waiting_connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.waiters.iter().map(|waiter| waiter.connection)
    }

    pub fn close_view(&mut self, id: ViewId) {
        self.views.remove(&id);
        self.withheld_views.remove(&id);
        self.chunks.remove_view(id);
        if self.has_context() {
            self.closed_views.push(id);
        }
    }

    pub fn request_log_advance(&mut self, above: Option<Version>) {
        if above > self.advance_above && above >= self.get_complete_version() {
            self.advance_above = above;
            self.is_advance_due = true;
        }
    }

    pub fn handle_tick(&mut self, now: Instant) {
        self.fetches.expire_fetches(now);
        self.is_advance_due = true;
        if !self.views.is_empty() {
            self.used_at = now;
        }
    }

    fn get_version_to_await(&self) -> Option<Version> {
        let waiter = self.waiters.first().filter(|waiter| waiter.scope.is_none())?;
        let Version { timeline, position } = self.get_complete_version()?;
        Some(waiter.version.min(Version::new(timeline, position.saturating_add(AWAITED_DISTANCE_MAX))))
    }

    /// Sends everything except fetches.
    pub fn send_requests(&mut self, environment: &mut dyn Environment, highest_version: Option<(u32, Version)>) {
        if !self.has_context() {
            return;
        }
        // After a restore of the log, this gateway may be the only node that still knows of a lost version.
        if std::mem::replace(&mut self.verified_version, highest_version) != highest_version
            && let Some((log_tag, version)) = highest_version
        {
            environment.send_message(self.id, ViewRequest::VerifyVersion { log_tag, version }.into());
        }
        if !self.closed_views.is_empty() {
            environment.send_message(self.id, ViewRequest::Close(std::mem::take(&mut self.closed_views)).into());
        }
        self.cancelled_fetches.retain(|(view, _)| self.views.contains_key(view));
        if !self.cancelled_fetches.is_empty() {
            environment.send_message(self.id, ViewRequest::Cancel(std::mem::take(&mut self.cancelled_fetches)).into());
        }
        if !self.is_streaming
            && let Some(version) = self.get_version_to_await()
            && self.awaited_version.is_none_or(|awaited_version| version < awaited_version)
        {
            self.awaited_version = Some(version);
            environment.send_message(self.id, ViewRequest::AwaitFrontier(version).into());
        }
        if std::mem::take(&mut self.is_advance_due)
            && let Some(version) = self.advance_above
        {
            environment.send_message(self.id, ViewRequest::AdvanceLog(version).into());
        }
    }
}
