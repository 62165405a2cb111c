//! Decides which standbys an engine drops because its thread cannot keep up with its plans.
//!
//! The cost of standbys is as skewed as the commits. So only those of the partitions that lag are dropped, which frees most
//! of the time and leaves most views protected. A plan that waits for the log or the disk leaves the thread idle, and keeps its standbys.

use std::time::{Duration, Instant};

use livejoin_progress::Version;

/// A quarter of the limit on a delivery.
const LAG_MAX: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct BusyPeriod {
    /// A time since which every step has left work, and the committed version at that time.
    start: Option<(Instant, Version)>,
}

impl BusyPeriod {
    /// Returns, at most once per `LAG_MAX`, a version that the engine has not found the time to process for that long.
    pub fn record_step(&mut self, has_plan_work: bool, committed: Version, now: Instant) -> Option<Version> {
        if !has_plan_work {
            self.start = None;
            return None;
        }
        let overdue = self.start.take_if(|(started_at, _)| *started_at + LAG_MAX <= now);
        self.start.get_or_insert((now, committed));
        overdue.map(|(_, version)| version)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_a_version_only_after_a_period_without_an_idle_step() {
        let (mut period, start) = (BusyPeriod::default(), Instant::now());
        let overdue_positions = (0..20).filter_map(|index: u32| {
            let version = period.record_step(index != 4, Version::new(1, index.into()), start + index * LAG_MAX / 5)?;
            Some((index, version.position))
        });
        assert_eq!(Vec::from_iter(overdue_positions), [(10, 5), (15, 10)]);
    }
}
