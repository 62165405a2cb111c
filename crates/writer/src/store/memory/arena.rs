//! The memory of one table's rows: slabs of equal-sized blocks, with one entry per block.
//!
//! A freed block is linked into its slab's free list, and is usually the next one to be allocated, so a change touches no
//! memory but its own row's. A general-purpose allocator would add two cache misses to each change, and 8 bytes to each row.

use crossbeam_channel::Receiver;

use crate::store::entry::Entry;
use crate::store::prefetch::prefetch_memory;

const BLOCK_BITS: u32 = 12;
/// A slab is larger only if it has a single block. Addresses so limit a table to 128 GiB.
pub(crate) const SLAB_BYTES: usize = 128 << 10;
const NO_BLOCK: u16 = u16::MAX;

/// A slab with this many free blocks keeps taking the inserts until it is full. Otherwise a size class that shrinks would
/// spread its few inserts over the slabs that are being emptied, and release none of them.
const SPARSE_FREE_BLOCK_COUNT_MIN: usize = 16;

/// Block sizes are multiples of 8 up to this size, and then grow in 16 steps per doubling.
const LINEAR_BYTES_MAX: usize = 256;

/// Empty buffers with a capacity of `SLAB_BYTES`, whose page faults another thread has taken.
pub(crate) type SlabSource = Receiver<Vec<u8>>;

/// Returns the index and the block size of the smallest size class that holds `byte_count` bytes.
#[inline]
fn get_size_class(byte_count: usize) -> (usize, usize) {
    let shift = if byte_count <= LINEAR_BYTES_MAX { 3 } else { (byte_count - 1).ilog2() as usize - 4 };
    let step_count = byte_count.div_ceil(1 << shift);
    ((shift - 3) * 16 + step_count, step_count << shift)
}

/// The slab's index in the high bits, and the block's in the low `BLOCK_BITS`.
#[derive(Clone, Copy, Default)]
pub(super) struct Address(u32);

impl Address {
    #[inline]
    fn split(self) -> (usize, usize) {
        ((self.0 >> BLOCK_BITS) as usize, (self.0 % (1 << BLOCK_BITS)) as usize)
    }
}

struct Slab {
    /// The blocks that have been allocated at least once. An empty slab holds no memory.
    bytes: Vec<u8>,
    block_bytes: u32,
    used_count: u16,
    /// A free block starts with the index of the next one.
    first_free_block: u16,
}

impl Slab {
    #[inline]
    fn get_range(&self, block: usize) -> std::ops::Range<usize> {
        block * self.block_bytes as usize..(block + 1) * self.block_bytes as usize
    }

    #[inline]
    fn get_block_count(&self) -> usize {
        (SLAB_BYTES as u32 / self.block_bytes).clamp(1, 1 << BLOCK_BITS) as usize
    }

    #[inline]
    fn is_full(&self) -> bool {
        usize::from(self.used_count) == self.get_block_count()
    }

    #[inline]
    fn is_sparse(&self) -> bool {
        usize::from(self.used_count) + SPARSE_FREE_BLOCK_COUNT_MIN <= self.get_block_count()
    }

    /// The first slab of a size class grows by doubling, so that a small table stays small.
    #[inline]
    fn allocate_block(&mut self, is_first_slab: bool, source: Option<&SlabSource>) -> usize {
        self.used_count += 1;
        if self.first_free_block != NO_BLOCK {
            let block = usize::from(self.first_free_block);
            let link = &self.bytes[self.get_range(block)];
            self.first_free_block = u16::from_le_bytes([link[0], link[1]]);
            return block;
        }
        let (length, block_bytes) = (self.bytes.len(), self.block_bytes as usize);
        if self.bytes.capacity() == 0 && !is_first_slab && block_bytes <= SLAB_BYTES / 16 {
            self.bytes = source.and_then(|source| source.try_recv().ok()).unwrap_or_default();
        }
        if length == self.bytes.capacity() {
            let remaining_bytes = self.get_block_count() * block_bytes - length;
            self.bytes.reserve_exact(if is_first_slab {
                remaining_bytes.min(length + block_bytes)
            } else {
                remaining_bytes
            });
        }
        self.bytes.resize(length + block_bytes, 0);
        usize::from(self.used_count) - 1
    }

    /// Requests the block that the next allocation will return.
    #[inline]
    fn prefetch_free_block(&mut self) {
        if self.first_free_block == NO_BLOCK {
            prefetch_memory(self.bytes.spare_capacity_mut().get(..self.block_bytes as usize).unwrap_or_default());
        } else {
            prefetch_memory(&self.bytes[self.get_range(self.first_free_block.into())]);
        }
    }

    #[inline]
    fn free_block(&mut self, block: usize) {
        self.used_count -= 1;
        if self.used_count == 0 {
            (self.bytes, self.first_free_block) = (Vec::new(), NO_BLOCK);
        } else {
            let range = self.get_range(block);
            self.bytes[range][..2].copy_from_slice(&self.first_free_block.to_le_bytes());
            self.first_free_block = block as u16;
        }
    }
}

#[derive(Default)]
struct SizeClass {
    /// The indexes of the slabs that have a free block. The last one is used first.
    open_slabs: Vec<u32>,
    slab_count: usize,
}

#[derive(Default)]
pub(super) struct Arena {
    slabs: Vec<Slab>,
    size_classes: Vec<SizeClass>,
    slab_source: Option<SlabSource>,
}

impl Arena {
    pub fn new(slab_source: Option<SlabSource>) -> Self {
        Self { slab_source, ..Self::default() }
    }

    /// Visits every slab.
    pub fn count_allocated_bytes(&self) -> usize {
        self.slabs.iter().map(|slab| size_of::<Slab>() + slab.bytes.capacity()).sum()
    }

    #[inline]
    pub fn prefetch_slab(&self, address: Address) {
        prefetch_memory(std::slice::from_ref(&self.slabs[address.split().0]));
    }

    #[inline]
    pub fn prefetch_entry(&self, address: Address) {
        prefetch_memory(self.get_block(address));
    }

    #[inline]
    pub fn get_entry(&self, address: Address) -> Entry<'_> {
        Entry::decode_from(self.get_block(address))
    }

    #[inline]
    fn get_block(&self, address: Address) -> &[u8] {
        let (slab_index, block) = address.split();
        let slab = &self.slabs[slab_index];
        &slab.bytes[slab.get_range(block)]
    }

    pub fn insert_entry(&mut self, entry: Entry<'_>) -> Address {
        let (class_index, block_bytes) = get_size_class(entry.count_encoded_bytes());
        if self.size_classes.len() <= class_index {
            self.size_classes.resize_with(class_index + 1, SizeClass::default);
        }
        let class = &mut self.size_classes[class_index];
        if class.open_slabs.is_empty() {
            assert!(self.slabs.len() < 1 << (u32::BITS - BLOCK_BITS), "a table has {} slabs", self.slabs.len());
            let block_bytes = u32::try_from(block_bytes).expect("a row is smaller than 4 GiB");
            class.open_slabs.push(self.slabs.len() as u32);
            class.slab_count += 1;
            self.slabs.push(Slab { bytes: Vec::new(), block_bytes, used_count: 0, first_free_block: NO_BLOCK });
        }
        let slab_index = class.open_slabs[class.open_slabs.len() - 1];
        let slab = &mut self.slabs[slab_index as usize];
        let block = slab.allocate_block(class.slab_count == 1, self.slab_source.as_ref());
        let range = slab.get_range(block);
        entry.encode_into(&mut slab.bytes[range]);
        class.open_slabs.pop_if(|_| slab.is_full());
        class.open_slabs.last().into_iter().for_each(|&index| self.slabs[index as usize].prefetch_free_block());
        Address(slab_index << BLOCK_BITS | block as u32)
    }

    /// Returns the new address, which differs only if the size class changes.
    pub fn replace_entry(&mut self, address: Address, entry: Entry<'_>) -> Address {
        let (slab_index, block) = address.split();
        let slab = &mut self.slabs[slab_index];
        if get_size_class(entry.count_encoded_bytes()).1 != slab.block_bytes as usize {
            self.remove_entry(address);
            return self.insert_entry(entry);
        }
        let range = slab.get_range(block);
        entry.encode_into(&mut slab.bytes[range]);
        address
    }

    pub fn remove_entry(&mut self, address: Address) {
        let (slab_index, block) = address.split();
        let slab = &self.slabs[slab_index];
        if slab.is_full() {
            let open_slabs = &mut self.size_classes[get_size_class(slab.block_bytes as usize).0].open_slabs;
            let is_last_sparse = open_slabs.last().is_some_and(|&index| self.slabs[index as usize].is_sparse());
            open_slabs.insert(open_slabs.len() - usize::from(is_last_sparse), slab_index as u32);
        }
        self.slabs[slab_index].free_block(block);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn give_each_block_size_its_own_class() {
        for byte_count in 3..100_000 {
            let (previous, (index, block_bytes)) = (get_size_class(byte_count - 1), get_size_class(byte_count));
            assert!((byte_count..byte_count + 8 + byte_count / 16).contains(&block_bytes), "{byte_count}");
            assert_eq!(index, previous.0 + usize::from(block_bytes > previous.1), "{byte_count}");
        }
    }

    /// The row of an idempotency key grows with its position, except for the few keys whose hash has a short encoding.
    #[test]
    fn release_the_slabs_of_a_size_class_that_keeps_getting_a_few_inserts() {
        let (mut arena, mut addresses, live_count) = (Arena::default(), std::collections::VecDeque::new(), 200_000);
        for index in 0..2 * live_count {
            let row_bytes = if index < live_count || index % 128 == 0 { 14 } else { 15 };
            addresses.push_back(arena.insert_entry(Entry {
                key: &[7; 16],
                row: &[7; 15][..row_bytes],
                is_compressed: false,
            }));
            if index >= live_count {
                arena.remove_entry(addresses.pop_front().unwrap());
            }
        }
        assert!(arena.count_allocated_bytes() < 44 * live_count, "{}", arena.count_allocated_bytes());
    }

    #[test]
    fn release_the_memory_of_removed_entries() {
        let (mut arena, row) = (Arena::default(), [7; 200]);
        let entry = Entry { key: b"key", row: &row, is_compressed: false };
        let addresses: Vec<_> = (0..10_000).map(|_| arena.insert_entry(entry)).collect();
        addresses.into_iter().for_each(|address| arena.remove_entry(address));
        assert!(arena.count_allocated_bytes() < 1000, "{}", arena.count_allocated_bytes());
    }
}
