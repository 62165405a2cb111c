//! Counts the live bytes of the process. A thread adds its changes to the total in batches, so that an allocation costs no
//! atomic operation.

use std::cell::Cell;
use std::sync::atomic::{AtomicIsize, Ordering};

/// The total lacks less than this of each thread.
const BATCH_BYTES: isize = 64 << 10;

/// The `UNFLUSHED_BYTES` of a thread without a live `ExitGuard`. Every change then takes the slow path.
const UNGUARDED: isize = isize::MIN / 2;

static TOTAL_BYTES: AtomicIsize = AtomicIsize::new(0);

/// Flushes the count of an exiting thread.
struct ExitGuard;

impl Drop for ExitGuard {
    fn drop(&mut self) {
        TOTAL_BYTES.fetch_add(UNFLUSHED_BYTES.replace(UNGUARDED), Ordering::Relaxed);
    }
}

thread_local! {
    static UNFLUSHED_BYTES: Cell<isize> = const { Cell::new(UNGUARDED) };
    static EXIT_GUARD: ExitGuard = const { ExitGuard };
}

/// Returns the requested sizes of all live blocks of [`crate::Allocator`].
pub fn get_allocated_bytes() -> usize {
    TOTAL_BYTES.load(Ordering::Relaxed).max(0) as usize
}

/// Returns whether `change` has ended a batch.
#[inline]
pub(crate) fn count_bytes(change: isize) -> bool {
    let byte_count = UNFLUSHED_BYTES.get().wrapping_add(change);
    let is_batch_full = !(-BATCH_BYTES..BATCH_BYTES).contains(&byte_count);
    match is_batch_full {
        true => flush_bytes(change),
        false => UNFLUSHED_BYTES.set(byte_count),
    }
    is_batch_full
}

#[cold]
fn flush_bytes(change: isize) {
    let has_guard = EXIT_GUARD.try_with(|_| ()).is_ok();
    let byte_count = UNFLUSHED_BYTES.replace(if has_guard { 0 } else { UNGUARDED });
    TOTAL_BYTES.fetch_add(if byte_count == UNGUARDED { change } else { byte_count + change }, Ordering::Relaxed);
}

#[cfg(test)]
mod tests {
    use std::alloc::{GlobalAlloc, Layout};

    use super::*;
    use crate::Allocator;

    /// The other tests of this crate hold less than 1 MiB.
    #[test]
    fn count_the_blocks_of_exited_threads_until_they_are_freed() {
        let create_layout = |size| Layout::from_size_align(size, 8).unwrap();
        let get_allocated_mib = || (get_allocated_bytes() + (1 << 20)) >> 21 << 1;
        // SAFETY: no size is 0, and the block is resized once, with its layout.
        let allocate_block = move || unsafe {
            let block = Allocator.alloc(create_layout(100));
            Allocator.realloc(block, create_layout(100), 32 << 10).expose_provenance()
        };
        let addresses = Vec::from_iter((0..256).map(|_| std::thread::spawn(allocate_block).join().unwrap()));
        assert_eq!(get_allocated_mib(), 8);
        for address in addresses {
            // SAFETY: each block is freed once, with its current layout.
            unsafe { Allocator.dealloc(std::ptr::with_exposed_provenance_mut(address), create_layout(32 << 10)) };
        }
        assert_eq!(get_allocated_mib(), 0);
    }
}
