//! Counts the heap of each thread, and so that of a simulation.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

thread_local! {
    static HEAP_BYTES: Cell<isize> = const { Cell::new(0) };
    static PEAK_HEAP_BYTES: Cell<isize> = const { Cell::new(0) };
}

struct CountingAllocator;

// SAFETY: both methods pass their arguments to the system allocator unchanged.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HEAP_BYTES.set(HEAP_BYTES.get() + layout.size().cast_signed());
        PEAK_HEAP_BYTES.set(PEAK_HEAP_BYTES.get().max(HEAP_BYTES.get()));
        // SAFETY: the caller upholds the contract of `GlobalAlloc::alloc`.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        HEAP_BYTES.set(HEAP_BYTES.get() - layout.size().cast_signed());
        // SAFETY: the caller upholds the contract of `GlobalAlloc::dealloc`.
        unsafe { System.dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

pub fn reset_heap_growth() {
    HEAP_BYTES.set(0);
    PEAK_HEAP_BYTES.set(0);
}

/// Returns by how many bytes the heap of this thread has grown since `reset_heap_growth`, or 0 if it has shrunk.
pub fn get_heap_growth() -> usize {
    HEAP_BYTES.get().max(0).cast_unsigned()
}

/// Returns by how many bytes the heap of this thread grows at most during `run_action`.
pub fn measure_peak_growth(run_action: impl FnOnce()) -> usize {
    reset_heap_growth();
    run_action();
    PEAK_HEAP_BYTES.get().cast_unsigned()
}
