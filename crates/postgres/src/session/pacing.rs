//! Decides when the replication socket is read. journal/walsender-queue.md has the measurements.
//!
//! The walsender flushes each message. While the receive window is open, each is a packet, which more than doubles its CPU
//! time. While the window is closed, its kernel only appends to the send buffer.
//!
//! A walsender that keeps up is read in bursts. A burst lasts until the newest message has not been queued, which its send time
//! shows. So a link that needs many round trips for a burst is read without pauses.
//!
//! A walsender sends a keepalive whenever it has decoded the WAL that it knew of, so one that sends none is behind. Its messages
//! are read only once they have been queued for so long that later ones fill the receive buffer. The window then stays closed.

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

/// The queue delay for each message that the receive buffer holds. It is about twice a walsender's time per message.
///
/// It is not measured, since a full send buffer would lengthen that time, and so the delay, without a bound.
const QUEUE_DELAY_US_PER_MESSAGE: u64 = 8;

/// The queue delay is at most this fraction of the time for which the walsender has been behind.
const BACKLOG_DURATION_DIVISOR: i64 = 2;

/// The data messages since the last keepalive.
struct Backlog {
    first_send_time_us: i64,
    /// Both are halved whenever `byte_count` exceeds the buffer, so that they describe the newest messages.
    message_count: u64,
    byte_count: u64,
}

pub(super) struct ReadPacer {
    idle_pause: Duration,
    busy_pause: Duration,
    /// The size of the receive buffer, or 0 if the kernel chooses it.
    buffer_bytes: u64,
    created_at: Instant,
    /// The lowest difference between a message's arrival and its send time, minus the drift up to that arrival.
    transit_us_min: i64,
    /// That of the newest message, by the server's clock.
    send_time_us: i64,
    backlog: Option<Backlog>,
    /// The end of the previous burst, and the bytes since.
    paused_at: Instant,
    byte_count: usize,
    next_read_at: Instant,
}

impl ReadPacer {
    /// `buffer_bytes` is the size of the receive buffer, if that is fixed.
    pub fn new(idle_pause: Duration, buffer_bytes: Option<usize>, now: Instant) -> Self {
        // A fixed buffer that fills with single messages can drop one, which a pause that may not fill it is not worth.
        let has_busy_pause =
            buffer_bytes.is_none_or(|bytes| bytes as u128 <= BUSY_PAUSE.as_micros() * BUSY_BYTES_PER_MICROSECOND_MIN);
        Self {
            idle_pause,
            busy_pause: if has_busy_pause { BUSY_PAUSE.max(idle_pause) } else { idle_pause },
            buffer_bytes: buffer_bytes.unwrap_or(0) as u64,
            created_at: now,
            transit_us_min: i64::MAX,
            send_time_us: 0,
            backlog: None,
            paused_at: now,
            byte_count: 0,
            next_read_at: now,
        }
    }

    pub fn get_next_read_time(&self) -> Instant {
        self.next_read_at
    }

    pub fn record_keepalive(&mut self, send_time_us: i64) {
        self.send_time_us = send_time_us;
        self.backlog = None;
    }

    pub fn record_message(&mut self, byte_count: usize, send_time_us: i64) {
        self.send_time_us = send_time_us;
        self.byte_count += byte_count;
        let backlog =
            self.backlog.get_or_insert(Backlog { first_send_time_us: send_time_us, message_count: 0, byte_count: 0 });
        if backlog.byte_count > self.buffer_bytes {
            backlog.message_count /= 2;
            backlog.byte_count /= 2;
        }
        backlog.message_count += 1;
        backlog.byte_count += byte_count as u64;
    }

    /// Schedules the next read. The recorded messages had arrived at `now`.
    pub fn finish_read(&mut self, now: Instant) {
        let elapsed_us = (now - self.created_at).as_micros() as i64;
        let transit_us = (elapsed_us - elapsed_us / DRIFT_DIVISOR).saturating_sub(self.send_time_us);
        self.transit_us_min = self.transit_us_min.min(transit_us);
        let queue_delay_us = transit_us.saturating_sub(self.transit_us_min);
        let missing_delay_us = self.compute_target_delay_us().saturating_sub(queue_delay_us);
        let mut pause = Duration::from_micros(missing_delay_us.max(0) as u64);
        if queue_delay_us < QUEUE_DELAY_US_MIN {
            let is_busy = self.byte_count as u128 > (now - self.paused_at).as_micros() * BUSY_BYTES_PER_MICROSECOND_MIN;
            pause = pause.max(if is_busy { self.busy_pause } else { self.idle_pause });
            self.paused_at = now;
            self.byte_count = 0;
        }
        if !pause.is_zero() {
            self.next_read_at = now + pause;
        }
    }

    fn compute_target_delay_us(&self) -> i64 {
        self.backlog.as_ref().map_or(0, |backlog| {
            let buffered_message_count = self.buffer_bytes * backlog.message_count / backlog.byte_count.max(1);
            let backlog_duration_us = self.send_time_us.saturating_sub(backlog.first_send_time_us);
            ((buffered_message_count * QUEUE_DELAY_US_PER_MESSAGE) as i64)
                .min(backlog_duration_us / BACKLOG_DURATION_DIVISOR)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const IDLE_PAUSE: Duration = Duration::from_millis(3);

    #[test]
    fn pause_only_after_a_message_that_was_not_queued() {
        let start = Instant::now();
        let get_time = |ms| start + Duration::from_millis(ms);
        let mut pacer = ReadPacer::new(IDLE_PAUSE, None, start);
        // The server's clock is 500 ms ahead.
        for (now_ms, byte_count, send_ms, expected_ms) in [
            (10, 100, 510, 13),
            (13, 40_000, 510, 13),
            (20, 40_000, 515, 13),
            (21, 40_000, 521, 31),
            (40, 100, 540, 43),
        ] {
            pacer.record_message(byte_count, send_ms * 1000 - 10);
            pacer.finish_read(get_time(now_ms));
            assert_eq!(pacer.get_next_read_time(), get_time(expected_ms), "at {now_ms} ms");
        }
    }

    /// Simulates 200,000 messages, one every 4 µs. Returns the least and the most unread bytes after a read of the second half.
    fn measure_queued_bytes(buffer_bytes: usize, message_bytes: usize, keepalive_period: u64) -> (usize, usize) {
        let (start, message_count) = (Instant::now(), 200_000);
        let mut pacer = ReadPacer::new(IDLE_PAUSE, Some(buffer_bytes), start);
        let (mut read_count, mut now_us, mut queued_sizes) = (0, 0, Vec::new());
        while read_count < message_count {
            now_us = ((pacer.get_next_read_time() - start).as_micros() as u64).max(now_us + 100);
            let (sent_count, read_count_max) = (now_us / 4, read_count + (128 << 10) / message_bytes as u64);
            while read_count < sent_count.min(read_count_max) {
                read_count += 1;
                match read_count % keepalive_period {
                    0 => pacer.record_keepalive(4 * read_count as i64),
                    _ => pacer.record_message(message_bytes, 4 * read_count as i64),
                }
            }
            pacer.finish_read(start + Duration::from_micros(now_us));
            if read_count > message_count / 2 {
                queued_sizes.push((sent_count - read_count) as usize * message_bytes);
            }
        }
        (*queued_sizes.iter().min().unwrap(), *queued_sizes.iter().max().unwrap())
    }

    #[test]
    fn keep_the_receive_buffer_full_while_the_walsender_is_behind() {
        for (buffer_bytes, message_bytes) in [(256 << 10, 160), (512 << 10, 160), (1 << 20, 500)] {
            let (bytes_min, bytes_max) = measure_queued_bytes(buffer_bytes, message_bytes, u64::MAX);
            assert!(bytes_min > buffer_bytes && bytes_max < 3 * buffer_bytes, "{bytes_min} to {bytes_max}");
        }
    }

    #[test]
    fn leave_no_queue_while_the_walsender_keeps_up() {
        assert_eq!(measure_queued_bytes(256 << 10, 160, 250), (0, 0));
    }
}
