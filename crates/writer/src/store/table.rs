//! The rows of one table: a heap of pages per partition, and one index over all of them.

use std::collections::BTreeSet;

use livejoin_data::PartitionId;

use super::codec::Sample;
use super::index::{Index, KeyHash, Location};
use super::page::{Entry, Page};

/// Pages are allocated in segments, so that a growing table never moves them.
const SEGMENT_PAGE_COUNT: usize = 1024;

#[derive(Default)]
struct Heap {
    page_ids: BTreeSet<usize>,
    /// The page that takes the next insert. It has a free slot.
    insert_page_id: Option<usize>,
    /// The other pages that have a free slot.
    open_page_ids: BTreeSet<usize>,
    last_change_position: u64,
}

#[derive(Default)]
struct Pages {
    segments: Vec<Vec<Page>>,
    free_ids: Vec<usize>,
    buffer_bytes: usize,
}

impl Pages {
    #[inline]
    fn get_page(&self, page_id: usize) -> &Page {
        &self.segments[page_id / SEGMENT_PAGE_COUNT][page_id % SEGMENT_PAGE_COUNT]
    }

    fn update_page<T>(&mut self, page_id: usize, update: impl FnOnce(&mut Page) -> T) -> T {
        let page = &mut self.segments[page_id / SEGMENT_PAGE_COUNT][page_id % SEGMENT_PAGE_COUNT];
        self.buffer_bytes -= page.get_allocated_bytes();
        let result = update(page);
        self.buffer_bytes += page.get_allocated_bytes();
        result
    }

    fn allocate_page(&mut self, partition: PartitionId) -> usize {
        if let Some(page_id) = self.free_ids.pop() {
            self.update_page(page_id, |page| page.partition = partition);
            return page_id;
        }
        if self.segments.last().is_none_or(|segment| segment.len() == SEGMENT_PAGE_COUNT) {
            self.segments.push(Vec::with_capacity(SEGMENT_PAGE_COUNT));
        }
        let segment_index = self.segments.len() - 1;
        self.segments[segment_index].push(Page::new(partition));
        segment_index * SEGMENT_PAGE_COUNT + self.segments[segment_index].len() - 1
    }

    fn free_page(&mut self, page_id: usize) {
        self.update_page(page_id, |page| *page = Page::new(page.partition));
        self.free_ids.push(page_id);
    }
}

#[derive(Default)]
pub(super) struct TableStore {
    seed: u64,
    index: Index,
    pages: Pages,
    /// Indexed by partition.
    heaps: Vec<Heap>,
    row_count: usize,
    pub sample: Sample,
}

impl TableStore {
    pub fn new(seed: u64) -> Self {
        Self { seed, ..Self::default() }
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    pub fn count_allocated_bytes(&self) -> usize {
        let header_bytes = self.pages.segments.len() * SEGMENT_PAGE_COUNT * size_of::<Page>();
        self.pages.buffer_bytes + header_bytes + self.index.count_allocated_bytes()
    }

    pub fn get_last_change_position(&self, partition: PartitionId) -> u64 {
        self.heaps.get(partition.0 as usize).map_or(0, |heap| heap.last_change_position)
    }

    pub fn set_last_change_position(&mut self, partition: PartitionId, position: u64) {
        if self.heaps.len() <= partition.0 as usize {
            self.heaps.resize_with(partition.0 as usize + 1, Heap::default);
        }
        self.heaps[partition.0 as usize].last_change_position = position;
    }

    pub fn get_entry(&self, key: &[u8]) -> Option<(PartitionId, Entry<'_>)> {
        let location = self.find_location(key, None)?;
        let page = self.pages.get_page(location.page_id);
        Some((page.partition, page.get_entry(location.slot)))
    }

    pub fn iterate_keys(&self, partition: PartitionId) -> impl Iterator<Item = &[u8]> {
        let page_ids = self.heaps.get(partition.0 as usize).into_iter().flat_map(|heap| &heap.page_ids);
        let pages = page_ids.map(|&page_id| self.pages.get_page(page_id));
        pages.flat_map(|page| page.iterate_slots().map(|slot| page.get_entry(slot).key))
    }

    #[inline]
    pub fn hash_key(&self, key: &[u8]) -> KeyHash {
        KeyHash::compute(key, self.seed)
    }

    /// Reads the key's bucket, and the heap of `insert_partition`. Returns that heap's page for inserts.
    #[inline]
    pub fn prefetch_index(&self, hash: KeyHash, insert_partition: Option<PartitionId>) -> Option<usize> {
        self.index.prefetch_bucket(hash);
        self.heaps.get(insert_partition?.0 as usize)?.insert_page_id
    }

    /// Returns the page and slot that probably hold the key, or else the page for inserts, without reading either.
    #[inline]
    pub fn predict_page(&self, hash: KeyHash, insert_page_id: Option<usize>) -> Option<(&Page, Option<usize>)> {
        let location = self.index.find_location(hash, |_| true);
        let page_id = location.map(|location| location.page_id).or(insert_page_id)?;
        Some((self.pages.get_page(page_id), location.map(|location| location.slot)))
    }

    /// Finds `key` in `partition`, or in any partition.
    #[inline]
    pub fn find_location(&self, key: &[u8], partition: Option<PartitionId>) -> Option<Location> {
        self.index.find_location(self.hash_key(key), |location| {
            let page = self.pages.get_page(location.page_id);
            partition.is_none_or(|expected| expected == page.partition) && page.get_entry(location.slot).key == key
        })
    }

    /// Adds a key that `partition` does not have. Its last change position must have been set.
    pub fn insert_entry(&mut self, partition: PartitionId, entry: Entry<'_>) {
        let heap = &mut self.heaps[partition.0 as usize];
        let page_id = heap.insert_page_id.or_else(|| heap.open_page_ids.pop_first()).unwrap_or_else(|| {
            let page_id = self.pages.allocate_page(partition);
            heap.page_ids.insert(page_id);
            page_id
        });
        let slot = self.pages.update_page(page_id, |page| page.insert_entry(entry));
        heap.insert_page_id = Some(page_id).filter(|_| !self.pages.get_page(page_id).is_full());
        self.index.insert_location(self.hash_key(entry.key), Location { page_id, slot });
        self.row_count += 1;
    }

    pub fn replace_entry(&mut self, Location { page_id, slot }: Location, entry: Entry<'_>) {
        self.pages.update_page(page_id, |page| page.replace_entry(slot, entry));
    }

    pub fn remove_entry(&mut self, location @ Location { page_id, slot }: Location) {
        let page = self.pages.get_page(page_id);
        self.index.remove_location(self.hash_key(page.get_entry(slot).key), location);
        self.row_count -= 1;
        let heap = &mut self.heaps[page.partition.0 as usize];
        if page.is_full() {
            heap.open_page_ids.insert(page_id);
        }
        self.pages.update_page(page_id, |page| page.remove_entry(slot));
        if self.pages.get_page(page_id).is_empty() {
            heap.page_ids.remove(&page_id);
            heap.open_page_ids.remove(&page_id);
            heap.insert_page_id.take_if(|id| *id == page_id);
            self.pages.free_page(page_id);
        }
    }

    pub fn clear_partition(&mut self, partition: PartitionId) {
        for page_id in
            self.heaps.get_mut(partition.0 as usize).map(std::mem::take).into_iter().flat_map(|heap| heap.page_ids)
        {
            let page = self.pages.get_page(page_id);
            for slot in page.iterate_slots() {
                let hash = self.hash_key(page.get_entry(slot).key);
                self.index.remove_location(hash, Location { page_id, slot });
                self.row_count -= 1;
            }
            self.pages.free_page(page_id);
        }
    }
}
