//! How long a connection waits for a new subscription whose view is behind it.
//!
//! A busy connection would outrun that view for ever, so it stops for it periodically. The first wait is short, since
//! the view's input may be stalled. While the view's frontier moves, each wait is longer, until one exceeds its lag.

use std::time::{Duration, Instant};

use livejoin_progress::Version;

const INITIAL_WAIT: Duration = Duration::from_millis(100);
const WAIT_GROWTH_FACTOR: u32 = 4;

/// The time between two waits, in which the connection advances.
const WAIT_INTERVAL: Duration = Duration::from_millis(900);

pub(super) struct CatchUp {
    /// The end of the current or the last wait.
    pub deadline: Instant,
    duration: Duration,
    /// The view's frontier when that wait began.
    frontier: Version,
}

impl CatchUp {
    pub fn new(frontier: Version, now: Instant) -> Self {
        Self { deadline: now + INITIAL_WAIT, duration: INITIAL_WAIT, frontier }
    }

    /// Starts the next wait, of at most `duration_max`, if it is due.
    pub fn start_due_wait(&mut self, frontier: Version, duration_max: Duration, now: Instant) {
        if now >= self.deadline + WAIT_INTERVAL {
            let is_moving = frontier > self.frontier;
            let duration = if is_moving { duration_max.min(self.duration * WAIT_GROWTH_FACTOR) } else { INITIAL_WAIT };
            *self = Self { deadline: now + duration, duration, frontier };
        }
    }

    /// Returns whether a wait of `duration` has ended.
    pub fn has_waited(&self, duration: Duration, now: Instant) -> bool {
        self.duration >= duration && now >= self.deadline
    }
}
