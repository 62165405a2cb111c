//! Threads that read rows ahead of the one that commits. They change its speed and none of its results.

use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use rayon::{ThreadPool, ThreadPoolBuilder};

/// It does not follow the number of cores, since it is also the number of concurrent reads of a cold disk.
const THREAD_COUNT: usize = 7;

/// The share of one thread. Less is not worth waking it for.
const THREAD_SLICE_COUNT_MIN: usize = 2;

/// A thread takes this many items at once.
const SLICE_ITEM_COUNT: usize = 16;

/// The default has no threads, as a simulation needs.
#[derive(Default)]
pub(super) struct Readers(Option<ThreadPool>);

impl Readers {
    pub fn start() -> io::Result<Self> {
        let builder = ThreadPoolBuilder::new().num_threads(THREAD_COUNT).thread_name(|_| "row-read".to_owned());
        Ok(Self(Some(builder.build().map_err(io::Error::other)?)))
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
        let helper_count = (slices.len() / THREAD_SLICE_COUNT_MIN).saturating_sub(1).min(THREAD_COUNT);
        match self.0.as_ref().filter(|_| helper_count > 0) {
            Some(thread_pool) => thread_pool.in_place_scope(|scope| {
                (0..helper_count).for_each(|_| scope.spawn(|_| read_slices()));
                read_slices();
            }),
            None => read_slices(),
        }
        slices.into_iter().map(|(_, result)| result.into_inner().expect("every slice was read")).collect()
    }
}
