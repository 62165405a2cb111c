//! Software prefetching. A dependent cache miss costs 100 to 300 ns, and one of many independent ones about 13 ns.

use prefetch_index::prefetch_index;

const CACHE_LINE_BYTES: usize = 64;

/// The hardware prefetcher continues a longer sequential read.
const PREFETCH_BYTES_MAX: usize = 1024;

/// Starts to load the first kilobyte of `values` into the cache, without waiting for it.
#[inline]
pub fn prefetch_memory<T>(values: &[T]) {
    let Some(last_offset) = size_of_val(values).min(PREFETCH_BYTES_MAX).checked_sub(1) else { return };
    // SAFETY: the slice is empty, so no padding byte is exposed, and its pointer is that of a live slice.
    let start: &[u8] = unsafe { std::slice::from_raw_parts(values.as_ptr().cast(), 0) };
    let mut offset = 0;
    while offset < last_offset {
        prefetch_index(start, offset);
        offset += CACHE_LINE_BYTES;
    }
    prefetch_index(start, last_offset);
}
