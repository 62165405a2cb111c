//! Decides how fast the dataflow's sweep evicts rows.
//!
//! A sweep visits every row in memory, and most are watched. So it runs only as fast as memory grows: once per half of the
//! cache. A row that no view needs survives at most two sweeps, which keeps such rows within the cache.

use std::time::{Duration, Instant};

use livejoin_cluster::{MemoryPool, Priority};
use livejoin_dataflow::Dataflow;

/// The keys and rows that one poll visits at most.
const SLICE_FUEL: isize = 1024;
/// The keys and rows that are due per interval at least, and during a full eviction.
const INTERVAL_FUEL_MIN: isize = 128;
const FULL_EVICTION_INTERVAL_FUEL: isize = 16_384;
/// A full eviction ends the running sweep, and makes two more. It repeats after a pause while caches have no room.
const FULL_EVICTION_SWEEP_COUNT: usize = 3;
const FULL_EVICTION_PAUSE: Duration = Duration::from_secs(10);
/// At least 10 s, which covers a reconnect of all tabs.
const POSTPONED_INTERVAL_COUNT_MAX: usize = 500;
/// The estimated size of a row.
const BYTES_PER_FUEL: usize = 128;
/// Rows that changes have deleted offset at most this much later growth.
const CREDIT_FUEL_MAX: isize = 16_384;

#[derive(Default)]
pub(super) struct EvictionPacer {
    /// The bytes of the rows in memory at the start of the interval, less those that were evicted since.
    previous_bytes: isize,
    /// The fuel that is due. Negative after memory has shrunk by itself.
    balance: isize,
    /// The sweeps that the running full eviction has yet to end.
    remaining_sweep_count: usize,
    next_full_eviction_at: Option<Instant>,
    postponed_until: Option<Instant>,
    /// For how many intervals eviction has been postponed without a break.
    postponed_interval_count: usize,
}

impl EvictionPacer {
    pub fn has_backlog(&self) -> bool {
        self.balance > 0 && !(1..=POSTPONED_INTERVAL_COUNT_MAX).contains(&self.postponed_interval_count)
    }

    /// Has no effect while caches have no room, or once it has lasted for `POSTPONED_INTERVAL_COUNT_MAX`.
    pub fn postpone_eviction(&mut self, end: Instant) {
        self.postponed_until = Some(end);
    }

    /// Makes the fuel due that the growth since the last call needs.
    pub fn start_interval(
        &mut self,
        dataflow: &mut Dataflow,
        cache_bytes: usize,
        memory_pool: &MemoryPool,
        now: Instant,
    ) {
        let has_cache_room = memory_pool.has_room(Priority::Cache);
        let is_postponed = has_cache_room && self.postponed_until.is_some_and(|end| now < end);
        self.postponed_interval_count = if is_postponed { self.postponed_interval_count + 1 } else { 0 };
        if self.remaining_sweep_count > 0 {
            self.next_full_eviction_at = Some(now + FULL_EVICTION_PAUSE);
        }
        let is_due = self.next_full_eviction_at.is_none_or(|time| time <= now);
        if !memory_pool.has_room(Priority::FirstResult) || (!has_cache_room && is_due) {
            self.remaining_sweep_count = FULL_EVICTION_SWEEP_COUNT;
            self.next_full_eviction_at = Some(now + FULL_EVICTION_PAUSE);
        }
        let resident_bytes = dataflow.get_resident_bytes();
        let growth_bytes =
            resident_bytes as isize - std::mem::replace(&mut self.previous_bytes, resident_bytes as isize);
        if resident_bytes <= cache_bytes && self.remaining_sweep_count == 0 {
            self.balance = 0;
            return;
        }
        let sweep_fuel = (resident_bytes / BYTES_PER_FUEL + 1) as f64;
        let growth_fuel = growth_bytes as f64 / (cache_bytes / 2).max(1) as f64 * sweep_fuel;
        // A third sweep would find nothing.
        self.balance = (self.balance as f64 + growth_fuel).clamp(-CREDIT_FUEL_MAX as f64, 2.0 * sweep_fuel) as isize;
        if self.remaining_sweep_count > 0 {
            self.balance = self.balance.max(FULL_EVICTION_INTERVAL_FUEL);
        } else if self.balance <= 0 {
            self.evict_rows(dataflow, INTERVAL_FUEL_MIN);
        }
    }

    /// Spends a part of the fuel that is due.
    pub fn evict_slice(&mut self, dataflow: &mut Dataflow) {
        if self.has_backlog() {
            let fuel = self.balance.clamp(INTERVAL_FUEL_MIN, SLICE_FUEL);
            self.balance -= fuel;
            self.evict_rows(dataflow, fuel);
        }
    }

    fn evict_rows(&mut self, dataflow: &mut Dataflow, fuel: isize) {
        self.previous_bytes -= dataflow.get_resident_bytes() as isize;
        if dataflow.evict_rows(fuel as usize) {
            self.remaining_sweep_count = self.remaining_sweep_count.saturating_sub(1);
        }
        self.previous_bytes += dataflow.get_resident_bytes() as isize;
    }
}
