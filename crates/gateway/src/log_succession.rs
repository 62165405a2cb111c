//! Decides whether a gateway leaves its log for the one that an engine reports.
//!
//! An engine that has lost contact with a replaced log keeps reporting that log. So a switch needs evidence that the
//! other log is the current one. Until then, results wait.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_progress::Version;
use livejoin_protocol::view::LogContext;

#[derive(Default)]
pub(crate) struct LogSuccession {
    superseded_tags: BTreeSet<u32>,
    /// The lowest timeline that each other log has reported since the last switch, by its tag.
    reported_timelines: BTreeMap<u32, u32>,
    /// The timelines that a superseded log started and its successor did not inherit. A restore may have reused their
    /// numbers, so a version on one of them does not identify a commit.
    pub lost_timelines: BTreeSet<u32>,
}

impl LogSuccession {
    /// Records the context of a log that is not in use.
    pub fn record_context(&mut self, context: &LogContext) {
        let timeline = self.reported_timelines.entry(context.log_tag).or_insert(u32::MAX);
        *timeline = context.version.timeline.min(*timeline);
    }

    /// Records a switch from `current` to `next`, or returns why the gateway must not make it.
    pub fn switch_log(&mut self, current: &LogContext, next: &LogContext) -> Result<(), &'static str> {
        let is_later_timeline = next.version.timeline > current.version.timeline;
        if !next.is_following_log {
            return Err("it has no contact with that log");
        }
        // Only the operator moves the writers back to an earlier log, for example to abandon a restore.
        if !next.has_writer && (!is_later_timeline || self.superseded_tags.contains(&next.log_tag)) {
            return Err("that log has no writer");
        }
        if !is_later_timeline && next.version.timeline != Version::INITIAL.timeline {
            return Err("that log has yet to fork above the timeline that clients have seen");
        }
        self.superseded_tags.insert(current.log_tag);
        self.record_lost_timelines(current, next);
        Ok(())
    }

    fn record_lost_timelines(&mut self, current: &LogContext, next: &LogContext) {
        // A restored log never reports an inherited timeline, and its own fork can equal one of the lost log.
        let reported_timeline = std::mem::take(&mut self.reported_timelines).remove(&next.log_tag);
        let own_timeline = reported_timeline.filter(|_| !self.superseded_tags.contains(&next.log_tag));
        let is_inherited = |fork: &Version| {
            next.timelines.get_forks().contains(fork) && own_timeline.is_none_or(|timeline| fork.timeline < timeline)
        };
        let lost_forks = current.timelines.get_forks().iter().filter(|fork| !is_inherited(fork));
        self.lost_timelines.extend(lost_forks.map(|fork| fork.timeline));
        self.lost_timelines.retain(|timeline| *timeline < next.version.timeline);
    }
}

#[cfg(test)]
mod tests {
    use livejoin_progress::TimelineHistory;

    use super::*;

    /// Returns the context of a log whose timelines up to `timeline` all start at one position.
    fn create_context(log_tag: u32, timeline: u32) -> LogContext {
        let mut timelines = TimelineHistory::default();
        (2..=timeline).for_each(|timeline| timelines.add_fork(Version::new(timeline, 5)));
        let (version, application) = (Version::new(timeline, 5), Default::default());
        LogContext { log_tag, version, timelines, application, is_following_log: true, has_writer: true }
    }

    #[test]
    fn distinguish_a_reused_timeline_from_an_inherited_one_with_an_equal_fork() {
        let mut succession = LogSuccession::default();
        succession.record_context(&create_context(2, 3));
        succession.switch_log(&create_context(1, 3), &create_context(2, 4)).unwrap();
        assert_eq!(succession.lost_timelines, [3].into());
        succession.switch_log(&create_context(2, 4), &create_context(3, 1)).unwrap();
        assert!(succession.lost_timelines.is_empty());
    }
}
