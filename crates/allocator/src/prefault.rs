//! Takes the page faults of a growing heap on another thread.
//!
//! The first write to a huge page clears 2 MiB, and in a virtual machine the host may have to map it too: up to 12 ms, for
//! which an event loop stalls (journal/peak-tail.md). mimalloc fills its arenas in ascending order, so the first block that is
//! seen in a huge page predicts a fault in the next one.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::{self, Thread};

use crate::HUGE_PAGE_BYTES;

/// A larger block has a page of several MiB, which is often never filled.
const BLOCK_BYTES_MAX: usize = 64 << 10;

/// A direct-mapped set of the numbers of the huge pages that were requested. A collision only repeats a request.
static REQUESTED_PAGES: [AtomicUsize; 4096] = [const { AtomicUsize::new(0) }; 4096];

/// The numbers of the huge pages to populate, or 0. A request that finds no free entry is repeated for a later block.
static PENDING_PAGES: [AtomicUsize; 8] = [const { AtomicUsize::new(0) }; 8];

static PREFAULT_THREAD: OnceLock<Thread> = OnceLock::new();

/// Starts the thread. It sleeps while the heap does not grow.
pub fn start_prefault_thread() -> std::io::Result<()> {
    let handle = thread::Builder::new().name("prefault".to_owned()).spawn(|| {
        loop {
            thread::park();
            let page_numbers = PENDING_PAGES.iter().map(|entry| entry.swap(0, Ordering::Relaxed));
            page_numbers.filter(|&page_number| page_number > 0).for_each(populate_page);
        }
    })?;
    PREFAULT_THREAD.get_or_init(|| handle.thread().clone());
    Ok(())
}

/// Requests the huge page after that of a new block. The allocator calls it, so it must not allocate.
pub(crate) fn request_next_page(block_address: usize, block_bytes: usize) {
    let Some(thread) = PREFAULT_THREAD.get().filter(|_| block_bytes <= BLOCK_BYTES_MAX) else { return };
    let page_number = block_address / HUGE_PAGE_BYTES + 1;
    let requested_page = &REQUESTED_PAGES[page_number % REQUESTED_PAGES.len()];
    let try_request =
        |entry: &AtomicUsize| entry.compare_exchange(0, page_number, Ordering::Relaxed, Ordering::Relaxed).is_ok();
    if requested_page.load(Ordering::Relaxed) != page_number && PENDING_PAGES.iter().any(try_request) {
        requested_page.store(page_number, Ordering::Relaxed);
        thread.unpark();
    }
}

/// A failure, such as beyond the end of an arena, only leaves the fault to the first write.
fn populate_page(page_number: usize) {
    let address = std::ptr::without_provenance_mut(page_number * HUGE_PAGE_BYTES);
    // SAFETY: this advice changes no content and no mapping, and the kernel validates the range.
    _ = unsafe { rustix::mm::madvise(address, HUGE_PAGE_BYTES, rustix::mm::Advice::LinuxPopulateWrite) };
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;
    use std::time::{Duration, Instant};

    use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous};

    use super::*;

    fn is_resident(address: usize) -> bool {
        let mut entry = [0; 8];
        let offset = address / rustix::param::page_size() * entry.len();
        std::fs::File::open("/proc/self/pagemap").unwrap().read_exact_at(&mut entry, offset as u64).unwrap();
        u64::from_ne_bytes(entry) >> 63 == 1
    }

    #[test]
    fn populate_only_the_huge_page_after_a_small_block() {
        start_prefault_thread().unwrap();
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel chooses the address.
        let mapping =
            unsafe { mmap_anonymous(std::ptr::null_mut(), 7 * HUGE_PAGE_BYTES, protection, MapFlags::PRIVATE) };
        // The first page may follow an arena of another test.
        let start = mapping.unwrap().addr().next_multiple_of(HUGE_PAGE_BYTES) + HUGE_PAGE_BYTES;
        let get_page_address = |index: usize| start + index * HUGE_PAGE_BYTES;
        request_next_page(get_page_address(0), BLOCK_BYTES_MAX + 1);
        let deadline = Instant::now() + Duration::from_secs(30);
        while !is_resident(get_page_address(4) - 1) {
            assert!(Instant::now() < deadline, "page 3 was not populated");
            request_next_page(get_page_address(2) + 100, 100);
            thread::yield_now();
        }
        assert_eq!(
            [0, 1, 2, 3, 4].map(|index| is_resident(get_page_address(index))),
            [false, false, false, true, false]
        );
    }
}
