//! Decides when an active source that cannot work offers the epoch to a standby.
//!
//! It cannot know whether a standby is better off. If none is, the epoch comes back, so each further offer waits longer.

use std::time::{Duration, Instant};

/// A restart of PostgreSQL's backend, or a single refused connection, causes no offer.
const DELAY_MIN: Duration = Duration::from_secs(2);
const DELAY_MAX: Duration = Duration::from_secs(30);

pub(super) struct Handover {
    /// How long the next impairment may last.
    delay: Duration,
    /// Set while the source is active and impaired.
    deadline: Option<Instant>,
}

impl Default for Handover {
    fn default() -> Self {
        Self { delay: DELAY_MIN, deadline: None }
    }
}

impl Handover {
    /// Returns true once `is_impaired` has held in every call for the current delay.
    pub fn poll_offer(&mut self, is_impaired: bool, now: Instant) -> bool {
        self.deadline = is_impaired.then(|| self.deadline.unwrap_or(now + self.delay));
        let is_due = self.deadline.take_if(|deadline| now >= *deadline).is_some();
        if is_due {
            self.delay = (2 * self.delay).min(DELAY_MAX);
        }
        is_due
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.deadline
    }

    /// Records that the source works.
    pub fn reset_delay(&mut self) {
        self.delay = DELAY_MIN;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn double_the_delay_while_the_source_stays_impaired() {
        let (mut handover, start) = (Handover::default(), Instant::now());
        let mut is_offered = |second: &u64| handover.poll_offer(*second != 1, start + Duration::from_secs(*second));
        assert_eq!(Vec::from_iter((0..100).filter(&mut is_offered)), [4, 9, 18, 35, 66, 97]);
    }
}
