//! The primary key index of one table: open addressing with linear probing, 8 bytes per bucket, and no keys.
//!
//! It is not a library table because the address of a key's bucket must be computable for prefetching, and because a
//! probe then costs one cache miss. The index is split into shards that grow separately, and a bucket holds enough of
//! its key's hash to move without reading its page. At 120 million rows, growing one shard moves 120,000 buckets.

use prefetch_index::prefetch_index;

use crate::store::slots::{KeyHash, Location, SLOT_BITS};

const SHARD_COUNT: usize = 1024;
/// Covers the probe sequence of most absent keys.
const PREFETCHED_BUCKET_COUNT: usize = 5;
const PAGE_BITS: u32 = 30;
const LOCATION_BITS: u32 = PAGE_BITS + SLOT_BITS;
const TAG_BITS: u32 = u64::BITS - LOCATION_BITS;

#[derive(Clone, Copy)]
pub(super) struct BucketHash {
    shard_index: usize,
    /// Never 0.
    tag: u64,
}

impl From<KeyHash> for BucketHash {
    #[inline]
    fn from(KeyHash(hash): KeyHash) -> Self {
        Self { shard_index: hash as usize % SHARD_COUNT, tag: (hash >> LOCATION_BITS).max(1) }
    }
}

impl BucketHash {
    /// Distinct values of `hash` give distinct results, so an index of such hashes needs no comparison of keys.
    #[inline]
    pub fn from_short_hash(hash: u32) -> Self {
        let remaining_bits = u32::BITS - SHARD_COUNT.ilog2();
        let tag = u64::from(hash / SHARD_COUNT as u32) << (TAG_BITS - remaining_bits) | 1;
        Self { shard_index: hash as usize % SHARD_COUNT, tag }
    }
}

/// The hash tag, the page id and the slot, from the highest bits to the lowest.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Bucket(u64);

impl Bucket {
    const EMPTY: Self = Self(0);

    fn new(hash: BucketHash, Location { page_id, slot }: Location) -> Self {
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

/// Invariant: at least one bucket is empty, so every probe ends.
#[derive(Clone)]
struct Shard {
    buckets: Box<[Bucket]>,
    used_count: usize,
}

impl Shard {
    fn new(bucket_count: usize) -> Self {
        Self { buckets: vec![Bucket::EMPTY; bucket_count].into(), used_count: 0 }
    }

    #[inline]
    fn get_home_index(&self, tag: u64) -> usize {
        ((tag * self.buckets.len() as u64) >> TAG_BITS) as usize
    }

    #[inline]
    fn get_next_index(&self, index: usize) -> usize {
        if index + 1 == self.buckets.len() { 0 } else { index + 1 }
    }

    /// Returns the index of the first bucket in the probe sequence of `tag` that is empty or matches.
    #[inline]
    fn probe_buckets(&self, tag: u64, mut is_match: impl FnMut(Bucket) -> bool) -> usize {
        let mut index = self.get_home_index(tag);
        while self.buckets[index] != Bucket::EMPTY && !is_match(self.buckets[index]) {
            index = self.get_next_index(index);
        }
        index
    }

    fn insert_bucket(&mut self, bucket: Bucket) {
        self.buckets[self.probe_buckets(bucket.get_tag(), |_| false)] = bucket;
        self.used_count += 1;
    }

    /// Grows by half once three quarters of the buckets are used.
    fn reserve_bucket(&mut self) {
        if (self.used_count + 1) * 4 > self.buckets.len() * 3 {
            let old = std::mem::replace(self, Self::new(self.buckets.len() * 3 / 2 + 4));
            old.buckets
                .iter()
                .filter(|&&bucket| bucket != Bucket::EMPTY)
                .for_each(|&bucket| self.insert_bucket(bucket));
        }
    }

    /// Fills the gap with later buckets of the same run whose probe sequence passes it, so that no tombstone is needed.
    fn remove_bucket(&mut self, bucket: Bucket) {
        let mut gap = self.probe_buckets(bucket.get_tag(), |other| other == bucket);
        assert!(self.buckets[gap] == bucket, "a stored row is not indexed");
        let mut index = self.get_next_index(gap);
        while self.buckets[index] != Bucket::EMPTY {
            // Distances wrap around the end of the array; modulo 2^64 preserves their order.
            let home = self.get_home_index(self.buckets[index].get_tag());
            if index.wrapping_sub(home) >= index.wrapping_sub(gap) {
                self.buckets[gap] = self.buckets[index];
                gap = index;
            }
            index = self.get_next_index(index);
        }
        self.buckets[gap] = Bucket::EMPTY;
        self.used_count -= 1;
    }
}

pub(super) struct Index {
    shards: Vec<Shard>,
}

impl Default for Index {
    fn default() -> Self {
        Self { shards: vec![Shard::new(1); SHARD_COUNT] }
    }
}

impl Index {
    pub fn count_allocated_bytes(&self) -> usize {
        self.shards.iter().map(|shard| size_of::<Shard>() + size_of_val(&*shard.buckets)).sum()
    }

    #[inline]
    pub fn prefetch_shard(&self, hash: BucketHash) {
        prefetch_index(&self.shards, hash.shard_index);
    }

    #[inline]
    pub fn prefetch_bucket(&self, hash: BucketHash) {
        let shard = &self.shards[hash.shard_index];
        let home_index = shard.get_home_index(hash.tag);
        prefetch_index(&shard.buckets, home_index);
        prefetch_index(&shard.buckets, home_index + PREFETCHED_BUCKET_COUNT - 1);
    }

    #[inline]
    pub fn find_location(&self, hash: BucketHash, mut is_match: impl FnMut(Location) -> bool) -> Option<Location> {
        let shard = &self.shards[hash.shard_index];
        let index = shard.probe_buckets(hash.tag, |it| it.get_tag() == hash.tag && is_match(it.get_location()));
        Some(shard.buckets[index]).filter(|&bucket| bucket != Bucket::EMPTY).map(Bucket::get_location)
    }

    pub fn insert_location(&mut self, hash: BucketHash, location: Location) {
        let shard = &mut self.shards[hash.shard_index];
        shard.reserve_bucket();
        shard.insert_bucket(Bucket::new(hash, location));
    }

    pub fn remove_location(&mut self, hash: BucketHash, location: Location) {
        self.shards[hash.shard_index].remove_bucket(Bucket::new(hash, location));
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn find_every_key_of_one_shard_after_inserts_and_removals() {
        let mut random = StdRng::seed_from_u64(1);
        // Few distinct tags, many of them at the end of the array, give long runs that wrap around.
        let generate_hash =
            |_| BucketHash { shard_index: 0, tag: (1 << TAG_BITS) - (1 << random.random_range(0..TAG_BITS)) };
        let hashes: Vec<BucketHash> = (0..60).map(generate_hash).collect();
        let (mut index, mut is_present) = (Index::default(), [false; 60]);
        for _ in 0..5000 {
            let page_id = random.random_range(0..hashes.len());
            is_present[page_id] ^= true;
            let update = if is_present[page_id] { Index::insert_location } else { Index::remove_location };
            update(&mut index, hashes[page_id], Location { page_id, slot: 0 });
            for (page_id, &hash) in hashes.iter().enumerate() {
                assert_eq!(index.find_location(hash, |it| it.page_id == page_id).is_some(), is_present[page_id]);
            }
        }
    }
}
