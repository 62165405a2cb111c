//! Decides how long the queries that a migration has broken wait for its next transaction.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;

#[derive(Default)]
pub(super) struct RefusalTimer {
    refused_names: BTreeSet<String>,
    /// When `refused_names` last got a further name. One deploy fails them all, so each waits as long as the newest.
    started_at: Option<Instant>,
}

impl RefusalTimer {
    /// Takes the queries that the catalog refuses at `now`.
    pub fn set_refused_queries(&mut self, names: BTreeSet<String>, now: Instant) {
        if !names.is_subset(&self.refused_names) {
            self.started_at = Some(now);
        }
        self.refused_names = names;
    }

    pub fn is_refusal_delayed(&self, timeout: Duration, now: Instant) -> bool {
        !self.refused_names.is_empty() && self.started_at.is_some_and(|time| now - time < timeout)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
