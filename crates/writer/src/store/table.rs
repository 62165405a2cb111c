//! The rows of one table. The index maps a key to a slot of a page, and the slot holds the row's address in the arena.
//!
//! A page belongs to one partition, which makes a stream's rows enumerable. A row keeps its slot for as long as it
//! exists, so an update never writes the index.

use std::collections::BTreeSet;

use livejoin_data::PartitionId;

use super::arena::{Address, Arena, Entry, SlabSource};
use super::codec::Sample;
use super::index::{Index, KeyHash, Location, SLOT_BITS};
use super::prefetch::prefetch_memory;

const SLOT_COUNT: usize = 1 << SLOT_BITS;

/// Pages are allocated in segments, so that a growing table never moves them.
const SEGMENT_PAGE_COUNT: usize = 1024;

struct Page {
    partition: PartitionId,
    /// Bit `i` is set if slot `i` holds a row.
    used_slots: u32,
    addresses: [Address; SLOT_COUNT],
}

impl Page {
    fn is_full(&self) -> bool {
        self.used_slots == u32::MAX
    }

    fn iterate_slots(&self) -> impl Iterator<Item = usize> + use<> {
        let used_slots = self.used_slots;
        (0..SLOT_COUNT).filter(move |slot| used_slots & (1 << slot) != 0)
    }
}

/// The pages of one partition. Empty ones are released once all are empty.
#[derive(Default)]
struct Heap {
    /// The pages that hold a row.
    page_ids: BTreeSet<usize>,
    /// The page that takes the next insert. It has a free slot.
    insert_page_id: Option<usize>,
    /// The other pages that have a free slot.
    open_page_ids: Vec<usize>,
    last_change_position: u64,
}

#[derive(Default)]
struct Pages {
    segments: Vec<Vec<Page>>,
    free_ids: Vec<usize>,
}

impl Pages {
    #[inline]
    fn get_page(&self, page_id: usize) -> &Page {
        &self.segments[page_id / SEGMENT_PAGE_COUNT][page_id % SEGMENT_PAGE_COUNT]
    }

    #[inline]
    fn get_page_mut(&mut self, page_id: usize) -> &mut Page {
        &mut self.segments[page_id / SEGMENT_PAGE_COUNT][page_id % SEGMENT_PAGE_COUNT]
    }

    fn allocate_page(&mut self, partition: PartitionId) -> usize {
        if let Some(page_id) = self.free_ids.pop() {
            self.get_page_mut(page_id).partition = partition;
            return page_id;
        }
        if self.segments.last().is_none_or(|segment| segment.len() == SEGMENT_PAGE_COUNT) {
            self.segments.push(Vec::with_capacity(SEGMENT_PAGE_COUNT));
        }
        let segment_index = self.segments.len() - 1;
        self.segments[segment_index].push(Page { partition, used_slots: 0, addresses: Default::default() });
        segment_index * SEGMENT_PAGE_COUNT + self.segments[segment_index].len() - 1
    }
}

#[derive(Default)]
pub(super) struct TableStore {
    seed: u64,
    index: Index,
    pages: Pages,
    arena: Arena,
    /// Indexed by partition.
    heaps: Vec<Heap>,
    row_count: usize,
    pub sample: Sample,
}

impl TableStore {
    pub fn new(seed: u64, slab_source: Option<SlabSource>) -> Self {
        Self { seed, arena: Arena::new(slab_source), ..Self::default() }
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    pub fn count_allocated_bytes(&self) -> usize {
        let page_bytes = self.pages.segments.len() * SEGMENT_PAGE_COUNT * size_of::<Page>();
        self.arena.count_allocated_bytes() + page_bytes + self.index.count_allocated_bytes()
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
    pub fn get_entry(&self, Location { page_id, slot }: Location) -> (PartitionId, Entry<'_>) {
        let page = self.pages.get_page(page_id);
        (page.partition, self.arena.get_entry(page.addresses[slot]))
    }

    pub fn iterate_keys(&self, partition: PartitionId) -> impl Iterator<Item = &[u8]> {
        let page_ids = self.heaps.get(partition.0 as usize).into_iter().flat_map(|heap| &heap.page_ids);
        let pages = page_ids.map(|&page_id| self.pages.get_page(page_id));
        pages.flat_map(|page| page.iterate_slots().map(|slot| self.arena.get_entry(page.addresses[slot]).key))
    }

    #[inline]
    pub fn hash_key(&self, key: &[u8]) -> KeyHash {
        KeyHash::compute(key, self.seed)
    }

    /// Finds `key` in `partition`, or in any partition.
    #[inline]
    pub fn find_location(&self, hash: KeyHash, key: &[u8], partition: Option<PartitionId>) -> Option<Location> {
        self.index.find_location(hash, |location| {
            let (stored_partition, entry) = self.get_entry(location);
            partition.is_none_or(|expected| expected == stored_partition) && entry.key == key
        })
    }

    /// Sets or removes the row of the key that has `hash`, and that `find_location` found at `location` in `partition`.
    pub fn write_entry(
        &mut self,
        partition: PartitionId,
        position: u64,
        hash: KeyHash,
        location: Option<Location>,
        entry: Option<Entry<'_>>,
    ) {
        self.set_last_change_position(partition, position);
        match (location, entry) {
            (None, None) => {}
            (None, Some(entry)) => self.insert_entry(hash, partition, entry),
            (Some(location), Some(entry)) => self.replace_entry(location, entry),
            (Some(location), None) => self.remove_entry(hash, location),
        }
    }

    fn insert_entry(&mut self, hash: KeyHash, partition: PartitionId, entry: Entry<'_>) {
        let heap = &mut self.heaps[partition.0 as usize];
        let page_id = *heap.insert_page_id.get_or_insert_with(|| self.pages.allocate_page(partition));
        let page = self.pages.get_page_mut(page_id);
        if page.used_slots == 0 {
            heap.page_ids.insert(page_id);
        }
        let slot = page.used_slots.trailing_ones() as usize;
        page.used_slots |= 1 << slot;
        page.addresses[slot] = self.arena.insert_entry(entry);
        if page.is_full() {
            heap.insert_page_id = heap.open_page_ids.pop();
        }
        self.index.insert_location(hash, Location { page_id, slot });
        self.row_count += 1;
    }

    fn replace_entry(&mut self, Location { page_id, slot }: Location, entry: Entry<'_>) {
        let address = &mut self.pages.get_page_mut(page_id).addresses[slot];
        *address = self.arena.replace_entry(*address, entry);
    }

    fn remove_entry(&mut self, hash: KeyHash, location @ Location { page_id, slot }: Location) {
        self.index.remove_location(hash, location);
        self.row_count -= 1;
        let page = self.pages.get_page_mut(page_id);
        self.arena.remove_entry(page.addresses[slot]);
        let heap = &mut self.heaps[page.partition.0 as usize];
        if page.is_full() {
            heap.open_page_ids.extend(heap.insert_page_id.replace(page_id));
        }
        page.used_slots &= !(1 << slot);
        if page.used_slots == 0 && heap.page_ids.remove(&page_id) && heap.page_ids.is_empty() {
            self.pages.free_ids.extend(heap.insert_page_id.take());
            self.pages.free_ids.extend(std::mem::take(&mut heap.open_page_ids));
        }
    }

    pub fn clear_partition(&mut self, partition: PartitionId) {
        self.set_last_change_position(partition, 0);
        while let Some(&page_id) = self.heaps[partition.0 as usize].page_ids.first() {
            let page = self.pages.get_page(page_id);
            page.iterate_slots().for_each(|slot| self.arena.prefetch_entry(page.addresses[slot]));
            let get_row = |slot| (self.hash_key(self.arena.get_entry(page.addresses[slot]).key), slot);
            let rows: Vec<_> = page.iterate_slots().map(get_row).collect();
            rows.iter().for_each(|&(hash, _)| self.index.prefetch_bucket(hash));
            rows.into_iter().for_each(|(hash, slot)| self.remove_entry(hash, Location { page_id, slot }));
        }
    }
}

/// Prefetches the memory of one access. Each step reads what the previous one has requested.
pub(super) struct Prefetch<'a> {
    table: &'a TableStore,
    hash: KeyHash,
    insert_partition: Option<PartitionId>,
    /// Where the key probably is. Only its hash has been compared.
    location: Option<Location>,
    address: Option<Address>,
}

impl<'a> Prefetch<'a> {
    #[inline]
    pub fn new(table: &'a TableStore, key: &[u8], insert_partition: Option<PartitionId>) -> Self {
        let prefetch = Self { table, hash: table.hash_key(key), insert_partition, location: None, address: None };
        table.index.prefetch_shard(prefetch.hash);
        insert_partition.into_iter().for_each(|partition| prefetch.request_heap(partition));
        prefetch
    }

    #[inline]
    pub fn request_bucket(&mut self) {
        self.table.index.prefetch_bucket(self.hash);
    }

    #[inline]
    fn request_heap(&self, PartitionId(partition): PartitionId) {
        prefetch_memory(self.table.heaps.get(partition as usize..=partition as usize).unwrap_or_default());
    }

    #[inline]
    pub fn request_page(&mut self) {
        self.location = self.table.index.find_location(self.hash, |_| true);
        let get_insert_page_id = || self.table.heaps.get(self.insert_partition?.0 as usize)?.insert_page_id;
        if let Some(page_id) = self.location.map(|location| location.page_id).or_else(get_insert_page_id) {
            prefetch_memory(std::slice::from_ref(self.table.pages.get_page(page_id)));
        }
    }

    #[inline]
    pub fn request_slab(&mut self) {
        if let Some(Location { page_id, slot }) = self.location {
            let page = self.table.pages.get_page(page_id);
            self.request_heap(page.partition);
            self.table.arena.prefetch_slab(*self.address.insert(page.addresses[slot]));
        }
    }

    #[inline]
    pub fn request_entry(&mut self) {
        self.address.into_iter().for_each(|address| self.table.arena.prefetch_entry(address));
    }
}
