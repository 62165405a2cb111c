//! Limits how often input wakes a busy node's thread, as a network card moderates its interrupts.
//!
//! A wake-up costs the sender an interrupt, and the receiver a context switch and cold caches, which is several times the
//! cost of a small message. A thread that sleeps on a timer is no waiter of its sockets, so their input wakes nothing and is
//! read in one round. That delays input by up to one interval, so it applies only at a rate at which it saves wake-ups.

use std::cell::RefCell;
use std::time::{Duration, Instant};

/// The period over which inputs are counted, in intervals.
const WINDOW_INTERVAL_COUNT: u32 = 100;

/// Below this many inputs per interval, the timer would add as many wake-ups as it saves.
const INPUTS_PER_INTERVAL_MIN: u32 = 2;

thread_local! {
    /// Thread-local, because tokio's park callbacks are installed before the node exists.
    static LIMITER: RefCell<Option<WakeLimiter>> = const { RefCell::new(None) };
}

struct WakeLimiter {
    interval: Duration,
    woken_at: Instant,
    window_started_at: Instant,
    window_input_count: u32,
    /// Whether the previous window had enough inputs.
    is_limiting: bool,
}

impl WakeLimiter {
    fn new(interval: Duration, now: Instant) -> Self {
        Self { interval, woken_at: now, window_started_at: now, window_input_count: 0, is_limiting: false }
    }

    fn handle_wake(&mut self, now: Instant) {
        self.woken_at = now;
        let elapsed = now - self.window_started_at;
        if elapsed >= self.interval * WINDOW_INTERVAL_COUNT {
            self.is_limiting = self.interval * self.window_input_count >= elapsed * INPUTS_PER_INTERVAL_MIN;
            self.window_started_at = now;
            self.window_input_count = 0;
        }
    }

    /// Returns how long a thread without work sleeps before it waits for input. A round that took a whole interval is
    /// followed by no sleep, so the limit never lowers the throughput.
    fn get_sleep_duration(&self, now: Instant) -> Duration {
        if self.is_limiting { (self.woken_at + self.interval).saturating_duration_since(now) } else { Duration::ZERO }
    }
}

pub(super) fn set_wake_interval(interval: Duration) {
    LIMITER.set((!interval.is_zero()).then(|| WakeLimiter::new(interval, Instant::now())));
}

pub(super) fn count_input() {
    update_limiter(|limiter| limiter.window_input_count = limiter.window_input_count.saturating_add(1));
}

/// Called when no task can run, before the thread waits for input.
pub(super) fn handle_park() {
    update_limiter(|limiter| std::thread::sleep(limiter.get_sleep_duration(Instant::now())));
}

pub(super) fn handle_unpark() {
    update_limiter(|limiter| limiter.handle_wake(Instant::now()));
}

fn update_limiter(update: impl FnOnce(&mut WakeLimiter)) {
    LIMITER.with_borrow_mut(|limiter| limiter.as_mut().map(update));
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(1);

    /// Ends a window of `duration` with `input_count` inputs, and returns the sleep after a round of `round_duration`.
    fn finish_window(
        limiter: &mut WakeLimiter,
        duration: Duration,
        input_count: u32,
        round_duration: Duration,
    ) -> Duration {
        limiter.window_input_count = input_count;
        limiter.handle_wake(limiter.window_started_at + duration);
        limiter.get_sleep_duration(limiter.woken_at + round_duration)
    }

    #[test]
    fn sleep_for_the_rest_of_the_interval_only_while_inputs_are_frequent() {
        let limiter = &mut WakeLimiter::new(INTERVAL, Instant::now());
        let window = INTERVAL * WINDOW_INTERVAL_COUNT;
        assert_eq!(finish_window(limiter, window, 199, INTERVAL / 4), Duration::ZERO);
        assert_eq!(finish_window(limiter, window, 200, INTERVAL / 4), INTERVAL * 3 / 4);
        assert_eq!(finish_window(limiter, window, 200, INTERVAL * 2), Duration::ZERO);
        assert_eq!(finish_window(limiter, window * 10, 200, INTERVAL / 4), Duration::ZERO);
    }
}
