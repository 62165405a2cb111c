//! Determines how recently the source had every commit of PostgreSQL.
//!
//! A keepalive names only the position up to which the server has decoded, which says nothing about the WAL after it.
//! So the session periodically reads the server's flush position. Once the source has applied that position, it has
//! every commit that preceded the read.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use livejoin_progress::Version;
use livejoin_writer::UpstreamProgress;

const OBSERVATION_INTERVAL: Duration = Duration::from_millis(200);

/// Beyond this many pending observations, the newest one is replaced.
const PENDING_COUNT_MAX: usize = 32;

/// A flush can end inside a record of an open transaction. On a quiet server only another commit completes it.
const MARKER_DELAY: Duration = Duration::from_millis(400);

/// The server's flush position, as read no earlier than `time`.
#[derive(Clone, Copy)]
pub(crate) struct Observation {
    pub flush_lsn: u64,
    pub time: Instant,
}

/// The observations of one replication session.
pub(super) struct Observations {
    /// Those that the source has not reached, the oldest first.
    pending: VecDeque<Observation>,
    progress: UpstreamProgress,
    next_observation_at: Instant,
    /// Whether a marker was requested for the oldest pending observation.
    has_marker: bool,
}

impl Observations {
    pub fn new(now: Instant) -> Self {
        Self {
            pending: VecDeque::new(),
            progress: UpstreamProgress::Behind,
            next_observation_at: now,
            has_marker: false,
        }
    }

    pub fn get_progress(&self) -> UpstreamProgress {
        self.progress
    }

    /// Returns how much observed WAL follows `applied_lsn`.
    pub fn get_lag_bytes(&self, applied_lsn: u64) -> u64 {
        self.pending.back().map_or(0, |observation| observation.flush_lsn.saturating_sub(applied_lsn))
    }

    pub fn is_observation_due(&self, now: Instant) -> bool {
        now >= self.next_observation_at
    }

    pub fn add_observation(&mut self, observation: Observation) {
        self.pending.truncate(PENDING_COUNT_MAX - 1);
        self.pending.push_back(observation);
        self.next_observation_at = observation.time + OBSERVATION_INTERVAL;
    }

    /// Records that `version` includes every commit that ends at or below `applied_lsn`.
    pub fn handle_applied_lsn(&mut self, applied_lsn: u64, version: Version) {
        while let Some(observation) = self.pending.pop_front_if(|observation| observation.flush_lsn <= applied_lsn) {
            self.progress = UpstreamProgress::Reached { version, observed_at: observation.time };
            self.has_marker = false;
        }
    }

    /// Returns true once for an observation that has been pending for `MARKER_DELAY`.
    pub fn take_marker_request(&mut self, now: Instant) -> bool {
        self.pending.front().is_some_and(|observation| now >= observation.time + MARKER_DELAY)
            && !std::mem::replace(&mut self.has_marker, true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn attest_the_newest_observation_that_the_source_has_reached() {
        let (start, version) = (Instant::now(), Version::new(1, 7));
        let get_time = |elapsed_ms| start + Duration::from_millis(elapsed_ms);
        let mut observations = Observations::new(start);
        for (flush_lsn, elapsed_ms) in [(100, 0), (200, 200), (300, 400)] {
            observations.add_observation(Observation { flush_lsn, time: get_time(elapsed_ms) });
        }
        observations.handle_applied_lsn(99, version);
        assert_eq!(observations.get_progress(), UpstreamProgress::Behind);

        observations.handle_applied_lsn(299, version);
        assert_eq!(observations.get_progress(), UpstreamProgress::Reached { version, observed_at: get_time(200) });
        assert_eq!([700, 800, 900].map(|time| observations.take_marker_request(get_time(time))), [false, true, false]);
    }
}
