//! The engine side of a gateway: links, views, and the cursors through which subscriptions read views.
//!
//! Each of `LinkSet`, `ViewTable` and `CursorTable` owns its state, and calls only those before it. `Engines` sequences what
//! involves all three, and is the interface of connections.
//!
//! A batch costs time for its events and for the connections that it wakes. Idle views cost nothing: their frontier is
//! the link's, computed on demand.

mod cursors;
mod events;
mod hedging;
mod known_log;
mod links;
mod moves;
mod prefetch;
mod sharing;
mod slot_usage;
mod views;

use std::sync::Arc;
use std::time::Instant;

use livejoin_cluster::{Environment, LinkId};
use livejoin_progress::{Frontier, Version};
use livejoin_protocol::view::{BatchPart, EndCause, FetchKind, Handle, LogContext, ResultChange, ViewBatch, ViewEvent};
use serde_json::json;

use self::cursors::{CursorContext, CursorTable, Failure, ViewReaders, is_result_discarded};
pub(crate) use self::cursors::{CursorRole, CursorStart, CursorStatus};
use self::events::handle_event;
use self::hedging::{Hedging, finish_hedge, hedge_overdue_fetches};
use self::known_log::KnownLog;
use self::links::{CloseCause, Health, LinkSet};
pub(crate) use self::links::{EngineContact, Wait};
use self::moves::{Moves, leave_failed_engine, move_slow_transfers};
use self::prefetch::{prefetch_cursors, prefetch_deltas};
use self::sharing::{Sharing, share_fetches};
use self::views::ViewTable;
use crate::catalog::ViewSpec;
use crate::subjects::Subjects;
use crate::{ConnectionId, GatewayConfig, GatewayMetrics};

pub(crate) const VERSION_MAX: Version = Version::new(u32::MAX, u64::MAX);

slotmap::new_key_type! {
    pub struct CursorId;
    pub struct ViewKey;
    pub struct LinkKey;
}

pub(crate) struct Engines {
    pub links: LinkSet,
    pub log: KnownLog,
    pub subjects: Subjects,
    views: ViewTable,
    cursors: CursorTable,
    moves: Moves,
    sharing: Sharing,
    hedging: Hedging,
    woken_connections: Vec<ConnectionId>,
    config: GatewayConfig,
    metrics: GatewayMetrics,
}

/// The methods for the gateway's event loop.
impl Engines {
    pub fn new(config: GatewayConfig, metrics: GatewayMetrics, seed: u64) -> Self {
        Self {
            links: LinkSet::new(metrics.clone(), seed),
            log: KnownLog::new(),
            subjects: Subjects::default(),
            views: ViewTable::default(),
            cursors: CursorTable::default(),
            moves: Moves::default(),
            sharing: Sharing::default(),
            hedging: Hedging::default(),
            woken_connections: Vec::new(),
            config,
            metrics,
        }
    }

    fn split_cursors(&mut self) -> (&mut CursorTable, CursorContext<'_>) {
        let Self { links, log, subjects, views, cursors, woken_connections, config, metrics, .. } = self;
        (cursors, CursorContext { views, links, woken_connections, log, subjects, config, metrics })
    }

    fn get_readers(&mut self, key: ViewKey) -> ViewReaders<'_> {
        let (table, context) = self.split_cursors();
        ViewReaders { table, context, key }
    }

    pub fn set_context(&mut self, context: &LogContext) {
        self.log.timelines = context.timelines.clone();
        self.links.record_version(context.log_tag, context.version);
    }

    pub fn handle_batch(&mut self, environment: &mut dyn Environment, link_id: LinkId, mut batch: ViewBatch) {
        let events = std::mem::take(&mut batch.events);
        let last_part = BatchPart { previous: batch.previous, index: batch.part_count, events };
        if let Some(key) = self.apply_part(environment, link_id, last_part, Some(batch.frontier)) {
            self.links[key].finish_batch(&batch, environment.get_time(), &mut self.woken_connections);
        }
    }

    pub fn handle_batch_part(&mut self, environment: &mut dyn Environment, link_id: LinkId, part: BatchPart) {
        if let Some(key) = self.apply_part(environment, link_id, part, None) {
            self.links[key].finish_part(environment.get_time());
        }
    }

    /// Applies the events and returns the link, unless they do not continue it. `frontier` is that of a last part.
    fn apply_part(
        &mut self,
        environment: &mut dyn Environment,
        link_id: LinkId,
        part: BatchPart,
        frontier: Option<Frontier>,
    ) -> Option<LinkKey> {
        let link_key = self.links.find_key(link_id)?;
        let link = &self.links[link_key];
        if !link.has_context() || !link.frontier.is_continued_by(&part, frontier) {
            tracing::error!(
                engine = link.get_address(), complete_version = ?link.frontier.get_complete_version(), previous = ?part.previous,
                expected_index = link.frontier.get_part_count(), index = part.index, ?frontier,
                "a batch does not continue its link"
            );
            self.metrics.broken_chains.inc();
            self.abandon_link(environment, link_id);
            return None;
        }
        let now = environment.get_time();
        prefetch_deltas(&self.cursors, &self.views, link, &part.events);
        for event in part.events {
            let id = event.get_view();
            let key = self.links[link_key].views.find_key(id).or_else(|| {
                let key = *self.links[link_key].hedges.get(&id)?;
                finish_hedge(self, key, &event).then_some(key)
            });
            if let Some(key) = key {
                if matches!(event, ViewEvent::Fetched { .. }) {
                    self.moves.request_review(key);
                }
                handle_event(&mut self.get_readers(key), link_key, event, now);
            } else if let Some(key) = self.links[link_key].standbys.find_key(id) {
                self.handle_standby_event(key, link_key, &event, now);
            }
        }
        Some(link_key)
    }

    fn handle_standby_event(&mut self, key: ViewKey, link: LinkKey, event: &ViewEvent, now: Instant) {
        match *event {
            ViewEvent::StandbyOpened { lane, version, .. } => {
                self.views.open_standby(&mut self.links, key, link, lane, version);
                self.moves.request_immediate_review(key);
                if self.views.find_hedge(key).is_some() {
                    self.hedging.request_review();
                }
            }
            ViewEvent::Ended { ref cause, .. } => {
                if *cause == EndCause::Overloaded {
                    self.links[link].standbys.record_overload(self.views[key].get_spec().partition, now);
                }
                self.views.close_standby(&mut self.links, key, link);
                self.moves.request_retry(key);
            }
            // The event has crossed the demotion of its view.
            _ => {}
        }
    }

    /// Closes a link whose engine cannot be used, and tries the engine again later.
    pub fn abandon_link(&mut self, environment: &mut dyn Environment, link_id: LinkId) {
        environment.close_link(link_id);
        self.handle_link_closed(link_id, environment.get_time());
    }

    pub fn handle_link_closed(&mut self, link_id: LinkId, now: Instant) {
        if let Some(key) = self.links.find_key(link_id) {
            self.remove_link(key, CloseCause::Failure, now);
        }
    }

    /// Closes the links whose frontiers belong to a log that has been replaced.
    pub fn close_links_with_context(&mut self, environment: &mut dyn Environment) {
        for view in self.views.list_keys() {
            self.views.close_other_standbys(&mut self.links, view, None);
        }
        for key in self.links.list_keys() {
            if self.links[key].has_context() {
                self.close_link(environment, key, CloseCause::Unneeded);
            }
        }
        self.links.forget_recent_frontiers();
    }

    fn close_link(&mut self, environment: &mut dyn Environment, key: LinkKey, cause: CloseCause) {
        environment.close_link(self.links[key].get_id());
        self.remove_link(key, cause, environment.get_time());
    }

    fn remove_link(&mut self, key: LinkKey, cause: CloseCause, now: Instant) {
        for view in self.links[key].views.list_sorted_keys() {
            leave_failed_engine(self, view, now);
        }
        while let Some((_, &view)) = self.links[key].hedges.first_key_value() {
            self.views.close_hedge(&mut self.links, view);
        }
        for view in self.links[key].standbys.list_sorted_keys() {
            self.views.close_standby(&mut self.links, view, key);
            self.moves.request_retry(view);
        }
        self.links.remove_link(key, cause, now, &mut self.woken_connections);
    }

    pub fn handle_tick(&mut self, environment: &mut dyn Environment) {
        let now = environment.get_time();
        let expected_progress = self.links.start_tick(environment);
        self.links.expire_fetches(now, |key, request_id| self.views[key].get_fetch_target(request_id));
        for key in self.links.list_keys() {
            if let Some(cause) = self.links.review_link(key, expected_progress, now) {
                self.close_link(environment, key, cause);
            }
        }
        move_slow_transfers(environment, self);
        self.moves.handle_tick(now);
        self.hedging.handle_tick(self.views.get_last_id(), now);
        self.links.finish_tick(environment);
    }

    /// Routes views and sends requests.
    /// Returns whether work remains.
    pub fn poll(&mut self, environment: &mut dyn Environment) -> bool {
        hedge_overdue_fetches(environment, self);
        let mut moves = std::mem::take(&mut self.moves);
        moves.route_views(environment, self);
        self.moves = moves;
        self.send_fetches(environment);
        if self.sharing.start_due_review(&self.links, environment.get_time()) {
            share_fetches(self);
            self.send_fetches(environment);
        }
        self.links.send_requests(environment);
        self.moves.has_unreviewed_views()
    }

    fn send_fetches(&mut self, environment: &mut dyn Environment) {
        let fetch_count =
            self.views.send_fetches(environment, &mut self.links, self.config.max_fetches_in_flight.into());
        self.metrics.fetches.inc_by(fetch_count as u64);
    }

    /// Yields the connections that may be able to advance, possibly more than once each.
    pub fn drain_woken_connections(&mut self) -> impl Iterator<Item = ConnectionId> {
        self.woken_connections.drain(..)
    }

    /// Returns a version that every attached cursor has reached.
    pub fn get_lowest_frontier(&self) -> Option<Version> {
        let links = self.links.iter_links().filter(|link| link.views.get_count() > 0);
        let frontiers = links.flat_map(|link| {
            let withheld_views = link.views.iter_withheld_keys().map(|key| &self.views[key]);
            withheld_views.filter_map(|view| view.get_frontier(&self.links)).chain(link.frontier.get_lowest_version())
        });
        frontiers.chain(self.get_highest_frontier()).min()
    }

    pub fn update_gauges(&self) {
        self.metrics.subscriptions.set(self.cursors.get_count() as i64);
        self.metrics.views.set(self.views.get_count() as i64);
        let current_links =
            self.links.iter_links().filter(|link| self.links.selector.get_health(link.get_address()) < Health::Lagging);
        self.metrics.standby_views.set(current_links.map(|link| link.standbys.protected_view_count as i64).sum());
        self.metrics.engine_links.set(self.links.iter_links().len() as i64);
        self.metrics
            .queued_fetches
            .set(self.links.iter_links().map(|link| link.fetches.get_queued_count() as i64).sum());
        self.metrics.buffered_bytes.set(self.views.get_buffered_bytes() as i64);
    }

    pub fn get_status(&self) -> serde_json::Value {
        json!({
            "subscription_count": self.cursors.get_count(),
            "view_count": self.views.get_count(),
            "buffered_bytes": self.views.get_buffered_bytes(),
            "unsent_bytes": self.subjects.get_held_bytes(),
            "frontier": self.get_highest_frontier(),
            "engines": self.links.describe_links(),
        })
    }
}

/// The methods for connections. `Cursor`, `CursorTable` and `ViewTable` document those of the same names.
impl Engines {
    /// Returns the highest frontier of any link, which is where a connection without subscriptions can advance to.
    pub fn get_highest_frontier(&self) -> Option<Version> {
        self.links.get_highest_frontier()
    }

    /// Returns whether an engine that has read the newest known fork currently follows the log.
    pub fn is_history_confirmed(&self, now: Instant) -> bool {
        self.links.is_log_followed_from(self.log.get_newest_fork(), now)
    }

    /// Wakes the connection of `id` once the cursor's view is complete through `version`.
    pub fn wait_for_cursor(&mut self, id: CursorId, version: Version) -> Option<Wait> {
        let cursor = &self.cursors[id];
        let view = &self.views[cursor.get_view()];
        let opening = view.get_opening()?;
        let scope = opening.get_scope(view.get_spec());
        Some(self.links.add_wait(opening.get_link(), cursor.get_connection(), version, Some(scope)))
    }

    pub fn open_cursor(
        &mut self,
        connection: ConnectionId,
        spec: ViewSpec,
        tenant: &Arc<str>,
        role: CursorRole,
        start: CursorStart,
    ) -> CursorId {
        let view = self.views.get_or_create_view(spec, tenant);
        let (cursors, mut context) = self.split_cursors();
        let id = cursors.open_cursor(&mut context, connection, view, role, start);
        let untouched_bytes = self.views.count_untouched_bytes() + self.cursors.count_untouched_bytes();
        self.subjects.memory_pool.set_untouched_bytes(untouched_bytes);
        id
    }

    pub fn close_cursor(&mut self, id: CursorId) -> CursorStart {
        let (cursors, mut context) = self.split_cursors();
        cursors.close_cursor(&mut context, id)
    }

    pub fn close_replaced_guard(&mut self, old_guard: CursorId, new_guard: Option<CursorId>) {
        let (cursors, mut context) = self.split_cursors();
        cursors.close_replaced_guard(&mut context, old_guard, new_guard);
    }

    pub fn suspend_cursor(&mut self, id: CursorId) {
        let (cursors, mut context) = self.split_cursors();
        cursors.suspend_cursor(&mut context, id);
    }

    pub fn resume_cursor(&mut self, id: CursorId) {
        let (cursors, mut context) = self.split_cursors();
        cursors.resume_cursor(&mut context, id);
    }

    pub fn retry_failed_cursor(&mut self, id: CursorId, minimum_version: Version) {
        let (cursors, mut context) = self.split_cursors();
        cursors.retry_failed_cursor(&mut context, id, minimum_version);
    }

    pub fn refetch_rewound_cursor(&mut self, id: CursorId, accepts_difference: bool) {
        let (cursors, mut context) = self.split_cursors();
        cursors.refetch_rewound_cursor(&mut context, id, accepts_difference);
    }

    pub fn consume_changes(&mut self, id: CursorId, through: Version) {
        self.cursors.consume_changes(&mut self.views, &self.links, id, through);
    }

    pub fn get_cursor_status(&self, id: CursorId) -> CursorStatus {
        self.cursors[id].get_status(&self.views, &self.links)
    }

    pub fn read_changes(
        &self,
        id: CursorId,
        through: Version,
    ) -> (Option<FetchKind>, impl Iterator<Item = &ResultChange> + Clone) {
        self.cursors[id].read_changes(&self.views, through)
    }

    pub fn get_oldest_commit_time_us(&self, id: CursorId, through: Version) -> Option<u64> {
        self.cursors[id].get_oldest_commit_time_us(&self.views, through)
    }

    pub fn is_result_discarded(&self, id: CursorId) -> bool {
        is_result_discarded(&self.cursors[id], &self.views, &self.log)
    }

    pub fn get_view_spec(&self, id: CursorId) -> &ViewSpec {
        self.views[self.cursors[id].get_view()].get_spec()
    }

    pub fn has_open_standby(&self, id: CursorId) -> bool {
        let standbys = self.views[self.cursors[id].get_view()].get_standbys();
        standbys.iter().any(|standby| standby.state != views::StandbyState::Requested)
    }

    pub fn get_client_handle(&self, id: CursorId) -> Option<Handle> {
        self.cursors[id].get_client_handle()
    }

    pub fn get_failure(&self, id: CursorId) -> Option<&Failure> {
        self.cursors[id].get_failure()
    }

    pub fn is_cursor_idle(&self, id: CursorId) -> bool {
        self.cursors[id].is_idle()
    }

    pub fn has_unconsumed_answer(&self, id: CursorId) -> bool {
        self.cursors[id].has_unconsumed_answer()
    }

    pub fn raise_above_gaps(&self, cursors: impl Iterator<Item = CursorId> + Clone, version: Version) -> Version {
        self.views.raise_above_gaps(cursors.map(|id| self.cursors[id].get_view()), version)
    }

    pub fn lower_below_gaps(&self, cursors: impl Iterator<Item = CursorId> + Clone, version: Version) -> Version {
        self.views.lower_below_gaps(cursors.map(|id| self.cursors[id].get_view()), version)
    }

    pub fn prefetch_cursors(&self, ids: &[CursorId]) {
        prefetch_cursors(&self.cursors, &self.views, ids);
    }
}
