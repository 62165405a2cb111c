//! Which engines are likely to fail again soon. Views that have left such an engine do not return to it yet.
//!
//! An engine is *unstable* after a failure that ended before it had stalled, as the pauses of a busy host do, and after any
//! failure that follows another. A single long failure predicts no further one, and a restart clears the record.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use livejoin_protocol::Address;

use super::Health;

/// A failure is forgotten this long after its end.
const FAILURE_RETENTION: Duration = Duration::from_secs(30);

struct RecentFailure {
    /// When the engine was last seen failing.
    failed_at: Instant,
    has_stalled: bool,
    is_repeated: bool,
}

#[derive(Default)]
pub(super) struct Stability(BTreeMap<Address, RecentFailure>);

impl Stability {
    pub fn record_health(&mut self, address: &Address, previous_health: Health, health: Health, failed_at: Instant) {
        if health < Health::Lagging {
            return;
        }
        let has_stalled = health >= Health::Stalled;
        match self.0.get_mut(address) {
            Some(failure) => {
                failure.failed_at = failed_at;
                failure.has_stalled |= has_stalled;
                failure.is_repeated =
                    health != Health::Down && (failure.is_repeated || previous_health == Health::Healthy);
            }
            None => _ = self.0.insert(address.clone(), RecentFailure { failed_at, has_stalled, is_repeated: false }),
        }
    }

    pub fn is_unstable(&self, address: &Address) -> bool {
        self.0.get(address).is_some_and(|failure| failure.is_repeated || !failure.has_stalled)
    }

    /// Returns whether it has forgotten any.
    pub fn forget_old_failures(&mut self, now: Instant) -> bool {
        self.0.extract_if(.., |_, failure| failure.failed_at + FAILURE_RETENTION <= now).count() > 0
    }
}
