//! Takes the subscriptions that cannot advance out of a connection's version, for a client that accepts that.
//!
//! A suspended subscription becomes a pending group of its own, and keeps its cursors. It rejoins as any group is
//! answered: at the connection's version, once its view and its guard can be read there. So suspension adds no way to
//! choose a version, and costs no fetch.

use std::time::{Duration, Instant};

use livejoin_progress::Version;
use livejoin_protocol::client::{ServerMessage, StaleCause, Staleness};
use livejoin_protocol::timing::{LAG_THRESHOLD, REJOIN_LAG, STALENESS_THRESHOLD};

use super::binding::find_token_version;
use super::subscription::Subscription;
use super::{Connection, PendingGroup, Services};

impl Connection {
    /// Suspends the subscriptions whose query or guard reads a waiting table.
    pub(super) fn suspend_waiting_subscriptions(&mut self, services: &mut Services) {
        if !self.accepts_suspension {
            return;
        }
        let is_waiting = |subscription: &mut Subscription| subscription.get_table_wait().is_some();
        let mut subscriptions: Vec<_> = self.active_subscriptions.extract_if(.., is_waiting).collect();
        for group in self.pending_groups.iter_mut().filter(|group| group.suspension.is_none()) {
            subscriptions.extend(group.subscriptions.extract_if(.., is_waiting));
        }
        self.suspend_subscriptions(services, subscriptions, StaleCause::Table);
    }

    /// Suspends the subscriptions that have lagged for `LAG_THRESHOLD` while they delay one that is current. Returns
    /// whether there were any.
    pub(super) fn suspend_lagging_subscriptions(&mut self, services: &mut Services) -> bool {
        let Services { engines, freshness, now, .. } = &*services;
        let is_overdue = |group: &PendingGroup| group.is_overdue(LAG_THRESHOLD, *now);
        let is_active_lagging = self.lag.is_at_least(LAG_THRESHOLD, services);
        if !self.accepts_suspension
            || !(is_active_lagging || self.pending_groups.iter().any(is_overdue))
            || freshness.is_behind(engines.get_highest_frontier(), STALENESS_THRESHOLD, *now)
        {
            return false;
        }
        let required_version = services.get_reachable_version(LAG_THRESHOLD);
        let is_current = |subscription: &Subscription| subscription.get_frontier(engines) >= required_version;
        let mut subscriptions = Vec::new();
        if is_active_lagging && self.iter_subscriptions().any(is_current) {
            subscriptions.extend(self.active_subscriptions.extract_if(.., |subscription| !is_current(subscription)));
        }
        // An overdue group would make the active subscriptions stale.
        let has_active = !self.active_subscriptions.is_empty();
        for group in &mut self.pending_groups {
            // A client requests nothing else until its resume is answered, so a resume can delay unknown subscriptions.
            let is_resume = !group.token_versions.is_empty();
            if is_overdue(group) && (is_resume || has_active || group.subscriptions.iter().any(is_current)) {
                subscriptions.extend(group.subscriptions.extract_if(.., |subscription| !is_current(subscription)));
            }
        }
        let has_suspended = !subscriptions.is_empty();
        self.suspend_subscriptions(services, subscriptions, StaleCause::Query);
        has_suspended
    }

    pub(super) fn suspend_subscriptions(
        &mut self,
        services: &mut Services,
        subscriptions: Vec<Subscription>,
        cause: StaleCause,
    ) {
        self.pending_groups.retain(|group| !group.is_empty());
        for subscription in subscriptions {
            let staleness = subscription.get_table_wait().cloned().unwrap_or(Staleness::from(cause));
            let suspension = Some(staleness.cause);
            services.metrics.suspended_subscriptions.inc();
            services.output.append_message(&ServerMessage::Suspended { id: subscription.id, staleness });
            let token = subscription.resume_token.as_deref();
            let token_version = token.and_then(|token| find_token_version(services.log_tag, token));
            let resume_version = token_version.max(self.previous_version);
            let mut group = PendingGroup::new(Vec::with_capacity(1), None, services.now);
            group.add_subscription(services, subscription);
            self.pending_groups.push(PendingGroup { suspension, resume_version, ..group });
        }
    }

    /// A suspended group registers no wait for its frontier, because the version that it needs keeps rising.
    pub(super) fn is_rejoin_due(&self, services: &Services) -> bool {
        self.pending_groups.iter().any(|group| group.suspension.is_some() && group.has_caught_up(services))
    }
}

impl PendingGroup {
    /// Returns whether the client has waited for `duration` without an answer or a `suspended` message.
    pub(super) fn is_overdue(&self, duration: Duration, now: Instant) -> bool {
        self.suspension.is_none() && self.requested_at + duration <= now
    }

    pub(super) fn has_caught_up(&self, services: &Services) -> bool {
        let required_version = services.get_reachable_version(REJOIN_LAG).unwrap_or(Version::INITIAL);
        self.subscriptions.iter().all(|it| it.get_frontier(&services.engines) >= Some(required_version))
    }
}

impl Services {
    /// Returns the version that a view needs to be less than `lag` behind, or the highest one that any view can have.
    fn get_reachable_version(&self, lag: Duration) -> Option<Version> {
        self.freshness.get_required_version(lag, self.now).min(self.engines.get_highest_frontier())
    }
}
