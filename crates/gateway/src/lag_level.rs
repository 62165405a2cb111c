//! How reliably a gateway follows the upstream, by which its peers choose where to move their tabs.
//!
//! Nothing waits for a return, so it needs a `Steady` home. A drain uses the peers with the lowest level, so a lag that all of
//! them share does not delay it. The level follows the most advanced engine, so one slow query does not raise it.

use std::time::{Duration, Instant};

use livejoin_protocol::timing::LAG_THRESHOLD;

use crate::connection::Services;
use crate::rebalancing::PASS_INTERVAL;

/// Peers read the level once per pass, and a gateway with lossy links is current most of the time.
const RECOVERY_DURATION: Duration = PASS_INTERVAL.saturating_mul(2);

/// The status has it as a number, and a peer that omits it counts as `Steady`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LagLevel {
    Steady = 0,
    /// The level was above this one within `RECOVERY_DURATION`.
    Recovered = 1,
    /// Every engine is at least `LAG_THRESHOLD` behind.
    Lagging = 2,
    /// No engine has recently reported that it follows the log.
    Disconnected = 3,
}

#[derive(Default)]
pub(crate) struct LagHistory {
    /// The lag of a gateway that is still starting is not recorded, since a drain should prefer one that has just restarted.
    has_been_current: bool,
    lagged_at: Option<Instant>,
}

impl LagHistory {
    pub fn record_lag(&mut self, services: &Services) {
        match self.get_level(services) {
            LagLevel::Steady | LagLevel::Recovered => self.has_been_current = true,
            LagLevel::Lagging | LagLevel::Disconnected => {
                self.lagged_at = self.has_been_current.then_some(services.now)
            }
        }
    }

    pub fn get_level(&self, Services { engines, freshness, now, .. }: &Services) -> LagLevel {
        if !engines.links.is_log_followed(*now) {
            LagLevel::Disconnected
        } else if freshness.is_behind(engines.get_highest_frontier(), LAG_THRESHOLD, *now) {
            LagLevel::Lagging
        } else if self.lagged_at.is_some_and(|time| *now < time + RECOVERY_DURATION) {
            LagLevel::Recovered
        } else {
            LagLevel::Steady
        }
    }
}
