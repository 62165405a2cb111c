//! Flow control for the results and chunks on a link to a gateway.
//!
//! A delta or a frontier waits behind every byte that was sent before it, also in the buffers of the kernel and the network.
//! So the engine sends results only while the unacknowledged ones fit a window: the bytes that the link has been measured to
//! deliver in one round trip plus `QUEUE_DELAY_TARGET`. A `Ping` follows them, and its `Pong` acknowledges them.
//!
//! A transfer on an idle link begins with a *probe*, a `Ping` ahead of its bytes, which distinguishes a long round trip from a
//! low rate. The window is then in *slow start*: it grows independently of the round trip, until a pong shows a queue.
//!
//! Deltas *bypass* the window, so they neither wait for results nor starve them. Except for the smallest, they have a
//! separate allowance of unacknowledged bytes. The window decides only when to send.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

const QUEUE_DELAY_TARGET: Duration = Duration::from_millis(150);

/// Links that share a bottleneck measure each other's queues as their base round trip. This bounds the resulting delay,
/// unless the probe took longer.
const BASE_ROUND_TRIP_MAX: Duration = Duration::from_millis(500);

/// The same bound for the round trip of a probe.
const PROBE_ROUND_TRIP_MAX: Duration = Duration::from_millis(1500);

/// The queue delay that ends slow start.
const SLOW_START_QUEUE_DELAY_MAX: Duration = Duration::from_millis(75);

/// The window is at most this multiple of the bytes of its measurement, since a short burst overstates a shaped link's rate.
const GROWTH_FACTOR_MAX: f64 = 4.0;

/// The ratio of the largest window to the smallest.
const WINDOW_RATIO_MAX: usize = 256;

/// The ratio of the smallest allowance of bypassing deltas to the smallest window.
const BYPASS_RATIO_MIN: usize = 4;

/// A measurement of this age no longer applies.
const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(1);

struct Ping {
    sent_at: Instant,
    /// The bytes between the previous ping and this one. Zero for a probe, and `None` for one that measures nothing.
    covered_bytes: Option<usize>,
    /// The bytes that the link delivers between `sent_at` and the pong.
    unacknowledged_bytes: usize,
    /// The bypassing deltas that the pong acknowledges.
    bypass_bytes: usize,
}

impl Ping {
    fn new(sent_at: Instant) -> Self {
        Self { sent_at, covered_bytes: None, unacknowledged_bytes: 0, bypass_bytes: 0 }
    }
}

pub(crate) struct SendWindow {
    window_bytes: usize,
    window_bytes_min: usize,
    unacknowledged_bytes: usize,
    /// The part of `unacknowledged_bytes` that no ping follows. It never fills the window.
    uncovered_bytes: usize,
    /// The same two counts for the deltas that bypass the window.
    bypass_bytes: usize,
    uncovered_bypass_bytes: usize,
    /// The unanswered pings, the oldest first.
    pings: VecDeque<Ping>,
    /// The shortest round trip since the window was last at its minimum.
    base_round_trip: Duration,
    probe_round_trip: Duration,
    is_in_slow_start: bool,
    measured_at: Option<Instant>,
}

impl SendWindow {
    pub fn new(window_bytes_min: usize) -> Self {
        Self {
            window_bytes: window_bytes_min,
            window_bytes_min,
            unacknowledged_bytes: 0,
            uncovered_bytes: 0,
            bypass_bytes: 0,
            uncovered_bypass_bytes: 0,
            pings: VecDeque::new(),
            base_round_trip: BASE_ROUND_TRIP_MAX,
            probe_round_trip: Duration::ZERO,
            is_in_slow_start: false,
            measured_at: None,
        }
    }

    pub fn get_free_bytes(&self) -> usize {
        self.window_bytes.saturating_sub(self.unacknowledged_bytes)
    }

    /// Returns whether `byte_count` bytes in one message would occupy the link for much longer than the target.
    pub fn is_oversized(&self, byte_count: usize) -> bool {
        byte_count > 2 * self.window_bytes
    }

    /// Returns whether a delta of `byte_count` bytes may bypass the window, and counts it if so. It may exceed the
    /// allowance only on a link without other transfers, whose window the longer queue would shrink.
    pub fn try_bypass(&mut self, byte_count: usize, has_transfers: bool) -> bool {
        let required_bytes = self.bypass_bytes + if has_transfers { byte_count } else { 0 };
        let has_room = required_bytes < self.window_bytes.max(BYPASS_RATIO_MIN * self.window_bytes_min);
        if has_room {
            self.bypass_bytes += byte_count;
            self.uncovered_bypass_bytes += byte_count;
        }
        has_room
    }

    /// Returns whether the caller, which has sent all bypassing deltas, must send a `Ping` for them.
    #[must_use]
    pub fn cover_bypass_bytes(&mut self, now: Instant) -> bool {
        let is_ping_due = self.uncovered_bypass_bytes >= self.window_bytes_min;
        if is_ping_due {
            let bypass_bytes = std::mem::take(&mut self.uncovered_bypass_bytes);
            self.pings.push_back(Ping { bypass_bytes, ..Ping::new(now) });
        }
        is_ping_due
    }

    pub fn expire_measurement(&mut self, now: Instant) {
        if self.measured_at.take_if(|time| *time + MEASUREMENT_TIMEOUT <= now).is_some() {
            self.window_bytes = self.window_bytes_min;
        }
    }

    fn is_ping_due(&self, byte_count: usize) -> bool {
        self.uncovered_bytes + byte_count > self.window_bytes_min / 4
    }

    /// Returns whether the caller must send a `Ping` before the next `byte_count` bytes.
    #[must_use]
    pub fn start_probe(&mut self, byte_count: usize, now: Instant) -> bool {
        let is_probe_due = self.measured_at.is_none()
            && self.pings.iter().all(|ping| ping.covered_bytes.is_none())
            && self.is_ping_due(byte_count);
        if is_probe_due {
            self.pings.push_back(Ping { covered_bytes: Some(0), ..Ping::new(now) });
        }
        is_probe_due
    }

    /// Returns whether the caller must send a `Ping` after these bytes.
    #[must_use]
    pub fn record_sent_bytes(&mut self, byte_count: usize, now: Instant) -> bool {
        let is_ping_due = self.is_ping_due(byte_count);
        self.unacknowledged_bytes += byte_count;
        self.uncovered_bytes += byte_count;
        if is_ping_due {
            let covered_bytes = Some(std::mem::take(&mut self.uncovered_bytes));
            self.pings.push_back(Ping {
                covered_bytes,
                unacknowledged_bytes: self.unacknowledged_bytes,
                ..Ping::new(now)
            });
        }
        is_ping_due
    }

    /// Records a `Ping` that only asks for a sign of life.
    pub fn record_keepalive(&mut self, now: Instant) {
        self.pings.push_back(Ping::new(now));
    }

    pub fn handle_pong(&mut self, now: Instant) {
        let Some(ping) = self.pings.pop_front() else { return };
        self.bypass_bytes -= ping.bypass_bytes;
        let Some(covered_bytes) = ping.covered_bytes else { return };
        self.unacknowledged_bytes -= covered_bytes;
        let round_trip = now - ping.sent_at;
        if covered_bytes == 0 {
            (self.probe_round_trip, self.is_in_slow_start) = (round_trip.min(PROBE_ROUND_TRIP_MAX), true);
            return;
        }
        if self.window_bytes == self.window_bytes_min {
            self.base_round_trip = BASE_ROUND_TRIP_MAX.max(self.probe_round_trip);
        }
        self.base_round_trip = self.base_round_trip.min(round_trip);
        let mut factor = (self.base_round_trip + QUEUE_DELAY_TARGET).div_duration_f64(round_trip);
        let queue_delay = round_trip.saturating_sub(self.probe_round_trip.min(self.base_round_trip));
        self.is_in_slow_start &= queue_delay < SLOW_START_QUEUE_DELAY_MAX;
        if self.is_in_slow_start {
            factor = factor.max(QUEUE_DELAY_TARGET.div_duration_f64(queue_delay));
        }
        let window_bytes = (ping.unacknowledged_bytes as f64 * factor.min(GROWTH_FACTOR_MAX)) as usize;
        self.window_bytes = window_bytes.clamp(self.window_bytes_min, self.window_bytes_min * WINDOW_RATIO_MAX);
        self.measured_at = Some(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW_BYTES_MIN: usize = 32 << 10;
    const CHUNK_BYTES: usize = 16 << 10;

    /// Returns the time until an idle link has delivered `byte_count` bytes, and the longest queue delay.
    fn simulate_transfer(byte_count: usize, bytes_per_second: u32, round_trip_ms: u64) -> (Duration, Duration) {
        let (mut window, start) = (SendWindow::new(WINDOW_BYTES_MIN), Instant::now());
        let (mut now, mut drained_at, mut queue_delay_max) = (start, start, Duration::ZERO);
        let (mut pong_times, round_trip) = (VecDeque::new(), Duration::from_millis(round_trip_ms));
        for _ in 0..byte_count.div_ceil(CHUNK_BYTES) {
            while window.get_free_bytes() == 0 {
                now = pong_times.pop_front().unwrap();
                window.expire_measurement(now);
                window.handle_pong(now);
            }
            pong_times.extend(window.start_probe(CHUNK_BYTES, now).then_some(now + round_trip));
            assert!(window.record_sent_bytes(CHUNK_BYTES, now));
            drained_at = drained_at.max(now) + Duration::from_secs(CHUNK_BYTES as u64) / bytes_per_second;
            pong_times.push_back(drained_at + round_trip);
            queue_delay_max = queue_delay_max.max(drained_at - now);
        }
        (drained_at - start + round_trip / 2, queue_delay_max)
    }

    #[test]
    fn deliver_a_large_delta_within_2_s_over_a_long_round_trip() {
        for (byte_count, round_trip_ms) in [(10_000_000, 200), (3_000_000, 250), (1_500_000, 350), (400_000, 700)] {
            let (duration, _) = simulate_transfer(byte_count, 100_000_000, round_trip_ms);
            assert!(duration < Duration::from_secs(2), "{duration:?} at a round trip of {round_trip_ms} ms");
        }
    }

    #[test]
    #[should_panic(expected = "N471: slow start exceeds 2 s")]
    fn deliver_3_mb_within_2_s_over_a_round_trip_of_700_ms() {
        let (duration, _) = simulate_transfer(3_000_000, 100_000_000, 700);
        assert!(duration < Duration::from_secs(2), "N471: slow start exceeds 2 s: {duration:?}");
    }

    #[test]
    fn keep_the_queue_delay_below_1_s_during_slow_start() {
        for bytes_per_second in (2..100).map(|index| 50_000 * index) {
            for round_trip_ms in [1, 40, 250, 400, 700, 1200] {
                let (_, delay) = simulate_transfer(20_000_000, bytes_per_second, round_trip_ms);
                assert!(delay < Duration::from_secs(1), "{delay:?} at {bytes_per_second} B/s and {round_trip_ms} ms");
            }
        }
    }

    #[test]
    #[should_panic(expected = "N363: the smallest windows of three links overflow the queue of their bottleneck")]
    fn fit_the_windows_of_three_links_into_the_queue_of_a_slow_bottleneck() {
        /// A token bucket of 2 Mbit/s with a burst of 16 KiB and a queue of 100 ms. TCP stalls on the packets that it drops.
        const QUEUE_BYTES: usize = (16 << 10) + 25_000;
        let (mut window, start) = (SendWindow::new(WINDOW_BYTES_MIN), Instant::now());
        for round_index in 0..10 {
            assert!(window.record_sent_bytes(window.get_free_bytes(), start + Duration::from_secs(2 * round_index)));
            window.handle_pong(start + Duration::from_secs(2 * (round_index + 1)));
        }
        assert!(
            3 * window.get_free_bytes() <= QUEUE_BYTES,
            "N363: the smallest windows of three links overflow the queue of their bottleneck"
        );
    }

    #[test]
    fn use_the_rate_of_a_link_and_keep_its_queue_short() {
        for (bytes_per_second, round_trip_ms) in [(250_000, 1), (12_000_000, 1), (12_000_000, 400)] {
            let (mut window, start) = (SendWindow::new(WINDOW_BYTES_MIN), Instant::now());
            let (mut now, mut drained_at) = (start, start);
            let (mut pong_times, mut sent_bytes) = (VecDeque::new(), 0);
            while now < start + Duration::from_secs(20) {
                while window.get_free_bytes() > 0 {
                    assert!(window.record_sent_bytes(CHUNK_BYTES, now));
                    // The window grows during the first 10 s.
                    sent_bytes += if now < start + Duration::from_secs(10) { 0 } else { CHUNK_BYTES };
                    drained_at = drained_at.max(now) + Duration::from_secs(CHUNK_BYTES as u64) / bytes_per_second;
                    pong_times.push_back(drained_at + Duration::from_millis(round_trip_ms));
                }
                assert!(drained_at - now < 3 * QUEUE_DELAY_TARGET, "{:?} at {bytes_per_second} B/s", drained_at - now);
                now = pong_times.pop_front().unwrap();
                window.handle_pong(now);
            }
            assert!(sent_bytes > 9 * bytes_per_second as usize, "{sent_bytes} bytes at {bytes_per_second} B/s");
            window.expire_measurement(now + MEASUREMENT_TIMEOUT);
            assert_eq!(window.window_bytes, WINDOW_BYTES_MIN);
        }
    }
}
