//! A link to one engine: its frontier, the connections that wait for it, and the requests that are not yet sent.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId};
use livejoin_data::PartitionId;
use livejoin_progress::{Frontier, Version};
use livejoin_protocol::Address;
use livejoin_protocol::view::{FrontierException, ViewId, ViewRequest};
use rustc_hash::FxHashMap;

use super::queue::FetchQueue;
use super::{VERSION_MAX, ViewKey};
use crate::ConnectionId;
use crate::catalog::ViewSpec;

/// A fetch stops counting as in flight after this time, so that fetches which wait for a lagging input or for a
/// future version cannot block the others.
const ADMISSION_TIMEOUT: Duration = Duration::from_millis(200);

/// An engine keeps each `AwaitFrontier` until it is reached, and a client can `sync` to any version. So a request is
/// at most this many positions ahead of the frontier.
const AWAITED_DISTANCE_MAX: u64 = 1 << 16;

/// The views of one query in one partition, which share a frontier.
type Scope = (u64, PartitionId);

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
    pub frontier: Option<Frontier>,
    /// The number of batches that have been applied as a whole.
    pub batch_count: u64,
    pub exceptions: FxHashMap<(u64, Option<PartitionId>), Version>,
    pub views: FxHashMap<ViewId, ViewKey>,
    pub queued_fetches: FetchQueue,
    /// The time at which each request was sent.
    pub fetches_in_flight: BTreeMap<u64, Instant>,
    pub heard_at: Instant,
    /// When the engine last reported that it follows the log.
    pub followed_log_at: Instant,
    /// When the link last had views.
    pub used_at: Instant,
    closed_views: Vec<ViewId>,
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
    pub fn open(environment: &mut dyn Environment, address: &Address) -> Self {
        let (id, now) = (environment.open_link(address), environment.get_time());
        environment.send_message(id, ViewRequest::Hello.into());
        Self {
            id,
            address: address.clone(),
            context_version: None,
            frontier: None,
            batch_count: 0,
            exceptions: FxHashMap::default(),
            views: FxHashMap::default(),
            queued_fetches: FetchQueue::default(),
            fetches_in_flight: BTreeMap::new(),
            heard_at: now,
            followed_log_at: now,
            used_at: now,
            closed_views: Vec::new(),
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

    pub fn get_complete_version(&self) -> Option<Version> {
        self.frontier.map(Frontier::get_complete_version)
    }

    pub fn get_view_frontier(&self, spec: &ViewSpec) -> Option<Version> {
        self.get_scope_frontier(Some((spec.query_fingerprint, spec.partition)))
    }

    fn get_scope_frontier(&self, scope: Option<Scope>) -> Option<Version> {
        let version = self.get_complete_version()?;
        let Some((fingerprint, partition)) = scope else { return Some(version) };
        let exceptions = [Some(partition), None].map(|partition| self.exceptions.get(&(fingerprint, partition)));
        Some(exceptions.into_iter().flatten().copied().fold(version, Version::min))
    }

    /// Ends a batch, and adds the connections whose wait is over to `woken_connections`.
    pub fn advance_frontier(
        &mut self,
        frontier: Frontier,
        exceptions: &[FrontierException],
        woken_connections: &mut Vec<ConnectionId>,
    ) {
        self.frontier = Some(frontier);
        self.batch_count += 1;
        self.exceptions.clear();
        for exception in exceptions {
            let version = exception.frontier.get_complete_version();
            let entry = self.exceptions.entry((exception.query_fingerprint, exception.partition)).or_insert(version);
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
    pub fn add_waiter(&mut self, connection: ConnectionId, version: Version, view: Option<&ViewSpec>) -> Waiter {
        let view = view.filter(|_| Some(version) <= self.get_complete_version());
        let waiter = Waiter { scope: view.map(|view| (view.query_fingerprint, view.partition)), version, connection };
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
        self.fetches_in_flight.retain(|_, sent_at| now < *sent_at + ADMISSION_TIMEOUT);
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
        if let Some(version) = self.get_version_to_await()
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
