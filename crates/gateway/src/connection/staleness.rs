//! Tells a client when its connection falls behind the upstream, and when it has caught up.
//!
//! A connection whose cursors are all attached is as current as the frontiers of their links. So while no link lags,
//! only the *watched* connections are checked: those that wait for a fetch or a group, hold an unsent change, or are stale.

use std::time::{Duration, Instant};

use livejoin_progress::Version;
use livejoin_protocol::client::{ServerMessage, StaleCause, Staleness};
use livejoin_protocol::timing::{LAG_THRESHOLD, STALENESS_THRESHOLD};

use super::subscription::Subscription;
use super::{Connection, ConnectionKind, Services};
use crate::Termination;
use crate::engines::{CursorStatus, EngineContact, Engines, VERSION_MAX};

/// How far a connection's active subscriptions are behind.
#[derive(Default)]
pub(super) struct Lag {
    /// The lowest frontier of the cursors, when they were last all attached.
    frontier: Option<Version>,
    /// Since when some cursor has been detached. That counts as lag even on a quiet log, since it may await a reset.
    /// `has_empty_range` counts likewise.
    detached_since: Option<Instant>,
    /// Whether a change waits, and some frontier is below the lowest version that the connection may have. A deploy can
    /// raise that version, so this can persist although every frontier is current.
    pub has_empty_range: bool,
    /// The version at which the connection waits for a pending group, although its frontiers may be higher.
    pub version_limit: Option<Version>,
    /// Whether a change at or below the frontiers is unsent, because of pacing or a gap.
    pub has_unsent_change: bool,
    /// While an event stream fetches its next result: the highest version at which the client's rows are exact.
    pub replaced_version: Option<Version>,
    /// `frontier` when a cursor was detached, until its answer is sent. A reset says nothing about the versions in between.
    detached_frontier: Option<Version>,
    /// The cause that the client was told last.
    reported_cause: Option<StaleCause>,
    /// Whether the connection is in `Services::watched_connections`.
    is_watched: bool,
}

impl Lag {
    pub fn is_reported(&self) -> bool {
        self.reported_cause.is_some()
    }

    pub fn is_at_least(&self, threshold: Duration, services: &Services) -> bool {
        self.detached_since.is_some_and(|since| since + threshold <= services.now)
            || services.freshness.is_behind(self.frontier, threshold, services.now)
    }

    pub fn measure_frontier(&mut self, subscriptions: &[Subscription], services: &Services) {
        let lower_frontier = |lowest: Version, subscription: &Subscription| {
            subscription.get_frontier(&services.engines).map(|frontier| frontier.min(lowest))
        };
        match subscriptions.iter().try_fold(self.version_limit.unwrap_or(VERSION_MAX), lower_frontier) {
            Some(VERSION_MAX) => self.set_frontier(services.engines.get_highest_frontier()),
            Some(frontier) if !self.has_empty_range => self.set_frontier(Some(frontier)),
            _ => {
                self.detached_since.get_or_insert(services.now);
                self.detached_frontier = self.detached_frontier.or(self.frontier);
            }
        }
    }

    fn set_frontier(&mut self, frontier: Option<Version>) {
        self.frontier = frontier.or(self.frontier);
        self.detached_since = None;
    }
}

impl Connection {
    /// Includes the connection in the next check of staleness.
    pub(super) fn watch_lag(&mut self, services: &mut Services) {
        if !std::mem::replace(&mut self.lag.is_watched, true) {
            // The frontiers of the links say nothing about a detached cursor.
            if self.lag.detached_since.is_none() {
                self.lag.frontier = self.lag.frontier.max(services.lowest_frontier);
            }
            services.watched_connections.push(self.id);
        }
    }

    pub fn watch_unsent_change(&mut self, services: &mut Services) {
        if self.lag.has_unsent_change {
            self.watch_lag(services);
        }
    }

    pub fn watch_detached_cursors(&mut self, services: &mut Services) {
        if self.active_subscriptions.iter().any(|subscription| subscription.get_frontier(&services.engines).is_none()) {
            self.watch_lag(services);
        }
    }

    /// Suspends lagging subscriptions and reports a change of staleness. The caller has emptied
    /// `Services::watched_connections`. Returns the cause if any of the client's results is stale.
    pub fn check_lag(&mut self, services: &mut Services) -> Result<Option<StaleCause>, Termination> {
        let was_watched = std::mem::take(&mut self.lag.is_watched);
        if self.kind == ConnectionKind::Query || self.credentials.is_none() {
            return Ok(None);
        }
        if self.blocked_since.is_none() {
            self.lag.measure_frontier(&self.active_subscriptions, services);
            let has_suspended = self.suspend_lagging_subscriptions(services);
            // The update that makes the connection current precedes the message that says so.
            if has_suspended || self.is_queued || self.is_rejoin_due(services) {
                self.advance_version(services)?;
                self.lag.measure_frontier(&self.active_subscriptions, services);
            }
            self.report_staleness(services);
        }
        let is_detached = self.lag.detached_since.is_some();
        if is_detached {
            // The connection holds its fetch answers until the last one has arrived.
            services.engines.subjects.check_held_bytes(self.id, &services.config)?;
        }
        let has_pending_groups = !self.pending_groups.is_empty();
        let is_unchecked = was_watched && self.blocked_since.is_some();
        let is_limited = self.lag.version_limit.is_some() || self.lag.has_unsent_change;
        if self.lag.reported_cause.is_some() || is_detached || has_pending_groups || is_unchecked || is_limited {
            self.watch_lag(services);
        }
        Ok(self.lag.reported_cause.or_else(|| self.pending_groups.iter().find_map(|group| group.suspension)))
    }

    /// Precedes every message with results at `version`, so that a client never shows old rows as current.
    pub(super) fn report_version_age(&mut self, services: &mut Services, version: Version) {
        if self.lag.reported_cause.is_none()
            && let Some(cause) = services.find_staleness(Some(version))
        {
            self.report_cause(services, Some(cause));
        }
    }

    /// Precedes the answer to a request, from which a client may conclude that it has all results up to that request.
    pub(super) fn report_result_age(&mut self, services: &mut Services) {
        if !self.active_subscriptions.is_empty()
            && let Some(version) = self.find_unchanged_version(&services.engines)
        {
            self.report_version_age(services, version);
        }
    }

    /// Reports a change of staleness between two periodic checks.
    pub(super) fn refresh_staleness(&mut self, services: &mut Services) {
        self.lag.measure_frontier(&self.active_subscriptions, services);
        self.report_staleness(services);
    }

    fn report_staleness(&mut self, services: &mut Services) {
        let threshold = if self.lag.reported_cause.is_some() { LAG_THRESHOLD } else { STALENESS_THRESHOLD };
        // The frontiers say nothing about the rows that a client holds, or lacks, until its request is answered.
        let is_answer_overdue = self.pending_groups.iter().any(|group| group.is_overdue(threshold, services.now));
        // The client's rows are then still those that were reported as stale.
        let is_update_awaited = self.lag.detached_since.is_some()
            || (self.lag.has_unsent_change && services.freshness.is_behind(self.version, threshold, services.now));
        if self.lag.detached_since.is_none() && self.reset_at.is_none() {
            self.lag.detached_frontier = None;
        }
        let is_change_overdue = (self.lag.has_unsent_change || self.lag.replaced_version.is_some())
            && services.freshness.is_behind(self.find_unchanged_version(&services.engines), threshold, services.now);
        let cause = match is_answer_overdue || is_change_overdue || self.lag.is_at_least(threshold, services) {
            true => Some(services.find_stale_cause()),
            false => self.lag.reported_cause.filter(|_| is_update_awaited),
        };
        self.report_cause(services, cause);
    }

    /// Returns the highest version at which the client's rows are known to be exact: below every unsent change, and in no gap.
    pub(super) fn find_unchanged_version(&self, engines: &Engines) -> Option<Version> {
        if self.lag.replaced_version.is_some() {
            return self.lag.replaced_version;
        }
        let cursors = self.active_subscriptions.iter().flat_map(Subscription::list_cursors);
        let find_cursor_version = |cursor| match engines.get_cursor_status(cursor) {
            CursorStatus::Readable { next_change: Some(Version { timeline, position }), upper, .. } => {
                Some(upper.min(Version::new(timeline, position.saturating_sub(1))))
            }
            CursorStatus::Readable { upper, .. } => Some(upper),
            _ => None,
        };
        let version_max = self.reset_at.and(self.lag.detached_frontier).unwrap_or(VERSION_MAX);
        let version = cursors.clone().filter_map(find_cursor_version).fold(version_max, Version::min);
        self.version.max(Some(engines.lower_below_gaps(cursors, version)))
    }

    /// Tells the client of `cause`, unless it knows it. A waiting table replaces any `cause`, `None` included.
    fn report_cause(&mut self, services: &mut Services, cause: Option<StaleCause>) {
        let delaying_groups = self.pending_groups.iter().filter(|group| cause.is_some() && group.suspension.is_none());
        let pending_subscriptions = delaying_groups.flat_map(|group| &group.subscriptions);
        let table_wait =
            self.active_subscriptions.iter().chain(pending_subscriptions).find_map(Subscription::get_table_wait);
        let cause = table_wait.map(|_| StaleCause::Table).or(cause);
        if std::mem::replace(&mut self.lag.reported_cause, cause) != cause {
            let staleness = table_wait.cloned().or(cause.map(Staleness::from));
            services.output.append_message(&staleness.map_or(ServerMessage::Current, ServerMessage::Stale));
            self.watch_lag(services);
        }
    }
}

impl Services {
    /// Returns why a result at `version` is stale, if it is.
    pub fn find_staleness(&self, version: Option<Version>) -> Option<StaleCause> {
        self.freshness.is_behind(version, STALENESS_THRESHOLD, self.now).then(|| self.find_stale_cause())
    }

    /// Returns the earliest stage that is behind, given that some result is.
    pub(super) fn find_stale_cause(&self) -> StaleCause {
        if !self.freshness.is_behind(self.engines.get_highest_frontier(), LAG_THRESHOLD, self.now) {
            return StaleCause::Query;
        }
        match self.engines.links.get_engine_contact(self.now) {
            EngineContact::Following => self.freshness.find_stale_cause(self.now),
            EngineContact::AllWithoutLog | EngineContact::SomeWithoutLog => StaleCause::Log,
            EngineContact::Unreachable => StaleCause::NoEngine,
        }
    }
}
