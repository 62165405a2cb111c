//! The process's memory allocator.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, for which the bindings have no constant.
const PURGE_DELAY_OPTION: libmimalloc_sys::mi_option_t = 15;

/// Keeps freed memory for reuse, unless `MIMALLOC_PURGE_DELAY` is set. The process then stays at its peak size.
///
/// By default freed memory returns to the kernel after 1 s. A process that cycles through large buffers faults it in
/// again on its event loop, and loses its huge pages (journal/write-path.md). Call this before any thread starts.
pub fn retain_freed_memory() {
    // SAFETY: the function only writes an entry of a table of options, which no other thread is reading yet.
    unsafe { libmimalloc_sys::mi_option_set_default(PURGE_DELAY_OPTION, -1) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn find_the_default_purge_delay_at_the_option_index() {
        // SAFETY: the function only reads an option.
        assert_eq!(unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY_OPTION) }, 1000);
    }
}
