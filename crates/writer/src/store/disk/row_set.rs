//! An index on disk: an ordered set of pairs of a 32-bit hash and a row's id.
//!
//! Hashes arrive in random order, so a B-tree would read and write a leaf for each. Here a leaf collects its changes in
//! memory, and is rewritten once for all of them. A Bloom filter per leaf answers most lookups of an absent hash, such
//! as that of an inserted key. Both together take about 2 bytes per row.

use std::collections::BTreeMap;

use super::RowFile;
use super::block_file::BlockId;
use crate::store::{RowId, prefetch_memory};

/// A leaf is rewritten once its changes reach one part in this many of its largest size.
const PENDING_DIVISOR: usize = 16;

/// With 4 bits set in one word per hash, about 2% of absent hashes pass.
const FILTER_HASHES_PER_WORD: usize = 6;

/// The hash in the high half, and the row's id in the low one.
type Element = u64;

fn create_element(hash: u32, id: RowId) -> Element {
    u64::from(hash) << 32 | u64::from(id.0)
}

fn get_hash(element: Element) -> u32 {
    (element >> 32) as u32
}

struct Filter(Box<[u64]>);

impl Filter {
    /// `elements` is sorted.
    fn build(elements: &[Element]) -> Self {
        let list_hashes = || elements.chunk_by(|left, right| get_hash(*left) == get_hash(*right));
        let mut words = vec![0; list_hashes().count().div_ceil(FILTER_HASHES_PER_WORD)];
        for run in list_hashes() {
            let (index, mask) = Self::locate_bits(get_hash(run[0]), words.len());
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

/// Holds the elements that are in exactly one of `block` and `pending`. Both are sorted.
struct Leaf {
    block: BlockId,
    /// Of the hashes in `block`.
    filter: Filter,
    pending: Vec<Element>,
}

impl Leaf {
    fn create(file: &RowFile, elements: &[Element]) -> Self {
        let mut blocks = file.lock_blocks();
        let block = blocks.allocate_block();
        let bytes = Vec::from_iter(elements.iter().map(|element| element.to_le_bytes()));
        blocks.replace_block(block, bytes.into_flattened());
        Self { block, filter: Filter::build(elements), pending: Vec::new() }
    }

    /// Returns the lowest element from `start` on, if it has the hash of `start`.
    fn find_element(&self, file: &RowFile, start: Element) -> Option<Element> {
        prefetch_memory(&self.pending);
        let block = self.filter.may_contain(get_hash(start)).then(|| file.lock_blocks().read_block(self.block));
        let stored = block.as_ref().map_or(&[][..], |block| block.as_chunks().0);
        let stored = &stored[stored.partition_point(|bytes| Element::from_le_bytes(*bytes) < start)..];
        let pending = &self.pending[self.pending.partition_point(|element| *element < start)..];
        merge_elements(stored, pending).next().filter(|element| get_hash(*element) == get_hash(start))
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

pub(crate) struct RowSet {
    file: RowFile,
    /// By the lowest element that each may hold. The first has the key 0.
    leaves: BTreeMap<Element, Leaf>,
    leaf_element_count_max: usize,
}

impl RowSet {
    pub fn new(file: RowFile) -> Self {
        let leaf_element_count_max = file.lock_blocks().config.block_bytes / size_of::<Element>();
        Self { leaves: BTreeMap::from([(0, Leaf::create(&file, &[]))]), file, leaf_element_count_max }
    }

    /// Inserts the pair if it is absent, and removes it otherwise. That needs no read.
    pub fn toggle_row(&mut self, hash: u32, id: RowId) {
        let element = create_element(hash, id);
        let (&start, leaf) = self.leaves.range_mut(..=element).next_back().expect("the first leaf has the key 0");
        prefetch_memory(&leaf.pending);
        match leaf.pending.binary_search(&element) {
            Ok(index) => _ = leaf.pending.remove(index),
            Err(index) => leaf.pending.insert(index, element),
        }
        if leaf.pending.len() >= self.leaf_element_count_max.div_ceil(PENDING_DIVISOR) {
            self.rewrite_leaf(start);
        }
    }

    fn rewrite_leaf(&mut self, start: Element) {
        let leaf = self.leaves.remove(&start).expect("the leaf exists");
        let block = self.file.lock_blocks().read_block(leaf.block);
        self.file.lock_blocks().free_block(leaf.block);
        let mut elements = Vec::with_capacity(block.len() / size_of::<Element>() + leaf.pending.len());
        elements.extend(merge_elements(block.as_chunks().0, &leaf.pending));
        if elements.len() > self.leaf_element_count_max {
            let upper_half = elements.split_off(elements.len() / 2);
            self.leaves.insert(upper_half[0], Leaf::create(&self.file, &upper_half));
        }
        if start == 0 || !elements.is_empty() {
            self.leaves.insert(start, Leaf::create(&self.file, &elements));
        }
    }

    /// Starts to load the memory that a lookup or an insert of `hash` reads first.
    pub fn prefetch_leaf(&self, hash: u32) {
        let Leaf { filter, pending, .. } = self.get_last_leaf(hash).1;
        let (index, _) = Filter::locate_bits(hash, filter.0.len());
        prefetch_memory(filter.0.get(index..=index).unwrap_or_default());
        prefetch_memory(pending);
    }

    /// Returns the last leaf that may have `hash`, with its key. A leaf rarely starts within the elements of a hash, so it
    /// is usually the only one.
    fn get_last_leaf(&self, hash: u32) -> (&Element, &Leaf) {
        self.leaves.range(..=create_element(hash, RowId::NONE)).next_back().expect("the first leaf has the key 0")
    }

    /// Returns the block that a lookup of `hash` is likely to read.
    pub(super) fn find_block(&self, hash: u32) -> Option<BlockId> {
        let (_, leaf) = self.get_last_leaf(hash);
        leaf.filter.may_contain(hash).then_some(leaf.block)
    }

    /// Returns the lowest id with `hash` that is at least `id_min`.
    pub fn find_row(&self, hash: u32, id_min: RowId) -> Option<RowId> {
        let start = create_element(hash, id_min);
        let element = match self.get_last_leaf(hash) {
            (&leaf_start, leaf) if leaf_start <= start => leaf.find_element(&self.file, start),
            (&last_start, _) => {
                let (&first_start, _) = self.leaves.range(..=start).next_back().expect("the first leaf has the key 0");
                self.leaves.range(first_start..=last_start).find_map(|(_, leaf)| leaf.find_element(&self.file, start))
            }
        };
        element.map(|element| RowId(element as u32))
    }

    /// Visits every leaf.
    pub fn count_allocated_bytes(&self) -> usize {
        let count_bytes = |leaf: &Leaf| size_of::<Leaf>() + 8 * (1 + leaf.filter.0.len() + leaf.pending.capacity());
        self.leaves.values().map(count_bytes).sum()
    }
}

impl Drop for RowSet {
    fn drop(&mut self) {
        self.file.discard_blocks(self.leaves.values().map(|leaf| leaf.block));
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
        let config = RowFileConfig { cache_bytes: 2000, block_bytes: 512, ..RowFileConfig::default() };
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
            let id_min = random.random_range(0..500);
            let expected_id = expected.range((hash, id_min)..=(hash, u32::MAX)).next().map(|(_, id)| RowId(*id));
            assert_eq!(set.find_row(hash, RowId(id_min)), expected_id, "step {step}");
        }
    }

    #[test]
    fn pass_few_absent_hashes_of_a_narrow_range() {
        let filter = Filter::build(&Vec::from_iter((0..1000).map(|index| create_element(index * 64, RowId(0)))));
        let passed_count = (0..64_000).filter(|hash| hash % 64 != 0 && filter.may_contain(*hash)).count();
        assert!(passed_count < 63_000 * 3 / 100, "{passed_count}");
    }
}
