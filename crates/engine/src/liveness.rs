//! Detects a gateway that has stopped, so that its views and its queued events are freed.
//!
//! The kernel of a paused gateway still acknowledges heartbeats, so the transport's timeout does not apply.

use std::time::{Duration, Instant};

use livejoin_protocol::timing::{SILENT_PEER_TIMEOUT, scale_duration};

/// The silence before a ping, and then the time for its answer.
const PING_TIMEOUT: Duration = scale_duration(SILENT_PEER_TIMEOUT, 1, 2);

#[derive(Clone, Copy, Default)]
pub(crate) enum Liveness {
    /// A message has arrived since the last check.
    #[default]
    Active,
    Silent {
        since: Instant,
    },
    Pinged {
        sent_at: Instant,
    },
    Expired,
}

impl Liveness {
    /// Returns whether the caller must send a `Ping`.
    #[must_use]
    pub fn advance_state(&mut self, now: Instant) -> bool {
        match *self {
            Self::Active => *self = Self::Silent { since: now },
            Self::Silent { since } if now >= since + PING_TIMEOUT => {
                *self = Self::Pinged { sent_at: now };
                return true;
            }
            Self::Pinged { sent_at } if now >= sent_at + PING_TIMEOUT => *self = Self::Expired,
            _ => {}
        }
        false
    }
}
