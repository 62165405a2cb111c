//! The rows of a table in memory. The index maps a key to its slot, and the slot holds the row's address in the arena.
//!
//! A lookup reads an index bucket, a page, a slab's header and the row.

mod arena;
mod child_lists;
mod index;

use livejoin_data::PartitionId;

use self::arena::{Address, Arena};
pub(crate) use self::arena::{SLAB_BYTES, SlabSource};
pub(super) use self::child_lists::ChildLists;
use self::index::Index;
use super::entry::Entry;
use super::prefetch::prefetch_memory;
use super::slots::{KeyHash, Location, SLOT_COUNT, Slots};

/// Addresses are allocated in segments, so that a growing table never moves them.
const SEGMENT_PAGE_COUNT: usize = 1024;

type PageAddresses = [Address; SLOT_COUNT];

pub(super) struct MemoryRows {
    index: Index,
    segments: Vec<Vec<PageAddresses>>,
    arena: Arena,
}

impl MemoryRows {
    pub fn new(slab_source: Option<SlabSource>) -> Self {
        Self { index: Index::default(), segments: Vec::new(), arena: Arena::new(slab_source) }
    }

    pub fn count_allocated_bytes(&self) -> usize {
        let address_bytes = self.segments.len() * SEGMENT_PAGE_COUNT * size_of::<PageAddresses>();
        self.arena.count_allocated_bytes() + address_bytes + self.index.count_allocated_bytes()
    }

    #[inline]
    fn get_addresses(&self, page_id: usize) -> &PageAddresses {
        &self.segments[page_id / SEGMENT_PAGE_COUNT][page_id % SEGMENT_PAGE_COUNT]
    }

    /// Page ids are dense, so a new page follows the last one.
    #[inline]
    fn set_address(&mut self, Location { page_id, slot }: Location, address: Address) {
        if page_id / SEGMENT_PAGE_COUNT == self.segments.len() {
            self.segments.push(Vec::with_capacity(SEGMENT_PAGE_COUNT));
        }
        let segment = &mut self.segments[page_id / SEGMENT_PAGE_COUNT];
        if page_id % SEGMENT_PAGE_COUNT == segment.len() {
            segment.push(PageAddresses::default());
        }
        segment[page_id % SEGMENT_PAGE_COUNT][slot] = address;
    }

    #[inline]
    fn get_address(&self, Location { page_id, slot }: Location) -> Address {
        self.get_addresses(page_id)[slot]
    }

    #[inline]
    pub fn find_entry(
        &self,
        hash: KeyHash,
        is_match: impl Fn(Location, Entry<'_>) -> bool,
    ) -> Option<(Location, Entry<'_>)> {
        let mut entry = None;
        let location = self.index.find_location(hash.into(), |it| is_match(it, *entry.insert(self.get_entry(it))));
        location.zip(entry)
    }

    #[inline]
    pub fn get_entry(&self, location: Location) -> Entry<'_> {
        self.arena.get_entry(self.get_address(location))
    }

    pub fn insert_entry(&mut self, hash: KeyHash, location: Location, entry: Entry<'_>) {
        let address = self.arena.insert_entry(entry);
        self.set_address(location, address);
        self.index.insert_location(hash.into(), location);
    }

    pub fn replace_entry(&mut self, location: Location, entry: Entry<'_>) {
        let address = self.arena.replace_entry(self.get_address(location), entry);
        self.set_address(location, address);
    }

    pub fn remove_entry(&mut self, hash: KeyHash, location: Location) {
        self.index.remove_location(hash.into(), location);
        self.arena.remove_entry(self.get_address(location));
    }

    pub fn prefetch_entry(&self, location: Location) {
        self.arena.prefetch_entry(self.get_address(location));
    }

    pub fn prefetch_bucket(&self, hash: KeyHash) {
        self.index.prefetch_bucket(hash.into());
    }
}

/// Prefetches the memory of one access. Each step reads what the previous one has requested.
pub(super) struct Prefetch<'a> {
    slots: &'a Slots,
    rows: &'a MemoryRows,
    hash: KeyHash,
    insert_partition: Option<PartitionId>,
    /// Where the key probably is. Only its hash has been compared.
    location: Option<Location>,
    address: Option<Address>,
}

impl<'a> Prefetch<'a> {
    #[inline]
    pub fn new(slots: &'a Slots, rows: &'a MemoryRows, hash: KeyHash, insert_partition: Option<PartitionId>) -> Self {
        rows.index.prefetch_shard(hash.into());
        insert_partition.into_iter().for_each(|partition| slots.prefetch_heap(partition));
        Self { slots, rows, hash, insert_partition, location: None, address: None }
    }

    #[inline]
    pub fn request_bucket(&mut self) {
        self.rows.prefetch_bucket(self.hash);
    }

    #[inline]
    pub fn request_page(&mut self) {
        if let Some(location) = self.rows.index.find_location(self.hash.into(), |_| true) {
            self.request_location(location);
        } else if let Some(page_id) = self.insert_partition.and_then(|it| self.slots.get_insert_page(it)) {
            self.slots.prefetch_page(page_id);
            prefetch_memory(self.rows.get_addresses(page_id));
        }
    }

    /// Replaces the first two steps for a row whose location is known.
    #[inline]
    pub fn request_location(&mut self, location @ Location { page_id, slot }: Location) {
        self.location = Some(location);
        self.slots.prefetch_page(page_id);
        prefetch_memory(&self.rows.get_addresses(page_id)[slot..=slot]);
    }

    #[inline]
    pub fn request_slab(&mut self) {
        if let Some(location) = self.location {
            self.slots.prefetch_heap(self.slots.get_partition(location.page_id));
            self.rows.arena.prefetch_slab(*self.address.insert(self.rows.get_address(location)));
        }
    }

    #[inline]
    pub fn request_entry(&mut self) {
        self.address.into_iter().for_each(|address| self.rows.arena.prefetch_entry(address));
    }
}
