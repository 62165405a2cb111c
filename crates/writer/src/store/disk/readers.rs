//! Threads that read rows ahead of the one that commits. They change its speed and none of its results.
//!
//! A call takes about 0.1 ms, and there are thousands per second. So a thread sleeps as soon as it has no work, and the caller
//! waits only for threads that have started. A scope of `rayon` does neither.

use std::io;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, RwLock, Weak};
use std::thread::{self, Thread};

/// There is one thread for each further core, since the caller waits for a preempted one. The minimum overlaps the reads of a
/// cold disk.
const THREAD_COUNTS: RangeInclusive<usize> = 3..=11;

/// The share of one thread. Less is not worth waking it for.
const THREAD_SLICE_COUNT_MIN: usize = 2;

/// A thread takes this many items at once.
const SLICE_ITEM_COUNT: usize = 16;

const POISON_MESSAGE: &str = "only an assignment holds the write lock";

/// A thread holds the read lock while it runs the task.
type TaskLock = RwLock<Option<&'static (dyn Fn() + Sync)>>;

/// Waits for the threads that run the task, and removes it, also during a panic.
struct TaskGuard<'a>(&'a TaskLock);

impl Drop for TaskGuard<'_> {
    fn drop(&mut self) {
        *self.0.write().expect(POISON_MESSAGE) = None;
    }
}

fn run_tasks(task: &Weak<TaskLock>) {
    while let Some(task) = task.upgrade() {
        task.read().expect(POISON_MESSAGE).iter().for_each(|task| task());
        drop(task);
        thread::park();
    }
}

/// The default has no threads, as a simulation needs.
#[derive(Default)]
pub(super) struct Readers {
    task: Arc<TaskLock>,
    threads: Vec<Thread>,
}

impl Readers {
    pub fn start() -> io::Result<Self> {
        let mut readers = Self::default();
        let core_count = thread::available_parallelism()?.get();
        for _ in 0..(core_count - 1).clamp(*THREAD_COUNTS.start(), *THREAD_COUNTS.end()) {
            let task = Arc::downgrade(&readers.task);
            let handle = thread::Builder::new().name("row-read".to_owned()).spawn(move || run_tasks(&task))?;
            readers.threads.push(handle.thread().clone());
        }
        Ok(readers)
    }

    /// Calls `task` on this thread, and on those of `helper_count` others that wake before it returns.
    fn run_task(&self, task: &(dyn Fn() + Sync), helper_count: usize) {
        let _guard = TaskGuard(&self.task);
        // SAFETY: `_guard` removes the reference before this function ends, and no thread uses it without the read lock.
        let shared_task = unsafe { std::mem::transmute::<&(dyn Fn() + Sync), &'static (dyn Fn() + Sync)>(task) };
        *self.task.write().expect(POISON_MESSAGE) = Some(shared_task);
        self.threads.iter().take(helper_count).for_each(Thread::unpark);
        task();
    }

    /// Returns the results of `read_slice` for consecutive slices of `items`. This thread takes slices too.
    pub fn map_slices<T: Sync, R: Send + Sync>(&self, items: &[T], read_slice: impl Fn(&[T]) -> R + Sync) -> Vec<R> {
        let slices = Vec::from_iter(items.chunks(SLICE_ITEM_COUNT).map(|slice| (slice, OnceLock::new())));
        let next_index = AtomicUsize::new(0);
        let read_slices = || {
            while let Some((slice, result)) = slices.get(next_index.fetch_add(1, Ordering::Relaxed)) {
                result.get_or_init(|| read_slice(slice));
            }
        };
        self.run_task(&read_slices, (slices.len() / THREAD_SLICE_COUNT_MIN).saturating_sub(1));
        slices.into_iter().map(|(_, result)| result.into_inner().expect("every slice was read")).collect()
    }
}

impl Drop for Readers {
    fn drop(&mut self) {
        self.task = Arc::default();
        self.threads.iter().for_each(Thread::unpark);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn return_the_results_of_all_slices_in_order() {
        let readers = Readers::start().unwrap();
        for item_count in 0..1000 {
            let items = Vec::from_iter(0..item_count);
            assert_eq!(readers.map_slices(&items, <[u32]>::to_vec).concat(), items);
        }
    }

    #[test]
    fn read_a_slice_on_every_thread_at_once() {
        let readers = Readers::start().unwrap();
        let barrier = Barrier::new(readers.threads.len() + 1);
        let items = vec![(); (readers.threads.len() + 1) * THREAD_SLICE_COUNT_MIN * SLICE_ITEM_COUNT];
        let results = readers.map_slices(&items, |_| barrier.wait().is_leader());
        assert_eq!(results.into_iter().filter(|is_leader| *is_leader).count(), THREAD_SLICE_COUNT_MIN);
    }
}
