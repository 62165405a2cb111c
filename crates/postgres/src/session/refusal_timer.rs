//! Decides how long the queries that a migration has broken wait for its next transaction.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;

#[derive(Default)]
pub(super) struct RefusalTimer {
    refused_names: BTreeSet<String>,
    /// Since when those of `refused_names` that have not failed yet are refused.
    start_times: BTreeMap<String, Instant>,
}

impl RefusalTimer {
    /// Takes the queries that the catalog refuses at `now`.
    pub fn set_refused_queries(&mut self, names: BTreeSet<String>, now: Instant) {
        self.start_times.retain(|name, _| names.contains(name));
        self.start_times.extend(names.difference(&self.refused_names).map(|name| (name.clone(), now)));
        self.refused_names = names;
    }

    /// One deploy fails all refused queries, so each waits as long as the newest, but at most for twice `timeout`.
    pub fn is_refusal_delayed(&mut self, timeout: Duration, now: Instant) -> bool {
        let mut durations = self.start_times.values().map(|&time| now - time);
        let is_delayed = durations.clone().any(|it| it < timeout) && durations.all(|it| it < timeout.saturating_mul(2));
        if !is_delayed {
            self.start_times.clear();
        }
        is_delayed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn end_the_delay_although_another_query_is_refused_periodically() {
        let (mut timer, start) = (RefusalTimer::default(), Instant::now());
        let undelayed_seconds = (0..30).filter(|&second| {
            let (now, names) = (start + Duration::from_secs(second), if second % 6 < 3 { "a b" } else { "a c" });
            timer.set_refused_queries(names.split_whitespace().map(str::to_owned).collect(), now);
            !timer.is_refusal_delayed(Duration::from_secs(5), now)
        });
        assert_eq!(Vec::from_iter(undelayed_seconds), [10, 11]);
    }

    #[test]
    fn give_each_of_two_overlapping_migrations_the_whole_timeout() {
        let (mut timer, start) = (RefusalTimer::default(), Instant::now());
        for (second, names, is_delayed) in
            [(0, "a", true), (3, "a b", true), (7, "b", true), (8, "b", false), (9, "", false)]
        {
            let now = start + Duration::from_secs(second);
            timer.set_refused_queries(names.split_whitespace().map(str::to_owned).collect(), now);
            assert_eq!(timer.is_refusal_delayed(Duration::from_secs(5), now), is_delayed, "after {second} s");
        }
    }
}
