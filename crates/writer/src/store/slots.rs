//! Gives each row of a table a slot of a page, which it keeps for as long as it exists. So an update writes no index.
//!
//! A page belongs to one partition, which makes a stream's rows enumerable.

use std::collections::BTreeSet;

use livejoin_data::PartitionId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::prefetch::prefetch_memory;

pub(super) const SLOT_BITS: u32 = 5;
pub(super) const SLOT_COUNT: usize = 1 << SLOT_BITS;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Location {
    pub page_id: usize,
    pub slot: usize,
}

/// Identifies a row of one table for as long as it exists. An update within its partition keeps the id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RowId(pub u32);

impl RowId {
    pub(super) const NONE: Self = Self(u32::MAX);

    pub(super) fn from_location(Location { page_id, slot }: Location) -> Self {
        let id = page_id << SLOT_BITS | slot;
        assert!(id < Self::NONE.0 as usize, "a table has more than 2^32 row slots");
        Self(id as u32)
    }

    pub(super) fn get_location(self) -> Location {
        Location { page_id: self.0 as usize >> SLOT_BITS, slot: self.0 as usize % SLOT_COUNT }
    }
}

#[derive(Clone, Copy)]
pub(super) struct KeyHash(pub u64);

impl KeyHash {
    #[inline]
    pub fn compute(key: &[u8], seed: u64) -> Self {
        Self(xxh3_64_with_seed(key, seed))
    }

    pub fn get_short_hash(self) -> u32 {
        self.0 as u32
    }
}

#[derive(Clone, Copy)]
struct Page {
    partition: PartitionId,
    /// Bit `i` is set if slot `i` holds a row.
    used_slots: u32,
}

impl Page {
    fn is_full(self) -> bool {
        self.used_slots == u32::MAX
    }
}

/// The pages of one partition. Empty ones are released once all are empty.
#[derive(Default)]
struct Heap {
    /// The pages that hold a row.
    page_ids: BTreeSet<u32>,
    /// The page that takes the next insert. It has a free slot.
    insert_page_id: Option<u32>,
    /// The other pages that have a free slot.
    open_page_ids: Vec<u32>,
    last_change_position: u64,
}

#[derive(Default)]
pub(super) struct Slots {
    pages: Vec<Page>,
    free_page_ids: Vec<u32>,
    /// Indexed by partition.
    heaps: Vec<Heap>,
    row_count: usize,
}

impl Slots {
    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    pub fn count_allocated_bytes(&self) -> usize {
        self.pages.capacity() * size_of::<Page>() + self.heaps.capacity() * size_of::<Heap>()
    }

    pub fn get_last_change_position(&self, partition: PartitionId) -> u64 {
        self.heaps.get(partition.0 as usize).map_or(0, |heap| heap.last_change_position)
    }

    #[inline]
    pub fn set_last_change_position(&mut self, partition: PartitionId, position: u64) {
        if self.heaps.len() <= partition.0 as usize {
            self.heaps.resize_with(partition.0 as usize + 1, Heap::default);
        }
        self.heaps[partition.0 as usize].last_change_position = position;
    }

    #[inline]
    pub fn get_partition(&self, page_id: usize) -> PartitionId {
        self.pages[page_id].partition
    }

    /// Returns the id of the first page of `partition` that has a row, from `page_id_min` on.
    pub fn find_page(&self, partition: PartitionId, page_id_min: usize) -> Option<usize> {
        self.heaps.get(partition.0 as usize)?.page_ids.range(page_id_min as u32..).next().map(|&id| id as usize)
    }

    pub fn iterate_pages(&self, partition: PartitionId) -> impl Iterator<Item = usize> {
        self.heaps.get(partition.0 as usize).into_iter().flat_map(|heap| &heap.page_ids).map(|&id| id as usize)
    }

    pub fn iterate_locations(&self, page_id: usize) -> impl Iterator<Item = Location> + use<> {
        let used_slots = self.pages[page_id].used_slots;
        (0..SLOT_COUNT).filter(move |slot| used_slots & (1 << slot) != 0).map(move |slot| Location { page_id, slot })
    }

    /// Returns the lowest id of a row that is at least `start`.
    pub fn find_row_from(&self, start: RowId) -> Option<RowId> {
        let start = start.get_location();
        (start.page_id..self.pages.len()).find_map(|page_id| {
            let first_slot = if page_id == start.page_id { start.slot } else { 0 };
            let used_slots = self.pages[page_id].used_slots >> first_slot;
            let slot = first_slot + used_slots.trailing_zeros() as usize;
            (used_slots != 0).then(|| RowId::from_location(Location { page_id, slot }))
        })
    }

    pub fn iterate_rows_from(&self, start: RowId) -> impl Iterator<Item = RowId> {
        std::iter::successors(self.find_row_from(start), |id| self.find_row_from(RowId(id.0 + 1)))
    }

    /// Requires that `set_last_change_position` was called for `partition`.
    pub fn allocate_slot(&mut self, partition: PartitionId) -> Location {
        let heap = &mut self.heaps[partition.0 as usize];
        let page_id = *heap.insert_page_id.get_or_insert_with(|| {
            self.free_page_ids.pop().unwrap_or_else(|| {
                self.pages.push(Page { partition, used_slots: 0 });
                self.pages.len() as u32 - 1
            })
        });
        let page = &mut self.pages[page_id as usize];
        if page.used_slots == 0 {
            page.partition = partition;
            heap.page_ids.insert(page_id);
        }
        let slot = page.used_slots.trailing_ones() as usize;
        page.used_slots |= 1 << slot;
        if page.is_full() {
            heap.insert_page_id = heap.open_page_ids.pop();
        }
        self.row_count += 1;
        Location { page_id: page_id as usize, slot }
    }

    pub fn free_slot(&mut self, Location { page_id, slot }: Location) {
        self.row_count -= 1;
        let page = &mut self.pages[page_id];
        let heap = &mut self.heaps[page.partition.0 as usize];
        if page.is_full() {
            heap.open_page_ids.extend(heap.insert_page_id.replace(page_id as u32));
        }
        page.used_slots &= !(1 << slot);
        if page.used_slots == 0 && heap.page_ids.remove(&(page_id as u32)) && heap.page_ids.is_empty() {
            self.free_page_ids.extend(heap.insert_page_id.take());
            self.free_page_ids.extend(std::mem::take(&mut heap.open_page_ids));
        }
    }

    /// Returns whether no other partition has a row.
    pub fn has_only_partition(&self, partition: PartitionId) -> bool {
        let is_empty = |(index, heap): (usize, &Heap)| index == partition.0 as usize || heap.page_ids.is_empty();
        self.heaps.iter().enumerate().all(is_empty)
    }

    /// Keeps only the positions of the last changes.
    pub fn free_all_slots(&mut self) {
        let clear_heap = |heap: &Heap| Heap { last_change_position: heap.last_change_position, ..Heap::default() };
        *self = Self { heaps: self.heaps.iter().map(clear_heap).collect(), ..Self::default() };
    }

    #[inline]
    pub fn prefetch_heap(&self, PartitionId(partition): PartitionId) {
        prefetch_memory(self.heaps.get(partition as usize..=partition as usize).unwrap_or_default());
    }

    #[inline]
    pub fn prefetch_page(&self, page_id: usize) {
        prefetch_memory(&self.pages[page_id..=page_id]);
    }

    /// Returns the page that takes the next insert into `partition`, unless that needs a new one.
    #[inline]
    pub fn get_insert_page(&self, partition: PartitionId) -> Option<usize> {
        self.heaps.get(partition.0 as usize)?.insert_page_id.map(|id| id as usize)
    }
}
