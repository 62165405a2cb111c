//! Time limits, and how faults extend them. Times are in seconds since the start of the history.

/// From a commit's acknowledgement to its delivery, and from a `sync` to its answer.
pub const DELIVERY_LIMIT: f64 = 2.0;
/// From the end of a fault until everything that it delayed has completed. Also the limit of any other request.
pub const RECOVERY_LIMIT: f64 = 10.0;

pub struct Deadlines {
    /// Sorted by start.
    fault_intervals: Vec<(f64, f64)>,
}

impl Deadlines {
    pub fn new(start_unix_time: f64, unix_intervals: &[(f64, f64)]) -> Self {
        let mut fault_intervals: Vec<_> =
            unix_intervals.iter().map(|(start, end)| (start - start_unix_time, end - start_unix_time)).collect();
        fault_intervals.sort_by(|left, right| left.0.total_cmp(&right.0));
        Self { fault_intervals }
    }

    /// Returns `start_time + limit`, or the end of the recovery from a fault that begins before that, if it is later.
    pub fn get_deadline(&self, start_time: f64, limit: f64) -> f64 {
        self.fault_intervals.iter().fold(start_time + limit, |deadline, &(start, end)| {
            if start <= deadline { deadline.max(end + RECOVERY_LIMIT) } else { deadline }
        })
    }

    /// Returns whether a fault or its recovery is in force at any time from `start_time` to `end_time`.
    pub fn overlaps_fault(&self, start_time: f64, end_time: f64) -> bool {
        self.fault_intervals.iter().any(|&(start, end)| start <= end_time && start_time < end + RECOVERY_LIMIT)
    }

    /// Returns the time from the end of the newest fault that began before `end_time`, or from `start_time` if that is
    /// later, to `end_time`. It is negative while that fault is in force.
    pub fn get_time_since_healing(&self, start_time: f64, end_time: f64) -> f64 {
        let fault_ends = self.fault_intervals.iter().filter(|(start, _)| *start <= end_time).map(|(_, end)| *end);
        end_time - fault_ends.fold(start_time, f64::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn extend_only_deadlines_that_overlap_a_fault_or_its_recovery() {
        let deadlines = Deadlines::new(1000.0, &[(1032.0, 1033.0), (1020.0, 1025.0), (1100.0, 1101.0)]);
        let actual = [10.0, 19.0, 42.0, 50.0].map(|time| deadlines.get_deadline(time, DELIVERY_LIMIT));
        assert_eq!(actual, [12.0, 43.0, 44.0, 52.0]);
    }
}
