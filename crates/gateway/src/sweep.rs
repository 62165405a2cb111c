//! Schedules the check of each connection's timeouts, once per `SWEEP_PERIOD`.
//!
//! Most of a quiet tab's messages are sent by that check. So checks become due at an even rate, and a poll takes only a few,
//! which keeps them from delaying deliveries. The rate follows the clock, so heartbeats are not late on a busy gateway.

use std::time::{Duration, Instant};

use crate::ConnectionId;

pub(crate) const SWEEP_PERIOD: Duration = Duration::from_secs(1);

/// A poll checks at most this many connections, or this share of the due ones if that is more.
const SLICE_CONNECTION_COUNT: usize = 64;
const SLICE_DIVISOR: usize = 8;

pub(crate) struct Sweep {
    started_at: Instant,
    ids: Vec<ConnectionId>,
    checked_count: usize,
}

impl Sweep {
    pub fn new(now: Instant) -> Self {
        Self { started_at: now, ids: Vec::new(), checked_count: 0 }
    }

    /// Starts the next sweep if this one is complete and its period is over. Returns whether it did.
    pub fn try_restart(&mut self, now: Instant, ids: impl Iterator<Item = ConnectionId>) -> bool {
        let next_start = self.started_at + SWEEP_PERIOD;
        if self.checked_count < self.ids.len() || now < next_start {
            return false;
        }
        // After a pause of the process, the sweeps that it has missed are not made up for.
        self.started_at = if now < next_start + SWEEP_PERIOD { next_start } else { now };
        self.ids.clear();
        self.ids.extend(ids);
        self.checked_count = 0;
        true
    }

    pub fn has_due_connections(&self, now: Instant) -> bool {
        self.get_due_count(now) > 0 || now >= self.started_at + SWEEP_PERIOD
    }

    /// Includes those of the next sweep, so that the slices of a late sweep do not shrink toward its end.
    fn get_due_count(&self, now: Instant) -> usize {
        let elapsed_us = now.saturating_duration_since(self.started_at).min(2 * SWEEP_PERIOD).as_micros();
        let expected_count = (self.ids.len() as u128 * elapsed_us).div_ceil(SWEEP_PERIOD.as_micros()) as usize;
        expected_count.saturating_sub(self.checked_count)
    }

    /// Returns how many connections the current poll should check.
    pub fn get_slice_length(&self, now: Instant) -> usize {
        let due_count = self.get_due_count(now);
        let slice_length = due_count.min(SLICE_CONNECTION_COUNT).max(due_count / SLICE_DIVISOR);
        slice_length.min(self.ids.len() - self.checked_count)
    }

    /// Must be called only for a due connection.
    pub fn take_connection(&mut self) -> ConnectionId {
        self.checked_count += 1;
        self.ids[self.checked_count - 1]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Polls every `poll_interval` for 10 periods. Returns the number of checks, and the most in one poll.
    fn run_sweeps(connection_count: usize, poll_interval: Duration) -> (usize, usize) {
        let start = Instant::now();
        let (mut sweep, mut now) = (Sweep::new(start), start + SWEEP_PERIOD);
        let mut slice_lengths = Vec::new();
        while now < start + 11 * SWEEP_PERIOD {
            sweep.try_restart(now, std::iter::repeat_n(ConnectionId::default(), connection_count));
            let slice_length = sweep.get_slice_length(now);
            (0..slice_length).for_each(|_| _ = sweep.take_connection());
            slice_lengths.push(slice_length);
            now += poll_interval;
        }
        (slice_lengths.iter().sum(), slice_lengths.into_iter().max().unwrap())
    }

    #[test]
    fn check_a_few_connections_per_poll_and_keep_the_period_when_polls_are_slow() {
        let (check_count, slice_length_max) = run_sweeps(16_000, Duration::from_millis(1));
        assert!(check_count > 159_900 && slice_length_max <= 32, "{check_count}, {slice_length_max}");
        let (check_count, _) = run_sweeps(16_000, Duration::from_millis(40));
        assert!(check_count > 150_000, "{check_count}");
    }
}
