//! Decides whether a gateway leaves its log for the one that an engine reports.
//!
//! An engine that has lost contact with a replaced log keeps reporting that log. So a switch needs evidence that the
//! other log is the current one. Until then, results wait.

use std::collections::BTreeSet;

use livejoin_progress::Version;
use livejoin_protocol::view::LogContext;

#[derive(Default)]
pub(crate) struct LogSuccession {
    pub superseded_tags: BTreeSet<u32>,
}

impl LogSuccession {
    /// Records a switch from `current` to `next`, or returns why the gateway must not make it.
    pub fn switch_log(&mut self, current: &LogContext, next: &LogContext) -> Result<(), &'static str> {
        let is_later_timeline = next.version.timeline > current.version.timeline;
        let is_return = self.superseded_tags.contains(&next.log_tag);
        if !next.is_following_log {
            return Err("it has no contact with that log");
        }
        // Only the operator moves the writers back to an earlier log, for example to abandon a restore.
        if !next.has_writer && (!is_later_timeline || is_return) {
            return Err("that log has no writer");
        }
        let is_new_database = !is_return && next.version.timeline == Version::INITIAL.timeline;
        if !is_later_timeline && !is_new_database {
            return Err("that log has yet to fork above the timeline that clients have seen");
        }
        self.superseded_tags.insert(current.log_tag);
        Ok(())
    }
}
