//! Decides when the replication socket is read. journal/source-pipeline.md has the measurements.
//!
//! The walsender flushes each message. While the receive window is open, each is a packet, which doubles its CPU time.
//! While the window is closed, its kernel only appends to the send buffer. So a busy stream is read in bursts: on loopback,
//! the small receive buffer of a replication connection fills early in each pause.
//!
//! A burst lasts until the newest message has not been queued, which its send time shows. So a link that needs many round
//! trips for a burst is read without pauses.

use std::time::Duration;

use tokio::time::Instant;

/// The pause of a busy stream. PostgreSQL's send buffer holds several times that much.
const BUSY_PAUSE: Duration = Duration::from_millis(10);

/// About 10,000 commits per second. Below it, a longer pause would cost latency, and save PostgreSQL little.
const BUSY_BYTES_PER_MICROSECOND_MIN: u128 = 8;

/// A message whose transit took this much longer than the fastest one has been queued.
const QUEUE_DELAY_US_MIN: i64 = 2000;

/// The estimate of the fastest transit rises by one part in this many of the elapsed time, since clocks drift.
const DRIFT_DIVISOR: i64 = 1000;

pub(super) struct ReadPacer {
    idle_pause: Duration,
    created_at: Instant,
    /// The lowest difference between a message's arrival and its send time, minus the drift up to that arrival.
    transit_us_min: i64,
    /// The end of the previous burst, and the bytes since.
    paused_at: Instant,
    byte_count: usize,
    next_read_at: Instant,
}

impl ReadPacer {
    pub fn new(idle_pause: Duration, now: Instant) -> Self {
        Self { idle_pause, created_at: now, transit_us_min: i64::MAX, paused_at: now, byte_count: 0, next_read_at: now }
    }

    pub fn get_next_read_time(&self) -> Instant {
        self.next_read_at
    }

    /// `send_time_us` is that of the newest message, by the server's clock.
    pub fn record_read(&mut self, byte_count: usize, send_time_us: i64, now: Instant) {
        self.byte_count += byte_count;
        let elapsed_us = (now - self.created_at).as_micros() as i64;
        let transit_us = (elapsed_us - elapsed_us / DRIFT_DIVISOR).saturating_sub(send_time_us);
        self.transit_us_min = self.transit_us_min.min(transit_us);
        if transit_us.saturating_sub(self.transit_us_min) >= QUEUE_DELAY_US_MIN {
            return;
        }
        let is_busy = self.byte_count as u128 > (now - self.paused_at).as_micros() * BUSY_BYTES_PER_MICROSECOND_MIN;
        self.next_read_at = now + if is_busy { BUSY_PAUSE.max(self.idle_pause) } else { self.idle_pause };
        self.paused_at = now;
        self.byte_count = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_only_after_a_message_that_was_not_queued() {
        let start = Instant::now();
        let get_time = |ms| start + Duration::from_millis(ms);
        let mut pacer = ReadPacer::new(Duration::from_millis(3), start);
        // The server's clock is 500 ms ahead.
        for (now_ms, byte_count, send_ms, expected_ms) in [
            (10, 100, 510, 13),
            (13, 40_000, 510, 13),
            (20, 40_000, 515, 13),
            (21, 40_000, 521, 31),
            (40, 100, 540, 43),
        ] {
            pacer.record_read(byte_count, send_ms * 1000 - 10, get_time(now_ms));
            assert_eq!(pacer.get_next_read_time(), get_time(expected_ms), "at {now_ms} ms");
        }
    }
}
