//! Evaluates a first result again if it failed at a version that its connection passes before the error.
//!
//! The query may no longer fail at the connection's version. The connection waits for the next answer, so that a repeated
//! failure is reported in order. Each wait exceeds the duration of the previous attempt, so a query that always fails slowly
//! is reported too. A client that accepts suspension is never delayed for that long, and gets the last of a few failures.

use std::time::{Duration, Instant};

use livejoin_progress::Version;
use livejoin_protocol::client::error_code;
use livejoin_protocol::timing::LAG_THRESHOLD;

use super::subscription::Subscription;
use super::{Connection, PendingGroup, Services};
use crate::engines::VERSION_MAX;

const RETRY_WAIT_MIN: Duration = Duration::from_millis(500);

/// The ratio of a wait to the duration of the previous attempt.
const RETRY_WAIT_FACTOR: u32 = 2;

/// For a client that accepts suspension.
const RETRY_COUNT_MAX: u32 = 2;

/// The connection stays at or below `version` until `deadline`.
#[derive(Clone, Copy)]
pub(super) struct FailureRetry {
    pub version: Version,
    pub deadline: Instant,
    started_at: Instant,
    count: u32,
}

impl PendingGroup {
    /// Returns the retry for which the connection waits at `now`.
    pub(super) fn get_awaited_retry(&self, now: Instant) -> Option<FailureRetry> {
        self.failure_retry.filter(|retry| now < retry.deadline)
    }
}

impl Connection {
    /// Prepares the answer to a group at `version`: ends the subscriptions whose repeated failure is in order, and fetches the
    /// other failed ones again. `frontier` is that of the active subscriptions. Returns whether the group has changed.
    pub(super) fn retry_passed_failures(
        &mut self,
        services: &mut Services,
        group_index: usize,
        version: Version,
        frontier: Version,
    ) -> bool {
        // The version of the last message before the group's errors.
        let sent_version = if self.active_subscriptions.is_empty() { self.version } else { Some(version) };
        let Some(sent_version) = sent_version else { return false };
        let group = &mut self.pending_groups[group_index];
        let previous_retry = group.failure_retry;
        let has_passed_failure =
            |subscription| find_failure_version(services, subscription).is_some_and(|it| it < sent_version);
        if !group.subscriptions.iter().any(has_passed_failure) {
            return false;
        }
        if previous_retry.is_some() {
            // Otherwise the retries of two failing queries would overtake each other for ever.
            group.subscriptions.retain(|subscription| {
                let is_in_order =
                    find_failure_version(services, subscription).is_some_and(|it| Some(it) >= self.version);
                !(is_in_order && subscription.end_if_failed(services, version))
            });
            if group.is_empty() {
                self.pending_groups.remove(group_index);
                return true;
            }
        }
        let count = previous_retry.map_or(1, |retry| retry.count + 1);
        if self.accepts_suspension && count > RETRY_COUNT_MAX {
            return false;
        }
        // Otherwise the overlapping waits of several groups would add up at one version.
        let retry_version = if frontier == VERSION_MAX { sent_version } else { frontier };
        let mut has_retry = false;
        for subscription in &group.subscriptions {
            if find_failure_version(services, subscription).is_some_and(|it| it < sent_version) {
                subscription.list_cursors().for_each(|id| services.engines.retry_failed_cursor(id, retry_version));
                has_retry = true;
            }
        }
        if has_retry {
            let duration = services.now - previous_retry.map_or(group.requested_at, |retry| retry.started_at);
            let wait_max = if self.accepts_suspension { LAG_THRESHOLD } else { Duration::MAX };
            let deadline = services.now + (RETRY_WAIT_FACTOR * duration).clamp(RETRY_WAIT_MIN, wait_max);
            group.failure_retry =
                Some(FailureRetry { version: retry_version, deadline, started_at: services.now, count });
        }
        true
    }
}

/// Returns the lowest version at which the first result or its guard has failed because of the rows there.
fn find_failure_version(services: &Services, subscription: &Subscription) -> Option<Version> {
    let failures = subscription.list_cursors().filter_map(|cursor| services.engines.get_failure(cursor));
    let failures =
        failures.filter(|failure| !subscription.is_active() && failure.error.code != error_code::UNAVAILABLE);
    failures.map(|failure| failure.version).min()
}
