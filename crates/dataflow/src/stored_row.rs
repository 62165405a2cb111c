//! Immutable, reference-counted rows. Arrangements, history and operator state all share one copy of each row.
//!
//! A row is one allocation behind an 8-byte handle:
//!
//! | Bytes | Content |
//! | --- | --- |
//! | 4 | The reference count. |
//! | 1 | The length of the key and the format: short, long or general. |
//! | 1 | `n`, the number of indexed columns: the leading ones that end within the first 255 bytes. |
//! | `n` + 1 | The offsets of their boundaries, so that reading one costs O(1). |
//! | 0, 4 or 8 | The length of the values, unless the row is short. In a general row also that of the key. |
//! | | The primary key, unless it is a prefix of the values. It precedes them, since every update reads it. |
//! | | The encoded values. |
//!
//! A short row has only indexed columns. A long row has further ones, and a short key that is a prefix of its values.

use std::cell::Cell;
use std::ops::Range;
use std::ptr::NonNull;
use std::slice;

use livejoin_data::{EncodedValue, Row};

use crate::bytes::are_bytes_equal;
use crate::collections::prefetch_address;
use crate::row_allocator::{allocate_block, free_block};

const FORMAT_OFFSET: usize = 4;
const INDEXED_COUNT_OFFSET: usize = 5;
const BOUNDARIES_OFFSET: usize = 6;

/// Below this, the format byte is the key length of a short row.
const LONG_FORMAT_FIRST: u8 = 128;
/// Below this, it is `LONG_FORMAT_FIRST` plus the length of a key that is a prefix of the values.
const GENERAL_FORMAT: u8 = u8::MAX;
const LENGTH_BYTES: usize = size_of::<u32>();

const BOUNDARY_MAX: usize = u8::MAX as usize;
const INDEXED_COUNT_MAX: usize = 31;

const PREFETCHED_BYTES: usize = 32;

pub(crate) struct StoredRow(NonNull<u8>);

/// The byte ranges of a row's key and values. The allocation ends with the values.
struct Extents {
    key: Range<usize>,
    values: Range<usize>,
}

impl StoredRow {
    /// Copies `values`, which is an encoded row, and `key`, which is empty for a computed row.
    pub fn new(values: &[u8], key: &[u8]) -> Self {
        let (mut boundaries, mut indexed_count, mut end) = ([0; INDEXED_COUNT_MAX + 1], 0, 0);
        for value in Row::new(values).iter_encoded() {
            end += value.as_bytes().len();
            if end > BOUNDARY_MAX || indexed_count == INDEXED_COUNT_MAX {
                break;
            }
            indexed_count += 1;
            boundaries[indexed_count] = end as u8;
        }
        let has_short_key = key.len() < usize::from(GENERAL_FORMAT - LONG_FORMAT_FIRST);
        let is_key_shared = has_short_key && values.get(..key.len()).is_some_and(|it| are_bytes_equal(it, key));
        let mut values_start = BOUNDARIES_OFFSET + indexed_count + 1 + if is_key_shared { 0 } else { key.len() };
        let is_indexed = usize::from(boundaries[indexed_count]) == values.len() && values_start + end <= BOUNDARY_MAX;
        let (format, length_count) = match (is_indexed && has_short_key, is_key_shared) {
            (true, _) => (key.len() as u8, 0),
            (false, true) => (LONG_FORMAT_FIRST + key.len() as u8, 1),
            (false, false) => (GENERAL_FORMAT, 2),
        };
        values_start += length_count * LENGTH_BYTES;
        while indexed_count > 0 && values_start + usize::from(boundaries[indexed_count]) > BOUNDARY_MAX {
            (indexed_count, values_start) = (indexed_count - 1, values_start - 1);
        }

        let block = allocate_block(values_start + values.len());
        let mut offset = 0;
        let mut append_bytes = |bytes: &[u8]| {
            // SAFETY: the calls below append exactly the bytes that `values_start` counts, and then `values`.
            unsafe { block.add(offset).copy_from_nonoverlapping(NonNull::from(bytes).cast(), bytes.len()) };
            offset += bytes.len();
        };
        append_bytes(&1u32.to_ne_bytes());
        append_bytes(&[format, indexed_count as u8]);
        append_bytes(&boundaries.map(|boundary| boundary.wrapping_add(values_start as u8))[..=indexed_count]);
        for bytes in &[values, key][..length_count] {
            append_bytes(&u32::try_from(bytes.len()).expect("a row is below 4 GiB").to_ne_bytes());
        }
        if !is_key_shared {
            append_bytes(key);
        }
        append_bytes(values);
        Self(block)
    }

    #[inline]
    pub fn get_values(&self) -> Row<'_> {
        // SAFETY: the extents lie in the row.
        Row::new(unsafe { self.get_bytes(self.get_extents().values) })
    }

    #[inline]
    pub fn get_key(&self) -> &[u8] {
        // SAFETY: the extents lie in the row.
        unsafe { self.get_bytes(self.get_extents().key) }
    }

    /// Returns the value of `column`, or NULL if the row is shorter.
    #[inline]
    pub fn get_column(&self, column: u32) -> EncodedValue<'_> {
        match self.get_indexed_columns(column as usize..column as usize + 1) {
            Some(bytes) => EncodedValue::new(bytes),
            None => self.find_unindexed_columns(column..column + 1).iter_encoded().next().unwrap_or(EncodedValue::NULL),
        }
    }

    /// Returns those of `columns` that the row has.
    #[inline]
    pub fn get_columns(&self, columns: Range<u32>) -> Row<'_> {
        let bytes = self.get_indexed_columns(columns.start as usize..columns.end as usize);
        bytes.map_or_else(|| self.find_unindexed_columns(columns), Row::new)
    }

    #[inline]
    pub fn get_allocated_bytes(&self) -> usize {
        self.get_extents().values.end
    }

    /// Starts loading the header, the key and the first values, which often span two cache lines.
    #[inline]
    pub fn prefetch(&self) {
        prefetch_address(self.0.as_ptr());
        prefetch_address(self.0.as_ptr().wrapping_add(PREFETCHED_BYTES - 1));
    }

    /// Starts loading the cache lines after those of `prefetch`, which hold the later columns of a typical row.
    #[inline]
    pub fn prefetch_later_columns(&self) {
        [64, 128, 192].into_iter().for_each(|offset| prefetch_address(self.0.as_ptr().wrapping_add(offset)));
    }

    /// Identifies the allocation while any handle to it exists.
    #[inline]
    pub fn get_address(&self) -> usize {
        self.0.addr().get()
    }

    #[inline]
    fn get_indexed_columns(&self, Range { start, end }: Range<usize>) -> Option<&[u8]> {
        let boundaries = self.get_boundaries();
        // SAFETY: the boundaries of indexed columns ascend, and lie in the values.
        (start < end && end < boundaries.len())
            .then(|| unsafe { self.get_bytes(boundaries[start].into()..boundaries[end].into()) })
    }

    #[cold]
    fn find_unindexed_columns(&self, columns: Range<u32>) -> Row<'_> {
        self.get_values().split_at(columns.start as usize).1.split_at(columns.len()).0
    }

    /// The only element is meaningless in a row that is not short and has no indexed columns.
    #[inline]
    fn get_boundaries(&self) -> &[u8] {
        // SAFETY: every row has the count, and one more boundary than that.
        unsafe {
            let indexed_count = usize::from(self.0.add(INDEXED_COUNT_OFFSET).read());
            self.get_bytes(BOUNDARIES_OFFSET..BOUNDARIES_OFFSET + indexed_count + 1)
        }
    }

    #[inline]
    fn get_extents(&self) -> Extents {
        let boundaries = self.get_boundaries();
        let lengths_start = BOUNDARIES_OFFSET + boundaries.len();
        // SAFETY: every row has this byte.
        let format = unsafe { self.0.add(FORMAT_OFFSET).read() };
        if format < LONG_FORMAT_FIRST {
            let values = boundaries[0].into()..boundaries[boundaries.len() - 1].into();
            return Extents { key: lengths_start..lengths_start + usize::from(format), values };
        }
        // SAFETY: the calls below read only the lengths that their format has.
        let read_length = |offset: usize| unsafe { self.0.add(offset).cast::<u32>().read_unaligned() as usize };
        let (values_length, offset) = (read_length(lengths_start), lengths_start + LENGTH_BYTES);
        if format < GENERAL_FORMAT {
            let key = offset..offset + usize::from(format - LONG_FORMAT_FIRST);
            return Extents { key, values: offset..offset + values_length };
        }
        let key = offset + LENGTH_BYTES..offset + LENGTH_BYTES + read_length(offset);
        Extents { values: key.end..key.end + values_length, key }
    }

    /// # Safety
    ///
    /// `range` must lie in the row, after the reference count.
    #[inline]
    unsafe fn get_bytes(&self, range: Range<usize>) -> &[u8] {
        // SAFETY: this handle keeps the allocation alive, and these bytes are never written after `new`.
        unsafe { slice::from_raw_parts(self.0.add(range.start).as_ptr(), range.end - range.start) }
    }

    #[inline]
    fn get_reference_count(&self) -> &Cell<u32> {
        // SAFETY: the block is aligned and starts with the count, and handles are confined to one thread.
        unsafe { self.0.cast().as_ref() }
    }

    #[inline(never)]
    fn deallocate(&mut self) {
        // SAFETY: only the last handle calls this, with the size that `new` allocated.
        unsafe { free_block(self.0, self.get_allocated_bytes()) }
    }
}

impl Clone for StoredRow {
    #[inline]
    fn clone(&self) -> Self {
        let count = self.get_reference_count();
        count.set(count.get().checked_add(1).expect("a row has fewer than 2^32 references"));
        Self(self.0)
    }
}

impl Drop for StoredRow {
    #[inline]
    fn drop(&mut self) {
        let count = self.get_reference_count();
        count.set(count.get() - 1);
        if count.get() == 0 {
            self.deallocate();
        }
    }
}

#[cfg(test)]
mod tests {
    use livejoin_data::{Datum, encode_row};
    use rand::prelude::*;

    use super::*;

    #[test]
    fn read_the_key_and_every_column_of_short_and_long_rows() {
        let (rng, text) = (&mut StdRng::seed_from_u64(1), [b'x'; 300]);
        for _ in 0..20_000 {
            let (column_count, length_max) = *[(3, 300), (8, 60), (40, 12), (40, 1)].choose(rng).unwrap();
            let lengths: Vec<_> =
                (0..rng.random_range(0..column_count)).map(|_| rng.random_range(0..length_max)).collect();
            let values = encode_row(lengths.iter().map(|&length| Datum::Text(&text[..length])));
            let key = match rng.random() {
                true => Row::new(&values).split_at(rng.random_range(0..3)).0.as_bytes(),
                false => &text[..rng.random_range(0..length_max)],
            };
            let (row, expected) = (StoredRow::new(&values, key), Row::new(&values));
            assert_eq!((row.get_key(), row.get_values()), (key, expected));
            for column in 0..lengths.len() + 2 {
                assert_eq!(row.get_column(column as u32), expected.get_encoded(column));
                let expected_pair = expected.split_at(column).1.split_at(2).0;
                assert_eq!(row.get_columns(column as u32..column as u32 + 2), expected_pair);
            }
        }
    }
}
