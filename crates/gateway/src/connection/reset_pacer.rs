//! Spreads a burst of resets over time.
//!
//! A rewind or a deploy sends whole results to thousands of connections at once. Each fits into its connection's TCP
//! congestion window, so nothing limits their sum, and the network drops the excess. The retransmission timeouts then
//! take longer than waiting would have. A gateway does not know the network's capacity, so it sends at the lowest rate
//! that still meets its deadline. See journal/reset-pacing.md.

use std::time::{Duration, Instant};

/// The time that one byte reserves. At these 8 MB/s, a few resets are not delayed noticeably.
const BYTE_DURATION_NS: u64 = 125;

/// Assigns consecutive time slots. Beyond `delay_max` they wrap around to the present, so a burst of any size is spread
/// evenly over `delay_max`.
pub(crate) struct ResetPacer {
    delay_max: Duration,
    next_slot_at: Instant,
}

impl ResetPacer {
    pub fn new(delay_max: Duration, now: Instant) -> Self {
        Self { delay_max, next_slot_at: now }
    }

    /// Returns when to send resets of `byte_count` bytes.
    pub fn reserve_slot(&mut self, now: Instant, byte_count: usize) -> Instant {
        let backlog = self.next_slot_at.saturating_duration_since(now);
        let delay_ns = backlog.as_nanos().checked_rem(self.delay_max.as_nanos()).unwrap_or(0);
        let slot_at = now + Duration::from_nanos(delay_ns as u64);
        self.next_slot_at = slot_at + Duration::from_nanos(byte_count as u64 * BYTE_DURATION_NS);
        slot_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reserve_delays_ms(delay_max_ms: u64, byte_counts: impl IntoIterator<Item = usize>) -> Vec<u128> {
        let now = Instant::now();
        let mut pacer = ResetPacer::new(Duration::from_millis(delay_max_ms), now);
        byte_counts.into_iter().map(|byte_count| (pacer.reserve_slot(now, byte_count) - now).as_millis()).collect()
    }

    #[test]
    fn delay_a_reset_by_the_bytes_before_it() {
        assert_eq!(reserve_delays_ms(800, [8_000, 16_000, 8_000_000, 1]), [0, 1, 3, 203]);
        assert_eq!(reserve_delays_ms(0, [8_000_000; 3]), [0, 0, 0]);
    }

    #[test]
    fn spread_a_large_burst_evenly_over_the_maximum_delay() {
        let mut counts = [0; 8];
        reserve_delays_ms(800, [16_000; 4_000]).iter().for_each(|delay_ms| counts[*delay_ms as usize / 100] += 1);
        assert_eq!(counts, [500; 8]);
    }
}
