//! The freeing of all memory that no client needs, which precedes a refusal.

use std::time::{Duration, Instant};

use livejoin_cluster::{MemoryPool, Priority};

use crate::bases::{Bases, FULL_EVICTION_SWEEP_COUNT};
use crate::replica::EngineReplica;

/// By then the standbys and the closed views have started to end.
const DURATION_MIN: Duration = Duration::from_millis(500);
/// A lane is rebuilt only if that frees one part in this many of the pool.
const REBUILD_BYTES_DIVISOR: usize = 2048;
/// Views keep closing during a long reclamation, so it looks for such lanes this often.
const REBUILD_REQUEST_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Reclamation {
    /// `None` unless one is running or complete.
    started_at: Option<Instant>,
    /// The value of `Bases::get_sweep_count` at which every row that no view needs has been evicted.
    final_sweep_count: u64,
    rebuilds_requested_at: Option<Instant>,
}

impl Reclamation {
    /// Must follow the end of views, whose rows the sweeps so far have kept.
    pub fn cancel(&mut self) {
        self.started_at = None;
    }

    pub(super) fn ensure_started(&mut self, replica: &mut EngineReplica, pool: &MemoryPool, now: Instant) {
        if self.started_at.is_none()
            || self.rebuilds_requested_at.is_none_or(|time| time + REBUILD_REQUEST_INTERVAL <= now)
        {
            self.rebuilds_requested_at = Some(now);
            let unused_bytes_min = pool.get_capacity_bytes() / REBUILD_BYTES_DIVISOR;
            replica.dataflow.request_rebuilds(unused_bytes_min, pool.get_free_bytes(Priority::Update));
        }
        if self.started_at.is_some() {
            return;
        }
        self.started_at = Some(now);
        if let Some(bases) = replica.bases.as_mut() {
            self.final_sweep_count = bases.get_sweep_count() + FULL_EVICTION_SWEEP_COUNT;
            bases.expedite_sweeps(self.final_sweep_count);
        }
    }

    /// The changes of a paused input still become evictable, by their merges.
    pub(super) fn is_complete(&self, replica: &EngineReplica, now: Instant) -> bool {
        let is_evicted =
            |bases: &Bases| bases.get_sweep_count() >= self.final_sweep_count && bases.get_paused_count() == 0;
        self.started_at.is_some_and(|time| time + DURATION_MIN <= now)
            && !replica.dataflow.has_garbage()
            && replica.bases.as_ref().is_none_or(is_evicted)
    }
}
