//! The freeing of all memory that no client needs, which precedes a refusal.

use std::time::{Duration, Instant};

use crate::bases::{Bases, FULL_EVICTION_SWEEP_COUNT};
use crate::replica::EngineReplica;

/// By then the standbys and the closed views have started to end.
const DURATION_MIN: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Reclamation {
    /// `None` unless one is running or complete.
    started_at: Option<Instant>,
    /// The value of `Bases::get_sweep_count` at which every row that no view needs has been evicted.
    final_sweep_count: u64,
}

impl Reclamation {
    /// Must follow the end of views, whose rows the sweeps so far have kept.
    pub fn cancel(&mut self) {
        self.started_at = None;
    }

    pub(super) fn ensure_started(&mut self, replica: &mut EngineReplica, now: Instant) {
        let is_started = self.started_at.is_some();
        self.started_at.get_or_insert(now);
        if let Some(bases) = replica.bases.as_mut().filter(|_| !is_started) {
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
