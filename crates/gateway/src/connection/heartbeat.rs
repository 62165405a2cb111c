//! When a quiet connection gets traffic: for its client to detect a silent gateway, and for proxies to keep it open.

use std::time::{Duration, Instant};

use crate::sweep::SWEEP_PERIOD;

/// Below the idle timeouts of common proxies: 50 s in HAProxy's packaged configuration, and 60 s in nginx.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(40);

/// A heartbeat is due at the last check within its interval. This much of a check's jitter is tolerated.
const CHECK_TOLERANCE: Duration = Duration::from_millis(100);

/// A browser reports nothing of a message until all of it has arrived, so a heartbeat announces a larger write.
pub(crate) const ANNOUNCED_BYTES_MIN: usize = 32 << 10;

pub(crate) struct Heartbeat {
    /// The longest silence that the client has asked for, or 0 for no limit.
    pub interval_ms: u32,
    pub written_at: Instant,
}

impl Heartbeat {
    pub fn get_interval(&self) -> Duration {
        Duration::from_millis(self.interval_ms.into())
    }

    pub fn is_heartbeat_due(&self, now: Instant) -> bool {
        self.interval_ms > 0 && now + SWEEP_PERIOD >= self.written_at + self.get_interval() + CHECK_TOLERANCE
    }

    pub fn is_keepalive_due(&self, now: Instant) -> bool {
        now >= self.written_at + KEEPALIVE_INTERVAL
    }
}
