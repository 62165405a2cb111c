//! The engine side of a gateway: links, views, and the cursors through which subscriptions read views.
//!
//! There is one view per query and parameter values, open on one link. A view holds no rows, only the deltas that
//! some cursor has not consumed. A cursor is detached, and then holds only the handle and version that its client
//! has, or it is attached at the version of a fetch answer. Recovery from a fault detaches cursors and fetches again.
//!
//! A batch costs time for its events and for the connections that it wakes. Idle views cost nothing: their frontier is
//! the link's, computed on demand.

mod batch;
mod chunks;
mod compaction;
mod cursor;
mod fetch;
mod gaps;
mod link;
mod moves;
mod prefetch;
mod probes;
mod queue;
mod rewind;
mod router;
mod routing;
mod slow_transfers;
mod spread;
mod view;

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use livejoin_cluster::{Environment, LinkId};
use livejoin_progress::{TimelineHistory, Version};
use livejoin_protocol::view::LogContext;
use rustc_hash::FxHashMap;
use serde_json::json;
use slotmap::SlotMap;

use self::cursor::Cursor;
pub(crate) use self::cursor::{CursorRole, CursorStart, CursorStatus, VERSION_MAX};
use self::link::{Link, Waiter};
use self::moves::Moves;
use self::router::Router;
pub(crate) use self::routing::EngineContact;
use self::view::View;
use crate::account::Account;
use crate::catalog::{PreparedQuery, ViewSpec};
use crate::subjects::Subjects;
use crate::{ConnectionId, GatewayConfig, GatewayMetrics};

slotmap::new_key_type! {
    pub(crate) struct CursorId;
    struct ViewKey;
    struct LinkKey;
}

/// A connection's registration to be woken when a frontier passes a version.
pub(crate) struct Wait {
    link: LinkKey,
    waiter: Waiter,
}

pub(crate) struct Engines {
    config: GatewayConfig,
    metrics: GatewayMetrics,
    pub subjects: Subjects,
    /// Counts the bytes of every `Opening::cached_result`.
    cache_account: Arc<Account>,
    pub queries_by_fingerprint: FxHashMap<u64, Arc<PreparedQuery>>,
    cursors: SlotMap<CursorId, Cursor>,
    views: SlotMap<ViewKey, View>,
    /// Randomly seeded, because clients choose the parameters. Never iterated.
    views_by_spec: HashMap<ViewSpec, ViewKey>,
    /// Views that have fetches and no link.
    unrouted_views: BTreeSet<ViewKey>,
    links: SlotMap<LinkKey, Link>,
    links_by_id: FxHashMap<LinkId, LinkKey>,
    router: Router,
    /// Spreads the gateways' spare links over the engines.
    seed: u64,
    moves: Moves,
    next_lease_at: Option<Instant>,
    /// The highest frontier of any link at recent ticks, the oldest first.
    recent_frontiers: VecDeque<(Instant, Option<Version>)>,
    /// The source of view ids and request ids.
    next_id: u64,
    buffered_bytes: usize,
    /// The version of the newest context. No fetch is answered below it.
    pub context_version: Version,
    /// From this version on, the log has no fork or gap, and every deploy has been adopted. No result is sent below it.
    pub known_history_start: Version,
    /// No view has a gap at or above this version.
    highest_gap_end: Version,
    timelines: TimelineHistory,
    /// A copy of `LogSuccession::superseded_tags`.
    pub superseded_log_tags: Vec<u32>,
    /// The log's tag, and the highest version of any adopted context or closed link.
    highest_version: Option<(u32, Version)>,
    woken_connections: Vec<ConnectionId>,
}

impl Engines {
    pub fn new(config: GatewayConfig, metrics: GatewayMetrics, seed: u64) -> Self {
        Self {
            config,
            metrics,
            subjects: Subjects::default(),
            cache_account: Arc::default(),
            queries_by_fingerprint: FxHashMap::default(),
            cursors: SlotMap::default(),
            views: SlotMap::default(),
            views_by_spec: HashMap::new(),
            unrouted_views: BTreeSet::new(),
            links: SlotMap::default(),
            links_by_id: FxHashMap::default(),
            router: Router::default(),
            seed,
            moves: Moves::default(),
            next_lease_at: None,
            recent_frontiers: VecDeque::new(),
            next_id: 0,
            buffered_bytes: 0,
            context_version: Version::INITIAL,
            known_history_start: Version::INITIAL,
            highest_gap_end: Version::INITIAL,
            timelines: TimelineHistory::default(),
            superseded_log_tags: Vec::new(),
            highest_version: None,
            woken_connections: Vec::new(),
        }
    }

    pub fn set_context(&mut self, context: &LogContext) {
        self.timelines = context.timelines.clone();
        let highest_version = self.highest_version.filter(|(log_tag, _)| *log_tag == context.log_tag);
        self.highest_version = highest_version.max(Some((context.log_tag, context.version)));
    }

    /// Yields the connections that may be able to advance, possibly more than once each.
    pub fn drain_woken_connections(&mut self) -> impl Iterator<Item = ConnectionId> {
        self.woken_connections.drain(..)
    }

    /// Returns the highest frontier of any link, which is where a connection without subscriptions can advance to.
    pub fn get_highest_frontier(&self) -> Option<Version> {
        self.links.values().filter_map(Link::get_complete_version).max()
    }

    /// Returns a version that every attached cursor has reached.
    pub fn get_lowest_frontier(&self) -> Option<Version> {
        let links = self.links.values().filter(|link| !link.views.is_empty());
        let frontiers = links.flat_map(|link| {
            let withheld_views = link.withheld_views.keys().map(|id| &self.views[link.views[id]]);
            let withheld_frontiers = withheld_views.filter_map(|view| self.get_view_frontier(view));
            link.exceptions.values().copied().chain(withheld_frontiers).chain(link.get_complete_version())
        });
        frontiers.chain(self.get_highest_frontier()).min()
    }

    /// Wakes the connection of `cursor` once the cursor's view is complete through `version`.
    pub fn wait_for_cursor(&mut self, cursor: CursorId, version: Version) -> Option<Wait> {
        let cursor = &self.cursors[cursor];
        let view = &self.views[cursor.view];
        let link = view.opening.as_ref()?.link;
        Some(Wait { link, waiter: self.links[link].add_waiter(cursor.connection, version, view.get_scope()) })
    }

    /// Wakes `connection` once the link with the highest frontier has passed `version`.
    pub fn wait_for_any_link(&mut self, connection: ConnectionId, version: Version) -> Option<Wait> {
        let (key, link) = self.links.iter_mut().max_by_key(|(_, link)| link.get_complete_version())?;
        Some(Wait { link: key, waiter: link.add_waiter(connection, version, None) })
    }

    pub fn cancel_wait(&mut self, wait: Wait) {
        if let Some(link) = self.links.get_mut(wait.link) {
            link.remove_waiter(&wait.waiter);
        }
    }

    /// Routes views and sends requests. Returns a deadline while views are being moved.
    pub fn poll(&mut self, environment: &mut dyn Environment) -> Option<Instant> {
        let deadline = self.route_views(environment);
        self.send_fetches(environment);
        self.links.values_mut().for_each(|link| link.send_requests(environment, self.highest_version));
        deadline
    }

    pub fn update_gauges(&self) {
        self.metrics.subscriptions.set(self.cursors.len() as i64);
        self.metrics.views.set(self.views.len() as i64);
        self.metrics.engine_links.set(self.links.len() as i64);
        self.metrics.queued_fetches.set(self.links.values().map(|link| link.fetches.get_queued_count() as i64).sum());
        self.metrics.buffered_bytes.set(self.buffered_bytes as i64);
    }

    pub fn get_status(&self) -> serde_json::Value {
        let describe_link = |link: &Link| {
            json!({
                "address": link.address,
                "health": self.router.get_health(&link.address),
                "frontier": link.get_complete_version(),
                "exception_count": link.exceptions.len(),
                "view_count": link.views.len(),
                "queued_fetch_count": link.fetches.get_queued_count(),
            })
        };
        json!({
            "subscription_count": self.cursors.len(),
            "view_count": self.views.len(),
            "buffered_bytes": self.buffered_bytes,
            "unsent_bytes": self.subjects.get_held_bytes(),
            "frontier": self.get_highest_frontier(),
            "engines": self.links.values().map(describe_link).collect::<Vec<_>>(),
        })
    }

    fn allocate_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }
}

/// Returns the lowest version above `version`. It need not be the end of a record.
fn get_successor(version: Version) -> Version {
    Version::new(version.timeline, version.position.saturating_add(1))
}
