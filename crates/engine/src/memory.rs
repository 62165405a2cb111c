//! What an engine gives up near its memory budget: first cached rows and history, then new views and the largest lanes.

use std::time::{Duration, Instant};

use livejoin_cluster::{MemoryPool, Priority};
use livejoin_progress::Version;
use livejoin_protocol::client::error_code;
use livejoin_protocol::view::EndCause;

use crate::engine::Engine;

/// A first result waits this long for memory before it is refused. A resume keeps waiting.
pub(crate) const MEMORY_WAIT_TIMEOUT: Duration = Duration::from_secs(5);

/// The rows of an ended lane are freed in slices, so its effect shows only after this time.
const LANE_END_INTERVAL: Duration = Duration::from_millis(1200);

#[derive(Default)]
pub(crate) struct MemoryState {
    was_exhausted: bool,
    lane_ended_at: Option<Instant>,
}

pub(crate) fn create_memory_failure(version: Version, consequence: &str) -> EndCause {
    let message = format!("the engine is at its memory budget (--memory-bytes-max), and {consequence}");
    EndCause::Failed { version, code: error_code::UNAVAILABLE.to_owned(), message }
}

impl Engine {
    pub fn get_memory_pool(&self) -> &MemoryPool {
        &self.config.memory_pool
    }

    /// Ends at most one lane.
    pub(crate) fn reclaim_memory(&mut self, now: Instant) {
        let is_exhausted = !self.config.memory_pool.has_room(Priority::FirstResult);
        if is_exhausted && !self.memory.was_exhausted {
            tracing::warn!(used_bytes = self.config.memory_pool.get_used_bytes(), "at the memory budget");
            self.fetches.wake_blocked_fetches(now);
        }
        self.memory.was_exhausted = is_exhausted;
        let Some(replica) = &mut self.replica else { return };
        let is_due = self.memory.lane_ended_at.is_none_or(|time| time + LANE_END_INTERVAL <= now);
        let Some((tenant, views)) = (is_exhausted && is_due).then(|| replica.dataflow.drop_largest_lane()).flatten()
        else {
            return;
        };
        tracing::warn!(%tenant, view_count = views.len(), "ending the largest views at the memory budget");
        self.memory.lane_ended_at = Some(now);
        self.metrics.failed_views.inc_by(views.len() as u64);
        let version = self.reader.get_committed_frontier().get_complete_version();
        let cause = create_memory_failure(version, "this tenant's views of the query were its largest");
        views.into_iter().for_each(|view| replica.views.end_view(&mut self.gateways, view, &cause));
    }
}
