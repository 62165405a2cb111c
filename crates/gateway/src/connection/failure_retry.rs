//! Evaluates a first result again if it failed at a version that its connection passes before the error.
//!
//! The query may no longer fail at the connection's version. The connection waits briefly for the second answer, so that a
//! repeated failure is reported in order. A group is evaluated again only once, since a query may always fail slowly.

use std::time::{Duration, Instant};

use livejoin_progress::Version;
use livejoin_protocol::client::error_code;

use super::subscription::Subscription;
use super::{PendingGroup, Services};

/// Bounds the delay of the connection's other subscriptions.
const RETRY_WAIT_MAX: Duration = Duration::from_millis(500);

/// The connection stays at or below `version` until `deadline`.
#[derive(Clone, Copy)]
pub(super) struct FailureRetry {
    pub version: Version,
    pub deadline: Instant,
}

impl PendingGroup {
    /// Fetches again the first results that failed below `version`, and returns whether there were any.
    pub(super) fn retry_passed_failures(&mut self, services: &mut Services, version: Version) -> bool {
        if self.failure_retry.is_some() {
            return false;
        }
        let subscriptions = self.subscriptions.iter().filter(|subscription| !subscription.is_active());
        for cursor in subscriptions.flat_map(Subscription::list_cursors) {
            // A result that exceeded a limit is too expensive to compute twice.
            let failure = services.upstream.get_failure(cursor).filter(|it| it.error.code == error_code::QUERY_FAILED);
            if failure.is_some_and(|failure| failure.version < version) {
                services.upstream.retry_failed_cursor(cursor, version);
                self.failure_retry = Some(FailureRetry { version, deadline: services.now + RETRY_WAIT_MAX });
            }
        }
        self.failure_retry.is_some()
    }
}
