//! Keeps a bulk write from outrunning eviction.
//!
//! A merged row stays in memory until a sweep visits it. So while caches have no room in the pool, changes may add only a
//! part of the free bytes per sweep. Each sweep ends the wait whether or not it has freed anything, so updates always proceed.

use livejoin_cluster::{MemoryPool, Priority};
use livejoin_dataflow::Dataflow;

/// The window is one part in this many of the free bytes, and at least one part in this many of the pool.
const FREE_BYTES_DIVISOR: usize = 4;
const CAPACITY_DIVISOR: usize = 128;

/// The values at the start of the window.
#[derive(Default)]
pub(super) struct ChangeWindow {
    sweep_count: u64,
    applied_bytes: usize,
    used_bytes: usize,
}

impl ChangeWindow {
    pub fn advance(&mut self, dataflow: &Dataflow, pool: &MemoryPool, sweep_count: u64) {
        if sweep_count != self.sweep_count || pool.has_room(Priority::Cache) {
            *self =
                Self { sweep_count, applied_bytes: dataflow.get_applied_bytes(), used_bytes: pool.get_used_bytes() };
        }
    }

    /// Changes that do not grow the pool count as little as growth that no change has caused.
    pub fn is_full(&self, dataflow: &Dataflow, pool: &MemoryPool) -> bool {
        let growth_bytes = pool.get_used_bytes().saturating_sub(self.used_bytes);
        let bytes_max = (pool.get_free_bytes(Priority::Update) / FREE_BYTES_DIVISOR)
            .max(pool.get_capacity_bytes() / CAPACITY_DIVISOR);
        !pool.has_room(Priority::Cache)
            && growth_bytes.min(dataflow.get_applied_bytes() - self.applied_bytes) > bytes_max
    }
}
