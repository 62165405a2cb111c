//! The rows of one table: a log-structured heap per partition, and one index over all of them.

use std::collections::BTreeSet;

use livejoin_data::{Change, PartitionId};
use rustc_hash::FxHashMap;
use slab::Slab;

use super::StoredRow;
use super::codec::Codec;
use super::index::{Index, KeyHash, Location};
use super::page::{Entry, Page};

#[derive(Default)]
struct Heap {
    page_ids: BTreeSet<usize>,
    /// The page that takes new entries.
    open_page_id: Option<usize>,
    last_change_position: u64,
}

pub(super) struct TableStore {
    seed: u64,
    index: Index,
    pages: Slab<Page>,
    heaps: FxHashMap<PartitionId, Heap>,
    codec: Codec,
    row_count: usize,
    page_bytes: usize,
}

impl TableStore {
    pub fn new(seed: u64) -> Self {
        let (index, pages, heaps, codec) = (Index::new(), Slab::new(), FxHashMap::default(), Codec::new());
        Self { seed, index, pages, heaps, codec, row_count: 0, page_bytes: 0 }
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    pub fn count_allocated_bytes(&self) -> usize {
        self.page_bytes + self.pages.capacity() * size_of::<Page>() + self.index.count_allocated_bytes()
    }

    pub fn get_last_change_position(&self, partition: PartitionId) -> u64 {
        self.heaps.get(&partition).map_or(0, |heap| heap.last_change_position)
    }

    pub fn get_row(&self, key: &[u8]) -> Option<StoredRow<'_>> {
        let location = self.find_location(KeyHash::compute(key, self.seed), key, None)?;
        let page = &self.pages[location.page_id];
        Some(StoredRow { partition: page.partition, row: self.codec.decompress_row(page.get_entry(location.offset)) })
    }

    pub fn iterate_keys(&self, partition: PartitionId) -> impl Iterator<Item = &[u8]> {
        let page_ids = self.heaps.get(&partition).into_iter().flat_map(|heap| &heap.page_ids);
        page_ids.flat_map(|&page_id| self.pages[page_id].iterate_entries()).map(|(_, entry)| entry.key)
    }

    #[inline]
    fn find_location(&self, hash: KeyHash, key: &[u8], partition: Option<PartitionId>) -> Option<Location> {
        self.index.find_location(hash, |location| {
            let page = &self.pages[location.page_id];
            partition.is_none_or(|expected| expected == page.partition) && page.get_entry(location.offset).key == key
        })
    }

    pub fn apply_change(&mut self, partition: PartitionId, Change { position, key, row }: Change<'_>) {
        self.heaps.entry(partition).or_default().last_change_position = position;
        let hash = KeyHash::compute(key, self.seed);
        let old_location = self.find_location(hash, key, Some(partition));
        let new_location = row.map(|row| {
            let compressed = self.codec.compress_row(row);
            let entry = Entry { key, row: compressed.as_deref().unwrap_or(row), is_compressed: compressed.is_some() };
            self.row_count += 1;
            self.append_entry(partition, entry)
        });
        match (old_location, new_location) {
            (Some(old_location), _) => {
                self.index.replace_location(hash, old_location, new_location);
                self.delete_entry(old_location);
            }
            (None, Some(new_location)) => self.index.insert_location(hash, new_location),
            (None, None) => {}
        }
    }

    pub fn clear_partition(&mut self, partition: PartitionId) {
        for page_id in self.heaps.remove(&partition).into_iter().flat_map(|heap| heap.page_ids) {
            for (offset, entry) in self.remove_page(page_id).iterate_entries() {
                self.index.replace_location(KeyHash::compute(entry.key, self.seed), Location { page_id, offset }, None);
                self.row_count -= 1;
            }
        }
    }

    fn append_entry(&mut self, partition: PartitionId, entry: Entry<'_>) -> Location {
        let heap = self.heaps.entry(partition).or_default();
        let page_id = heap.open_page_id.filter(|&id| self.pages[id].has_capacity(entry)).unwrap_or_else(|| {
            let page = Page::new(partition, heap.page_ids.is_empty());
            self.page_bytes += page.get_allocated_bytes();
            let page_id = self.pages.insert(page);
            heap.page_ids.insert(page_id);
            *heap.open_page_id.insert(page_id)
        });
        let page = &mut self.pages[page_id];
        self.page_bytes -= page.get_allocated_bytes();
        let offset = page.append_entry(entry);
        self.page_bytes += page.get_allocated_bytes();
        Location { page_id, offset }
    }

    fn delete_entry(&mut self, Location { page_id, offset }: Location) {
        self.row_count -= 1;
        self.pages[page_id].delete_entry(offset);
        if self.pages[page_id].needs_compaction() {
            self.compact_page(page_id);
        }
    }

    /// Moves the live entries of a page to the open page of its heap, and frees it.
    fn compact_page(&mut self, page_id: usize) {
        // An empty page reserves the id until the last entry has moved, so that old and new locations cannot collide.
        let partition = self.pages[page_id].partition;
        let page = std::mem::replace(&mut self.pages[page_id], Page::new(partition, true));
        let heap = self.heaps.get_mut(&partition).expect("every page belongs to a heap");
        heap.page_ids.remove(&page_id);
        heap.open_page_id.take_if(|open_page_id| *open_page_id == page_id);
        for (offset, entry) in page.iterate_entries() {
            let (hash, new_location) = (KeyHash::compute(entry.key, self.seed), self.append_entry(partition, entry));
            self.index.replace_location(hash, Location { page_id, offset }, Some(new_location));
        }
        self.pages[page_id] = page;
        self.remove_page(page_id);
    }

    fn remove_page(&mut self, page_id: usize) -> Page {
        let page = self.pages.remove(page_id);
        self.page_bytes -= page.get_allocated_bytes();
        page
    }
}
