//! Finds the commits that two checks of the catalog enclose too loosely to exclude a change that leaves no trace.
//!
//! It uses no commit timestamp, since a session with a replication origin can choose that.

use std::time::Duration;

use serde::Deserialize;

/// A change that leaves no trace is assumed only where checks are further apart.
pub(crate) const CHECK_INTERVAL_MAX: Duration = Duration::from_secs(2);

/// Read after the first check of a session, and after one that was late.
#[derive(Clone, Copy, Debug, Deserialize)]
pub(crate) struct GapEnd {
    pub lsn: u64,
    /// By PostgreSQL's clock.
    pub unix_time_us: i64,
}

pub(super) struct CheckGaps {
    /// The start of the newest check, by PostgreSQL's clock.
    check_time_us: Option<i64>,
    /// The end of the newest gap, until the stream has passed it or the queries wait for it.
    gap_lsn: Option<u64>,
}

impl CheckGaps {
    /// `check_time_us` is the last result of `get_continuous_check_time_us` that the log has.
    pub fn new(check_time_us: Option<i64>) -> Self {
        Self { check_time_us, gap_lsn: None }
    }

    /// Returns the time of the newest check, unless a commit that the log lacks may lie in a gap before it.
    pub fn get_continuous_check_time_us(&self) -> Option<i64> {
        self.check_time_us.filter(|_| self.gap_lsn.is_none())
    }

    pub fn record_check(&mut self, unix_time_us: Option<i64>) {
        self.check_time_us = unix_time_us;
    }

    /// With `is_comparable`, `end` is from the clock of the previous check, and only that clock has measured the interval.
    pub fn record_gap(&mut self, end: GapEnd, is_comparable: bool) {
        let is_short = |time_us| (0..=CHECK_INTERVAL_MAX.as_micros() as i64).contains(&(end.unix_time_us - time_us));
        if !(is_comparable && self.get_continuous_check_time_us().is_some_and(is_short)) {
            self.gap_lsn = Some(end.lsn);
        }
    }

    /// Returns the LSN for which the queries have to wait before the commit that ends at `end_lsn`.
    pub fn take_gap_lsn(&mut self, end_lsn: u64, can_change_results: bool) -> Option<u64> {
        self.gap_lsn.take_if(|lsn| *lsn < end_lsn);
        self.gap_lsn.take_if(|_| can_change_results)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const END: GapEnd = GapEnd { lsn: 100, unix_time_us: 9_000_000 };

    #[test]
    fn trust_only_a_short_interval_on_one_clock() {
        for (check_time_us, is_comparable, expected_lsn) in [
            (Some(7_000_000), true, None),
            (Some(6_999_999), true, Some(100)),
            (Some(9_000_001), true, Some(100)),
            (Some(8_000_000), false, Some(100)),
            (None, true, Some(100)),
        ] {
            let mut gaps = CheckGaps::new(check_time_us);
            gaps.record_gap(END, is_comparable);
            assert_eq!(gaps.take_gap_lsn(100, true), expected_lsn, "{check_time_us:?}, {is_comparable}");
        }
    }

    #[test]
    fn keep_a_gap_across_a_quick_restart_until_the_stream_has_passed_it() {
        let mut gaps = CheckGaps::new(None);
        gaps.record_gap(END, true);
        gaps.record_check(Some(END.unix_time_us));
        assert_eq!(gaps.take_gap_lsn(50, false), None);

        let mut successor = CheckGaps::new(gaps.get_continuous_check_time_us());
        successor.record_gap(GapEnd { lsn: 110, ..END }, true);
        assert_eq!(successor.take_gap_lsn(60, true), Some(110));

        assert_eq!(gaps.take_gap_lsn(101, true), None);
        assert_eq!(gaps.get_continuous_check_time_us(), Some(END.unix_time_us));
    }
}
