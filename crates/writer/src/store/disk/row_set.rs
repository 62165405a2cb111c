//! An index on disk: an ordered set of pairs of a 32-bit hash and a row's id.
//!
//! Hashes arrive in random order, so a B-tree would read and write a leaf for each. Here a leaf collects its changes in
//! memory, and is rewritten once for all of them. A Bloom filter per leaf answers most lookups of an absent hash, such
//! as that of an inserted key. A lookup reads one chunk of a leaf. All that takes about 2 bytes per row.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

use super::RowFile;
use super::block_file::{BlockFile, BlockId, BlockKind};
use super::cache::{CacheKey, Caches, OwnerId};
use crate::store::{RowId, prefetch_memory};

/// A leaf is rewritten once its changes reach one part in this many of its largest size.
const PENDING_DIVISOR: usize = 16;

/// With 4 bits set in one word per hash, about 2% of absent hashes pass.
const FILTER_HASHES_PER_WORD: usize = 6;

/// The unit in which a leaf is read and checked.
const CHUNK_ELEMENT_COUNT: usize = 64;
const CHUNK_BYTES: usize = CHUNK_ELEMENT_COUNT * size_of::<Element>();

/// The router caches the references to a key that has more.
const FIRST_ROW_COUNT_MAX: usize = 7;

/// Changes reach their leaves in batches of this size, so that their cache misses overlap.
const RECENT_ELEMENT_COUNT_MAX: usize = 32;

/// The hash in the high half, and the row's id in the low one.
type Element = u64;

fn create_element(hash: u32, id: RowId) -> Element {
    u64::from(hash) << 32 | u64::from(id.0)
}

fn get_hash(element: Element) -> u32 {
    (element >> 32) as u32
}

#[derive(Default)]
struct Filter(Box<[u64]>);

impl Filter {
    /// `elements` is sorted.
    fn build(elements: &[Element]) -> Self {
        let new_hash_count = elements.windows(2).filter(|pair| get_hash(pair[0]) != get_hash(pair[1])).count();
        let mut words = vec![0; (elements.len().min(1) + new_hash_count).div_ceil(FILTER_HASHES_PER_WORD)];
        for element in elements {
            let (index, mask) = Self::locate_bits(get_hash(*element), words.len());
            words[index] |= mask;
        }
        Self(words.into())
    }

    /// The hashes of one leaf share their high bits, so they are mixed again.
    fn locate_bits(hash: u32, word_count: usize) -> (usize, u64) {
        let product = u64::from(hash).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let bits = (product ^ product >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mask = (0..4).fold(0, |mask, index| mask | 1 << (bits >> (16 + 6 * index) & 63));
        ((((bits >> 40) * word_count as u64) >> 24) as usize, mask)
    }

    fn may_contain(&self, hash: u32) -> bool {
        let (index, mask) = Self::locate_bits(hash, self.0.len());
        self.0.get(index).is_some_and(|word| word & mask == mask)
    }
}

#[derive(Clone, Copy)]
struct Chunk {
    first_element: Element,
    checksum: u64,
}

/// Holds the elements that occur an odd number of times in `block`, which is sorted, and `pending`, which is not.
#[derive(Default)]
#[repr(align(64))]
struct Leaf {
    /// `None` if it would be empty.
    block: Option<BlockId>,
    chunks: Box<[Chunk]>,
    /// Of the hashes in `block`.
    filter: Filter,
    pending: Vec<Element>,
}

impl Leaf {
    fn create(file: &RowFile, elements: &[Element]) -> Self {
        let bytes = Vec::from_iter(elements.iter().map(|element| element.to_le_bytes())).into_flattened();
        let chunks = elements.iter().step_by(CHUNK_ELEMENT_COUNT).zip(bytes.chunks(CHUNK_BYTES));
        Self {
            chunks: chunks.map(|(&first_element, bytes)| Chunk { first_element, checksum: xxh3_64(bytes) }).collect(),
            block: (!bytes.is_empty()).then(|| file.lock_blocks().add_block(BlockKind::Leaf, &bytes)),
            filter: Filter::build(elements),
            pending: Vec::new(),
        }
    }

    /// Passes the stored elements of the chunks at `indexes` to `convert`.
    fn read_chunks<T>(&self, blocks: &BlockFile, indexes: Range<usize>, convert: impl FnOnce(&[[u8; 8]]) -> T) -> T {
        let Some(block) = self.block.filter(|_| !indexes.is_empty()) else { return convert(&[]) };
        let checksums = self.chunks[indexes.clone()].iter().map(|chunk| chunk.checksum);
        let is_valid = |bytes: &[u8]| bytes.chunks(CHUNK_BYTES).map(xxh3_64).eq(checksums);
        let range = indexes.start * CHUNK_BYTES..indexes.end * CHUNK_BYTES;
        blocks.read_range(block, range, is_valid, |bytes| convert(bytes.as_chunks().0))
    }

    /// Returns the chunks that have the first elements from `start` on with its hash, if `change_count` may cancel some.
    fn find_chunks(&self, start: Element, change_count: usize) -> Range<usize> {
        if !self.filter.may_contain(get_hash(start)) {
            return 0..0;
        }
        let start_index = self.chunks.partition_point(|chunk| chunk.first_element <= start).saturating_sub(1);
        let count_max = 1 + (FIRST_ROW_COUNT_MAX + change_count).div_ceil(CHUNK_ELEMENT_COUNT);
        let chunks = self.chunks[start_index..].iter().take(count_max);
        start_index..start_index + chunks.take_while(|chunk| get_hash(chunk.first_element) <= get_hash(start)).count()
    }

    /// Adds the ids of the elements in `start..end`, which have one hash, to `rows`, until that is full.
    fn collect_rows(
        &self,
        blocks: &BlockFile,
        Range { start, end }: Range<Element>,
        recent: &[Element],
        rows: &mut FirstRows,
    ) {
        let mut pending = Vec::new();
        for &element in self.pending.iter().chain(recent).filter(|element| (start..end).contains(element)) {
            toggle_element(&mut pending, element);
        }
        let (indexes, pending) = (self.find_chunks(start, pending.len()), &pending);
        self.read_chunks(blocks, indexes, |stored| {
            let stored = &stored[stored.partition_point(|bytes| Element::from_le_bytes(*bytes) < start)..];
            let elements = merge_elements(stored, pending).take_while(|element| *element < end);
            for element in elements.take(FIRST_ROW_COUNT_MAX - rows.get_ids().len()) {
                rows.ids[usize::from(rows.count)] = RowId(element as u32);
                rows.count += 1;
            }
        });
    }
}

fn toggle_element(sorted: &mut Vec<Element>, element: Element) {
    match sorted.binary_search(&element) {
        Ok(index) => _ = sorted.remove(index),
        Err(index) => sorted.insert(index, element),
    }
}

/// Iterates over the elements that are in exactly one of two sorted lists.
fn merge_elements<'a>(mut stored: &'a [[u8; 8]], mut pending: &'a [Element]) -> impl Iterator<Item = Element> {
    std::iter::from_fn(move || {
        loop {
            match (stored.first().map(|bytes| Element::from_le_bytes(*bytes)), pending.first()) {
                (Some(left), Some(&right)) if left == right => (stored, pending) = (&stored[1..], &pending[1..]),
                (Some(left), right) if right.is_none_or(|right| left < *right) => {
                    stored = &stored[1..];
                    return Some(left);
                }
                _ => return pending.split_off_first().copied(),
            }
        }
    })
}

/// Appends the elements that occur an odd number of times in two sorted lists, of which `pending` is much shorter.
fn append_merged(output: &mut Vec<Element>, mut stored: &[[u8; 8]], pending: &[Element]) {
    let decode = |bytes: &[u8; 8]| Element::from_le_bytes(*bytes);
    for &element in pending.chunk_by(Element::eq).filter(|run| run.len() % 2 == 1).map(|run| &run[0]) {
        let (run, remainder) = stored.split_at(stored.partition_point(|bytes| decode(bytes) < element));
        output.extend(run.iter().map(decode));
        stored = remainder.strip_prefix(&[element.to_le_bytes()]).unwrap_or_else(|| {
            output.push(element);
            remainder
        });
    }
    output.extend(stored.iter().map(decode));
}

/// The lowest ids of a hash, in ascending order. There may be more only if it is full.
#[derive(Clone, Copy, Default)]
pub(crate) struct FirstRows {
    ids: [RowId; FIRST_ROW_COUNT_MAX],
    count: u8,
}

impl FirstRows {
    pub fn get_ids(&self) -> &[RowId] {
        &self.ids[..usize::from(self.count)]
    }

    fn is_full(&self) -> bool {
        usize::from(self.count) == FIRST_ROW_COUNT_MAX
    }
}

/// The steps of one lookup, each of which prefetches what the next one reads.
pub(super) struct LookupPrefetch<'a> {
    leaf: &'a Leaf,
    hash: u32,
}

impl LookupPrefetch<'_> {
    pub fn request_leaf_contents(&self, blocks: &BlockFile) {
        let Leaf { block, chunks, filter, pending } = self.leaf;
        let (index, _) = Filter::locate_bits(self.hash, filter.0.len());
        prefetch_memory(filter.0.get(index..=index).unwrap_or_default());
        prefetch_memory(pending);
        prefetch_memory(chunks);
        block.iter().for_each(|block| blocks.prefetch_state(*block));
    }

    pub fn request_chunks(&self, blocks: &BlockFile) {
        let indexes = self.leaf.find_chunks(create_element(self.hash, RowId(0)), 0);
        let range = indexes.start * CHUNK_BYTES..indexes.end * CHUNK_BYTES;
        self.leaf.block.into_iter().for_each(|block| blocks.prefetch_range(block, range.clone()));
    }
}

pub(crate) struct RowSet {
    file: RowFile,
    owner: OwnerId,
    /// The lowest element that each leaf may hold, in ascending order. The first is 0.
    starts: Vec<Element>,
    /// For each of `starts`, the index in `leaves`, whose elements are too large to shift.
    leaf_indexes: Vec<u32>,
    leaves: Vec<Leaf>,
    free_leaf_indexes: Vec<u32>,
    /// The toggled elements that their leaves lack.
    recent: Vec<Element>,
    leaf_element_count_max: usize,
}

impl RowSet {
    pub fn new(file: RowFile) -> Self {
        Self {
            owner: file.allocate_owner(),
            starts: vec![0],
            leaf_indexes: vec![0],
            leaves: vec![Leaf::default()],
            free_leaf_indexes: Vec::new(),
            recent: Vec::new(),
            leaf_element_count_max: file.get_config().block_bytes / size_of::<Element>(),
            file,
        }
    }

    pub(super) fn get_cache_key(&self, hash: u32) -> CacheKey {
        CacheKey(self.owner, hash)
    }

    /// Returns the index in `starts` of the leaf of `element`.
    fn find_rank(&self, element: Element) -> usize {
        self.starts.partition_point(|start| *start <= element) - 1
    }

    fn get_leaf(&self, rank: usize) -> &Leaf {
        &self.leaves[self.leaf_indexes[rank] as usize]
    }

    /// Inserts the pair if it is absent, and removes it otherwise. That needs no read.
    pub fn toggle_row(&mut self, hash: u32, id: RowId) {
        self.recent.push(create_element(hash, id));
        if self.recent.len() >= RECENT_ELEMENT_COUNT_MAX {
            self.flush_recent();
        }
    }

    fn flush_recent(&mut self) {
        let (mut caches, mut full_elements) = (self.file.lock_caches(), Vec::new());
        self.recent.iter().for_each(|element| caches.first_rows.prefetch_slot(self.get_cache_key(get_hash(*element))));
        let ranks = Vec::from_iter(self.recent.iter().map(|element| self.find_rank(*element)));
        ranks.iter().for_each(|rank| prefetch_memory(std::slice::from_ref(self.get_leaf(*rank))));
        let pending_count_max = self.leaf_element_count_max.div_ceil(PENDING_DIVISOR);
        for (element, rank) in self.recent.drain(..).zip(ranks) {
            caches.first_rows.remove_value(CacheKey(self.owner, get_hash(element)));
            let pending = &mut self.leaves[self.leaf_indexes[rank] as usize].pending;
            pending.push(element);
            full_elements.extend((pending.len() == pending_count_max).then_some(element));
        }
        drop(caches);
        full_elements.into_iter().for_each(|element| self.rewrite_leaf(self.find_rank(element)));
    }

    fn rewrite_leaf(&mut self, rank: usize) {
        let index = self.leaf_indexes[rank];
        let mut leaf = std::mem::take(&mut self.leaves[index as usize]);
        leaf.pending.sort_unstable();
        let mut elements = Vec::with_capacity(leaf.chunks.len() * CHUNK_ELEMENT_COUNT + leaf.pending.len());
        let merge_pending = |stored: &[[u8; 8]]| {
            stored.chunks(2 * CHUNK_ELEMENT_COUNT).for_each(prefetch_memory);
            append_merged(&mut elements, stored, &leaf.pending)
        };
        leaf.read_chunks(&self.file.get_blocks(), 0..leaf.chunks.len(), merge_pending);
        leaf.block.into_iter().for_each(|block| self.file.lock_blocks().free_block(block));
        if elements.len() > self.leaf_element_count_max {
            let upper_half = elements.split_off(elements.len() / 2);
            let upper_index = self.free_leaf_indexes.pop().unwrap_or_else(|| {
                self.leaves.push(Leaf::default());
                self.leaves.len() as u32 - 1
            });
            self.leaves[upper_index as usize] = Leaf::create(&self.file, &upper_half);
            self.starts.insert(rank + 1, upper_half[0]);
            self.leaf_indexes.insert(rank + 1, upper_index);
        }
        if rank > 0 && elements.is_empty() {
            self.starts.remove(rank);
            self.free_leaf_indexes.push(self.leaf_indexes.remove(rank));
        } else {
            self.leaves[index as usize] = Leaf::create(&self.file, &elements);
        }
    }

    pub(super) fn start_lookup(&self, hash: u32) -> LookupPrefetch<'_> {
        let leaf = self.get_leaf(self.find_rank(create_element(hash, RowId(0))));
        prefetch_memory(std::slice::from_ref(leaf));
        LookupPrefetch { leaf, hash }
    }

    /// Returns the lowest id with `hash` that is at least `id_min`.
    pub fn find_row(&self, hash: u32, id_min: RowId) -> Option<RowId> {
        self.find_cached_row(&mut self.file.lock_caches(), hash, id_min)
    }

    /// As `find_row`, for a caller that has locked the caches.
    pub(super) fn find_cached_row(&self, caches: &mut Caches, hash: u32, id_min: RowId) -> Option<RowId> {
        let read_rows = |id_min| self.read_rows(&self.file.get_blocks(), hash, id_min);
        let rows = self.get_first_rows(caches, hash);
        match rows.get_ids().iter().find(|id| **id >= id_min) {
            None if rows.is_full() => read_rows(id_min).get_ids().first().copied(),
            id => id.copied(),
        }
    }

    /// Returns whether the cache may be outdated for `hash`, until `flush_recent` removes it there.
    pub(super) fn has_recent_change(&self, hash: u32) -> bool {
        self.recent.iter().fold(false, |has_change, element| has_change | (get_hash(*element) == hash))
    }

    fn get_first_rows(&self, caches: &mut Caches, hash: u32) -> FirstRows {
        let key = self.get_cache_key(hash);
        let cached_rows = caches.first_rows.get_value(key).copied();
        cached_rows.filter(|_| !self.has_recent_change(hash)).unwrap_or_else(|| {
            let rows = self.read_rows(&self.file.get_blocks(), hash, RowId(0));
            caches.first_rows.insert_value(key, rows);
            rows
        })
    }

    pub(super) fn read_rows(&self, blocks: &BlockFile, hash: u32, id_min: RowId) -> FirstRows {
        let (mut start, end) = (create_element(hash, id_min), create_element(hash, RowId::NONE));
        let (mut rank, mut rows) = (self.find_rank(start), FirstRows::default());
        while start < end && !rows.is_full() {
            let leaf_end = self.starts.get(rank + 1).map_or(end, |next_start| end.min(*next_start));
            self.get_leaf(rank).collect_rows(blocks, start..leaf_end, &self.recent, &mut rows);
            start = leaf_end;
            rank += 1;
        }
        rows
    }

    /// Visits every leaf.
    pub fn count_allocated_bytes(&self) -> usize {
        let count_bytes =
            |leaf: &Leaf| size_of_val(&*leaf.chunks) + 8 * (leaf.filter.0.len() + leaf.pending.capacity());
        let directory_bytes = self.leaves.capacity() * (size_of::<Leaf>() + size_of::<Element>() + size_of::<u32>());
        directory_bytes + self.leaves.iter().map(count_bytes).sum::<usize>()
    }
}

impl Drop for RowSet {
    fn drop(&mut self) {
        self.file.discard_blocks(self.leaves.iter().filter_map(|leaf| leaf.block));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use livejoin_disk::MemoryDisk;
    use rand::prelude::*;

    use super::super::RowFileConfig;
    use super::*;

    #[test]
    fn match_an_ordered_set_when_the_rows_of_a_hash_span_leaves() {
        [512, 2048].into_iter().for_each(compare_with_ordered_set);
    }

    fn compare_with_ordered_set(block_bytes: usize) {
        let config = RowFileConfig { cache_bytes: 2000, block_bytes, ..RowFileConfig::default() };
        let mut set = RowSet::new(RowFile::create(Box::new(MemoryDisk::default()), config).unwrap());
        let (mut random, mut expected) = (StdRng::seed_from_u64(1), BTreeSet::new());
        for step in 0..30_000 {
            let hash = [0, 7, u32::MAX, random.random_range(0..200) << 24][random.random_range(0..4)];
            let pair = (hash, random.random_range(0..500));
            // The last third only removes, which empties leaves.
            let pair = if step < 20_000 { Some(pair) } else { expected.range(pair..).next().copied() };
            if let Some((hash, id)) = pair {
                set.toggle_row(hash, RowId(id));
                _ = expected.insert((hash, id)) || expected.remove(&(hash, id));
            }
            for id_min in [0, random.random_range(0..500)] {
                let expected_id = expected.range((hash, id_min)..=(hash, u32::MAX)).next().map(|(_, id)| RowId(*id));
                assert_eq!(set.find_row(hash, RowId(id_min)), expected_id, "step {step}");
            }
        }
    }

    #[test]
    fn pass_few_absent_hashes_of_a_narrow_range() {
        let filter = Filter::build(&Vec::from_iter((0..1000).map(|index| create_element(index * 64, RowId(0)))));
        let passed_count = (0..64_000).filter(|hash| hash % 64 != 0 && filter.may_contain(*hash)).count();
        assert!(passed_count < 63_000 * 3 / 100, "{passed_count}");
    }
}
