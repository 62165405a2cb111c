//! Immutable, reference-counted rows. Arrangements, history and operator state all share one copy of each row.

use std::alloc::{self, Layout};
use std::cell::Cell;
use std::ptr::{self, NonNull};
use std::slice;

use livejoin_data::Row;

use crate::collections::prefetch_address;

const PREFETCHED_BYTES: usize = 32;

/// Precedes the primary key and the encoded values in one allocation. The key is first, since every update reads it.
#[repr(C)]
struct Header {
    reference_count: Cell<u32>,
    values_length: u32,
    key_length: u32,
}

/// An `Rc<[u8]>` with an 8-byte handle and a 12-byte header instead of 16 bytes each.
pub(crate) struct StoredRow(NonNull<Header>);

impl StoredRow {
    /// Copies `values` and `key`, which is empty for a computed row.
    pub fn new(values: &[u8], key: &[u8]) -> Self {
        let get_length = |bytes: &[u8]| u32::try_from(bytes.len()).expect("a row is below 4 GiB");
        let header =
            Header { reference_count: Cell::new(1), values_length: get_length(values), key_length: get_length(key) };
        let layout = header.get_layout();
        // SAFETY: the layout is not empty, is aligned for `Header`, and has room for the header and both slices.
        unsafe {
            let pointer = NonNull::new(alloc::alloc(layout).cast::<Header>());
            let pointer = pointer.unwrap_or_else(|| alloc::handle_alloc_error(layout));
            pointer.write(header);
            let payload = pointer.add(1).cast::<u8>().as_ptr();
            ptr::copy_nonoverlapping(key.as_ptr(), payload, key.len());
            ptr::copy_nonoverlapping(values.as_ptr(), payload.add(key.len()), values.len());
            Self(pointer)
        }
    }

    #[inline]
    fn get_header(&self) -> &Header {
        // SAFETY: this handle keeps the allocation alive, and only the `Cell` is written after construction.
        unsafe { self.0.as_ref() }
    }

    #[inline]
    fn get_payload(&self) -> &[u8] {
        // SAFETY: `new` initialized this many bytes after the header, and they are never written again.
        unsafe { slice::from_raw_parts(self.0.add(1).cast().as_ptr(), self.get_header().get_payload_length()) }
    }

    #[inline]
    pub fn get_values(&self) -> Row<'_> {
        Row::new(&self.get_payload()[self.get_header().key_length as usize..])
    }

    #[inline]
    pub fn get_key(&self) -> &[u8] {
        &self.get_payload()[..self.get_header().key_length as usize]
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.get_header().get_layout().size()
    }

    /// Starts loading the header, the key and the first values, which often span two cache lines.
    #[inline]
    pub fn prefetch(&self) {
        prefetch_address(self.0.as_ptr());
        prefetch_address(self.0.as_ptr().wrapping_byte_add(PREFETCHED_BYTES - 1));
    }

    /// Identifies the allocation while any handle to it exists.
    #[inline]
    pub fn get_address(&self) -> usize {
        self.0.addr().get()
    }

    #[inline(never)]
    fn deallocate(&mut self) {
        let layout = self.get_header().get_layout();
        // SAFETY: only the last handle calls this, with the layout that `new` allocated.
        unsafe { alloc::dealloc(self.0.as_ptr().cast(), layout) }
    }
}

impl Header {
    #[inline]
    fn get_payload_length(&self) -> usize {
        self.values_length as usize + self.key_length as usize
    }

    #[inline]
    fn get_layout(&self) -> Layout {
        Layout::from_size_align(size_of::<Self>() + self.get_payload_length(), align_of::<Self>())
            .expect("a row fits the address space")
    }
}

impl Clone for StoredRow {
    #[inline]
    fn clone(&self) -> Self {
        let count = &self.get_header().reference_count;
        count.set(count.get().checked_add(1).expect("a row has fewer than 2^32 references"));
        Self(self.0)
    }
}

impl Drop for StoredRow {
    #[inline]
    fn drop(&mut self) {
        let count = &self.get_header().reference_count;
        count.set(count.get() - 1);
        if count.get() == 0 {
            self.deallocate();
        }
    }
}
