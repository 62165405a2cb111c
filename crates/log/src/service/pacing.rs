//! Limits the rate of loads and shard copies to what leaves commits undelayed.
//!
//! They compete with commits for the event loop, the cores and the network, whose capacities are unknown. So the rate
//! follows the delay that they cause, as in LEDBAT (RFC 6817): the time from the arrival of a record's parts to its
//! commit. The rate halves while that delay exceeds its recent minimum by `EXTRA_DELAY_MAX`, and otherwise grows.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(50);
const EXTRA_DELAY_MAX: Duration = Duration::from_millis(10);
/// Added to the base delay at each adjustment, so that it follows a lasting increase by 1 ms per second.
const BASE_DELAY_DRIFT: Duration = Duration::from_micros(50);
/// A record that waits longer is ignored, since its writer or the quorum is gone.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(1);
/// Loads proceed at this rate however slow commits are.
const BYTES_PER_SECOND_MIN: f64 = (32 << 20) as f64;
/// Bounds the time for which one poll encodes and writes, together with the size of one message.
const BURST_BYTES_MAX: f64 = (1 << 20) as f64;

/// A token bucket with an adaptive rate.
pub struct Pacer {
    bytes_per_second: f64,
    /// Negative after a message that exceeded it.
    budget_bytes: f64,
    refilled_at: Instant,
    base_delay: Duration,
    /// The index of each uncommitted record that has parts here, with the arrival time of the first.
    arrivals: VecDeque<(u64, Instant)>,
    newest_record_index: u64,
    interval: Interval,
}

/// The measurements since the last adjustment.
struct Interval {
    started_at: Instant,
    sent_bytes: usize,
    delay_sum: Duration,
    record_count: u32,
}

impl Interval {
    fn new(started_at: Instant) -> Self {
        Self { started_at, sent_bytes: 0, delay_sum: Duration::ZERO, record_count: 0 }
    }
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        Self {
            bytes_per_second: BYTES_PER_SECOND_MIN,
            budget_bytes: BURST_BYTES_MAX,
            refilled_at: now,
            base_delay: COMMIT_TIMEOUT,
            arrivals: VecDeque::new(),
            newest_record_index: 0,
            interval: Interval::new(now),
        }
    }

    /// Refills the budget. `pending_index` is the newest uncommitted record that has parts here.
    pub fn update_budget(&mut self, now: Instant, pending_index: Option<u64>, head_index: u64) {
        if let Some(index) = pending_index.filter(|index| *index != self.newest_record_index) {
            self.newest_record_index = index;
            self.arrivals.push_back((index, now));
        }
        while self.arrivals.pop_front_if(|(_, arrived_at)| now - *arrived_at >= COMMIT_TIMEOUT).is_some() {}
        while let Some((_, arrived_at)) = self.arrivals.pop_front_if(|(index, _)| *index <= head_index) {
            self.interval.delay_sum += now - arrived_at;
            self.interval.record_count += 1;
        }
        let refill_bytes = (now - self.refilled_at).as_secs_f64() * self.bytes_per_second;
        (self.budget_bytes, self.refilled_at) = ((self.budget_bytes + refill_bytes).min(BURST_BYTES_MAX), now);
        if now - self.interval.started_at >= ADJUSTMENT_INTERVAL {
            self.adjust_rate(now);
        }
    }

    fn adjust_rate(&mut self, now: Instant) {
        let Interval { started_at, sent_bytes, delay_sum, record_count } =
            std::mem::replace(&mut self.interval, Interval::new(now));
        let mean_delay = delay_sum.checked_div(record_count);
        self.base_delay = (self.base_delay + BASE_DELAY_DRIFT).min(mean_delay.unwrap_or(COMMIT_TIMEOUT));
        let delay = mean_delay.max(self.arrivals.front().map(|(_, arrived_at)| now - *arrived_at));
        let used_rate = sent_bytes as f64 / (now - started_at).as_secs_f64();
        let rate = match delay {
            Some(delay) if delay > self.base_delay + EXTRA_DELAY_MAX => self.bytes_per_second.min(used_rate) / 2.0,
            // A rate that is not used has not been tested, so it decays.
            _ if used_rate < self.bytes_per_second / 2.0 => self.bytes_per_second * 0.9,
            Some(_) => self.bytes_per_second * 1.25,
            None => self.bytes_per_second * 2.0,
        };
        self.bytes_per_second = rate.max(BYTES_PER_SECOND_MIN);
    }

    pub fn has_budget(&self) -> bool {
        self.budget_bytes > 0.0
    }

    pub fn consume_budget(&mut self, byte_count: usize) {
        self.budget_bytes -= byte_count as f64;
        self.interval.sent_bytes += byte_count;
    }

    /// Returns when `has_budget` holds again.
    pub fn get_refill_time(&self) -> Instant {
        // One kilobyte more keeps rounding from returning a time at which the budget is still 0.
        self.refilled_at + Duration::from_secs_f64((1024.0 - self.budget_bytes).max(0.0) / self.bytes_per_second)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: f64 = (1 << 20) as f64;

    /// Sends as much as the pacer allows for 10 s, through a first-in, first-out queue that drains at `capacity_mib_s`
    /// and that delays commits. Returns the drained MiB/s and the largest queueing delay in milliseconds.
    fn run_transfer(capacity_mib_s: f64, base_delay_ms: u64, is_committing: bool) -> (f64, u64) {
        let start = Instant::now();
        let (mut pacer, mut commit_times) = (Pacer::new(start), VecDeque::new());
        let (mut queued_mib, mut drained_mib, mut delay_ms_max, mut head_index) = (0.0_f64, 0.0, 0, 0);
        for time_ms in 1..=10_000 {
            let delay_ms = (queued_mib / capacity_mib_s * 1000.0) as u64;
            delay_ms_max = delay_ms_max.max(delay_ms);
            commit_times.push_back(time_ms + base_delay_ms + delay_ms);
            while commit_times.pop_front_if(|time| *time <= time_ms).is_some() {
                head_index += 1;
            }
            pacer.update_budget(start + Duration::from_millis(time_ms), is_committing.then_some(time_ms), head_index);
            while pacer.has_budget() {
                pacer.consume_budget(MIB as usize / 4);
                queued_mib += 0.25;
            }
            let step_mib = queued_mib.min(capacity_mib_s / 1000.0);
            (queued_mib, drained_mib) = (queued_mib - step_mib, drained_mib + step_mib);
        }
        (drained_mib / 10.0, delay_ms_max)
    }

    #[test]
    fn use_most_of_the_capacity_with_a_short_queue() {
        for (capacity_mib_s, base_delay_ms) in [(100.0, 2), (400.0, 2), (200.0, 20)] {
            let (rate_mib_s, delay_ms) = run_transfer(capacity_mib_s, base_delay_ms, true);
            assert!(rate_mib_s > capacity_mib_s * 0.6 && delay_ms < 70, "{rate_mib_s} MiB/s, {delay_ms} ms");
        }
    }

    #[test]
    fn keep_the_minimum_rate_under_any_delay_and_the_full_rate_without_commits() {
        assert!(run_transfer(31.0, 2, true).0 > 30.9);
        assert!(run_transfer(900.0, 2, false).0 > 850.0);
    }
}
