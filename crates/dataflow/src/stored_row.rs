//! Immutable, reference-counted rows. Arrangements, history and operator state all share one copy of each row.
//!
//! A row is one allocation behind an 8-byte handle:
//!
//! | Bytes | Content |
//! | --- | --- |
//! | 4 | The reference count, and whether the row is narrow (see `arrangement::narrow_rows`). |
//! | 1 | The length of the key and the format: short, long, general or wide. |
//! | 1 | `n`, the number of indexed columns: the leading ones that end within the first 255 bytes. |
//! | `n` + 1 | The offsets of their boundaries, so that reading one costs O(1). |
//! | 0, 4 or 8 | The length of the values, unless the row is short. In a general or wide row also that of the key. |
//! | | The primary key, unless it is a prefix of the values. It precedes them, since every update reads it. |
//! | | The encoded values. |
//! | 4 + 4 `m` | Only in a wide row: `m`, and the offsets in the values of every eighth column from the first. |
//!
//! A short row has only indexed columns. A long row has further ones, and a short key that is a prefix of its values.
//! A wide row has so many columns that searching each from the start would make reading all of them slow.

use std::cell::Cell;
use std::mem::ManuallyDrop;
use std::ops::Range;
use std::ptr::NonNull;
use std::slice;

use livejoin_data::{EncodedValue, Row};
use smallvec::SmallVec;

use crate::bytes::are_bytes_equal;
use crate::collections::prefetch_address;
use crate::row_allocator::{allocate_block, free_block};

/// The lowest bit of the first word. The others are the reference count.
const NARROW_FLAG: u32 = 1;
const ONE_REFERENCE: u32 = 2;

const FORMAT_OFFSET: usize = 4;
const INDEXED_COUNT_OFFSET: usize = 5;
const BOUNDARIES_OFFSET: usize = 6;

/// Below this, the format byte is the key length of a short row.
const LONG_FORMAT_FIRST: u8 = 128;
/// Below this, it is `LONG_FORMAT_FIRST` plus the length of a key that is a prefix of the values.
const WIDE_FORMAT: u8 = u8::MAX - 1;
const GENERAL_FORMAT: u8 = u8::MAX;
/// Exclusive.
const SHORT_KEY_BYTES_MAX: usize = (WIDE_FORMAT - LONG_FORMAT_FIRST) as usize;
const LENGTH_BYTES: usize = size_of::<u32>();

const BOUNDARY_MAX: usize = u8::MAX as usize;
const INDEXED_COUNT_MAX: usize = 31;

const WIDE_COLUMN_COUNT_MIN: usize = 48;
const COLUMNS_PER_OFFSET: usize = 8;

const PREFETCHED_BYTES: usize = 32;

/// A temporary row of up to this size is on the stack.
const TEMPORARY_WORD_COUNT: usize = 128;

pub(crate) struct StoredRow(NonNull<u8>);

/// The byte ranges of a row's key and values. The allocation ends with the values, unless the row is wide.
struct Extents {
    key: Range<usize>,
    values: Range<usize>,
}

impl StoredRow {
    /// Copies `values`, which is an encoded row, and `key`, which is empty for a computed row.
    pub fn new(values: &[u8], key: &[u8]) -> Self {
        Self::write_row(values, key, allocate_block)
    }

    /// As `new`, for the leading values up to the last of `columns`, which has one bit per column. It takes one pass, but
    /// fails unless the row is short, `key` is a prefix of it, and its other columns are NULL.
    #[inline]
    pub fn try_new_short(values: &[u8], key: &[u8], columns: u64) -> Option<Self> {
        let column_count = (u64::BITS - columns.leading_zeros()) as usize;
        let mut header = [0; BOUNDARIES_OFFSET + INDEXED_COUNT_MAX + 1];
        let (values_start, mut encoded_values) =
            (BOUNDARIES_OFFSET + column_count + 1, Row::new(values).iter_encoded());
        let (mut end, mut unselected_bits) = (values_start, !columns);
        for boundary in header.get_mut(BOUNDARIES_OFFSET + 1..values_start)? {
            let value = encoded_values.next()?.as_bytes();
            if unselected_bits & 1 == 1 && value[0] != EncodedValue::NULL.as_bytes()[0] {
                return None;
            }
            end += value.len();
            *boundary = end as u8;
            unselected_bits >>= 1;
        }
        let values = &values[..end - values_start];
        if end > BOUNDARY_MAX || key.len() >= SHORT_KEY_BYTES_MAX || !are_bytes_equal(values.get(..key.len())?, key) {
            return None;
        }
        header[..FORMAT_OFFSET].copy_from_slice(&ONE_REFERENCE.to_ne_bytes());
        header[FORMAT_OFFSET] = key.len() as u8;
        header[INDEXED_COUNT_OFFSET] = column_count as u8;
        header[BOUNDARIES_OFFSET] = values_start as u8;
        let block = allocate_block(end);
        // SAFETY: the block has `end` bytes, and `header` has at least `values_start`.
        unsafe {
            block.copy_from_nonoverlapping(NonNull::from(&header).cast(), values_start);
            block.add(values_start).copy_from_nonoverlapping(NonNull::from(values).cast(), values.len());
        }
        Some(Self(block))
    }

    /// Passes a row to `visit`, which must drop its clones. A thread that only does this needs no pages of rows.
    pub fn visit_temporary<T>(values: &[u8], key: &[u8], visit: impl FnOnce(&Self) -> T) -> T {
        let mut words = SmallVec::<[u64; TEMPORARY_WORD_COUNT]>::new();
        let row = ManuallyDrop::new(Self::write_row(values, key, |size| {
            words.reserve(size.div_ceil(size_of::<u64>()));
            NonNull::new(words.as_mut_ptr().cast()).expect("a vector has an address")
        }));
        let result = visit(&row);
        assert_eq!(row.get_reference_count().get(), ONE_REFERENCE, "a clone outlives a temporary row");
        result
    }

    /// `allocate` returns an aligned block of the given size.
    #[inline]
    fn write_row(values: &[u8], key: &[u8], allocate: impl FnOnce(usize) -> NonNull<u8>) -> Self {
        let (mut boundaries, mut indexed_count, mut end) = ([0u8; INDEXED_COUNT_MAX + 1], 0, 0);
        for value in Row::new(values).iter_encoded() {
            end += value.as_bytes().len();
            if end > BOUNDARY_MAX || indexed_count == INDEXED_COUNT_MAX {
                break;
            }
            indexed_count += 1;
            boundaries[indexed_count] = end as u8;
        }
        let has_unindexed_columns = usize::from(boundaries[indexed_count]) < values.len();
        let is_wide = has_unindexed_columns && Row::new(values).iter_encoded().nth(WIDE_COLUMN_COUNT_MIN - 1).is_some();
        let offset_table = if is_wide { encode_offset_table(Row::new(values)) } else { Vec::new() };
        let has_short_key = !is_wide && key.len() < SHORT_KEY_BYTES_MAX;
        let is_key_shared = has_short_key && values.get(..key.len()).is_some_and(|it| are_bytes_equal(it, key));
        let mut values_start = BOUNDARIES_OFFSET + indexed_count + 1 + if is_key_shared { 0 } else { key.len() };
        let is_indexed = usize::from(boundaries[indexed_count]) == values.len() && values_start + end <= BOUNDARY_MAX;
        let (format, length_count) = match (is_indexed && has_short_key, is_key_shared) {
            (true, _) => (key.len() as u8, 0),
            (false, true) => (LONG_FORMAT_FIRST + key.len() as u8, 1),
            (false, false) => (if is_wide { WIDE_FORMAT } else { GENERAL_FORMAT }, 2),
        };
        values_start += length_count * LENGTH_BYTES;
        while indexed_count > 0 && values_start + usize::from(boundaries[indexed_count]) > BOUNDARY_MAX {
            (indexed_count, values_start) = (indexed_count - 1, values_start - 1);
        }

        let block = allocate(values_start + values.len() + offset_table.len());
        let mut offset = 0;
        let mut append_bytes = |bytes: &[u8]| {
            // SAFETY: the calls below append exactly the bytes that `values_start` counts, `values` and `offset_table`.
            unsafe { block.add(offset).copy_from_nonoverlapping(NonNull::from(bytes).cast(), bytes.len()) };
            offset += bytes.len();
        };
        boundaries.iter_mut().for_each(|boundary| *boundary = boundary.wrapping_add(values_start as u8));
        append_bytes(&ONE_REFERENCE.to_ne_bytes());
        append_bytes(&[format, indexed_count as u8]);
        append_bytes(&boundaries[..=indexed_count]);
        for bytes in &[values, key][..length_count] {
            append_bytes(&u32::try_from(bytes.len()).expect("a row is below 4 GiB").to_ne_bytes());
        }
        if !is_key_shared {
            append_bytes(key);
        }
        append_bytes(values);
        if is_wide {
            append_bytes(&offset_table);
        }
        Self(block)
    }

    /// Marks a new row that lacks some of the columns which plans read.
    #[inline]
    pub fn into_narrow(self) -> Self {
        self.get_reference_count().set(ONE_REFERENCE | NARROW_FLAG);
        self
    }

    #[inline]
    pub fn is_narrow(&self) -> bool {
        self.get_reference_count().get() & NARROW_FLAG != 0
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

    /// Returns a bit for each column that may differ in `other`. The columns that either row does not index count together.
    #[inline]
    pub fn compare_columns(&self, other: &Self) -> u64 {
        let (mut bits, mut column, mut compared_bytes) = (0, 0, [0; 2]);
        while let [Some(left), Some(right)] = [self, other].map(|row| row.get_indexed_columns(column..column + 1)) {
            bits |= u64::from(!are_bytes_equal(left, right)) << column;
            compared_bytes = [compared_bytes[0] + left.len(), compared_bytes[1] + right.len()];
            column += 1;
        }
        let [left, right] = [self, other].map(|row| row.get_values().as_bytes());
        if are_bytes_equal(&left[compared_bytes[0]..], &right[compared_bytes[1]..]) {
            bits
        } else {
            bits | u64::MAX << column
        }
    }

    #[inline]
    pub fn get_allocated_bytes(&self) -> usize {
        let offsets = self.get_column_offsets();
        self.get_extents().values.end + offsets.map_or(0, |offsets| LENGTH_BYTES + size_of_val(offsets))
    }

    /// Starts loading the header, the key and the first values, which often span two cache lines.
    #[inline]
    pub fn prefetch(&self) {
        prefetch_address(self.0.as_ptr());
        prefetch_address(self.0.as_ptr().wrapping_add(PREFETCHED_BYTES - 1));
    }

    /// Starts loading the first two cache lines, which hold all values of a short row.
    #[inline]
    pub fn prefetch_values(&self) {
        [0, 64].into_iter().for_each(|offset| prefetch_address(self.0.as_ptr().wrapping_add(offset)));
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
        let (first_column, values) = self.find_search_start(columns.start as usize);
        values.split_at(columns.start as usize - first_column).1.split_at(columns.len()).0
    }

    /// Returns the last column up to `column` whose offset is known, and the values from there on.
    #[inline]
    fn find_search_start(&self, column: usize) -> (usize, Row<'_>) {
        let Some(offsets) = self.get_column_offsets() else { return (0, self.get_values()) };
        let index = (column / COLUMNS_PER_OFFSET).min(offsets.len() - 1);
        let offset = u32::from_ne_bytes(offsets[index]) as usize;
        (index * COLUMNS_PER_OFFSET, Row::new(&self.get_values().as_bytes()[offset..]))
    }

    /// Returns `None` unless the row is wide.
    #[inline]
    fn get_column_offsets(&self) -> Option<&[[u8; LENGTH_BYTES]]> {
        (self.get_format() == WIDE_FORMAT).then(|| {
            let values_end = self.get_extents().values.end;
            // SAFETY: the values of a wide row are followed by a count, and by that many offsets.
            unsafe {
                let count = self.0.add(values_end).cast::<u32>().read_unaligned() as usize;
                let start = values_end + LENGTH_BYTES;
                self.get_bytes(start..start + count * LENGTH_BYTES).as_chunks().0
            }
        })
    }

    #[inline]
    fn get_format(&self) -> u8 {
        // SAFETY: every row has this byte.
        unsafe { self.0.add(FORMAT_OFFSET).read() }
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
        let format = self.get_format();
        if format < LONG_FORMAT_FIRST {
            let values = boundaries[0].into()..boundaries[boundaries.len() - 1].into();
            return Extents { key: lengths_start..lengths_start + usize::from(format), values };
        }
        // SAFETY: the calls below read only the lengths that their format has.
        let read_length = |offset: usize| unsafe { self.0.add(offset).cast::<u32>().read_unaligned() as usize };
        let (values_length, offset) = (read_length(lengths_start), lengths_start + LENGTH_BYTES);
        if format < WIDE_FORMAT {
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

/// Returns the bytes that follow the values of a wide row.
#[cold]
fn encode_offset_table(values: Row<'_>) -> Vec<u8> {
    let mut offsets = Vec::new();
    let mut remaining = values;
    while !remaining.as_bytes().is_empty() {
        offsets.push((values.as_bytes().len() - remaining.as_bytes().len()) as u32);
        remaining = remaining.split_at(COLUMNS_PER_OFFSET).1;
    }
    [offsets.len() as u32].into_iter().chain(offsets).flat_map(u32::to_ne_bytes).collect()
}

impl Clone for StoredRow {
    #[inline]
    fn clone(&self) -> Self {
        let count = self.get_reference_count();
        count.set(count.get().checked_add(ONE_REFERENCE).expect("a row has fewer than 2^31 references"));
        Self(self.0)
    }
}

impl Drop for StoredRow {
    #[inline]
    fn drop(&mut self) {
        let count = self.get_reference_count();
        count.set(count.get() - ONE_REFERENCE);
        if count.get() < ONE_REFERENCE {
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
    fn skip_few_values_to_read_any_column_of_a_wide_row() {
        let values = encode_row((0..1500).map(Datum::Integer));
        let row = StoredRow::new(&values, &[]);
        for column in 0..1500 {
            assert!(column - row.find_search_start(column).0 < COLUMNS_PER_OFFSET, "column {column}");
            assert_eq!(row.get_column(column as u32).decode().as_integer(), Some(column as i64));
        }
        assert!(row.get_column(2000).is_null());
    }

    #[test]
    fn build_the_same_short_row_in_one_pass() {
        let (rng, text, mut short_count) = (&mut StdRng::seed_from_u64(1), [b'x'; 200], 0);
        for _ in 0..20_000 {
            let (column_count, length_max) = *[(4, 200), (8, 40), (40, 3)].choose(rng).unwrap();
            let lengths = Vec::from_iter((0..column_count).map(|_| rng.random_range(0..length_max)));
            let values =
                encode_row(lengths.iter().map(|&it| if it % 3 == 0 { Datum::Null } else { Datum::Text(&text[..it]) }));
            let selected_count = rng.random_range(0..column_count + 2);
            let is_selected =
                |column: &usize| lengths.get(*column).is_none_or(|it| it % 3 != 0) || *column + 1 == selected_count;
            let columns = (0..selected_count).filter(is_selected).map(|column| 1 << column).sum();
            let key = Row::new(&values).split_at(rng.random_range(0..3)).0.as_bytes();
            let Some(row) = StoredRow::try_new_short(&values, key, columns) else { continue };
            let expected = StoredRow::new(Row::new(&values).split_at(selected_count).0.as_bytes(), key);
            assert_eq!((row.get_key(), row.get_values()), (key, expected.get_values()));
            assert_eq!(row.get_boundaries(), expected.get_boundaries());
            short_count += 1;
        }
        assert!(short_count > 5000, "{short_count}");
        assert!(StoredRow::try_new_short(&encode_row([1, 2, 3].map(Datum::Integer)), &[], 0b101).is_none());
    }

    #[test]
    fn read_the_key_and_every_column_of_short_and_long_rows() {
        let (rng, text) = (&mut StdRng::seed_from_u64(1), [b'x'; 300]);
        for _ in 0..20_000 {
            let (column_count, length_max) = *[(3, 300), (8, 60), (40, 12), (40, 1), (100, 3)].choose(rng).unwrap();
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
