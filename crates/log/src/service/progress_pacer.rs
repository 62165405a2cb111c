//! Limits the batches that carry only progress, so that the number of readers does not decide the delay of commits.
//!
//! Such a batch costs a system call and a wake-up, 10 to 30 µs, and a record causes one for every reader that follows
//! none of its streams. Up to about 30 feeds per server, each still gets one per record.

use std::time::{Duration, Instant};

/// The time in which the budget grows by one batch.
const BATCH_INTERVAL: Duration = Duration::from_micros(100);
/// With very many readers, the budget grows faster, so that each gets a turn within this time and keeps its heartbeats.
const ROUND_INTERVAL_MAX: Duration = Duration::from_millis(100);
const BUDGET_MAX: u32 = 64;
/// Links are read between polls, so a commit waits for at most this many batches at each step.
const POLL_BATCH_COUNT_MAX: u32 = 8;

/// A token bucket.
#[derive(Default)]
pub struct ProgressPacer {
    /// When the budget is full again. Each batch moves it by one interval.
    refilled_at: Option<Instant>,
    /// When the budget was last too small for the batches that were due.
    exceeded_at: Option<Instant>,
    interval: Duration,
    poll_batch_count: u32,
}

impl ProgressPacer {
    pub fn start_poll(&mut self, reader_count: usize, due_count: usize, now: Instant) {
        self.interval = BATCH_INTERVAL.min(ROUND_INTERVAL_MAX / reader_count.max(1) as u32);
        self.poll_batch_count = 0;
        let refilled_at = self.get_refill_time(now) + self.interval * due_count as u32;
        if refilled_at > now + self.interval * BUDGET_MAX {
            self.exceeded_at = Some(now);
        }
    }

    fn get_refill_time(&self, now: Instant) -> Instant {
        self.refilled_at.map_or(now, |time| time.max(now))
    }

    /// Returns whether the budget is used up, as opposed to this poll's share of it.
    fn is_exhausted(&self, now: Instant) -> bool {
        self.refilled_at.is_some_and(|time| time >= now + self.interval * BUDGET_MAX)
    }

    pub fn admit_batch(&mut self, now: Instant) -> bool {
        let is_admitted = self.poll_batch_count < POLL_BATCH_COUNT_MAX && !self.is_exhausted(now);
        if is_admitted {
            self.poll_batch_count += 1;
            self.refilled_at = Some(self.get_refill_time(now) + self.interval);
        }
        is_admitted
    }

    /// Returns whether batches have recently had to wait for the budget.
    pub fn is_delaying(&self, now: Instant) -> bool {
        self.exceeded_at.is_some_and(|time| now < time + ROUND_INTERVAL_MAX)
    }

    /// Returns when the next poll should continue after a refused batch.
    pub fn get_resume_time(&self, now: Instant) -> Instant {
        if self.is_exhausted(now) { now + self.interval * POLL_BATCH_COUNT_MAX } else { now }
    }
}
