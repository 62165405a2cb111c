//! Decides how far the plans that have only standbys advance.
//!
//! They apply the records of one interval as one, and have no result within it. A promotion needs the result at the last
//! version of the failed engine, so they stay one interval behind, which exceeds the time in which gateways detect a failure.

use std::time::{Duration, Instant};

use livejoin_progress::Version;

pub const STANDBY_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct StandbySchedule {
    interval: Duration,
    next_sample_at: Option<Instant>,
    /// The committed version at the start of the newest intervals, newest first. A pause of the engine counts as one interval.
    samples: [Version; 3],
}

impl StandbySchedule {
    pub fn new(interval: Duration) -> Self {
        Self { interval, next_sample_at: None, samples: [Version::INITIAL; 3] }
    }

    pub fn record_version(&mut self, committed: Version, now: Instant) {
        if Some(now) >= self.next_sample_at {
            self.next_sample_at = Some(now + self.interval);
            self.samples.rotate_right(1);
            self.samples[0] = committed;
        }
    }

    pub fn get_target_version(&self) -> Version {
        self.samples[1]
    }

    /// Returns the previous target, which the plans have had a whole interval to reach.
    pub fn get_overdue_version(&self) -> Version {
        self.samples[2]
    }
}
