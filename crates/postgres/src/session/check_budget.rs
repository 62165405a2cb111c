//! Bounds the share of a core that the catalog checks take from PostgreSQL, whatever the commit rate and the number of tables.
//!
//! Every batch is still checked. Once the budget is spent, the next batch starts later, and so is larger.

use std::time::Duration;

use tokio::time::Instant;

/// The checks may run for one part in this many of the time. journal/catalog-check-budget.md has the cost in latency.
const TIME_DIVISOR: u32 = 14;

/// After a quiet period, checks follow each other without a delay until they have used the budget of this much time.
const BURST_DURATION: Duration = Duration::from_millis(200);

/// A check that has waited for a core or a disk delays the next one by at most this. So does any check while a copy or a
/// large transaction advances by one step per batch.
pub(super) const SHORT_DELAY_MAX: Duration = Duration::from_millis(100);

/// Only the cost that this many consecutive checks have had, as that of a large catalog, justifies a longer delay.
const RECENT_CHECK_COUNT: usize = 4;

/// Bounds a check and its delay together. The newest attestation ages by two such intervals, and is stale at 2 s.
const INTERVAL_MAX: Duration = Duration::from_millis(700);

pub(super) struct CheckBudget {
    next_check_at: Instant,
    recent_durations: [Duration; RECENT_CHECK_COUNT],
}

impl CheckBudget {
    pub fn new(now: Instant) -> Self {
        Self { next_check_at: now, recent_durations: Default::default() }
    }

    /// `server_duration` excludes the network's round trip.
    pub fn record_check(&mut self, server_duration: Duration, now: Instant) {
        self.recent_durations.rotate_right(1);
        self.recent_durations[0] = server_duration;
        let duration_min = self.recent_durations.into_iter().fold(server_duration, Duration::min);
        let delay_max =
            (TIME_DIVISOR * duration_min).min(INTERVAL_MAX.saturating_sub(duration_min)).max(SHORT_DELAY_MAX);
        let start = now.checked_sub(BURST_DURATION).map_or(self.next_check_at, |it| it.max(self.next_check_at));
        self.next_check_at = (start + TIME_DIVISOR * server_duration).min(now + delay_max);
    }

    pub fn get_next_check_time(&self) -> Instant {
        self.next_check_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of checks in 10 s, of which each takes `cost_us` and which are due every `interval_us`.
    fn count_checks(cost_us: u64, interval_us: u64) -> usize {
        let start = Instant::now();
        let (mut budget, mut now, mut check_count) = (CheckBudget::new(start), start, 0);
        while now < start + Duration::from_secs(10) {
            budget.record_check(Duration::from_micros(cost_us), now);
            now = budget.get_next_check_time().max(now + Duration::from_micros(interval_us));
            check_count += 1;
        }
        check_count
    }

    #[test]
    fn delay_only_the_checks_that_exceed_the_budget() {
        assert_eq!(count_checks(1000, 20_000), 500);
        assert_eq!(count_checks(1000, 3000), 715);
        assert_eq!(count_checks(40_000, 3000), 21);
    }

    #[test]
    fn fit_two_slow_checks_and_their_delays_into_the_staleness_threshold() {
        for duration in [50, 100, 300, 600].map(Duration::from_millis) {
            let now = Instant::now();
            let mut budget = CheckBudget::new(now);
            (0..RECENT_CHECK_COUNT).for_each(|_| budget.record_check(duration, now));
            assert!(2 * (budget.get_next_check_time() - now + duration) < Duration::from_millis(1500), "{duration:?}");
        }
    }

    #[test]
    #[should_panic(expected = "PG11: slow checks take over a tenth of a core")]
    fn keep_the_budget_with_checks_of_200_ms() {
        let busy_ms = 200 * count_checks(200_000, 200_000);
        // The first checks follow each other sooner.
        assert!(
            busy_ms <= 1000 + 200 * RECENT_CHECK_COUNT,
            "PG11: slow checks take over a tenth of a core: {busy_ms} ms in 10 s"
        );
    }

    #[test]
    fn delay_briefly_after_a_single_slow_check() {
        let now = Instant::now();
        let mut budget = CheckBudget::new(now);
        for duration_ms in [1, 1, 1, 1, 500] {
            budget.record_check(Duration::from_millis(duration_ms), now);
        }
        assert_eq!(budget.get_next_check_time(), now + SHORT_DELAY_MAX);
    }
}
