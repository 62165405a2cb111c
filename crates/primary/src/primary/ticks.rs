//! Advances the time of an idle primary.

use livejoin_cluster::Environment;
use livejoin_writer::{TICK_INTERVAL, has_clock_moved, read_clock};

use super::Primary;
use crate::Request;

impl<Caller> Primary<Caller> {
    /// Returns the time for the commits of this poll, unless no query reads it.
    pub(super) fn get_commit_time(&self, environment: &dyn Environment) -> Option<i64> {
        self.node.replica.has_clock_readers().then(|| environment.get_unix_time_us() as i64)
    }

    /// A barrier waits until the log has committed everything, so no tick is added in front of one.
    pub(super) fn add_due_tick(&mut self, unix_time_us: i64) {
        let next_request = self.queue.requests.front().map(|queued| &queued.request);
        let is_due = |time| {
            has_clock_moved(time, unix_time_us) && time.abs_diff(unix_time_us) >= TICK_INTERVAL.as_micros() as u64
        };
        if read_clock(self.node.replica.get_store()).is_none_or(is_due)
            && matches!(next_request, None | Some(Request::Commit { .. }))
        {
            self.add_tick(unix_time_us);
        }
    }

    pub(super) fn add_tick(&mut self, unix_time_us: i64) {
        self.node.writer.add_commit(self.node.writer.get_version().position + 1);
        self.node.replica.advance_clock(&mut self.node.writer, unix_time_us);
    }
}
