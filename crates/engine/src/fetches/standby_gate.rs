//! Decides when standbys start, so that they use an engine's idle time and nothing else.
//!
//! They start only in polls without other short work. Once started, their reads are not deferred, so a fetch that arrives
//! next waits for them. Their number therefore follows the time that hydrations take: it halves with each slow one.

use std::time::{Duration, Instant};

/// A small view is hydrated within this many polls after an attempt. The next poll follows at once while a standby has a
/// slot, so this costs no time while the other fetches wait for the disk or the log.
const QUIET_POLL_COUNT_MIN: usize = 2;

/// Enough to keep the disk busy.
const SLOT_COUNT_MAX: usize = 32;

/// The standbys that start in one poll: under a millisecond of work for typical views.
const START_COUNT_MAX: usize = 8;

/// A longer hydration is slow.
const FAST_HYDRATION_DURATION_MAX: Duration = Duration::from_millis(50);

/// The engine lacks idle time once every poll of this period has had a first result or a resume.
const BUSY_DURATION_MIN: Duration = Duration::from_millis(20);

pub(super) struct StandbyGate {
    /// The polls that have started since the last attempt of a first result or a resume.
    quiet_poll_count: usize,
    /// The start of the last poll that followed a quiet one.
    quiet_at: Option<Instant>,
    slot_count: usize,
}

impl Default for StandbyGate {
    fn default() -> Self {
        Self { quiet_poll_count: QUIET_POLL_COUNT_MIN, quiet_at: None, slot_count: SLOT_COUNT_MAX }
    }
}

impl StandbyGate {
    pub fn record_poll(&mut self, now: Instant) {
        if self.quiet_poll_count > 0 {
            self.quiet_at = Some(now);
        }
        self.quiet_poll_count = QUIET_POLL_COUNT_MIN.min(self.quiet_poll_count + 1);
    }

    pub fn record_served_attempt(&mut self) {
        self.quiet_poll_count = 0;
    }

    /// Records that a fetch of any kind has waited for `duration` for the result of its view.
    pub fn record_hydration(&mut self, duration: Duration) {
        self.slot_count = match duration <= FAST_HYDRATION_DURATION_MAX {
            true => SLOT_COUNT_MAX.min(self.slot_count + 1),
            false => self.slot_count.div_ceil(2),
        };
    }

    pub fn lacks_idle_time(&self, now: Instant) -> bool {
        self.quiet_poll_count == 0 && self.quiet_at.is_some_and(|time| now >= time + BUSY_DURATION_MIN)
    }

    /// Returns how many fetches of any kind may be in progress once a standby has started.
    pub fn get_slot_count(&self) -> usize {
        self.slot_count
    }

    /// Returns how many standbys may start in this poll, if they have slots.
    pub fn get_start_count_max(&self, has_woken_instances: bool) -> usize {
        if self.quiet_poll_count < QUIET_POLL_COUNT_MIN || has_woken_instances { 0 } else { START_COUNT_MAX }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn start_standbys_only_in_the_second_poll_without_other_work() {
        let mut gate = StandbyGate::default();
        gate.record_served_attempt();
        let start_counts = [false, false, true, false].map(|has_woken_instances| {
            gate.record_poll(Instant::now());
            gate.get_start_count_max(has_woken_instances)
        });
        assert_eq!(start_counts, [0, START_COUNT_MAX, 0, START_COUNT_MAX]);
    }

    #[test]
    fn lack_idle_time_from_20_ms_of_attempts_until_a_quiet_poll() {
        let (mut gate, start) = (StandbyGate::default(), Instant::now());
        let polls = [(0, true), (10, true), (20, true), (30, false), (1000, true)];
        let reports = polls.map(|(time_ms, has_attempt)| {
            let now = start + Duration::from_millis(time_ms);
            gate.record_poll(now);
            if has_attempt {
                gate.record_served_attempt();
            }
            gate.lacks_idle_time(now)
        });
        assert_eq!(reports, [false, false, true, false, false]);
    }

    #[test]
    fn keep_most_slots_beside_a_few_slow_hydrations() {
        let mut gate = StandbyGate::default();
        let mut record_durations = |duration, count| {
            (0..count).for_each(|_| gate.record_hydration(duration));
            gate.get_slot_count()
        };
        assert_eq!(record_durations(Duration::ZERO, 100), SLOT_COUNT_MAX);
        assert_eq!(record_durations(Duration::from_secs(1), 1), SLOT_COUNT_MAX / 2);
        assert_eq!(record_durations(Duration::ZERO, 16), SLOT_COUNT_MAX);
        assert_eq!(record_durations(Duration::from_secs(1), 100), 1);
    }
}
