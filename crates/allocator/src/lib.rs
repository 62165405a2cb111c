//! The global memory allocator of the binary and the benchmarks: mimalloc.
//!
//! The `mimalloc` crate passes every request to `mi_malloc_aligned`. That function pads a request whose size class is
//! not a small power of two, so a full class takes the next one: 192 bytes take 224, and 64 KiB take 80 KiB. This
//! allocator uses it only for alignments that `mi_malloc` does not guarantee (journal/operators.md).

#[cfg(target_os = "linux")]
mod prefault;
mod usage;

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::c_void;
use std::time::Duration;

use libmimalloc_sys as ffi;

#[cfg(target_os = "linux")]
pub use crate::prefault::start_prefault_thread;
use crate::usage::count_bytes;
pub use crate::usage::get_allocated_bytes;

/// `MI_MAX_ALIGN_SIZE`: the alignment of every block of at least this size.
const NATURAL_ALIGNMENT_MAX: usize = 16;

/// `mi_option_purge_delay`, for which the bindings have no constant.
const PURGE_DELAY_OPTION: ffi::mi_option_t = 15;
/// `mi_option_minimal_purge_size`, in KiB.
const MINIMAL_PURGE_SIZE_OPTION: ffi::mi_option_t = 44;
const HUGE_PAGE_BYTES: usize = 2 << 20;
const SHORT_PURGE_DELAY: Duration = Duration::from_millis(10);

pub struct Allocator;

#[inline]
fn is_naturally_aligned(size: usize, alignment: usize) -> bool {
    alignment <= NATURAL_ALIGNMENT_MAX && alignment <= size
}

/// Counts `added_bytes` unless the allocation of `block` has failed.
#[inline]
fn count_block(block: *mut c_void, added_bytes: isize) -> *mut u8 {
    // The ends of batches sample the blocks by which the heap grows.
    if !block.is_null() && count_bytes(added_bytes) {
        #[cfg(target_os = "linux")]
        prefault::request_next_page(block.addr(), added_bytes as usize);
    }
    block.cast()
}

// SAFETY: mimalloc is a thread-safe allocator, and each method requests an alignment unless the size implies it.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the alignment of a layout is a power of two.
        let block = unsafe {
            match is_naturally_aligned(layout.size(), layout.align()) {
                true => ffi::mi_malloc(layout.size()),
                false => ffi::mi_malloc_aligned(layout.size(), layout.align()),
            }
        };
        count_block(block, layout.size() as isize)
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the alignment of a layout is a power of two.
        let block = unsafe {
            match is_naturally_aligned(layout.size(), layout.align()) {
                true => ffi::mi_zalloc(layout.size()),
                false => ffi::mi_zalloc_aligned(layout.size(), layout.align()),
            }
        };
        count_block(block, layout.size() as isize)
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller passes a live block of this allocator.
        let block = unsafe {
            match is_naturally_aligned(new_size, layout.align()) {
                true => ffi::mi_realloc(block.cast(), new_size),
                false => ffi::mi_realloc_aligned(block.cast(), new_size, layout.align()),
            }
        };
        count_block(block, new_size as isize - layout.size() as isize)
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count_bytes(-(layout.size() as isize));
        // SAFETY: the caller passes a live block of this allocator.
        unsafe { ffi::mi_free(block.cast()) }
    }
}

/// Maps memory in arenas of 128 MiB, which double after every eighth, unless `MIMALLOC_ARENA_RESERVE` is set.
///
/// `RLIMIT_DATA` counts a whole arena, and the default of 1 GiB leaves a small limit no room for other mappings. The
/// standard library allocates before `main`, so the loader calls this.
#[cfg(target_os = "linux")]
#[used]
// SAFETY: the section holds pointers to functions, and this one needs nothing that `main` sets up.
#[unsafe(link_section = ".init_array")]
static ARENA_SIZE_CONSTRUCTOR: extern "C" fn() = {
    /// `mi_option_arena_reserve`, in KiB.
    const ARENA_RESERVE_OPTION: ffi::mi_option_t = 23;
    const ARENA_KIB: std::ffi::c_long = 128 << 10;

    extern "C" fn reduce_arena_size() {
        // SAFETY: the function only writes an entry of a table of options, which no other thread is reading yet.
        unsafe { ffi::mi_option_set_default(ARENA_RESERVE_OPTION, ARENA_KIB) };
    }
    reduce_arena_size
};

/// Keeps freed memory for reuse for `duration`, or with `None` forever, unless `MIMALLOC_PURGE_DELAY` is set.
///
/// By default freed memory returns to the kernel after 1 s. A process that cycles through large buffers faults it in
/// again on its event loop, and loses its huge pages (journal/write-path.md). Call this before any thread starts.
pub fn retain_freed_memory(duration: Option<Duration>) {
    let delay_ms = duration.map_or(-1, |duration| duration.as_millis() as std::ffi::c_long);
    // SAFETY: the function only writes an entry of a table of options, which no other thread is reading yet.
    unsafe { ffi::mi_option_set_default(PURGE_DELAY_OPTION, delay_ms) };
}

/// Returns freed memory to the kernel only in whole huge pages, unless `MIMALLOC_MINIMAL_PURGE_SIZE` is set.
///
/// A smaller piece splits its huge page, and a process whose work is mostly cache misses then pays for longer address
/// translations (journal/disk-cost.md). Call this before any thread starts.
pub fn retain_huge_pages() {
    // SAFETY: the function only writes an entry of a table of options, which no other thread is reading yet.
    unsafe { ffi::mi_option_set_default(MINIMAL_PURGE_SIZE_OPTION, (HUGE_PAGE_BYTES >> 10) as std::ffi::c_long) };
}

/// Returns freed memory to the kernel after `SHORT_PURGE_DELAY`, and uses no huge pages, each of which is resident as a whole.
///
/// That saves about a fifth of a small process's memory, for more page faults and address translations. Call this before any
/// thread starts.
pub fn minimize_resident_memory() {
    retain_freed_memory(Some(SHORT_PURGE_DELAY));
    // A kernel without huge pages fails, and has the intended effect.
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(true);
}

/// Makes the calling thread's empty pages available to the other threads, and then to the kernel.
///
/// A thread otherwise keeps a page of up to 4 MiB for each size that it has used, even while it is idle.
pub fn release_empty_pages() {
    // SAFETY: the function has no preconditions.
    unsafe { ffi::mi_collect(false) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn align_new_zeroed_and_resized_blocks() {
        let sizes = || (1..600).chain([4096, 10_000, 100_000]);
        for (size, alignment) in sizes().flat_map(|size| [1, 8, 16, 32, 128, 4096].map(|it| (size, it))) {
            let create_layout = |size| Layout::from_size_align(size, alignment).unwrap();
            // SAFETY: no size is 0, and each block is resized or freed once, with its current layout.
            unsafe {
                let blocks = [Allocator.alloc(create_layout(size)), Allocator.alloc_zeroed(create_layout(size))];
                assert!(std::slice::from_raw_parts(blocks[1], size).iter().all(|&byte| byte == 0));
                for (block, new_size) in blocks.into_iter().zip([size.div_ceil(3), 3 * size]) {
                    assert_eq!(block.addr() % alignment, 0, "size {size}");
                    let block = Allocator.realloc(block, create_layout(size), new_size);
                    assert_eq!(block.addr() % alignment, 0, "size {size}, new size {new_size}");
                    Allocator.dealloc(block, create_layout(new_size));
                }
            }
        }
    }

    #[test]
    fn keep_a_full_size_class() {
        for layout in [80, 192, 64 << 10].map(|size| Layout::from_size_align(size, 8).unwrap()) {
            // SAFETY: the size is not 0, and the block is freed once.
            unsafe {
                let block = Allocator.alloc(layout);
                assert_eq!(ffi::mi_usable_size(block.cast()), layout.size());
                Allocator.dealloc(block, layout);
            }
        }
    }

    /// Its neighbors are `mi_option_allow_thp` and `mi_option_arena_max_object_size`, of 2 GiB.
    #[test]
    fn find_the_default_minimal_purge_size_at_the_option_index() {
        // SAFETY: the function only reads an option.
        let values = [-1, 0, 1].map(|offset| unsafe { ffi::mi_option_get(MINIMAL_PURGE_SIZE_OPTION + offset) });
        assert_eq!(values, [1, 0, 2 << 20]);
    }

    #[test]
    fn find_the_default_purge_delay_at_the_option_index() {
        // SAFETY: the function only reads an option.
        assert_eq!(unsafe { ffi::mi_option_get(PURGE_DELAY_OPTION) }, 1000);
    }
}
