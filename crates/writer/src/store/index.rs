//! The primary key index of one table: 8 bytes per slot, and no keys.
//!
//! The index is split into shards that grow separately, and a slot holds enough of its key's hash to be rehashed
//! without reading its page. At 120 million rows, growing one shard moves about 30,000 slots.

use hashbrown::HashTable;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::page::OFFSET_BITS;

const SHARD_BITS: u32 = 12;
const PAGE_BITS: u32 = 27;
const LOCATION_BITS: u32 = PAGE_BITS + OFFSET_BITS;
const TAG_BITS: u32 = u64::BITS - LOCATION_BITS;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Location {
    pub page_id: usize,
    pub offset: usize,
}

#[derive(Clone, Copy)]
pub(super) struct KeyHash {
    shard_index: usize,
    tag: u64,
}

impl KeyHash {
    pub fn compute(key: &[u8], seed: u64) -> Self {
        let hash = xxh3_64_with_seed(key, seed);
        Self { shard_index: hash as usize % (1 << SHARD_BITS), tag: hash >> LOCATION_BITS }
    }
}

/// The hash tag, the page id and the offset, from the highest bits to the lowest.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Slot(u64);

impl Slot {
    fn new(hash: KeyHash, Location { page_id, offset }: Location) -> Self {
        assert!(page_id < 1 << PAGE_BITS, "a table has more than 2^{PAGE_BITS} pages");
        Self(hash.tag << LOCATION_BITS | (page_id as u64) << OFFSET_BITS | offset as u64)
    }

    fn get_tag(self) -> u64 {
        self.0 >> LOCATION_BITS
    }

    fn get_location(self) -> Location {
        let bits = self.0 as usize;
        Location { page_id: (bits >> OFFSET_BITS) % (1 << PAGE_BITS), offset: bits % (1 << OFFSET_BITS) }
    }
}

/// `HashTable` takes the bucket from the lowest bits of a hash, and its control byte from the highest.
fn expand_tag(tag: u64) -> u64 {
    tag | tag << (u64::BITS - TAG_BITS)
}

pub(super) struct Index {
    shards: Vec<HashTable<Slot>>,
}

impl Index {
    pub fn new() -> Self {
        Self { shards: vec![HashTable::new(); 1 << SHARD_BITS] }
    }

    pub fn count_allocated_bytes(&self) -> usize {
        self.shards.iter().map(HashTable::allocation_size).sum()
    }

    #[inline]
    pub fn find_location(&self, hash: KeyHash, is_match: impl Fn(Location) -> bool) -> Option<Location> {
        let is_slot_match = |slot: &Slot| slot.get_tag() == hash.tag && is_match(slot.get_location());
        self.shards[hash.shard_index].find(expand_tag(hash.tag), is_slot_match).map(|slot| slot.get_location())
    }

    pub fn insert_location(&mut self, hash: KeyHash, location: Location) {
        let rehash_slot = |slot: &Slot| expand_tag(slot.get_tag());
        self.shards[hash.shard_index].insert_unique(expand_tag(hash.tag), Slot::new(hash, location), rehash_slot);
    }

    /// Replaces `old`, which must be present, by `new`, or removes it.
    pub fn replace_location(&mut self, hash: KeyHash, old: Location, new: Option<Location>) {
        let old_slot = Slot::new(hash, old);
        let entry = self.shards[hash.shard_index].find_entry(expand_tag(hash.tag), |slot| *slot == old_slot);
        let Ok(mut entry) = entry else { panic!("offset {} of page {} is not indexed", old.offset, old.page_id) };
        match new {
            Some(location) => *entry.get_mut() = Slot::new(hash, location),
            None => drop(entry.remove()),
        }
    }
}
