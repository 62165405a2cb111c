//! Bounds the age of the version at which a guard grants new access.
//!
//! While replication is stopped, a guard still returns the row that the upstream has deleted. So a guarded subscription
//! gets its first result only at a version that is less than `GUARD_AGE_MAX` behind, and waits for one. Active
//! subscriptions continue: they receive only versions at which their guard held. The privileges and policies of a subscriber
//! role count as a guard.

use std::time::Duration;

use livejoin_progress::Version;
use livejoin_protocol::client::error_code;

use super::subscription::Subscription;
use super::{Connection, ConnectionKind, Services};
use crate::ClientError;
use crate::engines::CursorId;
use crate::freshness::GUARD_AGE_MAX;

/// Covers the time until a gateway that has just started receives an attestation.
const QUERY_WAIT_MAX: Duration = Duration::from_secs(5);

impl Connection {
    /// Raises the lowest version of a group, whose guards are outdated there, to the highest one that can be read: at
    /// most `upper`. If that is outdated too, the group waits. Returns whether another step may be possible.
    pub(super) fn raise_guard_version(
        &mut self,
        services: &mut Services,
        group_index: usize,
        upper: Version,
    ) -> Result<bool, ClientError> {
        let group = &mut self.pending_groups[group_index];
        let cursors = group.subscriptions.iter().chain(&self.active_subscriptions).flat_map(Subscription::list_cursors);
        let version = services.engines.lower_below_gaps(cursors, upper);
        group.is_guard_outdated = services.is_guard_outdated(version);
        if !group.is_guard_outdated {
            group.lowest_version = version;
            return Ok(true);
        }
        if self.kind == ConnectionKind::Query && services.now >= group.requested_at + QUERY_WAIT_MAX {
            return Err(services.create_outdated_guard_error());
        }
        if !self.accepts_suspension || group.suspension.is_some() {
            return Ok(false);
        }
        let subscriptions =
            group.subscriptions.extract_if(.., |subscription| subscription.is_access_controlled()).collect();
        self.suspend_subscriptions(services, subscriptions, services.find_stale_cause());
        Ok(true)
    }

    /// Binds every subscription to the connection's new claims. Fails if an outdated guard would decide on them.
    pub(super) fn apply_claims(&mut self, services: &mut Services) -> Result<(), ClientError> {
        self.lag.measure_frontier(&self.active_subscriptions, services);
        let is_outdated = self.lag.is_at_least(GUARD_AGE_MAX, services);
        let previous_cursors: Vec<CursorId> = self.list_guarded_cursors().collect();
        self.rebind_subscriptions(services);
        if is_outdated && self.list_guarded_cursors().any(|cursor| !previous_cursors.contains(&cursor)) {
            return Err(services.create_outdated_guard_error());
        }
        Ok(())
    }

    fn list_guarded_cursors(&self) -> impl Iterator<Item = CursorId> {
        self.active_subscriptions.iter().filter(|it| it.is_access_controlled()).flat_map(Subscription::list_cursors)
    }
}

impl Services {
    pub(super) fn is_guard_outdated(&self, version: Version) -> bool {
        self.freshness.is_behind(Some(version), GUARD_AGE_MAX, self.now)
    }

    fn create_outdated_guard_error(&self) -> ClientError {
        let cause = self.find_stale_cause().get_description();
        let message =
            format!("the permissions of the query may be over {GUARD_AGE_MAX:?} behind the database: {cause}");
        ClientError::new(error_code::UNAVAILABLE, message)
    }
}
