//! The one account of a node's memory, and the order in which work is admitted to it.
//!
//! The pool counts every live allocation of the process, so a shared row counts once and freed memory counts as free at
//! once. A [`Reservation`] adds the bytes that admitted work has yet to allocate.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

/// The share of the budget that the pool has. The rest covers fragmentation, code and stacks.
const CAPACITY_PERCENT_MAX: usize = 70;
/// Applies to a budget that is small beside the process's fixed overhead.
const CAPACITY_PERCENT_MIN: usize = 40;

/// A cache or a queue holds at most one part in this many of the free bytes, so that any number of them leave some free.
const BUFFER_DIVISOR: usize = 6;

/// The kinds of work, from the first to be refused to the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// Work that no client waits for: a standby view, or a load ahead of its use.
    Standby,
    /// State that exists and that no client needs now: standby views, and rows that no view watches. It is dropped.
    Cache,
    FirstResult,
    Resume,
    /// Keeps open views current.
    Update,
}

impl Priority {
    /// Returns the share of the pool's capacity up to which such work is admitted.
    fn get_limit_percent(self) -> usize {
        match self {
            Self::Standby => 70,
            Self::Cache => 75,
            Self::FirstResult => 90,
            Self::Resume => 95,
            Self::Update => 100,
        }
    }
}

/// Clones share their reservations.
#[derive(Clone, Debug)]
pub struct MemoryPool {
    capacity_bytes: usize,
    get_allocated_bytes: fn() -> usize,
    reserved_bytes: Arc<AtomicUsize>,
    untouched_bytes: Arc<AtomicUsize>,
}

/// Counts only reservations, toward a budget of 64 GiB.
impl Default for MemoryPool {
    fn default() -> Self {
        Self::new(64 << 30, || 0)
    }
}

impl MemoryPool {
    /// `get_allocated_bytes` returns the live bytes of the process, and must take constant time.
    pub fn new(budget_bytes: usize, get_allocated_bytes: fn() -> usize) -> Self {
        Self::create_with_overhead(budget_bytes, 0, get_allocated_bytes)
    }

    /// As `new`, for a process whose memory exceeds its live bytes by up to `overhead_bytes` even with a small budget.
    pub fn create_with_overhead(
        budget_bytes: usize,
        overhead_bytes: usize,
        get_allocated_bytes: fn() -> usize,
    ) -> Self {
        let [bytes_min, bytes_max] =
            [CAPACITY_PERCENT_MIN, CAPACITY_PERCENT_MAX].map(|percent| budget_bytes / 100 * percent);
        let capacity_bytes = budget_bytes.saturating_sub(overhead_bytes).clamp(bytes_min, bytes_max);
        Self { capacity_bytes, get_allocated_bytes, reserved_bytes: Arc::default(), untouched_bytes: Arc::default() }
    }

    pub fn get_capacity_bytes(&self) -> usize {
        self.capacity_bytes
    }

    /// Returns the allocated and the reserved bytes.
    pub fn get_used_bytes(&self) -> usize {
        let touched_bytes = (self.get_allocated_bytes)().saturating_sub(self.untouched_bytes.load(Ordering::Relaxed));
        touched_bytes + self.reserved_bytes.load(Ordering::Relaxed)
    }

    /// Sets the allocated bytes that have never been written, and so take no memory. Otherwise a large table would fill the
    /// pool at once when it doubles its capacity.
    pub fn set_untouched_bytes(&self, byte_count: usize) {
        self.untouched_bytes.store(byte_count, Ordering::Relaxed);
    }

    fn get_limit_bytes(&self, priority: Priority) -> usize {
        self.capacity_bytes / 100 * priority.get_limit_percent()
    }

    pub fn get_free_bytes(&self, priority: Priority) -> usize {
        self.get_limit_bytes(priority).saturating_sub(self.get_used_bytes())
    }

    /// Returns whether work of `priority` may take one more step of bounded size.
    pub fn has_room(&self, priority: Priority) -> bool {
        self.get_free_bytes(priority) > 0
    }

    /// Returns `None` unless `byte_count` bytes are free for `priority`.
    pub fn try_reserve_bytes(&self, priority: Priority, byte_count: usize) -> Option<Reservation> {
        (byte_count <= self.get_free_bytes(priority)).then(|| self.reserve_bytes(byte_count))
    }

    /// Reserves `byte_count` bytes even beyond the capacity.
    pub fn reserve_bytes(&self, byte_count: usize) -> Reservation {
        let mut reservation = Reservation { pool_bytes: self.reserved_bytes.clone(), byte_count: 0 };
        reservation.set_byte_count(byte_count);
        reservation
    }

    /// Returns how much a cache or a queue that is configured with `bytes_max` may hold now. It falls with the free bytes
    /// until first results are refused, and no further, since updates need some buffers.
    pub fn limit_buffer_bytes(&self, bytes_max: usize) -> usize {
        let free_bytes_min = self.capacity_bytes - self.get_limit_bytes(Priority::FirstResult);
        bytes_max.min(self.get_free_bytes(Priority::Update).max(free_bytes_min) / BUFFER_DIVISOR)
    }
}

/// Returns its bytes to the pool when it is dropped.
#[derive(Debug)]
#[must_use]
pub struct Reservation {
    pool_bytes: Arc<AtomicUsize>,
    byte_count: usize,
}

impl Reservation {
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Never fails. A holder that grows checks `MemoryPool::has_room` before its next step.
    pub fn set_byte_count(&mut self, byte_count: usize) {
        self.pool_bytes.fetch_add(byte_count.wrapping_sub(self.byte_count), Ordering::Relaxed);
        self.byte_count = byte_count;
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.set_byte_count(0);
    }
}

#[cfg(test)]
mod tests {
    use super::Priority::{Cache, FirstResult, Resume, Standby, Update};
    use super::*;

    #[test]
    fn refuse_the_lowest_priority_first_and_admit_it_once_memory_is_freed() {
        let pool = MemoryPool::new(1_000_000, || 400_000);
        let find_lowest_admitted =
            || [Standby, Cache, FirstResult, Resume, Update].into_iter().find(|it| pool.has_room(*it));
        let mut reservation = pool.try_reserve_bytes(Standby, 90_000).unwrap();
        assert!(pool.try_reserve_bytes(Standby, 1).is_none());
        let admitted = [90_000, 125_000, 230_000, 265_000, 300_000, 100_000].map(|byte_count| {
            reservation.set_byte_count(byte_count);
            find_lowest_admitted()
        });
        assert_eq!(admitted, [Some(Cache), Some(FirstResult), Some(Resume), Some(Update), None, Some(Cache)]);
        drop(reservation);
        assert_eq!((find_lowest_admitted(), pool.get_used_bytes()), (Some(Standby), 400_000));
    }

    #[test]
    fn subtract_the_overhead_only_from_a_small_budget() {
        let get_capacity =
            |budget_bytes| MemoryPool::create_with_overhead(budget_bytes, 384, || 0).get_capacity_bytes();
        assert_eq!([300, 500, 1000, 2000].map(get_capacity), [120, 200, 616, 1400]);
    }

    #[test]
    fn admit_first_results_beside_ten_full_buffers() {
        let pool = MemoryPool::new(1 << 30, || 0);
        let buffers = Vec::from_iter((0..10).map(|_| pool.reserve_bytes(pool.limit_buffer_bytes(usize::MAX))));
        assert!(buffers.is_sorted_by(|first, second| first.get_byte_count() > second.get_byte_count()));
        assert!(pool.has_room(FirstResult));
        let _views = pool.reserve_bytes(1 << 30);
        assert_eq!([100, usize::MAX].map(|bytes_max| pool.limit_buffer_bytes(bytes_max) >> 20), [0, 11]);
    }
}
