//! The memory of stored rows: a bounded per-thread cache of freed blocks in front of the global allocator.
//!
//! Updates free rows all over the heap. The allocator files each block under its page and later returns blocks page by
//! page, which costs a cache miss at both ends. This cache returns the most recently freed block instead.

use std::alloc::{self, Layout};
use std::cell::Cell;
use std::ptr::NonNull;

use crate::collections::prefetch_address;

/// Sizes are rounded up to a multiple of this, as the allocator does anyway.
const SIZE_STEP_BYTES: usize = 16;
const SIZE_CLASS_COUNT: usize = 32;

/// Further freed blocks return to the allocator, so a thread retains at most 4 MiB.
const CACHED_BYTES_PER_CLASS_MAX: usize = 128 << 10;

/// The first bytes of a cached block.
type Link = Option<NonNull<u8>>;

struct FreeList {
    head: Cell<Link>,
    cached_bytes: Cell<usize>,
}

/// By size class.
struct BlockCache([FreeList; SIZE_CLASS_COUNT]);

thread_local! {
    static CACHE: BlockCache = const {
        BlockCache([const { FreeList { head: Cell::new(None), cached_bytes: Cell::new(0) } }; SIZE_CLASS_COUNT])
    };
}

/// Returns an uninitialized block of at least `size` bytes, aligned for a pointer.
#[inline]
pub(crate) fn allocate_block(size: usize) -> NonNull<u8> {
    let class = get_size_class(size);
    CACHE.try_with(|cache| cache.pop_block(class)).ok().flatten().unwrap_or_else(|| {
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
    // SAFETY: the caller passes ownership of a block of this class.
    unsafe {
        if CACHE.try_with(|cache| cache.push_block(class, block)) != Ok(true) {
            alloc::dealloc(block.as_ptr(), get_layout(class));
        }
    }
}

#[inline]
fn get_size_class(size: usize) -> usize {
    size.saturating_sub(1) / SIZE_STEP_BYTES
}

#[inline]
fn get_class_bytes(class: usize) -> usize {
    (class + 1) * SIZE_STEP_BYTES
}

#[inline]
fn get_layout(class: usize) -> Layout {
    Layout::from_size_align(get_class_bytes(class), align_of::<Link>()).expect("a row fits the address space")
}

impl BlockCache {
    #[inline]
    fn pop_block(&self, class: usize) -> Link {
        let list = self.0.get(class)?;
        let block = list.head.get()?;
        // SAFETY: the list owns the block, and `push_block` wrote its link.
        let next = unsafe { block.cast::<Link>().read() };
        next.into_iter().for_each(|next| prefetch_address(next.as_ptr()));
        list.head.set(next);
        list.cached_bytes.update(|bytes| bytes - get_class_bytes(class));
        Some(block)
    }

    /// Returns false if the cache has no room for the block.
    ///
    /// # Safety
    ///
    /// The caller must own `block`, which must have the layout of `class`.
    #[inline]
    unsafe fn push_block(&self, class: usize, block: NonNull<u8>) -> bool {
        let Some(list) = self.0.get(class).filter(|list| list.cached_bytes.get() < CACHED_BYTES_PER_CLASS_MAX) else {
            return false;
        };
        // SAFETY: every layout has the size and alignment of a link.
        unsafe { block.cast::<Link>().write(list.head.replace(Some(block))) };
        list.cached_bytes.update(|bytes| bytes + get_class_bytes(class));
        true
    }
}

impl Drop for BlockCache {
    fn drop(&mut self) {
        for class in 0..SIZE_CLASS_COUNT {
            while let Some(block) = self.pop_block(class) {
                // SAFETY: the list owned the block, which has the layout of its class.
                unsafe { alloc::dealloc(block.as_ptr(), get_layout(class)) };
            }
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
        assert_eq!(CACHE.with(|cache| cache.0[get_size_class(size)].cached_bytes.get()), CACHED_BYTES_PER_CLASS_MAX);
        let block = allocate_block(size - SIZE_STEP_BYTES + 1);
        assert_eq!(block, blocks[cached_count - 1]);
        // SAFETY: the block was just allocated with this size.
        unsafe { free_block(block, size - SIZE_STEP_BYTES + 1) };
    }
}
