//! The primary key index of one table: 8 bytes per bucket, and no keys.
//!
//! The index is split into shards that grow separately, and a bucket holds enough of its key's hash to be rehashed
//! without reading its page. At 120 million rows, growing one shard moves about 30,000 buckets.

use hashbrown::HashTable;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::page::SLOT_BITS;

const SHARD_BITS: u32 = 12;
const PAGE_BITS: u32 = 30;
const LOCATION_BITS: u32 = PAGE_BITS + SLOT_BITS;
const TAG_BITS: u32 = u64::BITS - LOCATION_BITS;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Location {
    pub page_id: usize,
    pub slot: usize,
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

/// The hash tag, the page id and the slot, from the highest bits to the lowest.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Bucket(u64);

impl Bucket {
    fn new(hash: KeyHash, Location { page_id, slot }: Location) -> Self {
        assert!(page_id < 1 << PAGE_BITS, "a table has more than 2^{PAGE_BITS} pages");
        Self(hash.tag << LOCATION_BITS | (page_id as u64) << SLOT_BITS | slot as u64)
    }

    fn get_tag(self) -> u64 {
        self.0 >> LOCATION_BITS
    }

    fn get_location(self) -> Location {
        let bits = self.0 as usize;
        Location { page_id: (bits >> SLOT_BITS) % (1 << PAGE_BITS), slot: bits % (1 << SLOT_BITS) }
    }
}

/// `HashTable` takes the bucket from the lowest bits of a hash, and its control byte from the highest.
fn expand_tag(tag: u64) -> u64 {
    tag | tag << (u64::BITS - TAG_BITS)
}

pub(super) struct Index {
    shards: Vec<HashTable<Bucket>>,
}

impl Default for Index {
    fn default() -> Self {
        Self { shards: vec![HashTable::new(); 1 << SHARD_BITS] }
    }
}

impl Index {
    pub fn count_allocated_bytes(&self) -> usize {
        self.shards.iter().map(HashTable::allocation_size).sum()
    }

    #[inline]
    pub fn find_location(&self, hash: KeyHash, is_match: impl Fn(Location) -> bool) -> Option<Location> {
        let is_bucket_match = |bucket: &Bucket| bucket.get_tag() == hash.tag && is_match(bucket.get_location());
        self.shards[hash.shard_index].find(expand_tag(hash.tag), is_bucket_match).map(|bucket| bucket.get_location())
    }

    pub fn insert_location(&mut self, hash: KeyHash, location: Location) {
        let rehash_bucket = |bucket: &Bucket| expand_tag(bucket.get_tag());
        self.shards[hash.shard_index].insert_unique(expand_tag(hash.tag), Bucket::new(hash, location), rehash_bucket);
    }

    pub fn remove_location(&mut self, hash: KeyHash, location: Location) {
        let expected = Bucket::new(hash, location);
        let entry = self.shards[hash.shard_index].find_entry(expand_tag(hash.tag), |bucket| *bucket == expected);
        entry.ok().expect("every row is indexed").remove();
    }
}
