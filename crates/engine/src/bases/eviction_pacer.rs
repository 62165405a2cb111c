//! Decides how fast the dataflow's sweep evicts rows.
//!
//! A sweep visits every row in memory, and most are watched. So it runs only as fast as memory grows: once per half of the
//! cache. A row that no view needs survives at most two sweeps, which keeps such rows within the cache.
//!
//! Memory also becomes evictable without growing, when views close or keys have no rows. That starts slow sweeps.

use std::time::{Duration, Instant};

use livejoin_cluster::{MemoryPool, Priority};
use livejoin_dataflow::Dataflow;

/// The keys and rows that one poll visits at most.
const SLICE_FUEL: isize = 1024;
const EXPEDITED_SLICE_FUEL: isize = 8192;
/// The keys and rows that are due per interval at least, during a slow sweep, and during a full eviction.
const INTERVAL_FUEL_MIN: isize = 128;
const SLOW_SWEEP_INTERVAL_FUEL: isize = 4096;
const FULL_EVICTION_INTERVAL_FUEL: isize = 16_384;
/// A full eviction ends the running sweep, and makes two more. It repeats after a pause while caches have no room.
pub(crate) const FULL_EVICTION_SWEEP_COUNT: u64 = 3;
const FULL_EVICTION_PAUSE: Duration = Duration::from_secs(10);
/// Replaces the above while first results have no room. Without any pause, a join could lose the keys that it reads ahead.
const EXHAUSTED_PAUSE: Duration = Duration::from_secs(1);
/// At least 10 s, which covers a reconnect of all tabs.
const POSTPONED_INTERVAL_COUNT_MAX: usize = 500;
/// The estimated size of a row.
const BYTES_PER_FUEL: usize = 128;
/// Rows that changes have deleted offset at most this much later growth.
const CREDIT_FUEL_MAX: isize = 16_384;
/// Slow sweeps start once the number of views has fallen by one part in this many.
const CLOSED_VIEW_DIVISOR: usize = 4;

#[derive(Default)]
pub(super) struct EvictionPacer {
    /// The bytes of the rows in memory at the start of the interval, less those that were evicted since.
    previous_bytes: isize,
    /// The fuel that is due. Negative after memory has shrunk by itself.
    balance: isize,
    sweep_count: u64,
    /// The values of `sweep_count` up to which sweeps are slow, belong to a full eviction, and run at full speed.
    slow_sweep_end: u64,
    full_eviction_end: u64,
    expedited_sweep_end: u64,
    /// At most one sweep of a full eviction ends per interval, so that a key that was just read survives until it is watched.
    has_sweep_ended: bool,
    /// The highest number of views since slow sweeps last started, and `Dataflow::get_released_bytes` at that time.
    view_count_max: usize,
    released_bytes: usize,
    /// The last interval of a full eviction.
    fully_evicted_at: Option<Instant>,
    postponed_until: Option<Instant>,
    /// For how many intervals eviction has been postponed without a break.
    postponed_interval_count: usize,
}

impl EvictionPacer {
    pub fn has_backlog(&self) -> bool {
        let is_postponed = (1..=POSTPONED_INTERVAL_COUNT_MAX).contains(&self.postponed_interval_count);
        (self.balance > 0 && !is_postponed) || self.is_expedited()
    }

    fn is_expedited(&self) -> bool {
        self.sweep_count < self.expedited_sweep_end && !self.has_sweep_ended
    }

    /// Returns whether `start_interval` has work even if memory does not grow.
    pub fn has_due_sweeps(&self) -> bool {
        self.sweep_count < self.slow_sweep_end.max(self.full_eviction_end).max(self.expedited_sweep_end)
    }

    pub fn get_sweep_count(&self) -> u64 {
        self.sweep_count
    }

    pub fn expedite_sweeps(&mut self, sweep_count: u64) {
        self.expedited_sweep_end = self.expedited_sweep_end.max(sweep_count);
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
        self.has_sweep_ended = false;
        let pause = if memory_pool.has_room(Priority::FirstResult) { FULL_EVICTION_PAUSE } else { EXHAUSTED_PAUSE };
        if self.is_evicting_fully() {
            self.fully_evicted_at = Some(now);
        } else if !has_cache_room && self.fully_evicted_at.is_none_or(|time| time + pause <= now) {
            self.full_eviction_end = self.sweep_count + FULL_EVICTION_SWEEP_COUNT;
            self.fully_evicted_at = Some(now);
        }
        let resident_bytes = dataflow.get_resident_bytes();
        let growth_bytes =
            resident_bytes as isize - std::mem::replace(&mut self.previous_bytes, resident_bytes as isize);
        self.start_slow_sweeps(dataflow, cache_bytes);
        let is_sweeping_slowly = self.sweep_count < self.slow_sweep_end;
        if resident_bytes <= cache_bytes && !self.is_evicting_fully() {
            self.balance = if is_sweeping_slowly { SLOW_SWEEP_INTERVAL_FUEL } else { 0 };
            return;
        }
        let sweep_fuel = (resident_bytes / BYTES_PER_FUEL + 1) as f64;
        let growth_fuel = growth_bytes as f64 / (cache_bytes / 2).max(1) as f64 * sweep_fuel;
        // A third sweep would find nothing.
        self.balance = (self.balance as f64 + growth_fuel).clamp(-CREDIT_FUEL_MAX as f64, 2.0 * sweep_fuel) as isize;
        if self.is_evicting_fully() {
            self.balance = self.balance.max(FULL_EVICTION_INTERVAL_FUEL);
        } else if is_sweeping_slowly {
            self.balance = self.balance.max(SLOW_SWEEP_INTERVAL_FUEL);
        } else if self.balance <= 0 {
            self.evict_rows(dataflow, INTERVAL_FUEL_MIN);
        }
    }

    fn is_evicting_fully(&self) -> bool {
        self.sweep_count < self.full_eviction_end
    }

    fn start_slow_sweeps(&mut self, dataflow: &Dataflow, cache_bytes: usize) {
        let view_count = dataflow.get_view_count();
        self.view_count_max = self.view_count_max.max(view_count);
        let have_views_closed = view_count < self.view_count_max - self.view_count_max / CLOSED_VIEW_DIVISOR;
        if (have_views_closed && dataflow.get_resident_bytes() > cache_bytes)
            || dataflow.get_released_bytes() - self.released_bytes > cache_bytes / 2
        {
            self.view_count_max = view_count;
            self.released_bytes = dataflow.get_released_bytes();
            self.slow_sweep_end = self.sweep_count + FULL_EVICTION_SWEEP_COUNT;
        }
    }

    /// Spends a part of the fuel that is due.
    pub fn evict_slice(&mut self, dataflow: &mut Dataflow) {
        if self.has_backlog() {
            let fuel = self.balance.clamp(INTERVAL_FUEL_MIN, SLICE_FUEL);
            let fuel = if self.is_expedited() { EXPEDITED_SLICE_FUEL } else { fuel };
            self.balance = (self.balance - fuel).max(-CREDIT_FUEL_MAX);
            self.evict_rows(dataflow, fuel);
        }
    }

    fn evict_rows(&mut self, dataflow: &mut Dataflow, fuel: isize) {
        self.previous_bytes -= dataflow.get_resident_bytes() as isize;
        if dataflow.evict_rows(fuel as usize) {
            if self.has_due_sweeps() {
                self.has_sweep_ended = true;
                self.balance = self.balance.min(0);
            }
            self.sweep_count += 1;
            // Eviction takes two sweeps, so each accounts for half of the released bytes.
            self.released_bytes = self.released_bytes.midpoint(dataflow.get_released_bytes());
        }
        self.previous_bytes += dataflow.get_resident_bytes() as isize;
    }
}
