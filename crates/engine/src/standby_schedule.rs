//! Decides how far the plans that have only standbys advance.
//!
//! They apply the records of one interval as one, and have no result within it. A promotion needs the result at the last
//! version of the failed engine, so they stay one interval behind, which exceeds the time in which gateways detect a failure.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use livejoin_progress::Version;

pub const STANDBY_INTERVAL: Duration = Duration::from_secs(1);

/// Standbys that have had no time for so long are dropped.
const STANDBY_LAG_MAX: Duration = Duration::from_secs(10);

pub(crate) struct StandbySchedule {
    interval: Duration,
    next_sample_at: Option<Instant>,
    /// The committed version at the start of the newest intervals, newest first. A pause of the engine counts as one interval.
    samples: VecDeque<Version>,
}

impl StandbySchedule {
    pub fn new(interval: Duration) -> Self {
        let sample_count = STANDBY_LAG_MAX.as_millis() / interval.as_millis().max(1);
        Self { interval, next_sample_at: None, samples: vec![Version::INITIAL; 2 + sample_count as usize].into() }
    }

    pub fn record_version(&mut self, committed: Version, now: Instant) {
        if Some(now) >= self.next_sample_at {
            self.next_sample_at = Some(now + self.interval);
            self.samples.pop_back();
            self.samples.push_front(committed);
        }
    }

    /// Returns the target of `STANDBY_LAG_MAX` ago.
    pub fn get_expired_version(&self) -> Version {
        self.samples[self.samples.len() - 1]
    }

    pub fn get_newest_version(&self) -> Version {
        self.samples[0]
    }

    pub fn get_target_version(&self) -> Version {
        self.samples[1]
    }

    /// Returns the previous target, which the plans have had a whole interval to reach.
    pub fn get_overdue_version(&self) -> Version {
        self.samples[2]
    }
}
