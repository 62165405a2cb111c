//! Decides how far the horizon may advance.
//!
//! Ages are measured on this server's monotonic clock, from when it applied a record. No wall clock is involved, so a
//! clock jump changes nothing. The ages are journaled, and the next process continues from them. The time between is not
//! counted, so a restart only lengthens the retention.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use livejoin_protocol::reader::RETENTION_HOLD_DURATION;
use livejoin_protocol::record::RecordPoint;

use crate::consensus::ReplicatedState;
use crate::storage::RetentionProgress;

const SAMPLE_COUNT_PER_RETENTION: u32 = 32;
const SAVE_INTERVAL_MIN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Retention {
    /// Heads above the horizon, each with the time at which it expires.
    samples: VecDeque<(Instant, RecordPoint)>,
    /// By record index: until when the horizon must not pass that record.
    holds: BTreeMap<u64, Instant>,
    started_at: Option<Instant>,
    save_due_at: Option<Instant>,
}

impl Retention {
    /// Continues from the `progress` of an earlier process. Only the first call has an effect, and it must precede `find_horizon`.
    pub fn ensure_started(&mut self, progress: &RetentionProgress, retention: Duration, now: Instant) {
        if self.started_at.is_some() {
            return;
        }
        (self.started_at, self.save_due_at) = (Some(now), Some(now + SAVE_INTERVAL_MIN));
        self.samples = progress.ages.iter().map(|(head, age)| (now + retention.saturating_sub(*age), *head)).collect();
        for (index, remaining_duration) in &progress.holds {
            self.holds.entry(*index).or_insert(now + *remaining_duration);
        }
    }

    /// Returns the progress if it is time to save it. The interval grows with the uptime, so that a short-lived process counts too.
    pub fn take_due_progress(&mut self, retention: Duration, now: Instant) -> Option<RetentionProgress> {
        self.save_due_at.take_if(|time| *time <= now)?;
        let interval = (now - self.started_at?).min(retention / SAMPLE_COUNT_PER_RETENTION).max(SAVE_INTERVAL_MIN);
        self.save_due_at = Some(now + interval);
        let compute_age = |expires_at: &Instant| retention.saturating_sub(expires_at.saturating_duration_since(now));
        Some(RetentionProgress {
            ages: self.samples.iter().map(|(expires_at, head)| (*head, compute_age(expires_at))).collect(),
            holds: self.holds.iter().map(|(index, end)| (*index, end.saturating_duration_since(now))).collect(),
        })
    }

    pub fn hold_record(&mut self, index: u64, now: Instant) {
        self.holds.insert(index, now + RETENTION_HOLD_DURATION);
    }

    /// Returns the newest head that was applied at least `retention` ago, if it is above the horizon and no fork has
    /// discarded it. Every server samples, so that a new leader can continue at once.
    pub fn find_horizon(&mut self, state: &ReplicatedState, retention: Duration, now: Instant) -> Option<RecordPoint> {
        self.holds.retain(|_, deadline| now < *deadline);
        // A restore verifies its file after its first record, and may then fork below that record.
        if state.application.is_none() && state.head.index == 1 {
            return None;
        }
        let is_sample_due = |(expires_at, head): &(Instant, RecordPoint)| {
            *head != state.head && *expires_at + retention / SAMPLE_COUNT_PER_RETENTION <= now + retention
        };
        if self.samples.back().is_none_or(is_sample_due) {
            self.samples.push_back((now + retention, state.head));
        }
        self.samples
            .retain(|(_, head)| head.index > state.horizon.index && !state.timelines.is_discarded(head.version));
        let expired_count = self.samples.partition_point(|(expires_at, _)| *expires_at <= now);
        self.samples.drain(..expired_count.checked_sub(1)?);
        let index_max = self.holds.keys().next().copied().unwrap_or(u64::MAX);
        self.samples.front().map(|(_, head)| *head).filter(|head| head.index <= index_max)
    }
}
