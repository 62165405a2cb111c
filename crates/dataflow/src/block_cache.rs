//! The memory of stored rows: a bounded per-thread cache of freed blocks in front of the global allocator.
//!
//! Updates free rows all over the heap. The allocator files each block under its page and later returns blocks page by
//! page, which costs a cache miss at both ends. This cache returns the most recently freed block instead.

use std::alloc::{self, Layout};
use std::cell::RefCell;
use std::ptr::NonNull;

use crate::collections::prefetch_address;

/// Sizes are rounded up to a multiple of this, as the allocator does anyway.
const SIZE_STEP_BYTES: usize = 16;
const SIZE_CLASS_COUNT: usize = 32;

/// Further freed blocks return to the allocator, so a thread retains at most 4 MiB.
const CACHED_BYTES_PER_CLASS_MAX: usize = 128 << 10;

/// An allocation prefetches the block that its class returns this many allocations later.
const PREFETCH_DISTANCE: usize = 4;

/// A stack of owned blocks per size class.
struct BlockCache([Vec<NonNull<u8>>; SIZE_CLASS_COUNT]);

thread_local! {
    static CACHE: RefCell<BlockCache> = const { RefCell::new(BlockCache([const { Vec::new() }; SIZE_CLASS_COUNT])) };
}

/// Returns an uninitialized block of at least `size` bytes, aligned for `u32`.
#[inline]
pub(crate) fn allocate_block(size: usize) -> NonNull<u8> {
    let class = get_size_class(size);
    CACHE.try_with(|cache| cache.borrow_mut().pop_block(class)).ok().flatten().unwrap_or_else(|| {
        // SAFETY: the layout of a class is not empty.
        NonNull::new(unsafe { alloc::alloc(get_layout(class)) })
            .unwrap_or_else(|| alloc::handle_alloc_error(get_layout(class)))
    })
}

/// # Safety
///
/// `block` must come from `allocate_block(size)`, and must not be used again.
#[inline]
pub(crate) unsafe fn free_block(block: NonNull<u8>, size: usize) {
    let class = get_size_class(size);
    if CACHE.try_with(|cache| cache.borrow_mut().push_block(class, block)) != Ok(true) {
        // SAFETY: the caller passes ownership of a block of this class.
        unsafe { alloc::dealloc(block.as_ptr(), get_layout(class)) };
    }
}

#[inline]
fn get_size_class(size: usize) -> usize {
    size.saturating_sub(1) / SIZE_STEP_BYTES
}

#[inline]
fn get_layout(class: usize) -> Layout {
    Layout::from_size_align((class + 1) * SIZE_STEP_BYTES, align_of::<u32>()).expect("a row fits the address space")
}

impl BlockCache {
    #[inline]
    fn pop_block(&mut self, class: usize) -> Option<NonNull<u8>> {
        let blocks = self.0.get_mut(class)?;
        blocks.iter().nth_back(PREFETCH_DISTANCE).into_iter().for_each(|block| prefetch_address(block.as_ptr()));
        blocks.pop()
    }

    /// Returns false if the cache has no room for the block.
    #[inline]
    fn push_block(&mut self, class: usize, block: NonNull<u8>) -> bool {
        let blocks = self.0.get_mut(class);
        let blocks = blocks.filter(|blocks| blocks.len() * get_layout(class).size() < CACHED_BYTES_PER_CLASS_MAX);
        blocks.map(|blocks| blocks.push(block)).is_some()
    }
}

impl Drop for BlockCache {
    fn drop(&mut self) {
        for (class, blocks) in self.0.iter().enumerate() {
            // SAFETY: the cache owns its blocks, which have the layout of their class.
            blocks.iter().for_each(|block| unsafe { alloc::dealloc(block.as_ptr(), get_layout(class)) });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reuse_the_last_cached_block_and_bound_the_cache() {
        let (size, cached_count) = (64, CACHED_BYTES_PER_CLASS_MAX / 64);
        let blocks: Vec<_> = (0..2 * cached_count).map(|_| allocate_block(size)).collect();
        // SAFETY: each block is freed once, with its size.
        blocks.iter().for_each(|&block| unsafe { free_block(block, size) });
        assert_eq!(CACHE.with_borrow(|cache| cache.0[get_size_class(size)].len()), cached_count);
        let block = allocate_block(size - SIZE_STEP_BYTES + 1);
        assert_eq!(block, blocks[cached_count - 1]);
        // SAFETY: the block was just allocated with this size.
        unsafe { free_block(block, size - SIZE_STEP_BYTES + 1) };
    }
}
