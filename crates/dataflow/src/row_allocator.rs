//! A per-thread allocator for the blocks that hold stored rows.
//!
//! Rows are most of an engine's memory, and the global allocator rounds each one up by as much as a quarter. It also
//! reuses freed blocks page by page, which costs a cache miss per update. This allocator has a size class for every 8
//! bytes, and reuses the most recently freed block first. An empty page returns to the global allocator.

use std::alloc::{self, Layout};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ptr::NonNull;

use crate::collections::prefetch_address;

const SIZE_STEP_BYTES: usize = 8;

/// Larger blocks come from the global allocator.
const BLOCK_BYTES_MAX: usize = 512;

/// Nine of them fill one of mimalloc's 512 KiB pages beside its header.
const PAGE_BYTES: usize = 56 << 10;

/// Further freed blocks of a size class return to their pages.
const CACHED_BYTES_MAX: usize = 2 * PAGE_BYTES;

/// An allocation prefetches the block that its class returns this many allocations later.
const PREFETCH_DISTANCE: usize = 4;

type Address = NonNull<u8>;

/// Invariant: each block of a page is either in use, cached, or among the free blocks of its page.
struct SizeClass {
    block_bytes: usize,
    cached_blocks: Vec<Address>,
    pages: BTreeSet<Address>,
    /// By page. Only pages that have both free blocks and others.
    free_blocks: BTreeMap<Address, Vec<Address>>,
}

thread_local! {
    static SIZE_CLASSES: RefCell<[SizeClass; BLOCK_BYTES_MAX / SIZE_STEP_BYTES]> =
        RefCell::new(std::array::from_fn(|index| SizeClass::new((index + 1) * SIZE_STEP_BYTES)));
}

/// Returns an uninitialized block of `size` bytes, aligned to 8 bytes. `size` must not be 0.
#[inline]
pub(crate) fn allocate_block(size: usize) -> Address {
    if size > BLOCK_BYTES_MAX {
        return allocate_globally(size);
    }
    SIZE_CLASSES.with_borrow_mut(|classes| classes[(size - 1) / SIZE_STEP_BYTES].allocate_block())
}

/// # Safety
///
/// `block` must come from `allocate_block(size)` on this thread, and must not be used again.
#[inline]
pub(crate) unsafe fn free_block(block: Address, size: usize) {
    if size > BLOCK_BYTES_MAX {
        // SAFETY: `allocate_block` allocated the block with this layout.
        return unsafe { alloc::dealloc(block.as_ptr(), get_layout(size)) };
    }
    // A row that outlives the allocator of an exiting thread leaks its page.
    _ = SIZE_CLASSES.try_with(|classes| classes.borrow_mut()[(size - 1) / SIZE_STEP_BYTES].free_block(block));
}

fn get_layout(size: usize) -> Layout {
    Layout::from_size_align(size, SIZE_STEP_BYTES).expect("a row fits the address space")
}

fn allocate_globally(size: usize) -> Address {
    // SAFETY: both callers pass a size above 0.
    NonNull::new(unsafe { alloc::alloc(get_layout(size)) })
        .unwrap_or_else(|| alloc::handle_alloc_error(get_layout(size)))
}

impl SizeClass {
    fn new(block_bytes: usize) -> Self {
        Self { block_bytes, cached_blocks: Vec::new(), pages: BTreeSet::new(), free_blocks: BTreeMap::new() }
    }

    #[inline]
    fn allocate_block(&mut self) -> Address {
        if self.cached_blocks.is_empty() {
            self.refill_cache();
        }
        self.cached_blocks.iter().nth_back(PREFETCH_DISTANCE).into_iter().for_each(|it| prefetch_address(it.as_ptr()));
        self.cached_blocks.pop().expect("the cache was refilled")
    }

    #[inline]
    fn free_block(&mut self, block: Address) {
        if self.cached_blocks.len() * self.block_bytes < CACHED_BYTES_MAX {
            self.cached_blocks.push(block);
        } else {
            self.return_to_page(block);
        }
    }

    /// Prefers the page with the lowest address, so that the others can become empty.
    #[cold]
    fn refill_cache(&mut self) {
        if let Some((_, blocks)) = self.free_blocks.pop_first() {
            return self.cached_blocks.extend(blocks);
        }
        let page = allocate_globally(PAGE_BYTES);
        self.pages.insert(page);
        let offsets = (0..PAGE_BYTES / self.block_bytes).rev().map(|index| index * self.block_bytes);
        // SAFETY: each offset is below `PAGE_BYTES`.
        self.cached_blocks.extend(offsets.map(|offset| unsafe { page.add(offset) }));
    }

    #[cold]
    fn return_to_page(&mut self, block: Address) {
        let page = *self.pages.range(..=block).next_back().expect("a block lies in a page of its class");
        let blocks = self.free_blocks.entry(page).or_default();
        blocks.push(block);
        if blocks.len() == PAGE_BYTES / self.block_bytes {
            self.free_blocks.remove(&page);
            self.pages.remove(&page);
            // SAFETY: `refill_cache` allocated the page with this layout, and none of its blocks is in use or cached.
            unsafe { alloc::dealloc(page.as_ptr(), get_layout(PAGE_BYTES)) };
        }
    }
}

impl Drop for SizeClass {
    fn drop(&mut self) {
        std::mem::take(&mut self.cached_blocks).into_iter().for_each(|block| self.return_to_page(block));
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn keep_blocks_disjoint_reuse_them_and_free_empty_pages() {
        let (rng, mut class) = (&mut StdRng::seed_from_u64(1), SizeClass::new(200));
        let (block_count, mut blocks) = (20 * (PAGE_BYTES / 200), Vec::new());
        for _ in 0..10 {
            blocks.resize_with(block_count, || class.allocate_block());
            assert_eq!(class.pages.len(), 20);
            blocks.sort_unstable();
            assert!(blocks.is_sorted_by(|left, right| left.addr().get() + 200 <= right.addr().get()));
            blocks.shuffle(rng);
            blocks.drain(rng.random_range(0..block_count)..).for_each(|block| class.free_block(block));
        }
        blocks.resize_with(block_count, || class.allocate_block());
        blocks.sort_unstable();
        blocks.into_iter().for_each(|block| class.free_block(block));
        assert_eq!(class.pages.len(), CACHED_BYTES_MAX.div_ceil(200).div_ceil(PAGE_BYTES / 200));
    }
}
