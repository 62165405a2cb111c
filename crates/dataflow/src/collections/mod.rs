//! Compact containers. Most address their elements by 32-bit slots in arrays that the caller owns.

mod hash_index;
mod interval_index;
mod key_table;
mod lists;
mod sequence;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

pub(crate) use hash_index::{HashIndex, MultiIndex};
pub(crate) use interval_index::{Interval, IntervalIndex};
pub(crate) use key_table::{KeyTable, TableValue};
pub(crate) use lists::{ListLinks, Lists};
pub(crate) use livejoin_data::{prefetch_address, prefetch_value};
pub(crate) use sequence::Sequence;

/// An index into the arrays of one container.
pub(crate) type Slot = u32;

pub(crate) const NO_SLOT: Slot = Slot::MAX;

/// Allocates dense slots, and reuses the most recently freed one first.
#[derive(Clone, Default)]
pub(crate) struct SlotAllocator {
    slot_count: Slot,
    free_slots: Vec<Slot>,
}

impl SlotAllocator {
    #[inline]
    pub fn allocate_slot(&mut self) -> Slot {
        self.free_slots.pop().unwrap_or_else(|| {
            assert!(self.slot_count < NO_SLOT - 1, "a container holds fewer than 2^32 elements");
            self.slot_count += 1;
            self.slot_count - 1
        })
    }

    #[inline]
    pub fn free_slot(&mut self, slot: Slot) {
        self.free_slots.push(slot);
    }

    /// Starts loading what `peek_slot` reads.
    #[inline]
    pub fn prefetch_next(&self) {
        prefetch_element(&self.free_slots, self.free_slots.len().saturating_sub(1) as Slot);
    }

    /// Returns the slot that is allocated next.
    #[inline]
    pub fn peek_slot(&self) -> Slot {
        self.free_slots.last().copied().unwrap_or(self.slot_count)
    }

    pub fn get_used_count(&self) -> usize {
        self.slot_count as usize - self.free_slots.len()
    }
}

/// Extends `elements` to at least `length`.
#[inline]
pub(crate) fn grow_to<T>(elements: &mut Vec<T>, length: usize, mut create_element: impl FnMut() -> T) {
    while elements.len() < length {
        reserve_length(elements, length);
        elements.push(create_element());
    }
}

#[inline]
pub(crate) fn reserve_length<T>(elements: &mut Vec<T>, length: usize) {
    if length > elements.capacity() {
        grow_capacity(elements, length);
    }
}

/// Growth by a fifth copies each element five times, which was a third of the cache misses of first results. Doubling would
/// leave gigabytes unused. So the factor is about 1.4, and 1.2 for a large vector (journal/first-results.md).
#[cold]
fn grow_capacity<T>(elements: &mut Vec<T>, length: usize) {
    const LARGE_VECTOR_BYTES_MIN: usize = 1 << 20;
    let divisor = if length * size_of::<T>() < LARGE_VECTOR_BYTES_MIN { 3 } else { 8 };
    elements.reserve_exact(round_capacity::<T>(length + length / divisor + 3) - elements.len());
}

/// Returns the new length of a hash table of `length` entries, if more than 3/4 of them would be occupied by `occupied_count`.
#[inline]
fn find_grown_length(length: usize, occupied_count: usize) -> Option<usize> {
    (occupied_count * 4 > length * 3).then(|| occupied_count * 7 / 4 + 2)
}

/// Returns the capacity that fills the allocator's block for `length` elements. It has four block sizes per power of two.
#[inline]
pub(crate) fn round_capacity<T>(length: usize) -> usize {
    let bytes = length * size_of::<T>();
    bytes.next_multiple_of((bytes.next_power_of_two() / 8).max(1)) / size_of::<T>()
}

/// Returns an empty vector for at least `length` elements.
pub(crate) fn create_vector<T>(length: usize) -> Vec<T> {
    Vec::with_capacity(round_capacity::<T>(length))
}

/// Returns the element at `slot`, extending `elements` with default values if necessary.
#[inline]
pub(crate) fn get_or_grow<T: Default>(elements: &mut Vec<T>, slot: Slot) -> &mut T {
    grow_to(elements, slot as usize + 1, T::default);
    &mut elements[slot as usize]
}

/// Adds `weight` to the multiplicity of `key` in a multiset, and removes the key if that becomes 0.
pub(crate) fn add_count<Key: Ord>(counts: &mut BTreeMap<Key, i64>, key: Key, weight: i64) {
    match counts.entry(key) {
        Entry::Occupied(count) if *count.get() == -weight => _ = count.remove(),
        entry => *entry.or_default() += weight,
    }
}

/// The number of independent lookups whose cache misses overlap.
pub(crate) const BATCH_LENGTH: usize = if cfg!(test) { 2 } else { 16 };

/// Starts loading the first cache line of the element at `slot`, which may lie beyond the last one.
#[inline]
pub(crate) fn prefetch_element<T>(elements: &[T], slot: Slot) {
    prefetch_address(elements.as_ptr().wrapping_add(slot as usize));
}

/// Starts loading the first cache lines of `elements`, which are all of them in a small instance.
#[inline]
pub(crate) fn prefetch_front<T>(elements: &[T]) {
    prefetch_value(&elements[..elements.len().min(512usize.div_ceil(size_of::<T>()))]);
}
